//! The changes and tags that importing one line of commits to a prefix still has to create.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;

use deltastore_client::Progress;
use deltastore_workspace::{Failure, IGNORE_FILE, LOCKABLE_FILE, split_entries};
use rayon::prelude::*;

use super::lfs;
use super::patterns::PatternFiles;
use crate::checkout::{ATTRIBUTES_FILE_NAME, Attributes, GitFile};
use crate::commits::find_merge_times;
use crate::git::{Commit, Difference, Repository};
use crate::history::{History, Manifest, NodeIndex};
use crate::imported::Imported;

/// The work for one commit.
pub(super) struct Step {
    pub commit: Commit,
    /// See `find_merge_times`.
    pub merge_time_s: Option<i64>,
    /// Whether the commit starts a branch with copies of the main line's versions.
    pub is_branch_point: bool,
    pub attributes: Arc<Attributes>,
    /// The versions of each change. A commit needs several only if it exceeds the limits of one.
    pub changes: Vec<Vec<NodeIndex>>,
    pub tags: Vec<(String, Manifest)>,
}

pub(super) struct Plan {
    pub history: History,
    pub steps: Vec<Step>,
}

/// Returns the attributes of `commit`, and adds its unchanged files to `differences`, since their
/// conversion may have changed.
fn read_attributes(
    repository: &Repository,
    commit: &Commit,
    differences: &mut Vec<Difference>,
) -> io::Result<Arc<Attributes>> {
    let mut tree = repository.list_tree(&commit.id)?;
    let attributes = Attributes::from_tree(repository, &tree);
    let changed: HashSet<_> = differences.iter().map(|file| &file.path).collect();
    tree.retain(|file| !changed.contains(&file.path));
    differences.extend(tree);
    Ok(attributes.into())
}

fn split_into_changes(history: &History, start: NodeIndex) -> Vec<Vec<NodeIndex>> {
    let count_bytes = |node: NodeIndex| history.nodes[node].path.as_str().len();
    let count_path_bytes =
        |node| count_bytes(node) + history.nodes[node].copied_from.map_or(0, count_bytes);
    let path_bytes: Vec<_> = (start..history.nodes.len()).map(count_path_bytes).collect();
    let parts = split_entries(&path_bytes).into_iter();
    parts.map(|part| (start + part.start..start + part.end).collect()).collect()
}

impl Plan {
    /// `commits` come from `list_line`, and `tags` has the names for each commit.
    pub fn create(
        repository: &Repository,
        prefix: &str,
        commits: Vec<Commit>,
        branch_point: Option<&str>,
        tags: &HashMap<String, Vec<String>>,
    ) -> io::Result<Self> {
        let inputs =
            repository.list_differences(&commits)?.into_iter().zip(find_merge_times(&commits));
        let last_children: HashMap<_, _> = (commits.iter().enumerate())
            .flat_map(|(index, commit)| commit.parents.iter().map(move |id| (id.clone(), index)))
            .collect();
        let mut trees = HashMap::<String, (Manifest, Arc<Attributes>)>::new();
        let (mut history, mut steps) = (History::new(prefix), Vec::new());
        let mut pattern_files = PatternFiles::new(repository);
        for (commit, (mut differences, merge_time_s)) in commits.into_iter().zip(inputs) {
            let is_attributes_file =
                |f: &Difference| f.strip_file_name(ATTRIBUTES_FILE_NAME).is_some();
            let source =
                commit.parents.first().filter(|_| !differences.iter().any(is_attributes_file));
            let attributes = match source {
                Some(parent) => trees[parent].1.clone(),
                None => read_attributes(repository, &commit, &mut differences)?,
            };
            // This also fetches the attribute files of a partial clone.
            let derived_files = pattern_files.derive_files(&differences)?;
            attributes.set_conversions(&mut differences)?;
            differences.extend(derived_files);
            if source.is_none() {
                // Otherwise memory would grow by a whole tree with each edit of the attributes.
                attributes.clear_conversions();
            }
            let parents: Vec<_> = commit.parents.iter().map(|id| trees[id].0.clone()).collect();
            for parent in commit.parents.iter().filter(|&id| last_children[id] == steps.len()) {
                trees.remove(parent);
            }
            let start = history.nodes.len();
            let manifest = history.add_commit(&parents, differences);
            let names = tags.get(&commit.id).into_iter().flatten();
            let tags = names.map(|name| (name.clone(), manifest.clone())).collect();
            trees.insert(commit.id.clone(), (manifest, attributes.clone()));
            let changes = split_into_changes(&history, start);
            let is_branch_point = branch_point == Some(&commit.id);
            steps.push(Step { commit, merge_time_s, is_branch_point, attributes, changes, tags });
        }
        history.failures.append(&mut pattern_files.failures);
        history.warnings = pattern_files.warnings;
        Ok(Self { history, steps })
    }

    /// Removes the versions that `imported` has from the changes, and returns their count.
    pub fn skip_imported(&mut self, imported: &Imported) -> usize {
        let is_imported = |step: &Step| imported.versions.contains_key(&step.commit.id);
        let Some(last_index) = self.steps.iter().rposition(is_imported) else { return 0 };
        let (history, mut existing_count) = (&mut self.history, 0);
        for (index, step) in self.steps[..=last_index].iter_mut().enumerate() {
            // A complete commit lacks the derived pattern files, and the versions in which only
            // the conversion is new, if it was imported by an earlier release or with other local
            // attributes. Adding them now would make second heads.
            let is_complete = index < last_index || step.changes.len() == 1;
            let mut is_pending = |&node: &NodeIndex| {
                let existing = imported.find_version(&step.commit.id, &history.nodes[node]);
                existing_count += usize::from(existing.is_some());
                let equal_parent = history.find_equal_parent(node);
                let path = history.nodes[node].path.as_str();
                let is_derived = equal_parent.is_some()
                    || [IGNORE_FILE, LOCKABLE_FILE].iter().any(|name| path.ends_with(name));
                if existing.is_none() && !(is_complete && is_derived) {
                    return true;
                }
                history.nodes[node].stored = existing.or_else(|| equal_parent?.stored.clone());
                false
            };
            step.changes.iter_mut().for_each(|change| change.retain(&mut is_pending));
        }
        existing_count
    }

    /// Returns an imported commit that this line lacks, if the line has versions to add beside it.
    /// Other repositories' commits count only if they changed a file of this line.
    pub fn find_diverged_commit<'a>(
        &self,
        repository: &Repository,
        imported: &'a Imported,
    ) -> Option<&'a String> {
        self.steps.iter().flat_map(|step| &step.changes).flatten().next()?;
        let ids: HashSet<_> = self.steps.iter().map(|step| &step.commit.id).collect();
        let paths: HashSet<_> = self.history.nodes.iter().map(|n| n.path.get_folded()).collect();
        let mut others = imported.versions.iter().filter(|(id, _)| !ids.contains(id));
        let diverged = others.find(|(id, versions)| {
            versions.keys().any(|path| paths.contains(path.as_str()))
                || repository.resolve_commit(id).is_ok()
        });
        diverged.map(|(id, _)| id)
    }

    pub fn list_files(&self, nodes: &[NodeIndex]) -> Vec<GitFile> {
        let nodes = nodes.iter().map(|&node| &self.history.nodes[node]);
        nodes.filter_map(|n| Some((self.history.get_git_path(n).into(), n.blob.clone()?))).collect()
    }

    /// Checks out every file that is to be saved, so that a failure comes before the first save.
    /// Returns the files that git checks out as Git LFS pointers.
    pub fn check_contents(&self, progress: &Progress) -> io::Result<Vec<Failure>> {
        let check_step = |step: &Step| {
            let result = self.check_step_contents(step);
            progress.add_bytes(1);
            result.map_err(|error| io::Error::other(format!("commit={}: {error}", step.commit.id)))
        };
        // Each checkout takes temporary disk space, so only a few run at a time.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(8).build();
        let failures: io::Result<Vec<_>> = (pool.map_err(io::Error::other)?)
            .install(|| self.steps.par_iter().map(check_step).collect());
        Ok(failures?.into_iter().flatten().collect())
    }

    fn check_step_contents(&self, step: &Step) -> io::Result<Vec<Failure>> {
        let mut failures = Vec::new();
        let changes = step.changes.iter().filter(|_| !step.is_branch_point);
        for files in changes.map(|nodes| self.list_files(nodes)).filter(|files| !files.is_empty()) {
            let checkout = step.attributes.check_out_files(&files)?;
            for (path, _) in files {
                if lfs::is_pointer(&checkout.paths[&path])? {
                    let message = "is imported as a Git LFS pointer, as git checks it out; \
                                   it lacks the attribute filter=lfs or is malformed";
                    failures.push(Failure { path, message: message.into() });
                }
            }
        }
        Ok(failures)
    }
}
