//! Creating and listing branches.

use deltastore_cluster::CreatedBranch;
use deltastore_model::api::{
    BranchMapping, BranchesQuery, BranchesReply, CreateBranchRequest, CreatedBranchReply,
};
use deltastore_model::{
    BranchRequest, ChangeHeader, Error, ErrorCode, FilePath, NumberedBranch, PathPrefix, Result,
};
use hyper::StatusCode;

use super::access::{register_branch, withdraw_mappings};
use super::branch_attempts::generate_attempt_id;
use super::tag_creation::compute_request_id;
use crate::deadline::Deadline;
use crate::http::*;
use crate::service::Call;

/// Holds two paths and a message, with escapes.
const BODY_BYTES_MAX: usize = 128 << 10;

pub fn parse_directory(text: &str) -> Result<FilePath> {
    FilePath::parse(text.strip_suffix('/').unwrap_or(text))
}

pub fn create_prefix(directory: &FilePath) -> PathPrefix {
    PathPrefix::from_folded(&format!("{}/", directory.get_folded()))
}

/// Creates the branch after its mapping of denials. Then it withdraws each mapping that has lost a race
/// for the destination: its own, or those whose nodes have failed meanwhile.
async fn create_mapped_branch(
    call: &Call,
    request: &BranchRequest,
    deadline: Deadline,
) -> Result<CreatedBranch> {
    let (node, attempt_id) = (&call.service.node, generate_attempt_id(&call.service.node));
    let BranchRequest { source, destination, .. } = request;
    let registration = register_branch(call, (source, destination), Some(&attempt_id), deadline);
    let (result, may_exist) = match tokio::join!(biased; node.prepare_branch(request.clone()), registration)
    {
        (Ok(prepared), Ok(())) => {
            let result =
                deadline.run_step("the decision on the branch", node.create_branch(prepared)).await;
            let is_unknown = |error: &Error| error.code == ErrorCode::OutcomeUnknown;
            let may_exist = result.as_ref().err().is_none_or(is_unknown);
            (result, may_exist)
        }
        (Err(error), _) | (_, Err(error)) => (Err(error), false),
    };
    let mapping =
        BranchMapping { source: source.to_string(), destination: destination.to_string() };
    let failed_ids = match result {
        Ok(_) => call.service.revocations.access.get_state().list_rival_attempts(&mapping),
        Err(_) => Vec::from_iter((!may_exist).then_some(attempt_id)),
    };
    if !failed_ids.is_empty() {
        // It continues after the reply if it is late.
        let (service, user) = (call.service.clone(), call.principal.get_user().to_owned());
        let withdrawal = tokio::spawn(withdraw_mappings(service, user, failed_ids));
        let _ = tokio::time::timeout_at(deadline.get_time(), join_task(withdrawal)).await;
    }
    result
}

pub async fn create_branch(call: &mut Call) -> HandlerResult {
    call.principal.check_write_any()?;
    let body: CreateBranchRequest = call.read_json(BODY_BYTES_MAX).await?;
    let header = ChangeHeader {
        idempotency_key: compute_request_id(call, &body).into(),
        author: call.principal.get_user().into(),
        message: body.message.into(),
        authored_time_us: None,
    };
    let request = BranchRequest {
        header,
        source: parse_directory(&body.source)?,
        number: body.number,
        destination: parse_directory(&body.destination)?,
        takes_newest: body.takes_newest,
    };
    request.validate()?;
    if !call.principal.identity.grant.admin {
        call.access.rule_set.policies.check_branch(&request.source, &request.destination)?;
    }
    call.principal.check_read_all(&create_prefix(&request.source))?;
    call.principal.check_write_all(&create_prefix(&request.destination))?;
    let deadline = Deadline::start();
    call.service.node.check_branch(&request).await?;
    let (branch, is_new) = create_mapped_branch(call, &request, deadline).await?;
    let reply = CreatedBranchReply { branch: branch.into(), is_new };
    Ok(create_json_response(StatusCode::CREATED, &reply))
}

pub async fn list_branches(call: &mut Call) -> HandlerResult {
    let prefix = PathPrefix::parse(&call.parse_query::<BranchesQuery>()?.prefix)?;
    call.principal.narrow_prefix(&prefix)?;
    let is_readable = |numbered: &NumberedBranch| {
        let destination = PathPrefix::from_folded(&numbered.branch.get_folded_destination());
        destination
            .intersect(&prefix)
            .is_some_and(|common| call.principal.can_read_under(common.as_str()))
    };
    let branches = call.service.node.list_branches(&prefix).await?.into_iter();
    reply_json(&BranchesReply { branches: branches.filter(is_readable).map(Into::into).collect() })
}
