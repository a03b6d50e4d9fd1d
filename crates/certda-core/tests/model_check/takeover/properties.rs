//! What must hold in every state of [`Takeovers`].

use super::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Property {
    NoFork,
    NoEquivocation,
    /// An app's first 128 states are replacements, for which [`Self::NoEquivocation`] is vacuous.
    NoSignedRivals,
    FreeSequence,
    NoDroppedBlock,
    NoSplitLocks,
    NoWait,
}

impl Property {
    const ALL: [Self; 7] = [
        Self::NoFork,
        Self::NoEquivocation,
        Self::NoSignedRivals,
        Self::FreeSequence,
        Self::NoDroppedBlock,
        Self::NoSplitLocks,
        Self::NoWait,
    ];

    pub fn get_description(self) -> &'static str {
        match self {
            Self::NoFork => "all certified headers lie on one chain",
            Self::NoEquivocation => "no two ordinary headers have one predecessor",
            Self::NoSignedRivals => {
                "no two signed headers have one predecessor, unless a blob was lost"
            }
            Self::FreeSequence => "no earlier block takes a sequence that was reported as free",
            Self::NoDroppedBlock => "a new writer continues the chain after every certified header",
            Self::NoSplitLocks => "the correct validators can certify another block",
            Self::NoWait => "a new writer needs neither an earlier block nor a further validator",
        }
    }
}

fn has_rivals(proposals: impl Iterator<Item = SignedPath> + Clone) -> bool {
    proposals.clone().any(|SignedPath { path, .. }| {
        let previous = path.truncate_to(path.len() - 1);
        (proposals.clone()).any(|other| other.path != path && other.path.is_successor_of(previous))
    })
}

impl Takeovers {
    pub(super) fn list_proposals(&self, state: &State) -> impl Iterator<Item = SignedPath> + Clone {
        let stored = self.histories[usize::from(state.history_index)]
            .messages
            .iter();
        let requests = (state.writers.iter()).flat_map(|id| &self.writers.get_writer(*id).requests);
        (stored.chain(requests.map(|request| &request.message))).filter_map(|message| match message
        {
            Message::Proposal(signed) => Some(*signed),
            _ => None,
        })
    }

    fn is_free_sequence_taken(&self, state: &State) -> bool {
        let is_posted = |first_index: usize, path| {
            (state.writers[first_index..].iter())
                .any(|id| self.writers.get_writer(*id).posts.contains(&path))
        };
        let stored_posts =
            &self.histories[usize::from(state.history_index)].posts_since_cancellation;
        state.list_certified().any(|path| {
            let is_reported = |id: &WriterId| {
                (self.writers.get_writer(*id).final_head)
                    .is_some_and(|head| head.len() < path.len())
            };
            match (state.writers.iter().rposition(is_reported), stored_posts) {
                (Some(index), _) => !is_posted(index, path),
                (None, Some(posts)) => !posts.contains(&path) && !is_posted(0, path),
                (None, None) => false,
            }
        })
    }

    fn check_property(&mut self, state: &State, property: Property) -> bool {
        match property {
            Property::NoFork => !state.is_forked,
            Property::NoEquivocation => {
                !has_rivals(self.list_proposals(state).filter(|own| !own.is_replacement))
            }
            Property::NoSignedRivals => {
                state.expiry_count > 0
                    || state.history_index > 0
                    || !has_rivals(self.list_proposals(state))
            }
            Property::FreeSequence => !self.is_free_sequence_taken(state),
            Property::NoDroppedBlock => (self.get_continuation(state).common_ancestor)
                .is_none_or(|path| path.starts_with(state.certified)),
            Property::NoSplitLocks => !self.get_continuation(state).is_blocked,
            Property::NoWait => !self.get_continuation(state).must_wait,
        }
    }

    pub(super) fn find_violated_property(&mut self, state: &State) -> Option<Property> {
        let unchecked = self.scenario.unchecked_properties;
        let mut properties = (Property::ALL.into_iter())
            .filter(|own| !state.nodes.is_empty() && !unchecked.contains(own));
        properties.find(|property| !self.check_property(state, *property))
    }
}
