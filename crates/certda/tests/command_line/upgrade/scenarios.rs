//! `tests/vectors/networks`: one app for each state in which a release can leave a chain.
//! Its `generate.rs` defines the scenarios.

use super::fixture::start_fixture;
use crate::harness::*;
use serde::Deserialize;

/// An entry of `expectations.json`.
#[derive(Deserialize)]
struct App {
    scenario: String,
    directory: String,
    app_id: String,
    /// The chain's start: the blocks whose posts returned a certificate.
    acknowledged: Vec<AcknowledgedBlock>,
    /// The blocks after them, whose posts were interrupted.
    pending: Vec<String>,
    /// The validators that have locked the pending headers.
    lock_count: u32,
}

#[derive(Deserialize)]
struct AcknowledgedBlock {
    block: String,
    header_hash: String,
}

/// Posts one more block, and returns the chain before it.
fn continue_chain(workspace: &Workspace, app: &App) -> Vec<String> {
    let (app_id, directory) = (&app.app_id, &app.directory);
    let result = workspace.run_json(&format!("synchronize --app-dir {directory} --timeout 2min"));
    let sequence = result["next_sequence"].as_u64().unwrap();
    let (name, root) = (format!("{}.block", app.scenario), format_root(8));
    workspace.write_blob(&name, 300);
    workspace.run_json(&format!(
        "post {name} --state-root {root} --sequence {sequence} --app-dir {directory} --timeout 2min"
    ));
    workspace.assert_retrieves(&format!("--app-id {app_id} --sequence {sequence}"), &name);
    let read_block = |sequence| {
        let arguments = format!("get --app-id {app_id} --sequence {sequence} --output -");
        let output = workspace.run_command(&arguments);
        assert_exit_code(&output, 0);
        String::from_utf8(output.stdout).unwrap()
    };
    (0..sequence).map(read_block).collect()
}

/// Continues the chain, and returns the blocks that now follow the acknowledged ones.
fn finish_pending_blocks(workspace: &Workspace, app: &App) -> Vec<String> {
    let chain = continue_chain(workspace, app);
    let acknowledged = Vec::from_iter(app.acknowledged.iter().map(|block| block.block.clone()));
    assert!(chain.starts_with(&acknowledged), "{chain:?}");
    if let Some(last) = app.acknowledged.last() {
        let (directory, sequence, root) = (&app.directory, acknowledged.len() - 1, format_root(7));
        let repeat = format!(
            "post - --state-root {root} --sequence {sequence} --app-dir {directory} --json"
        );
        let output = workspace.run_with_input(&repeat, last.block.as_bytes());
        assert_exit_code(&output, 0);
        let state = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(get_text(&state, "header_hash"), last.header_hash);
    }
    chain[acknowledged.len()..].to_vec()
}

/// Calls `check` for all apps concurrently, and returns their count.
fn check_apps(workspace: &Workspace, check: impl Fn(&App) + Sync) -> usize {
    let apps: Vec<App> = serde_json::from_slice(&workspace.read_file("expectations.json")).unwrap();
    std::thread::scope(|scope| {
        for app in &apps {
            let thread = std::thread::Builder::new().name(app.scenario.clone());
            (thread.spawn_scoped(scope, || check(app))).unwrap();
        }
    });
    apps.len()
}

/// Whether a locked header has one fragment and no log. Before 3396b40, a header came with its blob.
fn has_lost_blob(commit: &str, app: &App) -> bool {
    match app.scenario.as_str() {
        "lost-blob" | "fence" | "pending-replacement" => true,
        "stale-log-1" => commit != "3396b40",
        _ => false,
    }
}

/// The blocks that are finished if the writer hears of every header.
fn list_finishable_blocks<'a>(commit: &str, app: &'a App) -> &'a [String] {
    let is_lost = has_lost_blob(commit, app) && app.lock_count < 2;
    match is_lost || app.scenario == "unsent" {
        true => &[],
        false => &app.pending,
    }
}

/// Follows the changelog's procedure, with a crash after the migration.
fn check_whole_network(commit: &str, expected_app_count: usize) {
    let workspace = start_fixture(&format!("networks/{commit}"));
    workspace.run_json("localnet kill --dir net");
    workspace.run_json("localnet up --dir net");
    workspace.wait_until_ready();
    assert_exit_code(&workspace.run_command("audit verify-export export"), 0);
    let app_count = check_apps(&workspace, |app| {
        let finished = finish_pending_blocks(&workspace, app);
        // A quorum can omit the only validator that knows a header.
        let may_be_omitted = app.lock_count == 1 || app.scenario == "intent-1";
        if !(may_be_omitted && finished.is_empty()) {
            assert_eq!(finished, list_finishable_blocks(commit, app));
        }
    });
    assert_eq!(app_count, expected_app_count);

    // An equivocation finding gives another exit code.
    workspace.run_json("audit replay --all");
    workspace.run_json("audit replay --all --output-dir export");
    assert_exit_code(&workspace.run_command("audit verify-export export"), 0);
}

/// The apps start before any validator is `ready`. Every quorum has each validator with a single
/// lock, whose bytes only the app's log has.
fn check_without_last_validator(commit: &str) {
    let workspace = start_fixture(&format!("networks/{commit}"));
    workspace.run_json("localnet kill --dir net 3");
    // To drop a header, a writer needs a quorum that has not locked it.
    for is_blob_lost in [false, true] {
        check_apps(&workspace, |app| {
            if has_lost_blob(commit, app) == is_blob_lost {
                let finished = finish_pending_blocks(&workspace, app);
                assert_eq!(finished, list_finishable_blocks(commit, app));
            }
        });
        workspace.run_json("localnet up --dir net");
    }
    workspace.run_json("audit replay --all");
}

#[test]
fn every_chain_of_release_8c8d821_continues() {
    check_whole_network("8c8d821", 11);
}

#[test]
fn a_log_of_release_8c8d821_finishes_reported_headers_beside_a_stopped_validator() {
    check_without_last_validator("8c8d821");
}

#[test]
fn every_chain_of_release_43a83c5_continues() {
    check_whole_network("43a83c5", 16);
}

#[test]
fn a_log_of_release_43a83c5_finishes_reported_headers_beside_a_stopped_validator() {
    check_without_last_validator("43a83c5");
}

#[test]
fn every_chain_of_release_3396b40_continues() {
    check_whole_network("3396b40", 20);
}

#[test]
fn a_log_of_release_3396b40_finishes_reported_headers_beside_a_stopped_validator() {
    check_without_last_validator("3396b40");
}
