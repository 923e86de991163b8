//! One depot in memory. Unless it has an outage, every change gets its number at once.

mod connection;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use bytes::Bytes;
use deltastore_client::*;
use deltastore_model::api::{self, AncestryEdgeDocument, GrantReply, TagRequest};
use deltastore_model::{
    Change, ChangeHeader, ChangeId, Content, ContentHash, CopySource, Entry, ErrorCode, FileId,
    FilePath, InheritedFileIds, Origin, ParentFile, VersionId,
};
use jiff::Timestamp;

pub use self::connection::MemoryCluster;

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
