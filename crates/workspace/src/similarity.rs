//! The search for the files that new files were made from. See `journal/decisions/save-as.md`.
//!
//! Paths and sizes suggest a few candidates for each new file, and the caller compares their
//! contents, the likeliest pairs first. Failed comparisons use up a budget, so files that resemble
//! nothing cost little, however many they are.

use std::collections::HashSet;

use futures::future::join_all;
use rayon::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::paths::split_path;

/// The files that are examined on each side of a new file, in each order.
const NEIGHBOR_COUNT: usize = 4;
const CANDIDATE_COUNT_MAX: usize = 3;
/// A candidate is at most this many times larger or smaller.
const SIZE_RATIO_MAX: f32 = 4.0;
const CONCURRENT_TRIAL_COUNT: usize = 16;

/// A comparison costs the size of the new file up to the first limit, plus the second.
const TRIAL_BYTES_MAX: u64 = 1 << 20;
const TRIAL_OVERHEAD_BYTES: u64 = 64 << 10;
/// The budget is this, plus the size of the new files divided by `BUDGET_SIZE_DIVISOR`.
const BUDGET_BYTES: u64 = 24 << 20;
const BUDGET_SIZE_DIVISOR: u64 = 64;
/// A success pays for this many failures.
const REWARD_FACTOR: i64 = 8;

/// What is known of a file without reading it.
#[derive(Clone, Copy)]
pub struct Outline<'a> {
    pub key: &'a str,
    pub size: u64,
}

/// Returns the type of the file `key`: its extension, without the digits of `scene.blend1`.
pub fn get_file_type(key: &str) -> &str {
    let extension = split_path(key).1.rsplit_once('.').map_or("", |(_, extension)| extension);
    extension.trim_end_matches(|character: char| character.is_ascii_digit())
}

/// Returns the first word of a name. `hero.psd`, `hero_v002.psd` and `hero copy.psd` share it.
fn get_stem(name: &str) -> &str {
    name.split(|character: char| !character.is_alphabetic()).find(|w| !w.is_empty()).unwrap_or("")
}

/// The number of orders in which similar files are probably neighbors.
const ORDER_COUNT: usize = 5;
const INDEX_BITS: u32 = 32;
const POSITION_BITS: u32 = 40;

/// Returns the sort keys of the file `index`: each has a group, a position in it, and `index`.
fn compute_sort_keys(index: usize, Outline { key, size }: Outline) -> [u128; ORDER_COUNT] {
    let (directory, name) = split_path(key);
    let file_type = xxh3_64(get_file_type(key).as_bytes());
    let hash_text = |text: &str| xxh3_64_with_seed(text.as_bytes(), file_type);
    let orders = [
        (file_type, 0),
        (file_type, size),
        (hash_text(directory), size),
        (hash_text(name), size),
        (hash_text(get_stem(name)), size),
    ];
    orders.map(|(group, position)| {
        (u128::from(group) << POSITION_BITS | u128::from(position)) << INDEX_BITS | index as u128
    })
}

fn get_group(sort_key: u128) -> u64 {
    (sort_key >> (POSITION_BITS + INDEX_BITS)) as u64
}

/// Returns a number that grows with the chance that `files[target]` was made from `files[base]`.
fn compute_score(files: &[Outline], target: usize, base: usize) -> Option<f32> {
    let [new, old] = [files[target], files[base]];
    let size_ratio = new.size.min(old.size) as f32 / new.size.max(old.size) as f32;
    let ((new_directory, new_name), (directory, name)) = (split_path(new.key), split_path(old.key));
    let prefix_length = new_name.bytes().zip(name.bytes()).take_while(|(a, b)| a == b).count();
    let score = 3.0 * size_ratio.powi(8)
        + 3.0 * prefix_length as f32 / new_name.len().max(name.len()) as f32
        + 2.0 * f32::from(new_name == name)
        + f32::from(get_stem(new_name) == get_stem(name))
        + f32::from(new_directory == directory)
        + 1.0 / target.abs_diff(base) as f32;
    (size_ratio * SIZE_RATIO_MAX >= 1.0).then_some(score)
}

/// Returns pairs of one of `targets` and a candidate for its base, the likeliest first.
fn list_candidates(
    files: &[Outline],
    targets: &[usize],
    is_allowed: &(impl Fn(usize, usize) -> bool + Sync),
) -> Vec<(usize, usize)> {
    let sort_keys: Vec<_> =
        files.par_iter().enumerate().map(|(index, file)| compute_sort_keys(index, *file)).collect();
    let sort_files = |order: usize| {
        let groups: HashSet<_> = targets.iter().map(|&t| get_group(sort_keys[t][order])).collect();
        let keys = sort_keys.par_iter().map(|keys| keys[order]);
        let mut sorted: Vec<_> = keys.filter(|&key| groups.contains(&get_group(key))).collect();
        sorted.par_sort_unstable();
        sorted
    };
    let orders: Vec<_> = (0..ORDER_COUNT).into_par_iter().map(sort_files).collect();
    let rank_neighbors = |&target: &usize| {
        let mut bases = Vec::with_capacity(2 * NEIGHBOR_COUNT * ORDER_COUNT);
        for (sorted, key) in orders.iter().zip(sort_keys[target]) {
            let position = sorted.partition_point(|&other| other < key);
            let neighbors = sorted[position.saturating_sub(NEIGHBOR_COUNT)..].iter();
            let neighbors = neighbors.take(2 * NEIGHBOR_COUNT + 1);
            let in_group = neighbors.filter(|&&other| get_group(other) == get_group(key));
            bases.extend(in_group.map(|&other| other as u32 as usize));
        }
        bases.retain(|&base| base != target && is_allowed(target, base));
        bases.sort_unstable();
        bases.dedup();
        let score_base = |base| Some((compute_score(files, target, base)?, target, base));
        let mut scored = Vec::from_iter(bases.into_iter().filter_map(score_base));
        scored.sort_by(|left, right| right.0.total_cmp(&left.0));
        scored.into_iter().take(CANDIDATE_COUNT_MAX)
    };
    let mut pairs: Vec<_> = targets.par_iter().flat_map_iter(rank_neighbors).collect();
    pairs.par_sort_by(|left, right| right.0.total_cmp(&left.0));
    pairs.into_iter().map(|(_, target, base)| (target, base)).collect()
}

/// Returns pairs of one of `targets` and its base, the likeliest first. All are indexes of `files`,
/// which are in order of their keys. `is_allowed` and `is_similar` are given such a pair.
pub async fn find_similar_files(
    files: &[Outline<'_>],
    targets: &[usize],
    is_allowed: impl Fn(usize, usize) -> bool + Sync,
    is_similar: impl AsyncFn(usize, usize) -> bool,
) -> Vec<(usize, usize)> {
    if targets.is_empty() {
        return Vec::new();
    }
    let mut pending = list_candidates(files, targets, &is_allowed);
    let total_bytes: u64 = targets.iter().map(|&target| files[target].size).sum();
    let mut budget_bytes = (BUDGET_BYTES + total_bytes / BUDGET_SIZE_DIVISOR) as i64;
    let (mut pairs, mut matched) = (Vec::new(), HashSet::new());
    pending.reverse();
    while budget_bytes > 0 && !pending.is_empty() {
        // The next candidate of a file waits for the outcome of the previous one.
        let (mut batch, mut deferred) = (Vec::<(usize, usize)>::new(), Vec::new());
        while batch.len() < CONCURRENT_TRIAL_COUNT
            && let Some(pair) = pending.pop()
        {
            if batch.iter().any(|other| other.0 == pair.0) {
                deferred.push(pair);
            } else if !matched.contains(&pair.0) {
                batch.push(pair);
            }
        }
        pending.extend(deferred.into_iter().rev());
        let outcomes = join_all(batch.iter().map(|&(target, base)| is_similar(target, base))).await;
        for (pair, is_match) in batch.into_iter().zip(outcomes) {
            let cost_bytes = files[pair.0].size.min(TRIAL_BYTES_MAX) + TRIAL_OVERHEAD_BYTES;
            budget_bytes += cost_bytes as i64 * if is_match { REWARD_FACTOR } else { -1 };
            if is_match {
                matched.insert(pair.0);
                pairs.push(pair);
            }
        }
    }
    pairs
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::executor::block_on;

    use super::*;

    fn find_first_candidate(mut files: Vec<(&'static str, u64)>, new_key: &str) -> &'static str {
        files.sort();
        let outlines = Vec::from_iter(files.iter().map(|&(key, size)| Outline { key, size }));
        let target = files.iter().position(|file| file.0 == new_key).unwrap();
        let pairs = list_candidates(&outlines, &[target], &|_, _| true);
        pairs.first().map_or("", |&(_, base)| files[base].0)
    }

    #[test]
    fn the_likeliest_candidate_is_first() {
        let files = vec![
            ("art/hero_v008.psd", 9000),
            ("art/hero_v009.psd", 9000),
            ("art/hero_v010.psd", 9000),
            ("art/hero_v010.tga", 9000),
            ("art/tree.psd", 9000),
            ("final/tree.psd", 9100),
            ("final/rock.psd", 100_000),
        ];
        assert_eq!(find_first_candidate(files.clone(), "art/hero_v010.psd"), "art/hero_v009.psd");
        assert_eq!(find_first_candidate(files.clone(), "final/tree.psd"), "art/tree.psd");
        assert_eq!(find_first_candidate(files.clone(), "final/rock.psd"), "");
        assert_eq!(find_first_candidate(files, "art/hero_v010.tga"), "");
    }

    #[test]
    fn failed_comparisons_are_bounded_and_successful_ones_are_not() {
        let keys = Vec::from_iter((0..20_000).map(|index| format!("frames/{index:05}.exr")));
        let files = Vec::from_iter(keys.iter().map(|key| Outline { key, size: 8192 }));
        let targets = Vec::from_iter(0..files.len());
        let search = |is_match: bool| {
            let trial_count = Cell::new(0);
            let is_similar = async |_, _| {
                trial_count.set(trial_count.get() + 1);
                is_match
            };
            let search = find_similar_files(&files, &targets, |new, old| old < new, is_similar);
            (block_on(search).len(), trial_count.get())
        };
        assert_eq!(search(true), (19_999, 19_999));
        assert!(matches!(search(false), (0, 1..400)));
    }
}
