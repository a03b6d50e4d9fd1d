//! What is, and what is not, a sign of lost locks (S10).

use crate::fixture::*;
use crate::model::fold_apps;
use certda_core::*;
use certda_store::{Disk, MemoryDisk, OpenedStore, Store, open_directory};
use std::{fs, sync::Arc, time::Duration};

#[test]
fn an_unmarked_disk_reports_a_loss_until_it_is_cleared() {
    let fixture = Fixture {
        network: create_network_with_retention(4, None),
        medium: Medium::Memory(MemoryDisk::new()),
    };
    for _ in 0..2 {
        assert!(
            fixture
                .open_store()
                .lock_loss
                .unwrap()
                .contains("format mark")
        );
    }
    fixture.open_store().store.clear_lock_loss(START).unwrap();
    fixture
        .open_intact()
        .mark_lock_loss("operator request")
        .unwrap();
    assert_eq!(fixture.open_store().lock_loss.unwrap(), "operator request");
}

#[test]
fn foreign_and_used_disks_are_refused() {
    for fixture in Fixture::on_each_medium(None) {
        let error =
            Store::initialize(&*fixture.open_disk(), &fixture.network, VALIDATOR).unwrap_err();
        assert!(error.to_string().contains("not empty"));
        for (network, validator) in [
            (fixture.network.clone(), ValidatorIndex(2)),
            (create_network_with_retention(5, None), VALIDATOR),
        ] {
            let error = Store::open(fixture.open_disk(), network, validator)
                .err()
                .unwrap();
            assert!(error.to_string().contains("belongs to validator 1"));
        }
        fixture.open_intact();
    }
}

#[test]
fn a_directory_cannot_be_opened_twice() {
    let (fixture, path) = Fixture::in_directory(create_network_with_retention(4, None));
    let _store = fixture.open_intact();
    assert!(
        open_directory(&path)
            .err()
            .unwrap()
            .to_string()
            .contains("in use")
    );
}

#[test]
fn the_memory_disk_tells_a_copy_from_a_rollback() {
    let (fixture, disk) = Fixture::in_memory(None);
    let snapshot = disk.take_snapshot();
    disk.restore_copy(&snapshot);
    assert!(fixture.open_store().lock_loss.is_some());
    disk.roll_back(&snapshot);
    fixture.open_intact();
    disk.wipe();
    assert!(fixture.open_store().lock_loss.is_some());
}

#[test]
fn damage_in_the_tail_is_a_loss_only_for_a_lock() {
    for (block_index, distance) in [(1, -20), (1, 100), (2, -20), (2, 100)] {
        for is_lock in [false, true] {
            for fixture in Fixture::on_each_medium(None) {
                let chain = create_chain(&fixture.network, 1, 3, 3000);
                let store = fixture.open_intact();
                commit_blocks(&store, &chain[..2]);
                commit_records(&store, &chain[2].to_records()[..2]);
                drop(store);
                let block = &chain[block_index];
                fixture.flip_bit(&block.to_records()[usize::from(is_lock)], distance);
                let opened = fixture.open_store();
                assert_eq!(opened.lock_loss.is_some(), is_lock);
                assert!(opened.store.get_statistics().damage_count > 0);
                if !is_lock {
                    assert_eq!(
                        opened.apps[&block.header.app_id].locks[0].header(),
                        &chain[2].header
                    );
                    let is_certified = block_index == 1;
                    assert_eq!(
                        list_missing_ids(&opened.store),
                        Vec::from_iter(is_certified.then_some(block.header.blob_id))
                    );
                }
            }
        }
    }
}

/// Commits `chain`, and returns what the file `synced` held before the last commit.
fn commit_chain(fixture: &Fixture, chain: &[Block]) -> Vec<u8> {
    let store = fixture.open_intact();
    let (earlier_blocks, last_block) = chain.split_at(chain.len() - 1);
    commit_blocks(&store, earlier_blocks);
    let earlier_count = fixture.read_file("synced");
    commit_blocks(&store, last_block);
    earlier_count
}

fn zero_lock_sector(fixture: &Fixture, block: &Block) {
    let (name, offset) = fixture.find_record(&block.to_lock_record());
    fixture.edit_file(&name, |bytes| bytes[offset / 512 * 512..][..512].fill(0));
}

#[test]
fn zeroed_sectors_are_a_torn_write_only_in_a_last_group_that_may_be_unsynced() {
    for (block_index, is_sync_finished) in [(1, false), (1, true), (2, false), (2, true)] {
        for fixture in Fixture::on_each_medium(None) {
            let chain = create_chain(&fixture.network, 1, 3, 3000);
            let earlier_count = commit_chain(&fixture, &chain);
            if !is_sync_finished {
                fixture.edit_file("synced", |bytes| *bytes = earlier_count);
            }
            zero_lock_sector(&fixture, &chain[block_index]);
            let is_loss_expected = block_index == 1 || is_sync_finished;
            assert_eq!(fixture.open_store().lock_loss.is_some(), is_loss_expected);
        }
    }
}

#[test]
fn synced_records_that_are_zeroed_or_cut_off_at_a_block_boundary_are_a_loss() {
    for (block_index, is_cut_off) in [(1, false), (1, true), (2, false), (2, true)] {
        for fixture in Fixture::on_each_medium(None) {
            let chain = create_chain(&fixture.network, 1, 3, 9000);
            commit_blocks(&fixture.open_intact(), &chain);
            let (name, offset) = fixture.find_record(&chain[block_index].to_lock_record());
            fixture.edit_file(&name, |bytes| match is_cut_off {
                true => bytes.truncate(offset / 4096 * 4096),
                false => bytes[offset / 4096 * 4096..].fill(0),
            });
            assert!(fixture.open_store().lock_loss.is_some());
            let opened = fixture.open_store();
            assert!(opened.lock_loss.is_some());
            opened.store.clear_lock_loss(START).unwrap();
            drop(opened.store);
            fixture.open_intact();
        }
    }
}

#[test]
fn a_zeroed_fragment_of_the_last_synced_group_is_damage_and_keeps_its_vote() {
    for fixture in Fixture::on_each_medium(None) {
        let block = &create_chain(&fixture.network, 1, 1, 9000)[0];
        commit_records(&fixture.open_intact(), &block.to_records()[..2]);
        let (name, _) = fixture.find_record(&block.to_fragment_record());
        fixture.edit_file(&name, |bytes| bytes[1024..1536].fill(0));
        let opened = fixture.open_store();
        assert_eq!(opened.lock_loss, None);
        assert!(opened.store.get_statistics().damage_count > 0);
        let lock = &opened.apps[&block.header.app_id].locks[0];
        assert_eq!(lock.kind, LockKind::Own);
    }
}

#[test]
fn a_damaged_or_missing_synced_count_is_no_loss() {
    for fixture in Fixture::on_each_medium(None) {
        let chain = create_chain(&fixture.network, 1, 2, 100);
        commit_blocks(&fixture.open_intact(), &chain[..1]);
        fixture.edit_file("synced", |bytes| bytes[13] ^= 1);
        commit_blocks(&fixture.open_intact(), &chain[1..]);
        fixture.remove_file("synced");
        fixture.open_intact();
    }
}

#[test]
fn a_last_group_that_is_zeroed_after_a_power_loss_is_a_loss() {
    for seed in 0..20 {
        let (fixture, disk) = Fixture::in_memory(None);
        let chain = create_chain(&fixture.network, 1, 3, 3000);
        commit_chain(&fixture, &chain);
        disk.crash(seed);
        zero_lock_sector(&fixture, &chain[2]);
        assert!(fixture.open_store().lock_loss.is_some(), "seed {seed}");
    }
}

#[test]
fn a_truncated_or_deleted_tail_is_a_loss() {
    for is_deleted in [false, true] {
        for fixture in Fixture::on_each_medium(None) {
            let chain = create_chain(&fixture.network, 1, 3, 9000);
            commit_blocks(&fixture.open_intact(), &chain);
            let (name, offset) = fixture.find_record(&chain[2].to_lock_record());
            if is_deleted {
                fixture.remove_file(&name);
            } else {
                fixture.edit_file(&name, |bytes| bytes.truncate(offset | 1));
            }
            assert!(
                fixture
                    .open_store()
                    .lock_loss
                    .unwrap()
                    .contains("truncated")
            );
        }
    }
}

/// Removes the copy of the locks first, so that only the segments are left.
pub fn assert_rebuilt(fixture: &Fixture, chain: &[Block]) {
    fixture.remove_file("locks");
    let opened = fixture.open_store();
    assert!(opened.lock_loss.as_ref().unwrap().contains("index"));
    assert_complete(&opened, chain);
}

fn assert_complete(opened: &OpenedStore, chain: &[Block]) {
    let records: Vec<Record> = chain.iter().flat_map(Block::to_records).collect();
    assert_eq!(opened.apps, fold_apps(&records));
    assert!(
        chain
            .iter()
            .all(|block| read_fragment(&opened.store, block).is_some())
    );
    assert_eq!(list_keys(&opened.store).len(), chain.len());
}

#[test]
fn a_lost_index_is_rebuilt_in_several_checkpoints() {
    for fixture in Fixture::on_each_medium(None) {
        let chain = create_chain(&fixture.network, 1, 21_000, 8);
        for blocks in chain.chunks(7000) {
            commit_records(
                &fixture.open_intact(),
                &Vec::from_iter(blocks.iter().flat_map(Block::to_records)),
            );
        }
        fixture.open_disk().remove_index().unwrap();
        assert_rebuilt(&fixture, &chain);
    }
}

#[test]
fn a_damaged_or_missing_app_entry_is_a_loss_without_the_copy_of_the_locks() {
    for is_removed in [false, true] {
        let (fixture, disk) = Fixture::in_memory(None);
        let chain = create_chain(&fixture.network, 1, 3, 100);
        commit_blocks(&fixture.open_intact(), &chain);
        fixture.open_intact();
        let (key, mut value) = disk.list_index_entries().remove(0);
        value[90] ^= 1;
        disk.set_index_entry(&key, (!is_removed).then_some(&value));
        assert_rebuilt(&fixture, &chain);
    }
}

#[test]
fn index_corruption_found_while_running_stops_writes_until_a_rebuild() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 3, 100);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain);
    store.flush().unwrap();
    (0..200).for_each(|seed| disk.corrupt_random_index_entry(seed));
    assert!(store.read_fragment(chain[0].header.blob_id).is_err());
    assert!(
        store
            .maintain_storage(START, Duration::ZERO)
            .unwrap_err()
            .to_string()
            .contains("restart")
    );
    assert!(store.append(&chain[0].to_records()).is_err());
    drop(store);
    for _ in 0..2 {
        let opened = fixture.open_store();
        assert_eq!(opened.lock_loss, None);
        assert_complete(&opened, &chain);
    }
}

/// Returns a stopped store whose index was found corrupt. Only the index had `records`, whose segment has
/// expired. The last two of `chain` are after the checkpoint, and the last one was never folded.
fn corrupt_running_index(records: &[Record], chain: &[Block]) -> (Fixture, MemoryDisk) {
    let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(10)));
    commit_records(&fixture.open_intact(), records);
    let first_name = fixture.list_segments().remove(0);
    commit_blocks(&fixture.open_intact(), &chain[..1]);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain[1..2]);
    maintain_at(&store, 0);
    store.flush().unwrap();
    assert!(!fixture.list_segments().contains(&first_name));
    commit_blocks(&store, &chain[2..3]);
    assert!(read_fragment(&store, &chain[2]).is_some());
    (0..400).for_each(|seed| disk.corrupt_random_index_entry(seed));
    // The fold stops at this record, whose entry is corrupt.
    commit_records(&store, &[chain[0].to_fragment_record()]);
    commit_blocks(&store, &chain[3..]);
    assert!(store.read_fragment(chain[0].header.blob_id).is_err());
    (fixture, disk)
}

#[test]
fn a_rebuild_after_corruption_keeps_the_locks_of_expired_segments_across_a_power_loss() {
    let network = create_network_with_retention(4, None);
    let chain = create_chain(&network, 1, 4, 100);
    let agreement = AgreementState {
        current_attempt: START,
        ..AgreementState::default()
    };
    let mut records = vec![
        create_chain(&network, 2, 1, 100)[0].to_lock_record(),
        Record::Agreement {
            revision: 3,
            state: agreement.clone().into(),
        },
    ];
    let (fixture, disk) = corrupt_running_index(&records, &chain);
    records.extend(chain.iter().flat_map(Block::to_records));
    let snapshot = disk.take_snapshot();
    for write_count in 0.. {
        disk.roll_back(&snapshot);
        disk.fail_writes_after(Some(write_count));
        let is_opened =
            Store::open(fixture.open_disk(), fixture.network.clone(), VALIDATOR).is_ok();
        disk.crash(write_count);
        let opened = fixture.open_store();
        assert_eq!(opened.lock_loss, None, "write_count {write_count}");
        assert_eq!(opened.apps, fold_apps(&records));
        assert_eq!(opened.store.read_agreement(), Ok((3, agreement.clone())));
        assert!((chain.iter()).all(|block| read_fragment(&opened.store, block).is_some()));
        assert!(!opened.store.get_statistics().is_restored);
        if is_opened {
            break;
        }
    }
}

#[test]
fn a_rebuild_is_a_loss_if_the_saved_locks_or_the_later_records_are_lost() {
    let network = create_network_with_retention(4, None);
    let chain = create_chain(&network, 1, 4, 100);
    let records = [create_chain(&network, 2, 1, 100)[0].to_lock_record()];
    let faults: [fn(&Fixture, &Block); 3] = [
        |fixture, _| {
            for name in ["saved-locks", "locks"] {
                fixture.edit_file(name, |bytes| bytes[100] ^= 1);
            }
        },
        |fixture, _| fixture.remove_file(fixture.list_segments().last().unwrap()),
        |fixture, block| fixture.flip_bit(&Record::Certificate(block.to_certificate()), 20),
    ];
    for inject_fault in faults {
        let (fixture, _) = corrupt_running_index(&records, &chain);
        inject_fault(&fixture, &chain[3]);
        assert!(fixture.open_store().lock_loss.is_some());
    }
}

#[test]
fn corruption_that_a_start_finds_outside_the_locks_is_no_loss() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 2, 100);
    commit_blocks(&fixture.open_intact(), &chain);
    // The replay of this record reads the blob's entry.
    commit_records(&fixture.open_intact(), &[chain[0].to_fragment_record()]);
    for (key, _) in disk.list_index_entries() {
        if key[0] == b'b' {
            disk.set_index_entry(&key, Some(&[255]));
        }
    }
    let opened = fixture.open_store();
    assert_eq!(opened.lock_loss, None);
    assert_complete(&opened, &chain);
}

#[test]
fn no_damage_to_the_real_index_gives_a_wrong_answer() {
    let network = create_network_with_retention(4, None);
    let chain = create_chain(&network, 1, 4, 100);
    let records: Vec<Record> = chain.iter().flat_map(Block::to_records).collect();
    for seed in 0..60 {
        let (fixture, path) = Fixture::in_directory(Arc::clone(&network));
        let store = fixture.open_intact();
        commit_blocks(&store, &chain);
        store.flush().unwrap();
        drop(store);
        let mut files: Vec<_> = ["index", "index/tables"]
            .iter()
            .flat_map(|directory| fs::read_dir(path.join(directory)).unwrap())
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.is_file())
            .collect();
        files.sort();
        let mut random = Random(seed);
        let file = &files[random.draw_below(files.len() as u64) as usize];
        let mut bytes = fs::read(file).unwrap();
        let offset = random.draw_below(bytes.len() as u64) as usize;
        match seed % 6 {
            0 => fs::remove_file(file).unwrap(),
            1 => fs::write(file, &bytes[..offset]).unwrap(),
            _ => {
                bytes[offset] ^= 1 << random.draw_below(8);
                fs::write(file, bytes).unwrap();
            }
        }
        // Damage that only a later read finds takes one more restart.
        for is_last_start in [false, true] {
            let opened = fixture.open_store();
            assert_eq!(opened.apps, fold_apps(&records), "{file:?} at {offset}");
            for block in &chain {
                match opened.store.read_fragment(block.header.blob_id) {
                    Ok(found) => {
                        assert_eq!(found.unwrap().0, block.fragment, "{file:?} at {offset}")
                    }
                    Err(error) => assert!(!is_last_start, "{error}"),
                }
            }
        }
    }
}

#[test]
fn an_attested_header_is_read_from_the_log_and_then_from_the_checkpoint() {
    let (fixture, _) = Fixture::in_memory(None);
    let block = &create_chain(&fixture.network, 1, 1, 100)[0];
    let attested = AttestedHeader {
        proposal: block.to_signed_header().into(),
        attestations: vec![Attestation {
            voter: ValidatorIndex(2),
            timestamp: START,
            epoch: Epoch::FIRST,
            signature: Ed25519Signature([7; 64]),
        }],
    };
    commit_records(
        &fixture.open_intact(),
        &[Record::AttestedHeader(attested.clone())],
    );
    for _ in 0..2 {
        let opened = fixture.open_store();
        let stored = opened.apps[&block.header.app_id]
            .attested
            .get_at_sequence(0);
        assert_eq!(
            (stored, opened.lock_loss),
            (std::slice::from_ref(&attested), None)
        );
    }
}

/// Only the checkpoint and the file `locks` have the first lock, whose segment has expired.
#[test]
fn a_stopped_store_keeps_its_locks_if_only_its_index_is_damaged_or_lost() {
    let faults: [fn(&MemoryDisk); 2] = [
        |disk| disk.remove_index().unwrap(),
        |disk| (0..400).for_each(|seed| disk.corrupt_random_index_entry(seed)),
    ];
    for inject_fault in faults {
        let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(10)));
        let chain = create_chain(&fixture.network, 1, 3, 100);
        let mut records = vec![create_chain(&fixture.network, 2, 1, 100)[0].to_lock_record()];
        commit_records(&fixture.open_intact(), &records);
        let first_name = fixture.list_segments().remove(0);
        commit_blocks(&fixture.open_intact(), &chain[..1]);
        let store = fixture.open_intact();
        commit_blocks(&store, &chain[1..2]);
        maintain_at(&store, 0);
        store.flush().unwrap();
        assert!(!fixture.list_segments().contains(&first_name));
        commit_blocks(&store, &chain[2..]);
        drop(store);
        records.extend(chain.iter().flat_map(Block::to_records));
        inject_fault(&disk);
        let snapshot = disk.take_snapshot();
        for write_count in 0.. {
            disk.roll_back(&snapshot);
            disk.fail_writes_after(Some(write_count));
            let result =
                Store::open(fixture.open_disk(), fixture.network.clone(), VALIDATOR).map(drop);
            disk.crash(write_count);
            let opened = fixture.open_store();
            assert_eq!(opened.lock_loss, None, "write_count {write_count}");
            assert_eq!(opened.apps, fold_apps(&records));
            assert!((chain.iter()).all(|block| read_fragment(&opened.store, block).is_some()));
            if result.is_ok() {
                break;
            }
        }
    }
}

#[test]
fn a_lost_index_hides_no_lost_end_of_the_log() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 3, 9000);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain);
    maintain_at(&store, 20);
    drop(store);
    let (name, offset) = fixture.find_record(&chain[1].to_lock_record());
    fixture.edit_file(&name, |bytes| bytes.truncate(offset / 4096 * 4096));
    disk.remove_index().unwrap();
    assert!(fixture.open_store().lock_loss.is_some());
}
