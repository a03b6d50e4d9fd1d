//! `tests/vectors/store-v1-network`: a network of the first release, as SIGKILL left it.
//! Its `generate.sh` says what was posted.

use super::fixture::start_fixture;
use crate::app_list::read_usage;
use crate::harness::*;
use serde_json::Value;

#[test]
fn a_killed_network_of_the_release_replays_and_completes_its_hidden_certificates() {
    let workspace = start_fixture("store-v1-network");
    workspace.wait_until_ready();
    let read_output = |name: &str| -> Value {
        serde_json::from_slice(&workspace.read_file(&format!("{name}.json"))).unwrap()
    };
    for name in ["block-0", "block-1", "blob-0", "blob-1"] {
        let blob_id = get_text(&read_output(name), "blob_id");
        workspace.assert_retrieves(&format!("--blob-id {blob_id}"), name);
    }
    wait_until(|| read_usage(&workspace, "app-0") == Some((4, 10_000)));

    // Only a certificate makes a blob count, and the app submitted none.
    wait_until(|| read_usage(&workspace, "app-1") == Some((3, 1500)));
    let hidden_state = read_output("hidden-state");
    let head = workspace.run_json(&format!(
        "head --app-id {}",
        get_text(&hidden_state, "app_id")
    ));
    assert_eq!(head["blob_id"], hidden_state["certificates"][0]["blob_id"]);

    workspace.write_blob("block-2", 100);
    let state = workspace.run_json(&format!("post block-2 --state-root {}", format_root(8)));
    assert_eq!(
        state["previous_header_hash"],
        read_output("block-1")["header_hash"]
    );
    assert_exit_code(&workspace.run_command("audit replay --all"), 0);
}
