//! Creating, listing and revoking tokens.

use deltastore_model::Result;
use deltastore_model::api::{
    Grant, Identity, IssueTimeReply, MINIMAL_PREFERENCE, REPRESENTATION_PREFERENCE,
    RevocationReply, TokenDocument, TokenListReply, UnconfirmedNodes, UserRevocationQuery, header,
};
use hyper::StatusCode;

use super::administration::ADMINISTRATION_BODY_BYTES_MAX;
use super::tag_creation::compute_request_id;
use crate::auth::{Principal, TokenRecord, create_identity, list_issued_tokens, record_token};
use crate::http::*;
use crate::service::Call;

pub async fn get_identity(call: &mut Call) -> HandlerResult {
    let principal = &call.principal;
    if call.has_preference(MINIMAL_PREFERENCE) {
        return reply_json(&principal.identity);
    }
    run_inline(principal.has_write_exclusion(""), || reply_json(&principal.describe_identity("")))
}

pub async fn get_issue_time(call: &mut Call) -> HandlerResult {
    let earliest = call.service.revocations.get_earliest_issue_time(call.principal.get_user());
    let history = Some(call.service.node.get_history_state().0);
    reply_json(&IssueTimeReply { now: jiff::Timestamp::now(), earliest, history })
}

pub async fn create_token(call: &mut Call) -> HandlerResult {
    let grant: Grant = call.read_json(ADMINISTRATION_BODY_BYTES_MAX).await?;
    let (service, user) = (&call.service, call.principal.get_user());
    let time = service.revocations.choose_issue_time(&grant.user);
    let history = Some(service.node.get_history_state().0);
    let identity = Identity { history, ..create_identity(grant, time) };
    let reply = service.secret.sign_identity(identity.clone())?;
    let record = TokenRecord { identity, secret_id: Some(service.secret.compute_id()) };
    record_token(&service.node, user, &record).await?;
    tracing::info!(?user, token_id = reply.id, grant = ?reply.grant, "created a token");
    Ok(create_json_response(StatusCode::CREATED, &reply))
}

pub async fn list_tokens(call: &mut Call) -> HandlerResult {
    let current_id = call.service.secret.compute_id();
    let describe_token = |(TokenRecord { identity, secret_id }, created_by)| {
        let principal = Principal::new(identity)?;
        let revoked = secret_id.is_some_and(|id| id != current_id)
            || call.service.revocations.is_revoked(&call.service.node, &principal);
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

pub async fn get_revocation_time(call: &mut Call) -> HandlerResult {
    let (service, user) = (&call.service, call.get_parameter()?);
    reply_json(&service.revocations.choose_revocation_time(&service.node, &user).await)
}

pub async fn revoke_user_tokens(call: &mut Call) -> HandlerResult {
    let UserRevocationQuery { until } = call.parse_query()?;
    let (node, user, owner) =
        (&call.service.node, call.principal.get_user(), call.get_parameter()?);
    let request_id = compute_request_id(call, &owner).to_hex();
    let revocations = &call.service.revocations;
    let nodes = match until {
        Some(until) => revocations.revoke_user_until(node, user, &owner, until).await?,
        None => {
            let has_key = call.parts.headers.contains_key(header::IDEMPOTENCY_KEY);
            revocations.revoke_user(node, user, &owner, has_key.then_some(&request_id)).await?
        }
    };
    tracing::info!(?user, ?owner, "revoked a user's tokens");
    reply_revocation(call, nodes)
}
