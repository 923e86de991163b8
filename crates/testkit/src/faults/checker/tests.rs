//! Each test damages a correct history and expects exactly the promises that the damage breaks.

use super::Promise::*;
use super::*;
use crate::history::{ReadSummary, Recorder, load_history};

/// Version 1 is the root, and versions 2 and 3 are concurrent children of it.
fn create_version(number: u8) -> VersionSummary {
    VersionSummary {
        id: VersionId([number; 16]),
        parents: if number == 1 { vec![] } else { vec![VersionId([1; 16])] },
        hash: ContentHash([number; 32]),
        size: 1,
        message: format!("key{number}"),
        site: "a".into(),
        time: "2026-01-01T00:00:00Z".into(),
    }
}

fn create_versions(numbers: &[u8]) -> Result<Vec<VersionSummary>, Failure> {
    Ok(numbers.iter().copied().map(create_version).collect())
}

fn create_save(number: u8, result: Result<VersionSummary, &str>) -> Operation {
    let VersionSummary { message: key, parents, hash, .. } = create_version(number);
    Operation::Save { key, parents, hash, result: result.map_err(|code| Failure::new(code, "")) }
}

fn create_read(number: u8, content_number: u8, depth: u8) -> Operation {
    let read = ReadSummary { hash: ContentHash([content_number; 32]), size: 1, depth };
    Operation::Read { id: VersionId([number; 16]), result: Ok(read) }
}

fn create_event(start_us: u64, site: &str, operation: Operation) -> Event {
    let (node, path) = (format!("{site}1").into(), "depot/file".into());
    Event { start_us, end_us: start_us + 5, site: site.into(), node, path, operation }
}

/// Returns a correct history with `extra` between the saves and the final read-back.
fn create_history(extra: Vec<Event>) -> Vec<Event> {
    let mut events = vec![
        create_event(10, "a", create_save(1, Ok(create_version(1)))),
        create_event(20, "a", create_save(2, Ok(create_version(2)))),
        create_event(20, "b", create_save(3, Err("outcome_unknown"))),
        create_event(22, "a", Operation::Heads(create_versions(&[1]))),
        create_event(30, "b", create_save(3, Ok(create_version(3)))),
        create_event(40, "a", Operation::Heads(create_versions(&[2]))),
        create_event(40, "b", create_save(4, Err("insufficient_sites"))),
        create_event(40, "b", create_save(5, Err(Failure::TIMEOUT))),
    ];
    events.extend(extra);
    events.push(create_event(100, "", Operation::Audit(vec!["a".into(), "b".into()])));
    for site in ["a", "b"] {
        events.push(create_event(110, site, Operation::Log(create_versions(&[3, 2, 1]))));
        events.push(create_event(110, site, Operation::Heads(create_versions(&[2, 3]))));
        for number in 1..=3 {
            let verify = Operation::Verify { id: VersionId([number; 16]), result: Ok(16) };
            events.push(create_event(120, site, create_read(number, number, 16)));
            events.push(create_event(120, site, verify));
        }
    }
    events
}

#[track_caller]
fn assert_violations(events: &[Event], expected: &[Promise]) {
    let violations = check_history(events);
    let actual = BTreeSet::from_iter(violations.iter().map(|violation| &violation.promise));
    assert_eq!(actual, BTreeSet::from_iter(expected), "{violations:#?}");
}

#[track_caller]
fn assert_extra_violates(operation: Operation, expected: &[Promise]) {
    assert_violations(&create_history(vec![create_event(50, "a", operation)]), expected);
}

/// Applies `damage` to each final operation of site b.
#[track_caller]
fn assert_audit_violates(damage: impl Fn(&mut Operation), expected: &[Promise]) {
    let mut events = create_history(vec![]);
    let final_events = events.iter_mut().filter(|event| event.start_us > 100);
    final_events.filter(|event| &*event.site == "b").for_each(|event| damage(&mut event.operation));
    assert_violations(&events, expected);
}

#[test]
fn correct_history_passes_also_with_transient_errors() {
    assert_violations(&create_history(vec![]), &[]);
    assert_extra_violates(Operation::Heads(Err(Failure::new("unavailable", ""))), &[]);
}

#[test]
fn wrong_bytes_or_a_missing_version_violate_durability() {
    assert_extra_violates(create_read(2, 3, 0), &[Durability]);
    let result = Err(Failure::new("not_found", ""));
    assert_extra_violates(Operation::Read { id: VersionId([3; 16]), result }, &[Durability]);
}

#[test]
fn site_without_its_own_copy_violates_durability() {
    let fail_verify = |operation: &mut Operation| {
        if let Operation::Verify { result, .. } = operation {
            *result = Err(Failure::new("unverified", ""));
        }
    };
    let fail_read = |operation: &mut Operation| {
        if let Operation::Read { result, .. } = operation {
            *result = Err(Failure::new("unavailable", ""));
        }
    };
    assert_audit_violates(fail_verify, &[Durability]);
    assert_audit_violates(fail_read, &[Durability]);
}

#[test]
fn acknowledged_version_that_all_sites_lost_violates_durability() {
    assert_extra_violates(create_save(6, Ok(create_version(6))), &[Durability]);
}

#[test]
fn depth_17_violates_the_chain_depth() {
    assert_extra_violates(create_read(2, 2, 17), &[ChainDepth]);
    let verify = Operation::Verify { id: VersionId([1; 16]), result: Ok(17) };
    assert_extra_violates(verify, &[ChainDepth]);
}

#[test]
fn false_invented_collapsed_or_duplicated_versions_violate_heads() {
    assert_extra_violates(Operation::Heads(create_versions(&[1, 2])), &[Heads]);
    assert_extra_violates(Operation::Heads(create_versions(&[2, 9])), &[Heads]);
    assert_extra_violates(Operation::Log(create_versions(&[1, 2])), &[Heads]);
    assert_extra_violates(create_save(6, Ok(create_version(2))), &[Heads]);
    let second_version = VersionSummary { id: VersionId([7; 16]), ..create_version(2) };
    assert_extra_violates(Operation::Heads(Ok(vec![create_version(2), second_version])), &[Heads]);
}

#[test]
fn dropped_final_head_violates_heads() {
    let drop_head = |operation: &mut Operation| {
        if let Operation::Heads(Ok(heads)) = operation {
            heads.pop();
        }
    };
    assert_audit_violates(drop_head, &[Heads, Durability]);
}

#[test]
fn stale_reply_at_the_saving_site_violates_read_your_writes() {
    assert_extra_violates(Operation::Heads(create_versions(&[1])), &[ReadYourWrites]);
    assert_extra_violates(Operation::Heads(create_versions(&[3])), &[ReadYourWrites]);
    assert_extra_violates(Operation::Log(create_versions(&[])), &[ReadYourWrites]);
}

#[test]
fn different_or_absent_final_logs_violate_convergence() {
    let change_stamp = |operation: &mut Operation| {
        if let Operation::Log(Ok(versions)) = operation {
            versions[0].site = "b".into();
        }
    };
    let fail_log = |operation: &mut Operation| {
        if let Operation::Log(result) = operation {
            *result = Err(Failure::new("unavailable", ""));
        }
    };
    assert_audit_violates(change_stamp, &[Convergence]);
    assert_audit_violates(fail_log, &[Convergence]);
}

#[test]
fn stored_refusal_or_isolated_acknowledgement_violates_refusal() {
    assert_extra_violates(Operation::Heads(create_versions(&[2, 4])), &[Refusal]);
    assert_extra_violates(Operation::Heads(create_versions(&[2, 5])), &[]);
    let isolate =
        |start_us| vec![Event { end_us: 90, ..create_event(start_us, "b", Operation::Isolation) }];
    assert_violations(&create_history(isolate(29)), &[Refusal]);
    assert_violations(&create_history(isolate(31)), &[]);
}

#[test]
fn rejection_of_a_valid_save_violates_the_error_codes() {
    assert_extra_violates(create_save(6, Err("unknown_parent")), &[ErrorCodes]);
}

#[test]
fn history_file_round_trips_and_mutations_do_not_panic() {
    let directory = tempfile::tempdir().unwrap();
    let (path, events) = (directory.path().join("history.jsonl"), create_history(vec![]));
    let recorder = Recorder::create(&path).unwrap();
    events.iter().for_each(|event| recorder.record_event(event));
    recorder.flush_events().unwrap();
    assert_eq!(load_history(&path).unwrap(), events);
    let (original, mut rng) = (std::fs::read(&path).unwrap(), fastrand::Rng::with_seed(1));
    let mut detected_count = 0;
    for _ in 0..1000 {
        let mut bytes = original.clone();
        bytes[rng.usize(..original.len())] = *rng.choice(b"0123456789abcdef\",[]\n\xff").unwrap();
        std::fs::write(&path, bytes).unwrap();
        let is_accepted = load_history(&path).is_ok_and(|events| check_history(&events).is_empty());
        detected_count += usize::from(!is_accepted);
    }
    assert!(detected_count > 500, "detected_count={detected_count}");
}
