//! Staging the edits of a save before its caller has decided to commit them.
//!
//! The receipts go to the receipt file, where `save_change` finds them. So only the commit follows the
//! decision. See `journal/decisions/early-staging.md`.

use deltastore_scheduler::{JobClass, JobContext};
use futures::future::{pending, select_all};

use super::{Commit, CommitOptions, PlannedUpload, SaveRequest, index_base_entries, plan_uploads};
use crate::client::run_blocking;
use crate::receipts::ReceiptFile;
use crate::upload::BaseCopies;
use crate::{Client, Progress, Result};

impl Client {
    /// Stages the contents of `request`, whose entries are edits, unless `decision` ends before any of their
    /// deltas is complete: a single file is then saved in one request, while it is encoded. It also stages
    /// nothing if a large file has no delta in the `DeltaCache`, since a refused save would waste that upload.
    pub async fn stage_before_decision(
        &self,
        request: SaveRequest,
        decision: impl Future<Output = ()>,
    ) -> Result<()> {
        let plan = move || plan_uploads(&request).map(|uploads| (request, uploads));
        let (request, uploads) = run_blocking(plan).await?;
        let find_delta = |PlannedUpload { transfer, .. }: &PlannedUpload| {
            let (base, hash) = (transfer.base.as_ref()?, transfer.source.get_expected_hash()?);
            self.delta_cache.as_ref()?.find_any_delta(base.content.hash, hash)
        };
        let large = uploads.iter().filter(|upload| !upload.is_inline());
        let deltas = Option::<Vec<_>>::from_iter(large.map(find_delta));
        let Some(deltas) = deltas.filter(|deltas| !deltas.is_empty()) else { return Ok(()) };
        let completions = deltas.into_iter().map(|delta| {
            Box::pin(async move {
                if !delta.wait_for_bytes(false).await {
                    pending().await
                }
            })
        });
        tokio::select! {
            biased;
            () = decision => return Ok(()),
            _ = select_all(completions) => {}
        }
        let (options, base_indexes) =
            (&CommitOptions::default(), index_base_entries(&request.entries));
        let commit =
            Commit { request: &request, options, base_indexes, copies: BaseCopies::new(&[]) };
        let receipt_file = ReceiptFile::open(self.cache_directory.as_deref()).await;
        let (context, progress) = (JobContext::from_class(JobClass::Save), Progress::default());
        context.raise_size(uploads.iter().map(PlannedUpload::get_size).sum());
        let staging = self.stage_in_order(&commit, &uploads, &receipt_file, true, &progress);
        let result = context.run_async(staging).await;
        commit.copies.wait_until_ended().await;
        result.map(drop)
    }

    /// Returns whether the receipt file has a receipt for `upload`.
    pub(super) async fn is_staged(&self, upload: &PlannedUpload) -> bool {
        let Some(key) = upload.compute_receipt_key().filter(|_| !upload.is_inline()) else {
            return false;
        };
        ReceiptFile::open(self.cache_directory.as_deref()).await.find_receipt(&key).is_some()
    }
}
