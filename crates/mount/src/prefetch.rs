//! Which small files and listings to fetch early. The amount grows with what a program has read
//! nearby, so that scattered reads waste little and a scan does not wait for the network.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::contents::Contents;
use crate::listing::{File, Inode, Kind, Listing};
use crate::namespace::Namespace;
use crate::source::Source;

const FILE_BYTES_MAX: u64 = 256 << 10;
/// Each file that is read in a directory extends its window by one step.
const STEP_FILE_COUNT: usize = 16;
const STEP_BYTES: u64 = 512 << 10;
const STEP_COUNT_MAX: usize = 16;
/// The steps of all the directories that are fetched ahead of a scan.
const SCAN_STEP_COUNT_MAX: usize = 32;
/// No directory is fetched ahead of a scan from this `Contents::misprediction_count` on.
const MISPREDICTION_COUNT_MAX: isize = 32;
/// The listings that are fetched ahead of a program such as `find`, at each of two levels.
const WALK_DIRECTORY_COUNT: usize = 16;
/// Bounds the search for subdirectories among many files.
const SEARCHED_ENTRY_COUNT_MAX: usize = 4096;

/// Returns the files of `listing` after the inode `number` that should be fetched now.
fn select_files(listing: &Listing, number: u64, step_count: usize) -> Vec<(u64, &File)> {
    let (count_max, mut remaining_bytes) =
        (STEP_FILE_COUNT * step_count, STEP_BYTES * step_count as u64);
    // A short rest is not worth another round trip.
    let count_max = if listing.entries.len() <= count_max + STEP_FILE_COUNT {
        listing.entries.len()
    } else {
        count_max
    };
    let (earlier, later) = listing.split_after(number);
    let (mut selected, mut window_count, mut ready_count) = (Vec::new(), 0, 0);
    for entry in later.iter().chain(earlier).take(count_max) {
        let is_small = |file: &&File| (1..=FILE_BYTES_MAX).contains(&file.version.content.size);
        let Some(file) = entry.get_file().filter(is_small) else { continue };
        let Some(bytes) = remaining_bytes.checked_sub(file.version.content.size) else { break };
        (remaining_bytes, window_count) = (bytes, window_count + 1);
        if !file.is_requested.load(Relaxed) {
            selected.push((entry.number, file));
        } else if selected.is_empty() {
            ready_count += 1;
        }
    }
    // While the first half of the window is requested, the rest waits for a larger batch.
    if 2 * ready_count > window_count && count_max < listing.entries.len() {
        selected.clear();
    }
    selected
}

fn filter_directories(entries: &[Arc<Inode>]) -> impl Iterator<Item = &Arc<Inode>> {
    let entries = entries.iter().take(SEARCHED_ENTRY_COUNT_MAX);
    entries.filter(|entry| matches!(entry.kind, Kind::Directory { .. }))
}

/// After a failure, the directory's first use lists it again and logs the cause.
async fn prefetch_listing<S: Source>(
    namespace: Arc<Namespace<S>>,
    directory: Arc<Inode>,
) -> Option<Arc<Listing>> {
    let Kind::Directory { path, .. } = &directory.kind else { return None };
    namespace.load_listing(directory.number, path, true).await.ok()
}

/// Must be called when a program starts to enumerate `directory`. One that has enumerated its parent
/// too is taken to walk the tree.
pub fn prefetch_after_readdir<S: Source>(
    namespace: &Arc<Namespace<S>>,
    directory: &Inode,
    listing: &Listing,
) {
    let parent = namespace
        .find_listing(directory.parent_number)
        .filter(|parent| parent.is_enumerated.load(Relaxed));
    listing.is_enumerated.store(true, Relaxed);
    let Some(parent) = parent else { return };
    let siblings =
        filter_directories(parent.split_after(directory.number).1).take(WALK_DIRECTORY_COUNT);
    for next in filter_directories(&listing.entries).take(WALK_DIRECTORY_COUNT).chain(siblings) {
        if namespace.find_listing(next.number).is_none() {
            tokio::spawn(prefetch_listing(namespace.clone(), next.clone()));
        }
    }
}

/// Returns the directories that a scan reaches after the directory `number`: its subdirectories, and then
/// the later ones of its parent. There are more with each sibling that has been scanned.
fn select_directories<S: Source>(
    namespace: &Namespace<S>,
    listing: &Listing,
    number: u64,
    count_max: usize,
) -> Vec<Arc<Inode>> {
    let directory = namespace.find_inode(number).filter(|inode| inode.parent_number != number);
    let parent = directory.and_then(|directory| namespace.find_listing(directory.parent_number));
    let scanned_count =
        parent.as_ref().map_or(0, |parent| parent.scanned_count.fetch_add(1, Relaxed));
    let siblings = parent.as_ref().map_or(&[][..], |parent| parent.split_after(number).1);
    let directories = filter_directories(&listing.entries).chain(filter_directories(siblings));
    directories.take(count_max.min(2 * scanned_count + 1)).cloned().collect()
}

/// Must be called for each read of `file`, the content of `inode`.
pub fn prefetch_after_read<S: Source>(
    namespace: &Arc<Namespace<S>>,
    contents: &Arc<Contents<S>>,
    inode: &Inode,
    file: &File,
) {
    if file.is_read.swap(true, Relaxed) {
        return;
    }
    if file.is_requested.swap(true, Relaxed) || file.is_predicted.load(Relaxed) {
        contents.prefetch_credit.record_hit();
    }
    let Some(listing) = namespace.find_listing(inode.parent_number) else { return };
    let read_count = listing.read_count.fetch_add(1, Relaxed) + 1;
    let files = select_files(&listing, inode.number, read_count.min(STEP_COUNT_MAX));
    let new_count = files.iter().filter(|(_, file)| !file.is_predicted.swap(true, Relaxed)).count();
    if contents.prefetch_credit.record_predictions(new_count) {
        contents.prefetch_files(files);
    }
    // A program that has read more than half of a directory is taken to scan the tree.
    // An update may have removed the open file, and all others.
    if listing.file_count == 0 || read_count != listing.file_count / 2 + 1 {
        return;
    }
    let own_directory = namespace.find_inode(inode.parent_number);
    if let Some(Inode { kind: Kind::Directory { is_predicted, .. }, .. }) = own_directory.as_deref()
        && is_predicted.load(Relaxed)
    {
        // So the prefetching continues while every second prediction is right.
        let lower_count = |count: isize| Some((count - 2).max(0));
        let _ = contents.misprediction_count.fetch_update(Relaxed, Relaxed, lower_count);
    }
    let step_count = listing.file_count.div_ceil(STEP_FILE_COUNT).min(STEP_COUNT_MAX);
    for directory in select_directories(
        namespace,
        &listing,
        inode.parent_number,
        SCAN_STEP_COUNT_MAX / step_count,
    ) {
        if let Kind::Directory { is_predicted, .. } = &directory.kind {
            is_predicted.store(true, Relaxed);
        }
        if contents.misprediction_count.load(Relaxed) >= MISPREDICTION_COUNT_MAX {
            continue;
        }
        let (namespace, contents) = (namespace.clone(), contents.clone());
        tokio::spawn(async move {
            if let Some(listing) = prefetch_listing(namespace, directory).await {
                let files = select_files(&listing, 0, step_count);
                contents.misprediction_count.fetch_add((!files.is_empty()).into(), Relaxed);
                contents.prefetch_files(files);
            }
        });
    }
}
