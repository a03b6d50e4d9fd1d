//! A log in memory whose writes can be torn, for simulations and tests.

use super::{LogSlot, LogStorage};
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;

const SECTOR_BYTES: usize = 512;

/// Clones share the bytes, so a test keeps one while a writer owns another.
#[derive(Clone, Default)]
pub struct MemoryLog(Arc<Mutex<MemoryState>>);

#[derive(Default)]
struct MemoryState {
    slots: [Vec<u8>; 2],
    crash_sector_mask: Option<u64>,
    has_crashed: bool,
}

impl MemoryLog {
    /// Cuts the power during the next write: its sector `i` is stored only if bit `i % 64` of
    /// `sector_mask` is set. That write fails, as does every later one.
    pub fn crash_during_next_write(&self, sector_mask: u64) {
        self.0.lock().crash_sector_mask = Some(sector_mask);
    }

    /// Whether the crash of [`Self::crash_during_next_write`] has occurred.
    pub fn has_crashed(&self) -> bool {
        self.0.lock().has_crashed
    }

    /// An independent, working log with the same bytes: a backup, or the disk after a restart.
    pub fn create_copy(&self) -> Self {
        Self(Arc::new(Mutex::new(MemoryState {
            slots: self.0.lock().slots.clone(),
            ..MemoryState::default()
        })))
    }
}

impl LogStorage for MemoryLog {
    fn read_slot(&mut self, slot: LogSlot, offset: u64, max_bytes: usize) -> io::Result<Vec<u8>> {
        let stored = &self.0.lock().slots[slot as usize];
        let offset = usize::try_from(offset).map_err(io::Error::other)?;
        let stored = stored.get(offset..).unwrap_or_default();
        Ok(stored[..max_bytes.min(stored.len())].to_vec())
    }

    fn write_slot(&mut self, slot: LogSlot, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let offset = usize::try_from(offset).map_err(io::Error::other)?;
        let state = &mut *self.0.lock();
        if !state.has_crashed {
            let (bytes, stored) = (parts.concat(), &mut state.slots[slot as usize]);
            stored.resize(stored.len().max(offset + bytes.len()), 0);
            let sector_mask = state.crash_sector_mask.unwrap_or(u64::MAX);
            for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                if sector_mask >> (index % 64) & 1 == 1 {
                    stored[offset + index * SECTOR_BYTES..][..sector.len()].copy_from_slice(sector);
                }
            }
            state.has_crashed = state.crash_sector_mask.is_some();
        }
        if state.has_crashed {
            return Err(io::Error::other("simulated power loss"));
        }
        Ok(())
    }
}
