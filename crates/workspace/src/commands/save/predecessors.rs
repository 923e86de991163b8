//! Ordering a save after more changes than it can name. One that has a number needs no naming.

use std::collections::HashSet;
use std::time::Duration;

use deltastore_client::Result;
use deltastore_model::api::PollRequest;
use deltastore_model::limits::CHANGE_PREDECESSOR_COUNT_MAX;
use deltastore_model::{ChangeId, ErrorCode};

use crate::remote::depot::Depot;
use crate::remote::limit_wait;
use crate::state::{State, setting};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Splits `ids` into those that a request has no room for, and those that it names.
pub fn split_predecessors(ids: &[ChangeId]) -> (&[ChangeId], &[ChangeId]) {
    ids.split_at(ids.len().saturating_sub(CHANGE_PREDECESSOR_COUNT_MAX))
}

/// Returns the changes that the next save follows. Those that it does not name have numbers.
pub async fn select_predecessors(state: &State, depot: &Depot<'_>) -> Result<Vec<ChangeId>> {
    let (prefix, mut unnumbered) =
        (depot.prefix.as_str().into(), state.get_numbering()?.unnumbered);
    let mut former = state.get_or_default(setting::FORMER_CHANGES)?;
    let mut former = former.remove(&depot.prefix.get_folded_depot()).unwrap_or_default();
    unnumbered.iter().for_each(|id| _ = former.remove(id));
    unnumbered.splice(..0, former);
    let (mut poll, mut ids) =
        (PollRequest { prefix, unnumbered, ..Default::default() }, Vec::new());
    let wait_for_numbers = async {
        while poll.unnumbered.len() > CHANGE_PREDECESSOR_COUNT_MAX {
            let numbered = HashSet::<_>::from_iter(depot.send_poll(&poll).await?.numbered);
            ids.extend(poll.unnumbered.extract_if(.., |id| numbered.contains(id)));
            if numbered.is_empty() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    };
    match limit_wait(wait_for_numbers).await {
        Err(error) if error.is_transient() => {
            let message = format!(
                "nothing was saved, because {} synced changes have no number yet, and a save can \
                 follow only {CHANGE_PREDECESSOR_COUNT_MAX}; repeat it once `deltastore changes` \
                 lists them, and `deltastore shelve` your work meanwhile",
                poll.unnumbered.len()
            );
            Err(ErrorCode::Unavailable.with_message(message).into())
        }
        result => result.map(|()| [ids, poll.unnumbered].concat()),
    }
}
