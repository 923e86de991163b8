//! What each command may do while the workspace has a pending save, an unsaved merge or an interrupted
//! switch. `Command::get_rules` is the whole table.
//!
//! A command calls `admit_command` first. Its rules then apply wherever a working file is changed
//! (`admit_changes`) or a change is sent (`admit_save`), and both fail for a command that was not
//! admitted. See journal/decisions/workspace-gate.md.

pub(crate) mod pending_save;

use std::collections::HashSet;

use deltastore_client::{Error, Result};
use deltastore_model::{VersionId, fold_path};

use crate::commands::gate::pending_save::{
    Lookup, abandon_save, create_save_refusal, is_absent, record_stored_save,
};
use crate::paths::quote_argument;
use crate::remote::depot::Depot;
use crate::report::SaveReport;
use crate::selection::Selection;
use crate::state::pending::{PendingEntry, PendingSave};
use crate::state::setting;
use crate::workspace::Workspace;

#[derive(Clone, Copy)]
pub enum Command<'a> {
    /// `status`, `diff`, `locks`, and the commands that only convert a path.
    Inspect,
    /// `edit`, `edit --close`, `lock` and `unlock`.
    Mark,
    /// `shelve` and `tag create`.
    Export,
    Sync,
    /// `mv`, `cp`, `rm`, `restore`, `undo`, `cherry-pick`, `unshelve` and `merge`.
    Modify,
    /// `revert`, `sync --exact`, and `rm` or `restore` with `--force`, which discard the unsaved work of
    /// the selected files.
    Discard(&'a Selection),
    /// `resolve` of the conflicts of an unsaved merge.
    ResolveMerge,
    AbortMerge,
    /// It calls `settle_pending_save` next.
    Save,
    /// `resolve` of heads. It calls `settle_pending_save` next.
    ResolveHeads,
    Switch,
}

/// What happens to a pending save that the lookup has not recorded, once a command changes a part of it.
#[derive(Clone, Copy, PartialEq)]
enum SaveRule {
    /// The command is refused.
    Refuse,
    /// It is abandoned if a majority of the sites lacks it, as after a cancelled upload. During an outage
    /// it is usually stored later, so the command is refused.
    AbandonIfAbsent,
    Abandon,
}

/// What a command may do with an unsaved merge.
#[derive(Clone, Copy, PartialEq)]
enum MergeRule {
    Refuse,
    /// It stores none of its files. `State::record_merge_reversals` tracks what it writes.
    Preserve,
    /// Like `Preserve`, and it changes the record, which is a part of a pending save of that merge.
    Rewrite,
    /// It stores all of the merge or none, which `check_pending_merge` decides.
    Store,
}

#[derive(Clone, Copy)]
pub struct Rules {
    lookup: Lookup,
    save: SaveRule,
    merge: MergeRule,
    resumes_switch: bool,
}

impl<'a> Command<'a> {
    /// Returns the command that modifies `selection`, and discards its unsaved work if `is_forced`.
    pub fn create_modification(selection: &'a Selection, is_forced: bool) -> Self {
        if is_forced { Self::Discard(selection) } else { Self::Modify }
    }

    fn get_rules(self) -> Rules {
        use {Lookup as L, MergeRule as M, SaveRule as S};
        let (lookup, save, merge, resumes_switch) = match self {
            Self::Inspect => (L::Skip, S::Refuse, M::Preserve, false),
            Self::Mark => (L::Poll, S::Abandon, M::Preserve, false),
            Self::Export => (L::Wait, S::Refuse, M::Preserve, false),
            Self::Sync => (L::Wait, S::Abandon, M::Preserve, false),
            Self::Modify => (L::Wait, S::AbandonIfAbsent, M::Preserve, false),
            Self::Discard(_) => (L::Wait, S::Abandon, M::Preserve, false),
            Self::ResolveMerge => (L::Wait, S::AbandonIfAbsent, M::Rewrite, false),
            Self::AbortMerge => (L::Wait, S::Abandon, M::Rewrite, false),
            Self::Save => (L::Skip, S::Abandon, M::Store, false),
            Self::ResolveHeads => (L::Skip, S::Abandon, M::Preserve, false),
            Self::Switch => (L::Wait, S::Refuse, M::Refuse, true),
        };
        Rules { lookup, save, merge, resumes_switch }
    }

    /// Returns whether the command affects `save` whichever files it writes.
    fn affects_save(self, save: &PendingSave) -> bool {
        match self {
            Self::Discard(selection) => save.intersects(selection),
            Self::Switch => true,
            _ => self.get_rules().merge == MergeRule::Rewrite && save.merge.is_some(),
        }
    }
}

fn get_admitted_rules(workspace: &Workspace) -> Rules {
    workspace.rules.expect("a command calls admit_command before it changes a file")
}

/// The part of `admit_command` that changes nothing, which is all of it for `Command::Inspect`.
pub fn check_command(workspace: &Workspace, command: Command) -> Result<()> {
    if let Some(prefix) = workspace.state.get_setting(setting::PENDING_SWITCH)?
        && !command.get_rules().resumes_switch
    {
        let [new, old] =
            [&prefix, workspace.get_prefix()].map(|p| quote_argument(p.trim_end_matches('/')));
        return Err(Error::NeedsDecision(format!(
            "a switch has not ended; unless it is still running, run `deltastore switch {new}` to \
             complete it, or `deltastore switch {old}` to go back"
        )));
    }
    Ok(())
}

/// Records the pending save if it is stored, and fails unless `command` may start in the resulting state.
pub async fn admit_command(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    command: Command<'_>,
) -> Result<()> {
    check_command(workspace, command)?;
    let rules = command.get_rules();
    workspace.rules = Some(rules);
    if let Some(depot) = depot {
        record_stored_save(workspace, depot, rules.lookup).await?;
    }
    if let Some(save) = workspace.state.get_setting(setting::PENDING_SAVE)?
        && command.affects_save(&save)
    {
        apply_save_rule(workspace, depot, &save, save.entries.first()).await?;
    }
    if rules.merge == MergeRule::Refuse && workspace.state.has_setting(setting::PENDING_MERGE) {
        return Err(Error::NeedsDecision(
            "nothing was changed, because a merge is unsaved; save it, or run `deltastore merge \
             --abort`"
                .into(),
        ));
    }
    Ok(())
}

/// Abandons `save` or fails. `entry` is the one that a refusal names.
async fn apply_save_rule(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    save: &PendingSave,
    entry: Option<&PendingEntry>,
) -> Result<()> {
    let may_abandon = match (get_admitted_rules(workspace).save, depot) {
        (SaveRule::Abandon, _) => true,
        (SaveRule::AbandonIfAbsent, Some(depot)) => is_absent(depot, save).await,
        _ => false,
    };
    match may_abandon {
        true => abandon_save(workspace, depot, save).await,
        false => Err(create_save_refusal(save, entry)),
    }
}

/// Precedes every change of working files. `targets` has the key of each, and its parent afterwards.
///
/// The record of a pending save replaces the parent of each file that still has the parent of its entry.
/// What a command has put in such a file would then count as an edit of the saved version.
pub async fn admit_changes(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    targets: impl Iterator<Item = (&str, Option<VersionId>)>,
) -> Result<()> {
    get_admitted_rules(workspace);
    let Some(save) = workspace.state.get_setting(setting::PENDING_SAVE)? else { return Ok(()) };
    let targets = HashSet::<_>::from_iter(targets);
    let is_changed =
        |entry: &&PendingEntry| targets.contains(&(&*fold_path(&entry.path), entry.base_id));
    match save.entries.iter().find(is_changed) {
        Some(entry) => apply_save_rule(workspace, depot, &save, Some(entry)).await,
        None => Ok(()),
    }
}

/// Adds a refusal to `report` if one of `keys` belongs to the unsaved merge, for a command that would
/// store them without its record.
pub fn refuse_partial_merge(
    workspace: &Workspace,
    keys: impl IntoIterator<Item = impl AsRef<str>>,
    report: &mut SaveReport,
) -> Result<()> {
    let Some(merge) = workspace.state.get_setting(setting::PENDING_MERGE)? else { return Ok(()) };
    if let Some(file) = keys.into_iter().find_map(|key| merge.files.get(key.as_ref())) {
        report.add_refusal(
            &file.path,
            "It belongs to a merge, which is saved whole. Run `deltastore save` without paths, which \
             keeps any newer version as a second head, or `deltastore merge --abort`.",
        );
    }
    Ok(())
}

/// Precedes the sending of `save`, which replaces the pending one. Returns false, and adds a refusal to
/// `report`, if it may not be sent.
pub async fn admit_save(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    save: &PendingSave,
    report: &mut SaveReport,
) -> Result<bool> {
    let refusal_count = report.refused.len();
    if get_admitted_rules(workspace).merge != MergeRule::Store {
        refuse_partial_merge(workspace, save.list_keys(), report)?;
    }
    if report.refused.len() > refusal_count {
        return Ok(false);
    }
    if let Some(earlier) = workspace.state.get_setting(setting::PENDING_SAVE)? {
        apply_save_rule(workspace, Some(depot), &earlier, earlier.entries.first()).await?;
    }
    Ok(true)
}
