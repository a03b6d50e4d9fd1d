//! The public files that operators exchange for an amendment.

use crate::input::read_text;
use anyhow::{Context, Result, anyhow, ensure};
use certda_core::{
    AdminChange, BlsPublicKey, BlsSignature, Draft, Ed25519PublicKey, Ed25519SecretKey,
    Ed25519Signature, NetworkId, PreparedAmendment, SeatChange, ValidatorIndex, ValidatorKeys,
    decode, encode, parse_hex, parse_toml,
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    prepare_certificate: Option<String>,
}

/// `lock` is a quorum's approval of the draft's amendment in an earlier attempt.
pub fn format_draft_file(
    network_id: NetworkId,
    draft: &Draft,
    lock: Option<&PreparedAmendment>,
) -> Result<String> {
    let text = toml::to_string(&DraftFile {
        network_id,
        draft: hex::encode(encode(draft)),
        prepare_certificate: lock.map(|lock| hex::encode(encode(&lock.certificate))),
    })?;
    Ok(format!(
        "# `certda network approve` shows what this draft changes.\n{text}"
    ))
}

/// Returns the draft, and any lock of [`format_draft_file`], unverified.
pub fn read_draft_file(
    path: &Path,
    network_id: NetworkId,
) -> Result<(Draft, Option<PreparedAmendment>)> {
    let file: DraftFile = read_toml_file(path, "a draft from `network amend`")?;
    ensure!(
        file.network_id == network_id,
        "{} is a draft for network {}, and this is network {network_id}",
        path.display(),
        file.network_id
    );
    let decode_draft = || {
        let draft: Draft = decode(&parse_hex(&file.draft)?)?;
        let decode_lock = |text: &str| {
            anyhow::Ok(PreparedAmendment {
                amendment: draft.amendment.clone(),
                certificate: decode(&parse_hex(text)?)?,
            })
        };
        let lock = file
            .prepare_certificate
            .as_deref()
            .map(decode_lock)
            .transpose()?;
        anyhow::Ok((draft, lock))
    };
    decode_draft().with_context(|| path.display().to_string())
}
