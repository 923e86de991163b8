//! A change that was planned before other records arrived.

use deltastore_model::{Layout, LogEntry, LogOperation, PathRange};
use deltastore_store::NumberingQuery;

use super::*;

fn number_changes(catalog: &Catalog) -> u64 {
    let partition = Layout::compute_partition("d", PARTITION_COUNT);
    let query = NumberingQuery { limit: 100, ..Default::default() };
    let changes = catalog.plan_numbering(partition, &query).unwrap().changes;
    let operations = changes.iter().map(|&(id, time_us)| LogOperation::Number { id, time_us });
    let previous = catalog.get_log_head(partition).unwrap();
    let entry = LogEntry { previous, operations: operations.collect() };
    catalog.apply_log_entry(partition, &entry).unwrap();
    changes.len() as u64
}

/// Applies `late_records` between the preparation of `record`, if `is_prepared`, and its commit.
/// Returns every file's heads, the versions of `record`, and the irregular files.
fn apply_after(
    first: &ChangeRecord,
    late_records: &[ChangeRecord],
    record: &ChangeRecord,
    is_prepared: bool,
) -> impl PartialEq + std::fmt::Debug {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    catalog.apply_change(first).unwrap();
    let prepared = is_prepared.then(|| catalog.prepare_change(&record.change).unwrap().unwrap());
    late_records.iter().for_each(|late| drop(catalog.apply_change(late).unwrap()));
    let applied = catalog.apply_prepared_change(record, prepared).unwrap();
    assert_eq!(applied, Applied::Stored(record.stamp.clone()));
    let query = ListQuery { limit: 100, includes_deleted: true, ..Default::default() };
    let files = catalog.list_files(&query, &|_| Some(u64::MAX)).unwrap();
    let versions = late_records.iter().chain([record]).flat_map(list_versions);
    let versions = Vec::from_iter(versions.map(|version| catalog.get_version(version.id).unwrap()));
    let (number, paths) =
        (number_changes(&catalog), PathSet::from_iter([PathRange::for_prefix("d/")]));
    (files, versions, catalog.list_irregular_files("d", number, &paths).unwrap())
}

#[test]
fn prepared_change_has_the_effect_of_an_unprepared_one_whatever_came_between() {
    let first = create_record(1, vec![create_entry("d/a", &[])]);
    let parent = first.change.get_id().get_version_id(0);
    let entries = [("d/a", &[parent][..]), ("d/b", &[]), ("d/c/e", &[])];
    let record = create_record(2, entries.map(|(path, ids)| create_entry(path, ids)).into());
    let late_entries =
        [("d/other", &[][..]), ("d/A", &[parent]), ("d/b", &[]), ("d/b/f/g", &[]), ("d/c", &[])];
    let create_late = |(path, parents)| vec![create_record(3, vec![create_entry(path, parents)])];
    for late in late_entries.map(create_late).into_iter().chain([vec![], vec![record.clone()]]) {
        let [prepared, plain] = [true, false].map(|flag| apply_after(&first, &late, &record, flag));
        assert_eq!(prepared, plain, "{late:?}");
    }
}

#[test]
fn prepared_change_does_not_take_the_id_prefix_of_a_later_version() {
    // The colliding ids of `ids_with_the_same_index_prefix_are_distinct_versions`.
    let [late, record] =
        [1_444_754, 1_477_661].map(|n| create_record(n, vec![create_entry("d/a", &[])]));
    let (first, late) = (create_record(1, vec![create_entry("d/z", &[])]), [late]);
    let [prepared, plain] = [true, false].map(|flag| apply_after(&first, &late, &record, flag));
    assert_eq!(prepared, plain);
}
