//! The manifests and file names of an export, which `docs/formats.md` specifies.

use crate::exit::ExitReason;
use crate::input::read_bounded_text;
use anyhow::{Context, Result, ensure};
use certda_core::{
    AppId, Epoch, Network, NetworkId, SharedNetwork, StateHeader, decode, encode, parse_hex,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::str::Utf8Error;

pub const MANIFEST_FILE: &str = "manifest.json";
/// Lists the files that an export had in format version 1, once it continues in parts.
pub const VERSION_1_MANIFEST_FILE: &str = "manifest-v1.json";
/// The limit of both writing and reading. An app takes about 1 KiB, and an invalid block about 20 bytes.
pub const MAX_MANIFEST_BYTES: u64 = 1 << 30;

/// In version 1, it lists the files beside it, in a directory or in a part. From version 2, it
/// summarizes all parts of an export, the archived ones included.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    format_version: u32,
    network_id: NetworkId,
    /// The hex of each certified amendment from epoch 1 on, so that any network file verifies the export.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    amendments: Vec<String>,
    pub apps: BTreeMap<AppId, AppExport>,
    /// Absent exactly in version 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<ExportPosition>,
}

/// Where an export resumes. A resume reads no sealed part.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ExportPosition {
    pub open_part_index: u32,
    /// The synced length of the open part. Later bytes do not belong to the export.
    pub open_part_bytes: u64,
    pub open_part_apps: BTreeMap<AppId, AppExport>,
    /// The header before each app's `next_sequence`, unless it had expired without a certificate.
    pub last_headers: BTreeMap<AppId, StateHeader>,
    /// From version 3.
    #[serde(default)]
    pub requests: BTreeMap<AppId, AppRequest>,
    /// From version 3: a run had `--all`, so an app without a request began after that run.
    #[serde(default)]
    pub has_all_apps: bool,
    /// From version 3: the latest run with `--all` did not list the apps.
    #[serde(default, alias = "has_unknown_end")]
    pub has_unlisted_apps: bool,
    /// From version 3: the apps whose latest run may have had to go past its `end_sequence`.
    #[serde(default)]
    pub unknown_end_apps: BTreeSet<AppId>,
    /// From version 3: the `--app-id` of the latest run, or `None` for `--all`.
    #[serde(default)]
    pub selected_app_id: Option<AppId>,
}

/// The blocks of one app that a replay was asked for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AppRequest {
    /// The app's states at the first run. `--from oldest` accepts the expiry of no later one.
    pub initial_state_count: u64,
    /// The validators' time at the first run. `--from oldest` accepts no later expiry.
    pub initial_time_ms: u64,
    /// Every state before this sequence is known to have expired at `initial_time_ms`.
    #[serde(default)]
    pub initial_gap_end_sequence: u64,
    /// The validators deleted the states from `initial_gap_end_sequence` up to this exclusive end
    /// before a run had read their timestamps, so they may belong to the initial gap.
    #[serde(default)]
    pub undated_end_sequence: u64,
    /// The numeric start of the app's export. Until that has begun, a later run can only lower it.
    pub first_sequence: u64,
    /// The earliest `--since` that has started at `first_sequence` or later. Once the validators have
    /// deleted the states around that time, they cannot show this again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since_ms: Option<u64>,
    /// The sequence after the last one that the latest run had to verify, or 0 if it had none.
    pub end_sequence: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AppExport {
    pub first_sequence: u64,
    /// The sequence after the last exported one.
    pub next_sequence: u64,
    /// Sequences that have a proof file instead of a blob file.
    pub invalid_sequences: BTreeSet<u64>,
    /// Ascending ranges without blob files. The last sequence of each has a certificate file,
    /// of that or a later state, whose timestamp shows that the range has expired.
    pub expired_ranges: Vec<SequenceRange>,
    pub has_equivocation: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SequenceRange {
    pub first_sequence: u64,
    pub last_sequence: u64,
}

#[derive(Deserialize)]
struct VersionField {
    format_version: u32,
}

impl Manifest {
    pub fn new(
        network: &Network,
        apps: BTreeMap<AppId, AppExport>,
        position: Option<ExportPosition>,
    ) -> Self {
        Self {
            format_version: if position.is_some() { 3 } else { 1 },
            network_id: network.id(),
            amendments: (network
                .list_amendments(Epoch::FIRST)
                .map(encode)
                .map(hex::encode))
            .collect(),
            apps,
            position,
        }
    }

    /// See [`Self::from_json`].
    pub fn read(path: &Path, network: &SharedNetwork) -> Result<Self> {
        let text = read_bounded_text(path, MAX_MANIFEST_BYTES).map_err(|error| match error
            .is::<Utf8Error>()
        {
            true => ExitReason::Invalid.to_error(format!("{error:#}")),
            false => error,
        })?;
        Self::from_json(text.as_bytes(), network)
            .map_err(|error| ExitReason::Invalid.to_error(format!("{}: {error:#}", path.display())))
    }

    /// Verifies the manifest's amendments, and moves `network` to their epoch.
    pub fn from_json(json: &[u8], network: &SharedNetwork) -> Result<Self> {
        let VersionField { format_version } = serde_json::from_slice(json)?;
        ensure!(
            matches!(format_version, 1..=3),
            "expected format_version 1 to 3, found {format_version}"
        );
        let manifest: Self = serde_json::from_slice(json)?;
        ensure!(
            manifest.position.is_none() == (format_version == 1),
            "the field `position` must be absent exactly in format_version 1"
        );
        let (actual, expected) = (manifest.network_id, network.id());
        ensure!(
            actual == expected,
            "the export is of network {actual}, expected {expected}"
        );
        (manifest.publish_amendments(network)).context("the field `amendments`")?;
        Ok(manifest)
    }

    fn publish_amendments(&self, network: &SharedNetwork) -> Result<()> {
        let amendments = (self.amendments.iter()).map(|text| Ok(decode(&parse_hex(text)?)?));
        let later = network.apply_amendments(amendments.collect::<Result<Vec<_>>>()?)?;
        let (epoch, amendment_hash) = (later.epoch(), later.committee().hash());
        if network.publish_network(later.into())? {
            tracing::info!(%epoch, %amendment_hash, "the export has a later epoch than the network file");
        }
        Ok(())
    }

    pub fn to_json(&self) -> Result<Vec<u8>> {
        self.to_bounded_json(MAX_MANIFEST_BYTES)
    }

    /// Fails instead of replacing a readable manifest with one that no resume could read.
    fn to_bounded_json(&self, max_bytes: u64) -> Result<Vec<u8>> {
        let json = serde_json::to_string_pretty(self)? + "\n";
        ensure!(
            json.len() as u64 <= max_bytes,
            "the manifest would have {} bytes, and the limit is {max_bytes}; continue in another \
             --output-dir",
            json.len()
        );
        Ok(json.into())
    }
}

impl AppExport {
    pub fn is_empty(&self) -> bool {
        self.first_sequence >= self.next_sequence
    }

    pub fn count_findings(&self) -> usize {
        self.invalid_sequences.len() + usize::from(self.has_equivocation)
    }

    /// Appends `later`, which starts at `self.next_sequence` unless either range is empty.
    pub fn append_range(&mut self, later: &Self) {
        self.has_equivocation |= later.has_equivocation;
        if later.is_empty() {
            return;
        }
        if self.is_empty() {
            self.first_sequence = later.first_sequence;
        }
        self.next_sequence = later.next_sequence;
        self.invalid_sequences.extend(&later.invalid_sequences);
        self.expired_ranges.extend(&later.expired_ranges);
    }

    /// Not for a part's manifest, which must list the certificate at the end of each range.
    pub fn merge_expired_ranges(&mut self) {
        self.expired_ranges.dedup_by(|later, earlier| {
            let is_adjacent = earlier.last_sequence.checked_add(1) == Some(later.first_sequence);
            if is_adjacent {
                earlier.last_sequence = later.last_sequence;
            }
            is_adjacent
        });
    }
}

/// The names of one app's files, relative to a directory or a part. Sequences are padded, so that
/// names sort in order.
#[derive(Clone, Copy)]
pub struct AppFileNames(pub AppId);

impl AppFileNames {
    pub fn format_certificate_name(self, sequence: u64) -> String {
        format!("{}/{sequence:012}.certificate", self.0)
    }

    pub fn format_blob_name(self, sequence: u64) -> String {
        format!("{}/{sequence:012}.blob", self.0)
    }

    pub fn format_proof_name(self, sequence: u64) -> String {
        format!("{}/{sequence:012}.proof", self.0)
    }

    pub fn format_equivocation_name(self) -> String {
        format!("{}/equivocation.proof", self.0)
    }
}

#[test]
fn a_manifest_is_written_only_up_to_the_limit_of_its_readers() {
    let manifest = Manifest {
        format_version: 1,
        network_id: NetworkId::ZERO,
        amendments: Vec::new(),
        apps: BTreeMap::from([(AppId::ZERO, AppExport::default())]),
        position: None,
    };
    let size = manifest.to_json().unwrap().len() as u64;
    assert!(manifest.to_bounded_json(size).is_ok());
    let error = manifest.to_bounded_json(size - 1).unwrap_err();
    assert!(error.to_string().contains("another --output-dir"));
}
