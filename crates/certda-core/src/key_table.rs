//! Ed25519 verification with precomputed multiples of the key, for a key that signs often.
//!
//! The result equals that of [`Ed25519PublicKey::is_valid_signature`] for every input: both require
//! a reduced `s`, and compare the encoding of `sB - hA` with the bytes of `R`. All inputs are public.

use crate::ed25519_backend::hash_sha512;
use crate::{Ed25519PublicKey, Ed25519Signature};
use certda_lanes::{EdwardsBackend, EdwardsTable};
use curve25519_dalek::Scalar;
use std::sync::atomic::{AtomicUsize, Ordering};

/// A table takes 12 KiB, so those of one process take at most 48 MiB.
const MAX_TABLE_COUNT: usize = 4096;

static TABLE_COUNT: AtomicUsize = AtomicUsize::new(0);

pub struct KeyTable {
    key: Ed25519PublicKey,
    /// `None` on a CPU without lanes, or unless `key` is the canonical encoding of a point. The plain
    /// check then decides.
    multiples: Option<(&'static dyn EdwardsBackend, EdwardsTable)>,
}

impl KeyTable {
    /// `None` if the process has `MAX_TABLE_COUNT` tables.
    pub fn new(key: Ed25519PublicKey) -> Option<Self> {
        let increment = |count| (count < MAX_TABLE_COUNT).then_some(count + 1);
        (TABLE_COUNT.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment)).ok()?;
        let backend = certda_lanes::get_backend().get_edwards_backend();
        let multiples = backend.and_then(|backend| Some((backend, backend.build_table(&key.0)?)));
        Some(Self { key, multiples })
    }

    pub fn key(&self) -> Ed25519PublicKey {
        self.key
    }

    pub fn is_valid_signature(&self, message: &[u8], signature: &Ed25519Signature) -> bool {
        let Some((backend, table)) = &self.multiples else {
            return self.key.is_valid_signature(message, signature);
        };
        let (halves, _) = signature.0.as_chunks::<32>();
        let Some(s) = Scalar::from_canonical_bytes(halves[1]).into_option() else {
            return false;
        };
        let h = compute_challenge(&halves[0], self.key, message);
        backend.compute_commitment(table, h.as_bytes(), s.as_bytes()) == halves[0]
    }
}

impl Drop for KeyTable {
    fn drop(&mut self) {
        TABLE_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

fn compute_challenge(r: &[u8; 32], key: Ed25519PublicKey, message: &[u8]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&hash_sha512([r, &key.0, message]))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::Ed25519SecretKey;
    use curve25519_dalek::EdwardsPoint;
    use curve25519_dalek::constants::EIGHT_TORSION;
    use fastrand::Rng;
    use parking_lot::Mutex;

    /// The tests share `TABLE_COUNT`.
    pub static TEST_LOCK: Mutex<()> = Mutex::new(());

    fn generate_bytes(random: &mut Rng) -> [u8; 32] {
        std::array::from_fn(|_| random.u8(..))
    }

    fn compare_results(table: &KeyTable, message: &[u8], halves: [[u8; 32]; 2]) -> bool {
        let signature = Ed25519Signature(halves.as_flattened().try_into().unwrap());
        let expected = table.key.is_valid_signature(message, &signature);
        let actual = table.is_valid_signature(message, &signature);
        assert_eq!(actual, expected, "key {}, {signature}", table.key);
        actual
    }

    #[test]
    fn only_unchanged_signatures_are_valid() {
        let (_guard, random) = (TEST_LOCK.lock(), &mut Rng::with_seed(1));
        for bit_index in 0..512 {
            let key = Ed25519SecretKey::from_seed(generate_bytes(random));
            let table = KeyTable::new(key.public_key()).unwrap();
            let message = &generate_bytes(random)[..bit_index % 33];
            let signature = key.sign(message);
            let mut halves: [_; 2] = signature.0.as_chunks().0.try_into().unwrap();
            assert!(compare_results(&table, message, halves));
            assert!(!compare_results(&table, b"another message", halves));

            // Adds the group order to `s`, as one more than the scalar -1.
            let (mut unreduced, mut carry) = (halves, 1);
            for (byte, addend) in unreduced[1].iter_mut().zip((-Scalar::ONE).to_bytes()) {
                [*byte, carry] =
                    (u16::from(*byte) + u16::from(addend) + u16::from(carry)).to_le_bytes();
            }
            assert!(!compare_results(&table, message, unreduced));

            halves.as_flattened_mut()[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!compare_results(&table, message, halves));
        }
    }

    /// All of points of small order: `y` is `p` or `p + 1`, or `x` is zero with the sign bit.
    fn list_second_encodings() -> [[u8; 32]; 6] {
        [
            (0xed, 0xff, 0x7f),
            (0xed, 0xff, 0xff),
            (0xee, 0xff, 0x7f),
            (0xee, 0xff, 0xff),
            (0xec, 0xff, 0xff),
            (0x01, 0x00, 0x80),
        ]
        .map(|(lowest_byte, filler, highest_byte)| {
            let mut bytes = [filler; 32];
            (bytes[0], bytes[31]) = (lowest_byte, highest_byte);
            bytes
        })
    }

    /// Under the identity as the key, `(sB, s)` satisfies the equation for every `s`.
    #[test]
    fn only_scalars_below_the_group_order_are_valid() {
        let _guard = TEST_LOCK.lock();
        let table = KeyTable::new(Ed25519PublicKey(EdwardsPoint::default().compress().0)).unwrap();
        let check_scalar = |s| {
            let r = EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(s)).compress();
            compare_results(&table, b"message", [r.0, s])
        };
        let largest = (-Scalar::ONE).to_bytes();
        assert!(check_scalar([0; 32]) && check_scalar(largest));
        for (index, addend) in [(0, 1), (0, 2), (16, 1), (31, 0x10), (31, 0x40), (31, 0x80)] {
            let mut s = largest;
            s[index] += addend;
            assert!(!check_scalar(s), "byte {index} plus {addend}");
        }
    }

    /// Implementations of Ed25519 differ on these, and an app can produce them with its own key.
    #[test]
    fn components_of_small_order_give_the_results_of_the_plain_check() {
        let (_guard, random) = (TEST_LOCK.lock(), &mut Rng::with_seed(2));
        let mut generate_scalars = || {
            let scalar = Scalar::from_bytes_mod_order(generate_bytes(random));
            let pairs = EIGHT_TORSION.map(|torsion| [(scalar, torsion), (Scalar::ZERO, torsion)]);
            (pairs.into_iter().flatten()).map(|(scalar, torsion)| {
                (
                    scalar,
                    (EdwardsPoint::mul_base(&scalar) + torsion).compress().0,
                )
            })
        };
        let mut result_counts = [0; 2];
        for (secret, key) in generate_scalars() {
            let table = KeyTable::new(Ed25519PublicKey(key)).unwrap();
            let second_encodings = list_second_encodings().map(|r| (Scalar::ZERO, r));
            for (nonce, r) in generate_scalars().chain(second_encodings) {
                for message in [[0], [1], [2], [3]] {
                    let s = nonce + secret * compute_challenge(&r, table.key, &message);
                    let is_valid = compare_results(&table, &message, [r, s.to_bytes()]);
                    result_counts[usize::from(is_valid)] += 1;
                }
            }
        }
        assert!(
            result_counts.iter().all(|count| *count > 100),
            "{result_counts:?}"
        );
    }

    #[test]
    fn a_second_encoding_of_a_point_has_no_table() {
        let _guard = TEST_LOCK.lock();
        for key in list_second_encodings().map(Ed25519PublicKey) {
            assert!(KeyTable::new(key).unwrap().multiples.is_none(), "{key}");
            assert!(key.check_order().is_err(), "{key}");
        }
    }

    #[test]
    fn tables_past_the_limit_are_refused_until_one_is_dropped() {
        let _guard = TEST_LOCK.lock();
        let key = Ed25519SecretKey::from_seed([1; 32]).public_key();
        let mut tables = Vec::from_iter((0..=MAX_TABLE_COUNT).map_while(|_| KeyTable::new(key)));
        assert_eq!(tables.len(), MAX_TABLE_COUNT);
        tables.pop();
        assert!(KeyTable::new(key).is_some());
    }
}
