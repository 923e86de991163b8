//! The sizes of the generations. A generation is a numbered directory, and is evicted whole.
//!
//! Space is recorded before it is written, so a killed process leaves no uncounted bytes.

use std::collections::VecDeque;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::path::Path;
use std::time::{Duration, Instant};

use deltastore_model::ContentHash;
use deltastore_system::write_all_at;
use serde::{Deserialize, Serialize};

use crate::index::Location;

const FILE_NAME: &str = "ledger";
/// A generation closes at the capacity divided by this, so one eviction removes little.
const GENERATION_COUNT: u64 = 128;
/// Keeps the offsets in a pack within 32 bits.
const GENERATION_BYTES_MAX: u64 = 1 << 30;
/// A process holds the lock for microseconds, unless it is stopped.
const LOCK_TIMEOUT: Duration = Duration::from_millis(250);
const LOCK_POLL_INTERVAL: Duration = Duration::from_micros(200);

#[derive(Default, Serialize, Deserialize)]
pub struct Ledger {
    first_generation: u32,
    /// The bytes of each generation, the oldest first.
    sizes: VecDeque<u64>,
    /// The length of the newest generation's pack.
    pack_length: u32,
}

pub fn list_generations(directory: &Path) -> impl Iterator<Item = u32> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

fn lock_file(file: &File) -> io::Result<()> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_POLL_INTERVAL);
            }
            result => return Ok(result?),
        }
    }
}

impl Ledger {
    fn parse(bytes: &[u8]) -> Option<Self> {
        let (checksum, body) = bytes.split_first_chunk()?;
        let (ledger, rest) = postcard::take_from_bytes(body).ok()?;
        (ContentHash::compute(&body[..body.len() - rest.len()]).0 == *checksum).then_some(ledger)
    }

    /// Runs `change` under the lock of `directory`. Without an intact ledger, it evicts everything.
    /// The second result is the first generation, if the caller must call `remove_generations`.
    pub fn update<T>(
        directory: &Path,
        change: impl FnOnce(&mut Self) -> T,
    ) -> io::Result<(T, Option<u32>)> {
        let (mut file, mut bytes) = (crate::open_or_create(&directory.join(FILE_NAME))?, vec![]);
        lock_file(&file)?;
        file.read_to_end(&mut bytes)?;
        let stored = Self::parse(&bytes);
        let old_first_generation = stored.as_ref().map(|ledger| ledger.first_generation);
        let mut ledger = stored.unwrap_or_else(|| {
            let last_generation = list_generations(directory).max().unwrap_or(0);
            Self { first_generation: last_generation.saturating_add(1), ..Self::default() }
        });
        let result = change(&mut ledger);
        let body = postcard::to_stdvec(&ledger).map_err(io::Error::other)?;
        // If the disk is too full for this, the evicted generations must still be removed.
        let written = write_all_at(&file, &[&ContentHash::compute(&body).0, &body[..]].concat(), 0);
        let first_generation = ledger.first_generation;
        written.inspect_err(|_| remove_generations(directory, first_generation))?;
        Ok((result, Some(first_generation).filter(|&first| Some(first) != old_first_generation)))
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.sizes.iter().sum()
    }

    /// Returns the bytes of all later generations, or `None` if `generation` is evicted.
    pub fn count_newer_bytes(&self, generation: u32) -> Option<u64> {
        let index = generation.checked_sub(self.first_generation)? as usize;
        (index < self.sizes.len()).then(|| self.sizes.range(index + 1..).sum())
    }

    /// Evicts the oldest generations until at most `total_bytes_max` remain.
    pub fn evict_generations(&mut self, total_bytes_max: u64) {
        while self.get_total_bytes() > total_bytes_max {
            self.sizes.pop_front();
            self.first_generation = self.first_generation.saturating_add(1);
        }
    }

    /// Records `size` more bytes, of which `packed_size` are appended to a pack.
    pub fn reserve_space(&mut self, size: u64, packed_size: u32, capacity: u64) -> Location {
        self.evict_generations(capacity.saturating_sub(size));
        let generation_bytes = (capacity / GENERATION_COUNT).min(GENERATION_BYTES_MAX);
        match self.sizes.back_mut().filter(|bytes| **bytes + size <= generation_bytes) {
            Some(bytes) => *bytes += size,
            None => {
                self.sizes.push_back(size);
                self.pack_length = 0;
            }
        }
        let generation = self.first_generation.saturating_add(self.sizes.len() as u32 - 1);
        let offset = self.pack_length;
        self.pack_length += packed_size;
        Location { generation, offset }
    }
}

/// Deletes the generations before `first_generation`, also those that a killed process left.
pub fn remove_generations(directory: &Path, first_generation: u32) {
    for generation in list_generations(directory).filter(|&number| number < first_generation) {
        let _ = fs::remove_dir_all(directory.join(generation.to_string()));
    }
}
