//! `merge`: bringing all unmerged changes of another branch into the working files, for one save.
//!
//! The merge is decided on saved trees, so the workspace need only be up to date in the files that it
//! changes. See journal/decisions/branch-merges.md.

mod decisions;
mod matching;
pub(crate) mod pending;
mod trees;

use deltastore_client::{BranchPoint, ChangesQuery, Error, MergeGraph, Result};
use deltastore_model::api::MergeRequest;
use deltastore_model::{ErrorCode, fold_path};

use crate::commands::branch_merge::matching::Triple;
use crate::commands::branch_merge::pending::{finish_writes, restart_merge, summarize_merge};
use crate::commands::branch_merge::trees::{Differences, load_differences};
use crate::commands::gate::{Command, admit_command};
use crate::commands::held_locks::check_unlocked;
use crate::commands::lost_versions::check_history;
use crate::commands::merge::{
    check_affected_files, check_replaced_files, check_unpurged, execute_merge, plan_merge,
};
use crate::commands::observe::{load_constraints, observe_files, observe_keys};
use crate::plan::constraints::{Constraints, check_included, check_unpinned};
use crate::plan::merge::sides::FileSides;
use crate::plan::merge::{MergeOptions, MergePlan, PickPolicy};
use crate::plan::restore::create_unsynced_error;
use crate::plan::{WorkingFile, Write, WriteSource};
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::remote::rights::Rights;
use crate::report::{ChangeKind, EditReport, FileChange, MergeReport};
use crate::state::file::FileMode;
use crate::state::pending_merge::{MergedPath, PendingMerge};
use crate::state::setting;
use crate::workspace::Workspace;

/// Fails unless the token may do what the record of the merge needs. Returns its user.
async fn check_rights(depot: &Depot<'_>, source: &Prefix) -> Result<String> {
    let identity = depot.cluster.get_identity().await?;
    let (own, other) =
        (Rights::new(&depot.prefix, identity.clone()), Rights::new(source, identity));
    if other.readable.is_all() && own.writable.is_all() {
        return Ok(own.user);
    }
    let message = format!(
        "a merge needs the right to read all of source={:?} and to write all of destination={:?}; \
         `deltastore cherry-pick` applies single changes",
        source.as_str(),
        depot.prefix.as_str()
    );
    Err(ErrorCode::Forbidden.with_message(message).into())
}

/// Fails unless `points` are related. A merge of mere parts of two branches is refused.
fn check_relation(graph: &MergeGraph, points: [&BranchPoint; 2]) -> Result<()> {
    let [source, destination] = points.map(|point| &point.directory);
    let branches =
        Vec::from_iter([source, destination].map(|d| graph.find_branch(d)).into_iter().flatten());
    let problem = if !graph.has_common_ancestor(points) {
        "have no common ancestor; `deltastore branch list` shows the branches, `deltastore import \
         git --branch` relates imported lines, and `deltastore cherry-pick` applies single changes"
    } else if branches.iter().all(|branch| branch.is_nested)
        && !(graph.is_imported_line(source) || graph.is_imported_line(destination))
    {
        "are only parts of branches; merge in a workspace of the whole branch, which `deltastore \
         clone --include` can keep small"
    } else {
        return Ok(());
    };
    Err(Error::NeedsDecision(format!(
        "source={source:?} and destination={destination:?} {problem}"
    )))
}

/// Returns whether `source` has an unmerged change that is no merge. Otherwise, recording a merge without
/// a difference would give the other direction a merge to record, and so on.
async fn has_own_changes(
    depot: &Depot<'_>,
    graph: &MergeGraph,
    [source, destination]: [&BranchPoint; 2],
) -> Result<bool> {
    let unmerged = graph.select_unmerged(source, destination);
    let query = ChangesQuery { limit: Some(100), ..unmerged.query.clone() };
    let mut numbers = depot.cluster.find_changes(query).await?.into_iter().map(|c| c.number);
    Ok(numbers
        .any(|number| !unmerged.is_merged(number) && !graph.is_merge(&source.directory, number)))
}

/// Gives each of `triples` its working file, which must have the value of the saved one.
async fn find_working_files(
    workspace: &Workspace,
    depot: &Depot<'_>,
    constraints: &Constraints,
    triples: Vec<Triple>,
) -> Result<Vec<FileSides>> {
    let saved = triples.iter().filter_map(|[_, ours, _]| ours.as_ref());
    let mut working_files = observe_keys(workspace, saved.map(|file| file.get_key()))?.into_iter();
    let mut files = Vec::with_capacity(triples.len());
    for [mut base, saved, theirs] in triples {
        let ours = saved.as_ref().and_then(|_| working_files.next());
        if let (Some(saved), Some(working)) = (&saved, &ours) {
            check_included(&constraints.included, &working.key, saved.path.as_str())?;
            let is_replaced = base.as_ref().is_some_and(|base| base.to_entry() == saved.to_entry())
                && theirs.as_ref().is_some_and(|theirs| theirs.get_key() == saved.get_key());
            if is_replaced && working.local.is_none() && !working.file.is_tracked() {
                // `check_obstacles` refuses it, unless no sync can write the saved file.
                files.push(FileSides { base: None, ours: None, theirs });
                continue;
            } else if working.file.get_base_value() != Some(saved.value) {
                check_unpurged(depot, working).await?;
                return Err(create_unsynced_error(saved.path.as_str(), &[]));
            } else if working.has_unsaved_work() {
                return Err(working.create_unsaved_error());
            }
        }
        if let Some(theirs) = &theirs {
            // Two texts that were added at one path get conflict markers.
            let is_added_twice = saved.is_some_and(|saved| {
                saved.get_key() == theirs.get_key() && saved.value.content != theirs.value.content
            });
            let create_empty_base = || {
                let mut base = theirs.clone().with_text(Vec::new());
                // The executable bit counts as an edit, whichever side has it.
                if base.value.mode == FileMode::Executable {
                    base.value.mode = FileMode::Regular;
                }
                base
            };
            base = base.or_else(|| is_added_twice.then(create_empty_base));
            // Only the versions of one file are merged by lines.
            base.iter_mut().for_each(|base| base.source.file_id = theirs.source.file_id);
        }
        files.push(FileSides { base, ours, theirs });
    }
    Ok(files)
}

/// Fails if the workspace still has a file that `destination` lacks, where a file of `plan` arrives. A
/// purged head, which the workspace cannot have, becomes the parent of the file that arrives there.
async fn check_obstacles(depot: &Depot<'_>, number: u64, plan: &mut MergePlan) -> Result<()> {
    let tree = deltastore_client::Tree::at_number(depot.prefix.as_str(), number);
    let paths = plan.affected.iter().map(|working| depot.prefix.get_key_path(&working.key));
    let saved = depot.cluster.get_tree_files(&tree, &paths.collect::<Result<Vec<_>>>()?).await?;
    for (working, saved) in plan.affected.iter().zip(saved) {
        let heads = depot.prefix.convert_versions(&saved.heads);
        let value = working.file.get_base_value();
        if matches!(&saved.heads[..], [head] if head.purged)
            && !working.file.is_tracked()
            && let Some(write) = plan.plan.writes.iter_mut().find(|write| write.key == working.key)
        {
            (write.target.base, write.target.shown_heads) = (Some(heads[0].base), Vec::new());
        } else if heads.iter().any(|head| head.base.value != value)
            || (heads.is_empty() && value.is_some())
        {
            return Err(create_unsynced_error(&working.file.path, &heads));
        }
    }
    Ok(())
}

fn describe_write(Write { local, target, value, source, .. }: &Write) -> FileChange {
    let id = if let WriteSource::Version(version) = source { Some(version.id) } else { None };
    FileChange {
        path: target.path.clone(),
        kind: ChangeKind::classify(local.is_some(), value.is_some()),
        id,
        copied_from: target
            .source
            .as_ref()
            .filter(|s| Some(s.id) != id)
            .map(|s| s.path.to_string()),
    }
}

/// Merges the branch `source` into the working files. `policy` decides the conflicts; with
/// `PickPolicy::Defer` they wait for `resolve_merged_files`. With `is_dry_run`, it changes nothing.
pub async fn merge_branch(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    source: &str,
    policy: PickPolicy,
    is_dry_run: bool,
) -> Result<MergeReport> {
    let (cluster, source) = (depot.cluster, Prefix::parse(source)?);
    let [source_key, own_key] = [&source, &depot.prefix].map(|prefix| fold_path(prefix.as_str()));
    if source_key.starts_with(&own_key) || own_key.starts_with(&source_key) {
        return Err(Error::InvalidOptions(format!(
            "source={:?} overlaps this workspace's prefix={:?}; merge in a workspace of another branch",
            source.as_str(),
            depot.prefix.as_str()
        )));
    }
    admit_command(workspace, Some(depot), Command::Modify).await?;
    check_history(workspace, depot).await?;
    restart_merge(workspace, depot, &source, is_dry_run).await?;
    let constraints = load_constraints(workspace)?;
    check_unpinned(&depot.prefix, &constraints.pins, [""].into_iter())?;
    let (source_position, own_position, user) = futures::try_join!(
        cluster.get_current_position(source.as_str()),
        cluster.get_current_position(depot.prefix.as_str()),
        check_rights(depot, &source)
    )?;
    let points =
        [(&source, &source_position), (&depot.prefix, &own_position)].map(|(prefix, position)| {
            BranchPoint { directory: prefix.as_str().into(), number: position.number }
        });
    let find_incomplete = |index: usize| {
        cluster.find_incomplete_change(&points[index].directory, points[index].number)
    };
    let (graph, source_part, own_part) = futures::try_join!(
        cluster.load_merge_graph(&points),
        find_incomplete(0),
        find_incomplete(1)
    )?;
    if let Some(tree) = source_part.or(own_part) {
        return Err(Error::NeedsDecision(tree.to_string()));
    }
    let points = points.each_ref();
    check_relation(&graph, points)?;
    let Differences { files, has_source_changes } = load_differences(depot, &graph, points).await?;
    let request = MergeRequest {
        source: source.as_str().into(),
        number: source_position.number,
        digest: Some(source_position.digest),
        destination: depot.prefix.as_str().into(),
        destination_number: Some(own_position.number),
    };
    let mut merge = PendingMerge {
        request,
        is_written: false,
        has_decisions: false,
        files: [].into(),
        conflicts: Vec::new(),
    };
    if !has_source_changes && !has_own_changes(depot, &graph, points).await? {
        let summary = summarize_merge(&merge);
        return Ok(MergeReport { summary, is_up_to_date: true, edit: EditReport::default() });
    }

    let files = find_working_files(workspace, depot, &constraints, files).await?;
    let options = MergeOptions { policy, ..MergeOptions::default() };
    let mut planned = plan_merge(workspace, depot, &constraints, files, options).await?;
    check_affected_files(&constraints, &planned.affected)?;
    check_obstacles(depot, own_position.number, &mut planned).await?;
    let MergePlan { mut plan, added_paths, conflicts, .. } = planned;
    merge.conflicts = conflicts;
    // A change of case is no write of the plan, but an abort reverts its files too.
    let respelled = plan.respelled_paths.iter().map(|path| fold_path(path)).collect();
    let respelled = workspace.state.list_files(&respelled, |summary| summary.is_tracked)?;
    let respelled = observe_files(workspace, respelled)?;
    if let Some(working) = respelled.iter().find(|working| working.has_unsaved_work()) {
        return Err(working.create_unsaved_error());
    }
    let edit = if is_dry_run {
        let lock_keys = constraints.admit_plan(&plan)?.needed.into_keys().collect();
        check_unlocked(workspace, depot, lock_keys, &user).await?;
        let respelled = plan.respelled_paths.iter().map(|path| FileChange {
            path: path.clone(),
            kind: ChangeKind::Modified,
            id: None,
            copied_from: None,
        });
        let files = plan.writes.iter().map(describe_write).chain(respelled).collect();
        EditReport { files, ..EditReport::default() }
    } else {
        check_replaced_files(depot, &plan).await?;
        merge.files.extend(plan.writes.iter().map(|Write { key, target, value, .. }| {
            (
                key.clone(),
                MergedPath { path: target.path.clone(), value: *value, is_reverted: false },
            )
        }));
        for WorkingFile { key, file, .. } in respelled {
            let value = file.get_base_value();
            merge.files.entry(key).or_insert(MergedPath {
                path: file.path,
                value,
                is_reverted: false,
            });
        }
        plan.update.put_setting(setting::PENDING_MERGE, &merge);
        plan.update.put_setting(setting::MERGE_DESTINATION, &own_position);
        let edit = execute_merge(workspace, depot, plan, added_paths).await?;
        finish_writes(workspace, &mut merge, &edit)?;
        edit
    };
    Ok(MergeReport { summary: summarize_merge(&merge), is_up_to_date: false, edit })
}
