//! Restarts a replay that follows an app after a read has failed.
//!
//! The failed replay is dropped, which returns its read-ahead to the other apps. The next one reads
//! a single block, and only the one after it reads ahead again.

use super::chain::Reported;
use super::replay::{ItemStream, ReplayResult};
use super::{Auditor, ReplayItem, ReplayOptions};
use certda_core::AppId;
use futures::{StreamExt, stream};
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Follower {
    auditor: Auditor,
    app_id: AppId,
    /// The part of the range that has not been delivered.
    options: ReplayOptions,
    reported: Reported,
    items: ItemStream,
    /// Whether `items` ends after one block.
    is_single_block: bool,
    /// Whether the latest [`ReplayItem::UnavailableSequence`] named a sequence.
    is_unavailable: bool,
}

impl Follower {
    pub fn follow_app(auditor: Auditor, app_id: AppId, options: ReplayOptions) -> ItemStream {
        let follower = Self {
            items: auditor.start_replay(app_id, options, Reported::default()),
            auditor,
            app_id,
            options,
            reported: Reported::default(),
            is_single_block: false,
            is_unavailable: false,
        };
        let batches = stream::unfold(follower, |mut follower| async move {
            Some((stream::iter(follower.read_items().await?), follower))
        });
        batches.flatten().boxed()
    }

    async fn read_items(&mut self) -> Option<Vec<ReplayResult>> {
        let mut items = Vec::new();
        let mut is_unavailable = self.is_unavailable;
        match self.items.next().await {
            // The block is reported only when a read of it alone has timed out.
            Some(Ok(ReplayItem::UnavailableSequence(_))) => {
                if !self.is_single_block {
                    self.restart_replay(true);
                }
            }
            Some(Ok(item)) => {
                is_unavailable &= !self.record_item(&item);
                items.push(Ok(item));
            }
            Some(Err(error)) if error.is_transient() => {
                tracing::warn!(app_id = %self.app_id, "{error}; retrying");
                tokio::time::sleep(RETRY_INTERVAL).await;
                is_unavailable = true;
                self.restart_replay(true);
            }
            Some(Err(error)) => {
                self.is_single_block = false;
                items.push(Err(error));
            }
            None if self.is_single_block
                && self.options.to.is_none_or(|to| self.options.from <= to) =>
            {
                self.restart_replay(false);
            }
            None => return None,
        }
        if std::mem::replace(&mut self.is_unavailable, is_unavailable) != is_unavailable {
            let sequence = is_unavailable.then_some(self.options.from);
            items.push(Ok(ReplayItem::UnavailableSequence(sequence)));
        }
        Some(items)
    }

    /// Returns whether `item` delivers the awaited sequence, or shows that it is above the head.
    fn record_item(&mut self, item: &ReplayItem) -> bool {
        match *item {
            ReplayItem::Equivocation(_) => self.reported.has_equivocation = true,
            ReplayItem::PendingSequence(sequence) => self.reported.pending_sequence = sequence,
            ReplayItem::EndSequence(end_sequence) => return end_sequence <= self.options.from,
            _ => {}
        }
        let Some((sequence, header)) = item.get_last_state() else {
            return false;
        };
        self.options.from = sequence.saturating_add(1);
        self.options.previous = header;
        true
    }

    fn restart_replay(&mut self, is_single_block: bool) {
        let mut options = self.options;
        if is_single_block {
            options.to = Some(options.from.min(options.to.unwrap_or(u64::MAX)));
        }
        self.is_single_block = is_single_block;
        self.items = self
            .auditor
            .start_replay(self.app_id, options, self.reported);
    }
}
