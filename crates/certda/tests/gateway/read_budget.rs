//! Who may occupy the memory for blob reads.

use crate::support::*;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

/// More than the kernel buffers for a socket.
const LARGE_BYTES: usize = 24 << 20;

async fn post_blob(gateway: &TestGateway, size: usize) -> String {
    let blob = expect_json(gateway.put("/v1/apps/{app}/blobs", generate_bytes(size))).await;
    format!("/v1/blobs/{}", get_text(&blob, "blob_id"))
}

/// Starts as many downloads of a large blob as fit the whole budget, and reads none of them.
async fn stall_downloads() -> (TestNetwork, TestGateway, Vec<TcpStream>) {
    let network = TestNetwork::start_with("--max-blob-size 24MiB --quota 1GiB/s");
    let options = "--app-dir apps/app-0 --max-buffered 48MiB --client-timeout 10m";
    let gateway = network.start_gateway(options).await;
    let path = post_blob(&gateway, LARGE_BYTES).await;
    let mut downloads = Vec::new();
    for _ in 0..2 {
        let mut download = gateway.begin_request("GET", &path, "Accept: */*").await;
        download.read_u8().await.unwrap();
        downloads.push(download);
    }
    (network, gateway, downloads)
}

#[tokio::test]
async fn stalled_large_downloads_leave_room_for_small_blobs() {
    let (_network, gateway, _downloads) = stall_downloads().await;
    let path = post_blob(&gateway, 512 << 10).await;
    assert!(expect_bytes(gateway.get(&path)).await == generate_bytes(512 << 10));
}

#[tokio::test]
async fn a_repeated_read_of_a_large_blob_reserves_its_size_before_it_requests_fragments() {
    let network = TestNetwork::start_with("--max-blob-size 4MiB");
    let gateway = network
        .start_gateway("--app-dir apps/app-0 --max-buffered 4MiB")
        .await;
    let path = post_blob(&gateway, 3 << 20).await;
    expect_bytes(gateway.get(&path)).await;
    network.run_localnet("pause 0-3");
    let reads = [(); 2].map(|()| Box::pin(gateway.get(&path).send()));
    assert_eq!(
        futures::future::select_all(reads).await.0.unwrap().status(),
        429
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: one client's downloads refuse other large reads")]
async fn known_issue_slow_downloads_of_one_client_refuse_other_large_reads() {
    let (_network, gateway, _downloads) = stall_downloads().await;
    let path = post_blob(&gateway, LARGE_BYTES - 1).await;
    let other_client = reqwest::Client::builder().no_proxy();
    let other_client = other_client
        .local_address(Some([127, 0, 0, 2].into()))
        .build()
        .unwrap();
    let response = other_client
        .get(gateway.url.clone() + &path)
        .send()
        .await
        .unwrap();
    assert_ne!(
        response.status(),
        429,
        "known issue: one client's downloads refuse other large reads"
    );
}
