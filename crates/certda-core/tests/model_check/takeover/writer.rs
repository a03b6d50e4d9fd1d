//! Runs the steps of the product's `Chain` as the writer's driver does, and caches the results.

use super::announcement::Announcement;
use super::chain::{Chain, Event, Step};
use super::promises::View;
use super::state::{IndexSet, SEQUENCE_COUNT, list_indexes};
use super::*;
use crate::fixtures::{KEY_STEP, create_certificate, create_header, create_round};
use certda_core::{AppId, Keepers, Subject, Timestamp, ValidatorIndex, Verified};
use rustc_hash::FxBuildHasher;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriterId(u32);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Request {
    pub message: Message,
    /// The answers that the writer waits for. The message stays deliverable without any.
    pub required_count: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CandidateUpload {
    pub needs_offer: bool,
    pub keepers: Keepers,
    promise_count: usize,
    /// The validators that were last reported to lack their fragments.
    pub absent: IndexSet,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Writer {
    pub round: u8,
    chain: Chain,
    /// Sorted.
    pub requests: Vec<Request>,
    /// Until the takeover ends.
    pub view: Option<View>,
    pub uploads: BTreeMap<Path, CandidateUpload>,
    /// The headers for which the app has called this writer.
    pub posts: BTreeSet<Path>,
    /// It has reported that no earlier writer's header can follow this one.
    pub final_head: Option<Path>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WriterInput {
    Promised(View),
    /// With whether a call of the app has supplied the block.
    CandidateStored(Path, bool),
    BlobAbsent(Path, IndexSet),
    /// It has its required answers or votes.
    Accepted(Message),
    /// Of every header after the window, up to this one.
    Post(Path),
    Retry(IntendedPath),
    /// See [`Mutation::Ancestor`].
    SkipAnswers(Path),
}

/// The bit of `message` among a node's answers to one writer. Votes are read from the locks instead.
pub fn get_answer_bit(message: Message) -> u16 {
    match message {
        Message::Mark { .. } => 1,
        Message::Intent(intended) => {
            let stage_index = match intended.stage {
                IntentStage::Prepared { timestamp, .. } => 1 + usize::from(timestamp),
                _ => 0,
            };
            1 << (stage_index * SEQUENCE_COUNT + intended.path.len())
        }
        _ => 0,
    }
}

fn create_prepared_stage(scenario: &Scenario) -> IntentStage {
    IntentStage::Prepared {
        fast_quorum: u8::try_from(scenario.fast_quorum).expect("the committee is small"),
        timestamp: 0,
    }
}

impl Writer {
    /// The header that a new post would follow, unless the app has posted or the chain accepts none.
    pub fn find_post_predecessor(&self) -> Option<Path> {
        let head = self
            .chain
            .head()
            .and_then(|head| head.subject.state_header());
        let head = head.map(Path::from_header).unwrap_or_default();
        let is_mark = |request: &Request| matches!(request.message, Message::Mark { head: own, .. } if own == head);
        let has_posted = !self.chain.is_window_empty()
            || !(self.requests.iter().any(is_mark) || self.final_head == Some(head));
        (self.chain.accepts_blocks() && !has_posted).then_some(head)
    }

    fn send_request(&mut self, message: Message, required_count: usize) {
        let required_count = Some(required_count);
        self.requests.push(Request {
            message,
            required_count,
        });
    }

    fn end_requests(&mut self, is_ended: impl Fn(Message) -> bool) {
        let requests = self.requests.iter_mut().filter(|own| is_ended(own.message));
        requests.for_each(|own| own.required_count = None);
    }

    fn send_intent(&mut self, announcement: Announcement, stage: IntentStage, scenario: &Scenario) {
        let intended = IntendedPath {
            path: Path::from_header(&announcement.header),
            round: self.round,
            is_replacement: announcement.is_replacement,
            stage,
        };
        self.send_request(
            Message::Intent(intended),
            scenario.get_thresholds().quorum(),
        );
    }

    fn end_announcement(&mut self, path: Path) {
        self.end_requests(|own| matches!(own, Message::Intent(own) if own.path == path));
        let sequence = path.len() as u64 - 1;
        self.chain.handle_event(Event::Announced { sequence });
    }

    /// As `Announcement::prepare_intent`: a quorum earns the confirmation, and a fast quorum the signature.
    fn handle_prepared(&mut self, intended: IntendedPath, scenario: &Scenario) {
        let fast_quorum =
            scenario.fast_quorum - usize::from(scenario.mutation == Some(Mutation::FastQuorum));
        let mut requests = self.requests.iter_mut();
        let request = requests.find(|own| own.message == Message::Intent(intended));
        let required_count = &mut request.expect("the request was sent").required_count;
        if required_count.replace(fast_quorum) >= Some(fast_quorum) {
            return self.end_announcement(intended.path);
        }
        let stage = IntentStage::ConfirmedUpload;
        let confirmation = Message::Intent(IntendedPath { stage, ..intended });
        self.send_request(confirmation, scenario.get_thresholds().quorum());
    }

    fn handle_acceptance(&mut self, message: Message, scenario: &Scenario) {
        let event = match message {
            Message::Intent(intended)
                if !matches!(intended.stage, IntentStage::Prepared { .. }) =>
            {
                return self.end_announcement(intended.path);
            }
            Message::Intent(intended) => return self.handle_prepared(intended, scenario),
            Message::Proposal(signed) => {
                let subject = Subject::State(create_header(signed.path.as_str()));
                Event::Certified(Box::new(Verified::new_unchecked(create_certificate(
                    subject,
                ))))
            }
            Message::Mark { head, .. } => {
                self.final_head = Some(head);
                Event::Marked
            }
            _ => unreachable!("a writer does not send {message:?}"),
        };
        self.end_requests(|own| own == message);
        self.chain.handle_event(event);
    }

    fn handle_input(&mut self, input: WriterInput, scenario: &Scenario, promises: &PromiseTable) {
        match input {
            WriterInput::Promised(view) => {
                self.view = Some(view);
                let promises = promises.get_promises(view.id).clone();
                self.chain.handle_event(Event::Promised(Box::new(promises)));
            }
            WriterInput::CandidateStored(path, is_offered) => {
                self.uploads.remove(&path);
                self.posts.extend(is_offered.then_some(path));
                let (header, timestamp) = (create_header(path.as_str()), Timestamp(0));
                self.chain
                    .handle_event(Event::CandidateStored { header, timestamp });
            }
            WriterInput::BlobAbsent(path, absent) => {
                self.uploads
                    .entry(path)
                    .and_modify(|own| own.absent = absent);
                let to_validator =
                    |index| ValidatorIndex(u16::try_from(index).expect("index is small"));
                self.chain.handle_event(Event::BlobAbsent {
                    header: create_header(path.as_str()),
                    validators: list_indexes(absent).map(to_validator).collect(),
                    promise_count: self.uploads[&path].promise_count,
                });
            }
            WriterInput::Accepted(message) => self.handle_acceptance(message, scenario),
            WriterInput::Post(top) => {
                let start = self
                    .find_post_predecessor()
                    .expect("the chain accepts blocks");
                for path in (start.len()..top.len()).map(|length| top.truncate_to(length + 1)) {
                    let header = create_header(path.as_str());
                    let announcement = self.chain.append_block(header.blob_id, header.state_root);
                    let announcement = announcement.expect("the chain accepts blocks");
                    let stage = match scenario.posts_states {
                        true => IntentStage::Confirmed,
                        false => create_prepared_stage(scenario),
                    };
                    self.send_intent(announcement, stage, scenario);
                    self.posts.insert(path);
                }
            }
            WriterInput::Retry(mut intended) => {
                self.end_requests(|own| own == Message::Intent(intended));
                if let IntentStage::Prepared { timestamp, .. } = &mut intended.stage {
                    *timestamp += 1;
                }
                self.send_request(
                    Message::Intent(intended),
                    scenario.get_thresholds().quorum(),
                );
            }
            WriterInput::SkipAnswers(path) => self.end_announcement(path),
        }
        while let Some(step) = self.chain.poll_step() {
            self.run_step(step, scenario);
        }
        self.requests.sort_unstable();
    }

    fn run_step(&mut self, step: Step, scenario: &Scenario) {
        let (quorum, mutation) = (scenario.get_thresholds().quorum(), scenario.mutation);
        match step {
            // Any certificate may reach any validator.
            Step::SubmitHead(_) | Step::Release(_) => {}
            Step::StoreCandidate {
                header,
                needs_offer,
                keepers,
                promise_count,
            } => {
                let upload = CandidateUpload {
                    needs_offer,
                    keepers,
                    promise_count,
                    absent: 0,
                };
                self.uploads.insert(Path::from_header(&header), upload);
            }
            Step::ConfirmCandidate {
                announcement,
                is_upload,
                ..
            } => {
                let stage = match is_upload {
                    _ if mutation == Some(Mutation::Finish) => create_prepared_stage(scenario),
                    true => IntentStage::ConfirmedUpload,
                    false => IntentStage::Confirmed,
                };
                self.send_intent(announcement, stage, scenario);
            }
            Step::EndTakeover { .. } => (self.view, self.uploads) = (None, BTreeMap::new()),
            Step::SendMark(plan) => {
                let head = plan
                    .head
                    .as_ref()
                    .and_then(|head| head.subject.state_header());
                let mark = Message::Mark {
                    round: self.round,
                    head: head.map(Path::from_header).unwrap_or_default(),
                    // Every end beyond the model's sequences has the same effect.
                    replacement_end: u8::try_from(
                        plan.replacement_end.min(SEQUENCE_COUNT as u64 + 1),
                    )
                    .expect("SEQUENCE_COUNT is small"),
                };
                match mutation {
                    Some(Mutation::Mark) => self.handle_acceptance(mark, scenario),
                    _ => self.send_request(mark, quorum),
                }
            }
            Step::Sign {
                header,
                is_replacement,
                ..
            } => {
                let signed = SignedPath {
                    path: Path::from_header(&header),
                    // Only the order of rival replacements depends on it.
                    timestamp: if scenario.has_replacements() {
                        self.round
                    } else {
                        self.round / KEY_STEP * KEY_STEP + FIRST_ROUND
                    },
                    is_replacement: is_replacement && mutation != Some(Mutation::ReplacementRange),
                };
                self.send_request(Message::Proposal(signed), quorum);
            }
        }
    }
}

pub struct WriterTable {
    scenario: Scenario,
    writers: indexmap::IndexSet<Rc<Writer>, FxBuildHasher>,
    started: FxHashMap<u8, WriterId>,
    results: FxHashMap<(WriterId, WriterInput), WriterId>,
}

impl WriterTable {
    pub fn new(scenario: Scenario) -> Self {
        Self {
            scenario,
            writers: indexmap::IndexSet::default(),
            started: FxHashMap::default(),
            results: FxHashMap::default(),
        }
    }

    pub fn get_writer(&self, id: WriterId) -> &Rc<Writer> {
        &self.writers[id.0 as usize]
    }

    fn insert_writer(&mut self, writer: Writer) -> WriterId {
        let index = self.writers.insert_full(Rc::new(writer)).0;
        WriterId(u32::try_from(index).expect("the table is small"))
    }

    /// One that waits for the promises of `round`.
    pub fn start_writer(&mut self, round: u8) -> WriterId {
        if let Some(id) = self.started.get(&round) {
            return *id;
        }
        let mut chain = Chain::new(AppId::ZERO);
        chain.begin_takeover(create_round(round));
        let id = self.insert_writer(Writer {
            round,
            chain,
            requests: Vec::new(),
            view: None,
            uploads: BTreeMap::new(),
            posts: BTreeSet::new(),
            final_head: None,
        });
        self.started.insert(round, id);
        id
    }

    pub fn apply_input(
        &mut self,
        id: WriterId,
        input: WriterInput,
        promises: &PromiseTable,
    ) -> WriterId {
        if let Some(result) = self.results.get(&(id, input)) {
            return *result;
        }
        let mut writer = Writer::clone(self.get_writer(id));
        writer.handle_input(input, &self.scenario, promises);
        let result = self.insert_writer(writer);
        self.results.insert((id, input), result);
        result
    }
}
