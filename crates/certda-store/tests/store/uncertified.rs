//! The list of promises that a forced recovery copies.

use crate::fixture::*;

#[test]
fn the_pages_of_uncertified_blobs_list_each_uncovered_promise_once() {
    let (fixture, _) = Fixture::in_memory(None);
    let store = fixture.open_intact();
    let chain = create_chain(&fixture.network, 1, 3000, 8);
    let (certified, uncertified) = chain.split_at(700);
    commit_blocks(&store, certified);
    let records = Vec::from_iter(uncertified.iter().map(Block::to_fragment_record));
    commit_records(&store, &records);
    let (mut promises, mut next_start) = (Vec::new(), Some(certda_core::BlobId::ZERO));
    while let Some(start) = next_start {
        let page = store.list_uncertified_blobs(start).unwrap();
        promises.extend(page.promises.0);
        next_start = page.next_start;
    }
    let mut expected =
        Vec::from_iter((uncertified.iter()).map(|block| (block.header.blob_id, block.timestamp)));
    expected.sort();
    assert_eq!(promises, expected);
}
