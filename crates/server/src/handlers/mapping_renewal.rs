//! Makes the denials of a later branch follow its files into an older branch; see `auth::omissions`.

use deltastore_cluster::{EntryRequest, EntrySource};
use deltastore_model::Result;

use super::access::{announce_mappings, wait_for_silent_nodes};
use super::branch_attempts::generate_attempt_id;
use crate::auth::Renewal;
use crate::deadline::Deadline;
use crate::http::run_inline;
use crate::service::{Call, Service};

/// A change with more entries is traced outside the threads that poll the sockets.
const INLINE_ENTRY_COUNT_MAX: usize = 16;

/// Adds the mapping as an attempt, confirms it, and adds it once more, so that no later save repeats that.
async fn apply_renewal(call: &Call, renewal: &Renewal, deadline: Deadline) -> Result<()> {
    let Service { node, revocations, .. } = &*call.service;
    let Renewal { mapping, later_destination } = renewal;
    let add_mapping = |attempt_id| {
        let addition =
            revocations.add_branch(node, call.principal.get_user(), (mapping, attempt_id));
        deadline.run_step("the mapping of denials", addition)
    };
    let attempt_id = generate_attempt_id(node);
    let paths = add_mapping(Some(&attempt_id)).await?;
    if revocations.access.get_state().rule_set.has_denial_in(later_destination) {
        let unconfirmed = announce_mappings(node, paths).await;
        wait_for_silent_nodes(node, later_destination, &unconfirmed).await?;
    }
    add_mapping(None).await.map(drop)
}

/// Call it before `entries` are stored. When it returns, no node serves one of them that is denied in a
/// later branch from which the user could have its bytes. A text merge names no source, so all count.
pub async fn renew_mappings(call: &Call, entries: &[EntryRequest]) -> Result<()> {
    let state = call.service.revocations.access.get_state();
    if !state.rule_set.has_omission {
        return Ok(());
    }
    let list_renewals = || {
        let contents =
            entries.iter().filter(|entry| !matches!(entry.source, EntrySource::Deletion));
        let paths = contents.map(|entry| entry.path.get_folded());
        let directories = paths.filter_map(|path| Some(&path[..=path.rfind('/')?]));
        state.rule_set.get_omissions().list_renewals(directories.collect())
    };
    let mut renewals = run_inline(entries.len() > INLINE_ENTRY_COUNT_MAX, list_renewals)?;
    renewals.retain(|renewal| {
        !call.principal.is_denied_all(&format!("{}/", renewal.later_destination))
    });
    let deadline = Deadline::start();
    for renewal in &renewals {
        Box::pin(apply_renewal(call, renewal, deadline)).await?;
    }
    Ok(())
}
