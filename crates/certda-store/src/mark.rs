//! The format mark: whose disk this is, whether it was copied, and whether locks were lost.
//!
//! The mark holds the identity of a separate, empty anchor file. Every start, clean shutdown and
//! new segment replaces the anchor, so that even a tool that skips unchanged files has to recreate
//! it when it restores a backup. See journal/restore-detection.md.

use crate::disk::{BLOCK_BYTES, Disk, FileIdentity};
use crate::envelope::{seal_value, unseal_value};
use crate::error::{allow_missing, is_disk_full};
use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{Epoch, NetworkId, Timestamp, ValidatorIndex};
use std::io;

pub(crate) const MARK_FILE: &str = "format";
const TEMPORARY_MARK_FILE: &str = "format.tmp";
const ANCHOR_PREFIX: &str = "anchor-";
pub(crate) const RESTORE_REASON: &str = "the data directory was copied or restored from a backup";
/// Keeps the mark within one block.
const MAX_REASON_CHARACTER_COUNT: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Owner {
    pub network_id: NetworkId,
    pub validator: ValidatorIndex,
}

impl Owner {
    /// Fails unless `found`, read from `name`, is this owner.
    pub fn check_file(self, found: Self, name: &str) -> io::Result<()> {
        if found == self {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "`{name}` in the data directory belongs to validator {} of network {}, and this is validator {} of network {}",
            found.validator, found.network_id, self.validator, self.network_id
        )))
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Mark {
    owner: Owner,
    generation: u64,
    anchor_identity: FileIdentity,
    pub lock_loss: Option<String>,
    /// Corruption was found while running, so the next open rebuilds the index.
    pub is_index_corrupt: bool,
    /// The last recovery accounts for every lost vote with an earlier timestamp.
    #[borsh(skip)]
    pub recovered_until: Timestamp,
    /// See [`crate::Store::get_upgrade_time`].
    #[borsh(skip)]
    pub upgraded_at: Option<Timestamp>,
    /// See [`crate::Store::get_marked_epoch`].
    #[borsh(skip)]
    pub epoch: Epoch,
    #[borsh(skip)]
    pub is_saved: bool,
    /// The previous process could read birth times, and this one cannot.
    #[borsh(skip)]
    pub has_lost_birth_times: bool,
    /// The anchor was overwritten, or only its metadata changed. The commit marker tells which.
    #[borsh(skip)]
    pub has_new_change_time: bool,
}

impl Mark {
    pub fn new(owner: Owner) -> Self {
        Self {
            owner,
            generation: 0,
            anchor_identity: FileIdentity::default(),
            lock_loss: None,
            is_index_corrupt: false,
            recovered_until: Timestamp(0),
            upgraded_at: None,
            epoch: Epoch::FIRST,
            is_saved: false,
            has_lost_birth_times: false,
            has_new_change_time: false,
        }
    }

    /// The payload ends with the anchor's `has_reserved_blocks`, which release 0.1.0 did not write,
    /// then with `recovered_until`, which format version 3 wrote only after a recovery, `upgraded_at`,
    /// and `epoch` unless that is 0.
    fn decode_payload(bytes: &[u8]) -> io::Result<Option<Self>> {
        let earlier_payload = match unseal_value::<(Self, bool)>(bytes, MARK_FILE)? {
            Some(earlier_payload) => Some((earlier_payload, Timestamp(0))),
            None => unseal_value(bytes, MARK_FILE)?,
        };
        let payload = match earlier_payload {
            Some(earlier_payload) => Some((earlier_payload, None)),
            None => unseal_value(bytes, MARK_FILE)?,
        };
        let payload = match payload {
            Some(payload) => Some((payload, Epoch::FIRST)),
            None => unseal_value(bytes, MARK_FILE)?,
        };
        let Some(((((mut mark, has_reserved_blocks), recovered_until), upgraded_at), epoch)) =
            payload
        else {
            return unseal_value(bytes, MARK_FILE);
        };
        (mark.recovered_until, mark.upgraded_at, mark.epoch) =
            (recovered_until, upgraded_at, epoch);
        mark.anchor_identity.has_reserved_blocks = has_reserved_blocks;
        Ok(Some(mark))
    }

    /// Reads the mark. One that is absent, damaged or copied comes back with a lock loss.
    pub fn load(disk: &dyn Disk, owner: Owner) -> io::Result<Self> {
        let file = allow_missing(disk.open_file(MARK_FILE))?;
        let bytes = file
            .map(|file| file.read_range(0, BLOCK_BYTES))
            .transpose()?;
        let Some(mut mark) = Self::decode_payload(&bytes.unwrap_or_default())? else {
            let mut mark = Self::new(owner);
            mark.add_lock_loss("the data directory has no intact format mark");
            return Ok(mark);
        };
        owner.check_file(mark.owner, MARK_FILE)?;
        let Some(anchor) = allow_missing(disk.open_file(&mark.format_anchor_name()))? else {
            mark.add_lock_loss(
                "the anchor file is missing: files were restored, or locks were lost on a full disk",
            );
            return Ok(mark);
        };
        let (recorded, found) = (mark.anchor_identity, anchor.get_identity()?);
        let is_same_file = recorded.is_same_file(&found);
        mark.has_new_change_time = !is_same_file && recorded.may_be_same_file(&found);
        if !(is_same_file || mark.has_new_change_time) || anchor.get_length()? != 0 {
            mark.add_lock_loss(RESTORE_REASON);
        }
        mark.has_lost_birth_times = recorded.birth_time_ns != 0 && found.birth_time_ns == 0;
        Ok(mark)
    }

    pub fn get_anchor_identity(&self) -> FileIdentity {
        self.anchor_identity
    }

    /// Whether [`Self::load`] found an intact mark, if none has been saved since.
    pub fn was_stored(&self) -> bool {
        self.generation > 0
    }

    /// Keeps the first reason. Takes effect on disk with [`Self::save`].
    pub fn add_lock_loss(&mut self, reason: &str) {
        if self.lock_loss.is_none() {
            self.lock_loss = Some(reason.chars().take(MAX_REASON_CHARACTER_COUNT).collect());
            self.is_saved = false;
        }
    }

    /// Replaces the mark and its anchor atomically, unless nothing changed.
    pub fn save(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.is_saved {
            return Ok(());
        }
        self.generation = self.generation.wrapping_add(1);
        let anchor_name = self.format_anchor_name();
        let mut file = disk.create_file(TEMPORARY_MARK_FILE)?;
        // On a full disk this fails before it can leave an anchor behind.
        file.allocate_space(BLOCK_BYTES as u64)?;
        let anchor = disk.create_file(&anchor_name)?;
        anchor.reserve_blocks();
        anchor.sync_all()?;
        self.anchor_identity = anchor.get_identity()?;
        let payload = (&*self, self.anchor_identity.has_reserved_blocks);
        let payload = (payload, self.recovered_until, self.upgraded_at);
        let bytes = match self.epoch {
            Epoch::FIRST => seal_value(&payload),
            epoch => seal_value(&(payload, epoch)),
        };
        file.write_blocks(0, &[&bytes])?;
        file.sync_all()?;
        disk.sync_directory()?;
        disk.rename_file(TEMPORARY_MARK_FILE, MARK_FILE)?;
        disk.sync_directory()?;
        self.is_saved = true;
        remove_anchors(disk, Some(&anchor_name))
    }

    /// Makes a lock loss, if there is one, durable even on a full disk: removing the anchor needs no
    /// space, and the next `load` reports it.
    pub fn save_lock_loss(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.lock_loss.is_none() {
            return Ok(());
        }
        match self.save(disk) {
            Err(error) if is_disk_full(&error) => {
                remove_anchors(disk, None)?;
                disk.sync_directory()
            }
            result => result,
        }
    }

    fn format_anchor_name(&self) -> String {
        format!("{ANCHOR_PREFIX}{}", self.generation)
    }
}

fn remove_anchors(disk: &dyn Disk, kept_name: Option<&str>) -> io::Result<()> {
    for name in disk.list_files()? {
        if name.starts_with(ANCHOR_PREFIX) && Some(name.as_str()) != kept_name {
            // A backup of hard links shares the inode, so a length of 1 invalidates its anchor too.
            let anchor = disk.open_file(&name);
            match anchor.and_then(|anchor| anchor.set_length(1).and_then(|()| anchor.sync_all())) {
                Err(error) if is_disk_full(&error) => {}
                result => result?,
            }
            disk.remove_file(&name)?;
        }
    }
    Ok(())
}
