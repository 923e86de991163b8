//! `IncrementalEncoder` against the encoders that read the whole target.

use deltastore_delta::{
    EncodeOptions, IncrementalEncoder, PART_BYTES, ReadAt, encode_delta, encode_snapshot,
};
use std::sync::Arc;

const PART_LENGTH: usize = PART_BYTES as usize;

fn generate_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

#[test]
fn output_equals_that_of_the_whole_target_for_any_batch_size() {
    let options = EncodeOptions::default();
    for size in [1, PART_LENGTH - 1, PART_LENGTH, PART_LENGTH + 1, 5 * PART_LENGTH + 7] {
        let base = generate_bytes(size + 100);
        let target = [&base[100..][..size / 2], &base[..size - size / 2]].concat();
        let (mut snapshot, mut delta) = (Vec::new(), Vec::new());
        encode_snapshot(&target, &options, &mut snapshot).unwrap();
        encode_delta(&base, &target, &options, &mut delta).unwrap();
        let base: Arc<dyn ReadAt> = Arc::new(base);
        let parts: Vec<_> = target.chunks(PART_LENGTH).collect();
        for (base, expected) in [(None, snapshot), (Some(base), delta)] {
            for batch_size in [1, 4] {
                let mut encoder =
                    IncrementalEncoder::new(base.clone(), size as u64, &options, Vec::new())
                        .unwrap();
                parts
                    .chunks(batch_size)
                    .for_each(|batch| drop(encoder.encode_parts(batch).unwrap()));
                let (actual, hash) = encoder.finish().unwrap();
                assert!(actual == expected, "size={size} batch_size={batch_size}");
                assert_eq!(hash, blake3::hash(&target));
            }
        }
    }
}

#[test]
fn parts_that_do_not_add_up_to_the_target_size_are_refused() {
    let create_encoder =
        || IncrementalEncoder::new(None, 3, &EncodeOptions::default(), Vec::new()).unwrap();
    assert!(create_encoder().encode_parts(&["ab"]).is_err());
    assert!(create_encoder().encode_parts(&["abc", ""]).is_err());
    assert!(create_encoder().finish().is_err());
}
