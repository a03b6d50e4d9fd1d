//! The answer to `GetUsage`.

use crate::validator::Validator;
use certda_core::{AppId, List, Refusal, Response};
use certda_net::JobClass;
use certda_store::Store;

impl Validator {
    /// Needs the certificate and the size of every blob that the peers list. Unlike `ready`, it does
    /// not wait for certificates that they may yet receive.
    pub(crate) async fn read_usage(&self, app_ids: Vec<AppId>) -> Result<Response, Refusal> {
        let has_time = !self.network.has_expiry() || self.get_agreed_time().is_some();
        let has_listed_blobs = has_time
            && self.is_inventory_scanned()
            && self.store.get_statistics().missing_count == 0;
        if !self.can_vote() || !(has_listed_blobs || self.is_inventory_restored()) {
            return Err(Refusal::CatchingUp);
        }
        // After a downtime, the store's horizon lags until the next certificate.
        let cutoff = self.get_expiry_cutoff().timestamp;
        let read = move |store: &Store| store.read_usage(&app_ids, cutoff);
        let usages = self.run_on_store(JobClass::Read, read).await?;
        Ok(Response::Usage(List(usages.ok_or(Refusal::CatchingUp)?)))
    }
}
