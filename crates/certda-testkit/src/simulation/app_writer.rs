//! One process of an honest app. It starts from the key and the grant, and checks every answer of its `Writer`.

use super::blocks::{Block, BlockIndex};
use super::honest_app::{HonestApp, derive_block};
use super::process::{Host, Process};
use super::request_filter::filter_requests;
use certda_client::{ReadError, WriteError, Writer};
use certda_core::{
    AppSigner, Certificate, Request, StateHeader, StateRoot, ValidatorIndex, Verified,
};
use futures::future::join_all;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

const SYNCHRONIZE_PROBABILITY: f64 = 0.3;
const RETRY_PROBABILITY: f64 = 0.7;
const EQUAL_BLOCK_PROBABILITY: f64 = 0.1;
const TWO_CALL_PROBABILITY: f64 = 0.25;

pub(super) struct AppWriter<'app> {
    app: &'app HonestApp,
    pub process: Arc<Process>,
    writer: Writer,
    reach: Arc<Mutex<Reach>>,
    /// `synchronize` has reported the states of the earlier blocks, so a writer takes their content for new.
    first_retryable_index: AtomicUsize,
    /// The highest next sequence that the writer has reported.
    next_sequence: AtomicU64,
}

pub(super) type RequestPredicate = fn(&Request) -> bool;

/// Which validators a writer's requests reach.
struct Reach {
    unreached_validators: Vec<ValidatorIndex>,
    /// From the first request that the predicate accepts, these are not reached either.
    failure: Option<(RequestPredicate, Vec<ValidatorIndex>)>,
}

impl Reach {
    fn is_delivered(&mut self, validator: ValidatorIndex, request: &Request) -> bool {
        if let Some((_, validators)) = self.failure.take_if(|(is_first, _)| is_first(request)) {
            tracing::info!(?validators, "writer is failing");
            self.unreached_validators.extend(validators);
        }
        !self.unreached_validators.contains(&validator)
    }
}

/// Ends a call, even if its process is killed.
struct CallGuard<'app>(&'app HonestApp, BlockIndex);

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.0.blocks.lock().end_call(self.1);
    }
}

impl Drop for AppWriter<'_> {
    fn drop(&mut self) {
        self.process.kill();
    }
}

impl<'app> AppWriter<'app> {
    pub fn start(
        app: &'app HonestApp,
        host: Host,
        fast_quorum: usize,
        unreached_validators: Vec<ValidatorIndex>,
    ) -> Self {
        let process = Process::start(&app.world, host);
        tracing::info!(host, fast_quorum, ?unreached_validators, "writer started");
        let reach = Arc::new(Mutex::new(Reach {
            unreached_validators,
            failure: None,
        }));
        let shared_reach = reach.clone();
        let client = filter_requests(
            app.world.create_client(&process, None),
            move |validator, request| shared_reach.lock().is_delivered(validator, request),
        );
        let writer = Writer::new(client, app.get_signing_key(), app.grant.clone())
            .and_then(|writer| writer.with_fast_quorum(fast_quorum));
        Self {
            app,
            process,
            writer: writer.expect("the grant and fast_quorum are valid"),
            reach,
            first_retryable_index: AtomicUsize::new(0),
            next_sequence: AtomicU64::new(0),
        }
    }

    /// No request reaches `validators` from the first one that `is_first_lost` accepts.
    pub fn schedule_failure(
        &self,
        is_first_lost: RequestPredicate,
        validators: Vec<ValidatorIndex>,
    ) {
        self.reach.lock().failure = Some((is_first_lost, validators));
    }

    pub fn has_replaced_key(&self) -> bool {
        self.writer.get_key_rank() < self.app.get_signing_key().get_key_rank()
    }

    pub async fn flush_requests(&self) {
        self.process.run_task(self.writer.flush()).await;
    }

    /// Repeats blocks whose outcome is unknown and posts new ones, all at once, so that the writer pipelines them.
    pub async fn post_burst(&self) {
        let (world, random) = (&self.app.world, &self.app.world.random);
        if random.draw_chance(SYNCHRONIZE_PROBABILITY) {
            self.synchronize_chain().await;
        }
        let first_index = self.first_retryable_index.load(Ordering::Relaxed);
        let mut indexes = self.app.blocks.lock().list_retryable(first_index);
        indexes.retain(|_| random.draw_chance(RETRY_PROBABILITY));
        indexes.drain(..(indexes.len()).saturating_sub(world.scenario.max_burst_length));
        if !indexes.is_empty() {
            world.count_event("app/retry");
        }
        let length = random.draw_count(1..=world.scenario.max_burst_length);
        if length > 1 {
            world.count_event("app/burst");
        }
        let first_sequence = (random.draw_chance(world.scenario.writers.sequence_probability))
            .then(|| {
                let acknowledged = self.app.blocks.lock().get_next_acknowledged_sequence();
                acknowledged.max(self.next_sequence.load(Ordering::Relaxed))
            });
        indexes.extend((0..length as u64).map(|offset| {
            let mut state_root = StateRoot(random.draw_bytes());
            if random.draw_chance(EQUAL_BLOCK_PROBABILITY)
                && let Some(equal_root) = self.app.blocks.lock().find_repeatable_root()
            {
                world.count_event("app/equal_block");
                state_root = equal_root;
            }
            self.add_block(state_root, first_sequence.map(|first| first + offset))
        }));
        join_all(indexes.into_iter().map(|index| self.post_block(index))).await;
    }

    pub fn add_block(&self, state_root: StateRoot, sequence: Option<u64>) -> BlockIndex {
        let is_two_call = self.app.world.random.draw_chance(TWO_CALL_PROBABILITY);
        (self.app.blocks.lock()).add_block(state_root, sequence, is_two_call)
    }

    pub async fn synchronize_chain(&self) {
        let (app, world) = (self.app, &self.app.world);
        let (final_count, index) = (
            app.list_chain().len(),
            app.blocks.lock().begin_synchronize(),
        );
        let result = self.writer.synchronize().await;
        tracing::info!(?result, "synchronize");
        let block_count = app.blocks.lock().count_blocks();
        (self.first_retryable_index).store(block_count, Ordering::Relaxed);
        let next_sequence = match result {
            Ok(next_sequence) => next_sequence,
            Err(error) => return self.handle_error(&error).await,
        };
        world.count_event("app/synchronized");
        (self.next_sequence).fetch_max(next_sequence, Ordering::Relaxed);
        app.blocks.lock().end_synchronize(index, next_sequence);
        let final_counts = final_count as u64..=app.list_chain().len() as u64;
        if !final_counts.contains(&next_sequence) {
            let detail = format!("it is {next_sequence}, with {final_counts:?} final states");
            app.report_finding(("wrong_next_sequence", detail));
        }
    }

    pub async fn post_block(&self, index: BlockIndex) -> Result<(), WriteError> {
        let (app, world) = (self.app, &self.app.world);
        let block = app.blocks.lock().begin_call(index);
        let guard = CallGuard(app, index);
        tracing::info!(index, ?block, "post begins");
        let result = self.call_writer(block).await;
        drop(guard);
        tracing::info!(index, result = ?result.as_ref().map(|certificate| certificate.subject), "post");
        match &result {
            Ok(certificate) => self.check_certificate(index, block, certificate),
            Err(WriteError::Conflict { existing }) if block.sequence.is_some() => {
                world.count_event("app/conflict");
                (self.next_sequence).fetch_max(existing.sequence + 1, Ordering::Relaxed);
                app.blocks.lock().abandon_block(index);
                if (
                    Some(existing.sequence),
                    existing.state_root == block.state_root,
                ) != (block.sequence, false)
                {
                    let detail = format!("{block:?} conflicts with {existing:?}");
                    app.report_finding(("false_conflict", detail));
                }
            }
            // The state at its sequence, or its first attempt, can no longer be read.
            Err(WriteError::Read(ReadError::Expired { timestamp }))
                if world.may_be_expired(*timestamp) && block.may_have_state() =>
            {
                app.blocks.lock().abandon_block(index);
            }
            // The call for an earlier sequence has failed.
            Err(WriteError::SequenceGap { .. }) if block.sequence.is_some() => {}
            Err(WriteError::SequenceRequired { .. }) if block.sequence.is_none() => {
                world.count_event("app/sequence_required");
                app.blocks.lock().abandon_block(index);
            }
            Err(error) => self.handle_error(error).await,
        }
        result.map(drop)
    }

    async fn call_writer(&self, block: Block) -> Result<Verified<Certificate>, WriteError> {
        let (bytes, state_root) = (derive_block(block.state_root), block.state_root);
        if !block.is_two_call {
            return (self.writer.post_block(bytes, state_root, block.sequence)).await;
        }
        let blob_certificate = self.writer.post_blob(bytes).await?;
        (self.writer)
            .post_state(&blob_certificate, state_root, block.sequence)
            .await
    }

    fn check_certificate(&self, index: BlockIndex, block: Block, certificate: &Certificate) {
        let (app, world) = (self.app, &self.app.world);
        world.count_event(match block.sequence {
            Some(_) => "app/state_certified_with_sequence",
            None => "app/state_certified",
        });
        let is_certifiable =
            (world.ledger.lock()).is_certifiable(certificate.subject, certificate.timestamp);
        let header = certificate.subject.state_header();
        let Some(header) = header.filter(|_| is_certifiable) else {
            let detail = format!("the writer returned {certificate:?}");
            return world.report_violation("P1_too_few_votes", detail);
        };
        let codec = world.network.codec();
        let blob = codec.encode_blob(header.app_id, derive_block(block.state_root));
        let result = match blob.is_ok_and(|blob| blob.blob_id() == header.blob_id) {
            true => app.blocks.lock().acknowledge_block(index, header),
            false => Err(("block_dropped", format!("{block:?} got {header:?}"))),
        };
        if let Err(finding) = result {
            app.report_finding(finding);
        }
        app.check_chain();
    }

    async fn handle_error(&self, error: &WriteError) {
        let (app, world) = (self.app, &self.app.world);
        match error {
            WriteError::PendingUnrecoverable { header, .. } => {
                if !app.may_need_bytes(header).await {
                    return;
                }
                // The error names one block, and the app keeps those that it sent after it too.
                let find_successor =
                    |header: &StateHeader| world.proposals.lock().find_latest_successor(header);
                let mut headers = vec![**header];
                for successor in std::iter::successors(find_successor(header), find_successor) {
                    if app.may_need_bytes(&successor).await {
                        headers.push(successor);
                    }
                }
                join_all(headers.iter().map(|header| self.repeat_block(header))).await;
            }
            WriteError::Preempted => {
                world.count_event("app/preempted");
                if !world.proposals.lock().has_rival_writers(app.key.app_id()) {
                    let detail = "the app's only writer was preempted".to_owned();
                    world.report_violation("false_preemption", detail);
                }
            }
            WriteError::Equivocated { .. } => {
                world.report_violation("honest_app_accused", error.to_string());
            }
            WriteError::Revoked if app.was_revoked() => world.count_event("app/revoked"),
            WriteError::KeyReplaced if self.has_replaced_key() => {
                world.count_event("app/key_replaced");
            }
            error if error.is_retryable() => {}
            error => world.report_violation("P4_permanent_error", error.to_string()),
        }
    }

    async fn repeat_block(&self, header: &StateHeader) {
        let (app, state_root) = (self.app, header.state_root);
        app.world.count_event("app/block_posted_again");
        let index = app.blocks.lock().find_last_block(state_root);
        let _guard = index.map(|index| {
            app.blocks.lock().begin_call(index);
            CallGuard(app, index)
        });
        let post =
            (self.writer).post_block(derive_block(state_root), state_root, Some(header.sequence));
        let _ = post.await;
    }
}
