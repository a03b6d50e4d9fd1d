//! Compares the curve equation of Ed25519 with that of curve25519-dalek.

use crate::inputs::generate_bytes;
use certda_lanes::{Backend, EdwardsBackend};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use fastrand::Rng;

fn get_edwards_backend(backend: &dyn Backend) -> &dyn EdwardsBackend {
    (backend.get_edwards_backend()).expect("all lanes have Ed25519")
}

/// Mostly random. The others are 0, 1, -1, or repeat a digit at the edge of a carry.
fn generate_scalar(random: &mut Rng) -> Scalar {
    let mut bytes = generate_bytes::<32>(random);
    match random.u8(..12) {
        0 => return [Scalar::ZERO, Scalar::ONE, -Scalar::ONE][random.usize(..3)],
        1 => {
            bytes.fill([0x77, 0x7f, 0x80, 0x81, 0x88, 0x99, 0xff][random.usize(..7)]);
            bytes[31] &= 0x0f;
        }
        _ => {}
    }
    Scalar::from_bytes_mod_order(bytes)
}

/// Keys have every component of small order, and some have no other.
fn compare_commitments(backend: &dyn Backend, key_count: u64, check_count: usize) {
    let backend = get_edwards_backend(backend);
    for seed in 0..key_count {
        let random = &mut Rng::with_seed(seed);
        let secret = generate_scalar(random);
        let key = EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[random.usize(..8)];
        let table = (backend.build_table(&key.compress().0)).expect("the key is canonical");
        for index in 0..check_count {
            let h = generate_scalar(random);
            // The first result has small order.
            let s = if index == 0 {
                h * secret
            } else {
                generate_scalar(random)
            };
            let expected = EdwardsPoint::vartime_double_scalar_mul_basepoint(&h, &-key, &s);
            let actual = backend.compute_commitment(&table, h.as_bytes(), s.as_bytes());
            assert_eq!(actual, expected.compress().0, "seed {seed}, check {index}");
        }
    }
}

pub fn commitments_equal_those_of_dalek(backend: &dyn Backend) {
    compare_commitments(backend, 500, 10);
}

pub fn millions_of_commitments_equal_those_of_dalek(backend: &dyn Backend) {
    compare_commitments(backend, 20_000, 100);
}

/// Covers random bytes, and both signs with every `y` near 0 and near `p`.
pub fn only_canonical_encodings_of_points_have_tables(backend: &dyn Backend) {
    let random = &mut Rng::with_seed(8);
    let mut encodings: Vec<[u8; 32]> = (0..200).map(|_| generate_bytes(random)).collect();
    for (filler, highest_byte) in [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)] {
        encodings.extend((0..40).map(|offset| {
            let mut encoding = [filler; 32];
            (encoding[0], encoding[31]) = (filler ^ offset, highest_byte);
            encoding
        }));
    }
    for encoding in encodings {
        let point = CompressedEdwardsY(encoding).decompress();
        let is_canonical = point.is_some_and(|point| point.compress().0 == encoding);
        let table = get_edwards_backend(backend).build_table(&encoding);
        assert_eq!(table.is_some(), is_canonical, "{}", hex::encode(encoding));
    }
}
