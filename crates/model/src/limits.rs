//! Stated limits. Input past one is refused with `too_large`.

pub const PATH_BYTES_MAX: usize = 1024;
pub const CONTENT_BYTES_MAX: u64 = 64 << 30;
pub const CHAIN_DEPTH_MAX: u8 = 16;
pub const PARENT_COUNT_MAX: usize = 64;
pub const MESSAGE_BYTES_MAX: usize = 16 << 10;
pub const AUTHOR_BYTES_MAX: usize = 256;
/// The sum of the names and values of one version's attributes.
pub const ATTRIBUTE_BYTES_MAX: usize = 1024;
pub const CHANGE_ENTRY_COUNT_MAX: usize = 100_000;
/// The encoded size of the records of one change. Origins add at most 19 bytes to an entry, and do
/// not count, so that any valid change has room for them.
pub const CHANGE_BYTES_MAX: usize = 48 << 20;
pub const PAGE_ENTRY_COUNT_MAX: usize = 10_000;
/// The predecessors in the headers of one request.
pub const PREDECESSOR_COUNT_MAX: usize = 64;
/// All predecessors of one change. They take as many bytes as the longest message.
pub const CHANGE_PREDECESSOR_COUNT_MAX: usize = 1024;
/// The locks that one change can release.
pub const RELEASE_COUNT_MAX: usize = 256;
/// The paths of one lock request.
pub const LOCK_PATH_COUNT_MAX: usize = 10_000;
/// The locks that the outcome of a lock request lists; further ones are left out.
pub const OUTCOME_LOCK_COUNT_MAX: usize = 100;
