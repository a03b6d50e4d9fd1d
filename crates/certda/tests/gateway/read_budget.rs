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
        let mut download = gateway
            .begin_request("GET", &path, "Connection: close")
            .await;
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
async fn slow_downloads_of_one_client_refuse_no_other_large_read_and_still_finish() {
    let (_network, gateway, downloads) = stall_downloads().await;
    let path = post_blob(&gateway, LARGE_BYTES - 1).await;
    let other_client = reqwest::Client::builder().no_proxy();
    let other_client = other_client
        .local_address(Some([127, 0, 0, 2].into()))
        .build()
        .unwrap();
    let bytes = expect_bytes(other_client.get(gateway.url.clone() + &path)).await;
    assert!(bytes == generate_bytes(LARGE_BYTES - 1));

    let expected = [b"\r\n\r\n".to_vec(), generate_bytes(LARGE_BYTES)].concat();
    for mut download in downloads {
        let mut response = Vec::new();
        download.read_to_end(&mut response).await.unwrap();
        assert!(response.ends_with(&expected));
    }
}

#[tokio::test]
async fn reads_of_a_blob_with_too_few_fragments_refuse_no_other_large_read() {
    const SIZE: usize = 3 << 20;
    let network = TestNetwork::start_with("--max-blob-size 4MiB");
    let options = "--app-dir apps/app-1 --max-buffered 4MiB --timeout 10m";
    let gateway = network.start_gateway(options).await;
    let blob_id = crate::dishonest_app::upload_one_fragment(&network, SIZE).await;
    // Without this validator, no quorum denies that blob.
    network.run_localnet("kill 3");
    let path = post_blob(&gateway, SIZE).await;
    let _read =
        (gateway.begin_request("GET", &format!("/v1/blobs/{blob_id}"), "Accept: */*")).await;
    gateway.wait_for_metric("buffered_read_bytes", SIZE).await;
    assert!(expect_bytes(gateway.get(&path)).await == generate_bytes(SIZE));
}
