//! The requests of a change that copies many files.

use std::collections::BTreeMap;
use std::time::Duration;

use deltastore_cluster::{EntryRequest, EntrySource, Upload};
use deltastore_model::{CopySource, FilePath, Version};
use deltastore_store::ContentInput;
use tokio::time::sleep;

use crate::fixture::{
    Fixture, RequestFault, create_header, save_content, save_source, start_cluster,
};

const GET_SNAPSHOT: u8 = 15;
const EXPORT_CONTENTS: u8 = 33;
const REPLICATE: u8 = 40;
/// More than fit into the message of a commit.
const FILE_COUNT: usize = 2100;

async fn save_files(fixture: &Fixture, directory: &str, sources: Vec<EntrySource>) -> Vec<Version> {
    let create_entry = |(index, source)| EntryRequest {
        path: FilePath::parse(&format!("game/{directory}/{index}")).unwrap(),
        parents: Vec::new(),
        attributes: BTreeMap::new(),
        source,
    };
    let entries = sources.into_iter().enumerate().map(create_entry).collect();
    let saved = fixture.get_node("a1").save_change(create_header(), entries).await.unwrap();
    saved.into_iter().map(|saved| saved.version).collect()
}

/// Saves `FILE_COUNT` files, and returns a copy source for each.
async fn save_sources(fixture: &Fixture) -> Vec<EntrySource> {
    let create_upload = |index: usize| {
        EntrySource::Upload(Upload {
            input: ContentInput::Raw(index.to_le_bytes().to_vec().into()),
            expected_hash: None,
            copied_from: None,
            stream: None,
            can_resend: false,
        })
    };
    let versions = save_files(fixture, "main", (0..FILE_COUNT).map(create_upload).collect()).await;
    sleep(Duration::from_secs(1)).await;
    let create_source = |version: Version| CopySource { path: version.entry.path, id: version.id };
    versions.into_iter().map(create_source).map(EntrySource::Copy).collect()
}

#[tokio::test(start_paused = true)]
async fn branch_sends_no_request_for_a_single_content() {
    let fixture = start_cluster(&["a", "b", "c"]).await;
    let sources = save_sources(&fixture).await;
    assert!(fixture.requests.lock().remove(&REPLICATE).is_some());
    save_files(&fixture, "branch", sources).await;
    sleep(Duration::from_secs(1)).await;
    assert!(!fixture.requests.lock().contains_key(&REPLICATE));
}

#[tokio::test(start_paused = true)]
async fn branch_gives_its_contents_to_a_second_site_that_lacks_them() {
    let fixture = start_cluster(&["a", "b", "c"]).await;
    let create_fault = |kind, sites| RequestFault { kind, sites, delay: Duration::ZERO };
    *fixture.request_faults.lock() = vec![create_fault(REPLICATE, &['c'])];
    // The repair of site c is still waiting for its exports when the branch begins.
    fixture.wan_delays.lock().insert(EXPORT_CONTENTS, Duration::from_secs(2));
    let sources = save_sources(&fixture).await;
    fixture.wan_delays.lock().clear();
    *fixture.request_faults.lock() = (0..=u8::MAX).map(|kind| create_fault(kind, &['b'])).collect();
    save_files(&fixture, "branch", sources).await;
    for node in ["c1", "c2", "c3", "c4", "c5"] {
        assert!(fixture.get_request_bytes(REPLICATE, node) > 0, "node={node}");
    }
}

#[tokio::test(start_paused = true)]
async fn edit_of_a_copy_succeeds_if_only_one_remote_site_lists_the_id_secret() {
    let fixture = start_cluster(&["a", "b", "c"]).await;
    let [source_path, path] = ["game/old", "game/new"].map(|path| FilePath::parse(path).unwrap());
    let node = fixture.get_node("b1");
    let original = save_content(&node, &source_path, &[], b"content".into()).await.unwrap();
    let source = EntrySource::Copy(CopySource { path: source_path, id: original.id });
    let parents = [save_source(&node, &path, &[], source).await.unwrap()];
    let expected = save_content(&node, &path, &parents, b"edit".into()).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let fault = RequestFault { kind: GET_SNAPSHOT, sites: &['a', 'c'], delay: Duration::ZERO };
    fixture.request_faults.lock().push(fault);
    let retry = save_content(&fixture.get_node("a1"), &path, &parents, b"edit".into()).await;
    assert_eq!(retry.unwrap().id, expected.id);
}
