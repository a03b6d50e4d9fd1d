//! What an app signs after a validator's start never delays its `ready`. `n = 4`, so `k = 2`.

use super::*;
use certda_core::{Intent, IntentKind};

const ALL: [u16; 4] = [0, 1, 2, 3];
/// The validators that get each repetition, and further ones that have their fragments.
const VOTERS_AND_HOLDERS: [(&[u16], &[u16]); 7] = [
    (&ALL, &[]),
    (&[1, 2], &[]),
    (&[1], &ALL),
    (&[2], &ALL),
    (&[1], &[2]),
    (&[2], &[3]),
    (&[3], &[1]),
];
/// Within the default clock allowance, so that the latest proposal is never overdue.
const CLOCK_OFFSET: Duration = Duration::from_secs(4);
/// The 40 s of a start with the default vote window, and the 60 s after which a vote is undecided.
const READY_TIMEOUT: Duration = Duration::from_secs(120);

/// What the app signs again every second.
#[derive(Clone, Copy, Debug)]
enum Message {
    Blob,
    /// Rival locks keep it from a quorum.
    PendingHeader,
    Head,
    EarlierState,
    PreparedIntent,
    ConfirmedIntent,
    RoundAndMark,
}

async fn send_message(
    app: &ScriptedApp,
    message: Message,
    draft: &Draft,
    voters: &[ValidatorIndex],
) {
    let timestamp = app.world.read_true_time() + CLOCK_OFFSET;
    let round_number = timestamp.0;
    match message {
        Message::Blob => drop(
            app.propose_body(&app.sign_blob(draft, timestamp), draft, voters)
                .await,
        ),
        Message::PendingHeader | Message::Head | Message::EarlierState => {
            app.propose_body(&app.sign_header(draft, timestamp), draft, voters)
                .await;
        }
        Message::PreparedIntent => {
            let kind = IntentKind::Prepared {
                timestamp,
                is_replacement: false,
                fast_quorum: 4,
            };
            let (network_id, round) = (app.world.network.id(), app.sign_round(round_number));
            let intent = Intent::sign(&app.signer, network_id, round, draft.header, kind);
            app.collect_promises(round_number, voters).await;
            let prepare = |voter: &ValidatorIndex| {
                let request = Request::Prepare {
                    intent: Box::new(intent.clone()),
                    fragment: Some(app.get_fragment(draft, *voter)),
                };
                app.client.transport.call(*voter, &request)
            };
            join_all(voters.iter().map(prepare)).await;
        }
        Message::ConfirmedIntent => app.confirm_replacement(round_number, draft, voters).await,
        Message::RoundAndMark => {
            app.collect_promises(round_number, voters).await;
            app.send_mark(app.sign_mark(round_number, 0, 0), voters)
                .await;
        }
    }
}

/// Stores the blob of `message` on `holders`, and returns its draft.
async fn prepare_draft(
    app: &ScriptedApp,
    message: Message,
    is_valid: bool,
    holders: &[u16],
) -> Draft {
    let (draft, all) = (app.create_draft(None, is_valid), to_indexes(&ALL));
    // A validator keeps the fragment of an outdated proposal, and casts no vote.
    app.propose_body(
        &app.sign_blob(&draft, Timestamp(1)),
        &draft,
        &to_indexes(holders),
    )
    .await;
    let successor = app.create_draft(Some(&draft.header), true);
    let certified = match message {
        Message::Head => vec![&draft],
        Message::EarlierState => vec![&draft, &successor],
        _ => Vec::new(),
    };
    for own in certified {
        let body = app.sign_header(own, app.world.read_true_time());
        let certificate = app.propose_body(&body, own, &all).await.unwrap();
        app.submit_certificate(&certificate, &all).await;
    }
    if let Message::PendingHeader = message {
        app.propose_chain(&[app.create_draft(None, true)], &to_indexes(&[0, 3]))
            .await;
    }
    draft
}

/// One app for each combination of an encoding and of voters repeats `message` until the test ends.
async fn assert_ready_beside_repetitions(message: Message) {
    let parameters = Parameters {
        retention: Some(Duration::from_secs(14 * 86_400)),
        ..Parameters::default()
    };
    let world = start_network_with_parameters(4, &[], parameters).await;
    for is_valid in [true, false] {
        for (voters, holders) in VOTERS_AND_HOLDERS {
            let (app, voters) = (create_app(&world), to_indexes(voters));
            let draft = prepare_draft(&app, message, is_valid, holders).await;
            app.process.clone().spawn(async move {
                loop {
                    send_message(&app, message, &draft, &voters).await;
                    sleep(Duration::from_secs(1)).await;
                }
            });
        }
    }
    sleep(Duration::from_secs(2)).await;
    restart_target(&world);
    sleep(Duration::from_secs(1)).await;
    let is_in_time = world.wait_until(READY_TIMEOUT, || is_ready(&world)).await;
    assert!(is_in_time, "{:?}", get_status(&world));
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_blob_does_not_delay_ready() {
    assert_ready_beside_repetitions(Message::Blob).await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_pending_header_does_not_delay_ready() {
    assert_ready_beside_repetitions(Message::PendingHeader).await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_head_does_not_delay_ready() {
    assert_ready_beside_repetitions(Message::Head).await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_earlier_state_does_not_delay_ready() {
    assert_ready_beside_repetitions(Message::EarlierState).await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_prepared_intent_does_not_delay_ready() {
    assert_ready_beside_repetitions(Message::PreparedIntent).await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_confirmed_intent_does_not_delay_ready() {
    assert_ready_beside_repetitions(Message::ConfirmedIntent).await;
}

#[tokio::test(start_paused = true)]
async fn repeated_rounds_and_marks_do_not_delay_ready() {
    assert_ready_beside_repetitions(Message::RoundAndMark).await;
}
