//! `shelve`: storing the unsaved changes as a save would, without publishing them.
//!
//! It records nothing. Its idempotency key follows from the workspace, and the id of a shelf from that
//! key and the entries, so a repeated command returns the same shelf however the first one ended.

use std::collections::HashSet;

use deltastore_client::{CommitOptions, Error, Result, SaveRequest, SavedVersion};
use deltastore_model::limits::CHANGE_ENTRY_COUNT_MAX;

use crate::commands::gate::{Command, admit_command};
use crate::commands::lost_versions::check_history;
use crate::commands::observe::expand_selection;
use crate::commands::save::bases::submit_with_bases;
use crate::commands::save::submit::{create_save_entries, sum_upload_bytes};
use crate::commands::save::{SaveOptions, link_unsaved_files, select_unsaved_files};
use crate::plan::save::{check_message, plan_changes};
use crate::remote::depot::Depot;
use crate::report::{ChangeKind, FileChange, SaveReport};
use crate::selection::Selection;
use crate::state::pending::PendingEntry;
use crate::state::setting;
use crate::workspace::Workspace;

/// Stores `entries` as a shelf that is not deleted, and returns its name and its versions.
async fn store_shelf(
    workspace: &Workspace,
    depot: &Depot<'_>,
    message: &str,
    pending: &[PendingEntry],
) -> Result<(String, Vec<SavedVersion>)> {
    let entries = create_save_entries(workspace, depot, pending).await?;
    let upload_bytes = sum_upload_bytes(pending, &entries);
    let workspace_id = workspace.state.get_or_default(setting::WORKSPACE_ID)?;
    let options = CommitOptions { is_shelf: true, ..CommitOptions::default() };
    let mut deleted_id = String::new();
    loop {
        let request = SaveRequest {
            idempotency_key: format!("shelf:{workspace_id}:{deleted_id}"),
            message: message.into(),
            author: None,
            time: None,
            entries: entries.clone(),
        };
        let versions = depot.cluster.save_change(request, &options, upload_bytes).await?;
        let first = &versions[0].version;
        match first.shelf.as_ref().and_then(|shelf| Some((shelf.name.clone()?, shelf.deleted))) {
            Some((name, false)) => return Ok((name, versions)),
            Some((_, true)) => deleted_id = first.change.to_string(),
            None => return Err(Error::InvalidReply("the reply names no shelf".into())),
        }
    }
}

/// Stores the selected new, changed and deleted files as one shelf, which `SaveReport::shelf` names.
/// The working files and their locks stay as they are.
pub async fn shelve_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    options: &SaveOptions,
) -> Result<SaveReport> {
    check_message(&options.message)?;
    depot.cluster.keep_signatures();
    admit_command(workspace, Some(depot), Command::Export).await?;
    let (mut report, selection) = (SaveReport::default(), &expand_selection(workspace, selection)?);
    report.locks.warnings = check_history(workspace, depot).await?;
    let rights = &mut Some(depot.fetch_rights().await?);
    let mut unsaved =
        select_unsaved_files(workspace, depot, selection, rights, options, &mut report).await?;
    if !report.is_refused() {
        link_unsaved_files(workspace, depot, &mut unsaved, options, &mut report).await?;
    }
    // Its base would equal its content, so `unshelve` would change nothing.
    let old_versions = unsaved.extract_if(.., |working| working.is_ambiguous_old_version());
    report.outdated.extend(old_versions.map(|working| working.file.path));
    if report.is_refused() || unsaved.is_empty() {
        return Ok(report);
    }
    let replaced_keys = unsaved.iter().filter(|working| !working.is_new());
    let replaced_keys: HashSet<_> = replaced_keys.map(|w| w.key.clone()).collect();
    let file_count = unsaved.len();
    let Ok([entries]) =
        <[_; 1]>::try_from(plan_changes(&workspace.prefix, &workspace.state, unsaved)?)
    else {
        return Err(Error::Workspace(format!(
            "{file_count} files exceed one shelf (at most {CHANGE_ENTRY_COUNT_MAX} files); shelve \
             them in parts with `deltastore shelve PATH...`"
        )));
    };
    let mut submit = async |workspace: &mut Workspace, entries: Vec<PendingEntry>| {
        let (name, versions) = store_shelf(workspace, depot, &options.message, &entries).await?;
        report.shelf = Some(name);
        for (entry, SavedVersion { version, .. }) in entries.into_iter().zip(versions) {
            let had_content = replaced_keys.contains(&workspace.prefix.get_key(&version.path));
            report.files.push(FileChange {
                path: entry.path,
                kind: ChangeKind::classify(had_content, !version.deleted),
                id: Some(version.id),
                copied_from: version.copied_from.map(|source| source.path),
            });
        }
        Ok(())
    };
    submit_with_bases(workspace, depot, entries, &mut submit).await?;
    workspace.cache.evict_files();
    Ok(report)
}
