//! An owner that has returned lacks what its first fallback holder stored meanwhile. Until repair has
//! brought that, readers go on to the fallback holder, and a save promotes the missing links of its base
//! from there, as from a spare copy. See `journal/decisions/returning-node.md`.
//!
//! A fallback holder that acts for a slow owner gets the links that its spare copy lacks in the same way.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Content, ContentHash, StorageKey};
use deltastore_store::ContentStore;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::export::Exporter;
use super::fetch::Fetcher;
use super::name::{ContentId, ContentName};
use super::spare_receiver::SpareLink;
use super::spare_sender::ChainLinks;
use crate::disks::ContentDisks;
use crate::rpc::{Failure, Outcome, Peer, Request, View};

/// The links that are transferred at a time.
const LINK_WINDOW: usize = 8;
/// An avoided holder is awaited for about the time that a fetch from another site takes: this, and the
/// time for each byte. Its disk may hang.
const AVOIDED_HOLDER_TIMEOUT: Duration = Duration::from_millis(500);
const AVOIDED_HOLDER_NS_PER_BYTE: u64 = 100;

/// Returns the links of an intact chain that is no spare copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListLinks(ContentId);

impl Request for ListLinks {
    type Handler = Exporter;
    type Reply = ChainLinks;

    async fn serve(self, exporter: &Arc<Exporter>, _: &Arc<View>) -> Outcome<ChainLinks> {
        let id @ (key, hash) = self.0;
        let list_links = move |store: &ContentDisks| {
            store.access_content(id, |store: &ContentStore| store.list_links(key, hash))
        };
        exporter.executor.run_job(&exporter.store, false, list_links).await
    }
}

/// Returns the stored encoding of a content, which has about `stored_bytes`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportLink {
    id: ContentId,
    stored_bytes: u64,
}

impl Request for ExportLink {
    type Handler = Exporter;
    type Reply = SpareLink;

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        self.stored_bytes
    }

    async fn serve(self, exporter: &Arc<Exporter>, _: &Arc<View>) -> Outcome<SpareLink> {
        let export = move |exporter: &Exporter| exporter.payloads.publish_link(self.id);
        exporter.executor.run_queued_job(exporter, self.stored_bytes, export).await
    }
}

impl Fetcher {
    /// Returns whether this node is the first fallback holder of `key`, whose owner is slow.
    pub(super) fn is_acting_for_slow_owner(&self, key: StorageKey) -> bool {
        let view = self.rpc.get_view();
        let holders = view.get_assigned_holders(view.get_site(), key);
        matches!(&holders[..], [owner, fallback, ..] if fallback.is_self && owner.is_slow())
    }

    async fn call_link_holder<R: Request>(
        &self,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        request: R,
    ) -> Outcome<R::Reply> {
        let work_ns = request.get_work_bytes().saturating_mul(AVOIDED_HOLDER_NS_PER_BYTE);
        let call = self.rpc.call_unless_silent(view, peer, request);
        if !view.is_avoided(peer) {
            return call.await;
        }
        let duration = AVOIDED_HOLDER_TIMEOUT + Duration::from_nanos(work_ns);
        tokio::time::timeout(duration, call).await.map_err(|_| Failure::from_timeout())?
    }

    /// Returns another holder and its chain, if that has a content that this node lacks: the first
    /// fallback holder if this node is the owner, and a slow owner if this node is that fallback holder.
    pub(super) async fn find_fallback_chain(
        &self,
        id: ContentId,
    ) -> Option<(Arc<Peer>, ChainLinks)> {
        let view = &self.rpc.get_view();
        if self.holder.has_readable_content(id) {
            return None;
        }
        let peer = match &view.get_assigned_holders(view.get_site(), id.0)[..] {
            [owner, fallback, ..] if owner.is_self => fallback.clone(),
            [owner, ..] if self.is_acting_for_slow_owner(id.0) => owner.clone(),
            _ => return None,
        };
        let links = self.call_link_holder(view, &peer, ListLinks(id)).await.ok()?;
        Some((peer, links))
    }

    /// Stores the content `id` if `find_fallback_chain` finds it. After a failure, the caller finds it
    /// absent. This does not wait for a repair of the same content, which may be far back in its queue.
    pub(crate) async fn promote_fallback_chain(self: &Arc<Self>, id: ContentId) {
        if self.holder.has_readable_content(id) || self.holder.begin_acknowledgement().is_err() {
            return;
        }
        let Some(_guard) = self.promotions.try_begin(id) else {
            return self.promotions.wait_until_ended(id).await;
        };
        if let Err(failure) = Box::pin(self.copy_fallback_links(id)).await {
            tracing::debug!(%failure, "no chain was promoted from the fallback holder");
        }
    }

    async fn copy_fallback_links(self: &Arc<Self>, id @ (key, _): ContentId) -> Outcome<()> {
        let Some((peer, links)) = self.find_fallback_chain(id).await else { return Ok(()) };
        let is_readable = |&&(hash, _): &&_| self.holder.has_readable_content((key, hash));
        if let Some(&(hash, _)) = links.iter().rfind(is_readable) {
            let size = links.iter().map(|(_, stored_bytes)| stored_bytes).sum();
            let content = Content { hash, size };
            self.holder.run_promotion(ContentName { key, content, parent: None }).await;
        }
        let (base, missing) = self.holder.split_held_links(key, &links);
        let view = &self.rpc.get_view();
        let fetch_link = |(hash, stored_bytes): (ContentHash, u64)| {
            let request = ExportLink { id: (key, hash), stored_bytes };
            let call = self.call_link_holder(view, &peer, request);
            async move {
                let SpareLink { confirmation, payload, .. } = call.await?;
                Outcome::Ok((self.payloads.take_payload(payload).await?, confirmation))
            }
        };
        let fetches = stream::iter(missing.to_vec()).map(fetch_link).buffered(LINK_WINDOW);
        let fetched: Vec<_> = fetches.try_collect().await?;
        let byte_count = missing.iter().map(|(_, stored_bytes)| stored_bytes).sum();
        let insert = move |fetcher: &Self| {
            // A holder that has not yet erased a purged content still has it in its chains.
            if links.iter().any(|&(hash, _)| fetcher.purged.contains((key, hash))) {
                return Err(Failure::Absent);
            }
            let outcome = fetcher.holder.insert_links(key, base, fetched.into_iter().map(Ok));
            fetcher.holder.schedule_handoff(key);
            outcome
        };
        self.executor.run_queued_job(self, byte_count, insert).await
    }
}
