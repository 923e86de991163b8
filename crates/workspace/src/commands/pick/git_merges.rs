//! Recognizing the change of a git merge, which lacks the files that only one side edited.

use deltastore_client::{Result, Version};
use deltastore_model::{
    ErrorCode, GIT_COMMIT_ATTRIBUTE, GIT_MERGE_ATTRIBUTE, GIT_PREFIX_ATTRIBUTE,
    MERGE_TIME_ATTRIBUTE,
};
use jiff::Timestamp;

use crate::remote::depot::Depot;

/// The changes of the depot that may lie between a merge and the last commit that it merges.
const SEARCH_LENGTH: usize = 64;
/// The starts of the messages that git and its hosting services give a merge.
const MERGE_MESSAGE_STARTS: [&str; 7] = [
    "Merge branch '",
    "Merge branches '",
    "Merge commit '",
    "Merge pull request #",
    "Merge remote-tracking branch '",
    "Merge remote-tracking branches '",
    "Merge tag '",
];

/// Returns the `MERGE_TIME_ATTRIBUTE` of the commit that was imported before `commit_id`, of which
/// the change `number` is a part.
async fn find_previous_merge_time(
    source: &Depot<'_>,
    number: u64,
    commit_id: &String,
) -> Result<Option<Timestamp>> {
    for number in (1..number).rev().take(SEARCH_LENGTH) {
        let versions = match source.cluster.get_change(source.prefix.as_str(), number.into()).await
        {
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => continue,
            details => details?.versions,
        };
        if let Some(attributes) = versions.first().map(|version| &version.attributes)
            && attributes.get(GIT_COMMIT_ATTRIBUTE).is_some_and(|id| id != commit_id)
        {
            return Ok(attributes.get(MERGE_TIME_ATTRIBUTE).and_then(|text| text.parse().ok()));
        }
    }
    Ok(None)
}

/// Returns whether `versions`, those of the change `number`, are an imported merge. Releases through
/// 0.3.0 marked none, so there a merge is a commit with the message of one, or with the time at
/// which the commit before it was merged.
pub(super) async fn is_git_merge(
    source: &Depot<'_>,
    number: u64,
    versions: &[&Version],
) -> Result<bool> {
    let Some(first) = versions.first() else { return Ok(false) };
    let Some(commit_id) = first.attributes.get(GIT_COMMIT_ATTRIBUTE) else { return Ok(false) };
    // A copy keeps the attributes of its source, so one marked version does not identify a merge.
    let has_commit_id =
        |name| versions.iter().all(|version| version.attributes.get(name) == Some(commit_id));
    if !has_commit_id(GIT_COMMIT_ATTRIBUTE) {
        return Ok(false);
    }
    if first.attributes.contains_key(GIT_PREFIX_ATTRIBUTE) {
        return Ok(has_commit_id(GIT_MERGE_ATTRIBUTE));
    }
    Ok(MERGE_MESSAGE_STARTS.iter().any(|start| first.message.starts_with(start))
        || (!first.attributes.contains_key(MERGE_TIME_ATTRIBUTE)
            && find_previous_merge_time(source, number, commit_id).await? == Some(first.time)))
}
