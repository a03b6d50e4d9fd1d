//! Checks a request body against the digests in its header or trailer fields (RFC 1864, 3230 and 9530).

use crate::error::{ApiError, Reason};
use axum::http::HeaderMap;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use md5::Md5;
use sha2::{Digest, Sha256, Sha512};

/// Each has a list of `algorithm=digest`. A body has no content coding, so all describe the same bytes.
const DIGEST_LIST_FIELDS: [&str; 3] = ["content-digest", "repr-digest", "digest"];
const MD5_FIELD: &str = "content-md5";

type HashFunction = fn(&[u8]) -> Vec<u8>;

const ALGORITHMS: [(&str, HashFunction); 3] = [
    ("sha-256", |bytes| Sha256::digest(bytes).to_vec()),
    ("sha-512", |bytes| Sha512::digest(bytes).to_vec()),
    ("md5", |bytes| Md5::digest(bytes).to_vec()),
];

pub struct DeclaredDigest {
    field_name: &'static str,
    algorithm: &'static str,
    value: Vec<u8>,
}

/// Skips unsupported algorithms, but refuses a field that has no other: its sender expects a check.
pub fn parse_digests(fields: &HeaderMap) -> Result<Vec<DeclaredDigest>, ApiError> {
    let mut digests = Vec::new();
    for field_name in DIGEST_LIST_FIELDS.into_iter().chain([MD5_FIELD]) {
        let refuse =
            |cause: String| Reason::InvalidRequest.with_message(format!("{field_name}: {cause}"));
        let previous_count = digests.len();
        for line in fields.get_all(field_name) {
            for member in String::from_utf8_lossy(line.as_bytes()).split(',') {
                let Some((algorithm, text)) = split_member(field_name, member) else {
                    continue;
                };
                let value = BASE64_STANDARD.decode(text).map_err(|error| {
                    refuse(format!("the {algorithm} digest is not base64: {error}"))
                })?;
                digests.push(DeclaredDigest {
                    field_name,
                    algorithm,
                    value,
                });
            }
        }
        if fields.contains_key(field_name) && digests.len() == previous_count {
            let names = ALGORITHMS.map(|(name, _)| name).join(", ");
            return Err(refuse(format!("expected a digest with one of {names}")));
        }
    }
    Ok(digests)
}

/// The algorithm and the base64 text of a list member, if the algorithm is supported.
fn split_member<'a>(field_name: &str, member: &'a str) -> Option<(&'static str, &'a str)> {
    let (name, text) = match field_name {
        MD5_FIELD => ("md5", member),
        _ => member.split(';').next()?.split_once('=')?,
    };
    let (algorithm, _) =
        (ALGORITHMS.iter()).find(|(algorithm, _)| algorithm.eq_ignore_ascii_case(name.trim()))?;
    Some((algorithm, text.trim().trim_matches(':')))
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
                .find(|digest| digest.algorithm == algorithm && digest.value != *actual);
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
    tokio::task::spawn_blocking(check).await?
}
