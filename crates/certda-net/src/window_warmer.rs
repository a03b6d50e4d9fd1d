//! The frames that a client sends on a distant link only to keep its congestion window large.
//!
//! Validators ignore them. The measurements are in `journal/tcp-idle-restart.md`.

use crate::channel::SendQueue;
use crate::congestion::{LARGE_WRITE_BYTES, WindowStrategy};
use crate::{RequestClass, RequestHeader, encode_frame};
use borsh::BorshSerialize;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep};

/// One frame nearly fills the initial window.
const PADDING: [u8; 12 << 10] = [u8::MAX; _];
/// The padding frames of each stage, which fit in the window that the earlier stages have left. A
/// restarted BBR paces a fragment over 0.09 round trips without them, and over 0.045 with them.
const PADDING_FRAME_COUNTS: &[usize] = &[1, 2, 4, 4];
/// A program that posts once has ended before the second stage.
const PADDING_INTERVAL: Duration = Duration::from_secs(1);
/// The window is kept warm for this long after a large write.
const KEEP_WARM_TIME: Duration = Duration::from_secs(10);

pub(crate) struct WindowWarmer {
    strategy: WindowStrategy,
    /// When the next frames are due.
    timer: Option<Pin<Box<Sleep>>>,
    /// The stages that are not sent yet.
    padding_frame_counts: &'static [usize],
    keep_warm_until: Instant,
    /// The connection's written bytes at the last poll.
    written_bytes: u64,
}

impl WindowWarmer {
    pub fn new(strategy: WindowStrategy) -> Self {
        Self {
            strategy,
            timer: None,
            padding_frame_counts: PADDING_FRAME_COUNTS,
            keep_warm_until: Instant::now(),
            written_bytes: 0,
        }
    }

    /// Called when the validator has accepted an app. Only apps send fragments.
    pub fn start_padding(&mut self, written_bytes: u64, queue: &mut SendQueue) {
        if self.strategy != WindowStrategy::RestartBbr {
            return;
        }
        // A fragment that is already under way does the job of the first stage.
        let is_needed = written_bytes < LARGE_WRITE_BYTES as u64;
        self.queue_next_stage(is_needed, queue);
    }

    /// Queues the frames that are due.
    pub fn queue_due_frames(
        &mut self,
        context: &mut Context<'_>,
        written_bytes: u64,
        queue: &mut SendQueue,
    ) {
        let new_bytes = written_bytes - std::mem::replace(&mut self.written_bytes, written_bytes);
        if let WindowStrategy::KeepWarm { interval } = self.strategy
            && new_bytes >= LARGE_WRITE_BYTES as u64
        {
            self.keep_warm_until = Instant::now() + KEEP_WARM_TIME;
            self.timer = Some(Box::pin(sleep(interval)));
        }
        while let Some(mut timer) =
            (self.timer).take_if(|timer| timer.as_mut().poll(context).is_ready())
        {
            // A connection with queued frames fills its window by itself.
            let (is_idle, now) = (queue.frame_count() == 0, Instant::now());
            match self.strategy {
                WindowStrategy::RestartBbr => self.queue_next_stage(is_idle, queue),
                WindowStrategy::KeepWarm { interval } if now <= self.keep_warm_until => {
                    if is_idle {
                        queue.push_frame(encode_padding(&()), None);
                    }
                    timer.as_mut().reset(now + interval);
                    self.timer = Some(timer);
                }
                _ => {}
            }
        }
    }

    fn queue_next_stage(&mut self, is_needed: bool, queue: &mut SendQueue) {
        let Some(&frame_count) = self.padding_frame_counts.split_off_first() else {
            return;
        };
        if is_needed {
            (0..frame_count).for_each(|_| queue.push_frame(encode_padding(&PADDING), None));
        }
        let has_next_stage = !self.padding_frame_counts.is_empty();
        self.timer = has_next_stage.then(|| Box::pin(sleep(PADDING_INTERVAL)));
    }
}

fn encode_padding(payload: &impl BorshSerialize) -> Vec<u8> {
    let header = RequestHeader {
        is_one_way: true,
        ..RequestHeader::new(0, RequestClass::Padding)
    };
    encode_frame(header, payload)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::Waker;

    /// Returns the number of frames that `warmer` queues after `delay_ms`.
    async fn count_frames(warmer: &mut WindowWarmer, delay_ms: u64, written_bytes: u64) -> usize {
        sleep(Duration::from_millis(delay_ms)).await;
        let (mut queue, mut context) = (SendQueue::default(), Context::from_waker(Waker::noop()));
        warmer.queue_due_frames(&mut context, written_bytes, &mut queue);
        queue.frame_count()
    }

    #[tokio::test(start_paused = true)]
    async fn padding_is_sent_in_stages_and_ends() {
        let mut warmer = WindowWarmer::new(WindowStrategy::RestartBbr);
        assert_eq!(count_frames(&mut warmer, 5000, 500).await, 0);
        let mut queue = SendQueue::default();
        warmer.start_padding(500, &mut queue);
        assert_eq!(queue.frame_count(), 1);
        for (delay_ms, expected_count) in [(900, 0), (200, 2), (1100, 4), (1100, 4), (9000, 0)] {
            assert_eq!(
                count_frames(&mut warmer, delay_ms, 500).await,
                expected_count
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_near_peer_gets_no_frames() {
        let (mut warmer, mut queue) = (
            WindowWarmer::new(WindowStrategy::None),
            SendQueue::default(),
        );
        warmer.start_padding(500, &mut queue);
        assert_eq!(queue.frame_count(), 0);
        assert_eq!(count_frames(&mut warmer, 0, 20_000).await, 0);
        assert_eq!(count_frames(&mut warmer, 2000, 20_000).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn empty_frames_follow_a_large_write_for_a_limited_time() {
        let interval = Duration::from_millis(300);
        let mut warmer = WindowWarmer::new(WindowStrategy::KeepWarm { interval });
        for (delay_ms, written_bytes, expected_count) in [
            (0, 500, 0),
            (400, 500, 0),
            (0, 20_000, 0),
            (400, 20_000, 1),
            (400, 20_000, 1),
            (10_000, 20_000, 0),
            (400, 20_000, 0),
        ] {
            let frame_count = count_frames(&mut warmer, delay_ms, written_bytes).await;
            assert_eq!(frame_count, expected_count);
        }
    }
}
