//! Saving the changes and tags of a plan.

use std::collections::{BTreeMap, HashMap};

use deltastore_client::{
    Client, Progress, Result, SaveEntry, SaveRequest, SaveSource, Upload, UploadInput,
    VersionReference,
};
use deltastore_model::api::TagRequest;
use deltastore_model::limits::{AUTHOR_BYTES_MAX, MESSAGE_BYTES_MAX};
use deltastore_model::{IdempotencyKey, MERGE_TIME_ATTRIBUTE};
use deltastore_system::run_blocking;
use deltastore_workspace::{Failure, FileMode, create_copy_source};
use futures::{StreamExt, stream};
use jiff::Timestamp;

use crate::ImportReport;
use crate::checkout::{Checkout, GitFile};
use crate::git::{EXECUTABLE_MODE, SYMBOLIC_LINK_MODE, describe_git_error};
use crate::history::{History, Manifest, Node, NodeIndex, StoredVersion};
use crate::imported::{BRANCH_POINT_ATTRIBUTE, COMMIT_ATTRIBUTE, hash_prefix};
use crate::plan::{Plan, Step};

/// The changes whose files are in temporary files at one time.
const CHECKOUT_COUNT_MAX: usize = 4;

/// The main line's versions. A branch starts with copies of them.
pub(super) type CopySources = HashMap<GitFile, VersionReference>;

pub(super) fn list_copy_sources(history: &History) -> CopySources {
    let index_node = |node: &Node| {
        let key = (history.get_git_path(node).into(), node.blob.clone()?);
        Some((key, node.stored.clone()?.reference?))
    };
    history.nodes.iter().filter_map(index_node).collect()
}

fn truncate_text(text: &str, byte_count: usize) -> String {
    text[..text.floor_char_boundary(byte_count)].into()
}

fn convert_time(time_s: i64) -> Timestamp {
    Timestamp::from_second(time_s).unwrap_or(Timestamp::UNIX_EPOCH)
}

pub(super) struct Writer<'a> {
    pub client: &'a Client,
    pub progress: Progress,
    pub report: ImportReport,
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
        let Plan { mut history, steps } = plan;
        for step in &steps {
            for (index, nodes) in step.changes.iter().enumerate().filter(|(_, n)| !n.is_empty()) {
                let checkout = checkouts.next().await.expect("each change has a checkout");
                let checkout = checkout.map_err(describe_git_error)?;
                let request = self.create_request(&history, step, index, &checkout);
                let earlier = history.nodes[..nodes[0]].iter().rev();
                let previous =
                    Vec::from_iter(earlier.flat_map(|n| &n.stored).map(|s| s.change).take(1));
                let saved =
                    self.client.save_change_after(request, &previous, &Progress::default()).await?;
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
        Ok(history)
    }

    async fn create_tag(
        &mut self,
        history: &History,
        name: &str,
        manifest: &Manifest,
    ) -> Result<()> {
        let name = [&history.prefix, name].concat();
        let stored = manifest.list_nodes().filter_map(|node| history.nodes[node].stored.clone());
        let files: Vec<_> =
            stored.filter_map(|stored| Some((stored.reference?.path, stored.id))).collect();
        let mut request = TagRequest { prefix: history.prefix.clone(), ..TagRequest::default() };
        if let Some(last) =
            manifest.list_nodes().max().and_then(|node| history.nodes[node].stored.as_ref())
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
        let prefix_hash = hash_prefix(&history.prefix);
        let mut attributes = BTreeMap::from([(COMMIT_ATTRIBUTE.into(), commit.id.clone())]);
        if step.is_branch_point {
            attributes.insert(BRANCH_POINT_ATTRIBUTE.into(), prefix_hash.clone());
        }
        if let Some(time_s) = step.merge_time_s {
            attributes.insert(MERGE_TIME_ATTRIBUTE.into(), convert_time(time_s).to_string());
        }
        let create_entry = |&index: &NodeIndex| {
            let node = &history.nodes[index];
            let mut attributes = attributes.clone();
            attributes.extend(get_file_mode(node).to_attributes());
            let mut parents = Vec::new();
            for parent in node.parents.iter().filter_map(|&p| history.nodes[p].stored.as_ref()) {
                parents.extend(Some(parent.id).filter(|id| !parents.contains(id)));
            }
            let source = self.create_source(history, node, checkout);
            SaveEntry { path: node.path.clone(), parents, attributes, source }
        };
        let is_last = change_index + 1 == step.changes.len();
        let mark = if is_last { "" } else { IdempotencyKey::INCOMPLETE_PREFIX };
        SaveRequest {
            idempotency_key: format!("{mark}git-{}-{change_index}-{prefix_hash}", commit.id),
            message: truncate_text(&commit.message, MESSAGE_BYTES_MAX),
            author: Some(truncate_text(&commit.author, AUTHOR_BYTES_MAX)),
            time: Some(convert_time(commit.time_s)),
            entries: nodes.iter().map(create_entry).collect(),
        }
    }

    fn create_source(&self, history: &History, node: &Node, checkout: &Checkout) -> SaveSource {
        let Some(blob) = &node.blob else { return SaveSource::Deletion };
        let path = history.get_git_path(node);
        let Some(file) = checkout.paths.get(path) else {
            let source = &self.copy_sources[&(path.into(), blob.clone())];
            return SaveSource::Copy(create_copy_source(source));
        };
        let origin = node.copied_from.or(node.parents.first().copied()).map(|n| &history.nodes[n]);
        let base = origin.and_then(|origin| origin.stored.clone()?.reference);
        // An earlier run may have converted the same blob under other git settings.
        let is_unedited = origin.is_some_and(|origin| origin.blob == node.blob)
            && file.metadata().ok().map(|file| file.len()) == base.as_ref().map(|b| b.content.size);
        match node.copied_from.and(base.as_ref()).map(create_copy_source) {
            Some(source) if is_unedited => SaveSource::Copy(source),
            copied_from => {
                let input = UploadInput::File(file.clone());
                SaveSource::Upload(Upload { input, base, copied_from, expected_hash: None })
            }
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
