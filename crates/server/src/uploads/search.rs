//! Decides what the replies of a site's nodes show about one upload id.
//!
//! An upload is created without waiting for silent nodes, so several nodes can have one with the
//! same id, and the one that its client wrote last may be unreachable or lost.

use std::cmp::Reverse;
use std::time::Instant;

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
    pub stated_size: Option<u64>,
    /// A lower bound of the time that `UploadStatus::age` counts from.
    start_time: Option<Instant>,
}

impl FoundUpload {
    /// Fails unless the upload has its stated size, or any bytes if none was stated.
    pub fn check_size(&self) -> Result<()> {
        let offset = self.state.offset;
        let cause = match self.stated_size {
            Some(size) if offset != size => {
                format!("has {offset} bytes, but was created with size={size}")
            }
            None if offset == 0 => "is empty".into(),
            _ => return Ok(()),
        };
        Err(ErrorCode::InvalidRequest.with_message(format!(
            "the upload {cause}; append any missing bytes, or state the hash of the content"
        )))
    }
}

#[derive(Default)]
pub(super) struct UploadSearch {
    /// The longest first.
    pub uploads: Vec<FoundUpload>,
    silent_node: Option<Name>,
    /// An upper bound of the last time at which a node may have lost an upload with this id.
    loss_time: Option<Instant>,
}

impl UploadSearch {
    /// Asks every node of the site, but a suspected one only with `awaits_suspects`.
    pub async fn query_site(service: &Service, key: &UploadKey, awaits_suspects: bool) -> Self {
        let (mut search, request_time) = (Self::default(), Instant::now());
        let local = service.apply_operation(key.clone(), None, UploadOperation::Describe).await;
        search.add_status(None, local.expect("`Describe` does not fail").0, request_time);
        let mut replies = service.node.get_upload_relay().describe_at_peers(key, awaits_suspects);
        while let Some((node, status)) = replies.next().await {
            match status {
                Some(status) => search.add_status(Some(node), status, request_time),
                None => search.silent_node = Some(node),
            }
        }
        search.loss_time = search.loss_time.max(service.uploads.find_removal_time(&service.node));
        search.uploads.sort_by_key(|upload| Reverse(upload.state.offset));
        search
    }

    fn add_status(&mut self, node: Option<Name>, status: UploadStatus, request_time: Instant) {
        if let Some(state) = status.state {
            let start_time = request_time.checked_sub(status.age);
            let UploadStatus { instance, stated_size, .. } = status;
            self.uploads.push(FoundUpload { node, state, instance, stated_size, start_time });
        } else {
            self.loss_time = self.loss_time.max(Instant::now().checked_sub(status.age));
        }
    }

    /// Fails with `remedy` unless every node has replied.
    pub fn check_complete(&self, remedy: &str) -> Result<()> {
        let Some(node) = &self.silent_node else { return Ok(()) };
        let message = format!("node={node} did not reply, and may have this upload; {remedy}");
        Err(ErrorCode::Unavailable.with_message(message))
    }

    /// Returns whether exactly one of the nodes that replied can have confirmed the latest bytes.
    pub fn is_unambiguous(&self) -> bool {
        matches!(&self.uploads[..], [upload] if upload.start_time > self.loss_time)
    }
}
