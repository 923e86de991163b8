//! Benchmarks on generated contents.

use crate::common::*;
use crate::{compute_zstd_patch_size, measure_median, measure_once};
use deltastore_delta::{Chain, Encoding, compute_hash};
use rand::Rng;
use rand::rngs::SmallRng;
use std::sync::Arc;

const REALISTIC_KINDS: [DataKind; 4] =
    [DataKind::Random, DataKind::HalfCompressible, DataKind::Text, DataKind::Records];

/// Changes 2% of `base` in 100 ranges.
fn edit_two_percent(rng: &mut SmallRng, kind: DataKind, base: &[u8]) -> Vec<u8> {
    apply_edits(rng, kind, base, 100, base.len() / 5000)
}

fn compute_gb_per_s(byte_count: usize, seconds: f64) -> f64 {
    byte_count as f64 / seconds / 1e9
}

/// Writes the files `base` and `target`, and returns a function that runs `command_line` beside
/// them and returns its standard output.
fn prepare_peer(
    command_line: &'static str,
    base: &[u8],
    target: &[u8],
) -> impl Fn() -> Vec<u8> + use<> {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("base"), base).unwrap();
    std::fs::write(directory.path().join("target"), target).unwrap();
    move || {
        let mut words = command_line.split(' ');
        let mut command = std::process::Command::new(words.next().unwrap());
        let output = command.args(words).current_dir(&directory).output().expect(command_line);
        assert!(output.status.success(), "{command_line}: {output:?}");
        output.stdout
    }
}

/// Prints speed and size, also as ratios to the zstd library and to the zstd program.
fn compare_with_zstd(name: &str, base: &[u8], target: &[u8]) {
    let run_count = (64 * MIB / base.len()).clamp(3, 51) | 1;
    let (delta, seconds) = measure_median(run_count, || create_delta(base, target));
    assert!(apply_delta(&delta, base) == target);
    let library = measure_median(run_count, || compute_zstd_patch_size(base, target, 3));
    let run_zstd =
        prepare_peer("zstd -3 -qc --single-thread --patch-from base target", base, target);
    let program = measure_median(3, || run_zstd().len());
    let [library, program] = [library, program].map(|(peer_bytes, peer_s)| {
        format!(
            "{:.1}x speed {:.3}x size",
            peer_s / seconds,
            delta.len() as f64 / peer_bytes as f64
        )
    });
    let speed = compute_gb_per_s(target.len(), seconds);
    println!(
        "{name} {} KiB: {speed:.2} GB/s, {} B; library {library}; program {program}",
        base.len() >> 10,
        delta.len()
    );
}

pub fn measure_encoding() {
    let rng = &mut create_rng(1);
    for kind in REALISTIC_KINDS {
        for size in [1 << 10, 32 << 10, 2 * MIB, 16 * MIB, 256 * MIB] {
            let base = generate_data(rng, kind, size);
            let edit_count = (size >> 13).clamp(1, 100);
            let target = apply_edits(rng, kind, &base, edit_count, size / 50 / edit_count);
            compare_with_zstd(&format!("{kind:?}"), &base, &target);
        }
    }
}

pub fn measure_adversarial_inputs() {
    for adversary in ADVERSARIES {
        for size in [8 * MIB, 80 * MIB] {
            let (base, target) = generate_adversarial_pair(&mut create_rng(2), adversary, size);
            compare_with_zstd(&format!("{adversary:?}"), &base, &target);
        }
    }
}

fn share_encodings(encodings: Vec<Vec<u8>>) -> Vec<Arc<OpaqueSource<Vec<u8>>>> {
    encodings.into_iter().map(|encoding| Arc::new(OpaqueSource(encoding))).collect()
}

fn open_shared(sources: &[Arc<OpaqueSource<Vec<u8>>>], base: Option<Vec<u8>>) -> Chain {
    let links = sources.iter().map(|source| Arc::new(Encoding::open(source.clone()).unwrap()));
    Chain::new(links.collect(), base.map(|base| Arc::new(base) as _)).unwrap()
}

/// Reads a version at depth 16, including BLAKE3, with each read strategy.
pub fn measure_reads() {
    let rng = &mut create_rng(3);
    for (kind, size, edit_count) in [
        (DataKind::Random, 32 << 10, 4),
        (DataKind::Random, 32 << 10, 100),
        (DataKind::Random, 2 * MIB, 100),
        (DataKind::Random, 2 * MIB, 1000),
        (DataKind::Random, 2 * MIB, 10_000),
        (DataKind::Random, 256 * MIB, 100),
        (DataKind::HalfCompressible, 256 * MIB, 100),
    ] {
        let first = generate_data(rng, kind, size);
        let (target, encodings) = create_long_history(first, |base| {
            apply_edits(rng, kind, base, edit_count, size / 64 / edit_count)
        });
        let (sources, run_count) =
            (share_encodings(encodings), (64 * MIB / size).clamp(3, 201) | 1);
        let (expected, hash_s) =
            measure_median(run_count, || compute_hash(&OpaqueSource(&target)).unwrap());
        print!(
            "{kind:?} {} KiB, {edit_count} edits, GB/s: copy+hash {:.2}",
            size >> 10,
            compute_gb_per_s(size, hash_s)
        );
        let report = |name: &str, read: &dyn Fn() -> blake3::Hash| {
            let (actual, seconds) = measure_median(run_count, read);
            assert_eq!(actual, expected);
            print!(", {name} {:.2}", compute_gb_per_s(size, seconds));
        };
        report("default", &|| compute_hash(&open_shared(&sources, None)).unwrap());
        for threshold in [0, 512, 2048] {
            let read = || {
                compute_hash(&open_shared(&sources, None).with_switch_threshold(threshold)).unwrap()
            };
            report(&format!("switch@{threshold}"), &read);
        }
        report("sequential", &|| {
            let apply = |base, link| Some(read_all(&open_shared(link, base)).unwrap());
            blake3::hash(&sources.chunks(1).rev().fold(None, apply).unwrap())
        });
        println!();
    }
}

/// Returns the version at depth 16 and its encodings, keeping two versions in memory.
fn create_long_history(
    mut content: Vec<u8>,
    mut edit: impl FnMut(&[u8]) -> Vec<u8>,
) -> (Vec<u8>, Vec<Vec<u8>>) {
    let mut encodings = vec![create_snapshot(&content)];
    for _ in 0..16 {
        let next = edit(&content);
        encodings.insert(0, create_delta(&content, &next));
        content = next;
    }
    (content, encodings)
}

/// Compares 200 MB with 2 GB on all cores. Needs about 7 GB of memory.
pub fn measure_scaling() {
    let rng = &mut create_rng(4);
    for kind in [DataKind::Random, DataKind::HalfCompressible] {
        for size in [200_000_000, 2_000_000_000] {
            let first = generate_data(rng, kind, size);
            let (content, encodings) =
                create_long_history(first, |base| edit_two_percent(rng, kind, base));
            let sources = share_encodings(encodings);
            let (hash, read_s) =
                measure_median(3, || compute_hash(&open_shared(&sources, None)).unwrap());
            assert_eq!(hash, compute_hash(&content).unwrap());
            let mut range_durations: Vec<_> =
                (0..200).map(|_| measure_range_read(rng, &sources, &content)).collect();
            range_durations.sort_by(f64::total_cmp);
            let next = edit_two_percent(rng, kind, &content);
            let (_, encode_s) = measure_median(3, || {
                let (base, options) = (open_shared(&sources, None), Default::default());
                deltastore_delta::encode_delta(&base, &next, &options, &mut std::io::sink())
                    .unwrap()
            });
            let (_, estimate_s) = measure_median(3, || {
                open_shared(&sources, None).estimate_composed_sizes().unwrap()
            });
            let (_, compose_s) = measure_median(3, || {
                open_shared(&sources, None)
                    .compose(16, &Default::default(), &mut std::io::sink())
                    .unwrap()
            });
            println!(
                "{kind:?} {} MB, depth 16: read+hash {read_s:.3} s, encode against it {encode_s:.3} s, estimate {estimate_s:.3} s, compose {compose_s:.3} s, open + 1 MiB p50 {:.2} ms, max {:.2} ms",
                size / 1_000_000,
                range_durations[100] * 1e3,
                range_durations[199] * 1e3,
            );
        }
    }
}

fn measure_range_read(
    rng: &mut SmallRng,
    sources: &[Arc<OpaqueSource<Vec<u8>>>],
    expected: &[u8],
) -> f64 {
    let (offset, mut actual) = (rng.random_range(0..expected.len() - MIB), vec![0; MIB]);
    let ((), seconds) =
        measure_once(|| open_shared(sources, None).read_range(offset as u64, &mut actual).unwrap());
    assert!(expected[offset..].starts_with(&actual));
    seconds
}

pub fn measure_signatures() {
    let rng = &mut create_rng(5);
    for kind in [DataKind::Random, DataKind::HalfCompressible] {
        let base = generate_data(rng, kind, 256 * MIB);
        let target = edit_two_percent(rng, kind, &base);
        let (signature, signature_s) = measure_median(5, || create_signature(&base));
        let ((delta, _), encode_s) =
            measure_median(5, || create_signature_delta(&signature, &target));
        assert!(apply_delta(&delta, &base) == target);
        println!(
            "{kind:?}: signature {} B in {signature_s:.3} s, delta {} B in {encode_s:.3} s, total {} B",
            signature.len(),
            delta.len(),
            signature.len() + delta.len(),
        );
        if matches!(kind, DataKind::Random) {
            let report = prepare_peer("rsync --no-whole-file -Iv target base", &base, &target)();
            let report = String::from_utf8_lossy(&report);
            println!("rsync: {}", report.lines().find(|line| line.starts_with("sent")).unwrap());
        }
    }
}
