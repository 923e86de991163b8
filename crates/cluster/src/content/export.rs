//! Encoding contents for a node that holds some of their relatives.

use std::sync::Arc;
use std::time::Duration;

use deltastore_delta::Encoding;
use deltastore_model::{ContentHash, StorageKey};
use deltastore_scheduler::JobContext;
use deltastore_store::cache::CacheItem;
use deltastore_store::{Blob, ContentStore, Encoded};
use derive_new::new;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::holder::{BaseUse, Holder};
use super::name::{BULK_BYTES_MIN, ContentId, ContentName};
use super::payload::{INLINE_BYTES_MAX, Payload, Payloads, Transfer};
use crate::disks::ContentDisks;
use crate::executor::{Executor, SaveStep, compute_step_length};
use crate::rpc::{Failure, Outcome, Request, View};

/// A reply ends after this time, so that a throttled export stays within the call's timeout.
const EXPORT_DURATION_MAX: Duration = Duration::from_secs(1);
const CLIENT_DELTA_SIZE_DIVISOR: u64 = 32;

#[derive(Clone, Serialize, Deserialize, new)]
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
}

fn is_bulk_export(byte_count: u64) -> bool {
    byte_count >= BULK_BYTES_MIN || !JobContext::get_current_class().is_request()
}

impl Request for ExportContents {
    type Handler = Exporter;
    type Reply = Vec<Outcome<Transfer>>;

    fn is_bulk(&self) -> bool {
        is_bulk_export(self.get_work_bytes())
    }

    fn get_work_bytes(&self) -> u64 {
        self.items.iter().fold(0, |sum, item| item.name.content.size.saturating_add(sum))
    }

    async fn serve(self, exporter: &Arc<Exporter>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let (mut transfers, mut byte_count) = (Vec::new(), 0);
        let (mut items, start_time) = (&self.items[..], Instant::now());
        while let Some(first) = items.first()
            && byte_count < INLINE_BYTES_MAX
            && start_time.elapsed() < EXPORT_DURATION_MAX
        {
            let length = compute_step_length(items.iter().map(|item| item.name.content.size));
            let step_items = items.split_off(..length).unwrap_or_default().to_vec();
            let export = move |exporter: &Exporter| {
                Vec::from_iter(step_items.iter().map(|item| exporter.export_item(item)))
            };
            for transfer in
                exporter.executor.run_content_job(exporter, first.name.content.size, export).await
            {
                byte_count += transfer.as_ref().map_or(0, |transfer| transfer.payload.get_length());
                transfers.push(transfer);
            }
        }
        Ok(transfers)
    }
}

/// Returns the keys of those contents of which the receiver may have a relative, or a client's delta.
#[derive(Serialize, Deserialize)]
pub(crate) struct SelectHeldKeys(pub Vec<ContentId>);

impl Request for SelectHeldKeys {
    type Handler = Exporter;
    type Reply = Vec<StorageKey>;

    async fn serve(self, exporter: &Arc<Exporter>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let is_held = |store: &ContentDisks, &id: &ContentId| {
            Ok(store.get_complete_set()?.disks.iter().any(|disk| disk.may_have_key(id.0))
                || store.spares.find_content(id).is_some()
                || store.get_cache().get_item::<Encoded>((id, CacheItem::ClientDelta)).is_some())
        };
        let ids: Outcome<_> =
            exporter.executor.filter_in_steps(&exporter.store, self.0, is_held).await;
        Ok(ids?.into_iter().map(|(key, _)| key).collect())
    }
}

/// Encodes a content against the signature of a base that the sender lacks.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportForSignature {
    pub name: ContentName,
    pub signature: Payload,
}

impl Request for ExportForSignature {
    type Handler = Exporter;
    type Reply = Payload;

    fn is_bulk(&self) -> bool {
        is_bulk_export(self.get_work_bytes())
    }

    fn get_work_bytes(&self) -> u64 {
        self.name.content.size
    }

    async fn serve(self, exporter: &Arc<Exporter>, _: &Arc<View>) -> Outcome<Payload> {
        let (key, hash) = self.name.get_id();
        let signature = exporter.payloads.pull_payload(self.signature).await?;
        let export = move |exporter: &Exporter| {
            let signature = exporter
                .store
                .check_result(signature.read_bytes(0, signature.get_length() as usize))?;
            exporter.payloads.publish_content(
                (key, hash),
                exporter.store.access_readable((key, hash), |store| {
                    store.export_for_signature(key, hash, &signature)
                })?,
            )
        };
        exporter.executor.run_queued_job(exporter, self.name.content.size, export).await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetSignature(pub ContentName);

impl Request for GetSignature {
    type Handler = Exporter;
    type Reply = Payload;

    fn get_work_bytes(&self) -> u64 {
        self.0.content.size
    }

    async fn serve(self, exporter: &Arc<Exporter>, view: &Arc<View>) -> Outcome<Payload> {
        exporter.executor.admit_step(SaveStep::Signature, self.0.content.size)?;
        exporter.holder.request_preloads(view, self.0.key, self.0.content, BaseUse::Rebuild);
        exporter.store.record_use(self.0.get_id());
        // The insert that follows then finds the content cached.
        exporter.holder.run_promotion(self.0).await;
        exporter.publish_signature(self.0, ContentStore::get_signature).await
    }
}

/// Publishes encodings and block signatures of stored contents.
#[derive(new)]
pub(crate) struct Exporter {
    pub(super) executor: Arc<Executor>,
    pub(super) store: Arc<ContentDisks>,
    holder: Arc<Holder>,
    pub(super) payloads: Arc<Payloads>,
}

impl Exporter {
    pub(crate) fn publish_encoding(&self, id: ContentId, encoded: Encoded) -> Outcome<Transfer> {
        let payload = self.payloads.publish_content(id, encoded.blob)?;
        Ok(Transfer { base: encoded.base, payload, is_unverified: false, confirmation: None })
    }

    /// Keeps a client's delta whose base this node lacks, for the owner and the other sites, which have it.
    /// A long plain one may be of a compressed file, for which a token signature does better.
    pub(crate) fn keep_client_delta(&self, id: ContentId, delta: Encoded) {
        let is_useful = |encoding: Encoding| {
            encoding.is_token_delta()
                || encoding.get_encoded_size()
                    <= encoding.get_target_size() / CLIENT_DELTA_SIZE_DIVISOR
        };
        if Encoding::open(Arc::new(delta.blob.clone())).is_ok_and(is_useful) {
            self.store.get_cache().insert_item((id, CacheItem::ClientDelta), delta);
        }
    }

    pub(crate) async fn publish_signature(
        self: &Arc<Self>,
        name: ContentName,
        get_signature: fn(&ContentStore, StorageKey, ContentHash) -> deltastore_store::Result<Blob>,
    ) -> Outcome<Payload> {
        let (key, hash) = name.get_id();
        let compute = move |exporter: &Exporter| {
            exporter.payloads.publish_content(
                (key, hash),
                exporter
                    .store
                    .access_readable((key, hash), |store| get_signature(store, key, hash))?,
            )
        };
        self.executor.run_queued_job(self, name.content.size, compute).await
    }

    fn export_item(&self, item: &ExportItem) -> Outcome<Transfer> {
        let (key, hash) = item.name.get_id();
        let may_rebuild = |store: &ContentStore| store.may_rebuild(key, hash);
        if !self.store.access_readable((key, hash), may_rebuild).unwrap_or(false) {
            return self.export_client_delta(item).unwrap_or(Err(Failure::Absent));
        }
        if !item.accepts_snapshot
            && !item.bases.iter().any(|&base| self.holder.has_readable_content((key, base)))
        {
            return self.export_client_delta(item).unwrap_or(Err(Failure::MissingBase));
        }
        self.publish_encoding(
            (key, hash),
            self.store
                .access_readable((key, hash), |store| store.export(key, hash, &item.bases))?,
        )
    }

    /// Returns `None` unless `keep_client_delta` has a delta against one of the item's bases.
    fn export_client_delta(&self, item: &ExportItem) -> Option<Outcome<Transfer>> {
        let id = item.name.get_id();
        let delta: Encoded = self.store.get_cache().get_item((id, CacheItem::ClientDelta))?;
        item.bases
            .contains(&delta.base?)
            .then(|| Ok(Transfer { is_unverified: true, ..self.publish_encoding(id, delta)? }))
    }
}
