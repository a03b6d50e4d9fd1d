//! A link that connections share. It drops what its buffer cannot hold, so connections are delayed unevenly.

use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// The headers of TLS, TCP and IP, and an acknowledgement.
const FRAME_OVERHEAD_BYTES: u32 = 150;
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Bottleneck {
    bytes_per_second: u32,
    max_queueing_delay: Duration,
    busy_until: Mutex<Instant>,
    /// On a host's link, the connections take turns with this many bytes each.
    pub turn_bytes: usize,
}

impl Bottleneck {
    #[cfg(test)]
    pub fn new(bytes_per_second: u32, max_queueing_delay: Duration) -> Self {
        Self {
            bytes_per_second,
            max_queueing_delay,
            busy_until: Mutex::new(Instant::now()),
            turn_bytes: usize::MAX,
        }
    }

    /// Returns when the frame has arrived.
    pub async fn transmit_frame(&self, byte_count: usize) {
        let mut timeout = MIN_RETRANSMISSION_TIMEOUT;
        while *self.busy_until.lock() > Instant::now() + self.max_queueing_delay {
            sleep(timeout).await;
            timeout = MAX_RETRANSMISSION_TIMEOUT.min(2 * timeout);
        }
        let wire_bytes = u32::try_from(byte_count).unwrap_or(0) + FRAME_OVERHEAD_BYTES;
        let arrives_at = {
            let mut busy_until = self.busy_until.lock();
            *busy_until = Instant::now().max(*busy_until)
                + Duration::from_secs(1) * wire_bytes / self.bytes_per_second;
            *busy_until
        };
        sleep_until(arrives_at).await;
    }
}
