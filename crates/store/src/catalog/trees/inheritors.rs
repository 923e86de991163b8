//! Finds the versions that branches have inherited from a stored one.

use std::ops::{ControlFlow, Range};

use deltastore_model::{ChangeNumber, Entry, Version};

use super::reader::TreeReader;
use crate::Result;
use crate::catalog::Catalog;

impl TreeReader<'_> {
    /// Returns the versions that branches have inherited directly from `version`, which has `number`,
    /// each with the number of its branch.
    fn list_direct_inheritors(
        &mut self,
        version: &Version,
        number: ChangeNumber,
    ) -> Result<Vec<(Version, ChangeNumber)>> {
        let (tables, path) = (self.tables, version.entry.path.get_folded());
        let mut inheritors = Vec::new();
        for (end, _) in path.match_indices('/') {
            let (source, suffix) = path.split_at(end + 1);
            let mut position = (number, 0);
            while let Some(branch) = tables.find_next_branch_of_source(source, position) {
                position = (branch.source_row.number, branch.addresses.end);
                let file = tables.get_file(&[&branch.destination, suffix].concat())?;
                let id = branch.record.id.compute_inherited_id(version.id);
                let versions = self.list_inherited_versions(&file)?;
                if let Some(inherited) = versions.into_iter().find(|inherited| inherited.id == id) {
                    inheritors.push((inherited, branch.record.number));
                    continue;
                }
                // A version with a child is a head of no later tree.
                let heads = self.find_heads(&tables.get_file(path)?, &branch.source_row)?;
                if heads.iter().all(|loaded| loaded.head.id != version.id) {
                    break;
                }
            }
        }
        Ok(inheritors)
    }
}

impl Catalog {
    /// Returns the versions in `sequences` whose entries `is_selected` accepts, each followed by those
    /// that branches have inherited from it, directly or not, and the sequence to continue from. It ends
    /// once it has read `limit` stored and inherited versions.
    pub fn scan_versions_with_inheritors(
        &self,
        sequences: Range<u64>,
        limit: usize,
        is_selected: &dyn Fn(&Entry) -> bool,
    ) -> Result<(Vec<Version>, u64)> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let (mut reader, mut versions, mut read_count) = (TreeReader::new(tables), Vec::new(), 0);
        let next = tables.scan_entries(sequences, |address, entry| {
            let entry = tables.require(entry.to_entry(None))?;
            read_count += 1;
            if is_selected(&entry) {
                let version = tables.read_version(address, Some(&entry.path))?;
                let number = tables.visit_version(address, |stored| {
                    tables.get_change_number(stored.change_address)
                })?;
                let mut pending = vec![(version, number.unwrap_or(ChangeNumber::MAX))];
                while let Some((version, number)) = pending.pop() {
                    let inheritors = reader.list_direct_inheritors(&version, number)?;
                    read_count += inheritors.len();
                    pending.extend(inheritors.into_iter().rev());
                    versions.push(version);
                }
            }
            Ok(if read_count < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        Ok((versions, next))
    }
}
