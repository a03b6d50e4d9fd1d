//! What the writers of an earlier release have left on the validators, before an app's first mark.

use super::state::{get_blob_bit, list_index_sets, list_indexes};
use super::*;
use Stage::{AwaitQuorum, Blob, Cancellation, Denial, StopApp};
use certda_core::Lock;

/// A request of an earlier release. It reaches any of the validators.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Its blob reaches a quorum.
    Blob(&'static str),
    Intent {
        path: &'static str,
        is_replacement: bool,
    },
    Proposal {
        path: &'static str,
        is_replacement: bool,
    },
    /// With a quorum, no earlier header may take sequence 0.
    Cancellation,
    /// Only validators without a binding lock deny. A later writer may still finish a locked header.
    Denial,
    /// The next stage follows only if a quorum has accepted the previous one.
    AwaitQuorum,
    /// The upgrade happens no earlier.
    StopApp,
}

const fn create_intent(path: &'static str, is_replacement: bool) -> Stage {
    Stage::Intent {
        path,
        is_replacement,
    }
}

const fn create_proposal(path: &'static str, is_replacement: bool) -> Stage {
    Stage::Proposal {
        path,
        is_replacement,
    }
}

const PROPOSAL: Stage = create_proposal("a", false);

/// A write with the default settings.
pub const INTENT: &[Stage] = &[Blob("a"), create_intent("a", false), AwaitQuorum, PROPOSAL];
pub const CANCELLATION: &[Stage] = &[
    Blob("a"),
    create_intent("a", false),
    Cancellation,
    AwaitQuorum,
    Blob("b"),
    create_intent("b", false),
    AwaitQuorum,
    create_proposal("b", false),
];
/// A write in one round trip, as are the following ones.
pub const LOCK: &[Stage] = &[PROPOSAL];
pub const CHAINED_LOCKS: &[Stage] = &[PROPOSAL, create_proposal("aa", false)];
pub const LOCK_OF_CERTIFIED_BLOB: &[Stage] = &[Blob("a"), PROPOSAL];
pub const DENIED_LOCK: &[Stage] = &[Blob("a"), PROPOSAL, Denial, AwaitQuorum, StopApp];
pub const REPLACEMENT: &[Stage] = &[
    PROPOSAL,
    Denial,
    AwaitQuorum,
    Blob("b"),
    create_intent("b", true),
    AwaitQuorum,
    create_proposal("b", true),
];
pub const REPLACEMENT_WITHOUT_INTENT: &[Stage] = &[
    PROPOSAL,
    Denial,
    AwaitQuorum,
    Blob("b"),
    create_proposal("b", true),
];

#[derive(Clone, Default, PartialEq, Eq)]
pub struct History {
    pub messages: Vec<Message>,
    /// The headers posted since a quorum accepted a cancellation, if one did.
    pub posts_since_cancellation: Option<Vec<Path>>,
}

pub fn has_header_without_intent(stages: &[Stage]) -> bool {
    let mut first_stages = stages.iter().take_while(|own| **own != Stage::AwaitQuorum);
    first_stages.any(|own| matches!(own, Stage::Proposal { .. }))
}

impl History {
    /// A cancellation or a denial is a later writer's. Rounds and timestamps rise with it.
    fn create_message(&self, stage: Stage) -> Option<Message> {
        let is_later = self.messages.iter().any(|message| {
            matches!(
                message,
                Message::Cancellation { .. } | Message::Fence { .. }
            )
        });
        Some(match stage {
            Stage::Intent {
                path,
                is_replacement,
            } => Message::Intent(IntendedPath {
                path: Path::new(path),
                round: is_later.into(),
                is_replacement,
                stage: IntentStage::Stored,
            }),
            Stage::Proposal {
                path,
                is_replacement,
            } => Message::Proposal(SignedPath {
                path: Path::new(path),
                timestamp: 2 * u8::from(is_later),
                is_replacement,
            }),
            Stage::Cancellation => Message::Cancellation { round: 1 },
            Stage::Denial => Message::Fence { timestamp: 1 },
            Stage::Blob(_) | Stage::AwaitQuorum | Stage::StopApp => return None,
        })
    }
}

impl Takeovers {
    fn deliver_to_all(&mut self, state: &State, receivers: u8, message: Message) -> Option<State> {
        let mut next = state.clone();
        for index in list_indexes(receivers) {
            let node = next.nodes[index];
            let is_bound = self
                .table
                .get_state(node.state)
                .locks
                .iter()
                .any(Lock::is_binding);
            (!is_bound || !matches!(message, Message::Fence { .. })).then_some(())?;
            next.nodes[index] = self.deliver_message(node, message)?;
        }
        self.count_votes(&mut next, message);
        Some(next)
    }

    /// The upgrade happens after any stage.
    pub(super) fn list_upgrades(&mut self, state: State, stages: &[Stage], steps: &mut Steps) {
        let mut runs = vec![(state, History::default(), true)];
        for &stage in stages {
            if stage == Stage::StopApp {
                *steps = Vec::from_iter(runs.iter().map(|run| (Action::Start, run.0.clone())));
            }
            for (state, mut history, has_quorum) in std::mem::take(&mut runs) {
                let Some(message) = history.create_message(stage) else {
                    let states = match stage {
                        Stage::Blob(path) => self.list_stored_states(&state, Path::new(path)),
                        _ => Vec::from_iter(has_quorum.then_some(state)),
                    };
                    runs.extend(states.into_iter().map(|own| (own, history.clone(), true)));
                    continue;
                };
                history.messages.push(message);
                if let (
                    Some(posts),
                    Message::Intent(IntendedPath { path, .. })
                    | Message::Proposal(SignedPath { path, .. }),
                ) = (&mut history.posts_since_cancellation, message)
                {
                    posts.push(path);
                }
                for receivers in list_index_sets(state.nodes.len(), |_| true) {
                    let Some(mut next) = self.deliver_to_all(&state, receivers, message) else {
                        continue;
                    };
                    let (mut history, has_quorum) = (
                        history.clone(),
                        receivers.count_ones() as usize >= self.get_node_quorum(),
                    );
                    if has_quorum && stage == Stage::Cancellation {
                        history.posts_since_cancellation = Some(Vec::new());
                    }
                    next.history_index = self.insert_history(&history);
                    next.nodes.sort_unstable();
                    let run = (next, history, has_quorum);
                    if !runs.contains(&run) {
                        steps.push((Action::Start, run.0.clone()));
                        runs.push(run);
                    }
                }
            }
        }
    }

    fn insert_history(&mut self, history: &History) -> u8 {
        let index = self
            .histories
            .iter()
            .position(|own| own == history)
            .unwrap_or_else(|| {
                self.histories.push(history.clone());
                self.histories.len() - 1
            });
        u8::try_from(index).expect("the histories are few")
    }

    /// The earlier release's writers have stopped. A validator completes a header of theirs if it has
    /// locked it, and `k` validators hold its blob.
    pub(super) fn list_completions(&self, state: &State) -> Vec<Message> {
        let (history, liar_count) = (
            &self.histories[usize::from(state.history_index)],
            self.scenario.byzantine_count,
        );
        let is_completable = |message: &Message| {
            let Message::Proposal(SignedPath { path, .. }) = *message else {
                return false;
            };
            let is_lock =
                |lock: &Lock| lock.is_binding() && Path::from_header(lock.header()) == path;
            let has_lock = |node: &Node| self.table.get_state(node.state).locks.iter().any(is_lock);
            let holders = state
                .nodes
                .iter()
                .filter(|node| node.fragments & get_blob_bit(path) != 0);
            (liar_count > 0 || state.nodes.iter().any(has_lock))
                && holders.count() + liar_count >= self.thresholds.data_fragment_count()
        };
        let messages = history
            .messages
            .iter()
            .copied()
            .filter(|_| state.expiry_count == 0);
        messages.filter(is_completable).collect()
    }
}
