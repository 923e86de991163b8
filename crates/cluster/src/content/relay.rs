//! Lets every node of a site use a resumable upload that another node has, because a load balancer
//! spreads the requests of one upload over the site.

use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use deltastore_model::api::{MISSING_UPLOAD_MESSAGE, UploadReply};
use deltastore_model::{ContentHash, ErrorCode, Name, Result};
use deltastore_store::Blob;
use derive_new::new;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, Stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::payload::{Payload, PayloadLease, Payloads};
use super::push::UploadStream;
use crate::rpc::{Failure, Health, Outcome, Request, Rpc, View};

/// The user and the id.
pub type UploadKey = (String, String);

#[derive(Serialize, Deserialize)]
pub enum UploadOperation {
    Describe,
    Append {
        offset: u64,
        bytes: Bytes,
    },
    Seal,
    MarkStored(ContentHash),
    /// A save with this hash has an unknown outcome.
    MarkSubmitted(ContentHash),
    Delete,
}

/// The payloads that an upload has published for saves at other nodes. They are released with the
/// upload at the latest, because such a node may crash, and no purge knows their storage key.
#[derive(Clone, Default)]
pub struct UploadLeases(Arc<Mutex<Vec<PayloadLease>>>);

pub struct SealedUpload {
    pub blob: Blob,
    pub stream: Option<UploadStream>,
    /// Set if this node has the upload.
    pub leases: Option<UploadLeases>,
}

/// What one node knows of an upload id.
#[derive(Default, Serialize, Deserialize)]
pub struct UploadStatus {
    /// `None` if the node has no such upload, which is an error except for `Describe`.
    pub state: Option<UploadReply>,
    /// A random number that tells the upload from earlier and later ones with its id.
    pub instance: Option<u64>,
}

/// The state of an upload after an operation, and after `Seal` its bytes.
pub type UploadResult = Result<(UploadStatus, Option<SealedUpload>)>;

/// The owner of a node's uploads.
pub trait UploadHandler: Send + Sync {
    /// Every operation but `Describe` fails unless the upload has `instance`.
    fn apply_operation(
        &self,
        key: UploadKey,
        instance: Option<u64>,
        operation: UploadOperation,
    ) -> BoxFuture<'_, UploadResult>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RelayUpload(UploadKey, Option<u64>, UploadOperation);

impl Request for RelayUpload {
    type Handler = UploadRelay;
    /// After `Seal`, with the bytes and the payload of their stream.
    type Reply = (UploadStatus, Option<(Payload, Option<Payload>)>);

    fn is_bulk(&self) -> bool {
        matches!(self.2, UploadOperation::Append { .. } | UploadOperation::Seal)
    }

    async fn serve(self, relay: &Arc<UploadRelay>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let handler = relay.handler.get().and_then(Weak::upgrade).ok_or(Failure::Absent)?;
        let (reply, sealed) = handler.apply_operation(self.0, self.1, self.2).await?;
        let Some(SealedUpload { blob, stream, leases }) = sealed else { return Ok((reply, None)) };
        let payload = relay.payloads.publish_blob(blob.clone())?;
        if let (Some(leases), Payload::Published { .. }) = (leases, &payload) {
            leases.0.lock().push(relay.payloads.lease_payload(&payload));
        }
        let (pushed, lease) = stream.and_then(|stream| stream.finish_upload(&blob)).unzip();
        lease.into_iter().for_each(PayloadLease::hand_over);
        Ok((reply, Some((payload, pushed))))
    }
}

#[derive(new)]
#[new(visibility = "pub(crate)")]
pub struct UploadRelay {
    rpc: Arc<Rpc>,
    payloads: Arc<Payloads>,
    #[new(default)]
    handler: OnceLock<Weak<dyn UploadHandler>>,
}

impl UploadRelay {
    pub fn set_handler(&self, handler: Weak<dyn UploadHandler>) {
        assert!(self.handler.set(handler).is_ok(), "the handler is set once");
    }

    /// Yields each other node of this site with its status of `key`, or `None` if it is silent.
    /// Without `awaits_suspects`, a suspected node counts as silent.
    pub fn describe_at_peers(
        &self,
        key: &UploadKey,
        awaits_suspects: bool,
    ) -> impl Stream<Item = (Name, Option<UploadStatus>)> + Unpin {
        let (view, replies) = (self.rpc.get_view(), FuturesUnordered::new());
        for peer in view.get_site_peers(view.get_site()) {
            if peer.is_self {
                continue;
            }
            let (view, request) =
                (view.clone(), RelayUpload(key.clone(), None, UploadOperation::Describe));
            replies.push(async move {
                let reply = if awaits_suspects {
                    self.rpc.call_peer(&view, &peer, request).await.ok()
                } else if peer.get_health() == Health::Healthy {
                    self.rpc.call_unless_silent(&view, &peer, request).await.ok()
                } else {
                    None
                };
                (peer.name.clone(), reply.map(|(status, _)| status))
            });
        }
        replies
    }

    /// Applies `operation` to an upload of `node`.
    pub async fn relay_operation(
        &self,
        node: &Name,
        key: UploadKey,
        instance: Option<u64>,
        operation: UploadOperation,
    ) -> UploadResult {
        let view = self.rpc.get_view();
        let peer = view.find_peer(node);
        let peer = peer.ok_or_else(|| ErrorCode::NotFound.with_message(MISSING_UPLOAD_MESSAGE))?;
        let (reply, sealed) =
            self.rpc.call_peer(&view, &peer, RelayUpload(key, instance, operation)).await?;
        let Some((payload, pushed)) = sealed else { return Ok((reply, None)) };
        let stream = pushed.map(|pushed| {
            let lease = self.payloads.lease_payload(&pushed);
            UploadStream::from_finished(pushed, lease)
        });
        let blob = self.payloads.take_payload(payload).await?;
        Ok((reply, Some(SealedUpload { blob, stream, leases: None })))
    }
}
