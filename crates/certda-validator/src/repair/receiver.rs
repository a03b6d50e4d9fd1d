//! Tells repairers which fragments this validator lacks, and stores those that they send.

use crate::promises::verify_assigned_fragment;
use crate::validator::{Validator, to_refusal};
use certda_core::{BlobId, Fragment, List, Record, Refusal, Response, Timestamp, ValidatorIndex};
use certda_net::JobClass;
use certda_store::{BlobStatus, SpaceClass, Store};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Bounds the copies that one job makes.
const MAX_RENEWAL_BYTES: usize = 8 << 20;

/// A fragment that this validator must hold and does not.
#[derive(Clone, Copy)]
pub(super) struct Need {
    /// Where the retention starts.
    pub timestamp: Timestamp,
    /// The fragment is stored, but under an earlier promise.
    pub is_renewal: bool,
}

/// The blobs whose verified fragments are on their way to the disk. The store's lookups see committed
/// records only, so without this a peer could have one fragment stored many times.
#[derive(Clone, Default)]
pub(super) struct UnsyncedBlobs(Arc<Mutex<BTreeSet<BlobId>>>);

/// One request's part of `UnsyncedBlobs`, until it is dropped.
struct StorageGuard {
    unsynced: UnsyncedBlobs,
    blob_ids: Vec<BlobId>,
}

impl StorageGuard {
    /// Returns false if a request is already storing the blob's fragment.
    fn try_add_blob(&mut self, blob_id: BlobId) -> bool {
        let is_new = self.unsynced.0.lock().insert(blob_id);
        self.blob_ids.extend(is_new.then_some(blob_id));
        is_new
    }
}

impl Drop for StorageGuard {
    fn drop(&mut self) {
        let mut unsynced = self.unsynced.0.lock();
        for blob_id in &self.blob_ids {
            unsynced.remove(blob_id);
        }
    }
}

struct NeededFragments {
    guard: StorageGuard,
    records: Vec<Record>,
    byte_count: u64,
}

impl Validator {
    pub(super) async fn find_needs(
        &self,
        blob_ids: &[BlobId],
    ) -> Result<Vec<Option<Need>>, Refusal> {
        let statuses = self.read_blob_statuses(blob_ids.to_vec()).await?;
        Ok(statuses
            .iter()
            .map(|status| self.find_need(status))
            .collect())
    }

    fn find_need(&self, status: &BlobStatus) -> Option<Need> {
        Some(Need {
            timestamp: (status.missing).filter(|since| !self.is_expired(*since))?,
            is_renewal: status.promised.is_some(),
        })
    }

    pub(crate) async fn answer_needs(
        &self,
        peer: ValidatorIndex,
        blob_ids: Vec<BlobId>,
    ) -> Result<Response, Refusal> {
        // Sampled before the lookups, because a sync moves a blob from this set to the store.
        let are_declined: Vec<_> = {
            let unsynced = self.repair.unsynced_blobs.0.lock();
            let accepted = self.repair.accepted_offers.lock();
            let is_declined = |id: &BlobId| {
                unsynced.contains(id)
                    || (accepted.as_ref()).is_some_and(|offers| !offers.contains(&(peer, *id)))
            };
            blob_ids.iter().map(is_declined).collect()
        };
        let needs = self
            .find_needs(&blob_ids)
            .await?
            .into_iter()
            .zip(are_declined);
        let is_needed = |(need, is_declined): (Option<Need>, bool)| {
            !is_declined && need.is_some_and(|need| !need.is_renewal)
        };
        Ok(Response::Needs(List(needs.map(is_needed).collect())))
    }

    /// Fragments verify themselves, so the sender needs no trust. Unneeded ones are dropped.
    pub(crate) async fn store_repaired_fragments(
        self: &Arc<Self>,
        fragments: Vec<Fragment>,
    ) -> Result<Response, Refusal> {
        let validator = self.clone();
        let select = move || validator.select_needed_fragments(fragments);
        let needed = (self.environment.run_job(JobClass::Background, select)).await?;
        self.log
            .write_in_class(&needed.records, SpaceClass::Repair)
            .await?;
        (self.metrics.repaired_fragments).inc_by(needed.records.len() as u64);
        self.metrics.repaired_bytes.inc_by(needed.byte_count);
        drop(needed.guard);
        Ok(Response::Done)
    }

    /// Blocks on the index. Fails if one of `fragments` is invalid.
    fn select_needed_fragments(
        &self,
        fragments: Vec<Fragment>,
    ) -> Result<NeededFragments, Refusal> {
        let codec = self.network.codec();
        let verify = |fragment: Fragment| {
            let blob_id = codec.compute_blob_id(&fragment.header);
            verify_assigned_fragment(codec, self.index, blob_id, fragment)
        };
        let verified: Vec<_> = fragments
            .into_iter()
            .map(verify)
            .collect::<Result<_, _>>()?;
        let mut guard = StorageGuard {
            unsynced: self.repair.unsynced_blobs.clone(),
            blob_ids: Vec::new(),
        };
        let (mut records, mut byte_count) = (Vec::new(), 0);
        let is_restored = self.is_inventory_restored();
        for fragment in verified {
            if !guard.try_add_blob(fragment.blob_id()) {
                continue;
            }
            let status = self.store.get_blob_status(fragment.blob_id());
            let Some(need) = self.find_need(&status.map_err(to_refusal)?) else {
                continue;
            };
            let fragment = fragment.into_fragment();
            byte_count += fragment.data.len() as u64;
            // Otherwise an app with accomplices could use each validator's quota for other blobs.
            let account = self.admission.find_account(fragment.header.app_id);
            if let Some(account) = account.filter(|_| is_restored) {
                account.charge_repaired_blob(fragment.header.size);
            }
            records.push(Record::Fragment {
                fragment,
                timestamp: need.timestamp,
            });
        }
        Ok(NeededFragments {
            guard,
            records,
            byte_count,
        })
    }

    /// Extends the promises on stored fragments to the given timestamps. It needs no peer.
    pub(super) async fn renew_promises(
        &self,
        mut renewals: Vec<(BlobId, Timestamp)>,
    ) -> Result<(), Refusal> {
        let codec = self.network.codec();
        while !renewals.is_empty() {
            let create_records = move |store: &Store| {
                let (mut records, mut byte_count) = (Vec::new(), 0);
                while let Some((blob_id, timestamp)) =
                    renewals.pop_if(|_| byte_count < MAX_RENEWAL_BYTES)
                {
                    if let Some((record, header)) = store.create_renewal(blob_id, timestamp)? {
                        byte_count += codec.compute_fragment_length(header.size);
                        records.push(record);
                    }
                }
                Ok((records, renewals))
            };
            let records;
            (records, renewals) = self
                .run_on_store(JobClass::Background, create_records)
                .await?;
            self.log.write(&records).await?;
        }
        Ok(())
    }
}
