//! A holder's side of a save: storing an upload or a delivery, and committing at its site.

use std::cell::{Cell, LazyCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{ChangeRecord, Content, ContentHash, Partition, Site, StorageKey};
use deltastore_runtime::Priority;
use deltastore_store::{Announcement, ContentInput, Encoded, InsertRequest, Inserted};
use derive_new::new;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::content::{
    AcknowledgementStart, BULK_BYTES_MIN, ContentId, ContentName, Exporter, Fallback, Fetcher,
    Holder, INTERACTIVE_SAVE_BYTES_MAX, Payload, PayloadLease, Payloads, Pushes, StreamedUpload,
    Transfer, UploadShape, Uploads,
};
use crate::disks::ContentDisks;
use crate::executor::{Executor, Gauge, JobSize, SaveStep};
use crate::replication::{ENTRY_WORK_BYTES, GENERATION_AGE_MAX, Replicator};
use crate::rpc::{
    Failure, Health, Outcome, Request, Rpc, View, compute_transfer_timeout, retry_until,
};
use crate::terms::Receipt;

/// The bytes of one change that are in flight to one site, in KiB.
pub(super) const WINDOW_KIB: u32 = 64 << 10;
/// The deliveries that a node serves at a time.
const INCOMING_COUNT_MAX: u64 = 16_384;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);

/// Stores a user's upload at a local holder.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoreContent {
    pub partition: Partition,
    pub key: StorageKey,
    pub parent: Option<Content>,
    pub expected_hash: Option<ContentHash>,
    /// The size of the content, which a small encoding may far exceed.
    pub size: u64,
    pub payload: Payload,
    /// `Some(base)` if the payload is an encoding.
    pub encoding_base: Option<Option<ContentHash>>,
    pub returns_transfer: bool,
    /// See `Upload`.
    pub can_resend: bool,
    /// The handle of the `UploadStream` that received the payload.
    pub stream_handle: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredContent {
    pub content: Content,
    pub receipt: Receipt,
    /// What to send to other sites. Without it they ask for a form that suits what they hold.
    /// One that is being pushed to them is returned even without `returns_transfer`.
    pub transfer: Option<Transfer>,
}

impl Request for StoreContent {
    type Handler = SaveParticipant;
    type Reply = StoredContent;

    fn get_priority(&self) -> Priority {
        if self.payload.get_inline_bytes() < BULK_BYTES_MIN {
            Priority::Interactive
        } else {
            Priority::Bulk
        }
    }

    fn get_work_bytes(&self) -> u64 {
        self.size + self.parent.map_or(0, |parent| parent.size)
    }

    async fn serve(
        self,
        participant: &Arc<SaveParticipant>,
        view: &Arc<View>,
    ) -> Outcome<StoredContent> {
        let Self { key, parent, expected_hash, size, stream_handle, .. } = self;
        participant.check_site_contact(view, self.partition, self.returns_transfer).await?;
        let start = participant.holder.begin_acknowledgement()?;
        if let (Some(handle), None) = (self.stream_handle, self.encoding_base)
            && let Some(stored) = Box::pin(self.store_streamed(participant, handle, start)).await?
        {
            return Ok(stored);
        }
        let work_bytes = size.max(parent.map_or(0, |parent| parent.size));
        participant.executor.admit_step(SaveStep::Insert, work_bytes)?;
        if let Some(parent) = parent {
            participant.holder.request_preloads(view, key, parent);
        }
        let blob = participant.payloads.pull_payload(self.payload, false).await?;
        let edited_bytes = parent.map_or(0, |_| blob.get_length());
        let job_size = JobSize { content_bytes: work_bytes, edited_bytes };
        let input = match self.encoding_base {
            None => ContentInput::Raw(blob),
            Some(base) => ContentInput::Encoded(Encoded { base, blob }),
        };

        let insert = || {
            let (parent, input) = (parent.map(|parent| parent.hash), input.clone());
            let (request, view) =
                (InsertRequest { key, parent, expected_hash, input }, view.clone());
            participant.executor.run_queued_job(participant, job_size, move |participant| {
                participant.insert_and_push(&view, request, stream_handle)
            })
        };
        let (inserted, pushed) = match (insert().await, parent) {
            (Err(Failure::MissingBase), Some(content)) => {
                if let (true, Some(hash), ContentInput::Encoded(delta)) =
                    (self.can_resend, expected_hash, &input)
                {
                    let name =
                        ContentName { key, content: Content { hash, size }, parent: delta.base };
                    Box::pin(participant.check_local_base(view, name, delta)).await?;
                }
                Box::pin(participant.fetcher.obtain_content(
                    ContentName { key, content, parent: None },
                    None,
                    None,
                ))
                .await?;
                insert().await?
            }
            (outcome, _) => outcome?,
        };
        let content = inserted.content;
        let name = ContentName { key, content, parent: parent.map(|parent| parent.hash) };
        if let Some(pushed) = pushed {
            return participant.acknowledge_pushed(start, name, pushed).await;
        }
        let is_usable = participant.is_usable_at_other_sites(&inserted, key, name.parent);
        let receipt = participant.holder.acknowledge_contents(start, [key]).await?;
        let transfer = (self.returns_transfer && is_usable)
            .then(|| participant.exporter.publish_encoding(inserted.transfer));
        let transfer = transfer.transpose()?;
        Ok(StoredContent { content, receipt, transfer })
    }
}

impl StoreContent {
    /// Stores the encoding that was made while the upload arrived. Returns `None` if there is no
    /// usable one.
    async fn store_streamed(
        &self,
        participant: &Arc<SaveParticipant>,
        handle: u64,
        start: AcknowledgementStart,
    ) -> Outcome<Option<StoredContent>> {
        let (key, parent, size) = (self.key, self.parent.map(|parent| parent.hash), self.size);
        let shape = UploadShape { key, parent, size };
        let streamed =
            participant.uploads.finish_upload_stream(handle, shape, self.expected_hash).await;
        let Some(StreamedUpload { encoded, hash, transfer, lease }) = streamed else {
            return Ok(None);
        };
        let name = ContentName { key, content: Content { hash, size }, parent };
        if let Err(failure) =
            participant.holder.insert_encoding(name, encoded.base, encoded.blob, false).await
        {
            tracing::debug!(%failure, "a streamed encoding was not stored");
            return Ok(None);
        }
        participant.acknowledge_pushed(start, name, (transfer, lease)).await.map(Some)
    }
}

/// Makes a holder verify and sync a content, and then commit `record` at its site.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Replicate {
    pub(super) partition: Partition,
    pub(super) name: ContentName,
    /// The receipt of a node that holds the content, for when `transfer` is absent or its base is.
    pub(super) source: Option<Receipt>,
    pub(super) transfer: Option<Transfer>,
    pub(super) record: Option<ChangeRecord>,
    /// Whether a third site may acknowledge the save. A site whose owner is down then fetches no
    /// snapshot, and the owner gets the delta when it returns.
    pub(super) is_optional: bool,
}

impl Replicate {
    pub(super) fn get_inline_bytes(&self) -> u64 {
        self.transfer.as_ref().map_or(0, |transfer| transfer.payload.get_inline_bytes())
    }

    /// Sends this request to the first holder at `site` that can take it.
    pub(super) async fn send_to_site(
        &self,
        rpc: &Arc<Rpc>,
        view: &Arc<View>,
        site: &Site,
    ) -> Outcome<Receipt> {
        let (holders, size) = (view.get_holders(site, self.name.key), self.name.content.size);
        rpc.try_holders(holders, size, |peer| rpc.call_peer(view, &peer, self.clone())).await
    }
}

impl Request for Replicate {
    type Handler = SaveParticipant;
    type Reply = Receipt;
    const IS_EPOCH_BOUND: bool = true;

    fn get_priority(&self) -> Priority {
        if self.record.is_some() && self.get_inline_bytes() <= INTERACTIVE_SAVE_BYTES_MAX {
            Priority::Interactive
        } else {
            Priority::Bulk
        }
    }

    fn get_work_bytes(&self) -> u64 {
        let queued_bytes = if self.record.is_none() { u64::from(WINDOW_KIB) << 10 } else { 0 };
        self.name.content.size.saturating_add(queued_bytes)
    }

    async fn serve(self, participant: &Arc<SaveParticipant>, view: &Arc<View>) -> Outcome<Receipt> {
        let _incoming = participant.incoming_count.add_value(1);
        if participant.incoming_count.get_sum() > INCOMING_COUNT_MAX {
            return Err(Failure::Overloaded);
        }
        participant.check_site_contact(view, self.partition, self.record.is_some()).await?;
        let start = participant.holder.begin_acknowledgement()?;
        let is_snapshot = self.transfer.as_ref().is_some_and(|transfer| transfer.base.is_none());
        if self.is_optional
            && !is_snapshot
            && Box::pin(participant.fallback.needs_remote_snapshot(view, self.name)).await
        {
            return Err(Failure::OwnerDown);
        }
        let source = self.source.as_ref().map(|receipt| &receipt.node);
        participant.fetcher.obtain_content(self.name, source, self.transfer.clone()).await?;
        let receipt = participant.holder.acknowledge_contents(start, [self.name.key]).await?;
        if let Some(record) = self.record {
            let receipts = vec![(receipt.clone(), self.name.get_id())];
            let origin_receipts = Vec::from_iter(self.source);
            participant.commit_at_site(view, &record, receipts, &origin_receipts).await?;
        }
        Ok(receipt)
    }
}

/// Passes `contents` to their holders at the receiver's site, commits a change there, and then
/// confirms the receipts of all its contents, which it returns.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CommitAtSite {
    pub(super) record: ChangeRecord,
    pub(super) contents: Vec<Replicate>,
    /// Those of the contents that were delivered earlier.
    pub(super) receipts: Vec<(Receipt, ContentId)>,
    pub(super) origin_receipts: Vec<Receipt>,
}

fn compute_record_bytes(record: &ChangeRecord) -> u64 {
    record.change.get_entries().len() as u64 * ENTRY_WORK_BYTES
}

pub(super) fn collect_distinct<'a>(receipts: impl Iterator<Item = &'a Receipt>) -> Vec<Receipt> {
    BTreeSet::from_iter(receipts).into_iter().cloned().collect()
}

impl Request for CommitAtSite {
    type Handler = SaveParticipant;
    type Reply = Vec<Receipt>;
    const IS_EPOCH_BOUND: bool = true;

    fn get_priority(&self) -> Priority {
        let inline_bytes: u64 = self.contents.iter().map(Replicate::get_inline_bytes).sum();
        if compute_record_bytes(&self.record) < BULK_BYTES_MIN
            && inline_bytes <= INTERACTIVE_SAVE_BYTES_MAX
        {
            Priority::Interactive
        } else {
            Priority::Bulk
        }
    }

    fn get_work_bytes(&self) -> u64 {
        let sizes = self.contents.iter().map(|request| request.name.content.size);
        sizes.fold(compute_record_bytes(&self.record), u64::saturating_add)
    }

    async fn serve(
        self,
        participant: &Arc<SaveParticipant>,
        view: &Arc<View>,
    ) -> Outcome<Vec<Receipt>> {
        let Self { record, contents, mut receipts, origin_receipts } = self;
        let forward = |request: Replicate| async move {
            match request.send_to_site(&participant.rpc, view, view.get_site()).await {
                Ok(receipt) => Ok((receipt, request.name.get_id())),
                // The origin would attribute any other kind of failure to this node.
                Err(failure @ (Failure::Full(_) | Failure::OwnerDown)) => Err(failure),
                Err(failure) => Err(Failure::NoReply(failure.to_string())),
            }
        };
        if let Some(first) = contents.first() {
            // A node that is cut from its site would become the fallback holder of every content.
            participant.check_site_contact(view, first.partition, true).await?;
            // One failure does not cancel the others, whose deltas would cross the WAN again.
            for outcome in join_all(contents.into_iter().map(forward)).await {
                receipts.push(outcome?);
            }
        }
        let distinct_receipts = collect_distinct(receipts.iter().map(|(receipt, _)| receipt));
        participant.commit_at_site(view, &record, receipts, &origin_receipts).await?;
        Ok(distinct_receipts)
    }
}

/// Returns whether a quorum of the replicas of `partition` at `site` is not known to be down.
pub(super) fn is_reachable(view: &View, site: &Site, partition: Partition) -> bool {
    site.has_quorum(partition, |name| {
        view.find_peer(name).is_some_and(|peer| peer.get_health() != Health::Down)
    })
}

pub(super) fn check_local_quorum(view: &View, partition: Partition) -> Outcome<()> {
    if is_reachable(view, view.get_site(), partition) {
        return Ok(());
    }
    Err(Failure::NoReply(format!("node={} reaches no quorum of its site", view.name)))
}

/// Serves the requests of a `SaveCoordinator`.
#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub(crate) struct SaveParticipant {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    replicator: Arc<Replicator>,
    pub(super) holder: Arc<Holder>,
    payloads: Arc<Payloads>,
    exporter: Arc<Exporter>,
    pushes: Arc<Pushes>,
    fetcher: Arc<Fetcher>,
    fallback: Arc<Fallback>,
    uploads: Arc<Uploads>,
    inline_bytes_max: usize,
    #[new(default)]
    incoming_count: Gauge,
}

impl SaveParticipant {
    /// Fails if this node is cut from its site's replicas of `partition`. They could not confirm its
    /// receipt, and every retry of the save would choose this holder again.
    ///
    /// The only content of a change is confirmed by the caller or by this node, so with
    /// `is_only_content` no round trip is spent on finding that out.
    pub(super) async fn check_site_contact(
        &self,
        view: &Arc<View>,
        partition: Partition,
        is_only_content: bool,
    ) -> Outcome<()> {
        if usize::from(partition) >= view.layout.get_partition_count() {
            return Err(Failure::Malformed(format!("partition={partition} is unknown")));
        }
        check_local_quorum(view, partition)?;
        if !is_only_content {
            self.replicator.read_generations(view, partition, GENERATION_AGE_MAX).await?;
        }
        Ok(())
    }

    /// Fails if the base of `delta` would have to cross the WAN. The client then sends the whole
    /// content over the LAN, and the other sites get `delta`.
    async fn check_local_base(
        &self,
        view: &Arc<View>,
        name: ContentName,
        delta: &Encoded,
    ) -> Outcome<()> {
        if !self.fallback.needs_remote_snapshot(view, name).await {
            return Ok(());
        }
        self.exporter.keep_client_delta(name.get_id(), delta.clone());
        let message = "the node that holds the base of this delta is down; send the whole content";
        Err(deltastore_model::ErrorCode::InvalidRequest.with_message(message).into())
    }

    /// Commits `record` at this site, and then confirms `receipts`.
    async fn commit_at_site(
        &self,
        view: &Arc<View>,
        record: &ChangeRecord,
        receipts: Vec<(Receipt, ContentId)>,
        origin_receipts: &[Receipt],
    ) -> Outcome<()> {
        let partition = view.layout.get_partition(record.change.get_depot());
        // Repeating here is safe: to the origin it is a commit that arrived later.
        let commit = |index| async move {
            self.rpc.check_epoch(view).map_err(deltastore_model::Error::from)?;
            // A stale generation costs only a repetition inside this site.
            let age_max = if index == 0 { Duration::MAX } else { Duration::ZERO };
            let generations = self.replicator.read_generations(view, partition, age_max).await?;
            self.replicator.commit_locally(view, record, origin_receipts, &generations, false).await
        };
        let deadline = Instant::now()
            + COMMIT_TIMEOUT
            + compute_transfer_timeout(compute_record_bytes(record));
        // No failure here is final for the origin, which may succeed in a later round.
        retry_until(deadline, commit)
            .await
            .map_err(|failure| Failure::NoReply(failure.to_string()))?;
        if self.holder.find_invalid_receipts(view, receipts).await.is_empty() {
            Ok(())
        } else {
            Err(Failure::Restarted)
        }
    }

    /// Without `parent` here, the transfer is a snapshot although other sites may hold a base.
    fn is_usable_at_other_sites(
        &self,
        inserted: &Inserted,
        key: StorageKey,
        parent: Option<ContentHash>,
    ) -> bool {
        inserted.transfer.base.is_some()
            || inserted.content.size < BULK_BYTES_MIN
            || parent.is_none_or(|parent| self.holder.has_content((key, parent)))
    }

    /// Inserts a content. The encoding of a large one is pushed to the other sites while it is
    /// refined and before it is verified here, so that all sites verify it at the same time.
    fn insert_and_push(
        &self,
        view: &View,
        request: InsertRequest,
        stream_handle: Option<u64>,
    ) -> Outcome<(Inserted, Option<(Transfer, PayloadLease)>)> {
        let (key, parent, pushed) = (request.key, request.parent, Cell::new(None));
        let (hash, size) = (request.expected_hash, request.input.get_size().unwrap_or(0));
        let refined_stream = LazyCell::new(|| {
            let is_new = hash.is_some_and(|hash| !self.holder.has_content((key, hash)));
            let base = parent.filter(|_| is_new && size > self.inline_bytes_max as u64)?;
            self.uploads.open_delta_stream(key, Content { hash: base, size })
        });
        let stream_handle = Cell::new(stream_handle);
        let push = |announcement: Announcement| {
            let inserted @ Inserted { content, transfer } = match announcement {
                Announcement::Result(inserted) => inserted,
                Announcement::Bytes(bytes) => {
                    let Some(stream) = &*refined_stream else { return };
                    stream.forward_bytes(bytes, false);
                    return stream_handle.set(Some(stream.handle));
                }
            };
            // The other sites probably hold a content that this node holds.
            let is_pushed = content.size > self.inline_bytes_max as u64
                && !self.holder.has_content((key, content.hash))
                && self.is_usable_at_other_sites(inserted, key, parent);
            let start_push = || {
                self.pushes.push_encoding(
                    view,
                    key,
                    *content,
                    transfer.clone(),
                    stream_handle.get(),
                )
            };
            pushed.set(is_pushed.then(start_push).flatten());
        };
        let inserted = self
            .store
            .insert_content(request, |store, request| store.insert_and_announce(request, &push))?;
        Ok((inserted, pushed.take()))
    }

    async fn acknowledge_pushed(
        self: &Arc<Self>,
        start: AcknowledgementStart,
        name: ContentName,
        (transfer, lease): (Transfer, PayloadLease),
    ) -> Outcome<StoredContent> {
        let receipt = self.holder.acknowledge_contents(start, [name.key]).await?;
        lease.hand_over();
        Ok(StoredContent { content: name.content, receipt, transfer: Some(transfer) })
    }
}
