//! The route for range proofs.

use crate::support::*;
use certda_core::{Artifact, VerifiedArtifact};

#[tokio::test]
async fn a_range_proof_verifies_and_a_bad_range_is_refused() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let block = generate_bytes(100_000);
    expect_json(gateway.put_block(0, &block)).await;
    let app_id = &gateway.app_ids[0];
    let get_proof = |sequence: u64, query: &str| {
        gateway.get(&format!(
            "/v1/apps/{app_id}/blocks/{sequence}/range-proof?{query}"
        ))
    };

    let file = expect_bytes(get_proof(0, "offset=49000&length=3000")).await;
    let committee = network.create_client().network.get_latest();
    let artifact = Artifact::from_bytes(&file, committee.id()).unwrap();
    let Ok(VerifiedArtifact::RangeProof(range)) = artifact.verify(&committee) else {
        panic!("expected a valid range proof");
    };
    assert_eq!(range.offset, 49_000);
    assert_eq!(range.bytes, block[49_000..52_000]);

    for query in [
        "offset=0",
        "offset=-1&length=1",
        "offset=0&length=0",
        "offset=0&length=1048577",
        "offset=0&length=1&wait=1s",
    ] {
        expect_error(get_proof(0, query), 400, "invalid_request").await;
    }
    let response = expect_status(get_proof(0, "offset=99999&length=2"), 416).await;
    assert_eq!(response.headers()["content-range"], "bytes */100000");
    expect_error(get_proof(1, "offset=0&length=1"), 404, "not_found").await;
    gateway.wait_for_metric("buffered_read_bytes", 0).await;
}
