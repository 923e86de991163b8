//! The filters that a listing applies to each page: `name` and `conflicts`.

use std::collections::HashSet;
use std::time::Duration;

use deltastore_model::api::{Collision, FileDocument};
use deltastore_model::{FilePath, Result, fold_path};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use wildmatch::WildMatch;

use crate::admission::create_overload_error;
use crate::http::run_blocking;

/// A match takes up to the length of the path times that of the pattern in steps. A page with more
/// steps than this, a few milliseconds, is matched in jobs of this size on blocking threads.
const JOB_STEP_COUNT: usize = 1 << 21;
/// The queue is fair, so a listing waits for one job of each other listing at a time.
static JOB_PERMITS: Semaphore = Semaphore::const_new(2);
const MATCH_TIMEOUT_MS: usize = 8000;

/// Selects files by their name or, if its text has a `/`, by their path.
#[derive(Clone)]
pub struct NameFilter {
    folded_text: String,
    /// Must match the whole name, or the end of the path.
    pattern: WildMatch,
}

impl NameFilter {
    pub fn new(text: &str) -> Self {
        let folded_text = fold_path(text);
        let directories = if text.contains('/') { "*" } else { "" };
        Self { pattern: WildMatch::new(&format!("{directories}{folded_text}")), folded_text }
    }

    fn get_subject<'a>(&self, path: &'a FilePath) -> &'a str {
        match path.get_folded().rsplit_once('/') {
            Some((_, name)) if !self.folded_text.contains('/') => name,
            _ => path.get_folded(),
        }
    }

    fn matches_path(&self, path: &FilePath) -> bool {
        let subject = self.get_subject(path);
        subject.contains(&self.folded_text) || self.pattern.matches(subject)
    }

    /// Removes and returns the paths of one job.
    fn split_job(&self, paths: &mut Vec<FilePath>) -> Vec<FilePath> {
        let (mut job_paths, mut step_count) = (Vec::new(), 0);
        while step_count < JOB_STEP_COUNT
            && let Some(path) = paths.pop()
        {
            step_count += self.get_subject(&path).len() * self.folded_text.len();
            job_paths.push(path);
        }
        job_paths
    }

    /// Returns the matching `paths`, or `overloaded` after `MATCH_TIMEOUT_MS`.
    pub async fn select_paths(&self, mut paths: Vec<FilePath>) -> Result<HashSet<FilePath>> {
        let mut selected_paths = self.split_job(&mut paths);
        selected_paths.retain(|path| self.matches_path(path));
        let run_jobs = async {
            while !paths.is_empty() {
                let permit = JOB_PERMITS.acquire().await;
                let (filter, mut job_paths) = (self.clone(), self.split_job(&mut paths));
                let match_paths = move || {
                    let _permit = permit;
                    job_paths.retain(|path| filter.matches_path(path));
                    job_paths
                };
                selected_paths.extend(run_blocking(match_paths).await);
            }
            HashSet::from_iter(selected_paths)
        };
        tokio::time::timeout(Duration::from_millis(MATCH_TIMEOUT_MS as u64), run_jobs)
            .await
            .map_err(|_| create_overload_error("name_match_ms", MATCH_TIMEOUT_MS))
    }
}

/// Finds the files whose path is also a directory, in a listing in byte order. `notes.txt` lies
/// between `notes` and `notes/todo.txt`, so a cursor carries this from one page to the next.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CollisionFinder {
    last_path: Option<FilePath>,
    /// The lengths of the unreported files whose folded paths start that of `last_path`.
    candidate_lengths: Vec<usize>,
}

impl CollisionFinder {
    /// Returns the collision that `file`, the next of the listing, is the first to reveal.
    pub fn add_file(&mut self, file: &FileDocument) -> Option<Collision> {
        if file.heads.iter().all(|head| head.deleted) {
            return None;
        }
        let (key, last_path) = (file.path.get_folded(), self.last_path.replace(file.path.clone()));
        let last_key = last_path.as_ref().map_or("", FilePath::get_folded);
        self.candidate_lengths.retain(|&length| key.starts_with(&last_key[..length]));
        let is_directory = |&length: &usize| key[length..].starts_with('/');
        let index = self.candidate_lengths.iter().position(is_directory);
        let length = index.map(|index| self.candidate_lengths.remove(index));
        self.candidate_lengths.push(key.len());
        let segment_count = key[..length?].split('/').count();
        let segments = Vec::from_iter(file.path.as_str().split('/').take(segment_count));
        let path = FilePath::parse(&segments.join("/")).ok()?;
        Some(Collision { path, nested_path: file.path.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn slow_match_waits_for_a_permit_and_a_fast_one_does_not() {
        let create_path = |index| FilePath::parse(&format!("game/{}{index}", "a".repeat(1000)));
        let paths: Vec<_> = (0..40).map(create_path).collect::<Result<_>>().unwrap();
        let permits = JOB_PERMITS.acquire_many(2).await.unwrap();
        assert_eq!(NameFilter::new("*a?").select_paths(paths.clone()).await.unwrap().len(), 10);
        let filter = NameFilter::new(&format!("*{}?", "a".repeat(500)));
        let mut selection = std::pin::pin!(filter.select_paths(paths.clone()));
        assert!(futures::poll!(&mut selection).is_pending());
        drop(permits);
        assert_eq!(selection.await.unwrap(), paths[..10].iter().cloned().collect());
    }
}
