//! `certda app publish`.

use crate::exit::ExitReason;
use crate::options::GlobalOptions;
use crate::output::print_result;
use anyhow::{Result, ensure};
use certda_client::read_grant_file;
use certda_core::{Refusal, Request, Response};
use certda_net::CallError;
use futures::future::join_all;
use serde_json::json;
use std::path::Path;
use tokio::time::timeout;

/// Succeeds if a quorum has stored the grant, because every certificate then needs a vote under it.
pub async fn publish_grant(options: &GlobalOptions, path: &Path) -> Result<()> {
    let (client, grant) = (options.create_client()?, read_grant_file(path)?);
    ensure!(
        grant.verify(&client.network).is_ok(),
        "{} is not a grant that the network's admin signed",
        path.display()
    );
    let (thresholds, request) = (
        client.network.thresholds(),
        Request::SubmitGrant(grant.clone()),
    );
    let submit_grant = |index| timeout(client.timeout, client.transport.call(index, &request));
    let (mut stored_count, mut outdated_count) = (0, 0);
    for response in join_all(thresholds.validator_indexes().map(submit_grant)).await {
        match response {
            Ok(Ok(Response::Done)) => stored_count += 1,
            Ok(Err(CallError::Refused(Refusal::InvalidGrant { .. }))) => outdated_count += 1,
            _ => {}
        }
    }
    let quorum = thresholds.quorum();
    ensure!(
        outdated_count <= thresholds.validator_count() - quorum,
        "{outdated_count} validators have another grant with a serial number of at least {}",
        grant.serial_number
    );
    if stored_count < quorum {
        return Err(ExitReason::Unavailable.to_error(format!(
            "{stored_count} validators stored the grant, and {quorum} are required"
        )));
    }
    print_result(
        options.json,
        &json!({ "app_id": grant.app_id, "stored_count": stored_count }),
    )
}
