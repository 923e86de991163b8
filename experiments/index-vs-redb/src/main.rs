//! Compares the store's index with redb on the catalog's keys; see
//! `journal/decisions/storage-index.md`.
//!
//! `cargo run --release -- SCRATCH_DIRECTORY`

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;
use std::{fs, panic};

use deltastore_runtime::{Disk, MemoryDisk, SystemDisk};
use deltastore_store::index::{Index, IndexBatch, IndexOptions};
use deltastore_store::log::Log;
use deltastore_store::replay::flush_index;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use xxhash_rust::xxh3::xxh3_64;

type Result<T> = std::result::Result<T, Box<dyn Error>>;
type Entry = (Vec<u8>, Vec<u8>);

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("index");
const CACHE_BYTES: usize = 64 << 20;
const VERSION_COUNT: u64 = 3_000_000;
const VERSIONS_PER_COMMIT: usize = 50_000;
const GET_COUNT: u64 = 300_000;
const SMALL_VERSION_COUNT: u64 = 3000;
const FLIP_COUNT: u64 = 1000;

fn compute_hash(number: u64) -> u64 {
    xxh3_64(&number.to_le_bytes())
}

/// Returns the id, file and time entries of a file's first version.
fn create_entries(number: u64) -> [Entry; 3] {
    let (hash, address) = (compute_hash(number), (number * 166).to_le_bytes()[..5].to_vec());
    let path = format!(
        "Fgame/art/l{:03}/props{:03}/t_{:09x}_color.png",
        hash % 60,
        hash / 60 % 500,
        hash >> 28
    );
    [
        ([b"V", &hash.to_le_bytes()[..6]].concat(), address.clone()),
        (path.into_bytes(), address.clone()),
        ([&b"t\0\0"[..], &(number * 200).to_be_bytes(), &address].concat(), Vec::new()),
    ]
}

trait Store: Sized {
    const NAME: &str;
    fn open(directory: &Path) -> Result<Self>;
    fn open_in_memory() -> Result<Self>;
    fn commit_entries(&self, entries: impl Iterator<Item = Entry>) -> Result<()>;
    fn get_value(&self, key: &[u8]) -> Result<Option<Vec<u8>>>;
}

struct SortedRuns(Log, Index);

impl SortedRuns {
    fn open_disk(disk: Arc<dyn Disk>) -> Result<Self> {
        let options = IndexOptions {
            cache_bytes: CACHE_BYTES,
            memtable_bytes: 16 << 20,
            needs_filter: |key| key[0] != b't',
        };
        let index = Index::open(disk.clone(), "index", options)?;
        Ok(Self(Log::open(disk, "index", 1 << 20, index.get_log_end())?, index))
    }
}

impl Store for SortedRuns {
    const NAME: &str = "sorted runs";

    fn open(directory: &Path) -> Result<Self> {
        Self::open_disk(Arc::new(SystemDisk::open(directory)?))
    }

    fn open_in_memory() -> Result<Self> {
        Self::open_disk(MemoryDisk::new(0).mount())
    }

    fn commit_entries(&self, entries: impl Iterator<Item = Entry>) -> Result<()> {
        let mut batch = IndexBatch::default();
        entries.for_each(|(key, value)| batch.put(&key, &value));
        self.1.write(batch, self.0.append(&[])?.end);
        self.1.freeze();
        Ok(flush_index(&self.0, &self.1)?)
    }

    fn get_value(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        if self.1.get_log_end() == 0 {
            return Err("open found damage and discarded the checkpoint".into());
        }
        Ok(self.1.get(key)?.map(|value| value.to_vec()))
    }
}

impl Store for Database {
    const NAME: &str = "redb";

    fn open(directory: &Path) -> Result<Self> {
        Ok(Self::builder().set_cache_size(CACHE_BYTES).create(directory.join("index.redb"))?)
    }

    fn open_in_memory() -> Result<Self> {
        Ok(Self::builder().create_with_backend(redb::backends::InMemoryBackend::new())?)
    }

    fn commit_entries(&self, entries: impl Iterator<Item = Entry>) -> Result<()> {
        let transaction = self.begin_write()?;
        let mut table = transaction.open_table(TABLE)?;
        for (key, value) in entries {
            table.insert(&*key, &*value)?;
        }
        drop(table);
        Ok(transaction.commit()?)
    }

    fn get_value(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.begin_read()?.open_table(TABLE)?.get(key)?.map(|value| value.value().to_vec()))
    }
}

fn load_store<S: Store>(directory: &Path, version_count: u64) -> Result<S> {
    fs::create_dir(directory)?;
    let store = S::open(directory)?;
    for start in (0..version_count).step_by(VERSIONS_PER_COMMIT) {
        store.commit_entries(
            (start..version_count).take(VERSIONS_PER_COMMIT).flat_map(create_entries),
        )?;
    }
    Ok(store)
}

fn read_files(directory: &Path) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    fs::read_dir(directory)?
        .map(|entry| Ok(entry.and_then(|entry| Ok((entry.path(), fs::read(entry.path())?)))?))
        .collect()
}

fn measure_speed<S: Store>(directory: &Path) -> Result<()> {
    let start = Instant::now();
    let store: S = load_store(directory, VERSION_COUNT)?;
    println!("  insert per version: {:.2?}", start.elapsed() / VERSION_COUNT as u32);
    let mut durations = Vec::new();
    for sample in 0..GET_COUNT {
        let (key, value) =
            &create_entries(compute_hash(!sample) % VERSION_COUNT)[sample as usize % 2];
        let start = Instant::now();
        let found = store.get_value(key)?;
        durations.push(start.elapsed());
        assert_eq!(found.as_ref(), Some(value));
    }
    durations.sort_unstable();
    println!(
        "  get: p50={:.2?} p99={:.2?}",
        durations[durations.len() / 2],
        durations[durations.len() * 99 / 100]
    );
    drop(store);
    let disk_bytes: usize = read_files(directory)?.iter().map(|(_, bytes)| bytes.len()).sum();
    println!("  bytes per version: {:.1}", disk_bytes as f64 / VERSION_COUNT as f64);
    let start = Instant::now();
    for _ in 0..1000 {
        S::open_in_memory()?.commit_entries((0..10).flat_map(create_entries))?;
    }
    println!("  create in memory and commit 10 versions: {:.2?}", start.elapsed() / 1000);
    Ok(fs::remove_dir_all(directory)?)
}

/// Returns whether all entries read back correctly.
fn check_entries<S: Store>(directory: &Path) -> Result<bool> {
    let store = S::open(directory)?;
    for (key, value) in (0..SMALL_VERSION_COUNT).flat_map(create_entries) {
        if store.get_value(&key)? != Some(value) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Flips one bit of a nonzero byte in the largest file, then reads every entry.
fn measure_damage<S: Store>(directory: &Path) -> Result<()> {
    drop(load_store::<S>(directory, SMALL_VERSION_COUNT)?);
    let mut files = read_files(directory)?;
    files.sort_by_key(|(_, bytes)| std::cmp::Reverse(bytes.len()));
    let offsets: Vec<usize> =
        (0..files[0].1.len()).filter(|&offset| files[0].1[offset] != 0).collect();
    let [mut harmless, mut errors, mut wrong, mut panics] = [0; 4];
    panic::set_hook(Box::new(|_| {}));
    for trial in 0..FLIP_COUNT {
        let mut damaged = files.clone();
        damaged[0].1[offsets[compute_hash(trial) as usize % offsets.len()]] ^= 1 << (trial % 8);
        damaged.iter().try_for_each(|(path, bytes)| fs::write(path, bytes))?;
        match panic::catch_unwind(|| check_entries::<S>(directory).ok()) {
            Ok(Some(true)) => harmless += 1,
            Ok(None) => errors += 1,
            Ok(Some(false)) => wrong += 1,
            Err(_) => panics += 1,
        }
    }
    drop(panic::take_hook());
    println!(
        "  flipped bits: harmless={harmless} errors={errors} wrong_answers={wrong} panics={panics}"
    );
    Ok(fs::remove_dir_all(directory)?)
}

fn measure_store<S: Store>(directory: &Path) -> Result<()> {
    println!("{}", S::NAME);
    measure_speed::<S>(directory)?;
    measure_damage::<S>(directory)
}

fn main() -> Result<()> {
    let scratch_directory =
        std::env::args().nth(1).ok_or("usage: index-vs-redb SCRATCH_DIRECTORY")?;
    let directory = Path::new(&scratch_directory).join("index-vs-redb");
    measure_store::<SortedRuns>(&directory)?;
    measure_store::<Database>(&directory)
}
