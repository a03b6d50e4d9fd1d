//! A known-answer test of every operation, in every lane. It takes about five milliseconds.

use crate::edwards::{BASE_POINT, EdwardsBackend};
use crate::{Backend, Lines, compute_root_hint};
use blst::min_sig::{SecretKey, Signature};

const DOMAIN: &[u8] = b"self-test";
/// Eight messages fill the lanes, and the other two take the layout for short batches.
const MESSAGE_COUNT: u8 = 10;
/// The result of [`compute_checksum`] with blst.
const EXPECTED_CHECKSUM: [u8; 32] = [
    0x87, 0x40, 0x93, 0xa4, 0x2c, 0x1b, 0x13, 0xac, 0x3d, 0x6a, 0x25, 0xc8, 0x3f, 0x9c, 0x19, 0x94,
    0xb1, 0x53, 0x73, 0xa8, 0xa7, 0x2e, 0xda, 0xcd, 0xc9, 0x76, 0x11, 0xba, 0xb3, 0x61, 0xd4, 0x58,
];

pub fn run_self_test(backend: &dyn Backend) -> bool {
    compute_checksum(backend) == Some(EXPECTED_CHECKSUM)
        && backend
            .get_edwards_backend()
            .is_none_or(check_edwards_backend)
}

/// With the base point as the key, `(h + 1) B - hA` is the base point.
fn check_edwards_backend(backend: &dyn EdwardsBackend) -> bool {
    let (mut h, mut s) = (EXPECTED_CHECKSUM, EXPECTED_CHECKSUM);
    (s[0], h[31], s[31]) = (h[0] + 1, 0x0b, 0x0b);
    let table = backend.build_table(&BASE_POINT);
    table.is_some_and(|table| backend.compute_commitment(&table, &h, &s) == BASE_POINT)
}

fn compute_checksum(backend: &dyn Backend) -> Option<[u8; 32]> {
    let key = SecretKey::key_gen(&[1; 32], &[]).ok()?;
    let bytes: Vec<u8> = (0..MESSAGE_COUNT).collect();
    // The first vector has no hints, and the last one has.
    let create_hint =
        |message: &[u8]| (message[0] >= 8).then(|| compute_root_hint(message, DOMAIN));
    let messages = Vec::from_iter(
        bytes
            .chunks(1)
            .map(|message| (message, create_hint(message))),
    );
    let signed = backend.sign_messages(&messages, DOMAIN, &key);
    let encodings: Vec<_> = (signed.iter())
        .map(|signed| Signature::from(signed.signature).compress())
        .collect();
    let points: Result<Vec<_>, _> = backend.decompress_points(&encodings).into_iter().collect();
    let mut points = points.ok()?;
    let terms: Vec<_> = (u128::MAX / 7..).zip(points.iter().copied()).collect();
    let sum = *backend.sum_weighted(&[&terms]).first()?;
    let mut sums = backend.sum_subsets(&points, &[&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9], &[1, 4, 9]]);
    sums.extend([sum, backend.sum_digits(&terms).combine()]);
    // The compressed point with `x = 4` is on the curve and outside G1.
    let mut outside = [0; 48];
    (outside[0], outside[47]) = (0x80, 4);
    *points.first_mut()? = Signature::uncompress(&outside).ok()?.into();

    let mut output = encodings.into_flattened();
    output.extend(sums.iter().flat_map(|sum| Signature::from(*sum).compress()));
    output.extend(backend.check_subgroup(&points).into_iter().map(u8::from));
    // SAFETY: the constant is initialized at compile time and never written.
    let lines = Lines::new(&unsafe { blst::BLS12_381_G2 });
    let mut normalized = lines.clone();
    normalized.normalize();
    // Fewer factors with normalized lines would not get a lane each.
    let factors = (points[1..].iter().cycle().take(32)).map(|point| (*point, &normalized));
    let factors = Vec::from_iter(factors.chain([(sum, &lines)]));
    output.extend(backend.multiply_pairings(&factors).to_bendian());
    let mut checksum = [0; 32];
    // SAFETY: blst writes 32 bytes, and the input's pointer comes with its length.
    unsafe { blst::blst_sha256(checksum.as_mut_ptr(), output.as_ptr(), output.len()) };
    Some(checksum)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expected_checksum_is_that_of_blst() {
        let checksum = compute_checksum(crate::BLST_BACKEND);
        assert_eq!(checksum, Some(EXPECTED_CHECKSUM));
    }
}
