//! Seeded mutation fuzzing of the decoders, and the classification of their errors.

mod common;

use common::reference_decoder::{take_bytes, take_varint};
use common::*;
use deltastore_delta::{
    Chain, DeltaError, EncodeOptions, Encoding, ReadAt, Result, Signature, compute_hash,
};
use rand::Rng;
use rand::rngs::SmallRng;
use std::alloc::{GlobalAlloc, Layout, System};
use std::io;
use std::sync::Arc;

const ALLOCATION_BYTES_MAX: usize = 32 * MIB;

/// Fails, and so aborts the test, on an allocation above `ALLOCATION_BYTES_MAX`.
struct BoundedAllocator;

// SAFETY: every request goes to the system allocator unchanged, or is refused with a null pointer.
unsafe impl GlobalAlloc for BoundedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > ALLOCATION_BYTES_MAX {
            return std::ptr::null_mut();
        }
        // SAFETY: the caller upholds the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `pointer` came from `System.alloc` with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: BoundedAllocator = BoundedAllocator;

fn mutate_bytes(rng: &mut SmallRng, original: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        // Headers and tables are at the ends, so half of the mutations are near an end.
        let distance =
            rng.random_range(0..=bytes.len()) >> (rng.random_range(0..2) * rng.random_range(0..12));
        let index = if rng.random() { distance } else { bytes.len() - distance };
        match (rng.random_range(0..8), bytes.get_mut(index)) {
            (0..3, Some(byte)) => *byte ^= 1 << rng.random_range(0..8),
            (3, Some(byte)) => *byte = [0, 1, 0x7f, 0x80, 0xff][rng.random_range(0..5)],
            (4, Some(_)) => drop(bytes.remove(index)),
            (5, _) => bytes.truncate(index),
            (6, _) => drop(bytes.splice(index..index, vec![0xff; rng.random_range(1..10)])),
            _ => bytes.insert(index, rng.random()),
        }
    }
    bytes
}

fn create_small_history(
    rng: &mut SmallRng,
    seed: u64,
    size: usize,
) -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
    let kind = DATA_KINDS[seed as usize % DATA_KINDS.len()];
    create_history(generate_data(rng, kind, size), 2, |base| mutate_content(rng, kind, base))
}

fn assert_corrupt_link<T>(result: Result<T>, expected: usize) {
    match result.map(drop) {
        Err(DeltaError::Corrupt { link_index, .. }) => assert_eq!(link_index, Some(expected)),
        other => panic!("expected corruption of link {expected}, got {other:?}"),
    }
}

#[test]
fn damage_is_detected_and_never_yields_wrong_bytes() {
    for seed in 0..60 {
        let rng = &mut create_rng(seed);
        let (size, mutation_count) =
            if seed < 54 { (seed as usize * 300, 500) } else { (MIB + 50_000, 100) };
        let (versions, encodings) = create_small_history(rng, seed, size);
        for _ in 0..mutation_count {
            let (mut damaged, index) = (encodings.clone(), rng.random_range(0..encodings.len()));
            damaged[index] = mutate_bytes(rng, &encodings[index]);
            let is_valid =
                open_link(&damaged[index]).and_then(|link| link.verify_checksums()).is_ok();
            assert_eq!(is_valid, damaged == encodings, "seed {seed}");
            match open_chain(&damaged, None).and_then(|chain| read_all(&chain)) {
                Ok(actual) => assert!(actual == versions[0], "seed {seed}"),
                Err(error) => assert!(error.is_corrupt(), "seed {seed}: {error}"),
            }
        }
    }
}

/// Runs every operation that decodes `chain`, and returns whether a read succeeded.
fn exercise_chain(chain: &Chain) -> bool {
    let content = read_all(chain);
    let estimates = chain.estimate_composed_sizes();
    let composed = chain.compose(2, &EncodeOptions::default(), &mut io::sink());
    let errors = [content.as_ref().err(), estimates.as_ref().err(), composed.as_ref().err()];
    assert!(errors.into_iter().flatten().all(DeltaError::is_corrupt), "{errors:?}");
    content.is_ok()
}

#[test]
fn forged_heads_with_valid_checksums_are_handled() {
    let mut accepted_count = 0;
    for seed in 0..60 {
        let rng = &mut create_rng(seed);
        let (_, encodings) = create_small_history(rng, seed, 200 + seed as usize * 200);
        for _ in 0..600 {
            let (mut forged, index) = (encodings.clone(), rng.random_range(0..encodings.len()));
            let input = &mut &encodings[index][..];
            let (tag, size, head_length) =
                (take_bytes(input, 1)[0], take_varint(input), take_varint(input));
            let head = mutate_bytes(rng, take_bytes(input, head_length));
            forged[index] = assemble_encoding(tag, size, &head, &input[4..]);
            accepted_count +=
                usize::from(open_chain(&forged, None).is_ok_and(|chain| exercise_chain(&chain)));
        }
    }
    assert!(accepted_count > 100, "only {accepted_count} forged encodings passed validation");
}

#[test]
fn forged_compressed_frames_with_valid_checksums_are_handled() {
    let rng = &mut create_rng(1);
    let content = generate_data(rng, DataKind::Text, 5000);
    let frame = zstd::bulk::compress(&content, 3).unwrap();
    for _ in 0..10_000 {
        let body = mutate_bytes(rng, &frame);
        let head =
            [&[0][..], &encode_varint(body.len()), &crc32fast::hash(&body).to_le_bytes()].concat();
        let chain =
            open_chain(&[assemble_encoding(0x10, content.len(), &head, &body)], None).unwrap();
        assert!(read_all(&chain).err().is_none_or(|error| error.is_corrupt()));
    }
}

#[test]
fn forged_signatures_are_refused_or_usable() {
    let rng = &mut create_rng(2);
    let base = generate_data(rng, DataKind::Text, 3000);
    let (signature, target) = (create_signature(&base), mutate_content(rng, DataKind::Text, &base));
    for _ in 0..10_000 {
        let damaged = mutate_bytes(rng, &signature);
        assert_eq!(Signature::parse(&damaged).is_ok(), damaged == signature);
        let mut forged = mutate_bytes(rng, &signature[..signature.len() - 4]);
        forged.extend(crc32fast::hash(&forged).to_le_bytes());
        if Signature::parse(&forged).is_ok() {
            let (delta, hash) = create_signature_delta(&forged, &target);
            assert_eq!(hash, blake3::hash(&target));
            open_link(&delta).unwrap().verify_checksums().unwrap();
        }
    }
}

#[test]
fn huge_declared_sizes_and_unknown_versions_are_refused() {
    for (encoding, expected) in [
        (assemble_encoding(0x10, 1 << 40, &[], &[]), "cannot hold 1048576 windows"),
        (assemble_encoding(0x10, 1 << 62, &[], &[]), "target size"),
        (assemble_encoding(0x30, 0, &[], &[]), "format version is 3"),
    ] {
        let message = open_link(&encoding).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn errors_name_the_damaged_link_also_through_a_nested_chain() {
    let rng = &mut create_rng(3);
    let first = generate_data(rng, DataKind::Random, 5000);
    let (versions, mut encodings) = create_history(first, 2, |base| [base, b"suffix"].concat());
    assert_corrupt_link(open_chain(&encodings[..2], None), 1);
    assert_corrupt_link(
        read_all(&open_chain(&encodings[..2], Some(&versions[2][..100])).unwrap()),
        1,
    );

    encodings[2][2500] ^= 1;
    assert_corrupt_link(compute_hash(&open_chain(&encodings, None).unwrap()), 2);
    let base = Arc::new(open_chain(&encodings[1..], None).unwrap());
    let chain = Chain::new(vec![open_link(&encodings[0]).unwrap()], Some(base)).unwrap();
    assert_corrupt_link(compute_hash(&chain), 2);
}

struct FailingSource;

impl ReadAt for FailingSource {
    fn get_length(&self) -> u64 {
        3 * MIB as u64
    }

    fn read_exact_at(&self, _: &mut [u8], _: u64) -> io::Result<()> {
        Err(io::ErrorKind::PermissionDenied.into())
    }
}

#[test]
fn io_failures_are_not_corruption() {
    let base = vec![1; 1000];
    let link = open_link(&create_delta(&base, &base)).unwrap();
    let chain = Chain::new(vec![link], Some(Arc::new(FailingSource))).unwrap();
    let options = EncodeOptions::default();
    for error in [
        Encoding::open(Arc::new(FailingSource)).unwrap_err(),
        compute_hash(&chain).unwrap_err(),
        chain.read_range(999, &mut [0; 2]).unwrap_err(),
        deltastore_delta::encode_snapshot(&FailingSource, &options, &mut io::sink()).unwrap_err(),
        deltastore_delta::encode_snapshot(&vec![0; 3 * MIB], &options, &mut &mut [0; 10][..])
            .unwrap_err(),
    ] {
        assert!(matches!(error, DeltaError::Io(_)), "{error}");
    }
}
