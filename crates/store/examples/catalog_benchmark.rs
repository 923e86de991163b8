//! Loads a catalog on a real disk, then measures its size, memory, service times and reopen time.
//!
//! `cargo run --release -p deltastore-store --example catalog_benchmark -- DIRECTORY`

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use deltastore_model::{
    Change, ChangeHeader, ChangeRecord, Content, ContentHash, Entry, FilePath, IdempotencyKey,
    PathPrefix, Stamp, VersionId,
};
use deltastore_runtime::{Disk, SystemDisk};
use deltastore_store::{Applied, Catalog, CatalogOptions, ListQuery};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const START_TIME_US: u64 = 1_800_000_000_000_000;
/// A prime above every file count, so that multiplying by it permutes the file indexes.
const PERMUTATION_FACTOR: u64 = 2_654_435_761;
const LISTING_FILE_COUNT: usize = 1000;

#[derive(Parser)]
struct Arguments {
    /// Empty, or loaded by an earlier run with the same --file-count.
    directory: PathBuf,
    #[arg(long, default_value_t = 66_667)]
    file_count: u64,
    /// Single-file saves in random order: one for each file, the rest on skewed files.
    #[arg(long, default_value_t = 1_000_000)]
    version_count: u64,
    #[arg(long, default_value_t = 200_000)]
    sample_count: usize,
    #[arg(long, default_value_t = CatalogOptions::default().cache_bytes >> 20)]
    cache_mib: usize,
    /// Also measures a file with 100,000 versions and a change of 100,000 entries.
    #[arg(long)]
    extremes: bool,
}

struct Workload {
    random: SmallRng,
    file_count: u64,
    time_us: u64,
}

fn create_path(file_index: u64) -> FilePath {
    let (directory, name) =
        (file_index / 100, file_index.wrapping_mul(PERMUTATION_FACTOR) % (1 << 24));
    let text = format!(
        "game/Art/L{:03}/Props{:03}/T_{name:06x}_{:02}_Color.png",
        directory / 500,
        directory % 500,
        file_index % 100
    );
    FilePath::parse(&text).expect("the path is valid")
}

impl Workload {
    fn permute_rank(&self, rank: u64) -> u64 {
        rank * PERMUTATION_FACTOR % self.file_count
    }

    /// Draws from a Zipf distribution with exponent 1, or else uniformly.
    fn choose_path(&mut self, is_skewed: bool) -> FilePath {
        let rank = match is_skewed {
            true => (self.file_count as f64).powf(self.random.random()) as u64 - 1,
            false => self.random.random_range(0..self.file_count),
        };
        create_path(self.permute_rank(rank))
    }

    fn create_record(&mut self, files: Vec<(FilePath, Vec<VersionId>)>) -> ChangeRecord {
        let random = &mut self.random;
        let header = ChangeHeader {
            idempotency_key: IdempotencyKey(random.random()),
            author: format!("user{:03}", random.random_range(0..600)).into(),
            message: format!("Fix asset {:05}", random.random::<u16>()).into(),
            authored_time_us: None,
        };
        let create_entry = |(path, parents): (FilePath, _)| Entry {
            content: Some(Content {
                hash: ContentHash(random.random()),
                size: random.random_range(0..1 << 20),
            }),
            storage_key: path.compute_storage_key(),
            path,
            parents,
            copied_from: None,
            attributes: BTreeMap::new(),
        };
        let change = Change::new(header, files.into_iter().map(create_entry).collect());
        // 5,000 saves a second, whose stamps arrive up to 80 ms late.
        self.time_us += 200;
        let stamp =
            Stamp { time_us: self.time_us - random.random_range(0..80_000), site: "a".into() };
        ChangeRecord { change: Arc::new(change.expect("the change is valid")), stamp }
    }

    /// Saves a child of the file's heads, and returns the time that `apply_change` took.
    fn save_version(
        &mut self,
        catalog: &Catalog,
        path: FilePath,
        heads: Option<Vec<VersionId>>,
    ) -> Duration {
        let parents = heads.unwrap_or_else(|| catalog.get_head_ids(&path).unwrap());
        let record = self.create_record(vec![(path, parents)]);
        let (applied, duration) = measure_call(|| catalog.apply_change(&record).unwrap());
        assert_eq!(applied, Applied::Stored(record.stamp));
        duration
    }
}

fn measure_call<T>(call: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (call(), start.elapsed())
}

fn report_samples(name: &str, sample_count: usize, mut take_sample: impl FnMut() -> Duration) {
    let mut samples: Vec<Duration> = (0..sample_count).map(|_| take_sample()).collect();
    samples.sort_unstable();
    let mean = samples.iter().sum::<Duration>() / sample_count as u32;
    let [p50, p99, max] =
        [0.5, 0.99, 1.0].map(|quantile| samples[((sample_count - 1) as f64 * quantile) as usize]);
    println!("{name:<32} mean={mean:<9.2?} p50={p50:<9.2?} p99={p99:<9.2?} max={max:.2?}");
}

fn load_versions(catalog: &Catalog, workload: &mut Workload, version_count: u64) {
    let (start, mut apply_time) = (Instant::now(), Duration::ZERO);
    for number in 0..version_count {
        apply_time += match number < workload.file_count {
            true => workload.save_version(
                catalog,
                create_path(workload.permute_rank(number)),
                Some(Vec::new()),
            ),
            false => {
                let path = workload.choose_path(number % 2 == 0);
                workload.save_version(catalog, path, None)
            }
        };
    }
    println!(
        "load: {:.1?}, apply_change mean={:.2?}",
        start.elapsed(),
        apply_time.div_f64(version_count as f64)
    );
    catalog.write_checkpoint().unwrap();
    let (log_bytes, disk_bytes) = (catalog.get_position().sequence, catalog.get_disk_bytes());
    let [total, log] = [disk_bytes, log_bytes].map(|bytes| bytes as f64 / version_count as f64);
    println!("bytes per version: {total:.1} (log {log:.1}, index {:.1})", total - log);
}

fn measure_reads(
    catalog: &Catalog,
    label: &str,
    sample_count: usize,
    mut choose_path: impl FnMut() -> FilePath,
) {
    let mut ids = Vec::with_capacity(sample_count);
    report_samples(&format!("get_heads, {label}"), sample_count, || {
        let path = choose_path();
        let (heads, duration) = measure_call(|| catalog.get_heads(&path).unwrap());
        assert!(heads.len() == 1 && heads[0].entry.path == path);
        ids.push(*heads[0].entry.parents.first().unwrap_or(&heads[0].id));
        duration
    });
    report_samples(&format!("get_version, {label}"), sample_count, || {
        let id = ids.pop().expect("there is one id for each sample");
        let (version, duration) = measure_call(|| catalog.get_version(id).unwrap());
        assert_eq!(version.map(|version| version.id), Some(id));
        duration
    });
}

fn measure_operations(catalog: &Catalog, workload: &mut Workload, sample_count: usize) {
    for (label, is_skewed) in [("warm-up", false), ("uniform", false), ("Zipf", true)] {
        measure_reads(catalog, label, sample_count, || workload.choose_path(is_skewed));
        report_samples(&format!("apply_change, {label}"), sample_count / 4, || {
            let path = workload.choose_path(is_skewed);
            workload.save_version(catalog, path, None)
        });
    }
    let prefix = PathPrefix::parse("game/").unwrap();
    report_samples("list_files, 1,000 entries", sample_count.div_ceil(400), || {
        let file_index =
            workload.random.random_range(0..workload.file_count.saturating_sub(1100).max(1));
        let after = Some(create_path(file_index).get_folded().into());
        let query = ListQuery {
            prefix: prefix.clone(),
            after,
            limit: LISTING_FILE_COUNT,
            ..Default::default()
        };
        let (files, duration) =
            measure_call(|| catalog.list_files(&query, &|_| Some(u64::MAX)).unwrap());
        assert_eq!(files.len(), LISTING_FILE_COUNT);
        duration
    });
    let partition = deltastore_model::Layout::compute_partition(
        "game",
        CatalogOptions::default().partition_count,
    );
    report_samples("summarize, any range", sample_count.div_ceil(400), || {
        let times_us = START_TIME_US..workload.random.random_range(START_TIME_US..workload.time_us);
        measure_call(|| catalog.summarize(partition, times_us).unwrap()).1
    });
}

fn measure_extremes(catalog: &Catalog, workload: &mut Workload) {
    let run_id: u32 = workload.random.random();
    for version_count in [20, 100_000] {
        let path = FilePath::parse(&format!("extremes/{run_id}/{version_count}")).unwrap();
        for _ in 0..version_count {
            workload.save_version(catalog, path.clone(), None);
        }
        let label = format!("{version_count} versions");
        measure_reads(catalog, &label, 10_000, || path.clone());
        report_samples(&format!("apply_change, {label}"), 20, || {
            workload.save_version(catalog, path.clone(), None)
        });
    }
    let paths = (0..100_000)
        .map(|index| FilePath::parse(&format!("extremes/{run_id}/large/{index}")).unwrap());
    let record = workload.create_record(paths.map(|path| (path, Vec::new())).collect());
    report_samples("apply_change, 100,000 entries", 1, || {
        measure_call(|| catalog.apply_change(&record).unwrap()).1
    });
    let entries = record.change.get_entries();
    measure_reads(catalog, "in that change", 10_000, || {
        entries[workload.random.random_range(0..entries.len())].path.clone()
    });
}

/// Runs `work` beside the two background loops of a node: group commit and maintenance.
fn run_with_background_work(catalog: &Catalog, work: impl FnOnce()) {
    let is_done = AtomicBool::new(false);
    let repeat_step = |interval: Duration, step: &dyn Fn() -> bool| {
        while !is_done.load(Ordering::Relaxed) {
            if !step() {
                std::thread::sleep(interval);
            }
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| repeat_step(Duration::from_millis(200), &|| catalog.maintain().unwrap()));
        scope.spawn(|| {
            repeat_step(Duration::from_millis(2), &|| catalog.sync().map(|()| false).unwrap())
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}

fn main() {
    let arguments = Arguments::parse();
    let disk: Arc<dyn Disk> = Arc::new(SystemDisk::open(&arguments.directory).unwrap());
    let options = CatalogOptions { cache_bytes: arguments.cache_mib << 20, ..Default::default() };
    let open_catalog = || Catalog::open(disk.clone(), options, rand::random()).unwrap();
    let catalog = open_catalog();
    let is_loaded = !catalog.get_head_ids(&create_path(0)).unwrap().is_empty();
    let random = SmallRng::seed_from_u64(catalog.get_position().sequence);
    let time_us = START_TIME_US + if is_loaded { 200 * arguments.version_count } else { 0 };
    let mut workload = Workload { random, file_count: arguments.file_count, time_us };
    run_with_background_work(&catalog, || {
        if !is_loaded {
            load_versions(&catalog, &mut workload, arguments.version_count);
        }
        measure_operations(&catalog, &mut workload, arguments.sample_count);
        if arguments.extremes {
            measure_extremes(&catalog, &mut workload);
        }
    });
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    drop(catalog);
    println!("reopen without a final checkpoint: {:.2?}", measure_call(open_catalog).1);
}
