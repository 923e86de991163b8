//! Ordering a save after more changes than it can name. One that has a number needs no naming.

use std::collections::HashSet;
use std::time::Duration;

use deltastore_client::Result;
use deltastore_model::ChangeId;
use deltastore_model::api::PollRequest;
use deltastore_model::limits::PREDECESSOR_COUNT_MAX;

use crate::remote::depot::Depot;
use crate::remote::limit_wait;
use crate::report::SaveReport;
use crate::state::State;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Splits `ids` into those that a request has no room for, and those that it names.
pub fn split_predecessors(ids: &[ChangeId]) -> (&[ChangeId], &[ChangeId]) {
    ids.split_at(ids.len().saturating_sub(PREDECESSOR_COUNT_MAX))
}

/// Returns the changes that the next save follows. Those that it does not name have numbers.
pub async fn select_predecessors(
    state: &State,
    depot: &Depot<'_>,
    report: &mut SaveReport,
) -> Result<Vec<ChangeId>> {
    let (prefix, unnumbered) = (depot.prefix.as_str().into(), state.get_numbering()?.unnumbered);
    let (mut poll, mut ids) =
        (PollRequest { prefix, unnumbered, ..Default::default() }, Vec::new());
    let wait_for_numbers = async {
        while poll.unnumbered.len() > PREDECESSOR_COUNT_MAX {
            let numbered = HashSet::<_>::from_iter(depot.cluster.poll_depot(&poll).await?.numbered);
            ids.extend(poll.unnumbered.extract_if(.., |id| numbered.contains(id)));
            if numbered.is_empty() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    };
    // A save must also succeed while the log assigns no numbers.
    let _ = limit_wait(wait_for_numbers).await;
    let (excess, named) = split_predecessors(&poll.unnumbered);
    if !excess.is_empty() {
        report.locks.warnings.push(format!(
            "the save may be numbered before {} synced changes that have no number yet",
            excess.len()
        ));
    }
    Ok([&ids, named].concat())
}
