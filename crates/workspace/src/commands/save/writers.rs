//! Keeping a file out of a save while a program is still writing it.

use std::time::{Duration, Instant};

use crate::plan::WorkingFile;
use crate::report::{Failure, SaveReport};
use crate::working_copy::WorkingCopy;

/// How long a save waits for the programs to close its files.
const WRITER_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Moves from `unsaved` to `report` the files that stay open for writing: a new one is skipped, and any
/// other is a failure. A file that was closed meanwhile is read again.
pub async fn exclude_open_files(
    files: &dyn WorkingCopy,
    unsaved: &mut Vec<WorkingFile>,
    report: &mut SaveReport,
) {
    let deadline = Instant::now() + WRITER_TIMEOUT;
    for working in std::mem::take(unsaved) {
        let Some(local) = working.local.as_ref().filter(|local| !local.is_stat_reliable) else {
            unsaved.push(working);
            continue;
        };
        let (mut has_waited, path) = (false, &working.file.path);
        let is_open = loop {
            let is_open = files.has_unfinished_write(&local.location);
            if !is_open || Instant::now() >= deadline {
                break is_open;
            }
            has_waited = true;
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        if is_open && !working.file.is_tracked() {
            report.skipped.push(path.clone());
        } else if is_open {
            let message = "a program has it open for writing, so it may be incomplete; wait until that \
                           closes it, or save it with --allow-busy";
            report.failures.push(Failure { path: path.clone(), message: message.into() });
        } else if has_waited {
            match files.inspect_file(local.location.clone(), &working.file, None) {
                Ok(local) => unsaved.push(WorkingFile { local: Some(local), ..working }),
                Err(error) => report.failures.push(Failure::new(path, &error)),
            }
        } else {
            unsaved.push(working);
        }
    }
}
