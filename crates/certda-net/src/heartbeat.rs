//! Detects a dead connection behind a proxy, which acknowledges bytes that it never delivers.
//!
//! Only the validator can tell a slow upload from a lost one, so it sends heartbeats while it
//! receives or works. See journal/bugs/black-holed-connection.md.

use crate::channel::{Channel, SendQueue};
use crate::{ResponseHeader, encode_frame};
use certda_core::Response;
use std::mem::replace;
use std::time::Duration;
use tokio::time::Instant;

pub(crate) const HEARTBEAT_REQUEST_ID: u64 = u64::MAX;
pub(crate) const INTERVAL: Duration = Duration::from_secs(2);
/// With this, a busy validator is silent for at most two intervals.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Intervals are counted, so that a pause of the client itself is only one.
const MAX_SILENT_INTERVALS: u32 = 6;
pub(crate) const SILENCE_TIMEOUT: Duration = INTERVAL.saturating_mul(MAX_SILENT_INTERVALS);

/// The validator's side. It has no timer: arriving bytes poll the connection, and so does the server,
/// every [`POLL_INTERVAL`], if the connection has requests.
#[derive(Default)]
pub(crate) struct HeartbeatSender {
    /// When the connection first had input or requests after its last write.
    silent_since: Option<Instant>,
    /// The channel's counts at the last call.
    received_bytes: u64,
    written_bytes: u64,
}

impl HeartbeatSender {
    /// Returns whether it queued a heartbeat. `has_requests` includes a partly received one.
    pub fn queue_due_heartbeat(
        &mut self,
        channel: &Channel,
        has_requests: bool,
        queue: &mut SendQueue,
    ) -> bool {
        let (received_bytes, written_bytes) = (channel.received_bytes(), channel.written_bytes());
        let has_received = replace(&mut self.received_bytes, received_bytes) != received_bytes;
        if replace(&mut self.written_bytes, written_bytes) != written_bytes {
            self.silent_since = None;
        }
        if !has_requests && !has_received {
            return false;
        }
        let now = Instant::now();
        let is_due = now - *self.silent_since.get_or_insert(now) >= INTERVAL
            && !channel.has_unwritten_ciphertext();
        if is_due {
            let frame = encode_frame(ResponseHeader::new(HEARTBEAT_REQUEST_ID), &Response::Done);
            queue.push_frame(frame, None);
        }
        is_due
    }
}

/// The client's side. One timer serves all connections of a pool.
#[derive(Default)]
pub(crate) struct SilenceDetector {
    /// The channel's count at the last read.
    received_bytes: u64,
    /// A call, which may have been abandoned, has been pending since the last received byte.
    is_response_due: bool,
    silent_interval_count: u32,
}

impl SilenceDetector {
    pub fn record_call(&mut self) {
        self.is_response_due = true;
    }

    pub fn record_read(&mut self, received_bytes: u64, has_pending_calls: bool) {
        if std::mem::replace(&mut self.received_bytes, received_bytes) != received_bytes {
            (self.is_response_due, self.silent_interval_count) = (false, 0);
        }
        self.is_response_due |= has_pending_calls;
    }

    /// Must be called once for each [`INTERVAL`], for as long as it returns `true`.
    pub fn count_interval(&mut self) -> bool {
        self.silent_interval_count += u32::from(self.is_response_due);
        self.is_response_due
    }

    /// Whether a response has been due for [`SILENCE_TIMEOUT`] without a received byte.
    pub fn has_timed_out(&self) -> bool {
        self.silent_interval_count >= MAX_SILENT_INTERVALS
    }
}
