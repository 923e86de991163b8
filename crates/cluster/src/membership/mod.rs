//! Membership: agreeing on epochs, and moving between layouts in steps that keep quorums intersecting.

mod driver;
mod fork;
mod plan;
mod rebalance;

pub(crate) use driver::{IsDrained, MeasureLoad, Membership, MembershipWorker};
#[cfg(test)]
pub(crate) use plan::tests::create_node;
