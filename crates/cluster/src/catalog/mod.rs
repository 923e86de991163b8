//! Reading the replicated catalog.

mod copies;
mod cursor;
mod deferred_repair;
mod download_hints;
mod feed;
mod feed_start;
mod hash_search;
mod heads;
mod listing;
mod log_export;
mod lookup;
mod omitted_heads;
mod predecessors;
mod quorum_choice;
mod recent_differences;
mod remote_pull;
mod snapshot;
mod state;
mod system_records;

pub(crate) use copies::ListCopies;
pub(crate) use download_hints::CacheVersions;
pub(crate) use feed::ListChanges;
pub(crate) use feed_start::FindFeedStart;
pub(crate) use hash_search::SearchHashes;
pub(crate) use heads::{GetHeads, GetLog, GetSingleHeads};
pub(crate) use listing::{ListFiles, ListFirstFiles};
pub(crate) use log_export::ExportLog;
pub(crate) use lookup::FindVersions;
pub(crate) use omitted_heads::OmittedHeads;
pub(crate) use predecessors::SelectUnknownChanges;
pub(crate) use recent_differences::CoverChanges;
pub(crate) use snapshot::{GetSnapshot, RepairFrom};
pub(crate) use state::CatalogReader;
pub use system_records::{MergedRecords, RecordCoverage};
