//! The parameters and JSON bodies that several routes share.

use crate::context::GatewayContext;
use crate::error::{ApiError, Reason};
use axum::Json;
use certda_core::{AppId, Artifact, Certificate, Subject, Verified};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct AppPath {
    /// The app's public key: 32 bytes of hex.
    #[param(value_type = String)]
    pub app_id: AppId,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct StatePath {
    /// The app's public key: 32 bytes of hex.
    #[param(value_type = String)]
    pub app_id: AppId,
    /// The state's position in the app's chain, from 0.
    pub sequence: u64,
}

/// Raw bytes.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct Binary(#[expect(dead_code, reason = "only describes a body")] Vec<u8>);

/// A blob's certificate. The other fields repeat what `certificate` states.
#[derive(Serialize, ToSchema)]
pub struct BlobCertificate {
    app_id: String,
    blob_id: String,
    /// That of the committee that signed it.
    epoch: u16,
    /// When retention starts, in milliseconds since the Unix epoch.
    timestamp_ms: u64,
    /// When retention ends; null if it is unlimited.
    #[schema(required = true)]
    retained_until_ms: Option<u64>,
    signer_count: usize,
    /// The certificate file in hex, as `certda verify` takes it.
    certificate: String,
}

/// A state's certificate. The other fields repeat what `certificate` states.
#[derive(Serialize, ToSchema)]
pub struct StateCertificate {
    #[serde(flatten)]
    blob: BlobCertificate,
    pub sequence: u64,
    state_root: String,
    header_hash: String,
    previous_header_hash: String,
}

pub fn encode_certificate_hex(context: &GatewayContext, certificate: &Certificate) -> String {
    let artifact = Artifact::Certificate(certificate.clone());
    hex::encode(artifact.to_bytes(context.client.network.id()))
}

pub fn describe_blob_certificate(
    context: &GatewayContext,
    certificate: &Verified<Certificate>,
) -> BlobCertificate {
    let subject: &Subject = &certificate.subject;
    let promise_end = context.client.network.compute_promise_end(certificate);
    BlobCertificate {
        app_id: subject.app_id().to_string(),
        blob_id: subject.blob_id().to_string(),
        epoch: certificate.epoch.0,
        timestamp_ms: certificate.timestamp.0,
        retained_until_ms: promise_end.map(|time| time.0),
        signer_count: certificate.signers.signer_count(),
        certificate: encode_certificate_hex(context, certificate),
    }
}

pub fn describe_state_certificate(
    context: &GatewayContext,
    certificate: &Verified<Certificate>,
) -> Result<Json<StateCertificate>, ApiError> {
    let header = (certificate.subject.state_header())
        .ok_or_else(|| Reason::Internal.with_message("the certificate is not about a state"))?;
    Ok(Json(StateCertificate {
        blob: describe_blob_certificate(context, certificate),
        sequence: header.sequence,
        state_root: header.state_root.to_string(),
        header_hash: header.compute_hash().to_string(),
        previous_header_hash: header.previous_header_hash.to_string(),
    }))
}
