//! Weighted sums, with a table for each point.

use super::constants::{BETA, ONE};
use super::field::{Fp, LANE_COUNT, get_magnitude_mask, get_negative_mask};
use super::jacobian::JacobianPoints;
use super::wide::WidePoints;
use crate::fallback::convert_to_affine;
use crate::{Point, WeightedPoint};
use blst::blst_p1;
use macro_rules_attribute::apply;

const DIGIT_BITS: usize = 5;
/// Leaves a spare bit for the carry into the highest digit of half a weight.
const DIGIT_COUNT: usize = 64 / DIGIT_BITS + 1;
const TABLE_LENGTH: usize = (1 << (DIGIT_BITS - 1)) + 1;
/// The terms of a weighted sum that share a lane and its doublings. Each takes a table of 26 KiB.
const MAX_TERMS_PER_LANE: usize = 8;

/// One weighted point in each lane.
struct Term {
    /// The multiples by 0 to 16.
    table: [WidePoints; TABLE_LENGTH],
    /// For each half of the weights, little-endian digits from -15 to 16.
    digits: [[[i8; LANE_COUNT]; DIGIT_COUNT]; 2],
}

impl Term {
    /// Lanes beyond `terms` hold zero.
    #[apply(enable_features)]
    fn new(terms: &[WeightedPoint]) -> Self {
        let points = WidePoints::import(terms.iter().map(|term| term.1));
        let mut table = [points; TABLE_LENGTH];
        table[0] = create_infinity();
        for index in 2..TABLE_LENGTH {
            table[index] = match index % 2 {
                0 => double_points(&table[index / 2]),
                _ => add_points(&table[index - 1], &points),
            };
        }
        let mut digits = [[[0; LANE_COUNT]; DIGIT_COUNT]; 2];
        for (lane, (weight, _)) in terms.iter().enumerate() {
            for (half, digits) in [weight & u128::from(u64::MAX), weight >> 64]
                .iter()
                .zip(&mut digits)
            {
                let mut carry = 0;
                for (index, digits) in digits.iter_mut().enumerate() {
                    let digit = (half >> (DIGIT_BITS * index) & 31) as i8 + carry;
                    carry = (digit + 15) >> DIGIT_BITS;
                    digits[lane] = digit - (carry << DIGIT_BITS);
                }
            }
        }
        Self { table, digits }
    }

    #[apply(enable_features)]
    fn select_multiples(&self, half: usize, index: usize) -> WidePoints {
        let (
            digits,
            WidePoints {
                mut x,
                mut y,
                mut z,
            },
        ) = (&self.digits[half][index], self.table[0]);
        for (magnitude, entry) in (1..).zip(&self.table[1..]) {
            let mask = get_magnitude_mask(digits, magnitude);
            (x, y, z) = (
                x.blend(mask, &entry.x),
                y.blend(mask, &entry.y),
                z.blend(mask, &entry.z),
            );
        }
        let y = y.blend(get_negative_mask(digits), &y.negate());
        WidePoints { x, y, z }
    }
}

#[apply(enable_features)]
fn create_infinity() -> WidePoints {
    WidePoints {
        x: Fp::zero(),
        y: Fp::splat(&ONE),
        z: Fp::zero(),
    }
}

#[apply(enable_features)]
fn double_points(points: &WidePoints) -> WidePoints {
    let (yy, zz) = (points.y.square(), points.z.square());
    let (xy, yz) = (points.x.mul(&points.y), points.y.mul(&points.z));
    let difference = yy.times(1).add(zz.times(-36)).add_offset().carry();
    let sum = yy.times(1).add(zz.times(12)).carry();
    let yy8 = yy.times(8).carry();
    WidePoints {
        x: xy.times(2).carry().mul(&difference),
        y: Fp::sum_products(&difference, &sum, &zz.times(12).carry(), &yy8),
        z: yy8.mul(&yz),
    }
}

#[apply(enable_features)]
fn add_points(left: &WidePoints, right: &WidePoints) -> WidePoints {
    let [xx, yy, zz, xy, yz, xz] = left.compute_cross_terms(right);
    let difference = yy.times(1).add(zz.times(-12)).add_offset().carry();
    let sum = yy.times(1).add(zz.times(12)).carry();
    let (xz12, xx3) = (xz.times(12).carry(), xx.times(3).carry());
    // `yz` is below `130p`, so its negation needs two offsets.
    let negated_yz = yz.times(-1).add_offset().add_offset().carry();
    WidePoints {
        x: Fp::sum_products(&xy, &difference, &negated_yz, &xz12),
        y: Fp::sum_products(&sum, &difference, &xx3, &xz12),
        z: Fp::sum_products(&yz, &sum, &xx3, &xy),
    }
}

/// Sums up to `LANE_COUNT` `runs`, which are ordered by descending length.
#[apply(enable_features)]
fn sum_runs(runs: &[&[WeightedPoint]]) -> [blst_p1; LANE_COUNT] {
    let get_terms = |index| Vec::from_iter(runs.iter().map_while(|run| run.get(index).copied()));
    let terms = Vec::from_iter((0..runs[0].len()).map(|index| Term::new(&get_terms(index))));
    let mut sum = create_infinity();
    for index in (0..DIGIT_COUNT).rev() {
        for term in &terms {
            let mut high = term.select_multiples(1, index);
            high.x = high.x.mul(&Fp::splat(&BETA));
            sum = add_points(&add_points(&sum, &term.select_multiples(0, index)), &high);
        }
        if index > 0 {
            for _ in 0..DIGIT_BITS {
                sum = double_points(&sum);
            }
        }
    }
    JacobianPoints::from_wide(&sum).export()
}

#[apply(enable_features)]
pub fn sum_groups(groups: &[&[WeightedPoint]]) -> Vec<Point> {
    let term_count: usize = groups.iter().map(|group| group.len()).sum();
    // A lane sums one run of a group's terms. Runs of similar lengths share a vector.
    let run_length = term_count.div_ceil(LANE_COUNT).clamp(1, MAX_TERMS_PER_LANE);
    let mut runs: Vec<_> = (groups.iter().enumerate())
        .flat_map(|(index, group)| group.chunks(run_length).map(move |run| (index, run)))
        .collect();
    runs.sort_by_key(|(_, run)| std::cmp::Reverse(run.len()));
    let mut sums = vec![blst_p1::default(); groups.len()];
    for chunk in runs.chunks(LANE_COUNT) {
        let lanes: Vec<_> = chunk.iter().map(|(_, run)| *run).collect();
        for ((group_index, _), run_sum) in chunk.iter().zip(&sum_runs(&lanes)) {
            let sum = &raw mut sums[*group_index];
            // SAFETY: the pointers come from references, and blst allows them to be equal.
            unsafe { blst::blst_p1_add_or_double(sum, sum, run_sum) };
        }
    }
    convert_to_affine(&sums)
}
