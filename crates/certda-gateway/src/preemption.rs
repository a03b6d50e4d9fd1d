//! Lets `synchronize` end an app's earlier block and state requests.
//!
//! The writer does not know a request that is still uploading or waiting for its turn. After an app's
//! restart, such a request would take a sequence that `synchronize` has reported as free.

use crate::error::{ApiError, Reason};
use parking_lot::Mutex;
use tokio::sync::watch;

/// Its receivers are the writes that have arrived since the last preemption.
#[derive(Default)]
pub struct Preemption(Mutex<watch::Sender<bool>>);

#[derive(Clone)]
pub struct PreemptionSignal(watch::Receiver<bool>);

impl Preemption {
    pub fn create_signal(&self) -> PreemptionSignal {
        PreemptionSignal(self.0.lock().subscribe())
    }

    /// Returns once every write with an earlier signal has ended.
    pub async fn preempt_writes(&self) {
        let sender = std::mem::take(&mut *self.0.lock());
        sender.send_replace(true);
        sender.closed().await;
    }
}

impl PreemptionSignal {
    /// Returns the result of `write`, or drops it and returns `preempted`.
    pub async fn run_write<T, E: Into<ApiError>>(
        mut self,
        write: impl Future<Output = Result<T, E>>,
    ) -> Result<T, ApiError> {
        tokio::select! {
            biased;
            Ok(_) = self.0.wait_for(|is_preempted| *is_preempted) => Err(Reason::Preempted
                .with_message("outcome unknown, retry later: the app has been synchronized, or has a new key")),
            result = write => result.map_err(Into::into),
        }
    }
}
