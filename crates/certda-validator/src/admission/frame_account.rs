//! The buffers and refused requests of the connections that are charged to one app.

use super::memory::APP_FRAME_BUDGET_BYTES;
use super::{ByteBudget, ConnectionAccount};
use certda_core::Refusal;
use certda_net::RateLimiter;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// Refused requests that an app's connections may send before the validator stops reading them.
const WASTED_REQUESTS_PER_SECOND: u64 = 100;
const WASTED_BYTES_PER_REQUEST: usize = 32 << 10;
const WASTED_REQUEST_BURST: Duration = Duration::from_secs(4);

pub(crate) struct FrameAccount {
    pub(super) frame_budget: ByteBudget,
    wasted_requests: Mutex<RateLimiter>,
    /// The id of the only connection that has used the account since it was idle.
    sole_user: Mutex<Option<u64>>,
}

impl Default for FrameAccount {
    fn default() -> Self {
        Self {
            frame_budget: ByteBudget::new(APP_FRAME_BUDGET_BYTES),
            wasted_requests: Mutex::new(RateLimiter::new(
                WASTED_REQUESTS_PER_SECOND,
                WASTED_REQUEST_BURST,
            )),
            sole_user: Mutex::default(),
        }
    }
}

impl FrameAccount {
    /// Returns whether the account has no buffers or delay from any connection except `connection`.
    pub fn try_claim(&self, connection: &ConnectionAccount) -> bool {
        let (mut sole_user, budget) = (self.sole_user.lock(), &self.frame_budget);
        if *sole_user != Some(connection.id)
            && budget.get_free_bytes() == budget.get_capacity()
            && self.get_frame_delay().is_zero()
        {
            *sole_user = Some(connection.id);
        }
        *sole_user == Some(connection.id)
    }

    pub(super) fn record_use(&self, connection: &ConnectionAccount) {
        self.sole_user.lock().take_if(|id| *id != connection.id);
    }

    /// Charges a refusal that the sender could have avoided and that no quota has paid for.
    pub fn charge_refusal(
        &self,
        connection: &ConnectionAccount,
        refusal: &Refusal,
        frame_bytes: usize,
    ) {
        use Refusal::*;
        if matches!(
            refusal,
            QuotaExceeded { .. }
                | TooManyUnresolved { .. }
                | BlobTooLarge { .. }
                | InvalidAuthentication
                | InvalidGrant { .. }
                | InvalidFragment { .. }
                | UnknownApp { .. }
                | NotAValidator
        ) {
            self.record_use(connection);
            let cost = 1 + frame_bytes / WASTED_BYTES_PER_REQUEST;
            self.wasted_requests
                .lock()
                .charge(cost as u64, Instant::now());
        }
    }

    /// How long the app's connections must wait before their next frame is read.
    pub(super) fn get_frame_delay(&self) -> Duration {
        self.wasted_requests.lock().get_delay(Instant::now())
    }
}
