//! Votes whose group was torn. They never left the process, so they promised nothing (S2).

use super::Index;
use super::blobs::FragmentState;
use certda_core::{BlobId, LockKind, Record};
use std::io;

impl Index {
    /// Call it before `record` is folded. An earlier vote for the same subject may have left the process.
    pub fn is_first_vote(&self, record: &Record) -> bool {
        let state = record
            .app_id()
            .and_then(|app_id| self.apps.get_state(app_id));
        let state = state.as_deref();
        match record {
            Record::Lock(lock) if lock.kind == LockKind::Own => state
                .and_then(|state| state.locks.find_lock(lock.header()))
                .is_none_or(|held| held.kind != LockKind::Own),
            Record::BlobVote(vote) => {
                state.is_none_or(|state| !state.unresolved.blobs.contains_key(&vote.blob_id))
            }
            _ => false,
        }
    }

    /// Ends the promise of `vote`, a first vote in the torn last group of an undamaged log, if its
    /// fragment was never written.
    pub fn withdraw_torn_vote(&mut self, vote: &Record) -> io::Result<()> {
        match vote {
            Record::BlobVote(vote) if self.is_never_stored(vote.blob_id)? => {
                let (subject, timestamp) = (vote.subject(), vote.timestamp);
                self.update_app(&Record::Settlement { subject, timestamp });
            }
            Record::Lock(lock) if self.is_never_stored(lock.header().blob_id)? => {
                let header = lock.header();
                if let Some(state) = self.apps.change_state(header.app_id) {
                    state.locks.disown_lock(header);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn is_never_stored(&self, blob_id: BlobId) -> io::Result<bool> {
        Ok(self.load_blob(blob_id)?.fragment == FragmentState::NeverStored)
    }
}
