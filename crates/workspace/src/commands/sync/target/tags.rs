//! A tag as a target.

use deltastore_client::{Error, Result, Tree};
use deltastore_model::fold_path;
use futures::{StreamExt, TryStreamExt, future, stream};

use super::{Baseline, Scope, Target, check_restores, read_tree};
use crate::remote::depot::Depot;
use crate::report::WorkspaceNumber;
use crate::selection::Selection;
use crate::state::State;
use crate::state::checkpoint::{Deviation, Deviations};
use crate::state::file::{HeadsByKey, has_content};
use crate::state::numbering::Numbering;
use crate::state::pins::Pin;

/// Leaves each file the one version that a tag has of it, and returns the files that had others.
pub fn select_tagged_heads(files: &mut HeadsByKey) -> Deviations {
    let mut deviations = Deviations::new();
    for (key, heads) in files.iter_mut().filter(|(_, heads)| heads.len() > 1) {
        let index = heads.iter().rposition(|head| head.base.value.is_some());
        *heads = vec![heads.swap_remove(index.unwrap_or(heads.len() - 1))];
        deviations.insert(key.clone(), Deviation::Tagged);
    }
    deviations
}

pub async fn fetch_tag(
    state: &State,
    depot: &Depot<'_>,
    scope: &Scope<'_>,
    known: Numbering,
    baseline: Option<Baseline>,
    (name, tree): (&str, &Tree),
) -> Result<Target> {
    let describe_error = || Error::InvalidReply(format!("the tree of tag={name:?} lacks its tag"));
    let reply = tree.tag.as_ref().ok_or_else(describe_error)?;
    let (tag, prefix) = (&reply.tag, fold_path(depot.prefix.as_str()));
    let tag_prefix = fold_path(&tag.prefix);
    let directory = tag_prefix.strip_prefix(&prefix).filter(|directory| !directory.is_empty());
    let convert_include = |included: &str| match prefix.starts_with(included) {
        true => Some(String::new()),
        false => Some(included.strip_prefix(&prefix)?.trim_end_matches('/').into()),
    };
    let covered: Selection =
        reply.includes.iter().filter_map(|path| convert_include(path)).collect();
    let selected = scope.selection.intersect(scope.included);
    let is_tag_partial =
        tag.is_partial && !selected.list_roots().all(|root| covered.contains(root));
    let tag_scope = match is_tag_partial {
        true => Some(covered),
        false => directory.map(|key| Selection::from_iter([key.trim_end_matches('/').into()])),
    };
    let is_numbered = tag.number.is_some() && tag_scope.is_none();
    let baseline = check_restores(depot, baseline.filter(|_| is_numbered)).await;
    let mut target = read_tree(state, depot, scope, baseline, tree).await?;
    target.position.take_if(|_| !is_numbered);
    if is_numbered {
        let keys = tree.overrides.values().map(|file| depot.prefix.get_key(&file.path));
        target.deviations = keys.map(|key| (key, Deviation::Tagged)).collect();
    }
    target.deviations.append(&mut select_tagged_heads(&mut target.heads));
    if let Some(covered) = tag_scope {
        let listing = stream::iter(target.listing.take()).flatten();
        let heads: HeadsByKey = listing.try_concat().await?;
        // The prefix of a tag need not end at a segment boundary.
        let others =
            heads.iter().filter(|(key, heads)| has_content(heads) && !covered.contains(key));
        target.tag_scope = Some(covered.add_keys(others.map(|(key, _)| key.clone())));
        target.listing = Some(stream::once(future::ok(heads)).boxed_local());
    }
    let is_whole_tree = is_numbered && tag.difference_count == 0 && scope.selection.is_all();
    let number = tag.number.filter(|_| is_whole_tree);
    Ok(Target {
        pin: Some(Pin::Tag(name.into())),
        is_partial: tree.is_partial,
        is_tag_partial,
        is_tag_ambiguous: !reply.other_manifests.is_empty(),
        numbering: Numbering {
            position: target
                .position
                .clone()
                .filter(|_| scope.selection.is_all())
                .or(known.position),
            number: WorkspaceNumber { number, has_later_changes: false },
            unnumbered: known.unnumbered,
        },
        ..target
    })
}
