//! Usage: `workspace-state DIRECTORY FILE_COUNT`. Runs each step in a process of its own, and prints the
//! medians of its wall time and its CPU time.
//!
//! `write` is a clone: one commit of all records. `scan` is a `status`: each directory, in parallel,
//! looks up its files. `load` reads all records in key order, as a search for bases or patterns does.
//! `update` is a small `sync` or `save`: ten lookups and three commits.

#![allow(dead_code)]

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use rayon::prelude::*;
use redb::{ReadableDatabase, ReadableTable};

#[path = "../../../crates/workspace/src/state/table.rs"]
mod table;

// What `table` imports from the product.
extern crate self as deltastore_delta;
pub struct FileSource(std::fs::File);
pub trait ReadAt {
    fn get_length(&self) -> u64;
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> std::io::Result<()>;
}
impl FileSource {
    fn new(file: std::fs::File) -> std::io::Result<Self> {
        Ok(Self(file))
    }
}
impl ReadAt for FileSource {
    fn get_length(&self) -> u64 {
        self.0.metadata().unwrap().len()
    }
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> std::io::Result<()> {
        std::os::unix::fs::FileExt::read_exact_at(&self.0, bytes, offset)
    }
}
mod state {
    pub trait StateFile: Send + Sync {
        fn get_path(&self) -> &std::path::Path;
        fn read_bytes(&self) -> std::io::Result<Vec<u8>>;
        fn write_tail(&self, offset: usize, bytes: &[u8]) -> std::io::Result<()>;
        fn replace_bytes(&self, bytes: &[u8]) -> std::io::Result<()>;
    }
}
mod working_copy {
    pub mod disk {
        pub mod platform {
            pub fn count_hard_links(file: &std::fs::File) -> std::io::Result<u64> {
                Ok(std::os::unix::fs::MetadataExt::nlink(&file.metadata()?))
            }
            pub struct Directory(std::fs::File);
            impl Directory {
                pub fn open(path: &std::path::Path) -> std::io::Result<Self> {
                    std::fs::File::open(path).map(Self)
                }
                pub fn sync_entries(&self) -> std::io::Result<()> {
                    self.0.sync_all()
                }
            }
        }
    }
}

const FILE_COUNT_PER_DIRECTORY: usize = 100;
const REPEAT_COUNT: usize = 7;
const VALUE: [u8; 130] = [7; 130];
const STORES: [&str; 4] = ["table", "redb", "sqlite-wal", "sqlite-truncate"];

fn create_prefix(directory: usize) -> String {
    format!("content/environment/set{directory:05}/")
}

fn create_key(index: usize) -> String {
    format!("{}asset{index:07}.png", create_prefix(index / FILE_COUNT_PER_DIRECTORY))
}

/// Returns the keys of each commit of `step`.
fn list_commits(step: &str, file_count: usize) -> Vec<Vec<String>> {
    match step {
        "write" => vec![(0..file_count).map(create_key).collect()],
        "update" => vec![(0..10).map(|index| create_key(index * file_count / 10)).collect(); 3],
        _ => Vec::new(),
    }
}

/// Counts the files of `directory` for which `has_key` holds.
fn count_files(directory: usize, has_key: impl Fn(&str) -> bool) -> usize {
    let start = directory * FILE_COUNT_PER_DIRECTORY;
    (start..start + FILE_COUNT_PER_DIRECTORY).filter(|&index| has_key(&create_key(index))).count()
}

fn count_listed_files(directory: usize, records: Vec<(String, Vec<u8>)>) -> usize {
    count_files(directory, |key| records.binary_search_by(|(other, _)| (**other).cmp(key)).is_ok())
}

/// Each of these returns the number of records that `step` has read.
fn run_table(path: &Path, step: &str, file_count: usize) -> usize {
    let file = Arc::new(table::DiskStateFile { path: path.into(), is_read_only: false });
    let mut table = match step {
        "write" => table::Table::create(file, Default::default()).unwrap(),
        _ => table::Table::open(file).unwrap(),
    };
    for keys in list_commits(step, file_count) {
        let mut batch = table::Batch::default();
        assert!(step == "write" || keys.iter().all(|key| table.find_value(key).is_some()));
        keys.iter().for_each(|key| batch.put_value(key, &VALUE));
        table.commit_batch(batch).unwrap();
    }
    let scan_directory = |directory| {
        let range = table.find_range(&create_prefix(directory));
        count_files(directory, |key| table.find_index(key, range.clone()).is_some())
    };
    match step {
        "scan" => {
            (0..file_count / FILE_COUNT_PER_DIRECTORY).into_par_iter().map(scan_directory).sum()
        }
        "load" => {
            (0..table.get_record_count()).filter(|&index| table.get_value(index)[0] == 7).count()
        }
        _ => file_count,
    }
}

fn run_redb(path: &Path, step: &str, file_count: usize) -> usize {
    const FILES: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("files");
    let mode = redb::ConcurrencyMode::SingleWriter;
    let database = redb::Builder::new().set_concurrency_mode(mode).create(path).unwrap();
    for keys in list_commits(step, file_count) {
        let transaction = database.begin_write().unwrap();
        let mut table = transaction.open_table(FILES).unwrap();
        assert!(
            step == "write" || keys.iter().all(|key| table.get(key.as_bytes()).unwrap().is_some())
        );
        keys.iter().for_each(|key| drop(table.insert(key.as_bytes(), &VALUE[..]).unwrap()));
        drop(table);
        transaction.commit().unwrap();
    }
    let table = database.begin_read().unwrap().open_table(FILES).unwrap();
    let scan_directory = |directory| {
        let (start, end) = (create_prefix(directory), create_prefix(directory + 1));
        let rows = table.range(start.as_bytes()..end.as_bytes()).unwrap().map(Result::unwrap);
        let rows = Vec::from_iter(rows);
        count_files(directory, |key| {
            rows.binary_search_by(|(other, _)| other.value().cmp(key.as_bytes())).is_ok()
        })
    };
    match step {
        "scan" => {
            (0..file_count / FILE_COUNT_PER_DIRECTORY).into_par_iter().map(scan_directory).sum()
        }
        "load" => {
            table.iter().unwrap().filter(|row| row.as_ref().unwrap().1.value()[0] == 7).count()
        }
        _ => file_count,
    }
}

fn run_sqlite(path: &Path, step: &str, file_count: usize, journal_mode: &str) -> usize {
    let open_connection = || {
        let connection = rusqlite::Connection::open(path).unwrap();
        connection
            .execute_batch("PRAGMA synchronous = FULL; PRAGMA mmap_size = 1000000000")
            .unwrap();
        connection
    };
    let mut connection = open_connection();
    connection.pragma_update(None, "journal_mode", journal_mode).unwrap();
    let schema =
        "CREATE TABLE IF NOT EXISTS files (key TEXT PRIMARY KEY, value BLOB) WITHOUT ROWID";
    connection.execute_batch(schema).unwrap();
    for keys in list_commits(step, file_count) {
        let transaction = connection.transaction().unwrap();
        let mut select = transaction.prepare("SELECT value FROM files WHERE key = ?").unwrap();
        assert!(step == "write" || keys.iter().all(|key| select.exists([key]).unwrap()));
        // SQLite writes no page for an equal value.
        let mut value = VALUE;
        value[1..17]
            .copy_from_slice(&std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos().to_le_bytes());
        let mut insert = transaction.prepare("REPLACE INTO files VALUES (?, ?)").unwrap();
        keys.iter().for_each(|key| _ = insert.execute((key, &value[..])).unwrap());
        drop((select, insert));
        transaction.commit().unwrap();
    }
    // A connection serves one thread at a time.
    let scan_directories = |directories: &[usize]| {
        let connection = open_connection();
        let mut select =
            connection.prepare("SELECT * FROM files WHERE key >= ? AND key < ?").unwrap();
        let scan_directory = |&directory: &usize| {
            let range = [directory, directory + 1].map(create_prefix);
            let rows = select.query_map(range, |row| row.try_into()).unwrap();
            count_listed_files(directory, rows.map(Result::unwrap).collect())
        };
        directories.iter().map(scan_directory).sum::<usize>()
    };
    match step {
        "scan" => {
            let directories = Vec::from_iter(0..file_count / FILE_COUNT_PER_DIRECTORY);
            let part_length = directories.len().div_ceil(rayon::current_num_threads());
            directories.par_chunks(part_length).map(scan_directories).sum()
        }
        "load" => {
            let mut select = connection.prepare("SELECT * FROM files").unwrap();
            let rows = select.query_map([], |row| Ok(row.get_ref(1)?.as_blob()?[0])).unwrap();
            rows.filter(|byte| matches!(byte, Ok(7))).count()
        }
        _ => file_count,
    }
}

/// Returns the CPU time of all threads of this process.
fn read_cpu_ms() -> f64 {
    let read_thread = |entry: std::io::Result<std::fs::DirEntry>| {
        let text = std::fs::read_to_string(entry.ok()?.path().join("schedstat")).ok()?;
        text.split(' ').next()?.parse::<f64>().ok()
    };
    std::thread::yield_now();
    std::fs::read_dir("/proc/self/task").unwrap().filter_map(read_thread).sum::<f64>() / 1e6
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let (directory, file_count) = (Path::new(&arguments[1]), arguments[2].parse().unwrap());
    if let [store, step] = &arguments[3..] {
        let (path, start) = (directory.join(store), Instant::now());
        let read_count = match store.strip_prefix("sqlite-") {
            Some(journal_mode) => run_sqlite(&path, step, file_count, journal_mode),
            None if store == "redb" => run_redb(&path, step, file_count),
            None => run_table(&path, step, file_count),
        };
        assert_eq!(read_count, file_count);
        return print!("{} {}", start.elapsed().as_secs_f64() * 1e3, read_cpu_ms());
    }
    for store in STORES {
        print!("{store}:");
        for step in ["write", "scan", "load", "update"] {
            let mut times = [Vec::new(), Vec::new()];
            for _ in 0..if step == "write" { 3 } else { REPEAT_COUNT } {
                if step == "write" {
                    let _ = std::fs::remove_file(directory.join(store));
                }
                let output =
                    Command::new(&arguments[0]).args(&arguments[1..]).args([store, step]).output();
                let text = String::from_utf8(output.unwrap().stdout).unwrap();
                text.split(' ')
                    .zip(&mut times)
                    .for_each(|(text, times)| times.push(text.parse::<f64>().unwrap()));
            }
            times.iter_mut().for_each(|times| times.sort_by(f64::total_cmp));
            let [wall_ms, cpu_ms] = times.map(|times| times[times.len() / 2]);
            print!(" {step} {wall_ms:.1}/{cpu_ms:.1}");
        }
        println!(" ms; {} MB", directory.join(store).metadata().unwrap().len() / 1_000_000);
    }
}
