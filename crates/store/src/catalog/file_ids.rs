//! The file id of each version. Only one that continues a file has a key in the index.

use deltastore_model::{Change, Entry, FileId, InheritedFileIds, VersionId};

use super::tables::Tables;
use super::{Catalog, keys};
use crate::encoding::{Reader, push_varint};
use crate::index::{IndexBatch, IndexBytes};
use crate::{Result, StoreError};

/// `addresses` are those of the entries of the change.
pub(super) fn put_file_ids(batch: &mut IndexBatch, ids: &InheritedFileIds, addresses: &[u64]) {
    for &(entry_index, id) in &ids.0 {
        let mut value = IndexBytes::from_slice(&id.0);
        if entry_index > 0 {
            push_varint(&mut value, entry_index as u64);
        }
        batch.put(&keys::create_file_id_key(addresses[entry_index]), &value);
    }
}

fn parse_value(value: &[u8]) -> Option<(usize, FileId)> {
    let mut reader = Reader::new(value);
    let id = FileId(reader.read_array()?);
    Some((if reader.is_empty() { 0 } else { reader.read_length()? }, id))
}

impl Tables {
    /// Returns the file id of the version `id`, which is at `address`.
    pub(super) fn get_file_id(&self, address: u64, id: VersionId) -> Result<FileId> {
        match self.index.get(&keys::create_file_id_key(address))? {
            Some(value) => Ok(self.require(parse_value(&value))?.1),
            None => Ok(id.into()),
        }
    }

    /// Like `get_file_id`, without a lookup for most versions that begin a file.
    pub(super) fn get_entry_file_id(
        &self,
        address: u64,
        id: VersionId,
        entry: &Entry,
    ) -> Result<FileId> {
        if entry.may_inherit_file_id() { self.get_file_id(address, id) } else { Ok(id.into()) }
    }
}

impl Catalog {
    /// Fails with `NotFound` if `change` may continue a file and is not stored.
    pub fn list_inherited_file_ids(&self, change: &Change) -> Result<InheritedFileIds> {
        let (tables, entries) = (&self.tables, change.get_entries());
        if !entries.iter().any(Entry::may_inherit_file_id) {
            return Ok(InheritedFileIds::default());
        }
        let _session = self.enter_session()?;
        let find_address = |entry_index| {
            let id = change.get_id().get_version_id(entry_index);
            let lookup = tables.find_version(id, |version| Ok(version.address))?;
            lookup.into_option().ok_or(StoreError::NotFound)
        };
        let start = keys::create_file_id_key(find_address(0)?);
        let values = match entries.len() - 1 {
            0 => Vec::from_iter(tables.index.get(&start)?),
            last_index => {
                let end = keys::create_file_id_key(find_address(last_index)? + 1);
                let rows = tables.index.scan(&start, Some(&end), entries.len())?;
                rows.into_iter().map(|(_, value)| value).collect()
            }
        };
        let ids = values.iter().map(|value| tables.require(parse_value(value)));
        ids.collect::<Result<_>>().map(InheritedFileIds)
    }
}
