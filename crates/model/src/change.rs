//! Catalog records: changes and the versions in them.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::*;
use crate::origin::check_renames;
use crate::shelf::check_shelf;
use crate::{
    Attributes, BranchMerge, ChangeId, ContentHash, Error, ErrorCode, FileId, FilePath,
    IdempotencyKey, InheritedFileIds, LockRequestId, Name, Origin, Result, ShelfTarget, StorageKey,
    VersionId,
};

/// The attribute with the RFC 3339 time at which an imported commit of a side branch was merged.
pub const MERGE_TIME_ATTRIBUTE: &str = "merge_time";
/// The id of the git commit that an imported version belongs to.
pub const GIT_COMMIT_ATTRIBUTE: &str = "git_commit";
/// Repeats `GIT_COMMIT_ATTRIBUTE` if that commit has several imported parents.
pub const GIT_MERGE_ATTRIBUTE: &str = "git_merge";
/// A hash of the import's prefix. Releases through 0.3.0 set neither it nor `GIT_MERGE_ATTRIBUTE`.
pub const GIT_PREFIX_ATTRIBUTE: &str = "git_prefix";
/// Marks the copies with which an imported branch starts, with the hash of its prefix.
pub const GIT_BRANCH_POINT_ATTRIBUTE: &str = "git_branch_point";
/// The name of the claim with the commit at which the imported branch of a prefix starts.
pub const GIT_BRANCH_POINT_CLAIM: &str = "import-branch-point";
/// With an index, it names a part of the commit graph of an import. Every reader of the prefix may read it.
pub const GIT_GRAPH_CLAIM_PREFIX: &str = "import-graph-";

/// Returns the value of `GIT_PREFIX_ATTRIBUTE` and `GIT_BRANCH_POINT_ATTRIBUTE`.
pub fn hash_import_prefix(prefix: &str) -> String {
    blake3::hash(crate::fold_path(prefix).as_bytes()).to_hex()[..16].into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Content {
    pub hash: ContentHash,
    pub size: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopySource {
    pub path: FilePath,
    pub id: VersionId,
}

/// The immutable fields that belong to one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub path: FilePath,
    pub parents: Vec<VersionId>,
    /// `None` for a deletion.
    pub content: Option<Content>,
    pub storage_key: StorageKey,
    pub copied_from: Option<CopySource>,
    pub attributes: Attributes,
    /// `None` for a deletion, and if the request named none.
    pub origin: Option<Origin>,
    /// The file id of `copied_from`, if the version takes it although that is no parent in its change.
    /// A replica may store the version before that source.
    pub source_file_id: Option<FileId>,
    pub shelf_target: Option<Arc<ShelfTarget>>,
}

/// The immutable fields that the versions of a change share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeHeader {
    pub idempotency_key: IdempotencyKey,
    pub author: Arc<str>,
    pub message: Arc<str>,
    /// The time that an import sets, in microseconds since the Unix epoch.
    pub authored_time_us: Option<i64>,
}

/// When, where and how a change was saved. It is outside the id; replicas keep the smallest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub time_us: u64,
    pub site: Name,
    /// Whether the save passed another holder's lock. Such a stamp is smaller than any other, so no
    /// retry removes the mark.
    pub is_forced: bool,
}

impl Ord for Stamp {
    fn cmp(&self, other: &Self) -> Ordering {
        let key = (!self.is_forced, self.time_us, &self.site);
        key.cmp(&(!other.is_forced, other.time_us, &other.site))
    }
}

impl PartialOrd for Stamp {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// What a save asks of the depot log. It is outside the id, so a retry that asks for something else
/// is still the same change; a replica keeps the first directives that it stores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogDirectives {
    /// The changes of the depot that get their numbers first: those that the workspace had saved or synced.
    pub predecessors: Vec<ChangeId>,
    /// The author's locks on saved files that end once the change has its number.
    pub releases: Vec<(FilePath, LockRequestId)>,
}

/// The valid entries of one atomic save: one depot, in order of their distinct folded paths.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedChange")]
pub struct Change {
    #[serde(skip_serializing)]
    id: ChangeId,
    header: ChangeHeader,
    entries: Vec<Entry>,
    merge: Option<Box<BranchMerge>>,
    directives: LogDirectives,
}

#[derive(Deserialize)]
struct UncheckedChange {
    header: ChangeHeader,
    entries: Vec<Entry>,
    merge: Option<Box<BranchMerge>>,
    directives: LogDirectives,
}

impl TryFrom<UncheckedChange> for Change {
    type Error = Error;

    fn try_from(change: UncheckedChange) -> Result<Self> {
        let UncheckedChange { header, entries, merge, directives } = change;
        Self::new_with_merge(header, entries, merge)?.with_directives(directives)
    }
}

pub(crate) fn check_limit(name: &str, value: usize, limit: usize) -> Result<()> {
    if value <= limit {
        return Ok(());
    }
    Err(ErrorCode::TooLarge.with_message(format!("{name}={value} exceeds the limit of {limit}")))
}

impl ChangeHeader {
    pub fn check_limits(&self) -> Result<()> {
        check_limit("author_bytes", self.author.len(), AUTHOR_BYTES_MAX)?;
        check_limit("message_bytes", self.message.len(), MESSAGE_BYTES_MAX)
    }

    /// The author and the message enter an id through a digest, so they can be redacted.
    pub(crate) fn compute_hashed_fields(&self) -> impl Serialize {
        let text_digest = blake3::hash(&encode_fields(&(&self.author, &self.message)));
        (self.idempotency_key, *text_digest.as_bytes(), self.authored_time_us)
    }
}

impl Entry {
    /// Returns a deletion without parents, under the storage key of `path`.
    pub fn new(path: FilePath) -> Self {
        Self {
            storage_key: path.compute_storage_key(),
            path,
            parents: Vec::new(),
            content: None,
            copied_from: None,
            attributes: Attributes::default(),
            origin: None,
            source_file_id: None,
            shelf_target: None,
        }
    }

    pub fn check_limits(&self) -> Result<()> {
        let (path, parents) = self.get_target();
        check_limit("parent_count", parents.len(), PARENT_COUNT_MAX)?;
        // The attributes of a tag include its prefix.
        let prefix_bytes = self.path.get_system_name().map_or(0, |_| PATH_BYTES_MAX);
        // The ids of operations count separately, so that any version has room for them.
        for is_operation in [false, true] {
            let attributes = self
                .attributes
                .iter()
                .filter(|(name, _)| crate::is_operation_attribute(name) == is_operation);
            let attribute_bytes = attributes.map(|(name, value)| name.len() + value.len());
            check_limit(
                "attribute_bytes",
                attribute_bytes.sum(),
                ATTRIBUTE_BYTES_MAX + prefix_bytes,
            )?;
        }
        match (1..parents.len()).find(|&end| parents[..end].contains(&parents[end])) {
            None => Ok(()),
            Some(index) => Err(ErrorCode::InvalidRequest.with_message(format!(
                "parent={} of path={path:?} is repeated; name it once",
                parents[index]
            ))),
        }
    }
}

/// Returns the input of a change's id, unless it exceeds the limit. Each optional section has a tag,
/// and is left out if it is empty.
fn encode_hashed_fields(
    header: &ChangeHeader,
    entries: &[Entry],
    merge: Option<&BranchMerge>,
) -> Result<Vec<u8>> {
    let mut bytes = encode_fields(&(header.compute_hashed_fields(), entries.len()));
    for Entry { path, parents, content, storage_key, copied_from, attributes, .. } in entries {
        let fields = (path.as_str(), parents, content, storage_key, copied_from, attributes);
        bytes = append_fields(bytes, &fields);
    }
    let origin_start = bytes.len();
    if entries.iter().any(|entry| entry.origin.is_some()) {
        bytes.push(1);
        let origins = entries.iter().map(|entry| (entry.origin, entry.source_file_id));
        bytes = origins.fold(bytes, |bytes, origin| append_fields(bytes, &origin));
    }
    let origin_byte_count = bytes.len() - origin_start;
    if let Some(merge) = merge {
        bytes = append_fields(bytes, &(2_u8, merge));
    }
    if entries[0].shelf_target.is_some() {
        bytes.push(3);
        let targets = entries.iter().map(Entry::get_target);
        bytes = targets.fold(bytes, |bytes, target| append_fields(bytes, &target));
    }
    check_limit("change_bytes", bytes.len() - origin_byte_count, CHANGE_BYTES_MAX)?;
    Ok(bytes)
}

impl Change {
    /// Sorts and validates `entries`, and computes the id.
    pub fn new(header: ChangeHeader, entries: Vec<Entry>) -> Result<Self> {
        Self::new_with_merge(header, entries, None)
    }

    /// Like `new`, for a change that may complete a merge of branches.
    pub fn new_with_merge(
        header: ChangeHeader,
        mut entries: Vec<Entry>,
        merge: Option<Box<BranchMerge>>,
    ) -> Result<Self> {
        let refuse = |message: String| Err(ErrorCode::InvalidRequest.with_message(message));
        if entries.is_empty() {
            return refuse("a change needs at least one entry".into());
        }
        header.check_limits()?;
        check_limit("entry_count", entries.len(), CHANGE_ENTRY_COUNT_MAX)?;
        entries.iter().try_for_each(Entry::check_limits)?;
        entries.sort_by(|left, right| left.path.get_folded().cmp(right.path.get_folded()));
        for pair in entries.windows(2) {
            let (left, right) = (&pair[0].path, &pair[1].path);
            if left.get_folded() == right.get_folded() {
                return refuse(format!("paths {left:?} and {right:?} are one file; save it once"));
            }
            if left.get_depot() != right.get_depot() {
                return refuse(format!(
                    "paths {left:?} and {right:?} are in different depots; save them separately"
                ));
            }
        }
        check_shelf(&entries)?;
        entries.iter().try_for_each(Entry::check_origin)?;
        check_renames(&entries)?;
        let encoding = encode_hashed_fields(&header, &entries, merge.as_deref())?;
        Ok(Self {
            id: blake3::hash(&encoding).into(),
            header,
            entries,
            merge,
            directives: Default::default(),
        })
    }

    pub fn with_directives(self, directives: LogDirectives) -> Result<Self> {
        check_limit(
            "predecessor_count",
            directives.predecessors.len(),
            CHANGE_PREDECESSOR_COUNT_MAX,
        )?;
        check_limit("release_count", directives.releases.len(), RELEASE_COUNT_MAX)?;
        match directives.releases.iter().find(|(path, _)| self.find_entry_index(path).is_none()) {
            None => Ok(Self { directives, ..self }),
            Some((path, _)) => Err(ErrorCode::InvalidRequest
                .with_message(format!("the change releases path={path:?}, but does not save it"))),
        }
    }

    pub fn get_directives(&self) -> &LogDirectives {
        &self.directives
    }

    pub fn get_merge(&self) -> Option<&BranchMerge> {
        self.merge.as_deref()
    }

    pub fn find_entry_index(&self, path: &FilePath) -> Option<usize> {
        self.entries.binary_search_by_key(&path.get_folded(), |entry| entry.path.get_folded()).ok()
    }

    pub fn get_id(&self) -> ChangeId {
        self.id
    }

    pub fn get_header(&self) -> &ChangeHeader {
        &self.header
    }

    pub fn get_entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn get_depot(&self) -> &str {
        self.entries[0].path.get_depot()
    }
}

fn append_fields(bytes: Vec<u8>, fields: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(fields, bytes).expect("record fields are serializable")
}

pub(crate) fn encode_fields(fields: &impl Serialize) -> Vec<u8> {
    append_fields(Vec::with_capacity(256), fields)
}

/// The unit of catalog replication.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeRecord {
    pub change: Arc<Change>,
    pub stamp: Stamp,
}

impl ChangeRecord {
    /// Returns the time that the depot log gives the change unless a bound applies, in
    /// microseconds since the Unix epoch.
    pub fn get_log_time_us(&self) -> i64 {
        let Some(authored_time_us) = self.change.header.authored_time_us else {
            return self.stamp.time_us as i64;
        };
        let merge_time = self.change.entries[0].attributes.get(MERGE_TIME_ATTRIBUTE);
        let merge_time = merge_time.and_then(|text| text.parse::<jiff::Timestamp>().ok());
        merge_time.map_or(authored_time_us, |time| time.as_microsecond())
    }

    pub fn get_version(&self, entry_index: usize, file_ids: &InheritedFileIds) -> Version {
        let id = self.change.id.get_version_id(entry_index);
        Version {
            id,
            file_id: file_ids.get_file_id(entry_index, id),
            change_id: self.change.id,
            entry: self.change.entries[entry_index].clone(),
            author: self.change.header.author.clone(),
            message: self.change.header.message.clone(),
            authored_time_us: self.change.header.authored_time_us,
            stamp: self.stamp.clone(),
        }
    }
}

/// One entry with the fields of its change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub id: VersionId,
    pub file_id: FileId,
    pub change_id: ChangeId,
    pub entry: Entry,
    pub author: Arc<str>,
    #[serde(deserialize_with = "crate::message::deserialize_message")]
    pub message: Arc<str>,
    pub authored_time_us: Option<i64>,
    pub stamp: Stamp,
}

impl Version {
    /// Returns the time that users see, in microseconds since the Unix epoch.
    pub fn get_time_us(&self) -> i64 {
        self.authored_time_us.unwrap_or(self.stamp.time_us as i64)
    }
}

/// A file's heads in order of their ids; never empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileHeads(pub Vec<Version>);

impl FileHeads {
    /// Returns the spelling of the first head that is not a deletion, or else of the first head.
    pub fn get_path(&self) -> &FilePath {
        let head = self.0.iter().find(|head| head.entry.content.is_some());
        &head.unwrap_or(&self.0[0]).entry.path
    }

    pub fn is_deleted(&self) -> bool {
        self.0.iter().all(|head| head.entry.content.is_none())
    }
}
