//! Reports that the server has too few connections for the apps and peers.

use certda_net::{ConnectionOwner, Eviction};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// How long an eviction is reported, and the time between two warnings.
const EVICTION_TTL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct ConnectionLimitMonitor(Mutex<State>);

#[derive(Default)]
struct State {
    warned_at: Option<Instant>,
    /// When an app or a peer last lost its only connection, and how many connections were open.
    shortage: Option<(Instant, usize)>,
}

impl ConnectionLimitMonitor {
    /// Anyone can cause the eviction of a reader or of a sender's extra connection, so those are
    /// only logged.
    pub fn record_eviction(&self, eviction: Eviction) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if eviction.was_only_connection && !matches!(eviction.owner, ConnectionOwner::Anonymous(_))
        {
            state.shortage = Some((now, eviction.connection_count));
        }
        if state.warned_at.is_none_or(|at| now - at >= EVICTION_TTL) {
            state.warned_at = Some(now);
            tracing::warn!(
                connection_count = eviction.connection_count,
                owner = ?eviction.owner,
                "at the connection limit; closing connections to admit new ones"
            );
        }
    }

    pub fn find_problem(&self) -> Option<String> {
        let (evicted_at, connection_count) = self.0.lock().shortage?;
        (evicted_at.elapsed() < EVICTION_TTL).then(|| {
            format!(
                "apps or peers are being disconnected at {connection_count} open connections; raise the descriptor limit (LimitNOFILE) or limits.max_connections"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::AppId;

    #[tokio::test(start_paused = true)]
    async fn only_the_loss_of_an_apps_last_connection_is_a_problem_and_it_expires() {
        let monitor = ConnectionLimitMonitor::default();
        let record_eviction = |owner, was_only_connection| {
            monitor.record_eviction(Eviction {
                owner,
                was_only_connection,
                connection_count: 513,
            });
            monitor.find_problem()
        };
        let reader = ConnectionOwner::from_source([127, 0, 0, 1].into());
        let app = ConnectionOwner::App(AppId::ZERO);
        assert_eq!(record_eviction(reader, true), None);
        assert_eq!(record_eviction(app, false), None);
        assert!(record_eviction(app, true).unwrap().contains("513"));
        tokio::time::advance(EVICTION_TTL).await;
        assert_eq!(monitor.find_problem(), None);
    }
}
