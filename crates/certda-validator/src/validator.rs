//! The state that all parts of a validator share, and its start.

use crate::admission::Admission;
use crate::catch_up::CatchUpStatus;
use crate::certificates::CertificateQueue;
use crate::completion::CompletionState;
use crate::config::Limits;
use crate::expiry::Expiry;
use crate::forced_recovery::ForcedRecoveryError;
use crate::grant_forwarding::UnsentGrants;
use crate::link_monitor::LinkMonitor;
use crate::log::Log;
use crate::metrics::Metrics;
use crate::repair::Repair;
use crate::status::Health;
use crate::upgrade_time::UpgradeTime;
use certda_client::{Client, FileError, Reader};
use certda_core::{
    BlsSecretKey, BootId, Credential, Ed25519SecretKey, FallbackReason, Network, Principal,
    Refusal, SharedNetwork, ValidatorIndex, ValidatorKeys, get_backend, get_fallback_reason,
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
    #[error("data directory: {0}")]
    Store(#[from] StoreError),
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
    pub(crate) vote_key: BlsSecretKey,
    pub(crate) identity_key: Ed25519SecretKey,
    pub(crate) admission: Admission,
    pub(crate) certificates: CertificateQueue,
    pub(crate) catch_up: watch::Sender<CatchUpStatus>,
    pub(crate) upgrade_time: UpgradeTime,
    pub(crate) completion: CompletionState,
    pub(crate) repair: Repair,
    pub(crate) expiry: Expiry,
    pub(crate) unsent_grants: UnsentGrants,
    pub(crate) health: Health,
    pub(crate) links: LinkMonitor,
    pub(crate) metrics: Metrics,
}

pub(crate) fn find_own_index(
    network: &Network,
    keys: &ValidatorKeys,
) -> Result<ValidatorIndex, StartError> {
    let own_keys = (keys.identity_key.public_key(), keys.vote_key.public_key());
    let mut validators = network
        .thresholds()
        .validator_indexes()
        .zip(network.validators());
    validators
        .find(|(_, info)| (info.identity_key, info.vote_key) == own_keys)
        .map(|(index, _)| index)
        .ok_or(StartError::UnknownKey)
}

pub(crate) fn to_refusal(error: StoreError) -> Refusal {
    match error {
        StoreError::DiskFull => Refusal::DiskFull,
        StoreError::BacklogFull => Refusal::Overloaded,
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
            disk,
            transport,
            environment,
            limits,
            recover,
        } = setup;
        let index = find_own_index(&network, &keys)?;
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
        if let Some(reason) = &lock_loss {
            tracing::warn!(
                reason,
                "locks may be lost; not voting until a full pass completes"
            );
        }
        transport.add_credential(Credential {
            principal: Principal::Validator(index),
            key: keys.identity_key.clone(),
        });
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
        let validator = Arc::new(Self {
            vote_key: keys.vote_key,
            identity_key: keys.identity_key,
            reader: Reader::new(client),
            log: Log::new(store.clone(), opened.apps),
            admission: Admission::new(&network, &limits),
            certificates: CertificateQueue::default(),
            catch_up: watch::Sender::new(CatchUpStatus::new(lock_loss.is_some())),
            upgrade_time: UpgradeTime::new(
                network.thresholds(),
                store.get_upgrade_time(),
                environment.now() + network.parameters().clock_allowance,
            ),
            completion: CompletionState::new(network.thresholds()),
            repair: Repair::new(network.thresholds(), &limits),
            expiry: Expiry::default(),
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
        let environment = &validator.environment;
        environment.spawn(validator.clone().run_group_commits());
        environment.spawn(validator.clone().run_catch_up());
        environment.spawn(validator.clone().run_intent_omission());
        environment.spawn(validator.clone().run_lock_omission());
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
