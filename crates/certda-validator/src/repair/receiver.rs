//! Tells repairers which fragments this validator lacks, and stores those that they send.

use crate::validator::Validator;
use certda_core::{BlobId, Fragment, List, Record, Refusal, Response, Timestamp};
use certda_net::JobClass;
use certda_store::{BlobStatus, Store};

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

    pub(crate) async fn answer_needs(&self, blob_ids: Vec<BlobId>) -> Result<Response, Refusal> {
        let needs = self.find_needs(&blob_ids).await?;
        Ok(Response::Needs(List(
            needs
                .iter()
                .map(|need| need.is_some_and(|need| !need.is_renewal))
                .collect(),
        )))
    }

    /// Fragments verify themselves, so the sender needs no trust. Unneeded ones are dropped.
    pub(crate) async fn store_repaired_fragments(
        &self,
        fragments: Vec<Fragment>,
    ) -> Result<Response, Refusal> {
        let codec = self.network.codec();
        let mut blob_ids: Vec<_> = fragments
            .iter()
            .map(|fragment| codec.compute_blob_id(&fragment.header))
            .collect();
        let needs = self.find_needs(&blob_ids).await?;
        let mut records = Vec::new();
        let (mut byte_count, is_restored) = (0, self.is_inventory_restored());
        let mut stored = std::collections::BTreeSet::new();
        for ((fragment, blob_id), need) in fragments.into_iter().zip(blob_ids.drain(..)).zip(needs)
        {
            let Some(need) = need.filter(|_| stored.insert(blob_id)) else {
                continue;
            };
            let fragment = self
                .verify_own_fragment(blob_id, fragment)
                .await?
                .into_fragment();
            byte_count += fragment.data.len();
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
        self.log.write(&records).await?;
        self.metrics.repaired_fragments.inc_by(records.len() as u64);
        self.metrics.repaired_bytes.inc_by(byte_count as u64);
        Ok(Response::Done)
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
