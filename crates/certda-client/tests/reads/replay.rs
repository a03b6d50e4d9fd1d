//! The replay stream.

use crate::heads::COMPLETION_DELAY;
use crate::scripted_network::{RETENTION, ROUND_TRIP, ScriptedNetwork, TIMEOUT};
use crate::scripted_validator::{Behavior, FAULTS};
use assert_matches::assert_matches;
use certda_client::{Auditor, ReadError, ReplayError, ReplayItem, ReplayOptions};
use certda_core::*;
use futures::{Stream, StreamExt, future::ready};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

type ReplayResult = Result<ReplayItem, ReplayError>;

fn start_replay(
    network: &Arc<ScriptedNetwork>,
    app_id: AppId,
    options: ReplayOptions,
) -> impl Stream<Item = ReplayResult> + use<> {
    let items = Auditor::new(network.create_reader(), 1).replay_app(app_id, options);
    items.filter(|item| ready(!matches!(item, Ok(ReplayItem::EndSequence(_)))))
}

/// One word for each item, such as `block:3`.
async fn describe_replay(
    network: &Arc<ScriptedNetwork>,
    app_id: AppId,
    options: ReplayOptions,
) -> String {
    let get_sequence =
        |state: Verified<Certificate>| state.subject.state_header().unwrap().sequence;
    let describe_item = |item| match item {
        Ok(ReplayItem::Block { certificate, .. }) => format!("block:{}", get_sequence(certificate)),
        Ok(ReplayItem::InvalidEncoding { certificate, .. }) => {
            format!("invalid:{}", get_sequence(certificate))
        }
        Ok(ReplayItem::Expired {
            first_sequence,
            last_sequence,
            certificate,
        }) => match get_sequence(certificate) {
            sequence if sequence == last_sequence => format!("expired:{first_sequence}-{sequence}"),
            sequence => format!("expired:{first_sequence}-{last_sequence}(by:{sequence})"),
        },
        Ok(ReplayItem::Equivocation(proof)) => {
            format!("equivocation:{}", proof.first.header.sequence)
        }
        Err(ReplayError::BrokenLink(link)) => format!("broken_link:{}", link.0.sequence),
        Err(ReplayError::Read {
            sequence,
            cause: ReadError::NotFound,
        }) => format!("not_found:{sequence}"),
        Err(ReplayError::Read {
            sequence,
            cause: ReadError::Unavailable { .. },
        }) => {
            format!("unavailable:{sequence}")
        }
        Err(ReplayError::Read {
            sequence,
            cause: ReadError::Pending,
        }) => format!("pending:{sequence}"),
        item => panic!("unexpected {item:?}"),
    };
    let words = start_replay(network, app_id, options).map(describe_item);
    words.collect::<Vec<_>>().await.join(" ")
}

const FOLLOW: ReplayOptions = ReplayOptions {
    from: 0,
    to: None,
    stop_at_head: false,
    follow: true,
    previous: None,
};

fn select_range(from: u64, to: Option<u64>) -> ReplayOptions {
    ReplayOptions {
        from,
        to,
        ..ReplayOptions::default()
    }
}

#[tokio::test(start_paused = true)]
async fn replay_returns_every_block_in_order_beside_any_fault() {
    let network = ScriptedNetwork::new(4);
    let app_id = network.add_app().app_id();
    let blocks: Vec<_> = (0..270)
        .map(|index| network.append_block(app_id, index * 10))
        .collect();
    for fault in FAULTS {
        network.set_behavior(0..1, fault);
        let items =
            start_replay(&network, app_id, ReplayOptions::default()).map(|item| match item {
                Ok(ReplayItem::Block { certificate, bytes }) => (certificate, bytes),
                item => panic!("{fault:?}: {item:?}"),
            });
        assert!(items.collect::<Vec<_>>().await == blocks, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn replay_selects_a_range_and_names_the_first_missing_sequence() {
    let network = ScriptedNetwork::new(4);
    let (app_id, idle_app_id) = (network.add_app().app_id(), network.add_app().app_id());
    let states = [(); 4].map(|()| network.append_block(app_id, 10).0);
    for (from, to, expected) in [
        (1, Some(2), "block:1 block:2"),
        (3, Some(9), "block:3 not_found:4"),
        (4, None, ""),
        (5, None, "not_found:5"),
    ] {
        assert_eq!(
            describe_replay(&network, app_id, select_range(from, to)).await,
            expected
        );
    }
    let all = ReplayOptions::default();
    assert_eq!(describe_replay(&network, idle_app_id, all).await, "");
    assert_eq!(
        describe_replay(&network, AppId([9; 32]), all).await,
        "not_found:0"
    );
    network.update_validators(0..3, |validator| {
        drop(validator.fragments.remove(&states[2].subject.blob_id()))
    });
    assert_eq!(
        describe_replay(&network, app_id, all).await,
        "block:0 block:1 unavailable:2"
    );
}

#[tokio::test(start_paused = true)]
async fn replay_that_stops_at_the_head_keeps_to_its_range_and_reports_equivocation() {
    let network = ScriptedNetwork::new(4);
    let key = network.add_app();
    let app_id = key.app_id();
    for _ in 0..2 {
        network.lock_header(0..2, &key, network.create_header(app_id, BlobId::ZERO));
    }
    for _ in 0..3 {
        network.append_block(app_id, 10);
    }
    for (from, to, expected) in [
        (0, Some(1), "equivocation:0 block:0 block:1"),
        (2, Some(9), "equivocation:0 block:2"),
        (7, None, "equivocation:0"),
    ] {
        let options = ReplayOptions {
            stop_at_head: true,
            ..select_range(from, to)
        };
        assert_eq!(describe_replay(&network, app_id, options).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_ranges_skip_no_state_beside_short_or_forged_answers() {
    let network = ScriptedNetwork::new(4);
    let app_id = network.add_app().app_id();
    let (blob_id, _) = network.store_blob(app_id, 10);
    let states: Vec<_> = (0..1100)
        .map(|_| network.append_state(app_id, blob_id))
        .collect();
    // Honest validators with gaps, so that one range or another ends early.
    for (validator, sequence) in [(1, 300), (2, 511), (3, 700)] {
        let key = CertificateKey::from_certificate(&states[sequence]);
        network.get_validators(validator..validator + 1)[0]
            .certificates
            .remove(&key);
    }
    for fault in [Behavior::Honest, Behavior::ShortPrefix, Behavior::Corrupt] {
        network.set_behavior(0..1, fault);
        let auditor = Auditor::new(network.create_reader(), 9);
        let items = auditor.replay_app(app_id, ReplayOptions::default());
        let certificates = items.filter_map(|item| {
            ready(match item.unwrap() {
                ReplayItem::Block { certificate, .. } => Some(certificate),
                _ => None,
            })
        });
        assert!(
            certificates.collect::<Vec<_>>().await == states,
            "{fault:?}"
        );
    }
}

/// Asking all validators for a long range would multiply the load that made them slow.
#[tokio::test(start_paused = true)]
async fn slow_range_of_certificates_is_requested_from_few_validators() {
    let network = ScriptedNetwork::new(40);
    let app_id = network.add_app().app_id();
    let options = select_range(0, Some(511));
    let mut items = Auditor::new(network.create_reader(), 1).replay_app(app_id, options);
    // The head is requested at once, and the range a round trip later.
    sleep(ROUND_TRIP / 2).await;
    network.set_behavior(0..40, Behavior::Slow);
    assert_matches!(items.next().await, Some(Ok(ReplayItem::EndSequence(512))));
    sleep(Duration::from_secs(2)).await;
    let range_request_count = network.take_request_counts().iter().sum::<usize>() - 40;
    assert!(
        (2..=8).contains(&range_request_count),
        "{range_request_count}"
    );
}

#[tokio::test(start_paused = true)]
async fn replay_continues_past_expiry_and_the_faults_of_the_app() {
    let network = ScriptedNetwork::with_retention(4, Some(RETENTION));
    let key = network.add_app();
    let app_id = key.app_id();
    for _ in 0..3 {
        let (state, _) = network.append_block(app_id, 10);
        network.update_all(|validator| {
            validator.drop_block(&state);
            validator.last_expired = Some(state.clone().into_inner());
        });
    }
    sleep(RETENTION * 2).await;
    network.append_block(app_id, 10);
    network.append_state(app_id, network.store_invalid_blob(app_id));
    for _ in 0..2 {
        network.lock_header(0..2, &key, network.create_header(app_id, BlobId::ZERO));
    }
    network.append_block(app_id, 10);
    assert_eq!(
        describe_replay(&network, app_id, ReplayOptions::default()).await,
        "equivocation:5 expired:0-2 block:3 invalid:4 block:5"
    );
}

#[tokio::test(start_paused = true)]
async fn replay_does_not_pass_while_a_certificate_is_hidden() {
    let network = ScriptedNetwork::new(4);
    let key = network.add_app();
    network.append_block(key.app_id(), 10);
    network.lock_chain(0..4, &key, 2);
    for (from, to, stop_at_head, expected) in [
        (0, None, false, "block:0 pending:1"),
        (0, None, true, "block:0 pending:1"),
        (0, Some(9), true, "block:0 pending:1"),
        (0, Some(1), false, "block:0 pending:1"),
        (0, Some(0), false, "block:0"),
        (2, None, true, "pending:2"),
        (3, None, false, "pending:3"),
        (4, None, false, "not_found:4"),
    ] {
        let options = ReplayOptions {
            stop_at_head,
            ..select_range(from, to)
        };
        assert_eq!(
            describe_replay(&network, key.app_id(), options).await,
            expected,
            "{options:?}"
        );
    }
}

/// Validators complete a chain from the top down.
#[tokio::test(start_paused = true)]
async fn replay_includes_the_writes_whose_submission_was_lost_and_no_later_one() {
    let network = ScriptedNetwork::new(4);
    let key = network.add_app();
    network.append_block(key.app_id(), 10);
    let headers = network.lock_chain(0..4, &key, 3);
    let replay = describe_replay(&network, key.app_id(), ReplayOptions::default());
    let (words, ()) = tokio::join!(replay, async {
        sleep(COMPLETION_DELAY).await;
        network.lock_header(0..4, &key, network.create_successor(&headers[2]));
        for header in headers.iter().rev() {
            network.submit_state(*header);
            sleep(Duration::from_secs(1)).await;
        }
    });
    assert_eq!(words, "block:0 block:1 block:2 block:3");
}

#[tokio::test(start_paused = true)]
async fn replay_passes_beside_a_header_that_is_ruled_out() {
    let network = ScriptedNetwork::new(4);
    let key = network.add_app();
    network.append_block(key.app_id(), 10);
    network.lock_chain(0..1, &key, 2);
    // The holder answers first.
    network.set_behavior(0..1, Behavior::ShortPrefix);
    for (from, expected) in [(0, "block:0"), (2, "not_found:2")] {
        assert_eq!(
            describe_replay(&network, key.app_id(), select_range(from, None)).await,
            expected
        );
    }
}

#[tokio::test(start_paused = true)]
async fn following_replay_reports_a_pending_state_until_it_is_resolved() {
    let network = ScriptedNetwork::new(4);
    let key = network.add_app();
    let options = ReplayOptions {
        follow: true,
        ..ReplayOptions::default()
    };
    let mut items = start_replay(&network, key.app_id(), options);
    let mut receive_item = async || timeout(TIMEOUT * 3, items.next()).await.ok().flatten();
    let header = network.lock_chain(0..4, &key, 1)[0];
    assert_matches!(
        receive_item().await,
        Some(Ok(ReplayItem::PendingSequence(Some(0))))
    );
    assert_matches!(receive_item().await, None);
    network.submit_state(header);
    assert_matches!(receive_item().await, Some(Ok(ReplayItem::Block { .. })));
    assert_matches!(
        receive_item().await,
        Some(Ok(ReplayItem::PendingSequence(None)))
    );

    network.set_behavior(3..4, Behavior::Unreachable);
    network.lock_chain(0..1, &key, 1);
    assert_matches!(
        receive_item().await,
        Some(Ok(ReplayItem::PendingSequence(Some(1))))
    );
    network.set_behavior(3..4, Behavior::Honest);
    assert_matches!(
        receive_item().await,
        Some(Ok(ReplayItem::PendingSequence(None)))
    );
}

#[tokio::test(start_paused = true)]
async fn replay_stops_at_a_header_that_does_not_link() {
    let network = ScriptedNetwork::new(4);
    let app_id = network.add_app().app_id();
    let foreign_header = network.create_header(app_id, BlobId::ZERO);
    network.append_block(app_id, 10);
    let (second, _) = network.append_block(app_id, 10);
    let resumed = ReplayOptions {
        previous: Some(foreign_header),
        ..select_range(1, None)
    };
    assert_eq!(
        describe_replay(&network, app_id, resumed).await,
        "broken_link:1"
    );

    let header = StateHeader {
        sequence: 2,
        ..*second.subject.state_header().unwrap()
    };
    let unlinked = network.certify_subject(Subject::State(header));
    network.update_all(|validator| validator.store_certificate(&unlinked));
    assert_eq!(
        describe_replay(&network, app_id, select_range(0, None)).await,
        "block:0 block:1 broken_link:2"
    );
}

#[tokio::test(start_paused = true)]
async fn following_replay_outlasts_an_outage_and_stops_asking_when_dropped() {
    let network = ScriptedNetwork::new(10);
    let app_id = network.add_app().app_id();
    network.set_behavior(0..3, Behavior::Forge);
    let options = ReplayOptions {
        follow: true,
        ..ReplayOptions::default()
    };
    let mut items = start_replay(&network, app_id, options);
    for outage in [Duration::ZERO, TIMEOUT * 3, Duration::ZERO] {
        assert!(timeout(Duration::from_secs(3), items.next()).await.is_err());
        network.set_behavior(3..10, Behavior::Unreachable);
        let (_, expected) = network.append_block(app_id, 10);
        let outage_items: Vec<_> = items.by_ref().take_until(sleep(outage)).collect().await;
        network.set_behavior(3..10, Behavior::Honest);
        let item = timeout(Duration::from_secs(2), items.next()).await.unwrap();
        assert_matches!(item, Some(Ok(ReplayItem::Block { bytes, .. })) if bytes == expected);
        if outage.is_zero() {
            assert_matches!(outage_items[..], []);
        } else {
            assert_matches!(
                outage_items[..],
                [Ok(ReplayItem::UnavailableSequence(Some(1)))]
            );
            assert_matches!(
                items.next().await,
                Some(Ok(ReplayItem::UnavailableSequence(None)))
            );
        }
    }
    drop(items);
    sleep(Duration::from_secs(1)).await;
    network.take_request_counts();
    sleep(TIMEOUT * 3).await;
    assert_eq!(network.take_request_counts(), [0; 10]);
}

#[tokio::test(start_paused = true)]
async fn replay_reads_ahead_of_its_consumer_only_within_the_buffer() {
    let network = ScriptedNetwork::new(4);
    let app_id = network.add_app().app_id();
    let (blob_id, _) = network.store_blob(app_id, 4 << 20);
    for _ in 0..40 {
        network.append_state(app_id, blob_id);
    }
    let mut items = start_replay(&network, app_id, ReplayOptions::default());
    // Each of the first three blobs reserves half of the buffer, since no size is known yet.
    assert_eq!(items.by_ref().take(4).count().await, 4);
    sleep(TIMEOUT).await;
    // The buffer of one core has 64 MiB, and a blob takes two fragments.
    let fetched_blob_count = network.take_fragment_count() / 2 - 4;
    assert!(
        (8..=16).contains(&fetched_blob_count),
        "{fetched_blob_count}"
    );
    assert_eq!(items.filter(|item| ready(item.is_ok())).count().await, 36);
}

#[tokio::test(start_paused = true)]
async fn follower_reports_a_lost_block_and_leaves_the_buffer_to_other_apps() {
    let network = ScriptedNetwork::new(4);
    let (app_id, other_app_id) = (network.add_app().app_id(), network.add_app().app_id());
    let (blob_id, _) = network.store_blob(app_id, 4 << 20);
    let lost_blob = network
        .network
        .codec()
        .encode_blob(app_id, network.generate_bytes(4 << 20))
        .unwrap();
    for sequence in 0..40 {
        network.append_state(
            app_id,
            if sequence == 4 {
                lost_blob.blob_id()
            } else {
                blob_id
            },
        );
    }
    let auditor = Auditor::new(network.create_reader(), 1);
    let follow_app = |app_id| {
        let items = auditor.replay_app(app_id, FOLLOW).map(Result::unwrap);
        items.filter(|item| ready(!matches!(item, ReplayItem::EndSequence(_))))
    };
    let mut items = follow_app(app_id);
    let first_items: Vec<_> = items
        .by_ref()
        .take_until(sleep(Duration::from_secs(1)))
        .collect()
        .await;
    assert_eq!(first_items.len(), 4);

    let (_, expected) = network.append_block(other_app_id, 4 << 20);
    let read_other_app = async || {
        let item = timeout(Duration::from_secs(1), follow_app(other_app_id).next()).await;
        assert_matches!(item, Ok(Some(ReplayItem::Block { bytes, .. })) if bytes == expected);
    };
    read_other_app().await;
    let reports: Vec<_> = (items.by_ref().take_until(sleep(TIMEOUT * 3)))
        .collect()
        .await;
    assert_matches!(reports[..], [ReplayItem::UnavailableSequence(Some(4))]);
    read_other_app().await;

    network.store_encoding(&lost_blob);
    let later_items: Vec<_> = items.take_until(sleep(TIMEOUT)).collect().await;
    assert_matches!(later_items[1], ReplayItem::UnavailableSequence(None));
    let sequences = later_items
        .iter()
        .filter_map(|item| Some(item.get_last_state()?.0));
    assert_eq!(Vec::from_iter(sequences), Vec::from_iter(4..40));
}

#[tokio::test(start_paused = true)]
async fn follower_keeps_a_pending_state_through_an_outage_and_repeats_no_finding() {
    let network = ScriptedNetwork::new(4);
    let key = network.add_app();
    network.lock_chain(0..2, &key, 1);
    network.lock_chain(2..4, &key, 1);
    let mut items = start_replay(&network, key.app_id(), FOLLOW).map(Result::unwrap);
    let mut receive_items = async || {
        items
            .by_ref()
            .take_until(sleep(TIMEOUT * 5))
            .collect::<Vec<_>>()
            .await
    };
    assert_matches!(
        receive_items().await[..],
        [
            ReplayItem::Equivocation(_),
            ReplayItem::PendingSequence(Some(0))
        ]
    );
    network.set_behavior(0..4, Behavior::Unreachable);
    assert_matches!(
        receive_items().await[..],
        [ReplayItem::UnavailableSequence(Some(0))]
    );
    network.set_behavior(0..4, Behavior::Honest);
    assert_matches!(
        receive_items().await[..],
        [ReplayItem::UnavailableSequence(None)]
    );
}

#[tokio::test(start_paused = true)]
async fn expired_range_ends_before_a_state_that_is_dated_after_its_successor() {
    let network = ScriptedNetwork::with_retention(4, Some(RETENTION));
    let app_id = network.add_app().app_id();
    let states = [(); 5].map(|()| network.append_block(app_id, 10).0);
    sleep(RETENTION * 2).await;
    network.submit_state(*states[2].subject.state_header().unwrap());
    network.append_block(app_id, 10);
    network.update_all(|validator| {
        [0, 1, 3, 4]
            .into_iter()
            .for_each(|index| validator.drop_block(&states[index]));
        validator.last_expired = Some(states[4].clone().into_inner());
    });
    for fault in FAULTS {
        network.set_behavior(0..1, fault);
        assert_eq!(
            describe_replay(&network, app_id, ReplayOptions::default()).await,
            "expired:0-1(by:4) block:2 expired:3-4 block:5",
            "{fault:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_stored_expired_state_does_not_hide_a_retained_successor() {
    let network = ScriptedNetwork::with_retention(4, Some(RETENTION));
    let app_id = network.add_app().app_id();
    let states = [(); 5].map(|()| network.append_block(app_id, 10).0);
    sleep(RETENTION * 2).await;
    network.submit_state(*states[3].subject.state_header().unwrap());
    network.update_all(|validator| {
        (states[..2].iter()).for_each(|state| validator.drop_block(state));
        validator.last_expired = Some(states[1].clone().into_inner());
    });
    for fault in FAULTS {
        network.set_behavior(0..1, fault);
        assert_eq!(
            describe_replay(&network, app_id, ReplayOptions::default()).await,
            "expired:0-1(by:4) block:2 block:3 block:4",
            "{fault:?}"
        );
    }
}

/// Five states whose first certificates have expired. Validator 0 answers first, and withholds
/// the renewal of state 2.
async fn create_withheld_renewal() -> (Arc<ScriptedNetwork>, AppId) {
    let network = ScriptedNetwork::with_retention(4, Some(RETENTION));
    let app_id = network.add_app().app_id();
    let states = [(); 5].map(|()| network.append_block(app_id, 10).0);
    sleep(RETENTION * 2).await;
    let renewal = network.certify_subject(states[2].subject);
    network.update_validators(1..4, |validator| validator.store_certificate(&renewal));
    let round_trip = Duration::from_millis(300);
    network.set_behavior(1..4, Behavior::Distant { round_trip });
    (network, app_id)
}

#[tokio::test(start_paused = true)]
async fn an_older_certificate_does_not_extend_the_initial_gap_over_a_renewed_state() {
    let (network, app_id) = create_withheld_renewal().await;
    let reader = network.create_reader();
    let time = reader.get_validator_time().await.unwrap();
    let auditor = Auditor::new(reader, 1);
    let prefix = auditor.skip_expired_states(app_id, 0..5, time).await;
    assert_eq!(prefix.unwrap().end_sequence, 2);
}

#[tokio::test(start_paused = true)]
async fn an_older_certificate_does_not_make_a_renewed_block_expired() {
    let (network, app_id) = create_withheld_renewal().await;
    network.update_all(|validator| validator.fragments.clear());
    assert_eq!(
        describe_replay(&network, app_id, select_range(1, None)).await,
        "expired:1-1 unavailable:2"
    );
    assert_matches!(
        network.create_reader().get_block(app_id, 2).await,
        Err(ReadError::Unavailable { .. })
    );
}

#[tokio::test(start_paused = true)]
async fn waits_for_a_state_end_on_distant_validators() {
    for round_trip in [300, 1500].map(Duration::from_millis) {
        let network = ScriptedNetwork::new(4);
        let app_id = network.add_app().app_id();
        network.set_behavior(0..1, Behavior::Silent);
        network.set_behavior(1..4, Behavior::Distant { round_trip });
        let reader = network.create_reader();
        let wait = timeout(TIMEOUT + round_trip * 2, reader.wait_for_state(app_id, 0));
        let (state, expected) = tokio::join!(wait, async {
            sleep(TIMEOUT).await;
            network.append_block(app_id, 10).0
        });
        assert_eq!(state, Ok(expected), "{round_trip:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn wait_for_a_state_ends_soon_after_an_outage_beside_a_denier() {
    let network = ScriptedNetwork::new(4);
    let app_id = network.add_app().app_id();
    network.set_behavior(0..1, Behavior::Deny);
    network.set_behavior(1..4, Behavior::Unreachable);
    let (reader, outage) = (network.create_reader(), Duration::from_secs(20));
    let wait = timeout(
        outage + Duration::from_secs(1),
        reader.wait_for_state(app_id, 0),
    );
    let (state, expected) = tokio::join!(wait, async {
        sleep(outage).await;
        network.set_behavior(1..4, Behavior::Honest);
        network.append_block(app_id, 10).0
    });
    assert_eq!(state, Ok(expected));
}
