//! A file's heads: reading them from its states, and planning its next state.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use deltastore_model::{Change, FilePath, Version, VersionId};

use super::Catalog;
use super::file_state::{Addresses, FileState, Heads, OlderHeads};
use super::tables::Tables;
use super::trees::TreeReader;
use crate::cache::CachedValue;
use crate::{Result, StoreError};

/// A file with up to this many heads lists them in every state, and their ids are not cached.
const FEW_HEAD_COUNT_MAX: usize = 32;
/// A list of heads is followed by states that name, in all, one version for each this many of its
/// heads. So the index space for each version is constant, and a read scans few states.
const HEADS_PER_INHERITED_VERSION: usize = 8;
/// A read of up to this many heads of a file needs no reservation.
const UNRESERVED_HEAD_COUNT_MAX: usize = 512;
/// The heads that concurrent reads of larger files may load: up to 300 MB, besides their messages.
const RESERVED_HEAD_COUNT_MAX: u64 = 65_536;

pub(super) struct HeadReservation<'a> {
    total_count: &'a AtomicU64,
    head_count: u64,
}

impl<'a> HeadReservation<'a> {
    /// Adds `head_count` to `total_count`. Above the limit it fails, unless it is the only reservation.
    pub fn acquire(total_count: &'a AtomicU64, head_count: usize) -> Result<Option<Self>> {
        if head_count <= UNRESERVED_HEAD_COUNT_MAX {
            return Ok(None);
        }
        let head_count = head_count as u64;
        let add_heads = |total| {
            Some(total + head_count).filter(|&sum| total == 0 || sum <= RESERVED_HEAD_COUNT_MAX)
        };
        total_count.fetch_update(Relaxed, Relaxed, add_heads).map_err(|_| {
            let message =
                format!("reads are at their limit of head_count={RESERVED_HEAD_COUNT_MAX}");
            io::Error::new(io::ErrorKind::ResourceBusy, message)
        })?;
        Ok(Some(Self { total_count, head_count }))
    }
}

impl Drop for HeadReservation<'_> {
    fn drop(&mut self) {
        self.total_count.fetch_sub(self.head_count, Relaxed);
    }
}

impl CachedValue for VersionId {
    const TYPICAL_BYTES: usize = 64;

    fn get_memory_bytes(&self) -> u64 {
        Self::TYPICAL_BYTES as u64
    }
}

impl Tables {
    /// Returns the heads of `state`, newest first.
    pub(super) fn list_heads(&self, state: &FileState) -> Result<Heads> {
        let state_count = match &state.older {
            OlderHeads::Listed(older) => {
                return Ok([state.latest].iter().chain(older).copied().collect());
            }
            OlderHeads::Inherited { depth, .. } => depth.saturating_add(1),
        };
        let (mut heads, mut superseded) = (Heads::new(), BTreeSet::new());
        for state in self.list_file_states(state.clone(), u64::MAX, state_count)? {
            heads.push(state.latest);
            match state.older {
                OlderHeads::Inherited { parents, .. } => superseded.extend(parents),
                OlderHeads::Listed(older) => {
                    heads.extend(older);
                    heads.retain(|head| !superseded.contains(&head.address));
                    return Ok(heads);
                }
            }
        }
        self.require(None)
    }

    /// Returns the other heads of the state that follows `previous`, for a version with `parents`.
    pub(super) fn plan_older_heads(
        &self,
        previous: Option<&FileState>,
        parents: Addresses,
    ) -> Result<OlderHeads> {
        let Some(previous) = previous else { return Ok(OlderHeads::Listed(Heads::new())) };
        let (depth, budget) = match &previous.older {
            OlderHeads::Listed(older) if older.len() < FEW_HEAD_COUNT_MAX => (0, 0),
            OlderHeads::Listed(older) => (0, older.len() / HEADS_PER_INHERITED_VERSION),
            OlderHeads::Inherited { depth, budget, .. } => (*depth, *budget),
        };
        if let Some(budget) = budget.checked_sub(1 + parents.len()) {
            return Ok(OlderHeads::Inherited { depth: depth + 1, budget, parents });
        }
        let mut heads = self.list_heads(previous)?;
        heads.retain(|head| !parents.contains(&head.address));
        Ok(OlderHeads::Listed(heads))
    }

    pub(super) fn is_file_deleted(&self, state: &FileState) -> Result<bool> {
        Ok(state.latest.is_deletion && self.list_heads(state)?.iter().all(|head| head.is_deletion))
    }

    /// Returns the versions of the heads of `state` and `inherited_heads`, in order of their ids.
    pub(super) fn read_heads(
        &self,
        state: Option<&FileState>,
        inherited_heads: Vec<Version>,
        likely_path: Option<&FilePath>,
    ) -> Result<Vec<Version>> {
        let heads = state.map(|state| self.list_heads(state)).transpose()?.unwrap_or_default();
        let _reservation = HeadReservation::acquire(&self.reserved_head_count, heads.len())?;
        let mut versions = inherited_heads;
        versions.reserve_exact(heads.len());
        for head in heads {
            versions.push(self.read_version(head.address, likely_path)?);
        }
        versions.sort_unstable_by_key(|version| version.id);
        Ok(versions)
    }

    /// Returns the current state of the versions at `path`, and its inherited heads.
    fn find_current_heads(&self, path: &FilePath) -> Result<(Option<FileState>, Vec<Version>)> {
        let file = self.get_file(path.get_folded())?;
        let mut reader = TreeReader::new(self);
        let inherited_heads =
            reader.list_childless_versions(&file, file.state.as_ref(), u64::MAX)?;
        Ok((file.state, inherited_heads))
    }
}

impl Catalog {
    /// Returns the heads in order of their ids; none for an unknown file.
    pub fn get_heads(&self, path: &FilePath) -> Result<Vec<Version>> {
        let _session = self.enter_session()?;
        let (state, inherited_heads) = self.tables.find_current_heads(path)?;
        self.tables.read_heads(state.as_ref(), inherited_heads, Some(path))
    }

    /// Returns the ids of `get_heads`.
    pub fn get_head_ids(&self, path: &FilePath) -> Result<Vec<VersionId>> {
        self.list_head_ids(self.enter_session()?.session, path, &(0..0))
    }

    /// Returns the indexes of the entries of the stored `change` whose files have other heads, with
    /// those heads.
    pub fn list_other_heads(&self, change: &Change) -> Result<Vec<(usize, Vec<VersionId>)>> {
        let start = self.enter_session()?;
        let located = self.tables.locate_change(change.get_id())?.ok_or(StoreError::NotFound)?;
        let (own_addresses, mut other_heads) = (located.get_addresses(), Vec::new());
        for (index, entry) in change.get_entries().iter().enumerate() {
            let ids = self.list_head_ids(start.session, &entry.path, &own_addresses)?;
            other_heads.extend((!ids.is_empty()).then_some((index, ids)));
        }
        Ok(other_heads)
    }

    /// Leaves out the heads at `skipped_addresses`, and so need not read their records.
    fn list_head_ids(
        &self,
        session: u64,
        path: &FilePath,
        skipped_addresses: &Range<u64>,
    ) -> Result<Vec<VersionId>> {
        let tables = &self.tables;
        let (state, inherited_heads) = tables.find_current_heads(path)?;
        let mut heads =
            state.map(|state| tables.list_heads(&state)).transpose()?.unwrap_or_default();
        heads.retain(|head| !skipped_addresses.contains(&head.address));
        let mut ids = Vec::with_capacity(heads.len());
        ids.extend(inherited_heads.iter().map(|head| head.id));
        for head in &heads {
            let read_id = || tables.visit_version(head.address, |version| Ok(version.compute_id()));
            ids.push(match heads.len() > FEW_HEAD_COUNT_MAX {
                true => self.head_ids.get_or_insert_with(&(session, head.address), read_id)?,
                false => read_id()?,
            });
        }
        ids.sort_unstable_by_key(|id| u128::from_be_bytes(id.0));
        Ok(ids)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_of_many_heads_runs_alone_and_blocks_no_small_read() {
        let total_count = AtomicU64::new(0);
        let reservation = HeadReservation::acquire(&total_count, 100_000).unwrap();
        assert!(HeadReservation::acquire(&total_count, 513).is_err());
        assert!(HeadReservation::acquire(&total_count, 512).is_ok());
        drop(reservation);
        assert!(HeadReservation::acquire(&total_count, 100_000).is_ok());
    }
}
