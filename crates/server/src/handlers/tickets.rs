//! Download tickets. A browser's own download cannot send a token in a header.

use std::sync::Arc;

use deltastore_model::api::{TicketReply, VersionQuery};
use deltastore_model::{ErrorCode, Result};
use futures::TryStreamExt;
use hyper::Uri;

use super::downloads::{get_content, resolve_version};
use crate::auth::{ClusterSecret, Principal};
use crate::http::{HandlerResult, reply_json};
use crate::service::Call;

pub async fn get_ticket(call: &mut Call) -> HandlerResult {
    let query: VersionQuery = call.parse_query()?;
    let version = resolve_version(call, query.version).await?;
    // A page cannot see the result of a browser's download, so this request reports the failure.
    get_content(&version)?;
    // An empty range still reads the first part.
    call.service.node.read_content(&version, 0..0).await?.parts.try_next().await?;
    let ticket = call.service.secret.create_ticket(
        &call.principal.identity,
        version.entry.get_target().0,
        version.id,
    );
    reply_json(&TicketReply { version: version.id, ticket })
}

/// If the query of `uri` is `version=ID&ticket=TICKET`, removes the ticket and verifies it.
pub fn take_ticket(secret: &ClusterSecret, uri: &mut Uri) -> Option<Result<Arc<Principal>>> {
    let (version, ticket) = uri.query()?.strip_prefix("version=")?.split_once("&ticket=")?;
    let principal = secret.verify_ticket(version.parse().ok()?, ticket);
    *uri = format!("{}?version={version}", uri.path()).parse().ok()?;
    Some(principal.map(Arc::new).ok_or_else(|| {
        ErrorCode::Unauthenticated
            .with_message("the ticket is expired or for another version; get a new one")
    }))
}
