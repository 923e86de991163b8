//! Encodings of contents that are too large to keep in memory, whose stored form is rebuilt once.

use deltastore_delta::{ReadAt, write_signature};
use deltastore_store::{ContentOptions, ContentStore, InsertRequest, StoreError};

use crate::support::*;

const SIZE: usize = MIB + 50_000;

fn create_store() -> Fixture {
    let options = ContentOptions { cache_bytes: 2 * MIB, reencode_size_max: 0, ..create_options() };
    Fixture::with_options(0, options)
}

#[test]
fn a_false_hash_is_refused_whatever_form_would_be_stored() {
    for insert in [ContentStore::insert, ContentStore::insert_replicated] {
        let (store, versions) = (create_store(), create_history(1, SIZE, 24));
        let mut composed_count = 0;
        for (index, bytes) in versions.iter().enumerate() {
            let base = index.checked_sub(1).map(|index| &versions[index][..]);
            let request = create_encoded_request(KEY, encode_content(base, bytes), bytes);
            for false_content in [&b"absent"[..], &versions[index / 2][..]] {
                let expected_hash = Some(compute_hash(false_content));
                if expected_hash != request.expected_hash {
                    let result = insert(&store, InsertRequest { expected_hash, ..request.clone() });
                    let expected = compute_hash(bytes);
                    assert!(
                        matches!(result, Err(StoreError::HashMismatch { actual }) if actual == expected),
                        "index={index}: {result:?}"
                    );
                }
            }
            assert_eq!(store.get_statistics().content_count, index as u64);
            insert(&store, request).unwrap();
            composed_count += usize::from(store.expect_info(bytes).base != base.map(compute_hash));
        }
        assert!(composed_count > 0);
        assert_eq!(store.list_damaged(9), []);
        store.assert_readable(KEY, &versions);
    }
}

#[test]
fn the_signature_of_a_recent_insert_needs_no_rebuild() {
    let (mut store, versions) = (create_store(), create_history(2, SIZE, 2));
    store.insert_raw(None, &versions[0]);
    let encoded = encode_content(Some(&versions[0]), &versions[1]);
    store.insert_replicated(create_encoded_request(KEY, encoded, &versions[1])).unwrap();
    store.sync().unwrap();
    let count_read_bytes = |store: &Fixture| {
        let start_bytes = store.get_statistics().disk_read_bytes;
        for bytes in &versions {
            let mut expected = Vec::new();
            write_signature(bytes, &mut expected).unwrap();
            let actual = store.get_signature(KEY, compute_hash(bytes)).unwrap();
            assert!(actual.as_slice() == Some(&expected[..]));
        }
        store.get_statistics().disk_read_bytes - start_bytes
    };
    assert_eq!(count_read_bytes(&store), 0);
    let result = store.get_signature(OTHER_KEY, compute_hash(&versions[0]));
    assert!(matches!(result, Err(StoreError::NotFound)));
    store.crash_and_reopen();
    assert!(count_read_bytes(&store) > SIZE as u64);
}
