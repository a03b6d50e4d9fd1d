//! Moves a client to the validators' epoch (H4 of journal/epochs.md).
//!
//! Only a failed call starts a fetch, so following costs nothing while the epoch lasts. Amendments
//! verify themselves: a faulty validator can delay a fetch, and cannot change its result.

use crate::{Client, NetworkCache};
use certda_core::{Epoch, Network, Refusal, Request, Response, ValidatorIndex};
use certda_net::{CallError, JobClass, OrderedWatch, fetch_amendments};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// The number of concurrent fetches doubles at this interval, until one succeeds.
const HEDGE_INTERVAL: Duration = Duration::from_millis(100);
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Between two fetches from one validator that find no amendment, and two equal submissions to it.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a validator counts as unreachable after a failed call, at most.
const UNREACHABLE_PERIOD: Duration = Duration::from_secs(20);
/// A slow disk delays the writes that wait for the new epoch by at most this.
const STORE_TIMEOUT: Duration = Duration::from_millis(250);
const EPOCH_CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// How long a finished operation waits for the fetches that its errors have started.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Fetches the amendments that a [`Client`] lacks. Clones share their fetches.
#[derive(Clone, Default)]
pub struct EpochFollower(Arc<FollowerState>);

#[derive(Default)]
struct FollowerState {
    is_disabled: bool,
    cache: Option<NetworkCache>,
    schedule: Mutex<Schedule>,
    /// The fetches that have not ended. It also changes after each change of the epoch.
    fetch_count: OrderedWatch<u32>,
}

#[derive(Default)]
struct Schedule {
    /// When each validator may be asked again. `None` during its fetch.
    retry_times: BTreeMap<ValidatorIndex, Option<Instant>>,
    /// The latest amendment that each lagging validator was sent, and when.
    submissions: BTreeMap<ValidatorIndex, (Epoch, Instant)>,
    unreachable_validators: BTreeSet<ValidatorIndex>,
    unreachable_until: Option<Instant>,
}

impl EpochFollower {
    /// For a validator's own client: the validator changes the epoch itself.
    pub fn disabled() -> Self {
        Self(Arc::new(FollowerState {
            is_disabled: true,
            ..FollowerState::default()
        }))
    }

    pub(crate) fn with_cache(cache: NetworkCache) -> Self {
        Self(Arc::new(FollowerState {
            cache: Some(cache),
            ..FollowerState::default()
        }))
    }
}

impl Schedule {
    /// Returns the validators to ask. Of `n - f` reachable ones a correct one reports a later epoch, so
    /// the unreachable ones matter only beyond `max_faulty`. Their identity keys may have changed.
    fn record_unreachable(
        &mut self,
        validator: ValidatorIndex,
        max_faulty: usize,
    ) -> Vec<ValidatorIndex> {
        let now = Instant::now();
        if self.unreachable_until.is_none_or(|until| until <= now) {
            self.unreachable_until = Some(now + UNREACHABLE_PERIOD);
            self.unreachable_validators.clear();
        }
        let is_new = self.unreachable_validators.insert(validator);
        match self.unreachable_validators.len() {
            count if count <= max_faulty => Vec::new(),
            count if count == max_faulty + 1 && is_new => {
                self.unreachable_validators.iter().copied().collect()
            }
            _ => vec![validator],
        }
    }

    /// Returns whether `validator` may be asked now, and then reserves it.
    fn begin_fetch(&mut self, validator: ValidatorIndex) -> bool {
        let now = Instant::now();
        let retry_time = self.retry_times.entry(validator).or_insert(Some(now));
        retry_time.take_if(|time| *time <= now).is_some()
    }
}

impl Client {
    /// Fetches amendments in the background if `error` may mean that this client's epoch has ended, and
    /// sends the next one to a validator that lags. [`Self::call`] does this itself.
    pub fn handle_call_error(&self, validator: ValidatorIndex, error: &CallError) {
        let state = &self.follower.0;
        match *error {
            _ if state.is_disabled => {}
            CallError::Refused(Refusal::WrongEpoch {
                validator_epoch, ..
            }) => match u16::try_from(validator_epoch).map(Epoch) {
                Ok(epoch) if epoch <= self.network.epoch() => self.send_amendment(validator, epoch),
                _ => self.start_fetch(validator, validator_epoch),
            },
            CallError::Unreachable { .. } => {
                let max_faulty = self.network.thresholds().max_faulty();
                let validators = (state.schedule.lock()).record_unreachable(validator, max_faulty);
                for validator in validators {
                    self.start_fetch(validator, u32::MAX);
                }
            }
            _ => {}
        }
    }

    /// Runs `operation` again until it has run within one epoch, for one that does not retry its calls.
    /// An interrupted run is dropped.
    pub async fn repeat_across_epochs<F: Future>(
        &self,
        mut operation: impl FnMut() -> F,
    ) -> F::Output {
        loop {
            let epoch = self.network.epoch();
            let run = async {
                let output = operation().await;
                self.wait_for_fetches().await;
                output
            };
            tokio::select! {
                biased;
                () = self.wait_for_epoch_end(epoch) => {}
                output = run => if self.network.epoch() == epoch {
                    return output;
                }
            }
        }
    }

    /// [`Self::call`], repeated for up to 2 s while `validator` and this client are in different
    /// epochs. Each refusal makes the one that lags receive the amendment.
    pub async fn call_in_latest_epoch(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> Result<Response, CallError> {
        let mut deadline = None;
        loop {
            let epoch = self.network.epoch();
            let result = self.call(validator, request).await;
            let is_epoch_change = match &result {
                Ok(_) => false,
                Err(CallError::Refused(Refusal::WrongEpoch { .. })) => true,
                Err(_) => self.network.epoch() != epoch,
            };
            let now = Instant::now();
            if !is_epoch_change || now >= *deadline.get_or_insert(now + SETTLE_TIMEOUT) {
                return result;
            }
            sleep(EPOCH_CHANGE_POLL_INTERVAL).await;
        }
    }

    /// Waits for the fetches that earlier errors have started, up to a timeout.
    pub(crate) async fn wait_for_fetches(&self) {
        let fetch_count = &self.follower.0.fetch_count;
        let _ = timeout(SETTLE_TIMEOUT, fetch_count.wait_for(|count| *count == 0)).await;
    }

    /// Returns once this client has fetched an epoch after `epoch`.
    pub fn wait_for_epoch_end(&self, epoch: Epoch) -> impl Future<Output = ()> + Send + use<> {
        let (follower, network) = (self.follower.clone(), self.network.clone());
        async move {
            follower
                .0
                .fetch_count
                .wait_for(|_| network.epoch() != epoch)
                .await;
        }
    }

    /// A faulty validator may have revealed the amendment after `epoch` to this client alone.
    fn send_amendment(&self, validator: ValidatorIndex, epoch: Epoch) {
        let Some(certified) = self.network.list_amendments(epoch).next() else {
            return;
        };
        let (now, mut schedule) = (Instant::now(), self.follower.0.schedule.lock());
        let is_due = |(sent_epoch, sent_at): &(Epoch, Instant)| {
            *sent_epoch < epoch || *sent_at + RETRY_INTERVAL <= now
        };
        if schedule.submissions.get(&validator).is_none_or(is_due) {
            schedule.submissions.insert(validator, (epoch, now));
            drop(schedule);
            let request = Request::SubmitAmendment(Box::new(certified.clone()));
            self.transport.notify(validator, &request);
        }
    }

    fn start_fetch(&self, validator: ValidatorIndex, target_epoch: u32) {
        let state = &self.follower.0;
        if !state.schedule.lock().begin_fetch(validator) {
            return;
        }
        let mut delay = Duration::ZERO;
        state.fetch_count.send_modify(|count| {
            *count += 1;
            delay = HEDGE_INTERVAL * count.ilog2();
        });
        let (client, network) = (self.clone(), self.network.get_latest());
        self.environment.spawn(async move {
            let fetch = async {
                sleep(delay).await;
                let later = client.fetch_pages(validator, &network, target_epoch).await;
                client.enter_epoch(Arc::new(later?)).await;
                Some(())
            };
            tokio::select! {
                biased;
                () = client.wait_for_epoch_end(network.epoch()) => {}
                _ = fetch => {}
            }
            let state = &client.follower.0;
            let retry_time = match client.network.epoch() == network.epoch() {
                true => Instant::now() + RETRY_INTERVAL,
                false => Instant::now(),
            };
            (state.schedule.lock().retry_times).insert(validator, Some(retry_time));
            state.fetch_count.send_modify(|count| *count -= 1);
        });
    }

    /// Publishes nothing between two pages, since the addresses of an intermediate epoch may be gone.
    async fn fetch_pages(
        &self,
        validator: ValidatorIndex,
        known: &Network,
        target_epoch: u32,
    ) -> Option<Network> {
        let mut later = None;
        loop {
            let network = later.as_ref().unwrap_or(known);
            if u32::from(network.epoch().0) >= target_epoch {
                return later;
            }
            let fetch = fetch_amendments(&*self.transport, validator, network);
            match timeout(PAGE_TIMEOUT, fetch).await {
                Ok(Ok(Some(network))) => later = Some(network),
                Ok(Err(error)) => {
                    tracing::debug!(%validator, %error, "cannot fetch amendments");
                    return later;
                }
                Ok(Ok(None)) | Err(_) => return later,
            }
        }
    }

    async fn enter_epoch(&self, network: Arc<Network>) {
        let (state, epoch) = (&self.follower.0, network.epoch());
        if let Some(cache) = state.cache.clone() {
            let network = network.clone();
            let store = self.environment.run_job(JobClass::Commit, move || {
                if let Err(error) = cache.store_network(&network) {
                    tracing::warn!(%error, %epoch, "cannot store the epoch for the next start");
                }
            });
            let _ = timeout(STORE_TIMEOUT, store).await;
        }
        match self.network.publish_network(network) {
            Ok(true) => {
                state.schedule.lock().unreachable_validators.clear();
                tracing::info!(%epoch, "entered a later epoch");
            }
            Ok(false) => {}
            Err(error) => tracing::error!(%error, "validators have certified rival amendments"),
        }
    }
}
