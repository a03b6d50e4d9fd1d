//! The pool on a link whose round trip the kernel sees as long. `.ci/privileged` provides that link.

use crate::fixture::*;
use certda_core::*;
use std::time::Duration;

#[tokio::test]
#[ignore = "needs a loopback interface with a round trip of 10 ms or more"]
async fn a_new_connection_to_a_distant_validator_carries_only_its_requests() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let credential = fixture.create_credential(0, &create_admin_key());
    let request = create_app_request(&credential);
    pool.add_credential(credential);
    // Frames arrive in order, so the second response follows all that the authentication has caused.
    for _ in 0..2 {
        assert_eq!(pool.call(VALIDATOR, &request).await, Ok(Response::Done));
    }
    let round_trip_time = pool.get_min_round_trip_time(VALIDATOR).unwrap();
    assert!(round_trip_time >= Duration::from_millis(10));
    let frames = fixture.service.admitted_frames.lock();
    let payload_bytes: usize = frames.iter().map(|frame| frame.payload_bytes).sum();
    assert!(payload_bytes < 2000, "{payload_bytes} bytes");
}
