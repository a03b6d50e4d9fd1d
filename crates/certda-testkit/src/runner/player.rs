//! Starts each event at its time, whether or not earlier ones have finished.

use super::Run;
use crate::apps::Attack;
use crate::trace::{Condition, Step, TraceEvent};
use anyhow::Result;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

struct Player {
    run: Arc<Run>,
    /// Operations that end by themselves.
    operations: TaskTracker,
    /// Loads with their posts, and continuous attacks.
    continuous_operations: TaskTracker,
    stop: CancellationToken,
    /// Ends every task when the run does.
    abort: CancellationToken,
    /// Faults happen in the trace's order: each waits for this.
    last_fault: Shared<BoxFuture<'static, ()>>,
}

pub(super) async fn play_trace(run: Arc<Run>, events: Vec<TraceEvent>) -> Result<()> {
    let mut player = Player {
        run: run.clone(),
        operations: TaskTracker::new(),
        continuous_operations: TaskTracker::new(),
        stop: CancellationToken::new(),
        abort: CancellationToken::new(),
        last_fault: std::future::ready(()).boxed().shared(),
    };
    let _abort_guard = player.abort.clone().drop_guard();
    let watcher = run.clone();
    player.spawn_operation(&TaskTracker::new(), async move {
        watcher.poll_hidden_blobs().await
    });
    let ends_with_audit = events.last().is_some_and(|event| event.step == Step::Audit);
    tracing::info!(event_count = events.len(), "playing the trace");
    let mut origin = Instant::now();
    let mut events = events.into_iter().peekable();
    while let Some(mut event) = events.next() {
        // Faults of one kind at one time happen together, not one process after another.
        while let Step::Fault { action, validator } = &mut event.step
            && let Some(next) = events.next_if(|next| {
                next.at_ms == event.at_ms
                    && matches!(next.step, Step::Fault { action: other, .. } if other == *action)
            })
        {
            validator.0.extend(next.step.list_validators());
        }
        let scheduled_at = origin + Duration::from_millis(event.at_ms);
        sleep_until(scheduled_at).await;
        let is_barrier = matches!(event.step, Step::Wait { .. } | Step::Audit);
        player.start_step(event.step, scheduled_at).await?;
        if is_barrier {
            origin += scheduled_at.elapsed();
        }
    }
    player.stop_continuous_operations();
    player.wait_until_idle().await;
    run.cluster.check_processes().await?;
    if !ends_with_audit {
        run.cluster.heal_validators().await?;
        run.audit_history().await?;
        run.cluster.check_processes().await?;
    }
    Ok(())
}

impl Player {
    async fn start_step(&mut self, step: Step, scheduled_at: Instant) -> Result<()> {
        let run = self.run.clone();
        match step {
            Step::Load {
                apps,
                size,
                interval_ms,
            } => {
                let interval = Duration::from_millis(interval_ms.get());
                for app in 0..apps {
                    let first_at = scheduled_at + interval.mul_f64(app as f64 / apps as f64);
                    self.start_load(app, size, first_at, interval);
                }
            }
            Step::Stop => self.stop_continuous_operations(),
            Step::Attack {
                app,
                behavior,
                size,
            } => {
                let attack = Attack {
                    behavior,
                    blob_size: size,
                    duration: Duration::MAX,
                };
                let operation = async move { run.attack_network(app, attack).await };
                if behavior.is_continuous() {
                    let operation = self.stop.clone().run_until_cancelled_owned(operation);
                    self.spawn_operation(
                        &self.continuous_operations,
                        operation.map(|result| result.unwrap_or(Ok(()))),
                    );
                } else {
                    self.spawn_operation(&self.operations, operation);
                }
            }
            Step::CrashApp {
                app,
                mode,
                count,
                size,
            } => {
                self.spawn_operation(&self.operations, async move {
                    run.crash_app(app, mode, count, size).await
                });
            }
            Step::Fault { action, validator } => {
                self.queue_fault(
                    async move { run.cluster.apply_fault(action, &validator.0).await },
                );
            }
            Step::Byzantine {
                behavior,
                validator,
            } => {
                self.queue_fault(async move { run.cluster.set_behavior(behavior, &validator.0) });
            }
            Step::Wait {
                until: Condition::Idle,
                ..
            } => self.wait_until_idle().await,
            Step::Wait { until, validator } => {
                self.last_fault.clone().await;
                run.wait_for_condition(until, validator.map(|list| list.0))
                    .await?;
            }
            Step::Audit => {
                self.wait_until_idle().await;
                run.audit_history().await?;
            }
            Step::Post { .. } | Step::Read { .. } | Step::Head { .. } | Step::Replay { .. } => {
                self.spawn_operation(
                    &self.operations,
                    async move { run.call_network(step, scheduled_at).await }.map(Ok),
                );
            }
        }
        Ok(())
    }

    fn spawn_operation(
        &self,
        tracker: &TaskTracker,
        operation: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let measurements = self.run.measurements.clone();
        let operation = operation.map(move |result| measurements.lock().record_result(result));
        tracker.spawn(self.abort.clone().run_until_cancelled_owned(operation));
    }

    fn queue_fault(&mut self, fault: impl Future<Output = Result<()>> + Send + 'static) {
        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        let previous = std::mem::replace(&mut self.last_fault, receiver.map(drop).boxed().shared());
        self.spawn_operation(&self.operations, async move {
            let _finished_on_drop = sender;
            previous.await;
            fault.await
        });
    }

    fn start_load(&self, app: usize, size: usize, first_at: Instant, interval: Duration) {
        let (run, posts, stop, abort) = (
            self.run.clone(),
            self.continuous_operations.clone(),
            self.stop.clone(),
            self.abort.clone(),
        );
        self.spawn_operation(&self.continuous_operations, async move {
            let mut ticks = tokio::time::interval_at(first_at, interval);
            while let Some(scheduled_at) = stop.run_until_cancelled(ticks.tick()).await {
                let run = run.clone();
                let post = async move {
                    run.call_network(Step::Post { app, size }, scheduled_at)
                        .await
                };
                posts.spawn(abort.clone().run_until_cancelled_owned(post));
            }
            Ok(())
        });
    }

    /// Their posts in progress go on, as operations that end by themselves.
    fn stop_continuous_operations(&mut self) {
        std::mem::take(&mut self.stop).cancel();
        let stopped = std::mem::take(&mut self.continuous_operations);
        stopped.close();
        self.operations.spawn(async move { stopped.wait().await });
    }

    async fn wait_until_idle(&self) {
        self.operations.close();
        self.operations.wait().await;
        self.operations.reopen();
        self.run.clients.flush_writers().await;
    }
}
