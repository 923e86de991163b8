//! Known issues: requests whose reads of the disk grow with a history that they do not return.

use std::time::Duration;

use deltastore_cluster::{EntryRequest, EntrySource, ListRequest, Node, Settings};
use deltastore_model::{
    BranchMerge, FilePath, LockAction, LockOwner, LockRequest, LockRequestId, PathPrefix,
    SourceTree,
};
use deltastore_store::LockQuery;

use crate::fixture::{create_header, start_configured_cluster};

const SIZE_FACTOR: usize = 10;
/// Allows for searches that are logarithmic in the history.
const GROWTH_MARGIN: u64 = 3;

/// Compares the reads of `send_request` after two histories, the longer one of `history_length`.
async fn check_read_growth(
    history_length: usize,
    create_history: impl AsyncFn(&Node, usize),
    send_request: impl AsyncFn(&Node),
) {
    let mut read_counts = Vec::new();
    for length in [history_length / SIZE_FACTOR, history_length] {
        // Entries in a cache or in the memtable cost no reads.
        let (catalog_cache_bytes, version_cache_bytes, memtable_bytes) = (0, 0, 1024);
        let settings = Settings {
            catalog_cache_bytes,
            version_cache_bytes,
            memtable_bytes,
            ..Settings::default()
        };
        let fixture = start_configured_cluster(&["a", "b"], settings).await;
        let node = fixture.get_node("a1");
        create_history(&node, length).await;
        tokio::time::sleep(Duration::from_secs(10)).await;
        let disks = [1, 2, 3, 4, 5].map(|number| fixture.get_disk(&format!("a{number}")));
        let count_reads = || disks.iter().map(|disk| disk.get_read_count()).sum::<u64>();
        let initial_count = count_reads();
        send_request(&node).await;
        read_counts.push(count_reads() - initial_count);
    }
    assert!(
        read_counts[1] <= GROWTH_MARGIN * read_counts[0],
        "the reads grow with the history: read_counts={read_counts:?}"
    );
}

fn parse_path(text: &str) -> FilePath {
    FilePath::parse(text).unwrap()
}

fn list_paths(directory: &str, count: usize) -> impl Iterator<Item = FilePath> {
    (0..count).map(move |index| parse_path(&format!("{directory}/{index:0100}")))
}

fn create_deletion(path: FilePath) -> EntryRequest {
    let (parents, attributes) = Default::default();
    EntryRequest { path, parents, attributes, source: EntrySource::Deletion, origin: None }
}

async fn save_deletions(node: &Node, directory: &str, count: usize) {
    let entries = list_paths(directory, count).map(create_deletion).collect();
    node.save_change(create_header(), entries).await.unwrap();
}

/// Deleted files have the same index as live ones.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reads grow with the history")]
async fn deleted_files_add_no_reads_to_a_listing() {
    let delete_files = async |node: &Node, count| save_deletions(node, "game/old", count).await;
    let list_files = async |node: &Node| {
        let prefix = PathPrefix::from_folded("game/");
        let request = ListRequest { prefix, cursor: None, limit: 10, includes_deleted: false };
        assert!(node.list_files(request).await.unwrap().files.is_empty());
    };
    check_read_growth(20_000, delete_files, list_files).await;
}

/// The index keeps a tombstone for each released lock until a merge of its runs drops that.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reads grow with the history")]
async fn released_locks_add_no_reads_to_a_listing_of_locks() {
    let lock_and_release = async |node: &Node, count| {
        let (paths, grant) = (|| list_paths("game", count), LockRequestId([1; 16]));
        let grants = paths().map(|path| (path, grant)).collect();
        for (id, action) in [
            (grant, LockAction::Acquire(paths().collect())),
            (LockRequestId([2; 16]), LockAction::Release { grants, saved_change: None }),
        ] {
            let owner = LockOwner { user: "artist".into(), workspace: "workspace".into() };
            node.submit_lock_request(LockRequest { id, owner, action }).await.unwrap();
        }
    };
    let list_locks = async |node: &Node| {
        let prefix = PathPrefix::from_folded("game/");
        let query = LockQuery { prefix, limit: 10, ..Default::default() };
        assert!(node.list_locks(query).await.unwrap().is_empty());
    };
    check_read_growth(10_000, lock_and_release, list_locks).await;
}

/// Merges are indexed by number, not by destination.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reads grow with the history")]
async fn merges_into_other_directories_add_no_reads_to_an_ancestry() {
    let save_merges = async |node: &Node, count| {
        save_deletions(node, "game/task", 1).await;
        let first = node.number_saved_changes("game").await.unwrap();
        let (directory, number, digest) = (parse_path("game/task"), first.number, first.digest);
        let merge = BranchMerge {
            source: SourceTree { directory, number, digest },
            destination: parse_path("game/main"),
            destination_number: None,
        };
        for path in list_paths("game/main", count) {
            let header = (create_header(), Some(Box::new(merge.clone())));
            let entries = vec![create_deletion(path)];
            let save =
                node.save_if_accepted(header, Default::default(), entries, None, &|_| Ok(()));
            save.await.unwrap().unwrap();
        }
    };
    let list_ancestry = async |node: &Node| {
        let number = node.number_saved_changes("game").await.unwrap().number;
        let ancestry = node.list_ancestry(vec![(parse_path("game/task"), number)]).await;
        assert!(ancestry.unwrap().edges.is_empty());
    };
    check_read_growth(200, save_merges, list_ancestry).await;
}

/// The records of tokens are indexed by id, not by user.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reads grow with the history")]
async fn other_records_add_no_reads_to_the_search_for_the_latest_token_of_a_user() {
    let save_records =
        async |node: &Node, count| save_deletions(node, "system/tokens", count).await;
    let find_latest_token = async |node: &Node| {
        let prefix = PathPrefix::from_folded("system/tokens/");
        assert!(node.merge_latest_tokens(&prefix, "kim").await.files.is_empty());
    };
    check_read_growth(2000, save_records, find_latest_token).await;
}
