//! The lockable files of one tree, which decide the files that a clone makes read-only.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use deltastore_client::{
    Client, Error, ListedFile, Result, Tag, Tree, Version, VersionReference, ignore_error,
};
use deltastore_model::api::{PATTERN_FILE_BYTES_MAX, PatternsQuery, PatternsReply};
use deltastore_model::{ErrorCode, FilePath, fold_path};
use deltastore_workspace::{LOCKABLE_FILE, LockableRules, PatternFile};
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::history::list_ancestors;

/// The contents are by the folded path of their directory, which ends with `/`.
pub struct LockableFiles {
    /// Those above the mount's prefix, and those that the token may not read.
    pub inherited: BTreeMap<String, Vec<u8>>,
    /// Those of the directories that have been examined. It is empty where there is no file.
    examined: Mutex<HashMap<String, Vec<u8>>>,
    /// The results of `fetch_rules`, by the nearest directory that has patterns.
    rules: Mutex<HashMap<String, Arc<LockableRules>>>,
}

/// Returns the directory of `path` if that is a lockable file.
pub fn find_governed_directory(path: &FilePath) -> Option<&str> {
    path.get_folded().strip_suffix(LOCKABLE_FILE).filter(|directory| directory.ends_with('/'))
}

/// Returns the heads in `tree` of the lockable file of `directory`. An unreadable one has none.
async fn fetch_heads(client: &Client, tree: &Tree, directory: &str) -> Result<Vec<Version>> {
    let path = FilePath::parse(&format!("{directory}{LOCKABLE_FILE}"))?;
    let files = ignore_error(client.get_tree_files(tree, &[path]).await, ErrorCode::Forbidden)?;
    Ok(files.into_iter().flatten().flat_map(|file| file.heads).collect())
}

/// Returns the content of the newest of `heads`. A file that a workspace cannot use has no patterns.
/// The time decides if `is_current`, and otherwise the order of the tree.
async fn read_patterns(client: &Client, heads: &[Version], is_current: bool) -> Result<Vec<u8>> {
    let contents = heads.iter().filter(|head| !head.deleted);
    let newest = contents.max_by_key(|head| is_current.then_some((head.time, head.id)));
    let version = newest.and_then(VersionReference::from_version);
    let Some(version) = version.filter(|v| v.content.size <= PATTERN_FILE_BYTES_MAX) else {
        return Ok(Vec::new());
    };
    let bytes = ignore_error(client.read_bytes(&version).await, ErrorCode::Purged)?;
    Ok(bytes.unwrap_or_default().into())
}

impl LockableFiles {
    pub async fn fetch_inherited(client: &Client, tree: &Tree) -> Result<Self> {
        // As in a workspace, a tag that is not exactly a numbered tree inherits the latest files.
        let (prefix, number) = match &tree.tag {
            Some(Tag { tag, .. }) => {
                (&tree.prefix, tag.number.filter(|_| tag.difference_count == 0))
            }
            None => (&tree.prefix, Some(tree.position.number)),
        };
        let fetch_file = async |directory: String| {
            let heads = match number {
                Some(number) => {
                    fetch_heads(client, &Tree::at_number(&directory, number), &directory).await?
                }
                None => {
                    let path = FilePath::parse(&format!("{directory}{LOCKABLE_FILE}"))?;
                    ignore_error(client.get_heads(&path).await, ErrorCode::Forbidden)?
                        .unwrap_or_default()
                }
            };
            let is_current = number.is_none() || tree.feed_cursor.is_some();
            Result::Ok((fold_path(&directory), read_patterns(client, &heads, is_current).await?))
        };
        let directories = list_ancestors(prefix).skip(1).map(String::from);
        let fetches = try_join_all(Vec::from_iter(directories.map(fetch_file)));
        let query = PatternsQuery { prefix: prefix.clone(), number, ..Default::default() };
        let fetch_hidden = client.query_depot::<PatternsReply>("/v1/patterns", prefix, &query);
        let (readable, hidden) = futures::join!(fetches, fetch_hidden);
        let mut inherited = BTreeMap::from_iter(readable?);
        for file in ignore_error(hidden, ErrorCode::Forbidden)?.unwrap_or_default().files {
            let content = file.decode_content().ok_or_else(|| {
                Error::InvalidReply(format!("the content of path={:?} is not hex", file.path))
            })?;
            inherited.extend(find_governed_directory(&file.path).map(|key| (key.into(), content)));
        }
        Ok(Self { inherited, examined: Mutex::default(), rules: Mutex::default() })
    }

    /// Returns the rules for `files`, which are those of `directory`. As in a new workspace, an
    /// invalid lockable file has no patterns.
    pub async fn fetch_rules(
        &self,
        client: &Client,
        tree: &Tree,
        (directory, files): (&str, &[ListedFile]),
    ) -> Result<Option<Arc<LockableRules>>> {
        let own_file = files.iter().find(|file| find_governed_directory(&file.path).is_some());
        let mut pattern_files = Vec::new();
        for (distance, ancestor) in list_ancestors(directory).enumerate() {
            let prefix = fold_path(ancestor);
            let known = self.inherited.get(&prefix).cloned();
            let content = match known.or_else(|| self.examined.lock().get(&prefix).cloned()) {
                Some(content) => content,
                None => {
                    let heads = match distance {
                        0 => own_file.map(|file| file.heads.clone()).unwrap_or_default(),
                        _ => fetch_heads(client, tree, ancestor).await?,
                    };
                    let content = read_patterns(client, &heads, tree.feed_cursor.is_some()).await?;
                    self.examined.lock().insert(prefix.clone(), content.clone());
                    content
                }
            };
            pattern_files.extend((!content.is_empty()).then_some(PatternFile { prefix, content }));
        }
        let Some(key) = pattern_files.first().map(|file| file.prefix.clone()) else {
            return Ok(None);
        };
        pattern_files.reverse();
        let parse_files = || Arc::new(LockableRules::parse_valid(&pattern_files));
        Ok(Some(self.rules.lock().entry(key).or_insert_with(parse_files).clone()))
    }
}
