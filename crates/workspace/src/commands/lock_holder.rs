//! Which locks a workspace holds, and under which name, after it was moved or copied.

use std::collections::BTreeSet;
use std::path::Path;

use deltastore_client::{Result, create_idempotency_key};

use crate::commands::executor::permissions::update_permissions;
use crate::names::STATE_DIRECTORY;
use crate::remote::depot::Depot;
use crate::state::locks::LockHolder;
use crate::state::{State, Update, setting};
use crate::workspace::{Workspace, format_root, read_state};

fn has_other_workspace(workspace: &Workspace, root: &str) -> bool {
    let [own, other] = [workspace.get_root(), Path::new(root)]
        .map(|root| root.join(STATE_DIRECTORY).canonicalize().ok());
    other.is_some() && other != own
}

/// Commits `update` with a new holder that has no locks.
fn forget_locks(workspace: &mut Workspace, mut update: Update) -> Result<()> {
    let held = workspace.state.get_locks()?.held;
    update.put_setting(setting::LOCKS, &Default::default());
    update.remove_setting(setting::PENDING_LOCK);
    update.remove_setting(setting::PENDING_GRANTS);
    workspace.set_holder(&mut update, LockHolder::create_unique(format_root(workspace.get_root())));
    workspace.state.commit_update(update)?;
    update_permissions(workspace, held.keys().map(String::as_str))
}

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
    let is_unrelated = || {
        let state = read_state(Path::new(&recorded_root));
        state
            .and_then(|state| state.get_or_default(setting::WORKSPACE_ID))
            .is_ok_and(|id| id != own_id)
    };
    if recorded_root.is_empty() {
        if !workspace.state.get_locks()?.held.is_empty() {
            update.put_setting(setting::HAS_UNKNOWN_HOLDER, &true);
        }
    } else if has_other_workspace(workspace, &recorded_root) && !is_unrelated() {
        return forget_locks(workspace, update);
    } else if !workspace.state.has_setting(setting::LOCK_HOLDER) {
        let root = format_root(Path::new(&recorded_root));
        workspace.set_holder(&mut update, LockHolder { root, suffix: String::new() });
    }
    workspace.state.commit_update(update)
}

/// Like `forget_copied_locks`, for a state of a release that recorded no root. The names of its locks
/// have that root.
pub async fn identify_holder(workspace: &mut Workspace, depot: &Depot<'_>) -> Result<()> {
    if !workspace.state.has_setting(setting::HAS_UNKNOWN_HOLDER) || workspace.is_snapshot {
        return Ok(());
    }
    let (locks, mut update) = (workspace.state.get_locks()?, Update::default());
    update.remove_setting(setting::HAS_UNKNOWN_HOLDER);
    let grants =
        locks.held.values().flatten().chain(locks.releasing.iter().map(|(_, grant)| grant));
    let ids = BTreeSet::from_iter(grants.map(|grant| grant.id));
    let keys = locks.held.keys().chain(locks.releasing.iter().map(|(key, _)| key));
    // This site may lack a grant. The request makes it apply the whole log.
    depot.cluster.get_current_position(depot.prefix.as_str()).await?;
    let listed = depot.list_selected_locks(&keys.cloned().collect()).await?;
    let host = LockHolder { root: String::new(), suffix: String::new() }.get_name();
    let mut own = listed.values().filter(|lock| ids.contains(&lock.grant));
    if let Some(root) = own.find_map(|lock| lock.workspace.strip_prefix(&host)) {
        let has_grant = |state: State| {
            let mut grants = state.get_locks().unwrap_or_default().held.into_values().flatten();
            grants.any(|grant| ids.contains(&grant.id))
        };
        if has_other_workspace(workspace, root) && read_state(Path::new(root)).is_ok_and(has_grant)
        {
            return forget_locks(workspace, update);
        }
        workspace.set_holder(&mut update, LockHolder { root: root.into(), suffix: String::new() });
    }
    workspace.state.commit_update(update)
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
