//! Staging the edits of a save while they are checked for stale ones, so that only the commit waits.

use std::pin::pin;

use deltastore_client::{INLINE_BYTES_MAX, Result};
use futures::channel::oneshot;
use futures::future::{Either, FutureExt, LocalBoxFuture, select};

use crate::commands::save::stale::{LoadedVersions, StaleEdit, find_stale_edits};
use crate::commands::save::submit::create_save_entries;
use crate::plan::WorkingFile;
use crate::plan::save::plan_entry;
use crate::remote::depot::Depot;
use crate::state::pending::PendingSave;
use crate::workspace::Workspace;

/// A larger change is not staged early, so that a refusal wastes little.
const FILE_COUNT_MAX: usize = 32;

async fn stage_edits(
    workspace: &Workspace,
    depot: &Depot<'_>,
    unsaved: &[WorkingFile],
    decision: LocalBoxFuture<'static, ()>,
) -> Result<()> {
    let get_size = |working: &WorkingFile| working.get_value().map(|value| value.content.size);
    // The base of a new file is chosen after the check, and its upload must not wait for the others.
    if unsaved.len() > FILE_COUNT_MAX
        || unsaved.iter().any(|working| working.is_new() || working.file.source.is_some())
        || unsaved.iter().all(|working| get_size(working) <= Some(INLINE_BYTES_MAX))
    {
        return Ok(());
    }
    let entries = unsaved.iter().map(|working| plan_entry(&workspace.prefix, working.clone()));
    let save = PendingSave::new("", false, entries.collect::<Result<_>>()?);
    let request = save.create_request(create_save_entries(workspace, depot, &save.entries).await?);
    depot.cluster.stage_before_decision(request, decision).await
}

/// Like `find_stale_edits`. If there is none, it also waits for the staging that has begun meanwhile.
pub async fn check_while_staging(
    workspace: &Workspace,
    depot: &Depot<'_>,
    unsaved: &[WorkingFile],
    loaded_versions: &LoadedVersions,
) -> Result<Vec<StaleEdit>> {
    let (sender, decision) = oneshot::channel::<()>();
    let mut check = pin!(find_stale_edits(workspace, depot, unsaved, loaded_versions));
    // Most saves have nothing to compare.
    if let Some(edits) = (&mut check).now_or_never() {
        return edits;
    }
    let staging = pin!(stage_edits(workspace, depot, unsaved, decision.map(drop).boxed_local()));
    let (edits, staging) = match select(check, staging).await {
        Either::Left((edits, staging)) => (edits?, staging.left_future()),
        Either::Right((result, check)) => (check.await?, std::future::ready(result).right_future()),
    };
    drop(sender);
    // The save repeats a failed staging, and reports its error. It must not wait for an outage twice.
    if edits.is_empty()
        && let Err(error) = staging.await
        && error.is_transient()
    {
        return Err(error);
    }
    Ok(edits)
}
