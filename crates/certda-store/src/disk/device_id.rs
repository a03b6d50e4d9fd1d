//! Identifies the physical devices under a file system. A copy of a device keeps every identity inside it.

use std::fs;
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

/// Of a whole device's directory in sysfs. The first that is not empty counts.
const SERIAL_FILES: [&str; 5] = [
    "wwid",
    "device/wwid",
    "serial",
    "device/serial",
    "loop/backing_file",
];

/// `None` if the file system with the `st_dev` of `device_number` has no block device with a serial number.
pub(super) fn read_device_id(device_number: rustix::fs::Dev) -> Option<u64> {
    let (major, minor) = (
        rustix::fs::major(device_number),
        rustix::fs::minor(device_number),
    );
    let mut serials = list_serials(Path::new(&format!("/sys/dev/block/{major}:{minor}")));
    serials.sort();
    serials.dedup();
    (!serials.is_empty()).then(|| xxh3_64(serials.join("\n").as_bytes()))
}

/// Follows a partition to its device, and a mapped or RAID device to its members.
fn list_serials(device: &Path) -> Vec<String> {
    if device.join("partition").exists() {
        return list_serials(&device.join(".."));
    }
    let members = fs::read_dir(device.join("slaves"))
        .into_iter()
        .flatten()
        .flatten();
    let own_serial = (SERIAL_FILES.iter())
        .filter_map(|name| fs::read_to_string(device.join(name)).ok())
        .find(|serial| !serial.trim().is_empty());
    (members.flat_map(|member| list_serials(&member.path())))
        .chain(own_serial)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mapped_device_on_a_partition_has_the_serial_number_of_the_whole_device() {
        let root = tempfile::tempdir().unwrap();
        let resolve_path = |name| root.path().join(name);
        for name in ["sda/device", "sda/sda1", "dm-0/slaves"] {
            fs::create_dir_all(resolve_path(name)).unwrap();
        }
        for (name, text) in [
            ("sda/wwid", "\n"),
            ("sda/device/wwid", "naa.5"),
            ("sda/sda1/partition", "1"),
        ] {
            fs::write(resolve_path(name), text).unwrap();
        }
        assert!(list_serials(&resolve_path("dm-0")).is_empty());
        std::os::unix::fs::symlink("../../sda/sda1", resolve_path("dm-0/slaves/sda1")).unwrap();
        assert_eq!(list_serials(&resolve_path("dm-0")), ["naa.5"]);
    }
}
