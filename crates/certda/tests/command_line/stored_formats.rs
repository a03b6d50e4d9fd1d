//! Opens `tests/vectors/files-v1`: the files of a local network, of its app and of an audit export.
//! `export-v2`, `export-v3`, `log-v2` and `log-v3` are exports and write-ahead logs of those versions.
//! A failure means that this build cannot open what users have stored. The keys protect nothing.
//!
//! Never replace the fixture of a released format. For a new version, keep these tests, give
//! its `write_*` test a new path, and run `cargo test -p certda NAME -- --ignored`.

use crate::audit::{post_blocks, post_invalid_block, run_lines};
use crate::audit_export::{extract_part, read_manifest};
use crate::harness::{Workspace, wait_until};
use certda_client::{
    KeyRole, LogEntry, LogRecord, LogState, read_grant_file, read_key_file, read_network_file,
};
use certda_core::*;
use certda_validator::ValidatorConfig;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::{fs, sync::Arc, time::Duration};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors/files-v1");
const EXPORT_V2_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors/export-v2");
const EXPORT_V3_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors/export-v3");
const LOG_V2_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors/log-v2");
const LOG_V3_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors/log-v3");
const LOG_FILES: [&str; 2] = ["apps/app-0/wal.0", "apps/app-0/wal.1"];
/// The rest of each log file is preallocated zeros.
const LOG_FILE_BYTES: u64 = 8192;
const LAST_BLOCK_BYTES: usize = 6000;

fn resolve_fixture_path(name: &str) -> PathBuf {
    Path::new(FIXTURE_PATH).join(name)
}

fn read_network() -> Arc<Network> {
    read_network_file(&resolve_fixture_path("network.toml")).unwrap()
}

fn read_app_id() -> AppId {
    let seed = read_key_file(&resolve_fixture_path("apps/app-0/app.key"), KeyRole::App);
    Ed25519SecretKey::from_seed(seed.unwrap()).app_id()
}

fn read_exported_file(name: &str) -> Vec<u8> {
    let name = format!("export/{}/{name}", read_app_id());
    fs::read(resolve_fixture_path(&name)).unwrap()
}

fn read_exported_certificate(sequence: u64) -> Certificate {
    let bytes = read_exported_file(&format!("{sequence:012}.certificate"));
    match Artifact::from_bytes(&bytes, read_network().id()).unwrap() {
        Artifact::Certificate(certificate) => certificate,
        artifact => panic!("expected a certificate at sequence {sequence}, found {artifact:?}"),
    }
}

/// Sequences 0 and 2 are blocks. Sequence 1 is an invalid encoding and an equivocation.
#[tokio::test]
#[ignore = "writes the fixture"]
async fn write_fixture() {
    fs::create_dir(FIXTURE_PATH).expect("FIXTURE_PATH must be new: a fixture is never overwritten");
    let workspace = Workspace::with_localnet(
        "--apps 1 --max-blob-size 1MiB --vote-window 20s --clock-allowance 3s --retention 14d \
         --quota 2MiB/s --request-quota 50",
    );
    post_blocks(&workspace, 0..1);
    post_invalid_block(&workspace).await;
    post_blocks(&workspace, 2..3);
    run_lines(&workspace, "audit replay --all --output-dir net/export", 5);
    let source = workspace.resolve_path("net");
    for name in ["apps", "export"] {
        dircpy::copy_dir(source.join(name), resolve_fixture_path(name)).unwrap();
    }
    fs::create_dir_all(resolve_fixture_path("validators/0")).unwrap();
    for name in [
        "network.toml",
        "admin.key",
        "validators/0/validator.key",
        "validators/0/validator.toml",
    ] {
        fs::copy(source.join(name), resolve_fixture_path(name)).unwrap();
    }
    for path in LOG_FILES.map(resolve_fixture_path) {
        let file = fs::File::options().write(true).open(path).unwrap();
        file.set_len(LOG_FILE_BYTES).unwrap();
    }
}

#[test]
fn keys_grant_and_configuration_match_the_network_file() {
    let network = read_network();
    let expected_parameters = Parameters {
        max_blob_bytes: 1 << 20,
        vote_window: Duration::from_secs(20),
        clock_allowance: Duration::from_secs(3),
        retention: Some(Duration::from_hours(14 * 24)),
    };
    assert_eq!(*network.parameters(), expected_parameters);
    assert_eq!(network.validators().len(), 4);

    let seed = read_key_file(&resolve_fixture_path("admin.key"), KeyRole::Admin).unwrap();
    let admin_key = Ed25519SecretKey::from_seed(seed);
    assert_eq!(admin_key.public_key(), network.admin_key());

    let grant = read_grant_file(&resolve_fixture_path("apps/app-0/grant.toml")).unwrap();
    let quota = Quota {
        bytes_per_second: 2 << 20,
        requests_per_second: 50,
    };
    let label = "app-0".to_owned();
    let expected_grant = AppGrant::sign(&admin_key, network.id(), read_app_id(), label, 0, quota);
    assert_eq!(grant, expected_grant);
    assert_eq!(grant.verify(&network), Ok(()));

    let directory = resolve_fixture_path("validators/0");
    let config = ValidatorConfig::read(&directory.join("validator.toml")).unwrap();
    let config_network = read_network_file(&config.network).unwrap();
    assert_eq!(config_network.id(), network.id());
    assert_eq!(config.data_directory, directory.join("data"));
    let keys = ValidatorKeys::from_seed(read_key_file(&config.key, KeyRole::Validator).unwrap());
    let address = config.listen.unwrap().to_string();
    assert_eq!(keys.to_info(address), network.validators()[0]);
}

#[test]
fn the_write_ahead_log_holds_the_last_proposal_and_its_certificate() {
    let network = read_network();
    let [previous, last] = [1, 2].map(read_exported_certificate);
    let records = LOG_FILES.map(|name| {
        let bytes = fs::read(resolve_fixture_path(name)).unwrap();
        LogRecord::decode_slot(bytes.into()).unwrap().unwrap()
    });
    let heads = records.clone().map(|record| record.state.head);
    // An exported certificate may have more signers than the logged one.
    for (head, exported) in heads.iter().zip([&previous, &last]) {
        let head = head.clone().unwrap().verify(&network).unwrap();
        assert_eq!(
            (head.subject, head.timestamp),
            (exported.subject, exported.timestamp)
        );
    }
    let [proposal_head, completion_head] = heads;
    let proposal = LogRecord {
        generation: 2,
        network_id: network.id(),
        app_id: read_app_id(),
        salt: None,
        storage_identity: None,
        state: LogState {
            head: proposal_head,
            end_sequence: 3,
            replacement_end: 0,
            entries: vec![LogEntry {
                header: *last.subject.state_header().unwrap(),
                denials: None,
                block: Some(read_exported_file("000000000002.blob").into()),
            }],
            ..LogState::default()
        },
    };
    let completion = LogRecord {
        generation: 3,
        state: LogState {
            head: completion_head,
            entries: Vec::new(),
            ..proposal.state.clone()
        },
        ..proposal
    };
    assert_eq!(records, [proposal, completion]);
}

/// A writer that overlooked a file would take its log for an empty one, and post.
#[test]
fn a_writer_reads_both_files_of_the_write_ahead_log() {
    let workspace = Workspace::with_localnet("--apps 1");
    workspace.write_blob("block", 100);
    let post = format!("post block --state-root {}", StateRoot([1; 32]));
    let (app_id, network_id) = (read_app_id(), read_network().id());
    let message = format!("belongs to app {app_id} on network {network_id}");
    for name in LOG_FILES {
        let copy_name = format!("net/{name}");
        workspace.write_file(&copy_name, fs::read(resolve_fixture_path(name)).unwrap());
        workspace.assert_failure(&post, 1, &message);
        workspace.write_file(&copy_name, []);
    }
}

#[test]
fn the_export_verifies_with_its_blocks_certificates_and_proofs() {
    let workspace = Workspace::new();
    // The harness splits arguments at spaces, which `FIXTURE_PATH` may contain.
    dircpy::copy_dir(FIXTURE_PATH, workspace.resolve_path("fixture")).unwrap();

    let verify = "audit verify-export fixture/export --network fixture/network.toml";
    let expected_summary = json!({
        "app_id": read_app_id(),
        "first_sequence": 0,
        "last_sequence": 2,
        "block_count": 2,
        "bytes": LAST_BLOCK_BYTES,
        "invalid_encoding_count": 1,
        "expired_count": 0,
        "has_equivocation": true,
        "last_header_hash": read_exported_certificate(2).subject.compute_hash(),
    });
    assert_eq!(
        run_lines(&workspace, verify, 5),
        [json!([expected_summary])]
    );
    workspace.write_blob("block-2", LAST_BLOCK_BYTES);
    assert!(read_exported_file("000000000002.blob") == workspace.read_file("block-2"));
}

/// No validator runs, so the replay ends after it has upgraded the manifest.
#[test]
fn the_export_of_version_1_is_upgraded_at_its_last_header() {
    let workspace = Workspace::new();
    dircpy::copy_dir(FIXTURE_PATH, workspace.resolve_path("")).unwrap();
    let verify = "audit verify-export export --network network.toml";
    let expected_lines = run_lines(&workspace, verify, 5);
    // The fixture's addresses may belong to another process.
    let network_file = String::from_utf8(workspace.read_file("network.toml")).unwrap();
    let listeners = [(); 4].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let network = read_network();
    let network_file = (network.validators().iter().zip(&listeners)).fold(
        network_file,
        |text, (validator, listener)| {
            let address = listener.local_addr().unwrap().to_string();
            text.replace(&validator.address, &address)
        },
    );
    workspace.write_file("network.toml", network_file);
    let app_id = read_app_id().to_string();
    let replay = "audit replay --network network.toml --output-dir export --timeout 100ms";
    run_lines(&workspace, &format!("{replay} --app-id {app_id}"), 3);
    let last_header = &read_manifest(&workspace)["position"]["last_headers"][&app_id];
    assert_eq!(
        *last_header,
        json!(read_exported_certificate(2).subject.state_header())
    );
    assert_eq!(run_lines(&workspace, verify, 5), expected_lines);
}

/// Part 1 has block 0, an invalid encoding and an equivocation. Part 2 is open, and has block 2.
#[tokio::test]
#[ignore = "writes the fixture"]
async fn write_export_v3_fixture() {
    fs::create_dir(EXPORT_V3_PATH).expect("EXPORT_V3_PATH must be new");
    let workspace = Workspace::with_localnet("--apps 1 --max-blob-size 1MiB");
    post_blocks(&workspace, 0..1);
    post_invalid_block(&workspace).await;
    let (export, app_id) = (
        "audit replay --all --output-dir export",
        workspace.get_app_id(),
    );
    run_lines(&workspace, export, 5);
    post_blocks(&workspace, 2..3);
    let mut follower = workspace.build_command(&format!("{export} --follow"));
    let mut follower = follower.spawn().unwrap();
    wait_until(|| read_manifest(&workspace)["apps"][&app_id]["next_sequence"] == 3);
    follower.kill().unwrap();
    follower.wait().unwrap();
    let destination = Path::new(EXPORT_V3_PATH);
    dircpy::copy_dir(workspace.resolve_path("export"), destination.join("export")).unwrap();
    let network_file = workspace.read_file("net/network.toml");
    fs::write(destination.join("network.toml"), network_file).unwrap();
}

#[test]
fn the_export_of_version_2_verifies_with_its_sealed_and_open_parts() {
    check_export_with_parts(EXPORT_V2_PATH);
}

#[test]
fn the_export_of_version_3_verifies_with_its_sealed_and_open_parts() {
    check_export_with_parts(EXPORT_V3_PATH);
}

fn check_export_with_parts(fixture_path: &str) {
    let workspace = Workspace::new();
    dircpy::copy_dir(fixture_path, workspace.resolve_path("")).unwrap();
    let verify = "audit verify-export --network network.toml";
    let app = &run_lines(&workspace, &format!("{verify} export"), 5)[0][0];
    let expected_app = json!({
        "app_id": app["app_id"],
        "first_sequence": 0,
        "last_sequence": 2,
        "block_count": 2,
        "bytes": LAST_BLOCK_BYTES,
        "invalid_encoding_count": 1,
        "expired_count": 0,
        "has_equivocation": true,
        "last_header_hash": app["last_header_hash"],
    });
    assert_eq!(*app, expected_app);
    extract_part(&workspace, "export/part-0000000001.tar", "files");
    for path in ["export/part-0000000001.tar", "files"] {
        let app = &run_lines(&workspace, &format!("{verify} {path}"), 5)[0][0];
        assert_eq!(app["last_sequence"], 1);
    }
}

/// The same commands of 43a83c5 wrote `log-v2`.
#[test]
#[ignore = "writes the fixture"]
fn write_log_v3_fixture() {
    fs::create_dir(LOG_V3_PATH).expect("LOG_V3_PATH must be new");
    let workspace = Workspace::with_localnet("--apps 1 --max-blob-size 1MiB --retention 14d");
    post_blocks(&workspace, 0..3);
    let destination = Path::new(LOG_V3_PATH);
    for name in ["wal.0", "wal.1"] {
        let mut bytes = workspace.read_file(&format!("net/apps/app-0/{name}"));
        let length = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) + 1;
        bytes.truncate(length.next_multiple_of(4096));
        fs::write(destination.join(name), bytes).unwrap();
    }
    let network_file = workspace.read_file("net/network.toml");
    fs::write(destination.join("network.toml"), network_file).unwrap();
}

#[test]
fn the_logs_of_versions_2_and_3_hold_the_last_proposal_with_its_block() {
    let workspace = Workspace::new();
    workspace.write_blob("block-2", LAST_BLOCK_BYTES);
    let block = bytes::Bytes::from(workspace.read_file("block-2"));
    for (path, version) in [(Path::new(LOG_V2_PATH), 2), (Path::new(LOG_V3_PATH), 3)] {
        let network = read_network_file(&path.join("network.toml")).unwrap();
        let records = ["wal.0", "wal.1"].into_iter().flat_map(|name| {
            let bytes = bytes::Bytes::from(fs::read(path.join(name)).unwrap());
            (0..bytes.len())
                .filter_map(move |offset| LogRecord::decode_slot(bytes.slice(offset..)).unwrap())
        });
        let with_entries = records.filter(|record| !record.state.entries.is_empty());
        let record = with_entries.max_by_key(|record| record.generation).unwrap();
        let head = record.state.head.clone().unwrap();
        head.clone().verify(&network).unwrap();
        let blob = network.codec().encode_blob(record.app_id, block.clone());
        let (blob_id, state_root) = (blob.unwrap().blob_id(), StateRoot([2; 32]));
        let previous = head.subject.state_header();
        let expected_entry = LogEntry {
            header: StateHeader::new_successor(record.app_id, previous, blob_id, state_root),
            denials: None,
            block: Some(block.clone()),
        };
        assert_eq!(record.network_id, network.id());
        assert_eq!(record.state.entries, [expected_entry]);
        assert_eq!(record.state.entries[0].header.sequence, 2);
        assert_eq!(record.storage_identity.is_some(), version == 3);
        let last_unreturned = (record.state.unreturned.last())
            .map(|state| (state.sequence, state.blob_id, state.state_root));
        assert_eq!(
            last_unreturned,
            (version == 3).then_some((2, blob_id, state_root))
        );
    }
}
