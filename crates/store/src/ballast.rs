//! A file that keeps space for a node whose disk another program fills, which no reserve prevents.

use std::io;

use deltastore_runtime::Disk;
use xxhash_rust::xxh3::xxh3_64;

const FILE_NAME: &str = "reserved-space";

/// Gives the file `length`, unless it has that already, or the disk has under `free_bytes_min`.
/// Returns whether it has that length.
pub fn store_ballast(disk: &dyn Disk, length: u64, free_bytes_min: u64) -> io::Result<bool> {
    if disk.open_existing_file(FILE_NAME).and_then(|file| file.get_length()).ok() == Some(length) {
        return Ok(true);
    }
    if disk.get_free_bytes()? < free_bytes_min + length {
        return Ok(false);
    }
    // A compressing file system would store zeros in no space.
    let words = (0_u64..).flat_map(|index| xxh3_64(&index.to_le_bytes()).to_le_bytes());
    let file = disk.open_file(FILE_NAME)?;
    file.write_all_at(&Vec::from_iter(words.take(length as usize)), 0)?;
    file.sync().and_then(|()| disk.sync_directory()).map(|()| true)
}

/// Truncates the file, because a removal may free its blocks only later.
pub fn release_ballast(disk: &dyn Disk) -> io::Result<()> {
    disk.open_existing_file(FILE_NAME)?.set_length(0)
}
