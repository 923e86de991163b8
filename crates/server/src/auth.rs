//! Tokens, rights, revocation, access rules and submit policies.

mod access_log;
mod evaluation;
mod records;
mod revocations;
mod rights;
mod rules;
mod secret;

pub use access_log::{AccessState, create_denial_records, list_last_edits};
pub use records::{TokenRecord, list_issued_tokens, record_token, save_record};
pub use revocations::{RULES_AGE_MAX, Revocations, generate_edit_id, has_revocation};
pub use rights::{Principal, find_common_prefix};
pub use rules::check_rule_path;
pub use secret::{
    ClusterSecret, ProofScope, ReceiptScope, TokenId, create_identity, read_token_id,
};
