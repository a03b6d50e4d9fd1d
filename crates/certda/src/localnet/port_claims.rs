//! Which ports belong to this user's local networks, running or not.
//!
//! A claim is a symbolic link, named after the port, to the network's directory. It ends when that
//! directory is deleted, so nothing has to release it.

use std::fs::DirBuilder;
use std::io::{Error, ErrorKind, Result};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

pub(super) struct PortClaims(PathBuf);

impl PortClaims {
    pub fn open() -> Result<Self> {
        let user_id = rustix::process::geteuid().as_raw();
        // Not `TMPDIR`: processes that differ in it still share the ports.
        let directory = PathBuf::from(format!("/tmp/certda-ports-{user_id}"));
        (DirBuilder::new().recursive(true).mode(0o700)).create(&directory)?;
        let metadata = directory.symlink_metadata()?;
        if !metadata.is_dir() || metadata.uid() != user_id {
            let message = format!(
                "{} is not a directory of user {user_id}",
                directory.display()
            );
            return Err(Error::other(message));
        }
        Ok(Self(directory))
    }

    pub fn is_claimed(&self, port: usize) -> bool {
        self.0.join(port.to_string()).exists()
    }

    /// The caller has bound `port`, which excludes a concurrent claim.
    pub fn claim_port(&self, port: u16, owner: &Path) -> Result<()> {
        let link = self.0.join(port.to_string());
        match std::fs::remove_file(&link) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => symlink(std::path::absolute(owner)?, link),
        }
    }
}
