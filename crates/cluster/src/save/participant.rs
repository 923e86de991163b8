//! A holder's side of a save: storing an upload or a delivery, and committing at its site.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{
    ChangeRecord, Content, ContentHash, ErrorCode, Partition, Site, StorageKey,
};
use deltastore_store::{Announcement, ContentInput, Encoded, InsertRequest, Inserted, Origin};
use derive_new::new;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::batches::send_batch;
use crate::content::{
    AcknowledgementStart, BULK_BYTES_MIN, BaseUse, ContentId, ContentName, Exporter, Fallback,
    Fetcher, Holder, INTERACTIVE_SAVE_BYTES_MAX, OfferedEncoding, OutgoingPush, Payload,
    PayloadLease, Payloads, PushPlan, PushReceiver, PushSender, ReceivedPush, Transfer,
};
use crate::disks::ContentDisks;
use crate::executor::{Executor, Gauge, SaveStep};
use crate::replication::{ENTRY_WORK_BYTES, GENERATION_AGE_MAX, RecordReference, Replicator};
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
    /// Whether the owner is storing it too. The receiver then neither queues it nor fetches its base.
    pub is_hedged: bool,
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

    fn is_bulk(&self) -> bool {
        self.payload.get_inline_bytes() >= BULK_BYTES_MIN
    }

    fn get_work_bytes(&self) -> u64 {
        self.size + self.parent.map_or(0, |parent| parent.size)
    }

    async fn serve(
        self,
        participant: &Arc<SaveParticipant>,
        view: &Arc<View>,
    ) -> Outcome<Self::Reply> {
        let Self { key, parent, expected_hash, .. } = self;
        participant.check_site_contact(view, self.partition, self.returns_transfer).await?;
        let start = participant.holder.begin_acknowledgement()?;
        if let Some(received) =
            Box::pin(participant.push_receiver.receive_upload(&self.payload)).await
            && let Some(upload) = self.convert_push(received)
        {
            match Box::pin(self.store_upload(participant, view, start, upload)).await {
                Ok(stored) => return Ok(stored),
                Err(failure) => tracing::debug!(%failure, "a pushed upload was not stored"),
            }
        }
        let step = if self.is_hedged { SaveStep::Hedge } else { SaveStep::Insert };
        participant.executor.admit_step(step, self.get_job_bytes())?;
        let lacks_base = |parent: Content| {
            parent.size >= BULK_BYTES_MIN
                && !participant.holder.has_readable_content((key, parent.hash))
        };
        if self.is_hedged && parent.is_some_and(lacks_base) {
            return Err(Failure::MissingBase);
        }
        if let Some(parent) = parent {
            let is_delta = self.encoding_base.flatten().is_some();
            let base_use = if is_delta { BaseUse::Checksum } else { BaseUse::Rebuild };
            participant.holder.request_preloads(view, key, parent, base_use);
            participant.fetcher.promote_fallback_chain((key, parent.hash)).await;
        }
        let blob = participant.payloads.pull_payload(self.payload.clone()).await?;
        let input = match self.encoding_base {
            None => ContentInput::Raw(blob),
            Some(base) => ContentInput::Encoded(Encoded { base, blob }),
        };
        let create_upload = || LocalUpload {
            input: input.clone(),
            hash: expected_hash,
            is_final: false,
            forwarded: None,
        };
        match (self.store_upload(participant, view, start, create_upload()).await, parent) {
            (Err(Failure::MissingBase), Some(content)) if !self.is_hedged => {
                Box::pin(self.obtain_base(participant, view, content, &input)).await?;
                Box::pin(self.store_upload(participant, view, start, create_upload())).await
            }
            (outcome, _) => outcome,
        }
    }
}

/// An upload that has reached its holder.
struct LocalUpload {
    input: ContentInput,
    hash: Option<ContentHash>,
    /// Whether this node has encoded it.
    is_final: bool,
    forwarded: Option<OutgoingPush>,
}

impl StoreContent {
    fn get_job_bytes(&self) -> u64 {
        self.size.max(self.parent.map_or(0, |parent| parent.size))
    }

    /// Makes this node hold `base`. If that would take a snapshot from another site, it asks the user
    /// for the whole content, which crosses only the LAN. The other sites then get the delta `input`.
    async fn obtain_base(
        &self,
        participant: &SaveParticipant,
        view: &Arc<View>,
        base: Content,
        input: &ContentInput,
    ) -> Outcome<()> {
        let name = ContentName { key: self.key, content: base, parent: None };
        let obtain = participant.fetcher.obtain_content(name, None, None);
        let (true, Some(hash), ContentInput::Encoded(delta)) =
            (self.can_resend, self.expected_hash, input)
        else {
            return obtain.await;
        };
        let content = Content { hash, size: self.size };
        let edit = ContentName { content, parent: Some(base.hash), ..name };
        if !participant.fallback.needs_remote_snapshot(view, edit).await {
            match obtain.await {
                Err(Failure::Absent) => {}
                outcome => return outcome,
            }
        }
        participant.exporter.keep_client_delta(edit.get_id(), delta.clone());
        let message =
            "no reachable node of this site holds the base of this delta; send the whole content";
        Err(ErrorCode::InvalidRequest.with_message(message).into())
    }

    /// Returns `None` if the push was planned for another save, or has encoded other bytes.
    fn convert_push(&self, received: ReceivedPush) -> Option<LocalUpload> {
        let ReceivedPush { plan: PushPlan { key, base, .. }, blob, raw_hash, forwarded, .. } =
            received;
        let hash = raw_hash.or(self.expected_hash);
        let is_usable = (key, base) == (self.key, self.parent.map(|parent| parent.hash))
            && self.encoding_base == raw_hash.is_none().then_some(base)
            && self.expected_hash.is_none_or(|expected| hash == Some(expected));
        let (input, is_final) = (ContentInput::Encoded(Encoded { base, blob }), raw_hash.is_some());
        is_usable.then_some(LocalUpload { input, hash, is_final, forwarded })
    }

    async fn store_upload(
        &self,
        participant: &Arc<SaveParticipant>,
        view: &Arc<View>,
        start: AcknowledgementStart,
        upload: LocalUpload,
    ) -> Outcome<StoredContent> {
        let (key, parent, view) = (self.key, self.parent.map(|parent| parent.hash), view.clone());
        // The other contents of its change may take all space in the message of the record.
        let pushed_bytes_min = match self.returns_transfer {
            true => participant.inline_bytes_max as u64 + 1,
            false => BULK_BYTES_MIN.min(participant.inline_bytes_max as u64 + 1),
        };
        let insert = move |participant: &SaveParticipant| {
            participant.insert_and_push(&view, key, parent, upload, pushed_bytes_min)
        };
        let (inserted, pushed) =
            participant.executor.run_queued_job(participant, self.get_job_bytes(), insert).await?;
        let is_returned = self.returns_transfer
            && pushed.is_none()
            && participant.is_usable_at_other_sites(&inserted, key, parent);
        let receipt = participant.holder.acknowledge_contents(start, [key]).await?;
        let (transfer, lease) = pushed.unzip();
        lease.into_iter().for_each(PayloadLease::hand_over);
        let id = (key, inserted.content.hash);
        let published =
            is_returned.then(|| participant.exporter.publish_encoding(id, inserted.transfer));
        let confirm = |transfer| Transfer { confirmation: inserted.confirmation, ..transfer };
        let transfer = published.transpose()?.map(confirm).or(transfer);
        Ok(StoredContent { content: inserted.content, receipt, transfer })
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

    fn is_bulk(&self) -> bool {
        let has_small_record = self
            .record
            .as_ref()
            .is_some_and(|record| compute_record_bytes(record) < BULK_BYTES_MIN);
        !has_small_record || self.get_inline_bytes() > INTERACTIVE_SAVE_BYTES_MAX
    }

    fn get_work_bytes(&self) -> u64 {
        let queued_bytes = u64::from(WINDOW_KIB) << 10;
        let other_bytes = self.record.as_ref().map_or(queued_bytes, compute_record_bytes);
        self.name.content.size.saturating_add(other_bytes)
    }

    async fn serve(self, participant: &Arc<SaveParticipant>, view: &Arc<View>) -> Outcome<Receipt> {
        let _incoming = participant.admit_delivery()?;
        participant.check_site_contact(view, self.partition, self.record.is_some()).await?;
        let start = participant.holder.begin_acknowledgement()?;
        let is_snapshot = self.transfer.as_ref().is_some_and(|transfer| transfer.base.is_none());
        if self.is_optional
            && !is_snapshot
            && Box::pin(participant.fallback.needs_remote_snapshot(view, self.name)).await
        {
            Box::pin(participant.fetcher.cache_delta(self.name, self.transfer)).await;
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

/// Passes the contents of `stages` to their holders at the receiver's site, commits a change there, and then
/// confirms the receipts of all its contents, which it returns.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CommitAtSite {
    pub(super) record: RecordReference,
    /// In groups of batches, of which each group has the bases of later ones.
    pub(super) stages: Vec<Vec<Vec<Replicate>>>,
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

    fn is_bulk(&self) -> bool {
        let inline_bytes: u64 =
            self.stages.iter().flatten().flatten().map(Replicate::get_inline_bytes).sum();
        self.record.get_work_bytes() >= BULK_BYTES_MIN || inline_bytes > INTERACTIVE_SAVE_BYTES_MAX
    }

    fn get_work_bytes(&self) -> u64 {
        let sizes = self.stages.iter().flatten().flatten().map(|request| request.name.content.size);
        sizes.fold(self.record.get_work_bytes(), u64::saturating_add)
    }

    async fn serve(
        self,
        participant: &Arc<SaveParticipant>,
        view: &Arc<View>,
    ) -> Outcome<Vec<Receipt>> {
        let Self { record, stages, mut receipts, origin_receipts } = self;
        let forward = |batch: Vec<Replicate>| async move {
            // The origin would attribute any other kind of failure to this node.
            let convert_failure = |failure| match failure {
                Failure::Full(_) | Failure::OwnerDown => failure,
                _ => Failure::NoReply(failure.to_string()),
            };
            let target = (view, view.get_site());
            send_batch(&participant.rpc, target, &batch).await.map_err(convert_failure)
        };
        if let Some(first) = stages.iter().flatten().flatten().next() {
            // A node that is cut from its site would become the fallback holder of every content.
            participant.check_site_contact(view, first.partition, true).await?;
        }
        for stage in stages {
            // One failure does not cancel the others, whose deltas would cross the WAN again.
            for outcome in join_all(stage.into_iter().map(forward)).await {
                receipts.extend(outcome?);
            }
        }
        let distinct_receipts = collect_distinct(receipts.iter().map(|(receipt, _)| receipt));
        let record = participant.replicator.resolve_record(view, record).await?;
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
    pub(super) executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    pub(super) store: Arc<ContentDisks>,
    replicator: Arc<Replicator>,
    pub(super) holder: Arc<Holder>,
    payloads: Arc<Payloads>,
    exporter: Arc<Exporter>,
    push_sender: Arc<PushSender>,
    push_receiver: Arc<PushReceiver>,
    pub(super) fetcher: Arc<Fetcher>,
    fallback: Arc<Fallback>,
    inline_bytes_max: usize,
    #[new(default)]
    incoming_count: Gauge,
}

impl SaveParticipant {
    /// Counts a delivery while the result exists.
    pub(super) fn admit_delivery(&self) -> Outcome<impl Send + use<>> {
        let guard = self.incoming_count.add_value(1);
        (self.incoming_count.get_sum() <= INCOMING_COUNT_MAX)
            .then_some(guard)
            .ok_or(Failure::Overloaded)
    }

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
            let commit =
                self.replicator.commit_locally(view, record, origin_receipts, &generations, false);
            match commit.await {
                // Every repetition would name the same receipts.
                Err(failure @ Failure::TermEnded(_)) => Ok(Err(failure)),
                outcome => outcome.map(Ok),
            }
        };
        let deadline = Instant::now()
            + COMMIT_TIMEOUT
            + compute_transfer_timeout(compute_record_bytes(record));
        // After any other failure, the origin may succeed at another node of this site.
        retry_until(deadline, commit)
            .await
            .map_err(|failure| Failure::NoReply(failure.to_string()))??;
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

    /// Inserts a content. From `pushed_bytes_min` on, its encoding is pushed to the other sites while it is
    /// refined and before it is verified here. They verify it at the same time, unless it is the client's
    /// own delta: then the push ends with this node's confirmation.
    fn insert_and_push(
        &self,
        view: &View,
        key: StorageKey,
        parent: Option<ContentHash>,
        upload: LocalUpload,
        pushed_bytes_min: u64,
    ) -> Outcome<(Inserted, Option<(Transfer, PayloadLease)>)> {
        let LocalUpload { input, hash, is_final, forwarded } = upload;
        let (size, pushed) = (input.get_size().unwrap_or(0), Cell::new(None));
        let (forwarded, refined) = (Cell::new(forwarded), RefCell::new(None));
        let unconfirmed = Cell::<Option<OfferedEncoding>>::new(None);
        // The other sites probably hold a content that this node holds.
        let is_pushed = |hash| size >= pushed_bytes_min && !self.holder.has_content((key, hash));
        let offer = |inserted @ Inserted { content, transfer, .. }: &Inserted,
                     expects_confirmation| {
            // An earlier attempt may have announced another result.
            drop((pushed.take(), unconfirmed.take()));
            let (started, encoded) = (refined.take().or(forwarded.take()), transfer.clone());
            if !self.is_usable_at_other_sites(inserted, key, parent) || !is_pushed(content.hash) {
                return None;
            }
            self.push_sender.offer_encoding(
                view,
                key,
                *content,
                encoded,
                started,
                expects_confirmation,
            )
        };
        let announce = |announcement: Announcement| match announcement {
            Announcement::Prefix(prefix) => {
                let plan =
                    PushPlan { key, base: parent, size, upload: None, expects_confirmation: false };
                let mut refined = refined.borrow_mut();
                if refined.is_none() && hash.is_some_and(is_pushed) {
                    *refined = Some(self.push_sender.start_push(view, plan));
                }
                refined.iter().for_each(|push| push.extend_to(prefix.clone()));
            }
            Announcement::Result(inserted) => {
                pushed.set(offer(inserted, false).and_then(|offered| offered.finish(None)));
            }
            Announcement::Unconfirmed(inserted) => unconfirmed.set(offer(inserted, true)),
        };
        parent.inspect(|&parent| self.holder.promote_spare((key, parent)));
        let origin = if is_final { Origin::IncrementalEncoder } else { Origin::Client };
        let request = InsertRequest { key, parent, expected_hash: hash, input };
        let inserted = self.store.insert_content(request, |store, request| {
            store.insert_and_announce(request, origin, &announce)
        })?;
        let confirmed =
            unconfirmed.take().and_then(|offered| offered.finish(inserted.confirmation));
        Ok((inserted, confirmed.or(pushed.take())))
    }
}
