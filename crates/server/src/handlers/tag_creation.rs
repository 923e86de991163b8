//! The creation of a tag: its manifest is saved, and then the log decides who owns the name.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use deltastore_cluster::{EntryRequest, EntrySource, ListRequest, Node, Upload};
use deltastore_model::api::*;
use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{
    ChangeHeader, ContentHash, ErrorCode, FilePath, IdempotencyKey, NumberQuery, PathPrefix,
    Result, Version,
};
use deltastore_store::{ContentInput, TreeHead};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use hyper::StatusCode;
use parking_lot::Mutex;

use super::changes::check_finished_operations;
use super::disclosure::Viewer;
use super::downloads::get_content;
use super::tags::TAG_MEMORY_BYTES;
use crate::deadline::Deadline;
use crate::http::*;
use crate::service::Call;
use crate::tags::*;

const DEPOT_CONCURRENCY: usize = 32;

/// Returns `texts` as disjoint, ascending prefixes.
fn parse_includes(prefix: &PathPrefix, texts: &[String]) -> Result<Vec<PathPrefix>> {
    check_limit("include_count", texts.len() as u64, TAG_INCLUDE_COUNT_MAX as u64)?;
    let mut includes =
        texts.iter().map(|text| PathPrefix::parse(text)).collect::<Result<Vec<_>>>()?;
    includes.sort_by(|left, right| left.as_str().cmp(right.as_str()));
    includes.dedup_by(|next, kept| next.as_str().starts_with(kept.as_str()));
    match includes.iter().map(PathPrefix::as_str).find(|text| !text.starts_with(prefix.as_str())) {
        None => Ok(includes),
        Some(text) => Err(create_request_error(format!(
            "includes has {text:?}, which is outside prefix={:?}",
            prefix.as_str()
        ))),
    }
}

async fn find_base(node: &Arc<Node>, prefix: PathPrefix, request: &TagRequest) -> Result<BaseTree> {
    let includes = parse_includes(&prefix, &request.includes)?;
    let number = match (prefix.get_depot(), request.number) {
        (Some(_), Some(number)) => number,
        (Some(depot), None) if request.entries.is_none() => {
            node.number_saved_changes(depot).await?.number
        }
        (_, None) if includes.is_empty() && request.removed.is_empty() => 0,
        _ => {
            return Err(create_request_error(
                "`number`, `includes` and `removed` need the tree of one depot; give a prefix \
                 with a '/', and a number with `entries`",
            ));
        }
    };
    Ok(BaseTree { prefix, number, includes })
}

/// Returns `request.entries`, `request.removed` and `omitted_paths`, in order of their folded paths.
fn parse_references(
    call: &Call,
    prefix: &PathPrefix,
    request: &TagRequest,
    omitted_paths: &[FilePath],
) -> Result<Vec<LineReference>> {
    let entries = request.entries.as_deref().unwrap_or_default();
    let line_count = entries.len() + request.removed.len();
    check_limit("entry_count", line_count as u64, TAG_ENTRY_COUNT_MAX as u64)?;
    let mut references = Vec::with_capacity(line_count);
    references.extend(omitted_paths.iter().map(|path| (path.clone(), None)));
    for path in &request.removed {
        references.push((FilePath::parse(path)?, None));
    }
    for entry in entries {
        references.push((call.principal.parse_readable(&entry.path)?, Some(entry.id)));
    }
    references.sort_by(|left, right| left.0.get_folded().cmp(right.0.get_folded()));
    let repeated =
        references.windows(2).find(|pair| pair[0].0.get_folded() == pair[1].0.get_folded());
    let outside = references.iter().find(|(path, _)| !prefix.matches(path));
    match repeated.map(|pair| &pair[0]).or(outside) {
        None => Ok(references),
        Some((path, _)) => Err(create_request_error(format!(
            "path={path:?} is repeated or outside prefix={:?}; a tag has one version of each file",
            prefix.as_str()
        ))),
    }
}

/// Yields the line of each of `references`. Only one batch of versions is in memory at a time.
fn look_up_lines(
    node: Arc<Node>,
    references: Vec<LineReference>,
) -> impl Stream<Item = Result<ManifestLine>> {
    let look_up_batch = move |batch: Vec<LineReference>| {
        let node = node.clone();
        async move {
            let lookups = batch.iter().filter_map(|(path, id)| Some((path.clone(), (*id)?)));
            let lookups = Vec::from_iter(lookups);
            let mut versions = node.get_versions(&lookups).await.into_iter();
            stream::iter(batch).map(move |(removed, id)| {
                let Some(version) = id.and_then(|_| versions.next()).transpose()? else {
                    return Ok(ManifestLine::Removal { removed });
                };
                get_content(&version)?;
                let entry = TagEntry::new(version.id, version.entry);
                Ok(ManifestLine::Entry(entry.expect("the version has content")))
            })
        }
    };
    stream::iter(references).chunks(BATCH_ENTRY_COUNT_MAX).then(look_up_batch).flatten()
}

/// Lists the heads under a `prefix` that spans depots, which no single number describes.
async fn append_heads(
    node: &Arc<Node>,
    prefix: PathPrefix,
    policy: ConflictPolicy,
    omitted_paths: &[FilePath],
    writer: &mut ManifestWriter,
) -> Result<TagHasher> {
    let (mut hasher, limit) = (TagHasher::new(&prefix), PAGE_ENTRY_COUNT_MAX);
    let omitted_keys = HashSet::<_>::from_iter(omitted_paths.iter().map(FilePath::get_folded));
    let mut request = ListRequest { prefix, cursor: None, limit, includes_deleted: false };
    loop {
        let page = node.list_files(request.clone()).await.map_err(|error| {
            let is_expired = error.code == ErrorCode::CursorExpired;
            let message = "a replica restarted during the listing; retry the request";
            if is_expired { ErrorCode::Unavailable.with_message(message) } else { error }
        })?;
        for mut file in page.files {
            file.0.sort_by_key(Version::get_time_us);
            if let Some(entry) =
                policy.select_head(file.0.into_iter().map(TreeHead::from).collect())?
                && !omitted_keys.contains(entry.path.get_folded())
            {
                hasher.add_entry(&entry);
                writer.append_line(&ManifestLine::Entry(entry))?;
            }
        }
        check_limit("entry_count", hasher.entry_count, TAG_ENTRY_COUNT_MAX as u64)?;
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            return Ok(hasher);
        }
    }
}

/// Returns the present number of each depot that has a file with `prefix`.
async fn number_depots(node: &Node, prefix: &PathPrefix) -> Result<HashMap<String, u64>> {
    let number_depot = |depot: String| async move {
        node.number_saved_changes(&depot).await.map(|last| (depot, last.number))
    };
    let numbers = stream::iter(node.list_depots(prefix).await?).map(number_depot);
    numbers.buffer_unordered(DEPOT_CONCURRENCY).try_collect().await
}

/// Fails if a listing of `prefix` that began at `first_numbers` may have a part of a branch or save.
async fn check_listed_depots(
    call: &Call,
    prefix: &PathPrefix,
    first_numbers: HashMap<String, u64>,
) -> Result<()> {
    let mut trees = Vec::new();
    for (depot, last_number) in number_depots(&call.service.node, prefix).await? {
        // Top-level files have no tree, and so no branch or workspace.
        if depot.is_empty() {
            continue;
        }
        let prefix = PathPrefix::from_folded(&format!("{depot}/"));
        for number in first_numbers.get(&depot).copied().unwrap_or(0)..=last_number {
            trees.push(Ok(BaseTree { prefix: prefix.clone(), number, includes: Vec::new() }));
        }
    }
    let check_tree = |tree| async move { check_finished_operations(call, &tree).await };
    stream::iter(trees).try_for_each_concurrent(DEPOT_CONCURRENCY, check_tree).await
}

/// A tag that is ready to be saved.
struct PreparedTag {
    manifest_hash: ContentHash,
    /// See `StoredTag`.
    has_hash_of_files: bool,
    base: BaseTree,
    header: ChangeHeader,
    entry: EntryRequest,
}

fn get_policy(request: &TagRequest) -> ConflictPolicy {
    if request.takes_newest { ConflictPolicy::TakeNewest } else { ConflictPolicy::Refuse }
}

/// Leaves out `omitted_paths` like `request.removed`.
async fn write_manifest(
    call: &Call,
    base: BaseTree,
    request: &TagRequest,
    omitted_paths: &[FilePath],
) -> Result<(ManifestWriter, TagHasher)> {
    let node = &call.service.node;
    let policy = get_policy(request);
    let mut writer = ManifestWriter::new(node.create_blob_writer(None), base.clone());
    let hasher = if base.prefix.get_depot().is_none() && request.entries.is_none() {
        let first_numbers = number_depots(node, &base.prefix).await?;
        let hasher =
            append_heads(node, base.prefix.clone(), policy, omitted_paths, &mut writer).await?;
        check_listed_depots(call, &base.prefix, first_numbers).await?;
        hasher
    } else {
        let references =
            run_inline(true, || parse_references(call, &base.prefix, request, omitted_paths))?;
        let shared_writer = Arc::new(Mutex::new(writer));
        let line_writer = shared_writer.clone();
        let lines = look_up_lines(node.clone(), references).map(move |line| {
            line.and_then(|line| line_writer.lock().append_line(&line).map(|()| line))
        });
        let hasher = Manifest { base, lines: lines.boxed() }.hash_entries(node, policy).await?;
        writer = Arc::into_inner(shared_writer).expect("the stream is dropped").into_inner();
        hasher
    };
    if hasher.entry_count == 0 {
        return Err(create_request_error(format!(
            "the tag would have no file under prefix={:?}; check the prefix",
            request.prefix
        )));
    }
    Ok((writer, hasher))
}

/// Returns the manifest of `request`, and the hasher of all its files.
async fn write_hashed_manifest(
    call: &Call,
    base: &BaseTree,
    request: &TagRequest,
) -> Result<(ManifestWriter, TagHasher)> {
    let (writer, hasher) = write_manifest(call, base.clone(), request, &[]).await?;
    let nested_paths = &hasher.nested_paths;
    if request.entries.is_none() {
        check_finished_operations(call, base).await?;
        if !request.takes_newest {
            nested_paths.check_collisions()?;
        } else if !nested_paths.colliding_paths.is_empty() {
            return write_manifest(call, base.clone(), request, &nested_paths.colliding_paths)
                .await;
        }
    }
    Ok((writer, hasher))
}

/// Returns the manifest of `request` if `base` is large, at a cost that follows its lines.
async fn write_large_manifest(
    call: &Call,
    base: &BaseTree,
    request: &TagRequest,
) -> Result<Option<ManifestWriter>> {
    if base.number == 0 {
        return Ok(None);
    }
    let (node, is_whole_tree) = (&call.service.node, request.entries.is_none());
    let parse =
        |omitted| run_inline(true, || parse_references(call, &base.prefix, request, omitted));
    let mut references = parse(&[])?;
    let check = base.check_if_large(node, &references, get_policy(request), is_whole_tree);
    let Some(omitted_paths) = check.await? else { return Ok(None) };
    if is_whole_tree {
        check_finished_operations(call, base).await?;
        references = parse(&omitted_paths)?;
    }
    let writer = ManifestWriter::new(node.create_blob_writer(None), base.clone());
    let append =
        async |mut writer: ManifestWriter, line| writer.append_line(&line).map(|()| writer);
    look_up_lines(node.clone(), references).try_fold(writer, append).await.map(Some)
}

impl PreparedTag {
    async fn create(
        call: &Call,
        name: &TagName,
        request: &TagRequest,
        request_id: &str,
    ) -> Result<Self> {
        let node = &call.service.node;
        let base = find_base(node, PathPrefix::parse(&request.prefix)?, request).await?;
        let (writer, hasher) = match write_large_manifest(call, &base, request).await? {
            Some(writer) => (writer, None),
            None => write_hashed_manifest(call, &base, request)
                .await
                .map(|(writer, hasher)| (writer, Some(hasher)))?,
        };
        let digest = match base.prefix.get_depot().filter(|_| base.number > 0) {
            Some(depot) => {
                node.find_numbered_change(depot, NumberQuery::Number(base.number)).await?.digest
            }
            None => Default::default(),
        };
        let (line_count, (blob, content_hash)) = (writer.line_count, writer.finish()?);
        let (entry_count, manifest_hash) = match hasher {
            Some(hasher) => (hasher.entry_count, hasher.finish()),
            None => (0, ContentHash::compute(&[&content_hash.0[..], &digest.0].concat())),
        };
        let attributes = TagAttributes {
            prefix: request.prefix.clone(),
            entry_count,
            hash: manifest_hash,
            number: base.number,
            digest,
            difference_count: if base.number > 0 { line_count } else { 0 },
            is_partial: base.includes.iter().any(|included| *included != base.prefix),
            request_id: request_id.into(),
        };
        let needs_manifest = line_count > 0 || !base.includes.is_empty();
        let header = ChangeHeader {
            idempotency_key: IdempotencyKey::compute(&manifest_hash.0),
            author: call.principal.get_user().into(),
            message: request.message.as_str().into(),
            authored_time_us: None,
        };
        let (input, expected_hash) = (ContentInput::Raw(blob), Some(content_hash));
        let upload =
            Upload { input, expected_hash, copied_from: None, stream: None, can_resend: false };
        let source =
            if needs_manifest { EntrySource::Upload(upload) } else { EntrySource::Deletion };
        let (path, attributes) = (name.0.clone(), attributes.into());
        let entry = EntryRequest { path, parents: Vec::new(), attributes, source, origin: None };
        Ok(Self { manifest_hash, has_hash_of_files: entry_count > 0, base, header, entry })
    }

    /// Returns whether this tag of `request` has the files of `owner`. It reads both trees only if they
    /// are large, and their numbers or lines differ.
    async fn equals_owner(
        &self,
        call: &Call,
        request: &TagRequest,
        owner: &StoredTag,
    ) -> Result<bool> {
        let is_equal = owner.get_manifest_hash() == self.manifest_hash;
        if is_equal || self.has_hash_of_files && owner.has_hash_of_files() {
            return Ok(is_equal);
        }
        let (owner_hash, (_, hasher)) = tokio::try_join!(
            owner.compute_hash_of_files(&call.service.node),
            write_hashed_manifest(call, &self.base, request)
        )?;
        Ok(owner_hash == hasher.finish())
    }

    /// Saves the tag, and returns the owner of the name, which may be a concurrent request.
    async fn claim_name(
        &self,
        node: &Arc<Node>,
        name: &TagName,
        deadline: Deadline,
    ) -> Result<StoredTag> {
        let saved = node.save_change(self.header.clone(), vec![self.entry.clone()]).await?;
        let decision = name.decide_owner(node, saved[0].version.change_id);
        deadline.run_step("its numbering", decision).await.map_err(|error| {
            ErrorCode::OutcomeUnknown.with_message(format!(
                "the tag is stored, but the owner of its name is not known yet ({error}); retry \
                 it with the same Idempotency-Key"
            ))
        })
    }
}

/// Returns the error for a request whose versions differ from those of `owner`.
async fn describe_conflict(call: &Call, owner: &StoredTag) -> Result<deltastore_model::Error> {
    let TagDocument { name, manifest, author, site, time, .. } =
        Viewer::new(call).describe_tag(owner);
    let mut subject = "other versions".to_owned();
    if owner.is_visible(&call.service.node, &call.principal).await? {
        subject += &format!(", in manifest={manifest} by {author:?} at site={site} on {time}");
    }
    let message = format!("tag={name:?} already names {subject}; use another name");
    Ok(ErrorCode::MultipleHeads.with_message(message))
}

/// Returns the owner of `name`, and whether it is an attempt of `request` or had its versions.
async fn decide_request(
    call: &Call,
    name: &TagName,
    request: &TagRequest,
    request_id: &str,
) -> Result<(StoredTag, bool)> {
    let (node, deadline) = (&call.service.node, Deadline::start());
    let prepare_tag = || PreparedTag::create(call, name, request, request_id);
    let needs_record = request.number.is_none()
        && request.entries.is_none()
        && call.parts.headers.contains_key(header::IDEMPOTENCY_KEY);
    let (owner, prepared) = match &name.list_candidates(node).await?[..] {
        [] => match prepare_tag().await {
            Ok(prepared) => (prepared.claim_name(node, name, deadline).await?, Some(prepared)),
            Err(error) if !needs_record || error.code.is_transient() => return Err(error),
            // This site may lack the tag of an earlier attempt, which found other heads.
            Err(error) => match name.select_owner(node, &[]).await {
                Err(absence) if absence.code == ErrorCode::NotFound => return Err(error),
                owner => (owner?, None),
            },
        },
        candidates => (name.select_owner(node, candidates).await?, None),
    };
    if owner.get_request_id() == request_id {
        return Ok((owner, true));
    }
    let record = OutcomeRecord::new(name, request_id);
    if needs_record && let Some(is_equal) = record.find_outcome(node).await? {
        return Ok((owner, is_equal));
    }
    let prepared = match prepared {
        Some(prepared) => prepared,
        None => prepare_tag().await?,
    };
    let is_equal = prepared.equals_owner(call, request, &owner).await?;
    if needs_record {
        record.save_outcome(node, call.principal.get_user(), is_equal).await?;
    }
    Ok((owner, is_equal))
}

/// Returns an id that only the retries of this request share.
pub fn compute_request_id(call: &Call, request: &impl serde::Serialize) -> blake3::Hash {
    let key = call.parts.headers.get(header::IDEMPOTENCY_KEY).filter(|key| !key.is_empty());
    let key = key.map_or_else(|| rand::random::<[u8; 16]>().into(), |key| key.as_bytes().to_vec());
    let mut hasher = blake3::Hasher::new();
    serde_json::to_writer(&mut hasher, &(key, call.principal.get_user(), request))
        .expect("a hasher accepts every write");
    hasher.finalize()
}

pub async fn create_tag(call: &mut Call) -> HandlerResult {
    let name = TagName::parse(&call.get_parameter()?)?;
    call.principal.check_tag_name(name.as_str())?;
    let request: TagRequest = call.read_json(JSON_BODY_BYTES_MAX).await?;
    call.principal.check_write_all(&PathPrefix::parse(&request.prefix)?)?;
    call.permit.reserve_memory(TAG_MEMORY_BYTES)?;
    let request_id =
        run_inline(true, || IdempotencyKey::from(compute_request_id(call, &request)).to_string());
    let (owner, is_equal) = decide_request(call, &name, &request, &request_id).await?;
    if !is_equal {
        return Err(describe_conflict(call, &owner).await?.into());
    }
    Ok(create_json_response(StatusCode::CREATED, &Viewer::new(call).describe_tag(&owner)))
}
