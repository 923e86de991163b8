//! Listings at a past time, which show each depot's tree at that time's change number.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_cluster::ListRequest;
use deltastore_model::api::FileDocument;
use deltastore_model::{ChangeNumber, FilePath, NumberQuery, PathPrefix, Result};
use deltastore_store::{ComparisonQuery, FileSelection};
use jiff::Timestamp;

use super::disclosure::Viewer;
use super::trees::describe_file;
use crate::service::Service;

/// Returns those of `paths`, which are in one depot, that have a version at `number`.
async fn read_files(
    service: &Arc<Service>,
    mut paths: &[FilePath],
    number: ChangeNumber,
) -> Result<Vec<FileDocument>> {
    let depot_end = paths[0].get_folded().find('/').map_or(0, |index| index + 1);
    let (prefix, mut files) = (PathPrefix::parse(&paths[0].get_folded()[..depot_end])?, Vec::new());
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
    time: Timestamp,
) -> Result<(Vec<FileDocument>, Option<String>)> {
    let (node, mut numbers) = (&service.node, BTreeMap::<String, ChangeNumber>::new());
    let (paths, next_cursor) = loop {
        let page =
            node.list_files(ListRequest { includes_deleted: true, ..request.clone() }).await?;
        let paths: Vec<_> = page.files.iter().map(|file| file.get_path().clone()).collect();
        let known_count = numbers.len();
        for depot in paths.iter().map(FilePath::get_depot) {
            if !numbers.contains_key(depot) {
                let change =
                    node.find_numbered_change(depot, NumberQuery::Time(time.as_microsecond()));
                numbers.insert(depot.into(), change.await?.number);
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
