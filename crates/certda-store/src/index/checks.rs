//! What remains to be compared with the bytes in the log.

use super::{Index, keys, unseal_entry};
use crate::envelope::seal_value;
use crate::log::segment::SEGMENT_HEADER_BYTES;
use crate::log::{Location, RecordSummary, SegmentId};
use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{CertificateKey, Record};
use std::{collections::BTreeMap, io, ops::Range};

/// Written with every batch, unless it is empty.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingChecks {
    /// The end of the log when the current scrub pass began.
    pub scrub_end: Option<(SegmentId, u32)>,
    /// The bytes of each segment that may differ from what the index claims.
    pub unverified_ranges: BTreeMap<SegmentId, Range<u32>>,
    /// Whether enough has been checked since the last checkpoint to justify another.
    #[borsh(skip)]
    pub needs_checkpoint: bool,
    /// Whether the scrub's last read of the index's files failed.
    #[borsh(skip)]
    pub has_unreadable_table: bool,
}

impl Index {
    pub(super) fn load_checks(&mut self) -> io::Result<()> {
        if let Some(bytes) = self.tables.base.get_value(keys::CHECKS_KEY)? {
            self.checks = unseal_entry(&bytes, "the list of pending checks")?;
        }
        Ok(())
    }

    pub(super) fn save_checks(&mut self) {
        self.checks.needs_checkpoint = false;
        let key = keys::CHECKS_KEY.into();
        if self.checks.scrub_end.is_none() && self.checks.unverified_ranges.is_empty() {
            self.tables.delete_key(key);
        } else {
            self.tables.put_bytes(key, seal_value(&self.checks));
        }
    }

    /// See `StoreStatistics::has_unchecked_entries`.
    pub fn has_unchecked_entries(&self) -> bool {
        self.progress.damage_pass_count > 0
            || self.checks.has_unreadable_table
            || !self.checks.unverified_ranges.is_empty()
    }

    /// Schedules the verification of every segment from `first_id` on, from its start.
    pub fn schedule_verification(&mut self, first_id: SegmentId) {
        let segments = self.segments.range(first_id..);
        self.checks.unverified_ranges.extend(
            segments
                .filter(|(_, segment)| !segment.is_empty())
                .map(|(segment_id, segment)| (*segment_id, SEGMENT_HEADER_BYTES..segment.length)),
        );
    }

    /// Schedules the verification of a segment that has a fault at `offset`, since faults rarely affect
    /// one record only. Returns `false` if a verification has yet to reach `offset` anyway.
    pub fn schedule_segment_verification(&mut self, segment_id: SegmentId, offset: u32) -> bool {
        let ranges = &mut self.checks.unverified_ranges;
        let is_pending = (ranges.get(&segment_id)).is_some_and(|range| range.contains(&offset));
        let segment = self.segments.get(&segment_id).filter(|_| !is_pending);
        ranges.extend(segment.map(|segment| (segment_id, SEGMENT_HEADER_BYTES..segment.length)));
        segment.is_some()
    }

    /// Takes back the damage at `location`, whose `record` has verified. A copy that repair has stored
    /// meanwhile stays the indexed one.
    pub fn reinstate_record(
        &mut self,
        location: Location,
        record: &RecordSummary,
    ) -> io::Result<()> {
        let is_needed = match record {
            RecordSummary::Fragment { blob_id, .. } => self.locate_fragment(*blob_id)?.is_none(),
            RecordSummary::Other(record) => match &**record {
                Record::Certificate(certificate) => {
                    // A replay skipped such a head, so only an append can add it to the app's state.
                    let is_new_head = certificate.subject.state_header().is_some()
                        && (self.apps.get_state(certificate.subject.app_id()))
                            .is_none_or(|app| app.is_new_head(certificate));
                    let key = CertificateKey::from_certificate(certificate);
                    !is_new_head && self.locate_certificate(&key)?.is_none()
                }
                _ => false,
            },
        };
        let (segment_id, range) = (location.segment_id, location.offset..location.compute_end());
        let removal = self.update_segment(segment_id, |segment| segment.remove_damage(&range));
        if removal.is_some() && !is_needed && record.get_timestamp().is_some() {
            self.add_replaced_record(location);
        }
        if removal.is_none() || !is_needed {
            return Ok(());
        }
        self.add_record(record, location).inspect_err(|_| {
            self.add_damage(segment_id, range, true);
        })
    }
}
