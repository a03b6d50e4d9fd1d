//! Writes a network fixture with a released commit's own writer and validators. See generate.sh.
//!
//! Each app is one scenario. A filter on the writer's transport stops a write at the intended step,
//! and the validators' locks are checked before they stop.

use certda_client::core::{
    AppId, Credential, Request, Response, StateRoot, ValidatorIndex, encode,
};
use certda_client::{Client, LOG_FILES, Writer, read_network_file};
use certda_net::{CallError, SharedTransport, Transport};
use futures::future::{BoxFuture, FutureExt, join_all, pending};
use parking_lot::Mutex;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, process::Command};

/// Below the age at which validators complete a write.
const INTERRUPTION_TIMEOUT: Duration = Duration::from_millis(800);
const STATE_ROOT: StateRoot = StateRoot([7; 32]);
const ALL: u8 = 0b1111;

const SCENARIOS: &[&str] = &[
    "empty",
    "plain",
    "unsent",
    "locked-1",
    "locked-2",
    "locked-3",
    "hidden-certificate",
    "window-1",
    "window-2",
    "stale-log-1",
    "stale-log-2",
    "fence",
    "pending-replacement",
    "certified-replacement",
    "lost-directory",
    "lost-blob",
];
/// Only for a release with intents. Before them, every app wrote in one round trip.
const INTENT_SCENARIOS: &[&str] = &["intent-1", "intent-4", "cancellation", "single-round-trip"];

/// For each kind of request, a bitmap of the validators that receive it.
#[derive(Clone, Copy)]
struct Filter {
    any: u8,
    blobs: u8,
    intents: u8,
    headers: u8,
    certificates: u8,
    should_drop_votes: bool,
}

const OPEN: Filter = Filter {
    any: ALL,
    blobs: ALL,
    intents: ALL,
    headers: ALL,
    certificates: ALL,
    should_drop_votes: false,
};
const UNSENT: Filter = Filter {
    blobs: 0,
    intents: 0,
    headers: 0,
    ..OPEN
};

fn limit_headers(headers: u8) -> Filter {
    Filter {
        headers,
        should_drop_votes: true,
        ..OPEN
    }
}

struct FilteredTransport {
    inner: SharedTransport,
    filter: Mutex<Filter>,
}

impl FilteredTransport {
    /// Whether the request is sent, and whether its response is returned. It reads the wire tags,
    /// since the releases have different `Request` variants.
    fn classify_request(&self, validator: ValidatorIndex, request: &Request) -> (bool, bool) {
        let filter = *self.filter.lock();
        let (bitmap, is_answered) = match encode(request)[..] {
            [1, 0, ..] | [33, ..] => (filter.blobs, true),
            [1, 1, ..] => (filter.headers, !filter.should_drop_votes),
            [2, ..] => (filter.certificates, true),
            [30, ..] => (filter.intents, true),
            _ => (ALL, true),
        };
        ((bitmap & filter.any) >> validator.0 & 1 == 1, is_answered)
    }
}

impl Transport for FilteredTransport {
    fn add_credential(&self, credential: Credential) {
        self.inner.add_credential(credential);
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        let (is_sent, is_answered) = self.classify_request(validator, request);
        let response = is_sent.then(|| self.inner.call(validator, request));
        response
            .filter(|_| is_answered)
            .unwrap_or(pending().boxed())
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        if self.classify_request(validator, request).0 {
            self.inner.notify(validator, request);
        }
    }

    fn received_bytes(&self) -> u64 {
        self.inner.received_bytes()
    }
}

fn create_client() -> Client {
    Client::new(read_network_file(Path::new("net/network.toml")).unwrap())
}

/// A writer that sends nothing once it is dropped, like a killed process.
struct FilteredWriter {
    writer: Writer,
    transport: Arc<FilteredTransport>,
}

impl FilteredWriter {
    async fn open(directory: &Path) -> Self {
        let mut client = create_client();
        let transport = Arc::new(FilteredTransport {
            inner: client.transport.clone(),
            filter: Mutex::new(OPEN),
        });
        client.transport = transport.clone();
        let writer = Writer::open(client, directory).await.unwrap();
        Self { writer, transport }
    }

    fn set_filter(&self, filter: Filter) {
        *self.transport.filter.lock() = filter;
    }

    /// Posts `blocks` from sequence 2 on, and asserts that none is acknowledged.
    async fn interrupt_posts(&self, filter: Filter, blocks: &[String]) {
        self.set_filter(filter);
        join_all((2..).zip(blocks).map(|(sequence, block)| async move {
            let post = (self.writer).post_block(block.clone().into(), STATE_ROOT, Some(sequence));
            let result = tokio::time::timeout(INTERRUPTION_TIMEOUT, post).await;
            assert!(result.is_err(), "{block}: {result:?}");
        }))
        .await;
        self.set_filter(Filter { any: 0, ..OPEN });
    }
}

impl Drop for FilteredWriter {
    fn drop(&mut self) {
        self.set_filter(Filter { any: 0, ..OPEN });
    }
}

struct App {
    scenario: &'static str,
    directory: PathBuf,
    writer: Option<FilteredWriter>,
    app_id: AppId,
    acknowledged: Vec<serde_json::Value>,
    pending: Vec<String>,
    lock_count: u32,
}

impl App {
    async fn open(index: usize, scenario: &'static str, has_intents: bool) -> Self {
        let directory = PathBuf::from(format!("net/apps/app-{index}"));
        // These need a header whose blob is on one validator only.
        let is_single_round_trip = ["single-round-trip", "fence", "lost-blob"].contains(&scenario)
            || scenario.ends_with("replacement");
        if has_intents && is_single_round_trip {
            fs::write(directory.join("single-round-trip"), "").unwrap();
        }
        let writer = FilteredWriter::open(&directory).await;
        let mut app = Self {
            scenario,
            directory,
            app_id: writer.writer.app_id(),
            writer: Some(writer),
            acknowledged: Vec::new(),
            pending: Vec::new(),
            lock_count: 0,
        };
        if scenario != "empty" {
            app.post_block("first").await;
            app.post_block("second").await;
            app.get_writer().writer.flush().await;
        }
        app
    }

    fn get_writer(&self) -> &FilteredWriter {
        self.writer.as_ref().unwrap()
    }

    /// Longer than a fragment, so that one validator cannot decode it.
    fn create_block(&self, label: &str) -> String {
        format!("{:.<160}", format!("{} {label} ", self.scenario))
    }

    async fn post_block(&mut self, label: &str) {
        let (block, sequence) = (self.create_block(label), self.acknowledged.len() as u64);
        let writer = &self.get_writer().writer;
        let post = writer.post_block(block.clone().into(), STATE_ROOT, Some(sequence));
        let header_hash = post.await.unwrap().subject.compute_hash().to_string();
        (self.acknowledged).push(json!({ "block": block, "header_hash": header_hash }));
    }

    async fn leave_pending(&mut self, filter: Filter, block_count: usize) {
        let create_block = |index| self.create_block(&format!("pending {index}"));
        self.pending = (0..block_count).map(create_block).collect();
        self.lock_count = filter.headers.count_ones();
        self.get_writer()
            .interrupt_posts(filter, &self.pending)
            .await;
    }

    fn delete_log(&mut self) {
        self.writer = None;
        for name in LOG_FILES {
            fs::remove_file(self.directory.join(name)).unwrap();
        }
    }

    /// Interrupts a post, loses the log, and has a new writer report that sequence as free.
    async fn abandon_block(&mut self, filter: Filter, reachable_validators: u8) {
        let block = self.create_block("abandoned");
        self.get_writer().interrupt_posts(filter, &[block]).await;
        self.delete_log();
        let writer = FilteredWriter::open(&self.directory).await;
        writer.set_filter(Filter {
            any: reachable_validators,
            ..OPEN
        });
        assert_eq!(writer.writer.synchronize().await.unwrap(), 2);
        self.writer = Some(writer);
    }

    fn get_copy_directory(&self) -> PathBuf {
        PathBuf::from(format!("copy-{}", self.scenario))
    }

    /// The steps whose result the validators do not change with time.
    async fn run_early_steps(&mut self) {
        match self.scenario {
            "plain" => {
                self.post_block("third").await;
                self.get_writer().writer.flush().await;
            }
            "stale-log-1" | "stale-log-2" => {
                let copy = self.get_copy_directory();
                dircpy::copy_dir(&self.directory, &copy).unwrap();
                let writer = FilteredWriter::open(&copy).await;
                assert_eq!(writer.writer.synchronize().await.unwrap(), 2);
                (writer.interrupt_posts(UNSENT, &[self.create_block("rival")])).await;
                drop(writer);
                assert_eq!(self.get_writer().writer.synchronize().await.unwrap(), 2);
            }
            "cancellation" => {
                let filter = Filter {
                    intents: 0b0001,
                    ..OPEN
                };
                self.abandon_block(filter, 0b1110).await;
            }
            "fence" => {
                self.abandon_block(limit_headers(0b0001), ALL).await;
                // Commit 43a83c5 collects denials only for a post.
                let block = self.create_block("unsent replacement");
                self.get_writer().interrupt_posts(UNSENT, &[block]).await;
            }
            "pending-replacement" => self.abandon_block(limit_headers(0b0001), ALL).await,
            "certified-replacement" => {
                self.abandon_block(limit_headers(0b0001), ALL).await;
                self.post_block("replacement").await;
                self.get_writer().writer.flush().await;
            }
            _ => {}
        }
    }

    /// The steps that the validators must have no time to complete.
    async fn run_last_step(&mut self) {
        let limit_intents = |intents| Filter {
            intents,
            headers: 0,
            ..OPEN
        };
        match self.scenario {
            "unsent" => self.leave_pending(UNSENT, 1).await,
            "intent-1" => self.leave_pending(limit_intents(0b0001), 1).await,
            "intent-4" => self.leave_pending(limit_intents(ALL), 1).await,
            "locked-1" | "single-round-trip" | "stale-log-1" | "lost-blob" => {
                self.leave_pending(limit_headers(0b0001), 1).await;
            }
            "locked-2" | "stale-log-2" | "lost-directory" => {
                self.leave_pending(limit_headers(0b0011), 1).await;
            }
            "locked-3" => self.leave_pending(limit_headers(0b0111), 1).await,
            "window-1" => self.leave_pending(limit_headers(0b0010), 4).await,
            "window-2" => self.leave_pending(limit_headers(0b0110), 4).await,
            "pending-replacement" => self.leave_pending(limit_headers(0b0110), 1).await,
            "hidden-certificate" => {
                self.get_writer().set_filter(Filter {
                    certificates: 0,
                    ..OPEN
                });
                self.post_block("hidden").await;
            }
            _ => {}
        }
    }

    /// Asserts that the validators hold what the scenario's name says.
    async fn check_validators(&self, client: &Client) {
        let request = Request::GetStates {
            app_id: self.app_id,
            from: 0,
            count: 0,
        };
        let mut states = Vec::new();
        for index in 0..4 {
            match client.transport.call(ValidatorIndex(index), &request).await {
                Ok(Response::States(answer)) => states.push(answer.app_state),
                other => panic!("{other:?}"),
            }
        }
        let lock_counts = Vec::from_iter(states.iter().map(|state| state.locks.len()));
        let locks = states.iter().flat_map(|state| state.locks.iter());
        let replacement_count = locks.filter(|lock| lock.proposal.denials.is_some()).count();
        let fence_count = states.iter().filter(|state| state.fence.is_some()).count();
        println!(
            "{}: locks {lock_counts:?}, fences {fence_count}",
            self.scenario
        );
        let (expected_lock_count, expected_replacement_count) = match self.scenario {
            "hidden-certificate" => (4, 0),
            "fence" => (1, 0),
            "pending-replacement" => (3, 2),
            _ => (self.lock_count as usize * self.pending.len(), 0),
        };
        assert_eq!(lock_counts.iter().sum::<usize>(), expected_lock_count);
        assert_eq!(replacement_count, expected_replacement_count);
        assert!(fence_count >= 3 || self.scenario != "fence");
    }

    fn finish_directory(&mut self) -> serde_json::Value {
        self.writer = None;
        if self.scenario.starts_with("lost-") {
            self.delete_log();
        }
        let has_rival = self.scenario.starts_with("stale-log");
        if has_rival {
            fs::remove_dir_all(&self.directory).unwrap();
            fs::rename(self.get_copy_directory(), &self.directory).unwrap();
        }
        json!({
            "scenario": self.scenario,
            "directory": self.directory,
            "app_id": self.app_id.to_string(),
            "acknowledged": self.acknowledged,
            "pending": self.pending,
            "lock_count": self.lock_count,
            "logged_rival": has_rival.then(|| self.create_block("rival")),
        })
    }
}

fn run_certda(arguments: &str) {
    let status = Command::new("certda").args(arguments.split(' ')).status();
    assert!(status.unwrap().success(), "{arguments}");
}

#[tokio::main]
async fn main() {
    let has_intents = std::env::args().nth(1).unwrap() != "43a83c5";
    let intent_scenarios = INTENT_SCENARIOS.iter().filter(|_| has_intents);
    let scenarios = Vec::from_iter(SCENARIOS.iter().chain(intent_scenarios));
    let app_count = scenarios.len();
    run_certda(&format!(
        "localnet up --dir net --base-port 16600 --apps {app_count}"
    ));

    let open_app =
        |(index, scenario): (usize, &&'static str)| App::open(index, scenario, has_intents);
    let mut apps = join_all(scenarios.into_iter().enumerate().map(open_app)).await;
    run_certda("audit replay --all --output-dir export --network net/network.toml");
    join_all(apps.iter_mut().map(App::run_early_steps)).await;
    // Longer than the checkpoint interval, so that only the last steps are in the log's tail.
    tokio::time::sleep(Duration::from_secs(12)).await;
    join_all(apps.iter_mut().map(App::run_last_step)).await;
    let client = create_client();
    for app in &apps {
        app.check_validators(&client).await;
    }
    // Validators 1 and 3 have the last steps in the log's tail, and the others in a checkpoint.
    run_certda("localnet kill --dir net 1 3");
    run_certda("localnet down --dir net 0 2");

    let expectations = Vec::from_iter(apps.iter_mut().map(App::finish_directory));
    let text = serde_json::to_string_pretty(&expectations).unwrap();
    fs::write("expectations.json", text + "\n").unwrap();
}
