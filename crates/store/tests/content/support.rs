//! A store on a simulated disk, and generators of contents.

use std::ops::Deref;
use std::sync::Arc;

use deltastore_delta::{
    Chain, EncodeOptions, Encoding, ReadAt, Signature, encode_delta, encode_from_signature,
    encode_snapshot, write_signature,
};
use deltastore_model::{ContentHash, StorageKey};
use deltastore_runtime::MemoryDisk;
use deltastore_store::cache::ContentCache;
use deltastore_store::{
    Blob, ContentInfo, ContentInput, ContentOptions, ContentStore, Encoded, InsertRequest,
    Inserted, Result,
};
use fastrand::Rng;

pub const KEY: StorageKey = StorageKey([7; 8]);
pub const OTHER_KEY: StorageKey = StorageKey([9; 8]);
pub const MIB: usize = 1 << 20;

/// Small segments and memtables, and no cache, so that short tests reach the disk structures.
pub fn create_options() -> ContentOptions {
    ContentOptions {
        cache: ContentCache::new(0),
        memtable_bytes: 8 << 10,
        segment_bytes: 32 << 10,
        inline_bytes_max: 64 << 10,
        reserved_free_bytes: 0,
        ..ContentOptions::default()
    }
}

/// For tests that count the bytes on the disk.
pub fn create_unpadded_options() -> ContentOptions {
    ContentOptions { padding_bytes_max: 0, ..create_options() }
}

pub fn create_cached_options() -> ContentOptions {
    ContentOptions { cache: ContentCache::new(64 * MIB), ..create_options() }
}

pub struct Fixture {
    pub disk: MemoryDisk,
    options: ContentOptions,
    store: ContentStore,
}

impl Deref for Fixture {
    type Target = ContentStore;

    fn deref(&self) -> &ContentStore {
        &self.store
    }
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_options(0, create_options())
    }

    pub fn with_options(seed: u64, options: ContentOptions) -> Self {
        let disk = MemoryDisk::new(seed);
        let store = ContentStore::open(disk.mount(), options.clone()).unwrap();
        Self { disk, options, store }
    }

    pub fn reopen(&mut self) -> Result<()> {
        self.store = ContentStore::open(self.disk.mount(), self.options.clone())?;
        Ok(())
    }

    pub fn crash_and_reopen(&mut self) {
        self.disk.crash();
        self.reopen().unwrap();
    }

    /// Restarts without the index, so that the whole log is replayed.
    pub fn rebuild_index(&mut self) {
        self.sync().unwrap();
        self.disk.close_handles();
        let disk = self.disk.mount();
        for name in disk.list_files().unwrap().iter().filter(|name| is_index_file(name)) {
            disk.remove_file(name).unwrap();
        }
        self.reopen().unwrap();
    }

    pub fn run_maintenance(&self) {
        while self.maintain().unwrap() {}
    }

    pub fn insert_raw(&self, parent: Option<&[u8]>, bytes: &[u8]) -> Inserted {
        self.insert(create_raw_request(KEY, parent, bytes)).unwrap()
    }

    pub fn insert_history(&self, key: StorageKey, versions: &[Vec<u8>]) {
        for (index, bytes) in versions.iter().enumerate() {
            let parent = index.checked_sub(1).map(|index| &versions[index][..]);
            self.insert(create_raw_request(key, parent, bytes)).unwrap();
        }
    }

    pub fn read_content(&self, key: StorageKey, bytes: &[u8]) -> Result<u8> {
        let (actual, depth) = self.read_range(key, compute_hash(bytes), 0, usize::MAX)?;
        assert!(actual == bytes, "a read returned wrong bytes");
        assert!(depth <= 16, "depth={depth}");
        Ok(depth)
    }

    pub fn assert_readable(&self, key: StorageKey, versions: &[Vec<u8>]) {
        for (index, bytes) in versions.iter().enumerate() {
            self.read_content(key, bytes).unwrap_or_else(|error| panic!("index={index}: {error}"));
        }
    }

    pub fn expect_info(&self, bytes: &[u8]) -> ContentInfo {
        self.get_info(KEY, compute_hash(bytes)).unwrap().expect("the content is present")
    }

    pub fn drop_key(&self, key: StorageKey) {
        assert!(self.finish_drop(self.begin_drop(key)).unwrap());
    }

    pub fn list_files(&self, extension: &str) -> Vec<String> {
        let names = self.disk.mount().list_files().unwrap();
        names.into_iter().filter(|name| name.ends_with(extension)).collect()
    }

    /// Flips a bit in the last stored copy of `pattern`, which must be incompressible content.
    pub fn flip_stored_byte(&self, pattern: &[u8]) {
        let disk = self.disk.mount();
        for name in disk.list_files().unwrap().iter().rev() {
            let file = disk.open_file(name).unwrap();
            let mut bytes = vec![0; file.get_length().unwrap() as usize];
            file.read_exact_at(&mut bytes, 0).unwrap();
            if let Some(offset) = bytes.windows(pattern.len()).rposition(|found| found == pattern) {
                return self.disk.flip_byte(name, offset as u64);
            }
        }
        panic!("no file holds the pattern");
    }

    pub fn run_scrub(&self) -> Result<u64> {
        let (mut cursor, mut total_bytes) = (None, 0);
        loop {
            let (next, rebuilt_bytes) = self.scrub(cursor, 20_000)?;
            (cursor, total_bytes) = (next, total_bytes + rebuilt_bytes);
            if cursor.is_none() {
                return Ok(total_bytes);
            }
        }
    }
}

pub fn is_index_file(name: &str) -> bool {
    let extensions = [".log", ".large", ".part", ".synced", ".damaged"];
    !extensions.iter().any(|extension| name.ends_with(extension))
}

pub fn compute_hash(bytes: &[u8]) -> ContentHash {
    ContentHash::compute(bytes)
}

pub fn create_raw_request(key: StorageKey, parent: Option<&[u8]>, bytes: &[u8]) -> InsertRequest {
    let input = ContentInput::Raw(bytes.to_vec().into());
    InsertRequest { key, parent: parent.map(compute_hash), expected_hash: None, input }
}

pub fn create_encoded_request(key: StorageKey, encoded: Encoded, bytes: &[u8]) -> InsertRequest {
    let (parent, expected_hash) = (encoded.base, Some(compute_hash(bytes)));
    InsertRequest { key, parent, expected_hash, input: ContentInput::Encoded(encoded) }
}

pub fn encode_content(base: Option<&[u8]>, target: &[u8]) -> Encoded {
    let (options, mut output) = (EncodeOptions::default(), Vec::new());
    match base {
        Some(base) => encode_delta(&base, &target, &options, &mut output).unwrap(),
        None => encode_snapshot(&target, &options, &mut output).unwrap(),
    };
    Encoded { base: base.map(compute_hash), blob: output.into() }
}

/// Encodes like a client that has only the signature of `base`.
pub fn encode_block_delta(base: &[u8], target: &[u8]) -> Encoded {
    let (mut signature, mut delta) = (Vec::new(), Vec::new());
    write_signature(&base, &mut signature).unwrap();
    let signature = Signature::parse(&signature).unwrap();
    encode_from_signature(&signature, &target, &EncodeOptions::default(), &mut delta).unwrap();
    Encoded { base: Some(compute_hash(base)), blob: delta.into() }
}

pub fn decode_content(blob: &Blob, base: Option<&[u8]>) -> Vec<u8> {
    let link = Arc::new(Encoding::open(Arc::new(blob.clone())).unwrap());
    let base = base.map(|base| Arc::new(base.to_vec()) as Arc<dyn ReadAt>);
    let chain = Chain::new(vec![link], base).unwrap();
    let mut bytes = vec![0; chain.get_target_size() as usize];
    chain.read_range(0, &mut bytes).unwrap();
    bytes
}

pub fn create_random_bytes(rng: &mut Rng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rng.fill(&mut bytes);
    bytes
}

/// Returns lines of a scene file, which compress better at a higher level.
pub fn create_text(rng: &mut Rng, length: usize) -> Vec<u8> {
    let names = ["position", "rotation", "scale", "material", "collision_layer"];
    let mut text = String::new();
    while text.len() < length {
        let name = names[rng.usize(..names.len())];
        text += &format!("node_{}.{name} = {}\n", rng.u8(..40), rng.u16(..300));
    }
    text.as_bytes()[..length].to_vec()
}

/// Replaces a short range by `edit_bytes` random bytes.
pub fn edit_bytes(rng: &mut Rng, bytes: &[u8], edit_bytes: usize) -> Vec<u8> {
    let start = rng.usize(..=bytes.len());
    let end = bytes.len().min(start + rng.usize(..=2 * edit_bytes));
    [&bytes[..start], &create_random_bytes(rng, edit_bytes), &bytes[end..]].concat()
}

/// Returns incompressible versions, each a small edit of the one before.
pub fn create_history(seed: u64, size: usize, version_count: usize) -> Vec<Vec<u8>> {
    let mut rng = Rng::with_seed(seed);
    let first = create_random_bytes(&mut rng, size);
    let create_next = |last: &Vec<u8>| Some(edit_bytes(&mut rng, last, size / 200 + 16));
    std::iter::successors(Some(first), create_next).take(version_count).collect()
}
