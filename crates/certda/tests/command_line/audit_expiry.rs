//! An audit that missed blocks through expiry fails, unless `--from` excludes them.

use crate::audit::{post_blocks, run_lines};
use crate::audit_export::{convert_manifest_to_version_2, read_manifest};
use crate::forced_recovery::call_validator;
use crate::harness::{Workspace, assert_exit_code, format_root, wait_until};
use certda_client::read_network_file;
use certda_core::*;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::process::Child;
use std::time::Duration;

const MANIFEST_NAME: &str = "files/manifest.json";
/// Long enough that a replay reads the blocks that were just posted, on a busy machine too.
const NETWORK_FLAGS: &str = "--apps 1 --retention 20s --vote-window 5s";

fn send_signal(child: &Child, signal: Signal) {
    kill_process(Pid::from_child(child), signal).unwrap();
}

fn wait_until_expired(workspace: &Workspace, sequence: u64) {
    let app_id = workspace.get_app_id();
    let get = format!("get --app-id {app_id} --sequence {sequence} --output - --timeout 2s");
    wait_until(|| workspace.run_command(&get).status.code() == Some(4));
}

#[test]
fn replays_and_exports_that_missed_blocks_exit_with_4() {
    let workspace = Workspace::with_localnet(NETWORK_FLAGS);
    let app_id = workspace.get_app_id();
    post_blocks(&workspace, 0..2);
    let follow = "audit replay --all --follow --from oldest --output-dir export";
    let follower = workspace.build_command(follow).spawn().unwrap();
    let get_next_sequence = || read_manifest(&workspace)["apps"][&app_id]["next_sequence"].clone();
    wait_until(|| get_next_sequence() == 2);
    send_signal(&follower, Signal::STOP);
    workspace.run_json("audit replay --all --output-dir resumed");
    post_blocks(&workspace, 2..4);
    wait_until_expired(&workspace, 2);
    wait_until_expired(&workspace, 3);
    post_blocks(&workspace, 4..6);
    send_signal(&follower, Signal::CONT);

    let replay_app = format!("audit replay --app-id {app_id}");
    // The flags, the exit code, and the expected `block_count` and `missed_count`.
    for (flags, exit_code, block_count, missed_count) in [
        ("", 4, 2, 4),
        ("--from 3", 4, 2, 1),
        ("--to 1", 4, 0, 2),
        ("--follow --to 5", 4, 2, 4),
        ("--from 4", 0, 2, 0),
        ("--from oldest", 0, 2, 0),
        ("--from oldest --follow --to 5", 0, 2, 0),
        ("--output-dir late", 4, 2, 4),
        ("--output-dir late", 4, 0, 4),
        ("--output-dir late --from oldest", 0, 0, 0),
        ("--output-dir oldest --from oldest", 0, 2, 0),
        ("--output-dir oldest", 0, 0, 0),
        ("--output-dir resumed --from oldest", 4, 2, 2),
        ("--output-dir resumed --from oldest", 4, 0, 2),
        ("--output-dir resumed --from 4", 0, 0, 0),
    ] {
        let lines = run_lines(&workspace, &format!("{replay_app} {flags}"), exit_code);
        let summary = lines.last().unwrap();
        assert_eq!(summary["block_count"], block_count, "{flags}");
        assert_eq!(summary["missed_count"], missed_count, "{flags}");
    }
    run_lines(&workspace, "audit replay --all", 4);
    run_lines(&workspace, "audit replay --all --from oldest --to 3", 4);
    run_lines(&workspace, "audit replay --all --from oldest", 0);

    wait_until(|| get_next_sequence() == 6);
    send_signal(&follower, Signal::TERM);
    assert_exit_code(&follower.wait_with_output().unwrap(), 4);

    for (arguments, exit_code) in [
        ("late", 4),
        ("late --from oldest", 0),
        ("oldest", 0),
        ("export", 4),
        ("resumed", 4),
        ("resumed --from oldest", 4),
        ("resumed --from 3", 4),
        ("resumed --from 4", 0),
    ] {
        run_lines(
            &workspace,
            &format!("audit verify-export {arguments}"),
            exit_code,
        );
    }
}

/// The validators delete the states that show where `--since` starts.
#[test]
fn an_export_resumes_with_its_start_time_after_its_first_blocks_have_expired() {
    let workspace = Workspace::with_localnet(NETWORK_FLAGS);
    post_blocks(&workspace, 0..2);
    let head = workspace.run_json(&format!("head --app-id {}", workspace.get_app_id()));
    let since = head["timestamp_ms"].as_u64().unwrap() + 1;
    let format_replay = |directory: &str, since: u64| {
        format!("audit replay --all --since {since} --output-dir {directory}")
    };
    workspace.run_json(&format_replay("empty", since));
    post_blocks(&workspace, 2..4);
    assert_eq!(
        workspace.run_json(&format_replay("export", since))["block_count"],
        2
    );
    wait_until_expired(&workspace, 2);
    wait_until_expired(&workspace, 3);
    let list_ranges = || run_lines(&workspace, "audit replay --all --list", 4);
    wait_until(|| list_ranges()[0]["last_sequence"] == 3);
    post_blocks(&workspace, 4..5);

    assert_eq!(
        workspace.run_json(&format_replay("export", since))["block_count"],
        1
    );
    // An earlier time includes sequence 1, and a refused run records no time.
    for _ in 0..2 {
        run_lines(&workspace, &format_replay("export", since - 1), 2);
    }
    let lines = run_lines(&workspace, &format_replay("empty", since), 4);
    assert_eq!(lines[0]["missed_count"], 2);
}

/// Offline, the verifier's clock may be behind that of validators who saw the block expire.
#[test]
fn a_false_expiry_fails_and_the_local_clock_does_not_decide_the_verdict() {
    let workspace = Workspace::with_localnet("--apps 1 --retention 1h");
    let app_id = workspace.get_app_id();
    post_blocks(&workspace, 0..2);
    workspace.run_json("audit replay --all --output-dir export");
    let extraction = "mkdir files && tar -xf export/part-*.tar -C files";
    let mut shell = std::process::Command::new("sh");
    shell
        .args(["-ec", extraction])
        .current_dir(workspace.resolve_path(""));
    assert!(shell.status().unwrap().success());
    let mut manifest: Value = serde_json::from_slice(&workspace.read_file(MANIFEST_NAME)).unwrap();
    manifest["apps"][&app_id]["expired_ranges"] =
        json!([{"first_sequence": 0, "last_sequence": 0}]);
    workspace.write_file(MANIFEST_NAME, manifest.to_string());
    for entry in std::fs::read_dir(workspace.resolve_path(&format!("files/{app_id}"))).unwrap() {
        let path = entry.unwrap().path();
        if path.to_string_lossy().ends_with("0.blob") {
            std::fs::remove_file(path).unwrap();
        }
    }

    assert_exit_code(&workspace.run_command("audit verify-export files"), 4);
    let output = workspace.run_command("audit verify-export files --from oldest");
    assert_exit_code(&output, 4);
    assert!(String::from_utf8_lossy(&output.stderr).contains("by the local clock"));
    workspace.run_json("audit verify-export files --from 1");
    let compare = "audit verify-export files --compare-heads";
    let lines = run_lines(&workspace, &format!("{compare} --from oldest"), 4);
    assert_eq!(lines[1][0]["retained_sequence"], 0);
    run_lines(&workspace, &format!("{compare} --from 1"), 0);
}

/// The first export begins before the app's first block, and the second after that has expired.
#[test]
fn from_oldest_accepts_no_block_that_was_posted_after_the_first_run() {
    let workspace = Workspace::with_localnet(NETWORK_FLAGS);
    let run_replay = |directory: &str, exit_code| {
        let replay = format!("audit replay --all --from oldest --output-dir {directory}");
        run_lines(&workspace, &replay, exit_code).pop().unwrap()["missed_count"].take()
    };
    assert_eq!(run_replay("first", 0), 0);
    post_blocks(&workspace, 0..1);
    wait_until_expired(&workspace, 0);
    assert_eq!(run_replay("second", 0), 0);
    post_blocks(&workspace, 1..2);
    wait_until_expired(&workspace, 1);
    for (directory, missed_count) in [("first", 2), ("second", 1)].repeat(2) {
        assert_eq!(run_replay(directory, 4), missed_count);
        run_lines(
            &workspace,
            &format!("audit verify-export {directory} --from oldest"),
            4,
        );
    }
}

/// The first run reads nothing of the app, as when it is stopped during other apps' long histories.
#[test]
fn from_oldest_accepts_no_block_that_was_retained_at_the_start() {
    let workspace = Workspace::with_localnet(NETWORK_FLAGS);
    post_blocks(&workspace, 0..1);
    let replay = "audit replay --all --from oldest --output-dir export";
    workspace.run_json("audit replay --all --from 1 --output-dir export");
    wait_until_expired(&workspace, 0);
    for _ in 0..2 {
        assert_eq!(run_lines(&workspace, replay, 4)[0]["missed_count"], 1);
    }
}

/// At most 16 apps are read at once, so a 17th shows that chains are interleaved.
#[test]
fn with_a_retention_no_app_waits_for_the_whole_chains_of_others() {
    let workspace = Workspace::with_localnet("--apps 32 --retention 1h");
    workspace.run_json("bench --apps-dir net/apps --apps 32 --size 1KiB --rate 10 --duration 2s");
    let lines = run_lines(
        &workspace,
        "audit replay --all --list --output-dir export",
        0,
    );
    let blocks = Vec::from_iter(lines.iter().filter(|line| line["kind"] == "block"));
    let first_slices = blocks.iter().take_while(|block| block["sequence"] != 16);
    let started_count = first_slices.filter(|block| block["sequence"] == 0).count();
    assert!(started_count > 16, "{started_count} apps had started");
    assert_eq!(blocks.len(), 32 * 20);
    workspace.run_json("audit verify-export export");
}

/// Otherwise the expired blocks after it would count as missed.
#[test]
fn an_expired_block_that_is_still_readable_belongs_to_the_initial_gap() {
    let workspace = Workspace::with_localnet(NETWORK_FLAGS);
    post_blocks(&workspace, 0..1);
    wait_until_expired(&workspace, 0);
    workspace.run_json("post block-0");
    let summary = workspace.run_json("audit replay --all --from oldest");
    assert_eq!(summary["block_count"], 0);
    assert_eq!(summary["expired_count"], 1);
}

/// The first run reads nothing of the app, and the validators then report one range of three blocks.
#[test]
fn a_delayed_search_for_the_initial_gap_counts_only_missed_blocks() {
    let workspace = Workspace::with_localnet(NETWORK_FLAGS);
    post_blocks(&workspace, 0..2);
    wait_until_expired(&workspace, 0);
    wait_until_expired(&workspace, 1);
    post_blocks(&workspace, 2..3);
    workspace.run_json("audit replay --all --from 3 --output-dir export");
    // A replay that is killed during its search leaves these values.
    let mut manifest = read_manifest(&workspace);
    let request = &mut manifest["position"]["requests"][workspace.get_app_id()];
    assert_eq!(request["initial_gap_end_sequence"], 2);
    request["initial_gap_end_sequence"] = json!(0);
    request["undated_end_sequence"] = json!(0);
    request["initial_state_count"] = json!(3);
    workspace.write_file("export/manifest.json", manifest.to_string());
    wait_until_expired(&workspace, 2);
    let list_ranges = || run_lines(&workspace, "audit replay --all --list", 4);
    wait_until(|| list_ranges()[0]["last_sequence"] == 2);
    let replay = "audit replay --all --from oldest --output-dir export";
    // The second run has only the manifest's record of the range.
    for _ in 0..2 {
        let summary = run_lines(&workspace, replay, 4).remove(0);
        assert_eq!(summary["missed_count"], 1);
        assert_eq!(summary["possibly_missed_count"], 2);
    }
    let output = workspace.run_command("audit verify-export export --from oldest");
    assert_exit_code(&output, 4);
    assert!(String::from_utf8_lossy(&output.stderr).contains("read them: 1, and up to 2 more"));
}

#[test]
fn from_oldest_does_not_count_the_initial_gap_after_it_has_grown() {
    let workspace = Workspace::with_localnet(NETWORK_FLAGS);
    post_blocks(&workspace, 0..2);
    wait_until_expired(&workspace, 0);
    wait_until_expired(&workspace, 1);
    post_blocks(&workspace, 2..3);
    workspace.run_json("audit replay --all --from 3 --output-dir export");
    // An export that omits only the initial gap may continue with `--from oldest`.
    workspace.run_json("audit replay --all --from 2 --output-dir numeric");
    workspace.run_json("audit replay --all --from oldest --output-dir numeric");
    wait_until_expired(&workspace, 2);
    let list_ranges = || run_lines(&workspace, "audit replay --all --list", 4);
    wait_until(|| list_ranges()[0]["last_sequence"] == 2);
    for _ in 0..2 {
        let replay = "audit replay --all --from oldest --output-dir export";
        assert_eq!(run_lines(&workspace, replay, 4)[0]["missed_count"], 1);
    }
    let output = workspace.run_command("audit verify-export export --from oldest");
    assert_exit_code(&output, 4);
    assert!(String::from_utf8_lossy(&output.stderr).contains("read them: 1."));
}

#[test]
fn from_oldest_resumes_a_version_2_export_that_starts_after_expired_blocks() {
    let workspace = Workspace::with_localnet(NETWORK_FLAGS);
    post_blocks(&workspace, 0..2);
    wait_until_expired(&workspace, 1);
    post_blocks(&workspace, 2..3);
    // In version 2, `--from oldest` also began an export at its first retained block.
    workspace.run_json("audit replay --all --from 2 --output-dir export");
    convert_manifest_to_version_2(&workspace);
    for sequence in 3..5 {
        post_blocks(&workspace, sequence..sequence + 1);
        let summary = workspace.run_json("audit replay --all --from oldest --output-dir export");
        assert_eq!(summary["block_count"], 1);
    }
}

/// Posts sequence 0, and certifies sequence 1 with an earlier timestamp. Returns a time at which
/// only sequence 1 has expired.
fn post_backdated_successor(workspace: &Workspace, backdating: Duration) -> Timestamp {
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    workspace.write_blob("first", 1000);
    let root = format_root(0);
    workspace.run_json(&format!(
        "post first --state-root {root} --certificate state"
    ));
    let artifact = Artifact::from_bytes(&workspace.read_file("state"), network.id());
    let Ok(Artifact::Certificate(first)) = artifact else {
        panic!("expected a certificate, found {artifact:?}");
    };
    let (app_id, previous) = (first.subject.app_id(), first.subject.state_header());
    let blob = (network.codec().encode_blob(app_id, "second".into())).unwrap();
    let header = StateHeader::new_successor(app_id, previous, blob.blob_id(), StateRoot::ZERO);
    let timestamp = first.timestamp - backdating;
    let submit_certificate = |validator, certificate: &Certificate| {
        let create_request = |_: &_, _: &_| Request::from_certificate(certificate.clone());
        call_validator(workspace, validator, create_request).unwrap();
    };
    let mut votes = VoteAggregator::new(network.clone(), Subject::State(header), timestamp);
    for validator in network.thresholds().validator_indexes() {
        submit_certificate(validator, &first);
        let response = call_validator(workspace, validator, |_, key| {
            let proposal = StateProposal::sign(key, network.id(), header, timestamp, false);
            Request::Propose(Proposal {
                body: ProposalBody::State(proposal),
                fragment: Some(blob.get_fragment(validator)),
                hash_hint: None,
            })
        });
        let Ok(Response::Vote(vote)) = response else {
            panic!("expected a vote, found {response:?}");
        };
        votes.add_vote(validator, &vote);
    }
    let second = votes.build_certificate().unwrap();
    for validator in network.thresholds().validator_indexes() {
        submit_certificate(validator, &second);
    }
    timestamp + network.parameters().retention.unwrap() + Duration::from_millis(1)
}

#[test]
fn max_lag_applies_to_every_missing_state() {
    let workspace = Workspace::with_localnet("--apps 1 --retention 1h --vote-window 2min");
    workspace.run_json("audit replay --all --output-dir export");
    post_backdated_successor(&workspace, Duration::from_secs(30));
    let compare = "audit verify-export export --compare-heads --max-lag";
    run_lines(&workspace, &format!("{compare} 9s"), 3);
    run_lines(&workspace, &format!("{compare} 1h"), 0);
}

/// The validators keep the certificates of the head and of the last expired state.
#[test]
fn an_export_of_all_retained_blocks_passes_the_comparison_with_the_heads() {
    let workspace = Workspace::with_localnet(NETWORK_FLAGS);
    post_blocks(&workspace, 0..2);
    wait_until_expired(&workspace, 0);
    wait_until_expired(&workspace, 1);
    let export = "audit replay --all --from oldest --output-dir export";
    let compare = "audit verify-export export --from oldest --compare-heads";
    assert_eq!(workspace.run_json(export)["block_count"], 0);
    run_lines(&workspace, compare, 0);
    post_blocks(&workspace, 2..3);
    assert_eq!(
        run_lines(&workspace, compare, 3)[1][0]["missing_end_count"],
        1
    );
    assert_eq!(workspace.run_json(export)["block_count"], 1);
    run_lines(&workspace, compare, 0);

    // Without the export's manifest, only the validators can excuse a listed gap.
    run_lines(&workspace, "audit replay --all --output-dir late", 4);
    let verify_part = "audit verify-export late/part-0000000001.tar --from oldest";
    run_lines(&workspace, verify_part, 4);
    run_lines(&workspace, &format!("{verify_part} --compare-heads"), 0);
}

/// The validators keep only the certificate of sequence 1, which had expired at the first run.
#[test]
fn from_oldest_accepts_no_retained_block_before_an_expired_one() {
    let workspace = Workspace::with_localnet("--apps 1 --retention 20s --vote-window 10s");
    let initial_time = post_backdated_successor(&workspace, Duration::from_millis(2));
    let export = "audit replay --all --output-dir export";
    workspace.run_json(&format!("{export} --from 2"));
    // The next run searches as if it were a first run at `initial_time`.
    let mut manifest = read_manifest(&workspace);
    let request = &mut manifest["position"]["requests"][workspace.get_app_id()];
    request["initial_time_ms"] = json!(initial_time.0);
    request["initial_state_count"] = json!(2);
    workspace.write_file("export/manifest.json", manifest.to_string());
    workspace.run_json(&format!("{export} --from 2"));

    wait_until_expired(&workspace, 0);
    let list_ranges = || run_lines(&workspace, "audit replay --all --list", 4);
    wait_until(|| list_ranges()[0]["last_sequence"] == 1);
    let lines = run_lines(&workspace, &format!("{export} --from oldest"), 4);
    assert_eq!(lines[0]["missed_count"], 2);
}

#[test]
fn a_replay_that_is_killed_at_its_first_block_has_recorded_the_initial_gap() {
    let workspace = Workspace::with_localnet(NETWORK_FLAGS);
    post_blocks(&workspace, 0..2);
    wait_until_expired(&workspace, 0);
    wait_until_expired(&workspace, 1);
    post_blocks(&workspace, 2..3);
    let follow = "audit replay --all --follow --from oldest --output-dir export";
    let mut follower = workspace.build_command(follow).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("kind=block")));
    follower.kill().unwrap();
    follower.wait().unwrap();
    let request = &read_manifest(&workspace)["position"]["requests"][workspace.get_app_id()];
    assert_eq!(request["initial_gap_end_sequence"], 2);
}

#[test]
fn from_oldest_resumes_a_version_2_export_whose_first_search_was_interrupted() {
    let workspace = Workspace::with_localnet(NETWORK_FLAGS);
    post_blocks(&workspace, 0..2);
    wait_until_expired(&workspace, 0);
    wait_until_expired(&workspace, 1);
    post_blocks(&workspace, 2..3);
    workspace.run_json("audit replay --all --from 2 --output-dir export");
    convert_manifest_to_version_2(&workspace);
    let replay = "audit replay --all --from oldest --output-dir export";
    workspace.run_json(replay);
    // A replay that is killed during its search leaves 0 in this field.
    let mut manifest = read_manifest(&workspace);
    let request = &mut manifest["position"]["requests"][workspace.get_app_id()];
    assert_eq!(request["initial_gap_end_sequence"], 2);
    request["initial_gap_end_sequence"] = json!(0);
    workspace.write_file("export/manifest.json", manifest.to_string());
    wait_until_expired(&workspace, 2);
    let list_ranges = || run_lines(&workspace, "audit replay --all --list", 4);
    wait_until(|| list_ranges()[0]["last_sequence"] == 2);
    for sequence in 3..5 {
        post_blocks(&workspace, sequence..sequence + 1);
        assert_eq!(workspace.run_json(replay)["block_count"], 1);
    }
}

/// A replay that fetched these blocks, which are still stored, would list each of them.
#[test]
fn from_oldest_fetches_no_block_of_the_initial_gap() {
    let workspace = Workspace::with_localnet(NETWORK_FLAGS);
    post_blocks(&workspace, 0..3);
    // The retention, and the lag of the replay's sample of the validators' clocks.
    std::thread::sleep(Duration::from_secs(21));
    let lines = run_lines(&workspace, "audit replay --all --from oldest --list", 0);
    assert_eq!(lines.last().unwrap()["expired_count"], 3);
    let app_id = workspace.get_app_id();
    let expected =
        json!({"kind": "expired", "app_id": app_id, "first_sequence": 0, "last_sequence": 2});
    assert_eq!(lines[..lines.len() - 1], [expected]);
}
