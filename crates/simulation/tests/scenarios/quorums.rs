//! What a quorum of one site answers while its replicas differ.

mod emptied_replicas;
mod lagging_replicas;

use std::sync::atomic::{AtomicBool, Ordering};

use deltastore_model::{ErrorCode, FilePath, Name, Partition};
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::request_kind::{
    CAST_LOG_VOTE, COMMIT, COMPARE_RANGES, FETCH_CHANGES, FETCH_LOG_ENTRIES, GET_ROOTS, LEARN_LOG,
};
use deltastore_simulation::{Envelope, IntentEntry};

use crate::support::*;

/// A listing of all depots pulls by ranges of time.
#[test]
fn listing_includes_a_change_that_is_restamped_during_the_repair() {
    check_restamp_during_listing("", || {
        let has_compared = AtomicBool::new(false);
        move |message| match message.is_reply {
            _ if message.request_kind != COMPARE_RANGES => false,
            true => {
                has_compared.fetch_or(*message.receiver.name == *"a3", Ordering::Relaxed);
                false
            }
            false => *message.sender.name == *"a3" && has_compared.load(Ordering::Relaxed),
        }
    });
}

/// A listing of one depot fetches the recent changes that it lacks.
#[test]
fn listing_includes_a_recent_change_that_is_restamped_during_its_fetch() {
    check_restamp_during_listing("depot/", || {
        |message| message.request_kind == FETCH_CHANGES && *message.sender.name == *"a3"
    });
}

/// a3 lacks a change, and a retry moves it to an earlier time at the message that the rule selects.
fn check_restamp_during_listing<R: Fn(&Envelope) -> bool + Send + Sync + 'static>(
    prefix: &str,
    create_rule: impl Fn() -> R,
) {
    check_scenario(&[3, 1, 1], async |world| {
        let (versions, _) = save_history(world, "a1", 60).await;
        world.set_clock_offset(&world.get_machine("c1"), -600_000_000);
        sleep_ms(5000).await;
        let _isolation = world.block_messages(|message| {
            let names = [&*message.sender.name, &*message.receiver.name];
            names.contains(&"a3")
                && (!names.contains(&"a1")
                    || [COMMIT, CAST_LOG_VOTE, LEARN_LOG].contains(&message.request_kind))
        });
        let no_fetches = world.block_messages(|message| {
            message.request_kind == FETCH_CHANGES && *message.sender.name == *"a3"
        });
        let intent = create_intent(world, versions.last(), draw_bytes(50));
        let version = retry_save(world, "a1", &intent).await;
        drop(no_fetches);
        let restamp = intercept_messages(world, create_rule(), async {
            retry_save(world, "c1", &intent).await;
            sleep_ms(500).await;
        });
        let reader = world.get_machine("a3");
        let (checkout, ()) = tokio::join!(world.list_files(&reader, prefix), restamp);
        assert_eq!(checkout.unwrap().list_heads()[0].id, version.id);
    });
}

#[test]
fn first_failed_save_makes_a_node_refuse_the_saves_to_every_depot() {
    check_scenario(&[12, 12], async |world| {
        sleep_ms(20_000).await;
        // The anti-entropy of a replica would find the silent nodes too.
        let layout = world.get_layout();
        let site = layout.find_site("a").unwrap();
        let count_partitions = |name: &&Name| {
            let partitions = 0..layout.get_partition_count() as Partition;
            partitions.filter(|&partition| site.is_replica(partition, name)).count()
        };
        let origin = site.nodes.iter().map(|node| &node.name).min_by_key(count_partitions).unwrap();
        let _partition = isolate_site(world, "a");
        attempt_save(world, origin, &create_intent(world, None, draw_bytes(50))).await.unwrap_err();
        sleep_ms(5000).await;
        let saves = (0..20).map(async |index| {
            let path = FilePath::parse(&format!("depot{index}/file")).unwrap();
            let content = Some(draw_bytes(50).into());
            let entry = IntentEntry { path, parents: Vec::new(), content, copied_from: None };
            attempt_save(world, origin, &world.create_intent(vec![entry])).await.unwrap_err().code
        });
        assert_eq!(futures::future::join_all(saves).await, [ErrorCode::InsufficientSites; 20]);
    });
}

/// Only a1 has the unnumbered change: a3 missed it, and a2 is catching up with an empty disk.
#[test]
fn unready_replica_says_nothing_about_unnumbered_changes() {
    check_scenario(&[3, 1], async |world| {
        let blocks = world.block_messages(|message| match message.request_kind {
            COMMIT => *message.receiver.name == *"a3",
            FETCH_CHANGES | GET_ROOTS => ["a2", "a3"].contains(&&*message.sender.name),
            kind => kind == CAST_LOG_VOTE,
        });
        let version = retry_save(world, "a1", &create_intent(world, None, draw_bytes(50))).await;
        let [erased, lagging] = ["a2", "a3"].map(|name| world.get_machine(name));
        world.mark_disk_fault();
        erased.replace_disk();
        sleep_ms(3000).await;
        for _ in 0..8 {
            assert!(world.is_numbering_behind(&lagging, "depot").await.unwrap());
        }
        let isolation = world.block_messages(|message| *message.sender.name == *"a2");
        world.is_numbered(&erased, ("depot", 0), version.change_id).await.unwrap_err();
        drop((blocks, isolation));
        world.wait_until_repaired("a").await;
        world.mark_disk_fault();
    });
}

/// Only a1 has numbered a save, a2 has it without a number, and a3 lacks it.
#[test]
fn list_of_changes_includes_an_acknowledged_save_or_says_that_it_may_not() {
    check_scenario(&[3, 1, 1], async |world| {
        let _lag = world.block_messages(|message| {
            let (names, kind) =
                ([&*message.sender.name, &*message.receiver.name], message.request_kind);
            let is_log = [CAST_LOG_VOTE, LEARN_LOG, FETCH_LOG_ENTRIES].contains(&kind);
            (names.contains(&"a2") && is_log)
                || (names.contains(&"a3") && (is_log || [COMMIT, FETCH_CHANGES].contains(&kind)))
        });
        save_history(world, "a1", 1).await;
        while world.number_saved_changes(&world.get_machine("b1"), "depot").await.is_err() {
            sleep_ms(300).await;
        }
        sleep_ms(5000).await;
        for _ in 0..20 {
            let reply = world.find_recent_number(&world.get_machine("a3"), "depot").await;
            let (last, is_behind) = reply.unwrap();
            assert!(is_behind || last.number == 1);
        }
    });
}
