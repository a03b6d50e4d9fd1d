//! Traces as users write them.

use crate::{parse_success, read_history, run_testkit};
use std::process::Output;
use tempfile::{TempDir, tempdir};

fn run_trace(text: &str, validator_count: usize, options: &str) -> (TempDir, Output) {
    let directory = tempdir().unwrap();
    std::fs::write(directory.path().join("trace.jsonl"), text).unwrap();
    let arguments = format!(
        "run --trace trace.jsonl --validators {validator_count} --dir network --vote-window 2s --json{options}"
    );
    let output = run_testkit(directory.path(), &arguments);
    (directory, output)
}

#[test]
fn plays_a_trace_with_every_process_fault() {
    let lines = [
        r#"{"at_ms": 0, "op": "post", "app": 1, "size": 0}"#,
        r#"{"at_ms": 0, "op": "read", "app": 0, "sequence": 7}"#,
        "",
        r#"{"at_ms": 100, "op": "fault", "action": "kill", "validator": 3}"#,
        r#"{"at_ms": 100, "op": "fault", "action": "snapshot", "validator": 3}"#,
        r#"{"at_ms": 100, "op": "fault", "action": "wipe", "validator": 3}"#,
        r#"{"at_ms": 100, "op": "fault", "action": "restore", "validator": 3}"#,
        r#"{"at_ms": 200, "op": "post", "app": 1, "size": 524288}"#,
        r#"{"at_ms": 300, "op": "fault", "action": "restart", "validator": 3}"#,
        r#"{"at_ms": 400, "op": "fault", "action": "pause", "validator": 0}"#,
        r#"{"at_ms": 500, "op": "post", "app": 1, "size": 1000}"#,
        r#"{"at_ms": 600, "op": "fault", "action": "resume", "validator": 0}"#,
        r#"{"at_ms": 900, "op": "replay", "app": 1, "from": 0, "to": 5}"#,
    ];
    let (directory, output) = run_trace(&format!("\u{feff}{}\r\n", lines.join("\r\n")), 4, "");
    let report = parse_success(&output);
    assert_eq!(
        (&report["certified"], &report["failed"]),
        (&3.into(), &0.into())
    );
    assert!(report["latency_ms"]["p99"].as_f64() > Some(0.0));
    assert!(read_history(directory.path()).len() > 3);
    for index in 0..4 {
        let pid_file = directory
            .path()
            .join(format!("network/validators/{index}/validator.pid"));
        std::fs::File::open(pid_file).unwrap().try_lock().unwrap();
    }
}

#[test]
fn reports_a_loss_beyond_the_fault_model() {
    let text = r#"{"at_ms": 0, "op": "post", "app": 0, "size": 1000}
        {"at_ms": 0, "op": "wait", "until": "idle"}
        {"at_ms": 0, "op": "fault", "action": "kill", "validator": [0, 1, 2]}
        {"at_ms": 0, "op": "audit"}"#;
    let (_directory, output) = run_trace(text, 4, " --timeout 10s");
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(report["violations"][0]["promise"], "P1", "{report}");
}

/// The liar claims every blob, so no poll can rule out `k` holders of an abandoned upload.
#[test]
fn a_wiped_validator_recovers_beside_abandoned_uploads_that_a_liar_claims() {
    let text = r#"{"at_ms": 0, "op": "byzantine", "behavior": "lying-completer", "validator": 6}
        {"at_ms": 0, "op": "load", "apps": 1, "size": 1000, "interval_ms": 200}
        {"at_ms": 0, "op": "attack", "app": 1, "behavior": "abandon-below-k", "size": 16}
        {"at_ms": 10000, "op": "attack", "app": 2, "behavior": "hidden-blob", "size": 1000}
        {"at_ms": 10000, "op": "wait", "until": "idle"}
        {"at_ms": 10000, "op": "fault", "action": "kill", "validator": 0}
        {"at_ms": 10000, "op": "fault", "action": "wipe", "validator": 0}
        {"at_ms": 10000, "op": "fault", "action": "restart", "validator": 0}
        {"at_ms": 10000, "op": "wait", "until": "ready"}
        {"at_ms": 10000, "op": "wait", "until": "spread"}"#;
    let (_directory, output) = run_trace(text, 7, "");
    let report = parse_success(&output);
    assert!(
        report["abandoned_uploads"]["accepted"].as_u64() > Some(0),
        "{report}"
    );
    for time in ["regain_ms", "spread_ms"] {
        assert!(report[time]["max"].as_f64() > Some(0.0), "{report}");
    }
}

#[test]
fn names_the_line_and_the_cause_of_a_bad_event() {
    for (line, cause) in [
        ("{", "invalid JSON"),
        (
            r#"{"at_ms": 9, "op": "post", "app": 0}"#,
            "missing field `size`",
        ),
        (
            r#"{"at_ms": 1, "op": "head", "app": 0}"#,
            "the previous event is at 5",
        ),
        (
            r#"{"at_ms": 9, "op": "head", "app": 10000}"#,
            "limit of 10000 apps",
        ),
        (
            r#"{"at_ms": 9, "op": "post", "app": 0, "size": 99999999999}"#,
            "the network's limit",
        ),
        (
            r#"{"at_ms": 9, "op": "fault", "action": "kill", "validator": 4}"#,
            "validator count 4",
        ),
        (
            r#"{"at_ms": 9, "op": "fault", "action": "wipe", "validator": 0}"#,
            "killed first",
        ),
    ] {
        let (directory, output) = run_trace(
            &format!("{{\"at_ms\": 5, \"op\": \"stop\"}}\n\n{line}"),
            4,
            "",
        );
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(2));
        assert!(
            message.contains("line 3: ") && message.contains(cause),
            "{message}"
        );
        assert!(!directory.path().join("network").exists());
    }
}
