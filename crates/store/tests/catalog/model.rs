//! A naive catalog, and the comparison of every query with it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use deltastore_model::{
    ChangeRecord, Entry, FileHeads, FilePath, InheritedFileIds, Layout, ParentFile, Partition,
    PathPrefix, PathSet, Version,
};
use deltastore_store::{Catalog, ChangeKey, ListQuery, Result, Summary};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::PARTITION_COUNT;

const PREFIXES: [&str; 6] = ["", "a", "art/", "ART/f1", "b", "none/"];

#[derive(Clone)]
pub enum Operation {
    Apply(ChangeRecord),
    PutMetadata(String, Vec<u8>),
}

/// The successful operations in order, each with the catalog's sequence after it.
#[derive(Clone, Default)]
pub struct Model {
    pub operations: Vec<(u64, Operation)>,
}

fn find_heads<'a>(versions: &[&'a Version]) -> Vec<&'a Version> {
    let parents: BTreeSet<_> = versions.iter().flat_map(|version| &version.entry.parents).collect();
    versions.iter().copied().filter(|version| !parents.contains(&version.id)).collect()
}

fn sort_heads(mut heads: Vec<&Version>) -> FileHeads {
    heads.sort_by_key(|version| version.id);
    FileHeads(heads.into_iter().cloned().collect())
}

fn get_partition(path: &FilePath) -> Partition {
    Layout::compute_partition(path.get_depot(), PARTITION_COUNT)
}

impl Model {
    /// Returns the changes in applied order, with their smallest stamps.
    pub fn list_changes(&self) -> Vec<(u64, ChangeRecord)> {
        let (mut changes, mut indexes) = (Vec::new(), BTreeMap::new());
        for (sequence, operation) in &self.operations {
            let Operation::Apply(record) = operation else { continue };
            let index = *indexes.entry(record.change.get_id()).or_insert_with(|| {
                changes.push((*sequence, record.clone()));
                changes.len() - 1
            });
            changes[index].1.stamp = changes[index].1.stamp.clone().min(record.stamp.clone());
        }
        changes
    }

    pub fn list_versions(&self) -> Vec<(u64, Version)> {
        let (mut versions, mut files) = (Vec::new(), BTreeMap::<_, ParentFile>::new());
        for (sequence, record) in self.list_changes() {
            let entries = record.change.get_entries();
            let list_parents =
                |entry: &Entry| Vec::from_iter(entry.parents.iter().map(|id| files[id]));
            let parents = Vec::from_iter(entries.iter().map(list_parents));
            let file_ids = InheritedFileIds::derive(entries, |index| &parents[index]);
            for version in (0..entries.len()).map(|index| record.get_version(index, &file_ids)) {
                let (file_id, is_deletion) = (version.file_id, version.entry.content.is_none());
                files.insert(version.id, ParentFile { file_id, is_deletion });
                versions.push((sequence, version));
            }
        }
        versions
    }

    /// Panics if a query gives another answer than the model, and returns its error if it fails.
    pub fn check_catalog(&self, catalog: &Catalog, random: &mut SmallRng) -> Result<()> {
        let (changes, versions) = (self.list_changes(), self.list_versions());
        let mut choose_sequence =
            || self.operations.choose(random).map_or(0, |(sequence, _)| *sequence);
        let (after, as_of) = (choose_sequence(), choose_sequence());
        let checker = Checker { catalog, changes, versions, limit: random.random_range(1..20) };
        let prefix = PathPrefix::parse(PREFIXES.choose(random).unwrap()).unwrap();
        checker.check_records()?;
        checker.check_files(as_of)?;
        checker.check_listing(prefix.clone(), as_of, random)?;
        checker.check_feed(&prefix, after.min(as_of), as_of)?;
        checker.check_contents()?;
        checker.check_timeline(random)?;
        let mut metadata = BTreeMap::new();
        for (_, operation) in &self.operations {
            if let Operation::PutMetadata(name, value) = operation {
                metadata.insert(name.as_str(), value);
            }
        }
        for name in crate::METADATA_NAMES {
            assert_eq!(catalog.get_metadata(name)?.as_ref(), metadata.get(name).copied());
        }
        Ok(())
    }
}

struct Checker<'a> {
    catalog: &'a Catalog,
    changes: Vec<(u64, ChangeRecord)>,
    versions: Vec<(u64, Version)>,
    limit: usize,
}

impl Checker<'_> {
    fn group_by_file(&self, as_of: u64) -> BTreeMap<&str, Vec<&Version>> {
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for (_, version) in self.versions.iter().filter(|(sequence, _)| *sequence <= as_of) {
            files.entry(version.entry.path.get_folded()).or_default().push(version);
        }
        files
    }

    fn check_records(&self) -> Result<()> {
        for (_, version) in &self.versions {
            assert_eq!(self.catalog.get_version(version.id)?.as_ref(), Some(version));
        }
        for (_, record) in &self.changes {
            let id = record.change.get_id();
            let last_version_id = id.get_version_id(record.change.get_entries().len() - 1);
            assert_eq!(self.catalog.get_change(last_version_id)?.as_ref(), Some(record));
            assert_eq!(self.catalog.get_stamp(id)?.as_ref(), Some(&record.stamp));
        }
        Ok(())
    }

    fn check_files(&self, as_of: u64) -> Result<()> {
        let earlier_files = self.group_by_file(as_of);
        for (folded_path, versions) in self.group_by_file(u64::MAX) {
            let (path, heads) = (&versions[0].entry.path, sort_heads(find_heads(&versions)).0);
            assert_eq!(self.catalog.get_heads(path)?, heads);
            assert!(
                self.catalog.get_head_ids(path)?.into_iter().eq(heads.iter().map(|head| head.id))
            );
            let (mut log, mut cursor) = self.catalog.get_log(path, as_of, None, self.limit)?;
            while cursor.is_some() {
                let page = self.catalog.get_log(path, as_of, cursor, self.limit)?;
                assert!(!page.0.is_empty());
                log.extend(page.0);
                cursor = page.1;
            }
            assert!(
                log.iter().rev().eq(earlier_files.get(folded_path).into_iter().flatten().copied())
            );
        }
        Ok(())
    }

    fn check_listing(&self, prefix: PathPrefix, as_of: u64, random: &mut SmallRng) -> Result<()> {
        let mut query = ListQuery {
            prefix,
            after: None,
            limit: self.limit,
            includes_deleted: random.random(),
            ..ListQuery::default()
        };
        let skipped_partition = random.random_range(0..2 * PARTITION_COUNT as Partition);
        let mut expected = Vec::new();
        for versions in self.group_by_file(as_of).values() {
            let path = &versions[0].entry.path;
            let heads = sort_heads(find_heads(versions));
            let is_listed = !heads.0.is_empty() && (query.includes_deleted || !heads.is_deleted());
            if is_listed && query.prefix.matches(path) && get_partition(path) != skipped_partition {
                expected.push(heads);
            }
        }
        for expected_page in expected.chunks(self.limit).chain([[].as_slice()]) {
            let page = self.catalog.list_files(&query, &|partition| {
                (partition != skipped_partition).then_some(as_of)
            })?;
            assert_eq!(page, expected_page, "{query:?}");
            query.after = page.last().map(|heads| heads.get_path().get_folded().into());
        }
        Ok(())
    }

    fn check_feed(&self, prefix: &PathPrefix, mut after: u64, as_of: u64) -> Result<()> {
        let (earlier_files, mut expected) = (self.group_by_file(after), Vec::new());
        for (folded_path, versions) in self.group_by_file(as_of) {
            if earlier_files.get(folded_path) != Some(&versions)
                && prefix.matches(&versions[0].entry.path)
            {
                expected.push(sort_heads(find_heads(&versions)));
            }
        }
        let mut files = Vec::new();
        let paths = PathSet::for_prefix(prefix.as_str());
        while after != as_of {
            let page = self.catalog.list_changed_files(&paths, &after.into(), as_of, self.limit)?;
            assert!(page.0.len() <= self.limit && page.1.sequence > after);
            files.extend(page.0);
            after = page.1.sequence;
        }
        files
            .sort_by(|left, right| left.get_path().get_folded().cmp(right.get_path().get_folded()));
        assert_eq!(files, expected);
        Ok(())
    }

    fn check_contents(&self) -> Result<()> {
        let (mut references, mut after, mut is_done) = (Vec::new(), 0, false);
        while !is_done {
            let page = self.catalog.scan_contents(after, self.limit, &|key| key.0[0] % 3 > 0)?;
            references.extend(
                page.0
                    .iter()
                    .map(|found| (found.key, found.content, found.partition, found.first_parent)),
            );
            (after, is_done) = (page.1, page.2);
        }
        let entries = self.versions.iter().map(|(_, version)| &version.entry);
        let expected = entries.filter(|entry| entry.storage_key.0[0] % 3 > 0).filter_map(|entry| {
            Some((
                entry.storage_key,
                entry.content?,
                get_partition(&entry.path),
                entry.parents.first().copied(),
            ))
        });
        assert_eq!(references, expected.collect::<Vec<_>>());
        Ok(())
    }

    fn list_keys(&self, partition: Partition, times_us: &Range<u64>) -> Vec<ChangeKey> {
        let records = self.changes.iter().map(|(_, record)| record).filter(|record| {
            get_partition(&record.change.get_entries()[0].path) == partition
                && times_us.contains(&record.stamp.time_us)
        });
        let mut keys: Vec<_> = records
            .map(|record| ChangeKey { id: record.change.get_id(), stamp: record.stamp.clone() })
            .collect();
        keys.sort_by_key(|key| (key.stamp.time_us, key.id));
        keys
    }

    fn check_timeline(&self, random: &mut SmallRng) -> Result<()> {
        for partition in 0..PARTITION_COUNT as Partition {
            let mut choose_time = || {
                let time_us =
                    self.changes.choose(random).map_or(0, |(_, record)| record.stamp.time_us);
                time_us & u64::MAX << [0, 0, 4, 8, 12, 32][random.random_range(0..6)]
            };
            let times = [choose_time(), choose_time()];
            for times_us in
                [0..u64::MAX, times[0]..times[1], times[1]..times[0], times[0]..u64::MAX]
            {
                let expected = self.list_keys(partition, &times_us);
                let summary = expected.iter().fold(Summary::default(), Summary::include_change);
                assert_eq!(self.catalog.summarize(partition, times_us.clone())?, summary);
                assert_eq!(
                    self.catalog.list_change_keys(partition, times_us.clone(), usize::MAX)?,
                    expected
                );
                let page = self.catalog.list_change_keys(partition, times_us, self.limit)?;
                let get_time = |key: &ChangeKey| key.stamp.time_us;
                assert!(
                    page.iter().map(get_time).eq(expected.iter().take(self.limit).map(get_time))
                );
            }
        }
        Ok(())
    }
}
