//! `certda app list`.

use super::certificate_summary::CertificateSummary;
use crate::options::GlobalOptions;
use crate::output::print_result;
use anyhow::{Context, Result};
use certda_client::{AppSummary, Reader};
use certda_core::Network;
use serde_json::{Value, json};
use std::num::NonZeroUsize;

pub async fn list_apps(options: &GlobalOptions) -> Result<()> {
    let client = options.create_client()?;
    let reader = Reader::new(client.clone());
    let page = reader.list_app_summaries(None, NonZeroUsize::MAX).await;
    let apps = page.context("cannot list the apps")?.apps;
    let entries = apps.iter().map(|app| match options.json {
        true => describe_app(&client.network.get_latest(), app),
        false => create_table_row(app),
    });
    print_result(options.json, &Vec::from_iter(entries))
}

fn describe_app(network: &Network, app: &AppSummary) -> Value {
    let (grant, head) = (app.view.grant.as_ref(), app.view.head.as_ref());
    json!({
        "app_id": app.app_id,
        "label": grant.map(|grant| &grant.label),
        "quota": grant.map(|grant| grant.quota),
        "is_revoked": app.view.is_revoked(),
        "delegation": app.view.delegation,
        "head": head.map(|head| CertificateSummary::new(network, head)),
        "has_pending_state": app.view.highest_locked_sequence.is_some(),
        "certified_blob_count": app.usage.blob_count,
        "certified_bytes": app.usage.blob_bytes,
    })
}

fn create_table_row(app: &AppSummary) -> Value {
    let grant = app.view.grant.as_ref();
    json!({
        "app_id": app.app_id,
        "label": grant.map(|grant| &grant.label),
        "bytes_per_second": grant.map(|grant| grant.quota.bytes_per_second),
        "requests_per_second": grant.map(|grant| grant.quota.requests_per_second),
        "is_revoked": app.view.is_revoked(),
        "head": app.view.head_header().map(|header| header.sequence),
        "has_pending_state": app.view.highest_locked_sequence.is_some(),
        "certified_blob_count": app.usage.blob_count,
        "certified_bytes": app.usage.blob_bytes,
    })
}
