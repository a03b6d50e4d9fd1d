//! The network file: a [`Network`] as TOML.

use crate::{
    Ed25519PublicKey, Network, NetworkError, Parameters, ValidatorInfo, deserialize_duration,
    parse_toml,
};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize, Serializer};
use std::time::Duration;

const FORMAT_VERSION: u32 = 1;
/// Five times the size of a file with the largest committee and the longest addresses.
const MAX_FILE_BYTES: usize = 4 << 20;

/// Read first, so that a newer file is reported by its version and not by an unknown field.
#[derive(Deserialize)]
struct VersionField {
    format_version: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NetworkFile {
    format_version: u32,
    admin_key: Ed25519PublicKey,
    parameters: ParametersTable,
    validators: Vec<ValidatorInfo>,
}

/// No field has a default, because a changed default would change the network id.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ParametersTable {
    #[serde(serialize_with = "serialize_exact_size")]
    max_blob_bytes: ByteSize,
    #[serde(
        serialize_with = "humantime_serde::serialize",
        deserialize_with = "deserialize_duration"
    )]
    vote_window: Duration,
    #[serde(
        serialize_with = "humantime_serde::serialize",
        deserialize_with = "deserialize_duration"
    )]
    clock_allowance: Duration,
    #[serde(
        default,
        serialize_with = "humantime_serde::serialize",
        deserialize_with = "deserialize_duration",
        skip_serializing_if = "Option::is_none"
    )]
    retention: Option<Duration>,
}

/// `ByteSize` itself rounds when it prints.
fn serialize_exact_size<S: Serializer>(size: &ByteSize, serializer: S) -> Result<S::Ok, S::Error> {
    let (shift, unit) = [(30, "GiB"), (20, "MiB"), (10, "KiB")]
        .into_iter()
        .find(|(shift, _)| size.0.trailing_zeros() >= *shift)
        .unwrap_or((0, "B"));
    serializer.collect_str(&format_args!("{}{unit}", size.0 >> shift))
}

impl Network {
    pub fn from_toml(text: &str) -> Result<Self, NetworkError> {
        if text.len() > MAX_FILE_BYTES {
            return Err(NetworkError::FileTooLarge {
                size: text.len(),
                max_size: MAX_FILE_BYTES,
            });
        }
        let VersionField { format_version } = parse_toml(text).map_err(NetworkError::Syntax)?;
        if format_version != FORMAT_VERSION {
            return Err(NetworkError::UnsupportedVersion {
                expected: FORMAT_VERSION,
                actual: format_version,
            });
        }
        let file: NetworkFile = parse_toml(text).map_err(NetworkError::Syntax)?;
        let parameters = Parameters {
            max_blob_bytes: file.parameters.max_blob_bytes.0,
            vote_window: file.parameters.vote_window,
            clock_allowance: file.parameters.clock_allowance,
            retention: file.parameters.retention,
        };
        Self::new(file.admin_key, parameters, file.validators)
    }

    pub fn to_toml(&self) -> String {
        let parameters = self.parameters();
        let file = NetworkFile {
            format_version: FORMAT_VERSION,
            admin_key: self.admin_key(),
            parameters: ParametersTable {
                max_blob_bytes: ByteSize(parameters.max_blob_bytes),
                vote_window: parameters.vote_window,
                clock_allowance: parameters.clock_allowance,
                retention: parameters.retention,
            },
            validators: self.validators().to_vec(),
        };
        toml::to_string(&file).expect("TOML represents every table of strings and small integers")
    }
}
