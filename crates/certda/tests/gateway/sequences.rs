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
        // And more than a third, in which no other request has the writer take a round.
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        socket.write_all(b"x").await.unwrap();
        read_until_closed(socket).await
    };
    let (state, response) =
        tokio::join!(expect_json(gateway.put_block(1, "second")), finish_upload);
    assert_eq!(state["sequence"], 1);
    assert!(response.contains("HTTP/1.1 200"), "{response}");
}

#[tokio::test]
async fn writes_that_wait_for_a_predecessor_leave_connections_to_other_requests() {
    const CONNECTION_COUNT: usize = 8;
    let network = TestNetwork::start();
    let options = format!("{OPTIONS} --timeout 10m --max-connections {CONNECTION_COUNT}");
    let gateway = network.start_gateway(&options).await;
    let headers = "Content-Length: 1\r\nExpect: 100-continue\r\nConnection: close";
    let mut stalled = (gateway.begin_request("PUT", &build_block_path(0), headers)).await;
    stalled.read_u8().await.unwrap();
    let mut sockets = Vec::new();
    for sequence in (1..2 * CONNECTION_COUNT as u64).rev() {
        let (path, headers) = (
            build_block_path(sequence),
            "Content-Length: 0\r\nConnection: close",
        );
        sockets.push(gateway.begin_request("PUT", &path, headers).await);
    }
    let waiting_sockets = sockets.split_off(sockets.len() - CONNECTION_COUNT / 2);
    for socket in sockets {
        let response = read_until_closed(socket).await;
        assert!(response.starts_with("HTTP/1.1 429"), "{response}");
    }
    // The retry of the stalled upload needs a connection, and may displace one more write.
    expect_json(gateway.put_block(0, "x")).await;
    for socket in waiting_sockets.into_iter().skip(1) {
        let response = read_until_closed(socket).await;
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    }
}

#[tokio::test]
async fn later_blocks_are_received_before_their_turn_and_leave_memory_to_their_predecessor() {
    const BLOCK_BYTES: usize = 512 << 10;
    let network = TestNetwork::start_with("--max-blob-size 1MiB --quota 1GiB/s");
    // The small budget has 6 MiB, of which 1.5 MiB are for such blocks.
    let gateway =
        (network.start_gateway(&format!("{OPTIONS} --timeout 10m --max-buffered 8MiB"))).await;
    let headers = "Content-Length: 1\r\nExpect: 100-continue\r\nConnection: close";
    let mut stalled = (gateway.begin_request("PUT", &build_block_path(0), headers)).await;
    stalled.read_u8().await.unwrap();
    let later_blocks =
        (1..20).map(|sequence| expect_json(gateway.put_block(sequence, vec![1; BLOCK_BYTES])));
    let retry_first_block = async {
        // The stalled upload takes 64 KiB, and with them the room of one block.
        (gateway.wait_for_metric("buffered_write_bytes", 2 * BLOCK_BYTES + (64 << 10))).await;
        expect_json(gateway.put_block(0, vec![0; MAX_BLOB_BYTES])).await
    };
    tokio::join!(futures::future::join_all(later_blocks), retry_first_block);
}

#[tokio::test]
#[should_panic(expected = "known issue: a request took a sequence that was reported as free")]
async fn known_issue_a_request_in_transit_outlives_synchronize() {
    use tokio::io::AsyncWriteExt;
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let mut socket = gateway.connect().await;
    assert_eq!(
        expect_json(gateway.synchronize_app()).await["next_sequence"],
        0
    );
    // To the gateway, these bytes may have been sent before `synchronize`, and delayed.
    let path = build_block_path(0).replace("{app}", &gateway.app_ids[0]);
    let request = format!(
        "PUT {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: 3\r\n\r\nold"
    );
    socket.write_all(request.as_bytes()).await.unwrap();
    let response = read_until_closed(socket).await;
    assert!(
        !response.starts_with("HTTP/1.1 200"),
        "known issue: a request took a sequence that was reported as free"
    );
}
