//! The rights that the first replies of one operation have named. Its later listings repeat them, so that
//! they fail rather than omit the files of a newer denial.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::api::{RIGHTS_CHANGE_MESSAGE, header};
use deltastore_model::{ErrorCode, fold_path};
use parking_lot::Mutex;

use crate::transport::Request;
use crate::{Client, Result};

/// The `rights_tag` of each folded prefix.
pub(crate) type PinnedRights = Mutex<BTreeMap<String, String>>;

impl Client {
    /// Returns a clone for one operation. Once it has polled a prefix or opened a tree of it, listings
    /// under that prefix fail with `cursor_expired` if the access rules give other files there.
    pub fn with_pinned_rights(&self) -> Self {
        let mut client = self.clone();
        client.pinned_rights = Some(Arc::default());
        client
    }

    /// Returns the tag of the innermost pinned prefix of `prefix`. It is equal for equal rights.
    pub fn find_rights_tag(&self, prefix: &str) -> Option<String> {
        let (tags, prefix) = (self.pinned_rights.as_ref()?.lock(), fold_path(prefix));
        tags.iter().rfind(|(pinned, _)| prefix.starts_with(*pinned)).map(|(_, tag)| tag.clone())
    }

    /// Makes `request`, which lists files under `prefix`, depend on the pinned rights.
    pub(crate) fn bind_rights(&self, request: Request, prefix: &str) -> Request {
        match self.find_rights_tag(prefix) {
            Some(tag) => request.with_header(header::RIGHTS, tag),
            None => request,
        }
    }

    /// Pins the `tag` of a reply for `prefix`, or fails if that has another.
    pub(crate) fn pin_rights(&self, prefix: &str, tag: Option<String>) -> Result<()> {
        let Some((tags, tag)) = self.pinned_rights.as_ref().zip(tag) else { return Ok(()) };
        match *tags.lock().entry(fold_path(prefix)).or_insert_with(|| tag.clone()) == tag {
            true => Ok(()),
            false => Err(ErrorCode::CursorExpired.with_message(RIGHTS_CHANGE_MESSAGE).into()),
        }
    }
}
