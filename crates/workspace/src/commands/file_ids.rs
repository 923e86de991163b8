//! Giving file ids to the records of a workspace that 0.3.1 or an earlier release has written.

use deltastore_client::{Result, Tree, TreeSelector, ignore_error};
use deltastore_model::{ErrorCode, FileId, FilePath, VersionId};
use futures::TryStreamExt;

use crate::remote::depot::Depot;
use crate::remote::trees::list_disjoint_prefixes;
use crate::remote::{limit_wait, map_concurrently};
use crate::state::file::FileState;
use crate::state::{State, Update, setting};

/// Fills in the ids of parents and sources, once. After a failure, the next call continues.
pub async fn fetch_missing_file_ids(state: &mut State, depot: &Depot<'_>) -> Result<()> {
    if !state.has_setting(setting::LACKS_FILE_IDS) {
        return Ok(());
    }
    let visible = state.get_included()?.intersect(&depot.fetch_rights().await?.readable);
    let prefix = depot.prefix.as_str();
    let tree = match state.get_number()?.number {
        Some(number) => Tree::at_number(prefix, number),
        None => depot.cluster.open_tree(prefix, &TreeSelector::Heads).await?,
    };
    let mut listing = depot.stream_heads(&tree, &list_disjoint_prefixes(visible.list_roots()));
    while let Some(files) = listing.try_next().await? {
        let mut update = Update::default();
        for (key, heads) in files {
            let file = state.find_file(&key, "")?;
            if let Some(head) = heads.iter().find(|head| Some(head.base) == file.base) {
                update.put_file(&key, &FileState { base: Some(head.base), ..file });
            }
        }
        state.commit_deferred(update)?;
    }
    let mut unlisted = Vec::new();
    for record in state.iterate_selection(&visible) {
        let (key, file) = record?.to_entry()?;
        let lacks_id = file.base.is_some_and(|base| base.value.is_some() && base.file_id.is_none());
        unlisted.extend((lacks_id || file.source.is_some()).then_some((key, file)));
    }
    let complete_file = async |(key, mut file): (String, FileState)| {
        if let Some(base) = &mut file.base {
            base.file_id = fetch_file_id(depot, &depot.prefix.get_key_path(&key)?, base.id).await?;
        }
        if let Some(source) = &mut file.source {
            source.file_id = fetch_file_id(depot, &source.path, source.id).await?;
        }
        Ok((key, file))
    };
    let (files, mut update) = (map_concurrently(unlisted, complete_file).await?, Update::default());
    files.iter().for_each(|(key, file)| update.put_file(key, file));
    update.remove_setting(setting::LACKS_FILE_IDS);
    state.commit_deferred(update)
}

async fn fetch_file_id(
    depot: &Depot<'_>,
    path: &FilePath,
    id: VersionId,
) -> Result<Option<FileId>> {
    let version = limit_wait(depot.cluster.get_version(path, id)).await;
    let version = ignore_error(ignore_error(version, ErrorCode::NotFound), ErrorCode::Forbidden)?;
    Ok(version.flatten().map(|version| version.file_id))
}
