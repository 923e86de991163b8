//! The inodes that the kernel knows, the listings of their directories, and the move to another tree.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::SystemTime;

use deltastore_client::{Result, Revision};
use deltastore_model::fold_path;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::history::{History, list_ancestors};
use crate::listing::{Inode, Kind, Listing};
use crate::lockable::find_governed_directory;
use crate::source::{FileValue, Level, Source, Target};

pub const ROOT_NUMBER: u64 = 1;
const CONCURRENT_LISTING_COUNT: usize = 16;

struct State<T> {
    tree: Arc<T>,
    history: History,
    last_number: u64,
    /// Each inode with the count of the kernel's references.
    inodes: HashMap<u64, (Arc<Inode>, u64)>,
    /// By the number of the directory. All are of `tree`.
    listings: HashMap<u64, Arc<Listing>>,
    loads: HashMap<u64, Shared<BoxFuture<'static, Result<Arc<Listing>>>>>,
}

pub struct Namespace<S: Source> {
    source: Arc<S>,
    state: Mutex<State<S::Tree>>,
}

/// What the kernel must drop from its caches for one directory.
pub struct Invalidation {
    pub directory_number: u64,
    pub names: Vec<Arc<str>>,
}

pub struct Update {
    pub revision: Revision,
    pub changed_file_count: usize,
    /// The modification time of the changed files.
    pub time: SystemTime,
    pub invalidations: Vec<Invalidation>,
}

/// Returns the folded paths of the files of `level` that have the same content and mode in `old`.
fn list_kept_paths<'a>(old: &'a Listing, level: &'a Level) -> impl Iterator<Item = &'a str> {
    level.files.iter().filter_map(|(path, value)| {
        let FileValue::Content(version, mode) = value else { return None };
        let file = old.find_entry(path.as_str().rsplit('/').next()?)?.get_file()?;
        ((file.version.content, file.mode) == (version.reference.content, *mode))
            .then(|| path.get_folded())
    })
}

impl<T> State<T> {
    /// `level` may have sublevels only if `old` is empty.
    fn replace_listing(&mut self, number: u64, old: &Listing, level: &Level) -> Arc<Listing> {
        let listing =
            Arc::new(old.apply_level(level, &self.history, number, &mut self.last_number));
        self.listings.insert(number, listing.clone());
        for (name, sublevel) in level.subdirectories.iter().zip(&level.sublevels) {
            if let Some(entry) = listing.find_entry(name)
                && let Kind::Directory { path, .. } = &entry.kind
            {
                self.replace_listing(entry.number, &Listing::create_empty(path), sublevel);
            }
        }
        listing
    }

    /// Removes the listing of `number`, and the prefetched ones below it.
    fn remove_listing(&mut self, number: u64) {
        let Some(listing) = self.listings.remove(&number) else { return };
        for entry in &listing.entries {
            if matches!(entry.kind, Kind::Directory { .. })
                && !self.inodes.contains_key(&entry.number)
            {
                self.remove_listing(entry.number);
            }
        }
    }
}

impl<S: Source> Namespace<S> {
    /// `prefix` ends with `/`.
    pub fn new(source: Arc<S>, prefix: &str, tree: S::Tree, mount_time: SystemTime) -> Arc<Self> {
        let kind = Kind::create_directory(prefix.into());
        let root = Inode { number: ROOT_NUMBER, parent_number: ROOT_NUMBER, name: "".into(), kind };
        let state = State {
            tree: Arc::new(tree),
            history: History::new(mount_time),
            // The offsets of `.` and `..` precede those of all entries.
            last_number: ROOT_NUMBER + 1,
            inodes: HashMap::from([(ROOT_NUMBER, (Arc::new(root), u64::MAX))]),
            listings: HashMap::new(),
            loads: HashMap::new(),
        };
        Arc::new(Self { source, state: Mutex::new(state) })
    }

    pub fn find_inode(&self, number: u64) -> Option<Arc<Inode>> {
        self.state.lock().inodes.get(&number).map(|(inode, _)| inode.clone())
    }

    pub fn find_listing(&self, number: u64) -> Option<Arc<Listing>> {
        self.state.lock().listings.get(&number).cloned()
    }

    pub fn get_directory_time(&self, folded_path: &str) -> SystemTime {
        self.state.lock().history.find_last_change(folded_path).0
    }

    /// Must precede the reply that gives `inode` to the kernel.
    pub fn add_reference(&self, inode: &Arc<Inode>) {
        self.state.lock().inodes.entry(inode.number).or_insert_with(|| (inode.clone(), 0)).1 += 1;
    }

    /// A directory without references gives its memory back, and is listed again when it is used.
    pub fn remove_references(&self, number: u64, count: u64) {
        let mut state = self.state.lock();
        let Some((_, reference_count)) = state.inodes.get_mut(&number) else { return };
        *reference_count = reference_count.saturating_sub(count);
        if *reference_count == 0 {
            state.inodes.remove(&number);
            state.remove_listing(number);
        }
    }

    /// Returns the listing of the directory `number` at `path`. Concurrent calls share one request.
    /// With `reads_ahead`, that may also load the directories below it.
    pub async fn load_listing(
        self: &Arc<Self>,
        number: u64,
        path: &str,
        reads_ahead: bool,
    ) -> Result<Arc<Listing>> {
        let load = {
            let mut state = self.state.lock();
            if let Some(listing) = state.listings.get(&number) {
                return Ok(listing.clone());
            }
            let start_load =
                || self.clone().fetch_listing(number, path.into(), reads_ahead).boxed().shared();
            state.loads.entry(number).or_insert_with(start_load).clone()
        };
        load.await
    }

    async fn fetch_listing(
        self: Arc<Self>,
        number: u64,
        path: String,
        reads_ahead: bool,
    ) -> Result<Arc<Listing>> {
        loop {
            let tree = self.state.lock().tree.clone();
            let level = self.source.list_directory(&tree, &path, reads_ahead).await;
            let mut state = self.state.lock();
            if Arc::ptr_eq(&tree, &state.tree) {
                state.loads.remove(&number);
                return Ok(state.replace_listing(number, &Listing::create_empty(&path), &level?));
            }
        }
    }

    /// Moves to the tree of `target`. After a failure nothing has changed.
    /// Calls must not overlap.
    pub async fn update_tree(&self, target: Target) -> Result<Update> {
        let old_tree = self.state.lock().tree.clone();
        let (tree, revision) = self.source.open_tree(target).await?;
        let differences = self.source.compare_trees(&old_tree, &tree).await?;
        let paths = differences.iter().map(|difference| difference.path.get_folded());
        let directories: HashSet<&str> = paths.flat_map(list_ancestors).collect();
        let governed: HashSet<&str> =
            differences.iter().filter_map(|item| find_governed_directory(&item.path)).collect();
        let has_other_rights = !self.source.has_equal_rights(&old_tree, &tree);
        let has_other_rules =
            has_other_rights || !self.source.has_equal_inherited_rules(&old_tree, &tree);
        let is_affected = |folded_path: &str| {
            has_other_rules
                || directories.contains(folded_path)
                || list_ancestors(folded_path).any(|directory| governed.contains(directory))
        };
        let mut levels = HashMap::<String, Level>::new();
        // Programs may list further directories of the old tree during these requests.
        let (mut state, affected) = loop {
            let missing_paths: HashSet<String> = {
                let state = self.state.lock();
                let affected = state
                    .listings
                    .iter()
                    .filter(|(_, listing)| is_affected(&fold_path(&listing.path)));
                let affected =
                    Vec::from_iter(affected.map(|(&number, listing)| (number, listing.clone())));
                let paths = affected.iter().map(|(_, listing)| &listing.path);
                match paths
                    .filter(|path| !levels.contains_key(*path))
                    .cloned()
                    .collect::<HashSet<_>>()
                {
                    missing_paths if missing_paths.is_empty() => break (state, affected),
                    missing_paths => missing_paths,
                }
            };
            let tree = &tree;
            let fetch_level = |path: String| async move {
                self.source.list_directory(tree, &path, false).await.map(|level| (path, level))
            };
            let fetches = stream::iter(missing_paths).map(fetch_level);
            levels.extend(
                fetches.buffer_unordered(CONCURRENT_LISTING_COUNT).try_collect::<Vec<_>>().await?,
            );
        };
        let (time, mut invalidations) = (SystemTime::now(), Vec::new());
        state.tree = Arc::new(tree);
        if has_other_rights {
            // Any file that is not listed with the same content may have changed while it was denied.
            let kept_paths =
                affected.iter().flat_map(|(_, old)| list_kept_paths(old, &levels[&old.path]));
            state.history.reset_times(time, kept_paths);
        }
        differences.iter().for_each(|difference| state.history.record_difference(difference, time));
        for (directory_number, old) in affected {
            let new = state.replace_listing(directory_number, &old, &levels[&old.path]);
            let names = old.list_changed_names(&new).cloned().collect();
            invalidations.push(Invalidation { directory_number, names });
            // The kernel may have the time of a subdirectory that has not been listed.
            for entry in
                new.entries.iter().filter(|entry| !state.listings.contains_key(&entry.number))
            {
                if matches!(&entry.kind, Kind::Directory { folded_path, .. } if has_other_rights || directories.contains(&**folded_path))
                {
                    invalidations
                        .push(Invalidation { directory_number: entry.number, names: Vec::new() });
                }
            }
        }
        Ok(Update { revision, changed_file_count: differences.len(), time, invalidations })
    }
}
