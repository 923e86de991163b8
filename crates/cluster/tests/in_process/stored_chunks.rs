//! Downloads of stored encodings from holders that are damaged or full, or have changed them.

use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::{Node, PurgeTarget, Settings};
use deltastore_delta::{Chain, Encoding};
use deltastore_model::api::{CHUNK_BYTES, Representation};
use deltastore_model::{ContentHash, ErrorCode, FilePath, Result, Version};
use deltastore_store::DeltaKinds;
use futures::TryStreamExt;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::time::sleep;

use crate::fixture::{Fixture, RequestFault, save_content, start_cluster_with_cache};

/// Too large for a holder to rebuild and hash it whole.
const CONTENT_BYTES: usize = 17 << 20;
const HASH_PART_KIND: u8 = 66;

fn create_content(seed: u64) -> Vec<u8> {
    let mut content = vec![0; CONTENT_BYTES];
    StdRng::seed_from_u64(seed).fill_bytes(&mut content);
    content
}

fn decode_snapshot(encoding: Vec<u8>) -> Vec<u8> {
    let chain =
        Chain::new(vec![Arc::new(Encoding::open(Arc::new(encoding)).unwrap())], None).unwrap();
    let mut content = vec![0; chain.get_target_size() as usize];
    chain.read_range(0, &mut content).unwrap();
    content
}

struct Scenario {
    fixture: Arc<Fixture>,
    versions: Vec<Version>,
    /// The owner of the file at site a.
    owner: String,
    /// A node of site a that is no holder of the file, and so caches its chunks.
    reader: Arc<Node>,
}

impl Scenario {
    async fn start(contents: &[&[u8]], recompresses: bool) -> Self {
        Self::start_with_settings(contents, Settings { recompresses, ..Settings::default() }).await
    }

    async fn start_with_settings(contents: &[&[u8]], settings: Settings) -> Self {
        let fixture = start_cluster_with_cache(&["a", "b"], settings).await;
        // The first scrub cycle ends meanwhile.
        sleep(Duration::from_secs(15)).await;
        let (path, origin) = (FilePath::parse("depot/level").unwrap(), fixture.get_node("b1"));
        let mut versions = Vec::new();
        for content in contents {
            let parents = Vec::from_iter(versions.last().cloned());
            versions.push(save_content(&origin, &path, &parents, content.to_vec()).await.unwrap());
        }
        let layout = origin.get_layout();
        let holders = layout.sites[0].get_holders(path.compute_storage_key());
        let (owner, reader) = (holders[0].name.to_string(), fixture.get_node(&holders[4].name));
        // This empties the owner's cache.
        fixture.restart_node(&owner);
        sleep(Duration::from_secs(3)).await;
        Self { fixture, versions, owner, reader }
    }

    fn list_attachments(&self) -> Vec<String> {
        let names = self.fixture.list_files(&self.owner).into_iter();
        names.filter(|name| name.ends_with(".large")).collect()
    }

    /// Reads the first version as the manual says. Returns `None` if the client must start again.
    async fn read_chunks(&self, node: &Node) -> Option<Vec<u8>> {
        let first = node.read_chunk(&self.versions[0], None, None, 0).await.unwrap();
        let (expected, mut bytes) = (first.representation, first.bytes.to_vec());
        for index in 1..expected.get_length(0).div_ceil(CHUNK_BYTES) as u32 {
            let chunk =
                node.read_chunk(&self.versions[0], None, Some(&expected), index).await.unwrap();
            (chunk.representation == expected).then(|| bytes.extend(chunk.bytes))?;
        }
        Some(bytes)
    }

    async fn export_snapshot(&self, version: &Version) -> Result<Vec<u8>> {
        let encoded = self.reader.export_delta(version, None, DeltaKinds::PlainOnly).await?;
        Ok(encoded.blob.read_bytes(0, usize::MAX).unwrap().into())
    }

    async fn read_prefix(&self, length: usize) -> Result<Vec<u8>> {
        let stream = self.reader.read_content(&self.versions[0], 0..length as u64).await?;
        Ok(stream.parts.try_collect::<Vec<_>>().await?.concat())
    }

    /// Overwrites the owner's only attachment with the valid encoding of another content.
    async fn replace_attachment(&self, has_trailer: bool) {
        let other = Scenario::start(&[&create_content(1)], false).await;
        let bytes =
            &other.fixture.get_disk(&other.owner).take_snapshot()[&other.list_attachments()[0]];
        let disk = self.fixture.get_disk(&self.owner).mount();
        let file = disk.open_file(&self.list_attachments()[0]).unwrap();
        assert_eq!(file.get_length().unwrap(), bytes.len() as u64);
        file.write_all_at(bytes, 0).unwrap();
        if !has_trailer {
            file.set_length(bytes.len() as u64 - 8).unwrap();
        }
    }

    async fn assert_repaired(&self) {
        sleep(Duration::from_secs(10)).await;
        let status = self.fixture.get_node(&self.owner).get_status();
        assert_eq!((status.fetched_count, status.damaged_count), (1, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_chunk_is_neither_cached_nor_served() {
    let content = create_content(0);
    let scenario = Scenario::start(&[&content], false).await;
    scenario.fixture.get_disk(&scenario.owner).flip_byte(&scenario.list_attachments()[0], 5 << 20);
    assert!(decode_snapshot(scenario.read_chunks(&scenario.reader).await.unwrap()) == content);
}

/// The first chunk, at which a holder checks the whole encoding, precedes the damage. After a
/// failover it is likewise not from the damaged copy.
#[tokio::test(start_paused = true)]
async fn later_chunks_of_an_exported_encoding_are_verified() {
    let content = create_content(0);
    let scenario = Scenario::start(&[&content], false).await;
    let flip_byte = async {
        sleep(Duration::from_millis(2)).await;
        let disk = scenario.fixture.get_disk(&scenario.owner);
        disk.flip_byte(&scenario.list_attachments()[0], CONTENT_BYTES as u64 - 1000);
    };
    let (snapshot, ()) = tokio::join!(scenario.export_snapshot(&scenario.versions[0]), flip_byte);
    assert!(decode_snapshot(snapshot.unwrap()) == content);
    scenario.assert_repaired().await;
}

#[tokio::test(start_paused = true)]
async fn download_of_a_truncated_file_starts_its_repair() {
    let scenario = Scenario::start(&[&create_content(0)], false).await;
    let disk = scenario.fixture.get_disk(&scenario.owner).mount();
    disk.open_file(&scenario.list_attachments()[0]).unwrap().set_length(5 << 20).unwrap();
    let owner = scenario.fixture.get_node(&scenario.owner);
    owner.read_chunk(&scenario.versions[0], None, None, 4).await.unwrap();
    scenario.assert_repaired().await;
}

#[tokio::test(start_paused = true)]
async fn file_with_another_valid_encoding_is_repaired() {
    for has_trailer in [true, false] {
        let content = create_content(0);
        let scenario = Scenario::start(&[&content], false).await;
        scenario.replace_attachment(has_trailer).await;
        assert!(scenario.read_prefix(1000).await.unwrap() == content[..1000]);
        scenario.assert_repaired().await;
        assert!(scenario.read_prefix(CONTENT_BYTES).await.unwrap() == content);
    }
}

#[tokio::test(start_paused = true)]
async fn rebuilt_chunk_has_no_bytes_of_another_encoding_without_a_trailer() {
    let content = create_content(0);
    let scenario = Scenario::start(&[&content], false).await;
    scenario.replace_attachment(false).await;
    let (version, rebuilt) = (&scenario.versions[0], Representation::default());
    let chunk = scenario.reader.read_chunk(version, None, Some(&rebuilt), 1).await.unwrap();
    let expected = &content[CHUNK_BYTES as usize..][..CHUNK_BYTES as usize];
    assert!(zstd::decode_all(&chunk.bytes[..]).unwrap() == expected);
    scenario.assert_repaired().await;
}

#[tokio::test(start_paused = true)]
async fn computed_encoding_has_no_bytes_of_another_encoding_without_a_trailer() {
    let base = create_content(0);
    let content = [b"edit", &base[4..]].concat();
    let scenario = Scenario::start(&[&base, &content], false).await;
    scenario.replace_attachment(false).await;
    let snapshot = scenario.export_snapshot(&scenario.versions[1]).await.unwrap();
    assert!(decode_snapshot(snapshot) == content);
    sleep(Duration::from_secs(10)).await;
    let checks = scenario.reader.verify_version(&scenario.versions[1]).await;
    assert!(checks.iter().all(|check| check.result.is_ok()), "{checks:?}");
}

#[tokio::test(start_paused = true)]
async fn only_a_partial_read_at_a_cut_off_site_waits_for_the_check_of_a_file_without_a_trailer() {
    let content = create_content(0);
    let scenario = Scenario::start(&[&content], false).await;
    let disk = scenario.fixture.get_disk(&scenario.owner).mount();
    let file = disk.open_file(&scenario.list_attachments()[0]).unwrap();
    let length = file.get_length().unwrap();
    file.set_length(length - 8).unwrap();
    assert!(scenario.read_prefix(3 << 20).await.unwrap() == content[..3 << 20]);
    assert_eq!(file.get_length().unwrap(), length - 8, "a range waited for the whole file");
    let fault =
        RequestFault { kind: HASH_PART_KIND, sites: &['b'], delay: Duration::from_secs(60) };
    scenario.fixture.request_faults.lock().push(fault);
    for (read_bytes, expected_length) in [(CONTENT_BYTES, length - 8), (4 << 20, length)] {
        assert!(scenario.read_prefix(read_bytes).await.unwrap() == content[..read_bytes]);
        assert_eq!(file.get_length().unwrap(), expected_length);
    }
}

fn create_text() -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(0);
    let create_line = |_| format!("v {:?}\n", [(); 3].map(|()| random.random_range(0..2000)));
    String::from_iter((0..700_000).map(create_line)).into_bytes()
}

#[tokio::test(start_paused = true)]
async fn download_from_a_spare_copy_continues_when_the_owner_answers_with_another_encoding() {
    let content = create_text();
    let scenario = Scenario::start(&[&content], true).await;
    let Scenario { fixture, versions, owner, reader } = &scenario;
    // An edit begins with this request, so the owner sends the spare copy that its restart has cut.
    reader.get_signature(&versions[0]).await.unwrap();
    sleep(Duration::from_secs(300)).await;
    let read_first = reader.read_chunk(&versions[0], None, None, 0);
    let first = fixture.run_without_node(owner, read_first).await.unwrap();
    assert!(
        fixture.get_node(owner).get_status().content_bytes < first.representation.get_length(0)
    );
    sleep(Duration::from_secs(10)).await;

    assert!(decode_snapshot(scenario.read_chunks(reader).await.unwrap()) == content);
}

#[tokio::test(start_paused = true)]
async fn cached_chunks_of_a_recompressed_content_fail_no_read() {
    let (content, settings) =
        (create_text(), Settings { spare_bytes_max: 0, ..Settings::default() });
    let scenario = Scenario::start_with_settings(&[&content], settings).await;
    let (reader, version) = (&scenario.reader, &scenario.versions[0]);
    let stale_chunk = reader.read_chunk(version, None, None, 0).await.unwrap();
    // A failed export evicts its first chunk, and leaves later ones in the cache.
    let disk = scenario.fixture.get_disk(&reader.get_status().name);
    disk.set_capacity(Some(0));
    assert!(scenario.export_snapshot(version).await.is_err());
    disk.set_capacity(None);
    let owner = scenario.fixture.get_node(&scenario.owner);
    sleep(Duration::from_secs(300)).await;
    assert!(owner.get_status().content_bytes < stale_chunk.representation.get_length(0));

    assert!(decode_snapshot(scenario.export_snapshot(version).await.unwrap()) == content);
    assert!(scenario.read_chunks(reader).await.is_none());
    assert!(decode_snapshot(scenario.read_chunks(reader).await.unwrap()) == content);
}

#[tokio::test(start_paused = true)]
async fn encodings_are_served_without_free_space() {
    let base = create_content(0);
    let content = [&base[..CONTENT_BYTES / 2], &create_content(1)[..CONTENT_BYTES / 2]].concat();
    let scenario = Scenario::start(&[&base, &content], false).await;
    let (reader, versions) = (&scenario.reader, &scenario.versions);
    for node in reader.get_layout().sites.iter().flat_map(|site| &site.nodes) {
        scenario.fixture.get_disk(&node.name).set_capacity(Some(0));
    }
    reader.read_chunk(&versions[0], Some(&versions[1]), None, 0).await.unwrap();
    let error = scenario.export_snapshot(&versions[1]).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InsufficientStorage);
    let open =
        async || reader.stream_delta(&versions[1], None, DeltaKinds::PlainOnly).await.unwrap();
    let read = async |range| {
        open().await.stream_range(range).try_collect::<Vec<_>>().await.unwrap().concat()
    };
    let encoding = open().await;
    let snapshot = read(0..encoding.length).await;
    assert_eq!(ContentHash::compute(&snapshot), encoding.hash);
    assert!(read(3_000_000..7_000_000).await == snapshot[3_000_000..7_000_000]);
    assert!(decode_snapshot(snapshot) == content);
}

/// Returns how often each of two downloads in series computes its snapshot.
async fn count_computations(content_cache_bytes: usize, free_bytes: u64) -> [u64; 2] {
    let (first, mut second) = (create_content(0), create_content(0));
    second[0] ^= 1;
    let settings = Settings { recompresses: false, content_cache_bytes, ..Settings::default() };
    let scenario = Scenario::start_with_settings(&[&first, &second], settings).await;
    let (owner, version) = (scenario.fixture.get_node(&scenario.owner), &scenario.versions[1]);
    let disk = scenario.fixture.get_disk(&scenario.owner);
    disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
    let download = async || {
        let initial_bytes = owner.get_status().disk_read_bytes;
        owner.export_delta(version, None, DeltaKinds::PlainOnly).await.unwrap();
        (owner.get_status().disk_read_bytes - initial_bytes) / CONTENT_BYTES as u64
    };
    [download().await, download().await]
}

#[tokio::test(start_paused = true)]
async fn encoding_above_the_cache_capacity_is_kept_only_during_its_download() {
    assert_eq!(count_computations(16 << 20, 4 << 30).await, [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn encoding_is_cached_in_a_file_only_while_the_disk_has_room_for_the_cache() {
    assert_eq!(count_computations(2 << 30, 4 << 30).await, [1, 0]);
    assert_eq!(count_computations(2 << 30, 400 << 20).await, [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn purged_base_that_awaits_its_erasure_is_the_base_of_no_reply() {
    let fixture = start_cluster_with_cache(&["a", "b"], Settings::default()).await;
    let (node, path) = (fixture.get_node("a1"), FilePath::parse("depot/file").unwrap());
    let mut content = create_content(1)[..300_000].to_vec();
    let base = save_content(&node, &path, &[], content.clone()).await.unwrap();
    content[100] ^= 1;
    let head = save_content(&node, &path, std::slice::from_ref(&base), content).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let layout = node.get_layout();
    let list_base_flags = async || {
        let (mut flags, kinds) = (Vec::new(), DeltaKinds::PlainOrToken);
        for node in layout.sites[0].nodes.iter().map(|entry| fixture.get_node(&entry.name)) {
            let chunk = node.read_chunk(&head, Some(&base), None, 0).await.unwrap();
            let exported = node.export_delta(&head, Some(&base), kinds).await.unwrap();
            let streamed = node.stream_delta(&head, Some(&base), kinds).await.unwrap();
            let has_base = chunk.representation.has_base || !chunk.ancestors.is_empty();
            flags.extend([has_base, exported.base.is_some(), streamed.base.is_some()]);
        }
        flags
    };
    assert!(!list_base_flags().await.contains(&false));

    // The owner has no space for the snapshot that replaces the delta.
    let owner = &layout.sites[0].get_owner(head.entry.storage_key).name;
    let disk = fixture.get_disk(owner);
    disk.set_capacity(Some(disk.get_used_bytes() + 100_000));
    let target = PurgeTarget::from_versions(std::slice::from_ref(&base)).unwrap();
    node.purge_contents(&target, "ann", "").await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(fixture.get_node(owner).get_status().erased_count, 0);
    assert!(!list_base_flags().await.contains(&true));
}
