//! Environment variables, as shells and service files set them.

use crate::harness::{Workspace, assert_exit_code};

#[test]
fn only_a_log_level_or_a_matching_target_hides_warnings() {
    let workspace = Workspace::new();
    workspace.write_file(
        "hosts",
        "127.0.0.1:1\n127.0.0.1:2\n127.0.0.1:3\n127.0.0.1:4\n",
    );
    let cases = [
        ("", true),
        ("verbose", true),
        ("certda_validator=debug", true),
        ("certda=no_such_level", true),
        ("DEBUG", true),
        ("error", false),
        ("certda_validator=debug, error", false),
        ("certda=error", false),
    ];
    for (index, (filter, is_warning_expected)) in cases.into_iter().enumerate() {
        let mut command = workspace.build_command(&format!(
            "network generate --dir {index} --hosts hosts --apps 0"
        ));
        let output = command.env("CERTDA_LOG", filter).output().unwrap();
        assert_exit_code(&output, 0);
        let has_warning = String::from_utf8_lossy(&output.stderr).contains("for tests only");
        assert_eq!(has_warning, is_warning_expected, "CERTDA_LOG={filter}");
    }
}

#[test]
fn empty_variables_count_as_unset() {
    let workspace = Workspace::new();
    let run_command = |arguments| {
        let names = ["CERTDA_NETWORK", "CERTDA_APP_DIR", "CERTDA_LOG_FORMAT"];
        let mut command = workspace.build_command(arguments);
        command.envs(names.map(|name| (name, ""))).output().unwrap()
    };
    assert_exit_code(&run_command("keygen admin --output admin.key"), 0);
    // The gateway has its own `--app-dir`.
    let output = run_command("gateway");
    assert_exit_code(&output, 2);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("needs --network FILE"), "{message}");
}

#[test]
fn a_fatal_error_follows_the_log_format() {
    let workspace = Workspace::new();
    let mut command = workspace.build_command("status");
    let output = command.env("CERTDA_LOG_FORMAT", "json").output().unwrap();
    assert_exit_code(&output, 1);
    let event: serde_json::Value = serde_json::from_slice(&output.stderr).unwrap();
    assert_eq!(event["level"], "ERROR");
    let expected_message = "net/network.toml: No such file or directory (os error 2)";
    assert_eq!(event["message"], expected_message);
}
