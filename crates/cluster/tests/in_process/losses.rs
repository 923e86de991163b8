//! Disks that are lost at several sites at once: the order of the repair, and the report of a loss.

use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::{EntryRequest, EntrySource, PurgeTarget, Settings, Upload};
use deltastore_model::{ErrorCode, FilePath, Version};
use deltastore_store::ContentInput;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tokio::time::sleep;

use crate::fixture::{
    Fixture, create_header, save_content, start_cluster_without_spares, start_configured_cluster,
};
use crate::rebuild::EXPORT_CONTENTS;

async fn find_read_error(fixture: &Fixture, version: &Version) -> Option<ErrorCode> {
    let read = fixture.get_node("a1").read_content(version, 0..u64::MAX).await;
    read.err().map(|error| error.code)
}

#[tokio::test(start_paused = true)]
async fn content_is_lost_only_while_every_node_says_that_it_has_no_copy() {
    let fixture = start_cluster_without_spares(&["a", "b"]).await;
    let (path, content) = (FilePath::parse("depot/file").unwrap(), b"content".to_vec());
    let version = save_content(&fixture.get_node("a1"), &path, &[], content.clone()).await.unwrap();
    let layout = fixture.get_node("a1").get_layout();
    let holders = [0, 1].map(|index| layout.sites[index].get_holders(version.entry.storage_key));
    let (owners, last_holder) = (holders.each_ref().map(|nodes| &nodes[0].name), holders[1][4]);
    let list_losses = || {
        let statuses = owners.map(|name| fixture.get_node(name).get_status());
        statuses.map(|status| (status.lost_count, status.lost_paths))
    };
    let (no_loss, loss) = ([(0, vec![]), (0, vec![])], [(); 2].map(|()| (1, vec![path.clone()])));
    sleep(Duration::from_secs(5)).await;

    let erase_owners = async {
        owners.iter().for_each(|name| fixture.erase_node(name));
        sleep(Duration::from_secs(60)).await;
        assert_eq!(find_read_error(&fixture, &version).await, Some(ErrorCode::Unavailable));
        assert_eq!(list_losses(), no_loss);
    };
    fixture.run_without_node(&last_holder.name, erase_owners).await;
    for _ in 0..10 {
        sleep(Duration::from_secs(30)).await;
        assert_eq!(find_read_error(&fixture, &version).await, Some(ErrorCode::ContentLost));
        assert_eq!(list_losses(), loss);
    }

    let parents = std::slice::from_ref(&version);
    save_content(&fixture.get_node("a1"), &path, parents, content).await.unwrap();
    assert_eq!(find_read_error(&fixture, &version).await, None);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(list_losses(), no_loss);
}

/// Saves a snapshot with a file of its own and a delta on it, and removes that file at every site.
async fn lose_snapshot() -> (Arc<Fixture>, [Version; 2]) {
    let settings = Settings {
        inline_bytes_max: 4096,
        spare_bytes_max: 0,
        parity_interval_s: 0,
        ..Settings::default()
    };
    let fixture = start_configured_cluster(&["a", "b"], settings).await;
    let (node, path) = (fixture.get_node("a1"), FilePath::parse("depot/file").unwrap());
    let mut content = vec![0; 50_000];
    StdRng::seed_from_u64(1).fill_bytes(&mut content);
    let base = save_content(&node, &path, &[], content.clone()).await.unwrap();
    content[100] ^= 1;
    let head = save_content(&node, &path, std::slice::from_ref(&base), content).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    for site in &node.get_layout().sites {
        let name = &site.get_owner(base.entry.storage_key).name;
        let file_name = fixture.list_files(name).into_iter().find(|name| name.ends_with(".large"));
        fixture.get_disk(name).mount().remove_file(&file_name.unwrap()).unwrap();
        fixture.get_disk(name).mount().sync_directory().unwrap();
        fixture.restart_node(name);
    }
    (fixture, [base, head])
}

#[tokio::test(start_paused = true)]
async fn delta_on_a_lost_base_is_lost_before_and_after_the_purge_of_that_base() {
    let (fixture, [base, head]) = lose_snapshot().await;
    let node = fixture.get_node("a1");
    let owner = node.get_layout().sites[0].get_owner(head.entry.storage_key).name.clone();
    for lost_count in [2, 1] {
        for _ in 0..4 {
            sleep(Duration::from_secs(30)).await;
            assert!(find_read_error(&fixture, &head).await.is_some());
        }
        assert_eq!(find_read_error(&fixture, &head).await, Some(ErrorCode::ContentLost));
        assert_eq!(fixture.get_node(&owner).get_status().lost_count, lost_count);
        let target = PurgeTarget::from_versions(std::slice::from_ref(&base)).unwrap();
        node.purge_contents(&target, "ann", "").await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn node_with_an_emptied_content_store_reports_a_possible_loss_until_its_first_fetch() {
    let fixture = start_cluster_without_spares(&["a", "b"]).await;
    let path = FilePath::parse("depot/file").unwrap();
    save_content(&fixture.get_node("a1"), &path, &[], b"content".to_vec()).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    let layout = fixture.get_node("a1").get_layout();
    let partition = layout.get_partition(path.get_depot());
    let name = &layout.sites[0].get_replicas(partition)[0].name;
    assert!(!fixture.get_node(name).has_lost_contents());
    fixture.stop_node(name);
    let disk = fixture.get_disk(name).mount();
    for file_name in fixture.list_files(name).iter().filter(|name| name.starts_with("content")) {
        disk.remove_file(file_name).unwrap();
    }
    disk.sync_directory().unwrap();
    fixture.restart_node(name);
    assert!(fixture.get_node(name).has_lost_contents());
    sleep(Duration::from_secs(10)).await;
    assert!(!fixture.get_node(name).has_lost_contents());
}

/// Saves one change of files with these paths and sizes.
async fn save_files(fixture: &Arc<Fixture>, files: &[(FilePath, usize)]) {
    let create_entry = |(path, size): &(FilePath, usize)| {
        let input = ContentInput::Raw(vec![0; *size].into());
        let upload = Upload {
            input,
            expected_hash: None,
            copied_from: None,
            stream: None,
            can_resend: false,
        };
        let (path, source) = (path.clone(), EntrySource::Upload(upload));
        let (parents, attributes) = Default::default();
        EntryRequest { path, parents, attributes, source, origin: None }
    };
    let entries = files.iter().map(create_entry).collect();
    fixture.get_node("a1").save_change(create_header(), entries).await.unwrap();
}

/// The single copies are the last in the log, beyond the first page and so beyond the queue.
#[tokio::test(start_paused = true)]
async fn contents_with_one_copy_are_repaired_before_those_with_two() {
    const SINGLE_COUNT: usize = 20;
    // A single copy has one byte more, so the remainder of the fetched bytes counts them.
    const SIZE: usize = 5000;
    // Without local redundancy, the order decides how long a content has one copy.
    let settings = Settings {
        repair_queue_length: 1000,
        spare_bytes_max: 0,
        parity_interval_s: 0,
        ..Settings::default()
    };
    let fixture = start_configured_cluster(&["a", "b", "c"], settings).await;
    let layout = fixture.get_node("a1").get_layout();
    let list_files = |is_single: bool, size| {
        let paths = (0..).map(|index| FilePath::parse(&format!("depot/{index}")).unwrap());
        let sites = &layout.sites;
        let is_selected = move |path: &FilePath| {
            let get_owner =
                |index: usize| &*sites[index].get_owner(path.compute_storage_key()).name;
            get_owner(1) == "b1" && (get_owner(2) == "c1") == is_single
        };
        paths.filter(is_selected).map(move |path| (path, size))
    };
    let ordinary = Vec::from_iter(list_files(false, SIZE).take(17_000));
    for files in ordinary.chunks(2000) {
        save_files(&fixture, files).await;
    }
    save_files(&fixture, &Vec::from_iter(list_files(true, SIZE + 1).take(SINGLE_COUNT))).await;
    sleep(Duration::from_secs(10)).await;

    fixture.stop_node("c1");
    let rebuild = async {
        fixture.wan_delays.lock().insert(EXPORT_CONTENTS, Duration::from_secs(2));
        fixture.erase_node("b1");
        loop {
            sleep(Duration::from_millis(100)).await;
            let status = fixture.get_node("b1").get_status();
            if status.fetched_bytes as usize % SIZE == SINGLE_COUNT {
                return status.fetched_count as usize;
            }
        }
    };
    let fetched_count = fixture.run_without_node("c1", rebuild).await;
    assert!(fetched_count < ordinary.len() / 2, "fetched_count={fetched_count}");
}
