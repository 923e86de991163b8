//! The catalog through its public interface.

mod branches;
mod depot_log;
mod faults;
mod file_ids;
mod fuzz;
mod long_histories;
mod many_heads;
mod model;
mod operations;
mod preparation;
mod trees;

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::limits::CHANGE_ENTRY_COUNT_MAX;
use deltastore_model::{
    Change, ChangeHeader, ChangeRecord, Content, ContentHash, Entry, FilePath, IdempotencyKey,
    PathPrefix, PathSet, Stamp, Version, VersionId,
};
use deltastore_runtime::MemoryDisk;
use deltastore_store::log::Log;
use deltastore_store::{
    Applied, Catalog, CatalogOptions, ListQuery, LogPosition, Result, StoreError,
};

const PARTITION_COUNT: usize = 3;
const METADATA_NAMES: [&str; 3] = ["", "layout", "layout/next"];
const OPTIONS: CatalogOptions = CatalogOptions {
    partition_count: PARTITION_COUNT,
    cache_bytes: 1 << 20,
    memtable_bytes: 1 << 20,
};

fn create_entry(path: &str, parents: &[VersionId]) -> Entry {
    let path = FilePath::parse(path).unwrap();
    let content = Some(Content { hash: ContentHash::compute(b"x"), size: 1 });
    Entry { parents: parents.to_vec(), content, ..Entry::new(path) }
}

fn create_record(number: u32, entries: Vec<Entry>) -> ChangeRecord {
    let header = ChangeHeader {
        idempotency_key: IdempotencyKey::compute(&number.to_le_bytes()),
        author: "author".into(),
        message: "\u{e9}".repeat(number as usize % 7 * 20).into(),
        authored_time_us: (number % 11 == 10).then_some(i64::from(number as i32)),
    };
    let stamp = Stamp { time_us: u64::from(number), site: "a".into(), is_forced: false };
    ChangeRecord { change: Arc::new(Change::new(header, entries).unwrap()), stamp }
}

/// Gives each version a file of its own.
fn list_versions(record: &ChangeRecord) -> impl Iterator<Item = Version> {
    (0..record.change.get_entries().len())
        .map(|entry_index| record.get_version(entry_index, &Default::default()))
}

fn scrub_catalog(catalog: &Catalog) -> Result<()> {
    let mut cursor = 0;
    while let Some(next) = catalog.scrub(cursor, 3000)? {
        cursor = next;
    }
    Ok(())
}

fn open_catalog(disk: &MemoryDisk, session: u64) -> Catalog {
    Catalog::open(disk.mount(), OPTIONS, session).unwrap()
}

fn save_version(catalog: &Catalog, number: u32, path: &str, parents: &[VersionId]) -> Version {
    let record = create_record(number, vec![create_entry(path, parents)]);
    assert_eq!(catalog.apply_change(&record).unwrap(), Applied::Stored(record.stamp.clone()));
    record.get_version(0, &catalog.list_inherited_file_ids(&record.change).unwrap())
}

#[test]
fn change_with_a_missing_parent_stores_nothing() {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    let (position, missing) = (catalog.get_position(), VersionId([9; 16]));
    let record = create_record(1, vec![create_entry("d/a", &[]), create_entry("d/b", &[missing])]);
    assert_eq!(catalog.apply_change(&record).unwrap(), Applied::MissingParents(vec![missing]));
    assert_eq!(catalog.get_position(), position);
    assert_eq!(catalog.get_version(record.change.get_id().get_version_id(0)).unwrap(), None);
}

#[test]
fn invalid_arguments_are_refused() {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    let other_file = save_version(&catalog, 1, "d/a", &[]);
    let mut record = create_record(2, vec![create_entry("d/b", &[other_file.id])]);
    assert!(matches!(catalog.apply_change(&record), Err(StoreError::InvalidInput(_))));
    record = create_record(3, vec![create_entry("d/b", &[])]);
    record.stamp.time_us = u64::MAX;
    assert!(matches!(catalog.apply_change(&record), Err(StoreError::InvalidInput(_))));
    assert!(matches!(catalog.summarize(3, 0..1), Err(StoreError::InvalidInput(_))));
}

#[test]
fn ids_with_the_same_index_prefix_are_distinct_versions() {
    // Found by a birthday search over `number`.
    const NUMBERS: [u32; 2] = [1_444_754, 1_477_661];
    let disk = MemoryDisk::new(0);
    let catalog = open_catalog(&disk, 1);
    let versions = NUMBERS.map(|number| save_version(&catalog, number, "d/a", &[]));
    assert_eq!(versions[0].id.0[..5], versions[1].id.0[..5]);
    let merge = save_version(&catalog, 1, "d/a", &[versions[0].id, versions[1].id]);
    let mut absent_id = versions[0].id;
    absent_id.0[15] ^= 1;
    disk.close_handles();
    let catalog = open_catalog(&disk, 2);
    for version in versions {
        assert_eq!(catalog.get_version(version.id).unwrap(), Some(version));
    }
    assert_eq!(catalog.get_version(absent_id).unwrap(), None);
    assert_eq!(catalog.get_head_ids(&merge.entry.path).unwrap(), [merge.id]);
}

#[test]
fn largest_change_is_stored_whole_or_not_at_all() {
    let entries = (0..CHANGE_ENTRY_COUNT_MAX).map(|index| create_entry(&format!("d/{index}"), &[]));
    let (record, disk) = (create_record(1, entries.collect()), MemoryDisk::new(0));
    let catalog = open_catalog(&disk, 1);
    disk.set_capacity(Some(1 << 20));
    assert!(matches!(catalog.apply_change(&record), Err(StoreError::Full)));
    assert_eq!(catalog.get_stamp(record.change.get_id()).unwrap(), None);
    disk.set_capacity(None);
    catalog.apply_change(&record).unwrap();
    catalog.sync().unwrap();
    disk.crash();
    let catalog = open_catalog(&disk, 2);
    for version in list_versions(&record) {
        assert_eq!(catalog.get_version(version.id).unwrap(), Some(version));
    }
    assert!(
        catalog.get_change(record.change.get_id().get_version_id(777)).unwrap() == Some(record)
    );
}

#[test]
fn positions_resolve_to_the_part_of_the_log_that_survived() {
    let disk = MemoryDisk::new(0);
    let catalog = open_catalog(&disk, 1);
    save_version(&catalog, 1, "d/a", &[]);
    catalog.sync().unwrap();
    let (early, snapshot) = (catalog.get_position(), disk.take_snapshot());
    save_version(&catalog, 2, "d/b", &[]);
    let late = catalog.get_position();
    disk.close_handles();
    let other_session = open_catalog(&disk, 2).get_position();

    disk.restore_snapshot(&snapshot);
    for session in [3, 4] {
        let catalog = open_catalog(&disk, session);
        save_version(&catalog, session as u32, "d/c", &[]);
        let resolved = [early, late, other_session, LogPosition::default()]
            .map(|position| catalog.resolve_position(position));
        assert_eq!(resolved, [early.sequence, early.sequence, 0, 0]);
        disk.close_handles();
    }
}

#[test]
fn arbitrary_cursors_give_no_other_file_and_no_recovery() {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    let versions: Vec<_> = (0..6)
        .map(|number| save_version(&catalog, number, ["d/a", "d/b"][number as usize % 2], &[]))
        .collect();
    let (path, end) = (&versions[1].entry.path, catalog.get_position().sequence);
    for cursor in (0..end + 9).chain([1 << 48, 1 << 63, u64::MAX]) {
        let (log, _) = catalog.get_log(path, u64::MAX, Some(cursor), 10).unwrap();
        assert!(log.iter().all(|version| version.entry.path == *path));
        catalog.list_changed_files(&PathSet::for_prefix(""), &cursor.into(), end, 10).unwrap();
        catalog.scan_contents(cursor, 10, &|_| true).unwrap();
        catalog.scrub(cursor, 100).unwrap();
    }
}

#[test]
fn full_disk_still_opens_and_serves_reads() {
    let disk = MemoryDisk::new(0);
    let catalog = open_catalog(&disk, 1);
    let version = save_version(&catalog, 1, "d/a", &[]);
    disk.close_handles();
    disk.set_capacity(Some(0));
    let catalog =
        Catalog::open(disk.mount(), CatalogOptions { memtable_bytes: 1, ..OPTIONS }, 2).unwrap();
    assert_eq!(catalog.get_head_ids(&version.entry.path).unwrap(), [version.id]);
    assert!(matches!(catalog.put_metadata("a", b"b"), Err(StoreError::Full)));
    disk.set_capacity(None);
    save_version(&catalog, 2, "d/a", &[version.id]);
}

#[test]
fn other_partition_count_rebuilds_the_timelines() {
    let disk = MemoryDisk::new(0);
    let catalog = open_catalog(&disk, 1);
    (0..9).for_each(|number| drop(save_version(&catalog, number, &format!("{number}/a"), &[])));
    catalog.write_checkpoint().unwrap();
    let catalog =
        Catalog::open(disk.mount(), CatalogOptions { partition_count: 1, ..OPTIONS }, 2).unwrap();
    assert_eq!(catalog.summarize(0, 0..u64::MAX).unwrap().count, 9);
}

#[test]
fn newer_format_version_is_refused() {
    let disk = MemoryDisk::new(0);
    let session_record = [1, 4, 0, 0, 0, 0, 0, 0, 0, 0];
    Log::open(disk.mount(), "catalog", 1 << 20, 0).unwrap().append(&[&session_record]).unwrap();
    let error = Catalog::open(disk.mount(), OPTIONS, 1).err().unwrap();
    assert!(error.to_string().contains("format_version=4"), "{error}");
}

#[test]
fn concurrent_listings_see_whole_changes() {
    let options = CatalogOptions { memtable_bytes: 8000, ..OPTIONS };
    let catalog = Catalog::open(MemoryDisk::new(0).mount(), options, 1).unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut parents = vec![Vec::new(); 20];
            for number in 0..500 {
                let entries = parents
                    .iter()
                    .zip(10..)
                    .map(|(parents, name)| create_entry(&format!("d/{name}"), parents));
                let record = create_record(number, entries.collect());
                catalog.apply_change(&record).unwrap();
                parents = list_versions(&record).map(|version| vec![version.id]).collect();
            }
        });
        while !writer.is_finished() {
            catalog.maintain().unwrap();
            let (query, as_of) =
                (ListQuery { limit: 100, ..Default::default() }, catalog.get_position().sequence);
            let files = catalog.list_files(&query, &|_| Some(as_of)).unwrap();
            let heads: Vec<_> = files.iter().flat_map(|heads| &heads.0).collect();
            assert!(heads.is_empty() || heads.len() == 20);
            assert!(heads.iter().all(|head| head.change_id == heads[0].change_id));
        }
    });
}

#[test]
fn scrub_from_inside_known_damage_asks_for_no_further_recovery() {
    let disk = MemoryDisk::new(0);
    let catalog = open_catalog(&disk, 1);
    (0..100).for_each(|number| drop(save_version(&catalog, number, &format!("d/{number}"), &[])));
    catalog.sync().unwrap();
    let cursor = catalog.scrub(0, 3000).unwrap().unwrap();
    let file = disk.mount().open_file("catalog-0000000000000000.log").unwrap();
    file.write_all_at(&[0; 1000], cursor - 500).unwrap();
    assert!(catalog.scrub(cursor, 3000).is_err());
    catalog.recover(2).unwrap();
    assert!(catalog.scrub(cursor, 3000).unwrap() > Some(cursor));
}
