//! Stored bytes by workload and compression level.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use deltastore_model::{ContentHash, StorageKey};
use deltastore_store::cache::ContentCache;
use deltastore_store::{ContentOptions, ContentStore};
use deltastore_testkit::workload::{ContentKind, FileSpec, RevisionKind, UniformFile, Workload};
use rayon::prelude::*;

use crate::{TemporaryStore, create_key, create_request, print_latencies};

const SEED: u64 = 1;
const READ_COUNT: usize = 3_000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[arg(long, default_value_t = ContentOptions::default().compression_level)]
    compression_level: i32,
    #[arg(long, default_value_t = ContentOptions::default().reencode_size_max)]
    reencode_size_max: u64,
    /// Also report the bytes after recompression.
    #[arg(long)]
    recompress: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct WorkloadArguments {
    /// A directory of <source>/<file name>/<version index>.
    #[arg(long)]
    corpus: Option<PathBuf>,
    /// The studio workload with this many versions.
    #[arg(long)]
    studio: Option<usize>,
    /// One file of 256 KiB with this many versions, each a 0.5% edit.
    #[arg(long)]
    long_history: Option<usize>,
}

fn create_workload(arguments: &WorkloadArguments) -> Result<Workload> {
    if let Some(directory) = &arguments.corpus {
        return Workload::load_corpus(directory);
    }
    if let Some(version_count) = arguments.studio {
        return Ok(Workload::create_studio(version_count, SEED));
    }
    let version_count = arguments.long_history.unwrap_or_default();
    let kind = ContentKind::Level;
    let file = UniformFile { kind, size: 256 << 10, version_count, edit_fraction: 0.005 };
    Ok(Workload::create_uniform(1, &file, SEED))
}

#[derive(Default)]
struct History {
    key: StorageKey,
    hashes: Vec<ContentHash>,
    full_bytes: u64,
    /// The deltas against the parents of the distinct contents: chains without a depth bound.
    unbounded_bytes: u64,
    insert_time: Duration,
}

fn insert_history(store: &ContentStore, file: &FileSpec) -> Result<History> {
    let mut history = History { key: create_key(&file.name), ..History::default() };
    let (mut parent, mut distinct_hashes) = (None, BTreeSet::new());
    for revision in file.generate_history() {
        let revision = revision?;
        if revision.kind != RevisionKind::Concurrent {
            parent = history.hashes.last().copied();
        }
        let start = Instant::now();
        let inserted =
            store.insert(create_request(history.key, parent, revision.content.into()))?;
        history.insert_time += start.elapsed();
        history.hashes.push(inserted.content.hash);
        history.full_bytes += inserted.content.size;
        if distinct_hashes.insert(inserted.content.hash) {
            history.unbounded_bytes += inserted.transfer.blob.get_length();
        }
    }
    Ok(history)
}

fn print_state(name: &str, temporary: &TemporaryStore, histories: &[History]) -> Result<()> {
    temporary.settle()?;
    let (store, statistics) = (&temporary.store, temporary.store.get_statistics());
    let sum = |get: fn(&History) -> u64| histories.iter().map(get).sum::<u64>() as f64;
    let (full_bytes, unbounded_bytes) = (sum(|h| h.full_bytes), sum(|h| h.unbounded_bytes));
    let stored_bytes = statistics.content_bytes as f64;
    println!(
        "{name}: content_mb={:.2} full_mb={:.1} (1/{:.1}) unbounded_mb={:.2} ({:.3}x) \
         other_bytes_per_content={}",
        stored_bytes / 1e6,
        full_bytes / 1e6,
        full_bytes / stored_bytes,
        unbounded_bytes / 1e6,
        stored_bytes / unbounded_bytes,
        statistics.metadata_bytes / statistics.content_count,
    );
    let versions = histories.iter().flat_map(|h| h.hashes.iter().map(|hash| (h.key, *hash)));
    let (mut rng, mut latencies) = (fastrand::Rng::with_seed(SEED), Vec::new());
    let mut sample = rng.choose_multiple(versions, READ_COUNT);
    rng.shuffle(&mut sample);
    for (key, hash) in sample {
        let start = Instant::now();
        store.read_range(key, hash, 0, usize::MAX)?;
        latencies.push(start.elapsed());
    }
    print_latencies("  uncached read", latencies);
    Ok(())
}

pub fn measure_storage(directory: &Path, arguments: &Arguments) -> Result<()> {
    let options = ContentOptions {
        cache: ContentCache::new(0),
        compression_level: arguments.compression_level,
        reencode_size_max: arguments.reencode_size_max,
        ..ContentOptions::default()
    };
    let temporary = TemporaryStore::create(directory, options)?;
    let files = create_workload(&arguments.workload)?.files;
    let insert_file = |file| insert_history(&temporary.store, file);
    let histories: Vec<_> = files.par_iter().map(insert_file).collect::<Result<_>>()?;
    let insert_time: Duration = histories.iter().map(|history| history.insert_time).sum();
    println!("insert_time={insert_time:.2?} (summed over threads, no content cache)");
    print_state("as saved", &temporary, &histories)?;
    if arguments.recompress {
        let start = Instant::now();
        while temporary.store.recompress(16 << 20)? {}
        println!("recompress_time={:.1?}", start.elapsed());
        print_state("recompressed", &temporary, &histories)?;
    }
    Ok(())
}
