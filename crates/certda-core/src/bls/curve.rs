//! Safe wrappers of the blst point functions that its Rust API does not expose.
//!
//! Every blst type is plain data that is valid for any bit pattern, and no function keeps a pointer.

use blst::{BLST_ERROR, MultiPoint, blst_p1, blst_p1_affine, blst_p2, blst_p2_affine, blst_scalar};
use certda_lanes::get_backend;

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
        Self::hash_all(&[message], domain)[0]
    }

    pub fn hash_all(messages: &[&[u8]], domain: &[u8]) -> Vec<Self> {
        let points = get_backend().hash_messages(messages, domain);
        points.into_iter().map(Self).collect()
    }

    /// Accepts only a finite point of the subgroup.
    pub fn decompress(bytes: &[u8; 48]) -> Result<Self, PointError> {
        let point = Self::decompress_on_curve(bytes)?;
        (point.is_in_subgroup().then_some(point)).ok_or(PointError::NotInSubgroup)
    }

    /// Accepts any finite point on the curve: the caller checks the subgroup.
    pub fn decompress_on_curve(bytes: &[u8; 48]) -> Result<Self, PointError> {
        Self::decompress_all_on_curve(&[*bytes])[0]
    }

    /// [`Self::decompress_on_curve`] for each of `encodings`.
    pub fn decompress_all_on_curve(encodings: &[[u8; 48]]) -> Vec<Result<Self, PointError>> {
        let convert_result = |result: Result<_, _>| {
            let point = Self(result.map_err(convert_error)?);
            ((!point.is_infinity()).then_some(point)).ok_or(PointError::Infinity)
        };
        let results = get_backend().decompress_points(encodings);
        results.into_iter().map(convert_result).collect()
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
        Self::check_subgroup([*self])[0]
    }

    /// [`Self::is_in_subgroup`] for each of `points`.
    pub fn check_subgroup(points: impl IntoIterator<Item = Self>) -> Vec<bool> {
        get_backend().check_subgroup(&Vec::from_iter(points.into_iter().map(|point| point.0)))
    }

    pub fn negate(&self) -> Self {
        let mut negated = *self;
        // SAFETY: both pointers are references. Zero, the `y` of infinity, stays zero.
        unsafe { blst::blst_fp_cneg(&mut negated.0.y, &self.0.y, true) };
        negated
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

    /// Returns the sum of each subset, which lists distinct indexes of `points`.
    pub fn sum_subsets(points: impl IntoIterator<Item = Self>, subsets: &[&[usize]]) -> Vec<Self> {
        let points = Vec::from_iter(points.into_iter().map(|point| point.0));
        let sums = get_backend().sum_subsets(&points, subsets);
        sums.into_iter().map(Self).collect()
    }

    /// See [`certda_lanes::WeightedPoint`] for the scalar that a weight stands for.
    pub fn sum_weighted(terms: impl IntoIterator<Item = (u128, Self)>) -> Self {
        Self::sum_weighted_groups([terms.into_iter().collect()])[0]
    }

    /// [`Self::sum_weighted`] for each of `groups`. A weight of 1 is free.
    pub fn sum_weighted_groups(groups: impl IntoIterator<Item = Vec<(u128, Self)>>) -> Vec<Self> {
        let split_group = |group: Vec<(u128, Self)>| -> (Vec<_>, Vec<_>) {
            let terms = group.into_iter().map(|(weight, point)| (weight, point.0));
            terms.partition(|(weight, _)| *weight == 1)
        };
        let (unweighted, weighted): (Vec<_>, Vec<_>) = groups.into_iter().map(split_group).unzip();
        let sums = get_backend().sum_weighted(&Vec::from_iter(weighted.iter().map(Vec::as_slice)));
        (unweighted.into_iter().zip(sums))
            .map(|(terms, sum)| terms.into_iter().map(|term| term.1).chain([sum]))
            .map(|points| Self::sum(points.map(Self)))
            .collect()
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
