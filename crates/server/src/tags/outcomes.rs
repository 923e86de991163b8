//! The first outcome of a request for the current heads under a name that another request owns. A
//! repetition would compare other heads.

use std::sync::Arc;

use deltastore_cluster::{Node, RecordCoverage};
use deltastore_model::{ErrorCode, PathPrefix, Result};

use super::TagName;
use crate::auth::save_record;

const DIRECTORY: &str = "tag-requests/";
const EQUAL_MESSAGE: &str = "equal";

/// The name of a file in the system depot, whose message is the outcome.
pub struct OutcomeRecord(String);

impl OutcomeRecord {
    pub fn new(name: &TagName, request_id: &str) -> Self {
        Self(format!("{DIRECTORY}{}/{request_id}", blake3::hash(name.0.get_folded().as_bytes())))
    }

    /// Returns whether an earlier attempt, at any site, had the versions of the name's owner.
    pub async fn find_outcome(&self, node: &Node) -> Result<Option<bool>> {
        let prefix = PathPrefix::create_system_prefix(&self.0)?;
        let merged = node.merge_records(&prefix, RecordCoverage::Acknowledged).await;
        let records = merged.files.iter().flat_map(|file| &file.0);
        match records.map(|record| *record.message == *EQUAL_MESSAGE).max() {
            None if merged.missing_nodes.is_some() => Err(ErrorCode::Unavailable.with_message(
                "the tag exists, and too few sites answer to find an earlier attempt of this \
                 request; retry, or name a change number",
            )),
            is_equal => Ok(is_equal),
        }
    }

    pub async fn save_outcome(&self, node: &Arc<Node>, author: &str, is_equal: bool) -> Result<()> {
        let message = if is_equal { EQUAL_MESSAGE } else { "different" };
        save_record(node, author, message, &self.0).await.map(drop)
    }
}
