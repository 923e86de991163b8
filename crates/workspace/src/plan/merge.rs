//! From a merge of trees to a `Plan`, for the commands that bring saved changes into the working files
//! as unsaved work. Only the files that differ between `base` and `theirs` are loaded.

mod conflicts;
pub(crate) mod sides;
#[cfg(test)]
mod tests;
mod writes;

use std::collections::{BTreeSet, HashMap, HashSet};

use deltastore_client::Result;
use deltastore_model::FileId;

use crate::plan::constraints::Constraints;
use crate::plan::merge::sides::FileSides;
use crate::plan::merge_trees::{
    Merged, MergedFile, PathConflict, Side, find_path_conflicts, merge_trees,
};
use crate::plan::resolve::find_origin;
use crate::plan::text::MergedText;
use crate::plan::tree::{Tree, TreeEntry, TreePath};
use crate::plan::{Plan, WorkingFile};
use crate::prefix::Prefix;
use crate::state::file::{FileMode, FileValue, Source};
use crate::state::pending_merge::OpenConflict;

/// What to do with a file that both sides changed and that does not merge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PickPolicy {
    /// Writes conflict markers into text. For any other file, applies nothing of the change.
    #[default]
    Report,
    /// Writes conflict markers into text, and leaves any other working file as it is. Both become
    /// `MergePlan::conflicts`.
    Defer,
    /// Leaves the working file as it is.
    Keep,
    /// Replaces the working file with the change's version.
    Take,
}

#[derive(Clone, Copy, Default)]
pub struct MergeOptions {
    pub policy: PickPolicy,
    /// Lets their rename or deletion of a file apply although we have renamed it. Otherwise that is a
    /// conflict.
    pub overrides_renames: bool,
    /// Takes `ours` of the given files for `base`, so that they become `theirs`. Only paths can conflict.
    pub is_replacement: bool,
    /// See `Plan::skips_locks`.
    pub skips_locks: bool,
}

/// The result of `WorkingMerge::create_plan`.
#[derive(Default)]
pub struct MergePlan {
    pub plan: Plan,
    /// The paths at which files arrive. A directory that has only such files gets their spelling.
    pub added_paths: Vec<String>,
    /// The paths whose conflicts the policy leaves open. If there are any, `plan` is empty.
    pub unmergeable: Vec<String>,
    /// The working files that `plan` changes, and those with a conflict other than one of text.
    pub affected: Vec<WorkingFile>,
    /// What `PickPolicy::Defer` leaves open.
    pub conflicts: Vec<OpenConflict>,
}

/// A merge whose `ours` is the working tree.
pub struct WorkingMerge {
    /// The trees have the index of a file here as its id, because the caller has paired the sides. An
    /// id can be at two paths, and a branch that was stored as copies has other ids than its source.
    files: Vec<FileSides>,
    /// By key, the working files at the paths of `theirs`, present or not.
    destinations: HashMap<String, WorkingFile>,
    merged: Vec<Option<MergedFile>>,
    options: MergeOptions,
    /// By the index of the file.
    texts: HashMap<usize, MergedText>,
}

fn create_id(index: usize) -> FileId {
    FileId((index as u128).to_be_bytes())
}

fn get_index(id: FileId) -> usize {
    u128::from_be_bytes(id.0) as usize
}

fn collect_tree(entries: impl Iterator<Item = Option<TreeEntry>>) -> Tree {
    entries.enumerate().filter_map(|(index, entry)| Some((create_id(index), entry?))).collect()
}

impl WorkingMerge {
    /// `neighbors` are the working files at, above and below each path of `theirs` that is not that of
    /// `ours`. Those at such a path are needed even if they are absent.
    pub fn new(
        mut files: Vec<FileSides>,
        neighbors: Vec<WorkingFile>,
        options: MergeOptions,
    ) -> Self {
        let replaced = files.iter().filter(|_| options.is_replacement);
        let replaced = collect_tree(replaced.map(FileSides::get_our_entry));
        let ours = files.iter().filter_map(|file| Some(file.ours.as_ref()?.key.clone()));
        let mut known_keys: HashSet<_> = ours.collect();
        for working in &neighbors {
            if working.local.is_some() && known_keys.insert(working.key.clone()) {
                files.push(FileSides { base: None, ours: Some(working.clone()), theirs: None });
            }
        }
        let [base, ours, theirs] =
            [FileSides::get_base_entry, FileSides::get_our_entry, FileSides::get_their_entry]
                .map(|get_entry| collect_tree(files.iter().map(get_entry)));
        let mut tree =
            merge_trees(if options.is_replacement { &replaced } else { &base }, &ours, &theirs);
        let merged = (0..files.len()).map(|index| tree.files.remove(&create_id(index))).collect();
        let destinations = neighbors.into_iter().map(|w| (w.key.clone(), w)).collect();
        Self { files, destinations, merged, options, texts: HashMap::new() }
    }

    /// Returns the files whose contents conflict and may be merged by lines, each with its index and the
    /// saved version that its working file derives from.
    pub fn list_text_conflicts(
        &self,
        constraints: &Constraints,
    ) -> Vec<(usize, &FileSides, Source)> {
        let describe_file = |index: usize| {
            let (file, prefix) = (&self.files[index], &constraints.prefix);
            let Some(MergedFile::Present {
                content: Merged::Conflict { base: Some(_), .. }, ..
            }) = self.merged[index]
            else {
                return None;
            };
            let (base, ours, theirs) =
                (file.base.as_ref()?, file.ours.as_ref()?, file.theirs.as_ref()?);
            let origin = find_origin(prefix, &ours.file)?;
            let is_mergeable = base.source.file_id == theirs.source.file_id
                && base.value.mode != FileMode::SymbolicLink
                && !constraints.is_lockable(&ours.key)
                && !constraints.is_lockable(theirs.path.get_key().as_str());
            let source = prefix.create_source(&origin.path, Some(origin.base)).ok()??;
            is_mergeable.then_some((index, file, source))
        };
        (0..self.files.len()).filter_map(describe_file).collect()
    }

    pub fn set_text(&mut self, index: usize, text: MergedText) {
        self.texts.insert(index, text);
    }

    /// Returns whether the working file `index` has its merged text already, as after an interrupted run.
    fn has_merged_text(&self, index: usize) -> bool {
        let ours = self.files[index].ours.as_ref().and_then(WorkingFile::get_value);
        let text = self.texts.get(&index).zip(ours);
        text.is_some_and(|(text, ours)| FileValue::from_bytes(&text.bytes, ours.mode) == ours)
    }

    /// Returns what becomes of the file `index`, and whether the policy had to choose a side for that.
    /// `PickPolicy::Report` chooses ours.
    fn decide_file(&self, index: usize) -> (Option<TreeEntry>, bool) {
        let options = self.options;
        let (file, takes_theirs) = (&self.files[index], options.policy == PickPolicy::Take);
        let (base, mut has_conflict) = (file.base.as_ref(), false);
        let has_link =
            (file.get_saved_values().into_iter().chain([file.get_our_value()]).flatten())
                .any(|value| value.mode == FileMode::SymbolicLink);
        let mut choose_side = || {
            has_conflict = true;
            if takes_theirs { file.get_their_entry() } else { file.get_our_entry() }
        };
        let entry = match &self.merged[index] {
            None => None,
            Some(MergedFile::DeletionConflict { deleting_side: Side::Theirs, entry })
                if options.overrides_renames && base.is_some_and(|b| b.value == entry.value) =>
            {
                None
            }
            Some(MergedFile::DeletionConflict { .. }) => choose_side(),
            Some(MergedFile::Present { path, content, mode }) => {
                let has_markers = matches!(options.policy, PickPolicy::Report | PickPolicy::Defer);
                let text = self.texts.get(&index).filter(|text| !text.has_conflicts || has_markers);
                let content = (content.get_resolved().copied())
                    .or(text
                        .map(|text| FileValue::from_bytes(&text.bytes, FileMode::Regular).content));
                let value = match (content, mode.get_resolved().copied()) {
                    (Some(content), Some(mode)) => Some(FileValue { content, mode }),
                    // A side decides only the property that conflicts. A link's target is no content.
                    (content, mode) => {
                        choose_side().map(|TreeEntry { value, .. }| match has_link {
                            true => value,
                            false => FileValue {
                                content: content.unwrap_or(value.content),
                                mode: mode.unwrap_or(value.mode),
                            },
                        })
                    }
                };
                let path = match path {
                    Merged::Resolved(path) => Some(path.clone()),
                    // A change of case yields to ours, and to our rename.
                    Merged::Conflict { base, ours, theirs }
                        if base.iter().chain([ours]).any(|p| p.get_key() == theirs.get_key()) =>
                    {
                        Some(ours.clone())
                    }
                    Merged::Conflict { theirs, .. } if options.overrides_renames => {
                        Some(theirs.clone())
                    }
                    Merged::Conflict { .. } => choose_side().map(|entry| entry.path),
                };
                path.zip(value).map(|(path, value)| TreeEntry { path, value })
            }
        };
        (entry, has_conflict)
    }

    /// Makes the paths of `results` compatible. Of a file that arrives at a path and one in its way,
    /// `PickPolicy::Take` removes the second, and the others cancel the arrival of the first. Returns the
    /// files in the way.
    fn separate_paths(&self, results: &mut [Option<TreeEntry>]) -> Vec<usize> {
        let mut obstacles = Vec::new();
        loop {
            let mut has_changed = false;
            for conflict in find_path_conflicts(&collect_tree(results.iter().cloned())) {
                let ids = match conflict {
                    PathConflict::SamePath { files, .. } => files,
                    PathConflict::FileAndDirectory { file, mut descendants, .. } => {
                        descendants.insert(file);
                        descendants
                    }
                    PathConflict::DirectorySpelling { .. } => continue,
                };
                let (staying, arriving): (Vec<_>, Vec<_>) = (ids.into_iter().map(get_index))
                    .partition(|&index| self.files[index].stays_at(results[index].as_ref()));
                if self.options.policy == PickPolicy::Take
                    && !staying.is_empty()
                    && !arriving.is_empty()
                {
                    staying.iter().for_each(|&index| results[index] = None);
                } else {
                    for &index in &arriving {
                        let sides = self.files[index].get_our_entry().zip(results[index].take());
                        results[index] =
                            sides.map(|(ours, merged)| TreeEntry { path: ours.path, ..merged });
                    }
                }
                has_changed |= !arriving.is_empty();
                obstacles.extend(if staying.is_empty() { arriving } else { staying });
            }
            if !has_changed || self.options.policy == PickPolicy::Report {
                return obstacles;
            }
        }
    }

    /// Applies the options to the conflicts, and returns the writes that give the working tree the result.
    pub fn create_plan(self, prefix: &Prefix) -> Result<MergePlan> {
        let decisions = (0..self.files.len()).map(|index| self.decide_file(index));
        let (mut results, conflicts): (Vec<_>, Vec<_>) = decisions.unzip();
        let mut conflicting = BTreeSet::from_iter((0..results.len()).filter(|&i| conflicts[i]));
        let decided = (self.options.policy == PickPolicy::Defer).then(|| results.clone());
        conflicting.extend(self.separate_paths(&mut results));

        let mut merge_plan = MergePlan::default();
        for (index, decided) in decided.iter().flatten().enumerate() {
            let (result, is_blocked) = (results[index].as_ref(), *decided != results[index]);
            let kind = self.classify_conflict(index, conflicts[index], is_blocked);
            merge_plan
                .conflicts
                .extend(kind.map(|kind| self.describe_conflict(index, kind, result)));
        }
        for (index, (file, result)) in self.files.iter().zip(&results).enumerate() {
            let stays = file.stays_at(result.as_ref());
            let keeps_value = result.as_ref().map(|entry| entry.value) == file.get_our_value();
            let is_open = file.ours.as_ref().is_some_and(|ours| ours.file.is_open);
            let is_repeated = self.has_merged_text(index) && (keeps_value || !is_open);
            if stays && (is_repeated || (keeps_value && !conflicting.contains(&index))) {
                continue;
            }
            let path = result.as_ref().map(|entry| &entry.path).filter(|_| !stays);
            merge_plan.added_paths.extend(path.map(|path| path.as_str().into()));
            let destination = path.map(|path| self.get_destination(path));
            merge_plan.affected.extend(file.ours.iter().cloned().chain(destination));
        }
        if self.options.policy == PickPolicy::Report && !conflicting.is_empty() {
            let paths = conflicting.into_iter().filter_map(|index| self.files[index].get_path());
            merge_plan.unmergeable =
                BTreeSet::from_iter(paths.map(String::from)).into_iter().collect();
        } else {
            merge_plan.plan = self.plan_writes(prefix, &results)?;
        }
        Ok(merge_plan)
    }

    fn get_destination(&self, path: &TreePath) -> WorkingFile {
        let mut working = self.destinations[path.get_key().as_str()].clone();
        // The state has the spelling of the last deletion.
        if working.local.is_none() && !working.file.is_tracked() {
            working.file.path = path.as_str().into();
        }
        working
    }
}
