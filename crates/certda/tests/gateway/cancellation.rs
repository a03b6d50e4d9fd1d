//! A request that its client abandons stays charged for the work that goes on.

use crate::support::*;
use certda_client::{Client, read_network_file};
use certda_core::Timestamp;
use certda_gateway::{Gateway, GatewayConfig};
use certda_net::{Environment, JobClass, get_system_environment};
use futures::future::BoxFuture;
use parking_lot::Mutex;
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

#[tokio::test]
async fn a_disconnect_does_not_free_the_budget_of_a_queued_verification() {
    let network = TestNetwork::start();
    let writer = network.start_gateway("--app-dir apps/app-0").await;
    let commitment = hex::encode(expect_bytes(writer.put("/put", "payload")).await);

    let environment = Arc::new(StalledEnvironment::default());
    let client = Client {
        environment: environment.clone(),
        ..Client::new(read_network_file(&network.get_path("network.toml")).unwrap())
    };
    let mut config = GatewayConfig::default();
    config.listen.set_port(0);
    // A quarter of this holds one lookup.
    config.limits.max_buffered_bytes = MAX_BLOB_BYTES as u64;
    let gateway = Gateway::bind(client, config).await.unwrap();
    let address = gateway.local_address();
    tokio::spawn(gateway.serve(std::future::pending()));

    let request = format!("GET /get/{commitment} HTTP/1.1\r\nConnection: close\r\n\r\n");
    let send_request = async || {
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        socket
    };
    let abandoned = send_request().await;
    wait_until("the job", async || environment.jobs.lock().len() == 1).await;
    drop(abandoned);
    let response = read_until_closed(send_request().await).await;
    assert!(response.starts_with("HTTP/1.1 429"), "{response}");
    assert_eq!(environment.jobs.lock().len(), 1);
}
