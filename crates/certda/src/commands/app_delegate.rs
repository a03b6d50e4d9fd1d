//! `certda app delegate`, and `certda app publish` for a delegation.

use crate::exit::ExitReason;
use crate::options::GlobalOptions;
use crate::output::{check_output, is_standard_output, print_result, print_summary, write_output};
use crate::units::MAX_TOML_INTEGER;
use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use certda_client::{
    APP_GRANT_FILE, AppDelegation, AppView, Client, KeyRole, Reader, format_delegation_file,
    read_delegation_file, read_grant_file, read_key_file,
};
use certda_core::{
    AppGrant, AppId, Delegation, Ed25519PublicKey, Ed25519SecretKey, Ed25519Signature, KeyRank,
    NetworkId, Refusal, Request, Response,
};
use certda_net::{CallError, get_system_environment};
use futures::future::join_all;
use serde_json::json;
use std::io::Read;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Holds a signature as hex, with any line breaks.
const MAX_SIGNATURE_FILE_BYTES: u64 = 1024;
/// Validators take one delegation of an app each second.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("signer").required(true))]
pub struct DelegateArguments {
    /// The public key that `certda keygen writer` printed
    #[arg(long, value_name = "HEX")]
    writer_key: Ed25519PublicKey,
    /// Sign with this file, the app's secret key
    #[arg(long, value_name = "FILE", group = "signer", requires = "output")]
    app_key: Option<PathBuf>,
    /// Only write the bytes that the app's key must sign to this file, or - for standard output
    #[arg(long, value_name = "FILE", group = "signer", requires = "app_id")]
    #[arg(conflicts_with = "output")]
    message_output: Option<PathBuf>,
    /// Use the Ed25519 signature of those bytes in this file: 64 bytes, hex or Base64
    #[arg(long, value_name = "FILE", group = "signer")]
    #[arg(requires_all = ["app_id", "serial_number", "output"])]
    signature: Option<PathBuf>,
    /// The app's public key in hex, without --app-key
    #[arg(long, value_name = "ID", conflicts_with = "app_key")]
    app_id: Option<AppId>,
    /// Replaces the delegations with lower numbers [default: above the validators' delegation, and at least the Unix time in milliseconds]
    #[arg(long, value_name = "N", value_parser = parse_serial_number)]
    serial_number: Option<NonZeroU64>,
    /// Contact no validator. The delegation takes effect when it is published, or when its writer connects
    #[arg(long)]
    offline: bool,
    /// The delegation file, which the writer needs as delegation.toml, or - for standard output
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub async fn delegate_app(options: &GlobalOptions, arguments: DelegateArguments) -> Result<()> {
    let writer_key = arguments.writer_key;
    writer_key.check_order().context("--writer-key")?;
    let read_app_key = |path| read_key_file(path, KeyRole::App).map(Ed25519SecretKey::from_seed);
    let app_key = arguments.app_key.as_deref().map(read_app_key).transpose()?;
    let app_id = (app_key.as_ref().map(Ed25519SecretKey::app_id)).or(arguments.app_id);
    let app_id = app_id.context("this command needs --app-key or --app-id")?;
    app_id.public_key().check_order().context("--app-id")?;
    let client = options.create_client()?;
    let view = match arguments.offline {
        true => AppView::default(),
        false => read_app(&client, app_id).await?,
    };
    let serial_number = (arguments.serial_number).unwrap_or_else(|| select_serial_number(&view));
    let network_id = client.network.id();
    let message = Delegation::encode_message(network_id, app_id, serial_number, writer_key);
    let mut summary = json!({
        "app_id": app_id,
        "writer_key": writer_key,
        "serial_number": serial_number,
    });
    let signature = match (app_key, &arguments.signature, &arguments.message_output) {
        (Some(app_key), ..) => app_key.sign(&message),
        (_, Some(path), _) => read_signature(path)?,
        (.., path) => {
            let path = path.as_deref().context("this command needs a signer")?;
            check_output(path, &[options.network.as_deref()])?;
            write_output(path, &message)?;
            summary["message"] = hex::encode(&message).into();
            return print_summary(options.json, &summary, Some(path));
        }
    };
    let delegation = Delegation {
        serial_number,
        writer_key,
        signature,
    };
    check_delegation(&view, network_id, app_id, &delegation)?;
    let output = arguments.output.context("this command needs --output")?;
    let grant = (!arguments.offline).then(|| find_grant(view, app_id, &output));
    let grant = grant.transpose()?;
    // First, since the earlier key ends even if this process does not outlive the publication.
    write_delegation(&output, &AppDelegation { app_id, delegation })?;
    if let Some(grant) = grant {
        let result = submit_delegation(&client, grant, delegation).await;
        let retry = || {
            format!(
                "the delegation is saved; repeat with `certda app publish {}`",
                output.display()
            )
        };
        summary["stored_count"] = result.with_context(retry)?.into();
    }
    print_summary(options.json, &summary, Some(&output))
}

pub async fn publish_delegation(options: &GlobalOptions, path: &Path) -> Result<()> {
    let (client, AppDelegation { app_id, delegation }) =
        (options.create_client()?, read_delegation_file(path)?);
    let view = read_app(&client, app_id).await?;
    check_delegation(&view, client.network.id(), app_id, &delegation)?;
    let grant = find_grant(view, app_id, path)?;
    let stored_count = submit_delegation(&client, grant, delegation).await?;
    let result = json!({ "app_id": app_id, "stored_count": stored_count });
    print_result(options.json, &result)
}

async fn read_app(client: &Client, app_id: AppId) -> Result<AppView> {
    let view = Reader::new(client.clone()).get_app(app_id).await;
    view.context("cannot read the app's latest delegation")
}

/// The time also outranks a default delegation that no validator has seen, which a thief may hold.
fn select_serial_number(view: &AppView) -> NonZeroU64 {
    let latest = KeyRank::from_delegation(view.delegation.as_ref()).get_serial_number();
    let now = get_system_environment().now().0;
    NonZeroU64::MIN.saturating_add(latest.max(now).min(MAX_TOML_INTEGER - 1))
}

fn check_delegation(
    view: &AppView,
    network_id: NetworkId,
    app_id: AppId,
    delegation: &Delegation,
) -> Result<()> {
    let (serial_number, writer_key) = (delegation.serial_number, delegation.writer_key);
    if delegation.verify(app_id, network_id).is_err() {
        return Err(ExitReason::Invalid.to_error(format!(
            "the signature is not that of app {app_id} for this network, writer key {writer_key} \
             and serial number {serial_number}"
        )));
    }
    if let Some(latest) = view.delegation {
        ensure!(
            latest.serial_number < serial_number
                || (latest.serial_number, latest.writer_key) == (serial_number, writer_key),
            "serial number {serial_number} is not above {}, that of the app's delegation to {}",
            latest.serial_number,
            latest.writer_key
        );
    }
    Ok(())
}

/// Validators store a delegation only for an admitted app, and one that has never connected is unknown.
fn find_grant(view: AppView, app_id: AppId, delegation_path: &Path) -> Result<AppGrant> {
    let read_file = || read_grant_file(&delegation_path.with_file_name(APP_GRANT_FILE)).ok();
    let grant = (view.grant.or_else(read_file)).filter(|grant| grant.app_id == app_id);
    grant.ok_or_else(|| {
        ExitReason::NotFound.to_error(format!(
            "the validators have no grant of app {app_id}; publish one with `certda app publish`, \
             or put it beside the delegation file as {APP_GRANT_FILE}"
        ))
    })
}

fn read_signature(path: &Path) -> Result<Ed25519Signature> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)
        .and_then(|file| file.take(MAX_SIGNATURE_FILE_BYTES).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read --signature {}", path.display()))?;
    parse_signature(&bytes).with_context(|| {
        let path = path.display();
        format!("--signature {path} is not an Ed25519 signature: 64 bytes, or their hex or Base64")
    })
}

/// The three forms differ in length.
fn parse_signature(bytes: &[u8]) -> Option<Ed25519Signature> {
    if let Ok(binary) = bytes.try_into() {
        return Some(Ed25519Signature(binary));
    }
    let text = str::from_utf8(bytes).ok()?;
    text.parse().ok().or_else(|| {
        let digits: String = text
            .trim_start_matches('\u{feff}')
            .split_whitespace()
            .collect();
        Some(Ed25519Signature(
            BASE64_STANDARD.decode(digits).ok()?.try_into().ok()?,
        ))
    })
}

fn write_delegation(path: &Path, content: &AppDelegation) -> Result<()> {
    if !is_standard_output(path) && path.is_file() && read_delegation_file(path).is_err() {
        return Err(ExitReason::Usage.to_error(format!(
            "--output {} exists and is not a delegation file",
            path.display()
        )));
    }
    write_output(path, format_delegation_file(path, content)?.as_bytes())
}

/// Returns how many validators have stored `delegation`. Succeeds if they are a quorum, because an
/// earlier key then gets no further certificate.
async fn submit_delegation(
    client: &Client,
    grant: AppGrant,
    delegation: Delegation,
) -> Result<usize> {
    let (grant, delegation) = (Box::new(grant), Box::new(delegation));
    let request = &Request::SubmitDelegation { grant, delegation };
    let thresholds = client.network.thresholds();
    let send_request = |index| {
        timeout(client.timeout, async move {
            let result = client.call(index, request).await;
            let Err(CallError::Refused(Refusal::QuotaExceeded { .. })) = result else {
                return result;
            };
            sleep(MAX_RETRY_DELAY).await;
            client.call(index, request).await
        })
    };
    let send_requests = || join_all(thresholds.validator_indexes().map(send_request));
    let (mut stored_count, mut outdated_count) = (0, 0);
    for response in client.repeat_across_epochs(send_requests).await {
        match response {
            Ok(Ok(Response::Done)) => stored_count += 1,
            Ok(Err(CallError::Refused(Refusal::KeyReplaced { .. }))) => outdated_count += 1,
            _ => {}
        }
    }
    let quorum = thresholds.quorum();
    ensure!(
        outdated_count <= thresholds.max_faulty(),
        "{outdated_count} validators have a later delegation"
    );
    if stored_count < quorum {
        return Err(ExitReason::Unavailable.to_error(format!(
            "{stored_count} validators stored the delegation, and {quorum} are required"
        )));
    }
    Ok(stored_count)
}

fn parse_serial_number(text: &str) -> Result<NonZeroU64, String> {
    (text.parse().ok())
        .filter(|number: &NonZeroU64| number.get() <= MAX_TOML_INTEGER)
        .ok_or_else(|| format!("expected an integer from 1 to {MAX_TOML_INTEGER}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_is_read_as_binary_hex_or_base64() {
        let expected = Ed25519Signature([0xab; 64]);
        let base64 = BASE64_STANDARD.encode(expected.0);
        for text in [
            format!("\u{feff}0x{}\r\n", expected.to_string().to_uppercase()),
            format!("{}\r\n{}\r\n", &base64[..76], &base64[76..]),
        ] {
            assert_eq!(parse_signature(text.as_bytes()), Some(expected));
        }
        assert_eq!(parse_signature(&expected.0), Some(expected));
        for bytes in [&expected.0[..63], b"", &base64.as_bytes()[4..]] {
            assert_eq!(parse_signature(bytes), None);
        }
    }
}
