//! Saves and syncs while the owner of their files is down.

use std::fs;

use deltastore_client::{Client, ClientOptions};
use deltastore_model::FilePath;
use deltastore_model::api::StatusReply;
use rustix::process::Signal;

use crate::common::{DevCluster, create_content};
use crate::user::User;

const SIZE: usize = 6_000_000;

fn create_client(cluster: &DevCluster, node: &str) -> Client {
    let options =
        ClientOptions::new(vec![cluster.get_node(node).url.clone()], cluster.get_token().into());
    Client::new(ClientOptions { discovers_nodes: false, ..options }).unwrap()
}

async fn count_wan_bytes(cluster: &DevCluster, dead_node: &str) -> u64 {
    let mut byte_count = 0;
    for node in ["a1", "a2", "a3", "b1", "b2", "b3"].into_iter().filter(|&node| node != dead_node) {
        let client = create_client(cluster, node);
        let status: StatusReply = client.get_json("/v1/status").await.unwrap();
        byte_count += status.wan_bytes_sent;
    }
    byte_count
}

#[tokio::test(flavor = "multi_thread")]
async fn saves_and_syncs_send_only_deltas_over_the_wan() {
    let cluster = DevCluster::start(2, 3);
    let [author, reader] = ["a"; 2].map(|site| User::create_clone(&cluster, site));
    let layout = create_client(&cluster, "a2").get_layout().await.unwrap().layout;
    let is_owned = |name: &String| {
        let key = FilePath::parse(&format!("game/{name}")).unwrap().compute_storage_key();
        *layout.sites[0].get_owner(key).name == *"a1"
    };
    let names = Vec::from_iter((0..).map(|index| format!("file{index}")).filter(is_owned).take(3));
    let exchange_files = |indexes: &[usize], suffix: &[u8]| {
        let create_file = |index: usize| [&create_content(index as u64, SIZE), suffix].concat();
        indexes.iter().for_each(|&index| author.write_file(&names[index], create_file(index)));
        author.run_text(&["save", "-m", "edit"], 0);
        reader.run_text(&["sync"], 0);
        for &index in indexes {
            assert!(fs::read(reader.root.join(&names[index])).unwrap() == create_file(index));
        }
    };
    exchange_files(&[0, 1, 2], b"");
    cluster.kill_node("a1");
    let start_bytes = count_wan_bytes(&cluster, "a1").await;
    // One file is sent with its save, and several are staged first.
    exchange_files(&[0], b"edit");
    exchange_files(&[1, 2], b"edit");
    let wan_bytes = count_wan_bytes(&cluster, "a1").await - start_bytes;
    assert!(wan_bytes < SIZE as u64 / 4, "wan_bytes={wan_bytes}");
}

#[test]
fn a_save_finishes_by_itself_while_the_holder_of_its_base_hangs() {
    let cluster = DevCluster::start(2, 3);
    let author = User::create_clone(&cluster, "a");
    let create_file = |edit: &str| [&create_content(0, SIZE), edit.as_bytes()].concat();
    author.save_file("asset", create_file(""), 0);
    // One of the three holds the base, and the next node refuses the delta.
    for node in ["a1", "a2", "a3"] {
        cluster.signal_node(node, Signal::STOP);
        author.save_file("asset", create_file(node), 0);
        cluster.signal_node(node, Signal::CONT);
    }
    assert_eq!((author.get_heads("asset").len(), author.get_log("asset").len()), (1, 4));
}

#[tokio::test(flavor = "multi_thread")]
async fn duplicates_are_saved_while_every_holder_of_their_original_is_down() {
    let cluster = DevCluster::start(2, 3);
    let (author, content) = (User::create_clone(&cluster, "a"), create_content(0, 100_000));
    author.save_file("original", &content, 0);
    let layout = create_client(&cluster, "a1").get_layout().await.unwrap().layout;
    let key = FilePath::parse("game/original").unwrap().compute_storage_key();
    layout.sites.iter().for_each(|site| cluster.kill_node(&site.get_owner(key).name));
    for name in ["copy1", "copy2"] {
        author.write_file(name, &content);
    }
    author.write_file("notes", "unrelated");
    author.run_text(&["save", "-m", "copies"], 0);
    for name in ["copy1", "copy2"] {
        author.run_text(&["get", &format!("game/{name}"), "-o", "output"], 0);
        assert!(fs::read(author.root.join("output")).unwrap() == content);
        fs::remove_file(author.root.join("output")).unwrap();
    }
    assert_eq!(author.get_heads("notes").len(), 1);
}
