//! The Reed-Solomon code over GF(2^16), composed from the transforms of Commonware's SIMD engine.
//!
//! Let `K` be `k` rounded up to a power of two. A codeword is a polynomial of degree below `K`
//! that holds the data at the points `0..k`, is zero at `k..K`, and gives the parity from `K` on.
//! The points `cK..(c + 1)K` are coset `c`; one transform converts between the values on a coset
//! and the polynomial's coefficients.
//!
//! This is the code of Commonware's `LowRate` coders, which the tests compare it with. They are
//! not used here because their decoder transforms all cosets as one domain, 256 points instead of
//! 64 for `n = 100`, and takes several times as long (journal/codec.md).

use super::buffer::Buffer;
use crate::Thresholds;
use bytes::Bytes;
use commonware_cryptography::reed_solomon::engine::{
    DefaultEngine, Engine, GF_MODULUS, GfElement, SHARD_CHUNK_BYTES, ShardsRefMut, tables, utils,
};
use std::ops::Range;

/// 32 field elements. Fragments consist of whole blocks, and each is coded independently.
pub(super) const BLOCK_BYTES: usize = SHARD_CHUNK_BYTES;

/// The size of one coset of one stripe. A transform passes over it several times, so the two that
/// are in use should stay in the L2 cache.
const COSET_BYTES: usize = 256 << 10;

/// The code for fragments of one length.
pub(super) struct ReedSolomon {
    engine: DefaultEngine,
    data_count: usize,
    parity_count: usize,
    coset_size: usize,
    fragment_length: usize,
}

/// A known value of the polynomial, with the logarithm of its interpolation weight.
struct Term<'a> {
    point: usize,
    log_weight: GfElement,
    data: &'a [u8],
}

impl ReedSolomon {
    /// `fragment_length` must be a multiple of [`BLOCK_BYTES`].
    pub(super) fn new(thresholds: Thresholds, fragment_length: usize) -> Self {
        let data_count = thresholds.data_fragment_count();
        Self {
            engine: DefaultEngine::new(),
            data_count,
            parity_count: thresholds.validator_count() - data_count,
            coset_size: data_count.next_power_of_two(),
            fragment_length,
        }
    }

    /// Returns the `n - k` parity fragments of the `k` `data_fragments`.
    pub(super) fn compute_parity(&self, data_fragments: &[Bytes]) -> Vec<Bytes> {
        let size = self.coset_size;
        let length = self.fragment_length;
        let mut parity = Buffer::new(self.parity_count * length);
        let last_coset = self.parity_count.div_ceil(size);
        self.for_each_stripe(|stripe, coefficients, scratch| {
            for (point, fragment) in data_fragments.iter().enumerate() {
                coefficients[point]
                    .as_flattened_mut()
                    .copy_from_slice(&fragment[stripe.clone()]);
            }
            coefficients.zero(self.data_count..size);
            self.engine.ifft(coefficients, 0, size, self.data_count, 0);

            for (coset, outputs) in (1..).zip(parity.as_mut().chunks_mut(size * length)) {
                let mut evaluate_coset = |values: &mut ShardsRefMut| {
                    self.engine
                        .fft(values, 0, size, outputs.len() / length, coset * size);
                    for (row, output) in outputs.chunks_mut(length).enumerate() {
                        output[stripe.clone()].copy_from_slice(values[row].as_flattened());
                    }
                };
                if coset == last_coset {
                    evaluate_coset(coefficients);
                } else {
                    (0..size).for_each(|row| scratch[row].copy_from_slice(&coefficients[row]));
                    evaluate_coset(scratch);
                }
            }
        });
        let parity = parity.into_bytes();
        let fragments = parity.chunks(length);
        fragments.map(|data| parity.slice_ref(data)).collect()
    }

    /// Returns the concatenated data fragments of the codeword through `fragments`: exactly `k`
    /// pairs of index and data, in strictly ascending order of index.
    pub(super) fn decode_data(&self, fragments: &[(usize, &[u8])]) -> Bytes {
        let mut output = Buffer::new(self.data_count * self.fragment_length);
        let mut missing_points = Vec::new();
        let mut remaining = fragments.iter().peekable();
        for (point, target) in output.as_mut().chunks_mut(self.fragment_length).enumerate() {
            match remaining.next_if(|(index, _)| *index == point) {
                Some((_, data)) => target.copy_from_slice(data),
                None => missing_points.push(point),
            }
        }
        if !missing_points.is_empty() {
            self.interpolate_points(fragments, &missing_points, output.as_mut());
        }
        output.into_bytes()
    }

    /// Writes the data fragments at `missing_points` into `output`, by Lagrange interpolation.
    ///
    /// With `Z` the polynomial that vanishes on the `K` known points, the value at `x` is
    /// `Z(x) * sum(w[j] / (x - j))`, where `w[j] = value[j] / Z'(j)`. Let `W` be the polynomial that
    /// interpolates `w` on one coset. In the Cantor basis, that coset's part of the sum is `W'(x)`
    /// for coset 0 and `W(x) / c` for coset `c`. So each coset costs one inverse transform, and a
    /// single forward transform evaluates the total.
    fn interpolate_points(
        &self,
        fragments: &[(usize, &[u8])],
        missing_points: &[usize],
        output: &mut [u8],
    ) {
        let size = self.coset_size;
        let known_points: Vec<usize> = fragments
            .iter()
            .map(|&(index, _)| self.convert_to_point(index))
            .chain(self.data_count..size)
            .collect();
        let compute_differences = |x: usize| known_points.iter().map(move |point| point ^ x);
        let terms: Vec<Term> = (known_points.iter().zip(fragments))
            .map(|(&point, &(_, data))| Term {
                point,
                log_weight: GF_MODULUS
                    - compute_log_product(compute_differences(point).chain([point / size])),
                data,
            })
            .collect();
        let log_scales: Vec<GfElement> = missing_points
            .iter()
            .map(|&point| compute_log_product(compute_differences(point)))
            .collect();
        let output_row_count = missing_points.last().map_or(0, |point| point + 1);

        self.for_each_stripe(|stripe, sum, scratch| {
            let cosets = terms.chunk_by(|left, right| left.point / size == right.point / size);
            for (coset_index, coset_terms) in cosets.enumerate() {
                if coset_index == 0 {
                    self.transform_terms(coset_terms, &stripe, sum);
                } else {
                    self.transform_terms(coset_terms, &stripe, scratch);
                    (0..size).for_each(|row| utils::xor(&mut sum[row], &scratch[row]));
                }
            }
            self.engine.fft(sum, 0, size, output_row_count, 0);
            for (&point, &log_scale) in missing_points.iter().zip(&log_scales) {
                self.engine.mul(&mut sum[point], log_scale);
                output[point * self.fragment_length..][stripe.clone()]
                    .copy_from_slice(sum[point].as_flattened());
            }
        });
    }

    /// Sets `rows` to the coefficients of one coset's part of the sum in `interpolate_points`.
    fn transform_terms(&self, terms: &[Term], stripe: &Range<usize>, rows: &mut ShardsRefMut) {
        let size = self.coset_size;
        let coset_start = terms[0].point / size * size;
        let mut row_count = 0;
        for term in terms {
            let row = term.point - coset_start;
            rows.zero(row_count..row);
            rows[row]
                .as_flattened_mut()
                .copy_from_slice(&term.data[stripe.clone()]);
            self.engine.mul(&mut rows[row], term.log_weight);
            row_count = row + 1;
        }
        rows.zero(row_count..size);
        self.engine.ifft(rows, 0, size, row_count, coset_start);
        if coset_start == 0 {
            // Adds `W'` to `W`. That equals `W'` at the missing points, where `W` is zero.
            for row in 1..size {
                let width = 1 << row.trailing_zeros();
                utils::xor_within(rows, row - width, row, width);
            }
        }
    }

    fn convert_to_point(&self, fragment_index: usize) -> usize {
        match fragment_index.checked_sub(self.data_count) {
            Some(parity_index) => self.coset_size + parity_index,
            None => fragment_index,
        }
    }

    /// Calls `process` with each byte range of the fragments in ascending order, and with two
    /// work areas of `K` rows of that width. The work areas hold stale data.
    fn for_each_stripe(
        &self,
        mut process: impl FnMut(Range<usize>, &mut ShardsRefMut, &mut ShardsRefMut),
    ) {
        let size = self.coset_size;
        let stripe_bytes = self.fragment_length.min(COSET_BYTES / size);
        let mut buffer = Buffer::new(2 * size * stripe_bytes);
        let (blocks, _) = buffer.as_mut().as_chunks_mut::<BLOCK_BYTES>();
        for start in (0..self.fragment_length).step_by(stripe_bytes) {
            let stripe = start..self.fragment_length.min(start + stripe_bytes);
            let row_blocks = stripe.len() / BLOCK_BYTES;
            let mut rows = ShardsRefMut::new(2 * size, row_blocks, blocks);
            let (mut first_area, mut second_area) = rows.split_at_mut(size);
            process(stripe, &mut first_area, &mut second_area);
        }
    }
}

/// The logarithm of the product of the non-zero `factors`.
fn compute_log_product(factors: impl Iterator<Item = usize>) -> GfElement {
    let logarithms = &tables::get_exp_log().log;
    // The table maps zero to `GF_MODULUS`, which the reduction removes.
    let sum: u32 = factors.map(|factor| u32::from(logarithms[factor])).sum();
    GfElement::try_from(sum % u32::from(GF_MODULUS)).expect("a residue is below GF_MODULUS")
}
