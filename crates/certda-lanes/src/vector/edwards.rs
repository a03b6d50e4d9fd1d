//! [`crate::edwards`] in the lanes, with the formulas of Hisil, Wong, Carter and Dawson (eprint 2008/522).

use super::edwards_field::Element;
use super::field::{LANE_COUNT, LaneMask};
use crate::edwards::{BASE_POINT, EdwardsTable, Entry, Words};
use macro_rules_attribute::apply;
use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::sync::OnceLock;

const ROW_COUNT: usize = 16;
const ROW_BITS: usize = 16;
/// The signed digits of `h`, and those of `s`.
const KEY_DIGIT_BITS: usize = 4;
const BASE_DIGIT_BITS: usize = 8;

const ZERO: Words = [0; 4];
const ONE: Words = [1, 0, 0, 0];
/// The curve's constant `d`, which is `-121665/121666`.
const CURVE_CONSTANT: Words = [
    0x75eb_4dca_1359_78a3,
    0x0070_0a4d_4141_d8ab,
    0x8cc7_4079_7779_e898,
    0x5203_6cee_2b6f_fe73,
];
const ROOT_OF_MINUS_ONE: Words = [
    0xc4ee_1b27_4a0e_a0b0,
    0x2f43_1806_ad2f_e478,
    0x2b4d_0099_3dfb_d7a7,
    0x2b83_2480_4fc1_df0b,
];
static IDENTITY: Entry = Entry([ONE, ONE, ZERO]);
/// 192 KiB.
static BASE_TABLE: OnceLock<EdwardsTable> = OnceLock::new();

/// Extended coordinates: `t = xy/z`.
#[derive(Clone, Copy)]
struct Points {
    x: Element,
    y: Element,
    z: Element,
    t: Element,
}

/// A table's entry, and whether to subtract it.
type Term<'a> = (&'a Entry, bool);

impl Points {
    #[apply(enable_features)]
    fn from_affine(x: Element, y: Element) -> Self {
        let (z, t) = (Element::splat(&ONE), x.mul(&y));
        Self { x, y, z, t }
    }

    /// The last step of every formula: the point `(e/g, h/f)`.
    #[inline]
    #[apply(enable_features)]
    fn from_fractions(e: &Element, f: &Element, g: &Element, h: &Element) -> Self {
        Self {
            x: e.mul(f),
            y: g.mul(h),
            z: f.mul(g),
            t: e.mul(h),
        }
    }

    #[apply(enable_features)]
    fn double(&self) -> Self {
        let (xx, yy, zz) = (
            self.x.mul(&self.x),
            self.y.mul(&self.y),
            self.z.mul(&self.z),
        );
        let (xy, g) = (self.x.mul(&self.y), yy.sub(&xx));
        Self::from_fractions(&xy.add(&xy), &zz.add(&zz).sub(&g), &g, &yy.add(&xx))
    }

    /// The coordinates of an [`Entry`], times `z`.
    #[apply(enable_features)]
    fn prepare_addend(&self) -> [Element; 3] {
        let d = Element::splat(&CURVE_CONSTANT);
        [
            self.y.add(&self.x),
            self.y.sub(&self.x),
            self.t.mul(&d.add(&d)),
        ]
    }

    /// `zz` is the product of both `z`. In the lanes of `negation_mask`, the addend's last coordinate
    /// is negated.
    #[apply(enable_features)]
    fn add_prepared(&self, addend: &[Element; 3], zz: &Element, negation_mask: LaneMask) -> Self {
        let b = self.y.add(&self.x).mul(&addend[0]);
        let a = self.y.sub(&self.x).mul(&addend[1]);
        let (c, d) = (self.t.mul(&addend[2]), zz.add(zz));
        let (f, g) = (d.sub(&c), d.add(&c));
        let (f, g) = (f.blend(negation_mask, &g), g.blend(negation_mask, &f));
        Self::from_fractions(&b.sub(&a), &f, &g, &b.add(&a))
    }

    #[apply(enable_features)]
    fn add(&self, other: &Self) -> Self {
        self.add_prepared(&other.prepare_addend(), &self.z.mul(&other.z), 0)
    }

    /// Adds a term of each row, each to some lane.
    #[apply(enable_features)]
    fn add_column(&mut self, column: &[Term; ROW_COUNT]) {
        for terms in column.as_chunks::<LANE_COUNT>().0 {
            // Negation swaps `y + x` and `y - x`.
            let addend = [
                Element::import(terms.map(|(entry, is_negated)| &entry.0[usize::from(is_negated)])),
                Element::import(
                    terms.map(|(entry, is_negated)| &entry.0[usize::from(!is_negated)]),
                ),
                Element::import(terms.map(|(entry, _)| &entry.0[2])),
            ];
            let mask = (terms.iter()).rfold(0, |mask, term| mask << 1 | LaneMask::from(term.1));
            *self = self.add_prepared(&addend, &self.z, mask);
        }
    }

    /// Encodes the first lane.
    #[apply(enable_features)]
    fn encode_point(&self) -> [u8; 32] {
        let inverse = self.z.invert(1);
        let (x, mut y) = (
            self.x.mul(&inverse).export(0),
            self.y.mul(&inverse).export(0),
        );
        y[3] |= x[0] << 63;
        let mut bytes = [0; 32];
        bytes.copy_from_slice(y.map(u64::to_le_bytes).as_flattened());
        bytes
    }

    /// Puts the point into all lanes (RFC 8032, 5.1.3). `None` unless `encoding` is canonical.
    #[apply(enable_features)]
    fn decode_point(encoding: &[u8; 32]) -> Option<Self> {
        let words = std::array::from_fn(|index| u64::from_le_bytes(encoding.as_chunks().0[index]));
        let (y, one) = (Element::splat(&words), Element::splat(&ONE));
        let square = y.mul(&y);
        let u = square.sub(&one);
        let v = square.mul(&Element::splat(&CURVE_CONSTANT)).add(&one);
        // The candidate is `u (uv)^((p - 5) / 8)`. The exponent is 2^252 - 3.
        let base = u.mul(&v);
        let mut power = base;
        for bit_index in (0..251).rev() {
            power = power.mul(&power);
            if bit_index != 1 {
                power = power.mul(&base);
            }
        }
        let candidate = u.mul(&power);
        let candidates = [
            candidate,
            candidate.mul(&Element::splat(&ROOT_OF_MINUS_ONE)),
        ];
        let x = (candidates.iter()).find(|x| x.mul(x).mul(&v).export(0) == u.export(0))?;
        let points = [*x, Element::splat(&ZERO).sub(x)].map(|x| Self::from_affine(x, y));
        (points.into_iter()).find(|point| point.encode_point() == *encoding)
    }
}

/// Each row has `2^(digit_bits - 1)` multiples.
#[apply(enable_features)]
fn build_rows(mut point: Points, digit_bits: usize) -> EdwardsTable {
    let row_length = 1 << (digit_bits - 1);
    let mut entries = vec![IDENTITY; ROW_COUNT * row_length];
    for rows in entries.chunks_mut(LANE_COUNT * row_length) {
        // Each lane has one row.
        let mut first = point;
        for lane in 0..LANE_COUNT {
            first = Points {
                x: first.x.blend(1 << lane, &point.x),
                y: first.y.blend(1 << lane, &point.y),
                z: first.z.blend(1 << lane, &point.z),
                t: first.t.blend(1 << lane, &point.t),
            };
            point = (0..ROW_BITS).fold(point, |point, _| point.double());
        }
        // Each multiple, with the product of the `z` before it.
        let (mut multiples, mut multiple, mut product) = (Vec::new(), first, Element::splat(&ONE));
        for _ in 0..row_length {
            multiples.push((multiple, product));
            (multiple, product) = (multiple.add(&first), product.mul(&multiple.z));
        }
        let mut inverse = product.invert(LANE_COUNT);
        for (index, (multiple, prefix)) in multiples.iter().enumerate().rev() {
            let scale = inverse.mul(prefix);
            inverse = inverse.mul(&multiple.z);
            let addend = multiple
                .prepare_addend()
                .map(|coordinate| coordinate.mul(&scale));
            for (lane, row) in rows.chunks_mut(row_length).enumerate() {
                row[index] = Entry(addend.each_ref().map(|coordinate| coordinate.export(lane)));
            }
        }
    }
    EdwardsTable(entries)
}

#[apply(enable_features)]
pub fn build_table(key: &[u8; 32]) -> Option<EdwardsTable> {
    Some(build_rows(Points::decode_point(key)?, KEY_DIGIT_BITS))
}

/// Splits `scalar` into signed digits, `COLUMN_COUNT` for each row, and returns their terms. A scalar
/// is below 2^253, so no carry remains. A table is seldom in the cache, so this prefetches the entries.
#[apply(enable_features)]
fn select_terms<'a, const COLUMN_COUNT: usize>(
    table: &'a EdwardsTable,
    scalar: &[u8; 32],
    is_negated: bool,
) -> [[Term<'a>; ROW_COUNT]; COLUMN_COUNT] {
    let (digit_bits, mut carry) = (ROW_BITS / COLUMN_COUNT, 0);
    let row_length = 1 << (digit_bits - 1);
    let mut columns = [[(&IDENTITY, false); ROW_COUNT]; COLUMN_COUNT];
    for (row_index, bytes) in scalar.as_chunks().0.iter().enumerate() {
        for (column_index, column) in columns.iter_mut().enumerate() {
            let bits = usize::from(u16::from_le_bytes(*bytes)) >> (digit_bits * column_index);
            let digit = (bits & (2 * row_length - 1)) + carry;
            carry = usize::from(digit > row_length);
            let magnitude = digit.min(2 * row_length - digit);
            let row = &table.0[row_index * row_length..][..row_length];
            let entry = row.get(magnitude.wrapping_sub(1)).unwrap_or(&IDENTITY);
            for coordinate in [&entry.0[0], &entry.0[2]] {
                _mm_prefetch::<_MM_HINT_T1>(coordinate.as_ptr().cast());
            }
            column[row_index] = (entry, is_negated != (carry == 1));
        }
    }
    columns
}

#[apply(enable_features)]
pub fn compute_commitment(table: &EdwardsTable, h: &[u8; 32], s: &[u8; 32]) -> [u8; 32] {
    let base_table = BASE_TABLE.get_or_init(|| {
        let base = Points::decode_point(&BASE_POINT);
        // Only a faulty CPU finds no base point, and the self-test then fails.
        let identity = || Points::from_affine(Element::splat(&ZERO), Element::splat(&ONE));
        build_rows(base.unwrap_or_else(identity), BASE_DIGIT_BITS)
    });
    let key_columns = select_terms::<{ ROW_BITS / KEY_DIGIT_BITS }>(table, h, true);
    let base_columns = select_terms::<{ ROW_BITS / BASE_DIGIT_BITS }>(base_table, s, false);
    let mut sum = Points::from_affine(Element::splat(&ZERO), Element::splat(&ONE));
    for (index, column) in key_columns.iter().enumerate().rev() {
        sum.add_column(column);
        let bit_index = index * KEY_DIGIT_BITS;
        if bit_index.is_multiple_of(BASE_DIGIT_BITS) {
            sum.add_column(&base_columns[bit_index / BASE_DIGIT_BITS]);
        }
        if index > 0 {
            sum = (0..KEY_DIGIT_BITS).fold(sum, |sum, _| sum.double());
        }
    }
    for distance in (0..LANE_COUNT.ilog2()).map(|exponent| 1 << exponent) {
        let [x, y, z, t] = [&sum.x, &sum.y, &sum.z, &sum.t].map(|own| own.swap_lanes(distance));
        sum = sum.add(&Points { x, y, z, t });
    }
    sum.encode_point()
}
