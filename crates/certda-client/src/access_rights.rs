//! Gives the replacement of a file that file's access rights, so that its readers can still read it.

use rustix::fs::{XattrFlags, fsetxattr, getxattr};
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
/// The kernel's limit for an extended attribute.
const MAX_ACL_BYTES: usize = 64 << 10;
const GROUP_READ_BIT: u32 = 0o040;
const OTHER_READ_BIT: u32 = 0o004;

/// `metadata` is that of `path`. Only root can give a file away, so for another user this fails if a
/// new owner or group would take the file from a reader.
pub(crate) fn copy_access_rights(
    path: &Path,
    metadata: &Metadata,
    replacement: &File,
) -> io::Result<()> {
    let (user_id, group_id, mode) = (metadata.uid(), metadata.gid(), metadata.mode());
    let group_result = fchown(replacement, None, Some(group_id));
    let mut acl = vec![0; MAX_ACL_BYTES];
    if let Ok(length) = getxattr(path, ACL_ATTRIBUTE, &mut acl[..]) {
        fsetxattr(
            replacement,
            ACL_ATTRIBUTE,
            &acl[..length],
            XattrFlags::empty(),
        )?;
    }
    // Some file systems refuse every change of the mode, and report the same one for all files.
    if replacement.metadata()?.mode() != mode {
        replacement.set_permissions(metadata.permissions())?;
    }
    let owner_result = fchown(replacement, Some(user_id), None);
    let current = replacement.metadata()?;
    let keeps_readers = mode & OTHER_READ_BIT != 0
        || (current.uid() == user_id && (current.gid() == group_id || mode & GROUP_READ_BIT == 0));
    match owner_result.and(group_result) {
        Err(error) if !keeps_readers => Err(io::Error::other(format!(
            "cannot keep the file's owner {user_id} and group {group_id}: {error}"
        ))),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::write_file_atomically;
    use rustix::fs::setxattr;
    use std::fs::{self, Permissions};
    use std::os::unix::fs::{PermissionsExt, chown};

    const OTHER_ID: u32 = 65534;

    fn read_access_rights(path: &Path) -> (u32, u32, u32, Option<Vec<u8>>) {
        let (metadata, mut acl) = (path.metadata().unwrap(), [0; 256]);
        let length = getxattr(path, ACL_ATTRIBUTE, &mut acl[..]).ok();
        let acl = length.map(|length| acl[..length].to_vec());
        (metadata.uid(), metadata.gid(), metadata.mode(), acl)
    }

    /// Lets the user `OTHER_ID` read the file.
    fn encode_acl() -> Vec<u8> {
        // Each entry is a tag, the permissions and an id, after the version.
        let entries: [(u16, u16, u32); 5] = [
            (1, 6, !0),
            (2, 4, OTHER_ID),
            (4, 0, !0),
            (16, 4, !0),
            (32, 0, !0),
        ];
        certda_core::encode(&(2u32, entries))
    }

    #[test]
    fn a_replaced_file_keeps_its_owner_group_mode_and_acl() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("network.toml");
        // No umask yields all of these.
        for (mode, has_acl) in [
            (0o666, false),
            (0o640, false),
            (0o400, false),
            (0o600, true),
        ] {
            write_file_atomically(&path, b"previous").unwrap();
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            // Without root or without ACLs, the test covers the other rights.
            let _ = chown(&path, Some(OTHER_ID), Some(OTHER_ID));
            if has_acl {
                let _ = setxattr(&path, ACL_ATTRIBUTE, &encode_acl(), XattrFlags::empty());
            }
            let expected = read_access_rights(&path);
            write_file_atomically(&path, b"next").unwrap();
            assert_eq!(read_access_rights(&path), expected);
            assert_eq!(fs::read(&path).unwrap(), b"next");
        }
    }
}
