//! The number of WAN round trips that a save takes.

use deltastore_model::FilePath;
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::{IntentEntry, IntentOptions, NamedBase, get_elapsed_time};

use crate::support::*;

#[test]
fn change_whose_contents_build_on_each_other_takes_one_round_trip() {
    check_scenario(&[3, 3], async |world| {
        let (versions, mut content) = save_history(world, "a1", 1).await;
        world.set_wan_delay_ms(200);
        sleep_ms(10_000).await;
        // The cluster's first save with a named base also stores the secret of change ids.
        for (directory, duration_ms_max) in [("first", u128::MAX), ("second", 800)] {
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
            // A round trip takes 400 to 600 ms.
            let duration_ms = (get_elapsed_time() - start_time).as_millis();
            assert!(duration_ms < duration_ms_max, "duration_ms={duration_ms}");
        }
    });
}
