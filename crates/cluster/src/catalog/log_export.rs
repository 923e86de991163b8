//! Reads the depot log and the changes of a partition, for a backup.

use std::pin::pin;
use std::sync::Arc;

use deltastore_model::api::{ChangeExportRequest, LogExport, LogExportRequest};
use deltastore_model::{ChangeRecord, ErrorCode, Name, Partition, Result, Site, SiteState};
use deltastore_runtime::progress::run_until_stalled;
use deltastore_scheduler::{JobClass, JobContext};
use deltastore_store::{Catalog, LogPosition};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::state::CatalogReader;
use crate::replica::GetGeneration;
use crate::replication::{FetchChanges, LogState};
use crate::rpc::{Failure, Outcome, Peer, REQUEST_TIMEOUT, Replies, Request, View, retry_until};

/// A site, and the log and the votes that it gave, if it answered.
type SiteRead = (Name, Option<(LogExport, Vec<LogState>)>);

const PAGE_BYTES: usize = 256 << 10;
const UNNUMBERED_COUNT_MAX: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct ExportLog {
    request: LogExportRequest,
    /// A state of the receiver that includes every save that its site has acknowledged. Without
    /// one, the reply has the receiver's votes instead. Both together can exceed a message.
    position: Option<LogPosition>,
}

impl Request for ExportLog {
    type Handler = CatalogReader;
    type Reply = (LogExport, Option<LogState>);

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        PAGE_BYTES as u64
    }

    async fn serve(self, reader: &Arc<CatalogReader>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let LogExportRequest { partition, start_index } = self.request;
        let history_id = reader.rpc.history.get_id();
        let Some(position) = self.position else {
            reader.replica.check_ready(view, partition)?;
            return Ok((LogExport::default(), Some(reader.replicator.get_log_state(partition)?)));
        };
        let read = move |catalog: &Catalog| {
            // In this order, a change that gets its number meanwhile is in the entries.
            let unnumbered_ids =
                catalog.list_unnumbered_changes(partition, None, UNNUMBERED_COUNT_MAX)?;
            let head = catalog.get_log_head(partition)?;
            let mut entries = catalog.list_log_entries(partition, start_index, PAGE_BYTES)?;
            entries.retain(|entry| entry.previous.length < head.length);
            Ok(LogExport { entries, head, unnumbered_ids, history_id, ..LogExport::default() })
        };
        let export = reader.read_at_positions(vec![position], false, read).await?;
        if export.unnumbered_ids.len() >= UNNUMBERED_COUNT_MAX {
            let message = format!(
                "partition={partition} has over {UNNUMBERED_COUNT_MAX} changes without a number; \
                 retry when unnumbered_count has fallen"
            );
            return Err(ErrorCode::Unavailable.with_message(message).into());
        }
        Ok((export, None))
    }
}

fn check_partition(view: &View, partition: Partition) -> Result<()> {
    if usize::from(partition) < view.layout.get_partition_count() {
        return Ok(());
    }
    Err(ErrorCode::InvalidRequest.with_message(format!("partition={partition} is unknown")))
}

fn has_site_quorum<T>(site: &Site, partition: Partition, replies: &Replies<T>) -> bool {
    site.has_quorum(partition, |name| replies.iter().any(|(peer, _)| peer.name == *name))
}

impl CatalogReader {
    /// Also returns the votes of a quorum of `site`. They are read first, so that an entry that is
    /// chosen meanwhile is among them or in the log.
    async fn export_site_log(
        self: &Arc<Self>,
        view: &Arc<View>,
        site: &Site,
        request: LogExportRequest,
    ) -> Outcome<(LogExport, Vec<LogState>)> {
        let read_votes = |peer: Arc<Peer>| async move {
            self.rpc
                .call_peer(view, &peer, ExportLog { request, position: None })
                .await?
                .1
                .ok_or(Failure::Absent)
        };
        let has_quorum =
            |replies: &Replies<LogState>| has_site_quorum(site, request.partition, replies);
        let replicas = view.get_replicas(site, request.partition);
        let replies = self.rpc.gather_replies(replicas, read_votes, has_quorum).await?;
        let pins = self.pin_partitions(view, site, &[request.partition], None).await?;
        let pin = pins.into_values().next().ok_or(Failure::NotReady)?;
        let request = ExportLog { request, position: Some(pin.position) };
        let (export, _) = self.call_pinned(view, &pin.node, request).await?;
        Ok((export, replies.into_iter().map(|(_, state)| state).collect()))
    }

    async fn export_other_site_logs(
        self: &Arc<Self>,
        view: &Arc<View>,
        request: LogExportRequest,
    ) -> Vec<SiteRead> {
        // A leaving site has acknowledged saves too.
        let has_saves = |site: &&Site| matches!(site.state, SiteState::Active | SiteState::Leaving);
        let mut reads = Vec::new();
        for site in view.get_other_sites().filter(has_saves) {
            reads.push(async move {
                let read = pin!(self.export_site_log(view, site, request));
                let outcome = run_until_stalled(REQUEST_TIMEOUT / 2, read).await;
                (site.name.clone(), outcome.and_then(Outcome::ok))
            });
        }
        join_all(reads).await
    }

    /// Reads every node of this abandoned site. No other site has its records, and the layout may name
    /// replicas to which they were never moved.
    async fn export_node_logs(&self, view: &Arc<View>, request: LogExportRequest) -> Vec<SiteRead> {
        let read_node = |peer: Arc<Peer>| async move {
            // Every catalog includes the empty one.
            let request = ExportLog { request, position: Some(LogPosition::default()) };
            let export = match self.rpc.call_peer(view, &peer, request).await {
                Err(Failure::OtherHistory(_)) => Some(LogExport::default()),
                outcome => outcome.ok().map(|(export, _)| export),
            };
            (view.get_site().name.clone(), export.map(|export| (export, Vec::new())))
        };
        join_all(view.get_site_peers(view.get_site()).into_iter().map(read_node)).await
    }

    /// Returns the joining sites of which no quorum is known to be in the epoch of `view`. They may
    /// have acknowledged saves in a later one.
    async fn list_silent_joining_sites(&self, view: &Arc<View>, partition: Partition) -> Vec<Name> {
        let check_site = async |site: &Site| {
            let call = |peer| self.rpc.call_peer(view, &peer, GetGeneration(None));
            let has_quorum = |replies: &Replies<u64>| has_site_quorum(site, partition, replies);
            let replies =
                self.rpc.gather_replies(view.get_replicas(site, partition), call, has_quorum);
            let outcome = run_until_stalled(REQUEST_TIMEOUT / 2, pin!(replies)).await;
            (!matches!(outcome, Some(Ok(_)))).then(|| site.name.clone())
        };
        let mut checks = Vec::new();
        for site in view.get_other_sites().filter(|site| site.state == SiteState::Joining) {
            checks.push(check_site(site));
        }
        join_all(checks).await.into_iter().flatten().collect()
    }

    /// Reads this site's log, and at its end what the other sites have beyond it.
    pub async fn export_log(self: &Arc<Self>, request: LogExportRequest) -> Result<LogExport> {
        check_partition(&self.rpc.get_view(), request.partition)?;
        loop {
            // A later epoch may have other sites, and fails the requests of this one.
            let epoch = self.rpc.get_view().get_epoch();
            let export = self.export_log_once(request).await?;
            if self.rpc.get_view().get_epoch() == epoch {
                return Ok(export);
            }
        }
    }

    async fn export_log_once(self: &Arc<Self>, request: LogExportRequest) -> Result<LogExport> {
        self.rpc.history.check_complete()?;
        let read_locally = |_| async {
            let view = self.rpc.get_view();
            self.export_site_log(&view, view.get_site(), request).await
        };
        let (mut export, mut states) =
            retry_until(Instant::now() + REQUEST_TIMEOUT, read_locally).await?;
        export.is_abandoned = self.rpc.history.is_abandoned();
        let start_index = request.start_index + export.entries.len() as u64;
        if start_index < export.head.length {
            return Ok(export);
        }
        let (view, request) = (&self.rpc.get_view(), LogExportRequest { start_index, ..request });
        let reads = if export.is_abandoned {
            self.export_node_logs(view, request).await
        } else {
            export.unreachable_sites =
                self.list_silent_joining_sites(view, request.partition).await;
            self.export_other_site_logs(view, request).await
        };
        let mut later_entries = Vec::new();
        for (site, outcome) in reads {
            let Some((remote, remote_states)) = outcome else {
                export.unreachable_sites.push(site);
                continue;
            };
            export.unnumbered_ids.extend(remote.unnumbered_ids);
            states.extend(remote_states);
            if remote.head.length > export.head.length {
                (export.head, later_entries) = (remote.head, remote.entries);
            }
        }
        export.unreachable_sites.dedup();
        export.entries.extend(later_entries);
        for state in &states {
            export.closed_times.merge_times(&state.closed_times);
        }
        // As for a new leader, only the latest ballot's entries can have been chosen.
        let accepted = states.into_iter().filter_map(|state| {
            let (ballot, mut suffix) = state.acceptor.accepted?;
            suffix.advance_base(export.head);
            (suffix.base == export.head).then_some((ballot, suffix.entries))
        });
        let latest = accepted.max_by_key(|(ballot, entries)| (*ballot, entries.len()));
        export.undecided_entries =
            latest.into_iter().flat_map(|(_, entries)| entries).map(Arc::unwrap_or_clone).collect();
        Ok(export)
    }

    /// Returns the changes of some of the versions, from the nearest replica that has any.
    pub async fn export_changes(
        self: &Arc<Self>,
        ChangeExportRequest { partition, version_ids }: ChangeExportRequest,
    ) -> Result<Vec<ChangeRecord>> {
        let view = self.rpc.get_view();
        check_partition(&view, partition)?;
        let replicas = view.get_source_sites().flat_map(|site| view.get_replicas(site, partition));
        let sources = match self.rpc.history.is_abandoned() {
            true => view.get_site_peers(view.get_site()),
            false => replicas.collect(),
        };
        let fetch = |peer| self.rpc.call_peer(&view, &peer, FetchChanges::new(version_ids.clone()));
        let export = self.rpc.try_in_order(sources, fetch);
        Ok(JobContext::from_class(JobClass::Maintenance).run_async(export).await?.into_changes()?)
    }
}
