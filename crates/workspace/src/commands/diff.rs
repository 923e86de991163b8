//! `diff` of unsaved work.

use std::collections::HashSet;

use deltastore_client::{Result, ignore_error};
use deltastore_model::{ErrorCode, fold_path};
use futures::{StreamExt, TryStreamExt, stream};

use crate::commands::observe::{find_unsaved_renames, observe_each, read_local_text};
use crate::commands::status::get_status;
use crate::plan::WorkingFile;
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::report::{Failure, FileChange, StatusReport};
use crate::selection::Selection;
use crate::state::setting;
use crate::workspace::Workspace;

const CONCURRENT_FILE_COUNT: usize = 8;

pub struct UnsavedDifference {
    pub change: FileChange,
    /// The saved and the working content, if both are text and neither is purged. An absent file is empty.
    pub texts: Option<[Vec<u8>; 2]>,
}

/// Compares the selected files that have unsaved work with their parents, and a renamed or copied
/// file with its source. The failures are those of `get_status`.
pub async fn list_unsaved_differences(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
) -> Result<(Vec<UnsavedDifference>, Vec<Failure>)> {
    let StatusReport { files, failures, .. } = get_status(workspace, selection)?;
    let renamed: HashSet<_> =
        find_unsaved_renames(workspace)?.into_iter().map(|(old, _)| old).collect();
    let find_file = |change: &FileChange| {
        let key = fold_path(&change.path);
        workspace.state.find_file(&key, &change.path).map(|file| (key, file))
    };
    let observed = observe_each(workspace, files.iter().map(find_file).collect::<Result<_>>()?);
    let read_texts = async |WorkingFile { key, file, local }| {
        let after = match &local {
            Some(local) => read_local_text(workspace, local)?,
            None => (!renamed.contains(&key)).then(Vec::new),
        };
        let Some(after) = after else { return Ok(None) };
        let read_saved_text = async |prefix: &Prefix| {
            let saved = prefix.create_source(&file.path, file.base)?.or(file.source.clone());
            let Some(saved) = saved else { return Ok(Some(Vec::new())) };
            let text = depot.read_text(&saved.to_reference()).await;
            Ok(ignore_error(text, ErrorCode::Purged)?.flatten().map(Vec::from))
        };
        let before: Result<_> = read_saved_text(&workspace.prefix).await;
        // A file that a running switch has written has a parent in the new branch.
        let before = match workspace.state.get_setting(setting::PENDING_SWITCH)? {
            Some(prefix) if before.is_err() => read_saved_text(&Prefix::parse(&prefix)?).await,
            _ => before,
        };
        Result::Ok(before?.map(|before| [before, after]))
    };
    let compare = async |(change, working): (_, std::result::Result<_, _>)| {
        let texts = match working {
            Ok(working) => read_texts(working).await?,
            Err(_) => None,
        };
        Result::Ok(UnsavedDifference { change, texts })
    };
    let differences = stream::iter(files.into_iter().zip(observed)).map(compare);
    Ok((differences.buffered(CONCURRENT_FILE_COUNT).try_collect().await?, failures))
}
