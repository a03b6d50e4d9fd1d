//! Votes, and their aggregation into a certificate.

use crate::bls::{Bisection, G1Point, Residual, find_invalid_items, hash_message};
use crate::encoding::define_byte_array;
use crate::{
    BlsSecretKey, BlsSignature, Certificate, HashHint, Network, SignerBitmap, Statement, Subject,
    Timestamp, ValidatorIndex, Verified,
};
use std::collections::BTreeSet;
use std::sync::Arc;

define_byte_array!(
    /// A validator's signature as an uncompressed G1 point, which is cheaper to parse.
    Vote, 96
);

/// A vote message hashed to G1. A validator keeps it from its vote to the certificate check.
#[derive(Clone, Copy, Debug)]
pub struct VoteMessage {
    point: G1Point,
    /// Identifies the message, so that a cached point is never used for another one.
    digest: blake3::Hash,
}

impl VoteMessage {
    /// The message of the latest epoch of `network`.
    pub fn new(network: &Network, subject: &impl Statement, timestamp: Timestamp) -> Self {
        let bytes = subject.encode_vote_message(network.id(), network.epoch(), timestamp);
        Self {
            point: hash_message(&bytes),
            digest: blake3::hash(&bytes),
        }
    }

    pub fn sign(&self, key: &BlsSecretKey) -> Vote {
        Vote(key.sign_point(&self.point).serialize())
    }

    /// The hashed point, if this is the message `bytes`.
    pub(crate) fn get_point_for(&self, bytes: &[u8]) -> Option<G1Point> {
        (self.digest == blake3::hash(bytes)).then_some(self.point)
    }
}

/// The number of messages for which [`sign_votes`] takes the least time for each.
pub const SIGNING_BATCH_LENGTH: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct SignedVote {
    pub message: VoteMessage,
    pub vote: Vote,
}

/// Hashes and signs results of [`Statement::encode_vote_message`], each with its untrusted hint. Even
/// for one message, this is faster than [`VoteMessage::new`] and [`VoteMessage::sign`].
pub fn sign_votes(
    key: &BlsSecretKey,
    messages: &[(impl AsRef<[u8]>, Option<HashHint>)],
) -> Vec<SignedVote> {
    let messages: Vec<_> = (messages.iter())
        .map(|(bytes, hint)| (bytes.as_ref(), hint.map(|hint| hint.0)))
        .collect();
    (key.sign_messages(&messages).into_iter().zip(messages))
        .map(|((point, signature), (bytes, _))| SignedVote {
            message: VoteMessage {
                point,
                digest: blake3::hash(bytes),
            },
            vote: Vote(signature.serialize()),
        })
        .collect()
}

/// A point on the curve whose subgroup and validity are unknown.
#[derive(Clone, Copy)]
struct UncheckedVote {
    validator: ValidatorIndex,
    signature: G1Point,
}

/// Collects votes for one subject and timestamp: aggregates first, verifies once, bisects on failure.
///
/// No vote is checked twice. Votes are accepted as groups whose sum is valid, and a group is never
/// split afterwards, so the sum of all accepted votes is valid even if some cancel each other's errors.
pub struct VoteAggregator<S = Subject> {
    network: Arc<Network>,
    subject: S,
    timestamp: Timestamp,
    /// Hashed on first use, since creating an aggregator delays the proposal.
    message: Option<G1Point>,
    suspects: BTreeSet<ValidatorIndex>,
    voters: BTreeSet<ValidatorIndex>,
    unchecked_votes: Vec<UncheckedVote>,
    accepted_voters: Vec<ValidatorIndex>,
    accepted_sum: G1Point,
    invalid_voters: Vec<ValidatorIndex>,
}

impl<S: Statement> VoteAggregator<S> {
    pub fn new(network: Arc<Network>, subject: S, timestamp: Timestamp) -> Self {
        Self {
            network,
            subject,
            timestamp,
            message: None,
            suspects: BTreeSet::new(),
            voters: BTreeSet::new(),
            unchecked_votes: Vec::new(),
            accepted_voters: Vec::new(),
            accepted_sum: G1Point::default(),
            invalid_voters: Vec::new(),
        }
    }

    /// Names validators that sent invalid votes before. Their votes are checked, apart from the
    /// others, only when the others are not a quorum.
    pub fn mark_suspects(&mut self, validators: impl IntoIterator<Item = ValidatorIndex>) {
        self.suspects.extend(validators);
    }

    /// Adds an unchecked vote. A validator's second vote is ignored, as is a non-member's.
    pub fn add_vote(&mut self, validator: ValidatorIndex, vote: &Vote) {
        if validator.to_usize() >= self.network.validators().len() || !self.voters.insert(validator)
        {
            return;
        }
        match G1Point::deserialize(&vote.0) {
            Some(signature) => self.unchecked_votes.push(UncheckedVote {
                validator,
                signature,
            }),
            None => self.invalid_voters.push(validator),
        }
    }

    /// The votes that are not known to be invalid.
    pub fn vote_count(&self) -> usize {
        self.accepted_voters.len() + self.unchecked_votes.len()
    }

    /// [`Self::vote_count`] without the unchecked votes of suspects. A caller that waits briefly for
    /// this count to reach the quorum saves a pairing for each suspect.
    pub fn trusted_vote_count(&self) -> usize {
        let votes = self.unchecked_votes.iter();
        self.vote_count()
            - votes
                .filter(|vote| self.suspects.contains(&vote.validator))
                .count()
    }

    /// The certificate of all valid votes so far, if they are a quorum; suspects' votes only if
    /// needed. May be called again after more votes, and then checks only those.
    pub fn build_certificate(&mut self) -> Option<Verified<Certificate<S>>> {
        let thresholds = self.network.thresholds();
        if self.vote_count() < thresholds.quorum() {
            return None;
        }
        let trusted_votes = self
            .unchecked_votes
            .extract_if(.., |vote| !self.suspects.contains(&vote.validator))
            .collect();
        self.check_votes(trusted_votes);
        while self.accepted_voters.len() < thresholds.quorum() {
            if self.vote_count() < thresholds.quorum() {
                return None;
            }
            let missing_count = thresholds.quorum() - self.accepted_voters.len();
            let suspect_votes = self.unchecked_votes.drain(..missing_count).collect();
            self.check_votes(suspect_votes);
        }
        // Verifiers refuse infinity, which a quorum produces only if its secret keys sum to zero.
        (!self.accepted_sum.is_infinity()).then(|| {
            Verified::new_unchecked(Certificate {
                subject: self.subject,
                timestamp: self.timestamp,
                epoch: self.network.epoch(),
                signers: SignerBitmap::from_signers(
                    thresholds,
                    self.accepted_voters.iter().copied(),
                ),
                signature: BlsSignature(self.accepted_sum.compress()),
            })
        })
    }

    /// The validators whose votes were found invalid. A valid vote is never among them.
    pub fn invalid_voters(&self) -> &[ValidatorIndex] {
        &self.invalid_voters
    }

    /// Moves each of `votes` to the accepted or the invalid voters.
    fn check_votes(&mut self, mut votes: Vec<UncheckedVote>) {
        if votes.is_empty() {
            return;
        }
        let message = *self.message.get_or_insert_with(|| {
            VoteMessage::new(&self.network, &self.subject, self.timestamp).point
        });
        let compute_residual = |votes: &[UncheckedVote]| {
            let validators = votes.iter().map(|vote| vote.validator);
            let key = self.network.vote_keys().sum_keys(validators);
            Residual::compute(sum_votes(votes), [(message, key)])
        };
        let mut sum = sum_votes(&votes);
        // The accepted votes do not change the residual. With them, few keys or none are absent.
        let compute_union_residual = || {
            let voters = (votes.iter().map(|vote| vote.validator))
                .chain(self.accepted_voters.iter().copied());
            let signers = SignerBitmap::from_signers(self.network.thresholds(), voters);
            let signature = G1Point::sum([self.accepted_sum, sum]);
            (self.network.vote_keys()).compute_residual(&signers, message, signature)
        };
        let residual = sum.is_in_subgroup().then(compute_union_residual);
        if !residual.is_some_and(|residual| residual.is_valid()) {
            // A pairing ignores components outside the subgroup, so bisection cannot find those.
            let vote_count = votes.len();
            let signatures = votes.iter().map(|vote| vote.signature);
            let mut results = G1Point::check_subgroup(signatures).into_iter();
            let outside_votes = votes.extract_if(.., |_| results.next() == Some(false));
            self.invalid_voters
                .extend(outside_votes.map(|vote| vote.validator));
            let invalid_indexes = find_invalid_items(&votes, Bisection::Parallel, |subset| {
                residual
                    .filter(|_| subset.len() == vote_count)
                    .unwrap_or_else(|| compute_residual(subset))
            });
            for index in invalid_indexes.into_iter().rev() {
                self.invalid_voters.push(votes.remove(index).validator);
            }
            sum = sum_votes(&votes);
        }
        self.accepted_sum = G1Point::sum([self.accepted_sum, sum]);
        self.accepted_voters
            .extend(votes.iter().map(|vote| vote.validator));
    }
}

fn sum_votes(votes: &[UncheckedVote]) -> G1Point {
    G1Point::sum(votes.iter().map(|vote| vote.signature))
}
