//! What a peer reads during a comparison of inventories.

use crate::fixture::*;
use certda_core::*;

#[tokio::test(start_paused = true)]
async fn a_peer_reads_summaries_of_every_committed_certificate() {
    let fixture = Fixture::start(Parameters::default()).await;
    let header = fixture.connect_app(1).await.create_first_header();
    let submission = Request::from_certificate(fixture.certify(Subject::State(header), [1, 2, 3]));
    let session = fixture.connect_peer(1).await;
    assert_eq!(call(&session, submission).await, Response::Done);

    let parent = Bucket::ROOT;
    let response = call(&session, Request::GetSummaries { parent }).await;
    let Response::Summaries(List(summaries)) = response else {
        panic!("expected summaries, found {response:?}");
    };
    let counts = Vec::from_iter(summaries.iter().map(|summary| summary.certificate_count));
    assert_eq!(counts, [1]);
}
