//! The public methods of a node. Each calls the component that owns the operation.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::api::{MembershipChange, Representation, StatusReply};
use deltastore_model::{
    ChangeHeader, ChangeId, CopySource, ErrorCode, FileHeads, FilePath, Layout, LogDirectives,
    Name, PathPrefix, Result, Version, VersionId,
};
use deltastore_store::{Blob, BlobWriter, Catalog, ContentStore, DeltaKinds, Encoded, LockCheck};
use futures::Stream;

use super::Node;
use crate::api::{
    EntryRequest, FeedPage, FileHead, Inspection, ListPage, ListRequest, LogPage, SaveOutcome,
    SavedVersion, SiteCheck, StageRequest, StagedContent, UploadPlan,
};
use crate::content::{Chunk, ContentStream, StreamedEncoding, UploadRelay, UploadStream};
use crate::worker::WorkerStatus;

impl Node {
    pub fn get_layout(&self) -> Arc<Layout> {
        self.rpc.get_view().layout.clone()
    }

    /// Returns whether any node has recently found a content that no site has, or this one is about to
    /// check whether any site has what its disks have lost.
    pub fn has_lost_contents(&self) -> bool {
        self.content_reader.has_lost_contents() || self.follower.may_have_lost_contents()
    }

    /// Returns the nodes of this site that clients should avoid, because they do not answer this node.
    pub fn list_silent_nodes(&self) -> Vec<Name> {
        self.rpc.get_view().list_silent_nodes()
    }

    /// Returns the nodes of this site whose contents clients should save and read at another holder.
    pub fn list_avoided_nodes(&self) -> Vec<Name> {
        self.rpc.get_view().list_avoided_nodes()
    }

    /// Runs `request`, which another node may be answering and which takes about `call_count` calls, if
    /// this node has capacity for it.
    pub async fn run_hedge<T>(
        &self,
        call_count: u32,
        request: impl Future<Output = T>,
    ) -> Option<T> {
        self.rpc.run_client_hedge(call_count, request).await
    }

    pub fn get_site_name(&self) -> &Name {
        &self.rpc.site_name
    }

    pub fn get_worker_statuses(&self) -> BTreeMap<&'static str, WorkerStatus> {
        self.workers.get_statuses()
    }

    /// Returns a buffer for a request body, which spills to this node's disk.
    pub fn create_blob_writer(&self, expected_length: Option<u64>) -> BlobWriter {
        self.store.create_blob_writer(expected_length.unwrap_or(0))
    }

    pub fn get_upload_relay(&self) -> &UploadRelay {
        &self.upload_relay
    }

    /// Notes a request of a user, to which background work gives way.
    pub fn record_request(&self) {
        self.executor.record_request();
    }

    /// Syncs both stores and their indexes before a graceful shutdown, so the next start replays nothing.
    pub async fn flush_stores(&self) {
        let set = self.store.get_set();
        let jobs =
            set.disks.iter().map(|disk| disk.store.run_job(false, ContentStore::write_checkpoint));
        let jobs = Vec::from_iter(jobs);
        let mut outcomes = vec![self.catalog.run_job(false, Catalog::write_checkpoint).await];
        outcomes.extend(futures::future::join_all(jobs).await);
        for failure in outcomes.into_iter().filter_map(|outcome| outcome.err()) {
            tracing::warn!(%failure, "cannot write a checkpoint");
        }
    }

    /// Returns about `limit` of the files with `prefix` that changed after `cursor`, which comes
    /// from a listing or an earlier page. A file may appear in several pages.
    pub async fn list_changes(
        &self,
        prefix: &PathPrefix,
        cursor: &str,
        limit: usize,
    ) -> Result<FeedPage> {
        self.catalog_reader.list_changes(prefix, cursor, limit).await
    }

    /// Returns every unmerged head of `path`, in order of their ids.
    pub async fn get_heads(&self, path: &FilePath) -> Result<Vec<Version>> {
        self.catalog_reader.get_heads(path).await
    }

    /// Returns the ids of `get_heads`, and their versions unless there are many.
    pub async fn find_heads(&self, path: &FilePath) -> Result<(Vec<VersionId>, Vec<Version>)> {
        self.catalog_reader.find_heads(path).await
    }

    /// Like `find_heads` for each of a few `paths`, mostly in one round.
    pub async fn find_single_heads(&self, paths: &[FilePath]) -> Result<Vec<FileHead>> {
        self.catalog_reader.find_single_heads(paths).await
    }

    /// Returns the versions `ids` of `path`, which `find_heads` has reported.
    pub async fn get_known_versions(
        &self,
        path: &FilePath,
        ids: &[VersionId],
    ) -> Result<Vec<Version>> {
        let requests = ids.iter().map(|&id| (path.clone(), id)).collect();
        self.catalog_reader.get_known_versions(requests).await
    }

    /// Returns up to `limit` versions of `path`, children before parents.
    pub async fn get_log(
        &self,
        path: &FilePath,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<LogPage> {
        self.catalog_reader.get_log(path, cursor, limit).await
    }

    /// Returns each copy in the change of `version`: the id of its source, and its own path and id.
    pub async fn list_copies(&self, version: &Version) -> Result<Vec<(VersionId, CopySource)>> {
        self.catalog_reader.list_copies(version).await
    }

    /// Returns one page of the files with `request.prefix`, in byte order of their folded paths.
    pub async fn list_files(&self, request: ListRequest) -> Result<ListPage> {
        self.catalog_reader.list_files(request).await
    }

    /// Yields the files with `prefix` on each replica of its depot, ready or not, at every site that
    /// is not marked lost. It needs no quorum, so each list may lack acknowledged saves.
    pub fn list_replica_files(
        &self,
        prefix: &PathPrefix,
    ) -> impl Stream<Item = Result<Vec<FileHeads>>> {
        self.catalog_reader.list_replica_files(prefix)
    }

    /// Like `get_current_version`, but the stamp may be one that a retried save has since lowered.
    pub async fn get_version(&self, path: &FilePath, id: VersionId) -> Result<Version> {
        self.catalog_reader.get_version(path, id).await
    }

    /// Returns version `id` of `path`. The error is `not_found` only if every site has said so.
    pub async fn get_current_version(&self, path: &FilePath, id: VersionId) -> Result<Version> {
        self.catalog_reader.get_current_version(path, id).await
    }

    /// Returns the result of `get_version` for each of `requests`.
    pub async fn get_versions(&self, requests: &[(FilePath, VersionId)]) -> Vec<Result<Version>> {
        self.catalog_reader.get_versions(requests).await
    }

    /// Like `get_versions`, without a call if this node has cached all of a few versions.
    pub async fn get_cached_versions(
        &self,
        requests: &[(FilePath, VersionId)],
    ) -> Vec<Result<Version>> {
        self.catalog_reader.get_cached_versions(requests).await
    }

    /// Makes the owners of `versions` cache them and their parents, ahead of a client's download. It
    /// does not wait.
    pub fn announce_downloads(&self, versions: Vec<Version>) {
        self.catalog_reader.announce_downloads(versions);
    }

    /// Fails as every read of `version` does if its content is purged.
    pub async fn check_not_purged(&self, version: &Version) -> Result<()> {
        self.purged.check_read(version).await
    }

    /// Streams `range` of the content of `version`. If the range is the whole content, its last
    /// part is released only after the hash has matched.
    pub async fn read_content(
        &self,
        version: &Version,
        range: Range<u64>,
    ) -> Result<ContentStream> {
        self.purged.check_read(version).await?;
        self.content_reader.read_content(version, range).await
    }

    /// Returns chunk `index` of a representation of `version` for a client that has `base`. That is
    /// `expected` if the holder still has it.
    pub async fn read_chunk(
        &self,
        version: &Version,
        base: Option<&Version>,
        expected: Option<&Representation>,
        index: u32,
    ) -> Result<Chunk> {
        self.purged.check_read(version).await?;
        self.content_reader.read_chunk(version, base, expected, index).await
    }

    /// Returns the result of `read_chunk` for the first chunk of each of `versions`, without a base.
    /// Those of up to `GATHERED_BYTES_MAX` take one call to each owner.
    pub async fn read_first_chunks(&self, versions: &[&Version]) -> Vec<Result<Chunk>> {
        self.content_reader.read_first_chunks(versions).await
    }

    /// Returns `version` as a delta against `base` if they share a lineage, or else as a snapshot.
    pub async fn export_delta(
        &self,
        version: &Version,
        base: Option<&Version>,
        kinds: DeltaKinds,
    ) -> Result<Encoded> {
        self.purged.check_read(version).await?;
        self.content_reader.export_delta(version, base, kinds).await
    }

    /// Like `export_delta`, for when this node has no space for the encoding.
    pub async fn stream_delta(
        &self,
        version: &Version,
        base: Option<&Version>,
        kinds: DeltaKinds,
    ) -> Result<StreamedEncoding> {
        self.purged.check_read(version).await?;
        self.content_reader.stream_delta(version, base, kinds).await
    }

    /// Returns the block signature of `version`, against which a client encodes its edit. A
    /// purged base counts as missing, so that a client of any release sends the whole content.
    pub async fn get_signature(&self, version: &Version) -> Result<Blob> {
        self.purged.check_read(version).await.map_err(|error| match error.code {
            ErrorCode::Purged => ErrorCode::NotFound.with_message(error.message),
            _ => error,
        })?;
        self.content_reader.get_signature(version).await
    }

    /// Saves `requests` as one atomic change, and returns when it is durable at two sites. The
    /// versions are in order of their folded paths.
    pub async fn save_change(
        &self,
        header: ChangeHeader,
        requests: Vec<EntryRequest>,
    ) -> Result<Vec<SavedVersion>> {
        self.save_change_after(header, Vec::new(), requests).await
    }

    /// Like `save_change`, for a change whose number follows those of `predecessors`.
    pub async fn save_change_after(
        &self,
        header: ChangeHeader,
        predecessors: Vec<ChangeId>,
        requests: Vec<EntryRequest>,
    ) -> Result<Vec<SavedVersion>> {
        let directives = LogDirectives { predecessors, ..Default::default() };
        let outcome = self.save_unless_locked(header, directives, requests, None).await?;
        Ok(outcome.expect("only a lock check refuses a save"))
    }

    /// Like `save_change_after`, but refused if this site knows a lock that `lock_check` violates.
    pub async fn save_unless_locked(
        &self,
        header: ChangeHeader,
        directives: LogDirectives,
        requests: Vec<EntryRequest>,
        lock_check: Option<LockCheck>,
    ) -> Result<SaveOutcome> {
        self.save_if_accepted((header, None), directives, requests, lock_check, &|_| Ok(())).await
    }

    /// Like `save_unless_locked`, for a change that may record a merge. It then fails as `check_change` does, unless a site that answers has
    /// stored the change in an earlier attempt.
    pub async fn save_if_accepted(
        &self,
        header: (ChangeHeader, Option<Box<deltastore_model::BranchMerge>>),
        directives: LogDirectives,
        requests: Vec<EntryRequest>,
        lock_check: Option<LockCheck>,
        check_change: &(dyn Fn(&deltastore_model::Change) -> Result<()> + Sync),
    ) -> Result<SaveOutcome> {
        self.coordinator
            .save_change(header, directives, requests, lock_check, false, check_change)
            .await
    }

    /// Like `save_change`, but stores the versions as a shelf in the reserved depot of the author.
    /// `check_change` gets that shelf, as in `save_if_accepted`.
    pub async fn save_shelf(
        &self,
        header: ChangeHeader,
        requests: Vec<EntryRequest>,
        check_change: &(dyn Fn(&deltastore_model::Change) -> Result<()> + Sync),
    ) -> Result<Vec<SavedVersion>> {
        let (header, directives) = ((header, None), LogDirectives::default());
        let save =
            self.coordinator.save_change(header, directives, requests, None, true, check_change);
        Ok(save.await?.expect("only a lock check refuses a save"))
    }

    /// Starts to pass a large upload to its holder, and from there to the other sites, ahead of its
    /// save. Returns `None` for one that cannot gain from that.
    pub async fn begin_upload(&self, plan: UploadPlan) -> Option<UploadStream> {
        self.coordinator.begin_upload(plan).await
    }

    /// Makes every site load the content of `version`, which is about to be edited. It does not wait.
    pub fn preload_version(&self, version: &Version, user: &str) {
        self.holder.preload_version(version, user);
    }

    /// Stores contents at this site ahead of the change that will name them.
    pub async fn stage_contents(&self, requests: Vec<StageRequest>) -> Vec<Result<StagedContent>> {
        self.coordinator.stage_contents(requests).await
    }

    /// Fails with `insufficient_sites` if a save of `path` is known to be impossible now.
    pub fn check_writable(&self, path: &FilePath) -> Result<()> {
        self.coordinator.check_writable(path)
    }

    /// Agrees on the first epoch of `change` and returns it. The rest runs in the background.
    pub async fn change_membership(&self, change: MembershipChange) -> Result<Arc<Layout>> {
        self.membership.change_membership(change, None).await
    }

    /// Returns what each reachable node stores under the storage keys of the heads of `path`.
    pub async fn inspect_file(&self, path: &FilePath) -> Result<Inspection> {
        self.inspector.inspect_file(path).await
    }

    /// Rebuilds `version` from disk at each site that is not marked lost. A purged version and a
    /// deletion have only the checks that failed.
    pub async fn verify_version(&self, version: &Version) -> Vec<SiteCheck> {
        self.inspector.verify_version(version, self.purged.contains_version(version)).await
    }

    pub fn get_status(&self) -> StatusReply {
        self.reporter.get_status()
    }

    /// Returns the age of the oldest number or lock that this site lacks and an answering site has.
    pub async fn measure_lag(&self) -> Duration {
        self.replicator.measure_lag().await
    }

    /// Returns each other active site, and whether any of its nodes answers now.
    pub async fn probe_sites(&self) -> Vec<(Name, bool)> {
        self.reporter.probe_sites().await
    }

    /// Returns the status of every node in the layout, or why it did not answer.
    pub async fn get_cluster_status(&self) -> Vec<(Name, Result<StatusReply>)> {
        self.reporter.get_cluster_status().await
    }
}
