//! Data directories on the file systems and mount points of real servers.

use crate::fixture::*;
use certda_store::{SegmentDirectory, Store, open_data_directory};
use std::path::{Path, PathBuf};
use std::process::Command;

pub struct Mount(PathBuf);

impl Mount {
    pub fn new(arguments: &[&str], path: &Path) -> Self {
        run_command(Command::new("mount").args(arguments).arg(path));
        Self(path.into())
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// Initializes `data_parent`, and reads a block back after a restart and after the loss of the index.
fn check_store(data_parent: tempfile::TempDir) {
    let fixture = Fixture::new(
        create_network_with_retention(4, None),
        Medium::Directory(data_parent),
    );
    let chain = create_chain(&fixture.network, 1, 3, 10_000);
    commit_blocks(&fixture.open_intact(), &chain);
    drop(fixture.open_intact());
    fixture.open_disk().remove_index().unwrap();
    crate::lock_loss::assert_rebuilt(&fixture, &chain);
}

#[test]
fn an_index_stays_on_the_disk_that_its_link_names() {
    let (data_parent, volume) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let link = data_parent.path().join("data/index");
    std::fs::create_dir(link.parent().unwrap()).unwrap();
    std::fs::create_dir(volume.path().join("lost+found")).unwrap();
    std::os::unix::fs::symlink(volume.path(), &link).unwrap();
    check_store(data_parent);
    assert!(volume.path().join("tables").is_dir());
    assert!(volume.path().join("lost+found").is_dir());
}

#[test]
fn a_rebuild_and_a_start_delete_no_other_file_beside_the_index() {
    let data_parent = tempfile::tempdir().unwrap();
    let index_path = data_parent.path().join("data/index");
    let fixture = Fixture::new(
        create_network_with_retention(4, None),
        Medium::Directory(data_parent),
    );
    let chain = create_chain(&fixture.network, 1, 3, 10_000);
    commit_blocks(&fixture.open_intact(), &chain);
    let names = ["backup.tar", "validator.key", "version"];
    for name in names {
        std::fs::write(index_path.join(name), name).unwrap();
    }
    drop(fixture.open_intact());
    fixture.open_disk().remove_index().unwrap();
    crate::lock_loss::assert_rebuilt(&fixture, &chain);
    let contents: Vec<_> = (std::fs::read_dir(index_path).unwrap())
        .filter_map(|entry| std::fs::read_to_string(entry.unwrap().path()).ok())
        .collect();
    for name in names {
        assert!(contents.iter().any(|content| content == name), "{name}");
    }
}

#[test]
#[ignore = "mounts a tmpfs; .ci/privileged runs it"]
fn an_index_on_a_mount_point_is_rebuilt() {
    let data_parent = tempfile::tempdir().unwrap();
    let path = data_parent.path().join("data/index");
    std::fs::create_dir_all(&path).unwrap();
    let _mount = Mount::new(&["-t", "tmpfs", "tmpfs"], &path);
    check_store(data_parent);
}

#[test]
#[ignore = "mounts XFS from a loop device; .ci/privileged runs it"]
fn a_disk_with_sectors_of_8_kib_holds_a_store() {
    let (image, directory) = (
        tempfile::NamedTempFile::new().unwrap(),
        tempfile::tempdir().unwrap(),
    );
    image.as_file().set_len(1 << 30).unwrap();
    let options = ["--find", "--show", "--sector-size", "8192"];
    let device = run_command(Command::new("losetup").args(options).arg(image.path()));
    run_command(Command::new("mkfs.xfs").args(["-b", "size=8192", "-s", "size=8192", &device]));
    let _mount = Mount::new(&[&device], directory.path());
    // This takes effect when the file system is unmounted.
    run_command(Command::new("losetup").args(["--detach", &device]));
    check_store(tempfile::tempdir_in(directory.path()).unwrap());
}

#[test]
#[ignore = "mounts a tmpfs; .ci/privileged runs it"]
fn a_segment_directory_that_is_remounted_read_only_is_still_read() {
    let (fixture, data_path) = Fixture::in_directory(create_network_with_retention(4, None));
    let directory = tempfile::tempdir().unwrap();
    let _mount = Mount::new(&["-t", "tmpfs", "tmpfs"], directory.path());
    let settings = SegmentDirectory::from_path(directory.path(), false);
    let disk = (settings.open_disk)().unwrap();
    Store::initialize_segment_directory(&*disk, &fixture.network, VALIDATOR).unwrap();
    drop(disk);
    let chain = create_chain(&fixture.network, 1, 3, 10_000);
    commit_blocks(&fixture.open_intact(), &chain);
    let open_store = || {
        let disk = open_data_directory(&data_path, vec![settings.clone()]).unwrap();
        let opened = Store::open(disk, fixture.network.clone(), VALIDATOR).unwrap();
        crate::directories::run_transfers(&opened.store);
        opened.store
    };
    let check_reads = |store: Store| {
        store.check_directory(0);
        assert_eq!(store.get_directory_statistics()[1].segment_count, 1);
        assert!((chain.iter()).all(|block| read_fragment(&store, block).is_some()));
        assert_eq!(store.get_statistics().damage_count, 0);
    };
    let store = open_store();
    run_command((Command::new("mount").args(["-o", "remount,ro"])).arg(directory.path()));
    check_reads(store);
    check_reads(open_store());
}

/// An interrupted copy of the device has zeroed a fragment in a closed segment.
#[test]
#[ignore = "mounts ext4 from loop devices; .ci/privileged runs it"]
fn a_directory_whose_device_was_copied_is_verified() {
    for (is_segment_directory, is_copied) in
        [(true, true), (false, true), (true, false), (false, false)]
    {
        let [images, mount_point] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [original, copy] = ["original", "copy"].map(|name| images.path().join(name));
        run_command(
            Command::new("mkfs.ext4")
                .arg("-q")
                .arg(&original)
                .arg("64M"),
        );
        let mount_image =
            |image: &Path| Mount::new(&["-o", "loop", image.to_str().unwrap()], mount_point.path());
        let mount = mount_image(&original);
        let (data_parent, directories) = match is_segment_directory {
            true => (
                tempfile::tempdir(),
                vec![SegmentDirectory::from_path(mount_point.path(), false)],
            ),
            false => (tempfile::tempdir_in(mount_point.path()), Vec::new()),
        };
        let data_parent = data_parent.unwrap();
        let data_path = data_parent.path().join("data");
        let fixture = Fixture::new(
            create_network_with_retention(4, None),
            Medium::Directory(data_parent),
        );
        for directory in &directories {
            let disk = (directory.open_disk)().unwrap();
            Store::initialize_segment_directory(&*disk, &fixture.network, VALIDATOR).unwrap();
        }
        let open_store = || {
            let disk = open_data_directory(&data_path, directories.clone()).unwrap();
            let opened = Store::open(disk, fixture.network.clone(), VALIDATOR).unwrap();
            assert_eq!(opened.lock_loss, None);
            crate::directories::run_transfers(&opened.store);
            while !opened.store.verify_segments(u64::MAX).unwrap() {}
            opened.store
        };
        let chain = create_chain(&fixture.network, 1, 1, 100_000);
        commit_blocks(&open_store(), &chain);
        (0..2).for_each(|_| drop(open_store()));
        drop(mount);

        let mut bytes = std::fs::read(&original).unwrap();
        let pattern = &chain[0].fragment.data[20_000..20_032];
        let offset = (bytes
            .windows(pattern.len())
            .position(|window| window == pattern))
        .unwrap();
        bytes[offset..][..pattern.len()].fill(0);
        let image = if is_copied { &copy } else { &original };
        std::fs::write(image, bytes).unwrap();
        let _mount = mount_image(image);
        assert_eq!(open_store().get_statistics().damage_count > 0, is_copied);
    }
}
