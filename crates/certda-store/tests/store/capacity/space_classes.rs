//! What a filling disk refuses first, and what a full one still takes.

use super::limit_free_space;
use crate::directories::{count_segment_files, create_directory, run_transfers};
use crate::fixture::*;
use certda_core::Record;
use certda_store::{Disk, MemoryDisk, SpaceClass, Store, StoreError};
use std::time::Duration;

/// Commits the record that `create_record` returns for each block until one is refused, and returns
/// how many were not.
fn count_commits(
    store: &Store,
    class: SpaceClass,
    chain: &[Block],
    create_record: fn(&Block) -> Record,
) -> usize {
    let is_refused = |block: &Block| {
        let _ = store.maintain_storage(START, Duration::ZERO);
        let result = store.append_encoded(store.encode_records(&[create_record(block)]), class);
        store.commit().unwrap();
        result == Err(StoreError::DiskFull)
    };
    chain.iter().position(is_refused).unwrap_or(chain.len())
}

fn create_certificate_record(block: &Block) -> Record {
    Record::Certificate(block.to_certificate())
}

#[test]
fn repair_leaves_space_to_votes_and_resumes_when_there_is_more() {
    for (has_failed_directory, min_vote_count) in [(false, 8), (true, 45)] {
        let (fixture, disk) = Fixture::in_memory(None);
        disk.set_capacity(Some(2 << 20));
        disk.set_segment_directories(Vec::from_iter(
            has_failed_directory.then(|| (MemoryDisk::new(), false)),
        ));
        let [lost, new] = [1, 2].map(|app| create_chain(&fixture.network, app, 200, 20_000));
        let store = fixture.open_intact();
        commit_records(
            &store,
            &Vec::from_iter(lost.iter().map(create_certificate_record)),
        );
        let repaired_count =
            count_commits(&store, SpaceClass::Repair, &lost, Block::to_fragment_record);
        assert!((100..200).contains(&repaired_count), "{repaired_count}");
        let statistics = store.get_statistics();
        assert!(statistics.write_error.is_none() && !statistics.lacks_space);
        assert!(!store.can_append(SpaceClass::Repair));
        let vote_count = count_commits(&store, SpaceClass::Vote, &new, Block::to_fragment_record);
        assert!(vote_count >= min_vote_count, "{vote_count}");
        disk.set_capacity(None);
        maintain_at(&store, 0);
        assert!(store.can_append(SpaceClass::Repair));
    }
}

#[test]
fn a_nearly_full_disk_repairs_a_few_blobs() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 2, 20_000);
    disk.set_file_content("other", vec![0; 4 << 20]);
    let store = fixture.open_intact();
    limit_free_space(&disk, 350 << 10);
    maintain_at(&store, 0);
    commit_records(
        &store,
        &Vec::from_iter(chain.iter().map(create_certificate_record)),
    );
    assert_eq!(
        count_commits(
            &store,
            SpaceClass::Repair,
            &chain,
            Block::to_fragment_record
        ),
        2
    );
}

#[test]
fn a_full_disk_takes_a_bounded_number_of_completions() {
    let (fixture, disk) = Fixture::in_memory(None);
    disk.set_capacity(Some(4 << 20));
    let chain = create_chain(&fixture.network, 1, 800, 20_000);
    let store = fixture.open_intact();
    let vote_count = count_commits(&store, SpaceClass::Vote, &chain, Block::to_fragment_record);
    let class = SpaceClass::Completion;
    let fragment_count = count_commits(
        &store,
        class,
        &chain[vote_count..],
        Block::to_fragment_record,
    );
    assert!((3..10).contains(&fragment_count), "{fragment_count}");
    assert!(store.can_append(class));
    let certificate_count = count_commits(&store, class, &chain, create_certificate_record);
    assert!(
        (50..chain.len()).contains(&certificate_count),
        "{certificate_count}"
    );
    assert!(!store.can_append(class));
    assert!(disk.get_space().unwrap().free_bytes > 100 << 10);
    drop(store);
    assert_eq!(list_keys(&fixture.open_intact()).len(), certificate_count);
}

/// Commits 40 of the blocks that it returns, and then lets other files take every free block.
fn fill_with_other_files(fixture: &Fixture, disk: &MemoryDisk) -> (Store, Vec<Block>) {
    let chain = create_chain(&fixture.network, 1, 41, 20_000);
    let store = fixture.open_intact();
    store.maintain_reserves().unwrap();
    for block in &chain[..40] {
        commit_records(&store, &block.to_records());
        maintain_at(&store, 0);
    }
    // This releases the preallocated blocks.
    drop(store);
    let store = fixture.open_intact();
    limit_free_space(disk, 0);
    assert_eq!(store.flush(), Err(StoreError::DiskFull));
    (store, chain)
}

#[test]
fn a_disk_without_a_free_block_takes_certificates_before_and_after_a_restart() {
    let (fixture, disk) = Fixture::in_memory(None);
    let (store, chain) = fill_with_other_files(&fixture, &disk);
    let count_certificates = |store: &Store| {
        count_commits(
            store,
            SpaceClass::Completion,
            &chain[40..],
            create_certificate_record,
        )
    };
    assert_eq!(count_certificates(&store), 0);
    store.maintain_reserves().unwrap();
    assert_eq!(count_certificates(&store), 1);
    drop(store);
    limit_free_space(&disk, 0);
    let store = fixture.open_intact();
    assert_eq!(count_certificates(&store), 1);
    assert_eq!(
        store.append(&chain[40].to_records()),
        Err(StoreError::DiskFull)
    );
}

#[test]
fn an_added_directory_frees_a_disk_without_a_free_block() {
    let (fixture, disk) = Fixture::in_memory(None);
    let (store, chain) = fill_with_other_files(&fixture, &disk);
    drop(store);
    let directory = create_directory(&fixture);
    disk.set_segment_directories(vec![(directory.clone(), false)]);
    let store = fixture.open_intact();
    run_transfers(&store);
    assert!(count_segment_files(&directory) > 1);
    maintain_at(&store, 0);
    commit_blocks(&store, &chain[40..]);
    assert!(
        chain
            .iter()
            .all(|block| read_fragment(&store, block).is_some())
    );
}

#[test]
#[ignore = "mounts a tmpfs; .ci/privileged runs it"]
fn a_full_disk_of_the_index_resumes_once_its_entries_have_expired() {
    let data_parent = tempfile::tempdir().unwrap();
    let path = data_parent.path().join("data/index");
    std::fs::create_dir_all(&path).unwrap();
    let _mount = crate::mounts::Mount::new(&["-t", "tmpfs", "-o", "size=1536k", "tmpfs"], &path);
    let network = create_network_with_retention(4, Some(Duration::from_secs(60)));
    let fixture = Fixture::new(network, Medium::Directory(data_parent));
    let chain = create_chain(&fixture.network, 1, 8000, 100);
    let store = fixture.open_intact();
    let initial_bytes = store.get_directory_statistics()[1].writable_bytes;
    let is_refused = |blocks: &[Block]| {
        let records = Vec::from_iter(blocks.iter().flat_map(Block::to_records));
        let result = store.append(&records);
        store.flush().unwrap();
        result.is_err()
    };
    // Five blocks have fewer records than the disk that counts as full has space for.
    assert!(chain.chunks(100).any(is_refused) && chain.chunks(5).rev().any(is_refused));
    assert!(store.get_directory_statistics()[1].writable_bytes < initial_bytes / 10);
    let now = chain[chain.len() - 1].timestamp + Duration::from_secs(600);
    store.record_quorum_time(now);
    let has_resumed = (0..3000).map(Duration::from_secs).any(|elapsed| {
        store.maintain_storage(now + elapsed, elapsed).unwrap();
        std::thread::sleep(Duration::from_millis(10));
        store.get_statistics().write_error.is_none() && list_keys(&store).is_empty()
    });
    assert!(has_resumed);
}
