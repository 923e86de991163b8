//! Merging the heads of a text file.

use deltastore_client::{Result, TEXT_BYTES_MAX, ignore_error};
use deltastore_model::ErrorCode;

use crate::commands::executor::execute_plan;
use crate::commands::observe::{list_undecided_paths, load_constraints, read_local_text};
use crate::commands::resolve::ResolveOptions;
use crate::commands::resolve::ancestors::{Ancestors, Text, read_text};
use crate::plan::resolve::{
    check_deletion, collect_head_ids, create_merge_write, find_decided_heads, find_origin,
    is_replaceable_merge, list_mergeable_heads, list_sides,
};
use crate::plan::text::{
    MergedText, has_conflict_markers, hash_lines, is_manual_merge, merge_modes, merge_texts,
};
use crate::plan::{Plan, WorkingFile};
use crate::remote::depot::Depot;
use crate::report::SaveReport;
use crate::state::file::{FileMode, Head};
use crate::state::pending::ShownText;
use crate::state::setting;
use crate::working_copy::LocalFile;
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

/// Merges `heads` of `key`. Returns `None` unless they are text, and one has a history.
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
    if bases.is_empty() || ancestors.are_unrelated(&ids) {
        return Ok(None);
    }
    let mut others = Vec::new();
    for (head, base) in heads[1..].iter().zip(bases) {
        let Some(theirs) = read_text(depot, &head.path, head.base).await? else { return Ok(None) };
        others.push([base.unwrap_or_default(), theirs]);
    }
    Ok(Some(merge_all(ours, others)))
}

/// Merges into the edited file `working` those of `heads` that the user cannot have merged by hand.
/// Returns `None` if there are none, or if they are not text.
async fn merge_into_edit(
    workspace: &Workspace,
    depot: &Depot<'_>,
    working: &WorkingFile,
    heads: &[&Head],
    shown: Option<&ShownText>,
) -> Result<Option<MergedHeads>> {
    let origin = find_origin(&workspace.prefix, &working.file);
    let sides = list_sides(&origin, heads);
    let heads = &sides[usize::from(origin.is_some())..];
    let is_regular = |local: &&LocalFile| local.value.mode != FileMode::SymbolicLink;
    let Some(local) = working.local.as_ref().filter(is_regular).filter(|_| !heads.is_empty())
    else {
        return Ok(None);
    };
    let Some(ours) = read_local_text(workspace, local)? else { return Ok(None) };
    let (ancestors, mut others) =
        (Ancestors::fetch(depot, &working.key, &sides).await?, Vec::new());
    let mut merged_ids = Vec::from_iter(origin.iter().map(|origin| origin.base.id));
    for head in heads {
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
    let head_ids = collect_head_ids(&working.file.shown_heads);
    if let Some(shown) = shown.filter(|shown| shown.head_ids == head_ids) {
        let edit = [&*shown.line_hashes, &hash_lines(&ours)];
        others.retain(|[(base, _), (theirs, _)]| {
            !is_manual_merge(&hash_lines(base), &hash_lines(theirs), edit)
        });
    }
    Ok((!others.is_empty()).then(|| merge_all((ours, local.value.mode), others)))
}

/// Writes the merge of each of `files` that is text, is not lockable and was not merged by hand. Adds
/// to `report` the files that were merged, and those whose overlapping edits need a decision.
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
    let shown_texts = workspace.state.get_or_default(setting::SHOWN_TEXTS)?;
    files.iter().try_for_each(|working| check_deletion(working, shown_texts.get(&working.key)))?;
    for working in files.into_iter().filter(|working| !constraints.is_lockable(&working.key)) {
        let (path, is_undecided) =
            (working.file.path.clone(), undecided.contains(&working.file.path));
        let (key, shown_heads) = (&working.key, &working.file.shown_heads);
        let mut heads = Vec::from_iter(shown_heads.iter().filter(|head| head.base.value.is_some()));
        let mut has_edits = false;
        let merged = if is_undecided {
            has_edits = !is_replaceable_merge(&marked, &working);
            heads = Vec::from_iter(&marked[key].heads);
            let origin = find_origin(&workspace.prefix, &working.file)
                .filter(|origin| has_edits || heads.iter().any(|head| head.base == origin.base));
            let sides = list_sides(&origin, &heads);
            match options.tool.filter(|_| !heads.is_empty()) {
                Some(_) => merge_heads(depot, key, &sides).await?,
                None => None,
            }
        } else if find_decided_heads(&marked, key).is_some() {
            None
        } else if let Some(sides) = list_mergeable_heads(&working) {
            merge_heads(depot, key, &sides).await?
        } else if working.has_unsaved_work() {
            has_edits = true;
            merge_into_edit(workspace, depot, &working, &heads, shown_texts.get(key)).await?
        } else {
            None
        };
        let Some(MergedHeads { mut text, mode, inputs: [base, ours, theirs] }) = merged else {
            report.overlapping.extend((is_undecided && !options.is_forced).then_some(path));
            continue;
        };
        (text.heads, text.has_edits) = (heads.into_iter().cloned().collect(), has_edits);
        if let Some(local) = working.local.as_ref().filter(|_| is_undecided) {
            text.has_conflicts = true;
            text.bytes = workspace.files.read_file(&local.location, TEXT_BYTES_MAX)?;
        }
        if let Some(tool) = options.tool.filter(|_| text.has_conflicts)
            && let Some(bytes) = tool(MergeInputs {
                path: &path,
                base: &base,
                ours: &ours,
                theirs: &theirs,
                marked: &text.bytes,
            })?
        {
            let has_conflicts = has_conflict_markers(&bytes);
            let has_edits = has_edits || bytes != text.bytes;
            text = MergedText { bytes, has_conflicts, has_edits, ..text };
        }
        if text.has_conflicts { &mut report.overlapping } else { &mut report.merged }.push(path);
        plan.writes.push(create_merge_write(working, text, mode));
    }
    if !plan.writes.is_empty() {
        report.failures = execute_plan(workspace, Some(depot), plan).await?.failures;
    }
    Ok(())
}
