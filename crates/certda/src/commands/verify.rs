//! `certda verify`.

use super::certificate_summary::CertificateSummary;
use super::prove::describe_range;
use crate::exit::ExitReason;
use crate::input::{is_standard_stream, read_artifact, read_bounded};
use crate::options::GlobalOptions;
use crate::output::print_result;
use anyhow::Result;
use certda_core::{Certificate, Network, Subject, VerifiedArtifact};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};

const NO_FORK_ATTEMPT: &str = ", with different predecessors; this shows no attempt to fork, \
    because a correct app does the same after it has replaced a header that had no certificate";

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// A certificate or proof, in binary or hex, or - for standard input
    file: PathBuf,
    /// Also check that this file, or - for standard input, is the certified blob
    #[arg(long, value_name = "FILE")]
    blob: Option<PathBuf>,
}

#[derive(serde::Serialize)]
struct Verdict {
    valid: bool,
    statement: String,
    #[serde(flatten)]
    details: Value,
    /// The size of the file of `--blob`.
    #[serde(skip_serializing_if = "Option::is_none")]
    blob_size: Option<u64>,
}

pub fn run_verify(options: &GlobalOptions, arguments: VerifyArguments) -> Result<()> {
    let network = options.read_network()?;
    let blob_path = arguments.blob.as_deref();
    if is_standard_stream(&arguments.file) && blob_path.is_some_and(is_standard_stream) {
        return Err(ExitReason::Usage.to_error("FILE and --blob cannot both be standard input"));
    }
    let artifact = read_artifact(&arguments.file, &network)?;
    let blob_size = blob_path.map(|path| check_blob(&network, &artifact, path));
    let blob_size = blob_size.transpose()?;
    let epoch = match &artifact {
        VerifiedArtifact::Certificate(certificate) => Some(certificate.epoch),
        VerifiedArtifact::RangeProof(range) => Some(range.certificate.epoch),
        _ => None,
    };
    let (mut statement, details) = match artifact {
        VerifiedArtifact::Certificate(certificate) => (
            describe_certificate(&network, &certificate),
            serde_json::to_value(CertificateSummary::new(&network, &certificate))?,
        ),
        VerifiedArtifact::InvalidEncodingProof(blob_id, proof) => (
            // Anyone can commit to invalid fragments under any app id.
            "the fragments that the blob id commits to are not the encoding of any blob; only a \
             certificate for this blob id shows that the app posted them"
                .to_owned(),
            json!({
                "kind": "invalid_encoding_proof",
                "app_id": proof.fragments.first().map(|fragment| fragment.header.app_id),
                "blob_id": blob_id,
            }),
        ),
        VerifiedArtifact::EquivocationProof(proof) => {
            let delegation = proof.first.signature.delegation;
            let signer = delegation.map_or("the app".to_owned(), |own| {
                format!(
                    "writer key {}, which the app may have replaced since,",
                    own.writer_key
                )
            });
            let (first, second) = (proof.first.header, proof.second.header);
            (
                format!(
                    "{signer} signed two different headers for sequence {}{}",
                    first.sequence,
                    if proof.is_fork_attempt() {
                        ""
                    } else {
                        NO_FORK_ATTEMPT
                    }
                ),
                json!({
                    "kind": "equivocation_proof",
                    "app_id": first.app_id,
                    "sequence": first.sequence,
                    "is_fork_attempt": proof.is_fork_attempt(),
                    "delegation": delegation,
                    "first": first,
                    "second": second,
                }),
            )
        }
        VerifiedArtifact::RangeProof(range) => describe_range(&network, &range)?,
    };
    if blob_size.is_some() {
        statement += "; the file is that blob";
    }
    if let Some(epoch) = epoch.filter(|epoch| network.is_old_epoch(*epoch)) {
        statement += &format!(
            "; this assumes that the retired keys of epoch {epoch} have not leaked, since the network is in epoch {}",
            network.epoch()
        );
    }
    let verdict = Verdict {
        valid: true,
        statement,
        details,
        blob_size,
    };
    print_result(options.json, &verdict)
}

/// Encodes the file at `path` and compares its blob id with the certified one. Returns its size.
fn check_blob(network: &Network, artifact: &VerifiedArtifact, path: &Path) -> Result<u64> {
    let reject = |cause: &str| {
        let message = format!("{} is not the certified blob: {cause}", path.display());
        Err(ExitReason::Invalid.to_error(message))
    };
    let subject = match artifact {
        VerifiedArtifact::Certificate(certificate) => &certificate.subject,
        VerifiedArtifact::RangeProof(range) => &range.certificate.subject,
        _ => {
            let message = "--blob needs a certificate or a range proof, found another proof";
            return Err(ExitReason::Usage.to_error(message));
        }
    };
    if let Subject::InvalidEncoding { .. } = subject {
        return reject("the certificate states that the blob is an invalid encoding");
    }
    let max_bytes = network.codec().max_stored_blob_bytes();
    let Some(bytes) = read_bounded(path, max_bytes)? else {
        return reject(&format!(
            "it exceeds the network's limit of {max_bytes} bytes"
        ));
    };
    let blob = network
        .codec()
        .encode_stored_blob(subject.app_id(), bytes.into())?;
    let (actual, expected) = (blob.blob_id(), subject.blob_id());
    if actual != expected {
        return reject(&format!("it has blob id {actual}, expected {expected}"));
    }
    Ok(blob.header().size)
}

fn describe_certificate(network: &Network, certificate: &Certificate) -> String {
    let claim = match certificate.subject {
        Subject::Blob { .. } => "the blob is stored".to_owned(),
        Subject::State(header) => format!(
            "this is the app's only state at sequence {}, and that its blob is stored",
            header.sequence
        ),
        Subject::InvalidEncoding { proof_blob_id, .. } => format!(
            "the blob is an invalid encoding, and that its proof is stored as blob {proof_blob_id}"
        ),
    };
    format!(
        "{} of {} validators certify that {claim}",
        certificate.signers.signer_count(),
        network.thresholds().validator_count()
    )
}
