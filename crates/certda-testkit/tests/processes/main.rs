//! Runs the `certda-testkit` binary against networks of real processes.

#![allow(clippy::unwrap_used, reason = "a test's helper fails by panicking")]

mod commands;
mod memory;
mod resource_limits;
mod scenarios;
mod slow_clients;
mod traces;
mod writer_kills;

use serde_json::Value;
use std::path::Path;
use std::process::{Command, Output};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_certda-testkit");

/// `arguments` are separated by spaces, and run in `directory`.
fn run_testkit(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(EXECUTABLE);
    command.current_dir(directory).args(arguments.split(' '));
    command.output().unwrap()
}

fn parse_success(output: &Output) -> Value {
    let (stdout, stderr) = (
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr),
    );
    assert!(output.status.success(), "{stdout}\n{stderr}");
    serde_json::from_str(&stdout).unwrap()
}

fn read_history(directory: &Path) -> Vec<certda_testkit::history::Event> {
    let text = std::fs::read_to_string(directory.join("network/history.jsonl")).unwrap();
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}
