//! What the updates of a mount have changed. It decides the modification times.
//!
//! A version's own time would be wrong for `make`: a change that was saved during the last build, or
//! the return to an older tree, would look older than that build's outputs.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::SystemTime;

use deltastore_client::VersionReference;

use crate::source::Difference;

type LastChange = (SystemTime, Option<Arc<VersionReference>>);

pub struct History {
    /// That of the mount, or of the last change of its rights.
    default_time: SystemTime,
    /// By folded path, which ends with `/` for a directory.
    changes: HashMap<Box<str>, LastChange>,
}

/// Returns the directories above `path`, the nearest first, each with its trailing `/`.
pub fn list_ancestors(path: &str) -> impl Iterator<Item = &str> {
    path.rmatch_indices('/').map(|(index, _)| &path[..=index])
}

impl History {
    pub fn new(mount_time: SystemTime) -> Self {
        Self { default_time: mount_time, changes: HashMap::new() }
    }

    /// Returns the modification time of `folded_path`, and the version that was replaced then.
    pub fn find_last_change(&self, folded_path: &str) -> LastChange {
        self.changes.get(folded_path).cloned().unwrap_or((self.default_time, None))
    }

    /// Gives `time` to everything but the files `kept_paths`.
    pub fn reset_times<'a>(&mut self, time: SystemTime, kept_paths: impl Iterator<Item = &'a str>) {
        self.changes = kept_paths.map(|path| (path.into(), self.find_last_change(path))).collect();
        self.default_time = time;
    }

    pub fn record_difference(&mut self, difference: &Difference, time: SystemTime) {
        let path = difference.path.get_folded();
        self.changes.insert(path.into(), (time, difference.old_version.clone().map(Arc::new)));
        // An added or removed file may have added or removed any directory above it.
        let directory_count = if difference.is_edit { 1 } else { usize::MAX };
        for directory in list_ancestors(path).take(directory_count) {
            self.changes.insert(directory.into(), (time, None));
        }
    }
}
