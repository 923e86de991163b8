//! Tokens, rights and revocation.

mod records;
mod revocations;
mod rights;
mod secret;

pub use records::{TokenRecord, list_issued_tokens, record_token, save_record};
pub use revocations::{Revocations, has_revocation};
pub use rights::Principal;
pub use secret::{ClusterSecret, ReceiptScope, TokenId, create_identity, read_token_id};
