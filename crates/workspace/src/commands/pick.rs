//! `undo` and `cherry-pick`: applying a saved change, backward or forward, to the working files.

pub(crate) mod identity;
mod matching;

use std::collections::HashMap;

use deltastore_client::{
    BranchPoint, ChangeDocument, ChangeSelector, Error, FileDifference, Result, Version,
};
use deltastore_model::{
    ContentHash, GIT_COMMIT_ATTRIBUTE, GIT_MERGE_ATTRIBUTE, GIT_PREFIX_ATTRIBUTE, VersionId,
};

use crate::commands::gate::{Command, admit_command};
use crate::commands::lost_versions::check_history;
use crate::commands::merge::{MergeOutcome, check_unpurged, merge_into_workspace};
use crate::commands::observe::{load_constraints, observe_keys};
use crate::commands::pick::identity::{find_moved_files, is_other_file};
use crate::commands::pick::matching::{
    Location, assign_working_files, locate_branch_file, locate_own_file,
};
use crate::commands::resolve::merge::merge_heads;
use crate::plan::WorkingFile;
use crate::plan::constraints::{Constraints, check_included, check_unpinned};
use crate::plan::history::collect_ancestors;
use crate::plan::merge::sides::{FileSides, SavedFile, pair_files};
use crate::plan::merge::{MergeOptions, PickPolicy};
use crate::plan::restore::create_unsynced_error;
use crate::plan::text::MergedText;
use crate::plan::tree::TreePath;
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::remote::file_roots::FileRoots;
use crate::remote::map_concurrently;
use crate::report::PickReport;
use crate::state::file::{Base, FileValue, has_content, is_conflict};
use crate::workspace::Workspace;

/// One path before and after a change is applied.
struct Edit {
    before: Option<Version>,
    after: Option<Version>,
    /// Replaces the content of `after`: what a merge would have been had it dropped nothing.
    restored_text: Option<Vec<u8>>,
}

/// Returns the edits of `change` in `source`, each from the first parent to the saved version.
/// A parent that is an ancestor of another does not count.
async fn list_edits(
    source: &Depot<'_>,
    change: ChangeSelector,
) -> Result<(ChangeDocument, Vec<Edit>)> {
    let (cluster, prefix) = (source.cluster, source.prefix.as_str());
    let details = cluster.get_change(prefix, change).await?;
    let number = details.change.number;
    if details.versions.is_empty() {
        return Err(Error::Workspace(format!(
            "change={number} has no readable file under prefix={prefix:?}"
        )));
    }
    if details.is_partial {
        return Err(Error::Workspace(format!(
            "change={number} has files under prefix={prefix:?} that the token may not read"
        )));
    }
    let create_edit = async |FileDifference { mut from, mut to, path }: FileDifference<Version>| {
        let mut after = to.pop();
        if let Some(merge) = after.as_mut().filter(|version| version.parents.len() > 1) {
            let log = source.fetch_log(&source.prefix.get_key(&path), None).await?;
            let parents = log.iter().filter(|version| merge.parents.contains(&version.id));
            let redundant = collect_ancestors(&log, parents.flat_map(|v| v.parents.clone()));
            merge.parents.retain(|id| !redundant.contains(id));
        }
        let before = match after.as_ref().and_then(|version| version.parents.first()) {
            None => None,
            Some(&id) => match from.iter().position(|head| head.id == id) {
                Some(index) => Some(from.swap_remove(index)),
                None => Some(cluster.get_version(&path, id).await?),
            },
        };
        Result::Ok(Edit { before, after, restored_text: None })
    };
    let files = cluster.compare_trees(prefix, number - 1, number).await?;
    Ok((details.change, map_concurrently(files, create_edit).await?))
}

async fn fetch_parents(depot: &Depot<'_>, version: &Version) -> Result<Vec<Version>> {
    let get_parent = async |id: &VersionId| depot.cluster.get_version(&version.path, *id).await;
    map_concurrently(&version.parents, get_parent).await
}

/// Fails if the change `number` is or may be a merge. That has versions only of the files whose histories it
/// joins, and any of their parents could be meant.
async fn refuse_merge(source: &Depot<'_>, number: u64, edits: &[Edit]) -> Result<()> {
    let create_refusal = |cause: &str| {
        Error::NeedsDecision(format!(
            "change={number} {cause}, so nothing was applied; cherry-pick the merged changes, \
             which `deltastore changes` lists before it, or add --force to apply its difference \
             from each file's first parent"
        ))
    };
    let versions = Vec::from_iter(edits.iter().flat_map(|edit| &edit.after));
    if let Some(commit_id) = versions.first().and_then(|v| v.attributes.get(GIT_COMMIT_ATTRIBUTE)) {
        // The copies in a branch keep the attributes of their sources, which may be of several commits.
        let has_commit_id =
            |name| versions.iter().all(|version| version.attributes.get(name) == Some(commit_id));
        if has_commit_id(GIT_MERGE_ATTRIBUTE) {
            return Err(create_refusal("is a merge in git"));
        } else if has_commit_id(GIT_COMMIT_ATTRIBUTE)
            && !versions[0].attributes.contains_key(GIT_PREFIX_ATTRIBUTE)
        {
            return Err(create_refusal("may be a merge in git, which its import did not record"));
        }
    }
    // The ancestry of a file's path has the merges into all of its directories.
    let path = versions.first().map(|version| format!("{}/", version.path));
    let points = [BranchPoint { directory: path.unwrap_or(source.prefix.as_str().into()), number }];
    if source.cluster.load_merge_graph(&points).await?.is_merge(&points[0].directory, number) {
        return Err(create_refusal("is a merge of branches"));
    }
    for merge in versions.into_iter().filter(|version| version.parents.len() > 1) {
        if is_conflict(&source.prefix.convert_versions(&fetch_parents(source, merge).await?)) {
            return Err(create_refusal(&format!("is a merge of path={:?}", merge.path)));
        }
    }
    Ok(())
}

/// If `edit` merged heads that differ, returns the text that has the edits of all. Fails if there is
/// none, or if the merge dropped nothing.
async fn find_dropped_text(
    depot: &Depot<'_>,
    constraints: &Constraints,
    edit: &Edit,
) -> Result<Option<Vec<u8>>> {
    let Some(merge) = edit.after.as_ref().filter(|version| version.parents.len() > 1) else {
        return Ok(None);
    };
    let key = depot.prefix.get_key(&merge.path);
    let heads = depot.prefix.convert_versions(&fetch_parents(depot, merge).await?);
    if !is_conflict(&heads) {
        return Ok(None);
    }
    let merged = match constraints.is_lockable(&key) || merge.deleted {
        true => None,
        false => merge_heads(depot, &key, &Vec::from_iter(&heads)).await?,
    };
    let drops_edits = |text: &MergedText| {
        !text.has_conflicts && merge.hash != Some(ContentHash::compute(&text.bytes))
    };
    if let Some(text) = merged.map(|merged| merged.text).filter(drops_edits) {
        return Ok(Some(text.bytes));
    }
    let ids = Vec::from_iter(
        heads
            .iter()
            .filter(|head| head.base.value.is_some())
            .map(|head| format!("{:.12}", head.base.id)),
    );
    Err(Error::Workspace(format!(
        "the change merged heads of path={:?}, and cannot be undone without choosing one; run \
         `deltastore restore PATH --version ID` with one of {}",
        depot.prefix.get_relative_path(&merge.path),
        ids.join(", ")
    )))
}

/// Reverses `change` in the working files. Later edits of the same text files are kept, and so are
/// later renames. Undoing a merge restores the lines that it dropped.
pub async fn undo_change(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    change: ChangeSelector,
    policy: PickPolicy,
) -> Result<PickReport> {
    admit_command(workspace, Some(depot), Command::Modify).await?;
    check_history(workspace, depot).await?;
    let depot_prefix = workspace.get_prefix().split_inclusive('/').next().unwrap_or_default();
    let (whole, (change, edits)) = futures::try_join!(
        depot.cluster.get_change(depot_prefix, change.clone()),
        list_edits(depot, change)
    )?;
    if whole.is_partial || edits.len() < whole.versions.len() {
        return Err(Error::Workspace(format!(
            "change={} also has files outside prefix={:?}; undo it in a workspace with all of them",
            change.number,
            workspace.get_prefix()
        )));
    }
    let constraints = load_constraints(workspace)?;
    let reverse_edit = async |edit: Edit| {
        let restored_text = find_dropped_text(depot, &constraints, &edit).await?;
        Ok(Edit { before: edit.after, after: edit.before, restored_text })
    };
    let edits = map_concurrently(edits, reverse_edit).await?;
    apply_edits(workspace, [depot, depot], &constraints, change, edits, policy).await
}

/// Applies the part of `change` under `source`, another branch, to the working files. A merge needs
/// `is_forced`.
pub async fn pick_change(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    source: &str,
    change: ChangeSelector,
    policy: PickPolicy,
    is_forced: bool,
) -> Result<PickReport> {
    admit_command(workspace, Some(depot), Command::Modify).await?;
    check_history(workspace, depot).await?;
    let (source, constraints) =
        (Depot::new(depot.cluster, Prefix::parse(source)?), load_constraints(workspace)?);
    let (change, edits) = list_edits(&source, change).await?;
    if !is_forced {
        refuse_merge(&source, change.number, &edits).await?;
    }
    apply_edits(workspace, [depot, &source], &constraints, change, edits, policy).await
}

/// A working file that is outdated, or that lacks the head with the version `start_id`, could make a change
/// from that version look as if it were already applied.
async fn check_synced(
    depot: &Depot<'_>,
    start_id: Option<VersionId>,
    working @ WorkingFile { key, file, .. }: &WorkingFile,
) -> Result<()> {
    let heads = depot.fetch_heads(key).await?;
    if let Some(start_id) = start_id.filter(|_| is_conflict(&heads)) {
        let ancestry = depot.fetch_ancestry(key).await?;
        let head_ids = heads.iter().flat_map(|head| head.parents.iter().chain([&head.base.id]));
        let has_start = |ids: Vec<_>| ancestry.collect_ancestors(&ids).contains(&start_id);
        if has_start(head_ids.copied().collect()) && !has_start(file.get_parents()) {
            return Err(create_unsynced_error(&file.path, &heads));
        }
    }
    if (!has_content(&heads) && file.base.is_none())
        || heads.iter().any(|head| head.base.value == file.get_base_value())
    {
        return Ok(());
    }
    check_unpurged(depot, working).await?;
    Err(create_unsynced_error(&file.path, &heads))
}

/// Which working files `locate_files` refuses if they need a sync.
pub(crate) struct SyncCheck {
    /// The versions that the change starts from, by key.
    pub start_ids: HashMap<String, VersionId>,
    /// Whether an edit may be applied to an outdated file that has the content from which it starts.
    pub allows_outdated_start: bool,
}

/// Sets `ours` of each of `files`, whose versions are those of `source`.
pub(crate) async fn locate_files(
    workspace: &Workspace,
    [depot, source]: [&Depot<'_>; 2],
    constraints: &Constraints,
    files: &mut Vec<FileSides>,
    sync_check: Option<&SyncCheck>,
) -> Result<()> {
    // Where one file replaces another, the workspace may have each of them anywhere.
    let take_replacement = |FileSides { base, theirs, .. }: &mut FileSides| {
        let id = base.as_ref()?.source.file_id;
        theirs.take_if(|theirs| theirs.source.file_id != id && !theirs.source.path.is_shelf_path())
    };
    let replacements = Vec::from_iter(files.iter_mut().filter_map(take_replacement));
    files.extend(
        replacements
            .into_iter()
            .map(|theirs| FileSides { theirs: Some(theirs), ..Default::default() }),
    );
    let roots = &FileRoots::new(depot.cluster);
    let moved_keys = find_moved_files(&workspace.state, [depot, source], roots, files).await?;
    for (&index, key) in &moved_keys {
        // A file that the change adds is here already, and keeps its path.
        if let FileSides { base: None, theirs: Some(theirs), .. } = &mut files[index] {
            theirs.path = TreePath::new(workspace.state.find_file(key, key)?.path);
        }
    }
    let locate_file = async |(index, file): (usize, &FileSides)| {
        let is_moved = moved_keys.contains_key(&index);
        let mut location = match moved_keys.get(&index) {
            Some(key) => observe_keys(workspace, [&**key])?.remove(0).into(),
            None if source.prefix == depot.prefix => {
                locate_own_file(workspace, depot, file).await?
            }
            None => locate_branch_file(workspace, depot, source, file).await?,
        };
        if !is_moved && !location.is_unrelated {
            location.is_unrelated = is_other_file(depot, roots, file, &location.working).await?;
        }
        let Location { working, .. } = &location;
        check_included(&constraints.included, &working.key, &working.file.path)?;
        check_unpinned(&constraints.prefix, &constraints.pins, [&*working.key].into_iter())?;
        let has_start = working.get_value() == file.get_saved_values()[0] && !file.is_renamed();
        if let Some(SyncCheck { start_ids, allows_outdated_start }) = sync_check
            && !(*allows_outdated_start && has_start)
        {
            let start = file.base.as_ref().or(file.theirs.as_ref());
            let start_id = start.and_then(|saved| start_ids.get(saved.get_key()));
            check_synced(depot, start_id.copied(), working).await?;
        }
        Ok(location)
    };
    let locations = map_concurrently(files.iter().enumerate(), locate_file).await?;
    assign_working_files(workspace, files, &locations)
}

async fn apply_edits(
    workspace: &mut Workspace,
    [depot, source]: [&Depot<'_>; 2],
    constraints: &Constraints,
    change: ChangeDocument,
    edits: Vec<Edit>,
    policy: PickPolicy,
) -> Result<PickReport> {
    let convert_version = |version: Version| {
        let path = source.prefix.get_relative_path(&version.path);
        SavedFile::new(path, version.path.clone(), Base::from_version(&version))
    };
    let (mut base, mut theirs, mut start_ids) = (Vec::new(), Vec::new(), HashMap::new());
    for Edit { before, after, restored_text: text } in edits {
        start_ids.extend(before.as_ref().map(|v| (source.prefix.get_key(&v.path), v.id)));
        base.extend(before.and_then(convert_version));
        theirs.extend(after.and_then(convert_version).map(|saved| {
            let value = text.as_ref().map(|text| FileValue::from_bytes(text, saved.value.mode));
            SavedFile { value: value.unwrap_or(saved.value), text, ..saved }
        }));
    }
    let mut files = pair_files(base, theirs);
    let sync_check = SyncCheck { start_ids, allows_outdated_start: false };
    locate_files(workspace, [depot, source], constraints, &mut files, Some(&sync_check)).await?;
    let options = MergeOptions { policy, overrides_renames: true, ..MergeOptions::default() };
    let MergeOutcome { conflicts, unmergeable, edit } =
        merge_into_workspace(workspace, depot, constraints, files, options).await?;
    Ok(PickReport { change, conflicts, unmergeable, edit })
}
