//! The numbers at which the files of a tag were current.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_model::{FilePath, FileRevision, Snapshot, fold_path};
use futures::{StreamExt, TryStreamExt, stream};

use super::strip_directory;
use crate::{ChangesQuery, Client, Result, Revision, Tree, TreeSelector, Version};

const CONCURRENT_REQUEST_COUNT: usize = 32;

/// A tag as the first numbered tree that has all of its versions, without some changes.
#[derive(Debug)]
pub struct TagTree {
    pub tree: Snapshot,
    pub missing_numbers: BTreeSet<u64>,
}

/// A file in which a tag differs from a numbered tree.
struct TaggedFile {
    path: FilePath,
    /// That of the change which gave it the tag's state; 0 for a file that did not exist yet.
    number: u64,
    /// Those of its later changes, in ascending order.
    later_numbers: Vec<u64>,
}

impl Client {
    /// `heads` are those of `path` in `tag`.
    async fn locate_tagged_file(
        &self,
        tag: &Tree,
        path: FilePath,
        mut heads: Vec<Version>,
    ) -> Result<TaggedFile> {
        let prefix = path.to_string();
        let query =
            ChangesQuery { prefix, whole_segments: true, oldest_first: true, ..Default::default() };
        let changes = self.find_changes(query).await?;
        // A tag does not say whether a file that it removes is deleted, or does not exist yet.
        if heads.is_empty() && tag.overrides.contains_key(path.get_folded()) {
            let time = tag.tag.as_ref().map(|reply| reply.tag.time);
            heads = self.get_log(&path, None).await?;
            heads.retain(|version| version.deleted && Some(version.time) <= time);
            // If the tag's numbered tree lacks the file too, only the next deletion is surely in the tag.
            let is_deletion = |id| heads.iter().any(|version| version.change == id);
            let (earlier, later) =
                changes.split_at(changes.partition_point(|c| c.number <= tag.position.number));
            if earlier.last().is_none_or(|change| is_deletion(change.id))
                && let Some(first) = later.iter().find(|change| is_deletion(change.id))
            {
                heads.retain(|version| version.change == first.id);
            }
        }
        let is_tagged = |id| heads.iter().any(|version| version.change == id);
        let last = changes.iter().rfind(|change| is_tagged(change.id));
        let number = last.map_or(0, |change| change.number);
        let later_numbers = changes.iter().map(|c| c.number).filter(|n| *n > number).collect();
        Ok(TaggedFile { path, number, later_numbers })
    }

    /// Compares versions, because a tag that lacks an edit and its reversal has neither.
    async fn list_tagged_files(
        &self,
        (name, tag): (&str, &Tree),
        number: u64,
    ) -> Result<Vec<TaggedFile>> {
        let (from, to) = (Revision::Number(number), Revision::Tag(name.into()));
        let mut files = self.compare_trees(&tag.prefix, &from, &to).await?;
        // A tag without a number has no deletions.
        files.retain(|file| {
            tag.position.number > 0 || file.from.iter().chain(&file.to).any(|head| !head.deleted)
        });
        // A file that the tag removes may have been added after `number`.
        let removed = tag.overrides.values().filter(|file| file.heads.is_empty());
        let removed = removed.map(|file| (file.path.clone(), Vec::new()));
        let files = removed.chain(files.into_iter().map(|file| (file.path, file.to)));
        let files = BTreeMap::from_iter(files.map(|file| (file.0.get_folded().to_owned(), file)));
        let locate_file = |(path, heads)| self.locate_tagged_file(tag, path, heads);
        stream::iter(files.into_values())
            .map(locate_file)
            .buffered(CONCURRENT_REQUEST_COUNT)
            .try_collect()
            .await
    }

    /// Returns the part under `directory` of the tag `name`, which starts from the tree at `number`.
    pub(super) async fn load_tag_tree(
        &self,
        directory: &str,
        name: &str,
        mut number: u64,
    ) -> Result<TagTree> {
        let tag = self.open_tree(directory, &TreeSelector::Tag(name.into())).await?;
        let mut files = self.list_tagged_files((name, &tag), number).await?;
        if let Some(last) = files.iter().map(|file| file.number).max().filter(|n| *n > number) {
            (number, files) = (last, self.list_tagged_files((name, &tag), last).await?);
        }
        let (mut tree, mut missing_numbers) =
            (Snapshot::at_number(directory, number), BTreeSet::new());
        for TaggedFile { path, later_numbers, .. } in files {
            // Without a later change, the tag lacks one of several heads.
            let next = later_numbers.first().map_or(number, |next| number.min(*next));
            let revision = FileRevision { number: next.saturating_sub(1), tag: Some(name.into()) };
            tree.older_files.insert(fold_path(strip_directory(&path, directory)), revision);
            missing_numbers.extend(later_numbers);
        }
        Ok(TagTree { tree, missing_numbers })
    }
}
