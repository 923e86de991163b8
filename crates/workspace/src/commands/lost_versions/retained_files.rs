//! The files that `rm` has removed although no site confirmed their versions. A restore may have lost
//! those, so the files stay in `.deltastore/removed/` until a later command has looked them up.

use std::cell::RefCell;
use std::collections::HashSet;

use deltastore_client::{Result, create_idempotency_key};
use deltastore_model::VersionId;

use crate::names::STATE_DIRECTORY;
use crate::paths::{join_path, list_ancestors, split_path};
use crate::plan::{Plan, WriteSource};
use crate::remote::depot::Depot;
use crate::remote::history::SHORT_LOOKUP_TIMEOUT;
use crate::remote::map_concurrently;
use crate::state::pending::RetainedFile;
use crate::state::{Update, setting};
use crate::workspace::Workspace;

/// Makes each removal of `plan` keep its working file, below a directory for this command.
pub fn plan_retention(workspace: &Workspace, plan: &mut Plan) -> Result<()> {
    let directory = format!("{STATE_DIRECTORY}/removed/{}", &create_idempotency_key()[..16]);
    let mut added = Vec::new();
    for write in &mut plan.writes {
        let Some(local) = write.local.as_ref().filter(|local| !local.is_directory()) else {
            continue;
        };
        let parent = workspace.prefix.create_reference(&write.file.path, write.file.base)?;
        let mut versions = parent.into_iter().chain(write.file.source.clone());
        if let Some(version) = versions.find(|version| version.content == local.value.content) {
            let location = join_path(&directory, &local.location);
            write.source = WriteSource::Retention(location.clone());
            let key = workspace.prefix.get_key(&version.path);
            added.push(RetainedFile { location, key, id: version.id });
        }
    }
    workspace.state.change_setting(&mut plan.update, setting::RETAINED_FILES, |f| f.extend(added))
}

/// Returns whether a site has the version `id` of `key` with its content.
async fn is_recoverable(depot: &Depot<'_>, key: &str, id: VersionId) -> Result<bool> {
    Ok(depot.look_up_version(key, id, SHORT_LOOKUP_TIMEOUT).await?
        && !depot.is_content_lost(&depot.prefix.get_key_path(key)?, id).await?)
}

/// Deletes the retained files whose versions a site has, and adds to `warnings` those whose versions are
/// lost. The others wait for the next command.
pub async fn settle_retained_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    warnings: &mut Vec<String>,
) -> Result<()> {
    let Some(mut retained) = workspace.state.get_setting(setting::RETAINED_FILES)? else {
        return Ok(());
    };
    let files = &*workspace.files;
    retained.retain(|file| files.has_entry(&file.location));
    let (deleted, warnings) = (RefCell::new(HashSet::new()), RefCell::new(warnings));
    let settle_file = async |RetainedFile { location, key, id }: &RetainedFile| {
        let (directory, name) = split_path(location);
        match is_recoverable(depot, key, *id).await {
            Ok(true) if files.remove_entry(directory, name.as_ref()).is_ok() => {
                deleted.borrow_mut().insert(location.clone());
            }
            Ok(false) => warnings.borrow_mut().push(format!(
                "no site has version={id} of a file that `rm` has removed, so file={:?} may be its \
                 last copy; move it into the workspace and save it, or delete it",
                dunce::simplified(&files.get_path(location))
            )),
            Err(error) if error.is_transient() => return Err(error),
            _ => {}
        }
        Ok(())
    };
    // The first lookup that gets no answer ends the others.
    let _ = map_concurrently(&retained, settle_file).await;
    let (deleted, mut update) = (deleted.into_inner(), Update::default());
    let directories = list_ancestors(deleted.iter().map(String::as_str));
    for directory in directories.into_iter().rev().filter(|directory| directory.contains('/')) {
        // One that is not empty stays.
        let _ = files.remove_directory(directory);
    }
    retained.retain(|file| !deleted.contains(&file.location));
    match retained.is_empty() {
        true => update.remove_setting(setting::RETAINED_FILES),
        false => update.put_setting(setting::RETAINED_FILES, &retained),
    }
    workspace.state.commit_update(update)
}
