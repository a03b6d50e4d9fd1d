//! A writer across changes of the epoch (H5, H6 and H9 of journal/epochs.md).

use crate::cluster::*;
use crate::epoch_transport::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::Writer;
use certda_core::*;
use futures::future::join;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const MILLISECOND: Duration = Duration::from_millis(1);

struct Epochs {
    cluster: Arc<Cluster>,
    seats: SharedSeats,
}

impl Epochs {
    fn new() -> Self {
        let cluster = Cluster::new();
        let seats = create_seats(&cluster.network);
        Self { cluster, seats }
    }

    /// Has the first network file.
    fn open_writer(&self) -> Writer {
        let client = add_epoch_checks(self.cluster.create_client(), &self.seats);
        Writer::new(client, self.cluster.key.clone(), self.cluster.grant.clone()).unwrap()
    }

    async fn start_writer_with_one_state(&self) -> (Writer, StateHeader) {
        let writer = self.open_writer();
        let header = get_header(post_block(&writer, 0).await);
        writer.flush().await;
        (writer, header)
    }

    /// A new seat has recovered its predecessor's app state, and has no fragment.
    fn enter_epoch(&self, indexes: Range<usize>, network: &Arc<Network>) {
        let all_keys = testing::find_validator_keys(network);
        for index in indexes {
            let mut validator = self.cluster.get_validator(index);
            if validator.network.validators()[index] != network.validators()[index] {
                validator.fragments.clear();
            }
            (validator.network, validator.keys) = (network.clone(), all_keys[index].clone());
            self.seats.lock().networks[index] = network.clone();
        }
    }

    async fn enter_epoch_in_turn(&self, delay: Duration, gap: Duration, network: &Arc<Network>) {
        sleep(delay).await;
        for index in ALL {
            self.enter_epoch(index..index + 1, network);
            sleep(gap).await;
        }
    }

    /// What the leaked keys of epoch 0 can sign.
    fn certify_in_first_epoch(&self, header: StateHeader) -> Certificate {
        let (network, now) = (
            &self.cluster.network,
            certda_net::Environment::now(&*self.cluster),
        );
        testing::certify_statement(network, Subject::State(header), now).into_inner()
    }

    fn create_successor(&self, previous: &StateHeader) -> StateHeader {
        let blob_id = self.cluster.compute_blob_id(200);
        StateHeader::new_successor(previous.app_id, Some(previous), blob_id, ROOT)
    }

    fn store_head(&self, indexes: Range<usize>, head: &Certificate) {
        let network = &self.cluster.network;
        (self.cluster).map_validators(indexes, |own| own.store_certificate(network, head));
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_at_any_step_of_a_write_fails_none_and_delays_none_by_200_ms() {
    for (is_two_call, gap_ms) in [(false, 0), (false, 3), (true, 0), (true, 3)] {
        for delay_ms in 0..20 {
            let epochs = Epochs::new();
            let (writer, _) = epochs.start_writer_with_one_state().await;
            let later = testing::replace_validators(&epochs.cluster.network, &[(1, 21), (5, 25)]);
            let change =
                epochs.enter_epoch_in_turn(MILLISECOND * delay_ms, MILLISECOND * gap_ms, &later);
            let posts = offer_blocks(&writer, is_two_call, 4, 3 * MILLISECOND);
            let mut sequences = Vec::new();
            for (result, latency) in join(posts, change).await.0 {
                let certificate = result.unwrap().into_inner().verify(&later);
                sequences.push(get_header(Ok(certificate.unwrap())).sequence);
                assert!(latency < 200 * MILLISECOND, "{latency:?} at {delay_ms} ms");
            }
            sequences.sort_unstable();
            assert_eq!(sequences, [1, 2, 3, 4]);
            assert_eq!(post_block(&writer, 9).await.unwrap().epoch, later.epoch());
            epochs.cluster.assert_no_equivocation();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_at_any_step_of_a_takeover_keeps_the_signed_headers() {
    for (receivers, gap_ms) in [(0..0, 0), (0..2, 3), (0..5, 0), (0..5, 3)] {
        for delay_ms in 0..30 {
            let epochs = Epochs::new();
            let (writer, _) = epochs.start_writer_with_one_state().await;
            crash_during_posts(&epochs.cluster, writer, 1..3, receivers.clone()).await;
            let later = testing::replace_validators(&epochs.cluster.network, &[(1, 21), (5, 25)]);
            let change =
                epochs.enter_epoch_in_turn(MILLISECOND * delay_ms, MILLISECOND * gap_ms, &later);
            let (writer, started_at) = (epochs.open_writer(), Instant::now());
            let (result, ()) = join(post_block(&writer, 100), change).await;
            assert_eq!(get_header(result).sequence, 3);
            let latency = started_at.elapsed();
            assert!(latency < 200 * MILLISECOND, "{latency:?} at {delay_ms} ms");
            epochs.cluster.assert_no_equivocation();
        }
    }
}

/// Two liars of each epoch deny the intent, and three denials would drop it.
#[tokio::test(start_paused = true)]
async fn liars_of_two_epochs_do_not_add_up_to_drop_a_signed_header() {
    let epochs = Epochs::new();
    let cluster = &epochs.cluster;
    let (writer, _) = epochs.start_writer_with_one_state().await;
    crash_during_posts(cluster, writer, 1..2, 0..0).await;
    let intents = cluster.get_validator(0).app_state.intents.accepted.clone();
    cluster.map_validators(0..2, |own| own.app_state.intents.accepted.clear());
    cluster.set_fault(5..7, Fault::Unreachable);
    let writer = epochs.open_writer();
    let change = async {
        // The promises of validators 0 to 4 are on their way, and the candidate will lack a quorum.
        sleep(ROUND_TRIP / 2).await;
        cluster.set_fault(0..2, Fault::Silent);
        sleep(10 * ROUND_TRIP).await;
        epochs.enter_epoch(
            ALL,
            &testing::replace_validators(&cluster.network, &[(0, 20), (1, 21)]),
        );
        cluster.map_validators(0..2, |own| own.app_state.intents.accepted = intents.clone());
        cluster.map_validators(5..7, |own| own.app_state.intents.accepted.clear());
        cluster.map_validators(0..2, |own| own.round_trip = 10 * ROUND_TRIP);
        cluster.set_fault(5..7, Fault::Refuses(Refusal::Overloaded));
        cluster.map_validators(0..2, |own| own.fault = None);
    };
    assert_eq!(
        get_header(join(post_block(&writer, 100), change).await.0).sequence,
        2
    );
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn answers_of_two_epochs_make_no_fast_quorum() {
    let epochs = Epochs::new();
    let cluster = &epochs.cluster;
    let (writer, _) = epochs.start_writer_with_one_state().await;
    cluster.set_fault(0..5, Fault::DropsConfirmations);
    cluster.set_fault(5..7, Fault::Refuses(Refusal::Overloaded));
    let change = async {
        sleep(2 * ROUND_TRIP).await;
        epochs.enter_epoch(ALL, &advance_epochs(&cluster.network, 1));
        cluster.set_fault(ALL, Fault::DropsConfirmations);
        // Its refusals move the client before the upload is repeated.
        writer.post_blob(create_block(2)).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.list_signed_headers().len(), 1);
        cluster.clear_faults();
    };
    assert_eq!(
        get_header(join(post_block(&writer, 1), change).await.0).sequence,
        1
    );
}

#[tokio::test(start_paused = true)]
async fn refusals_of_two_epochs_make_no_final_error() {
    let epochs = Epochs::new();
    let (cluster, writer) = (&epochs.cluster, epochs.open_writer());
    cluster.set_fault(0..2, Fault::Refuses(Refusal::Revoked));
    cluster.set_fault(2..3, Fault::Unreachable);
    let change = async {
        sleep(ROUND_TRIP).await;
        cluster.set_fault(0..2, Fault::Silent);
        sleep(Duration::from_millis(100)).await;
        epochs.enter_epoch(ALL, &advance_epochs(&cluster.network, 1));
        cluster.clear_faults();
        cluster.set_fault(5..7, Fault::Refuses(Refusal::Revoked));
    };
    let (result, ()) = join(writer.post_blob(create_block(1)), change).await;
    assert_eq!(result.unwrap().epoch, Epoch(1));
}

#[tokio::test(start_paused = true)]
async fn validators_that_stall_the_fetch_delay_a_write_little_and_cause_few_fetches() {
    let epochs = Epochs::new();
    let (writer, _) = epochs.start_writer_with_one_state().await;
    epochs.seats.lock().stalling_validators = [0, 1].into();
    offer_blocks(&writer, false, 100, 50 * MILLISECOND).await;
    assert_eq!(epochs.seats.lock().fetch_count, 2);
    epochs.enter_epoch(ALL, &advance_epochs(&epochs.cluster.network, 1));
    let started_at = Instant::now();
    assert_eq!(post_block(&writer, 1).await.unwrap().epoch, Epoch(1));
    assert!(started_at.elapsed() < 200 * MILLISECOND);
}

#[tokio::test(start_paused = true)]
async fn up_to_f_unreachable_validators_cause_no_fetch() {
    let epochs = Epochs::new();
    epochs.seats.lock().unreachable_validators = [0, 1].into();
    for (result, _) in offer_blocks(&epochs.open_writer(), false, 30, Duration::from_secs(1)).await
    {
        result.unwrap();
    }
    assert_eq!(epochs.seats.lock().fetch_count, 0);
}

#[tokio::test(start_paused = true)]
async fn the_first_network_file_continues_the_chain_after_every_seat_was_replaced() {
    let epochs = Epochs::new();
    let (_, first) = epochs.start_writer_with_one_state().await;
    let replace_seat =
        |network, seat: u8| testing::replace_validators(&network, &[(seat.into(), 20 + seat)]);
    epochs.enter_epoch(
        ALL,
        &(0..7).fold(epochs.cluster.network.clone(), replace_seat),
    );
    let certificate = post_block(&epochs.open_writer(), 1).await.unwrap();
    assert_eq!(certificate.epoch, Epoch(7));
    assert!(get_header(Ok(certificate)).is_successor_of(Some(&first)));
}

#[tokio::test(start_paused = true)]
async fn leaked_keys_of_a_closed_epoch_move_no_writers_head() {
    for is_in_refusal in [false, true] {
        let epochs = Epochs::new();
        let (running_writer, first) = epochs.start_writer_with_one_state().await;
        epochs.enter_epoch(ALL, &advance_epochs(&epochs.cluster.network, 2));
        let forged = epochs.certify_in_first_epoch(epochs.create_successor(&first));
        let writer = if is_in_refusal {
            let head = Box::new(forged);
            (epochs.cluster).set_fault(0..2, Fault::Refuses(Refusal::SequenceCertified { head }));
            running_writer
        } else {
            epochs.store_head(0..2, &forged);
            epochs.open_writer()
        };
        // The liars' answers are verified before the correct validators' arrive.
        (epochs.cluster).map_validators(2..7, |own| own.round_trip = 100 * MILLISECOND);
        let header = get_header(post_block(&writer, 1).await);
        assert!(header.is_successor_of(Some(&first)), "{header:?}");
    }
}

/// Only validator 0 has the certificate, which has ended its lock and intent. The others have lost theirs.
#[tokio::test(start_paused = true)]
async fn a_promise_with_an_unconfirmed_head_does_not_count() {
    let epochs = Epochs::new();
    let (_, first) = epochs.start_writer_with_one_state().await;
    let hidden = epochs.certify_in_first_epoch(epochs.create_successor(&first));
    epochs.store_head(0..1, &hidden);
    epochs.enter_epoch(ALL, &advance_epochs(&epochs.cluster.network, 2));
    epochs.cluster.set_fault(5..7, Fault::Silent);
    let writer = epochs.open_writer();
    let mut synchronize = Box::pin(writer.synchronize());
    timeout(SYNCHRONIZE_DELAY + Duration::from_secs(2), &mut synchronize)
        .await
        .unwrap_err();
    epochs.store_head(1..3, &hidden);
    assert_matches!(synchronize.await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn leaked_keys_do_not_change_the_timestamp_that_a_repeated_post_returns() {
    let epochs = Epochs::new();
    let (_, first) = epochs.start_writer_with_one_state().await;
    let timestamp = epochs.cluster.get_validator(0).states[&0].timestamp;
    epochs.enter_epoch(ALL, &advance_epochs(&epochs.cluster.network, 2));
    let forged = epochs.certify_in_first_epoch(first);
    assert_ne!(forged.timestamp, timestamp);
    (epochs.cluster).map_validators(0..2, |own| own.app_state.head = Some(forged.clone()));
    (epochs.cluster).map_validators(3..7, |own| own.round_trip = 10 * ROUND_TRIP);
    let writer = epochs.open_writer();
    let result = writer.post_block(create_block(0), ROOT, Some(0)).await;
    assert_eq!(result.unwrap().timestamp, timestamp);
}

#[tokio::test(start_paused = true)]
async fn a_writer_drops_the_quota_of_a_grant_that_an_admin_change_has_discarded() {
    let epochs = Epochs::new();
    let (network, kept) = (&epochs.cluster.network, &epochs.cluster.grant);
    let store_grant = |grant: &AppGrant| {
        (epochs.cluster).map_validators(ALL, |validator| {
            validator.app_state.grant = Some(grant.clone())
        });
    };
    let quota = Quota {
        requests_per_second: 1,
        ..Quota::default()
    };
    let admin_key = testing::create_admin_key();
    store_grant(&AppGrant::sign(
        &admin_key,
        network.id(),
        kept.app_id,
        String::new(),
        u64::MAX,
        quota,
    ));
    let (writer, _) = epochs.start_writer_with_one_state().await;
    let count_failures = async || {
        let results = offer_blocks(&writer, false, 300, 100 * MILLISECOND).await;
        results.iter().filter(|(result, _)| result.is_err()).count()
    };
    assert!(count_failures().await > 0);

    let mut amendment = network.create_amendment().unwrap();
    amendment.admin_change = Some(AdminChange {
        kept_grant_hashes: vec![kept.compute_hash()],
        ..AdminChange::sign(&Ed25519SecretKey::from_seed([200; 32]), network.id())
    });
    let certified = testing::certify_amendment(network, amendment);
    epochs.enter_epoch(
        ALL,
        &Arc::new(network.apply_amendments([certified]).unwrap()),
    );
    store_grant(kept);
    // The writer reads its grant again during these.
    count_failures().await;
    assert_eq!(count_failures().await, 0);
}
