//! The lag of a site that has reconnected, and has yet to fetch what it missed.

use deltastore_cluster::Node;

use super::*;

async fn measure_lag_s(world: &World, node: &str) -> u64 {
    let request = async |node: Arc<Node>| Ok(node.measure_lag().await);
    world.get_machine(node).send_request(("lag", 0), request).await.unwrap().as_secs()
}

#[test]
fn reconnected_site_lags_until_it_has_the_lock_or_save_that_it_missed() {
    for misses_lock in [true, false] {
        check_scenario(&[3, 1, 4], async |world| {
            save_root(world, "a1", get_path(), IntentOptions::default()).await;
            sleep_ms(20_000).await;
            assert_eq!(measure_lag_s(world, "c4").await, 0);

            let partition = isolate_site(world, "c");
            if misses_lock {
                decide_request(world, "a1", &create_acquire(1, "ann")).await;
            } else {
                save_root(world, "a1", get_path(), IntentOptions::default()).await;
            }
            sleep_ms(35_000).await;
            let slow_link = world.block_messages(|message| {
                *message.sender.site == *"c" && message.request_kind == FETCH_LOG_ENTRIES
            });
            drop(partition);
            sleep_ms(5000).await;
            assert!(measure_lag_s(world, "c4").await >= 35);
            assert_eq!(measure_lag_s(world, "b1").await, 0);

            drop(slow_link);
            sleep_ms(30_000).await;
            assert_eq!(measure_lag_s(world, "c4").await, 0);
        });
    }
}
