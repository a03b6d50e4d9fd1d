//! An honest app whose hosts are killed while a header has reached only chosen validators.

use super::super::probe::list_app_states;
use super::super::process::Host;
use super::super::request_filter::filter_requests;
use super::*;
use bytes::Bytes;
use certda_client::WriteError;
use certda_core::{AppGrant, AppState, Ed25519SecretKey, LockKind, StateHeader};

/// Far above the promised seconds, and above every wait of completion and catch-up.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Clone, Copy, Debug)]
pub(super) enum WriteFlow {
    OneCall,
    /// `OneCall` with a `fast_quorum` of `q`.
    FastQuorum,
    /// `OneCall` with a `fast_quorum` of `n - 1`.
    AllButOne,
    TwoCalls,
}

pub(super) struct FailoverApp {
    pub world: Arc<World>,
    pub key: Ed25519SecretKey,
    pub grant: AppGrant,
    /// Has posted sequence 0.
    pub primary: Host,
}

/// The new host has a correct clock.
fn add_host(world: &World) -> Host {
    let host = world.add_host();
    world.set_clock_offset(host, Duration::ZERO);
    host
}

impl FailoverApp {
    /// Sets every validator's clock to the true time, and certifies sequence 0.
    pub async fn start_chain(world: &Arc<World>) -> Self {
        (0..world.count_hosts()).for_each(|host| world.set_clock_offset(host, Duration::ZERO));
        let ((key, grant), world) = (world.admit_app("honest"), world.clone());
        world.proposals.lock().add_honest_app(key.app_id());
        let primary = add_host(&world);
        let app = Self {
            world,
            key,
            grant,
            primary,
        };
        assert_eq!(app.continue_chain(app.primary).await.unwrap(), 0);
        app
    }

    pub fn add_host(&self) -> Host {
        add_host(&self.world)
    }

    /// Starts a post whose requests reach only `recipients` if `is_restricted` accepts them.
    fn start_post(
        &self,
        host: Host,
        flow: WriteFlow,
        recipients: &[u16],
        is_restricted: fn(&Request) -> bool,
    ) -> (Arc<Process>, StateRoot) {
        let recipients = to_indexes(recipients);
        let (process, writer) = self.start_writer(host, move |validator, request| {
            !is_restricted(request) || recipients.contains(&validator)
        });
        let thresholds = self.world.scenario.thresholds;
        let fast_quorum = match flow {
            WriteFlow::FastQuorum => thresholds.quorum(),
            WriteFlow::AllButOne => thresholds.validator_count() - 1,
            WriteFlow::OneCall | WriteFlow::TwoCalls => thresholds.validator_count(),
        };
        let writer = writer.with_fast_quorum(fast_quorum).unwrap();
        let state_root = StateRoot(self.world.random.draw_bytes());
        process.spawn(async move { drop(post_state(&writer, flow, state_root).await) });
        (process, state_root)
    }

    /// Kills a writer whose prepared intent has reached only `holders`. Returns its state root.
    pub async fn interrupt_prepare(
        &self,
        host: Host,
        flow: WriteFlow,
        holders: &[u16],
    ) -> StateRoot {
        let is_prepare = |request: &Request| matches!(request, Request::Prepare { .. });
        let (process, state_root) = self.start_post(host, flow, holders, is_prepare);
        let (codec, block) = (self.world.network.codec(), create_block(state_root));
        let blob_id = codec
            .encode_blob(self.grant.app_id, block)
            .unwrap()
            .blob_id();
        let check_holders = async || match list_holders(&self.world, blob_id).await {
            found if found == to_indexes(holders) => Ok(()),
            found => Err(format!("the prepared blob is on {found:?}")),
        };
        wait_for_success(5, check_holders).await;
        process.kill();
        state_root
    }

    /// Kills a writer whose signed header has reached only `voters`, once they have voted.
    pub async fn interrupt_post(&self, host: Host, flow: WriteFlow, voters: &[u16]) {
        let is_header = |request: &Request| find_proposed_header(request).is_some();
        let (process, _) = self.start_post(host, flow, voters, is_header);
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
    pub async fn continue_chain(&self, host: Host) -> Result<u64, WriteError> {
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
        host: Host,
        is_delivered: impl Fn(ValidatorIndex, &Request) -> bool + Send + Sync + 'static,
    ) -> (Arc<Process>, Writer) {
        let process = Process::start(&self.world, host);
        let client = filter_requests(self.world.create_client(&process, None), is_delivered);
        let writer = Writer::new(client, self.key.clone(), self.grant.clone());
        (process, writer.unwrap())
    }
}

pub(super) fn create_block(state_root: StateRoot) -> Bytes {
    Bytes::copy_from_slice(&state_root.0)
}

pub(super) async fn post_state(
    writer: &Writer,
    flow: WriteFlow,
    state_root: StateRoot,
) -> Result<u64, WriteError> {
    let block = create_block(state_root);
    let certificate = match flow {
        WriteFlow::OneCall | WriteFlow::FastQuorum | WriteFlow::AllButOne => {
            writer.post_block(block, state_root, None).await?
        }
        WriteFlow::TwoCalls => {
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
