//! Benchmarks of the codec, with `zstd --patch-from` as the peer. Results are rebuilt and checked.
//! `encode` and `adversarial` need the `zstd` program, and `signature` needs `rsync`.
//!
//! `cargo run --release -p deltastore-delta --example codec_benchmark -- SUITE`

#[path = "../../tests/common/mod.rs"]
mod common;
mod corpus;
mod synthetic;

use deltastore_scheduler::run_serially;
use std::process::ExitCode;
use std::time::Instant;
use zstd::zstd_safe::{CCtx, CParameter, compress_bound};

const USAGE: &str = "usage: codec_benchmark encode | adversarial | read | scale | signature | corpus DIRECTORY [cold]";

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["encode"] => run_serially(synthetic::measure_encoding),
        ["adversarial"] => run_serially(synthetic::measure_adversarial_inputs),
        ["read"] => run_serially(synthetic::measure_reads),
        ["scale"] => synthetic::measure_scaling(),
        ["signature"] => synthetic::measure_signatures(),
        ["corpus", directory] => corpus::measure_corpus(directory.as_ref(), false),
        ["corpus", directory, "cold"] => corpus::measure_corpus(directory.as_ref(), true),
        _ => {
            eprintln!("{USAGE}");
            return ExitCode::from(2);
        }
    }
    ExitCode::SUCCESS
}

/// Returns the result of `run` and its duration in seconds.
fn measure_once<T>(run: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (run(), start.elapsed().as_secs_f64())
}

/// Returns the last result of `run` and the median duration in seconds.
fn measure_median<T>(run_count: usize, mut run: impl FnMut() -> T) -> (T, f64) {
    let mut durations: Vec<_> = (1..run_count).map(|_| measure_once(&mut run).1).collect();
    let (result, duration) = measure_once(run);
    durations.push(duration);
    durations.sort_by(f64::total_cmp);
    (result, durations[run_count / 2])
}

/// Returns the size of `zstd --patch-from`, with the parameters that the zstd program selects.
fn compute_zstd_patch_size(base: &[u8], target: &[u8], level: i32) -> usize {
    /// The program enables long-distance matching above the chain log of level 3.
    const SHORT_WINDOW_LOG_MAX: u32 = 16;
    let window_log = (base.len().max(target.len()).max(512).ilog2() + 1).min(31);
    let mut context = CCtx::create();
    context.set_parameter(CParameter::CompressionLevel(level)).unwrap();
    context.set_parameter(CParameter::WindowLog(window_log)).unwrap();
    context
        .set_parameter(CParameter::EnableLongDistanceMatching(window_log > SHORT_WINDOW_LOG_MAX))
        .unwrap();
    context.ref_prefix(base).unwrap();
    context.compress2(&mut Vec::with_capacity(compress_bound(target.len())), target).unwrap()
}
