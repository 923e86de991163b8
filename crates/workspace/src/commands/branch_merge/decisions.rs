//! Deciding one conflict of a merge of branches, by a side or with a merge tool.

use deltastore_client::{Error, Result};

use crate::commands::merge::read_saved_text;
use crate::commands::observe::{list_undecided_paths, observe_keys, read_marked_text};
use crate::commands::resolve::merge::tool_result::ToolResult;
use crate::commands::resolve::{MergeInputs, MergeTool};
use crate::plan::merge::PickPolicy;
use crate::plan::merge::sides::{FileSides, SavedFile};
use crate::plan::resolve::find_origin;
use crate::plan::text::{MergedText, has_conflict_markers, split_unambiguous_text};
use crate::plan::{WorkingFile, WriteSource};
use crate::remote::depot::Depot;
use crate::report::MergeConflictKind;
use crate::state::file::{FileMode, FileValue};
use crate::state::pending_merge::{OpenConflict, PendingMerge};
use crate::workspace::Workspace;

/// Returns the version that `working` derives from, at the path of `working`.
fn find_saved_file(workspace: &Workspace, working: &WorkingFile) -> Option<SavedFile> {
    let origin = find_origin(&workspace.prefix, &working.file)?;
    let server_path = workspace.prefix.get_server_path(&origin.path).ok()?;
    SavedFile::new(&working.file.path, server_path, origin.base)
}

/// Returns the sides that give the file of `conflict` the source's changes, or with `PickPolicy::Keep`
/// its saved content. A content or a mode that has merged without a conflict stays.
pub fn create_sides(
    workspace: &Workspace,
    conflict: OpenConflict,
    policy: PickPolicy,
) -> Result<FileSides> {
    let mut ours = observe_keys(workspace, conflict.our_key.as_deref())?;
    ours.retain(|working| working.local.is_some());
    if policy == PickPolicy::Take {
        return Ok(FileSides { base: conflict.base, ours: ours.pop(), theirs: conflict.theirs });
    }
    if matches!(conflict.description.kind, MergeConflictKind::Renamed | MergeConflictKind::Blocked)
        && list_undecided_paths(workspace, &ours)?.is_empty()
    {
        return Ok(FileSides::default());
    }
    let Some(ours) = ours.pop() else { return Ok(FileSides::default()) };
    let Some(mut saved) = find_saved_file(workspace, &ours) else {
        return Ok(FileSides::default());
    };
    let modes = [saved.value.mode, ours.get_value().unwrap_or(saved.value).mode];
    if !modes.contains(&FileMode::SymbolicLink) {
        saved.value.mode = modes[1];
    }
    Ok(FileSides { base: None, ours: Some(ours), theirs: Some(saved) })
}

/// Returns the base, ours and theirs of `conflict`, unless one is purged.
async fn read_saved_sides(
    depot: &Depot<'_>,
    conflict: &OpenConflict,
    ours: Option<SavedFile>,
) -> Result<Option<[Vec<u8>; 3]>> {
    let mut texts = Vec::new();
    for file in [&conflict.base, &ours, &conflict.theirs].into_iter().flatten() {
        texts.extend(read_saved_text(depot, file).await?.map(Vec::from));
    }
    Ok(texts.try_into().ok())
}

/// Lets `tool` decide the overlaps in the working file of `conflict`. Returns whether none remain.
/// Once the file was edited, the tool gets its sections, so that each has those edits.
pub async fn decide_overlaps(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    merge: &PendingMerge,
    conflict: &OpenConflict,
    tool: Option<MergeTool<'_>>,
) -> Result<bool> {
    let working = observe_keys(workspace, conflict.our_key.as_deref())?.pop();
    let Some(working @ WorkingFile { local: Some(local), .. }) = &working else { return Ok(true) };
    let Some(marked) = read_marked_text(workspace, local)? else { return Ok(true) };
    let Some(tool) = tool else { return Ok(false) };
    let is_unedited = merge.files.get(&working.key).is_some_and(|f| f.value == Some(local.value));
    let saved_sides = match is_unedited {
        true => read_saved_sides(depot, conflict, find_saved_file(workspace, working)).await?,
        false => None,
    };
    let path = &working.file.path;
    let Some([base, ours, theirs]) = saved_sides.or_else(|| split_unambiguous_text(&marked)) else {
        return Err(Error::NeedsDecision(format!(
            "a set of conflict markers in path={path:?} is incomplete, or has a second line \
             `=======`; decide that conflict in an editor, and run the command again"
        )));
    };
    let inputs = MergeInputs { path, base: &base, ours: &ours, theirs: &theirs, marked: &marked };
    let result = ToolResult::new(workspace, path);
    let Some(bytes) = result.run_tool(workspace, tool, inputs)? else { return Ok(false) };
    let (value, has_conflicts) =
        (FileValue::from_bytes(&bytes, local.value.mode), has_conflict_markers(&bytes));
    let source = WriteSource::Text(MergedText { bytes, has_conflicts });
    let write = working.clone().create_write_from(working.file.clone(), Some(value), source);
    match result.write_file(workspace, write).await {
        Some(failure) => {
            Err(Error::Workspace(format!("path={:?}: {}", failure.path, failure.message)))
        }
        None => Ok(!has_conflicts),
    }
}
