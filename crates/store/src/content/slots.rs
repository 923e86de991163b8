//! A digest and a byte count for each slot, kept in the index. With them, comparing two nodes and
//! measuring one cost the same however many contents they hold.

use std::collections::BTreeMap;

use deltastore_model::{ContentHash, StorageKey};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::ContentStore;
use super::record::{CONTENT_TAG, ContentId, IndexValue, SLOT_TAG, decode_value, encode_value};
use super::storage::Storage;
use crate::Result;
use crate::index::IndexBatch;
use crate::replay::flush_index;

const CHUNK_ROW_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotSummary {
    /// The wrapping sum of a hash of each content's id.
    pub digest: u64,
    pub stored_bytes: u64,
}

impl SlotSummary {
    /// Counts a content in (`sign` = 1) or out (`sign` = -1).
    pub(super) fn count_content(&mut self, id: ContentId, stored_bytes: u64, sign: i64) {
        self.count_bytes(Some(id), stored_bytes, sign);
    }

    /// Like `count_content`, for a part of an encoding. Only one of the parts passes its `id`.
    pub(crate) fn count_piece(
        &mut self,
        id: Option<(StorageKey, ContentHash)>,
        length: u64,
        sign: i64,
    ) {
        self.count_bytes(id.map(|(key, hash)| ContentId::new(key, hash)), length, sign);
    }

    fn count_bytes(&mut self, id: Option<ContentId>, byte_count: u64, sign: i64) {
        let add = |total: u64, value: u64| total.wrapping_add(value.wrapping_mul(sign as u64));
        self.digest = add(self.digest, id.map_or(0, |id| xxh3_64(&id.encode_index_key())));
        self.stored_bytes = add(self.stored_bytes, byte_count);
    }

    /// An empty slot has no row.
    pub(super) fn write_row(&self, slot: u16, batch: &mut IndexBatch) {
        match *self == Self::default() {
            true => batch.delete(&encode_slot_key(slot)),
            false => batch.put(&encode_slot_key(slot), &encode_value(self)),
        }
    }
}

pub(super) fn encode_slot_key(slot: u16) -> [u8; 3] {
    let [high, low] = slot.to_be_bytes();
    [SLOT_TAG, high, low]
}

impl Storage {
    /// Adds the summaries to an index that was written without them. The caller has exclusive
    /// access.
    pub(super) fn add_absent_slot_summaries(&self) -> Result<()> {
        if self.get_totals().content_count == 0
            || !self.index.scan_prefix(&[SLOT_TAG], 1)?.is_empty()
        {
            return Ok(());
        }
        let (mut summaries, mut start) = (BTreeMap::<u16, SlotSummary>::new(), vec![CONTENT_TAG]);
        loop {
            let rows = self.index.scan(&start, Some(&[CONTENT_TAG + 1]), CHUNK_ROW_COUNT)?;
            let Some((last_index_key, _)) = rows.last() else { break };
            start = [&last_index_key[..], &[0]].concat();
            for (index_key, value) in &rows {
                if let Some(id) = ContentId::decode_index_key(index_key)
                    && let IndexValue::Stored { header, .. } = decode_value(value)?
                {
                    summaries.entry(id.key.get_slot()).or_default().count_content(
                        id,
                        header.stored_bytes,
                        1,
                    );
                }
            }
        }
        let mut batch = IndexBatch::default();
        summaries.iter().for_each(|(&slot, summary)| summary.write_row(slot, &mut batch));
        self.index.write(batch, self.index.get_log_end());
        // Without a checkpoint, every start after a crash would repeat the scan.
        self.index.freeze();
        flush_index(&self.log, &self.index)
    }
}

impl ContentStore {
    /// Returns the summary of each slot that has contents. The digests leave out those that are
    /// known to be damaged.
    ///
    /// A concurrent `recover` can make the result incomplete.
    pub fn summarize_slots(&self) -> Result<BTreeMap<u16, SlotSummary>> {
        let mut summaries = BTreeMap::<u16, SlotSummary>::new();
        for (index_key, value) in self.storage.index.scan_prefix(&[SLOT_TAG], usize::MAX)? {
            if let [_, high, low] = index_key[..] {
                summaries.insert(u16::from_be_bytes([high, low]), decode_value(&value)?);
            }
        }
        for id in self.damage.list_ids() {
            summaries
                .entry(id.key.get_slot())
                .and_modify(|summary| summary.count_content(id, 0, -1));
        }
        Ok(summaries)
    }
}

#[cfg(test)]
mod tests {
    use deltastore_runtime::MemoryDisk;

    use super::*;
    use crate::{ContentInput, ContentOptions, InsertRequest};

    #[test]
    fn index_without_summaries_gets_them_before_its_log_is_replayed() {
        let disk = MemoryDisk::new(0);
        let open_store = || ContentStore::open(disk.mount(), ContentOptions::default()).unwrap();
        let store = open_store();
        for index in 0..20u8 {
            let key = StorageKey::create_slot_start((index % 3).into());
            let input = ContentInput::Raw(vec![index; 100].into());
            store.insert(InsertRequest { key, parent: None, expected_hash: None, input }).unwrap();
        }
        let expected = store.summarize_slots().unwrap();
        assert_eq!(expected.len(), 3);
        let (mut batch, index) = (IndexBatch::default(), &store.storage.index);
        expected.keys().for_each(|&slot| batch.delete(&encode_slot_key(slot)));
        index.write(batch, index.get_log_end());
        store.write_checkpoint().unwrap();
        assert!(store.summarize_slots().unwrap().is_empty());
        drop(store);
        let store = open_store();
        assert_eq!(store.summarize_slots().unwrap(), expected);
        store.storage.index.recover().unwrap();
        assert_eq!(store.summarize_slots().unwrap(), expected);
    }
}
