//! The state of the handover model.

use crate::bit_set::BitSet;
use crate::committee::MAX_VALIDATOR_COUNT;

/// `A` and `B` are rivals at sequence 0. `AA` and `BB` are their successors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Header {
    A,
    B,
    AA,
    BB,
}

impl Header {
    pub const ALL: [Self; 4] = [Self::A, Self::B, Self::AA, Self::BB];

    pub fn to_index(self) -> usize {
        self as usize
    }

    pub fn get_predecessor(self) -> Option<Self> {
        (self.to_index().checked_sub(2)).map(|index| Self::ALL[index])
    }

    pub fn get_sequence(self) -> usize {
        self.to_index() / 2
    }

    pub fn conflicts_with(self, other: Self) -> bool {
        self.to_index() % 2 != other.to_index() % 2
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Certificate {
    pub header: Header,
    pub epoch: u8,
}

impl Certificate {
    pub fn to_index(self) -> usize {
        usize::from(self.epoch) * Header::ALL.len() + self.header.to_index()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Status {
    /// Not started, retired, or a liar, which needs no state.
    #[default]
    Absent,
    Recovering,
    Voting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Validator {
    pub status: Status,
    pub epoch: u8,
    pub head: Option<Certificate>,
    /// Binding locks, by the index of the header.
    pub locks: BitSet,
    /// The votes that it has sent, by the index of the certificate. They outlast a wipe.
    pub votes: BitSet,
}

impl Validator {
    pub fn is_voting_in(&self, epoch: u8) -> bool {
        self.status == Status::Voting && self.epoch == epoch
    }

    pub fn get_head_header(&self) -> Option<Header> {
        self.head.map(|head| head.header)
    }

    pub fn is_below(&self, header: Header) -> bool {
        (self.get_head_header()).is_none_or(|head| head.get_sequence() < header.get_sequence())
    }

    pub fn has_lock(&self, header: Header) -> bool {
        self.locks.contains(header.to_index())
    }

    /// S3 and S14. An adopted lock without a rival counts as a vote, which it can become.
    pub fn can_vote(&self, header: Header) -> bool {
        let (head, predecessor) = (self.get_head_header(), header.get_predecessor());
        let follows_head = match head == predecessor {
            true => true,
            false => predecessor.is_some_and(|ancestor| {
                head.is_none() && self.has_lock(ancestor) && self.can_vote(ancestor)
            }),
        };
        let is_rival = |other: Header| {
            other != header && other.get_predecessor() == predecessor && self.has_lock(other)
        };
        head == Some(header) || (follows_head && !Header::ALL.into_iter().any(is_rival))
    }

    pub fn insert_lock(&mut self, header: Header) {
        let is_ended = (self.get_head_header()).is_some_and(|head| head.conflicts_with(header));
        if self.is_below(header) && !is_ended {
            self.locks.insert_index(header.to_index());
        }
    }

    /// Takes a higher head, or a later certificate for the same one.
    pub fn adopt_head(&mut self, certificate: Certificate) {
        let is_renewal = (self.head).is_some_and(|head| {
            head.header == certificate.header && head.epoch < certificate.epoch
        });
        if self.is_below(certificate.header) || is_renewal {
            self.head = Some(certificate);
            for index in std::mem::take(&mut self.locks).iter() {
                self.insert_lock(Header::ALL[index]);
            }
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub validators: [Validator; MAX_VALIDATOR_COUNT],
    /// The indexes of the certificates that have q votes, the liars' included.
    pub certificates: BitSet,
    /// The epoch of the last certified amendment, which may be hidden from everyone.
    pub latest_epoch: u8,
    pub wipe_count: u8,
}

impl State {
    pub fn is_certified(&self, certificate: Certificate) -> bool {
        self.certificates.contains(certificate.to_index())
    }

    pub fn list_validators(&self, predicate: impl Fn(&Validator) -> bool) -> BitSet {
        BitSet::from_iter(
            (0..MAX_VALIDATOR_COUNT).filter(|index| predicate(&self.validators[*index])),
        )
    }

    pub fn list_voters(&self, certificate: Certificate) -> BitSet {
        self.list_validators(|validator| validator.votes.contains(certificate.to_index()))
    }
}
