//! Indexes the files with several stored heads, and the versions that have merged such heads.
//!
//! A file is *forked* while it has several stored heads here, and a *resolution* is the version that
//! leaves it one again. Between a resolution and the next fork, its history is a chain. So a file has
//! several stored heads in a tree only if it is forked now, or that tree lacks one of its resolutions.

use std::collections::BTreeSet;

use deltastore_model::{ChangeNumber, FilePath, PathRange};

use crate::Result;
use crate::catalog::depot_log::Transaction;
use crate::catalog::file_state::FileState;
use crate::catalog::keys;
use crate::catalog::tables::Tables;
use crate::index::{IndexBatch, compute_prefix_end};

/// Stands for the number of a change that has none yet.
const NO_NUMBER: ChangeNumber = ChangeNumber::MAX;

/// Indexes the step from `previous` to `state` of the file at `path`, by the change at `change_address`.
pub(in crate::catalog) fn put_fork_keys(
    batch: &mut IndexBatch,
    (path, change_address): (&FilePath, u64),
    previous: &FileState,
    state: &FileState,
) {
    if previous.is_forked() == state.is_forked() {
        return;
    }
    let folded_path = path.get_folded().as_bytes();
    let fork_key = keys::create_path_key(keys::FORK_TABLE, folded_path);
    if state.is_forked() {
        return batch.put(&fork_key, &[]);
    }
    batch.delete(&fork_key);
    batch.put(&keys::create_resolution_key(state.first_address, state.get_latest_address()), &[]);
    let prefix = keys::create_resolved_path_prefix(change_address);
    batch.put(&keys::create_path_key(&prefix, folded_path), &[]);
    batch.put(&keys::create_resolving_change_key(path.get_depot(), NO_NUMBER, change_address), &[]);
}

impl Transaction<'_> {
    /// Files the resolutions of the change at `change_address` under its new `number`.
    pub(in crate::catalog) fn number_resolutions(
        &mut self,
        depot: &str,
        number: ChangeNumber,
        change_address: u64,
    ) -> Result<()> {
        let key = keys::create_resolving_change_key(depot, NO_NUMBER, change_address);
        if self.tables.index.get(&key)?.is_some() {
            self.batch.delete(&key);
            self.batch.put(&keys::create_resolving_change_key(depot, number, change_address), &[]);
        }
        Ok(())
    }
}

impl Tables {
    /// Returns the address of the last resolution up to `state`, or of the file's first version.
    pub(in crate::catalog) fn find_chain_start(&self, state: &FileState) -> Result<u64> {
        let [start, end] = [state.get_latest_address(), state.first_address]
            .map(|address| keys::create_resolution_key(state.first_address, address));
        match self.index.scan(&start, Some(&end), 1)?.pop() {
            Some((key, _)) => self.require(keys::parse_history_key(&key)),
            None => Ok(state.first_address),
        }
    }

    /// Adds to `paths` the folded paths in `range` that may have several stored heads at `number`.
    pub(super) fn collect_forked_paths(
        &self,
        (depot, number): (&str, ChangeNumber),
        range: &PathRange,
        paths: &mut BTreeSet<String>,
    ) -> Result<()> {
        // In this order, a file that is resolved meanwhile is in one of the two tables.
        self.collect_marked_paths(keys::FORK_TABLE, range, paths)?;
        let start = keys::create_resolving_change_key(depot, number + 1, 0);
        let end = compute_prefix_end(&keys::create_resolving_change_prefix(depot));
        for (key, _) in self.index.scan(&start, end.as_deref(), usize::MAX)? {
            let change_address = self.require(keys::parse_trailing_address(&key))?;
            let prefix = keys::create_resolved_path_prefix(change_address);
            self.collect_marked_paths(&prefix, range, paths)?;
        }
        Ok(())
    }
}
