//! Tests of `merge_trees`: examples, its laws on random trees, and a comparison with git.

mod examples;
#[cfg(unix)]
mod git;
mod laws;
#[cfg(unix)]
mod scenes;

use deltastore_model::FileId;
use deltastore_workspace::{FileMode, FileValue, TreeEntry, TreePath};

fn create_id(number: u8) -> FileId {
    FileId([number; 16])
}

fn create_entry(path: &str, text: &str, mode: FileMode) -> TreeEntry {
    TreeEntry { path: TreePath::new(path), value: FileValue::from_bytes(text.as_bytes(), mode) }
}

/// Returns whether one file system cannot hold files at both paths.
fn has_collision(left: &TreePath, right: &TreePath) -> bool {
    let [left, right] = [left, right].map(|path| format!("{}/", path.get_key().as_str()));
    left.starts_with(&right) || right.starts_with(&left)
}
