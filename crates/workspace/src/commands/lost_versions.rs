//! Noticing, without a sync, that the cluster was restored and lacks versions of the workspace.
//!
//! The position of the last sync shows a restore to an earlier number. For the changes after that
//! position, the state has sentinels: the newest versions that the workspace has saved or seen. Both
//! also show a restore from copied disks.

pub mod contents;
pub mod retained_files;

use std::collections::HashSet;

use deltastore_client::Result;
use deltastore_model::ErrorCode;
use deltastore_model::api::{Continuity, PollRequest};
use futures::future::join_all;

use crate::commands::sync::verify::{commit_losses, find_lost_files};
use crate::plan::history::names_base;
use crate::remote::depot::Depot;
use crate::remote::history::SHORT_LOOKUP_TIMEOUT;
use crate::remote::{limit_wait, map_concurrently};
use crate::selection::Selection;
use crate::state::file::{FileState, has_content};
use crate::state::sentinels::Sentinel;
use crate::state::{State, setting};
use crate::workspace::Workspace;

/// The answers that the cluster gave.
#[derive(Default)]
pub struct HistoryProbe {
    is_log_broken: bool,
    pub stored_sentinels: Vec<Sentinel>,
    lost_sentinels: Vec<Sentinel>,
    /// Whether the token may not read a sentinel. A restore can bring back such a rule.
    has_denied_sentinel: bool,
    /// Whether every request got an answer.
    is_complete: bool,
}

impl HistoryProbe {
    fn shows_restore(&self) -> bool {
        self.is_log_broken || !self.lost_sentinels.is_empty()
    }
}

pub fn probe_history<'a>(
    state: &State,
    depot: &'a Depot<'a>,
) -> Result<impl Future<Output = HistoryProbe> + use<'a>> {
    let sentinels = state.get_or_default(setting::SENTINELS)?;
    let position = state.get_numbering()?.position;
    let get_path = |sentinel: &Sentinel| Ok(depot.prefix.get_key_path(&sentinel.key)?.to_string());
    let paths = sentinels.iter().map(get_path).collect::<Result<_>>()?;
    let request = PollRequest { keeps_position: true, paths, ..depot.create_poll(position) };
    Ok(async move {
        let polled = limit_wait(depot.send_poll(&request)).await.ok();
        let check_sentinel = async |(index, Sentinel { key, id, .. }): (usize, &Sentinel)| {
            let heads = polled.iter().filter_map(|polled| polled.heads.get(index)?.as_ref());
            match heads.flatten().any(|head| head.id == *id || head.parents.contains(id)) {
                true => Ok(true),
                false => depot.look_up_version(key, *id, SHORT_LOOKUP_TIMEOUT).await,
            }
        };
        let results = join_all(sentinels.iter().enumerate().map(check_sentinel)).await;
        let is_complete = polled.is_some() && results.iter().all(Result::is_ok);
        let is_log_broken = polled.is_some_and(|polled| polled.continuity == Continuity::Broken);
        let mut probe = HistoryProbe { is_log_broken, is_complete, ..Default::default() };
        for (sentinel, is_stored) in sentinels.into_iter().zip(results) {
            match is_stored {
                Ok(true) => probe.stored_sentinels.push(sentinel),
                Ok(false) => probe.lost_sentinels.push(sentinel),
                Err(error) => {
                    probe.has_denied_sentinel |= error.get_code() == Some(ErrorCode::Forbidden)
                }
            }
        }
        probe
    })
}

/// If `probe` shows a restore, makes unsaved work of the files whose versions are gone. Returns
/// whether there were any. A lost deletion that cannot become unsaved work goes into `warnings`.
pub async fn find_lost_versions(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    probe: &HistoryProbe,
    warnings: &mut Vec<String>,
) -> Result<bool> {
    if !probe.shows_restore() {
        if !probe.is_complete {
            depot.is_history_unconfirmed.set(true);
        }
        return Ok(probe.has_denied_sentinel && try_all_files(workspace, depot, warnings).await);
    }
    workspace.state.commit_broken_log()?;
    check_all_files(workspace, depot, &probe.lost_sentinels, warnings).await
}

/// Like `find_lost_versions`, and also checks a workspace whose sentinels cannot show every restore, such
/// as one of 0.3.0 before its first whole sync.
pub async fn search_lost_versions(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    probe: &HistoryProbe,
    warnings: &mut Vec<String>,
) -> Result<bool> {
    if probe.shows_restore() || workspace.state.has_setting(setting::HAS_COMPLETE_SENTINELS) {
        return find_lost_versions(workspace, depot, probe, warnings).await;
    }
    Ok(try_all_files(workspace, depot, warnings).await)
}

/// Like `check_all_files`, where no restore is known. A failure leaves the history unconfirmed.
async fn try_all_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    warnings: &mut Vec<String>,
) -> bool {
    let result = check_all_files(workspace, depot, &[], warnings).await;
    result.inspect_err(|_| depot.is_history_unconfirmed.set(true)).unwrap_or(false)
}

async fn check_all_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    lost_sentinels: &[Sentinel],
    warnings: &mut Vec<String>,
) -> Result<bool> {
    let (included, readable) =
        (workspace.state.get_included()?, depot.fetch_rights().await?.readable);
    let mut files = workspace.state.list_files(&readable, |_| true)?;
    let heads = depot.list_heads(included.intersect(&readable).get_common_prefix()).await?;
    let is_complete = files.len() == workspace.state.iterate_records("").count();
    files.retain(|(key, file)| {
        file.source.is_some() || !heads.get(key).is_some_and(|heads| names_base(heads, file))
    });
    let mut changed = find_lost_files(depot, &files).await?;
    // A lost deletion that is no unsaved work stays recorded, so that the next sync names it.
    let deleted_keys = files.iter().filter(|(_, file)| !file.is_tracked()).map(|(key, _)| key);
    let deleted_keys = HashSet::<_>::from_iter(deleted_keys);
    let is_dropped =
        |(key, file): &mut (_, FileState)| !file.is_tracked() && deleted_keys.contains(key);
    for (key, file) in changed.extract_if(.., is_dropped) {
        let warning = format!(
            "no site has the deletion of path={:?}; run `deltastore sync`, and repeat it",
            file.path
        );
        if heads.get(&key).is_some_and(|heads| has_content(heads)) && !warnings.contains(&warning) {
            warnings.push(warning);
        }
    }
    let has_lost_versions = commit_losses(workspace, depot, changed).await?;
    if is_complete {
        workspace.state.remove_sentinels(lost_sentinels)?;
    }
    Ok(has_lost_versions)
}

/// Probes the history and finds the lost versions, for a command that relies on the stored ones.
/// Returns the warnings.
pub async fn check_history(workspace: &mut Workspace, depot: &Depot<'_>) -> Result<Vec<String>> {
    let probe = probe_history(&workspace.state, depot)?.await;
    let mut warnings = Vec::new();
    search_lost_versions(workspace, depot, &probe, &mut warnings).await.map(|_| warnings)
}

/// Like `check_history`, before the selected files are removed. Fails if a node answers, but cannot
/// confirm the version of one. Returns false if none answers, or if the token may not read one.
pub async fn confirm_versions(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
) -> Result<bool> {
    let probe = probe_history(&workspace.state, depot)?;
    let (probe, rights) = futures::join!(probe, limit_wait(depot.fetch_rights()));
    find_lost_versions(workspace, depot, &probe, &mut Vec::new()).await?;
    let readable = match rights {
        Err(error) if error.is_transient() => return Ok(false),
        rights => rights?.readable,
    };
    // Stored sentinels confirm no other version: all of them may follow a restore.
    let files = workspace.state.list_files(selection, |file| file.is_tracked)?;
    let (files, hidden): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|(key, _)| readable.contains(key));
    map_concurrently(files, async |(key, file)| depot.check_stored(&key, &file).await).await?;
    Ok(hidden.is_empty())
}
