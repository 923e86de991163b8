//! Finds the git repositories in whose imports a content is purged.
//!
//! A repository is known by its commits. A purged version belongs to its own commit, and to the first
//! commit of each import that contains its path, because git may have deleted the commits of a branch.
//! No index leads from a content to its versions, so a node searches once for each, and keeps the result.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use deltastore_cluster::Node;
use deltastore_model::api::ChangeDocument;
use deltastore_model::{
    ContentHash, Entry, ErrorCode, FilePath, GIT_BRANCH_POINT_ATTRIBUTE, GIT_BRANCH_POINT_CLAIM,
    GIT_COMMIT_ATTRIBUTE, GIT_PREFIX_ATTRIBUTE, NumberQuery, PathPrefix, PathRange, PathSet,
    Result, StorageKey, hash_import_prefix,
};
use deltastore_store::ChangeFilter;
use deltastore_system::Flights;
use tokio::sync::Mutex;
use tokio::time::{Duration, Instant};

use crate::handlers::claims::read_claim;

/// A request starts no further step of a search after this time.
const SEARCH_DURATION_MAX: Duration = Duration::from_secs(1);

type ContentId = (StorageKey, ContentHash);

/// An unfinished search for the versions of `ids`.
struct Search {
    ids: BTreeSet<ContentId>,
    /// `None` after the last page.
    cursor: Option<String>,
    /// The versions of the last page whose commits are not recorded yet.
    entries: Vec<Entry>,
    /// The results of `find_import_start`, by folded directory.
    starts: HashMap<String, ImportStart>,
}

#[derive(Default)]
struct ImportStart {
    commits: Vec<String>,
    /// For a branch, a file of its main line.
    main_path: Option<FilePath>,
    /// The commit of a first version without a mark of its prefix, as releases through 0.3.0 stored it.
    unmarked_commit: Option<String>,
}

#[derive(Default)]
struct State {
    searched_ids: BTreeSet<ContentId>,
    search: Option<Search>,
    /// The size of each content, by commit.
    sizes: HashMap<String, BTreeMap<ContentId, u64>>,
}

#[derive(Default)]
pub struct PurgedImports {
    state: Mutex<State>,
    /// Concurrent requests share the steps of one of them, and so also its failure.
    searches: Flights<(), Option<Result<()>>>,
}

/// Returns the first change under `prefix` up to `last_number`, and its first version there.
pub async fn find_first_entry(
    node: &Node,
    prefix: &PathPrefix,
    last_number: u64,
) -> Result<Option<(ChangeDocument, Entry)>> {
    let (depot, range) =
        (prefix.get_depot().unwrap_or_default(), PathRange::for_prefix(prefix.as_str()));
    let mut numbers = 1..last_number + 1;
    while !numbers.is_empty() {
        let filter = ChangeFilter {
            depot: depot.into(),
            paths: [range.clone()].into_iter().collect(),
            author: None,
            times_us: i64::MIN..=i64::MAX,
            numbers,
            is_oldest_first: true,
            limit: 1,
            includes_operations: false,
        };
        let page = node.search_changes(filter).await?;
        if let Some(change) = page.changes.first() {
            let paths = PathSet::for_prefix(prefix.as_str());
            let mut page = node
                .list_change_versions(depot, change.number, range, paths, Default::default(), 1)
                .await?;
            return Ok(page.versions.pop().map(|version| (change.clone(), version.entry)));
        }
        numbers = page.remaining;
    }
    Ok(None)
}

/// Returns where the import to `directory` starts. The result is empty if there is no such import.
async fn find_import_start(node: &Arc<Node>, directory: &str) -> Result<ImportStart> {
    let prefix = PathPrefix::from_folded(directory);
    // A branch that starts with an empty tree has only the claim.
    let commits = Vec::from_iter(read_claim(node, &prefix, GIT_BRANCH_POINT_CLAIM).await?);
    let mut start = ImportStart { commits, ..ImportStart::default() };
    let depot = prefix.get_depot().unwrap_or_default();
    let number = node.find_numbered_change(depot, NumberQuery::Last).await?.number;
    if let Some((_, Entry { attributes, copied_from, .. })) =
        find_first_entry(node, &prefix, number).await?
    {
        let has_mark = |name| attributes.get(name) == Some(&*hash_import_prefix(directory));
        if has_mark(GIT_PREFIX_ATTRIBUTE) || has_mark(GIT_BRANCH_POINT_ATTRIBUTE) {
            start.commits.extend(attributes.get(GIT_COMMIT_ATTRIBUTE).map(Into::into));
            start.main_path = copied_from.map(|source| source.path);
        } else if attributes.get(GIT_PREFIX_ATTRIBUTE).is_none() {
            start.unmarked_commit = attributes.get(GIT_COMMIT_ATTRIBUTE).map(Into::into);
        }
    }
    Ok(start)
}

impl Search {
    async fn fetch_page(&mut self, node: &Node) -> Result<()> {
        let hashes = self.ids.iter().map(|&(_, hash)| hash).collect();
        let (versions, cursor) = node.search_hashes(hashes, self.cursor.as_deref()).await?;
        self.cursor = cursor;
        self.entries = versions.into_iter().map(|version| version.entry).collect();
        Ok(())
    }

    /// Returns the commits that the version `entry` belongs to.
    async fn list_commits(&mut self, node: &Arc<Node>, entry: &Entry) -> Result<Vec<String>> {
        let mut commits =
            Vec::from_iter(entry.attributes.get(GIT_COMMIT_ATTRIBUTE).map(Into::into));
        let (mut paths, mut visited_directories) = (vec![entry.path.clone()], BTreeSet::new());
        while let Some(path) = paths.pop() {
            let (path, mut has_inner_start) = (path.get_folded(), false);
            for directory in path.rmatch_indices('/').map(|(index, _)| &path[..=index]) {
                if !self.starts.contains_key(directory) {
                    self.starts.insert(directory.into(), find_import_start(node, directory).await?);
                }
                let start = &self.starts[directory];
                // An outer directory may hold the imports of several repositories.
                commits.extend(start.unmarked_commit.clone().filter(|_| !has_inner_start));
                has_inner_start |= start.unmarked_commit.is_some() || !start.commits.is_empty();
                if visited_directories.insert(directory.to_owned()) {
                    commits.extend_from_slice(&start.commits);
                    paths.extend(start.main_path.clone());
                }
            }
        }
        Ok(commits)
    }
}

impl State {
    /// Advances the search for `purged_ids`. Returns false if it has ended.
    async fn run_step(
        &mut self,
        node: &Arc<Node>,
        purged_ids: &BTreeSet<ContentId>,
    ) -> Result<bool> {
        // After a failed or cancelled step, the search starts again.
        let Some(mut search) = self.search.take() else {
            let ids = purged_ids - &self.searched_ids;
            if ids.is_empty() {
                return Ok(false);
            }
            let missing_sites = node.pull_acknowledged_changes().await;
            if !missing_sites.is_empty() {
                return Err(ErrorCode::Unavailable.with_message(format!(
                    "sites={} may have purged versions that this site lacks; retry",
                    missing_sites.join(",")
                )));
            }
            let search = Search { ids, cursor: None, entries: Vec::new(), starts: HashMap::new() };
            return self.continue_search(node, search).await;
        };
        match search.entries.pop() {
            Some(entry @ Entry { storage_key, content: Some(content), .. })
                if search.ids.contains(&(storage_key, content.hash)) =>
            {
                for commit in search.list_commits(node, &entry).await? {
                    let sizes = self.sizes.entry(commit).or_default();
                    sizes.insert((storage_key, content.hash), content.size);
                }
            }
            Some(_) => {}
            None if search.cursor.is_some() => return self.continue_search(node, search).await,
            None => {
                self.searched_ids.extend(search.ids);
                return Ok(true);
            }
        }
        self.search = Some(search);
        Ok(true)
    }

    async fn continue_search(&mut self, node: &Node, mut search: Search) -> Result<bool> {
        match search.fetch_page(node).await {
            Err(error) if error.code == ErrorCode::CursorExpired => {}
            result => self.search = Some(result.map(|()| search)?),
        }
        Ok(true)
    }
}

impl PurgedImports {
    /// Returns the size of each purged content that belongs to one of `commits`, by hash, or `None` if
    /// the search needs another call.
    pub async fn find_contents(
        &self,
        node: &Arc<Node>,
        commits: &[String],
    ) -> Result<Option<BTreeMap<ContentHash, u64>>> {
        let (start_time, purged_ids) = (Instant::now(), node.list_purged_contents());
        let search = async {
            let mut state = self.state.lock().await;
            while state.run_step(node, &purged_ids).await?
                && start_time.elapsed() <= SEARCH_DURATION_MAX
            {}
            Ok(())
        };
        self.searches.run_or_join((), search, |_| true).await?;
        let state = self.state.lock().await;
        if !purged_ids.is_subset(&state.searched_ids) {
            return Ok(None);
        }
        let sizes = commits.iter().filter_map(|commit| state.sizes.get(commit)).flatten();
        let sizes = sizes.filter(|(id, _)| purged_ids.contains(id));
        Ok(Some(sizes.map(|(&(_, hash), &size)| (hash, size)).collect()))
    }
}
