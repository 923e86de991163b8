//! Measures the bytes and the CPU time of token deltas on version histories.
//!
//! ```sh
//! cargo run --release -p deltastore-delta --example token_benchmark -- DIRECTORY...
//! ```
//!
//! Each directory holds the versions of one file. Every result is checked against its hash.

use cpu_time::ProcessTime;
use deltastore_delta::{
    Chain, EncodeOptions, Encoding, ReadAt, compute_hash, derive_delta, encode_delta,
    encode_snapshot, try_token_delta,
};
use std::path::Path;
use std::sync::Arc;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const OPTIONS: &EncodeOptions = &EncodeOptions::FAST;
const VERSION_COUNT_MAX: usize = 17;

/// Returns the result of `operation`, and the CPU time of all threads in ms.
fn measure_time<T>(operation: impl FnOnce() -> Result<T>) -> Result<(T, u64)> {
    let start_time = ProcessTime::now();
    Ok((operation()?, start_time.elapsed().as_millis() as u64))
}

fn open_link(bytes: Vec<u8>) -> Result<Arc<Encoding>> {
    Ok(Arc::new(Encoding::open(Arc::new(bytes))?))
}

fn encode_edit(base: &Arc<dyn ReadAt>, target: &Arc<dyn ReadAt>) -> Result<Arc<Encoding>> {
    let mut delta = Vec::new();
    if !try_token_delta(base, target, None, OPTIONS, &mut delta)? {
        delta.clear();
        encode_delta(base, target, OPTIONS, &mut delta)?;
    }
    open_link(delta)
}

/// Returns the CPU time of a read with its hash.
fn measure_read(chain: Chain, expected: &dyn ReadAt) -> Result<u64> {
    let (hash, time_ms) = measure_time(|| Ok(compute_hash(&chain)?))?;
    assert_eq!(hash, compute_hash(expected)?);
    Ok(time_ms)
}

fn print_history(directory: &Path) -> Result<()> {
    let paths = std::fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<Result<Vec<_>>>()?;
    paths.sort();
    let read_version = |path| Ok(Arc::new(std::fs::read(path)?) as Arc<dyn ReadAt>);
    let versions = paths.iter().take(VERSION_COUNT_MAX).map(read_version);
    let (versions, mut snapshot) = (versions.collect::<Result<Vec<_>>>()?, Vec::new());
    encode_snapshot(&versions[0], OPTIONS, &mut snapshot)?;
    let (mut links, mut totals) = (vec![open_link(snapshot)?], [0; 3]);
    for (base, target) in versions.iter().zip(&versions[1..]) {
        let (link, encode_ms) = measure_time(|| encode_edit(base, target))?;
        let apply_ms = measure_read(Chain::new(vec![link.clone()], Some(base.clone()))?, target)?;
        let values = [link.get_encoded_size() / 1000, encode_ms, apply_ms];
        totals.iter_mut().zip(values).for_each(|(total, value)| *total += value);
        links.insert(0, link);
    }
    let depth = versions.len() - 1;
    print!("| {} |", directory.file_name().unwrap_or_default().display());
    totals.iter().for_each(|total| print!(" {} |", total / depth as u64));
    let chain = Chain::new(links.clone(), None)?;
    let share = chain.count_tokenized_bytes()? as f64 / chain.get_target_size() as f64;
    print!(" {} | {share:.2} |", measure_read(chain, &versions[depth])?);
    for [base, target] in [[depth.saturating_sub(3), depth], [depth, depth.saturating_sub(3)]] {
        let (mut delta, shared_count) = (Vec::new(), base.min(target) + 1);
        let [base_links, target_links] = [base, target].map(|index| &links[depth - index..]);
        let derive =
            || Ok(derive_delta(base_links, target_links, shared_count, OPTIONS, &mut delta)?);
        let (summary, time_ms) = measure_time(derive)?;
        measure_read(
            Chain::new(vec![open_link(delta)?], Some(versions[base].clone()))?,
            &versions[target],
        )?;
        print!(" {} / {time_ms} |", summary.encoded_bytes / 1000);
    }
    println!();
    Ok(())
}

fn main() -> Result<()> {
    println!(
        "| file | delta kB | encode ms | apply ms | read of the last ms | tokenized / size \
         | three forward kB / ms | three back kB / ms |"
    );
    std::env::args_os().skip(1).try_for_each(|directory| print_history(Path::new(&directory)))
}
