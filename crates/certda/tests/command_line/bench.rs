//! The load generator's accounting, and the demo. No test asserts a time.

use crate::harness::{Workspace, assert_exit_code, wait_until};
use certda_net::get_system_environment;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::process::Child;

/// Reads standard error up to the first line that contains `text`.
fn wait_for_message(child: &mut Child, text: &str) {
    let mut lines = BufReader::new(child.stderr.as_mut().unwrap()).lines();
    assert!(
        lines.any(|line| line.unwrap().contains(text)),
        "no line has {text:?}"
    );
}

#[test]
fn both_modes_certify_and_read_back_every_block() {
    let workspace = Workspace::with_localnet("");
    for mode in ["block", "two-step"] {
        let report = workspace.run_json(&format!(
            "bench --apps-dir net/apps --apps 3 --size 0B..256KiB --rate 2 --duration 2s \
             --mode {mode} --processes 2 --read-back 1 --read-rate 20"
        ));
        for (field, expected) in [
            ("offered", 12),
            ("certified", 12),
            ("failed", 0),
            ("read_back", 12),
            ("read_back_mismatches", 0),
        ] {
            assert_eq!(report[field], expected, "{field} in {report}");
        }
        assert_eq!(report["timeline"][1]["count"], 6);
        assert!(report["latency_ms"]["p50"].as_f64().unwrap() > 0.0);
    }
    let head = workspace.run_json(&format!("head --app-id {}", workspace.get_app_id()));
    assert_eq!(head["sequence"], 7);
}

#[test]
fn trace_has_every_write_of_apps_that_share_connections() {
    let workspace = Workspace::with_localnet("");
    for (mode, upload_phase) in [("block", "prepare"), ("two-step", "blob_vote")] {
        let report = workspace.run_json(&format!(
            "bench --apps-dir net/apps --apps 3 --size 512KiB --rate 2 --duration 1s --zipf \
             --mode {mode} --processes 1 --shared-connections --trace {mode}"
        ));
        let text =
            std::fs::read_to_string(workspace.resolve_path(mode).join("writes-0.jsonl")).unwrap();
        assert_eq!(report["offered"], text.lines().count());
        assert!(!text.is_empty());
        for line in text.lines() {
            let record: Value = serde_json::from_str(line).unwrap();
            let get_time = |value: &Value| value.as_u64().unwrap_or(u64::MAX);
            // Returns when the phase began, and when 3 of the 4 validators had accepted.
            let get_interval = |phase: &str| {
                let requests = record["phases"][phase].as_array().unwrap();
                let mut times: Vec<_> = requests.iter().map(|own| get_time(&own[2])).collect();
                times.sort_unstable();
                [get_time(&requests[0][1]), times[2]]
            };
            let times = [
                [
                    get_time(&record["called_us"]),
                    get_time(&record["jobs"][0][0]),
                ],
                get_interval(upload_phase),
                get_interval("vote"),
                [get_time(&record["returned_us"]); 2],
            ];
            assert!(times.as_flattened().is_sorted(), "{record}");
        }
    }
}

#[test]
fn results_of_two_hosts_merge() {
    let workspace = Workspace::with_localnet("");
    let start_ms = get_system_environment().now().0 + 15_000;
    let children = [0, 2].map(|first_app| {
        let arguments = format!(
            "bench --apps-dir net/apps --apps 2 --first-app {first_app} --size 1KiB --duration 2s \
             --start-at {start_ms} --output {first_app}.json"
        );
        workspace.build_command(&arguments).spawn().unwrap()
    });
    for child in children {
        assert_exit_code(&child.wait_with_output().unwrap(), 0);
    }
    let report = workspace.run_json("bench merge 0.json 2.json");
    assert_eq!(report["app_count"], 4);
    assert_eq!(report["certified"], 8);
    assert_eq!(report["timeline"][0]["count"], 4);

    workspace.write_file("copy.json", workspace.read_file("0.json"));
    let output = workspace.run_command("bench merge 0.json 2.json copy.json");
    assert_exit_code(&output, 2);
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains("0.json and copy.json"), "{message}");
    workspace.assert_failure("bench merge net/network.toml", 1, "bench --output");
}

#[test]
fn unfinished_writes_are_failures_and_the_run_ends() {
    let workspace = Workspace::with_localnet("");
    let arguments =
        "bench --apps-dir net/apps --size 1KiB --rate 5 --duration 6s --timeout 4s --json";
    let mut child = workspace.build_command(arguments).spawn().unwrap();
    wait_for_message(&mut child, "connected");
    workspace.run_json("localnet pause --dir net 0-1");

    let output = child.wait_with_output().unwrap();
    assert_exit_code(&output, 3);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let get_count = |field: &str| report[field].as_u64().unwrap();
    assert_eq!(get_count("offered"), 30);
    assert!(get_count("failed") > 0);
    assert_eq!(get_count("certified") + get_count("failed"), 30);
    assert!(report["latency_ms"]["max"].as_f64().unwrap() >= 4000.0);
}

#[test]
fn demo_certifies_through_a_failure_and_cleans_up() {
    let workspace = Workspace::new();
    let summary = workspace.run_json("demo --dir new --validators 4 --apps 2 --duration 2s");
    assert_eq!(summary["killed"], 1);
    assert_eq!(summary["certified"], 4);
    assert_eq!(summary["first_blocks_verified"], 2);
    assert_eq!(workspace.resolve_path("new").read_dir().unwrap().count(), 0);
}

#[test]
fn interrupted_demo_stops_its_validators() {
    let workspace = Workspace::new();
    let arguments = "demo --dir . --validators 4 --apps 1 --duration 5min";
    let mut child = workspace.build_command(arguments).spawn().unwrap();
    wait_for_message(&mut child, "Each app posts");
    let directory = workspace
        .resolve_path(".")
        .read_dir()
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    let network = certda_client::read_network_file(&directory.join("network.toml")).unwrap();

    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_exit_code(&child.wait_with_output().unwrap(), 1);
    assert!(!directory.exists());
    for validator in network.validators() {
        wait_until(|| std::net::TcpStream::connect(&validator.address).is_err());
    }
}
