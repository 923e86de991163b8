//! Asks a site's nodes for one upload id.
//!
//! An upload is created without waiting for silent nodes, so several nodes can have one with the
//! same id, and the one that its client wrote last may be unreachable or lost.

use std::cmp::Reverse;

use deltastore_cluster::{UploadHandler, UploadKey, UploadOperation, UploadStatus};
use deltastore_model::api::UploadReply;
use deltastore_model::{ErrorCode, Name, Result};
use futures::StreamExt;

use crate::service::Service;

pub(super) struct FoundUpload {
    /// `None` for this node.
    pub node: Option<Name>,
    pub state: UploadReply,
    pub instance: Option<u64>,
}

#[derive(Default)]
pub(super) struct UploadSearch {
    /// The longest first.
    pub uploads: Vec<FoundUpload>,
    silent_node: Option<Name>,
}

impl UploadSearch {
    /// Asks every node of the site, but a suspected one only with `awaits_suspects`.
    pub async fn query_site(service: &Service, key: &UploadKey, awaits_suspects: bool) -> Self {
        let mut search = Self::default();
        let local = service.apply_operation(key.clone(), None, UploadOperation::Describe).await;
        search.add_status(None, local.expect("`Describe` does not fail").0);
        let mut replies = service.node.get_upload_relay().describe_at_peers(key, awaits_suspects);
        while let Some((node, status)) = replies.next().await {
            match status {
                Some(status) => search.add_status(Some(node), status),
                None => search.silent_node = Some(node),
            }
        }
        search.uploads.sort_by_key(|upload| Reverse(upload.state.offset));
        search
    }

    fn add_status(&mut self, node: Option<Name>, UploadStatus { state, instance }: UploadStatus) {
        self.uploads.extend(state.map(|state| FoundUpload { node, state, instance }));
    }

    /// Fails with `remedy` unless every node has replied.
    pub fn check_complete(&self, remedy: &str) -> Result<()> {
        let Some(node) = &self.silent_node else { return Ok(()) };
        let message = format!("node={node} did not reply, and may have this upload; {remedy}");
        Err(ErrorCode::Unavailable.with_message(message))
    }
}
