//! Each kind of bad input gets a specific error, and consumes no sequence.

use crate::harness::{Workspace, assert_exit_code, format_root, get_text, wait_until};
use certda_client::read_network_file;
use certda_core::{Artifact, Certificate, SignerBitmap};
use std::fs::File;
use std::io::Write;

#[test]
fn blobs_from_empty_to_the_size_limit_round_trip() {
    let workspace = Workspace::with_localnet("");
    for (sequence, size) in [0, 1, 64 << 20].into_iter().enumerate() {
        workspace.write_blob("blob", size);
        let root = format_root(1);
        let state = workspace.run_json(&format!(
            "post blob --state-root {root} --certificate state --timeout 2min"
        ));
        assert_eq!(state["sequence"], sequence);
        workspace.assert_retrieves("--certificate state --timeout 2min", "blob");
    }
}

#[test]
fn refused_posts_consume_no_sequence() {
    let workspace = Workspace::with_localnet("--max-blob-size 1KiB");
    let post = format!("post --state-root {}", format_root(1));
    workspace.write_blob("large", 1025);
    workspace.write_blob("blob", 1024);

    workspace.assert_failure(&format!("{post} large"), 1, "limit of 1024 bytes");
    workspace.assert_failure(&format!("{post} /dev/zero"), 1, "limit of 1024 bytes");
    assert_exit_code(
        &workspace.run_with_input(&format!("{post} -"), &[0; 1025]),
        1,
    );
    workspace.assert_failure(&format!("{post} absent"), 1, "cannot read absent");
    workspace.assert_failure(
        &format!("{post} blob --certificate absent/state"),
        1,
        "cannot write",
    );
    workspace.assert_failure(&format!("{post} blob --certificate new/"), 1, "directory");
    workspace.assert_failure(&format!("{post} blob --sequence 5"), 1, "sequence 5");
    workspace.assert_failure("post blob --state-root 0x12", 2, "expected 32 bytes");
    workspace.assert_failure("post blob --sequence 0", 2, "--state-root");

    assert_eq!(workspace.run_json(&format!("{post} blob"))["sequence"], 0);
}

#[test]
fn certificate_is_printed_when_its_file_cannot_be_written() {
    let workspace = Workspace::with_localnet("");
    let output = workspace.run_with_input("post - --json --certificate /dev/full", b"blob");
    assert_exit_code(&output, 1);
    let certificate = get_text(
        &serde_json::from_slice(&output.stdout).unwrap(),
        "certificate",
    );
    workspace.write_file("certificate", certificate);
    workspace.write_file("blob", b"blob");
    workspace.assert_retrieves("--certificate certificate", "blob");
}

#[test]
fn damaged_certificates_are_invalid() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("blob", 100);
    let posted = workspace.run_json("post blob --certificate valid");
    let hex_text = get_text(&posted, "certificate").to_uppercase();
    let (first_line, second_line) = hex_text.split_at(60);
    let typed = format!("\u{feff}0x{first_line}\r\n{second_line}\r\n");
    workspace.write_file("typed", typed);
    assert_eq!(
        workspace.run_json("verify typed")["blob_id"],
        posted["blob_id"]
    );

    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    let bytes = workspace.read_file("valid");
    let Ok(Artifact::Certificate(valid)) = Artifact::from_bytes(&bytes, network.id()) else {
        panic!("--certificate did not save a certificate");
    };
    let encode = |certificate| Artifact::Certificate(certificate).to_bytes(network.id());
    let thresholds = network.thresholds();
    let too_few_signers = thresholds.validator_indexes().take(thresholds.quorum() - 1);
    let below_quorum = Certificate {
        signers: SignerBitmap::from_signers(thresholds, too_few_signers),
        ..valid.clone()
    };
    let redated = Certificate {
        timestamp: certda_core::Timestamp(valid.timestamp.0 + 1),
        ..valid
    };
    for (bytes, message) in [
        (encode(below_quorum), "2 signers"),
        (encode(redated), "signature"),
        (bytes[..bytes.len() - 1].to_vec(), "truncated"),
        (Vec::new(), "damaged"),
    ] {
        workspace.write_file("damaged", bytes);
        workspace.assert_failure("verify damaged", 5, message);
        workspace.assert_failure("get --certificate damaged --output output", 5, message);
        let root = format_root(1);
        let post_state = format!("post-state --blob-certificate damaged --state-root {root}");
        workspace.assert_failure(&post_state, 5, message);
    }
    assert!(!workspace.resolve_path("output").exists());
}

#[test]
fn other_networks_apps_and_certificates_are_refused() {
    let workspace = Workspace::with_localnet("");
    workspace.write_file(
        "hosts",
        "127.0.0.1:1\n127.0.0.1:2\n127.0.0.1:3\n127.0.0.1:4\n",
    );
    workspace.run_json("network generate --dir other --hosts hosts --apps 1");
    workspace.write_blob("blob", 100);
    workspace.run_json("post blob --certificate certificate");

    workspace.assert_failure(
        "--network other/network.toml verify certificate",
        5,
        "network",
    );
    workspace.assert_failure("post blob --app-dir other/apps/app-0", 1, "grant");
    workspace.run_json("keygen app --app-dir ungranted");
    workspace.assert_failure("post blob --app-dir ungranted", 1, "grant.toml");
}

#[test]
fn absent_data_is_not_found_and_leaves_the_output_file() {
    let workspace = Workspace::with_localnet("--vote-window 5s");
    workspace.wait_until_ready();
    let (app_id, blob_id) = (workspace.get_app_id(), format_root(7));
    workspace.write_file("output", "previous");
    workspace.assert_failure(
        &format!("get --blob-id {blob_id} --output output"),
        4,
        "not found",
    );
    let get_block = format!("get --app-id {app_id} --sequence 0 --output output");
    workspace.assert_failure(&get_block, 4, "not found");
    workspace.assert_failure(&format!("head --app-id {app_id}"), 4, "not found");
    assert_eq!(workspace.read_file("output"), b"previous");
}

#[test]
fn validators_survive_bytes_that_are_not_the_protocol() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("blob", 1000);
    let statuses = workspace.run_json("localnet status --dir net");
    for status in statuses.as_array().unwrap() {
        let mut stream = std::net::TcpStream::connect(get_text(status, "address")).unwrap();
        stream.write_all(&workspace.read_file("blob")).unwrap();
    }
    workspace.run_json("post blob");
    assert!(!workspace.list_states().contains(&"stopped".to_owned()));
}

#[test]
fn usage_errors_exit_with_2() {
    let workspace = Workspace::new();
    let id = format_root(1);
    for (arguments, message) in [
        ("get --output output".to_owned(), "--certificate"),
        (format!("get --app-id {id} --output output"), "--sequence"),
        (
            format!("get --blob-id {id} --sequence 1 --output output"),
            "--sequence",
        ),
        ("head --app-id xyz".to_owned(), "invalid hex"),
        ("head --app-id app-0".to_owned(), "character 'p'"),
        (
            format!("head --app-id {}", &id[1..]),
            "(64 digits), found 63 digits",
        ),
        (
            "keygen validator --output key --address 0.0.0.0:7400".to_owned(),
            "wildcard",
        ),
        (
            "keygen validator --output key --address [::]:7400".to_owned(),
            "wildcard",
        ),
        (
            "keygen validator --output key --address user@host:7400".to_owned(),
            "HOST:PORT",
        ),
        (
            "keygen validator --output key --address 2001:db8::1:7".to_owned(),
            "brackets",
        ),
        (
            "keygen validator --output key --address [2001:db8]:7400".to_owned(),
            "brackets",
        ),
        (
            "keygen validator --output key --address host:0".to_owned(),
            "HOST:PORT",
        ),
        ("status --timeout 5".to_owned(), "--timeout"),
        (
            "localnet up --dir net --validators 3".to_owned(),
            "--validators",
        ),
        (
            "localnet up --dir net --base-port 65533".to_owned(),
            "65535",
        ),
        ("localnet kill --dir net 3-1".to_owned(), "A <= B"),
        ("localnet wipe --dir net".to_owned(), "INDEX"),
        ("bench --apps-dir apps --rate 0".to_owned(), "--rate"),
    ] {
        workspace.assert_failure(&arguments, 2, message);
    }
    let mut command = workspace.build_command("status");
    assert_exit_code(&command.env_remove("CERTDA_NETWORK").output().unwrap(), 2);
}

#[test]
fn output_flags_never_overwrite_a_secret_key() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("blob", 100);
    let root = format_root(1);
    workspace.run_json(&format!(
        "post blob --state-root {root} --certificate certificate"
    ));
    let head = format!("head --app-id {} --certificate", workspace.get_app_id());
    std::os::unix::fs::symlink("net/admin.key", workspace.resolve_path("link")).unwrap();
    for key_path in [
        "net/apps/app-0/app.key",
        "net/validators/0/validator.key",
        "link",
    ] {
        let key = workspace.read_file(key_path);
        for command in [
            &head,
            "post blob --certificate",
            "get --certificate certificate --output",
            "get --certificate certificate --output - --proof",
        ] {
            workspace.assert_failure(&format!("{command} {key_path}"), 1, "secret key file");
        }
        assert_eq!(workspace.read_file(key_path), key);
    }
}

#[test]
fn output_flags_never_overwrite_an_input_of_the_command() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("blob", 100);
    workspace.write_file("net/apps/app-0/wal.0", "the log of an earlier release");
    let future_log_path = "net/apps/app-0/../app-0/wal.1";
    let command = format!("post blob --certificate {future_log_path}");
    workspace.assert_failure(&command, 1, "also an input");
    workspace.run_json("post blob --certificate certificate");
    workspace.run_json(&format!("post blob --state-root {}", format_root(1)));
    let post_state = format!(
        "post-state --blob-certificate certificate --state-root {} --certificate",
        format_root(1)
    );
    let head = format!("head --app-id {} --certificate", workspace.get_app_id());
    for (command, input_path) in [
        ("post blob --certificate", "blob"),
        ("post blob --certificate", "net/network.toml"),
        ("post blob --certificate", "net/apps/app-0/grant.toml"),
        ("post blob --certificate", "net/apps/app-0/wal.0"),
        (&post_state, "certificate"),
        ("get --certificate certificate --output", "certificate"),
        (
            "get --certificate certificate --output - --proof",
            "net/network.toml",
        ),
        (&head, "net/network.toml"),
        ("bench --apps-dir net/apps --output", "net/network.toml"),
        ("bench --apps-dir net/apps --output", "net/apps/app-0/wal.0"),
    ] {
        let bytes = workspace.read_file(input_path);
        workspace.assert_failure(&format!("{command} ./{input_path}"), 1, "also an input");
        assert_eq!(workspace.read_file(input_path), bytes);
    }
    workspace.run_json("post /dev/null --certificate /dev/null");
}

#[test]
fn blob_written_to_dev_stdout_has_no_summary_appended() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("blob", 100);
    workspace.run_json("post blob --certificate certificate");
    let output = workspace.run_command("get --certificate certificate --output /dev/stdout");
    assert_exit_code(&output, 0);
    assert_eq!(output.stdout, workspace.read_file("blob"));
}

#[test]
fn dev_stdout_appends_to_the_file_that_it_is_redirected_to() {
    let workspace = Workspace::with_localnet("");
    workspace.write_file("blob", "blob");
    workspace.run_json("post blob --certificate certificate");
    workspace.write_file("log", "previous ");
    for path in ["/dev/stdout", "/dev/fd/1"] {
        let log = File::options()
            .append(true)
            .open(workspace.resolve_path("log"));
        let mut command =
            workspace.build_command(&format!("get --certificate certificate --output {path}"));
        assert_exit_code(&command.stdout(log.unwrap()).output().unwrap(), 0);
    }
    assert_eq!(workspace.read_file("log"), b"previous blobblob");
}

#[test]
fn grant_can_be_written_to_a_pipe() {
    let workspace = Workspace::with_localnet("");
    let mut command = workspace.build_command(&format!(
        "app grant --admin-key net/admin.key --app-id {} --label piped --output /dev/stdout",
        workspace.get_app_id()
    ));
    let mut child = command.spawn().unwrap();
    wait_until(|| child.try_wait().unwrap().is_some());
    let output = child.wait_with_output().unwrap();
    assert_exit_code(&output, 0);
    workspace.write_file("net/apps/app-0/grant.toml", output.stdout);
    assert_eq!(workspace.run_json("app show")["grant"]["label"], "piped");
}

#[test]
fn app_show_warns_of_a_grant_for_another_app() {
    let workspace = Workspace::with_localnet("");
    let get_warnings = || String::from_utf8(workspace.run_command("app show").stderr).unwrap();
    assert_eq!(get_warnings(), "");
    let other_grant = workspace.read_file("net/apps/app-1/grant.toml");
    workspace.write_file("net/apps/app-0/grant.toml", other_grant);
    assert!(get_warnings().contains("cannot post with it"));
}

#[test]
fn app_show_verifies_the_grant_only_with_a_network_file() {
    let workspace = Workspace::with_localnet("");
    let grant_path = "net/apps/app-0/grant.toml";
    let grant = String::from_utf8(workspace.read_file(grant_path)).unwrap();
    workspace.run_json("app show");
    for invalid_grant in [
        grant
            .replace("label = \"", "label = \"altered ")
            .into_bytes(),
        workspace.read_file("net/apps/app-1/grant.toml"),
    ] {
        workspace.write_file(grant_path, invalid_grant);
        workspace.assert_failure("app show", 1, "is not a grant that the admin of");
        let mut command = workspace.build_command("app show");
        assert_exit_code(&command.env_remove("CERTDA_NETWORK").output().unwrap(), 0);
    }
}

#[test]
fn a_secret_file_in_place_of_the_network_file_is_not_printed() {
    let workspace = Workspace::new();
    for text in ["secret_seed = 'abababab'", "abababab"] {
        workspace.write_file("secret", text);
        let output = workspace.run_command("network show --network secret");
        let message = String::from_utf8(output.stderr).unwrap();
        let is_safe = message.contains("line 1: ") && !message.contains("abab");
        assert!(is_safe, "{message}");
    }
}

#[test]
fn a_secret_file_in_place_of_the_hosts_file_is_not_printed() {
    let workspace = Workspace::new();
    workspace.write_file("secret", "abababab");
    let output = workspace.run_command("network generate --dir net --hosts secret --apps 1");
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!(message, "error: secret, line 1: expected HOST:PORT\n");
}

#[test]
fn errors_state_each_cause_once() {
    let workspace = Workspace::with_localnet("");
    workspace.write_file("result.json", "{}");
    for (arguments, cause) in [
        ("verify result.json", "character '{'"),
        (
            "validator --config net/validators/0/validator.toml",
            "in use by another process",
        ),
    ] {
        let message = String::from_utf8(workspace.run_command(arguments).stderr).unwrap();
        assert_eq!(message.matches(cause).count(), 1, "{message}");
    }
}

#[test]
fn a_validator_in_a_deleted_working_directory_names_the_cause() {
    let workspace = Workspace::with_localnet("");
    workspace.run_json("localnet down --dir net 0");
    let script = r#"mkdir "$1" && cd "$1" && rmdir "$1" && exec "$0" validator --config "$2""#;
    let output = std::process::Command::new("sh")
        .args(["-c", script, env!("CARGO_BIN_EXE_certda")])
        .args(
            ["deleted", "net/validators/0/validator.toml"].map(|name| workspace.resolve_path(name)),
        )
        .output()
        .unwrap();
    assert_exit_code(&output, 1);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("the working directory"), "{message}");
    workspace.run_json("localnet start --dir net 0");
    workspace.wait_until_ready();
}

#[test]
fn an_output_replaces_no_file_that_the_shell_has_opened() {
    let workspace = Workspace::with_localnet("");
    workspace.write_file("blob", "block");
    let mut command = workspace.build_command("post - --certificate blob");
    command.stdin(std::fs::File::open(workspace.resolve_path("blob")).unwrap());
    assert_exit_code(&command.output().unwrap(), 1);

    workspace.run_json("post blob --certificate certificate");
    let archive = std::fs::File::options()
        .append(true)
        .open(workspace.resolve_path("blob"));
    let mut command = workspace.build_command("get --certificate certificate --output /dev/fd/2");
    assert_exit_code(&command.stderr(archive.unwrap()).output().unwrap(), 0);
    assert_eq!(workspace.read_file("blob"), b"blockblock");
}
