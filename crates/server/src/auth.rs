//! Tokens, rights and revocation.

mod revocations;
mod rights;
mod secret;

pub use revocations::Revocations;
pub use rights::Principal;
pub use secret::{ClusterSecret, ReceiptScope, TokenId, read_token_id};
