//! The error of a conversion.

pub type Result<T> = std::result::Result<T, TokenError>;

/// The bytes or tokens do not fit their piece. It does not allocate, because a scan makes many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct TokenError(pub(crate) &'static str);

#[inline(always)]
pub(crate) fn ensure_valid(condition: bool, reason: &'static str) -> Result<()> {
    if condition { Ok(()) } else { Err(TokenError(reason)) }
}
