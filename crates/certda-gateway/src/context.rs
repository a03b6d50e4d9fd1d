//! The state that handlers share, and the steps that every write and every read goes through.

use crate::access::authorize_write;
use crate::budget::{ByteBudget, Reservation};
use crate::error::{ApiError, Reason};
use crate::metrics::Metrics;
use crate::pacing::WritePacer;
use crate::request_body::receive_body;
use crate::status::StatusCache;
use crate::{BearerToken, GatewayConfig, GatewayLimits, StartError};
use axum::extract::Request;
use bytes::Bytes;
use certda_client::{
    APP_GRANT_FILE, Client, ReadError, Reader, WriteError, Writer, read_grant_file,
};
use certda_core::{AppId, Certificate, CertificateError, Verified};
use certda_net::{JobClass, sleep_unless_zero};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use tokio_util::task::TaskTracker;

/// How long a read waits for its budget before it is refused.
const READ_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// What a certificate lookup is charged, and a blob read at least: the answers of all validators.
const LOOKUP_BYTES: u64 = 256 << 10;

pub struct HeldApp {
    pub writer: Writer,
    /// The app's share of the write budget, so that a stalled app cannot exhaust it.
    budget: ByteBudget,
    /// `None` for the only app, which can delay no other.
    pacer: Option<WritePacer>,
}

impl HeldApp {
    async fn open(
        client: &Client,
        directory: &Path,
        config: &GatewayConfig,
    ) -> Result<Self, WriteError> {
        let writer = Writer::open(client.clone(), directory).await?;
        let mut share_bytes = config.limits.max_buffered_bytes;
        let mut pacer = None;
        if config.app_directories.len() > 1 {
            share_bytes = (share_bytes / 4).max(client.network.parameters().max_blob_bytes);
            let grant = read_grant_file(&directory.join(APP_GRANT_FILE))?;
            pacer = Some(WritePacer::new(grant.quota));
        }
        Ok(Self {
            writer,
            budget: ByteBudget::new("app's write", share_bytes),
            pacer,
        })
    }
}

pub struct GatewayContext {
    pub client: Client,
    pub reader: Reader,
    pub apps: BTreeMap<AppId, HeldApp>,
    pub alt_da_app: Option<AppId>,
    pub alt_da_layer: u8,
    pub limits: GatewayLimits,
    pub write_budget: ByteBudget,
    pub read_budget: ByteBudget,
    /// Apart from `read_budget`, where a lookup would queue behind every waiting blob read.
    lookup_budget: ByteBudget,
    pub write_tasks: TaskTracker,
    pub metrics: Metrics,
    pub status: StatusCache,
    token: Option<BearerToken>,
}

impl GatewayContext {
    pub async fn open(client: Client, config: GatewayConfig) -> Result<Self, StartError> {
        let listen = config.listen;
        let has_keys = !config.app_directories.is_empty();
        if has_keys && config.token.is_none() && !listen.ip().is_loopback() {
            return Err(StartError::TokenRequired { listen });
        }
        let max_buffered_bytes = config.limits.max_buffered_bytes;
        let max_blob_bytes = client.network.parameters().max_blob_bytes;
        if max_buffered_bytes < max_blob_bytes {
            return Err(StartError::BudgetTooSmall {
                max_buffered_bytes,
                max_blob_bytes,
            });
        }

        let mut apps = BTreeMap::new();
        for directory in &config.app_directories {
            let app = HeldApp::open(&client, directory, &config).await;
            let app = app.map_err(|cause| StartError::OpenApp {
                directory: directory.clone(),
                cause: Box::new(cause),
            })?;
            let app_id = app.writer.app_id();
            if apps.insert(app_id, app).is_some() {
                let directory = directory.clone();
                return Err(StartError::DuplicateApp { directory, app_id });
            }
        }
        if let Some(app_id) = config.alt_da_app.filter(|id| !apps.contains_key(id)) {
            return Err(StartError::UnknownAltDaApp { app_id });
        }
        let only_app = apps.keys().next().copied().filter(|_| apps.len() == 1);

        Ok(Self {
            reader: Reader::new(client.clone()),
            client,
            apps,
            alt_da_app: config.alt_da_app.or(only_app),
            alt_da_layer: config.alt_da_layer,
            limits: config.limits,
            write_budget: ByteBudget::new("write", max_buffered_bytes),
            read_budget: ByteBudget::new("read", max_buffered_bytes),
            lookup_budget: ByteBudget::new("lookup", LOOKUP_BYTES.max(max_buffered_bytes / 4)),
            write_tasks: TaskTracker::new(),
            metrics: Metrics::new(),
            status: StatusCache::default(),
            token: config.token,
        })
    }

    pub fn get_max_blob_bytes(&self) -> u64 {
        self.client.network.parameters().max_blob_bytes
    }

    /// Authorizes `request`, receives its body, and passes it to `post` with the app's writer.
    ///
    /// `post` runs in its own task, which a disconnect does not cancel: once the body is complete,
    /// the write proceeds as if the client were waiting, and a retry finds its result.
    pub async fn run_write<F>(
        &self,
        app_id: AppId,
        request: Request,
        max_body_bytes: u64,
        post: impl FnOnce(Writer, Bytes) -> F,
    ) -> Result<Verified<Certificate>, ApiError>
    where
        F: Future<Output = Result<Verified<Certificate>, ApiError>> + Send + 'static,
    {
        authorize_write(self.token.as_ref(), request.headers())?;
        let app = self.apps.get(&app_id).ok_or_else(|| {
            Reason::AppNotHeld.with_message(format!(
                "this gateway does not hold the key of app {app_id}"
            ))
        })?;
        let budgets = [&app.budget, &self.write_budget];
        let client_timeout = self.limits.client_timeout;
        let body = request.into_body();
        let body = receive_body(body, max_body_bytes, budgets, client_timeout).await?;

        let start = Instant::now();
        let size = body.bytes.len() as u64;
        let delay =
            (app.pacer.as_ref()).map_or(Ok(Duration::ZERO), |pacer| pacer.reserve_write(size))?;
        let write = post(app.writer.clone(), body.bytes);
        let task = self.write_tasks.spawn(async move {
            let _reservations = body.reservations;
            sleep_unless_zero(delay).await;
            write.await
        });
        let certificate = task.await??;
        self.metrics.write_latency.record_since(start);
        self.metrics.posted_bytes.inc_by(size);
        Ok(certificate)
    }

    /// Runs a read that returns no blob.
    pub async fn run_lookup<T>(
        &self,
        lookup: impl Future<Output = Result<T, ReadError>>,
    ) -> Result<T, ApiError> {
        let _reservation = self.reserve_lookup().await?;
        Ok(lookup.await?)
    }

    /// Verifies an anonymous client's certificate, at a lower priority than writes.
    pub async fn verify_certificate(
        &self,
        certificate: Certificate,
    ) -> Result<Result<Verified<Certificate>, CertificateError>, ApiError> {
        let reservation = self.reserve_lookup().await?;
        let network = self.client.network.clone();
        // A disconnect drops this future but not the job, so the job holds the reservation.
        let job = move || {
            let _reservation = reservation;
            certificate.verify(&network)
        };
        let environment = &self.client.environment;
        Ok(environment.run_job(JobClass::Background, job).await)
    }

    async fn reserve_lookup(&self) -> Result<Reservation, ApiError> {
        (self.lookup_budget.reserve(LOOKUP_BYTES, READ_QUEUE_TIMEOUT)).await
    }

    /// Runs `read`, and returns its result with the reservation that covers it.
    ///
    /// The reservation grows when a fragment's header gives the size. If the budget lacks that much,
    /// the read is dropped, waits for the size while it holds nothing, and starts again.
    pub async fn run_reserved_read<F: Future>(
        &self,
        read: impl Fn(Reader) -> F,
    ) -> Result<(F::Output, Reservation), ApiError> {
        let mut min_size = LOOKUP_BYTES.min(self.get_max_blob_bytes());
        loop {
            let reservation = self
                .read_budget
                .reserve(min_size, READ_QUEUE_TIMEOUT)
                .await?;
            let reservation = Arc::new(Mutex::new(reservation));
            let shared_reservation = reservation.clone();
            let (refusal_sender, mut refused_sizes) = mpsc::channel(1);
            let reader = self.reader.with_reservation(move |size| {
                let is_reserved = shared_reservation.lock().try_resize(size.max(min_size));
                if !is_reserved {
                    let _ = refusal_sender.try_send(size);
                }
                is_reserved
            });
            tokio::select! {
                biased;
                // Above `min_size`, and the size of the blob, of its proof or the limit, so the loop ends.
                Some(size) = refused_sizes.recv() => min_size = size,
                result = read(reader) => return Ok((result, reservation.lock().take_bytes())),
            }
        }
    }

    /// Runs a read whose bytes count against the read budget until they have been sent.
    pub async fn run_blob_read<F: Future<Output = Result<Bytes, ReadError>>>(
        &self,
        read: impl Fn(Reader) -> F,
    ) -> Result<Bytes, ApiError> {
        let start = Instant::now();
        let (result, reservation) = self.run_reserved_read(read).await?;
        let bytes = result?;
        self.metrics.read_latency.record_since(start);
        self.metrics.retrieved_bytes.inc_by(bytes.len() as u64);
        Ok(reservation.attach_to(bytes))
    }
}
