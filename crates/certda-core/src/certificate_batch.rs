//! Verification of many certificates with few pairings.
//!
//! With random weights `r`, all certificates are valid when
//! `e(sum(r * signature), generator) = product(e(r * message, signers' key))`. The right side is
//! regrouped to need few Miller loops: one for each distinct bitmap or, if that is cheaper, one for
//! the whole committee and one for each set of validators that are absent from the same bitmaps.
//! Validators that vote at random thus cannot force a Miller loop for each certificate.

use crate::bls::{
    Bisection, G1Point, Pair, Residual, SubgroupResult, check_weighted_points, compute_missing,
    decode_signatures, find_invalid_items, generate_weights, get_backend, hash_messages,
};
use crate::{
    Certificate, CertificateError, Committee, Network, PointError, SignatureHint, SignerBitmap,
    ValidatorIndex, Verified, VoteMessage,
};
use std::borrow::Cow;
use std::collections::BTreeMap;

/// A certificate to check, with its hashed message if the caller already has it.
pub struct BatchItem {
    pub certificate: Certificate,
    /// Ignored if it is for another subject or timestamp.
    pub message: Option<VoteMessage>,
    pub signature_hint: Option<SignatureHint>,
}

impl From<Certificate> for BatchItem {
    fn from(certificate: Certificate) -> Self {
        Self {
            certificate,
            message: None,
            signature_hint: None,
        }
    }
}

/// A certificate that lacks only the pairing check.
struct Claim<'a> {
    item_index: usize,
    weight: u128,
    committee: &'a Committee,
    signers: &'a SignerBitmap,
    message: G1Point,
    signature: G1Point,
}

struct Claims<'a> {
    claims: Vec<Claim<'a>>,
    /// The weighted sum of all their signatures, if the subgroup check has computed it.
    signature_sum: Option<G1Point>,
    /// For each item, the result of the checks before the pairing.
    results: Vec<Result<(), CertificateError>>,
}

/// The weighted sum of the messages that have one bitmap.
struct BitmapGroup<'a> {
    signers: &'a SignerBitmap,
    message_sum: G1Point,
}

/// Returns one result for each item, in order. `random_seed` must be fresh and secret.
pub fn verify_certificates(
    network: &Network,
    items: Vec<BatchItem>,
    random_seed: [u8; 32],
) -> Vec<Result<Verified<Certificate>, CertificateError>> {
    let Claims {
        claims,
        signature_sum,
        mut results,
    } = decode_claims(network, &items, random_seed);
    let get_signature_sum =
        |subset: &[Claim]| signature_sum.filter(|_| subset.len() == claims.len());
    for claims in split_by_epoch(&claims) {
        let compute_batch_residual = |subset: &[Claim]| {
            compute_residual(claims[0].committee, subset, get_signature_sum(subset))
        };
        for index in find_invalid_items(claims, Bisection::Serial, compute_batch_residual) {
            results[claims[index].item_index] = Err(CertificateError::InvalidSignature);
        }
    }
    results
        .into_iter()
        .zip(items)
        .map(|(result, item)| result.map(|()| Verified::new_unchecked(item.certificate)))
        .collect()
}

/// Like [`verify_certificates`] where one invalid certificate rejects the batch, so that a failure
/// costs no search.
pub fn verify_all_certificates(
    network: &Network,
    certificates: Vec<Certificate>,
    random_seed: [u8; 32],
) -> Result<Vec<Verified<Certificate>>, CertificateError> {
    let items: Vec<_> = certificates.into_iter().map(BatchItem::from).collect();
    let Claims {
        claims,
        signature_sum,
        results,
    } = decode_claims(network, &items, random_seed);
    results.into_iter().collect::<Result<(), _>>()?;
    let is_valid = |subset: &[Claim]| {
        let signature_sum = signature_sum.filter(|_| subset.len() == claims.len());
        compute_residual(subset[0].committee, subset, signature_sum).is_valid()
    };
    if !split_by_epoch(&claims).all(is_valid) {
        return Err(CertificateError::InvalidSignature);
    }
    Ok((items.into_iter())
        .map(|item| Verified::new_unchecked(item.certificate))
        .collect())
}

fn decode_claims<'a>(
    network: &'a Network,
    items: &'a [BatchItem],
    random_seed: [u8; 32],
) -> Claims<'a> {
    let mut results = vec![Ok(()); items.len()];
    let (mut candidates, mut encodings) = (Vec::new(), Vec::new());
    for (item_index, item) in items.iter().enumerate() {
        match item.certificate.check_committee(network) {
            Ok(committee) => {
                candidates.push((item_index, committee));
                encodings.push((item.certificate.signature, item.signature_hint));
            }
            Err(error) => results[item_index] = Err(error),
        }
    }
    let mut claims = Vec::with_capacity(items.len());
    for ((item_index, committee), signature) in
        candidates.into_iter().zip(decode_signatures(&encodings))
    {
        match signature {
            Ok(signature) => claims.push(Claim {
                item_index,
                weight: 0,
                committee,
                signers: &items[item_index].certificate.signers,
                message: G1Point::default(),
                signature,
            }),
            Err(error) => results[item_index] = Err(error.into()),
        }
    }
    // Equal epochs and bitmaps become adjacent, in every half of a bisection too.
    claims.sort_by_key(|claim| (claim.committee.epoch(), claim.signers));
    for (claim, weight) in claims.iter_mut().zip(generate_weights(&random_seed)) {
        claim.weight = weight;
    }
    let signature_sum = match check_weighted_points(&list_weighted_signatures(&claims)) {
        SubgroupResult::Sum(sum) => Some(sum),
        SubgroupResult::Each(are_inside) => {
            for (claim, _) in (claims.iter().zip(are_inside)).filter(|(_, is_inside)| !is_inside) {
                results[claim.item_index] = Err(PointError::NotInSubgroup.into());
            }
            claims.retain(|claim| results[claim.item_index].is_ok());
            None
        }
    };
    let cached_messages = claims.iter().map(|claim| {
        let item = &items[claim.item_index];
        let bytes = item.certificate.encode_message(network.id());
        (item.message.and_then(|cached| cached.get_point_for(&bytes))).ok_or(bytes)
    });
    let messages = compute_missing(cached_messages, hash_messages);
    for (claim, message) in claims.iter_mut().zip(messages) {
        claim.message = message;
    }
    Claims {
        claims,
        signature_sum,
        results,
    }
}

fn split_by_epoch<'a, 'b>(claims: &'a [Claim<'b>]) -> impl Iterator<Item = &'a [Claim<'b>]> {
    claims.chunk_by(|left, right| left.committee.epoch() == right.committee.epoch())
}

fn list_weighted_signatures(claims: &[Claim]) -> Vec<(u128, G1Point)> {
    (claims.iter().map(|claim| (claim.weight, claim.signature))).collect()
}

fn compute_residual(
    committee: &Committee,
    claims: &[Claim],
    signature_sum: Option<G1Point>,
) -> Residual {
    let split_claims = || claims.chunk_by(|left, right| left.signers == right.signers);
    let signatures = match signature_sum {
        Some(sum) => vec![(1, sum)],
        None => list_weighted_signatures(claims),
    };
    let messages = split_claims()
        .map(|group| Vec::from_iter(group.iter().map(|claim| (claim.weight, claim.message))));
    let sums = G1Point::sum_weighted_groups([signatures].into_iter().chain(messages));
    let signature = sums[0];
    let groups: Vec<_> = (split_claims().zip(&sums[1..]))
        .map(|(group, message_sum)| BitmapGroup {
            signers: group[0].signers,
            message_sum: *message_sum,
        })
        .collect();
    let pairs = pair_by_non_signer(committee, &groups)
        .unwrap_or_else(|| pair_by_bitmap(committee, &groups));
    Residual::compute_prepared(signature, &pairs)
}

fn pair_by_bitmap<'a>(committee: &'a Committee, groups: &[BitmapGroup]) -> Vec<Pair<'a>> {
    let keys = committee.vote_keys();
    groups
        .iter()
        .map(|group| (group.message_sum, keys.prepare_quorum_key(group.signers)))
        .collect()
}

/// Pairs all messages with the whole committee's key, and takes the non-signers back out. Returns
/// `None` unless that is cheaper than [`pair_by_bitmap`].
fn pair_by_non_signer<'a>(
    committee: &'a Committee,
    groups: &[BitmapGroup],
) -> Option<Vec<Pair<'a>>> {
    // Two distinct bitmaps have a non-signer, so this plan needs two loops as well.
    if groups.len() <= 2 {
        return None;
    }
    let mut validators_by_absences = BTreeMap::<Vec<usize>, Vec<ValidatorIndex>>::new();
    for validator in committee.thresholds().validator_indexes() {
        let absences: Vec<_> = (0..groups.len())
            .filter(|index| !groups[*index].signers.contains(validator))
            .collect();
        if !absences.is_empty() {
            validators_by_absences
                .entry(absences)
                .or_default()
                .push(validator);
        }
    }
    // Only a single validator's key has cached lines.
    let cached_count = (validators_by_absences.values())
        .filter(|validators| validators.len() == 1)
        .count();
    let (backend, summed_count) = (get_backend(), validators_by_absences.len() - cached_count);
    if backend.estimate_pairing_cost(cached_count + 1, summed_count)
        >= backend.estimate_pairing_cost(0, groups.len())
    {
        return None;
    }
    let (keys, all_groups) = (committee.vote_keys(), Vec::from_iter(0..groups.len()));
    let subsets = validators_by_absences.keys().chain([&all_groups]);
    let mut sums = G1Point::sum_subsets(
        groups.iter().map(|group| group.message_sum),
        &Vec::from_iter(subsets.map(Vec::as_slice)),
    );
    let total = (sums.pop()?, Cow::Borrowed(keys.total()));
    let corrections = (sums.iter().zip(validators_by_absences.values()))
        .map(|(messages, validators)| (messages.negate(), keys.prepare_sum(validators)));
    Some(corrections.chain([total]).collect())
}
