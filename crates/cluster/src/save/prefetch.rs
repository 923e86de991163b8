//! What the first round of a small change needs from its local holders is requested together, while the
//! locks are checked. See `journal/decisions/hedged-saves.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;

use super::coordinator::{HeldContent, SaveCoordinator};
use super::delivery::get_exporter;
use crate::content::BULK_BYTES_MIN;
use crate::terms::Receipt;

/// The transfers of a larger change are exported within the window of its delivery.
const CONTENT_COUNT_MAX: usize = 32;

impl SaveCoordinator {
    /// Confirms the receipts of `contents`, and exports the small ones. The first round repeats what fails.
    pub(super) async fn prefetch_contents(self: &Arc<Self>, contents: &mut [Option<HeldContent>]) {
        if contents.iter().flatten().count() > CONTENT_COUNT_MAX {
            return;
        }
        let mut groups = BTreeMap::<Receipt, Vec<&mut HeldContent>>::new();
        for held in contents.iter_mut().flatten().filter(|held| !held.is_confirmed) {
            if let Some(receipt) = held.receipt.clone() {
                groups.entry(receipt).or_default().push(held);
            }
        }
        let mut prefetches = Vec::new();
        for (receipt, group) in groups {
            prefetches.push(self.prefetch_group(receipt, group));
        }
        join_all(prefetches).await;
    }

    async fn prefetch_group(
        self: &Arc<Self>,
        receipt: Receipt,
        mut group: Vec<&mut HeldContent>,
    ) -> Option<()> {
        let view = &self.rpc.get_view();
        let holder = view.find_peer(&receipt.node)?;
        let is_exported = |held: &HeldContent| {
            get_exporter(held).is_some() && held.name.content.size < BULK_BYTES_MIN
        };
        let batch =
            Vec::from_iter(group.iter().map(|held| &**held).filter(|held| is_exported(held)));
        let ids = Vec::from_iter(group.iter().map(|held| (receipt.clone(), held.name.get_id())));
        // Only the confirmation ends early if the holder is silent.
        let confirm = async {
            let invalid_receipts = self.holder.find_invalid_receipts(view, ids).await;
            invalid_receipts.is_empty().then_some(()).ok_or(())
        };
        let export = async { Ok(self.export_transfers(view, &holder, &batch).await) };
        let ((), transfers) = tokio::try_join!(biased; confirm, export).ok()?;
        let mut transfers = transfers.into_iter();
        for held in &mut group {
            held.is_confirmed = true;
            if is_exported(held)
                && let Some(Ok(transfer)) = transfers.next()
            {
                let lease = self.payloads.lease_payload(&transfer.payload);
                held.transfer = Some((transfer, Arc::new(lease)));
            }
        }
        Some(())
    }
}
