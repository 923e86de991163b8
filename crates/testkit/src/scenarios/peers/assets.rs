//! The peers of the real-size benchmark.

use anyhow::Result;

use super::sandbox::{Sandbox, is_installed};
use super::tools::{GIT_LFS, RSYNC, Tool, XDELTA3};
use crate::cluster::ClusterOptions;
use crate::workload::FileSpec;

const NAME: &str = "asset";

/// The means over the edits of one file.
#[derive(Default)]
pub struct PeerEdit {
    pub save_s: f64,
    /// Zero unless the peer is Git LFS.
    pub sync_s: f64,
    /// Stored, or for rsync sent.
    pub bytes: f64,
}

pub fn list_asset_peers() -> impl Iterator<Item = Tool> {
    [XDELTA3, RSYNC, GIT_LFS].into_iter().filter(|tool| is_installed(tool.program))
}

pub async fn measure_peer_edits(
    options: &ClusterOptions,
    tool: Tool,
    file: &FileSpec,
) -> Result<PeerEdit> {
    let (sandbox, mut mean) = (Sandbox::create(options, tool).await?, PeerEdit::default());
    for (round, revision) in file.generate_history().enumerate() {
        let (content, initial_bytes) = (revision?.content, sandbox.get_stored_bytes()?);
        let weight = if round == 0 { 0.0 } else { 1.0 / (file.version_count - 1) as f64 };
        sandbox.write_file(NAME, &content)?;
        mean.save_s += weight * sandbox.run_script(tool.save, round, &[NAME.into()]).await?;
        mean.bytes += weight
            * match tool.name == RSYNC.name {
                true => sandbox.read_rsync_bytes()?,
                false => sandbox.get_stored_bytes()? - initial_bytes,
            };
        if tool.name == GIT_LFS.name {
            mean.sync_s += weight * sandbox.run_script(tool.read, round, &[]).await?;
            sandbox.check_file(&format!("other/{NAME}"), blake3::hash(&content))?;
        }
    }
    Ok(mean)
}
