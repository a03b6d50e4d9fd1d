//! Read errors of the index during maintenance.

use crate::fixture::*;
use certda_store::{KeyValueIndex, Store, StoreError, open_directory};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::{fs, io, path::Path, sync::Arc, time::Duration};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The reads fail from each lookup on of a call that expires two segments and closes a third.
#[test]
fn maintenance_resumes_after_a_read_error_at_any_lookup() {
    let mut failure_count = 0;
    for lookup_index in 0.. {
        let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(60)));
        let chain = create_chain(&fixture.network, 1, 102, 100);
        // Each start begins a segment.
        for blocks in chain[..4].chunks(2) {
            commit_blocks(&fixture.open_intact(), blocks);
        }
        let store = Arc::new(fixture.open_intact());
        commit_blocks(&store, &chain[80..=100]);
        store.maintain_storage(START, Duration::ZERO).unwrap();
        // The checkpoint records the length of the preallocated file.
        store.flush().unwrap();
        store.record_quorum_time(chain[100].timestamp);

        let lookup_count = Arc::new(AtomicU64::new(0));
        let (counter, hook_disk) = (lookup_count.clone(), disk.clone());
        let (weak_store, network) = (Arc::downgrade(&store), fixture.network.clone());
        let has_committed = AtomicBool::new(false);
        disk.set_lookup_hook(move || {
            // A commit during the rollover leaves a record to fold before the checkpoint.
            if hook_disk
                .get_file_content("segment-0000000004.log")
                .is_some()
                && !has_committed.swap(true, Ordering::Relaxed)
            {
                let block = Block::new(&network, 2, None, 100, START + Duration::from_secs(100));
                commit_records(
                    &weak_store.upgrade().unwrap(),
                    &[block.to_fragment_record()],
                );
            }
            if counter.fetch_add(1, Ordering::Relaxed) == lookup_index {
                hook_disk.fail_reads(true);
            }
        });
        let result = store.maintain_storage(chain[100].timestamp, Duration::from_secs(100));
        disk.set_lookup_hook(|| {});
        disk.fail_reads(false);
        failure_count += u64::from(result.is_err());
        assert_eq!(store.get_statistics().write_error, result.clone().err());
        assert!(result.is_ok() || result == Err(StoreError::Failed("injected read error".into())));

        maintain_at(&store, 120);
        assert_eq!(store.get_statistics().write_error, None);
        commit_blocks(&store, &chain[101..]);
        assert_eq!(fixture.list_segments()[0], "segment-0000000003.log");
        let check_store = |store: &Store| {
            for block in &chain[80..] {
                assert_eq!(read_fragment(store, block).as_ref(), Some(&block.fragment));
            }
            store.update_summaries().unwrap();
            assert_eq!(list_keys(store).len(), chain[80..].len());
            assert_eq!(store.get_statistics().damage_count, 0);
        };
        check_store(&store);
        drop(store);
        check_store(&fixture.open_intact());
        if lookup_count.load(Ordering::Relaxed) <= lookup_index {
            return assert!(failure_count > 3, "{failure_count}");
        }
    }
}

/// Key 0 makes the batches overlap, so that each is a run.
fn write_batch(index: &dyn KeyValueIndex, key: u8) -> io::Result<()> {
    index.write_batch(&[0, key].map(|key| (vec![key], Some(vec![key]))).into())
}

/// Writes up to `batch_count` batches to a new index in `path`, while the table of the first is
/// unreadable. Returns the index, and how many succeeded.
fn write_during_outage(path: &Path, batch_count: u8) -> (Arc<dyn KeyValueIndex>, usize) {
    let index = open_directory(path).unwrap().open_index().unwrap();
    write_batch(&*index, 0).unwrap();
    let (table_path, moved_path) = (path.join("index/tables/0"), path.join("table"));
    // A directory can be opened, and fails every read.
    fs::rename(&table_path, &moved_path).unwrap();
    fs::create_dir(&table_path).unwrap();
    let written_keys = (1..batch_count).take_while(|key| write_batch(&*index, *key).is_ok());
    let written_count = 1 + written_keys.count();
    fs::remove_dir(&table_path).unwrap();
    fs::rename(&moved_path, &table_path).unwrap();
    (index, written_count)
}

#[test]
fn a_merge_that_cannot_read_a_table_is_repeated_a_bounded_number_of_times() {
    let directory = tempfile::tempdir().unwrap();
    let (index, written_count) = write_during_outage(directory.path(), 20);
    assert_eq!(written_count, 20);
    (20..50).for_each(|key| write_batch(&*index, key).unwrap());
    assert!(!directory.path().join("index/tables/0").exists());
    let expected = Vec::from_iter((0..50).map(|key| (vec![key], vec![key])));
    assert_eq!(index.scan_range(&[0], &[255], 255).unwrap(), expected);

    // The first merge is due after four batches.
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(write_during_outage(directory.path(), 200).1, 4 + 62);
}

/// A batch reads its new table back. A file in that table's place fails it at the same stage.
#[test]
fn a_checkpoint_whose_table_fails_is_repeated_and_leaves_no_file() {
    let (fixture, path) = Fixture::in_directory(create_network_with_retention(4, None));
    let chain = create_chain(&fixture.network, 1, 2, 100);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain[..1]);
    // The initialization and the start have each written a table.
    let table_path = path.join("index/tables/2");
    fs::File::create_new(&table_path).unwrap();
    assert!(matches!(store.flush(), Err(StoreError::Failed(_))));
    assert_eq!(store.flush(), Ok(()));
    assert!(!table_path.exists());
    commit_blocks(&store, &chain[1..]);
    drop(store);
    assert_eq!(list_keys(&fixture.open_intact()).len(), 2);
}

#[test]
fn writes_resume_after_six_failures_of_a_merge() {
    let (fixture, path) = Fixture::in_directory(create_network_with_retention(4, None));
    let chain = create_chain(&fixture.network, 1, 101, 100);
    let (last_block, earlier_blocks) = chain.split_last().unwrap();
    let store = fixture.open_intact();
    let write_block = |block: &Block| {
        store.append(&block.to_records())?;
        store.flush()
    };
    write_block(&earlier_blocks[0]).unwrap();
    let (table_path, moved_path) = (path.join("index/tables/0"), path.join("table"));
    fs::rename(&table_path, &moved_path).unwrap();
    fs::create_dir(&table_path).unwrap();
    let results = earlier_blocks[1..].iter().map(write_block);
    let written_count = results.take_while(Result::is_ok).count();
    assert!(written_count >= 62, "{written_count}");
    fs::remove_dir(&table_path).unwrap();
    fs::rename(&moved_path, &table_path).unwrap();
    let result = write_block(last_block);
    drop(store);
    commit_records(&fixture.open_intact(), &last_block.to_records());
    assert_eq!(result, Ok(()));
}

#[test]
fn a_merge_that_keeps_failing_leaves_no_further_table() {
    let directory = tempfile::tempdir().unwrap();
    let (index, written_count) = write_during_outage(directory.path(), 200);
    let tables_path = directory.path().join("index/tables");
    let count_tables = || fs::read_dir(&tables_path).unwrap().count();
    let table_count = count_tables();
    let (table_path, moved_path) = (tables_path.join("0"), directory.path().join("table"));
    fs::rename(&table_path, &moved_path).unwrap();
    fs::create_dir(&table_path).unwrap();
    for attempt_index in 0..20 {
        // Stands for the output of a merge that fails after its first read.
        fs::write(tables_path.join(format!("{}", 1000 + attempt_index)), [0]).unwrap();
        let error = write_batch(&*index, 200).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ResourceBusy);
    }
    assert_eq!(count_tables(), table_count);
    fs::remove_dir(&table_path).unwrap();
    fs::rename(&moved_path, &table_path).unwrap();
    write_batch(&*index, 200).unwrap();
    let entries = index.scan_range(&[0], &[255], 255).unwrap();
    assert_eq!(entries.len(), written_count + 1);
}

/// Only the merges of whole levels, which run in the background, read the large table.
#[test]
fn batches_are_written_while_a_background_merge_keeps_failing() {
    let directory = tempfile::tempdir().unwrap();
    let disk = open_directory(directory.path()).unwrap();
    let index = disk.open_index().unwrap();
    let write_value = |key: u16, length: usize| {
        let hash_offset = |offset: usize| xxh3_64_with_seed(&offset.to_le_bytes(), key.into());
        let value = Vec::from_iter((0..length).map(|offset| hash_offset(offset).to_le_bytes()[0]));
        let entries = [(0, vec![0]), (key, value)];
        let changes = entries.map(|(key, value)| (key.to_be_bytes().to_vec(), Some(value)));
        index.write_batch(&changes.into())
    };
    (1..5).for_each(|key| write_value(key, 25_000).unwrap());
    write_value(5, 1000).unwrap();
    let table_path = directory.path().join("index/tables/4");
    assert!(fs::metadata(&table_path).unwrap().len() > 100_000);
    let moved_path = directory.path().join("table");
    fs::rename(&table_path, &moved_path).unwrap();
    fs::create_dir(&table_path).unwrap();
    // The keys repeat, so that no further level is added.
    (0..300).for_each(|batch_index| write_value(5 + batch_index % 24, 1000).unwrap());
    fs::remove_dir(&table_path).unwrap();
    fs::rename(&moved_path, &table_path).unwrap();
    assert_eq!(index.scan_range(&[0], &[255], 1000).unwrap().len(), 29);
}

/// A batch failed after `current` had come to name its manifest. Its repetition truncates that
/// manifest and fails too, and the process is killed.
#[test]
fn a_repeated_batch_does_not_overwrite_the_current_manifest() {
    let directory = tempfile::tempdir().unwrap();
    let disk = open_directory(directory.path()).unwrap();
    let index = disk.open_index().unwrap();
    write_batch(&*index, 1).unwrap();
    let pointer_path = directory.path().join("index/current");
    let mut pointer = fs::read(&pointer_path).unwrap();
    pointer[0] += 1;
    let manifest_path = directory.path().join(format!("index/v{}", pointer[0]));
    fs::write(pointer_path, pointer).unwrap();
    fs::create_dir(&manifest_path).unwrap();
    write_batch(&*index, 2).unwrap_err();
    drop(index);
    fs::remove_dir(&manifest_path).unwrap();
    fs::write(manifest_path, []).unwrap();
    let entries = disk.open_index().unwrap().scan_range(&[0], &[255], 255);
    assert_eq!(entries.unwrap(), [0, 1].map(|key| (vec![key], vec![key])));
}

#[test]
fn the_manifest_of_an_earlier_failure_does_not_make_a_failed_table_final() {
    let directory = tempfile::tempdir().unwrap();
    let disk = open_directory(directory.path()).unwrap();
    let index = disk.open_index().unwrap();
    write_batch(&*index, 1).unwrap();
    let version_id = fs::read(directory.path().join("index/current")).unwrap()[0];
    let manifest_name = format!("index/v{}", version_id + 1);
    for name in [&manifest_name, "index/tables/1"] {
        fs::File::create_new(directory.path().join(name)).unwrap();
    }
    let error = write_batch(&*index, 2).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::ResourceBusy);
    write_batch(&*index, 2).unwrap();
    drop(index);
    let entries = disk.open_index().unwrap().scan_range(&[0], &[255], 255);
    let expected = [0, 1, 2].map(|key| (vec![key], vec![key]));
    assert_eq!(entries.unwrap(), expected);
}

#[test]
fn the_manifest_of_an_earlier_failure_does_not_make_an_unreadable_pointer_final() {
    let directory = tempfile::tempdir().unwrap();
    let disk = open_directory(directory.path()).unwrap();
    let index = disk.open_index().unwrap();
    write_batch(&*index, 1).unwrap();
    let pointer_path = directory.path().join("index/current");
    let pointer = fs::read(&pointer_path).unwrap();
    fs::File::create_new(directory.path().join(format!("index/v{}", pointer[0] + 1))).unwrap();
    // The read of a directory fails.
    fs::remove_file(&pointer_path).unwrap();
    fs::create_dir(&pointer_path).unwrap();
    let error = write_batch(&*index, 2).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::ResourceBusy);
    fs::remove_dir(&pointer_path).unwrap();
    fs::write(&pointer_path, pointer).unwrap();
    write_batch(&*index, 2).unwrap();
    drop(index);
    let entries = disk.open_index().unwrap().scan_range(&[0], &[255], 255);
    let expected = [0, 1, 2].map(|key| (vec![key], vec![key]));
    assert_eq!(entries.unwrap(), expected);
}

/// A batch failed after `current` had come to name its manifest, a running merge truncated that
/// manifest, and the process was killed.
#[test]
fn a_crash_while_a_merge_overwrites_a_failed_manifest_keeps_the_index() {
    let directory = tempfile::tempdir().unwrap();
    let disk = open_directory(directory.path()).unwrap();
    write_batch(&*disk.open_index().unwrap(), 1).unwrap();
    let pointer_path = directory.path().join("index/current");
    let mut pointer = fs::read(&pointer_path).unwrap();
    pointer[0] += 1;
    fs::File::create_new(directory.path().join(format!("index/v{}", pointer[0]))).unwrap();
    fs::write(pointer_path, pointer).unwrap();
    let entries = disk.open_index().unwrap().scan_range(&[0], &[255], 255);
    assert_eq!(entries.unwrap(), [0, 1].map(|key| (vec![key], vec![key])));
}

#[test]
fn a_manifest_that_appears_during_a_failed_batch_does_not_make_it_final() {
    let directory = tempfile::tempdir().unwrap();
    let disk = open_directory(directory.path()).unwrap();
    let index = disk.open_index().unwrap();
    write_batch(&*index, 1).unwrap();
    let pointer_path = directory.path().join("index/current");
    let pointer = fs::read(&pointer_path).unwrap();
    // The rename onto a directory fails.
    fs::remove_file(&pointer_path).unwrap();
    fs::create_dir(&pointer_path).unwrap();
    let error = write_batch(&*index, 2).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::ResourceBusy);
    fs::remove_dir(&pointer_path).unwrap();
    fs::write(&pointer_path, pointer).unwrap();
    write_batch(&*index, 2).unwrap();
    drop(index);
    let entries = disk.open_index().unwrap().scan_range(&[0], &[255], 255);
    let expected = [0, 1, 2].map(|key| (vec![key], vec![key]));
    assert_eq!(entries.unwrap(), expected);
}
