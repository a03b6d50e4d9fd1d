//! Completions of subjects whose only certificates are old, and too rare for a confirmation (H1).
//!
//! The holder of such a certificate votes again, since the completer may not accept it.

use super::goals::list_descendants;
use super::{Completer, get_covered_timestamp};
use crate::validator::Validator;
use certda_core::{
    BlobId, CertificateKey, Epoch, MAX_LIST_LENGTH, Refusal, StateProposal, SubjectHash, Timestamp,
};
use certda_net::JobClass;
use certda_store::{BlobStatus, Store};
use std::time::Duration;

/// One unit of a completer's budget pays for the reads of this many certificates.
const READS_PER_COST_UNIT: usize = 4;

impl Validator {
    /// Whether the latest certificate that covers `blob_id` is old. `status` has only its timestamp.
    pub(super) async fn has_old_coverage(
        &self,
        completer: &Completer,
        blob_id: BlobId,
        status: &BlobStatus,
    ) -> Result<bool, Refusal> {
        let network = self.network.get_latest();
        let timestamp = get_covered_timestamp(status);
        let Some(timestamp) = timestamp.filter(|_| network.is_old_epoch(Epoch::FIRST)) else {
            return Ok(false);
        };
        let find_recent = move |store: &Store| {
            let after = CertificateKey {
                timestamp,
                subject_hash: SubjectHash::ZERO,
            };
            let until = timestamp + Duration::from_millis(1);
            let keys = store.list_certificate_keys(&after, until, MAX_LIST_LENGTH)?;
            for key in &keys {
                if let Some(stored) = store.read_certificate(key)?
                    && [stored.subject.blob_id(), stored.subject.stored_blob_id()]
                        .contains(&blob_id)
                    && !network.is_old_epoch(stored.epoch)
                {
                    return Ok((true, keys.len()));
                }
            }
            Ok((false, keys.len()))
        };
        let (is_recent, key_count) = self.run_on_store(JobClass::Read, find_recent).await?;
        completer.charge_cost((key_count / READS_PER_COST_UNIT) as u64);
        Ok(!is_recent)
    }

    /// A voter whose head is an old descendant of `pending` has no certificate that links the two. The
    /// headers in between show it that `pending` is final.
    pub(super) async fn prove_pending_chain(&self, pending: &StateProposal, now: Timestamp) {
        let is_overdue = pending.timestamp() + self.network.parameters().vote_window < now;
        if !is_overdue || !self.network.is_old_epoch(Epoch::FIRST) {
            return;
        }
        let header = pending.header();
        let mut chain = list_descendants(&self.log.lock_app(header.app_id), header, now);
        if chain.len() > 1 {
            chain.reverse();
            chain.push(pending.clone());
            self.prove_ancestors(&chain).await;
        }
    }
}
