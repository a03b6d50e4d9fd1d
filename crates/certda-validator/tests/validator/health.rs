//! The status and the metrics agree with a proposal's result, also before any proposal.

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, JobClass};
use certda_store::{MemoryDisk, Store};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

/// `expected_problem` is part of the problem, and `metric` is 1 exactly if there is one.
async fn assert_health(fixture: &Fixture, metric: &str, expected_problem: Option<&str>) {
    let (status, is_healthy) = (fixture.validator.get_status(), expected_problem.is_none());
    assert_eq!(status.accepts_writes, is_healthy, "{status:?}");
    assert_eq!(status.problem.is_none(), is_healthy, "{status:?}");
    let problem = status.problem.unwrap_or_default();
    assert!(
        problem.contains(expected_problem.unwrap_or_default()),
        "{problem}"
    );
    assert_metric(fixture, "accepting_writes", is_healthy);
    assert_metric(fixture, metric, !is_healthy);

    let app = fixture.connect_app(1).await;
    let blob = app.encode_blob(100);
    let timestamp = fixture.host.now() + get_peer_clock_lead(fixture);
    let response = app
        .propose_fragment(blob.get_fragment(VALIDATOR), timestamp)
        .await;
    let response = timeout(10 * SECOND, response).await;
    assert_eq!(
        matches!(response, Ok(Ok(Response::Vote { .. }))),
        is_healthy,
        "{response:?}"
    );
}

fn assert_metric(fixture: &Fixture, name: &str, expected: bool) {
    let line = format!("\ncertda_validator_{name} {}.0\n", u8::from(expected));
    let text = fixture.validator.encode_metrics();
    assert!(text.contains(&line), "expected {line:?} in {text}");
}

fn get_peer_clock_lead(fixture: &Fixture) -> Duration {
    let status = fixture.host.peer_status.lock();
    (status.as_ref()).map_or(Duration::ZERO, |status| status.time.duration_since(START))
}

#[tokio::test(start_paused = true)]
async fn a_stalled_disk_is_reported_without_traffic() {
    let fixture = Fixture::start(Parameters::default()).await;
    fixture.host.hold_jobs(JobClass::Commit);
    sleep(7 * SECOND).await;
    assert_health(&fixture, "disk_stalled", Some("stalled")).await;
    fixture.host.release_jobs();
    sleep(2 * SECOND).await;
    assert_health(&fixture, "disk_stalled", None).await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_disk_is_reported_without_traffic() {
    let fixture = Fixture::start(Parameters::default()).await;
    fixture.disk.fail_writes_after(Some(0));
    sleep(2 * SECOND).await;
    assert_health(&fixture, "storage_failed", Some("injected write error")).await;
}

/// Asserts that every report shows a problem that contains `expected_problem`.
fn assert_problem(fixture: &Fixture, metric: &str, expected_problem: &str) {
    let status = fixture.validator.get_status();
    assert!(!status.accepts_writes, "{status:?}");
    assert!(status.problem.unwrap().contains(expected_problem));
    assert_metric(fixture, metric, true);
}

#[tokio::test(start_paused = true)]
async fn a_failed_disk_of_the_index_is_reported_without_traffic() {
    let network = testing::create_network(4, Parameters::default());
    let (disk, index_disk) = (MemoryDisk::new(), MemoryDisk::new());
    Store::initialize(&disk, &network, VALIDATOR).unwrap();
    disk.set_index_disk(index_disk.clone());
    let fixture = Fixture::start_on_disk(network, disk).await;
    index_disk.fail_reads(true);
    sleep(2 * SECOND).await;
    assert_problem(&fixture, "storage_failed", "injected read error");
    index_disk.fail_reads(false);
    sleep(2 * SECOND).await;
    assert_health(&fixture, "storage_failed", None).await;
}

#[tokio::test(start_paused = true)]
async fn stalled_reads_are_reported_while_syncs_work() {
    let fixture = Fixture::start(Parameters::default()).await;
    fixture.host.hold_jobs(JobClass::Read);
    let request = Request::GetFragments {
        blob_ids: List(vec![BlobId::ZERO]),
    };
    let _response = send_request(&fixture.open_anonymous_session(), request).await;
    sleep(12 * SECOND).await;
    assert_problem(&fixture, "disk_stalled", "no read ends");
    fixture.host.release_jobs();
    sleep(2 * SECOND).await;
    assert_health(&fixture, "disk_stalled", None).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_is_reported_without_traffic() {
    let fixture = Fixture::start(Parameters::default()).await;
    fixture.disk.set_capacity(Some(0));
    sleep(2 * SECOND).await;
    assert_health(&fixture, "disk_full", Some("full")).await;
    fixture.disk.set_capacity(None);
    sleep(2 * SECOND).await;
    assert_health(&fixture, "disk_full", None).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_disk_is_a_warning_and_no_problem() {
    let fixture = Fixture::start(Parameters::default()).await;
    for _ in 0..4 {
        fixture.host.hold_jobs(JobClass::Commit);
        sleep(2 * SECOND).await;
        fixture.host.release_jobs();
    }
    assert!(
        fixture
            .validator
            .get_status()
            .warning
            .unwrap()
            .contains("slow")
    );
    assert_metric(&fixture, "disk_slow", true);
    assert_health(&fixture, "disk_stalled", None).await;
    sleep(2 * SECOND).await;
    assert_eq!(fixture.validator.get_status().warning, None);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_clock_is_reported_until_it_agrees() {
    let fixture = Fixture::start(Parameters::default()).await;
    for (lead_s, expected_problem) in [(3600, Some("3600 s behind")), (0, None)] {
        *fixture.host.peer_status.lock() = Some(ValidatorStatus {
            time: START + lead_s * SECOND,
            ..fixture.validator.get_status()
        });
        sleep(2 * SECOND).await;
        assert_health(&fixture, "clock_skewed", expected_problem).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_status_and_the_metrics_have_the_version() {
    let fixture = Fixture::start(Parameters::default()).await;
    let version = env!("CARGO_PKG_VERSION");
    assert_eq!(fixture.validator.get_status().version, version);
    let line = format!("certda_validator_build_info{{version=\"{version}\"}} 1\n");
    assert!(fixture.validator.encode_metrics().contains(&line));
}

#[tokio::test(start_paused = true)]
async fn a_stalled_comparison_names_the_peers_that_it_waits_for() {
    let fixture = Fixture::start(Parameters::default()).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert_eq!(
        fixture.validator.get_status().recovery.unwrap().reason,
        "comparing its inventory with its peers', phase 1: 0 of 2 done; waiting for validators 1, 2, 3 to answer"
    );
}

#[tokio::test(start_paused = true)]
async fn a_repair_reports_its_step_and_its_backlog() {
    let fixture = Fixture::start(Parameters::default()).await;
    let get_recovery = || fixture.validator.get_status().recovery.unwrap();
    assert!(get_recovery().reason.contains("comparing its inventory"));

    let app = fixture.connect_app(1).await;
    let subject = Subject::Blob {
        app_id: app.key.app_id(),
        blob_id: app.encode_blob(100).blob_id(),
    };
    let certificate = fixture.certify(subject, [1, 2, 3]);
    call(&app.session, Request::from_certificate(certificate)).await;
    sleep(3 * SECOND).await;
    let expected = RecoveryProgress {
        reason: "restoring fragments: 0 of 1".to_owned(),
        completed_count: 0,
        total_count: 1,
    };
    assert_eq!(get_recovery(), expected);
}
