//! Branches at lagging sites, and saves that race them.

use std::sync::Arc;

use deltastore_cluster::Node;
use deltastore_model::{ErrorCode, FilePath, Version, VersionId};
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::request_kind::*;
use deltastore_simulation::{BranchPlan, Intent, IntentEntry, World, run_scenario};

use crate::support::*;

/// Returns the branch of the present tree of `source`, whose only file has the head `id`.
fn plan_branch(world: &World, source: &str, destination: &str, id: VersionId) -> Arc<Intent> {
    let tree = [(format!("{source}file"), vec![id])].into();
    let (source, destination) = (source.into(), destination.into());
    let plan = BranchPlan { source, number: None, destination, takes_newest: false };
    world.create_branch_intent(plan, &tree).unwrap()
}

async fn retry_branch(world: &World, node: &str, intent: &Intent) -> VersionId {
    for _ in 0..100 {
        if let Ok(ids) = world.create_branch(&world.get_machine(node), intent).await {
            return ids[0];
        }
        sleep_ms(300).await;
    }
    panic!("node={node} keeps refusing intent={}", intent.index);
}

fn parse_path(directory: &str) -> FilePath {
    FilePath::parse(&format!("{directory}file")).unwrap()
}

async fn save_file(world: &World, node: &str, directory: &str, parents: &[VersionId]) -> Version {
    let (path, content) = (parse_path(directory), Some(draw_bytes(100).into()));
    let entry = IntentEntry { path, parents: parents.into(), content, copied_from: None };
    retry_save(world, node, &world.create_intent(vec![entry])).await
}

async fn list_head_ids(world: &World, node: &str, directory: &str) -> Vec<VersionId> {
    let heads = world.read_heads(&world.get_machine(node), &parse_path(directory)).await.unwrap();
    heads.iter().map(|head| head.id).collect()
}

/// Saves a file, and then branches and edits it in turn. Returns the last directory and its head.
async fn save_chain(world: &World, node: &str, length: usize) -> (String, VersionId) {
    let mut source = String::from("depot/main/");
    let mut id = save_file(world, node, &source, &[]).await.id;
    for index in 0..length {
        let destination = format!("depot/{index}/");
        id = retry_branch(world, node, &plan_branch(world, &source, &destination, id)).await;
        (id, source) = (save_file(world, node, &destination, &[id]).await.id, destination);
    }
    (source, id)
}

#[test]
fn a_site_that_lacks_a_branch_saves_on_its_inherited_version() {
    check_scenario(&[3, 3, 3], async |world| {
        let source = save_file(world, "a1", "depot/main/", &[]).await;
        let _block = world.block_messages(|message| {
            [CAST_LOG_VOTE, CONFIRM_BRANCH, LEARN_LOG, GET_ROOTS, SUBMIT_COMMAND]
                .contains(&message.request_kind)
                && (*message.sender.site == *"c") != (*message.receiver.site == *"c")
        });
        let id =
            retry_branch(world, "a1", &plan_branch(world, "depot/main/", "depot/b/", source.id))
                .await;
        assert_eq!(list_head_ids(world, "c1", "depot/b/").await, []);
        world.read_version(&world.get_machine("c2"), id).await.unwrap();
        let child = save_file(world, "c1", "depot/b/", &[id]).await;
        assert_eq!(child.file_id, source.file_id);
        assert_eq!(list_head_ids(world, "c3", "depot/b/").await, [child.id]);
    });
}

#[test]
fn ancestry_at_a_site_that_lacks_a_branch_includes_it() {
    check_scenario(&[1, 1, 1], async |world| {
        let source = save_file(world, "a1", "depot/main/", &[]).await;
        // Site c learns the log only through a command of its own.
        let _block = world.block_messages(|message| match message.request_kind {
            _ if message.is_reply => false,
            CAST_LOG_VOTE | CONFIRM_BRANCH | LEARN_LOG => {
                (*message.sender.site == *"c") != (*message.receiver.site == *"c")
            }
            kind => kind == GET_ROOTS && *message.sender.site == *"c",
        });
        let commands = world.block_messages(|message| {
            message.request_kind == SUBMIT_COMMAND
                && (*message.sender.site == *"c") != (*message.receiver.site == *"c")
        });
        retry_branch(world, "a1", &plan_branch(world, "depot/main/", "depot/b/", source.id)).await;
        sleep_ms(6000).await;
        drop(commands);
        let (machine, directory) = (world.get_machine("c1"), FilePath::parse("depot/b").unwrap());
        let list = async |node: Arc<Node>| node.list_ancestry(vec![(directory, 2)]).await;
        let edges = machine.send_request(("ancestry", 0), list).await.unwrap().edges;
        assert_eq!(Vec::from_iter(edges.iter().map(|edge| edge.number)), [2]);
    });
}

#[test]
fn an_isolated_and_an_erased_site_catch_up_through_a_chain_of_branches() {
    check_scenario(&[3, 1, 3], async |world| {
        let block = isolate_site(world, "c");
        let (directory, id) = save_chain(world, "a1", 5).await;
        drop(block);
        world.wait_until_settled().await;
        erase_site(world, "a").await;
        for node in ["a2", "c2"] {
            assert_eq!(list_head_ids(world, node, &directory).await, [id]);
        }
    });
}

#[test]
fn a_save_that_races_a_branch_is_a_second_head_or_refuses_it() {
    let outcomes = parking_lot::Mutex::new(Vec::new());
    check_scenario(&[1, 1, 1], async |world| {
        let source = save_file(world, "a1", "depot/main/", &[]).await;
        for delay_ms in (0..400).step_by(40) {
            let destination = format!("depot/{delay_ms}/");
            let intent = plan_branch(world, "depot/main/", &destination, source.id);
            let save = async {
                sleep_ms(delay_ms).await;
                save_file(world, "b1", &destination, &[]).await
            };
            let machine = world.get_machine("a1");
            let (saved, branched) =
                tokio::join!(biased; save, world.create_branch(&machine, &intent));
            assert!(
                branched.as_ref().err().is_none_or(|error| error.code == ErrorCode::InvalidRequest)
            );
            outcomes.lock().push(branched.is_ok());
            let mut expected = [vec![saved.id], branched.unwrap_or_default()].concat();
            expected.sort();
            // The third site gets both without being asked.
            sleep_ms(2000).await;
            assert_eq!(list_head_ids(world, "c1", &destination).await, expected);
        }
    });
    let outcomes = outcomes.into_inner();
    assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
}

/// The voters learn nothing but what the request itself makes them store.
#[test]
fn an_acknowledged_branch_survives_a_crash_of_all_nodes_and_the_erasure_of_its_site() {
    check_scenario(&[1, 1, 1], async |world| {
        let source = save_file(world, "a1", "depot/main/", &[]).await;
        // One of these sites has the leader.
        for site in ["a", "b", "c"] {
            let (node, destination) = (format!("{site}1"), format!("depot/{site}/"));
            let _announcements = world.block_messages(|message| message.request_kind == LEARN_LOG);
            let id = retry_branch(
                world,
                &node,
                &plan_branch(world, "depot/main/", &destination, source.id),
            )
            .await;
            let votes = world.block_messages(|message| message.request_kind == CAST_LOG_VOTE);
            world.mark_disk_fault();
            ["a1", "b1", "c1"].iter().for_each(|name| world.get_machine(name).disk.crash());
            world.get_machine(&node).replace_disk();
            sleep_ms(5000).await;
            assert_eq!(list_head_ids(world, &node, &destination).await, [id]);
            drop(votes);
            world.wait_until_repaired(site).await;
            world.mark_disk_fault();
        }
    });
}

#[test]
fn a_listing_repairs_a_replica_that_lacks_a_branch() {
    check_scenario(&[3, 1, 1], async |world| {
        let source = save_file(world, "a1", "depot/main/", &[]).await;
        let _block = world.block_messages(|message| {
            [CAST_LOG_VOTE, CONFIRM_BRANCH, LEARN_LOG, SUBMIT_COMMAND]
                .contains(&message.request_kind)
                && (*message.sender.name == *"a3") != (*message.receiver.name == *"a3")
        });
        let anti_entropy = world.block_messages(|message| message.request_kind == GET_ROOTS);
        let id =
            retry_branch(world, "a1", &plan_branch(world, "depot/main/", "depot/b/", source.id))
                .await;
        drop(anti_entropy);
        let checkout = world.list_files(&world.get_machine("a3"), "depot/b/").await.unwrap();
        assert_eq!(Vec::from_iter(checkout.list_heads().iter().map(|head| head.id)), [id]);
    });
}

#[test]
fn bytes_of_a_rebuild_are_linear_in_the_branches() {
    let byte_counts = [40, 160].map(|branch_count| {
        let byte_count = parking_lot::Mutex::new(0);
        let report = run_scenario(0, &[1, 1], async |world| {
            let world = &*world;
            world.wait_until_settled().await;
            let source = save_file(world, "a1", "depot/main/", &[]).await;
            for index in 0..branch_count {
                let destination = format!("depot/{index}/");
                let intent = plan_branch(world, "depot/main/", &destination, source.id);
                let id = retry_branch(world, "a1", &intent).await;
                save_file(world, "a1", &destination, &[id]).await;
            }
            world.wait_until_settled().await;
            let get_bytes = |node| world.get_machine(node).get_status().unwrap().wan_bytes_sent;
            let start_bytes = get_bytes("a1") + get_bytes("b1");
            erase_site(world, "b").await;
            *byte_count.lock() = get_bytes("a1") + get_bytes("b1") - start_bytes;
        });
        assert_eq!(report.violation, None);
        byte_count.into_inner()
    });
    assert!(byte_counts[1] < 5 * byte_counts[0], "byte_counts={byte_counts:?}");
}
