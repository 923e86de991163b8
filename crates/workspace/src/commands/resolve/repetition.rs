//! Telling the repetition of a `resolve` from one that makes another choice.

use deltastore_client::{Result, ignore_error};
use deltastore_model::{ErrorCode, fold_path};

use crate::commands::resolve::ResolveOptions;
use crate::commands::status::collect_status;
use crate::remote::depot::Depot;
use crate::report::SaveReport;
use crate::selection::Selection;
use crate::state::file::{FileValue, Head};
use crate::state::pending::{PendingEntry, PendingSave};
use crate::workspace::Workspace;

/// Returns whether `save` is what `options.take` and `options.destination` ask for.
pub fn matches_choice(save: &PendingSave, options: &ResolveOptions) -> bool {
    // A taken head becomes the parent of its working file, which `destination` then moves.
    let is_unedited = |entry: &&PendingEntry| {
        options.destination.is_some()
            || entry.value.map(|value| value.content) == entry.origin.as_ref().map(|o| o.content)
    };
    let has_parent = |id_prefix: &String| {
        let mut ids = save.entries.iter().filter(is_unedited).filter_map(|entry| entry.base_id);
        ids.any(|id| id.to_string().starts_with(&id_prefix.to_ascii_lowercase()))
    };
    let has_path = |path: &String| save.list_keys().any(|key| key == fold_path(path));
    options.take.as_ref().is_none_or(has_parent)
        && options.destination.as_ref().is_none_or(has_path)
}

/// Returns whether `result`, a head of `key`, is what `options.take` and `options.destination` ask for.
async fn satisfies_choice(
    depot: &Depot<'_>,
    (key, result): &(String, Head),
    options: &ResolveOptions<'_>,
) -> Result<bool> {
    let mut value = result.base.value;
    if let Some(destination) = &options.destination {
        let heads = depot.fetch_heads(&fold_path(destination)).await?;
        match heads.iter().find(|head| head.change == result.change && value.is_none()) {
            Some(moved) => value = moved.base.value,
            None => return Ok(false),
        }
    }
    let Some(id_prefix) = &options.take else { return Ok(true) };
    let taken = depot.cluster.resolve_version(&depot.prefix.get_key_path(key)?, id_prefix).await;
    let taken = ignore_error(taken, ErrorCode::NotFound)?;
    Ok(taken.is_some_and(|version| FileValue::from_version(&version) == value))
}

/// Returns whether an earlier run of this command has saved the working files at or below `key`. If that
/// run made another choice, it adds a refusal to `report`.
pub async fn check_earlier_result(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    key: &str,
    options: &ResolveOptions<'_>,
    report: &mut SaveReport,
) -> Result<bool> {
    let (selection, mut results) = (Selection::from_iter([key.into()]), Vec::new());
    let is_settled = report.files.iter().any(|file| selection.contains(&fold_path(&file.path)));
    for (key, heads) in depot.list_heads(key).await? {
        let base = workspace.state.find_file(&key, "")?.base;
        let is_result = |head: &Head| {
            Some(head.base) == base
                && (*head.message == *options.message
                    || head.change.is_some_and(|change| report.changes.contains(&change)))
        };
        let result = heads.into_iter().find(is_result).filter(|_| selection.contains(&key));
        results.extend(result.map(|head| (key, head)));
    }
    let Some((_, first)) = results.first() else { return Ok(is_settled) };
    for result in &results {
        if satisfies_choice(depot, result, options).await? {
            return Ok(is_settled || collect_status(workspace, &selection)?.files.is_empty());
        }
    }
    report.add_refusal(
        &first.path,
        "An earlier command has merged its heads with another result. To change that, run \
         `deltastore restore PATH --version ID`, and save.",
    );
    Ok(true)
}
