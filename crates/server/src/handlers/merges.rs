//! Recording and finding merges of branches.

mod ancestry;

use deltastore_cluster::EntryRequest;
use deltastore_model::api::MergeRequest;
use deltastore_model::{BranchMerge, ChangeHeader, NumberQuery, Result, SourceTree};

pub use self::ancestry::list_ancestry;
use super::branches::{create_prefix, parse_directory};
use crate::http::*;
use crate::service::Call;

/// Returns the record of `request` for a change with `header` and `entries`.
pub async fn resolve_merge(
    call: &Call,
    request: &MergeRequest,
    (header, entries): (&ChangeHeader, &[EntryRequest]),
) -> Result<BranchMerge> {
    let MergeRequest { source, destination, number, digest, destination_number } = request;
    let (directory, destination) = (parse_directory(source)?, parse_directory(destination)?);
    let (source_prefix, prefix) = (create_prefix(&directory), create_prefix(&destination));
    call.principal.check_read_all(&source_prefix)?;
    call.principal.check_write_all(&prefix)?;
    let refuse = |problem: String| {
        Err(create_request_error(format!("the merge into destination={destination:?} {problem}")))
    };
    if let Some(entry) = entries.iter().find(|entry| !prefix.matches(&entry.path)) {
        return refuse(format!("saves path={:?} outside it; save that separately", entry.path));
    }
    if source_prefix == prefix || *number == 0 {
        return refuse("needs another directory as its source, and a number from 1".into());
    }
    if header.idempotency_key.marks_incomplete_change() {
        return refuse("is in an incomplete change; record it in the last one".into());
    }
    let (depot, query) = (directory.get_directory_depot(), NumberQuery::Number(*number));
    let change = call.service.node.find_numbered_change(depot, query).await?;
    if digest.as_ref().is_some_and(|digest| *digest != change.digest.to_string()) {
        return refuse(format!(
            "names a tree that a restore has replaced at number={number}; merge again"
        ));
    }
    let source = SourceTree { directory, number: *number, digest: change.digest };
    Ok(BranchMerge { source, destination, destination_number: *destination_number })
}
