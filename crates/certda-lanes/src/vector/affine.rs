//! Affine additions of public points, which share their inversions: 7 products each.

use super::constants::{FROM_BLST, ONE};
use super::field::{Fp, LANE_COUNT, LaneMask};
use super::wide::WidePoints;
use crate::Point;
use crate::arena::{Arena, Handle};
use crate::element::{Element, invert_elements};
use macro_rules_attribute::apply;

/// The vectors of additions that share an inversion. More would not stay in the cache.
const BLOCK_LENGTH: usize = 96;

/// The handle with the index `i` stands for lane `i % LANE_COUNT` of vector `i / LANE_COUNT`.
/// Coordinates are below `2p`.
pub struct LaneArena {
    x: Vec<Fp>,
    y: Vec<Fp>,
    additions: Vec<Addition>,
}

/// A vector of additions, before the inversion. The slope is `rise / run`.
struct Addition {
    x: Fp,
    negated_x_sum: Fp,
    y: Fp,
    rise: Fp,
    run: Fp,
    /// The product of the `run` of all earlier additions of the block.
    prefix: Fp,
    infinity_mask: LaneMask,
}

impl LaneArena {
    /// The arena's methods rely on the target features that a caller of this function proves.
    #[apply(enable_features)]
    pub fn new() -> Self {
        Self {
            x: Vec::new(),
            y: Vec::new(),
            additions: Vec::with_capacity(BLOCK_LENGTH),
        }
    }

    /// Lanes beyond `handles` repeat the first one.
    #[apply(enable_features)]
    fn gather_points(&self, get_handle: impl Fn(usize) -> Handle, count: usize) -> [Fp; 2] {
        let handles: [_; LANE_COUNT] =
            std::array::from_fn(|lane| get_handle(if lane < count { lane } else { 0 }));
        let indexes = handles.map(|handle| handle.index);
        let negation_mask = (handles.iter()).rfold(0, |mask, handle| {
            mask << 1 | LaneMask::from(handle.is_negated)
        });
        let [x, y] = [&self.x, &self.y].map(|vectors| Fp::gather_lanes(vectors, indexes));
        match negation_mask {
            0 => [x, y],
            _ => [x, y.blend(negation_mask, &y.negate())],
        }
    }

    /// Returns the product of all runs.
    #[apply(enable_features)]
    fn compute_prefixes(&mut self) -> Fp {
        let mut product = Fp::splat(&ONE);
        for addition in &mut self.additions {
            addition.prefix = product;
            product = product.mul(&addition.run);
        }
        product
    }

    #[apply(enable_features)]
    fn add_block(&mut self, pairs: &[[Handle; 2]], sums: &mut Vec<Option<Handle>>) {
        self.additions.clear();
        for chunk in pairs.chunks(LANE_COUNT) {
            let [x, y] = self.gather_points(|lane| chunk[lane][0], chunk.len());
            let [other_x, other_y] = self.gather_points(|lane| chunk[lane][1], chunk.len());
            self.additions.push(Addition {
                x,
                negated_x_sum: x.times(-1).add(other_x.times(-1)).add_offset().carry(),
                y,
                rise: other_y.sub(&y),
                run: other_x.sub(&x),
                prefix: x,
                infinity_mask: 0,
            });
        }
        let mut product = self.compute_prefixes();
        if product.get_zero_mask() != 0 {
            self.additions
                .iter_mut()
                .for_each(|addition| addition.use_tangents());
            product = self.compute_prefixes();
        }
        let mut inverses = product.export().map(Element);
        invert_elements(&mut inverses);
        let words = inverses.map(|inverse| inverse.0.l);
        let mut inverse = Fp::from_words(&words, &Fp::splat(&FROM_BLST));
        for addition in self.additions.iter_mut().rev() {
            addition.prefix = addition.prefix.mul(&inverse);
            inverse = inverse.mul(&addition.run);
        }
        // A product with 1 reduces the other terms.
        let (one, minus_one) = (Fp::splat(&ONE), Fp::splat(&ONE).negate());
        for (addition, chunk) in self.additions.iter().zip(pairs.chunks(LANE_COUNT)) {
            let slope = addition.rise.mul(&addition.prefix);
            let x = Fp::sum_products(&slope, &slope, &addition.negated_x_sum, &one);
            sums.extend((0..chunk.len()).map(|lane| {
                let is_finite = addition.infinity_mask >> lane & 1 == 0;
                is_finite.then(|| Handle::new(self.x.len() * LANE_COUNT + lane))
            }));
            (self.y).push(Fp::sum_products(
                &slope,
                &addition.x.sub(&x),
                &addition.y,
                &minus_one,
            ));
            self.x.push(x);
        }
    }

    #[apply(enable_features)]
    fn import_in_lanes(&mut self, points: &[Point], addition_count: usize) {
        let capacity = (points.len() + addition_count).div_ceil(LANE_COUNT);
        self.x.reserve(capacity);
        self.y.reserve(capacity);
        for chunk in points.chunks(LANE_COUNT) {
            let WidePoints { x, y, .. } = WidePoints::import(chunk.iter().copied());
            self.x.push(x);
            self.y.push(y);
        }
    }

    #[apply(enable_features)]
    fn export_from_lanes(&self, handles: &[Handle]) -> Vec<Point> {
        let mut points = Vec::with_capacity(handles.len());
        for chunk in handles.chunks(LANE_COUNT) {
            let [x, y] =
                (self.gather_points(|lane| chunk[lane], chunk.len())).map(|own| own.export());
            points.extend((x.into_iter().zip(y).take(chunk.len())).map(|(x, y)| Point { x, y }));
        }
        points
    }
}

impl Addition {
    /// Takes the tangent in the lanes whose points are equal or opposite. No point has `y = 0`.
    #[apply(enable_features)]
    fn use_tangents(&mut self) {
        let mask = self.run.get_zero_mask();
        if mask != 0 {
            self.infinity_mask = mask & !self.rise.get_zero_mask();
            self.rise = self.rise.blend(mask, &self.x.square().times(3).carry());
            self.run = self.run.blend(mask, &self.y.add(&self.y));
        }
    }
}

impl Arena for LaneArena {
    fn import_points(&mut self, points: &[Point], addition_count: usize) {
        // SAFETY: `self` proves the target features.
        unsafe { self.import_in_lanes(points, addition_count) }
    }

    fn add_pairs(&mut self, pairs: &[[Handle; 2]]) -> Vec<Option<Handle>> {
        let mut sums = Vec::with_capacity(pairs.len());
        for block in pairs.chunks(BLOCK_LENGTH * LANE_COUNT) {
            // SAFETY: `self` proves the target features.
            unsafe { self.add_block(block, &mut sums) }
        }
        sums
    }

    fn export_points(&self, handles: &[Handle]) -> Vec<Point> {
        // SAFETY: `self` proves the target features.
        unsafe { self.export_from_lanes(handles) }
    }
}
