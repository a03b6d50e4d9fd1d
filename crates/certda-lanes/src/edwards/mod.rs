//! The curve equation of an Ed25519 check, `sB - hA`, for a key `A` with a table of its multiples.
//!
//! The 96 additions of one check run side by side in the lanes. The formulas are complete, so the
//! result is exact for components of small order too. All inputs are public.

#[cfg(target_arch = "x86_64")]
pub(crate) mod inversion;

/// The encoding of the base point `B`.
pub(crate) const BASE_POINT: [u8; 32] = {
    let mut bytes = [0x66; 32];
    bytes[0] = 0x58;
    bytes
};

/// A little-endian integer below `2^255 - 19`.
pub(crate) type Words = [u64; 4];

/// An affine point as `y + x`, `y - x` and `2dxy`. It takes two cache lines.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub(crate) struct Entry(pub [Words; 3]);

/// 16 rows. Row `i` holds the first multiples of `2^(16i)` times a point. A key's table takes 12 KiB.
pub struct EdwardsTable(pub(crate) Vec<Entry>);

pub trait EdwardsBackend: Sync {
    /// `None` unless `key` is the canonical encoding of a point.
    fn build_table(&self, key: &[u8; 32]) -> Option<EdwardsTable>;

    /// Returns the encoding of `sB - hA`. The scalars are little-endian and below 2^253.
    fn compute_commitment(&self, table: &EdwardsTable, h: &[u8; 32], s: &[u8; 32]) -> [u8; 32];
}
