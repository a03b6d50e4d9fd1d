//! The answer to `GetUsage`.

use crate::validator::Validator;
use certda_core::{AppId, List, Refusal, Response};
use certda_net::JobClass;

impl Validator {
    /// Only a `ready` validator has the certificate and the size of every blob.
    pub(crate) async fn read_usage(&self, app_ids: Vec<AppId>) -> Result<Response, Refusal> {
        if !self.can_vote() || !self.is_inventory_restored() {
            return Err(Refusal::CatchingUp);
        }
        let usages = self.run_on_store(JobClass::Read, move |store| store.read_usage(&app_ids));
        let usages = usages.await?.ok_or(Refusal::CatchingUp)?;
        Ok(Response::Usage(List(usages)))
    }
}
