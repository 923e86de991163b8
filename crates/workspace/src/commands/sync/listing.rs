//! Comparing a listing with the state as it arrives, so that only their difference is kept.

use std::mem::take;

use deltastore_client::Result;
use futures::TryStreamExt;

use crate::commands::sync::target::{Scope, Target};
use crate::paths::list_directories;
use crate::plan::collision::find_collisions;
use crate::remote::trees::HeadStream;
use crate::selection::Selection;
use crate::state::State;
use crate::state::file::{FileState, Head, HeadsByKey, has_content};
use crate::state::sentinels::Sentinel;
use crate::working_copy::locator::Locator;
use crate::workspace::Workspace;

/// What a sync needs to know of the files that it does not keep in `Target::heads`.
#[derive(Default)]
pub struct ListingSummary {
    pub has_content: bool,
    /// The included paths that have no file.
    pub unmatched_includes: Vec<String>,
    pub sentinel: Option<Sentinel>,
}

pub struct ListingReader {
    listing: HeadStream,
    /// The paths that are both selected and included.
    selected: Selection,
    /// The part of them in which a file that is not listed must not exist.
    covered: Selection,
    /// The last listed key.
    last_key: Option<String>,
    /// The listed files of which the state has no record.
    additions: HeadsByKey,
    pub summary: ListingSummary,
}

/// Returns whether a sync to `heads` would leave `file` and its working file as they are.
fn is_at_heads(file: &FileState, heads: &[Head]) -> bool {
    matches!(heads, [head] if file.base == Some(head.base) && file.path == head.path)
        && file.equal_heads.is_empty()
        && !file.is_marked()
}

impl ListingReader {
    /// Takes the listing of `target`, if it has one.
    pub fn new(scope: &Scope, target: &mut Target) -> Option<Self> {
        let (listing, selected) =
            (target.listing.take()?, scope.selection.intersect(scope.included));
        let covered = target.select_covered(&selected).intersect(scope.readable);
        let unmatched = scope.included.list_unmatched([].iter()).into_iter().map(String::from);
        let summary =
            ListingSummary { unmatched_includes: unmatched.collect(), ..Default::default() };
        Some(Self {
            listing,
            selected,
            covered,
            last_key: None,
            additions: HeadsByKey::new(),
            summary,
        })
    }

    /// Reads until `file_count` files are unknown to the state, and returns false at the end of the
    /// listing. The other files that differ from the state go to `target`, and at the end all do.
    pub async fn read_files(
        &mut self,
        state: &State,
        target: &mut Target,
        file_count: usize,
    ) -> Result<bool> {
        while self.additions.len() < file_count {
            let Some(mut files) = self.listing.try_next().await? else {
                self.compare_files(state, HeadsByKey::new(), None, &mut target.heads)?;
                target.heads.append(&mut self.additions);
                return Ok(false);
            };
            files.retain(|key, _| self.selected.contains(key));
            let Some(last_key) = files.keys().next_back().cloned() else { continue };
            target.select_heads(&mut files);
            self.summarize_files(&files);
            self.compare_files(state, files, Some(last_key), &mut target.heads)?;
        }
        Ok(true)
    }

    fn summarize_files(&mut self, files: &HeadsByKey) {
        let summary = &mut self.summary;
        summary.has_content |= files.values().any(|heads| has_content(heads));
        let unmatched = Selection::from_iter(take(&mut summary.unmatched_includes));
        summary.unmatched_includes =
            unmatched.list_unmatched(files.keys()).into_iter().map(Into::into).collect();
        summary.sentinel = Sentinel::find_newest(files, summary.sentinel.take());
    }

    /// Compares `files` with the records after those of the previous call, up to `last_key`.
    fn compare_files(
        &mut self,
        state: &State,
        mut files: HeadsByKey,
        last_key: Option<String>,
        difference: &mut HeadsByKey,
    ) -> Result<()> {
        let bounds = [self.last_key.as_deref(), last_key.as_deref()];
        for record in state.iterate_between(&self.covered, bounds) {
            let (key, file) = record?.to_entry()?;
            let heads = files.remove(&key).unwrap_or_default();
            if !is_at_heads(&file, &heads) {
                difference.insert(key, heads);
            }
        }
        self.additions.extend(files);
        self.last_key = last_key;
        Ok(())
    }

    /// Returns the files that can be written before the rest of the listing is known, because no other
    /// file affects them. The other unknown files go to `target`.
    pub fn take_independent_files(
        &mut self,
        workspace: &Workspace,
        target: &mut Target,
    ) -> Result<HeadsByKey> {
        let (mut files, state) = (take(&mut self.additions), &workspace.state);
        let (collisions, synced) = (find_collisions(state, &files)?, state.get_synced_paths()?);
        let colliding = Selection::from_iter(collisions.into_keys());
        let mut locator = Locator::new(&*workspace.files);
        let has_nested_difference = |key: &str| {
            let prefix = format!("{key}/");
            let mut later = target.heads.range(prefix.clone()..);
            later.next().is_some_and(|(nested, _)| nested.starts_with(&prefix))
        };
        let is_dependent = |key: &String, heads: &mut Vec<Head>| {
            // Where the workspace has synced before, the file may be the new path of a rename.
            heads.len() != 1
                || synced.contains(key)
                || colliding.contains(key)
                || self.last_key.as_ref().is_some_and(|last_key| last_key.starts_with(key))
                || list_directories(key).any(|directory| target.heads.contains_key(directory))
                || has_nested_difference(key)
                || !matches!(locator.find_file(key), Ok(None))
        };
        let dependent = Vec::from_iter(files.extract_if(.., is_dependent));
        target.heads.extend(dependent);
        Ok(files)
    }
}
