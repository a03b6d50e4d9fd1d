//! Random and exceptional inputs, and reference results from blst's plainest functions.

use blst::min_sig::{SecretKey, Signature};
use blst::{blst_fr, blst_p1, blst_scalar};
use certda_lanes::Point;
use fastrand::Rng;
use std::ptr::null;

pub const DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
pub const Z_SQUARED: u128 = 0xd201_0000_0001_0000_u128.pow(2);
pub const GROUP_ORDER: &str = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";
pub const MODULUS: &str = "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf\
                           6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";
/// The primes that divide the cofactor. The exponent of the curve's group is their product times
/// the group order.
pub const COFACTOR_PRIMES: [u64; 5] = [3, 11, 10_177, 859_267, 52_437_899];

/// Returns a big-endian integer.
pub fn parse_hex<const LENGTH: usize>(digits: &str) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    hex::decode_to_slice(format!("{digits:0>0$}", 2 * LENGTH), &mut bytes).expect("valid hex");
    bytes
}

pub fn generate_bytes<const LENGTH: usize>(random: &mut Rng) -> [u8; LENGTH] {
    std::array::from_fn(|_| random.u8(..))
}

pub fn generate_key(random: &mut Rng) -> SecretKey {
    SecretKey::key_gen(&generate_bytes::<32>(random), &[]).expect("the seed has 32 bytes")
}

pub fn parse_key(digits: &str) -> SecretKey {
    SecretKey::from_bytes(&parse_hex::<32>(digits)).expect("the key is below the group order")
}

/// The key `a - b z^2`, unless it is zero.
pub fn create_short_key(a: i8, b: i8) -> Option<SecretKey> {
    let convert_integer = |magnitude: u128, is_negative| {
        let (mut element, mut signed) = (blst_fr::default(), blst_fr::default());
        let words = [
            (magnitude & 0xffff_ffff_ffff_ffff) as u64,
            (magnitude >> 64) as u64,
            0,
            0,
        ];
        // SAFETY: blst reads four words, and the other pointers are references.
        unsafe {
            blst::blst_fr_from_uint64(&mut element, words.as_ptr());
            blst::blst_fr_cneg(&mut signed, &element, is_negative);
        }
        signed
    };
    let [a, b] = [a, b].map(|part| convert_integer(part.unsigned_abs().into(), part < 0));
    let ([mut product, mut sum], mut scalar) = ([blst_fr::default(); 2], blst_scalar::default());
    // SAFETY: all pointers are references.
    unsafe {
        blst::blst_fr_mul(&mut product, &b, &convert_integer(Z_SQUARED, true));
        blst::blst_fr_add(&mut sum, &a, &product);
        blst::blst_scalar_from_fr(&mut scalar, &sum);
    }
    scalar.b.reverse();
    SecretKey::from_bytes(&scalar.b).ok()
}

/// A random point on the curve, which is outside G1 except with negligible probability.
pub fn generate_curve_point(random: &mut Rng) -> Point {
    loop {
        if let Ok(point) = Signature::uncompress(&generate_bytes::<48>(random)) {
            return point.into();
        }
    }
}

pub fn generate_group_point(random: &mut Rng) -> Point {
    hash_message(&generate_bytes::<8>(random))
}

pub fn convert_to_affine(point: &blst_p1) -> Point {
    let mut affine = Point::default();
    // SAFETY: both arguments are references.
    unsafe { blst::blst_p1_to_affine(&mut affine, point) };
    affine
}

fn convert_to_projective(point: &Point) -> blst_p1 {
    let mut projective = blst_p1::default();
    // SAFETY: both arguments are references.
    unsafe { blst::blst_p1_from_affine(&mut projective, point) };
    projective
}

pub fn hash_message(message: &[u8]) -> Point {
    let mut point = blst_p1::default();
    // SAFETY: each pointer comes with its slice's length; the augmentation is empty.
    unsafe {
        blst::blst_hash_to_g1(
            &mut point,
            message.as_ptr(),
            message.len(),
            DOMAIN.as_ptr(),
            DOMAIN.len(),
            null(),
            0,
        );
    }
    convert_to_affine(&point)
}

pub fn sign_point(hash: &Point, key: &SecretKey) -> Point {
    let (scalar, mut signature): (&blst_scalar, _) = (key.into(), blst_p1::default());
    // SAFETY: all arguments are references.
    unsafe { blst::blst_sign_pk_in_g2(&mut signature, &convert_to_projective(hash), scalar) };
    convert_to_affine(&signature)
}

pub fn add_points(left: &Point, right: &Point) -> Point {
    let mut sum = blst_p1::default();
    // SAFETY: all arguments are references.
    unsafe { blst::blst_p1_add_or_double_affine(&mut sum, &convert_to_projective(left), right) };
    convert_to_affine(&sum)
}

pub fn negate_point(point: &Point) -> Point {
    let mut negated = *point;
    // SAFETY: both pointers are references.
    unsafe { blst::blst_fp_cneg(&mut negated.y, &point.y, true) };
    negated
}

/// Double-and-add with a big-endian `scalar`, which is right for points outside G1 too.
pub fn multiply_point(point: &Point, scalar: &[u8]) -> Point {
    let mut product = blst_p1::default();
    let pointer = &raw mut product;
    for index in 0..8 * scalar.len() {
        // SAFETY: `pointer` is the only access to `product`, and an output may be an input.
        unsafe {
            blst::blst_p1_double(pointer, pointer);
            if scalar[index / 8] << (index % 8) & 0x80 != 0 {
                blst::blst_p1_add_or_double_affine(pointer, pointer, point);
            }
        }
    }
    convert_to_affine(&product)
}

/// A point of the order `prime`.
pub fn generate_torsion_point(prime: u64, random: &mut Rng) -> Point {
    let factor = COFACTOR_PRIMES.iter().product::<u64>() / prime;
    loop {
        let torsion = multiply_point(&generate_curve_point(random), &parse_hex::<32>(GROUP_ORDER));
        let point = multiply_point(&torsion, &factor.to_be_bytes());
        if point != Point::default() {
            return point;
        }
    }
}
