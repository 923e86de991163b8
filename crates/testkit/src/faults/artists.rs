//! Workspaces that save edits of large files through the command line while faults are injected.
//! Unlike the rest of the load, they upload deltas and depend on the client's failover.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;

use crate::cluster::{Target, wait_until};
use crate::scenarios::assets::workspace::{Workspace, create_prefix};

/// Above the size from which a workspace keeps the signature of a file.
const FILE_BYTES: usize = 5 << 20;
const EDIT_BYTES: usize = 50_000;
const EDIT_INTERVAL: Duration = Duration::from_millis(200);
const FILE_NAME: &str = "asset.bin";

/// What the artists know of the faults.
#[derive(Default)]
pub struct FaultState {
    /// Odd during a fault that may stop a site for longer than a command retries.
    pub outage_count: AtomicU64,
    pub is_finished: AtomicBool,
}

pub struct Artist {
    site_index: usize,
    prefix: String,
    workspace: Workspace,
    content: Vec<u8>,
    rng: Rng,
}

impl Artist {
    /// Creates a workspace, and saves the first version of its file.
    pub async fn create(target: &Target, site_index: usize, seed: u64) -> Result<Self> {
        let (workspace, prefix) = (Workspace::new(target, site_index)?, create_prefix());
        let (mut content, mut rng) = (vec![0; FILE_BYTES], Rng::with_seed(seed));
        rng.fill(&mut content);
        workspace.write_file(FILE_NAME, &mut &content[..])?;
        workspace.run_command(&["init", &prefix]).await?;
        workspace.run_command(&["save", "-m", "first"]).await?;
        Ok(Self { site_index, prefix, workspace, content, rng })
    }

    /// Saves edits until the faults end, and returns their number. A save may fail only during an
    /// outage, and must then succeed when it is repeated. The file must end with one head.
    pub async fn save_edits(
        mut self,
        target: &Target,
        faults: &FaultState,
        timeout: Duration,
    ) -> Result<u32> {
        let mut save_count = 0;
        while !faults.is_finished.load(Relaxed) {
            let offset = self.rng.usize(..FILE_BYTES - EDIT_BYTES);
            self.rng.fill(&mut self.content[offset..][..EDIT_BYTES]);
            self.workspace.write_file(FILE_NAME, &mut &self.content[..])?;
            let outage_count = faults.outage_count.load(Relaxed);
            let save = async || self.workspace.run_command(&["save", "-m", "edit"]).await.map(drop);
            if let Err(error) = save().await {
                let had_outage =
                    outage_count % 2 == 1 || faults.outage_count.load(Relaxed) != outage_count;
                ensure!(had_outage, "a save failed although its site could serve it: {error}");
                wait_until(timeout, save).await?;
            }
            save_count += 1;
            tokio::time::sleep(EDIT_INTERVAL).await;
        }
        // A clone of a file with several heads exits with status 3.
        let clone = Workspace::new(target, self.site_index)?;
        clone.run_command(&["clone", &self.prefix, "."]).await?;
        clone.check_file(FILE_NAME, blake3::hash(&self.content))?;
        Ok(save_count)
    }
}
