//! The task that examines this validator's overdue votes, and starts their completions.

use super::goals::Goal;
use super::schedule::{Outcome, Schedule, Task};
use crate::tuning::{
    BACKLOG_EXTENSION, BACKLOG_TASK_INTERVAL, CONCURRENT_COMPLETION_COUNT, ITEMS_PER_APPS_LOCK,
    MAX_COMPLETION_BATCH_LENGTH, MAX_POLL_LENGTH, MAX_UNDECIDED_POLL_LENGTH, MIN_RETRY_DELAY,
    SCAN_INTERVAL, SLOW_ATTEMPT_DURATION, STARTUP_POLL_INTERVAL,
};
use crate::validator::Validator;
use certda_core::{AppId, ProposalBody, Record, Refusal, Subject, Timestamp, ValidatorIndex};
use certda_net::sleep_unless_zero;
use certda_store::SpaceClass;
use futures::future::{join_all, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// What a poll showed: an outcome, or the holders with which to attempt the completion.
type Finding = (Task, Result<Vec<ValidatorIndex>, Outcome>);

/// The tasks that await their attempt. Apps are served in turn, one completion each.
#[derive(Default)]
struct AttemptQueue {
    tasks: BTreeMap<AppId, VecDeque<(Task, Vec<ValidatorIndex>)>>,
    /// The apps with tasks and no attempt in progress.
    order: VecDeque<AppId>,
    /// The apps with tasks whose batch has failed, as it does in deep debt.
    unbatched_app_ids: BTreeSet<AppId>,
}

impl AttemptQueue {
    fn push_task(&mut self, task: Task, holders: Vec<ValidatorIndex>) {
        let app_id = task.body.subject().app_id();
        let tasks = self.tasks.entry(app_id).or_insert_with(|| {
            self.order.push_back(app_id);
            VecDeque::new()
        });
        tasks.push_back((task, holders));
    }

    fn begin_attempt(&mut self) -> Option<(Task, Vec<ValidatorIndex>)> {
        self.tasks.get_mut(&self.order.pop_front()?)?.pop_front()
    }

    fn finish_attempt(&mut self, task: &Task) {
        let app_id = task.body.subject().app_id();
        match self.tasks.get(&app_id) {
            Some(tasks) if !tasks.is_empty() => self.order.push_back(app_id),
            _ => {
                self.tasks.remove(&app_id);
                self.unbatched_app_ids.remove(&app_id);
            }
        }
    }

    /// Lasts until the app of `task` has no tasks.
    fn disable_batches(&mut self, task: &Task) {
        let app_id = task.body.subject().app_id();
        (self.unbatched_app_ids).extend(self.tasks.contains_key(&app_id).then_some(app_id));
    }

    /// The app's next tasks for blobs. They stay queued, and are resolved locally if the batch succeeds.
    fn list_batch(&self, app_id: AppId) -> Vec<Task> {
        let queue = (self.tasks.get(&app_id)).filter(|_| !self.unbatched_app_ids.contains(&app_id));
        let tasks = queue.into_iter().flatten().map(|(task, _)| task);
        (tasks.filter(|task| matches!(task.goal, Goal::Blob(_))))
            .take(MAX_COMPLETION_BATCH_LENGTH)
            .cloned()
            .collect()
    }
}

impl Validator {
    pub(crate) async fn run_completion(self: Arc<Self>) {
        let mut schedule = Schedule::new(self.network.get_latest(), self.index);
        let mut queue = AttemptQueue::default();
        let (mut polls, mut attempts) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut fragment_checks = FuturesUnordered::new();
        let (mut startup_polls, mut startup_poll_at) = (FuturesUnordered::new(), Instant::now());
        let (mut next_scan_at, mut paused_until) = (Instant::now(), Instant::now());
        let mut backlog_task_at = Instant::now();
        let (mut was_in_outage, mut checked_decrease_count) = (false, 0);
        loop {
            tokio::select! {
                biased;
                () = sleep_until(next_scan_at) => {
                    next_scan_at = Instant::now() + SCAN_INTERVAL;
                    let damage_count = self.store.get_statistics().damage_count;
                    let extension = self.admission.write_lag.compute_grace_extension();
                    let max_count = self.select_task_count(extension, &mut backlog_task_at);
                    let max_count = max_count * usize::from(paused_until <= Instant::now());
                    let tasks = self.scan_votes(&mut schedule, extension, max_count, damage_count);
                    polls.extend((!tasks.is_empty()).then(|| self.examine_tasks(tasks)));
                    if startup_polls.is_empty() && startup_poll_at <= Instant::now() && self.can_vote() {
                        startup_poll_at = Instant::now() + STARTUP_POLL_INTERVAL;
                        let tasks = schedule.take_startup_tasks(&self.log);
                        startup_polls.extend((!tasks.is_empty()).then(|| self.examine_tasks(tasks)));
                    }
                    let decrease_count = self.get_expiry_cutoff().decrease_count;
                    if fragment_checks.is_empty() && decrease_count != checked_decrease_count {
                        // The last check left out votes that are unexpired again.
                        checked_decrease_count = decrease_count;
                        self.completion.summary.lock().checked_damage_count = None;
                    }
                    if fragment_checks.is_empty() && self.completion.may_lack_fragment(None, damage_count) {
                        fragment_checks.push(self.check_promised_fragments(schedule.list_promised_blobs(), damage_count));
                    }
                }
                Some(result) = fragment_checks.next() => {
                    let _: Result<(), Refusal> = result;
                }
                Some((findings, _)) = startup_polls.next() => {
                    for (task, finding) in findings {
                        schedule.record_startup_outcome(&task, finding.err());
                    }
                }
                Some((findings, has_quorum)) = polls.next() => {
                    let has_ended_outage = was_in_outage && has_quorum == Some(true);
                    was_in_outage = has_quorum.map_or(was_in_outage, |has_quorum| !has_quorum);
                    if has_ended_outage {
                        schedule.end_outage();
                    }
                    for (task, finding) in findings {
                        match finding {
                            Ok(_) if has_ended_outage => self.record_outcome(&mut schedule, &task, Outcome::Postponed),
                            Ok(holders) => queue.push_task(task, holders),
                            Err(outcome) => self.record_outcome(&mut schedule, &task, outcome),
                        }
                    }
                }
                Some((task, outcome, has_batch_failed)) = attempts.next() => {
                    queue.finish_attempt(&task);
                    if has_batch_failed {
                        queue.disable_batches(&task);
                    }
                    self.record_outcome(&mut schedule, &task, outcome);
                    match (outcome, task.goal) {
                        (Outcome::Postponed, _) => paused_until = Instant::now() + MIN_RETRY_DELAY,
                        (Outcome::Resolved, Goal::State(header)) => {
                            let apps = self.log.lock_apps();
                            let next = schedule.take_next_state(&header, apps.get_state(header.app_id), self.environment.now());
                            polls.extend(next.map(|task| self.examine_tasks(vec![task])));
                        }
                        _ => {}
                    }
                }
            }
            while attempts.len() < CONCURRENT_COMPLETION_COUNT
                && let Some((task, holders)) = queue.begin_attempt()
            {
                if schedule.contains_task(&task)
                    && paused_until <= Instant::now()
                    && self.can_complete()
                {
                    let mut batch = match self.is_resolution_awaited() {
                        true => queue.list_batch(task.body.subject().app_id()),
                        false => Vec::new(),
                    };
                    batch.retain(|queued| schedule.contains_task(queued));
                    attempts.push(self.run_attempt(task, holders, batch));
                } else {
                    queue.finish_attempt(&task);
                    self.record_outcome(&mut schedule, &task, Outcome::Postponed);
                }
            }
        }
    }

    /// Before its history is compared, most of this validator's overdue votes have certificates elsewhere.
    fn can_complete(&self) -> bool {
        self.can_vote()
            && self.is_history_compared()
            && self.store.can_append(SpaceClass::Completion)
    }

    /// Whether a recovering peer waits for one of this validator's open votes.
    fn is_resolution_awaited(&self) -> bool {
        let awaited_until = *self.completion.awaited_until.lock();
        awaited_until > self.completion.summary.lock().resolved_until
    }

    /// How many tasks may start now. In a backlog they would take the capacity that ends it, unless a
    /// recovering peer waits for them.
    fn select_task_count(&self, extension: Duration, backlog_task_at: &mut Instant) -> usize {
        let validator_count = u32::try_from(self.network.validators().len()).unwrap_or(u32::MAX);
        let (now, interval) = (Instant::now(), BACKLOG_TASK_INTERVAL * validator_count);
        if extension < BACKLOG_EXTENSION || self.is_resolution_awaited() {
            // Spreads the validators' first tasks of a backlog over the interval.
            *backlog_task_at = now + BACKLOG_TASK_INTERVAL * self.index.0.into();
            return MAX_POLL_LENGTH;
        }
        if now < *backlog_task_at {
            return 0;
        }
        *backlog_task_at = now + interval;
        1
    }

    /// Returns up to `max_count` tasks that are due.
    fn scan_votes(
        &self,
        schedule: &mut Schedule,
        extension: Duration,
        max_count: usize,
        damage_count: u64,
    ) -> Vec<Task> {
        let (can_start, now) = (max_count > 0 && self.can_complete(), self.environment.now());
        schedule.scan_apps(
            &self.log,
            &self.completion.repeated_votes,
            now,
            damage_count,
        );
        let recent_windows = std::mem::take(&mut *self.completion.vote_windows.lock());
        schedule.update_vote_windows(recent_windows);
        let awaited_until = *self.completion.awaited_until.lock();
        schedule.update_phases(extension, awaited_until, now, can_start);
        let cutoff = match self.may_cutoff_decrease() {
            true => Timestamp(0),
            false => self.get_expiry_cutoff().timestamp,
        };
        schedule.summarize_votes(&mut self.completion.summary.lock(), now, cutoff);
        match can_start {
            true => schedule.take_due_tasks(&self.log, now, max_count),
            false => Vec::new(),
        }
    }

    fn record_outcome(&self, schedule: &mut Schedule, task: &Task, outcome: Outcome) {
        let settlement = schedule.record_outcome(task, outcome, self.environment.now());
        self.append_settlements(Vec::from_iter(settlement));
    }

    /// Precedes the deletion of their fragments. After a longer retention such a vote would be
    /// unexpired again, and its fragment would count as lost.
    pub(crate) fn settle_deletable_votes(&self) {
        let Some(cutoff) = self.find_deletion_cutoff() else {
            return;
        };
        let mut after = None;
        loop {
            let (apps, mut records) = (self.log.lock_apps(), Vec::new());
            let mut last_app_id = None;
            for (app_id, state) in apps.list_apps(after).take(ITEMS_PER_APPS_LOCK) {
                let votes = (state.unresolved.blobs.values())
                    .chain(state.unresolved.earlier_blobs.values())
                    .filter(|vote| vote.timestamp < cutoff);
                records.extend(votes.map(|vote| Record::Settlement {
                    subject: ProposalBody::Blob(vote.clone()).subject(),
                    timestamp: vote.timestamp,
                }));
                last_app_id = Some(*app_id);
            }
            drop(apps);
            self.append_settlements(records);
            after = last_app_id;
            if after.is_none() {
                return;
            }
        }
    }

    /// A settlement that is lost costs one more examination after the next start.
    fn append_settlements(&self, mut records: Vec<Record>) {
        if records.is_empty() {
            return;
        }
        let mut apps = self.log.lock_apps();
        let repeated_votes = self.completion.repeated_votes.lock();
        records.retain(|record| {
            !matches!(record, Record::Settlement { subject: Subject::Blob { blob_id, .. }, .. }
                if repeated_votes.contains_key(blob_id))
        });
        drop(repeated_votes);
        let position = self.log.append(&mut apps, &records);
        drop(apps);
        drop(position.map(|position| self.log.sync(position)));
    }

    /// Finds the unresolved votes whose fragments are damaged. They delay `ready` and denials.
    async fn check_promised_fragments(
        &self,
        blobs: Vec<(certda_core::BlobId, Timestamp)>,
        damage_count: u64,
    ) -> Result<(), Refusal> {
        // After a failed commit, the fragments that it held count as lost.
        let _ = self.log.write(&[]).await;
        let blob_ids = blobs.iter().map(|(blob_id, _)| *blob_id).collect();
        let statuses = self.read_blob_statuses(blob_ids).await?;
        let lost = blobs
            .iter()
            .zip(statuses)
            .filter(|((_, timestamp), status)| {
                status.promised.is_none()
                    && !super::is_covered(&self.network, status, *timestamp)
                    && !self.is_expired(*timestamp)
            });
        let mut summary = self.completion.summary.lock();
        summary.lost_fragments = BTreeSet::from_iter(lost.map(|((blob_id, _), _)| *blob_id));
        summary.checked_damage_count = Some(damage_count);
        Ok(())
    }

    /// Also returns whether a quorum answered, if the tasks needed a poll.
    async fn examine_tasks(self: &Arc<Self>, tasks: Vec<Task>) -> (Vec<Finding>, Option<bool>) {
        let outcomes = try_join_all(tasks.iter().map(|task| self.resolve_locally(task))).await;
        let outcomes = outcomes.unwrap_or_else(|_| vec![Some(Outcome::Postponed); tasks.len()]);
        let (mut findings, mut polled) = (Vec::new(), Vec::new());
        for (task, outcome) in tasks.into_iter().zip(outcomes) {
            match outcome {
                Some(outcome) => findings.push((task, Err(outcome))),
                None => polled.push(task),
            }
        }
        if polled.is_empty() {
            return (findings, None);
        }
        let create_query =
            async |task: &Task| (task.goal.blob_id(), self.find_min_claim(task).await);
        let blobs = join_all(polled.iter().map(create_query)).await;
        let (claims, thresholds) = (self.poll_holders(&blobs).await, self.network.thresholds());
        let has_quorum = claims.answer_count >= thresholds.quorum();
        let damage_count = self.store.get_statistics().damage_count;
        let (mut disputed, mut lost) = (Vec::new(), Vec::new());
        for (task, holders) in polled.into_iter().zip(claims.holders) {
            // Its proof may stand for the blob, however few hold it.
            let is_invalid = matches!(task.goal, Goal::State(_))
                && (self.read_blob_status(task.goal.blob_id()).await)
                    .is_ok_and(|status| status.invalid_encoding.is_some());
            let trusted_count = self.completion.suspects.list_trusted(&holders).len();
            let finding = if !has_quorum {
                Err(Outcome::Postponed)
            } else if is_invalid || trusted_count >= thresholds.data_fragment_count() {
                Ok(holders)
            } else if self.is_short_of_holders(claims.answer_count, holders.len()) {
                // Other holders may have settled their votes while this validator's fragment was unreadable.
                let may_have_been_lost = !holders.contains(&self.index)
                    || task.initial_damage_count != Some(damage_count);
                if task.is_own && may_have_been_lost {
                    lost.push(self.check_lost_fragment(task, holders));
                    continue;
                }
                Err(Outcome::ShortOfHolders)
            } else if disputed.len() < MAX_UNDECIDED_POLL_LENGTH
                && self.is_short_of_holders(claims.answer_count, trusted_count)
                && self.completion.is_fragment_lost(task.goal.blob_id())
            {
                disputed.push(self.check_suspects(task, holders, claims.answer_count));
                continue;
            } else {
                Err(Outcome::Inconclusive)
            };
            findings.push((task, finding));
        }
        let (disputed, lost) = futures::join!(join_all(disputed), join_all(lost));
        findings.extend(disputed.into_iter().chain(lost));
        (findings, Some(has_quorum))
    }

    /// A fragment that counts as damaged may become readable again, on any number of validators.
    async fn check_lost_fragment(&self, task: Task, holders: Vec<ValidatorIndex>) -> Finding {
        let (app_id, blob_id) = (task.body.subject().app_id(), task.goal.blob_id());
        match self.may_have_enough_voters(app_id, blob_id, &holders).await {
            true => (task, Err(Outcome::FragmentLost)),
            false => (task, Err(Outcome::ShortOfHolders)),
        }
    }

    /// A vote without its fragment delays `ready` without limit, so suspects must prove their claims on its blob.
    async fn check_suspects(
        &self,
        task: Task,
        holders: Vec<ValidatorIndex>,
        answer_count: usize,
    ) -> Finding {
        let false_count = self.count_false_claims(task.goal.blob_id(), &holders).await;
        match self.is_short_of_holders(answer_count, holders.len() - false_count) {
            true => (task, Err(Outcome::FragmentLost)),
            false => (task, Err(Outcome::Inconclusive)),
        }
    }

    /// An unsigned vote is often alone on a blob that all validators hold. It stands for this validator's
    /// earlier votes too, so every promise counts that the stored certificate does not cover.
    async fn find_min_claim(&self, task: &Task) -> Option<Timestamp> {
        // Voters count only these claims (S20), and an intent hides no certificate.
        let app_id = task.body.subject().app_id();
        if task.goal.is_intent() && self.is_signer_ended(app_id, task.body.get_signature()) {
            return Some(task.body.timestamp());
        }
        if !task.body.is_unsigned() {
            return None;
        }
        let status = self.read_blob_status(task.goal.blob_id()).await.ok()?;
        Some(super::get_covered_timestamp(&status)? + Duration::from_millis(1))
    }

    /// `batch` follows an attempt that was slow. Also returns whether it failed.
    async fn run_attempt(
        self: &Arc<Self>,
        task: Task,
        holders: Vec<ValidatorIndex>,
        batch: Vec<Task>,
    ) -> (Task, Outcome, bool) {
        sleep_unless_zero(self.admission.load.compute_background_pause()).await;
        let started_at = Instant::now();
        let result = self.attempt_completion(&task, &holders).await;
        let outcome = result.unwrap_or_else(|refusal| {
            tracing::debug!(%refusal, "completion failed");
            Outcome::Inconclusive
        });
        let has_batch_failed = outcome == Outcome::Resolved
            && started_at.elapsed() >= SLOW_ATTEMPT_DURATION
            && !batch.is_empty()
            && self.complete_blobs(&batch).await != Ok(true);
        (task, outcome, has_batch_failed)
    }
}
