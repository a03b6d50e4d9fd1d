//! A repeated query whose caller does not wait for a slow repetition.

use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

/// How long a caller waits if it can use the previous result.
const MAX_WAIT: Duration = Duration::from_millis(500);
const MAX_RESULT_AGE: Duration = Duration::from_secs(4);

pub struct BackgroundQuery<T> {
    task: Option<JoinHandle<(Instant, T)>>,
    /// The end time and result of the latest query.
    latest: Option<(Instant, T)>,
}

impl<T: Send + 'static> BackgroundQuery<T> {
    pub fn new() -> Self {
        Self {
            task: None,
            latest: None,
        }
    }

    /// Starts `query`, unless an earlier one is still running. Returns the result that arrives
    /// within `MAX_WAIT`, or else the previous one if it is younger than `MAX_RESULT_AGE`, or else
    /// waits. `None` if the query panicked.
    pub async fn refresh_result(
        &mut self,
        query: impl Future<Output = T> + Send + 'static,
    ) -> Option<&T> {
        if let Some(task) = self.task.take_if(|task| task.is_finished()) {
            self.latest = task.await.ok();
        }
        let task = self.task.get_or_insert_with(|| {
            tokio::spawn(async {
                let result = query.await;
                (Instant::now(), result)
            })
        });
        let is_recent =
            (self.latest.as_ref()).is_some_and(|(end, _)| end.elapsed() < MAX_RESULT_AGE);
        if let Ok(result) = timeout(if is_recent { MAX_WAIT } else { Duration::MAX }, task).await {
            (self.task, self.latest) = (None, result.ok());
        }
        self.latest.as_ref().map(|(_, result)| result)
    }

    /// The result that `refresh_result` has returned, and the time since it arrived.
    pub fn get_latest_result(&self) -> Option<(&T, Duration)> {
        (self.latest.as_ref()).map(|(end, result)| (result, end.elapsed()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_query_delays_the_caller_only_without_a_recent_result() {
        let mut query = BackgroundQuery::new();
        // The pause before the call, the query's result, and the expected result and wait.
        for (pause_s, value, expected, expected_wait_ms) in [
            (0, 1, 1, 3000),
            (2, 2, 1, 500),
            (1, 3, 1, 500),
            (2, 4, 2, 500),
            (60, 5, 5, 3000),
            (5, 6, 6, 3000),
        ] {
            tokio::time::sleep(Duration::from_secs(pause_s)).await;
            let start = Instant::now();
            let result = query.refresh_result(async move {
                tokio::time::sleep(Duration::from_secs(3)).await;
                value
            });
            assert_eq!(result.await, Some(&expected));
            assert_eq!(start.elapsed().as_millis(), expected_wait_ms);
        }
    }
}
