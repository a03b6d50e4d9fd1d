//! Fragments that a lock or an intent above the head names outlast their promises.

use crate::fixture::*;
use crate::relocation::relocate_records;
use certda_core::testing::create_admin_key;
use certda_core::*;
use certda_store::Store;
use std::ops::Range;
use std::time::Duration;

const RETENTION_SECONDS: u64 = 60;
const BLOCK_BYTES: usize = 8000;

fn create_fixture() -> Fixture {
    Fixture::in_memory(Some(Duration::from_secs(RETENTION_SECONDS))).0
}

fn create_grant(fixture: &Fixture, block: &Block, bytes_per_second: u64) -> Record {
    let quota = Quota {
        bytes_per_second,
        requests_per_second: 1,
    };
    let (network_id, app_id) = (fixture.network.id(), block.header.app_id);
    let grant = AppGrant::sign(
        &create_admin_key(),
        network_id,
        app_id,
        "app".into(),
        1,
        quota,
    );
    Record::Grant(grant)
}

fn create_intent(fixture: &Fixture, block: &Block) -> Record {
    let (key, network_id) = (create_admin_key(), fixture.network.id());
    let round = WriterRound {
        app_id: block.header.app_id,
        ..WriterRound::sign(&key, network_id, 1, (0, [0; 16]))
    };
    let kind = IntentKind::Prepared {
        timestamp: block.timestamp,
        is_replacement: false,
        fast_quorum: 4,
    };
    Record::Intent(Intent::sign(&key, network_id, round, block.header, kind))
}

/// Certifies one of `blocks` in each of `seconds`. Returns the number of relocated records.
fn run_other_app(store: &Store, blocks: &[Block], seconds: Range<usize>) -> usize {
    let mut copy_count = 0;
    for second in seconds {
        commit_blocks(store, &blocks[second..=second]);
        maintain_at(store, second as u64);
        copy_count += relocate_records(store);
    }
    copy_count
}

#[test]
fn a_lock_or_an_intent_keeps_its_fragment_and_no_other_until_the_head_reaches_it() {
    let fixture = create_fixture();
    let others = create_chain(&fixture.network, 1, 600, BLOCK_BYTES);
    let blocks = create_chain(&fixture.network, 2, 2, BLOCK_BYTES);
    let store = fixture.open_intact();
    let records = [
        create_grant(&fixture, &blocks[0], 1000),
        blocks[0].to_fragment_record(),
        blocks[0].to_lock_record(),
        blocks[1].to_fragment_record(),
        create_intent(&fixture, &blocks[1]),
    ];
    commit_records(&store, &records);
    let copy_count = run_other_app(&store, &others, 0..200);
    store.flush().unwrap();
    drop(store);

    let store = fixture.open_intact();
    let copy_count = copy_count + run_other_app(&store, &others, 200..400);
    for block in &blocks {
        assert_eq!(read_fragment(&store, block).as_ref(), Some(&block.fragment));
        assert_eq!(get_promise(&store, block), Some(block.timestamp));
    }
    assert_eq!(read_fragment(&store, &others[0]), None);
    // At most once in each retention, since a copy can share its segment with a new block.
    assert!((2..=12).contains(&copy_count), "{copy_count}");

    commit_records(&store, &[Record::Certificate(blocks[1].to_certificate())]);
    run_other_app(&store, &others, 400..600);
    for block in &blocks {
        assert_eq!(read_fragment(&store, block), None);
    }
}

#[test]
fn an_app_keeps_what_its_quota_allows_in_one_retention_and_one_more_block() {
    for (bytes_per_second, expected_count) in [(1, 1), (300, 3), (10_000, 10)] {
        let fixture = create_fixture();
        let others = create_chain(&fixture.network, 1, 200, BLOCK_BYTES);
        let blocks = create_chain(&fixture.network, 2, 10, BLOCK_BYTES);
        let store = fixture.open_intact();
        commit_records(
            &store,
            &[create_grant(&fixture, &blocks[0], bytes_per_second)],
        );
        for block in &blocks {
            commit_records(
                &store,
                &[block.to_fragment_record(), block.to_lock_record()],
            );
        }
        run_other_app(&store, &others, 0..200);
        let kept = (blocks.iter()).filter(|block| read_fragment(&store, block).is_some());
        let sequences = Vec::from_iter(kept.map(|block| block.header.sequence));
        assert_eq!(sequences, Vec::from_iter(0..expected_count));
    }
}

/// The next grant continues the chain, whose last blocks may have been acknowledged.
#[test]
fn a_revoked_app_keeps_the_blobs_of_its_window() {
    let fixture = create_fixture();
    let others = create_chain(&fixture.network, 1, 200, BLOCK_BYTES);
    let blocks = create_chain(&fixture.network, 2, 10, BLOCK_BYTES);
    let store = fixture.open_intact();
    for block in &blocks {
        let records = [block.to_fragment_record(), block.to_lock_record()];
        commit_records(&store, &records);
    }
    commit_records(&store, &[create_grant(&fixture, &blocks[0], 0)]);
    run_other_app(&store, &others, 0..200);
    for block in &blocks {
        assert_eq!(read_fragment(&store, block).as_ref(), Some(&block.fragment));
    }
}
