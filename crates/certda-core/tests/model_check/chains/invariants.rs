//! What must hold in every state of [`Chains`].

use super::*;
use crate::fixtures::create_header;

/// What one node's state says about each header.
#[derive(Clone, Copy, Default)]
pub struct Knowledge {
    /// A reader does not count the node's answer as lacking these.
    possible_votes: HeaderSet,
    /// The node would accept the intent of a replacement for these.
    replaceable: HeaderSet,
    /// The node keeps these for a completion.
    pub kept: HeaderSet,
    /// The node would keep these once a certificate covers them.
    attested: HeaderSet,
}

fn require_invariant(is_true: bool, invariant: &'static str) -> Result<(), &'static str> {
    is_true.then_some(()).ok_or(invariant)
}

impl Chains {
    pub(super) fn get_knowledge(&mut self, id: StateId) -> Knowledge {
        if let Some(knowledge) = self.knowledge.get(&id) {
            return *knowledge;
        }
        let mut knowledge = Knowledge::default();
        for (bit, path) in Vec::from_iter(self.list_paths(HeaderSet::MAX)) {
            let replacement = Input::Request(Message::Intent(IntendedPath {
                path: path.truncate_to(path.len() - 1).append_letter(b'z'),
                round: 0,
                is_replacement: true,
                stage: IntentStage::Confirmed,
            }));
            let is_replaceable = self.table.apply_input(id, replacement).is_some();
            let (state, header) = (self.table.get_state(id), create_header(path.as_str()));
            let is_kept = state.locks.find_lock(&header).is_some_and(Lock::is_binding)
                || state.unresolved.ancestors.contains_key(&header);
            knowledge.possible_votes |=
                bit * u16::from(state.create_report().may_have_voted(&header));
            knowledge.replaceable |= bit * u16::from(is_replaceable);
            knowledge.kept |= bit * u16::from(is_kept);
            let mut attested = state.attested.get_at_sequence(header.sequence).iter();
            let is_attested = attested.any(|attested| *attested.proposal.header() == header);
            knowledge.attested |= bit * u16::from(is_attested && state.locks.may_be_bound(&header));
        }
        self.knowledge.insert(id, knowledge);
        knowledge
    }

    /// `headers` and all their ancestors.
    fn add_ancestors(&self, headers: HeaderSet) -> HeaderSet {
        let is_ancestor = |ancestor| {
            self.list_paths(headers)
                .any(|(_, path)| path.starts_with(ancestor))
        };
        let ancestors = self
            .list_paths(HeaderSet::MAX)
            .filter(|(_, path)| is_ancestor(*path));
        ancestors.map(|(bit, _)| bit).sum()
    }

    pub(super) fn check_invariants(&mut self, state: &State) -> Result<(), &'static str> {
        let knowledge =
            Vec::from_iter((state.nodes.iter()).map(|node| self.get_knowledge(node.state)));
        let final_headers = self.add_ancestors(state.certified);
        let mut lengths = self.list_paths(final_headers).map(|(_, path)| path.len());
        let header_count = final_headers.count_ones() as usize;
        require_invariant(
            header_count == 0 || lengths.any(|length| length == header_count),
            "all certified headers lie on one chain",
        )?;
        // By signer, so that the result also holds for answers that are collected over time.
        for (node, knowledge) in state.nodes.iter().zip(&knowledge) {
            if node.faulty_until_sequence.is_none() {
                let headers = self.add_ancestors(node.certified_votes);
                require_invariant(
                    headers & knowledge.replaceable == 0,
                    "a correct signer accepts no intent for a rival of the certified header or an ancestor",
                )?;
                require_invariant(
                    headers & !knowledge.possible_votes == 0,
                    "a correct signer's answer lacks neither the certified header nor an ancestor",
                )?;
            }
        }
        let (quorum, byzantine_count) = (self.thresholds.quorum(), self.scenario.byzantine_count);
        for (bit, _) in self.list_paths(final_headers) {
            let lacking = knowledge
                .iter()
                .filter(|node| node.possible_votes & bit == 0);
            require_invariant(
                lacking.count() + byzantine_count < quorum,
                "fewer than q answers lack a final header",
            )?;
            // A lost disk counts against P1 until the completion, as a Byzantine validator does.
            let fault_count =
                byzantine_count + usize::from(state.loss_count + state.rollback_count);
            let holders = knowledge.iter().filter(|node| node.kept & bit != 0);
            require_invariant(
                state.submitted & bit != 0 || holders.count() + fault_count >= quorum,
                "a final header has a submitted certificate, or q validators less the faults keep it",
            )?;
            let is_known = knowledge
                .iter()
                .any(|node| (node.kept | node.attested) & bit != 0);
            require_invariant(
                !self.scenario.has_attestations || state.submitted & bit != 0 || is_known,
                "with attestations, a final header has a submitted certificate or stays known",
            )?;
        }
        Ok(())
    }
}
