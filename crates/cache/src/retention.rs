//! Erasure by a list of what stays, so that it also covers what the index has lost.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use deltastore_model::Content;
use deltastore_system::{read_exact_at, write_all_at};

use crate::ledger::list_generations;
use crate::{ContentCache, PACK_NAME};

const BLOCK_BYTES: u64 = 1 << 20;

/// Overwrites the bytes of the pack at `path` outside `retained` with zeros, and syncs them.
fn erase_gaps(path: &Path, mut retained: Vec<Range<u64>>) -> io::Result<()> {
    let pack = File::options().read(true).write(true).open(path)?;
    let length = pack.metadata()?.len();
    retained.sort_unstable_by_key(|range| range.start);
    let (mut offset, mut block) = (0, Vec::new());
    for range in retained.into_iter().chain(std::iter::once(length..length)) {
        let gap_end = range.start.min(length);
        while offset < gap_end {
            block.resize((gap_end - offset).min(BLOCK_BYTES) as usize, 0);
            read_exact_at(&pack, &mut block, offset)?;
            if block.iter().any(|&byte| byte != 0) {
                block.fill(0);
                write_all_at(&pack, &block, offset)?;
            }
            offset += block.len() as u64;
        }
        offset = offset.max(range.end);
    }
    pack.sync_data()
}

fn ignore_absence<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

impl ContentCache {
    /// Erases every byte but one copy of each of `contents`, and returns whether each has that copy.
    /// A content that is added meanwhile may stay, or be a miss.
    pub fn retain_contents(&self, contents: &[Content]) -> io::Result<Vec<bool>> {
        let mut retained: HashMap<PathBuf, Vec<Range<u64>>> = HashMap::new();
        let retain_entry = |entry: Option<crate::Entry>| {
            let Some(entry) = entry.filter(|entry| entry.path.exists()) else { return false };
            let start = u64::from(entry.offset);
            retained.entry(entry.path).or_default().push(start..start + entry.content.size);
            true
        };
        let entries = self.find_entries(contents.iter().copied());
        let is_cached = Vec::from_iter(entries.into_iter().map(retain_entry));
        let mut outcome = Ok(is_cached);
        for generation in list_generations(&self.directory) {
            let files = fs::read_dir(self.directory.join(generation.to_string()));
            for file in ignore_absence(files.map(Vec::from_iter))? {
                let path = file?.path();
                let result = match retained.remove(&path) {
                    Some(ranges) if path.ends_with(PACK_NAME) => erase_gaps(&path, ranges),
                    Some(_) => Ok(()),
                    None => fs::remove_file(&path),
                };
                // One file's failure does not keep the others.
                outcome = ignore_absence(result).and(outcome);
            }
        }
        // This removes the downloads that a killed process left.
        let _ = self.create_spool_directory();
        outcome
    }
}

#[cfg(test)]
mod tests {
    use deltastore_model::ContentHash;

    use super::*;

    #[test]
    fn only_the_listed_contents_keep_their_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let cache = ContentCache::new(directory.path(), 1 << 30);
        let sizes =
            [(0xa1, 100), (0xa2, 200), (0xa3, 300), (0xa4, 400), (0xa5, 1 << 17), (0xa6, 1 << 17)];
        let payloads = sizes.map(|(byte, size)| vec![byte; size]);
        let contents = payloads
            .each_ref()
            .map(|bytes| Content { hash: ContentHash::compute(bytes), size: bytes.len() as u64 });
        cache.add_contents(&Vec::from_iter(
            contents.into_iter().zip(payloads.iter().map(Vec::as_slice)),
        ));
        let absent = Content { hash: ContentHash::compute(b"absent"), size: 6 };
        let retained = [contents[2], contents[0], contents[4], absent];
        assert_eq!(cache.retain_contents(&retained).unwrap(), [true, true, true, false]);
        let generations = list_generations(&cache.directory);
        let files =
            generations.flat_map(|n| fs::read_dir(cache.directory.join(n.to_string())).unwrap());
        let bytes = Vec::from_iter(files.flat_map(|file| fs::read(file.unwrap().path()).unwrap()));
        for (index, entry) in cache.find_entries(contents.into_iter()).into_iter().enumerate() {
            let is_retained = index % 2 == 0;
            assert_eq!(bytes.contains(&payloads[index][0]), is_retained, "index={index}");
            assert_eq!(cache.read_entry(&entry.unwrap()).is_some(), is_retained, "index={index}");
        }
    }
}
