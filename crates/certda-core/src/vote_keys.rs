//! A committee's vote keys: their validation, and their sums.

use crate::bls::{
    Bisection, G1Point, G2Point, PreparedG2Point, Residual, find_invalid_items, generate_weights,
};
use crate::{NetworkError, SignerBitmap, ValidatorIndex, ValidatorInfo, hash_with_domain};
use std::borrow::Cow;
use std::sync::OnceLock;
use std::thread;

/// A key takes about 0.5 ms to check, so fewer keys than this do not repay a thread.
const MIN_KEYS_PER_THREAD: usize = 16;

/// Finite keys of the subgroup with valid proofs of possession, in validator order.
#[derive(Debug)]
pub(crate) struct VoteKeys {
    keys: Vec<G2Point>,
    /// Filled for a validator when a batch first pairs with its key alone.
    prepared_keys: Vec<OnceLock<PreparedG2Point>>,
    total: PreparedG2Point,
}

impl VoteKeys {
    /// Checks a large committee on several threads, because every process start waits for it.
    pub fn verify(validators: &[ValidatorInfo]) -> Result<Self, NetworkError> {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let chunk_length = validators
            .len()
            .div_ceil(core_count)
            .max(MIN_KEYS_PER_THREAD);
        let chunks: Result<Vec<_>, _> = thread::scope(|scope| {
            let jobs: Vec<_> = (0..)
                .step_by(chunk_length)
                .zip(validators.chunks(chunk_length))
                .map(|(first_index, chunk)| {
                    let job = move || verify_keys(first_index, chunk);
                    let spawn = || thread::Builder::new().spawn_scoped(scope, job).ok();
                    (job, (first_index > 0).then(spawn).flatten())
                })
                .collect();
            // The first chunk, and any whose thread could not start, runs on this thread.
            jobs.into_iter()
                .map(|(job, handle)| {
                    handle
                        .and_then(|handle| handle.join().ok())
                        .unwrap_or_else(job)
                })
                .collect()
        });
        Ok(Self::new(chunks?.concat()))
    }

    /// The keys of `validators`, which differ from these only at `seats`.
    pub fn replace_keys(
        &self,
        validators: &[ValidatorInfo],
        seats: impl IntoIterator<Item = ValidatorIndex>,
    ) -> Result<Self, NetworkError> {
        let mut keys = self.keys.clone();
        for index in seats.into_iter().map(ValidatorIndex::to_usize) {
            keys[index] = verify_keys(index, &validators[index..=index])?[0];
        }
        Ok(Self::new(keys))
    }

    fn new(keys: Vec<G2Point>) -> Self {
        Self {
            total: PreparedG2Point::new(G2Point::sum(keys.iter().copied())),
            prepared_keys: vec![OnceLock::new(); keys.len()],
            keys,
        }
    }

    /// The sum of all keys.
    pub fn total(&self) -> &PreparedG2Point {
        &self.total
    }

    /// [`Self::sum_keys`], prepared for a pairing.
    pub fn prepare_sum(&self, validators: &[ValidatorIndex]) -> Cow<'_, PreparedG2Point> {
        let sum_keys = || self.sum_keys(validators.iter().copied());
        match validators {
            [validator] => {
                let prepare = || PreparedG2Point::new_normalized(sum_keys());
                Cow::Borrowed(self.prepared_keys[validator.to_usize()].get_or_init(prepare))
            }
            _ => Cow::Owned(PreparedG2Point::new(sum_keys())),
        }
    }

    /// The sum of the keys of `validators`, which must be in the committee.
    pub fn sum_keys(&self, validators: impl IntoIterator<Item = ValidatorIndex>) -> G2Point {
        G2Point::sum(
            validators
                .into_iter()
                .map(|validator| self.keys[validator.to_usize()]),
        )
    }

    /// The key of a quorum. Its non-signers are fewer than its signers, so they are subtracted.
    pub fn prepare_quorum_key(&self, signers: &SignerBitmap) -> Cow<'_, PreparedG2Point> {
        if signers.signer_count() == self.keys.len() {
            return Cow::Borrowed(&self.total);
        }
        let negated_non_signers = (0..=u16::MAX)
            .zip(&self.keys)
            .filter(|(index, _)| !signers.contains(ValidatorIndex(*index)))
            .map(|(_, key)| key.negate());
        let key = G2Point::sum(negated_non_signers.chain([self.total.point()]));
        Cow::Owned(PreparedG2Point::new(key))
    }

    /// The residual of a quorum's `signature` over `message`.
    pub fn compute_residual(
        &self,
        signers: &SignerBitmap,
        message: G1Point,
        signature: G1Point,
    ) -> Residual {
        Residual::compute_prepared(signature, &[(message, self.prepare_quorum_key(signers))])
    }
}

struct PossessionClaim {
    key: G2Point,
    weight: u128,
    weighted_message: G1Point,
    proof: G1Point,
}

/// Checks the proofs in one batch. Its weights are a hash of the whole batch, so that no choice of
/// keys and proofs can anticipate them.
fn verify_keys(
    first_index: usize,
    validators: &[ValidatorInfo],
) -> Result<Vec<G2Point>, NetworkError> {
    let inputs: Vec<_> = validators
        .iter()
        .map(|validator| (validator.vote_key, validator.proof_of_possession))
        .collect();
    let weights = generate_weights(&hash_with_domain("certda/v1/possession-weights", &inputs));
    let mut claims = Vec::with_capacity(inputs.len());
    for ((index, (key, proof)), weight) in (first_index..).zip(inputs).zip(weights) {
        let invalid_point = |field| {
            move |cause| NetworkError::InvalidPoint {
                index,
                field,
                cause,
            }
        };
        claims.push(PossessionClaim {
            key: G2Point::decompress(&key.0).map_err(invalid_point("vote_key"))?,
            proof: G1Point::decompress(&proof.0).map_err(invalid_point("proof_of_possession"))?,
            weight,
            weighted_message: G1Point::sum_weighted([(weight, key.hash_possession_message())]),
        });
    }
    let invalid_indexes = find_invalid_items(&claims, Bisection::Serial, |claims| {
        Residual::compute(
            G1Point::sum_weighted(claims.iter().map(|claim| (claim.weight, claim.proof))),
            claims
                .iter()
                .map(|claim| (claim.weighted_message, claim.key)),
        )
    });
    match invalid_indexes.first() {
        Some(offset) => Err(NetworkError::InvalidProofOfPossession {
            index: first_index + offset,
        }),
        None => Ok(claims.iter().map(|claim| claim.key).collect()),
    }
}
