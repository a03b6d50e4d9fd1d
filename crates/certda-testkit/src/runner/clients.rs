//! The writers, readers and dishonest apps of a run.

use super::Run;
use super::partial_transport::PartialTransport;
use crate::apps::{Attack, DishonestApp, read_app_directory};
use crate::history::{History, record_votes};
use crate::trace::{AppRole, Step, Trace};
use anyhow::{Context, Result};
use certda::bench::Payload;
use certda::localnet::Localnet;
use certda_client::{Client, Reader, Writer};
use certda_core::AppId;
use futures::future::{join_all, try_join_all};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const READER_COUNT: usize = 4;
const CONCURRENT_HANDSHAKE_COUNT: usize = 32;

pub(super) struct Clients {
    app_ids: Vec<AppId>,
    writers: BTreeMap<usize, Writer>,
    pub dishonest_apps: BTreeMap<usize, DishonestApp>,
    /// On connections of their own, so they share nothing with the writers.
    pub readers: Vec<Reader>,
}

impl Clients {
    pub async fn connect(
        localnet: &Localnet,
        trace: &Trace,
        timeout: Duration,
        history: &History,
    ) -> Result<Self> {
        let (network, layout) = (localnet.network(), localnet.layout());
        let create_client = || Client::new(network.clone()).with_timeout(timeout);
        let list_apps = |role| {
            trace
                .app_roles
                .iter()
                .filter(move |(_, other)| **other == role)
                .map(|(app, _)| *app)
        };
        // Apps share connections, as behind a gateway, only where the descriptors are too few.
        let descriptor_budget = usize::try_from(certda_net::raise_descriptor_limit() / 2)?;
        let pool_count = (descriptor_budget / network.validators().len()).max(1);
        let honest_apps: Vec<_> = list_apps(AppRole::Honest).collect();
        let pools: Vec<_> = (0..pool_count.min(honest_apps.len()))
            .map(|_| record_votes(create_client(), history))
            .collect();
        let open_writer = async |(app, client): (usize, &Client)| -> Result<_> {
            let writer = Writer::open(client.clone(), &layout.app_directory(app)).await?;
            writer
                .synchronize()
                .await
                .with_context(|| format!("cannot connect app {app}"))?;
            Ok((app, writer))
        };
        let mut writers = BTreeMap::new();
        // In steps, so that a small host is not given every handshake at once.
        let assignments: Vec<_> = honest_apps.into_iter().zip(pools.iter().cycle()).collect();
        for step in assignments.chunks(CONCURRENT_HANDSHAKE_COUNT) {
            writers.extend(try_join_all(step.iter().copied().map(open_writer)).await?);
        }
        let (mut app_ids, mut dishonest_apps) = (Vec::new(), BTreeMap::new());
        for app in 0..trace.app_count {
            let (key, grant) = read_app_directory(&layout.app_directory(app))?;
            app_ids.push(key.app_id());
            if trace.app_roles.get(&app) == Some(&AppRole::Dishonest) {
                dishonest_apps.insert(app, DishonestApp::new(create_client(), key, grant, history));
            }
        }
        let readers = (0..READER_COUNT)
            .map(|_| Reader::new(create_client()))
            .collect();
        Ok(Self {
            app_ids,
            writers,
            dishonest_apps,
            readers,
        })
    }

    pub fn get_app_id(&self, app: usize) -> AppId {
        self.app_ids[app]
    }

    pub fn get_reader(&self, index: usize) -> &Reader {
        &self.readers[index % self.readers.len()]
    }

    pub async fn flush_writers(&self) {
        join_all(self.writers.values().map(Writer::flush)).await;
    }
}

impl Run {
    /// Makes the call of a post, read, head or replay event. The history holds its result.
    pub(super) async fn call_network(&self, step: Step, scheduled_at: Instant) {
        let (clients, history) = (&self.clients, &self.history);
        match step {
            Step::Post { app, size } => {
                let payload = Payload {
                    seed: self.cluster.client.environment.generate_seed(),
                    size,
                };
                let (bytes, state_root) = (payload.generate_bytes(), Some(payload.state_root()));
                if history
                    .post_bytes(&clients.writers[&app], bytes, state_root, None)
                    .await
                    .is_ok()
                {
                    self.measurements
                        .lock()
                        .post_latencies
                        .record(scheduled_at.elapsed());
                }
            }
            Step::Read {
                app,
                sequence,
                exclude,
            } => {
                let mut reader = clients.get_reader(app).clone();
                if !exclude.0.is_empty() {
                    let client = reader.client().clone();
                    let transport = Arc::new(PartialTransport {
                        transport: client.transport.clone(),
                        excluded_validators: exclude.0.into(),
                    });
                    reader = Reader::new(Client {
                        transport,
                        ..client
                    });
                }
                history
                    .read_block(&reader, clients.app_ids[app], sequence, false)
                    .await;
            }
            Step::Head { app } => drop(
                history
                    .read_state(clients.get_reader(app), clients.app_ids[app], None, false)
                    .await,
            ),
            Step::Replay { app, from, to } => {
                history
                    .replay_app(clients.get_reader(app), clients.app_ids[app], from, to)
                    .await
            }
            _ => {}
        }
    }

    pub(super) async fn attack_network(&self, app: usize, attack: Attack) -> Result<()> {
        let certificates = self.clients.dishonest_apps[&app].run_attack(attack).await;
        let certificates = certificates
            .with_context(|| format!("app {app} cannot start {:?}", attack.behavior))?;
        if attack.behavior.hides_certificates() {
            self.watch_hidden_blobs(&certificates);
        }
        let signer_counts = certificates
            .iter()
            .map(|certificate| certificate.signers.signer_count());
        self.measurements
            .lock()
            .record_attack(attack.behavior, signer_counts);
        Ok(())
    }
}
