//! Runs `AgreementState`, with real signatures, on the model's compact state. Each result is cached.

use super::{Ballot, CORRECT_COUNT};
use certda_core::testing::{
    certify_statement, create_network, create_replacement, create_validator_keys,
};
use certda_core::{
    AgreementError, AgreementPhase, AgreementState, Draft, EpochAnswers, Network, Parameters,
    PreparedAmendment, SeatReport, SharedNetwork, Timestamp, Verified,
};
use rustc_hash::FxHashMap;
use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

/// Attempt `a` of the model is `a` milliseconds later.
const FIRST_ATTEMPT: Timestamp = Timestamp(1_800_000_000_000);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stored {
    pub current_attempt: u8,
    pub lock: Option<Ballot>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Event {
    Approve(Ballot),
    Deliver(Ballot),
    /// At the time that raises `current_attempt` to this value.
    Withdraw(u8),
    /// Like `Withdraw`, with the locks in the answers of the full pass.
    Recover(u8, [Option<Ballot>; CORRECT_COUNT]),
}

/// Returns the next state, and whether it yields the approval or commit that `event` asks for.
pub fn apply_event(stored: Stored, event: Event) -> (Stored, bool) {
    thread_local! {
        static PRODUCT: RefCell<Product> = RefCell::new(Product::new());
    }
    PRODUCT.with_borrow_mut(|product| {
        if let Some(result) = product.results.get(&(stored, event)) {
            return *result;
        }
        let result = product.run_event(stored, event);
        product.results.insert((stored, event), result);
        result
    })
}

struct Product {
    network: Arc<Network>,
    /// All seats are ready, and their clocks agree.
    reports: EpochAnswers<SeatReport>,
    prepared: FxHashMap<Ballot, (Draft, Verified<PreparedAmendment>)>,
    results: FxHashMap<(Stored, Event), (Stored, bool)>,
}

fn to_timestamp(attempt: u8) -> Timestamp {
    FIRST_ATTEMPT + Duration::from_millis(attempt.into())
}

impl Product {
    fn new() -> Self {
        let network = create_network(4, Parameters::default());
        let mut reports = EpochAnswers::new(&SharedNetwork::new(network.clone()));
        for seat in network.thresholds().validator_indexes() {
            let report = SeatReport {
                is_ready: true,
                clock_difference: Duration::ZERO,
                ..SeatReport::default()
            };
            reports
                .insert_answer(seat, report)
                .expect("the epoch stays");
        }
        Self {
            network,
            reports,
            prepared: FxHashMap::default(),
            results: FxHashMap::default(),
        }
    }

    /// The drafts give seat 0 different keys.
    fn prepare_ballot(&mut self, ballot: Ballot) -> (Draft, Verified<PreparedAmendment>) {
        let network = &self.network;
        let entry = self.prepared.entry(ballot).or_insert_with(|| {
            let draft = Draft {
                amendment: create_replacement(network, &[(0, 10 + ballot.draft)]),
                attempt: to_timestamp(ballot.attempt),
            };
            let certificate = certify_statement(network, draft.create_statement(), draft.attempt);
            let prepared = PreparedAmendment {
                amendment: draft.amendment.clone(),
                certificate: certificate.into_inner(),
            };
            (draft, prepared.verify(network).expect("it is valid"))
        });
        entry.clone()
    }

    fn run_event(&mut self, stored: Stored, event: Event) -> (Stored, bool) {
        let state = AgreementState {
            current_attempt: to_timestamp(stored.current_attempt),
            lock: (stored.lock).map(|lock| self.prepare_ballot(lock).1.into_inner()),
            phase: match event {
                Event::Recover(..) => AgreementPhase::Recovering,
                _ => AgreementPhase::Open,
            },
            ..AgreementState::default()
        };
        let (key, now) = (create_validator_keys(1).vote_key, FIRST_ATTEMPT);
        let margin = 2 * self.network.parameters().clock_allowance + Duration::from_millis(1);
        let (next, has_signed) = match event {
            Event::Approve(ballot) => {
                let (draft, _) = self.prepare_ballot(ballot);
                let next = (state.approve_draft(&key, draft, &self.reports, now)).unwrap_or(state);
                let has_approval = next.approval.is_some();
                (Ok(next), has_approval)
            }
            Event::Deliver(ballot) => {
                let (_, prepared) = self.prepare_ballot(ballot);
                let next = state.handle_prepare_certificate(&self.network, &prepared);
                let has_commit = next.as_ref().is_ok_and(|next| {
                    // A commit of the model is the report of an open lock, and its certificate is a decision (A7).
                    let result = next.sign_commit(&key, &self.network, &prepared, now, now);
                    let is_open =
                        (next.create_status(next.epoch)).has_open_lock(prepared.draft_id());
                    assert_eq!(
                        matches!(result, Err(AgreementError::UnconfirmedLock)),
                        is_open
                    );
                    is_open
                });
                (next, has_commit)
            }
            Event::Withdraw(attempt) => (
                state.withdraw_attempts(&self.reports, to_timestamp(attempt) - margin),
                false,
            ),
            Event::Recover(attempt, locks) => {
                let locks: Vec<_> = (locks.into_iter().flatten())
                    .map(|lock| self.prepare_ballot(lock).1)
                    .collect();
                (
                    state.finish_recovery(&locks, &self.reports, to_timestamp(attempt) - margin),
                    false,
                )
            }
        };
        let next = next.expect("only an approval or a commit is refused");
        assert_eq!(next.phase, AgreementPhase::Open);
        let current_attempt = u8::try_from(next.current_attempt.0 - FIRST_ATTEMPT.0);
        let find_ballot = |lock: PreparedAmendment| {
            let mut entries = self.prepared.iter();
            let entry = entries.find(|(_, (_, prepared))| **prepared == lock);
            *entry.expect("a lock is a delivered certificate").0
        };
        let stored = Stored {
            current_attempt: current_attempt.expect("it is an attempt of the model"),
            lock: next.lock.map(find_ballot),
        };
        (stored, has_signed)
    }
}
