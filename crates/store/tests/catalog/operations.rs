//! The marks of operations that take several changes.

use deltastore_model::{
    Layout, LogEntry, LogOperation, OPERATION_END_ATTRIBUTE, OPERATION_PART_ATTRIBUTE, PathRange,
};
use deltastore_store::{ChangeFilter, ChangePage};

use super::*;

/// The path, the idempotency key, the attribute and the time in minutes of a change.
type Step<'a> = (&'a str, &'a str, Option<(&'a str, &'a str)>, i64);

fn create_history(steps: &[Step]) -> Catalog {
    let (catalog, partition) =
        (open_catalog(&MemoryDisk::new(0), 1), Layout::compute_partition("d", PARTITION_COUNT));
    for &(path, key, attribute, time_minutes) in steps {
        let mut entry = create_entry(path, &[]);
        entry.attributes = BTreeMap::<String, String>::from_iter(
            attribute.map(|(name, value)| (name.into(), value.into())),
        )
        .into();
        let mut record = create_record(0, vec![entry.clone()]);
        let idempotency_key = IdempotencyKey::compute(key.as_bytes());
        let header = ChangeHeader { idempotency_key, ..record.change.get_header().clone() };
        record.change = Arc::new(Change::new(header, vec![entry]).unwrap());
        catalog.apply_change(&record).unwrap();
        let operations = vec![LogOperation::Number {
            id: record.change.get_id(),
            time_us: time_minutes * 60_000_000,
        }];
        let entry = LogEntry { previous: catalog.get_log_head(partition).unwrap(), operations };
        catalog.apply_log_entry(partition, &entry).unwrap();
    }
    catalog
}

fn search_page(
    catalog: &Catalog,
    prefix: &str,
    numbers: std::ops::Range<u64>,
    is_oldest_first: bool,
) -> ChangePage {
    let filter = ChangeFilter {
        depot: "d".into(),
        paths: [PathRange::for_prefix(prefix)].into_iter().collect(),
        author: None,
        times_us: i64::MIN..=i64::MAX,
        numbers,
        is_oldest_first,
        limit: 1,
        includes_operations: true,
    };
    catalog.search_changes(&filter).unwrap()
}

/// Returns `is_incomplete` of change `number`, and the count of its unfinished operations.
fn get_marks(catalog: &Catalog, number: u64) -> (bool, usize) {
    let page = search_page(catalog, "d/", 0..number + 1, false);
    (page.changes[0].is_incomplete, page.unfinished_operations.len())
}

#[test]
fn an_operation_stays_unfinished_after_its_timeout_until_its_own_end() {
    let catalog = create_history(&[
        ("d/a/1", "incomplete:", Some((OPERATION_PART_ATTRIBUTE, "x")), 0),
        ("d/b/2", "", Some((OPERATION_END_ATTRIBUTE, "y")), 60),
        ("d/a/3", "", None, 61),
        ("d/b/4", "incomplete:", Some((OPERATION_PART_ATTRIBUTE, "x")), 200),
        ("d/b/5", "", Some((OPERATION_END_ATTRIBUTE, "y x")), 200),
        ("d/a/inherited", "", Some((OPERATION_PART_ATTRIBUTE, "z")), 200),
        ("d/a/delayed", "incomplete:", Some((OPERATION_PART_ATTRIBUTE, "x")), 200),
    ]);
    let expected =
        [(true, 1), (true, 1), (false, 1), (true, 1), (false, 0), (false, 0), (false, 0)];
    assert_eq!(Vec::from_iter((1..8).map(|number| get_marks(&catalog, number))), expected);
    for (is_oldest_first, expected) in [(true, [1, 3, 5, 6, 7]), (false, [7, 6, 5, 3, 1])] {
        let (mut remaining, mut numbers) = (0..8, Vec::new());
        while !remaining.is_empty() {
            let page = search_page(&catalog, "d/a/", remaining, is_oldest_first);
            numbers.extend(page.changes.iter().map(|change| change.number));
            remaining = page.remaining;
        }
        assert_eq!(numbers, expected);
    }
}

#[test]
fn the_next_change_of_its_author_ends_an_operation_without_an_id() {
    let catalog = create_history(&[("d/1", "incomplete:", None, 0), ("d/2", "", None, 0)]);
    assert_eq!([1, 2].map(|number| get_marks(&catalog, number)), [(true, 0), (false, 0)]);
}
