//! The filters that a listing applies to each page: `name` and `conflicts`.

use deltastore_model::api::{Collision, FileDocument};
use deltastore_model::{FilePath, fold_path};
use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;

/// Selects files by their name or, if its text has a `/`, by their path.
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

    pub fn matches_path(&self, path: &FilePath) -> bool {
        let text = match path.get_folded().rsplit_once('/') {
            Some((_, name)) if !self.folded_text.contains('/') => name,
            _ => path.get_folded(),
        };
        text.contains(&self.folded_text) || self.pattern.matches(text)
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
