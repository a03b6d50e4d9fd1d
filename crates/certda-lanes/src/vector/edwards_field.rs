//! An element of the field of Ed25519 in each lane. All inputs are public.

use super::edwards_limbs::*;
use super::field::{LANE_COUNT, LaneMask};
use crate::edwards::Words;
use crate::edwards::inversion::invert_words;
use macro_rules_attribute::apply;

/// Each limb exceeds the range of its width by less than a hundredth.
#[derive(Clone, Copy)]
pub struct Element([Vector; LIMB_COUNT]);

/// The position of a limb's lowest bit.
const fn get_offset(limb_index: usize) -> usize {
    (255 * limb_index).div_ceil(LIMB_COUNT)
}

const fn get_width(limb_index: usize) -> usize {
    get_offset(limb_index + 1) - get_offset(limb_index)
}

const fn get_mask(limb_index: usize) -> u64 {
    (1 << get_width(limb_index)) - 1
}

/// Moves each limb's excess into the next one, side by side. 2^255 is 19.
#[inline]
#[apply(enable_features)]
pub fn carry_limbs(limbs: [Vector; LIMB_COUNT]) -> [Vector; LIMB_COUNT] {
    let mut carried = limbs;
    for_each_limb!(index, {
        let lower_index = (index + LIMB_COUNT - 1) % LIMB_COUNT;
        let carry = shift_right(limbs[lower_index], get_width(lower_index));
        let carry = if index == 0 {
            multiply_by_19(carry)
        } else {
            carry
        };
        carried[index] = add_vectors(mask_vector(limbs[index], get_mask(index)), carry);
    });
    carried
}

#[inline]
#[apply(enable_features)]
pub fn multiply_by_19(vector: Vector) -> Vector {
    add_vectors(
        add_vectors(shift_left(vector, 4), shift_left(vector, 1)),
        vector,
    )
}

impl Element {
    /// Ignores the highest bit.
    #[inline]
    #[apply(enable_features)]
    pub fn import(lanes: [&Words; LANE_COUNT]) -> Self {
        let words = transpose_words(lanes);
        let mut limbs = [words[0]; LIMB_COUNT];
        for_each_limb!(index, {
            let (word_index, shift) = (get_offset(index) / 64, get_offset(index) % 64);
            let mut limb = shift_right(words[word_index], shift);
            if shift + get_width(index) > 64 {
                limb = add_vectors(limb, shift_left(words[(word_index + 1) % 4], 64 - shift));
            }
            limbs[index] = mask_vector(limb, get_mask(index));
        });
        Self(limbs)
    }

    #[apply(enable_features)]
    pub fn splat(words: &Words) -> Self {
        Self::import([words; LANE_COUNT])
    }

    /// Returns the fully reduced value of one lane.
    pub fn export(&self, lane: usize) -> Words {
        let mut limbs = self.0.map(|limb| store_vector(limb)[lane]);
        // The value is below `2p`, and at least `p` if adding 19 reaches 2^255.
        let overflow = (0..LIMB_COUNT).fold(19, |carry, i| (limbs[i] + carry) >> get_width(i));
        let (mut words, mut carry) = ([0; 4], 19 * overflow);
        for (index, limb) in limbs.iter_mut().enumerate() {
            (*limb, carry) = (
                (*limb + carry) & get_mask(index),
                (*limb + carry) >> get_width(index),
            );
            let (word_index, shift) = (get_offset(index) / 64, get_offset(index) % 64);
            words[word_index] |= *limb << shift;
            if let Some(next_word) = words.get_mut(word_index + 1) {
                *next_word |= *limb >> 1 >> (63 - shift);
            }
        }
        words
    }

    #[inline]
    #[apply(enable_features)]
    pub fn add(&self, other: &Self) -> Self {
        let mut sum = self.0;
        for_each_limb!(index, {
            sum[index] = add_vectors(sum[index], other.0[index]);
        });
        Self(carry_limbs(sum))
    }

    /// Adds `2p`, whose limbs exceed those of `other`.
    #[inline]
    #[apply(enable_features)]
    pub fn sub(&self, other: &Self) -> Self {
        let mut difference = self.0;
        for_each_limb!(index, {
            let offset = splat_vector(2 * (get_mask(index) - if index == 0 { 18 } else { 0 }));
            difference[index] =
                add_vectors(difference[index], subtract_vectors(offset, other.0[index]));
        });
        Self(carry_limbs(difference))
    }

    #[inline(never)]
    #[apply(enable_features)]
    pub fn mul(&self, other: &Self) -> Self {
        Self(multiply_limbs(&self.0, &other.0))
    }

    /// Inverts the first `lane_count` lanes. The others become zero.
    #[apply(enable_features)]
    pub fn invert(&self, lane_count: usize) -> Self {
        let mut inverses = [[0; 4]; LANE_COUNT];
        for (lane, inverse) in inverses[..lane_count].iter_mut().enumerate() {
            *inverse = invert_words(&self.export(lane));
        }
        Self::import(inverses.each_ref())
    }

    /// Takes `other` in the lanes of `mask`.
    #[inline]
    #[apply(enable_features)]
    pub fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        let mut result = self.0;
        for_each_limb!(index, {
            result[index] = blend_vectors(result[index], mask, other.0[index]);
        });
        Self(result)
    }

    /// Lane `i` of the result is lane `i ^ distance`.
    #[inline]
    #[apply(enable_features)]
    pub fn swap_lanes(&self, distance: usize) -> Self {
        let mut result = self.0;
        for_each_limb!(index, {
            result[index] = swap_lanes(result[index], distance);
        });
        Self(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX: u64 = u64::MAX;
    const MODULUS: Words = [MAX - 18, MAX, MAX, MAX >> 1];

    fn create_words(value: u64) -> Words {
        [value, 0, 0, 0]
    }

    /// Double-and-add, which uses no product.
    #[apply(enable_features)]
    fn multiply_by_additions(element: &Element, factor: &Words) -> Words {
        let mut product = Element::splat(&[0; 4]);
        for index in (0..256).rev() {
            product = product.add(&product);
            if factor[index / 64] >> (index % 64) & 1 == 1 {
                product = product.add(element);
            }
        }
        product.export(0)
    }

    #[apply(enable_features)]
    fn compare_largest_limbs() {
        let create_limb = |index| splat_vector(get_mask(index) + get_mask(index) / 100);
        let (large, zero) = (
            Element(std::array::from_fn(create_limb)),
            Element::splat(&[0; 4]),
        );
        let square = large.mul(&large);
        assert_eq!(
            square.export(0),
            multiply_by_additions(&large, &large.export(0))
        );
        assert_eq!(zero.sub(&large).add(&large).export(0), [0; 4]);
        for result in [
            square,
            large.add(&large),
            large.sub(&zero),
            zero.sub(&large),
        ] {
            for (limb, limit) in result.0.into_iter().zip(large.0) {
                assert!(store_vector(limb)[0] <= store_vector(limit)[0]);
            }
        }
        for excess in 0..19 {
            let unreduced = Element::splat(&[MODULUS[0] + excess, MAX, MAX, MAX >> 1]);
            assert_eq!(unreduced.export(0), create_words(excess));
        }
    }

    /// Long runs of equal bits give the division steps their largest matrices.
    #[apply(enable_features)]
    fn invert_exceptional_elements() {
        let (zero, one) = (Element::splat(&[0; 4]), Element::splat(&create_words(1)));
        assert_eq!(zero.invert(1).export(0), [0; 4]);
        let powers = std::iter::successors(Some(one), |power| Some(power.add(power)));
        let powers = Vec::from_iter(powers.take(255));
        for (index, high) in powers.iter().enumerate() {
            let sums = powers[..index]
                .iter()
                .flat_map(|low| [high.add(low), high.sub(low)]);
            for element in sums.flat_map(|sum| [sum, zero.sub(&sum), sum.invert(1)]) {
                assert_eq!(element.invert(1).mul(&element).export(0), create_words(1));
            }
        }
    }

    #[test]
    fn largest_limbs_and_exceptional_inverses_are_exact() {
        let is_supported = match LANE_COUNT {
            8 => crate::detect_ifma_backend().is_some(),
            _ => crate::detect_avx2_backend().is_some(),
        };
        if is_supported {
            // SAFETY: the CPU has the target features.
            unsafe {
                compare_largest_limbs();
                invert_exceptional_elements();
            }
        }
    }
}
