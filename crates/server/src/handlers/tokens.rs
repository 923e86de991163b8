//! Creating, listing and revoking tokens.

use deltastore_model::Result;
use deltastore_model::api::{
    Grant, Identity, REPRESENTATION_PREFERENCE, RevocationReply, TokenDocument, TokenListReply,
    UnconfirmedNodes, header,
};
use hyper::StatusCode;
use jiff::Timestamp;

use super::administration::ADMINISTRATION_BODY_BYTES_MAX;
use crate::auth::{Principal, list_issued_tokens, record_token};
use crate::http::*;
use crate::service::Call;

pub async fn get_identity(call: &mut Call) -> HandlerResult {
    reply_json(&call.principal.identity)
}

pub async fn create_token(call: &mut Call) -> HandlerResult {
    let grant: Grant = call.read_json(ADMINISTRATION_BODY_BYTES_MAX).await?;
    let (service, user) = (&call.service, call.principal.get_user());
    let time = service.revocations.choose_issue_time(&grant.user);
    let reply = service.secret.create_token_at(grant.clone(), time)?;
    let identity = Identity { id: reply.id.clone(), grant, issued: Some(time) };
    record_token(&service.node, user, &identity).await?;
    tracing::info!(?user, token_id = reply.id, grant = ?reply.grant, "created a token");
    Ok(create_json_response(StatusCode::CREATED, &reply))
}

pub async fn list_tokens(call: &mut Call) -> HandlerResult {
    let describe_token = |(identity, created_by)| {
        let principal = Principal::new(identity)?;
        let revoked = call.service.revocations.is_revoked(&principal);
        Ok(TokenDocument { identity: principal.identity, created_by, revoked })
    };
    let tokens = list_issued_tokens(&call.service.node).await?.into_iter().map(describe_token);
    reply_json(&TokenListReply { tokens: tokens.collect::<Result<_>>()? })
}

fn reply_revocation(call: &Call, unconfirmed_nodes: UnconfirmedNodes) -> HandlerResult {
    match call
        .parts
        .headers
        .get(header::PREFER)
        .is_some_and(|value| value == REPRESENTATION_PREFERENCE)
    {
        true => reply_json(&RevocationReply { unconfirmed_nodes }),
        false => Ok(create_empty_response()),
    }
}

pub async fn revoke_token(call: &mut Call) -> HandlerResult {
    let (user, token_id) = (call.principal.get_user(), call.get_parameter()?);
    let nodes = call.service.revocations.revoke_token(&call.service.node, user, &token_id).await?;
    tracing::info!(?user, token_id = &*token_id, "revoked a token");
    reply_revocation(call, nodes)
}

pub async fn revoke_user_tokens(call: &mut Call) -> HandlerResult {
    let (node, user, owner) =
        (&call.service.node, call.principal.get_user(), call.get_parameter()?);
    // The clock of the node that issued a token may be ahead of this one.
    let tokens = list_issued_tokens(node).await?.into_iter().map(|(identity, _)| identity);
    let issue_times = tokens.filter(|token| token.grant.user == owner).filter_map(|t| t.issued);
    let time = issue_times.fold(Timestamp::now(), Timestamp::max);
    let nodes = call.service.revocations.revoke_user(node, user, &owner, time).await?;
    tracing::info!(?user, ?owner, "revoked a user's tokens");
    reply_revocation(call, nodes)
}
