//! Requests: canonical decoding, then the checks and store lookups that a validator makes for them.

use crate::disk_fixture::{open_store, reset_disk};
use crate::fixture::{CHANNEL_BINDING, FIXTURE, START, VALIDATOR, decode_canonical};
use certda_core::*;
use certda_store::Store;
use std::num::NonZeroU64;
use std::sync::LazyLock;

static STORE: LazyLock<Store> = LazyLock::new(|| open_store(&reset_disk()).unwrap().store);

pub fn check_input(input: &[u8]) {
    let network = &FIXTURE.network;
    match decode_canonical(input) {
        Some(Request::Authenticate(authentication)) => {
            let _ = authentication.verify(network, &CHANNEL_BINDING);
            if let Principal::App(grant) = authentication.principal {
                assert_eq!(grant.verify(network).is_ok(), grant == FIXTURE.grant);
            }
        }
        Some(Request::Propose(proposal) | Request::StoreBlob(proposal)) => {
            check_proposal(proposal.body.timestamp(), proposal)
        }
        Some(Request::Complete(completion)) => {
            check_proposal(completion.timestamp, completion.proposal)
        }
        Some(Request::SubmitDelegation { delegation, .. }) => {
            let is_valid = delegation
                .verify(FIXTURE.grant.app_id, network.id())
                .is_ok();
            assert_eq!(is_valid, *delegation == create_delegation());
        }
        Some(Request::PromiseRound(round)) => {
            let round = Some(round);
            FIXTURE.check_intents(&Intents {
                round,
                ..Intents::EMPTY
            });
        }
        Some(Request::Prepare { intent, fragment }) => {
            (fragment.iter()).for_each(|fragment| FIXTURE.check_fragment(fragment));
            check_intent(*intent);
        }
        Some(Request::ConfirmIntent(intent)) => check_intent(*intent),
        Some(Request::AcceptMark { mark, head }) => {
            (head.iter()).for_each(|head| FIXTURE.check_certificate(head));
            let mut state = create_app_state();
            if let Ok(accepted) = state.handle_mark(*mark) {
                (accepted.record.iter()).for_each(|record| state.apply_record(record));
                FIXTURE.check_intents(&state.intents);
            }
        }
        Some(Request::SubmitCertificate { certificate, .. } | Request::RelayState(certificate)) => {
            FIXTURE.check_certificate(&certificate)
        }
        Some(Request::GetSummaries { parent }) => {
            STORE.read_summaries(parent).unwrap();
        }
        Some(Request::GetStates {
            app_id,
            from,
            count,
        }) => {
            assert!(STORE.read_states(app_id, from, count).unwrap().len() <= count.into());
        }
        Some(Request::ListCertificateKeys { after, until }) => {
            let keys = STORE
                .list_certificate_keys(&after, until, MAX_LIST_LENGTH)
                .unwrap();
            assert!(keys.iter().all(|key| after < *key && key.timestamp < until));
        }
        Some(Request::StoreFragments { fragments }) => {
            (fragments.0.iter()).for_each(|fragment| FIXTURE.check_fragment(fragment));
        }
        Some(Request::ProposeInvalidEncoding { header, .. }) => {
            network.codec().compute_fragment_length(header.size);
            let blob_id = network.codec().compute_blob_id(&header);
            STORE.get_blob_status(blob_id).unwrap();
        }
        _ => {}
    }
}

fn create_delegation() -> Delegation {
    let writer_key = Ed25519SecretKey::from_seed([9; 32]).public_key();
    Delegation::sign(
        &FIXTURE.app_key,
        FIXTURE.network.id(),
        NonZeroU64::MIN,
        writer_key,
    )
}

/// A head and one vote above it.
fn create_app_state() -> AppState {
    let mut state = AppState::default();
    state.apply_record(&Record::Certificate(FIXTURE.blocks[0].certificate.clone()));
    state.apply_record(&Record::Lock(FIXTURE.blocks[1].create_lock(LockKind::Own)));
    state
}

/// A validator stores an intent without checking its signature.
fn check_intent(intent: Intent) {
    let mut state = create_app_state();
    if let Ok(accepted) = state.handle_intent(&intent) {
        (accepted.record.iter()).for_each(|record| state.apply_record(record));
    }
    let accepted = vec![intent];
    FIXTURE.check_intents(&Intents {
        accepted,
        ..Intents::EMPTY
    });
}

fn check_proposal(timestamp: Timestamp, Proposal { body, fragment, .. }: Proposal) {
    (fragment.iter()).for_each(|fragment| FIXTURE.check_fragment(fragment));
    let proposal = match body {
        ProposalBody::Blob(proposal) => return FIXTURE.check_blob_proposal(&proposal),
        ProposalBody::State(proposal) => proposal,
    };
    FIXTURE.check_state_proposal(&proposal);
    // An app can sign any header, so the voting rule also sees those that do not verify here.
    let (mut state, proposal) = (create_app_state(), Verified::new_unchecked(proposal));
    let result = state.handle_proposal(
        &proposal,
        timestamp,
        START,
        FIXTURE.network.parameters(),
        START,
    );
    if let Ok(accepted) = result {
        (accepted.record.iter()).for_each(|record| state.apply_record(record));
        assert!(state.may_have_voted(proposal.header()));
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let block = &FIXTURE.blocks[1];
    let (app_id, blob_id) = (FIXTURE.grant.app_id, block.blob.blob_id());
    let fragment = block.blob.get_fragment(VALIDATOR);
    let blob_ids = || List(vec![blob_id; 2]);
    let after = CertificateKey::from_certificate(&block.certificate);
    let (keys, timestamp) = (List(vec![after]), START);
    let authenticate = |principal| {
        let key = FIXTURE.app_key.clone();
        let credential = Credential { principal, key };
        Request::Authenticate(credential.authenticate(FIXTURE.network.id(), &CHANNEL_BINDING))
    };
    let create_proposal = |body| {
        let fragment = Some(fragment.clone());
        Proposal {
            body,
            fragment,
            hash_hint: None,
        }
    };
    let (grant, delegation) = (FIXTURE.grant.clone(), Box::new(create_delegation()));
    // The app's key has signed this, so the delegation makes it invalid.
    let mut delegated_header = FIXTURE.blocks[2].signed_header;
    delegated_header.signature.delegation = Some(*delegation);
    let requests = [
        authenticate(Principal::Writer(grant.clone(), delegation.clone())),
        Request::Propose(create_proposal(ProposalBody::State(
            delegated_header.into(),
        ))),
        Request::SubmitDelegation {
            grant: Box::new(grant),
            delegation,
        },
        authenticate(Principal::App(FIXTURE.grant.clone())),
        authenticate(Principal::Validator(VALIDATOR)),
        Request::Propose(create_proposal(ProposalBody::Blob(
            FIXTURE.blob_proposal.clone(),
        ))),
        Request::Propose(create_proposal(ProposalBody::State(
            FIXTURE.blocks[2].signed_header.into(),
        ))),
        Request::Propose(create_proposal(ProposalBody::State(
            FIXTURE.replacement.clone(),
        ))),
        Request::Complete(Box::new(Completion {
            grant: FIXTURE.grant.clone(),
            proposal: create_proposal(ProposalBody::Blob(FIXTURE.replacement.clone().into())),
            timestamp,
            receipts: None,
        })),
        Request::PromiseRound(FIXTURE.intents.round.unwrap()),
        Request::ConfirmIntent(Box::new(FIXTURE.intents.accepted[0].clone())),
        Request::Prepare {
            intent: Box::new(FIXTURE.intents.accepted[1].clone()),
            fragment: Some(FIXTURE.blocks[2].blob.get_fragment(VALIDATOR)),
        },
        Request::AcceptMark {
            mark: Box::new(FIXTURE.intents.mark.unwrap()),
            head: Some(FIXTURE.blocks[0].certificate.clone()),
        },
        Request::from_certificate(block.certificate.clone()),
        Request::GetFragments {
            blob_ids: blob_ids(),
        },
        Request::GetStates {
            app_id,
            from: 1,
            count: 2,
        },
        Request::ListApps {
            after: Some(app_id),
        },
        Request::GetStatus,
        Request::GetSummaries {
            parent: Bucket::ROOT,
        },
        Request::ListCertificateKeys {
            after,
            until: START,
        },
        Request::GetCertificates { keys },
        Request::CatchUp { after: None },
        Request::GetAmendments {
            after_epoch: certda_core::Epoch::FIRST,
        },
        Request::GetAmendmentLock,
        Request::Withdraw,
        Request::SignReservation {
            attempt: certda_core::Timestamp(u64::MAX),
            previous: None,
        },
        Request::ExchangeReservation(None),
        Request::ListAppSummaries { after: None },
        Request::CatchUpApps {
            app_ids: List(vec![AppId::ZERO]),
        },
        Request::GetUnresolvedAge {
            includes_windows: true,
            max_age_ms: Some(1),
        },
        Request::GetPromises {
            blob_ids: blob_ids(),
        },
        Request::GetNeeds {
            blob_ids: blob_ids(),
        },
        Request::ConfirmState {
            app_id: AppId::ZERO,
            sequence: u64::MAX,
            header_hash: SubjectHash::ZERO,
        },
        Request::GetProbeData {
            byte_count: u32::MAX,
        },
        Request::RepairBlobs {
            blob_ids: blob_ids(),
        },
        Request::StoreFragments {
            fragments: List(vec![fragment.clone(); 2]),
        },
        Request::ProposeInvalidEncoding {
            header: fragment.header,
            proof_blob_id: BlobId::ZERO,
            timestamp,
        },
        Request::GetProofFragments {
            proof_blob_id: BlobId::ZERO,
            offset: 1,
        },
        Request::ReportInvalidEncoding {
            blob_id: BlobId::ZERO,
        },
    ];
    requests.iter().map(encode).collect()
}
