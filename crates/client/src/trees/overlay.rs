//! Merges a stream of files with those that replace some of them.

use std::collections::BTreeMap;
use std::iter::Peekable;

use futures::{Stream, StreamExt, stream};

use crate::{ListedFile, Result};

/// Files by their folded paths.
pub(super) type FileMap = BTreeMap<String, ListedFile>;

pub(super) fn index_files(files: Vec<ListedFile>) -> impl Iterator<Item = (String, ListedFile)> {
    files.into_iter().map(|file| (file.path.get_folded().to_owned(), file))
}

/// Returns the entries of `files` whose folded paths start with `prefix`.
pub(super) fn select_under<'a>(
    files: &'a FileMap,
    prefix: &'a str,
) -> impl Iterator<Item = (&'a String, &'a ListedFile)> {
    files.range(prefix.to_owned()..).take_while(move |(key, _)| key.starts_with(prefix))
}

pub(super) fn merge_batch(
    batch: Vec<ListedFile>,
    overrides: &mut Peekable<impl Iterator<Item = (String, ListedFile)>>,
) -> Vec<ListedFile> {
    let last_key = batch.last().map(|file| file.path.get_folded());
    if overrides.peek().is_none_or(|(key, _)| Some(key.as_str()) > last_key) {
        return batch;
    }
    let mut merged = Vec::with_capacity(batch.len());
    for file in batch {
        let (file_key, mut is_replaced) = (file.path.get_folded(), false);
        while let Some((key, other)) = overrides.next_if(|(key, _)| key.as_str() <= file_key) {
            is_replaced = key == file_key;
            merged.push(other);
        }
        merged.extend((!is_replaced).then_some(file));
    }
    merged
}

/// Yields `batches`, which are in order of their folded paths, with `overrides` replacing or added to
/// their files. Nothing follows an error.
pub(super) fn apply_overrides(
    batches: impl Stream<Item = Result<Vec<ListedFile>>>,
    overrides: FileMap,
) -> impl Stream<Item = Result<Vec<ListedFile>>> {
    let merge_next = async |state: Option<(_, Peekable<_>)>| {
        let Some((mut batches, mut overrides)) = state else { return Ok(None) };
        Ok(Some(match StreamExt::next(&mut batches).await {
            Some(batch) => {
                let batch: Result<_> = batch;
                (merge_batch(batch?, &mut overrides), Some((batches, overrides)))
            }
            None => (overrides.map(|(_, file)| file).collect(), None),
        }))
    };
    stream::try_unfold(Some((Box::pin(batches), overrides.into_iter().peekable())), merge_next)
}

#[cfg(test)]
mod tests {
    use deltastore_model::FilePath;
    use futures::TryStreamExt;

    use super::*;

    fn create_files(names: &str) -> Vec<ListedFile> {
        let create_file = |name| ListedFile { path: FilePath::parse(name).unwrap(), heads: vec![] };
        names.split_whitespace().map(create_file).collect()
    }

    #[tokio::test]
    async fn overrides_replace_and_interleave_across_batches() {
        let batches =
            stream::iter(["", "b d", "", "f h", "k"].map(|names| Ok(create_files(names))));
        let merged = apply_overrides(batches, index_files(create_files("A D E G H Z")).collect());
        assert_eq!(merged.try_concat().await.unwrap(), create_files("A b D E f G H k Z"));
    }
}
