//! The contents of this node: inserting, acknowledging, and confirming that one is still there.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use deltastore_model::{Content, ContentHash, Entry, Site, StorageKey, Version};
use deltastore_scheduler::{JobClass, JobContext};
use deltastore_store::{
    Blob, CheckedBase, Confirmation, ContentInput, ContentStore, Encoded, InsertRequest, Inserted,
};
use derive_new::new;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::fetch::Fetcher;
use super::foreign_slots::ForeignSlots;
use super::name::{ContentId, ContentName};
use super::promotion::Promotions;
use crate::disks::ContentDisks;
use crate::executor::Executor;
use crate::rpc::{Failure, Outcome, Request, Rpc, View};
use crate::storage::StoreObserver;
use crate::terms::{Receipt, Terms};

/// The bases that are preloaded. A smaller one takes a few reads, and a larger one would displace
/// much of the page cache.
const PRELOAD_SIZES: RangeInclusive<u64> = 1 << 20..=1 << 30;
/// The preloads that run at a time, and those that one user has asked for. A further one is left to the
/// insert, so hints never queue up.
const PRELOAD_COUNT_MAX: usize = 4;
const USER_PRELOAD_COUNT_MAX: usize = 2;

/// The state of a holder before the inserts that it is about to acknowledge.
#[derive(Clone, Copy)]
pub(crate) struct AcknowledgementStart {
    pub(crate) incarnation: u64,
    term: u64,
}

/// Succeeds if the holder is still in `term` and still has `contents`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmContents {
    term: u64,
    contents: Vec<ContentId>,
}

impl Request for ConfirmContents {
    type Handler = Holder;
    type Reply = ();

    async fn serve(self, holder: &Arc<Holder>, _: &Arc<View>) -> Outcome<()> {
        let Self { term, contents } = self;
        let is_short = contents.len() <= 64;
        let has_all = move |holder: &Holder| contents.into_iter().all(|id| holder.has_content(id));
        if !holder.executor.run_job(holder, is_short, has_all).await {
            return Err(Failure::Absent);
        }
        if holder.begin_acknowledgement()?.term == term { Ok(()) } else { Err(Failure::Restarted) }
    }
}

/// What the insert of a delta will probably do with its base.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum BaseUse {
    Rebuild,
    /// The delta comes with a confirmation.
    Checksum,
}

/// Hints that a delta against a content is about to arrive.
#[derive(Serialize, Deserialize)]
pub(crate) struct PreloadBase {
    key: StorageKey,
    base: Content,
    base_use: BaseUse,
    /// `None` for the base of a save that has been admitted.
    user: Option<String>,
}

impl Request for PreloadBase {
    type Handler = Fetcher;
    type Reply = ();

    async fn serve(self, fetcher: &Arc<Fetcher>, _: &Arc<View>) -> Outcome<()> {
        let Self { key, base: Content { hash, size }, base_use, user } = self;
        let (fetcher, holder) = (fetcher.clone(), fetcher.holder.clone());
        let context = match user {
            Some(_) => JobContext::from_class(JobClass::Repair),
            None => JobContext::get_current(),
        };
        // A hint takes no slot from a save. But the insert waits for a rebuild that has begun.
        let rebuild_context = match user {
            Some(_) => JobContext::from_class(JobClass::Save),
            None => JobContext::get_current(),
        };
        rebuild_context.raise_size(size);
        if user.is_some() {
            holder.store.record_use((key, hash));
        }
        let Some(guard) = holder.preloads.begin_preload((key, hash), user) else { return Ok(()) };
        holder.executor.clone().spawn_task(async move {
            rebuild_context.clone().run_async(fetcher.promote_fallback_chain((key, hash))).await;
            let preload = move |holder: &Holder| {
                holder.promote_spare((key, hash));
                let _ = holder.store.access_content((key, hash), |store| match base_use {
                    BaseUse::Rebuild => rebuild_context.run_sync(|| store.prepare_base(key, hash)),
                    BaseUse::Checksum => store.prepare_links(key, hash),
                });
                drop(guard);
            };
            context.run_async(holder.executor.run_content_job(&holder, size, preload)).await;
        });
        Ok(())
    }
}

/// The contents that are being preloaded, with the users who asked for them.
#[derive(Clone, Default)]
struct Preloads(Arc<Mutex<BTreeMap<ContentId, Option<String>>>>);

struct PreloadGuard(Preloads, ContentId);

impl Preloads {
    /// Returns `None` if `id` is being preloaded, or if a limit is reached.
    fn begin_preload(&self, id: ContentId, user: Option<String>) -> Option<PreloadGuard> {
        let mut users = self.0.lock();
        let user_count = users.values().filter(|other| user.is_some() && **other == user).count();
        let is_admitted = !users.contains_key(&id)
            && users.len() < PRELOAD_COUNT_MAX
            && user_count < USER_PRELOAD_COUNT_MAX;
        is_admitted.then(|| users.insert(id, user)).map(|_| PreloadGuard(self.clone(), id))
    }
}

impl Drop for PreloadGuard {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

/// Issues and confirms the receipts of this node.
#[derive(new)]
pub(crate) struct Holder {
    /// Identifies one start of the content store. A recovery or a change of disks counts as one.
    #[new(value = "executor.generate_random().into()")]
    incarnation: AtomicU64,
    pub(super) executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    pub(super) store: Arc<ContentDisks>,
    foreign_slots: Arc<ForeignSlots>,
    terms: Arc<Terms>,
    #[new(default)]
    preloads: Preloads,
    #[new(default)]
    pub(super) promotions: Promotions,
}

impl Holder {
    pub(crate) fn has_content(&self, (key, hash): ContentId) -> bool {
        matches!(
            self.store.access_content((key, hash), |store| store.get_info(key, hash)),
            Ok(Some(_))
        )
    }

    /// Returns the value to pass to `acknowledge_contents` after the inserts.
    pub(crate) fn begin_acknowledgement(&self) -> Outcome<AcknowledgementStart> {
        let (term, incarnation) = (self.terms.get_id(), self.get_incarnation());
        self.check_incarnation(incarnation).map(|()| AcknowledgementStart { incarnation, term })
    }

    /// A draining node acknowledges nothing, so that it stays empty once it is.
    pub(crate) fn check_incarnation(&self, incarnation: u64) -> Outcome<()> {
        let is_intact = self.store.is_intact() && self.get_incarnation() == incarnation;
        if is_intact && self.rpc.get_view().accepts_content() {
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
        let keys = Vec::from_iter(keys);
        for &key in &keys {
            self.executor.record_acknowledgement();
            self.schedule_handoff(key);
        }
        self.store.get_set().sync_keys(&keys).await?;
        self.check_incarnation(start.incarnation)?;
        Ok(Receipt { node: self.rpc.name.clone(), term: start.term })
    }

    /// Returns the receipts, of this site's nodes, that are no longer valid for their contents.
    pub(crate) async fn find_invalid_receipts(
        self: &Arc<Self>,
        view: &Arc<View>,
        receipts: impl IntoIterator<Item = (Receipt, ContentId)>,
    ) -> Vec<Receipt> {
        let mut groups = BTreeMap::<Receipt, Vec<ContentId>>::new();
        for (receipt, id) in receipts {
            groups.entry(receipt).or_default().push(id);
        }
        let mut checks = Vec::new();
        for (receipt, contents) in groups {
            let peer = view.find_peer(&receipt.node).filter(|peer| !peer.is_remote);
            let request = ConfirmContents { term: receipt.term, contents };
            checks.push(async move {
                let Some(peer) = peer else { return Some(receipt) };
                self.rpc.call_unless_silent(view, &peer, request).await.is_err().then_some(receipt)
            });
        }
        join_all(checks).await.into_iter().flatten().collect()
    }

    /// Tells the holder of `key` at each other site to load `base` from its disk, without waiting.
    pub(crate) fn request_preloads(
        &self,
        view: &Arc<View>,
        key: StorageKey,
        base: Content,
        base_use: BaseUse,
    ) {
        for site in view.get_other_active_sites() {
            self.request_preload(view, site, PreloadBase { key, base, base_use, user: None });
        }
    }

    /// Like `request_preloads`, at every site, for a version that `user` is about to edit.
    pub(crate) fn preload_version(&self, version: &Version, user: &str) {
        let (view, Entry { storage_key, content, .. }) = (&self.rpc.get_view(), &version.entry);
        let (key, Some(base)) = (*storage_key, *content) else { return };
        let other_sites = view.get_other_active_sites().map(|site| (site, BaseUse::Checksum));
        for (site, base_use) in other_sites.chain([(view.get_site(), BaseUse::Rebuild)]) {
            let request = PreloadBase { key, base, base_use, user: Some(user.into()) };
            self.request_preload(view, site, request);
        }
    }

    fn request_preload(&self, view: &Arc<View>, site: &Site, request: PreloadBase) {
        if PRELOAD_SIZES.contains(&request.base.size)
            && let Some(peer) = &view.find_acting_holder(site, request.key)
        {
            let call = self.rpc.call_peer(view, peer, request);
            self.executor.spawn_task(async move { drop(call.await) });
        }
    }

    pub fn get_incarnation(&self) -> u64 {
        self.incarnation.load(Ordering::SeqCst)
    }

    /// Notes that this node stored content under `key`, which it may not own.
    pub fn schedule_handoff(&self, key: StorageKey) {
        if !self.rpc.get_view().is_owner(key) {
            self.foreign_slots.record_insert(key, Instant::now());
        }
    }

    /// Returns whether this node has `name` and can rebuild it from disk.
    pub(crate) async fn verify_own_copy(self: &Arc<Self>, name: ContentName) -> bool {
        let verify = move |holder: &Holder| holder.verify_content(name.get_id());
        self.has_content(name.get_id())
            && self.executor.run_content_job(self, name.content.size, verify).await
    }

    /// Like `verify_own_copy`, for many small contents in one job.
    pub(crate) async fn verify_small_copies(self: &Arc<Self>, ids: Vec<ContentId>) -> Vec<bool> {
        let verify = move |holder: &Holder| {
            ids.into_iter().map(|id| holder.has_content(id) && holder.verify_content(id)).collect()
        };
        self.executor.run_job(self, false, verify).await
    }

    fn verify_content(&self, (key, hash): ContentId) -> bool {
        self.store.access_content((key, hash), |store| store.verify(key, hash)).is_ok()
    }

    pub(crate) async fn insert_encoding(
        self: &Arc<Self>,
        name: ContentName,
        base: Option<ContentHash>,
        blob: Blob,
    ) -> Outcome<()> {
        self.insert_delivered(name, Encoded { base, blob }, None, None).await
    }

    /// Like `insert_encoding`, for the encoding of a save, whose `confirmation` may defer the rebuild.
    pub(crate) async fn insert_delivered(
        self: &Arc<Self>,
        name: ContentName,
        encoded: Encoded,
        confirmation: Option<Confirmation>,
        checked_base: Option<CheckedBase>,
    ) -> Outcome<()> {
        let insert = move |store: &ContentStore, request| match confirmation {
            Some(confirmation) => {
                store.insert_confirmed(request, confirmation, checked_base.as_ref())
            }
            None => store.insert_replicated(request),
        };
        self.run_insert(name, encoded, insert).await
    }

    /// Inserts a delta whose sender had only the signature of the base. Like a client's, it is
    /// refined, or replaced with a token delta.
    pub(crate) async fn insert_signature_delta(
        self: &Arc<Self>,
        name: ContentName,
        delta: Encoded,
    ) -> Outcome<()> {
        self.run_insert(name, delta, ContentStore::insert).await
    }

    async fn run_insert(
        self: &Arc<Self>,
        name: ContentName,
        encoded: Encoded,
        insert: impl Fn(&ContentStore, InsertRequest) -> deltastore_store::Result<Inserted>
        + Send
        + 'static,
    ) -> Outcome<()> {
        let insert = move |holder: &Holder| holder.insert_on_thread(name, encoded, insert);
        self.executor.run_content_job(self, name.content.size, insert).await
    }

    /// Like `insert_encoding`, for small contents in one job. Returns the outcomes up to the first
    /// failure, since a later content may be a delta against that one.
    pub(crate) async fn insert_small_encodings(
        self: &Arc<Self>,
        encodings: Vec<(ContentName, Encoded)>,
    ) -> Vec<Outcome<()>> {
        let size = encodings.iter().map(|(name, _)| name.content.size).sum();
        let insert = move |holder: &Holder| {
            let requests =
                encodings.iter().map(|(name, encoded)| create_request(*name, encoded.clone()));
            let (stored, mut outcomes) =
                (holder.store.insert_small_batch(&Vec::from_iter(requests)), Vec::new());
            for ((name, encoded), is_stored) in encodings.into_iter().zip(stored) {
                if outcomes.last().is_none_or(Outcome::is_ok) {
                    let insert = ContentStore::insert_replicated;
                    outcomes.push(if is_stored {
                        Ok(())
                    } else {
                        holder.insert_on_thread(name, encoded, insert)
                    });
                }
            }
            outcomes
        };
        self.executor.run_content_job(self, size, insert).await
    }

    fn insert_on_thread(
        &self,
        name: ContentName,
        encoded: Encoded,
        insert: impl Fn(&ContentStore, InsertRequest) -> deltastore_store::Result<Inserted>,
    ) -> Outcome<()> {
        // Repair relies only on what it has rebuilt.
        if let Some(base) = encoded.base.filter(|_| JobContext::get_current_class().is_request()) {
            self.promote_spare((name.key, base));
        }
        match self.store.insert_content(create_request(name, encoded), insert) {
            // The user's request is valid; the sending node's copy is not.
            Err(Failure::Refused(error)) => Err(Failure::Storage(error.message)),
            outcome => outcome.map(drop),
        }
    }
}

fn create_request(name: ContentName, encoded: Encoded) -> InsertRequest {
    InsertRequest {
        key: name.key,
        parent: encoded.base.or(name.parent),
        expected_hash: Some(name.content.hash),
        input: ContentInput::Encoded(encoded),
    }
}

impl StoreObserver for Holder {
    fn invalidate_state(&self) {
        self.incarnation.store(self.executor.generate_random(), Ordering::SeqCst);
        self.terms.replace_id();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_user_cannot_take_every_preload() {
        let preloads = Preloads::default();
        let begin = |(index, user): (u8, Option<&str>)| {
            let id = (StorageKey::default(), ContentHash::compute(&[index]));
            preloads.begin_preload(id, user.map(String::from))
        };
        let (a, b) = (Some("a"), Some("b"));
        let guards = [(0, a), (1, a), (2, a), (1, b), (3, b), (4, None), (5, None)].map(begin);
        let expected = [true, true, false, false, true, true, false];
        assert_eq!(guards.each_ref().map(Option::is_some), expected);
        drop(guards);
        assert!(begin((2, a)).is_some());
    }
}
