//! Checks a large numbered tree for a tag without reading its files. Such a tag has no count of entries,
//! and its hash covers the log's digest in place of the files.

use std::sync::Arc;

use deltastore_cluster::Node;
use deltastore_model::{ErrorCode, FilePath, Result, VersionId, create_collision_error};
use futures::{StreamExt, TryStreamExt};

use super::{BaseTree, ConflictPolicy};

/// A tree is large if it has more files than this, deleted or not, besides one for each line of the
/// manifest. Reading this many takes about 20 ms.
const SMALL_FILE_COUNT_MAX: usize = 4096;

/// A path of a manifest, and its version unless the tag omits the file.
pub type LineReference = (FilePath, Option<VersionId>);

impl BaseTree {
    /// Returns whether this tree is large, and the tag of it and the sorted `lines` certainly has a file.
    async fn is_large(&self, node: &Arc<Node>, lines: &[LineReference]) -> Result<bool> {
        let lacks_line =
            |key: &str| lines.binary_search_by_key(&key, |(path, _)| path.get_folded()).is_err();
        let (paths, limit) = (self.to_path_set(), SMALL_FILE_COUNT_MAX + lines.len());
        let mut files = self.stream_files(node, &paths).take(limit + 1);
        let (mut file_count, mut has_file) = (0, lines.iter().any(|(_, id)| id.is_some()));
        while let Some(heads) = files.try_next().await? {
            file_count += 1;
            has_file |= heads.iter().any(|head| head.entry.content.is_some())
                && lacks_line(heads[0].entry.path.get_folded());
        }
        if file_count <= limit || has_file {
            return Ok(file_count > limit);
        }
        let depot = self.prefix.get_depot().unwrap_or_default();
        Ok(node
            .find_live_file(depot, self.number, paths)
            .await?
            .is_some_and(|key| lacks_line(&key)))
    }

    /// Checks the files that the sorted `lines` leave to this tree. With `checks_directories`, that includes
    /// those which are also directories, and the result has the ones that `policy` omits. Returns `None`
    /// if the caller must read every file instead.
    pub async fn check_if_large(
        &self,
        node: &Arc<Node>,
        lines: &[LineReference],
        policy: ConflictPolicy,
        checks_directories: bool,
    ) -> Result<Option<Vec<FilePath>>> {
        if !self.is_large(node, lines).await? {
            return Ok(None);
        }
        let depot = self.prefix.get_depot().unwrap_or_default();
        let Some(files) = node.list_irregular_files(depot, self.number, self.to_path_set()).await?
        else {
            return Ok(None);
        };
        let (is_refused, mut omitted_paths) = (policy == ConflictPolicy::Refuse, Vec::new());
        for file in files {
            let key = file.path.get_folded();
            let index = lines.partition_point(|(path, _)| path.get_folded() < key);
            let later_keys = lines[index..].iter().map(|(path, _)| path.get_folded());
            let mut suffixes = later_keys.map_while(|other| other.strip_prefix(key)).peekable();
            if suffixes.peek() == Some(&"") {
                continue;
            } else if file.has_conflict && is_refused {
                return Err(ErrorCode::MultipleHeads.with_message(format!(
                    "path={:?} has unmerged heads; resolve them, or let the tag take the newest",
                    file.path
                )));
            } else if !(file.is_directory && checks_directories) {
                continue;
            } else if suffixes.any(|suffix| suffix.starts_with('/')) {
                // The lines may remove every file of that directory.
                return Ok(None);
            } else if is_refused {
                return Err(create_collision_error(&file.path));
            }
            omitted_paths.push(file.path);
        }
        Ok(Some(omitted_paths))
    }
}
