//! `certda-testkit dishonest-app`.

use super::parse_blob_size;
use crate::apps::{AppBehavior, Attack, DishonestApp, read_app_directory};
use crate::history::{History, Operation};
use anyhow::Result;
use certda::options::GlobalOptions;
use certda::output::print_result;
use certda::units::parse_duration;
use certda_core::{Artifact, Certificate};
use serde_json::json;
use std::time::Duration;

#[derive(clap::Args)]
pub struct DishonestAppArguments {
    #[arg(long, value_name = "NAME")]
    behavior: AppBehavior,
    /// The size of the attack's blobs
    #[arg(long, default_value = "512KiB", value_parser = parse_blob_size)]
    size: usize,
    /// How long rival-header and the abandon attacks go on
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
}

pub async fn run_attack(options: &GlobalOptions, arguments: DishonestAppArguments) -> Result<()> {
    let client = options.create_client()?;
    let (network_id, history) = (
        client.network.id(),
        History::new(client.environment.clone()),
    );
    let (key, grant) = read_app_directory(options.get_app_directory()?)?;
    let app = DishonestApp::new(client, key, grant, &history);
    let DishonestAppArguments {
        behavior,
        size,
        duration,
    } = arguments;
    let certificates = app
        .run_attack(Attack {
            behavior,
            blob_size: size,
            duration,
        })
        .await?;
    let describe_certificate = |certificate: &Certificate| {
        json!({
            "blob_id": certificate.subject.blob_id(),
            "sequence": certificate.subject.state_header().map(|header| header.sequence),
            "signer_count": certificate.signers.signer_count(),
            "certificate": hex::encode(Artifact::Certificate(certificate.clone()).to_bytes(network_id)),
        })
    };
    let (mut proposals, mut invalid_requests) = (Vec::new(), Vec::new());
    for event in history.list_events() {
        match event.operation {
            Operation::Votes(tally) => {
                proposals.push(json!({"header": tally.header.0, "vote_count": tally.voters.len()}))
            }
            Operation::InvalidRequestAccepted {
                validators,
                request,
            } => {
                invalid_requests.push(json!({"request": request, "accepted_by": validators}));
            }
            _ => {}
        }
    }
    let result = json!({
        "app_id": app.app_id(),
        "behavior": behavior,
        "certificates": certificates.iter().map(|certificate| describe_certificate(certificate)).collect::<Vec<_>>(),
        "abandoned_uploads": app.count_abandoned_uploads(),
        "proposals": proposals,
        "invalid_requests": invalid_requests,
    });
    print_result(true, &result)
}
