//! Saves, deletions, copies and atomic changes.

use std::collections::BTreeMap;

use deltastore_cluster::{
    EntryRequest, EntrySource, SavedVersion, SealedUpload, Upload, UploadPlan,
};
use deltastore_model::api::*;
use deltastore_model::limits::{CHANGE_ENTRY_COUNT_MAX, PARENT_COUNT_MAX, PREDECESSOR_COUNT_MAX};
use deltastore_model::{
    BranchMerge, ChangeHeader, ChangeId, ContentHash, CopySource, ErrorCode, FilePath,
    IdempotencyKey, LockRequestId, LogDirectives, Result, VersionId,
};
use deltastore_store::{ContentInput, Encoded, LockCheck};
use hyper::StatusCode;
use hyper::header::{IF_MATCH, IF_NONE_MATCH};
use jiff::Timestamp;

use super::bases::{ResolvedBase, resolve_bases, verify_receipt};
use super::disclosure::Viewer;
use super::merges::resolve_merge;
use super::shelves::save_shelf;
use super::submit_rules::save_entries;
use crate::auth::Principal;
use crate::http::*;
use crate::service::Call;
use crate::uploads::receive_content;

/// The start of the year 1. RFC 3339 has no negative year, and Python's `datetime` no year 0.
const AUTHORED_TIME_MIN: Timestamp = Timestamp::constant(-62_135_596_800, 0);
const INLINE_ENTRY_COUNT_MAX: usize = 256;

pub fn create_upload(call: &Call, plan: UploadPlan, sealed: SealedUpload) -> Upload {
    let UploadPlan { format, expected_hash, copied_from, .. } = plan;
    let SealedUpload { blob, stream, .. } = sealed;
    let input = match format {
        BodyFormat::Raw => ContentInput::Raw(blob),
        BodyFormat::Snapshot => ContentInput::Encoded(Encoded { base: None, blob }),
        BodyFormat::Delta(base) => ContentInput::Encoded(Encoded { base: Some(base), blob }),
    };
    let can_resend = call.parts.headers.contains_key(header::CAN_RESEND);
    Upload { input, expected_hash, copied_from, stream, can_resend }
}

pub fn parse_copy_source(principal: &Principal, source: &VersionReference) -> Result<CopySource> {
    Ok(CopySource { path: principal.parse_readable(&source.path)?, id: source.id })
}

pub fn parse_copy_query(
    principal: &Principal,
    copy_path: Option<String>,
    copy_version: Option<VersionId>,
) -> Result<Option<CopySource>> {
    match (copy_path, copy_version) {
        (Some(path), Some(id)) => {
            parse_copy_source(principal, &VersionReference { path, id }).map(Some)
        }
        (None, None) => Ok(None),
        _ => Err(create_request_error("a copy needs both copy_path and copy_version")),
    }
}

fn create_header(
    call: &Call,
    message: &str,
    author: Option<&str>,
    time: Option<Timestamp>,
) -> Result<ChangeHeader> {
    // Ignoring a precondition would store a version that the client asked not to store.
    if let Some(name) =
        [IF_MATCH, IF_NONE_MATCH].iter().find(|name| call.parts.headers.contains_key(*name))
    {
        let message = format!(
            "a save takes no header={name}; name the version that it succeeds with `parent`"
        );
        return Err(create_request_error(message));
    }
    if author.is_some() || time.is_some() {
        call.principal.check_import()?;
    }
    if let Some(time) = time.filter(|time| *time < AUTHORED_TIME_MIN) {
        return Err(create_request_error(format!("time={time} is before {AUTHORED_TIME_MIN}")));
    }
    let key = call.parts.headers.get(header::IDEMPOTENCY_KEY).filter(|key| !key.is_empty());
    let header = ChangeHeader {
        idempotency_key: key.map_or_else(
            || IdempotencyKey(rand::random()),
            |key| IdempotencyKey::compute(key.as_bytes()),
        ),
        author: author.unwrap_or(call.principal.get_user()).into(),
        message: message.into(),
        authored_time_us: time.map(Timestamp::as_microsecond),
    };
    header.check_limits()?;
    Ok(header)
}

fn parse_attributes(texts: &[String]) -> Result<BTreeMap<String, String>> {
    let mut attributes = BTreeMap::new();
    for text in texts {
        let refuse = |problem| create_request_error(format!("attribute={text:?} {problem}"));
        let (name, value) = text.split_once('=').ok_or_else(|| refuse("is not NAME=VALUE"))?;
        if attributes.insert(name.to_owned(), value.to_owned()).is_some_and(|other| other != value)
        {
            return Err(refuse("gives its name a second value"));
        }
    }
    Ok(attributes)
}

/// Returns the change of a single-file request, with a deletion as its source.
fn parse_save(call: &Call) -> Result<(SaveQuery, ChangeHeader, EntryRequest)> {
    let path = call.principal.parse_writable(&call.get_parameter()?)?;
    let mut query: SaveQuery = call.parse_query()?;
    check_limit("parent_count", query.parent.len() as u64, PARENT_COUNT_MAX as u64)?;
    let header = create_header(call, &query.message, query.author.as_deref(), query.time)?;
    let (parents, attributes) =
        (std::mem::take(&mut query.parent), parse_attributes(&query.attribute)?);
    let (source, origin) = (EntrySource::Deletion, query.origin);
    Ok((query, header, EntryRequest { path, parents, attributes, source, origin }))
}

fn parse_expected_hash(call: &Call) -> Result<Option<ContentHash>> {
    let Some(value) = call.parts.headers.get(header::HASH) else { return Ok(None) };
    let hash = String::from_utf8_lossy(value.as_bytes()).parse();
    hash.map(Some).map_err(|error| create_request_error(format!("Deltastore-Hash: {error}")))
}

fn parse_predecessors(call: &Call) -> Result<Vec<ChangeId>> {
    let values = call.parts.headers.get_all(header::PREDECESSORS).into_iter();
    let items = values.flat_map(|value| value.as_bytes().split(|&byte| byte == b','));
    let items = items.map(<[u8]>::trim_ascii).filter(|item| !item.is_empty());
    let parse_id = |item| {
        let id = String::from_utf8_lossy(item).parse();
        id.map_err(|error| create_request_error(format!("Deltastore-Predecessors: {error}")))
    };
    let ids = items.map(parse_id).collect::<Result<Vec<_>>>()?;
    check_limit("predecessor_count", ids.len() as u64, PREDECESSOR_COUNT_MAX as u64)?;
    Ok(ids)
}

/// `grants` has each saved file with the lock that the save releases.
fn parse_directives<'a>(
    call: &Call,
    header: &ChangeHeader,
    grants: impl IntoIterator<Item = (&'a FilePath, Option<LockRequestId>)>,
) -> Result<LogDirectives> {
    let releases = grants.into_iter().filter_map(|(path, grant)| Some((path.clone(), grant?)));
    let releases = Vec::from_iter(releases);
    if !releases.is_empty() && *header.author != *call.principal.get_user() {
        return Err(create_request_error(format!(
            "a save with author={:?} cannot release locks; use /v1/locks/release",
            header.author
        )));
    }
    Ok(LogDirectives { predecessors: parse_predecessors(call)?, releases })
}

/// `Deltastore-Hash` protects a copy as it does a body.
async fn check_source_hash(call: &Call, source: &CopySource, expected: ContentHash) -> Result<()> {
    let version = call.service.node.get_version(&source.path, source.id).await?;
    match version.entry.content {
        Some(content) if content.hash != expected => {
            Err(ErrorCode::HashMismatch.with_message(format!(
                "copy_version={} has hash={}, not Deltastore-Hash={expected}",
                source.id, content.hash
            )))
        }
        _ => Ok(()),
    }
}

fn describe_saved(saved: SavedVersion) -> SavedDocument {
    SavedDocument {
        version: saved.version.into(),
        other_heads: saved.other_heads,
        number: saved.number,
    }
}

fn create_lock_check(
    call: &Call,
    is_forced: bool,
    workspace: Option<String>,
    files: impl IntoIterator<Item = (FilePath, Option<LockRequestId>)>,
) -> LockCheck {
    let (user, files) = (call.principal.get_user().into(), files.into_iter().collect());
    LockCheck { user, workspace, files, is_forced }
}

type SavedDocuments = Box<dyn Iterator<Item = SavedDocument> + Send>;

/// Saves `entries` as a change, or else as a shelf.
async fn commit_entries(
    call: &Call,
    (header, merge): (ChangeHeader, Option<Box<BranchMerge>>),
    directives: LogDirectives,
    entries: Vec<EntryRequest>,
    lock_check: LockCheck,
    is_shelf: bool,
) -> Result<std::result::Result<SavedDocuments, ErrorReply>> {
    if !is_shelf {
        let outcome = save_entries(call, (header, merge), directives, entries, lock_check).await?;
        return Ok(outcome.map(|saved| Box::new(saved.into_iter().map(describe_saved)) as _));
    }
    let is_imported =
        *header.author != *call.principal.get_user() || header.authored_time_us.is_some();
    if is_imported || merge.is_some() || directives != LogDirectives::default() {
        let message = "a shelf takes no author, time, merge, release or predecessors";
        return Err(create_request_error(message));
    }
    Ok(Ok(Box::new(Box::pin(save_shelf(call, header, entries)).await?.into_iter())))
}

async fn commit_entry(
    call: &Call,
    query: &SaveQuery,
    header: ChangeHeader,
    entry: EntryRequest,
) -> HandlerResult {
    let lock_check = create_lock_check(
        call,
        query.force,
        query.workspace.clone(),
        [(entry.path.clone(), query.grant)],
    );
    let directives = parse_directives(call, &header, [(&entry.path, query.release)])?;
    Ok(
        match commit_entries(
            call,
            (header, None),
            directives,
            vec![entry],
            lock_check,
            query.shelve,
        )
        .await?
        {
            Ok(mut saved) => {
                let mut saved = saved.next().expect("one version for each entry");
                let hash = saved.version.hash;
                Viewer::new(call).mark_version(&mut saved.version);
                let mut response = create_json_response(StatusCode::CREATED, &saved);
                response.extensions_mut().insert(hash.unwrap_or_default());
                response
            }
            Err(refusal) => create_error_response(&refusal),
        },
    )
}

pub async fn save_file(call: &mut Call) -> HandlerResult {
    let (query, header, mut entry) = parse_save(call)?;
    let expected_hash = parse_expected_hash(call)?;
    let copied_from =
        parse_copy_query(&call.principal, query.copy_path.clone(), query.copy_version)?;
    if let (Some(source), None, None) = (&copied_from, query.format, &query.upload) {
        call.body.check_empty("a copy without `format`").await?;
        if let Some(expected) = expected_hash {
            Box::pin(check_source_hash(call, source, expected)).await?;
        }
        entry.source = EntrySource::Copy(source.clone());
        return commit_entry(call, &query, header, entry).await;
    }
    call.service.node.check_writable(&entry.path)?;
    let plan = UploadPlan {
        path: entry.path.clone(),
        first_parent: entry.parents.first().copied(),
        copied_from,
        base: None,
        format: query.format.unwrap_or_default(),
        length: None,
        expected_hash,
    };
    // A policy on messages applies only to what is published.
    let message = Some(&*header.message).filter(|_| !query.shelve);
    let (sealed, upload) =
        receive_content(call, query.upload.as_deref(), plan.clone(), message).await?;
    entry.source = EntrySource::Upload(create_upload(call, plan, sealed));
    let result = commit_entry(call, &query, header, entry).await;
    // The response to a save that a lock refused has no hash.
    let hash = result.as_ref().map(|response| response.extensions().get::<ContentHash>().copied());
    if let Some((upload, outcome)) = upload.zip(hash.map_err(|reply| reply.error).transpose()) {
        match (outcome, expected_hash) {
            (Err(ErrorCode::OutcomeUnknown), Some(hash)) => upload.mark_submitted(hash),
            _ => upload.release_after_save(outcome),
        }
    }
    result
}

pub async fn delete_file(call: &mut Call) -> HandlerResult {
    let (query, header, entry) = parse_save(call)?;
    let names_copy = query.copy_path.is_some() || query.copy_version.is_some();
    if names_copy || query.format.is_some() || query.upload.is_some() {
        Err(create_request_error("a deletion takes no copy_path, copy_version, format or upload"))?;
    }
    commit_entry(call, &query, header, entry).await
}

/// `bases` has the next result of `resolve_bases`.
fn parse_entry(
    call: &Call,
    entry: ChangeEntry,
    bases: &mut impl Iterator<Item = Result<ResolvedBase>>,
) -> Result<EntryRequest> {
    let ChangeEntry { path, parents, attributes, source, origin, .. } = entry;
    let path = call.principal.parse_writable(&path)?;
    let source = match source {
        ChangeSource::Deletion => EntrySource::Deletion,
        ChangeSource::Copy(source) => {
            EntrySource::Copy(parse_copy_source(&call.principal, &source)?)
        }
        ChangeSource::Base(_) => match bases.next().expect("one result for each base")? {
            ResolvedBase::Version(base) => EntrySource::Base(base),
            ResolvedBase::Staged(staged) => EntrySource::Staged(staged.into_duplicate()),
        },
        ChangeSource::Receipt(receipt) => {
            EntrySource::Staged(verify_receipt(call, &path, parents.first().copied(), &receipt)?)
        }
    };
    Ok(EntryRequest { path, parents, attributes, source, origin })
}

pub async fn save_change(call: &mut Call) -> HandlerResult {
    let query = call.parse_query()?;
    let request: ChangeRequest = call.read_json(JSON_BODY_BYTES_MAX).await?;
    let is_slow = request.entries.len() > INLINE_ENTRY_COUNT_MAX;
    poll_inline(is_slow, Box::pin(commit_request(call, query, request))).await
}

async fn commit_request(
    call: &mut Call,
    query: CommitQuery,
    request: ChangeRequest,
) -> HandlerResult {
    let CommitQuery { force, workspace, shelve } = query;
    let entry_count = request.entries.len();
    check_limit("entry_count", entry_count as u64, CHANGE_ENTRY_COUNT_MAX as u64)?;
    if entry_count == 0 {
        Err(create_request_error("a change needs at least one entry"))?;
    }
    let header = create_header(call, &request.message, request.author.as_deref(), request.time)?;
    let (grants, releases): (Vec<_>, Vec<_>) =
        request.entries.iter().map(|entry| (entry.grant, entry.release)).unzip();
    let mut references = Vec::new();
    for entry in &request.entries {
        if let ChangeSource::Base(reference) = &entry.source {
            references.push(reference);
        }
    }
    let mut bases = resolve_bases(call, &references).await.into_iter();
    let entries = request.entries.into_iter().map(|entry| parse_entry(call, entry, &mut bases));
    let entries: Vec<_> = entries.collect::<Result<_>>()?;
    let paths = entries.iter().map(|entry| entry.path.clone());
    let lock_check = create_lock_check(call, force, workspace, paths.zip(grants));
    let releases = entries.iter().map(|entry| &entry.path).zip(releases);
    let mut directives = parse_directives(call, &header, releases)?;
    directives.predecessors.extend(request.predecessors);
    let merge = match &request.merge {
        Some(merge) => {
            Some(Box::pin(resolve_merge(call, merge, (&header, &entries))).await?.into())
        }
        None => None,
    };
    let saved = match commit_entries(call, (header, merge), directives, entries, lock_check, shelve)
        .await?
    {
        Ok(saved) => saved,
        Err(refusal) => return Ok(create_error_response(&refusal)),
    };
    let mut saved = saved.peekable();
    let change = saved.peek().expect("one version for each entry").version.change;
    let envelope = ChangeReply { versions: Vec::new(), change };
    let mut filter_message = super::listings::create_message_filter(call);
    let versions = serialize_elements(saved.map(move |mut saved| {
        filter_message(&mut saved.version);
        saved
    }));
    Ok(create_array_response(StatusCode::CREATED, &envelope, versions))
}
