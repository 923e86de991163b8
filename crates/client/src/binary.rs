//! Requests of the HTTP API whose bodies are bytes of any length.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::ReadAt;
use futures::StreamExt;
use http_body_util::{BodyExt, StreamBody};
use hyper::Method;
use hyper::body::Frame;
use hyper::header::CONTENT_LENGTH;

use crate::client::{SHORT_JOB_BYTES_MAX, run_job};
use crate::failover::Policy;
use crate::routing::Route;
use crate::transport::{Body, Request};
use crate::{Client, Error, Result};

const CHUNK_BYTES: u64 = 1 << 20;

fn stream_source(source: Arc<dyn ReadAt>) -> Body {
    let length = source.get_length();
    let read_chunk = move |offset: u64| {
        let source = source.clone();
        run_job(length <= SHORT_JOB_BYTES_MAX, move || {
            let mut chunk = vec![0; CHUNK_BYTES.min(length - offset) as usize];
            source.read_exact_at(&mut chunk, offset).map(|()| Frame::data(Bytes::from(chunk)))
        })
    };
    let offsets = futures::stream::iter((0..length).step_by(CHUNK_BYTES as usize));
    StreamBody::new(offsets.then(read_chunk)).boxed_unsync()
}

impl Client {
    /// Like `call_json`, for bytes. Each attempt writes its reply to a new result of `create_output`,
    /// whose failure is reported as that of the file `output_path`.
    pub async fn call_binary<W: Write>(
        &self,
        (method, path_and_query): (Method, &str),
        body: Arc<dyn ReadAt>,
        (output_path, create_output): (&Path, impl Fn() -> W),
    ) -> Result<W> {
        let length = body.get_length();
        let request = Request::new(method, path_and_query).with_unknown_work();
        let request = request.with_header(CONTENT_LENGTH.as_str(), length);
        let attempt = |endpoint| {
            let (request, body, mut output) = (&request, body.clone(), create_output());
            async move {
                let sending = self.transport.send_stream(&endpoint, request, stream_source(body));
                let mut response = sending.await?;
                while let Some(chunk) = response.read_chunk().await? {
                    output.write_all(&chunk).map_err(|error| Error::from_io(output_path, error))?;
                }
                Ok(output)
            }
        };
        self.run_attempts(Route::Any, Policy::for_transfer(length), attempt).await
    }
}
