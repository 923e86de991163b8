//! `Cluster` on the client library.

use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use deltastore_client::{
    BaseTrial, Branch, BranchPoint, ChangeDetails, ChangeDocument, ChangeSelector, ChangesQuery,
    Client, CommitOptions, DeltaCache, DepotPosition, DepotState, Download, FileDifference,
    FinishDownload, IncompleteTree, ListOptions, ListedFile, Listing, LocalBase, Lock, MergeGraph,
    Method, Progress, Result, Revision, SaveRequest, SaveSource, SavedVersion, Tag, Tree,
    TreeSelector, UploadInput, Version, VersionReference,
};
use deltastore_delta::FileSource;
use deltastore_model::api::{
    AcquireRequest, BreakRequest, EndedLocksReply, GrantReply, Identity, PatternsQuery,
    PatternsReply, PollRequest, ReleaseRequest,
};
use deltastore_model::{FilePath, VersionId};
use futures::StreamExt;
use futures::future::LocalBoxFuture;
use futures::stream::{self, BoxStream};
use jiff::Timestamp;

use crate::remote::{Cluster, UploadHasher};

/// The server side of a command.
#[derive(Clone, Copy)]
pub struct Remote<'a> {
    pub client: &'a Client,
    /// Called with the total of each transfer when it starts.
    pub start_progress: &'a dyn Fn(u64) -> Progress,
}

/// A client that uses the cache of one workspace, for one command.
pub struct Connection<'a> {
    client: Client,
    start_progress: &'a dyn Fn(u64) -> Progress,
    delta_cache: Option<Arc<DeltaCache>>,
}

impl<'a> Connection<'a> {
    pub(crate) fn new(
        Remote { client, start_progress }: Remote<'a>,
        cache_directory: Option<&Path>,
    ) -> Self {
        let client = client.with_pinned_rights();
        let Some(directory) = cache_directory else {
            return Self { client, start_progress, delta_cache: None };
        };
        client.add_fork_directory(&directory.with_file_name("forks"));
        let (client, cache) = client.with_cache_directory(directory).with_delta_cache(directory);
        Self { client, start_progress, delta_cache: Some(cache) }
    }
}

#[async_trait(?Send)]
impl Cluster for Connection<'_> {
    async fn find_incomplete_change(
        &self,
        prefix: &str,
        number: u64,
    ) -> Result<Option<IncompleteTree>> {
        self.client.find_incomplete_change(prefix, number).await
    }

    async fn poll_depot(&self, request: &PollRequest) -> Result<DepotState> {
        self.client.poll_depot(request).await
    }

    async fn get_identity(&self) -> Result<Identity> {
        self.client.call_json(Method::GET, "/v1/whoami", None::<&()>).await
    }

    async fn get_heads(&self, path: &FilePath) -> Result<Vec<Version>> {
        self.client.get_heads(path).await
    }

    async fn get_version(&self, path: &FilePath, id: VersionId) -> Result<Version> {
        self.client.get_version(path, id).await
    }

    async fn get_log(&self, path: &FilePath, limit: Option<usize>) -> Result<Vec<Version>> {
        self.client.get_log(path, limit).await
    }

    async fn resolve_version(&self, path: &FilePath, id_prefix: &str) -> Result<Version> {
        self.client.resolve_version(path, id_prefix).await
    }

    async fn list_files(&self, prefix: &str) -> Result<Listing> {
        let options = ListOptions { includes_deleted: true, ..ListOptions::default() };
        self.client.list_files(prefix, &options).await
    }

    async fn get_current_position(&self, prefix: &str) -> Result<DepotPosition> {
        self.client.get_current_position(prefix).await
    }

    async fn get_position(&self, prefix: &str, change: ChangeSelector) -> Result<DepotPosition> {
        self.client.get_position(prefix, change).await
    }

    async fn get_position_at(&self, prefix: &str, time: Timestamp) -> Result<DepotPosition> {
        self.client.get_position_at(prefix, time).await
    }

    async fn get_change(&self, prefix: &str, change: ChangeSelector) -> Result<ChangeDetails> {
        self.client.get_change(prefix, change).await
    }

    async fn get_patterns(&self, query: &PatternsQuery) -> Result<PatternsReply> {
        self.client.query_depot("/v1/patterns", &query.prefix, query).await
    }

    async fn compare_trees(
        &self,
        prefix: &str,
        from: u64,
        to: u64,
    ) -> Result<Vec<FileDifference<Version>>> {
        self.client.compare_trees(prefix, &Revision::Number(from), &Revision::Number(to)).await
    }

    async fn open_tree(&self, prefix: &str, selector: &TreeSelector) -> Result<Tree> {
        self.client.open_tree(prefix, selector).await
    }

    fn stream_tree(
        &self,
        tree: Arc<Tree>,
        prefix: String,
    ) -> BoxStream<'static, Result<Vec<ListedFile>>> {
        let client = self.client.clone();
        stream::once(async move { client.stream_tree(&tree, &prefix, true) }).flatten().boxed()
    }

    async fn list_changed_files(
        &self,
        from: &Tree,
        to: &Tree,
        prefix: &str,
    ) -> Result<Vec<ListedFile>> {
        self.client.list_changed_files(from, to, prefix).await
    }

    async fn get_tree_files(&self, tree: &Tree, paths: &[FilePath]) -> Result<Vec<ListedFile>> {
        self.client.get_tree_files(tree, paths).await
    }

    async fn get_tag_under(&self, name: &str, prefix: &str) -> Result<Tag> {
        self.client.get_tag_under(name, prefix).await
    }

    async fn list_branches(&self, prefix: &str) -> Result<Vec<Branch>> {
        self.client.list_branches(prefix).await
    }

    async fn load_merge_graph(&self, points: &[BranchPoint]) -> Result<MergeGraph> {
        self.client.load_merge_graph(points).await
    }

    async fn find_changes(&self, query: ChangesQuery) -> Result<Vec<ChangeDocument>> {
        self.client.find_changes(query).await
    }

    async fn compare_directories(
        &self,
        from: &Tree,
        to: &Tree,
        compares_ids: bool,
    ) -> Result<Vec<FileDifference<Version>>> {
        self.client.compare_directories(from, to, compares_ids).await
    }

    async fn is_content_lost(&self, path: &FilePath, id: VersionId) -> Result<bool> {
        self.client.is_content_lost(path, id).await
    }

    async fn repair_content(&self, version: &VersionReference, input: UploadInput) -> Result<()> {
        self.client.repair_content(version, input).await
    }

    async fn read_bytes(&self, version: &VersionReference) -> Result<Bytes> {
        self.client.read_bytes(version).await
    }

    fn prepare_downloads(&self) {
        self.client.prepare_downloads();
    }

    async fn download_files(
        &self,
        downloads: Vec<Download>,
        finish: FinishDownload,
    ) -> Vec<Result<()>> {
        let total_bytes = downloads.iter().map(|download| download.version.content.size).sum();
        self.client.download_files(downloads, finish, &(self.start_progress)(total_bytes)).await
    }

    async fn try_base(&self, trial: BaseTrial) -> bool {
        self.client.try_base(trial).await
    }

    fn find_cached_base(&self, version: &VersionReference) -> Option<LocalBase> {
        self.client.find_cached_base(version)
    }

    fn preload_base(&self, base: &VersionReference) {
        self.client.preload_base(base);
    }

    fn keep_signatures(&self) {
        self.delta_cache.iter().for_each(|cache| cache.keep_signatures());
    }

    fn create_hasher(&self) -> Option<UploadHasher> {
        let (cache, runtime) = (self.delta_cache.clone()?, tokio::runtime::Handle::current());
        Some(Arc::new(move |path, file, base| {
            let input = Arc::new(FileSource::new(file.try_clone()?)?);
            cache.hash_and_encode(&runtime, path, &(input as _), base.map(|base| base.content))
        }))
    }

    async fn save_change(
        &self,
        request: SaveRequest,
        options: &CommitOptions,
        upload_bytes: u64,
    ) -> Result<Vec<SavedVersion>> {
        let deletions =
            request.entries.iter().filter(|entry| matches!(entry.source, SaveSource::Deletion));
        if let Some(cache) = &self.delta_cache {
            deletions.for_each(|entry| cache.remove_signature(&entry.path));
        }
        self.client.save_change_with(request, options, &(self.start_progress)(upload_bytes)).await
    }

    async fn stage_before_decision(
        &self,
        request: SaveRequest,
        decision: LocalBoxFuture<'static, ()>,
    ) -> Result<()> {
        self.client.stage_before_decision(request, decision).await
    }

    async fn acquire_locks_once(
        &self,
        request: &AcquireRequest,
        idempotency_key: &str,
    ) -> Result<GrantReply> {
        self.client.acquire_locks_once(request, idempotency_key).await
    }

    async fn release_locks(&self, request: &ReleaseRequest) -> Result<EndedLocksReply> {
        self.client.release_locks(request).await
    }

    async fn break_locks(&self, request: &BreakRequest) -> Result<EndedLocksReply> {
        self.client.break_locks(request).await
    }

    async fn list_locks(&self, prefix: &str, broken: bool) -> Result<Vec<Lock>> {
        self.client.list_locks(prefix, broken).await
    }
}
