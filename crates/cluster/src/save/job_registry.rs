//! The holders' side of a job transfer: the budget within which a fallback holder accepts jobs, and the
//! cancellation of an upload.

use std::sync::{Arc, Weak};

use deltastore_model::{ContentHash, StorageKey};
use deltastore_runtime::watch;
use deltastore_store::ContentStore;
use derive_new::new;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::participant::SaveParticipant;
use crate::content::BULK_BYTES_MIN;
use crate::executor::SaveStep;
use crate::rpc::{Failure, Outcome, Request, View};

/// What a smaller job adds to the budget, or takes from it.
const JOB_BYTES_MIN: u64 = 4 << 20;
/// The work that a full budget pays for.
const BURST_BYTES_MAX: u64 = 4 << 30;

/// Succeeds if the receiver expects to store a content of `size` on `parent` sooner than its late owner.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OfferJob {
    pub(super) key: StorageKey,
    pub(super) parent: Option<ContentHash>,
    pub(super) size: u64,
}

impl OfferJob {
    /// Returns the bytes that the transfer makes the site rebuild, or `None` without a large base. Those
    /// are the content, here and in its handoff, and in that handoff each link that has to be promoted.
    fn compute_work_bytes(self, participant: &SaveParticipant) -> Option<u64> {
        let Self { key, parent, size } = self;
        let promoted_count =
            match parent.filter(|&hash| !participant.holder.has_content((key, hash))) {
                Some(hash) if size >= BULK_BYTES_MIN => {
                    let list_links = |store: &ContentStore| store.list_links(key, hash);
                    let spare = participant.store.spares.find_content((key, hash))?;
                    spare.disk.access_contents(list_links).ok()?.len() as u64
                }
                _ => 0,
            };
        Some(size.saturating_mul(2 + promoted_count))
    }
}

impl Request for OfferJob {
    type Handler = SaveParticipant;
    type Reply = ();

    async fn serve(self, participant: &Arc<SaveParticipant>, _: &Arc<View>) -> Outcome<()> {
        participant.executor.admit_step(SaveStep::Transfer, self.size)?;
        let work_bytes = self.compute_work_bytes(participant).ok_or(Failure::MissingBase)?;
        let is_accepted = participant.executor.lateness.get_lateness().is_zero()
            && participant.jobs.try_spend(work_bytes);
        tracing::debug!(is_accepted, size = self.size, work_bytes, "a job was offered");
        is_accepted.then_some(()).ok_or(Failure::Overloaded)
    }
}

/// The key, the size and the expected hash. Uploads that share them have the same late owner, and
/// `store_at_holder` is repeated for one that is cancelled with another.
pub(super) type UploadId = (StorageKey, u64, Option<ContentHash>);

/// Makes the `StoreContent` of an upload fail with `Cancelled`, unless its insert has begun.
#[derive(Serialize, Deserialize)]
pub(crate) struct CancelUpload {
    pub(super) id: UploadId,
    /// Also cancels one whose insert has begun. That ends, which spares the owner a repair from a cold
    /// base, but nothing is pushed to the other sites.
    pub(super) includes_running: bool,
}

impl Request for CancelUpload {
    type Handler = SaveParticipant;
    type Reply = ();

    async fn serve(self, participant: &Arc<SaveParticipant>, _: &Arc<View>) -> Outcome<()> {
        participant.jobs.cancel_uploads(self.id, self.includes_running);
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum UploadState {
    Waiting,
    Running,
    Cancelled,
}

/// An upload that a holder is storing.
pub(super) struct UploadJob(watch::Sender<UploadState>);

impl UploadJob {
    /// Fails if the upload is cancelled.
    pub fn begin_insert(&self) -> Outcome<()> {
        self.0.send_modify(|state| {
            if *state == UploadState::Waiting {
                *state = UploadState::Running;
            }
        });
        (!self.is_cancelled()).then_some(()).ok_or(Failure::Cancelled)
    }

    pub fn is_cancelled(&self) -> bool {
        *self.0.borrow() == UploadState::Cancelled
    }

    pub async fn wait_until_cancelled(&self) {
        let _ = self.0.subscribe().wait_for(|state| *state == UploadState::Cancelled).await;
    }
}

#[derive(new)]
pub(crate) struct JobRegistry {
    /// The stored bytes that pay for one byte of work of a transferred job.
    cost: u64,
    #[new(default)]
    credit_bytes: Mutex<u64>,
    #[new(default)]
    uploads: Mutex<Vec<(UploadId, Weak<UploadJob>)>>,
}

impl JobRegistry {
    /// Adds to the budget for a content of `size` that this node stores for a save.
    pub(super) fn record_job(&self, size: u64) {
        let mut credit_bytes = self.credit_bytes.lock();
        let sum = credit_bytes.saturating_add(size.max(JOB_BYTES_MIN));
        *credit_bytes = sum.min(BURST_BYTES_MAX * self.cost);
    }

    fn try_spend(&self, work_bytes: u64) -> bool {
        let mut credit_bytes = self.credit_bytes.lock();
        let price = work_bytes.max(JOB_BYTES_MIN).saturating_mul(self.cost);
        credit_bytes.checked_sub(price).map(|rest| *credit_bytes = rest).is_some()
    }

    /// The upload can be cancelled while the result exists.
    pub(super) fn register_upload(&self, id: UploadId) -> Arc<UploadJob> {
        let job = Arc::new(UploadJob(watch::Sender::new(UploadState::Waiting)));
        let mut uploads = self.uploads.lock();
        uploads.retain(|(_, job)| job.strong_count() > 0);
        uploads.push((id, Arc::downgrade(&job)));
        job
    }

    fn cancel_uploads(&self, id: UploadId, includes_running: bool) {
        let uploads = self.uploads.lock();
        for job in
            uploads.iter().filter(|(other, _)| *other == id).filter_map(|(_, job)| job.upgrade())
        {
            job.0.send_modify(|state| {
                if includes_running || *state == UploadState::Waiting {
                    *state = UploadState::Cancelled;
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_pays_for_a_share_of_the_stored_bytes_and_a_bounded_burst() {
        let registry = JobRegistry::new(4);
        let count_transfers = |(job_count, size, work_bytes)| {
            (0..job_count).for_each(|_| registry.record_job(size));
            (0..100).take_while(|_| registry.try_spend(work_bytes)).count()
        };
        let cases = [(3, 1, 1), (1, 1, 1), (8, 1 << 30, 1 << 30), (1000, 1 << 30, 1 << 30)];
        assert_eq!(cases.map(count_transfers), [0, 1, 2, 4]);
    }

    #[test]
    fn running_insert_is_cancelled_only_on_request() {
        let (registry, id) = (JobRegistry::new(4), (StorageKey::default(), 1, None));
        let jobs = [id, id, (id.0, 2, None)].map(|id| registry.register_upload(id));
        jobs[1].begin_insert().unwrap();
        registry.cancel_uploads(id, false);
        assert_eq!(jobs.each_ref().map(|job| job.begin_insert().is_ok()), [false, true, true]);
        registry.cancel_uploads(id, true);
        assert_eq!(jobs.each_ref().map(|job| job.is_cancelled()), [true, true, false]);
    }
}
