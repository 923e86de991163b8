//! Making unsaved work of the working files whose versions have lost their contents.

use deltastore_client::Result;

use crate::commands::executor::commit_files;
use crate::remote::depot::Depot;
use crate::remote::map_concurrently;
use crate::selection::Selection;
use crate::state::file::FileState;
use crate::workspace::Workspace;

/// Makes each of `files` whose parent is a head without content a copy of that parent, which the next save
/// uploads. Returns their paths. It omits a file whose check fails.
pub async fn mark_lost_contents(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    mut files: Vec<(String, FileState)>,
) -> Result<Vec<String>> {
    files.retain(|(_, file)| file.source.is_none() && !file.is_removed);
    let mark_file = async |(key, file): (String, FileState)| {
        let Some(parent) = depot.prefix.create_source(&file.path, file.base)? else {
            return Ok(None);
        };
        let is_lost = depot.is_head_content_lost(&parent).await.unwrap_or(false);
        let source = Some(parent);
        Ok(is_lost.then_some((key, FileState { source, source_mode: None, ..file })))
    };
    let marked = Vec::from_iter(map_concurrently(files, mark_file).await?.into_iter().flatten());
    let paths = Vec::from_iter(marked.iter().map(|(_, file)| file.path.clone()));
    if !marked.is_empty() {
        commit_files(workspace, marked)?;
    }
    Ok(paths)
}

/// Like `mark_lost_contents`, for the files at or below the paths that the user gave, if a poll of this
/// command has reported losses. A whole workspace would take too many requests. Returns whether it marked any.
/// Otherwise it adds to `warnings` the lost versions that are no heads, which no save repairs.
pub async fn mark_named_contents(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    warnings: &mut Vec<String>,
) -> Result<bool> {
    if selection.is_all() || depot.losses.get().unwrap_or_default() == Default::default() {
        return Ok(false);
    }
    let files = workspace.state.list_files(selection, |summary| summary.is_tracked)?;
    if !mark_lost_contents(workspace, depot, files.clone()).await?.is_empty() {
        return Ok(true);
    }
    let checks = map_concurrently(&files, async |(_, file)| Ok(depot.check_content(file).await));
    warnings.extend(checks.await?.into_iter().filter_map(|check| Some(check.err()?.to_string())));
    Ok(false)
}
