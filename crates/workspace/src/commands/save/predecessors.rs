//! Ordering a save after more changes than it can name. One that has a number needs no naming.

use std::collections::HashSet;
use std::time::Duration;

use deltastore_client::Result;
use deltastore_model::api::PollRequest;
use deltastore_model::limits::CHANGE_PREDECESSOR_COUNT_MAX;
use deltastore_model::{ChangeId, ErrorCode};

use crate::remote::depot::Depot;
use crate::remote::limit_wait;
use crate::report::SaveReport;
use crate::state::State;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Splits `ids` into those that a request has no room for, and those that it names.
pub fn split_predecessors(ids: &[ChangeId]) -> (&[ChangeId], &[ChangeId]) {
    ids.split_at(ids.len().saturating_sub(CHANGE_PREDECESSOR_COUNT_MAX))
}

/// Returns the changes that the next save follows. Those that it does not name have numbers, unless
/// it `is_forced`.
pub async fn select_predecessors(
    state: &State,
    depot: &Depot<'_>,
    is_forced: bool,
    report: &mut SaveReport,
) -> Result<Vec<ChangeId>> {
    let (prefix, unnumbered) = (depot.prefix.as_str().into(), state.get_numbering()?.unnumbered);
    let (mut poll, mut ids) =
        (PollRequest { prefix, unnumbered, ..Default::default() }, Vec::new());
    let wait_for_numbers = async {
        while poll.unnumbered.len() > CHANGE_PREDECESSOR_COUNT_MAX {
            let numbered = HashSet::<_>::from_iter(depot.cluster.poll_depot(&poll).await?.numbered);
            ids.extend(poll.unnumbered.extract_if(.., |id| numbered.contains(id)));
            if numbered.is_empty() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    };
    let result = limit_wait(wait_for_numbers).await;
    let (excess, named) = split_predecessors(&poll.unnumbered);
    if let Err(error) = result {
        if !is_forced && !error.is_transient() {
            return Err(error);
        } else if !is_forced {
            let message = format!(
                "nothing was saved, because {} synced changes have no number yet, and a save can \
                 follow only {CHANGE_PREDECESSOR_COUNT_MAX}; repeat it once `deltastore changes` \
                 lists them, or add --force to let it precede the earliest",
                poll.unnumbered.len()
            );
            return Err(ErrorCode::Unavailable.with_message(message).into());
        }
        report.locks.warnings.push(format!(
            "the save may be numbered before {} synced changes that have no number yet",
            excess.len()
        ));
    }
    Ok([&ids, named].concat())
}
