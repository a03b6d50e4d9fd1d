//! The empty frames that keep a client's congestion window open on a distant link without BBR.
//!
//! Validators ignore them. The measurements are in `journal/tcp-idle-restart.md`.

use crate::channel::SendQueue;
use crate::congestion::{LARGE_WRITE_BYTES, WindowStrategy};
use crate::{RequestClass, RequestHeader, encode_frame};
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep};

/// The window is kept warm for this long after a large write.
const KEEP_WARM_TIME: Duration = Duration::from_secs(10);

pub(crate) struct WindowWarmer {
    strategy: WindowStrategy,
    /// When the next frame is due.
    timer: Option<Pin<Box<Sleep>>>,
    keep_warm_until: Instant,
    /// The connection's written bytes at the last poll.
    written_bytes: u64,
}

impl WindowWarmer {
    pub fn new(strategy: WindowStrategy) -> Self {
        Self {
            strategy,
            timer: None,
            keep_warm_until: Instant::now(),
            written_bytes: 0,
        }
    }

    /// Queues the frame that is due, if any.
    pub fn queue_due_frames(
        &mut self,
        context: &mut Context<'_>,
        written_bytes: u64,
        queue: &mut SendQueue,
    ) {
        let WindowStrategy::KeepWarm { interval } = self.strategy else {
            return;
        };
        let new_bytes = written_bytes - std::mem::replace(&mut self.written_bytes, written_bytes);
        if new_bytes >= LARGE_WRITE_BYTES as u64 {
            self.keep_warm_until = Instant::now() + KEEP_WARM_TIME;
            self.timer = Some(Box::pin(sleep(interval)));
        }
        while let Some(mut timer) =
            (self.timer).take_if(|timer| timer.as_mut().poll(context).is_ready())
        {
            let now = Instant::now();
            if now > self.keep_warm_until {
                return;
            }
            // A connection with queued frames fills its window by itself.
            if queue.frame_count() == 0 {
                queue.push_frame(encode_empty_frame(), None);
            }
            timer.as_mut().reset(now + interval);
            self.timer = Some(timer);
        }
    }
}

fn encode_empty_frame() -> Vec<u8> {
    let header = RequestHeader {
        is_one_way: true,
        ..RequestHeader::new(0, RequestClass::Padding)
    };
    encode_frame(header, &())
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
    async fn a_near_peer_and_a_socket_with_bbr_get_no_frames() {
        for strategy in [WindowStrategy::None, WindowStrategy::RestartBbr] {
            let mut warmer = WindowWarmer::new(strategy);
            assert_eq!(count_frames(&mut warmer, 0, 20_000).await, 0);
            assert_eq!(count_frames(&mut warmer, 2000, 20_000).await, 0);
        }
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
