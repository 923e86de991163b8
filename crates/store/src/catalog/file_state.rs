//! The heads of one file after one of its versions was applied.

use smallvec::SmallVec;

use crate::encoding::{Reader, push_varint};
use crate::index::IndexBytes;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Head {
    pub address: u64,
    pub is_deletion: bool,
}

pub(super) type Heads = SmallVec<[Head; 2]>;
pub(super) type Addresses = SmallVec<[u64; 2]>;

/// The heads other than the latest version. `Tables::list_heads` reads either form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum OlderHeads {
    /// Newest first.
    Listed(Heads),
    /// The heads of the previous state, except `parents`.
    Inherited {
        /// The number of states back to one that lists its heads.
        depth: usize,
        /// The versions and parents that later states may name before one lists its heads again.
        budget: usize,
        parents: Addresses,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct FileState {
    /// The address of the file's first version.
    pub first_address: u64,
    /// The version that was applied last, which has no child.
    pub latest: Head,
    pub older: OlderHeads,
}

impl FileState {
    pub fn get_latest_address(&self) -> u64 {
        self.latest.address
    }

    /// Returns whether it has several heads.
    pub fn is_forked(&self) -> bool {
        !matches!(&self.older, OlderHeads::Listed(older) if older.is_empty())
    }

    /// Appends the heads. The most common state, one head that is not a deletion, takes no bytes.
    pub fn encode_heads(&self, output: &mut IndexBytes) {
        let Head { mut address, is_deletion } = self.latest;
        match &self.older {
            OlderHeads::Listed(older) if older.is_empty() && !is_deletion => {}
            OlderHeads::Listed(older) => {
                for head in [self.latest].iter().chain(older) {
                    push_varint(
                        output,
                        (address - head.address) << 1 | u64::from(head.is_deletion),
                    );
                    address = head.address;
                }
            }
            OlderHeads::Inherited { depth, budget, parents } => {
                push_varint(output, (*depth as u64) << 1 | u64::from(is_deletion));
                push_varint(output, *budget as u64);
                parents.iter().for_each(|parent| push_varint(output, address - parent));
            }
        }
    }

    pub fn parse_heads(first_address: u64, mut address: u64, bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(if bytes.is_empty() { &[0] } else { bytes });
        let field = reader.read_varint()?;
        let (latest, depth) =
            (Head { address, is_deletion: field & 1 == 1 }, (field >> 1) as usize);
        if depth > 0 {
            let (budget, mut parents) = (reader.read_varint()? as usize, Addresses::new());
            while !reader.is_empty() {
                parents.push(address.checked_sub(reader.read_varint()?)?);
            }
            return Some(Self {
                first_address,
                latest,
                older: OlderHeads::Inherited { depth, budget, parents },
            });
        }
        let mut older = Heads::new();
        while !reader.is_empty() {
            let field = reader.read_varint()?;
            address = address.checked_sub(field >> 1)?;
            older.push(Head { address, is_deletion: field & 1 == 1 });
        }
        Some(Self { first_address, latest, older: OlderHeads::Listed(older) })
    }

    pub fn encode(&self) -> IndexBytes {
        let mut bytes = IndexBytes::new();
        push_varint(&mut bytes, self.get_latest_address());
        push_varint(&mut bytes, self.get_latest_address() - self.first_address);
        self.encode_heads(&mut bytes);
        bytes
    }

    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        let latest_address = reader.read_varint()?;
        let first_address = latest_address.checked_sub(reader.read_varint()?)?;
        Self::parse_heads(first_address, latest_address, reader.get_rest())
    }
}
