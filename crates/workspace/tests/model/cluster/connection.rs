//! The requests of one user to a `Store`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use deltastore_client::*;
use deltastore_model::api::{
    AcquireRequest, BreakRequest, EndedLocksReply, GrantReply, Identity, PatternsQuery,
    PatternsReply, ReleaseRequest, TreeVersion,
};
use deltastore_model::{ErrorCode, FilePath, LockRequestId, VersionId, fold_path};
use deltastore_workspace::{Cluster, UploadHasher, WorkingCopy};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use jiff::Timestamp;

use super::{SaveFault, Store, create_not_found, create_position, create_time};
use crate::files::MemoryFiles;

/// The connection of one user, whose downloads go to `files`.
pub struct MemoryCluster<'a> {
    pub store: &'a RefCell<Store>,
    pub user: &'a str,
    pub files: &'a MemoryFiles,
}

impl MemoryCluster<'_> {
    /// A kill may come before the request, or before its reply.
    fn change_store<T>(&self, change: impl FnOnce(&mut Store) -> Result<T>) -> Result<T> {
        self.files.injector.start_action()?;
        let store = &mut *self.store.borrow_mut();
        let result = change(store);
        store.late_save.take().into_iter().for_each(|save| save(store));
        self.files.injector.start_action().and(result)
    }

    fn get_last_number(&self) -> u64 {
        self.store.borrow().get_last_number()
    }
}

#[async_trait(?Send)]
impl Cluster for MemoryCluster<'_> {
    async fn poll_depot(&self, request: &PollRequest) -> Result<DepotState> {
        let (identity, store) = (self.get_identity().await?, self.store.borrow());
        let read_feed = |FeedPosition { prefix, includes, cursor }: &FeedPosition| {
            let mut files =
                store.list_changed_files(prefix, cursor.parse().unwrap(), store.get_last_number());
            files.retain(|file| {
                includes.is_empty()
                    || includes.iter().any(|i| file.path.get_folded().starts_with(i))
            });
            Some(Changes { files, feed_cursor: store.get_last_number().to_string() })
        };
        let read_head = |path: &String| {
            let key = fold_path(path);
            let heads = store.read_tree(&key, store.get_last_number()).remove(&key);
            Some(heads.unwrap_or_default()).filter(|heads| heads.len() <= 1)
        };
        let known = request.position.as_ref().map(|position| position.number);
        let number = match request.keeps_position {
            true => known,
            false => known.max(Some(store.get_reported_number())),
        };
        let number = number.filter(|_| !store.lacks_numbers);
        let numbered = store.changes[..number.unwrap_or(0) as usize].iter();
        Ok(DepotState {
            identity,
            continuity: Continuity::Intact,
            position: number.map(create_position),
            numbered: numbered.map(|versions| versions[0].change).collect(),
            feeds: request.feeds.iter().map(read_feed).collect(),
            heads: request.paths.iter().map(read_head).collect(),
            losses: Default::default(),
        })
    }

    async fn get_identity(&self) -> Result<Identity> {
        let grant = serde_json::json!({"id": "", "grant": {"user": self.user, "write": [""]}});
        Ok(serde_json::from_value(grant).unwrap())
    }

    async fn get_patterns(&self, _: &PatternsQuery) -> Result<PatternsReply> {
        unreachable!("every user may read the whole depot")
    }

    async fn get_heads(&self, path: &FilePath) -> Result<Vec<Version>> {
        let mut tree = self.store.borrow().read_tree(path.get_folded(), self.get_last_number());
        Ok(tree.remove(path.get_folded()).unwrap_or_default())
    }

    async fn get_version(&self, path: &FilePath, id: VersionId) -> Result<Version> {
        self.store.borrow().find_version(path, id)
    }

    async fn get_log(&self, path: &FilePath, limit: Option<usize>) -> Result<Vec<Version>> {
        let store = self.store.borrow();
        let versions = store.changes[..store.changes.len() - store.lagging_change_count]
            .iter()
            .flatten()
            .rev()
            .filter(|version| version.path.get_folded() == path.get_folded());
        Ok(versions.take(limit.unwrap_or(usize::MAX)).cloned().collect())
    }

    async fn resolve_version(&self, path: &FilePath, id_prefix: &str) -> Result<Version> {
        self.get_version(path, id_prefix.parse().unwrap()).await
    }

    async fn list_files(&self, prefix: &str) -> Result<Listing> {
        let number = self.get_last_number() - self.store.borrow().lagging_change_count as u64;
        Ok(Listing {
            files: self.store.borrow().list_files(prefix, number),
            feed_cursor: Some(number.to_string()),
        })
    }

    async fn get_current_position(&self, _prefix: &str) -> Result<DepotPosition> {
        self.store.borrow().check_majority().map(|()| create_position(self.get_last_number()))
    }

    async fn get_position(&self, _prefix: &str, change: ChangeSelector) -> Result<DepotPosition> {
        let store = self.store.borrow();
        store.check_numbered(store.find_number(&change)?).map(create_position)
    }

    async fn get_position_at(&self, _prefix: &str, time: Timestamp) -> Result<DepotPosition> {
        Ok(create_position(self.get_last_number().min(time.as_second() as u64)))
    }

    async fn get_change(&self, prefix: &str, change: ChangeSelector) -> Result<ChangeDetails> {
        let store = self.store.borrow();
        let number = store.find_number(&change)?;
        let versions = Vec::from_iter(
            store.changes[number as usize - 1]
                .iter()
                .filter(|version| version.path.get_folded().starts_with(prefix)),
        );
        let Some(&&Version { change: id, time, ref author, ref message, ref site, .. }) =
            versions.first()
        else {
            return create_not_found();
        };
        let change = ChangeDocument {
            number,
            id,
            time,
            author: author.clone(),
            message: message.clone(),
            site: site.clone(),
            is_incomplete: false,
            forced: false,
        };
        let convert = |version: &Version| {
            let Version {
                id,
                file_id,
                origin,
                path,
                parents,
                hash,
                size,
                purged,
                change,
                copied_from,
                attributes,
                storage_key,
                ..
            } = version.clone();
            TreeVersion {
                id,
                file_id,
                origin,
                path,
                parents,
                hash,
                size,
                purged,
                change,
                copied_from,
                attributes,
                storage_key,
            }
        };
        Ok(ChangeDetails {
            change,
            versions: versions.into_iter().map(convert).collect(),
            is_partial: false,
        })
    }

    async fn compare_trees(
        &self,
        prefix: &str,
        from: u64,
        to: u64,
    ) -> Result<Vec<FileDifference<Version>>> {
        let store = self.store.borrow();
        let trees = [from, to].map(|number| store.read_tree(prefix, number));
        let compare_file = |ListedFile { path, .. }| {
            let [from, to] = trees
                .each_ref()
                .map(|tree| tree.get(path.get_folded()).cloned().unwrap_or_default());
            (from != to).then_some(FileDifference { path, from, to })
        };
        Ok(store.list_files(prefix, from.max(to)).into_iter().filter_map(compare_file).collect())
    }

    async fn find_incomplete_change(
        &self,
        _prefix: &str,
        _number: u64,
    ) -> Result<Option<deltastore_client::IncompleteTree>> {
        Ok(None)
    }

    async fn open_tree(&self, prefix: &str, selector: &TreeSelector) -> Result<Tree> {
        let store = self.store.borrow();
        if let TreeSelector::Tag(name) = selector {
            let tree = store.tag_trees[name.parse::<usize>().unwrap()].clone();
            return match tree.prefix.starts_with(prefix) {
                true => Ok(tree),
                false => Err(ErrorCode::InvalidRequest.with_message("outside the prefix").into()),
            };
        }
        if let TreeSelector::Number(number) = selector {
            return Ok(Tree::at_number(prefix, *number));
        }
        let last = store.get_last_number() - store.lagging_change_count as u64;
        let start = if store.lacks_numbers { 0 } else { store.get_reported_number().min(last) };
        let overrides = store.list_changed_files(prefix, start, last).into_iter();
        Ok(Tree {
            prefix: prefix.into(),
            position: create_position(start),
            overrides: overrides.map(|file| (file.path.get_folded().into(), file)).collect(),
            feed_cursor: Some(last.to_string()),
            ..Tree::default()
        })
    }

    fn stream_tree(
        &self,
        tree: Arc<Tree>,
        prefix: String,
    ) -> BoxStream<'static, Result<Vec<ListedFile>>> {
        let store = self.store.borrow();
        store.listing_count.update(|count| count + 1);
        stream::iter(store.list_tree(&tree, &prefix).into_values().map(|file| Ok(vec![file])))
            .boxed()
    }

    async fn list_changed_files(
        &self,
        from: &Tree,
        to: &Tree,
        prefix: &str,
    ) -> Result<Vec<ListedFile>> {
        let store = self.store.borrow();
        let numbered = Tree::at_number(&from.prefix, from.position.number);
        let [old, mut new] = [&numbered, to].map(|tree| store.list_tree(tree, prefix));
        let reverted = from.overrides.iter().filter(|(key, _)| key.starts_with(prefix));
        for (key, ListedFile { path, .. }) in old.iter().chain(reverted) {
            new.entry(key.clone()).or_insert(ListedFile { path: path.clone(), heads: Vec::new() });
        }
        new.retain(|key, file| {
            from.overrides.contains_key(key)
                || old.get(key).is_none_or(|old| old.heads != file.heads)
        });
        Ok(new.into_values().collect())
    }

    async fn get_tree_files(&self, tree: &Tree, paths: &[FilePath]) -> Result<Vec<ListedFile>> {
        let find_file = |path: &FilePath| {
            let file =
                self.store.borrow().list_tree(tree, path.get_folded()).remove(path.get_folded());
            file.unwrap_or(ListedFile { path: path.clone(), heads: Vec::new() })
        };
        Ok(paths.iter().map(find_file).collect())
    }

    async fn get_tag_under(&self, name: &str, prefix: &str) -> Result<Tag> {
        let mut tag = self.store.borrow().tags[name.parse::<usize>().unwrap()].clone();
        tag.entries.retain(|entry| entry.path.get_folded().starts_with(prefix));
        Ok(tag)
    }

    async fn list_branches(&self, _: &str) -> Result<Vec<Branch>> {
        Ok(Vec::new())
    }

    async fn load_merge_graph(&self, points: &[BranchPoint]) -> Result<MergeGraph> {
        Ok(MergeGraph::from_edges(&self.store.borrow().edges, points))
    }

    async fn find_changes(&self, _: ChangesQuery) -> Result<Vec<ChangeDocument>> {
        Ok(Vec::new())
    }

    async fn compare_directories(
        &self,
        from: &Tree,
        to: &Tree,
        _: bool,
    ) -> Result<Vec<FileDifference<Version>>> {
        let mut sides = BTreeMap::<_, [Vec<Version>; 2]>::new();
        for (index, tree) in [from, to].into_iter().enumerate() {
            for (path, file) in self.store.borrow().list_tree(tree, &tree.prefix) {
                sides.entry(path[tree.prefix.len()..].to_owned()).or_default()[index] = file.heads;
            }
        }
        let compare_file = |[from, to]: [Vec<Version>; 2]| {
            let values = [&from, &to]
                .map(|heads| BTreeSet::from_iter(heads.iter().map(|v| Some((v.hash?, v.file_id)))));
            let has_content = values.iter().flatten().any(Option::is_some);
            let path = from.iter().chain(&to).next()?.path.clone();
            (has_content && values[0] != values[1]).then_some(FileDifference { path, from, to })
        };
        Ok(sides.into_values().filter_map(compare_file).collect())
    }

    async fn is_content_lost(&self, _: &FilePath, _: VersionId) -> Result<bool> {
        unreachable!("the model restores no damaged backup")
    }

    async fn repair_content(&self, _: &VersionReference, _: UploadInput) -> Result<()> {
        unreachable!("the model restores no damaged backup")
    }

    async fn read_bytes(&self, version: &VersionReference) -> Result<Bytes> {
        let store = self.store.borrow();
        assert_eq!(
            store
                .find_version(&version.path, version.id)
                .expect("the version is one of its path")
                .hash,
            Some(version.content.hash)
        );
        let bytes = store.contents.get(&version.content.hash).cloned();
        bytes.ok_or_else(|| ErrorCode::Purged.with_message("purged").into())
    }

    async fn download_files(
        &self,
        downloads: Vec<Download>,
        finish: FinishDownload,
    ) -> Vec<Result<()>> {
        let mut results = Vec::new();
        for (index, Download { version, output, .. }) in downloads.into_iter().enumerate() {
            let bytes = self.read_bytes(&version).await.unwrap();
            results.push(
                self.files.write_temporary_file(&output, &bytes).and_then(|()| finish(index)),
            );
        }
        results
    }

    async fn try_base(&self, _trial: BaseTrial) -> bool {
        false
    }

    fn find_cached_base(&self, _version: &VersionReference) -> Option<LocalBase> {
        None
    }

    fn preload_base(&self, _base: &VersionReference) {}

    fn create_hasher(&self) -> Option<UploadHasher> {
        None
    }

    async fn save_change(
        &self,
        request: SaveRequest,
        options: &CommitOptions,
        _upload_bytes: u64,
    ) -> Result<Vec<SavedVersion>> {
        assert!(!options.is_forced, "no user forces a save");
        let (user, options) = (self.user.to_owned(), options.clone());
        let hashes = self.store.borrow().list_hashes(&request);
        let mut save = Some(move |store: &mut Store| store.apply_save(&user, request, &options));
        let result = self.change_store(|store| {
            let (save, fault) = (save.take().unwrap(), store.next_save_fault.take());
            if fault == Some(SaveFault::Delay) {
                store.delayed_saves.push(Box::new(|store| drop(save(store))));
            } else if fault.is_none() {
                let versions = save(store)?;
                if store.check_numbered(versions[0].number.unwrap()).is_ok() {
                    return Ok(versions);
                }
            }
            Err(ErrorCode::OutcomeUnknown.with_message("no acknowledgement").into())
        });
        let mut store = self.store.borrow_mut();
        if let Some(save) = save.filter(|_| store.delays_saves) {
            store.late_save = Some(Box::new(|store| drop(save(store))));
        }
        if store.lists_unrecorded_saves {
            store.late_hashes.insert(self.user.into(), hashes);
        }
        result
    }

    async fn acquire_locks_once(
        &self,
        request: &AcquireRequest,
        idempotency_key: &str,
    ) -> Result<GrantReply> {
        self.change_store(|store| {
            if let Some(reply) = store.grants.get(idempotency_key) {
                return Ok(*reply);
            }
            store
                .check_majority()
                .inspect_err(|_| _ = store.refused_users.insert(self.user.into()))?;
            let has_path =
                |path: &str| request.paths.iter().any(|requested| fold_path(requested) == path);
            store.check_unlocked(self.user, |path| !request.shared && has_path(path))?;
            store.locks.retain(|lock| {
                !(*lock.user == *self.user
                    && lock.shared == request.shared
                    && has_path(lock.path.get_folded()))
            });

            let (grant, number) = (
                LockRequestId::from(blake3::hash(&store.grants.len().to_le_bytes())),
                store.get_last_number(),
            );
            store.locks.extend(request.paths.iter().map(|path| Lock {
                path: FilePath::parse(path).unwrap(),
                shared: request.shared,
                user: self.user.into(),
                workspace: request.workspace.as_str().into(),
                grant,
                number,
                time: create_time(number),
                broken_by: None,
                broken_time: None,
            }));
            Ok(*store.grants.entry(idempotency_key.into()).or_insert(GrantReply { grant, number }))
        })
    }

    async fn release_locks(&self, request: &ReleaseRequest) -> Result<EndedLocksReply> {
        self.change_store(|store| {
            store.check_majority()?;
            let is_named = |lock: &mut Lock| {
                request.locks.iter().any(|named| {
                    (&*fold_path(&named.path), named.grant) == (lock.path.get_folded(), lock.grant)
                })
            };
            Ok(EndedLocksReply {
                ended_count: store.locks.extract_if(.., is_named).count(),
                broken: Vec::new(),
            })
        })
    }

    async fn break_locks(&self, request: &BreakRequest) -> Result<EndedLocksReply> {
        if !request.paths.is_empty() {
            return Err(ErrorCode::Forbidden.with_message("no user is an admin").into());
        }
        self.release_locks(&ReleaseRequest {
            locks: request.shared_locks.clone(),
            saved_change: None,
        })
        .await
    }

    async fn list_locks(&self, prefix: &str, broken: bool) -> Result<Vec<Lock>> {
        Ok(self
            .store
            .borrow()
            .locks
            .iter()
            .filter(|lock| !broken && lock.path.get_folded().starts_with(prefix))
            .cloned()
            .collect())
    }
}
