//! Making unsaved work of the working files whose versions have lost their contents.

use deltastore_client::Result;

use crate::commands::executor::commit_files;
use crate::commands::observe::observe_keys;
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
/// Otherwise it repairs the lost contents of versions that are no heads, and adds a line for each to `warnings`.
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
    let repair_file = async |(key, file): (String, FileState)| {
        let result = repair_content(workspace, depot, &key, &file).await;
        Ok(result.unwrap_or_else(|error| Some(error.to_string())))
    };
    warnings.extend(map_concurrently(files, repair_file).await?.into_iter().flatten());
    Ok(false)
}

/// Uploads the working file `key` if it has the lost content of its parent. A new version would compete with
/// the successors of that parent. Returns a line for the user.
async fn repair_content(
    workspace: &Workspace,
    depot: &Depot<'_>,
    key: &str,
    file: &FileState,
) -> Result<Option<String>> {
    let Some(version) = depot.prefix.create_reference(&file.path, file.base)? else {
        return Ok(None);
    };
    let local = observe_keys(workspace, [key])?.remove(0).local;
    let Some(local) = local.filter(|local| local.value.content == version.content) else {
        return Ok(None);
    };
    if !depot.is_content_lost(&version.path, version.id).await? {
        return Ok(None);
    }
    let input = workspace.files.create_upload_input(&local.location)?;
    depot.cluster.repair_content(&version, input).await?;
    Ok(Some(format!(
        "the lost content of version={} of path={:?} is repaired",
        version.id, file.path
    )))
}
