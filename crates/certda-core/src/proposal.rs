//! An app's requests for votes.

use crate::{
    AppGrant, AppId, AppSigner, BlobId, Certificate, Fragment, HashHint, Intent, KeyRank, Network,
    NetworkId, Receipts, Refusal, SignerTable, StateHeader, Subject, Timestamp, Verified,
    WriterSignature,
};
use borsh::{BorshDeserialize, BorshSerialize};

const PROPOSAL_DOMAIN: &str = "certda/v1/proposal";
/// A domain of its own, so that a replacement is never half of an equivocation proof.
const REPLACEMENT_DOMAIN: &str = "certda/v1/replacement";

fn sign_subject(
    key: &impl AppSigner,
    domain: &str,
    network_id: NetworkId,
    (subject, timestamp): (Subject, Timestamp),
) -> WriterSignature {
    let serial_number = key.get_key_rank().get_serial_number();
    let message = subject.encode_message(domain, network_id, serial_number, timestamp);
    WriterSignature::sign(key, &message)
}

fn check_app_signature(
    domain: &str,
    network_id: NetworkId,
    (subject, timestamp): (Subject, Timestamp),
    signature: &WriterSignature,
    table: Option<&SignerTable>,
) -> Result<(), Refusal> {
    let (app_id, serial_number) = (
        subject.app_id(),
        signature.get_key_rank().get_serial_number(),
    );
    let message = subject.encode_message(domain, network_id, serial_number, timestamp);
    (signature.is_valid(app_id, network_id, &message, table))
        .then_some(())
        .ok_or(Refusal::InvalidAppSignature { app_id })
}

/// A state header with its app's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedHeader {
    pub header: StateHeader,
    pub timestamp: Timestamp,
    pub signature: WriterSignature,
}

impl SignedHeader {
    pub fn sign(
        key: &impl AppSigner,
        network_id: NetworkId,
        header: StateHeader,
        timestamp: Timestamp,
    ) -> Self {
        StateProposal::sign(key, network_id, header, timestamp, false).signed_header
    }

    pub fn verify(self, network_id: NetworkId) -> Result<Verified<Self>, Refusal> {
        self.check_signature(PROPOSAL_DOMAIN, network_id, None)?;
        Ok(Verified::new_unchecked(self))
    }

    fn check_signature(
        &self,
        domain: &str,
        network_id: NetworkId,
        table: Option<&SignerTable>,
    ) -> Result<(), Refusal> {
        let signed = (Subject::State(self.header), self.timestamp);
        check_app_signature(domain, network_id, signed, &self.signature, table)
    }
}

/// The votes that a replacement carried in format versions 2 and 3. Nothing depends on them.
pub type StoredDenials = Certificate<(AppId, u64)>;

/// Selects the domain of a header's signature.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum ProposalKind {
    Ordinary,
    /// Only read.
    ReplacementV3(Box<StoredDenials>),
    /// An earlier writer may have signed a rival, which has no certificate (S16).
    Replacement,
}

impl ProposalKind {
    fn get_domain(&self) -> &'static str {
        match self {
            Self::Ordinary => PROPOSAL_DOMAIN,
            Self::ReplacementV3(_) | Self::Replacement => REPLACEMENT_DOMAIN,
        }
    }
}

/// A signed header.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StateProposal {
    pub signed_header: SignedHeader,
    pub kind: ProposalKind,
}

impl From<SignedHeader> for StateProposal {
    fn from(signed_header: SignedHeader) -> Self {
        Self {
            signed_header,
            kind: ProposalKind::Ordinary,
        }
    }
}

impl StateProposal {
    pub fn sign(
        key: &impl AppSigner,
        network_id: NetworkId,
        header: StateHeader,
        timestamp: Timestamp,
        is_replacement: bool,
    ) -> Self {
        let kind = match is_replacement {
            true => ProposalKind::Replacement,
            false => ProposalKind::Ordinary,
        };
        let signed = (Subject::State(header), timestamp);
        Self {
            signed_header: SignedHeader {
                header,
                timestamp,
                signature: sign_subject(key, kind.get_domain(), network_id, signed),
            },
            kind,
        }
    }

    pub fn header(&self) -> &StateHeader {
        &self.signed_header.header
    }

    pub fn timestamp(&self) -> Timestamp {
        self.signed_header.timestamp
    }

    pub fn get_key_rank(&self) -> KeyRank {
        self.signed_header.signature.get_key_rank()
    }

    pub fn is_replacement(&self) -> bool {
        self.kind != ProposalKind::Ordinary
    }

    pub fn verify(self, network: &Network) -> Result<Verified<Self>, Refusal> {
        self.verify_with_table(network, None)
    }

    /// [`Self::verify`], which is faster with the `table` of its signer. Another key's is ignored.
    pub fn verify_with_table(
        self,
        network: &Network,
        table: Option<&SignerTable>,
    ) -> Result<Verified<Self>, Refusal> {
        (self.signed_header).check_signature(self.kind.get_domain(), network.id(), table)?;
        Ok(Verified::new_unchecked(self))
    }
}

/// What shows that the app posted a blob at a timestamp.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Authorization {
    /// For the blob of a proof or of a state's late completion, or a promise in a data directory of
    /// format version 1. Only the validators' own unsigned votes show it.
    Unsigned,
    Blob(WriterSignature),
    /// A header that names the blob.
    State(Box<StateProposal>),
    /// An intent for a header that names the blob.
    Intent(Box<Intent>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlobProposal {
    pub app_id: AppId,
    pub blob_id: BlobId,
    pub timestamp: Timestamp,
    pub authorization: Authorization,
}

impl From<StateProposal> for BlobProposal {
    fn from(proposal: StateProposal) -> Self {
        Self {
            app_id: proposal.header().app_id,
            blob_id: proposal.header().blob_id,
            timestamp: proposal.timestamp(),
            authorization: Authorization::State(Box::new(proposal)),
        }
    }
}

impl BlobProposal {
    /// `None` for an intent of format version 3, whose blob had votes of its own.
    pub fn from_intent(intent: &Intent) -> Option<Self> {
        Some(Self {
            app_id: intent.header.app_id,
            blob_id: intent.header.blob_id,
            timestamp: intent.get_timestamp()?,
            authorization: Authorization::Intent(Box::new(intent.clone())),
        })
    }

    pub fn sign(
        key: &impl AppSigner,
        network_id: NetworkId,
        blob_id: BlobId,
        timestamp: Timestamp,
    ) -> Self {
        let app_id = key.get_app_id();
        let signed = (Subject::Blob { app_id, blob_id }, timestamp);
        let signature = sign_subject(key, PROPOSAL_DOMAIN, network_id, signed);
        Self {
            app_id,
            blob_id,
            timestamp,
            authorization: Authorization::Blob(signature),
        }
    }

    pub fn subject(&self) -> Subject {
        Subject::Blob {
            app_id: self.app_id,
            blob_id: self.blob_id,
        }
    }

    /// The signature, or that of the intent's round, which names the key that has signed.
    pub fn get_signature(&self) -> Option<&WriterSignature> {
        match &self.authorization {
            Authorization::Unsigned => None,
            Authorization::Blob(signature) => Some(signature),
            Authorization::State(state) => Some(&state.signed_header.signature),
            Authorization::Intent(intent) => Some(&intent.round.signature),
        }
    }

    /// Refuses [`Authorization::Unsigned`].
    pub fn verify(self, network: &Network) -> Result<Verified<Self>, Refusal> {
        self.verify_with_table(network, None)
    }

    /// See [`StateProposal::verify_with_table`].
    pub fn verify_with_table(
        self,
        network: &Network,
        table: Option<&SignerTable>,
    ) -> Result<Verified<Self>, Refusal> {
        match &self.authorization {
            Authorization::Blob(signature) => {
                let signed = (self.subject(), self.timestamp);
                check_app_signature(PROPOSAL_DOMAIN, network.id(), signed, signature, table)?;
            }
            Authorization::State(state) if self == Self::from(StateProposal::clone(state)) => {
                state.clone().verify_with_table(network, table)?;
            }
            // Only the blob, the timestamp and the key are relied on, so the round's signature does not matter.
            Authorization::Intent(intent)
                if Self::from_intent(intent).as_ref() == Some(&self)
                    && intent.is_signed_by(self.app_id, network.id(), Some(intent.round)) =>
            {
                if let Some(delegation) = &intent.round.signature.delegation {
                    delegation.verify(self.app_id, network.id())?;
                }
            }
            _ => {
                let app_id = self.app_id;
                return Err(Refusal::InvalidAppSignature { app_id });
            }
        }
        Ok(Verified::new_unchecked(self))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ProposalBody {
    Blob(BlobProposal),
    State(StateProposal),
}

impl ProposalBody {
    pub fn is_unsigned(&self) -> bool {
        matches!(self, Self::Blob(blob) if blob.authorization == Authorization::Unsigned)
    }

    /// `None` for an unsigned vote.
    pub fn get_signature(&self) -> Option<&WriterSignature> {
        match self {
            Self::Blob(blob) => blob.get_signature(),
            Self::State(state) => Some(&state.signed_header.signature),
        }
    }

    pub fn subject(&self) -> Subject {
        match self {
            Self::Blob(blob) => blob.subject(),
            Self::State(state) => Subject::State(*state.header()),
        }
    }

    pub fn timestamp(&self) -> Timestamp {
        match self {
            Self::Blob(blob) => blob.timestamp,
            Self::State(state) => state.timestamp(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub body: ProposalBody,
    /// For the message of the vote. Only `Propose` uses it.
    pub hash_hint: Option<HashHint>,
    /// May be omitted if the validator has it; otherwise it answers [`Refusal::MissingFragment`].
    pub fragment: Option<Fragment>,
}

/// An app's unfinished proposal, repeated by a validator (S15).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Completion {
    /// For a voter to which the app has never connected.
    pub grant: AppGrant,
    pub proposal: Proposal,
    /// The timestamp of the votes: the app's own for a blob, and a current one for a state. With a
    /// blob, a current one asks for a [`Receipt`](crate::Receipt) instead.
    pub timestamp: Timestamp,
    /// Required for a blob's vote after its vote window.
    pub receipts: Option<Receipts>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Ed25519SecretKey;
    use crate::key_table::tests::TEST_LOCK;

    #[test]
    fn the_table_of_another_key_neither_accepts_nor_refuses_a_signature() {
        let _guard = TEST_LOCK.lock();
        let [key, other_key] = [1, 2].map(|byte| Ed25519SecretKey::from_seed([byte; 32]));
        let (app_id, blob_id) = (key.app_id(), BlobId::ZERO);
        let (subject, timestamp) = (Subject::Blob { app_id, blob_id }, Timestamp(0));
        let message = subject.encode_message(PROPOSAL_DOMAIN, NetworkId::ZERO, 0, timestamp);
        for table_key in [&key, &other_key] {
            let table = SignerTable::from_app_key(table_key.app_id());
            let results = [&key, &other_key].map(|signer| {
                let (signed, signature) = ((subject, timestamp), signer.sign(&message).into());
                check_app_signature(
                    PROPOSAL_DOMAIN,
                    NetworkId::ZERO,
                    signed,
                    &signature,
                    Some(&table),
                )
            });
            assert_eq!(
                results,
                [Ok(()), Err(Refusal::InvalidAppSignature { app_id })]
            );
        }
    }
}
