//! An honest app whose hosts are killed while a header has reached only chosen validators.

use super::super::probe::list_app_states;
use super::super::process::Host;
use super::*;
use bytes::Bytes;
use certda_client::WriteError;
use certda_core::{AppGrant, AppState, Credential, Ed25519SecretKey, LockKind, StateHeader};
use certda_net::{CallError, SharedTransport, Transport};
use futures::future::BoxFuture;

/// Far above the promised seconds, and above every wait of completion and catch-up.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Clone, Copy)]
pub(super) enum WriteFlow {
    SingleRoundTrip,
    OneCall,
    TwoCalls,
    TwoCallsWithoutIntent,
}

pub(super) struct AppHost {
    pub host: Host,
    log: MemoryLog,
}

impl AppHost {
    /// Has a correct clock and an empty log.
    fn new(world: &World) -> Self {
        let (host, log) = (world.add_host(), MemoryLog::default());
        world.set_clock_offset(host, Duration::ZERO);
        Self { host, log }
    }
}

pub(super) struct FailoverApp {
    pub world: Arc<World>,
    pub key: Ed25519SecretKey,
    pub grant: AppGrant,
    /// Has the log of sequence 0.
    pub primary: AppHost,
}

impl FailoverApp {
    /// Sets every validator's clock to the true time, and certifies sequence 0.
    pub async fn start_chain(world: &Arc<World>) -> Self {
        (0..world.count_hosts()).for_each(|host| world.set_clock_offset(host, Duration::ZERO));
        let ((key, grant), world) = (world.admit_app("honest"), world.clone());
        let primary = AppHost::new(&world);
        let app = Self {
            world,
            key,
            grant,
            primary,
        };
        assert_eq!(app.continue_chain(&app.primary).await.unwrap(), 0);
        app
    }

    pub fn add_host(&self) -> AppHost {
        AppHost::new(&self.world)
    }

    /// Starts a post whose headers reach only `voters`.
    pub fn start_post(&self, host: &AppHost, flow: WriteFlow, voters: &[u16]) -> Arc<Process> {
        let recipients = to_indexes(voters);
        let (process, writer) = self.start_writer(host, move |validator, request| {
            find_proposed_header(request).is_none() || recipients.contains(&validator)
        });
        let writer = writer.with_single_round_trip(matches!(
            flow,
            WriteFlow::SingleRoundTrip | WriteFlow::TwoCallsWithoutIntent
        ));
        let state_root = StateRoot(self.world.random.draw_bytes());
        process.spawn(async move { drop(post_state(&writer, flow, state_root).await) });
        process
    }

    /// Kills the process of [`Self::start_post`] once all `voters` have voted.
    pub async fn interrupt_post(&self, host: &AppHost, flow: WriteFlow, voters: &[u16]) {
        let process = self.start_post(host, flow, voters);
        let check_votes = async || {
            let states = self.list_states().await;
            let has_voted = |voter: &u16| {
                let locks = states[usize::from(*voter)].locks.get_at_sequence(1);
                locks.iter().any(|lock| lock.kind == LockKind::Own)
            };
            (voters.iter().all(has_voted).then_some(()))
                .ok_or_else(|| format!("not all of {voters:?} have voted at sequence 1"))
        };
        wait_for_success(5, check_votes).await;
        process.kill();
    }

    /// Posts a new state, with retries for [`PROGRESS_TIMEOUT`]. Returns its sequence, or the last error.
    pub async fn continue_chain(&self, host: &AppHost) -> Result<u64, WriteError> {
        let (process, writer) = self.start_writer(host, |_, _| true);
        let state_root = StateRoot(self.world.random.draw_bytes());
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        let result = loop {
            match post_state(&writer, WriteFlow::OneCall, state_root).await {
                Err(_) if Instant::now() < deadline => sleep(Duration::from_secs(10)).await,
                result => break result,
            }
        };
        writer.flush().await;
        process.kill();
        result
    }

    /// The app's state on each running honest validator.
    pub async fn list_states(&self) -> Vec<AppState> {
        list_app_states(&self.world, self.grant.app_id).await
    }

    /// The writer's requests reach a validator only if `is_delivered` accepts them.
    pub fn start_writer(
        &self,
        host: &AppHost,
        is_delivered: impl Fn(ValidatorIndex, &Request) -> bool + Send + Sync + 'static,
    ) -> (Arc<Process>, Writer) {
        let process = Process::start(&self.world, host.host);
        let mut client = self.world.create_client(&process, None);
        let inner = client.transport;
        client.transport = Arc::new(RequestFilter {
            inner,
            is_delivered,
        });
        let (key, grant) = (self.key.clone(), self.grant.clone());
        let writer = Writer::with_log(client, key, grant, host.log.clone());
        (process, writer.unwrap())
    }
}

pub(super) async fn post_state(
    writer: &Writer,
    flow: WriteFlow,
    state_root: StateRoot,
) -> Result<u64, WriteError> {
    let block = Bytes::copy_from_slice(&state_root.0);
    let certificate = match flow {
        WriteFlow::SingleRoundTrip | WriteFlow::OneCall => {
            writer.post_block(block, state_root, None).await?
        }
        WriteFlow::TwoCalls | WriteFlow::TwoCallsWithoutIntent => {
            let blob_certificate = writer.post_blob(block).await?;
            (writer.post_state(&blob_certificate, state_root, None)).await?
        }
    };
    Ok(certificate.subject.state_header().unwrap().sequence)
}

pub(super) fn find_proposed_header(request: &Request) -> Option<StateHeader> {
    match request {
        Request::Propose(proposal) => proposal.body.subject().state_header().copied(),
        _ => None,
    }
}

struct RequestFilter<F> {
    inner: SharedTransport,
    is_delivered: F,
}

impl<F: Fn(ValidatorIndex, &Request) -> bool + Send + Sync + 'static> Transport
    for RequestFilter<F>
{
    fn add_credential(&self, credential: Credential) {
        self.inner.add_credential(credential);
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        match (self.is_delivered)(validator, request) {
            true => self.inner.call(validator, request),
            false => Box::pin(std::future::pending()),
        }
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        if (self.is_delivered)(validator, request) {
            self.inner.notify(validator, request);
        }
    }

    fn received_bytes(&self) -> u64 {
        self.inner.received_bytes()
    }
}
