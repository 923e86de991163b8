//! Deciding that a content is lost: every node of every site that is not marked lost says that it
//! has no copy. The decision is not stored, since a save of the same bytes or a returning disk ends it.
//! The node that decides it tells all others, so that workspaces learn of it from any poll.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::api::DiskState;
use deltastore_model::{ContentHash, Error, ErrorCode, StorageKey};
use deltastore_store::{ContentStore, DamagedBase};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::name::{ContentId, ContentName};
use super::read::ContentReader;
use crate::rpc::{Failure, Outcome, Request, View};

/// The contents of one request.
const CHECKED_COUNT_MAX: usize = 1024;
/// How long an `AnnounceLoss` holds. The owners of a lost content repeat it every few seconds.
const ANNOUNCEMENT_VALIDITY: Duration = Duration::from_secs(60);

/// Returns those of the contents of which the receiver has no copy that is intact or may be repaired.
/// It fails while a disk is out of service, which may have one.
#[derive(Serialize, Deserialize)]
pub(crate) struct SelectAbsent(Vec<ContentId>);

impl Request for SelectAbsent {
    type Handler = ContentReader;
    type Reply = Vec<ContentId>;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, reader: &Arc<ContentReader>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let select = move |reader: &ContentReader| {
            reader.check_complete()?;
            let (set, mut absent_ids) = (reader.store.get_set(), Vec::new());
            for id @ (key, hash) in self.0 {
                // The repair of a damaged base may repair the content too, unless that base is lost.
                let lost_hashes = reader.list_lost_hashes(key);
                let may_have = |store: &ContentStore| {
                    Ok(store.has_record(key, hash)?
                        && (!store.is_damage_dismissed(key, hash)
                            || store.find_damaged_base(key, hash)?.is_some()
                                && !store.has_irreparable_base(key, hash, &lost_hashes)?))
                };
                if !set.access_all(may_have)?.contains(&true)
                    && !set.disks.iter().any(|disk| disk.parity.may_rebuild(id))
                    && !reader.purged.contains(id)
                {
                    absent_ids.push(id);
                }
            }
            reader.check_complete().map(|()| absent_ids)
        };
        reader.executor.run_job(reader, false, select).await
    }
}

/// Tells the receiver that some content is lost.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnnounceLoss;

impl Request for AnnounceLoss {
    type Handler = ContentReader;
    type Reply = ();
    const IS_EPOCH_NEUTRAL: bool = true;

    async fn serve(self, reader: &Arc<ContentReader>, _: &Arc<View>) -> Outcome<()> {
        *reader.loss_time.lock() = Some(Instant::now());
        Ok(())
    }
}

pub(super) fn create_loss_error(name: ContentName) -> Error {
    ErrorCode::ContentLost.with_message(format!(
        "the content hash={} is lost at every site; use another version, or save these bytes again \
         with `deltastore put --parent`, from a working file or from `deltastore backup get`",
        name.content.hash
    ))
}

impl ContentReader {
    /// Fails if a content that this node stores, or is about to be given, may seem absent.
    fn check_complete(&self) -> Outcome<()> {
        let disks = self.store.list_statuses();
        let is_complete = !self.store.needs_recovery()
            && !self.rpc.history.is_restoring()
            && !self.rpc.history.is_abandoned()
            && disks.iter().all(|disk| matches!(disk.state, DiskState::Online | DiskState::Full));
        if is_complete { Ok(()) } else { Err(Failure::NotReady) }
    }

    /// Replaces the contents of this node that its last check has found to be lost.
    pub(crate) fn set_lost_ids(&self, ids: BTreeSet<ContentId>) {
        *self.lost_ids.lock() = ids;
    }

    fn list_lost_hashes(&self, key: StorageKey) -> Vec<ContentHash> {
        let ids = (key, ContentHash([0; _]))..=(key, ContentHash([u8::MAX; _]));
        self.lost_ids.lock().range(ids).map(|&(_, hash)| hash).collect()
    }

    /// Returns the damaged bases of `ids` at this node. They may be contents that no version names.
    pub(crate) async fn list_damaged_bases(
        self: &Arc<Self>,
        ids: BTreeSet<ContentId>,
    ) -> Outcome<Vec<ContentId>> {
        let find_bases = |reader: &ContentReader| {
            let (set, mut base_ids) = (reader.store.get_set(), Vec::new());
            for (key, hash) in ids {
                for base in set.access_all(|store| store.find_damaged_base(key, hash))? {
                    if let Some(DamagedBase::Stored(base)) = base {
                        base_ids.push((key, base));
                    }
                }
            }
            Ok(base_ids)
        };
        self.executor.run_job(self, false, find_bases).await
    }

    /// Returns whether any node has recently found a lost content.
    pub(crate) fn has_lost_contents(&self) -> bool {
        self.loss_time.lock().is_some_and(|time| time.elapsed() < ANNOUNCEMENT_VALIDITY)
    }

    /// Makes `has_lost_contents` true at every node that answers.
    pub(crate) async fn announce_loss(&self) {
        let view = &self.rpc.get_view();
        let peers = view.get_all_peers();
        join_all(peers.iter().map(|peer| self.rpc.call_unless_silent(view, peer, AnnounceLoss)))
            .await;
    }

    /// Returns those of `ids` that are lost. Fails unless every node has answered.
    pub(crate) async fn select_lost(&self, ids: &[ContentId]) -> Outcome<Vec<ContentId>> {
        let (view, mut lost_ids) = (&self.rpc.get_view(), Vec::new());
        for ids in ids.chunks(CHECKED_COUNT_MAX) {
            let mut ids = ids.to_vec();
            // A handoff drops a content only once its owner has it, so the second round misses none.
            for _ in 0..2 {
                if ids.is_empty() {
                    break;
                }
                let peers = view.get_source_sites().flat_map(|site| view.get_site_peers(site));
                let ask = |peer| self.rpc.call_peer(view, &peer, SelectAbsent(ids.clone()));
                for mut absent_ids in try_join_all(Vec::from_iter(peers.map(ask))).await? {
                    absent_ids.sort_unstable();
                    ids.retain(|id| absent_ids.binary_search(id).is_ok());
                }
            }
            lost_ids.extend(ids);
        }
        self.rpc.check_epoch(view).map(|()| lost_ids)
    }
}
