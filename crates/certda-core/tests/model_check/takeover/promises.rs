//! The steps in which a writer collects promises, with the product's `Promises`.

use super::state::{IndexSet, list_index_sets, list_indexes};
use super::*;
use crate::fixtures::create_round;
use certda_core::{AppId, Candidate, Promises, RoundPromise, Successor, ValidatorIndex, Verified};
use rustc_hash::FxBuildHasher;
use std::rc::Rc;

const SAMPLED_CLAIM_COUNT: usize = 8;

/// What a takeover knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct View {
    pub id: usize,
    /// The validators that can still promise.
    pub awaited: IndexSet,
}

/// All that `Chain` reads from promises, if no further one arrives.
#[derive(PartialEq, Eq, Hash)]
struct Decisions {
    head: Option<Path>,
    /// Each with the sets of absent validators that prove its blob lost.
    successors: Vec<(Successor, Vec<IndexSet>)>,
    /// For each key, without and with a lost header.
    replacement_ends: [[u64; 2]; 2],
    /// It matters only after a late promise.
    promise_count: Option<usize>,
}

/// The reports of the correct validators, the number of liars, and the messages that those can report.
type FirstPromises = (Vec<StateId>, usize, Vec<Message>);

pub struct PromiseTable {
    scenario: Scenario,
    promises: indexmap::IndexSet<Promises, FxBuildHasher>,
    /// The first promises with these decisions stand for all.
    representatives: FxHashMap<Decisions, usize>,
    claims: FxHashMap<Vec<Message>, Rc<[StateId]>>,
    first_views: FxHashMap<FirstPromises, Rc<[View]>>,
    later_views: FxHashMap<(View, usize, StateId), View>,
}

fn to_validator(index: usize) -> ValidatorIndex {
    ValidatorIndex(u16::try_from(index).expect("the committee is small"))
}

impl PromiseTable {
    pub fn new(scenario: Scenario) -> Self {
        Self {
            scenario,
            promises: indexmap::IndexSet::default(),
            representatives: FxHashMap::default(),
            claims: FxHashMap::default(),
            first_views: FxHashMap::default(),
            later_views: FxHashMap::default(),
        }
    }

    pub fn get_promises(&self, id: usize) -> &Promises {
        &self.promises[id]
    }

    fn compute_decisions(&self, promises: &Promises) -> Decisions {
        let (thresholds, head) = (self.scenario.get_thresholds(), promises.head_header());
        let (mut previous, mut successors) = (head.copied(), Vec::new());
        loop {
            let mut successor = promises.find_successor(previous.as_ref());
            let (Successor::Candidate(candidate) | Successor::Dropped(candidate)) = &mut successor
            else {
                break;
            };
            let Candidate { header, round, .. } = candidate;
            let is_lost = |absent: &IndexSet| {
                self.scenario.tracks_fragments()
                    && promises.is_lost(header, &list_indexes(*absent).map(to_validator).collect())
            };
            let absent_sets = list_index_sets(thresholds.validator_count(), |size| {
                size >= thresholds.loss_threshold()
            });
            let lost_sets = absent_sets.filter(is_lost).collect();
            (previous, *round) = (Some(*header), None);
            successors.push((successor, lost_sets));
        }
        Decisions {
            head: head.map(Path::from_header),
            successors,
            promise_count: (self.scenario.has_late_promises).then(|| promises.promise_count()),
            replacement_ends: [0, self.scenario.get_last_key_offset()]
                .map(create_round)
                .map(|round| {
                    [false, true]
                        .map(|is_lost| promises.compute_replacement_end(&round, 0, is_lost))
                }),
        }
    }

    fn insert_view(&mut self, promises: Promises, awaited: IndexSet) -> View {
        let decisions = self.compute_decisions(&promises);
        if awaited != 0 && !decisions.successors.is_empty() {
            let id = self.promises.insert_full(promises).0;
            return View { id, awaited };
        }
        let representative = self.representatives.entry(decisions);
        let id = *representative.or_insert_with(|| self.promises.insert_full(promises).0);
        View { id, awaited: 0 }
    }
}

impl Takeovers {
    /// The states that a liar can report: with any subset of `messages`.
    fn list_claims(&mut self, messages: &[Message]) -> Rc<[StateId]> {
        if let Some(claims) = self.promises.claims.get(messages) {
            return claims.clone();
        }
        let mut claims = vec![StateId::default()];
        for message in messages {
            for id in claims.clone() {
                claims.extend(self.table.apply_input(id, Input::Claim(*message)));
            }
            claims.sort_unstable();
            claims.dedup();
            if let Some(random) = &mut self.claim_sampler {
                random.shuffle(&mut claims);
                claims.truncate(SAMPLED_CLAIM_COUNT);
            }
        }
        (self.promises.claims.entry(messages.to_vec()))
            .or_insert(claims.into())
            .clone()
    }

    fn add_promise(&self, promises: &mut Promises, index: usize, report: StateId) {
        let mut promise = self.table.get_state(report).create_round_promise();
        // No decision reads it.
        promise.intents.round = None;
        promises.add_promise(to_validator(index), Verified::new_unchecked(promise));
    }

    /// The correct validators have the indexes from 0, and the liars those from `node_count`. All liars
    /// give the same report.
    pub(super) fn list_views(
        &mut self,
        reports: Vec<StateId>,
        liar_count: usize,
        messages: Vec<Message>,
    ) -> Rc<[View]> {
        let key = (reports, liar_count, messages);
        if let Some(views) = self.promises.first_views.get(&key) {
            return views.clone();
        }
        let (scenario, (reports, _, messages)) = (self.scenario, &key);
        let node_count = scenario.validator_count - scenario.byzantine_count;
        let mut promises = Promises::new(AppId::ZERO, self.thresholds, None);
        for (index, report) in reports.iter().enumerate() {
            self.add_promise(&mut promises, index, *report);
        }
        if scenario.mutation == Some(Mutation::DropThreshold) {
            let promise = Verified::new_unchecked(RoundPromise::default());
            promises.add_promise(to_validator(scenario.validator_count), promise);
        }
        let awaited =
            (reports.len()..node_count).chain(node_count + liar_count..scenario.validator_count);
        let awaited = awaited
            .map(|index| IndexSet::from(scenario.has_late_promises) << index)
            .sum();
        let mut views = Vec::new();
        for claim in self.list_claims(messages).iter() {
            let mut promises = promises.clone();
            for index in node_count..node_count + liar_count {
                self.add_promise(&mut promises, index, *claim);
            }
            views.push(self.promises.insert_view(promises, awaited));
        }
        views.sort_unstable();
        views.dedup();
        (self.promises.first_views.entry(key))
            .or_insert(views.into())
            .clone()
    }

    /// Starts the next writer with the promises of the nodes in `promisers` and of `liar_count` liars.
    pub(super) fn add_takeovers(
        &mut self,
        state: &State,
        promisers: IndexSet,
        liar_count: usize,
        steps: &mut Steps,
    ) {
        let writer_index = state.writers.len();
        let round =
            (self.scenario).get_round(u8::try_from(writer_index).expect("the writers are few"));
        let (mut next, mut reports) = (state.clone(), Vec::new());
        for index in list_indexes(promisers) {
            let id = &mut next.nodes[index].state;
            reports.push(*id);
            *id = (self.table.apply_input(*id, Input::Round(round))).expect("no round is higher");
        }
        let others = list_indexes(!promisers).take_while(|index| *index < state.nodes.len());
        for (position, index) in (0..).zip(list_indexes(promisers).chain(others)) {
            next.nodes[index].indexes[writer_index] = position;
        }
        let messages = match liar_count {
            0 => Vec::new(),
            _ => self.list_messages(state),
        };
        let writer = self.writers.start_writer(round);
        for view in self.list_views(reports, liar_count, messages).iter() {
            let (mut next, input) = (next.clone(), WriterInput::Promised(*view));
            (next.writers).push(self.writers.apply_input(writer, input, &self.promises));
            steps.push((Action::TakeOver { round, liar_count }, next));
        }
    }

    pub(super) fn list_takeovers(&mut self, state: &State, steps: &mut Steps) {
        if state.writers.len() == self.scenario.writer_count {
            return;
        }
        let quorum = self.thresholds.quorum();
        for liar_count in 0..=self.scenario.byzantine_count {
            for promisers in list_index_sets(state.nodes.len(), |size| size + liar_count >= quorum)
            {
                self.add_takeovers(state, promisers, liar_count, steps);
            }
        }
    }

    fn add_late_promise(&mut self, view: View, index: usize, report: StateId) -> WriterInput {
        let key = (view, index, report);
        if !self.promises.later_views.contains_key(&key) {
            let mut promises = self.promises.get_promises(view.id).clone();
            self.add_promise(&mut promises, index, report);
            let view = self
                .promises
                .insert_view(promises, view.awaited & !(1 << index));
            self.promises.later_views.insert(key, view);
        }
        WriterInput::Promised(self.promises.later_views[&key])
    }

    pub(super) fn list_late_promises(
        &mut self,
        state: &State,
        writer_index: usize,
        steps: &mut Steps,
    ) {
        let writer = self.writers.get_writer(state.writers[writer_index]);
        let (round, Some(view)) = (writer.round, writer.view) else {
            return;
        };
        for index in list_indexes(view.awaited) {
            let mut nodes = state.nodes.iter();
            let node_index =
                nodes.position(|node| usize::from(node.indexes[writer_index]) == index);
            let (mut next, is_liar) = (state.clone(), node_index.is_none());
            let reports = match node_index.map(|index| &mut next.nodes[index].state) {
                Some(id) => {
                    let promised = self.table.apply_input(*id, Input::Round(round));
                    *id = promised.unwrap_or(*id);
                    Rc::from_iter(promised)
                }
                None => self.list_claims(&self.list_messages(state)),
            };
            for report in reports.iter() {
                let (mut next, input) = (next.clone(), self.add_late_promise(view, index, *report));
                self.advance_writer(&mut next, writer_index, input);
                steps.push((Action::PromiseLate { round, is_liar }, next));
            }
        }
    }
}
