//! Atomic saves of any number of files.

mod early_staging;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use deltastore_model::api::{
    self, BaseReference, BodyFormat, ChangeEntry, ChangeReply, ChangeRequest, ChangeSource,
    CommitQuery, SaveQuery, StageHeader, StageReply, StageResult, header,
};
use deltastore_model::limits::CONTENT_BYTES_MAX;
use deltastore_model::limits::PREDECESSOR_COUNT_MAX;
use deltastore_model::{
    Change, ChangeHeader, ChangeId, Content, ContentHash, CopySource, Entry, ErrorCode, FilePath,
    IdempotencyKey, LockRequestId, OPERATION_END_ATTRIBUTE, OPERATION_PART_ATTRIBUTE,
    OperationMark, Origin, VersionId,
};
use deltastore_scheduler::{JobClass, JobContext, map_in_parallel};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use hyper::Method;
use jiff::Timestamp;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use crate::batch::{Batch, CONCURRENT_BATCH_COUNT, merge_small_batches, plan_batches};
use crate::client::{check_result_count, run_blocking, run_job};
use crate::endpoint::Endpoint;
use crate::failover::Policy;
use crate::receipts::{ReceiptFile, compute_receipt_key};
use crate::routing::Route;
use crate::source::{Source, UploadInput};
use crate::transport::{REBUILD_SPEED_FACTOR, Request, RequestBody};
use crate::upload::{BODY_BYTES_MAX, BaseCopies, Transfer, UploadBody};
use crate::window::{Window, WindowRequest};
use crate::{Activity, Client, Error, Progress, Result, SavedVersion, VersionReference};

/// Up to this size an input is sent whole: a delta costs three more round trips to the node.
pub const INLINE_BYTES_MAX: u64 = 256 << 10;
const UPLOAD_PERMIT_COUNT: u32 = 16;
/// The largest files use every core by themselves, and each has its own buffers, so they run alone.
const BYTES_PER_PERMIT: u64 = 16 << 20;
/// The inputs that one thread examines at a time.
const PLANNED_STEP_LENGTH: usize = 256;
/// Longer queries go in the body of a change, since servers and proxies limit a URL.
const QUERY_TEXT_BYTES_MAX: usize = 1024;

#[derive(Clone, Debug)]
pub struct SaveRequest {
    /// The same key with the same entries gives the same versions. A blank key is a random one.
    pub idempotency_key: String,
    pub message: String,
    /// Needs the import right.
    pub author: Option<String>,
    /// Needs the import right.
    pub time: Option<Timestamp>,
    /// Distinct files of one depot.
    pub entries: Vec<SaveEntry>,
}

impl SaveRequest {
    /// Makes the change a part or the end of an operation. Call it once, when the entries are final.
    pub fn set_operation_mark(&mut self, mark: OperationMark) {
        let (name, value) = match mark {
            OperationMark::Part(id) => {
                self.idempotency_key.insert_str(0, IdempotencyKey::INCOMPLETE_PREFIX);
                (OPERATION_PART_ATTRIBUTE, id)
            }
            OperationMark::End(ids) => (OPERATION_END_ATTRIBUTE, ids.join(" ")),
        };
        let entries = self.entries.iter_mut();
        if let Some(first) = entries.min_by(|a, b| a.path.get_folded().cmp(b.path.get_folded())) {
            first.attributes.insert(name.into(), value);
        }
    }
}

/// What a save states besides its versions. Only `merge` is part of their ids.
#[derive(Clone, Debug, Default)]
pub struct CommitOptions {
    /// The change gets a higher number than these: at most `limits::CHANGE_PREDECESSOR_COUNT_MAX`
    /// changes of its depot. A retry must name the same ones.
    pub predecessors: Vec<ChangeId>,
    /// Saves files that other users have locked, instead of failing with `Error::Locked`, and then
    /// marks the change as `forced`. A repetition does not need it: a stored change passes every lock.
    pub is_forced: bool,
    /// The user's locks by folded path. Each overrides an older lock that the site still knows.
    pub grants: HashMap<String, LockRequestId>,
    /// The user's locks that end with the save, by folded path: at most `limits::RELEASE_COUNT_MAX`.
    /// A retry must name the same ones.
    pub releases: HashMap<String, LockRequestId>,
    /// The saving workspace. With it, the user's locks in other workspaces refuse the save too.
    pub workspace: Option<String>,
    /// Makes the change complete a merge of branches; see `Client::load_merge_graph`.
    pub merge: Option<api::MergeRequest>,
    /// Stores a shelf, which each version names in `shelf`, instead of publishing a change.
    pub is_shelf: bool,
}

impl CommitOptions {
    /// Splits `predecessors` into those for the header, and those that need a JSON body.
    fn split_predecessors(&self) -> (&[ChangeId], &[ChangeId]) {
        self.predecessors.split_at(self.predecessors.len().min(PREDECESSOR_COUNT_MAX))
    }
}

/// The state that the attempts to commit one change share.
struct Commit<'a> {
    request: &'a SaveRequest,
    options: &'a CommitOptions,
    /// The index of each entry that another names as its base, by its folded path.
    base_indexes: HashMap<&'a str, usize>,
    copies: BaseCopies,
}

impl Commit<'_> {
    fn get_grant(&self, entry: &SaveEntry) -> Option<LockRequestId> {
        self.options.grants.get(entry.path.get_folded()).copied()
    }

    fn get_release(&self, entry: &SaveEntry) -> Option<LockRequestId> {
        self.options.releases.get(entry.path.get_folded()).copied()
    }

    /// Returns how a request names `base`, or `None` if that is an entry without a receipt yet.
    fn refer_to_base(&self, base: &VersionReference, receipts: &Receipts) -> Option<BaseReference> {
        let path = base.path.to_string();
        if !base.is_entry() {
            return Some(BaseReference::Version(api::VersionReference { path, id: base.id }));
        }
        let index = *self.base_indexes.get(base.path.get_folded())?;
        let parent = self.request.entries[index].parents.first().copied();
        Some(BaseReference::Staged { path, parent, receipt: receipts.get(&index)?.clone() })
    }
}

/// By the index of the entry.
type Receipts = HashMap<usize, String>;

fn index_base_entries(entries: &[SaveEntry]) -> HashMap<&str, usize> {
    let bases = entries.iter().filter_map(SaveEntry::get_named_base).filter(|base| base.is_entry());
    let paths: HashSet<_> = bases.map(|base| base.path.get_folded()).collect();
    let indexed = entries.iter().map(|entry| entry.path.get_folded()).zip(0..);
    indexed.filter(|(path, _)| paths.contains(path)).collect()
}

fn create_base_error(path: &FilePath) -> Error {
    let message = format!("the base of path={path:?} is no other upload of this save, or needs it");
    ErrorCode::InvalidRequest.with_message(message).into()
}

#[derive(Clone, Debug)]
pub struct SaveEntry {
    pub path: FilePath,
    pub parents: Vec<VersionId>,
    pub attributes: BTreeMap<String, String>,
    pub source: SaveSource,
    /// Decides the `file_id`. It is part of the id, so a retry must name the same one.
    pub origin: Option<Origin>,
}

impl SaveEntry {
    /// Returns the base, if it is of another file and is not the copy source.
    fn get_named_base(&self) -> Option<&VersionReference> {
        let SaveSource::Upload(Upload { base, copied_from: None, .. }) = &self.source else {
            return None;
        };
        base.as_ref().filter(|base| base.path.get_folded() != self.path.get_folded())
    }

    /// Returns the named base if the entry has its content.
    fn get_equal_base(&self) -> Option<&VersionReference> {
        let SaveSource::Upload(upload) = &self.source else { return None };
        self.get_named_base().filter(|base| upload.expected_hash == Some(base.content.hash))
    }
}

#[derive(Clone, Debug)]
pub enum SaveSource {
    Deletion,
    Copy(CopySource),
    Upload(Upload),
}

impl SaveSource {
    pub fn get_copy_source(&self) -> Option<&CopySource> {
        match self {
            Self::Deletion => None,
            Self::Copy(source) => Some(source),
            Self::Upload(upload) => upload.copied_from.as_ref(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Upload {
    pub input: UploadInput,
    /// `copied_from` or else the first parent, if it has content. It selects the holder, and is
    /// the base of a delta.
    ///
    /// Without `copied_from` it may be a readable version of another file, or
    /// `VersionReference::for_entry`. The file is then stored against that, and no history shows it.
    /// If `expected_hash` is its hash, nothing is sent. A retry must name the same base.
    pub base: Option<VersionReference>,
    /// The source of a renamed and edited file.
    pub copied_from: Option<CopySource>,
    /// If the file has other bytes, the save fails with `Error::FileChanged`.
    pub expected_hash: Option<ContentHash>,
}

/// An entry that has content to send.
#[derive(Clone)]
struct PlannedUpload {
    entry_index: usize,
    transfer: Transfer,
    header: StageHeader,
}

impl PlannedUpload {
    fn new(entry_index: usize, entry: &SaveEntry, upload: &Upload) -> Result<Self> {
        let (path, base) = (entry.path.clone(), upload.base.clone());
        let source = Source::new(&upload.input, upload.expected_hash)?;
        check_content_size(&path, source.get_size())?;
        let storage_key =
            base.as_ref().map_or_else(|| path.compute_storage_key(), |base| base.storage_key);
        let header = StageHeader {
            path: path.to_string(),
            parent: entry.parents.first().copied(),
            copied_from: upload.copied_from.as_ref().map(convert_copy_source),
            ..StageHeader::default()
        };
        let transfer = Transfer {
            path,
            storage_key,
            source,
            base,
            has_parent: header.parent.is_some() || upload.copied_from.is_some(),
            names_base: entry.get_named_base().is_some(),
            is_only_entry: false,
        };
        Ok(Self { entry_index, transfer, header })
    }

    fn compute_receipt_key(&self) -> Option<String> {
        self.transfer.source.get_expected_hash().map(|hash| compute_receipt_key(&self.header, hash))
    }

    fn get_size(&self) -> u64 {
        self.transfer.source.get_size()
    }

    /// Returns a value for `Request::with_work_bytes`.
    fn get_work_bytes(&self) -> u64 {
        let base_size = self.transfer.base.as_ref().map_or(0, |base| base.content.size);
        self.get_size() + base_size / REBUILD_SPEED_FACTOR
    }

    fn is_inline(&self) -> bool {
        let has_base = self.transfer.base.is_some();
        self.get_size() <= if has_base { INLINE_BYTES_MAX } else { BODY_BYTES_MAX }
    }

    fn read_frame(&self) -> Result<Vec<u8>> {
        let (content, hash) = self.transfer.source.read_all()?;
        let mut frame = Vec::new();
        let header = StageHeader { hash: Some(hash), ..self.header.clone() };
        api::write_frame(&mut frame, &header, &content);
        Ok(frame)
    }
}

/// Fails if no version of `path` can have `size` bytes.
pub fn check_content_size(path: &FilePath, size: u64) -> Result<()> {
    if size <= CONTENT_BYTES_MAX {
        return Ok(());
    }
    let message =
        format!("path={path:?} has size={size}, and the limit is {CONTENT_BYTES_MAX} bytes");
    Err(ErrorCode::TooLarge.with_message(message).into())
}

fn convert_copy_source(source: &CopySource) -> api::VersionReference {
    api::VersionReference { path: source.path.to_string(), id: source.id }
}

/// Applies the server's rules for a change before any content is sent, and examines the inputs.
fn plan_uploads(request: &SaveRequest) -> Result<Vec<PlannedUpload>> {
    let header = ChangeHeader {
        idempotency_key: Default::default(),
        author: request.author.as_deref().unwrap_or_default().into(),
        message: request.message.as_str().into(),
        authored_time_us: None,
    };
    let placeholder = Content { hash: ContentHash::default(), size: 0 };
    let convert_entry = |entry: &SaveEntry| Entry {
        path: entry.path.clone(),
        parents: entry.parents.clone(),
        content: (!matches!(entry.source, SaveSource::Deletion)).then_some(placeholder),
        storage_key: Default::default(),
        copied_from: entry.source.get_copy_source().cloned(),
        attributes: entry.attributes.clone().into(),
        origin: entry.origin,
        source_file_id: None,
        shelf_target: None,
    };
    Change::new(header, request.entries.iter().map(convert_entry).collect())?;
    let plan_upload = |(index, entry): (usize, &SaveEntry)| match &entry.source {
        SaveSource::Upload(upload) if entry.get_equal_base().is_none() => {
            Some(PlannedUpload::new(index, entry, upload))
        }
        _ => None,
    };
    // Each input is opened, which for many small files takes as long as hashing them.
    let steps = request.entries.chunks(PLANNED_STEP_LENGTH).zip((0..).step_by(PLANNED_STEP_LENGTH));
    let plan_step = |(entries, start): (&[SaveEntry], usize)| {
        (start..).zip(entries).filter_map(plan_upload).collect::<Result<Vec<_>>>()
    };
    Ok(map_in_parallel(steps, plan_step)?.into_iter().flatten().collect())
}

/// Returns one upload for each saved content that entries of `request` name instead of sending it.
async fn plan_equal_uploads(request: &SaveRequest) -> Result<Vec<PlannedUpload>> {
    let (mut content_ids, mut entries) = (HashSet::new(), Vec::new());
    for (index, entry) in request.entries.iter().enumerate() {
        if let (Some(base), SaveSource::Upload(upload)) = (entry.get_equal_base(), &entry.source)
            && !base.is_entry()
            && content_ids.insert((base.storage_key, base.content.hash))
        {
            entries.push((index, entry.clone(), upload.clone()));
        }
    }
    let plan_upload = |(index, entry, upload)| PlannedUpload::new(index, &entry, &upload);
    run_blocking(move || entries.into_iter().map(plan_upload).collect()).await
}

/// Inline bytes and their hash come from one buffer, so a mismatch is damage in transit.
fn retry_if_damaged(error: Error) -> Error {
    match error.get_code() {
        Some(ErrorCode::HashMismatch) => {
            ErrorCode::Unavailable.with_message(error.to_string()).into()
        }
        _ => error,
    }
}

fn fits_in_query(request: &SaveRequest) -> bool {
    matches!(&request.entries[..], [entry] if request.message.len() <= QUERY_TEXT_BYTES_MAX
        && entry.attributes.keys().all(|name| !name.contains('=')))
}

fn has_one_short_upload(request: &SaveRequest) -> bool {
    matches!(&request.entries[..], [SaveEntry { source: SaveSource::Upload(upload), .. }]
        if upload.input.is_short())
}

fn add_save_headers(request: Request, commit: &Commit) -> Request {
    let request = request.with_header(header::IDEMPOTENCY_KEY, &commit.request.idempotency_key);
    let predecessors = commit.options.split_predecessors().0;
    if predecessors.is_empty() {
        return request;
    }
    let ids: Vec<String> = predecessors.iter().map(ChangeId::to_string).collect();
    request.with_header(header::PREDECESSORS, ids.join(","))
}

fn create_stage_request(work_bytes: u64) -> Request {
    Request::new(Method::POST, "/v1/stage")
        .with_work_bytes(work_bytes)
        .with_header(header::CAN_RESEND, 1)
        .with_header("content-type", api::FRAMES_CONTENT_TYPE)
}

/// Returns the request that commits the change with `receipts`.
fn create_commit_request(
    commit @ Commit { request, .. }: &Commit,
    uploads: &[PlannedUpload],
    receipts: Receipts,
) -> Result<Arc<Request>> {
    let convert_entry = |(index, entry): (usize, &SaveEntry)| {
        Ok(ChangeEntry {
            path: entry.path.to_string(),
            parents: entry.parents.clone(),
            attributes: entry.attributes.clone(),
            origin: entry.origin,
            grant: commit.get_grant(entry),
            release: commit.get_release(entry),
            source: match &entry.source {
                SaveSource::Deletion => ChangeSource::Deletion,
                SaveSource::Copy(source) => ChangeSource::Copy(convert_copy_source(source)),
                SaveSource::Upload(_) => match entry.get_equal_base() {
                    Some(base) if !receipts.contains_key(&index) => ChangeSource::Base(
                        commit
                            .refer_to_base(base, &receipts)
                            .ok_or_else(|| create_base_error(&entry.path))?,
                    ),
                    _ => ChangeSource::Receipt(receipts[&index].clone()),
                },
            },
        })
    };
    let body = ChangeRequest {
        message: request.message.clone(),
        author: request.author.clone(),
        time: request.time,
        entries: request.entries.iter().enumerate().map(convert_entry).collect::<Result<_>>()?,
        predecessors: commit.options.split_predecessors().1.into(),
        merge: commit.options.merge.clone(),
    };
    let mut post_request = add_save_headers(Request::new(Method::POST, "/v1/changes"), commit);
    // Another site may lack the content of a copy.
    if uploads.len() < request.entries.len() {
        post_request = post_request.with_unknown_work();
    }
    post_request
        .with_work_bytes(uploads.iter().map(PlannedUpload::get_work_bytes).sum())
        .with_header(header::PREFER, api::MESSAGES_ONCE_PREFERENCE)
        .with_json(&body)
        .map(Arc::new)
}

impl Client {
    /// Saves `request.entries` as one atomic change, durable at two sites, and returns the versions
    /// in the order of the entries.
    pub async fn save_change(
        &self,
        request: SaveRequest,
        progress: &Progress,
    ) -> Result<Vec<SavedVersion>> {
        self.save_change_after(request, &[], progress).await
    }

    /// Like `save_change`, with `CommitOptions::predecessors`.
    pub async fn save_change_after(
        &self,
        request: SaveRequest,
        predecessors: &[ChangeId],
        progress: &Progress,
    ) -> Result<Vec<SavedVersion>> {
        let options = CommitOptions { predecessors: predecessors.into(), ..Default::default() };
        self.save_change_with(request, &options, progress).await
    }

    /// Like `save_change`, with `options`.
    pub async fn save_change_with(
        &self,
        mut request: SaveRequest,
        options: &CommitOptions,
        progress: &Progress,
    ) -> Result<Vec<SavedVersion>> {
        // A node would choose another random key for each attempt.
        if request.idempotency_key.trim_ascii().is_empty() {
            request.idempotency_key = crate::create_idempotency_key();
        }
        let is_short = has_one_short_upload(&request);
        let plan = move || plan_uploads(&request).map(|uploads| (request, uploads));
        let (request, uploads) = run_job(is_short, plan).await?;
        let base_indexes = index_base_entries(&request.entries);
        let large = uploads.iter().filter(|upload| upload.get_size() > INLINE_BYTES_MAX);
        let copies = BaseCopies::new(&Vec::from_iter(large.clone().map(PlannedUpload::get_size)));
        for upload in large.filter(|upload| upload.is_inline()) {
            self.cache_inline_file(&upload.transfer.source, &copies).await;
        }
        let commit = &Commit { request: &request, options, base_indexes, copies };
        let result = self.send_change(commit, &uploads, progress).await;
        commit.copies.wait_until_ended().await;
        result
    }

    /// Stores `input` at this site as the content of `version`, whose copies are lost. It creates no version.
    /// The other sites then repair their copies from it.
    pub async fn repair_content(
        &self,
        version: &VersionReference,
        input: UploadInput,
    ) -> Result<()> {
        let expected_hash = Some(version.content.hash);
        let upload = Upload { input, base: None, copied_from: None, expected_hash };
        let entry = SaveEntry {
            path: version.path.clone(),
            parents: vec![version.id],
            attributes: BTreeMap::new(),
            source: SaveSource::Upload(upload.clone()),
            origin: None,
        };
        let mut planned = run_blocking(move || PlannedUpload::new(0, &entry, &upload)).await?;
        planned.transfer.storage_key = version.storage_key;
        let (copies, receipt_file) = (BaseCopies::new(&[]), ReceiptFile::open(None).await);
        self.stage_uploads(&[planned], &copies, &receipt_file, &Progress::default()).await.map(drop)
    }

    async fn send_change(
        &self,
        commit @ Commit { request, options, .. }: &Commit<'_>,
        uploads: &[PlannedUpload],
        progress: &Progress,
    ) -> Result<Vec<SavedVersion>> {
        let equal_bases = request.entries.iter().filter_map(SaveEntry::get_equal_base);
        progress.add_bytes(equal_bases.map(|base| base.content.size).sum());
        if let [upload] = uploads
            && !upload.transfer.names_base
            && fits_in_query(request)
            && options.split_predecessors().1.is_empty()
            && options.merge.is_none()
            && !self.is_staged(upload).await
        {
            return Ok(vec![self.save_file(commit, upload, progress).await?]);
        }
        let context = JobContext::from_class(JobClass::Save);
        context.raise_size(uploads.iter().map(PlannedUpload::get_size).sum());
        context.run_async(self.stage_and_commit(commit, uploads, progress)).await
    }

    async fn stage_and_commit(
        &self,
        commit: &Commit<'_>,
        uploads: &[PlannedUpload],
        progress: &Progress,
    ) -> Result<Vec<SavedVersion>> {
        let receipt_file = &ReceiptFile::open(self.cache_directory.as_deref()).await;
        let resumes = receipt_file.has_restored_receipts();
        let staging = self.stage_in_order(commit, uploads, receipt_file, resumes, progress);
        let receipts = match staging.await {
            // The restored receipt of a base may be of another site, user or cluster.
            Err(error) if resumes && error.get_code() == Some(ErrorCode::InvalidRequest) => {
                self.stage_in_order(commit, uploads, receipt_file, false, progress).await?
            }
            receipts => receipts?,
        };
        if !uploads.iter().all(PlannedUpload::is_inline) {
            tokio::task::spawn_blocking(|| Activity::Encoded.notify_observer());
        }
        let versions = self.commit_change(commit, uploads, receipt_file, receipts).await?;
        receipt_file.remove_file().await;
        Ok(versions)
    }

    /// Makes one attempt to commit.
    async fn send_commit<T: DeserializeOwned>(
        &self,
        commit: &Commit<'_>,
        endpoint: Arc<Endpoint>,
        request: &Request,
    ) -> Result<T> {
        let (force, workspace) = (commit.options.is_forced, commit.options.workspace.clone());
        let query = CommitQuery { force, workspace, shelve: commit.options.is_shelf };
        let extended =
            (query != CommitQuery::default()).then(|| request.clone().with_query(&query));
        self.send_for_json(endpoint, extended.as_ref().unwrap_or(request)).await
    }

    /// Sends content and record in one request.
    async fn save_file(
        &self,
        commit @ Commit { request, .. }: &Commit<'_>,
        upload: &PlannedUpload,
        progress: &Progress,
    ) -> Result<SavedVersion> {
        let (entry, copied_from) = (&request.entries[0], upload.header.copied_from.as_ref());
        let create_request = |format, upload_id, hash: ContentHash| {
            let query = SaveQuery {
                parent: entry.parents.clone(),
                message: request.message.clone(),
                attribute: entry
                    .attributes
                    .iter()
                    .map(|(name, value)| format!("{name}={value}"))
                    .collect(),
                copy_path: copied_from.map(|source| source.path.clone()),
                copy_version: copied_from.map(|source| source.id),
                origin: entry.origin,
                format: Some(format),
                upload: upload_id,
                author: request.author.clone(),
                time: request.time,
                grant: commit.get_grant(entry),
                release: commit.get_release(entry),
                ..SaveQuery::default()
            };
            let put_request = Request::for_path(Method::PUT, "files", entry.path.as_str());
            add_save_headers(put_request, commit)
                .with_query(&query)
                .with_work_bytes(upload.get_work_bytes())
                .with_header(header::HASH, hash)
                .with_header(header::CAN_RESEND, 1)
        };
        let policy = Policy::for_commit(upload.get_size());
        if upload.is_inline() {
            let source = upload.transfer.source.clone();
            let (content, hash) =
                run_job(has_one_short_upload(request), move || source.read_all()).await?;
            let put_request = create_request(BodyFormat::Raw, None, hash).with_body(content);
            let attempt = |endpoint| {
                self.send_commit(commit, endpoint, &put_request).map_err(retry_if_damaged)
            };
            let version = self
                .run_attempts(Route::Content(upload.transfer.storage_key), policy, attempt)
                .await?;
            progress.add_bytes(upload.get_size());
            return Ok(version);
        }
        let attempt = |endpoint, body: UploadBody| {
            let request = create_request(body.get_format(), body.get_upload_id(), body.get_hash());
            let put_request = match body.get_short_body() {
                Some(short) => request.with_body(short.clone()),
                None => body.append_upload(request, Bytes::new()),
            };
            async move { self.send_commit(commit, endpoint, &put_request).await }
        };
        let transfer = Transfer { is_only_entry: true, ..upload.transfer.clone() };
        self.upload_input((&transfer, &commit.copies), policy, progress, attempt).await
    }

    /// Stages each of `uploads` after the one that is its base. With `resumes`, it skips those whose
    /// receipts an earlier process has kept.
    async fn stage_in_order(
        &self,
        commit: &Commit<'_>,
        uploads: &[PlannedUpload],
        receipt_file: &ReceiptFile,
        resumes: bool,
        progress: &Progress,
    ) -> Result<Receipts> {
        let (mut receipts, mut waiting) = (Receipts::new(), Vec::from_iter(uploads));
        while let Some(&first) = waiting.first() {
            let (waiting_count, mut unstaged) = (waiting.len(), Vec::new());
            for planned in std::mem::take(&mut waiting) {
                let base = planned.transfer.base.as_ref().filter(|_| planned.transfer.names_base);
                let base = base.map(|base| commit.refer_to_base(base, &receipts));
                if base == Some(None) {
                    waiting.push(planned);
                    continue;
                }
                let mut upload = planned.clone();
                upload.header.base = base.flatten();
                let key = resumes.then(|| upload.compute_receipt_key()).flatten();
                if let Some(receipt) = key.and_then(|key| receipt_file.find_receipt(&key)) {
                    progress.add_bytes(upload.get_size());
                    receipts.insert(upload.entry_index, receipt);
                } else {
                    unstaged.push(upload);
                }
            }
            if waiting.len() == waiting_count {
                return Err(create_base_error(&first.transfer.path));
            }
            receipts.extend(
                self.stage_uploads(&unstaged, &commit.copies, receipt_file, progress).await?,
            );
        }
        Ok(receipts)
    }

    async fn stage_uploads(
        &self,
        uploads: &[PlannedUpload],
        copies: &BaseCopies,
        receipt_file: &ReceiptFile,
        progress: &Progress,
    ) -> Result<Receipts> {
        let inline_items = (0..uploads.len())
            .filter(|&index| uploads[index].is_inline())
            .map(|index| (index, uploads[index].transfer.storage_key, uploads[index].get_size()));
        let batches = merge_small_batches(plan_batches(&*self.get_topology().await?, inline_items));
        let window = &Window::default();
        let staging_batches = stream::iter(batches)
            .map(|batch| self.stage_batch(uploads, batch, window, receipt_file, progress))
            .buffer_unordered(CONCURRENT_BATCH_COUNT)
            .try_concat();
        let permits = Semaphore::new(UPLOAD_PERMIT_COUNT as usize);
        let staging_streams = stream::iter(0..uploads.len())
            .filter(|&index| std::future::ready(!uploads[index].is_inline()))
            .map(|index| {
                self.stage_stream(&uploads[index], copies, &permits, window, receipt_file, progress)
            })
            .buffer_unordered(UPLOAD_PERMIT_COUNT as usize)
            .try_collect::<Vec<_>>();
        let (inline, streamed) = tokio::try_join!(staging_batches, staging_streams)?;
        Ok(inline.into_iter().chain(streamed).collect())
    }

    async fn stage_batch(
        &self,
        uploads: &[PlannedUpload],
        batch: Batch,
        window: &Window,
        receipt_file: &ReceiptFile,
        progress: &Progress,
    ) -> Result<Vec<(usize, String)>> {
        let members: Vec<_> = batch.indexes.iter().map(|&index| uploads[index].clone()).collect();
        let read_frames = move || members.iter().map(PlannedUpload::read_frame).collect();
        let frames: Vec<Vec<u8>> = run_blocking::<Result<_>>(read_frames).await?;
        let work_bytes = batch.indexes.iter().map(|&index| uploads[index].get_work_bytes()).sum();
        let stage = |endpoint, indexes: Vec<usize>| {
            let pending: Vec<&[u8]> = indexes.iter().map(|&index| &frames[index][..]).collect();
            self.send_frames(endpoint, create_stage_request(work_bytes).with_body(pending.concat()))
                .map_ok(|receipts| {
                    receipts.into_iter().map(|receipt| receipt.map_err(retry_if_damaged)).collect()
                })
        };
        let sizes = Vec::from_iter(batch.indexes.iter().map(|&index| uploads[index].get_size()));
        let receipts =
            self.run_batch(Route::Content(batch.storage_key), window, &sizes, stage).await;
        progress.add_bytes(batch.total_bytes);
        let (mut staged, mut pairs) = (Vec::new(), Vec::new());
        for (index, receipt) in batch.indexes.into_iter().zip(receipts) {
            let (upload, receipt) = (&uploads[index], receipt?);
            pairs.extend(upload.compute_receipt_key().map(|key| (key, receipt.clone())));
            staged.push((upload.entry_index, receipt));
        }
        receipt_file.append_receipts(pairs).await;
        Ok(staged)
    }

    async fn stage_stream(
        &self,
        upload: &PlannedUpload,
        copies: &BaseCopies,
        permits: &Semaphore,
        window: &Window,
        receipt_file: &ReceiptFile,
        progress: &Progress,
    ) -> Result<(usize, String)> {
        let weight =
            upload.get_size().div_ceil(BYTES_PER_PERMIT).clamp(1, UPLOAD_PERMIT_COUNT.into());
        let _permit = permits.acquire_many(weight as u32).await;
        let window_request = &WindowRequest::new(window);
        let stage = |endpoint, body: UploadBody| async move {
            let (hash, format, id) =
                (Some(body.get_hash()), body.get_format(), body.get_upload_id());
            let header = StageHeader { hash, format, upload: id, ..upload.header.clone() };
            let get_bytes =
                |short: &RequestBody| short.get_bytes().expect("only a save sends a growing delta");
            let (payload, mut frame) = (body.get_short_body().map(get_bytes), Vec::new());
            api::write_frame(&mut frame, &header, &payload.unwrap_or_default());
            let request =
                body.append_upload(create_stage_request(upload.get_work_bytes()), frame.into());
            let sizes = [request.get_body_size()];
            let sending = self.send_frames(endpoint, request);
            let mut receipts = match header.upload {
                // An upload resumes after a cut.
                Some(_) => sending.await?,
                None => window_request.send_items(&sizes, |_| sending).await?,
            };
            check_result_count(receipts.len(), 1)?;
            receipts.remove(0)
        };
        let policy = Policy::for_transfer(upload.get_size());
        let upload_input =
            || self.upload_input((&upload.transfer, copies), policy, progress, stage);
        let receipt =
            window_request.repeat_while_progressing(self.retry_timeout, upload_input).await?;
        let pair = upload.compute_receipt_key().map(|key| (key, receipt.clone()));
        receipt_file.append_receipts(Vec::from_iter(pair)).await;
        Ok((upload.entry_index, receipt))
    }

    async fn send_frames(
        &self,
        endpoint: Arc<Endpoint>,
        request: Request,
    ) -> Result<Vec<Result<String>>> {
        let reply: StageReply = self.send_for_json(endpoint, &request).await?;
        let convert_result = |result| match result {
            StageResult::Receipt(receipt) => Ok(receipt),
            StageResult::Failure(failure) => Err(failure.into()),
        };
        Ok(reply.results.into_iter().map(convert_result).collect())
    }

    /// Stages `uploads` again whenever a holder has stopped or lost its disk since it gave a receipt.
    /// It then also stages the files that equal a saved version, whose holders may be down.
    async fn commit_change(
        &self,
        commit @ Commit { request, .. }: &Commit<'_>,
        uploads: &[PlannedUpload],
        receipt_file: &ReceiptFile,
        receipts: Receipts,
    ) -> Result<Vec<SavedVersion>> {
        // A restored receipt may be of another site, user or cluster.
        let needs_staging = |error: &Error| match error.get_code() {
            Some(ErrorCode::InvalidRequest) => receipt_file.has_restored_receipts(),
            code => code == Some(ErrorCode::ReceiptExpired),
        };
        let first_request = create_commit_request(commit, uploads, receipts)?;
        let policy = Policy::for_commit(first_request.get_body_size());
        let latest_request = &tokio::sync::Mutex::new(first_request);
        let attempt = |endpoint: Arc<Endpoint>| async move {
            let sent_request = latest_request.lock().await.clone();
            let reply = match self.send_commit(commit, endpoint.clone(), &sent_request).await {
                Err(error) if needs_staging(&error) => {
                    let mut latest_request = latest_request.lock().await;
                    // A hedged attempt may have staged them meanwhile.
                    if Arc::ptr_eq(&latest_request, &sent_request) {
                        receipt_file.remove_file().await;
                        let uploads = &[uploads, &plan_equal_uploads(request).await?].concat();
                        let receipts = self
                            .stage_in_order(
                                commit,
                                uploads,
                                receipt_file,
                                false,
                                &Progress::default(),
                            )
                            .await?;
                        *latest_request = create_commit_request(commit, uploads, receipts)?;
                    }
                    let renewed_request = latest_request.clone();
                    drop(latest_request);
                    self.send_commit(commit, endpoint, &renewed_request).await
                }
                reply => reply,
            };
            let ChangeReply { mut versions, .. } = reply?;
            api::restore_messages(versions.iter_mut().map(|saved| &mut saved.version));
            check_result_count(versions.len(), request.entries.len())?;
            Ok(versions)
        };
        let route = Route::Catalog(request.entries[0].path.get_depot());
        let versions = self.run_attempts(route, policy, attempt).await?;
        Ok(restore_entry_order(&request.entries, versions))
    }
}

/// Reorders `versions`, which are in order of their folded paths, like `entries`.
fn restore_entry_order(entries: &[SaveEntry], versions: Vec<SavedVersion>) -> Vec<SavedVersion> {
    let mut entry_indexes: Vec<usize> = (0..entries.len()).collect();
    entry_indexes.sort_unstable_by_key(|&index| entries[index].path.get_folded());
    let mut indexed_versions: Vec<_> = entry_indexes.into_iter().zip(versions).collect();
    indexed_versions.sort_by_cached_key(|(index, _)| *index);
    indexed_versions.into_iter().map(|(_, version)| version).collect()
}
