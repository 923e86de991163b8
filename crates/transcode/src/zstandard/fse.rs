//! Finite State Entropy tables.

use crate::bits::{BitReader, keep_low_bits, take_bytes};
use crate::error::{Result, ensure_valid};

pub(super) const STATE_COUNT_MAX: usize = 512;
pub(super) const SYMBOL_COUNT_MAX: usize = 64;
/// The probability of a symbol that has one state, at the end of the table.
const LESS_THAN_ONE: i16 = -1;

/// The probabilities of up to `SYMBOL_COUNT_MAX` symbols. Their magnitudes add up to a power of two,
/// at most `STATE_COUNT_MAX`.
pub(super) struct Distribution(pub Vec<i16>);

impl Distribution {
    pub fn take(input: &mut &[u8], accuracy_max: usize, symbol_count_max: usize) -> Result<Self> {
        let mut reader = BitReader { bytes: input, position: 0 };
        let accuracy = reader.read_bits(4) + 5;
        ensure_valid(accuracy <= accuracy_max, "Accuracy_Log exceeds its limit")?;
        let (mut remaining, mut probabilities) = (1 << accuracy, Vec::new());
        while remaining > 0 {
            let probability = read_value(&mut reader, remaining + 1) as i16 - 1;
            probabilities.push(probability);
            remaining -= usize::from(probability.unsigned_abs());
            let mut has_zeros = probability == 0;
            while has_zeros && probabilities.len() <= symbol_count_max {
                let zero_count = reader.read_bits(2);
                probabilities.resize(probabilities.len() + zero_count, 0);
                has_zeros = zero_count == 3;
            }
            ensure_valid(probabilities.len() <= symbol_count_max, "a table has too many symbols")?;
        }
        take_bytes(input, reader.position.div_ceil(8))?;
        Ok(Self(probabilities))
    }
}

/// Reads a value up to `value_max`. The smallest values take one bit less.
fn read_value(reader: &mut BitReader, value_max: usize) -> usize {
    let bit_count = value_max.ilog2() as usize;
    let long_count = value_max + 1 - (1 << bit_count);
    let value = reader.read_bits(bit_count);
    if value + long_count < 1 << bit_count {
        value
    } else {
        value + long_count * reader.read_bits(1)
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct StateEntry {
    pub symbol: u8,
    /// The next state is `baseline` plus a value of this many bits.
    pub bit_count: u8,
    pub baseline: u16,
}

pub(super) struct FseTable {
    pub accuracy: usize,
    entries: [StateEntry; STATE_COUNT_MAX],
    state_counts: [u16; SYMBOL_COUNT_MAX],
}

impl FseTable {
    pub fn new(Distribution(probabilities): &Distribution) -> Self {
        let state_counts: [u16; _] =
            std::array::from_fn(|symbol| probabilities.get(symbol).map_or(0, |p| p.unsigned_abs()));
        let size = usize::from(state_counts.iter().sum::<u16>());
        let mut entries = [StateEntry::default(); _];
        spread_symbols(probabilities, &mut entries[..size]);
        let (accuracy, mut ranks) = (size.ilog2(), state_counts);
        for entry in &mut entries[..size] {
            let rank = &mut ranks[usize::from(entry.symbol)];
            entry.bit_count = (accuracy - rank.ilog2()) as u8;
            entry.baseline = (*rank << entry.bit_count) - size as u16;
            *rank += 1;
        }
        Self { accuracy: accuracy as usize, entries, state_counts }
    }

    #[inline(always)]
    pub fn get_entry(&self, state: usize) -> StateEntry {
        self.entries[state % STATE_COUNT_MAX]
    }
}

fn spread_symbols(probabilities: &[i16], entries: &mut [StateEntry]) {
    let (size, mut end, mut state) = (entries.len(), entries.len(), 0);
    for (symbol, _) in probabilities.iter().enumerate().filter(|(_, p)| **p == LESS_THAN_ONE) {
        end -= 1;
        entries[end].symbol = symbol as u8;
    }
    let advance_state = |state| (state + size / 2 + size / 8 + 3) & (size - 1);
    for (symbol, &probability) in probabilities.iter().enumerate() {
        for _ in 0..probability {
            entries[state].symbol = symbol as u8;
            state = advance_state(state);
            while state >= end {
                state = advance_state(state);
            }
        }
    }
}

#[derive(Clone, Copy, Default)]
struct SymbolEntry {
    /// A transition to a state below this takes one bit less than `bit_count_max`.
    short_state_end: u16,
    bit_count_max: u8,
    is_present: bool,
    /// Added to the rank of a state, this gives its index in `states`, modulo the length.
    index_offset: u16,
}

/// The inverse of an `FseTable`: of the states of a symbol, exactly one leads to a given state.
pub(super) struct FseEncoder {
    size: usize,
    symbols: [SymbolEntry; SYMBOL_COUNT_MAX],
    /// Sorted by symbol.
    states: [u16; STATE_COUNT_MAX],
}

impl FseEncoder {
    pub fn new(table: &FseTable) -> Self {
        let size = 1 << table.accuracy;
        let (mut symbols, mut indexes) = ([SymbolEntry::default(); _], [0; SYMBOL_COUNT_MAX]);
        let mut index = 0u16;
        for (symbol, &count) in table.state_counts.iter().enumerate().filter(|(_, n)| **n > 0) {
            let bit_count_max = table.accuracy as u8 - count.ilog2() as u8;
            symbols[symbol] = SymbolEntry {
                short_state_end: (count << bit_count_max) - size as u16,
                bit_count_max,
                is_present: true,
                index_offset: index.wrapping_sub(count),
            };
            indexes[symbol] = usize::from(index);
            index += count;
        }
        let mut states = [0; _];
        for (state, entry) in table.entries[..size].iter().enumerate() {
            let index = &mut indexes[usize::from(entry.symbol)];
            states[*index] = state as u16;
            *index += 1;
        }
        Self { size, symbols, states }
    }

    #[inline(always)]
    pub fn has_symbol(&self, symbol: u8) -> bool {
        self.symbols.get(usize::from(symbol)).is_some_and(|entry| entry.is_present)
    }

    /// Replaces `state` with the state of `symbol` that leads to it. Returns the bits of that
    /// transition and their count.
    #[inline(always)]
    pub fn reverse_transition(&self, symbol: u8, state: &mut usize) -> (u64, usize) {
        let entry = self.symbols[usize::from(symbol) % SYMBOL_COUNT_MAX];
        let is_short = *state < usize::from(entry.short_state_end);
        let bit_count = usize::from(entry.bit_count_max) - usize::from(is_short);
        let (bits, rank) =
            (keep_low_bits(*state as u64, bit_count), (*state + self.size) >> bit_count);
        *state = self.states[(rank + usize::from(entry.index_offset)) % STATE_COUNT_MAX].into();
        (bits, bit_count)
    }
}
