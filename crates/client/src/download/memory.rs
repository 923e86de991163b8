//! Reading one version into memory.

use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::{ReadAt, compute_hash};
use deltastore_model::api::{CHUNK_BYTES, Representation};
use futures::{StreamExt, TryStreamExt, stream};

use super::output::{convert_decode_error, open_content};
use super::transfer::CONCURRENT_CHUNK_COUNT;
use super::{Chunk, ChunkRead, Download, check_hash, run_task};
use crate::client::{SHORT_JOB_BYTES_MAX, run_job};
use crate::routing::Route;
use crate::window::Window;
use crate::{Client, Error, Result, VersionReference};

impl Client {
    /// Returns the whole content of `version`, checked by its hash.
    pub async fn read_bytes(&self, version: &VersionReference) -> Result<Bytes> {
        let download = Download { version: version.clone(), output: "".into(), base: None };
        match self.read_representation(download.clone(), None).await {
            // Every holder has the content itself, and checks the stored bytes that it rebuilds.
            Err(Error::InvalidReply(_)) => {
                self.read_representation(download, Some(Representation::default())).await
            }
            result => result,
        }
    }

    async fn read_representation(
        &self,
        download: Download,
        expected: Option<Representation>,
    ) -> Result<Bytes> {
        let (key, size) = (download.version.storage_key, download.version.content.size);
        let window = Arc::new(Window::default());
        let read_chunk = |index, representation| {
            let (client, mut read) = (self.clone(), ChunkRead::new(&download));
            (read.entry.chunk, read.entry.representation) = (Some(index), representation);
            let window = window.clone();
            async move { client.read_chunks(Route::Content(key), &window, &[read]).await.swap_remove(0) }
        };
        let Chunk { representation, bytes, .. } = read_chunk(0, expected).await?;
        let (length, mut bytes) = (representation.get_length(size), Vec::from(bytes));
        bytes.reserve_exact(length as usize - bytes.len());
        let mut chunks = stream::iter(1..length.div_ceil(CHUNK_BYTES) as u32)
            .map(|index| run_task(read_chunk(index, Some(representation.clone()))))
            .buffered(CONCURRENT_CHUNK_COUNT);
        // A chunk of another representation fails the decoding or the hash.
        while let Some(chunk) = chunks.try_next().await? {
            bytes.extend_from_slice(&chunk.bytes);
        }
        drop(chunks);
        let decode = move || decode_content(&download, &representation, bytes.into());
        run_job(size <= SHORT_JOB_BYTES_MAX, decode).await
    }
}

/// Returns the content that all `bytes` of `representation` give, checked by its hash.
pub(super) fn decode_content(
    download: &Download,
    representation: &Representation,
    mut bytes: Bytes,
) -> Result<Bytes> {
    let convert_error = |error| convert_decode_error(error, &download.version);
    if !representation.is_content() {
        let content = open_content(download, representation, Arc::new(bytes));
        let mut decoded = vec![0; download.version.content.size as usize];
        let result = content.map_err(convert_error)?.read_exact_at(&mut decoded, 0);
        result.map_err(|error| convert_error(error.into()))?;
        bytes = decoded.into();
    }
    check_hash(compute_hash(&bytes).map_err(convert_error)?.into(), &download.version)?;
    Ok(bytes)
}
