//! A second decoder of token deltas, written from `docs/contributor/token-format.md`. It shares no
//! code with the product, works one bit at a time, and assumes valid input.

mod deflate;
mod zstandard;

use crate::common::reference_decoder::{self, take_bytes, take_varint};

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Tokenize,
    Restore,
}

fn unpack_bits(bytes: &[u8]) -> Vec<bool> {
    (0..8 * bytes.len()).map(|index| bytes[index / 8] >> (index % 8) & 1 == 1).collect()
}

fn combine_bits(bits: &[bool]) -> usize {
    bits.iter().rfold(0, |value, &bit| 2 * value + usize::from(bit))
}

pub fn pack_bits(bits: &[bool]) -> Vec<u8> {
    bits.chunks(8).map(|byte| combine_bits(byte) as u8).collect()
}

fn take_bits(bits: &mut &[bool], count: usize) -> usize {
    combine_bits(bits.split_off(..count).unwrap())
}

pub fn push_bits(bits: &mut Vec<bool>, value: usize, count: usize) {
    bits.extend((0..count).map(|index| value >> index & 1 == 1));
}

fn take_field<'a>(input: &mut &'a [u8]) -> &'a [u8] {
    let length = take_varint(input);
    take_bytes(input, length)
}

fn convert_content(direction: Direction, mut layout: &[u8], input: &[u8]) -> Vec<u8> {
    let (mut output, mut position, _size) = (Vec::new(), 0, take_varint(&mut layout));
    while !layout.is_empty() {
        let [gap_code, length, token_length] = [(); 3].map(|()| take_varint(&mut layout));
        match (gap_code, direction) {
            (0, Direction::Tokenize) => position -= 1,
            (0, Direction::Restore) => drop(output.pop()),
            _ => output.extend_from_slice(&input[position..][..gap_code - 1]),
        }
        let start = position + gap_code.saturating_sub(1);
        position = start + if direction == Direction::Tokenize { length } else { token_length };
        let convert =
            if layout[0] == 0 { zstandard::convert_piece } else { deflate::convert_piece };
        output.extend(convert(direction, &mut layout, &input[start..position]));
    }
    [&output, &input[position..]].concat()
}

pub fn decode(encoding: &[u8], base: &[u8]) -> Vec<u8> {
    let mut rest = encoding.strip_prefix(&[0x13]).unwrap();
    let mut head = take_field(&mut rest);
    let checksum = crc32fast::hash(&encoding[..encoding.len() - rest.len()]);
    assert_eq!(take_bytes(&mut rest, 4), checksum.to_le_bytes());
    let layouts = match take_varint(&mut head) {
        0 => head.to_vec(),
        length => zstd::bulk::decompress(head, length).unwrap(),
    };
    let mut layouts = &layouts[..];
    let base_tokens = convert_content(Direction::Tokenize, take_field(&mut layouts), base);
    convert_content(Direction::Restore, layouts, &reference_decoder::decode(rest, &base_tokens))
}
