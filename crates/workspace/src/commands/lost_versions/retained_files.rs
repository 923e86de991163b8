//! The removed or replaced working files that may be the last copies of their contents. They stay in
//! `.deltastore/removed/` until a command has found their versions, with the contents, at a site.

use std::cell::RefCell;
use std::collections::HashSet;

use deltastore_client::{Result, create_idempotency_key};
use deltastore_model::{ErrorCode, VersionId};

use crate::names::STATE_DIRECTORY;
use crate::paths::{join_path, list_ancestors, split_path};
use crate::plan::{Plan, Write, WriteSource};
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::remote::history::SHORT_LOOKUP_TIMEOUT;
use crate::remote::{limit_wait, map_concurrently};
use crate::state::file::FileValue;
use crate::state::pending::RetainedFile;
use crate::state::{Update, setting};
use crate::working_copy::{LocalFile, get_local_value};
use crate::workspace::Workspace;

fn create_directory_name() -> String {
    format!("{STATE_DIRECTORY}/removed/{}", &create_idempotency_key()[..16])
}

/// Returns the working file of `write`, if that has the content of its parent or source, and the record
/// that retains it below `directory`.
fn describe_retention<'a>(
    prefix: &Prefix,
    directory: &str,
    write: &'a Write,
) -> Result<Option<(&'a LocalFile, RetainedFile)>> {
    let Some(local) = write.local.as_ref().filter(|local| !local.is_directory()) else {
        return Ok(None);
    };
    let parent = prefix.create_source(&write.file.path, write.file.base)?;
    let mut versions = parent.into_iter().chain(write.file.source.clone());
    Ok(versions.find(|version| version.content == local.value.content).map(|version| {
        let (location, key) =
            (join_path(directory, &local.location), prefix.get_key(&version.path));
        (local, RetainedFile { location, key, id: version.id })
    }))
}

/// Makes each removal of `plan` keep its working file, below a directory for this command.
pub fn plan_retention(workspace: &Workspace, plan: &mut Plan) -> Result<()> {
    let (directory, mut added) = (create_directory_name(), Vec::new());
    for write in &mut plan.writes {
        if let Some((_, file)) = describe_retention(&workspace.prefix, &directory, write)? {
            write.source = WriteSource::Retention(file.location.clone());
            added.push(file);
        }
    }
    workspace.state.change_setting(&mut plan.update, setting::RETAINED_FILES, |f| f.extend(added))
}

/// Makes a durable copy of each working file that `plan` removes or replaces, unless a site confirms its
/// content. Returns whether there were any.
pub async fn retain_lost_contents(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    plan: &Plan,
) -> Result<bool> {
    let get_content = |value: Option<FileValue>| value.map(|value| value.content);
    let keeps_content = |old: &Write, new: &Write| {
        get_content(get_local_value(&old.local)) == get_content(new.value)
    };
    let moves = plan.list_renames().filter(|(old, new)| keeps_content(old, new));
    let moved_keys = HashSet::<_>::from_iter(moves.map(|(old, _)| &old.key));
    let (directory, mut candidates) = (create_directory_name(), Vec::new());
    for write in plan.writes.iter().filter(|_| !plan.may_lose_contents) {
        if !(matches!(write.source, WriteSource::Retention(_))
            || keeps_content(write, write)
            || moved_keys.contains(&write.key))
        {
            candidates.extend(describe_retention(&workspace.prefix, &directory, write)?);
        }
    }
    if candidates.is_empty() {
        return Ok(false);
    }
    // Without an answer, any of them may be the last copy.
    let may_lack_contents = limit_wait(depot.may_lack_contents()).await.ok();
    let is_unconfirmed = async |(_, file): &(_, RetainedFile)| {
        let path = depot.prefix.get_key_path(&file.key)?;
        Ok(may_lack_contents.is_none()
            || depot.is_content_lost(&path, file.id).await.unwrap_or(true))
    };
    let mut verdicts = map_concurrently(&candidates, is_unconfirmed).await?.into_iter();
    candidates.retain(|_| verdicts.next() == Some(true));
    if candidates.is_empty() {
        return Ok(false);
    }
    let (retained, mut update) = (candidates.iter().map(|(_, file)| file), Update::default());
    workspace.state.change_setting(&mut update, setting::RETAINED_FILES, |files| {
        files.extend(retained.clone().cloned())
    })?;
    workspace.state.commit_update(update)?;
    copy_retained_files(workspace, &candidates).map(|()| true)
}

fn copy_retained_files(
    workspace: &Workspace,
    retained: &[(&LocalFile, RetainedFile)],
) -> Result<()> {
    let files = &*workspace.files;
    for (local, RetainedFile { location, .. }) in retained {
        files.create_temporary_directory(&files.get_path(split_path(location).0))?;
        files.copy_file(local, location, None)?;
    }
    let directories = list_ancestors(retained.iter().map(|(_, file)| file.location.as_str()));
    files.sync_directories(directories.into_iter().map(String::from).collect())
}

/// Makes a durable copy of the working files of `writes`, whose versions the token may not look up, before
/// a switch. The next branch's state cannot record them, so the returned warning names their directory.
pub fn retain_hidden_files(workspace: &Workspace, writes: &[&Write]) -> Result<Option<String>> {
    let (directory, mut retained) = (create_directory_name(), Vec::new());
    for write in writes {
        retained.extend(describe_retention(&workspace.prefix, &directory, write)?);
    }
    if retained.is_empty() {
        return Ok(None);
    }
    copy_retained_files(workspace, &retained)?;
    Ok(Some(format!(
        "the token may not look up the versions of file_count={} replaced files, so directory={:?} has \
         copies of them; delete it, unless a restore has lost those versions",
        retained.len(),
        dunce::simplified(&workspace.files.get_path(&directory))
    )))
}

/// Returns whether a site has the version `id` of `key` with its content.
async fn is_recoverable(depot: &Depot<'_>, key: &str, id: VersionId) -> Result<bool> {
    Ok(depot.look_up_version(key, id, SHORT_LOOKUP_TIMEOUT).await?
        && !depot.is_content_lost(&depot.prefix.get_key_path(key)?, id).await?)
}

/// Deletes the retained files whose versions a site has, and adds to `warnings` those whose versions are
/// lost or hidden. The others wait for the next command.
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
        let add_warning = |cause: String| {
            warnings.borrow_mut().push(format!(
                "{cause}, and its working file was removed or replaced, so file={:?} may be the last \
                 copy; move it into the workspace and save it, or delete it",
                dunce::simplified(&files.get_path(location))
            ))
        };
        match is_recoverable(depot, key, *id).await {
            Ok(true) if files.remove_entry(directory, name.as_ref()).is_ok() => {
                deleted.borrow_mut().insert(location.clone());
            }
            Ok(false) => add_warning(format!("no site has version={id} with its content")),
            Err(error) if error.get_code() == Some(ErrorCode::Forbidden) => {
                add_warning(format!("the token may not look up version={id}"))
            }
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
