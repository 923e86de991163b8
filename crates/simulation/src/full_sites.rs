//! Sites whose disks fill through saves, and the operator's remedy.

use deltastore_model::FilePath;
use tokio::time::sleep;

use crate::history::IntentEntry;
use crate::random::{draw_bytes, draw_item, draw_number};
use crate::verdict::count_event;
use crate::world::{POLL_INTERVAL, World};

/// Gives a reserve of 1 MiB, of which contents leave a half and records a quarter.
const INLINE_BYTES_MAX: usize = 64 << 10;
const FREE_BYTES: u64 = 700 << 10;

impl World {
    /// Limits the data directories of `site`, and saves more than they take at `origin`.
    pub async fn fill_site(&self, site: &str, origin: &str) {
        count_event("sites filled by saves");
        self.update_settings(|settings| settings.inline_bytes_max = INLINE_BYTES_MAX);
        let machines = self.list_site_machines(site);
        for machine in &machines {
            machine.disk.close_handles();
        }
        self.wait_until_settled().await;
        for machine in &machines {
            machine.disk.set_capacity(Some(machine.disk.get_used_bytes() + FREE_BYTES));
        }
        for (size, count) in [(50_000, 20), (2000, 20), (20, 20)] {
            for _ in 0..count * machines.len() {
                let path =
                    FilePath::parse(&format!("depot/{}", draw_number())).expect("it is valid");
                let content = Some(draw_bytes(size).into());
                let entry = IntentEntry { path, parents: Vec::new(), content, copied_from: None };
                let machine = draw_item(&self.list_site_machines(origin));
                let _ = self.save_intent(&machine, &self.create_intent(vec![entry]), false).await;
            }
        }
    }

    /// Replaces every node of `site`, and waits until the previous ones have left.
    pub async fn replace_site_nodes(&self, site: &str) {
        let machines = self.list_site_machines(site);
        for _ in &machines {
            self.add_node(site).await;
        }
        for machine in &machines {
            self.drain_node(&machine.name).await;
        }
        sleep(POLL_INTERVAL).await;
        self.wait_until_settled().await;
    }
}
