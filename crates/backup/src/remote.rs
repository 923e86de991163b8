//! The requests to the cluster.

use std::sync::Arc;

use deltastore_client::{Client, Method, Result};
use deltastore_model::api::RestoredContent;
use deltastore_store::{Blob, BlobWriter};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Backup;

pub(crate) struct Remote<'a> {
    pub client: &'a Client,
    /// Its directory spools long replies.
    pub backup: &'a Backup,
}

impl Remote<'_> {
    async fn exchange_blobs(&self, request_line: (Method, &str), body: Blob) -> Result<Blob> {
        let Backup { path, disk, .. } = self.backup;
        let output = (path.as_path(), || BlobWriter::new(disk.clone()));
        let writer = self.client.call_binary(request_line, Arc::new(body), output).await?;
        writer.finish().map_err(|error| deltastore_client::Error::from_io(path, error))
    }

    pub async fn fetch_blob(&self, target: &str, request: &impl Serialize) -> Result<Blob> {
        let body = postcard::to_stdvec(request).expect("a request is serializable");
        self.exchange_blobs((Method::POST, target), body.into()).await
    }

    pub async fn fetch_value<T: DeserializeOwned>(
        &self,
        target: &str,
        request: &impl Serialize,
    ) -> anyhow::Result<T> {
        let bytes = self.fetch_blob(target, request).await?.read_bytes(0, usize::MAX)?;
        postcard::from_bytes(&bytes).map_err(|error| {
            anyhow::anyhow!("the reply to {target} is invalid ({error}); use the nodes' release")
        })
    }

    pub async fn send_content(&self, content: RestoredContent, encoding: Blob) -> Result<()> {
        let RestoredContent { storage_key, hash, size, base } = content;
        let base = base.map(|base| format!("&base={base}")).unwrap_or_default();
        let target =
            format!("/v1/restore/content?storage_key={storage_key}&hash={hash}&size={size}{base}");
        self.exchange_blobs((Method::PUT, &target), encoding).await.map(drop)
    }
}
