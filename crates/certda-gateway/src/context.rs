//! The state that handlers share, and the steps that every read goes through.

use crate::access::WriteAccess;
use crate::blob_cache::{BlobCache, CacheLookup};
use crate::budget::{ByteBudget, Reservation};
use crate::connection_shares::ConnectionShares;
use crate::download::Download;
use crate::error::{ApiError, Reason};
use crate::fair_share::RequestOrigin;
use crate::held_apps::HeldApps;
use crate::lookup_shares::LookupShares;
use crate::memory::{BudgetCapacities, LOOKUP_BYTES, MAX_READ_CALL_COUNT};
use crate::metrics::Metrics;
use crate::read_budget::{READ_QUEUE_TIMEOUT, ReadBudget};
use crate::read_overload::OverloadMonitor;
use crate::readiness::QuorumProbe;
use crate::status::StatusCache;
use crate::token_file::Token;
use crate::waiting_writes::WaitingWrites;
use crate::write_budget::WriteBudget;
use crate::{GatewayConfig, GatewayLimits, StartError};
use bytes::Bytes;
use certda_client::{Client, ReadError, Reader, WriteError};
use certda_core::{AppId, BlobId, Certificate, CertificateError, Network, NetworkId, Verified};
use certda_net::{ConnectionOwner, JobClass, create_following_pool};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// A write waits for its budget up to this multiple of the client's timeout: the writes ahead of it
/// may each take that timeout.
const WRITE_QUEUE_TIMEOUT_FACTOR: u32 = 3;
/// Each holds a page of apps from every validator, and verifies their heads.
const MAX_APP_LISTING_COUNT: usize = 2;

pub struct GatewayContext {
    /// Has the connections of the writers.
    pub client: Client,
    /// Has its own connections and threads, so that no write queues behind a read.
    pub reader: Reader,
    overload_monitor: Arc<OverloadMonitor>,
    pub apps: HeldApps,
    pub alt_da_app: Mutex<Option<AppId>>,
    pub alt_da_layer: u8,
    pub alt_da_skipped_networks: Vec<NetworkId>,
    /// Whether the operator has named the network id apart from the network file.
    pub is_network_id_pinned: bool,
    pub limits: GatewayLimits,
    pub fast_quorum: Option<usize>,
    pub connection_shares: ConnectionShares,
    pub waiting_writes: WaitingWrites,
    pub write_budget: WriteBudget,
    pub read_budget: Arc<ReadBudget>,
    pub blob_cache: BlobCache,
    /// Apart from `read_budget`, where a lookup would queue behind every waiting blob read.
    lookup_budget: ByteBudget,
    lookup_shares: LookupShares,
    /// The write requests that have no response yet.
    pub write_requests: TaskTracker,
    pub write_tasks: TaskTracker,
    pub metrics: Metrics,
    pub status: StatusCache,
    pub quorum_probe: QuorumProbe,
    pub access: WriteAccess,
    app_listings: Arc<Semaphore>,
    /// Cancelled when the gateway stops listening.
    pub shutdown: CancellationToken,
    /// Cancelled a timeout after `shutdown`. A range of blocks then ends after its current frame.
    pub drain_end: CancellationToken,
}

pub struct InvalidCertificate {
    pub error: CertificateError,
    pub is_invalid_on_every_network: bool,
}

/// A reader for requests that need no token.
pub fn create_reader(client: Client) -> Reader {
    Reader::new(client).with_job_class(JobClass::AnonymousCompute)
}

impl GatewayContext {
    /// Holds no app until the first scan.
    pub fn new(client: Client, config: &GatewayConfig) -> Result<Self, StartError> {
        let max_buffered_bytes = config.limits.max_buffered_bytes;
        let max_blob_bytes = client.network.parameters().max_blob_bytes;
        if max_buffered_bytes < max_blob_bytes {
            return Err(StartError::BudgetTooSmall {
                max_buffered_bytes,
                max_blob_bytes,
            });
        }

        let found = client.network.id();
        if let Some(expected) = config.network_id.filter(|expected| *expected != found) {
            return Err(StartError::WrongNetwork { expected, found });
        }
        if config.alt_da_skipped_networks.contains(&found) {
            return Err(StartError::SkippedNetwork { network_id: found });
        }

        let (min, max) = client.network.thresholds().fast_quorum_range().into_inner();
        if let Some(fast_quorum) = config
            .fast_quorum
            .filter(|value| !(min..=max).contains(value))
        {
            return Err(StartError::Writer(Box::new(
                WriteError::InvalidFastQuorum {
                    fast_quorum,
                    min,
                    max,
                },
            )));
        }

        let max_connections = config.limits.max_connections;
        let gateway_token = config.token.clone().map_or(Token::Disabled, Token::Valid);
        let capacities = BudgetCapacities::new(max_buffered_bytes, max_blob_bytes);
        let queue_timeout = client.timeout.saturating_mul(WRITE_QUEUE_TIMEOUT_FACTOR);
        let read_pool = create_following_pool(client.network.clone(), Some(MAX_READ_CALL_COUNT));
        let overload_monitor =
            Arc::new(OverloadMonitor::new(read_pool, client.network.thresholds()));
        Ok(Self {
            reader: create_reader(Client {
                transport: overload_monitor.clone(),
                ..client.clone()
            }),
            client,
            overload_monitor,
            apps: HeldApps::default(),
            alt_da_app: Mutex::new(config.alt_da_app),
            alt_da_layer: config.alt_da_layer,
            alt_da_skipped_networks: config.alt_da_skipped_networks.clone(),
            is_network_id_pinned: config.network_id.is_some(),
            limits: config.limits,
            fast_quorum: config.fast_quorum,
            connection_shares: ConnectionShares::new(max_connections),
            waiting_writes: WaitingWrites::new(max_connections),
            write_budget: WriteBudget::new(&capacities, max_blob_bytes, queue_timeout),
            read_budget: Arc::new(ReadBudget::new(&capacities, max_blob_bytes)),
            blob_cache: BlobCache::new(capacities.cache_bytes),
            lookup_budget: ByteBudget::new("lookup", capacities.lookup_bytes),
            lookup_shares: LookupShares::new(capacities.lookup_bytes / LOOKUP_BYTES),
            write_requests: TaskTracker::new(),
            write_tasks: TaskTracker::new(),
            metrics: Metrics::new(),
            status: StatusCache::default(),
            quorum_probe: QuorumProbe::default(),
            access: WriteAccess {
                gateway_token: gateway_token.into(),
                is_loopback: config.listen.ip().is_loopback(),
            },
            app_listings: Arc::new(Semaphore::new(MAX_APP_LISTING_COUNT)),
            shutdown: CancellationToken::new(),
            drain_end: CancellationToken::new(),
        })
    }

    pub fn get_max_blob_bytes(&self) -> u64 {
        self.client.network.parameters().max_blob_bytes
    }

    /// Runs a read that returns no blob.
    pub async fn run_lookup<T>(
        &self,
        look_up: impl AsyncFnOnce(Reader) -> Result<T, ReadError>,
    ) -> Result<T, ApiError> {
        let reservation = self.reserve_lookup().await?;
        Ok(look_up(self.reader.with_permit(reservation)).await?)
    }

    /// The network of the epoch in which a quorum answers now.
    pub async fn update_network(&self) -> Result<Arc<Network>, ApiError> {
        (self.run_lookup(async |reader: Reader| reader.update_network().await)).await
    }

    /// See [`Reader::fetch_epoch`].
    pub async fn fetch_epoch(&self, epoch: u64) -> Result<Arc<Network>, ApiError> {
        (self.run_lookup(async move |reader: Reader| reader.fetch_epoch(epoch).await)).await
    }

    /// Looks up the state at `sequence`, or the head for `None`, within the app's share.
    pub async fn look_up_state(
        &self,
        source: ConnectionOwner,
        app_id: AppId,
        sequence: Option<u64>,
    ) -> Result<Verified<Certificate>, ApiError> {
        let look_up = |reader: Reader| async move {
            match sequence {
                Some(sequence) => reader.get_state(app_id, sequence).await,
                None => reader.get_head(app_id).await,
            }
        };
        (self.run_state_lookup(source, app_id, sequence, look_up)).await
    }

    /// Runs `look_up` within the shares of `source`, of the app and of its state at `sequence`.
    pub async fn run_state_lookup<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        source: ConnectionOwner,
        app_id: AppId,
        sequence: Option<u64>,
        look_up: impl Fn(Reader) -> F,
    ) -> Result<T, ApiError> {
        let look_up = |reservation| look_up(self.reader.with_permit(reservation));
        let (shares, budget) = (&self.lookup_shares, &self.lookup_budget);
        let lookup = shares.run_lookup(
            budget,
            source,
            (app_id, sequence),
            READ_QUEUE_TIMEOUT,
            look_up,
        );
        Ok(lookup.await??)
    }

    /// Looks a state up, and waits up to `wait` for one that does not exist yet. A wait holds no
    /// lookup budget, and ends early at a shutdown.
    pub async fn find_state(
        &self,
        origin: &RequestOrigin,
        app_id: AppId,
        sequence: u64,
        wait: Duration,
    ) -> Result<Verified<Certificate>, ApiError> {
        let look_up = || self.look_up_state(origin.source, app_id, Some(sequence));
        if wait.is_zero() {
            return look_up().await;
        }
        let _permits = match self.connection_shares.admit_state_wait(origin) {
            Ok(permits) => permits,
            Err(refusal) => {
                return look_up().await.map_err(|error| match error.reason {
                    Reason::NotFound | Reason::Pending => refusal,
                    _ => error,
                });
            }
        };
        let watch = self.reader.watch_app(app_id);
        let state = tokio::time::timeout(wait, watch.wait_for_state(sequence));
        match self.shutdown.run_until_cancelled(state).await {
            Some(Ok(Ok(certificate))) => Ok(certificate),
            Some(Ok(Err(error @ ReadError::Expired { .. }))) => Err(error.into()),
            // Only a quorum can deny the state.
            Some(_) => look_up().await,
            None => Err(Reason::Unavailable.with_message(format!(
                "the gateway is shutting down before the end of wait={wait:?}; retry later"
            ))),
        }
    }

    /// Verifies an anonymous client's certificate, at a lower priority than writes.
    pub async fn verify_certificate(
        &self,
        certificate: Certificate,
    ) -> Result<Result<Verified<Certificate>, InvalidCertificate>, ApiError> {
        let reservation = self.reserve_lookup().await?;
        let network = self.client.network.get_latest();
        // A disconnect drops this future but not the job, so the job holds the reservation.
        let job = move || {
            let _reservation = reservation;
            (certificate.clone().verify(&network)).map_err(|error| InvalidCertificate {
                error,
                is_invalid_on_every_network: certificate.is_invalid_on_every_network(),
            })
        };
        let environment = &self.client.environment;
        Ok(environment.run_job(JobClass::AnonymousCompute, job).await)
    }

    /// Returns a reader that holds the permit for one listing.
    pub async fn reserve_app_listing(&self) -> Result<Reader, ApiError> {
        let permit = self.app_listings.clone().acquire_owned();
        match tokio::time::timeout(READ_QUEUE_TIMEOUT, permit).await {
            Ok(Ok(permit)) => Ok(self.reader.with_permit(permit)),
            _ => Err(Reason::Overloaded.with_message(format!(
                "{MAX_APP_LISTING_COUNT} requests are already listing the apps; retry later"
            ))),
        }
    }

    async fn reserve_lookup(&self) -> Result<Reservation, ApiError> {
        (self.lookup_budget.reserve(LOOKUP_BYTES, READ_QUEUE_TIMEOUT)).await
    }

    fn describe_read_error(&self, error: ReadError, start: Instant) -> ApiError {
        match error {
            ReadError::Unavailable { cause }
                if self.overload_monitor.was_overloaded_since(start) =>
            {
                Reason::Overloaded.with_message(format!(
                    "the validators are overloaded, retry later: {cause}"
                ))
            }
            error => error.into(),
        }
    }

    /// [`Reader::get_blob`] through the cache.
    pub async fn read_blob(
        &self,
        source: ConnectionOwner,
        blob_id: BlobId,
    ) -> Result<Download, ApiError> {
        let read = async |reader: Reader| reader.get_blob(blob_id).await;
        let may_be_expired = self.client.network.has_expiry();
        (self.run_blob_read(source, blob_id, may_be_expired, read)).await
    }

    /// [`Reader::get_certified_blob`] through the cache.
    pub async fn read_certified_blob(
        &self,
        source: ConnectionOwner,
        certificate: &Verified<Certificate>,
    ) -> Result<Download, ApiError> {
        let read = async |reader: Reader| reader.get_certified_blob(certificate).await;
        let blob_id = certificate.subject.blob_id();
        let may_be_expired = !self.reader.is_known_unexpired(certificate);
        (self.run_blob_read(source, blob_id, may_be_expired, read)).await
    }

    /// Runs a read whose bytes count against the read budget until they have been sent.
    async fn run_blob_read<F: Future<Output = Result<Bytes, ReadError>>>(
        &self,
        source: ConnectionOwner,
        blob_id: BlobId,
        may_be_expired: bool,
        read: impl Fn(Reader) -> F,
    ) -> Result<Download, ApiError> {
        let (start, budget) = (Instant::now(), self.read_budget.clone());
        let (bytes, reservation) = match self.blob_cache.find_blob(blob_id, may_be_expired).await {
            // The download may outlast the cache's entry.
            CacheLookup::Hit(bytes) => {
                let reservation = budget.reserve(source, bytes.len() as u64).await?;
                (bytes, reservation)
            }
            CacheLookup::Miss(_guard) => {
                let (result, reservation) =
                    budget.run_read(&self.reader, source, blob_id, read).await?;
                let bytes = result.map_err(|error| self.describe_read_error(error, start))?;
                self.blob_cache.insert_blob(blob_id, bytes.clone());
                self.metrics.retrieved_bytes.inc_by(bytes.len() as u64);
                (bytes, reservation)
            }
        };
        self.metrics.read_latency.record_since(start);
        Ok(Download {
            origin: Some((self.reader.clone(), source, blob_id)),
            bytes,
            reservation,
            budget,
        })
    }
}
