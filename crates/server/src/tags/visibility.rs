//! A token sees a tag only if it may read one of the tag's files.

use std::sync::Arc;

use deltastore_cluster::Node;
use deltastore_model::{ErrorCode, Result};

use super::{Manifest, StoredTag, TagName};
use crate::auth::Principal;

impl StoredTag {
    pub async fn is_visible(&self, node: &Arc<Node>, principal: &Principal) -> Result<bool> {
        let prefix = self.get_base()?.prefix;
        // A tag has at least one file.
        if principal.can_read_all(&prefix) {
            return Ok(true);
        }
        if !principal.can_read_under(prefix.as_str()) {
            return Ok(false);
        }
        let paths = principal.select_readable(&prefix);
        Manifest::open(node, self).await?.has_file_within(node, paths).await
    }

    pub async fn check_visible(&self, node: &Arc<Node>, principal: &Principal) -> Result<()> {
        if self.is_visible(node, principal).await? {
            return Ok(());
        }
        Err(ErrorCode::Forbidden.with_message(format!(
            "user={:?} may read no file of tag={:?}; ask an operator for a token with that right",
            principal.get_user(),
            TagName(self.0.entry.path.clone()).as_str()
        )))
    }
}
