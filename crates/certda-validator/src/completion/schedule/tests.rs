use super::*;
use certda_core::testing::create_network;
use certda_core::{Parameters, StateRoot, SubjectHash};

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
