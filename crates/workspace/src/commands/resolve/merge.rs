//! Merging the heads of a text file.

pub(crate) mod tool_result;

use deltastore_client::{Result, TEXT_BYTES_MAX, ignore_error};
use deltastore_model::{ContentHash, ErrorCode};

use crate::commands::executor::execute_plan;
use crate::commands::observe::{
    classify_local_content, list_undecided_paths, load_constraints, read_local_text,
    read_marked_text,
};
use crate::commands::resolve::ResolveOptions;
use crate::commands::resolve::ancestors::{Ancestors, Text, list_deleted_edits, read_text};
use crate::commands::resolve::merge::tool_result::ToolResult;
use crate::plan::merge_outcome::{MergeOutcome, classify_text};
use crate::plan::resolve::{
    create_merge_write, find_origin, has_changed_value, is_replaceable_merge, list_mergeable_heads,
};
use crate::plan::text::{
    ContentKind, MergedText, has_conflict_markers, merge_modes, merge_texts, split_unambiguous_text,
};
use crate::plan::{Plan, WorkingFile, Write};
use crate::remote::depot::Depot;
use crate::report::SaveReport;
use crate::state::conflict::{MergeSource, WrittenMerge};
use crate::state::file::{FileMode, FileValue, Head};
use crate::state::setting;
use crate::workspace::Workspace;

const INCOMPLETE_MERGE_MESSAGE: &str = "It lacks merged edits that overlap nothing, as when an editor \
    kept the earlier text loaded. To merge them, run `deltastore save PATH -m TEXT`, or \
    `deltastore revert PATH` if it has no unsaved change, and resolve again. Or add --force to drop them.";

const MODE_CONFLICT_MESSAGE: &str = "Only some of its versions are executable, and no common ancestor \
    shows which changed. Give the working file the right mode, and run `deltastore resolve PATH`.";

const UNCLEAR_MARKERS_MESSAGE: &str = "A set of its conflict markers is incomplete, or has a second \
    line `=======`. Decide that conflict in an editor, and run the command again.";

const LARGE_TEXT_MESSAGE: &str = "A version of it exceeds the 64 MiB that can be merged by lines. Add \
    --take ID to keep one head, or --force to keep the working file, and drop the other heads' edits.";

const SAVED_UNDO_MESSAGE: &str = "One head repeats an earlier version to undo later edits, which a \
    merge would restore. Add --take ID to keep one head, or --force to keep the working file, and drop \
    the other heads' edits.";

/// The texts of a merge whose edits overlap.
pub struct MergeInputs<'a> {
    pub path: &'a str,
    pub base: &'a [u8],
    pub ours: &'a [u8],
    pub theirs: &'a [u8],
    /// The merge so far, with conflict markers.
    pub marked: &'a [u8],
}

/// Returns the text that the user decided on, or `None` if the user gave up.
pub type MergeTool<'a> = &'a dyn Fn(MergeInputs) -> Result<Option<Vec<u8>>>;

pub struct MergedHeads {
    pub text: MergedText,
    mode: FileMode,
    /// Whether a text without a base has another mode than `mode`.
    has_mode_conflict: bool,
    /// Whether `text` has lines of the user that no version has.
    has_edits: bool,
    /// See `Ancestry::has_saved_undo`.
    has_saved_undo: bool,
    ours: Vec<u8>,
    /// The base and theirs of each step.
    steps: Vec<[Vec<u8>; 2]>,
}

/// Merges each of `others`, which is a base, if there is one, and a text, into `ours`.
fn merge_all((ours, mode): Text, others: Vec<(Option<Text>, Text)>) -> MergedHeads {
    let text = MergedText { bytes: ours.clone(), ..MergedText::default() };
    let mut merged = MergedHeads {
        text,
        mode,
        has_mode_conflict: false,
        has_edits: false,
        has_saved_undo: false,
        ours,
        steps: Vec::new(),
    };
    for (base, (theirs, mode)) in others {
        merged.has_mode_conflict |= base.is_none() && mode != merged.mode;
        let (base, base_mode) = base.unwrap_or((Vec::new(), mode));
        let mut text = merge_texts(&base, &merged.text.bytes, &theirs);
        text.has_conflicts |= merged.text.has_conflicts;
        (merged.text, merged.mode) = (text, merge_modes(base_mode, merged.mode, mode));
        merged.steps.push([base, theirs]);
    }
    merged
}

/// Runs `tool` on each step of `merged` that overlaps, until one stays undecided. Returns `None` if
/// the user gave up at the first.
fn run_tool(tool: MergeTool, path: &str, merged: &MergedHeads) -> Result<Option<Vec<u8>>> {
    let (mut ours, mut has_result) = (merged.ours.clone(), false);
    for [base, theirs] in &merged.steps {
        let step = match merged.steps.len() {
            1 => merged.text.clone(),
            _ => merge_texts(base, &ours, theirs),
        };
        if !step.has_conflicts || (has_result && has_conflict_markers(&ours)) {
            ours = step.bytes;
            continue;
        }
        match tool(MergeInputs { path, base, ours: &ours, theirs, marked: &step.bytes })? {
            None if !has_result => return Ok(None),
            result => (ours, has_result) = (result.unwrap_or(step.bytes), true),
        }
    }
    Ok(Some(ours))
}

/// Merges `heads` of `key`. Returns `None` unless they are text.
pub async fn merge_heads(
    depot: &Depot<'_>,
    key: &str,
    heads: &[&Head],
) -> Result<Option<MergedHeads>> {
    let Some(ours) = read_text(depot, &heads[0].path, heads[0].base).await? else {
        return Ok(None);
    };
    let ancestors = Ancestors::fetch(depot, key, heads).await?;
    let (ids, mut bases) = (Vec::from_iter(heads.iter().map(|head| head.base.id)), Vec::new());
    for index in 1..ids.len() {
        bases.push(ancestors.read_base(&ids[..index], ids[index]).await?);
    }
    if bases.is_empty() {
        return Ok(None);
    }
    let mut others = Vec::new();
    for (head, base) in heads[1..].iter().zip(bases) {
        let Some(theirs) = read_text(depot, &head.path, head.base).await? else { return Ok(None) };
        others.push((base, theirs));
    }
    let has_saved_undo = ancestors.ancestry.has_saved_undo(&ids);
    Ok(Some(MergedHeads { has_saved_undo, ..merge_all(ours, others) }))
}

/// Returns `None` unless the working file is a regular file with text.
fn read_working_text(workspace: &Workspace, working: &WorkingFile) -> Result<Option<Text>> {
    match working.local.as_ref().filter(|local| local.value.mode != FileMode::SymbolicLink) {
        Some(local) => Ok(read_local_text(workspace, local)?.map(|text| (text, local.value.mode))),
        None => Ok(None),
    }
}

/// Merges `heads` of `key` into `ours`, which is an edit of `origin`. Returns `None` if no head has
/// another value than `origin`, or if one is not text.
async fn merge_into_edit(
    depot: &Depot<'_>,
    key: &str,
    (ours, origin): (Text, &Option<Head>),
    heads: &[Head],
) -> Result<Option<MergedHeads>> {
    let origin_value = origin.as_ref().and_then(|origin| origin.base.value);
    let (equal, different): (Vec<_>, Vec<_>) =
        heads.iter().partition(|head| head.base.value == origin_value);
    if different.is_empty() {
        return Ok(None);
    }
    let sides = Vec::from_iter(origin.iter().chain(heads));
    let (ancestors, mut others) = (Ancestors::fetch(depot, key, &sides).await?, Vec::new());
    // A head with the origin's value changes no line, but its ancestors are bases for the others.
    let mut merged_ids = Vec::from_iter(origin.iter().map(|origin| origin.base.id));
    merged_ids.extend(equal.iter().map(|head| head.base.id));
    for head in different {
        // A purged head has no lines left to lose.
        match ignore_error(read_text(depot, &head.path, head.base).await, ErrorCode::Purged)? {
            Some(Some(theirs)) => {
                let base = ancestors.read_base(&merged_ids, head.base.id).await?;
                others.push((base, theirs));
                merged_ids.push(head.base.id);
            }
            Some(None) => return Ok(None),
            None => {}
        }
    }
    let has_saved_undo = ancestors.ancestry.has_saved_undo(&merged_ids);
    Ok((!others.is_empty()).then(|| MergedHeads { has_saved_undo, ..merge_all(ours, others) }))
}

/// A merge of heads that `resolve` has written and no command has saved.
pub struct UnsavedMerge {
    pub heads: Vec<Head>,
    pub source: Option<MergeSource>,
    /// Whether the working file still has the edits of `heads`.
    pub is_complete: bool,
}

/// Returns the unsaved merge of the heads of `old`. `current` is its working file, which has another key
/// if it was moved.
pub async fn find_unsaved_merge(
    workspace: &Workspace,
    depot: &Depot<'_>,
    [old, current]: [&WorkingFile; 2],
) -> Result<Option<UnsavedMerge>> {
    // A command moves the record with the file, and another program does not.
    let merge = current.file.find_merge(&old.key).or(old.file.find_merge(&old.key));
    let Some(WrittenMerge { heads, source, .. }) = merge.cloned() else { return Ok(None) };
    let working = WorkingFile { local: current.local.clone(), ..old.clone() };
    let outcome = classify_merge(workspace, depot, &working, &heads, source.as_ref()).await?;
    let is_complete = outcome == MergeOutcome::Complete;
    Ok(Some(UnsavedMerge { heads, source, is_complete }))
}

/// Classifies `working`, into which `heads` were merged as `source` records.
async fn classify_merge(
    workspace: &Workspace,
    depot: &Depot<'_>,
    working: &WorkingFile,
    heads: &[Head],
    source: Option<&MergeSource>,
) -> Result<MergeOutcome> {
    let hash = working.get_value().map(|value| value.content.hash);
    if source.is_some_and(|source| Some(source.merged_hash) == hash) {
        return Ok(MergeOutcome::Complete);
    }
    match read_working_text(workspace, working)? {
        Some((edited, _)) => classify_result(depot, working, &edited, heads, source).await,
        None => Ok(MergeOutcome::Ambiguous),
    }
}

/// Like `classify_merge`, for the text `edited`.
async fn classify_result(
    depot: &Depot<'_>,
    working: &WorkingFile,
    edited: &[u8],
    heads: &[Head],
    source: Option<&MergeSource>,
) -> Result<MergeOutcome> {
    let origin = find_origin(&depot.prefix, &working.file);
    let origin = source.map_or(&origin, |source| &source.origin);
    let before = match (source.and_then(|source| source.text.as_deref().map(Vec::from)), origin) {
        (None, Some(origin)) => {
            let text = read_text(depot, &origin.path, origin.base).await;
            ignore_error(text, ErrorCode::Purged)?.flatten().unwrap_or_default().0
        }
        (text, _) => text.unwrap_or_default(),
    };
    let ours = (before.clone(), FileMode::default());
    Ok(match merge_into_edit(depot, &working.key, (ours, origin), heads).await? {
        Some(merged) => classify_text(&before, &merged.text.bytes, edited),
        None => MergeOutcome::Complete,
    })
}

/// Returns the working file, which has the conflict markers of a merge of `heads`, with the inputs
/// for a merge tool. Once it was edited, they are its sections, so that each has those edits.
async fn reopen_merge(
    workspace: &Workspace,
    depot: &Depot<'_>,
    working: &WorkingFile,
    heads: &[Head],
    source: Option<&MergeSource>,
) -> Result<Option<MergedHeads>> {
    let Some(local) = &working.local else { return Ok(None) };
    let Some(bytes) = read_marked_text(workspace, local)? else { return Ok(None) };
    let mode = local.value.mode;
    let merged = match source.filter(|source| source.merged_hash == ContentHash::compute(&bytes)) {
        Some(MergeSource { origin, text: Some(text), .. }) => {
            merge_into_edit(depot, &working.key, ((text.to_vec(), mode), origin), heads).await?
        }
        _ => None,
    };
    let split_text =
        || split_unambiguous_text(&bytes).map(|[base, ours, theirs]| (ours, vec![[base, theirs]]));
    let inputs = merged.map(|merged| (merged.ours, merged.steps)).or_else(split_text);
    let text = MergedText { bytes, has_conflicts: true };
    Ok(inputs.map(|(ours, steps)| MergedHeads {
        text,
        mode,
        has_mode_conflict: false,
        has_edits: false,
        has_saved_undo: false,
        ours,
        steps,
    }))
}

/// Returns whether `working` went from its parent to `sides[0]`, a head that adds nothing to that parent.
async fn is_undo(depot: &Depot<'_>, working: &WorkingFile, sides: &[&Head]) -> Result<bool> {
    let parent = sides.iter().find(|head| Some(head.base) == working.file.base);
    let Some(parent) = parent.filter(|_| has_changed_value(working)) else { return Ok(false) };
    let merged = merge_heads(depot, &working.key, &[parent, sides[0]]).await?;
    Ok(merged.map(|merged| FileValue::from_bytes(&merged.text.bytes, merged.mode))
        == parent.base.value)
}

/// Returns the merge of `heads` for `working`, which has none yet, and what it started from.
async fn start_merge(
    workspace: &Workspace,
    depot: &Depot<'_>,
    working: &WorkingFile,
    heads: &[Head],
) -> Result<Option<(MergedHeads, MergeSource)>> {
    let (merged, origin, ours) = if let Some(sides) = list_mergeable_heads(working)
        && !is_undo(depot, working, &sides).await?
    {
        let Some(merged) = merge_heads(depot, &working.key, &sides).await? else { return Ok(None) };
        // An editor may hold the working file, also if that is older than every head.
        let older = find_origin(&workspace.prefix, &working.file)
            .filter(|_| working.get_value() != sides[0].base.value);
        let ours = match read_working_text(workspace, working)? {
            None if merged.text.has_conflicts && older.is_none() => {
                read_text(depot, &sides[0].path, sides[0].base).await?
            }
            ours => ours,
        };
        (merged, older.or_else(|| Some(sides[0].clone())), ours)
    } else if working.has_unsaved_work()
        && let Some(ours) = read_working_text(workspace, working)?
    {
        // A head may be a lost ancestor or successor of a lost edit, which someone has saved again.
        let lost_parents = workspace.state.get_or_default(setting::LOST_EDIT_PARENTS)?;
        let origin = find_origin(&workspace.prefix, &working.file)
            .filter(|origin| !lost_parents.contains(&origin.base.id));
        let merged = merge_into_edit(depot, &working.key, (ours.clone(), &origin), heads);
        let Some(mut merged) = merged.await? else { return Ok(None) };
        merged.has_edits = true;
        (merged, origin, Some(ours))
    } else {
        return Ok(None);
    };
    let merged_hash = ContentHash::compute(&merged.text.bytes);
    Ok(Some((
        merged,
        MergeSource { origin, text: ours.map(|(bytes, _)| bytes.into()), merged_hash },
    )))
}

/// Returns whether `working` is text that may lack the edits of `heads`, and is too large for a merge
/// with them.
fn is_too_large_to_merge(
    workspace: &Workspace,
    working: &WorkingFile,
    heads: &[Head],
) -> Result<bool> {
    let Some(local) = &working.local else { return Ok(false) };
    let known =
        [Some(local.value), working.file.get_base_value()].map(|value| Some(value?.content));
    let contents = heads.iter().filter_map(|head| Some(head.base.value?.content));
    let size_max =
        contents.filter(|&content| !known.contains(&Some(content))).map(|c| c.size).max();
    Ok(size_max.is_some_and(|size| size.max(local.value.content.size) > TEXT_BYTES_MAX)
        && classify_local_content(workspace, local)? != ContentKind::Binary)
}

/// Writes the merge of each of `files` that is text and is not lockable. Adds to `report` the files
/// that were merged, and those that need a decision.
pub async fn merge_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    files: Vec<WorkingFile>,
    options: &ResolveOptions<'_>,
    report: &mut SaveReport,
) -> Result<()> {
    let (constraints, mut plan) = (load_constraints(workspace)?, Plan::default());
    let undecided = list_undecided_paths(workspace, &files)?;
    for working in files.into_iter().filter(|working| !constraints.is_lockable(&working.key)) {
        let (key, path) = (&working.key, &working.file.path);
        let WrittenMerge { heads, mut source, .. } =
            working.file.get_merge().cloned().unwrap_or_default();
        let (merged, heads) = if undecided.contains(path) {
            if options.tool.is_none() || heads.is_empty() {
                report.overlapping.extend((!options.is_forced).then(|| path.clone()));
                continue;
            }
            let Some(mut merged) =
                reopen_merge(workspace, depot, &working, &heads, source.as_ref()).await?
            else {
                report.add_refusal(path, UNCLEAR_MARKERS_MESSAGE);
                continue;
            };
            merged.has_edits = !is_replaceable_merge(&working);
            (merged, heads)
        } else if working.file.find_merge(key).is_some() {
            let outcome = classify_merge(workspace, depot, &working, &heads, source.as_ref());
            if !options.is_forced && outcome.await? == MergeOutcome::Incomplete {
                report.add_refusal(path, INCOMPLETE_MERGE_MESSAGE);
            }
            continue;
        } else {
            let mut sides = working.clone();
            sides.file.shown_heads.retain(|head| head.base.value.is_some());
            sides.file.shown_heads.extend(list_deleted_edits(depot, &working).await?);
            let heads = sides.file.shown_heads.clone();
            let Some((merged, start)) = start_merge(workspace, depot, &sides, &heads).await? else {
                if !options.is_forced && is_too_large_to_merge(workspace, &sides, &heads)? {
                    report.add_refusal(path, LARGE_TEXT_MESSAGE);
                }
                continue;
            };
            if merged.has_saved_undo {
                if !options.is_forced {
                    report.add_refusal(path, SAVED_UNDO_MESSAGE);
                }
                continue;
            }
            source = Some(start);
            (merged, heads)
        };
        let tool = options.tool.filter(|_| merged.text.has_conflicts);
        let tool_result = ToolResult::new(workspace, path);
        let run_steps =
            |tool| run_tool(&|inputs| tool_result.run_tool(workspace, tool, inputs), path, &merged);
        let result = tool.map(run_steps).transpose()?.flatten();
        let has_result = result.is_some();
        let (
            MergedHeads { mut text, mode, has_mode_conflict, mut has_edits, .. },
            mut is_incomplete,
        ) = (merged, false);
        let had_conflicts = text.has_conflicts;
        let base_hash = working.file.get_base_value().map(|value| value.content.hash);
        let merge_input = source.as_ref().and_then(|source| source.text.clone());
        let merge_input = merge_input.filter(|text| Some(ContentHash::compute(text)) != base_hash);
        if let Some(bytes) = result {
            let outcome = classify_result(depot, &working, &bytes, &heads, source.as_ref()).await;
            // After a failed read the result is still written, and the next command classifies it.
            is_incomplete = !options.is_forced
                && !outcome.is_ok_and(|outcome| outcome != MergeOutcome::Incomplete);
            has_edits |= bytes != text.bytes;
            text = MergedText { has_conflicts: has_conflict_markers(&bytes), bytes };
        }
        if has_mode_conflict && !options.is_forced {
            report.add_refusal(path, MODE_CONFLICT_MESSAGE);
        }
        if text.has_conflicts {
            report.overlapping.push(path.clone());
        } else if is_incomplete {
            report.add_refusal(path, INCOMPLETE_MERGE_MESSAGE);
        } else {
            report.merged.push(path.clone());
            if let Some(source) = &mut source {
                source.text.take_if(|_| !had_conflicts);
                source.merged_hash = ContentHash::compute(&text.bytes);
            }
        }
        report.updated.extend(working.file.is_open.then(|| path.clone()));
        let replaceable_hash = (!has_edits).then(|| ContentHash::compute(&text.bytes));
        let merge = WrittenMerge { heads, replaceable_hash, source };
        let write = Write { merge_input, ..create_merge_write(working, text, mode, merge) };
        match has_result {
            true => report.failures.extend(tool_result.write_file(workspace, write).await),
            false => plan.writes.push(write),
        }
    }
    if !plan.writes.is_empty() {
        report.failures.extend(execute_plan(workspace, Some(depot), plan).await?.failures);
    }
    Ok(())
}
