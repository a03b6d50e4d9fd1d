//! Runs `AgreementState`, with real signatures, on the model's compact state. Each result is cached.

use super::{Ballot, CORRECT_COUNT};
use certda_core::testing::{
    certify_statement, create_network, create_replacement, create_validator_keys,
};
use certda_core::{
    AgreementState, Draft, EpochAnswers, Network, Parameters, PreparedAmendment, Reservation,
    ReservationStatement, SeatReport, SharedNetwork, Timestamp, Verified,
};
use rustc_hash::FxHashMap;
use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

/// Attempt `a` of the model is `a` milliseconds later.
const FIRST_ATTEMPT: Timestamp = Timestamp(1_800_000_000_000);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stored {
    pub current_attempt: u8,
    pub lock: Option<Ballot>,
    pub reserved_attempt: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Event {
    Approve(Ballot),
    Deliver(Ballot),
    StoreReservation(u8),
    Withdraw(u8),
    /// With the lock and the reserved attempt in each answer of the full pass.
    Recover([(Option<Ballot>, u8); CORRECT_COUNT]),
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
    /// All seats are ready.
    reports: EpochAnswers<SeatReport>,
    prepared: FxHashMap<Ballot, (Draft, Verified<PreparedAmendment>)>,
    reservations: FxHashMap<u8, Verified<Reservation>>,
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
            reservations: FxHashMap::default(),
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

    fn certify_reservation(&mut self, attempt: u8) -> Verified<Reservation> {
        let certify =
            || certify_statement(&self.network, ReservationStatement, to_timestamp(attempt));
        self.reservations
            .entry(attempt)
            .or_insert_with(certify)
            .clone()
    }

    fn run_event(&mut self, stored: Stored, event: Event) -> (Stored, bool) {
        let mut state = AgreementState {
            current_attempt: to_timestamp(stored.current_attempt),
            lock: (stored.lock).map(|lock| self.prepare_ballot(lock).1.into_inner()),
            reservation: Some(
                self.certify_reservation(stored.reserved_attempt)
                    .into_inner(),
            ),
            ..AgreementState::default()
        };
        let (key, now, network) = (
            create_validator_keys(1).vote_key,
            FIRST_ATTEMPT,
            self.network.clone(),
        );
        let (next, has_signed) = match event {
            Event::Approve(ballot) => {
                let (draft, _) = self.prepare_ballot(ballot);
                let next = (state.approve_draft(&key, draft, &self.reports)).unwrap_or(state);
                let has_approval = next.approval.is_some();
                (Ok(next), has_approval)
            }
            Event::Deliver(ballot) => {
                let (_, prepared) = self.prepare_ballot(ballot);
                let next = state.handle_prepare_certificate(&network, &prepared);
                let has_commit = next.as_ref().is_ok_and(|next| {
                    let result = next.sign_commit(&key, &network, &prepared, now, now);
                    let is_open =
                        (next.create_status(next.epoch)).has_open_lock(prepared.draft_id());
                    assert_eq!(result.is_ok(), is_open);
                    is_open
                });
                (next, has_commit)
            }
            Event::StoreReservation(attempt) => (
                state.store_reservation(&network, &self.certify_reservation(attempt)),
                false,
            ),
            Event::Withdraw(attempt) => (
                state.withdraw_attempts(&network, to_timestamp(attempt)),
                false,
            ),
            Event::Recover(answers) => {
                for (lock, attempt) in answers {
                    let result =
                        state.store_reservation(&network, &self.certify_reservation(attempt));
                    state = result.expect("the epoch stays");
                    if let Some(lock) = lock {
                        let result = state.restore_lock(&network, &self.prepare_ballot(lock).1);
                        state = result.expect("the epoch stays");
                    }
                }
                let state = state.end_full_pass(&network).expect("the epoch stays");
                (state.finish_recovery(&network, Timestamp::default()), false)
            }
        };
        let next = next.expect("only an approval or a commit is refused");
        assert!(!next.is_recovering);
        let to_attempt = |time: Timestamp| {
            u8::try_from(time.0 - FIRST_ATTEMPT.0).expect("it is an attempt of the model")
        };
        let find_ballot = |lock: PreparedAmendment| {
            let mut entries = self.prepared.iter();
            let entry = entries.find(|(_, (_, prepared))| **prepared == lock);
            *entry.expect("a lock is a delivered certificate").0
        };
        let stored = Stored {
            current_attempt: to_attempt(next.current_attempt),
            reserved_attempt: to_attempt(next.get_reserved_attempt()),
            lock: next.lock.map(find_ballot),
        };
        (stored, has_signed)
    }
}
