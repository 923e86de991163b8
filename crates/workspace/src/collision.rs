//! Paths that are both a file and a directory, such as `x` and `x/y`. A working tree holds only one
//! of the two, so they are a conflict.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::{Client, Result};

use crate::report::Conflict;
use crate::selection::list_directories;
use crate::state::Head;
use crate::target::HeadsByKey;
use crate::{Workspace, map_concurrently};

/// For the key of each such file, the keys of the files below that path.
pub(super) type Collisions = BTreeMap<String, BTreeSet<String>>;

pub(super) fn has_content(heads: &[Head]) -> bool {
    heads.iter().any(|head| head.base.value.is_some())
}

impl Workspace {
    /// Returns whether the file `key` exists, by `heads` or else by the state.
    fn has_file(&self, heads: &HeadsByKey, key: &str) -> Result<bool> {
        if let Some(heads) = heads.get(key) {
            return Ok(has_content(heads));
        }
        let file = self.state.find_file(key, "")?;
        Ok(match file.shown_heads.is_empty() {
            true => file.get_base_value().is_some(),
            false => has_content(&file.shown_heads),
        })
    }

    /// Returns the collisions that involve a file of `heads`.
    pub(super) fn find_collisions(&self, heads: &HeadsByKey) -> Result<Collisions> {
        let mut candidates = BTreeSet::new();
        for (key, _) in heads.iter().filter(|(_, heads)| has_content(heads)) {
            // A directory that is present has all its own directories present.
            list_directories(key).rev().all(|directory| candidates.insert(directory));
            if !self.state.find_range(&format!("{key}/")).is_empty() {
                candidates.insert(key);
            }
        }
        let mut collisions = Collisions::new();
        for key in candidates {
            if !self.has_file(heads, key)? {
                continue;
            }
            let prefix = format!("{key}/");
            let listed = heads.range(prefix.clone()..).map(|(nested, _)| nested.as_str());
            let recorded = self.state.find_range(&prefix).map(|index| self.state.get_key(index));
            for nested in listed.take_while(|nested| nested.starts_with(&prefix)).chain(recorded) {
                if self.has_file(heads, nested)? {
                    collisions.entry(key.into()).or_default().insert(nested.into());
                }
            }
        }
        Ok(collisions)
    }

    /// Like `find_collisions`, and adds the file of each collision to `heads` if it is not there.
    pub(super) async fn fetch_collisions(
        &self,
        client: &Client,
        heads: &mut HeadsByKey,
    ) -> Result<Collisions> {
        let collisions = self.find_collisions(heads)?;
        for key in collisions.keys() {
            if !heads.contains_key(key) {
                let (file, path) = (self.state.find_file(key, key)?, self.get_server_path(key)?);
                let fetch_version = async |id| client.get_version(&path, id).await;
                let file_heads = match file.shown_heads.is_empty() {
                    true => self
                        .convert_heads(&map_concurrently(file.get_parents(), fetch_version).await?),
                    false => file.shown_heads,
                };
                heads.insert(key.clone(), file_heads);
            }
        }
        Ok(collisions)
    }

    /// Adds `collisions` to `conflicts`, in place of any other conflict of their files.
    pub(super) fn report_collisions(
        &self,
        collisions: &Collisions,
        heads: &HeadsByKey,
        conflicts: &mut Vec<Conflict>,
    ) -> Result<()> {
        conflicts.retain(|conflict| !collisions.contains_key(&conflict.get_key()));
        let get_heads = |key: &str| heads.get(key).map_or(&[][..], Vec::as_slice);
        let find_file =
            |key: &str| self.state.find_file(key, get_heads(key).first().map_or(key, |h| &h.path));
        for (key, nested_keys) in collisions {
            let file = find_file(key)?;
            let nested_paths = nested_keys.iter().map(|key| Ok(find_file(key)?.path));
            conflicts.push(Conflict {
                nested_paths: nested_paths.collect::<Result<_>>()?,
                ..Conflict::new(&file.path, get_heads(key), file.get_base_id())
            });
        }
        Ok(())
    }
}
