//! A hash table in a sparse file, from a content's hash to its location.
//!
//! Processes use it without a lock. A lost or torn slot is a miss, since every content is checked.

use std::fs::File;
use std::io;
use std::path::Path;

use deltastore_model::ContentHash;
use deltastore_system::{read_exact_at, write_all_at};

/// A part of the hash, the generation and the offset.
const SLOT_BYTES: usize = 16;
const BUCKET_SLOT_COUNT: usize = 16;
const BUCKET_BYTES: usize = BUCKET_SLOT_COUNT * SLOT_BYTES;
pub const INDEX_BYTES: u64 = 32 << 20;
const FILE_NAME: &str = "index";

#[derive(Clone, Copy, Default)]
pub struct Location {
    /// 0 in an empty slot.
    pub generation: u32,
    /// In the generation's pack, for a small content.
    pub offset: u32,
}

pub struct Index(File);

fn get_tag(hash: &ContentHash) -> &[u8] {
    &hash.0[8..16]
}

fn parse_number(bytes: &[u8]) -> u32 {
    u32::from_le_bytes(bytes[..4].try_into().expect("the slice has 4 bytes"))
}

fn parse_location(slot: &[u8]) -> Location {
    Location { generation: parse_number(&slot[8..]), offset: parse_number(&slot[12..]) }
}

impl Index {
    pub fn open(directory: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).open(directory.join(FILE_NAME)).map(Self)
    }

    /// Opens the index, and creates it or restores its length if necessary.
    pub fn create(directory: &Path) -> io::Result<Self> {
        let file = crate::open_or_create(&directory.join(FILE_NAME))?;
        if file.metadata()?.len() != INDEX_BYTES {
            file.set_len(INDEX_BYTES)?;
        }
        Ok(Self(file))
    }

    /// Returns the offset and the bytes of the bucket of `hash`.
    fn read_bucket(&self, hash: ContentHash) -> io::Result<(u64, [u8; BUCKET_BYTES])> {
        let offset = u64::from(parse_number(&hash.0)) * BUCKET_BYTES as u64 % INDEX_BYTES;
        let mut bucket = [0; BUCKET_BYTES];
        read_exact_at(&self.0, &mut bucket, offset).map(|()| (offset, bucket))
    }

    pub fn find_location(&self, hash: ContentHash) -> Option<Location> {
        let (_, bucket) = self.read_bucket(hash).ok()?;
        let slot = bucket.chunks(SLOT_BYTES).find(|slot| slot.starts_with(get_tag(&hash)))?;
        Some(parse_location(slot)).filter(|location| location.generation != 0)
    }

    /// Overwrites the slot of `hash`, or else that of the bucket's oldest generation.
    pub fn put_location(&self, hash: ContentHash, location: Location) -> io::Result<()> {
        let (bucket_offset, bucket) = self.read_bucket(hash)?;
        // Concurrent writers of one bucket mostly choose different empty slots.
        let first_index = usize::from(hash.0[16]);
        let rank_slot = |index: &usize| {
            let slot = &bucket[index * SLOT_BYTES..];
            (!slot.starts_with(get_tag(&hash)), parse_location(slot).generation)
        };
        let indexes = (0..BUCKET_SLOT_COUNT).map(|step| (first_index + step) % BUCKET_SLOT_COUNT);
        let index = indexes.min_by_key(rank_slot).expect("a bucket has slots");
        let Location { generation, offset } = location;
        let slot = [get_tag(&hash), &generation.to_le_bytes(), &offset.to_le_bytes()].concat();
        write_all_at(&self.0, &slot, bucket_offset + (index * SLOT_BYTES) as u64)
    }
}
