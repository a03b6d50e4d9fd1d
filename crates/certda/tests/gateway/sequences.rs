//! Pipelined writes whose predecessor is late.

use crate::support::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const OPTIONS: &str = "--app-dir apps/app-0 --client-timeout 10m";

#[tokio::test]
async fn a_write_is_a_gap_only_if_no_retry_of_its_predecessor_is_expected() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    expect_json(gateway.put_block(0, "first")).await;
    let headers = "Content-Length: 2\r\nExpect: 100-continue";
    let mut socket = (gateway.begin_request("PUT", &build_block_path(1), headers)).await;
    socket.read_u8().await.unwrap();
    drop(socket);
    expect_error(gateway.put_block(2, "third"), 429, "overloaded").await;

    let oversized_block = vec![0; MAX_BLOB_BYTES + 1];
    expect_error(gateway.put_block(1, oversized_block), 413, "body_too_large").await;
    let error = expect_error(gateway.put_block(2, "third"), 409, "sequence_gap").await;
    assert_eq!(error["next_sequence"], 1);
}

#[tokio::test]
async fn a_write_waits_for_the_upload_of_its_predecessor() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    let headers = "Content-Length: 1\r\nExpect: 100-continue\r\nConnection: close";
    let mut socket = (gateway.begin_request("PUT", &build_block_path(0), headers)).await;
    socket.read_u8().await.unwrap();
    let finish_upload = async {
        // The upload outlasts two waits for a real gap.
        for _ in 0..2 {
            expect_error(gateway.put_block(1000, "ahead"), 409, "sequence_gap").await;
        }
        socket.write_all(b"x").await.unwrap();
        read_until_closed(socket).await
    };
    let (state, response) =
        tokio::join!(expect_json(gateway.put_block(1, "second")), finish_upload);
    assert_eq!(state["sequence"], 1);
    assert!(response.contains("HTTP/1.1 200"), "{response}");
}
