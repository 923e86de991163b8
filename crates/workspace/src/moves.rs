//! An edit of a file that someone else has moved: finding the new path, and carrying the edit there.

use std::collections::HashSet;

use deltastore_client::{Client, Error, Result};
use deltastore_model::fold_path;

use crate::ancestry::collect_ancestors;
use crate::collision::has_content;
use crate::report::Conflict;
use crate::resolve::check_replaceable;
use crate::save::Unsaved;
use crate::state::{Base, FileState, Update};
use crate::submit::PendingEntry;
use crate::{Selection, Workspace, map_concurrently};

/// Of the many copies that a template may have, only this many are examined.
const CANDIDATE_COUNT_MAX: usize = 32;

impl Workspace {
    /// Sets `moved_to` of each of `conflicts` that has a deletion which was part of a rename.
    pub(super) async fn find_moves(
        &self,
        client: &Client,
        conflicts: impl Iterator<Item = &mut Conflict>,
    ) -> Result<()> {
        let has_deletion =
            |conflict: &&mut Conflict| conflict.heads.iter().any(|head| head.deleted);
        let mut conflicts = conflicts.filter(has_deletion).peekable();
        if conflicts.peek().is_none() {
            return Ok(());
        }
        let tracked = self.state.list_files(&Selection::select_all(), |s| s.is_tracked)?;
        let find_move = async |conflict: &mut Conflict| {
            let key = conflict.get_key();
            let heads = self.state.find_file(&key, "")?.shown_heads;
            let Some(deletion) = heads.iter().find(|head| head.base.value.is_none()) else {
                return Ok(());
            };
            // A rename keeps the storage key.
            let is_related = |(other_key, file): &&(String, FileState)| {
                *other_key != key
                    && file.base.is_some_and(|base| base.storage_key == deletion.base.storage_key)
            };
            for (_, file) in tracked.iter().filter(is_related).take(CANDIDATE_COUNT_MAX) {
                let history = client.get_history(&self.get_server_path(&file.path)?, None).await?;
                let sources = history.iter().filter(|v| Some(v.change) == deletion.change);
                let mut sources = sources.filter_map(|version| version.copied_from.as_ref());
                if sources.any(|source| deletion.parents.contains(&source.id)) {
                    conflict.moved_to = Some(file.path.clone());
                    break;
                }
            }
            Ok(())
        };
        map_concurrently(conflicts, find_move).await.map(drop)
    }

    /// Moves the working file `key` to `destination`. There its parent is the latest version with a
    /// content that the edit descends from, so any other edit of `destination` stays a head.
    pub(super) async fn move_edit(
        &mut self,
        client: &Client,
        key: &str,
        destination: &str,
        is_forced: bool,
    ) -> Result<PendingEntry> {
        let (file, new_key) = (self.state.find_file(key, key)?, fold_path(destination));
        let refuse = |cause: String| Err(Error::Workspace(cause));
        let Some(local) = self.find_local_file(key, &file)? else {
            return refuse(format!("path={key:?} has no working file; choose one with --take ID"));
        };
        let heads = self.convert_heads(&client.get_heads(&self.get_server_path(&new_key)?).await?);
        if new_key == key || !has_content(&heads) {
            return refuse(format!("--into={destination:?} must name another saved file"));
        }
        let replaced = self.state.find_file(&new_key, &heads[0].path)?;
        let replaced_local = self.find_local_file(&new_key, &replaced)?;
        if !is_forced {
            check_replaceable(&replaced, &replaced_local)?;
            self.check_stored(client, &new_key, &replaced).await?;
        }
        let log = self.fetch_log(client, key, None).await?;
        let ancestors = collect_ancestors(&log, file.get_base_id());
        let ancestors = log.iter().filter(|version| ancestors.contains(&version.id));
        let hashes: HashSet<_> = ancestors.filter_map(|version| version.hash).collect();
        let new_log = self.fetch_log(client, &new_key, None).await?;
        let parent = new_log.iter().find(|v| v.hash.is_some_and(|hash| hashes.contains(&hash)));
        let target = FileState {
            base: parent.map(Base::from_version),
            shown_heads: heads,
            ..FileState::create_untracked(&replaced.path)
        };
        // The parent comes first: after a kill, the edit must not look like one of the newest head.
        self.commit_files(vec![(new_key.clone(), target.clone())])?;
        if let Some(replaced) = replaced_local {
            self.tree.remove_file(&replaced, None)?;
        }
        let location = self.tree.create_locator().reserve_file(&replaced.path)?;
        self.tree.move_entry(&local.location, &location)?;
        self.tree.sync_directories([key, &new_key].into_iter())?;
        let mut update = Update::default();
        self.prune_directories(&[key].into(), &mut update)?;
        self.state.commit_update(update)?;
        let local = self.find_local_file(&new_key, &target)?;
        self.plan_entry(Unsaved { key: new_key, file: target, local })
    }
}
