//! Reads share no connection and no job queue with writes.

use crate::support::*;
use certda_client::Client;
use certda_core::Timestamp;
use certda_gateway::GatewayConfig;
use certda_net::{Environment, JobClass, get_system_environment};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::sync::Arc;

#[derive(Default)]
struct RecordingEnvironment {
    job_classes: Mutex<Vec<JobClass>>,
}

impl Environment for RecordingEnvironment {
    fn now(&self) -> Timestamp {
        get_system_environment().now()
    }

    fn generate_seed(&self) -> [u8; 32] {
        get_system_environment().generate_seed()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_job(&self, class: JobClass, job: Box<dyn FnOnce() + Send>) {
        self.job_classes.lock().push(class);
        get_system_environment().spawn_job(class, job);
    }
}

#[tokio::test]
async fn reads_use_neither_the_connections_nor_the_threads_of_writes() {
    let network = TestNetwork::start();
    let mut gateway = network.start_gateway("--app-dir apps/app-0").await;
    let state = expect_json(gateway.put_block(0, generate_bytes(MAX_BLOB_BYTES))).await;
    let commitment = hex::encode(expect_bytes(gateway.put("/put", "payload")).await);

    let environment = Arc::new(RecordingEnvironment::default());
    let client = Client {
        environment: environment.clone(),
        ..network.create_client()
    };
    let address = spawn_gateway(client.clone(), GatewayConfig::default()).await;
    gateway.url = format!("http://{address}");
    for path in [
        "/v1/apps",
        "/v1/apps/{app}/head",
        "/v1/apps/{app}/blocks/0",
        &format!("/v1/blobs/{}", get_text(&state, "blob_id")),
        &format!("/get/0x{commitment}"),
    ] {
        expect_bytes(gateway.get(path)).await;
    }
    assert_eq!(client.transport.received_bytes(), 0);
    let mut job_classes = environment.job_classes.lock().clone();
    job_classes.dedup();
    assert_eq!(job_classes, [JobClass::AnonymousCompute]);
}
