//! Distinguishes a file whose owner, mode or label changed from one that was copied or overwritten.

use borsh::{BorshDeserialize, BorshSerialize};

/// More than the blocks that a file system allocates for extended attributes.
pub(super) const RESERVED_BYTES: u64 = 64 << 10;

/// Properties of a file that no copying tool can preserve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FileIdentity {
    pub inode: u64,
    /// 0 if the file system does not record it, or `statx` is unavailable.
    pub birth_time_ns: u128,
    /// When the content or metadata last changed.
    pub change_time_ns: i128,
    /// Whether the file is empty and has blocks allocated past its end. A copy has none, and the
    /// truncation before an overwrite frees them. The format mark encodes it separately.
    #[borsh(skip)]
    pub has_reserved_blocks: bool,
}

impl FileIdentity {
    /// Whether `found` is this file, with at most its metadata changed.
    pub(crate) fn is_same_file(&self, found: &Self) -> bool {
        let has_birth_times = self.birth_time_ns != 0 && found.birth_time_ns != 0;
        if self.inode != found.inode
            || (has_birth_times && self.birth_time_ns != found.birth_time_ns)
        {
            false
        } else {
            // Without a reservation, an overwrite cannot be told from a change of metadata.
            self.change_time_ns == found.change_time_ns
                || (self.has_reserved_blocks && found.has_reserved_blocks)
        }
    }

    /// Whether `found` has this file's inode since its birth, and no reservation could show an overwrite.
    pub(crate) fn may_be_same_file(&self, found: &Self) -> bool {
        !self.has_reserved_blocks
            && self.birth_time_ns != 0
            && (self.inode, self.birth_time_ns) == (found.inode, found.birth_time_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The digits of `text` are `inode`, `birth_time_ns`, `change_time_ns` and `has_reserved_blocks`.
    fn parse_identity(text: &str) -> FileIdentity {
        let get_digit = |index: usize| text.as_bytes()[index] - b'0';
        FileIdentity {
            inode: get_digit(0).into(),
            birth_time_ns: get_digit(1).into(),
            change_time_ns: get_digit(2).into(),
            has_reserved_blocks: get_digit(3) == 1,
        }
    }

    #[test]
    fn only_a_change_of_metadata_keeps_the_identity() {
        for (event, recorded, found, expected) in [
            ("chown", "1111", "1121", true),
            ("chown, and statx lost", "1111", "1021", true),
            ("chown, and statx gained", "1011", "1121", true),
            ("overwrite without a reservation", "1110", "1120", false),
            ("statx lost without a reservation", "1110", "1010", true),
            ("copy", "1111", "2220", false),
            ("overwrite", "1111", "1120", false),
            ("reused inode", "1110", "1220", false),
            ("reused inode without statx", "1011", "1020", false),
            ("no evidence", "1010", "1020", false),
        ] {
            let is_same = parse_identity(recorded).is_same_file(&parse_identity(found));
            assert_eq!(is_same, expected, "{event}");
        }
    }
}
