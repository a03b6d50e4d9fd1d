//! Admits a frame by its header, before its payload is read.

use super::connection::{ConnectionAccount, Lane};
use super::memory::{
    ANONYMOUS_CONNECTION_BYTES, APP_CONNECTION_BYTES, REQUEST_OVERHEAD_BYTES, SMALL_FRAME_BYTES,
};
use super::pool::{Buffer, Share};
use super::read_rate::Cost;
use super::scheduler::WorkClass;
use super::{Admission, AppAccount};
use certda_core::{Refusal, ValidatorIndex};
use certda_net::{RequestClass, RequestMetadata, sleep_unless_zero};
use parking_lot::Mutex;
use std::sync::Arc;

/// A shorter read takes little more memory than any request does.
const MIN_LONG_READ_BYTES: usize = 512;

/// What one request holds until its response is written.
#[derive(Default)]
pub(crate) struct Reservation {
    pub frame_bytes: usize,
    /// A long read that found no memory to wait in. Its connection is not blocked, but it is refused.
    pub(super) is_excess_read: bool,
    frame: Option<Buffer>,
    /// Set if `frame` is one of its connection's guaranteed frames.
    lane: Option<Lane>,
    /// Empty, and so not allocated, for a small write.
    guards: Mutex<Vec<Box<dyn Send>>>,
}

impl Reservation {
    pub(super) fn new(frame_bytes: usize, frame: Option<Buffer>, lane: Option<Lane>) -> Self {
        Self {
            frame_bytes,
            is_excess_read: false,
            frame,
            lane,
            guards: Mutex::default(),
        }
    }

    pub(super) fn hold(&self, guard: impl Send + 'static) {
        self.guards.lock().push(Box::new(guard));
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if let (Some(frame), Some(lane)) = (&self.frame, self.lane) {
            frame.connection.release_guaranteed_frame(lane);
        }
    }
}

fn check_frame_size(frame_bytes: usize, max_size: usize) -> Result<(), Refusal> {
    let refusal = Refusal::FrameTooLarge {
        size: frame_bytes as u64,
        max_size: max_size as u64,
    };
    (frame_bytes <= max_size).then_some(()).ok_or(refusal)
}

impl Admission {
    /// Returns `None` if the frame is large or must wait.
    ///
    /// A connection has a few guaranteed uploads, so no other can block it, and further ones only
    /// while the backlog has room: reading every queued upload would finish none sooner. The later
    /// steps of a write do not wait for the backlog.
    pub fn try_admit_app_frame(
        &self,
        connection: &Arc<ConnectionAccount>,
        metadata: &RequestMetadata,
    ) -> Option<Reservation> {
        let frame_bytes = metadata.payload_bytes;
        if frame_bytes > SMALL_FRAME_BYTES || !connection.can_read_frame(APP_CONNECTION_BYTES) {
            return None;
        }
        let byte_count = frame_bytes + REQUEST_OVERHEAD_BYTES;
        let admit = |lane| {
            let frame = (self.pool).reserve_small_buffer(Share::AppFrames, connection, byte_count);
            Reservation::new(frame_bytes, Some(frame), lane)
        };
        let lane = match metadata.class {
            RequestClass::StartWrite => Lane::Upload,
            RequestClass::Read if frame_bytes >= MIN_LONG_READ_BYTES => Lane::LongRead,
            _ => return Some(admit(None)),
        };
        if connection.take_guaranteed_frame(lane) {
            return Some(admit(Some(lane)));
        }
        match (self.pool).try_reserve_buffer(Share::Backlog, connection, byte_count) {
            None if lane == Lane::Upload => None,
            None => {
                let mut reservation = admit(None);
                reservation.is_excess_read = true;
                Some(reservation)
            }
            frame => Some(Reservation::new(frame_bytes, frame, None)),
        }
    }

    /// `owner` is the app that owns `connection`.
    pub async fn admit_app_frame(
        &self,
        connection: &Arc<ConnectionAccount>,
        owner: &AppAccount,
        metadata: &RequestMetadata,
    ) -> Result<Reservation, Refusal> {
        let frame_bytes = metadata.payload_bytes;
        check_frame_size(frame_bytes, self.max_app_frame_bytes)?;
        connection.wait_until_unpaused().await;
        if frame_bytes <= SMALL_FRAME_BYTES {
            let admit = || self.try_admit_app_frame(connection, metadata);
            return Ok(connection.retry_after_releases(admit).await);
        }
        let permit = owner.large_frames.acquire(frame_bytes).await;
        let (class, share) = (WorkClass::FrameBuffer, Share::LargeFrames);
        let frame = (self.reserve_large_buffer(class, share, connection, frame_bytes)).await;
        let reservation = Reservation::new(frame_bytes, Some(frame), None);
        reservation.hold(permit);
        Ok(reservation)
    }

    pub async fn admit_anonymous_frame(
        &self,
        connection: &Arc<ConnectionAccount>,
        frame_bytes: usize,
    ) -> Result<Reservation, Refusal> {
        check_frame_size(frame_bytes, SMALL_FRAME_BYTES)?;
        let has_room =
            || connection.get_share_bytes(Share::SmallReads) < ANONYMOUS_CONNECTION_BYTES;
        (connection.retry_after_releases(|| has_room().then_some(()))).await;
        let byte_count = frame_bytes + REQUEST_OVERHEAD_BYTES;
        let frame = (self.pool).reserve_small_buffer(Share::SmallReads, connection, byte_count);
        Ok(Reservation::new(frame_bytes, Some(frame), None))
    }

    pub async fn admit_peer_frame(
        &self,
        peer: ValidatorIndex,
        frame_bytes: usize,
    ) -> Result<Reservation, Refusal> {
        check_frame_size(frame_bytes, self.max_peer_frame_bytes)?;
        let account = self.get_peer_account(peer)?;
        let delay = account.rate.lock().charge(Cost {
            request_count: 1,
            byte_count: frame_bytes,
        });
        sleep_unless_zero(delay).await;
        let reservation = Reservation::new(frame_bytes, None, None);
        reservation.hold(
            (account
                .frame_budget
                .acquire(frame_bytes + REQUEST_OVERHEAD_BYTES))
            .await,
        );
        Ok(reservation)
    }

    /// Waits for `byte_count` of `share`, which the waiting owners divide equally by bytes.
    pub(super) async fn reserve_large_buffer(
        &self,
        class: WorkClass,
        share: Share,
        connection: &Arc<ConnectionAccount>,
        byte_count: usize,
    ) -> Buffer {
        let cost = Cost::from_bytes(byte_count);
        let _job = self.scheduler.start_job(class, connection, cost).await;
        (self
            .pool
            .reserve_large_buffer(share, connection, byte_count))
        .await
    }
}
