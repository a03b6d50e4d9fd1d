//! One writer's view of its app's chain, as a state machine without I/O or time (S18).
//!
//! Its inputs are [`Event`]s and new blocks, and its outputs are [`Step`]s:
//!
//! ```text
//! Idle -> Promising -> Finishing -> Running
//!          a quorum     the earlier   new blocks, and the mark
//!          of promises  writers' headers
//! ```
//!
//! Each header in the window is announced, then signed, then certified. Announcements overlap, but a
//! header is signed only after all before it, in this round: a certificate of its predecessor is no
//! substitute, since another writer may have signed another child of that.
//!
//! certda-core's model check compiles this file too, so it imports nothing else of this crate.

use super::announcement::Announcement;
use certda_core::{
    AppId, BlobId, Candidate, Certificate, Keepers, Promises, StateHeader, StateRoot, Successor,
    Timestamp, ValidatorIndex, Verified, WriterRound,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The result of a step.
pub(super) enum Event {
    /// At least a quorum's. It replaces the earlier ones.
    Promised(Box<Promises>),
    CandidateStored {
        header: StateHeader,
        timestamp: Timestamp,
    },
    BlobAbsent {
        header: StateHeader,
        validators: BTreeSet<ValidatorIndex>,
        /// That of the [`Step::StoreCandidate`].
        promise_count: usize,
    },
    Marked,
    Announced {
        sequence: u64,
    },
    Certified(Box<Verified<Certificate>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct MarkPlan {
    pub round: WriterRound,
    pub head: Option<Verified<Certificate>>,
    pub next_sequence: u64,
    pub replacement_end: u64,
}

/// What the chain's driver must do, in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Step {
    /// Submit a head that this writer has not obtained itself.
    SubmitHead(Verified<Certificate>),
    StoreCandidate {
        header: StateHeader,
        needs_offer: bool,
        keepers: Keepers,
        promise_count: usize,
    },
    ConfirmCandidate {
        announcement: Announcement,
        timestamp: Timestamp,
        /// The intent is a `ConfirmedUpload`.
        is_upload: bool,
        /// That of the intent which made it a candidate.
        earlier_round: Option<Box<WriterRound>>,
    },
    /// Cancel the takeover's remaining steps. Every header below `next_sequence` is certified.
    EndTakeover {
        next_sequence: u64,
        marked_round: Option<WriterRound>,
    },
    SendMark(Box<MarkPlan>),
    Sign {
        header: StateHeader,
        is_replacement: bool,
        has_rival: bool,
    },
    /// The first header of the window has left it.
    Release(Verified<Certificate>),
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum ChainState {
    Idle,
    Promising(WriterRound),
    Finishing(Takeover),
    Running(Session),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Takeover {
    round: WriterRound,
    promises: Box<Promises>,
    /// For each header with a running or finished [`Step::StoreCandidate`].
    blobs: BTreeMap<StateHeader, CandidateBlob>,
    /// The candidate that follows the window.
    awaited: Option<StateHeader>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct CandidateBlob {
    stored_at: Option<Timestamp>,
    absent: BTreeSet<ValidatorIndex>,
    needs_offer: bool,
    keepers: Keepers,
    /// The promises that precede the answers in `absent`.
    promise_count: usize,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Session {
    mark: Box<MarkPlan>,
    is_marked: bool,
    /// The takeover has dropped a header that some validators may have locked.
    has_rival: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Stage {
    Announcing,
    Announced,
    Signed,
    Certified(Box<Verified<Certificate>>),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Entry {
    header: StateHeader,
    is_replacement: bool,
    stage: Stage,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Chain {
    app_id: AppId,
    state: ChainState,
    head: Option<Verified<Certificate>>,
    /// Calls below this sequence may be answered: a quorum can certify those states again.
    final_end: u64,
    window: VecDeque<Entry>,
    steps: VecDeque<Step>,
}

fn get_next_sequence(previous: Option<&StateHeader>) -> u64 {
    previous.map_or(0, |header| header.sequence.saturating_add(1))
}

impl Chain {
    pub fn new(app_id: AppId) -> Self {
        Self {
            app_id,
            state: ChainState::Idle,
            head: None,
            final_end: 0,
            window: VecDeque::new(),
            steps: VecDeque::new(),
        }
    }

    pub fn head(&self) -> Option<&Verified<Certificate>> {
        self.head.as_ref()
    }

    pub fn head_header(&self) -> Option<&StateHeader> {
        self.head.as_ref()?.subject.state_header()
    }

    pub fn get_last_header(&self) -> Option<&StateHeader> {
        (self.window.back().map(|entry| &entry.header)).or(self.head_header())
    }

    /// The sequence after the head.
    pub fn next_sequence(&self) -> u64 {
        get_next_sequence(self.head_header())
    }

    /// The sequence after the window.
    pub fn end_sequence(&self) -> u64 {
        get_next_sequence(self.get_last_header())
    }

    pub fn final_end(&self) -> u64 {
        self.final_end
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.state, ChainState::Idle)
    }

    pub fn is_window_empty(&self) -> bool {
        self.window.is_empty()
    }

    /// Whether no header of an earlier round can take a sequence from the head on.
    pub fn is_marked(&self) -> bool {
        matches!(&self.state, ChainState::Running(session) if session.is_marked)
    }

    /// A later writer must learn of the replacements before it can meet one of their intents.
    pub fn accepts_blocks(&self) -> bool {
        matches!(&self.state, ChainState::Running(Session { mark, is_marked, .. })
            if *is_marked || mark.next_sequence >= mark.replacement_end)
    }

    /// The header that a takeover can neither finish nor drop yet.
    pub fn get_awaited_candidate(&self) -> Option<&StateHeader> {
        match &self.state {
            ChainState::Finishing(takeover) => takeover.awaited.as_ref(),
            _ => None,
        }
    }

    /// Whether a block for `sequence` waits for no other block, or may be the one that a takeover needs.
    pub fn can_use_block(&self, sequence: u64) -> bool {
        match &self.state {
            ChainState::Finishing(takeover) if takeover.awaited.is_none() => {
                sequence < self.next_sequence()
            }
            _ => sequence <= self.end_sequence(),
        }
    }

    pub fn has_split_locks(&self) -> bool {
        matches!(&self.state, ChainState::Finishing(takeover)
            if takeover.promises.has_split_locks(self.head_header()))
    }

    pub fn poll_step(&mut self) -> Option<Step> {
        self.steps.pop_front()
    }

    /// Forgets the round and the window. The caller cancels all steps.
    pub fn reset(&mut self) {
        self.state = ChainState::Idle;
        self.window.clear();
        self.steps.clear();
    }

    /// For a caller that has cancelled all steps, because no call waits. Without a header in flight,
    /// the round stays usable.
    pub fn suspend(&mut self) {
        match &self.state {
            ChainState::Running(session) if self.window.is_empty() => {
                let mark = (!session.is_marked).then(|| Step::SendMark(session.mark.clone()));
                self.steps = mark.into_iter().collect();
            }
            _ => self.reset(),
        }
    }

    /// The caller collects the promises of `round`, starting from [`Self::head`].
    pub fn begin_takeover(&mut self, round: WriterRound) {
        self.reset();
        self.state = ChainState::Promising(round);
    }

    /// Does nothing unless the window is empty and `head` is higher.
    pub fn adopt_head(&mut self, head: &Verified<Certificate>) {
        if self.window.is_empty()
            && get_next_sequence(head.subject.state_header()) > self.next_sequence()
        {
            self.head = Some(head.clone());
            self.steps.push_back(Step::SubmitHead(head.clone()));
        }
    }

    /// Returns the announcement that the caller must make, or `None` unless it [`Self::accepts_blocks`].
    pub fn append_block(&mut self, blob_id: BlobId, state_root: StateRoot) -> Option<Announcement> {
        let ChainState::Running(Session { mark, .. }) = &self.state else {
            return None;
        };
        let header =
            StateHeader::new_successor(self.app_id, self.get_last_header(), blob_id, state_root);
        let announcement = Announcement {
            round: mark.round,
            header,
            is_replacement: header.sequence < mark.replacement_end,
        };
        self.accepts_blocks()
            .then(|| self.append_entry(announcement))
    }

    fn append_entry(&mut self, announcement: Announcement) -> Announcement {
        self.window.push_back(Entry {
            header: announcement.header,
            is_replacement: announcement.is_replacement,
            stage: Stage::Announcing,
        });
        announcement
    }

    pub fn handle_event(&mut self, event: Event) {
        match (event, &mut self.state) {
            (Event::Promised(promises), ChainState::Promising(round)) => {
                self.state = ChainState::Finishing(Takeover {
                    round: *round,
                    promises,
                    blobs: BTreeMap::new(),
                    awaited: None,
                });
            }
            (Event::Promised(promises), ChainState::Finishing(own)) => own.promises = promises,
            (Event::CandidateStored { header, timestamp }, ChainState::Finishing(own)) => {
                own.blobs.entry(header).or_default().stored_at = Some(timestamp);
            }
            (
                Event::BlobAbsent {
                    header,
                    validators,
                    promise_count,
                },
                ChainState::Finishing(own),
            ) => {
                let blob = own.blobs.entry(header).or_default();
                if blob.promise_count == promise_count {
                    blob.absent = validators;
                }
            }
            (Event::Marked, ChainState::Running(session)) => {
                session.is_marked = true;
                self.final_end = self.final_end.max(session.mark.next_sequence);
            }
            (Event::Announced { sequence }, _) => self.set_stage(sequence, Stage::Announced),
            (Event::Certified(certificate), _) => {
                if let Some(header) = certificate.subject.state_header() {
                    self.set_stage(header.sequence, Stage::Certified(certificate));
                }
            }
            _ => {}
        }
        self.advance_window();
        self.state = match std::mem::replace(&mut self.state, ChainState::Idle) {
            ChainState::Finishing(takeover) => self.advance_takeover(takeover),
            state => state,
        };
    }

    fn set_stage(&mut self, sequence: u64, stage: Stage) {
        let mut entries = self.window.iter_mut();
        if let Some(entry) = entries.find(|entry| entry.header.sequence == sequence) {
            entry.stage = stage;
        }
    }

    fn advance_window(&mut self) {
        let (is_running, has_rival) = match &self.state {
            ChainState::Running(session) => (true, session.has_rival),
            // The mark follows, and has a quorum store the last candidate's certificate.
            _ => (false, false),
        };
        let entries = self.window.iter_mut();
        for entry in entries.take_while(|entry| !matches!(entry.stage, Stage::Announcing)) {
            if let Stage::Announced = entry.stage {
                entry.stage = Stage::Signed;
                self.steps.push_back(Step::Sign {
                    header: entry.header,
                    is_replacement: entry.is_replacement,
                    has_rival,
                });
            }
        }
        while let Some(Entry {
            stage: Stage::Certified(certificate),
            ..
        }) = (self.window).pop_front_if(|entry| matches!(entry.stage, Stage::Certified(_)))
        {
            self.head = Some(Verified::clone(&certificate));
            self.steps.push_back(Step::Release(*certificate));
            if is_running {
                self.final_end = self.next_sequence();
            }
        }
    }

    /// Appends the candidates whose blobs are stored, and starts to store those after them. A sequence
    /// counts as free only once the window is empty, so that late promises can still show a candidate.
    fn advance_takeover(&mut self, mut takeover: Takeover) -> ChainState {
        if let Some(head) = takeover.promises.head() {
            self.adopt_head(head);
        }
        takeover.awaited = None;
        let mut previous = self.get_last_header().copied();
        loop {
            let (candidate, needs_offer) = match takeover.promises.find_successor(previous.as_ref())
            {
                Successor::Candidate(candidate) => (candidate, false),
                Successor::Dropped(candidate) => (candidate, true),
                Successor::Free if takeover.awaited.is_none() && self.window.is_empty() => {
                    return self.end_takeover(&takeover, false);
                }
                Successor::Free | Successor::Certified => return ChainState::Finishing(takeover),
            };
            let Candidate {
                header,
                is_replacement,
                round: earlier_round,
                keepers,
            } = candidate;
            let promise_count = takeover.promises.promise_count();
            // A validator that lacked its fragment may have accepted it before its late promise.
            let is_outdated = |blob: &CandidateBlob| {
                blob.promise_count < promise_count
                    && takeover.promises.is_lost(&header, &blob.absent)
            };
            let blob = takeover.blobs.get(&header);
            if blob.is_none_or(|blob| (blob.needs_offer && !needs_offer) || is_outdated(blob))
                || blob.is_some_and(|blob| blob.stored_at.is_none() && blob.keepers != keepers)
            {
                self.steps.push_back(Step::StoreCandidate {
                    header,
                    needs_offer,
                    keepers,
                    promise_count,
                });
                let blob = takeover.blobs.entry(header).or_default();
                (blob.needs_offer, blob.promise_count) = (needs_offer, promise_count);
                blob.keepers = keepers;
                blob.absent.clear();
            }
            let blob = &takeover.blobs[&header];
            match blob.stored_at {
                _ if takeover.awaited.is_some() => {}
                Some(timestamp) => {
                    let round = takeover.round;
                    let announcement = self.append_entry(Announcement {
                        round,
                        header,
                        is_replacement,
                    });
                    (self.steps).push_back(Step::ConfirmCandidate {
                        announcement,
                        timestamp,
                        is_upload: keepers == Keepers::Enough,
                        earlier_round: earlier_round.map(Box::new),
                    });
                }
                None if self.window.is_empty()
                    && takeover.promises.is_lost(&header, &blob.absent) =>
                {
                    return self.end_takeover(&takeover, true);
                }
                None => takeover.awaited = Some(header),
            }
            previous = Some(header);
        }
    }

    fn end_takeover(&mut self, takeover: &Takeover, has_lost_header: bool) -> ChainState {
        let (promises, next_sequence) = (&takeover.promises, self.next_sequence());
        let mark = Box::new(MarkPlan {
            round: takeover.round,
            head: self.head.clone(),
            next_sequence,
            replacement_end: promises.compute_replacement_end(
                &takeover.round,
                next_sequence,
                has_lost_header,
            ),
        });
        self.steps.push_back(Step::EndTakeover {
            next_sequence,
            marked_round: promises.get_marked_round(),
        });
        self.steps.push_back(Step::SendMark(mark.clone()));
        ChainState::Running(Session {
            mark,
            is_marked: false,
            has_rival: has_lost_header || promises.has_lock_from(next_sequence),
        })
    }
}
