//! Decides whether a listing for the kernel includes the attributes of files.
//!
//! They save a program such as `ls -l` a request for each file. But the kernel creates an inode for
//! each, which takes a kilobyte and half the time of a walk that needs only names.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const INITIAL_FILE_COUNT: usize = 4096;
const FILE_COUNT_MAX: usize = 65_536;
/// So a program that examines every listed file sends a request for one in 17.
const FILE_COUNT_PER_LOOKUP: usize = 16;

/// The number of files whose attributes the next listings include.
pub struct AttributeCredit(AtomicUsize);

impl Default for AttributeCredit {
    fn default() -> Self {
        Self(INITIAL_FILE_COUNT.into())
    }
}

impl AttributeCredit {
    /// Returns whether to include the attributes of one more file.
    pub fn try_spend(&self) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok()
    }

    /// Must be called when the kernel looks up a file of a directory that it has listed.
    pub fn record_lookup(&self) {
        let raise_count = |count| Some(FILE_COUNT_MAX.min(count + FILE_COUNT_PER_LOOKUP));
        let _ = self.0.fetch_update(Relaxed, Relaxed, raise_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attributes_end_without_lookups_and_save_most_lookups_otherwise() {
        let credit = AttributeCredit::default();
        let count_omissions = |file_count| (0..file_count).filter(|_| !credit.try_spend()).count();
        assert_eq!(count_omissions(INITIAL_FILE_COUNT + 1000), 1000);
        let examine_directory =
            |_| (0..count_omissions(20)).map(|_| credit.record_lookup()).count();
        assert_eq!((0..170).map(examine_directory).sum::<usize>(), 10 * 20);
    }
}
