//! Chooses the cheapest coding of an aligned segment by dynamic programming.
//!
//! A segment is a sequence of steps: a run of equal bytes, then a run of unequal bytes. The unequal
//! bytes are literals or part of an add; the equal bytes may also be a copy. Costs estimate the
//! size after Zstandard, in tenths of a bit.

use super::align::Reference;
use super::compare::{MULTIPLIER, count_common_prefix};
use crate::compression::compress;
use crate::instruction::{MATCH_BYTES_MIN, Match, push_match};
use std::ops::Range;

const INFINITE_COST: i32 = i32::MAX / 4;
const COPY_COST: i32 = 170;
const NEW_DIAGONAL_COST: i32 = 180;
/// Well above the size of the instruction, because short adds compress badly.
const ADD_COST: i32 = 600;
const ZERO_DIFFERENCE_COST: i32 = 3;
const NEW_STEP_COST: i32 = 50;
const NEW_DIFFERENCE_COST: i32 = 60;
const REPEATED_STEP_COST: i32 = 20;
/// An unequal byte is less predictable than the mean literal.
const UNEQUAL_LITERAL_SURCHARGE: i32 = 5;
const HISTORY_BITS: u32 = 10;

/// The costs that depend on the data.
#[derive(Clone, Copy)]
pub(super) struct CostModel {
    literal_cost: i32,
    add_cost: i32,
}

impl CostModel {
    /// Compresses a sample of `gaps`. Text gets no adds: its literals compress better.
    pub fn estimate(target: &[u8], gaps: &[Range<usize>]) -> Self {
        const PIECE_BYTES: usize = 256;
        const PIECES_PER_RUN: usize = 8;
        const RUN_COUNT: usize = 4;
        const DEFAULT_LITERAL_COST: i32 = 36;
        /// Less than 80, because a sample compresses worse than the whole stream.
        const COST_PER_STORED_BYTE: usize = 54;
        let pieces = || gaps.iter().flat_map(|gap| target[gap.clone()].chunks(PIECE_BYTES));
        let period = (pieces().count() / RUN_COUNT).max(PIECES_PER_RUN);
        let mut sample = Vec::new();
        for (_, piece) in pieces().enumerate().filter(|(index, _)| index % period < PIECES_PER_RUN)
        {
            sample.extend_from_slice(piece);
        }
        let literal_cost = if sample.len() < PIECES_PER_RUN * PIECE_BYTES {
            DEFAULT_LITERAL_COST
        } else {
            let stored_bytes = compress(&sample, 1, &mut Vec::new()).unwrap_or(sample.len());
            (stored_bytes * COST_PER_STORED_BYTE / sample.len()).max(1) as i32
        };
        let is_text = sample.is_ascii() && !sample.contains(&0);
        Self { literal_cost, add_cost: if is_text { INFINITE_COST } else { ADD_COST } }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Coding {
    Literal,
    Add,
    Copy,
}

/// The end of a path through an equal run.
#[derive(Clone, Copy)]
struct Path {
    cost: i32,
    coding: Coding,
    /// The coding of the unequal run before it.
    previous: Coding,
}

impl Path {
    fn add_cost(self, cost: i32) -> Self {
        Self { cost: self.cost + cost, ..self }
    }

    fn choose_cheaper(self, other: Self) -> Self {
        if other.cost < self.cost { other } else { self }
    }
}

struct Step {
    equal_bytes: u32,
    unequal_bytes: u32,
    /// `Path::coding` and `Path::previous`, indexed by the coding of the unequal run.
    choices: [(Coding, Coding); 2],
}

pub(super) struct Classifier<'a> {
    reference: Reference<'a>,
    target: &'a [u8],
    model: CostModel,
    steps: Vec<Step>,
    runs: Vec<(Coding, usize)>,
    /// Hashes of recent steps. Zstandard codes a repeated pattern of differences almost for free.
    history: [u16; 1 << HISTORY_BITS],
}

impl<'a> Classifier<'a> {
    pub fn new(reference: Reference<'a>, target: &'a [u8], model: CostModel) -> Self {
        Self {
            reference,
            target,
            model,
            steps: Vec::new(),
            runs: Vec::new(),
            history: [0; 1 << HISTORY_BITS],
        }
    }

    /// Appends the copies and adds of `segment` to `matches`, if they cost less than literals.
    pub fn classify_segment(&mut self, segment: Match, matches: &mut Vec<Match>) {
        let [literal_cost, add_cost] = self.find_cheapest_paths(&segment);
        let is_continuation =
            matches.last().is_some_and(|last| last.get_diagonal() == segment.get_diagonal());
        let address_cost = if is_continuation { 0 } else { NEW_DIAGONAL_COST };
        if literal_cost.min(add_cost) + address_cost
            >= segment.length as i32 * self.model.literal_cost
        {
            return;
        }
        self.trace_path(if add_cost < literal_cost { Coding::Add } else { Coding::Literal });
        let mut offset = 0;
        for &(coding, length) in self.runs.iter().rev() {
            if coding != Coding::Literal && length >= MATCH_BYTES_MIN {
                let copy = Match::new_copy(
                    segment.start + offset,
                    length,
                    segment.base_offset + offset as u64,
                );
                push_match(matches, Match { has_differences: coding == Coding::Add, ..copy });
            }
            offset += length;
        }
    }

    /// Fills `steps`, and returns the costs of the cheapest paths that end in a literal and in an add.
    fn find_cheapest_paths(&mut self, segment: &Match) -> [i32; 2] {
        let mut base = self.reference.get_bytes(segment);
        let mut target = &self.target[segment.start..segment.get_end()];
        let mut costs = [0, INFINITE_COST];
        self.steps.clear();
        while !target.is_empty() {
            let equal_bytes = count_common_prefix(base, target);
            let (unequal_bytes, difference_cost) =
                self.measure_unequal_run(&base[equal_bytes..], &target[equal_bytes..], equal_bytes);
            let paths = self.cross_equal_run(costs, equal_bytes);
            let literal_cost =
                unequal_bytes as i32 * (self.model.literal_cost + UNEQUAL_LITERAL_SURCHARGE);
            costs = [paths[0].cost + literal_cost, paths[1].cost + difference_cost];
            self.steps.push(Step {
                equal_bytes: equal_bytes as u32,
                unequal_bytes: unequal_bytes as u32,
                choices: paths.map(|path| (path.coding, path.previous)),
            });
            (base, target) =
                (&base[equal_bytes + unequal_bytes..], &target[equal_bytes + unequal_bytes..]);
        }
        costs
    }

    /// Returns the length of the unequal prefix, and its cost as differences.
    #[inline(always)]
    fn measure_unequal_run(
        &mut self,
        base: &[u8],
        target: &[u8],
        equal_bytes: usize,
    ) -> (usize, i32) {
        let (mut length, mut hash) = (0, equal_bytes as u64);
        for (base, target) in base.iter().zip(target).take_while(|(base, target)| base != target) {
            hash = hash.rotate_left(8) ^ u64::from(target.wrapping_sub(*base));
            length += 1;
        }
        let hash = hash.wrapping_mul(MULTIPLIER);
        let (slot, fingerprint) =
            (&mut self.history[(hash >> (64 - HISTORY_BITS)) as usize], (hash >> 32) as u16);
        let is_repeated = std::mem::replace(slot, fingerprint) == fingerprint;
        (
            length,
            if is_repeated {
                REPEATED_STEP_COST
            } else {
                NEW_STEP_COST + NEW_DIFFERENCE_COST * length as i32
            },
        )
    }

    /// Returns the cheapest paths through an equal run, to a literal and to an add.
    #[inline(always)]
    fn cross_equal_run(&self, [literal_cost, add_cost]: [i32; 2], length: usize) -> [Path; 2] {
        let from_literal =
            Path { cost: literal_cost, coding: Coding::Literal, previous: Coding::Literal };
        let from_add = Path { cost: add_cost, coding: Coding::Add, previous: Coding::Add };
        let cheapest = from_literal.choose_cheaper(from_add);
        let copy_cost = if length >= MATCH_BYTES_MIN { COPY_COST } else { INFINITE_COST };
        let new_add = Path { coding: Coding::Add, ..from_literal.add_cost(self.model.add_cost) };
        let as_add =
            from_add.choose_cheaper(new_add).add_cost(length as i32 * ZERO_DIFFERENCE_COST);
        let to_literal = Path { coding: Coding::Literal, ..cheapest }
            .add_cost(length as i32 * self.model.literal_cost)
            .choose_cheaper(Path { coding: Coding::Copy, ..cheapest.add_cost(copy_cost) })
            .choose_cheaper(as_add);
        [to_literal, as_add.choose_cheaper(to_literal.add_cost(self.model.add_cost))]
    }

    /// Fills `runs`, last run first, with the path that ends in `coding`.
    fn trace_path(&mut self, mut coding: Coding) {
        self.runs.clear();
        for step in self.steps.iter().rev() {
            let (equal_coding, previous_coding) = step.choices[coding as usize];
            for (coding, length) in [(coding, step.unequal_bytes), (equal_coding, step.equal_bytes)]
            {
                match self.runs.last_mut() {
                    Some(last) if last.0 == coding => last.1 += length as usize,
                    _ => self.runs.push((coding, length as usize)),
                }
            }
            coding = previous_coding;
        }
    }
}
