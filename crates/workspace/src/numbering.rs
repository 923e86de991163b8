//! What a workspace knows of its depot's log: the number that it is at, and the changes that its
//! next save must follow. Saves and syncs of the heads work without the log, so nothing here fails them.
//! They read only the numbers that their site has, so they wait for no other site.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use deltastore_client::{Client, Result};
use deltastore_model::api::{ChangesQuery, DepotPosition};
use deltastore_model::limits::PREDECESSOR_COUNT_MAX;
use deltastore_model::{ChangeId, ErrorCode};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::report::{SaveReport, WorkspaceNumber};
use crate::rights::Rights;
use crate::state::{Setting, Update};
use crate::target::{HeadsByKey, Target};
use crate::{Selection, Workspace, map_concurrently};

/// How long a sync waits for an answer that may need other sites.
pub(super) const LOG_TIMEOUT: Duration = Duration::from_secs(2);
/// A site that has the workspace's number answers at once, and no save waits for one that lacks it.
pub(super) const LOG_CHECK_TIMEOUT: Duration = Duration::from_millis(250);
/// How many of the changes since its last position a sync lists.
const LISTED_CHANGE_COUNT_MAX: usize = 4000;
/// For more changes than this, one listing of a tree replaces the lookup of a file of each.
const LOOKUP_COUNT_MAX: usize = 256;
/// How many of the last changes a save searches for its own.
const RECENT_CHANGE_COUNT: u64 = 64;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Numbering {
    /// The last position that was seen, by which a restored cluster is noticed.
    pub position: Option<DepotPosition>,
    pub number: WorkspaceNumber,
    /// The changes that were saved or synced and may have no number yet, the latest last.
    pub unnumbered: Vec<ChangeId>,
}

/// The end of this site's log, read before its heads, which therefore include that tree.
pub(super) struct LogEnd {
    position: DepotPosition,
    /// Some of the changes up to `position`.
    numbered_ids: HashSet<ChangeId>,
}

/// The time of each change that a sync has fetched.
pub(super) type FetchedChanges = HashMap<ChangeId, i64>;

pub(super) fn collect_changes(heads: &HeadsByKey) -> FetchedChanges {
    heads.values().flatten().filter_map(|head| Some((head.change?, head.time_us))).collect()
}

impl Numbering {
    /// Adds `fetched`, which was read after `end`. Without `end`, the number stays.
    pub fn add_changes(mut self, fetched: &FetchedChanges, end: Option<LogEnd>) -> Self {
        let mut times = fetched.clone();
        times.extend(self.unnumbered.iter().map(|id| (*id, i64::MAX)));
        if let Some(LogEnd { position, numbered_ids }) = end {
            numbered_ids.iter().for_each(|id| _ = times.remove(id));
            self.number =
                WorkspaceNumber { number: Some(position.number), has_later_changes: false };
            self.position = Some(position);
        }
        let mut ids = Vec::from_iter(times.keys().copied());
        ids.sort_by_key(|id| (times[id], *id));
        self.unnumbered = ids.split_off(ids.len().saturating_sub(PREDECESSOR_COUNT_MAX));
        self.number.has_later_changes |= !self.unnumbered.is_empty();
        self
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Continuity {
    Intact,
    /// The cluster was restored from a backup, or is another one.
    Broken,
    Unknown,
}

impl Workspace {
    pub(super) fn get_numbering(&self) -> Result<Numbering> {
        Ok(self.state.get_setting(Setting::Numbering)?.unwrap_or_default())
    }

    /// Returns the change number that the last sync reached.
    pub fn get_number(&self) -> Result<WorkspaceNumber> {
        Ok(self.get_numbering()?.number)
    }

    /// Returns whether the log still has `position`, waiting for at most `wait`.
    pub(super) async fn check_continuity(
        &self,
        client: &Client,
        position: Option<&DepotPosition>,
        wait: Duration,
    ) -> Continuity {
        let Some(position) = position else { return Continuity::Unknown };
        match timeout(wait, client.get_position(&self.prefix, position.number)).await {
            Ok(Ok(current)) if current == *position => Continuity::Intact,
            Ok(Ok(_)) => Continuity::Broken,
            Ok(Err(error)) if error.get_code() == Some(ErrorCode::NotFound) => Continuity::Broken,
            _ => Continuity::Unknown,
        }
    }

    /// Returns the token's rights, and whether the cluster was restored since the last sync. If so,
    /// the checkpoint is dropped.
    pub(super) async fn fetch_server_state(
        &mut self,
        client: &Client,
        wait: Duration,
    ) -> Result<(Rights, bool)> {
        let numbering = self.get_numbering()?;
        client.list_node_urls().await?;
        let continuity = self.check_continuity(client, numbering.position.as_ref(), wait);
        let (rights, continuity) = futures::join!(self.fetch_rights(client), continuity);
        if continuity == Continuity::Broken {
            let mut update = Update::default();
            update.remove_setting(Setting::Checkpoint);
            update.put_setting(
                Setting::Numbering,
                &Numbering { number: Default::default(), ..numbering },
            );
            self.state.commit_update(update)?;
        }
        Ok((rights?, continuity == Continuity::Broken))
    }

    pub(super) async fn fetch_log_end(&self, client: &Client, known: &Numbering) -> Option<LogEnd> {
        let fetch = async {
            let last_number = client.get_last_number(&self.prefix).await.ok()?;
            let known_position = known.position.as_ref();
            if let Some(position) = known_position.filter(|p| p.number == last_number).cloned()
                && known.number.number.is_some()
            {
                return Some(LogEnd { position, numbered_ids: HashSet::new() });
            }
            let query = ChangesQuery {
                prefix: self.prefix.clone(),
                after: known_position.map(|position| position.number),
                before: Some(last_number + 1),
                oldest_first: true,
                limit: Some(LISTED_CHANGE_COUNT_MAX),
                ..Default::default()
            };
            let position = client.get_position(&self.prefix, last_number);
            let (position, changes) =
                futures::try_join!(position, client.find_changes(query)).ok()?;
            Some(LogEnd { position, numbered_ids: changes.iter().map(|c| c.id).collect() })
        };
        timeout(LOG_TIMEOUT, fetch).await.ok()?
    }

    /// Returns what the workspace knows of the log once it has `target`, which was read after `end`.
    pub(super) async fn compute_numbering(
        &self,
        client: &Client,
        mut known: Numbering,
        target: &Target,
        mut end: Option<LogEnd>,
    ) -> Numbering {
        let fetched = collect_changes(&target.heads);
        if let Some(end) = &mut end {
            // After a failure, the remaining changes count as later ones.
            let _ = self.find_numbered_heads(client, &target.heads, end).await;
            // A change that has no head left precedes one that has.
            known.unnumbered.retain(|id| target.checkpoint.is_some() || fetched.contains_key(id));
        }
        known.add_changes(&fetched, end)
    }

    /// Adds to `end` every change of `heads` up to its position: such a head is in that tree too.
    async fn find_numbered_heads(
        &self,
        client: &Client,
        heads: &HeadsByKey,
        end: &mut LogEnd,
    ) -> Result<()> {
        let (mut keys, number) = (HashMap::new(), end.position.number);
        for (key, heads) in heads {
            let ids = heads.iter().filter_map(|head| head.change);
            keys.extend(ids.filter(|id| !end.numbered_ids.contains(id)).map(|id| (id, key)));
        }
        let files = if keys.len() <= LOOKUP_COUNT_MAX {
            let read_file = async |key: &String| self.read_heads_at(client, key, number).await;
            map_concurrently(keys.into_values(), read_file).await?
        } else {
            let selection = Selection::from_iter(keys.into_values().cloned());
            let tree = self.read_tree(client, selection.get_common_prefix(), None, number).await?;
            tree.into_values().collect()
        };
        end.numbered_ids.extend(files.iter().flatten().filter_map(|head| head.change));
        Ok(())
    }

    /// Adds the workspace's number to `report`, and that of its last change if this site has it.
    pub(super) async fn report_numbers(&self, client: &Client, report: &mut SaveReport) {
        let fetch = async {
            let id = report.changes.last()?;
            let last_number = client.get_last_number(&self.prefix).await.ok()?;
            let (after, before) =
                (last_number.checked_sub(RECENT_CHANGE_COUNT), Some(last_number + 1));
            let query =
                ChangesQuery { prefix: self.prefix.clone(), after, before, ..Default::default() };
            let changes = client.find_changes(query).await.ok()?;
            changes.iter().find(|change| change.id == *id).map(|change| change.number)
        };
        report.change_number = timeout(LOG_CHECK_TIMEOUT, fetch).await.ok().flatten();
        report.number = self.get_number().unwrap_or_default();
    }

    /// Returns the changes that the pending save names as its predecessors.
    pub(super) fn get_pending_predecessors(&self) -> Result<Vec<ChangeId>> {
        Ok(self.state.get_setting(Setting::PendingPredecessors)?.unwrap_or_default())
    }

    /// Records that the pending save is stored as `change`, which now stands for its predecessors.
    pub(super) fn record_saved_change(&self, update: &mut Update, change: ChangeId) -> Result<()> {
        let (mut numbering, predecessors) =
            (self.get_numbering()?, self.get_pending_predecessors()?);
        numbering.unnumbered.retain(|id| !predecessors.contains(id) && *id != change);
        if numbering.unnumbered.len() == PREDECESSOR_COUNT_MAX {
            numbering.unnumbered.remove(0);
        }
        numbering.unnumbered.push(change);
        numbering.number.has_later_changes = true;
        update.put_setting(Setting::Numbering, &numbering);
        Ok(())
    }
}
