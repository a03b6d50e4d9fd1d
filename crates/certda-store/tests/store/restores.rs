//! A restored backup is a lock loss, and a change of metadata is not (S10). Needs `rsync`.
//!
//! `TMPDIR` selects the file system.

use crate::fixture::*;
use crate::portable_disk::{IdentityEdit, open_edited_disk};
use certda_store::{FileIdentity, OpenedStore, RecoveryFile, Store, open_validator_directory};
use std::{fs, path::PathBuf, process::Command, time::Duration};

const WITH_STATX: IdentityEdit = |_, identity| identity;
const WITHOUT_STATX: IdentityEdit = |_, identity| FileIdentity {
    birth_time_ns: 0,
    ..identity
};
/// As on ZFS.
const WITHOUT_RESERVATION: IdentityEdit = |_, identity| FileIdentity {
    has_reserved_blocks: false,
    ..identity
};

const WITHOUT_STATX_OR_RESERVATION: IdentityEdit =
    |name, identity| WITHOUT_STATX(name, WITHOUT_RESERVATION(name, identity));

/// The commands that create the backup and restore it.
const RESTORES: [(&str, &str); 11] = [
    ("cp -rL data backup", "cp -r backup/. data"),
    ("cp -a data backup", "rm -r data; cp -a backup data"),
    ("cp -a data backup", "rm -r data; mv backup data"),
    ("cp -a data backup", "cp -a backup/. data"),
    ("cp -r data backup", "cp -r backup/. data"),
    ("tar cf backup.tar data", "tar xf backup.tar"),
    ("tar cf backup.tar data", "tar xf backup.tar --overwrite"),
    ("rsync -a data/ backup", "rsync -ac --delete backup/ data"),
    ("rsync -a data/ backup", "rsync -ac --inplace backup/ data"),
    (
        "cp -a data backup",
        "rsync -ac --inplace --delete backup/ data",
    ),
    ("cp -al data backup", "rm -r data; mv backup data"),
];

struct Directory {
    fixture: Fixture,
    path: PathBuf,
    chain: Vec<Block>,
}

impl Directory {
    fn new() -> Self {
        Self::with_retention(None)
    }

    fn with_retention(retention: Option<Duration>) -> Self {
        let (fixture, path) = Fixture::in_directory(create_network_with_retention(4, retention));
        let chain = create_chain(&fixture.network, 1, 2, 100);
        Self {
            fixture,
            path,
            chain,
        }
    }

    fn open_store(&self, edit: IdentityEdit) -> OpenedStore {
        let disk = open_edited_disk(&self.path, edit);
        Store::open(disk, self.fixture.network.clone(), VALIDATOR).unwrap()
    }

    /// `name` is relative to the parent of the data directory.
    fn open_with_recovery_file(&self, name: &str) -> OpenedStore {
        let file = RecoveryFile(self.path.with_file_name(name));
        let disk = open_validator_directory(&self.path, Vec::new(), Some(file)).unwrap();
        Store::open(disk, self.fixture.network.clone(), VALIDATOR).unwrap()
    }

    /// Whether the original directory reports a lock loss after a start on the one that `replace` leaves.
    fn is_return_a_loss(&self, file_name: &str, replace: &str, has_recovered: bool) -> bool {
        assert_eq!(self.open_with_recovery_file(file_name).lock_loss, None);
        self.run_shell(&format!("mv data original; {replace}"));
        let opened = self.open_with_recovery_file(file_name);
        assert!(opened.lock_loss.is_some());
        if has_recovered {
            opened.store.clear_lock_loss(START).unwrap();
        }
        drop(opened);
        let lock_loss = self.open_with_recovery_file(file_name).lock_loss;
        assert_eq!(lock_loss.is_none(), has_recovered);
        self.run_shell("rm -r data; mv original data");
        self.open_with_recovery_file(file_name).lock_loss.is_some()
    }

    /// Also commits the block at `block_index`.
    fn open_intact(&self, edit: IdentityEdit, block_index: usize) -> Store {
        let opened = self.open_store(edit);
        assert_eq!(opened.lock_loss, None);
        commit_blocks(&opened.store, &self.chain[block_index..=block_index]);
        opened.store
    }

    /// First sleeps for more than the resolution of file timestamps.
    fn run_shell(&self, script: &str) {
        let status = Command::new("sh")
            .args(["-ec", &format!("sleep 0.02; {script}")])
            .current_dir(self.path.parent().unwrap())
            .status();
        assert!(status.unwrap().success(), "{script}");
    }

    fn assert_restore_detected(&self, edit: IdentityEdit, restore: &str) {
        self.run_shell(restore);
        let opened = self.open_store(edit);
        let reason = opened.lock_loss.unwrap_or_default();
        assert!(reason.contains("restored"), "{restore}: {reason:?}");
        assert!(read_fragment(&opened.store, &self.chain[0]).is_some());
        opened.store.clear_lock_loss(START).unwrap();
        drop(opened.store);
        assert_eq!(self.open_store(edit).lock_loss, None);
    }
}

#[test]
fn a_return_from_an_empty_mount_point_or_a_copy_is_a_loss_if_that_may_have_voted() {
    for replace in ["mkdir data", "cp -a original data"] {
        for has_recovered in [false, true] {
            let directory = Directory::new();
            let is_loss = directory.is_return_a_loss("recovery", replace, has_recovered);
            assert_eq!(is_loss, has_recovered, "{replace}");
            let store = directory.open_with_recovery_file("recovery").store;
            (store.clear_lock_loss(START + Duration::from_secs(60))).unwrap();
            drop(store);
            assert_eq!(
                directory.open_with_recovery_file("recovery").lock_loss,
                None
            );
        }
    }
}

#[test]
fn a_recovery_is_recorded_on_a_disk_that_has_filled_since_the_first_start() {
    let directory = Directory::new();
    drop(directory.open_with_recovery_file("recovery"));
    let replace = "mkdir data; ln -s /dev/full recovery.tmp";
    assert!(directory.is_return_a_loss("recovery", replace, true));
}

#[test]
fn an_outdated_or_damaged_recovery_file_is_no_loss() {
    let directory = Directory::new();
    for (file_name, second) in [("outdated", 0), ("damaged", 60)] {
        let store = directory.open_with_recovery_file(file_name).store;
        (store.clear_lock_loss(START + Duration::from_secs(second))).unwrap();
    }
    directory.run_shell("truncate -s 20 damaged");
    for file_name in ["outdated", "damaged"] {
        assert_eq!(directory.open_with_recovery_file(file_name).lock_loss, None);
    }
}

#[test]
fn a_change_of_metadata_is_a_loss_only_without_statx_and_a_reservation() {
    for (script, has_new_change_time) in [
        ("chgrp -R $(id -g) data", true),
        ("chown -R $(id -u):$(id -g) data", true),
        ("chmod -R g+rwX data", true),
        ("cp -al data backup", true),
        ("mv data moved; mv moved data", false),
    ] {
        for (edit, is_loss_expected) in [
            (WITH_STATX, false),
            (WITHOUT_STATX, false),
            (WITHOUT_RESERVATION, false),
            (WITHOUT_STATX_OR_RESERVATION, has_new_change_time),
        ] {
            let directory = Directory::new();
            drop(directory.open_intact(edit, 0));
            directory.run_shell(script);
            let loss = directory.open_store(edit).lock_loss;
            assert_eq!(loss.is_some(), is_loss_expected, "{script}: {loss:?}");
        }
    }
}

/// The value is too long for the inode, so that ext4 allocates a block for it.
fn set_labels(directory: &Directory) {
    for entry in fs::read_dir(&directory.path).unwrap() {
        let flags = rustix::fs::XattrFlags::empty();
        rustix::fs::setxattr(entry.unwrap().path(), "user.label", &[1; 2000], flags).unwrap();
    }
}

#[test]
fn a_label_is_no_loss_and_hides_no_restore() {
    let directory = Directory::new();
    drop(directory.open_intact(WITH_STATX, 0));
    set_labels(&directory);
    let store = directory.open_intact(WITH_STATX, 1);
    set_labels(&directory);
    directory.run_shell("cp -a data backup");
    drop(store);
    directory.assert_restore_detected(WITH_STATX, "cp -a backup/. data");
}

#[test]
fn losing_and_regaining_statx_is_no_loss() {
    let directory = Directory::new();
    for edit in [WITH_STATX, WITHOUT_STATX, WITHOUT_STATX, WITH_STATX] {
        drop(directory.open_intact(edit, 0));
        directory.run_shell("chgrp -R $(id -g) data");
    }
}

#[test]
fn a_backup_from_before_the_last_start_is_a_loss() {
    for (backup, restore) in RESTORES {
        for (edit, is_loss_expected) in [
            (WITH_STATX, false),
            (WITHOUT_STATX, false),
            (WITHOUT_RESERVATION, false),
            // Here a new hard link is itself a loss.
            (WITHOUT_STATX_OR_RESERVATION, backup.contains("-al")),
        ] {
            let directory = Directory::new();
            drop(directory.open_intact(edit, 0));
            directory.run_shell(backup);
            let OpenedStore {
                store, lock_loss, ..
            } = directory.open_store(edit);
            assert_eq!(lock_loss.is_some(), is_loss_expected, "{backup}");
            store.clear_lock_loss(START).unwrap();
            commit_blocks(&store, &directory.chain[1..]);
            drop(store);
            directory.assert_restore_detected(edit, restore);
        }
    }
}

#[test]
fn a_backup_from_before_a_clean_shutdown_is_a_loss() {
    for (backup, restore) in RESTORES {
        for edit in [WITH_STATX, WITHOUT_STATX, WITHOUT_RESERVATION] {
            let directory = Directory::new();
            let store = directory.open_intact(edit, 0);
            directory.run_shell(backup);
            commit_blocks(&store, &directory.chain[1..]);
            store.flush().unwrap();
            drop(store);
            directory.assert_restore_detected(edit, restore);
        }
    }
}

/// The anchor is still the backup's. `rsync --inplace` leaves no evidence here, and hard links
/// share the segment, so they lose nothing.
#[test]
fn a_backup_from_before_a_crash_is_a_loss() {
    for (backup, restore) in RESTORES {
        if restore.contains("--inplace") || backup.contains("-al") {
            continue;
        }
        for edit in [WITH_STATX, WITHOUT_STATX, WITHOUT_RESERVATION] {
            let directory = Directory::new();
            let store = directory.open_intact(edit, 0);
            directory.run_shell(backup);
            commit_blocks(&store, &directory.chain[1..]);
            drop(store);
            directory.assert_restore_detected(edit, restore);
        }
    }
}

#[test]
fn hard_links_from_before_a_rollover_are_a_loss() {
    let directory = Directory::new();
    let store = directory.open_intact(WITH_STATX, 0);
    directory.run_shell("cp -al data backup");
    // Damage to the active segment makes the next maintenance start another.
    let count_segments = || store.get_statistics().segment_count;
    let initial_count = count_segments();
    directory
        .fixture
        .flip_bit(&directory.chain[0].to_fragment_record(), 100);
    assert_eq!(read_fragment(&store, &directory.chain[0]), None);
    store.maintain_storage(START, Duration::ZERO).unwrap();
    assert_eq!(count_segments(), initial_count + 1);
    commit_blocks(&store, &directory.chain[1..]);
    drop(store);
    directory.run_shell("rm -r data; mv backup data");
    let reason = directory.open_store(WITH_STATX).lock_loss.unwrap();
    assert!(reason.contains("restored"), "{reason}");
}

#[test]
fn entries_of_other_programs_are_no_loss() {
    for command in [
        "touch $d/.nfs0001",
        "touch $d/1.bak",
        "mkdir -p $d/@eaDir/cache",
    ] {
        let directory = Directory::new();
        for block_index in 0..2 {
            let store = directory.open_intact(WITH_STATX, block_index);
            store.flush().unwrap();
            drop(store);
            directory.run_shell(&format!("d=data/index/tables; {command}"));
        }
        directory.run_shell(&format!("for d in data data/index; do {command}; done"));
        let opened = directory.open_store(WITH_STATX);
        assert_eq!(opened.lock_loss, None, "{command}");
        assert!(read_fragment(&opened.store, &directory.chain[0]).is_some());
    }
}

/// Copies the segments of a store with one block into a new directory that was opened `start_count`
/// times. Returns whether the block can be read from that directory.
fn can_read_copied_segments(retention: Option<Duration>, start_count: usize) -> bool {
    let directory = Directory::with_retention(retention);
    drop(directory.open_intact(WITH_STATX, 0));
    directory.run_shell("mv data backup");
    (0..start_count).for_each(|_| drop(directory.open_store(WITH_STATX)));
    directory.run_shell("cp backup/segment-* data");
    let (opened, block) = (directory.open_store(WITH_STATX), &directory.chain[0]);
    assert!(opened.lock_loss.is_some());
    read_fragment(&opened.store, block).as_ref() == Some(&block.fragment)
}

#[test]
fn segments_that_are_restored_beside_another_index_are_read() {
    for start_count in 1..4 {
        assert!(can_read_copied_segments(None, start_count), "{start_count}");
    }
}

#[test]
fn with_a_retention_segments_that_are_restored_beside_a_newer_index_are_read() {
    let retention = Some(Duration::from_secs(86_400));
    // After one start, the index still lists the id of the copied segment.
    assert!(can_read_copied_segments(retention, 1));
    assert!(can_read_copied_segments(retention, 3));
}

#[test]
fn a_segment_that_is_restored_after_the_recovery_is_kept_until_it_expires() {
    for command in ["cp", "mv"] {
        for retention in [None, Some(Duration::from_secs(60))] {
            let directory = Directory::with_retention(retention);
            drop(directory.open_intact(WITH_STATX, 0));
            directory.run_shell("mv data backup");
            let store = directory.open_store(WITH_STATX).store;
            store.clear_lock_loss(START).unwrap();
            drop(store);
            // The flush drops the empty segment that has the id of the restored one.
            directory.open_intact(WITH_STATX, 1).flush().unwrap();
            directory.run_shell(&format!("{command} backup/segment-* data"));
            let read_fragments = |store: &Store| {
                Vec::from_iter(
                    (directory.chain.iter()).filter_map(|block| read_fragment(store, block)),
                )
            };
            let expected =
                Vec::from_iter(directory.chain.iter().map(|block| block.fragment.clone()));
            for _ in 0..2 {
                let opened = directory.open_store(WITH_STATX);
                assert_eq!(read_fragments(&opened.store), expected, "{command}");
                assert_eq!(list_keys(&opened.store).len(), 2);
                assert_eq!(opened.lock_loss, None);
                let head = &directory.chain[1].header;
                assert_eq!(opened.apps[&head.app_id].head_header(), Some(head));
            }
            let store = directory.open_store(WITH_STATX).store;
            maintain_at(&store, 59);
            assert_eq!(read_fragments(&store), expected);
            maintain_at(&store, 200);
            assert_eq!(read_fragments(&store).is_empty(), retention.is_some());
        }
    }
}

#[test]
fn the_index_of_another_network_is_discarded() {
    let mut directory = Directory::new();
    directory.open_intact(WITH_STATX, 0).flush().unwrap();
    directory.run_shell("rm data/format data/anchor-* data/segment-*");
    directory.fixture.network = create_network_with_retention(5, None);
    let opened = directory.open_store(WITH_STATX);
    assert!(opened.lock_loss.is_some());
    assert_eq!(
        (opened.apps.len(), list_missing_ids(&opened.store)),
        (0, vec![])
    );
}

#[test]
fn a_change_of_owner_is_no_loss_without_a_reservation() {
    let directory = Directory::new();
    drop(directory.open_intact(WITHOUT_RESERVATION, 0));
    directory.run_shell("chgrp -R $(id -g) data");
    assert_eq!(directory.open_store(WITHOUT_RESERVATION).lock_loss, None);
}

#[test]
fn a_change_of_owner_before_the_first_start_is_no_loss_without_a_reservation() {
    let directory = Directory::new();
    directory.run_shell("rm -r data");
    let disk = open_edited_disk(&directory.path, WITHOUT_RESERVATION);
    Store::initialize(&*disk, &directory.fixture.network, VALIDATOR).unwrap();
    drop(disk);
    directory.run_shell("cp -a data backup; chgrp -R $(id -g) data");
    drop(directory.open_intact(WITHOUT_RESERVATION, 0));
    directory.assert_restore_detected(WITHOUT_RESERVATION, "cp -a backup/. data");
}

/// A copy of a running directory can miss the marker, or have a later one than its segments.
#[test]
fn a_change_of_owner_hides_no_overwrite_with_any_commit_marker_in_the_backup() {
    for marker_command in [
        "true",
        "rm backup/committed-*",
        "rm data/committed-*",
        "rm backup/committed-* data/committed-*",
        "rm backup/committed-*; cp -a data/committed-* backup",
    ] {
        let directory = Directory::new();
        let store = directory.open_intact(WITHOUT_RESERVATION, 0);
        directory.run_shell("cp -a data backup");
        commit_blocks(&store, &directory.chain[1..]);
        drop(store);
        let restore = format!("{marker_command}; cp -a backup/. data; chgrp -R $(id -g) data");
        directory.assert_restore_detected(WITHOUT_RESERVATION, &restore);
    }
}

#[test]
#[should_panic(expected = "known issue: a change of owner is a lock loss without a commit marker")]
fn known_issue_a_change_of_owner_is_no_loss_before_the_first_start_after_an_upgrade() {
    let directory = Directory::new();
    drop(directory.open_intact(WITHOUT_RESERVATION, 0));
    // Earlier releases wrote no marker.
    directory.run_shell("rm data/committed-*; chgrp -R $(id -g) data");
    let loss = directory.open_store(WITHOUT_RESERVATION).lock_loss;
    assert_eq!(
        loss, None,
        "known issue: a change of owner is a lock loss without a commit marker"
    );
}
