//! Background work beside requests.

use std::time::Duration;

use deltastore_cluster::Settings;
use deltastore_model::FilePath;
use tokio::time::sleep;

use crate::fixture::{Fixture, save_content, start_cluster, start_configured_cluster};

fn create_text(line_count: usize) -> Vec<u8> {
    (0..line_count).flat_map(|index| format!("vertex {}\n", index * index).into_bytes()).collect()
}

/// Returns the names of the holders of `path` at site b, the owner first.
fn list_holders(fixture: &Fixture, path: &FilePath) -> Vec<String> {
    let layout = fixture.get_node("a1").get_layout();
    let holders = layout.sites[1].get_holders(path.compute_storage_key());
    holders.iter().map(|node| node.name.to_string()).collect()
}

#[tokio::test(start_paused = true)]
async fn recompression_waits_until_requests_are_rare() {
    let (fixture, path) = (start_cluster(&["a", "b"]).await, FilePath::parse("depot/a").unwrap());
    save_content(&fixture.get_node("a1"), &path, &[], create_text(2000)).await.unwrap();
    let owner = fixture.get_node(&list_holders(&fixture, &path)[0]);
    for (requests_per_s, expects_rewrite) in [(100, false), (1, true)] {
        for _ in 0..60 {
            (0..requests_per_s).for_each(|_| owner.record_request());
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(owner.get_status().rewritten_bytes > 0, expects_rewrite);
    }
}

#[tokio::test(start_paused = true)]
async fn second_copies_outlast_a_handoff_but_not_their_retention() {
    let settings = Settings { second_copy_retention_s: 100, ..Settings::default() };
    let fixture = start_configured_cluster(&["a", "b"], settings).await;
    let (origin, path) = (fixture.get_node("a1"), FilePath::parse("depot/a").unwrap());
    let holders = list_holders(&fixture, &path);
    let first = [save_content(&origin, &path, &[], create_text(100)).await.unwrap()];
    sleep(Duration::from_secs(1)).await;
    let save = save_content(&origin, &path, &first, create_text(200));
    fixture.run_without_node(&holders[0], save).await.unwrap();
    let fallback = fixture.get_node(&holders[1]);
    for (delay_s, expects_content) in [(30, true), (100, false)] {
        sleep(Duration::from_secs(delay_s)).await;
        let status = fallback.get_status();
        assert_eq!((status.content_bytes > 0, status.pending_replication), (expects_content, 0));
    }
}
