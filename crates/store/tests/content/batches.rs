//! Many small inserts under one lock.

use deltastore_model::StorageKey;
use deltastore_store::InsertRequest;
use fastrand::Rng;

use crate::support::*;

fn create_request(key: StorageKey, base: Option<&[u8]>, target: &[u8]) -> InsertRequest {
    create_encoded_request(key, encode_content(base, target), target)
}

#[test]
fn batch_stores_only_new_contents_that_rebuild_on_a_stored_base() {
    let (mut store, versions) = (Fixture::new(), create_history(1, 2000, 4));
    let (other_key, purged_key) = (StorageKey([7; 8]), StorageKey([8; 8]));
    store.insert_raw(None, &versions[0]);
    store.purge_contents(purged_key, &[compute_hash(&versions[0])]).unwrap();
    let expected_hash = Some(compute_hash(&versions[3]));
    let requests = [
        (create_request(KEY, None, &versions[0]), false),
        (create_request(KEY, Some(&versions[0]), &versions[1]), true),
        (create_request(KEY, Some(&versions[0]), &versions[1]), false),
        (create_request(KEY, Some(&versions[1]), &versions[2]), false),
        (InsertRequest { expected_hash, ..create_request(KEY, None, &versions[2]) }, false),
        (create_request(purged_key, None, &versions[0]), false),
        (create_request(other_key, None, &versions[3]), true),
    ];
    let stored = store.insert_small_batch(&requests.each_ref().map(|(request, _)| request));
    assert_eq!(stored.unwrap(), requests.map(|(_, expected)| expected));

    store.sync().unwrap();
    store.crash_and_reopen();
    assert_eq!(store.get_statistics().content_count, 3);
    assert_eq!(store.read_content(KEY, &versions[1]).unwrap(), 1);
    assert_eq!(store.read_content(other_key, &versions[3]).unwrap(), 0);
}

#[test]
fn batch_neither_deepens_a_full_chain_nor_builds_on_a_damaged_one() {
    let (store, versions) = (Fixture::new(), create_history(2, 2000, 18));
    store.insert_history(KEY, &versions[..17]);
    let request = create_request(KEY, Some(&versions[16]), &versions[17]);
    assert_eq!(store.insert_small_batch(&[&request]).unwrap(), [false]);

    let (key, base) = (StorageKey([7; 8]), create_random_bytes(&mut Rng::with_seed(3), 2000));
    store.insert(create_raw_request(key, None, &base)).unwrap();
    store.flip_stored_byte(&base[1500..1532]);
    let request = create_request(key, Some(&base), &base[..1000]);
    assert_eq!(store.insert_small_batch(&[&request]).unwrap(), [false]);
}
