//! An upload at any node of this site.

use std::sync::Arc;

use deltastore_cluster::{
    Node, SealedUpload, UploadHandler, UploadKey, UploadOperation, UploadPlan, UploadResult,
};
use deltastore_model::api::UploadReply;
use deltastore_model::{ErrorCode, Name, Result};
use futures::future::BoxFuture;

use super::receive::begin_upload;
use super::{Upload, create_key, create_missing_error};
use crate::http::RequestBody;
use crate::service::{Call, Service};

/// Each message to the node that has an upload waits for the previous one.
const RELAYED_BYTES_MIN: usize = 1 << 20;

impl UploadHandler for Service {
    fn apply_operation(
        &self,
        key: UploadKey,
        operation: UploadOperation,
    ) -> BoxFuture<'_, UploadResult> {
        Box::pin(async move {
            let (upload, mut sealed) = (self.uploads.get_upload(&key)?, None);
            match operation {
                UploadOperation::Describe => {}
                UploadOperation::Append { offset, bytes } => {
                    upload.append_body(offset, &mut RequestBody::from_relayed(bytes)).await?;
                }
                UploadOperation::Seal => sealed = Some(upload.seal().await?),
                UploadOperation::MarkStored => upload.mark_stored(),
                UploadOperation::Delete => self.uploads.delete_upload(&key),
            }
            Ok((upload.describe(), sealed))
        })
    }
}

enum Location {
    /// The reference keeps the upload from expiring.
    Local(Arc<Upload>),
    Remote(Name),
}

pub struct SiteUpload {
    service: Arc<Service>,
    key: UploadKey,
    location: Location,
    /// When it was found.
    pub state: UploadReply,
    /// Whether it is deleted once it is stored, because its client can send it again.
    pub(super) is_transient: bool,
}

impl SiteUpload {
    /// Returns the upload `id` of the request's user, if a reachable node has it.
    pub async fn find(call: &Call, id: &str) -> Result<Option<Self>> {
        let (service, key) = (call.service.clone(), create_key(call.principal.get_user(), id)?);
        let found = match service.uploads.get_upload(&key) {
            Ok(upload) => Some((upload.describe(), Location::Local(upload))),
            Err(_) => find_remotely(&service.node, &key).await,
        };
        Ok(found.map(|(state, location)| Self {
            service,
            key,
            location,
            state,
            is_transient: false,
        }))
    }

    /// Like `find`, and creates the upload at this node if none has it.
    pub async fn open(call: &Call, id: &str, plan: UploadPlan) -> Result<Self> {
        if let Some(upload) = Self::find(call, id).await? {
            return Ok(upload);
        }
        let (service, key) = (call.service.clone(), create_key(call.principal.get_user(), id)?);
        let upload = service.uploads.open_upload(key.clone(), begin_upload(call, plan).await)?;
        let (state, location) = (upload.describe(), Location::Local(upload));
        Ok(Self { service, key, location, state, is_transient: false })
    }

    pub async fn get(call: &Call, id: &str) -> Result<Self> {
        Self::find(call, id).await?.ok_or_else(create_missing_error)
    }

    async fn apply_operation(&self, operation: UploadOperation) -> UploadResult {
        let (key, relay) = (self.key.clone(), self.service.node.get_upload_relay());
        match &self.location {
            Location::Local(_) => self.service.apply_operation(key, operation).await,
            Location::Remote(node) => Box::pin(relay.relay_operation(node, key, operation)).await,
        }
    }

    /// Appends `body`, which starts at `offset`. After an error, the bytes that arrived stay.
    pub async fn append_body(
        &self,
        mut offset: u64,
        body: &mut RequestBody,
    ) -> Result<UploadReply> {
        if let Location::Local(upload) = &self.location {
            return upload.append_body(offset, body).await.map(|()| upload.describe());
        }
        loop {
            let mut batch = Vec::new();
            let has_ended = body.read_batch(&mut batch, RELAYED_BYTES_MIN, &mut 0).await;
            let bytes = bytes::Bytes::from(batch.concat());
            let length = bytes.len() as u64;
            let (state, _) =
                self.apply_operation(UploadOperation::Append { offset, bytes }).await?;
            if has_ended? {
                return Ok(state);
            }
            offset += length;
        }
    }

    /// Ends the upload and returns its bytes; a repeated call returns them again.
    pub async fn seal(&self) -> Result<SealedUpload> {
        self.apply_operation(UploadOperation::Seal).await?.1.ok_or_else(create_missing_error)
    }

    /// Lets the upload expire soon if it was stored, and deletes it if `error` says that its content
    /// is purged. After any other `error`, or if its node is unreachable, it expires when idle.
    pub fn release_after_save(self, error: Option<ErrorCode>) {
        let operation = match (error, &self.location) {
            (None, _) if self.is_transient => UploadOperation::Delete,
            (None, Location::Local(upload)) => return upload.mark_stored(),
            (None, Location::Remote(_)) => UploadOperation::MarkStored,
            (Some(ErrorCode::Purged), _) => UploadOperation::Delete,
            (Some(_), _) => return,
        };
        tokio::spawn(async move {
            let _ = self.apply_operation(operation).await;
            // The last close of a large temporary file blocks.
            tokio::task::spawn_blocking(|| drop(self));
        });
    }

    pub async fn delete(&self) -> Result<()> {
        self.apply_operation(UploadOperation::Delete).await.map(drop)
    }
}

async fn find_remotely(node: &Node, key: &UploadKey) -> Option<(UploadReply, Location)> {
    let (name, state) = Box::pin(node.get_upload_relay().find_upload(key)).await?;
    Some((state, Location::Remote(name)))
}
