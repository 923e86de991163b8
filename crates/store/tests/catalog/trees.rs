//! Trees, differences and lists of changes, against a model that replays the numbered changes.

use std::collections::BTreeSet;

use deltastore_model::{Layout, LogEntry, LogOperation, PathRange};
use deltastore_store::{ChangeFilter, ComparisonPage, ComparisonQuery, FileSelection};
use rand::prelude::*;

use super::*;

type Tree = BTreeMap<String, Vec<VersionId>>;
type Difference = BTreeMap<String, [Vec<VersionId>; 2]>;

fn number_changes(catalog: &Catalog, records: &[ChangeRecord]) {
    let partition = Layout::compute_partition("d", PARTITION_COUNT);
    let create_operation = |(record, number): (&ChangeRecord, i64)| LogOperation::Number {
        id: record.change.get_id(),
        time_us: number / 2,
    };
    let operations = records.iter().zip(1..).map(create_operation).collect();
    let entry = LogEntry { previous: catalog.get_log_head(partition).unwrap(), operations };
    catalog.apply_log_entry(partition, &entry).unwrap();
}

/// Returns changes with forks, merges and extra roots, parents first.
fn generate_history(random: &mut StdRng) -> Vec<ChangeRecord> {
    let mut versions = BTreeMap::<String, Vec<VersionId>>::new();
    let generate_change = |number| {
        let paths: BTreeSet<_> = (0..random.random_range(1..6))
            .map(|_| format!("d/{}/F{}", random.random_range(0..3), random.random_range(0..4)))
            .collect();
        let generate_entry = |path: String| {
            let recent = versions.get(&path).into_iter().flatten().rev().take(3);
            create_entry(
                &path,
                &Vec::from_iter(recent.copied().filter(|_| random.random_bool(0.6))),
            )
        };
        let record = create_record(number, paths.into_iter().map(generate_entry).collect());
        for version in list_versions(&record) {
            versions.entry(version.entry.path.to_string()).or_default().push(version.id);
        }
        record
    };
    (0..60).map(generate_change).collect()
}

/// Applies `records` in a random order that keeps parents first.
fn apply_shuffled(catalog: &Catalog, records: &[ChangeRecord], random: &mut StdRng) {
    let mut pending = records.to_vec();
    while !pending.is_empty() {
        pending.shuffle(random);
        pending.retain(|record| !matches!(catalog.apply_change(record), Ok(Applied::Stored(_))));
    }
}

fn replay_tree(records: &[ChangeRecord], prefix: &PathPrefix) -> Tree {
    let mut tree = Tree::new();
    for Version { id, entry, .. } in records.iter().flat_map(list_versions) {
        if prefix.matches(&entry.path) {
            let heads = tree.entry(entry.path.to_string()).or_default();
            heads.retain(|head| !entry.parents.contains(head));
            heads.push(id);
        }
    }
    tree
}

fn read_pages(
    catalog: &Catalog,
    prefix: &str,
    numbers: [u64; 2],
    limit: usize,
) -> Vec<ComparisonPage> {
    let (mut pages, mut cursor) = (Vec::new(), None);
    while pages.is_empty() || cursor.is_some() {
        let (prefix, selection) =
            (PathPrefix::parse(prefix).unwrap(), FileSelection::Changed(cursor));
        let page =
            catalog.compare_trees(&ComparisonQuery { prefix, numbers, selection, limit }).unwrap();
        cursor = page.next_cursor.clone();
        pages.push(page);
    }
    pages
}

fn collect_difference(pages: Vec<ComparisonPage>) -> Difference {
    let mut difference = Difference::new();
    for file in pages.into_iter().flat_map(|page| page.files) {
        let path = file.iter().flatten().next().unwrap().entry.path.to_string();
        let ids = file.map(|heads| heads.iter().map(|head| head.id).collect());
        assert_eq!(difference.insert(path, ids), None, "a file is listed twice");
    }
    difference
}

fn create_filter(prefix: &str, last_number: u64, is_oldest_first: bool) -> ChangeFilter {
    ChangeFilter {
        depot: "d".into(),
        paths: [PathRange::for_prefix(prefix)].into_iter().collect(),
        author: None,
        times_us: i64::MIN..=i64::MAX,
        numbers: 0..last_number + 1,
        is_oldest_first,
        limit: 7,
        includes_operations: false,
    }
}

fn search_numbers(catalog: &Catalog, mut filter: ChangeFilter) -> Vec<u64> {
    let mut numbers = Vec::new();
    while !filter.numbers.is_empty() {
        let page = catalog.search_changes(&filter).unwrap();
        numbers.extend(page.changes.iter().map(|change| change.number));
        filter.numbers = page.remaining;
    }
    numbers
}

#[test]
fn answers_do_not_depend_on_the_order_of_application() {
    for seed in 0..30 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (catalog, records) = (open_catalog(&MemoryDisk::new(0), 1), generate_history(random));
        apply_shuffled(&catalog, &records, random);
        // The last changes stay without a number.
        number_changes(&catalog, &records[..50]);
        for text in ["d/", "d/1/", "d/2/f3"].repeat(10) {
            let prefix = PathPrefix::parse(text).unwrap();
            let numbers = [(); 2].map(|()| random.random_range(0..=55u64).saturating_sub(5));
            let trees = numbers.map(|number| replay_tree(&records[..number as usize], &prefix));
            let get_heads = |path: &String| {
                (
                    path.clone(),
                    trees.each_ref().map(|tree| tree.get(path).cloned().unwrap_or_default()),
                )
            };
            let mut expected: Difference =
                trees.iter().flat_map(Tree::keys).map(get_heads).collect();
            expected.retain(|_, [from, to]| from != to);
            let pages = read_pages(&catalog, text, numbers, random.random_range(1..8));
            assert_eq!(collect_difference(pages), expected, "seed={seed} numbers={numbers:?}");

            let mut filter = create_filter(text, 50, random.random());
            filter.times_us = random.random_range(0..15)..=random.random_range(10..30);
            let is_selected = |number: &u64| {
                let mut entries = records[*number as usize - 1].change.get_entries().iter();
                filter.times_us.contains(&(*number as i64 / 2))
                    && entries.any(|entry| prefix.matches(&entry.path))
            };
            let mut expected: Vec<_> = (1..=50).filter(is_selected).collect();
            if !filter.is_oldest_first {
                expected.reverse();
            }
            assert_eq!(search_numbers(&catalog, filter), expected, "seed={seed}");
        }
    }
}

#[test]
fn number_that_is_not_applied_is_not_found() {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    save_version(&catalog, 1, "d/a", &[]);
    let (prefix, selection) = (PathPrefix::parse("d/").unwrap(), FileSelection::Changed(None));
    let query = ComparisonQuery { prefix, numbers: [0, 1], selection, limit: 1 };
    assert!(matches!(catalog.compare_trees(&query), Err(StoreError::NotFound)));
    let filter = create_filter("d/", 1, true);
    assert!(matches!(catalog.search_changes(&filter), Err(StoreError::NotFound)));
}

/// A page examines a bounded number of items, fewer than this depot has files and changes.
#[test]
fn small_answers_take_one_page_in_a_large_depot() {
    const CHANGE_COUNT: u64 = 40_000;
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    let create_change = |number: u32| {
        let directory = if number % 10_000 == 2 { "rare" } else { "busy" };
        create_record(number, vec![create_entry(&format!("d/{directory}/{number}"), &[])])
    };
    let records: Vec<_> = (1..=CHANGE_COUNT as u32).map(create_change).collect();
    records.iter().for_each(|record| drop(catalog.apply_change(record).unwrap()));
    records.chunks(1000).for_each(|records| number_changes(&catalog, records));
    for (prefix, numbers, expected_count) in
        [("d/", [110, 100], 10), ("d/rare/", [1, CHANGE_COUNT], 4)]
    {
        let pages = read_pages(&catalog, prefix, numbers, 1000);
        assert_eq!((pages.len(), pages[0].files.len()), (1, expected_count));
    }
    for is_oldest_first in [false, true] {
        let filter = create_filter("d/rare/", CHANGE_COUNT, is_oldest_first);
        let page = catalog.search_changes(&filter).unwrap();
        assert_eq!((page.changes.len(), page.remaining.is_empty()), (4, true));
    }
}

#[test]
fn stamp_digest_of_a_number_depends_only_on_the_stamps_up_to_it() {
    let random = &mut StdRng::seed_from_u64(1);
    let (mut records, disk) = (generate_history(random), MemoryDisk::new(0));
    let create_replica = |disk: &MemoryDisk, records: &[ChangeRecord], random: &mut StdRng| {
        let catalog = open_catalog(disk, 1);
        apply_shuffled(&catalog, records, random);
        number_changes(&catalog, records);
        catalog
    };
    let list_digests = |catalog: &Catalog| {
        Vec::from_iter((0..=60).map(|number| catalog.get_tree_digests("d", number).unwrap()))
    };
    let catalog = create_replica(&disk, &records, random);
    for _ in 0..40 {
        let (index, before) = (random.random_range(1..60), list_digests(&catalog));
        let stamp = &mut records[index].stamp;
        match stamp.is_forced {
            false => stamp.is_forced = true,
            true => stamp.site = format!("A{}", stamp.site.replace('a', "")).into(),
        }
        let Applied::Stored(stamp) = catalog.apply_change(&records[index]).unwrap() else {
            panic!()
        };
        let is_lowered = stamp == records[index].stamp;
        records[index].stamp = stamp;
        let after = list_digests(&catalog);
        assert!((0..=60).all(|n| (before[n] != after[n]) == (is_lowered && n > index)));
        assert_eq!(after, list_digests(&create_replica(&MemoryDisk::new(0), &records, random)));
    }
    let expected = list_digests(&catalog);
    catalog.sync().unwrap();
    drop(catalog);
    assert_eq!(list_digests(&open_catalog(&disk, 2)), expected);
}
