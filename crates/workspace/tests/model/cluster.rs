//! One depot in memory. Unless it has an outage, every change gets its number at once.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use deltastore_client::*;
use deltastore_model::api::{
    self, AcquireRequest, AncestryEdgeDocument, BreakRequest, EndedLocksReply, GrantReply,
    Identity, PatternsQuery, PatternsReply, ReleaseRequest, TagRequest, TreeVersion,
};
use deltastore_model::{
    Change, ChangeHeader, ChangeId, Content, ContentHash, CopySource, Entry, ErrorCode, FileId,
    FilePath, InheritedFileIds, LockRequestId, Origin, ParentFile, VersionId, fold_path,
};
use deltastore_workspace::{Cluster, UploadHasher, WorkingCopy};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use jiff::Timestamp;

use crate::files::MemoryFiles;

type LateSave = Box<dyn FnOnce(&mut Store)>;

/// What happens to a save whose command gets `ErrorCode::OutcomeUnknown`.
#[derive(Clone, Copy, PartialEq)]
pub enum SaveFault {
    Delay,
    Drop,
}

#[derive(Default)]
pub struct Store {
    /// The versions of the change number `index + 1`.
    pub changes: Vec<Vec<Version>>,
    pub contents: HashMap<ContentHash, Bytes>,
    pub locks: Vec<Lock>,
    /// The name of each is its index.
    pub tags: Vec<Tag>,
    tag_trees: Vec<Tree>,
    /// Whether the request of a killed save still arrives, just after the next one.
    pub delays_saves: bool,
    pub late_save: Option<LateSave>,
    /// Whether `late_hashes` is kept. Only another program can change the files of a pending save back
    /// before a command records it.
    pub lists_unrecorded_saves: bool,
    /// Logs and listings lack this many of the last changes, as at a lagging site.
    pub lagging_change_count: usize,
    /// Whether saves lose their origins, as if a release through 0.3.1 had sent them.
    pub omits_origins: bool,
    /// Whether polls report no numbers, as during an outage of the log.
    pub lacks_numbers: bool,
    /// Polls report no numbers for this many of the last changes, as in a busy depot.
    pub unnumbered_change_count: u64,
    /// How often a tree was listed in full.
    pub listing_count: Cell<usize>,
    /// By user, the folded paths and the hashes of the last save.
    pub late_hashes: HashMap<String, Vec<(String, Option<ContentHash>)>>,
    /// The last number before the present outage. Later changes are visible, but none is acknowledged.
    pub outage_start: Option<u64>,
    pub next_save_fault: Option<SaveFault>,
    pub delayed_saves: Vec<LateSave>,
    /// The users for whom an outage has refused a request for locks, such as a renewal.
    pub refused_users: BTreeSet<String>,
    /// Whether saves with one message may differ in their contents.
    pub repeats_messages: bool,
    /// The branches and the recorded merges.
    pub edges: Vec<AncestryEdgeDocument>,
    /// By idempotency key.
    grants: HashMap<String, GrantReply>,
}

fn create_not_found<T>() -> Result<T> {
    Err(ErrorCode::NotFound.with_message("not found").into())
}

fn create_time(number: u64) -> Timestamp {
    Timestamp::from_second(number as i64).unwrap()
}

fn create_position(number: u64) -> DepotPosition {
    DepotPosition { number, digest: number.to_string() }
}

impl Store {
    pub fn get_last_number(&self) -> u64 {
        self.changes.len() as u64
    }

    /// Returns whether the change `number` only edits files, without a rename or a merge.
    pub fn is_plain_edit(&self, number: u64) -> bool {
        let is_edit = |version: &Version| {
            let has_content =
                |id| self.find_version(&version.path, id).is_ok_and(|found| !found.deleted);
            version.copied_from.is_none()
                && matches!(version.parents[..], [id] if has_content(id) && !version.deleted)
        };
        self.changes.get(number as usize - 1).is_some_and(|versions| versions.iter().all(is_edit))
    }

    /// Returns the heads of the files under `prefix` in the tree at `number`.
    pub fn read_tree(&self, prefix: &str, number: u64) -> BTreeMap<String, Vec<Version>> {
        let mut tree = BTreeMap::<_, Vec<Version>>::new();
        for version in self.changes[..number as usize]
            .iter()
            .flatten()
            .filter(|version| version.path.get_folded().starts_with(prefix))
        {
            let heads = tree.entry(version.path.get_folded().into()).or_default();
            heads.retain(|head| !version.parents.contains(&head.id));
            heads.push(version.clone());
        }
        tree
    }

    fn list_files(&self, prefix: &str, number: u64) -> Vec<ListedFile> {
        self.read_tree(prefix, number)
            .into_values()
            .map(|heads| ListedFile { path: heads[0].path.clone(), heads })
            .collect()
    }

    fn find_version(&self, path: &FilePath, id: VersionId) -> Result<Version> {
        let found = self
            .changes
            .iter()
            .flatten()
            .find(|version| (version.path.get_folded(), version.id) == (path.get_folded(), id));
        found.cloned().map_or_else(create_not_found, Ok)
    }

    fn find_number(&self, change: &ChangeSelector) -> Result<u64> {
        let is_selected = |number: &u64| {
            [(*number).into(), self.changes[*number as usize - 1][0].change.into()].contains(change)
        };
        (1..=self.get_last_number()).find(is_selected).map_or_else(create_not_found, Ok)
    }

    /// Checks the origins of the versions of one change, and derives their file ids as a node does.
    fn assign_file_ids(&self, versions: &mut [Version]) -> Result<()> {
        let (mut entries, mut parents) = (Vec::new(), Vec::new());
        for Version { path, parents: parent_ids, hash, size, copied_from, origin, .. } in &*versions
        {
            let describe_parent = |&id| {
                let parent = self.find_version(path, id)?;
                Ok(ParentFile { file_id: parent.file_id, is_deletion: parent.deleted })
            };
            let files = parent_ids.iter().map(describe_parent).collect::<Result<Vec<_>>>()?;
            let source = copied_from.as_ref().map(|source| {
                self.find_version(&FilePath::parse(&source.path).unwrap(), source.id).unwrap()
            });
            let mut entry = Entry {
                parents: parent_ids.clone(),
                content: hash.map(|hash| Content { hash, size: *size }),
                copied_from: source
                    .as_ref()
                    .map(|source| CopySource { path: source.path.clone(), id: source.id }),
                origin: *origin,
                ..Entry::new(path.clone())
            };
            entry.source_file_id =
                entry.resolve_origin(&files, source.map(|source| source.file_id))?;
            entries.push(entry);
            parents.push(files);
        }
        let file_ids = InheritedFileIds::derive(&entries, |index| &parents[index]);
        for (index, version) in versions.iter_mut().enumerate() {
            version.file_id = file_ids.get_file_id(index, version.id);
        }
        let (idempotency_key, author, message, authored_time_us) = Default::default();
        Change::new(ChangeHeader { idempotency_key, author, message, authored_time_us }, entries)?;
        Ok(())
    }

    fn create_version(
        &mut self,
        entry: SaveEntry,
        (change, index): (ChangeId, usize),
        request: (&str, &str),
    ) -> Result<Version> {
        let SaveEntry { path, parents, attributes, source, origin: recorded_origin } = entry;
        let parent = parents
            .iter()
            .map(|id| self.find_version(&path, *id).expect("each parent is a version of the path"))
            .collect::<Vec<_>>();
        let (bytes, source) = match source {
            SaveSource::Deletion => (None, None),
            SaveSource::Copy(source) => (
                Some(
                    self.contents[&self.find_version(&source.path, source.id)?.hash.unwrap()]
                        .clone(),
                ),
                Some(source),
            ),
            SaveSource::Upload(Upload {
                input: UploadInput::Bytes(bytes),
                expected_hash,
                copied_from,
                ..
            }) => {
                assert_eq!(expected_hash, Some(ContentHash::compute(&bytes)));
                (Some(bytes), copied_from)
            }
            SaveSource::Upload(_) => unreachable!("the working files are in memory"),
        };
        let origin =
            source.as_ref().map(|source| self.find_version(&source.path, source.id)).transpose()?;
        let (hash, size) = (
            bytes.as_deref().map(ContentHash::compute),
            bytes.as_ref().map_or(0, |bytes| bytes.len() as u64),
        );
        self.contents.extend(hash.zip(bytes));
        Ok(Version {
            shelf: None,
            proof: None,
            id: change.get_version_id(index),
            file_id: FileId::default(),
            forced: false,
            origin: recorded_origin.filter(|_| !self.omits_origins),
            storage_key: origin
                .as_ref()
                .or(parent.first())
                .map_or(path.compute_storage_key(), |origin| origin.storage_key),
            copied_from: source.map(|source| api::VersionReference {
                path: source.path.to_string(),
                id: source.id,
            }),
            deleted: hash.is_none(),
            purged: false,
            author: request.0.into(),
            message: request.1.into(),
            site: "a".into(),
            time: create_time(self.get_last_number() + 1),
            path,
            parents,
            hash,
            size,
            change,
            attributes,
        })
    }

    fn apply_save(
        &mut self,
        user: &str,
        mut request: SaveRequest,
        options: &CommitOptions,
    ) -> Result<Vec<SavedVersion>> {
        // Messages are unique, and unlike idempotency keys they depend only on the seed.
        let ids = Vec::from_iter(request.entries.iter().map(|entry| (&entry.path, &entry.parents)));
        let mut fields = format!("{} {ids:?}", request.message);
        if self.repeats_messages {
            let merge = options.merge.as_ref().map(|merge| merge.number);
            fields += &format!("{:?} {merge:?}", self.list_hashes(&request));
        }
        let change = ChangeId::from(blake3::hash(fields.as_bytes()));
        let mut paths =
            Vec::from_iter(request.entries.iter().map(|entry| entry.path.get_folded().to_owned()));
        paths.sort();
        if self.find_number(&change.into()).is_err() {
            self.check_unlocked(user, |path| paths.iter().any(|saved| saved == path))?;
            let create_version = |entry: SaveEntry| {
                let index = paths.binary_search(&entry.path.get_folded().to_owned()).unwrap();
                self.create_version(entry, (change, index), (user, &request.message))
            };
            let mut versions: Vec<_> =
                request.entries.drain(..).map(create_version).collect::<Result<_>>()?;
            self.assign_file_ids(&mut versions)?;
            self.changes.push(versions);
            let releases = &options.releases;
            self.locks.retain(|lock| releases.get(lock.path.get_folded()) != Some(&lock.grant));
            self.edges.extend(options.merge.clone().map(|merge| AncestryEdgeDocument {
                destination: merge.destination,
                number: self.changes.len() as u64,
                source: merge.source,
                source_number: merge.number,
                destination_number: merge.destination_number,
                ..Default::default()
            }));
        }
        let (number, tree) =
            (self.find_number(&change.into())?, self.read_tree("", self.get_last_number()));
        let describe_version = |version: &Version| {
            let other_heads = tree[version.path.get_folded()]
                .iter()
                .map(|head| head.id)
                .filter(|id| *id != version.id);
            SavedVersion {
                version: version.clone(),
                other_heads: other_heads.collect(),
                number: Some(number),
            }
        };
        Ok(self.changes[number as usize - 1].iter().map(describe_version).collect())
    }

    /// Returns the folded path and the hash of each entry of `request`.
    fn list_hashes(&self, request: &SaveRequest) -> Vec<(String, Option<ContentHash>)> {
        let describe_entry = |entry: &SaveEntry| {
            let hash = match &entry.source {
                SaveSource::Upload(upload) => upload.expected_hash,
                SaveSource::Copy(source) => {
                    self.find_version(&source.path, source.id).unwrap().hash
                }
                _ => None,
            };
            (entry.path.get_folded().to_owned(), hash)
        };
        request.entries.iter().map(describe_entry).collect()
    }

    /// Stores a branch whose files keep their ids.
    pub fn create_branch(&mut self, [source, destination]: [&str; 2]) {
        let source_number = self.get_last_number();
        let copy_file = |ListedFile { path, heads }| SaveEntry {
            path: FilePath::parse(&path.as_str().replace(source, destination)).unwrap(),
            parents: Vec::new(),
            attributes: Default::default(),
            source: SaveSource::Copy(CopySource { path, id: heads[0].id }),
            origin: Some(Origin::Merge),
        };
        let entries = self.list_files(source, source_number).into_iter().map(copy_file).collect();
        let (idempotency_key, message, author, time) = Default::default();
        let request = SaveRequest { idempotency_key, message, author, time, entries };
        self.apply_save("admin", request, &Default::default()).unwrap();
        self.edges.push(AncestryEdgeDocument {
            destination: destination.into(),
            number: source_number + 1,
            source: source.into(),
            source_number,
            is_branch: true,
            ..Default::default()
        });
    }

    /// Fails during an outage that began before the change `number`.
    fn check_numbered(&self, number: u64) -> Result<u64> {
        match self.outage_start.is_some_and(|start| start < number) {
            true => Err(ErrorCode::Unavailable.with_message("outage").into()),
            false => Ok(number),
        }
    }

    fn check_majority(&self) -> Result<()> {
        self.check_numbered(u64::MAX).map(drop)
    }

    pub fn add_tag(&mut self, request: TagRequest) {
        let (number, mut overrides) = (request.number.unwrap(), BTreeMap::new());
        let entries = request.entries.iter().flatten().map(|entry| (&entry.path, Some(entry.id)));
        for (path, id) in entries.chain(request.removed.iter().map(|path| (path, None))) {
            let path = FilePath::parse(path).unwrap();
            let heads = Vec::from_iter(id.map(|id| self.find_version(&path, id).unwrap()));
            overrides.insert(path.get_folded().to_owned(), ListedFile { path, heads });
        }
        let tag = serde_json::json!({
            "name": self.tags.len().to_string(), "prefix": request.prefix,
            "manifest": ContentHash::default(), "entry_count": 0, "number": number,
            "difference_count": overrides.len(),
            "is_partial": !request.includes.is_empty(), "author": "", "message": "", "site": "a",
            "time": create_time(0),
        });
        let reply = serde_json::json!({"entries": [], "tag": tag, "includes": request.includes});
        let (tag, position) = (serde_json::from_value(reply).unwrap(), create_position(number));
        let tree = Tree { prefix: request.prefix, position, overrides, tag, ..Tree::default() };
        let convert = |ListedFile { heads, .. }: ListedFile| {
            assert!(heads.len() == 1 || heads.iter().all(|head| head.deleted), "{heads:?}");
            let Version { path, id, hash, size, storage_key, purged, attributes, .. } =
                heads.into_iter().next()?;
            Some(api::TagEntry { path, id, hash: hash?, size, storage_key, purged, attributes })
        };
        let entries = self.list_tree(&tree, "").into_values().filter_map(convert).collect();
        self.tags.push(Tag { entries, ..tree.tag.clone().unwrap() });
        self.tag_trees.push(tree);
    }

    /// Returns the files of `tree` under `prefix`, by folded path.
    fn list_tree(&self, tree: &Tree, prefix: &str) -> BTreeMap<String, ListedFile> {
        let includes = tree.tag.as_ref().map_or(&[][..], |tag| &tag.includes);
        let numbered = self.list_files(&tree.prefix, tree.position.number).into_iter();
        let mut files = BTreeMap::from_iter(numbered.map(|f| (f.path.get_folded().to_owned(), f)));
        files.retain(|key, _| includes.is_empty() || includes.iter().any(|i| key.starts_with(i)));
        files.extend(tree.overrides.clone());
        files.retain(|key, file| key.starts_with(prefix) && !file.heads.is_empty());
        files
    }

    /// Returns the files under `prefix` whose heads at `number` differ from those at `start`.
    fn list_changed_files(&self, prefix: &str, start: u64, number: u64) -> Vec<ListedFile> {
        let mut files = self.list_files(prefix, number);
        files.retain(|file| file.heads.iter().any(|head| head.time > create_time(start)));
        files
    }

    /// Returns the last number that polls report.
    fn get_reported_number(&self) -> u64 {
        let number = self.get_last_number().saturating_sub(self.unnumbered_change_count);
        number.min(self.outage_start.unwrap_or(number))
    }

    fn check_unlocked(&self, user: &str, has_path: impl Fn(&str) -> bool) -> Result<()> {
        let is_blocking =
            |lock: &&Lock| !lock.shared && *lock.user != *user && has_path(lock.path.get_folded());
        let locks = Vec::from_iter(self.locks.iter().filter(is_blocking).cloned());
        if locks.is_empty() {
            Ok(())
        } else {
            Err(Error::Locked { message: "locked".into(), locks })
        }
    }
}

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

    async fn load_merge_graph(&self, _: &[BranchPoint]) -> Result<MergeGraph> {
        Ok(self.store.borrow().edges.iter().cloned().collect())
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
