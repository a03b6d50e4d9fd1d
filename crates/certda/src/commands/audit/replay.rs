//! `certda audit replay`.

use super::app_queue::AppQueue;
use super::app_selection::{AppSelector, SelectedApp, wait_for_state_count};
use super::coverage::{
    AppCoverage, UnverifiedState, check_no_unverified_states, check_range_exists,
};
use super::expiry::{MissedBlocks, Start, check_no_missed_blocks, count_missed_blocks};
use super::export::{Export, get_sequence};
use super::manifest::{AppExport, AppFileNames, AppRequest, SequenceRange};
use super::replay_arguments::ReplayArguments;
use super::signals::listen_for_signals;
use super::{create_auditor, create_progress_bar};
use crate::exit::ExitReason;
use crate::options::GlobalOptions;
use crate::output::{print_result, write_standard_output};
use anyhow::Result;
use bytesize::ByteSize;
use certda_client::{
    Auditor, ExpiredPrefix, PendingState, ReadError, Reader, ReplayError, ReplayItem,
    ReplayOptions, create_directory, write_file_atomically,
};
use certda_core::{AppId, Artifact, SharedNetwork, Timestamp};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered, SelectAll};
use futures::{FutureExt, StreamExt};
use indicatif::ProgressBar;
use serde::Serialize;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tokio::time::{MissedTickBehavior, interval, sleep};

/// Hides the round trips at the start of each app. With `--follow` all apps run at once.
const MAX_CONCURRENT_APPS: usize = 16;
/// Each search asks every validator.
const MAX_CONCURRENT_GAP_SEARCHES: usize = 64;
const GAP_SEARCH_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the work that a crash loses.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// The summary lists this many findings; each one is also logged.
const MAX_LISTED_FINDINGS: usize = 1000;

#[derive(Default, Serialize)]
struct ReplaySummary {
    app_count: usize,
    block_count: u64,
    bytes: u64,
    invalid_encoding_count: usize,
    equivocation_count: usize,
    expired_count: u64,
    /// Includes those of the export's earlier runs.
    #[serde(flatten)]
    missed_blocks: MissedBlocks,
    failed_app_count: usize,
    seconds: f64,
    megabytes_per_second: f64,
    findings: Vec<Value>,
    pending_states: Vec<PendingState>,
    unverified_states: Vec<UnverifiedState>,
}

/// What happens next in any of the running replays.
enum Event {
    Item(AppId, Box<Result<ReplayItem, ReplayError>>),
    GapSearchFinished(AppId, Box<(GapSearch, Result<ExpiredPrefix, ReplayError>)>),
    SliceFinished(AppId),
    StatesCounted(AppId, u64),
    AppsListed(Vec<SelectedApp>),
}

/// The search for the end of an app's initial gap.
#[derive(Clone, Copy)]
struct GapSearch {
    max_end_sequence: u64,
    time: Timestamp,
    /// The range to replay afterwards.
    options: ReplayOptions,
}

struct Replay {
    arguments: ReplayArguments,
    is_json: bool,
    network: SharedNetwork,
    reader: Reader,
    auditor: Auditor,
    export: Option<Export>,
    events: SelectAll<BoxStream<'static, Event>>,
    /// Apart from `events`, so that they do not prolong the replay.
    state_counts: FuturesUnordered<BoxFuture<'static, Event>>,
    queue: AppQueue,
    running_slice_count: usize,
    running_search_count: usize,
    gap_search_permits: Arc<Semaphore>,
    apps: BTreeMap<AppId, AppCoverage>,
    progress_bar: ProgressBar,
    started_at: Instant,
    summary: ReplaySummary,
    first_error: Option<anyhow::Error>,
}

pub async fn run_replay(options: &GlobalOptions, arguments: ReplayArguments) -> Result<()> {
    if let Some((from, to)) = arguments
        .get_from_sequence()
        .zip(arguments.to)
        .filter(|(from, to)| from > to)
    {
        return Err(ExitReason::Usage.to_error(format!("--from {from} is above --to {to}")));
    }
    let reader = Reader::new(options.create_client()?);
    let network = reader.client().network.clone();
    let output_directory = arguments.output_dir.as_deref();
    let export = output_directory.map(|directory| {
        Export::open(
            directory,
            reader.client().network.clone(),
            arguments.part_limits,
        )
    });
    let mut replay = Replay {
        is_json: options.json,
        network,
        reader: reader.clone(),
        auditor: create_auditor(reader.clone()),
        export: export.transpose()?,
        events: SelectAll::new(),
        state_counts: FuturesUnordered::new(),
        queue: AppQueue::default(),
        running_slice_count: 0,
        running_search_count: 0,
        gap_search_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_GAP_SEARCHES)),
        apps: BTreeMap::new(),
        progress_bar: create_progress_bar(0)?,
        started_at: Instant::now(),
        summary: ReplaySummary::default(),
        first_error: None,
        arguments,
    };
    let mut signals = listen_for_signals()?;
    if let Some(export) = &mut replay.export {
        let arguments = &replay.arguments;
        (export.begin_run(&arguments.app_ids, arguments.from, arguments.to)).await?;
    }
    let mut selector = AppSelector::new(reader, &replay.arguments);
    let apps = tokio::select! {
        apps = selector.select_apps(&replay.arguments) => apps,
        _ = signals.next() => Err(ExitReason::Unavailable.to_error("interrupted before a quorum answered")),
    };
    match apps {
        Ok((apps, start_time)) => {
            replay.add_apps(apps, Some(start_time));
            replay.commit_export_starts().await?;
            if replay.arguments.all && replay.arguments.follow {
                let apps = selector.watch_apps(replay.apps.keys().copied().collect(), start_time);
                replay.events.push(apps.map(Event::AppsListed).boxed());
            }
            replay.handle_events(signals).await?;
        }
        Err(error) => {
            replay.summary.failed_app_count = replay.arguments.app_ids.len();
            replay.first_error = Some(match replay.export {
                Some(_) => error.context("this run exported nothing and recorded no start"),
                None => error,
            });
        }
    }
    replay.record_unverified_states();
    if let Some(export) = &mut replay.export {
        for &app_id in replay.apps.keys() {
            export.set_unknown_end(app_id, false);
        }
        export.close().await?;
    }
    replay.finish()
}

/// Unavailable data or a broken link. One app's lasting finding must not hide those.
fn is_network_fault(error: &anyhow::Error) -> bool {
    matches!(
        ExitReason::from_error(error),
        ExitReason::Unavailable | ExitReason::Invalid
    )
}

fn describe_expired_range(app_id: AppId, first_sequence: u64, last_sequence: u64) -> Value {
    json!({
        "kind": "expired",
        "app_id": app_id,
        "first_sequence": first_sequence,
        "last_sequence": last_sequence,
    })
}

impl Replay {
    /// Only the first listing has a `start_time`. An app that appears later had no state then.
    fn add_apps(&mut self, apps: Vec<SelectedApp>, start_time: Option<Timestamp>) {
        for mut app in apps {
            let app_id = app.app_id;
            if !self.apps.contains_key(&app_id) {
                let recorded_start = (self.export.as_ref())
                    .and_then(|export| export.find_recorded_start(app_id, app.since));
                app.first_sequence = app.first_sequence.max(recorded_start);
                let request = AppRequest {
                    initial_state_count: start_time.map_or(0, |_| app.state_count),
                    initial_time_ms: start_time.map_or(0, |time| time.0),
                    initial_gap_end_sequence: 0,
                    undated_end_sequence: 0,
                    first_sequence: (app.first_sequence)
                        .or(self.arguments.get_from_sequence())
                        .unwrap_or(0),
                    since_ms: None,
                    end_sequence: 0,
                };
                let mut request = (self.export.as_ref())
                    .map_or(request, |export| export.resume_request(app_id, request));
                if app.first_sequence >= Some(request.first_sequence) {
                    let since_ms = app.since.map(|since| since.0);
                    request.since_ms = request.since_ms.into_iter().chain(since_ms).min();
                }
                self.add_app(app, request, start_time);
            }
        }
        if let Some(export) = self.export.as_mut().filter(|_| self.arguments.all) {
            export.mark_all_apps_requested(|app_id| self.apps.contains_key(app_id));
        }
        self.record_unknown_ends();
    }

    /// Makes the requests durable, and then logs the start of each app that has no exported block,
    /// unless that start is sequence 0.
    async fn commit_export_starts(&mut self) -> Result<()> {
        let Some(export) = &mut self.export else {
            return Ok(());
        };
        export.write_checkpoint().await?;
        for (&app_id, app) in self
            .apps
            .iter()
            .filter(|(_, app)| app.is_before_first_block)
        {
            let (first_sequence, time_ms) =
                (app.request.first_sequence, app.request.initial_time_ms);
            self.progress_bar.suspend(|| {
                if first_sequence > 0 {
                    tracing::info!(%app_id, first_sequence, "the export starts at first_sequence");
                } else if self.arguments.from == Some(Start::Oldest) {
                    tracing::info!(%app_id, time_ms, "the export starts at the oldest block that was retained at time_ms");
                }
            });
        }
        Ok(())
    }

    fn add_app(
        &mut self,
        app: SelectedApp,
        mut request: AppRequest,
        start_time: Option<Timestamp>,
    ) {
        let SelectedApp {
            app_id,
            state_count,
            locked_end_sequence,
            first_sequence,
            is_unknown,
            ..
        } = app;
        if let Some(since_sequence) = first_sequence
            && let Some(exported) = (self.export.as_ref()).and_then(|export| export.get_app(app_id))
            && since_sequence < exported.first_sequence
        {
            self.first_error.get_or_insert(ExitReason::Usage.to_error(format!(
                "--since starts at sequence {since_sequence} of app {app_id}, and its export at {}; \
                 omit --since, or use another --output-dir",
                exported.first_sequence
            )));
        }
        let arguments = &self.arguments;
        let mut options = ReplayOptions {
            from: request.first_sequence,
            to: arguments.to,
            // Chains differ in length.
            stop_at_head: arguments.all,
            follow: arguments.follow,
            previous: None,
        };
        let limit = options.to.map_or(u64::MAX, |to| to.saturating_add(1));
        let end_sequence = Some(state_count.min(limit)).filter(|end| *end > options.from);
        request.end_sequence = end_sequence.unwrap_or(0);
        let mut is_before_first_block = true;
        if let Some(export) = &mut self.export {
            export.resume_app(app_id, &mut options);
            export.record_request(app_id, request);
            if let Some(app) = export.get_app(app_id) {
                is_before_first_block = app.is_empty();
                let missed_blocks =
                    count_missed_blocks(app, Some(&request), arguments.from, arguments.to);
                self.add_missed_blocks(missed_blocks);
            }
        }
        let coverage = AppCoverage {
            request,
            next_sequence: options.from,
            is_before_first_block,
            locked_end_sequence: match options.to {
                Some(_) if !options.follow && !options.stop_at_head => limit,
                _ => locked_end_sequence.min(limit),
            },
            is_unavailable: false,
            has_failed: false,
            has_permanent_error: false,
            has_equivocation: false,
            is_unknown: is_unknown && !self.arguments.all,
            state_count: state_count.max(locked_end_sequence.min(options.from)),
            counted_end_sequence: options.from,
        };
        if options.follow && coverage.next_sequence < coverage.locked_end_sequence {
            let reader = self.reader.clone();
            let count = async move {
                Event::StatesCounted(app_id, wait_for_state_count(&reader, app_id).await)
            };
            self.state_counts.push(count.boxed());
        }
        self.apps.insert(app_id, coverage);
        self.extend_progress(app_id, request.end_sequence);
        let max_gap_end_sequence = match is_before_first_block {
            true => request.initial_state_count,
            false => request.initial_state_count.min(request.first_sequence),
        };
        if self.network.has_expiry()
            && request.initial_gap_end_sequence < max_gap_end_sequence
            && (self.export.is_some() || self.arguments.from == Some(Start::Oldest))
        {
            // Only the states before an export's start remain, if an earlier release began it. That
            // release recorded no time, and validators may have deleted the evidence for an earlier one.
            let exported_app = (self.export.as_ref()).and_then(|export| export.get_app(app_id));
            let is_before_export = exported_app.is_some_and(|app| app.next_sequence > 0)
                && max_gap_end_sequence <= request.first_sequence;
            let time = start_time.filter(|_| is_before_export);
            let search = GapSearch {
                time: time.unwrap_or(Timestamp(request.initial_time_ms)),
                max_end_sequence: max_gap_end_sequence,
                options,
            };
            self.start_gap_search(app_id, request, search, Duration::ZERO);
        } else {
            self.queue_app(app_id, request, options);
        }
    }

    /// Finds the end of the initial gap before the validators delete the states after it. That is
    /// a task of its own, since neither other apps' blocks nor a slow output may delay it.
    fn start_gap_search(
        &mut self,
        app_id: AppId,
        request: AppRequest,
        search: GapSearch,
        delay: Duration,
    ) {
        let (auditor, permits) = (self.auditor.clone(), self.gap_search_permits.clone());
        let search = async move {
            sleep(delay).await;
            let _permit = permits.acquire().await;
            let sequences = request.initial_gap_end_sequence..search.max_end_sequence;
            let result = auditor
                .skip_expired_states(app_id, sequences, search.time)
                .await;
            Event::GapSearchFinished(app_id, Box::new((search, result)))
        };
        let (task, event) = search.remote_handle();
        tokio::spawn(task);
        self.events.push(event.into_stream().boxed());
        self.running_search_count += 1;
    }

    async fn handle_gap_search(
        &mut self,
        app_id: AppId,
        search: GapSearch,
        result: Result<ExpiredPrefix, ReplayError>,
    ) -> Result<()> {
        self.running_search_count -= 1;
        let Some(app) = self.apps.get_mut(&app_id) else {
            return Ok(());
        };
        if let Ok(ExpiredPrefix {
            end_sequence: sequence,
            ..
        })
        | Err(ReplayError::Read { sequence, .. }) = result
        {
            app.request.initial_gap_end_sequence = sequence;
        }
        let end_sequence = app.request.initial_gap_end_sequence;
        if let Ok(prefix) = &result
            && end_sequence < search.max_end_sequence
        {
            (app.request).close_initial_gap(end_sequence, prefix.undated_end_sequence);
        }
        let (request, was_unavailable) = (app.request, std::mem::take(&mut app.is_unavailable));
        (self.export.iter_mut()).for_each(|export| export.record_request(app_id, request));
        let is_from_oldest = self.arguments.from == Some(Start::Oldest);
        let is_end_required = is_from_oldest
            && app.is_before_first_block
            && self.arguments.to.is_none_or(|to| end_sequence <= to);
        if let Some(error) = result.err().filter(|_| is_end_required) {
            if !self.arguments.follow {
                self.handle_error(app_id, error);
                return Ok(());
            }
            app.is_unavailable = true;
            tracing::warn!(%app_id, "{error}; retrying");
            self.start_gap_search(app_id, request, search, GAP_SEARCH_RETRY_INTERVAL);
            if !was_unavailable {
                let item = ReplayItem::UnavailableSequence(Some(end_sequence));
                self.handle_item(app_id, &item).await?;
            }
            return Ok(());
        }
        // A later run may be unable to repeat the searches.
        if self.running_search_count == 0 {
            self.record_unknown_ends();
            if let Some(export) = &mut self.export {
                export.write_checkpoint().await?;
            }
        }
        if is_from_oldest && request.starts_after_initial_gap() {
            self.first_error
                .get_or_insert(ExitReason::Usage.to_error(format!(
                    "the export of app {app_id} starts at sequence {}, and earlier blocks are not \
                 known to have expired; omit --from oldest, or use another --output-dir",
                    request.first_sequence
                )));
        }
        let mut options = search.options;
        if is_end_required && options.from < end_sequence {
            self.skip_initial_gap(app_id, options.from, end_sequence)?;
            (options.from, options.previous) = (end_sequence, None);
        }
        self.queue_app(app_id, request, options);
        Ok(())
    }

    /// Fetches none of its blobs: beside a silent validator, each half-deleted one takes seconds.
    fn skip_initial_gap(&mut self, app_id: AppId, from: u64, end_sequence: u64) -> Result<()> {
        (self.apps.entry(app_id)).and_modify(|app| app.next_sequence = end_sequence);
        (self.export.iter_mut()).for_each(|export| export.skip_to_sequence(app_id, end_sequence));
        self.summary.expired_count += end_sequence - from;
        self.progress_bar.inc(end_sequence - from);
        if self.arguments.list || self.arguments.follow {
            self.print_line(&describe_expired_range(app_id, from, end_sequence - 1))?;
        }
        Ok(())
    }

    fn queue_app(&mut self, app_id: AppId, request: AppRequest, options: ReplayOptions) {
        let has_retention = self.network.has_expiry();
        let is_sliced = has_retention && self.arguments.all && !options.follow;
        let sliced_end_sequence = if is_sliced { request.end_sequence } else { 0 };
        self.queue.add_app(app_id, options, sliced_end_sequence);
        if self.arguments.follow || self.running_slice_count < MAX_CONCURRENT_APPS {
            self.start_next_slice();
        }
    }

    /// Lists the apps whose range is not verified, in the summary and in the export.
    fn record_unverified_states(&mut self) {
        let pending_apps =
            BTreeSet::from_iter(self.summary.pending_states.iter().map(|state| state.app_id));
        for (&app_id, app) in self
            .apps
            .iter()
            .filter(|(app_id, app)| !app.is_complete() || pending_apps.contains(app_id))
        {
            let sequence = app.next_sequence;
            self.summary
                .unverified_states
                .push(UnverifiedState { app_id, sequence });
            if let Some(export) = &mut self.export {
                let end_sequence = app.request.end_sequence.max(sequence.saturating_add(1));
                export.record_request(
                    app_id,
                    AppRequest {
                        end_sequence,
                        ..app.request
                    },
                );
            }
        }
    }

    fn add_missed_blocks(&mut self, blocks: MissedBlocks) {
        self.summary.missed_blocks = self.summary.missed_blocks + blocks;
    }

    /// With `--from oldest`, a block that had expired at the start belongs to the initial gap even
    /// if it is still readable, since validators delete such blocks in no order.
    fn find_initial_expiry(&self, app_id: AppId, item: &ReplayItem) -> Option<ReplayItem> {
        let ReplayItem::Block { certificate, .. } = item else {
            return None;
        };
        let (app, sequence) = (self.apps.get(&app_id)?, get_sequence(certificate));
        let (first_sequence, last_sequence) = (sequence, sequence);
        let range = SequenceRange {
            first_sequence,
            last_sequence,
        };
        let initial_time = Timestamp(app.request.initial_time_ms);
        (app.is_before_first_block
            && self.arguments.from == Some(Start::Oldest)
            && range.is_initial_gap(app.request.initial_state_count, self.arguments.to)
            && self.network.is_expired(certificate, initial_time))
        .then(|| ReplayItem::Expired {
            first_sequence,
            last_sequence,
            certificate: certificate.clone(),
        })
    }

    /// Returns whether `--from oldest` skips `item`.
    fn record_coverage(&mut self, app_id: AppId, item: &ReplayItem) -> bool {
        let Some(app) = self.apps.get_mut(&app_id) else {
            return false;
        };
        app.record_item(item);
        let &ReplayItem::Expired {
            first_sequence,
            last_sequence,
            ref certificate,
        } = item
        else {
            app.is_before_first_block &= item.get_last_state().is_none();
            return false;
        };
        let range = SequenceRange {
            first_sequence,
            last_sequence,
        };
        let expired_count = range.count_overlap(0, None);
        self.summary.expired_count += expired_count;
        self.progress_bar.inc(expired_count);
        let request = &mut app.request;
        if !self
            .network
            .is_expired(certificate, Timestamp(request.initial_time_ms))
        {
            // The manifest has no timestamps, so later runs tell this range from the initial gap by the count.
            request.close_initial_gap(first_sequence, get_sequence(certificate));
            (self.export.iter_mut()).for_each(|export| export.record_request(app_id, *request));
        }
        app.is_before_first_block &= self.arguments.from == Some(Start::Oldest)
            && range.is_initial_gap(app.request.initial_state_count, self.arguments.to);
        if app.is_before_first_block {
            return true;
        }
        let (request, to) = (app.request, self.arguments.to);
        let start = self.arguments.from.filter(|start| *start == Start::Oldest);
        self.add_missed_blocks(range.count_missed_blocks(Some(&request), start, to));
        let from = start.map_or(0, |_| request.get_accepted_end_sequence(to));
        if from <= last_sequence {
            let first_sequence = first_sequence.max(from);
            self.progress_bar.suspend(|| {
                tracing::warn!(%app_id, first_sequence, last_sequence, "missed expired blocks");
            });
        }
        false
    }

    fn start_next_slice(&mut self) {
        if let Some((app_id, options)) = self.queue.take_slice() {
            let items = self.auditor.replay_app(app_id, options);
            let events = items.map(move |item| Event::Item(app_id, Box::new(item)));
            let events = events.chain(stream::iter([Event::SliceFinished(app_id)]));
            self.events.push(events.boxed());
            self.running_slice_count += 1;
        }
    }

    /// Blocks its thread on proof files and output. The replays run on the runtime's other threads.
    async fn handle_events(&mut self, mut signals: BoxStream<'static, ()>) -> Result<()> {
        let mut checkpoints = interval(CHECKPOINT_INTERVAL);
        checkpoints.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let event = tokio::select! {
                event = self.events.next() => event,
                Some(event) = self.state_counts.next() => Some(event),
                _ = checkpoints.tick() => {
                    self.start_checkpoint().await?;
                    checkpoints.reset();
                    continue;
                }
                _ = signals.next() => break,
            };
            match event {
                Some(Event::Item(app_id, item)) => match *item {
                    Ok(item) => {
                        let item = self.find_initial_expiry(app_id, &item).unwrap_or(item);
                        self.handle_item(app_id, &item).await?;
                    }
                    Err(error) => self.handle_error(app_id, error),
                },
                Some(Event::StatesCounted(app_id, state_count)) => {
                    if let Some(app) = self.apps.get_mut(&app_id) {
                        app.locked_end_sequence = app.locked_end_sequence.min(state_count);
                    }
                }
                Some(Event::GapSearchFinished(app_id, outcome)) => {
                    let (search, result) = *outcome;
                    self.handle_gap_search(app_id, search, result).await?;
                }
                Some(Event::SliceFinished(app_id)) => {
                    self.running_slice_count -= 1;
                    if !self.queue.queue_next_slice(app_id)
                        && let Some(app) = self.apps.get_mut(&app_id)
                        && !app.has_failed
                    {
                        app.locked_end_sequence = 0;
                    }
                    self.start_next_slice();
                }
                Some(Event::AppsListed(apps)) => self.add_apps(apps, None),
                None => return Ok(()),
            }
        }
        let is_before_to = |app: &AppCoverage| Some(app.next_sequence) <= self.arguments.to;
        // A follower with unverified states reports those instead.
        let is_complete = self.apps.values().all(AppCoverage::is_complete)
            && self.summary.pending_states.is_empty();
        if !self.arguments.follow || (is_complete && self.apps.values().any(is_before_to)) {
            let error =
                ExitReason::Unavailable.to_error("interrupted before the end of the replay");
            self.first_error.get_or_insert(error);
        }
        Ok(())
    }

    async fn handle_item(&mut self, app_id: AppId, item: &ReplayItem) -> Result<()> {
        let names = AppFileNames(app_id);
        self.queue.record_item(app_id, item);
        let is_skipped = self.record_coverage(app_id, item);
        let line = match item {
            ReplayItem::Block { certificate, bytes } => {
                self.summary.block_count += 1;
                self.summary.bytes += bytes.len() as u64;
                self.progress_bar.inc(1);
                let header = certificate.subject.state_header();
                json!({
                    "kind": "block",
                    "app_id": app_id,
                    "sequence": get_sequence(certificate),
                    "blob_id": certificate.subject.blob_id(),
                    "state_root": header.map(|header| header.state_root),
                    "size": bytes.len(),
                })
            }
            ReplayItem::InvalidEncoding { certificate, proof } => {
                let sequence = get_sequence(certificate);
                let name = names.format_proof_name(sequence);
                self.summary.invalid_encoding_count += 1;
                self.progress_bar.inc(1);
                let artifact = Artifact::InvalidEncodingProof(proof.clone().into_inner());
                self.report_finding("invalid_encoding", app_id, sequence, &artifact, &name)?
            }
            ReplayItem::Equivocation(proof) => {
                // Every slice reports it.
                let app = self.apps.get_mut(&app_id);
                if app.is_some_and(|app| std::mem::replace(&mut app.has_equivocation, true)) {
                    return Ok(());
                }
                let name = names.format_equivocation_name();
                self.summary.equivocation_count += 1;
                let (sequence, artifact) = (
                    proof.first.header.sequence,
                    Artifact::EquivocationProof(***proof),
                );
                self.report_finding("equivocation", app_id, sequence, &artifact, &name)?
            }
            ReplayItem::Expired {
                first_sequence,
                last_sequence,
                ..
            } => describe_expired_range(app_id, *first_sequence, *last_sequence),
            ReplayItem::PendingSequence(None) => {
                (self.summary.pending_states).retain(|state| state.app_id != app_id);
                return Ok(());
            }
            &ReplayItem::PendingSequence(Some(sequence)) => {
                (self.summary.pending_states).push(PendingState { app_id, sequence });
                json!({"kind": "pending", "app_id": app_id, "sequence": sequence})
            }
            ReplayItem::UnavailableSequence(None) => return Ok(()),
            ReplayItem::UnavailableSequence(Some(sequence)) => {
                json!({"kind": "unavailable", "app_id": app_id, "sequence": sequence})
            }
            ReplayItem::EndSequence(end_sequence) => {
                self.extend_progress(app_id, *end_sequence);
                return Ok(());
            }
        };
        match &mut self.export {
            Some(export) if is_skipped => export.skip_item(app_id, item),
            Some(export) => export.add_item(app_id, item).await?,
            None => {}
        }
        if self.arguments.list || self.arguments.follow {
            self.print_line(&line)?;
        }
        Ok(())
    }

    fn report_finding(
        &mut self,
        kind: &str,
        app_id: AppId,
        sequence: u64,
        proof: &Artifact,
        name: &str,
    ) -> Result<Value> {
        let path = &self.arguments.get_proof_directory().join(name);
        create_directory(path.parent().unwrap_or(path))?;
        write_file_atomically(path, &proof.to_bytes(self.network.id()))?;
        let proof = path.display().to_string();
        self.progress_bar
            .suspend(|| tracing::warn!(%app_id, sequence, proof, "{kind}"));
        let finding = json!({"kind": kind, "app_id": app_id, "sequence": sequence, "proof": proof});
        if self.summary.findings.len() < MAX_LISTED_FINDINGS {
            self.summary.findings.push(finding.clone());
        }
        Ok(finding)
    }

    /// One app's failure does not end the replay of the others.
    fn handle_error(&mut self, app_id: AppId, error: ReplayError) {
        self.queue.remove_app(app_id);
        if let Some(app) = self.apps.get_mut(&app_id)
            && let ReplayError::Read {
                cause: ReadError::Expired { timestamp },
                ..
            } = error
            && self.arguments.from == Some(Start::Oldest)
            && self.arguments.to.is_none()
            && app.is_before_first_block
            && self
                .network
                .is_vote_expired(timestamp, Timestamp(app.request.initial_time_ms))
        {
            // The initial gap extends over the locked headers at the end of the chain.
            return;
        }
        self.summary.failed_app_count += 1;
        if let Some(app) = self.apps.get_mut(&app_id) {
            app.has_failed = !matches!(
                error,
                ReplayError::Read {
                    cause: ReadError::NotFound,
                    ..
                }
            );
            app.has_permanent_error = matches!(
                error,
                ReplayError::BrokenLink(_)
                    | ReplayError::Read {
                        cause: ReadError::Expired { .. },
                        ..
                    }
            );
        }
        let error = match error {
            ReplayError::Read {
                sequence,
                cause: ReadError::Pending,
            } => {
                return (self.summary.pending_states).push(PendingState { app_id, sequence });
            }
            ReplayError::Read { sequence, cause } => {
                anyhow::Error::new(cause).context(format!("sequence {sequence} of app {app_id}"))
            }
            error => ExitReason::Invalid.to_error(format!("app {app_id}: {error}")),
        };
        if self.arguments.has_several_apps() {
            self.progress_bar.suspend(|| tracing::warn!("{error:#}"));
        }
        if !self.first_error.as_ref().is_some_and(is_network_fault) && is_network_fault(&error) {
            self.first_error = None;
        }
        self.first_error.get_or_insert(error);
    }

    fn print_line(&self, line: &Value) -> Result<()> {
        let text = match line.as_object().filter(|_| !self.is_json) {
            Some(fields) => {
                let format_field = |(name, value): (_, &Value)| match value.as_str() {
                    Some(text) => format!("{name}={text}"),
                    None => format!("{name}={value}"),
                };
                fields
                    .iter()
                    .map(format_field)
                    .collect::<Vec<_>>()
                    .join(" ")
            }
            None => line.to_string(),
        };
        self.progress_bar
            .suspend(|| write_standard_output((text + "\n").as_bytes()))
    }

    fn extend_progress(&mut self, app_id: AppId, end_sequence: u64) {
        let Some(app) = self.apps.get_mut(&app_id) else {
            return;
        };
        let counted = &mut app.counted_end_sequence;
        self.progress_bar
            .inc_length(end_sequence.saturating_sub(*counted));
        *counted = end_sequence.max(*counted);
    }

    /// For a run that is killed, which cannot record its unverified states.
    fn record_unknown_ends(&mut self) {
        if let Some(export) = &mut self.export {
            let pending_apps =
                BTreeSet::from_iter(self.summary.pending_states.iter().map(|state| state.app_id));
            for (app_id, app) in &self.apps {
                let has_unknown_end = app.has_unknown_end() || pending_apps.contains(app_id);
                export.set_unknown_end(*app_id, has_unknown_end);
            }
        }
    }

    async fn start_checkpoint(&mut self) -> Result<()> {
        self.record_unknown_ends();
        let bytes = ByteSize(self.summary.bytes);
        self.progress_bar.set_message(format!("blocks, {bytes},"));
        match &mut self.export {
            Some(export) => export.start_checkpoint().await,
            None => Ok(()),
        }
    }

    fn finish(mut self) -> Result<()> {
        self.progress_bar.finish_and_clear();
        let summary = &mut self.summary;
        let seconds = self.started_at.elapsed().as_secs_f64();
        summary.app_count = self.apps.len().max(summary.failed_app_count);
        summary.seconds = (seconds * 1e3).round() / 1e3;
        summary.megabytes_per_second = (summary.bytes as f64 / seconds / 1e5).round() / 10.0;
        print_result(self.is_json, summary)?;
        let is_unavailable =
            |error: &mut _| ExitReason::from_error(error) == ExitReason::Unavailable;
        self.first_error
            .take_if(is_unavailable)
            .map_or(Ok(()), Err)?;
        let pending_apps =
            BTreeSet::from_iter(summary.pending_states.iter().map(|state| state.app_id));
        let is_retryable = |app_id| {
            (self.apps.get(&app_id))
                .is_some_and(|app| app.is_retryable(pending_apps.contains(&app_id)))
        };
        summary
            .pending_states
            .retain(|state| is_retryable(state.app_id));
        super::check_no_pending_states(&summary.pending_states)?;
        let mut retryable_states = summary.unverified_states.clone();
        retryable_states.retain(|state| is_retryable(state.app_id));
        check_no_unverified_states(&retryable_states)?;
        (self.first_error.take_if(|error| is_network_fault(error))).map_or(Ok(()), Err)?;
        let finding_count = match &self.export {
            Some(export) => (self.apps.keys().copied())
                .filter_map(|app_id| export.get_app(app_id))
                .map(AppExport::count_findings)
                .sum(),
            None => summary.invalid_encoding_count + summary.equivocation_count,
        };
        let proof_directory = self.arguments.get_proof_directory();
        super::check_no_findings(finding_count, &proof_directory.to_string_lossy())?;
        self.first_error.map_or(Ok(()), Err)?;
        check_no_unverified_states(&summary.unverified_states)?;
        // A follower and an export may start at the next sequence, which they verify later.
        let requires_first_state = !self.arguments.follow && self.export.is_none();
        let has_exported_states = self.export.as_ref().is_some_and(|export| {
            (self
                .apps
                .keys()
                .filter_map(|app_id| export.get_app(*app_id)))
            .any(|app| !app.is_empty())
        });
        let from =
            (self.arguments.get_from_sequence()).filter(|from| *from > 0 && !has_exported_states);
        let min_state_count = from.map(|from| from.saturating_add(requires_first_state.into()));
        check_range_exists(&self.apps, min_state_count.unwrap_or(0))?;
        check_no_missed_blocks(summary.missed_blocks)
    }
}
