use std::io::Write;

use deltastore_delta::ReadAt;
use deltastore_runtime::MemoryDisk;
use deltastore_store::{BLOB_MEMORY_BYTES_MAX, Blob, BlobWriter};
use fastrand::Rng;

use crate::support::create_random_bytes;

#[test]
fn writer_spills_only_above_the_memory_limit_and_keeps_every_byte() {
    let mut rng = Rng::with_seed(1);
    let limit = BLOB_MEMORY_BYTES_MAX;
    for length in [0, 1, limit - 1, limit, limit + 1, 3 * limit] {
        let expected = create_random_bytes(&mut rng, length);
        let mut writer = BlobWriter::new(MemoryDisk::new(0).mount());
        while let offset = writer.get_length() as usize
            && offset < length
        {
            let chunk_bytes_max = [10, 100_000, 900_000][rng.usize(..3)];
            let end = length.min(offset + rng.usize(..chunk_bytes_max));
            writer.write_all(&expected[offset..end]).unwrap();
        }
        let blob = writer.finish().unwrap();
        assert_eq!(blob.as_slice().is_some(), length <= limit);
        assert!(blob.read_bytes(0, usize::MAX).unwrap() == expected, "length={length}");
    }
}

#[test]
fn read_bytes_clamps_and_read_exact_at_refuses_a_range_past_the_end() {
    let blob = Blob::from(b"abcdef".to_vec());
    assert_eq!(blob.read_bytes(4, 10).unwrap(), b"ef"[..]);
    assert!(blob.read_bytes(u64::MAX, 10).unwrap().is_empty());
    assert!(blob.read_exact_at(&mut [0; 3], 4).is_err());
    assert!(blob.read_exact_at(&mut [0; 3], u64::MAX).is_err());
}
