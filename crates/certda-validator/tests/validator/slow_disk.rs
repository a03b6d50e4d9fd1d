//! A validator whose disk reads have stalled must still answer for heads.

use crate::fixture::*;
use certda_core::*;
use certda_net::JobClass;
use std::time::Duration;
use tokio::time::timeout;

#[tokio::test(start_paused = true)]
async fn a_head_is_answered_behind_a_thousand_stalled_fragment_reads() {
    let fixture = Fixture::start(Parameters::default()).await;
    fixture.host.hold_jobs(JobClass::Read);
    let session = fixture.open_anonymous_session();
    let read_head = async {
        for _ in 0..1000 {
            let blob_ids = List(vec![BlobId::ZERO]);
            send_request(&session, Request::GetFragments { blob_ids }).await;
        }
        let (app_id, from, count) = (AppId::ZERO, 0, 0);
        call(
            &session,
            Request::GetStates {
                app_id,
                from,
                count,
            },
        )
        .await
    };
    let response = timeout(Duration::from_secs(10), read_head).await.unwrap();
    assert!(matches!(response, Response::States(_)), "{response:?}");
}
