//! Follows the grant that the validators enforce. A busy writer takes no new view of its chain, so it
//! reads the grant again while its quota delays it.

use super::context::Context;
use certda_core::AppGrant;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct AppliedGrant {
    serial_number: u64,
    refreshed_at: Instant,
}

impl AppliedGrant {
    pub fn new(grant: &AppGrant) -> Self {
        Self {
            serial_number: grant.serial_number,
            refreshed_at: Instant::now(),
        }
    }
}

impl Context {
    /// `grant` must be verified.
    pub fn apply_grant(&self, grant: &AppGrant) {
        let mut applied_grant = self.applied_grant.lock();
        if grant.serial_number > applied_grant.serial_number {
            *applied_grant = AppliedGrant::new(grant);
            self.admission.set_quota(grant.quota);
        }
    }

    /// Reads the grant in the background, if that is due.
    pub fn start_grant_refresh(self: &Arc<Self>) {
        {
            let refreshed_at = &mut self.applied_grant.lock().refreshed_at;
            if refreshed_at.elapsed() < REFRESH_INTERVAL || !self.admission.is_quota_exhausted() {
                return;
            }
            *refreshed_at = Instant::now();
        }
        let context = self.clone();
        self.client.environment.spawn(async move {
            let reader = context.create_reader(Instant::now() + REFRESH_INTERVAL);
            let view = reader.get_app(context.app_id).await;
            if let Some(grant) = view.ok().and_then(|view| view.grant) {
                context.apply_grant(&grant);
            }
        });
    }
}
