//! A request that its client abandons stays charged for the work that goes on.

use crate::support::*;
use certda_client::Client;
use certda_core::Timestamp;
use certda_gateway::GatewayConfig;
use certda_net::{Environment, JobClass, get_system_environment};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

/// Queues jobs and never runs them, like threads that are all busy.
#[derive(Default)]
struct StalledEnvironment {
    jobs: Mutex<Vec<Box<dyn FnOnce() + Send>>>,
}

impl Environment for StalledEnvironment {
    fn now(&self) -> Timestamp {
        get_system_environment().now()
    }

    fn generate_seed(&self) -> [u8; 32] {
        get_system_environment().generate_seed()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_job(&self, _class: JobClass, job: Box<dyn FnOnce() + Send>) {
        self.jobs.lock().push(job);
    }
}

async fn send_request(address: SocketAddr, path: &str) -> TcpStream {
    let request = format!("GET {path} HTTP/1.1\r\nConnection: close\r\n\r\n");
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    socket
}

/// Abandons `permit_count` requests for `path` once each has queued a job, and expects 429 for the next.
async fn check_jobs_keep_permits(network: &TestNetwork, path: &str, permit_count: usize) {
    let environment = Arc::new(StalledEnvironment::default());
    let client = Client {
        environment: environment.clone(),
        ..network.create_client()
    };
    let mut config = GatewayConfig::default();
    // A quarter of this holds one lookup.
    config.limits.max_buffered_bytes = MAX_BLOB_BYTES as u64;
    let address = spawn_gateway(client, config).await;

    for job_count in 1..=permit_count {
        let _abandoned = send_request(address, path).await;
        wait_until("the job", async || {
            environment.jobs.lock().len() == job_count
        })
        .await;
    }
    let response = read_until_closed(send_request(address, path).await).await;
    assert!(response.starts_with("HTTP/1.1 429"), "{response}");
    assert_eq!(environment.jobs.lock().len(), permit_count);
}

#[tokio::test]
async fn a_disconnect_does_not_free_the_budget_of_a_queued_verification() {
    let network = TestNetwork::start();
    let writer = network.start_gateway("--app-dir apps/app-0").await;
    let commitment = hex::encode(expect_bytes(writer.put("/put", "payload")).await);
    check_jobs_keep_permits(&network, &format!("/get/{commitment}"), 1).await;
}

#[tokio::test]
async fn a_disconnect_does_not_free_the_permit_of_a_queued_listing_or_lookup() {
    let network = TestNetwork::start();
    let writer = network.start_gateway("--app-dir apps/app-0").await;
    expect_json(writer.put_block(0, "block")).await;
    expect_json(writer.get("/v1/apps/{app}/head")).await;
    let head_path = format!("/v1/apps/{}/head", writer.app_ids[0]);
    tokio::join!(
        check_jobs_keep_permits(&network, "/v1/apps", 2),
        check_jobs_keep_permits(&network, &head_path, 1)
    );
}
