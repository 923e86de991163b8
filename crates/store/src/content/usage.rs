//! The stored bytes of each slot, summed from the index.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::ContentStore;
use super::record::{CONTENT_TAG, ContentId, IndexValue, decode_value};
use crate::Result;

/// The last index key that was read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageCursor(Vec<u8>);

impl ContentStore {
    /// Reads `entry_count` index entries after `cursor`. Returns the stored bytes of their contents
    /// by slot, and the next cursor unless the index has ended.
    pub fn sum_slot_bytes(
        &self,
        cursor: Option<UsageCursor>,
        entry_count: usize,
    ) -> Result<(BTreeMap<u16, u64>, Option<UsageCursor>)> {
        let mut start = cursor.map_or(vec![CONTENT_TAG], |cursor| cursor.0);
        start.push(0);
        let rows = self.storage.index.scan(&start, Some(&[CONTENT_TAG + 1]), entry_count)?;
        let mut slot_bytes = BTreeMap::new();
        for (index_key, value) in &rows {
            if let Some(id) = ContentId::decode_index_key(index_key)
                && let IndexValue::Stored { header, .. } = decode_value(value)?
            {
                *slot_bytes.entry(id.key.get_slot()).or_default() += header.stored_bytes;
            }
        }
        let last_row = rows.last().filter(|_| rows.len() == entry_count);
        Ok((slot_bytes, last_row.map(|(index_key, _)| UsageCursor(index_key.to_vec()))))
    }
}
