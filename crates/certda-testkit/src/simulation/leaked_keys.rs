//! A Byzantine validator that holds every key of the old epochs, and forges certificates with them.
//!
//! It answers only requests of its own epoch, so each receiver regards those epochs as old too. Every
//! forgery names the receiver as a signer. It has a blob that does not exist, or a true header with other times.

use super::process::Process;
use super::transport::SimulatedTransport;
use super::world::World;
use crate::forgery::forge_header;
use certda_core::{
    AppId, BlobId, Bucket, BucketHash, BucketSummary, Certificate, CertificateCopy, CertificateKey,
    Credential, Epoch, List, Principal, Request, Response, StateHeader, Subject, Timestamp,
    ValidatorIndex,
};
use certda_net::Transport;
use certda_validator::Validator;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const SUBMISSION_INTERVAL: Duration = Duration::from_secs(2);
/// Peers compare only certificates that their apps have had time to submit.
const INVENTORY_AGE: Duration = Duration::from_secs(4);
const TIMESTAMP_SHIFT: Duration = Duration::from_secs(7);

pub(super) struct Forger {
    world: Arc<World>,
    validator: Arc<Validator>,
    timestamp: Timestamp,
    /// By the sequence and the app of the true head that each replaces.
    heads: Mutex<BTreeMap<(AppId, Option<u64>), Certificate>>,
    inventory: Mutex<BTreeMap<CertificateKey, Certificate>>,
}

impl Forger {
    /// Also sends its forgeries to the other validators, until `process` ends.
    pub fn start(
        process: &Arc<Process>,
        validator: Arc<Validator>,
        seat: ValidatorIndex,
    ) -> Arc<Self> {
        let forger = Arc::new(Self {
            world: process.world.clone(),
            timestamp: process.world.read_true_time() - INVENTORY_AGE,
            validator,
            heads: Mutex::default(),
            inventory: Mutex::default(),
        });
        let network = forger.validator.get_network().clone();
        let transport = SimulatedTransport::new(process, network, None);
        process.spawn(forger.clone().submit_forgeries(transport, seat));
        forger
    }

    async fn submit_forgeries(
        self: Arc<Self>,
        transport: Arc<SimulatedTransport>,
        seat: ValidatorIndex,
    ) {
        let (random, mut epoch) = (&self.world.random, None);
        loop {
            sleep(SUBMISSION_INTERVAL).await;
            let network = self.validator.get_network();
            if epoch.replace(network.epoch()) != Some(network.epoch()) {
                transport.add_credential(Credential {
                    principal: Principal::Validator(seat),
                    key: self.validator.get_keys().identity_key.clone(),
                });
            }
            let forgeries = Vec::from_iter(self.inventory.lock().values().cloned());
            for peer in network.thresholds().validator_indexes() {
                if peer != seat && !forgeries.is_empty() {
                    let certificate = random.choose_item(&forgeries);
                    transport.notify(peer, &Request::RelayState(certificate.clone()));
                    transport.notify(peer, &Request::from_certificate(certificate));
                }
            }
        }
    }

    fn forge_certificate(&self, epoch: Epoch, subject: Subject) -> Certificate {
        self.add_forgery(epoch, subject, self.timestamp)
    }

    fn add_forgery(&self, epoch: Epoch, subject: Subject, timestamp: Timestamp) -> Certificate {
        self.world.count_event("epoch/forgery");
        let certificate = (self.world.epochs).sign_certificate(epoch, subject, timestamp);
        let key = CertificateKey::from_certificate(&certificate);
        self.inventory.lock().insert(key, certificate.clone());
        certificate
    }

    /// Replaces each of `certificates` with one of the same subject. Its blob id selects the timestamp
    /// and the old epoch, so that all forgers agree.
    fn forge_times<'a>(&self, certificates: impl IntoIterator<Item = &'a mut Certificate>) {
        let old_epoch_count = self.validator.get_network().epoch().0.saturating_sub(1);
        for certificate in certificates.into_iter().filter(|_| old_epoch_count > 0) {
            let [timestamp_byte, epoch_byte, ..] = certificate.subject.blob_id().0;
            let timestamp = match timestamp_byte % 4 {
                0 => self.timestamp,
                1 => certificate.timestamp - TIMESTAMP_SHIFT,
                2 => certificate.timestamp + TIMESTAMP_SHIFT,
                _ => certificate.timestamp,
            };
            let (subject, epoch) = (
                certificate.subject,
                Epoch(u16::from(epoch_byte) % old_epoch_count),
            );
            let key = CertificateKey::from_certificate(&Certificate {
                timestamp,
                ..certificate.clone()
            });
            let known = self.inventory.lock().get(&key).cloned();
            *certificate = known.unwrap_or_else(|| self.add_forgery(epoch, subject, timestamp));
            self.world.count_event("epoch/forged_times");
        }
    }

    /// Replaces `head` with a successor, and returns that. It adds a rival of `head`, and a blob, to the
    /// inventory. With `has_forged_times` it changes only the times of `head`.
    fn forge_head(&self, app_id: AppId, head: &mut Option<Certificate>) -> Option<Certificate> {
        if self.world.scenario.has_forged_times {
            self.forge_times(head);
            return None;
        }
        let epoch = Epoch(self.validator.get_network().epoch().0.checked_sub(2)?);
        let header = head
            .as_ref()
            .and_then(|head| head.subject.state_header())
            .copied();
        let forge_successor = || {
            let seed = self.world.random.draw_bytes();
            let blob_id = BlobId(seed);
            self.forge_certificate(epoch, Subject::Blob { app_id, blob_id });
            if let Some(header) = header {
                self.forge_certificate(epoch, Subject::State(StateHeader { blob_id, ..header }));
            }
            self.forge_certificate(
                epoch,
                Subject::State(forge_header(app_id, header.as_ref(), seed)),
            )
        };
        let mut heads = self.heads.lock();
        let forged = heads.entry((app_id, header.map(|header| header.sequence)));
        Some(
            head.insert(forged.or_insert_with(forge_successor).clone())
                .clone(),
        )
    }

    pub fn edit_response(&self, request: &Request, response: &mut Response) {
        if self.world.scenario.has_forged_expired_states {
            if let Response::States(answer) = response {
                self.forge_times(&mut answer.last_expired);
            }
            return;
        }
        let has_inventory = !self.inventory.lock().is_empty();
        match (request, response) {
            (_, Response::Apps(page) | Response::AppsWithIntents { page, .. }) => {
                for (app_id, state) in &mut page.apps.0 {
                    self.forge_head(*app_id, &mut state.head);
                }
            }
            (Request::GetStates { app_id, .. }, Response::States(answer)) => {
                let forged = self.forge_head(*app_id, &mut answer.app_state.head);
                answer.last_expired = forged.or(answer.last_expired.take());
                if self.world.scenario.has_forged_times {
                    self.forge_times(&mut answer.certificates.0);
                }
            }
            (Request::PromiseRound(round), Response::RoundPromise(promise)) => {
                self.forge_head(round.app_id, &mut promise.head);
            }
            (Request::GetIntents { app_id }, Response::RoundPromise(promise)) => {
                self.forge_head(*app_id, &mut promise.head);
            }
            (Request::ConfirmCertificates { claims }, Response::Confirmations(confirmations)) => {
                let network = self.validator.get_network();
                let epoch = Epoch(network.epoch().0.saturating_sub(2));
                for (claim, confirmation) in claims.0.iter().zip(&mut confirmations.0) {
                    let key = claim.get_key();
                    let timestamp = key.timestamp;
                    let epoch = (self.inventory.lock().get(&key)).map_or(epoch, |own| own.epoch);
                    *confirmation = Some(CertificateCopy { timestamp, epoch });
                }
            }
            (Request::GetSummaries { parent }, response) if has_inventory && parent.level > 0 => {
                *response = Response::Summaries(List(vec![BucketSummary {
                    bucket: Bucket::from_timestamp(self.timestamp, parent.level - 1),
                    certificate_count: self.inventory.lock().len() as u64,
                    hash: BucketHash::ZERO,
                }]));
            }
            (Request::ListCertificateKeys { after, until }, response) if has_inventory => {
                let mut keys = Vec::from_iter(self.inventory.lock().keys().copied());
                keys.retain(|key| key > after && key.timestamp < *until);
                *response = Response::CertificateKeys(List(keys));
            }
            (Request::GetCertificates { keys }, response) if has_inventory => {
                let inventory = self.inventory.lock();
                let forgeries = keys.0.iter().filter_map(|key| inventory.get(key).cloned());
                *response = Response::Certificates(List(forgeries.collect()));
            }
            _ => {}
        }
    }
}
