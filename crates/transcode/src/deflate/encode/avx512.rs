//! Encodes 64 token bytes at a time on processors with AVX-512 VBMI, which has table lookups for bytes.
//!
//! Each byte becomes one field of at most 15 bits. Those of a match are the codeword and the extra bits
//! of its length, and then of its distance. The end of a block and every error are left to the portable
//! encoder. See `journal/decisions/vector-restore.md`.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use bytemuck::must_cast;

use super::SPAN_BYTES;
use crate::bits::{BitWriter, WORD_BITS};
use crate::deflate::code::Codeword;
use crate::deflate::header::Codes;
use crate::deflate::*;

/// The *match table* has the distance symbols, the length symbols from this index on, and these two.
const FIRST_LENGTH_INDEX: usize = 32;
const ESCAPE_LITERAL_INDEX: usize = 62;
const EMPTY_INDEX: usize = 63;
/// The symbol of a distance from 256 on exceeds that of the distance divided by 128 by this.
const GROUP_SYMBOL_OFFSET: i8 = 14;

type Vector = [u8; SPAN_BYTES];
type ByteTable = [Vector; 4];

/// The low bytes, the high bytes and the bit counts of fields.
type Fields<T> = [T; 3];

struct StaticTables {
    /// Into the match table, by the length byte of a token and by a distance below 256.
    length_indexes: ByteTable,
    distance_indexes: ByteTable,
    /// By the index in the match table: all extra bits set.
    extra_bits: Fields<Vector>,
}

static STATIC_TABLES: LazyLock<StaticTables> = LazyLock::new(|| {
    let (mut lengths, mut distances, mut extra_bits) = ([0; 256], [0; 256], [[0; _]; _]);
    let mut add_range = |indexes: &mut [u8], index, (first, count): (usize, usize)| {
        indexes.iter_mut().skip(first).take(1 << count).for_each(|slot| *slot = index as u8);
        set_field(extra_bits.each_mut().map(|plane| &mut plane[index]), (1 << count) - 1, count);
    };
    for symbol in FIRST_LENGTH_SYMBOL..=LAST_LENGTH_SYMBOL {
        add_range(&mut lengths, get_length_index(symbol), get_length_range(symbol));
    }
    for symbol in 0..DISTANCE_SYMBOL_COUNT {
        add_range(&mut distances, symbol, get_distance_range(symbol));
    }
    let [length_indexes, distance_indexes] = [lengths, distances].map(must_cast);
    StaticTables { length_indexes, distance_indexes, extra_bits }
});

fn get_length_index(symbol: usize) -> usize {
    FIRST_LENGTH_INDEX + symbol - FIRST_LENGTH_SYMBOL
}

fn set_field([low, high, count]: Fields<&mut u8>, bits: usize, bit_count: usize) {
    (*low, *high, *count) = (bits as u8, (bits >> 8) as u8, bit_count as u8);
}

/// Exists only on a processor with the features of `encode_spans`.
pub(super) struct VectorTables {
    literals: Fields<ByteTable>,
    matches: Fields<Vector>,
}

impl VectorTables {
    pub fn new(codes: &Codes) -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("bmi2");
        is_supported.then(|| Self::from_codes(codes))
    }

    fn from_codes(codes: &Codes) -> Self {
        // A symbol without a codeword has more bits than one write takes.
        let absent = [0, 0, WORD_BITS as u8 + 1];
        let mut literals = absent.map(|byte| [byte; 256]);
        let mut matches = absent.map(|byte| [byte; SPAN_BYTES]);
        let mut set_match = |index: usize, bits, bit_count| {
            set_field(matches.each_mut().map(|plane| &mut plane[index]), bits, bit_count)
        };
        set_match(EMPTY_INDEX, 0, 0);
        codes.literals.visit_codewords(|Codeword { symbol, bits, length }| match symbol {
            _ if symbol == usize::from(ESCAPE) => set_match(ESCAPE_LITERAL_INDEX, bits, length),
            ..END_OF_BLOCK => {
                set_field(literals.each_mut().map(|plane| &mut plane[symbol]), bits, length)
            }
            _ if symbol == END_OF_BLOCK || symbol > LAST_LENGTH_SYMBOL => {}
            _ => set_match(get_length_index(symbol), bits, length),
        });
        codes.distances.visit_codewords(|Codeword { symbol, bits, length }| {
            if symbol < DISTANCE_SYMBOL_COUNT {
                set_match(symbol, bits, length)
            }
        });
        Self { literals: must_cast(literals), matches }
    }

    /// Encodes until fewer than `SPAN_BYTES` remain, or a span needs the portable encoder.
    #[allow(unsafe_code)]
    pub fn encode_common_spans(&self, tokens: &mut &[u8], writer: &mut BitWriter) {
        // SAFETY: `new` has detected the features.
        unsafe { self.encode_spans(tokens, writer) }
    }

    #[target_feature(enable = "avx512bw,avx512vbmi,bmi2")]
    fn encode_spans(&self, input: &mut &[u8], output: &mut BitWriter) {
        // Local copies stay in registers.
        let (mut tokens, mut writer, tables) = (*input, std::mem::take(output), &*STATIC_TABLES);
        while let Some(&span) = tokens.first_chunk::<SPAN_BYTES>()
            && let Some((fields, length)) = self.translate_span(tables, must_cast(span))
            && write_fields(fields, &mut writer)
        {
            tokens = &tokens[length..];
        }
        (*input, *output) = (tokens, writer);
    }

    /// Returns the fields and the length of the whole tokens in `bytes`, unless one is rare.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi,bmi2")]
    fn translate_span(
        &self,
        tables: &StaticTables,
        bytes: __m512i,
    ) -> Option<(Fields<__m512i>, usize)> {
        let mark_bytes = |value: u8| _mm512_cmpeq_epi8_mask(bytes, _mm512_set1_epi8(value as i8));
        let starts = select_token_starts(mark_bytes(ESCAPE));
        let length = (starts & 0b111 << (SPAN_BYTES - 3)).trailing_zeros();
        let used = _bzhi_u64(u64::MAX, length);
        let starts = starts & used;
        let [_, second, third, fourth] = ESCAPE_LITERAL_TOKEN;
        let escape_literals =
            starts & mark_bytes(second) >> 1 & mark_bytes(third) >> 2 & mark_bytes(fourth) >> 3;
        let high_bits = _mm512_movepi8_mask(bytes);
        if starts & high_bits >> 2 != escape_literals {
            return None;
        }

        let next = shift_bytes(bytes, 1);
        let doubled = _mm512_add_epi8(bytes, bytes);
        let groups = _mm512_mask_sub_epi8(doubled, high_bits >> 1, doubled, _mm512_set1_epi8(-1));
        let are_far = _mm512_test_epi8_mask(bytes, bytes);
        let near = look_up(&tables.distance_indexes, _mm512_mask_mov_epi8(next, are_far, groups));
        let distances =
            _mm512_mask_add_epi8(near, are_far, near, _mm512_set1_epi8(GROUP_SYMBOL_OFFSET));
        let mut indexes =
            _mm512_mask_mov_epi8(distances, starts, look_up(&tables.length_indexes, next));
        indexes = _mm512_mask_set1_epi8(indexes, escape_literals, ESCAPE_LITERAL_INDEX as i8);
        indexes = _mm512_mask_set1_epi8(indexes, escape_literals << 2, EMPTY_INDEX as i8);

        let (codewords, previous_indexes) = (starts | starts << 2, shift_bytes(indexes, -1));
        let extra_values = [bytes, shift_bytes(bytes, -1), _mm512_set1_epi8(-1)];
        let translate_plane = |plane: usize| {
            let (matches, masks) =
                (must_cast(self.matches[plane]), must_cast(tables.extra_bits[plane]));
            let literals = look_up(&self.literals[plane], bytes);
            let fields = _mm512_mask_permutexvar_epi8(literals, codewords, indexes, matches);
            let extra = _mm512_permutexvar_epi8(previous_indexes, masks);
            let extra = _mm512_and_si512(extra, extra_values[plane]);
            _mm512_maskz_mov_epi8(used, _mm512_mask_mov_epi8(fields, codewords << 1, extra))
        };
        Some(([translate_plane(0), translate_plane(1), translate_plane(2)], length as usize))
    }
}

/// Removes the `escapes` that are inside another token.
#[inline(always)]
fn select_token_starts(mut escapes: u64) -> u64 {
    loop {
        let covered = escapes & (escapes << 1 | escapes << 2 | escapes << 3);
        if covered == 0 {
            return escapes;
        }
        escapes ^= 1 << covered.trailing_zeros();
    }
}

/// Gives each byte the value of the one at `distance` from it, cyclically.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn shift_bytes(bytes: __m512i, distance: i8) -> __m512i {
    let indexes: [i8; SPAN_BYTES] = std::array::from_fn(|index| index as i8 + distance);
    _mm512_permutexvar_epi8(must_cast(indexes), bytes)
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn look_up(table: &ByteTable, indexes: __m512i) -> __m512i {
    let low = _mm512_permutex2var_epi8(must_cast(table[0]), indexes, must_cast(table[1]));
    let high = _mm512_permutex2var_epi8(must_cast(table[2]), indexes, must_cast(table[3]));
    _mm512_mask_mov_epi8(low, _mm512_movepi8_mask(indexes), high)
}

/// Joins the fields in pairs until they fill words. Returns false, and writes nothing, if four of
/// them exceed one write.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,bmi2")]
fn write_fields([low, high, counts]: Fields<__m512i>, writer: &mut BitWriter) -> bool {
    const ODD_BYTES: u64 = 0xaaaa_aaaa_aaaa_aaaa;
    let keep_low = |vector, mask: u64| _mm512_and_si512(vector, _mm512_set1_epi64(mask as i64));
    let (low_halves, low_words) = (0x0000_ffff_0000_ffff, 0xffff_ffff);
    let even = _mm512_mask_mov_epi8(low, ODD_BYTES, _mm512_slli_epi16::<8>(high));
    let odd = _mm512_mask_mov_epi8(_mm512_srli_epi16::<8>(low), ODD_BYTES, high);
    let even_counts = _mm512_maskz_mov_epi8(!ODD_BYTES, counts);
    let join_pair = |first, second, count| _mm512_or_si512(first, _mm512_sllv_epi32(second, count));
    let first_pairs = join_pair(
        keep_low(even, low_halves),
        keep_low(odd, low_halves),
        keep_low(even_counts, low_halves),
    );
    let second_pairs = join_pair(
        _mm512_srli_epi32::<16>(even),
        _mm512_srli_epi32::<16>(odd),
        _mm512_srli_epi32::<16>(even_counts),
    );
    let pair_counts = _mm512_maddubs_epi16(counts, _mm512_set1_epi8(1));
    let quad_counts = _mm512_madd_epi16(pair_counts, _mm512_set1_epi16(1));
    let join_words =
        |first, second, count| _mm512_or_si512(first, _mm512_sllv_epi64(second, count));
    let first_quads = join_words(
        keep_low(first_pairs, low_words),
        keep_low(second_pairs, low_words),
        keep_low(pair_counts, 0xffff),
    );
    let second_quads = join_words(
        _mm512_srli_epi64::<32>(first_pairs),
        _mm512_srli_epi64::<32>(second_pairs),
        keep_low(_mm512_srli_epi64::<32>(pair_counts), 0xffff),
    );

    let word_counts = _mm512_sad_epu8(counts, _mm512_setzero_si512());
    if _mm512_cmpgt_epu64_mask(word_counts, _mm512_set1_epi64(WORD_BITS as i64)) == 0 {
        let words = join_words(first_quads, second_quads, keep_low(quad_counts, low_words));
        let [words, counts]: &[[u64; 8]; 2] = &spill_vectors([words, word_counts]);
        (0..8).for_each(|index| writer.write_bits(words[index], counts[index] as usize));
    } else if _mm512_cmpgt_epu32_mask(quad_counts, _mm512_set1_epi32(WORD_BITS as i32)) == 0 {
        let [first, second, counts] = &spill_vectors([first_quads, second_quads, quad_counts]);
        for index in 0..8 {
            writer.write_bits(first[index], counts[index] as u32 as usize);
            writer.write_bits(second[index], (counts[index] >> 32) as usize);
        }
    } else {
        return false;
    }
    true
}

/// Passes the lanes through memory, since the compiler would extract each with slower instructions.
#[inline(always)]
fn spill_vectors<const COUNT: usize>(vectors: [__m512i; COUNT]) -> [[u64; 8]; COUNT] {
    std::hint::black_box(vectors.map(must_cast))
}
