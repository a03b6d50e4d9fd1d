//! Inputs that a faulty writer or validator would choose.

use crate::inputs::*;
use certda_lanes::{Backend, RootHint, SignedMessage, compute_root_hint};
use fastrand::Rng;

const CANDIDATE_FLAGS: u8 = 0xc0;

/// Returns `left + sign * right` modulo 2^384.
fn add_integers(left: &RootHint, sign: i16, right: &RootHint) -> RootHint {
    let (mut sum, mut carry) = (*left, 0);
    for (byte, addend) in sum.iter_mut().zip(right).rev() {
        carry += i16::from(*byte) + sign * i16::from(*addend);
        (*byte, carry) = (carry.to_le_bytes()[0], carry >> 8);
    }
    sum
}

/// With all four pairs of candidates: the right sum, its negation, and zero, each also plus `p` and
/// `2p`, and the sum of another message.
fn craft_hints(message: &[u8]) -> Vec<RootHint> {
    let [sum, other] = [message, b"other"].map(|message| {
        let mut hint = compute_root_hint(message, DOMAIN);
        hint[0] &= !CANDIDATE_FLAGS;
        hint
    });
    let modulus = parse_hex(MODULUS);
    let mut sums = vec![other, parse_hex("1"), [0xff; 48]];
    for residue in [sum, add_integers(&modulus, -1, &sum), [0; 48]] {
        sums.extend([0, 1, 2].map(|multiple| add_integers(&residue, multiple, &modulus)));
    }
    let set_flags = |mut hint: RootHint, flags: u8| {
        hint[0] = hint[0] & !CANDIDATE_FLAGS | flags << 6;
        hint
    };
    (sums
        .into_iter()
        .flat_map(|sum| [0, 1, 2, 3].map(|flags| set_flags(sum, flags))))
    .collect()
}

/// The other lanes have right hints, so the crafted one alone decides whether the roots are computed.
pub fn crafted_hints_change_no_signature_in_any_lane(backend: &dyn Backend) {
    let random = &mut Rng::with_seed(11);
    let key = generate_key(random);
    for length in [1, 2, 4, 9] {
        let messages = Vec::from_iter((0..length).map(|_| generate_bytes::<40>(random)));
        let expected = Vec::from_iter(messages.iter().map(|message| {
            let hash = hash_message(message);
            let signature = sign_point(&hash, &key);
            SignedMessage { hash, signature }
        }));
        let hinted = Vec::from_iter(
            (messages.iter()).map(|own| (&own[..], Some(compute_root_hint(own, DOMAIN)))),
        );
        for (lane, message) in messages.iter().enumerate() {
            for hint in craft_hints(message) {
                let mut batch = hinted.clone();
                batch[lane].1 = Some(hint);
                let actual = backend.sign_messages(&batch, DOMAIN, &key);
                assert_eq!(actual, expected, "lane {lane}, hint {}", hex::encode(hint));
            }
        }
    }
}

/// Opposite components cancel if their weights are equal, which shows that the weights must be secret.
/// Any other weight fails, also where it differs in one ternary digit or by a multiple of the order.
pub fn every_bit_of_a_weight_takes_part_in_the_subgroup_check(backend: &dyn Backend) {
    let random = &mut Rng::with_seed(12);
    for (prime, term_count) in COFACTOR_PRIMES.into_iter().zip([96, 300, 2, 10, 30]) {
        let generate_term = |_| (random.u128(..), generate_group_point(random));
        let mut terms = Vec::from_iter((0..term_count).map(generate_term));
        let torsion = generate_torsion_point(prime, random);
        terms[0] = (0, add_points(&terms[0].1, &torsion));
        terms[1] = (0, add_points(&terms[1].1, &negate_point(&torsion)));
        let single_digits =
            (0..=40).flat_map(|index| [0, 64].map(|half| 3_u128.pow(index) << half));
        let single_bits = (0..128).map(|index| 1 << index);
        for weight in single_digits
            .chain(single_bits)
            .chain([prime.into(), u128::MAX])
        {
            terms[1].0 = weight;
            assert_eq!(
                backend.sum_and_check_subgroup(&terms),
                None,
                "{prime}, {weight}"
            );
        }
        terms[0].0 = terms[1].0;
        assert!(backend.sum_and_check_subgroup(&terms).is_some(), "{prime}");
    }
}
