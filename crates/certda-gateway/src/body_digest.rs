//! Checks a request body against the checksums in its header or trailer fields: those of RFC 1864,
//! 3230 and 9530, and those that the clients of object stores send.

use crate::error::{ApiError, Reason};
use axum::http::{HeaderMap, HeaderName, header};
use base64::prelude::{BASE64_STANDARD, BASE64_STANDARD_NO_PAD, Engine};
use bytes::Bytes;
use certda_net::{JobClass, get_system_environment};
use crc::{CRC_32_ISCSI, CRC_32_ISO_HDLC, CRC_64_NVME, Crc, Table};
use md5::Md5;
use sha1::Sha1;
use sha2::{Digest, Sha256, Sha512};

/// Each has a list of `algorithm=digest`. A body has no content coding, so all describe the same bytes.
const DIGEST_LIST_FIELDS: [&str; 4] = ["content-digest", "repr-digest", "digest", "x-goog-hash"];
/// These have `checksum` in their names, but no digest as their value.
const CHECKSUM_OPTION_FIELDS: [&str; 3] = [
    "x-amz-checksum-algorithm",
    "x-amz-checksum-mode",
    "x-amz-checksum-type",
];
/// What `x-amz-content-sha256` and `x-bz-content-sha1` have instead of a digest.
const ABSENT_DIGEST_VALUES: [&str; 2] = ["UNSIGNED-PAYLOAD", "do_not_verify"];

static CRC_32: Crc<u32, Table<16>> = Crc::<u32, Table<16>>::new(&CRC_32_ISO_HDLC);
static CRC_32C: Crc<u32, Table<16>> = Crc::<u32, Table<16>>::new(&CRC_32_ISCSI);
static CRC_64: Crc<u64, Table<16>> = Crc::<u64, Table<16>>::new(&CRC_64_NVME);

type HashFunction = fn(&[u8]) -> Vec<u8>;

/// Names match in either case, and with or without a hyphen.
const ALGORITHMS: [(&str, HashFunction); 7] = [
    ("sha-256", |bytes| Sha256::digest(bytes).to_vec()),
    ("sha-512", |bytes| Sha512::digest(bytes).to_vec()),
    ("sha-1", |bytes| Sha1::digest(bytes).to_vec()),
    ("md5", |bytes| Md5::digest(bytes).to_vec()),
    ("crc32", |bytes| CRC_32.checksum(bytes).to_be_bytes().into()),
    ("crc32c", |bytes| {
        CRC_32C.checksum(bytes).to_be_bytes().into()
    }),
    ("crc64nvme", |bytes| {
        CRC_64.checksum(bytes).to_be_bytes().into()
    }),
];

pub struct DeclaredDigest {
    field_name: HeaderName,
    algorithm: &'static str,
    /// In base64 or hex.
    text: String,
}

impl DeclaredDigest {
    fn is_equal_to(&self, digest: &[u8]) -> bool {
        // The `Digest` field has a CRC in hex without its leading zeros.
        let padded_text = format!("{:0>1$}", self.text, 2 * digest.len());
        self.text.trim_end_matches('=') == BASE64_STANDARD_NO_PAD.encode(digest)
            || (!self.text.is_empty() && padded_text.eq_ignore_ascii_case(&hex::encode(digest)))
    }
}

/// Skips unsupported algorithms, but refuses a field that has no other: its sender expects a check.
pub fn parse_digests(fields: &HeaderMap) -> Result<Vec<DeclaredDigest>, ApiError> {
    let mut digests = Vec::new();
    for field_name in fields.keys() {
        let lines = fields.get_all(field_name).iter();
        let lines = Vec::from_iter(lines.map(|line| String::from_utf8_lossy(line.as_bytes())));
        let value = lines.join(",");
        let Some(members) = split_members(field_name.as_str(), &value) else {
            continue;
        };
        let previous_count = digests.len();
        digests.extend(members.into_iter().filter_map(|(name, text)| {
            Some(DeclaredDigest {
                field_name: field_name.clone(),
                algorithm: find_algorithm(name)?,
                text: text.trim().trim_matches(':').to_owned(),
            })
        }));
        if digests.len() == previous_count {
            let names = ALGORITHMS.map(|(name, _)| name).join(", ");
            return Err(Reason::InvalidRequest.with_message(format!(
                "{field_name} cannot be checked; send Content-Digest, or a digest with one of {names}"
            )));
        }
    }
    Ok(digests)
}

/// The checksum fields that a `Trailer` or `x-amz-trailer` header announces, in lower case.
pub fn list_digest_trailers(headers: &HeaderMap) -> Vec<String> {
    let lines = (headers.get_all(header::TRAILER).iter()).chain(headers.get_all("x-amz-trailer"));
    (lines.flat_map(|line| line.to_str().unwrap_or_default().split(',')))
        .map(|name| name.trim().to_ascii_lowercase())
        .filter(|name| split_members(name, "").is_some())
        .collect()
}

/// The algorithm names and digest texts of a field, or `None` if it declares no checksum.
fn split_members<'a>(field_name: &'a str, value: &'a str) -> Option<Vec<(&'a str, &'a str)>> {
    if DIGEST_LIST_FIELDS.contains(&field_name) {
        let split_member = |member: &'a str| member.split(';').next()?.split_once('=');
        return Some(value.split(',').filter_map(split_member).collect());
    }
    if field_name == "upload-checksum" {
        return Some(value.split_once(' ').into_iter().collect());
    }
    // As in `x-amz-checksum-crc32` and `content-md5`, the end of the name is the algorithm.
    let (_, algorithm) =
        (field_name.rsplit_once("checksum-")).or(field_name.rsplit_once("content-"))?;
    let has_digest = (find_algorithm(algorithm).is_some()
        || field_name == "x-ms-content-crc64"
        || field_name.starts_with("x-amz-checksum-"))
        && !CHECKSUM_OPTION_FIELDS.contains(&field_name)
        && !ABSENT_DIGEST_VALUES.contains(&value);
    has_digest.then(|| value.split(',').map(|text| (algorithm, text)).collect())
}

fn find_algorithm(name: &str) -> Option<&'static str> {
    let normalize_name = |name: &str| name.trim().replace('-', "").to_ascii_lowercase();
    // The registered name of SHA-1 in RFC 3230 and 9530.
    if normalize_name(name) == "sha" {
        return Some("sha-1");
    }
    let mut algorithms = ALGORITHMS.into_iter().map(|(algorithm, _)| algorithm);
    algorithms.find(|algorithm| normalize_name(algorithm) == normalize_name(name))
}

/// Hashes `body` at most once for each algorithm, on a blocking thread.
pub async fn check_digests(body: Bytes, digests: Vec<DeclaredDigest>) -> Result<Bytes, ApiError> {
    if digests.is_empty() {
        return Ok(body);
    }
    let check = move || {
        for (algorithm, compute_digest) in ALGORITHMS {
            let actual = std::cell::LazyCell::new(|| compute_digest(&body));
            let mismatch = (digests.iter())
                .find(|digest| digest.algorithm == algorithm && !digest.is_equal_to(&actual));
            if let Some(DeclaredDigest { field_name, .. }) = mismatch {
                return Err(Reason::InvalidRequest.with_message(format!(
                    "{field_name} does not match the body, whose {} bytes have the {algorithm} digest {} in base64",
                    body.len(),
                    BASE64_STANDARD.encode(&*actual)
                )));
            }
        }
        Ok(body)
    };
    get_system_environment()
        .run_job(JobClass::Compute, check)
        .await
}
