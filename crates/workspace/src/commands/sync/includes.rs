//! Checking the paths of a sync against the directories that the workspace includes.

use deltastore_client::{Error, Result, TreeSelector};
use futures::{TryStreamExt, future};

use crate::commands::observe::{find_unmatched_paths, find_unsaved_renames};
use crate::commands::sync::target::{Scope, Target};
use crate::plan::constraints::check_included;
use crate::remote::depot::Depot;
use crate::report::Failure;
use crate::selection::Selection;
use crate::state::State;
use crate::state::file::{FileState, HeadsByKey};
use crate::working_copy::locator::Locator;
use crate::workspace::Workspace;

/// Fails if `included` omits an unsaved rename or deletion, which the sync would forget.
pub fn check_omitted_work(workspace: &Workspace, included: &Selection) -> Result<()> {
    let is_omitted =
        |(old, new): &(String, String)| !(included.contains(old) && included.contains(new));
    let mut locator = Locator::new(&*workspace.files);
    let is_deleted = |(key, file): &(String, FileState)| {
        file.is_removed
            && file.get_base_value().is_some()
            && matches!(locator.find_file(key), Ok(None))
    };
    let work =
        if let Some((old, new)) = find_unsaved_renames(workspace)?.into_iter().find(is_omitted) {
            format!("rename of path={old:?} to {new:?}")
        } else if let Some((_, file)) =
            workspace.state.list_unselected_files(included)?.into_iter().find(is_deleted)
        {
            format!("deletion of path={:?}", file.path)
        } else {
            return Ok(());
        };
    Err(Error::Workspace(format!("--include omits the unsaved {work}; save or revert that first")))
}

/// Refuses a new path of `included` that is no working directory and has never had a file. It is
/// probably mistyped, and the sync would remove the files of the intended one.
pub async fn check_includes(
    workspace: &Workspace,
    depot: &Depot<'_>,
    included: &Selection,
    target: &Target,
) -> Result<()> {
    let (previous, mut locator) =
        (workspace.state.get_included()?, Locator::new(&*workspace.files));
    let mut tree = None;
    for key in included.list_unmatched([].iter()) {
        if previous.names_path(key) || locator.is_directory(key)? {
            continue;
        }
        let cause = match target.readable.intersects(key) {
            true => {
                // A fixed tree may lack a directory that the heads have.
                let tree = match &tree {
                    Some(tree) => tree,
                    None => {
                        let prefix = workspace.prefix.join_key(included.get_common_prefix());
                        tree.insert(depot.cluster.open_tree(&prefix, &TreeSelector::Heads).await?)
                    }
                };
                let selection = Selection::new(&[key]);
                let has_match = |heads: HeadsByKey| {
                    future::ready(heads.keys().any(|key| selection.contains(key)))
                };
                if depot.stream_heads(tree, &[key.into()]).try_any(has_match).await? {
                    continue;
                }
                "matches no file"
            }
            false => "matches no file that the token may read",
        };
        return Err(Error::Workspace(format!(
            "nothing was synced, because --include={key:?} {cause} under prefix={:?}; correct it, or \
             create that directory in the workspace if it is new",
            workspace.prefix.as_str()
        )));
    }
    Ok(())
}

/// Like `find_unmatched_paths`, and names the cause for a path that the workspace does not include.
pub fn explain_unmatched_paths(
    state: &State,
    scope: &Scope<'_>,
    heads: &HeadsByKey,
) -> Result<Vec<Failure>> {
    let mut failures = find_unmatched_paths(state, scope.selection, heads.keys())?;
    for key in scope.selection.list_roots().filter(|key| !scope.included.intersects(key)) {
        // The sync removes an excluded file that an earlier one had to keep.
        if !key.is_empty()
            && state.list_files(&Selection::new(&[key]), |file| file.is_tracked)?.is_empty()
        {
            failures.retain(|failure| failure.path != key);
            failures.extend(
                check_included(scope.included, key, key)
                    .err()
                    .map(|error| Failure::new(key, &error)),
            );
        }
    }
    Ok(failures)
}
