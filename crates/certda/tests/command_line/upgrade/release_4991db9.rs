//! `tests/vectors/networks/4991db9`: a network of release 0.3.0. `generate-4991db9.sh` says what it holds.

use super::fixture::start_fixture;
use crate::app_list::read_usage;
use crate::harness::*;
use serde_json::Value;

fn read_output(workspace: &Workspace, name: &str) -> Value {
    serde_json::from_slice(&workspace.read_file(&format!("{name}.json"))).unwrap()
}

fn check_grants_and_heads(workspace: &Workspace) {
    let (apps, expected_apps) = (
        workspace.run_json("app list"),
        read_output(workspace, "apps"),
    );
    for (index, expected) in expected_apps.as_array().unwrap().iter().enumerate() {
        for field in ["app_id", "label", "quota", "is_revoked"] {
            assert_eq!(apps[index][field], expected[field]);
        }
        assert_eq!(
            apps[index]["head"]["header_hash"],
            expected["head"]["header_hash"]
        );
    }
}

fn check_epoch_and_approvals(workspace: &Workspace) {
    let draft_hash = get_text(&read_output(workspace, "draft"), "amendment_hash");
    let statuses = workspace.run_json("status");
    for (index, has_approved) in [true, false, false, true].into_iter().enumerate() {
        let status = &statuses[index];
        assert_eq!(status["epoch"], 1, "{status}");
        assert_eq!(
            status.to_string().contains(&draft_hash),
            has_approved,
            "{status}"
        );
    }
}

#[test]
fn the_network_of_release_4991db9_opens_whole() {
    let workspace = start_fixture("networks/4991db9");
    workspace.wait_until_ready();
    check_grants_and_heads(&workspace);
    check_epoch_and_approvals(&workspace);
    // Only validators 0 and 1 had voted for the second blob.
    wait_until(|| read_usage(&workspace, "raised") == Some((2, 3000)));
    workspace.run_json("audit replay --all --output-dir export");
    assert_exit_code(&workspace.run_command("audit verify-export export"), 0);

    let status = &workspace.run_json("status")[0];
    assert_eq!(status["repaired_fragment_count"], 0, "{status}");
    assert_eq!(status["warning"], Value::Null, "{status}");

    workspace.write_blob("block-4", 100);
    let state = workspace.run_json(&format!("post block-4 --state-root {}", format_root(8)));
    let expected_hash = &read_output(&workspace, "block-3")["header_hash"];
    assert_eq!(state["previous_header_hash"], *expected_hash);

    // Each read now needs a fragment of validator 0, whose first segments are in a segment directory.
    workspace.run_json("localnet kill --dir net 2 3");
    for name in ["block-0", "block-1", "block-2", "block-3", "blob-0"] {
        let certificate = get_text(&read_output(&workspace, name), "certificate");
        workspace.write_file("certificate", certificate);
        workspace.assert_retrieves("--certificate certificate", name);
    }
}
