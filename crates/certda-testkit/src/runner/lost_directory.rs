//! An app that posts a window of blocks through a gateway whose host dies again and again.
//!
//! The app itself survives. It posts some of its unanswered blocks again and others with new bytes,
//! and accepts a conflict as the outcome of an earlier request.

use super::Run;
use super::crashes::{PostingProcess, change_directory};
use crate::history::{Content, Encoded, Event, Operation, Post, PostResult};
use crate::trace::{Condition, CrashMode, FaultAction};
use anyhow::{Context, Result, bail};
use certda::bench::Payload;
use certda::localnet::DEFAULT_PROCESS_TIMEOUT;
use certda_core::{AppId, Artifact, LOCK_WINDOW, StateHeader, parse_hex};
use futures::future::{OptionFuture, try_join};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

const WINDOW_LENGTH: usize = 64;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long a dying gateway still reaches some validators.
const MAX_PARTIAL_SEND_MS: u64 = 100;
const MAX_DOWNTIME_MS: u64 = 500;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct GatewayKills {
    pub kills: u64,
    /// Kills with more than one signed header unanswered.
    pub pipelined_kills: u64,
    /// The most signed headers that one kill left unanswered.
    pub max_in_flight: usize,
    pub validator_restarts: u64,
}

/// The proposals after which a gateway is killed.
#[derive(Clone, Copy)]
enum KillPoint {
    /// After this many reports of an intent, a proposal or a vote, so mostly during its takeover.
    Reports(usize),
    /// After it has extended the chain with this many signed headers.
    NewHeaders(usize),
}

struct App {
    app_id: AppId,
    size: usize,
    blocks: Mutex<Blocks>,
}

#[derive(Default)]
struct Blocks {
    /// Every earlier sequence has been answered with a certificate or a conflict.
    next_sequence: u64,
    /// The seed of each unanswered block.
    seeds: BTreeMap<u64, [u8; 32]>,
    /// The headers that the current gateway has signed.
    headers: BTreeSet<StateHeader>,
    /// No earlier gateway has signed a header at this sequence or above.
    unsigned_sequence: u64,
    /// Errors are not recorded from here on.
    is_gateway_dying: bool,
}

impl Run {
    pub(super) async fn crash_gateways(
        &self,
        index: usize,
        mode: CrashMode,
        count: usize,
        size: usize,
    ) -> Result<()> {
        let directory = self.cluster.localnet.layout().app_directory(index);
        let app = App {
            app_id: self.clients.get_app_id(index),
            size,
            blocks: Mutex::default(),
        };
        let mut random = fastrand::Rng::new();
        let thresholds = self.cluster.localnet.network().thresholds();
        let reports_per_post = 4 * thresholds.validator_count();
        let fast_quorum = match mode {
            CrashMode::LostDirectoryWithFastQuorum => thresholds.quorum(),
            _ => thresholds.validator_count(),
        };
        let arguments = ["gateway", "--fast-quorum", &fast_quorum.to_string()];
        // One more gateway shows that the last of the `count` kills has not blocked the chain.
        for kill_index in 0..=count {
            let kill_point = match random.bool() && kill_index < count {
                true => KillPoint::Reports(random.usize(1..=4 * reports_per_post)),
                false => KillPoint::NewHeaders(random.usize(1..=2 * WINDOW_LENGTH)),
            };
            let mut restart = (kill_index > 0).then(|| self.restart_validator(random.fork()));
            OptionFuture::from(restart.take_if(|_| random.bool()))
                .await
                .transpose()?;
            let restart = async { OptionFuture::from(restart).await.transpose() };
            let gateway = self.spawn_command(&directory, &arguments)?;
            try_join(
                restart,
                self.kill_gateway(&app, gateway, kill_point, &mut random),
            )
            .await
            .with_context(|| format!("after {kill_index} kills"))?;
            change_directory(&directory, mode).await?;
            self.record_equivocation(index).await?;
        }
        Ok(())
    }

    /// Does nothing while another app's restart is in progress, which then serves for both.
    async fn restart_validator(&self, mut random: fastrand::Rng) -> Result<()> {
        let Ok(_guard) = self.validator_restart.try_lock() else {
            return Ok(());
        };
        let validators =
            Vec::from_iter(random.choice(self.cluster.list_running_honest_validators()));
        (self.cluster.apply_fault(FaultAction::Kill, &validators)).await?;
        sleep(Duration::from_millis(random.u64(..MAX_DOWNTIME_MS))).await;
        (self.cluster.apply_fault(FaultAction::Restart, &validators)).await?;
        self.measurements.lock().gateway_kills.validator_restarts += 1;
        self.wait_for_condition(Condition::Voting, Some(validators))
            .await
    }

    pub(super) async fn record_equivocation(&self, index: usize) -> Result<()> {
        let (app_id, start_ms) = (self.clients.get_app_id(index), self.history.now());
        let view = self.clients.get_reader(index).get_app(app_id).await?;
        if let Some(proof) = view.equivocation {
            let sequence = proof.first.header.sequence;
            let finding = Operation::EquivocationFinding { app_id, sequence };
            self.history.record_operation(start_ms, finding);
        }
        Ok(())
    }

    async fn kill_gateway(
        &self,
        app: &App,
        mut gateway: PostingProcess,
        kill_point: KillPoint,
        random: &mut fastrand::Rng,
    ) -> Result<()> {
        let Some(address) = gateway.lines.next_line().await? else {
            bail!(
                "its gateway did not start: {}",
                self.finish_process(gateway).await?.1
            );
        };
        app.start_round(random);
        let mut unreached = self.cluster.localnet.list_validators();
        random.shuffle(&mut unreached);
        unreached.truncate(random.usize(..=unreached.len()));
        let partial_send_time = Duration::from_millis(random.u64(..MAX_PARTIAL_SEND_MS));
        let wait_and_kill = async {
            let wait = self.wait_for_kill_point(app, &mut gateway, Some(kill_point));
            let Ok(result) = timeout(DEFAULT_PROCESS_TIMEOUT, wait).await else {
                let sequence = app.blocks.lock().next_sequence;
                bail!("its chain is at sequence {sequence} after {DEFAULT_PROCESS_TIMEOUT:?}");
            };
            result?;
            app.blocks.lock().is_gateway_dying = true;
            let input = gateway.child.stdin.as_mut().context("no standard input")?;
            let line = serde_json::to_string(&unreached)? + "\n";
            input.write_all(line.as_bytes()).await?;
            let wait = self.wait_for_kill_point(app, &mut gateway, None);
            timeout(partial_send_time, wait).await.unwrap_or(Ok(()))?;
            Ok(gateway.child.start_kill()?)
        };
        tokio::select! {
            result = wait_and_kill => result?,
            result = self.post_blocks(app, &address) => result?,
        }
        while self
            .record_gateway_event(app, &mut gateway)
            .await?
            .is_some()
        {}
        gateway.child.wait().await?;
        let in_flight_count = app.count_unanswered_headers();
        let kills = &mut self.measurements.lock().gateway_kills;
        kills.kills += 1;
        kills.pipelined_kills += u64::from(in_flight_count > 1);
        kills.max_in_flight = kills.max_in_flight.max(in_flight_count);
        Ok(())
    }

    /// Records the gateway's reports, for ever without a `kill_point`.
    async fn wait_for_kill_point(
        &self,
        app: &App,
        gateway: &mut PostingProcess,
        kill_point: Option<KillPoint>,
    ) -> Result<()> {
        let (mut report_count, mut new_headers) = (0, BTreeSet::new());
        loop {
            let operation = self.record_gateway_event(app, gateway).await?;
            let operation = operation.context("its gateway exited by itself")?;
            let blocks = app.blocks.lock();
            if let Operation::Votes(tally) = operation
                && tally.header.0.sequence >= blocks.unsigned_sequence
            {
                new_headers.insert(tally.header.0);
            }
            report_count += 1;
            let has_progress = blocks.next_sequence > blocks.unsigned_sequence;
            match kill_point {
                Some(KillPoint::Reports(count)) if report_count >= count => return Ok(()),
                Some(KillPoint::NewHeaders(count))
                    if has_progress && new_headers.len() >= count =>
                {
                    return Ok(());
                }
                _ => {}
            }
        }
    }

    /// Returns `None` at the end of the output.
    async fn record_gateway_event(
        &self,
        app: &App,
        gateway: &mut PostingProcess,
    ) -> Result<Option<Operation>> {
        let Some(line) = gateway.lines.next_line().await? else {
            return Ok(None);
        };
        let event: Event = serde_json::from_str(&line)?;
        let operation = event.operation.clone();
        match &operation {
            Operation::Votes(tally) => drop(app.blocks.lock().headers.insert(tally.header.0)),
            Operation::Intent { .. } => {}
            _ => bail!("expected an intent, a proposal or a vote from the gateway, found {line}"),
        }
        self.history.record_event(event);
        Ok(Some(operation))
    }

    /// Keeps `WINDOW_LENGTH` requests open. Returns only an error.
    async fn post_blocks(&self, app: &App, address: &str) -> Result<()> {
        let client = reqwest::Client::builder().no_proxy().build()?;
        let first_sequence = app.blocks.lock().next_sequence;
        let mut answers = futures::stream::iter(first_sequence..)
            .map(|sequence| self.post_block(app, &client, address, sequence))
            .buffered(WINDOW_LENGTH);
        while let Some(sequence) = answers.try_next().await? {
            let mut blocks = app.blocks.lock();
            blocks.next_sequence = sequence + 1;
            blocks.seeds.remove(&sequence);
        }
        Ok(())
    }

    /// Repeats the request until `sequence` has a state, and returns `sequence`.
    async fn post_block(
        &self,
        app: &App,
        client: &reqwest::Client,
        address: &str,
        sequence: u64,
    ) -> Result<u64> {
        let generate_seed = || self.cluster.client.environment.generate_seed();
        let payload = Payload {
            seed: *(app.blocks.lock().seeds.entry(sequence)).or_insert_with(generate_seed),
            size: app.size,
        };
        let (app_id, bytes, state_root) =
            (app.app_id, payload.generate_bytes(), payload.state_root());
        let url =
            format!("http://{address}/v1/apps/{app_id}/blocks/{sequence}?state_root={state_root}");
        loop {
            let start_ms = self.history.now();
            let request = client.put(&url).body(bytes.clone());
            let response = async { request.send().await?.json::<Value>().await }.await;
            let body = response.unwrap_or_else(|error| format!("{error:?}").into());
            let result = match (
                body["certificate"].as_str(),
                body["error"]["reason"].as_str(),
            ) {
                (Some(text), _) => {
                    let network_id = self.cluster.localnet.network().id();
                    match Artifact::from_bytes(&parse_hex(text)?, network_id)? {
                        Artifact::Certificate(certificate) => {
                            Some(PostResult::Certificate(Box::new(Encoded(certificate))))
                        }
                        _ => bail!("expected a certificate from the gateway, found {body}"),
                    }
                }
                (_, Some("conflict")) => return Ok(sequence),
                // The app exceeds its quota, or an earlier request of the window is being repeated.
                (_, Some("overloaded" | "sequence_gap")) => None,
                _ if app.blocks.lock().is_gateway_dying => None,
                _ => Some(PostResult::Error(body.to_string())),
            };
            let is_certified = matches!(result, Some(PostResult::Certificate(_)));
            if let Some(result) = result {
                let post = Post {
                    app_id,
                    is_honest: true,
                    state_root: Some(state_root),
                    sequence: Some(sequence),
                    content: Content::from_bytes(&bytes),
                    result,
                };
                (self.history).record_operation(start_ms, Operation::Post(post));
            }
            if is_certified {
                return Ok(sequence);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

impl App {
    /// Chooses how many of the unanswered blocks are posted again: none, one, some or all.
    fn start_round(&self, random: &mut fastrand::Rng) {
        let mut blocks = self.blocks.lock();
        let repeated_count = [0, 1, random.u64(..8), random.u64(..LOCK_WINDOW)][random.usize(..4)];
        let first_new_sequence = blocks.next_sequence + repeated_count;
        blocks
            .seeds
            .retain(|sequence, _| *sequence < first_new_sequence);
        let signed_ends = blocks.headers.iter().map(|header| header.sequence + 1);
        blocks.unsigned_sequence = signed_ends.fold(blocks.unsigned_sequence, u64::max);
        blocks.headers.clear();
        blocks.is_gateway_dying = false;
    }

    fn count_unanswered_headers(&self) -> usize {
        let blocks = self.blocks.lock();
        let headers = blocks.headers.iter();
        (headers.filter(|header| header.sequence >= blocks.next_sequence)).count()
    }
}
