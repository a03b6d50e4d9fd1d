//! Keeps a missing token file from opening an app to every local program. `rm -r` may delete the
//! token before the key, and `cp -r` may create it after the key.

use crate::access::AppToken;
use crate::app_directories::{DirectoryIdentity, Listing};
use certda_client::{APP_TOKEN_FILE, FileError, NO_TOKEN};
use std::collections::BTreeMap;
use std::path::PathBuf;

#[derive(Default)]
pub struct TokenGuard {
    /// The directories that have had the same key, and no token file, in every scan. An app
    /// fails over with its key and grant alone, and earlier releases created no token file.
    /// `None` before the first one.
    exempt_directories: Option<BTreeMap<PathBuf, DirectoryIdentity>>,
}

impl TokenGuard {
    /// Makes each missing token file in `listing` match no token, unless its directory is exempt.
    pub fn check_listing(&mut self, listing: &mut Listing) {
        let exempt_directories = self.exempt_directories.get_or_insert_with(|| {
            (listing.iter())
                .filter_map(|(path, directory)| {
                    Some((path.clone(), directory.identity.clone().ok()?))
                })
                .collect()
        });
        exempt_directories.retain(|path, identity| {
            listing.get(path).is_some_and(|directory| {
                // An app stays held while its key file is unreadable.
                let is_replaced = (directory.identity.as_ref()).is_ok_and(|own| own != identity);
                !is_replaced && directory.has_key_file && !directory.has_token_file
            })
        });
        for (path, directory) in listing {
            if matches!(directory.token, AppToken::Absent)
                && !directory.has_token_file
                && !exempt_directories.contains_key(path)
            {
                directory.token = AppToken::Unusable(FileError::new(
                    &path.join(APP_TOKEN_FILE),
                    format!("the file does not exist, and must hold a token or `{NO_TOKEN}`"),
                ));
            }
        }
    }
}
