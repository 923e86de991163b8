//! A holder's acknowledgements: storing an upload, and confirming that a content is still there.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use deltastore_model::{Content, ContentHash, Name, StorageKey};
use deltastore_runtime::Priority;
use deltastore_store::{ContentInput, Encoded, InsertRequest, Inserted};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::job_queue::SaveStep;
use super::payload::{INLINE_BYTES_MAX, Payload, PayloadLease};
use super::upload::StreamedUpload;
use super::{BULK_BYTES_MIN, ContentId, ContentName, Transfer, UploadShape};
use crate::durability::StoreKind;
use crate::node::Node;
use crate::read_routing::Work;
use crate::rpc::{Failure, Outcome, Request};
use crate::view::View;

/// States that a node has verified and synced a content in one of its terms.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub node: Name,
    pub(super) term: u64,
}

/// The state of a holder before the inserts that it is about to acknowledge.
#[derive(Clone, Copy)]
pub(crate) struct AcknowledgementStart {
    pub(super) incarnation: u64,
    term: u64,
}

/// Stores a user's upload at a local holder.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoreContent {
    pub key: StorageKey,
    pub parent: Option<Content>,
    pub expected_hash: Option<ContentHash>,
    /// The size of the content, which a small encoding may far exceed.
    pub size: u64,
    pub payload: Payload,
    /// `Some(base)` if the payload is an encoding.
    pub encoding_base: Option<Option<ContentHash>>,
    pub returns_transfer: bool,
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

    async fn serve(self, node: &Arc<Node>, view: &Arc<View>) -> Outcome<StoredContent> {
        let Self { key, parent, expected_hash, size, .. } = self;
        let start = node.begin_acknowledgement()?;
        node.record_work(Work::Store(size));
        if let Some(handle) = self.stream_handle
            && let Some(stored) = Box::pin(self.store_streamed(node, view, handle, start)).await?
        {
            return Ok(stored);
        }
        let work_bytes = size.max(parent.map_or(0, |parent| parent.size));
        node.content.job_queues.admit_step(SaveStep::Insert, work_bytes)?;
        let blob = node.pull_payload(self.payload, false).await?;
        let input = match self.encoding_base {
            None => ContentInput::Raw(blob),
            Some(base) => ContentInput::Encoded(Encoded { base, blob }),
        };

        let insert = || {
            let (parent, input) = (parent.map(|parent| parent.hash), input.clone());
            let request = InsertRequest { key, parent, expected_hash, input };
            node.run_queued_job(work_bytes, move |node| {
                node.check_store(node.store.insert(request))
            })
        };
        let Inserted { content, transfer } = match (insert().await, parent) {
            (Err(Failure::MissingBase), Some(content)) => {
                Box::pin(node.obtain_content(
                    ContentName { key, content, parent: None },
                    None,
                    None,
                ))
                .await?;
                insert().await?
            }
            (outcome, _) => outcome?,
        };
        let name = ContentName { key, content, parent: parent.map(|parent| parent.hash) };
        // Without the parent here, the transfer is a snapshot although other sites may hold a base.
        let lacks_parent = transfer.base.is_none()
            && size >= BULK_BYTES_MIN
            && parent.is_some_and(|parent| !node.has_content((key, parent.hash)));
        // A receiver would spend a round trip to start pulling a long encoding.
        if self.returns_transfer && !lacks_parent && transfer.blob.get_length() > INLINE_BYTES_MAX {
            let pushed = node.finish_push(node.start_push(view, key, size), content, transfer);
            return node.acknowledge_pushed(view, start, name, pushed).await;
        }
        let receipt = node.acknowledge_contents(start, [key]).await?;
        let transfer =
            (self.returns_transfer && !lacks_parent).then(|| node.publish_encoding(transfer));
        let transfer = transfer.transpose()?;
        node.send_second_copy(view, name, transfer.as_ref());
        Ok(StoredContent { content, receipt, transfer })
    }
}

impl StoreContent {
    /// Stores the encoding that was made while the upload arrived. Returns `None` if there is no
    /// usable one.
    async fn store_streamed(
        &self,
        node: &Arc<Node>,
        view: &Arc<View>,
        handle: u64,
        start: AcknowledgementStart,
    ) -> Outcome<Option<StoredContent>> {
        let (key, parent, size) = (self.key, self.parent.map(|parent| parent.hash), self.size);
        let shape = UploadShape { key, parent, size };
        let streamed = node.finish_upload_stream(handle, shape, self.expected_hash).await;
        let Some(StreamedUpload { encoded, hash, transfer, lease }) = streamed else {
            return Ok(None);
        };
        let name = ContentName { key, content: Content { hash, size }, parent };
        if let Err(failure) = node.insert_encoding(name, encoded.base, encoded.blob, false).await {
            tracing::debug!(%failure, "a streamed encoding was not stored");
            return Ok(None);
        }
        node.acknowledge_pushed(view, start, name, (transfer, lease)).await.map(Some)
    }
}

/// Succeeds if the holder is still in `term` and still has `contents`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmContents {
    term: u64,
    contents: Vec<ContentId>,
}

impl Request for ConfirmContents {
    type Reply = ();

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<()> {
        let Self { term, contents } = self;
        let is_short = contents.len() <= 64;
        let has_all = move |node: &Node| contents.into_iter().all(|id| node.has_content(id));
        if !node.run_job(is_short, has_all).await {
            return Err(Failure::Absent);
        }
        if node.begin_acknowledgement()?.term == term { Ok(()) } else { Err(Failure::Restarted) }
    }
}

impl Node {
    pub(crate) fn has_content(&self, (key, hash): ContentId) -> bool {
        matches!(self.check_store(self.store.get_info(key, hash)), Ok(Some(_)))
    }

    /// Returns the value to pass to `acknowledge_contents` after the inserts.
    pub(crate) fn begin_acknowledgement(&self) -> Outcome<AcknowledgementStart> {
        let (term, incarnation) = (self.content.term.get_id(), self.content.get_incarnation());
        self.check_incarnation(incarnation).map(|()| AcknowledgementStart { incarnation, term })
    }

    /// A draining node acknowledges nothing, so that it stays empty once it is.
    pub(super) fn check_incarnation(&self, incarnation: u64) -> Outcome<()> {
        let is_intact = !self.durability.needs_recovery(StoreKind::Content)
            && self.content.get_incarnation() == incarnation;
        if is_intact && self.get_view().accepts_content() {
            Ok(())
        } else {
            Err(Failure::Restarted)
        }
    }

    /// Syncs what was inserted or verified under `keys` since `start`.
    pub(crate) async fn acknowledge_contents(
        self: &Arc<Self>,
        start: AcknowledgementStart,
        keys: impl IntoIterator<Item = StorageKey>,
    ) -> Outcome<Receipt> {
        for key in keys {
            self.content.acknowledged_count.fetch_add(1, Ordering::Relaxed);
            self.schedule_handoff(key);
        }
        self.sync_store(StoreKind::Content).await?;
        self.check_incarnation(start.incarnation)?;
        Ok(Receipt { node: self.name.clone(), term: start.term })
    }

    async fn acknowledge_pushed(
        self: &Arc<Self>,
        view: &Arc<View>,
        start: AcknowledgementStart,
        name: ContentName,
        (transfer, lease): (Transfer, PayloadLease),
    ) -> Outcome<StoredContent> {
        let receipt = self.acknowledge_contents(start, [name.key]).await?;
        self.send_second_copy(view, name, None);
        lease.hand_over();
        Ok(StoredContent { content: name.content, receipt, transfer: Some(transfer) })
    }

    /// Returns the receipts, of this site's nodes, that are no longer valid for their contents.
    pub(crate) async fn find_invalid_receipts(
        self: &Arc<Self>,
        view: &Arc<View>,
        receipts: impl IntoIterator<Item = (Receipt, ContentId)>,
    ) -> Vec<Receipt> {
        let mut groups = std::collections::BTreeMap::<Receipt, Vec<ContentId>>::new();
        for (receipt, id) in receipts {
            groups.entry(receipt).or_default().push(id);
        }
        let mut checks = Vec::new();
        for (receipt, contents) in groups {
            let peer = view.find_peer(&receipt.node).filter(|peer| !peer.is_remote);
            let request = ConfirmContents { term: receipt.term, contents };
            checks.push(async move {
                let Some(peer) = peer else { return Some(receipt) };
                self.call_unless_silent(view, &peer, request).await.is_err().then_some(receipt)
            });
        }
        join_all(checks).await.into_iter().flatten().collect()
    }
}
