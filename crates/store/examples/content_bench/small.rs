//! The common path: a small edit of a small file, inserted at its origin and at a replica.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use deltastore_model::ContentHash;
use deltastore_store::cache::ContentCache;
use deltastore_store::{ContentInput, ContentOptions, InsertRequest};
use deltastore_testkit::workload::{ContentKind, UniformFile, Workload};

use crate::{TemporaryStore, create_key, create_request, print_latencies};

const MAINTENANCE_INTERVAL_COUNT: usize = 1_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Uses the studio workload with this many versions instead of uniform files.
    #[arg(long)]
    studio: Option<usize>,
    #[arg(long, default_value_t = 1_000)]
    file_count: usize,
    #[arg(long, default_value_t = 20)]
    version_count: usize,
    #[arg(long, default_value_t = 30_000)]
    size: usize,
    #[arg(long, default_value_t = 0.01)]
    edit_fraction: f64,
    #[arg(long, default_value_t = 256 << 20)]
    cache_bytes: usize,
    #[arg(long, default_value_t = ContentOptions::default().reencode_size_max)]
    reencode_size_max: u64,
}

fn time_call<T>(latencies: &mut Vec<Duration>, call: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = call();
    latencies.push(start.elapsed());
    result
}

pub fn measure_small_files(directory: &Path, arguments: &Arguments) -> Result<()> {
    let Arguments { file_count, version_count, size, edit_fraction, .. } = *arguments;
    let Arguments { cache_bytes, reencode_size_max, .. } = *arguments;
    let options = ContentOptions {
        cache: ContentCache::new(cache_bytes),
        reencode_size_max,
        ..ContentOptions::default()
    };
    let origin = TemporaryStore::create(directory, options.clone())?;
    let replica = TemporaryStore::create(directory, options)?;
    let template = UniformFile { kind: ContentKind::Level, size, version_count, edit_fraction };
    let [mut first, mut raw, mut replicated, mut cached, mut random] = Default::default();
    let mut versions = Vec::new();
    let workload = match arguments.studio {
        Some(version_count) => Workload::create_studio(version_count, 1),
        None => Workload::create_uniform(file_count, &template, 1),
    };
    for file in workload.files {
        let (key, mut parent) = (create_key(&file.name), None);
        for revision in file.generate_history() {
            let request = create_request(key, parent, revision?.content.into());
            let latencies = if parent.is_some() { &mut raw } else { &mut first };
            let inserted = time_call(latencies, || origin.store.insert(request))?;
            let (hash, input) = (inserted.content.hash, ContentInput::Encoded(inserted.transfer));
            let request = InsertRequest { key, parent, expected_hash: Some(hash), input };
            time_call(&mut replicated, || replica.store.insert_replicated(request))?;
            time_call(&mut cached, || replica.store.read_range(key, hash, 0, usize::MAX))?;
            parent = Some(hash);
            versions.push((key, hash));
            if versions.len() % MAINTENANCE_INTERVAL_COUNT == 0 {
                while origin.store.maintain()? | replica.store.maintain()? {}
            }
        }
    }
    fastrand::Rng::with_seed(1).shuffle(&mut versions);
    for (key, hash) in versions {
        let (bytes, _) =
            time_call(&mut random, || origin.store.read_range(key, hash, 0, usize::MAX))?;
        ensure!(ContentHash::compute(&bytes) == hash, "hash={hash} was read wrongly");
    }
    print_latencies("insert of a first version", first);
    print_latencies("insert of a raw edit", raw);
    print_latencies("insert at a replica", replicated);
    print_latencies("read of the newest version", cached);
    print_latencies("read of a random version", random);
    println!("content_bytes={}", origin.store.get_statistics().content_bytes);
    Ok(())
}
