//! Encoding contents for a node or a client that holds some of their relatives.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{ContentHash, ErrorCode, Result, Version};
use deltastore_runtime::Priority;
use deltastore_store::{Blob, Encoded};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::job_queue::SaveStep;
use super::payload::{INLINE_BYTES_MAX, Payload};
use super::throttle::compute_step_length;
use super::{BULK_BYTES_MIN, ContentName};
use crate::node::Node;
use crate::rpc::{
    Failure, Outcome, Peer, REQUEST_TIMEOUT, Request, compute_allowance, retry_until,
};
use crate::view::View;

/// A reply ends after this time, so that a throttled export stays within the call's timeout.
const EXPORT_DURATION_MAX: Duration = Duration::from_secs(1);

/// An encoding on its way between nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub base: Option<ContentHash>,
    pub payload: Payload,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ExportItem {
    pub name: ContentName,
    /// The contents that the receiver holds, the best base first.
    pub bases: Vec<ContentHash>,
    /// If not, the reply is `MissingBase` when the sender holds none of `bases`.
    pub accepts_snapshot: bool,
}

/// Returns a transfer for each item of a prefix of `items`, as many as fit one reply.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportContents {
    pub items: Vec<ExportItem>,
    pub is_background: bool,
}

fn select_priority(is_background: bool, byte_count: u64) -> Priority {
    match (is_background, byte_count) {
        (true, _) => Priority::Background,
        (false, BULK_BYTES_MIN..) => Priority::Bulk,
        (false, _) => Priority::Interactive,
    }
}

impl Request for ExportContents {
    type Reply = Vec<Outcome<Transfer>>;

    fn get_priority(&self) -> Priority {
        select_priority(self.is_background, self.get_work_bytes())
    }

    fn get_work_bytes(&self) -> u64 {
        self.items.iter().fold(0, |sum, item| item.name.content.size.saturating_add(sum))
    }

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let (mut transfers, mut byte_count) = (Vec::new(), 0);
        let (mut items, start_time) = (&self.items[..], Instant::now());
        while let Some(first) = items.first()
            && byte_count < INLINE_BYTES_MAX
            && start_time.elapsed() < EXPORT_DURATION_MAX
        {
            let length = compute_step_length(items.iter().map(|item| item.name.content.size));
            let step_items = items.split_off(..length).unwrap_or_default().to_vec();
            let export = move |node: &Node| {
                Vec::from_iter(step_items.iter().map(|item| node.export_item(item)))
            };
            for transfer in node.run_content_job(first.name, self.is_background, export).await {
                byte_count += transfer.as_ref().map_or(0, |transfer| transfer.payload.get_length());
                transfers.push(transfer);
            }
        }
        Ok(transfers)
    }
}

/// Encodes a content against the signature of a base that the sender lacks.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportForSignature {
    pub name: ContentName,
    pub signature: Payload,
    pub is_background: bool,
}

impl Request for ExportForSignature {
    type Reply = Payload;

    fn get_priority(&self) -> Priority {
        select_priority(self.is_background, self.get_work_bytes())
    }

    fn get_work_bytes(&self) -> u64 {
        self.name.content.size
    }

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<Payload> {
        let (key, hash) = self.name.get_id();
        let signature = node.pull_payload(self.signature, self.is_background).await?;
        let export = move |node: &Node| {
            let signature =
                node.check_store(signature.read_bytes(0, signature.get_length() as usize))?;
            node.publish_blob(
                node.check_store(node.store.export_for_signature(key, hash, &signature))?,
            )
        };
        node.run_queued_job(self.name.content.size, export).await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetSignature(pub ContentName);

impl Request for GetSignature {
    type Reply = Payload;

    fn get_work_bytes(&self) -> u64 {
        self.0.content.size
    }

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<Payload> {
        node.content.job_queues.admit_step(SaveStep::Signature, self.0.content.size)?;
        node.publish_signature(self.0).await
    }
}

pub(super) fn get_content_name(version: &Version) -> Result<ContentName> {
    ContentName::from_version(version).ok_or_else(|| {
        let message = format!("version={} is a deletion and has no content", version.id);
        ErrorCode::NotFound.with_message(message)
    })
}

impl Node {
    pub(super) fn publish_encoding(&self, encoded: Encoded) -> Outcome<Transfer> {
        Ok(Transfer { base: encoded.base, payload: self.publish_blob(encoded.blob)? })
    }

    pub(super) async fn publish_signature(self: &Arc<Self>, name: ContentName) -> Outcome<Payload> {
        let (key, hash) = name.get_id();
        let compute = move |node: &Node| {
            node.publish_blob(node.check_store(node.store.get_signature(key, hash))?)
        };
        self.run_queued_job(name.content.size, compute).await
    }

    fn export_item(&self, item: &ExportItem) -> Outcome<Transfer> {
        let (key, hash) = item.name.get_id();
        if !self.has_content((key, hash)) {
            return Err(Failure::Absent);
        }
        if !item.accepts_snapshot && !item.bases.iter().any(|&base| self.has_content((key, base))) {
            return Err(Failure::MissingBase);
        }
        self.publish_encoding(self.check_store(self.store.export(key, hash, &item.bases))?)
    }

    pub(crate) async fn export_from(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        item: ExportItem,
    ) -> Outcome<Transfer> {
        let request = ExportContents { items: vec![item], is_background: false };
        self.call_peer(view, peer, request).await?.pop().ok_or(Failure::Absent)?
    }

    /// Runs `attempt` on the nodes that may hold `name` until it succeeds on one.
    pub(super) async fn try_content_sources<T, F: Future<Output = Outcome<T>>>(
        self: &Arc<Self>,
        name: ContentName,
        work_bytes: u64,
        attempt: impl Fn(Arc<View>, Arc<Peer>) -> F,
    ) -> Outcome<T> {
        let try_sources = |attempt_index| {
            let (view, attempt) = (self.get_view(), &attempt);
            let sources = view.get_content_sources(name.key, attempt_index > 1);
            self.try_in_order(sources, move |peer| attempt(view.clone(), peer))
        };
        retry_until(Instant::now() + REQUEST_TIMEOUT + compute_allowance(work_bytes), try_sources)
            .await
    }

    /// Returns `version` as a delta against `base` if they share a lineage, or else as a snapshot.
    pub async fn export_delta(
        self: &Arc<Self>,
        version: &Version,
        base: Option<&Version>,
    ) -> Result<Encoded> {
        let name = get_content_name(version)?;
        let base = base.and_then(ContentName::from_version).filter(|base| base.key == name.key);
        let bases: Vec<_> = base.iter().map(|base| base.content.hash).collect();
        let export = |view, peer| {
            let item = ExportItem { name, bases: bases.clone(), accepts_snapshot: true };
            async move {
                let Transfer { base, payload } = self.export_from(&view, &peer, item).await?;
                Ok(Encoded { base, blob: self.take_payload(payload, false).await? })
            }
        };
        Ok(self.try_content_sources(name, name.content.size, export).await?)
    }

    /// Returns the block signature of `version`, against which a client encodes its edit.
    pub async fn get_signature(self: &Arc<Self>, version: &Version) -> Result<Blob> {
        let name = get_content_name(version)?;
        let compute = |view, peer| async move {
            self.take_payload(self.call_peer(&view, &peer, GetSignature(name)).await?, false).await
        };
        Ok(self.try_content_sources(name, name.content.size, compute).await?)
    }
}
