//! Spends the app's whole quota on uploads to a few validators, and certifies none of them (S15).

use super::{Attack, Certificates, DishonestApp};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::Serialize;
use std::time::Duration;
use tokio::time::{Instant, MissedTickBehavior, interval};

/// Shorter random blobs repeat.
const MIN_BLOB_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct AbandonedUploads {
    pub offered: u64,
    /// Those for which every chosen validator voted.
    pub accepted: u64,
}

impl std::ops::AddAssign for AbandonedUploads {
    fn add_assign(&mut self, other: Self) {
        self.offered += other.offered;
        self.accepted += other.accepted;
    }
}

impl DishonestApp {
    pub fn count_abandoned_uploads(&self) -> AbandonedUploads {
        *self.abandoned_uploads.lock()
    }

    /// Every upload goes to the same `holder_count` validators, which are not accomplices.
    pub(super) async fn abandon_uploads(
        &self,
        holder_count: usize,
        attack: Attack,
    ) -> Certificates {
        let (_, mut holders) = self.find_accomplices().await;
        let offset = usize::from(self.client.environment.generate_seed()[0]);
        let rotation = offset.checked_rem(holders.len()).unwrap_or(0);
        holders.rotate_left(rotation);
        holders.truncate(holder_count);
        let size = attack.blob_size.max(MIN_BLOB_BYTES);
        let upload_blob = async || {
            self.abandoned_uploads.lock().offered += 1;
            let draft = self.draft_blob(self.encode_correctly(size));
            let body = self.sign_draft(&draft);
            let votes = self.request_votes(&body, &draft.blob, &holders).await;
            self.abandoned_uploads.lock().accepted += u64::from(votes.len() == holders.len());
        };
        let rate = (self.quota.bytes_per_second as f64 / size as f64)
            .min(self.quota.requests_per_second.into());
        let mut ticks = interval(Duration::from_secs_f64(1.0 / rate.clamp(0.001, 100_000.0)));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (started_at, mut uploads) = (Instant::now(), FuturesUnordered::new());
        while started_at.elapsed() <= attack.duration {
            tokio::select! {
                biased;
                Some(()) = uploads.next() => {}
                _ = ticks.tick() => uploads.push(upload_blob()),
            }
        }
        uploads.count().await;
        Vec::new()
    }
}
