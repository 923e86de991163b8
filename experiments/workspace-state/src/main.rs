//! Usage: `workspace-state DIRECTORY FILE_COUNT`. Runs each step in a process of its own, and prints the
//! medians of its wall time and its CPU time.
//!
//! `write` is a clone: commits of 16,384 records. `scan` is a `status`: each directory, in parallel,
//! looks up its files. `load` reads all records in key order, as a search for bases or patterns does.
//! `update` is a small `sync` or `save`: ten lookups and three commits. Last, it flips single bits in a
//! store of 10,000 records, and counts the loads that return a wrong result without an error.

#![allow(dead_code)]

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use rayon::prelude::*;
use redb::{ReadableDatabase, ReadableTable};

#[path = "../../../crates/workspace/src/state"]
mod state {
    pub mod table;
}
use state::table::{self, Durability, Table, get_prefix_range};

// What `table` imports from the product.
extern crate self as deltastore_system;
pub fn read_exact_at(file: &std::fs::File, bytes: &mut [u8], offset: u64) -> std::io::Result<()> {
    std::os::unix::fs::FileExt::read_exact_at(file, bytes, offset)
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
const BATCH_FILE_COUNT: usize = 16_384;
const DAMAGE_COUNT: usize = 200;
const REPEAT_COUNT: usize = 7;
const WRONG_RESULT_STATUS: i32 = 3;
const VALUE: [u8; 130] = [7; 130];
const STORES: [&str; 4] = ["table", "redb", "sqlite-wal", "sqlite-truncate"];

fn create_prefix(directory: usize) -> String {
    format!("content/environment/set{directory:05}/")
}

fn create_key(index: usize) -> String {
    format!("{}asset{index:07}.png", create_prefix(index / FILE_COUNT_PER_DIRECTORY))
}

/// Checks the parts of a record that no step changes.
fn is_intact(key: &[u8], value: &[u8]) -> bool {
    key.starts_with(b"content/environment/set") && value.get(17..) == Some(&VALUE[17..])
}

/// Returns the keys of each commit of `step`.
fn list_commits(step: &str, file_count: usize) -> Vec<Vec<String>> {
    match step {
        "write" => {
            let keys = Vec::from_iter((0..file_count).map(create_key));
            keys.chunks(BATCH_FILE_COUNT).map(<[_]>::to_vec).collect()
        }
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
    let file = Arc::new(table::storage::DiskStateFile(path.into()));
    let mut table = match step {
        "write" => Table::create(file, false),
        _ => Table::open(file, false).unwrap(),
    };
    for keys in list_commits(step, file_count) {
        let has_key = |key: &String| table.find_record(key.as_bytes()).unwrap().is_some();
        assert!(step == "write" || keys.iter().all(has_key));
        let batch = keys.into_iter().map(|key| (key.into(), VALUE[..].into())).collect();
        table.commit_batch(batch, Durability::Immediate).unwrap();
    }
    let read_range =
        |prefix: &str| table.iterate_range(get_prefix_range(prefix.as_bytes())).map(Result::unwrap);
    let scan_directory = |directory| {
        let rows = Vec::from_iter(read_range(&create_prefix(directory)));
        count_files(directory, |key| {
            rows.binary_search_by(|(other, _)| other[..].cmp(key.as_bytes())).is_ok()
        })
    };
    match step {
        "scan" => {
            (0..file_count / FILE_COUNT_PER_DIRECTORY).into_par_iter().map(scan_directory).sum()
        }
        "load" => read_range("").filter(|(key, value)| is_intact(key, value)).count(),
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
            let rows = table.iter().unwrap().map(Result::unwrap);
            rows.filter(|(key, value)| is_intact(key.value(), value.value())).count()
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
            let rows = select.query_map([], |row| {
                Ok(is_intact(row.get_ref(0)?.as_bytes()?, row.get_ref(1)?.as_bytes()?))
            });
            rows.unwrap().filter(|is_intact| *is_intact.as_ref().unwrap()).count()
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
        let (path, start) = (directory.join(store).join("state"), Instant::now());
        let read_count = match store.strip_prefix("sqlite-") {
            Some(journal_mode) => run_sqlite(&path, step, file_count, journal_mode),
            None if store == "redb" => run_redb(&path, step, file_count),
            None => run_table(&path, step, file_count),
        };
        if read_count != file_count {
            std::process::exit(WRONG_RESULT_STATUS);
        }
        return print!("{} {}", start.elapsed().as_secs_f64() * 1e3, read_cpu_ms());
    }
    for store in STORES {
        let store_directory = directory.join(store);
        let run_step = |step, file_count: usize| {
            if step == "write" {
                let _ = std::fs::remove_dir_all(&store_directory);
                std::fs::create_dir_all(&store_directory).unwrap();
            }
            let mut command = Command::new(&arguments[0]);
            command.arg(directory).args([&file_count.to_string(), store, step]).output().unwrap()
        };
        let find_largest_file = || {
            let paths = std::fs::read_dir(&store_directory).unwrap().map(|e| e.unwrap().path());
            paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap()
        };
        print!("{store}:");
        for step in ["write", "scan", "load", "update"] {
            let mut times = [Vec::new(), Vec::new()];
            for _ in 0..if step == "write" { 3 } else { REPEAT_COUNT } {
                let text = String::from_utf8(run_step(step, file_count).stdout).unwrap();
                text.split(' ')
                    .zip(&mut times)
                    .for_each(|(text, times)| times.push(text.parse::<f64>().unwrap()));
            }
            times.iter_mut().for_each(|times| times.sort_by(f64::total_cmp));
            let [wall_ms, cpu_ms] = times.map(|times| times[times.len() / 2]);
            print!(" {step} {wall_ms:.1}/{cpu_ms:.1}");
        }
        print!(" ms; {} MB", find_largest_file().metadata().unwrap().len() / 1_000_000);
        let is_wrong_after_damage = |_: &usize| {
            run_step("write", 10_000);
            let path = find_largest_file();
            let mut bytes = std::fs::read(&path).unwrap();
            let offset = rand::random_range(0..bytes.len());
            bytes[offset] ^= 1 << (offset % 8);
            std::fs::write(path, bytes).unwrap();
            run_step("load", 10_000).status.code() == Some(WRONG_RESULT_STATUS)
        };
        let wrong_count = (0..DAMAGE_COUNT).filter(is_wrong_after_damage).count();
        println!("; wrong after {wrong_count} of {DAMAGE_COUNT} flipped bits");
        std::fs::remove_dir_all(&store_directory).unwrap();
    }
}
