//! What dishonest apps do to an honest app's states in a stream of all apps. `n = 4`.

use super::*;
use certda_client::{Checkpoint, StateEvent};
use futures::{StreamExt, stream};

const SECOND: Duration = Duration::from_secs(1);

/// The longest time from a block's certificate to its event, while `app_count` other apps each submit only
/// the last certificate of a chain.
async fn measure_event_delay(app_count: usize) -> Duration {
    let parameters = Parameters::default();
    let world = start_network_with_parameters(4, &[], parameters).await;
    let ((_process, writer), validators) = (create_writer(&world), world.scenario.list_honest());
    let events = create_reader(&world).follow_all_states(world.read_true_time());
    let mut events = events.flat_map(stream::iter);
    let mut measure_block = async |number: u8| {
        let post = writer.post_block(vec![number].into(), StateRoot::ZERO, None);
        let (subject, certified_at) = (post.await.unwrap().subject, Instant::now());
        while !matches!(events.next().await.unwrap(), StateEvent::State(state) if state.subject == subject)
        {
        }
        certified_at.elapsed()
    };
    measure_block(0).await;
    let hide_ancestors = async |_| {
        let app = create_app(&world);
        let chain = app.create_chain(None, 2, 1.0);
        let head = app.propose_chain(&chain, &validators).await.remove(1);
        app.submit_certificate(&head.unwrap(), &validators).await;
    };
    join_all((0..app_count).map(hide_ancestors)).await;
    let mut max_delay = Duration::ZERO;
    for number in 1..5 {
        sleep(SECOND / 4).await;
        max_delay = max_delay.max(measure_block(number).await);
    }
    finish_test(&world);
    max_delay
}

#[tokio::test(start_paused = true)]
async fn hidden_ancestors_do_not_delay_the_events_of_another_app() {
    for app_count in [4, 16, 100] {
        let delay = measure_event_delay(app_count).await;
        assert!(delay < SECOND, "{delay:?} beside {app_count} apps");
    }
}

/// A follower works on 256 apps at once.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: withheld states delay another app")]
async fn known_issue_hidden_ancestors_of_256_apps_do_not_delay_the_events_of_another_app() {
    let delay = measure_event_delay(256).await;
    assert!(
        delay < SECOND,
        "known issue: withheld states delay another app by {delay:?}"
    );
}

/// The last checkpoint of a stream from `since` that has run for 300 s.
async fn read_last_checkpoint(world: &Arc<World>, since: Timestamp) -> Checkpoint {
    let events = create_reader(world).follow_all_states(since);
    let events = (events.flat_map(stream::iter)).take_until(sleep(300 * SECOND));
    let record_event = async |checkpoint, event| match event {
        StateEvent::Checkpoint(next) => next,
        _ => checkpoint,
    };
    events.fold(since.into(), record_event).await
}

/// A stream that resumes at a checkpoint repeats every later state of every app.
#[tokio::test(start_paused = true)]
async fn split_votes_do_not_stop_the_checkpoint_of_all_apps() {
    let world = start_custom_network(4, &[], None).await;
    let (since, validators) = (world.read_true_time(), world.scenario.list_honest());
    let app = create_app(&world);
    for voters in validators.chunks(2) {
        (app.propose_chain(&app.create_chain(None, 1, 1.0), voters)).await;
    }
    let voted_at = world.read_true_time();
    let checkpoint = read_last_checkpoint(&world, since).await;
    let age = (world.read_true_time()).duration_since(checkpoint.get_start_time(AppId::ZERO));
    assert!(age < 120 * SECOND, "the checkpoint is {age:?} old");
    assert!(checkpoint.get_start_time(app.grant.app_id) <= voted_at);
    finish_test(&world);
}
