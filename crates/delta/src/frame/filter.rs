//! Filtered frames, for arrays of pixels, samples and vertices.
//!
//! The bytes of a frame are split into `stride` planes, one for each byte of an array element. Each
//! plane is compressed separately, as it is or as the differences between its consecutive bytes.
//!
//! ```text
//! filtered = u8(stride) plane{stride}
//! plane    = varint(2 * stored length + is differenced) bytes     a stored length of 0 means raw
//! ```

use super::filter_choice::Filter;
use crate::compression::{compress_plane, decompress};
use crate::error::Result;
use crate::varint::{Parser, write_varint};
use multiversion::multiversion;
use std::cell::Cell;

/// Below the first byte of a Zstandard frame, which tells the two kinds of frame apart.
pub(super) const STRIDE_MAX: usize = 32;
/// The planes and the output of this many elements stay in the first-level cache.
const TILE_ELEMENT_COUNT: usize = 128;

thread_local! {
    /// Reused, so that a frame needs no zeroed memory.
    static PLANES: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(super) fn is_filtered(stored: &[u8]) -> bool {
    stored.first().is_some_and(|&stride| (1..=STRIDE_MAX).contains(&usize::from(stride)))
}

/// Evaluates `$special` with `$name` as a constant equal to `$count`, so that the compiler can
/// vectorize its loops. For an unusual count it evaluates `$general`.
macro_rules! specialize {
    ($name:ident = $count:expr, $special:expr, $general:expr) => {
        specialize!([1, 2, 3, 4, 6, 8], $name = $count, $special, $general)
    };
    ([$($value:literal),+], $name:ident = $count:expr, $special:expr, $general:expr) => {
        match $count {
            $($value => {
                const $name: usize = $value;
                $special
            })+
            _ => $general,
        }
    };
}

/// Fills `plane` with every `stride`-th of `bytes`.
#[multiversion(targets("x86_64+avx2"))]
fn gather_plane(bytes: &[u8], stride: usize, plane: &mut Vec<u8>) {
    #[inline(always)]
    fn gather<const STRIDE: usize>(bytes: &[u8], plane: &mut Vec<u8>) {
        plane.extend(bytes.as_chunks::<STRIDE>().0.iter().map(|element| element[0]));
    }
    plane.clear();
    let elements = bytes.chunks_exact(stride);
    let last = elements.remainder().first();
    specialize!(
        STRIDE = stride,
        gather::<STRIDE>(bytes, plane),
        plane.extend(elements.map(|element| element[0]))
    );
    plane.extend(last);
}

pub(super) fn write_filtered(plain: &[u8], filter: Filter, level: i32, output: &mut Vec<u8>) {
    let (mut plane, mut differences, mut stored) = (Vec::new(), Vec::new(), Vec::new());
    output.push(filter.stride as u8);
    for plane_index in 0..filter.stride {
        gather_plane(&plain[plane_index..], filter.stride, &mut plane);
        let is_differenced = filter.is_differenced(plane_index);
        if is_differenced {
            differences.clear();
            differences.push(plane[0]);
            differences
                .extend(plane[1..].iter().zip(&plane).map(|(next, last)| next.wrapping_sub(*last)));
        }
        let bytes = if is_differenced { &differences } else { &plane };
        stored.clear();
        let stored_length = compress_plane(bytes, level, &mut stored);
        write_varint(output, 2 * stored_length.unwrap_or(0) as u64 + u64::from(is_differenced));
        output.extend_from_slice(if stored_length.is_some() { &stored } else { bytes });
    }
}

/// Decodes `stored`, for which `is_filtered` holds, and which must fill `plain` exactly.
pub(super) fn decode_filtered(stored: &[u8], plain: &mut [u8]) -> Result<()> {
    let (stride, mut parser) = (usize::from(stored[0]), Parser::new(&stored[1..]));
    if stride == 1 {
        decode_plane(&mut parser, plain)?;
    } else {
        let mut planes = PLANES.take();
        planes.resize(plain.len().next_multiple_of(stride), 0);
        for (plane_index, plane) in planes.chunks_mut(plain.len().div_ceil(stride)).enumerate() {
            let length = plain.len().saturating_sub(plane_index).div_ceil(stride);
            decode_plane(&mut parser, &mut plane[..length])?;
        }
        interleave_planes(&planes, stride, plain);
        PLANES.set(planes);
    }
    parser.expect_end("filtered frame")
}

fn decode_plane(parser: &mut Parser, plane: &mut [u8]) -> Result<()> {
    let code = parser.read_length(2 * plane.len() + 1, "plane length code")?;
    match code / 2 {
        0 => plane.copy_from_slice(parser.read_bytes(plane.len(), "plane")?),
        stored_length => decompress(parser.read_bytes(stored_length, "plane")?, plane)?,
    }
    if code % 2 == 1 {
        compute_prefix_sums(plane);
    }
    Ok(())
}

/// Replaces each byte by the sum of the bytes up to it, modulo 256.
///
/// That is the sum of the last `LANE_COUNT` bytes, plus the result `LANE_COUNT` bytes earlier. Neither
/// step has a dependency within a vector.
#[multiversion(targets("x86_64+avx2"))]
fn compute_prefix_sums(bytes: &mut [u8]) {
    const LANE_COUNT: usize = 16;
    const TILE_BYTES: usize = 2048;
    /// Starts with the last vector of the previous tile.
    type Tile = [u8; LANE_COUNT + TILE_BYTES];
    /// Sets each of `sums` to four of `values` that are `STEP` apart. With a variable length, the
    /// compiler would leave the last 128 bytes to a scalar loop, which takes longer than the rest.
    #[inline(always)]
    fn add_four<const STEP: usize>(values: &Tile, sums: &mut Tile) {
        for index in LANE_COUNT..LANE_COUNT + TILE_BYTES {
            sums[index] = (0..4).fold(0, |sum, term| values[index - term * STEP].wrapping_add(sum));
        }
    }
    let [mut values, mut quads, mut spans]: [Tile; 3] = [[0; _]; _];
    let mut sums = [0u8; LANE_COUNT];
    for tile in bytes.chunks_mut(TILE_BYTES) {
        values.copy_within(TILE_BYTES.., 0);
        quads.copy_within(TILE_BYTES.., 0);
        values[LANE_COUNT..][..tile.len()].copy_from_slice(tile);
        add_four::<1>(&values, &mut quads);
        add_four::<4>(&quads, &mut spans);
        for vector in &mut spans.as_chunks_mut::<LANE_COUNT>().0[1..] {
            sums = std::array::from_fn(|lane| sums[lane].wrapping_add(vector[lane]));
            *vector = sums;
        }
        tile.copy_from_slice(&spans[LANE_COUNT..][..tile.len()]);
    }
}

/// Fills `tile` from `COUNT` planes of `WIDTH`-byte items, which start `pitch` bytes apart.
#[inline(always)]
fn interleave_tile<const COUNT: usize, const WIDTH: usize>(
    planes: &[u8],
    pitch: usize,
    tile: &mut [u8],
) {
    let planes: [_; COUNT] = std::array::from_fn(|index| {
        &planes[index * pitch..].as_chunks::<WIDTH>().0[..TILE_ELEMENT_COUNT]
    });
    let elements = &mut tile.as_chunks_mut().0.as_chunks_mut::<COUNT>().0[..TILE_ELEMENT_COUNT];
    for index in 0..TILE_ELEMENT_COUNT {
        for plane_index in 0..COUNT {
            elements[index][plane_index] = planes[plane_index][index];
        }
    }
}

/// `planes` holds `stride` planes of equal length, the last of which may end with a padding byte.
#[multiversion(targets("x86_64+avx2"))]
fn interleave_planes(planes: &[u8], stride: usize, plain: &mut [u8]) {
    const WORD_TILE_BYTES: usize = 4 * TILE_ELEMENT_COUNT;
    let (pitch, mut words) = (planes.len() / stride, [0; STRIDE_MAX * TILE_ELEMENT_COUNT]);
    let interleave_bytes = |planes: &[u8], tile: &mut [u8]| {
        for (plane_index, plane) in planes.chunks(pitch).enumerate() {
            let elements = tile.get_mut(plane_index..).unwrap_or_default().chunks_mut(stride);
            elements.zip(plane).for_each(|(element, byte)| element[0] = *byte);
        }
    };
    for (tile_index, tile) in plain.chunks_mut(TILE_ELEMENT_COUNT * stride).enumerate() {
        let planes = &planes[tile_index * TILE_ELEMENT_COUNT..];
        if tile.len() < TILE_ELEMENT_COUNT * stride {
            interleave_bytes(planes, tile);
        } else if stride > 8 && stride.is_multiple_of(4) {
            // The compiler vectorizes up to eight planes, so these are first joined in fours.
            for (index, words) in words[..tile.len()].chunks_mut(WORD_TILE_BYTES).enumerate() {
                interleave_tile::<4, 1>(&planes[4 * index * pitch..], pitch, words);
            }
            specialize!(
                COUNT = stride / 4,
                interleave_tile::<COUNT, 4>(&words, WORD_TILE_BYTES, tile),
                interleave_bytes(planes, tile)
            );
        } else {
            specialize!(
                COUNT = stride,
                interleave_tile::<COUNT, 1>(planes, pitch, tile),
                interleave_bytes(planes, tile)
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    #[test]
    fn every_stride_round_trips_and_a_mutated_frame_never_panics() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for stride in (1..=STRIDE_MAX).cycle().take(3_000) {
            let length = rng.random_range(stride..4_000);
            let plain =
                Vec::from_iter((0..length).map(|index| (index / 7) as u8 ^ rng.random_range(0..2)));
            let (mut stored, mut actual) = (Vec::new(), vec![0; length]);
            write_filtered(
                &plain,
                Filter { stride, differenced_planes: rng.random() },
                3,
                &mut stored,
            );
            decode_filtered(&stored, &mut actual).unwrap();
            assert!(actual == plain, "stride {stride}, length {length}");

            let offset = rng.random_range(1..stored.len());
            assert!(decode_filtered(&stored[..offset], &mut actual).unwrap_err().is_corrupt());
            stored[offset] = rng.random();
            let result = decode_filtered(&stored, &mut actual[..rng.random_range(1..=length)]);
            assert!(result.err().is_none_or(|error| error.is_corrupt()));
        }
    }
}
