//! Requests: canonical decoding, then the checks and store lookups that a validator makes for them.

use crate::disk_fixture::{open_store, reset_disk};
use crate::fixture::{CHANNEL_BINDING, FIXTURE, START, VALIDATOR, decode_canonical};
use certda_core::*;
use certda_store::Store;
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
        Some(Request::Propose(proposal)) => check_proposal(proposal),
        Some(Request::SubmitCertificate { certificate, .. }) => {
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
        Some(Request::ListUncertified { after_position }) => {
            let blobs = STORE
                .list_uncertified(after_position, MAX_LIST_LENGTH)
                .unwrap();
            assert!(blobs.iter().all(|blob| blob.position > after_position));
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

fn check_proposal(Proposal { body, fragment }: Proposal) {
    let parameters = FIXTURE.network.parameters();
    (fragment.iter()).for_each(|fragment| FIXTURE.check_fragment(fragment));
    let _ = check_vote_window(parameters, body.timestamp(), START);
    let ProposalBody::State {
        signed_header,
        predecessor,
    } = body
    else {
        return;
    };
    FIXTURE.check_signed_header(signed_header);
    let mut state = AppState::default();
    if let Some(certificate) = predecessor {
        FIXTURE.check_certificate(&certificate);
        state.apply_record(&Record::Certificate(certificate));
    }
    // An app can sign any header, so the voting rule also sees those that do not verify here.
    let _ = state.handle_proposal(&Verified::new_unchecked(signed_header), parameters, START);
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
    let propose = |body| {
        let fragment = Some(fragment.clone());
        Request::Propose(Proposal { body, fragment })
    };
    let requests = [
        authenticate(Principal::App(FIXTURE.grant.clone())),
        authenticate(Principal::Validator(VALIDATOR)),
        propose(ProposalBody::Blob {
            app_id,
            blob_id,
            timestamp,
        }),
        propose(ProposalBody::State {
            signed_header: block.signed_header,
            predecessor: Some(FIXTURE.blocks[0].certificate.clone()),
        }),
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
        Request::ListUncertified { after_position: 1 },
        Request::GetPromises {
            blob_ids: blob_ids(),
        },
        Request::GetNeeds {
            blob_ids: blob_ids(),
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
    ];
    requests.iter().map(encode).collect()
}
