//! A reader across changes of the epoch (H4 to H6 and H8 of journal/epochs.md), with `f` = 3.

use crate::epoch_transport::*;
use crate::scripted_network::{RETENTION, ScriptedNetwork};
use crate::scripted_validator::Behavior;
use assert_matches::assert_matches;
use certda_client::*;
use certda_core::*;
use futures::StreamExt;
use futures::future::join;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const LIARS: Range<usize> = 0..3;
/// Slower than the liars.
const DISTANT: Behavior = Behavior::Distant {
    round_trip: Duration::from_millis(10),
};
const AUDIT_OPTIONS: AvailabilityOptions = AvailabilityOptions {
    sample_count: None,
    response_timeout: Duration::from_secs(1),
};

/// Its scripted network certifies with the keys of epoch 0.
struct Epochs {
    network: Arc<ScriptedNetwork>,
    seats: SharedSeats,
    app_id: AppId,
    states: Vec<Verified<Certificate>>,
}

impl Epochs {
    /// An app with three blocks in epoch 0.
    fn new(retention: Option<Duration>) -> Self {
        let network = ScriptedNetwork::with_retention(10, retention);
        let app_id = network.add_app().app_id();
        Self {
            states: Vec::from_iter((0..3).map(|_| network.append_block(app_id, 100).0)),
            seats: create_seats(&network.network),
            network,
            app_id,
        }
    }

    /// The blocks' certificates are old.
    fn in_epoch_2(retention: Option<Duration>) -> Self {
        let epochs = Self::new(retention);
        epochs.advance_epochs(2);
        epochs.network.set_behavior(3..10, DISTANT);
        epochs
    }

    fn advance_epochs(&self, count: usize) -> Arc<Network> {
        let later = advance_epochs(&self.seats.lock().networks[9], count);
        self.seats.lock().networks.fill(later.clone());
        later
    }

    /// Has the first network file.
    fn create_reader(&self) -> Reader {
        let client = self.network.create_reader().client().clone();
        Reader::new(add_epoch_checks(client, &self.seats))
    }

    fn get_header(&self, sequence: usize) -> StateHeader {
        *self.states[sequence].subject.state_header().unwrap()
    }

    /// An old certificate for a new header after `sequence`.
    fn certify_successor(&self, sequence: usize) -> Verified<Certificate> {
        let header = self.network.create_successor(&self.get_header(sequence));
        self.network.certify_subject(Subject::State(header))
    }

    fn store_certificate(&self, validators: Range<usize>, certificate: &Certificate) {
        (self.network).update_validators(validators, |own| own.store_certificate(certificate));
    }

    async fn replay_states(&self, reader: Reader) -> Vec<Verified<Certificate>> {
        let items = Auditor::new(reader, 2).replay_app(self.app_id, ReplayOptions::default());
        let get_state = async |item: Result<_, _>| match item.unwrap() {
            ReplayItem::Block { certificate, .. } => Some(certificate),
            _ => None,
        };
        items.filter_map(get_state).collect().await
    }
}

#[tokio::test(start_paused = true)]
async fn every_read_succeeds_across_a_change_at_any_time() {
    for delay_ms in 0..24 {
        let epochs = Epochs::new(None);
        let (reader, app_id) = (epochs.create_reader(), epochs.app_id);
        let change = async {
            sleep(Duration::from_millis(delay_ms)).await;
            epochs.advance_epochs(2);
        };
        let reads = async {
            assert_eq!(reader.get_head(app_id).await.unwrap(), epochs.states[2]);
            assert_eq!(
                reader.get_block(app_id, 1).await.unwrap().0,
                epochs.states[1]
            );
            assert_matches!(reader.get_state(app_id, 3).await, Err(ReadError::NotFound));
            assert_eq!(reader.list_apps().await.unwrap()[0].1.next_sequence(), 3);
            assert!(
                reader
                    .get_validator_statuses()
                    .await
                    .iter()
                    .all(Result::is_ok)
            );
            assert_eq!(epochs.replay_states(reader.clone()).await, epochs.states);
        };
        let started_at = Instant::now();
        join(reads, change).await;
        assert!(
            started_at.elapsed() < Duration::from_millis(200),
            "at {delay_ms} ms"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_audit_across_a_change_at_any_time_finds_every_holder() {
    for delay_ms in (0..80).step_by(2) {
        let epochs = Epochs::new(None);
        let change = async {
            sleep(Duration::from_millis(delay_ms)).await;
            epochs.advance_epochs(1);
        };
        let auditor = Auditor::new(epochs.create_reader(), 2);
        let audit = auditor.check_availability(AUDIT_OPTIONS, |_| {});
        let report = join(audit, change).await.0.unwrap();
        assert_eq!(report.holder_counts, [(10, 3)].into(), "at {delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn one_working_address_with_a_new_key_leads_to_the_latest_epoch() {
    let epochs = Epochs::new(None);
    let replace_seat =
        |network, seat: u8| testing::replace_validators(&network, &[(seat.into(), 20 + seat)]);
    let latest = (0..10).fold(epochs.network.network.clone(), replace_seat);
    epochs.seats.lock().networks.fill(latest);
    epochs.seats.lock().unreachable_validators = (1..10).collect();
    let reader = epochs.create_reader();
    let use_new_addresses = async {
        reader.client().wait_for_epoch_end(Epoch::FIRST).await;
        assert_eq!(reader.client().network.epoch(), Epoch(10));
        epochs.seats.lock().unreachable_validators.clear();
    };
    let (states, ()) = join(epochs.replay_states(reader.clone()), use_new_addresses).await;
    assert_eq!(states, epochs.states);
}

/// Six validators deny in each epoch, and seven would be a quorum. The others are silent.
#[tokio::test(start_paused = true)]
async fn answers_of_two_epochs_make_no_quorum() {
    for read_index in 0..4 {
        let epochs = Epochs::new(None);
        let (network, app_id, reader) = (&epochs.network, epochs.app_id, epochs.create_reader());
        network.set_behavior(0..6, Behavior::Deny);
        network.set_behavior(6..10, Behavior::Unreachable);
        let change = async {
            sleep(Duration::from_millis(100)).await;
            epochs.advance_epochs(1);
            network.set_behavior(0..4, Behavior::Silent);
            network.set_behavior(4..10, Behavior::Deny);
        };
        let read = async {
            match read_index {
                0 => reader.get_head(app_id).await.map(drop),
                1 => reader.get_state(app_id, 0).await.map(drop),
                2 => reader.get_app(app_id).await.map(drop),
                _ => reader.update_network().await.map(drop),
            }
        };
        if read_index > 0 {
            network.set_behavior(5..6, Behavior::Silent);
        }
        assert_matches!(
            join(read, change).await.0,
            Err(ReadError::Unavailable { .. })
        );
    }
}

/// The denials of the first epoch arrive first, and the others are requested only after the change.
#[tokio::test(start_paused = true)]
async fn denials_of_two_epochs_do_not_hide_a_blob() {
    let epochs = Epochs::new(None);
    let (network, reader) = (&epochs.network, epochs.create_reader());
    let round_trip = Duration::from_millis(100);
    network.set_behavior(0..10, Behavior::Distant { round_trip });
    let change = async {
        sleep(round_trip / 10).await;
        let later = epochs.advance_epochs(1);
        reader.client().network.publish_network(later).unwrap();
    };
    let (outcomes, ()) = join(reader.fetch_fragments(&[BlobId::ZERO], 0, &[]), change).await;
    assert_matches!(outcomes[..], [FetchOutcome::Unavailable { .. }]);
    assert_matches!(
        reader.get_blob(BlobId::ZERO).await,
        Err(ReadError::NotFound)
    );
}

#[tokio::test(start_paused = true)]
async fn leaked_keys_forge_no_head_and_no_later_state() {
    let epochs = Epochs::in_epoch_2(None);
    epochs.store_certificate(LIARS, &epochs.certify_successor(2));
    let (reader, app_id) = (epochs.create_reader(), epochs.app_id);
    assert_eq!(reader.get_head(app_id).await.unwrap(), epochs.states[2]);
    assert_matches!(reader.get_state(app_id, 3).await, Err(ReadError::NotFound));
    let listed_view = reader.list_apps().await.unwrap().remove(0).1;
    for view in [reader.get_app(app_id).await.unwrap(), listed_view] {
        assert_eq!(
            (view.next_sequence(), view.highest_locked_sequence),
            (3, None)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn leaked_keys_forge_no_state_and_no_timestamp_below_the_head() {
    for is_same_header in [false, true] {
        let epochs = Epochs::in_epoch_2(None);
        sleep(Duration::from_secs(1)).await;
        let forged = match is_same_header {
            true => epochs.network.certify_subject(epochs.states[2].subject),
            false => epochs.certify_successor(0),
        };
        let sequence = usize::from(is_same_header) + 1;
        (epochs.network).update_validators(LIARS, |own| own.drop_block(&epochs.states[sequence]));
        epochs.store_certificate(LIARS, &forged);
        for _ in 0..10 {
            let (reader, app_id) = (epochs.create_reader(), epochs.app_id);
            let state = reader.get_state(app_id, sequence as u64).await;
            assert_eq!(state.unwrap(), epochs.states[sequence]);
            assert_eq!(reader.get_head(app_id).await.unwrap(), epochs.states[2]);
            assert_eq!(
                epochs.replay_states(epochs.create_reader()).await,
                epochs.states
            );
        }
    }
}

/// The liars store the head's subject and timestamp as a certificate of epoch 1, which has no retention.
fn forge_epoch_of_head() -> Epochs {
    let epochs = Epochs::new(Some(RETENTION));
    let (first, head) = (&epochs.network.network, &epochs.states[2]);
    let amendment = Amendment {
        retention_ms: None,
        ..first.create_amendment().unwrap()
    };
    let certified = testing::certify_amendment(first, amendment);
    let second = Arc::new(first.apply_amendments([certified]).unwrap());
    let forged = testing::certify_statement(&second, head.subject, head.timestamp);
    (epochs.seats.lock().networks).fill(advance_epochs(&second, 2));
    epochs.network.set_behavior(3..10, DISTANT);
    epochs.network.update_validators(LIARS, |own| {
        own.apps.get_mut(&epochs.app_id).unwrap().head = None;
        own.store_certificate(&forged);
    });
    epochs
}

#[tokio::test(start_paused = true)]
async fn leaked_keys_forge_no_epoch_of_a_head() {
    let epochs = forge_epoch_of_head();
    let head = epochs.create_reader().get_head(epochs.app_id).await;
    assert_eq!(head.unwrap(), epochs.states[2]);
}

#[tokio::test(start_paused = true)]
async fn leaked_keys_forge_no_epoch_of_a_state() {
    let epochs = forge_epoch_of_head();
    for _ in 0..20 {
        let state = epochs.create_reader().get_state(epochs.app_id, 2).await;
        assert_eq!(state.unwrap(), epochs.states[2]);
    }
}

#[tokio::test(start_paused = true)]
async fn leaked_keys_forge_no_timestamp_inside_a_replayed_range() {
    let epochs = Epochs::in_epoch_2(None);
    let state = &epochs.states[1];
    let forged = (epochs.network).certify_subject_at(state.subject, state.timestamp - RETENTION);
    (epochs.network).update_validators(LIARS, |own| own.drop_block(state));
    epochs.store_certificate(LIARS, &forged);
    for _ in 0..20 {
        let states = epochs.replay_states(epochs.create_reader()).await;
        assert_eq!(states, epochs.states);
    }
}

/// The liars and the first four correct validators answer first, and one of those lacks the head.
#[tokio::test(start_paused = true)]
async fn leaked_keys_forge_no_timestamp_of_a_head_beside_a_lagging_validator() {
    let epochs = Epochs::in_epoch_2(None);
    let head = epochs.certify_successor(2);
    let later = (epochs.network).certify_subject_at(head.subject, head.timestamp + RETENTION);
    epochs.store_certificate(LIARS, &later);
    epochs.store_certificate(4..10, &head);
    let round_trip = Duration::from_millis(50);
    (epochs.network).set_behavior(7..10, Behavior::Distant { round_trip });
    let result = epochs.create_reader().get_head(epochs.app_id).await;
    assert_eq!(result.unwrap(), head);
}

/// Completions gave the correct validators three timestamps, and none is on `f + 1` of them.
#[tokio::test(start_paused = true)]
async fn an_old_state_with_several_true_timestamps_is_read_while_f_validators_are_silent() {
    let epochs = Epochs::in_epoch_2(None);
    let first = epochs.certify_successor(2);
    let copies = [(3..6, 0), (6..7, 1), (7..10, 2)].map(|(validators, offset_ms)| {
        let timestamp = Timestamp(first.timestamp.0 + offset_ms);
        let copy = epochs.network.certify_subject_at(first.subject, timestamp);
        epochs.store_certificate(validators, &copy);
        copy
    });
    epochs.network.set_behavior(LIARS, Behavior::Silent);
    let (reader, app_id) = (epochs.create_reader(), epochs.app_id);
    assert_eq!(reader.get_head(app_id).await.unwrap(), copies[1]);
    assert_eq!(reader.get_state(app_id, 3).await.unwrap(), copies[1]);
    let view = reader.get_app(app_id).await.unwrap();
    assert_eq!(view.head.as_ref(), Some(&copies[1]));
}

/// Only `f` of the first `q` answers have the renewal, and every fragment is gone.
#[tokio::test(start_paused = true)]
async fn an_old_renewal_that_liars_and_a_lagging_validator_lack_prevents_an_expiry() {
    let epochs = Epochs::in_epoch_2(Some(RETENTION));
    let (network, state) = (&epochs.network, &epochs.states[1]);
    sleep(2 * RETENTION).await;
    network.update_all(|own| own.drop_block(state));
    epochs.store_certificate(4..10, &network.certify_subject(state.subject));
    let round_trip = Duration::from_millis(50);
    network.set_behavior(7..10, Behavior::Distant { round_trip });
    assert_matches!(
        epochs.create_reader().get_certified_blob(state).await,
        Err(ReadError::Unavailable { .. })
    );
}

/// Validator 3 alone has the certificate, which has ended its lock. With it, seven validators answer.
#[tokio::test(start_paused = true)]
async fn an_answer_with_an_unconfirmed_head_does_not_count() {
    let epochs = Epochs::in_epoch_2(None);
    let hidden = epochs.certify_successor(2);
    epochs.store_certificate(3..4, &hidden);
    epochs.network.set_behavior(7..10, Behavior::Silent);
    let (reader, app_id) = (epochs.create_reader(), epochs.app_id);
    assert_matches!(
        reader.get_head(app_id).await,
        Err(ReadError::Unavailable { .. })
    );
    assert_matches!(
        reader.get_state(app_id, 3).await,
        Err(ReadError::Unavailable { .. })
    );
    assert_eq!(
        reader
            .get_app(app_id)
            .await
            .unwrap()
            .highest_locked_sequence,
        Some(3)
    );

    let latest = epochs.seats.lock().networks[0].clone();
    let renewed =
        testing::certify_statement(&latest, hidden.subject, Timestamp(hidden.timestamp.0 + 1));
    let complete = async {
        sleep(Duration::from_secs(2)).await;
        epochs.store_certificate(4..5, &renewed);
    };
    assert_eq!(
        join(reader.get_head(app_id), complete).await.0.unwrap(),
        renewed
    );
}

#[tokio::test(start_paused = true)]
async fn a_lock_confirms_no_old_head() {
    let epochs = Epochs::in_epoch_2(None);
    let key = epochs.network.add_app();
    let header = epochs.network.lock_chain(3..4, &key, 1)[0];
    epochs.store_certificate(
        LIARS,
        &epochs.network.certify_subject(Subject::State(header)),
    );
    assert_matches!(
        epochs.create_reader().get_head(key.app_id()).await,
        Err(ReadError::Pending)
    );
}

#[tokio::test(start_paused = true)]
async fn leaked_keys_make_no_blob_an_invalid_encoding_and_add_none_to_an_audit() {
    let epochs = Epochs::in_epoch_2(None);
    let (network, app_id) = (&epochs.network, epochs.app_id);
    let blob_id = epochs.states[0].subject.blob_id();
    let proof_blob_id = BlobId::ZERO;
    let forged = network.certify_subject(Subject::InvalidEncoding {
        app_id,
        blob_id,
        proof_blob_id,
    });
    epochs.store_certificate(LIARS, &forged);
    network.update_validators(LIARS, |own| drop(own.fragments.remove(&blob_id)));
    let reader = epochs.create_reader();
    reader.update_network().await.unwrap();
    let outcomes = reader
        .fetch_fragments(&[blob_id], 0, &[3, 4, 5, 6].map(ValidatorIndex))
        .await;
    assert_matches!(outcomes[..], [FetchOutcome::Fragments(_)]);
    let auditor = Auditor::new(reader.clone(), 2);
    let report = auditor
        .check_availability(AUDIT_OPTIONS, |_| {})
        .await
        .unwrap();
    assert_eq!(report.holder_counts, [(7, 1), (10, 2)].into());
}

/// Liars name a valid blob as the proof, and every second correct validator names one that is gone.
#[tokio::test(start_paused = true)]
async fn an_old_invalid_encoding_is_confirmed_by_its_proof() {
    let epochs = Epochs::in_epoch_2(None);
    let (network, app_id) = (&epochs.network, epochs.app_id);
    let blob_id = network.store_invalid_blob(app_id);
    let Err(ReadError::InvalidEncoding { proof, .. }) =
        epochs.create_reader().get_blob(blob_id).await
    else {
        panic!("expected an invalid encoding");
    };
    let proof_blob = network.network.codec().encode_proof_blob(&proof).unwrap();
    network.store_encoding(&proof_blob);
    network.update_all(|own| drop(own.fragments.remove(&blob_id)));
    for index in 0..10 {
        let proof_blob_id = match index {
            0..3 => epochs.states[0].subject.blob_id(),
            _ if index % 2 == 1 => proof_blob.blob_id(),
            _ => BlobId([u8::try_from(index).unwrap(); 32]),
        };
        let subject = Subject::InvalidEncoding {
            app_id,
            blob_id,
            proof_blob_id,
        };
        epochs.store_certificate(index..index + 1, &network.certify_subject(subject));
    }
    let result = epochs.create_reader().get_blob(blob_id).await;
    assert_matches!(result, Err(ReadError::InvalidEncoding { .. }));
}

#[tokio::test(start_paused = true)]
async fn leaked_keys_neither_forge_nor_prevent_an_expiry() {
    let epochs = Epochs::in_epoch_2(Some(RETENTION));
    let (network, app_id) = (&epochs.network, epochs.app_id);
    let forged_expired = epochs.certify_successor(2);
    sleep(2 * RETENTION).await;
    let forged_renewal = network.certify_subject(epochs.states[1].subject);
    network.update_all(|own| {
        epochs.states.iter().for_each(|state| own.drop_block(state));
        own.last_expired = Some(epochs.states[2].clone().into_inner());
    });
    network.update_validators(LIARS, |own| {
        own.last_expired = Some(forged_expired.clone().into_inner())
    });
    let reader = epochs.create_reader();
    assert_eq!(reader.skip_expired_states(app_id, 0).await.unwrap(), 3);
    assert_matches!(reader.get_state(app_id, 3).await, Err(ReadError::NotFound));
    epochs.store_certificate(LIARS, &forged_renewal);
    assert_matches!(
        reader.get_certified_blob(&epochs.states[1]).await,
        Err(ReadError::Expired { .. })
    );
}

#[tokio::test(start_paused = true)]
async fn an_old_expiry_is_found_while_each_validator_is_at_another_sequence() {
    let epochs = Epochs::in_epoch_2(Some(RETENTION));
    let (network, app_id) = (&epochs.network, epochs.app_id);
    let mut states = epochs.states.clone();
    states.extend((3..10).map(|_| network.append_block(app_id, 100).0));
    sleep(2 * RETENTION).await;
    network.append_block(app_id, 100);
    let mut last_states = states.iter();
    network.update_all(|own| {
        states.iter().for_each(|state| own.drop_block(state));
        own.last_expired = last_states.next().cloned().map(Verified::into_inner);
    });
    network.set_behavior(7..10, Behavior::Silent);
    // Validators 3 to 6 reach sequence 3.
    assert_eq!(
        epochs
            .create_reader()
            .skip_expired_states(app_id, 0)
            .await
            .unwrap(),
        4
    );
}

#[tokio::test(start_paused = true)]
async fn a_certificate_of_an_unknown_epoch_is_invalid_only_after_a_quorums_answers() {
    let epochs = Epochs::new(None);
    let later = advance_epochs(&epochs.network.network, 1);
    let certificate = testing::certify_statement(&later, epochs.states[0].subject, Timestamp(1));
    let reader = epochs.create_reader();
    let verify = || reader.verify_certificate(certificate.clone().into_inner());
    assert_matches!(
        verify().await,
        Ok(Err(CertificateError::UnknownEpoch { .. }))
    );
    epochs.network.set_behavior(0..4, Behavior::Silent);
    assert_matches!(verify().await, Err(ReadError::Unavailable { .. }));
    epochs.network.set_behavior(0..4, Behavior::Honest);
    epochs.seats.lock().networks.fill(later);
    assert_eq!(verify().await.unwrap().unwrap(), certificate);
}

#[tokio::test(start_paused = true)]
async fn a_certificate_of_a_later_epoch_verifies_without_a_quorum() {
    let epochs = Epochs::new(None);
    let later = advance_epochs(&epochs.network.network, 1);
    let certificate = testing::certify_statement(&later, epochs.states[0].subject, Timestamp(1));
    let reader = epochs.create_reader();
    epochs.seats.lock().networks.fill(later);
    epochs.network.set_behavior(0..4, Behavior::Silent);
    let result = reader
        .verify_certificate(certificate.clone().into_inner())
        .await;
    assert_eq!(result.unwrap().unwrap(), certificate);
}

#[test]
fn the_cache_never_goes_back_and_refuses_a_rival_history() {
    let directory = tempfile::tempdir().unwrap();
    let cache = NetworkCache::new(directory.path().join("state"));
    let first = testing::create_network(4, Parameters::default());
    let get_epoch = |network: &Arc<Network>| {
        cache
            .extend_network(network.clone())
            .map(|own| own.epoch().0)
    };
    assert_eq!(get_epoch(&first).unwrap(), 0);
    for count in [2, 1] {
        cache.store_network(&advance_epochs(&first, count)).unwrap();
        assert_eq!(get_epoch(&first).unwrap(), 2);
    }
    assert_eq!(get_epoch(&advance_epochs(&first, 3)).unwrap(), 3);
    let error = get_epoch(&testing::replace_validators(&first, &[(0, 9)])).unwrap_err();
    assert!(
        error.cause.contains("contradicts the network file"),
        "{error}"
    );

    std::fs::write(cache.get_path(first.id()), "damaged").unwrap();
    assert_eq!(get_epoch(&first).unwrap(), 0);
    cache.store_network(&advance_epochs(&first, 1)).unwrap();
    assert_eq!(get_epoch(&first).unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_stream_continues_across_a_change_and_takes_an_old_head_only_from_f_plus_1() {
    for is_all_apps in [false, true] {
        let epochs = Epochs::new(None);
        let reader = epochs.create_reader();
        let batches = match is_all_apps {
            true => reader.follow_all_states(Timestamp(0)),
            false => reader.follow_states([(epochs.app_id, 0)]),
        };
        let mut events = batches.flat_map(futures::stream::iter);
        let mut collect_states = async || {
            let get_state = async |event| match event {
                StateEvent::State(certificate) => Some(certificate),
                _ => None,
            };
            let events = events.by_ref().take_until(sleep(Duration::from_secs(15)));
            events.filter_map(get_state).collect::<Vec<_>>().await
        };
        assert_eq!(collect_states().await, epochs.states);
        epochs.advance_epochs(2);
        // The first epoch's keys may leak only once the reader has left it.
        assert_eq!(collect_states().await, []);
        assert_eq!(reader.client().network.epoch(), Epoch(2));
        epochs.store_certificate(LIARS, &epochs.certify_successor(2));
        assert_eq!(collect_states().await, []);
        let genuine = epochs.certify_successor(2);
        epochs.store_certificate(3..10, &genuine);
        assert_eq!(collect_states().await, [genuine]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_head_that_no_quorum_confirms_blocks_no_other_app_of_a_stream() {
    let epochs = Epochs::new(None);
    let network = &epochs.network;
    epochs.advance_epochs(2);
    network.update_validators(0..4, |own| own.suspended_app_ids.push(epochs.app_id));
    let reader = epochs.create_reader();
    let mut events = (reader.follow_all_states(Timestamp(0))).flat_map(futures::stream::iter);
    let mut collect_events = async |seconds| {
        let events = (events.by_ref()).take_until(sleep(Duration::from_secs(seconds)));
        events.collect::<Vec<_>>().await
    };
    let Some(StateEvent::Checkpoint(checkpoint)) = collect_events(30).await.pop() else {
        panic!("the stream has no checkpoint");
    };
    assert_eq!(checkpoint.get_start_time(epochs.app_id), Timestamp(0));
    let state = network.append_state(network.add_app().app_id(), BlobId::ZERO);
    assert!(collect_events(15).await.contains(&StateEvent::State(state)));
}

#[tokio::test(start_paused = true)]
async fn a_change_just_before_the_timeout_leaves_a_pending_head_pending() {
    for remaining_ms in (100..=600).step_by(100) {
        let epochs = Epochs::new(None);
        let (network, reader) = (&epochs.network, epochs.create_reader());
        let key = network.add_app();
        let (blob_id, _) = network.store_blob(key.app_id(), 100);
        network.lock_header(0..10, &key, network.create_header(key.app_id(), blob_id));
        // It keeps each attempt open.
        network.set_behavior(9..10, Behavior::Silent);
        let change = async {
            sleep(reader.client().timeout - Duration::from_millis(remaining_ms)).await;
            let later = epochs.advance_epochs(1);
            reader.client().network.publish_network(later).unwrap();
        };
        let (result, ()) = join(reader.get_head(key.app_id()), change).await;
        assert_matches!(result, Err(ReadError::Pending), "{remaining_ms} ms");
    }
}
