//! Status, membership, upgrades, inspection and verification.

use bytes::Bytes;
use deltastore_cluster::{HolderChains, Inspection, SiteCheck};
use deltastore_model::api::*;
use deltastore_model::{ErrorCode, Layout, Result, Version};
use futures::{StreamExt, stream};
use hyper::StatusCode;

use super::batches::{BATCH_JSON_BYTES_MAX, check_batch_size, look_up_versions};
use super::disclosure::Viewer;
use crate::http::*;
use crate::service::{Call, Service};
use crate::tags::TagName;

pub const ADMINISTRATION_BODY_BYTES_MAX: usize = 1 << 20;
const CONCURRENT_VERIFICATION_COUNT: usize = 16;
const HIDDEN_NODE_NAME: &str = "(hidden)";

/// Returns this node's status. It is ready only once it can also check tokens.
pub fn describe_node(service: &Service) -> StatusReply {
    let mut status = service.node.get_status();
    if !service.revocations.is_loaded() {
        status.state = Readiness::CatchingUp;
    }
    status
}

fn hide_unreadable_paths(call: &Call, mut status: StatusReply) -> StatusReply {
    status.lost_paths.retain(|path| call.principal.can_read(path));
    status
}

pub async fn get_status(call: &mut Call) -> HandlerResult {
    call.principal.check_status()?;
    reply_json(&hide_unreadable_paths(call, describe_node(&call.service)))
}

pub fn check_health(service: &Service) -> HandlerResult {
    service.node.check_membership()?;
    if describe_node(service).state != Readiness::Ready {
        Err(ErrorCode::Unavailable.with_message("this node is catching up; see /v1/status"))?;
    }
    Ok(create_response(StatusCode::OK, "text/plain", Bytes::from_static(b"ready\n")))
}

fn reply_layout(call: &Call, layout: &Layout) -> HandlerResult {
    let (name, site) = (call.service.name.clone(), call.service.node.get_site_name().clone());
    reply_json(&LayoutReply { name, site, layout: layout.clone() })
}

pub async fn get_layout(call: &mut Call) -> HandlerResult {
    reply_layout(call, &call.service.node.get_layout())
}

pub async fn get_cluster_status(call: &mut Call) -> HandlerResult {
    call.principal.check_status()?;
    // Unlike the other monitoring requests, this one waits for other nodes.
    call.permit.reserve_memory(64 << 10)?;
    let node = &call.service.node;
    let reports = node.get_cluster_status().await.into_iter().map(|(name, result)| NodeReport {
        name,
        failure: result.as_ref().err().map(|error| error.clone().into()),
        status: result.ok().map(|status| hide_unreadable_paths(call, status)),
    });
    let nodes = reports.collect();
    reply_json(&ClusterReply { layout: (*node.get_layout()).clone(), nodes })
}

pub async fn measure_lag(call: &mut Call) -> HandlerResult {
    call.principal.check_status()?;
    call.permit.reserve_memory(64 << 10)?;
    let node = &call.service.node;
    let lag_ms = node.measure_lag().await.as_millis() as u64;
    reply_json(&LagReply { site: node.get_site_name().clone(), lag_ms })
}

pub async fn change_membership(call: &mut Call) -> HandlerResult {
    let MembershipQuery { epoch } = call.parse_query()?;
    let change: MembershipChange = call.read_json(ADMINISTRATION_BODY_BYTES_MAX).await?;
    let Service { node, revocations, .. } = &*call.service;
    match &change {
        MembershipChange::MarkLost { site, .. } => {
            revocations.load_without_site(node, site, &call.principal).await?
        }
        _ => revocations.wait_until_loaded(node).await?,
    }
    revocations.check_token(node, &call.principal)?;
    tracing::info!(user = ?call.principal.get_user(), ?change, "changing the membership");
    let layout = call.service.node.change_membership_since(change, epoch).await?;
    reply_layout(call, &layout)
}

pub async fn list_binaries(call: &mut Call) -> HandlerResult {
    reply_json(&BinariesReply {
        nodes: call.service.node.get_upgrade_relay().list_binaries().await,
    })
}

pub async fn restart_nodes(call: &mut Call) -> HandlerResult {
    let RestartRequest { nodes } = call.read_json(ADMINISTRATION_BODY_BYTES_MAX).await?;
    tracing::info!(user = ?call.principal.get_user(), node_count = nodes.len(), "restarting nodes");
    call.service.node.get_upgrade_relay().restart_nodes(&nodes).await;
    Ok(create_empty_response())
}

pub async fn inspect_file(call: &mut Call) -> HandlerResult {
    let path = call.get_readable_path()?;
    let Inspection { holders, failed_nodes } = call.service.node.inspect_file(&path).await?;
    let viewer = Viewer::new(call);
    let may_name = &viewer.create_content_filter(&path).await?;
    let names_holders = viewer.may_name_holders(&path).await?;
    let holders = holders.into_iter().map(|HolderChains { site, node, contents }| HolderDocument {
        site,
        node: if names_holders { node } else { HIDDEN_NODE_NAME.into() },
        contents: (contents.into_iter().filter(|info| may_name(&info.content.hash)))
            .map(|info| viewer.describe_content(info))
            .collect(),
    });
    reply_json(&InspectReply {
        holders: holders.collect(),
        failed_nodes: Vec::from_iter(failed_nodes),
    })
}

fn describe_check(check: SiteCheck, viewer: &Viewer) -> SiteResult {
    let failure = check.result.as_ref().err().map(|error| error.clone().into());
    SiteResult {
        site: check.site,
        content: check.result.ok().map(|info| viewer.describe_content(info)),
        failure,
    }
}

async fn verify_version(
    call: &Call,
    reference: VersionReference,
    version: Result<Version>,
) -> VerifyResult {
    let checks = match &version {
        Ok(version) => call.service.node.verify_version(version).await,
        Err(_) => Vec::new(),
    };
    let (failure, viewer) = (version.err().map(Into::into), Viewer::new(call));
    let sites = checks.into_iter().map(|check| describe_check(check, &viewer));
    VerifyResult { path: reference.path, id: reference.id, failure, sites: sites.collect() }
}

/// Verifies every stored manifest of the tag `name`.
async fn verify_tag(call: &Call, name: &str) -> Result<VerifyResult> {
    let (node, viewer, name) = (&call.service.node, Viewer::new(call), TagName::parse(name)?);
    let mut candidates = name.list_candidates(node).await?;
    let owner = name.select_owner(node, &candidates).await?;
    owner.check_visible(node, &call.principal).await?;
    let (id, mut sites) = (owner.0.id, Vec::new());
    candidates.retain(|candidate| candidate.0.id != id);
    candidates.push(owner);
    // A manifest's hash and size depend on hidden files.
    if viewer.is_unrestricted {
        for tag in candidates {
            let checks = node.verify_version(&tag.0).await;
            sites.extend(checks.into_iter().map(|check| describe_check(check, &viewer)));
        }
    }
    Ok(VerifyResult { path: name.as_str().into(), id, failure: None, sites })
}

pub async fn verify_versions(call: &mut Call) -> HandlerResult {
    let request: VerifyRequest = call.read_json(BATCH_JSON_BYTES_MAX).await?;
    check_batch_size(request.versions.len() + request.tags.len())?;
    let references: Vec<_> =
        request.versions.iter().map(|entry| (&*entry.path, entry.id)).collect();
    let versions = look_up_versions(call, references.into_iter()).await;
    let verifications: Vec<_> = (request.versions.into_iter().zip(versions))
        .map(|(reference, version)| verify_version(call, reference, version))
        .collect();
    let results = stream::iter(verifications).buffered(CONCURRENT_VERIFICATION_COUNT);
    let mut results: Vec<_> = results.collect().await;
    for name in &request.tags {
        results.push(verify_tag(call, name).await?);
    }
    reply_json(&VerifyReply { results })
}

pub async fn verify_catalogs(call: &mut Call) -> HandlerResult {
    let request: VerifyCatalogsRequest = call.read_json(ADMINISTRATION_BODY_BYTES_MAX).await?;
    let results = call.service.node.verify_catalogs(request.cursors).await?;
    reply_json(&VerifyCatalogsReply { results })
}
