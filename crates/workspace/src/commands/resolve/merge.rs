//! Merging the heads of a text file.

use deltastore_client::{Result, TEXT_BYTES_MAX, ignore_error};
use deltastore_model::{ErrorCode, VersionId};

use crate::commands::executor::execute_plan;
use crate::commands::observe::{list_undecided_paths, load_constraints};
use crate::commands::resolve::ResolveOptions;
use crate::plan::history::list_merge_bases;
use crate::plan::resolve::{create_merge_write, find_decided_heads, list_mergeable_heads};
use crate::plan::text::{MergedText, has_conflict_markers, merge_modes, merge_texts};
use crate::plan::{Plan, WorkingFile};
use crate::remote::depot::Depot;
use crate::report::SaveReport;
use crate::state::file::{Base, FileMode, Head};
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

/// Merges `heads` of `key`. Returns `None` unless they are text with a common ancestor. With several
/// such ancestors, a later one for two of the heads, or a purged one, every difference is
/// an overlap.
pub async fn merge_heads(
    depot: &Depot<'_>,
    key: &str,
    heads: &[&Head],
) -> Result<Option<MergedHeads>> {
    let read_text = async |path: &str, base: Base| match depot
        .prefix
        .create_reference(path, Some(base))?
        .zip(base.value)
    {
        Some((version, value)) if value.mode != FileMode::SymbolicLink => {
            Ok(depot.read_text(&version).await?.map(|text| (Vec::from(text), value.mode)))
        }
        _ => Result::Ok(None),
    };
    let log = depot.fetch_history(key).await?;
    let ids = Vec::from_iter(heads.iter().map(|head| head.base.id));
    let ancestors = list_merge_bases(&log, &ids);
    let Some(ancestor) = ancestors.first() else { return Ok(None) };
    let ancestor_base = Base::from_version(ancestor);
    let base_text = read_text(depot.prefix.get_relative_path(&ancestor.path), ancestor_base).await;
    let (mut base, base_mode) = match ignore_error(base_text, ErrorCode::Purged)? {
        Some(Some(text)) => text,
        Some(None) => return Ok(None),
        None => (Vec::new(), FileMode::from_attributes(&ancestor.attributes)),
    };
    // Against an earlier base, a head that undoes an edit shared with another head looks unchanged.
    let has_other_base = |ids: &[VersionId]| {
        list_merge_bases(&log, ids).iter().any(|other| other.hash != ancestor.hash)
    };
    let mut pairs = (0..ids.len()).flat_map(|right| (0..right).map(move |left| (left, right)));
    if has_other_base(&ids) || pairs.any(|(left, right)| has_other_base(&[ids[left], ids[right]])) {
        base.clear();
    }
    let Some((bytes, mode)) = read_text(&heads[0].path, heads[0].base).await? else {
        return Ok(None);
    };
    let mut merged = MergedHeads {
        text: MergedText { bytes, ..MergedText::default() },
        mode,
        inputs: Default::default(),
    };
    for head in &heads[1..] {
        let Some((theirs, mode)) = read_text(&head.path, head.base).await? else { return Ok(None) };
        let mut text = merge_texts(&base, &merged.text.bytes, &theirs);
        text.has_conflicts |= merged.text.has_conflicts;
        let inputs = [base.clone(), merged.text.bytes, theirs];
        text.heads = heads.iter().copied().cloned().collect();
        merged = MergedHeads { text, mode: merge_modes(base_mode, merged.mode, mode), inputs };
    }
    Ok(Some(merged))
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
    for working in files.into_iter().filter(|working| !constraints.is_lockable(&working.key)) {
        let (path, is_undecided) =
            (working.file.path.clone(), undecided.contains(&working.file.path));
        let recorded = marked.get(&working.key);
        let mut heads = Vec::from_iter(recorded.map_or(&[][..], |merge| &merge.heads));
        heads.sort_by_key(|head| Some(head.base) != working.file.base);
        let heads = match is_undecided {
            true => options.tool.filter(|_| !heads.is_empty()).map(|_| heads),
            false => list_mergeable_heads(&working)
                .filter(|_| find_decided_heads(&marked, &working.key).is_none()),
        };
        let merged = match heads {
            Some(heads) => merge_heads(depot, &working.key, &heads).await?,
            None => None,
        };
        let Some(MergedHeads { mut text, mode, inputs: [base, ours, theirs] }) = merged else {
            report.overlapping.extend((is_undecided && !options.is_forced).then_some(path));
            continue;
        };
        if let Some(local) = working.local.as_ref().filter(|_| is_undecided) {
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
            text = MergedText { has_conflicts: has_conflict_markers(&bytes), bytes, ..text };
        }
        if text.has_conflicts { &mut report.overlapping } else { &mut report.merged }.push(path);
        plan.writes.push(create_merge_write(working, text, mode));
    }
    if !plan.writes.is_empty() {
        report.failures = execute_plan(workspace, Some(depot), plan).await?.failures;
    }
    Ok(())
}
