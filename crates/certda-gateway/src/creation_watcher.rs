//! Tells a directory that was created in place from one that was moved there. File times cannot:
//! a copy that pauses looks like a finished one.

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

const EVENT_BUFFER_BYTES: usize = 4096;

#[derive(Default)]
pub struct CreationWatcher {
    events: Option<OwnedFd>,
    /// By watch descriptor.
    parent_directories: BTreeMap<i32, PathBuf>,
    created_paths: BTreeSet<PathBuf>,
}

impl CreationWatcher {
    /// Repeating this follows a `parent` that has been replaced. Blocks on the file system.
    pub fn watch_directory(&mut self, parent: &Path) -> io::Result<()> {
        let parent = parent.canonicalize()?;
        let events = match &mut self.events {
            Some(events) => events,
            none => none.insert(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?),
        };
        let flags = WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE;
        let descriptor = inotify::add_watch(events, &parent, flags)?;
        self.parent_directories.insert(descriptor, parent);
        Ok(())
    }

    /// The canonical paths of the directories that were created in a watched one, and that were
    /// there at any time since the previous call.
    pub fn list_created_paths(&mut self) -> BTreeSet<PathBuf> {
        let mut paths = self.created_paths.clone();
        let Some(events) = &self.events else {
            return paths;
        };
        let mut buffer = [MaybeUninit::uninit(); EVENT_BUFFER_BYTES];
        let mut reader = inotify::Reader::new(events, &mut buffer);
        while let Ok(event) = reader.next() {
            let parent = self.parent_directories.get(&event.wd());
            let Some((parent, name)) = parent.zip(event.file_name()) else {
                continue;
            };
            let path = parent.join(OsStr::from_bytes(name.to_bytes()));
            if event
                .events()
                .contains(ReadFlags::CREATE | ReadFlags::ISDIR)
            {
                self.created_paths.insert(path.clone());
                paths.insert(path);
            } else {
                self.created_paths.remove(&path);
            }
        }
        paths
    }
}
