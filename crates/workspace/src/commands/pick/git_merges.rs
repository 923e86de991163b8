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

#[derive(PartialEq)]
pub(super) enum MergeVerdict {
    Marked,
    /// Releases through 0.3.0 marked no merge, so an ordinary commit of theirs can resemble one.
    Suspected,
    Ordinary,
}

/// Returns whether `versions`, those of the change `number`, are an imported merge. It suspects a
/// commit with the time at which the one before it was merged, or else with the message of a merge.
pub(super) async fn classify_change(
    source: &Depot<'_>,
    number: u64,
    versions: &[&Version],
) -> Result<MergeVerdict> {
    let find_commit = |first: &&Version| first.attributes.get(GIT_COMMIT_ATTRIBUTE).cloned();
    let Some(commit_id) = &versions.first().and_then(find_commit) else {
        return Ok(MergeVerdict::Ordinary);
    };
    // A copy keeps the attributes of its source, so one marked version does not identify a merge.
    let has_commit_id =
        |name| versions.iter().all(|version| version.attributes.get(name) == Some(commit_id));
    let Version { attributes, message, time, .. } = versions[0];
    if !has_commit_id(GIT_COMMIT_ATTRIBUTE) || attributes.contains_key(GIT_PREFIX_ATTRIBUTE) {
        let is_marked = has_commit_id(GIT_MERGE_ATTRIBUTE);
        return Ok(if is_marked { MergeVerdict::Marked } else { MergeVerdict::Ordinary });
    }
    let merge_time = match attributes.contains_key(MERGE_TIME_ATTRIBUTE) {
        true => None,
        false => find_previous_merge_time(source, number, commit_id).await?,
    };
    let is_suspected = match merge_time {
        Some(merge_time) => merge_time == *time,
        None => MERGE_MESSAGE_STARTS.iter().any(|start| message.starts_with(start)),
    };
    Ok(if is_suspected { MergeVerdict::Suspected } else { MergeVerdict::Ordinary })
}
