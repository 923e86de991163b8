//! A page omits unreadable files without a trace. So cursors, and the requests of one command, name the
//! rights that they were made for, and expire when those change under their prefix.

use deltastore_model::api::{RIGHTS_CHANGE_MESSAGE, header};
use deltastore_model::{Error, ErrorCode, PathPrefix, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::http::create_request_error;
use crate::service::Call;

fn create_expiry_error() -> Error {
    ErrorCode::CursorExpired.with_message(RIGHTS_CHANGE_MESSAGE)
}

impl Call {
    fn format_read_digest(&self, folded_prefix: &str) -> String {
        let digest = self.principal.compute_read_digest(folded_prefix);
        format!("{:.16}", self.service.secret.mask_value(&digest).to_hex())
    }

    fn check_read_digest(&self, folded_prefix: &str, digest: &str) -> Result<()> {
        (digest == self.format_read_digest(folded_prefix))
            .then_some(())
            .ok_or_else(create_expiry_error)
    }

    /// Returns a value for `header::RIGHTS`.
    pub fn create_rights_tag(&self, folded_prefix: &str) -> String {
        format!("{}.{}", self.format_read_digest(folded_prefix), hex::encode(folded_prefix))
    }

    /// Fails if the request has a `header::RIGHTS` of other rights.
    pub fn check_rights_header(&self) -> Result<()> {
        let Some(value) = self.parts.headers.get(header::RIGHTS) else { return Ok(()) };
        let parse_tag = || {
            let (digest, prefix) = value.to_str().ok()?.split_once('.')?;
            Some((digest, String::from_utf8(hex::decode(prefix).ok()?).ok()?))
        };
        let message = || format!("header {} is not the rights_tag of a reply", header::RIGHTS);
        let (digest, prefix) = parse_tag().ok_or_else(|| create_request_error(message()))?;
        self.check_read_digest(&prefix, digest)
    }

    /// Like `seal_cursor`, for a listing of the readable files under `prefix`.
    pub fn seal_listing_cursor(&self, prefix: &PathPrefix, cursor: &impl Serialize) -> String {
        self.seal_cursor(&(self.format_read_digest(prefix.as_str()), cursor))
    }

    pub fn open_listing_cursor<T: DeserializeOwned>(
        &self,
        prefix: &PathPrefix,
        text: Option<&str>,
    ) -> Result<Option<T>> {
        let Some((digest, cursor)) = self.open_cursor::<(String, T)>(text)? else {
            return Ok(None);
        };
        self.check_read_digest(prefix.as_str(), &digest).map(|()| Some(cursor))
    }

    pub fn bind_feed_cursor(&self, prefix: &PathPrefix, cursor: String) -> String {
        match self.principal.is_changed_by_rules() {
            true => format!("{cursor}.{}", self.format_read_digest(prefix.as_str())),
            false => cursor,
        }
    }

    /// The inverse of `bind_feed_cursor`. A cursor without a digest was made without any rule.
    pub fn check_feed_cursor<'a>(&self, prefix: &PathPrefix, text: &'a str) -> Result<&'a str> {
        match text.split_once('.') {
            Some((cursor, digest)) => {
                self.check_read_digest(prefix.as_str(), digest).map(|()| cursor)
            }
            None if self.principal.has_read_exclusion(prefix.as_str()) => {
                Err(create_expiry_error())
            }
            None => Ok(text),
        }
    }
}
