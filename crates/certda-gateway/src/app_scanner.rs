//! Keeps the held apps equal to the app directories. A directory that cannot be opened gets a
//! warning and is tried again at every scan; it does not affect the others.

use crate::access::AppToken;
use crate::app_directories::{
    AppDirectory, AppSources, DirectoryIdentity, Listing, refuse_special_file,
};
use crate::context::GatewayContext;
use crate::held_apps::{HeldApp, RecentBlobSizes, UnloadedLog};
use crate::synchronization::serve_synchronizations;
use crate::synchronization_limit::SynchronizationLimit;
use crate::takeover_budget::AppTakeoverBudget;
use crate::token_guard::TokenGuard;
use crate::{APP_TOKEN_FILE, GatewayConfig, StartError};
use certda_client::{APP_GRANT_FILE, FileError, LOG_FILES, WriteError, Writer};
use certda_core::AppId;
use certda_net::JobClass;
use futures::StreamExt;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

const SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// Opening a directory that another process has locked takes the writer's whole lock timeout.
const MAX_CONCURRENT_OPENS: usize = 16;

/// An app, and its requests for a synchronization.
type OpenedApp = (HeldApp, mpsc::Receiver<()>);

pub struct AppScanner {
    context: Arc<GatewayContext>,
    sources: AppSources,
    token_guard: TokenGuard,
    held_directories: BTreeMap<PathBuf, DirectoryIdentity>,
    /// The previous scan's, so that a lasting problem is logged once.
    warnings: BTreeSet<String>,
    /// The first scan may add hundreds of apps, so only later additions are logged.
    is_first_scan: bool,
    synchronizations: JoinSet<()>,
    synchronization_limit: Arc<SynchronizationLimit>,
}

impl AppScanner {
    /// Runs the first scan. Fails if there are app directories and none can be written for, which
    /// points to an option, such as the network file, and not to one app.
    pub async fn start(
        context: Arc<GatewayContext>,
        config: &GatewayConfig,
    ) -> Result<Self, StartError> {
        let mut scanner = Self {
            context,
            sources: config.apps.clone(),
            token_guard: TokenGuard::default(),
            held_directories: BTreeMap::new(),
            warnings: BTreeSet::new(),
            is_first_scan: true,
            synchronizations: JoinSet::new(),
            synchronization_limit: Arc::default(),
        };
        let (listing, listing_error) = scanner.list_directories().await;
        if let Some(error) = listing_error {
            return Err(error);
        }
        let lacks_token = |app: &AppDirectory| scanner.context.access.lacks_token(&app.token);
        if !listing.is_empty() && listing.values().all(lacks_token) {
            let listen = config.listen;
            return Err(StartError::TokenRequired { listen });
        }
        let mut errors = scanner.apply_listing(&listing).await;
        if scanner.held_directories.is_empty() && !errors.is_empty() {
            return Err(errors.swap_remove(0));
        }
        if let Some(app_id) = config.alt_da_app
            && scanner.context.apps.get_app(app_id).is_none()
            && errors.is_empty()
            && config.apps.parent_directory.is_none()
        {
            return Err(StartError::UnknownAltDaApp { app_id });
        }
        scanner.log_warnings(&listing, None, &errors);
        Ok(scanner)
    }

    pub async fn run_scans(mut self) {
        self.is_first_scan = false;
        loop {
            tokio::time::sleep(SCAN_INTERVAL).await;
            while self.synchronizations.try_join_next().is_some() {}
            let (listing, listing_error) = self.list_directories().await;
            let errors = self.apply_listing(&listing).await;
            self.log_warnings(&listing, listing_error, &errors);
        }
    }

    async fn list_directories(&mut self) -> (Listing, Option<StartError>) {
        let sources = self.sources.clone();
        let held_paths = self.held_directories.keys().cloned().collect();
        let result = tokio::task::spawn_blocking(move || sources.list_directories(held_paths));
        let (mut listing, error) =
            (result.await).expect("listing the app directories does not panic");
        if self.context.access.is_open(&AppToken::Absent) {
            self.token_guard.check_listing(&mut listing);
        }
        (listing, error)
    }

    /// Returns an error for each directory that is not held.
    async fn apply_listing(&mut self, listing: &Listing) -> Vec<StartError> {
        self.update_held_apps(listing);
        let mut opens = Vec::new();
        for (path, directory) in listing {
            if !self.held_directories.contains_key(path) {
                let duplicate_app_id = self.find_duplicate_app_id(listing, directory);
                opens.push(open_app(&self.context, path, directory, duplicate_app_id));
            }
        }
        let opens = futures::stream::iter(opens).buffered(MAX_CONCURRENT_OPENS);
        let mut errors = Vec::new();
        for result in opens.collect::<Vec<_>>().await {
            match result {
                Ok((path, identity, app)) => self.add_app(path, identity, app),
                Err(error) => errors.push(error),
            }
        }
        // The default is chosen once, so a batcher never posts with another app's key and quota.
        if listing.len() == 1
            && let Some(identity) = self.held_directories.values().next()
        {
            (self.context.alt_da_app.lock()).get_or_insert(identity.app_id);
        }
        errors
    }

    /// Replaces the tokens of the held apps, and removes those whose directory or key is gone.
    fn update_held_apps(&mut self, listing: &Listing) {
        let context = &self.context;
        self.held_directories.retain(|path, held| {
            let directory = listing
                .get(path)
                .filter(|directory| match &directory.identity {
                    Ok(identity) => identity == held,
                    Err(_) => directory.has_key_file,
                });
            let app_id = held.app_id;
            if let (Some(directory), Some(app)) = (directory, context.apps.get_app(app_id)) {
                *app.token.lock() = directory.token.clone();
                return true;
            }
            tracing::info!(%app_id, directory = %path.display(), "removed the app");
            if let Some(app) = context.apps.remove_app(app_id) {
                (context.write_tasks).spawn(async move { app.writer.flush().await });
            }
            false
        });
    }

    /// Only the operator knows which of two copies has the current write-ahead log.
    fn find_duplicate_app_id(&self, listing: &Listing, directory: &AppDirectory) -> Option<AppId> {
        let get_app_id = |other: &AppDirectory| Some(other.identity.as_ref().ok()?.app_id);
        let app_id = get_app_id(directory)?;
        let copies = (listing.values()).filter(|other| get_app_id(other) == Some(app_id));
        (copies.count() > 1 || self.context.apps.get_app(app_id).is_some()).then_some(app_id)
    }

    fn add_app(&mut self, path: PathBuf, identity: DirectoryIdentity, (app, requests): OpenedApp) {
        if !self.is_first_scan {
            tracing::info!(app_id = %identity.app_id, directory = %path.display(), "added the app");
        }
        let (app, limit) = (Arc::new(app), self.synchronization_limit.clone());
        let (context, weak_app) = (self.context.clone(), Arc::downgrade(&app));
        (self.synchronizations).spawn(serve_synchronizations(context, weak_app, requests, limit));
        self.context.apps.insert_app(app);
        self.held_directories.insert(path, identity);
    }

    fn log_warnings(
        &mut self,
        listing: &Listing,
        listing_error: Option<StartError>,
        errors: &[StartError],
    ) {
        let describe_error = |error| format!("{error}; that app is not served");
        let mut warnings: BTreeSet<_> = errors.iter().map(describe_error).collect();
        for (path, directory) in listing {
            if let AppToken::Unusable(error) = &directory.token {
                warnings.insert(format!("{error}; the app's token is not accepted"));
            } else if self.context.access.lacks_token(&directory.token) {
                let path = path.join(APP_TOKEN_FILE);
                warnings.insert(format!(
                    "{} has no token, so the app's writes are refused",
                    path.display()
                ));
            }
        }
        if let Some(error) = listing_error {
            warnings.insert(error.to_string());
        } else if let Some(parent) = &self.sources.parent_directory
            && listing.is_empty()
        {
            warnings.insert(format!("{} has no app directory", parent.display()));
        }
        if let Some(app_id) = *self.context.alt_da_app.lock()
            && self.context.apps.get_app(app_id).is_none()
        {
            warnings.insert(format!("the Alt-DA app {app_id} is not served"));
        }
        self.log_new_warnings(warnings);
    }

    fn log_new_warnings(&mut self, warnings: BTreeSet<String>) {
        for warning in warnings.difference(&self.warnings) {
            tracing::warn!("{warning}");
        }
        self.warnings = warnings;
    }
}

async fn open_app(
    context: &GatewayContext,
    path: &Path,
    directory: &AppDirectory,
    duplicate_app_id: Option<AppId>,
) -> Result<(PathBuf, DirectoryIdentity, OpenedApp), StartError> {
    if let Some(app_id) = duplicate_app_id {
        let directory = path.to_owned();
        return Err(StartError::DuplicateApp { directory, app_id });
    }
    let open = async {
        let identity = directory.identity.clone()?;
        let environment = &context.client.environment;
        let grant_path = path.join(APP_GRANT_FILE);
        let check_grant = move || refuse_special_file(&grant_path);
        environment.run_job(JobClass::Commit, check_grant).await?;
        let writer = Writer::open(context.client.clone(), path).await?;
        // The listed token is that of the listed key.
        if writer.app_id() != identity.app_id {
            return Err(FileError::new(path, "the key was replaced during the scan").into());
        }
        let log_paths = LOG_FILES.map(|name| path.join(name));
        let get_size = |path: PathBuf| path.metadata().map_or(0, |metadata| metadata.len());
        let find_max_size = move || log_paths.map(get_size).into_iter().fold(0, u64::max);
        let log_bytes = environment.run_job(JobClass::Commit, find_max_size).await;
        let (synchronization_requests, requests) = mpsc::channel(1);
        let share = context.write_budget.create_app_share();
        let classes = context.write_budget.get_takeover_classes(&share);
        let takeover_budget = AppTakeoverBudget::new(context, identity.app_id, classes);
        let app = HeldApp {
            writer: writer.with_takeover_budget(takeover_budget),
            token: Mutex::new(directory.token.clone()),
            share,
            blob_sizes: RecentBlobSizes::default(),
            order: Arc::default(),
            unloaded_log: (log_bytes > 0)
                .then_some(UnloadedLog::Unread(log_bytes))
                .into(),
            is_stalled: false.into(),
            pending_reservations: Mutex::default(),
            synchronization_requests,
        };
        Ok((path.to_owned(), identity, (app, requests)))
    };
    open.await.map_err(|cause: WriteError| StartError::OpenApp {
        directory: path.to_owned(),
        cause: Box::new(cause),
    })
}
