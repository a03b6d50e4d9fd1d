//! Admission of apps, and proof of identity on a connection.

use crate::{
    AppId, AppSigner, Delegation, Ed25519PublicKey, Ed25519SecretKey, Ed25519Signature, KeyRank,
    Network, NetworkId, Refusal, ValidatorIndex, WriterKey, encode, encode_into, hash_with_domain,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::cmp::Ordering;
use std::io;

pub const MAX_LABEL_BYTES: usize = 64;

/// An app's sustained write rate. Bytes are blob bytes, before encoding.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Quota {
    pub bytes_per_second: u64,
    pub requests_per_second: u32,
}

impl Quota {
    /// The quota of a revocation.
    pub const ZERO: Self = Self {
        bytes_per_second: 0,
        requests_per_second: 0,
    };
}

impl Default for Quota {
    fn default() -> Self {
        Self {
            bytes_per_second: 16 << 20,
            requests_per_second: 40,
        }
    }
}

/// The admin's permission for an app to write or, with a zero quota, its revocation.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct AppGrant {
    pub app_id: AppId,
    #[borsh(deserialize_with = "deserialize_label")]
    pub label: String,
    /// A grant replaces one with a lower serial number.
    pub serial_number: u64,
    pub signature: Ed25519Signature,
    pub quota: Quota,
}

fn deserialize_label(reader: &mut impl io::Read) -> io::Result<String> {
    let bytes = crate::encoding::deserialize_list::<MAX_LABEL_BYTES, u8, _>(reader)?;
    String::from_utf8(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

impl AppGrant {
    pub fn sign(
        admin_key: &Ed25519SecretKey,
        network_id: NetworkId,
        app_id: AppId,
        label: String,
        serial_number: u64,
        quota: Quota,
    ) -> Self {
        let mut grant = Self {
            app_id,
            label,
            serial_number,
            quota,
            signature: Ed25519Signature::ZERO,
        };
        grant.signature = admin_key.sign(&grant.encode_message(network_id));
        grant
    }

    /// Checks that the admin key in force has signed the grant, or that its amendment has kept it.
    pub fn verify(&self, network: &Network) -> Result<(), Refusal> {
        let app_id = self.app_id;
        match self.find_standing(network)?.is_discarded() {
            true => Err(Refusal::InvalidGrant { app_id }),
            false => Ok(()),
        }
    }

    pub(crate) fn is_signed_by(&self, admin_key: Ed25519PublicKey, network_id: NetworkId) -> bool {
        self.label.len() <= MAX_LABEL_BYTES
            && admin_key.is_valid_signature(&self.encode_message(network_id), &self.signature)
    }

    /// Either rate may be the zero one: earlier releases admitted no write under such a grant either.
    pub fn is_revocation(&self) -> bool {
        self.quota.bytes_per_second == 0 || self.quota.requests_per_second == 0
    }

    pub fn compute_hash(&self) -> [u8; 32] {
        hash_with_domain("certda/v1/grant-hash", self)
    }

    /// The order of one app's grants of one admin key, of which the highest is in force (S19). The hash makes all
    /// validators keep the same one of two with equal serial numbers.
    pub fn compare_rank(&self, other: &Self) -> Ordering {
        (self.serial_number.cmp(&other.serial_number)).then_with(|| match self == other {
            true => Ordering::Equal,
            false => self.compute_hash().cmp(&other.compute_hash()),
        })
    }

    fn encode_message(&self, network_id: NetworkId) -> Vec<u8> {
        encode(&(
            "certda/v1/grant",
            network_id,
            self.app_id,
            &self.label,
            self.serial_number,
            self.quota,
        ))
    }
}

/// A value that both ends of one connection, and nobody else, derive (the TLS exporter).
pub type ChannelBinding = [u8; 32];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Principal {
    App(AppGrant),
    Validator(ValidatorIndex),
    /// The app of the grant, by its writer key.
    Writer(AppGrant, Box<Delegation>),
}

impl Principal {
    /// `None` for a validator.
    pub fn get_app_id(&self) -> Option<AppId> {
        match self {
            Self::App(grant) | Self::Writer(grant, _) => Some(grant.app_id),
            Self::Validator(_) => None,
        }
    }

    pub fn get_delegation(&self) -> Option<&Delegation> {
        match self {
            Self::Writer(_, delegation) => Some(delegation),
            Self::App(_) | Self::Validator(_) => None,
        }
    }

    pub fn get_key_rank(&self) -> KeyRank {
        KeyRank::from_delegation(self.get_delegation())
    }

    fn encode_message(&self, network_id: NetworkId, binding: &ChannelBinding) -> Vec<u8> {
        let mut message = encode(&("certda/v1/authentication", network_id, binding));
        if let Some(delegation) = self.get_delegation() {
            encode_into(&delegation.serial_number, &mut message);
        }
        message
    }
}

/// A principal with its secret key.
#[derive(Clone)]
pub struct Credential {
    pub principal: Principal,
    pub key: Ed25519SecretKey,
}

impl Credential {
    pub fn from_writer_key(key: &WriterKey, grant: AppGrant) -> Self {
        let principal = match key.get_delegation() {
            Some(delegation) => Principal::Writer(grant, Box::new(*delegation)),
            None => Principal::App(grant),
        };
        let key = key.get_secret_key().clone();
        Self { principal, key }
    }

    pub fn authenticate(&self, network_id: NetworkId, binding: &ChannelBinding) -> Authentication {
        Authentication {
            principal: self.principal.clone(),
            signature: self
                .key
                .sign(&self.principal.encode_message(network_id, binding)),
        }
    }
}

/// Proves a principal's key on one connection.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Authentication {
    pub principal: Principal,
    pub signature: Ed25519Signature,
}

impl Authentication {
    /// Checks the proof of the key, and its delegation. An app's grant is checked by [`AppGrant::verify`].
    pub fn verify(&self, network: &Network, binding: &ChannelBinding) -> Result<(), Refusal> {
        let key = match &self.principal {
            // Anyone can forge the grant.
            Principal::App(_) | Principal::Writer(..)
                if network.admin_key().check_order().is_err() =>
            {
                None
            }
            Principal::App(grant) => Some(grant.app_id.public_key()),
            Principal::Writer(grant, delegation) => (delegation.verify(grant.app_id, network.id()))
                .ok()
                .map(|()| delegation.writer_key),
            Principal::Validator(index) => network
                .validators()
                .get(index.to_usize())
                .map(|validator| validator.identity_key),
        };
        let message = self.principal.encode_message(network.id(), binding);
        key.filter(|key| key.check_order().is_ok())
            .filter(|key| key.is_valid_signature(&message, &self.signature))
            .map(drop)
            .ok_or(Refusal::InvalidAuthentication)
    }
}
