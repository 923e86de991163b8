//! The cluster, as far as a workspace uses it.

pub(crate) mod client;
pub(crate) mod depot;
pub(crate) mod file_roots;
pub(crate) mod history;
pub(crate) mod locks;
mod lost_contents;
mod renames;
pub(crate) mod rights;
pub(crate) mod trees;

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use deltastore_client::{
    BaseTrial, Branch, BranchPoint, ChangeDetails, ChangeDocument, ChangeSelector, ChangesQuery,
    CommitOptions, DepotPosition, DepotState, Download, FileDifference, FinishDownload,
    IncompleteTree, ListedFile, Listing, LocalBase, Lock, MergeGraph, Result, SaveRequest,
    SavedVersion, Tag, Tree, TreeSelector, UploadInput, Version, VersionReference,
};
use deltastore_model::api::{
    AcquireRequest, BreakRequest, EndedLocksReply, GrantReply, Identity, PatternsQuery,
    PatternsReply, PollRequest, ReleaseRequest,
};
use deltastore_model::{ContentHash, ErrorCode, FilePath, VersionId};
use futures::future::LocalBoxFuture;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;

/// The requests for single files that are in flight at once.
pub const CONCURRENT_REQUEST_COUNT: usize = 32;

/// How long a command waits for a request that it can do without.
const OPTIONAL_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the hash of a large working file that is about to be saved at a path, over a base, and
/// prepares its upload in the same pass.
pub type UploadHasher = Arc<
    dyn Fn(&FilePath, &File, Option<&VersionReference>) -> io::Result<ContentHash> + Send + Sync,
>;

/// Each method does what the one of `Client` with its name does.
#[async_trait(?Send)]
pub trait Cluster {
    async fn poll_depot(&self, request: &PollRequest) -> Result<DepotState>;
    async fn get_identity(&self) -> Result<Identity>;
    async fn get_patterns(&self, query: &PatternsQuery) -> Result<PatternsReply>;

    async fn get_heads(&self, path: &FilePath) -> Result<Vec<Version>>;
    async fn get_version(&self, path: &FilePath, id: VersionId) -> Result<Version>;
    async fn get_log(&self, path: &FilePath, limit: Option<usize>) -> Result<Vec<Version>>;
    async fn resolve_version(&self, path: &FilePath, id_prefix: &str) -> Result<Version>;
    /// Includes the deleted files.
    async fn list_files(&self, prefix: &str) -> Result<Listing>;

    async fn get_current_position(&self, prefix: &str) -> Result<DepotPosition>;
    async fn get_position(&self, prefix: &str, change: ChangeSelector) -> Result<DepotPosition>;
    async fn get_position_at(&self, prefix: &str, time: Timestamp) -> Result<DepotPosition>;
    async fn get_change(&self, prefix: &str, change: ChangeSelector) -> Result<ChangeDetails>;
    async fn compare_trees(
        &self,
        prefix: &str,
        from: u64,
        to: u64,
    ) -> Result<Vec<FileDifference<Version>>>;
    async fn find_incomplete_change(
        &self,
        prefix: &str,
        number: u64,
    ) -> Result<Option<IncompleteTree>>;
    async fn open_tree(&self, prefix: &str, selector: &TreeSelector) -> Result<Tree>;
    /// Includes the deleted files, and sends no request until it is polled.
    fn stream_tree(
        &self,
        tree: Arc<Tree>,
        prefix: String,
    ) -> BoxStream<'static, Result<Vec<ListedFile>>>;
    async fn list_changed_files(
        &self,
        from: &Tree,
        to: &Tree,
        prefix: &str,
    ) -> Result<Vec<ListedFile>>;
    async fn get_tree_files(&self, tree: &Tree, paths: &[FilePath]) -> Result<Vec<ListedFile>>;
    async fn get_tag_under(&self, name: &str, prefix: &str) -> Result<Tag>;

    async fn list_branches(&self, prefix: &str) -> Result<Vec<Branch>>;
    async fn load_merge_graph(&self, points: &[BranchPoint]) -> Result<MergeGraph>;
    async fn find_changes(&self, query: ChangesQuery) -> Result<Vec<ChangeDocument>>;
    async fn compare_directories(
        &self,
        from: &Tree,
        to: &Tree,
        compares_ids: bool,
    ) -> Result<Vec<FileDifference<Version>>>;

    async fn is_content_lost(&self, path: &FilePath, id: VersionId) -> Result<bool>;
    async fn repair_content(&self, version: &VersionReference, input: UploadInput) -> Result<()>;
    async fn read_bytes(&self, version: &VersionReference) -> Result<Bytes>;
    fn prepare_downloads(&self) {}
    async fn download_files(
        &self,
        downloads: Vec<Download>,
        finish: FinishDownload,
    ) -> Vec<Result<()>>;
    /// Returns the unchecked file that the user's content cache has for `version`.
    fn find_cached_base(&self, version: &VersionReference) -> Option<LocalBase>;
    async fn try_base(&self, trial: BaseTrial) -> bool;
    fn preload_base(&self, base: &VersionReference);
    /// See `DeltaCache::keep_signatures`.
    fn keep_signatures(&self) {}
    /// Returns `None` if uploads need no preparation.
    fn create_hasher(&self) -> Option<UploadHasher>;
    /// `upload_bytes` is the total for the display of progress.
    async fn save_change(
        &self,
        request: SaveRequest,
        options: &CommitOptions,
        upload_bytes: u64,
    ) -> Result<Vec<SavedVersion>>;
    async fn stage_before_decision(
        &self,
        _request: SaveRequest,
        _decision: LocalBoxFuture<'static, ()>,
    ) -> Result<()> {
        Ok(())
    }

    async fn acquire_locks_once(
        &self,
        request: &AcquireRequest,
        idempotency_key: &str,
    ) -> Result<GrantReply>;
    async fn release_locks(&self, request: &ReleaseRequest) -> Result<EndedLocksReply>;
    async fn break_locks(&self, request: &BreakRequest) -> Result<EndedLocksReply>;
    async fn list_locks(&self, prefix: &str, broken: bool) -> Result<Vec<Lock>>;
}

/// Runs one request for each of `items`, several at a time, and returns the results in order.
pub async fn map_concurrently<I, T>(
    items: impl IntoIterator<Item = I>,
    send_request: impl AsyncFn(I) -> Result<T>,
) -> Result<Vec<T>> {
    let requests = stream::iter(items).map(|item| send_request(item));
    requests.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await
}

pub async fn limit_wait<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    let message = || format!("no reply within {OPTIONAL_REQUEST_TIMEOUT:?}");
    let result = tokio::time::timeout(OPTIONAL_REQUEST_TIMEOUT, request).await;
    result.map_err(|_| ErrorCode::Unavailable.with_message(message()))?
}
