//! The rules that hold after each command in two branches.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::Version;

use super::BranchModel;
use crate::PREFIXES;
use crate::cluster::Store;
use crate::files::Contents;
use crate::user::User;

fn read_text<'a>(store: &'a Store, version: &Version) -> &'a str {
    version.hash.map_or("", |hash| str::from_utf8(&store.contents[&hash]).unwrap())
}

/// Returns whether a user wrote `line`, unlike a conflict marker or an initial line.
fn is_written(line: &&str) -> bool {
    line.len() == 8 && line.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn collect_lines<'a, 'b>(
    store: &'a Store,
    versions: impl Iterator<Item = &'b Version>,
) -> BTreeSet<&'a str> {
    versions.flat_map(|version| read_text(store, version).lines()).filter(is_written).collect()
}

fn collect_head_lines<'a>(store: &'a Store, prefix: &str, number: u64) -> BTreeSet<&'a str> {
    collect_lines(store, store.read_tree(prefix, number).values().flatten())
}

/// Like `collect_head_lines`, without the files that have several heads.
fn collect_undisputed_lines<'a>(store: &'a Store, prefix: &str, number: u64) -> BTreeSet<&'a str> {
    let tree = store.read_tree(prefix, number);
    collect_lines(store, tree.values().filter(|heads| heads.len() == 1).flatten())
}

/// Returns the lines of all versions under `prefix` up to the change `number`.
fn collect_stored_lines<'a>(store: &'a Store, prefix: &str, number: u64) -> BTreeSet<&'a str> {
    let versions = store.changes[..number as usize].iter().flatten();
    collect_lines(store, versions.filter(|version| version.path.as_str().starts_with(prefix)))
}

impl BranchModel {
    /// Each line of the working files `before` is in `after`, or is stored.
    pub(super) fn check_kept_lines(&self, before: &Contents, after: &Contents) {
        let store = self.store.borrow();
        let stored = collect_stored_lines(&store, "", store.get_last_number());
        for line in before.values().flat_map(|text| text.lines()).filter(is_written) {
            let is_kept = stored.contains(line) || after.values().any(|text| text.contains(line));
            assert!(is_kept, "the unsaved line={line} is lost");
        }
    }

    /// No stored line leaves its branch. A line enters the other one with the record of a merge, which has
    /// all lines of its source and adds none that the source has removed.
    pub(super) fn check_history(&self) {
        let store = self.store.borrow();
        let last = store.get_last_number();
        let is_expected = |line: &&&str| !self.removed_lines.contains(**line);
        for prefix in PREFIXES {
            let heads = collect_head_lines(&store, prefix, last);
            let stored = collect_stored_lines(&store, prefix, last);
            let lost = Vec::from_iter(stored.difference(&heads).filter(is_expected));
            assert!(lost.is_empty(), "the heads of {prefix} lack the stored lines {lost:?}");
        }
        let mut origins = BTreeMap::new();
        for (versions, number) in store.changes.iter().zip(1..) {
            let prefix = PREFIXES[usize::from(versions[0].path.as_str().starts_with(PREFIXES[1]))];
            for line in collect_lines(&store, versions.iter()) {
                let (origin, first_number) = *origins.entry(line).or_insert((prefix, number));
                let is_merged = store.edges.iter().any(|edge| {
                    edge.source == origin
                        && edge.number <= number
                        && edge.source_number >= first_number
                });
                assert!(
                    origin == prefix || is_merged || self.carried_lines.contains(line),
                    "no merge has brought line={line}"
                );
            }
        }
        for edge in store.edges.iter().filter(|edge| !edge.is_branch) {
            let source = collect_head_lines(&store, &edge.source, edge.source_number);
            let result = collect_head_lines(&store, &edge.destination, edge.number);
            // The source's merge of several heads is a later change, which the next merge brings.
            let undisputed = collect_undisputed_lines(&store, &edge.source, edge.source_number);
            let lost = Vec::from_iter(undisputed.difference(&result).filter(is_expected));
            assert!(lost.is_empty(), "the merge {edge:?} lacks the lines {lost:?}");
            let stored = collect_stored_lines(&store, &edge.source, edge.source_number);
            let result = collect_undisputed_lines(&store, &edge.destination, edge.number);
            let kept = &(&stored - &source) & &result;
            // A concurrent merge may have brought the file after this one was checked.
            let is_concurrent = edge.destination_number.unwrap() + 1 < edge.number;
            assert!(kept.is_empty() || is_concurrent, "the merge {edge:?} keeps {kept:?}");
        }
    }

    /// The workspace tracks `prefix`, and has its tree at `number` unless it has unsaved work.
    pub(super) fn check_files(&self, user: &User, prefix: &str, number: u64) {
        let (store, status) = (self.store.borrow(), user.get_status());
        assert_eq!(status.prefix, prefix);
        if status.files.is_empty() && status.included.is_empty() {
            let contents = user.files.read_contents();
            let lines = contents.values().flat_map(|text| text.lines()).filter(is_written);
            assert_eq!(BTreeSet::from_iter(lines), collect_head_lines(&store, prefix, number));
        }
    }
}
