//! Expanding `*` and `?` in a path, for shells that do not.

use std::collections::BTreeSet;

use deltastore_client::{Error, Result};
use deltastore_model::fold_path;
use gix_ignore::glob::wildmatch;

use crate::paths::join_path;
use crate::selection::Selection;
use crate::working_copy::scan::scan_files;
use crate::workspace::Workspace;

/// Returns the files and directories below `directory` that match the `/`-separated `pattern`.
/// Deleted files match, and ignored ones do not. `[` is an ordinary character.
pub fn expand_wildcards(
    workspace: &Workspace,
    directory: &str,
    pattern: &str,
) -> Result<Vec<String>> {
    let (selection, pattern) = (Selection::new(&[directory]), join_path(directory, pattern));
    let (glob, depth) = (fold_path(&pattern).replace('[', "\\["), pattern.matches('/').count());
    let scan = scan_files(workspace, &selection)?;
    let tracked = workspace.state.list_files(&selection, |summary| summary.is_tracked)?;
    let files = tracked.iter().map(|(_, file)| file).chain(scan.candidates.iter().map(|c| &c.file));
    let matches: BTreeSet<_> = files
        .map(|file| &file.path)
        .chain(scan.failures.iter().map(|failure| &failure.path))
        .map(|path| path.match_indices('/').nth(depth).map_or(&path[..], |(end, _)| &path[..end]))
        .filter(|path| {
            let mode = wildmatch::Mode::NO_MATCH_SLASH_LITERAL;
            wildmatch(glob.as_str().into(), fold_path(path).as_str().into(), mode)
        })
        .collect();
    if matches.is_empty() {
        return Err(Error::Workspace(format!("pattern={pattern:?} matches no file")));
    }
    Ok(matches.into_iter().map(Into::into).collect())
}
