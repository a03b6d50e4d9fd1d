//! Compares the index's table files with the checksums in its manifest. Lookups check only the blocks
//! that they read, so damage to old tables would otherwise accumulate on all validators.

use lsm_tree::{AbstractTree, AnyTree};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use xxhash_rust::xxh3::Xxh3Default;

#[derive(Default)]
pub(super) struct TableCheck {
    /// The tables that the pass has yet to finish. It ends although merges add others.
    table_ids: Vec<u64>,
    /// The length and hash of what has been read of the last of `table_ids`.
    offset: u64,
    hasher: Xxh3Default,
}

impl TableCheck {
    /// Reads up to `max_bytes` more, and stops at the end of a pass. The next call repeats a read that failed.
    pub fn check_tables(&mut self, tree: &AnyTree, mut max_bytes: u64) -> io::Result<()> {
        if self.table_ids.is_empty() {
            self.table_ids = (tree.current_version().iter_tables())
                .map(|table| table.id())
                .collect();
        }
        while let Some(&table_id) = self.table_ids.last() {
            let version = tree.current_version();
            // A merge may have replaced the table.
            let Some(table) = version.iter_tables().find(|table| table.id() == table_id) else {
                self.finish_table();
                continue;
            };
            let mut file = File::open(&*table.path)?;
            file.seek(SeekFrom::Start(self.offset))?;
            let mut bytes = Vec::new();
            let length = file.take(max_bytes).read_to_end(&mut bytes)? as u64;
            self.hasher.update(&bytes);
            self.offset += length;
            max_bytes -= length;
            if max_bytes == 0 {
                break;
            }
            if self.finish_table() != table.checksum().into_u128() {
                return Err(io::Error::other(format!(
                    "table {table_id} fails its checksum"
                )));
            }
        }
        Ok(())
    }

    /// Returns the checksum of the bytes read.
    fn finish_table(&mut self) -> u128 {
        self.table_ids.pop();
        self.offset = 0;
        std::mem::take(&mut self.hasher).digest128()
    }
}
