//! Exit statuses, and the report of a failed command.

use std::io::Write;

use deltastore_client::Error;
use deltastore_model::ErrorCode;
use serde_json::json;

use crate::output::{describe_version, escape_text};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitStatus {
    Done = 0,
    Failed = 1,
    Usage = 2,
    UnmergedHeads = 3,
    OutcomeUnknown = 4,
}

/// An error in the arguments or settings, which gives `ExitStatus::Usage`.
#[derive(Debug)]
pub struct UsageError(pub String);

impl std::fmt::Display for UsageError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for UsageError {}

fn find_cause<T: std::error::Error + 'static>(error: &anyhow::Error) -> Option<&T> {
    error.chain().find_map(|cause| cause.downcast_ref())
}

/// Prints `error` to stderr, and with `json` also to stdout, and returns its exit status.
pub fn report_error(error: &anyhow::Error, json: bool) -> ExitStatus {
    // A lock needs a decision also if an earlier attempt has an unknown outcome.
    let client_error =
        find_cause::<Error>(error).map(|error| error.get_lock_refusal().unwrap_or(error));
    let code = client_error
        .and_then(Error::get_code)
        .or_else(|| find_cause::<deltastore_model::Error>(error).map(|error| error.code));
    let is_usage_error = find_cause::<UsageError>(error).is_some()
        || matches!(client_error, Some(Error::InvalidOptions(_)));
    let status = match code {
        Some(ErrorCode::MultipleHeads | ErrorCode::Locked) => ExitStatus::UnmergedHeads,
        Some(ErrorCode::OutcomeUnknown) => ExitStatus::OutcomeUnknown,
        _ if matches!(client_error, Some(Error::NeedsDecision(_))) => ExitStatus::UnmergedHeads,
        _ if is_usage_error => ExitStatus::Usage,
        _ => ExitStatus::Failed,
    };
    let message = format!("{error:#}");
    let default_code = if is_usage_error { "usage" } else { "failed" };
    let code = code.map_or(json!(default_code), |code| json!(code));
    let mut document = json!({"error": code, "message": message});
    let lines: Vec<String> = message.split('\n').map(escape_text).collect();
    let mut text = format!("error: {}\n", lines.join("\n  "));
    if let Some(Error::MultipleHeads { heads, .. }) = client_error {
        document["heads"] = json!(heads);
        text.extend(heads.iter().map(|head| format!("  {}\n", describe_version(head))));
    }
    if let Some(Error::Locked { locks, .. }) = client_error {
        document["locks"] = json!(locks);
        let others =
            locks.iter().skip(1).map(|lock| format!("  {} is locked by {lock}", lock.path));
        text.extend(others.map(|line| escape_text(&line) + "\n"));
    }
    // A failure to report has no other channel, and the exit status still tells of the error.
    let _ = std::io::stderr().write_all(text.as_bytes());
    if json {
        let _ = writeln!(std::io::stdout(), "{document}");
    }
    status
}
