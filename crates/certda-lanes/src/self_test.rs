//! A known-answer test of every operation, in every lane. It takes about three milliseconds.

use crate::edwards::{BASE_POINT, EdwardsBackend};
use crate::{Backend, Lines, compute_root_hint};
use blst::min_sig::{SecretKey, Signature};

const DOMAIN: &[u8] = b"self-test";
/// Eight messages fill the lanes, and the other two take the layout for short batches.
const MESSAGE_COUNT: u8 = 10;
/// The result of [`compute_checksum`] with blst.
const EXPECTED_CHECKSUM: [u8; 32] = [
    0xb1, 0x69, 0x1f, 0x42, 0x17, 0xf7, 0x5e, 0xed, 0x57, 0x1a, 0x0d, 0x79, 0xa5, 0x62, 0x78, 0xbc,
    0x5e, 0x73, 0x09, 0x80, 0xab, 0x48, 0x43, 0x23, 0x40, 0x34, 0x57, 0x16, 0x40, 0xd0, 0x23, 0x95,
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
    // The compressed point with `x = 4` is on the curve and outside G1.
    let mut outside = [0; 48];
    (outside[0], outside[47]) = (0x80, 4);
    *points.first_mut()? = Signature::uncompress(&outside).ok()?.into();

    let mut output = encodings.into_flattened();
    output.extend(Signature::from(sum).compress());
    output.extend(backend.check_subgroup(&points).into_iter().map(u8::from));
    // SAFETY: the constant is initialized at compile time and never written.
    let lines = Lines::new(&unsafe { blst::BLS12_381_G2 });
    output.extend(backend.multiply_pairings(&[(sum, &lines)]).to_bendian());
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
