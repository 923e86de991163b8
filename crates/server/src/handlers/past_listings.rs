//! Listings at a past time, which show each depot's tree at that time's change number.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_cluster::{ListRequest, Node};
use deltastore_model::api::FileDocument;
use deltastore_model::{
    ChangeNumber, ErrorCode, FilePath, NumberQuery, PathPrefix, PathSet, Result,
};
use deltastore_store::{ComparisonQuery, FileSelection};
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;

use super::disclosure::Viewer;
use super::trees::describe_file;
use crate::service::Service;

const DEPOT_CONCURRENCY: usize = 32;

/// The change number of one time, by depot.
pub type DepotNumbers = BTreeMap<String, ChangeNumber>;

/// Returns the number of `time`, once every later listing at this site includes its files.
async fn find_listed_number(
    node: &Node,
    prefix: &PathPrefix,
    depot: &str,
    time: Timestamp,
) -> Result<ChangeNumber> {
    let query = NumberQuery::Time(time.as_microsecond());
    let number = node.find_numbered_change(depot, query).await?.number;
    if node.find_quorum_number(depot).await?.number < number {
        let message =
            format!("this site has yet to apply change={number} of depot={depot:?}; retry");
        return Err(ErrorCode::Unavailable.with_message(message));
    }
    let is_unlisted = number > 0
        && prefix.get_depot().is_none()
        && node.get_unlisted_time_us(depot, number).await? >= Some(time.as_microsecond());
    Ok(if is_unlisted { 0 } else { number })
}

/// Returns the number of `time` in each depot of `prefix`, or `None` if the cluster's time is before
/// it.
pub async fn find_depot_numbers(
    node: &Node,
    prefix: &PathPrefix,
    time: Timestamp,
) -> Result<Option<DepotNumbers>> {
    let find_number = |depot: String| async move {
        find_listed_number(node, prefix, &depot, time).await.map(|number| (depot, number))
    };
    let find_numbers = async {
        let mut depots = node.list_depots(prefix).await?;
        // The depot of top-level files can have changes, and yet no file with `prefix`.
        depots.insert(prefix.get_depot().unwrap_or_default().into());
        let numbers = stream::iter(depots).map(find_number);
        let numbers = numbers.buffer_unordered(DEPOT_CONCURRENCY).try_collect().await?;
        if prefix.get_depot().is_none() {
            node.close_new_depots(time.as_microsecond()).await?;
        }
        Result::Ok(numbers)
    };
    match find_numbers.await {
        Err(error) if error.code == ErrorCode::InvalidRequest => Ok(None),
        numbers => numbers.map(Some),
    }
}

/// Returns those of `paths`, which are in one depot, that have a version at `number`.
pub async fn read_files(
    service: &Arc<Service>,
    mut paths: &[FilePath],
    number: ChangeNumber,
) -> Result<Vec<FileDocument>> {
    let depot_end = paths[0].get_folded().find('/').map_or(0, |index| index + 1);
    let (prefix, mut files) =
        (PathPrefix::from_folded(&paths[0].get_folded()[..depot_end]), Vec::new());
    while !paths.is_empty() {
        let (selection, limit) = (FileSelection::Paths(paths.into()), paths.len());
        let query =
            ComparisonQuery { prefix: prefix.clone(), numbers: [0, number], selection, limit };
        let page = service.node.compare_trees(query).await?;
        // The reply applies the token's view.
        let viewer = Viewer::create_unrestricted(service);
        paths = &paths[page.files.len()..];
        for file in page.files.into_iter().filter_map(|file| describe_file(&viewer, file)) {
            let heads = file.to.into_iter().filter_map(|head| page.changes.join_version(head));
            files.push(FileDocument { path: file.path, heads: heads.collect() });
        }
    }
    Ok(files)
}

/// Returns a page of the files at `time`, and the next cursor.
pub async fn list_files_at(
    service: &Arc<Service>,
    request: ListRequest,
    readable_paths: PathSet,
    time: Timestamp,
    mut numbers: DepotNumbers,
) -> Result<(Vec<FileDocument>, Option<String>)> {
    let (node, prefix) = (&service.node, &request.prefix);
    let (paths, next_cursor) = loop {
        let request = ListRequest { includes_deleted: true, ..request.clone() };
        let page = node.list_files_within(request, readable_paths.clone(), None).await?;
        let paths: Vec<_> = page.files.iter().map(|file| file.get_path().clone()).collect();
        let known_count = numbers.len();
        for depot in paths.iter().map(FilePath::get_depot) {
            if !numbers.contains_key(depot) {
                numbers.insert(depot.into(), find_listed_number(node, prefix, depot, time).await?);
            }
        }
        // Finding a number may fetch changes, and so add files to this page.
        if numbers.len() == known_count {
            break (paths, page.next_cursor);
        }
    };
    let groups: Vec<_> =
        paths.chunk_by(|left, right| left.get_depot() == right.get_depot()).collect();
    let mut files = Vec::new();
    for paths in groups {
        files.extend(read_files(service, paths, numbers[paths[0].get_depot()]).await?);
    }
    files.retain(|file| request.includes_deleted || file.heads.iter().any(|head| !head.deleted));
    Ok((files, next_cursor))
}
