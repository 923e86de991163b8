//! The cost of queries after a long history, counted in reads of the disk.

use deltastore_model::{ErrorCode, PathRange};
use deltastore_store::{ChangeFilter, ComparisonQuery, FileSelection};
use rand::prelude::*;

use super::branches::{
    append_entry, create_number_operation, create_request, create_unchecked_operation, get_refusal,
    plan_operation,
};
use super::*;

struct History {
    disk: MemoryDisk,
    catalog: Catalog,
    last_key: u32,
}

impl History {
    /// Without a cache, each use of a checkpointed index reads the disk.
    fn new() -> Self {
        let (disk, options) = (MemoryDisk::new(0), CatalogOptions { cache_bytes: 0, ..OPTIONS });
        Self { catalog: Catalog::open(disk.mount(), options, 1).unwrap(), disk, last_key: 0 }
    }

    fn save_entries(&mut self, entries: Vec<Entry>) -> ChangeRecord {
        self.last_key += 1;
        let record = create_record(self.last_key, entries);
        assert!(matches!(self.catalog.apply_change(&record).unwrap(), Applied::Stored(_)));
        record
    }

    fn number_change(&self, record: &ChangeRecord) {
        append_entry(&self.catalog, vec![create_number_operation(record)]);
    }

    fn save_numbered(&mut self, entries: impl IntoIterator<Item = Entry>) -> Vec<Version> {
        let record = self.save_entries(entries.into_iter().collect());
        self.number_change(&record);
        list_versions(&record).collect()
    }

    /// Saves `count` versions of `path` in series, without numbers.
    fn save_chain(&mut self, path: &str, count: usize) -> Vec<ChangeRecord> {
        let mut records = Vec::new();
        for _ in 0..count {
            let parents = Vec::from_iter(records.last().map(get_first_id));
            records.push(self.save_entries(vec![create_entry(path, &parents)]));
        }
        records
    }

    /// Saves `count` files in `directory`, and deletes them.
    fn delete_files(&mut self, directory: &str, count: usize) {
        let paths = (0..count).map(|index| format!("{directory}/{index}"));
        let versions = self.save_numbered(paths.map(|path| create_entry(&path, &[])));
        self.save_numbered(versions.iter().map(|version| Entry {
            parents: vec![version.id],
            ..Entry::new(version.entry.path.clone())
        }));
    }

    fn create_branches(&self, source: &str, count: u32) {
        for index in 0..count {
            let request = create_request(index, source, &format!("d/task/{index}"));
            append_entry(&self.catalog, vec![plan_operation(&self.catalog, &request)]);
        }
    }

    fn count_reads<T>(&self, query: impl FnOnce() -> T) -> (T, u64) {
        let start_count = self.disk.get_read_count();
        (query(), self.disk.get_read_count() - start_count)
    }

    /// Returns the ids of the heads in the first page of `d/main` at `number`.
    fn list_head_ids(&self, number: u64) -> Vec<VersionId> {
        let (prefix, selection) =
            (PathPrefix::from_folded("d/main/"), FileSelection::Changed(None));
        let query = ComparisonQuery { prefix, numbers: [0, number], selection, limit: 1000 };
        let files = self.catalog.compare_trees(&query).unwrap().files;
        files.iter().flatten().flatten().map(|head| head.id).collect()
    }

    fn create_filter(&self, paths: PathSet) -> ChangeFilter {
        ChangeFilter {
            depot: "d".into(),
            paths,
            author: None,
            times_us: i64::MIN..=i64::MAX,
            numbers: 1..self.catalog.list_last_numbers().unwrap()["d"] + 1,
            is_oldest_first: false,
            limit: 1000,
            includes_operations: false,
        }
    }
}

fn get_first_id(record: &ChangeRecord) -> VersionId {
    record.change.get_id().get_version_id(0)
}

/// Returns the reads of an early tree, whose change or branch is the last that the catalog stores.
fn count_reads_of_early_tree(version_count: usize, is_branch: bool) -> u64 {
    let mut history = History::new();
    let records = history.save_chain("d/main/a", version_count);
    history.number_change(&records[0]);
    match is_branch {
        true => history.create_branches("d/main", 1),
        false => drop(history.save_numbered([create_entry("d/other", &[])])),
    }
    records[1..].iter().for_each(|record| history.number_change(record));
    let (ids, read_count) = history.count_reads(|| history.list_head_ids(3));
    assert_eq!(ids, [get_first_id(&records[1])]);
    read_count
}

#[test]
fn late_arrival_of_a_branch_adds_no_reads_to_an_early_tree() {
    assert_eq!(count_reads_of_early_tree(500, true), count_reads_of_early_tree(2, true));
}

#[test]
fn late_arrival_of_a_change_adds_logarithmic_reads_to_an_early_tree() {
    let read_counts = [50, 500].map(|count| count_reads_of_early_tree(count, false));
    assert!(read_counts[1] < 2 * read_counts[0], "read_counts={read_counts:?}");
}

#[test]
fn long_chains_between_forks_give_the_heads_and_conflicts_of_every_number() {
    for seed in 0..20 {
        let (mut history, random) = (History::new(), &mut StdRng::seed_from_u64(seed));
        let (path, mut ids, mut pending) = ("d/main/a", Vec::new(), Vec::new());
        for size in 0..150 {
            let parents = match random.random_bool(0.05) {
                true => Vec::from_iter(ids.choose(random).copied()),
                false => history.catalog.get_head_ids(&FilePath::parse(path).unwrap()).unwrap(),
            };
            let content = Some(Content { hash: ContentHash::compute(&[size]), size: 1 });
            let record =
                history.save_entries(vec![Entry { content, ..create_entry(path, &parents) }]);
            ids.push(get_first_id(&record));
            pending.push((record, parents));
        }
        history.save_numbered([create_entry("d/other", &[])]);
        let (mut numbered_ids, mut trees) = (Vec::new(), vec![Vec::new()]);
        while pending.len() > 20 {
            let is_ready =
                |&index: &usize| pending[index].1.iter().all(|id| numbered_ids.contains(id));
            let index = (0..pending.len()).filter(is_ready).choose(random).unwrap();
            let ((record, parents), mut heads) =
                (pending.remove(index), trees.last().unwrap().clone());
            history.number_change(&record);
            numbered_ids.push(get_first_id(&record));
            heads.retain(|id| !parents.contains(id));
            heads.push(get_first_id(&record));
            trees.push(heads);
        }
        for (number, heads) in (1..).zip(trees) {
            assert_eq!(history.list_head_ids(number), heads, "seed={seed} number={number}");
            let defect = history.catalog.find_tree_defect(&PathPrefix::from_folded("d/"), number);
            assert_eq!(defect.unwrap().is_some(), heads.len() > 1, "seed={seed} number={number}");
        }
    }
}

#[test]
fn deleted_directory_adds_no_reads_to_branches_and_changes() {
    let count_reads = |file_count| {
        let mut history = History::new();
        history.save_numbered([create_entry("d/main/readme", &[])]);
        history.delete_files("d/main/art", file_count);
        let ((), branch_reads) = history.count_reads(|| history.create_branches("d/main", 5));
        // The second selection has only a part of each branch.
        let parts = (0..5).map(|index| PathRange {
            start: format!("d/task/{index}/").into(),
            end: format!("d/task/{index}/s").into(),
        });
        let search_reads = [PathSet::for_prefix("d/task/"), parts.collect()].map(|paths| {
            let filter = ChangeFilter { limit: 5, ..history.create_filter(paths) };
            let (page, read_count) =
                history.count_reads(|| history.catalog.search_changes(&filter));
            assert_eq!(page.unwrap().changes.len(), 5);
            read_count
        });
        (branch_reads, search_reads)
    };
    assert_eq!(count_reads(1000), count_reads(100));
}

#[test]
fn deleted_directory_adds_no_reads_to_the_search_for_a_live_file() {
    let count_reads = |file_count| {
        let mut history = History::new();
        history.save_numbered([create_entry("d/main/readme", &[])]);
        history.delete_files("d/main/art", file_count);
        let find = |prefix| history.catalog.find_live_file("d", 3, &PathSet::for_prefix(prefix));
        let (path, read_count) = history.count_reads(|| find("d/main/").unwrap());
        assert_eq!(path.as_deref(), Some("d/main/readme"));
        assert_eq!(find("d/main/art/").unwrap(), None);
        read_count
    };
    let read_counts = [200, 2000].map(count_reads);
    assert!(read_counts[1] < 2 * read_counts[0], "read_counts={read_counts:?}");
}

#[test]
fn page_of_changes_ends_after_many_deleted_files() {
    let mut history = History::new();
    history.save_numbered([create_entry("d/main/readme", &[])]);
    history.delete_files("d/main/art", 2000);
    history.create_branches("d/main", 25);
    let ranges = (0..25).map(|index| PathRange::for_prefix(&format!("d/task/{index}/art/")));
    let filter = history.create_filter(ranges.collect());
    let page = history.catalog.search_changes(&filter).unwrap();
    assert!(page.changes.is_empty() && page.remaining.end < filter.numbers.end);
    assert!(!page.remaining.is_empty());
    let filter = ChangeFilter { numbers: page.remaining, ..filter };
    assert!(history.catalog.search_changes(&filter).unwrap().remaining.is_empty());
}

#[test]
fn source_with_its_destination_and_a_branch_is_refused() {
    let mut history = History::new();
    history.save_numbered([create_entry("d/a", &[])]);
    history.create_branches("d", 1);
    let error = get_refusal(&history.catalog, &create_request(1, "d", "d/task/1"));
    assert_eq!(error.code, ErrorCode::InvalidRequest);
    assert!(error.message.contains("would double"), "{error}");
}

#[test]
fn nested_branches_of_an_earlier_release_add_no_reads_to_checks() {
    let count_reads = |branch_count| {
        let mut history = History::new();
        history.save_numbered([create_entry("d/main/a", &[])]);
        for index in 0..branch_count {
            let request = create_request(index, "d/main", &format!("d/main/release-{index}"));
            let operation = create_unchecked_operation(&history.catalog, &request);
            append_entry(&history.catalog, vec![operation]);
        }
        let (catalog, prefix) = (&history.catalog, PathPrefix::from_folded("d/"));
        catalog.write_checkpoint().unwrap();
        let path = FilePath::parse("d/main/release-2/release-0/a").unwrap();
        assert_eq!(catalog.get_heads(&path).unwrap().len(), 1);
        let check_tree = || {
            plan_operation(catalog, &create_request(0, "d/main", "d/copy"));
            assert_eq!(
                catalog.find_tree_defect(&prefix, u64::from(branch_count) + 1).unwrap(),
                None
            );
        };
        history.count_reads(check_tree).1
    };
    let read_counts = [3, 10].map(count_reads);
    assert!(read_counts[1] < 2 * read_counts[0], "read_counts={read_counts:?}");
}

#[test]
fn search_for_inheritors_reads_each_branch_once_and_ends_at_its_limit() {
    let mut history = History::new();
    let records = history.save_chain("d/main/a", 50);
    records.iter().for_each(|record| history.number_change(record));
    history.save_numbered([create_entry("d/main/b", &[])]);
    history.create_branches("d/main", 50);
    let sequences = 0..history.catalog.get_position().sequence;
    let search =
        |sequences| history.catalog.scan_versions_with_inheritors(sequences, 80, &|_| true);
    let (page, read_count) = history.count_reads(|| search(sequences.clone()));
    let (versions, next) = page.unwrap();
    assert_eq!(versions.len(), 100);
    assert!(read_count < 1000, "read_count={read_count}");
    assert_eq!(search(next..sequences.end).unwrap().0.len(), 51);
}

#[test]
fn resolved_conflicts_add_no_reads_to_branches_and_tags() {
    let count_reads = |file_count| {
        let mut history = History::new();
        let paths = Vec::from_iter((0..file_count).map(|index| format!("d/main/{index}")));
        let [left, right] = [(); 2]
            .map(|()| history.save_numbered(paths.iter().map(|path| create_entry(path, &[]))));
        history.save_numbered(
            left.iter()
                .zip(&right)
                .map(|(left, right)| create_entry(left.entry.path.as_str(), &[left.id, right.id])),
        );
        let check_tree = || {
            history.create_branches("d/main", 1);
            let files = history.catalog.list_irregular_files("d", 4, &PathSet::for_prefix("d/"));
            assert_eq!(files.unwrap(), Some(Vec::new()));
        };
        history.count_reads(check_tree).1
    };
    assert_eq!(count_reads(500), count_reads(50));
}
