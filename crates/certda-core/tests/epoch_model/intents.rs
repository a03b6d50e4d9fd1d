//! One header of a writer, and the takeover of its successor, across amendments (H9, S18).
//!
//! Both writers keep every answer for ever, and decide at any time. Liars answer every request of
//! the first writer, and report no round and no intent to anyone else.

use crate::bit_set::BitSet;
use crate::checker::{Model, assert_violation, check_model};
use crate::committee::{Committees, MAX_VALIDATOR_COUNT};
use crate::search::System;

const NO_DROPPED_SIGNATURE: &str = "a header is never both signed and dropped";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mutation {
    AddAnswersOfAllEpochs,
    /// Each epoch has q promises, and those that lack the intent add up to the drop threshold.
    AddAbsencesOfAllEpochs,
    AddPromisesOfAllEpochs,
    ClearRoundInNewEpoch,
    RecoverFromEarlierEpoch,
    SkipRoundRecovery,
    SkipIntentRecovery,
}

#[derive(Clone, Copy)]
struct Scenario {
    committees: Committees,
    fast_quorum: usize,
    mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum IntentKind {
    /// Prepared, and adopted without its fragment.
    Adopted,
    Prepared,
    Confirmed,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    /// `None` if it has not started, has retired, or is a liar.
    epoch: Option<u8>,
    is_recovering: bool,
    /// Whether it refuses the first writer's round.
    has_later_round: bool,
    intent: Option<IntentKind>,
    /// Each set has the epochs in which the validator sent that answer.
    prepare_answers: BitSet,
    confirm_answers: BitSet,
    promises_without_confirmation: BitSet,
    promises_without_intent: BitSet,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    validators: [Validator; MAX_VALIDATOR_COUNT],
    latest_epoch: u8,
}

#[derive(Debug)]
#[expect(dead_code, reason = "traces print the fields")]
enum Action {
    Prepare(usize),
    ConfirmIntent(usize),
    PromiseRound(usize),
    OmitIntent(usize),
    Recover(usize),
    EnterEpoch(usize),
    CertifyAmendment,
}

type AnswerField = fn(&Validator) -> BitSet;

impl Scenario {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn get_drop_threshold(&self) -> usize {
        self.committees.get_seat_count() - self.fast_quorum + self.committees.fault_limit + 1
    }

    /// The seats with an answer in `epoch`, the liars' included. With `mutation` in force, those of
    /// earlier epochs count too.
    fn count_seats(
        &self,
        state: &State,
        field: AnswerField,
        epoch: u8,
        mutation: Mutation,
    ) -> usize {
        let first_epoch = if self.has_mutation(mutation) {
            0
        } else {
            epoch
        };
        let indexes = (first_epoch..=epoch).flat_map(|epoch| {
            (self.committees.list_members(epoch).iter()).filter(move |index| {
                self.committees.liars.contains(index)
                    || field(&state.validators[*index]).contains(epoch.into())
            })
        });
        BitSet::from_iter(indexes.map(|index| self.committees.get_seat(index))).len()
    }

    /// Whether the first writer has `threshold` answers in some epoch.
    fn has_answers(&self, state: &State, field: AnswerField, threshold: usize) -> bool {
        (0..=state.latest_epoch).any(|epoch| {
            self.count_seats(state, field, epoch, Mutation::AddAnswersOfAllEpochs) >= threshold
        })
    }

    fn can_sign_header(&self, state: &State) -> bool {
        self.has_answers(state, |own| own.prepare_answers, self.fast_quorum)
            || self.has_answers(
                state,
                |own| own.confirm_answers,
                self.committees.get_quorum(),
            )
    }

    fn can_drop_header(&self, state: &State, epoch: u8) -> bool {
        let promises: AnswerField = |own| own.promises_without_confirmation;
        let absences: AnswerField = |own| own.promises_without_intent;
        self.count_seats(state, promises, epoch, Mutation::AddPromisesOfAllEpochs)
            >= self.committees.get_quorum()
            && self.count_seats(state, absences, epoch, Mutation::AddAbsencesOfAllEpochs)
                >= self.get_drop_threshold()
    }

    /// H3: the correct validators whose answers count in `epoch`.
    fn list_answering_peers(&self, state: &State, epoch: u8) -> BitSet {
        let is_counted = |index: &usize| {
            let peer = state.validators[*index];
            let is_in_epoch = peer.epoch == Some(epoch)
                || (peer.epoch.is_some() && self.has_mutation(Mutation::RecoverFromEarlierEpoch));
            is_in_epoch && !peer.is_recovering
        };
        BitSet::from_iter(
            self.committees
                .list_members(epoch)
                .iter()
                .filter(is_counted),
        )
    }

    /// The results of a full pass with each set of correct peers.
    fn list_recovered_validators(&self, state: &State, epoch: u8) -> Vec<Validator> {
        let peer_count = self.committees.get_quorum() - self.committees.count_liars(epoch);
        let recover_validator = |indexes: BitSet| {
            let peers = indexes.iter().map(|index| state.validators[index]);
            let intent = peers.clone().filter_map(|peer| peer.intent).max();
            Validator {
                epoch: Some(epoch),
                has_later_round: peers.clone().any(|peer| peer.has_later_round)
                    && !self.has_mutation(Mutation::SkipRoundRecovery),
                intent: match intent {
                    _ if self.has_mutation(Mutation::SkipIntentRecovery) => None,
                    Some(IntentKind::Prepared) => Some(IntentKind::Adopted),
                    _ => intent,
                },
                ..Validator::default()
            }
        };
        let subsets = self
            .list_answering_peers(state, epoch)
            .list_subsets(peer_count);
        subsets.map(recover_validator).collect()
    }

    fn list_answer_steps(
        &self,
        state: &State,
        index: usize,
        epoch: u8,
    ) -> Vec<(Action, Validator)> {
        let validator = state.validators[index];
        let mut steps = Vec::new();
        if !validator.has_later_round {
            let mut next = validator;
            next.intent = next.intent.max(Some(IntentKind::Prepared));
            next.prepare_answers.insert_index(epoch.into());
            steps.push((Action::Prepare(index), next));
            if self.has_answers(
                state,
                |own| own.prepare_answers,
                self.committees.get_quorum(),
            ) {
                let mut next = validator;
                next.intent = Some(IntentKind::Confirmed);
                next.confirm_answers.insert_index(epoch.into());
                steps.push((Action::ConfirmIntent(index), next));
            }
        }
        let mut next = validator;
        next.has_later_round = true;
        if next.intent != Some(IntentKind::Confirmed) {
            (next.promises_without_confirmation).insert_index(epoch.into());
        }
        if next.intent.is_none() {
            next.promises_without_intent.insert_index(epoch.into());
        }
        steps.push((Action::PromiseRound(index), next));
        if validator.intent == Some(IntentKind::Adopted) {
            let peers = self.list_answering_peers(state, epoch).iter();
            let absent_count =
                (peers.filter(|peer| state.validators[*peer].intent.is_none())).count();
            if absent_count + self.committees.count_liars(epoch) >= self.get_drop_threshold() {
                let intent = None;
                steps.push((
                    Action::OmitIntent(index),
                    Validator {
                        intent,
                        ..validator
                    },
                ));
            }
        }
        steps
    }

    /// H1. A retired validator stops, and its answers stay with the writers.
    fn enter_epoch(&self, mut validator: Validator, index: usize, epoch: u8) -> Validator {
        let has_seat = self.committees.list_members(epoch).contains(index);
        validator.epoch = has_seat.then_some(epoch);
        validator.has_later_round &= has_seat && !self.has_mutation(Mutation::ClearRoundInNewEpoch);
        validator.intent = validator.intent.filter(|_| has_seat);
        validator
    }

    /// Takes q signers of the latest epoch.
    fn certify_amendment(&self, state: &State) -> Option<State> {
        let epoch = state.latest_epoch;
        self.committees.amendments.get(usize::from(epoch))?;
        let signer_count = self.list_answering_peers(state, epoch).len();
        let mut next = *state;
        next.latest_epoch += 1;
        for index in self.committees.list_joining(next.latest_epoch) {
            next.validators[index].epoch = Some(next.latest_epoch);
            next.validators[index].is_recovering = true;
        }
        (signer_count + self.committees.count_liars(epoch) >= self.committees.get_quorum())
            .then_some(next)
    }
}

impl System for Scenario {
    type State = State;
    type Action = Action;

    fn list_steps(&mut self, state: &State) -> Vec<(Action, State)> {
        let next = self.certify_amendment(state);
        let mut steps = Vec::from_iter(next.map(|next| (Action::CertifyAmendment, next)));
        for (index, &validator) in state.validators.iter().enumerate() {
            let Some(epoch) = validator.epoch else {
                continue;
            };
            let mut results = match validator.is_recovering {
                true => (self.list_recovered_validators(state, epoch).into_iter())
                    .map(|next| (Action::Recover(index), next))
                    .collect(),
                false => self.list_answer_steps(state, index, epoch),
            };
            if epoch < state.latest_epoch {
                let next = self.enter_epoch(validator, index, epoch + 1);
                results.push((Action::EnterEpoch(index), next));
            }
            for (action, result) in results {
                let mut next = *state;
                next.validators[index] = result;
                self.committees.sort_validators(&mut next.validators);
                steps.push((action, next));
            }
        }
        steps
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let is_dropped = (0..=state.latest_epoch).any(|epoch| self.can_drop_header(state, epoch));
        (is_dropped && self.can_sign_header(state)).then_some(NO_DROPPED_SIGNATURE)
    }

    fn format_state(&self, state: &State) -> String {
        let format_validator = |(index, validator): (usize, &Validator)| {
            let (intent, has_later_round) = (validator.intent, validator.has_later_round);
            (validator.epoch).map(|epoch| {
                format!("{index}: epoch {epoch} intent {intent:?} later round {has_later_round}")
            })
        };
        let validators = state.validators.iter().enumerate();
        Vec::from_iter(validators.filter_map(format_validator)).join("; ")
    }
}

impl Model for Scenario {
    fn create_initial_state(&self) -> State {
        let mut state = State::default();
        for index in self.committees.list_joining(0) {
            state.validators[index].epoch = Some(0);
        }
        state
    }

    /// Every correct member of the last epoch has the intent of a signed header, and the later round.
    fn is_witness(&self, state: &State) -> bool {
        let mut peers = self.list_answering_peers(state, state.latest_epoch).iter();
        usize::from(state.latest_epoch) == self.committees.amendments.len()
            && self.can_sign_header(state)
            && peers.clone().count() + self.committees.count_liars(state.latest_epoch)
                == self.committees.get_seat_count()
            && peers.all(|index| {
                state.validators[index].intent.is_some() && state.validators[index].has_later_round
            })
    }
}

fn create_scenario(
    amendments: &'static [&'static [usize]],
    liars: &'static [usize],
    fast_quorum: usize,
) -> Scenario {
    let committees = Committees {
        fault_limit: 1,
        amendments,
        liars,
    };
    Scenario {
        committees,
        fast_quorum,
        mutation: None,
    }
}

#[test]
fn a_new_seat_beside_a_liar_drops_no_signed_header() {
    for fast_quorum in [3, 4] {
        check_model(create_scenario(&[&[0]], &[3], fast_quorum));
    }
}

#[test]
#[ignore = "takes minutes of CPU time, and several GB"]
fn a_liar_leaves_and_another_joins() {
    for fast_quorum in [3, 4] {
        check_model(create_scenario(&[&[3], &[0]], &[3, 5], fast_quorum));
    }
}

#[test]
fn each_rule_is_necessary() {
    let new_seat = create_scenario(&[&[0]], &[3], 3);
    let moving_liar = create_scenario(&[&[3], &[0]], &[3, 5], 4);
    for (scenario, mutation) in [
        (new_seat, Mutation::AddAnswersOfAllEpochs),
        (moving_liar, Mutation::AddAbsencesOfAllEpochs),
        (moving_liar, Mutation::AddPromisesOfAllEpochs),
        (new_seat, Mutation::ClearRoundInNewEpoch),
        (new_seat, Mutation::RecoverFromEarlierEpoch),
        (new_seat, Mutation::SkipRoundRecovery),
        (new_seat, Mutation::SkipIntentRecovery),
    ] {
        let mutation = Some(mutation);
        assert_violation(
            Scenario {
                mutation,
                ..scenario
            },
            NO_DROPPED_SIGNATURE,
        );
    }
}
