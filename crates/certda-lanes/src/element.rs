//! One element of the base field, with operators over blst's arithmetic.

use blst::blst_fp;
use std::ops::{Add, Mul, Neg, Sub};

/// Always fully reduced, so equal elements have equal words. The default is zero.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct Element(pub blst_fp);

impl PartialEq for Element {
    /// The lowest word nearly always decides, without a call of `memcmp`.
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.0.l[0] == other.0.l[0] && self.0 == other.0
    }
}

macro_rules! implement_operator {
    ($trait:ident, $method:ident, $function:ident) => {
        impl $trait for Element {
            type Output = Self;

            #[inline]
            fn $method(self, other: Self) -> Self {
                let mut result = Self::default();
                // SAFETY: all pointers are references.
                unsafe { blst::$function(&mut result.0, &self.0, &other.0) };
                result
            }
        }
    };
}

implement_operator!(Add, add, blst_fp_add);
implement_operator!(Sub, sub, blst_fp_sub);
implement_operator!(Mul, mul, blst_fp_mul);

impl Neg for Element {
    type Output = Self;

    fn neg(self) -> Self {
        Self::default() - self
    }
}

impl Element {
    /// `words` are little-endian.
    pub fn from_words(words: [u64; 6]) -> Self {
        let mut element = Self::default();
        // SAFETY: blst reads exactly six words.
        unsafe { blst::blst_fp_from_uint64(&mut element.0, words.as_ptr()) };
        element
    }

    /// Reduces a big-endian integer of any length modulo `p`.
    pub fn reduce_bytes(bytes: &[u8]) -> Self {
        let mut element = Self::default();
        // SAFETY: the pointer comes with its slice's length.
        unsafe { blst::blst_fp_from_be_bytes(&mut element.0, bytes.as_ptr(), bytes.len()) };
        element
    }

    /// Big-endian.
    pub fn to_bytes(self) -> [u8; 48] {
        let mut bytes = [0; 48];
        // SAFETY: blst writes exactly 48 bytes.
        unsafe { blst::blst_bendian_from_fp(bytes.as_mut_ptr(), &self.0) };
        bytes
    }

    #[inline]
    pub fn square(self) -> Self {
        let mut square = Self::default();
        // SAFETY: both pointers are references.
        unsafe { blst::blst_fp_sqr(&mut square.0, &self.0) };
        square
    }

    pub fn is_zero(self) -> bool {
        self == Self::default()
    }

    pub fn is_odd(self) -> bool {
        self.to_bytes()[47] & 1 == 1
    }

    pub fn is_square(self) -> bool {
        // SAFETY: the argument is a reference.
        unsafe { blst::blst_fp_is_square(&self.0) }
    }

    /// Meaningless unless [`Self::is_square`].
    pub fn compute_square_root(self) -> Self {
        let mut root = Self::default();
        // SAFETY: both pointers are references.
        unsafe { blst::blst_fp_sqrt(&mut root.0, &self.0) };
        root
    }

    /// Zero gives zero.
    pub fn invert(self) -> Self {
        let mut inverse = Self::default();
        // SAFETY: both pointers are references.
        unsafe { blst::blst_fp_inverse(&mut inverse.0, &self.0) };
        inverse
    }
}

/// Inverts `elements`, none of which may be zero, with one inversion.
pub fn invert_elements(elements: &mut [Element]) {
    let Some((first, rest)) = elements.split_first_mut() else {
        return;
    };
    let mut product = *first;
    let prefixes = rest.iter().map(|element| {
        let prefix = product;
        product = product * *element;
        prefix
    });
    let prefixes: Vec<_> = prefixes.collect();
    let mut inverse = product.invert();
    for (element, prefix) in rest.iter_mut().zip(prefixes).rev() {
        (*element, inverse) = (inverse * prefix, inverse * *element);
    }
    *first = inverse;
}
