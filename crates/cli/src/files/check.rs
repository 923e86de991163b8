//! `deltastore inspect` and `verify`.

use std::cell::RefCell;
use std::collections::HashSet;

use deltastore_client::{Client, ListOptions, Version, ignore_error};
use deltastore_model::api::{
    CatalogResult, ErrorReply, FileDocument, HolderDocument, VerifyResult,
};
use deltastore_model::{ChangeId, ContentHash, ErrorCode, Name, StorageKey, VersionId};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::output::{ProgressBar, SHORT_ID_DIGITS, escape_text, format_bytes};
use crate::workspace::store_paths::{check_matched, locate_file, locate_path};

const CONCURRENT_FILE_COUNT: usize = 16;
/// One request stays within both limits, or has one version, so that it ends within seconds.
const REQUEST_VERSION_COUNT_MAX: usize = 64;
const REQUEST_BYTES_MAX: u64 = 256 << 20;

fn describe_holder(holder: &HolderDocument, text: &mut String) {
    let HolderDocument { site, node, contents } = holder;
    let full_bytes: u64 = contents.iter().map(|content| content.size).sum();
    let stored_bytes: u64 = contents.iter().map(|content| content.stored_bytes).sum();
    *text += &escape_text(&format!(
        "site {site}, node {node}: {} contents, {} stored as {}",
        contents.len(),
        format_bytes(full_bytes),
        format_bytes(stored_bytes),
    ));
    *text += "\n  hash                 size       stored  depth  base\n";
    for content in contents {
        let base = content.base.map(|base| format!("{base:.SHORT_ID_DIGITS$}"));
        *text += &format!(
            "  {:.SHORT_ID_DIGITS$}  {:>11}  {:>11}  {:>5}  {}\n",
            content.hash,
            format_bytes(content.size),
            format_bytes(content.stored_bytes),
            content.depth,
            base.as_deref().unwrap_or(if content.depth == 0 { "(snapshot)" } else { "(hidden)" }),
        );
    }
}

pub async fn inspect_file(path: &str, context: &Context) -> anyhow::Result<ExitStatus> {
    let client = context.create_client()?;
    let reply = client.inspect_file(&locate_file(path, &client).await?).await?;
    context.print(&reply, |text| {
        reply.holders.iter().for_each(|holder| describe_holder(holder, text));
        for name in &reply.failed_nodes {
            *text += &(escape_text(&format!("node {name} did not answer")) + "\n");
        }
    })?;
    Ok(ExitStatus::Done)
}

#[derive(Serialize)]
struct Failure {
    path: String,
    /// `None` for the catalog of a node.
    id: Option<VersionId>,
    /// `None` if the version could not be looked up.
    site: Option<Name>,
    #[serde(flatten)]
    cause: ErrorReply,
}

#[derive(Default, Serialize)]
struct VerifyReport {
    file_count: usize,
    version_count: usize,
    /// The number of times that a site rebuilt a version and matched its hash.
    verified_count: usize,
    depth_max: u8,
    /// The tags are checked if there is no prefix.
    tag_count: usize,
    /// The shelves, whose contents count as versions.
    shelf_count: usize,
    /// The nodes, whose catalogs are checked if there is no prefix and the token is an admin's.
    catalog_count: usize,
    failures: Vec<Failure>,
}

impl VerifyReport {
    fn add_result(&mut self, result: VerifyResult) {
        let VerifyResult { path, id, failure, sites } = result;
        let create_failure =
            |site, cause| Failure { path: path.clone(), id: Some(id), site, cause };
        self.version_count += 1;
        self.failures.extend(failure.map(|cause| create_failure(None, cause)));
        for check in sites {
            self.verified_count += usize::from(check.content.is_some());
            self.depth_max = self.depth_max.max(check.content.map_or(0, |content| content.depth));
            self.failures
                .extend(check.failure.map(|cause| create_failure(Some(check.site), cause)));
        }
    }

    fn add_tag_result(&mut self, VerifyResult { path: name, id, sites, .. }: VerifyResult) {
        self.tag_count += 1;
        for check in sites {
            let (path, id, site) = (format!("tag {name}"), Some(id), Some(check.site));
            self.failures.extend(check.failure.map(|cause| Failure { path, id, site, cause }));
        }
    }

    fn add_catalog_result(&mut self, CatalogResult { site, node, failure, .. }: CatalogResult) {
        self.catalog_count += 1;
        let (path, site) = (format!("catalog of node {node}"), Some(site));
        self.failures.extend(failure.map(|cause| Failure { path, id: None, site, cause }));
    }

    fn write_text(&self, text: &mut String) {
        for Failure { path, id, site, cause } in &self.failures {
            let site = site.as_deref().map_or(String::new(), |site| format!(" at site {site}"));
            let id = id.map_or(String::new(), |id| format!(" {id}"));
            *text += &escape_text(&format!("FAILED {path}{id}{site}: {}", cause.message));
            text.push('\n');
        }
        let Self { file_count, version_count, verified_count, depth_max, failures, .. } = self;
        let Self { tag_count, shelf_count, catalog_count, .. } = self;
        if *catalog_count > 0 {
            *text += &format!("the catalogs of {catalog_count} nodes checked\n");
        }
        if *shelf_count > 0 {
            *text += &format!("{shelf_count} shelves checked\n");
        }
        if *tag_count > 0 {
            *text += &format!("{tag_count} tags checked\n");
        }
        *text += &format!(
            "{version_count} versions of {file_count} files: {verified_count} copies verified at \
             depth <= {depth_max}, {} failed\n",
            failures.len()
        );
    }
}

/// The branches and the contents of the inherited versions that every site has verified. An inherited
/// version is stored nowhere, so these two are all that can fail.
#[derive(Default)]
struct VerifiedInheritance {
    branch_ids: HashSet<ChangeId>,
    contents: HashSet<(StorageKey, Option<ContentHash>)>,
}

fn is_inherited(version: &Version) -> bool {
    let source = version.copied_from.as_ref();
    source.is_some_and(|source| version.change.compute_inherited_id(source.id) == version.id)
}

impl VerifiedInheritance {
    fn contains(&self, version: &Version) -> bool {
        self.branch_ids.contains(&version.change)
            && self.contents.contains(&(version.storage_key, version.hash))
    }

    fn add_result(&mut self, version: &Version, result: &VerifyResult) {
        if is_inherited(version)
            && result.failure.is_none()
            && result.sites.iter().all(|check| check.failure.is_none())
        {
            self.branch_ids.insert(version.change);
            self.contents.insert((version.storage_key, version.hash));
        }
    }
}

/// Returns a result for each version of `file`. That of a version in `verified` has no sites.
async fn verify_file(
    client: &Client,
    file: &FileDocument,
    verified: &RefCell<VerifiedInheritance>,
) -> anyhow::Result<Vec<VerifyResult>> {
    // A file with a stored version has a stored head.
    let log = match file.heads.iter().all(is_inherited) {
        true => file.heads.clone(),
        false => client.get_log(&file.path, None).await?,
    };
    let (known, versions): (Vec<_>, Vec<_>) =
        log.into_iter().partition(|version| verified.borrow().contains(version));
    let mut results = verify_versions(client, &versions).await?;
    for (version, result) in versions.iter().zip(&results) {
        verified.borrow_mut().add_result(version, result);
    }
    results.extend(known.into_iter().map(|Version { path, id, .. }| VerifyResult {
        path: path.to_string(),
        id,
        failure: None,
        sites: Vec::new(),
    }));
    Ok(results)
}

/// Verifies the contents of the shelf `name` under `prefix`.
async fn verify_shelf(
    client: &Client,
    name: &str,
    prefix: &str,
) -> anyhow::Result<Vec<VerifyResult>> {
    // It may have been deleted since the listing.
    let shelf = ignore_error(client.get_shelf(&name.parse()?, prefix).await, ErrorCode::NotFound)?;
    let versions = shelf.into_iter().flat_map(|shelf| shelf.files).map(|file| file.version);
    let versions = Vec::from_iter(versions.filter(|version| !version.deleted));
    let mut results = verify_versions(client, &versions).await?;
    for (result, version) in results.iter_mut().zip(&versions) {
        result.path = format!("{} in shelf {name}", version.path);
    }
    Ok(results)
}

async fn verify_versions(
    client: &Client,
    versions: &[Version],
) -> anyhow::Result<Vec<VerifyResult>> {
    let size_max = versions.iter().map(|version| version.size).max().unwrap_or(0);
    let chunk_length = (REQUEST_BYTES_MAX / size_max.max(1)) as usize;
    let mut results = Vec::with_capacity(versions.len());
    for chunk in versions.chunks(chunk_length.clamp(1, REQUEST_VERSION_COUNT_MAX)) {
        results.extend(client.verify_versions(chunk).await?);
    }
    Ok(results)
}

pub async fn verify_prefix(prefix: &str, context: &Context) -> anyhow::Result<ExitStatus> {
    let client = context.create_client()?;
    let options = ListOptions { includes_deleted: true, at: None };
    let prefix = locate_path(prefix, &client).await?;
    let mut report = VerifyReport::default();
    // This comes first, because a damaged catalog would fail the other checks until its repair.
    let is_admin = client.get_grant().await?.admin;
    if prefix.is_empty() && is_admin {
        let results = client.verify_catalogs().await?;
        results.into_iter().for_each(|result| report.add_catalog_result(result));
    }
    let files = client.list_files(&prefix, &options).await?.files;
    if files.is_empty() && !prefix.is_empty() {
        check_matched(&client, &prefix).await?;
    }
    report.file_count = files.len();
    let bar = ProgressBar::for_count("verifying", files.len() as u64);
    let verified = RefCell::default();
    let mut checks = stream::iter(&files)
        .map(|file| verify_file(&client, file, &verified))
        .buffered(CONCURRENT_FILE_COUNT);
    while let Some(results) = checks.try_next().await? {
        results.into_iter().for_each(|result| report.add_result(result));
        bar.increment();
    }
    drop(bar);
    let shelves = client.list_shelves(&prefix, None).await?;
    report.shelf_count = shelves.len();
    let mut checks = stream::iter(&shelves)
        .map(|shelf| verify_shelf(&client, &shelf.name, &prefix))
        .buffered(CONCURRENT_FILE_COUNT);
    while let Some(results) = checks.try_next().await? {
        results.into_iter().for_each(|result| report.add_result(result));
    }
    // A backup copies these too, and only an admin can list them.
    if is_admin {
        let versions = client.list_deleted_shelf_versions(&prefix).await?;
        let results = verify_versions(&client, &versions).await?;
        for (result, version) in results.into_iter().zip(&versions) {
            let path = format!("{} in a deleted shelf", version.path);
            report.add_result(VerifyResult { path, ..result });
        }
    }
    let tags = if prefix.is_empty() { client.list_tags().await? } else { Vec::new() };
    let mut checks =
        stream::iter(&tags).map(|tag| client.verify_tag(&tag.name)).buffered(CONCURRENT_FILE_COUNT);
    while let Some(results) = checks.try_next().await? {
        results.into_iter().for_each(|result| report.add_tag_result(result));
    }
    context.print(&report, |text| report.write_text(text))?;
    Ok(if report.failures.is_empty() { ExitStatus::Done } else { ExitStatus::Failed })
}
