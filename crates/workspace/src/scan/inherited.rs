//! The ignore and lockable files that apply to a workspace although it does not hold them: those
//! above its prefix, and those above its included directories.

use std::collections::BTreeSet;

use deltastore_client::{Client, Result, VersionReference};
use deltastore_model::{ErrorCode, FilePath, fold_path};
use serde::{Deserialize, Serialize};

use crate::lockable::LOCKABLE_FILE;
use crate::selection::list_directories;
use crate::state::{Setting, Update};
use crate::{IGNORE_FILE, Selection, Workspace, ignore_error, map_concurrently};

pub const PATTERN_FILE_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PatternFile {
    /// The folded server path of its directory, with a final `/`.
    pub prefix: String,
    pub content: Vec<u8>,
}

/// In each list, a directory's file precedes those below it.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct InheritedFiles {
    pub lockable_files: Vec<PatternFile>,
    pub ignore_files: Vec<PatternFile>,
}

/// Returns the newest head of each readable file `name` in `directories`.
async fn fetch_pattern_files(
    client: &Client,
    directories: &BTreeSet<&str>,
    name: &str,
) -> Result<Vec<PatternFile>> {
    let fetch_file = async |directory: &&str| {
        let prefix = format!("{directory}/");
        let heads = client.get_heads(&FilePath::parse(&format!("{prefix}{name}"))?).await;
        let heads = ignore_error(heads, ErrorCode::Forbidden)?.unwrap_or_default();
        let newest = heads.iter().max_by_key(|head| (!head.deleted, head.time));
        match newest.and_then(VersionReference::from_version) {
            Some(version) if version.content.size <= PATTERN_FILE_BYTES_MAX => {
                Ok(Some(PatternFile { prefix, content: client.read_bytes(&version).await?.into() }))
            }
            _ => Ok(None),
        }
    };
    Ok(map_concurrently(directories, fetch_file).await?.into_iter().flatten().collect())
}

impl Workspace {
    pub(crate) async fn fetch_inherited_patterns(
        &mut self,
        client: &Client,
        included: &Selection,
    ) -> Result<()> {
        let prefix = fold_path(&self.prefix);
        let roots = Vec::from_iter(included.list_roots().map(|root| format!("{prefix}{root}")));
        let directories =
            roots.iter().flat_map(|root| list_directories(root.trim_end_matches('/'))).collect();
        let (lockable_files, ignore_files) = futures::try_join!(
            fetch_pattern_files(client, &directories, LOCKABLE_FILE),
            fetch_pattern_files(client, &directories, IGNORE_FILE),
        )?;
        let (files, mut update) =
            (InheritedFiles { lockable_files, ignore_files }, Update::default());
        if files != self.get_inherited_files()? {
            update.put_setting(Setting::InheritedPatterns, &files);
        }
        self.state.commit_update(update)
    }

    pub(crate) fn get_inherited_files(&self) -> Result<InheritedFiles> {
        Ok(self.state.get_setting(Setting::InheritedPatterns)?.unwrap_or_default())
    }
}
