//! The parts of an export: kills, archiving, tampering, and exports of format version 1.

use crate::audit::{post_blocks, post_invalid_block, run_lines};
use crate::harness::{Workspace, format_root, get_text, wait_until};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::process::Command;

type PartFiles = BTreeMap<String, Vec<u8>>;

pub fn read_manifest(workspace: &Workspace) -> Value {
    let bytes = fs::read(workspace.resolve_path("export/manifest.json"));
    bytes.map_or(Value::Null, |bytes| serde_json::from_slice(&bytes).unwrap())
}

pub fn convert_manifest_to_version_2(workspace: &Workspace) {
    let mut manifest = read_manifest(workspace);
    manifest["format_version"] = json!(2);
    let position = manifest["position"].as_object_mut().unwrap();
    position.retain(|name, _| name.starts_with("open_part_") || name == "last_headers");
    let manifest_path = workspace.resolve_path("export/manifest.json");
    fs::write(manifest_path, manifest.to_string()).unwrap();
}

pub fn format_part_name(directory: &str, part_index: u64) -> String {
    format!("{directory}/part-{part_index:010}.tar")
}

fn read_part(workspace: &Workspace, name: &str) -> PartFiles {
    let bytes = workspace.read_file(name);
    let mut archive = tar::Archive::new(&bytes[..]);
    let mut files = PartFiles::new();
    for mut entry in archive.entries().unwrap().map(Result::unwrap) {
        let name = String::from_utf8(entry.path_bytes().into()).unwrap();
        entry.read_to_end(files.entry(name).or_default()).unwrap();
    }
    files
}

fn encode_part<'a>(files: impl IntoIterator<Item = (&'a String, &'a Vec<u8>)>) -> Vec<u8> {
    let mut builder = tar::Builder::new(Vec::new());
    for (name, bytes) in files {
        let mut header = tar::Header::new_ustar();
        header.set_entry_type(tar::EntryType::Regular);
        header.set_mode(0o644);
        header.set_uid(0);
        header.set_gid(0);
        header.set_size(bytes.len() as u64);
        builder.append_data(&mut header, name, &bytes[..]).unwrap();
    }
    builder.into_inner().unwrap()
}

pub fn move_file(workspace: &Workspace, source: &str, destination: &str) {
    let destination = workspace.resolve_path(destination);
    fs::create_dir_all(destination.parent().unwrap()).unwrap();
    fs::rename(workspace.resolve_path(source), destination).unwrap();
}

/// Extracts a part with the system's `tar`, as the documentation says.
pub fn extract_part(workspace: &Workspace, name: &str, directory: &str) {
    let directory = workspace.resolve_path(directory);
    fs::create_dir_all(&directory).unwrap();
    let mut command = Command::new("tar");
    command.arg("-xf").arg(workspace.resolve_path(name));
    let output = command.current_dir(directory).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty());
}

#[track_caller]
pub fn assert_verified_range(workspace: &Workspace, arguments: &str, first: u64, last: u64) {
    assert_range(
        &workspace.run_json(&format!("audit verify-export {arguments}"))[0],
        first,
        last,
    );
}

#[track_caller]
fn assert_range(app: &Value, first: u64, last: u64) {
    assert_eq!(app["first_sequence"], first);
    assert_eq!(app["last_sequence"], last);
    assert_eq!(app["block_count"], last - first + 1);
}

#[test]
fn export_resumes_after_a_kill_with_a_torn_tail() {
    let workspace = Workspace::with_localnet("--apps 1");
    let app_id = workspace.get_app_id();
    post_blocks(&workspace, 0..3);
    let export = format!("audit replay --app-id {app_id} --output-dir export");
    let mut follower = workspace.build_command(&format!("{export} --follow"));
    let mut follower = follower.spawn().unwrap();
    post_blocks(&workspace, 3..4);
    wait_until(|| read_manifest(&workspace)["apps"][&app_id]["next_sequence"] == 4);
    workspace.assert_failure(&export, 1, "another replay");
    follower.kill().unwrap();
    follower.wait().unwrap();

    let open_name = "export/part-0000000001.open";
    let synced_bytes = workspace.read_file(open_name);
    workspace.write_file(open_name, &synced_bytes[..synced_bytes.len() - 1024]);
    workspace.assert_failure(&export, 1, "the manifest lists");
    workspace.assert_failure("audit verify-export export", 5, "sequence 3");
    workspace.write_file(
        open_name,
        [&synced_bytes, &b"torn".repeat(200)[..]].concat(),
    );
    assert_verified_range(&workspace, "export", 0, 3);

    post_blocks(&workspace, 4..6);
    assert_eq!(workspace.run_json(&export)["block_count"], 2);
    // The state after a kill between a seal's manifest and its rename.
    let sealed_name = format_part_name("export", 1);
    move_file(&workspace, &sealed_name, open_name);
    assert_verified_range(&workspace, "export", 0, 5);
    assert_eq!(workspace.run_json(&export)["block_count"], 0);
    workspace.assert_failure(&format!("{export} --from 8"), 2, "does not continue");

    let export_directory = workspace.resolve_path("export");
    assert_eq!(export_directory.read_dir().unwrap().count(), 2);
    extract_part(&workspace, &sealed_name, "files");
    for sequence in 0..6 {
        let bytes = workspace.read_file(&format!("files/{app_id}/{sequence:012}.blob"));
        assert!(bytes == workspace.read_file(&format!("block-{sequence}")));
    }
}

/// Every block is a part, so each kill lands in or between the steps of a seal.
#[test]
fn export_survives_repeated_kills_while_it_seals_parts() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..40);
    let export = "audit replay --all --output-dir export --part-size 1";
    let get_open_index = || read_manifest(&workspace)["position"]["open_part_index"].as_u64();
    while get_open_index() < Some(41) {
        let target_index = Some(get_open_index().unwrap_or(1) + 1);
        let mut replay = workspace.build_command(export).spawn().unwrap();
        while get_open_index() < target_index {
            let has_exited = replay.try_wait().unwrap().is_some();
            assert!(!has_exited || get_open_index() >= target_index);
            std::thread::yield_now();
        }
        replay.kill().unwrap();
        replay.wait().unwrap();
        let last_sequence = get_open_index().unwrap() - 2;
        let exit_code = if last_sequence < 39 { 3 } else { 0 };
        let lines = run_lines(&workspace, "audit verify-export export", exit_code);
        assert_range(&lines[0][0], 0, last_sequence);
    }
    assert_eq!(workspace.run_json(export)["block_count"], 0);
}

#[test]
fn sealed_parts_are_archived_while_the_export_continues() {
    let workspace = Workspace::with_localnet("--apps 1");
    let export = "audit replay --all --output-dir export";
    post_blocks(&workspace, 0..1);
    let mut follower = workspace.build_command(&format!("{export} --follow --part-duration 10ms"));
    let mut follower = follower.spawn().unwrap();
    for part_index in 1..=3 {
        let name = format_part_name("export", part_index.into());
        wait_until(|| workspace.resolve_path(&name).exists());
        move_file(&workspace, &name, &name.replace("export", "archive"));
        if part_index < 3 {
            post_blocks(&workspace, part_index..part_index + 1);
        }
    }
    follower.kill().unwrap();
    follower.wait().unwrap();
    let output = workspace.run_command("audit verify-export export --from oldest");
    assert!(String::from_utf8_lossy(&output.stderr).contains("nothing was verified"));
    assert_eq!(output.status.code(), Some(4));
    post_blocks(&workspace, 3..5);
    assert_eq!(workspace.run_json(export)["block_count"], 2);
    workspace.assert_failure(&export.replace("export", "archive"), 1, "has parts");
    workspace.run_json("localnet kill --dir net");

    assert_verified_range(&workspace, "archive export", 0, 4);
    assert_verified_range(&workspace, "archive", 0, 2);
    let second_part = format_part_name("archive", 2);
    assert_verified_range(&workspace, &format!("{second_part} --from 1"), 1, 1);
    run_lines(&workspace, &format!("audit verify-export {second_part}"), 4);
    assert_verified_range(&workspace, "export --from oldest", 3, 4);
    assert_verified_range(&workspace, "export --from 3", 3, 4);
    run_lines(&workspace, "audit verify-export export", 4);
    run_lines(&workspace, "audit verify-export export --from 2", 4);
    workspace.assert_failure("audit verify-export export archive", 5, "oldest first");
    move_file(&workspace, &format_part_name("archive", 2), "moved.tar");
    workspace.assert_failure("audit verify-export archive", 5, "part-0000000002.tar");
    workspace.assert_failure(
        "audit verify-export moved.tar export",
        5,
        "expected sequence 2",
    );
}

#[test]
fn verification_reveals_tampering_offline() {
    let workspace = Workspace::with_localnet("--apps 1");
    let app_id = workspace.get_app_id();
    post_blocks(&workspace, 0..6);
    workspace.run_json("audit replay --all --output-dir export");
    workspace.run_json("localnet kill --dir net");
    let part_name = format_part_name("export", 1);
    let files = read_part(&workspace, &part_name);
    extract_part(&workspace, &part_name, "files");

    let format_name = |sequence: u64, kind: &str| format!("{app_id}/{sequence:012}.{kind}");
    let edit_manifest = |field: &str, value: Value| {
        let mut manifest: Value = serde_json::from_slice(&files["manifest.json"]).unwrap();
        manifest["apps"][&app_id][field] = value;
        (
            "manifest.json".to_owned(),
            Some(manifest.to_string().into()),
        )
    };
    let replace_file = |sequence, kind| {
        let bytes = files[&format_name(sequence + 1, kind)].clone();
        (format_name(sequence, kind), Some(bytes))
    };
    let format_ranges = |first, last| json!([{"first_sequence": first, "last_sequence": last}]);
    let mut forged_certificate = files[&format_name(3, "certificate")].clone();
    let signature_index = forged_certificate.len() - 48;
    forged_certificate[signature_index] ^= 0x20;
    let forgery = (format_name(3, "certificate"), Some(forged_certificate));
    let later_version = Some(r#"{"format_version": 4}"#.into());
    for ((name, replacement), message) in [
        (forgery, "sequence 3"),
        (
            edit_manifest("invalid_sequences", json!([9])),
            "outside its range",
        ),
        (
            edit_manifest("expired_ranges", format_ranges(8, 9)),
            "outside its range",
        ),
        (
            edit_manifest("expired_ranges", format_ranges(1, 2)),
            "has not ended",
        ),
        (replace_file(2, "blob"), "has blob id"),
        (replace_file(1, "certificate"), "another subject"),
        ((format_name(5, "blob"), None), "sequence 5"),
        ((format_name(1, "certificate"), None), "sequence 1"),
        (
            ("manifest.json".into(), later_version),
            "format_version 1 to 3",
        ),
    ] {
        let mut edited_files = files.clone();
        let extracted_name = format!("files/{name}");
        edited_files.remove(&name);
        fs::remove_file(workspace.resolve_path(&extracted_name)).unwrap();
        if let Some(bytes) = replacement {
            workspace.write_file(&extracted_name, &bytes);
            edited_files.insert(name.clone(), bytes);
        }
        workspace.write_file(&part_name, encode_part(&edited_files));
        workspace.assert_failure("audit verify-export export", 5, message);
        workspace.assert_failure("audit verify-export files", 5, message);
        workspace.write_file(&extracted_name, &files[&name]);
    }
    for (sequence, message) in [(2, "is repeated"), (6, "does not list")] {
        let (name, bytes) = (format_name(sequence, "blob"), vec![1]);
        workspace.write_file(
            &part_name,
            encode_part(files.iter().chain([(&name, &bytes)])),
        );
        workspace.assert_failure("audit verify-export export", 5, message);
    }
    workspace.write_file(&part_name, encode_part(&files));
    assert_verified_range(&workspace, "export", 0, 5);
    let mut manifest = read_manifest(&workspace);
    manifest["apps"][&app_id]["next_sequence"] = json!(7);
    workspace.write_file("export/manifest.json", manifest.to_string());
    workspace.assert_failure("audit verify-export export", 5, "lists another end");
    workspace.write_file("export/manifest.json", b"{\xfb}");
    workspace.assert_failure("audit verify-export export", 5, "manifest.json");
}

/// An extracted part is an export of version 1.
#[test]
fn export_of_version_1_resumes_and_its_files_are_archived() {
    let workspace = Workspace::with_localnet("--apps 1");
    let app_id = workspace.get_app_id();
    post_blocks(&workspace, 0..3);
    workspace.run_json("audit replay --all --output-dir source");
    extract_part(&workspace, &format_part_name("source", 1), "export");
    assert_eq!(read_manifest(&workspace)["format_version"], 1);
    workspace.write_file(&format!("export/{app_id}/000000000003.blob"), "torn");
    post_blocks(&workspace, 3..5);
    let summary = workspace.run_json("audit replay --all --output-dir export");
    assert_eq!(summary["block_count"], 2);
    assert_verified_range(&workspace, "export", 0, 4);

    for name in [&app_id, "manifest-v1.json"] {
        move_file(
            &workspace,
            &format!("export/{name}"),
            &format!("archive/{name}"),
        );
    }
    assert_verified_range(&workspace, "archive", 0, 2);
    assert_verified_range(&workspace, "archive export", 0, 4);
    assert_verified_range(&workspace, "export --from oldest", 3, 4);
}

#[test]
fn an_archive_that_lost_its_first_part_exits_with_4() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..2);
    workspace.run_json("audit replay --all --output-dir export --part-size 1B");
    let name = format_part_name("export", 2);
    move_file(&workspace, &name, &format_part_name("archive", 2));
    run_lines(&workspace, "audit verify-export archive", 4);
    assert_verified_range(&workspace, "archive --from 1", 1, 1);
    assert_verified_range(&workspace, "archive --from oldest", 1, 1);
}

#[test]
fn a_range_before_the_start_of_an_export_fails() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..3);
    let export = "audit replay --all --output-dir export";
    workspace.run_json(&format!("{export} --from 2"));
    run_lines(&workspace, "audit verify-export export --from 0", 4);
    workspace.assert_failure(&format!("{export} --to 1"), 2, "starts at sequence 2");
    workspace.run_json(&format!("{export} --to 2"));
    assert_verified_range(&workspace, "export", 2, 2);
}

#[test]
fn each_of_several_exports_is_checked_against_its_own_manifest() {
    let workspace = Workspace::with_localnet("--apps 2");
    post_blocks(&workspace, 0..3);
    let post = format!(
        "post block-1 --app-dir net/apps/app-1 --state-root {}",
        format_root(0)
    );
    let other_state = workspace.run_json(&post);
    let replay = format!("audit replay --app-id {}", workspace.get_app_id());
    workspace.run_json(&format!("{replay} --to 1 --part-size 1 --output-dir first"));
    workspace.run_json(&format!("{replay} --from 2 --output-dir second"));
    let other_app_id = get_text(&other_state, "app_id");
    workspace.run_json(&format!(
        "audit replay --app-id {other_app_id} --output-dir other"
    ));
    assert_verified_range(&workspace, "first second", 0, 2);
    let apps = workspace.run_json("audit verify-export first other second");
    assert_eq!(apps.as_array().unwrap().len(), 2);

    fs::remove_file(workspace.resolve_path(&format_part_name("first", 1))).unwrap();
    run_lines(&workspace, "audit verify-export first second", 4);
}

#[tokio::test]
async fn an_export_with_an_older_manifest_or_without_its_finding_fails() {
    let workspace = Workspace::with_localnet("--apps 1");
    let export = "audit replay --all --output-dir export";
    post_blocks(&workspace, 0..1);
    workspace.run_json(export);
    let older_manifest = workspace.read_file("export/manifest.json");
    post_invalid_block(&workspace).await;
    let beyond_head = format!("audit replay --app-id {} --to 9", workspace.get_app_id());
    run_lines(&workspace, &beyond_head, 5);
    run_lines(&workspace, export, 5);
    workspace.write_file("export/manifest.json", older_manifest);
    workspace.assert_failure("audit verify-export export", 5, "ends before part 2");

    fs::remove_file(workspace.resolve_path(&format_part_name("export", 2))).unwrap();
    let lines = run_lines(&workspace, "audit verify-export export", 5);
    assert_eq!(lines[0][0]["has_equivocation"], true);

    fs::remove_file(workspace.resolve_path(&format_part_name("export", 1))).unwrap();
    let mut manifest = read_manifest(&workspace);
    manifest["apps"] = json!({});
    workspace.write_file("export/manifest.json", manifest.to_string());
    workspace.assert_failure("audit verify-export export", 5, "omits that app");
}

#[test]
fn an_export_that_is_truncated_with_its_manifest_fails_the_comparison_with_the_heads() {
    let workspace = Workspace::with_localnet("--apps 1");
    let export = "audit replay --all --output-dir export";
    let compare = "audit verify-export export --compare-heads";
    post_blocks(&workspace, 0..1);
    workspace.run_json(export);
    let older_manifest = workspace.read_file("export/manifest.json");
    post_blocks(&workspace, 1..2);
    workspace.run_json(export);
    assert_verified_range(&workspace, "export", 0, 1);
    assert_eq!(run_lines(&workspace, compare, 0)[1][0]["head_sequence"], 1);
    workspace.write_file("export/manifest.json", older_manifest);
    fs::remove_file(workspace.resolve_path(&format_part_name("export", 2))).unwrap();

    let output = workspace.run_command("audit verify-export export");
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("only the listed ranges"), "{message}");
    assert_eq!(
        run_lines(&workspace, compare, 3)[1][0]["missing_end_count"],
        1
    );
    run_lines(&workspace, &format!("{compare} --max-lag 1ms"), 3);
    run_lines(&workspace, &format!("{compare} --max-lag 1h"), 0);
    workspace.run_json("localnet kill --dir net");
    run_lines(
        &workspace,
        &format!("{compare} --max-lag 1h --timeout 1s"),
        3,
    );
}

#[tokio::test]
async fn the_comparison_with_the_heads_finds_an_omitted_start_app_or_equivocation() {
    let workspace = Workspace::with_localnet("--apps 2");
    post_blocks(&workspace, 0..2);
    let app = format!("--app-id {}", workspace.get_app_id());
    workspace.run_json(&format!("audit replay {app} --from 1 --output-dir export"));
    let compare = |options: &str, exit_code| {
        let command = format!("audit verify-export export --compare-heads {options}");
        run_lines(&workspace, &command, exit_code)
    };
    assert_eq!(compare(&app, 4)[1][0]["is_start_missing"], true);
    compare("--from oldest", 4);
    compare("--from 1", 0);

    let post = format!(
        "post block-1 --app-dir net/apps/app-1 --state-root {}",
        format_root(0)
    );
    for sequence in 0..2 {
        workspace.run_json(&format!("{post} --sequence {sequence}"));
    }
    compare("--from 1", 3);
    compare(&format!("--from 1 {app}"), 0);
    post_invalid_block(&workspace).await;
    let lines = compare(&format!("--from 1 {app} --max-lag 1h"), 5);
    assert_eq!(lines[1][0]["is_equivocation_missing"], true);
}

#[test]
fn a_replay_before_its_first_manifest_does_not_hide_a_failed_one() {
    let workspace = Workspace::with_localnet("--apps 1");
    let export = "audit replay --all --output-dir export";
    post_blocks(&workspace, 0..1);
    workspace.run_json(export);
    workspace.run_json("localnet kill --dir net");
    run_lines(&workspace, &format!("{export} --timeout 1s"), 3);
    // A replay takes this lock first, whichever app it selects.
    let directory_lock = fs::File::open(workspace.resolve_path("export")).unwrap();
    directory_lock.lock().unwrap();
    run_lines(&workspace, "audit verify-export export", 3);
}

#[test]
fn a_later_from_omits_no_block_of_a_resumed_export_of_all_apps() {
    let workspace = Workspace::with_localnet("--apps 2");
    let export = "audit replay --all --output-dir export";
    post_blocks(&workspace, 0..1);
    workspace.run_json(export);
    workspace.run_json(&format!(
        "post block-0 --app-dir net/apps/app-1 --state-root {}",
        format_root(0)
    ));
    post_blocks(&workspace, 1..2);
    assert_eq!(
        workspace.run_json(&format!("{export} --from 6"))["block_count"],
        2
    );
}

#[test]
fn an_export_fails_after_a_replay_that_found_no_quorum() {
    let workspace = Workspace::with_localnet("--apps 1");
    let export = "audit replay --all --output-dir export";
    post_blocks(&workspace, 0..1);
    workspace.run_json("localnet pause --dir net 0 1");
    run_lines(&workspace, &format!("{export} --timeout 1s"), 3);
    run_lines(&workspace, "audit verify-export export", 3);
    workspace.run_json("localnet resume --dir net 0 1");
    workspace.run_json(export);
    assert_verified_range(&workspace, "export", 0, 0);
}

#[test]
fn only_a_replay_of_the_same_apps_completes_one_that_found_no_quorum() {
    let workspace = Workspace::with_localnet("--apps 2");
    post_blocks(&workspace, 0..1);
    let other_app = workspace.run_json("app show --app-dir net/apps/app-1");
    let other_selector = format!("--app-id {}", get_text(&other_app, "app_id"));
    let replay = "audit replay --output-dir export";
    for selector in ["--all", &other_selector] {
        workspace.run_json("localnet pause --dir net 0 1");
        run_lines(&workspace, &format!("{replay} {selector} --timeout 1s"), 3);
        workspace.run_json("localnet resume --dir net 0 1");
        workspace.run_json(&format!("{replay} --app-id {}", workspace.get_app_id()));
        run_lines(&workspace, "audit verify-export export", 3);
        workspace.run_json(&format!("{replay} --all"));
        assert_verified_range(&workspace, "export", 0, 0);
    }
}

#[test]
fn an_export_fails_after_a_replay_that_was_killed_before_a_quorum_answered() {
    let workspace = Workspace::with_localnet("--apps 1");
    let export = "audit replay --all --output-dir export";
    post_blocks(&workspace, 0..1);
    workspace.run_json(export);
    post_blocks(&workspace, 1..2);
    let refused = format!("audit replay --app-id {} --from 9", workspace.get_app_id());
    workspace.assert_failure(&format!("{refused} --output-dir export"), 2, "--from 9");
    assert_verified_range(&workspace, "export", 0, 0);

    workspace.run_json("localnet kill --dir net");
    let mut command = workspace.build_command(&format!("{export} --follow --timeout 1s"));
    let mut replay = command.spawn().unwrap();
    let mut lines = BufReader::new(replay.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("retrying")));
    replay.kill().unwrap();
    replay.wait().unwrap();
    run_lines(&workspace, "audit verify-export export", 3);
}

#[test]
fn an_export_of_another_app_does_not_hide_the_lost_first_part_of_an_archive() {
    let workspace = Workspace::with_localnet("--apps 2");
    workspace.write_file("block", "block");
    let root = format_root(0);
    workspace.run_json(&format!(
        "post block --app-dir net/apps/app-1 --state-root {root}"
    ));
    workspace.run_json("audit replay --all --output-dir other");
    post_blocks(&workspace, 0..2);
    let replay = format!("audit replay --app-id {}", workspace.get_app_id());
    workspace.run_json(&format!("{replay} --output-dir export --part-size 1B"));
    for (part_index, directory) in [(1, "first"), (2, "second")] {
        let name = format_part_name("export", part_index);
        move_file(&workspace, &name, &format_part_name(directory, part_index));
    }
    run_lines(&workspace, "audit verify-export other second", 4);
    workspace.run_json("audit verify-export other second --from oldest");
    workspace.run_json("audit verify-export first other second");
}

#[test]
fn from_oldest_is_refused_for_an_export_that_starts_after_a_retained_block() {
    for flags in ["--apps 1", "--apps 1 --retention 1h"] {
        let workspace = Workspace::with_localnet(flags);
        post_blocks(&workspace, 0..2);
        let export = "audit replay --all --output-dir export";
        workspace.run_json(&format!("{export} --from 1"));
        workspace.run_json(export);
        workspace.assert_failure(
            &format!("{export} --from oldest"),
            2,
            "starts at sequence 1",
        );
    }
}

#[test]
fn from_oldest_is_refused_for_a_version_2_export_that_starts_after_a_retained_block() {
    let workspace = Workspace::with_localnet("--apps 1 --retention 1h");
    post_blocks(&workspace, 0..2);
    let export = "audit replay --all --output-dir export";
    workspace.run_json(&format!("{export} --from 1"));
    convert_manifest_to_version_2(&workspace);

    let from_oldest = format!("{export} --from oldest");
    let output = workspace.run_command(&from_oldest);
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("starts at sequence 1"));
    workspace.run_json(export);
    assert_eq!(read_manifest(&workspace)["format_version"], 3);
    workspace.assert_failure(&from_oldest, 2, "starts at sequence 1");
}
