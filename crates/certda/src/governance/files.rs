//! The public files that operators exchange for an amendment.

use crate::input::read_text;
use anyhow::{Context, Result, anyhow, ensure};
use certda_core::{
    AdminChange, BlsPublicKey, BlsSignature, Draft, Ed25519PublicKey, Ed25519SecretKey,
    Ed25519Signature, NetworkId, SeatChange, ValidatorIndex, ValidatorKeys, decode, encode,
    parse_hex, parse_toml,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::path::Path;

/// `description` names the kind of file in an error.
pub fn read_toml_file<T: DeserializeOwned>(path: &Path, description: &str) -> Result<T> {
    parse_toml(&read_text(path)?)
        .map_err(|cause| anyhow!("{} is not {description}: {cause}", path.display()))
}

/// A validator's public file, signed for one seat of one network.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewValidatorFile {
    pub seat: ValidatorIndex,
    /// `None` if the seat keeps its address.
    pub address: Option<String>,
    identity_key: Ed25519PublicKey,
    vote_key: BlsPublicKey,
    proof_of_possession: BlsSignature,
    signature: Ed25519Signature,
}

impl NewValidatorFile {
    pub fn sign(
        keys: &ValidatorKeys,
        network_id: NetworkId,
        seat: ValidatorIndex,
        address: Option<String>,
    ) -> Self {
        let change = SeatChange::sign(keys, network_id, seat);
        Self {
            seat,
            address,
            identity_key: change.identity_key,
            vote_key: change.vote_key,
            proof_of_possession: change.proof_of_possession,
            signature: change.signature,
        }
    }

    pub fn to_change(&self) -> SeatChange {
        SeatChange {
            seat: self.seat,
            identity_key: self.identity_key,
            vote_key: self.vote_key,
            proof_of_possession: self.proof_of_possession,
            signature: self.signature,
        }
    }
}

/// An admin's public key, signed for one network.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewAdminFile {
    admin_key: Ed25519PublicKey,
    signature: Ed25519Signature,
}

impl NewAdminFile {
    pub fn sign(key: &Ed25519SecretKey, network_id: NetworkId) -> Self {
        let change = AdminChange::sign(key, network_id);
        Self {
            admin_key: change.admin_key,
            signature: change.signature,
        }
    }

    pub fn to_change(&self, kept_grant_hashes: Vec<[u8; 32]>) -> AdminChange {
        AdminChange {
            admin_key: self.admin_key,
            signature: self.signature,
            kept_grant_hashes,
        }
    }
}

/// Has no readable copy of the changes, which could differ from what is signed.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct DraftFile {
    network_id: NetworkId,
    draft: String,
}

pub fn format_draft_file(network_id: NetworkId, draft: &Draft) -> Result<String> {
    let draft = hex::encode(encode(draft));
    let text = toml::to_string(&DraftFile { network_id, draft })?;
    Ok(format!(
        "# `certda network approve` shows what this draft changes.\n{text}"
    ))
}

pub fn read_draft_file(path: &Path, network_id: NetworkId) -> Result<Draft> {
    let file: DraftFile = read_toml_file(path, "a draft from `network amend`")?;
    ensure!(
        file.network_id == network_id,
        "{} is a draft for network {}, and this is network {network_id}",
        path.display(),
        file.network_id
    );
    let decode_draft = || anyhow::Ok(decode(&parse_hex(&file.draft)?)?);
    decode_draft().with_context(|| path.display().to_string())
}
