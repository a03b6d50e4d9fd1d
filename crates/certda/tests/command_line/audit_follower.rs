//! `audit replay --follow` outlasts an outage, and does not pass during one.

use crate::audit::post_blocks;
use crate::harness::Workspace;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};

#[test]
fn a_follower_starts_in_an_outage_and_exits_with_3_in_the_next() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..1);
    workspace.run_json("localnet pause --dir net 0 1");
    let mut command = workspace.build_command("audit replay --all --follow --json --timeout 3s");
    let mut follower = command.spawn().unwrap();
    let mut log_lines = BufReader::new(follower.stderr.take().unwrap()).lines();
    assert!(log_lines.any(|line| line.unwrap().contains("retrying")));
    let lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut lines = lines.map(|line| line.unwrap().parse::<Value>().unwrap());
    workspace.run_json("localnet resume --dir net 0 1");
    assert!(lines.any(|line| line["kind"] == "block"));

    workspace.run_json("localnet pause --dir net 0 1");
    assert!(lines.any(|line| line["kind"] == "unavailable" && line["sequence"] == 1));
    kill_process(Pid::from_child(&follower), Signal::TERM).unwrap();
    let expected = json!([{"app_id": workspace.get_app_id(), "sequence": 1}]);
    assert_eq!(lines.last().unwrap()["unverified_states"], expected);
    assert_eq!(follower.wait().unwrap().code(), Some(3));
}
