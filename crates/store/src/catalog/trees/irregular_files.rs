//! Lists the files of a tree that a tag cannot take as they are, from the index of suspects.

use deltastore_model::{ChangeNumber, FilePath, PathRange, PathSet, has_conflict};
use serde::{Deserialize, Serialize};

use super::reader::TreeReader;
use crate::Result;
use crate::catalog::Catalog;

/// Keeps the result within one message.
const FILE_COUNT_MAX: usize = 16_384;

/// A file with content, of which at least one flag is set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IrregularFile {
    pub path: FilePath,
    /// Whether its heads differ in content or mode.
    pub has_conflict: bool,
    /// Whether a selected file with content lies below its path.
    pub is_directory: bool,
}

impl Catalog {
    /// Returns the irregular files within `paths` of `depot` at `number`, or `None` if they are too many.
    pub fn list_irregular_files(
        &self,
        depot: &str,
        number: ChangeNumber,
        paths: &PathSet,
    ) -> Result<Option<Vec<IrregularFile>>> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let row = tables.require_number_row(depot, number)?;
        let (mut reader, mut files) = (TreeReader::new(tables), Vec::new());
        let ranges = paths.get_outer_ranges(b"");
        let Some((first, last)) = ranges.first().zip(ranges.last()) else { return Ok(Some(files)) };
        let bounds = PathRange { start: first.start.clone(), end: last.end.clone() };
        let suspects = tables.list_conflict_suspects((depot, &bounds), number)?;
        for path in suspects.iter().filter(|path| paths.contains(path)) {
            let file = tables.get_file(path)?;
            let heads = reader.find_heads(&file, &row)?;
            let entries = || heads.iter().map(|loaded| &loaded.head.entry);
            let Some(newest) = entries().rfind(|entry| entry.content.is_some()) else {
                continue;
            };
            let attributes = Vec::from_iter(entries().map(|entry| entry.attributes.to_map()));
            let hashes = entries().map(|entry| entry.content.map(|content| content.hash));
            let has_conflict = has_conflict(hashes.zip(&attributes));
            let directory = PathRange::for_prefix(&format!("{}/", file.folded_path));
            let is_directory = reader.has_selected_live_file((paths, &directory), &row)?;
            if has_conflict || is_directory {
                files.push(IrregularFile { path: newest.path.clone(), has_conflict, is_directory });
            }
            if files.len() > FILE_COUNT_MAX {
                return Ok(None);
            }
        }
        Ok(Some(files))
    }
}
