//! What a tag of a workspace consists of.

use std::collections::HashSet;

use deltastore_client::{Error, Result};
use deltastore_model::api::{TagRequest, VersionReference};

use crate::commands::gate::{Command, admit_command, check_command};
use crate::commands::sync::listing::ListingReader;
use crate::commands::sync::target::{Scope, open_numbered_tree};
use crate::paths::{list_directories, quote_argument};
use crate::remote::depot::Depot;
use crate::selection::Selection;
use crate::state::file::{has_content, is_conflict};
use crate::workspace::Workspace;

/// A tag with at most this many differences is not worth the comparison with a second tree.
const SMALL_DIFFERENCE_COUNT: usize = 20;

/// Returns the request for a tag of the included paths, with neither a number nor files.
pub fn create_tag_request(workspace: &Workspace) -> Result<TagRequest> {
    check_command(workspace, Command::Export)?;
    let mut includes = Vec::new();
    for root in workspace.state.get_included()?.list_roots().filter(|root| !root.is_empty()) {
        let is_file = workspace.state.find_file(root, root)?.get_base_value().is_some();
        includes.push([&*workspace.prefix.join_key(root), if is_file { "" } else { "/" }].concat());
    }
    Ok(TagRequest { prefix: workspace.prefix.as_str().into(), includes, ..TagRequest::default() })
}

/// Returns `request` with the saved version that each working file derives from, as a difference from
/// the tree of the last sync or from the site's last tree.
pub async fn add_tag_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    request: TagRequest,
) -> Result<TagRequest> {
    admit_command(workspace, Some(depot), Command::Export).await?;
    let known = workspace.state.get_numbering()?;
    let number = known.number.number.or(known.position.map(|position| position.number));
    let first = subtract_tree(workspace, depot, request.clone(), number).await?;
    if number.is_none() || count_differences(&first) <= SMALL_DIFFERENCE_COUNT {
        return Ok(first);
    }
    let last = subtract_tree(workspace, depot, request, None).await?;
    Ok(std::cmp::min_by_key(first, last, count_differences))
}

fn count_differences(request: &TagRequest) -> usize {
    request.entries.as_ref().map_or(0, Vec::len) + request.removed.len()
}

/// Returns `request` with the difference of the workspace from the tree at `number`, or else the last.
async fn subtract_tree(
    workspace: &Workspace,
    depot: &Depot<'_>,
    request: TagRequest,
    number: Option<u64>,
) -> Result<TagRequest> {
    let Workspace { state, prefix, .. } = workspace;
    let mut target = open_numbered_tree(state, depot, number).await?;
    let (included, readable) = (&state.get_included()?, &target.readable.clone());
    let scope = Scope { selection: &Selection::select_all(), included, readable };
    if let Some(mut reader) = ListingReader::new(&scope, &mut target) {
        reader.read_files(state, &mut target, usize::MAX).await?;
    }
    let (mut heads, visible) = (target.heads, scope.get_visible());
    heads.retain(|key, _| visible.contains(key));
    let mut unlisted_keys = HashSet::new();
    for record in state.iterate_records("") {
        // The tag must name one of several equal heads.
        let record = record?;
        if (!visible.contains(record.get_key()) || record.has_equal_heads()?)
            && !heads.contains_key(record.get_key())
        {
            unlisted_keys.insert(record.get_key().to_owned());
        }
    }
    heads.extend(unlisted_keys.iter().map(|key| (key.clone(), Vec::new())));
    let number = target.position.map(|position| position.number);
    let (mut entries, mut removed) = (Vec::new(), Vec::new());
    for (key, heads) in heads {
        let file = state.find_file(&key, "")?;
        // A deletion that the tree lacks tells a merge that the file did not come after the tag.
        let is_later = |base| {
            number.is_some()
                && !unlisted_keys.contains(&key)
                && heads.iter().all(|head| head.base != base)
        };
        match (prefix.create_reference(&file.path, file.base)?, &heads[..]) {
            (Some(version), [head]) if head.base.id == version.id => {}
            (Some(version), _) => {
                entries.push(VersionReference { path: version.path.to_string(), id: version.id })
            }
            (None, _) if has_content(&heads) || file.base.is_some_and(is_later) => {
                removed.push(prefix.join_key(&key))
            }
            (None, _) => {}
        }
    }
    Ok(TagRequest { number, entries: Some(entries), removed, ..request })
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
