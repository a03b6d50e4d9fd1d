//! Reads of stored blocks from correct validators, with slow disks or a slow link. `n = 4`.

use super::super::bottleneck::Bottleneck;
use super::failover_app::FailoverApp;
use super::*;
use certda_client::{Auditor, ReadError, ReplayOptions};
use futures::StreamExt;

const SECOND: Duration = Duration::from_secs(1);

async fn post_blocks(world: &Arc<World>, block_count: u64, block_bytes: usize) -> AppId {
    let (_process, writer) = create_writer(world);
    for sequence in 0..block_count {
        let mut block = sequence.to_le_bytes().to_vec();
        block.resize(block_bytes, 0);
        let post = writer.post_block(block.into(), StateRoot::ZERO, None);
        post.await.unwrap();
    }
    writer.flush().await;
    writer.app_id()
}

#[tokio::test(start_paused = true)]
async fn reads_by_sequence_do_not_wait_for_the_commits_of_another_app() {
    let world = start_network_with_commit_delay(4, &[], PARAMETERS, 400).await;
    let (app_id, reader) = (post_blocks(&world, 1, 100).await, create_reader(&world));
    let measure_read = async |index: u32| {
        sleep(SECOND * index / 20).await;
        let started_at = Instant::now();
        reader.get_state(app_id, 0).await.unwrap();
        started_at.elapsed()
    };
    let measure_max_latency = async || {
        let latencies = join_all((0..80).map(measure_read)).await;
        latencies.into_iter().max().unwrap()
    };
    sleep(30 * SECOND).await;
    assert!(measure_max_latency().await < SECOND / 20);

    let (latency, ()) = futures::join!(measure_max_latency(), post_blobs(&world, 100, None));
    finish_test(&world);
    assert!(latency < SECOND / 20, "{latency:?}");
}

/// A block takes a 30th of the timeout on this link, and all blocks fit in the buffer of the replay.
#[tokio::test(start_paused = true)]
async fn a_replay_succeeds_on_a_link_on_which_each_block_is_readable() {
    let (block_count, block_bytes) = (200, 40_000);
    let world = start_custom_network(4, &[], None).await;
    let app_id = post_blocks(&world, block_count, block_bytes).await;
    sleep(60 * SECOND).await;
    world.set_bottleneck(Bottleneck::new(200_000, SECOND));
    let reader = create_reader(&world);
    for sequence in 0..block_count {
        reader.get_block(app_id, sequence).await.unwrap();
    }

    let auditor = Auditor::new(create_reader(&world), 6);
    let items = auditor.replay_app(app_id, ReplayOptions::default());
    let error = (items.collect::<Vec<_>>().await.into_iter()).find_map(Result::err);
    finish_test(&world);
    assert!(error.is_none(), "{error:?}");
}

/// A commit takes up to 300 ms.
async fn start_slow_network() -> Arc<World> {
    start_network_with_commit_delay(4, &[], Parameters::default(), 300).await
}

/// All hosts share 10 Mbit/s.
fn limit_link(world: &World) {
    world.set_bottleneck(Bottleneck::new(1_250_000, SECOND));
}

/// Only `k` validators have voted for the header, so the others need fragments from its blob.
#[tokio::test(start_paused = true)]
async fn a_takeover_and_a_completion_fetch_a_blob_with_a_slow_link_and_slow_disks() {
    for has_takeover in [true, false] {
        let world = start_slow_network().await;
        let app = FailoverApp::start_chain(&world).await;
        let (reader, app_id) = (create_reader(&world), app.grant.app_id);
        let previous = reader.get_state(app_id, 0).await.unwrap();
        let signer = ScriptedApp::new(&world, app.add_host(), (app.key.clone(), app.grant.clone()));
        let (previous, block) = (previous.subject.state_header(), vec![7; 2 << 20]);
        let draft = signer.encode_draft(previous, StateRoot::ZERO, block.clone().into(), true);
        signer.propose_chain(&[draft], &to_indexes(&[0, 1])).await;
        limit_link(&world);
        if has_takeover {
            assert_eq!(app.continue_chain(app.add_host()).await.unwrap(), 2);
        }
        let read = async || {
            reader
                .get_state(app_id, 1)
                .await
                .map_err(|error| error.to_string())
        };
        wait_for_success(60, read).await;
        assert_eq!(reader.get_block(app_id, 1).await.unwrap().1, block);
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn an_invalid_encoding_is_certified_with_a_slow_link_and_slow_disks() {
    let world = start_slow_network().await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    let draft = app.encode_draft(None, StateRoot::ZERO, vec![7; 1 << 20].into(), false);
    let certificate = app.propose_blob(&draft, &validators).await.unwrap();
    app.submit_certificate(&certificate, &validators).await;
    let (reader, blob_id) = (create_reader(&world), certificate.subject.blob_id());
    limit_link(&world);
    let Err(ReadError::InvalidEncoding { proof, .. }) = reader.get_blob(blob_id).await else {
        panic!("blob {blob_id} is not an invalid encoding");
    };
    // The validators go on after a call's timeout, and the caller repeats it.
    let certify = async || {
        reader
            .certify_invalid_encoding(&proof)
            .await
            .map_err(|error| error.to_string())
    };
    wait_for_success(60, certify).await;
    let result = create_reader(&world).get_blob(blob_id).await;
    assert!(matches!(result, Err(ReadError::InvalidEncoding { .. })));
    finish_test(&world);
}
