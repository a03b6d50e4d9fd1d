//! An honest app replaces its writer key, and a thief keeps using each replaced one (S22).
//!
//! Until every honest validator has the delegation, a thief may extend or block the chain. So until
//! then only the app's own earlier writers use the key, and the thief starts afterwards.

use super::honest_app::HonestApp;
use super::probe::list_app_states;
use super::process::Process;
use super::scripted_app::{Draft, ScriptedApp};
use super::world::World;
use certda_core::{
    AppGrant, AppSigner, AppState, Completion, Credential, Delegation, Ed25519SecretKey, Intent,
    IntentKind, Mark, Principal, Proposal, ProposalBody, Request, Response, StateRoot,
    ValidatorIndex, WriterKey,
};
use certda_net::SharedTransport;
use futures::future::{join, join_all};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// A validator completes no younger proposal.
const OVERDUE_AGE: Duration = Duration::from_secs(3);

/// The key of the delegation with `serial_number`.
pub(super) fn create_writer_key(
    world: &World,
    app_key: &Ed25519SecretKey,
    serial_number: u64,
) -> WriterKey {
    let secret_key = Ed25519SecretKey::from_seed(world.random.draw_bytes());
    let serial_number = NonZeroU64::new(serial_number).expect("serial_number is at least 1");
    let (network_id, writer_key) = (world.network.id(), secret_key.public_key());
    let delegation = Delegation::sign(app_key, network_id, serial_number, writer_key);
    WriterKey::new(app_key.app_id(), secret_key, delegation).expect("the keys match")
}

/// Returns whether all of `targets` have stored the delegation of `key`.
pub(super) async fn publish_delegation(
    world: &Arc<World>,
    grant: &AppGrant,
    key: &WriterKey,
    targets: &[ValidatorIndex],
) -> bool {
    let request = Request::SubmitDelegation {
        grant: Box::new(grant.clone()),
        delegation: Box::new(*key.get_delegation().expect("the key is a writer key")),
    };
    let process = Process::start(world, world.add_host());
    let transport = world.create_client(&process, None).transport;
    let responses = call_validators(&transport, targets, |_| request.clone()).await;
    process.kill();
    responses.len() == targets.len()
}

/// The responses that are not refusals.
async fn call_validators(
    transport: &SharedTransport,
    targets: &[ValidatorIndex],
    create_request: impl Fn(ValidatorIndex) -> Request,
) -> Vec<(ValidatorIndex, Response)> {
    let call = async |target: &ValidatorIndex| {
        let response = transport.call(*target, &create_request(*target));
        let response = timeout(RESPONSE_TIMEOUT, response).await;
        Some((*target, response.ok()?.ok()?))
    };
    let responses = join_all(targets.iter().map(call)).await;
    responses.into_iter().flatten().collect()
}

/// Replaces the app's key again and again until the faults end, beside its thief.
pub(super) async fn change_keys_during_faults(app: &HonestApp) {
    let (world, random) = (&app.world, &app.world.random);
    if !world.scenario.has_delegations {
        return;
    }
    let change_keys = async {
        for serial_number in 1.. {
            sleep(random.draw_duration(0..=10_000)).await;
            if !world.is_injecting_faults() {
                break;
            }
            let key = create_writer_key(world, &app.key, serial_number);
            app.signing_keys.lock().push(key.clone());
            world.count_event("app/delegation");
            // Without a target, the next writer's connections put it in force.
            let thresholds = world.scenario.thresholds;
            let mut targets = random.shuffle_items(thresholds.validator_indexes());
            targets.truncate(random.draw_count(0..=thresholds.validator_count()));
            publish_delegation(world, &app.grant, &key, &targets).await;
        }
    };
    let use_stolen_keys = async {
        while world.is_injecting_faults() && !world.scenario.is_over_budget {
            sleep(random.draw_duration(0..=3000)).await;
            use_replaced_key(app).await;
        }
    };
    join(change_keys, use_stolen_keys).await;
}

/// The latest delegation must reach every honest validator without the app, and then stop the thief.
pub(super) async fn check_delegation(app: &HonestApp) {
    if !app.has_delegated() {
        return;
    }
    let (world, expected) = (&app.world, app.get_signing_key().get_key_rank());
    for _ in 0..60 {
        let states = list_app_states(world, app.key.app_id()).await;
        if states.iter().all(|state| state.get_key_rank() == expected) {
            return use_replaced_key(app).await;
        }
        sleep(Duration::from_secs(1)).await;
    }
    let detail = format!("an honest validator lacks {expected:?}");
    world.report_violation("delegation_not_spread", detail);
}

/// Sends every kind of request with a key that all honest validators know to be replaced, if there is one.
async fn use_replaced_key(app: &HonestApp) {
    let (world, honest) = (&app.world, app.world.scenario.list_honest());
    let states = list_app_states(world, app.key.app_id()).await;
    let is_replaced = |key: &WriterKey| {
        states.len() == honest.len()
            && (states.iter()).all(|state| state.get_key_rank() > key.get_key_rank())
    };
    let keys = app.signing_keys.lock().clone();
    let Some(key) = keys.into_iter().rfind(is_replaced) else {
        return;
    };
    let thief = ScriptedApp::with_signer(
        world,
        world.add_host(),
        (app.key.clone(), app.grant.clone()),
        key,
    );
    let state = &states[world.random.draw_count(0..=states.len() - 1)];
    // No validator has promised this blob, as it may have an empty one of the app.
    let state_root = StateRoot(world.random.draw_bytes());
    let draft = thief.encode_draft(
        state.head_header(),
        state_root,
        state_root.0.to_vec().into(),
        true,
    );
    world.proposals.lock().add_stolen_header(draft.header);
    world.count_event("thief/attack");
    let mut accepted = (send_own_requests(&thief, state, &draft, &honest)
        .await
        .into_iter())
    .chain(send_completions(&thief, &draft, &honest).await);
    if let Some((validator, response)) = accepted.next() {
        let detail = format!(
            "validator {validator} gave {response:?} for {:?}",
            draft.header
        );
        world.report_violation("replaced_key_accepted", detail);
    }
    thief.process.kill();
}

fn create_proposal(
    thief: &ScriptedApp,
    body: &ProposalBody,
    draft: &Draft,
    target: ValidatorIndex,
) -> Proposal {
    Proposal {
        body: body.clone(),
        fragment: Some(thief.get_fragment(draft, target)),
        hash_hint: None,
    }
}

/// Returns the responses that are not refusals. `state` is that of a validator.
async fn send_own_requests(
    thief: &ScriptedApp,
    state: &AppState,
    draft: &Draft,
    targets: &[ValidatorIndex],
) -> Vec<(ValidatorIndex, Response)> {
    let (network_id, now) = (thief.world.network.id(), thief.world.read_true_time());
    let (round, transport) = (thief.sign_round(u64::MAX), &thief.client.transport);
    let kind = IntentKind::Confirmed {
        timestamp: now,
        is_replacement: true,
    };
    let intent = Intent::sign(&thief.signer, network_id, round, draft.header, kind);
    let mark = Mark::sign(
        &thief.signer,
        network_id,
        round,
        state.next_sequence(),
        u64::MAX,
    );
    let requests = [
        Request::PromiseRound(round),
        Request::ConfirmIntent(Box::new(intent)),
        Request::AcceptMark {
            mark: Box::new(mark),
            head: None,
        },
    ];
    let send =
        async |request: &Request| call_validators(transport, targets, |_| request.clone()).await;
    let propose = async |body: ProposalBody| {
        let create_request =
            |target| Request::Propose(create_proposal(thief, &body, draft, target));
        call_validators(transport, targets, create_request).await
    };
    let bodies = [thief.sign_blob(draft, now), thief.sign_header(draft, now)];
    let (first, second) = join(
        join_all(requests.iter().map(send)),
        join_all(bodies.map(propose)),
    )
    .await;
    first.into_iter().chain(second).flatten().collect()
}

/// A Byzantine validator completes what the thief has signed. Returns the votes and the receipts.
async fn send_completions(
    thief: &ScriptedApp,
    draft: &Draft,
    targets: &[ValidatorIndex],
) -> Vec<(ValidatorIndex, Response)> {
    let world = &thief.world;
    let Some(accomplice) = world.scenario.byzantine.keys().next().copied() else {
        return Vec::new();
    };
    let process = Process::start(world, accomplice.to_usize());
    let transport = world.create_client(&process, None).transport;
    transport.add_credential(Credential {
        principal: Principal::Validator(accomplice),
        key: (world.validator_keys[accomplice.to_usize()].identity_key).clone(),
    });
    let timestamp = world.read_true_time();
    let complete = async |body: ProposalBody| {
        let create_request = |target| {
            Request::Complete(Box::new(Completion {
                grant: thief.grant.clone(),
                proposal: create_proposal(thief, &body, draft, target),
                timestamp,
                receipts: None,
            }))
        };
        call_validators(&transport, targets, create_request).await
    };
    let signed_at = timestamp - OVERDUE_AGE;
    let bodies = [
        thief.sign_blob(draft, signed_at),
        thief.sign_header(draft, signed_at),
    ];
    let responses = join_all(bodies.map(complete)).await.into_iter().flatten();
    process.kill();
    world.count_event("thief/completion");
    // `Done` means that another header has the sequence.
    (responses.filter(|(_, response)| *response != Response::Done)).collect()
}
