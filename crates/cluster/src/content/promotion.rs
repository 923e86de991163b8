//! Promotion: copying the chain of a spare copy to the ordinary store, before an insert or a receipt
//! relies on it. The sync before that receipt covers the chain, and the handoff returns it to its owner.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltastore_model::{ContentHash, StorageKey};
use deltastore_store::{Blob, Confirmation, ContentStore};
use parking_lot::{Condvar, Mutex};

use super::holder::Holder;
use super::name::{ContentId, ContentName};
use super::spare_sender::ChainLinks;
use crate::disks::SpareStore;
use crate::rpc::Outcome;

/// A shorter chain may be promoted on an async thread, which must not wait. Copying it twice is cheap.
const EXCLUSIVE_BYTES_MIN: u64 = 2 << 20;

/// The keys that are being promoted. A second caller waits for the result of the first.
#[derive(Default)]
pub(super) struct Promotions {
    keys: Mutex<BTreeSet<StorageKey>>,
    end: Condvar,
}

impl Promotions {
    fn run_exclusively<T>(&self, key: StorageKey, promote: impl FnOnce() -> T) -> T {
        self.end.wait_while(&mut self.keys.lock(), |keys| !keys.insert(key));
        let result = promote();
        self.keys.lock().remove(&key);
        self.end.notify_all();
        result
    }
}

impl Holder {
    /// Returns whether this node can serve a content to readers, perhaps from a spare copy.
    pub(crate) fn has_readable_content(&self, id: ContentId) -> bool {
        self.has_content(id) || self.store.spares.find_content(id).is_some()
    }

    /// Like `promote_spare`, in a job.
    pub(crate) async fn run_promotion(self: &Arc<Self>, name: ContentName) {
        let id = name.get_id();
        if self.store.find_only_spare(id).is_some() {
            self.executor
                .run_queued_job(self, name.content.size, move |holder| holder.promote_spare(id))
                .await;
        }
    }

    /// Stores the content `id` if this node has only a spare copy of it. After a failure, the caller
    /// finds it absent, as without that copy.
    pub(crate) fn promote_spare(&self, id: ContentId) {
        let Some(spare) = self.store.find_only_spare(id) else { return };
        if self.begin_acknowledgement().is_err() {
            return;
        }
        let (key, hash) = id;
        let outcome =
            spare.disk.access_contents(|store| store.list_links(key, hash)).and_then(|links| {
                let copy = || self.copy_links(&spare, key, &links);
                match links.iter().map(|(_, length)| length).sum::<u64>() {
                    EXCLUSIVE_BYTES_MIN.. => self.promotions.run_exclusively(key, copy),
                    _ => copy(),
                }
            });
        self.schedule_handoff(key);
        if let Err(failure) = outcome {
            tracing::debug!(%failure, "a spare copy was not promoted");
        }
    }

    fn copy_links(&self, spare: &SpareStore, key: StorageKey, links: &ChainLinks) -> Outcome<()> {
        let (base, missing) = self.split_held_links(key, links);
        let export =
            |&(hash, _): &_| spare.disk.access_contents(|store| store.export_link(key, hash));
        self.insert_links(key, base, missing.iter().map(export))
    }

    /// Returns the last of `links` whose content this node stores, and the links after it.
    pub(super) fn split_held_links<'a>(
        &self,
        key: StorageKey,
        links: &'a [(ContentHash, u64)],
    ) -> (Option<ContentHash>, &'a [(ContentHash, u64)]) {
        match links.iter().rposition(|&(hash, _)| self.has_content((key, hash))) {
            Some(index) => (Some(links[index].0), &links[index + 1..]),
            None => (None, links),
        }
    }

    /// Stores `links` on `base`, after checking the stored links of that.
    pub(super) fn insert_links(
        &self,
        key: StorageKey,
        base: Option<ContentHash>,
        links: impl Iterator<Item = Outcome<(Blob, Confirmation)>>,
    ) -> Outcome<()> {
        if let Some(base) = base {
            self.store.access_content((key, base), |store| store.check_base(key, base))?;
        }
        for link in links {
            let (blob, confirmation) = link?;
            let insert =
                |store: &ContentStore, request| store.insert_promoted_link(request, confirmation);
            self.store.insert_content(confirmation.create_request(key, blob), insert)?;
        }
        Ok(())
    }
}
