//! `certda audit verify-export`: repeats a replay's checks on its parts.

use super::app_checker::{AppChecker, CheckedApp};
use super::coverage::{UnverifiedState, check_no_unverified_states};
use super::expiry::{MissedBlocks, Start, check_no_missed_blocks, count_missed_blocks};
use super::export::is_replay_running;
use super::head_comparison::{ComparisonArguments, check_no_omissions, compare_heads};
use super::manifest::{
    AppExport, AppFileNames, AppRequest, ExportPosition, MANIFEST_FILE, MAX_MANIFEST_BYTES,
    Manifest, VERSION_1_MANIFEST_FILE,
};
use super::part::{
    ExportFiles, FIRST_PART_INDEX, get_open_path, get_sealed_path, is_not_found, is_rename_pending,
    list_sealed_parts, list_tar_files,
};
use super::{check_no_findings, create_progress_bar, get_core_count};
use crate::exit::ExitReason;
use crate::options::GlobalOptions;
use crate::output::print_result;
use anyhow::{Context, Result, anyhow, ensure};
use certda_client::Reader;
use certda_core::{AppId, Network, SharedNetwork, SubjectHash};
use certda_net::get_system_environment;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(clap::Args)]
pub struct VerifyExportArguments {
    /// The --output-dir of a replay, a directory of its parts, or one part. Several are checked as
    /// one chain, oldest first
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Accept expired or archived blocks before this sequence, or before the oldest one present
    #[arg(long, value_name = "N|oldest")]
    from: Option<Start>,
    #[command(flatten)]
    comparison: ComparisonArguments,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct AppSummary {
    app_id: AppId,
    first_sequence: u64,
    last_sequence: Option<u64>,
    block_count: u64,
    bytes: u64,
    invalid_encoding_count: usize,
    expired_count: u64,
    has_equivocation: bool,
    last_header_hash: Option<SubjectHash>,
}

pub async fn run_verify_export(
    options: &GlobalOptions,
    arguments: VerifyExportArguments,
) -> Result<()> {
    let export = check_export(&arguments.paths, options.read_network()?).await?;
    print_result(options.json, &export.summarize_apps())?;
    let (start, comparison) = (arguments.from, &arguments.comparison);
    let completeness_result = if comparison.compare_heads {
        let compare = async {
            let reader = Reader::new(options.create_client()?);
            let apps = compare_heads(&reader, comparison, start, &export.apps).await?;
            print_result(options.json, &apps)?;
            check_no_omissions(&apps)
        };
        compare.await
    } else {
        tracing::warn!(
            "only the listed ranges were verified; --compare-heads checks that no state or app is omitted"
        );
        export.check_has_blocks()
    };
    let finding_count = export
        .apps
        .values()
        .map(|app| app.range.count_findings())
        .sum();
    let paths = arguments.paths.iter().map(|path| path.to_string_lossy());
    let missed_blocks = export.count_missed_blocks(start, |app_id| comparison.includes_app(app_id));
    let results = [
        check_no_findings(finding_count, &Vec::from_iter(paths).join(", ")),
        check_no_unverified_states(&export.list_unverified_states()),
        export.check_no_unknown_ends(),
        export.check_no_absent_parts(start),
        check_no_missed_blocks(missed_blocks),
        completeness_result,
    ];
    let get_rank = |error: &anyhow::Error| match ExitReason::from_error(error) {
        ExitReason::Invalid => 0,
        ExitReason::NotFound => 2,
        _ => 1,
    };
    let errors = results.into_iter().filter_map(Result::err);
    errors.min_by_key(get_rank).map_or(Ok(()), Err)
}

/// Checks the exports, directories of parts and parts at `paths` as one chain.
pub async fn check_export(paths: &[PathBuf], network: Arc<Network>) -> Result<CheckedExport> {
    let mut export = CheckedExport {
        network: SharedNetwork::new(network),
        progress_bar: create_progress_bar(0)?.with_message("blocks,"),
        apps: BTreeMap::new(),
        listed_apps: Vec::new(),
        first_requests: BTreeMap::new(),
        end_sequences: BTreeMap::new(),
        has_unlisted_apps: false,
        unknown_end_apps: BTreeSet::new(),
        incomplete_archive: None,
    };
    for path in paths {
        let metadata = path.metadata();
        let metadata = metadata.with_context(|| format!("cannot read {}", path.display()))?;
        if metadata.is_dir() {
            export.check_directory(path).await?;
        } else {
            export.check_sealed_part(path, true).await?;
        }
    }
    export.progress_bar.finish_and_clear();
    Ok(export)
}

pub struct CheckedExport {
    /// With the amendments of the manifests so far.
    network: SharedNetwork,
    progress_bar: ProgressBar,
    /// What the parts so far have proven.
    apps: BTreeMap<AppId, CheckedApp>,
    /// What each export's manifest lists, in archived parts too.
    listed_apps: Vec<(AppId, AppExport)>,
    /// From the first export that has a request for each app.
    first_requests: BTreeMap<AppId, AppRequest>,
    /// The sequence after the last one that a replay which has ended had to export.
    end_sequences: BTreeMap<AppId, u64>,
    has_unlisted_apps: bool,
    unknown_end_apps: BTreeSet<AppId>,
    /// A directory without a manifest that continues absent parts, and the index of its first part.
    incomplete_archive: Option<(PathBuf, u32)>,
}

impl CheckedExport {
    /// An empty export is complete only if the validators say so.
    fn check_has_blocks(&self) -> Result<()> {
        if self.apps.values().any(|app| !app.run_ends.is_empty()) {
            return Ok(());
        }
        Err(ExitReason::NotFound.to_error(
            "the paths hold no block, so nothing was verified; --compare-heads checks that none is required",
        ))
    }

    /// `is_expiry_confirmed` names the apps whose expired ranges the validators have checked.
    fn count_missed_blocks(
        &self,
        start: Option<Start>,
        is_expiry_confirmed: impl Fn(AppId) -> bool,
    ) -> MissedBlocks {
        let count_blocks = |(&app_id, app): (_, &CheckedApp)| {
            let request = self.first_requests.get(&app_id);
            let blocks = count_missed_blocks(&app.range, request, start, None);
            match request.is_none() && is_expiry_confirmed(app_id) {
                true => blocks.exclude_possibly_missed(),
                false => blocks,
            }
        };
        self.apps.iter().map(count_blocks).sum()
    }

    pub fn summarize_apps(&self) -> Vec<AppSummary> {
        let summarize_app = |(&app_id, app): (_, &CheckedApp)| AppSummary {
            app_id,
            first_sequence: app.range.first_sequence,
            last_sequence: (!app.range.is_empty()).then(|| app.range.next_sequence - 1),
            block_count: app.block_count,
            bytes: app.bytes,
            invalid_encoding_count: app.range.invalid_sequences.len(),
            expired_count: (app.range.expired_ranges.iter())
                .map(|range| range.count_overlap(0, None))
                .fold(0, u64::saturating_add),
            has_equivocation: app.range.has_equivocation,
            last_header_hash: app.last_header.map(|header| header.compute_hash()),
        };
        self.apps.iter().map(summarize_app).collect()
    }

    /// A replay may write to `directory` meanwhile. What follows the manifest is ignored.
    async fn check_directory(&mut self, directory: &Path) -> Result<()> {
        let read_manifest = |name| {
            let path = directory.join(name);
            let manifest = (path.try_exists()?).then(|| Manifest::read(&path, &self.network));
            manifest.transpose()
        };
        // Both before the manifest is read. A part is sealed only after a manifest lists it.
        let is_running = is_replay_running(directory)?;
        let tar_files = list_tar_files(directory)?;
        if let Some((path, _)) = tar_files.iter().find(|(_, index)| index.is_none()) {
            return Err(reject_file(path, &anyhow!("no part has such a name")));
        }
        let last_sealed_index = tar_files.iter().filter_map(|(_, index)| *index).max();
        let earlier_ends = BTreeMap::from_iter(self.list_ends());
        let (position, listed_apps) = match read_manifest(MANIFEST_FILE)? {
            Some(manifest) if manifest.position.is_none() => {
                if let Some((path, _)) = tar_files.first() {
                    let error =
                        anyhow!("the {MANIFEST_FILE} beside it has version 1, and lists no parts");
                    return Err(reject_file(path, &error));
                }
                return self.check_version_1_files(directory, &manifest).await;
            }
            Some(manifest) => (manifest.position, manifest.apps),
            None => (None, BTreeMap::new()),
        };
        let mut indexes = list_sealed_parts(directory)?;
        if let Some(position) = &position {
            if let Some(index) =
                last_sealed_index.filter(|index| *index >= position.open_part_index)
            {
                let error = anyhow!("it ends before part {index}");
                return Err(reject_file(&directory.join(MANIFEST_FILE), &error));
            }
            indexes.retain(|index| *index < position.open_part_index);
            let last_index = position.open_part_index.saturating_sub(1);
            // In this order, because a replay may rename it meanwhile.
            if is_rename_pending(directory, last_index)?
                || get_sealed_path(directory, last_index).exists()
            {
                indexes.insert(last_index);
            }
        }
        let version_1_manifest = read_manifest(VERSION_1_MANIFEST_FILE)?;
        let first_index = (version_1_manifest.as_ref().map(|_| 1)).or(indexes.first().copied());
        ensure!(
            first_index.is_some() || position.is_some(),
            "{} has neither a {MANIFEST_FILE} nor a part",
            directory.display()
        );
        let is_first_path = self.apps.is_empty();
        if let Some(manifest) = &version_1_manifest {
            self.check_version_1_files(directory, manifest).await?;
        }
        let last_index = match &position {
            Some(position) => position.open_part_index.saturating_sub(1),
            None => indexes.last().copied().unwrap_or(0),
        };
        for index in first_index.into_iter().flat_map(|first| first..=last_index) {
            let path = match is_rename_pending(directory, index)? {
                true => get_open_path(directory, index),
                false => get_sealed_path(directory, index),
            };
            self.check_sealed_part(&path, indexes.contains(&index))
                .await?;
        }
        let Some(position) = position else {
            let lacks_start = |(app_id, app): (_, &CheckedApp)| {
                app.range.first_sequence > 0 && !earlier_ends.contains_key(app_id)
            };
            // Under `--from`, an app may also begin in a later part of a complete series.
            let is_continuation = (self.list_ends())
                .any(|(app_id, end)| earlier_ends.get(&app_id).is_some_and(|old| *old < end));
            if let Some(index) = first_index.filter(|index| *index > FIRST_PART_INDEX)
                && (is_first_path || (!is_continuation && self.apps.iter().any(lacks_start)))
            {
                (self.incomplete_archive).get_or_insert((directory.to_owned(), index));
            }
            return Ok(());
        };
        if position.open_part_bytes > 0 || !position.open_part_apps.is_empty() {
            let path = get_open_path(directory, position.open_part_index);
            let check = async {
                let files = ExportFiles::open_part(&path, Some(position.open_part_bytes))?;
                self.check_files(files, &position.open_part_apps, 0).await
            };
            check.await.map_err(|error| reject_file(&path, &error))?;
        }
        let result = self.check_listed_ends(&earlier_ends, &listed_apps, &position);
        result.map_err(|error| reject_file(&directory.join(MANIFEST_FILE), &error))?;
        for &app_id in listed_apps.keys().chain(position.requests.keys()) {
            let result = self.check_equivocation_copy(directory, app_id);
            result.map_err(|error| reject_file(directory, &error))?;
        }
        // A running replay will complete only the apps that it has selected.
        let selected_app_id = position.selected_app_id;
        let has_ended = |app_id: &AppId| {
            !is_running || selected_app_id.is_some_and(|selected| selected != *app_id)
        };
        self.has_unlisted_apps |=
            position.has_unlisted_apps && (!is_running || selected_app_id.is_some());
        (self.unknown_end_apps).extend(position.unknown_end_apps.into_iter().filter(has_ended));
        for (app_id, request) in position.requests {
            self.first_requests.entry(app_id).or_insert(request);
            let listed_end = listed_apps.get(&app_id).map_or(0, |app| app.next_sequence);
            if has_ended(&app_id) && listed_end < request.end_sequence {
                let end_sequence = self.end_sequences.entry(app_id).or_default();
                *end_sequence = request.end_sequence.max(*end_sequence);
            }
        }
        self.listed_apps.extend(listed_apps);
        Ok(())
    }

    /// The sequence after each app's last one in the parts so far.
    fn list_ends(&self) -> impl Iterator<Item = (AppId, u64)> {
        let apps = self.apps.iter().filter(|(_, app)| !app.range.is_empty());
        apps.map(|(app_id, app)| (*app_id, app.range.next_sequence))
    }

    /// Compares an export's manifest with the apps that it lists, or that its parts have extended.
    fn check_listed_ends(
        &self,
        earlier_ends: &BTreeMap<AppId, u64>,
        listed_apps: &BTreeMap<AppId, AppExport>,
        position: &ExportPosition,
    ) -> Result<()> {
        for (app_id, end_sequence) in self.list_ends() {
            let listed_end = listed_apps.get(&app_id).map_or(0, |app| app.next_sequence);
            let is_of_another_export =
                listed_end == 0 && earlier_ends.get(&app_id) == Some(&end_sequence);
            let last_header = self.apps[&app_id].last_header;
            ensure!(
                is_of_another_export
                    || (listed_end == end_sequence
                        && position.last_headers.get(&app_id) == last_header.as_ref()),
                "the parts end at sequence {} of app {app_id}, and it lists another end",
                end_sequence - 1
            );
        }
        for app_id in position.last_headers.keys() {
            ensure!(
                listed_apps.contains_key(app_id),
                "it has a header of app {app_id}, and omits that app"
            );
        }
        Ok(())
    }

    /// The copy beside the parts is written first, and stays when they are archived or lost.
    fn check_equivocation_copy(&mut self, directory: &Path, app_id: AppId) -> Result<()> {
        if directory
            .join(AppFileNames(app_id).format_equivocation_name())
            .try_exists()?
        {
            let files = Arc::new(ExportFiles::Directory(directory.to_owned()));
            self.create_checker(app_id, files).check_equivocation()?;
            self.apps.entry(app_id).or_default().range.has_equivocation = true;
        }
        Ok(())
    }

    fn create_checker(&self, app_id: AppId, files: Arc<ExportFiles>) -> AppChecker {
        AppChecker {
            network: self.network.get_latest(),
            app_id,
            files,
            now: get_system_environment().now(),
        }
    }

    /// The apps whose replay ended early, unless a later export has the remaining blocks.
    fn list_unverified_states(&self) -> Vec<UnverifiedState> {
        let find_state = |(&app_id, &end_sequence)| {
            let sequence = self
                .apps
                .get(&app_id)
                .map_or(0, |app| app.range.next_sequence);
            (sequence < end_sequence).then_some(UnverifiedState { app_id, sequence })
        };
        self.end_sequences.iter().filter_map(find_state).collect()
    }

    fn check_no_unknown_ends(&self) -> Result<()> {
        let message = match self.unknown_end_apps.first() {
            _ if self.has_unlisted_apps => "with --all did not list the apps".to_owned(),
            Some(app_id) => format!("of app {app_id} did not determine its head"),
            None => return Ok(()),
        };
        Err(ExitReason::Unavailable.to_error(format!("the latest replay {message}; run it again")))
    }

    async fn check_version_1_files(&mut self, directory: &Path, manifest: &Manifest) -> Result<()> {
        let files = ExportFiles::Directory(directory.to_owned());
        let result = self.check_files(files, &manifest.apps, 0).await;
        result.map_err(|error| reject_file(directory, &error))
    }

    /// `was_present` tells a part that is archived during the check from a lost one.
    async fn check_sealed_part(&mut self, path: &Path, was_present: bool) -> Result<()> {
        let files = ExportFiles::open_part(path, None);
        if was_present && files.as_ref().is_err_and(is_not_found) && !path.is_symlink() {
            return Err(ExitReason::Unavailable.to_error(format!(
                "{} was moved during the check; run it again",
                path.display()
            )));
        }
        let check = async {
            let files = files?;
            let json = files.read_file(MANIFEST_FILE, MAX_MANIFEST_BYTES)?;
            let manifest = Manifest::from_json(&json, &self.network)?;
            self.check_files(files, &manifest.apps, 1).await
        };
        check.await.map_err(|error| reject_file(path, &error))
    }

    /// Checks that `files` has exactly the files of `apps` and `manifest_count` others, and that
    /// each app continues the earlier parts.
    async fn check_files(
        &mut self,
        files: ExportFiles,
        apps: &BTreeMap<AppId, AppExport>,
        manifest_count: u64,
    ) -> Result<()> {
        let files = Arc::new(files);
        for app in apps.values() {
            let sequence_count = app.next_sequence.saturating_sub(app.first_sequence);
            self.progress_bar.inc_length(sequence_count);
        }
        let check_app = async |(&app_id, app)| {
            let checker = self.create_checker(app_id, files.clone());
            let earlier = self.apps.get(&app_id).cloned().unwrap_or_default();
            let checked = checker.check_app(earlier, app, &self.progress_bar).await;
            anyhow::Ok((app_id, checked.with_context(|| format!("app {app_id}"))?))
        };
        let checks = stream::iter(apps).map(check_app);
        let results: Vec<_> = checks.buffered(get_core_count()).try_collect().await?;
        let mut listed_count = manifest_count;
        for (app_id, (app, file_count)) in results {
            listed_count += file_count;
            self.apps.insert(app_id, app);
        }
        ensure!(
            files.count_files().unwrap_or(listed_count) == listed_count,
            "the part has files that its manifest does not list"
        );
        Ok(())
    }

    /// A lost part looks like an archived one, so only `start` can accept its absence.
    fn check_no_absent_parts(&self, start: Option<Start>) -> Result<()> {
        let Some(from) = start.map_or(Some(0), Start::get_sequence) else {
            return Ok(());
        };
        if let Some((directory, index)) = &self.incomplete_archive
            && start.is_none()
        {
            return Err(ExitReason::NotFound.to_error(format!(
                "{} begins with part {index}. Name the earlier parts before it, \
                 or accept their absence with `--from oldest`",
                directory.display()
            )));
        }
        let mut listed_starts = BTreeMap::new();
        for (app_id, app) in self
            .listed_apps
            .iter()
            .filter(|(_, app)| app.next_sequence > 0)
        {
            let first_sequence = listed_starts.entry(app_id).or_insert(u64::MAX);
            *first_sequence = app.first_sequence.min(*first_sequence);
        }
        let present_apps = self.apps.iter().map(|(app_id, app)| (app_id, &app.range));
        let listed_apps = self.listed_apps.iter().map(|(app_id, app)| (app_id, app));
        for (app_id, listed) in listed_apps.chain(present_apps) {
            let present = self.apps.get(app_id).map(|app| &app.range);
            let first_present = (present.filter(|range| !range.is_empty()))
                .map_or(listed.next_sequence, |range| range.first_sequence);
            let first_required = match start {
                Some(_) => from,
                None => listed_starts.get(app_id).copied().unwrap_or(0),
            };
            let absent_content = if first_required < first_present {
                format!("sequences {first_required} to {}", first_present - 1)
            } else if start.is_none()
                && listed.has_equivocation
                && !present.is_some_and(|range| range.has_equivocation)
            {
                "the equivocation proof".to_owned()
            } else {
                continue;
            };
            return Err(ExitReason::NotFound.to_error(format!(
                "no part has {absent_content} of app {app_id}. Name the archived parts before the \
                 export, or accept their absence with `--from oldest`"
            )));
        }
        Ok(())
    }
}

fn reject_file(path: &Path, error: &anyhow::Error) -> anyhow::Error {
    ExitReason::Invalid.to_error(format!("{}: {error:#}", path.display()))
}
