//! Numbers, times and locks, as the entries of the depot log fix them.

use deltastore_model::{
    ChangeId, CopySource, Layout, Lock, LockAction, LockOutcome, LockOwner, LockRequest,
    LockRequestId, LogDirectives, LogEntry, LogOperation, NumberQuery, Partition,
};
use deltastore_store::log::ScanItem;
use deltastore_store::{AppliedEntry, LockQuery, NumberingPlan, NumberingQuery};

use super::*;

fn get_partition() -> Partition {
    Layout::compute_partition("d", PARTITION_COUNT)
}

fn append_entry(catalog: &Catalog, operations: Vec<LogOperation>) -> LogEntry {
    let entry = LogEntry { previous: catalog.get_log_head(get_partition()).unwrap(), operations };
    assert_eq!(catalog.apply_log_entry(get_partition(), &entry).unwrap(), AppliedEntry::Stored);
    entry
}

fn number_batch(catalog: &Catalog, query: &NumberingQuery) -> NumberingPlan {
    let plan = catalog.plan_numbering(get_partition(), query).unwrap();
    assert!(plan.changes.len() <= query.limit);
    let create_operation = |&(id, time_us): &_| LogOperation::Number { id, time_us };
    append_entry(catalog, plan.changes.iter().map(create_operation).collect());
    plan
}

/// Numbers all that can be numbered, and returns the ids of depot `d` in order.
fn number_changes(catalog: &Catalog, limit: usize) -> Vec<ChangeId> {
    while number_batch(catalog, &NumberingQuery { limit, ..Default::default() }).has_more {}
    let changes = catalog.list_numbered_changes("d", 0..u64::MAX, usize::MAX).unwrap();
    assert!(changes.iter().map(|change| change.number).eq(1..=changes.len() as u64));
    changes.iter().map(|change| change.id).collect()
}

fn save_after(catalog: &Catalog, mut record: ChangeRecord, predecessors: &[ChangeId]) -> Version {
    let directives = LogDirectives { predecessors: predecessors.to_vec(), releases: Vec::new() };
    let change = Change::clone(&record.change).with_directives(directives);
    record.change = Arc::new(change.unwrap());
    catalog.apply_change(&record).unwrap();
    assert_eq!(
        catalog.get_change(record.change.get_id().get_version_id(0)).unwrap().as_ref(),
        Some(&record)
    );
    catalog.get_version(record.change.get_id().get_version_id(0)).unwrap().unwrap()
}

/// Every path from the root leads back to it, and there are 2^40 of them.
#[test]
fn dense_cycles_of_predecessors_are_numbered_after_their_parents() {
    for limit in [1, 7, 100] {
        let catalog = open_catalog(&MemoryDisk::new(0), 1);
        let create_child = |time_us, parent: &ChangeRecord| {
            create_record(
                time_us,
                vec![create_entry("d/a", &[parent.change.get_id().get_version_id(0)])],
            )
        };
        let root = create_record(1, vec![create_entry("d/a", &[])]);
        let parents = Vec::from_iter((100..140).map(|time_us| create_child(time_us, &root)));
        let children = Vec::from_iter(parents.iter().map(|parent| create_child(200, parent)));
        let child_ids = Vec::from_iter(children.iter().map(|child| child.change.get_id()));
        let root_id = save_after(&catalog, root, &child_ids[39..]).change_id;
        let follower = create_record(0, vec![create_entry("d/b", &[])]);
        let follower_id = save_after(&catalog, follower, &child_ids[..1]).change_id;
        let mut edges = vec![(child_ids[0], follower_id)];
        for (index, (parent, child)) in parents.into_iter().zip(children).enumerate() {
            let parent_id = save_after(&catalog, parent, &[]).change_id;
            save_after(&catalog, child, &child_ids[..index]);
            edges.extend([(root_id, parent_id), (parent_id, child_ids[index])]);
        }
        let ids = number_changes(&catalog, limit);
        assert_eq!(ids.len(), 82);
        let find_index = |id| ids.iter().position(|other| *other == id).unwrap();
        assert!(edges.into_iter().all(|(first, second)| find_index(first) < find_index(second)));
    }
}

#[test]
fn change_follows_its_parent_copy_source_and_predecessor_whatever_their_times() {
    for limit in [1, 2, 100] {
        let catalog = open_catalog(&MemoryDisk::new(0), 1);
        let parent = create_record(4, vec![create_entry("d/a", &[])]);
        let source = create_record(
            3,
            vec![create_entry("d/a", &[parent.change.get_id().get_version_id(0)])],
        );
        let Version { id, entry, .. } = source.get_version(0, &Default::default());
        let copied_from = Some(CopySource { path: entry.path, id });
        let copy = create_record(2, vec![Entry { copied_from, ..create_entry("d/b", &[]) }]);
        let last = create_record(1, vec![create_entry("d/c", &[])]);
        let expected = [&parent, &source, &copy, &last].map(|record| record.change.get_id());
        save_after(&catalog, last, &[expected[2]]);
        for record in [copy, parent, source] {
            save_after(&catalog, record, &[]);
        }
        assert_eq!(catalog.count_unnumbered_changes(get_partition()).unwrap(), 4);
        assert_eq!(number_changes(&catalog, limit), expected);
        assert_eq!(catalog.count_unnumbered_changes(get_partition()).unwrap(), 0);
    }
}

#[test]
fn missing_predecessor_blocks_only_its_dependants_until_it_is_known_to_be_absent() {
    let (catalog, missing) = (open_catalog(&MemoryDisk::new(0), 1), ChangeId([7; 16]));
    let blocked =
        save_after(&catalog, create_record(1, vec![create_entry("d/a", &[])]), &[missing]);
    let child = save_version(&catalog, 2, "d/a", &[blocked.id]);
    let other = save_version(&catalog, 3, "d/b", &[]);
    assert_eq!(number_changes(&catalog, 1), [other.change_id]);
    let mut query = NumberingQuery { limit: 9, ..Default::default() };
    query.absent_dependencies = number_batch(&catalog, &query).missing_dependencies;
    assert_eq!(query.absent_dependencies, [(blocked.change_id, missing.get_version_id(0))].into());
    number_batch(&catalog, &query);
    assert_eq!(number_changes(&catalog, 1), [other, blocked, child].map(|saved| saved.change_id));
}

#[test]
fn predecessor_that_descends_from_the_change_is_ignored() {
    for (parent_time, child_time) in [(1, 2), (2, 1)] {
        let catalog = open_catalog(&MemoryDisk::new(0), 1);
        let parent = create_record(parent_time, vec![create_entry("d/a", &[])]);
        let entry = create_entry("d/a", &[parent.change.get_id().get_version_id(0)]);
        let child = create_record(child_time, vec![entry]);
        let expected = [parent.change.get_id(), child.change.get_id()];
        save_after(&catalog, parent, &expected);
        save_after(&catalog, child, &expected);
        assert_eq!(number_changes(&catalog, 9), expected);
    }
}

#[test]
fn time_is_answered_only_once_it_is_closed_and_later_numbers_get_later_times() {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    let find_number = |time_us| {
        let found = catalog.find_numbered_change("d", NumberQuery::Time(time_us)).unwrap();
        found.map(|change| change.number)
    };
    for time_us in [100, 200, 150, 300] {
        save_version(&catalog, time_us, "d/a", &[]);
        number_changes(&catalog, 9);
    }
    let expected = [Some(0), Some(1), Some(1), Some(3), Some(3), None];
    assert_eq!([99, 100, 199, 200, 299, 300].map(find_number), expected);
    append_entry(&catalog, vec![LogOperation::Close { depot: "d".into(), time_us: 400 }]);
    assert_eq!([400, 401].map(find_number), [Some(4), None]);
    let late_id = save_version(&catalog, 350, "d/a", &[]).change_id;
    number_changes(&catalog, 9);
    let late = catalog.find_numbered_change("d", NumberQuery::Change(late_id)).unwrap().unwrap();
    assert_eq!((late.number, late.time_us, find_number(400)), (5, 401, Some(4)));
    assert_eq!(catalog.list_changes_by_id("d", late_id..=late_id, 2).unwrap(), [late]);
}

#[test]
fn entry_is_applied_only_after_its_predecessor_and_its_changes() {
    let [source, catalog] = [1, 2].map(|session| open_catalog(&MemoryDisk::new(0), session));
    let id = save_version(&source, 1, "d/a", &[]).change_id;
    number_changes(&source, 1);
    let entries = source.list_log_entries(get_partition(), 0, usize::MAX).unwrap();
    let apply_entry = |entry: &LogEntry| catalog.apply_log_entry(get_partition(), entry).unwrap();
    assert_eq!(apply_entry(&entries[1]), AppliedEntry::MissingEntries);
    assert_eq!(apply_entry(&entries[0]), AppliedEntry::MissingChanges(vec![id]));
    append_entry(&catalog, Vec::new());
    assert_eq!(apply_entry(&entries[1]), AppliedEntry::Diverged);
}

/// Returns a disk with the records of `disk`, under session records of format 1.
fn convert_to_format_1(disk: &MemoryDisk) -> MemoryDisk {
    let converted = MemoryDisk::new(0);
    let [source, target] =
        [disk, &converted].map(|disk| Log::open(disk.mount(), "catalog", 1 << 20, 0).unwrap());
    for item in source.scan(0..u64::MAX) {
        let ScanItem::Record(mut record) = item.unwrap() else { panic!("the log is damaged") };
        if let [1, format_version, ..] = &mut record.payload[..] {
            *format_version = 1;
        }
        target.append(&[&record.payload]).unwrap();
    }
    target.sync().unwrap();
    converted
}

#[test]
fn changes_of_format_1_are_numbered_first_and_by_time_across_restarts() {
    let disk = MemoryDisk::new(0);
    let catalog = open_catalog(&disk, 1);
    let save_at_time = |time_us| (time_us, save_version(&catalog, time_us, "d/a", &[]).change_id);
    let old_ids: BTreeMap<_, _> =
        (0..200).map(|index| save_at_time(9 + index * 77 % 200)).collect();
    catalog.sync().unwrap();
    let disk = convert_to_format_1(&disk);
    let new_id = save_version(&open_catalog(&disk, 2), 1, "d/b", &[]).change_id;
    for session in 3..9 {
        let catalog = open_catalog(&disk, session);
        number_batch(&catalog, &NumberingQuery { limit: 16, ..Default::default() });
        if session % 2 == 0 {
            catalog.write_checkpoint().unwrap();
        }
        disk.close_handles();
    }
    let expected: Vec<_> = old_ids.into_values().chain([new_id]).collect();
    assert_eq!(number_changes(&open_catalog(&disk, 9), 16), expected);
}

fn apply_action(catalog: &Catalog, id: u8, user: &str, action: LockAction) -> LockOutcome {
    let owner = LockOwner { user: user.into(), workspace: "w".into() };
    let request = LockRequest { id: LockRequestId([id; 16]), owner, action };
    append_entry(catalog, vec![LogOperation::Lock { request, time_us: 0 }]);
    catalog.write_checkpoint().unwrap();
    catalog.get_lock_outcome("d", LockRequestId([id; 16])).unwrap().unwrap()
}

fn parse_paths(paths: &[&str]) -> Vec<FilePath> {
    paths.iter().map(|path| FilePath::parse(path).unwrap()).collect()
}

fn create_release(path: &str, grant: u8) -> LockAction {
    let grants = vec![(FilePath::parse(path).unwrap(), LockRequestId([grant; 16]))];
    LockAction::Release { grants, saved_change: None }
}

/// Lists one lock at a time, as `path user`.
fn list_locks(catalog: &Catalog, lists_broken: bool) -> Vec<String> {
    let (mut query, mut lines) =
        (LockQuery { limit: 1, lists_broken, ..Default::default() }, Vec::new());
    while let Some(Lock { path, owner, grant, .. }) =
        catalog.list_locks(&query, &[get_partition()]).unwrap().pop()
    {
        lines.push(format!("{path} {}", owner.user));
        query.after = Some((path, grant));
    }
    lines
}

#[test]
fn locks_are_taken_together_and_a_repeated_request_gets_its_first_outcome() {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    let acquire = |id, user, paths: &[&str]| {
        apply_action(&catalog, id, user, LockAction::Acquire(parse_paths(paths)))
    };
    assert_eq!(acquire(1, "ann", &["d/A"]), LockOutcome::Granted { number: 0 });
    let refusal = acquire(2, "bob", &["d/b", "d/a"]);
    assert!(matches!(&refusal, LockOutcome::Refused { conflicts } if conflicts.len() == 1));
    apply_action(&catalog, 3, "bob", create_release("d/a", 1));
    assert_eq!(list_locks(&catalog, false), ["d/A ann"]);
    apply_action(&catalog, 4, "ann", create_release("d/a", 1));
    assert_eq!(acquire(2, "bob", &["d/b", "d/a"]), refusal);
    assert_eq!(acquire(1, "ann", &["d/A"]), LockOutcome::Granted { number: 0 });
    assert!(list_locks(&catalog, false).is_empty());
    acquire(5, "ann", &["d/b", "d/a"]);
    apply_action(&catalog, 6, "ann", create_release("d/a", 1));
    assert_eq!(list_locks(&catalog, false), ["d/a ann", "d/b ann"]);
}

#[test]
fn release_ends_its_lock_behind_any_backlog_and_after_a_restart() {
    let disk = MemoryDisk::new(0);
    let catalog = open_catalog(&disk, 1);
    let paths = parse_paths(&["d/a", "d/b"]);
    let save_release = |catalog: &Catalog, time_us, path: &FilePath, grant| {
        let mut record = create_record(time_us, vec![create_entry(path.as_str(), &[])]);
        let releases = vec![(path.clone(), LockRequestId([grant; 16]))];
        let directives = LogDirectives { releases, ..Default::default() };
        record.change =
            Arc::new(Change::clone(&record.change).with_directives(directives).unwrap());
        catalog.apply_change(&record).unwrap();
    };
    let user = create_record(0, vec![create_entry("d/a", &[])]).change.get_header().author.clone();
    let [lock_a, lock_b] = ["d/a", "d/b"].map(|path| format!("{path} {user}"));
    apply_action(&catalog, 1, &user, LockAction::Acquire(paths.clone()));
    for time_us in 1..2100 {
        save_release(&catalog, time_us, &paths[1], 2);
    }
    assert_eq!(list_locks(&catalog, false), [&*lock_a, &lock_b]);
    save_release(&catalog, 3000, &paths[0], 1);
    assert_eq!(list_locks(&catalog, false), [&*lock_b]);
    for time_us in 4000..68_000 {
        save_version(&catalog, time_us, &format!("d/{time_us}"), &[]);
    }
    catalog.sync().unwrap();
    disk.close_handles();
    let catalog = open_catalog(&disk, 2);
    let error = catalog.find_locks(&paths).unwrap_err();
    assert!(error.to_string().contains("are being indexed"), "{error}");
    assert_eq!(list_locks(&catalog, false), [lock_b]);
}

#[test]
fn broken_lock_is_listed_until_its_owner_releases_it() {
    let catalog = open_catalog(&MemoryDisk::new(0), 1);
    let create_path = |index| FilePath::parse(&format!("d/{index:01000}")).unwrap();
    let paths: Vec<_> = (0..200).map(create_path).collect();
    apply_action(&catalog, 1, "ann", LockAction::Acquire(paths.clone()));
    let outcome = apply_action(&catalog, 2, "admin", LockAction::Break(paths.clone()));
    assert!(matches!(outcome, LockOutcome::Broken { broken_count: 200, .. }));
    apply_action(&catalog, 3, "bob", LockAction::Acquire(paths[..1].to_vec()));
    assert_eq!(list_locks(&catalog, true).len(), 200);
    let outcome = apply_action(&catalog, 4, "ann", create_release(paths[0].as_str(), 1));
    let LockOutcome::Released { released_count: 0, broken } = outcome else {
        panic!("{outcome:?}")
    };
    assert_eq!(&*broken[0].broken_by.as_ref().unwrap().user, "admin");
    assert_eq!(list_locks(&catalog, true).len(), 199);
    assert_eq!(list_locks(&catalog, false), [format!("{} bob", paths[0])]);
}

#[test]
fn one_write_stores_the_staged_closed_times_of_all_partitions() {
    let (disk, times) = (MemoryDisk::new(0), deltastore_model::ClosedTimes::for_depot("game", 7));
    let (catalog, partitions) = (Catalog::open(disk.mount(), OPTIONS, 1).unwrap(), [0, 1, 2]);
    partitions.iter().for_each(|&partition| catalog.stage_closed_times(partition, &times));
    assert!(!catalog.has_closed_times(0, &times));
    for partition in partitions {
        catalog.merge_closed_times(partition, &times).unwrap();
        disk.set_write_failure(true);
    }
    disk.crash();
    disk.set_write_failure(false);
    let catalog = Catalog::open(disk.mount(), OPTIONS, 2).unwrap();
    assert!(partitions.iter().all(|&partition| catalog.get_closed_times(partition) == times));
}
