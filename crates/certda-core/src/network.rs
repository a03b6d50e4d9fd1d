//! The committees and the parameters that everyone must agree on.

use crate::vote_keys::VoteKeys;
use crate::{
    AmendmentError, AmendmentHash, BlsPublicKey, BlsSecretKey, BlsSignature, Codec, Committee,
    Ed25519PublicKey, Ed25519SecretKey, Epoch, NetworkId, PointError, Thresholds, Timestamp,
    ValidatorCountError, hash_with_domain, to_milliseconds,
};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

const BLOB_LIMIT_RANGE: RangeInclusive<u64> = 1..=1 << 30;
const VOTE_WINDOW_RANGE: RangeInclusive<Duration> =
    Duration::from_millis(100)..=Duration::from_hours(1);
const CLOCK_ALLOWANCE_RANGE: RangeInclusive<Duration> = Duration::ZERO..=Duration::from_hours(1);
/// Up to 100 years.
const RETENTION_RANGE: RangeInclusive<Duration> =
    Duration::from_millis(100)..=Duration::from_hours(876_600);
/// The limit of a DNS name.
const MAX_HOST_BYTES: usize = 253;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Parameters {
    pub max_blob_bytes: u64,
    /// How old a proposal's timestamp may be.
    pub vote_window: Duration,
    /// How far two correct clocks may differ, and so how far ahead a timestamp may be.
    pub clock_allowance: Duration,
    /// How long after a vote's timestamp its fragment is kept. `None` is unlimited. An amendment can
    /// change it, so [`Network::is_expired`] judges a certificate.
    pub retention: Option<Duration>,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            max_blob_bytes: 64 << 20,
            vote_window: Duration::from_secs(30),
            clock_allowance: Duration::from_secs(5),
            retention: None,
        }
    }
}

impl Parameters {
    /// Whether the retention of a promise dated `timestamp` has ended at `now`.
    pub fn is_expired(&self, timestamp: Timestamp, now: Timestamp) -> bool {
        self.retention
            .is_some_and(|retention| timestamp + retention < now)
    }

    pub(crate) fn validate(&self) -> Result<(), NetworkError> {
        if !BLOB_LIMIT_RANGE.contains(&self.max_blob_bytes) {
            return Err(NetworkError::BlobLimit(self.max_blob_bytes));
        }
        let durations = [
            ("vote_window", Some(self.vote_window), VOTE_WINDOW_RANGE),
            (
                "clock_allowance",
                Some(self.clock_allowance),
                CLOCK_ALLOWANCE_RANGE,
            ),
            ("retention", self.retention, RETENTION_RANGE),
        ];
        for (name, value, range) in durations {
            // The network id binds milliseconds, so a finer value would not be bound.
            if let Some(value) = value
                && !(range.contains(&value) && value.subsec_nanos().is_multiple_of(1_000_000))
            {
                return Err(NetworkError::Duration { name, value, range });
            }
        }
        if self.vote_window <= self.clock_allowance {
            return Err(NetworkError::VoteWindowTooShort {
                vote_window: self.vote_window,
                clock_allowance: self.clock_allowance,
            });
        }
        Ok(())
    }
}

/// The public part of a validator's set-up.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorInfo {
    /// `host:port`. Not part of the network id, so a validator can move.
    pub address: String,
    /// Pinned by TLS clients, and proves the validator's identity to its peers.
    pub identity_key: Ed25519PublicKey,
    pub vote_key: BlsPublicKey,
    pub proof_of_possession: BlsSignature,
}

/// A validator's secret keys, both derived from one seed.
#[derive(Clone)]
pub struct ValidatorKeys {
    pub identity_key: Ed25519SecretKey,
    pub vote_key: BlsSecretKey,
}

impl ValidatorKeys {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self {
            identity_key: Ed25519SecretKey::from_seed(hash_with_domain(
                "certda/v1/identity-key",
                &seed,
            )),
            vote_key: BlsSecretKey::from_seed(hash_with_domain("certda/v1/vote-key", &seed)),
        }
    }

    pub fn to_info(&self, address: String) -> ValidatorInfo {
        ValidatorInfo {
            address,
            identity_key: self.identity_key.public_key(),
            vote_key: self.vote_key.public_key(),
            proof_of_possession: self.vote_key.prove_possession(),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error("invalid network file: {0}")]
    Syntax(String),
    #[error("network file has {size} bytes, and the limit is {max_size} bytes")]
    FileTooLarge { size: usize, max_size: usize },
    #[error(
        "network file has format_version {actual}, and this build reads versions 1 to {expected}"
    )]
    UnsupportedVersion { expected: u32, actual: u32 },
    #[error(transparent)]
    ValidatorCount(#[from] ValidatorCountError),
    #[error("max_blob_bytes is {0}, expected {min} to {max} bytes", min = BLOB_LIMIT_RANGE.start(), max = BLOB_LIMIT_RANGE.end())]
    BlobLimit(u64),
    #[error("{name} is {value:?}, expected whole milliseconds from {:?} to {:?}", range.start(), range.end())]
    Duration {
        name: &'static str,
        value: Duration,
        range: RangeInclusive<Duration>,
    },
    /// A validator whose clock is one allowance ahead of an app's would refuse every proposal.
    #[error(
        "vote_window is {vote_window:?}, expected more than the clock_allowance of {clock_allowance:?}"
    )]
    VoteWindowTooShort {
        vote_window: Duration,
        clock_allowance: Duration,
    },
    #[error("validator {index} has address {address:?}, expected host:port")]
    InvalidAddress { index: usize, address: String },
    #[error("validators {first_index} and {second_index} have the same {field}")]
    Duplicate {
        field: &'static str,
        first_index: usize,
        second_index: usize,
    },
    #[error("{field} of validator {index} {cause}")]
    InvalidPoint {
        index: usize,
        field: &'static str,
        cause: PointError,
    },
    #[error("proof_of_possession of validator {index} is not valid for its vote_key")]
    InvalidProofOfPossession { index: usize },
    #[error("amendment {number} of the network file is invalid: {cause}")]
    InvalidAmendment {
        number: usize,
        cause: Box<AmendmentError>,
    },
}

/// The checked committees of epoch 0 and of each later epoch that is known. It never changes:
/// amendments yield another one, and a [`SharedNetwork`](crate::SharedNetwork) holds the latest.
#[derive(Clone, Debug)]
pub struct Network {
    id: NetworkId,
    /// By epoch, and never empty.
    pub(crate) committees: Vec<Arc<Committee>>,
}

impl Network {
    /// A network in epoch 0.
    pub fn new(
        admin_key: Ed25519PublicKey,
        parameters: Parameters,
        validators: Vec<ValidatorInfo>,
    ) -> Result<Self, NetworkError> {
        let network = Self::new_with_shared_addresses(admin_key, parameters, validators)?;
        let addresses = network.validators().iter().map(|info| &*info.address);
        check_addresses(addresses.enumerate())?;
        Ok(network)
    }

    /// [`Self::new`] for a file with amendments, which can move a seat to an address that this file
    /// has for another seat. The identity keys tell the two apart.
    pub(crate) fn new_with_shared_addresses(
        admin_key: Ed25519PublicKey,
        parameters: Parameters,
        validators: Vec<ValidatorInfo>,
    ) -> Result<Self, NetworkError> {
        let thresholds = Thresholds::new(validators.len())?;
        parameters.validate()?;
        for (index, info) in validators.iter().enumerate() {
            check_address(index, &info.address)?;
        }
        check_keys(&validators)?;
        let id = compute_network_id(admin_key, &parameters, &validators);
        let committee = Committee {
            epoch: Epoch::FIRST,
            hash: AmendmentHash(id.0),
            admin_key,
            parameters,
            thresholds,
            vote_keys: Arc::new(VoteKeys::verify(&validators)?),
            validators,
            amendment: None,
        };
        Ok(Self {
            id,
            committees: vec![Arc::new(committee)],
        })
    }

    /// Binds the admin key, the parameters and the committee's keys of epoch 0 in order, but no address.
    pub fn id(&self) -> NetworkId {
        self.id
    }

    /// The committee of the latest known epoch, which [`Self::validators`] and the other getters describe.
    pub fn committee(&self) -> &Committee {
        (self.committees.last()).expect("every network has the committee of epoch 0")
    }

    /// The committee of epoch 0.
    pub fn first_committee(&self) -> &Committee {
        &self.committees[0]
    }

    /// `None` if `epoch` is later than the latest known one.
    pub fn get_committee(&self, epoch: Epoch) -> Option<&Committee> {
        self.committees.get(usize::from(epoch.0)).map(Arc::as_ref)
    }

    pub fn epoch(&self) -> Epoch {
        self.committee().epoch
    }

    pub fn admin_key(&self) -> Ed25519PublicKey {
        self.committee().admin_key
    }

    pub fn parameters(&self) -> &Parameters {
        &self.committee().parameters
    }

    pub fn thresholds(&self) -> Thresholds {
        self.committee().thresholds
    }

    pub fn validators(&self) -> &[ValidatorInfo] {
        &self.committee().validators
    }

    pub fn codec(&self) -> Codec {
        Codec::new(self.thresholds(), self.parameters().max_blob_bytes)
    }

    pub(crate) fn vote_keys(&self) -> &VoteKeys {
        self.committee().vote_keys()
    }

    /// Gives the latest committee the addresses of epoch 0, which a network file keeps current.
    pub(crate) fn restore_local_addresses(&mut self) {
        if let [first, .., latest] = &mut self.committees[..] {
            for (info, local) in Arc::make_mut(latest)
                .validators
                .iter_mut()
                .zip(&first.validators)
            {
                info.address.clone_from(&local.address);
            }
        }
    }
}

fn check_address(index: usize, address: &str) -> Result<(), NetworkError> {
    match is_valid_address(address) {
        true => Ok(()),
        false => Err(NetworkError::InvalidAddress {
            index,
            address: address.to_owned(),
        }),
    }
}

/// Checks that `addresses`, each with its validator index, are valid and distinct.
pub(crate) fn check_addresses<'a>(
    addresses: impl Iterator<Item = (usize, &'a str)> + Clone,
) -> Result<(), NetworkError> {
    (addresses.clone()).try_for_each(|(index, address)| check_address(index, address))?;
    let lowercase = addresses.map(|(index, address)| (index, address.to_ascii_lowercase()));
    check_distinct("address", lowercase)
}

/// Checks that no key occurs twice.
pub(crate) fn check_keys(validators: &[ValidatorInfo]) -> Result<(), NetworkError> {
    let identity_keys = validators.iter().map(|info| info.identity_key);
    check_distinct("identity_key", identity_keys.enumerate())?;
    let vote_keys = validators.iter().map(|info| info.vote_key);
    check_distinct("vote_key", vote_keys.enumerate())
}

fn compute_network_id(
    admin_key: Ed25519PublicKey,
    parameters: &Parameters,
    validators: &[ValidatorInfo],
) -> NetworkId {
    let Parameters {
        max_blob_bytes,
        vote_window,
        clock_allowance,
        retention,
    } = *parameters;
    let keys: Vec<_> = validators
        .iter()
        .map(|info| (info.identity_key, info.vote_key))
        .collect();
    let preimage = (
        admin_key,
        max_blob_bytes,
        to_milliseconds(vote_window),
        to_milliseconds(clock_allowance),
        retention.map(to_milliseconds),
        keys,
    );
    NetworkId(hash_with_domain("certda/v1/network", &preimage))
}

/// Whether a network file accepts `address` as `host:port`.
pub fn is_valid_address(address: &str) -> bool {
    address.rsplit_once(':').is_some_and(|(host, port)| {
        (1..=MAX_HOST_BYTES).contains(&host.len())
            && host
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b".-_:[]%".contains(&byte))
            && port.parse::<u16>().is_ok()
    })
}

fn check_distinct<T: Ord>(
    field: &'static str,
    values: impl Iterator<Item = (usize, T)>,
) -> Result<(), NetworkError> {
    let mut indexes = BTreeMap::new();
    for (second_index, value) in values {
        if let Some(first_index) = indexes.insert(value, second_index) {
            return Err(NetworkError::Duplicate {
                field,
                first_index,
                second_index,
            });
        }
    }
    Ok(())
}
