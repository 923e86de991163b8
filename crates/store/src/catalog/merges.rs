//! The numbered merges between two directories.

use deltastore_model::{BranchMerge, ChangeNumber, FilePath, LogDigest};
use serde::{Deserialize, Serialize};

use super::depot_log::{Transaction, encode_value};
use super::{Catalog, keys};
use crate::Result;
use crate::index::compute_prefix_end;

const SCAN_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberedMerge {
    /// That of the change which records the merge.
    pub number: ChangeNumber,
    pub source_number: ChangeNumber,
    pub source_digest: LogDigest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeQuery {
    pub source: FilePath,
    pub destination: FilePath,
    /// Selects the merges up to this number of the destination's depot.
    pub number: ChangeNumber,
    pub limit: usize,
}

impl Transaction<'_> {
    pub(super) fn put_merge(&mut self, merge: &BranchMerge, number: ChangeNumber) {
        let BranchMerge { source, destination } = merge;
        let prefix =
            keys::create_merge_prefix(destination.get_folded(), source.directory.get_folded());
        let value =
            NumberedMerge { number, source_number: source.number, source_digest: source.digest };
        self.batch
            .put(&keys::create_merge_key(&prefix, source.number, number), &encode_value(&value));
    }
}

impl Catalog {
    /// Returns the selected merges by descending source number; `NotFound` if `query.number` is not
    /// applied.
    pub fn list_merges(&self, query: &MergeQuery) -> Result<Vec<NumberedMerge>> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let MergeQuery { source, destination, number, limit } = query;
        tables.require_number_row(destination.get_directory_depot(), *number)?;
        let mut start = keys::create_merge_prefix(destination.get_folded(), source.get_folded());
        let (end, mut merges) = (compute_prefix_end(&start), Vec::new());
        while merges.len() < *limit {
            let mut rows = tables.index.scan(&start, end.as_deref(), SCAN_COUNT)?;
            for (_, value) in &rows {
                let merge: NumberedMerge = tables.decode_value(value)?;
                merges.extend((merge.number <= *number).then_some(merge));
            }
            let Some((last_key, _)) = rows.pop() else { break };
            start = last_key;
            start.push(0);
        }
        merges.truncate(*limit);
        Ok(merges)
    }
}
