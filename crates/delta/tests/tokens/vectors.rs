//! The test vectors of `docs/contributor/token-format.md`, read from that page.

use crate::common::apply_delta;
use crate::reference;

const SPECIFICATION: &str = include_str!("../../../../docs/contributor/token-format.md");

#[test]
fn both_decoders_reproduce_the_vectors() {
    let vectors = Vec::from_iter(
        SPECIFICATION.split("```").filter_map(|block| block.strip_prefix("text\nbase:")),
    );
    assert_eq!(vectors.len(), 4);
    for vector in vectors {
        let (base, rest) = vector.split_once("encoding:").unwrap();
        let (encoding, target) = rest.split_once("target:").unwrap();
        let parse_hex =
            |text: &str| hex::decode(String::from_iter(text.split_whitespace())).unwrap();
        let [base, encoding, expected] = [base, encoding, target].map(parse_hex);
        assert_eq!(apply_delta(&encoding, &base), expected);
        assert_eq!(reference::decode(&encoding, &base), expected);
    }
}
