use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use bytes::Bytes;
use deltastore_client::{ChangeSelector, ProvenVersion, VerifiedFile, VersionReference};
use deltastore_model::{Content, ContentHash, FileMode, FilePath, StorageKey};

use super::*;
use crate::listing::{Inode, Kind, Listing};
use crate::prefetch::{prefetch_after_read, prefetch_after_readdir};
use crate::source::{Difference, FileValue, Level};

const PREFIX: &str = "game/";
type Files = BTreeMap<String, String>;

/// The tree at each number maps relative paths to small contents.
#[derive(Default)]
struct MemorySource {
    trees: Vec<Files>,
    is_down: AtomicBool,
    /// A listing of tree 0 waits for this lock.
    first_tree_gate: tokio::sync::RwLock<()>,
    batch_count: AtomicUsize,
    fetched_count: AtomicUsize,
}

fn create_path(name: &str) -> FilePath {
    FilePath::parse(&format!("{PREFIX}{name}")).unwrap()
}

impl MemorySource {
    fn new(trees: impl IntoIterator<Item = Files>) -> Arc<Self> {
        Arc::new(Self { trees: trees.into_iter().collect(), ..Self::default() })
    }

    fn find_value(&self, number: usize, name: &str) -> Option<FileValue> {
        let text = self.trees[number].get(name)?;
        let content =
            Content { hash: ContentHash::compute(text.as_bytes()), size: text.len() as u64 };
        let version = VersionReference::for_entry(create_path(name), content, StorageKey([0; 8]));
        Some(FileValue::Content(version.into(), FileMode::Regular))
    }

    async fn send_request(&self) -> Result<()> {
        tokio::task::yield_now().await;
        if self.is_down.load(SeqCst) {
            Err(Error::Unreachable("the site is down".into()))
        } else {
            Ok(())
        }
    }
}

impl Source for MemorySource {
    type Tree = usize;

    async fn open_tree(&self, target: Target) -> Result<(usize, Revision)> {
        let number =
            if let Target::Change(ChangeSelector::Number(number)) = target { number } else { 0 };
        Ok((number as usize, Revision::Number(number)))
    }

    async fn list_directory(&self, &number: &usize, path: &str, _: bool) -> Result<Level> {
        if number == 0 {
            drop(self.first_tree_gate.read().await);
        }
        self.send_request().await?;
        let mut level = Level::default();
        for name in self.trees[number].keys() {
            match name.strip_prefix(&path[PREFIX.len()..]).map(|rest| rest.split_once('/')) {
                Some(Some((directory, _))) => level.subdirectories.push(directory.into()),
                Some(None) => {
                    level.files.push((create_path(name), self.find_value(number, name).unwrap()))
                }
                None => {}
            }
        }
        Ok(level)
    }

    async fn compare_trees(&self, &old: &usize, &new: &usize) -> Result<Vec<Difference>> {
        let names = std::collections::BTreeSet::from_iter(
            self.trees[old].keys().chain(self.trees[new].keys()),
        );
        let compare_file = |name: &String| {
            Difference::new(
                create_path(name),
                self.find_value(old, name),
                self.find_value(new, name),
            )
        };
        Ok(names.into_iter().filter_map(compare_file).collect())
    }

    fn has_equal_inherited_rules(&self, _: &usize, _: &usize) -> bool {
        true
    }

    fn has_equal_rights(&self, _: &usize, _: &usize) -> bool {
        true
    }

    async fn read_contents(&self, versions: &[ProvenVersion]) -> Vec<Result<Bytes>> {
        let outcome = self.send_request().await;
        self.batch_count.fetch_add(1, SeqCst);
        self.fetched_count.fetch_add(versions.len(), SeqCst);
        let read_content = |ProvenVersion { reference: version, .. }: &ProvenVersion| {
            let mut texts = self
                .trees
                .iter()
                .filter_map(|files| files.get(&version.path.as_str()[PREFIX.len()..]));
            let text =
                texts.find(|text| ContentHash::compute(text.as_bytes()) == version.content.hash);
            outcome.clone().map(|()| Bytes::from(text.unwrap().clone()))
        };
        versions.iter().map(read_content).collect()
    }

    async fn open_content(
        &self,
        version: &VersionReference,
        _: Option<&VersionReference>,
    ) -> Result<VerifiedFile> {
        panic!("path={:?} is small", version.path)
    }
}

/// Uses a namespace as the kernel does.
struct Fixture {
    source: Arc<MemorySource>,
    namespace: Arc<Namespace<MemorySource>>,
    contents: Arc<Contents<MemorySource>>,
}

fn create_files(files: &[(&str, &str)]) -> Files {
    files.iter().map(|&(name, text)| (name.into(), text.into())).collect()
}

fn create_grid(directory_count: usize, file_count: usize) -> Files {
    let create_name = |index| format!("{:03}/{:04}", index / file_count, index % file_count);
    (0..directory_count * file_count).map(|index| (create_name(index), index.to_string())).collect()
}

fn select_change(number: u64) -> Target {
    Target::Change(number.into())
}

impl Fixture {
    fn new(trees: impl IntoIterator<Item = Files>) -> Self {
        let source = MemorySource::new(trees);
        let namespace = Namespace::new(source.clone(), PREFIX, 0, SystemTime::now());
        Self { contents: Arc::new(Contents::new(source.clone(), 1)), source, namespace }
    }

    async fn load_listing(&self, inode: &Inode) -> Result<Arc<Listing>> {
        let Kind::Directory { path, .. } = &inode.kind else {
            panic!("name={} is a file", inode.name)
        };
        self.namespace.load_listing(inode.number, path, false).await
    }

    async fn look_up_path(&self, path: &str) -> Result<Arc<Inode>> {
        let mut inode = self.namespace.find_inode(ROOT_NUMBER).unwrap();
        for name in path.split('/') {
            inode = self.load_listing(&inode).await?.find_entry(name).unwrap().clone();
            self.namespace.add_reference(&inode);
        }
        Ok(inode)
    }

    async fn read_text(&self, path: &str) -> Result<String> {
        let (inode, mut bytes) = (self.look_up_path(path).await?, Vec::new());
        let file = inode.get_file().unwrap();
        prefetch_after_read(&self.namespace, &self.contents, &inode, file);
        self.contents
            .read_range(inode.number, file, 0..4096, &mut |part| bytes = part.into())
            .await?;
        Ok(String::from_utf8(bytes).unwrap())
    }
}

#[tokio::test]
async fn a_listing_that_an_update_overtakes_is_of_the_new_tree() {
    let fixture = Fixture::new([create_files(&[("a/x", "old")]), create_files(&[("a/x", "new")])]);
    fixture.look_up_path("a").await.unwrap();
    let gate = fixture.source.first_tree_gate.write().await;
    let update = async {
        fixture.namespace.update_tree(select_change(1)).await.unwrap();
        drop(gate);
    };
    assert_eq!(futures::join!(fixture.read_text("a/x"), update).0.unwrap(), "new");
}

#[tokio::test]
async fn a_failed_update_changes_nothing() {
    let create_tree = |text| create_files(&[("a/x", text), ("b/x", text)]);
    let fixture = Fixture::new(["old", "new"].map(create_tree));
    let number = fixture.look_up_path("a/x").await.unwrap().number;
    fixture.source.is_down.store(true, SeqCst);
    assert!(fixture.namespace.update_tree(select_change(1)).await.is_err());
    fixture.source.is_down.store(false, SeqCst);
    assert_eq!(fixture.look_up_path("a/x").await.unwrap().number, number);
    assert_eq!(fixture.read_text("b/x").await.unwrap(), "old");
}

#[tokio::test]
async fn a_forgotten_directory_gives_its_memory_back_and_keeps_its_times() {
    let create_tree = |text| create_files(&[("a/changed", text), ("a/kept", "kept")]);
    let fixture = Fixture::new(["old", "new"].map(create_tree));
    let update_time = fixture.namespace.update_tree(select_change(1)).await.unwrap().time;
    for _ in 0..2 {
        let changed = fixture.look_up_path("a/changed").await.unwrap();
        let kept = fixture.look_up_path("a/kept").await.unwrap();
        assert_eq!(changed.get_file().unwrap().time, update_time);
        assert!(kept.get_file().unwrap().time < update_time);
        for (number, count) in [(changed.number, 1), (kept.number, 1), (kept.parent_number, 2)] {
            fixture.namespace.remove_references(number, count);
        }
        assert_eq!([changed, kept].map(|inode| Arc::strong_count(&inode)), [1, 1]);
    }
}

#[tokio::test]
async fn a_scan_fetches_each_file_once_in_few_batches() {
    for (directory_count, file_count, batch_count_max) in [(1, 2000, 30), (40, 50, 50)] {
        let fixture = Fixture::new([create_grid(directory_count, file_count)]);
        for (name, text) in &fixture.source.trees[0] {
            assert_eq!(&fixture.read_text(name).await.unwrap(), text);
            // Other tasks run during the round trip through the kernel.
            tokio::task::yield_now().await;
        }
        assert_eq!(fixture.source.fetched_count.load(SeqCst), 2000);
        let batch_count = fixture.source.batch_count.load(SeqCst);
        assert!(batch_count <= batch_count_max, "batch_count={batch_count}");
    }
}

#[tokio::test]
async fn scattered_reads_prefetch_little_and_outlive_a_failed_prefetch() {
    let fixture = Fixture::new([create_grid(10, 500)]);
    for directory_index in 0..10 {
        fixture.read_text(&format!("{directory_index:03}/0100")).await.unwrap();
    }
    assert_eq!(fixture.source.fetched_count.load(SeqCst), 10 * 17);
    fixture.source.is_down.store(true, SeqCst);
    assert!(fixture.read_text("000/0300").await.is_err());
    fixture.source.is_down.store(false, SeqCst);
    assert_eq!(fixture.read_text("000/0301").await.unwrap(), "301");
    assert_eq!(fixture.read_text("000/0300").await.unwrap(), "300");
}

#[tokio::test]
async fn sparse_reads_stop_the_prefetching_of_siblings_until_a_scan() {
    let fixture = Fixture::new([create_grid(120, 100)]);
    let read_files = async |indexes: Vec<usize>| {
        for index in indexes {
            let name = format!("{:03}/{:04}", index / 100, index % 100);
            assert_eq!(fixture.read_text(&name).await.unwrap(), index.to_string());
            tokio::task::yield_now().await;
        }
        [&fixture.source.batch_count, &fixture.source.fetched_count]
            .map(|count| count.swap(0, SeqCst))
    };
    read_files((0..2000).step_by(19).collect()).await;
    let sparse_indexes = Vec::from_iter((2000..10_000).step_by(19));
    assert_eq!(read_files(sparse_indexes.clone()).await, [sparse_indexes.len(); 2]);
    let [batch_count, fetched_count] = read_files((10_000..12_000).collect()).await;
    assert_eq!(fetched_count, 2000);
    assert!(batch_count <= 80, "batch_count={batch_count}");
}

#[tokio::test]
async fn directories_are_prefetched_only_while_scans_reach_them() {
    let create_name = |index| format!("{:03}/{}/{}", index / 8, index / 4 % 2, index % 4);
    let fixture = Fixture::new([(0..1600).map(|index| (create_name(index), "x".into())).collect()]);
    let read_files = async |indexes: Vec<usize>| {
        let [batch_count, fetched_count] =
            [&fixture.source.batch_count, &fixture.source.fetched_count];
        for index in indexes {
            fixture.read_text(&create_name(index)).await.unwrap();
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
        }
        [batch_count, fetched_count].map(|count| count.swap(0, SeqCst))
    };
    // No second directory is read, and only the first 32 are fetched.
    let [_, fetched_count] = read_files((0..800).filter(|index| index % 8 < 4).collect()).await;
    assert_eq!(fetched_count, (100 + 32) * 4);
    // A directory takes two batches, or one if it is prefetched, as all second ones but the first are.
    assert_eq!(read_files((800..1600).collect()).await, [100 * 3 + 1, 800]);
}

#[tokio::test]
async fn only_a_walk_prefetches_listings() {
    let fixture = Fixture::new([create_grid(30, 1)]);
    let root = fixture.namespace.find_inode(ROOT_NUMBER).unwrap();
    let root_listing = fixture.load_listing(&root).await.unwrap();
    for (directory, expected_count) in [(&root, 0), (&root_listing.entries[0], 17)] {
        let listing = fixture.load_listing(directory).await.unwrap();
        prefetch_after_readdir(&fixture.namespace, directory, &listing);
        for _ in 0..10 {
            tokio::task::yield_now().await;
        }
        let listings = root_listing
            .entries
            .iter()
            .filter_map(|entry| fixture.namespace.find_listing(entry.number));
        assert_eq!(listings.count(), expected_count);
    }
}

/// Returns the files under `directory`, without those that vanish or change their type meanwhile.
fn read_directory(root: &Path, directory: &Path) -> Files {
    let read_entry = |entry: fs::DirEntry| match fs::read_to_string(entry.path()) {
        Ok(text) => {
            Files::from([(entry.path().strip_prefix(root).unwrap().to_str().unwrap().into(), text)])
        }
        Err(_) => read_directory(root, &entry.path()),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().flat_map(read_entry).collect()
}

#[test]
fn the_kernel_shows_the_whole_new_tree_after_each_update_among_concurrent_readers() {
    let create_tree = |number: usize| {
        let mut files = create_grid(6, 8);
        files.retain(|name, _| {
            !name.ends_with(&number.to_string()) && !name.starts_with(&format!("00{number}"))
        });
        files.values_mut().step_by(2).for_each(|text| *text = text.repeat(number + 1));
        files.insert(format!("00{number}"), "a file where other trees have a directory".into());
        files
    };
    let (source, directory) =
        (MemorySource::new((0..4).map(create_tree)), tempfile::tempdir().unwrap());
    let (runtime, root) = (tokio::runtime::Runtime::new().unwrap(), directory.path());
    let _mount = runtime
        .block_on(Mount::start_with_source(source.clone(), PREFIX, root, MountOptions::default()))
        .unwrap();
    std::thread::scope(|scope| {
        let updater = scope.spawn(|| {
            for number in (0..150).map(|step| step * 7 % 11 % 4) {
                update_mount(root, select_change(number)).unwrap();
                assert_eq!(read_directory(root, root), source.trees[number as usize]);
            }
        });
        let updater = Arc::new(updater);
        for updater in std::iter::repeat_n(updater, 2) {
            let trees = &source.trees;
            scope.spawn(move || {
                while !updater.is_finished() {
                    for (name, text) in read_directory(root, root) {
                        assert!(
                            trees.iter().any(|files| files.get(&name) == Some(&text)),
                            "{name}"
                        );
                    }
                }
            });
        }
    });
}
