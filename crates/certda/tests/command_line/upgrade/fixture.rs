//! Starts this build's validators on a copy of a release's network.

use crate::harness::*;
use certda::localnet::find_free_ports;
use certda_core::{decode, encode};
use certda_store::{Changes, open_directory};
use std::{fs, path::Path};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const VECTORS_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors");
/// The validators' ports start here, and their metrics ports follow.
const FIXTURE_BASE_PORT: usize = 16600;
const VALIDATOR_COUNT: usize = 4;
/// The envelope's magic, version and length, and the owner.
const PAYLOAD_OFFSET: usize = 12 + 34;

/// Replaces bytes of the envelope at the start of `bytes`, and its checksum.
fn edit_envelope(bytes: &mut [u8], offset: usize, value: &[u8]) {
    bytes[offset..][..value.len()].copy_from_slice(value);
    let end = 12 + decode::<u32>(&bytes[8..12]).unwrap() as usize;
    let checksum = xxh3_64(&bytes[..end]);
    bytes[end..][..8].copy_from_slice(&checksum.to_le_bytes());
}

/// A copy counts as a restored backup. This gives the mark, the last segment and the index the
/// identities of the copied files, so that they open as the originals would. See docs/storage.md.
fn rebind_data_directory(path: &Path) {
    let disk = open_directory(path).unwrap();
    let get_identity = |name: &str| disk.open_file(name).unwrap().get_identity().unwrap();
    let mut mark = fs::read(path.join("format")).unwrap();
    let anchor_number: u64 = decode(&mark[PAYLOAD_OFFSET..][..8]).unwrap();
    let anchor = get_identity(&format!("anchor-{anchor_number}"));
    let identity = (anchor.inode, anchor.birth_time_ns, anchor.change_time_ns);
    edit_envelope(&mut mark, PAYLOAD_OFFSET + 8, &encode(&identity));
    fs::write(path.join("format"), mark).unwrap();

    let names = disk.list_files().unwrap();
    let name = (names.iter().filter(|name| name.starts_with("segment-")))
        .max()
        .unwrap();
    let segment_id: u32 = name["segment-".len()..][..10].parse().unwrap();
    let identity = get_identity(name);
    let salt = xxh3_64(&encode(&(
        identity.inode,
        identity.birth_time_ns,
        segment_id,
    )));
    let mut segment = fs::read(path.join(name)).unwrap();
    edit_envelope(&mut segment, PAYLOAD_OFFSET + 4, &salt.to_le_bytes());
    let mut offset = 128;
    while let Some(header) = segment.get_mut(offset..offset + 29)
        && header != [0; 29]
    {
        let checksum = xxh3_64_with_seed(&header[8..], salt ^ offset as u64);
        header[..8].copy_from_slice(&checksum.to_le_bytes());
        offset += 29 + decode::<u32>(&header[8..12]).unwrap() as usize;
    }
    fs::write(path.join(name), segment).unwrap();

    let (index, key) = (
        disk.open_index().unwrap(),
        [b"g", &segment_id.to_be_bytes()[..]].concat(),
    );
    let mut entry = index.get_value(&key).unwrap().unwrap();
    entry[..8].copy_from_slice(&salt.to_le_bytes());
    index
        .write_batch(&Changes::from([(key, Some(entry))]))
        .unwrap();
}

/// Copies `tests/vectors/<name>`, and gives its validators free ports.
fn copy_fixture(name: &str) -> Workspace {
    let workspace = Workspace::new();
    let source = Path::new(VECTORS_PATH).join(name);
    dircpy::copy_dir(source, workspace.resolve_path("")).unwrap();
    let addresses = find_free_ports(2 * VALIDATOR_COUNT).unwrap();
    let replace_addresses = |name: &str| {
        let text = String::from_utf8(workspace.read_file(name)).unwrap();
        // Two steps, since a new port can equal an old one.
        let mut text = text.replace("127.0.0.1:", "old:");
        for (port, address) in (FIXTURE_BASE_PORT..).zip(&addresses) {
            text = text.replace(&format!("old:{port}"), &address.to_string());
        }
        workspace.write_file(name, text);
    };
    replace_addresses("net/network.toml");
    for index in 0..VALIDATOR_COUNT {
        replace_addresses(&format!("net/validators/{index}/validator.toml"));
        rebind_data_directory(&workspace.resolve_path(&format!("net/validators/{index}/data")));
    }
    workspace
}

/// Starts the network in `tests/vectors/<name>`, and asserts that no validator has lost its locks.
pub fn start_fixture(name: &str) -> Workspace {
    let workspace = copy_fixture(name);
    workspace.run_json("localnet up --dir net");
    for index in 0..VALIDATOR_COUNT {
        let log = workspace.read_file(&format!("net/validators/{index}/validator.log"));
        let log = String::from_utf8(log).unwrap();
        assert!(!log.contains("locks may be lost"), "{log}");
    }
    workspace
}
