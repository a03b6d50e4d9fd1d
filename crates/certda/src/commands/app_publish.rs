//! `certda app publish` and `certda app revoke`.

use super::app::{RevokeArguments, read_admin_key};
use crate::exit::ExitReason;
use crate::governance::Survey;
use crate::options::GlobalOptions;
use crate::output::print_result;
use anyhow::{Context, Result, ensure};
use certda_client::{Client, Reader, read_grant_file};
use certda_core::{AppGrant, Quota, Refusal, Request, Response};
use certda_net::CallError;
use futures::future::join_all;
use serde_json::json;
use std::path::Path;
use tokio::time::timeout;

pub async fn publish_grant(options: &GlobalOptions, path: &Path) -> Result<()> {
    let (client, grant) = (options.create_client()?, read_grant_file(path)?);
    // An amendment that the network file lacks may have replaced the admin key.
    ensure!(
        grant.verify(&client.network.get_latest()).is_ok()
            || (client.update_network().await).is_ok_and(|network| grant.verify(&network).is_ok()),
        "{} is not a grant that the network's admin signed",
        path.display()
    );
    let stored_count = submit_grant(&client, &grant).await?;
    print_result(
        options.json,
        &json!({ "app_id": grant.app_id, "stored_count": stored_count }),
    )
}

pub async fn revoke_app(options: &GlobalOptions, arguments: RevokeArguments) -> Result<()> {
    let (client, app_id) = (options.create_client()?, arguments.app_id);
    // The read also moves the client to the epoch of the present admin key.
    let view = Reader::new(client.clone()).get_app(app_id).await;
    let admin_key = read_admin_key(&arguments.admin_key, &client.network.get_latest())?;
    let latest = view.context("cannot read the app's latest grant")?.grant;
    // The time also outranks a default grant that no validator has seen, which a thief may hold.
    let serial_number = arguments.serial_number.unwrap_or_else(|| {
        let next = (latest.as_ref()).map_or(0, |grant| grant.serial_number.saturating_add(1));
        next.max(client.environment.now().0)
    });
    if latest.is_none() {
        tracing::warn!("the validators have no grant of app {app_id}; check --app-id");
    }
    let label = latest.map(|grant| grant.label).unwrap_or_default();
    let network_id = client.network.id();
    let grant = AppGrant::sign(
        &admin_key,
        network_id,
        app_id,
        label,
        serial_number,
        Quota::ZERO,
    );
    let stored_count = submit_grant(&client, &grant).await?;
    for draft in Survey::collect(&client).await.list_pending_drafts() {
        tracing::warn!(
            "amendment {} is pending; if it replaces the admin key, the new admin must revoke the app again",
            draft.id.amendment_hash
        );
    }
    let result = json!({
        "app_id": app_id,
        "label": grant.label,
        "serial_number": serial_number,
        "stored_count": stored_count,
    });
    print_result(options.json, &result)
}

/// Returns how many validators have stored `grant`. Succeeds if they are a quorum, because every
/// certificate then needs a vote under it.
async fn submit_grant(client: &Client, grant: &AppGrant) -> Result<usize> {
    let (thresholds, request) = (
        client.network.thresholds(),
        Request::SubmitGrant(grant.clone()),
    );
    let send_request = |index| timeout(client.timeout, client.call(index, &request));
    let broadcast = || join_all(thresholds.validator_indexes().map(send_request));
    let (mut stored_count, mut outdated_count) = (0, 0);
    for response in client.repeat_across_epochs(broadcast).await {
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
    Ok(stored_count)
}
