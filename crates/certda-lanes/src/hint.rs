//! A hint that replaces the two square roots of a hash to the curve with about 50 products.
//!
//! The simplified SWU map (RFC 9380, 6.6.2) gives each of two field elements two candidates for `x`.
//! The curve's equation `y^2 = g(x)` has a solution for exactly one of them, and the map takes the
//! `y` with the parity of the element. The hint names the two candidates, and has `s = y0 + y1`. Since
//! `s (y0 - y1) = g0 - g1`, it gives `y0 = (s^2 + g0 - g1) / 2s`. If `y0^2 = g0`, then `y1 = s - y0` has
//! `y1^2 = g1`. With the parities, that determines both points, so no hint can lead to another hash.

use crate::element::{Element, invert_elements};
use crate::fallback::expand_message;
use blst::blst_fp;
use std::sync::LazyLock;

/// The sum of the two `y`, big-endian. The two highest bits select the second candidates.
pub type RootHint = [u8; 48];
/// A message, and an untrusted result of [`compute_root_hint`].
pub type HintedMessage<'a> = (&'a [u8], Option<RootHint>);

const CANDIDATE_FLAGS: [u8; 2] = [0x80, 0x40];

/// The coefficients of the isogenous curve, and the map's `Z`, from RFC 9380, 8.8.1.
struct Parameters {
    one: Element,
    a: Element,
    b: Element,
    z: Element,
}

static PARAMETERS: LazyLock<Parameters> = LazyLock::new(|| Parameters {
    one: Element::from_words([1, 0, 0, 0, 0, 0]),
    a: Element::from_words([
        0x5cf4_2808_2d58_4c1d,
        0x9893_6f8d_a0e0_f97f,
        0xd8e8_981a_efd8_81ac,
        0xb0ea_9853_83ee_66a8,
        0x3d69_3a02_c96d_4982,
        0x0014_4698_a3b8_e943,
    ]),
    b: Element::from_words([
        0xd1cc_48e9_8e17_2be0,
        0x5a23_215a_316c_eaa5,
        0xa0b9_c14f_cef3_5ef5,
        0x2016_c1f0_f24f_4070,
        0x018b_12e8_753e_ee3b,
        0x12e2_908d_1168_8030,
    ]),
    z: Element::from_words([11, 0, 0, 0, 0, 0]),
});

/// An output of `expand_message`.
#[derive(Clone, Copy)]
pub struct MapInput {
    pub bytes: [u8; 128],
    /// The homogeneous coordinates of its two points on the isogenous curve, if a hint gave them.
    pub points: Option<[[blst_fp; 3]; 2]>,
}

impl From<&[u8; 128]> for MapInput {
    fn from(bytes: &[u8; 128]) -> Self {
        Self {
            bytes: *bytes,
            points: None,
        }
    }
}

/// A candidate for `x`, and its `g(x)`, as fractions. The denominators are zero for the map's
/// exceptional inputs, which no hint covers.
struct Candidate {
    is_y_odd: bool,
    x_numerator: Element,
    x_denominator: Element,
    numerator: Element,
    denominator: Element,
}

impl Candidate {
    fn new(bytes: &[u8], is_second: bool) -> Self {
        let (Parameters { one, a, b, z }, u) = (&*PARAMETERS, Element::reduce_bytes(bytes));
        let ratio = *z * u * u;
        let sum = ratio * ratio + ratio;
        let (first, x_denominator) = (*b * (sum + *one), -(*a * sum));
        let x_numerator = if is_second { ratio * first } else { first };
        let square = x_denominator * x_denominator;
        let denominator = square * x_denominator;
        Self {
            is_y_odd: u.is_odd(),
            x_numerator,
            x_denominator,
            numerator: (x_numerator * x_numerator + *a * square) * x_numerator + *b * denominator,
            denominator,
        }
    }

    /// `None` if `y` has the wrong parity.
    fn create_point(&self, y: Element) -> Option<[blst_fp; 3]> {
        let coordinates = [self.x_numerator, y * self.x_denominator, self.x_denominator];
        (y.is_odd() == self.is_y_odd).then_some(coordinates.map(|element| element.0))
    }
}

/// Returns the hint for the hash of `message`.
pub fn compute_root_hint(message: &[u8], domain: &[u8]) -> RootHint {
    compute_input_hint(&expand_message(message, domain))
}

fn compute_input_hint(bytes: &[u8; 128]) -> RootHint {
    let (mut sum, mut flags) = (Element::default(), 0);
    for (half, flag) in bytes.chunks(64).zip(CANDIDATE_FLAGS) {
        let mut candidate = Candidate::new(half, false);
        if !(candidate.numerator * candidate.denominator).is_square() {
            (candidate, flags) = (Candidate::new(half, true), flags | flag);
        }
        let y = (candidate.numerator * candidate.denominator.invert()).compute_square_root();
        sum = if y.is_odd() == candidate.is_y_odd {
            sum + y
        } else {
            sum - y
        };
    }
    let mut hint = sum.to_bytes();
    hint[0] |= flags;
    hint
}

/// A hint that awaits the inverse of the denominator of its `y0`.
struct Claim {
    index: usize,
    candidates: [Candidate; 2],
    sum: Element,
    y_numerator: Element,
}

/// Expands `messages`, with the points of those whose hint is right.
pub fn expand_hinted_messages(messages: &[HintedMessage], domain: &[u8]) -> Vec<MapInput> {
    let expand = |(message, _): &HintedMessage| MapInput::from(&expand_message(message, domain));
    let mut inputs: Vec<_> = messages.iter().map(expand).collect();
    apply_hints(&mut inputs, messages.iter().map(|(_, hint)| *hint));
    inputs
}

fn apply_hints(inputs: &mut [MapInput], hints: impl Iterator<Item = Option<RootHint>>) {
    let (mut claims, mut y_denominators) = (Vec::new(), Vec::new());
    for (index, (input, hint)) in inputs.iter().zip(hints).enumerate() {
        let Some(mut hint) = hint else { continue };
        let candidates: [_; 2] = std::array::from_fn(|half| {
            let is_second = hint[0] & CANDIDATE_FLAGS[half] != 0;
            Candidate::new(&input.bytes[64 * half..][..64], is_second)
        });
        hint[0] &= !(CANDIDATE_FLAGS[0] | CANDIDATE_FLAGS[1]);
        let ([first, second], sum) = (&candidates, Element::reduce_bytes(&hint));
        let scaled_sum = sum * first.denominator * second.denominator;
        // A zero would spoil the inverses of the other hints.
        if !scaled_sum.is_zero() {
            y_denominators.push(scaled_sum + scaled_sum);
            claims.push(Claim {
                index,
                y_numerator: scaled_sum * sum + first.numerator * second.denominator
                    - second.numerator * first.denominator,
                candidates,
                sum,
            });
        }
    }
    invert_elements(&mut y_denominators);
    for (claim, inverse) in claims.iter().zip(y_denominators) {
        let ([first, second], y) = (&claim.candidates, claim.y_numerator * inverse);
        if y * y * first.denominator == first.numerator {
            let points = first
                .create_point(y)
                .zip(second.create_point(claim.sum - y));
            inputs[claim.index].points = points.map(Into::into);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_hints(bytes: &[u8; 128], hints: &[RootHint]) -> Vec<bool> {
        let mut inputs = vec![MapInput::from(bytes); hints.len()];
        apply_hints(&mut inputs, hints.iter().copied().map(Some));
        inputs.iter().map(|input| input.points.is_some()).collect()
    }

    #[test]
    fn only_the_right_hint_is_accepted_even_beside_wrong_ones() {
        for message in 0..40 {
            let bytes = expand_message(&[message], b"domain");
            let hint = compute_input_hint(&bytes);
            let mut hints = vec![hint, [0; 48], [0xff; 48]];
            hints.extend((0..8 * hint.len()).map(|bit_index| {
                let mut changed = hint;
                changed[bit_index / 8] ^= 1 << (bit_index % 8);
                changed
            }));
            // The three other sums of square roots fail only by their parity.
            let mut inputs = [MapInput::from(&bytes)];
            apply_hints(&mut inputs, [Some(hint)].into_iter());
            let [y0, y1] =
                (inputs[0].points.unwrap()).map(|[_, y, z]| Element(y) * Element(z).invert());
            hints.extend([y0 - y1, y1 - y0, -y0 - y1].map(|sum| {
                let mut changed = sum.to_bytes();
                changed[0] |= hint[0] & 0xc0;
                changed
            }));
            let results = check_hints(&bytes, &hints);
            assert!(results[0] && !results[1..].contains(&true), "{message}");
        }
    }

    #[test]
    fn exceptional_input_accepts_no_hint() {
        let mut bytes = expand_message(b"message", b"domain");
        bytes[..64].fill(0);
        assert_eq!(check_hints(&bytes, &[compute_input_hint(&bytes)]), [false]);
    }
}
