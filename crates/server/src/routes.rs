//! The table of routes, from which both dispatch and the OpenAPI document derive.

use std::sync::LazyLock;

use deltastore_model::ErrorCode;
use deltastore_model::api::*;
use futures::future::BoxFuture;
use hyper::header::{ALLOW, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use schemars::{JsonSchema, Schema, SchemaGenerator};

use crate::handlers::{
    access, administration, backups, batches, branches, changes, claims, downloads, listings,
    locks, merges, patterns, polls, purges, reads, saves, shelves, tag_creation, tags, tickets,
    tokens, tree_pages, trees, uploads,
};
use crate::http::*;
use crate::service::{Call, Service};
use crate::{metrics, openapi};

/// What a route requires besides a valid token. Handlers check the rights to paths.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// Answers in any state: under overload, and before the revocations are loaded.
    Monitor,
    Read,
    /// Counts toward `save_count_max`.
    Save,
    Admin,
    /// Needs the admin right but no ready quorum, because a node that waits for a lost site
    /// can load the revocations only after that site is marked lost.
    Recovery,
}

impl Access {
    /// Returns whether `Deltastore-Fork` applies. An operator inspects and repairs both halves of a cluster.
    pub fn checks_fork(self) -> bool {
        !matches!(self, Self::Monitor | Self::Recovery)
    }
}

#[derive(Clone, Copy)]
pub enum Handler {
    Public(fn(&Service) -> HandlerResult),
    Authenticated(Access, for<'a> fn(&'a mut Call) -> BoxFuture<'a, HandlerResult>),
}

pub type SchemaFunction = fn(&mut SchemaGenerator) -> Schema;

#[derive(Clone, Copy)]
pub enum Payload {
    Empty,
    Json(SchemaFunction),
    /// Frames whose headers have this schema.
    Frames(SchemaFunction),
    /// Bytes of this media type.
    Media(&'static str),
}

fn describe_json<T: JsonSchema>() -> Payload {
    Payload::Json(SchemaGenerator::subschema_for::<T>)
}

fn describe_frames<T: JsonSchema>() -> Payload {
    Payload::Frames(SchemaGenerator::subschema_for::<T>)
}

const BINARY: Payload = Payload::Media(BINARY_CONTENT_TYPE);
const TREE_PAGE: Payload = Payload::Media(deltastore_model::TREE_PAGE_CONTENT_TYPE);

pub struct Route {
    pub method: Method,
    /// A parameter comes last and takes the rest of the path.
    pub path: &'static str,
    pub operation: &'static str,
    pub summary: &'static str,
    pub handler: Handler,
    pub query: Option<SchemaFunction>,
    pub headers: &'static [&'static str],
    pub request: Payload,
    pub status: StatusCode,
    pub reply: Payload,
    /// Whether the request ends when its client closes the connection.
    pub is_cancellable: bool,
    fixed_length: usize,
}

impl Route {
    fn new(method: Method, path: &'static str, handler: (&'static str, Handler)) -> Self {
        let is_read = matches!(handler.1, Handler::Authenticated(Access::Read, _));
        Self {
            is_cancellable: is_read && method == Method::GET,
            method,
            path,
            operation: handler.0,
            summary: "",
            handler: handler.1,
            query: None,
            headers: &[],
            request: Payload::Empty,
            status: StatusCode::NO_CONTENT,
            reply: Payload::Empty,
            fixed_length: path.find('{').unwrap_or(path.len()),
        }
    }

    fn with_summary(self, summary: &'static str) -> Self {
        Self { summary, ..self }
    }

    fn with_query<T: JsonSchema>(self) -> Self {
        Self { query: Some(T::json_schema), ..self }
    }

    fn with_headers(self, headers: &'static [&'static str]) -> Self {
        Self { headers, ..self }
    }

    fn with_request(self, request: Payload) -> Self {
        Self { request, ..self }
    }

    fn with_reply(self, reply: Payload) -> Self {
        Self { status: StatusCode::OK, reply, ..self }
    }

    fn with_cancellation(self) -> Self {
        Self { is_cancellable: true, ..self }
    }

    fn with_created<T: JsonSchema>(self) -> Self {
        Self { status: StatusCode::CREATED, reply: describe_json::<T>(), ..self }
    }

    /// Returns the path without its parameter.
    pub fn get_fixed_path(&self) -> &'static str {
        &self.path[..self.fixed_length]
    }

    fn matches_path(&self, path: &str) -> bool {
        let has_parameter = self.fixed_length < self.path.len();
        if has_parameter { path.starts_with(self.get_fixed_path()) } else { path == self.path }
    }
}

macro_rules! route {
    ($method:ident $path:literal, Public, $module:ident::$function:ident) => {{
        let handler = Handler::Public($module::$function);
        Route::new(Method::$method, $path, (stringify!($function), handler))
    }};
    ($method:ident $path:literal, $access:ident, $module:ident::$function:ident) => {{
        let handler =
            Handler::Authenticated(Access::$access, |call| Box::pin($module::$function(call)));
        Route::new(Method::$method, $path, (stringify!($function), handler))
    }};
}

const DOWNLOAD_HEADERS: &[&str] = &["Range", "If-Range", "If-Match", "If-None-Match"];

fn list_file_routes() -> Vec<Route> {
    vec![
        route!(GET "/v1/files/{path}", Read, downloads::get_file)
            .with_summary("Read the content of a version, or of the only head")
            .with_query::<VersionQuery>()
            .with_headers(DOWNLOAD_HEADERS)
            .with_reply(BINARY),
        route!(PUT "/v1/files/{path}", Save, saves::save_file)
            .with_summary("Save or copy a version; replies once it is durable at two sites")
            .with_query::<SaveQuery>()
            .with_headers(&[
                "Idempotency-Key",
                "Deltastore-Predecessors",
                "Deltastore-Hash",
                "Deltastore-Can-Resend",
                "Deltastore-Upload-Offset",
                "Deltastore-Upload-Length",
            ])
            .with_request(BINARY)
            .with_created::<SavedDocument>(),
        route!(DELETE "/v1/files/{path}", Save, saves::delete_file)
            .with_summary("Save a deletion; the history stays")
            .with_query::<SaveQuery>()
            .with_headers(&["Idempotency-Key", "Deltastore-Predecessors"])
            .with_created::<SavedDocument>(),
        route!(GET "/v1/heads/{path}", Read, listings::get_heads)
            .with_summary("List every unmerged head of a file")
            .with_query::<PageQuery>()
            .with_reply(describe_json::<HeadsReply>()),
        route!(GET "/v1/versions/{path}", Read, listings::get_version)
            .with_summary("Describe a version, or the only head")
            .with_query::<VersionQuery>()
            .with_reply(describe_json::<VersionDocument>()),
        route!(GET "/v1/tickets/{path}", Read, tickets::get_ticket)
            .with_summary("Get a ticket with which a browser downloads a version without the token")
            .with_query::<VersionQuery>()
            .with_reply(describe_json::<TicketReply>()),
        route!(GET "/v1/log/{path}", Read, listings::get_log)
            .with_summary("List the versions of a file, children before parents")
            .with_query::<PageQuery>()
            .with_reply(describe_json::<LogReply>()),
        route!(GET "/v1/list", Read, listings::list_files)
            .with_summary("List the readable files under a prefix")
            .with_query::<ListQuery>()
            .with_reply(describe_json::<ListReply>()),
        route!(GET "/v1/feed", Read, listings::list_changes)
            .with_summary("List the readable files that changed after a cursor")
            .with_query::<FeedQuery>()
            .with_reply(describe_json::<FeedReply>()),
        route!(GET "/v1/patterns", Read, patterns::get_patterns)
            .with_summary("Read the ignore and lockable files above the readable paths")
            .with_query::<PatternsQuery>()
            .with_reply(describe_json::<PatternsReply>()),
        route!(POST "/v1/poll", Read, polls::poll_depot)
            .with_cancellation()
            .with_summary(
                "Get the token's rights, a depot's last number and its feeds at once. With \
                 `Prefer: hedge`, a busy node replies 204",
            )
            .with_request(describe_json::<PollRequest>())
            .with_reply(describe_json::<PollReply>()),
    ]
}

fn list_history_routes() -> Vec<Route> {
    vec![
        route!(GET "/v1/position", Read, changes::get_position)
            .with_summary(
                "Get the number of a change, a time or the present, with the log's digest",
            )
            .with_query::<PositionQuery>()
            .with_reply(describe_json::<DepotPosition>()),
        route!(GET "/v1/closed-time", Read, changes::get_closed_time)
            .with_summary(
                "Get the time after which the next imported change of a depot is numbered",
            )
            .with_query::<ClosedTimeQuery>()
            .with_reply(describe_json::<ClosedTimeReply>()),
        route!(GET "/v1/changes", Read, changes::search_changes)
            .with_summary("List or await the numbered changes of the readable files under a prefix")
            .with_query::<ChangesQuery>()
            .with_reply(describe_json::<ChangesReply>()),
        route!(GET "/v1/changes/{change}", Read, changes::get_change)
            .with_summary("Describe a change, by number or id, with its readable versions")
            .with_query::<ChangeFilesQuery>()
            .with_reply(describe_json::<ChangeFilesReply>()),
        route!(GET "/v1/tree", Read, trees::get_tree)
            .with_summary("List the readable files of the tree at a change number")
            .with_query::<TreeQuery>()
            .with_reply(describe_json::<TreeReply>()),
        route!(GET "/v1/tree/base", Read, tree_pages::get_tree_base)
            .with_summary("Get the numbered tree from which the heads or a tag differ")
            .with_query::<TreeBaseQuery>()
            .with_reply(describe_json::<TreeBaseReply>()),
        route!(GET "/v1/tree/pages", Read, tree_pages::get_tree_page)
            .with_summary("Read a compact page of a tree, a directory or a difference")
            .with_query::<TreePageQuery>()
            .with_reply(TREE_PAGE),
        route!(POST "/v1/tree/files", Read, tree_pages::get_tree_files)
            .with_cancellation()
            .with_summary("Read the heads of given files at a change number, as a compact page")
            .with_request(describe_json::<TreeFilesRequest>())
            .with_reply(TREE_PAGE),
        route!(GET "/v1/diff", Read, trees::compare_trees)
            .with_summary("List the readable files that differ between two numbers or tags")
            .with_query::<DiffQuery>()
            .with_reply(describe_json::<DiffReply>()),
        route!(POST "/v1/claims", Save, claims::claim_value)
            .with_summary("Agree on one permanent value, such as the revision of a branch")
            .with_request(describe_json::<ClaimRequest>())
            .with_reply(describe_json::<ClaimReply>()),
        route!(PUT "/v1/tags/{name}", Save, tag_creation::create_tag)
            .with_summary("Create an immutable manifest of one version per path")
            .with_headers(&["Idempotency-Key"])
            .with_request(describe_json::<TagRequest>())
            .with_created::<TagDocument>(),
        route!(GET "/v1/tags/{name}", Read, tags::get_tag)
            .with_summary("Read the readable entries of a tag")
            .with_query::<TagQuery>()
            .with_reply(describe_json::<TagReply>()),
        route!(GET "/v1/branches", Read, branches::list_branches)
            .with_summary("List the branches that contain a prefix or start with it")
            .with_query::<BranchesQuery>()
            .with_reply(describe_json::<BranchesReply>()),
        route!(POST "/v1/branches", Save, branches::create_branch)
            .with_summary("Make a directory inherit a numbered tree of its depot")
            .with_headers(&["Idempotency-Key"])
            .with_request(describe_json::<CreateBranchRequest>())
            .with_created::<CreatedBranchReply>(),
        route!(GET "/v1/ancestry", Read, merges::list_ancestry)
            .with_summary("List the branches and merges from which a directory's tree descends")
            .with_query::<AncestryQuery>()
            .with_reply(describe_json::<AncestryReply>()),
        route!(GET "/v1/tags", Read, tags::list_tags)
            .with_summary("List the tags whose prefix is at least partly readable")
            .with_query::<PageQuery>()
            .with_reply(describe_json::<TagListReply>()),
    ]
}

fn list_lock_routes() -> Vec<Route> {
    vec![
        route!(GET "/v1/locks", Read, locks::list_locks)
            .with_summary("List the held or the broken locks on the readable files under a prefix")
            .with_query::<LocksQuery>()
            .with_reply(describe_json::<LocksReply>()),
        route!(POST "/v1/locks", Save, locks::acquire_locks)
            .with_summary("Lock all of some files of one depot, or none")
            .with_headers(&["Idempotency-Key"])
            .with_request(describe_json::<AcquireRequest>())
            .with_created::<GrantReply>(),
        route!(POST "/v1/locks/release", Save, locks::release_locks)
            .with_summary("End the user's locks that still have the named grants")
            .with_headers(&["Idempotency-Key"])
            .with_request(describe_json::<ReleaseRequest>())
            .with_reply(describe_json::<EndedLocksReply>()),
        route!(POST "/v1/locks/break", Admin, locks::break_locks)
            .with_summary("End the locks of any holder")
            .with_headers(&["Idempotency-Key"])
            .with_request(describe_json::<BreakRequest>())
            .with_reply(describe_json::<EndedLocksReply>()),
    ]
}

fn list_shelf_routes() -> Vec<Route> {
    vec![
        route!(GET "/v1/shelves", Read, shelves::list_shelves)
            .with_summary("List the shelves with a readable file under a prefix")
            .with_query::<ShelvesQuery>()
            .with_reply(describe_json::<ShelvesReply>()),
        route!(GET "/v1/shelves/{name}", Read, shelves::get_shelf)
            .with_summary(
                "Describe a shelf with its readable files; a save with `shelve` creates one",
            )
            .with_query::<ShelfQuery>()
            .with_reply(describe_json::<ShelfReply>()),
        route!(DELETE "/v1/shelves/{name}", Save, shelves::delete_shelf)
            .with_summary("Delete a shelf; only a purge erases its contents"),
        route!(GET "/v1/purges/shelved", Admin, shelves::list_shelved_versions)
            .with_summary("List the shelved contents of a path, also those of deleted shelves")
            .with_query::<ShelvedVersionsQuery>()
            .with_reply(describe_json::<ShelvedVersionsReply>()),
    ]
}

fn list_transfer_routes() -> Vec<Route> {
    vec![
        route!(POST "/v1/stage", Save, batches::stage_contents)
            .with_summary("Store contents ahead of the change that will name them")
            .with_headers(&[
                "Deltastore-Can-Resend",
                "Deltastore-Upload-Offset",
                "Deltastore-Upload-Length",
            ])
            .with_request(describe_frames::<StageHeader>())
            .with_reply(describe_json::<StageReply>()),
        route!(POST "/v1/changes", Save, saves::save_change)
            .with_summary("Save versions of several files of one depot atomically")
            .with_query::<CommitQuery>()
            .with_headers(&["Idempotency-Key", "Deltastore-Predecessors"])
            .with_request(describe_json::<ChangeRequest>())
            .with_created::<ChangeReply>(),
        route!(POST "/v1/read", Read, reads::read_contents)
            .with_cancellation()
            .with_summary("Read many small versions, or chunks of any, whole or as encodings")
            .with_headers(&["Deltastore-Accept"])
            .with_request(describe_json::<ReadRequest>())
            .with_reply(describe_frames::<ReadHeader>()),
        route!(GET "/v1/delta/{path}", Read, downloads::get_delta)
            .with_summary("Read a version as a delta against one that the client has")
            .with_query::<DeltaQuery>()
            .with_headers(&["Deltastore-Accept", "Range", "If-Range", "If-Match", "If-None-Match"])
            .with_reply(BINARY),
        route!(GET "/v1/chunks/{path}", Read, downloads::get_chunk)
            .with_summary("Read 2 MiB of a version as a zstd frame")
            .with_query::<ChunkQuery>()
            .with_headers(DOWNLOAD_HEADERS)
            .with_reply(BINARY),
        route!(GET "/v1/signature/{path}", Read, downloads::get_signature)
            .with_summary("Read the signature of a version, to encode a delta without its content")
            .with_query::<VersionQuery>()
            .with_headers(DOWNLOAD_HEADERS)
            .with_reply(BINARY),
        route!(POST "/v1/preload/{path}", Save, uploads::preload_base)
            .with_summary("Make every site load a version whose edit is about to be saved")
            .with_query::<VersionQuery>(),
        route!(PUT "/v1/uploads/{id}", Save, uploads::create_upload)
            .with_summary("Create a resumable upload at this node, or return the existing one")
            .with_query::<CreateUploadQuery>()
            .with_reply(describe_json::<UploadReply>()),
        route!(PATCH "/v1/uploads/{id}", Save, uploads::append_upload)
            .with_summary("Append to a resumable upload")
            .with_query::<AppendUploadQuery>()
            .with_request(BINARY)
            .with_reply(describe_json::<UploadReply>()),
        route!(GET "/v1/uploads/{id}", Read, uploads::get_upload)
            .with_summary("Get the offset of a resumable upload")
            .with_reply(describe_json::<UploadReply>()),
        route!(DELETE "/v1/uploads/{id}", Read, uploads::delete_upload)
            .with_summary("Discard a resumable upload"),
    ]
}

fn list_administration_routes() -> Vec<Route> {
    vec![
        route!(GET "/v1/status", Monitor, administration::get_status)
            .with_summary("Describe this node")
            .with_reply(describe_json::<StatusReply>()),
        route!(GET "/v1/layout", Monitor, administration::get_layout)
            .with_summary("Get the sites and nodes, to send requests straight to the holders")
            .with_reply(describe_json::<LayoutReply>()),
        route!(GET "/v1/cluster", Monitor, administration::get_cluster_status)
            .with_summary("Describe every node")
            .with_reply(describe_json::<ClusterReply>()),
        route!(GET "/v1/lag", Read, administration::measure_lag)
            .with_summary("Ask the other sites how far this one is behind")
            .with_reply(describe_json::<LagReply>()),
        route!(GET "/v1/whoami", Read, tokens::get_identity)
            .with_summary("Describe the request's token")
            .with_reply(describe_json::<Identity>()),
        route!(GET "/v1/inspect/{path}", Read, administration::inspect_file)
            .with_summary("Show how each site stores the contents of a file")
            .with_reply(describe_json::<InspectReply>()),
        route!(POST "/v1/verify", Read, administration::verify_versions)
            .with_cancellation()
            .with_summary("Rebuild versions from disk at each site")
            .with_request(describe_json::<VerifyRequest>())
            .with_reply(describe_json::<VerifyReply>()),
        route!(POST "/v1/verify/catalogs", Admin, administration::verify_catalogs)
            .with_summary("Check the stored records of every node, in pages")
            .with_request(describe_json::<VerifyCatalogsRequest>())
            .with_reply(describe_json::<VerifyCatalogsReply>()),
        route!(POST "/v1/tokens", Admin, tokens::create_token)
            .with_summary("Create a token")
            .with_request(describe_json::<Grant>())
            .with_created::<TokenReply>(),
        route!(DELETE "/v1/tokens/{id}", Admin, tokens::revoke_token)
            .with_summary("Revoke a token"),
        route!(GET "/v1/tokens", Admin, tokens::list_tokens)
            .with_summary("List the tokens that nodes have created")
            .with_reply(describe_json::<TokenListReply>()),
        route!(DELETE "/v1/user-tokens/{user}", Admin, tokens::revoke_user_tokens)
            .with_summary("Revoke every token that a user has now, or had at a time")
            .with_query::<UserRevocationQuery>(),
        route!(GET "/v1/user-tokens/{user}", Admin, tokens::get_revocation_time)
            .with_summary("Get a time that covers every token that a user has now")
            .with_reply(describe_json::<RevocationTimeReply>()),
        route!(GET "/v1/issue-time", Monitor, tokens::get_issue_time)
            .with_summary("Get the time and the generation of a new token for this token's user")
            .with_reply(describe_json::<IssueTimeReply>()),
        route!(POST "/v1/membership", Recovery, administration::change_membership)
            .with_summary("Add or remove a node, or add, mark lost or rejoin a site")
            .with_query::<MembershipQuery>()
            .with_request(describe_json::<MembershipChange>())
            .with_reply(describe_json::<LayoutReply>()),
        route!(GET "/v1/binaries", Admin, administration::list_binaries)
            .with_summary(
                "Describe the binary that each node runs, and the one that it has installed",
            )
            .with_reply(describe_json::<BinariesReply>()),
        route!(POST "/v1/restart", Admin, administration::restart_nodes)
            .with_summary("Restart nodes together into their installed binaries")
            .with_request(describe_json::<RestartRequest>()),
        route!(GET "/healthz", Public, administration::check_health)
            .with_summary("Succeed if this node is ready")
            .with_reply(Payload::Media("text/plain")),
        route!(GET "/metrics", Monitor, metrics::get_metrics)
            .with_summary("Get this node's metrics for Prometheus")
            .with_reply(Payload::Media(metrics::CONTENT_TYPE)),
        route!(GET "/v1/openapi.json", Public, openapi::get_openapi_document)
            .with_summary("Get this document")
            .with_reply(Payload::Media(JSON_CONTENT_TYPE)),
    ]
}

fn list_access_routes() -> Vec<Route> {
    vec![
        route!(GET "/v1/access", Admin, access::get_access)
            .with_summary(
                "List the groups, the access rules and the branches that denials map through",
            )
            .with_reply(describe_json::<AccessReply>()),
        route!(POST "/v1/access", Admin, access::edit_access)
            .with_summary("Edit groups, access rules and submit policies")
            .with_headers(&["Idempotency-Key"])
            .with_request(describe_json::<AccessEditRequest>())
            .with_reply(describe_json::<RevocationReply>()),
        route!(GET "/v1/access/check", Read, access::check_access)
            .with_summary("Get the rules that decide whether a user may read and write a path")
            .with_query::<AccessCheckQuery>()
            .with_reply(describe_json::<AccessCheckReply>()),
        route!(POST "/v1/access/branches", Save, access::map_branch)
            .with_summary(
                "Make denials map to a directory that is about to get the copies of a branch",
            )
            .with_headers(&["Idempotency-Key"])
            .with_request(describe_json::<BranchMapping>()),
        route!(GET "/v1/policies", Read, access::list_policies)
            .with_summary("List the submit policies at, above and below a prefix")
            .with_query::<PolicyQuery>()
            .with_reply(describe_json::<PolicyListReply>()),
    ]
}

fn list_purge_and_backup_routes() -> Vec<Route> {
    vec![
        route!(POST "/v1/purges/preview", Admin, purges::preview_purge)
            .with_summary("List the versions of all depots that a purge would erase")
            .with_request(describe_json::<PurgePreviewRequest>())
            .with_reply(describe_json::<PurgePreview>()),
        route!(POST "/v1/purges", Admin, purges::create_purge)
            .with_summary("Erase the contents of versions at every site")
            .with_request(describe_json::<PurgeRequest>())
            .with_created::<PurgeDocument>(),
        route!(GET "/v1/purges", Admin, purges::list_purges)
            .with_summary("List the purges with their authors and reasons")
            .with_reply(describe_json::<PurgeListReply>()),
        route!(POST "/v1/purges/repository", Read, purges::list_repository_purges)
            .with_summary("List the purged contents that an import of a git repository must omit")
            .with_request(describe_json::<RepositoryPurgesRequest>())
            .with_reply(describe_json::<RepositoryPurgesReply>()),
        route!(POST "/v1/backup/log", Admin, backups::export_log)
            .with_summary("For `deltastore backup`: read a depot log")
            .with_request(BINARY)
            .with_reply(BINARY),
        route!(POST "/v1/backup/changes", Admin, backups::export_changes)
            .with_summary("For `deltastore backup`: read change records")
            .with_request(BINARY)
            .with_reply(BINARY),
        route!(POST "/v1/backup/content", Admin, backups::export_content)
            .with_summary("For `deltastore backup`: read the encoding of a content")
            .with_request(BINARY)
            .with_reply(BINARY),
        route!(POST "/v1/restore", Admin, backups::run_restore_step)
            .with_summary("For `deltastore backup`: begin, continue or finish a restore")
            .with_request(BINARY)
            .with_reply(BINARY),
        route!(PUT "/v1/restore/content", Admin, backups::restore_content)
            .with_summary("For `deltastore backup`: store the encoding of a content at every site")
            .with_query::<RestoredContent>()
            .with_request(BINARY),
    ]
}

/// The most frequent requests come first.
pub static ROUTES: LazyLock<Vec<Route>> = LazyLock::new(|| {
    [
        list_file_routes,
        list_transfer_routes,
        list_history_routes,
        list_lock_routes,
        list_shelf_routes,
        list_administration_routes,
        list_access_routes,
        list_purge_and_backup_routes,
    ]
    .into_iter()
    .flat_map(|list_routes| list_routes())
    .collect()
});

/// Returns the route of a request, with its index. `HEAD` takes the route of `GET`.
pub fn find_route(method: &Method, path: &str) -> Option<(usize, &'static Route)> {
    let method = if method == Method::HEAD { &Method::GET } else { method };
    ROUTES.iter().enumerate().find(|(_, route)| route.method == method && route.matches_path(path))
}

/// Returns the reply to a request that has no route.
pub fn refuse_request(parts: &Parts) -> Response {
    let (method, path) = (&parts.method, parts.uri.path());
    let routes = ROUTES.iter().filter(|route| route.matches_path(path));
    let methods = routes.map(|route| route.method.as_str()).collect::<Vec<_>>().join(", ");
    let methods = methods.replace("GET", "GET, HEAD");
    if methods.is_empty() {
        let message = format!("path={path:.200} is not an endpoint; see /v1/openapi.json");
        return create_error_response(&ErrorCode::NotFound.with_message(message).into());
    }
    let message = format!("method={method} is not allowed; use {methods}");
    let mut response = create_refusal(StatusCode::METHOD_NOT_ALLOWED, message);
    response.headers_mut().insert(ALLOW, HeaderValue::try_from(methods).expect("ASCII methods"));
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_requests_without_an_effect_are_cancellable() {
        let is_cancellable = |method, path| find_route(&method, path).unwrap().1.is_cancellable;
        for path in ["/v1/list", "/v1/tree/pages", "/v1/changes", "/v1/delta/a", "/v1/files/a"] {
            assert!(is_cancellable(Method::GET, path), "{path}");
        }
        let routes = ROUTES.iter().filter(|route| route.method != Method::GET);
        let paths =
            Vec::from_iter(routes.filter(|route| route.is_cancellable).map(|route| route.path));
        assert_eq!(paths, ["/v1/poll", "/v1/read", "/v1/tree/files", "/v1/verify"]);
    }
}
