//! Ending a fetch from another site once its data has arrived by other means. The overlapping rounds of a
//! busy depot lack the same few changes, and each would otherwise wait for a round trip of its own.

use std::time::Duration;

use tokio::time::sleep;

use crate::rpc::Outcome;

const CHECK_INTERVAL: Duration = Duration::from_millis(4);
/// The checks cover a WAN round trip. A longer fetch is large or slow, and they would add to its cost.
const CHECK_COUNT_MAX: usize = 64;

/// Returns the outcome of `fetch`, or an earlier result of `find_locally`, which is called repeatedly.
pub(super) async fn fetch_unless_found<T, F: Future<Output = Outcome<Option<T>>>>(
    fetch: impl Future<Output = Outcome<T>>,
    find_locally: impl Fn() -> F,
) -> Outcome<T> {
    let check = async {
        for _ in 0..CHECK_COUNT_MAX {
            sleep(CHECK_INTERVAL).await;
            if let Ok(Some(value)) = find_locally().await {
                return Some(value);
            }
        }
        None
    };
    tokio::select! {
        biased;
        outcome = fetch => outcome,
        Some(value) = check => Ok(value),
    }
}
