//! Ranges of blocks that compete for the read budget.

use crate::support::*;
use futures::future::join_all;
use std::time::Duration;
use tokio::time::sleep;

const FRAME_HEADER_BYTES: usize = 17;

/// Requires a frame for each of `expected_blocks`, and then the end of the range.
fn check_frames(mut body: &[u8], expected_blocks: &[Vec<u8>]) {
    for (block, expected_sequence) in expected_blocks.iter().zip(0..) {
        let (kind, sequence, certificate_length, payload_length): (u8, u64, u32, u32) =
            certda_core::decode(body.split_off(..FRAME_HEADER_BYTES).unwrap()).unwrap();
        assert_eq!((kind, sequence), (0, expected_sequence));
        body = &body[certificate_length as usize..];
        assert!(body.split_off(..payload_length as usize).unwrap() == block);
    }
    let expected_end = (3_u8, expected_blocks.len() as u64, 0_u32, 0_u32);
    assert_eq!(certda_core::decode(body), Ok(expected_end));
}

/// The budget holds one block, and the sockets hold less.
#[tokio::test]
async fn a_range_that_is_preempted_within_a_frame_continues_there() {
    let network = TestNetwork::start_with("--max-blob-size 24MiB --quota 1GiB/s");
    let options = "--app-dir apps/app-0 --max-buffered 25MiB --client-timeout 10m";
    let gateway = network.start_gateway(options).await;
    let blocks = [generate_bytes(24 << 20), generate_bytes(100)];
    for (block, sequence) in blocks.iter().zip(0..) {
        expect_json(gateway.put_block(sequence, block)).await;
    }
    let response = gateway.get("/v1/apps/{app}/blocks").send().await.unwrap();
    assert_eq!(response.status(), 200);
    wait_for_status(|| gateway.get("/v1/apps/{app}/blocks/0"), 200).await;
    check_frames(&response.bytes().await.unwrap(), &blocks);
}

/// Each range waits longer for its first block than a preemption takes, as on a narrow link. The budget
/// holds less than the full read-ahead of eight ranges.
#[tokio::test]
async fn eight_ranges_wait_for_slow_validators_without_preempting_each_other() {
    let network = TestNetwork::start();
    let options = "--app-dir apps/app-0 --max-buffered 128MiB --timeout 2m";
    let gateway = network.start_gateway(options).await;
    let blocks = [generate_bytes(512 << 10), generate_bytes(100)];
    for (block, sequence) in blocks.iter().zip(0..) {
        expect_json(gateway.put_block(sequence, block)).await;
    }
    network.run_localnet("pause 0-3");
    let downloads = [(); 8].map(|()| expect_bytes(gateway.get("/v1/apps/{app}/blocks")));
    let resumption = async {
        sleep(Duration::from_secs(4)).await;
        network.run_localnet("resume 0-3");
    };
    for body in tokio::join!(join_all(downloads), resumption).0 {
        check_frames(&body, &blocks);
    }
}
