//! Validators' signed statements of which pending header they voted for.
//!
//! A hidden certificate makes its ancestors final, and only their voters know those headers. After a
//! loss, liars can saturate a sequence with rivals, and no count of reports tells the final header
//! from them. Attestations do not lose their origin when peers pass them on, so keeping each
//! validator's latest one keeps the final header among at most `n`. They are no part of the voting rule.

use crate::encoding::deserialize_list;
use crate::{
    Ed25519SecretKey, Ed25519Signature, Epoch, MAX_LIST_LENGTH, Network, NetworkId, StateProposal,
    Timestamp, ValidatorIndex, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use std::io;

/// Set in the encoded `voter` if an epoch other than 0 follows. No validator index has this bit.
const EPOCH_FLAG: u16 = 1 << 15;

/// "As of `timestamp`, this is the only header at its sequence that my vote can have made final."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Attestation {
    pub voter: ValidatorIndex,
    pub epoch: Epoch,
    pub timestamp: Timestamp,
    /// By the voter's identity key in `epoch`.
    pub signature: Ed25519Signature,
}

impl Attestation {
    /// A seat's attestations of different epochs may be from different operators, of which one may lie.
    fn has_same_signer(&self, other: &Self) -> bool {
        (self.voter, self.epoch) == (other.voter, other.epoch)
    }
}

impl BorshSerialize for Attestation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.epoch {
            Epoch::FIRST => self.voter.serialize(writer)?,
            epoch => (self.voter.0 | EPOCH_FLAG, epoch).serialize(writer)?,
        }
        (self.timestamp, self.signature).serialize(writer)
    }
}

impl BorshDeserialize for Attestation {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let flagged_voter = u16::deserialize_reader(reader)?;
        let epoch = match flagged_voter & EPOCH_FLAG {
            0 => Epoch::FIRST,
            _ => Epoch(std::num::NonZeroU16::deserialize_reader(reader)?.get()),
        };
        let (timestamp, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            voter: ValidatorIndex(flagged_voter & !EPOCH_FLAG),
            epoch,
            timestamp,
            signature,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AttestedHeader {
    pub proposal: StateProposal,
    #[borsh(deserialize_with = "deserialize_list::<MAX_LIST_LENGTH, _, _>")]
    pub attestations: Vec<Attestation>,
}

fn encode_message(
    network_id: NetworkId,
    epoch: Epoch,
    proposal: &StateProposal,
    timestamp: Timestamp,
) -> Vec<u8> {
    let header = proposal.signed_header;
    epoch.append_to_message(encode(&(
        "certda/v1/attestation",
        network_id,
        header,
        timestamp,
    )))
}

impl AttestedHeader {
    /// Attests in the latest epoch of `network`.
    pub fn sign(
        identity_key: &Ed25519SecretKey,
        network: &Network,
        voter: ValidatorIndex,
        proposal: StateProposal,
        timestamp: Timestamp,
    ) -> Self {
        let epoch = network.epoch();
        let signature =
            identity_key.sign(&encode_message(network.id(), epoch, &proposal, timestamp));
        Self {
            proposal,
            attestations: vec![Attestation {
                voter,
                epoch,
                timestamp,
                signature,
            }],
        }
    }

    /// Checks the signatures of the voters and of the app. The keys of an old epoch count for nothing.
    pub fn is_valid(&self, network: &Network) -> bool {
        let is_signed = |attestation: &Attestation| {
            let message = encode_message(
                network.id(),
                attestation.epoch,
                &self.proposal,
                attestation.timestamp,
            );
            (network.get_committee(attestation.epoch))
                .filter(|committee| !network.is_old_epoch(committee.epoch()))
                .and_then(|committee| committee.validators().get(attestation.voter.to_usize()))
                .is_some_and(|voter| {
                    voter
                        .identity_key
                        .is_valid_signature(&message, &attestation.signature)
                })
        };
        self.attestations.iter().all(is_signed) && self.proposal.clone().verify(network).is_ok()
    }
}

/// Removes the attestations that satisfy `is_removed`, and the headers that have no other.
pub fn remove_attestations(
    headers: &mut Vec<AttestedHeader>,
    is_removed: impl Fn(&Attestation) -> bool,
) {
    headers.retain_mut(|attested| {
        attested.attestations.retain(|held| !is_removed(held));
        !attested.attestations.is_empty()
    });
}

/// For each sequence above an app's head, the latest known attestation of each validator in each epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AttestedHeaders(BTreeMap<u64, Vec<AttestedHeader>>);

impl AttestedHeaders {
    pub const EMPTY: Self = Self(BTreeMap::new());

    pub fn get_at_sequence(&self, sequence: u64) -> &[AttestedHeader] {
        self.0.get(&sequence).map_or(&[], Vec::as_slice)
    }

    /// Whether `attestation` is later than the one of its voter at `sequence`, if any.
    pub fn is_new_attestation(&self, sequence: u64, attestation: &Attestation) -> bool {
        (self.get_at_sequence(sequence).iter())
            .flat_map(|held| &held.attestations)
            .all(|held| {
                !held.has_same_signer(attestation) || held.timestamp < attestation.timestamp
            })
    }

    pub(crate) fn insert_header(&mut self, attested: &AttestedHeader) {
        let (proposal, sequence) = (&attested.proposal, attested.proposal.header().sequence);
        for attestation in &attested.attestations {
            if !self.is_new_attestation(sequence, attestation) {
                continue;
            }
            let headers = self.0.entry(sequence).or_default();
            remove_attestations(headers, |held| held.has_same_signer(attestation));
            match (headers.iter_mut())
                .find(|held| held.proposal.signed_header == proposal.signed_header)
            {
                Some(held) => held.attestations.push(*attestation),
                None => headers.push(AttestedHeader {
                    proposal: proposal.clone(),
                    attestations: vec![*attestation],
                }),
            }
        }
    }

    /// Removes the headers up to `sequence`, and returns them.
    pub(crate) fn take_covered(&mut self, sequence: u64) -> Vec<StateProposal> {
        let mut covered = Vec::new();
        while let Some(entry) = self
            .0
            .first_entry()
            .filter(|entry| *entry.key() <= sequence)
        {
            covered.extend(entry.remove().into_iter().map(|attested| attested.proposal));
        }
        covered
    }
}
