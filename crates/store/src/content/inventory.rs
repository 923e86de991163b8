//! Lists the stored contents in order of key and hash, for a comparison with another node, or by age.

use deltastore_model::{Content, ContentHash, StorageKey};

use super::ContentStore;
use super::record::{
    CONTENT_TAG, ContentId, IndexValue, LogRecord, decode_value, encode_state_key,
};
use crate::Result;
use crate::log::ScanItem;

/// The index rows of one read. After them, the slots that are not selected are skipped.
const CHUNK_ROW_COUNT: usize = 128;

impl ContentStore {
    /// Returns the current contents of the last segments that have `byte_count` bytes together, in
    /// log order. It reads those segments.
    pub fn list_newest_contents(&self, byte_count: u64) -> Result<Vec<(StorageKey, ContentHash)>> {
        let (log, mut ids) = (&self.storage.log, Vec::new());
        let mut segments = log.list_sealed_segments();
        segments.push(log.get_active_segment()?);
        let end = log.get_end();
        segments.retain(|segment| segment.end + byte_count > end);
        for item in log.scan(segments.first().map_or(end, |first| first.start)..end) {
            if let ScanItem::Record(record) = item?
                && let Some((LogRecord::Content { id, .. }, _)) = LogRecord::decode(&record.payload)
                && let Some(entry) = self.storage.get_entry(id)?
                && entry.address == record.address
            {
                ids.push((id.key, entry.get_content().hash));
            }
        }
        Ok(ids)
    }

    /// Returns the first `limit` contents from `start` up to `end`, without those known to be
    /// damaged, in the slots that satisfy `is_selected`.
    ///
    /// A concurrent `recover` can make the list incomplete.
    pub fn list_inventory(
        &self,
        start: (StorageKey, ContentHash),
        end: Option<(StorageKey, ContentHash)>,
        limit: usize,
        is_selected: &dyn Fn(u16) -> bool,
    ) -> Result<Vec<(StorageKey, Content)>> {
        let encode = |(key, hash)| ContentId::new(key, hash).encode_index_key().to_vec();
        let (mut start, end) = (encode(start), end.map_or(vec![CONTENT_TAG + 1], encode));
        let (mut contents, mut last_slot) = (Vec::new(), None);
        while contents.len() < limit {
            let rows = self.storage.index.scan(&start, Some(&end), CHUNK_ROW_COUNT)?;
            let Some((last_index_key, _)) = rows.last() else { break };
            for (index_key, value) in &rows {
                let Some(id) = ContentId::decode_index_key(index_key) else { continue };
                last_slot = Some(id.key.get_slot());
                if is_selected(id.key.get_slot())
                    && !self.damage.contains(id)
                    && let Some(entry) = decode_value::<IndexValue>(value)?.into_entry(id)
                {
                    contents.push((id.key, entry.get_content()));
                }
            }
            start = [&last_index_key[..], &[0]].concat();
            if let Some(slot) = last_slot {
                let Some(next_slot) = (slot..=u16::MAX).find(|&slot| is_selected(slot)) else {
                    break;
                };
                start =
                    start.max(encode_state_key(StorageKey::create_slot_start(next_slot)).to_vec());
            }
        }
        contents.truncate(limit);
        Ok(contents)
    }
}
