//! A reader's downlink. Connections share it unevenly, each delivers its responses in order, and an
//! abandoned response still takes its share.

use certda_core::ValidatorIndex;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(5);

struct QueuedResponse {
    starts_at: Instant,
    missing_bytes: f64,
    sender: oneshot::Sender<()>,
}

#[derive(Default)]
struct Connection {
    responses: VecDeque<QueuedResponse>,
    received_bytes: f64,
    max_bytes_per_second: Option<f64>,
}

#[derive(Default)]
pub struct ScriptedLink(Mutex<BTreeMap<ValidatorIndex, Connection>>);

impl ScriptedLink {
    pub fn start(bytes_per_second: f64) -> Arc<Self> {
        let link = Arc::new(Self::default());
        let shared_link = link.clone();
        tokio::spawn(async move {
            loop {
                sleep(TICK).await;
                shared_link.transmit_bytes(bytes_per_second * TICK.as_secs_f64());
            }
        });
        link
    }

    pub fn limit_validator(&self, validator: ValidatorIndex, bytes_per_second: f64) {
        let mut connections = self.0.lock();
        let connection = connections.entry(validator).or_default();
        connection.max_bytes_per_second = Some(bytes_per_second);
    }

    /// Completes when the response has arrived.
    pub fn send_response(
        &self,
        validator: ValidatorIndex,
        byte_count: usize,
        round_trip: Duration,
    ) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = oneshot::channel();
        let response = QueuedResponse {
            starts_at: Instant::now() + round_trip,
            missing_bytes: byte_count as f64,
            sender,
        };
        let mut connections = self.0.lock();
        let connection = connections.entry(validator).or_default();
        connection.responses.push_back(response);
        async { receiver.await.unwrap() }
    }

    #[expect(
        clippy::cast_possible_truncation,
        reason = "a fraction of a byte has not arrived"
    )]
    pub fn count_received_bytes(&self, validator: ValidatorIndex) -> u64 {
        (self.0.lock().get(&validator)).map_or(0, |connection| connection.received_bytes as u64)
    }

    /// The bytes that have arrived, and those that will.
    pub fn count_requested_bytes(&self) -> f64 {
        let count_bytes = |connection: &Connection| {
            let missing_bytes = connection.responses.iter().map(|own| own.missing_bytes);
            connection.received_bytes + missing_bytes.sum::<f64>()
        };
        self.0.lock().values().map(count_bytes).sum()
    }

    /// The connections' weights are from 2 to 5. What one leaves unused goes to the later ones.
    fn transmit_bytes(&self, mut free_bytes: f64) {
        let is_started = |response: &QueuedResponse| response.starts_at <= Instant::now();
        let mut connections = self.0.lock();
        let busy_connections = (connections.iter_mut())
            .filter(|(_, connection)| connection.responses.front().is_some_and(is_started))
            .map(|(validator, connection)| (f64::from(2 + validator.0 % 4), connection));
        let mut busy_connections = Vec::from_iter(busy_connections);
        busy_connections.sort_by_key(|(_, connection)| connection.max_bytes_per_second.is_none());
        let mut total_weight: f64 = busy_connections.iter().map(|(weight, _)| weight).sum();
        for (weight, connection) in busy_connections {
            let max_rate = connection.max_bytes_per_second.unwrap_or(f64::INFINITY);
            let mut share = (free_bytes * weight / total_weight).min(max_rate * TICK.as_secs_f64());
            total_weight -= weight;
            while let Some(response) = connection.responses.front_mut()
                && is_started(response)
                && share > 0.0
            {
                let byte_count = share.min(response.missing_bytes);
                (share, free_bytes) = (share - byte_count, free_bytes - byte_count);
                response.missing_bytes -= byte_count;
                connection.received_bytes += byte_count;
                if response.missing_bytes <= 0.0 {
                    let _ = connection.responses.pop_front().unwrap().sender.send(());
                }
            }
        }
    }
}
