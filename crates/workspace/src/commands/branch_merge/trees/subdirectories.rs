//! Combining the base of a merge with the bases of the subdirectories that have merges of their own.

use std::collections::HashMap;

use deltastore_client::Result;

use crate::commands::branch_merge::matching::Triple;
use crate::plan::merge::sides::SavedFile;
use crate::plan::renames::pair_unique;
use crate::plan::tree::TreePath;
use crate::remote::file_roots::FileRoots;
use crate::remote::map_concurrently;

/// Replaces the part of `base` in the folded `subdirectory` with `files`. A merge into a subdirectory
/// cannot rename it, so it keeps its spelling in `base`, or else that of the first of `sides` that has it.
/// Returns the replaced files.
pub fn replace_subdirectory(
    base: &mut Vec<SavedFile>,
    subdirectory: &str,
    mut files: Vec<SavedFile>,
    sides: [&[SavedFile]; 2],
) -> Vec<SavedFile> {
    let is_inside = |file: &SavedFile| file.get_key().starts_with(subdirectory);
    let segment_count = subdirectory.matches('/').count();
    let get_prefix_length = |file: &SavedFile| -> usize {
        file.path.as_str().split_inclusive('/').take(segment_count).map(str::len).sum()
    };
    let outer = [&base[..]].into_iter().chain(sides).find(|tree| tree.iter().any(is_inside));
    if let Some(outer) = outer.filter(|_| segment_count > 0) {
        let outer = Vec::from_iter(outer.iter().filter(|file| is_inside(file)));
        let by_key = HashMap::<_, _>::from_iter(outer.iter().map(|file| (file.get_key(), *file)));
        for file in &mut files {
            let example = by_key.get(file.get_key()).unwrap_or(&outer[0]);
            let prefix = &example.path.as_str()[..get_prefix_length(example)];
            let relative_path = &file.path.as_str()[get_prefix_length(file)..];
            file.path = TreePath::new([prefix, relative_path].concat());
        }
    }
    let replaced = base.extract_if(.., |file| is_inside(file)).collect();
    base.extend(files);
    replaced
}

/// Gives a base to each of `triples` that both sides seem to have added, because one has moved it out of a
/// subdirectory, whose base lacks it since. `replaced` has each subdirectory with the result of
/// `replace_subdirectory`.
pub async fn add_outer_bases(
    roots: &FileRoots<'_>,
    replaced: &[(&String, Vec<SavedFile>)],
    triples: &mut [Triple],
) -> Result<()> {
    for (subdirectory, files) in replaced {
        let by_key = HashMap::<_, _>::from_iter(files.iter().map(|file| (file.get_key(), file)));
        for triple in &mut *triples {
            let [None, Some(ours), Some(theirs)] = &*triple else { continue };
            let mut sides = [ours, theirs];
            sides.sort_by_key(|file| file.get_key().starts_with(*subdirectory));
            let [moved, kept] = sides;
            if !moved.get_key().starts_with(*subdirectory)
                && let Some(&base) = by_key.get(kept.get_key())
                && let Some(root) = roots.find_saved_root(base).await?
                && roots.find_saved_root(kept).await? == Some(root)
            {
                triple[0] = Some(base.clone());
            }
        }
    }
    Ok(())
}

/// Joins the two `triples` of a file of which each side seems to have deleted one path: after a move into
/// one of the sorted `subdirectories`, the base has both. The file's base is that of the outer directory,
/// which is the older one. If neither directory contains the other, it has none, and so conflicts.
pub async fn join_moved_files(
    roots: &FileRoots<'_>,
    subdirectories: &[&String],
    triples: &mut Vec<Triple>,
) -> Result<()> {
    let [ours, theirs] = [(1, 2), (2, 1)].map(|(keeping_side, deleting_side)| {
        Vec::from_iter(triples.iter().enumerate().filter_map(|(index, triple)| {
            let is_deleted = triple[0].is_some() && triple[deleting_side].is_none();
            Some((index, triple[keeping_side].as_ref().filter(|_| is_deleted)?))
        }))
    });
    if subdirectories.len() < 2 || ours.is_empty() || theirs.is_empty() {
        return Ok(());
    }
    let find_root = async |(index, file): (usize, &SavedFile)| {
        Ok(roots.find_saved_root(file).await?.map(|root| (index, root)))
    };
    let (ours, theirs) =
        futures::try_join!(map_concurrently(ours, find_root), map_concurrently(theirs, find_root))?;
    for pair in pair_unique(ours.into_iter().flatten(), theirs.into_iter().flatten()) {
        let [our_directory, their_directory] = [pair.0, pair.1].map(|index| {
            let key = triples[index][0].as_ref().map_or("", SavedFile::get_key);
            let directory = subdirectories.iter().rfind(|name| key.starts_with(name.as_str()));
            directory.map_or("", |name| name.as_str())
        });
        if our_directory == their_directory {
            continue;
        }
        let [our_base, ours, _] = std::mem::take(&mut triples[pair.0]);
        let [their_base, _, theirs] = std::mem::take(&mut triples[pair.1]);
        let base = (our_base.filter(|_| their_directory.starts_with(our_directory)))
            .or(their_base.filter(|_| our_directory.starts_with(their_directory)));
        triples[pair.0] = [base, ours, theirs];
    }
    triples.retain(|triple| triple.iter().any(Option::is_some));
    Ok(())
}
