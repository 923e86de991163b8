//! The commits of imported lines as nodes of the graph of branches. See
//! journal/decisions/imported-merges.md.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;

use deltastore_model::api::{ChangeFilesQuery, ChangeFilesReply, TreeVersion};
use deltastore_model::{
    ChangeId, FileRevision, GIT_COMMIT_ATTRIBUTE, GIT_PREFIX_ATTRIBUTE, Snapshot, fold_path,
    hash_import_prefix,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::{BranchPoint, strip_directory};
use crate::{ChangesQuery, Client, CommitGraph, Error, RecordedCommit, Result};

const CONCURRENT_REQUEST_COUNT: usize = 32;

/// A directory that is the prefix of an import, or lies below it.
#[derive(Debug)]
pub struct ImportedLine {
    prefix: String,
    /// The path of the directory within `prefix`.
    pub subdirectory: String,
    pub graph: CommitGraph,
    /// Those of all changes under `prefix`, imported or not.
    numbers: HashMap<ChangeId, u64>,
    /// For each commit of `graph`, the first number that has its changes and those of its ancestors.
    pub positions: Vec<Option<u64>>,
    /// The folded paths, within the directory, of the prefixes of other imports.
    pub nested_imports: BTreeSet<String>,
}

impl ImportedLine {
    pub fn format_directory(&self) -> String {
        [&*self.prefix, &self.subdirectory].concat()
    }

    /// Returns the name of the node of the commit `id`, which is the same in all lines.
    pub fn format_node_name(&self, id: &str) -> String {
        format!("{id}:{}", fold_path(&self.subdirectory))
    }

    /// Returns the indexes of the parents of `commit` that are imported to this line.
    fn list_own_parents(&self, commit: &RecordedCommit) -> impl Iterator<Item = usize> {
        let parents = commit.parents.iter().filter_map(|id| self.graph.find_index(id));
        parents.filter(|index| self.graph.commits[*index].changes.is_some())
    }

    /// Returns `None` if a change is missing, as after a restore.
    fn compute_position(&self, commit: &RecordedCommit) -> Option<u64> {
        let numbers = commit.changes.as_ref()?.iter().map(|id| self.numbers.get(id).copied());
        let parents = self.list_own_parents(commit).map(|index| *self.positions.get(index)?);
        numbers.chain(parents).try_fold(0, |last, number| Some(last.max(number?)))
    }

    fn list_numbers(&self, index: usize) -> impl Iterator<Item = u64> {
        let ids = self.graph.commits[index].changes.iter().flatten();
        ids.filter_map(|id| self.numbers.get(id).copied())
    }

    /// Returns the numbers of the changes of the commit at `index` and of its ancestors.
    fn collect_ancestor_numbers(&self, index: usize) -> HashSet<u64> {
        let (mut visited_indexes, mut pending) = (HashSet::new(), vec![index]);
        while let Some(index) = pending.pop() {
            if visited_indexes.insert(index) {
                pending.extend(self.list_own_parents(&self.graph.commits[index]));
            }
        }
        visited_indexes.into_iter().flat_map(|index| self.list_numbers(index)).collect()
    }

    /// Returns the ranges of numbers in which the line has only changes of the commits that `is_selected`.
    pub fn list_number_ranges(
        &self,
        is_selected: impl Fn(&str) -> bool,
    ) -> Vec<RangeInclusive<u64>> {
        let all_numbers = BTreeSet::from_iter(self.numbers.values().copied());
        let commits = self.graph.commits.iter().enumerate();
        let numbers = (commits.filter(|(_, commit)| is_selected(&commit.id)))
            .flat_map(|(index, _)| self.list_numbers(index));
        let find_previous = |number| all_numbers.range(..number).next_back().unwrap_or(&0);
        numbers.map(|number| find_previous(number) + 1..=number).collect()
    }
}

impl Client {
    async fn load_line(
        &self,
        prefix: &str,
        subdirectory: &str,
        graph: CommitGraph,
    ) -> Result<ImportedLine> {
        let before = Some(self.get_current_position(prefix).await?.number + 1);
        let query = ChangesQuery { prefix: prefix.into(), before, ..Default::default() };
        let numbers = self.find_changes(query).await?.iter().map(|c| (c.id, c.number)).collect();
        let (prefix, subdirectory) = (prefix.into(), subdirectory.into());
        let mut line = ImportedLine {
            prefix,
            subdirectory,
            graph,
            numbers,
            positions: Vec::new(),
            nested_imports: BTreeSet::new(),
        };
        for index in 0..line.graph.commits.len() {
            line.positions.push(line.compute_position(&line.graph.commits[index]));
        }
        Ok(line)
    }

    /// Reads the changes of `line` up to `last_number` that its graph lacks, and returns its `nested_imports`.
    /// Fails if an import has saved one after the last recorded commit.
    async fn scan_other_changes(
        &self,
        line: &ImportedLine,
        last_number: u64,
    ) -> Result<BTreeSet<String>> {
        let (prefix, prefix_hash) = (&line.prefix, &hash_import_prefix(&line.prefix));
        let start = line.positions.iter().flatten().max().map_or(1, |position| position + 1);
        let indexes = (0..line.positions.len()).filter(|index| line.positions[*index].is_some());
        let recorded = HashSet::<_>::from_iter(indexes.flat_map(|index| line.list_numbers(index)));
        let numbers = line.numbers.values().filter(|n| **n <= last_number && !recorded.contains(n));
        let key = &fold_path(&line.format_directory());
        let find_nested_import = |version: &TreeVersion| {
            let (path, hash) =
                (version.path.get_folded(), version.attributes.get(GIT_PREFIX_ATTRIBUTE)?);
            let relative_path = path.strip_prefix(key)?;
            let mut names = relative_path.match_indices('/').map(|(end, _)| &relative_path[..=end]);
            names.find(|name| hash_import_prefix(&[key, *name].concat()) == *hash).map(String::from)
        };
        let check_change = async |number: &u64| {
            let query = ChangeFilesQuery { prefix: prefix.clone(), limit: Some(1), cursor: None };
            let ChangeFilesReply { versions, .. } =
                self.query_depot(&format!("/v1/changes/{number}"), prefix, &query).await?;
            // A copy keeps the attributes of its source.
            let is_recorded =
                |id: &str| line.graph.find_index(id).is_some_and(|i| line.positions[i].is_some());
            let unrecorded_id = (versions.first().map(|version| &version.attributes))
                .filter(|attributes| attributes.get(GIT_PREFIX_ATTRIBUTE) == Some(prefix_hash))
                .and_then(|attributes| attributes.get(GIT_COMMIT_ATTRIBUTE))
                .filter(|id| *number >= start && !is_recorded(id));
            match unrecorded_id {
                None => Ok(Vec::from_iter(versions.first().and_then(find_nested_import))),
                Some(id) => Err(Error::NeedsDecision(format!(
                    "no import has recorded the parents of commit={id} in prefix={prefix:?}; wait for \
                     the running `deltastore import git`, or repeat it"
                ))),
            }
        };
        let checks = stream::iter(BTreeSet::from_iter(numbers)).map(check_change);
        Ok(checks.buffered(CONCURRENT_REQUEST_COUNT).try_concat().await?.into_iter().collect())
    }

    /// Returns the line of the innermost import with a commit graph that contains the directory of `point`.
    pub(super) async fn find_imported_line(
        &self,
        BranchPoint { directory, number }: &BranchPoint,
    ) -> Result<Option<ImportedLine>> {
        for (index, _) in directory.rmatch_indices('/') {
            let (prefix, subdirectory) = directory.split_at(index + 1);
            let graph = self.fetch_commit_graph(prefix).await?;
            if !graph.commits.is_empty() {
                let mut line = self.load_line(prefix, subdirectory, graph).await?;
                line.nested_imports = self.scan_other_changes(&line, *number).await?;
                return Ok(Some(line));
            }
        }
        Ok(None)
    }

    /// Appends the main lines of `lines`, which have the ancestors of their branch points.
    pub(super) async fn add_main_lines(&self, lines: &mut Vec<ImportedLine>) -> Result<()> {
        let mut index = 0;
        while let Some(line) = lines.get(index) {
            let subdirectory = line.subdirectory.clone();
            for prefix in line.graph.main_prefixes.clone() {
                let key = fold_path(&[&*prefix, &subdirectory].concat());
                if lines.iter().all(|line| fold_path(&line.format_directory()) != key) {
                    let graph = self.fetch_commit_graph(&prefix).await?;
                    lines.push(self.load_line(&prefix, &subdirectory, graph).await?);
                }
            }
            index += 1;
        }
        Ok(())
    }

    /// Returns the tree of the commit whose node has `name`, if one of `lines` has imported it. That is the
    /// tree at its position, without the changes that are not of its ancestors.
    pub(super) async fn load_commit_tree(
        &self,
        lines: &[ImportedLine],
        name: &str,
    ) -> Result<Option<Snapshot>> {
        let id = name.split_once(':').map_or(name, |(id, _)| id);
        let candidates = lines.iter().filter(|line| line.format_node_name(id) == name);
        let candidates = candidates.filter_map(|line| {
            let index = line.graph.find_index(id)?;
            let (position, own_numbers) =
                (line.positions[index]?, line.collect_ancestor_numbers(index));
            let numbers = line.numbers.values().copied();
            let other_numbers = numbers.filter(|n| *n <= position && !own_numbers.contains(n));
            Some((Vec::from_iter(other_numbers), line, position, own_numbers))
        });
        let Some((other_numbers, line, number, own_numbers)) =
            candidates.min_by_key(|(other_numbers, ..)| other_numbers.len())
        else {
            return Ok(None);
        };
        let (directory, mut paths) = (line.format_directory(), BTreeMap::new());
        let key_prefix = fold_path(&directory);
        let reads = stream::iter(other_numbers).map(|number| self.get_change(&line.prefix, number));
        let mut reads = reads.buffer_unordered(CONCURRENT_REQUEST_COUNT);
        while let Some(details) = reads.try_next().await? {
            for path in details.versions.into_iter().map(|version| version.path) {
                if path.get_folded().starts_with(&key_prefix) {
                    paths.insert(fold_path(strip_directory(&path, &directory)), path);
                }
            }
        }
        let own_numbers = &own_numbers;
        let locate_file = |(key, path)| async move {
            let log = self.get_log(&path, None).await?;
            let numbers = log.iter().filter_map(|version| line.numbers.get(&version.change));
            let number = *numbers.filter(|number| own_numbers.contains(number)).max().unwrap_or(&0);
            Result::Ok((key, FileRevision { number, tag: None }))
        };
        let files = stream::iter(paths).map(locate_file).buffer_unordered(CONCURRENT_REQUEST_COUNT);
        let older_files = files.try_collect().await?;
        Ok(Some(Snapshot { directory, number, older_files, commit: Some(name.into()) }))
    }
}
