//! A digest of the stamps of a depot's changes up to a number, which is equal on replicas that agree on them.
//!
//! A number's row has the digest as of its numbering. Later restamps are rare, and are kept apart, so
//! that none rewrites the rows that follow its change.

use deltastore_model::{ChangeId, ChangeNumber, LogDigest, Stamp};

use super::depot_log::encode_value;
use super::tables::Tables;
use super::timeline::compute_change_digest;
use super::{Catalog, keys};
use crate::Result;
use crate::index::IndexBatch;

/// The XOR of `compute_stamp_digest` over some changes.
pub type StampDigest = u32;

pub(super) fn compute_stamp_digest(id: ChangeId, stamp: &Stamp) -> StampDigest {
    compute_change_digest(id, stamp) as StampDigest
}

impl Tables {
    /// Returns what the restamps of numbered changes add to the digest of `number`.
    fn get_stamp_correction(&self, depot: &str, number: ChangeNumber) -> Result<StampDigest> {
        let [start, end] = [number, 0].map(|number| keys::create_correction_key(depot, number));
        let correction = self.index.scan(&start, Some(&end), 1)?.pop();
        correction.map_or(Ok(0), |(_, value)| self.decode_value(&value))
    }

    /// Adds `difference` to the digests from `number` on.
    pub(super) fn correct_stamp_digests(
        &self,
        (depot, number): (&str, ChangeNumber),
        difference: StampDigest,
        batch: &mut IndexBatch,
    ) -> Result<()> {
        let [start, end] =
            [ChangeNumber::MAX, number].map(|number| keys::create_correction_key(depot, number));
        for (key, value) in self.index.scan(&start, Some(&end), usize::MAX)? {
            let correction: StampDigest = self.decode_value(&value)?;
            batch.put(&key, &encode_value(&(correction ^ difference)));
        }
        batch.put(&end, &encode_value(&(self.get_stamp_correction(depot, number)? ^ difference)));
        Ok(())
    }

    pub(super) fn get_tree_digests(
        &self,
        depot: &str,
        number: ChangeNumber,
    ) -> Result<TreeDigests> {
        let row = self.require_number_row(depot, number)?;
        Ok((row.digest, row.stamp_digest ^ self.get_stamp_correction(depot, number)?))
    }
}

/// Together they determine every field of every version of the trees up to a number.
pub type TreeDigests = (LogDigest, StampDigest);

impl Catalog {
    /// Fails with `NotFound` if `number` is not applied.
    pub fn get_tree_digests(&self, depot: &str, number: ChangeNumber) -> Result<TreeDigests> {
        let _session = self.enter_session()?;
        self.tables.get_tree_digests(depot, number)
    }
}
