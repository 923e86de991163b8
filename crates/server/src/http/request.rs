//! Request bodies, with limits on their size, memory and idle time.

use std::io::{self, Write};
use std::pin::Pin;
use std::time::Duration;

use bytes::Bytes;
use deltastore_model::api::split_frame;
use deltastore_model::limits::CONTENT_BYTES_MAX;
use deltastore_model::{Error, ErrorCode, Result};
use deltastore_store::{BLOB_MEMORY_BYTES_MAX, Blob, BlobWriter};
use hyper::body::{Body, Incoming};
use hyper::header::{
    CONTENT_ENCODING, CONTENT_RANGE, CONTENT_TYPE, HeaderMap, HeaderValue, TRANSFER_ENCODING,
};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::{check_limit, create_request_error, run_blocking};
use crate::admission::Permit;

/// The bytes that `spool_into` receives while it writes the previous ones: to a file, and to memory.
const SPOOL_BATCH_BYTES: usize = 512 << 10;
const MEMORY_BATCH_BYTES: usize = 16 << 10;
/// The memory that `spool_into` needs.
pub const SPOOL_MEMORY_BYTES: usize = BLOB_MEMORY_BYTES_MAX + 4 * SPOOL_BATCH_BYTES;
/// A content in memory is held as received, as its base and as encoded.
pub const CONTENT_MEMORY_FACTOR: usize = 3;
/// Above the longest header of a frame.
const LEADING_FRAME_BYTES_MAX: usize = 128 << 10;
/// A shorter body of known length is received without moving its buffer.
const BODY_CAPACITY_MIN: usize = 64 << 10;
/// How long the rest of a refused body is discarded. Closing a socket with unread bytes resets
/// the connection, and the client would lose the reply.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);

pub fn convert_io_error(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => ErrorCode::InsufficientStorage
            .with_message("this node's disk is full; use another node, or add capacity"),
        _ => ErrorCode::Unavailable
            .with_message(format!("a temporary file failed ({error}); retry at another node")),
    }
}

/// Refuses a body that its headers declare to be a part, an encoding or a form. Ignoring them
/// would store other bytes than the client means. hyper decodes only the `chunked` coding.
pub fn check_body_headers(headers: &HeaderMap) -> Result<()> {
    let list_values = |name| headers.get_all(name).into_iter().map(HeaderValue::as_bytes);
    let is_coded =
        |name, plain: &[u8]| list_values(name).any(|value| !value.eq_ignore_ascii_case(plain));
    let is_form = |value: &[u8]| value.to_ascii_lowercase().starts_with(b"multipart/form-data");
    let (name, remedy) = if headers.contains_key(CONTENT_RANGE) {
        (CONTENT_RANGE, "send the whole body, or resume through /v1/uploads")
    } else if is_coded(CONTENT_ENCODING, b"identity") {
        (CONTENT_ENCODING, "send the body without a coding")
    } else if is_coded(TRANSFER_ENCODING, b"chunked") {
        (TRANSFER_ENCODING, "use no coding but `chunked`")
    } else if list_values(CONTENT_TYPE).any(is_form) {
        (CONTENT_TYPE, "send the content itself as the body, not a form")
    } else {
        return Ok(());
    };
    let value = String::from_utf8_lossy(headers[&name].as_bytes());
    Err(create_request_error(format!("header {name}={value:.100} is not supported; {remedy}")))
}

async fn receive_chunk(body: &mut Incoming) -> hyper::Result<Option<Bytes>> {
    while let Some(frame) =
        std::future::poll_fn(|context| Pin::new(&mut *body).poll_frame(context)).await
    {
        if let Ok(chunk) = frame?.into_data() {
            return Ok(Some(chunk));
        }
    }
    Ok(None)
}

pub struct RequestBody {
    /// `None` after the end or an error.
    incoming: Option<Incoming>,
    /// Bytes that have arrived already, and precede those of `incoming`.
    received: Option<Bytes>,
    idle_timeout: Duration,
    /// Whether the client sends nothing until the first read answers `Expect: 100-continue`.
    awaits_continue: bool,
}

impl RequestBody {
    pub fn new(incoming: Incoming, idle_timeout: Duration, awaits_continue: bool) -> Self {
        let incoming = Some(incoming).filter(|incoming| !incoming.is_end_stream());
        Self { incoming, received: None, idle_timeout, awaits_continue }
    }

    pub fn from_relayed(bytes: Bytes) -> Self {
        Self {
            incoming: None,
            received: Some(bytes),
            idle_timeout: Duration::ZERO,
            awaits_continue: false,
        }
    }

    /// Returns the number of unread bytes, if the request states it.
    pub fn get_length(&self) -> Option<u64> {
        self.incoming.as_ref().map_or(Some(0), |incoming| incoming.size_hint().exact())
    }

    /// Returns the next bytes, or `None` at the end. Cancellation loses no byte.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let Some(incoming) = self.incoming.as_mut().filter(|_| self.received.is_none()) else {
            return Ok(self.received.take());
        };
        self.awaits_continue = false;
        let received = timeout(self.idle_timeout, receive_chunk(incoming)).await;
        let result = match received {
            Ok(Ok(Some(chunk))) if !incoming.is_end_stream() => return Ok(Some(chunk)),
            Ok(Ok(last_chunk)) => Ok(last_chunk),
            Ok(Err(error)) => Err(ErrorCode::InvalidRequest
                .with_message(format!("the body is incomplete ({error}); send it again"))),
            Err(_) => Err(ErrorCode::Unavailable.with_message(format!(
                "the body delivered no byte for body_idle_timeout_ms={}; send it again",
                self.idle_timeout.as_millis()
            ))),
        };
        self.incoming = None;
        result
    }

    /// Returns the whole body, and then reserves `memory_factor` times its size. Until then it
    /// reserves at most twice what has arrived, so a slow client holds little.
    pub async fn read_all(
        &mut self,
        bytes_max: usize,
        memory_factor: usize,
        permit: &mut Permit,
    ) -> Result<Bytes> {
        let stated_length = self.get_length().unwrap_or(0);
        check_limit("body_bytes", stated_length, bytes_max as u64)?;
        let capacity_max = if stated_length == 0 { bytes_max } else { stated_length as usize };
        let mut body = Vec::new();
        permit.suspend_pending();
        while let Some(chunk) = self.read_chunk().await? {
            let length = body.len() + chunk.len();
            check_limit("body_bytes", length as u64, bytes_max as u64)?;
            if length > body.capacity() {
                let capacity = (2 * length).max(BODY_CAPACITY_MIN).min(capacity_max);
                permit.reserve_memory(capacity - body.capacity())?;
                body.reserve_exact(capacity - body.len());
            }
            body.extend_from_slice(&chunk);
        }
        permit.reserve_memory((memory_factor * body.len()).saturating_sub(body.capacity()))?;
        permit.resume_pending()?;
        Ok(body.into())
    }

    pub async fn check_empty(&mut self, request_kind: &str) -> Result<()> {
        match self.read_chunk().await? {
            None => Ok(()),
            Some(_) => {
                Err(create_request_error(format!("{request_kind} takes no body; remove it")))
            }
        }
    }

    /// Returns the frame that starts the body, and leaves the rest unread.
    pub async fn read_frame<H: DeserializeOwned>(&mut self) -> Result<H> {
        let mut bytes = Bytes::new();
        while bytes.len() <= LEADING_FRAME_BYTES_MAX
            && let Some(chunk) = self.read_chunk().await?
        {
            bytes = [bytes, chunk].concat().into();
            match split_frame(&mut bytes)? {
                Some((header, payload)) if payload.is_empty() => {
                    self.received = Some(bytes);
                    return Ok(header);
                }
                Some(_) => break,
                None => {}
            }
        }
        Err(create_request_error("the body must start with a frame that has no payload"))
    }

    /// Adds about `bytes_min` to `batch`, and returns whether the body has ended.
    pub async fn read_batch(&mut self, batch: &mut Vec<Bytes>, bytes_min: usize) -> Result<bool> {
        // The chunk limit bounds the receive buffers that very short chunks keep alive.
        let mut batch_bytes = 0;
        while batch_bytes < bytes_min && batch.len() < 256 {
            let Some(chunk) = self.read_chunk().await? else { return Ok(true) };
            batch_bytes += chunk.len();
            batch.push(chunk);
        }
        Ok(false)
    }

    /// Consumes the start of the body that repeats `stored` from `offset`, and fails if they differ.
    pub async fn skip_overlap(&mut self, stored: Blob, mut offset: u64) -> Result<()> {
        while offset < stored.get_length()
            && let Some(mut chunk) = self.read_chunk().await?
        {
            let length = (stored.get_length() - offset).min(chunk.len() as u64) as usize;
            self.received = Some(chunk.split_off(length)).filter(|rest| !rest.is_empty());
            let stored = stored.clone();
            let expected = run_blocking(move || stored.read_bytes(offset, length)).await;
            if !expected.is_ok_and(|expected| expected == chunk) {
                return Err(ErrorCode::HashMismatch.with_message(format!(
                    "the upload already has other bytes after offset={offset}; \
                     send the content under another id"
                )));
            }
            offset += length as u64;
        }
        Ok(())
    }

    /// Appends the body to `writer`, until it ends or
    /// `interruption` completes. The outer error is the writer's, which is then lost. After the
    /// inner error, the writer holds every byte that arrived. `report_write` follows each write.
    pub async fn spool_into(
        &mut self,
        mut writer: BlobWriter,
        interruption: impl Future<Output = Error>,
        report_write: impl Fn(&BlobWriter),
    ) -> Result<(BlobWriter, Result<()>)> {
        let mut interruption = std::pin::pin!(interruption);
        let mut batch: Vec<Bytes> = Vec::new();
        loop {
            let mut next_batch = Vec::new();
            let is_in_memory = writer.get_length() < BLOB_MEMORY_BYTES_MAX as u64;
            let bytes_min = if is_in_memory { MEMORY_BATCH_BYTES } else { SPOOL_BATCH_BYTES };
            let read = async {
                tokio::select! {
                    result = self.read_batch(&mut next_batch, bytes_min) => result,
                    error = &mut interruption => Err(error),
                }
            };
            let write = async { write_batch(writer, batch).await.inspect(&report_write) };
            let (written, has_ended) = tokio::join!(biased; write, read);
            (writer, batch) = (written?, next_batch);
            if has_ended != Ok(false) {
                writer = write_batch(writer, batch).await.inspect(&report_write)?;
                return Ok((writer, has_ended.map(drop)));
            }
        }
    }
}

async fn write_batch(mut writer: BlobWriter, batch: Vec<Bytes>) -> Result<BlobWriter> {
    let length = writer.get_length() + batch.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
    check_limit("content_bytes", length, CONTENT_BYTES_MAX)?;
    let write = move || {
        batch.iter().try_for_each(|chunk| writer.write_all(chunk)).map_err(convert_io_error)?;
        Ok(writer)
    };
    if length <= BLOB_MEMORY_BYTES_MAX as u64 { write() } else { run_blocking(write).await }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        if let Some(mut incoming) = self.incoming.take().filter(|_| !self.awaits_continue) {
            tokio::spawn(timeout(DISCARD_TIMEOUT, async move {
                while let Ok(Some(_)) = receive_chunk(&mut incoming).await {}
            }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_plain_codings_are_accepted() {
        for (name, value, is_accepted) in [
            (TRANSFER_ENCODING, "Chunked", true),
            (TRANSFER_ENCODING, "gzip, chunked", false),
            (CONTENT_ENCODING, "identity", true),
            (CONTENT_ENCODING, "zstd", false),
            (CONTENT_TYPE, "application/x-www-form-urlencoded", true),
        ] {
            let headers = HeaderMap::from_iter([(name, HeaderValue::from_static(value))]);
            assert_eq!(check_body_headers(&headers).is_ok(), is_accepted, "{value}");
        }
    }
}
