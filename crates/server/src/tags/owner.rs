//! The owner of a tag name: of the versions of its file, the one with the lowest change number.
//!
//! Every request for a name saves a root version. The system depot's log numbers a version only
//! once it is stored, and a site applies the log in order, so all sites find the same owner.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_cluster::Node;
use deltastore_model::api::{TAG_DIRECTORY as DIRECTORY, TagDocument, convert_time};
use deltastore_model::{
    ChangeId, ChangeNumber, ContentHash, ErrorCode, FilePath, LogDigest, NumberQuery, PathPrefix,
    Result, Version,
};
use deltastore_store::{ComparisonQuery, FileSelection};

use super::{BaseTree, ConflictPolicy, Manifest};

const FORMAT_ATTRIBUTE: &str = "format";
const PREFIX_ATTRIBUTE: &str = "prefix";
const ENTRY_COUNT_ATTRIBUTE: &str = "entries";
const HASH_ATTRIBUTE: &str = "manifest";
const NUMBER_ATTRIBUTE: &str = "number";
const DIGEST_ATTRIBUTE: &str = "digest";
const DIFFERENCE_COUNT_ATTRIBUTE: &str = "differences";
const PARTIAL_ATTRIBUTE: &str = "partial";
const REQUEST_ATTRIBUTE: &str = "request";

/// What a list of tags shows without reading their manifests.
pub struct TagAttributes {
    pub prefix: String,
    /// 0 for a large tree, whose files are not read.
    pub entry_count: u64,
    pub hash: ContentHash,
    pub number: ChangeNumber,
    /// That of the log at `number`.
    pub digest: LogDigest,
    pub difference_count: u64,
    pub is_partial: bool,
    /// Is the same for the retries of one request.
    pub request_id: String,
}

impl From<TagAttributes> for BTreeMap<String, String> {
    fn from(tag: TagAttributes) -> Self {
        Self::from([
            (FORMAT_ATTRIBUTE.into(), super::manifest::FORMAT.to_string()),
            (PREFIX_ATTRIBUTE.into(), tag.prefix),
            (ENTRY_COUNT_ATTRIBUTE.into(), tag.entry_count.to_string()),
            (HASH_ATTRIBUTE.into(), tag.hash.to_string()),
            (NUMBER_ATTRIBUTE.into(), tag.number.to_string()),
            (DIGEST_ATTRIBUTE.into(), tag.digest.to_string()),
            (DIFFERENCE_COUNT_ATTRIBUTE.into(), tag.difference_count.to_string()),
            (PARTIAL_ATTRIBUTE.into(), tag.is_partial.to_string()),
            (REQUEST_ATTRIBUTE.into(), tag.request_id),
        ])
    }
}

/// One version of the file of a tag name.
#[derive(Clone)]
pub struct StoredTag(pub Version);

impl StoredTag {
    fn get_attribute(&self, name: &str) -> &str {
        self.0.entry.attributes.get(name).unwrap_or_default()
    }

    pub fn get_request_id(&self) -> &str {
        self.get_attribute(REQUEST_ATTRIBUTE)
    }

    /// Returns whether a release without the depot log stored it. Such a release may have
    /// acknowledged several manifests for one name.
    pub fn precedes_log(&self) -> bool {
        self.get_attribute(FORMAT_ATTRIBUTE) == "1"
    }

    /// Returns the tree of a tag whose manifest is not stored.
    pub(super) fn get_base(&self) -> Result<BaseTree> {
        let prefix = PathPrefix::parse(self.get_attribute(PREFIX_ATTRIBUTE))?;
        Ok(BaseTree { prefix, number: self.get_count(NUMBER_ATTRIBUTE), includes: Vec::new() })
    }

    fn get_count(&self, name: &str) -> u64 {
        self.get_attribute(name).parse().unwrap_or(0)
    }

    /// Returns `None` for a tag of a release through 0.3.1.
    pub(super) fn get_digest(&self) -> Option<LogDigest> {
        self.get_attribute(DIGEST_ATTRIBUTE).parse().ok()
    }

    /// Returns whether `get_manifest_hash` is the hash of the tag's files, as it is unless they are many.
    pub fn has_hash_of_files(&self) -> bool {
        self.get_attribute(ENTRY_COUNT_ATTRIBUTE) != "0" || self.get_digest().is_none()
    }

    /// Returns the result of `TagHasher` for the tag's files.
    pub async fn compute_hash_of_files(&self, node: &Arc<Node>) -> Result<ContentHash> {
        let manifest = Manifest::open(node, self).await?;
        Ok(manifest.hash_entries(node, ConflictPolicy::TakeNewest).await?.finish())
    }

    /// With `has_hash_of_files`, returns the result of `TagHasher`, which in format 1 is the hash of the content.
    pub fn get_manifest_hash(&self) -> ContentHash {
        let hash = self.get_attribute(HASH_ATTRIBUTE).parse().ok();
        hash.or(self.0.entry.content.map(|content| content.hash)).unwrap_or_default()
    }

    pub fn to_document(&self) -> TagDocument {
        TagDocument {
            name: TagName(self.0.entry.path.clone()).as_str().to_owned(),
            prefix: self.get_attribute(PREFIX_ATTRIBUTE).to_owned(),
            manifest: self.get_manifest_hash(),
            entry_count: self.get_count(ENTRY_COUNT_ATTRIBUTE),
            number: Some(self.get_count(NUMBER_ATTRIBUTE)).filter(|&number| number > 0),
            difference_count: self.get_count(DIFFERENCE_COUNT_ATTRIBUTE),
            is_partial: self.get_attribute(PARTIAL_ATTRIBUTE) == "true",
            author: self.0.author.clone(),
            message: self.0.message.clone(),
            site: self.0.stamp.site.clone(),
            time: convert_time(self.0.get_time_us()),
        }
    }
}

/// Returns the version of the system file `path` with the lowest number, if that is at most `number`.
pub async fn find_first_root(
    node: &Arc<Node>,
    path: &FilePath,
    number: u64,
) -> Result<Option<Version>> {
    let query = ComparisonQuery {
        prefix: PathPrefix::create_system_prefix("")?,
        numbers: [0, number],
        selection: FileSelection::Paths(vec![path.clone()]),
        limit: 1,
    };
    let page = node.compare_trees(query).await?;
    match page.files.first().and_then(|[_, heads]| heads.first()) {
        Some(head) => Ok(Some(node.get_version(path, head.id).await?)),
        None => Ok(None),
    }
}

/// The file of a tag name.
pub struct TagName(pub FilePath);

impl TagName {
    pub fn parse(name: &str) -> Result<Self> {
        FilePath::create_system_path(&format!("{DIRECTORY}{}", FilePath::parse(name)?)).map(Self)
    }

    /// Returns the prefix of the files of all names.
    pub fn create_directory_prefix() -> PathPrefix {
        PathPrefix::create_system_prefix(DIRECTORY).expect("DIRECTORY is a valid prefix")
    }

    pub fn as_str(&self) -> &str {
        let system_name = self.0.get_system_name().unwrap_or_default();
        system_name.strip_prefix(DIRECTORY).unwrap_or(system_name)
    }

    /// Returns the versions that this site has, numbered or not.
    pub async fn list_candidates(&self, node: &Arc<Node>) -> Result<Vec<StoredTag>> {
        match node.get_heads(&self.0).await {
            Err(error) if error.code == ErrorCode::NotFound => Ok(Vec::new()),
            heads => Ok(heads?.into_iter().map(StoredTag).collect()),
        }
    }

    /// Returns the owner, if the changes up to `number` of the system depot include it.
    async fn find_owner_at(&self, node: &Arc<Node>, number: u64) -> Result<Option<StoredTag>> {
        Ok(find_first_root(node, &self.0, number).await?.map(StoredTag))
    }

    async fn require_owner_at(&self, node: &Arc<Node>, number: u64) -> Result<StoredTag> {
        self.find_owner_at(node, number).await?.ok_or_else(|| {
            let name = self.as_str();
            let message = format!("tag={name:?} is unknown; see `deltastore tag list`");
            ErrorCode::NotFound.with_message(message)
        })
    }

    /// Returns the owner once `candidate`, a stored change of this name, has a number.
    pub async fn decide_owner(&self, node: &Arc<Node>, candidate: ChangeId) -> Result<StoredTag> {
        let query = NumberQuery::Change(candidate);
        let change = node.find_numbered_change(self.0.get_depot(), query).await?;
        self.require_owner_at(node, change.number).await
    }

    /// Returns the owner, given the result of `list_candidates`. It asks other sites only if this
    /// site's log does not name one.
    pub async fn select_owner(
        &self,
        node: &Arc<Node>,
        candidates: &[StoredTag],
    ) -> Result<StoredTag> {
        let depot = self.0.get_depot();
        match candidates {
            [] => self.require_owner_at(node, node.number_saved_changes(depot).await?.number).await,
            // It stays readable while the changes of an upgraded cluster get their numbers.
            [only] if only.precedes_log() => Ok(only.clone()),
            [first, ..] => {
                let last = node.find_numbered_change(depot, NumberQuery::Last).await?;
                match self.find_owner_at(node, last.number).await? {
                    Some(owner) => Ok(owner),
                    None => self.decide_owner(node, first.0.change_id).await,
                }
            }
        }
    }

    pub async fn find_owner(&self, node: &Arc<Node>) -> Result<StoredTag> {
        self.select_owner(node, &self.list_candidates(node).await?).await
    }
}
