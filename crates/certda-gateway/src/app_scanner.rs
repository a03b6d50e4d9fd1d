//! Keeps the held apps equal to the app directories, and the tokens and grants equal to their files.
//! A directory that cannot be opened gets a warning and is tried again at every scan; it does not affect the others.

use crate::app_directories::{
    AppDirectory, AppSources, DirectoryIdentity, DirectoryLister, ListedKey, Listing,
};
use crate::context::GatewayContext;
use crate::held_apps::HeldApp;
use crate::isolated_reads::{IsolatedReads, PathResult, create_stall_error};
use crate::preemption::Preemption;
use crate::retrieval_budget::AppRetrievalBudget;
use crate::token_file::{Token, read_gateway_token};
use crate::{APP_TOKEN_FILE, GatewayConfig, StartError};
use certda_client::{NO_TOKEN, WriteError, Writer};
use certda_core::{AppGrant, AppId, WriterKey};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;

const SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// How long a scan looks for the epoch of a grant's admin key.
const EPOCH_UPDATE_TIMEOUT: Duration = Duration::from_secs(5);

struct HeldDirectory {
    identity: DirectoryIdentity,
    grant: Arc<AppGrant>,
}

pub struct AppScanner {
    context: Arc<GatewayContext>,
    sources: AppSources,
    token_file: Option<PathBuf>,
    held_directories: BTreeMap<PathBuf, HeldDirectory>,
    lister: DirectoryLister,
    token_reads: IsolatedReads<Token>,
    /// The previous scan's, so that a lasting problem is logged once.
    warnings: BTreeSet<String>,
    /// The first scan may add hundreds of apps, so only later additions are logged.
    is_first_scan: bool,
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
            token_file: config.token_file.clone(),
            held_directories: BTreeMap::new(),
            lister: DirectoryLister::default(),
            token_reads: IsolatedReads::default(),
            warnings: BTreeSet::new(),
            is_first_scan: true,
        };
        let (listing, listing_error) = scanner.read_files().await;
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

    pub async fn run_scans(mut self, scan_requests: Arc<Notify>) {
        self.is_first_scan = false;
        // The last listing, if all its directories are held.
        let mut applied_listing = None;
        loop {
            let _ = tokio::time::timeout(SCAN_INTERVAL, scan_requests.notified()).await;
            self.context.apps.record_scan_start();
            let (listing, listing_error) = self.read_files().await;
            let errors = match applied_listing.as_ref() == Some(&listing) {
                true => Vec::new(),
                false => self.apply_listing(&listing).await,
            };
            self.log_warnings(&listing, listing_error, &errors);
            self.context.apps.record_scan_end();
            applied_listing = errors.is_empty().then_some(listing);
        }
    }

    /// Lists the app directories, and then replaces the gateway's token. So a token that was replaced
    /// before a key never authorizes that key.
    async fn read_files(&mut self) -> (Listing, Option<StartError>) {
        let list_held_paths = || self.held_directories.keys().cloned().collect();
        let result = (self.lister.list_directories(&self.sources, list_held_paths)).await;
        let paths = Vec::from_iter(self.token_file.clone());
        for (path, token) in self.token_reads.read_paths(paths, read_gateway_token).await {
            *self.context.access.gateway_token.write() = match token {
                PathResult::Current(token) => token,
                PathResult::Stalled(_) => Token::Unreadable(create_stall_error(&path)),
            };
        }
        result
    }

    /// Returns an error for each directory that is not held as it is listed.
    async fn apply_listing(&mut self, listing: &Listing) -> Vec<StartError> {
        self.update_held_apps(listing);
        let mut errors = self.open_directories(listing);
        // A later epoch may have another admin key. Without a quorum, the grant's error stands.
        if errors.iter().any(is_grant_error) {
            let client = self.context.client.clone();
            let timeout = client.timeout.min(EPOCH_UPDATE_TIMEOUT);
            let _ = client.with_timeout(timeout).update_network().await;
            errors = self.open_directories(listing);
        }
        // The default is chosen once, so a batcher never posts with another app's key and quota.
        if listing.len() == 1
            && let Some(held) = self.held_directories.values().next()
        {
            (self.context.alt_da_app.lock()).get_or_insert(held.identity.app_id);
        }
        errors
    }

    fn open_directories(&mut self, listing: &Listing) -> Vec<StartError> {
        let copied_ids = find_copied_app_ids(listing);
        let open_directory = |(path, directory): (&PathBuf, &AppDirectory)| match (
            self.held_directories.get(path),
            &directory.key,
        ) {
            (None, _) => self.add_app(&copied_ids, path, directory).err(),
            (Some(held), Ok(listed)) if held.identity != listed.identity => {
                self.replace_key(path, directory).err()
            }
            (Some(held), Ok(_)) if directory.grant.as_ref() != Ok(&held.grant) => {
                let result = self.replace_grant(path, directory);
                result.err().map(|cause| StartError::ReplaceGrant {
                    directory: path.clone(),
                    cause: Box::new(cause),
                })
            }
            _ => None,
        };
        listing.iter().filter_map(open_directory).collect()
    }

    fn replace_grant(&mut self, path: &Path, directory: &AppDirectory) -> Result<(), WriteError> {
        let grant = directory.grant.clone()?;
        if let Some(held) = self.held_directories.get_mut(path)
            && let Some(app) = self.context.apps.get_app(held.identity.app_id)
        {
            app.writer.replace_grant(AppGrant::clone(&grant))?;
            let (app_id, serial_number) = (grant.app_id, grant.serial_number);
            tracing::info!(%app_id, serial_number, "replaced the app's grant");
            held.grant = grant;
        }
        Ok(())
    }

    /// Replaces the tokens of the held apps, and removes those whose directory or key is gone.
    fn update_held_apps(&mut self, listing: &Listing) {
        let context = &self.context;
        self.held_directories
            .retain(|path, HeldDirectory { identity: held, .. }| {
                let directory = listing.get(path).filter(|directory| match &directory.key {
                    Ok(own) => own.identity == *held || own.identity.is_key_change_of(held),
                    Err(_) => directory.has_key_file,
                });
                let app_id = held.app_id;
                if let (Some(directory), Some(app)) = (directory, context.apps.get_app(app_id)) {
                    *app.token.lock() = match &directory.key {
                        Ok(_) => directory.token.clone(),
                        // The directory may be another app's by now, and its token too.
                        Err(error) => Token::Unreadable(error.clone()),
                    };
                    return true;
                }
                tracing::info!(%app_id, directory = %path.display(), "removed the app");
                context.client.transport.remove_credential(app_id);
                if let Some(app) = context.apps.remove_app(app_id) {
                    (context.write_tasks).spawn(async move { app.writer.flush().await });
                }
                false
            });
    }

    fn add_app(
        &mut self,
        copied_ids: &BTreeSet<AppId>,
        path: &Path,
        directory: &AppDirectory,
    ) -> Result<(), StartError> {
        // Only the operator knows which of two copies has the current token and grant.
        if let Ok(app_id) = directory.key.as_ref().map(|key| key.identity.app_id)
            && (copied_ids.contains(&app_id) || self.context.apps.get_app(app_id).is_some())
        {
            let directory = path.to_owned();
            return Err(StartError::DuplicateApp { directory, app_id });
        }
        let result = open_app(&self.context, path, directory);
        let (held, app) = result.map_err(|cause| StartError::OpenApp {
            directory: path.to_owned(),
            cause: Box::new(cause),
        })?;
        if !self.is_first_scan {
            tracing::info!(app_id = %held.identity.app_id, directory = %path.display(), "added the app");
        }
        self.context.apps.insert_app(Arc::new(app));
        self.held_directories.insert(path.to_owned(), held);
        Ok(())
    }

    /// The app is served throughout, with its earlier key until the new one has opened.
    fn replace_key(&mut self, path: &Path, directory: &AppDirectory) -> Result<(), StartError> {
        let result = open_app(&self.context, path, directory);
        let (held, app) = result.map_err(|cause| StartError::ReplaceKey {
            directory: path.to_owned(),
            cause: Box::new(cause),
        })?;
        let (app_id, serial_number) = (
            held.identity.app_id,
            held.identity.key_rank.get_serial_number(),
        );
        tracing::info!(%app_id, serial_number, "replaced the app's key");
        let previous = self.context.apps.get_app(app_id);
        self.context.apps.insert_app(Arc::new(app));
        self.held_directories.insert(path.to_owned(), held);
        if let Some(previous) = previous {
            self.context.write_tasks.spawn(async move {
                // Their callers retry, whereas `key_replaced` is final.
                previous.preemption.preempt_writes().await;
                previous.writer.flush().await;
            });
        }
        Ok(())
    }

    fn log_warnings(
        &mut self,
        listing: &Listing,
        listing_error: Option<StartError>,
        errors: &[StartError],
    ) {
        let describe_error = |error: &StartError| match error {
            StartError::ReplaceKey { .. } => format!("{error}; the app keeps its earlier key"),
            StartError::ReplaceGrant { .. } => format!("{error}; the app keeps its earlier grant"),
            _ => format!("{error}; that app is not served"),
        };
        let mut warnings: BTreeSet<_> = errors.iter().map(describe_error).collect();
        let access = &self.context.access;
        if let Token::Invalid(error) | Token::Unreadable(error) = &*access.gateway_token.read() {
            warnings.insert(format!("{error}; the gateway's token is not accepted"));
        }
        for (path, directory) in listing {
            if let Err(error) = &directory.key
                && self.held_directories.contains_key(path)
            {
                warnings.insert(format!("{error}; the app's token is not accepted"));
            }
            let path = path.join(APP_TOKEN_FILE);
            warnings.extend(match &directory.token {
                Token::Invalid(error) | Token::Unreadable(error) => {
                    Some(format!("{error}; the app's token is not accepted"))
                }
                token if access.lacks_token(token) => Some(format!(
                    "{} has no token, so the app's writes are refused",
                    path.display()
                )),
                Token::Missing if !access.has_gateway_token() => Some(format!(
                    "{} does not exist, so the app's writes are refused; it must hold a token or `{NO_TOKEN}`",
                    path.display()
                )),
                _ => None,
            });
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

/// The apps that have more than one directory in `listing`.
fn find_copied_app_ids(listing: &Listing) -> BTreeSet<AppId> {
    let mut seen_ids = BTreeSet::new();
    (listing.values())
        .filter_map(|directory| Some(directory.key.as_ref().ok()?.identity.app_id))
        .filter(|app_id| !seen_ids.insert(*app_id))
        .collect()
}

fn is_grant_error(error: &StartError) -> bool {
    use StartError::{OpenApp, ReplaceGrant, ReplaceKey};
    matches!(
        error,
        OpenApp { cause, .. } | ReplaceKey { cause, .. } | ReplaceGrant { cause, .. }
            if matches!(**cause, WriteError::InvalidGrant { .. })
    )
}

fn open_app(
    context: &GatewayContext,
    path: &Path,
    directory: &AppDirectory,
) -> Result<(HeldDirectory, HeldApp), WriteError> {
    let (ListedKey { identity, key }, grant) = (directory.key.clone()?, directory.grant.clone()?);
    let writer = Writer::new(
        context.client.clone(),
        WriterKey::clone(&key),
        AppGrant::clone(&grant),
    );
    let mut writer = writer?.with_app_directory(path);
    if let Some(fast_quorum) = context.fast_quorum {
        writer = writer.with_fast_quorum(fast_quorum)?;
    }
    let share = context.write_budget.create_app_share();
    let classes = context.write_budget.get_retrieval_classes(&share);
    let retrieval_budget = AppRetrievalBudget::new(context, identity.app_id, classes);
    let app = HeldApp {
        writer: writer.with_retrieval_budget(retrieval_budget),
        token: Mutex::new(directory.token.clone()),
        share,
        preemption: Preemption::default(),
    };
    Ok((HeldDirectory { identity, grant }, app))
}
