//! What crosses the WAN while the owner of a file is down, and when it returns, without spare copies.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_cluster::{EntrySource, ListRequest, Node, Settings, Upload};
use deltastore_delta::{
    Chain, EncodeOptions, Encoding, TokenForm, compute_hash, encode_token_delta,
};
use deltastore_model::api::CHUNK_BYTES;
use deltastore_model::{ContentHash, ErrorCode, FilePath, PathPrefix, Result, Version};
use deltastore_store::{ContentInput, DeltaKinds, Encoded};
use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::sleep;

use crate::fixture::{Fixture, save_content, save_source, start_cluster_with_cache};
use crate::rebuild::CONTENT_KINDS;

const READ_CHUNK: u8 = 43;

/// Returns a compressed text of over one part. Its versions share no block, so only a token delta
/// is short.
fn create_content(edit_count: usize) -> Bytes {
    let create_line = |index: u32| format!("vertex {}\n", blake3::hash(&index.to_le_bytes()));
    let text =
        "edit\n".repeat(1000 * edit_count) + &String::from_iter((0..36_000).map(create_line));
    zstd::bulk::compress(text.as_bytes(), 3).unwrap().into()
}

/// A file with two versions, whose owner at site a is `owner`.
struct Scenario {
    fixture: Arc<Fixture>,
    path: FilePath,
    owner: String,
    /// The other nodes of site a, the first fallback holder first.
    nodes: Vec<Arc<Node>>,
    versions: Vec<Version>,
    size: usize,
}

impl Scenario {
    async fn start(site_names: &[&str]) -> Self {
        let settings = Settings { recompresses: false, spare_bytes_max: 0, ..Settings::default() };
        let fixture = start_cluster_with_cache(site_names, settings).await;
        let (path, origin) = (FilePath::parse("depot/level").unwrap(), fixture.get_node("b1"));
        let mut versions = Vec::new();
        for index in 0..2 {
            let content = create_content(index).into();
            versions.push(save_content(&origin, &path, &versions, content).await.unwrap());
        }
        let layout = origin.get_layout();
        let holders = layout.sites[0].get_holders(path.compute_storage_key());
        let nodes = holders[1..].iter().map(|node| fixture.get_node(&node.name)).collect();
        let (owner, size) = (holders[0].name.to_string(), create_content(0).len());
        let scenario = Self { fixture, path, owner, nodes, versions, size };
        scenario.take_wan_percent().await;
        scenario
    }

    async fn run_without_owner<T>(&self, action: impl Future<Output = T>) -> T {
        self.fixture.stop_node(&self.owner);
        let run = async {
            sleep(Duration::from_secs(5)).await;
            action.await
        };
        let output = self.fixture.run_without_node(&self.owner, run).await;
        self.fixture.restart_node(&self.owner);
        output
    }

    /// Lets background work end, and returns the WAN bytes of contents since the last call, in
    /// percent of the file's size.
    async fn take_wan_percent(&self) -> usize {
        sleep(Duration::from_secs(10)).await;
        let bytes = std::mem::take(&mut *self.fixture.wan_bytes.lock());
        CONTENT_KINDS.iter().filter_map(|kind| bytes.get(kind)).sum::<usize>() * 100 / self.size
    }

    async fn check_reads(&self, version: &Version, edit_count: usize) {
        let expected = create_content(edit_count);
        let read = async |node: &Arc<Node>| {
            let stream = node.read_content(version, 0..u64::MAX).await.unwrap();
            assert!(stream.parts.try_collect::<Vec<_>>().await.unwrap().concat() == expected);
        };
        join_all(self.nodes.iter().map(&read)).await;
    }

    /// Checks that the owner's return takes only deltas, and leaves it the only holder.
    async fn check_return(&self, version: &Version) {
        assert!(self.take_wan_percent().await < 25);
        assert!(self.nodes.iter().all(|node| node.get_status().content_bytes == 0));
        let checks = self.nodes[0].verify_version(version).await;
        assert!(checks.iter().all(|check| check.result.is_ok()), "{checks:?}");
    }

    /// Sends a token delta to `target` as the third version, and claims that version's hash.
    async fn save_delta(&self, target: Bytes, can_resend: bool) -> Result<Version> {
        let (base, mut delta) = (create_content(1), Vec::new());
        let [source, target] =
            [base.clone(), target].map(|bytes| TokenForm::scan(Arc::new(bytes)).unwrap());
        encode_token_delta(&Arc::new(source), &target, &EncodeOptions::default(), &mut delta)
            .unwrap();
        let input = ContentInput::Encoded(Encoded {
            base: Some(ContentHash::compute(&base)),
            blob: delta.into(),
        });
        let expected_hash = Some(ContentHash::compute(&create_content(2)));
        let upload = Upload { input, expected_hash, copied_from: None, stream: None, can_resend };
        save_source(&self.nodes[1], &self.path, &self.versions[1..], EntrySource::Upload(upload))
            .await
    }

    async fn save_raw(&self, node: &Arc<Node>) -> Version {
        save_content(node, &self.path, &self.versions[1..], create_content(2).into()).await.unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn full_reads_fetch_a_content_once_for_the_site_and_its_relatives_as_deltas() {
    let scenario = Scenario::start(&["a", "b"]).await;
    let read = async {
        for (index, expected_percent) in [(0, 95..105), (0, 0..1), (1, 0..25)] {
            scenario.check_reads(&scenario.versions[index], index).await;
            let percent = scenario.take_wan_percent().await;
            assert!(expected_percent.contains(&percent), "index={index} percent={percent}");
        }
    };
    scenario.run_without_owner(read).await;
    scenario.check_return(&scenario.versions[1]).await;
}

#[tokio::test(start_paused = true)]
async fn fallback_holder_without_space_reads_from_another_site() {
    let scenario = Scenario::start(&["a", "b"]).await;
    let disk = scenario.fixture.get_disk(&scenario.nodes[0].get_status().name);
    disk.set_capacity(Some(disk.get_used_bytes() + scenario.size as u64 / 2));
    let read = async {
        scenario.check_reads(&scenario.versions[1], 1).await;
        assert_eq!(scenario.nodes[0].get_status().content_bytes, 0);
    };
    scenario.run_without_owner(read).await;
}

#[tokio::test(start_paused = true)]
async fn syncs_share_one_delta_from_another_site() {
    let scenario = Scenario::start(&["a", "b"]).await;
    let [base, version] = &scenario.versions[..] else { panic!() };
    let sync = async {
        let export =
            |_| scenario.nodes[0].export_delta(version, Some(base), DeltaKinds::PlainOrToken);
        let delta_bytes = join_all((0..20).map(export)).await.remove(19).unwrap().blob.get_length();
        let wan_bytes = scenario.fixture.wan_bytes.lock()[&READ_CHUNK];
        assert!(wan_bytes < (2 * delta_bytes as usize).min(scenario.size / 4), "{wan_bytes}");
    };
    scenario.run_without_owner(sync).await;
}

#[tokio::test(start_paused = true)]
async fn sync_of_edits_from_another_site_needs_no_request_to_it() {
    let mut scenario = Scenario::start(&["a", "b", "c"]).await;
    let (origin, mut versions) =
        (scenario.fixture.get_node("b1"), std::mem::take(&mut scenario.versions));
    let sync = async {
        for edit_count in [2, 3] {
            let (parents, content) = (&versions[edit_count - 1..], create_content(edit_count));
            let version = save_content(&origin, &scenario.path, parents, content.into()).await;
            versions.push(version.unwrap());
        }
        scenario.take_wan_percent().await;
        // The fallback holder has neither the first version nor the delta from it.
        for (base_index, is_local) in [(2, true), (1, true), (0, false)] {
            let base = Some(&versions[base_index]);
            let chunk = scenario.nodes[1].read_chunk(&versions[3], base, None, 0).await.unwrap();
            assert_eq!(scenario.fixture.wan_bytes.lock().remove(&READ_CHUNK).is_none(), is_local);
            let mut bytes = chunk.bytes;
            let open =
                |&length| Encoding::open(Arc::new(bytes.split_to(length as usize))).map(Arc::new);
            let links =
                std::result::Result::from_iter(chunk.representation.lengths.iter().map(open));
            let chain = Chain::new(links.unwrap(), Some(Arc::new(create_content(base_index))));
            assert_eq!(compute_hash(&chain.unwrap()).unwrap(), blake3::hash(&create_content(3)));
        }
    };
    scenario.run_without_owner(sync).await;
    scenario.check_return(&versions[3]).await;
}

#[tokio::test(start_paused = true)]
async fn save_at_another_site_sends_a_snapshot_only_if_it_needs_this_site() {
    for (site_names, expected_percent) in [(&["a", "b", "c"][..], 0..50), (&["a", "b"], 95..130)] {
        let scenario = Scenario::start(site_names).await;
        let save = async {
            let version = scenario.save_raw(&scenario.fixture.get_node("b1")).await;
            let percent = scenario.take_wan_percent().await;
            assert!(expected_percent.contains(&percent), "{site_names:?}: percent={percent}");
            assert_eq!(
                scenario.nodes[0].get_heads(&scenario.path).await.unwrap()[0].id,
                version.id
            );
            version
        };
        scenario.check_return(&scenario.run_without_owner(save).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn save_succeeds_when_the_owners_at_both_other_sites_are_down() {
    let scenario = Scenario::start(&["a", "b", "c"]).await;
    let (fixture, origin) = (&scenario.fixture, scenario.fixture.get_node("b1"));
    let owner = origin.get_layout().sites[2].get_owner(scenario.path.compute_storage_key()).clone();
    let save = fixture.run_without_node(&owner.name, scenario.save_raw(&origin));
    let version = scenario.run_without_owner(save).await;
    scenario.check_reads(&version, 2).await;
}

#[tokio::test(start_paused = true)]
async fn save_at_this_site_sends_the_clients_token_delta_and_fetches_no_base() {
    for site_names in [&["a", "b"][..], &["a", "b", "c"]] {
        let scenario = Scenario::start(site_names).await;
        let save = async {
            let error = scenario.save_delta(create_content(2), true).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::InvalidRequest);
            let version = scenario.save_raw(&scenario.nodes[1]).await;
            assert!(scenario.take_wan_percent().await < 50);
            version
        };
        scenario.check_return(&scenario.run_without_owner(save).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_delta_of_a_client_is_replaced_and_one_that_cannot_be_resent_is_stored() {
    for can_resend in [true, false] {
        let scenario = Scenario::start(&["a", "b"]).await;
        let save = async {
            let edit_count = if can_resend { 3 } else { 2 };
            let mut version = scenario.save_delta(create_content(edit_count), can_resend).await;
            if can_resend {
                version = Ok(scenario.save_raw(&scenario.nodes[1]).await);
            }
            assert!(scenario.take_wan_percent().await >= 95);
            version.unwrap()
        };
        scenario.check_return(&scenario.run_without_owner(save).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn save_without_a_delta_is_encoded_against_a_token_signature() {
    let scenario = Scenario::start(&["a", "b"]).await;
    let save = async {
        let version = scenario.save_raw(&scenario.nodes[1]).await;
        let percent = scenario.take_wan_percent().await;
        assert!(percent < 25, "percent={percent}");
        version
    };
    scenario.check_return(&scenario.run_without_owner(save).await).await;
}

#[tokio::test(start_paused = true)]
async fn second_save_at_the_only_other_site_is_a_delta() {
    let scenario = Scenario::start(&["a", "b"]).await;
    let origin = scenario.fixture.get_node("b1");
    let save = async {
        let parents = [scenario.save_raw(&origin).await];
        scenario.take_wan_percent().await;
        save_content(&origin, &scenario.path, &parents, create_content(3).into()).await.unwrap();
        let percent = scenario.take_wan_percent().await;
        assert!(percent < 25, "percent={percent}");
    };
    scenario.run_without_owner(save).await;
}

#[tokio::test(start_paused = true)]
async fn downloads_share_one_transfer_from_another_site() {
    let scenario = Scenario::start(&["a", "b", "c"]).await;
    let [base, version] = &scenario.versions[..] else { panic!() };
    let download = async {
        for (base, expected_percent) in [(Some(base), 0..25), (None, 95..105), (None, 0..1)] {
            let read = |_| scenario.nodes[0].read_chunk(version, base, None, 0);
            for chunk in join_all((0..20).map(read)).await {
                assert_eq!(chunk.unwrap().representation.has_base, base.is_some());
            }
            let percent = scenario.take_wan_percent().await;
            assert!(expected_percent.contains(&percent), "percent={percent}");
        }
    };
    scenario.run_without_owner(download).await;
}

#[tokio::test(start_paused = true)]
async fn chunks_are_served_before_the_chain_is_stored_and_cross_the_wan_once() {
    let mut scenario = Scenario::start(&["a", "b", "c"]).await;
    let (origin, mut content) =
        (scenario.fixture.get_node("b1"), vec![0; 5 * CHUNK_BYTES as usize]);
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    for edit in [1, 2] {
        content[edit] = 0;
        let parents = &scenario.versions[scenario.versions.len() - 1..];
        let version = save_content(&origin, &scenario.path, parents, content.clone()).await;
        scenario.versions.push(version.unwrap());
    }
    scenario.size = content.len();
    scenario.take_wan_percent().await;
    let version = &scenario.versions[3];
    let download = async |node: &Arc<Node>| {
        let first = node.read_chunk(version, None, None, 0).await.unwrap();
        let is_early = scenario.nodes[0].get_status().content_bytes == 0;
        let (expected, mut bytes) = (first.representation, first.bytes.to_vec());
        for index in 1..expected.get_length(0).div_ceil(CHUNK_BYTES) as u32 {
            let chunk = node.read_chunk(version, None, Some(&expected), index).await.unwrap();
            assert_eq!(chunk.representation, expected);
            bytes.extend(chunk.bytes);
        }
        let mut bytes = Bytes::from(bytes);
        let open =
            |&length| Encoding::open(Arc::new(bytes.split_to(length as usize))).map(Arc::new);
        let links = expected.lengths.iter().map(open).collect::<std::result::Result<_, _>>();
        let hash = compute_hash(&Chain::new(links.unwrap(), None).unwrap()).unwrap();
        assert_eq!(hash, blake3::hash(&content));
        is_early
    };
    let download_twice = async {
        scenario.fixture.wan_delays.lock().insert(READ_CHUNK, Duration::from_millis(100));
        for (is_early, expected_percent) in [(true, 95..105), (false, 0..1)] {
            assert_eq!(join_all(scenario.nodes.iter().map(&download)).await, [is_early; 4]);
            let percent = scenario.take_wan_percent().await;
            assert!(expected_percent.contains(&percent), "percent={percent}");
        }
    };
    scenario.run_without_owner(download_twice).await;
    scenario.check_return(version).await;
}

#[tokio::test(start_paused = true)]
async fn feed_continues_without_any_one_replica() {
    let scenario = Scenario::start(&["a", "b"]).await;
    let (fixture, prefix) = (&scenario.fixture, PathPrefix::parse("depot/").unwrap());
    for (stopped_name, reader_name) in [("a1", "a2"), ("a2", "a3"), ("a3", "a1")] {
        sleep(Duration::from_secs(10)).await;
        let request =
            ListRequest { prefix: prefix.clone(), cursor: None, limit: 10, includes_deleted: true };
        let listing = fixture.get_node(stopped_name).list_files(request).await.unwrap();
        let read_feed = async {
            let reader = fixture.get_node(reader_name);
            let path = FilePath::parse(&format!("depot/{stopped_name}")).unwrap();
            let version = save_content(&reader, &path, &[], vec![1]).await.unwrap();
            let page = reader.list_changes(&prefix, &listing.feed_cursor.unwrap(), 10).await;
            let ids = page.unwrap().files.into_iter().map(|file| file.0[0].id);
            assert_eq!(Vec::from_iter(ids), [version.id]);
        };
        fixture.run_without_node(stopped_name, read_feed).await;
    }
}
