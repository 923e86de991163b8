//! The faults that lose synced data. They affect one site at a time: the next begins only when the
//! nodes report that they have repaired the last.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use deltastore_cluster::Node;
use deltastore_model::{Name, Result, SiteState, Version};
use deltastore_runtime::DiskSnapshot;
use tokio::time::{Instant, sleep};

use crate::faults::draw_duration;
use crate::random::{draw_bool, draw_in, draw_item, draw_ms, try_draw_item};
use crate::verdict::{Checker, count_event, report_violation};
use crate::world::{Machine, World};

pub(crate) type Backups = BTreeMap<Name, Vec<DiskSnapshot>>;

impl Machine {
    /// Returns the sites at which `version` was not verified.
    pub async fn list_unverified_sites(&self, version: &Version) -> Result<Vec<Name>> {
        let verify = async |node: Arc<Node>| Ok(node.verify_version(version).await);
        let checks = self.send_request(("verify", 0), verify).await?.into_iter();
        Ok(checks.filter(|check| check.result.is_err()).map(|check| check.site).collect())
    }
}

impl World {
    /// With `script_probability`, a fault is one of `site_faults`, in which the operator takes part.
    /// With `loses_replicas`, most are those of `replica_faults`.
    pub(crate) async fn inject_disk_faults(
        self: Arc<Self>,
        end_time: Instant,
        script_probability: f64,
        loses_replicas: bool,
    ) {
        let (mut backups, interval_max_ms) = (Backups::new(), draw_item(&[50, 1000, 4000]));
        sleep(draw_ms(500..3000)).await;
        while Instant::now() < end_time {
            for machine in self.list_all_machines() {
                backups.entry(machine.name.clone()).or_default().push(machine.disk.take_snapshot());
                machine.list_volumes().iter().for_each(|volume| volume.take_backup());
            }
            sleep(draw_ms(0..interval_max_ms)).await;
            let site = draw_item(&self.list_sites(|state| state == SiteState::Active));
            self.mark_disk_fault();
            if loses_replicas && draw_bool(0.8) {
                self.lose_site_and_replicas(&site, &backups).await;
            } else if draw_bool(script_probability) {
                self.run_site_script(&site, &backups).await;
            } else if draw_bool(0.1) {
                let command = self.remove_site_or_node(&site);
                tokio::join!(biased; self.damage_disks(&site, &backups), command);
            } else {
                self.damage_disks(&site, &backups).await;
            }
            self.wait_until_repaired(&site).await;
            self.mark_disk_fault();
        }
    }

    async fn damage_disks(&self, site: &str, backups: &Backups) {
        let machines = self.list_site_machines(site);
        let has_volumes = machines.iter().any(|machine| !machine.list_volumes().is_empty());
        match draw_in(0..if has_volumes { 18 } else { 8 }) {
            0..3 if draw_bool(0.4) => self.restart_after_found_damage(site).await,
            0..3 => self.corrupt_disks(site).await,
            3 => self.fail_reads(site).await,
            4..8 => self.revert_disks(site, backups).await,
            _ => self.change_content_disk(site).await,
        }
    }

    /// Marks the beginning or the end of a disk fault.
    pub fn mark_disk_fault(&self) {
        self.history.lock().are_records_stable = false;
        let count = self.disk_fault_count.fetch_add(1, Ordering::Relaxed);
        tracing::info!("a disk fault {}", if count.is_multiple_of(2) { "begins" } else { "ends" });
    }

    /// Records that the current disk fault flips bytes of contents.
    pub fn record_corruption(&self) {
        let end_count = self.disk_fault_count.load(Ordering::Relaxed) + 1;
        self.corruption_end_count.store(end_count, Ordering::Relaxed);
    }

    /// Waits until the nodes report that the disk fault of `site` has ended.
    pub async fn wait_until_repaired(&self, site: &str) {
        self.wait_until_clear(|| {
            let is_lost = self.get_layout().find_site(site)?.state == SiteState::Lost;
            if is_lost { None } else { self.find_unsettled_node(site) }
        })
        .await;
    }

    /// Erases or rolls back the disks of a whole site, or of some of its nodes one after another.
    pub(crate) async fn revert_disks(&self, site: &str, backups: &Backups) {
        let machines = self.list_site_machines(site);
        let is_whole_site = draw_bool(0.35);
        let count = if is_whole_site { machines.len() } else { draw_in(1..4) };
        for index in 0..count {
            let machine =
                if is_whole_site { machines[index].clone() } else { draw_item(&machines) };
            match backups.get(&machine.name).filter(|_| draw_bool(0.6)) {
                Some(snapshots) => {
                    count_event("disks rolled back");
                    tracing::info!("{} is rolled back", machine.name);
                    machine.disk.restore_snapshot(&snapshots[draw_in(0..snapshots.len())]);
                    machine.schedule_restart(draw_ms(0..300));
                }
                None => {
                    count_event("disks erased");
                    machine.replace_disk();
                }
            }
            if !is_whole_site && index + 1 < count {
                sleep(draw_ms(0..600)).await;
            }
        }
    }

    async fn corrupt_disks(&self, site: &str) {
        self.record_corruption();
        let mut machines = self.list_site_machines(site);
        if draw_bool(0.7) {
            machines = vec![draw_item(&machines)];
        }
        for machine in &machines {
            for _ in 0..draw_item(&[1, 1, 3, 20]) {
                count_event("bytes flipped");
                let flip = machine.draw_disk().flip_random_byte(|_| true);
                tracing::info!("{} has a flipped byte: {flip:?}", machine.name);
            }
            if draw_bool(0.3) {
                machine.disk.crash();
                machine.schedule_restart(draw_ms(0..300));
            }
        }
        futures::future::join_all(machines.iter().map(|machine| self.wait_until_scrubbed(machine)))
            .await;
    }

    /// Flips a byte of a content, has reads find it, and restarts the node before the repair. Once the
    /// site reports no pending work, those versions must rebuild from its disks.
    async fn restart_after_found_damage(&self, site: &str) {
        let machine = draw_item(&self.list_site_machines(site));
        let disk = machine.draw_disk();
        let mut candidates = Vec::new();
        for (name, bytes) in disk.take_snapshot() {
            // The zeros at the end of a log are padding.
            let length = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0) as u64;
            let file = disk.mount().open_existing_file(&name);
            let length = length.min(file.and_then(|file| file.get_length()).unwrap_or(0));
            let holds_contents = name.ends_with(".log") || name.ends_with(".large");
            if name.starts_with("content") && holds_contents && length > 0 {
                candidates.push((name, draw_in(0..length as usize) as u64));
            }
        }
        if let Some((name, offset)) = try_draw_item(&candidates) {
            tracing::info!("{} has a flipped byte in {name} at {offset}", machine.name);
            self.record_corruption();
            disk.flip_byte(&name, offset);
        }
        let ids = self.history.lock().list_acknowledged_ids();
        let verify = |id| {
            let path = self.history.lock().get_entry(id).path.clone();
            machine.send_request(("verify", 0), async move |node: Arc<Node>| {
                let version = node.get_version(&path, id).await?;
                let is_damaged = node.verify_version(&version).await.into_iter().any(|check| {
                    *check.site == *site
                        && check
                            .result
                            .is_err_and(|error| error.message.contains("stored data is damaged"))
                });
                Ok(is_damaged.then_some(version))
            })
        };
        let results = futures::future::join_all(ids.into_iter().map(verify)).await;
        let mut versions = Vec::from_iter(results.into_iter().flatten().flatten());
        machine.disk.crash();
        machine.schedule_restart(draw_ms(0..300));
        self.wait_until_repaired(site).await;
        // The wait also ends for a lost site, which can rejoin during the flushes below.
        if self.list_sites(|state| state == SiteState::Lost).contains(&machine.site) {
            versions.clear();
        }
        versions.iter().for_each(|_| count_event("repairs checked after a restart"));
        // A repair by a save that is still in progress may not be synced.
        for machine in self.list_site_machines(site) {
            machine.flush_stores().await;
        }
        self.retain_unreadable(site, &mut versions);
        if let Some(version) = versions.first() {
            let message =
                format!("site={site} reports no pending work, but lacks version={}", version.id);
            report_violation(Checker::Durability, message);
        }
        self.wait_until_scrubbed(&machine).await;
    }

    /// Makes parts of a node's files unreadable for a while, so records that it has skipped come
    /// back. A damaged manifest makes it replay them.
    async fn fail_reads(&self, site: &str) {
        let machine = draw_item(&self.list_site_machines(site));
        let (disk, file_probability) = (machine.disk.mount(), draw_item(&[0.1, 0.5]));
        let names = disk.list_files().unwrap_or_default();
        for name in names.iter().filter(|_| draw_bool(file_probability)) {
            let length = disk.open_file(name).and_then(|file| file.get_length()).unwrap_or(0);
            let start = draw_in(0..length as usize + 1) as u64;
            count_event("unreadable ranges");
            tracing::info!("{} cannot read {name} at {start}", machine.name);
            machine.disk.set_unreadable_range(name, start..start + 512);
        }
        if draw_bool(0.3) {
            machine.disk.crash();
            machine.schedule_restart(draw_ms(0..300));
        }
        sleep(draw_duration()).await;
        machine.disk.clear_unreadable_ranges();
        if draw_bool(0.5) {
            machine.disk.flip_random_byte(|name| name.ends_with(".manifest"));
        }
        self.wait_until_scrubbed(&machine).await;
    }

    /// Waits until a whole scrub cycle that begins after this call finds no damage.
    pub async fn wait_until_scrubbed(&self, machine: &Machine) {
        let (mut cycle_count, mut previous) = (0, None);
        self.wait_until_clear(|| {
            self.get_layout().find_node(&machine.name)?;
            // A start reports an earlier cycle, so only later changes count.
            let status = machine.get_status().filter(|status| status.uptime_ms >= 200);
            let current = status.as_ref().map(|status| status.last_scrub_time);
            cycle_count +=
                u32::from(previous.is_some() && current.is_some() && previous != current);
            previous = current;
            if status.is_some_and(|status| status.damaged_count > 0) {
                cycle_count = 0;
            }
            // The reported time is that of the disk whose cycle ended first.
            (cycle_count < 2 + 2 * machine.list_volumes().len() as u32)
                .then(|| format!("node={} has no clean scrub cycle", machine.name))
        })
        .await;
    }
}
