//! Decides when a missing token file means that an app has no token, which on loopback opens the
//! app to every local program. `rm -r` may delete the token before the key, and `cp -r` may create
//! it after the key.

use crate::APP_TOKEN_FILE;
use crate::access::AppToken;
use crate::app_directories::{DirectoryIdentity, Listing};
use certda_client::FileError;
use certda_core::AppId;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

/// How long the key and the log of a new directory without a token file must have been unchanged.
const MIN_FILE_AGE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct TokenGuard {
    /// The apps that have had a token file since the gateway started.
    protected_apps: BTreeSet<AppId>,
    /// `None` before the first scan.
    observations: Option<BTreeMap<PathBuf, Observation>>,
}

struct Observation {
    identity: DirectoryIdentity,
    changed_at: SystemTime,
    /// When a scan first saw `changed_at`, which may be ahead of this machine's clock.
    observed_at: Instant,
    is_complete: bool,
}

impl TokenGuard {
    /// Records a scan. In `listing`, makes the token of an app match nothing if its file has gone,
    /// or may still arrive because the directory is one of `created_paths`.
    pub fn check_listing(
        &mut self,
        listing: &mut Listing,
        created_paths: &BTreeSet<PathBuf>,
        is_absence_permissive: bool,
    ) {
        let mut observations = BTreeMap::new();
        for (path, directory) in listing {
            let previous = self.observations.as_ref().and_then(|all| all.get(path));
            // An app stays held while its key file is unreadable.
            let identity = directory.identity.as_ref().ok();
            let Some(&identity) = identity.or(previous.map(|previous| &previous.identity)) else {
                continue;
            };
            let is_open = is_absence_permissive && matches!(directory.token, AppToken::Absent);
            if directory.has_token_file || created_paths.contains(path) {
                self.protected_apps.insert(identity.app_id);
            }
            if is_open && self.protected_apps.contains(&identity.app_id) {
                directory.token = AppToken::Unusable(FileError::new(
                    &path.join(APP_TOKEN_FILE),
                    "the file was removed, or its directory was created instead of moved in, and only a restart opens the app to writes without a token",
                ));
            }
            let changed_at = directory.changed_at;
            let previous = previous.filter(|previous| previous.identity == identity);
            let unchanged = previous.filter(|previous| previous.changed_at == changed_at);
            let observed_at = unchanged.map_or_else(Instant::now, |previous| previous.observed_at);
            let file_age = (changed_at.elapsed().unwrap_or_default()).max(observed_at.elapsed());
            let observation = Observation {
                identity,
                changed_at,
                observed_at,
                is_complete: !is_absence_permissive
                    || directory.has_token_file
                    || self.observations.is_none()
                    || file_age >= MIN_FILE_AGE
                    || previous.is_some_and(|previous| previous.is_complete),
            };
            observations.insert(path.clone(), observation);
        }
        self.observations = Some(observations);
    }

    /// Whether `path` is a new directory whose token file may still arrive.
    pub fn is_incomplete(&self, path: &Path) -> bool {
        let observation = self.observations.as_ref().and_then(|all| all.get(path));
        observation.is_some_and(|observation| !observation.is_complete)
    }
}
