//! The state that all parts of a validator share, and its start.

use crate::admission::Admission;
use crate::app_sync::OutdatedApps;
use crate::catch_up::CatchUpStatus;
use crate::certificates::CertificateQueue;
use crate::completion::CompletionState;
use crate::config::Limits;
use crate::epochs::{Epochs, NextKeySource, PeerTransport, find_seat, load_stored_amendments};
use crate::expiry::Expiry;
use crate::forced_recovery::ForcedRecoveryError;
use crate::governance::Governance;
use crate::grant_forwarding::UnsentGrants;
use crate::grant_sync::GrantDigestCache;
use crate::link_monitor::LinkMonitor;
use crate::log::Log;
use crate::metrics::Metrics;
use crate::recovery_notices::RecoveryNotices;
use crate::repair::Repair;
use crate::status::Health;
use crate::subscriptions::Subscriptions;
use crate::upgrade_time::UpgradeTime;
use certda_client::{Client, FileError, Reader};
use certda_core::{
    AmendmentError, BootId, Credential, Epoch, FallbackReason, Principal, Refusal, SharedNetwork,
    ValidatorIndex, ValidatorKeys, get_backend, get_fallback_reason,
};
use certda_net::{JobClass, SharedEnvironment, SharedTransport};
use certda_store::{Disk, Store, StoreError};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

/// Bounds one batched fetch of a repairer.
const REPAIR_READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("the key file belongs to no validator of the network file")]
    UnknownKey,
    #[error(
        "--init is only for a new network, and this one is in epoch {0}; start with the empty directory"
    )]
    LateInitialization(Epoch),
    #[error("the amendments in the data directory do not match the network file: {0}")]
    StoredAmendment(#[from] AmendmentError),
    #[error("data directory: {0}")]
    Store(#[from] StoreError),
    /// The validator has stopped, and should be started again without `recover`.
    #[error("the index is corrupt, and the next start rebuilds it")]
    CorruptIndex,
    #[error("segment directory: {0}")]
    SegmentDirectory(StoreError),
    #[error("address {address} in the network file has no port; set `listen`")]
    MissingPort { address: String },
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        address: SocketAddr,
        cause: std::io::Error,
    },
    #[error("cannot start the runtime: {0}")]
    Runtime(std::io::Error),
    #[error("forced recovery failed")]
    ForcedRecovery(#[from] ForcedRecoveryError),
}

/// What a validator runs on.
pub struct ValidatorSetup {
    /// The handle that `transport` and the server follow.
    pub network: SharedNetwork,
    pub keys: ValidatorKeys,
    pub next_keys: Option<Arc<dyn NextKeySource>>,
    pub disk: Arc<dyn Disk>,
    /// Connections to all validators, this one included.
    pub transport: SharedTransport,
    pub environment: SharedEnvironment,
    pub limits: Limits,
    /// The operator's statement that the disk may be stale.
    pub recover: bool,
}

/// A running validator. It serves connections as a [`certda_net::Service`].
pub struct Validator {
    pub(crate) network: SharedNetwork,
    pub(crate) index: ValidatorIndex,
    pub(crate) boot_id: BootId,
    pub(crate) limits: Limits,
    pub(crate) environment: SharedEnvironment,
    pub(crate) transport: SharedTransport,
    pub(crate) reader: Reader,
    pub(crate) store: Arc<Store>,
    pub(crate) log: Log,
    pub(crate) epochs: Epochs,
    pub(crate) admission: Admission,
    pub(crate) certificates: CertificateQueue,
    pub(crate) outdated_apps: OutdatedApps,
    pub(crate) subscriptions: Subscriptions,
    pub(crate) catch_up: watch::Sender<CatchUpStatus>,
    pub(crate) upgrade_time: UpgradeTime,
    pub(crate) recovery_notices: RecoveryNotices,
    pub(crate) completion: CompletionState,
    pub(crate) repair: Repair,
    pub(crate) expiry: Expiry,
    pub(crate) governance: Governance,
    pub(crate) unsent_grants: UnsentGrants,
    pub(crate) grant_digest: GrantDigestCache,
    pub(crate) health: Health,
    pub(crate) links: LinkMonitor,
    pub(crate) metrics: Metrics,
}

pub(crate) fn to_refusal(error: StoreError) -> Refusal {
    match error {
        StoreError::DiskFull => Refusal::DiskFull,
        StoreError::BacklogFull | StoreError::SlowDirectory => Refusal::Overloaded,
        error => Refusal::StorageFailed {
            cause: error.to_string(),
        },
    }
}

impl Validator {
    /// Opens the store and spawns the background tasks. Blocks on the disk.
    pub fn start(setup: ValidatorSetup) -> Result<Arc<Self>, StartError> {
        let ValidatorSetup {
            network,
            keys,
            next_keys,
            disk,
            transport,
            environment,
            limits,
            recover,
        } = setup;
        let stored_epochs = load_stored_amendments(&*disk, &network)?;
        let second_keys = (next_keys.as_ref()).map_or(Ok(None), |source| source.read_next_keys());
        let held_keys = crate::epochs::list_held_keys(&network, keys, second_keys)?;
        let seat = find_seat(&network, &held_keys).ok_or(StartError::UnknownKey)?;
        let index = seat.index;
        if get_fallback_reason() == Some(FallbackReason::SelfTestFailed) {
            tracing::error!("the vector instructions failed their self-test");
        }
        tracing::info!("signing with {}", get_backend().get_name());
        let opened = Store::open(disk, network.get_latest(), index)?;
        let store = Arc::new(opened.store);
        let mut lock_loss = opened.lock_loss;
        if recover && lock_loss.is_none() {
            store.mark_lock_loss(lock_loss.insert("the operator passed --recover".to_owned()))?;
        }
        if lock_loss.is_some() {
            store.restore_marked_epoch(network.parameters(), environment.now())?;
        }
        let source = next_keys.as_deref();
        let epoch_file =
            seat.update_directory(&store, &network, stored_epochs, source, &mut lock_loss)?;
        if let Some(reason) = &lock_loss {
            tracing::warn!(
                reason,
                "locks may be lost; not voting until a full pass completes"
            );
        }
        transport.add_credential(Credential {
            principal: Principal::Validator(index),
            key: seat.keys.identity_key.clone(),
        });
        let epochs = Epochs::new(seat, epoch_file, next_keys);
        let mut boot_id = BootId::ZERO;
        boot_id
            .0
            .copy_from_slice(&environment.generate_seed()[..16]);
        let client = Client {
            network: network.clone(),
            transport: transport.clone(),
            environment: environment.clone(),
            follower: certda_client::EpochFollower::disabled(),
            congestion_window: Default::default(),
            timeout: REPAIR_READ_TIMEOUT,
        };
        let transport = Arc::new(PeerTransport {
            transport,
            network: network.clone(),
            hints: epochs.hints.clone(),
        });
        let validator = Arc::new(Self {
            epochs,
            reader: Reader::new(client),
            log: Log::new(store.clone(), opened.apps),
            admission: Admission::new(&network, &limits),
            certificates: CertificateQueue::default(),
            outdated_apps: OutdatedApps::default(),
            subscriptions: Subscriptions::default(),
            catch_up: watch::Sender::new(CatchUpStatus::new(lock_loss.is_some())),
            upgrade_time: UpgradeTime::new(
                network.thresholds(),
                store.get_upgrade_time(),
                environment.now() + network.parameters().clock_allowance,
            ),
            recovery_notices: RecoveryNotices::new(
                store.load_recovery_notices(network.thresholds().validator_count())?,
            ),
            completion: CompletionState::new(network.thresholds()),
            repair: Repair::new(network.thresholds(), &limits),
            expiry: Expiry::new(&store)?,
            governance: Governance::new(store.read_agreement()?),
            grant_digest: GrantDigestCache::default(),
            unsent_grants: UnsentGrants::default(),
            health: Health::default(),
            links: LinkMonitor::new(network.thresholds()),
            metrics: Metrics::default(),
            network,
            index,
            boot_id,
            limits,
            environment,
            transport,
            store,
        });
        validator.rank_stored_grants();
        let environment = &validator.environment;
        environment.spawn(validator.clone().run_group_commits());
        environment.spawn(validator.clone().run_catch_up());
        environment.spawn(validator.clone().run_amendment_discovery());
        environment.spawn(validator.clone().run_suspension_checks());
        environment.spawn(validator.clone().run_end_time_recording());
        environment.spawn(validator.clone().run_lapsed_blob_checks());
        environment.spawn(validator.clone().run_lost_blob_checks());
        environment.spawn(validator.clone().run_intent_omission());
        environment.spawn(validator.clone().run_lock_omission());
        environment.spawn(validator.clone().run_app_sync());
        environment.spawn(validator.clone().run_head_comparisons());
        environment.spawn(validator.clone().run_background_verification());
        environment.spawn(validator.clone().run_completion());
        environment.spawn(validator.clone().run_maintenance());
        environment.spawn(validator.clone().run_relocation());
        environment.spawn(validator.clone().run_scrubber());
        environment.spawn(validator.clone().run_segment_verification());
        environment.spawn(validator.clone().run_damage_rechecks());
        environment.spawn(validator.clone().run_clock_monitor());
        environment.spawn(validator.clone().run_disk_probes());
        environment.spawn(validator.clone().run_health_log());
        environment.spawn(validator.clone().run_anti_entropy(opened.is_first_open));
        environment.spawn(validator.clone().run_repair_requests());
        environment.spawn(validator.clone().run_account_sync());
        environment.spawn(validator.clone().run_grant_sync());
        environment.spawn(validator.clone().run_governance());
        validator.spawn_directory_tasks();
        let scheduled = validator.clone();
        environment.spawn(async move { scheduled.admission.run_scheduler_timer().await });
        Ok(validator)
    }

    /// Stores the certificates that await verification and checkpoints the log, so that the next
    /// start replays nothing.
    pub async fn flush(self: &Arc<Self>) -> Result<(), Refusal> {
        self.verify_submitted_certificates().await;
        self.sync_accounts();
        self.run_on_store(JobClass::Commit, Store::flush).await
    }

    /// Runs a blocking store operation off the async threads.
    pub(crate) async fn run_on_store<T: Send + 'static>(
        &self,
        class: JobClass,
        operation: impl FnOnce(&Store) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, Refusal> {
        let store = self.store.clone();
        let job = self.environment.run_job(class, move || operation(&store));
        job.await.map_err(to_refusal)
    }
}
