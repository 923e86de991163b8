//! The `JobContext` that calls between nodes carry.

use std::time::Duration;

use deltastore_model::FilePath;
use deltastore_runtime::RequestHandler;
use deltastore_scheduler::{JobClass, JobContext, UserKey};

use crate::fixture::{Fixture, save_content, start_cluster};

const GET_ROOTS: u8 = 19;
const REPLICATE: u8 = 40;

fn read_latest_context(fixture: &Fixture, kind: u8) -> (JobClass, UserKey, u64) {
    let (receiver, request) = fixture.requests.lock()[&kind].clone();
    let context = fixture.get_node(&receiver).read_context(&request);
    (context.class, context.user, context.get_size())
}

#[tokio::test(start_paused = true)]
async fn other_site_gets_the_user_and_size_of_a_save_and_repair_has_neither() {
    let (fixture, user) = (start_cluster(&["a", "b"]).await, UserKey::new("artist"));
    let (node, path) = (fixture.get_node("a1"), FilePath::parse("depot/file").unwrap());
    let save = save_content(&node, &path, &[], vec![7; 300_000]);
    JobContext::new(JobClass::Save, user).run_async(save).await.unwrap();
    assert_eq!(read_latest_context(&fixture, REPLICATE), (JobClass::Replication, user, 300_000));
    tokio::time::sleep(Duration::from_secs(10)).await;
    let expected = (JobClass::Repair, UserKey::default(), 0);
    assert_eq!(read_latest_context(&fixture, GET_ROOTS), expected);
}
