//! Memory for the proofs of invalid encodings that are being downloaded from peers.
//!
//! A download waits here for its whole duration only if the disk has no space for it.
//! An honest proposer may be arbitrarily slow, so one budget has no time limit. The other has one,
//! so that peers that send their proofs slowly cannot hold both.

use super::budget::ByteBudget;
use super::memory::{LARGE_PROOF_BUDGET_BYTES, SMALL_PROOF_BYTES};
use std::pin::pin;
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

const TIMED_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct ProofDownloads {
    untimed: ByteBudget,
    timed: ByteBudget,
}

impl Default for ProofDownloads {
    fn default() -> Self {
        Self {
            untimed: ByteBudget::new(LARGE_PROOF_BUDGET_BYTES),
            timed: ByteBudget::new(LARGE_PROOF_BUDGET_BYTES),
        }
    }
}

impl ProofDownloads {
    /// For a proof that has arrived whole.
    pub async fn reserve_memory(&self, byte_count: usize) -> OwnedSemaphorePermit {
        self.timed.acquire(byte_count).await
    }

    /// Runs `download` once there is memory for `byte_count`, and again if it exceeded
    /// `TIMED_DOWNLOAD_TIMEOUT`. Waiters are served in order. The permit covers the output.
    pub async fn run_download<F: Future>(
        &self,
        byte_count: usize,
        download: impl Fn() -> F,
    ) -> (F::Output, Option<OwnedSemaphorePermit>) {
        if byte_count <= SMALL_PROOF_BYTES {
            return (download().await, None);
        }
        // Stays in its queue during a timed download.
        let mut untimed_permit = pin!(self.untimed.acquire(byte_count));
        let timed_permit = tokio::select! {
            biased;
            permit = &mut untimed_permit => return (download().await, Some(permit)),
            permit = self.timed.acquire(byte_count) => permit,
        };
        if let Ok(output) = timeout(TIMED_DOWNLOAD_TIMEOUT, download()).await {
            return (output, Some(timed_permit));
        }
        drop(timed_permit);
        let permit = untimed_permit.await;
        (download().await, Some(permit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: slow proposers hold the budget in turn")]
    async fn known_issue_without_disk_space_the_delays_of_slow_proposers_do_not_add_up() {
        const FAULTY_DURATION: Duration = Duration::from_secs(34 * 60);
        let (downloads, started_at) = (ProofDownloads::default(), Instant::now());
        let durations = [[FAULTY_DURATION; 33].as_slice(), &[Duration::from_secs(90)]].concat();
        let delays = join_all(durations.into_iter().map(async |duration| {
            drop(downloads.run_download(64 << 20, || sleep(duration)).await);
            started_at.elapsed()
        }));
        let honest_delay = delays.await[33];
        assert!(
            honest_delay < 2 * FAULTY_DURATION,
            "known issue: slow proposers hold the budget in turn: {honest_delay:?}"
        );
    }
}
