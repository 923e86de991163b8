//! Addresses that lead to another node than the layout says.

use std::time::Duration;

use deltastore_model::FilePath;
use tokio::time::sleep;

use crate::fixture::{save_content, start_cluster};

#[tokio::test(start_paused = true)]
async fn node_acknowledges_no_save_in_place_of_another_site() {
    let fixture = start_cluster(&["a", "b"]).await;
    let (node, path) = (fixture.get_node("a1"), FilePath::parse("depot/a").unwrap());
    save_content(&node, &path, &[], vec![0]).await.unwrap();
    let layout = node.get_layout();
    for (local, remote) in layout.sites[0].nodes.iter().zip(&layout.sites[1].nodes) {
        fixture.redirect_address(&remote.name, &local.name);
    }
    for index in 1..4 {
        save_content(&node, &path, &[], vec![index]).await.unwrap_err();
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(node.probe_sites().await, [("b".into(), false)]);
    layout.sites[1].nodes.iter().for_each(|remote| fixture.restart_node(&remote.name));
    sleep(Duration::from_secs(10)).await;
    save_content(&node, &path, &[], vec![4]).await.unwrap();
}
