//! The save protocol: store locally, deliver to every other site, and acknowledge when the records
//! are durable at this site and one other.

mod delivery;
mod prepare;
mod rounds;

pub(crate) use delivery::{CommitAtSite, Deliveries, Replicate};

use std::sync::Arc;

use crate::content::{ContentName, PayloadLease, Receipt, Transfer};

/// A content of a save, and the local holder that acknowledged it.
#[derive(Clone)]
struct HeldContent {
    name: ContentName,
    /// `None` until a holder has acknowledged it.
    receipt: Option<Receipt>,
    /// Whether an earlier version has this content, so that other sites probably hold it.
    is_copy: bool,
    /// Whether the user stored it with an earlier request, and can do so again.
    is_staged: bool,
    transfer: Option<(Transfer, Arc<PayloadLease>)>,
}
