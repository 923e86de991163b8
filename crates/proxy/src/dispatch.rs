//! Decides which requests the proxy answers, and forwards the others.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_client::{Error, ForwardedReply, Result};
use deltastore_model::api::{
    BATCH_ENTRY_COUNT_MAX, LayoutReply, ReadRequest, TreePageQuery, header,
};
use deltastore_model::{ErrorCode, TREE_PAGE_CONTENT_TYPE};
use deltastore_server::frontend::*;
use futures::{StreamExt, stream};
use hyper::body::Incoming;
use hyper::header::{
    AUTHORIZATION, CONNECTION, CONTENT_LENGTH, EXPECT, HOST, PROXY_AUTHORIZATION, RANGE, TE,
    TRAILER, TRANSFER_ENCODING, UPGRADE,
};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, Request, StatusCode};

use crate::Proxy;
use crate::site::Caller;

const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The memory that a parsed request needs, for each byte of its body.
const JSON_MEMORY_FACTOR: usize = 4;
const LAYOUT_BYTES_MAX: usize = 64 << 20;
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Keeps the site's refusals, and makes any other failure one that the client retries.
pub fn convert_error(error: Error) -> deltastore_model::Error {
    match error {
        Error::Api(error) => error,
        error => {
            let cause = deltastore_client::describe_causes(&error);
            ErrorCode::Unavailable.with_message(format!("the proxy failed, so retry: {cause}"))
        }
    }
}

/// Removes the headers that describe one connection. A coding that only the site may refuse stays.
fn remove_connection_headers(headers: &mut HeaderMap) {
    for name in [CONNECTION, EXPECT, HOST, PROXY_AUTHORIZATION, TE, TRAILER, UPGRADE] {
        headers.remove(name);
    }
    headers.remove("keep-alive");
    if headers.get_all(TRANSFER_ENCODING).iter().eq(["chunked"]) {
        headers.remove(TRANSFER_ENCODING);
    }
}

pub fn create_forwarded_response(
    status: StatusCode,
    mut headers: HeaderMap,
    body: ResponseBody,
) -> Response {
    remove_connection_headers(&mut headers);
    let mut response = Response::new(body);
    (*response.status_mut(), *response.headers_mut()) = (status, headers);
    response
}

fn stream_reply(mut reply: ForwardedReply) -> Response {
    let (status, headers) = (reply.get_status(), std::mem::take(&mut reply.headers));
    create_forwarded_response(status, headers, ResponseBody::from_stream(reply.into_stream()))
}

fn add_fork_id(mut response: Response, caller: Caller) -> Response {
    if let Some(id) = caller.fork_id {
        response.headers_mut().insert(header::FORK, id);
    }
    response
}

/// Returns whether a download is of a whole file, with a token and not with a ticket.
fn is_plain_download(head: &Parts) -> bool {
    let mut parameters = head.uri.query().into_iter().flat_map(|query| query.split('&'));
    head.headers.contains_key(AUTHORIZATION)
        && !head.headers.contains_key(RANGE)
        && parameters.all(|parameter| parameter.starts_with("version="))
}

/// A name may come to stand for another tag, whereas the tree at a number is immutable.
fn parse_numbered_query(head: &Parts) -> Option<TreePageQuery> {
    let query = serde_html_form::from_str::<TreePageQuery>(head.uri.query().unwrap_or(""));
    query.ok().filter(|query| query.tag.is_none())
}

impl Proxy {
    /// Replies with the site's layout without its URLs, so that a client can reach only the proxy.
    async fn read_layout(&self, head: &Parts) -> Result<Response> {
        let reply = self.client.forward_repeatable(head, Bytes::new()).await?;
        let (_, body) = reply.read_success(LAYOUT_BYTES_MAX).await?;
        let mut reply: LayoutReply = serde_json::from_slice(&body).map_err(|error| {
            Error::InvalidReply(format!("the site's layout is invalid: {error}"))
        })?;
        let nodes = reply.layout.sites.iter_mut().flat_map(|site| &mut site.nodes);
        nodes.for_each(|node| node.url.clear());
        Ok(create_json_response(StatusCode::OK, &reply))
    }

    async fn read_batch(self: Arc<Self>, head: &Parts, mut body: RequestBody) -> Result<Response> {
        // Only a valid token may take memory for a body.
        self.site.authorize_caller(&head.headers).await?;
        let mut permit = self.admission.create_permit(head.headers.get(AUTHORIZATION));
        let body = body.read_all(BATCH_JSON_BYTES_MAX, JSON_MEMORY_FACTOR, &mut permit).await?;
        // A client can delay its body until after a purge or a denial.
        let caller = self.site.authorize_caller(&head.headers).await?;
        let request = serde_json::from_slice::<ReadRequest>(&body).ok();
        let mut response =
            match request.filter(|request| request.entries.len() <= BATCH_ENTRY_COUNT_MAX) {
                Some(ReadRequest { entries }) => add_fork_id(
                    self.read_entries(caller.clone(), &head.headers, entries).await?,
                    caller,
                ),
                // The site words the refusal.
                None => stream_reply(self.client.forward_repeatable(head, body).await?),
            };
        response.body_mut().permit = Some(permit);
        Ok(response)
    }

    async fn forward_request(&self, head: &Parts, body: RequestBody) -> Result<Response> {
        self.metrics.forwarded_requests.inc();
        let has_body = body.get_length() != Some(0);
        if !has_body && matches!(head.method, Method::GET | Method::HEAD) {
            return Ok(stream_reply(self.client.forward_repeatable(head, Bytes::new()).await?));
        }
        // An error cuts the request, so the site never takes a part of a body for all of it.
        let read_chunk = |mut body: RequestBody| async move {
            Ok(body.read_chunk().await?.map(|chunk| (chunk, body)))
        };
        let chunks = has_body.then(|| stream::try_unfold(body, read_chunk).boxed());
        Ok(stream_reply(self.client.forward_once(head, chunks).await?))
    }

    async fn route_request(self: Arc<Self>, head: &Parts, body: RequestBody) -> Result<Response> {
        let (path, is_empty) = (head.uri.path(), body.get_length() == Some(0));
        match (&head.method, path) {
            // A waiting client probes every 10 ms, which must not cross the WAN.
            (&Method::GET, "/healthz") => {
                Ok(create_response(StatusCode::OK, "text/plain", Bytes::from_static(b"ok\n")))
            }
            (&Method::GET, "/metrics") => {
                self.site.authorize_caller(&head.headers).await?;
                let text = Bytes::from(self.metrics.encode_text());
                Ok(create_response(StatusCode::OK, METRICS_CONTENT_TYPE, text))
            }
            (&Method::GET, "/v1/layout") => self.read_layout(head).await,
            (&Method::GET, "/v1/tree/pages") if let Some(query) = parse_numbered_query(head) => {
                let caller = self.site.authorize_caller(&head.headers).await?;
                let page = self.site.get_page(&caller, &head.uri, &query).await?;
                Ok(add_fork_id(
                    create_response(StatusCode::OK, TREE_PAGE_CONTENT_TYPE, page),
                    caller,
                ))
            }
            (&Method::POST, "/v1/read") if head.uri.query().is_none() => {
                self.read_batch(head, body).await
            }
            (method, _) => {
                if let Some(encoded_path) = path.strip_prefix("/v1/files/")
                    && method == Method::GET
                    && is_empty
                    && is_plain_download(head)
                    && let Some(response) = self.clone().read_file(head, encoded_path).await?
                {
                    return Ok(response);
                }
                self.forward_request(head, body).await
            }
        }
    }
}

impl HttpService for Proxy {
    fn get_admission(&self) -> &Arc<Admission> {
        &self.admission
    }

    async fn dispatch_request(self: Arc<Self>, request: Request<Incoming>) -> Response {
        let (mut head, incoming) = request.into_parts();
        let body = RequestBody::new(incoming, BODY_IDLE_TIMEOUT, head.headers.contains_key(EXPECT));
        if head.headers.contains_key(TRANSFER_ENCODING) {
            // The coding overrides it, so the site must not cut the body there.
            head.headers.remove(CONTENT_LENGTH);
        }
        remove_connection_headers(&mut head.headers);
        let result = self.route_request(&head, body).await;
        result.unwrap_or_else(|error| create_error_response(&convert_error(error).into()))
    }
}
