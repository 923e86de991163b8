//! The changes and tags that importing one line of commits to a prefix still has to create.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::sync::Arc;

use deltastore_client::Progress;
use deltastore_model::limits::{AUTHOR_BYTES_MAX, MESSAGE_BYTES_MAX};
use deltastore_model::{GIT_MERGE_ATTRIBUTE, MERGE_TIME_ATTRIBUTE, VersionId, hash_import_prefix};
use deltastore_workspace::{Failure, split_entries};
use rayon::prelude::*;

use super::lfs;
use super::patterns::{OwnPaths, PatternFiles, is_pattern_file};
use crate::checkout::{ATTRIBUTES_FILE_NAME, Attributes, GitFile};
use crate::commits::LineCommit;
use crate::git::{Commit, Difference, Repository};
use crate::history::{History, Node, NodeIndex};
use crate::imported::{BRANCH_POINT_ATTRIBUTE, COMMIT_ATTRIBUTE, Imported, PREFIX_ATTRIBUTE};
use crate::manifest::Manifest;
use crate::times::convert_time;

/// The work for one commit.
pub(super) struct Step {
    pub commit: Commit,
    /// See `LineCommit`.
    pub merge_time_s: Option<i64>,
    /// See `LineCommit`.
    pub is_future: Option<bool>,
    /// Whether the commit starts a branch with copies of the main line's versions.
    pub is_branch_point: bool,
    pub attributes: Arc<Attributes>,
    /// The unsaved versions of each change. Only a commit that exceeds the limits needs several.
    pub changes: Vec<Vec<NodeIndex>>,
    pub tags: Vec<(String, Manifest)>,
    /// The length of `History::nodes` after this commit.
    pub node_count: usize,
}

pub(super) struct Plan {
    pub history: History,
    pub steps: Vec<Step>,
    /// The number of the last change under the prefix that the plan accounts for.
    pub base_number: u64,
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

impl Step {
    /// Returns the attributes of all versions of this commit under `prefix`.
    pub fn create_attributes(&self, prefix: &str) -> BTreeMap<String, String> {
        let (commit, prefix_hash) = (&self.commit, hash_import_prefix(prefix));
        let attributes = [
            (COMMIT_ATTRIBUTE, Some(commit.id.clone())),
            (PREFIX_ATTRIBUTE, Some(prefix_hash.clone())),
            (BRANCH_POINT_ATTRIBUTE, self.is_branch_point.then_some(prefix_hash)),
            (GIT_MERGE_ATTRIBUTE, (commit.parents.len() > 1).then(|| commit.id.clone())),
            (MERGE_TIME_ATTRIBUTE, self.merge_time_s.map(|time| convert_time(time).to_string())),
        ];
        attributes.into_iter().filter_map(|(name, value)| Some((name.into(), value?))).collect()
    }
}

/// Splits the nodes of `step`, from `start` on. At a branch point they are copies from `main_prefix`.
fn split_into_changes(
    history: &History,
    (step, start): (&Step, NodeIndex),
    main_prefix: &str,
) -> Vec<Vec<NodeIndex>> {
    let attributes = step.create_attributes(&history.prefix);
    let attribute_bytes: usize =
        attributes.iter().map(|(name, text)| name.len() + text.len()).sum();
    let count_variable_bytes = |node: &Node| {
        let source_bytes = match node.copied_from {
            _ if step.is_branch_point => main_prefix.len() + history.get_git_path(node).len(),
            Some(source) => history.nodes[source].path.as_str().len(),
            None => 0,
        };
        node.path.as_str().len()
            + source_bytes
            + attribute_bytes
            + size_of::<VersionId>() * node.parents.len()
    };
    let byte_counts = Vec::from_iter(history.nodes[start..].iter().map(count_variable_bytes));
    let parts = split_entries(&byte_counts).into_iter();
    let is_pending = |node: &NodeIndex| history.nodes[*node].is_pending();
    parts.map(|part| (start + part.start..start + part.end).filter(is_pending).collect()).collect()
}

fn list_truncations(commit: &Commit) -> impl Iterator<Item = Failure> {
    let fields = [
        ("message", commit.message.len(), MESSAGE_BYTES_MAX),
        ("author", commit.author.len(), AUTHOR_BYTES_MAX),
    ];
    fields.into_iter().filter(|(_, size, limit)| size > limit).map(|(name, size, limit)| Failure {
        path: commit.id.clone(),
        message: format!("the commit's {name} is truncated from {size} bytes to at most {limit}"),
    })
}

impl Plan {
    /// `commits` come from `list_line`, and `tags` has the names for each commit.
    pub fn create(
        repository: &Repository,
        mut history: History,
        commits: Vec<LineCommit>,
        (branch_point, main_prefix): (Option<&str>, &str),
        tags: &HashMap<String, Vec<String>>,
        imported: &Imported,
    ) -> io::Result<Self> {
        let git_commits = Vec::from_iter(commits.iter().map(|line| &line.commit));
        let inputs = repository.list_differences(&git_commits)?;
        let last_children: HashMap<_, _> = (git_commits.iter().enumerate())
            .flat_map(|(index, commit)| commit.parents.iter().map(move |id| (id.clone(), index)))
            .collect();
        let mut trees = HashMap::<String, (Manifest, Arc<Attributes>, OwnPaths)>::new();
        let no_versions = HashMap::new();
        let mut steps = Vec::new();
        let mut pattern_files = PatternFiles::new(repository);
        for (line_commit, mut differences) in commits.into_iter().zip(inputs) {
            let LineCommit { commit, merge_time_s, is_future, is_complete } = line_commit;
            let affects_other_files = |file: &Difference| {
                file.strip_file_name(ATTRIBUTES_FILE_NAME).is_some()
                    || (file.blob.is_none() && is_pattern_file(file))
            };
            let first_parent = commit.parents.first();
            let mut own_paths = first_parent.map(|id| trees[id].2.clone()).unwrap_or_default();
            let source = first_parent.filter(|_| !differences.iter().any(affects_other_files));
            let attributes = match source {
                Some(parent) => trees[parent].1.clone(),
                None => read_attributes(repository, &commit, &mut differences)?,
            };
            // This also fetches the attribute files of a partial clone.
            let derived_files = pattern_files.derive_files(&differences, &mut own_paths)?;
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
            let stored = imported.commits.get(&commit.id).map_or(&no_versions, |c| &c.versions);
            let manifest = history.add_commit(&parents, differences, stored, is_complete);
            let names = tags.get(&commit.id).into_iter().flatten();
            let tags = names.map(|name| (name.clone(), manifest.clone())).collect();
            trees.insert(commit.id.clone(), (manifest, attributes.clone(), own_paths));
            let is_branch_point = branch_point == Some(&commit.id);
            let node_count = history.nodes.len();
            let mut step = Step {
                commit,
                merge_time_s,
                is_future,
                is_branch_point,
                attributes,
                changes: Vec::new(),
                tags,
                node_count,
            };
            step.changes = split_into_changes(&history, (&step, start), main_prefix);
            if step.changes.iter().any(|nodes| !nodes.is_empty()) {
                history.warnings.extend(list_truncations(&step.commit));
            }
            steps.push(step);
        }
        if let Some(tip) = steps.last() {
            history.report_stale_files(&trees[&tip.commit.id].0);
        }
        history.foreign_deletions = imported.foreign_deletions.clone();
        history.failures.append(&mut pattern_files.failures);
        history.warnings.append(&mut pattern_files.warnings);
        Ok(Self { history, steps, base_number: imported.number })
    }

    pub fn find_step(&self, commit: &str) -> Option<&Step> {
        self.steps.iter().find(|step| step.commit.id == commit)
    }

    pub fn get_branch_point(&self) -> Option<&str> {
        self.steps.iter().find(|step| step.is_branch_point).map(|step| &*step.commit.id)
    }

    pub fn has_unsaved_versions(&self) -> bool {
        self.steps.iter().flat_map(|step| &step.changes).any(|nodes| !nodes.is_empty())
    }

    /// Returns an imported commit that this line lacks, if the line has versions to add beside it.
    /// The commits of an import to another prefix count only if they have a file of this line,
    /// which an earlier run of this line has not deleted.
    pub fn find_diverged_commit<'a>(
        &self,
        repository: &Repository,
        imported: &'a Imported,
    ) -> Option<&'a String> {
        self.has_unsaved_versions().then_some(())?;
        let ids: HashSet<_> = self.steps.iter().map(|step| &step.commit.id).collect();
        let paths: HashSet<_> = self.history.nodes.iter().map(|n| n.path.get_folded()).collect();
        let mut others = imported.commits.iter().filter(|(id, _)| !ids.contains(id));
        let diverged = others.find(|(id, commit)| {
            !commit.may_be_nested
                || commit.versions.keys().any(|path| paths.contains(path.as_str()))
                || repository.resolve_commit(id).is_ok()
        });
        let find_foreign = || {
            let mut visited_keys = HashSet::new();
            self.history.nodes.iter().rev().find_map(|node| {
                let key = node.path.get_folded();
                let commit = imported.foreign_commits.get(key)?;
                let is_live = visited_keys.insert(key) && node.blob.is_some();
                (is_live || node.is_pending()).then_some(commit)
            })
        };
        diverged.map(|(id, _)| id).or_else(find_foreign)
    }

    /// Returns the steps from the first unsaved commit on.
    pub fn list_remaining_steps(&self) -> impl Iterator<Item = &Step> {
        self.steps.iter().skip_while(|step| step.changes.iter().all(Vec::is_empty))
    }

    /// Returns the ids of the remaining commits with `merge_time_s`.
    pub fn list_merged_commits(&self) -> impl Iterator<Item = &str> {
        let steps = self.list_remaining_steps().filter(|step| step.merge_time_s.is_some());
        steps.map(|step| &*step.commit.id)
    }

    /// Fails if a blob that is to be saved does not have its id, which a checkout does not notice.
    pub fn verify_blobs(&self, repository: &Repository) -> io::Result<()> {
        let steps = self.steps.iter().filter(|step| !step.is_branch_point);
        let nodes = steps.flat_map(|step| step.changes.iter().flatten());
        let blobs = nodes.filter_map(|&node| self.history.nodes[node].blob.as_ref());
        repository.verify_blobs(blobs.filter(|blob| blob.derived_content.is_none()))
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
