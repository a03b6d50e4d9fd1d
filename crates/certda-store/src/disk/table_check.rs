//! Compares the index's table files with the checksums in its manifest. Lookups check only the blocks
//! that they read, so damage to old tables would otherwise accumulate on all validators.

use lsm_tree::{AbstractTree, AnyTree};
use std::fs::File;
use std::io::{self, Read};
use xxhash_rust::xxh3::Xxh3Default;

#[derive(Default)]
pub(super) struct TableCheck {
    /// The tables that the pass has yet to open. It ends although merges add others.
    table_ids: Vec<u64>,
    current: Option<OpenTable>,
}

struct OpenTable {
    table_id: u64,
    file: File,
    hasher: Xxh3Default,
    expected_checksum: u128,
}

impl TableCheck {
    /// Reads up to `max_bytes` more, and stops at the end of a pass.
    pub fn check_tables(&mut self, tree: &AnyTree, mut max_bytes: u64) -> io::Result<()> {
        if self.current.is_none() && self.table_ids.is_empty() {
            self.table_ids = (tree.current_version().iter_tables())
                .map(|table| table.id())
                .collect();
        }
        while let Some(mut table) = self.take_table(tree)? {
            let mut bytes = Vec::new();
            max_bytes -= (&table.file).take(max_bytes).read_to_end(&mut bytes)? as u64;
            table.hasher.update(&bytes);
            if max_bytes == 0 {
                self.current = Some(table);
                break;
            }
            if table.hasher.digest128() != table.expected_checksum {
                return Err(io::Error::other(format!(
                    "table {} fails its checksum",
                    table.table_id
                )));
            }
        }
        Ok(())
    }

    /// Skips the tables that a merge has replaced.
    fn take_table(&mut self, tree: &AnyTree) -> io::Result<Option<OpenTable>> {
        while self.current.is_none()
            && let Some(table_id) = self.table_ids.pop()
        {
            let version = tree.current_version();
            if let Some(table) = version.iter_tables().find(|table| table.id() == table_id) {
                self.current = Some(OpenTable {
                    table_id,
                    file: File::open(&*table.path)?,
                    hasher: Xxh3Default::new(),
                    expected_checksum: table.checksum().into_u128(),
                });
            }
        }
        Ok(self.current.take())
    }
}
