//! Which locks a workspace holds, and under which name, after it was moved or copied.

use std::collections::BTreeMap;
use std::path::Path;

use deltastore_client::{Result, create_idempotency_key};

use crate::commands::executor::permissions::update_permissions;
use crate::names::STATE_DIRECTORY;
use crate::state::locks::LockHolder;
use crate::state::{Update, setting};
use crate::workspace::{Workspace, format_root, read_workspace_id};

/// Forgets the locks of a workspace that is a copy of another, which keeps them. A workspace that was
/// moved keeps its own.
pub fn forget_copied_locks(workspace: &mut Workspace) -> Result<()> {
    let (root, mut update) = (workspace.get_root(), Update::default());
    let recorded_root = workspace.state.get_or_default(setting::ROOT)?;
    if recorded_root == root.to_string_lossy() {
        return Ok(());
    }
    update.put_setting(setting::ROOT, &root.to_string_lossy().into());
    update.put_setting(setting::WORKSPACE_ID, &create_idempotency_key());
    let own_id = workspace.state.get_or_default(setting::WORKSPACE_ID)?;
    let is_unrelated = || read_workspace_id(Path::new(&recorded_root)).is_ok_and(|id| id != own_id);
    let [own, recorded] = [root, Path::new(&recorded_root)]
        .map(|root| root.join(STATE_DIRECTORY).canonicalize().ok());
    let mut held = BTreeMap::new();
    if !recorded_root.is_empty() && recorded.is_some() && recorded != own && !is_unrelated() {
        held = workspace.state.get_locks()?.held;
        update.put_setting(setting::LOCKS, &Default::default());
        update.remove_setting(setting::PENDING_LOCK);
        update.remove_setting(setting::PENDING_GRANTS);
        workspace.set_holder(&mut update, LockHolder::create_unique(format_root(root)));
    } else if !recorded_root.is_empty() && !workspace.state.has_setting(setting::LOCK_HOLDER) {
        let root = format_root(Path::new(&recorded_root));
        workspace.set_holder(&mut update, LockHolder { root, suffix: String::new() });
    }
    workspace.state.commit_update(update)?;
    update_permissions(workspace, held.keys().map(String::as_str))
}

/// Gives a moved workspace a name with its current root, once no lock has its former name.
pub fn update_holder_root(workspace: &mut Workspace) -> Result<()> {
    let (root, mut update) = (format_root(workspace.get_root()), Update::default());
    if workspace.holder.root != root && !workspace.state.has_setting(setting::PENDING_LOCK) {
        let locks = workspace.state.get_locks()?;
        if locks.held.is_empty() && locks.releasing.is_empty() {
            update.put_setting(setting::LOCKS, &locks);
            workspace.set_holder(&mut update, LockHolder::create_unique(root));
        }
    }
    workspace.state.commit_update(update)
}
