use super::*;
use certda_core::testing::create_network;
use certda_core::{Ed25519SecretKey, Parameters, StateProposal, StateRoot, SubjectHash};

#[tokio::test(start_paused = true)]
async fn header_that_becomes_final_loses_its_backoff() {
    let network = create_network(4, Parameters::default());
    let mut schedule = Schedule::new(network, ValidatorIndex(0));
    let (app_id, now) = (AppId([1; 32]), Instant::now());
    let goal = Goal::State(StateHeader {
        app_id,
        sequence: 0,
        previous_header_hash: SubjectHash([0; 32]),
        blob_id: BlobId([2; 32]),
        state_root: StateRoot([3; 32]),
    });
    let scan_vote = |schedule: &mut Schedule, is_ancestor| {
        let vote = UnresolvedVote {
            timestamp: Timestamp(1),
            is_ancestor,
            is_renewal: false,
            is_own: true,
            is_limited: false,
        };
        schedule.update_app(app_id, vec![(goal, vote)], now, |_| None);
        let entry = &schedule.apps[&app_id][&goal];
        match entry.phase {
            Phase::Waiting { due_at } => Some((due_at - now, entry.first_failed_at)),
            _ => None,
        }
    };
    assert_eq!(scan_vote(&mut schedule, false), None);
    let entry = schedule
        .apps
        .get_mut(&app_id)
        .unwrap()
        .get_mut(&goal)
        .unwrap();
    entry.record_failure(&goal, now);
    entry.phase = Phase::Waiting {
        due_at: now + MAX_RETRY_DELAY,
    };

    assert_eq!(
        scan_vote(&mut schedule, false),
        Some((MAX_RETRY_DELAY, Some(now)))
    );
    assert_eq!(scan_vote(&mut schedule, true), Some((Duration::ZERO, None)));
}

#[tokio::test(start_paused = true)]
async fn ancestor_that_is_given_up_stays_undecided_and_is_retried_every_30_s() {
    let network = create_network(4, Parameters::default());
    let key = Ed25519SecretKey::from_seed([1; 32]);
    let header = StateHeader::new_successor(key.app_id(), None, BlobId([2; 32]), StateRoot::ZERO);
    let proposal = StateProposal::sign(&key, network.id(), header, Timestamp(1), false);
    let (mut state, wall_time) = (AppState::default(), Timestamp(1_000_000));
    state.unresolved.ancestors.insert(header, proposal);
    let (mut schedule, goal) = (
        Schedule::new(network, ValidatorIndex(0)),
        Goal::State(header),
    );
    schedule.update_app(header.app_id, list_goals(&state), Instant::now(), |_| None);
    for _ in 0..2 {
        tokio::time::advance(10 * HOLDER_TIMEOUT).await;
        let task = schedule.start_task(header.app_id, goal, &state, wall_time);
        schedule.record_outcome(&task.unwrap(), Outcome::Inconclusive, wall_time);
    }
    let mut summary = Summary::default();
    schedule.summarize_votes(&mut summary, wall_time, Timestamp(0));
    assert_eq!(Vec::from_iter(summary.undecided_blobs), [header.blob_id]);
    let due_at = Instant::now() + Duration::from_secs(30);
    assert!(schedule.apps[&header.app_id][&goal].phase == Phase::Waiting { due_at });
}

#[tokio::test(start_paused = true)]
async fn ancestors_below_one_that_is_given_up_are_undecided() {
    let network = create_network(4, Parameters::default());
    let (key, mut state) = (Ed25519SecretKey::from_seed([1; 32]), AppState::default());
    let (app_id, blob_ids) = (key.app_id(), [2, 3, 4].map(|byte| BlobId([byte; 32])));
    let (mut highest, wall_time) = (None, Timestamp(1_000_000));
    for blob_id in blob_ids {
        let header = StateHeader::new_successor(app_id, highest.as_ref(), blob_id, StateRoot::ZERO);
        let proposal = StateProposal::sign(&key, network.id(), header, Timestamp(1), false);
        state.unresolved.ancestors.insert(header, proposal);
        highest = Some(header);
    }
    let mut schedule = Schedule::new(network, ValidatorIndex(0));
    schedule.update_app(app_id, list_goals(&state), Instant::now(), |_| None);
    let mut summary = Summary::default();
    schedule.summarize_votes(&mut summary, wall_time, Timestamp(0));
    assert_eq!(summary.unreadable_fragments, BTreeSet::from(blob_ids));
    assert_eq!(summary.undecided_blobs, BTreeSet::new());
    for _ in 0..2 {
        tokio::time::advance(HOLDER_TIMEOUT).await;
        let task = schedule.start_task(app_id, Goal::State(highest.unwrap()), &state, wall_time);
        schedule.record_outcome(&task.unwrap(), Outcome::ShortOfHolders, wall_time);
    }
    schedule.summarize_votes(&mut summary, wall_time, Timestamp(0));
    assert_eq!(summary.undecided_blobs, BTreeSet::from(blob_ids));
}

/// A schedule of 100 validators whose only vote is overdue, with an open window and a late rank.
async fn create_deferred_vote() -> (Schedule, AppState, Timestamp) {
    let network = create_network(100, Parameters::default());
    let (key, signed_at) = (Ed25519SecretKey::from_seed([1; 32]), Timestamp(1_000_000));
    let header = StateHeader::new_successor(key.app_id(), None, BlobId([2; 32]), StateRoot::ZERO);
    let proposal = StateProposal::sign(&key, network.id(), header, signed_at, false);
    let mut state = AppState::default();
    (state.unresolved.blobs).insert(header.blob_id, proposal.into());
    let mut schedule = (network.thresholds().validator_indexes())
        .map(|index| Schedule::new(network.clone(), index))
        .find(|schedule| schedule.draw_rank(&Goal::Blob(header.blob_id)) == EARLY_RANK_COUNT)
        .unwrap();
    schedule.update_app(header.app_id, list_goals(&state), Instant::now(), |_| None);
    tokio::time::advance(CERTIFICATE_TIMEOUT).await;
    let wall_time = signed_at + CERTIFICATE_TIMEOUT;
    schedule.update_phases(Duration::ZERO, None, wall_time, true);
    (schedule, state, wall_time)
}

fn get_only_entry(schedule: &Schedule) -> (AppId, Goal, &Entry) {
    let (app_id, entries) = schedule.apps.first_key_value().unwrap();
    let (goal, entry) = entries.first_key_value().unwrap();
    (*app_id, *goal, entry)
}

#[tokio::test(start_paused = true)]
async fn late_rank_takes_its_turn_for_a_recovering_peer_except_in_a_backlog() {
    let (mut schedule, _, wall_time) = create_deferred_vote().await;
    let now = Instant::now();
    for (lag, awaited_until) in [(Duration::ZERO, None), (BACKLOG_EXTENSION, Some(now))] {
        schedule.update_phases(lag, awaited_until, wall_time, true);
        assert!(matches!(
            get_only_entry(&schedule).2.phase,
            Phase::Deferred { .. }
        ));
    }
    schedule.update_phases(Duration::ZERO, Some(now), wall_time, true);
    let due_at = now + RANK_INTERVAL * EARLY_RANK_COUNT;
    assert!(get_only_entry(&schedule).2.phase == Phase::Waiting { due_at });
}

#[tokio::test(start_paused = true)]
async fn early_poll_of_a_late_rank_settles_nothing_and_is_repeated_after_the_window() {
    for outcome in [Outcome::ShortOfHolders, Outcome::Inconclusive] {
        let (mut schedule, state, wall_time) = create_deferred_vote().await;
        let (app_id, goal, entry) = get_only_entry(&schedule);
        let Phase::Deferred { closed_at } = entry.phase else {
            panic!("expected a deferred vote");
        };
        let task = schedule.start_task(app_id, goal, &state, wall_time);
        assert_eq!(
            schedule.record_outcome(&task.unwrap(), outcome, wall_time),
            None
        );
        let entry = get_only_entry(&schedule).2;
        let latest = closed_at + RANK_INTERVAL * EARLY_RANK_COUNT;
        assert!(!entry.is_given_up);
        assert!(
            matches!(entry.phase, Phase::Waiting { due_at } if (closed_at..=latest).contains(&due_at))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_inconclusive_startup_poll_before_the_first_task_begins_the_timeout() {
    let (inconclusive, postponed) = (Some(Outcome::Inconclusive), Some(Outcome::Postponed));
    for (first, second, has_task_begun, is_given_up) in [
        (inconclusive, inconclusive, false, true),
        (inconclusive, postponed, false, true),
        (inconclusive, None, false, false),
        (inconclusive, Some(Outcome::ShortOfHolders), false, false),
        (inconclusive, inconclusive, true, false),
        (postponed, inconclusive, false, false),
        (Some(Outcome::ShortOfHolders), inconclusive, false, false),
    ] {
        let (mut schedule, state, wall_time) = create_deferred_vote().await;
        let (app_id, goal, entry) = get_only_entry(&schedule);
        let poll = entry.create_task(goal, goal.find_body(&state).unwrap(), Instant::now());
        if has_task_begun {
            schedule
                .start_task(app_id, goal, &state, wall_time)
                .unwrap();
        }
        schedule.record_startup_outcome(&poll, first);
        tokio::time::advance(HOLDER_TIMEOUT).await;
        schedule.record_startup_outcome(&poll, second);
        assert!(!get_only_entry(&schedule).2.is_given_up);
        let task = schedule.start_task(app_id, goal, &state, wall_time);
        schedule.record_outcome(&task.unwrap(), Outcome::Inconclusive, wall_time);
        assert_eq!(get_only_entry(&schedule).2.is_given_up, is_given_up);
    }
}

#[tokio::test(start_paused = true)]
async fn late_rank_retries_within_the_timeout_only_for_a_recovering_peer() {
    let backoff = MIN_RETRY_DELAY + RANK_INTERVAL * EARLY_RANK_COUNT;
    for (is_awaited, expected_delay) in [(false, HOLDER_TIMEOUT), (true, backoff)] {
        let (mut schedule, state, wall_time) = create_deferred_vote().await;
        let (now, wall_time) = (Instant::now(), wall_time + HOLDER_TIMEOUT);
        schedule.update_phases(Duration::ZERO, is_awaited.then_some(now), wall_time, true);
        let (app_id, goal, _) = get_only_entry(&schedule);
        let task = schedule.start_task(app_id, goal, &state, wall_time);
        schedule.record_outcome(&task.unwrap(), Outcome::Inconclusive, wall_time);
        let due_at = now + expected_delay;
        assert!(get_only_entry(&schedule).2.phase == Phase::Waiting { due_at });
    }
}
