//! Sizes and times on real histories laid out as `DIRECTORY/<source>/<file>/<version>`.

use crate::common::{apply_delta, open_chain, read_all};
use crate::{compute_zstd_patch_size, measure_once, run_serially};
use deltastore_delta::{EncodeOptions, encode_delta, encode_snapshot};

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

const DEPTH_MAX: usize = 16;
const COLUMNS: [&str; 7] =
    ["logical kB", "first kB", "deltas kB", "zstd deltas kB", "encode ms", "zstd ms", "read ms"];
type Totals = [f64; COLUMNS.len()];

fn list_directory(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

/// Encodes each version against its predecessor, and reads it through at most `DEPTH_MAX` deltas.
fn measure_history(directory: &Path, options: &EncodeOptions) -> (Totals, Vec<[f64; 2]>) {
    let mut read_durations = Vec::new();
    let versions: Vec<_> =
        list_directory(directory).iter().map(|path| std::fs::read(path).unwrap()).collect();
    let mut snapshot = Vec::new();
    encode_snapshot(&versions[0], options, &mut snapshot).unwrap();
    let mut totals = [versions[0].len() as f64, snapshot.len() as f64, 0.0, 0.0, 0.0, 0.0, 0.0];
    let mut encodings = vec![snapshot];
    for [base, target] in versions.array_windows() {
        let mut delta = Vec::new();
        let (_, encode_s) = run_serially(|| {
            measure_once(|| encode_delta(base, target, options, &mut delta).unwrap())
        });
        let (zstd_bytes, zstd_s) =
            measure_once(|| compute_zstd_patch_size(base, target, options.compression_level));
        assert!(apply_delta(&delta, base) == *target);
        let delta_bytes = delta.len();
        encodings.insert(0, delta);
        let mut read_s = 0.0;
        if encodings.len() <= DEPTH_MAX + 1 {
            let measure_read = || {
                let chain = open_chain(&encodings, None).unwrap();
                let (actual, seconds) = measure_once(|| read_all(&chain).unwrap());
                assert!(actual == *target);
                seconds
            };
            read_s = run_serially(measure_read);
            read_durations.push([read_s, measure_read()]);
        }
        let sizes = [target.len(), 0, delta_bytes, zstd_bytes].map(|size| size as f64);
        let durations = [encode_s, zstd_s, read_s].map(|seconds| seconds * 1e6);
        totals
            .iter_mut()
            .zip(sizes.iter().chain(&durations))
            .for_each(|(total, value)| *total += value);
    }
    (totals, read_durations)
}

pub fn measure_corpus(directory: &Path, is_cold: bool) {
    let options = if is_cold { EncodeOptions::COLD } else { EncodeOptions::FAST };
    let histories: Vec<_> =
        list_directory(directory).iter().flat_map(|source| list_directory(source)).collect();
    let results = histories.iter().map(|path| measure_history(path, &options));
    let mut rows = BTreeMap::<_, Totals>::new();
    let mut read_durations = Vec::new();
    for (path, (totals, durations)) in histories.iter().zip(results) {
        read_durations.extend(durations);
        for name in [path.extension().unwrap_or_default().to_string_lossy(), "~total".into()] {
            rows.entry(name)
                .or_default()
                .iter_mut()
                .zip(totals)
                .for_each(|(sum, value)| *sum += value);
        }
    }
    println!("{:8}{}", "format", COLUMNS.map(|name| format!("{name:>16}")).concat());
    for (name, totals) in rows {
        println!("{name:8}{}", totals.map(|value| format!("{:16.0}", value / 1e3)).concat());
    }
    for (index, name) in ["one core", "all cores"].into_iter().enumerate() {
        read_durations.sort_by(|left, right| left[index].total_cmp(&right[index]));
        let [p50, p90, p99] = [50, 90, 99]
            .map(|percent| read_durations[read_durations.len() * percent / 100][index] * 1e3);
        println!(
            "read of a version at depth 1 to {DEPTH_MAX}, {name}: p50 {p50:.2} ms, p90 {p90:.2} ms, p99 {p99:.2} ms"
        );
    }
}
