//! What a view of an app lists, and the list of apps.

use crate::scripted_network::{ROUND_TRIP, ScriptedNetwork};
use crate::scripted_validator::{Behavior, FAULTS};
use assert_matches::assert_matches;
use certda_client::{AppView, ReadError};
use certda_core::*;
use tokio::time::{Instant, sleep};

fn list_pending_headers(view: &AppView) -> Vec<StateHeader> {
    view.pending.iter().map(|lock| *lock.header()).collect()
}

#[tokio::test(start_paused = true)]
async fn view_lists_the_descendants_of_the_head_without_waiting() {
    let network = ScriptedNetwork::new(10);
    let key = network.add_app();
    network.lock_chain(8..10, &key, 3);
    let headers = network.lock_chain(0..8, &key, 4);
    // Validators 8 and 9 keep the locks of the branch that this certificate ends.
    let head = network.certify_subject(Subject::State(headers[0]));
    network.update_validators(0..8, |validator| validator.store_certificate(&head));
    for fault in FAULTS {
        network.set_behavior(0..3, fault);
        let started_at = Instant::now();
        let view = network.create_reader().get_app(key.app_id()).await.unwrap();
        assert_eq!(started_at.elapsed(), ROUND_TRIP, "{fault:?}");
        assert_eq!(list_pending_headers(&view), headers[1..], "{fault:?}");
        assert_eq!(view.highest_locked_sequence, Some(3), "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn split_locks_are_ordered_by_holders_and_prove_an_equivocation() {
    let network = ScriptedNetwork::new(10);
    let key = network.add_app();
    let [rare, common] = [(); 2].map(|()| network.create_header(key.app_id(), BlobId::ZERO));
    network.lock_header(0..2, &key, rare);
    network.lock_header(2..10, &key, common);
    network.set_behavior(7..10, Behavior::Silent);
    let view = network.create_reader().get_app(key.app_id()).await.unwrap();
    assert_eq!(list_pending_headers(&view), [common, rare]);
    let proof = view.equivocation.unwrap().into_inner();
    assert!(
        proof
            .verify(network.network.id())
            .unwrap()
            .is_fork_attempt()
    );
}

#[tokio::test(start_paused = true)]
async fn replacement_and_its_descendants_are_no_equivocation() {
    let network = ScriptedNetwork::new(4);
    let key = network.add_app();
    let app_id = key.app_id();
    let replaced = network.lock_chain(0..1, &key, 2);
    sleep(ROUND_TRIP).await;
    let header = network.create_header(app_id, BlobId::ZERO);
    let timestamp = network.sign_header(&key, header).timestamp();
    let replacement = StateProposal::sign(&key, network.network.id(), header, timestamp, true);
    network.lock_proposal(1..4, replacement, LockKind::Own);
    let successor = network.create_successor(&header);
    network.lock_header(1..4, &key, successor);
    // A faulty validator reports the two descendants as a proof.
    let [first, second] =
        [replaced[1], successor].map(|header| network.sign_header(&key, header).signed_header);
    let proof = Record::Equivocation(EquivocationProof { first, second });
    network.update_validators(0..1, |validator| validator.apply_record(app_id, &proof));
    network.set_behavior(3..4, Behavior::Silent);
    let view = network.create_reader().get_app(app_id).await.unwrap();
    assert_eq!(
        list_pending_headers(&view),
        [header, replaced[0], successor, replaced[1]]
    );
    assert_eq!(view.equivocation, None);
}

#[tokio::test(start_paused = true)]
async fn view_keeps_five_headers_of_one_sequence() {
    let network = ScriptedNetwork::new(10);
    let key = network.add_app();
    let common = network.lock_chain(3..10, &key, 1);
    for _ in 0..20 {
        network.lock_chain(0..3, &key, 1);
    }
    let view = network.create_reader().get_app(key.app_id()).await.unwrap();
    assert_eq!(view.pending.len(), 5);
    assert_eq!(*view.pending[0].header(), common[0]);
}

#[tokio::test(start_paused = true)]
async fn list_of_apps_is_complete_when_pages_are_short_and_unequal() {
    let network = ScriptedNetwork::new(4);
    let mut app_ids: Vec<_> = (0..20).map(|_| network.add_app().app_id()).collect();
    app_ids.sort();
    for (validator, page_length) in network.get_validators(0..4).iter_mut().zip([1, 7, 5, 2]) {
        validator.apps_per_page = Some(page_length);
    }
    // Only the validator with the shortest correct pages knows this app.
    network.update_validators(0..3, |validator| drop(validator.apps.remove(&app_ids[3])));
    for fault in [Behavior::Forge, Behavior::Silent, Behavior::Unreachable] {
        network.set_behavior(0..1, fault);
        let apps = network.create_reader().list_apps().await.unwrap();
        assert!(
            apps.iter().map(|(app_id, _)| app_id).eq(&app_ids),
            "{fault:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn list_of_apps_needs_a_quorum_of_validators_that_have_caught_up() {
    let network = ScriptedNetwork::new(4);
    network.add_app();
    network.set_behavior(0..3, Behavior::CatchingUp);
    let apps = network.create_reader().list_apps().await;
    assert_matches!(apps, Err(ReadError::Unavailable { .. }));
}

/// `audit check-pending` waits for each header that has `k` signers.
#[tokio::test(start_paused = true)]
async fn a_claimed_head_adds_no_signer_to_the_pending_headers_below_it() {
    let network = ScriptedNetwork::new(4);
    let key = network.add_app();
    let headers = network.lock_chain(0..1, &key, 3);
    let head = network.certify_subject(Subject::State(headers[2]));
    network.update_validators(3..4, |liar| liar.store_certificate(&head));
    let reader = network.create_reader();
    let signer_counts = reader.count_pending_signers(key.app_id()).await.unwrap();
    assert_eq!(Vec::from_iter(signer_counts.into_values()), [1, 1, 1]);
}
