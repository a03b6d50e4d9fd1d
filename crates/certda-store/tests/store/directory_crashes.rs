//! A power loss or a kill at every write of a transfer, on each of the disks.

use crate::directories::{BLOCK_BYTES, count_segment_files, create_directory, run_transfers};
use crate::fixture::*;
use certda_store::{Disk, MemoryDisk, Store};
use std::time::Duration;

fn assert_intact(fixture: &Fixture, chain: &[Block], context: &str) -> Store {
    let opened = fixture.open_store();
    assert_eq!(opened.lock_loss, None, "{context}");
    for block in chain {
        let fragment = read_fragment(&opened.store, block);
        assert_eq!(fragment.as_ref(), Some(&block.fragment), "{context}");
        assert!(
            opened
                .store
                .read_certificate(&block.to_key())
                .unwrap()
                .is_some()
        );
    }
    assert_eq!(opened.store.get_statistics().damage_count, 0, "{context}");
    opened.store
}

/// The second run retires the directory that the first has filled.
#[test]
fn a_crash_at_any_write_of_a_transfer_loses_nothing_and_leaves_no_file() {
    let chain = create_chain(&create_network_with_retention(4, None), 1, 16, BLOCK_BYTES);
    for (failing_index, seed) in (0..3).flat_map(|index| (0..4).map(move |seed| (index, seed))) {
        for write_count in 0.. {
            let context = format!("disk {failing_index}, seed {seed}, write {write_count}");
            let (fixture, disk) = Fixture::in_memory(None);
            let [first, second] = [(); 2].map(|()| create_directory(&fixture));
            let disks = [&disk, &first, &second];
            let store = fixture.open_intact();
            for block in &chain {
                commit_records(&store, &block.to_records());
                maintain_at(&store, 0);
            }
            drop(store);
            let mut has_failed = false;
            for directories in [
                vec![(first.clone(), false)],
                vec![(first.clone(), true), (second.clone(), false)],
            ] {
                disk.set_segment_directories(directories);
                let store = assert_intact(&fixture, &chain, &context);
                disks[failing_index].fail_writes_after(Some(write_count));
                run_transfers(&store);
                has_failed |= disks[failing_index]
                    .remove_file("none")
                    .is_err_and(|error| error.kind() != std::io::ErrorKind::NotFound);
                drop(store);
                // Seed 0 is a kill, after which the next start must sync what it relies on.
                if seed == 0 {
                    disks[failing_index].fail_writes_after(None);
                    drop(assert_intact(&fixture, &chain, &context));
                }
                (disks.iter()).for_each(|disk| disk.crash(seed * 1000 + write_count));
                run_transfers(&assert_intact(&fixture, &chain, &context));
            }
            assert_eq!(disks.map(count_segment_files)[1..], [0, 3], "{context}");
            let names = disks.iter().flat_map(|disk| disk.list_files().unwrap());
            assert_eq!(
                names.filter(|name| name.starts_with("incoming")).count(),
                0,
                "{context}"
            );
            if !has_failed {
                assert!(write_count > 10, "{context}");
                break;
            }
        }
    }
}

#[test]
fn power_losses_during_writes_transfers_and_expiry_keep_every_unexpired_block() {
    let chain = create_chain(&create_network_with_retention(4, None), 1, 120, 8000);
    for seed in 0..60 {
        let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(12)));
        let directories = [(); 2].map(|()| create_directory(&fixture));
        let disks: [&MemoryDisk; 3] = [&disk, &directories[0], &directories[1]];
        let (mut random, mut confirmed_count, mut moved_count) = (Random(seed), 0, 0);
        while confirmed_count < chain.len() {
            let draw_role = |disk: &MemoryDisk| (disk.clone(), random.draw_below(4) == 0);
            disk.set_segment_directories(directories.iter().map(draw_role).collect());
            let unexpired = &chain[confirmed_count.saturating_sub(12)..confirmed_count];
            let store = assert_intact(&fixture, unexpired, &format!("seed {seed}"));
            (disks.iter()).for_each(|disk| disk.fail_writes_after(Some(random.draw_below(300))));
            for (block, second) in chain[confirmed_count..].iter().zip(1..) {
                if store
                    .append(&block.to_records())
                    .and_then(|_| store.commit())
                    .is_err()
                {
                    break;
                }
                confirmed_count += 1;
                let _ = store.maintain_storage(block.timestamp, Duration::from_secs(second));
                for index in 0..2 {
                    store.check_directory(index);
                    for _ in 0..random.draw_below(4) {
                        store.transfer_segments(index);
                    }
                }
            }
            drop(store);
            (disks.iter()).for_each(|disk| disk.crash(random.draw_below(u64::MAX)));
            moved_count += directories.iter().map(count_segment_files).sum::<usize>();
        }
        assert!(moved_count > 0, "seed {seed}");
        let file_count: usize = disks.into_iter().map(count_segment_files).sum();
        assert!(file_count < 30, "seed {seed}: {file_count} files");
    }
}
