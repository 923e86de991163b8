//! Large uploads that are encoded and pushed to the other site while they arrive.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_cluster::*;
use deltastore_delta::{EncodeOptions, ReadAt, encode_delta, encode_snapshot, try_token_delta};
use deltastore_model::api::BodyFormat;
use deltastore_model::*;
use deltastore_store::{ContentInput, Encoded};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tokio::time::sleep;

use crate::batches::REPLICATE_BATCH;
use crate::fixture::{
    Fixture, RequestFault, create_header, create_plan, save_content, save_source,
    start_cluster_without_spares,
};

const SIZE: usize = 12 << 20;
const READ_PAYLOAD_KIND: u8 = 36;
const REPLICATE_KIND: u8 = 40;
const COMMIT_AT_SITE_KIND: u8 = 41;
const PUSH_CHUNK_KIND: u8 = 62;
const PRELOAD_BASE_KIND: u8 = 65;
/// Long enough for every message in flight, and for a cut push to resume.
const SETTLE_DURATION: Duration = Duration::from_secs(1);

fn generate_content(seed: u64) -> Bytes {
    let mut content = vec![0; SIZE];
    StdRng::seed_from_u64(seed).fill_bytes(&mut content);
    content.into()
}

fn create_upload(input: ContentInput) -> Upload {
    Upload { input, expected_hash: None, copied_from: None, stream: None, can_resend: false }
}

fn create_delta_upload(base: &Bytes, content: &[u8]) -> Upload {
    let mut delta = Vec::new();
    encode_delta(base, &content, &EncodeOptions::default(), &mut delta).unwrap();
    let encoded = Encoded { base: Some(ContentHash::compute(base)), blob: delta.into() };
    let expected_hash = Some(ContentHash::compute(content));
    Upload { expected_hash, ..create_upload(ContentInput::Encoded(encoded)) }
}

/// An upload at site `a`, through a node that is not its holder.
struct Setup {
    fixture: Arc<Fixture>,
    path: FilePath,
    origin: Arc<Node>,
    local_holder: String,
    remote_holder: String,
}

impl Setup {
    async fn start() -> Self {
        let fixture = start_cluster_without_spares(&["a", "b"]).await;
        let (path, layout) =
            (FilePath::parse("depot/a").unwrap(), fixture.get_node("a1").get_layout());
        let [local_holder, remote_holder] = [0, 1].map(|index| {
            layout.sites[index].get_owner(path.compute_storage_key()).name.to_string()
        });
        let origin = fixture.get_node(if local_holder == "a1" { "a2" } else { "a1" });
        Self { fixture, path, origin, local_holder, remote_holder }
    }

    /// Returns an upload of `content` whose first half has arrived.
    async fn send_first_half(&self, content: &Bytes, parent: Option<&Version>) -> Upload {
        let plan = create_plan(&self.path, parent.map(|parent| parent.id), SIZE as u64);
        let stream = self.origin.begin_upload(plan).await.unwrap();
        stream.extend_to(content.slice(..SIZE / 2).into());
        sleep(SETTLE_DURATION).await;
        Upload { stream: Some(stream), ..create_upload(ContentInput::Raw(content.clone().into())) }
    }

    async fn save_upload(&self, upload: Upload, parents: &[Version]) -> Result<Version> {
        save_source(&self.origin, &self.path, parents, EntrySource::Upload(upload)).await
    }

    fn get_pushed_bytes(&self) -> usize {
        self.fixture.get_request_bytes(PUSH_CHUNK_KIND, &self.remote_holder)
    }

    fn was_pulled(&self) -> bool {
        self.fixture.get_request_bytes(READ_PAYLOAD_KIND, &self.local_holder) > 0
    }

    fn count_spools(&self) -> usize {
        let names = [&self.local_holder, &self.remote_holder];
        let files = names.into_iter().flat_map(|name| self.fixture.list_files(name));
        files.filter(|name| name.ends_with(".part")).count()
    }

    fn set_push_fault(&self, is_cut: bool) {
        let fault = RequestFault { kind: PUSH_CHUNK_KIND, sites: &['b'], delay: Duration::ZERO };
        *self.fixture.request_faults.lock() = Vec::from_iter(is_cut.then_some(fault));
    }

    /// Checks that both sites rebuild `version` from their disks, and that no spool is left.
    async fn check_version(&self, version: &Version, content: &[u8]) {
        assert_eq!(version.entry.content.unwrap().hash, ContentHash::compute(content));
        let checks = self.origin.verify_version(version).await;
        assert_eq!(checks.iter().filter(|check| check.result.is_ok()).count(), 2, "{checks:?}");
        sleep(SETTLE_DURATION).await;
        assert_eq!(self.count_spools(), 0);
    }

    async fn check_nothing_is_stored(&self) {
        sleep(SETTLE_DURATION).await;
        assert_eq!(self.count_spools(), 0);
        for name in [&self.local_holder, &self.remote_holder] {
            assert_eq!(self.fixture.get_node(name).get_status().content_bytes, 0, "node={name}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn bytes_cross_the_wan_once_and_before_the_upload_ends() {
    let (setup, content) = (Setup::start().await, generate_content(1));
    let upload = setup.send_first_half(&content, None).await;
    assert!(setup.get_pushed_bytes() > SIZE * 45 / 100, "{}", setup.get_pushed_bytes());
    let first = setup.save_upload(upload, &[]).await.unwrap();
    setup.check_version(&first, &content).await;
    let first_bytes = setup.get_pushed_bytes();
    assert!((SIZE..SIZE * 101 / 100).contains(&first_bytes), "first_bytes={first_bytes}");

    let edited = Bytes::from([&content[1000..], &generate_content(2)[..1000]].concat());
    let upload = setup.send_first_half(&edited, Some(&first)).await;
    let second = setup.save_upload(upload, &[first]).await.unwrap();
    setup.check_version(&second, &edited).await;
    assert!((1000..2000).contains(&(setup.get_pushed_bytes() - first_bytes)));
    assert!(!setup.was_pulled());
}

#[tokio::test(start_paused = true)]
async fn snapshot_of_a_client_is_forwarded_and_stored_only_with_its_true_hash() {
    let (setup, content, mut snapshot) = (Setup::start().await, generate_content(1), Vec::new());
    encode_snapshot(&content, &EncodeOptions::default(), &mut snapshot).unwrap();
    for expected_hash in [&b"other"[..], &content].map(ContentHash::compute).map(Some) {
        setup.check_nothing_is_stored().await;
        let (format, start_bytes) = (BodyFormat::Snapshot, setup.get_pushed_bytes());
        let plan = UploadPlan { format, length: None, ..create_plan(&setup.path, None, 0) };
        let stream = setup.origin.begin_upload(plan).await;
        stream.as_ref().unwrap().extend_to(snapshot[..SIZE / 2].to_vec().into());
        sleep(SETTLE_DURATION).await;
        assert!(setup.get_pushed_bytes() - start_bytes > SIZE * 45 / 100);
        let input = ContentInput::Encoded(Encoded { base: None, blob: snapshot.clone().into() });
        match setup.save_upload(Upload { expected_hash, stream, ..create_upload(input) }, &[]).await
        {
            Ok(version) => {
                setup.check_version(&version, &content).await;
                return assert!(setup.get_pushed_bytes() - start_bytes < SIZE * 101 / 100);
            }
            Err(error) => assert_eq!(error.code, ErrorCode::HashMismatch),
        }
    }
    panic!("the true hash was refused");
}

#[tokio::test(start_paused = true)]
async fn cut_push_resumes_at_the_length_of_the_receiver() {
    let (setup, content) = (Setup::start().await, generate_content(1));
    let upload = setup.send_first_half(&content, None).await;
    setup.set_push_fault(true);
    upload.stream.as_ref().unwrap().extend_to(content.clone().into());
    sleep(SETTLE_DURATION).await;
    assert!(setup.get_pushed_bytes() < SIZE * 55 / 100);
    setup.set_push_fault(false);
    setup.check_version(&setup.save_upload(upload, &[]).await.unwrap(), &content).await;
    assert!(setup.get_pushed_bytes() < SIZE * 101 / 100 && !setup.was_pulled());
}

#[tokio::test(start_paused = true)]
async fn receiver_pulls_if_the_push_never_resumes() {
    let (setup, content) = (Setup::start().await, generate_content(1));
    let upload = setup.send_first_half(&content, None).await;
    setup.set_push_fault(true);
    setup.check_version(&setup.save_upload(upload, &[]).await.unwrap(), &content).await;
    assert!(setup.was_pulled());
}

#[tokio::test(start_paused = true)]
async fn save_succeeds_after_a_holder_restarts_midway() {
    for is_remote in [true, false] {
        let (setup, content) = (Setup::start().await, generate_content(1));
        let upload = setup.send_first_half(&content, None).await;
        setup.fixture.restart_node(if is_remote {
            &setup.remote_holder
        } else {
            &setup.local_holder
        });
        sleep(3 * SETTLE_DURATION).await;
        let version = setup.save_upload(upload, &[]).await.unwrap();
        // A spool whose sender has vanished expires.
        sleep(Duration::from_secs(if is_remote { 0 } else { 800 })).await;
        setup.check_version(&version, &content).await;
    }
}

#[tokio::test(start_paused = true)]
async fn aborted_upload_leaves_nothing_at_any_site() {
    for received_bytes in [SIZE / 2, SIZE] {
        let (setup, content) = (Setup::start().await, generate_content(1));
        let upload = setup.send_first_half(&content, None).await;
        upload.stream.as_ref().unwrap().extend_to(content.slice(..received_bytes).into());
        sleep(SETTLE_DURATION).await;
        assert_eq!(setup.count_spools(), 2);
        drop(upload);
        setup.check_nothing_is_stored().await;
    }
}

#[tokio::test(start_paused = true)]
async fn upload_with_another_hash_leaves_nothing_at_any_site() {
    let setup = Setup::start().await;
    let mut upload = setup.send_first_half(&generate_content(1), None).await;
    upload.expected_hash = Some(ContentHash::compute(b"other"));
    assert_eq!(setup.save_upload(upload, &[]).await.unwrap_err().code, ErrorCode::HashMismatch);
    setup.check_nothing_is_stored().await;
}

#[tokio::test(start_paused = true)]
async fn stream_of_another_size_is_discarded() {
    let (setup, content) = (Setup::start().await, generate_content(1));
    for size in [SIZE - 1, SIZE + 1] {
        let actual = Bytes::from([&content[..], &[7]].concat()).slice(..size);
        let upload = setup.send_first_half(&actual, None).await;
        setup.check_version(&setup.save_upload(upload, &[]).await.unwrap(), &actual).await;
    }
}

#[tokio::test(start_paused = true)]
async fn staged_upload_is_not_sent_again_by_its_change() {
    let (setup, content) = (Setup::start().await, generate_content(1));
    let upload = setup.send_first_half(&content, None).await;
    let request = StageRequest { path: setup.path.clone(), first_parent: None, base: None, upload };
    let staged = setup.origin.stage_contents(vec![request]).await.remove(0).unwrap();
    let node = setup.fixture.get_node("a3");
    let version = save_source(&node, &setup.path, &[], EntrySource::Staged(staged)).await.unwrap();
    setup.check_version(&version, &content).await;
    assert!(setup.get_pushed_bytes() < SIZE * 101 / 100 && !setup.was_pulled());
}

#[tokio::test(start_paused = true)]
async fn long_delta_of_a_client_is_pushed() {
    let (setup, base) = (Setup::start().await, generate_content(1));
    let first = save_content(&setup.origin, &setup.path, &[], base.to_vec()).await.unwrap();
    let content = [&base[..SIZE / 2], &generate_content(2)[..SIZE / 2]].concat();
    let second = setup.save_upload(create_delta_upload(&base, &content), &[first]).await;
    setup.check_version(&second.unwrap(), &content).await;
    assert!(setup.get_pushed_bytes() < SIZE * 152 / 100 && !setup.was_pulled());
}

#[tokio::test(start_paused = true)]
async fn short_delta_of_a_large_content_is_pushed_and_stored_only_with_its_true_hash() {
    let (setup, base) = (Setup::start().await, generate_content(1));
    let parents = [save_content(&setup.origin, &setup.path, &[], base.to_vec()).await.unwrap()];
    let remote_holder = setup.fixture.get_node(&setup.remote_holder);
    let (pushed_bytes, stored_bytes) =
        (setup.get_pushed_bytes(), remote_holder.get_status().content_bytes);
    let content = [&base[1000..], &generate_content(2)[..1000]].concat();

    let expected_hash = Some(ContentHash::compute(b"another content"));
    let upload = Upload { expected_hash, ..create_delta_upload(&base, &content) };
    let error = setup.save_upload(upload, &parents).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::HashMismatch);
    sleep(SETTLE_DURATION).await;
    assert!(setup.fixture.get_request_bytes(PRELOAD_BASE_KIND, &setup.remote_holder) > 0);
    assert_eq!(remote_holder.get_status().content_bytes, stored_bytes);

    let version = setup.save_upload(create_delta_upload(&base, &content), &parents).await;
    setup.check_version(&version.unwrap(), &content).await;
    assert!(setup.get_pushed_bytes() > pushed_bytes + 1000 && !setup.was_pulled());
}

#[tokio::test(start_paused = true)]
async fn change_of_several_files_takes_one_round_trip_if_it_fits_a_message() {
    const ROUND_TRIP: Duration = Duration::from_millis(80);
    for (size, round_trip_count) in [(1000, 1), (250 << 10, 2), (300 << 10, 1)] {
        let (setup, content) = (Setup::start().await, generate_content(1));
        let kinds = [READ_PAYLOAD_KIND, REPLICATE_KIND, REPLICATE_BATCH, COMMIT_AT_SITE_KIND];
        setup.fixture.wan_delays.lock().extend(kinds.map(|kind| (kind, ROUND_TRIP)));
        let create_request = |index: usize| {
            // A content of 256 KiB or more is pushed, and takes no space in the message.
            let range = if index == 0 { 0..SIZE } else { index * size..(index + 1) * size };
            let input = ContentInput::Raw(content.slice(range).into());
            EntryRequest {
                path: FilePath::parse(&format!("depot/{index}")).unwrap(),
                parents: Vec::new(),
                attributes: Default::default(),
                source: EntrySource::Upload(create_upload(input)),
                origin: None,
            }
        };
        let (start_time, requests) = (tokio::time::Instant::now(), (0..20).map(create_request));
        let saved = setup.origin.save_change(create_header(), requests.collect()).await.unwrap();
        assert_eq!(start_time.elapsed().as_millis() / ROUND_TRIP.as_millis(), round_trip_count);
        for name in ["b1", "b2", "b3"] {
            setup.fixture.restart_node(name);
        }
        sleep(5 * SETTLE_DURATION).await;
        for SavedVersion { version, .. } in saved {
            let checks = setup.origin.verify_version(&version).await;
            assert_eq!(checks.iter().filter(|check| check.result.is_ok()).count(), 2, "{checks:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_token_delta_is_forwarded_and_it_is_sent_again_only_if_its_bytes_differ() {
    const EDIT_BYTES: usize = 1 << 19;
    let create_plain = |seed| Vec::from_iter(generate_content(seed).iter().map(|byte| byte % 100));
    let compress = |plain: &[u8]| Bytes::from(miniz_oxide::deflate::compress_to_vec_zlib(plain, 1));
    let (setup, mut plain) = (Setup::start().await, create_plain(1)[..SIZE / 2].to_vec());
    let mut content = compress(&plain);
    let upload = create_upload(ContentInput::Raw(content.clone().into()));
    let mut version = setup.save_upload(upload, &[]).await.unwrap();
    // A byte to alter in the forwarded half, and the halves that are pushed before and with the save.
    for (seed, altered_offset, expected) in
        [(2, None, (1, 2)), (3, Some(999), (1, 4)), (4, Some(0), (0, 2))]
    {
        plain[..EDIT_BYTES].copy_from_slice(&create_plain(seed)[..EDIT_BYTES]);
        let (edited, mut delta, options) = (compress(&plain), Vec::new(), EncodeOptions::default());
        let [base, target] =
            [&content, &edited].map(|bytes| Arc::new(bytes.clone()) as Arc<dyn ReadAt>);
        assert!(try_token_delta(&base, &target, None, &options, &mut delta).unwrap());
        let (mut prefix, start_bytes) =
            (delta[..delta.len() / 2].to_vec(), setup.get_pushed_bytes());
        altered_offset.inspect(|&offset| prefix[offset] ^= 2);
        let format = BodyFormat::Delta(ContentHash::compute(&content));
        let plan = UploadPlan { format, ..create_plan(&setup.path, Some(version.id), 0) };
        let stream = setup.origin.begin_upload(plan).await.unwrap();
        stream.extend_to(prefix.clone().into());
        sleep(SETTLE_DURATION).await;
        let count_halves = || (setup.get_pushed_bytes() - start_bytes) / prefix.len();
        let early_count = count_halves();
        let encoded = Encoded { base: Some(ContentHash::compute(&content)), blob: delta.into() };
        let (expected_hash, stream) = (Some(ContentHash::compute(&edited)), Some(stream));
        let upload =
            Upload { expected_hash, stream, ..create_upload(ContentInput::Encoded(encoded)) };
        version = setup.save_upload(upload, &[version]).await.unwrap();
        setup.check_version(&version, &edited).await;
        assert_eq!((early_count, count_halves()), expected, "seed={seed}");
        content = edited;
    }
}
