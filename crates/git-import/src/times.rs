//! The commits whose changes cannot get their own times in the depot's log.

use std::collections::HashMap;

use deltastore_client::{Client, Error, Result};
use deltastore_model::ChangeId;
use deltastore_model::api::ChangeDocument;
use deltastore_workspace::Failure;
use jiff::Timestamp;

use crate::plan::{Plan, Step};

pub(super) fn convert_time(time_s: i64) -> Timestamp {
    Timestamp::from_second(time_s).unwrap_or(Timestamp::UNIX_EPOCH)
}

/// Returns the time from which `--at` should show `step`.
pub(super) fn get_step_time(step: &Step) -> Timestamp {
    convert_time(step.merge_time_s.unwrap_or(step.commit.time_s))
}

/// Fails if `plan` begins a line, and a read has closed the time of its first change. A continued
/// line only gets a warning, or any build with `--at` would stop a mirror.
pub(super) async fn check_open_times(client: &Client, plan: &Plan) -> Result<()> {
    let first = plan.steps.iter().find(|step| step.changes.iter().any(|nodes| !nodes.is_empty()));
    let is_continued = plan.history.nodes.iter().any(|node| node.stored.is_some());
    let Some(first) = first.filter(|_| !is_continued) else { return Ok(()) };
    let prefix = &plan.history.prefix;
    match client.fetch_closed_time(prefix).await?.filter(|time| *time >= get_step_time(first)) {
        None => Ok(()),
        Some(time) => Err(Error::NeedsDecision(format!(
            "the depot of prefix={prefix:?} was read at time={time}, and that answer never changes, \
             so `--at` would show no commit before then, and nothing was imported; import to a new \
             depot, or repeat the command with `--accept-later-times`"
        ))),
    }
}

/// Returns a warning if any of `changes` has a later time than `expected_times` give it.
pub(super) fn describe_later_times(
    prefix: &str,
    changes: &[ChangeDocument],
    expected_times: &HashMap<ChangeId, Timestamp>,
) -> Option<Failure> {
    let mut delayed = changes
        .iter()
        .filter(|change| expected_times.get(&change.id).is_some_and(|time| change.time > *time));
    let ChangeDocument { number, time, .. } = delayed.next()?;
    let message = format!(
        "change_count={} got later times than their commits, from number={number} at time={time} \
         on, because the depot had a later change or was read with `--at`, or an earlier commit has \
         a future time",
        delayed.count() + 1
    );
    Some(Failure { path: prefix.into(), message })
}
