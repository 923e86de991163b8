//! Inserts that rely on another node's rebuild, and the backlog that they leave.

use deltastore_store::{
    Confirmation, ContentOptions, Encoded, InsertRequest, RebuildPass, RebuildState, StoreError,
};

use crate::support::*;

const SIZE: usize = 2 * MIB;

fn create_store(first: &[u8]) -> Fixture {
    let options = ContentOptions { reencode_size_max: 0, ..create_cached_options() };
    let store = Fixture::with_options(0, options);
    store.insert_raw(None, first);
    store
}

fn create_request(base: &[u8], target: &[u8]) -> InsertRequest {
    create_encoded_request(KEY, encode_content(Some(base), target), target)
}

/// Returns the request and the confirmation of each version after the first.
fn confirm_history(versions: &[Vec<u8>]) -> Vec<(InsertRequest, Confirmation)> {
    let origin = create_store(&versions[0]);
    let confirm = |pair: &[Vec<u8>]| {
        let request = create_request(&pair[0], &pair[1]);
        (request.clone(), origin.insert(request).unwrap().confirmation.unwrap())
    };
    versions.windows(2).map(confirm).collect()
}

fn create_confirmed_store(versions: &[Vec<u8>]) -> Fixture {
    let store = create_store(&versions[0]);
    for (request, confirmation) in confirm_history(versions) {
        store.insert_confirmed(request, confirmation, None).unwrap();
    }
    store
}

fn get_backlog_length(store: &Fixture) -> u64 {
    store.get_statistics().deferred_rebuild_count
}

fn run_pass(store: &Fixture) {
    let (mut cursor, mut pass) = (None, RebuildPass::default());
    loop {
        let contents;
        (contents, cursor) = store.list_deferred(cursor, 10).unwrap();
        contents
            .iter()
            .for_each(|&content| store.run_deferred_rebuild(content, &mut pass).unwrap());
        if cursor.is_none() {
            return;
        }
    }
}

#[test]
fn only_a_delta_that_the_client_made_is_confirmed() {
    let versions = create_history(1, SIZE, 2);
    let (base, target) = (&versions[0], &versions[1]);
    let requests = [
        create_request(base, target),
        create_encoded_request(KEY, encode_block_delta(base, target), target),
        create_encoded_request(KEY, encode_content(None, target), target),
        create_raw_request(KEY, Some(base), target),
    ];
    let is_confirmed = |request| create_store(base).insert(request).unwrap().confirmation.is_some();
    assert_eq!(requests.map(is_confirmed), [true, false, false, false]);
    let replicated = create_store(base).insert_replicated(create_request(base, target));
    assert_eq!(replicated.unwrap().confirmation, None);
}

#[test]
fn confirmation_of_another_delta_base_or_content_defers_nothing() {
    let versions = create_history(2, SIZE, 2);
    let (request, confirmation) = confirm_history(&versions).remove(0);
    let flip_first_byte = |bytes: &[u8]| [&[!bytes[0]], &bytes[1..]].concat();
    let (other_base, other_target) = (flip_first_byte(&versions[0]), flip_first_byte(&versions[1]));
    let delta = encode_content(Some(&versions[0]), &versions[1]);
    let on_other_base = Encoded { base: Some(compute_hash(&other_base)), ..delta };
    let requests = [
        create_encoded_request(
            KEY,
            encode_content(Some(&versions[0]), &other_target),
            &versions[1],
        ),
        create_encoded_request(KEY, on_other_base, &versions[1]),
        InsertRequest { expected_hash: Some(compute_hash(&other_target)), ..request },
    ];
    for request in requests {
        let store = create_store(&versions[0]);
        store.insert_raw(None, &other_base);
        let result = store.insert_confirmed(request, confirmation, None);
        assert!(matches!(result, Err(StoreError::HashMismatch { .. })), "{result:?}");
        assert_eq!(store.get_statistics().content_count, 2);
    }
}

#[test]
fn damaged_base_takes_no_confirmed_delta() {
    let versions = create_history(3, SIZE, 2);
    let (request, confirmation) = confirm_history(&versions).remove(0);
    let store = create_store(&versions[0]);
    store.flip_stored_byte(&versions[0][SIZE - 1000..][..32]);
    let result = store.insert_confirmed(request, confirmation, None);
    assert!(matches!(result, Err(StoreError::MissingBase)), "{result:?}");
    assert_eq!(store.list_damaged(9).len(), 1);
}

#[test]
fn earlier_check_of_a_base_counts_only_for_the_same_links() {
    let versions = create_history(9, SIZE, 3);
    let (request, confirmation) = confirm_history(&versions).remove(1);
    for is_stored_again in [false, true] {
        let store = create_confirmed_store(&versions[..2]);
        let checked = store.check_base(KEY, compute_hash(&versions[1])).unwrap();
        if is_stored_again {
            store.purge_contents(KEY, &[compute_hash(&versions[0])]).unwrap();
        }
        let start_bytes = store.get_statistics().disk_read_bytes;
        store.insert_confirmed(request.clone(), confirmation, Some(&checked)).unwrap();
        let byte_count = store.get_statistics().disk_read_bytes - start_bytes;
        assert_eq!(byte_count > SIZE as u64 / 2, is_stored_again, "byte_count={byte_count}");
        store.assert_readable(KEY, &versions[1..]);
    }
}

#[test]
fn confirmed_delta_on_a_full_chain_is_rebuilt() {
    let versions = create_history(4, 100_000, 18);
    let (request, confirmation) = confirm_history(&versions[16..]).remove(0);
    let store = create_store(&versions[0]);
    store.insert_history(KEY, &versions[..17]);
    store.insert_confirmed(request, confirmation, None).unwrap();
    assert_eq!(get_backlog_length(&store), 0);
    store.assert_readable(KEY, &versions);
}

#[test]
fn backlog_outlasts_a_crash_and_the_loss_of_the_index() {
    let versions = create_history(5, 100_000, 14);
    let mut store = create_confirmed_store(&versions);
    let get_state = |store: &Fixture| store.get_rebuild_state(KEY, compute_hash(&versions[9]));
    store.sync().unwrap();
    store.crash_and_reopen();
    assert_eq!(get_backlog_length(&store), 13);
    store.rebuild_index();
    assert_eq!(
        (get_backlog_length(&store), get_state(&store).unwrap()),
        (13, RebuildState::Pending)
    );
    run_pass(&store);
    assert_eq!(
        (get_backlog_length(&store), get_state(&store).unwrap()),
        (0, RebuildState::Complete)
    );
    let sizes = versions[1..].iter().map(|version| version.len() as u64);
    assert_eq!(store.get_statistics().rebuilt_bytes, sizes.sum::<u64>());
}

#[test]
fn pass_reads_the_chain_of_successive_versions_once() {
    let store = create_confirmed_store(&create_history(6, SIZE, 9));
    let start_bytes = store.get_statistics().disk_read_bytes;
    run_pass(&store);
    let byte_count = store.get_statistics().disk_read_bytes - start_bytes;
    assert!(
        (SIZE as u64 * 9 / 10..SIZE as u64 * 2).contains(&byte_count),
        "byte_count={byte_count}"
    );
    assert_eq!(get_backlog_length(&store), 0);
}

fn verify_in_pass(store: &Fixture, versions: &[Vec<u8>]) -> Vec<bool> {
    let mut pass = RebuildPass::default();
    let verify =
        |version: &Vec<u8>| store.verify_in_pass((KEY, compute_hash(version)), true, &mut pass);
    versions.iter().map(verify).map(|result| result.is_ok()).collect()
}

#[test]
fn verification_in_a_pass_rebuilds_every_version_from_one_read_of_the_chain() {
    let versions = create_history(9, SIZE, 9);
    let store = create_confirmed_store(&versions);
    let initial = store.get_statistics();
    assert_eq!(verify_in_pass(&store, &versions), [true; 9]);
    let statistics = store.get_statistics();
    assert!(statistics.disk_read_bytes - initial.disk_read_bytes < 2 * SIZE as u64);
    let sizes = versions.iter().map(|version| version.len() as u64);
    assert_eq!(statistics.rebuilt_bytes - initial.rebuilt_bytes, sizes.sum::<u64>());
    assert_eq!(get_backlog_length(&store), 0);
}

#[test]
fn verification_in_a_pass_finds_a_damaged_delta_on_an_intact_base() {
    let mut versions = create_history(10, SIZE, 2);
    let inserted = create_history(11, 1000, 1).remove(0);
    versions.push([&versions[1][..1001], &inserted, &versions[1][1001..]].concat());
    let store = create_confirmed_store(&versions);
    store.flip_stored_byte(&inserted[500..][..32]);
    assert_eq!(verify_in_pass(&store, &versions), [true, true, false]);
    assert_eq!(store.list_damaged(9).len(), 1);
}

#[test]
fn damaged_content_stays_in_the_backlog_until_its_repair() {
    let versions = create_history(7, SIZE, 3);
    let store = create_confirmed_store(&versions);
    store.flip_stored_byte(&versions[0][1000..][..32]);
    run_pass(&store);
    assert_eq!(get_backlog_length(&store), 2);
    let state = store.get_rebuild_state(KEY, compute_hash(&versions[2]));
    assert_eq!(state.unwrap(), RebuildState::Unknown);
    store.insert_raw(None, &versions[0]);
    run_pass(&store);
    assert_eq!(get_backlog_length(&store), 0);
}

#[test]
fn purged_and_dropped_contents_leave_the_backlog() {
    let versions = create_history(8, 100_000, 4);
    let store = create_confirmed_store(&versions);
    store.purge_contents(KEY, &[compute_hash(&versions[1])]).unwrap();
    assert_eq!(store.list_deferred(None, 9).unwrap().0.len(), 1);
    assert_eq!(get_backlog_length(&store), 1);
    store.drop_key(KEY);
    assert_eq!(store.list_deferred(None, 9).unwrap().0.len(), 0);
    assert_eq!(get_backlog_length(&store), 0);
}
