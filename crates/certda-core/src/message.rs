//! The requests that a validator serves, and its responses.

use crate::encoding::{deserialize_bytes, deserialize_list, serialize_bytes};
use crate::{
    AppGrant, AppId, AppState, AppSummariesPage, AppUsage, AttestedHeader, Authentication,
    BlobHeader, BlobId, BlobProposal, BootId, Bucket, BucketSummary, Certificate, CertificateClaim,
    CertificateCopy, CertificateKey, CertifiedAmendment, Codec, Completion, Delegation, Draft,
    DraftId, Ed25519PublicKey, Ed25519Signature, Epoch, Fragment, HeadChanges, HeadQuery, Intent,
    Intents, Mark, PreparedAmendment, Proposal, RecoveryNotice, Refusal, Reservation, RoundPromise,
    SignatureHint, StateHeader, Subject, SubjectHash, Timestamp, ValidatorStatus, Vote,
    WriterRound,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// The most items in any list of a request or response.
pub const MAX_LIST_LENGTH: usize = 1024;
/// The exception: the prefixes in [`Response::UnresolvedAge`].
pub const MAX_UNDECIDED_BLOB_COUNT: usize = 1 << 17;
/// A list of fragments ends with the item that takes it past this size.
pub const FRAGMENT_LIST_BYTES: usize = 1 << 20;
/// Bounds every message apart from its fragments.
pub const MAX_METADATA_BYTES: usize = 3 << 19;

/// The size limit of any response.
pub fn compute_max_response_bytes(codec: &Codec) -> usize {
    codec.compute_fragment_length(codec.max_stored_blob_bytes())
        + FRAGMENT_LIST_BYTES
        + MAX_METADATA_BYTES
}

/// A list whose length is checked against [`MAX_LIST_LENGTH`] before it is decoded.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct List<T>(pub Vec<T>);

impl<T: BorshDeserialize> BorshDeserialize for List<T> {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        deserialize_list::<MAX_LIST_LENGTH, _, _>(reader).map(Self)
    }
}

/// Each variant names its response. Any request may get [`Response::Refused`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// `Done`. Takes effect before the connection's next request.
    Authenticate(Authentication),
    /// `Vote`. Needs the app's authentication.
    Propose(Proposal),
    /// `Done` once it is verified and synced. Needs the authentication of its app or of a validator.
    /// Sent one-way, it waits for the next background batch.
    SubmitCertificate {
        certificate: Certificate,
        signature_hint: Option<SignatureHint>,
    },
    /// `Fragments`, for a non-empty prefix of `blob_ids`.
    GetFragments { blob_ids: List<BlobId> },
    /// `States`, with the stored certificates of sequences `from..from + count`.
    GetStates {
        app_id: AppId,
        from: u64,
        count: u16,
    },
    /// `Apps`, in ascending order after `after`.
    ListApps { after: Option<AppId> },
    /// `Status`.
    GetStatus,
    /// `Summaries` of the non-empty children of `parent`, in ascending order.
    GetSummaries { parent: Bucket },
    /// `CertificateKeys`, ascending, with `after < key` and `key.timestamp < until`. A list shorter
    /// than [`MAX_LIST_LENGTH`] is the last.
    ListCertificateKeys {
        after: CertificateKey,
        until: Timestamp,
    },
    /// `Certificates`: those of `keys` that are stored.
    GetCertificates { keys: List<CertificateKey> },
    /// `AppsWithIntents`, in the order of `ListApps`, but refused while the validator's own locks may be
    /// incomplete. This and the following requests need a validator's authentication.
    CatchUp { after: Option<AppId> },
    /// `UnresolvedAge`. With `max_age_ms`, it needs a validator's authentication, and covers intents too.
    GetUnresolvedAge {
        /// Counts from the earliest instant at which another validator can have signed what this one
        /// has not resolved, or may still sign.
        includes_windows: bool,
        /// What a recovering peer waits for. If the age is at most this, the undecided blobs are listed.
        max_age_ms: Option<u64>,
    },
    /// `Promises`: for each blob, the timestamp of the latest promise on a stored fragment. A client
    /// may name one blob, whose fragment is verified first.
    GetPromises { blob_ids: List<BlobId> },
    /// `Needs`: for each blob, whether the validator is waiting for its fragment.
    GetNeeds { blob_ids: List<BlobId> },
    /// `Repaired`, once the repairer has sent `StoreFragments` for a non-empty prefix of `blob_ids`.
    RepairBlobs { blob_ids: List<BlobId> },
    /// `Done` once the needed ones are synced.
    StoreFragments { fragments: List<Fragment> },
    /// `Vote` for `Subject::InvalidEncoding`, or `Certificates` with one that already exists. A
    /// validator that has not checked the proof first downloads it from the sender.
    ProposeInvalidEncoding {
        /// The header of the invalid blob.
        header: BlobHeader,
        proof_blob_id: BlobId,
        timestamp: Timestamp,
    },
    /// `Fragments` of the proof that the validator is proposing, a prefix of those from `offset` on.
    GetProofFragments { proof_blob_id: BlobId, offset: u16 },
    /// `Vote`, or `Done` if a stored certificate makes the completion needless.
    Complete(Box<Completion>),
    /// `Usage`, for each of `app_ids`. Needs no authentication. Refused unless the validator is `ready`.
    GetUsage { app_ids: List<AppId> },
    /// `Vote`, at the timestamp of a state's `completion`, for the certified proof that its blob is
    /// an invalid encoding. Needs a validator's authentication.
    RenewProof {
        completion: Box<Completion>,
        proof_blob_id: BlobId,
    },
    /// `AttestedHeaders` at `sequence`. Needs a validator's authentication, and is refused like `CatchUp`.
    GetAttestedHeaders { app_id: AppId, sequence: u64 },
    /// `Promises`, with the timestamp of the unresolved vote for the blob if no app signed that.
    /// Needs a validator's authentication.
    GetUnsignedVote { app_id: AppId, blob_id: BlobId },
    /// `Done` once the grant is in force and synced. Needs no authentication.
    SubmitGrant(AppGrant),
    /// `UncertifiedBlobs`, from the blob id `start` on. Needs a validator's authentication.
    ListUncertifiedBlobs { start: BlobId },
    /// `BlobProposal`: that of an unresolved vote for the blob. Needs a validator's authentication.
    GetBlobProposal { app_id: AppId, blob_id: BlobId },
    /// `Promises`, with a timestamp if the validator must keep the blob, or has recently accepted a
    /// proof about it. Needs a validator's authentication.
    GetAdmission { blob_id: BlobId },
    /// `RoundPromise`, once the round is synced. This and the next three requests need the app's
    /// authentication, and get `StaleRound` after a higher round.
    PromiseRound(WriterRound),
    /// `Done` once the prepared intent and the fragment are synced.
    Prepare {
        intent: Box<Intent>,
        /// May be omitted if the validator has it; otherwise it answers `MissingFragment`.
        fragment: Option<Fragment>,
    },
    /// `Done` once the confirmed intent is synced.
    ConfirmIntent(Box<Intent>),
    /// `Done` once both are synced. `head` precedes the mark's next sequence.
    AcceptMark {
        mark: Box<Mark>,
        head: Option<Certificate>,
    },
    /// `Done` if `headers` descend from the predecessor of a stored certificate. The sender may then
    /// complete them together. Needs a validator's authentication.
    ProveAncestors { headers: List<StateHeader> },
    /// `Done` once the vote for a blob is synced, without its signature. Otherwise like `Propose`.
    /// `MissingFragment` means that the validator votes, and has no intact fragment.
    StoreBlob(Proposal),
    /// `RoundPromise` without locks, which promises nothing. Needs a validator's authentication, and is
    /// refused like `CatchUp`.
    GetIntents { app_id: AppId },
    /// `Certificates` with the certificate that the blob is an invalid encoding, or `Done` if the
    /// validator will check that. Needs no authentication.
    ReportInvalidEncoding { blob_id: BlobId },
    /// `Done` once this state or a later one is the app's head, and synced. Needs no authentication.
    RelayState(Certificate),
    /// `AppSummaries`, for the apps that `CatchUp` would list. This and the next request need a
    /// validator's authentication, and are refused like `CatchUp`.
    ListAppSummaries { after: Option<AppId> },
    /// `AppsWithIntents`, for a non-empty prefix of `app_ids`, which `ListAppSummaries` has listed.
    CatchUpApps { app_ids: List<AppId> },
    /// `Amendments`: the first of those that define the epochs after `after_epoch`. Needs no
    /// authentication, and is answered in any epoch.
    GetAmendments { after_epoch: Epoch },
    /// `Promises`, with the timestamp of the validator's own vote for a state, or of its promise for
    /// a blob. It first stores `grant` and `delegation`, one of which ends the signer's key. Needs a
    /// validator's authentication.
    GetClaim {
        grant: Box<AppGrant>,
        delegation: Option<Box<Delegation>>,
        subject: Box<Subject>,
    },
    /// `Done` once the delegation is in force and synced. `grant` admits its app, unless one is stored.
    /// Needs no authentication.
    SubmitDelegation {
        grant: Box<AppGrant>,
        delegation: Box<Delegation>,
    },
    /// `Done` once the approval is synced. This and the next request need the authentication of the
    /// receiving validator itself, whose key only its operator has.
    Approve {
        draft: Box<Draft>,
        /// The validator refuses unless it holds the keys that the draft gives its seat.
        expects_rotation: bool,
    },
    /// `Done` once every attempt so far is closed.
    Withdraw,
    /// `Vote` if the validator's latest approval is of this draft, and otherwise `Done`. Needs a
    /// validator's authentication.
    GetApproval(DraftId),
    /// `AmendmentLock`. Needs no authentication, and is refused like `CatchUp`.
    GetAmendmentLock,
    /// `Vote`, at `timestamp`, once `prepared` is the validator's synced lock and a quorum has reported
    /// it. `Done` if only those reports are missing. Needs a validator's authentication.
    Commit {
        prepared: Box<PreparedAmendment>,
        timestamp: Timestamp,
    },
    /// `Done`. A writer measures the queue in front of the validator with it. Needs no authentication.
    Ping,
    /// `Done` once the validator is in the amendment's epoch, or a later one. Needs no authentication,
    /// and is answered in any epoch.
    SubmitAmendment(Box<CertifiedAmendment>),
    /// `Confirmations`, with an item for each claim. Needs a validator's authentication.
    ConfirmCertificates { claims: List<CertificateClaim> },
    /// `HeadChanges`, once there are any, or after 10 s. Needs no authentication.
    WatchHeads(HeadQuery),
    /// `Done` if the validator's next key file has this identity key. Needs a validator's authentication.
    ConfirmNextKey(Ed25519PublicKey),
    /// `ProbeData` with `byte_count` zeros, and at most [`FRAGMENT_LIST_BYTES`]. A validator measures its
    /// own link with it. Needs a validator's authentication.
    GetProbeData { byte_count: u32 },
    /// `Vote` for a reservation of `attempt`, once `previous` is synced. Needs a validator's authentication.
    SignReservation {
        attempt: Timestamp,
        previous: Option<Reservation>,
    },
    /// `Reservation`, once this one or a higher one is synced. Needs a validator's authentication.
    ExchangeReservation(Option<Reservation>),
    /// `Done` once this notice of the sender, or a later one, is synced. Needs a validator's authentication.
    StoreRecoveryNotice(RecoveryNotice),
    /// `StateSignature` if the validator stores that state, and otherwise `Done` once it has caught up.
    /// Needs no authentication.
    ConfirmState {
        app_id: AppId,
        sequence: u64,
        header_hash: SubjectHash,
    },
}

impl Request {
    /// The field for the receiver's fragment, if there is one. It is the last one in the encoding.
    pub fn get_fragment_mut(&mut self) -> Option<&mut Option<Fragment>> {
        match self {
            Self::Propose(Proposal { fragment, .. })
            | Self::StoreBlob(Proposal { fragment, .. })
            | Self::Prepare { fragment, .. } => Some(fragment),
            _ => None,
        }
    }

    /// A submission without a hint.
    pub fn from_certificate(certificate: Certificate) -> Self {
        Self::SubmitCertificate {
            certificate,
            signature_hint: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Done,
    Refused(Refusal),
    Vote(Vote),
    Fragments(List<FragmentAnswer>),
    States(Box<StatesAnswer>),
    Apps(AppsPage),
    Status(Box<ValidatorStatus>),
    Summaries(List<BucketSummary>),
    CertificateKeys(List<CertificateKey>),
    Certificates(List<Certificate>),
    /// Every vote older than this has a stored certificate, has too few holders for one, or is undecided (S11).
    UnresolvedAge {
        age_ms: u64,
        /// The first 8 bytes of the id of each undecided vote's blob, if the request asks for them.
        #[borsh(deserialize_with = "deserialize_list::<MAX_UNDECIDED_BLOB_COUNT, _, _>")]
        undecided_prefixes: Vec<u64>,
    },
    Promises(List<Option<Timestamp>>),
    Needs(List<bool>),
    Repaired {
        attempted_count: u16,
    },
    Usage(List<AppUsage>),
    Receipt(Vote),
    AttestedHeaders(List<AttestedHeader>),
    UncertifiedBlobs(UncertifiedPage),
    BlobProposal(Box<BlobProposal>),
    RoundPromise(Box<RoundPromise>),
    /// `intents` has an item for each app of `page`.
    AppsWithIntents {
        page: AppsPage,
        intents: List<Intents>,
        /// Every header of an earlier release was signed before this. Zero if the network never ran one.
        upgraded_at: Timestamp,
        /// That of the lock which `GetAmendmentLock` returns.
        lock_attempt: Option<Timestamp>,
        reservation: Option<Box<Reservation>>,
        /// The apps of `page` for which this answer does not count (H6).
        suspended_app_ids: List<AppId>,
        /// The latest one of each validator. Only in the first page of `CatchUp`.
        recovery_notices: List<RecoveryNotice>,
    },
    AppSummaries(AppSummariesPage),
    Amendments(List<CertifiedAmendment>),
    AmendmentLock {
        boot_id: BootId,
        lock: Option<Box<PreparedAmendment>>,
    },
    Confirmations(List<Option<CertificateCopy>>),
    HeadChanges(Box<HeadChanges>),
    ProbeData(
        #[borsh(
            serialize_with = "serialize_bytes",
            deserialize_with = "deserialize_bytes"
        )]
        Bytes,
    ),
    Reservation {
        boot_id: BootId,
        reservation: Option<Reservation>,
    },
    /// One signature of a [`StateConfirmation`](crate::StateConfirmation).
    StateSignature(Ed25519Signature),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UncertifiedPage {
    /// The unexpired promises that no stored certificate covers, ascending by blob id.
    pub promises: List<(BlobId, Timestamp)>,
    /// Where the next page starts. It may follow an empty one.
    pub next_start: Option<BlobId>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FragmentAnswer {
    Found(Fragment),
    /// No fragment is stored, and this certificate names the blob that holds the proof.
    InvalidEncoding(Certificate),
    /// A denial: the validator has compared its inventory with its peers and knows no such blob.
    NotFound,
    /// Not a denial: the fragment is awaiting repair, or the inventory may be incomplete.
    CatchingUp,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatesAnswer {
    /// Ascending by sequence, with gaps where none is stored.
    pub certificates: List<Certificate>,
    /// The app's highest certificate that expiry has dropped. `None` if `count` is 0.
    pub last_expired: Option<Certificate>,
    pub app_state: AppState,
    /// Whether `app_state` counts toward a quorum of answers: the validator has caught up.
    pub is_app_state_current: bool,
    /// Whether the comparison of certificates is complete, so that repair will not fill a gap.
    pub is_history_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppsPage {
    pub boot_id: BootId,
    pub apps: List<(AppId, AppState)>,
    /// Whether further apps follow. Then `apps` is not empty.
    pub has_more: bool,
    /// Whether the page counts toward a reader's quorum: the validator has caught up.
    pub is_current: bool,
}
