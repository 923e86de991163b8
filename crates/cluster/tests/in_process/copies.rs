//! The requests of a change that copies many files.

use std::collections::BTreeMap;
use std::time::Duration;

use deltastore_cluster::{EntryRequest, EntrySource, Settings, Upload};
use deltastore_model::{CopySource, FilePath, Name, Version};
use deltastore_store::ContentInput;
use tokio::time::sleep;

use crate::batches::REPLICATE_BATCH;
use crate::fixture::{
    Fixture, RequestFault, create_header, save_content, save_source, start_cluster,
    start_configured_cluster,
};

const GET_SNAPSHOT: u8 = 15;
const EXPORT_CONTENTS: u8 = 33;
const FETCH_CHANGES: u8 = 21;
const REPLICATE: u8 = 40;
const COMMIT_AT_SITE: u8 = 41;
const FETCH_STAGED: u8 = 133;
/// More than fit into the message of a commit.
const FILE_COUNT: usize = 2100;

async fn save_files(fixture: &Fixture, directory: &str, sources: Vec<EntrySource>) -> Vec<Version> {
    let create_entry = |(index, source)| EntryRequest {
        path: FilePath::parse(&format!("game/{directory}/{index}")).unwrap(),
        parents: Vec::new(),
        attributes: BTreeMap::new(),
        source,
        origin: None,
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
    assert!(fixture.requests.lock().remove(&REPLICATE_BATCH).is_some());
    save_files(&fixture, "branch", sources).await;
    sleep(Duration::from_secs(1)).await;
    let requests = fixture.requests.lock();
    assert!(!requests.contains_key(&REPLICATE) && !requests.contains_key(&REPLICATE_BATCH));
}

#[tokio::test(start_paused = true)]
async fn branch_gives_its_contents_to_a_second_site_that_lacks_them() {
    let fixture = start_cluster(&["a", "b", "c"]).await;
    let create_fault = |kind, sites| RequestFault { kind, sites, delay: Duration::ZERO };
    *fixture.request_faults.lock() =
        [REPLICATE, REPLICATE_BATCH].map(|kind| create_fault(kind, &['c'])).into();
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

/// Saves the first edit of a copy at site a, where two replicas of the system depot are down.
async fn check_first_edit_of_a_copy(site_names: &[&str]) {
    let fixture = start_cluster(site_names).await;
    let layout = fixture.get_node("a1").get_layout();
    let (site, system_path) = (&layout.sites[0], FilePath::create_system_path("name").unwrap());
    let replicas = site.get_replicas(layout.get_partition(system_path.get_depot()));
    let is_running = |name: &Name| replicas[1..].iter().all(|replica| replica.name != *name);
    let mut depots = (0..).map(|index| format!("depot{index}"));
    let depot = depots.find(|depot| site.has_quorum(layout.get_partition(depot), is_running));
    let create_path = |name| FilePath::parse(&format!("{}/{name}", depot.as_ref().unwrap()));
    let [source_path, path] = ["old", "new"].map(|name| create_path(name).unwrap());
    let node = fixture.get_node(&replicas[0].name);
    let original = save_content(&node, &source_path, &[], b"content".into()).await.unwrap();
    let source = EntrySource::Copy(CopySource { path: source_path, id: original.id });
    let parents = [save_source(&node, &path, &[], source).await.unwrap()];
    // The generations that the saves above have cached expire.
    sleep(Duration::from_secs(10)).await;
    let save = save_content(&node, &path, &parents, b"edit".into());
    let save = fixture.run_without_node(&replicas[1].name, save);
    let edit = fixture.run_without_node(&replicas[2].name, save).await;
    let expected = edit.expect("the secret of change ids was not stored");
    let retry = save_content(&fixture.get_node("b1"), &path, &parents, b"edit".into()).await;
    assert_eq!(retry.unwrap().id, expected.id);
}

#[tokio::test(start_paused = true)]
async fn first_edit_of_a_copy_needs_no_local_quorum_of_the_system_depot() {
    check_first_edit_of_a_copy(&["a", "b", "c"]).await;
    check_first_edit_of_a_copy(&["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn records_of_a_large_change_reach_each_site_once_although_one_commits_late() {
    let mut wan_bytes = Vec::new();
    for site_names in [&["a", "b"][..], &["a", "b", "c"]] {
        let settings = Settings { staged_entry_count_min: FILE_COUNT, ..Settings::default() };
        let fixture = start_configured_cluster(site_names, settings).await;
        let sources = save_sources(&fixture).await;
        // Numbering and anti-entropy make site c store the change before its commit arrives.
        *fixture.delayed_prefix.lock() = "c".into();
        fixture.wan_delays.lock().insert(COMMIT_AT_SITE, Duration::from_secs(60));
        fixture.wan_bytes.lock().clear();
        let copy = save_files(&fixture, "copy", sources).await.remove(0);
        sleep(Duration::from_secs(3)).await;
        let bytes_by_kind = fixture.wan_bytes.lock().clone();
        assert!(!bytes_by_kind.contains_key(&FETCH_CHANGES), "{bytes_by_kind:?}");
        wan_bytes.push(bytes_by_kind[&FETCH_STAGED] as f64);
        let last_node = fixture.get_node(&format!("{}1", site_names[site_names.len() - 1]));
        assert_eq!(last_node.get_heads(&copy.entry.path).await.unwrap(), [copy]);
    }
    assert!((1.9..2.1).contains(&(wan_bytes[1] / wan_bytes[0])), "{wan_bytes:?}");
}
