//! Streams of states: no gap beside any fault, their delay, and their cost.

use crate::scripted_network::*;
use crate::scripted_validator::{Behavior, FAULTS};
use certda_client::{Checkpoint, StateEvent};
use certda_core::*;
use certda_net::Environment;
use futures::future::join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

type Events = BoxStream<'static, StateEvent>;

fn flatten_batches(batches: BoxStream<'static, Vec<StateEvent>>) -> Events {
    batches.flat_map(stream::iter).boxed()
}

/// The sequences of each app that arrive within `duration`, and the last checkpoint.
async fn collect_sequences(
    events: &mut Events,
    duration: Duration,
) -> (BTreeMap<AppId, Vec<u64>>, Option<Checkpoint>) {
    let (mut sequences, mut checkpoint) = (BTreeMap::<_, Vec<_>>::new(), None);
    for event in events.take_until(sleep(duration)).collect::<Vec<_>>().await {
        match event {
            StateEvent::State(certificate) => {
                let header = certificate.subject.state_header().unwrap();
                sequences
                    .entry(header.app_id)
                    .or_default()
                    .push(header.sequence);
            }
            StateEvent::Checkpoint(time) => checkpoint = Some(time),
            event => panic!("unexpected {event:?}"),
        }
    }
    (sequences, checkpoint)
}

fn append_states(network: &ScriptedNetwork, app_id: AppId, count: usize) {
    (0..count).for_each(|_| drop(network.append_state(app_id, BlobId::ZERO)));
}

#[tokio::test(start_paused = true)]
async fn both_streams_have_every_state_once_beside_any_fault() {
    for fault in FAULTS {
        let network = ScriptedNetwork::new(10);
        network.set_behavior(0..3, fault);
        let (reader, since) = (network.create_reader(), network.now());
        let app_ids = [(); 2].map(|()| network.add_app().app_id());
        append_states(&network, app_ids[0], 3);
        let mut streams = [
            reader.follow_states(app_ids.map(|app_id| (app_id, 0))),
            network.create_reader().follow_all_states(since),
        ]
        .map(flatten_batches);
        let mut expected = BTreeMap::from([(app_ids[0], vec![0, 1, 2])]);
        for first_sequence in (0..15).step_by(5) {
            append_states(&network, app_ids[1], 5);
            expected.insert(
                app_ids[1],
                Vec::from_iter(first_sequence..first_sequence + 5),
            );
            for events in &mut streams {
                let (sequences, _) = collect_sequences(events, Duration::from_secs(2)).await;
                assert_eq!(sequences, expected, "{fault:?}");
            }
            expected.clear();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_state_arrives_after_one_network_delay_and_briefly_later_if_the_leader_falls_silent() {
    let network = ScriptedNetwork::new(31);
    let app_id = network.add_app().app_id();
    let mut events = flatten_batches(network.create_reader().follow_states([(app_id, 0)]));
    collect_sequences(&mut events, TIMEOUT).await;
    let mut measure_delay = async || {
        sleep(Duration::from_millis(50)).await;
        let (expected, started_at) = (network.append_state(app_id, BlobId::ZERO), Instant::now());
        assert_eq!(events.next().await, Some(StateEvent::State(expected)));
        started_at.elapsed()
    };
    for _ in 0..40 {
        assert!(measure_delay().await <= ROUND_TRIP);
    }
    for silent_range in [0..10, 10..20, 20..30] {
        network.set_behavior(0..31, Behavior::Honest);
        network.set_behavior(silent_range, Behavior::Silent);
        for _ in 0..20 {
            assert!(measure_delay().await < Duration::from_secs(1));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn followers_share_one_subscription_whose_idle_cost_does_not_depend_on_them() {
    let network = ScriptedNetwork::new(4);
    let reader = network.create_reader();
    let app_ids = Vec::from_iter((0..40).map(|_| network.add_app().app_id()));
    let followers = (app_ids.iter().cycle().take(1000))
        .map(|app_id| flatten_batches(reader.follow_states([(*app_id, 0)])));
    let mut events = stream::select_all(followers).boxed();
    collect_sequences(&mut events, TIMEOUT).await;
    network.take_request_counts();
    collect_sequences(&mut events, Duration::from_secs(100)).await;
    assert!(
        network
            .take_request_counts()
            .iter()
            .all(|count| *count <= 10)
    );

    append_states(&network, app_ids[39], 20);
    let (sequences, _) = collect_sequences(&mut events, Duration::from_millis(100)).await;
    assert_eq!(sequences[&app_ids[39]].len(), 20 * 25);
    assert!(network.take_request_counts().iter().sum::<usize>() <= 8);
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_stops_within_a_read_delays_no_other() {
    let network = ScriptedNetwork::new(4);
    let (reader, app_id) = (network.create_reader(), network.add_app().app_id());
    append_states(&network, app_id, 5);
    let mut stalled_streams = Vec::new();
    for step_count in 0..8 {
        let mut events = reader.follow_states([(app_id, 0)]);
        let _ = timeout(ROUND_TRIP * step_count / 4, events.next()).await;
        stalled_streams.push(events);
        append_states(&network, app_id, 2);
    }
    let mut events = flatten_batches(reader.follow_states([(app_id, 0)]));
    let (sequences, _) = collect_sequences(&mut events, Duration::from_secs(1)).await;
    assert_eq!(sequences[&app_id], Vec::from_iter(0..21));
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_stays_before_a_withheld_certificate_although_a_liar_advances_it() {
    let network = ScriptedNetwork::new(4);
    network.set_behavior(0..1, Behavior::Forge);
    let [hiding_id, app_id, idle_id] = [(); 3].map(|()| network.add_app().app_id());
    append_states(&network, idle_id, 2);
    sleep(Duration::from_secs(1)).await;
    let mut events = flatten_batches(network.create_reader().follow_all_states(network.now()));
    append_states(&network, app_id, 3);
    let (sequences, _) = collect_sequences(&mut events, Duration::from_secs(100)).await;
    assert_eq!(sequences, BTreeMap::from([(app_id, vec![0, 1, 2])]));

    let header = network.create_header(hiding_id, BlobId::ZERO);
    let hidden = network.certify_subject(Subject::State(header));
    network.update_validators(1..3, |validator| validator.has_unresolved_vote = true);
    let (_, checkpoint) = collect_sequences(&mut events, Duration::from_secs(300)).await;
    let checkpoint = checkpoint.unwrap_or((hidden.timestamp - Duration::from_secs(60)).into());
    assert!(checkpoint.get_start_time(hiding_id) <= hidden.timestamp);
    drop(events);

    network.update_all(|validator| {
        validator.store_certificate(&hidden);
        validator.has_unresolved_vote = false;
    });
    append_states(&network, app_id, 2);
    let mut events = flatten_batches(network.create_reader().follow_all_states(checkpoint));
    let (sequences, next_checkpoint) = collect_sequences(&mut events, TIMEOUT * 3).await;
    assert_eq!(
        sequences,
        BTreeMap::from([(hiding_id, vec![0]), (app_id, vec![3, 4])])
    );
    assert!(next_checkpoint.unwrap().get_start_time(hiding_id) > hidden.timestamp);
}

#[tokio::test(start_paused = true)]
async fn the_search_by_time_finds_each_sequence() {
    let network = ScriptedNetwork::new(4);
    let (reader, app_id) = (network.create_reader(), network.add_app().app_id());
    let mut times = Vec::new();
    for _ in 0..20 {
        times.push(network.append_state(app_id, BlobId::ZERO).timestamp);
        sleep(Duration::from_secs(1)).await;
    }
    for (expected, since) in (0..).zip(times.into_iter().chain([network.now()])) {
        let sequence = reader.find_first_sequence(app_id, since, 20).await;
        assert_eq!(sequence.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_start_by_time_includes_the_states_before_a_backdated_one() {
    let network = ScriptedNetwork::new(4);
    let (reader, app_id) = (network.create_reader(), network.add_app().app_id());
    append_states(&network, app_id, 2);
    let backdated_time = network.now();
    sleep(Parameters::default().vote_window).await;
    let since = network.now();
    append_states(&network, app_id, 2);
    for expected in [vec![2, 3, 4], vec![2, 3, 4, 5, 6]] {
        let subject = Subject::State(network.create_header(app_id, BlobId::ZERO));
        let backdated = network.certify_subject_at(subject, backdated_time);
        network.update_all(|validator| validator.store_certificate(&backdated));

        let end_sequence = 2 + expected.len() as u64;
        let first_sequence = reader.find_first_sequence(app_id, since, end_sequence);
        assert_eq!(first_sequence.await.unwrap(), 2);
        let mut events = flatten_batches(network.create_reader().follow_all_states(since));
        let (sequences, _) = collect_sequences(&mut events, Duration::from_secs(1)).await;
        assert_eq!(sequences, BTreeMap::from([(app_id, expected)]));
        append_states(&network, app_id, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_state_from_an_outage_arrives_although_the_subscription_changes_to_all_apps() {
    let network = ScriptedNetwork::new(4);
    let (reader, app_id) = (network.create_reader(), network.add_app().app_id());
    let mut events = flatten_batches(reader.follow_states([(app_id, 0)]));
    collect_sequences(&mut events, TIMEOUT).await;

    network.set_behavior(0..4, Behavior::Unreachable);
    sleep(TIMEOUT).await;
    append_states(&network, app_id, 1);
    sleep(Duration::from_secs(120)).await;
    let _watches = [(); MAX_QUERY_APP_COUNT].map(|()| reader.watch_app(network.add_app().app_id()));
    sleep(TIMEOUT).await;
    network.set_behavior(0..4, Behavior::Honest);
    let (sequences, _) = collect_sequences(&mut events, TIMEOUT).await;
    assert_eq!(sequences, BTreeMap::from([(app_id, vec![0])]));
}

/// A stream that resumed with the same `since` would omit the states between these and a later one.
#[tokio::test(start_paused = true)]
async fn a_start_by_time_omits_the_new_states_of_an_app_whose_clock_has_not_reached_it() {
    let network = ScriptedNetwork::new(4);
    let (app_id, since) = (
        network.add_app().app_id(),
        network.now() + Duration::from_secs(10),
    );
    let mut events = flatten_batches(network.create_reader().follow_all_states(since));
    for expected in [None, None, Some(vec![2])] {
        append_states(&network, app_id, 1);
        let (mut sequences, _) = collect_sequences(&mut events, Duration::from_secs(6)).await;
        assert_eq!(sequences.remove(&app_id), expected);
    }
}

/// The first and last sequence of each event within `TIMEOUT`, and whether it is `Expired`.
async fn collect_ranges(batches: BoxStream<'static, Vec<StateEvent>>) -> Vec<(u64, u64, bool)> {
    let describe_event = async |event| match event {
        StateEvent::State(certificate) => {
            let sequence = certificate.subject.state_header()?.sequence;
            Some((sequence, sequence, false))
        }
        StateEvent::Expired {
            first_sequence,
            last_sequence,
            ..
        } => Some((first_sequence, last_sequence, true)),
        StateEvent::Checkpoint(_) => None,
    };
    let events = flatten_batches(batches).take_until(sleep(TIMEOUT));
    events.filter_map(describe_event).collect().await
}

#[tokio::test(start_paused = true)]
async fn expired_states_that_are_still_stored_become_one_event_by_the_validators_time() {
    let network = ScriptedNetwork::with_retention(4, Some(RETENTION));
    let (app_id, since) = (network.add_app().app_id(), network.now());
    let deleted = [(); 2].map(|()| network.append_state(app_id, BlobId::ZERO));
    append_states(&network, app_id, 40);
    let warm_reader = network.create_reader();
    let _watch = warm_reader.watch_app(app_id);
    let ranges = collect_ranges(warm_reader.follow_states([(app_id, 41)])).await;
    assert_eq!(ranges, [(41, 41, false)]);
    sleep(RETENTION).await;
    network.update_all(|validator| {
        deleted.iter().for_each(|state| validator.drop_block(state));
        validator.last_expired = Some(Certificate::clone(&deleted[1]));
    });
    let ranges = collect_ranges(warm_reader.follow_states([(app_id, 41)])).await;
    assert_eq!(ranges, [(41, 41, true)]);

    append_states(&network, app_id, 1);
    for offset_ms in [0, -86_400_000, 86_400_000] {
        (network.reader_clock_offset_ms).store(offset_ms, Ordering::Relaxed);
        for from in [0, 2, 41] {
            let batches = network.create_reader().follow_states([(app_id, from)]);
            let expected = [(from, 41, true), (42, 42, false)];
            assert_eq!(collect_ranges(batches).await, expected, "{offset_ms} ms");
        }
        let ranges = collect_ranges(network.create_reader().follow_all_states(since)).await;
        assert_eq!(ranges, [(0, 41, true), (42, 42, false)], "{offset_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_renewed_state_between_expired_ones_is_delivered() {
    let network = ScriptedNetwork::with_retention(4, Some(RETENTION));
    let app_id = network.add_app().app_id();
    let states = [(); 4].map(|()| network.append_state(app_id, BlobId::ZERO));
    sleep(RETENTION + TIMEOUT).await;
    let renewal = network.certify_subject(states[1].subject);
    network.update_validators(0..2, |validator| validator.store_certificate(&renewal));
    for _ in 0..10 {
        let ranges = collect_ranges(network.create_reader().follow_states([(app_id, 0)])).await;
        assert_eq!(ranges, [(0, 0, true), (1, 1, false), (2, 3, true)]);
    }
}

/// The state is stored between the lookup of its app and the first listing, which omits old heads.
#[tokio::test(start_paused = true)]
async fn an_old_pending_state_arrives_although_the_subscription_has_all_apps() {
    for delay_ms in 0..6 {
        let network = ScriptedNetwork::new(4);
        let (reader, key) = (network.create_reader(), network.add_app());
        let header = network.lock_chain(0..4, &key, 1)[0];
        let hidden = network.certify_subject(Subject::State(header));
        sleep(Duration::from_secs(120)).await;
        let _watches =
            [(); MAX_QUERY_APP_COUNT].map(|()| reader.watch_app(network.add_app().app_id()));
        let mut events = flatten_batches(reader.follow_states([(key.app_id(), 0)]));
        let store_state = async {
            sleep(Duration::from_millis(delay_ms)).await;
            network.update_all(|validator| validator.store_certificate(&hidden));
        };
        let (event, ()) = tokio::join!(timeout(2 * TIMEOUT, events.next()), store_state);
        let expected = Some(StateEvent::State(hidden));
        assert_eq!(event, Ok(expected), "at {delay_ms} ms");
    }
}

/// Appends two states, of which no validator serves the first.
fn hide_ancestor(network: &ScriptedNetwork, app_id: AppId) {
    let ancestor = network.append_state(app_id, BlobId::ZERO);
    append_states(network, app_id, 1);
    network.update_all(|validator| validator.drop_block(&ancestor));
}

/// The silent validator keeps each attempt open.
#[tokio::test(start_paused = true)]
async fn withheld_states_of_100_apps_delay_no_other_app_and_hold_back_only_their_own_checkpoints() {
    let network = ScriptedNetwork::new(4);
    let app_ids = Vec::from_iter((0..101).map(|_| network.add_app().app_id()));
    let (app_id, reader) = (app_ids[100], network.create_reader());
    let mut streams = [
        reader.follow_all_states(network.now()),
        reader.follow_states(app_ids.iter().map(|app_id| (*app_id, 0))),
    ]
    .map(flatten_batches);
    let mut collect_both = async |duration| {
        join_all((streams.iter_mut()).map(|events| collect_sequences(events, duration))).await
    };
    (app_ids.iter()).for_each(|app_id| append_states(&network, *app_id, 1));
    collect_both(TIMEOUT).await;
    network.set_behavior(0..1, Behavior::Silent);
    let (hidden_at, mut last_checkpoint) = (network.now(), None);
    (app_ids[..100].iter()).for_each(|app_id| hide_ancestor(&network, *app_id));
    for first in (1..200).step_by(2) {
        append_states(&network, app_id, 2);
        for (sequences, checkpoint) in collect_both(Duration::from_secs(1)).await {
            let expected = BTreeMap::from([(app_id, vec![first, first + 1])]);
            assert_eq!(sequences, expected);
            last_checkpoint = checkpoint.or(last_checkpoint);
        }
    }
    let checkpoint = last_checkpoint.unwrap();
    assert!(checkpoint.get_start_time(app_id) > hidden_at);
    assert!((app_ids[..100].iter()).all(|app_id| checkpoint.get_start_time(*app_id) <= hidden_at));
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_waits_for_an_earlier_state_delays_no_new_state_of_that_app() {
    let network = ScriptedNetwork::new(4);
    let (reader, app_id) = (network.create_reader(), network.add_app().app_id());
    hide_ancestor(&network, app_id);
    let mut streams = [0, 2].map(|from| flatten_batches(reader.follow_states([(app_id, from)])));
    for expected in [None, Some(vec![2, 3])] {
        let collect = |events| collect_sequences(events, Duration::from_secs(1));
        let (mut sequences, _) = join_all(streams.iter_mut().map(collect)).await.remove(1);
        assert_eq!(sequences.remove(&app_id), expected);
        append_states(&network, app_id, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn an_app_is_an_exception_only_if_more_than_f_validators_have_votes_after_the_start() {
    let network = ScriptedNetwork::new(4);
    let since = network.now();
    let create_report = |index, time| UnresolvedApp {
        app_id: AppId([index; 32]),
        resolved_until: time,
        latest_timestamp: time,
    };
    let split = create_report(255, since + TIMEOUT);
    network.update_validators(0..2, |validator| {
        let earlier = (0..200).map(|index| create_report(index, since - 10 * TIMEOUT));
        validator.unresolved_apps = earlier.chain([split]).collect();
    });
    network.update_validators(3..4, |liar| {
        let invented = (50..250).flat_map(|index| [AppId([index; 32]); 2]);
        liar.unresolved_apps = invented.map(UnresolvedApp::from_unknown_votes).collect();
    });
    let mut events = flatten_batches(network.create_reader().follow_all_states(since));
    let checkpoint = collect_sequences(&mut events, 20 * TIMEOUT)
        .await
        .1
        .unwrap();
    assert_eq!(
        checkpoint.get_start_time(split.app_id),
        split.resolved_until
    );
    for index in 0..255 {
        assert!(checkpoint.get_start_time(AppId([index; 32])) > since + 10 * TIMEOUT);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: 129 apps stop the checkpoint")]
async fn known_issue_lasting_locks_of_many_apps_do_not_stop_the_checkpoint() {
    let network = ScriptedNetwork::new(4);
    let since = network.now();
    for app_count in [128, 129] {
        network.update_validators(0..4, |validator| {
            let app_ids = (1..=app_count).map(|index| AppId([index; 32]));
            validator.unresolved_apps = app_ids.map(UnresolvedApp::from_unknown_votes).collect();
        });
        let mut events = flatten_batches(network.create_reader().follow_all_states(since));
        let (_, checkpoint) = collect_sequences(&mut events, 20 * TIMEOUT).await;
        let time = checkpoint.map_or(since, |own| own.get_start_time(AppId::ZERO));
        assert!(
            time > since + 10 * TIMEOUT,
            "known issue: {app_count} apps stop the checkpoint"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn connections_of_a_second_advance_the_checkpoint() {
    let network = ScriptedNetwork::new(4);
    let since = network.now();
    sleep(10 * TIMEOUT).await;
    let mut events = flatten_batches(network.create_reader().follow_all_states(since));
    let (_, checkpoint) = collect_sequences(&mut events, Duration::from_secs(1)).await;
    assert!(checkpoint.unwrap().get_start_time(AppId::ZERO) > since + 5 * TIMEOUT);
}

/// The follower takes one batch a second, so the app always has a next one.
#[tokio::test(start_paused = true)]
async fn the_checkpoint_advances_for_an_app_whose_follower_is_always_behind() {
    let network = ScriptedNetwork::new(4);
    let (app_id, since) = (network.add_app().app_id(), network.now());
    let mut batches = network.create_reader().follow_all_states(since);
    append_states(&network, app_id, 4);
    let (mut timestamps, mut start_time, mut next_sequence) = (vec![since; 4], since, 0);
    while timestamps.len() < 200 {
        for event in batches.next().await.unwrap() {
            match event {
                StateEvent::Checkpoint(checkpoint) => {
                    start_time = checkpoint.get_start_time(app_id)
                }
                _ => next_sequence += 1,
            }
        }
        assert!((timestamps[next_sequence..].iter()).all(|time| *time >= start_time));
        timestamps.extend([network.now(); 2]);
        append_states(&network, app_id, 2);
        sleep(Duration::from_secs(1)).await;
    }
    assert!(start_time > since + 2 * TIMEOUT);
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_starts_40_states_ago_takes_few_reads() {
    let network = ScriptedNetwork::new(4);
    let app_id = network.add_app().app_id();
    for _ in 0..150 {
        append_states(&network, app_id, 1);
        sleep(Duration::from_secs(1)).await;
    }
    let (since, started_at) = (network.now() - Duration::from_secs(40), Instant::now());
    let mut events = flatten_batches(network.create_reader().follow_all_states(since));
    events.by_ref().take(40).count().await;
    let round_trip_count = started_at.elapsed().div_duration_f64(ROUND_TRIP);
    assert!(round_trip_count <= 12.0, "{round_trip_count} round trips");
}
