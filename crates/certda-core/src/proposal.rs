//! An app's requests for votes.

use crate::{
    AppGrant, AppId, BlobId, Denials, Ed25519SecretKey, Ed25519Signature, Fragment, Network,
    NetworkId, Receipts, Refusal, StateHeader, Subject, Timestamp, Verified,
};
use borsh::{BorshDeserialize, BorshSerialize};

const PROPOSAL_DOMAIN: &str = "certda/v1/proposal";
/// A domain of its own, so that a replacement is never half of an equivocation proof.
const REPLACEMENT_DOMAIN: &str = "certda/v1/replacement";

fn check_app_signature(
    domain: &str,
    network_id: NetworkId,
    (subject, timestamp): (Subject, Timestamp),
    signature: &Ed25519Signature,
) -> Result<(), Refusal> {
    let (app_id, message) = (
        subject.app_id(),
        subject.encode_message(domain, network_id, timestamp),
    );
    (app_id.public_key().is_valid_signature(&message, signature))
        .then_some(())
        .ok_or(Refusal::InvalidAppSignature { app_id })
}

/// A state header with its app's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedHeader {
    pub header: StateHeader,
    pub timestamp: Timestamp,
    pub signature: Ed25519Signature,
}

impl SignedHeader {
    pub fn sign(
        key: &Ed25519SecretKey,
        network_id: NetworkId,
        header: StateHeader,
        timestamp: Timestamp,
    ) -> Self {
        StateProposal::sign(key, network_id, header, timestamp, None).signed_header
    }

    pub fn verify(self, network_id: NetworkId) -> Result<Verified<Self>, Refusal> {
        self.check_signature(PROPOSAL_DOMAIN, network_id)?;
        Ok(Verified::new_unchecked(self))
    }

    fn check_signature(&self, domain: &str, network_id: NetworkId) -> Result<(), Refusal> {
        let signed = (Subject::State(self.header), self.timestamp);
        check_app_signature(domain, network_id, signed, &self.signature)
    }
}

/// A signed header, which may replace earlier ones that never had a certificate (S16).
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StateProposal {
    pub signed_header: SignedHeader,
    /// Set for a replacement. They are for the header's app and sequence, and older than its signature.
    pub denials: Option<Box<Denials>>,
}

impl From<SignedHeader> for StateProposal {
    fn from(signed_header: SignedHeader) -> Self {
        Self {
            signed_header,
            denials: None,
        }
    }
}

impl StateProposal {
    pub fn sign(
        key: &Ed25519SecretKey,
        network_id: NetworkId,
        header: StateHeader,
        timestamp: Timestamp,
        denials: Option<Denials>,
    ) -> Self {
        let domain = (denials.as_ref()).map_or(PROPOSAL_DOMAIN, |_| REPLACEMENT_DOMAIN);
        let message = Subject::State(header).encode_message(domain, network_id, timestamp);
        Self {
            signed_header: SignedHeader {
                header,
                timestamp,
                signature: key.sign(&message),
            },
            denials: denials.map(Box::new),
        }
    }

    pub fn header(&self) -> &StateHeader {
        &self.signed_header.header
    }

    pub fn timestamp(&self) -> Timestamp {
        self.signed_header.timestamp
    }

    /// A replacement costs a pairing.
    pub fn verify(self, network: &Network) -> Result<Verified<Self>, Refusal> {
        let (header, signed_header) = (self.header(), &self.signed_header);
        let Some(denials) = &self.denials else {
            signed_header.check_signature(PROPOSAL_DOMAIN, network.id())?;
            return Ok(Verified::new_unchecked(self));
        };
        signed_header.check_signature(REPLACEMENT_DOMAIN, network.id())?;
        let refuse = |cause: String| Refusal::InvalidCertificate { cause };
        if (denials.subject.app_id, denials.subject.sequence) != (header.app_id, header.sequence)
            || denials.timestamp >= self.timestamp()
        {
            return Err(refuse(
                "the denials are for another app or sequence, or not older than the header"
                    .to_owned(),
            ));
        }
        (Denials::clone(denials).verify(network)).map_err(|error| refuse(error.to_string()))?;
        Ok(Verified::new_unchecked(self))
    }
}

/// What shows that the app posted a blob at a timestamp.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Authorization {
    /// For the blob of a proof or of a state's late completion, or a promise in a data directory of
    /// format version 1. Only the validators' own unsigned votes show it.
    Unsigned,
    Blob(Ed25519Signature),
    /// A header that names the blob.
    State(Box<StateProposal>),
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
    pub fn sign(
        key: &Ed25519SecretKey,
        network_id: NetworkId,
        blob_id: BlobId,
        timestamp: Timestamp,
    ) -> Self {
        let app_id = key.app_id();
        let subject = Subject::Blob { app_id, blob_id };
        let message = subject.encode_message(PROPOSAL_DOMAIN, network_id, timestamp);
        Self {
            app_id,
            blob_id,
            timestamp,
            authorization: Authorization::Blob(key.sign(&message)),
        }
    }

    pub fn subject(&self) -> Subject {
        Subject::Blob {
            app_id: self.app_id,
            blob_id: self.blob_id,
        }
    }

    /// Refuses [`Authorization::Unsigned`].
    pub fn verify(self, network: &Network) -> Result<Verified<Self>, Refusal> {
        match &self.authorization {
            Authorization::Blob(signature) => {
                let signed = (self.subject(), self.timestamp);
                check_app_signature(PROPOSAL_DOMAIN, network.id(), signed, signature)?;
            }
            Authorization::State(state) if self == Self::from(StateProposal::clone(state)) => {
                state.clone().verify(network)?;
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

    /// Whether verifying it costs a pairing.
    pub fn has_denials(&self) -> bool {
        match self {
            Self::State(state) => state.denials.is_some(),
            Self::Blob(blob) => {
                matches!(&blob.authorization, Authorization::State(state) if state.denials.is_some())
            }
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
