//! The requests of a change with many small contents.

use std::collections::BTreeMap;
use std::time::Duration;

use deltastore_cluster::{EntryRequest, EntrySource, StageRequest, Upload};
use deltastore_model::{ContentHash, ErrorCode, FilePath, Version};
use deltastore_store::ContentInput;
use futures::TryStreamExt;
use tokio::time::sleep;

use crate::fixture::{Fixture, RequestFault, create_header, start_cluster};

const STORE_CONTENT: u8 = 30;
const REPLICATE: u8 = 40;
const ACKNOWLEDGE_COPIES: u8 = 44;
const STORE_BATCH: u8 = 191;
pub const REPLICATE_BATCH: u8 = 192;

fn create_content(index: usize, is_edited: bool) -> Vec<u8> {
    let mut content = vec![0; 2000];
    blake3::Hasher::new().update(&index.to_le_bytes()).finalize_xof().fill(&mut content);
    content[0] ^= u8::from(is_edited);
    content
}

fn create_request(index: usize, parent: Option<&Version>) -> StageRequest {
    let content = create_content(index, parent.is_some());
    let (expected_hash, input) =
        (Some(ContentHash::compute(&content)), ContentInput::Raw(content.into()));
    let upload =
        Upload { input, expected_hash, copied_from: None, stream: None, can_resend: false };
    let path = FilePath::parse(&format!("game/{index:04}")).unwrap();
    StageRequest { path, first_parent: parent.map(|parent| parent.id), base: None, upload }
}

/// Stages and saves `file_count` files at site a, as edits if `parents` is not empty.
async fn save_files(fixture: &Fixture, file_count: usize, parents: &[Version]) -> Vec<Version> {
    commit_files(fixture, stage_files(fixture, file_count, parents).await).await
}

async fn commit_files(fixture: &Fixture, entries: Vec<EntryRequest>) -> Vec<Version> {
    let saved = fixture.get_node("a1").save_change(create_header(), entries).await.unwrap();
    saved.into_iter().map(|saved| saved.version).collect()
}

async fn stage_files(
    fixture: &Fixture,
    file_count: usize,
    parents: &[Version],
) -> Vec<EntryRequest> {
    let create_requests = || (0..file_count).map(|index| create_request(index, parents.get(index)));
    let staged = fixture.get_node("a1").stage_contents(create_requests().collect()).await;
    let create_entry =
        |(request, staged): (StageRequest, deltastore_model::Result<_>)| EntryRequest {
            path: request.path,
            parents: Vec::from_iter(request.first_parent),
            attributes: BTreeMap::new(),
            source: EntrySource::Staged(staged.unwrap()),
            origin: None,
        };
    create_requests().zip(staged).map(create_entry).collect()
}

/// Cuts site a off, and reads `versions` at the other.
async fn check_second_site(fixture: &Fixture, versions: &[Version]) {
    let create_fault = |kind| RequestFault { kind, sites: &['a'], delay: Duration::ZERO };
    *fixture.request_faults.lock() = (0..=u8::MAX).map(create_fault).collect();
    let node = fixture.get_node("b1");
    for (index, version) in versions.iter().enumerate() {
        let stream = node.read_content(version, 0..2000).await.unwrap();
        let content = stream.parts.map_ok(Vec::from).try_concat().await.unwrap();
        assert!(content == create_content(index, !version.entry.parents.is_empty()), "{index}");
    }
}

#[tokio::test(start_paused = true)]
async fn small_files_and_their_deltas_take_no_request_of_their_own() {
    // The second number exceeds the contents that the message of a commit can have.
    for file_count in [300, 2100] {
        let fixture = start_cluster(&["a", "b"]).await;
        let versions = save_files(&fixture, file_count, &[]).await;
        fixture.wan_bytes.lock().clear();
        let edits = save_files(&fixture, file_count, &versions).await;
        let wan_bytes: usize = fixture.wan_bytes.lock().values().sum();
        assert!(wan_bytes < 400 * file_count, "wan_bytes={wan_bytes}");
        let were_sent = [STORE_BATCH, REPLICATE_BATCH, REPLICATE]
            .map(|kind| fixture.requests.lock().contains_key(&kind));
        assert_eq!(were_sent, [true, true, false], "file_count={file_count}");
        // The last batch of a holder may have one content.
        for node in ["a2", "a3", "a4", "a5"] {
            assert!(fixture.get_request_bytes(STORE_CONTENT, node) < 3 * 2000, "node={node}");
        }
        check_second_site(&fixture, &edits).await;
    }
}

#[tokio::test(start_paused = true)]
async fn contents_of_failed_batches_are_sent_singly() {
    let fixture = start_cluster(&["a", "b"]).await;
    let create_fault = |kind| RequestFault { kind, sites: &['a', 'b'], delay: Duration::ZERO };
    *fixture.request_faults.lock() = [STORE_BATCH, REPLICATE_BATCH].map(create_fault).into();
    check_second_site(&fixture, &save_files(&fixture, 2100, &[]).await).await;
}

#[tokio::test(start_paused = true)]
async fn fallback_holders_take_the_edits_of_an_absent_owner() {
    let fixture = start_cluster(&["a", "b"]).await;
    let versions = save_files(&fixture, 300, &[]).await;
    sleep(Duration::from_secs(1)).await;
    let save_and_check =
        async { check_second_site(&fixture, &save_files(&fixture, 300, &versions).await).await };
    fixture.run_without_node("b2", save_and_check).await;
}

#[tokio::test(start_paused = true)]
async fn receipts_of_a_restarted_holder_are_renewed_in_batches() {
    let fixture = start_cluster(&["a", "b"]).await;
    let entries = stage_files(&fixture, 300, &[]).await;
    fixture.restart_node("a2");
    sleep(Duration::from_secs(5)).await;
    let versions = commit_files(&fixture, entries).await;
    assert!(fixture.get_request_bytes(ACKNOWLEDGE_COPIES, "a2") > 0);
    assert_eq!(fixture.get_request_bytes(REPLICATE, "a2"), 0);
    check_second_site(&fixture, &versions).await;
}

#[tokio::test(start_paused = true)]
async fn wrong_hash_fails_only_its_own_upload() {
    let fixture = start_cluster(&["a", "b"]).await;
    let mut requests = Vec::from_iter((0..100).map(|index| create_request(index, None)));
    requests[37].upload.expected_hash = Some(ContentHash::default());
    let results = fixture.get_node("a1").stage_contents(requests).await;
    for (index, result) in results.into_iter().enumerate() {
        let hash = result.map(|staged| staged.to_storage_base().content.hash);
        let expected = match index {
            37 => Err(ErrorCode::HashMismatch),
            _ => Ok(ContentHash::compute(&create_content(index, false))),
        };
        assert_eq!(hash.map_err(|error| error.code), expected);
    }
}
