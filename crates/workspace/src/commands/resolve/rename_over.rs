//! Moving a working file onto another, for `resolve --into`.

use deltastore_client::{Error, Result};

use crate::commands::executor::execute_plan;
use crate::commands::observe::observe_keys;
use crate::plan::restore::create_reverted_state;
use crate::plan::{Plan, WorkingFile, WriteSource};
use crate::remote::depot::Depot;
use crate::report::Failure;
use crate::state::file::FileState;
use crate::workspace::Workspace;

/// Renames `old` to `new`, which gets the state `target`. The working file `new` is removed first, so that
/// one atomic rename follows. A failure after a copy would leave the edit at both paths, as two edits.
pub async fn rename_over(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    old: WorkingFile,
    new: WorkingFile,
    target: FileState,
) -> Result<()> {
    let (keys, value) = ([old.key.clone(), new.key.clone()], old.get_value());
    let previous = new.local.as_ref().map(|_| create_reverted_state(&workspace.prefix, &new.file));
    let mut plan = Plan::default();
    workspace.state.record_moved_keys(&mut plan.update, [new.key.clone()])?;
    if let Some(previous) = &previous {
        let vacated = FileState::create_untracked(&target.path).succeed_state(previous);
        plan.writes.push(new.create_write(vacated));
    }
    execute_whole_plan(workspace, depot, plan).await?;
    // The removal may have changed the case of a directory above either file.
    let mut files = observe_keys(workspace, keys.iter().map(String::as_str))?;
    let (old, new, mut plan) = (files.remove(0), files.remove(0), Plan::default());
    let result = if old.get_value() == value {
        let write = WorkingFile { local: None, ..new };
        plan.add_rename(
            old.create_removal(),
            write.create_write_from(target, value, WriteSource::Move),
        );
        execute_whole_plan(workspace, depot, plan).await
    } else {
        Err(Error::Workspace(format!(
            "path={:?} has changed; run the command again",
            old.file.path
        )))
    };
    if result.is_err() {
        let mut files = observe_keys(workspace, keys.iter().map(String::as_str))?;
        let (old, new) = (files.remove(0), files.remove(0));
        // A rename between volumes is a copy and a removal.
        if new.local.is_none() || [old.get_value(), new.get_value()] == [value; 2] {
            let value = previous.as_ref().and_then(FileState::get_base_value);
            let target = previous.unwrap_or_else(|| new.file.clone());
            let writes = vec![new.create_write_from(target, value, WriteSource::Base)];
            // If this write fails too, the next sync downloads the file.
            execute_plan(workspace, Some(depot), Plan { writes, ..Plan::default() }).await?;
        }
    }
    result
}

/// Like `execute_plan`, but the failure of a write is an error.
async fn execute_whole_plan(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    plan: Plan,
) -> Result<()> {
    match execute_plan(workspace, Some(depot), plan).await?.failures.pop() {
        Some(Failure { path, message }) => {
            Err(Error::Workspace(format!("path={path:?}: {message}")))
        }
        None => Ok(()),
    }
}
