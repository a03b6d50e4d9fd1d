//! The bytes of an Alt-DA commitment: `01 | layer | version | origin | certificate`.

use crate::error::{ApiError, Reason};
use certda_core::{Certificate, NetworkId, decode, encode_into, parse_hex};

pub const GENERIC_COMMITMENT_TYPE: u8 = 1;
pub const KECCAK_REFUSAL: &str =
    "keccak commitments are not supported; run the batcher with --altda.da-service=true";

/// Has no origin.
const LEGACY_VERSION: u8 = 0;
/// Not 1: in the standard mode the version comes first, and would equal the generic type.
const CURRENT_VERSION: u8 = 2;
/// A network id and an epoch.
const ORIGIN_BYTES: usize = size_of::<NetworkId>() + size_of::<u64>();

/// The committee that a commitment names as the signer of its certificate.
#[derive(Clone, Copy)]
pub struct Origin {
    pub network_id: NetworkId,
    pub epoch: u64,
}

pub struct Commitment {
    /// `None` in version 0, and if the commitment ends within its origin.
    pub origin: Option<Origin>,
    /// The error is the cause for which the certificate cannot be decoded.
    pub certificate: Result<Certificate, String>,
}

pub fn encode_commitment(prefix: &[u8], origin: Origin, certificate: &Certificate) -> Vec<u8> {
    let mut bytes = prefix.to_vec();
    let fields = (
        CURRENT_VERSION,
        origin.network_id,
        origin.epoch,
        certificate,
    );
    encode_into(&fields, &mut bytes);
    bytes
}

/// `prefix` is what precedes the version. Another prefix or version is an error and no verdict:
/// another server may understand it.
pub fn parse_commitment(text: &str, prefix: &[u8]) -> Result<Commitment, ApiError> {
    let bytes = parse_hex(text)
        .map_err(|error| Reason::InvalidRequest.with_message(format!("commitment: {error}")))?;
    // In the standard mode, version 0 equals the type byte of a keccak commitment.
    if matches!(bytes.as_slice(), [0, digest @ ..] if digest.len() == 32) {
        return Err(Reason::InvalidRequest.with_message(KECCAK_REFUSAL));
    }
    let (origin, certificate_bytes) = match bytes.strip_prefix(prefix) {
        Some([LEGACY_VERSION, body @ ..]) => (None, Ok(body)),
        Some([CURRENT_VERSION, body @ ..]) => match split_origin(body) {
            Some((origin, rest)) => (Some(origin), Ok(rest)),
            None => (None, Err("the commitment ends before its certificate")),
        },
        _ => {
            let prefix = hex::encode(prefix);
            return Err(Reason::InvalidRequest.with_message(format!(
                "expected a commitment that starts with 0x{prefix}{CURRENT_VERSION:02x} or 0x{prefix}{LEGACY_VERSION:02x}"
            )));
        }
    };
    let certificate = (certificate_bytes.map_err(str::to_owned))
        .and_then(|bytes| decode_certificate(bytes, origin.map_or(0, |origin| origin.epoch)));
    Ok(Commitment {
        origin,
        certificate,
    })
}

/// The verdict on another epoch than the commitment's does not depend on which epochs are known.
fn decode_certificate(bytes: &[u8], epoch: u64) -> Result<Certificate, String> {
    let certificate: Certificate = decode(bytes).map_err(|error| error.to_string())?;
    if certificate.epoch.to_u64() != epoch {
        return Err(format!(
            "the certificate is of epoch {}, and the commitment names epoch {epoch}",
            certificate.epoch
        ));
    }
    Ok(certificate)
}

fn split_origin(body: &[u8]) -> Option<(Origin, &[u8])> {
    let (origin_bytes, rest) = body.split_at_checked(ORIGIN_BYTES)?;
    let (network_id, epoch) = decode(origin_bytes).ok()?;
    Some((Origin { network_id, epoch }, rest))
}
