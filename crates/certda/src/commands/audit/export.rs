//! Writes a replay to a directory of parts, from which a later run resumes.
//!
//! Items are appended to the open part. A checkpoint syncs it and then replaces the manifest, so
//! after a crash the manifest lists only durable bytes, and the rest is discarded. A part gets its
//! sealed name only after a manifest has moved on to the next one, so it may be moved at any time.

use super::expiry::Start;
use super::manifest::{
    AppExport, AppFileNames, AppRequest, ExportPosition, MANIFEST_FILE, Manifest, SequenceRange,
    VERSION_1_MANIFEST_FILE,
};
use super::part::{
    FIRST_PART_INDEX, MAX_PART_FILES, PartWriter, get_open_path, get_sealed_path,
    is_rename_pending, list_sealed_parts,
};
use crate::exit::ExitReason;
use crate::input::read_certificate;
use crate::units::{parse_positive_duration, parse_size};
use anyhow::{Context, Result, ensure};
use certda_client::{ReplayItem, ReplayOptions, create_directory, write_file_atomically};
use certda_core::{AppId, Artifact, Certificate, Network, SharedNetwork, Timestamp};
use certda_net::{JobClass, get_system_environment};
use futures::future::{BoxFuture, FutureExt};
use std::collections::BTreeMap;
use std::fs::{File, Permissions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tempfile::NamedTempFile;

/// One more item has two files, and the part's manifest is another.
const SEAL_FILE_COUNT: usize = MAX_PART_FILES - 2;
/// Locked by a running replay, once the manifest names the apps that it has selected.
const RUN_LOCK_FILE: &str = "replay.lock";

#[derive(Clone, Copy, clap::Args)]
pub struct PartLimits {
    /// Seal a part of the export at this size
    #[arg(
        long,
        value_name = "SIZE",
        default_value = "1GiB",
        requires = "output_dir"
    )]
    #[arg(value_parser = parse_size)]
    part_size: u64,
    /// Seal a part of the export at this age
    #[arg(
        long,
        value_name = "DURATION",
        default_value = "1h",
        requires = "output_dir"
    )]
    #[arg(value_parser = parse_positive_duration)]
    part_duration: Duration,
}

pub struct Export {
    directory: PathBuf,
    /// Precedes `_directory_lock`, so that it is removed before another replay can start.
    run_lock: Option<NamedTempFile>,
    /// Holds the lock against a second replay.
    _directory_lock: File,
    network: SharedNetwork,
    limits: PartLimits,
    apps: BTreeMap<AppId, AppExport>,
    position: ExportPosition,
    /// Created by the first item after a seal.
    open_part: Option<(PartWriter, Instant)>,
    has_changed: bool,
    /// Runs beside later appends. The next checkpoint waits for it.
    running_checkpoint: Option<BoxFuture<'static, Result<()>>>,
}

impl Export {
    pub fn open(directory: &Path, network: SharedNetwork, limits: PartLimits) -> Result<Self> {
        create_directory(directory).context("cannot open --output-dir")?;
        let directory_handle = File::open(directory)
            .with_context(|| format!("cannot open --output-dir {}", directory.display()))?;
        (directory_handle.try_lock())
            .with_context(|| format!("another replay is writing to {}", directory.display()))?;
        let manifest_path = directory.join(MANIFEST_FILE);
        let manifest = match manifest_path.try_exists()? {
            true => Manifest::read(&manifest_path, &network)?,
            false => Manifest::new(&network, BTreeMap::new(), None),
        };
        let open_index = (manifest.position.as_ref()).map_or(0, |part| part.open_part_index);
        ensure!(
            list_sealed_parts(directory)?.last() < Some(&open_index),
            "{} has parts that its {MANIFEST_FILE} does not list; use another --output-dir",
            directory.display()
        );
        let position = match manifest.position {
            Some(position) => position,
            None => upgrade_manifest(directory, &network, &manifest)?,
        };
        let last_sealed_index = position.open_part_index.saturating_sub(1);
        if is_rename_pending(directory, last_sealed_index)? {
            rename_sealed_part(directory, last_sealed_index)?;
        }
        let mut export = Self {
            directory: directory.to_owned(),
            run_lock: None,
            _directory_lock: directory_handle,
            network,
            limits,
            apps: manifest.apps,
            position,
            open_part: None,
            has_changed: false,
            running_checkpoint: None,
        };
        if export.position.open_part_bytes > 0 {
            export.open_part_writer()?;
        }
        Ok(export)
    }

    /// What all runs have exported of `app_id`.
    pub fn get_app(&self, app_id: AppId) -> Option<&AppExport> {
        self.apps.get(&app_id)
    }

    /// Durably records that the run for `app_ids`, or for all apps if it is empty, has not read their heads, so that
    /// a kill at any later time leaves them unverified. A refused range records nothing.
    pub async fn begin_run(
        &mut self,
        app_ids: &[AppId],
        from: Option<Start>,
        to: Option<u64>,
    ) -> Result<()> {
        self.check_range(app_ids, from, to)?;
        (app_ids.iter()).for_each(|app_id| self.set_unknown_end(*app_id, true));
        self.position.has_unlisted_apps |= app_ids.is_empty();
        // While the run lasts, `verify-export` excuses an unknown end of this app only.
        (self.position.selected_app_id, self.has_changed) = (app_ids.first().copied(), true);
        self.commit_changes(false).await?;
        self.wait_for_checkpoint().await?;
        let run_lock = create_run_lock(&self.directory).with_context(|| {
            format!(
                "cannot lock {RUN_LOCK_FILE} in {}",
                self.directory.display()
            )
        })?;
        self.run_lock = Some(run_lock);
        Ok(())
    }

    /// An export has no gaps, so `from` must lie within it, and `to` cannot precede it. With
    /// `--all`, one `from` accepts a gap of one app, and may be past the end of another.
    fn check_range(
        &self,
        selected_ids: &[AppId],
        from: Option<Start>,
        to: Option<u64>,
    ) -> Result<()> {
        for (&app_id, app) in self.apps.iter().filter(|(_, app)| app.next_sequence > 0) {
            let (first_sequence, next_sequence) = (app.first_sequence, app.next_sequence);
            let max_from = match selected_ids {
                [] => u64::MAX,
                _ if selected_ids.contains(&app_id) => next_sequence,
                _ => continue,
            };
            let option = match (from, to) {
                (Some(Start::Sequence(from)), _)
                    if !(first_sequence..=max_from).contains(&from) =>
                {
                    format!("--from {from}")
                }
                (Some(Start::Oldest), _) if self.omits_retained_block(app_id, app) => {
                    "--from oldest".to_owned()
                }
                (_, Some(to)) if to < first_sequence => format!("--to {to}"),
                _ => continue,
            };
            return Err(ExitReason::Usage.to_error(format!(
                "{option} does not continue the export of app {app_id} in {}, which starts at \
                 sequence {first_sequence} and resumes at {next_sequence}; omit it, or use \
                 another --output-dir",
                self.directory.display()
            )));
        }
        Ok(())
    }

    /// Whether `app` starts after a block that is not known to have expired at its first run.
    fn omits_retained_block(&self, app_id: AppId, app: &AppExport) -> bool {
        match self.network.has_expiry() {
            false => app.first_sequence > 0,
            // Without a finished search, as in versions 1 and 2, this run's search decides.
            true => (self.position.requests.get(&app_id)).is_some_and(|request| {
                request.is_gap_search_finished() && request.starts_after_initial_gap()
            }),
        }
    }

    /// Moves the start of `options` to where the export of `app_id` ends.
    pub fn resume_app(&self, app_id: AppId, options: &mut ReplayOptions) {
        if let Some(app) = self.get_app(app_id).filter(|app| app.next_sequence > 0) {
            options.from = app.next_sequence;
            options.previous = self.position.last_headers.get(&app_id).copied();
        }
    }

    /// A sequence before which an earlier run has found no state of `app_id` dated `since` or later.
    pub fn find_recorded_start(&self, app_id: AppId, since: Option<Timestamp>) -> Option<u64> {
        let request = self.position.requests.get(&app_id)?;
        (request.since_ms? <= since?.0).then_some(request.first_sequence)
    }

    /// Replaces the fields of `request` that an earlier run has determined.
    pub fn resume_request(&self, app_id: AppId, mut request: AppRequest) -> AppRequest {
        let exported_count = self.get_app(app_id).map_or(0, |app| app.next_sequence);
        if let Some(&earlier) = self.position.requests.get(&app_id) {
            let first_sequence = match exported_count {
                0 => earlier.first_sequence.min(request.first_sequence),
                _ => earlier.first_sequence,
            };
            return AppRequest {
                first_sequence,
                ..earlier
            };
        }
        // Versions 1 and 2 have no requests.
        if exported_count > 0 || self.position.has_all_apps {
            request.initial_state_count = exported_count;
            request.first_sequence = self.get_app(app_id).map_or(0, |app| app.first_sequence);
        }
        request
    }

    pub fn record_request(&mut self, app_id: AppId, request: AppRequest) {
        self.position.requests.insert(app_id, request);
        self.has_changed = true;
    }

    pub fn set_unknown_end(&mut self, app_id: AppId, has_unknown_end: bool) {
        self.has_changed |= match has_unknown_end {
            true => self.position.unknown_end_apps.insert(app_id),
            false => self.position.unknown_end_apps.remove(&app_id),
        };
    }

    /// An app that `is_listed` refuses has no state, so it has no unknown end either.
    pub fn mark_all_apps_requested(&mut self, is_listed: impl FnMut(&AppId) -> bool) {
        (self.position.has_all_apps, self.position.has_unlisted_apps) = (true, false);
        self.position.unknown_end_apps.retain(is_listed);
        self.has_changed = true;
    }

    /// Makes an app's export, which has no state yet, start after the states of `item`.
    pub fn skip_item(&mut self, app_id: AppId, item: &ReplayItem) {
        if let Some((last_sequence, _)) = item.get_last_state() {
            self.skip_to_sequence(app_id, last_sequence.saturating_add(1));
        }
        self.set_last_header(app_id, item);
    }

    /// Makes an app's export, which has no state yet, start at `sequence`, after an unknown header.
    pub fn skip_to_sequence(&mut self, app_id: AppId, sequence: u64) {
        let app = self.apps.entry(app_id).or_default();
        (app.first_sequence, app.next_sequence) = (sequence, sequence);
        self.position.last_headers.remove(&app_id);
        self.has_changed = true;
    }

    pub async fn add_item(&mut self, app_id: AppId, item: &ReplayItem) -> Result<()> {
        let names = AppFileNames(app_id);
        let addition = match item {
            ReplayItem::Block { certificate, bytes } => {
                let name = names.format_blob_name(get_sequence(certificate));
                self.open_part_writer()?.append_file(&name, bytes)?;
                self.append_certificate(get_sequence(certificate), certificate)?
            }
            ReplayItem::InvalidEncoding { certificate, proof } => {
                let sequence = get_sequence(certificate);
                let proof = Artifact::InvalidEncodingProof(proof.clone().into_inner());
                self.append_artifact(&names.format_proof_name(sequence), &proof)?;
                AppExport {
                    invalid_sequences: [sequence].into(),
                    ..self.append_certificate(sequence, certificate)?
                }
            }
            ReplayItem::Expired {
                first_sequence,
                last_sequence,
                certificate,
            } => AppExport {
                first_sequence: *first_sequence,
                expired_ranges: vec![SequenceRange {
                    first_sequence: *first_sequence,
                    last_sequence: *last_sequence,
                }],
                ..self.append_certificate(*last_sequence, certificate)?
            },
            ReplayItem::Equivocation(proof) => {
                if self.get_app(app_id).is_some_and(|app| app.has_equivocation) {
                    return Ok(());
                }
                let proof = Artifact::EquivocationProof(***proof);
                self.append_artifact(&names.format_equivocation_name(), &proof)?;
                AppExport {
                    has_equivocation: true,
                    ..AppExport::default()
                }
            }
            ReplayItem::EndSequence(_)
            | ReplayItem::PendingSequence(_)
            | ReplayItem::UnavailableSequence(_) => return Ok(()),
        };
        self.set_last_header(app_id, item);
        let part_app = self.position.open_part_apps.entry(app_id).or_default();
        part_app.append_range(&addition);
        let app = self.apps.entry(app_id).or_default();
        app.append_range(&addition);
        app.merge_expired_ranges();
        self.has_changed = true;
        if self.is_seal_due() {
            self.commit_changes(true).await?;
        }
        Ok(())
    }

    /// Returns the range of that one state.
    fn append_certificate(
        &mut self,
        sequence: u64,
        certificate: &Certificate,
    ) -> Result<AppExport> {
        let name = AppFileNames(certificate.subject.app_id()).format_certificate_name(sequence);
        self.append_artifact(&name, &Artifact::Certificate(certificate.clone()))?;
        Ok(AppExport {
            first_sequence: sequence,
            next_sequence: sequence.saturating_add(1),
            ..AppExport::default()
        })
    }

    fn append_artifact(&mut self, name: &str, artifact: &Artifact) -> Result<()> {
        let bytes = artifact.to_bytes(self.network.id());
        self.open_part_writer()?.append_file(name, &bytes)
    }

    fn set_last_header(&mut self, app_id: AppId, item: &ReplayItem) {
        if let Some((_, header)) = item.get_last_state() {
            match header {
                Some(header) => self.position.last_headers.insert(app_id, header),
                None => self.position.last_headers.remove(&app_id),
            };
            self.has_changed = true;
        }
    }

    fn open_part_writer(&mut self) -> Result<&mut PartWriter> {
        let open_part = match self.open_part.take() {
            Some(open_part) => open_part,
            None => {
                let path = get_open_path(&self.directory, self.position.open_part_index);
                let writer = PartWriter::open(path, self.position.open_part_bytes)?;
                (writer, Instant::now())
            }
        };
        Ok(&mut self.open_part.insert(open_part).0)
    }

    fn is_seal_due(&self) -> bool {
        self.open_part.as_ref().is_some_and(|(writer, opened_at)| {
            writer.length >= self.limits.part_size
                || writer.file_count >= SEAL_FILE_COUNT
                || opened_at.elapsed() >= self.limits.part_duration
        })
    }

    /// Starts a checkpoint, and returns the error of the previous one.
    pub async fn start_checkpoint(&mut self) -> Result<()> {
        self.commit_changes(self.is_seal_due()).await
    }

    /// Returns when everything is durable.
    pub async fn write_checkpoint(&mut self) -> Result<()> {
        self.start_checkpoint().await?;
        self.wait_for_checkpoint().await
    }

    /// Seals the open part, and returns when everything is durable.
    pub async fn close(&mut self) -> Result<()> {
        self.commit_changes(self.open_part.is_some()).await?;
        self.wait_for_checkpoint().await
    }

    async fn wait_for_checkpoint(&mut self) -> Result<()> {
        match self.running_checkpoint.take() {
            Some(checkpoint) => checkpoint.await,
            None => Ok(()),
        }
    }

    async fn commit_changes(&mut self, should_seal: bool) -> Result<()> {
        self.wait_for_checkpoint().await?;
        if !std::mem::take(&mut self.has_changed) && !should_seal {
            return Ok(());
        }
        let part_index = self.position.open_part_index;
        let mut part_file = None;
        if let Some((writer, _)) = &mut self.open_part {
            if should_seal {
                let apps = std::mem::take(&mut self.position.open_part_apps);
                let manifest = Manifest::new(&self.network, apps, None);
                writer.append_file(MANIFEST_FILE, &manifest.to_json()?)?;
                writer.append_end_marker()?;
            }
            part_file = Some(writer.flush_buffer()?);
            self.position.open_part_bytes = writer.length;
        }
        if should_seal {
            self.open_part = None;
            self.position.open_part_bytes = 0;
            self.position.open_part_index =
                (part_index.checked_add(1)).context("open_part_index has reached its maximum")?;
        }
        let position = Some(self.position.clone());
        let manifest = Manifest::new(&self.network, self.apps.clone(), position);
        let directory = self.directory.clone();
        let job = get_system_environment().run_job(JobClass::Commit, move || {
            if let Some(file) = part_file {
                let path = get_open_path(&directory, part_index);
                (file.sync_data().and_then(|()| sync_directory(&directory)))
                    .with_context(|| format!("cannot sync {}", path.display()))?;
            }
            write_file_atomically(&directory.join(MANIFEST_FILE), &manifest.to_json()?)?;
            if should_seal {
                rename_sealed_part(&directory, part_index)?;
            }
            Ok(())
        });
        self.running_checkpoint = Some(job.boxed());
        Ok(())
    }
}

/// Replaces the file of a killed replay, which another user may own.
fn create_run_lock(directory: &Path) -> io::Result<NamedTempFile> {
    let path = directory.join(RUN_LOCK_FILE);
    if path.try_exists()? {
        std::fs::remove_file(path)?;
    }
    let run_lock = tempfile::Builder::new()
        .prefix(RUN_LOCK_FILE)
        .rand_bytes(0)
        .permissions(Permissions::from_mode(0o644))
        .tempfile_in(directory)?;
    // A shared lock is that of `is_replay_running`, which releases it at once.
    run_lock.as_file().lock()?;
    Ok(run_lock)
}

/// Whether the replay that last wrote the manifest of `directory` is running.
pub fn is_replay_running(directory: &Path) -> Result<bool> {
    let path = directory.join(RUN_LOCK_FILE);
    let run_lock = match File::open(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    Ok(matches!(
        run_lock.try_lock_shared(),
        Err(TryLockError::WouldBlock)
    ))
}

/// Continues an export of version 1, or an empty directory, in parts. No file moves.
fn upgrade_manifest(
    directory: &Path,
    network: &Network,
    manifest: &Manifest,
) -> Result<ExportPosition> {
    let mut position = ExportPosition {
        open_part_index: FIRST_PART_INDEX,
        ..ExportPosition::default()
    };
    for (&app_id, app) in manifest.apps.iter().filter(|(_, app)| !app.is_empty()) {
        let name = AppFileNames(app_id).format_certificate_name(app.next_sequence - 1);
        let certificate = read_certificate(&directory.join(name), network)?;
        let header = certificate.subject.state_header();
        (position.last_headers).extend(header.map(|header| (app_id, *header)));
    }
    if !manifest.apps.is_empty() {
        let path = directory.join(VERSION_1_MANIFEST_FILE);
        write_file_atomically(&path, &manifest.to_json()?)?;
    }
    let upgraded = Manifest::new(network, manifest.apps.clone(), Some(position.clone()));
    write_file_atomically(&directory.join(MANIFEST_FILE), &upgraded.to_json()?)?;
    Ok(position)
}

/// Gives a sealed part its final name. Never replaces a file.
fn rename_sealed_part(directory: &Path, part_index: u32) -> Result<()> {
    let path = get_open_path(directory, part_index);
    let sealed_path = get_sealed_path(directory, part_index);
    ensure!(
        !sealed_path.try_exists()?,
        "cannot rename {}: {} exists",
        path.display(),
        sealed_path.display()
    );
    std::fs::rename(&path, sealed_path)
        .and_then(|()| sync_directory(directory))
        .with_context(|| format!("cannot rename {}", path.display()))
}

fn sync_directory(directory: &Path) -> std::io::Result<()> {
    File::open(directory)?.sync_all()
}

/// The sequence of a state certificate.
pub fn get_sequence(certificate: &Certificate) -> u64 {
    certificate
        .subject
        .state_header()
        .map_or(0, |header| header.sequence)
}
