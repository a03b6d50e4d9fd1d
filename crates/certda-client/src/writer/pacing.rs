//! Limits an app to less than one upload in flight, where one upload of each app is a long queue.
//! Free of I/O.
//!
//! If all apps post without end, the queue and the pause between an app's uploads add up to a constant:
//! the time in which the network serves each app once. So each round trip moves the queue's excess
//! into the pause. An app that posts less often is not delayed. See journal/queue-reports.md.

use super::congestion_window::is_steady_latency;
use std::time::Duration;
use tokio::time::Instant;

/// A shorter queue would leave validators idle at times, and make their batches small.
const TARGET_QUEUE_TIME: Duration = Duration::from_millis(150);
/// A queue up to this counts as none.
pub(super) const IDLE_QUEUE_TIME: Duration = Duration::from_millis(40);
/// An excess up to this counts twice, which keeps a lasting queue near the target. A larger one comes
/// from the start of an overload, with several uploads of each app.
const DOUBLED_EXCESS: Duration = Duration::from_millis(300);
/// Each round trip takes this fraction off the pause, so that all apps converge to the same one.
const DECAY_DIVISOR: f64 = 10.0;
/// An empty queue takes this much more off.
const MAX_IDLE_DECAY: f64 = 0.25;
/// More frequent measurements take less off. An app with a short pause would otherwise lose all of it
/// whenever the queue is empty, and take the others' share.
const FULL_WEIGHT_INTERVAL: Duration = Duration::from_secs(1);
/// On the path, a pause starts above the timeout divided by this, since behind a proxy distance looks
/// like a queue. The usual target then applies.
const PATH_TARGET_DIVISOR: u32 = 12;
/// No upload enters a queue on the path that exceeds the timeout divided by this.
const MAX_QUEUE_DIVISOR: u32 = 6;
/// A probe is valid for this many uploads. Only slow uploads then start a further one.
const UPLOADS_PER_PROBE: u8 = 16;

/// What measures the queue.
#[derive(Clone, Copy, PartialEq, Eq)]
enum QueueSource {
    /// The validators' reports.
    Reports,
    /// A probe must precede the next upload.
    Probe,
    /// A probe has found this queue time for the next upload.
    Probed(Duration),
    /// An upload's latency, less the part that the last probe showed to be no queue.
    Latency { base: Duration, upload_count: u8 },
}

pub(super) struct Pacer {
    source: QueueSource,
    /// From the end of an upload to the start of the next one.
    pause: Duration,
    /// The last measurement found no queue, so the next upload skips the pause.
    is_idle: bool,
    paused_at: Instant,
    measured_at: Instant,
    round_trip_time: Duration,
    /// Of the last probe, until the pause has ended and `source` is `Reports` again.
    probe_latency: Option<Duration>,
    /// Of the upload that has caused the next probe. It counts if that meets any queue: where a short
    /// buffer overflows, losses delay an upload far more than a ping.
    slow_latency: Duration,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            source: QueueSource::Reports,
            pause: Duration::ZERO,
            is_idle: true,
            round_trip_time: Duration::ZERO,
            probe_latency: None,
            slow_latency: Duration::ZERO,
            paused_at: Instant::now(),
            measured_at: Instant::now(),
        }
    }
}

/// The result of a ping.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    pub latency: Duration,
    /// The least that a quorum has ever taken for this app.
    pub min_latency: Duration,
    /// The latency beyond the transport's round-trip time.
    pub queue_time: Duration,
}

/// What decides the start of the next upload.
pub(super) struct UploadSchedule {
    pub pause: Duration,
    pub start_at: Instant,
    pub needs_probe: bool,
    pub measured_at: Instant,
}

impl Pacer {
    /// Whether the app may have only one write in flight.
    pub fn is_active(&self) -> bool {
        matches!(self.source, QueueSource::Probe | QueueSource::Probed(_)) || !self.pause.is_zero()
    }

    /// What a round trip takes at least, by the last measurement.
    pub fn get_round_trip_time(&self) -> Duration {
        self.round_trip_time
    }

    pub fn get_schedule(&self) -> UploadSchedule {
        let pause = self.pause * u32::from(!self.is_idle);
        UploadSchedule {
            pause,
            start_at: self.paused_at + pause,
            needs_probe: self.source == QueueSource::Probe,
            measured_at: self.measured_at,
        }
    }

    fn update_pause(&mut self, queue_time: Duration) {
        self.is_idle = queue_time <= IDLE_QUEUE_TIME;
        let excess = queue_time.saturating_sub(TARGET_QUEUE_TIME);
        let deficit = TARGET_QUEUE_TIME.saturating_sub(queue_time);
        // A short queue does not show by how much the pause is too long.
        let shortfall = MAX_IDLE_DECAY * deficit.div_duration_f64(TARGET_QUEUE_TIME);
        let decrease = self.pause.mul_f64(1.0 / DECAY_DIVISOR + shortfall) + deficit;
        let weight = self
            .measured_at
            .elapsed()
            .div_duration_f64(FULL_WEIGHT_INTERVAL)
            .min(1.0);
        self.pause = (self.pause + excess + excess.min(DOUBLED_EXCESS))
            .saturating_sub(decrease.mul_f64(weight));
        self.measured_at = Instant::now();
    }

    /// `reported_time` is the queue time in the validators. Without one, `is_slow` starts a probe.
    pub fn record_upload(
        &mut self,
        started_at: Instant,
        reported_time: Duration,
        is_slow: bool,
        timeout: Duration,
    ) {
        let latency = started_at.elapsed();
        self.paused_at = Instant::now();
        // Behind a queue on the path, validators have time.
        let is_reported = reported_time > IDLE_QUEUE_TIME.max(latency / 8);
        let (source, queue_time) = match self.source {
            _ if is_reported => (QueueSource::Reports, Some(reported_time)),
            _ if is_slow => (QueueSource::Probe, None),
            QueueSource::Reports => (self.source, Some(reported_time)),
            QueueSource::Probed(_) if latency > timeout / MAX_QUEUE_DIVISOR => {
                (QueueSource::Probe, None)
            }
            QueueSource::Probed(queue_time) => {
                let (base, upload_count) = (latency.saturating_sub(queue_time), 1);
                (QueueSource::Latency { base, upload_count }, None)
            }
            QueueSource::Latency { base, upload_count } => match latency.saturating_sub(base) {
                // The blob may be larger than the last one.
                time if time > timeout / MAX_QUEUE_DIVISOR => (QueueSource::Probe, None),
                time if upload_count < UPLOADS_PER_PROBE => {
                    let (base, upload_count) = (base.min(latency), upload_count + 1);
                    (
                        QueueSource::Latency { base, upload_count },
                        Some(self.scale_path_time(time, timeout)),
                    )
                }
                _ => (QueueSource::Reports, None),
            },
            QueueSource::Probe => (self.source, None),
        };
        self.source = source;
        // Before the first probe, it may have spanned an outage.
        let is_suspect = source == QueueSource::Probe && self.probe_latency.is_some();
        self.slow_latency = latency * u32::from(is_suspect);
        self.probe_latency
            .take_if(|_| source == QueueSource::Reports && self.pause.is_zero());
        // An upload from before the last change does not show its effect.
        if let Some(queue_time) = queue_time.filter(|_| started_at >= self.measured_at) {
            self.round_trip_time = queue_time;
            self.update_pause(queue_time);
        }
    }

    /// For a probe at the end of the pause.
    pub fn record_probe(&mut self, probe: Probe, timeout: Duration) {
        let Probe {
            latency,
            queue_time,
            ..
        } = probe;
        let slow_time = std::mem::take(&mut self.slow_latency).saturating_sub(probe.min_latency)
            * u32::from(latency > probe.min_latency + IDLE_QUEUE_TIME);
        self.round_trip_time = latency;
        let previous = self.probe_latency.replace(latency);
        let scaled_time = self.scale_path_time(queue_time, timeout);
        match previous {
            // It may have spanned the end of an outage.
            None if scaled_time > TARGET_QUEUE_TIME => return,
            // Distance is steady, and a queue is not.
            Some(previous)
                if scaled_time > TARGET_QUEUE_TIME && is_steady_latency(latency, previous) =>
            {
                return *self = Self::default();
            }
            // Two probes have met no queue, so the uploads are slow for another cause, such as syncs.
            Some(previous)
                if self.pause.is_zero()
                    && previous.max(latency) <= probe.min_latency + IDLE_QUEUE_TIME
                    && queue_time <= IDLE_QUEUE_TIME =>
            {
                return *self = Self::default();
            }
            _ => self.update_pause(scaled_time.max(slow_time)),
        }
        match queue_time > timeout / MAX_QUEUE_DIVISOR {
            true => self.paused_at = Instant::now(),
            false => self.source = QueueSource::Probed(queue_time),
        }
    }

    /// For a probe during the pause. It only ends the pause of an overload that may be over.
    pub fn record_early_probe(&mut self, probe: Probe) {
        (self.round_trip_time, self.measured_at) = (probe.latency, Instant::now());
        self.is_idle = probe.queue_time <= IDLE_QUEUE_TIME;
    }

    /// Maps the target of a path to `TARGET_QUEUE_TIME`.
    fn scale_path_time(&self, queue_time: Duration, timeout: Duration) -> Duration {
        let target =
            TARGET_QUEUE_TIME.max(timeout / PATH_TARGET_DIVISOR * u32::from(self.pause.is_zero()));
        TARGET_QUEUE_TIME.mul_f64(queue_time.div_duration_f64(target).min(1.0))
            + queue_time.saturating_sub(target)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::advance;

    const TIMEOUT: Duration = Duration::from_secs(5);
    const MILLISECOND: Duration = Duration::from_millis(1);

    async fn run_upload(pacer: &mut Pacer, latency_ms: u32, reported_ms: u32) {
        let (started_at, latency) = (Instant::now(), latency_ms * MILLISECOND);
        advance(latency).await;
        pacer.record_upload(
            started_at,
            reported_ms * MILLISECOND,
            latency > TIMEOUT / 3,
            TIMEOUT,
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_queue_starts_a_pause_only_if_a_probed_upload_was_slow() {
        for (queue_ms, expects_pause) in [(0, false), (100, true)] {
            let (mut pacer, queue_time) = (Pacer::default(), queue_ms * MILLISECOND);
            let probe = Probe {
                latency: MILLISECOND + queue_time,
                min_latency: MILLISECOND,
                queue_time,
            };
            for expected in [false, expects_pause] {
                run_upload(&mut pacer, 2000, 0).await;
                pacer.record_probe(probe, TIMEOUT);
                assert_eq!(!pacer.pause.is_zero(), expected);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_uploads_stop_limiting_the_app_once_two_probes_have_met_no_queue() {
        let mut pacer = Pacer::default();
        let probe = Probe {
            latency: MILLISECOND,
            min_latency: MILLISECOND,
            queue_time: Duration::ZERO,
        };
        // Only the first upload exceeds a third of the timeout.
        for (latency_ms, expects_limit) in [(2000, true), (1000, false)] {
            run_upload(&mut pacer, latency_ms, 0).await;
            assert!(pacer.get_schedule().needs_probe);
            pacer.record_probe(probe, TIMEOUT);
            assert_eq!(pacer.is_active(), expects_limit);
        }
        run_upload(&mut pacer, 1000, 0).await;
        assert!(!pacer.is_active());
    }

    #[tokio::test(start_paused = true)]
    async fn many_uploads_in_a_short_idle_period_leave_most_of_the_pause() {
        let mut pacer = Pacer::default();
        run_upload(&mut pacer, 1000, 1000).await;
        let pause = pacer.pause;
        for _ in 0..20 {
            run_upload(&mut pacer, 10, 0).await;
        }
        assert!(pacer.pause > pause / 4 * 3, "{:?}", pacer.pause);
        assert_eq!(pacer.get_schedule().pause, Duration::ZERO);
    }
}
