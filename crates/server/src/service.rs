//! The state that requests share, and the steps that every request takes.

use std::borrow::Cow;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltastore_cluster::{Node, RequestTimer};
use deltastore_model::api::header;
use deltastore_model::{ErrorCode, FilePath, Name, Result};
use deltastore_scheduler::{JobClass, JobContext, Phase, UserKey};
use hyper::body::{Body, Incoming};
use hyper::header::{AUTHORIZATION, EXPECT};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, Request};
use serde::de::DeserializeOwned;

use crate::admission::{Admission, Permit};
use crate::auth::{AccessState, ClusterSecret, Principal, Revocations};
use crate::config::Limits;
use crate::handlers::reads::ChainVerdicts;
use crate::handlers::tickets::take_ticket;
use crate::http::*;
use crate::listener::HttpService;
use crate::metrics::Metrics;
use crate::page_cache::PageCache;
use crate::purged_imports::PurgedImports;
use crate::routes::{Access, Handler, Payload, Route, find_route, refuse_request};
use crate::tags::VerifiedTags;
use crate::uploads::Uploads;

/// The memory that a parsed JSON request and the work on it need, for each byte of its body.
const JSON_MEMORY_FACTOR: usize = 8;
/// A reply up to this size needs no reservation: the limit of requests bounds their sum.
const UNRESERVED_REPLY_BYTES_MAX: usize = 32 << 10;
const INLINE_JSON_BYTES_MAX: usize = 256 << 10;

pub struct Service {
    pub name: Name,
    pub node: Arc<Node>,
    pub secret: ClusterSecret,
    pub limits: Limits,
    pub revocations: Revocations,
    pub admission: Arc<Admission>,
    pub uploads: Uploads,
    pub metrics: Metrics,
    pub chain_verdicts: ChainVerdicts,
    pub verified_tags: VerifiedTags,
    pub page_cache: PageCache,
    pub purged_imports: PurgedImports,
}

/// One authenticated request.
pub struct Call {
    pub service: Arc<Service>,
    /// The holder of `token` under the rules of `access`.
    pub principal: Arc<Principal>,
    pub access: Arc<AccessState>,
    token: Arc<Principal>,
    pub parts: Parts,
    pub body: RequestBody,
    pub permit: Permit,
    /// Set once this request has pulled the changes of the other sites.
    pub remote_pull: tokio::sync::OnceCell<()>,
    /// The offset of the route's parameter in the request's path.
    parameter_offset: usize,
}

impl Call {
    /// Returns the percent-decoded end of the request's path.
    pub fn get_parameter(&self) -> Result<Cow<'_, str>> {
        let text = &self.parts.uri.path()[self.parameter_offset..];
        percent_encoding::percent_decode_str(text).decode_utf8().map_err(|_| {
            ErrorCode::InvalidPath.with_message(format!("path={text:?} is not encoded UTF-8"))
        })
    }

    /// Fails if the user has lost a right to read since the request began. A branch that was created
    /// meanwhile may have given the request denied files.
    pub async fn confirm_rights(&self) -> Result<()> {
        let revocations = &self.service.revocations;
        if self.principal.has_read_denial() {
            revocations.wait_until_recent().await?;
        }
        let access = revocations.access.get_state();
        if Arc::ptr_eq(&access, &self.access)
            || access.apply_rules(&self.token).can_read_as(&self.principal)
        {
            return Ok(());
        }
        Err(ErrorCode::Unavailable
            .with_message("the access rules changed during the request; retry"))
    }

    /// Returns the value of `header::READ_SCOPE`, if the request asks for it. It covers all that decides
    /// a lookup of a version or a page of a numbered tree; see `journal/decisions/proxy.md`.
    fn compute_read_scope(&self) -> Option<String> {
        self.parts.headers.get(header::READ_SCOPE)?;
        let Service { node, secret, .. } = &*self.service;
        let layout = node.get_layout();
        let history = (layout.epoch, layout.random_id, &layout.restores, &layout.recovery_ids);
        let reads = postcard::to_stdvec(&(self.principal.compute_read_digest(""), history)).ok()?;
        let [reads, purges] = [&reads[..], &node.get_purge_digest().0]
            .map(|value| secret.mask_value(&[header::READ_SCOPE.as_bytes(), value].concat()));
        Some(format!("{:.32}.{:.32}", reads.to_hex(), purges.to_hex()))
    }

    pub fn get_readable_path(&self) -> Result<FilePath> {
        self.principal.parse_readable(&self.get_parameter()?)
    }

    pub fn parse_query<T: DeserializeOwned>(&self) -> Result<T> {
        let query = self.parts.uri.query().unwrap_or("");
        // The form decoder would replace invalid bytes, and so change a path or a message.
        if query.contains('%') && percent_encoding::percent_decode_str(query).decode_utf8().is_err()
        {
            return Err(create_request_error("the query is not encoded UTF-8"));
        }
        // It would also take `version=`, from a script's unset variable, for a read of the head.
        if let Some(name) = query.split('&').find_map(find_empty_parameter) {
            return Err(create_request_error(format!("parameter={name:.50} is empty; omit it")));
        }
        serde_html_form::from_str(query).map_err(|error| {
            create_request_error(format!("query={query:.200} is invalid: {error}"))
        })
    }

    pub async fn read_json<T: DeserializeOwned>(&mut self, bytes_max: usize) -> Result<T> {
        let body = self.body.read_all(bytes_max, JSON_MEMORY_FACTOR, &mut self.permit).await?;
        run_inline(body.len() > INLINE_JSON_BYTES_MAX, || serde_json::from_slice(&body))
            .map_err(|error| create_request_error(format!("the JSON body is invalid: {error}")))
    }
}

/// Returns the name in `pair` if it lacks a value and needs one.
fn find_empty_parameter(pair: &str) -> Option<&str> {
    let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
    let may_be_empty = matches!(name, "" | "prefix" | "message" | "limit" | "cursor");
    (value.is_empty() && !may_be_empty).then_some(name)
}

fn find_bearer_token(headers: &HeaderMap) -> Result<&[u8]> {
    let value = headers.get(AUTHORIZATION).map(|value| value.as_bytes());
    match value.and_then(|value| value.split_at_checked(7)) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case(b"bearer ") => Ok(token.trim_ascii()),
        _ => Err(ErrorCode::Unauthenticated
            .with_message("the request has no token; send `Authorization: Bearer TOKEN`")),
    }
}

fn parse_number_header<T: FromStr>(
    headers: &HeaderMap,
    name: &str,
    expected: &str,
) -> Result<Option<T>> {
    let parse_text = |text: Cow<str>| {
        let message = format!("header {name}={text:.50} is not {expected}");
        text.parse().map_err(|_| create_request_error(message))
    };
    headers.get(name).map(|value| parse_text(String::from_utf8_lossy(value.as_bytes()))).transpose()
}

/// The work on each content raises the size, if the client has stated none or too little.
fn create_context(access: Access, user: &str, headers: &HeaderMap) -> Result<JobContext> {
    let class = if access == Access::Save { JobClass::Save } else { JobClass::Read };
    let mut context = JobContext::new(class, UserKey::new(user));
    let size = parse_number_header(headers, header::TOTAL_SIZE, "a number of bytes")?;
    context.raise_size(size.unwrap_or(0));
    context.trace_id = parse_number_header(headers, header::TRACE, "a positive number")?;
    Ok(context)
}

impl Service {
    pub fn new(name: Name, node: Arc<Node>, secret: ClusterSecret, limits: Limits) -> Arc<Self> {
        Arc::new(Self {
            name,
            node,
            revocations: Revocations::new(&secret),
            secret,
            admission: Admission::new(&limits),
            chain_verdicts: ChainVerdicts::default(),
            verified_tags: VerifiedTags::default(),
            page_cache: PageCache::new(limits.tree_cache_bytes),
            purged_imports: PurgedImports::default(),
            uploads: Uploads::new(&limits),
            metrics: Metrics::new(),
            limits,
        })
    }
}

impl HttpService for Service {
    fn get_admission(&self) -> &Arc<Admission> {
        &self.admission
    }

    fn is_cancellable(&self, method: &Method, path: &str) -> bool {
        find_route(method, path).is_some_and(|(_, route)| route.is_cancellable)
    }

    async fn dispatch_request(self: Arc<Self>, request: Request<Incoming>) -> Response {
        let (parts, incoming) = request.into_parts();
        let idle_timeout = Duration::from_millis(self.limits.body_idle_timeout_ms);
        let body = RequestBody::new(incoming, idle_timeout, parts.headers.contains_key(EXPECT));
        let Some((route_index, route)) = find_route(&parts.method, parts.uri.path()) else {
            return crate::web::find_asset(&parts).unwrap_or_else(|| refuse_request(&parts));
        };
        let (start_time, mut permit) = (Instant::now(), None);
        let result = self.run_route(route, parts, body, &mut permit).await;
        let mut error_code = result.as_ref().err().map(|error| error.error);
        let mut response = result.unwrap_or_else(|error| {
            let (operation, code, reason) = (route.operation, error.error, &error.message);
            if matches!(code, ErrorCode::OutcomeUnknown | ErrorCode::InsufficientStorage) {
                tracing::warn!(operation, ?code, ?reason, "request failed");
            } else {
                tracing::debug!(operation, ?code, ?reason, "request failed");
            }
            create_error_response(&error)
        });
        if let Some(mut permit) = permit {
            permit.begin_transfer();
            let reply_bytes = response.body().size_hint().lower() as usize;
            // Any other request has had its effect, which `overloaded` would deny.
            if reply_bytes > UNRESERVED_REPLY_BYTES_MAX
                && let Err(error) = permit.raise_reservation(reply_bytes)
                && matches!(route.handler, Handler::Authenticated(Access::Read, _))
            {
                error_code = Some(error.code);
                response = create_error_response(&error.into());
            }
            response.body_mut().permit = Some(permit);
        }
        self.metrics.record_request(route_index, error_code, start_time.elapsed());
        response
    }
}

impl Service {
    /// Leaves the permit of an admitted request in `reply_permit`, also after an error.
    async fn run_route(
        self: &Arc<Self>,
        route: &Route,
        mut parts: Parts,
        body: RequestBody,
        reply_permit: &mut Option<Permit>,
    ) -> HandlerResult {
        let (access, handler) = match route.handler {
            Handler::Public(handler) => return handler(self),
            Handler::Authenticated(access, handler) => (access, handler),
        };
        let ticket =
            (route.operation == "get_file").then(|| take_ticket(&self.secret, &mut parts.uri));
        let token = ticket
            .flatten()
            .unwrap_or_else(|| self.secret.verify_token(find_bearer_token(&parts.headers)?))?;
        if !matches!(route.request, Payload::Empty) {
            check_body_headers(&parts.headers)?;
        }
        if let (None, Some(query)) =
            (route.query, parts.uri.query().filter(|text| !text.is_empty()))
        {
            let message = format!("query={query:.200} is invalid: this request has no parameter");
            return Err(create_request_error(message).into());
        }
        let context = create_context(access, token.get_user(), &parts.headers)?;
        let _phase = context.clone().run_sync(|| Phase::start("handle", || route.operation));
        let mut permit = self.admit_request(access, &token).await?;
        let rules = self.revocations.access.get_state();
        let principal = rules.apply_rules(&token);
        match access {
            Access::Save => principal.check_write_any().and_then(|()| permit.admit_save())?,
            Access::Admin | Access::Recovery => principal.check_admin()?,
            Access::Monitor | Access::Read => {}
        }
        if access.checks_fork() {
            self.check_fork_ids(&parts.headers)?;
        }
        let parameter_offset = route.get_fixed_path().len();
        let service = self.clone();
        let mut call = Call {
            service,
            principal,
            access: rules,
            token,
            parts,
            body,
            permit,
            remote_pull: Default::default(),
            parameter_offset,
        };
        call.check_rights_header()?;
        let read_scope = call.compute_read_scope().filter(|_| access == Access::Read);
        let steps = RequestTimer::default().run_steps(handler(&mut call));
        let mut result = context.run_async(steps).await;
        // A failure discloses nothing, and must not wait for a second timeout.
        if access == Access::Read
            && !result.as_ref().is_err_and(|error| error.error == ErrorCode::Unavailable)
            && let Err(error) = call.confirm_rights().await
        {
            result = Err(error.into());
        }
        if let (Ok(response), Some(scope)) = (&mut result, read_scope)
            && call.compute_read_scope().as_ref() == Some(&scope)
        {
            let value = scope.try_into().expect("a scope is ASCII");
            response.headers_mut().insert(header::READ_SCOPE, value);
        }
        *reply_permit = Some(call.permit);
        if let Ok(response) = &mut result
            && let Some(id) = self.node.get_layout().get_fork_id().filter(|_| access.checks_fork())
        {
            let value = id.to_string().try_into().expect("a fork id is ASCII");
            response.headers_mut().insert(header::FORK, value);
        }
        for (header_name, names) in [
            (header::UNREACHABLE, self.node.list_silent_nodes()),
            (header::SLOW, self.node.list_avoided_nodes()),
        ] {
            if let Ok(response) = &mut result
                && !names.is_empty()
                && let Ok(value) = names.join(",").try_into()
            {
                response.headers_mut().insert(header_name, value);
            }
        }
        result
    }

    fn check_fork_ids(&self, headers: &HeaderMap) -> Result<()> {
        for value in headers.get_all(header::FORK) {
            let (layout, text) =
                (self.node.get_layout(), String::from_utf8_lossy(value.as_bytes()));
            let mut ids = text.split(',').map(str::trim).filter(|id| !id.is_empty());
            ids.try_for_each(|id| layout.check_fork_id(id.parse()?))?;
        }
        Ok(())
    }

    async fn admit_request(&self, access: Access, principal: &Principal) -> Result<Permit> {
        let mut permit = self.admission.create_permit(principal.get_user());
        if access != Access::Monitor {
            self.node.check_membership()?;
        }
        match access {
            Access::Monitor | Access::Recovery => {
                self.revocations.load_without_quorum(&self.node, principal).await?;
                // After a start, the replies to that read are the first sign of a replacement.
                self.node.check_identity()?;
            }
            Access::Read | Access::Save | Access::Admin => {
                self.node.check_site_state()?;
                permit.admit_request(access == Access::Save)?;
                self.node.record_request();
                self.revocations.wait_until_loaded(&self.node).await?;
                self.node.wait_until_purges_loaded().await?;
            }
        }
        if self.node.is_abandoned() {
            // The box keeps the future of every other request small.
            Box::pin(self.revocations.load_restored_list(&self.node)).await;
        }
        self.revocations.check_token(&self.node, principal)?;
        if matches!(access, Access::Read | Access::Save) {
            self.node.check_restore()?;
        }
        Ok(permit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn context_has_the_stated_total_size() {
        let get_size = |text: &str| {
            let mut headers = HeaderMap::new();
            headers.insert(header::TOTAL_SIZE, text.parse().unwrap());
            let context = create_context(Access::Save, "artist", &headers);
            context.map(|context| context.get_size()).map_err(|error| error.code)
        };
        assert_eq!(get_size("18446744073709551615"), Ok(u64::MAX));
        for text in ["", "-1", "5 MB", "18446744073709551616"] {
            assert_eq!(get_size(text), Err(ErrorCode::InvalidRequest));
        }
    }
}
