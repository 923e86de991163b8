//! Spare copies are derived, so the fault model lets them be damaged at every site at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use deltastore_runtime::DiskFile;
use tokio::time::{Instant, sleep};

use crate::random::{draw_in, draw_item, draw_ms, try_draw_item};
use crate::verdict::count_event;
use crate::world::{Machine, World};

impl Machine {
    fn open_spare_files(&self) -> Vec<(String, Arc<dyn DiskFile>)> {
        let disk = self.disk.mount();
        let mut names = disk.list_files().unwrap_or_default();
        names.retain(|name| name.starts_with("spare-"));
        names
            .into_iter()
            .filter_map(|name| Some((name.clone(), disk.open_existing_file(&name).ok()?)))
            .collect()
    }

    /// Returns the files of the spare copies by name, with their unsynced writes.
    pub fn read_spare_files(&self) -> BTreeMap<String, Vec<u8>> {
        let read_file = |(name, file): (String, Arc<dyn DiskFile>)| {
            let mut bytes = vec![0; file.get_length().ok()? as usize];
            file.read_exact_at(&mut bytes, 0).ok().map(|()| (name, bytes))
        };
        self.open_spare_files().into_iter().filter_map(read_file).collect()
    }

    /// Does what the operating system's writeback does in time.
    pub fn sync_spare_files(&self) {
        self.open_spare_files().iter().for_each(|(_, file)| drop(file.sync()));
        let _ = self.disk.mount().sync_directory();
    }
}

impl World {
    /// Changes bytes of the spare copies of any node, and truncates their files.
    pub(crate) async fn damage_spares(self: Arc<Self>, end_time: Instant) {
        while Instant::now() < end_time {
            sleep(draw_ms(0..500)).await;
            let machine = draw_item(&self.list_all_machines());
            let files = machine.open_spare_files();
            let Some((_, file)) = try_draw_item(&files) else { continue };
            let offset = draw_in(0..file.get_length().unwrap_or(0) as usize + 1) as u64;
            count_event("spare copies damaged");
            machine.has_damaged_spare.store(true, Ordering::Relaxed);
            let _ = match draw_in(0..10) {
                0 => file.set_length(offset),
                _ => file.write_all_at(&[draw_in(0..256) as u8], offset),
            };
        }
    }
}
