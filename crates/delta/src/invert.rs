//! Inversion of links: a delta from their target back to their base.
//!
//! Each range of the base that the links use becomes a match in the other direction. Only the rest
//! of the base is read.

use crate::compose::Composition;
use crate::encode::{EncodeOptions, EncodeSummary};
use crate::encoding::{Header, write_encoding};
use crate::error::Result;
use crate::fold::{Fragment, Reader};
use crate::instruction::{MATCH_BYTES_MIN, Match, push_match};
use crate::ranges::{get_length, invert_ranges};
use crate::token::write_token_delta;
use crate::window::{EncodedWindow, WindowContents, count_windows, get_window_range};
use std::io::Write;

/// Bounds the memory. Beyond this count, the shorter matches become literals.
const MATCH_COUNT_MAX: usize = 1 << 21;

impl Composition {
    pub fn write_inverse(
        &self,
        options: &EncodeOptions,
        output: &mut dyn Write,
    ) -> Result<EncodeSummary> {
        let header = Header::new(false, self.chain.get_plain_size(self.chain.links.len()));
        let windows = self.list_inverse_matches(header.target_size)?;
        let write_plain = |output: &mut dyn Write| {
            write_encoding(header, options, output, |index| {
                self.invert_window(windows[index].clone(), header, index, options)
            })
        };
        match &self.layouts {
            Some([base, target]) => {
                write_token_delta([&target.bytes, &base.bytes], options, output, write_plain)
            }
            None => write_plain(output),
        }
    }

    /// Returns the matches of each window of the base in the target. They may overlap.
    fn list_inverse_matches(&self, base_size: u64) -> Result<Vec<Vec<Match>>> {
        let mut windows = vec![Vec::new(); count_windows(base_size)];
        let (mut count, mut length_min) = (0, 1);
        self.chain.trace_windows(|trace| {
            for fragment in trace.base_fragments.iter().filter(|next| next.length >= length_min) {
                let index = fragment.get_window_index();
                windows[index].push(Match {
                    start: (fragment.offset - get_window_range(base_size, index).start) as usize,
                    base_offset: trace.offset + u64::from(fragment.output_offset),
                    ..fragment.convert_to_match()
                });
                count += 1;
            }
            while count > MATCH_COUNT_MAX {
                length_min *= 2;
                for matches in &mut windows {
                    count -=
                        matches.extract_if(.., |next| next.length < length_min as usize).count();
                }
            }
            Ok(())
        })?;
        Ok(windows)
    }

    fn invert_window(
        &self,
        candidates: Vec<Match>,
        header: Header,
        index: usize,
        options: &EncodeOptions,
    ) -> Result<EncodedWindow> {
        let (range, matches) =
            (get_window_range(header.target_size, index), select_matches(candidates));
        let copies = matches.iter().filter(|next| !next.has_differences);
        if copies.map(|next| next.length as u64).sum::<u64>() == get_length(&range) {
            let (literals, differences) = Default::default();
            let contents = WindowContents { matches, literals, differences };
            return Ok(contents.serialize(header, index, options));
        }
        let (reader, mut bytes) =
            (Reader::new(&self.chain, true, 0), vec![0; get_length(&range) as usize]);
        let adds = || matches.iter().filter(|next| next.has_differences);
        let mut fragments = Vec::new();
        adds().for_each(|next| {
            Fragment::push_match(&mut fragments, &Match { has_differences: false, ..*next })
        });
        // These fragments all reach the base, so the fold leaves the sums of their differences.
        reader.fold_target(std::mem::take(&mut fragments), &mut bytes)?;
        let differences = adds().flat_map(|next| &bytes[next.start..next.get_end()]);
        let differences = differences.map(|byte| byte.wrapping_neg()).collect();
        let used = matches.iter().map(|next| next.start as u64..next.get_end() as u64);
        for hole in invert_ranges(used, bytes.len() as u64) {
            let copy = Match::new_copy(
                hole.start as usize,
                get_length(&hole) as usize,
                range.start + hole.start,
            );
            Fragment::push_match(&mut fragments, &copy);
        }
        reader.read_base(&mut fragments, &mut bytes)?;
        Ok(WindowContents::new(&bytes, matches, differences).serialize(header, index, options))
    }
}

/// Returns sorted, disjoint matches: at each position the candidate that reaches furthest.
fn select_matches(mut candidates: Vec<Match>) -> Vec<Match> {
    candidates.sort_by_key(|next| next.start);
    let (mut matches, mut rest, mut position) = (Vec::new(), &candidates[..], 0);
    while let Some(first) = rest.first() {
        position = first.start.max(position);
        let count = rest.iter().take_while(|next| next.start <= position).count();
        let mut best = *rest[..count].iter().max_by_key(|next| next.get_end()).unwrap_or(first);
        if best.get_end() > position {
            best.take_prefix(position - best.start);
            position = best.get_end();
            push_match(&mut matches, best);
        }
        rest = &rest[count..];
    }
    matches.retain(|next| next.length >= MATCH_BYTES_MIN);
    matches
}
