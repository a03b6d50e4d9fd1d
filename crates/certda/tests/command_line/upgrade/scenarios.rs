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
    /// A block in a stale log, at the sequence of the first pending one.
    logged_rival: Option<String>,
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

fn check_app(workspace: &Workspace, app: &App) {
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
    let finished = &chain[acknowledged.len()..];
    let is_expected = match app.scenario.as_str() {
        // Only one fragment of the blob is left.
        "lost-blob" => finished.is_empty(),
        // A quorum can omit the only validator that knows the signed header.
        "stale-log-1" => finished == app.pending || finished == app.logged_rival.as_slice(),
        _ => finished == app.pending,
    };
    assert!(is_expected, "{} locks, and {finished:?}", app.lock_count);
}

fn check_release(commit: &str) {
    let workspace = start_fixture(&format!("networks/{commit}"));
    let apps: Vec<App> = serde_json::from_slice(&workspace.read_file("expectations.json")).unwrap();
    assert_exit_code(&workspace.run_command("audit verify-export export"), 0);
    std::thread::scope(|scope| {
        for app in &apps {
            let thread = std::thread::Builder::new().name(format!("{commit} {}", app.scenario));
            (thread.spawn_scoped(scope, || check_app(&workspace, app))).unwrap();
        }
    });
    workspace.wait_until_ready();

    // An equivocation finding gives another exit code.
    workspace.run_json("audit replay --all");
    workspace.run_json("audit replay --all --output-dir export");
    assert_exit_code(&workspace.run_command("audit verify-export export"), 0);
}

#[test]
fn every_chain_of_release_43a83c5_continues() {
    check_release("43a83c5");
}

#[test]
fn every_chain_of_release_3396b40_continues() {
    check_release("3396b40");
}
