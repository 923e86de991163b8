//! Seeded inputs and helpers shared by the tests and the benchmark.
#![allow(dead_code, reason = "each binary uses a subset")]

pub mod reference_decoder;

use deltastore_delta::{
    Chain, EncodeOptions, Encoding, ReadAt, Result, Signature, encode_delta, encode_from_signature,
    encode_snapshot, write_signature,
};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use std::sync::Arc;

pub const MIB: usize = 1 << 20;

pub fn create_rng(seed: u64) -> SmallRng {
    SmallRng::seed_from_u64(seed)
}

#[derive(Clone, Copy, Debug)]
pub enum DataKind {
    Random,
    /// Random bytes with 4 bits of entropy each.
    HalfCompressible,
    Text,
    /// 16-byte records of slowly increasing 16-bit fields.
    Records,
    Zeros,
    Periodic,
}

pub const DATA_KINDS: [DataKind; 6] = [
    DataKind::Random,
    DataKind::HalfCompressible,
    DataKind::Text,
    DataKind::Records,
    DataKind::Zeros,
    DataKind::Periodic,
];

pub fn generate_data(rng: &mut SmallRng, kind: DataKind, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    match kind {
        DataKind::Random => rng.fill_bytes(&mut bytes),
        DataKind::HalfCompressible => {
            rng.fill_bytes(&mut bytes);
            bytes.iter_mut().for_each(|byte| *byte &= 0xf);
        }
        DataKind::Text => {
            bytes.clear();
            while bytes.len() < length {
                let name =
                    ["position", "rotation", "material", "collision_layer"][rng.random_range(0..4)];
                let (id, value) = (rng.random_range(0..100_000), rng.random::<f32>());
                bytes.extend(format!("[node id={id} type=\"Mesh\"]\n  {name} = {value}\n").bytes());
            }
            bytes.truncate(length);
        }
        DataKind::Records => {
            let mut fields = [0u16; 8];
            for (index, field) in bytes.chunks_exact_mut(2).enumerate() {
                fields[index % 8] =
                    fields[index % 8].wrapping_add(rng.random_range(0..1 << (index % 8)));
                field.copy_from_slice(&fields[index % 8].to_le_bytes());
            }
        }
        DataKind::Zeros => {}
        DataKind::Periodic => {
            let period = rng.random_range(1..5000);
            let pattern = generate_data(rng, DataKind::Random, period);
            bytes
                .chunks_mut(period)
                .for_each(|chunk| chunk.copy_from_slice(&pattern[..chunk.len()]));
        }
    }
    bytes
}

/// Applies `edit_count` overwrites, inserts and deletes of `edit_bytes` each, one per equal section.
pub fn apply_edits(
    rng: &mut SmallRng,
    kind: DataKind,
    base: &[u8],
    edit_count: usize,
    edit_bytes: usize,
) -> Vec<u8> {
    let mut target = Vec::with_capacity(base.len() + edit_count * edit_bytes);
    for section in base.chunks(base.len().div_ceil(edit_count).max(1)) {
        let length = edit_bytes.min(section.len());
        let start = rng.random_range(0..=section.len() - length);
        let (removed, added) = [(length, length), (0, length), (length, 0)][rng.random_range(0..3)];
        target.extend_from_slice(&section[..start]);
        target.extend(generate_data(rng, kind, added));
        target.extend_from_slice(&section[start + removed..]);
    }
    target
}

/// Applies a random number of edits of every kind, including moves and per-record changes.
pub fn mutate_content(rng: &mut SmallRng, kind: DataKind, base: &[u8]) -> Vec<u8> {
    let mut target = base.to_vec();
    for _ in 0..rng.random_range(0..12) {
        let start = rng.random_range(0..=target.len());
        let max_length = (target.len() - start) >> rng.random_range(1..10);
        let range = start..start + rng.random_range(0..=max_length);
        match rng.random_range(0..5) {
            0 => drop(target.drain(range)),
            1 => drop(target.splice(start..start, generate_data(rng, kind, range.len() + 1))),
            2 => drop(target.splice(range.clone(), generate_data(rng, kind, range.len()))),
            3 => {
                let (block, destination) =
                    (target[range].to_vec(), rng.random_range(0..=target.len()));
                target.splice(destination..destination, block);
            }
            _ => {
                let (step, increment) = (rng.random_range(2..70), rng.random());
                target[range]
                    .iter_mut()
                    .step_by(step)
                    .for_each(|byte| *byte = byte.wrapping_add(increment));
            }
        }
    }
    target
}

/// A source that does not expose its bytes as a slice, like a file.
pub struct OpaqueSource<T>(pub T);

impl<T: ReadAt> ReadAt for OpaqueSource<T> {
    fn get_length(&self) -> u64 {
        self.0.get_length()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> std::io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
}

pub fn create_snapshot(target: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    let summary = encode_snapshot(&target, &EncodeOptions::default(), &mut output).unwrap();
    assert_eq!((summary.encoded_bytes, summary.copied_bytes), (output.len() as u64, 0));
    output
}

pub fn create_delta(base: &[u8], target: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    let summary = encode_delta(&base, &target, &EncodeOptions::default(), &mut output).unwrap();
    assert_eq!(summary.encoded_bytes, output.len() as u64);
    output
}

pub fn create_signature(base: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    write_signature(&base, &mut output).unwrap();
    output
}

pub fn create_signature_delta(signature: &[u8], target: &[u8]) -> (Vec<u8>, blake3::Hash) {
    let (signature, mut output) = (Signature::parse(signature).unwrap(), Vec::new());
    let (_, hash) =
        encode_from_signature(&signature, &target, &EncodeOptions::default(), &mut output).unwrap();
    (output, hash)
}

pub fn open_link(encoding: &[u8]) -> Result<Arc<Encoding>> {
    Ok(Arc::new(Encoding::open(Arc::new(OpaqueSource(encoding.to_vec())))?))
}

/// Opens `encodings`, target first.
pub fn open_chain(encodings: &[impl AsRef<[u8]>], base: Option<&[u8]>) -> Result<Chain> {
    let links =
        encodings.iter().map(|encoding| open_link(encoding.as_ref())).collect::<Result<_>>()?;
    Chain::new(links, base.map(|base| Arc::new(OpaqueSource(base.to_vec())) as _))
}

pub fn read_all(chain: &Chain) -> Result<Vec<u8>> {
    let mut output = vec![0xaa; chain.get_length() as usize];
    chain.read_range(0, &mut output)?;
    Ok(output)
}

pub fn apply_delta(delta: &[u8], base: &[u8]) -> Vec<u8> {
    read_all(&open_chain(&[delta], Some(base)).unwrap()).unwrap()
}

/// Returns the versions of a history and their encodings, both newest first. The last encoding is
/// a snapshot.
pub fn create_history(
    first: Vec<u8>,
    depth: usize,
    mut edit: impl FnMut(&[u8]) -> Vec<u8>,
) -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
    let mut encodings = vec![create_snapshot(&first)];
    let mut versions = vec![first];
    for _ in 0..depth {
        let next = edit(&versions[0]);
        encodings.insert(0, create_delta(&versions[0], &next));
        versions.insert(0, next);
    }
    (versions, encodings)
}

/// Inputs that defeat simple delta encoders.
#[derive(Clone, Copy, Debug)]
pub enum Adversary {
    PrependedMib,
    ShuffledBlocks,
    IncrementedFields,
    RandomizedFields,
    ZeroRuns,
    RepeatingPattern,
    UnrelatedRandom,
    UnrelatedText,
}

pub const ADVERSARIES: [Adversary; 8] = [
    Adversary::PrependedMib,
    Adversary::ShuffledBlocks,
    Adversary::IncrementedFields,
    Adversary::RandomizedFields,
    Adversary::ZeroRuns,
    Adversary::RepeatingPattern,
    Adversary::UnrelatedRandom,
    Adversary::UnrelatedText,
];

/// Returns a base of `size` bytes and a target.
pub fn generate_adversarial_pair(
    rng: &mut SmallRng,
    adversary: Adversary,
    size: usize,
) -> (Vec<u8>, Vec<u8>) {
    let kind = match adversary {
        Adversary::ZeroRuns => DataKind::Zeros,
        Adversary::RepeatingPattern => DataKind::Periodic,
        Adversary::UnrelatedText => DataKind::Text,
        _ => DataKind::Random,
    };
    let mut base = generate_data(rng, kind, size);
    let target = match adversary {
        Adversary::PrependedMib => [&generate_data(rng, kind, MIB)[..], &base].concat(),
        Adversary::ShuffledBlocks => {
            let mut blocks: Vec<_> = base.chunks(4096).collect();
            rand::seq::SliceRandom::shuffle(&mut blocks[..], rng);
            blocks.concat()
        }
        Adversary::IncrementedFields => map_record_fields(&base, |field| field.wrapping_add(1)),
        Adversary::RandomizedFields => map_record_fields(&base, |_| rng.random()),
        Adversary::ZeroRuns | Adversary::RepeatingPattern => {
            let target = apply_edits(rng, DataKind::Random, &base, size >> 16, 7);
            base = apply_edits(rng, DataKind::Random, &base, size >> 16, 7);
            target
        }
        Adversary::UnrelatedRandom | Adversary::UnrelatedText => generate_data(rng, kind, size),
    };
    (base, target)
}

/// Replaces one 32-bit field in every 64-byte record.
fn map_record_fields(base: &[u8], mut map: impl FnMut(u32) -> u32) -> Vec<u8> {
    let mut target = base.to_vec();
    for record in target.chunks_exact_mut(64) {
        let field = record[20..].first_chunk_mut().unwrap();
        *field = map(u32::from_le_bytes(*field)).to_le_bytes();
    }
    target
}

pub fn encode_varint(value: usize) -> Vec<u8> {
    if value < 0x80 {
        vec![value as u8]
    } else {
        [vec![value as u8 | 0x80], encode_varint(value >> 7)].concat()
    }
}

/// Builds a single-window encoding whose head checksum is valid.
pub fn assemble_encoding(tag: u8, size: usize, head: &[u8], body: &[u8]) -> Vec<u8> {
    let checksum = reference_decoder::compute_checksum(tag, size, 0, head);
    [&[tag][..], &encode_varint(size), &encode_varint(head.len()), head, &checksum, body].concat()
}
