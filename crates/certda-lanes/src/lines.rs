//! The line functions of a Miller loop, and the product of pairings on blst alone.
//!
//! blst either precomputes the lines of a G2 point or shares the squarings between Miller loops.
//! Both backends do both. That depends on the layout of blst's lines, which is why the dependency is
//! pinned, and tested against blst's own loop.

use crate::Point;
use crate::element::{Element, invert_elements};
use blst::{blst_fp, blst_fp6, blst_fp12, blst_p2_affine};

pub const LINE_COUNT: usize = 68;

/// The part of a Miller loop that depends only on the G2 point. It takes 19 KiB.
#[derive(Clone, Debug)]
pub struct Lines {
    lines: Box<[blst_fp6; LINE_COUNT]>,
    is_normalized: bool,
}

/// A finite point of G1, and the lines that it is paired with.
pub type PairingFactor<'a> = (Point, &'a Lines);

impl Lines {
    /// `point` must be a finite point of G2.
    pub fn new(point: &blst_p2_affine) -> Self {
        let mut lines = Box::new([blst_fp6::default(); LINE_COUNT]);
        // SAFETY: blst writes exactly `LINE_COUNT` lines.
        unsafe { blst::blst_precompute_lines(lines.as_mut_ptr(), point) };
        Self {
            lines,
            is_normalized: false,
        }
    }

    /// Divides each line by its first coefficient, which changes no pairing. That takes half the time
    /// of [`Self::new`], and halves the time of a Miller loop among many.
    pub fn normalize(&mut self) {
        let get_divisor = |line: &blst_fp6| line.fp2[0].fp.map(Element);
        let compute_norm = |[real, imaginary]: [Element; 2]| real.square() + imaginary.square();
        let mut norms = Vec::from_iter(self.lines.iter().map(get_divisor).map(compute_norm));
        // No point of G2 with such a line is known.
        if norms.iter().any(|norm| norm.is_zero()) {
            return;
        }
        invert_elements(&mut norms);
        for (line, inverse_norm) in self.lines.iter_mut().zip(norms) {
            let [c, d] = get_divisor(line).map(|part| part * inverse_norm);
            for coefficient in &mut line.fp2 {
                let [a, b] = coefficient.fp.map(Element);
                coefficient.fp = [(a * c + b * d).0, (b * c - a * d).0];
            }
        }
        self.is_normalized = true;
    }

    /// Whether the first coefficient of every line is 1.
    pub fn is_normalized(&self) -> bool {
        self.is_normalized
    }

    pub(crate) fn get_line(&self, index: usize) -> &blst_fp6 {
        &self.lines[index]
    }
}

/// No squaring precedes the first line, or those of the five addition steps.
pub fn is_squared_before(line_index: usize) -> bool {
    !matches!(line_index, 0 | 1 | 4 | 8 | 18 | 51)
}

/// `-2x` and `2y`, by which blst scales a line's second and third coefficient.
pub fn compute_scales(point: &Point) -> [blst_fp; 2] {
    let [mut double_x, mut x_scale, mut y_scale] = [blst_fp::default(); 3];
    // SAFETY: all pointers are references.
    unsafe {
        blst::blst_fp_lshift(&mut double_x, &point.x, 1);
        blst::blst_fp_cneg(&mut x_scale, &double_x, true);
        blst::blst_fp_lshift(&mut y_scale, &point.y, 1);
    }
    [x_scale, y_scale]
}

fn scale_line(mut line: blst_fp6, scales: &[blst_fp; 2]) -> blst_fp6 {
    for (coefficient, scale) in line.fp2[1..].iter_mut().zip(scales) {
        for component in &mut coefficient.fp {
            let component: *mut blst_fp = component;
            // SAFETY: the pointers come from references, and blst allows them to be equal.
            unsafe { blst::blst_fp_mul(component, component, scale) };
        }
    }
    line
}

/// `partial_product` is the result of further Miller loops, before the conjugation.
pub fn multiply_pairings(
    factors: &[PairingFactor],
    partial_product: Option<blst_fp12>,
) -> blst_fp12 {
    let scales: Vec<_> = (factors.iter().map(|(point, _)| compute_scales(point))).collect();
    // The default is 1.
    let mut product = blst_fp12::default();
    let pointer = &raw mut product;
    // SAFETY: `pointer` is the only access to `product`, and blst allows an output to be an input.
    unsafe {
        for line_index in 0..LINE_COUNT {
            if is_squared_before(line_index) {
                blst::blst_fp12_sqr(pointer, pointer);
            }
            for ((_, lines), scales) in factors.iter().zip(&scales) {
                let line = scale_line(*lines.get_line(line_index), scales);
                blst::blst_fp12_mul_by_xy00z0(pointer, pointer, &line);
            }
        }
        if let Some(partial_product) = partial_product {
            blst::blst_fp12_mul(pointer, pointer, &partial_product);
        }
        // The curve's parameter is negative.
        blst::blst_fp12_conjugate(pointer);
    }
    product.final_exp()
}
