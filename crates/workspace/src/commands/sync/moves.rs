//! The renames that another program made, and that no save has stored yet.

use std::collections::HashSet;

use deltastore_client::Result;

use crate::commands::observe::find_unsaved_files;
use crate::plan::renames::detect_renames;
use crate::report::SaveReport;
use crate::selection::Selection;
use crate::state::Update;
use crate::state::file::FileState;
use crate::working_copy::LocalFile;
use crate::working_copy::scan::scan_files;
use crate::workspace::Workspace;

/// Returns whether `file`, whose working file is `local`, may be either path of such a rename.
pub fn may_be_moved(file: &FileState, local: &Result<Option<LocalFile>>) -> bool {
    local.as_ref().is_ok_and(|local| local.is_some() != file.is_tracked())
}

/// Returns the old and the new key of each rename that `save` would recognize by its content.
pub fn find_unrecorded_moves(workspace: &Workspace) -> Result<Vec<(String, String)>> {
    // `save` refuses a workspace that cannot be scanned, and a sync may be what repairs its ignore file.
    let mut candidates =
        scan_files(workspace, &Selection::select_all()).unwrap_or_default().candidates;
    let missing = candidates.iter().filter(|candidate| candidate.location.is_none());
    let sizes: HashSet<_> =
        missing.filter_map(|missing| Some(missing.file.get_base_value()?.content.size)).collect();
    candidates.retain(|candidate| {
        let may_be_equal = candidate.size.is_none_or(|size| sizes.contains(&size));
        candidate.location.is_none() || (!candidate.file.is_tracked() && may_be_equal)
    });
    let (update, report) = (&mut Update::default(), &mut SaveReport::default());
    let mut unsaved = find_unsaved_files(workspace, candidates, None, update, report);
    detect_renames(&workspace.prefix, &mut unsaved)?;
    let renames = unsaved
        .into_iter()
        .filter(|new| new.local.is_some())
        .filter_map(|new| Some((workspace.prefix.find_key(&new.file.source?.path)?, new.key)));
    Ok(renames.collect())
}
