//! Files with thousands of heads.

use std::collections::BTreeSet;

use super::*;

#[test]
fn index_space_is_linear_in_the_head_count() {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    let [first_bytes, .., all_bytes] = [0, 1, 2, 3].map(|batch| {
        for number in batch * 1000..(batch + 1) * 1000 {
            save_version(&catalog, number, "d/a", &[]);
        }
        catalog.write_checkpoint().unwrap();
        catalog.get_disk_bytes()
    });
    assert!(all_bytes < 5 * first_bytes, "first_bytes={first_bytes} all_bytes={all_bytes}");
}

#[test]
fn every_earlier_head_set_is_listed_while_heads_are_added_deleted_and_merged() {
    let (disk, mut rng) = (MemoryDisk::new(0), fastrand::Rng::with_seed(1));
    let (catalog, path) = (open_catalog(&disk, 1), FilePath::parse("d/a").unwrap());
    let (mut ids, mut heads, mut states) = (Vec::new(), BTreeSet::new(), Vec::new());
    for number in 0..1200 {
        let parent_count = if number % 600 < 580 { rng.usize(..3) / 2 } else { rng.usize(..64) };
        let mut parents = BTreeSet::from_iter(rng.choose_multiple(heads.clone(), parent_count));
        // A parent need not be a head.
        parents.extend(rng.choice(&ids).filter(|_| number % 5 == 0));
        let mut entry = create_entry("d/a", &Vec::from_iter(parents.clone()));
        entry.content = entry.content.filter(|_| parents.is_empty() || rng.bool());
        let record = create_record(number, vec![entry]);
        catalog.apply_change(&record).unwrap();
        ids.push(record.change.get_id().get_version_id(0));
        heads = heads.difference(&parents).chain(ids.last()).copied().collect();
        states.push((catalog.get_position().sequence, Vec::from_iter(heads.clone())));
        assert_eq!(catalog.get_head_ids(&path).unwrap(), states[number as usize].1);
    }
    assert!(states.iter().any(|(_, heads)| heads.len() > 200) && heads.len() == 1);
    catalog.write_checkpoint().unwrap();
    disk.close_handles();
    let catalog = open_catalog(&disk, 2);
    let query = ListQuery { limit: 1, includes_deleted: true, ..ListQuery::default() };
    for (sequence, expected_ids) in states {
        let files = catalog.list_files(&query, &|_| Some(sequence)).unwrap();
        assert_eq!(Vec::from_iter(files[0].0.iter().map(|head| head.id)), expected_ids);
    }
    let (log, _) = catalog.get_log(&path, u64::MAX, None, usize::MAX).unwrap();
    assert!(log.iter().rev().map(|version| version.id).eq(ids));
}
