//! A short form of the run in journal/writer-kills.md.

use crate::{parse_success, run_testkit};

const KILL_COUNT: u64 = 40;

fn run_kills(validator_count: usize, fault: &str) {
    let directory = tempfile::tempdir().unwrap();
    let arguments = format!(
        "writer-kills --validators {validator_count} --fault {fault} --kills {KILL_COUNT} \
         --max-downtime 1s --vote-window 4s --clock-allowance 1s --dir network --json"
    );
    let report = parse_success(&run_testkit(directory.path(), &arguments));
    assert_eq!(report["violations"], serde_json::json!([]));
    assert!(report["interruptions"]["kill"].as_u64() >= Some(KILL_COUNT));
    assert!(report["state_count"].as_u64() > Some(0));
    assert!(report["validator_fault_count"].as_u64() > Some(0));
}

#[test]
fn killed_writers_lose_no_block_while_a_validator_lies() {
    run_kills(4, "lying");
}

#[test]
fn killed_writers_lose_no_block_while_a_validator_is_wiped() {
    run_kills(5, "wiped");
}
