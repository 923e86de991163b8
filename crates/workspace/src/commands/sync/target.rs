//! Fetching the tree that a sync goes to: all of it, or its difference from the checkpoint.
//!
//! One poll gives the token's rights, the state of the depot's log, and the changes since the
//! checkpoint. It waits for no other site.

use std::collections::HashSet;

use deltastore_client::{
    ChangeSelector, DepotPosition, DepotState, Error, IncompleteTree, Result, Tag, Version,
    ignore_error,
};
use deltastore_model::api::{Continuity, FeedPosition, PollRequest};
use deltastore_model::limits::PREDECESSOR_COUNT_MAX;
use deltastore_model::{ChangeId, ErrorCode, FilePath, fold_path};
use futures::future::try_join_all;
use jiff::Timestamp;

use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::remote::map_concurrently;
use crate::remote::rights::Rights;
use crate::report::WorkspaceNumber;
use crate::selection::Selection;
use crate::state::State;
use crate::state::file::{Base, FileValue, Head, HeadsByKey};
use crate::state::numbering::{Checkpoint, Numbering, collect_changes};
use crate::state::pins::Pin;
use crate::state::setting::InheritedFiles;

/// Separate directories are read again until none changes, at most this often.
const FEED_ROUND_COUNT_MAX: usize = 8;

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

    /// Returns the directories that have a feed cursor each.
    fn list_roots(&self) -> Vec<&str> {
        let roots = self.included.list_roots();
        let readable: Vec<_> = roots.filter(|root| self.readable.intersects(root)).collect();
        // The server explains why nothing is readable.
        if readable.is_empty() { self.included.list_roots().collect() } else { readable }
    }
}

#[derive(Default)]
pub struct Target {
    pub heads: HeadsByKey,
    /// The checkpoint that `heads` is the difference from, or `None` if it has every file.
    pub checkpoint: Option<Checkpoint>,
    /// The feed cursors of the heads, for the next checkpoint.
    pub cursors: Vec<String>,
    /// What the workspace knows of the log once it has this tree.
    pub numbering: Numbering,
    /// Whether the position of `numbering` was read for this tree.
    pub has_number: bool,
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
    /// Returns whether the heads may have unnumbered changes that a truncated `numbering` lacks. Only a
    /// complete listing finds those again, so there must be no checkpoint.
    pub fn may_omit_changes(&self) -> bool {
        self.pin.is_none() && self.numbering.unnumbered.len() >= PREDECESSOR_COUNT_MAX
    }

    /// Returns the part of `selection` that this target describes.
    pub fn select_covered(&self, selection: &Selection) -> Selection {
        self.tag_scope.as_ref().unwrap_or(selection).intersect(selection)
    }
}

fn create_poll(
    depot: &Depot<'_>,
    position: Option<DepotPosition>,
    roots: &[&str],
    cursors: &[String],
) -> PollRequest {
    let create_feed = |(root, cursor): (&&str, &String)| FeedPosition {
        prefix: depot.prefix.join_key(root),
        cursor: cursor.clone(),
    };
    let feeds = roots
        .iter()
        .zip(cursors)
        .filter(|_| roots.len() == cursors.len())
        .map(create_feed)
        .collect();
    PollRequest { prefix: depot.prefix.as_str().into(), position, feeds, ..Default::default() }
}

/// What a target needs besides the poll, and can fetch at the same time.
enum Resolved<'a> {
    Heads,
    Tag(&'a str, Box<Tag>),
    Position(DepotPosition),
}

async fn resolve_target<'a>(
    depot: &Depot<'_>,
    request: &TargetRequest<'a>,
) -> Result<Resolved<'a>> {
    let (cluster, prefix) = (depot.cluster, depot.prefix.as_str());
    Ok(match request.target {
        SyncTarget::Heads => Resolved::Heads,
        SyncTarget::Tag(name) => {
            let selected = depot
                .prefix
                .join_key(request.selection.intersect(request.included).get_common_prefix());
            Resolved::Tag(name, cluster.get_tag_under(name, &selected).await?.into())
        }
        SyncTarget::Change(change) => {
            Resolved::Position(cluster.get_position(prefix, change.clone()).await?)
        }
        SyncTarget::Time(time) => Resolved::Position(cluster.get_position_at(prefix, *time).await?),
    })
}

pub async fn fetch_target(
    state: &State,
    depot: &Depot<'_>,
    request: &TargetRequest<'_>,
) -> Result<Target> {
    let TargetRequest { selection, included, target, needs_all_files } = *request;
    let (mut known, checkpoint) =
        (state.get_numbering()?, state.get_checkpoint()?.filter(|_| !needs_all_files));
    let mut poll = match checkpoint.as_ref().filter(|_| *target == SyncTarget::Heads) {
        Some(Checkpoint { scope: readable, cursors, .. }) => create_poll(
            depot,
            known.position.clone(),
            &Scope { selection, included, readable }.list_roots(),
            cursors,
        ),
        None => create_poll(depot, known.position.clone(), &[], &[]),
    };
    poll.unnumbered = known.unnumbered.clone();
    poll.paths = depot.list_inherited_paths(included);
    let (mut polled, resolved) =
        futures::try_join!(depot.cluster.poll_depot(&poll), resolve_target(depot, request))?;
    let mut inherited_heads = std::mem::take(&mut polled.heads);
    let Rights { readable, reads_depot, .. } = Rights::new(&depot.prefix, polled.identity.clone());
    let is_restored = polled.continuity == Continuity::Broken;
    let scope = &Scope { selection, included, readable: &readable };
    let checkpoint =
        checkpoint.filter(|checkpoint| !is_restored && checkpoint.scope == scope.get_visible());
    if is_restored {
        known.number = Default::default();
    }
    let fetched = match resolved {
        Resolved::Heads => fetch_heads(state, depot, scope, known, checkpoint, polled).await?,
        Resolved::Tag(name, tag) => convert_tag(&depot.prefix, scope, known, name, *tag)?,
        Resolved::Position(position) => {
            let is_intact = |checkpoint: &Checkpoint| {
                polled.continuity == Continuity::Intact
                    && checkpoint.position.is_some()
                    && checkpoint.position == known.position
            };
            let incomplete =
                depot.cluster.find_incomplete_change(depot.prefix.as_str(), position.number);
            let tree = fetch_tree(state, depot, scope, checkpoint.filter(is_intact), position);
            let (incomplete, tree) = futures::try_join!(incomplete, tree)?;
            Target { incomplete_change: incomplete, ..tree }
        }
    };
    let number = fetched.numbering.number.number.filter(|_| fetched.pin.is_some());
    if let Some(number) = number {
        inherited_heads = fetch_inherited_heads(depot, &poll.paths, number).await?;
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

/// Returns the heads of the server `paths` in the tree at `number`. An unreadable path has none.
async fn fetch_inherited_heads(
    depot: &Depot<'_>,
    paths: &[String],
    number: u64,
) -> Result<Vec<Option<Vec<Version>>>> {
    let fetch_heads = async |path: &String| {
        let heads = depot.cluster.get_heads_at(&FilePath::parse(path)?, number).await;
        Ok(Some(ignore_error(heads, ErrorCode::Forbidden)?.unwrap_or_default()))
    };
    map_concurrently(paths, fetch_heads).await
}

/// Returns the tree at `position`, or its difference from the checkpoint.
async fn fetch_tree(
    state: &State,
    depot: &Depot<'_>,
    scope: &Scope<'_>,
    checkpoint: Option<Checkpoint>,
    position: DepotPosition,
) -> Result<Target> {
    let (start, number) = (
        checkpoint.as_ref().and_then(|checkpoint| Some(checkpoint.position.as_ref()?.number)),
        position.number,
    );
    let roots = match scope.selection.is_all() {
        true => scope.list_roots(),
        false => vec![scope.selection.get_common_prefix()],
    };
    let read_root = async |root| depot.read_tree(root, start, number).await;
    let mut heads: HeadsByKey =
        map_concurrently(roots, read_root).await?.into_iter().flatten().collect();
    if let Some(checkpoint) = &checkpoint {
        // The heads that the state has of these files may be others, or in another order.
        let marked = match checkpoint.cursors.is_empty() {
            true => Vec::new(),
            false => state.list_marked_files(scope.selection)?,
        };
        let keys = checkpoint.moved_keys.iter().chain(marked.iter().map(|(key, _)| key));
        let read_file =
            async |key: &String| Ok((key.clone(), depot.read_heads_at(key, number).await?));
        heads.extend(
            map_concurrently(keys.filter(|key| scope.readable.contains(key)), read_file).await?,
        );
    }
    let numbering = Numbering {
        position: Some(position),
        number: WorkspaceNumber {
            number: scope.selection.is_all().then_some(number),
            has_later_changes: false,
        },
        ..state.get_numbering()?
    };
    let pin = Some(Pin::Change(number));
    Ok(Target { heads, checkpoint, numbering, has_number: true, pin, ..Target::default() })
}

fn create_inconsistency_error() -> Error {
    let message = "the included directories changed during every attempt to read them together; \
                   run the command again, or use --change";
    ErrorCode::Unavailable.with_message(message).into()
}

/// The heads that a sync has read so far, and which of their changes are numbered up to `position`.
struct HeadReader<'a> {
    depot: &'a Depot<'a>,
    roots: Vec<&'a str>,
    position: Option<DepotPosition>,
    heads: HeadsByKey,
    numbered_ids: HashSet<ChangeId>,
}

impl HeadReader<'_> {
    async fn poll_again(
        &self,
        cursors: &[String],
        unnumbered: Vec<ChangeId>,
    ) -> Result<DepotState> {
        let poll = create_poll(self.depot, self.position.clone(), &self.roots, cursors);
        self.depot
            .cluster
            .poll_depot(&PollRequest { keeps_position: true, unnumbered, ..poll })
            .await
    }

    /// Adds the feeds of `polled`, and returns their cursors, or `None` if the server refuses one.
    async fn read_feeds(&mut self, mut polled: DepotState) -> Result<Option<Vec<String>>> {
        for _ in 0..FEED_ROUND_COUNT_MAX {
            self.numbered_ids.extend(polled.numbered);
            let feeds: Option<Vec<_>> = polled.feeds.into_iter().collect();
            let Some(feeds) = feeds.filter(|feeds| feeds.len() == self.roots.len()) else {
                return Ok(None);
            };
            feeds.iter().for_each(|feed| {
                self.heads.append(&mut self.depot.prefix.index_heads(&feed.files))
            });
            // One change may span directories, whose feeds were read at different moments.
            let is_consistent = feeds.len() == 1 || feeds.iter().all(|feed| feed.files.is_empty());
            let cursors = Vec::from_iter(feeds.into_iter().map(|feed| feed.feed_cursor));
            if is_consistent {
                return Ok(Some(cursors));
            }
            polled = self.poll_again(&cursors, Vec::new()).await?;
        }
        Err(create_inconsistency_error())
    }

    fn list_change_ids(&self) -> Vec<ChangeId> {
        collect_changes(&self.heads).into_keys().filter(|_| self.position.is_some()).collect()
    }

    /// Asks which changes of the heads are numbered. After a failure, they count as later ones.
    async fn find_numbered_changes(&mut self) {
        let ids = self.list_change_ids();
        if !ids.is_empty() {
            let polled = self.poll_again(&[], ids).await;
            self.numbered_ids.extend(polled.into_iter().flat_map(|polled| polled.numbered));
        }
    }

    /// Replaces the heads with a listing of each root, and returns their feed cursors, if any are valid.
    async fn list_roots(&mut self) -> Result<Vec<String>> {
        for round in 0..FEED_ROUND_COUNT_MAX {
            let listings =
                try_join_all(self.roots.iter().map(|root| self.depot.list_heads(root))).await?;
            let cursors = Vec::from_iter(listings.iter().filter_map(|(_, cursor)| cursor.clone()));
            let heads = listings.into_iter().flat_map(|(heads, _)| heads).collect();
            let is_unchanged = std::mem::replace(&mut self.heads, heads) == self.heads && round > 0;
            if self.roots.len() == 1 {
                self.find_numbered_changes().await;
                return Ok(cursors);
            }
            let polled = self.poll_again(&cursors, self.list_change_ids()).await?;
            match self.read_feeds(polled).await? {
                Some(cursors) => return Ok(cursors),
                // Two equal rounds show that no change arrived between the listings.
                None if is_unchanged => return Ok(Vec::new()),
                None => {}
            }
        }
        Err(create_inconsistency_error())
    }
}

/// Returns at least the selected files whose heads changed since `checkpoint`, whose feeds `polled` has.
async fn fetch_heads(
    state: &State,
    depot: &Depot<'_>,
    scope: &Scope<'_>,
    mut known: Numbering,
    checkpoint: Option<Checkpoint>,
    polled: DepotState,
) -> Result<Target> {
    let position = polled.position.clone();
    let included_number = polled.position.as_ref().map(|position| position.number);
    let numbered_ids = polled.numbered.iter().copied().collect();
    let mut reader = HeadReader {
        depot,
        roots: scope.list_roots(),
        position,
        heads: HeadsByKey::new(),
        numbered_ids,
    };
    let cursors = if checkpoint.is_some() { reader.read_feeds(polled).await? } else { None };
    // A feed that omits a moved file comes from a site that lacks the file's version.
    let fed = checkpoint.zip(cursors).filter(|(checkpoint, _)| {
        checkpoint.moved_keys.iter().all(|key| reader.heads.contains_key(key))
    });
    let (checkpoint, cursors) = match fed {
        Some((checkpoint, cursors)) => (Some(checkpoint), cursors),
        None if scope.selection.is_all() => (None, reader.list_roots().await?),
        None => {
            reader.heads = depot.list_heads(scope.selection.get_common_prefix()).await?.0;
            let change_count = collect_changes(&reader.heads).len() + known.unnumbered.len();
            if change_count > PREDECESSOR_COUNT_MAX {
                reader.find_numbered_changes().await;
            }
            (None, Vec::new())
        }
    };
    let HeadReader { position, heads, numbered_ids, .. } = reader;
    let position = position.filter(|_| scope.selection.is_all());
    let (fetched, has_number) = (collect_changes(&heads), position.is_some());
    // A listing may predate the number of a tag, of `--change`, or of a sync at another site.
    if checkpoint.is_none() && included_number < known.number.number {
        known.number = Default::default();
    }
    // A change that has no head left precedes one that has.
    known.unnumbered.retain(|id| !has_number || checkpoint.is_some() || fetched.contains_key(id));
    let numbering = state.add_changes(known, &heads, &numbered_ids, position)?;
    Ok(Target { heads, checkpoint, cursors, numbering, has_number, ..Target::default() })
}

fn convert_tag(
    workspace_prefix: &Prefix,
    scope: &Scope<'_>,
    known: Numbering,
    name: &str,
    reply: Tag,
) -> Result<Target> {
    let (tag, prefix) = (reply.tag, fold_path(workspace_prefix.as_str()));
    let tag_prefix = fold_path(&tag.prefix);
    if !prefix.starts_with(&tag_prefix) && !tag_prefix.starts_with(&prefix) {
        return Err(Error::Workspace(format!(
            "tag={name:?} has prefix={tag_prefix:?}, which is outside the workspace's \
             prefix={prefix:?}"
        )));
    }
    let mut heads = HeadsByKey::new();
    for entry in reply.entries {
        let value = Some(FileValue::new(entry.hash, entry.size, &entry.attributes));
        let head = Head {
            base: Base { id: entry.id, storage_key: entry.storage_key, value, file_id: None },
            path: workspace_prefix.get_relative_path(&entry.path).into(),
            author: tag.author.clone(),
            site: tag.site.to_string(),
            time_us: tag.time.as_microsecond(),
            message: tag.message.clone(),
            ..Head::default()
        };
        heads.insert(workspace_prefix.get_key(&entry.path), vec![head]);
    }
    // The prefix of a tag need not end at a segment boundary.
    let select_directory = |directory: &str| {
        heads.keys().cloned().chain([directory.trim_end_matches('/').into()]).collect()
    };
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
    let is_whole_tree =
        tag.difference_count == 0 && directory.is_none() && scope.selection.is_all();
    let number = tag.number.filter(|_| is_whole_tree && !is_tag_partial);
    Ok(Target {
        tag_scope: match is_tag_partial {
            true => Some(covered.add_keys(heads.keys().cloned())),
            false => directory.map(select_directory),
        },
        heads,
        pin: Some(Pin::Tag(name.into())),
        is_partial: reply.hidden_count > 0,
        is_tag_partial,
        is_tag_ambiguous: !reply.other_manifests.is_empty(),
        numbering: Numbering {
            number: WorkspaceNumber { number, has_later_changes: false },
            ..known
        },
        ..Target::default()
    })
}
