//! `resolve --into` saves an edit through the working file at the new path. If that edit is someone
//! else's and cannot be merged, the file gets its own version back, which the next `resolve` keeps.

use std::collections::BTreeSet;

use deltastore_client::{Result, ignore_error};
use deltastore_model::ErrorCode;

use crate::commands::observe::{load_constraints, observe_keys, read_local_text};
use crate::commands::resolve::ancestors::read_text;
use crate::commands::resolve::take_head;
use crate::plan::WorkingFile;
use crate::remote::depot::Depot;
use crate::report::SaveReport;
use crate::state::file::Head;
use crate::state::{Update, setting};
use crate::workspace::Workspace;

/// Records the parent of `new` if the head `uncarried` is about to replace it, or an interrupted run's is.
pub fn record_replaced_head(
    workspace: &mut Workspace,
    new: &WorkingFile,
    uncarried: Option<&Head>,
) -> Result<()> {
    let (recorded, mut update) =
        (workspace.state.get_setting(setting::REPLACED_HEAD)?, Update::default());
    let repeated = recorded.filter(|(key, ..)| *key == new.key && !new.has_unsaved_work());
    let value = uncarried.and_then(|head| head.base.value).or(repeated.map(|(.., value)| value));
    if let (Some(id), Some(value), Some(_)) = (new.file.get_base_id(), value, &new.local) {
        update.put_setting(setting::REPLACED_HEAD, &(new.key.clone(), id, value));
    }
    workspace.state.commit_update(update)
}

/// Returns whether `resolve` can merge `head` into `working` line by line.
async fn is_mergeable(
    workspace: &Workspace,
    depot: &Depot<'_>,
    working: &WorkingFile,
    head: &Head,
) -> Result<bool> {
    let local = working.local.as_ref();
    Ok(!load_constraints(workspace)?.is_lockable(&working.key)
        && local.map(|local| read_local_text(workspace, local)).transpose()?.flatten().is_some()
        && ignore_error(read_text(depot, &head.path, head.base).await, ErrorCode::Purged)?
            .is_none_or(|text| text.is_some()))
}

/// Once the moved edit is saved at `key`, writes the recorded version if that is still a head.
pub async fn restore_replaced_head(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    key: &str,
    report: &mut SaveReport,
) -> Result<()> {
    let recorded = workspace.state.get_setting(setting::REPLACED_HEAD)?;
    let Some((_, id, value)) = recorded.filter(|(other, ..)| other == key) else { return Ok(()) };
    let working = observe_keys(workspace, [key])?.remove(0);
    if working.file.get_base_id() == Some(id) || working.has_unsaved_work() {
        return Ok(());
    }
    let (mut heads, mut update) = (working.file.shown_heads.iter(), Update::default());
    if let Some(head) = heads.find(|head| head.base.id == id && head.base.value.is_some())
        && working.get_value() == Some(value)
        && !is_mergeable(workspace, depot, &working, head).await?
    {
        let failures =
            take_head(workspace, depot, key, (head, None, None), &BTreeSet::new(), false).await?;
        if !failures.is_empty() {
            report.failures.extend(failures);
            return Ok(());
        }
        // No editor has loaded the moved edit, so one that starts from it is a merge by hand.
        let mut record = workspace.state.get_replacement(key, &working.file)?;
        record.versions.retain(|(_, base)| Some(*base) != working.file.base);
        update.put_replacement(key, &record);
        let conflicts = report.conflicts.iter_mut().filter(|conflict| conflict.get_key() == key);
        conflicts
            .flat_map(|conflict| &mut conflict.heads)
            .for_each(|head| head.is_parent = head.id == id);
    }
    update.remove_setting(setting::REPLACED_HEAD);
    workspace.state.commit_update(update)
}
