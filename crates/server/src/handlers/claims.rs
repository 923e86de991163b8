//! Claims. Each is a root version of a file in the system depot, and as with the name of a tag, the
//! version with the lowest change number wins.

use std::sync::Arc;

use deltastore_cluster::{EntryRequest, EntrySource, Node};
use deltastore_model::api::{ClaimReply, ClaimRequest};
use deltastore_model::{
    ChangeHeader, ContentHash, Entry, FilePath, GIT_GRAPH_CLAIM_PREFIX, IdempotencyKey,
    NumberQuery, PathPrefix, Result,
};

use super::shelves::find_shelved_versions;
use crate::http::*;
use crate::service::Call;
use crate::tags::find_first_root;

const BODY_BYTES_MAX: usize = 64 << 10;
/// Release 0.3.1 claims this and a folded path, under no prefix, before it purges all versions of the path.
const PURGE_CLAIM_PREFIX: &str = "purge-";

async fn find_value(
    node: &Arc<Node>,
    path: &FilePath,
    query: NumberQuery,
) -> Result<Option<String>> {
    let number = node.find_numbered_change(path.get_depot(), query).await?.number;
    Ok(find_first_root(node, path, number).await?.map(|version| version.message.to_string()))
}

fn create_claim_path(prefix: &PathPrefix, name: &str) -> Result<(ContentHash, FilePath)> {
    let hash = ContentHash::compute(format!("{}\0{name}", prefix.as_str()).as_bytes());
    Ok((hash, FilePath::create_system_path(&format!("claims/{hash}"))?))
}

pub async fn read_claim(
    node: &Arc<Node>,
    prefix: &PathPrefix,
    name: &str,
) -> Result<Option<String>> {
    find_value(node, &create_claim_path(prefix, name)?.1, NumberQuery::Last).await
}

/// Fails if `path` has a shelved content, which a client of 0.3.1 would omit from its purge.
async fn check_unshelved(node: &Node, path: &FilePath) -> Result<()> {
    let is_readable = |entry: &Entry| {
        (entry.content)
            .is_some_and(|c| c.size > 0 && !node.is_purged(entry.storage_key, Some(c.hash)))
    };
    let is_selected = |target: &FilePath| target.get_folded() == path.get_folded();
    let mut cursor = None;
    loop {
        let versions;
        (versions, cursor) = find_shelved_versions(node, is_selected, cursor).await?;
        if versions.iter().any(|version| is_readable(&version.entry)) {
            return Err(create_request_error(format!(
                "nothing was purged, because path={path:?} has shelved versions, which this client \
                 cannot list; run the command with release 0.4.0 or later"
            )));
        } else if cursor.is_none() {
            return Ok(());
        }
    }
}

pub async fn claim_value(call: &mut Call) -> HandlerResult {
    let request: ClaimRequest = call.read_json(BODY_BYTES_MAX).await?;
    let (node, prefix) = (&call.service.node, PathPrefix::parse(&request.prefix)?);
    if request.value.is_none() && request.name.starts_with(GIT_GRAPH_CLAIM_PREFIX) {
        call.principal.check_read_all(&prefix)?;
    } else {
        call.principal.check_write_any()?;
        call.principal.check_write_all(&prefix)?;
    }
    if request.prefix.is_empty()
        && call.principal.check_admin().is_ok()
        && let Some(Ok(path)) = request.name.strip_prefix(PURGE_CLAIM_PREFIX).map(FilePath::parse)
    {
        check_unshelved(node, &path).await?;
    }
    let (hash, path) = create_claim_path(&prefix, &request.name)?;
    let mut value = find_value(node, &path, NumberQuery::Last).await?;
    if let (None, Some(proposed_value)) = (&value, request.value) {
        let header = ChangeHeader {
            idempotency_key: IdempotencyKey::compute(&hash.0),
            author: call.principal.get_user().into(),
            message: proposed_value.into(),
            authored_time_us: None,
        };
        let (parents, attributes) = Default::default();
        let entry = EntryRequest {
            path: path.clone(),
            parents,
            attributes,
            source: EntrySource::Deletion,
            origin: None,
        };
        let saved = node.save_change(header, vec![entry]).await?;
        value = find_value(node, &path, NumberQuery::Change(saved[0].version.change_id)).await?;
    }
    reply_json(&ClaimReply { value })
}
