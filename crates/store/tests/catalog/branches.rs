//! Branches, against a model that copies every inherited version.

use std::collections::BTreeSet;

use deltastore_model::{
    BranchRequest, CopySource, ErrorCode, FileHeads, Layout, LockAction, LockOwner, LockRequest,
    LockRequestId, LogEntry, LogOperation, NumberQuery, NumberedBranch, PathRange,
};
use deltastore_store::{
    AppliedEntry, BranchPlan, ChangeFilter, ComparisonQuery, FeedOffset, FileSelection,
};
use rand::prelude::*;

use super::*;

const SOURCES: [&str; 8] = ["d", "d/m", "d/M/x", "d/b", "d/b/0", "d/b/1", "d/b/1/x", "d/m/n"];
const DESTINATIONS: [&str; 7] = ["d/b/1/y", "d/B/0", "d/b/1", "d/b/1/x", "d/b/2", "d/m/N", "d/c"];
const DIRECTORIES: [&str; 7] = ["d/m", "d/M", "d/m", "d/b/0", "d/b/1", "d/m/n", "d/b/2"];
const NAMES: [&str; 7] = ["a", "A", "b", "x", "x/a", "x/b", "x.a"];

/// The heads of each folded path, the newest last.
type Tree = BTreeMap<String, Vec<Version>>;

fn parse_path(text: &str) -> FilePath {
    FilePath::parse(text).unwrap()
}

pub fn append_entry(catalog: &Catalog, operations: Vec<LogOperation>) -> LogEntry {
    let partition = Layout::compute_partition("d", PARTITION_COUNT);
    let entry = LogEntry { previous: catalog.get_log_head(partition).unwrap(), operations };
    assert_eq!(catalog.apply_log_entry(partition, &entry).unwrap(), AppliedEntry::Stored);
    entry
}

pub fn create_number_operation(record: &ChangeRecord) -> LogOperation {
    LogOperation::Number { id: record.change.get_id(), time_us: 0 }
}

pub fn create_request(key: u32, source: &str, destination: &str) -> BranchRequest {
    BranchRequest {
        header: create_record(key * 7, vec![create_entry("d/a", &[])]).change.get_header().clone(),
        source: parse_path(source),
        number: None,
        destination: parse_path(destination),
        takes_newest: false,
    }
}

pub fn plan_operation(catalog: &Catalog, request: &BranchRequest) -> LogOperation {
    match catalog.plan_branch(request).unwrap() {
        BranchPlan::Create(branch) => {
            LogOperation::Branch { branch: branch.into(), site: "a".into(), time_us: 0 }
        }
        plan => panic!("{plan:?}"),
    }
}

/// Returns the operation of a leader that does not check the source.
pub fn create_unchecked_operation(catalog: &Catalog, request: &BranchRequest) -> LogOperation {
    let query = request.number.map_or(NumberQuery::Last, NumberQuery::Number);
    let source = catalog.find_numbered_change("d", query).unwrap().unwrap();
    let branch = request.create_branch(source.number, source.digest).into();
    LogOperation::Branch { branch, site: "a".into(), time_us: 0 }
}

pub fn get_refusal(catalog: &Catalog, request: &BranchRequest) -> deltastore_model::Error {
    match catalog.plan_branch(request).unwrap() {
        BranchPlan::Refuse(refusal) => refusal.error,
        plan => panic!("{plan:?}"),
    }
}

fn save_numbered(catalog: &Catalog, key: u32, path: &str) {
    let record = create_record(key, vec![create_entry(path, &[])]);
    catalog.apply_change(&record).unwrap();
    append_entry(catalog, vec![create_number_operation(&record)]);
}

fn add_version(tree: &mut Tree, version: Version) {
    let heads = tree.entry(version.entry.path.get_folded().into()).or_default();
    heads.retain(|head| !version.entry.parents.contains(&head.id));
    heads.push(version);
}

fn is_live(heads: &[Version]) -> bool {
    heads.iter().any(|head| head.entry.content.is_some())
}

fn list_live_files<'a>(tree: &'a Tree, directory: &str) -> Vec<(&'a String, &'a Vec<Version>)> {
    let prefix = format!("{}/", directory.to_lowercase());
    tree.iter().filter(|(path, heads)| path.starts_with(&prefix) && is_live(heads)).collect()
}

fn has_defect(tree: &Tree, directory: &str) -> bool {
    list_live_files(tree, directory).into_iter().any(|(path, heads)| {
        heads.iter().any(|head| head.entry.content != heads[0].entry.content)
            || !list_live_files(tree, path).is_empty()
    })
}

fn copy_tree(tree: &Tree, numbered: &NumberedBranch) -> Vec<Version> {
    let (branch, mut versions) = (&numbered.branch, Vec::new());
    for (path, heads) in list_live_files(tree, branch.source.directory.as_str()) {
        let mut heads = heads.clone();
        if branch.takes_newest {
            heads.retain(|head| head.entry.content.is_some());
            heads = heads
                .pop()
                .filter(|_| list_live_files(tree, path).is_empty())
                .into_iter()
                .collect();
        }
        versions.extend(heads.into_iter().map(|Version { id, file_id, entry, .. }| {
            let suffix = &entry.path.as_str()[branch.source.directory.as_str().len()..];
            let path = parse_path(&format!("{}{suffix}", branch.destination));
            let copied_from = entry.content.map(|_| CopySource { path: entry.path.clone(), id });
            Version {
                id: numbered.id.compute_inherited_id(id),
                file_id,
                change_id: numbered.id,
                entry: Entry { path, parents: Vec::new(), copied_from, ..entry },
                author: branch.header.author.clone(),
                message: branch.header.message.clone(),
                authored_time_us: None,
                stamp: Stamp { time_us: 0, site: "a".into(), is_forced: false },
            }
        }));
    }
    versions
}

fn sort_heads(tree: &Tree, prefix: &str) -> Vec<FileHeads> {
    let files = tree.iter().filter(|(path, _)| path.starts_with(prefix));
    let mut files = Vec::from_iter(files.map(|(_, heads)| FileHeads(heads.clone())));
    files.iter_mut().for_each(|file| file.0.sort_by_key(|head| head.id));
    files
}

#[derive(Default)]
struct Model {
    /// The versions of each number from 1 on, and the tree at each number from 0 on.
    numbered_versions: Vec<Vec<Version>>,
    trees: Vec<Tree>,
    unnumbered: Vec<(ChangeRecord, Vec<Version>)>,
    records: Vec<ChangeRecord>,
    entries: Vec<LogEntry>,
    /// The heads at each sequence of the first catalog.
    snapshots: Vec<(u64, Tree)>,
}

impl Model {
    fn list_versions(&self) -> impl Iterator<Item = &Version> {
        let unnumbered = self.unnumbered.iter().map(|(_, versions)| versions);
        self.numbered_versions.iter().chain(unnumbered).flatten()
    }

    fn compute_heads(&self) -> Tree {
        let mut tree = Tree::new();
        self.list_versions().for_each(|version| add_version(&mut tree, version.clone()));
        tree
    }

    fn add_number(&mut self, versions: Vec<Version>) {
        let mut tree = self.trees[self.trees.len() - 1].clone();
        versions.iter().for_each(|version| add_version(&mut tree, version.clone()));
        self.trees.push(tree);
        self.numbered_versions.push(versions);
    }

    fn save_change(&mut self, catalog: &Catalog, key: u32, random: &mut StdRng) {
        let (heads, mut entries) = (self.compute_heads(), BTreeMap::new());
        for _ in 0..random.random_range(1..4) {
            // Most destinations stay free until they are branched.
            let is_open = |directory: &&&str| {
                let prefix = format!("{directory}/");
                directory.len() == 3 || !catalog.list_branches(&prefix).unwrap().is_empty()
            };
            let is_racing = random.random_bool(0.1);
            let directories =
                DIRECTORIES.iter().filter(|directory| is_racing || is_open(directory));
            let directory = directories.choose(random).unwrap();
            let path = format!("{directory}/{}", NAMES.choose(random).unwrap());
            let folded = path.to_lowercase();
            let mut parents =
                Vec::from_iter(heads.get(&folded).into_iter().flatten().map(|v| v.id));
            if random.random_bool(0.15) {
                let versions = self.list_versions().filter(|v| v.entry.path.get_folded() == folded);
                parents = versions.map(|v| v.id).filter(|_| random.random_bool(0.4)).collect();
            }
            let size = random.random_range(0..4);
            let content =
                (size > 0).then(|| Content { hash: ContentHash::compute(&[size]), size: 1 });
            entries.insert(folded, Entry { content, ..create_entry(&path, &parents) });
        }
        let record = create_record(key, entries.into_values().collect());
        assert!(matches!(catalog.apply_change(&record).unwrap(), Applied::Stored(_)));
        let mut versions = Vec::from_iter(list_versions(&record));
        for version in &mut versions {
            let find_parent = |id: &VersionId| self.list_versions().find(|other| other.id == *id);
            let mut parents = version.entry.parents.iter().filter_map(find_parent);
            let live_parent = parents.find(|parent| parent.entry.content.is_some());
            version.file_id = live_parent.map_or(version.file_id, |parent| parent.file_id);
        }
        self.records.push(record.clone());
        self.unnumbered.push((record, versions));
    }

    /// Numbers a change whose parents have numbers, which need not be the oldest.
    fn number_change(&mut self, catalog: &Catalog, random: &mut StdRng) {
        let pending = self.unnumbered.iter().flat_map(|(_, versions)| versions);
        let pending_ids = BTreeSet::from_iter(pending.map(|version| version.id));
        let is_ready = |index: &usize| {
            let mut parents = self.unnumbered[*index].1.iter().flat_map(|v| &v.entry.parents);
            parents.all(|id| !pending_ids.contains(id))
        };
        let Some(index) = (0..self.unnumbered.len()).filter(is_ready).choose(random) else {
            return;
        };
        let (record, versions) = self.unnumbered.remove(index);
        self.entries.push(append_entry(catalog, vec![create_number_operation(&record)]));
        self.add_number(versions);
    }

    fn create_branch(&mut self, catalog: &Catalog, key: u32, random: &mut StdRng) {
        let (source, destination) =
            (SOURCES.choose(random).unwrap(), DESTINATIONS.choose(random).unwrap());
        let number = (self.trees.len() - 1).saturating_sub(random.random_range(0..4));
        let (tree, takes_newest) = (&self.trees[number], random.random_bool(0.5));
        let request = BranchRequest {
            number: Some(number as u64),
            takes_newest,
            ..create_request(key, source, destination)
        };
        let prefix = format!("{}/", destination.to_lowercase());
        let is_taken =
            self.trees[self.trees.len() - 1].keys().any(|path| path.starts_with(&prefix))
                || !catalog.list_branches(&prefix).unwrap().is_empty();
        if is_taken
            || list_live_files(tree, source).is_empty()
            || !takes_newest && has_defect(tree, source)
        {
            assert!(!matches!(catalog.plan_branch(&request).unwrap(), BranchPlan::Create(_)));
            return;
        }
        let source_prefix = format!("{}/", source.to_lowercase());
        let branches = catalog.list_branches(&source_prefix).unwrap();
        let is_doubling = prefix.starts_with(&source_prefix)
            && branches.iter().any(|other| other.number <= number as u64);
        // A log of 0.4.0 may have such a branch.
        let operation = if is_doubling {
            assert_eq!(get_refusal(catalog, &request).code, ErrorCode::InvalidRequest);
            create_unchecked_operation(catalog, &request)
        } else {
            plan_operation(catalog, &request)
        };
        self.entries.push(append_entry(catalog, vec![operation]));
        let numbered = catalog.list_branches(&prefix).unwrap().remove(0);
        assert_eq!(numbered.number as usize, self.trees.len());
        self.add_number(copy_tree(tree, &numbered));
    }

    /// Applies the changes in another order, and each entry as early or late as chance has it.
    fn copy_history(&self, catalog: &Catalog, random: &mut StdRng) {
        let (mut records, mut entries) = (self.records.clone(), &self.entries[..]);
        let partition = Layout::compute_partition("d", PARTITION_COUNT);
        while !records.is_empty() || !entries.is_empty() {
            records.shuffle(random);
            let mut is_applied = |record: &ChangeRecord| {
                random.random_bool(0.3)
                    && matches!(catalog.apply_change(record).unwrap(), Applied::Stored(_))
            };
            records.retain(|record| !is_applied(record));
            while let [entry, later_entries @ ..] = entries
                && catalog.apply_log_entry(partition, entry).unwrap() == AppliedEntry::Stored
            {
                entries = later_entries;
            }
        }
    }

    fn check_files(&self, catalog: &Catalog) {
        for file in sort_heads(&self.compute_heads(), "") {
            let path = file.get_path();
            assert_eq!(catalog.get_heads(path).unwrap(), file.0);
            assert!(catalog.get_head_ids(path).unwrap().iter().eq(file.0.iter().map(|v| &v.id)));
            let (mut log, mut cursor) = (Vec::<Version>::new(), Some(u64::MAX));
            while cursor.is_some() {
                let page = catalog.get_log(path, u64::MAX, cursor, 2).unwrap();
                (_, cursor) = (log.extend(page.0), page.1);
            }
            for (index, version) in log.iter().enumerate() {
                assert!(
                    log[..index].iter().all(|newer| !version.entry.parents.contains(&newer.id))
                );
                assert_eq!(
                    catalog.find_version(Some(path), version.id).unwrap().as_ref(),
                    Some(version)
                );
            }
            let versions =
                self.list_versions().filter(|v| v.entry.path.get_folded() == path.get_folded());
            let mut expected = Vec::from_iter(versions.cloned());
            log.sort_by_key(|version| version.id);
            expected.sort_by_key(|version| version.id);
            assert_eq!(log, expected);
        }
        let (sequences, is_live) =
            (0..catalog.get_position().sequence, |e: &Entry| e.content.is_some());
        let (versions, _) =
            catalog.scan_versions_with_inheritors(sequences, usize::MAX, &is_live).unwrap();
        let inheritors = versions.iter().filter(|version| version.is_inherited());
        let expected = self.list_versions().filter(|version| version.is_inherited());
        assert_eq!(BTreeSet::from_iter(inheritors.map(|v| v.id)), expected.map(|v| v.id).collect());
    }

    fn check_trees(&self, catalog: &Catalog, prefix: &str, random: &mut StdRng) {
        let numbers =
            [(); 2].map(|()| random.random_range(0..self.trees.len() + 2).saturating_sub(2));
        let get_ids = |path: &String| {
            let get_heads = |number: usize| self.trees[number].get(path).into_iter().flatten();
            numbers.map(|number| Vec::from_iter(get_heads(number).map(|head| head.id)))
        };
        let paths = self.trees[self.trees.len() - 1].keys().filter(|path| path.starts_with(prefix));
        let mut expected = Vec::from_iter(paths.map(get_ids).filter(|[from, to]| from != to));
        let (mut files, mut cursor, limit) = (Vec::new(), Some(None), random.random_range(1..9));
        while let Some(next) = cursor {
            let (prefix, selection) =
                (PathPrefix::from_folded(prefix), FileSelection::Changed(next));
            let numbers = numbers.map(|number| number as u64);
            let page = catalog
                .compare_trees(&ComparisonQuery { prefix, numbers, selection, limit })
                .unwrap();
            assert!(
                page.files
                    .iter()
                    .flatten()
                    .flatten()
                    .all(|h| page.changes.0.contains_key(&h.change_id))
            );
            let ids = page
                .files
                .into_iter()
                .map(|file| file.map(|heads| Vec::from_iter(heads.iter().map(|h| h.id))));
            (_, cursor) = (files.extend(ids), page.next_cursor.map(Some));
        }
        files.sort();
        expected.sort();
        assert_eq!(files, expected, "prefix={prefix} numbers={numbers:?}");
        if let Some(directory) = prefix.strip_suffix('/') {
            let defect =
                catalog.find_tree_defect(&PathPrefix::from_folded(prefix), numbers[0] as u64);
            assert_eq!(defect.unwrap().is_some(), has_defect(&self.trees[numbers[0]], directory));
        }
    }

    fn check_changes(&self, catalog: &Catalog, prefix: &str) {
        let (range, paths) = (PathRange::for_prefix(prefix), PathSet::for_prefix(prefix));
        let mut expected_numbers = Vec::new();
        for (number, versions) in (1..).zip(&self.numbered_versions) {
            let (mut ids, mut cursor) = (Vec::new(), Some(Default::default()));
            while let Some(next) = cursor {
                let page =
                    catalog.list_change_versions("d", number, &range, &paths, &next, 2).unwrap();
                (_, cursor) =
                    (ids.extend(page.versions.iter().map(|head| head.id)), page.next_cursor);
            }
            let selected =
                versions.iter().filter(|v| v.entry.path.get_folded().starts_with(prefix));
            assert_eq!(ids, Vec::from_iter(selected.map(|version| version.id)));
            expected_numbers.extend((!ids.is_empty()).then_some(number));
        }
        let filter = ChangeFilter {
            depot: "d".into(),
            paths: [range].into_iter().collect(),
            author: None,
            times_us: i64::MIN..=i64::MAX,
            numbers: 0..self.trees.len() as u64,
            is_oldest_first: true,
            limit: 1000,
            includes_operations: true,
        };
        let changes = catalog.search_changes(&filter).unwrap().changes;
        assert_eq!(Vec::from_iter(changes.iter().map(|change| change.number)), expected_numbers);
    }

    fn check_listing_and_feed(&self, catalog: &Catalog, prefix: &str, random: &mut StdRng) {
        let mut snapshots = [(); 2].map(|()| self.snapshots.choose(random).unwrap());
        snapshots.sort_by_key(|(sequence, _)| *sequence);
        let [(after, earlier_tree), (as_of, tree)] = snapshots;
        let (limit, includes_deleted) = (random.random_range(1..9), random.random());
        let mut query = ListQuery {
            prefix: PathPrefix::from_folded(prefix),
            limit,
            includes_deleted,
            ..Default::default()
        };
        let mut files = Vec::new();
        while let page @ [.., last] = &catalog.list_files(&query, &|_| Some(*as_of)).unwrap()[..] {
            query.after = Some(last.get_path().get_folded().into());
            files.extend_from_slice(page);
        }
        let mut expected = sort_heads(tree, prefix);
        assert!(
            files.iter().eq(expected.iter().filter(|file| includes_deleted || !file.is_deleted()))
        );

        let (mut offset, mut files) = (FeedOffset::from(*after), Vec::new());
        while offset.sequence != *as_of {
            let page = catalog
                .list_changed_files(&PathSet::for_prefix(prefix), &offset, *as_of, limit)
                .unwrap();
            assert!(page.0.len() <= limit);
            (_, offset) = (files.extend(page.0), page.1);
        }
        let earlier_files = sort_heads(earlier_tree, prefix);
        expected.retain(|file| !earlier_files.contains(file));
        files
            .sort_by(|left, right| left.get_path().get_folded().cmp(right.get_path().get_folded()));
        assert_eq!(files, expected);
    }
}

#[test]
fn inherited_files_equal_copies_in_any_order_of_arrival() {
    let mut nested_count = 0;
    for seed in 0..100 {
        let (random, disk) = (&mut StdRng::seed_from_u64(seed), MemoryDisk::new(0));
        let catalog = open_catalog(&disk, 1);
        let mut model = Model { trees: vec![Tree::new()], ..Default::default() };
        for key in 0..70 {
            match random.random_range(0..10) {
                0..3 => model.save_change(&catalog, key, random),
                3..6 => model.number_change(&catalog, random),
                _ => model.create_branch(&catalog, key, random),
            }
            model.snapshots.push((catalog.get_position().sequence, model.compute_heads()));
            if key == 40 {
                catalog.write_checkpoint().unwrap();
            }
        }
        let inherited_ids =
            BTreeSet::from_iter(model.list_versions().filter(|v| v.is_inherited()).map(|v| v.id));
        let sources = model.list_versions().flat_map(|version| &version.entry.copied_from);
        nested_count += sources.filter(|source| inherited_ids.contains(&source.id)).count();
        catalog.sync().unwrap();
        disk.close_handles();
        let (catalog, replica) = (open_catalog(&disk, 2), open_catalog(&MemoryDisk::new(0), 1));
        model.copy_history(&replica, random);
        for prefix in ["d/", "d/b", "d/b/1/", "d/b/0/x/", "d/m/", "d/m/n/a", "d/c/"] {
            for _ in 0..6 {
                model.check_listing_and_feed(&catalog, prefix, random);
                model.check_trees(&catalog, prefix, random);
                model.check_trees(&replica, prefix, random);
            }
            model.check_changes(&replica, prefix);
        }
        model.check_files(&catalog);
        model.check_files(&replica);
    }
    assert!(nested_count > 500, "nested_count={nested_count}");
}

#[test]
fn a_chain_of_1000_branches_lists_more_files_than_one_scan_takes() {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    let record = create_record(
        1,
        (0..100).map(|index| create_entry(&format!("d/0/{index:03}"), &[])).collect(),
    );
    catalog.apply_change(&record).unwrap();
    append_entry(&catalog, vec![create_number_operation(&record)]);
    for index in 1..=1000 {
        let request = create_request(index, &format!("d/{}", index - 1), &format!("d/{index}"));
        append_entry(&catalog, vec![plan_operation(&catalog, &request)]);
        if index % 10 == 0 {
            save_numbered(&catalog, index, &format!("d/{index}/{:03}.new", index / 10));
        }
    }
    let query =
        ListQuery { prefix: PathPrefix::from_folded("d/1000/"), limit: 1000, ..Default::default() };
    let files = catalog.list_files(&query, &|_| Some(u64::MAX)).unwrap();
    assert_eq!(files.len(), 200);
    assert!(files.is_sorted_by_key(|file| file.get_path().as_str()));
    assert_eq!(files[0].0[0].file_id, record.change.get_id().get_version_id(0).into());
}

#[test]
fn an_entry_has_no_effect_once_its_destination_is_taken() {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    save_numbered(&catalog, 1, "d/m/a");
    let destinations = ["d/saved", "d/locked", "d/own", "d/b", "d/b/inner", "d/b"];
    let operations =
        destinations.map(|name| plan_operation(&catalog, &create_request(1, "d/m", name)));
    save_numbered(&catalog, 2, "d/saved/other");
    for (index, (user, path)) in (0..).zip([("bob", "d/locked/a"), ("author", "d/own/a")]) {
        let owner = LockOwner { user: user.into(), workspace: "w".into() };
        let action = LockAction::Acquire(vec![parse_path(path)]);
        let request = LockRequest { id: LockRequestId([index; 16]), owner, action };
        append_entry(&catalog, vec![LogOperation::Lock { request, time_us: 0 }]);
    }
    operations.into_iter().for_each(|operation| drop(append_entry(&catalog, vec![operation])));
    let branches = catalog.list_branches("d/").unwrap();
    let created =
        branches.iter().map(|numbered| (numbered.branch.destination.as_str(), numbered.number));
    assert_eq!(Vec::from_iter(created), [("d/own", 3), ("d/b", 4)]);
    assert_eq!(
        get_refusal(&catalog, &create_request(2, "d/m", "d/locked")).code,
        ErrorCode::Locked
    );
}

#[test]
fn only_its_own_request_finds_a_branch_that_has_saves() {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    save_numbered(&catalog, 1, "d/m/a");
    let (own, other) = (create_request(1, "d/m", "d/b"), create_request(2, "d/M", "d/B"));
    append_entry(&catalog, vec![plan_operation(&catalog, &own)]);
    assert!(matches!(catalog.plan_branch(&other), Ok(BranchPlan::Exists { is_own: false, .. })));
    get_refusal(&catalog, &BranchRequest { number: Some(2), ..other.clone() });
    save_numbered(&catalog, 2, "d/b/new");
    assert!(matches!(catalog.plan_branch(&own), Ok(BranchPlan::Exists { is_own: true, .. })));
    assert!(get_refusal(&catalog, &other).message.contains("overlaps"));
}

#[test]
fn a_destination_that_makes_a_path_too_long_is_refused() {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    save_numbered(&catalog, 1, &format!("d/long/{}", "a".repeat(1000)));
    save_numbered(&catalog, 2, &format!("d/short/{}", "a".repeat(400)));
    let create_name = |length: usize| format!("d/y/{}", "b".repeat(length - 4));
    append_entry(
        &catalog,
        vec![plan_operation(
            &catalog,
            &create_request(1, "d/short", &create_name(500).replace("y", "x")),
        )],
    );
    // The last source has only an inherited file, with 897 bytes below it.
    for (source, length_max) in [("d/long", 23), ("d/short", 623), ("d/x", 126)] {
        plan_operation(&catalog, &create_request(2, source, &create_name(length_max)));
        let request = create_request(2, source, &create_name(length_max + 1));
        assert_eq!(get_refusal(&catalog, &request).code, ErrorCode::InvalidPath);
    }
}
