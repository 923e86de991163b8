//! Which locks a workspace holds, and under which name, after it was moved or copied.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::Path;

use deltastore_client::{Lock, Result, create_idempotency_key};

use crate::commands::executor::permissions::update_permissions;
use crate::names::STATE_DIRECTORY;
use crate::remote::depot::Depot;
use crate::state::locks::{HeldLocks, LockHolder};
use crate::state::pending::PendingSave;
use crate::state::{State, Update, setting};
use crate::working_copy::disk::platform::get_directory_id;
use crate::workspace::{Workspace, format_root, read_state};

/// Returns the holder that `init` gives the directory `root`, also after a rebuild.
pub fn create_initial_holder(root: &Path) -> LockHolder {
    create_holder(root, 0)
}

/// Returns a holder that has no locks.
pub fn create_unique_holder(root: &Path) -> LockHolder {
    create_holder(root, rand::random_range(1..=u16::MAX))
}

fn create_holder(root: &Path, nonce: u16) -> LockHolder {
    // On a volume without ids, only the path identifies a directory.
    LockHolder::new(format_root(root), get_directory_id(root).unwrap_or_default(), nonce)
}

/// Returns the latest holder of `locks` that had the root directory of `workspace`. A workspace that
/// was moved away had only its path.
pub fn find_previous_holder(workspace: &Workspace, locks: &[Lock]) -> Option<LockHolder> {
    let initial = create_initial_holder(workspace.get_root());
    let parse_holder = |lock: &Lock| LockHolder::parse_name(&lock.workspace, &initial.root);
    let creation_time = workspace.get_root().metadata().and_then(|metadata| metadata.created());
    let is_older = |lock: &Lock| creation_time.as_ref().is_ok_and(|time| *time > lock.time.into());
    let has_directory = |holder: &LockHolder| match holder.suffix.is_empty() {
        false => holder.has_same_directory(&initial),
        true => !locks.iter().any(|lock| is_older(lock) && *lock.workspace == holder.get_name()),
    };
    let mut latest = Vec::from_iter(locks);
    latest.sort_by_key(|lock| Reverse(lock.number));
    let mut names = BTreeSet::new();
    latest.retain(|lock| names.insert(&lock.workspace));
    latest.into_iter().filter_map(parse_holder).find(has_directory)
}

/// Returns whether the state records a lock that is requested, held or being released.
pub fn has_recorded_locks(state: &State) -> Result<bool> {
    let HeldLocks { held, releasing, .. } = state.get_locks()?;
    Ok(!held.is_empty() || !releasing.is_empty() || state.has_setting(setting::PENDING_LOCK))
}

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
    if let Some(save) = workspace.state.get_setting(setting::PENDING_SAVE)? {
        update.put_setting(setting::PENDING_SAVE, &PendingSave { grants: None, ..save });
    }
    workspace.set_holder(&mut update, create_unique_holder(workspace.get_root()));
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

/// Gives a moved workspace a name with its current root directory, once no lock has its former name.
pub fn update_holder_root(workspace: &mut Workspace) -> Result<()> {
    let (holder, mut update) = (create_unique_holder(workspace.get_root()), Update::default());
    // `recover_locks` replaces a name without a suffix, whose locks the state may not record.
    let is_current = workspace.holder.has_same_directory(&holder)
        || (workspace.holder.suffix.is_empty() && workspace.holder.root == holder.root);
    if !is_current && !has_recorded_locks(&workspace.state)? {
        update.put_setting(setting::LOCKS, &workspace.state.get_locks()?);
        workspace.set_holder(&mut update, holder);
    }
    workspace.state.commit_update(update)
}
