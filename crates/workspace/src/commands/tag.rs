//! What a tag of a workspace consists of.

use deltastore_client::{Error, Result};
use deltastore_model::api::TagRequest;
use deltastore_model::{FilePath, VersionId};

use crate::paths::{list_directories, quote_argument};
use crate::selection::Selection;
use crate::state::file::{has_content, is_conflict};
use crate::workspace::Workspace;

/// Returns the request for a tag of the included paths at the number of the last sync.
pub fn create_tag_request(workspace: &Workspace) -> Result<TagRequest> {
    let mut includes = Vec::new();
    for root in workspace.state.get_included()?.list_roots().filter(|root| !root.is_empty()) {
        let is_file = workspace.state.find_file(root, root)?.get_base_value().is_some();
        includes.push([&*workspace.prefix.join_key(root), if is_file { "" } else { "/" }].concat());
    }
    let (prefix, known) = (workspace.prefix.as_str().to_owned(), workspace.state.get_numbering()?);
    let number = known.number.number.or(known.position.map(|position| position.number));
    Ok(TagRequest { prefix, number, includes, ..TagRequest::default() })
}

/// Fails if `sync` has written no version of a file because its heads differ, or because a file has the
/// path of one of its directories.
pub fn check_omitted_files(workspace: &Workspace) -> Result<()> {
    let included = workspace.state.get_included()?;
    for (key, file) in workspace.state.list_marked_files(&included)? {
        if file.is_tracked() {
            continue;
        }
        let heads = &file.shown_heads;
        let mut conflicting_path = Some(file.path.clone()).filter(|_| {
            is_conflict(heads) && heads.iter().all(|head| Some(head.base) != file.base)
        });
        for directory in list_directories(&key).filter(|_| has_content(heads)) {
            if has_content(&workspace.state.find_file(directory, "")?.shown_heads) {
                conflicting_path =
                    workspace.state.find_tracked_path(directory)?.or(conflicting_path);
            }
        }
        if let Some(path) = conflicting_path {
            // Another tree or a wider selection would change what the tag names.
            let pins = workspace.state.get_pins()?;
            let path = (!pins.is_uniform()).then(|| format!(" {}", quote_argument(&path)));
            let pin = pins.find_pin(&key).map(|pin| format!(" {pin}"));
            return Err(Error::NeedsDecision(format!(
                "the tag would lack path={:?}, which has unmerged heads; resolve them, or run \
                 `deltastore sync{}{} --on-conflict newest`",
                file.path,
                path.unwrap_or_default(),
                pin.unwrap_or_default()
            )));
        }
    }
    Ok(())
}

/// Returns the saved version that each working file derives from.
pub fn list_versions(workspace: &Workspace) -> Result<Vec<(FilePath, VersionId)>> {
    let mut versions = Vec::new();
    for (_, file) in
        workspace.state.list_files(&Selection::select_all(), |summary| summary.is_tracked)?
    {
        let reference = workspace.prefix.create_reference(&file.path, file.base)?;
        versions.extend(reference.map(|version| (version.path, version.id)));
    }
    Ok(versions)
}
