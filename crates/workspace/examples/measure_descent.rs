//! Counts the false alarms and the misses of the check for stale editor buffers on real histories.
//!
//! Usage: `measure_descent HISTORY_DIRECTORY...`, where each directory holds the versions of one
//! file, named in order. Of three consecutive versions, the third is an ordinary edit of the second.
//! The first and the third also stand for two independent edits of the second, one of them reversed.
//! With `DIVERGENT=DIR`, the stale edits are real ones instead: `DIR/<file name>/<version>` is another
//! edit of that version than the next of the history.

#[path = "../src/descent.rs"]
#[allow(dead_code)]
mod descent;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use rayon::prelude::*;

use self::descent::ComparedFiles;

/// Returns the triple count, the false alarms with one and with four earlier versions, the exact
/// reverts, the stale edits, and the misses among those.
fn measure_history(directory: &Path) -> [usize; 6] {
    let entries = fs::read_dir(directory).expect("the directory is readable");
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    let contents: Vec<_> = paths.iter().map(|path| fs::read(path).unwrap()).collect();
    let size = contents.iter().map(|content| content.len()).max().unwrap_or(0) as u64;
    let is_stale = |edited: &PathBuf, older: &PathBuf, newer: &PathBuf| {
        let (edited, older, newer) = (edited.clone(), vec![older.clone()], vec![newer.clone()]);
        let files = ComparedFiles { edited, older, newer, size, ..Default::default() };
        files.is_suspected(&std::env::temp_dir()).unwrap()
    };
    let mut totals = [0; 6];
    for index in 2..paths.len() {
        let [first, second, third] = [2, 1, 0].map(|distance| &paths[index - distance]);
        if contents[index.saturating_sub(5)..index].contains(&contents[index]) {
            totals[3] += 1;
            continue;
        }
        let mut earlier = paths[index.saturating_sub(5)..index - 1].iter();
        totals[0] += 1;
        totals[1] += usize::from(is_stale(third, first, second));
        totals[2] += usize::from(earlier.any(|earlier| is_stale(third, earlier, second)));
        let verdicts = match std::env::var_os("DIVERGENT") {
            None => vec![is_stale(first, second, third), is_stale(third, second, first)],
            Some(root) => {
                let relative_path = paths[index - 1].strip_prefix(directory.parent().unwrap());
                let path = Path::new(&root).join(relative_path.unwrap());
                Vec::from_iter(path.exists().then(|| is_stale(&path, second, third)))
            }
        };
        totals[4] += verdicts.len();
        totals[5] += verdicts.iter().filter(|is_found| !**is_found).count();
    }
    totals
}

fn main() {
    let directories: Vec<PathBuf> = std::env::args_os().skip(1).map(Into::into).collect();
    let results: Vec<_> = directories.par_iter().map(|path| measure_history(path)).collect();
    let mut rows = BTreeMap::<String, [usize; 6]>::new();
    for (directory, result) in directories.iter().zip(results) {
        let extension = directory.extension().unwrap_or_default().to_string_lossy();
        for name in [&*extension, "total"] {
            let row = rows.entry(name.into()).or_default();
            row.iter_mut().zip(result).for_each(|(total, count)| *total += count);
        }
    }
    println!(
        "format: [triples, false alarms (1 earlier), (4 earlier), exact reverts, stale, misses]"
    );
    rows.iter().for_each(|(name, row)| println!("{name}: {row:?}"));
}
