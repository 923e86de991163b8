//! The faults that may happen anywhere, at any time and in any number.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use deltastore_model::Name;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::network::NetworkFaults;
use crate::network::request_kind::{self, COMMIT, LEARN_LOG, REPLICATE};
use crate::random::{draw_bool, draw_in, draw_item, draw_ms};
use crate::verdict::count_event;
use crate::world::{Machine, World};

#[derive(Clone, Copy, Debug)]
enum Fault {
    PowerCut,
    CrashInWrite,
    Kill,
    Pause,
    /// Delays the jobs and syncs of a node that still answers pings.
    SlowJobs,
    WrongClock,
    FullDisk,
    FailedSync,
    Partition,
    /// Holds back some kinds of messages, which widens the windows between the steps of a protocol.
    HeldMessages,
}

const FAULTS: [Fault; 10] = {
    use Fault::*;
    [
        PowerCut,
        CrashInWrite,
        Kill,
        Pause,
        SlowJobs,
        WrongClock,
        FullDisk,
        FailedSync,
        Partition,
        HeldMessages,
    ]
};

pub(crate) fn draw_duration() -> Duration {
    draw_ms(0..draw_item(&[200, 1500, 6000]))
}

fn draw_offset_us() -> i64 {
    let magnitude_us = draw_item(&[2_000_000, 3_600_000_000, 2_000_000_000_000_000]);
    draw_in(0..2 * magnitude_us) as i64 - magnitude_us as i64
}

impl World {
    pub fn set_clock_offset(&self, machine: &Machine, offset_us: i64) {
        count_event("wrong clocks");
        machine.clock_offset_us.store(offset_us, Ordering::Relaxed);
        self.history.lock().log.wrong_clock_sites.insert(machine.site.clone());
    }

    /// Injects a random subset of the kinds of faults until `end_time`, and then ends all but the
    /// wrong clocks.
    pub(crate) async fn inject_faults(self: Arc<Self>, end_time: Instant) {
        let mut faults = vec![draw_item(&[Fault::Partition, Fault::HeldMessages])];
        let kind_probability = draw_item(&[0.15, 0.6]);
        faults.extend(FAULTS.into_iter().filter(|_| draw_bool(kind_probability)));
        let draw_probability = || draw_item(&[0.0, 0.0, 0.003, 0.03]);
        let [loss, duplication, stall] = [(); 3].map(|()| draw_probability());
        self.set_network_faults(NetworkFaults { loss, duplication, stall });
        let interval_max_ms = draw_item(&[700, 2000, 6000]);
        tracing::info!(?faults, loss, duplication, stall, interval_max_ms);
        let mut active = JoinSet::new();
        while Instant::now() < end_time {
            active.spawn_local(self.clone().inject_fault(draw_item(&faults)));
            sleep(draw_ms(0..interval_max_ms)).await;
        }
        self.set_network_faults(NetworkFaults::default());
        active.join_all().await;
    }

    /// Returns one machine, a whole site or, rarely, all machines.
    fn draw_targets(&self) -> Vec<Arc<Machine>> {
        let machines = self.list_machines(|_| true);
        let machine = draw_item(&machines);
        match draw_in(0..20) {
            0 => machines,
            1..5 => self.list_site_machines(&machine.site),
            _ => vec![machine],
        }
    }

    async fn inject_fault(self: Arc<Self>, fault: Fault) {
        let (targets, duration) = (self.draw_targets(), draw_duration());
        let names: BTreeSet<Name> = targets.iter().map(|machine| machine.name.clone()).collect();
        tracing::info!("{fault:?} at {names:?} for {duration:?}");
        match fault {
            Fault::Partition => return self.partition_network(names, duration).await,
            Fault::HeldMessages => return self.hold_messages(duration).await,
            Fault::WrongClock => {
                return targets
                    .iter()
                    .for_each(|machine| self.set_clock_offset(machine, draw_offset_us()));
            }
            Fault::PowerCut | Fault::CrashInWrite | Fault::FailedSync => {
                self.history.lock().are_records_stable = false;
            }
            _ => {}
        }
        let injections = targets.iter().map(|machine| inject_at_machine(machine, fault, duration));
        futures::future::join_all(injections).await;
    }

    async fn hold_messages(&self, duration: Duration) {
        let is_held = |kind| {
            draw_bool(if [COMMIT, REPLICATE, LEARN_LOG].contains(&kind) { 0.5 } else { 0.15 })
        };
        let draw_kinds =
            || (1..request_kind::END).filter(|&kind| is_held(kind)).collect::<Vec<_>>();
        let [requests, replies] = [draw_kinds(), draw_kinds()];
        let machines = self.list_all_machines().into_iter().filter(|_| draw_bool(0.7));
        let receivers: Vec<_> = machines.map(|machine| machine.name.clone()).collect();
        tracing::info!(?requests, ?replies, ?receivers);
        count_event("holds of message kinds");
        let _block = self.block_messages(move |envelope| {
            let kinds = if envelope.is_reply { &replies } else { &requests };
            kinds.contains(&envelope.request_kind) && receivers.contains(&envelope.receiver.name)
        });
        sleep(duration).await;
    }

    /// Cuts `names` off from all other machines or from some, in one direction or both.
    async fn partition_network(&self, names: BTreeSet<Name>, duration: Duration) {
        let others = if draw_bool(0.5) { self.list_all_machines() } else { self.draw_targets() };
        let others: BTreeSet<Name> = others.iter().map(|machine| machine.name.clone()).collect();
        let others = &others - &names;
        let (blocks_outgoing, blocks_incoming) =
            draw_item(&[(true, true), (true, false), (false, true)]);
        tracing::info!(?others, blocks_outgoing, blocks_incoming);
        count_event("partitions");
        let _block = self.block_messages(move |envelope| {
            let (sender, receiver) = (&envelope.sender.name, &envelope.receiver.name);
            (blocks_outgoing && names.contains(sender) && others.contains(receiver))
                || (blocks_incoming && others.contains(sender) && names.contains(receiver))
        });
        sleep(duration).await;
    }
}

async fn inject_at_machine(machine: &Machine, fault: Fault, duration: Duration) {
    let disk = &machine.disk;
    match fault {
        Fault::PowerCut => {
            count_event("power cuts");
            disk.crash();
            machine.schedule_restart(duration);
        }
        Fault::CrashInWrite => {
            count_event("crashes scheduled in a write");
            disk.schedule_crash(draw_in(0..12) as u64);
        }
        Fault::Kill => {
            count_event("kills");
            disk.close_handles();
            machine.schedule_restart(duration);
        }
        Fault::Pause => {
            let Some((process, _)) = machine.get_process() else { return };
            count_event("pauses");
            process.set_paused(true);
            sleep(duration).await;
            process.set_paused(false);
        }
        Fault::SlowJobs => {
            count_event("slow nodes");
            machine.set_job_delay(draw_ms(100..1500));
            sleep(duration).await;
            machine.set_job_delay(Duration::ZERO);
        }
        Fault::FullDisk => {
            count_event("full disks");
            let disk = machine.draw_disk();
            disk.set_capacity(Some(disk.get_used_bytes() + draw_in(0..1000) as u64));
            machine.is_layout_file_read_only.store(draw_bool(0.5), Ordering::Relaxed);
            sleep(duration).await;
            machine.is_layout_file_read_only.store(false, Ordering::Relaxed);
            disk.set_capacity(None);
        }
        Fault::FailedSync => {
            count_event("failed syncs");
            let disk = machine.draw_disk();
            if draw_bool(0.5) {
                disk.fail_syncs(draw_in(1..4) as u32);
            } else {
                count_event("failed writes, syncs, renames or removals");
                let start = draw_in(0..12) as u64;
                disk.fail_operations(start..start + draw_item(&[1, 2, 8]));
            }
            sleep(duration).await;
            disk.fail_syncs(0);
            disk.fail_operations(0..0);
            if draw_bool(0.5) {
                disk.evict_cache();
            }
        }
        Fault::Partition | Fault::HeldMessages | Fault::WrongClock => {
            unreachable!("{fault:?} needs the world")
        }
    }
}
