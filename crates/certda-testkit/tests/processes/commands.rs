//! The commands that act on a network that is already running.

use crate::{EXECUTABLE, parse_success, run_testkit};
use certda::localnet::{LaunchCommand, Localnet, LocalnetSpec};
use certda_core::ValidatorIndex;
use serde_json::json;

#[tokio::test]
async fn attacks_and_floods_reach_a_local_network() {
    let directory = tempfile::tempdir().unwrap();
    let create_command = |arguments: &str| LaunchCommand {
        executable: EXECUTABLE.into(),
        arguments: arguments.split(' ').map(Into::into).collect(),
    };
    let honest_command = create_command("validator --exit-with-parent");
    let mut localnet =
        Localnet::create(directory.path(), &LocalnetSpec::new(4, 3), honest_command).unwrap();
    let accomplice_command =
        create_command("validator --exit-with-parent --behavior sign-everything");
    localnet.set_launch_command(ValidatorIndex(1), accomplice_command);
    localnet.start_all_validators().await.unwrap();
    let run_command = |arguments: &str| {
        parse_success(&run_testkit(
            directory.path(),
            &format!("{arguments} --network network.toml --json"),
        ))
    };

    let result = run_command("dishonest-app --app-dir apps/app-0 --behavior undispersed-blob");
    assert_eq!(result["certificates"], json!([]));
    assert_eq!(result["invalid_requests"][0]["accepted_by"], json!([1]));
    let result = run_command("dishonest-app --app-dir apps/app-1 --behavior hidden-blob");
    assert!(
        result["certificates"][0]["signer_count"].as_u64() >= Some(3),
        "{result}"
    );

    for (kind, outcome) in [
        ("reads", "answered"),
        ("connections", "connected"),
        ("half-frames", "connected"),
        ("slow-reads", "connected"),
        ("bytes", "answered"),
        ("requests", "answered"),
        ("certificates", "offered"),
    ] {
        let counts = run_command(&format!(
            "flood --app-dir apps/app-2 --kind {kind} --duration 3s --rate 20"
        ));
        assert!(counts[outcome].as_u64() > Some(0), "{kind}: {counts}");
    }
    localnet
        .kill_validators(&localnet.list_validators())
        .await
        .unwrap();
}
