//! Bounds a directory of cached files.

use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

fn list_files(directory: &Path, files: &mut Vec<(SystemTime, u64, PathBuf)>) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let (metadata, path) = entry.and_then(|entry| Ok((entry.metadata()?, entry.path())))?;
        match metadata.is_dir() {
            true => list_files(&path, files)?,
            false => files.push((metadata.modified()?, metadata.len(), path)),
        }
    }
    Ok(())
}

/// Keeps the newest files under `directory`, up to `total_bytes_max`. Errors are left to the next call.
pub fn remove_oldest_files(directory: &Path, total_bytes_max: u64) {
    let (mut files, mut total_bytes) = (Vec::new(), 0);
    let _ = list_files(directory, &mut files);
    files.sort();
    for (_, size, path) in files.into_iter().rev() {
        total_bytes += size;
        if total_bytes > total_bytes_max {
            let _ = fs::remove_file(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn one_budget_covers_all_directories_and_the_newest_files_stay() {
        for names in [["2", "1", "3"], ["bases/b", "replaced/c", "replaced/a"]] {
            let directory = tempfile::tempdir().unwrap();
            let paths = names.map(|name| directory.path().join(name));
            for (time_s, path) in [2, 1, 3].into_iter().zip(&paths) {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                let file = fs::File::create(path).unwrap();
                file.set_len(10).unwrap();
                file.set_modified(UNIX_EPOCH + Duration::from_secs(time_s)).unwrap();
            }
            remove_oldest_files(directory.path(), 25);
            assert_eq!(paths.map(|path| path.exists()), [true, false, true]);
        }
    }
}
