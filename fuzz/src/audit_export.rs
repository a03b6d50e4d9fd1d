//! An audit export: its manifests, its parts, and the certificate, blob and proof files.

use crate::edit::{create_edit_seeds, parse_edits};
use crate::fixture::FIXTURE;
use certda::commands::check_export;
use certda_core::Artifact;
use futures::executor::block_on;
use serde_json::{Value, json};
use std::fs;

const MANIFEST_FILE: &str = "manifest.json";

type Files = Vec<(String, Vec<u8>)>;

/// Input: a manifest of either version if it starts with `{`, and otherwise edits.
pub fn check_input(input: &[u8]) {
    let original_files = list_app_files();
    let part_manifest = create_manifest(false).to_string().into_bytes();
    let original_part = encode_part(&original_files, &part_manifest);
    if input.starts_with(b"{") {
        // As the manifest of a directory of version 1 and of one of version 2, and in a part.
        let mut files = original_files.clone();
        files.extend([
            (MANIFEST_FILE.to_owned(), input.to_vec()),
            ("part-0000000001.open".to_owned(), original_part),
        ]);
        summarize_export(&files);
        summarize_part(encode_part(&original_files, input));
        return;
    }
    let (mut files, mut part) = (original_files.clone(), original_part.clone());
    for edit in parse_edits(input) {
        edit.apply_to(&mut edit.select_file(&mut files).1);
        edit.apply_to(&mut part);
    }
    let is_unchanged = files == original_files;
    let part_summary = summarize_part(encode_part(&files, &part_manifest));
    assert_eq!(part_summary.is_some(), is_unchanged);
    files.push((MANIFEST_FILE.to_owned(), part_manifest));
    assert_eq!(summarize_export(&files), part_summary);
    // An edit of the archive may hit only padding. It may not change what is verified.
    if let Some(summary) = summarize_part(part) {
        assert_eq!(Some(summary), summarize_part(original_part));
    }
}

/// `None` if the directory with `files` does not verify.
fn summarize_export(files: &Files) -> Option<Value> {
    let directory = tempfile::tempdir().unwrap();
    for (name, bytes) in files {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    let paths = [directory.path().to_owned()];
    let export = block_on(check_export(&paths, FIXTURE.network.clone()));
    export.ok().map(|export| json!(export.summarize_apps()))
}

fn summarize_part(part: Vec<u8>) -> Option<Value> {
    summarize_export(&vec![("part-0000000001.tar".to_owned(), part)])
}

fn encode_part(files: &Files, manifest: &[u8]) -> Vec<u8> {
    let mut builder = tar::Builder::new(Vec::new());
    let files = files.iter().map(|(name, bytes)| (&name[..], &bytes[..]));
    for (name, bytes) in files.chain([(MANIFEST_FILE, manifest)]) {
        let mut header = tar::Header::new_ustar();
        header.set_size(bytes.len() as u64);
        builder.append_data(&mut header, name, bytes).unwrap();
    }
    builder.into_inner().unwrap()
}

fn list_app_files() -> Files {
    let to_bytes = |artifact: Artifact| artifact.to_bytes(FIXTURE.network.id());
    let mut files = Vec::new();
    for (sequence, block) in FIXTURE.blocks.iter().enumerate() {
        let certificate = to_bytes(Artifact::Certificate(block.certificate.clone()));
        files.push((format!("{sequence:012}.certificate"), certificate));
        files.push((format!("{sequence:012}.blob"), block.blob.bytes().to_vec()));
    }
    let sequence = FIXTURE.blocks.len();
    let certificate = Artifact::Certificate(FIXTURE.invalid_state_certificate.clone());
    let proof = Artifact::InvalidEncodingProof(FIXTURE.invalid_proof.clone());
    let equivocation = Artifact::EquivocationProof(FIXTURE.equivocation);
    files.push((format!("{sequence:012}.certificate"), to_bytes(certificate)));
    files.push((format!("{sequence:012}.proof"), to_bytes(proof)));
    files.push(("equivocation.proof".to_owned(), to_bytes(equivocation)));
    let app_id = FIXTURE.grant.app_id;
    let add_directory = |(name, bytes)| (format!("{app_id}/{name}"), bytes);
    files.into_iter().map(add_directory).collect()
}

fn create_manifest(has_expired_range: bool) -> Value {
    let expired_range = json!({"first_sequence": 0, "last_sequence": 2});
    json!({
        "format_version": 1,
        "network_id": FIXTURE.network.id(),
        "apps": {FIXTURE.grant.app_id.to_string(): {
            "first_sequence": 0,
            "next_sequence": FIXTURE.blocks.len() + 1,
            "invalid_sequences": [FIXTURE.blocks.len()],
            "expired_ranges": Vec::from_iter(has_expired_range.then_some(expired_range)),
            "has_equivocation": true,
        }},
    })
}

/// Its open part has all files of `list_app_files`.
fn create_version_2_manifest() -> Value {
    let mut manifest = create_manifest(false);
    let record_counts = list_app_files()
        .into_iter()
        .map(|(_, bytes)| 1 + bytes.len().div_ceil(512));
    let last_header = FIXTURE.invalid_state_certificate.subject.state_header();
    manifest["format_version"] = json!(2);
    manifest["position"] = json!({
        "open_part_index": 1,
        "open_part_bytes": 512 * record_counts.sum::<usize>(),
        "open_part_apps": manifest["apps"],
        "last_headers": {FIXTURE.grant.app_id.to_string(): last_header},
    });
    manifest
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let mut seeds = create_edit_seeds(list_app_files().len());
    let manifests = [
        create_manifest(false),
        create_manifest(true),
        create_version_2_manifest(),
    ];
    seeds.extend(manifests.map(|manifest| manifest.to_string().into()));
    seeds
}
