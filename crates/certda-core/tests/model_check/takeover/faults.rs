//! Wipes, restarts and expired blobs, with the validator's recovery and its omission of intents.

use super::state::{get_blob_bit, list_index_sets, list_indexes};
use super::*;
use crate::fixtures::list_peer_sets;
use certda_core::{Lock, LockKind};

impl Takeovers {
    fn merge_answer(&mut self, id: StateId, answer: StateId, kind: LockKind) -> StateId {
        let input = Input::Answer {
            answer,
            kind,
            concurrent_head: None,
        };
        (self.table.apply_input(id, input)).expect("no answer is refused")
    }

    /// A liar's catch-up answer has one message, or none.
    fn list_false_answers(&mut self, state: &State) -> Vec<StateId> {
        let mut answers = vec![StateId::default()];
        if self.scenario.byzantine_count > 0 {
            for message in self.list_messages(state) {
                answers.extend((self.table).apply_input(StateId::default(), Input::Claim(message)));
            }
        }
        answers
    }

    /// The blobs of all headers that have an intent or a signature.
    fn list_blobs(&self, state: &State) -> Vec<Path> {
        let mut paths =
            Vec::from_iter(
                self.list_messages(state)
                    .into_iter()
                    .filter_map(|own| match own {
                        Message::Intent(IntendedPath { path, .. })
                        | Message::Proposal(SignedPath { path, .. }) => Some(path),
                        _ => None,
                    }),
            );
        paths.sort_unstable_by_key(|path| get_blob_bit(*path));
        paths.dedup_by_key(|path| get_blob_bit(*path));
        paths
    }

    pub(super) fn list_prepared_paths(&self, id: StateId) -> Vec<Path> {
        let intents = self.table.get_state(id).intents.accepted.iter();
        (intents
            .filter(|intent| !intent.is_confirmed())
            .map(|intent| Path::from_header(&intent.header)))
        .collect()
    }

    /// Completion and repair restore the fragments of the blobs that `k` peers hold.
    fn list_wipes(&mut self, state: &State, index: usize, steps: &mut Steps) {
        let (scenario, mut empty) = (self.scenario, state.nodes[index]);
        (empty.state, empty.fragments, empty.kept_fragments) = (StateId::default(), 0, 0);
        if scenario.mutation != Some(Mutation::AnswerExpiry) {
            empty.answers.fill(0);
        }
        let mut wiped = state.replace_node(index, empty);
        wiped.wipe_count += 1;
        for path in self.list_blobs(state) {
            if scenario.tracks_fragments()
                && self.count_holders(&wiped.nodes, path) >= self.thresholds.data_fragment_count()
            {
                empty.fragments |= get_blob_bit(path);
            }
        }
        let peer_count = self.thresholds.full_pass_peer_count() - scenario.byzantine_count;
        let false_answers = self.list_false_answers(state);
        for peers in list_peer_sets(state.nodes.len(), index, peer_count) {
            for false_answer in &false_answers {
                let answers =
                    (peers.iter().map(|peer| state.nodes[*peer].state)).chain([*false_answer]);
                let mut id = answers.fold(empty.state, |id, answer| {
                    self.merge_answer(id, answer, LockKind::Loss)
                });
                if scenario.mutation == Some(Mutation::Recovery) {
                    for path in self.list_prepared_paths(id) {
                        id = (self.table.apply_input(id, Input::Omission(path.len() - 1)))
                            .unwrap_or(id);
                    }
                }
                steps.push((
                    Action::Wipe,
                    wiped.replace_node(index, Node { state: id, ..empty }),
                ));
            }
        }
    }

    /// The results of `omit_app_intents` on node `index`, for each intent and each set of peers that lack it.
    pub(super) fn list_omissions(
        &mut self,
        nodes: &[Node],
        index: usize,
        liar_count: usize,
    ) -> Vec<Node> {
        let (node, mut results) = (nodes[index], Vec::new());
        for path in self.list_prepared_paths(node.state) {
            let (sequence, table) = (path.len() - 1, &self.table);
            let get_intents = |id| &table.get_state(id).intents;
            let intent = get_intents(node.state)
                .get_at_sequence(sequence as u64)
                .expect("it was listed")
                .clone();
            if node.fragments & get_blob_bit(path) != 0 {
                continue;
            }
            let peer_count = match self.scenario.mutation {
                Some(Mutation::Omission) => 0,
                _ => {
                    (intent.compute_drop_threshold(self.thresholds)).expect("it is prepared")
                        - liar_count
                }
            };
            let mut peer_sets =
                Vec::from_iter(list_index_sets(nodes.len(), |size| size == peer_count));
            peer_sets.retain(|set| {
                list_indexes(*set)
                    .all(|peer| !get_intents(nodes[peer].state).contains_intent(&intent))
            });
            for peers in peer_sets {
                let merged = list_indexes(peers).fold(node.state, |id, peer| {
                    let report = (self
                        .table
                        .apply_input(nodes[peer].state, Input::WithoutLocks))
                    .expect("it is never refused");
                    self.merge_answer(id, report, LockKind::Restart)
                });
                let is_held = self
                    .table
                    .get_state(merged)
                    .intents
                    .accepted
                    .contains(&intent);
                let omitted = self
                    .table
                    .apply_input(merged, Input::Omission(sequence))
                    .filter(|_| is_held);
                results.push(Node {
                    state: omitted.unwrap_or(merged),
                    ..node
                });
            }
        }
        results
    }

    fn list_restarts(&mut self, state: &State, index: usize, steps: &mut Steps) {
        let node = state.nodes[index];
        let peers = state.nodes.iter().map(|peer| peer.state);
        for answer in peers.chain(self.list_false_answers(state)) {
            let id = self.merge_answer(node.state, answer, LockKind::Restart);
            if id != node.state {
                let mut next = state.replace_node(index, Node { state: id, ..node });
                next.restart_count += 1;
                steps.push((Action::Restart, next));
            }
        }
    }

    /// The bits of the blobs that a binding lock or an intent of `node` names.
    pub(super) fn list_unfinished_blobs(&self, node: &Node) -> u16 {
        let state = self.table.get_state(node.state);
        let locks = state.locks.iter().filter(|lock| lock.is_binding());
        let intents = (state.intents.accepted.iter())
            .filter(|intent| intent.get_first_cancelled_sequence().is_none());
        (locks
            .map(Lock::header)
            .chain(intents.map(|intent| &intent.header)))
        .filter(|_| self.scenario.mutation != Some(Mutation::KeptFragments))
        .fold(0, |bits, header| {
            bits | get_blob_bit(Path::from_header(header))
        })
    }

    /// One blob or all of them expire. A retention is longer than any message stays valid.
    fn list_expiries(&mut self, state: &State, steps: &mut Steps) {
        let blob_bits = self.list_blobs(state).into_iter().map(get_blob_bit);
        let leftover_limit = match self.scenario.has_leftover_fragments {
            true => self.thresholds.data_fragment_count(),
            false => 1,
        };
        let list_keepers = |bits| {
            let keepers = list_index_sets(state.nodes.len(), move |size| size < leftover_limit);
            keepers.map(move |keepers| (bits, keepers))
        };
        for (bits, keepers) in blob_bits.chain([u16::MAX]).flat_map(list_keepers) {
            let mut next = state.clone();
            for index in list_indexes(!keepers).take_while(|index| *index < state.nodes.len()) {
                let node = &mut next.nodes[index];
                node.kept_fragments |= node.fragments & bits & self.list_unfinished_blobs(node);
                node.fragments &= !bits;
            }
            if next == *state {
                continue;
            }
            next.nodes.iter_mut().for_each(|node| node.answers.fill(0));
            next.expiry_count += 1;
            if !self.scenario.has_surviving_writers {
                next.first_active_index =
                    u8::try_from(state.writers.len()).expect("the writers are few");
            }
            steps.push((Action::ExpireBlobs, next));
        }
    }

    pub(super) fn list_faults(&mut self, state: &State, steps: &mut Steps) {
        let scenario = self.scenario;
        for (index, _) in state.list_distinct_nodes() {
            if state.wipe_count < scenario.wipe_count {
                self.list_wipes(state, index, steps);
            }
            if state.restart_count < scenario.restart_count {
                self.list_restarts(state, index, steps);
            }
            if state.wipe_count > 0 {
                for node in self.list_omissions(&state.nodes, index, scenario.byzantine_count) {
                    steps.push((Action::OmitIntent, state.replace_node(index, node)));
                }
            }
        }
        if state.expiry_count < scenario.expiry_count {
            self.list_expiries(state, steps);
        }
    }
}
