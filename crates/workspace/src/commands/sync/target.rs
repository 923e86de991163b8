//! Fetching the tree that a sync goes to: its difference from the checkpoint, or else a listing.
//!
//! One poll gives the token's rights, the state of the depot's log, and the changes since the
//! checkpoint's heads. It waits for no other site.

mod heads;
mod tags;

use std::collections::{BTreeSet, HashSet};

use deltastore_client::{
    ChangeSelector, DepotPosition, IncompleteTree, Result, Tree, TreeSelector, Version,
};
use deltastore_model::api::Continuity;
use futures::TryStreamExt;
use jiff::Timestamp;

use self::heads::{add_feed, fetch_heads};
use self::tags::{fetch_tag, select_tagged_heads};
use crate::paths::find_common_prefix;
use crate::remote::depot::Depot;
use crate::remote::rights::Rights;
use crate::remote::trees::{HeadStream, list_disjoint_prefixes};
use crate::remote::{CONCURRENT_REQUEST_COUNT, limit_wait};
use crate::report::WorkspaceNumber;
use crate::selection::Selection;
use crate::state::State;
use crate::state::checkpoint::{Checkpoint, Deviations};
use crate::state::file::HeadsByKey;
use crate::state::numbering::Numbering;
use crate::state::pins::Pin;
use crate::state::setting::InheritedFiles;

#[derive(Clone, Debug, Default, PartialEq)]
pub enum SyncTarget {
    #[default]
    Heads,
    Tag(String),
    Change(ChangeSelector),
    /// The tree at the last number whose time is at most this.
    Time(Timestamp),
}

pub struct TargetRequest<'a> {
    pub selection: &'a Selection,
    pub included: &'a Selection,
    pub target: &'a SyncTarget,
    /// Whether every file is needed, not only the difference from the checkpoint.
    pub needs_all_files: bool,
}

/// The paths that a sync reads.
pub struct Scope<'a> {
    pub selection: &'a Selection,
    pub included: &'a Selection,
    pub readable: &'a Selection,
}

impl Scope<'_> {
    pub fn get_visible(&self) -> Selection {
        self.included.intersect(self.readable)
    }

    /// Returns the prefixes of the roots of `paths` that are readable, disjoint and in order.
    fn list_readable_prefixes(&self, paths: &Selection) -> Vec<String> {
        let readable = Vec::from_iter(paths.list_roots().filter(|r| self.readable.intersects(r)));
        // The server explains why nothing is readable.
        match readable.is_empty() {
            true => list_disjoint_prefixes(paths.list_roots()),
            false => list_disjoint_prefixes(readable),
        }
    }

    /// Returns the prefix whose feed the workspace follows.
    fn get_feed_prefix(&self) -> String {
        find_common_prefix(&self.list_readable_prefixes(self.included)).into()
    }

    /// Returns the prefixes of the keys to fetch, disjoint and in order.
    fn list_prefixes(&self) -> Vec<String> {
        let selected = self.selection.intersect(self.included);
        match selected.list_roots().count() {
            _ if self.selection.is_all() => self.list_readable_prefixes(self.included),
            1..=CONCURRENT_REQUEST_COUNT => self.list_readable_prefixes(&selected),
            _ => vec![self.selection.get_common_prefix().into()],
        }
    }
}

/// A checkpoint that the cluster's history may still have.
pub struct Baseline {
    checkpoint: Checkpoint,
    /// Those of the selected files.
    deviations: Deviations,
    /// `Checkpoint::position`, if the log is known to have it.
    number: Option<u64>,
}

impl Baseline {
    fn read(state: &State, selection: &Selection) -> Result<Option<Self>> {
        let Some(checkpoint) = state.get_checkpoint()? else { return Ok(None) };
        let deviations = state.list_deviations(&selection.intersect(&checkpoint.scope))?;
        Ok(Some(Self { checkpoint, deviations, number: None }))
    }

    /// Returns the baseline of `scope`, if the reply to a poll of `known` leaves one.
    fn confirm(self, scope: &Scope, known: &Numbering, continuity: Continuity) -> Option<Self> {
        let Checkpoint { position, scope: previous_scope, .. } = &self.checkpoint;
        let is_intact = continuity == Continuity::Intact && *position == known.position;
        let number = position.as_ref().filter(|_| is_intact).map(|position| position.number);
        (continuity != Continuity::Broken && *previous_scope == scope.get_visible())
            .then_some(Self { number, ..self })
    }
}

#[derive(Default)]
pub struct Target {
    /// With `listing`, it is empty until that is read. Otherwise, it has the files that may differ from
    /// the checkpoint.
    pub heads: HeadsByKey,
    /// Every file, if there is no difference from the checkpoint to fetch.
    pub listing: Option<HeadStream>,
    /// For a difference, the files whose versions the cluster may lack, although the checkpoint covers them.
    pub unconfirmed_keys: Option<HashSet<String>>,
    /// Whether the feed has continued from the checkpoint, so that no synced version is lost.
    pub is_fed: bool,
    /// For the next checkpoint.
    pub cursor: Option<String>,
    pub position: Option<DepotPosition>,
    pub deviations: Deviations,
    /// What the workspace knows of the log once it has this tree.
    pub numbering: Numbering,
    pub is_tag_ambiguous: bool,
    pub is_tag_partial: bool,
    pub pin: Option<Pin>,
    /// The part of the workspace that a partial tag, or one of a subdirectory, covers.
    pub tag_scope: Option<Selection>,
    /// Whether the token's rights hide, or may hide, selected files.
    pub is_partial: bool,
    pub readable: Selection,
    pub incomplete_change: Option<IncompleteTree>,
    /// Whether the log no longer has the position that the last sync saw.
    pub is_restored: bool,
    /// The heads of `Depot::list_inherited_paths`: at the number of a pinned tree, or else the latest.
    pub inherited_heads: Vec<Option<Vec<Version>>>,
    /// The result of `Depot::fetch_hidden_files` for the same tree; `None` if the token may read the
    /// whole depot.
    pub hidden_files: Option<InheritedFiles>,
}

impl Target {
    /// Reduces a part of the listing to the versions that this target has.
    pub fn select_heads(&mut self, files: &mut HeadsByKey) {
        if let Some(Pin::Tag(_)) = self.pin {
            self.deviations.extend(select_tagged_heads(files));
        }
    }

    /// Returns the part of `selection` that this target describes.
    pub fn select_covered(&self, selection: &Selection) -> Selection {
        self.tag_scope.as_ref().unwrap_or(selection).intersect(selection)
    }
}

/// Returns the files of `tree`: their difference from `baseline`, if that has a number.
async fn read_tree(
    state: &State,
    depot: &Depot<'_>,
    scope: &Scope<'_>,
    baseline: Option<Baseline>,
    tree: &Tree,
) -> Result<Target> {
    let (prefixes, position) = (scope.list_prefixes(), Some(tree.position.clone()));
    let Some(Baseline { number: Some(number), deviations, .. }) = baseline else {
        let listing = Some(depot.stream_heads(tree, &prefixes));
        return Ok(Target { listing, position, ..Target::default() });
    };
    // The heads that the state has of these files may be others, or in another order.
    let marked = state.list_marked_files(&scope.selection.intersect(&scope.get_visible()))?;
    let unconfirmed_keys = HashSet::from_iter(deviations.into_keys());
    let keys =
        BTreeSet::from_iter(unconfirmed_keys.iter().chain(marked.iter().map(|file| &file.0)));
    let heads = depot.list_changed_heads((number, keys), tree, &prefixes).await?;
    Ok(Target { heads, unconfirmed_keys: Some(unconfirmed_keys), position, ..Target::default() })
}

/// Returns `baseline`, unless a restore has kept the log without all of its versions.
async fn check_restores(depot: &Depot<'_>, baseline: Option<Baseline>) -> Option<Baseline> {
    let baseline = baseline.filter(|baseline| baseline.number.is_some())?;
    (!limit_wait(depot.fetch_losses()).await.ok()?.is_partially_restored).then_some(baseline)
}

/// What a target needs besides the poll, and can fetch at the same time.
enum Resolved<'a> {
    Heads,
    Tag(&'a str, Box<Tree>),
    Position(DepotPosition),
}

async fn resolve_target<'a>(depot: &Depot<'_>, target: &'a SyncTarget) -> Result<Resolved<'a>> {
    let (cluster, prefix) = (depot.cluster, depot.prefix.as_str());
    Ok(match target {
        SyncTarget::Heads => Resolved::Heads,
        SyncTarget::Tag(name) => {
            let tree = cluster.open_tree(prefix, &TreeSelector::Tag(name.clone())).await?;
            Resolved::Tag(name, tree.into())
        }
        SyncTarget::Change(change) => {
            Resolved::Position(cluster.get_position(prefix, change.clone()).await?)
        }
        SyncTarget::Time(time) => Resolved::Position(cluster.get_position_at(prefix, *time).await?),
    })
}

/// Like `open_target`, with the whole listing in `Target::heads`.
pub async fn fetch_target(
    state: &State,
    depot: &Depot<'_>,
    request: &TargetRequest<'_>,
) -> Result<Target> {
    let mut target = open_target(state, depot, request).await?;
    if let Some(listing) = target.listing.take() {
        let mut heads = listing.try_concat().await?;
        target.select_heads(&mut heads);
        target.heads = heads;
    }
    Ok(target)
}

pub async fn open_target(
    state: &State,
    depot: &Depot<'_>,
    request: &TargetRequest<'_>,
) -> Result<Target> {
    let TargetRequest { selection, included, target, needs_all_files } = *request;
    let mut known = state.get_numbering()?;
    let baseline = if needs_all_files { None } else { Baseline::read(state, selection)? };
    let mut poll = depot.create_poll(known.position.clone());
    poll.paths = depot.list_inherited_paths(included);
    if *target == SyncTarget::Heads {
        poll.unnumbered = known.unnumbered.clone();
        baseline.iter().for_each(|baseline| add_feed(&mut poll, depot, request, baseline));
    }
    let (mut polled, resolved) =
        futures::try_join!(depot.send_poll(&poll), resolve_target(depot, target))?;
    let mut inherited_heads = std::mem::take(&mut polled.heads);
    let Rights { readable, reads_depot, .. } = Rights::new(&depot.prefix, polled.identity.clone());
    let is_restored = polled.continuity == Continuity::Broken;
    let scope = &Scope { selection, included, readable: &readable };
    let baseline = baseline.and_then(|baseline| baseline.confirm(scope, &known, polled.continuity));
    if is_restored {
        known.number = Default::default();
    }
    let tree_number = match &resolved {
        Resolved::Heads => None,
        Resolved::Tag(_, tree) => Some(tree.position.number),
        Resolved::Position(position) => Some(position.number),
    };
    let read_inherited_heads = async {
        match tree_number.filter(|_| selection.is_all()) {
            Some(number) => depot.read_visible_heads_at(&poll.paths, number).await,
            None => Ok(Vec::new()),
        }
    };
    let fetch_files = async {
        Ok(match resolved {
            Resolved::Heads => fetch_heads(state, depot, scope, known, baseline, polled).await?,
            Resolved::Tag(name, tree) => {
                fetch_tag(state, depot, scope, known, baseline, (name, &tree)).await?
            }
            Resolved::Position(position) => {
                let (prefix, number) = (depot.prefix.as_str(), position.number);
                let tree = &Tree { position: position.clone(), ..Tree::at_number(prefix, number) };
                // A sync of a part leaves the position by which the next poll confirms the checkpoint.
                let keeps_position =
                    !selection.is_all() && baseline.as_ref().is_some_and(|b| b.number.is_some());
                let position = if keeps_position { known.position.clone() } else { Some(position) };
                let (incomplete_change, files) = futures::try_join!(
                    depot.cluster.find_incomplete_change(prefix, number),
                    read_tree(state, depot, scope, baseline, tree)
                )?;
                let pin = Some(Pin::Change(number));
                let number = selection.is_all().then_some(number);
                let number = WorkspaceNumber { number, has_later_changes: false };
                let numbering = Numbering { position, number, ..known };
                Target { numbering, pin, incomplete_change, ..files }
            }
        })
    };
    let (fetched, numbered_heads) = futures::try_join!(fetch_files, read_inherited_heads)?;
    let number = fetched.numbering.number.number.filter(|_| fetched.pin.is_some());
    if number.is_some() {
        inherited_heads = numbered_heads.into_iter().map(Some).collect();
    }
    let hidden_files = match reads_depot {
        true => None,
        false => Some(depot.fetch_hidden_files(number.map(Pin::Change).as_ref()).await?),
    };
    let selected = selection.intersect(included);
    let is_partial = selected.intersect(&readable) != selected
        && (fetched.is_partial || !matches!(target, SyncTarget::Tag(_)));
    Ok(Target { is_partial, readable, is_restored, inherited_heads, hidden_files, ..fetched })
}

/// Returns the included files of the tree at `number`, or else at this site's last number, if it has
/// one. Only `heads`, `listing`, `position` and `readable` are set.
pub async fn open_numbered_tree(
    state: &State,
    depot: &Depot<'_>,
    number: Option<u64>,
) -> Result<Target> {
    let (known, selection) = (state.get_numbering()?, &Selection::select_all());
    let polled = depot.send_poll(&depot.create_poll(known.position.clone())).await?;
    let readable = Rights::new(&depot.prefix, polled.identity).readable;
    let scope = &Scope { selection, included: &state.get_included()?, readable: &readable };
    let baseline = Baseline::read(state, selection)?;
    let baseline = baseline.and_then(|baseline| baseline.confirm(scope, &known, polled.continuity));
    let last_number = polled.position.or(known.position).map(|position| position.number);
    let tree = &Tree::at_number(depot.prefix.as_str(), number.or(last_number).unwrap_or(0));
    let target =
        read_tree(state, depot, scope, check_restores(depot, baseline).await, tree).await?;
    Ok(Target { readable, ..target })
}
