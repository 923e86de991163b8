//! How tags are stored. A tag is a version of the file `tags/NAME` in the system depot, and its
//! content is a manifest: a change number and the files that differ from the tree at that number.

mod expansion;
mod large_trees;
mod manifest;
mod outcomes;
mod owner;
mod verification;
mod visibility;

pub use expansion::ConflictPolicy;
pub use large_trees::LineReference;
pub use manifest::{BaseTree, Manifest, ManifestLine, ManifestWriter, TagHasher, read_lines_from};
pub use outcomes::OutcomeRecord;
pub use owner::{StoredTag, TagAttributes, TagName, find_first_root};
pub use verification::VerifiedTags;
