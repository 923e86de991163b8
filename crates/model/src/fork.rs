//! Lets a client, which may reach both, tell two clusters with a common past apart.
//!
//! Two sites that force each other's loss get different `Layout::recovery_ids` before either of them
//! acknowledges anything. A reply names that list, and later requests repeat it.

use std::fmt;
use std::str::FromStr;

use xxhash_rust::xxh3::xxh3_64;

use crate::change::encode_fields;
use crate::{Error, ErrorCode, Layout, Result};

/// Starts the message of each refusal because of a `ForkId`.
pub const FORK_MESSAGE: &str = "this client has used another half of the cluster";

/// Names a nonempty list of recoveries in one history of one cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ForkId {
    history_digest: u64,
    recovery_count: usize,
    recovery_digest: u64,
}

impl fmt::Display for ForkId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { history_digest, recovery_count, recovery_digest } = self;
        write!(formatter, "{history_digest:016x}-{recovery_count}-{recovery_digest:016x}")
    }
}

impl FromStr for ForkId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (history, rest) = text.split_once('-')?;
            let (count, recoveries) = rest.split_once('-')?;
            Some(Self {
                history_digest: u64::from_str_radix(history, 16).ok()?,
                recovery_count: count.parse().ok()?,
                recovery_digest: u64::from_str_radix(recoveries, 16).ok()?,
            })
        };
        parse().ok_or_else(|| {
            let message = format!("fork={text:.80} is invalid; repeat a reply's Deltastore-Fork");
            ErrorCode::InvalidRequest.with_message(message)
        })
    }
}

impl Layout {
    fn compute_fork_id(&self, recovery_ids: &[u32]) -> ForkId {
        ForkId {
            history_digest: xxh3_64(&encode_fields(&(self.random_id, self.get_history_id()))),
            recovery_count: recovery_ids.len(),
            recovery_digest: xxh3_64(&encode_fields(&recovery_ids)),
        }
    }

    /// Returns `None` unless the cluster has recovered from a single active site.
    pub fn get_fork_id(&self) -> Option<ForkId> {
        (!self.recovery_ids.is_empty()).then(|| self.compute_fork_id(&self.recovery_ids))
    }

    /// Fails unless the recoveries of `id` are a prefix of this layout's, or of another cluster or history.
    pub fn check_fork_id(&self, id: ForkId) -> Result<()> {
        let count = id.recovery_count.min(self.recovery_ids.len());
        let own_id = self.compute_fork_id(&self.recovery_ids[..count]);
        if own_id == id || own_id.history_digest != id.history_digest {
            return Ok(());
        }
        // A node with fewer recoveries may be about to adopt the epoch.
        let code =
            if count < id.recovery_count { ErrorCode::Unavailable } else { ErrorCode::Forked };
        Err(code.with_message(format!(
            "{FORK_MESSAGE}: this site lacks the recovery of fork={id}, so its versions, numbers \
             and locks may differ. Use the site that you used before, and tell the operator, who \
             must keep one half. If that is this one, forget the fork"
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{HistoryId, NodeEntry, NodeState, Restore, RestoreId, Site};

    fn create_layout(recovery_ids: &[u32]) -> Layout {
        let create_site = |name: &str| {
            let node = NodeEntry {
                name: name.into(),
                peer_address: name.into(),
                url: String::new(),
                capacity: 1,
                holds_catalog: true,
                state: NodeState::Active,
            };
            Site::new(name.into(), vec![node], 1)
        };
        let layout = Layout::new(vec![create_site("a"), create_site("b")]).unwrap();
        Layout { recovery_ids: recovery_ids.into(), ..layout }
    }

    #[test]
    fn only_a_prefix_of_the_same_history_is_accepted() {
        assert_eq!(create_layout(&[]).get_fork_id(), None);
        let id = create_layout(&[1, 2]).get_fork_id().unwrap();
        assert_eq!(id.to_string().parse(), Ok(id));
        let get_code = |layout: Layout| layout.check_fork_id(id).err().map(|error| error.code);
        for (recovery_ids, expected) in [
            (&[1, 2][..], None),
            (&[1, 2, 3], None),
            (&[], Some(ErrorCode::Unavailable)),
            (&[1], Some(ErrorCode::Unavailable)),
            (&[1, 3], Some(ErrorCode::Forked)),
            (&[3, 2, 1], Some(ErrorCode::Forked)),
        ] {
            assert_eq!(get_code(create_layout(recovery_ids)), expected, "{recovery_ids:?}");
        }
        assert_eq!(get_code(Layout { random_id: 1, ..create_layout(&[]) }), None);
        let (id, history_id) = (RestoreId::default(), HistoryId([1; 8]));
        let restores = vec![Restore { id, history_id, completion: None }];
        assert_eq!(get_code(Layout { restores, ..create_layout(&[3, 4]) }), None);
    }

    #[test]
    fn text_that_is_no_fork_id_is_refused() {
        for text in ["", "1-1", "../1-1-1", "1-1-1/..", "1--1-1"] {
            assert!(text.parse::<ForkId>().is_err(), "{text}");
        }
    }
}
