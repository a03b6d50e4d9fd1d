//! The versioned, checksummed wrapper around every stored value that is not a log record.

use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{decode, encode, encode_into};
use std::io;
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: [u8; 6] = *b"certda";
/// What this build writes. It reads every version from 1 on.
pub(crate) const FORMAT_VERSION: u16 = 5;

pub(crate) fn seal_value(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(&(MAGIC, FORMAT_VERSION, encode(value)));
    encode_into(&xxh3_64(&bytes), &mut bytes);
    bytes
}

/// Decodes the envelope at the start of `bytes`, or returns `None` if it is damaged. An intact
/// envelope of an unknown version is an error, so that a downgrade is never mistaken for damage.
pub(crate) fn unseal_value<T: BorshDeserialize>(bytes: &[u8], name: &str) -> io::Result<Option<T>> {
    let Some((version, payload)) = parse_envelope(bytes) else {
        return Ok(None);
    };
    if !(1..=FORMAT_VERSION).contains(&version) {
        return Err(io::Error::other(format!(
            "{name} has format version {version}, and this build reads versions 1 to {FORMAT_VERSION}"
        )));
    }
    Ok(decode(&payload).ok())
}

/// The version of the envelope at the start of `bytes`, or `None` if it is damaged.
pub(crate) fn read_version(bytes: &[u8]) -> Option<u16> {
    parse_envelope(bytes).map(|(version, _)| version)
}

fn parse_envelope(bytes: &[u8]) -> Option<(u16, Vec<u8>)> {
    let mut rest = bytes;
    let (magic, version, payload) = <([u8; 6], u16, Vec<u8>)>::deserialize(&mut rest).ok()?;
    let covered = &bytes[..bytes.len() - rest.len()];
    let checksum = u64::deserialize(&mut rest).ok()?;
    (magic == MAGIC && checksum == xxh3_64(covered)).then_some((version, payload))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_version_is_an_error_and_a_flipped_version_is_damage() {
        let mut bytes = seal_value(&7u8);
        bytes[MAGIC.len()] = 6;
        assert_eq!(unseal_value::<u8>(&bytes, "format").unwrap(), None);
        bytes.truncate(bytes.len() - 8);
        encode_into(&xxh3_64(&bytes), &mut bytes);
        let error = unseal_value::<u8>(&bytes, "format").unwrap_err();
        assert!(error.to_string().contains("format version 6"));
    }
}
