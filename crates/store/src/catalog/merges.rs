//! The numbered merges of branches in a depot.

use deltastore_model::{BranchMerge, ChangeNumber, SourceTree};
use serde::{Deserialize, Serialize};

use super::depot_log::{Transaction, encode_value};
use super::{Catalog, keys};
use crate::Result;

/// A shorter result of `Catalog::list_merges` is the last.
pub const MERGE_PAGE_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberedMerge {
    /// That of the change which records the merge.
    pub number: ChangeNumber,
    pub merge: BranchMerge,
}

/// Selects the merges with a number above `after`, and up to `number`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeQuery {
    pub depot: String,
    pub after: ChangeNumber,
    pub number: ChangeNumber,
}

impl Transaction<'_> {
    pub(super) fn put_merge(&mut self, merge: &BranchMerge, number: ChangeNumber) {
        let key = keys::create_merge_key(merge.destination.get_directory_depot(), number);
        self.batch.put(&key, &encode_value(&NumberedMerge { number, merge: merge.clone() }));
    }
}

impl Catalog {
    /// Returns the first `MERGE_PAGE_COUNT` selected merges; `NotFound` if `query.number` is not applied.
    /// It omits one whose source in the same depot a restore has lost.
    pub fn list_merges(&self, query: &MergeQuery) -> Result<Vec<NumberedMerge>> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        tables.require_number_row(&query.depot, query.number)?;
        let (mut after, mut merges) = (query.after, Vec::new());
        loop {
            let [start, end] = [after, query.number]
                .map(|number| keys::create_merge_key(&query.depot, number + 1));
            let rows = tables.index.scan(&start, Some(&end), MERGE_PAGE_COUNT - merges.len())?;
            for (_, value) in &rows {
                let numbered: NumberedMerge = tables.decode_value(value)?;
                let SourceTree { directory, number, digest } = &numbered.merge.source;
                after = numbered.number;
                if directory.get_directory_depot() != query.depot
                    || (tables.list_number_rows(&query.depot, *number..number + 1, 1)?.first())
                        .is_some_and(|row| row.digest == *digest)
                {
                    merges.push(numbered);
                }
            }
            if rows.is_empty() || merges.len() == MERGE_PAGE_COUNT {
                return Ok(merges);
            }
        }
    }
}
