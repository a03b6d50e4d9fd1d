//! The steps of a run without faults: posts, uploads, and the delivery of requests.

use super::state::{IndexSet, LETTERS, get_blob_bit, list_index_sets, list_indexes};
use super::writer::{Request, Writer, get_answer_bit};
use super::*;
use crate::fixtures::create_round;
use certda_core::{Keepers, Lock, LockKind};

impl Takeovers {
    pub(super) fn list_starts(&mut self, steps: &mut Steps) {
        let node_count = self.scenario.validator_count - self.scenario.byzantine_count;
        let mut state = State {
            nodes: vec![Node::default(); node_count],
            ..State::default()
        };
        match self.scenario.start {
            Start::NewApp => steps.push((Action::Start, state)),
            Start::Upgrade(stages) => self.list_upgrades(state, stages, steps),
            Start::Marked { replacement_end } => {
                let mark = Message::Mark {
                    round: FIRST_ROUND,
                    head: Path::default(),
                    replacement_end,
                };
                for node in &mut state.nodes {
                    *node = self
                        .deliver_message(*node, mark)
                        .expect("the node is empty");
                }
                self.add_takeovers(&state, (1 << node_count) - 1, 0, steps);
                for (_, next) in steps {
                    self.advance_writer(next, 0, WriterInput::Accepted(mark));
                }
            }
        }
    }

    pub(super) fn advance_writer(
        &mut self,
        state: &mut State,
        writer_index: usize,
        input: WriterInput,
    ) {
        let id = &mut state.writers[writer_index];
        *id = self.writers.apply_input(*id, input, &self.promises);
    }

    fn create_writer_step(
        &mut self,
        mut state: State,
        writer_index: usize,
        input: WriterInput,
    ) -> (Action, State) {
        self.advance_writer(&mut state, writer_index, input);
        let round = self.writers.get_writer(state.writers[writer_index]).round;
        (Action::Advance { round, input }, state)
    }

    /// Returns whether a writer can post. No other step can affect that one, so it goes first.
    pub(super) fn list_posts(&mut self, state: &State, steps: &mut Steps) -> bool {
        let scenario = self.scenario;
        let Some((writer_index, head)) = state.list_active_writers().find_map(|(index, id)| {
            let head = self.writers.get_writer(id).find_post_predecessor()?;
            (head.len() < scenario.chain_length).then_some((index, head))
        }) else {
            return false;
        };
        // The contents are interchangeable until one is posted.
        let is_first = writer_index == 0 && state.history_index == 0;
        let letters = &LETTERS[..if is_first {
            1
        } else {
            scenario.content_count.into()
        }];
        let mut paths = vec![head];
        for _ in head.len()..scenario.chain_length {
            let list_successors =
                |path: Path| letters.iter().map(move |own| path.append_letter(*own));
            paths = paths.into_iter().flat_map(list_successors).collect();
        }
        for path in paths {
            let mut states = vec![state.clone()];
            for length in (head.len()..path.len()).filter(|_| scenario.posts_states) {
                let store_blob = |own| self.list_stored_states(own, path.truncate_to(length + 1));
                states = states.iter().flat_map(store_blob).collect();
            }
            for next in states {
                steps.push(self.create_writer_step(next, writer_index, WriterInput::Post(path)));
            }
        }
        true
    }

    /// A fragment of a certified blob is left to repair.
    pub(super) fn has_fragment(&self, node: &Node, path: Path) -> bool {
        node.fragments & get_blob_bit(path) != 0
            || self.table.get_state(node.state).next_sequence() >= path.len() as u64
    }

    pub(super) fn count_holders(&self, nodes: &[Node], path: Path) -> usize {
        nodes
            .iter()
            .filter(|node| self.has_fragment(node, path))
            .count()
    }

    /// With `is_kept`, an expired fragment counts too.
    pub(super) fn has_usable_fragment(&self, node: &Node, path: Path, is_kept: bool) -> bool {
        self.has_fragment(node, path) || (is_kept && node.kept_fragments & get_blob_bit(path) != 0)
    }

    /// Whether a writer that hears `nodes` waits for expired fragments. `liar_count` others report none.
    pub(super) fn is_blob_kept(
        &self,
        nodes: &[Node],
        liar_count: usize,
        path: Path,
        keepers: Keepers,
    ) -> bool {
        let missing = (nodes.iter()).filter(|node| !self.has_usable_fragment(node, path, true));
        keepers.is_blob_kept(missing.count() + liar_count, self.thresholds)
    }

    /// Whether `k` of `nodes` deliver a fragment to a writer, expired or not.
    pub(super) fn is_retrievable(&self, nodes: &[Node], path: Path) -> bool {
        let is_holder = |node: &&Node| self.has_usable_fragment(node, path, true);
        nodes.iter().filter(is_holder).count() >= self.thresholds.data_fragment_count()
    }

    /// The results of the fewest uploads that complete a quorum of holders.
    pub(super) fn list_stored_states(&self, state: &State, path: Path) -> Vec<State> {
        let missing_count = match self.scenario.tracks_fragments() {
            true => (self.get_node_quorum()).saturating_sub(self.count_holders(&state.nodes, path)),
            false => 0,
        };
        let store_blob = |receivers| {
            let mut next = state.clone();
            for index in list_indexes(receivers) {
                (!self.has_fragment(&next.nodes[index], path)).then_some(())?;
                next.nodes[index].fragments |= get_blob_bit(path);
            }
            Some(next)
        };
        (list_index_sets(state.nodes.len(), |size| size == missing_count).filter_map(store_blob))
            .collect()
    }

    /// As `store_candidate`. The app may supply any block, so the upload can always succeed. A retrieval
    /// may be slow, so an expired fragment can count as absent whenever the writer allows that.
    fn list_uploads(
        &mut self,
        state: &State,
        writer_index: usize,
        writer: &Writer,
        steps: &mut Steps,
    ) {
        for (&path, upload) in &writer.uploads {
            let is_lost = state.expiry_count > 0 && !self.is_retrievable(&state.nodes, path);
            for next in self.list_stored_states(state, path) {
                let input = WriterInput::CandidateStored(path, upload.needs_offer || is_lost);
                steps.push(self.create_writer_step(next, writer_index, input));
            }
            let liar_count = self.scenario.byzantine_count;
            let is_kept = self.is_blob_kept(&state.nodes, liar_count, path, upload.keepers);
            let lacking = state
                .nodes
                .iter()
                .filter(|node| !self.has_usable_fragment(node, path, is_kept));
            let absent: IndexSet = (lacking.map(|node| node.indexes[writer_index].into()))
                .chain(state.nodes.len()..self.scenario.validator_count)
                .map(|index| 1 << index)
                .sum();
            if self.scenario.tracks_fragments()
                && !upload.needs_offer
                && absent.count_ones() as usize >= self.thresholds.loss_threshold()
                && absent & !upload.absent != 0
            {
                let input = WriterInput::BlobAbsent(path, absent);
                steps.push(self.create_writer_step(state.clone(), writer_index, input));
            }
        }
    }

    pub(super) fn list_writer_steps(&mut self, state: &State, steps: &mut Steps) {
        let (scenario, quorum) = (self.scenario, self.thresholds.quorum());
        for (writer_index, id) in state.list_active_writers() {
            let writer = self.writers.get_writer(id).clone();
            self.list_late_promises(state, writer_index, steps);
            self.list_uploads(state, writer_index, &writer, steps);
            for request in writer
                .requests
                .iter()
                .filter(|own| own.required_count == Some(quorum))
            {
                let input = match request.message {
                    Message::Proposal(signed) if state.certified.starts_with(signed.path) => {
                        WriterInput::Accepted(request.message)
                    }
                    Message::Intent(intended)
                        if scenario.mutation == Some(Mutation::Ancestor)
                            && state.certified.starts_with(intended.path) =>
                    {
                        WriterInput::SkipAnswers(intended.path)
                    }
                    Message::Intent(intended)
                        if scenario.has_retries
                            && matches!(
                                intended.stage,
                                IntentStage::Prepared { timestamp: 0, .. }
                            ) =>
                    {
                        WriterInput::Retry(intended)
                    }
                    _ => continue,
                };
                steps.push(self.create_writer_step(state.clone(), writer_index, input));
            }
        }
    }

    /// `None` if the node refuses `message`.
    pub(super) fn deliver_message(&mut self, mut node: Node, message: Message) -> Option<Node> {
        node.state = self
            .table
            .apply_input(node.state, Input::Request(message))?;
        if let Message::Proposal(SignedPath { path, .. })
        | Message::Intent(IntendedPath {
            path,
            stage: IntentStage::Prepared { .. },
            ..
        }) = message
        {
            node.fragments |= get_blob_bit(path);
        }
        Some(node)
    }

    pub(super) fn count_votes(&self, state: &mut State, message: Message) {
        let Message::Proposal(SignedPath { path, .. }) = message else {
            return;
        };
        let is_vote =
            |lock: &Lock| lock.kind == LockKind::Own && Path::from_header(lock.header()) == path;
        let has_voted = |node: &&Node| self.table.get_state(node.state).locks.iter().any(is_vote);
        if state.nodes.iter().filter(has_voted).count() >= self.get_node_quorum() {
            state.add_certificate(path);
        }
    }

    pub(super) fn list_deliveries(&mut self, state: &State, steps: &mut Steps) {
        let certificates = state.list_certified().map(Message::Certificate);
        let unanswered = certificates.chain(self.list_completions(state));
        let mut deliveries = Vec::from_iter(unanswered.map(|message| (message, 0, 0)));
        for (writer_index, id) in state.list_active_writers() {
            for request in &self.writers.get_writer(id).requests {
                let is_skipped = match request.message {
                    Message::Mark { head, .. } => head.len() >= self.scenario.chain_length,
                    Message::Proposal(_) => !self.scenario.tracks_locks,
                    _ => false,
                };
                let bit = request
                    .required_count
                    .map_or(0, |_| get_answer_bit(request.message));
                deliveries.extend((!is_skipped).then_some((request.message, writer_index, bit)));
            }
        }
        for (index, node) in state.list_distinct_nodes() {
            for &(message, writer_index, bit) in &deliveries {
                let Some(mut next_node) = self.deliver_message(node, message) else {
                    continue;
                };
                next_node.answers[writer_index] |= bit;
                if next_node != node {
                    let mut next = state.replace_node(index, next_node);
                    self.count_votes(&mut next, message);
                    steps.push((Action::Deliver(message), next));
                }
            }
        }
    }

    /// Counts the liars, and the nodes for which `is_counted` holds besides those that have answered.
    fn has_answers(
        &self,
        state: &State,
        writer_index: usize,
        request: &Request,
        is_counted: impl Fn(&Node) -> bool,
    ) -> bool {
        let bit = get_answer_bit(request.message);
        let nodes = (state.nodes.iter())
            .filter(|node| node.answers[writer_index] & bit != 0 || is_counted(node));
        (request.required_count)
            .is_some_and(|count| nodes.count() + self.scenario.byzantine_count >= count)
    }

    /// An input that the writer need not delay. While it awaits promises, the order of its inputs matters.
    fn find_due_input(&self, state: &State, writer_index: usize) -> Option<WriterInput> {
        let writer = self.writers.get_writer(state.writers[writer_index]);
        let is_decided = writer.view.is_none_or(|view| view.awaited == 0);
        let is_accepted = |request: &&Request| match request.message {
            _ if request.required_count.is_none() => false,
            Message::Proposal(signed) => is_decided && state.certified.starts_with(signed.path),
            _ => self.has_answers(state, writer_index, request, |_| false),
        };
        if let Some(request) = writer.requests.iter().find(is_accepted) {
            return Some(WriterInput::Accepted(request.message));
        }
        let (path, upload) = writer.uploads.first_key_value()?;
        (is_decided && !upload.needs_offer && !self.scenario.tracks_fragments())
            .then_some(WriterInput::CandidateStored(*path, false))
    }

    /// Runs the writers, and erases what no later step reads.
    pub(super) fn normalize_state(&mut self, state: &mut State) {
        for writer_index in 0..state.writers.len() {
            let is_active = writer_index >= state.first_active_index.into();
            while is_active && let Some(input) = self.find_due_input(state, writer_index) {
                self.advance_writer(state, writer_index, input);
                if !self.scenario.tracks_locks {
                    for signed in Vec::from_iter(self.list_proposals(state)) {
                        state.add_certificate(signed.path);
                    }
                }
            }
            let writer = self.writers.get_writer(state.writers[writer_index]);
            let can_answer = |node: &Node| {
                let round = self.table.get_state(node.state).intents.round.as_ref();
                round.is_none_or(|round| *round <= create_round(writer.round))
            };
            let open_bits: u16 = (writer.requests.iter())
                .filter(|own| is_active && own.required_count.is_some())
                .filter(|own| self.has_answers(state, writer_index, own, can_answer))
                .map(|own| get_answer_bit(own.message))
                .sum();
            let reads_indexes = writer.view.is_some_and(|view| {
                view.awaited != 0
                    || (self.scenario.tracks_fragments() && !writer.uploads.is_empty())
            });
            for node in &mut state.nodes {
                node.answers[writer_index] &= open_bits;
                node.indexes[writer_index] *= u8::from(is_active && reads_indexes);
            }
        }
        for node in state.nodes.iter_mut().filter(|node| node.fragments != 0) {
            let app_state = self.table.get_state(node.state);
            node.fragments &= match self.scenario.tracks_fragments() {
                true => u16::MAX << (app_state.next_sequence() * LETTERS.len() as u64),
                // Only the omission of intents reads them.
                false => (self
                    .list_prepared_paths(node.state)
                    .into_iter()
                    .map(get_blob_bit))
                .sum(),
            };
        }
        for node in state
            .nodes
            .iter_mut()
            .filter(|node| node.kept_fragments != 0)
        {
            node.kept_fragments &= self.list_unfinished_blobs(node) & !node.fragments;
        }
        state.nodes.sort_unstable();
    }
}
