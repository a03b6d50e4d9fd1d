//! Opens `tests/vectors/files-v1`: the files of a local network, of its app and of an audit export.
//! Sequences 0 and 2 are blocks, and 1 is an invalid encoding and an equivocation.
//! `export-v2`, `export-v3`, `log-v2` and `log-v3` are exports and write-ahead logs of those versions.
//! A failure means that this build cannot open what users have stored. The keys protect nothing.
//!
//! Never replace the fixture of a released format. For a new version, keep these tests, give
//! its `write_*` test a new path, and run `cargo test -p certda NAME -- --ignored`.

use crate::audit::{post_blocks, post_invalid_block, run_lines};
use crate::audit_export::{extract_part, read_manifest};
use crate::harness::{Workspace, wait_until};
use certda_client::{
    KeyRole, LOG_FILES, read_grant_file, read_key_file, read_network_file, read_pending_blocks,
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

/// One file of each log has the last block, and the other its certificate.
#[test]
fn a_log_of_each_version_supplies_its_last_block_until_that_is_certified() {
    let workspace = Workspace::new();
    workspace.write_blob("block-2", LAST_BLOCK_BYTES);
    let block = workspace.read_file("block-2");
    let version_1_path = resolve_fixture_path("apps/app-0");
    for path in [
        &version_1_path,
        Path::new(LOG_V2_PATH),
        Path::new(LOG_V3_PATH),
    ] {
        assert!(read_pending_blocks(path).unwrap().is_empty());
        let read_single_file = |name| {
            let directory = tempfile::tempdir().unwrap();
            fs::copy(path.join(name), directory.path().join(name)).unwrap();
            read_pending_blocks(directory.path()).unwrap()
        };
        let blocks = LOG_FILES.map(read_single_file).concat();
        assert!(blocks == [&block], "{}", path.display());
    }
}
