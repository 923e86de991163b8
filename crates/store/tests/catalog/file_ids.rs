//! File ids, and the other fields of format 3.

use deltastore_model::{
    BranchMerge, Change, ChangeRecord, CopySource, Entry, FileId, FilePath, Origin, ShelfTarget,
    SourceTree, Stamp, VersionId,
};
use deltastore_runtime::MemoryDisk;
use deltastore_store::{Applied, Catalog};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::{create_entry, create_record, open_catalog, save_version};

fn get_id(record: &ChangeRecord, entry_index: usize) -> VersionId {
    record.change.get_id().get_version_id(entry_index)
}

fn create_copy(path: &str, source: &ChangeRecord, entry_index: usize) -> Entry {
    let (id, entries) = (get_id(source, entry_index), source.change.get_entries());
    let copied_from = Some(CopySource { path: entries[entry_index].path.clone(), id });
    Entry { copied_from, ..create_entry(path, &[]) }
}

fn get_file_id(catalog: &Catalog, id: VersionId) -> FileId {
    catalog.get_version(id).unwrap().unwrap().file_id
}

#[test]
fn file_ids_are_the_same_for_any_order_of_arrival() {
    let root = create_record(1, vec![create_entry("d/a", &[])]);
    let edit = create_record(2, vec![create_entry("d/a", &[get_id(&root, 0)])]);
    let deletion = Entry { content: None, ..create_entry("d/a", &[get_id(&edit, 0)]) };
    let rename = create_record(3, vec![deletion, create_copy("d/b", &edit, 0)]);
    let copy = create_record(4, vec![create_copy("d/c", &rename, 1)]);
    let (file_id, copy_id) = (FileId::from(get_id(&root, 0)), FileId::from(get_id(&copy, 0)));
    let (origin, source_file_id) = (Some(Origin::Merge), Some(file_id));
    let merge = Entry { origin, source_file_id, ..create_copy("d/next/b", &rename, 1) };
    let merge = create_record(5, vec![merge]);
    let records = [&root, &edit, &rename, &copy, &merge];
    for seed in 0..30 {
        let catalog = open_catalog(&MemoryDisk::new(0), 1);
        let (mut pending, mut random) = (records.to_vec(), SmallRng::seed_from_u64(seed));
        while !pending.is_empty() {
            pending.shuffle(&mut random);
            pending
                .retain(|record| !matches!(catalog.apply_change(record), Ok(Applied::Stored(_))));
        }
        let file_ids = records.map(|record| get_file_id(&catalog, get_id(record, 0)));
        assert_eq!(file_ids, [file_id, file_id, file_id, copy_id, file_id]);
        let renamed_ids = catalog.list_inherited_file_ids(&rename.change).unwrap();
        assert_eq!(renamed_ids.0, [(0, file_id), (1, file_id)]);
    }
}

#[test]
fn no_retry_removes_the_mark_of_a_forced_save() {
    let record = create_record(5, vec![create_entry("d/a", &[])]);
    let forced = Stamp { time_us: 7, is_forced: true, ..record.stamp.clone() };
    let retry = ChangeRecord { stamp: forced.clone(), ..record.clone() };
    for attempts in [[&record, &retry], [&retry, &record]] {
        let disk = MemoryDisk::new(0);
        let catalog = open_catalog(&disk, 1);
        attempts.iter().for_each(|attempt| drop(catalog.apply_change(attempt).unwrap()));
        catalog.sync().unwrap();
        disk.close_handles();
        let stamp = open_catalog(&disk, 2).get_stamp(record.change.get_id()).unwrap();
        assert_eq!(stamp.as_ref(), Some(&forced));
    }
}

#[test]
fn merges_and_shelves_are_stored_whole() {
    let disk = MemoryDisk::new(0);
    let catalog = open_catalog(&disk, 1);
    let parent = save_version(&catalog, 1, "d/a", &[]);
    let template = create_record(2, vec![create_entry("d/a", &[])]);
    let header = template.change.get_header();
    let [directory, destination] = ["d/main", "d/next"].map(|text| FilePath::parse(text).unwrap());
    let source = SourceTree { directory, number: 1, digest: Default::default() };
    let merge = BranchMerge { source, destination, destination_number: Some(1) };
    let shelved = Entry {
        path: FilePath::create_shelf_path("ann", header.idempotency_key, 0),
        origin: Some(Origin::Edit),
        shelf_target: Some(
            ShelfTarget { path: parent.entry.path, parents: vec![parent.id] }.into(),
        ),
        attributes: [("mode".into(), "755".into())].into_iter().collect(),
        ..create_entry("d/a", &[])
    };
    let changes = [(create_entry("d/next/a", &[]), Some(merge.into())), (shelved, None)];
    let records = changes.map(|(entry, merge)| {
        let change = Change::new_with_merge(header.clone(), vec![entry], merge).unwrap();
        let record = ChangeRecord { change: change.into(), stamp: template.stamp.clone() };
        catalog.apply_change(&record).unwrap();
        record
    });
    catalog.sync().unwrap();
    disk.close_handles();
    let catalog = open_catalog(&disk, 2);
    for record in records {
        assert_eq!(catalog.get_change(get_id(&record, 0)).unwrap(), Some(record));
    }
}
