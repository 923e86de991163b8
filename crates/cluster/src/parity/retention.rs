//! Releases the superseded encodings of this node once no stripe of its site has a piece of them.
//!
//! Any node may have such a stripe, since assignments change, so all must answer. An addition reads
//! only current encodings, so a stripe gains no such piece after that answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::Name;
use deltastore_scheduler::JobClass;
use deltastore_store::parity::Piece;
use deltastore_store::{ContentStore, EncodingInfo, RetainedEncoding};
use derive_new::new;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::decoder::ParityDecoder;
use super::source::find_source;
use super::stores::ParityStores;
use crate::content::ContentId;
use crate::disks::{ContentDisk, DiskParity};
use crate::rpc::{Failure, Outcome, Request, Rpc, View};
use crate::worker::{Worker, WorkerState};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const BATCH_LENGTH: usize = 512;

/// Returns the encodings of `source`, of these contents and stored bytes, that have a piece in a
/// stripe, or may have one after a crash or after the edits in progress.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListStripedEncodings {
    source: Name,
    lengths: Vec<(ContentId, u64)>,
}

impl Request for ListStripedEncodings {
    type Handler = ParityDecoder;
    type Reply = Vec<EncodingInfo>;

    fn is_bulk(&self) -> bool {
        self.lengths.len() > 64
    }

    async fn serve(self, decoder: &Arc<ParityDecoder>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let list = move |stores: &ParityStores| stores.list_striped(&self);
        decoder.stores.executor.run_job(&decoder.stores, false, list).await
    }
}

/// Says that the sender has released an encoding that may be in a stripe of the receiver.
#[derive(Serialize, Deserialize)]
pub(crate) struct RecordMemberLoss;

impl Request for RecordMemberLoss {
    type Handler = ParityDecoder;
    type Reply = ();

    async fn serve(self, decoder: &Arc<ParityDecoder>, _: &Arc<View>) -> Outcome<()> {
        decoder.stores.store.data_disk.parity.record_loss();
        Ok(())
    }
}

impl ParityStores {
    fn list_striped(&self, request: &ListStripedEncodings) -> Outcome<Vec<EncodingInfo>> {
        let ids = Vec::from_iter(request.lengths.iter().map(|(id, _)| *id));
        // A piece leaves this list after it has entered its stripe, so the list is read first.
        let mut pieces = self.edited_pieces.lock().clone();
        pieces.extend(self.access_all(|disk| disk.list_durable_pieces(&ids))?.concat());
        let is_selected = |Piece { node, encoding, .. }: &Piece| {
            *node == request.source
                && request.lengths.contains(&(encoding.get_id(), encoding.stored_bytes))
        };
        let mut encodings =
            Vec::from_iter(pieces.into_iter().filter(is_selected).map(|piece| piece.encoding));
        encodings.dedup();
        Ok(encodings)
    }

    /// Returns those of `encodings` that are not the current form of their content at this node.
    fn select_superseded(&self, mut encodings: Vec<EncodingInfo>) -> Vec<EncodingInfo> {
        encodings.retain(|encoding| {
            let id @ (key, hash) = encoding.get_id();
            let current = self.store.access_content(id, |store| store.describe_encoding(key, hash));
            current.ok().flatten() != Some(*encoding)
        });
        encodings
    }
}

/// A step examines one batch of each disk.
#[derive(new)]
pub(crate) struct RetentionWorker {
    rpc: Arc<Rpc>,
    stores: Arc<ParityStores>,
    /// By disk, the last encoding of the previous batch, if more may follow it.
    #[new(default)]
    cursors: BTreeMap<Option<u64>, RetainedEncoding>,
}

impl RetentionWorker {
    /// Returns those of `retained` that no stripe needs, or all if `is_release_forced`.
    async fn select_releasable(
        &self,
        mut retained: Vec<RetainedEncoding>,
        is_release_forced: bool,
    ) -> Outcome<Vec<RetainedEncoding>> {
        let (Self { rpc, stores, .. }, view) = (self, &self.rpc.get_view());
        let lengths = retained.iter().map(|item| (item.get_id(), item.get_stored_bytes()));
        let request = ListStripedEncodings { source: rpc.name.clone(), lengths: lengths.collect() };
        let (mut peers, mut calls) = (view.get_site_peers(view.get_site()), Vec::new());
        peers.retain(|peer| !peer.is_self);
        if !is_release_forced && peers.iter().any(|peer| peer.is_silent()) {
            return Ok(Vec::new());
        }
        for peer in &peers {
            let call = rpc.call_unless_silent(view, peer, request.clone());
            calls.push(async {
                let striped = call.await?;
                if striped.is_empty() {
                    return Ok(striped);
                }
                let select = move |stores: &ParityStores| stores.select_superseded(striped);
                Ok(stores.executor.run_job(stores, false, select).await)
            });
        }
        let replies: Vec<Outcome<_>> = join_all(calls).await;
        if is_release_forced {
            let is_harmed = |reply: &Outcome<Vec<_>>| !reply.as_ref().is_ok_and(Vec::is_empty);
            let harmed = peers.iter().zip(&replies).filter(|(_, reply)| is_harmed(reply));
            stores.uninformed_nodes.lock().extend(harmed.map(|(peer, _)| peer.name.clone()));
            return Ok(retained);
        }
        let needed = replies.into_iter().collect::<Outcome<Vec<_>>>()?.concat();
        // A node that has joined meanwhile was not asked.
        rpc.check_epoch(view)?;
        retained.retain(|item| !needed.iter().any(|encoding| item.may_equal(encoding)));
        // The current form may be all that a stripe has left.
        let keys = Vec::from_iter(retained.iter().map(|item| item.get_id().0));
        stores.store.get_set().sync_keys(&keys).await?;
        Ok(retained)
    }

    /// Lets the nodes whose stripes may have lost a member report that in their lag.
    async fn report_member_losses(&self) {
        let (nodes, view) = (self.stores.uninformed_nodes.lock().clone(), &self.rpc.get_view());
        for node in nodes {
            let is_informed = match find_source(view, &node) {
                Some(peer) => {
                    self.rpc.call_unless_silent(view, &peer, RecordMemberLoss).await.is_ok()
                }
                None => true,
            };
            if is_informed {
                self.stores.uninformed_nodes.lock().remove(&node);
            }
        }
    }

    /// Returns the cursor of the next batch, or `None` at the end of the pass.
    async fn release_batch(&self, disk: &ContentDisk) -> Outcome<Option<RetainedEncoding>> {
        if !disk.store.may_have_retained() {
            return Ok(None);
        }
        let after = self.cursors.get(&disk.id).copied();
        let list = move |store: &ContentStore| store.list_retained(after, BATCH_LENGTH);
        let retained = disk.store.run_job(false, list).await?;
        if retained.is_empty() {
            return Ok(None);
        }
        let cursor = retained.get(BATCH_LENGTH - 1).copied();
        let check_space = |disk: &DiskParity| disk.read_available_bytes() == 0;
        let is_forced = self.stores.executor.run_job(&disk.parity, false, check_space).await;
        let releasable = self.select_releasable(retained, is_forced).await?;
        let is_blocked = releasable.is_empty();
        let release = move |store: &ContentStore| {
            releasable.into_iter().try_for_each(|encoding| store.release_retained(encoding))
        };
        disk.store.run_job(false, release).await?;
        if is_blocked && cursor.is_some() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(cursor)
    }
}

impl Worker for RetentionWorker {
    const NAME: &str = "retention";
    const CLASS: JobClass = JobClass::Repair;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let (set, mut releases) = (self.stores.store.get_set(), Vec::new());
        for disk in &set.disks {
            releases.push(async {
                tokio::select! {
                    biased;
                    outcome = self.release_batch(disk) => outcome,
                    () = disk.wait_until_closed() => Err(Failure::Restarted),
                }
            });
        }
        let outcomes = join_all(releases).await;
        self.report_member_losses().await;
        let cursors = set.disks.iter().zip(&outcomes);
        self.cursors = cursors
            .filter_map(|(disk, outcome)| Some((disk.id, (*outcome.as_ref().ok()?)?)))
            .collect();
        if !self.cursors.is_empty() {
            return Ok(WorkerState::Busy);
        }
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))?;
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
