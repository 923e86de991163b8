//! The three saved trees of a merge of branches, without the files that are equal in all of them.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::{BranchPoint, Error, MergeGraph, Result, Tree, Version};
use deltastore_model::{ErrorCode, FileId};

use crate::commands::branch_merge::matching::{Triple, match_trees};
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

/// The common ancestor of a merge. After merges that crossed, there are several, and it is their merge.
enum BasePlan {
    Empty,
    Saved(BranchPoint),
    /// A base and two sides.
    Merged(Box<[BasePlan; 3]>),
}

impl BasePlan {
    /// Adds the saved trees that it needs to `points`.
    fn new(graph: &MergeGraph, bases: &[BranchPoint], points: &mut BTreeSet<BranchPoint>) -> Self {
        points.extend(bases.iter().cloned());
        match bases {
            [] => Self::Empty,
            [base] => Self::Saved(base.clone()),
            _ => {
                let (left, right) = bases.split_at(bases.len() - 1);
                let parts = [&graph.find_bases(left, right)[..], left, right];
                Self::Merged(parts.map(|bases| Self::new(graph, bases, points)).into())
            }
        }
    }
}

/// By key, the newest head with content, and whether the heads conflict.
type Files = BTreeMap<String, (Option<SavedFile>, bool)>;

/// The source's tree, and the difference of each other tree from it.
struct LoadedTrees<'a> {
    depot: &'a Depot<'a>,
    roots: FileRoots<'a>,
    source_files: Files,
    differences: BTreeMap<BranchPoint, (Tree, Files)>,
}

/// The files that a merge changes or that conflict.
pub struct Differences {
    pub files: Vec<Triple>,
    /// Whether the source differs from the base at all.
    pub has_source_changes: bool,
}

impl LoadedTrees<'_> {
    fn convert_heads(&self, prefix: &Prefix, heads: &[Version]) -> (Option<SavedFile>, bool) {
        let newest = heads.iter().rfind(|head| !head.deleted).and_then(|head| {
            self.roots.add_version(head);
            let path = prefix.get_relative_path(&head.path);
            SavedFile::new(path, head.path.clone(), Base::from_version(head))
        });
        let value = newest.as_ref().map(|file| file.value);
        (newest, heads.iter().any(|head| FileValue::from_version(head) != value))
    }

    fn find_file(&self, point: &BranchPoint, key: &str) -> Option<&(Option<SavedFile>, bool)> {
        self.differences[point].1.get(key).or(self.source_files.get(key))
    }

    fn get_tree(&self, point: &BranchPoint) -> PartialTree<'_> {
        let keys = self.source_files.keys();
        let files = keys.filter_map(|key| self.find_file(point, key)?.0.clone()).collect();
        PartialTree { files, tree: Some(&self.differences[point].0) }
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
        let MergedFile::Present { path, content, mode } = merged else { return Ok(base) };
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
                _ => base.clone(),
            };
        }
        Ok(file.map(|mut file| {
            let path = path.get_resolved().or(base.as_ref().map(|base| &base.path));
            file.path = path
                .cloned()
                .unwrap_or_else(|| TreePath::new(format!("{} (conflict)", file.path.as_str())));
            file.value.mode = mode.get_resolved().copied().unwrap_or(file.value.mode);
            file
        }))
    }

    async fn build_base(&self, plan: &BasePlan) -> Result<PartialTree<'_>> {
        let plans = match plan {
            BasePlan::Empty => return Ok(PartialTree { files: Vec::new(), tree: None }),
            BasePlan::Saved(point) => return Ok(self.get_tree(point)),
            BasePlan::Merged(plans) => plans,
        };
        let build_part = async |index: usize| Box::pin(self.build_base(&plans[index])).await;
        let parts = [build_part(0).await?, build_part(1).await?, build_part(2).await?];
        let (tree, triples) = (parts[1].tree, match_trees(self.depot, &self.roots, parts).await?);
        let files = map_concurrently(triples, async |triple| self.merge_base_file(triple).await);
        Ok(PartialTree { files: files.await?.into_iter().flatten().collect(), tree })
    }

    /// Fails if `file`, which is in the tree of `point`, has unmerged heads there.
    fn check_heads(&self, point: &BranchPoint, file: Option<&SavedFile>) -> Result<()> {
        match file.filter(|file| self.find_file(point, file.get_key()).is_some_and(|f| f.1)) {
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
fn check_source_paths(source: &BranchPoint, files: &[Triple]) -> Result<()> {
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

async fn open_tree(depot: &Depot<'_>, graph: &MergeGraph, point: &BranchPoint) -> Result<Tree> {
    let tree = depot.cluster.open_tree(&point.directory, &graph.get_selector(point)).await?;
    if tree.is_partial {
        let message = format!("the merge needs all of directory={:?}", point.directory);
        return Err(ErrorCode::Forbidden.with_message(message).into());
    }
    Ok(tree)
}

/// Returns the files to merge from `source` into `destination`, whose merge bases are `bases`.
pub async fn load_differences<'a>(
    depot: &'a Depot<'a>,
    graph: &MergeGraph,
    bases: &[BranchPoint],
    [source, destination]: [&BranchPoint; 2],
) -> Result<Differences> {
    let mut points = BTreeSet::from([destination.clone()]);
    let plan = BasePlan::new(graph, bases, &mut points);
    points.remove(source);
    if points.iter().any(|point| graph.is_hidden(&point.directory)) {
        let message = "both branches descend from one that the token may not read whole; ask \
                       someone who may to merge them";
        return Err(ErrorCode::Forbidden.with_message(message).into());
    }
    let source_tree = open_tree(depot, graph, source).await?;
    let compare_tree = async |point: BranchPoint| {
        let tree = open_tree(depot, graph, &point).await?;
        let files = depot.cluster.compare_directories(&source_tree, &tree, !graph.has_copies());
        Ok((files.await?, point, tree))
    };
    let compared = map_concurrently(points, compare_tree).await?;
    let mut trees = LoadedTrees {
        depot,
        roots: FileRoots::new(depot.cluster),
        source_files: Files::new(),
        differences: [(source.clone(), (source_tree, Files::new()))].into(),
    };
    let source_prefix = Prefix::parse(&source.directory)?;
    for (differences, point, tree) in compared {
        let (prefix, mut files) = (Prefix::parse(&point.directory)?, Files::new());
        for file in differences {
            let to_key = file.to.first().map(|head| prefix.get_key(&head.path));
            let key = to_key.unwrap_or_else(|| source_prefix.get_key(&file.path));
            files.insert(key.clone(), trees.convert_heads(&prefix, &file.to));
            trees.source_files.insert(key, trees.convert_heads(&source_prefix, &file.from));
        }
        trees.differences.insert(point, (tree, files));
    }
    let sides =
        [trees.build_base(&plan).await?, trees.get_tree(destination), trees.get_tree(source)];
    let mut files = match_trees(depot, &trees.roots, sides).await?;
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
