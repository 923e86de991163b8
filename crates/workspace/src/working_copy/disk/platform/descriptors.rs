//! The files that the visible processes of this machine have open for writing.

use std::collections::HashSet;
use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{FileId, get_file_id, list_written_files};

/// The descriptors of all processes are listed again after this time.
const LISTING_AGE_MAX: Duration = Duration::from_millis(500);

pub fn has_write_descriptor(path: &Path, file: &File) -> bool {
    static LISTING: Mutex<Option<(HashSet<FileId>, Instant)>> = Mutex::new(None);
    let mut listing = LISTING.lock();
    listing.take_if(|(_, time)| time.elapsed() > LISTING_AGE_MAX);
    let (ids, _) = listing.get_or_insert_with(|| (list_written_files(), Instant::now()));
    get_file_id(path, file).is_some_and(|id| ids.contains(&id))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_descriptor_for_writing_is_listed() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        let [read_path, written_path] = ["read", "written"].map(|name| root.join(name));
        std::fs::write(&read_path, "").unwrap();
        let files = [File::open(&read_path).unwrap(), File::create(&written_path).unwrap()];
        let ids = list_written_files();
        assert!(!ids.contains(&get_file_id(&read_path, &files[0]).unwrap()));
        assert!(ids.contains(&get_file_id(&written_path, &files[1]).unwrap()));
    }
}
