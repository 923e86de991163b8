//! The periodic work on each disk's parity: scrubbing, and comparing members with their sources.

use std::collections::BTreeMap;
use std::time::Duration;

use deltastore_store::parity::Piece;
use derive_new::new;
use tokio::time::Instant;

use super::assignment::has_parity;
use super::stores::ParityStores;
use crate::disks::DiskParity;
use crate::rpc::View;

/// The parity that each disk reads in a round.
const SCRUB_STEP_BYTES: u64 = 4 << 20;
const SCRUB_STEP_COUNT: usize = 16;
/// The stripes whose members a round compares with their sources, at a seek for each.
const COMPARED_STRIPE_COUNT: usize = 16;

/// A pass over the stripes of a disk that is repeated after a pause.
#[derive(Clone, Copy)]
struct Cycle {
    address: u64,
    due_time: Instant,
}

impl Cycle {
    fn get_due_address(&self) -> Option<u64> {
        (self.due_time <= Instant::now()).then_some(self.address)
    }

    fn advance(&mut self, start: Option<u64>, next_address: Option<u64>, pause: Duration) {
        match next_address {
            Some(address) => self.address = address,
            None if start.is_some() => {
                *self = Self { address: 0, due_time: Instant::now() + pause }
            }
            None => {}
        }
    }
}

#[derive(new)]
pub(crate) struct Upkeep {
    scrub_interval: Duration,
    /// By disk, the scrub and the comparison.
    #[new(default)]
    cycles: BTreeMap<Option<u64>, [Cycle; 2]>,
}

impl Upkeep {
    /// Returns covered pieces that are to be compared with their sources. Only that finds a short
    /// encoding that a repair has replaced with one of the same length while no journal was read.
    pub(super) async fn run_round(&mut self, stores: &ParityStores, view: &View) -> Vec<Piece> {
        let (set, mut pieces) = (stores.store.get_set(), Vec::new());
        let has_parity = has_parity(view.get_site());
        let compared_count = COMPARED_STRIPE_COUNT.div_ceil(set.disks.len());
        self.cycles.retain(|id, _| set.disks.iter().any(|disk| disk.id == *id));
        for disk in &set.disks {
            disk.parity.remove_expired_marks();
            let first_cycle = Cycle { address: 0, due_time: Instant::now() };
            let [scrub, comparison] = self.cycles.entry(disk.id).or_insert([first_cycle; 2]);
            let [scrub_start, comparison_start] =
                [*scrub, *comparison].map(|cycle| cycle.get_due_address());
            let run = move |disk: &DiskParity| {
                if !has_parity && disk.list_nodes().is_ok_and(|nodes| nodes.is_empty()) {
                    let _ = disk.clear();
                }
                let scrub_step = |start, _| disk.scrub(start, SCRUB_STEP_BYTES).ok()?;
                (
                    scrub_start.and_then(|start| (0..SCRUB_STEP_COUNT).try_fold(start, scrub_step)),
                    comparison_start
                        .and_then(|start| disk.list_stripes(start, compared_count).ok()),
                )
            };
            let (next_address, stripes) = stores.executor.run_job(&disk.parity, false, run).await;
            scrub.advance(scrub_start, next_address, self.scrub_interval);
            let stripes = stripes.unwrap_or_default();
            let next_address = stripes.last().map(|stripe| stripe.address + 1);
            comparison.advance(comparison_start, next_address, self.scrub_interval);
            let members = stripes.into_iter().flat_map(|stripe| stripe.members);
            pieces.extend(
                members
                    .map(|member| member.piece)
                    .filter(|piece| piece.encoding.count_pieces() == 1),
            );
        }
        pieces
    }
}
