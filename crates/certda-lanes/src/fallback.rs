//! The operations on blst alone, and the blst calls that the lanes share.
//!
//! Every blst type is plain data that is valid for any bit pattern, and no function keeps a pointer.

use crate::arena::{Arena, Handle};
use crate::element::{Element, invert_elements};
use crate::subsets::sum_subsets;
use crate::ternary::DigitSums;
use crate::{Backend, HintedMessage, PairingFactor, Point, SignedMessage, WeightedPoint};
use blst::min_sig::{SecretKey, Signature};
use blst::{BLST_ERROR, MultiPoint, blst_fp12, blst_p1, blst_scalar};
use std::ptr::null;
use std::sync::LazyLock;

const SCALAR_BITS: usize = 255;
const HALF_WEIGHT_BITS: usize = u64::BITS as usize;
/// Exceeds the stack that [`sign_without_hints`] uses. A test fails if it does not.
const SIGNING_STACK_BYTES: usize = 32 << 10;
/// A cube root of unity in the base field. Multiplying `x` by it multiplies a point by `lambda`.
static BETA: LazyLock<Element> = LazyLock::new(|| {
    Element::from_words([
        0x2e01_ffff_fffe_fffe,
        0xde17_d813_620a_0002,
        0xddb3_a93b_e6f8_9688,
        0xba69_c607_6a0f_77ea,
        0x5f19_672f_df76_ce51,
        0,
    ])
});

pub struct Blst;

impl Backend for Blst {
    fn get_name(&self) -> &'static str {
        "blst"
    }

    fn map_to_group(&self, inputs: &[[u8; 128]]) -> Vec<Point> {
        convert_to_affine(&inputs.iter().map(map_input).collect::<Vec<_>>())
    }

    fn sign_messages(
        &self,
        messages: &[HintedMessage],
        domain: &[u8],
        key: &SecretKey,
    ) -> Vec<SignedMessage> {
        let signed = sign_without_hints(messages, domain, key.into());
        // blst leaves intermediate values that depend on the key in its frames.
        zeroize::zeroize_stack::<SIGNING_STACK_BYTES>();
        signed
    }

    fn decompress_points(&self, encodings: &[[u8; 48]]) -> Vec<Result<Point, BLST_ERROR>> {
        encodings.iter().map(decompress_point).collect()
    }

    fn check_subgroup(&self, points: &[Point]) -> Vec<bool> {
        // SAFETY: the argument is a reference.
        let check_point = |point: &Point| unsafe { blst::blst_p1_affine_in_g1(point) };
        points.iter().map(check_point).collect()
    }

    fn sum_subsets(&self, points: &[Point], subsets: &[&[usize]]) -> Vec<Point> {
        sum_subsets(points, subsets, BlstArena::default())
    }

    fn sum_digits(&self, terms: &[WeightedPoint]) -> DigitSums {
        DigitSums::new(terms, BlstArena::default())
    }

    fn sum_weighted(&self, groups: &[&[WeightedPoint]]) -> Vec<Point> {
        let sum_group = |terms: &&[WeightedPoint]| {
            let (mut points, mut weights) = (Vec::new(), Vec::new());
            for (weight, point) in *terms {
                points.extend([*point, multiply_by_lambda(point)]);
                weights.extend(weight.to_le_bytes());
            }
            match points.is_empty() {
                true => blst_p1::default(),
                false => points.mult(&weights, HALF_WEIGHT_BITS),
            }
        };
        convert_to_affine(&groups.iter().map(sum_group).collect::<Vec<_>>())
    }

    fn multiply_pairings(&self, factors: &[PairingFactor]) -> blst_fp12 {
        crate::lines::multiply_pairings(factors, None)
    }

    fn estimate_pairing_cost(&self, normalized_count: usize, new_count: usize) -> usize {
        90 * normalized_count + 190 * new_count
    }
}

#[derive(Default)]
struct BlstArena(Vec<[Element; 2]>);

impl BlstArena {
    fn get_point(&self, handle: Handle) -> [Element; 2] {
        let [x, y] = self.0[handle.index];
        [x, if handle.is_negated { -y } else { y }]
    }
}

impl Arena for BlstArena {
    fn import_points(&mut self, points: &[Point], addition_count: usize) {
        self.0.reserve(points.len() + addition_count);
        (self.0).extend(points.iter().map(|point| [point.x, point.y].map(Element)));
    }

    fn add_pairs(&mut self, pairs: &[[Handle; 2]]) -> Vec<Option<Handle>> {
        // Equal or opposite points take the tangent. No point has `y = 0`.
        let compute_run = |pair: &[Handle; 2]| {
            let [[x1, y1], [x2, _]] = pair.map(|handle| self.get_point(handle));
            if x1 == x2 { y1 + y1 } else { x2 - x1 }
        };
        let mut inverses: Vec<_> = pairs.iter().map(compute_run).collect();
        invert_elements(&mut inverses);
        let add_pair = |(pair, inverse): (&[Handle; 2], Element)| {
            let [[x1, y1], [x2, y2]] = pair.map(|handle| self.get_point(handle));
            let slope = match (x1 == x2, y1 == y2) {
                (false, _) => (y2 - y1) * inverse,
                (true, true) => x1 * (x1 + x1 + x1) * inverse,
                (true, false) => return None,
            };
            let x = slope.square() - x1 - x2;
            self.0.push([x, slope * (x1 - x) - y1]);
            Some(Handle::new(self.0.len() - 1))
        };
        pairs.iter().zip(inverses).map(add_pair).collect()
    }

    fn export_points(&self, handles: &[Handle]) -> Vec<Point> {
        let points = handles.iter().map(|handle| self.get_point(*handle));
        points.map(|[x, y]| Point { x: x.0, y: y.0 }).collect()
    }
}

/// RFC 9380's `expand_message_xmd` with SHA-256, for two field elements.
pub fn expand_message(message: &[u8], domain: &[u8]) -> [u8; 128] {
    let mut bytes = [0; 128];
    // SAFETY: each pointer comes with its slice's length.
    unsafe {
        blst::blst_expand_message_xmd(
            bytes.as_mut_ptr(),
            bytes.len(),
            message.as_ptr(),
            message.len(),
            domain.as_ptr(),
            domain.len(),
        );
    }
    bytes
}

/// blst's map takes no hint. Never inlined, so that its frame lies in the stack that the caller zeroizes.
#[inline(never)]
fn sign_without_hints(
    messages: &[HintedMessage],
    domain: &[u8],
    key: &blst_scalar,
) -> Vec<SignedMessage> {
    let inputs = (messages.iter()).map(|(message, _)| expand_message(message, domain));
    convert_signed_messages(inputs.map(|input| sign_input(&input, key)).collect())
}

/// Returns the hash and its signature.
pub fn sign_input(input: &[u8; 128], key: &blst_scalar) -> [blst_p1; 2] {
    let (hash, mut signature) = (map_input(input), blst_p1::default());
    // SAFETY: the scalar has `SCALAR_BITS` bits. blst's signing uses the same constant-time
    // multiplication, followed by a slower inversion.
    unsafe { blst::blst_p1_mult(&mut signature, &hash, key.b.as_ptr(), SCALAR_BITS) };
    [hash, signature]
}

pub fn map_input(input: &[u8; 128]) -> blst_p1 {
    let [first, second] = [&input[..64], &input[64..]].map(|half| Element::reduce_bytes(half).0);
    let mut point = blst_p1::default();
    // SAFETY: all pointers are references.
    unsafe { blst::blst_map_to_g1(&mut point, &first, &second) };
    point
}

/// Zero, the `x` of infinity, stays zero.
pub fn multiply_by_lambda(point: &Point) -> Point {
    let x = (Element(point.x) * *BETA).0;
    Point { x, ..*point }
}

pub fn decompress_point(encoding: &[u8; 48]) -> Result<Point, BLST_ERROR> {
    Signature::uncompress(encoding).map(Point::from)
}

/// Converts `points` with one constant-time inversion.
pub fn convert_to_affine(points: &[blst_p1]) -> Vec<Point> {
    let mut affine = vec![Point::default(); points.len()];
    let pointers = [points.as_ptr(), null()];
    // SAFETY: a null second pointer marks the first as an array of `points.len()` points.
    unsafe { blst::blst_p1s_to_affine(affine.as_mut_ptr(), pointers.as_ptr(), points.len()) };
    affine
}

/// Converts pairs of a hash and its signature. A signature's projective coordinates depend on the
/// digits of the key, so they are zeroized.
pub fn convert_signed_messages(mut pairs: Vec<[blst_p1; 2]>) -> Vec<SignedMessage> {
    let affine = convert_to_affine(pairs.as_flattened());
    pairs.fill(Default::default());
    zeroize::optimization_barrier(pairs.as_slice());
    (affine.as_chunks().0.iter())
        .map(|&[hash, signature]| SignedMessage { hash, signature })
        .collect()
}
