//! Encodes stored contents again with the slow compression level, in log order.
//!
//! The new record replaces the old one like any append, so a crash leaves one of the two. The new
//! base is a link of the content's own chain, so no chain gets deeper and no cycle can form.

use std::sync::atomic::Ordering;

use deltastore_delta::{EncodeOptions, Encoding};

use super::ContentStore;
use super::chain::StoredChain;
use super::record::{ContentId, Entry, LogRecord, RECOMPRESSION_KEY, encode_value};
use super::staging::{Base, Precondition, Target};
use crate::log::{Record, ScanItem};
use crate::{Result, StoreError};

/// A new encoding is stored only if it saves the old length divided by this, and `SAVED_BYTES_MIN`.
const SAVED_BYTES_DIVISOR: u64 = 64;
const SAVED_BYTES_MIN: u64 = 32;
/// A shorter encoding is not tried, since it is mostly instructions and checksums.
const STORED_BYTES_MIN: u64 = 256;
/// Up to this size, matching a content again is cheap, and often gains more than samples show.
const SMALL_SIZE_MAX: u64 = 4 << 20;
/// For a shorter encoding of a small content, a sample would cost about as much as the trial.
const UNSAMPLED_STORED_BYTES_MAX: u64 = 128 << 10;
/// A trial must promise to save the bytes that it compresses divided by the first of these, and the
/// size by the second. That is about 80 kB for each CPU-second; see
/// `journal/decisions/recompression.md`.
const COST_DIVISORS: (u64, u64) = (32, 512);
const SMALL_COST_DIVISORS: (u64, u64) = (128, 2048);
/// Small contents gain up to a third, at 7 CPU-seconds for each saved MB. They are skipped while their stored
/// bytes are at most those of the large ones divided by this, so that costs less than 3% of the space.
const SKIPPED_BYTES_DIVISOR: u64 = 12;

/// Returns the stored bytes of small contents that may be skipped because of `record`.
fn compute_skippable_bytes(record: &Record) -> u64 {
    match LogRecord::decode(&record.payload) {
        Some((LogRecord::Content { header, .. }, _)) if header.size > SMALL_SIZE_MAX => {
            header.stored_bytes / SKIPPED_BYTES_DIVISOR
        }
        _ => 0,
    }
}

fn is_worth_recompressing(encoding: &Encoding) -> Result<bool> {
    let (size, length) = (encoding.get_target_size(), encoding.get_encoded_size());
    if size <= SMALL_SIZE_MAX && length <= UNSAMPLED_STORED_BYTES_MAX {
        return Ok(true);
    }
    // Hardly any encoding gets shorter by a quarter, or that of a large content by an eighth.
    let ((plain_divisor, size_divisor), gain_divisor) =
        if size <= SMALL_SIZE_MAX { (SMALL_COST_DIVISORS, 4) } else { (COST_DIVISORS, 8) };
    if length / gain_divisor < length / plain_divisor + size / size_divisor {
        return Ok(false);
    }
    let (saved_bytes, plain_bytes) = encoding.estimate_saved_bytes(&EncodeOptions::COLD)?;
    Ok(saved_bytes >= plain_bytes / plain_divisor + size / size_divisor)
}

impl ContentStore {
    /// Returns an address that all earlier records precede, for `recompress_idle`.
    pub fn get_log_end(&self) -> u64 {
        self.storage.log.get_end()
    }

    /// Recompresses about `byte_budget` bytes of contents. Returns whether there is more to do.
    pub fn recompress(&self, byte_budget: u64) -> Result<bool> {
        self.recompress_idle(byte_budget, u64::MAX, u64::MAX)
    }

    /// Like `recompress`, up to the first content whose key has got one at or after the address
    /// `idle_end`. A content before `overdue_end` does not wait for its key.
    pub fn recompress_idle(
        &self,
        byte_budget: u64,
        overdue_end: u64,
        idle_end: u64,
    ) -> Result<bool> {
        let mut skippable_bytes = self.recompression.lock();
        let (epoch, end) = (self.storage.get_epoch(), idle_end.min(self.get_log_end()));
        let start = self.storage.get_value(RECOMPRESSION_KEY)?.unwrap_or(0);
        let (mut address, mut cost_bytes) = (start, 0);
        for item in self.storage.log.scan(start..end.max(start)) {
            let ScanItem::Record(record) = item? else { continue };
            if let Some(entry) = self.find_candidate(&record)? {
                if record.address >= overdue_end && self.has_content_after(&entry, idle_end)? {
                    break;
                }
                let remaining_bytes = skippable_bytes.checked_sub(entry.header.stored_bytes);
                match remaining_bytes.filter(|_| entry.header.size <= SMALL_SIZE_MAX) {
                    Some(remaining_bytes) => *skippable_bytes = remaining_bytes,
                    None => {
                        self.recompress_entry(&entry)?;
                        cost_bytes += entry.header.size;
                    }
                }
            }
            *skippable_bytes += compute_skippable_bytes(&record);
            (address, cost_bytes) = (record.end, cost_bytes + record.payload.len() as u64);
            if cost_bytes >= byte_budget.max(1) {
                break;
            }
        }
        let writer = self.storage.lock_writer()?;
        if address != start && self.storage.get_epoch() == epoch {
            writer.write_unlogged(RECOMPRESSION_KEY, Some(&encode_value(&address)));
        }
        Ok(address != start && address < idle_end.min(self.get_log_end()))
    }

    /// Returns `None` if the record needs no work.
    fn find_candidate(&self, record: &Record) -> Result<Option<Entry>> {
        let Some((LogRecord::Content { id, header }, _)) = LogRecord::decode(&record.payload)
        else {
            return Ok(None);
        };
        if header.flags.is_recompressed
            || header.size > self.options.recompress_size_max
            || header.stored_bytes < STORED_BYTES_MIN
        {
            return Ok(None);
        }
        // The lock waits for the index write of a record that has just been appended.
        let _writer = self.storage.lock_writer()?;
        Ok(self.storage.get_entry(id)?.filter(|entry| entry.address == record.address))
    }

    fn has_content_after(&self, entry: &Entry, address: u64) -> Result<bool> {
        let key = entry.id.key;
        let Some(hash) = self.list_recent_hashes(key, 1)?.pop() else { return Ok(false) };
        let newest = self.storage.get_entry(ContentId::new(key, hash))?;
        Ok(newest.is_some_and(|newest| newest.address >= address))
    }

    /// Uses one core, so that its duration is its CPU time.
    fn recompress_entry(&self, entry: &Entry) -> Result<()> {
        let recompress = || {
            let (key, hash) = (entry.id.key, entry.get_content().hash);
            self.use_chain(key, hash, |chain| self.recompress_content(entry, chain))
        };
        match deltastore_scheduler::run_serially(recompress) {
            Err(StoreError::Corrupt(_) | StoreError::NotFound) => Ok(()),
            result => result,
        }
    }

    /// Returns the base, or its own base if that gives a shorter delta, or `None` for a snapshot.
    ///
    /// An insert estimates by composition, which does not see that an edit undoes an earlier one.
    fn select_cold_base<'a>(
        &self,
        target: &Target,
        chain: &'a StoredChain,
    ) -> Result<Option<Base<'a>>> {
        let mut bases = (1..chain.entries.len()).map(|link_index| Base { chain, link_index });
        let current = bases.next();
        let Some(earlier) = bases.next() else { return Ok(current) };
        let (_, summary) = self.encode_target(target, Some(earlier), &self.get_encode_options())?;
        let is_shorter = summary.encoded_bytes < chain.entries[0].header.stored_bytes;
        Ok(if is_shorter { Some(earlier) } else { current })
    }

    fn recompress_content(&self, entry: &Entry, chain: &StoredChain) -> Result<()> {
        if chain.entries[0] != *entry || !is_worth_recompressing(&chain.encodings[0])? {
            return Ok(());
        }
        let source = self.open_link_content(chain, 0)?;
        let (id, content, work_bytes_max) = (entry.id, entry.get_content(), u64::MAX);
        let target = Target { id, content, source, bytes: None, signature: None, work_bytes_max };
        let base = self.select_cold_base(&target, chain)?;
        let (staged, _) = self.encode_target(&target, base, &EncodeOptions::COLD)?;
        let (old_length, length) = (entry.header.stored_bytes, staged.blob.get_length());
        if length + SAVED_BYTES_MIN.max(old_length / SAVED_BYTES_DIVISOR) <= old_length {
            let previous = Some(entry.get_index_value());
            self.publish_encoding(
                &target,
                staged,
                Precondition { epoch: chain.epoch, previous },
                true,
            )?;
            self.rewritten_bytes.fetch_add(length, Ordering::Relaxed);
        }
        Ok(())
    }
}
