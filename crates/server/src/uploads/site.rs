//! An upload at any node of this site.

use std::sync::Arc;

use deltastore_cluster::{
    SealedUpload, UploadHandler, UploadKey, UploadOperation, UploadPlan, UploadResult,
};
use deltastore_model::api::UploadReply;
use deltastore_model::{ContentHash, ErrorCode, Name, Result};
use futures::future::BoxFuture;

use super::receive::begin_upload;
use super::search::{FoundUpload, UploadSearch};
use super::{Upload, create_key, create_missing_error};
use crate::http::RequestBody;
use crate::service::{Call, Service};

/// Each message to the node that has an upload waits for the previous one.
const RELAYED_BYTES_MIN: usize = 1 << 20;

impl UploadHandler for Service {
    fn apply_operation(
        &self,
        key: UploadKey,
        instance: Option<u64>,
        operation: UploadOperation,
    ) -> BoxFuture<'_, UploadResult> {
        Box::pin(async move {
            if matches!(operation, UploadOperation::Describe) {
                return Ok((self.uploads.get_status(&key), None));
            }
            let (upload, mut sealed) = (self.uploads.get_upload(&key)?, None);
            // A delayed operation may be for a deleted upload with the same id.
            if instance != Some(upload.instance) {
                return Err(create_missing_error());
            }
            match operation {
                UploadOperation::Describe => {}
                UploadOperation::Append { offset, bytes } => {
                    upload.append_body(offset, &mut RequestBody::from_relayed(bytes)).await?;
                }
                UploadOperation::Seal => sealed = Some(upload.seal().await?),
                UploadOperation::MarkStored(hash) => upload.mark_stored(hash),
                UploadOperation::MarkSubmitted(hash) => *upload.submitted_hash.lock() = Some(hash),
                UploadOperation::Delete => self.uploads.delete_upload(&key),
            }
            Ok((upload.get_status(), sealed))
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
    instance: Option<u64>,
    location: Location,
    /// When it was found.
    pub state: UploadReply,
    /// Whether it is deleted once it is stored, because its client can send it again.
    pub(super) is_transient: bool,
}

impl SiteUpload {
    fn from_found(call: &Call, key: &UploadKey, found: &FoundUpload) -> Result<Self> {
        let (service, key, state) = (call.service.clone(), key.clone(), found.state.clone());
        let location = match &found.node {
            None => Location::Local(service.uploads.get_upload(&key)?),
            Some(node) => Location::Remote(node.clone()),
        };
        Ok(Self { service, key, instance: found.instance, location, state, is_transient: false })
    }

    /// Returns the upload `id` of the request's user, and creates it at this node if no reachable
    /// node has it.
    pub async fn open(call: &Call, id: &str, plan: UploadPlan) -> Result<Self> {
        let (service, key) = (call.service.clone(), create_key(call.principal.get_user(), id)?);
        if let Some(found) = UploadSearch::query_site(&service, &key, false).await.uploads.first() {
            return Self::from_found(call, &key, found);
        }
        let upload = service.uploads.open_upload(key.clone(), begin_upload(call, plan).await)?;
        let instance = Some(upload.instance);
        let (state, location) = (upload.describe(), Location::Local(upload));
        Ok(Self { service, key, instance, location, state, is_transient: false })
    }

    pub async fn get(call: &Call, id: &str) -> Result<Self> {
        let key = create_key(call.principal.get_user(), id)?;
        Self::from_found(call, &key, &find_uploads(&call.service, &key).await?[0])
    }

    /// Like `get`, and deletes the duplicates that concurrent creations have left.
    pub async fn get_for_append(call: &Call, id: &str) -> Result<Self> {
        let key = create_key(call.principal.get_user(), id)?;
        let uploads = find_uploads(&call.service, &key).await?;
        if uploads[0].state.offset == 0 {
            Self::delete_found(call, &key, &uploads[1..]).await?;
        }
        Self::from_found(call, &key, &uploads[0])
    }

    async fn apply_operation(&self, operation: UploadOperation) -> UploadResult {
        let (key, relay) = (self.key.clone(), self.service.node.get_upload_relay());
        match &self.location {
            Location::Local(_) => self.service.apply_operation(key, self.instance, operation).await,
            Location::Remote(node) => {
                Box::pin(relay.relay_operation(node, key, self.instance, operation)).await
            }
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
            let has_ended = body.read_batch(&mut batch, RELAYED_BYTES_MIN).await;
            let bytes = bytes::Bytes::from(batch.concat());
            let length = bytes.len() as u64;
            let (status, _) =
                self.apply_operation(UploadOperation::Append { offset, bytes }).await?;
            if has_ended? {
                return status.state.ok_or_else(create_missing_error);
            }
            offset += length;
        }
    }

    /// Ends the upload and returns its bytes; a repeated call returns them again.
    pub async fn seal(&self) -> Result<SealedUpload> {
        self.apply_operation(UploadOperation::Seal).await?.1.ok_or_else(create_missing_error)
    }

    /// Lets the upload expire soon if it was stored, and deletes it if `outcome` says that its content
    /// is purged. After any other error, or if its node is unreachable, it expires when idle.
    pub fn release_after_save(self, outcome: std::result::Result<ContentHash, ErrorCode>) {
        let operation = match (outcome, &self.location) {
            (Ok(_), _) if self.is_transient => UploadOperation::Delete,
            (Ok(hash), Location::Local(upload)) => return upload.mark_stored(hash),
            (Ok(hash), Location::Remote(_)) => UploadOperation::MarkStored(hash),
            (Err(ErrorCode::Purged), _) => UploadOperation::Delete,
            (Err(_), _) => return,
        };
        self.apply_in_background(operation);
    }

    /// Lets a purge end the upload, whose save with `stated_hash` may yet become a version.
    pub fn mark_submitted(self, stated_hash: ContentHash) {
        self.apply_in_background(UploadOperation::MarkSubmitted(stated_hash));
    }

    fn apply_in_background(self, operation: UploadOperation) {
        tokio::spawn(async move {
            let _ = self.apply_operation(operation).await;
            // The last close of a large temporary file blocks.
            tokio::task::spawn_blocking(|| drop(self));
        });
    }

    /// Deletes the upload `id` at the reachable nodes, and fails unless that is all of them.
    pub async fn delete_everywhere(call: &Call, id: &str) -> Result<()> {
        let key = create_key(call.principal.get_user(), id)?;
        let search = UploadSearch::query_site(&call.service, &key, true).await;
        Self::delete_found(call, &key, &search.uploads).await?;
        search.check_complete("retry")
    }

    async fn delete_found(call: &Call, key: &UploadKey, uploads: &[FoundUpload]) -> Result<()> {
        // The shortest first, so that an interruption leaves no truncated upload by itself.
        for found in uploads.iter().rev() {
            let Ok(upload) = Self::from_found(call, key, found) else { continue };
            match upload.apply_operation(UploadOperation::Delete).await {
                Err(error) if error.code != ErrorCode::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

/// Returns at least one upload, the longest first. It waits for suspected nodes only if no other
/// has one.
async fn find_uploads(service: &Service, key: &UploadKey) -> Result<Vec<FoundUpload>> {
    let mut search = UploadSearch::query_site(service, key, false).await;
    if search.uploads.is_empty() {
        search = UploadSearch::query_site(service, key, true).await;
    }
    if search.uploads.is_empty() {
        search.check_complete("retry, or create it again")?;
        return Err(create_missing_error());
    }
    Ok(search.uploads)
}
