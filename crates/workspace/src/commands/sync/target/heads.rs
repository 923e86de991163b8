//! The heads as a target, and which of their changes have numbers.

use std::collections::{BTreeSet, HashSet};

use deltastore_client::{DepotPosition, DepotState, Result, TreeSelector};
use deltastore_model::ChangeId;
use deltastore_model::api::{BATCH_ENTRY_COUNT_MAX, FeedPosition, PollRequest};

use super::{Baseline, Scope, Target, TargetRequest, check_restores, read_tree};
use crate::paths::find_common_prefix;
use crate::remote::depot::Depot;
use crate::state::State;
use crate::state::checkpoint::{Deviation, Deviations};
use crate::state::file::HeadsByKey;
use crate::state::numbering::{Numbering, collect_changes};

/// Makes `poll` read the changes since `baseline`, if that has the heads. One feed serves all
/// directories, so that it never shows a part of a change.
pub fn add_feed(
    poll: &mut PollRequest,
    depot: &Depot<'_>,
    &TargetRequest { selection, included, .. }: &TargetRequest,
    Baseline { checkpoint, deviations, .. }: &Baseline,
) {
    let Some(cursor) = checkpoint.cursor.clone() else { return };
    let scope = Scope { selection, included, readable: &checkpoint.scope };
    let (prefix, mut includes) = (scope.get_feed_prefix(), scope.list_prefixes());
    if includes.len() > BATCH_ENTRY_COUNT_MAX || includes == [&*prefix] {
        includes.clear();
    }
    let includes = includes.iter().map(|start| depot.prefix.join_key(start)).collect();
    poll.feeds.push(FeedPosition { prefix: depot.prefix.join_key(&prefix), includes, cursor });
    let later_ids = deviations.values().flat_map(|deviation| match deviation {
        Deviation::Later(ids) => &ids[..],
        _ => &[],
    });
    let ids = BTreeSet::from_iter(poll.unnumbered.iter().chain(later_ids).copied());
    poll.unnumbered = ids.into_iter().collect();
}

/// Returns `deviations` with those of `heads`, without the files that have only `numbered_ids`.
fn update_deviations(
    mut deviations: Deviations,
    heads: &HeadsByKey,
    numbered_ids: &HashSet<ChangeId>,
) -> Deviations {
    deviations.extend(heads.iter().map(|(key, heads)| {
        (key.clone(), Deviation::Later(heads.iter().filter_map(|head| head.change).collect()))
    }));
    deviations.retain(|_, deviation| {
        !matches!(deviation, Deviation::Later(ids) if ids.iter().all(|id| numbered_ids.contains(id)))
    });
    deviations
}

/// Returns at least the selected files whose heads changed since `baseline`, whose feed `polled` has.
pub async fn fetch_heads(
    state: &State,
    depot: &Depot<'_>,
    scope: &Scope<'_>,
    known: Numbering,
    baseline: Option<Baseline>,
    mut polled: DepotState,
) -> Result<Target> {
    let (Some(feed), Some(Baseline { checkpoint, deviations, .. })) =
        (polled.feeds.pop().flatten(), &baseline)
    else {
        return open_heads(state, depot, scope, known, baseline, polled.position).await;
    };
    let heads = depot.prefix.index_heads(&feed.files);
    let moved = deviations.iter().filter(|(_, deviation)| **deviation == Deviation::Moved);
    let moved_keys = HashSet::from_iter(moved.map(|(key, _)| key.clone()));
    // A feed that omits a moved file may come from a site that lacks the file's version.
    if !moved_keys.iter().all(|key| heads.contains_key(key)) {
        return open_heads(state, depot, scope, known, baseline, polled.position).await;
    }
    let numbered_ids = HashSet::from_iter(polled.numbered);
    let position = polled.position.filter(|_| scope.selection.is_all());
    let mut numbering = state.add_changes(known, &heads, &numbered_ids, position.clone())?;
    numbering.number.has_later_changes |= position.is_none() && !heads.is_empty();
    // Without an earlier number, the deviations of the files that the feed omits are unknown.
    let is_known = |position: &DepotPosition| match &checkpoint.position {
        Some(earlier) => earlier.number <= position.number,
        None => !numbering.number.has_later_changes,
    };
    Ok(Target {
        deviations: update_deviations(deviations.clone(), &heads, &numbered_ids),
        position: position.filter(is_known).or(checkpoint.position.clone()),
        cursor: Some(feed.feed_cursor),
        unconfirmed_keys: Some(moved_keys),
        is_fed: true,
        heads,
        numbering,
        ..Target::default()
    })
}

/// Reads the heads as a numbered tree and its overrides. `last` is the site's number before that.
async fn open_heads(
    state: &State,
    depot: &Depot<'_>,
    scope: &Scope<'_>,
    mut known: Numbering,
    baseline: Option<Baseline>,
    last: Option<DepotPosition>,
) -> Result<Target> {
    let prefixes = scope.list_prefixes();
    let prefix = depot.prefix.join_key(find_common_prefix(&prefixes));
    let (tree, baseline) = futures::join!(
        depot.cluster.open_tree(&prefix, &TreeSelector::Heads),
        check_restores(depot, baseline)
    );
    let tree = tree?;
    let positions = last.iter().chain([&tree.position]);
    let position = positions.max_by_key(|position| position.number).cloned();
    let included_number = position.as_ref().map(|position| position.number);
    let baseline = baseline.filter(|baseline| baseline.number <= included_number);
    let mut overrides = depot.prefix.index_heads(tree.overrides.values());
    overrides.retain(|key, _| scope.selection.contains(key) && scope.included.contains(key));
    let changes = collect_changes(&overrides);
    // After a failure, the changes count as later ones.
    let find_numbered = async {
        let unnumbered = Vec::from_iter(changes.keys().chain(&known.unnumbered).copied());
        let poll = depot.create_poll(position.clone());
        let poll = PollRequest { keeps_position: true, unnumbered, ..poll };
        match last.is_some() && !poll.unnumbered.is_empty() {
            true => depot.send_poll(&poll).await.map_or(Vec::new(), |reply| reply.numbered),
            false => Vec::new(),
        }
    };
    let (target, numbered) =
        futures::join!(read_tree(state, depot, scope, baseline, &tree), find_numbered);
    let (target, numbered_ids) = (target?, HashSet::from_iter(numbered));
    // A listing may predate the number of a tag, of `--change`, or of a sync at another site.
    if last.is_none() || included_number < known.number.number {
        known.number = Default::default();
    }
    let reported = position.clone().filter(|_| last.is_some() && scope.selection.is_all());
    // A change that has no head left precedes one that has.
    known.unnumbered.retain(|id| reported.is_none() || changes.contains_key(id));
    let mut numbering = state.add_changes(known, &overrides, &numbered_ids, reported.clone())?;
    numbering.number.has_later_changes |=
        reported.is_none() && (target.listing.is_some() || !target.heads.is_empty());
    let deviations = update_deviations(Deviations::new(), &overrides, &numbered_ids);
    Ok(Target { cursor: tree.feed_cursor, position, deviations, numbering, ..target })
}
