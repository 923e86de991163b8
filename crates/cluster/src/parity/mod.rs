//! Parity inside a site, from which a node or a disk is rebuilt without the WAN.
//!
//! Each node plays two roles. As a *source* it only answers questions about its own encodings. As a
//! *parity node* it follows the other nodes' encodings in the slots that are assigned to it, and alone
//! holds and edits their stripes. So no stripe needs an agreement between nodes.
//!
//! `follower` finds what has changed, `coverage` decides what to add and to remove, and `edits` does it.
//! `retention` keeps a source's superseded encodings until then.
//! A repair in `rebuild` asks `decoder` at the parity node. `journal/decisions/parity.md` has the reasons.

mod assignment;
mod coverage;
mod covered_time;
mod decoder;
mod edits;
mod follower;
mod rebuild;
mod retention;
mod source;
mod stores;
mod upkeep;

pub(crate) use decoder::{
    DecodePieces, FindEncodings, MarkUndecodable, ParityDecoder, SelectCovered,
};
pub(crate) use follower::ParityWorker;
pub(crate) use rebuild::ParityRebuild;
pub(crate) use retention::{ListStripedEncodings, RecordMemberLoss, RetentionWorker};
pub(crate) use source::{
    DescribeEncodings, ListEncodingChanges, ListEncodings, ParitySource, ReadPieces,
};
pub(crate) use stores::ParityStores;
pub(crate) use upkeep::Upkeep;
