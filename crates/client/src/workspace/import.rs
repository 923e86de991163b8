//! `import git`: each commit becomes one change, with a version of every file that it changes.
//!
//! The import keeps no local state. A version names its commit in an attribute, so a later run
//! finds what is imported already, and continues an interrupted import or adds newer commits.

mod git;
mod history;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::ops::Range;
use std::path::Path;

use deltastore_model::limits::{AUTHOR_BYTES_MAX, MESSAGE_BYTES_MAX};
use deltastore_model::{VersionId, fold_path};
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use serde::Serialize;
use tempfile::TempPath;

use self::git::{Blob, Commit, LFS_POINTER_BYTES_MAX, Process, Repository, describe_git_error};
use self::history::{History, Manifest, NodeIndex};
use super::state::{Base, EXECUTABLE_ATTRIBUTE};
use super::submit::{create_copy_source, split_entries};
use super::{CONCURRENT_REQUEST_COUNT, Failure, Remote, normalize_prefix};
use crate::{
    Client, Error, ListOptions, Progress, Result, SaveEntry, SaveRequest, SaveSource, Upload,
    UploadInput, Version, VersionReference,
};

const COMMIT_ATTRIBUTE: &str = "git_commit";
/// Marks a git symbolic link, whose content is its target.
const SYMBOLIC_LINK_ATTRIBUTE: &str = "symbolic_link";
/// The blobs of one change that are held in memory. The rest go to temporary files.
const MEMORY_BYTES_MAX: u64 = 64 << 20;

#[derive(Clone, Debug)]
pub struct ImportOptions {
    /// The commit that is imported with its ancestors.
    pub revision: String,
    /// Commits to tag as `PREFIX/REVISION`, in addition to git's tags.
    pub tagged_revisions: Vec<String>,
}

#[derive(Debug, Default, Serialize)]
pub struct ImportReport {
    pub commit_count: usize,
    /// The versions that this run saved.
    pub version_count: usize,
    /// The versions that an earlier run had saved.
    pub existing_version_count: usize,
    pub tags: Vec<String>,
    /// The files that have a Git LFS pointer in place of an object that the repository lacks.
    pub missing_lfs_paths: BTreeSet<String>,
    /// The files that also have a head with other content, from outside the imported history.
    pub conflicts: Vec<String>,
    /// The paths and tags that could not be imported.
    pub failures: Vec<Failure>,
}

/// The id and the content of the versions of earlier runs, by folded path and commit.
type Imported = HashMap<(String, String), (VersionId, Option<VersionReference>)>;

struct Importer<'a> {
    client: &'a Client,
    prefix: &'a str,
    repository: &'a Repository,
    blobs: Process,
    history: History,
    imported: Imported,
    report: ImportReport,
}

/// The contents of one change while it is sent.
#[derive(Default)]
struct Contents {
    memory_bytes: u64,
    temporary_paths: Vec<TempPath>,
}

fn truncate_text(text: &str, byte_count: usize) -> String {
    text[..text.floor_char_boundary(byte_count)].into()
}

async fn find_imported_versions(client: &Client, prefix: &str) -> Result<Imported> {
    let options = ListOptions { includes_deleted: true, at: None };
    let files = client.list_files(prefix, &options).await?.files;
    let index_version = |version: Version| {
        let key =
            (version.path.get_folded().into(), version.attributes.get(COMMIT_ATTRIBUTE)?.clone());
        Some((key, (version.id, VersionReference::from_version(&version))))
    };
    stream::iter(&files)
        .map(|file| client.get_log(&file.path, None))
        .buffer_unordered(CONCURRENT_REQUEST_COUNT)
        .try_fold(Imported::new(), async |mut imported, log| {
            imported.extend(log.into_iter().filter_map(index_version));
            Ok(imported)
        })
        .await
}

/// Returns the names of the tags to create, by commit.
fn find_tags(
    repository: &Repository,
    head: &str,
    options: &ImportOptions,
) -> io::Result<HashMap<String, Vec<String>>> {
    let mut tags = HashMap::<_, Vec<_>>::new();
    for name in repository.list_tags(head)? {
        tags.entry(repository.resolve_commit(&format!("refs/tags/{name}"))?)
            .or_default()
            .push(name);
    }
    for revision in &options.tagged_revisions {
        tags.entry(repository.resolve_commit(revision)?).or_default().push(revision.clone());
    }
    Ok(tags)
}

/// Imports the history of the git repository at `path` under `prefix`. The token needs the import
/// right. Progress counts commits.
pub async fn import_git(
    remote: Remote<'_>,
    path: &Path,
    prefix: &str,
    options: &ImportOptions,
) -> Result<ImportReport> {
    let prefix = &normalize_prefix(prefix)?;
    let repository = &Repository::open(path).map_err(describe_git_error)?;
    let head = repository.resolve_commit(&options.revision).map_err(describe_git_error)?;
    let commits = repository.list_commits(&head).map_err(describe_git_error)?;
    let tags = find_tags(repository, &head, options).map_err(describe_git_error)?;
    let ids: BTreeSet<_> = commits.iter().map(|commit| &commit.id).collect();
    if let Some((_, names)) = tags.iter().find(|(id, _)| !ids.contains(id)) {
        let (name, revision) = (&names[0], &options.revision);
        return Err(Error::Workspace(format!(
            "tag={name:?} is no ancestor of revision={revision:?}"
        )));
    }
    let mut importer = Importer {
        client: remote.client,
        prefix,
        repository,
        blobs: repository.start_blobs().map_err(describe_git_error)?,
        history: History::new(prefix),
        imported: find_imported_versions(remote.client, prefix).await?,
        report: ImportReport { commit_count: commits.len(), ..ImportReport::default() },
    };
    let progress = (remote.start_progress)(commits.len() as u64);
    importer.import_commits(&commits, tags, &progress).await?;
    let Importer { mut report, history, .. } = importer;
    report.failures.extend(history.failures);
    for file in remote.client.list_files(prefix, &ListOptions::default()).await?.files {
        let get_value = |head| Base::from_version(head).value;
        if file.heads.iter().any(|head| get_value(head) != get_value(&file.heads[0])) {
            report.conflicts.push(file.path.to_string());
        }
    }
    Ok(report)
}

impl Importer<'_> {
    async fn import_commits(
        &mut self,
        commits: &[Commit],
        mut tags: HashMap<String, Vec<String>>,
        progress: &Progress,
    ) -> Result<()> {
        let mut differences =
            self.repository.start_differences(commits).map_err(describe_git_error)?;
        let last_children: HashMap<_, _> = commits
            .iter()
            .flat_map(|commit| commit.parents.iter().map(|parent| (parent, &commit.id)))
            .collect();
        let mut manifests = HashMap::<&String, Manifest>::new();
        for commit in commits {
            let parents: Vec<_> =
                commit.parents.iter().filter_map(|id| manifests.get(id).cloned()).collect();
            for parent in commit.parents.iter().filter(|id| last_children[id] == &commit.id) {
                manifests.remove(parent);
            }
            let changed = differences.read_differences(&commit.id).map_err(describe_git_error)?;
            let start = self.history.nodes.len();
            let manifest = self.history.add_commit(&parents, changed);
            self.save_commit(commit, start..self.history.nodes.len()).await?;
            for name in tags.remove(&commit.id).unwrap_or_default() {
                self.create_tag(&name, &manifest).await?;
            }
            manifests.insert(&commit.id, manifest);
            progress.add_bytes(1);
        }
        Ok(())
    }

    async fn create_tag(&mut self, name: &str, manifest: &Manifest) -> Result<()> {
        let name = [self.prefix, name].concat();
        let nodes = manifest.list_nodes().map(|node| &self.history.nodes[node]);
        let files =
            nodes.filter(|node| node.blob.is_some()).map(|n| (n.path.clone(), n.id)).collect();
        match self.client.create_tag(&name, self.prefix, files).await {
            Ok(_) => self.report.tags.push(name),
            Err(error) if error.is_transient() => return Err(error),
            Err(error) => self.report.failures.push(Failure::new(&name, &error)),
        }
        Ok(())
    }

    async fn save_commit(&mut self, commit: &Commit, range: Range<NodeIndex>) -> Result<()> {
        let nodes = &self.history.nodes;
        let count_bytes = |node: NodeIndex| nodes[node].path.as_str().len();
        let count_path_bytes =
            |node| count_bytes(node) + nodes[node].renamed_from.map_or(0, count_bytes);
        let parts = split_entries(&range.clone().map(count_path_bytes).collect::<Vec<_>>());
        for (part_index, part) in parts.into_iter().enumerate() {
            let part = range.start + part.start..range.start + part.end;
            let existing = self.history.nodes[part.clone()].iter().map(|node| {
                self.imported.remove(&(node.path.get_folded().into(), commit.id.clone()))
            });
            let versions = match existing.collect::<Option<Vec<_>>>() {
                Some(versions) => {
                    self.report.existing_version_count += versions.len();
                    versions
                }
                None => self.save_part(commit, part_index, part.clone()).await?,
            };
            for (node, (id, reference)) in self.history.nodes[part].iter_mut().zip(versions) {
                (node.id, node.reference) = (id, reference);
            }
        }
        Ok(())
    }

    async fn save_part(
        &mut self,
        commit: &Commit,
        part_index: usize,
        part: Range<NodeIndex>,
    ) -> Result<Vec<(VersionId, Option<VersionReference>)>> {
        let mut contents = Contents::default();
        let entries = part.map(|node| self.create_entry(commit, node, &mut contents));
        let entries = entries.collect::<io::Result<_>>().map_err(describe_git_error)?;
        let request = SaveRequest {
            idempotency_key: {
                let prefix_hash = blake3::hash(fold_path(self.prefix).as_bytes()).to_hex();
                format!("git-{}-{part_index}-{:.16}", commit.id, prefix_hash.as_str())
            },
            message: truncate_text(&commit.message, MESSAGE_BYTES_MAX),
            author: Some(truncate_text(&commit.author, AUTHOR_BYTES_MAX)),
            time: Some(Timestamp::from_second(commit.time_s).unwrap_or(Timestamp::UNIX_EPOCH)),
            entries,
        };
        let saved = self.client.save_change(request, &Progress::default()).await?;
        self.report.version_count += saved.len();
        Ok(saved
            .iter()
            .map(|s| (s.version.id, VersionReference::from_version(&s.version)))
            .collect())
    }

    fn create_entry(
        &mut self,
        commit: &Commit,
        index: NodeIndex,
        contents: &mut Contents,
    ) -> io::Result<SaveEntry> {
        let nodes = &self.history.nodes;
        let node = &nodes[index];
        let mut attributes = BTreeMap::from([(COMMIT_ATTRIBUTE.into(), commit.id.clone())]);
        let flag = match node.blob.as_ref().map(|blob| blob.mode.as_str()) {
            Some("100755") => Some(EXECUTABLE_ATTRIBUTE),
            Some("120000") => Some(SYMBOLIC_LINK_ATTRIBUTE),
            _ => None,
        };
        attributes.extend(flag.map(|name| (name.into(), "true".into())));
        let (path, blob) = (node.path.clone(), node.blob.clone());
        let parents = node.parents.iter().map(|&parent| nodes[parent].id).collect();
        let origin = node.renamed_from.or(node.parents.first().copied()).map(|node| &nodes[node]);
        let base = origin.and_then(|origin| origin.reference.clone());
        let copied_from = node.renamed_from.and(base.as_ref()).map(create_copy_source);
        let origin_id = origin.and_then(|origin| Some(origin.blob.as_ref()?.id.clone()));
        let source = match (blob, copied_from) {
            (None, _) => SaveSource::Deletion,
            (Some(blob), Some(source)) if origin_id.as_ref() == Some(&blob.id) => {
                SaveSource::Copy(source)
            }
            (Some(blob), copied_from) => {
                let input = self.read_content(path.as_str(), &blob, contents)?;
                SaveSource::Upload(Upload { input, base, copied_from, expected_hash: None })
            }
        };
        Ok(SaveEntry { path, parents, attributes, source })
    }

    fn read_content(
        &mut self,
        path: &str,
        blob: &Blob,
        contents: &mut Contents,
    ) -> io::Result<UploadInput> {
        self.blobs.read_blob(&blob.id, |size, reader| {
            let may_be_pointer = size <= LFS_POINTER_BYTES_MAX;
            if !may_be_pointer && contents.memory_bytes + size > MEMORY_BYTES_MAX {
                let mut file = tempfile::NamedTempFile::new()?;
                io::copy(reader, &mut file)?;
                let input = UploadInput::File(file.path().into());
                contents.temporary_paths.push(file.into_temp_path());
                return Ok(input);
            }
            let mut bytes = vec![0; size as usize];
            reader.read_exact(&mut bytes)?;
            contents.memory_bytes += size;
            match may_be_pointer.then(|| self.repository.find_lfs_object(&bytes)).flatten() {
                Some(Some(object)) => return Ok(UploadInput::File(object)),
                Some(None) => drop(self.report.missing_lfs_paths.insert(path.into())),
                None => {}
            }
            Ok(UploadInput::Bytes(bytes.into()))
        })
    }
}
