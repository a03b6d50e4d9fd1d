//! Writes a replay to a directory, from which a later run resumes.
//!
//! Many files are written and synced at a time. A checkpoint waits for them and then replaces
//! the manifest, so after a crash the manifest lists only durable files, and the rest is rewritten.

use super::manifest::{AppDirectory, AppExport, ExpiredRange, MANIFEST_FILE, Manifest};
use crate::exit::ExitReason;
use crate::input::read_certificate;
use anyhow::{Context, Result};
use bytes::Bytes;
use certda_client::{ReplayItem, ReplayOptions, create_directory};
use certda_core::{AppId, Artifact, Certificate, Network};
use certda_net::{JobClass, get_system_environment};
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, TryStreamExt};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Concurrent syncs share the file system's journal commits.
const MAX_CONCURRENT_SYNCS: usize = 128;
/// The memory of the files that are being written, beyond one file.
const MAX_UNSYNCED_BYTES: usize = 64 << 20;

pub struct Export {
    directory: PathBuf,
    /// Holds the lock against a second replay.
    _directory_lock: File,
    network: Arc<Network>,
    manifest: Manifest,
    /// Running jobs that end with a sync. Each returns the bytes that it has written.
    syncs: FuturesUnordered<BoxFuture<'static, Result<usize>>>,
    unsynced_bytes: usize,
    /// The directories that have changed since the last checkpoint. They exist.
    unsynced_directories: BTreeSet<PathBuf>,
}

impl Export {
    pub fn open(directory: &Path, network: Arc<Network>) -> Result<Self> {
        create_directory(directory).context("cannot open --output-dir")?;
        let directory_handle = File::open(directory)
            .with_context(|| format!("cannot open --output-dir {}", directory.display()))?;
        directory_handle
            .try_lock()
            .with_context(|| format!("another replay is writing to {}", directory.display()))?;
        let manifest = match directory.join(MANIFEST_FILE).try_exists()? {
            true => Manifest::read(directory, &network)?,
            false => Manifest::new(&network),
        };
        Ok(Self {
            directory: directory.to_owned(),
            _directory_lock: directory_handle,
            network,
            manifest,
            syncs: FuturesUnordered::new(),
            unsynced_bytes: 0,
            unsynced_directories: BTreeSet::from([directory.to_owned()]),
        })
    }

    /// Moves the start of `options` to where the export of `app_id` ends. An export has no gaps, so
    /// an explicit `from` must lie within it.
    pub fn resume_app(
        &self,
        app_id: AppId,
        from: Option<u64>,
        options: &mut ReplayOptions,
    ) -> Result<()> {
        let app = self.manifest.apps.get(&app_id);
        let Some(app) = app.filter(|app| app.first_sequence < app.next_sequence) else {
            return Ok(());
        };
        let (first_sequence, last_sequence) = (app.first_sequence, app.next_sequence - 1);
        if let Some(from) = from.filter(|from| !(first_sequence..=app.next_sequence).contains(from))
        {
            return Err(ExitReason::Usage.to_error(format!(
                "--from {from} does not continue the sequences {first_sequence} to {last_sequence} \
                 of app {app_id} in {}; use another --output-dir",
                self.directory.display()
            )));
        }
        let path = AppDirectory::new(&self.directory, app_id).get_certificate_path(last_sequence);
        let certificate = read_certificate(&path, &self.network)?;
        options.from = app.next_sequence;
        options.previous = certificate.subject.state_header().copied();
        Ok(())
    }

    /// The invalid encodings and equivocations of `app_id`, those of earlier runs included.
    pub fn count_findings(&self, app_id: AppId) -> usize {
        self.manifest
            .apps
            .get(&app_id)
            .map_or(0, AppExport::count_findings)
    }

    /// Adds `item`, whose proof file, if it has one, is already written and synced.
    pub async fn add_item(&mut self, app_id: AppId, item: &ReplayItem) -> Result<()> {
        let directory = AppDirectory::new(&self.directory, app_id);
        match item {
            ReplayItem::Block { certificate, bytes } => {
                let sequence = get_sequence(certificate);
                self.write_file(directory.get_blob_path(sequence), bytes.clone())?;
                self.append_state(sequence, certificate)?;
            }
            ReplayItem::InvalidEncoding { certificate, .. } => {
                let sequence = get_sequence(certificate);
                let app = self.append_state(sequence, certificate)?;
                app.invalid_sequences.insert(sequence);
            }
            ReplayItem::Expired {
                first_sequence,
                certificate,
            } => {
                let app = self.append_state(*first_sequence, certificate)?;
                add_expired_range(app, *first_sequence, get_sequence(certificate));
            }
            ReplayItem::Equivocation(_) => {
                self.manifest
                    .apps
                    .entry(app_id)
                    .or_default()
                    .has_equivocation = true;
                self.unsynced_directories.insert(self.directory.clone());
            }
            ReplayItem::EndSequence(_) | ReplayItem::PendingSequence(_) => {}
        }
        self.wait_for_syncs(MAX_CONCURRENT_SYNCS).await
    }

    /// Extends the app's range from `first_sequence` to the sequence of `certificate`.
    fn append_state(
        &mut self,
        first_sequence: u64,
        certificate: &Certificate,
    ) -> Result<&mut AppExport> {
        let (app_id, sequence) = (certificate.subject.app_id(), get_sequence(certificate));
        let path = AppDirectory::new(&self.directory, app_id).get_certificate_path(sequence);
        let artifact = Artifact::Certificate(certificate.clone());
        self.write_file(path, artifact.to_bytes(self.network.id()).into())?;
        let app = self.manifest.apps.entry(app_id).or_default();
        if app.first_sequence == app.next_sequence {
            app.first_sequence = first_sequence;
        }
        app.next_sequence = sequence.saturating_add(1);
        Ok(app)
    }

    /// Starts the write. Its failure ends the replay before the next manifest.
    fn write_file(&mut self, path: PathBuf, bytes: Bytes) -> Result<()> {
        let app_directory = path.parent().unwrap_or(&path);
        if !self.unsynced_directories.contains(app_directory) {
            std::fs::create_dir_all(app_directory)
                .with_context(|| format!("cannot create {}", app_directory.display()))?;
            self.unsynced_directories
                .extend([app_directory.to_owned(), self.directory.clone()]);
        }
        self.unsynced_bytes += bytes.len();
        self.start_sync(path, bytes.len(), move |path| {
            let mut file = File::create(path)?;
            file.write_all(&bytes)?;
            Ok(file)
        });
        Ok(())
    }

    fn start_sync(
        &mut self,
        path: PathBuf,
        byte_count: usize,
        open_file: impl FnOnce(&Path) -> io::Result<File> + Send + 'static,
    ) {
        let job = get_system_environment().run_job(JobClass::Commit, move || {
            let result = open_file(&path).and_then(|file| file.sync_all());
            result.with_context(|| format!("cannot write {}", path.display()))?;
            Ok(byte_count)
        });
        self.syncs.push(job.boxed());
    }

    async fn wait_for_syncs(&mut self, max_remaining_count: usize) -> Result<()> {
        while self.syncs.len() > max_remaining_count || self.unsynced_bytes > MAX_UNSYNCED_BYTES {
            self.unsynced_bytes -= self.syncs.try_next().await?.unwrap_or(0);
        }
        Ok(())
    }

    pub async fn write_checkpoint(&mut self) -> Result<()> {
        if self.unsynced_directories.is_empty() {
            return Ok(());
        }
        // A directory is synced once its files exist.
        self.wait_for_syncs(0).await?;
        for directory in std::mem::take(&mut self.unsynced_directories) {
            self.start_sync(directory, 0, |path| File::open(path));
            self.wait_for_syncs(MAX_CONCURRENT_SYNCS).await?;
        }
        self.wait_for_syncs(0).await?;
        self.manifest.write(&self.directory)
    }
}

fn add_expired_range(app: &mut AppExport, first_sequence: u64, last_sequence: u64) {
    let ranges = &mut app.expired_ranges;
    let adjacent = ranges.pop_if(|range| range.last_sequence.saturating_add(1) == first_sequence);
    ranges.push(ExpiredRange {
        first_sequence: adjacent.map_or(first_sequence, |range| range.first_sequence),
        last_sequence,
    });
}

/// The sequence of a state certificate.
pub fn get_sequence(certificate: &Certificate) -> u64 {
    certificate
        .subject
        .state_header()
        .map_or(0, |header| header.sequence)
}
