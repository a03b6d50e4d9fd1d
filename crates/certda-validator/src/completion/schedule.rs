//! When each unresolved vote is examined, and which of them still delay a recovering peer.
//!
//! Every vote needs its blob certified, or ruled out. A header that borders on a certificate needs
//! a certificate of its own too. Holders take turns by rank, so that one of them does the work.

mod startup_polls;
mod summary;

pub(super) use summary::Summary;

use super::goals::{Goal, UnresolvedVote, list_goals};
use super::is_ahead;
use super::vote_windows::VoteWindows;
use crate::log::Log;
use crate::tuning::{
    BACKLOG_EXTENSION, CERTIFICATE_TIMEOUT, EARLY_RANK_COUNT, HOLDER_TIMEOUT, ITEMS_PER_APPS_LOCK,
    MAX_BLOB_RETRY_DELAY, MAX_RETRY_DELAY, MAX_UNDECIDED_POLL_LENGTH, MIN_COMPLETION_AGE,
    MIN_RETRY_DELAY, RANK_INTERVAL, UNREADABLE_VOTE_TTL,
};
use certda_core::{
    AppId, AppState, BlobId, Network, ProposalBody, Record, StateHeader, Timestamp, ValidatorIndex,
    hash_with_domain,
};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

#[derive(Clone, Debug)]
pub(super) struct Task {
    pub goal: Goal,
    pub body: ProposalBody,
    pub is_renewal: bool,
    pub is_own: bool,
    /// See [`Entry::initial_damage_count`].
    pub initial_damage_count: Option<u64>,
    /// When `body` was the goal's latest proposal.
    selected_at: Instant,
    started_at: Instant,
    voted_at: Timestamp,
    /// No correct validator could add a vote to the proposal after the task began.
    is_window_closed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    /// The goal is reached, or can no longer matter.
    Resolved,
    /// Fewer than `k` validators can hold the blob.
    ShortOfHolders,
    /// Like `ShortOfHolders`, but `k` validators may have voted, and this one's fragment is or may have been lost.
    FragmentLost,
    /// The blob's holders deliver, but no quorum has voted for it or its proof yet.
    ShortOfVotes,
    /// Validators that may hold the blob are silent, or do not deliver it.
    Inconclusive,
    /// No quorum was available, so the attempt showed nothing.
    Postponed,
    /// No voter accepts the proposal. The vote stays until it is deletable, in case the clocks are set back.
    Expired,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The app has time to submit the certificate.
    Recent,
    /// Overdue. A late rank takes its turn once the vote window has closed, so that one poll is final.
    Deferred {
        closed_at: Instant,
    },
    Waiting {
        due_at: Instant,
    },
    Running,
    Finished,
}

struct Entry {
    vote: UnresolvedVote,
    /// No vote or receipt for this goal has a later timestamp.
    voted_at: Timestamp,
    seen_at: Instant,
    /// When the latest vote or receipt was seen.
    last_voted_at: Instant,
    /// Earlier votes for this goal are resolved. `None` is before the start of the process.
    resolved_until: Option<Instant>,
    /// The initial `resolved_until` of this goal's first vote. For the blob of a renewal, the first
    /// vote is the earliest one that the header's completions have neither resolved nor given up.
    first_voted_after: Option<Instant>,
    /// The store's `damage_count` before this goal's first vote. `None` for a vote from before the start.
    initial_damage_count: Option<u64>,
    phase: Phase,
    rank: u32,
    /// The proposal of the next task, and when it was selected. Later proposals do not replace it.
    selected: Option<Box<(ProposalBody, Instant)>>,
    first_failed_at: Option<Instant>,
    /// When a poll may precede the first task. `None` once a task has begun, or needs no timeout.
    startup_poll_at: Option<Instant>,
    /// The first inconclusive task or startup poll since the holders last delivered.
    inconclusive_since: Option<Instant>,
    /// Holders that may not exist have had `HOLDER_TIMEOUT`.
    is_given_up: bool,
    /// An unresolved vote for this goal was given up, possibly before a later vote reopened it.
    is_undecided: bool,
    /// The vote was recent when it became overdue, and waits only for its turn or for a quorum.
    is_backlog: bool,
    /// The vote was open when an outage ended. No app can cause one, so it counts only as an undecided vote does.
    is_from_outage: bool,
    /// Too few of the voters' fragments are readable. They may be again, so the vote is kept, as given up.
    is_unreadable: bool,
}

impl Entry {
    /// The caller sets `is_window_closed` if the task may be final.
    fn create_task(&self, goal: Goal, body: ProposalBody, selected_at: Instant) -> Task {
        Task {
            goal,
            is_renewal: self.vote.is_renewal,
            is_own: self.vote.is_own,
            initial_damage_count: self.initial_damage_count,
            selected_at,
            started_at: Instant::now(),
            voted_at: self.voted_at.max(body.timestamp()),
            is_window_closed: false,
            body,
        }
    }

    fn reset_backoff(&mut self, max_due_at: Instant) {
        if self.first_failed_at.take().is_some()
            && let Phase::Waiting { due_at } = &mut self.phase
        {
            *due_at = max_due_at.min(*due_at);
        }
    }

    /// Returns the backoff.
    fn record_failure(&mut self, goal: &Goal, now: Instant) -> Duration {
        let max_delay = match goal {
            Goal::State(_) if !self.vote.is_ancestor => MAX_RETRY_DELAY,
            _ => MAX_BLOB_RETRY_DELAY,
        };
        (now - *self.first_failed_at.get_or_insert(now)).clamp(MIN_RETRY_DELAY, max_delay)
    }
}

pub(super) struct Schedule {
    network: Arc<Network>,
    own_index: ValidatorIndex,
    apps: BTreeMap<AppId, BTreeMap<Goal, Entry>>,
    started_at: Instant,
    scanned_at: Option<Instant>,
    /// A recovering peer waits for the earlier votes, in its second or third round.
    awaited_until: Option<Instant>,
    /// The store's `damage_count` before the last scan.
    damage_count: Option<u64>,
    vote_windows: VoteWindows,
    /// The app that the last poll served last, among the open goals and the given-up ones.
    last_polled_apps: [Option<AppId>; 2],
}

impl Schedule {
    pub fn new(network: Arc<Network>, own_index: ValidatorIndex) -> Self {
        Self {
            network,
            own_index,
            apps: BTreeMap::new(),
            started_at: Instant::now(),
            scanned_at: None,
            awaited_until: None,
            damage_count: None,
            vote_windows: VoteWindows::default(),
            last_polled_apps: [None; 2],
        }
    }

    /// Holds the lock of the apps only to copy a few apps' goals at a time.
    pub fn scan_apps(
        &mut self,
        log: &Log,
        repeated_votes: &Mutex<BTreeMap<BlobId, Timestamp>>,
        wall_time: Timestamp,
        damage_count: u64,
    ) {
        let (now, mut after) = (Instant::now(), None);
        let apps = log.lock_apps();
        let repeated_votes = std::mem::take(&mut *repeated_votes.lock());
        drop(apps);
        // The log has the app's timestamps only, so any vote may have been repeated before the start.
        let latest_before_start = (self.scanned_at.is_none())
            .then_some(wall_time + self.network.parameters().clock_allowance);
        let find_repetition = |goal: &Goal| match goal {
            Goal::State(_) | Goal::IntentBlob(_) => None,
            _ => latest_before_start.or(repeated_votes.get(&goal.blob_id()).copied()),
        };
        loop {
            let apps = log.lock_apps();
            let page = apps.list_apps(after).take(ITEMS_PER_APPS_LOCK);
            let page = Vec::from_iter(page.map(|(app_id, state)| (*app_id, list_goals(state))));
            drop(apps);
            let Some((last_app_id, _)) = page.last() else {
                break;
            };
            after = Some(*last_app_id);
            for (app_id, goals) in page {
                self.update_app(app_id, goals, now, find_repetition);
            }
        }
        (self.scanned_at, self.damage_count) = (Some(now), Some(damage_count));
    }

    /// `recent` must be taken after the scan, so that it has every scanned vote.
    pub fn update_vote_windows(&mut self, recent: VoteWindows) {
        let goals = (self.apps.values().flat_map(BTreeMap::keys)).filter(|goal| !goal.is_intent());
        (self.vote_windows).update_windows(goals.map(Goal::blob_id), recent);
    }

    fn update_app(
        &mut self,
        app_id: AppId,
        goals: Vec<(Goal, UnresolvedVote)>,
        now: Instant,
        find_repetition: impl Fn(&Goal) -> Option<Timestamp>,
    ) {
        let mut previous = self.apps.remove(&app_id).unwrap_or_default();
        let update_entry = |(goal, vote): (Goal, UnresolvedVote)| {
            let repeated_at = find_repetition(&goal);
            // A later vote for a closed goal starts again. One for an open goal must not postpone it.
            let is_current = |entry: &Entry| {
                (entry.vote.timestamp >= vote.timestamp && repeated_at.is_none())
                    || !(entry.is_given_up || entry.phase == Phase::Finished)
            };
            let earlier = previous.remove(&goal);
            let is_undecided = earlier.as_ref().is_some_and(|entry| entry.is_undecided);
            let is_unreadable = earlier.as_ref().is_some_and(|entry| entry.is_unreadable);
            let first_voted_after =
                (earlier.as_ref()).map_or(self.scanned_at, |entry| entry.first_voted_after);
            let initial_damage_count =
                (earlier.as_ref()).map_or(self.damage_count, |entry| entry.initial_damage_count);
            let mut entry = earlier.filter(is_current).unwrap_or(Entry {
                vote,
                voted_at: vote.timestamp,
                seen_at: now,
                last_voted_at: now,
                resolved_until: self.scanned_at,
                first_voted_after,
                initial_damage_count,
                phase: Phase::Recent,
                rank: 0,
                selected: None,
                first_failed_at: None,
                startup_poll_at: Some(now + CERTIFICATE_TIMEOUT),
                inconclusive_since: None,
                is_given_up: false,
                is_undecided,
                is_backlog: false,
                is_from_outage: false,
                is_unreadable,
            });
            if repeated_at.is_some() || vote.timestamp > entry.vote.timestamp {
                entry.last_voted_at = now;
            }
            // The locks that refused a pending header do not refuse a final one.
            if vote.is_ancestor && !entry.vote.is_ancestor {
                entry.reset_backoff(now + self.compute_turn_delay(&goal, entry.rank));
            }
            let voted_at =
                (entry.voted_at.max(vote.timestamp)).max(repeated_at.unwrap_or_default());
            (
                goal,
                Entry {
                    vote,
                    voted_at,
                    ..entry
                },
            )
        };
        let entries = BTreeMap::from_iter(goals.into_iter().map(update_entry));
        if !entries.is_empty() {
            self.apps.insert(app_id, entries);
        }
    }

    fn compute_closing_duration(&self) -> Duration {
        super::compute_closing_duration(self.network.parameters())
    }

    /// How long other validators can still vote at `timestamp`.
    fn compute_open_duration(&self, timestamp: Timestamp, wall_time: Timestamp) -> Duration {
        let parameters = self.network.parameters();
        let closed_at = timestamp + parameters.vote_window + parameters.clock_allowance;
        (closed_at.duration_since(wall_time)).min(self.compute_closing_duration())
    }

    /// A permutation of the validators. A state's depends on the app alone, so that one validator finishes a chain.
    fn draw_rank(&self, goal: &Goal) -> u32 {
        let seed = match goal {
            Goal::State(header) => header.app_id.0,
            goal => goal.blob_id().0,
        };
        let draw = |index: ValidatorIndex| hash_with_domain("certda/v1/completer", &(seed, index));
        let (own_draw, validators) = (
            draw(self.own_index),
            self.network.thresholds().validator_indexes(),
        );
        validators
            .map(|index| u32::from(draw(index) < own_draw))
            .sum()
    }

    /// The late ranks together take as long as the early ones.
    fn compute_stagger(&self, rank: u32) -> Duration {
        let validator_count = u32::try_from(self.network.validators().len()).unwrap_or(u32::MAX);
        let late_count = rank.saturating_sub(EARLY_RANK_COUNT);
        RANK_INTERVAL * (rank - late_count)
            + RANK_INTERVAL * EARLY_RANK_COUNT * late_count / validator_count
    }

    /// A header's own certificate comes first, since it covers the blob.
    fn compute_turn_delay(&self, goal: &Goal, rank: u32) -> Duration {
        let is_header_blob = matches!(goal, Goal::HeaderBlob(_));
        self.compute_stagger(rank) + CERTIFICATE_TIMEOUT * is_header_blob.into()
    }

    /// Restores the order of the ranks after an outage, during which each retried at its own interval.
    pub fn end_outage(&mut self) {
        let (mut apps, now) = (std::mem::take(&mut self.apps), Instant::now());
        for (goal, entry) in apps.values_mut().flatten() {
            entry.is_from_outage = true;
            if let Phase::Waiting { due_at } = &mut entry.phase {
                *due_at = (now + self.compute_turn_delay(goal, entry.rank)).max(*due_at);
            }
        }
        self.apps = apps;
    }

    /// Gives the votes that have become overdue their turn. `lag` extends the timeout.
    ///
    /// An intent is overdue only once its vote window has closed, so that a backlog causes no
    /// completions, unless a recovering peer waits for what this validator stored before `awaited_until`.
    /// Outside a backlog such a peer also ends the deferral of late ranks, since `HOLDER_TIMEOUT` begins
    /// with the first poll. That includes the votes of one more window, for which its third round waits.
    pub fn update_phases(
        &mut self,
        lag: Duration,
        awaited_until: Option<Instant>,
        wall_time: Timestamp,
        can_start: bool,
    ) {
        let (mut apps, now) = (std::mem::take(&mut self.apps), Instant::now());
        self.awaited_until = awaited_until.map(|until| until + self.compute_closing_duration());
        let undeferred_until = self.awaited_until.filter(|_| lag < BACKLOG_EXTENSION);
        for (goal, entry) in apps.values_mut().flatten() {
            let timeout = match goal.is_intent() && awaited_until <= entry.resolved_until {
                true => self.compute_closing_duration().max(CERTIFICATE_TIMEOUT),
                false => CERTIFICATE_TIMEOUT,
            };
            if entry.phase == Phase::Recent && now >= entry.seen_at + timeout + lag {
                entry.rank = self.draw_rank(goal);
                entry.is_backlog = wall_time < entry.vote.timestamp + self.compute_max_age();
                let is_late = entry.rank >= EARLY_RANK_COUNT;
                let open_duration = self.compute_open_duration(entry.vote.timestamp, wall_time);
                let closed_at = now + open_duration * is_late.into();
                entry.phase = Phase::Deferred { closed_at };
            }
            match entry.phase {
                Phase::Deferred { closed_at }
                    if closed_at <= now || entry.resolved_until < undeferred_until => {}
                // Otherwise all ranks would start together after an outage.
                Phase::Waiting { due_at } if due_at <= now && !can_start => {}
                _ => continue,
            }
            let due_at = now + self.compute_turn_delay(goal, entry.rank);
            entry.phase = Phase::Waiting { due_at };
        }
        self.apps = apps;
    }

    /// The tasks of one poll, at most `max_count`.
    pub fn take_due_tasks(
        &mut self,
        log: &Log,
        wall_time: Timestamp,
        max_count: usize,
    ) -> Vec<Task> {
        let undecided = self.select_due_goals(true, MAX_UNDECIDED_POLL_LENGTH.min(max_count / 2));
        let due = self.select_due_goals(false, max_count - undecided.len());
        let start_task = |(app_id, goal)| {
            self.start_task(app_id, goal, log.lock_apps().get_state(app_id), wall_time)
        };
        (due.into_iter().chain(undecided))
            .filter_map(start_task)
            .collect()
    }

    /// Selects among the blobs that are given up, or among all other goals. Apps are served in turn;
    /// within one, early ranks go first, so that a blob with `k` holders is found soon however many
    /// of the app's have fewer.
    fn select_due_goals(&mut self, is_given_up: bool, max_count: usize) -> Vec<(AppId, Goal)> {
        let (now, mut due) = (Instant::now(), Vec::new());
        let last_polled_app = &mut self.last_polled_apps[usize::from(is_given_up)];
        for (app_id, entries) in &self.apps {
            let get_order = |(goal, entry): (&Goal, &Entry)| match entry.phase {
                _ if (entry.is_given_up && goal.is_blob()) != is_given_up => None,
                Phase::Waiting { due_at } if due_at <= now => {
                    let is_late = entry.rank >= EARLY_RANK_COUNT || entry.first_failed_at.is_some();
                    Some((is_late, due_at, *goal))
                }
                _ => None,
            };
            let goals = BTreeSet::from_iter(entries.iter().filter_map(get_order));
            let is_served = Some(*app_id) <= *last_polled_app;
            let goals = goals.into_iter().take(max_count).enumerate();
            due.extend(goals.map(|(index, (.., goal))| (index, is_served, *app_id, goal)));
        }
        due.sort_unstable();
        due.truncate(max_count);
        *last_polled_app = due.last().map(|(_, _, app_id, _)| *app_id);
        Vec::from_iter(due.into_iter().map(|(_, _, app_id, goal)| (app_id, goal)))
    }

    /// The task for the header next to the one that this validator has just certified, if that is overdue too.
    pub fn take_next_state(
        &mut self,
        certified: &StateHeader,
        state: &AppState,
        wall_time: Timestamp,
    ) -> Option<Task> {
        let app_id = certified.app_id;
        self.update_app(app_id, list_goals(state), Instant::now(), |_| None);
        let entries = self.apps.get(&app_id)?;
        let goal = entries.iter().find_map(|(goal, entry)| {
            let Goal::State(header) = goal else {
                return None;
            };
            let vote = entries.get(&Goal::HeaderBlob(*header))?;
            let is_next =
                header.sequence.abs_diff(certified.sequence) == 1 && entry.phase != Phase::Running;
            (is_next && vote.seen_at.elapsed() >= CERTIFICATE_TIMEOUT).then_some(*goal)
        })?;
        self.start_task(app_id, goal, state, wall_time)
    }

    /// Returns `None`, and delays the goal, until voters would accept the age of its selected proposal.
    fn start_task(
        &mut self,
        app_id: AppId,
        goal: Goal,
        state: &AppState,
        wall_time: Timestamp,
    ) -> Option<Task> {
        let (latest, now) = (goal.find_body(state)?, Instant::now());
        let entry = self.apps.get_mut(&app_id)?.get_mut(&goal)?;
        let (body, selected_at) = entry.selected.take().map_or((latest, now), |boxed| *boxed);
        // The earlier failure may have come from a voter's slow clock.
        let allowance = self.network.parameters().clock_allowance;
        let min_age = MIN_COMPLETION_AGE + allowance * entry.first_failed_at.is_some().into();
        let due_at = (now + (body.timestamp() + min_age).duration_since(wall_time))
            .min(selected_at + allowance + min_age);
        if due_at > now {
            entry.selected = Some(Box::new((body, selected_at)));
            entry.phase = Phase::Waiting { due_at };
            return None;
        }
        (entry.phase, entry.startup_poll_at) = (Phase::Running, None);
        let task = entry.create_task(goal, body, selected_at);
        Some(Task {
            is_window_closed: self
                .compute_open_duration(task.voted_at, wall_time)
                .is_zero(),
            ..task
        })
    }

    /// Whether the vote of `task` was still unresolved at the last scan.
    pub fn contains_task(&self, task: &Task) -> bool {
        let entries = self.apps.get(&task.body.subject().app_id());
        entries.is_some_and(|entries| entries.contains_key(&task.goal))
    }

    /// The holders of the blob of `header` have returned, so its earlier failures predict nothing.
    fn resume_state(&mut self, header: StateHeader) -> Option<()> {
        let goal = Goal::State(header);
        let rank = self.apps.get(&header.app_id)?.get(&goal)?.rank;
        let due_at = Instant::now() + self.compute_turn_delay(&goal, rank);
        let entry = self.apps.get_mut(&header.app_id)?.get_mut(&goal)?;
        (entry.inconclusive_since, entry.is_given_up) = (None, false);
        entry.reset_backoff(due_at);
        Some(())
    }

    /// Returns the record that ends the vote, if the task has shown that it needs no completion.
    pub fn record_outcome(
        &mut self,
        task: &Task,
        outcome: Outcome,
        wall_time: Timestamp,
    ) -> Option<Record> {
        let (app_id, now) = (task.body.subject().app_id(), Instant::now());
        let (is_fragment_lost, is_short) = (
            outcome == Outcome::FragmentLost,
            outcome == Outcome::ShortOfHolders,
        );
        let entry = self.apps.get(&app_id)?.get(&task.goal)?;
        let stagger = self.compute_stagger(entry.rank);
        let turn_delay = self.compute_turn_delay(&task.goal, entry.rank);
        let open_duration = self.compute_open_duration(entry.voted_at, wall_time);
        let closed_until = task.started_at.checked_sub(self.compute_closing_duration());
        if let (Goal::HeaderBlob(header), Outcome::Resolved) = (task.goal, outcome)
            && (entry.inconclusive_since.is_some() || entry.is_undecided)
        {
            self.resume_state(header);
        }
        let entry = self.apps.get_mut(&app_id)?.get_mut(&task.goal)?;
        let is_window_closed = task.is_window_closed
            || (is_ahead(self.network.parameters(), entry.voted_at, wall_time)
                && closed_until >= Some(entry.last_voted_at));
        let is_latest =
            entry.vote.timestamp <= task.body.timestamp() && entry.voted_at <= task.voted_at;
        let is_state = matches!(task.goal, Goal::State(_));
        // A header's blob can be posted again. An ancestor lacks holders only after more than `f` losses.
        let can_rule_out = !is_state || entry.vote.is_renewal;
        entry.is_backlog &= matches!(outcome, Outcome::Postponed | Outcome::ShortOfVotes);
        let is_final = is_latest
            && (outcome == Outcome::Resolved
                || ((is_short || is_fragment_lost) && is_window_closed && can_rule_out));
        entry.is_undecided &= !is_final && outcome != Outcome::Resolved;
        if is_final && is_fragment_lost && now < entry.seen_at + UNREADABLE_VOTE_TTL {
            entry.is_unreadable = true;
            (entry.inconclusive_since, entry.is_given_up) = (None, true);
            entry.phase = Phase::Waiting {
                due_at: now + MAX_BLOB_RETRY_DELAY,
            };
            return None;
        }
        if is_final {
            (entry.phase, entry.is_unreadable) = (Phase::Finished, false);
            let is_stored = matches!(task.goal, Goal::Blob(_) | Goal::EarlierBlob(_))
                || (is_state && entry.vote.is_ancestor);
            return is_stored.then(|| Record::Settlement {
                subject: task.body.subject(),
                timestamp: task.body.timestamp(),
            });
        }
        let delay = match outcome {
            Outcome::Resolved => {
                entry.resolved_until = entry.resolved_until.max(Some(task.selected_at));
                (entry.inconclusive_since, entry.is_given_up) = (None, false);
                CERTIFICATE_TIMEOUT + stagger
            }
            Outcome::ShortOfHolders | Outcome::FragmentLost if can_rule_out => {
                entry.resolved_until = entry.resolved_until.max(closed_until);
                open_duration
            }
            Outcome::Postponed => turn_delay,
            Outcome::Expired => CERTIFICATE_TIMEOUT + turn_delay,
            Outcome::ShortOfVotes => {
                (entry.inconclusive_since, entry.is_given_up) = (None, false);
                // This outcome is never given up, so a later proposal must not replace the awaited one.
                if !is_state || entry.vote.is_ancestor {
                    entry.selected = Some(Box::new((task.body.clone(), task.selected_at)));
                }
                entry.record_failure(&task.goal, now) + stagger
            }
            Outcome::ShortOfHolders | Outcome::FragmentLost | Outcome::Inconclusive => {
                let backoff = entry.record_failure(&task.goal, now) + stagger;
                let elapsed = now - *entry.inconclusive_since.get_or_insert(now);
                entry.is_given_up = elapsed >= HOLDER_TIMEOUT;
                entry.is_undecided |= entry.is_given_up;
                let is_awaited = entry.resolved_until < self.awaited_until;
                match HOLDER_TIMEOUT.saturating_sub(elapsed) {
                    Duration::ZERO => backoff,
                    remaining if entry.rank < EARLY_RANK_COUNT => remaining.min(backoff),
                    // One missing answer must not cost a recovering peer the whole timeout.
                    remaining if open_duration.is_zero() && is_awaited => remaining.min(backoff),
                    remaining if open_duration.is_zero() => remaining,
                    // The first poll after the vote window can be final.
                    remaining => remaining.min(open_duration + stagger),
                }
            }
        };
        entry.phase = Phase::Waiting {
            due_at: now + delay,
        };
        if let Goal::State(header) = task.goal
            && entry.vote.is_renewal
        {
            let resolved_until = match outcome {
                Outcome::Resolved => Some(task.selected_at),
                Outcome::ShortOfHolders | Outcome::FragmentLost => closed_until,
                _ => entry.is_given_up.then_some(task.started_at),
            };
            let blob = (self.apps.get_mut(&app_id)?).get_mut(&Goal::HeaderBlob(header))?;
            blob.first_voted_after = blob.first_voted_after.max(resolved_until);
        }
        None
    }

    /// The blobs of the open votes that this validator is known to have cast, and their timestamps.
    pub fn list_promised_blobs(&self) -> Vec<(BlobId, Timestamp)> {
        let entries = self.apps.values().flatten();
        let open = entries.filter(|(_, entry)| {
            entry.vote.is_own && !entry.is_unreadable && entry.phase != Phase::Finished
        });
        open.map(|(goal, entry)| (goal.blob_id(), entry.vote.timestamp))
            .collect()
    }
}

#[cfg(test)]
mod tests;
