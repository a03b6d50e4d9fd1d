//! The JSON of verified values. A `u64` that can exceed 2^53 is a decimal string.

use crate::failure::Failure;
use certda_core::{
    AmendmentHash, AppId, Artifact, BlobId, Certificate, Network, NetworkId, StateRoot, Subject,
    SubjectHash, Verified, to_milliseconds,
};
use serde::Serialize;

#[derive(Serialize)]
#[serde(untagged)]
pub enum Response {
    Empty,
    Network(NetworkView),
    Certificates(Vec<Result<CertificateView, Failure>>),
    BlobId(BlobId),
    Range(Box<RangeView>),
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct NetworkView {
    handle: u32,
    id: NetworkId,
    epoch: u16,
    amendment_hash: AmendmentHash,
    validator_count: usize,
    quorum: usize,
    max_blob_bytes: u64,
    max_stored_blob_bytes: u64,
    retention_ms: Option<u64>,
    toml: String,
}

impl NetworkView {
    pub fn new(handle: u32, network: &Network) -> Self {
        Self {
            handle,
            id: network.id(),
            epoch: network.epoch().0,
            amendment_hash: network.committee().hash(),
            validator_count: network.thresholds().validator_count(),
            quorum: network.thresholds().quorum(),
            max_blob_bytes: network.parameters().max_blob_bytes,
            max_stored_blob_bytes: network.codec().max_stored_blob_bytes(),
            retention_ms: network.parameters().retention.map(to_milliseconds),
            toml: network.to_toml(),
        }
    }
}

#[derive(Serialize)]
#[serde(
    tag = "kind",
    rename_all = "snake_case",
    rename_all_fields = "camelCase"
)]
enum SubjectView {
    Blob {
        app_id: AppId,
        blob_id: BlobId,
    },
    State {
        app_id: AppId,
        sequence: String,
        previous_header_hash: SubjectHash,
        blob_id: BlobId,
        state_root: StateRoot,
    },
    InvalidEncoding {
        app_id: AppId,
        blob_id: BlobId,
        proof_blob_id: BlobId,
    },
}

impl From<Subject> for SubjectView {
    fn from(subject: Subject) -> Self {
        let (app_id, blob_id) = (subject.app_id(), subject.blob_id());
        match subject {
            Subject::Blob { .. } => Self::Blob { app_id, blob_id },
            Subject::State(header) => Self::State {
                app_id,
                sequence: header.sequence.to_string(),
                previous_header_hash: header.previous_header_hash,
                blob_id,
                state_root: header.state_root,
            },
            Subject::InvalidEncoding { proof_blob_id, .. } => Self::InvalidEncoding {
                app_id,
                blob_id,
                proof_blob_id,
            },
        }
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct CertificateView {
    subject: SubjectView,
    subject_hash: SubjectHash,
    timestamp_ms: String,
    retained_until_ms: Option<String>,
    epoch: u16,
    signer_count: usize,
    /// The certificate file in hex.
    bytes: String,
}

impl CertificateView {
    pub fn new(certificate: Verified<Certificate>, network: &Network) -> Self {
        let promise_end = network.compute_promise_end(&certificate);
        Self {
            subject: certificate.subject.into(),
            subject_hash: certificate.subject.compute_hash(),
            timestamp_ms: certificate.timestamp.0.to_string(),
            retained_until_ms: promise_end.map(|time| time.0.to_string()),
            epoch: certificate.epoch.0,
            signer_count: certificate.signers.signer_count(),
            bytes: hex::encode(
                Artifact::Certificate(certificate.into_inner()).to_bytes(network.id()),
            ),
        }
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct RangeView {
    pub certificate: CertificateView,
    pub blob_size: u64,
    pub offset: u64,
    /// The range in hex.
    pub bytes: String,
    /// The proof file in hex.
    pub proof: String,
}
