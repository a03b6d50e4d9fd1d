//! Records when each request of a write was sent and answered, and when the writer's jobs ran.
//!
//! It wraps a client's transport and environment, so a run without `--trace` executes none of it.
//! `scripts/hosts/phases` summarizes the files.

use crate::resources::get_thread_cpu_time;
use anyhow::{Context, Result};
use certda_client::Client;
use certda_core::{
    BlobId, Credential, Fragment, Request, Response, Subject, Timestamp, ValidatorIndex,
};
use certda_net::{
    CallError, Environment, JobClass, Replies, ReplyTag, SharedEnvironment, SharedRequest,
    SharedTransport, Transport,
};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// A response that arrives later than this after its write has returned is recorded as missing.
const LATE_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the tasks of the requests that a validator never answers.
const MAX_RESPONSE_TIME: Duration = Duration::from_secs(30);
/// For each app. A write that outlasts this many jobs is recorded without its first ones.
const MAX_JOB_COUNT: usize = 256;

type SharedReply = Shared<BoxFuture<'static, (Instant, Result<Response, CallError>)>>;

struct SentRequest {
    phase: &'static str,
    validator: ValidatorIndex,
    sent_at: Instant,
    reply: SharedReply,
}

#[derive(Clone, Copy)]
struct Job {
    queued_at: Instant,
    started_at: Instant,
    ended_at: Instant,
    cpu_time: Duration,
}

/// The events of one app that no record holds yet. Those of a failed write stay until the run ends.
#[derive(Default)]
pub(super) struct AppTrace {
    app_index: usize,
    requests: Mutex<HashMap<BlobId, Vec<SentRequest>>>,
    jobs: Mutex<VecDeque<Job>>,
}

/// The validator, when the request was sent, and when it was accepted, if it was.
type RequestRecord = (usize, u128, Option<u128>);

/// One line of a trace file. Times are microseconds from the write's scheduled time.
#[derive(Serialize)]
pub(super) struct WriteRecord {
    app_index: usize,
    scheduled_unix_us: u128,
    called_us: u128,
    returned_us: u128,
    /// The app's `Compute` jobs during the write: queued, started, ended, and the CPU time.
    jobs: Vec<[u128; 4]>,
    phases: BTreeMap<&'static str, Vec<RequestRecord>>,
}

pub(super) struct WriteTimes {
    pub scheduled_unix_time: Duration,
    pub scheduled_at: Instant,
    pub called_at: Instant,
    pub returned_at: Instant,
}

impl AppTrace {
    pub fn new(app_index: usize) -> Self {
        Self {
            app_index,
            ..Self::default()
        }
    }

    /// Returns a client that records its requests and jobs in this trace.
    pub fn wrap_client(self: &Arc<Self>, client: Client) -> Client {
        Client {
            transport: Arc::new(Traced(client.transport, self.clone())),
            environment: Arc::new(Traced(client.environment, self.clone())),
            ..client
        }
    }

    /// Waits for the responses that the write did not need.
    pub async fn build_record(&self, blob_id: BlobId, times: WriteTimes) -> WriteRecord {
        tokio::time::sleep(LATE_RESPONSE_TIMEOUT).await;
        let to_offset_us = |time: Instant| time.duration_since(times.scheduled_at).as_micros();
        let jobs = (self.jobs.lock().iter())
            .filter(|job| (times.called_at..times.returned_at).contains(&job.queued_at))
            .map(|job| {
                let [queued, started, ended] =
                    [job.queued_at, job.started_at, job.ended_at].map(to_offset_us);
                [queued, started, ended, job.cpu_time.as_micros()]
            })
            .collect();
        let requests = self.requests.lock().remove(&blob_id).unwrap_or_default();
        let mut phases = BTreeMap::<_, Vec<_>>::new();
        for request in requests {
            let accepted_us = (request.reply.now_or_never())
                .and_then(|(received_at, result)| result.ok().map(|_| to_offset_us(received_at)));
            let sent_us = to_offset_us(request.sent_at);
            let event = (request.validator.to_usize(), sent_us, accepted_us);
            phases.entry(request.phase).or_default().push(event);
        }
        WriteRecord {
            app_index: self.app_index,
            scheduled_unix_us: times.scheduled_unix_time.as_micros(),
            called_us: to_offset_us(times.called_at),
            returned_us: to_offset_us(times.returned_at),
            jobs,
            phases,
        }
    }
}

/// Writes one JSON object a line.
pub(super) fn write_trace_file(path: &Path, records: &[WriteRecord]) -> Result<()> {
    let mut text = Vec::new();
    for record in records {
        serde_json::to_writer(&mut text, record)?;
        text.push(b'\n');
    }
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

fn find_phase(request: &Request) -> Option<(&'static str, BlobId)> {
    match request {
        Request::Prepare { intent, .. } => Some(("prepare", intent.header.blob_id)),
        Request::ConfirmIntent(intent) => Some(("confirm", intent.header.blob_id)),
        Request::Propose(proposal) => match proposal.body.subject() {
            Subject::Blob { blob_id, .. } => Some(("blob_vote", blob_id)),
            subject => Some(("vote", subject.blob_id())),
        },
        _ => None,
    }
}

struct Traced<T>(T, Arc<AppTrace>);

impl Transport for Traced<SharedTransport> {
    fn add_credential(&self, credential: Credential) {
        self.0.add_credential(credential);
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        self.0.call(validator, request)
    }

    /// Sends the request as a single call, whose future outlives the writer's `replies`. With one
    /// `Replies` for each request, a pool would count concurrent broadcasts and delay them.
    fn send(
        &self,
        tag: ReplyTag,
        request: &SharedRequest,
        fragment: Option<Fragment>,
        replies: &mut Replies,
    ) {
        let Some((phase, blob_id)) = find_phase(request.request()) else {
            return self.0.send(tag, request, fragment, replies);
        };
        let sent_at = Instant::now();
        let call = (self.0).call(tag.validator, &request.attach_fragment(fragment));
        let reply = call.map(|result| (Instant::now(), result)).boxed().shared();
        // Records the time of a response that the writer no longer polls for.
        tokio::spawn(tokio::time::timeout(MAX_RESPONSE_TIME, reply.clone()));
        replies.add_future(tag, reply.clone().map(|(_, result)| result));
        let mut requests = self.1.requests.lock();
        requests.entry(blob_id).or_default().push(SentRequest {
            phase,
            validator: tag.validator,
            sent_at,
            reply,
        });
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        self.0.notify(validator, request);
    }

    fn notify_all(
        &self,
        validators: &mut dyn Iterator<Item = ValidatorIndex>,
        request: &SharedRequest,
    ) {
        self.0.notify_all(validators, request);
    }

    fn count_received_bytes(&self, validator: ValidatorIndex) -> u64 {
        self.0.count_received_bytes(validator)
    }

    fn received_bytes(&self) -> u64 {
        self.0.received_bytes()
    }
}

impl Environment for Traced<SharedEnvironment> {
    fn now(&self) -> Timestamp {
        self.0.now()
    }

    fn generate_seed(&self) -> [u8; 32] {
        self.0.generate_seed()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn_task(task);
    }

    fn spawn_job(&self, class: JobClass, job: Box<dyn FnOnce() + Send>) {
        if !matches!(class, JobClass::Compute | JobClass::ShortCompute) {
            return self.0.spawn_job(class, job);
        }
        let (trace, queued_at) = (self.1.clone(), Instant::now());
        let run_job = move || {
            let (started_at, cpu_time_before) = (Instant::now(), get_thread_cpu_time());
            job();
            let mut jobs = trace.jobs.lock();
            if jobs.len() == MAX_JOB_COUNT {
                jobs.pop_front();
            }
            jobs.push_back(Job {
                queued_at,
                started_at,
                ended_at: Instant::now(),
                cpu_time: get_thread_cpu_time() - cpu_time_before,
            });
        };
        self.0.spawn_job(class, Box::new(run_job));
    }
}
