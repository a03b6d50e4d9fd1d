//! Whether a chain continues: a new writer runs alone against responsive validators, and posts a block.

use super::state::{IndexSet, LETTERS, get_blob_bit, list_index_sets, list_indexes};
use super::*;
use certda_core::Lock;

/// Above the rounds of a search. A call whose round is stuck fails, and the next one takes another.
const ROUNDS: std::ops::Range<u8> = 10..13;

/// The outcome of all runs from one state of the nodes.
#[derive(Clone, Copy)]
pub struct Continuation {
    /// No block continues the chain with all correct validators, whichever blocks the app supplies.
    pub is_blocked: bool,
    /// A writer without the earlier blocks fails with some set of validators that should suffice.
    pub must_wait: bool,
    /// The last header that all successful runs have in their chains.
    pub common_ancestor: Option<Path>,
}

#[derive(Clone, Copy)]
struct App {
    has_earlier_blocks: bool,
    letter: u8,
}

impl Continuation {
    fn add_result(&mut self, path: Path) {
        let known = self.common_ancestor.unwrap_or(path);
        let mut ancestors = (0..=known.len())
            .rev()
            .map(|length| known.truncate_to(length));
        self.common_ancestor = ancestors.find(|ancestor| path.starts_with(*ancestor));
    }
}

impl Takeovers {
    /// Returns how many accept.
    fn broadcast_message(&mut self, nodes: &mut [Node], message: Message) -> usize {
        let mut accept = |node: &mut Node| {
            self.deliver_message(*node, message)
                .map(|next| *node = next)
        };
        nodes.iter_mut().filter_map(&mut accept).count()
    }

    fn find_next_input(
        &mut self,
        nodes: &mut [Node],
        id: WriterId,
        app: App,
    ) -> Option<WriterInput> {
        let writer = self.writers.get_writer(id).clone();
        for request in &writer.requests {
            if let Some(count) = request.required_count
                && self.broadcast_message(nodes, request.message) >= count
            {
                if let Message::Proposal(signed) = request.message {
                    self.broadcast_message(nodes, Message::Certificate(signed.path));
                }
                return Some(WriterInput::Accepted(request.message));
            }
        }
        for (&path, upload) in &writer.uploads {
            let is_retrievable = self.is_retrievable(nodes, path);
            if app.has_earlier_blocks || (is_retrievable && !upload.needs_offer) {
                nodes
                    .iter_mut()
                    .for_each(|node| node.fragments |= get_blob_bit(path));
                return Some(WriterInput::CandidateStored(path, false));
            }
            let is_kept = self.is_blob_kept(nodes, 0, path, upload.keepers);
            // The writer renews no fragment of a blob that it cannot retrieve, so those expire in time.
            let lacking = (0..nodes.len()).filter(|index| {
                (self.scenario.has_leftover_fragments && !is_kept)
                    || !self.has_usable_fragment(&nodes[*index], path, is_kept)
            });
            let absent: IndexSet = lacking.map(|index| 1 << index).sum();
            if !upload.needs_offer && absent != upload.absent {
                return Some(WriterInput::BlobAbsent(path, absent));
            }
        }
        let head = writer.find_post_predecessor()?;
        Some(WriterInput::Post(head.append_letter(app.letter)))
    }

    /// Returns the new block's header once it is certified.
    fn post_block(&mut self, mut nodes: Vec<Node>, app: App) -> Option<Path> {
        let mut posted = None;
        let key_offset = self.scenario.get_last_key_offset();
        for round in ROUNDS.map(|number| key_offset + number) {
            let reports = Vec::from_iter(nodes.iter().map(|node| node.state));
            for node in &mut nodes {
                node.state = self.table.apply_input(node.state, Input::Round(round))?;
            }
            let view = self.list_views(reports, 0, Vec::new())[0];
            let head = self
                .promises
                .get_promises(view.id)
                .head_header()
                .map(Path::from_header);
            self.broadcast_message(&mut nodes, Message::Certificate(head.unwrap_or_default()));
            let (mut id, mut next_input) = (
                self.writers.start_writer(round),
                Some(WriterInput::Promised(view)),
            );
            while let Some(input) = next_input {
                match input {
                    WriterInput::Post(path) => posted = Some(path),
                    WriterInput::Accepted(Message::Proposal(signed))
                        if posted == Some(signed.path) =>
                    {
                        return posted;
                    }
                    _ => {}
                }
                id = self.writers.apply_input(id, input, &self.promises);
                next_input = self.find_next_input(&mut nodes, id, app);
            }
        }
        None
    }

    /// The stated waits: the holders of a header that is lost, or that a writer has dropped, vote for no
    /// other. So the rest must be a quorum.
    fn may_wait(&self, nodes: &[Node]) -> bool {
        let list_binding_locks = |node: &Node| {
            let locks = self.table.get_state(node.state).locks.iter();
            locks.filter(|lock| lock.is_binding())
        };
        // A quorum has the intent and the fragment of a block that was posted in one call.
        let can_be_lost = self.scenario.posts_states
            || self.scenario.wipe_count > 0
            || matches!(self.scenario.start, Start::Upgrade(_));
        let is_lost = |lock: &Lock| {
            can_be_lost && !self.is_retrievable(nodes, Path::from_header(lock.header()))
        };
        let is_unlocked = |node: &&Node| list_binding_locks(node).next().is_none();
        self.scenario.has_replacements()
            && nodes.iter().filter(is_unlocked).count() < self.thresholds.quorum()
            && (nodes.len() < self.scenario.validator_count
                || nodes.iter().flat_map(list_binding_locks).any(is_lost))
    }

    fn compute_continuation(&mut self, mut nodes: Vec<Node>) -> Continuation {
        let scenario = self.scenario;
        // A recovered validator counts among the `f` until it has omitted its intents or has their fragments.
        for index in
            (0..nodes.len()).filter(|_| scenario.wipe_count > 0 && scenario.tracks_fragments())
        {
            for path in self.list_prepared_paths(nodes[index].state) {
                if self.count_holders(&nodes, path) >= self.thresholds.data_fragment_count() {
                    nodes[index].fragments |= get_blob_bit(path);
                }
            }
            while let Some(node) = self.list_omissions(&nodes, index, 0).first() {
                nodes[index] = *node;
            }
        }
        let mut continuation = Continuation {
            is_blocked: true,
            must_wait: false,
            common_ancestor: None,
        };
        let mut apps = [false, true]
            .into_iter()
            .flat_map(|has_earlier_blocks| {
                (LETTERS.into_iter().rev()).map(move |letter| App {
                    has_earlier_blocks,
                    letter,
                })
            })
            .filter(|app| app.has_earlier_blocks || scenario.tracks_fragments())
            .peekable();
        let new_app = *apps.peek().expect("LETTERS is not empty");
        if let Some(path) = apps.find_map(|app| self.post_block(nodes.clone(), app)) {
            continuation.is_blocked = false;
            continuation.add_result(path);
        }
        // A liar or a second recovered validator can keep one from omitting its intent.
        let can_stay_unresolved = scenario.tracks_fragments()
            && scenario.wipe_count > 0
            && usize::from(scenario.wipe_count) + scenario.byzantine_count > 1;
        let responsive_count =
            scenario.validator_count - (scenario.fast_quorum - self.thresholds.quorum());
        for set in list_index_sets(nodes.len(), |size| size >= responsive_count) {
            let responsive = Vec::from_iter(list_indexes(set).map(|index| nodes[index]));
            let is_resolved = |node: &&Node| {
                let mut paths = self.list_prepared_paths(node.state).into_iter();
                !can_stay_unresolved || paths.all(|path| self.has_fragment(node, path))
            };
            if responsive.iter().filter(is_resolved).count() >= responsive_count
                && !self.may_wait(&responsive)
            {
                match self.post_block(responsive, new_app) {
                    Some(path) => continuation.add_result(path),
                    None => continuation.must_wait = true,
                }
            }
        }
        continuation
    }

    pub(super) fn get_continuation(&mut self, state: &State) -> Continuation {
        let forget_writers = |node: &Node| Node {
            state: node.state,
            fragments: node.fragments,
            kept_fragments: node.kept_fragments,
            ..Node::default()
        };
        let nodes = Vec::from_iter(state.nodes.iter().map(forget_writers));
        if let Some(continuation) = self.continuations.get(&nodes) {
            return *continuation;
        }
        let continuation = self.compute_continuation(nodes.clone());
        self.continuations.insert(nodes, continuation);
        continuation
    }
}
