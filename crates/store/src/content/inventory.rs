//! Lists the stored contents in order of key and hash, for a comparison with another node.

use std::iter::successors;

use deltastore_model::{Content, ContentHash, StorageKey};

use super::ContentStore;
use super::record::{CONTENT_TAG, ContentId, IndexValue, decode_value, encode_state_key};
use crate::Result;

/// The index rows of one read. After them, the slots that are not selected are skipped.
const CHUNK_ROW_COUNT: usize = 128;

impl ContentStore {
    /// Returns the first `limit` contents from `start` up to `end`, without those known to be
    /// damaged. `is_selected` is asked about one key of each slot, and decides for the whole slot.
    ///
    /// A concurrent `recover` can make the list incomplete.
    pub fn list_inventory(
        &self,
        start: (StorageKey, ContentHash),
        end: Option<(StorageKey, ContentHash)>,
        limit: usize,
        is_selected: &dyn Fn(StorageKey) -> bool,
    ) -> Result<Vec<(StorageKey, Content)>> {
        let encode = |(key, hash)| ContentId::new(key, hash).encode_index_key().to_vec();
        let (mut start, end) = (encode(start), end.map_or(vec![CONTENT_TAG + 1], encode));
        let (mut contents, mut slot) = (Vec::new(), None::<(StorageKey, bool)>);
        while contents.len() < limit {
            let rows = self.storage.index.scan(&start, Some(&end), CHUNK_ROW_COUNT)?;
            let Some((last_index_key, _)) = rows.last() else { break };
            for (index_key, value) in &rows {
                let Some(id) = ContentId::decode_index_key(index_key) else { continue };
                slot.take_if(|(key, _)| key.get_slot() != id.key.get_slot());
                if slot.get_or_insert_with(|| (id.key, is_selected(id.key))).1
                    && !self.damage.contains(id)
                    && let Some(entry) = decode_value::<IndexValue>(value)?.into_entry(id)
                {
                    contents.push((id.key, entry.get_content()));
                }
            }
            start = [&last_index_key[..], &[0]].concat();
            if let Some((key, false)) = slot {
                let mut later_keys =
                    successors(key.get_next_slot_start(), |key| key.get_next_slot_start());
                let Some(next_key) = later_keys.find(|&key| is_selected(key)) else { break };
                start = start.max(encode_state_key(next_key).to_vec());
            }
        }
        contents.truncate(limit);
        Ok(contents)
    }
}
