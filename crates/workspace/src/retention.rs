//! Keeping the large files that a command replaces, so that the check for stale edits downloads
//! only deltas. A retained file is only a hint: it is hashed before use, and may be removed at any time.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs::{self, File};
use std::path::PathBuf;

use deltastore_client::{LocalBase, VersionReference, remove_oldest_copies};
use deltastore_model::VersionId;
use deltastore_system::run_blocking;

use crate::apply::Write;
use crate::inspect::hash_file;
use crate::{Workspace, get_cache_directory};

/// A smaller file costs little more to download than its delta.
const FILE_BYTES_MIN: u64 = 256 << 10;
/// Beyond this total, the files that were written last stay.
const TOTAL_BYTES_MAX: u64 = 2 << 30;

impl Workspace {
    fn get_retention_directory(&self) -> PathBuf {
        get_cache_directory(self.get_root()).join("replaced")
    }

    fn get_retained_path(&self, id: VersionId) -> PathBuf {
        self.get_retention_directory().join(id.to_string())
    }

    /// Returns, by index into `writes`, where to keep replaced files. Removes their predecessors.
    pub(super) fn plan_retention(&self, writes: &[Write]) -> HashMap<usize, PathBuf> {
        let describe_write = |(index, write): (usize, &Write)| {
            let is_large = write.value?.content.size >= FILE_BYTES_MIN;
            let modified_ns = write.local.as_ref().filter(|_| is_large)?.stat.modified_ns;
            Some((modified_ns, index, self.find_local_base(write)?.version))
        };
        let mut replaced = Vec::from_iter(writes.iter().enumerate().filter_map(describe_write));
        replaced.sort_by_key(|(modified_ns, ..)| Reverse(*modified_ns));
        let (mut paths, mut total_bytes) = (HashMap::new(), 0);
        for (_, index, version) in replaced {
            for earlier in &writes[index].file.earlier_bases {
                let _ = fs::remove_file(self.get_retained_path(earlier.base.id));
            }
            if total_bytes + version.content.size <= TOTAL_BYTES_MAX
                && fs::create_dir_all(self.get_retention_directory()).is_ok()
            {
                total_bytes += version.content.size;
                paths.insert(index, self.get_retained_path(version.id));
            }
        }
        paths
    }

    /// After a failure, the next command that retains a file tries again.
    pub(super) fn evict_retained_files(&self) {
        let _ = remove_oldest_copies(&self.get_retention_directory(), TOTAL_BYTES_MAX);
    }

    /// Returns the retained file of `version`, if it is intact.
    pub(super) async fn find_retained_file(&self, version: &VersionReference) -> Option<LocalBase> {
        let (file, version) = (self.get_retained_path(version.id), version.clone());
        let verify = move || {
            let (input, content) = (File::open(&file).ok()?, version.content);
            let is_intact = input.metadata().ok()?.len() == content.size
                && hash_file(&input, content.size).ok()? == content.hash;
            is_intact.then_some(LocalBase { file, version })
        };
        run_blocking(verify).await
    }
}
