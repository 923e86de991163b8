//! Finding the versions that 0.1.0 imported as git's blobs, without the conversion of a checkout.
//!
//! No version names its release. So this covers only the attributes whose effect no setting of a
//! machine alters, and only the versions before the first that a release has converted.

use std::collections::HashSet;
use std::path::Path;
use std::{fs, io};

use deltastore_client::VersionReference;
use deltastore_model::VersionId;

use crate::git::{Blob, Repository};
use crate::history::NodeIndex;
use crate::imported::Imported;
use crate::plan::Plan;
use crate::writer::hash_file;

const CRLF_CONVERSION: &str = " eol=crlf ";

fn has_fixed_conversion(Blob { conversion, .. }: &Blob) -> bool {
    conversion.contains(" filter=unspecified ")
        && (conversion.contains(CRLF_CONVERSION)
            || conversion.contains(" ident=set ")
            || !conversion.contains(" working-tree-encoding=unspecified "))
}

struct StoredFile<'a> {
    step_index: usize,
    node_index: NodeIndex,
    blob: &'a Blob,
    reference: &'a VersionReference,
}

/// Returns the files with a fixed conversion that releases through 0.3.0 stored, oldest first.
fn list_candidates<'a>(plan: &'a Plan, imported: &Imported) -> Vec<StoredFile<'a>> {
    let (mut files, mut start) = (Vec::new(), 0);
    for (step_index, step) in plan.steps.iter().enumerate() {
        let indexes = std::mem::replace(&mut start, step.node_count)..step.node_count;
        let get_file = |node_index: NodeIndex| {
            let node = &plan.history.nodes[node_index];
            let blob = node.blob.as_ref().filter(|blob| has_fixed_conversion(blob))?;
            let stored = node.stored.as_ref().filter(|stored| !stored.is_purged)?;
            Some(StoredFile { step_index, node_index, blob, reference: stored.reference.as_ref()? })
        };
        if imported.commits.get(&step.commit.id).is_some_and(|c| !c.has_prefix_attribute) {
            files.extend(indexes.filter_map(get_file));
        }
    }
    files
}

/// Returns the index of the first of `files` that has another size than its blob, or their count.
fn find_first_converted(repository: &Repository, files: &[StoredFile]) -> io::Result<usize> {
    let mut start = 0;
    while start < files.len() {
        // A partial clone fetches each blob, and for releases since 0.2.0 one usually suffices.
        let batch = &files[start..files.len().min(2 * start + 1)];
        let sizes = repository.read_sizes(batch.iter().map(|file| file.blob))?;
        match batch.iter().zip(sizes).position(|(file, size)| file.reference.content.size != size) {
            Some(index) => return Ok(start + index),
            None => start += batch.len(),
        }
    }
    Ok(start)
}

/// Without `eol=crlf`, the line endings of the checked-out `file` follow the machine's settings.
fn differs_beyond_line_endings(
    repository: &Repository,
    blob: &Blob,
    file: &Path,
) -> io::Result<bool> {
    let blob_bytes = repository.read_blobs([blob].into_iter(), u64::MAX)?.concat();
    let [left, right] =
        [blob_bytes, fs::read(file)?].map(|bytes| bytes.into_iter().filter(|&byte| byte != b'\r'));
    Ok(left.ne(right))
}

/// Returns the ids of the stored versions of `plan` that differ from their checkout.
pub(super) fn find_unconverted_versions(
    repository: &Repository,
    plan: &Plan,
    imported: &Imported,
) -> io::Result<HashSet<VersionId>> {
    let mut files = list_candidates(plan, imported);
    files.truncate(find_first_converted(repository, &files)?);
    let mut ids = HashSet::new();
    for files in files.chunk_by(|left, right| left.step_index == right.step_index) {
        let git_files = plan.list_files(&Vec::from_iter(files.iter().map(|file| file.node_index)));
        let checkout = plan.steps[files[0].step_index].attributes.check_out_files(&git_files)?;
        for ((path, _), StoredFile { blob, reference, .. }) in git_files.iter().zip(files) {
            let file = &checkout.paths[path];
            if hash_file(file)? != reference.content.hash
                && (blob.conversion.contains(CRLF_CONVERSION)
                    || differs_beyond_line_endings(repository, blob, file)?)
            {
                ids.insert(reference.id);
            }
        }
    }
    Ok(ids)
}
