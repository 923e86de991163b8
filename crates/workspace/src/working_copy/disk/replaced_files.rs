//! `.deltastore/replaced/`: the files that commands replaced or removed although a program may have had
//! them open. Its later writes go to the kept inode, where `find_late_writes` detects them.
//!
//! The name of a kept file is its only record, so that one rename keeps it. An inode cannot leave its volume,
//! so each mount point in the workspace has such a directory too, which `.deltastore/volumes/` names.

use std::cmp::Reverse;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use deltastore_client::FileStat;
use xxhash_rust::xxh3::xxh3_64;

use crate::names::{STATE_DIRECTORY, VOLUME_REPLACED_DIRECTORY};
use crate::paths::{join_path, list_directories, split_path};
use crate::report::LateWrite;
use crate::state::file::FileState;
use crate::working_copy::disk::{Disk, platform};
use crate::working_copy::{LocalFile, WorkingCopy, map_in_parallel};

/// The limits of the kept files that nobody has written. One command also keeps no more than these.
const FILE_COUNT_MAX: u64 = 2000;
const TOTAL_BYTES_MAX: u64 = 4 << 30;
const AGE_MAX: Duration = Duration::from_secs(7 * 24 * 3600);

/// With the three numbers, a name has at most 255 bytes.
const ESCAPED_PATH_BYTES_MAX: usize = 200;

#[derive(Default)]
pub struct Usage {
    file_count: u64,
    byte_count: u64,
}

impl Usage {
    /// Adds a file of `size` bytes, unless that exceeds a limit.
    fn try_add_file(&mut self, size: u64) -> bool {
        let fits = self.file_count < FILE_COUNT_MAX && self.byte_count + size <= TOTAL_BYTES_MAX;
        if fits {
            *self = Self { file_count: self.file_count + 1, byte_count: self.byte_count + size };
        }
        fits
    }
}

#[derive(Debug, PartialEq)]
struct Record {
    time_us: u64,
    content_digest: u64,
    /// The result of `compute_stat_digest`, or 0 if a write might not change that.
    stat_digest: u64,
    /// The former location. A long one starts with `...` in place of its beginning.
    path: String,
}

fn compute_stat_digest(stat: &FileStat) -> u64 {
    xxh3_64([stat.size.to_le_bytes(), stat.modified_ns.to_le_bytes()].as_flattened())
}

fn get_time_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

impl Record {
    fn new(local: &LocalFile, path: &str, time_us: u64) -> Self {
        // On tmpfs, where files are marked as unread, an existing mapping changes no timestamp.
        let stat = local.get_reliable_stat().filter(|stat| !stat.is_unread);
        Self {
            time_us,
            content_digest: xxh3_64(&local.value.content.hash.0),
            stat_digest: stat.as_ref().map_or(0, compute_stat_digest),
            path: path.into(),
        }
    }

    fn format_name(&self) -> String {
        let Self { time_us, content_digest, stat_digest, path } = self;
        let path = path.replace('%', "%25").replace('/', "%2F");
        let start = path.ceil_char_boundary(path.len().saturating_sub(ESCAPED_PATH_BYTES_MAX));
        let ellipsis = if start > 0 { "..." } else { "" };
        format!("{time_us:x}-{content_digest:x}-{stat_digest:x}-{ellipsis}{}", &path[start..])
    }

    fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.splitn(4, '-');
        let mut parse_number = || u64::from_str_radix(fields.next()?, 16).ok();
        Some(Self {
            time_us: parse_number()?,
            content_digest: parse_number()?,
            stat_digest: parse_number()?,
            path: fields.next()?.replace("%2F", "/").replace("%25", "%"),
        })
    }
}

fn get_replaced_directory() -> String {
    join_path(STATE_DIRECTORY, "replaced")
}

impl Disk {
    fn get_volumes_path(&self) -> PathBuf {
        self.get_path(&join_path(STATE_DIRECTORY, "volumes"))
    }

    /// Creates the directory for the kept files on the volume of the file `location`, and returns it.
    fn create_replaced_directory(&self, location: &str) -> io::Result<String> {
        // A rename cannot leave a bind mount either.
        let get_volume_id = |directory: &str| {
            let path = self.get_path(directory);
            platform::get_volume_id(&path).map(|id| (id, platform::find_mount_id(&path)))
        };
        let volume_id = get_volume_id(split_path(location).0)?;
        let mut directory = get_replaced_directory();
        if volume_id != get_volume_id("")? {
            let is_on_volume = |path: &&str| get_volume_id(path).is_ok_and(|id| id == volume_id);
            let mount_point = list_directories(location).filter(is_on_volume).min().unwrap_or("");
            directory = join_path(mount_point, VOLUME_REPLACED_DIRECTORY);
            let name = format!("{:x}", xxh3_64(directory.as_bytes()));
            fs::create_dir_all(self.get_volumes_path())?;
            fs::write(self.get_volumes_path().join(name), &directory)?;
        }
        fs::create_dir_all(self.get_path(&directory))?;
        Ok(directory)
    }

    /// Returns where to keep `local`, unless this command has kept as much as the limits allow.
    pub fn reserve_replaced_path(&self, local: &LocalFile) -> Option<PathBuf> {
        let mut usage = self.replaced_usage.lock();
        usage.try_add_file(local.stat.size).then_some(())?;
        let directory = self.create_replaced_directory(&local.location).ok()?;
        let name = Record::new(local, &local.location, get_time_us()).format_name();
        Some(self.get_path(&join_path(&directory, &name)))
    }

    /// Returns the locations of all kept files.
    fn list_replaced_locations(&self) -> Vec<String> {
        let list_entries = |path| fs::read_dir(path).into_iter().flatten().flatten();
        let volumes = list_entries(self.get_volumes_path());
        let directories = volumes.filter_map(|entry| fs::read_to_string(entry.path()).ok());
        let mut locations = Vec::new();
        for directory in directories.chain([get_replaced_directory()]) {
            let names = list_entries(self.get_path(&directory)).map(|entry| entry.file_name());
            locations.extend(names.filter_map(|name| Some(join_path(&directory, name.to_str()?))));
        }
        locations
    }

    /// Returns the record, the size and the path of the kept file `location` if it is unchanged, or `None`
    /// if it is no kept file any more.
    fn check_replaced_file(
        &self,
        location: String,
    ) -> Option<Result<(Record, u64, PathBuf), LateWrite>> {
        let record = Record::parse_name(split_path(&location).1)?;
        let path = self.get_path(&location);
        let stat = FileStat::from_path(&path).ok()?;
        if compute_stat_digest(&stat) == record.stat_digest {
            return Some(Ok((record, stat.size, path)));
        }
        // An interrupted command has left a link to the working file.
        if FileStat::from_path(&self.get_path(&record.path)).is_ok_and(|working| working == stat) {
            let _ = fs::remove_file(path);
            return None;
        }
        let local = self.read_value(location.clone(), &FileState::default(), None).ok();
        match local.map(|local| Record::new(&local, &record.path, record.time_us)) {
            Some(current) if current.content_digest == record.content_digest => {
                let current_path = path.with_file_name(current.format_name());
                let _ = fs::rename(path, &current_path);
                Some(Ok((current, stat.size, current_path)))
            }
            _ => path.exists().then_some(Err(LateWrite { path: record.path, file: location })),
        }
    }

    /// Returns the kept files that a program has written, and removes the oldest others beyond the limits.
    pub fn check_replaced_files(&self) -> Vec<LateWrite> {
        let (mut unchanged, mut late_writes, mut usage) =
            (Vec::new(), Vec::new(), Usage::default());
        let results =
            map_in_parallel(self.list_replaced_locations(), |file| self.check_replaced_file(file));
        for result in results.into_iter().flatten() {
            match result {
                Ok(file) => unchanged.push(file),
                Err(late_write) => late_writes.push(late_write),
            }
        }
        unchanged.sort_by_key(|(record, ..)| Reverse(record.time_us));
        let start_us = get_time_us().saturating_sub(AGE_MAX.as_micros() as u64);
        unchanged
            .retain(|(record, size, _)| record.time_us < start_us || !usage.try_add_file(*size));
        map_in_parallel(unchanged, |(.., path)| _ = fs::remove_file(path));
        late_writes.sort();
        late_writes
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::create_tree;
    use super::*;

    fn get_location(name: &str) -> String {
        format!("{}/{name}", get_replaced_directory())
    }

    /// Keeps a file with the content `old` as a command did `age` ago, and returns its location.
    fn keep_file(tree: &Disk, path: &str, age: Duration, is_stat_reliable: bool) -> String {
        fs::write(tree.get_path("a"), "old").unwrap();
        let local = tree.inspect_file("a".into(), &FileState::default(), None).unwrap();
        let time_us = get_time_us() - age.as_micros() as u64;
        let record = Record::new(&LocalFile { is_stat_reliable, ..local }, path, time_us);
        let location = get_location(&record.format_name());
        fs::create_dir_all(tree.get_path(&get_location(""))).unwrap();
        fs::rename(tree.get_path("a"), tree.get_path(&location)).unwrap();
        location
    }

    fn list_kept_paths(tree: &Disk) -> Vec<String> {
        let entries = tree.list_directory(&get_location("")).unwrap().into_iter();
        entries
            .map(|entry| Record::parse_name(entry.name.to_str().unwrap()).unwrap().path)
            .collect()
    }

    #[test]
    fn a_name_holds_any_path_within_255_bytes() {
        let create_record = |path: &str| Record {
            time_us: u64::MAX,
            content_digest: u64::MAX,
            stat_digest: u64::MAX,
            path: path.into(),
        };
        let record = create_record("a-b/100%2F/%25.bin");
        assert_eq!(Record::parse_name(&record.format_name()), Some(record));
        let name = create_record(&"\u{e9}/".repeat(300)).format_name();
        assert!(name.len() <= 255 && name.contains("-..."), "{name}");
        assert_eq!(Record::parse_name(&name).unwrap().format_name(), name);
    }

    #[test]
    fn only_unchanged_files_expire() {
        let (_directory, tree) = create_tree();
        keep_file(&tree, "expired", AGE_MAX * 2, true);
        let touched = keep_file(&tree, "touched", Duration::ZERO, true);
        let written = keep_file(&tree, "art/written", AGE_MAX * 2, true);
        fs::write(tree.get_path(&touched), "old").unwrap();
        fs::write(tree.get_path(&written), "new").unwrap();
        let expected = [LateWrite { path: "art/written".into(), file: written }];
        assert_eq!(tree.check_replaced_files(), expected);
        let mut paths = list_kept_paths(&tree);
        paths.sort();
        assert_eq!(paths, ["art/written", "touched"]);
    }

    #[test]
    fn a_file_with_unreliable_metadata_is_hashed() {
        let (_directory, tree) = create_tree();
        let path = tree.get_path(&keep_file(&tree, "mapped", Duration::ZERO, false));
        let time = path.metadata().unwrap().modified().unwrap();
        fs::write(&path, "new").unwrap();
        fs::File::options().write(true).open(path).unwrap().set_modified(time).unwrap();
        assert_eq!(tree.check_replaced_files().len(), 1);
    }

    #[test]
    fn the_oldest_files_beyond_the_count_are_removed() {
        let (_directory, tree) = create_tree();
        let path = tree.get_path(&keep_file(&tree, "oldest", AGE_MAX / 2, true));
        let record = Record::parse_name(path.file_name().unwrap().to_str().unwrap()).unwrap();
        for index in 1..=FILE_COUNT_MAX {
            let newer = Record { time_us: record.time_us + index, path: "newer".into(), ..record };
            fs::write(path.with_file_name(newer.format_name()), "old").unwrap();
        }
        assert_eq!(tree.check_replaced_files(), []);
        assert_eq!(list_kept_paths(&tree), ["newer"; FILE_COUNT_MAX as usize]);
    }

    #[test]
    fn a_file_beyond_the_size_limit_leaves_room_for_smaller_ones() {
        let mut usage = Usage::default();
        let results = [TOTAL_BYTES_MAX - 1, 2, 1].map(|size| usage.try_add_file(size));
        assert_eq!(results, [true, false, true]);
    }
}
