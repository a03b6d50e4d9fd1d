//! Safe wrappers of the blst point functions that its Rust API does not expose.
//!
//! Every blst type is plain data that is valid for any bit pattern, and no function keeps a pointer.

use blst::{
    BLST_ERROR, MultiPoint, blst_fp, blst_p1, blst_p1_affine, blst_p2, blst_p2_affine, blst_scalar,
};
use std::ptr::null;
use std::sync::LazyLock;

/// The bits in each half of a weight.
const HALF_WEIGHT_BITS: usize = u64::BITS as usize;

/// A primitive cube root of unity in the base field. Multiplying a point's `x` by it multiplies
/// the point by `lambda`, a primitive cube root of unity modulo the group order.
static CUBE_ROOT_OF_UNITY: LazyLock<blst_fp> = LazyLock::new(|| {
    let limbs: [u64; 6] = [
        0x8bfd_0000_0000_aaac,
        0x4094_27eb_4f49_fffd,
        0x897d_2965_0fb8_5f9b,
        0xaa0d_857d_8975_9ad4,
        0xec02_4086_63d4_de85,
        0x1a01_11ea_397f_e699,
    ];
    let mut root = blst_fp::default();
    // SAFETY: blst reads exactly six limbs.
    unsafe { blst::blst_fp_from_uint64(&mut root, limbs.as_ptr()) };
    root
});

/// Why bytes are not a usable key or signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PointError {
    #[error("is not the encoding of a point on the curve")]
    InvalidEncoding,
    #[error("is outside the prime-order subgroup")]
    NotInSubgroup,
    #[error("is the point at infinity")]
    Infinity,
}

fn convert_error(error: BLST_ERROR) -> PointError {
    match error {
        BLST_ERROR::BLST_POINT_NOT_IN_GROUP => PointError::NotInSubgroup,
        BLST_ERROR::BLST_PK_IS_INFINITY => PointError::Infinity,
        _ => PointError::InvalidEncoding,
    }
}

/// An affine point on the curve of G1. The default is the point at infinity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct G1Point(pub(super) blst_p1_affine);

impl G1Point {
    pub fn hash(message: &[u8], domain: &[u8]) -> Self {
        let mut point = blst_p1::default();
        // SAFETY: each pointer comes with its slice's length; the augmentation is empty.
        unsafe {
            blst::blst_hash_to_g1(
                &mut point,
                message.as_ptr(),
                message.len(),
                domain.as_ptr(),
                domain.len(),
                null(),
                0,
            );
        }
        Self::from_projective(&point)
    }

    /// Accepts only a finite point of the subgroup.
    pub fn decompress(bytes: &[u8; 48]) -> Result<Self, PointError> {
        let point = Self::decompress_on_curve(bytes)?;
        (point.is_in_subgroup().then_some(point)).ok_or(PointError::NotInSubgroup)
    }

    /// Accepts any finite point on the curve: the caller checks the subgroup.
    pub fn decompress_on_curve(bytes: &[u8; 48]) -> Result<Self, PointError> {
        let signature = blst::min_sig::Signature::uncompress(bytes);
        let point = Self(signature.map_err(convert_error)?.into());
        ((!point.is_infinity()).then_some(point)).ok_or(PointError::Infinity)
    }

    /// Accepts any finite point on the curve: the caller checks the subgroup.
    pub fn deserialize(bytes: &[u8; 96]) -> Option<Self> {
        let point = Self(blst::min_sig::Signature::deserialize(bytes).ok()?.into());
        (!point.is_infinity()).then_some(point)
    }

    pub fn compress(&self) -> [u8; 48] {
        blst::min_sig::Signature::from(self.0).compress()
    }

    pub fn serialize(&self) -> [u8; 96] {
        blst::min_sig::Signature::from(self.0).serialize()
    }

    pub fn is_infinity(&self) -> bool {
        // SAFETY: the argument is a reference.
        unsafe { blst::blst_p1_affine_is_inf(&self.0) }
    }

    pub fn is_in_subgroup(&self) -> bool {
        // SAFETY: the argument is a reference.
        unsafe { blst::blst_p1_affine_in_g1(&self.0) }
    }

    pub fn negate(&self) -> Self {
        let mut negated = *self;
        // SAFETY: both pointers are references. Zero, the `y` of infinity, stays zero.
        unsafe { blst::blst_fp_cneg(&mut negated.0.y, &self.0.y, true) };
        negated
    }

    fn multiply_by_lambda(&self) -> Self {
        let mut product = *self;
        // SAFETY: all pointers are references. Zero, the `x` of infinity, stays zero.
        unsafe { blst::blst_fp_mul(&mut product.0.x, &self.0.x, &*CUBE_ROOT_OF_UNITY) };
        product
    }

    /// Multiplies by the secret key in constant time.
    pub fn sign(&self, key: &blst::min_sig::SecretKey) -> Self {
        let scalar: &blst_scalar = key.into();
        let mut message = blst_p1::default();
        let mut signature = Self::default();
        // SAFETY: the serialized output may be null; the other arguments are references.
        unsafe {
            blst::blst_p1_from_affine(&mut message, &self.0);
            blst::blst_sign_pk2_in_g2(std::ptr::null_mut(), &mut signature.0, &message, scalar);
        }
        signature
    }

    pub fn sum(points: impl IntoIterator<Item = Self>) -> Self {
        let points: Vec<_> = points.into_iter().map(|point| point.0).collect();
        match points[..] {
            [] => Self::default(),
            [point] => Self(point),
            _ => Self::from_projective(&points.add()),
        }
    }

    /// The sum of `(low + high * lambda) * point`, where `low` and `high` are the halves of the
    /// weight, by blst's multi-scalar multiplication. A weight of 1 is free.
    ///
    /// This takes half the doublings of a 128-bit scalar. Distinct weights give distinct scalars:
    /// `a + b * lambda` is zero only if the 255-bit group order divides `a^2 - ab + b^2`, which is
    /// below 2^130.
    pub fn sum_weighted(terms: impl IntoIterator<Item = (u128, Self)>) -> Self {
        let (mut summands, mut points, mut weights) = (Vec::new(), Vec::new(), Vec::new());
        for (weight, point) in terms {
            if weight == 1 {
                summands.push(point);
            } else {
                points.extend([point.0, point.multiply_by_lambda().0]);
                weights.extend(weight.to_le_bytes());
            }
        }
        if !points.is_empty() {
            let sum = points.mult(&weights, HALF_WEIGHT_BITS);
            summands.push(Self::from_projective(&sum));
        }
        Self::sum(summands)
    }

    fn from_projective(point: &blst_p1) -> Self {
        let mut affine = Self::default();
        // SAFETY: both arguments are references.
        unsafe { blst::blst_p1_to_affine(&mut affine.0, point) };
        affine
    }
}

/// An affine point of G2. The default is the point at infinity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct G2Point(pub(super) blst_p2_affine);

impl G2Point {
    /// Accepts only a finite point of the subgroup.
    pub fn decompress(bytes: &[u8; 96]) -> Result<Self, PointError> {
        let key = blst::min_sig::PublicKey::key_validate(bytes);
        Ok(Self(key.map_err(convert_error)?.into()))
    }

    pub fn is_infinity(&self) -> bool {
        // SAFETY: the argument is a reference.
        unsafe { blst::blst_p2_affine_is_inf(&self.0) }
    }

    pub fn negate(&self) -> Self {
        let mut negated = *self;
        // SAFETY: both pointers are references. Zero, the `y` of infinity, stays zero.
        unsafe { blst::blst_fp2_cneg(&mut negated.0.y, &self.0.y, true) };
        negated
    }

    pub fn sum(points: impl IntoIterator<Item = Self>) -> Self {
        let points: Vec<_> = points.into_iter().map(|point| point.0).collect();
        match points[..] {
            [] => Self::default(),
            [point] => Self(point),
            _ => {
                let sum: blst_p2 = points.add();
                let mut affine = Self::default();
                // SAFETY: both arguments are references.
                unsafe { blst::blst_p2_to_affine(&mut affine.0, &sum) };
                affine
            }
        }
    }
}
