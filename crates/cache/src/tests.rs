use tempfile::{TempDir, TempPath};

use super::*;

const SIZES: [usize; 2] = [1000, 100_000];

struct Fixture {
    directory: TempDir,
    budget_bytes: u64,
}

fn create_bytes(seed: u32, size: usize) -> Vec<u8> {
    seed.to_le_bytes().into_iter().cycle().take(size).collect()
}

fn describe_bytes(bytes: &[u8]) -> Content {
    Content { hash: ContentHash::compute(bytes), size: bytes.len() as u64 }
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

impl Fixture {
    fn new(budget_bytes: u64) -> Self {
        Self { directory: tempfile::tempdir().unwrap(), budget_bytes }
    }

    fn open_cache(&self) -> ContentCache {
        ContentCache::new(self.directory.path(), self.budget_bytes)
    }

    fn add_with(&self, cache: &ContentCache, seed: u32, size: usize) {
        let (bytes, file) = (create_bytes(seed, size), self.create_temporary_path());
        fs::write(&file, &bytes).unwrap();
        cache.add_files(&[(describe_bytes(&bytes), &file)]);
    }

    fn add_content(&self, seed: u32, size: usize) {
        self.add_with(&self.open_cache(), seed, size);
    }

    fn create_temporary_path(&self) -> TempPath {
        tempfile::NamedTempFile::new_in(&self.directory).unwrap().into_temp_path()
    }

    /// Returns whether the cache has the content, and checks the bytes if so.
    fn has_content(&self, seed: u32, size: usize) -> bool {
        let (cache, bytes) = (self.open_cache(), create_bytes(seed, size));
        let entry = cache.find_entries([describe_bytes(&bytes)].into_iter()).remove(0);
        let output = self.create_temporary_path();
        let is_hit = entry.is_some_and(|entry| cache.restore_entry(&entry, &output));
        assert!(!is_hit || fs::read(&output).unwrap() == bytes);
        is_hit
    }

    fn count_content_bytes(&self) -> u64 {
        let directory = self.open_cache().directory;
        let files = list_files(&directory).into_iter().filter(|p| p.parent() != Some(&directory));
        files.map(|path| path.metadata().unwrap().len()).sum()
    }
}

#[test]
fn damage_to_any_file_is_at_most_a_miss_and_the_content_can_be_added_again() {
    let damages: [fn(&Path); 3] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, "").unwrap(),
        |path| fs::write(path, vec![0xa5; path.metadata().unwrap().len() as usize]).unwrap(),
    ];
    for (damage, file_index) in damages.iter().flat_map(|d| (0..4).map(move |index| (d, index))) {
        let fixture = Fixture::new(100 << 20);
        SIZES.iter().for_each(|&size| fixture.add_content(1, size));
        let mut files = list_files(fixture.directory.path());
        files.sort();
        assert_eq!(files.len(), 4);
        damage(&files[file_index]);
        // The files are the large content, the pack, the index and the ledger.
        let expected = [[true, false], [false, true], [false, false], [true, true]][file_index];
        assert_eq!(SIZES.map(|size| fixture.has_content(1, size)), expected);
        SIZES.iter().for_each(|&size| fixture.add_content(1, size));
        assert_eq!(SIZES.map(|size| fixture.has_content(1, size)), [true, true]);
    }
}

#[test]
fn eviction_keeps_the_budget_and_the_contents_in_use() {
    for size in SIZES {
        let fixture = Fixture::new(20 * size as u64);
        for seed in 1..100 {
            fixture.add_content(0, size);
            fixture.add_content(seed, size);
            assert!(fixture.count_content_bytes() <= fixture.budget_bytes);
            assert!(fixture.has_content(0, size));
        }
        assert_eq!(
            [1, 70, 85, 99].map(|s| fixture.has_content(s, size)),
            [false, false, true, true]
        );
        fixture.open_cache().evict_all();
        assert_eq!(fixture.count_content_bytes(), 0);
    }
}

#[test]
fn one_command_does_not_evict_its_own_contents() {
    let fixture = Fixture::new(20_000);
    let cache = fixture.open_cache();
    (0..100).for_each(|seed| fixture.add_with(&cache, seed, 1000));
    assert!((0..100).all(|seed| fixture.has_content(seed, 1000) == (seed < 15)));
}

#[test]
fn concurrent_handles_keep_the_budget_and_give_right_bytes() {
    let fixture = Fixture::new(2 << 20);
    let use_cache = |first_seed: u32| {
        let add_and_read = |step: &u32| {
            let (seed, size) = ((first_seed + step) % 90, SIZES[*step as usize % 2]);
            fixture.add_content(seed, size);
            fixture.has_content(seed, size)
        };
        assert!((0..200).filter(add_and_read).count() > 0);
    };
    std::thread::scope(|scope| {
        (0..8).for_each(|seed| _ = scope.spawn(move || use_cache(7 * seed)))
    });
    fixture.add_content(1000, 1 << 20);
    assert!(fixture.count_content_bytes() <= fixture.budget_bytes);
}

#[test]
fn a_stopped_holder_of_the_lock_prevents_only_additions() {
    let fixture = Fixture::new(1 << 20);
    fixture.add_content(1, 1000);
    let ledger = File::open(fixture.open_cache().directory.join("ledger")).unwrap();
    ledger.lock().unwrap();
    fixture.add_content(2, 1000);
    assert_eq!([1, 2].map(|seed| fixture.has_content(seed, 1000)), [true, false]);
}

#[cfg(unix)]
#[test]
fn the_directory_is_private_and_an_output_is_a_new_file() {
    use std::os::unix::fs::{MetadataExt, PermissionsExt};
    let fixture = Fixture::new(1 << 20);
    let (cache, bytes) = (fixture.open_cache(), create_bytes(1, 100_000));
    fs::create_dir(&cache.directory).unwrap();
    fs::set_permissions(&cache.directory, fs::Permissions::from_mode(0o755)).unwrap();
    fixture.add_content(1, bytes.len());
    assert_eq!(cache.directory.metadata().unwrap().mode() & 0o777, 0o700);
    let cached_file = cache.find_file(describe_bytes(&bytes)).unwrap();
    fs::set_permissions(cached_file, fs::Permissions::from_mode(0o500)).unwrap();
    let [output, other] = ["output", "other"].map(|name| fixture.directory.path().join(name));
    let entry = cache.find_entries([describe_bytes(&bytes)].into_iter()).remove(0).unwrap();
    assert!(cache.restore_entry(&entry, &output));
    let [output, other] = [File::open(output), File::create(other)].map(|f| f.unwrap().metadata());
    let (output, other) = (output.unwrap(), other.unwrap());
    assert_eq!((output.mode(), output.nlink()), (other.mode(), 1));
}

#[test]
fn a_long_lived_handle_adds_contents_from_memory_without_a_limit() {
    for size in SIZES {
        let fixture = Fixture::new(20 * size as u64);
        let cache = fixture.open_cache().into_long_lived();
        fixture.add_content(0, size);
        cache.evict_all();
        for bytes in (0..100).map(|seed| create_bytes(seed, size)) {
            cache.add_contents(&[(describe_bytes(&bytes), &bytes)]);
            let entry = cache.find_entries([describe_bytes(&bytes)].into_iter()).remove(0);
            assert_eq!(cache.read_entry(&entry.unwrap()), Some(bytes));
            assert!(fixture.count_content_bytes() <= fixture.budget_bytes);
        }
    }
}

#[test]
fn an_opened_entry_gives_any_range_and_detects_later_damage() {
    let fixture = Fixture::new(100 << 20);
    let (cache, size) = (fixture.open_cache(), 3_000_001);
    let bytes = Vec::from_iter((0..size).map(|offset| (offset % 251) as u8));
    let content = describe_bytes(&bytes);
    cache.add_contents(&[(content, &bytes)]);
    let entry = cache.find_entries([content].into_iter()).remove(0).unwrap();
    let (file, mut buffer) = (cache.open_entry(&entry).unwrap(), Vec::new());
    for range in [0..1, 65_535..65_537, 70_000..2_500_000, size - 1..size + 9, size + 1..size + 2] {
        let expected = &bytes[range.start.min(size) as usize..range.end.min(size) as usize];
        assert_eq!(file.read_range(range, &mut buffer).unwrap(), expected);
    }
    let damaged = File::options().write(true).open(&entry.path).unwrap();
    write_all_at(&damaged, &[255], 2_000_000).unwrap();
    assert!(file.read_range(0..1_900_000, &mut buffer).is_ok());
    assert!(file.read_range(2_000_000..2_000_001, &mut buffer).is_err());
    assert!(cache.open_entry(&entry).is_none());
    assert!(cache.find_file(content).is_none());
}

#[test]
fn a_new_spool_directory_removes_only_the_abandoned_ones() {
    let fixture = Fixture::new(1 << 20);
    let cache = fixture.open_cache();
    let used = cache.create_spool_directory().unwrap();
    let abandoned = used.get_path().with_file_name("abandoned");
    fs::create_dir(&abandoned).unwrap();
    fs::write(abandoned.join("lock"), "").unwrap();
    let _new = cache.create_spool_directory().unwrap();
    assert_eq!([used.get_path().exists(), abandoned.exists()], [true, false]);
}
