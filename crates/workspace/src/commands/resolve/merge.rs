//! Merging the heads of a text file.

use deltastore_client::{Result, ignore_error};
use deltastore_model::{ContentHash, ErrorCode};

use crate::commands::executor::execute_plan;
use crate::commands::observe::{list_undecided_paths, load_constraints, read_local_text};
use crate::commands::resolve::ResolveOptions;
use crate::commands::resolve::ancestors::{Ancestors, Text, read_text};
use crate::plan::resolve::{
    create_merge_write, find_decided_heads, find_origin, has_changed_value, is_replaceable_merge,
    list_mergeable_heads,
};
use crate::plan::text::{
    MergedText, has_conflict_markers, has_merged_lines, keeps_only_our_lines, merge_modes,
    merge_texts, select_our_sections, split_marked_text,
};
use crate::plan::{Plan, WorkingFile};
use crate::remote::depot::Depot;
use crate::report::SaveReport;
use crate::state::file::{FileMode, FileValue, Head};
use crate::state::pending::MergeSource;
use crate::state::setting;
use crate::workspace::Workspace;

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
    /// The base, ours and theirs of the last step.
    inputs: [Vec<u8>; 3],
}

/// Merges each of `others`, which is a base and a text, into `ours`.
fn merge_all((bytes, mode): Text, others: Vec<[Text; 2]>) -> MergedHeads {
    let text = MergedText { bytes, ..MergedText::default() };
    let mut merged = MergedHeads { text, mode, inputs: Default::default() };
    for [(base, base_mode), (theirs, mode)] in others {
        let mut text = merge_texts(&base, &merged.text.bytes, &theirs);
        text.has_conflicts |= merged.text.has_conflicts;
        let inputs = [base, merged.text.bytes, theirs];
        merged = MergedHeads { text, mode: merge_modes(base_mode, merged.mode, mode), inputs };
    }
    merged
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
        others.push([base.unwrap_or_default(), theirs]);
    }
    Ok(Some(merge_all(ours, others)))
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
                others.push([base.unwrap_or_default(), theirs]);
                merged_ids.push(head.base.id);
            }
            Some(None) => return Ok(None),
            None => {}
        }
    }
    Ok((!others.is_empty()).then(|| merge_all(ours, others)))
}

/// What a working file without conflict markers shows about the merge that was written into it.
#[derive(PartialEq)]
pub enum MergeOutcome {
    Complete,
    /// It lacks an edit that overlaps nothing, as when an editor wrote the text from before the merge.
    Incomplete,
    /// It has nothing of the other heads: a decision, or the text from before the merge.
    Ambiguous,
}

/// Classifies `working`, into which `heads` were merged as `source` records.
pub async fn classify_merge(
    workspace: &Workspace,
    depot: &Depot<'_>,
    working: &WorkingFile,
    heads: &[Head],
    source: Option<&MergeSource>,
) -> Result<MergeOutcome> {
    let is_edited = |(bytes, _): &Text| {
        source.is_none_or(|source| source.merged_hash != ContentHash::compute(bytes))
    };
    let Some((edited, mode)) = read_working_text(workspace, working)?.filter(is_edited) else {
        return Ok(MergeOutcome::Complete);
    };
    let origin = find_origin(&workspace.prefix, &working.file);
    let origin = source.map_or(&origin, |source| &source.origin);
    let merge_into = async |bytes: &Vec<u8>| -> Result<_> {
        let merged = merge_into_edit(depot, &working.key, ((bytes.clone(), mode), origin), heads);
        Ok(merged.await?.map_or_else(|| bytes.clone(), |merged| merged.text.bytes))
    };
    // Conflict markers add a line ending to an unterminated last line.
    let has_only_overlaps = |merged: &[u8], ours: &[u8]| {
        select_our_sections(merged.into()).trim_ascii_end() == ours.trim_ascii_end()
    };
    let (remerged, is_ambiguous) = match source.and_then(|source| source.text.as_ref()) {
        Some(before) => {
            let marked = merge_into(before).await?;
            let is_ambiguous = keeps_only_our_lines(before, &edited, &marked)
                || (has_only_overlaps(&marked, before)
                    && !merge_texts(before, &edited, &marked).has_conflicts);
            let automatic = select_our_sections(marked.clone());
            // A merge may misalign repeated lines, so it is asked only if a line is missing or back.
            match has_merged_lines([before, &marked, &automatic], &edited) {
                true => (edited.clone(), is_ambiguous),
                false => (merge_texts(before, &edited, &automatic).bytes, is_ambiguous),
            }
        }
        None => (merge_into(&edited).await?, false),
    };
    Ok(if !has_conflict_markers(&edited) && !has_only_overlaps(&remerged, &edited) {
        MergeOutcome::Incomplete
    } else if is_ambiguous {
        MergeOutcome::Ambiguous
    } else {
        MergeOutcome::Complete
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
    let Some((bytes, mode)) = read_working_text(workspace, working)? else { return Ok(None) };
    let merged = match source.filter(|source| source.merged_hash == ContentHash::compute(&bytes)) {
        Some(MergeSource { origin, text: Some(text), .. }) => {
            merge_into_edit(depot, &working.key, ((text.clone(), mode), origin), heads).await?
        }
        _ => None,
    };
    let inputs = merged.map(|merged| merged.inputs).or_else(|| split_marked_text(&bytes));
    let text = MergedText { bytes, has_conflicts: true, ..MergedText::default() };
    Ok(inputs.map(|inputs| MergedHeads { text, mode, inputs }))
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
        let origin = find_origin(&workspace.prefix, &working.file);
        let merged = merge_into_edit(depot, &working.key, (ours.clone(), &origin), heads);
        let Some(mut merged) = merged.await? else { return Ok(None) };
        merged.text.has_edits = true;
        (merged, origin, Some(ours))
    } else {
        return Ok(None);
    };
    let merged_hash = ContentHash::compute(&merged.text.bytes);
    Ok(Some((merged, MergeSource { origin, text: ours.map(|(bytes, _)| bytes), merged_hash })))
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
    let (marked, undecided) = (
        workspace.state.get_or_default(setting::CONFLICT_MARKERS)?,
        list_undecided_paths(workspace, &files)?,
    );
    let mut sources = workspace.state.get_or_default(setting::MERGE_SOURCES)?;
    for working in files.into_iter().filter(|working| !constraints.is_lockable(&working.key)) {
        let (key, path, source) = (&working.key, &working.file.path, sources.get(&working.key));
        let (merged, heads) = if undecided.contains(path) {
            let heads = marked.get(key).map(|merge| merge.heads.clone()).unwrap_or_default();
            if options.tool.is_none() || heads.is_empty() {
                report.overlapping.extend((!options.is_forced).then(|| path.clone()));
                continue;
            }
            let Some(mut merged) = reopen_merge(workspace, depot, &working, &heads, source).await?
            else {
                report.add_refusal(
                    path,
                    "A set of its conflict markers is incomplete. Remove the rest of that set, and \
                     run the command again.",
                );
                continue;
            };
            merged.text.has_edits = !is_replaceable_merge(&marked, &working);
            (merged, heads)
        } else if let Some(heads) = find_decided_heads(&marked, key) {
            let outcome = classify_merge(workspace, depot, &working, heads, source);
            if !options.is_forced && outcome.await? == MergeOutcome::Incomplete {
                report.add_refusal(path, "It lacks merged edits that overlap nothing, as when an editor kept the earlier text \
                     loaded. Run `deltastore save PATH -m TEXT` and resolve again to merge them, or \
                     add --force to drop them.");
            }
            continue;
        } else {
            let mut heads = working.file.shown_heads.clone();
            heads.retain(|head| head.base.value.is_some());
            let Some((merged, source)) = start_merge(workspace, depot, &working, &heads).await?
            else {
                continue;
            };
            sources.insert(key.clone(), source);
            (merged, heads)
        };
        let MergedHeads { mut text, mode, inputs: [base, ours, theirs] } = merged;
        if let Some(tool) = options.tool.filter(|_| text.has_conflicts)
            && let Some(bytes) = tool(MergeInputs {
                path,
                base: &base,
                ours: &ours,
                theirs: &theirs,
                marked: &text.bytes,
            })?
        {
            let has_conflicts = has_conflict_markers(&bytes);
            let has_edits = text.has_edits || bytes != text.bytes;
            text = MergedText { bytes, has_conflicts, has_edits, ..text };
        }
        if let Some(source) = sources.get_mut(key).filter(|_| !text.has_conflicts) {
            (source.text, source.merged_hash) = (None, ContentHash::compute(&text.bytes));
        }
        if text.has_conflicts { &mut report.overlapping } else { &mut report.merged }
            .push(path.clone());
        report.updated.extend(working.file.is_open.then(|| path.clone()));
        plan.writes.push(create_merge_write(working, MergedText { heads, ..text }, mode));
    }
    if !plan.writes.is_empty() {
        plan.update.put_setting(setting::MERGE_SOURCES, &sources);
        report.failures = execute_plan(workspace, Some(depot), plan).await?.failures;
    }
    Ok(())
}
