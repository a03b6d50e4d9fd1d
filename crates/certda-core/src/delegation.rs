//! Writer keys: an app's key names another key that signs in its place (S22).
//!
//! Whatever a writer key signs travels and is stored with its delegation, so a lock or an intent
//! stays verifiable after the next delegation. The app's own signatures keep their 64 bytes.

use crate::{
    AppId, Ed25519PublicKey, Ed25519SecretKey, Ed25519Signature, KeyTable, NetworkId, Refusal,
    encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use std::num::NonZeroU64;

/// Ends the first 64 bytes of an encoded [`WriterSignature`] that has a delegation. The last byte of a
/// valid Ed25519 signature is at most 16, so no signature that an earlier release stored ends so.
pub const DELEGATION_MARKER: [u8; 24] = *b"certda/v1/delegated-sign";
/// What a delegation adds to an encoded [`WriterSignature`].
pub const DELEGATION_BYTES: usize = 128;

/// "`writer_key` signs for this app, and every key of a lower rank has ended." The app is that of the
/// enclosing structure.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Delegation {
    pub serial_number: NonZeroU64,
    pub writer_key: Ed25519PublicKey,
    /// By the app's key.
    pub signature: Ed25519Signature,
}

impl Delegation {
    /// The bytes that the app's key signs.
    pub fn encode_message(
        network_id: NetworkId,
        app_id: AppId,
        serial_number: NonZeroU64,
        writer_key: Ed25519PublicKey,
    ) -> Vec<u8> {
        let fields = (app_id, serial_number, writer_key);
        encode(&("certda/v1/delegation", network_id, fields))
    }

    pub fn sign(
        app_key: &Ed25519SecretKey,
        network_id: NetworkId,
        serial_number: NonZeroU64,
        writer_key: Ed25519PublicKey,
    ) -> Self {
        let message = Self::encode_message(network_id, app_key.app_id(), serial_number, writer_key);
        Self {
            serial_number,
            writer_key,
            signature: app_key.sign(&message),
        }
    }

    /// Also refuses keys of small order, for which anyone can sign.
    pub fn verify(&self, app_id: AppId, network_id: NetworkId) -> Result<(), Refusal> {
        let message = Self::encode_message(network_id, app_id, self.serial_number, self.writer_key);
        let app_key = app_id.public_key();
        let is_valid = (app_key.check_order().and(self.writer_key.check_order())).is_ok()
            && app_key.is_valid_signature(&message, &self.signature);
        (is_valid.then_some(())).ok_or(Refusal::InvalidAppSignature { app_id })
    }
}

/// The order of an app's keys: its own, and then the writer keys by serial number and by key.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct KeyRank(Option<(NonZeroU64, Ed25519PublicKey)>);

impl KeyRank {
    pub const APP_KEY: Self = Self(None);

    pub fn from_delegation(delegation: Option<&Delegation>) -> Self {
        Self(delegation.map(|own| (own.serial_number, own.writer_key)))
    }

    /// Refuses a key of this rank once `current` has replaced it.
    pub fn check_against(self, current: Self) -> Result<(), Refusal> {
        match self < current {
            true => Err(Refusal::KeyReplaced {
                serial_number: current.get_serial_number(),
            }),
            false => Ok(()),
        }
    }

    /// Zero for the app's own key.
    pub fn get_serial_number(self) -> u64 {
        self.0.map_or(0, |(serial_number, _)| serial_number.get())
    }
}

/// A key that signs proposals, rounds, intents and marks: the app's own, or a [`WriterKey`].
pub trait AppSigner {
    fn get_app_id(&self) -> AppId;

    fn get_secret_key(&self) -> &Ed25519SecretKey;

    fn get_delegation(&self) -> Option<&Delegation>;

    fn get_key_rank(&self) -> KeyRank {
        KeyRank::from_delegation(self.get_delegation())
    }
}

impl AppSigner for Ed25519SecretKey {
    fn get_app_id(&self) -> AppId {
        self.app_id()
    }

    fn get_secret_key(&self) -> &Ed25519SecretKey {
        self
    }

    fn get_delegation(&self) -> Option<&Delegation> {
        None
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the delegation is for writer key {expected}, but the key is {actual}")]
pub struct WriterKeyError {
    pub expected: Ed25519PublicKey,
    pub actual: Ed25519PublicKey,
}

/// The secret key of an app's writer, with its delegation unless it is the app's own.
#[derive(Clone)]
pub struct WriterKey {
    app_id: AppId,
    secret_key: Ed25519SecretKey,
    delegation: Option<Delegation>,
}

impl WriterKey {
    /// Does not check the signature of `delegation`.
    pub fn new(
        app_id: AppId,
        secret_key: Ed25519SecretKey,
        delegation: Delegation,
    ) -> Result<Self, WriterKeyError> {
        let (expected, actual) = (delegation.writer_key, secret_key.public_key());
        if expected != actual {
            return Err(WriterKeyError { expected, actual });
        }
        Ok(Self {
            app_id,
            secret_key,
            delegation: Some(delegation),
        })
    }
}

impl From<Ed25519SecretKey> for WriterKey {
    fn from(app_key: Ed25519SecretKey) -> Self {
        Self {
            app_id: app_key.app_id(),
            secret_key: app_key,
            delegation: None,
        }
    }
}

impl AppSigner for WriterKey {
    fn get_app_id(&self) -> AppId {
        self.app_id
    }

    fn get_secret_key(&self) -> &Ed25519SecretKey {
        &self.secret_key
    }

    fn get_delegation(&self) -> Option<&Delegation> {
        self.delegation.as_ref()
    }
}

/// A signature on an app's behalf, with what shows that its key may sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriterSignature {
    pub value: Ed25519Signature,
    pub delegation: Option<Delegation>,
}

impl From<Ed25519Signature> for WriterSignature {
    fn from(value: Ed25519Signature) -> Self {
        let delegation = None;
        Self { value, delegation }
    }
}

impl WriterSignature {
    /// `message` must cover the serial number of the signer's delegation.
    pub(crate) fn sign(signer: &impl AppSigner, message: &[u8]) -> Self {
        Self {
            value: signer.get_secret_key().sign(message),
            delegation: signer.get_delegation().copied(),
        }
    }

    pub fn get_key_rank(&self) -> KeyRank {
        KeyRank::from_delegation(self.delegation.as_ref())
    }

    /// The key that has signed, if the delegation is valid.
    pub(crate) fn get_public_key(&self, app_id: AppId) -> Ed25519PublicKey {
        (self.delegation).map_or(app_id.public_key(), |own| own.writer_key)
    }

    /// Checks the delegation too. A `table` of another signer is ignored.
    pub(crate) fn is_valid(
        &self,
        app_id: AppId,
        network_id: NetworkId,
        message: &[u8],
        table: Option<&SignerTable>,
    ) -> bool {
        match table.filter(|own| own.app_id == app_id && own.delegation == self.delegation) {
            Some(SignerTable {
                key_table: Some(key_table),
                ..
            }) => key_table.is_valid_signature(message, &self.value),
            table => {
                let is_delegated = |own: Delegation| own.verify(app_id, network_id).is_ok();
                (table.is_some() || self.delegation.is_none_or(is_delegated))
                    && (self.get_public_key(app_id)).is_valid_signature(message, &self.value)
            }
        }
    }
}

impl BorshSerialize for WriterSignature {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(own) = &self.delegation {
            (
                own.serial_number,
                own.writer_key,
                DELEGATION_MARKER,
                own.signature,
            )
                .serialize(writer)?;
        }
        self.value.serialize(writer)
    }
}

impl BorshDeserialize for WriterSignature {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let first = Ed25519Signature::deserialize_reader(reader)?;
        let Some(fields) = first.0.strip_suffix(&DELEGATION_MARKER) else {
            return Ok(first.into());
        };
        let (serial_number, writer_key) = borsh::from_slice(fields)?;
        let (signature, value) = BorshDeserialize::deserialize_reader(reader)?;
        let delegation = Some(Delegation {
            serial_number,
            writer_key,
            signature,
        });
        Ok(Self { value, delegation })
    }
}

/// A key of an app whose delegation is verified, so that each further signature costs one fast check.
pub struct SignerTable {
    app_id: AppId,
    delegation: Option<Delegation>,
    key_table: Option<KeyTable>,
}

impl SignerTable {
    pub fn from_app_key(app_id: AppId) -> Self {
        Self {
            app_id,
            delegation: None,
            key_table: KeyTable::new(app_id.public_key()),
        }
    }

    pub fn from_delegation(
        app_id: AppId,
        network_id: NetworkId,
        delegation: Delegation,
    ) -> Result<Self, Refusal> {
        delegation.verify(app_id, network_id)?;
        Ok(Self {
            app_id,
            delegation: Some(delegation),
            key_table: KeyTable::new(delegation.writer_key),
        })
    }

    pub fn get_delegation(&self) -> Option<&Delegation> {
        self.delegation.as_ref()
    }
}
