//! Saves and reads of a large file while its owner at site a is down, and no node has a spare copy.

use deltastore_model::Version;
use deltastore_simulation::World;
use deltastore_simulation::random::{draw_bytes, draw_in};
use futures::future::join_all;

use crate::support::*;

pub const SIZE: usize = 1_200_000;
const SITES: [&str; 3] = ["a", "b", "c"];

pub struct EditedFile {
    pub content: Vec<u8>,
    pub head: Version,
}

impl EditedFile {
    pub async fn save_first_version(world: &World) -> Self {
        let content = draw_bytes(SIZE);
        let head = retry_save(world, "b1", &create_intent(world, None, content.clone())).await;
        Self { content, head }
    }

    /// Saves the first version, and then stops its owner at site a.
    async fn save_and_stop_owner(world: &World) -> Self {
        let file = Self::save_first_version(world).await;
        world.wait_until_settled().await;
        list_holders(world, "a")[0].switch_off();
        sleep_ms(3000).await;
        file
    }

    pub async fn save_edit(&mut self, world: &World, node: &str) {
        self.content[draw_in(0..SIZE - 100)..][..100].copy_from_slice(&draw_bytes(100));
        let intent = create_intent(world, Some(&self.head), self.content.clone());
        self.head = retry_save(world, node, &intent).await;
    }

    /// Saves an edit as a delta at site a, in one attempt.
    pub async fn save_delta(&mut self, world: &World, stages: bool) {
        let base = self.content.clone();
        self.content[draw_in(0..SIZE - 100)..][..100].copy_from_slice(&draw_bytes(100));
        let delta = compute_delta(&base, &self.content);
        let intent = create_delta_intent(world, &self.head, &self.content, &delta);
        let machine = &list_holders(world, "a")[2];
        self.head = world.save_intent(machine, &intent, stages).await.unwrap().remove(0);
    }

    fn count_durable_sites(&self, world: &World) -> usize {
        world.find_durable_sites(std::slice::from_ref(&self.head)).len()
    }

    pub async fn check_reads(&self, world: &World) {
        let holders = list_holders(world, "a");
        let reads = holders[1..].iter().map(|machine| world.read_version(machine, self.head.id));
        for result in join_all(reads).await {
            result.unwrap();
        }
    }
}

/// Returns the WAN bytes of `action`, in percent of the file's size.
pub async fn measure_wan_percent(world: &World, action: impl Future<Output = ()>) -> usize {
    let start_bytes = count_wan_bytes(world, &SITES);
    action.await;
    sleep_ms(2000).await;
    (count_wan_bytes(world, &SITES) - start_bytes) * 100 / SIZE
}

fn check_without_spares(node_counts: &[usize], scenario: impl AsyncFn(&World)) {
    check_configured_scenario(node_counts, |settings| settings.spare_bytes_max = 0, scenario);
}

#[test]
fn content_crosses_the_wan_once_until_its_owner_has_returned() {
    check_without_spares(&[3, 1, 1], async |world| {
        let mut file = EditedFile::save_and_stop_owner(world).await;
        let holders = list_holders(world, "a");
        let restart = async {
            holders[0].switch_on();
            world.wait_until_settled().await;
        };
        let percents = [
            measure_wan_percent(world, file.save_edit(world, "b1")).await,
            measure_wan_percent(world, file.check_reads(world)).await.abs_diff(100),
            measure_wan_percent(world, file.check_reads(world)).await,
            measure_wan_percent(world, file.save_edit(world, &holders[2].name)).await,
            measure_wan_percent(world, file.check_reads(world)).await,
            measure_wan_percent(world, restart).await,
        ];
        assert!(percents.iter().all(|&percent| percent < 20), "percents={percents:?}");
    });
}

#[test]
fn delta_is_readable_at_its_site_when_that_is_cut_off_after_the_save() {
    for stages in [false, true] {
        check_without_spares(&[3, 1, 1], async |world| {
            let mut file = EditedFile::save_and_stop_owner(world).await;
            file.save_delta(world, stages).await;
            let _isolation = isolate_site(world, "a");
            file.check_reads(world).await;
            list_holders(world, "a")[0].switch_on();
        });
    }
}

#[test]
fn delta_is_saved_when_the_third_site_is_cut_just_before() {
    check_without_spares(&[3, 1, 1], async |world| {
        let mut file = EditedFile::save_and_stop_owner(world).await;
        let _isolation = isolate_site(world, "c");
        file.save_delta(world, false).await;
        assert_eq!(file.count_durable_sites(world), 2);
        list_holders(world, "a")[0].switch_on();
    });
}

/// Site c looks reachable when the save begins, so site a first declines to fetch a snapshot.
#[test]
fn save_falls_back_on_the_site_without_an_owner_when_the_third_is_cut() {
    check_without_spares(&[3, 1, 1], async |world| {
        let mut file = EditedFile::save_and_stop_owner(world).await;
        let _isolation = isolate_site(world, "c");
        file.content[0] ^= 1;
        let intent = create_intent(world, Some(&file.head), file.content.clone());
        file.head = attempt_save(world, "b1", &intent).await.unwrap();
        let _isolation = isolate_site(world, "b");
        file.check_reads(world).await;
        list_holders(world, "a")[0].switch_on();
    });
}

#[test]
fn crash_of_the_fallback_holder_during_its_fetch_fails_no_read() {
    check_without_spares(&[3, 1, 1], async |world| {
        world.set_wan_delay_ms(40);
        let file = EditedFile::save_and_stop_owner(world).await;
        let holders = list_holders(world, "a");
        let crash = async {
            sleep_ms(draw_in(10..300) as u64).await;
            holders[1].disk.crash();
        };
        let read = world.read_version(&holders[2], file.head.id);
        tokio::join!(biased; read, crash).0.unwrap();
        holders[0].switch_on();
    });
}

#[test]
fn edit_is_saved_at_a_fallback_holder_while_the_third_site_is_full() {
    check_without_spares(&[3, 1, 3], async |world| {
        let mut file = EditedFile::save_and_stop_owner(world).await;
        let machines = world.list_site_machines("c");
        machines.iter().for_each(|machine| machine.disk.set_capacity(Some(0)));
        for _ in 0..5 {
            file.content[draw_in(0..SIZE / 2)..][..200_000].copy_from_slice(&draw_bytes(200_000));
            let intent = create_intent(world, Some(&file.head), file.content.clone());
            file.head = attempt_save(world, "b1", &intent).await.unwrap();
        }
        machines.iter().for_each(|machine| machine.disk.set_capacity(None));
        list_holders(world, "a")[0].switch_on();
    });
}
