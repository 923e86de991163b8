//! The origin's side of a commit. A round reads the local generations, commits at another site,
//! commits locally and confirms the local holders, all in one epoch. A failed round is repeated whole.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{
    ChangeRecord, Error, ErrorCode, FilePath, Partition, Result, SiteState, VersionId,
};
use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::coordinator::{HeldContent, SaveCoordinator};
use super::delivery::{CommitTracker, Delivery};
use super::participant::{Replicate, is_reachable};
use crate::api::SavedVersion;
use crate::content::ContentId;
use crate::replication::{GENERATION_AGE_MAX, Vote};
use crate::rpc::{Failure, Outcome, View, retry_until};
use crate::terms::Receipt;

const HOLD_CONCURRENCY: usize = 256;
/// The lookup of the parents may already have taken all of `REQUEST_TIMEOUT`.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an acknowledged save may wait to settle a difference between its voters' heads.
const HEADS_TIMEOUT: Duration = Duration::from_millis(500);

fn check_sites(view: &View, partition: Partition) -> Result<()> {
    let site = view.get_site();
    let cause = if site.state != SiteState::Active {
        format!("site={} has state={:?}; save at another site", site.name, site.state)
    } else if !view.get_other_active_sites().any(|site| is_reachable(view, site, partition)) {
        format!("site={} reaches no second site; retry when one is reachable", site.name)
    } else {
        return Ok(());
    };
    Err(ErrorCode::InsufficientSites.with_message(format!("the save was refused: {cause}")))
}

impl SaveCoordinator {
    /// Fails with `insufficient_sites` if a save of `path` is known to be impossible now.
    pub fn check_writable(&self, path: &FilePath) -> Result<()> {
        let view = self.rpc.get_view();
        check_sites(&view, view.layout.get_partition(path.get_depot()))
    }

    /// Spares the first round of a save of `path` the wait for generations. That round reports a
    /// failure.
    pub(super) async fn prefetch_generations(self: &Arc<Self>, path: &FilePath) {
        let view = self.rpc.get_view();
        let partition = view.layout.get_partition(path.get_depot());
        let prefetch =
            self.replicator.read_generations(&view, partition, GENERATION_AGE_MAX * 3 / 4);
        let _ = tokio::time::timeout(PREFETCH_TIMEOUT, prefetch).await;
    }

    pub(super) async fn commit_change(
        self: &Arc<Self>,
        record: ChangeRecord,
        contents: Vec<HeldContent>,
        deadline: Instant,
    ) -> Result<Vec<SavedVersion>> {
        let (contents, tracker) = (Mutex::new(Arc::new(contents)), CommitTracker::default());
        let run_round = |index| self.run_round(&record, &contents, &tracker, index > 0);
        let outcome = retry_until(deadline, run_round).await;
        if outcome.is_err() {
            self.version_cache.remove_parents(&record);
        }
        match outcome {
            Ok(votes) => Ok(self.describe_versions(record, votes).await),
            Err(failure) if tracker.may_have_committed() => Err(ErrorCode::OutcomeUnknown.with_message(format!(
                "the save may have been stored ({failure}); retry it with the same Idempotency-Key"
            ))),
            Err(failure) => {
                self.check_writable(&record.change.get_entries()[0].path)?;
                Err(Error::from(failure))
            }
        }
    }

    async fn run_round(
        self: &Arc<Self>,
        record: &ChangeRecord,
        contents: &Mutex<Arc<Vec<HeldContent>>>,
        tracker: &CommitTracker,
        is_repeated: bool,
    ) -> Outcome<Vec<Vote>> {
        let view = self.rpc.get_view();
        let partition = view.layout.get_partition(record.change.get_depot());
        if let Err(error) = check_sites(&view, partition) {
            // After a commit was sent, waiting for a site beats reporting an unknown outcome.
            return Err(if tracker.may_have_committed() {
                Failure::NoReply(error.message)
            } else {
                error.into()
            });
        }
        let mut held = contents.lock().clone();
        if is_repeated || held.iter().any(|held| !held.is_confirmed) {
            held = Arc::new(Box::pin(self.renew_receipts(&view, &held)).await?);
            *contents.lock() = held.clone();
        }
        let _staged = self.replicator.stage_change(&view, &record.change).await;
        let age_max = if is_repeated { Duration::ZERO } else { GENERATION_AGE_MAX };
        let generations = self.replicator.read_generations(&view, partition, age_max).await?;
        let reachable_sites =
            view.get_other_active_sites().filter(|site| is_reachable(&view, site, partition));
        let delivery = Delivery {
            view: view.clone(),
            record: record.clone(),
            contents: held.clone(),
            tracker: tracker.clone(),
            is_optional: !is_repeated && reachable_sites.count() > 1,
        };
        let remote_receipts = self.deliver_to_first_site(delivery).await?;
        let (votes, invalid_receipts) = tokio::join!(
            biased;
            self.replicator.commit_locally(&view, record, &remote_receipts, &generations, true),
            self.holder.find_invalid_receipts(&view, list_receipts(&held)),
        );
        if invalid_receipts.is_empty() { votes } else { Err(Failure::Restarted) }
    }

    /// Delivers to every other site and returns the receipts of the first that commits. The others
    /// continue.
    async fn deliver_to_first_site(self: &Arc<Self>, delivery: Delivery) -> Outcome<Vec<Receipt>> {
        let view = delivery.view.clone();
        let mut deliveries = FuturesUnordered::new();
        for site in view.get_other_active_sites() {
            deliveries.push(self.clone().deliver_to_site(delivery.clone(), site.name.clone()));
        }
        let mut failure = Failure::NotReady;
        while let Some(outcome) = deliveries.next().await {
            match outcome {
                Ok(receipts) => {
                    self.continue_deliveries(&delivery, deliveries);
                    return Ok(receipts);
                }
                // The local holder would not confirm that receipt, whatever another site replies.
                Err(ended @ Failure::TermEnded(_)) => return Err(ended),
                // That site takes the next round, which a final failure of another would prevent.
                Err(_) if matches!(failure, Failure::OwnerDown) => {}
                Err(next) => failure = next,
            }
        }
        // Later saves to any depot are refused at once if these nodes are down too.
        for site in view.get_other_active_sites() {
            view.get_site_peers(site).iter().for_each(|peer| self.rpc.start_probe(peer));
        }
        Err(failure)
    }

    /// Returns `contents` with a valid receipt each, from another local holder where necessary.
    async fn renew_receipts(
        self: &Arc<Self>,
        view: &Arc<View>,
        contents: &[HeldContent],
    ) -> Outcome<Vec<HeldContent>> {
        let invalid_receipts =
            self.holder.find_invalid_receipts(view, list_receipts(contents)).await;
        let is_valid = |held: &HeldContent| {
            held.receipt.as_ref().is_some_and(|receipt| !invalid_receipts.contains(receipt))
        };
        let unconfirmed =
            contents.iter().filter(|held| !is_valid(held) && held.transfer.is_none()).collect();
        let mut receipts = self.acknowledge_copies(view, view.get_site(), unconfirmed).await;
        let mut renewals = Vec::new();
        for mut held in contents.iter().cloned() {
            let receipt = receipts.remove(&held.name.get_id());
            let is_valid = receipt.is_some() || is_valid(&held);
            held.receipt = receipt.or(held.receipt);
            renewals.push(async move {
                if is_valid { Ok(held) } else { self.renew_receipt(view, held).await }
            });
        }
        stream::iter(renewals).buffered(HOLD_CONCURRENCY).try_collect().await
    }

    async fn renew_receipt(
        self: &Arc<Self>,
        view: &Arc<View>,
        held: HeldContent,
    ) -> Outcome<HeldContent> {
        let source = held.receipt.clone();
        let transfer = held.transfer.as_ref().map(|(transfer, _)| transfer.clone());
        let request = Replicate {
            partition: held.partition,
            name: held.name,
            source,
            transfer,
            record: None,
            is_optional: false,
        };
        match request.send_to_site(&self.rpc, view, view.get_site()).await {
            Ok(receipt) => Ok(HeldContent { receipt: Some(receipt), ..held }),
            Err(Failure::Absent | Failure::NotSent(_) | Failure::NoReply(_)) if held.is_staged => {
                let hash = held.name.content.hash;
                let message =
                    format!("no reachable node holds the content hash={hash}; stage it again");
                Err(ErrorCode::ReceiptExpired.with_message(message).into())
            }
            Err(failure) => Err(failure),
        }
    }

    async fn describe_versions(
        self: &Arc<Self>,
        mut record: ChangeRecord,
        votes: Vec<Vote>,
    ) -> Vec<SavedVersion> {
        record.stamp = votes.iter().map(|vote| &vote.stamp).fold(&record.stamp, Ord::min).clone();
        let number = votes.iter().find_map(|vote| vote.number);
        let create_version = |index| SavedVersion {
            version: record.get_version(index, &votes[0].file_ids),
            other_heads: Vec::new(),
            number,
        };
        let mut saved: Vec<_> =
            (0..record.change.get_entries().len()).map(create_version).collect();
        let mut reports = BTreeMap::<usize, Vec<&Vec<VersionId>>>::new();
        for (index, ids) in votes.iter().flat_map(|vote| &vote.other_heads) {
            reports.entry(*index).or_default().push(ids);
        }
        let deadline = Instant::now() + HEADS_TIMEOUT;
        for (index, reports) in reports {
            let Some(SavedVersion { version, other_heads, .. }) = saved.get_mut(index) else {
                continue;
            };
            other_heads.clone_from(reports[0]);
            if reports.len() < votes.len() || reports.iter().any(|ids| *ids != reports[0]) {
                let read = tokio::time::timeout_at(
                    deadline,
                    Box::pin(self.catalog_reader.get_head_ids(&version.entry.path)),
                );
                if let Ok(Ok(ids)) = read.await {
                    *other_heads = ids.into_iter().filter(|id| *id != version.id).collect();
                }
            }
        }
        saved
    }
}

fn list_receipts(contents: &[HeldContent]) -> Vec<(Receipt, ContentId)> {
    contents.iter().filter_map(|held| Some((held.receipt.clone()?, held.name.get_id()))).collect()
}
