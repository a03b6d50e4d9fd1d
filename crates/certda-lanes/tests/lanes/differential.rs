//! Compares a backend with blst's own single operations.

use crate::inputs::*;
use blst::min_sig::{SecretKey, Signature};
use blst::{blst_fp, blst_fp12, blst_p1, blst_p2_affine};
use certda_lanes::{Backend, Lines, Point, SignedMessage, WeightedPoint, compute_root_hint};
use fastrand::Rng;

/// Covers both layouts, with and without a full vector before them.
const MAX_BATCH_LENGTH: usize = 17;
const LONG_KEY_COUNT: u64 = 250_000;
/// The square root of `-1/Z`, for which the denominator of the SWU map is zero.
const EXCEPTIONAL_INPUT: &str = "01f7462c8b6cbf74db38f4a9a3d71bda12f01df4948d09ff\
                                 046edbdd403fc31088b69520ee5c57fb7cc51062bde821b8";

fn compare_signatures(backend: &dyn Backend, key: &SecretKey, count: usize, random: &mut Rng) {
    let buffers: Vec<_> = (0..count).map(|_| generate_bytes::<200>(random)).collect();
    let messages: Vec<_> = (buffers.iter())
        .map(|buffer| &buffer[..random.usize(..200)])
        .collect();
    let hashes: Vec<_> = messages.iter().copied().map(hash_message).collect();
    let expected: Vec<_> = (hashes.iter())
        .map(|hash| SignedMessage {
            hash: *hash,
            signature: sign_point(hash, key),
        })
        .collect();
    // No hints, right ones, or a mixture with absent, random and slightly wrong ones.
    let variants = [0..1, 1..2, 0..4][random.usize(..3)].clone();
    let add_hint = |message| {
        let mut hint = compute_root_hint(message, DOMAIN);
        match random.u8(variants.clone()) {
            0 => return (message, None),
            1 => {}
            2 => hint = generate_bytes(random),
            _ => hint[0] ^= 1 << random.u8(5..8),
        }
        (message, Some(hint))
    };
    let hinted_messages: Vec<_> = messages.iter().copied().map(add_hint).collect();
    let actual = backend.sign_messages(&hinted_messages, DOMAIN, key);
    assert_eq!(actual, expected, "key {}", hex::encode(key.to_bytes()));
    assert_eq!(backend.hash_messages(&messages, DOMAIN), hashes);
}

/// Returns the number of signatures. Each seed gives a key and a batch.
fn compare_random_signatures(backend: &dyn Backend, seeds: impl Iterator<Item = u64>) -> usize {
    let compare_batch = |seed| {
        let random = &mut Rng::with_seed(seed);
        let count = random.usize(0..=MAX_BATCH_LENGTH);
        compare_signatures(backend, &generate_key(random), count, random);
        count
    };
    seeds.map(compare_batch).sum()
}

pub fn signatures_equal_those_of_blst(backend: &dyn Backend) {
    compare_random_signatures(backend, 0..200);
}

pub fn millions_of_signatures_equal_those_of_blst(backend: &dyn Backend) {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let signature_count: usize = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count as u64)
            .map(|first_seed| (first_seed..LONG_KEY_COUNT).step_by(thread_count))
            .map(|seeds| scope.spawn(move || compare_random_signatures(backend, seeds)))
            .collect();
        (threads.into_iter())
            .map(|thread| thread.join().expect("a comparison failed"))
            .sum()
    });
    println!("{signature_count} signatures under {LONG_KEY_COUNT} keys");
}

/// Zero digits, the largest digits, carries through all digits, and a zero or largest half.
pub fn exceptional_keys_sign_as_in_blst(backend: &dyn Backend) {
    let repeat_digit = |digit: u128| (0..25).fold(0, |sum, index| sum | digit << (5 * index));
    let small_keys = [1, 2, 15, 16, 17, 31, 32, 1 << 127, u128::MAX]
        .into_iter()
        .chain([15, 16, 17, 31].map(repeat_digit))
        .chain(Z_SQUARED - 2..=Z_SQUARED + 2);
    let large_keys = [
        "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000000",
        "73eda753299d7d483339d80809a1d80553bda402fffe5bfefffffffeffffffff",
        "4000000000000000000000000000000000000000000000000000000000000000",
        "3fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
    ];
    let random = &mut Rng::with_seed(1);
    for digits in (small_keys.map(|key| format!("{key:x}"))).chain(large_keys.map(String::from)) {
        compare_signatures(backend, &parse_key(&digits), 10, random);
    }
    // The keys `a + b lambda` with short `a` and `b`. Only among them are the operands of the last
    // addition equal.
    for (a, b) in (-10..=10).flat_map(|a| (-10..=10).map(move |b| (a, b))) {
        if let Some(key) = create_short_key(a, b) {
            compare_signatures(backend, &key, 4, random);
        }
    }
}

/// Zero, a zero denominator, and pairs whose points are equal or opposite.
pub fn exceptional_inputs_map_as_in_blst(backend: &dyn Backend) {
    let minus_one = MODULUS.replace("aaab", "aaaa");
    // Each integer, and its value modulo `p`.
    let integers = [
        ("0", "0"),
        (MODULUS, "0"),
        ("1", "1"),
        (&minus_one, &minus_one),
        (EXCEPTIONAL_INPUT, EXCEPTIONAL_INPUT),
    ];
    let (mut inputs, mut expected) = (Vec::new(), Vec::new());
    for (first, second) in (integers.iter()).flat_map(|first| integers.map(|other| (first, other)))
    {
        inputs.push(parse_hex(&format!("{:0>128}{:0>128}", first.0, second.0)));
        let ([mut u, mut v], mut point) = ([blst_fp::default(); 2], blst_p1::default());
        // SAFETY: blst reads 48 bytes for each element, and the other pointers are references.
        unsafe {
            blst::blst_fp_from_bendian(&mut u, parse_hex::<48>(first.1).as_ptr());
            blst::blst_fp_from_bendian(&mut v, parse_hex::<48>(second.1).as_ptr());
            blst::blst_map_to_g1(&mut point, &u, &v);
        }
        expected.push(convert_to_affine(&point));
    }
    assert!(expected.contains(&Point::default()));
    compare_in_batches(&inputs, &expected, |batch| backend.map_to_group(batch));
}

/// Runs `operation` on batches of every length, which moves each input through the lanes.
fn compare_in_batches<T, R: PartialEq + std::fmt::Debug>(
    inputs: &[T],
    expected: &[R],
    operation: impl Fn(&[T]) -> Vec<R>,
) {
    for length in 1..=MAX_BATCH_LENGTH {
        let actual: Vec<_> = inputs.chunks(length).flat_map(&operation).collect();
        assert_eq!(actual, expected, "batches of {length}");
    }
}

/// Covers infinity, points of each small prime order, and their sums with points of G1.
pub fn subgroup_checks_equal_those_of_blst(backend: &dyn Backend) {
    let random = &mut Rng::with_seed(2);
    let mut points = vec![Point::default()];
    for prime in COFACTOR_PRIMES.repeat(4) {
        let (outside, inside) = (generate_curve_point(random), generate_group_point(random));
        let torsion = generate_torsion_point(prime, random);
        points.extend([outside, inside, torsion, add_points(&inside, &torsion)]);
    }
    let expected: Vec<_> = (points.iter())
        .map(|point| Signature::from(*point).subgroup_check())
        .collect();
    assert!(expected.iter().filter(|is_inside| !**is_inside).count() > 50);
    compare_in_batches(&points, &expected, |batch| backend.check_subgroup(batch));
}

/// Covers all flags with `x` on the curve, off it, zero, and at least `p`.
pub fn decompression_equals_that_of_blst(backend: &dyn Backend) {
    let random = &mut Rng::with_seed(3);
    let above_modulus = MODULUS.replace("aaab", "aaaf");
    let mut coordinates = Vec::from(["0", "4", MODULUS, &above_modulus].map(parse_hex::<48>));
    coordinates.extend((0..30).map(|_| generate_bytes::<48>(random)));
    let mut encodings = Vec::new();
    for mut encoding in coordinates {
        for flags in 0..8 {
            encoding[0] = encoding[0] & 0x1f | flags << 5;
            encodings.push(encoding);
        }
    }
    let expected: Vec<_> = (encodings.iter())
        .map(|encoding| Signature::uncompress(encoding).map(Point::from))
        .collect();
    assert!(expected.iter().flatten().count() > 10);
    compare_in_batches(&encodings, &expected, |batch| {
        backend.decompress_points(batch)
    });
}

fn multiply_by_weight((weight, point): &WeightedPoint) -> Point {
    let bytes = weight.to_be_bytes();
    let high = multiply_point(point, &bytes[..8]);
    let high = negate_point(&multiply_point(&high, &Z_SQUARED.to_be_bytes()));
    add_points(&multiply_point(point, &bytes[8..]), &high)
}

/// Few distinct points and weights make equal and opposite summands frequent.
pub fn weighted_sums_equal_those_of_blst(backend: &dyn Backend) {
    let random = &mut Rng::with_seed(4);
    let (first, second) = (generate_group_point(random), generate_group_point(random));
    let points = [first, negate_point(&first), second, Point::default()];
    let weights = [0, 1, 1 << 64, u128::MAX, random.u128(..)];
    let shapes: [&[usize]; 8] = [
        &[],
        &[1],
        &[0, 2],
        &[1; 19],
        &[9],
        &[3, 0, 70, 1, 1, 12],
        &[200, 16, 900],
        &[32, 33, 1, 33, 31],
    ];
    for (shape, is_random) in shapes.iter().flat_map(|s| [(s, false), (s, true)]) {
        let mut generate_term = || match is_random {
            true => (random.u128(..), generate_group_point(random)),
            false => (weights[random.usize(..5)], points[random.usize(..4)]),
        };
        let groups: Vec<Vec<_>> = (shape.iter())
            .map(|length| (0..*length).map(|_| generate_term()).collect())
            .collect();
        let sum_group = |group: &Vec<_>| {
            (group.iter().map(multiply_by_weight))
                .fold(Point::default(), |sum, term| add_points(&sum, &term))
        };
        let actual = backend.sum_weighted(&groups.iter().map(Vec::as_slice).collect::<Vec<_>>());
        assert_eq!(actual, groups.iter().map(sum_group).collect::<Vec<_>>());
        for (group, expected) in groups.iter().zip(actual) {
            assert_eq!(backend.sum_and_check_subgroup(group), Some(expected));
        }
    }
}

/// One point, or two whose components cancel in a plain sum, at any index and of every prime order.
pub fn checked_sums_refuse_points_outside_the_subgroup(backend: &dyn Backend) {
    let random = &mut Rng::with_seed(7);
    let points: Vec<_> = (0..100).map(|_| generate_group_point(random)).collect();
    for (round, prime) in COFACTOR_PRIMES.repeat(8).into_iter().enumerate() {
        let mut terms: Vec<_> = points.iter().map(|own| (random.u128(..), *own)).collect();
        terms[0].0 = 1;
        let torsion = generate_torsion_point(prime, random);
        let first_index = random.usize(..50) * (round % 3);
        for (offset, torsion) in [torsion, negate_point(&torsion)].iter().enumerate() {
            let point = &mut terms[first_index + offset].1;
            *point = add_points(point, torsion);
            assert_eq!(backend.sum_and_check_subgroup(&terms), None, "{round}");
        }
    }
}

/// Covers every window width. Few distinct points make equal and opposite summands frequent.
pub fn subset_sums_equal_those_of_blst(backend: &dyn Backend) {
    let random = &mut Rng::with_seed(9);
    let mut pool = Vec::from_iter((0..100).map(|_| generate_group_point(random)));
    (pool[0], pool[1]) = (Point::default(), negate_point(&pool[2]));
    for point_count in [0, 1, 3, 10, 30, 100, 256, 700, 3000] {
        for (subset_count, pool_length) in [(0, 4), (1, 4), (8, 100), (21, 4), (101, 100)] {
            let points =
                Vec::from_iter((0..point_count).map(|_| pool[random.usize(..pool_length)]));
            let subsets = Vec::from_iter((0..subset_count).map(|_| {
                let density = [0, 1, 33, 90, 100][random.usize(..5)];
                Vec::from_iter((0..point_count).filter(|_| random.u8(..100) < density))
            }));
            let expected = subsets.iter().map(|subset| {
                let mut sum = blst_p1::default();
                let pointer = &raw mut sum;
                for index in subset {
                    // SAFETY: `pointer` is the only access to `sum`, and an output may be an input.
                    unsafe {
                        blst::blst_p1_add_or_double_affine(pointer, pointer, &points[*index])
                    };
                }
                convert_to_affine(&sum)
            });
            let slices = Vec::from_iter(subsets.iter().map(Vec::as_slice));
            let actual = backend.sum_subsets(&points, &slices);
            assert_eq!(
                actual,
                Vec::from_iter(expected),
                "{subset_count} subsets of {point_count}"
            );
        }
    }
}

/// Returns a random key's lines, and its Miller loop with a random point.
fn generate_pairing(random: &mut Rng) -> (Point, Lines, blst_fp12) {
    let (point, key) = (generate_group_point(random), generate_key(random));
    let key: blst_p2_affine = key.sk_to_pk().into();
    (
        point,
        Lines::new(&key),
        blst_fp12::miller_loop(&key, &point),
    )
}

fn compare_pairings(backend: &dyn Backend, seeds: std::ops::Range<u64>) {
    for seed in seeds {
        let random = &mut Rng::with_seed(seed);
        let pairings: Vec<_> = (0..seed % 5).map(|_| generate_pairing(random)).collect();
        let factors: Vec<_> = pairings
            .iter()
            .map(|(point, lines, _)| (*point, lines))
            .collect();
        let expected =
            (pairings.iter()).fold(blst_fp12::default(), |product, pairing| product * pairing.2);
        assert_eq!(
            backend.multiply_pairings(&factors),
            expected.final_exp(),
            "seed {seed}"
        );
    }
}

pub fn pairings_equal_those_of_blst(backend: &dyn Backend) {
    compare_pairings(backend, 0..100);
    let (point, lines, _) = generate_pairing(&mut Rng::with_seed(0));
    let inverse_factors = [(point, &lines), (negate_point(&point), &lines)];
    assert_eq!(
        backend.multiply_pairings(&inverse_factors),
        blst_fp12::default()
    );
}

/// The counts surround the first use of the lanes, and the reductions between their lines.
pub fn pairings_with_normalized_lines_equal_those_of_blst(backend: &dyn Backend) {
    let random = &mut Rng::with_seed(10);
    let mut pairings = Vec::from_iter((0..1000).map(|_| generate_pairing(random)));
    for (_, lines, _) in &mut pairings[2..] {
        lines.normalize();
        assert!(lines.is_normalized());
    }
    for count in [1, 15, 16, 17, 31, 32, 33, 56, 57, 100, 112, 113, 998] {
        // With two, one and no factors whose lines are not normalized.
        for selected in [0, 1, 2].map(|start| &pairings[start..2 + count]) {
            let factors = Vec::from_iter(selected.iter().map(|(point, lines, _)| (*point, lines)));
            let expected =
                (selected.iter()).fold(blst_fp12::default(), |product, own| product * own.2);
            assert_eq!(
                backend.multiply_pairings(&factors),
                expected.final_exp(),
                "{count}"
            );
        }
    }
}

pub fn many_pairings_equal_those_of_blst(backend: &dyn Backend) {
    compare_pairings(backend, 0..50_000);
}
