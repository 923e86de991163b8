//! The heads of one file after one of its versions was applied.

use smallvec::SmallVec;

use crate::encoding::{Reader, push_varint};
use crate::index::IndexBytes;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Head {
    pub address: u64,
    pub is_deletion: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct FileState {
    /// The address of the file's first version.
    pub file_id: u64,
    /// Newest first, and never empty: the version that was applied last has no child.
    pub heads: SmallVec<[Head; 2]>,
}

impl FileState {
    /// Returns the state after `head`, whose parents are at `parent_addresses`, is applied.
    pub fn create_successor(previous: Option<&Self>, head: Head, parent_addresses: &[u64]) -> Self {
        let older_heads = previous.iter().flat_map(|state| &state.heads).copied();
        let kept_heads = older_heads.filter(|head| !parent_addresses.contains(&head.address));
        Self {
            file_id: previous.map_or(head.address, |state| state.file_id),
            heads: std::iter::once(head).chain(kept_heads).collect(),
        }
    }

    pub fn get_latest_address(&self) -> u64 {
        self.heads[0].address
    }

    pub fn is_deleted(&self) -> bool {
        self.heads.iter().all(|head| head.is_deletion)
    }

    /// Appends the heads, each relative to its predecessor. The most common state, one head that
    /// is not a deletion, takes no bytes.
    pub fn encode_heads(&self, output: &mut IndexBytes) {
        if matches!(*self.heads, [Head { is_deletion: false, .. }]) {
            return;
        }
        let mut previous_address = self.get_latest_address();
        for head in &self.heads {
            push_varint(
                output,
                (previous_address - head.address) << 1 | u64::from(head.is_deletion),
            );
            previous_address = head.address;
        }
    }

    pub fn parse_heads(file_id: u64, latest_address: u64, bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(if bytes.is_empty() { &[0] } else { bytes });
        let (mut heads, mut address) = (SmallVec::new(), latest_address);
        while !reader.is_empty() {
            let field = reader.read_varint()?;
            address = address.checked_sub(field >> 1)?;
            heads.push(Head { address, is_deletion: field & 1 == 1 });
        }
        Some(Self { file_id, heads })
    }

    pub fn encode(&self) -> IndexBytes {
        let mut bytes = IndexBytes::new();
        push_varint(&mut bytes, self.get_latest_address());
        push_varint(&mut bytes, self.get_latest_address() - self.file_id);
        self.encode_heads(&mut bytes);
        bytes
    }

    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        let latest_address = reader.read_varint()?;
        let file_id = latest_address.checked_sub(reader.read_varint()?)?;
        Self::parse_heads(file_id, latest_address, reader.get_rest())
    }
}
