//! One site's disk fault beside an emptied node at another site, and the starts that must not wait.

use deltastore_model::ErrorCode;
use deltastore_model::api::MembershipChange;
use deltastore_simulation::random::{draw_bytes, draw_in};
use deltastore_simulation::{World, run_scenario};

use crate::support::*;

const INSTALL_LAYOUT: u8 = 1;

fn switch_off(world: &World, names: &[&str]) {
    names.iter().for_each(|name| world.get_machine(name).switch_off());
}

fn switch_on(world: &World, names: &[&str]) {
    names.iter().for_each(|name| world.get_machine(name).switch_on());
}

/// Erases site a and the catalog of b1, while b2, which has what b1 had, is off.
fn erase_site_and_replica(world: &World) {
    world.mark_disk_fault();
    switch_off(world, &["b2"]);
    world.list_site_machines("a").iter().for_each(|machine| machine.replace_disk());
    world.get_machine("b1").erase_catalog();
}

#[test]
fn emptied_and_lagging_replica_do_not_hide_a_save() {
    for node_counts in [&[3, 3][..], &[3, 3, 1]] {
        check_scenario(node_counts, async |world| {
            let lagging_names = &["b3", "c1"][..node_counts.len() - 1];
            switch_off(world, lagging_names);
            let version = save_history(world, "b1", 1).await.0.remove(0);
            erase_site_and_replica(world);
            switch_on(world, lagging_names);
            sleep_ms(20_000).await;
            world.read_heads(&world.get_machine("b3"), &get_path()).await.unwrap_err();
            assert_eq!(world.get_machine("b3").get_status().unwrap().blocked_on.len(), 2);
            switch_on(world, &["b2"]);
            check_head(world, "a1", &version).await;
        });
    }
}

#[test]
fn emptied_replica_beside_an_erased_site_serves_no_purged_content() {
    check_scenario(&[3, 3], async |world| {
        let version = save_history(world, "b1", 1).await.0.remove(0);
        sleep_ms(5000).await;
        let [lagging, emptied, holder] = list_holders(world, "b").try_into().ok().unwrap();
        lagging.switch_off();
        while world.purge_version(&emptied, &version).await.is_err() {}
        world.mark_disk_fault();
        holder.switch_off();
        world.list_site_machines("a").iter().for_each(|machine| machine.replace_disk());
        emptied.erase_catalog();
        lagging.switch_on();
        sleep_ms(20_000).await;
        world.read_version(&emptied, version.id).await.unwrap_err();
        holder.switch_on();
    });
}

/// The node that never starts keeps every audit from ending.
#[test]
fn emptied_and_lagging_replica_do_not_hide_a_save_before_the_first_audit() {
    for seed in 0..6 {
        let report = run_scenario(seed, &[3, 3], async |world| {
            switch_off(&world, &["a3"]);
            sleep_ms(5000).await;
            switch_off(&world, &["b3"]);
            let version = save_history(&world, "b1", 1).await.0.remove(0);
            erase_site_and_replica(&world);
            switch_on(&world, &["a3", "b3"]);
            sleep_ms(20_000).await;
            world.read_heads(&world.get_machine("b3"), &get_path()).await.unwrap_err();
            switch_on(&world, &["b2"]);
            check_head(&world, "a1", &version).await;
        });
        assert_eq!(report.violation, None, "seed={seed}");
    }
}

/// c1 confirms an epoch that only sites a and b have accepted, and no other node hears of it.
#[test]
fn emptied_and_lagging_replica_do_not_choose_an_epoch_again() {
    let remove_node = async |world: &World, node: &str, name: &str| {
        let change = MembershipChange::RemoveNode { name: name.into(), is_dead: false };
        world.send_membership_change(&world.get_machine(node), &change).await
    };
    check_scenario(&[3, 3, 3], async |world| {
        switch_off(world, &["b3", "c2", "c3"]);
        let block = world.block_messages(|message| {
            message.request_kind == INSTALL_LAYOUT || message.sender.get_epoch() == Some(2)
        });
        assert_eq!(remove_node(world, "c1", "c3").await.unwrap().epoch, 2);
        switch_off(world, &["c1"]);
        erase_site_and_replica(world);
        sleep_ms(6000).await;
        drop(block);
        switch_on(world, &["b3", "c2", "c3"]);
        sleep_ms(10_000).await;
        remove_node(world, "a1", "a3").await.unwrap_err();
        switch_on(world, &["b2", "c1"]);
    });
}

#[test]
fn emptied_and_lagging_replica_do_not_mark_a_site_lost() {
    check_scenario(&[3, 3], async |world| {
        switch_off(world, &["b3"]);
        let version = save_history(world, "b1", 1).await.0.remove(0);
        erase_site_and_replica(world);
        switch_off(world, &["a1", "a2", "a3"]);
        switch_on(world, &["b3"]);
        sleep_ms(1000).await;
        let change = world.create_mark_lost("a", true);
        let outcome = world.send_membership_change(&world.get_machine("b3"), &change).await;
        assert_eq!(outcome.unwrap_err().code, ErrorCode::OutcomeUnknown);
        switch_on(world, &["b2"]);
        world.mark_site_lost("a").await;
        check_head(world, "b3", &version).await;
    });
}

#[test]
fn restart_of_all_nodes_beside_a_dead_node_at_each_site_recovers() {
    check_scenario(&[3, 3], async |world| {
        let names = ["a1", "a2", "b1", "b2"];
        switch_off(world, &["a3", "b3"]);
        world.mark_disk_fault();
        world.get_machine("b1").replace_disk();
        wait_until_ready(world, &names).await;
        switch_off(world, &names);
        switch_on(world, &names);
        wait_until_ready(world, &names).await;
        retry_save(world, "a1", &create_intent(world, None, draw_bytes(50))).await;
        switch_on(world, &["a3", "b3"]);
    });
}

#[test]
fn erased_site_recovers_beside_a_dead_node_at_each_site_and_a_restart() {
    check_scenario(&[3, 3], async |world| {
        let version = save_history(world, "b1", 1).await.0.remove(0);
        switch_off(world, &["a3", "b1", "b2", "b3"]);
        world.mark_disk_fault();
        world.list_site_machines("a").iter().for_each(|machine| machine.replace_disk());
        switch_on(world, &["b1", "b2"]);
        wait_until_ready(world, &["a1", "a2", "b1", "b2"]).await;
        check_head(world, "a1", &version).await;
        switch_on(world, &["a3", "b3"]);
    });
}

#[test]
fn new_cluster_starts_in_any_order_and_without_one_node_of_each_site() {
    for seed in 0..40 {
        let report = run_scenario(seed, &[3, 3], async |world| {
            let names = ["a1", "a2", "b1", "b2"];
            switch_off(&world, &names);
            switch_off(&world, &["a3", "b3"]);
            let mut stopped_names = names.to_vec();
            while !stopped_names.is_empty() {
                switch_on(&world, &[stopped_names.remove(draw_in(0..stopped_names.len()))]);
                sleep_ms(draw_in(0..3000) as u64).await;
            }
            // Some nodes may have caught up by now, and others not.
            switch_off(&world, &names);
            switch_on(&world, &names);
            wait_until_ready(&world, &names).await;
            switch_on(&world, &["a3", "b3"]);
        });
        assert_eq!(report.violation, None, "seed={seed}");
    }
}
