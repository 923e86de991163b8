//! Saving the changes and tags of a plan.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::path::Path;

use deltastore_client::{
    Client, Error, Progress, Result, SaveEntry, SaveRequest, SaveSource, Upload, UploadInput,
    VersionReference,
};
use deltastore_model::api::{ChangeDocument, TagRequest};
use deltastore_model::limits::{AUTHOR_BYTES_MAX, MESSAGE_BYTES_MAX};
use deltastore_model::{ChangeId, ContentHash, OperationMark, Origin, hash_import_prefix};
use deltastore_system::run_blocking;
use deltastore_workspace::{Failure, FileMode, create_copy_source};
use futures::{StreamExt, stream};
use jiff::Timestamp;

use crate::ImportReport;
use crate::checkout::{Checkout, GitFile};
use crate::git::{EXECUTABLE_MODE, SYMBOLIC_LINK_MODE, describe_git_error};
use crate::history::{History, Node, NodeIndex, StoredVersion};
use crate::imported::{Imported, format_idempotency_key, list_changes};
use crate::manifest::Manifest;
use crate::plan::{Plan, Step};
use crate::purges::RepositoryPurges;
use crate::times::{convert_time, describe_later_times, get_step_time};

/// The changes whose files are in temporary files at one time.
const CHECKOUT_COUNT_MAX: usize = 4;

/// The main line's versions. A branch starts with copies of them.
pub(super) type CopySources = HashMap<GitFile, VersionReference>;

/// `node_count` is that of the branch point, so that later commits do not alter the result.
pub(super) fn list_copy_sources(history: &History, node_count: usize) -> CopySources {
    let index_node = |node: &Node| {
        let key = (history.get_git_path(node).into(), node.blob.clone()?);
        Some((key, node.stored.clone()?.reference?))
    };
    history.nodes[..node_count]
        .iter()
        .filter(|node| !node.is_stale())
        .filter_map(index_node)
        .collect()
}

fn truncate_text(text: &str, byte_count: usize) -> String {
    text[..text.floor_char_boundary(byte_count)].into()
}

pub(super) fn hash_file(path: &Path) -> io::Result<ContentHash> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().into())
}

pub(super) struct Writer<'a> {
    pub client: &'a Client,
    pub progress: Progress,
    pub report: ImportReport,
    pub purges: RepositoryPurges,
    pub copy_sources: CopySources,
}

impl Writer<'_> {
    /// Returns the history with every version stored.
    pub async fn write_plan(&mut self, plan: Plan) -> Result<History> {
        let mut checkouts = Vec::new();
        for step in &plan.steps {
            for nodes in step.changes.iter().filter(|nodes| !nodes.is_empty()) {
                let (attributes, mut files) = (step.attributes.clone(), plan.list_files(nodes));
                files
                    .retain(|file| !(step.is_branch_point && self.copy_sources.contains_key(file)));
                checkouts.push(run_blocking(move || attributes.check_out_files(&files)));
            }
        }
        let mut checkouts = stream::iter(checkouts).buffered(CHECKOUT_COUNT_MAX);
        let Plan { mut history, steps, base_number, .. } = plan;
        let mut saved_changes = Vec::new();
        let (mut expected_times, mut latest_time) = (HashMap::new(), Timestamp::MIN);
        for step in &steps {
            let expected_time = latest_time.max(get_step_time(step));
            if expected_time <= Timestamp::now() {
                latest_time = expected_time;
            }
            for (index, nodes) in step.changes.iter().enumerate().filter(|(_, n)| !n.is_empty()) {
                let checkout = checkouts.next().await.expect("each change has a checkout");
                let checkout = checkout.map_err(describe_git_error)?;
                self.purges.check_unchanged(self.client).await?;
                let request = self.create_request(&history, step, index, &checkout);
                let previous = Vec::from_iter(saved_changes.last().copied());
                let saved =
                    self.client.save_change_after(request, &previous, &Progress::default()).await?;
                saved_changes.push(saved[0].version.change);
                expected_times.insert(saved[0].version.change, expected_time);
                self.report.version_count += saved.len();
                for (&node, saved) in nodes.iter().zip(&saved) {
                    history.nodes[node].stored = Some(StoredVersion::from_version(&saved.version));
                }
            }
            for (name, manifest) in &step.tags {
                self.create_tag(&history, name, manifest).await?;
            }
            self.progress.add_bytes(1);
        }
        if !saved_changes.is_empty() {
            let changes = list_changes(self.client, &history.prefix, base_number).await?;
            self.report.warnings.extend(describe_later_times(
                &history.prefix,
                &changes,
                &expected_times,
            ));
            self.check_concurrent_imports(&history.prefix, changes, &saved_changes).await?;
        }
        Ok(history)
    }

    /// Fails if another run has put a change of its own before one of `saved_changes`.
    async fn check_concurrent_imports(
        &self,
        prefix: &str,
        mut changes: Vec<ChangeDocument>,
        saved_changes: &[ChangeId],
    ) -> Result<()> {
        let saved_ids = HashSet::<_>::from_iter(saved_changes);
        changes.truncate(changes.iter().rposition(|c| saved_ids.contains(&c.id)).unwrap_or(0));
        changes.retain(|change| !saved_ids.contains(&change.id));
        let others = Imported::fetch(self.client, prefix, &changes).await?.commits;
        match others.iter().min_by_key(|(_, commit)| commit.number) {
            None => Ok(()),
            Some((id, commit)) => Err(Error::Workspace(format!(
                "a concurrent import of another revision saved commit={id} to prefix={prefix:?}, \
                 so the trees from number={} on may differ from git; import to a new prefix",
                commit.number
            ))),
        }
    }

    async fn create_tag(
        &mut self,
        history: &History,
        name: &str,
        manifest: &Manifest,
    ) -> Result<()> {
        let name = [&history.prefix, name].concat();
        let stored = manifest
            .list_nodes()
            .filter_map(|node| history.nodes[node].get_stored_heads().first().cloned());
        let files: Vec<_> =
            stored.filter_map(|stored| Some((stored.reference?.path, stored.id))).collect();
        let mut request = TagRequest { prefix: history.prefix.clone(), ..TagRequest::default() };
        if let Some(last) = manifest
            .list_nodes()
            .max()
            .and_then(|node| history.nodes[node].get_stored_heads().first())
        {
            request.number =
                Some(self.client.get_position(&history.prefix, last.change).await?.number);
        }
        match self.client.create_tag_from_tree(&name, request, &files).await {
            Ok(_) => self.report.tags.push(name),
            Err(error) if error.is_transient() => return Err(error),
            Err(error) => self.report.failures.push(Failure::new(&name, &error)),
        }
        Ok(())
    }

    fn create_request(
        &self,
        history: &History,
        step: &Step,
        change_index: usize,
        checkout: &Checkout,
    ) -> SaveRequest {
        let (commit, nodes) = (&step.commit, &step.changes[change_index]);
        let prefix_hash = hash_import_prefix(&history.prefix);
        let attributes = step.create_attributes(&history.prefix);
        let create_entry = |&index: &NodeIndex| {
            let node = &history.nodes[index];
            let mut attributes = attributes.clone();
            attributes.extend(get_file_mode(node).to_attributes());
            let heads = history.list_stored_heads(&node.parents);
            let mut parents = Vec::from_iter(heads.iter().map(|head| head.id));
            if parents.is_empty() {
                parents.extend(history.foreign_deletions.get(node.path.get_folded()));
            }
            let source = self.create_source(history, node, checkout);
            let has_live_parent = heads.iter().any(|head| head.reference.is_some());
            let origin = match source.get_copy_source() {
                _ if node.blob.is_none() => None,
                None if has_live_parent => Some(Origin::Edit),
                None => Some(Origin::New),
                Some(_) if checkout.paths.contains_key(history.get_git_path(node)) => {
                    Some(Origin::Copy)
                }
                // The source is this file in the import of another branch.
                Some(_) => Some(Origin::Merge),
            };
            SaveEntry { path: node.path.clone(), parents, attributes, source, origin }
        };
        let mut request = SaveRequest {
            idempotency_key: format_idempotency_key(&commit.id, change_index, &history.prefix),
            message: truncate_text(&commit.message, MESSAGE_BYTES_MAX),
            author: Some(truncate_text(&commit.author, AUTHOR_BYTES_MAX)),
            time: Some(convert_time(commit.time_s)),
            entries: nodes.iter().map(create_entry).collect(),
        };
        mark_renames(&mut request.entries);
        let id = format!("{:.16}{prefix_hash}", commit.id);
        if change_index + 1 < step.changes.len() {
            request.set_operation_mark(OperationMark::Part(id));
        } else if change_index > 0 {
            request.set_operation_mark(OperationMark::End(vec![id]));
        }
        request
    }

    fn create_source(&self, history: &History, node: &Node, checkout: &Checkout) -> SaveSource {
        let Some(blob) = &node.blob else { return SaveSource::Deletion };
        let path = history.get_git_path(node);
        let Some(file) = checkout.paths.get(path) else {
            let source = &self.copy_sources[&(path.into(), blob.clone())];
            return SaveSource::Copy(create_copy_source(source));
        };
        let origin = node.copied_from.or(node.parents.first().copied()).map(|n| &history.nodes[n]);
        let base = origin.and_then(|origin| origin.get_stored_heads().first()?.reference.clone());
        // A filter may use the path, and an earlier run may have had other git settings.
        let is_unedited = || {
            origin.is_some_and(|origin| origin.blob == node.blob)
                && hash_file(file).ok() == base.as_ref().map(|base| base.content.hash)
        };
        match node.copied_from.and(base.as_ref()).map(create_copy_source) {
            Some(source) if is_unedited() => SaveSource::Copy(source),
            copied_from => {
                let input = UploadInput::File(file.clone());
                SaveSource::Upload(Upload { input, base, copied_from, expected_hash: None })
            }
        }
    }
}

/// Makes the last copy of each version that `entries` delete its rename, as git does.
fn mark_renames(entries: &mut [SaveEntry]) {
    let deletions = entries.iter().filter(|entry| matches!(entry.source, SaveSource::Deletion));
    let mut deleted_parents: HashMap<_, _> = deletions
        .map(|entry| (entry.path.get_folded().to_owned(), entry.parents.clone()))
        .collect();
    for entry in entries.iter_mut().rev().filter(|entry| entry.origin == Some(Origin::Copy)) {
        let Some(source) = entry.source.get_copy_source() else { continue };
        let key = source.path.get_folded();
        if deleted_parents.get(key).is_some_and(|parents| parents.contains(&source.id)) {
            deleted_parents.remove(key);
            entry.origin = Some(Origin::Rename);
        }
    }
}

fn get_file_mode(node: &Node) -> FileMode {
    match node.blob.as_ref().map(|blob| blob.mode.as_str()) {
        Some(EXECUTABLE_MODE) => FileMode::Executable,
        Some(SYMBOLIC_LINK_MODE) => FileMode::SymbolicLink,
        _ => FileMode::Regular,
    }
}
