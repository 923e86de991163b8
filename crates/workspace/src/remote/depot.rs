//! The files of the cluster below one prefix, by key.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;

use bytes::Bytes;
use deltastore_client::{
    DepotPosition, DepotState, Error, Result, TEXT_BYTES_MAX, Version, VersionReference,
    ignore_error, is_text,
};
use deltastore_model::api::{Losses, PatternsQuery, PollRequest};
use deltastore_model::{ChangeId, ContentHash, ErrorCode, FilePath, VersionId, fold_path};

use crate::names::{IGNORE_FILE, LOCKABLE_FILE};
use crate::paths::{list_directories, spell_key, split_path};
use crate::prefix::Prefix;
use crate::remote::rights::Rights;
use crate::remote::{Cluster, map_concurrently};
use crate::selection::Selection;
use crate::state::file::{Head, HeadsByKey};
use crate::state::pins::Pin;
use crate::state::setting::{InheritedFiles, PatternFile};
use crate::working_copy::ignore::PATTERN_FILE_BYTES_MAX;

/// The readable versions of one change that have a copy source.
pub struct Copies {
    pub by_source: HashMap<VersionId, Vec<(FilePath, VersionId)>>,
    /// Whether the token's rights hide versions of the change.
    pub is_partial: bool,
}

impl InheritedFiles {
    fn add_file(&mut self, path: &str, content: Vec<u8>) {
        let (directory, name) = split_path(path);
        let files =
            if name == LOCKABLE_FILE { &mut self.lockable_files } else { &mut self.ignore_files };
        files.push(PatternFile { prefix: format!("{}/", fold_path(directory)), content });
    }

    /// Adds files of other directories.
    pub(crate) fn add_files(&mut self, other: Self) {
        self.lockable_files.extend(other.lockable_files);
        self.ignore_files.extend(other.ignore_files);
        self.lockable_files.sort();
        self.ignore_files.sort();
    }
}

/// What one command asks the cluster.
pub struct Depot<'a> {
    pub(crate) cluster: &'a dyn Cluster,
    pub(crate) prefix: Prefix,
    pub(crate) copies_by_change: RefCell<HashMap<ChangeId, Rc<Copies>>>,
    /// Those of the last poll.
    pub(crate) losses: Cell<Option<Losses>>,
    /// Whether the check for a restore got no answer, so that any version of the workspace may be lost.
    pub(crate) is_history_unconfirmed: Cell<bool>,
}

impl<'a> Depot<'a> {
    pub(crate) fn new(cluster: &'a dyn Cluster, prefix: Prefix) -> Self {
        Self {
            cluster,
            prefix,
            copies_by_change: RefCell::default(),
            losses: Cell::default(),
            is_history_unconfirmed: Cell::default(),
        }
    }

    pub(crate) fn create_poll(&self, position: Option<DepotPosition>) -> PollRequest {
        PollRequest { prefix: self.prefix.as_str().into(), position, ..Default::default() }
    }

    pub(crate) async fn send_poll(&self, request: &PollRequest) -> Result<DepotState> {
        let reply = self.cluster.poll_depot(request).await;
        reply.inspect(|reply| self.losses.set(Some(reply.losses)))
    }

    pub(crate) async fn fetch_rights(&self) -> Result<Rights> {
        // A poll has only the rights under its prefix, and so stays small with many branches.
        let request = PollRequest { keeps_position: true, ..self.create_poll(None) };
        Ok(Rights::new(&self.prefix, self.cluster.poll_depot(&request).await?.identity))
    }

    pub(crate) async fn fetch_heads(&self, key: &str) -> Result<Vec<Head>> {
        Ok(self
            .prefix
            .convert_heads(&self.cluster.get_heads(&self.prefix.get_key_path(key)?).await?))
    }

    /// Returns the heads of each of `keys`, mostly from one request. An unreadable file has none.
    pub(crate) async fn poll_heads(&self, keys: &[&str]) -> Result<HeadsByKey> {
        let paths =
            Vec::from_iter(keys.iter().map(|key| [self.prefix.as_str(), &spell_key(key)].concat()));
        let request = PollRequest { keeps_position: true, paths, ..self.create_poll(None) };
        let polled =
            if keys.len() > 1 { self.send_poll(&request).await?.heads } else { Vec::new() };
        let complete_heads = async |(index, key): (usize, &&str)| {
            let heads = match polled.get(index) {
                Some(Some(heads)) => Some(self.prefix.convert_heads(heads)),
                _ => ignore_error(self.fetch_heads(key).await, ErrorCode::Forbidden)?,
            };
            Ok((key.to_string(), heads.unwrap_or_default()))
        };
        Ok(map_concurrently(keys.iter().enumerate(), complete_heads).await?.into_iter().collect())
    }

    /// Returns the heads of the files whose keys start with `start`.
    pub(crate) async fn list_heads(&self, start: &str) -> Result<HeadsByKey> {
        let listing = self.cluster.list_files(&self.prefix.join_key(start)).await?;
        Ok(self.prefix.index_heads(&listing.files))
    }

    /// Returns the content of `version`, or `None` if it is not text.
    pub(crate) async fn read_text(&self, version: &VersionReference) -> Result<Option<Bytes>> {
        if version.content.size > TEXT_BYTES_MAX {
            return Ok(None);
        }
        Ok(Some(self.cluster.read_bytes(version).await?).filter(|bytes| is_text(bytes)))
    }

    /// Returns the paths of the ignore and lockable files above the prefix and above the `included`
    /// directories, each directory before those below it.
    pub(crate) fn list_inherited_paths(&self, included: &Selection) -> Vec<String> {
        let prefix = fold_path(self.prefix.as_str());
        let roots = Vec::from_iter(included.list_roots().map(|root| format!("{prefix}{root}")));
        let directories: BTreeSet<_> =
            roots.iter().flat_map(|root| list_directories(root.trim_end_matches('/'))).collect();
        let list_paths = |directory| {
            [LOCKABLE_FILE, IGNORE_FILE].map(|name| spell_key(&format!("{directory}/{name}")))
        };
        directories.into_iter().flat_map(list_paths).collect()
    }

    /// Returns the newest head of each readable file of `list_inherited_paths`. `polled_heads` is the
    /// reply to a poll of those paths or their heads in a tree, the newest last. A content that `known` has
    /// is not read again.
    pub(crate) async fn fetch_inherited_files(
        &self,
        included: &Selection,
        polled_heads: &[Option<Vec<Version>>],
        known: &InheritedFiles,
    ) -> Result<InheritedFiles> {
        self.fetch_pattern_files(&self.list_inherited_paths(included), polled_heads, known).await
    }

    /// Returns the pattern files that govern a readable path but are outside the token's rights: those
    /// of the tree of `pin`, or else the newest.
    pub(crate) async fn fetch_hidden_files(&self, pin: Option<&Pin>) -> Result<InheritedFiles> {
        let mut query = PatternsQuery { prefix: self.prefix.as_str().into(), ..Default::default() };
        match pin {
            Some(Pin::Change(number)) => query.number = Some(*number),
            Some(Pin::Tag(name)) => query.tag = Some(name.clone()),
            None => {}
        }
        let reply = ignore_error(self.cluster.get_patterns(&query).await, ErrorCode::Forbidden)?;
        let mut hidden = InheritedFiles::default();
        for file in reply.unwrap_or_default().files {
            let content = file.decode_content().ok_or_else(|| {
                Error::InvalidReply(format!("the content of path={:?} is not hex", file.path))
            })?;
            hidden.add_file(file.path.as_str(), content);
        }
        Ok(hidden)
    }

    /// Like `fetch_inherited_files`, for any server `paths`.
    pub(crate) async fn fetch_pattern_files(
        &self,
        paths: &[String],
        polled_heads: &[Option<Vec<Version>>],
        known: &InheritedFiles,
    ) -> Result<InheritedFiles> {
        let fetch_file = async |(index, path): (usize, &String)| {
            let heads = match polled_heads.get(index) {
                Some(Some(heads)) => heads.clone(),
                _ => {
                    let heads = self.cluster.get_heads(&FilePath::parse(path)?).await;
                    let mut heads = ignore_error(heads, ErrorCode::Forbidden)?.unwrap_or_default();
                    heads.sort_by_key(|head| (head.time, head.id));
                    heads
                }
            };
            let newest = heads.iter().rfind(|head| !head.deleted);
            let version = newest.and_then(VersionReference::from_version);
            let Some(version) =
                version.filter(|version| version.content.size <= PATTERN_FILE_BYTES_MAX)
            else {
                return Ok(None);
            };
            let mut files = known.lockable_files.iter().chain(&known.ignore_files);
            let content = match files
                .find(|file| ContentHash::compute(&file.content) == version.content.hash)
            {
                Some(file) => file.content.clone(),
                None => self.cluster.read_bytes(&version).await?.into(),
            };
            Ok(Some((index, content)))
        };
        let mut inherited = InheritedFiles::default();
        let files = map_concurrently(paths.iter().enumerate(), fetch_file).await?;
        for (index, content) in files.into_iter().flatten() {
            inherited.add_file(&paths[index], content);
        }
        Ok(inherited)
    }
}
