//! Branches across depots, or of a tag that is no numbered tree: copies, which store no content.
//!
//! Before its first change, a run claims the destination for its source and revision. So every run
//! copies the same tree, at any site and however far the source has moved on. A large branch is one
//! operation of several changes.

use std::collections::{HashMap, HashSet};

use deltastore_model::api::{ChangeFilesQuery, ChangeFilesReply, TagEntry, TreeQuery, TreeReply};
use deltastore_model::{
    BRANCH_DIGEST_ATTRIBUTE, BRANCH_ORIGIN_ATTRIBUTE, BranchOrigin, ContentHash, CopySource,
    ErrorCode, FilePath, NestedPathFinder, OperationMark, fold_path, format_branch_message,
    format_origin_digest, has_conflict, is_operation_attribute,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::{BranchOptions, BranchReport, check_tag_coverage, strip_directory};
use crate::{
    ChangesQuery, Client, Error, ListedFile, Progress, Result, Revision, SaveEntry, SaveRequest,
    SaveSource, Version,
};

/// The claim of a destination, with the value of `BRANCH_ORIGIN_ATTRIBUTE`.
const ORIGIN_CLAIM: &str = "branch";
/// The first change is saved alone, so it is short.
const FIRST_CHANGE_ENTRY_COUNT: usize = 2000;
/// Keeps a change within `CHANGE_BYTES_MAX` with paths and attributes of any length.
const CHANGE_ENTRY_COUNT: usize = 12_500;
const CONCURRENT_CHANGE_COUNT: usize = 4;

fn refuse_request<T>(message: String) -> Result<T> {
    Err(ErrorCode::InvalidRequest.with_message(message).into())
}

pub(super) struct CopiedBranch<'a> {
    pub client: &'a Client,
    pub source: String,
    pub destination: String,
    pub options: &'a BranchOptions,
}

/// The entries of a whole branch, and the paths that it leaves out.
type Plan = (Vec<SaveEntry>, Vec<FilePath>);

impl CopiedBranch<'_> {
    fn refuse_destination<T>(&self) -> Result<T> {
        refuse_request(format!(
            "destination={:?} has history, which `deltastore ls --deleted` lists; choose another",
            self.destination
        ))
    }

    fn format_message(&self, revision: &Revision) -> String {
        format_branch_message(&self.source, &self.destination, revision)
    }

    /// Returns the message of the changes, which starts with the user's.
    fn format_full_message(&self, revision: &Revision) -> String {
        let text =
            self.options.message.as_ref().map_or(String::new(), |text| format!("{text}\n\n"));
        text + &self.format_message(revision)
    }

    fn compute_operation_id(&self, revision: &Revision) -> String {
        let message = fold_path(&self.format_message(revision));
        format!("{:.32}", ContentHash::compute(message.as_bytes()).to_string())
    }

    fn convert_source_path(&self, path: &FilePath) -> Result<FilePath> {
        Ok(FilePath::parse(&[&self.destination, strip_directory(path, &self.source)].concat())?)
    }

    fn format_origin(&self, revision: &Revision) -> String {
        serde_json::json!([self.source, revision]).to_string()
    }

    /// Proposes `revision`, and returns that of the first run. With `is_fixed` they must be equal.
    async fn claim_destination(&self, revision: &Revision, is_fixed: bool) -> Result<Revision> {
        let (origin, destination) = (self.format_origin(revision), &self.destination);
        let claim = self.client.claim_value(destination, ORIGIN_CLAIM, Some(&origin)).await?;
        match claim.as_deref().and_then(BranchOrigin::<Revision>::parse) {
            Some(BranchOrigin { source, revision: claimed })
                if source == self.source && (!is_fixed || claimed == *revision) =>
            {
                Ok(claimed)
            }
            Some(BranchOrigin { source, revision: claimed }) => refuse_request(format!(
                "an earlier run began destination={destination:?} from source={source:?} at \
                 {claimed}; complete it by naming that source without a revision, or choose another \
                 destination"
            )),
            None => self.refuse_destination(),
        }
    }

    /// Returns the revision that the destination's first change recorded, if it has a change.
    pub async fn find_origin(&self) -> Result<Option<Revision>> {
        let (client, destination) = (self.client, &self.destination);
        let before = Some(client.get_current_position(destination).await?.number + 1);
        let (prefix, limit) = (destination.clone(), Some(1));
        let query =
            ChangesQuery { prefix, before, oldest_first: true, limit, ..Default::default() };
        let Some(first) = client.find_changes(query).await?.pop() else { return Ok(None) };
        let query = ChangeFilesQuery { prefix: destination.clone(), limit, cursor: None };
        let target = format!("/v1/changes/{}", first.number);
        let reply: ChangeFilesReply = client.query_depot(&target, destination, &query).await?;
        let text = reply.versions.first().and_then(|v| v.attributes.get(BRANCH_ORIGIN_ATTRIBUTE));
        match text.and_then(|text| BranchOrigin::parse(text)) {
            Some(origin)
                if origin.source == self.source
                    && origin.matches_message(&first.message, destination) =>
            {
                Ok(Some(origin.revision))
            }
            _ => self.refuse_destination(),
        }
    }

    /// Fails if the destination contains or lies in a branch that the depot log records.
    async fn check_nesting(&self) -> Result<()> {
        match self.client.list_branches(&self.destination).await?.first() {
            None => Ok(()),
            Some(branch) => refuse_request(format!(
                "destination={:?} contains or lies in branch={:?}; choose another",
                self.destination, branch.destination
            )),
        }
    }

    fn select_head(&self, file: ListedFile) -> Result<Option<TagEntry>> {
        let ListedFile { path, heads } = file;
        if !self.options.takes_newest
            && has_conflict(heads.iter().map(|head| (head.hash, &head.attributes)))
        {
            let message = format!(
                "path={path:?} has unmerged heads; resolve them, or let the branch take the newest"
            );
            return Err(Error::MultipleHeads { message, heads });
        }
        Ok(heads.into_iter().rev().find_map(
            |Version { path, id, hash, size, storage_key, purged, attributes, .. }| {
                Some(TagEntry { path, id, hash: hash?, size, storage_key, purged, attributes })
            },
        ))
    }

    /// Also returns the digest of the number, or the manifest of the tag.
    async fn list_source_files(&self, revision: &Revision) -> Result<(Vec<TagEntry>, String)> {
        let (client, source) = (self.client, &self.source);
        let (mut files, is_partial, digest) = match *revision {
            Revision::Tag(ref name) => {
                let tag = client.get_tag_under(name, source).await?;
                check_tag_coverage(&tag, source)?;
                (tag.entries, tag.hidden_count > 0, tag.tag.manifest.to_string())
            }
            Revision::Number(number) => {
                let incomplete = client.find_incomplete_change(source, number).await?;
                if let Some(operation) = incomplete.and_then(|mut tree| tree.operations.pop()) {
                    return Err(Error::NeedsDecision(operation.to_string()));
                }
                let digest = client.get_position(source, number).await?.digest;
                let query = TreeQuery { prefix: source.clone(), ..TreeQuery::default() };
                let empty_tree: TreeReply = client.query_depot("/v1/tree", source, &query).await?;
                let files = client.get_tree(source, number, false).await?.into_iter();
                let files = files.filter_map(|file| self.select_head(file).transpose());
                (files.collect::<Result<_>>()?, empty_tree.is_partial, digest)
            }
        };
        if is_partial {
            let message =
                format!("the token may read only a part of source={source:?}; branch that part");
            return Err(ErrorCode::Forbidden.with_message(message).into());
        }
        let mut nested_paths = NestedPathFinder::default();
        files.iter().filter(|file| !file.purged).for_each(|file| nested_paths.add_path(&file.path));
        if !self.options.takes_newest {
            nested_paths.check_collisions()?;
        }
        let keys =
            HashSet::<_>::from_iter(nested_paths.colliding_paths.iter().map(FilePath::get_folded));
        files.retain(|file| !keys.contains(file.path.get_folded()));
        Ok((files, digest))
    }

    /// With `checks_policies`, it fails if a submit policy would refuse any change of the branch.
    async fn plan_entries(&self, revision: &Revision, checks_policies: bool) -> Result<Plan> {
        let plan_entry = |TagEntry { path, id, mut attributes, .. }| {
            attributes.retain(|name, _| {
                ![BRANCH_ORIGIN_ATTRIBUTE, BRANCH_DIGEST_ATTRIBUTE].contains(&name.as_str())
                    && !is_operation_attribute(name)
            });
            Ok(SaveEntry {
                path: self.convert_source_path(&path)?,
                parents: Vec::new(),
                attributes,
                source: SaveSource::Copy(CopySource { path, id }),
                origin: None,
            })
        };
        let (mut files, digest) = self.list_source_files(revision).await?;
        let purged_paths = files.extract_if(.., |file| file.purged).map(|file| file.path).collect();
        let sizes = Vec::from_iter(files.iter().map(|file| file.size));
        let mut entries = files.into_iter().map(plan_entry).collect::<Result<Vec<_>>>()?;
        let Some(first) = entries.first_mut() else {
            return refuse_request(format!("source={:?} has no file at {revision}", self.source));
        };
        let origin = self.format_origin(revision);
        first
            .attributes
            .insert(BRANCH_DIGEST_ATTRIBUTE.into(), format_origin_digest(&origin, digest));
        first.attributes.insert(BRANCH_ORIGIN_ATTRIBUTE.into(), origin);
        if checks_policies {
            let policies = self.client.fetch_policies(&self.destination).await?;
            let paths = entries.iter().map(|entry| &entry.path);
            policies.check_message(&self.format_full_message(revision), paths.clone())?;
            paths.zip(sizes).try_for_each(|(path, size)| policies.check_content(path, size))?;
        }
        Ok((entries, purged_paths))
    }

    /// The same entries are the same change, so a request of a killed run adds no second head.
    async fn save_entries(
        &self,
        revision: &Revision,
        entries: Vec<SaveEntry>,
        is_last: bool,
    ) -> Result<usize> {
        let (message, entry_count) = (self.format_full_message(revision), entries.len());
        let idempotency_key =
            ContentHash::compute(self.format_message(revision).as_bytes()).to_string();
        let id = self.compute_operation_id(revision);
        let is_first = entries[0].attributes.contains_key(BRANCH_ORIGIN_ATTRIBUTE);
        let mut request =
            SaveRequest { idempotency_key, message, author: None, time: None, entries };
        match (is_first, is_last) {
            (_, false) => request.set_operation_mark(OperationMark::Part(id)),
            (false, true) => request.set_operation_mark(OperationMark::End(vec![id])),
            (true, true) => {}
        }
        self.client.save_change(request, &Progress::default()).await?;
        Ok(entry_count)
    }

    /// Returns whether the file of `entry`, which has `heads`, has that copy in its history.
    async fn has_copy(&self, entry: &SaveEntry, heads: &[Version]) -> Result<bool> {
        let is_copy = |version: &Version| {
            let id = version.copied_from.as_ref().map(|source| source.id);
            matches!(&entry.source, SaveSource::Copy(source) if Some(source.id) == id)
        };
        Ok(heads.iter().any(is_copy)
            || self.client.get_log(&entry.path, None).await?.iter().any(is_copy))
    }

    /// Returns the changes of `plan` without the files that were copied. In an unfinished branch, a file
    /// that someone else has saved gets its copy as another head, and is added to `forked_paths`.
    async fn list_missing_changes(
        &self,
        revision: &Revision,
        (entries, purged_paths): &Plan,
        forked_paths: &mut Vec<FilePath>,
    ) -> Result<Vec<Vec<SaveEntry>>> {
        let (client, id) = (self.client, self.compute_operation_id(revision));
        let number = client.get_current_position(&self.destination).await?.number;
        let (files, incomplete) = futures::try_join!(
            client.get_tree(&self.destination, number, true),
            client.find_incomplete_change(&self.destination, number)
        )?;
        let mut operations = incomplete.into_iter().flat_map(|tree| tree.operations);
        let operation = operations.find(|operation| operation.id == id);
        let mut heads: HashMap<_, _> =
            files.iter().map(|file| (file.path.get_folded(), &file.heads)).collect();
        for entry in entries.iter().filter(|_| operation.is_some()) {
            if let Some(file_heads) = heads.get(entry.path.get_folded())
                && !self.has_copy(entry, file_heads).await?
            {
                heads.remove(entry.path.get_folded());
                forked_paths.push(entry.path.clone());
            }
        }
        let (first, others) = entries.split_at(FIRST_CHANGE_ENTRY_COUNT.min(entries.len()));
        let is_missing = |entry: &&SaveEntry| !heads.contains_key(entry.path.get_folded());
        let changes: Vec<Vec<_>> = std::iter::once(first)
            .chain(others.chunks(CHANGE_ENTRY_COUNT))
            .map(|entries| entries.iter().filter(is_missing).cloned().collect::<Vec<_>>())
            .filter(|entries| !entries.is_empty())
            .collect();
        if let Some(operation) = operation.filter(|_| changes.is_empty()) {
            // The remaining files were purged since the last run, and the last change needs an entry.
            let mut paths = purged_paths.iter().flat_map(|path| self.convert_source_path(path));
            let path = paths.find(|path| !heads.contains_key(path.get_folded()));
            let path = path.ok_or_else(|| Error::NeedsDecision(operation.to_string()))?;
            let (parents, attributes) = Default::default();
            return Ok(vec![vec![SaveEntry {
                path,
                parents,
                attributes,
                source: SaveSource::Deletion,
                origin: None,
            }]]);
        }
        let is_edited = files.len() > entries.len()
            || heads.values().copied().flatten().any(|head| !head.parents.is_empty());
        if changes.is_empty() && is_edited { self.refuse_destination() } else { Ok(changes) }
    }

    /// Saves the first change. Returns its size and the plan. Unless `revision` `is_fixed`, that of an
    /// earlier run replaces it.
    async fn begin_branch(&self, revision: &mut Revision, is_fixed: bool) -> Result<(usize, Plan)> {
        let known_claim = self.client.claim_value(&self.destination, ORIGIN_CLAIM, None).await?;
        match known_claim {
            Some(_) => *revision = self.claim_destination(revision, is_fixed).await?,
            None => self.check_nesting().await?,
        }
        // A run that is refused must leave no claim, so the checks come first.
        let (mut entries, mut purged_paths) = self.plan_entries(revision, true).await?;
        self.client.check_unlocked(&self.destination, entries.iter().map(|e| &e.path)).await?;
        self.client.register_branch(&self.source, &self.destination).await?;
        let claimed = self.claim_destination(revision, is_fixed).await?;
        if claimed != *revision {
            (entries, purged_paths) = self.plan_entries(&claimed, true).await?;
            *revision = claimed;
        }
        let first_entries = entries.iter().take(FIRST_CHANGE_ENTRY_COUNT).cloned().collect();
        let copied_count = self
            .save_entries(revision, first_entries, entries.len() <= FIRST_CHANGE_ENTRY_COUNT)
            .await?;
        if self.find_origin().await?.as_ref() != Some(revision) {
            return refuse_request(format!(
                "a concurrent run began destination={:?} at another revision; run the command \
                 again to complete that branch, and resolve the files that both runs copied",
                self.destination
            ));
        }
        Ok((copied_count, (entries, purged_paths)))
    }

    /// Copies the tree at the revision of the options, or else at that of the first run or the present one.
    pub async fn copy_tree(self) -> Result<BranchReport> {
        let fixed_revision = self.options.revision.as_ref();
        let (client, origin) = (self.client, self.find_origin().await?);
        let mut revision = match fixed_revision.or(origin.as_ref()) {
            Some(revision) => revision.clone(),
            None => Revision::Number(client.get_current_position(&self.source).await?.number),
        };
        let (first_count, plan) = match origin {
            None => self.begin_branch(&mut revision, fixed_revision.is_some()).await?,
            Some(origin) if origin == revision => (0, self.plan_entries(&revision, false).await?),
            Some(_) => return self.refuse_destination(),
        };
        let mut forked_paths = Vec::new();
        let mut changes = self.list_missing_changes(&revision, &plan, &mut forked_paths).await?;
        let (entries, purged_paths) = plan;
        let last_change = changes.pop();
        let mut counts: Vec<usize> = stream::iter(changes)
            .map(|entries| self.save_entries(&revision, entries, false))
            .buffer_unordered(CONCURRENT_CHANGE_COUNT)
            .try_collect()
            .await?;
        if let Some(entries) = last_change {
            // This numbers the other changes, so the last one gets the highest number.
            client.get_current_position(&self.destination).await?;
            counts.push(self.save_entries(&revision, entries, true).await?);
        }
        if let Some(path) = forked_paths.first() {
            return Err(Error::NeedsDecision(format!(
                "the branch is complete, but someone had saved {} of its paths, such as \
                 path={path:?}; those have two heads now, so run `deltastore sync` and resolve them",
                forked_paths.len()
            )));
        }
        let copied_count = first_count + counts.iter().sum::<usize>();
        Ok(BranchReport {
            source: self.source,
            destination: self.destination,
            revision,
            change: None,
            is_new: copied_count > 0,
            file_count: Some(entries.len()),
            copied_count,
            purged_paths,
        })
    }
}
