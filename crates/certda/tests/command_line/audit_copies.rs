//! Copies of an export: stale files of a backup, and parts that `tar` would read differently.

use crate::audit::post_blocks;
use crate::audit_export::{
    assert_verified_range, extract_part, format_part_name, move_file, read_manifest,
};
use crate::harness::{Workspace, wait_until};
use std::fs;

const OPEN_NAME: &str = "export/part-0000000001.open";
const REPLAY: &str = "audit replay --all --output-dir export";

/// Leaves one block in the open part.
fn export_first_block(workspace: &Workspace) {
    post_blocks(workspace, 0..1);
    let app_id = workspace.get_app_id();
    let _follower = workspace.spawn_process(&format!("{REPLAY} --follow"));
    wait_until(|| read_manifest(workspace)["apps"][&app_id]["next_sequence"] == 1);
}

#[test]
fn a_stale_open_part_never_becomes_a_sealed_one() {
    let workspace = Workspace::with_localnet("--apps 1");
    export_first_block(&workspace);
    let stale_bytes = workspace.read_file(OPEN_NAME);
    post_blocks(&workspace, 1..3);
    workspace.run_json(REPLAY);
    let sealed_name = format_part_name("export", 1);
    let sealed_bytes = workspace.read_file(&sealed_name);
    workspace.write_file(OPEN_NAME, stale_bytes);
    workspace.run_json(REPLAY);
    assert!(workspace.read_file(&sealed_name) == sealed_bytes);
    assert_verified_range(&workspace, "export", 0, 2);

    move_file(&workspace, &sealed_name, &format_part_name("archive", 1));
    workspace.run_json(REPLAY);
    assert!(!workspace.resolve_path(&sealed_name).exists());
    assert_verified_range(&workspace, "archive export", 0, 2);
}

#[test]
fn an_export_resumes_from_a_manifest_of_over_64_mib() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..1);
    workspace.run_json(REPLAY);
    let mut manifest = workspace.read_file("export/manifest.json");
    manifest.extend(vec![b' '; 64 << 20]);
    workspace.write_file("export/manifest.json", manifest);
    post_blocks(&workspace, 1..2);
    workspace.run_json(REPLAY);
    assert_verified_range(&workspace, "export", 0, 1);
}

#[test]
fn a_replay_in_a_copy_of_hard_links_does_not_change_the_original() {
    let workspace = Workspace::with_localnet("--apps 1");
    export_first_block(&workspace);
    fs::create_dir(workspace.resolve_path("backup")).unwrap();
    for name in [OPEN_NAME, "export/manifest.json"] {
        let link = workspace.resolve_path(&name.replace("export", "backup"));
        fs::hard_link(workspace.resolve_path(name), link).unwrap();
    }
    post_blocks(&workspace, 1..3);
    workspace.run_json(REPLAY);
    workspace.run_json("audit replay --all --to 1 --output-dir backup");
    assert_verified_range(&workspace, "export", 0, 2);
    assert_verified_range(&workspace, "backup", 0, 1);
}

#[test]
fn verification_refuses_every_part_that_a_replay_would_not_write() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..1);
    workspace.run_json(REPLAY);
    let sealed_name = format_part_name("export", 1);
    let bytes = workspace.read_file(&sealed_name);
    let marker_offset = bytes.len() - 1024;
    let set_byte = |offset: usize, value| {
        let mut edited = bytes.clone();
        edited[offset] = value;
        edited
    };
    // GNU tar reads a size that starts with `+` in base 64.
    let mut header = tar::Header::from_byte_slice(&bytes[..512]).clone();
    header.as_old_mut().size[0] = b'+';
    header.set_cksum();
    // The blob of the first entry is empty, and the certificate of the second has padding.
    for (edited, message) in [
        ([header.as_bytes(), &bytes[512..]].concat(), "has no header"),
        ([&bytes, &bytes[..]].concat(), "has no header"),
        (bytes[..marker_offset].to_vec(), "end marker"),
        (set_byte(marker_offset + 512, 1), "end marker"),
        (set_byte(3 * 512 - 1, 1), "padding"),
    ] {
        workspace.write_file(&sealed_name, edited);
        workspace.assert_failure("audit verify-export export", 5, message);
        workspace.write_file(OPEN_NAME, &bytes);
        workspace.assert_failure("audit verify-export export", 5, message);
        fs::remove_file(workspace.resolve_path(OPEN_NAME)).unwrap();
    }
    workspace.write_file(&sealed_name, &bytes);

    for name in ["part-1.tar", "part-z.tar", "part-0000000000.tar"] {
        workspace.write_file(&format!("export/{name}"), &bytes);
        workspace.assert_failure("audit verify-export export", 5, name);
        fs::remove_file(workspace.resolve_path(&format!("export/{name}"))).unwrap();
    }
    assert_verified_range(&workspace, "export", 0, 0);
    extract_part(&workspace, &sealed_name, "files");
    workspace.write_file(&format_part_name("files", 1), &bytes);
    workspace.assert_failure("audit verify-export files", 5, "lists no parts");
}
