//! The canonical binary encoding (Borsh), domain-separated hashing, and hex text.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::io::{self, Read};

/// Bounds what a length prefix allocates before its bytes are read.
const MAX_PREALLOCATED_BYTES: usize = 1 << 20;

/// Bytes that are not the canonical encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed or truncated {type_name}: {cause}")]
pub struct DecodeError {
    pub type_name: &'static str,
    pub cause: String,
}

/// Text that is not the expected hex string.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum HexError {
    #[error("invalid hex: {0}")]
    Invalid(#[from] hex::FromHexError),
    #[error(
        "expected {expected_bytes} bytes of hex ({} digits), found {digit_count} digits",
        2 * expected_bytes
    )]
    Length {
        expected_bytes: usize,
        digit_count: usize,
    },
}

/// Appends the canonical encoding of `value` to `output`.
pub fn encode_into(value: &(impl BorshSerialize + ?Sized), output: &mut Vec<u8>) {
    value
        .serialize(output)
        .expect("writing to a Vec fails only for a collection of more than u32::MAX items");
}

/// Returns the canonical encoding of `value`.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut output = Vec::with_capacity(borsh::object_length(value).unwrap_or(0));
    encode_into(value, &mut output);
    output
}

/// Decodes exactly one value; trailing bytes are an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|error| DecodeError {
        type_name: std::any::type_name::<T>().rsplit("::").next().unwrap_or(""),
        cause: error.to_string(),
    })
}

/// BLAKE3 of the encoding of `(domain, value)`.
pub fn hash_with_domain(domain: &str, value: &impl BorshSerialize) -> [u8; 32] {
    blake3::hash(&encode(&(domain, value))).into()
}

/// Parses hex in either case, with an optional `0x` prefix, byte order mark, outer whitespace and
/// line breaks.
pub fn parse_hex(text: &str) -> Result<Vec<u8>, HexError> {
    Ok(hex::decode(extract_hex_digits(text)?)?)
}

/// [`parse_hex`] for exactly `N` bytes.
pub fn parse_hex_array<const N: usize>(text: &str) -> Result<[u8; N], HexError> {
    let digits = extract_hex_digits(text)?;
    let mut bytes = [0; N];
    hex::decode_to_slice(&digits, &mut bytes).map_err(|_| HexError::Length {
        expected_bytes: N,
        digit_count: digits.len(),
    })?;
    Ok(bytes)
}

/// Checks the characters first: for text that is not hex at all, its length is not the cause.
fn extract_hex_digits(text: &str) -> Result<String, hex::FromHexError> {
    let text = text.trim_start_matches('\u{feff}').trim();
    let unprefixed = text.strip_prefix("0x").or(text.strip_prefix("0X"));
    let digits: String = unprefixed.unwrap_or(text).lines().collect();
    match digits.char_indices().find(|(_, c)| !c.is_ascii_hexdigit()) {
        Some((index, c)) => Err(hex::FromHexError::InvalidHexCharacter { c, index }),
        None => Ok(digits),
    }
}

pub(crate) fn serialize_bytes(bytes: &Bytes, writer: &mut impl io::Write) -> io::Result<()> {
    BorshSerialize::serialize(&bytes[..], writer)
}

/// Borsh's own decoder zeroes up to 1 MiB for a length prefix, whether or not the bytes follow.
pub(crate) fn deserialize_bytes(reader: &mut impl io::Read) -> io::Result<Bytes> {
    let length = u32::deserialize_reader(reader)?;
    let mut bytes = Vec::with_capacity(MAX_PREALLOCATED_BYTES.min(length as usize));
    let read_count = reader.take(length.into()).read_to_end(&mut bytes)?;
    if read_count != length as usize {
        let message = format!("byte string of {length} bytes ends after {read_count}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(bytes.into())
}

/// Decodes a list of at most `MAX_COUNT` items, checking the count before any allocation.
pub(crate) fn deserialize_list<const MAX_COUNT: usize, T: BorshDeserialize, R: io::Read>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)?;
    if count as usize > MAX_COUNT {
        let message = format!("list of {count} items exceeds the limit of {MAX_COUNT}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    (0..count).map(|_| T::deserialize_reader(reader)).collect()
}

/// Defines a fixed-size byte string that is hex in text and raw bytes in the binary encoding.
macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl Ord for $name {
            /// The order of the bytes. The first eight usually decide it, without a call of `memcmp`.
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let read_prefix = |value: &Self| value.0.first_chunk().copied().map(u64::from_be_bytes);
                (read_prefix(self).cmp(&read_prefix(other))).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl $name {
            pub const ZERO: Self = Self([0; $length]);
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::HexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::parse_hex_array(text).map(Self)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text = <String as serde::Deserialize>::deserialize(deserializer)?;
                text.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(crate) use define_byte_array;

#[cfg(test)]
mod tests {
    use super::*;

    /// Records the longest buffer that it is asked to fill.
    struct MeasuredInput<'a>(&'a [u8], usize);

    impl io::Read for MeasuredInput<'_> {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.1 = self.1.max(buffer.len());
            self.0.read(buffer)
        }
    }

    #[test]
    fn a_length_prefix_without_its_bytes_initializes_no_large_buffer() {
        let grant_prefix = encode(&([0_u8; 32], 1_u32 << 20));
        let mut input = MeasuredInput(&grant_prefix, 0);
        assert!(crate::AppGrant::deserialize_reader(&mut input).is_err());
        assert_eq!(input.1, 32);
        let mut input = MeasuredInput(&grant_prefix[32..], 0);
        assert!(deserialize_bytes(&mut input).is_err());
        assert!(input.1 <= 16 << 10, "{} bytes", input.1);
    }
}
