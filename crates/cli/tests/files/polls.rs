use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use deltastore_client::{
    Client, ClientOptions, Continuity, DepotPosition, FeedPosition, ListOptions, PollRequest,
};
use tokio::time::timeout;

use crate::common::DevCluster;
use crate::common::proxy::{Proxy, Verdict};
use crate::run_command;

#[tokio::test(flavor = "multi_thread")]
async fn poll_returns_the_changed_files_their_numbers_and_the_continuity_of_the_log() {
    let cluster = DevCluster::start(2, 1);
    let options = ClientOptions::new(vec![cluster.get_urls("a")], cluster.get_token().into());
    let client = Client::new(options).unwrap();
    std::fs::write(cluster.get_directory().join("input"), "content").unwrap();
    let save_file = async |path| {
        run_command(cluster.create_command("a"), &["put", "input", path], 0);
        client.get_current_position("art/").await.unwrap()
    };
    let first = save_file("art/a").await;
    let listing = client.list_files("art/", &ListOptions::default()).await.unwrap();
    let second = save_file("art/b").await;
    // The feeds exceed one request, and the first cursor is invalid.
    let cursor = listing.feed_cursor.unwrap();
    let feed = FeedPosition { prefix: "art/".into(), includes: Vec::new(), cursor };
    let mut feeds = vec![feed; 70];
    feeds[0].cursor = "invalid".into();
    for (index, name) in [(1, "c"), (2, "B"), (69, "B")] {
        feeds[index].includes = vec!["art/a".into(), format!("art/{name}")];
    }
    let (prefix, position) = ("art/".into(), Some(first.clone()));
    let paths = vec!["art/a".into(), "art/absent".into()];
    let mut request = PollRequest { prefix, position, feeds, paths, ..Default::default() };
    let state = client.poll_depot(&request).await.unwrap();
    assert_eq!((state.continuity, state.position), (Continuity::Intact, Some(second)));
    assert_eq!(state.heads, [Some(listing.files[0].heads.clone()), Some(Vec::new())]);
    assert!(state.feeds[0].is_none());
    assert!(state.feeds[1].as_ref().unwrap().files.is_empty());
    for changes in &state.feeds[2..] {
        let [file] = &changes.as_ref().unwrap().files[..] else { panic!("{changes:?}") };
        assert_eq!((file.path.as_str(), &state.numbered), ("art/b", &vec![file.heads[0].change]));
    }

    let first_id = listing.files[0].heads[0].change;
    (request.keeps_position, request.unnumbered) = (true, vec![first_id, state.numbered[0]]);
    let state = client.poll_depot(&request).await.unwrap();
    assert_eq!((state.position, state.numbered), (Some(first), vec![first_id]));
    for number in [1, 3] {
        request.position = Some(DepotPosition { number, digest: "other".into() });
        assert_eq!(client.poll_depot(&request).await.unwrap().continuity, Continuity::Broken);
    }
}

#[test]
fn late_poll_is_answered_by_another_node() {
    let cluster = DevCluster::start(2, 3);
    // Both nodes answer probes, and the one that gets the first poll never answers that.
    let has_polled = Arc::new(AtomicBool::new(false));
    let proxies = ["a1", "a2"].map(|name| {
        let has_polled = has_polled.clone();
        Proxy::start(&cluster.get_node(name).url, move |line| {
            if line.starts_with("POST /v1/poll") && !has_polled.swap(true, Ordering::SeqCst) {
                loop {
                    std::thread::park();
                }
            }
            Verdict::Forward
        })
    });
    let urls = proxies.iter().map(|proxy| proxy.url.clone()).collect();
    let options = ClientOptions::new(urls, cluster.get_token().into());
    let client = Client::new(ClientOptions { discovers_nodes: false, ..options }).unwrap();
    let request = PollRequest { prefix: "art/".into(), ..Default::default() };
    // Without a second attempt, only the timeout of 30 s ends the first.
    let poll = async { timeout(Duration::from_secs(25), client.poll_depot(&request)).await };
    let state = tokio::runtime::Runtime::new().unwrap().block_on(poll).unwrap().unwrap();
    assert_eq!(state.continuity, Continuity::Unknown);
}
