//! The test vectors of `docs/contributor/delta-format.md`, read from that page.

mod common;

use common::*;

const SPECIFICATION: &str = include_str!("../../../docs/contributor/delta-format.md");

/// Returns the hexadecimal values of the lines that start with `name:`.
fn list_values(name: &str) -> Vec<Vec<u8>> {
    let values =
        SPECIFICATION.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    values.map(|value| hex::decode(value.replace(' ', "")).unwrap()).collect()
}

#[test]
fn both_decoders_reproduce_the_vectors() {
    let (base, encodings, targets) =
        (&list_values("base")[0], list_values("encoding"), list_values("target"));
    assert_eq!((encodings.len(), targets.len()), (6, 6));
    for (encoding, expected) in encodings.iter().zip(targets) {
        assert_eq!(apply_delta(encoding, base), expected);
        assert_eq!(reference_decoder::decode(encoding, base), expected);
    }
}

#[test]
fn signature_matches_the_vector() {
    let actual = create_signature(&list_values("base")[0]);
    assert_eq!(hex::encode(actual), hex::encode(&list_values("signature")[0]));
}
