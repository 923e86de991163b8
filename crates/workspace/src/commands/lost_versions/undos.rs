//! The lost versions that had the value of their stored ancestors. Such a working file is unmodified, yet
//! it undoes the versions in between, so a sync to one of those needs a decision.

use deltastore_client::Result;

use crate::commands::executor::commit_files;
use crate::commands::observe::observe_each;
use crate::plan::lost_versions::{create_lost_state, is_lost_edit};
use crate::remote::depot::Depot;
use crate::state::file::FileState;
use crate::state::{Update, setting};
use crate::workspace::Workspace;

/// Makes unsaved work of each such file that `needs_comparison` and has skipped versions, or that
/// `is_advancing` to a lost edit which was saved again. Returns their paths.
pub async fn check_lost_undos(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    is_advancing: impl Fn(&str) -> bool,
) -> Result<Vec<String>> {
    let (mut undos, mut files) = (workspace.state.get_or_default(setting::LOST_UNDOS)?, Vec::new());
    for (key, undo) in undos.clone() {
        let file = workspace.state.find_file(&key, &key)?;
        if file.get_base_id() != Some(undo.parent_id) {
            undos.remove(&key);
        } else if undo.needs_comparison || is_advancing(&key) {
            files.push((key, file));
        }
    }
    let (observed, mut changed) =
        (observe_each(workspace, files).into_iter().flatten(), Vec::new());
    for working in observed.filter(|working| !working.has_unsaved_work()) {
        let log = depot.fetch_log(&working.key, None).await?;
        let undo = undos.get_mut(&working.key).expect("the files are those of `undos`");
        let mut successors = log.iter().filter(|version| version.parents.contains(&undo.parent_id));
        if std::mem::take(&mut undo.needs_comparison) || successors.any(is_lost_edit) {
            // The heads that were shown since the loss are not concurrent with the lost version.
            let file = FileState { is_removed: false, shown_heads: Vec::new(), ..working.file };
            let state = create_lost_state(&depot.prefix, &file, file.base, &log, None)?;
            changed.extend(state.base.is_none().then_some((working.key, state)));
        }
    }
    let paths = Vec::from_iter(changed.iter().map(|(_, file)| file.path.clone()));
    if !changed.is_empty() {
        commit_files(workspace, changed)?;
    }
    let mut update = Update::default();
    workspace.state.change_setting(&mut update, setting::LOST_UNDOS, |known| *known = undos)?;
    workspace.state.commit_update(update).map(|()| paths)
}
