//! An app's state chain: idempotent posts, conflicts, the two-call flow, and a shared directory.

use crate::harness::{Workspace, assert_exit_code, format_root, get_text};
use serde_json::Value;

#[test]
fn repeated_sequence_returns_the_same_state_or_a_conflict() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("first", 1000);
    workspace.write_blob("second", 1000);
    let (root, other_root) = (format_root(1), format_root(2));
    let post_first = format!("post first --state-root {root} --sequence 0");
    let first = workspace.run_json(&post_first);
    assert_eq!(
        workspace.run_json(&post_first)["header_hash"],
        first["header_hash"]
    );

    let second = workspace.run_json(&format!("post second --state-root {root}"));
    assert_eq!(second["sequence"], 1);
    assert_eq!(second["previous_header_hash"], first["header_hash"]);
    assert_eq!(
        workspace.run_json(&post_first)["header_hash"],
        first["header_hash"]
    );

    for conflicting in [
        format!("second --state-root {root}"),
        format!("first --state-root {other_root}"),
    ] {
        workspace.assert_failure(&format!("post {conflicting} --sequence 0"), 6, "sequence 0");
    }
    let head = workspace.run_json(&format!("head --app-id {}", workspace.get_app_id()));
    assert_eq!(head["header_hash"], second["header_hash"]);
}

#[test]
fn two_calls_certify_a_blob_and_then_its_state() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("blob", 100_000);
    let blob = workspace.run_json("post blob --certificate blob.certificate");
    assert_eq!(blob["sequence"], Value::Null);
    assert!(blob["signer_count"].as_u64().unwrap() >= 3);

    let root = format_root(0xab);
    let state = workspace.run_json(&format!(
        "post-state --blob-certificate blob.certificate --state-root 0x{} --certificate state",
        root.to_uppercase()
    ));
    let verdict = workspace.run_json("verify state");
    assert_eq!(verdict["kind"], "state_certificate");
    assert_eq!(verdict["state_root"], root);
    assert_eq!(verdict["blob_id"], blob["blob_id"]);

    workspace.assert_retrieves(&format!("--blob-id {}", get_text(&blob, "blob_id")), "blob");
    let selector = format!("--app-id {} --sequence 0", get_text(&state, "app_id"));
    workspace.run_json(&format!("get {selector} --output copy"));
    assert_eq!(workspace.read_file("copy"), workspace.read_file("blob"));
}

#[test]
fn processes_that_share_an_app_directory_never_fork_its_chain() {
    let workspace = Workspace::with_localnet("");
    let root = format_root(1);
    let names = ["a", "b", "c", "d", "e", "f"];
    names
        .iter()
        .for_each(|name| workspace.write_blob(name, 200_000));
    let children = names.map(|name| {
        let arguments = format!("post {name} --state-root {root} --json");
        workspace.build_command(&arguments).spawn().unwrap()
    });
    let outputs = children.map(|child| child.wait_with_output().unwrap());

    let app_id = workspace.get_app_id();
    let mut certified_count = 0;
    for (name, output) in names.iter().zip(outputs) {
        if output.status.success() {
            let state: Value = serde_json::from_slice(&output.stdout).unwrap();
            workspace.assert_retrieves(
                &format!("--app-id {app_id} --sequence {}", state["sequence"]),
                name,
            );
            certified_count += 1;
        } else {
            assert_exit_code(&output, 3);
            assert!(String::from_utf8_lossy(&output.stderr).contains("another"));
        }
    }
    assert!(certified_count > 0);
    let next = workspace.run_json(&format!("post a --state-root {root}"));
    assert_eq!(next["sequence"], certified_count);
}

#[test]
fn synchronize_makes_equal_content_a_new_state_after_a_lost_log() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("block", 1000);
    let [first_post, second_post] =
        [1, 2].map(|root| format!("post block --state-root {}", format_root(root)));
    workspace.run_json(&first_post);
    workspace.run_json(&second_post);
    for name in certda_client::LOG_FILES {
        std::fs::remove_file(workspace.resolve_path("net/apps/app-0").join(name)).unwrap();
    }
    workspace.assert_failure(&first_post, 1, "for a retry, pass sequence 0");
    assert_eq!(workspace.run_json("synchronize")["next_sequence"], 2);
    assert_eq!(workspace.run_json(&first_post)["sequence"], 2);
}

#[test]
fn the_repeat_of_a_post_that_could_not_print_its_certificate_is_no_new_state() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("block", 1000);
    let post = format!("post block --state-root {}", format_root(1));
    let full_device = std::fs::File::create("/dev/full").unwrap();
    let output = workspace
        .build_command(&post)
        .stdout(full_device)
        .output()
        .unwrap();
    assert_exit_code(&output, 1);
    for _ in 0..2 {
        workspace.assert_failure(&post, 1, "for a retry, pass sequence 0");
    }
    assert!(String::from_utf8_lossy(&output.stderr).contains("--sequence 0"));
    assert_eq!(
        workspace.run_json(&format!("{post} --sequence 0"))["sequence"],
        0
    );
}
