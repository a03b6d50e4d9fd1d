//! How a running validator changes its epoch (H1 to H8 of journal/epochs.md).
//!
//! This file applies certified amendments. `seat` decides which keys have which seat, `discovery`
//! fetches missed amendments, and `peer_transport` keeps the answers of two epochs apart. `confirmation`
//! checks old certificates with the peers, and `suspension` handles the heads that they do not confirm.
//! `end_times` records when a longer retention stopped applying to new votes.

mod confirmation;
mod discovery;
mod end_times;
mod expired_heads;
mod peer_transport;
mod retirement;
mod seat;
mod state_confirmation;
mod suspension;

pub(crate) use confirmation::BLOCKING_CONFIRMATION_TIMEOUT;
pub use discovery::wait_for_seat;
pub(crate) use peer_transport::PeerTransport;
pub use seat::{NextKeySource, load_stored_amendments};
pub(crate) use seat::{Seat, find_seat, list_held_keys};

use crate::admission::ConnectionAccount;
use crate::validator::Validator;
use certda_client::FileError;
use certda_core::{
    AmendmentError, CertifiedAmendment, Credential, Epoch, Network, Principal, Refusal, Request,
    Response, SharedNetwork, ValidatorKeys,
};
use certda_net::{JobClass, OrderedWatch};
use certda_store::{EpochFile, Store};
use discovery::EpochHints;
use parking_lot::RwLock;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use suspension::Suspensions;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;

pub(crate) struct Epochs {
    /// Those of the latest epoch in which this validator had its seat. Locked during a publication.
    keys: RwLock<Arc<ValidatorKeys>>,
    next_keys: Option<Arc<dyn NextKeySource>>,
    first_seat_epoch: Epoch,
    /// What the epoch file must hold. Locked from before a write until its effect is published.
    file: Arc<Mutex<EpochFile>>,
    status: OrderedWatch<EpochStatus>,
    suspensions: Suspensions,
    trusts_old_certificates: AtomicBool,
    pub hints: Arc<EpochHints>,
}

#[derive(Clone, Copy)]
struct EpochStatus {
    epoch: Epoch,
    /// `None` if the process started in `epoch`.
    entered_at: Option<Instant>,
    is_retired: bool,
}

impl Epochs {
    pub fn new(seat: Seat, file: EpochFile, next_keys: Option<Arc<dyn NextKeySource>>) -> Self {
        Self {
            keys: RwLock::new(Arc::new(seat.keys)),
            next_keys,
            first_seat_epoch: file.first_seat_epoch,
            status: OrderedWatch::new(EpochStatus {
                epoch: file.get_epoch(),
                entered_at: None,
                is_retired: file.is_retired,
            }),
            suspensions: Suspensions::new(file.suspended_app_ids.clone()),
            trusts_old_certificates: AtomicBool::new(false),
            file: Arc::new(Mutex::new(file)),
            hints: Arc::default(),
        }
    }

    /// Every vote of an earlier epoch was cast before this. `None` is the start of the process.
    pub fn get_entry_time(&self) -> Option<Instant> {
        self.status.borrow().entered_at
    }
}

fn to_refusal(error: AmendmentError) -> Refusal {
    let cause = error.to_string();
    Refusal::InvalidCertificate { cause }
}

impl Validator {
    pub fn get_network(&self) -> &SharedNetwork {
        &self.network
    }

    /// The keys of the current epoch. A retired validator keeps its last ones.
    pub fn get_keys(&self) -> Arc<ValidatorKeys> {
        self.epochs.keys.read().clone()
    }

    /// Whether an amendment has given this validator's seat to keys that it does not hold.
    pub fn is_retired(&self) -> bool {
        self.epochs.status.borrow().is_retired
    }

    /// The keys to which an amendment can rotate this validator's seat.
    pub async fn read_next_keys(&self) -> Result<Option<ValidatorKeys>, FileError> {
        let Some(source) = self.epochs.next_keys.clone() else {
            return Ok(None);
        };
        let read = move || source.read_next_keys();
        self.environment.run_job(JobClass::Commit, read).await
    }

    pub async fn wait_for_later_epoch(&self, epoch: Epoch) {
        self.epochs
            .status
            .wait_for(|status| status.epoch > epoch)
            .await;
    }

    /// Whether this validator's bit among the signers of `epoch` is evidence of its own vote. Leaked
    /// keys can forge an old certificate, and an earlier validator may have had the seat.
    pub(crate) fn is_own_epoch(&self, epoch: Epoch) -> bool {
        epoch >= self.epochs.first_seat_epoch && !self.network.is_old_epoch(epoch)
    }

    /// Enters the epoch of an amendment that this validator has just seen certified. It is sent
    /// first, so that all validators sync it at the same time and writes pause only briefly.
    pub async fn adopt_certified_amendment(
        self: &Arc<Self>,
        certified: CertifiedAmendment,
    ) -> Result<(), Refusal> {
        let request = Request::SubmitAmendment(Box::new(certified.clone()));
        for peer in self.shuffle_peers() {
            self.transport.notify(peer, &request);
        }
        self.enter_epoch(self.verify_amendments(vec![certified]).await?)
            .await
    }

    /// Anyone may submit an amendment, so its check costs `connection` what a relayed state does.
    pub(crate) async fn accept_amendment(
        self: &Arc<Self>,
        connection: &ConnectionAccount,
        certified: CertifiedAmendment,
    ) -> Result<Response, Refusal> {
        let slot = self.admission.admit_relay(connection).await?;
        let later = self.verify_amendments(vec![certified]).await?;
        drop(slot);
        self.enter_epoch(later).await.map(|()| Response::Done)
    }

    /// The latest network, with `amendments` applied.
    pub(crate) async fn verify_amendments(
        &self,
        amendments: Vec<CertifiedAmendment>,
    ) -> Result<Arc<Network>, Refusal> {
        let network = self.network.get_latest();
        let verify = move || network.apply_amendments(amendments).map(Arc::new);
        (self.environment.run_job(JobClass::Compute, verify).await).map_err(to_refusal)
    }

    /// The one way by which a running validator changes its epoch (H1). Returns once it is in the
    /// latest epoch of `later`, or a later one.
    pub(crate) async fn enter_epoch(self: &Arc<Self>, later: Arc<Network>) -> Result<(), Refusal> {
        let file = self.epochs.file.clone().lock_owned().await;
        // Another amendment may have been applied since `later` was verified.
        let current = self.network.get_latest();
        current.check_history(&later).map_err(to_refusal)?;
        if later.epoch() <= current.epoch() {
            return Ok(());
        }
        let current_keys = ValidatorKeys::clone(&self.get_keys());
        let held_keys =
            list_held_keys(&later, current_keys, self.read_next_keys().await).map_err(|error| {
                Refusal::Agreement {
                    cause: format!(
                        "the validator cannot read its next key file: {}",
                        error.cause
                    ),
                    is_temporary: true,
                }
            })?;
        let seat = find_seat(&later, &held_keys).filter(|seat| {
            seat.index == self.index && seat.is_held_since(current.epoch()) && !file.is_retired
        });
        let content = EpochFile {
            amendments: later.list_amendments(Epoch::FIRST).cloned().collect(),
            is_retired: seat.is_none(),
            ..file.clone()
        };
        let file = self
            .replace_epoch_file(file, content, later.clone())
            .await?;
        let is_rotation = seat.as_ref().is_some_and(|seat| seat.uses_next_keys);
        self.publish_epoch(later.clone(), seat)?;
        self.rank_stored_grants();
        let (validator, epoch) = (self.clone(), later.epoch());
        self.environment.spawn(async move {
            let next_keys = (validator.epochs.next_keys.clone()).filter(|_| is_rotation);
            let finish = move |store: &Store| {
                let _file = file;
                next_keys.inspect(|source| source.erase_previous_keys());
                store.mark_epoch(epoch)
            };
            if let Err(refusal) = validator.run_on_store(JobClass::Commit, finish).await {
                tracing::warn!(%refusal, %epoch, "cannot record the epoch in the format mark");
            }
        });
        Ok(())
    }

    /// Also gives the store the retention of `network`, whose amendments `content` has, so that a longer
    /// one applies before the first vote that promises it. The job holds the guard, so that no write overlaps one whose caller was cancelled.
    async fn replace_epoch_file(
        &self,
        file: OwnedMutexGuard<EpochFile>,
        content: EpochFile,
        network: Arc<Network>,
    ) -> Result<OwnedMutexGuard<EpochFile>, Refusal> {
        let write = move |store: &Store| {
            store.write_epoch_file(&content)?;
            seat::apply_retention(store, &network, &content).map(|()| (file, content))
        };
        let (mut file, content) = self.run_on_store(JobClass::Commit, write).await?;
        *file = content;
        Ok(file)
    }

    /// `seat` is `None` if this validator has lost it.
    fn publish_epoch(&self, later: Arc<Network>, seat: Option<Seat>) -> Result<(), Refusal> {
        let (epoch, is_retired) = (later.epoch(), seat.is_none());
        if is_retired && !self.is_retired() {
            self.epochs
                .status
                .send_modify(|status| status.is_retired = true);
            self.stop_voting();
        }
        {
            // No decision straddles the change, and no signature has the keys of the other epoch.
            let (_apps, mut keys) = (self.log.lock_apps(), self.epochs.keys.write());
            (self.epochs.status).send_modify(|status| status.entered_at = Some(Instant::now()));
            self.network.publish_network(later).map_err(to_refusal)?;
            if let Some(seat) = seat.filter(|seat| seat.uses_next_keys) {
                self.transport.add_credential(Credential {
                    principal: Principal::Validator(self.index),
                    key: seat.keys.identity_key.clone(),
                });
                *keys = Arc::new(seat.keys);
            }
        }
        self.epochs
            .status
            .send_modify(|status| status.epoch = epoch);
        tracing::info!(%epoch, is_retired, "entered a new epoch");
        Ok(())
    }
}
