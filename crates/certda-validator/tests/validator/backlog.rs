//! A validator that is behind must not read its whole backlog into memory (T14).

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, Permit};
use std::time::Duration;
use tokio::time::timeout;

const FRAME_BYTES: usize = 16 << 10;

async fn admit_frame(app: &App) -> Option<Permit> {
    let admission = app.session.clone().admit_frame(FRAME_BYTES);
    Some(
        timeout(Duration::from_secs(1), admission)
            .await
            .ok()?
            .unwrap(),
    )
}

#[tokio::test(start_paused = true)]
async fn unfinished_proposals_are_bounded_and_block_no_other_app() {
    let fixture = Fixture::start(Parameters::default()).await;
    let mut permits = Vec::new();
    for seed in 1..=30 {
        let app = fixture.connect_app(seed).await;
        while let Some(permit) = admit_frame(&app).await {
            permits.push(permit);
        }
    }
    assert!(
        permits.len() * FRAME_BYTES < 10 << 20,
        "{} frames",
        permits.len()
    );

    let app = fixture.connect_app(31).await;
    for size in FRAME_BYTES..FRAME_BYTES + 10 {
        let fragment = app.encode_blob(size).get_fragment(VALIDATOR);
        let response = app.propose_fragment(fragment, fixture.host.now()).await;
        assert!(matches!(response.await.unwrap(), Response::Vote { .. }));
    }
}
