//! The lines on stderr that tell what a long command is doing or waiting for.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::{LazyLock, Mutex, PoisonError};
use std::time::{Duration, Instant};

use deltastore_client::Activity;
use indicatif::MultiProgress;

use crate::output::{escape_text, format_bytes};

/// The time between two lines about one subject, and before the first line about progress.
const LINE_INTERVAL: Duration = Duration::from_secs(5);

/// All progress bars, so that a line can be printed above them.
pub static BARS: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);

/// The total of each subject, and the time of its next line.
#[derive(Default)]
struct Counters(BTreeMap<&'static str, (u64, Instant)>);

impl Counters {
    /// Returns the new total if a line is due. A wait has no `increment`, and is due at once.
    fn add_count(
        &mut self,
        subject: &'static str,
        increment: Option<u64>,
        now: Instant,
    ) -> Option<u64> {
        let first_time = if increment.is_some() { now + LINE_INTERVAL } else { now };
        let (total, line_time) = self.0.entry(subject).or_insert((0, first_time));
        *total += increment.unwrap_or(0);
        (now >= *line_time).then(|| {
            *line_time = now + LINE_INTERVAL;
            *total
        })
    }
}

/// Counts `increment`, and prints the description of the total if a line about `subject` is due.
pub fn report_count(
    subject: &'static str,
    increment: Option<u64>,
    describe: impl FnOnce(u64) -> String,
) {
    static COUNTERS: LazyLock<Mutex<Counters>> = LazyLock::new(Mutex::default);
    let mut counters = COUNTERS.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(total) = counters.add_count(subject, increment, Instant::now()) {
        let line = escape_text(&describe(total)) + "\n";
        // A closed stderr must not fail the command.
        let _ = BARS.suspend(|| std::io::stderr().write_all(line.as_bytes()));
    }
}

pub fn report_activity(activity: Activity) {
    match activity {
        Activity::Waiting(cause) => report_count("wait", None, |_| format!("Waiting for {cause}")),
        Activity::Scanned(count) => {
            report_count("scan", Some(count), |total| format!("Scanned {total} files so far"));
        }
        Activity::Hashed(count) => {
            report_count("hash", Some(count), |total| {
                format!("Hashed {} so far", format_bytes(total))
            });
        }
        Activity::Encoded => {
            #[cfg(target_os = "linux")]
            crate::allocator::release_free_pages();
        }
        Activity::Listed(count) => {
            report_count("list", Some(count), |total| format!("Listed {total} files so far"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_work_is_silent_and_long_work_prints_its_total_at_intervals() {
        let (mut counters, start) = (Counters::default(), Instant::now());
        let totals = [0, 4, 5, 9, 10]
            .map(|time_s| counters.add_count("hash", Some(1), start + Duration::from_secs(time_s)));
        assert_eq!(totals, [None, None, Some(3), None, Some(5)]);
    }
}
