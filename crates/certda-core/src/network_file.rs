//! The network file: a [`Network`] as TOML.

use crate::{
    Ed25519PublicKey, Epoch, Network, NetworkError, Parameters, ValidatorInfo, decode,
    deserialize_duration, encode, parse_hex, parse_toml,
};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize, Serializer};
use std::time::Duration;

/// Written in epoch 0, so that released programs read the file.
const FIRST_FORMAT_VERSION: u32 = 1;
/// Adds `amendments`.
const FORMAT_VERSION: u32 = 2;
const AMENDED_FILE_COMMENT: &str = "\
    # The keys and parameters below are those of epoch 0, and the amendments change them.\n\
    # Each address is the current one of its seat.\n";
/// Holds about 5,000 amendments with 100 validators.
pub const MAX_NETWORK_FILE_BYTES: usize = 32 << 20;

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
    /// The hex of each certified amendment, from epoch 1 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    amendments: Vec<String>,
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
        if text.len() > MAX_NETWORK_FILE_BYTES {
            return Err(NetworkError::FileTooLarge {
                size: text.len(),
                max_size: MAX_NETWORK_FILE_BYTES,
            });
        }
        let VersionField { format_version } = parse_toml(text).map_err(NetworkError::Syntax)?;
        if !(FIRST_FORMAT_VERSION..=FORMAT_VERSION).contains(&format_version) {
            return Err(NetworkError::UnsupportedVersion {
                expected: FORMAT_VERSION,
                actual: format_version,
            });
        }
        let file: NetworkFile = parse_toml(text).map_err(NetworkError::Syntax)?;
        if format_version == FIRST_FORMAT_VERSION && !file.amendments.is_empty() {
            let cause = format!("`amendments` needs format_version {FORMAT_VERSION}");
            return Err(NetworkError::Syntax(cause));
        }
        let parameters = Parameters {
            max_blob_bytes: file.parameters.max_blob_bytes.0,
            vote_window: file.parameters.vote_window,
            clock_allowance: file.parameters.clock_allowance,
            retention: file.parameters.retention,
        };
        let create_network = match file.amendments.is_empty() {
            true => Self::new,
            false => Self::new_with_shared_addresses,
        };
        let mut network = create_network(file.admin_key, parameters, file.validators)?;
        for (text, number) in file.amendments.iter().zip(1..) {
            let certified = (parse_hex(text).map_err(|error| error.to_string()))
                .and_then(|bytes| decode(&bytes).map_err(|error| error.to_string()))
                .map_err(|cause| NetworkError::Syntax(format!("amendment {number}: {cause}")))?;
            (network.append_amendment(certified)).map_err(|cause| {
                NetworkError::InvalidAmendment {
                    number,
                    cause: Box::new(cause),
                }
            })?;
        }
        network.restore_local_addresses();
        Ok(network)
    }

    pub fn to_toml(&self) -> String {
        let first = self.first_committee();
        let parameters = first.parameters();
        let (format_version, comment) = match self.epoch() {
            Epoch::FIRST => (FIRST_FORMAT_VERSION, ""),
            _ => (FORMAT_VERSION, AMENDED_FILE_COMMENT),
        };
        let validators =
            (first.validators().iter().zip(self.validators())).map(|(info, latest)| {
                ValidatorInfo {
                    address: latest.address.clone(),
                    ..info.clone()
                }
            });
        let amendments = self.list_amendments(Epoch::FIRST).map(encode);
        let file = NetworkFile {
            format_version,
            admin_key: first.admin_key(),
            amendments: amendments.map(hex::encode).collect(),
            parameters: ParametersTable {
                max_blob_bytes: ByteSize(parameters.max_blob_bytes),
                vote_window: parameters.vote_window,
                clock_allowance: parameters.clock_allowance,
                retention: parameters.retention,
            },
            validators: validators.collect(),
        };
        let text = toml::to_string_pretty(&file);
        comment.to_owned()
            + &text.expect("TOML represents every table of strings and small integers")
    }
}
