//! An honest app's writers take over from each other, beside liars, wipes, restarts and lost blobs.
//!
//! Validators decide with the product's `AppState`, and writers with its `Chain` and `Promises`. No
//! writer ever stops, so a crash is a schedule that delivers none of its messages. Any message may be
//! delayed, lost or repeated, and any signed header may reach any validator, as from a completer.
//!
//! Liars are not nodes: they accept and vote for everything, keep no fragment, and report any signed
//! messages. Progress must need none of that, so they also stand for paused validators.
//!
//! Reductions:
//! - The first quorum of promises is one step, since a promise only makes its validator refuse messages.
//! - A writer acts as soon as it may, since each of its messages can still be delayed.
//! - A wipe and its full pass are one step, which expires that validator's answers.

#[expect(dead_code, reason = "the model has no calls")]
#[path = "../../../../certda-client/src/writer/chain.rs"]
mod chain;
mod delegations;
mod faults;
mod late_promise;
mod limits;
mod mutations;
mod progress;
mod promises;
mod properties;
mod random_runs;
mod scenarios;
mod state;
mod steps;
mod upgrade;
mod writer;

/// What `chain` imports from its own crate.
mod announcement {
    #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
    pub struct Announcement {
        pub round: certda_core::WriterRound,
        pub header: certda_core::StateHeader,
        pub is_replacement: bool,
    }
}

use crate::messages::{IntendedPath, IntentStage, Message, Path, SignedPath};
use crate::search::System;
use crate::state_table::{Input, StateId, StateTable};
use certda_core::{Thresholds, Timestamp, UnresolvedVotes};
use progress::Continuation;
use promises::PromiseTable;
use properties::Property;
use rustc_hash::FxHashMap;
use state::{Node, State};
use upgrade::History;
use writer::{WriterId, WriterInput, WriterTable};

/// Lower rounds and timestamps are those of an earlier release.
pub const FIRST_ROUND: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Start {
    /// Every validator has the first writer's mark.
    Marked {
        replacement_end: u8,
    },
    NewApp,
    /// After any part of what an earlier release's writers have sent.
    Upgrade(&'static [upgrade::Stage]),
}

/// A change to the rules, which the model must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutation {
    /// A writer signs with one answer less than its intent's `fast_quorum`.
    FastQuorum,
    /// One promise less drops a prepared intent.
    DropThreshold,
    /// A takeover finishes a candidate with a prepared intent.
    Finish,
    /// A sequence is reported as free without a mark.
    Mark,
    /// A recovery restores no prepared intent.
    Recovery,
    /// A recovered intent is omitted without the peers' answers.
    Omission,
    /// A writer counts an answer from before its validator's wipe.
    AnswerExpiry,
    /// A header's certificate stands for the answers to its intent.
    Ancestor,
    /// No header is signed as a replacement.
    ReplacementRange,
    /// An upgraded network counts as a new one.
    UpgradeTime,
    /// The thief of a replaced key does not wait for the next key's mark.
    EarlyThief,
    /// The fragments of a locked header expire like any others.
    KeptFragments,
}

#[derive(Clone, Copy)]
struct Scenario {
    validator_count: usize,
    byzantine_count: usize,
    fast_quorum: usize,
    start: Start,
    /// Each writer posts until the chain has this many states.
    chain_length: usize,
    /// The different blocks for each sequence.
    content_count: u8,
    writer_count: usize,
    /// The writers from this one on have a writer key.
    first_delegated_index: Option<u8>,
    wipe_count: u8,
    restart_count: u8,
    /// How often the blobs of uncertified headers expire.
    expiry_count: u8,
    /// Whether the earlier writers outlast an expiry, with their blocks.
    has_surviving_writers: bool,
    /// Whether fewer than `k` validators can keep an expired blob.
    has_leftover_fragments: bool,
    /// Whether promises arrive after the first quorum.
    has_late_promises: bool,
    /// Whether `Prepare` is repeated with a later timestamp.
    has_retries: bool,
    /// Whether new posts are `post_state`, which sends no prepared intent.
    posts_states: bool,
    /// Otherwise no validator votes, and every signed header may have a certificate.
    tracks_locks: bool,
    mutation: Option<Mutation>,
    unchecked_properties: &'static [Property],
}

impl Scenario {
    fn get_thresholds(&self) -> Thresholds {
        Thresholds::new(self.validator_count).expect("a valid committee size")
    }

    fn get_upgrade_time(&self) -> Timestamp {
        let is_upgrade = matches!(self.start, Start::Upgrade(_));
        match is_upgrade && self.mutation != Some(Mutation::UpgradeTime) {
            true => Timestamp(FIRST_ROUND.into()),
            false => Timestamp(0),
        }
    }

    /// Whether a signed header can outlast its blob, or lack an intent.
    fn has_replacements(&self) -> bool {
        self.expiry_count > 0
            || matches!(self.start, Start::Upgrade(stages) if upgrade::has_header_without_intent(stages))
    }

    /// A lost disk beside `f` liars is beyond P1's assumption, so the app must supply every block.
    fn tracks_fragments(&self) -> bool {
        self.wipe_count == 0 || self.byzantine_count < self.get_thresholds().max_faulty()
    }
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only traces print the fields")]
enum Action {
    Start,
    TakeOver { round: u8, liar_count: usize },
    PromiseLate { round: u8, is_liar: bool },
    Deliver(Message),
    Advance { round: u8, input: WriterInput },
    Wipe,
    Restart,
    OmitIntent,
    ExpireBlobs,
}

type Steps = Vec<(Action, State)>;

struct Takeovers {
    scenario: Scenario,
    thresholds: Thresholds,
    table: StateTable,
    writers: WriterTable,
    promises: PromiseTable,
    histories: Vec<History>,
    /// In a random run, it selects a few of a liar's possible promises.
    claim_sampler: Option<fastrand::Rng>,
    continuations: FxHashMap<Vec<Node>, Continuation>,
}

impl Takeovers {
    fn new(scenario: Scenario) -> Self {
        Self {
            scenario,
            thresholds: scenario.get_thresholds(),
            table: StateTable::new(scenario.get_upgrade_time(), |state| {
                (state.unresolved, state.equivocation) = (UnresolvedVotes::EMPTY, None);
            }),
            writers: WriterTable::new(scenario),
            promises: PromiseTable::new(scenario),
            histories: vec![History::default()],
            claim_sampler: None,
            continuations: FxHashMap::default(),
        }
    }

    /// The correct validators that make a quorum with the liars.
    fn get_node_quorum(&self) -> usize {
        self.thresholds.quorum() - self.scenario.byzantine_count
    }

    /// All that the app has signed, and all certificates, in ascending order.
    fn list_messages(&self, state: &State) -> Vec<Message> {
        let mut messages = self.histories[usize::from(state.history_index)]
            .messages
            .clone();
        for id in &state.writers {
            let requests = self.writers.get_writer(*id).requests.iter();
            messages.extend(requests.map(|request| request.message));
        }
        messages.extend(state.list_certified().map(Message::Certificate));
        messages.extend(self.list_stolen_messages(state));
        messages.sort_unstable();
        messages.dedup();
        messages
    }
}

impl System for Takeovers {
    type State = State;
    type Action = Action;

    fn list_steps(&mut self, state: &State) -> Steps {
        let mut steps = Vec::new();
        if state.nodes.is_empty() {
            self.list_starts(&mut steps);
        } else if !self.list_posts(state, &mut steps) {
            self.list_takeovers(state, &mut steps);
            self.list_writer_steps(state, &mut steps);
            self.list_deliveries(state, &mut steps);
            self.list_faults(state, &mut steps);
        }
        for (_, next) in &mut steps {
            self.normalize_state(next);
        }
        steps
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        self.find_violated_property(state)
            .map(Property::get_description)
    }

    fn format_state(&self, state: &State) -> String {
        let format_node = |node: &Node| {
            format!(
                "{}{}",
                self.table.format_state(node.state),
                node.format_fragments()
            )
        };
        let nodes = Vec::from_iter(state.nodes.iter().map(format_node)).join(" ");
        let signed = Vec::from_iter(self.list_proposals(state).map(|signed| signed.path));
        format!("{nodes} signed {signed:?} certified {:?}", state.certified)
    }
}
