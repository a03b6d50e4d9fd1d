//! A client has an invalid encoding certified, and false reports have a bounded cost.

use super::epoch_changes::{change_epoch, start_epoch_network};
use super::scripted_responses::script_responses;
use super::*;
use certda_client::Client;
use certda_core::{Certificate, Epoch, FragmentIndex, Refusal, Subject};
use certda_net::CallError;

const MAX_FAULTY: u16 = (VALIDATOR_COUNT - 1) / 3;

/// Certifies a blob on all validators, so that nothing needs repair.
async fn certify_blob(app: &ScriptedApp, size: usize, is_valid: bool) -> Certificate {
    let state_root = StateRoot(app.world.random.draw_bytes());
    let mut block = state_root.0.to_vec();
    block.resize(size, 0);
    let draft = app.encode_draft(None, state_root, block.into(), is_valid);
    certify_draft(app, &draft).await
}

async fn certify_draft(app: &ScriptedApp, draft: &Draft) -> Certificate {
    let validators = Vec::from_iter(app.world.scenario.thresholds.validator_indexes());
    let certificate = app.propose_blob(draft, &validators).await.unwrap();
    app.submit_certificate(&certificate, &validators).await;
    certificate
}

fn create_client(world: &Arc<World>) -> Client {
    world.create_client(&Process::start(world, world.add_host()), None)
}

fn locate_holder(world: &World, blob_id: BlobId, fragment_index: u16) -> ValidatorIndex {
    (world.network.codec()).locate_fragment(blob_id, FragmentIndex(fragment_index))
}

async fn send_report(
    client: &Client,
    validator: ValidatorIndex,
    blob_id: BlobId,
) -> Result<Response, CallError> {
    let request = Request::ReportInvalidEncoding { blob_id };
    client.transport.call(validator, &request).await
}

/// Reads the blob as an auditor does, and returns the time until it holds the certificate.
async fn measure_certification(world: &Arc<World>, blob_id: BlobId) -> Duration {
    measure_certification_with(create_client(world), blob_id).await
}

async fn measure_certification_with(client: Client, blob_id: BlobId) -> Duration {
    request_verdict(client, blob_id).await.1
}

async fn request_verdict(client: Client, blob_id: BlobId) -> (Certificate, Duration) {
    let reader = Reader::new(client.with_timeout(Duration::from_secs(120)));
    let Err(ReadError::InvalidEncoding { proof, .. }) = reader.get_blob(blob_id).await else {
        panic!("blob {blob_id} is not an invalid encoding");
    };
    let started_at = Instant::now();
    let certificate = reader.certify_invalid_encoding(&proof).await.unwrap();
    assert!(
        matches!(certificate.subject, Subject::InvalidEncoding { blob_id: actual, .. } if actual == blob_id)
    );
    (certificate.into_inner(), started_at.elapsed())
}

pub(super) fn read_counter(world: &World, validator: ValidatorIndex, name: &str) -> u64 {
    let running = world.cluster.lock().get_node(validator).running.clone();
    let metrics = running.unwrap().validator.encode_metrics();
    let prefix = format!("certda_validator_{name}_total ");
    let value = metrics.lines().find_map(|line| line.strip_prefix(&prefix));
    value.unwrap().parse().unwrap()
}

fn sum_counter(world: &World, name: &str) -> u64 {
    let validators = world.scenario.thresholds.validator_indexes();
    (validators.map(|validator| read_counter(world, validator, name))).sum()
}

#[tokio::test(start_paused = true)]
async fn a_report_to_all_validators_causes_one_decoding_and_one_proof() {
    let world = start_network(None).await;
    let certificate = certify_blob(&create_app(&world), 512 << 10, false).await;
    let blob_id = certificate.subject.blob_id();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(sum_counter(&world, "invalid_encodings"), 0);

    let client = create_client(&world);
    let reports = (0..VALIDATOR_COUNT)
        .map(|index| send_report(&client, locate_holder(&world, blob_id, index), blob_id));
    for (index, response) in (0..).zip(join_all(reports).await) {
        assert_eq!(response == Ok(Response::Done), index <= MAX_FAULTY);
    }
    sleep(Duration::from_secs(60)).await;
    assert!(measure_certification(&world, blob_id).await < Duration::from_millis(100));
    assert_eq!(sum_counter(&world, "invalid_encodings"), 1);
    assert_eq!(sum_counter(&world, "decoded_blobs"), 1);
    finish_test(&world);
}

/// The first holder is a liar, and answers with the certificate of epoch 0.
#[tokio::test(start_paused = true)]
async fn each_epoch_certifies_a_reported_invalid_encoding_once() {
    let world = start_epoch_network(|scenario| {
        (scenario.byzantine).insert(TARGET, vec![ValidatorBehavior::SignForApps]);
    })
    .await;
    let app = create_app(&world);
    let blob_id = loop {
        let blob_id = certify_blob(&app, 1000, false).await.subject.blob_id();
        if locate_holder(&world, blob_id, 0) == TARGET {
            break blob_id;
        }
    };
    let (first, _) = request_verdict(create_client(&world), blob_id).await;
    script_responses(&world, TARGET, move |request| {
        matches!(request, Request::ReportInvalidEncoding { .. })
            .then(|| Response::Certificates(List(vec![first.clone()])))
    });
    let mut certified_count = sum_counter(&world, "invalid_encodings");
    for (amendment_count, epoch) in [(1, Epoch(1)), (2, Epoch(3))] {
        for _ in 0..amendment_count {
            change_epoch(&world, &[]).await;
        }
        certified_count += 1;
        for _ in 0..3 {
            let (verdict, _) = request_verdict(create_client(&world), blob_id).await;
            assert_eq!(verdict.epoch, epoch);
            sleep(Duration::from_secs(10)).await;
            assert_eq!(sum_counter(&world, "invalid_encodings"), certified_count);
        }
    }
    finish_test(&world);
}

/// Of the `f` first holders, one is silent, one accepts the report and does nothing, one returns a
/// certificate of another kind, and one a forged one.
#[tokio::test(start_paused = true)]
async fn the_last_holder_certifies_the_proof_if_the_others_are_faulty() {
    let byzantine = [0, 1, 2, 3].map(|index| (index, ValidatorBehavior::SignForApps));
    let world = start_custom_network(VALIDATOR_COUNT, &byzantine, None).await;
    let app = create_app(&world);
    let certificate = loop {
        let certificate = certify_blob(&app, 1000, false).await;
        if locate_holder(&world, certificate.subject.blob_id(), 0) == TARGET {
            break certificate;
        }
    };
    let (app_id, blob_id) = (app.grant.app_id, certificate.subject.blob_id());
    let forged = Certificate {
        subject: Subject::InvalidEncoding {
            app_id,
            blob_id,
            proof_blob_id: blob_id,
        },
        ..certificate.clone()
    };
    let responses = [certificate, forged].map(|item| Response::Certificates(List(vec![item])));
    for (index, response) in (1..).zip([Response::Done].into_iter().chain(responses)) {
        script_responses(&world, ValidatorIndex(index), move |request| {
            matches!(request, Request::ReportInvalidEncoding { .. }).then(|| response.clone())
        });
    }
    let hosts: Vec<_> = (0..world.count_hosts() + 10).collect();
    world.block_links(&[0], &hosts, Duration::from_secs(3600));

    let duration = measure_certification(&world, blob_id).await;
    assert!((4..10).contains(&duration.as_secs()), "{duration:?}");
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn false_reports_are_paced_and_delay_a_true_one_by_one_check_for_each_source() {
    const SOURCE_COUNT: usize = 16;
    let world = start_network(None).await;
    let app = create_app(&world);
    let mut valid_ids = Vec::new();
    while valid_ids.len() < 3 * SOURCE_COUNT {
        let blob_id = certify_blob(&app, 100, true).await.subject.blob_id();
        valid_ids.extend((locate_holder(&world, blob_id, 0) == TARGET).then_some(blob_id));
    }
    let invalid_id = loop {
        let blob_id = certify_blob(&app, 100, false).await.subject.blob_id();
        if locate_holder(&world, blob_id, 0) == TARGET {
            break blob_id;
        }
    };
    let floods = valid_ids.chunks(3).map(|blob_ids| {
        let (client, blob_ids) = (create_client(&world), blob_ids.to_vec());
        tokio::spawn(async move {
            for blob_id in blob_ids.into_iter().cycle() {
                let _ = send_report(&client, TARGET, blob_id).await;
                sleep(Duration::from_millis(20)).await;
            }
        })
    });
    let floods: Vec<_> = floods.collect();
    sleep(Duration::from_secs(20)).await;
    let check_count = read_counter(&world, TARGET, "decoded_blobs");
    assert!((150..=161).contains(&check_count), "{check_count} in 20 s");
    assert_eq!(sum_counter(&world, "invalid_encodings"), 0);

    // Only the flooded validator gets this report. A check of a small blob takes 125 ms.
    let response = send_report(&create_client(&world), TARGET, invalid_id).await;
    assert_eq!(response, Ok(Response::Done));
    sleep(Duration::from_secs(3)).await;
    assert_eq!(read_counter(&world, TARGET, "invalid_encodings"), 1);
    floods.iter().for_each(|flood| flood.abort());
    finish_test(&world);
}

/// Each source keeps one false report waiting at every validator that takes the true one.
async fn measure_certification_in_a_flood(is_authenticated: bool) -> Duration {
    const SOURCE_COUNT: usize = 96;
    let world = start_network(None).await;
    let app = create_app(&world);
    let list_holders = |blob_id| {
        Vec::from_iter((0..=MAX_FAULTY).map(|index| locate_holder(&world, blob_id, index)))
    };
    let invalid_id = certify_blob(&app, 100, false).await.subject.blob_id();
    let mut valid_ids = Vec::new();
    while valid_ids.len() < SOURCE_COUNT {
        let draft = app.create_draft(None, true);
        if list_holders(draft.header.blob_id) == list_holders(invalid_id) {
            valid_ids.push(certify_draft(&app, &draft).await.subject.blob_id());
        }
    }
    let floods = valid_ids.into_iter().map(|blob_id| {
        let (client, holders) = (create_client(&world), list_holders(blob_id));
        tokio::spawn(async move {
            loop {
                join_all((holders.iter()).map(|holder| send_report(&client, *holder, blob_id)))
                    .await;
                sleep(Duration::from_secs(1)).await;
            }
        })
    });
    let floods: Vec<_> = floods.collect();
    sleep(Duration::from_secs(2)).await;
    // The flood's sources can name the invalid blob too, to leave it at the end of their queue.
    for holder in list_holders(invalid_id) {
        (send_report(&create_client(&world), holder, invalid_id).await).unwrap();
    }
    let auditor = create_app(&world);
    let client = match is_authenticated {
        true => auditor.client.clone(),
        false => create_client(&world),
    };
    let duration = measure_certification_with(client, invalid_id).await;
    floods.iter().for_each(|flood| flood.abort());
    finish_test(&world);
    duration
}

#[tokio::test(start_paused = true)]
async fn false_reports_from_many_addresses_do_not_delay_the_report_of_an_admitted_app() {
    let duration = measure_certification_in_a_flood(true).await;
    assert!(duration <= Duration::from_secs(5), "{duration:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: false reports delay a true one")]
async fn known_issue_false_reports_from_many_addresses_delay_a_challenge() {
    let duration = measure_certification_in_a_flood(false).await;
    assert!(
        duration <= Duration::from_secs(5),
        "known issue: false reports delay a true one: {duration:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_large_blob_delays_the_next_check_in_proportion_to_its_size() {
    let world = start_network(None).await;
    let certificate = certify_blob(&create_app(&world), 8 << 20, true).await;
    let blob_id = certificate.subject.blob_id();
    let (client, holder) = (create_client(&world), locate_holder(&world, blob_id, 0));
    let deadline = Instant::now() + Duration::from_secs(7);
    while Instant::now() < deadline {
        send_report(&client, holder, blob_id).await.unwrap();
        sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(read_counter(&world, holder, "decoded_blobs"), 4);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_report_of_an_unknown_uncertified_or_expired_blob_is_refused() {
    let world = start_network_with_retention(None, RETENTION).await;
    let app = create_app(&world);
    let expired_id = certify_blob(&app, 100, false).await.subject.blob_id();
    sleep(Duration::from_secs(310)).await;
    let draft = app.create_draft(None, false);
    let uncertified_id = draft.header.blob_id;
    app.propose_blob(&draft, &[locate_holder(&world, uncertified_id, 0)])
        .await;

    let client = create_client(&world);
    for blob_id in [BlobId::ZERO, uncertified_id, expired_id] {
        assert_eq!(
            send_report(&client, locate_holder(&world, blob_id, 0), blob_id).await,
            Err(CallError::Refused(Refusal::MissingFragment { blob_id }))
        );
    }
    assert_eq!(sum_counter(&world, "decoded_blobs"), 0);
    finish_test(&world);
}
