//! The sequence of the tips that runs have begun to import to a prefix. A run keeps the earlier tips
//! on its main chain, so it saves the same changes as a run that is still importing one of them.
//!
//! A run that begins later cannot alter the order of an earlier one. So each run claims its tip and
//! its merged commits, and the first claim of a commit decides which of the two it is.

use std::collections::{BTreeSet, HashMap};

use deltastore_client::{Client, Result};
use deltastore_model::GIT_BRANCH_POINT_CLAIM;
use deltastore_workspace::CONCURRENT_REQUEST_COUNT;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::plan::Plan;

/// The most runs that may overlap.
const TIP_COUNT_MAX: u64 = 32;

/// The claims that the plan of one tip depends on.
#[derive(PartialEq)]
pub(super) struct TipClaims {
    /// The tip of the first run that claimed this one.
    pub claiming_tip: String,
    /// The latest tips, including `claiming_tip`.
    pub tips: BTreeSet<String>,
}

/// Returns the claims of `tip` as they are once it is registered. Only `is_registering` stores them,
/// so that a run that fails its checks has no effect on later ones.
pub(super) async fn fetch_tip_claims(
    client: &Client,
    prefix: &str,
    tip: &str,
    is_registering: bool,
) -> Result<TipClaims> {
    let claiming_tip = claim_commit(client, prefix, tip, is_registering.then_some(tip)).await?;
    let claiming_tip = claiming_tip.unwrap_or_else(|| tip.into());
    let claim_tip = async |index: u64, value: Option<&str>| {
        client.claim_value(prefix, &format!("import-{index}"), value).await
    };
    let (mut tip_count, mut stride) = (0, 1);
    while stride > 0 {
        (tip_count, stride) = match claim_tip(tip_count + stride - 1, None).await? {
            Some(_) => (tip_count + stride, stride * 2),
            None => (tip_count, stride / 2),
        };
    }
    let indexes = tip_count.saturating_sub(TIP_COUNT_MAX)..tip_count;
    let tips = try_join_all(indexes.map(|index| claim_tip(index, None))).await?;
    let mut tips = BTreeSet::from_iter(tips.into_iter().flatten());
    while is_registering && !tips.contains(&claiming_tip) {
        tips.extend(claim_tip(tip_count, Some(&claiming_tip)).await?);
        tip_count += 1;
    }
    tips.insert(claiming_tip.clone());
    Ok(TipClaims { claiming_tip, tips })
}

/// Claims `commit` for the run that imports `tip`, if any, and returns the tip of the first claim.
async fn claim_commit(
    client: &Client,
    prefix: &str,
    commit: &str,
    tip: Option<&str>,
) -> Result<Option<String>> {
    client.claim_value(prefix, &format!("import-commit-{commit}"), tip).await
}

/// Claims the merged commits of `plan`, and returns those that another run has claimed as its tip.
pub(super) async fn claim_merged_commits(client: &Client, plan: &Plan) -> Result<Vec<String>> {
    let Some(last) = plan.steps.last() else { return Ok(Vec::new()) };
    let find_tip = async |commit: &str| -> Result<_> {
        let tip = claim_commit(client, &plan.history.prefix, commit, Some(&last.commit.id)).await?;
        Ok(Vec::from_iter(tip.filter(|tip| tip == commit)))
    };
    let claims = stream::iter(plan.list_merged_commits()).map(find_tip);
    claims.buffered(CONCURRENT_REQUEST_COUNT).try_concat().await
}

/// Proposes each `Step::is_future` of `plan`, because the clocks of overlapping runs can disagree about it,
/// and adds the first proposals to `results`. Returns whether they are those of `plan`.
pub(super) async fn claim_future_commits(
    client: &Client,
    plan: &Plan,
    results: &mut HashMap<String, bool>,
) -> Result<bool> {
    let proposals = plan.list_remaining_steps().filter_map(|s| Some((&s.commit.id, s.is_future?)));
    let proposals = Vec::from_iter(proposals.filter(|(id, _)| !results.contains_key(*id)));
    let claim_result = async |&(id, is_future): &(&String, bool)| -> Result<_> {
        let (name, proposal) = (format!("import-future-{id}"), is_future.to_string());
        let value = client.claim_value(&plan.history.prefix, &name, Some(&proposal)).await?;
        Ok((id.clone(), value.as_deref() == Some("true")))
    };
    let claims = stream::iter(&proposals).map(claim_result).buffered(CONCURRENT_REQUEST_COUNT);
    results.extend(claims.try_collect::<Vec<_>>().await?);
    Ok(proposals.iter().all(|(id, is_future)| results[*id] == *is_future))
}

/// Proposes the branch point of `plan`, and returns the first one that a run has proposed for `prefix`.
pub(super) async fn claim_branch_point(
    client: &Client,
    prefix: &str,
    plan: Option<&Plan>,
) -> Result<Option<String>> {
    client.claim_value(prefix, GIT_BRANCH_POINT_CLAIM, plan.and_then(Plan::get_branch_point)).await
}
