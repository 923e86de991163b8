//! What lets the repetition of an interrupted `mv` or `cp` complete it. Its destination directory
//! exists by then, so a new transfer would put the remaining files one level too deep.

use deltastore_client::Result;
use deltastore_model::fold_path;

use crate::commands::observe::{observe_files, observe_keys};
use crate::commands::transfer::create_occupied_error;
use crate::names::is_marker;
use crate::plan::transfer::{Transfer, plan_transfer};
use crate::plan::{Plan, WorkingFile};
use crate::state::file::FileState;
use crate::state::pending::PendingTransfer;
use crate::state::setting;
use crate::workspace::Workspace;

/// Returns the remaining writes of the recorded transfer, if `requested` repeats it and it is partly
/// applied.
pub fn plan_remaining_transfers(
    workspace: &Workspace,
    requested: &PendingTransfer,
) -> Result<Option<Plan>> {
    let recorded = workspace.state.get_setting(setting::PENDING_TRANSFER)?;
    let Some(PendingTransfer { transfer, files, .. }) = recorded.filter(|recorded| {
        recorded.transfer == requested.transfer && recorded.argument_keys == requested.argument_keys
    }) else {
        return Ok(None);
    };
    let find_destination = |(_, path): &(String, String)| {
        let key = fold_path(path);
        let file = FileState { path: path.clone(), ..workspace.state.find_file(&key, "")? };
        Ok((key, file))
    };
    let destinations = files.iter().map(find_destination).collect::<Result<_>>()?;
    let sources = observe_keys(workspace, files.iter().map(|(key, _)| &**key))?;
    let (mut plan, mut is_started, mut occupied_path) = (Plan::default(), false, None);
    for (source, destination) in sources.into_iter().zip(observe_files(workspace, destinations)?) {
        if destination.local.is_some() && (transfer == Transfer::Copy || source.local.is_none()) {
            is_started = true;
        } else if destination.local.is_some() && !is_marker(&destination.key) {
            occupied_path = Some(destination.file.path);
        } else if source.local.is_some() {
            let destination = WorkingFile { local: None, ..destination };
            plan_transfer(&workspace.prefix, &mut plan, source, destination, transfer)?;
        }
    }
    if let Some(path) = occupied_path.filter(|_| is_started) {
        return Err(create_occupied_error(&path));
    }
    // After a complete move, anything at the source path is new.
    let is_complete_move = transfer == Transfer::Move && plan.writes.is_empty();
    Ok((is_started && !is_complete_move).then_some(plan))
}
