//! What a vote promises (S2, S4).

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, JobClass};
use std::time::Duration;
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn no_vote_is_later_than_the_promise_on_its_fragment() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    // Large enough to be hashed in a job, during which the timestamp enters the window.
    let blob = app.encode_blob(1 << 20);
    let timestamp = fixture.host.now() + Duration::from_secs(6);
    let propose = || app.propose_fragment(blob.get_fragment(VALIDATOR), timestamp);
    fixture.host.hold_jobs(JobClass::Compute);
    let response = propose().await;
    sleep(Duration::from_secs(2)).await;
    fixture.host.release_jobs();
    let response = response.await.unwrap();
    assert!(
        matches!(
            response,
            Response::Refused(Refusal::OutsideVoteWindow { .. })
        ),
        "{response:?}"
    );

    assert!(matches!(
        propose().await.await.unwrap(),
        Response::Vote { .. }
    ));
    let status = fixture
        .open_disk_copy()
        .store
        .get_blob_status(blob.blob_id());
    assert_eq!(status.unwrap().promised, Some(timestamp));
}
