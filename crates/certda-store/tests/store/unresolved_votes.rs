//! The unresolved votes that an app's index entry has after its intents.

use crate::fixture::*;
use certda_core::*;

#[test]
fn renewals_and_earlier_blob_votes_outlast_a_replay_and_a_checkpoint() {
    let (fixture, _) = Fixture::in_memory(None);
    let block = &create_chain(&fixture.network, 1, 1, 100)[0];
    let renewal = StateRenewal {
        proposal: block.to_signed_header().into(),
        certificate: Box::new(block.to_certificate()),
    };
    let records = [
        block.to_fragment_record(),
        block.to_blob_vote(Authorization::Blob(Ed25519Signature::ZERO.into())),
        block.to_blob_vote(Authorization::Unsigned),
        Record::StateRenewal(renewal.clone()),
    ];
    commit_records(&fixture.open_intact(), &records);
    for _ in 0..2 {
        let opened = fixture.open_store();
        let votes = &opened.apps[&block.header.app_id].unresolved;
        let blob_votes = [&votes.blobs, &votes.earlier_blobs]
            .map(|blobs| Record::BlobVote(blobs[&block.header.blob_id].clone()));
        assert_eq!(blob_votes, records[1..3]);
        assert_eq!(votes.renewals[&block.header], renewal);
        opened.store.flush().unwrap();
    }
}
