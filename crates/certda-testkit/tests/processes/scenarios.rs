//! Every scenario at a small scale. A run fails on any violation; these tests also assert that its
//! faults and attacks took effect.

use crate::{parse_success, read_history, run_testkit};
use certda_testkit::checker::{list_posts, list_tallies};
use certda_testkit::history::{InventoryKind, Operation, PostResult};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::process::Output;
use tempfile::{TempDir, tempdir};

fn start_scenario(name: &str, validator_count: usize, options: &str) -> (TempDir, Output) {
    let directory = tempdir().unwrap();
    let arguments = format!(
        "run --scenario {name} --validators {validator_count} --dir network --vote-window 2s --json {options}"
    );
    let output = run_testkit(directory.path(), &arguments);
    (directory, output)
}

fn run_scenario(name: &str, validator_count: usize) -> (TempDir, Value) {
    run_scenario_with_options(name, validator_count, "")
}

fn run_scenario_with_options(
    name: &str,
    validator_count: usize,
    options: &str,
) -> (TempDir, Value) {
    let options = format!("--apps 2 --size 64KiB{options}");
    let (directory, output) = start_scenario(name, validator_count, &options);
    let report = parse_success(&output);
    assert_eq!(report["failed"], 0, "{report}");
    assert!(report["certified"].as_u64() > Some(0), "{report}");
    (directory, report)
}

fn count_certificates(report: &Value, attack: &str) -> usize {
    report["attacks"][attack].as_array().unwrap().len()
}

#[test]
fn byzantine_validators_and_dishonest_apps_break_no_promise() {
    let (_, report) = run_scenario("byzantine", 10);
    for attack in [
        "inconsistent-fragments",
        "non-zero-padding",
        "hidden-blob",
        "hidden-invalid-blob",
        "hidden-state",
        "top-certificate-only",
    ] {
        assert_eq!(count_certificates(&report, attack), 1, "{attack}: {report}");
    }
    for attack in [
        "skipped-predecessor",
        "forged-predecessor",
        "undispersed-blob",
        "foreign-replay",
        "unsigned-intents",
        "prepare-on-few",
        "prepare-invalid-encoding",
        "confirm-without-blob",
    ] {
        assert_eq!(count_certificates(&report, attack), 0, "{attack}: {report}");
    }
    assert!(report["distinct_proofs"].as_u64() > Some(7), "{report}");
    assert_eq!(report["reads"].get("unavailable"), None, "{report}");
}

#[test]
fn no_adversary_stops_a_restart_a_write_or_a_read() {
    let (_, report) = run_scenario("adversaries", 4);
    assert_eq!(report["reads"].get("unavailable"), None, "{report}");
}

#[test]
fn lost_locks_certify_no_second_header() {
    let (directory, report) = run_scenario("lost-lock", 4);
    assert_eq!(report["attacks"]["hidden-state"], json!([3, 3]));
    // A rival header ends with the trace, so only the history shows that it was one vote short.
    let events = read_history(directory.path());
    let is_one_vote_short = |operation: &Operation| matches!(operation, Operation::Votes(tally) if tally.voters.iter().map(|voter| voter.0).eq([2, 3]));
    assert!(
        events
            .iter()
            .any(|event| is_one_vote_short(&event.operation))
    );
}

#[test]
fn k_validators_serve_every_blob_after_all_were_wiped() {
    let (_, report) = run_scenario("wipe-all", 7);
    assert_eq!(report["reads"]["bytes"], report["certified"]);
}

#[test]
fn hidden_and_invalid_blobs_survive_the_loss_of_every_disk() {
    let (_, report) = run_scenario("wipe-all-byzantine", 10);
    for attack in ["hidden-blob", "hidden-invalid-blob", "hidden-state"] {
        assert_eq!(count_certificates(&report, attack), 1, "{attack}: {report}");
    }
    // Three invalid blobs, each read by the audit's four readers, and two of them through their states.
    assert_eq!(report["reads"]["invalid_encoding"], 14, "{report}");
}

#[test]
fn flipped_bits_are_repaired_without_a_restart() {
    run_scenario("bit-flips", 4);
}

#[test]
#[ignore = "needs permission to mount; .ci/privileged runs it"]
fn full_disks_refuse_writes_serve_reads_and_resume() {
    let (_directory, output) = start_scenario("full-disk", 4, "--apps 2 --timeout 10s");
    let report = parse_success(&output);
    assert!(
        report["first_failures"][0]
            .as_str()
            .unwrap()
            .contains("disk is full"),
        "{report}"
    );
    assert_eq!(report["reads"].get("unavailable"), None, "{report}");
}

#[test]
fn killed_apps_neither_equivocate_nor_block_their_sequence() {
    run_scenario("app-crashes", 4);
}

#[test]
fn abandoned_uploads_delay_neither_repair_nor_hidden_blobs() {
    let (directory, report) = run_scenario("abandoned-uploads", 7);
    let uploads = &report["abandoned_uploads"];
    assert!(uploads["accepted"].as_u64() > Some(3 * 128), "{report}");
    // Six wipes, and four apps that try to hide a blob before each.
    assert!(count_certificates(&report, "hidden-blob") > 6, "{report}");
    assert!(report["spread_ms"]["max"].as_f64() > Some(0.0), "{report}");
    let is_recovery = |operation: &Operation| matches!(operation, Operation::Inventory(inventory) if inventory.kind == InventoryKind::ReadyAfterWipe);
    let events = read_history(directory.path());
    let recoveries = events.iter().filter(|event| is_recovery(&event.operation));
    assert_eq!(recoveries.count(), 6);
}

#[test]
fn heads_and_audits_include_hidden_states_and_their_ancestors() {
    let (_, report) = run_scenario("hidden-chains", 7);
    assert_eq!(report["attacks"]["hidden-state"], json!([5, 5]));
    assert_eq!(count_certificates(&report, "hidden-chain"), 32, "{report}");
    assert_eq!(count_certificates(&report, "top-certificate-only"), 2);
    for result in ["pending", "unavailable"] {
        assert_eq!(report["reads"].get(result), None, "{report}");
    }
}

#[test]
fn pipelining_apps_keep_one_chain_while_validators_fail() {
    let (directory, report) = run_scenario_with_options("pipelining", 7, " --request-quota 400");
    assert!(report["certified"].as_u64() > Some(1024), "{report}");
    for attack in ["hidden-chain", "top-certificate-only", "broken-chain"] {
        assert!(
            count_certificates(&report, attack) > 0,
            "{attack}: {report}"
        );
    }
    let events = read_history(directory.path());
    let mut return_times = BTreeMap::new();
    for (event, post) in list_posts(&events).filter(|(_, post)| post.is_honest) {
        if let PostResult::Certificate(certificate) = &post.result {
            return_times.insert(certificate.0.subject.compute_hash(), event.end_ms);
        }
    }
    assert!(
        list_tallies(&events).any(|tally| {
            return_times.get(&tally.header.0.previous_header_hash) > Some(&tally.timestamp)
        }),
        "no header was signed before its predecessor's post returned"
    );
}

#[test]
fn lost_directories_neither_block_a_chain_nor_cause_a_finding() {
    let (directory, report) =
        run_scenario_with_options("lost-directories", 7, " --request-quota 400");
    let kills = &report["gateway_kills"];
    assert_eq!(kills["kills"], 22, "{report}");
    assert!(kills["pipelined_kills"].as_u64() > Some(0), "{report}");
    assert!(kills["validator_restarts"].as_u64() > Some(0), "{report}");
    let events = read_history(directory.path());
    let headers = BTreeSet::from_iter(list_tallies(&events).map(|tally| tally.header.0));
    let sequences = BTreeSet::from_iter(headers.iter().map(|own| (own.app_id, own.sequence)));
    assert_eq!(headers.len(), sequences.len());
}

#[test]
fn lost_directories_with_a_fast_quorum_neither_block_a_chain_nor_cause_a_finding() {
    let scenario = "lost-directories-with-fast-quorum";
    let (directory, report) = run_scenario_with_options(scenario, 7, " --request-quota 400");
    let kills = &report["gateway_kills"];
    assert_eq!(kills["kills"], 22, "{report}");
    assert!(kills["pipelined_kills"].as_u64() > Some(0), "{report}");
    assert!(kills["validator_restarts"].as_u64() > Some(0), "{report}");
    let has_fast_quorum = |operation: &Operation| {
        matches!(
            operation,
            Operation::Intent {
                fast_quorum: Some(5),
                ..
            }
        )
    };
    let events = read_history(directory.path());
    assert!(events.iter().any(|event| has_fast_quorum(&event.operation)));
}
