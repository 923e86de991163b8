//! Measures what unpacking compressed files before delta encoding would gain and cost.
//!
//! The product does not do this, because stored data would depend on one compressor's output.
//! See `journal/decisions/compressed-formats.md`.
//!
//! `cargo run --release -- DIRECTORY`, with versions at `DIRECTORY/<source>/<file>/<version>`.

mod unpack;

use anyhow::{Context, Result};
use deltastore_delta::{EncodeOptions, encode_delta, encode_snapshot};
use std::collections::BTreeMap;
use std::io::sink;
use std::path::{Path, PathBuf};
use std::time::Duration;
use unpack::{Unpacked, detect_format, unpack_file};

#[derive(Debug, Default)]
struct Totals {
    version_count: usize,
    unpacked_count: usize,
    reproducible_count: usize,
    file_bytes: usize,
    plain_bytes: usize,
    correction_bytes: usize,
    stored_bytes_as_is: u64,
    stored_bytes_unpacked: u64,
    repack_duration: Duration,
    max_repack_duration: Duration,
}

impl Totals {
    fn record_unpacked(&mut self, unpacked: &Unpacked) {
        self.unpacked_count += 1;
        self.reproducible_count += usize::from(unpacked.is_reproducible);
        self.correction_bytes += unpacked.correction_bytes;
        self.stored_bytes_unpacked += unpacked.correction_bytes as u64;
        self.repack_duration += unpacked.repack_duration;
        self.max_repack_duration = self.max_repack_duration.max(unpacked.repack_duration);
    }
}

fn list_directory(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = directory.read_dir().with_context(|| format!("directory {directory:?}"))?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

/// Returns the smaller of a snapshot and a delta.
fn compute_stored_bytes(base: &[u8], target: &[u8]) -> Result<u64> {
    let snapshot = encode_snapshot(&target, &EncodeOptions::FAST, &mut sink())?;
    let delta = encode_delta(&base, &target, &EncodeOptions::FAST, &mut sink())?;
    Ok(snapshot.encoded_bytes.min(delta.encoded_bytes))
}

fn measure_history(directory: &Path, formats: &mut BTreeMap<&str, Totals>) -> Result<()> {
    let (mut previous_file, mut previous_plain) = (Vec::new(), Vec::new());
    for path in list_directory(directory)? {
        let file = std::fs::read(path)?;
        let totals = formats.entry(detect_format(&file)).or_default();
        let unpacked = unpack_file(&file).inspect(|unpacked| totals.record_unpacked(unpacked));
        let plain = unpacked.map_or_else(|_| file.clone(), |unpacked| unpacked.plain);
        totals.version_count += 1;
        totals.file_bytes += file.len();
        totals.plain_bytes += plain.len();
        totals.stored_bytes_as_is += compute_stored_bytes(&previous_file, &file)?;
        totals.stored_bytes_unpacked += compute_stored_bytes(&previous_plain, &plain)?;
        (previous_file, previous_plain) = (file, plain);
    }
    Ok(())
}

fn main() -> Result<()> {
    let directory =
        std::env::args_os().nth(1).context("usage: cargo run --release -- DIRECTORY")?;
    let mut formats = BTreeMap::new();
    for source in list_directory(directory.as_ref())? {
        for history in list_directory(&source)? {
            if history
                .extension()
                .is_some_and(|extension| extension == "blend" || extension == "png")
            {
                measure_history(&history, &mut formats)?;
            }
        }
    }
    formats.iter().for_each(|(format, totals)| println!("{format}: {totals:?}"));
    Ok(())
}
