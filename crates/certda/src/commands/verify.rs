//! `certda verify`.

use super::certificate_summary::CertificateSummary;
use crate::input::read_artifact;
use crate::options::GlobalOptions;
use crate::output::print_result;
use anyhow::Result;
use certda_core::{Certificate, Network, Subject, VerifiedArtifact};
use serde_json::{Value, json};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// A certificate or proof, in binary or hex, or - for standard input
    file: PathBuf,
}

#[derive(serde::Serialize)]
struct Verdict {
    valid: bool,
    statement: String,
    #[serde(flatten)]
    details: Value,
}

pub fn run_verify(options: &GlobalOptions, arguments: VerifyArguments) -> Result<()> {
    let network = options.read_network()?;
    let (statement, details) = match read_artifact(&arguments.file, &network)? {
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
            let (first, second) = (proof.first.header, proof.second.header);
            (
                format!(
                    "the app signed two different headers for sequence {}",
                    first.sequence
                ),
                json!({
                    "kind": "equivocation_proof",
                    "app_id": first.app_id,
                    "sequence": first.sequence,
                    "first": first,
                    "second": second,
                }),
            )
        }
    };
    let verdict = Verdict {
        valid: true,
        statement,
        details,
    };
    print_result(options.json, &verdict)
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
