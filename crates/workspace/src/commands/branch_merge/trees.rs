//! The three saved trees of a merge of branches, without the files that are equal in all of them.

mod subdirectories;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::{BranchPoint, Error, MergeGraph, Result, Tree, TreeSelector, Version};
use deltastore_model::{BaseStep, ErrorCode, FileId, Snapshot, fold_path};

use crate::commands::branch_merge::matching::{Triple, match_trees};
use crate::commands::branch_merge::trees::subdirectories::{
    add_outer_bases, join_moved_files, replace_subdirectory,
};
use crate::commands::merge::read_saved_text;
use crate::paths::list_directories;
use crate::plan::merge::sides::SavedFile;
use crate::plan::merge_trees::{MergedFile, merge_trees};
use crate::plan::text::{merge_texts, replace_markers};
use crate::plan::tree::{Tree as FileTree, TreePath};
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::remote::file_roots::FileRoots;
use crate::remote::map_concurrently;
use crate::state::file::{Base, FileValue};

/// A tree that is saved, or a merge of several.
#[derive(Clone)]
pub struct PartialTree<'a> {
    pub files: Vec<SavedFile>,
    /// The saved tree, or the first of the merged ones.
    pub tree: Option<&'a Tree>,
}

/// By key, the newest head with content, and whether the heads conflict.
type Files = BTreeMap<String, (Option<SavedFile>, bool)>;

/// The source's tree, and the difference of each other tree from it.
struct LoadedTrees<'a> {
    depot: &'a Depot<'a>,
    roots: FileRoots<'a>,
    /// See `MergeGraph::has_unrelated_ids`.
    has_unrelated_ids: bool,
    source_files: Files,
    differences: BTreeMap<TreeKey<'a>, (Tree, Files)>,
}

/// A tree, and the folded subdirectory of the merged branches that it stands for.
type TreeKey<'a> = (&'a Snapshot, &'a str);

/// The files that a merge changes or that conflict.
pub struct Differences {
    pub files: Vec<Triple>,
    /// Whether the source differs from the base at all.
    pub has_source_changes: bool,
}

/// Returns the path of `file` in a base whose parts conflict about it.
fn create_conflict_path(file: &SavedFile) -> TreePath {
    TreePath::new(format!("{} (conflict)", file.path.as_str()))
}

/// Returns `file` with a content that identifies its conflict with `other`, or with a deletion.
fn create_conflict_content(file: &SavedFile, other: Option<&SavedFile>) -> SavedFile {
    let mut contents = [Some(file), other].map(|f| format!("{:?}", f.map(|f| f.value.content)));
    contents.sort();
    file.clone().with_text(format!("The merge bases conflict: {}\n", contents.join(", ")).into())
}

impl<'a> LoadedTrees<'a> {
    fn convert_heads(
        &self,
        (prefix, subdirectory): (&Prefix, &str),
        heads: &[Version],
    ) -> (Option<SavedFile>, bool) {
        let newest = heads.iter().rfind(|head| !head.deleted).and_then(|head| {
            self.roots.add_version(head);
            let path = [subdirectory, prefix.get_relative_path(&head.path)].concat();
            SavedFile::new(&path, head.path.clone(), Base::from_version(head))
        });
        let value = newest.as_ref().map(|file| file.value);
        (newest, heads.iter().any(|head| FileValue::from_version(head) != value))
    }

    fn find_file(&self, tree: TreeKey<'a>, key: &str) -> Option<&(Option<SavedFile>, bool)> {
        self.differences[&tree].1.get(key).or(self.source_files.get(key))
    }

    fn get_tree(&self, tree: TreeKey<'a>) -> PartialTree<'_> {
        let keys = self.source_files.keys().filter(|key| key.starts_with(tree.1));
        let files = keys.filter_map(|key| self.find_file(tree, key)?.0.clone()).collect();
        PartialTree { files, tree: tree.1.is_empty().then_some(&self.differences[&tree].0) }
    }

    /// Returns the merge of one file of several bases. What conflicts equals neither side, so that the
    /// merge on this base has a conflict unless both branches have made the same decision.
    async fn merge_base_file(&self, triple: Triple) -> Result<Option<SavedFile>> {
        let id = FileId([0; 16]);
        let [base, left, right] = triple
            .each_ref()
            .map(|file| FileTree::from_iter(file.iter().map(|file| (id, file.to_entry()))));
        let Some(merged) = merge_trees(&base, &left, &right).files.remove(&id) else {
            return Ok(None);
        };
        let [base, left, right] = triple;
        let MergedFile::Present { path, content, mode } = merged else {
            let kept = left.as_ref().or(right.as_ref());
            return Ok(kept.zip(base).map(|(kept, base)| match kept.value == base.value {
                true => SavedFile { path: create_conflict_path(kept), ..kept.clone() },
                false => create_conflict_content(kept, None),
            }));
        };
        let mut sides = left.iter().chain(&right);
        let mut file =
            sides.find(|side| Some(&side.value.content) == content.get_resolved()).cloned();
        if let (None, Some(left), Some(right)) = (&file, &left, &right) {
            let read_text = async |file: Option<&SavedFile>| match file {
                Some(file) => read_saved_text(self.depot, file).await,
                None => Ok(Some(Default::default())),
            };
            file = match futures::try_join!(
                read_text(base.as_ref()),
                read_text(Some(left)),
                read_text(Some(right))
            )? {
                (Some(base), Some(ours), Some(theirs)) => Some(
                    left.clone().with_text(replace_markers(merge_texts(&base, &ours, &theirs))),
                ),
                _ => Some(create_conflict_content(left, Some(right))),
            };
        }
        Ok(file.map(|mut file| {
            file.path = path.get_resolved().cloned().unwrap_or_else(|| create_conflict_path(&file));
            file.value.mode = mode.get_resolved().copied().unwrap_or(file.value.mode);
            file
        }))
    }

    /// Returns the result of the last of `steps`, the base of `subdirectory`. `graph` names the files that
    /// a branch has left out, which it has not deleted.
    async fn build_base(
        &self,
        graph: &MergeGraph,
        subdirectory: &'a str,
        steps: &'a [BaseStep],
    ) -> Result<Vec<SavedFile>> {
        // A result is kept until its last use.
        let (mut results, mut last_uses) = (BTreeMap::<usize, PartialTree>::new(), BTreeMap::new());
        for (index, step) in steps.iter().enumerate() {
            if let BaseStep::Merged(parts) = step {
                last_uses.extend(parts.map(|part| (part, index)));
            }
        }
        let omitted_paths = graph.list_omitted_paths();
        for (index, step) in steps.iter().enumerate() {
            let result = match step {
                BaseStep::Empty => PartialTree { files: Vec::new(), tree: None },
                BaseStep::Saved(snapshot) => {
                    let mut tree = self.get_tree((snapshot, subdirectory));
                    tree.files.retain(|file| {
                        !omitted_paths.contains(&(snapshot.number, file.source.path.get_folded()))
                    });
                    tree
                }
                BaseStep::Merged(indexes) => {
                    let parts = indexes.map(|part| results[&part].clone());
                    indexes
                        .iter()
                        .filter(|part| last_uses[part] == index)
                        .for_each(|part| _ = results.remove(part));
                    let (tree, triples) = (
                        parts[1].tree,
                        match_trees(self.depot, &self.roots, parts, self.has_unrelated_ids).await?,
                    );
                    let files = map_concurrently(triples, async |triple| {
                        self.merge_base_file(triple).await
                    });
                    PartialTree { files: files.await?.into_iter().flatten().collect(), tree }
                }
            };
            results.insert(index, result);
        }
        Ok(results.pop_last().map(|(_, tree)| tree.files).unwrap_or_default())
    }

    /// Fails if `file`, which is in the tree of `point`, has unmerged heads there.
    fn check_heads(&self, point: &'a Snapshot, file: Option<&SavedFile>) -> Result<()> {
        match file.filter(|file| self.find_file((point, ""), file.get_key()).is_some_and(|f| f.1)) {
            None => Ok(()),
            Some(file) => Err(Error::NeedsDecision(format!(
                "nothing was merged, because path={:?} has unmerged heads; run `deltastore sync` \
                 and `deltastore resolve` in a workspace of {}",
                file.source.path, point.directory
            ))),
        }
    }
}

/// Fails if one of the source's `files` has the path of the directory of another. No side can be taken for
/// that conflict.
fn check_source_paths(source: &Snapshot, files: &[Triple]) -> Result<()> {
    let keys = BTreeSet::from_iter(files.iter().filter_map(|[.., f]| Some(f.as_ref()?.get_key())));
    match keys.iter().flat_map(|key| list_directories(key)).find(|key| keys.contains(key)) {
        None => Ok(()),
        Some(key) => Err(Error::NeedsDecision(format!(
            "nothing was merged, because path={key:?} is both a file and a directory in the source; \
             run `deltastore sync` and `deltastore resolve` in a workspace of {}",
            source.directory
        ))),
    }
}

async fn open_tree(depot: &Depot<'_>, snapshot: &Snapshot) -> Result<Tree> {
    let (cluster, directory) = (depot.cluster, &snapshot.directory);
    let mut tree = cluster.open_tree(directory, &TreeSelector::Number(snapshot.number)).await?;
    if tree.is_partial {
        let message = format!("the merge needs all of directory={directory:?}");
        return Err(ErrorCode::Forbidden.with_message(message).into());
    }
    let (prefix, mut groups) = (Prefix::parse(directory)?, BTreeMap::<_, Vec<_>>::new());
    for (key, file) in &snapshot.older_files {
        let revision = file.tag.as_ref().ok_or(file.number);
        groups.entry(revision).or_default().push(prefix.get_key_path(key)?);
    }
    for (revision, paths) in groups {
        let source = match revision {
            Ok(name) => cluster.open_tree(directory, &TreeSelector::Tag(name.clone())).await?,
            Err(number) => Tree::at_number(directory, number),
        };
        for mut file in cluster.get_tree_files(&source, &paths).await? {
            if snapshot.commit.is_some() {
                file.heads = Vec::from_iter(file.heads.pop());
            }
            tree.overrides.insert(file.path.get_folded().into(), file);
        }
    }
    Ok(tree)
}

/// Compares the newest tree of each directory with `source`, and each older one with the next. So the cost
/// of many trees is that of the changes between them.
async fn load_trees<'a>(
    depot: &'a Depot<'a>,
    source: &'a Snapshot,
    mut keys: BTreeSet<TreeKey<'a>>,
    [compares_ids, has_unrelated_ids]: [bool; 2],
) -> Result<LoadedTrees<'a>> {
    keys.insert((source, ""));
    let get_group = |(tree, subdirectory): TreeKey<'a>| (fold_path(&tree.directory), subdirectory);
    let mut keys = Vec::from_iter(keys);
    keys.sort_by_cached_key(|key| {
        (get_group(*key), Reverse(key.0.number), key.0.older_files.len())
    });
    let opened = map_concurrently(&keys, async |key| open_tree(depot, key.0).await).await?;
    let source_index = keys.iter().position(|key| *key == (source, "")).expect("it was inserted");
    let find_next = |index: usize| {
        let next = index.checked_sub(1).filter(|next| *next != source_index);
        next.filter(|next| get_group(keys[*next]) == get_group(keys[index]))
    };
    let compare_tree = async |index: usize| {
        let prefix = format!("{}{}", source.directory, keys[index].1);
        let from = match find_next(index) {
            _ if index == source_index => return Ok(Vec::new()),
            Some(next) => opened[next].clone(),
            None => Tree { prefix, ..opened[source_index].clone() },
        };
        depot.cluster.compare_directories(&from, &opened[index], compares_ids).await
    };
    let compared = map_concurrently(0..keys.len(), compare_tree).await?;
    let (roots, source_prefix) = (FileRoots::new(depot.cluster), Prefix::parse(&source.directory)?);
    let mut trees = LoadedTrees {
        depot,
        roots,
        has_unrelated_ids,
        source_files: Files::new(),
        differences: [].into(),
    };
    for (index, (differences, tree)) in compared.into_iter().zip(opened).enumerate() {
        let next = find_next(index).filter(|_| index != source_index);
        let mut files =
            next.map(|next| trees.differences[&keys[next]].1.clone()).unwrap_or_default();
        let to = (&Prefix::parse(&tree.prefix)?, keys[index].1);
        let from = if next.is_some() { to } else { (&source_prefix, "") };
        for file in differences {
            let head = file.to.first();
            let ((prefix, subdirectory), path) = head.map_or((from, &file.path), |h| (to, &h.path));
            let key = subdirectory.to_owned() + &prefix.get_key(path);
            files.insert(key.clone(), trees.convert_heads(to, &file.to));
            // A file of the next tree that is in no difference yet equals that of the source.
            if next.is_none() || !trees.source_files.contains_key(&key) {
                trees.source_files.insert(key, trees.convert_heads(from, &file.from));
            }
        }
        trees.differences.insert(keys[index], (tree, files));
    }
    Ok(trees)
}

/// Returns the files to merge from the first of `points` into the second.
pub async fn load_differences(
    depot: &Depot<'_>,
    graph: &MergeGraph,
    points: [&BranchPoint; 2],
) -> Result<Differences> {
    let plan = graph.plan_base(points)?;
    let [source, destination] =
        &points.map(|point| Snapshot::at_number(&point.directory, point.number));
    let mut keys = BTreeSet::from([(destination, "")]);
    for (subdirectory, steps) in &plan {
        keys.extend(steps.iter().filter_map(|step| match step {
            BaseStep::Saved(snapshot) => Some((snapshot, subdirectory.as_str())),
            _ => None,
        }));
    }
    let whole_trees = keys.iter().filter(|key| key.1.is_empty()).map(|key| key.0).chain([source]);
    let has_unrelated_ids = graph.has_unrelated_ids(whole_trees.map(|tree| &*tree.directory));
    let trees = load_trees(depot, source, keys, [!graph.has_copies(), has_unrelated_ids]).await?;
    let [ours, theirs] = [destination, source].map(|side| trees.get_tree((side, "")));
    let mut base = PartialTree { files: Vec::new(), tree: None };
    let mut replaced = Vec::new();
    for (subdirectory, steps) in &plan {
        let files = trees.build_base(graph, subdirectory, steps).await?;
        let sides = [&theirs.files[..], &ours.files];
        let outer_files = replace_subdirectory(&mut base.files, subdirectory, files, sides);
        replaced.push((subdirectory, outer_files));
    }
    let mut files =
        match_trees(depot, &trees.roots, [base, ours, theirs], has_unrelated_ids).await?;
    add_outer_bases(&trees.roots, &replaced, &mut files).await?;
    join_moved_files(&trees.roots, &Vec::from_iter(plan.keys()), &mut files).await?;
    let get_entry = |file: &Option<SavedFile>| file.as_ref().map(SavedFile::to_entry);
    files.retain(|[base, _, theirs]| get_entry(base) != get_entry(theirs));
    for [_, ours, theirs] in &files {
        trees.check_heads(destination, ours.as_ref())?;
        trees.check_heads(source, theirs.as_ref())?;
    }
    check_source_paths(source, &files)?;
    let has_source_changes = !files.is_empty();
    files.retain(|[_, ours, theirs]| get_entry(ours) != get_entry(theirs));
    Ok(Differences { files, has_source_changes })
}
