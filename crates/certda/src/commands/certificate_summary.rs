//! What `post`, `post-state`, `head` and `verify` print about a certificate.

use crate::options::GlobalOptions;
use crate::output::{print_summary, write_output};
use anyhow::{Context, Result};
use certda_core::{
    AppId, Artifact, BlobId, Certificate, Epoch, Network, StateRoot, Subject, SubjectHash,
    Timestamp,
};
use std::path::Path;

#[derive(serde::Serialize)]
pub struct CertificateSummary {
    kind: &'static str,
    app_id: AppId,
    blob_id: BlobId,
    sequence: Option<u64>,
    state_root: Option<StateRoot>,
    header_hash: Option<SubjectHash>,
    previous_header_hash: Option<SubjectHash>,
    timestamp_ms: Timestamp,
    /// The end of the signers' promise to store the blob; null for unlimited retention.
    retained_until_ms: Option<Timestamp>,
    epoch: Epoch,
    signer_count: usize,
    certificate: String,
}

impl CertificateSummary {
    pub fn new(network: &Network, certificate: &Certificate) -> Self {
        let subject = &certificate.subject;
        let header = subject.state_header();
        Self {
            kind: match subject {
                Subject::Blob { .. } => "blob_certificate",
                Subject::State(_) => "state_certificate",
                Subject::InvalidEncoding { .. } => "invalid_encoding_certificate",
            },
            app_id: subject.app_id(),
            blob_id: subject.blob_id(),
            sequence: header.map(|header| header.sequence),
            state_root: header.map(|header| header.state_root),
            header_hash: header.map(|header| header.compute_hash()),
            previous_header_hash: header.map(|header| header.previous_header_hash),
            timestamp_ms: certificate.timestamp,
            retained_until_ms: network.compute_promise_end(certificate),
            epoch: certificate.epoch,
            signer_count: certificate.signers.signer_count(),
            certificate: hex::encode(encode_certificate(network, certificate)),
        }
    }
}

fn encode_certificate(network: &Network, certificate: &Certificate) -> Vec<u8> {
    Artifact::Certificate(certificate.clone()).to_bytes(network.id())
}

/// Saves `certificate` to `output_path` and prints it. Each happens even if the other fails.
pub fn report_certificate(
    options: &GlobalOptions,
    network: &Network,
    certificate: &Certificate,
    output_path: Option<&Path>,
) -> Result<()> {
    let save_result = output_path.map_or(Ok(()), |path| {
        write_output(path, &encode_certificate(network, certificate))
    });
    let summary = CertificateSummary::new(network, certificate);
    print_summary(options.json, &summary, output_path)?;
    save_result.context("the certificate is valid and was printed, but --certificate is not saved")
}
