//! At least one value of each variant of each enum on the wire. Every `Option` is `Some` in one.

use crate::values::*;
use certda_core::*;
use certda_net::RequestClass;

const FEED_CURSOR: FeedCursor = FeedCursor {
    feed_id: 1,
    position: 3,
    listing_end: 2,
};

const RECOVERY_NOTICE: RecoveryNotice = RecoveryNotice {
    identity_key: Ed25519PublicKey([0xe8; 32]),
    number: 9,
    signature: Ed25519Signature([0xe9; 64]),
};

pub fn list_requests() -> Vec<Request> {
    let blob_ids = || List(vec![BLOB_ID, PROOF_BLOB_ID]);
    let [blob_body, state_body] = list_proposal_bodies();
    vec![
        Request::Authenticate(Authentication {
            principal: Principal::Validator(ValidatorIndex(5)),
            signature: Ed25519Signature([0xe3; 64]),
        }),
        Request::Propose(Proposal {
            body: blob_body.clone(),
            fragment: Some(create_fragment()),
            hash_hint: Some(HashHint([0xf3; 48])),
        }),
        Request::SubmitCertificate {
            certificate: create_certificate(),
            signature_hint: Some(SignatureHint([0xf2; 48])),
        },
        Request::GetFragments {
            blob_ids: blob_ids(),
        },
        Request::GetStates {
            app_id: APP_ID,
            from: 258,
            count: 3,
        },
        Request::ListApps {
            after: Some(APP_ID),
        },
        Request::ListApps { after: None },
        Request::GetStatus,
        Request::GetSummaries { parent: BUCKET },
        Request::ListCertificateKeys {
            after: CERTIFICATE_KEY,
            until: LATER_TIMESTAMP,
        },
        Request::GetCertificates {
            keys: List(vec![CERTIFICATE_KEY]),
        },
        Request::CatchUp {
            after: Some(APP_ID),
        },
        Request::GetUnresolvedAge {
            includes_windows: false,
            max_age_ms: None,
        },
        Request::GetUnresolvedAge {
            includes_windows: true,
            max_age_ms: Some(40_000),
        },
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
            fragments: List(vec![create_fragment()]),
        },
        Request::ProposeInvalidEncoding {
            header: BLOB_HEADER,
            proof_blob_id: PROOF_BLOB_ID,
            timestamp: TIMESTAMP,
        },
        Request::GetProofFragments {
            proof_blob_id: PROOF_BLOB_ID,
            offset: 2,
        },
        Request::Complete(Box::new(Completion {
            grant: create_grant(),
            proposal: Proposal {
                body: state_body.clone(),
                fragment: None,
                hash_hint: None,
            },
            timestamp: LATER_TIMESTAMP,
            receipts: Some(Receipts {
                subject: Receipt {
                    blob_id: BLOB_ID,
                    signed_at: TIMESTAMP,
                },
                timestamp: LATER_TIMESTAMP,
                epoch: Epoch::FIRST,
                signers: SignerBitmap(vec![0xfb, 0x01]),
                signature: BlsSignature([0xf5; 48]),
            }),
        })),
        Request::GetUsage {
            app_ids: List(vec![APP_ID]),
        },
        Request::RenewProof {
            completion: Box::new(Completion {
                grant: create_grant(),
                proposal: Proposal {
                    body: state_body,
                    fragment: None,
                    hash_hint: None,
                },
                timestamp: LATER_TIMESTAMP,
                receipts: None,
            }),
            proof_blob_id: PROOF_BLOB_ID,
        },
        Request::GetAttestedHeaders {
            app_id: APP_ID,
            sequence: 258,
        },
        Request::GetUnsignedVote {
            app_id: APP_ID,
            blob_id: BLOB_ID,
        },
        Request::SubmitGrant(create_grant()),
        Request::ListUncertifiedBlobs { start: BLOB_ID },
        Request::GetBlobProposal {
            app_id: APP_ID,
            blob_id: BLOB_ID,
        },
        Request::GetAdmission { blob_id: BLOB_ID },
        Request::PromiseRound(ROUND),
        Request::Prepare {
            intent: Box::new(create_intent(PREPARED)),
            fragment: Some(create_fragment()),
        },
        Request::ConfirmIntent(Box::new(create_intent(CONFIRMED))),
        Request::AcceptMark {
            mark: Box::new(MARK),
            head: Some(create_certificate()),
        },
        Request::ProveAncestors {
            headers: List(vec![create_signed_header(0x51).header]),
        },
        Request::StoreBlob(Proposal {
            body: blob_body,
            fragment: Some(create_fragment()),
            hash_hint: None,
        }),
        Request::GetIntents { app_id: APP_ID },
        Request::ReportInvalidEncoding { blob_id: BLOB_ID },
        Request::RelayState(create_certificate()),
        Request::ListAppSummaries {
            after: Some(APP_ID),
        },
        Request::CatchUpApps {
            app_ids: List(vec![APP_ID]),
        },
        Request::GetAmendments {
            after_epoch: Epoch(0x0102),
        },
        Request::GetClaim {
            grant: Box::new(create_grant()),
            delegation: Some(Box::new(DELEGATION)),
            subject: Box::new(Subject::Blob {
                app_id: APP_ID,
                blob_id: BLOB_ID,
            }),
        },
        Request::SubmitDelegation {
            grant: Box::new(create_grant()),
            delegation: Box::new(DELEGATION),
        },
        Request::Approve {
            draft: Box::new(Draft {
                amendment: create_amendment().amendment,
                attempt: TIMESTAMP,
            }),
            expects_rotation: true,
        },
        Request::Withdraw,
        Request::GetApproval(create_prepared_amendment().draft_id()),
        Request::GetAmendmentLock,
        Request::Commit {
            prepared: Box::new(create_prepared_amendment()),
            timestamp: LATER_TIMESTAMP,
        },
        Request::Ping,
        Request::SubmitAmendment(Box::new(create_amendment())),
        Request::ConfirmCertificates {
            claims: List(list_certificate_claims().into()),
        },
        Request::WatchHeads(HeadQuery {
            app_ids: List(vec![APP_ID]),
            cursor: Some(FEED_CURSOR),
            since: Timestamp(4),
        }),
        Request::ConfirmNextKey(Ed25519PublicKey([0xe7; 32])),
        Request::GetProbeData { byte_count: 3 },
        Request::SignReservation {
            attempt: LATER_TIMESTAMP,
            previous: Some(create_reservation()),
        },
        Request::ExchangeReservation(Some(create_reservation())),
        Request::StoreRecoveryNotice(RECOVERY_NOTICE),
        Request::ConfirmState {
            app_id: APP_ID,
            sequence: 3,
            header_hash: SubjectHash([0xc5; 32]),
        },
    ]
}

pub fn list_responses() -> Vec<Response> {
    vec![
        Response::Done,
        Response::Refused(Refusal::MissingPredecessor { next_sequence: 258 }),
        Response::Vote(Vote([0xf3; 96])),
        Response::Fragments(List(list_fragment_answers().into())),
        Response::States(Box::new(StatesAnswer {
            certificates: List(vec![create_certificate()]),
            last_expired: Some(create_certificate()),
            app_state: AppState::default(),
            is_app_state_current: true,
            is_history_complete: false,
        })),
        Response::Apps(AppsPage {
            boot_id: BOOT_ID,
            apps: List(vec![(APP_ID, create_app_state())]),
            has_more: true,
            is_current: false,
        }),
        Response::Status(Box::new(create_status())),
        Response::Summaries(List(vec![BucketSummary {
            bucket: BUCKET,
            certificate_count: 260,
            hash: BucketHash([0xd3; 16]),
        }])),
        Response::CertificateKeys(List(vec![CERTIFICATE_KEY])),
        Response::Certificates(List(vec![create_certificate()])),
        Response::UnresolvedAge {
            age_ms: 259,
            undecided_prefixes: vec![0x0102_0304_0506_0708],
        },
        Response::Promises(List(vec![Some(TIMESTAMP), None])),
        Response::Needs(List(vec![true, false])),
        Response::Repaired { attempted_count: 2 },
        Response::Usage(List(vec![AppUsage {
            blob_count: 3,
            blob_bytes: 4,
        }])),
        Response::Receipt(Vote([0xf6; 96])),
        Response::AttestedHeaders(List(vec![AttestedHeader {
            proposal: create_app_state().locks[0].proposal.clone(),
            attestations: vec![Attestation {
                voter: ValidatorIndex(259),
                timestamp: LATER_TIMESTAMP,
                epoch: Epoch::FIRST,
                signature: Ed25519Signature([0xf6; 64]),
            }],
        }])),
        Response::UncertifiedBlobs(certda_core::UncertifiedPage {
            promises: List(vec![(BLOB_ID, TIMESTAMP)]),
            next_start: Some(BLOB_ID),
        }),
        Response::BlobProposal(Box::new(BlobProposal {
            app_id: APP_ID,
            blob_id: BLOB_ID,
            timestamp: TIMESTAMP,
            authorization: Authorization::Blob(Ed25519Signature([0xe4; 64]).into()),
        })),
        Response::RoundPromise(Box::new(RoundPromise {
            head: Some(create_certificate()),
            intents: create_intents(),
            locks: create_app_state().locks,
            grant: Some(create_grant()),
            mark_age_ms: Some(1500),
        })),
        Response::AppsWithIntents {
            recovery_notices: List(vec![RECOVERY_NOTICE]),
            page: AppsPage {
                boot_id: BOOT_ID,
                apps: List(vec![(APP_ID, AppState::EMPTY)]),
                has_more: false,
                is_current: true,
            },
            intents: List(vec![create_intents()]),
            upgraded_at: TIMESTAMP,
            lock_attempt: Some(LATER_TIMESTAMP),
            reservation: Some(Box::new(create_reservation())),
            suspended_app_ids: List(vec![APP_ID]),
        },
        Response::AppSummaries(AppSummariesPage {
            boot_id: BOOT_ID,
            apps: List(vec![(
                APP_ID,
                AppSummary::from_state(&AppState {
                    intents: create_intents(),
                    ..create_app_state()
                }),
            )]),
            has_more: false,
            grant_digest: [0xd9; 32],
        }),
        Response::Amendments(List(vec![create_amendment()])),
        Response::AmendmentLock {
            boot_id: BOOT_ID,
            lock: Some(Box::new(create_prepared_amendment())),
        },
        Response::Confirmations(List(vec![
            Some(CertificateCopy {
                timestamp: Timestamp(4),
                epoch: Epoch(5),
            }),
            None,
        ])),
        Response::HeadChanges(Box::new(HeadChanges {
            heads: List(Vec::from_iter(create_app_state().head)),
            cursor: FEED_CURSOR,
            has_more: false,
            resolved_until: Timestamp(4),
            unresolved_apps: List(vec![UnresolvedApp {
                app_id: AppId([7; 32]),
                resolved_until: Timestamp(2),
                latest_timestamp: Timestamp(3),
            }]),
        })),
        Response::ProbeData(vec![0; 3].into()),
        Response::Reservation {
            boot_id: BOOT_ID,
            reservation: Some(create_reservation()),
        },
        Response::StateSignature(Ed25519Signature([0xc6; 64])),
    ]
}

pub fn list_certificate_claims() -> [CertificateClaim; 3] {
    let (header, timestamp) = (create_signed_header(1).header, LATER_TIMESTAMP);
    [
        CertificateClaim::Stored(CERTIFICATE_KEY),
        CertificateClaim::Head { header, timestamp },
        CertificateClaim::Expired { header, timestamp },
    ]
}

pub fn list_refusals() -> Vec<Refusal> {
    let cause = || "cause".to_owned();
    vec![
        Refusal::MalformedRequest { cause: cause() },
        Refusal::FrameTooLarge {
            size: 513,
            max_size: 512,
        },
        Refusal::InvalidGrant { app_id: APP_ID },
        Refusal::InvalidAuthentication,
        Refusal::UnknownApp { app_id: APP_ID },
        Refusal::NotAValidator,
        Refusal::InvalidAppSignature { app_id: APP_ID },
        Refusal::BlobTooLarge {
            size: 1025,
            max_size: 1024,
        },
        Refusal::InvalidFragment { cause: cause() },
        Refusal::InvalidCertificate { cause: cause() },
        Refusal::MissingFragment { blob_id: BLOB_ID },
        Refusal::MissingPredecessor { next_sequence: 258 },
        Refusal::WrongPredecessor,
        Refusal::SequenceCertified {
            head: Box::new(create_certificate()),
        },
        Refusal::Locked {
            lock: Box::new(create_replacement()),
        },
        Refusal::OutsideVoteWindow {
            validator_time: TIMESTAMP,
        },
        Refusal::CatchingUp,
        Refusal::QuotaExceeded {
            retry_after_ms: 300,
        },
        Refusal::Overloaded,
        Refusal::DiskFull,
        Refusal::StorageFailed { cause: cause() },
        Refusal::ShuttingDown,
        Refusal::Fenced { fence: TIMESTAMP },
        Refusal::TooManyUnresolved { count: 128 },
        Refusal::StaleRound {
            promised: Box::new(ROUND),
        },
        Refusal::Replaced,
        Refusal::WrongEpoch {
            request_epoch: 259,
            validator_epoch: 258,
        },
        Refusal::Revoked,
        Refusal::KeyReplaced { serial_number: 260 },
        Refusal::Agreement {
            cause: cause(),
            is_temporary: true,
        },
    ]
}

pub fn list_principals() -> [Principal; 3] {
    [
        Principal::App(create_grant()),
        Principal::Validator(ValidatorIndex(5)),
        Principal::Writer(create_grant(), Box::new(DELEGATION)),
    ]
}

pub fn list_proposal_bodies() -> [ProposalBody; 2] {
    [
        ProposalBody::Blob(BlobProposal {
            app_id: APP_ID,
            blob_id: BLOB_ID,
            timestamp: TIMESTAMP,
            authorization: Authorization::Blob(Ed25519Signature([0xe4; 64]).into()),
        }),
        ProposalBody::State(create_signed_header(0x51).into()),
    ]
}

pub fn list_authorizations() -> [Authorization; 5] {
    [
        Authorization::Unsigned,
        Authorization::Blob(Ed25519Signature([0xe4; 64]).into()),
        Authorization::Blob(WriterSignature {
            value: Ed25519Signature([0xe4; 64]),
            delegation: Some(DELEGATION),
        }),
        Authorization::State(Box::new(create_replacement())),
        Authorization::Intent(Box::new(create_intent(CONFIRMED))),
    ]
}

pub fn list_proposal_kinds() -> [ProposalKind; 3] {
    [
        ProposalKind::Ordinary,
        ProposalKind::ReplacementV3(create_stored_denials()),
        ProposalKind::Replacement,
    ]
}

pub fn list_intent_kinds() -> [IntentKind; 5] {
    [
        IntentKind::OrdinaryV3,
        IntentKind::ReplacementV3(create_stored_denials()),
        PREPARED,
        CONFIRMED,
        CONFIRMED_UPLOAD,
    ]
}

pub fn list_request_classes() -> [RequestClass; 6] {
    use RequestClass::*;
    [Control, StartWrite, FinishWrite, Read, Peer, Padding]
}

pub fn list_subjects() -> [Subject; 3] {
    [
        BLOB_SUBJECT,
        Subject::State(create_signed_header(0x51).header),
        Subject::InvalidEncoding {
            app_id: APP_ID,
            blob_id: BLOB_ID,
            proof_blob_id: PROOF_BLOB_ID,
        },
    ]
}

pub fn list_fragment_answers() -> [FragmentAnswer; 4] {
    [
        FragmentAnswer::Found(create_fragment()),
        FragmentAnswer::InvalidEncoding(create_certificate()),
        FragmentAnswer::NotFound,
        FragmentAnswer::CatchingUp,
    ]
}

pub fn list_validator_states() -> [ValidatorState; 3] {
    [
        ValidatorState::CatchingUp,
        ValidatorState::Repairing,
        ValidatorState::Ready,
    ]
}
