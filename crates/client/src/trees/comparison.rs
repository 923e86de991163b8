//! The files that differ between two trees, of one directory or of two branches, with both sides' heads.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;

use deltastore_model::api::FileDifference;
use deltastore_model::{ChangeNumber, ErrorCode, FileMode, FilePath, fold_path};
use futures::{StreamExt, TryStreamExt, stream};

use super::overlay::{FileMap, index_files};
use super::{Revision, Tree, TreeSelector, has_content};
use crate::{Client, ListedFile, Result, Version, ignore_error, strip_directory};

/// A directory whose tree at `number` is that of the next step, except for the changes since `start`.
struct LineageStep {
    directory: String,
    number: ChangeNumber,
    start: ChangeNumber,
}

/// Spells the path as the newest head with content does, preferably that of `to`.
fn join_sides(from: ListedFile, to: ListedFile) -> FileDifference<Version> {
    let takes_from = to.heads.is_empty() || has_content(&from) && !has_content(&to);
    let path = if takes_from { from.path } else { to.path };
    FileDifference { path, from: from.heads, to: to.heads }
}

/// Returns what a working copy of the directory `prefix` gets from `file`; nothing if it is deleted.
fn list_values<'a>(
    file: &'a ListedFile,
    prefix: &str,
    has_ids: bool,
) -> Vec<Option<impl Ord + use<'a>>> {
    let describe = |head: &'a Version| {
        let mode = FileMode::from_attributes(&head.attributes) as u8;
        Some((
            head.hash?,
            mode,
            strip_directory(&head.path, prefix),
            has_ids.then_some(head.file_id),
        ))
    };
    let values = file.heads.iter().filter(|_| has_content(file)).map(describe);
    BTreeSet::from_iter(values).into_iter().collect()
}

fn compare_values(
    trees: [&Tree; 2],
    [from, to]: [ListedFile; 2],
    has_ids: bool,
) -> Option<FileDifference<Version>> {
    let differs = list_values(&from, &trees[0].prefix, has_ids)
        != list_values(&to, &trees[1].prefix, has_ids);
    differs.then(|| join_sides(from, to))
}

impl Tree {
    /// Returns a test of whether this tree says anything about a folded path, as a partial tag may not.
    fn create_coverage_test(&self) -> impl Fn(&str) -> bool {
        let scope = self.get_scope();
        move |key| scope.contains(key) || self.overrides.contains_key(key)
    }

    /// Returns the folded path of `file` below the prefix, which ends with `/`.
    fn get_relative_key<'a>(&self, file: &'a ListedFile) -> &'a str {
        file.path
            .get_folded()
            .splitn(self.prefix.split('/').count(), '/')
            .last()
            .unwrap_or_default()
    }
}

impl Client {
    /// Returns the files under `prefix` whose heads differ, in order of their folded paths.
    pub async fn compare_trees(
        &self,
        prefix: &str,
        from: &Revision,
        to: &Revision,
    ) -> Result<Vec<FileDifference<Version>>> {
        let [from, to] = [from, to].map(|revision| TreeSelector::from(revision.clone()));
        let (from, to) =
            tokio::try_join!(self.open_tree(prefix, &from), self.open_tree(prefix, &to))?;
        let (from_files, to_files) = tokio::try_join!(
            self.list_changed_files(&to, &from, prefix),
            self.list_changed_files(&from, &to, prefix)
        )?;
        let (mut from_files, tests) = (
            FileMap::from_iter(index_files(from_files)),
            [&from, &to].map(Tree::create_coverage_test),
        );
        let covered =
            index_files(to_files).filter(|(key, _)| tests.iter().all(|covers| covers(key)));
        let files = covered.filter_map(|(key, to)| Some(join_sides(from_files.remove(&key)?, to)));
        Ok(files.filter(|file| file.from != file.to).collect())
    }

    /// Returns the directory of `tree`, and then each one from which the previous has inherited every file.
    async fn list_lineage(&self, tree: &Tree) -> Result<Vec<LineageStep>> {
        let (mut directory, mut number) = (tree.prefix.clone(), tree.position.number);
        let mut steps = Vec::new();
        loop {
            let branches = self.list_branches(&directory).await?;
            let branch = branches.into_iter().find(|branch| {
                fold_path(&directory).starts_with(&fold_path(&branch.destination))
                    && branch.number <= number
                    && !branch.takes_newest
            });
            let start = branch.as_ref().map_or(0, |branch| branch.number);
            steps.push(LineageStep { directory: directory.clone(), number, start });
            let Some(branch) = branch else { return Ok(steps) };
            let suffix = directory.splitn(branch.destination.split('/').count(), '/').last();
            (directory, number) =
                (branch.source + suffix.unwrap_or_default(), branch.source_number);
            // Changes that the token cannot read would be missing from a difference.
            let source = self.open_tree(&directory, &TreeSelector::Number(number)).await;
            if ignore_error(source, ErrorCode::Forbidden)?.is_none_or(|source| source.is_partial) {
                return Ok(steps);
            }
        }
    }

    /// Returns the relative paths of every file that may differ between `trees`, or `None` if they have
    /// no readable common source.
    async fn list_candidates(&self, trees: [&Tree; 2]) -> Result<Option<Vec<String>>> {
        if trees.iter().any(|tree| tree.is_partial) {
            return Ok(None);
        }
        let (left, right) =
            tokio::try_join!(self.list_lineage(trees[0]), self.list_lineage(trees[1]))?;
        let find_common = |(index, step): (usize, &LineageStep)| {
            let is_same =
                |other: &LineageStep| fold_path(&other.directory) == fold_path(&step.directory);
            Some((index, right.iter().position(is_same)?))
        };
        let Some((left_index, right_index)) = left.iter().enumerate().find_map(find_common) else {
            return Ok(None);
        };
        let common = &left[left_index];
        let ranges = left[..left_index].iter().chain(&right[..right_index]);
        let ranges = ranges.map(|step| (&step.directory, [step.start, step.number]));
        let mut paths = BTreeMap::new();
        let mut add_files = |directory: &str, files: &FileMap| {
            let suffixes = files.values().map(|file| strip_directory(&file.path, directory));
            paths.extend(suffixes.map(|suffix| (fold_path(suffix), suffix.to_owned())));
        };
        let common_range = (&common.directory, [common.number, right[right_index].number]);
        for (directory, numbers) in Vec::from_iter(ranges.chain([common_range])) {
            add_files(directory, &self.fetch_difference(directory, numbers, false).await?);
        }
        trees.iter().for_each(|tree| add_files(&tree.prefix, &tree.overrides));
        Ok(Some(paths.into_values().collect()))
    }

    /// Returns the file of `tree` at each of the relative `paths`. One that is too long there is absent.
    async fn get_relative_files(
        &self,
        tree: &Tree,
        paths: &[String],
    ) -> Result<Vec<Option<ListedFile>>> {
        let parse_path = |suffix| FilePath::parse(&format!("{}{suffix}", tree.prefix)).ok();
        let paths = Vec::from_iter(paths.iter().map(parse_path));
        let valid_paths = Vec::from_iter(paths.iter().flatten().cloned());
        let mut files = self.get_tree_files(tree, &valid_paths).await?.into_iter();
        Ok(paths.into_iter().map(|path| path.and_then(|_| files.next())).collect())
    }

    /// Passes each pair of files with one relative path to `visit`, reading both trees whole.
    async fn merge_whole_trees(
        &self,
        trees: [&Tree; 2],
        mut visit: impl FnMut([Option<ListedFile>; 2]),
    ) -> Result<()> {
        let [mut left, mut right] = trees.map(|tree| {
            let batches = self.stream_tree(tree, &tree.prefix, false);
            batches
                .map_ok(|files| stream::iter(files).map(Result::Ok))
                .try_flatten()
                .boxed()
                .peekable()
        });
        loop {
            let [takes_left, takes_right] =
                match (Pin::new(&mut left).peek().await, Pin::new(&mut right).peek().await) {
                    (None, None) => return Ok(()),
                    (Some(Ok(left)), Some(Ok(right))) => {
                        let order =
                            trees[0].get_relative_key(left).cmp(trees[1].get_relative_key(right));
                        [order.is_le(), order.is_ge()]
                    }
                    _ => [true; 2],
                };
            let left_file = if takes_left { left.try_next().await? } else { None };
            visit([left_file, if takes_right { right.try_next().await? } else { None }]);
        }
    }

    /// Returns the files whose content, mode or spelling differ between the directories of two trees, in
    /// order of their folded relative paths. The cost follows the changes since the directories' common
    /// source; without one that the token may read wholly, it reads both trees. With `compares_ids`, files
    /// also differ by their file ids.
    pub async fn compare_directories(
        &self,
        from: &Tree,
        to: &Tree,
        compares_ids: bool,
    ) -> Result<Vec<FileDifference<Version>>> {
        let (trees, mut differences) = ([from, to], Vec::new());
        let tests = trees.map(Tree::create_coverage_test);
        let mut add_pair = |files: [Option<ListedFile>; 2]| {
            let Some((tree, file)) =
                trees.iter().zip(&files).find_map(|(tree, file)| Some((tree, file.as_ref()?)))
            else {
                return;
            };
            let (key, path) = (tree.get_relative_key(file), file.path.clone());
            if trees
                .iter()
                .zip(&tests)
                .all(|(tree, covers)| covers(&(fold_path(&tree.prefix) + key)))
            {
                let absent = ListedFile { path, heads: Vec::new() };
                differences.extend(compare_values(
                    trees,
                    files.map(|file| file.unwrap_or(absent.clone())),
                    compares_ids,
                ));
            }
        };
        match self.list_candidates(trees).await? {
            None => self.merge_whole_trees(trees, add_pair).await?,
            Some(paths) => {
                let (left, right) = tokio::try_join!(
                    self.get_relative_files(from, &paths),
                    self.get_relative_files(to, &paths)
                )?;
                left.into_iter().zip(right).for_each(|pair| add_pair(pair.into()));
            }
        }
        Ok(differences)
    }
}
