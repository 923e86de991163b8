//! Leaders that lack changes or entries.

use deltastore_simulation::request_kind::GET_ROOTS;

use super::*;

#[test]
fn renewed_grant_includes_the_save_that_released_the_lock() {
    check_scenario(&[1, 1, 1], async |world| {
        let [(leading_site, _), (_, second), _] = &list_candidates(world);
        let grant = create_acquire(1, "ann");
        decide_request(world, second, &grant).await;
        let _lag = block_deliveries(world, leading_site);
        save_as_owner(world, second, &grant, true).await.unwrap();
        let outcome = decide_request(world, second, &create_acquire(2, "ann")).await;
        assert_eq!(outcome, LockOutcome::Granted { number: 1 });
    });
}

#[test]
fn leader_that_missed_a_grant_collects_the_save_that_released_it() {
    check_scenario(&[1, 1, 1], async |world| {
        let [(leading_site, first), (_, second), _] = &list_candidates(world);
        let (partition, grant) = (isolate_site(world, leading_site), create_acquire(1, "ann"));
        decide_request(world, second, &grant).await;
        // No round numbers the save, and nothing but a request makes the first candidate fetch it.
        let name = first.clone();
        let _lag = world.block_messages(move |message| match message.request_kind {
            _ if message.is_reply => false,
            CAST_LOG_VOTE => message.sender.name != name,
            REPLICATE => message.receiver.name == name,
            kind => [GET_ROOTS, LEARN_LOG, SUBMIT_COMMAND].contains(&kind),
        });
        save_as_owner(world, second, &grant, true).await.unwrap();
        sleep_ms(6000).await;
        drop(partition);
        sleep_ms(3000).await;
        let outcome = decide_request(world, first, &create_acquire(2, "bob")).await;
        assert_eq!(outcome, LockOutcome::Granted { number: 1 });
    });
}

#[test]
fn leader_that_missed_the_first_change_closes_the_time_for_imports() {
    check_scenario(&[1, 1, 1], async |world| {
        let [(leading_site, first), (_, second), _] = &list_candidates(world);
        let partition = isolate_site(world, leading_site);
        let import_change = async |time_us| {
            let options = IntentOptions { authored_time_us: Some(time_us), ..Default::default() };
            let id = save_root(world, second, get_path(), options).await.change_id;
            find_number(world, second, NumberQuery::Change(id)).await
        };
        import_change(DAY_US).await;
        // The first candidate has healthy peers, but neither the change nor its number.
        let name = first.clone();
        let entries = world.delay_messages(move |message| {
            [FETCH_LOG_ENTRIES, FETCH_CHANGES].contains(&message.request_kind)
                && message.sender.name == name
        });
        sleep_ms(6000).await;
        drop(partition);
        sleep_ms(3000).await;
        let release_entries = async {
            sleep_ms(400).await;
            drop(entries);
        };
        let query = find_number(world, second, NumberQuery::Time(3 * DAY_US));
        assert_eq!(tokio::join!(biased; query, release_entries).0.number, 1);
        assert!(import_change(2 * DAY_US).await.time_us > 3 * DAY_US);
    });
}

/// Sends 20 lock requests a second through `node`, and returns how many fail or take over 1 s.
async fn count_slow_locks(world: &World, node: &str, request_count: u8) -> usize {
    let is_slow = async |index: u8| {
        sleep_ms(50 * u64::from(index)).await;
        let path = FilePath::parse(&format!("depot/locked{index}")).unwrap();
        let request = create_request(index, "ann", LockAction::Acquire(vec![path]));
        let start_time = Instant::now();
        world.send_lock_request(&world.get_machine(node), &request).await.is_err()
            || start_time.elapsed() > Duration::from_secs(1)
    };
    join_all((0..request_count).map(is_slow)).await.into_iter().map(usize::from).sum()
}

#[test]
fn full_first_candidate_does_not_keep_preempting_the_leader() {
    check_scenario(&[3, 3, 3], async |world| {
        world.set_wan_delay_ms(40);
        let [(_, first), (_, second), _] = &list_candidates(world);
        world.get_machine(first).disk.set_capacity(Some(0));
        retry_save(world, second, &world.create_intent(create_deletions(150))).await;
        let slow_count = count_slow_locks(world, second, 200).await;
        assert!(slow_count < 40, "slow_count={slow_count}");
        world.get_machine(first).disk.set_capacity(None);
    });
}

#[test]
fn returning_first_candidate_does_not_lead_while_it_copies_the_log() {
    check_scenario(&[1, 1, 1], async |world| {
        let [(leading_site, _), (_, second), _] = &list_candidates(world);
        let partition = isolate_site(world, leading_site);
        save_version(world, second, None).await;
        sleep_ms(10_000).await;
        let _slow_copy = world.delay_messages(|message| message.request_kind == FETCH_CHANGES);
        drop(partition);
        let slow_count = count_slow_locks(world, second, 250).await;
        assert!(slow_count < 50, "slow_count={slow_count}");
    });
}

/// The first candidate leads no round before the release, and cannot fetch the save that it names.
#[test]
fn returning_first_candidate_passes_on_a_command_whose_changes_it_lacks() {
    check_scenario(&[1, 1, 1], async |world| {
        let [(leading_site, first), (_, second), _] = &list_candidates(world);
        let (partition, grant) = (isolate_site(world, leading_site), create_acquire(1, "ann"));
        decide_request(world, second, &grant).await;
        let change_id = save_version(world, second, None).await.change_id;
        sleep_ms(10_000).await;
        let name = first.clone();
        let _slow_copy = world.delay_messages(move |message| {
            message.request_kind == FETCH_CHANGES && message.sender.name == name
        });
        drop(partition);
        sleep_ms(3000).await;
        let start_time = Instant::now();
        decide_request(world, second, &create_release(2, &grant, Some(change_id))).await;
        assert!(start_time.elapsed() < Duration::from_secs(3), "{:?}", start_time.elapsed());
    });
}

#[test]
fn successor_probes_a_paused_leader_during_the_grace() {
    let durations_ms = std::cell::RefCell::new(Vec::new());
    for site_index in 0..3 {
        check_scenario(&[3, 3, 3], async |world| {
            let candidates = list_candidates(world);
            let (leader, site) = (candidates[0].1.clone(), candidates[site_index].0);
            let node = list_replicas(world, site)[1].name.clone();
            world.fix_wan_delay_ms(40);
            sleep_ms(30_000).await;
            decide_request(world, &node, &create_acquire(1, "ann")).await;
            sleep_ms(3000).await;
            let _pause = world.delay_messages(move |message| {
                message.sender.name == leader || message.receiver.name == leader
            });
            let start_time = get_elapsed_time();
            decide_request(world, &node, &create_acquire(2, "bob")).await;
            durations_ms.borrow_mut().push((get_elapsed_time() - start_time).as_millis());
        });
    }
    // On the virtual clock. The median ignores the stalls of simulated jobs.
    let mut durations_ms = durations_ms.take();
    durations_ms.sort_unstable();
    assert!(durations_ms[durations_ms.len() / 2] < 1000, "durations_ms={durations_ms:?}");
}
