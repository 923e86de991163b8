//! A client that polls a directory of small files.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result};
use deltastore_model::ContentHash;
use tokio::time::Instant;

use super::artist::time_command;
use super::context::{Actor, Context, Volume, create_wrong_answer};
use crate::load::OperationKind;
use crate::scenarios::assets::workspace::{Workspace, hash_file};

pub struct Poller {
    workspace: Workspace,
    /// The files after the last command, by name.
    hashes: BTreeMap<String, ContentHash>,
}

impl Poller {
    pub async fn create(context: &Context, prefix: &str) -> Result<Self> {
        let workspace = Workspace::new(&context.target, context.site_index)?;
        workspace.run_command(&["clone", prefix, "."]).await?;
        let mut poller = Self { workspace, hashes: BTreeMap::new() };
        poller.check_files(context).map(|_| poller)
    }

    /// Runs a command, and records it with the volume of the files that it has downloaded.
    pub async fn poll_changes(
        &mut self,
        context: &Context,
        arguments: &[&str],
        start_time: Instant,
    ) {
        let (timing, result) = time_command(&self.workspace, arguments, start_time).await;
        let (volume, failure) =
            match result.and_then(|()| self.check_files(context).map_err(create_wrong_answer)) {
                Ok(volume) => (volume, None),
                Err(failure) => (Volume::default(), Some(failure)),
            };
        context.record_operation((Actor::Workspaces, OperationKind::Poll), timing, volume, failure);
    }

    /// Checks that each file has a content that was saved under its name, and returns the volume of
    /// those that have changed since the last call.
    fn check_files(&mut self, context: &Context) -> Result<Volume> {
        let (old_hashes, mut volume) = (std::mem::take(&mut self.hashes), Volume::default());
        for name in self.workspace.list_names()? {
            let hash = ContentHash::from(hash_file(&self.workspace.get_path(&name))?);
            let find_version = || {
                let lineage = context.histories.parse_name(&name)?;
                let index = lineage.find_versions(hash).next()?;
                Some((lineage.history, index))
            };
            let (history, index) = find_version()
                .with_context(|| format!("nobody saved file={name} with hash={hash}"))?;
            if old_hashes.get(&name) != Some(&hash) {
                volume.size += history.get_size(index);
                volume.encoded_bytes += history.versions[index].encoded_bytes;
                volume.file_count += 1;
            }
            self.hashes.insert(name, hash);
        }
        Ok(volume)
    }
}
