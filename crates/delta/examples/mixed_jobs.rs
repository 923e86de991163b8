//! Times the codec's jobs alone, and then beside large ones, on the compute pool. A job encodes a
//! delta, rebuilds its target and checks the hash, as an insert does.
//!
//! `cargo run --release -p deltastore-delta --example mixed_jobs -- PLAIN_HISTORY COMPRESSED_HISTORY`
//!
//! Each history is a directory with the versions `0000` and `0001`, of 20 MB or more.

use deltastore_delta::{
    Chain, EncodeOptions, Encoding, ReadAt, Result, TokenForm, compute_hash, encode_delta,
    encode_token_delta,
};
use deltastore_scheduler::{JobClass, JobContext};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

const LONE_RUN_COUNT: u32 = 15;
const LOADED_RUN_COUNT: u32 = 40;
const ARRIVAL_INTERVAL: Duration = Duration::from_millis(100);
const LARGE_THREAD_COUNT: usize = 3;
/// The large jobs are the files of one change of this size.
const LARGE_REQUEST_BYTES: u64 = 500_000_000;

struct Edit {
    base: Arc<dyn ReadAt>,
    target: Arc<dyn ReadAt>,
    hash: blake3::Hash,
    uses_tokens: bool,
}

impl Edit {
    fn load(directory: &str, length_max: usize, uses_tokens: bool) -> Self {
        let [base, target] = ["0000", "0001"].map(|name| {
            let mut bytes = std::fs::read(Path::new(directory).join(name)).expect(directory);
            bytes.truncate(length_max);
            bytes
        });
        let hash = blake3::hash(&target);
        Self { base: Arc::new(base), target: Arc::new(target), hash, uses_tokens }
    }

    /// Returns the delta.
    fn encode_and_verify(&self) -> Result<Arc<Vec<u8>>> {
        let (options, mut delta) = (EncodeOptions::default(), Vec::new());
        if self.uses_tokens {
            let base = TokenForm::scan(self.base.clone())?;
            let target = TokenForm::scan(self.target.clone())?;
            encode_token_delta(&base, &target, &options, &mut delta)?;
        } else {
            encode_delta(&self.base, &self.target, &options, &mut delta)?;
        }
        let delta = Arc::new(delta);
        let link = Arc::new(Encoding::open(delta.clone())?);
        assert_eq!(compute_hash(&Chain::new(vec![link], Some(self.base.clone()))?)?, self.hash);
        Ok(delta)
    }

    fn run_save(&self, request_bytes: u64) -> Arc<Vec<u8>> {
        let context = JobContext::from_class(JobClass::Save);
        context.raise_size(request_bytes.max(self.target.get_length()));
        context.run_sync(|| self.encode_and_verify()).expect("the codec failed")
    }

    /// Returns the time from `start_time` to the end of one save.
    fn time_save(&self, start_time: Instant) -> Duration {
        std::thread::sleep(start_time.saturating_duration_since(Instant::now()));
        self.run_save(0);
        start_time.elapsed()
    }
}

fn print_durations(label: &str, mut durations: Vec<Duration>) {
    durations.sort();
    let (median, max) = (durations[durations.len() / 2], durations[durations.len() - 1]);
    println!("{label}: median={median:.1?} max={max:.1?}");
}

/// Starts a save of `edit` at each `ARRIVAL_INTERVAL`, while other threads repeat `large`.
fn measure_under_load(name: &str, edit: &Edit, large: &Edit) {
    let is_running = AtomicBool::new(true);
    let repeat_large = || {
        let runs = std::iter::repeat(()).take_while(|()| is_running.load(Ordering::Relaxed));
        runs.map(|()| large.run_save(LARGE_REQUEST_BYTES)).fold(0, |count, _| count + 1)
    };
    std::thread::scope(|scope| {
        let threads = [(); LARGE_THREAD_COUNT].map(|()| scope.spawn(repeat_large));
        let start_time = Instant::now();
        let start_times = (1..=LOADED_RUN_COUNT).map(|index| start_time + ARRIVAL_INTERVAL * index);
        let saves =
            Vec::from_iter(start_times.map(|time| scope.spawn(move || edit.time_save(time))));
        let durations = Vec::from_iter(saves.into_iter().map(|save| save.join().unwrap()));
        is_running.store(false, Ordering::Relaxed);
        let large_count: u32 = threads.map(|thread| thread.join().unwrap()).iter().sum();
        let rate = f64::from(large_count) / start_time.elapsed().as_secs_f64();
        print_durations(&format!("{name} beside {rate:.2} large jobs/s"), durations);
    });
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [plain, compressed] = &arguments[..] else {
        panic!("usage: mixed_jobs PLAIN_HISTORY COMPRESSED_HISTORY");
    };
    let edits = [
        ("3 MB", Edit::load(plain, 3_000_000, false)),
        ("plain", Edit::load(plain, usize::MAX, false)),
        ("compressed", Edit::load(compressed, usize::MAX, true)),
    ];
    for (name, edit) in &edits {
        let hash = blake3::hash(&edit.run_save(0)).to_hex();
        let durations = (0..LONE_RUN_COUNT).map(|_| edit.time_save(Instant::now())).collect();
        print_durations(&format!("{name} alone, delta {}", &hash[..8]), durations);
    }
    for (name, edit) in &edits[..2] {
        measure_under_load(name, edit, &edits[2].1);
    }
}
