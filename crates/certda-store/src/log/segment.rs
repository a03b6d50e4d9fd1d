//! A segment file's name and header, and what the index keeps about it.

use super::frame::FrameHeader;
use super::{Location, SegmentId};
use crate::disk::{BLOCK_BYTES, Disk, DiskFile};
use crate::envelope::{seal_value, unseal_value};
use crate::error::{allow_missing, is_disk_full};
use crate::mark::Owner;
use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{Timestamp, decode, encode};
use std::{collections::BTreeMap, io, ops::Range};
use xxhash_rust::xxh3::xxh3_64;

/// The first frame starts here.
pub(crate) const SEGMENT_HEADER_BYTES: u32 = 128;
/// A closed segment of exactly this length is a tombstone that has not been renamed yet.
pub(crate) const EXPIRED_FILE_BYTES: u64 = 13;
/// Where the salt is in a segment's header: after the envelope's prefix, the owner and the segment id.
const SALT_RANGE: Range<usize> = 50..58;
const MAX_DAMAGED_RANGE_COUNT: usize = 4096;
const TAIL_READ_BYTES: usize = 1 << 20;

pub(crate) fn format_segment_name(segment_id: SegmentId) -> String {
    format!("segment-{segment_id:010}.log")
}

/// As long as the segment's name, so that the rename rarely makes the directory grow.
pub(crate) fn format_tombstone_name(segment_id: SegmentId) -> String {
    format!("expired-{segment_id:010}.log")
}

/// The inverse of `format_name`, which is one of the two functions above.
pub(crate) fn parse_file_name(
    name: &str,
    format_name: fn(SegmentId) -> String,
) -> Option<SegmentId> {
    let (_, digits) = name.strip_suffix(".log")?.split_once('-')?;
    let segment_id = digits.parse().ok()?;
    (format_name(segment_id) == name).then_some(segment_id)
}

/// Frees a dropped segment that the last checkpoint still lists. The empty tombstone tells a
/// restart that the file was not lost.
pub(crate) fn replace_with_tombstone(disk: &dyn Disk, segment_id: SegmentId) -> io::Result<()> {
    let name = format_segment_name(segment_id);
    let tombstone_name = format_tombstone_name(segment_id);
    match allow_missing(disk.rename_file(&name, &tombstone_name)) {
        // Nothing else can free space for the rename.
        Err(error) if is_disk_full(&error) => {
            if let Some(file) = allow_missing(disk.open_file(&name))? {
                file.set_length(EXPIRED_FILE_BYTES)?;
            }
            match allow_missing(disk.rename_file(&name, &tombstone_name)) {
                Err(error) if is_disk_full(&error) => return Ok(()),
                result => drop(result?),
            }
            disk.sync_directory()?;
        }
        result => drop(result?),
    }
    if let Some(file) = allow_missing(disk.open_file(&tombstone_name))?
        && file.get_length()? > 0
    {
        disk.sync_directory()?;
        file.set_length(0)?;
    }
    Ok(())
}

/// Removes the segment's file, or else its tombstone. Returns whether either existed.
pub(crate) fn remove_segment(disk: &dyn Disk, segment_id: SegmentId) -> io::Result<bool> {
    let remove_file = |name: String| allow_missing(disk.remove_file(&name));
    Ok(remove_file(format_segment_name(segment_id))?.is_some()
        || remove_file(format_tombstone_name(segment_id))?.is_some())
}

/// Truncates a closed segment to the blocks that hold `min_length` bytes, if only zeros follow. Other bytes
/// are from a torn or damaged record, which each replay must find again until a checkpoint covers it.
pub(crate) fn truncate_zero_tail(
    disk: &dyn Disk,
    segment_id: SegmentId,
    min_length: u64,
) -> io::Result<()> {
    let Some(file) = allow_missing(disk.open_file(&format_segment_name(segment_id)))? else {
        return Ok(());
    };
    let file_length = file.get_length()?;
    let tail = round_up_to_block(min_length.min(file_length))..file_length;
    if tail.is_empty() {
        return Ok(());
    }
    for offset in tail.clone().step_by(TAIL_READ_BYTES) {
        if (file.read_range(offset, TAIL_READ_BYTES)?.iter()).any(|byte| *byte != 0) {
            return Ok(());
        }
    }
    file.set_length(tail.start)
}

/// 0 for a missing file.
pub(crate) fn measure_segment(disk: &dyn Disk, segment_id: SegmentId) -> io::Result<u64> {
    let file = allow_missing(disk.open_file(&format_segment_name(segment_id)))?;
    file.map_or(Ok(0), |file| file.get_length())
}

pub(crate) fn round_up_to_block(length: u64) -> u64 {
    length.next_multiple_of(BLOCK_BYTES as u64)
}

/// Unknown to apps, and different for a copy of the file.
pub(crate) fn compute_salt(file: &dyn DiskFile, segment_id: SegmentId) -> io::Result<u64> {
    let identity = file.get_identity()?;
    Ok(hash_identity(
        identity.inode,
        identity.birth_time_ns,
        segment_id,
    ))
}

/// Whether `salt` was computed for `file`, possibly by a process that could not read birth times.
pub(crate) fn is_own_salt(
    file: &dyn DiskFile,
    segment_id: SegmentId,
    salt: u64,
) -> io::Result<bool> {
    let identity = file.get_identity()?;
    let is_match = |birth_time_ns| salt == hash_identity(identity.inode, birth_time_ns, segment_id);
    Ok(is_match(identity.birth_time_ns) || is_match(0))
}

fn hash_identity(inode: u64, birth_time_ns: u128, segment_id: SegmentId) -> u64 {
    xxh3_64(&encode(&(inode, birth_time_ns, segment_id)))
}

/// The salt in the header, or `None` if the header is damaged or another segment's.
pub(crate) fn decode_salt(
    header: &[u8],
    owner: Owner,
    segment_id: SegmentId,
) -> io::Result<Option<u64>> {
    let name = format_segment_name(segment_id);
    let Some((found_owner, found_id, salt)) =
        unseal_value::<(Owner, SegmentId, u64)>(header, &name)?
    else {
        return Ok(None);
    };
    owner.check_file(found_owner, &name)?;
    Ok((found_id == segment_id).then_some(salt))
}

/// The salt of a segment whose header is damaged. A copy of the file has another identity, so the bytes in
/// the header are preferred if the first frame confirms them.
pub(crate) fn recover_salt(file: &dyn DiskFile, segment_id: SegmentId) -> io::Result<u64> {
    let block = file.read_range(0, BLOCK_BYTES)?;
    let frame = (block.get(SEGMENT_HEADER_BYTES as usize..)).unwrap_or_default();
    (block.get(SALT_RANGE).and_then(|bytes| decode(bytes).ok()))
        .filter(|salt| FrameHeader::parse(frame, *salt, SEGMENT_HEADER_BYTES).is_some())
        .map_or_else(|| compute_salt(file, segment_id), Ok)
}

/// The segment that commits append to.
pub(crate) struct ActiveSegment {
    pub segment_id: SegmentId,
    pub salt: u64,
    pub file: Box<dyn DiskFile>,
    pub length: u32,
    /// The content of the last, partial block. The next write repeats it instead of padding.
    pub partial_block: Vec<u8>,
}

impl ActiveSegment {
    /// Creates the file durably, with at least `file_length` bytes allocated.
    pub fn create(
        disk: &dyn Disk,
        owner: Owner,
        segment_id: SegmentId,
        file_length: u64,
    ) -> io::Result<Self> {
        let mut file = disk.create_file(&format_segment_name(segment_id))?;
        file.allocate_space(file_length)?;
        let salt = compute_salt(&*file, segment_id)?;
        let mut header = seal_value(&(owner, segment_id, salt));
        header.resize(SEGMENT_HEADER_BYTES as usize, 0);
        file.write_blocks(0, &[&header])?;
        file.sync_all()?;
        disk.sync_directory()?;
        Ok(Self {
            segment_id,
            salt,
            file,
            length: SEGMENT_HEADER_BYTES,
            partial_block: header,
        })
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentInfo {
    pub salt: u64,
    /// The end of the last indexed frame.
    pub length: u32,
    /// The file had durably been this long, so a shorter one was truncated.
    pub min_file_length: u64,
    /// The latest timestamp that anything in the segment must be retained from.
    pub latest_promise: Timestamp,
    /// Sorted and disjoint.
    pub damaged_ranges: Vec<Range<u32>>,
    /// The bytes of fragments and certificates, by the end of their time slot. Only with a retention.
    pub bytes_by_slot: BTreeMap<Timestamp, u32>,
}

impl SegmentInfo {
    pub fn new(salt: u64, min_file_length: u64) -> Self {
        Self {
            salt,
            length: SEGMENT_HEADER_BYTES,
            min_file_length,
            latest_promise: Timestamp(0),
            damaged_ranges: Vec::new(),
            bytes_by_slot: BTreeMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.length <= SEGMENT_HEADER_BYTES
    }

    /// The bytes that the file must have. 0 if it is empty, since even its header may be torn.
    pub fn get_used_length(&self) -> u64 {
        if self.is_empty() {
            0
        } else {
            self.length.into()
        }
    }

    /// The first damaged range that ends after `offset`.
    pub fn find_damage(&self, offset: u32) -> Option<&Range<u32>> {
        let ranges = &self.damaged_ranges;
        ranges.get(ranges.partition_point(|range| range.end <= offset))
    }

    /// Whether one damaged range covers all frames from `offset` on.
    pub fn is_damaged_from(&self, offset: u32) -> bool {
        (self.find_damage(offset))
            .is_some_and(|range| range.start <= offset && range.end >= self.length)
    }

    pub fn is_lost(&self) -> bool {
        self.is_damaged_from(SEGMENT_HEADER_BYTES)
    }

    pub fn is_intact(&self, location: Location) -> bool {
        location.compute_end() <= self.length
            && self
                .find_damage(location.offset)
                .is_none_or(|range| range.start >= location.compute_end())
    }

    /// `range` lies within one damaged range.
    pub fn remove_damage(&mut self, range: &Range<u32>) {
        let ranges = &mut self.damaged_ranges;
        let index = ranges.partition_point(|damage| damage.end <= range.start);
        if let Some(damage) = ranges.get(index).filter(|damage| damage.start < range.end) {
            let parts = [damage.start..range.start, range.end..damage.end];
            ranges.splice(
                index..=index,
                parts.into_iter().filter(|part| !part.is_empty()),
            );
        }
    }

    /// Returns whether the bound on the list made it give up intact frames as well.
    pub fn add_damage(&mut self, range: Range<u32>) -> bool {
        let ranges = &mut self.damaged_ranges;
        ranges.insert(
            ranges.partition_point(|other| other.start < range.start),
            range,
        );
        let merge_distance = (ranges.len() > MAX_DAMAGED_RANGE_COUNT)
            .then(|| {
                ranges
                    .windows(2)
                    .map(|pair| pair[1].start.saturating_sub(pair[0].end))
                    .min()
            })
            .flatten()
            .unwrap_or(0);
        ranges.dedup_by(|next, previous| {
            let is_merged = next.start.saturating_sub(previous.end) <= merge_distance;
            if is_merged {
                previous.end = previous.end.max(next.end);
            }
            is_merged
        });
        merge_distance > 0
    }
}
