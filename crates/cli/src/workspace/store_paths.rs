//! Reading a path of the store. In a workspace, it may also be relative to the current directory.

use std::path::{Path, PathBuf};

use deltastore_client::{Client, encode_url_text, ignore_error, normalize_prefix};
use deltastore_model::api::ListReply;
use deltastore_model::{ErrorCode, FilePath, PathRange, PathSet, fold_path};
use deltastore_workspace::commands::SyncTarget;
use deltastore_workspace::{Workspace, find_root};

/// Returns a path or prefix of the store with the platform's separators replaced by `/`.
pub fn convert_separators(text: &str) -> String {
    text.replace(std::path::is_separator, "/")
}

/// Returns the current directory, if it is in a workspace.
pub fn find_workspace_directory() -> Option<PathBuf> {
    std::env::current_dir().ok().filter(|directory| find_root(directory).is_some())
}

async fn has_prefix(client: &Client, prefix: &str) -> anyhow::Result<bool> {
    let target = format!("/v1/list?deleted=true&limit=1&prefix={}", encode_url_text(prefix));
    let page = client.get_json::<ListReply>(&target).await;
    let page = ignore_error(page, ErrorCode::Forbidden)?;
    Ok(page.is_some_and(|page| !page.files.is_empty() || page.next_cursor.is_some()))
}

async fn has_file(client: &Client, path: &FilePath) -> anyhow::Result<bool> {
    let heads = ignore_error(client.get_heads(path).await, ErrorCode::Forbidden)?;
    Ok(heads.is_some_and(|heads| !heads.is_empty()))
}

/// Returns whether the store has or had the file or the directory `path`.
async fn has_path(client: &Client, path: &str) -> anyhow::Result<bool> {
    let Ok(path) = FilePath::parse(path.trim_end_matches('/')) else { return Ok(false) };
    let directory = format!("{path}/");
    let (is_file, is_directory) =
        tokio::try_join!(has_file(client, &path), has_prefix(client, &directory))?;
    Ok(is_file || is_directory)
}

fn create_unmatched_error(text: &str) -> anyhow::Error {
    ErrorCode::NotFound
        .with_message(format!("path={text:?} matches no file; `deltastore ls` lists what exists"))
        .into()
}

/// Fails unless the store has or had a file whose path starts with `prefix`.
pub async fn check_matched(client: &Client, prefix: &str) -> anyhow::Result<()> {
    has_prefix(client, prefix).await?.then_some(()).ok_or_else(|| create_unmatched_error(prefix))
}

/// Returns `text` as a path or a prefix of the store. Unless the store has that path, one that the
/// workspace around the current directory has is relative. A relative directory gets a final `/`.
async fn find_path(text: &str, client: &Client) -> anyhow::Result<Option<String>> {
    let literal = convert_separators(text);
    let Some(directory) = find_workspace_directory().filter(|_| !text.is_empty()) else {
        return Ok(Some(literal));
    };
    let workspace = Workspace::open_for_reading(&directory)?;
    let (prefix, relative) =
        (workspace.get_prefix().to_owned(), workspace.convert_path(&directory, Path::new(text)));
    let is_known = relative.as_ref().is_ok_and(|path| workspace.has_path(path));
    drop(workspace);
    let is_in_depot = fold_path(&literal).split('/').next() == fold_path(&prefix).split('/').next();
    if (is_in_depot && !is_known) || has_path(client, &literal).await? {
        return Ok(Some(literal));
    }
    let path = prefix + &relative?;
    if is_known || has_path(client, &path).await? {
        let is_directory = directory.join(text).is_dir() || literal.ends_with('/');
        return Ok(Some(if is_directory && !path.ends_with('/') { path + "/" } else { path }));
    }
    Ok(None)
}

/// Like `find_path`. Any other text must be the start of a path of the store.
pub async fn locate_path(text: &str, client: &Client) -> anyhow::Result<String> {
    match find_path(text, client).await? {
        Some(path) => Ok(path),
        None => check_matched(client, &convert_separators(text))
            .await
            .map(|()| convert_separators(text)),
    }
}

/// A file or a directory of the store that an argument names.
pub struct PathScope {
    /// The start of its paths. It ends with `/` unless the store has or had a file of that name.
    pub prefix: String,
}

impl PathScope {
    /// Like `locate_path`, for whole segments.
    pub async fn locate(text: &str, client: &Client) -> anyhow::Result<Self> {
        let directory = normalize_prefix(&locate_path(text, client).await?)?;
        let path = directory.trim_end_matches('/');
        let is_file = path.contains('/') && has_file(client, &FilePath::parse(path)?).await?;
        Ok(Self { prefix: if is_file { path.into() } else { directory } })
    }

    pub fn contains(&self, path: &FilePath) -> bool {
        let ranges = PathRange::for_segments(&fold_path(&self.prefix));
        PathSet::from_iter(ranges).contains(path.get_folded())
    }
}

/// Fails unless the store has or had the file or the directory `path`.
pub async fn check_path(client: &Client, path: &str) -> anyhow::Result<()> {
    match path.ends_with('/') {
        true => check_matched(client, path).await,
        false => {
            has_path(client, path).await?.then_some(()).ok_or_else(|| create_unmatched_error(path))
        }
    }
}

/// Fails unless a clone of `prefix` can rightly be empty: the directory has had a file, or the
/// clone follows the heads of a new project.
pub async fn check_empty_clone(
    client: &Client,
    prefix: &str,
    target: &SyncTarget,
) -> anyhow::Result<()> {
    if has_prefix(client, prefix).await? {
        return Ok(());
    }
    let path = FilePath::parse(prefix.trim_end_matches('/'))?;
    if has_file(client, &path).await? {
        let message = format!("path={path:?} is a file; use `deltastore get`");
        return Err(ErrorCode::InvalidPath.with_message(message).into());
    }
    match target {
        SyncTarget::Heads => Ok(()),
        // The change or the tag shows that the depot exists.
        SyncTarget::Change(_) | SyncTarget::Tag(_) if !path.as_str().contains('/') => Ok(()),
        _ => Err(create_unmatched_error(prefix)),
    }
}

fn create_directory_error(code: ErrorCode, text: &str) -> anyhow::Error {
    let message = format!(
        "path={text:?} is a directory; `deltastore ls` lists its files, and `deltastore changes` \
         its history"
    );
    code.with_message(message).into()
}

/// Fails if `path`, which is no file, is a directory of the store.
pub async fn refuse_directory(client: &Client, path: &FilePath) -> anyhow::Result<()> {
    let is_directory = has_prefix(client, &format!("{path}/")).await?;
    if is_directory {
        Err(create_directory_error(ErrorCode::NotFound, path.as_str()))
    } else {
        Ok(())
    }
}

/// Like `find_path`, for one file, which this site may not have yet.
pub async fn locate_file(text: &str, client: &Client) -> anyhow::Result<FilePath> {
    let path = find_path(text, client).await?.unwrap_or_else(|| convert_separators(text));
    if path.ends_with('/') && has_prefix(client, &path).await? {
        return Err(create_directory_error(ErrorCode::InvalidPath, text));
    }
    Ok(FilePath::parse(&path)?)
}
