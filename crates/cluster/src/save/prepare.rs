//! Turning a user's request into a change whose contents this site holds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_delta::ReadAt;
use deltastore_model::api::BodyFormat;
use deltastore_model::limits::{CHANGE_ENTRY_COUNT_MAX, CONTENT_BYTES_MAX};
use deltastore_model::{
    BranchMerge, Change, ChangeHeader, ChangeRecord, Content, ContentHash, CopySource, Entry,
    ErrorCode, FileId, FilePath, Layout, LogDirectives, ParentFile, Partition, Result, Stamp,
    StorageKey, Version, VersionId,
};
use deltastore_scheduler::JobContext;
use deltastore_store::{ContentInput, LockCheck};
use futures::FutureExt;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use tokio::time::Instant;

use super::batches::{SmallUpload, compute_weight, plan_batches, store_batch};
use super::coordinator::{HeldContent, SaveCoordinator};
use super::participant::{StoreContent, StoredContent, check_local_quorum};
use crate::api::{
    EntryRequest, EntrySource, SaveOutcome, StageRequest, StagedContent, StorageBase, Upload,
    UploadPlan,
};
use crate::content::{BULK_BYTES_MIN, ContentName, PushPlan, PushedUpload, UploadStream};
use crate::executor::STEP_BYTES;
use crate::replication::ENTRY_WORK_BYTES;
use crate::rpc::{REQUEST_TIMEOUT, View, compute_transfer_timeout, retry_until};

/// Uploads of one request that are stored at a time. They share syncs.
const STORE_CONCURRENCY: usize = 256;

/// The parents and copy sources of one request that are in memory at a time.
const LOOKUP_BATCH_LENGTH: usize = 4096;

/// The lookup of an upload's parent adds at most this to the time within which its save must answer.
const PLAN_TIMEOUT: Duration = Duration::from_millis(250);

/// A forced save whose locks are still unknown after this is marked as if it had passed one.
const FORCED_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// A holder reads an upload's parent at least this many times as fast as the slowest transfer.
const PARENT_READ_RATE_FACTOR: u64 = 16;

/// What a new version inherits from its base or its copy source, or else from its first parent.
#[derive(Clone, Copy)]
struct Lineage {
    partition: Partition,
    key: StorageKey,
    base: Option<Content>,
}

/// The files of a new version's parents and of its copy source.
struct Ancestry {
    parents: Vec<ParentFile>,
    source_file_id: Option<FileId>,
}

/// A path with the versions that its new version refers to.
struct References<'a> {
    path: &'a FilePath,
    parents: &'a [VersionId],
    copied_from: Option<&'a CopySource>,
    base: Option<StorageBase>,
}

impl EntrySource {
    fn get_copy_source(&self) -> Option<&CopySource> {
        match self {
            Self::Deletion | Self::Base(_) => None,
            Self::Copy(source) => Some(source),
            Self::Upload(upload) => upload.copied_from.as_ref(),
            Self::Staged(staged) => staged.copied_from.as_ref(),
        }
    }

    fn get_base(&self) -> Option<StorageBase> {
        match self {
            Self::Base(base) => Some(*base),
            Self::Staged(staged) if staged.has_base => Some(staged.to_storage_base()),
            _ => None,
        }
    }
}

/// Returns when the timeout of the upload at `index` begins. One that had to wait for earlier
/// uploads is part of a request that has progressed.
fn select_start_time(request_start_time: Instant, index: usize) -> Instant {
    if index < STORE_CONCURRENCY { request_start_time } else { Instant::now() }
}

/// Returns the deadline of every step of a request that has `work_bytes` to transfer.
fn compute_deadline(start_time: Instant, work_bytes: u64) -> Instant {
    start_time + REQUEST_TIMEOUT + compute_transfer_timeout(work_bytes)
}

/// Returns about the size of the content of `upload`, without reading it.
fn estimate_size(upload: &Upload, lineage: &Lineage) -> u64 {
    match &upload.input {
        ContentInput::Raw(blob) => blob.get_length(),
        ContentInput::Encoded(encoded) => {
            let base = lineage.base.filter(|_| encoded.base.is_some());
            encoded.blob.get_length().max(base.map_or(0, |base| base.size))
        }
    }
}

fn refuse<T>(message: String) -> Result<T> {
    Err(ErrorCode::InvalidRequest.with_message(message))
}

impl References<'_> {
    fn list_versions(&self) -> impl Iterator<Item = (FilePath, VersionId)> {
        let parents = self.parents.iter().map(|&id| (self.path.clone(), id));
        parents.chain(self.copied_from.map(|source| (source.path.clone(), source.id)))
    }

    /// Consumes the results of `list_versions` from `versions`.
    fn derive_lineage(
        &self,
        layout: &Layout,
        versions: &mut impl Iterator<Item = Result<Version>>,
    ) -> Result<(Lineage, Ancestry)> {
        let parents: Vec<_> = versions.take(self.parents.len()).collect();
        let source = self.copied_from.and_then(|_| versions.next()).transpose()?;
        let source_file_id = source.as_ref().map(|source| source.file_id);
        let mut ancestors = Vec::from_iter(source);
        if let Some(source) = ancestors.first().filter(|source| source.entry.content.is_none()) {
            return refuse(format!(
                "copy_version={} is a deletion; copy another version",
                source.id
            ));
        }
        for (id, parent) in self.parents.iter().zip(parents) {
            ancestors.push(parent.map_err(|error| match error.code {
                ErrorCode::NotFound => ErrorCode::UnknownParent.with_message(format!(
                    "parent={id} is not a version of path={:?}; name one of its heads",
                    self.path
                )),
                _ => error,
            })?);
        }
        let partition = layout.get_partition(self.path.get_depot());
        let parents = ancestors[ancestors.len() - self.parents.len()..].iter().map(|parent| {
            ParentFile { file_id: parent.file_id, is_deletion: parent.entry.content.is_none() }
        });
        let lineage = match (self.base, ancestors.first()) {
            (Some(StorageBase { key, content }), _) => {
                Lineage { partition, key, base: Some(content) }
            }
            (None, Some(Version { entry, .. })) => {
                Lineage { partition, key: entry.storage_key, base: entry.content }
            }
            (None, None) => Lineage { partition, key: self.path.compute_storage_key(), base: None },
        };
        Ok((lineage, Ancestry { parents: parents.collect(), source_file_id }))
    }
}

impl SaveCoordinator {
    /// Saves `requests` as one atomic change, and returns when it is durable at two sites. With
    /// `is_shelf`, it stores the shelf that stands for that change.
    pub async fn save_change(
        self: &Arc<Self>,
        (header, merge): (ChangeHeader, Option<Box<BranchMerge>>),
        directives: LogDirectives,
        requests: Vec<EntryRequest>,
        lock_check: Option<LockCheck>,
        is_shelf: bool,
        check_change: &(dyn Fn(&Change) -> Result<()> + Sync),
    ) -> Result<SaveOutcome> {
        let start_time = Instant::now();
        let mut entries = check_requests(&header, &requests)?;
        self.rpc.history.check_current()?;
        let record_path = &match is_shelf {
            true => FilePath::create_shelf_path(&header.author, header.idempotency_key, 0),
            false => entries[0].path.clone(),
        };
        self.check_writable(record_path)?;
        let partition = self.rpc.get_view().layout.get_partition(record_path.get_depot());
        let create_references = |index: usize| {
            let EntryRequest { path, parents, source, .. } = &requests[index];
            References {
                path,
                parents,
                copied_from: source.get_copy_source(),
                base: source.get_base(),
            }
        };
        let lineages =
            self.find_lineages((0..requests.len()).map(create_references).collect()).await;
        let resolve_origin = |(result, entry): (Result<(Lineage, Ancestry)>, &mut Entry)| {
            let (lineage, Ancestry { parents, source_file_id }) = result?;
            entry.source_file_id = entry.resolve_origin(&parents, source_file_id)?;
            Ok(Lineage { partition, ..lineage })
        };
        let lineages = lineages.into_iter().zip(&mut entries).map(resolve_origin);
        let lineages = lineages.collect::<Result<Vec<_>>>()?;
        for (request, Lineage { key, base, .. }) in requests.iter().zip(&lineages) {
            let hash = match &request.source {
                EntrySource::Copy(_) | EntrySource::Base(_) => base.map(|content| content.hash),
                EntrySource::Upload(upload) => upload.expected_hash,
                EntrySource::Staged(_) | EntrySource::Deletion => None,
            };
            hash.map(|hash| self.purged.check_save(&request.path, (*key, hash))).transpose()?;
        }
        let sources =
            requests.into_iter().map(|request| request.source).zip(lineages.iter().copied());
        let prefetch = self.prefetch_generations(record_path).map(Ok);
        let sources = sources.collect();
        let hold = async {
            let mut contents = self.hold_contents(sources, start_time).await?;
            Box::pin(self.prefetch_contents(&mut contents)).await;
            Result::Ok(contents)
        };
        let lock_check = lock_check.map(Arc::new);
        let entry_bytes = entries.len() as u64 * ENTRY_WORK_BYTES;
        let find_violation = async {
            let Some(check) = lock_check else { return Ok(None) };
            if check.is_forced {
                return Ok(Some(check));
            }
            let deadline = compute_deadline(start_time, entry_bytes);
            let may_block = self.depot_log.may_block_save(partition, check.clone(), deadline);
            Ok(may_block.await?.then_some(check))
        };
        let check_predecessors = self.catalog_reader.check_predecessors(
            partition,
            if self.checks_predecessors { &directives.predecessors } else { &[] },
            compute_deadline(start_time, entry_bytes),
        );
        let ((), held_contents, violated_check, ()) =
            tokio::try_join!(biased; prefetch, hold, find_violation, check_predecessors)?;

        let (mut contents, mut content_ids) = (Vec::new(), BTreeSet::new());
        for ((entry, lineage), held) in entries.iter_mut().zip(lineages).zip(held_contents) {
            entry.storage_key = lineage.key;
            entry.content = held.as_ref().map(|held| held.name.content);
            if let Some(held) = &held {
                self.purged.check_save(&entry.path, held.name.get_id())?;
            }
            contents.extend(held.filter(|held| content_ids.insert(held.name.get_id())));
        }
        let mut stamp = Stamp {
            time_us: self.executor.get_time_us().min(i64::MAX as u64),
            site: self.rpc.site_name.clone(),
            is_forced: false,
        };
        let content_bytes: u64 = contents.iter().map(|held| held.name.content.size).sum();
        let deadline = compute_deadline(start_time, content_bytes + entry_bytes);
        let header = self.conceal_storage_keys(header, &entries, &stamp, deadline).await?;
        let change = Change::new_with_merge(header, entries, merge)?.with_directives(directives)?;
        if let Some(check) = violated_check {
            let is_forced = check.is_forced;
            let confirm =
                self.depot_log.find_blocking_locks(partition, check, change.get_id(), deadline);
            if is_forced {
                let locks = tokio::time::timeout(FORCED_CHECK_TIMEOUT, Box::pin(confirm)).await;
                stamp.is_forced = !matches!(locks, Ok(Ok(locks)) if locks.is_empty());
            } else {
                let locks = Box::pin(confirm).await?;
                if !locks.is_empty() {
                    return Ok(Err(locks));
                }
            }
        }
        let change = if is_shelf { change.to_shelf()? } else { change };
        if let Err(error) = check_change(&change)
            && !Box::pin(self.depot_log.is_change_stored(partition, change.get_id(), deadline))
                .await
        {
            return Err(error);
        }
        let record = ChangeRecord { change: Arc::new(change), stamp };
        self.commit_change(record, contents, deadline).await.map(Ok)
    }

    /// Starts to pass a large upload to its holder, and from there to the other sites, ahead of its
    /// save. Returns `None` for one that cannot gain from that.
    pub async fn begin_upload(self: &Arc<Self>, plan: UploadPlan) -> Option<UploadStream> {
        let UploadPlan { path, first_parent, copied_from, base, format, length, expected_hash } =
            plan;
        let (parents, copied_from) = (first_parent.as_slice(), copied_from.as_ref());
        let lookup =
            self.find_lineages(vec![References { path: &path, parents, copied_from, base }]);
        let (Lineage { key, base, .. }, _) =
            tokio::time::timeout(PLAN_TIMEOUT, lookup).await.ok()?.pop()?.ok()?;
        if expected_hash.is_some_and(|hash| self.purged.contains((key, hash))) {
            return None;
        }
        let base = base.filter(|base| !self.purged.contains((key, base.hash)));
        let size = match (format, base) {
            (BodyFormat::Raw, _) => length?,
            (BodyFormat::Snapshot, None) => length.unwrap_or(CONTENT_BYTES_MAX),
            (BodyFormat::Delta(hash), Some(base)) if hash == base.hash => base.size,
            _ => return None,
        };
        let upload = Some(PushedUpload { is_raw: format == BodyFormat::Raw, expected_hash });
        let plan = PushPlan {
            key,
            base: base.map(|base| base.hash),
            size,
            upload,
            expects_confirmation: false,
        };
        JobContext::get_current().raise_size(base.map_or(length.unwrap_or(0), |_| size));
        (size > self.inline_bytes_max as u64 && size <= CONTENT_BYTES_MAX)
            .then(|| self.push_sender.open_upload_stream(plan))
    }

    /// Stores contents at this site ahead of the change that will name them.
    pub async fn stage_contents(
        self: &Arc<Self>,
        requests: Vec<StageRequest>,
    ) -> Vec<Result<StagedContent>> {
        let start_time = Instant::now();
        let create_references = |index: usize| {
            let StageRequest { path, first_parent, base, upload } = &requests[index];
            References {
                path,
                parents: first_parent.as_slice(),
                copied_from: upload.copied_from.as_ref(),
                base: *base,
            }
        };
        let lineages =
            self.find_lineages((0..requests.len()).map(create_references).collect()).await;
        let sizes = requests.iter().zip(&lineages).filter_map(|(request, lineage)| {
            Some(estimate_size(&request.upload, &lineage.as_ref().ok()?.0))
        });
        JobContext::get_current().raise_size(sizes.sum());
        let (view, mut results) = (self.rpc.get_view(), Vec::with_capacity(requests.len()));
        let mut uploads = Vec::new();
        for (index, (request, lineage)) in requests.into_iter().zip(lineages).enumerate() {
            match lineage.and_then(|(lineage, _)| self.check_staging(&view, &request, lineage)) {
                Ok(lineage) => {
                    let small = self.create_small_upload(&request.upload, lineage);
                    let owner =
                        || (lineage.partition, &view.get_site().get_owner(lineage.key).name);
                    let weight =
                        compute_weight(small.as_ref().map_or(0, SmallUpload::get_job_bytes));
                    uploads.push((
                        small.as_ref().map(|_| owner()),
                        weight,
                        (small, (index, request, lineage)),
                    ));
                }
                Err(error) => results.push((index, Err(error))),
            }
        }
        let stage = |(index, batch)| {
            let start_time = select_start_time(start_time, index);
            self.executor.run_parallel(self.clone().stage_batch(batch, start_time))
        };
        let batches = stream::iter(plan_batches(uploads, STEP_BYTES)).enumerate().map(stage);
        results.extend(batches.buffer_unordered(STORE_CONCURRENCY).concat().await);
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    fn check_staging(
        &self,
        view: &View,
        request: &StageRequest,
        lineage: Lineage,
    ) -> Result<Lineage> {
        if let Some(hash) = request.upload.expected_hash {
            self.purged.check_save(&request.path, (lineage.key, hash))?;
        }
        // The client tries another node at once, instead of waiting for retries here.
        check_local_quorum(view, lineage.partition)?;
        Ok(lineage)
    }

    fn create_small_upload(&self, upload: &Upload, lineage: Lineage) -> Option<SmallUpload> {
        let (Lineage { key, base, .. }, ContentInput::Raw(blob)) = (lineage, &upload.input) else {
            return None;
        };
        let size = blob.get_length().max(base.map_or(0, |base| base.size));
        if size >= BULK_BYTES_MIN.min(self.inline_bytes_max as u64) || upload.stream.is_some() {
            return None;
        }
        let parent = base.filter(|base| !self.purged.contains((key, base.hash)));
        // A temporary file is not read on this thread.
        let bytes = blob.as_slice().and_then(|_| blob.read_bytes(0, usize::MAX).ok())?;
        Some(SmallUpload { key, parent, expected_hash: upload.expected_hash, bytes })
    }

    /// Stores one result of `plan_batches`, and returns each result with the index of its request.
    async fn stage_batch(
        self: Arc<Self>,
        batch: Vec<(Option<SmallUpload>, (usize, StageRequest, Lineage))>,
        start_time: Instant,
    ) -> Vec<(usize, Result<StagedContent>)> {
        let (uploads, requests): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let stored = match Vec::from_iter(uploads.into_iter().flatten()) {
            uploads if uploads.len() < 2 => vec![None],
            uploads => store_batch(&self.rpc, requests[0].2.partition, uploads).await,
        };
        let (mut results, mut singles, this) = (Vec::new(), Vec::new(), &self);
        for ((index, StageRequest { upload, base, .. }, lineage), stored) in
            requests.into_iter().zip(stored)
        {
            let (copied_from, has_base) = (upload.copied_from.clone(), base.is_some());
            if let Some((name, receipt)) = stored {
                let staged = StagedContent { name, receipt, copied_from, has_base, transfer: None };
                results.push((index, Ok(staged)));
                continue;
            }
            singles.push(async move {
                let stored = this.store_upload(upload, lineage, false, start_time).await;
                (index, stored.map(|stored| StagedContent { copied_from, has_base, ..stored }))
            });
        }
        results.extend(join_all(singles).await);
        results
    }

    async fn find_lineages(
        self: &Arc<Self>,
        references: Vec<References<'_>>,
    ) -> Vec<Result<(Lineage, Ancestry)>> {
        let mut lineages = Vec::with_capacity(references.len());
        while lineages.len() < references.len() {
            let (mut lookups, mut end) = (Vec::new(), lineages.len());
            while end < references.len() && lookups.len() < LOOKUP_BATCH_LENGTH {
                lookups.extend(references[end].list_versions());
                end += 1;
            }
            let versions = self.catalog_reader.get_versions(&lookups).await;
            let errors = versions.iter().filter_map(|version| version.as_ref().err());
            let transient_error =
                errors.into_iter().find(|error| error.code.is_transient()).cloned();
            let (layout, mut versions) = (&self.rpc.get_view().layout, versions.into_iter());
            let batch = references[lineages.len()..end].iter();
            lineages
                .extend(batch.map(|references| references.derive_lineage(layout, &mut versions)));
            // Each further batch would take as long to fail.
            if let Some(error) = transient_error {
                lineages.resize_with(references.len(), || Err(error.clone()));
            }
        }
        lineages
    }

    async fn hold_contents(
        self: &Arc<Self>,
        mut sources: Vec<(EntrySource, Lineage)>,
        start_time: Instant,
    ) -> Result<Vec<Option<HeldContent>>> {
        let sizes = sources.iter().map(|(source, lineage)| match source {
            EntrySource::Upload(upload) => estimate_size(upload, lineage),
            EntrySource::Staged(staged) => staged.name.content.size,
            _ => 0,
        });
        JobContext::get_current().raise_size(sizes.sum());
        if sources.len() == 1 {
            let (source, lineage) = sources.swap_remove(0);
            return Ok(vec![self.hold_content(source, lineage, true, start_time).await?]);
        }
        let (mut contents, mut uploads) = (Vec::with_capacity(sources.len()), Vec::new());
        for (index, (source, lineage)) in sources.into_iter().enumerate() {
            contents.push(match source {
                EntrySource::Upload(_) => {
                    uploads.push((index, source, lineage));
                    None
                }
                _ => self.hold_content(source, lineage, false, start_time).await?,
            });
        }
        let hold = |(rank, (index, source, lineage))| {
            let (coordinator, start_time) = (self.clone(), select_start_time(start_time, rank));
            self.executor.run_parallel(async move {
                (index, coordinator.hold_content(source, lineage, false, start_time).await)
            })
        };
        let results: Vec<_> =
            stream::iter(uploads).enumerate().map(hold).buffered(STORE_CONCURRENCY).collect().await;
        for (index, held) in results {
            contents[index] = held?;
        }
        Ok(contents)
    }

    async fn hold_content(
        self: &Arc<Self>,
        source: EntrySource,
        lineage: Lineage,
        returns_transfer: bool,
        start_time: Instant,
    ) -> Result<Option<HeldContent>> {
        let Lineage { partition, key, base } = lineage;
        Ok(match source {
            EntrySource::Deletion => None,
            EntrySource::Copy(_) | EntrySource::Base(_) => base.map(|content| HeldContent {
                partition,
                name: ContentName { key, content, parent: None },
                receipt: None,
                is_copy: true,
                is_staged: matches!(source, EntrySource::Base(_)),
                is_confirmed: false,
                transfer: None,
            }),
            EntrySource::Upload(upload) => {
                let stored =
                    self.store_upload(upload, lineage, returns_transfer, start_time).await?;
                Some(self.lease_content(partition, stored, false))
            }
            EntrySource::Staged(staged) if staged.name.key == key => {
                Some(self.lease_content(partition, staged, true))
            }
            EntrySource::Staged(staged) => {
                let hash = staged.name.content.hash;
                return refuse(format!(
                    "content hash={hash} was staged for another path or parent; stage it again"
                ));
            }
        })
    }

    fn lease_content(
        self: &Arc<Self>,
        partition: Partition,
        StagedContent { name, receipt, transfer, .. }: StagedContent,
        is_staged: bool,
    ) -> HeldContent {
        let transfer = transfer.map(|transfer| {
            let lease = Arc::new(self.payloads.lease_payload(&transfer.payload));
            (*transfer, lease)
        });
        let (receipt, is_confirmed) = (Some(receipt), !is_staged && transfer.is_some());
        HeldContent { partition, name, receipt, is_copy: false, is_staged, is_confirmed, transfer }
    }

    /// Stores `upload` at the first local holder that can take it.
    async fn store_upload(
        self: &Arc<Self>,
        upload: Upload,
        lineage: Lineage,
        returns_transfer: bool,
        start_time: Instant,
    ) -> Result<StagedContent> {
        let Lineage { partition, key, base } = lineage;
        let parent = base.filter(|base| !self.purged.contains((key, base.hash)));
        let size =
            self.store.check_result(upload.input.get_checked_size(base.map(|base| base.size)))?;
        if size > CONTENT_BYTES_MAX {
            let message = format!("size={size} exceeds the limit of {CONTENT_BYTES_MAX} bytes");
            return Err(ErrorCode::TooLarge.with_message(message));
        }
        let (blob, encoding_base) = match upload.input {
            ContentInput::Raw(blob) => (blob, None),
            ContentInput::Encoded(encoded) => (encoded.blob, Some(encoded.base)),
        };
        if let Some(base) =
            encoding_base.flatten().filter(|&base| self.purged.contains((key, base)))
        {
            return refuse(format!("base={base} is purged; send the whole content"));
        }
        let parent_hash = parent.map(|parent| parent.hash);
        if let Some(base) = encoding_base.flatten().filter(|&base| Some(base) != parent_hash) {
            return refuse(format!(
                "base={base} is not the content of the first parent or named base; encode against that"
            ));
        }
        let work_bytes = size.max(blob.get_length())
            + parent.map_or(0, |parent| parent.size / PARENT_READ_RATE_FACTOR);
        let (payload, _lease) = match upload.stream.and_then(|stream| stream.finish_upload(&blob)) {
            Some(pushed) => pushed,
            None => {
                let payload = self.payloads.publish_blob(blob)?;
                (payload.clone(), self.payloads.lease_payload(&payload))
            }
        };
        let expected_hash = upload.expected_hash;
        let request = StoreContent {
            partition,
            key,
            parent,
            expected_hash,
            size,
            payload,
            encoding_base,
            returns_transfer,
            can_resend: upload.can_resend,
            is_hedged: false,
        };
        let store = |_| self.store_at_holder(&request);
        let StoredContent { content, receipt, transfer } =
            retry_until(compute_deadline(start_time, work_bytes), store).await?;
        let (name, transfer) =
            (ContentName { key, content, parent: parent_hash }, transfer.map(Box::new));
        Ok(StagedContent { name, receipt, copied_from: None, has_base: false, transfer })
    }
}

/// Refuses an invalid request before anything is stored, and returns its entries with placeholders
/// for their contents.
fn check_requests(header: &ChangeHeader, requests: &[EntryRequest]) -> Result<Vec<Entry>> {
    if requests.len() > CHANGE_ENTRY_COUNT_MAX {
        let message =
            format!("entry_count={} exceeds the limit of {CHANGE_ENTRY_COUNT_MAX}", requests.len());
        return Err(ErrorCode::TooLarge.with_message(message));
    }
    let placeholder = Content { hash: ContentHash::default(), size: 0 };
    let create_entry = |request: &EntryRequest| Entry {
        path: request.path.clone(),
        parents: request.parents.clone(),
        content: (!matches!(request.source, EntrySource::Deletion)).then_some(placeholder),
        storage_key: StorageKey::default(),
        copied_from: request.source.get_copy_source().cloned(),
        attributes: request.attributes.clone().into(),
        origin: request.origin,
        source_file_id: None,
        shelf_target: None,
    };
    let entries: Vec<_> = requests.iter().map(create_entry).collect();
    match &entries[..] {
        [entry] if entry.origin.is_none() => {
            header.check_limits().and_then(|()| entry.check_limits())?
        }
        _ => drop(Change::new(header.clone(), entries.clone())?),
    }
    Ok(entries)
}
