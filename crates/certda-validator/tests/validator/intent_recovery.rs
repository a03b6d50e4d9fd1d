//! Rounds, marks and intents in a catch-up, and the omission of prepared intents (S18).

use crate::cluster::Cluster;
use crate::fixture::*;
use certda_core::*;
use certda_net::Environment;
use certda_store::MemoryDisk;
use std::time::Duration;
use tokio::time::sleep;

const RECOVERY_DURATION: Duration = Duration::from_secs(60);

/// Starts a validator, on an empty disk if `is_lost`, whose peers all report the result of
/// `create_intents`. Returns that, and the intents that the validator then has.
async fn catch_up(
    is_lost: bool,
    create_intents: impl Fn(&App, &[Block]) -> Intents,
) -> (Intents, Intents) {
    let fixture = match is_lost {
        true => {
            Fixture::start_on_disk(
                testing::create_network(4, Parameters::default()),
                MemoryDisk::new(),
            )
            .await
        }
        false => Fixture::start(Parameters::default()).await,
    };
    let app = fixture.connect_app(1).await;
    let blocks = app.create_blocks(4);
    let reported = create_intents(&app, &blocks);
    let state = AppState {
        head: Some(fixture.certify(Subject::State(blocks[0].header), [1, 2, 3])),
        intents: reported.clone(),
        ..AppState::default()
    };
    (fixture.host.peer_apps.lock()).insert(app.key.app_id(), state);
    sleep(RECOVERY_DURATION).await;
    assert!(fixture.validator.get_status().accepts_writes);
    let adopted = fixture.open_disk_copy().apps[&app.key.app_id()]
        .intents
        .clone();
    (reported, adopted)
}

fn create_intents(app: &App, blocks: &[Block]) -> Intents {
    let kinds = [
        create_confirmed_kind(START),
        create_confirmed_kind(START),
        create_prepared_kind(START, 4),
    ];
    let sign = |(block, kind): (&Block, _)| app.sign_intent(2, block.header, kind);
    Intents {
        round: Some(app.sign_round(3)),
        accepted: blocks[1..].iter().zip(kinds).map(sign).collect(),
        mark: Some(app.sign_mark(2, 1)),
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_pass_after_a_loss_restores_the_round_the_mark_and_the_intents() {
    let (reported, adopted) = catch_up(true, create_intents).await;
    assert_eq!(adopted, reported);
}

#[tokio::test(start_paused = true)]
async fn an_ordinary_restart_adopts_no_prepared_intent() {
    let (mut reported, adopted) = catch_up(false, create_intents).await;
    reported.accepted.truncate(2);
    assert_eq!(adopted, reported);
}

#[tokio::test(start_paused = true)]
async fn an_invalid_intent_ends_the_adoption_of_its_apps_intents_and_the_answer_counts() {
    for has_invalid_round in [false, true] {
        let (mut reported, adopted) = catch_up(true, |app, blocks| {
            let mut intents = create_intents(app, blocks);
            let intent = intents.accepted[1].clone();
            let (round, network) = (
                WriterRound {
                    number: 9,
                    ..intent.round
                },
                testing::create_network(4, Parameters::default()),
            );
            intents.accepted[1] = match has_invalid_round {
                true => Intent::sign(&app.key, network.id(), round, intent.header, intent.kind),
                false => clear_signature(intent),
            };
            intents
        })
        .await;
        reported.accepted.truncate(1);
        assert_eq!(adopted, reported);
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_with_an_invalid_round_or_mark_does_not_count() {
    for has_invalid_round in [false, true] {
        let network = testing::create_network(4, Parameters::default());
        let fixture = Fixture::start_on_disk(network, MemoryDisk::new()).await;
        let app = fixture.connect_app(1).await;
        let mut state = AppState::default();
        match has_invalid_round {
            true => {
                state.intents.round = Some(WriterRound {
                    number: 9,
                    ..app.sign_round(1)
                })
            }
            false => {
                state.intents.mark = Some(Mark {
                    replacement_end: 9,
                    ..app.sign_mark(1, 0)
                })
            }
        }
        let app_id = app.key.app_id();
        fixture.host.peer_apps.lock().insert(app_id, state);
        sleep(RECOVERY_DURATION).await;
        assert_eq!(
            fixture.validator.get_status().state,
            ValidatorState::CatchingUp
        );
        let response = call(
            &fixture.connect_peer(1).await,
            Request::GetIntents { app_id },
        )
        .await;
        assert_eq!(response, Response::Refused(Refusal::CatchingUp));
    }
}

/// Those on the disk of validator 0.
fn list_intents(cluster: &Cluster, block: &Block) -> Vec<Intent> {
    let mut apps = cluster.nodes[&0].open_disk_copy().apps;
    apps.remove(&block.header.app_id).unwrap().intents.accepted
}

#[tokio::test(start_paused = true)]
async fn a_recovered_validator_omits_a_prepared_intent_that_enough_peers_lack() {
    let mut cluster = Cluster::start().await;
    let (block, _) = cluster.prepare_block(&[0, 1], 4).await;
    cluster.replace_disk(0).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(list_intents(&cluster, &block), []);
}

#[tokio::test(start_paused = true)]
async fn an_intent_that_can_be_neither_omitted_nor_completed_delays_no_recovery() {
    let mut cluster = Cluster::start().await;
    let (block, intent) = cluster.prepare_block(&[1], 3).await;
    cluster.replace_disk(0).await;
    sleep(Duration::from_secs(300)).await;
    assert_eq!(list_intents(&cluster, &block), [intent]);
}

#[tokio::test(start_paused = true)]
async fn an_intent_that_may_be_signed_is_kept_and_gets_its_fragment() {
    let mut cluster = Cluster::start().await;
    let (block, intent) = cluster.prepare_block(&[0, 1, 2], 4).await;
    cluster.replace_disk(0).await;
    assert_eq!(cluster.list_holders(&block).await, [0, 1, 2, 3]);
    sleep(Duration::from_secs(300)).await;
    assert_eq!(list_intents(&cluster, &block), [intent]);
}

/// Validator 0 has adopted the intent of a fragment that only validator 1 holds. Validator 3 is
/// down, so it cannot omit that. Returns the disk of validator 3.
async fn adopt_intent_before_outage(cluster: &mut Cluster) -> (Block, Intent, MemoryDisk) {
    let (block, intent) = cluster.prepare_block(&[1], 4).await;
    cluster.start_node(0, MemoryDisk::new()).await;
    cluster.drop_intent_queries(Some(3));
    sleep(RECOVERY_DURATION).await;
    let disk = cluster.stop_node(3).unwrap().duplicate();
    cluster.drop_intent_queries(None);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(list_intents(cluster, &block), std::slice::from_ref(&intent));
    (block, intent, disk)
}

#[tokio::test(start_paused = true)]
async fn an_intent_is_omitted_once_a_missing_peer_answers_even_after_a_restart() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::start().await;
        let (block, _, disk) = adopt_intent_before_outage(&mut cluster).await;
        if is_restarted {
            let own_disk = cluster.stop_node(0).unwrap().duplicate();
            cluster.start_node(0, own_disk).await;
        }
        sleep(Duration::from_secs(100)).await;
        assert_eq!(list_intents(&cluster, &block).len(), 1);
        cluster.start_node(3, disk).await;
        sleep(Duration::from_secs(70)).await;
        assert_eq!(list_intents(&cluster, &block), []);
    }
}

#[tokio::test(start_paused = true)]
async fn an_adopted_intent_is_kept_once_its_app_has_sent_the_fragment() {
    let mut cluster = Cluster::start().await;
    let (block, _, disk) = adopt_intent_before_outage(&mut cluster).await;
    let kind = create_prepared_kind(cluster.get_time(), 4);
    let intent = (cluster.connect_app(0).await).sign_intent(1, block.header, kind);
    (cluster.send_requests(&[0], |index| block.create_prepare_request(&intent, index))).await;
    cluster.start_node(3, disk).await;
    sleep(Duration::from_secs(300)).await;
    assert_eq!(list_intents(&cluster, &block), [intent]);
}

/// Peers that have moved on lack the intent, although its header may be signed.
#[tokio::test(start_paused = true)]
async fn a_peer_counts_as_lacking_an_intent_only_once_its_later_one_is_merged() {
    let network = testing::create_network(4, Parameters::default());
    let fixture = Fixture::start_on_disk(network, MemoryDisk::new()).await;
    let app = fixture.connect_app(1).await;
    let (header, now) = (app.create_first_header(), fixture.host.now());
    for intent in [
        app.sign_intent(1, header, create_prepared_kind(now, 4)),
        app.sign_intent(2, header, create_confirmed_kind(now)),
    ] {
        let mut state = AppState::default();
        state.intents.insert_intent(&intent);
        fixture.host.peer_apps.lock().insert(header.app_id, state);
        sleep(2 * RECOVERY_DURATION).await;
        assert_eq!(fixture.get_intents(header.app_id).await.accepted, [intent]);
    }
}

/// The writer may still add other answers to this validator's.
#[tokio::test(start_paused = true)]
async fn an_intent_with_a_damaged_fragment_is_omitted_only_after_the_vote_window() {
    let cluster = Cluster::start().await;
    let (block, intent) = cluster.prepare_block(&[0], 4).await;
    corrupt_bytes(
        &cluster.nodes[&0].disk,
        &block.blob.get_fragment(VALIDATOR).data,
    );
    assert_eq!(cluster.list_holders(&block).await, [0; 0]);
    let get_intents = async || cluster.nodes[&0].get_intents(block.header.app_id).await;
    sleep(Duration::from_secs(39)).await;
    assert_eq!(get_intents().await.accepted, [intent]);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(get_intents().await.accepted, []);
}
