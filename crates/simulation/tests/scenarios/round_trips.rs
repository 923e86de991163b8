//! The round trips and transfers that a save waits for.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltastore_cluster::Settings;
use deltastore_model::{FilePath, LockOwner};
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::request_kind::{CONFIRM_CONTENTS, EXPORT_CONTENTS, FIND_BLOCKING_LOCKS};
use deltastore_simulation::{
    IntentEntry, IntentOptions, NamedBase, Saver, get_elapsed_time, run_scenario,
};
use parking_lot::Mutex;

use crate::support::*;

#[test]
fn change_whose_contents_build_on_each_other_takes_one_round_trip() {
    check_scenario(&[3, 3], async |world| {
        let (versions, mut content) = save_history(world, "a1", 1).await;
        // One round trip is longer than the stalls that the simulation gives a few jobs.
        world.fix_wan_delay_ms(400);
        sleep_ms(10_000).await;
        // The cluster's first save with a named base also stores the secret of change ids.
        for (directory, duration_ms_max) in [("first", u128::MAX), ("second", 1600)] {
            let create_entry = |index: usize| {
                content[index * 1000..][..8].copy_from_slice(&draw_bytes(8));
                let path = FilePath::parse(&format!("depot/{directory}/{index}")).unwrap();
                let content = Some(content.clone().into());
                IntentEntry { path, parents: Vec::new(), content, copied_from: None }
            };
            let entries = (0..3).map(create_entry).collect();
            let mut bases = vec![NamedBase::PreviousEntry; 3];
            bases[0] = NamedBase::Version(versions[0].id);
            let intent =
                world.create_intent_with(entries, IntentOptions { bases, ..Default::default() });
            let start_time = get_elapsed_time();
            world.save_intent(&world.get_machine("a1"), &intent, true).await.unwrap();
            // Two round trips take 1,600 ms.
            let duration_ms = (get_elapsed_time() - start_time).as_millis();
            assert!(duration_ms < duration_ms_max, "duration_ms={duration_ms}");
        }
    });
}

#[test]
fn staged_change_checks_locks_and_confirms_and_exports_its_contents_in_one_local_round() {
    const KINDS: [u8; 3] = [FIND_BLOCKING_LOCKS, CONFIRM_CONTENTS, EXPORT_CONTENTS];
    let configure = |settings: &mut Settings| settings.inline_bytes_max = 4 << 20;
    check_configured_scenario(&[3, 1], configure, async |world| {
        let sent_kinds = Arc::<Mutex<BTreeSet<u8>>>::default();
        let kinds = sent_kinds.clone();
        let requests = world.delay_messages(move |message| {
            let is_match = *message.sender.site == *"a" && KINDS.contains(&message.request_kind);
            kinds.lock().extend(is_match.then_some(message.request_kind));
            is_match
        });
        let (parents, content) = (Vec::new(), Some(draw_bytes(1000).into()));
        let entry = IntentEntry { path: get_path(), parents, content, copied_from: None };
        let owner = LockOwner { user: "ann".into(), workspace: "desk".into() };
        let saver = Some(Saver { owner, grant: None, releases: false });
        let intent =
            world.create_intent_with(vec![entry], IntentOptions { saver, ..Default::default() });
        let origin = &list_holders(world, "a")[1];
        let check_requests = async {
            sleep_ms(1000).await;
            assert_eq!(*sent_kinds.lock(), BTreeSet::from(KINDS));
            drop(requests);
        };
        tokio::join!(biased; world.save_intent(origin, &intent, true), check_requests).0.unwrap();
    });
}

#[test]
fn first_version_waits_for_one_transfer_even_if_the_preferred_site_is_cut() {
    const SIZE: usize = 16_000_000;
    const TRANSFER_MS: u128 = 640;
    let report = run_scenario(0, &[1, 1, 1], async |world| {
        world.set_wan_delay_ms(15);
        world.set_wan_bytes_per_s(Some(25_000_000));
        world.wait_until_settled().await;
        let measure_save_ms = async || {
            let (intent, start_time) =
                (create_intent(&world, None, draw_bytes(SIZE)), get_elapsed_time());
            attempt_save(&world, "a1", &intent).await.unwrap();
            (get_elapsed_time() - start_time).as_millis()
        };
        let duration_ms = measure_save_ms().await;
        assert!(duration_ms < TRANSFER_MS * 3 / 2, "duration_ms={duration_ms}");
        world.wait_until_settled().await;
        // The simulated link also carries the window of the chunks that the cut discards.
        let _isolation = isolate_site(&world, "b");
        let duration_ms = measure_save_ms().await;
        assert!(duration_ms < TRANSFER_MS * 5 / 2, "duration_ms={duration_ms}");
    });
    assert_eq!(report.violation, None);
}
