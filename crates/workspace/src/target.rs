//! Fetching the tree that a sync goes to: all of it, or its difference from the checkpoint.

use std::collections::BTreeMap;

use deltastore_client::{Client, Error, ListOptions, ListedFile, Result, Revision};
use deltastore_model::api::{ChangeSelector, DepotPosition, TreeQuery, TreeReply};
use deltastore_model::{ErrorCode, FilePath, fold_path};
use futures::future::try_join_all;
use jiff::Timestamp;

use crate::checkpoint::Checkpoint;
use crate::numbering::{Continuity, LOG_TIMEOUT, Numbering};
use crate::pin::Pin;
use crate::report::WorkspaceNumber;
use crate::state::{Base, FileValue, Head};
use crate::{Selection, Workspace, ignore_error, map_concurrently};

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

/// The heads of files by key, the newest last. No heads mean that the file must not exist.
pub(super) type HeadsByKey = BTreeMap<String, Vec<Head>>;

/// The paths that a sync reads.
pub(super) struct Scope<'a> {
    pub selection: &'a Selection,
    pub included: &'a Selection,
    pub readable: &'a Selection,
    /// Whether every file is needed, not only the difference from the checkpoint.
    pub needs_all_files: bool,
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
pub(super) struct Target {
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
    pub pin: Option<Pin>,
    /// The part of the workspace that a tag of a subdirectory covers.
    pub tag_scope: Option<Selection>,
    /// Whether the token's rights hide, or may hide, selected files.
    pub is_partial: bool,
}

impl Workspace {
    pub(super) async fn fetch_target(
        &self,
        client: &Client,
        scope: &Scope<'_>,
        target: &SyncTarget,
    ) -> Result<Target> {
        let selected = scope.selection.intersect(scope.included);
        let is_restricted = selected.intersect(scope.readable) != selected;
        let mut fetched = match target {
            SyncTarget::Heads => self.fetch_numbered_heads(client, scope).await?,
            SyncTarget::Tag(name) => self.fetch_tag(client, scope, name).await?,
            SyncTarget::Change(change) => {
                let position = client.get_position(&self.prefix, change.clone()).await?;
                self.fetch_tree(client, scope, position).await?
            }
            SyncTarget::Time(time) => {
                let position = client.get_position_at(&self.prefix, *time).await?;
                self.fetch_tree(client, scope, position).await?
            }
        };
        fetched.is_partial =
            is_restricted && (fetched.is_partial || !matches!(target, SyncTarget::Tag(_)));
        Ok(fetched)
    }

    fn find_checkpoint(&self, scope: &Scope<'_>) -> Result<Option<Checkpoint>> {
        let fits = |checkpoint: &Checkpoint| checkpoint.scope == scope.get_visible();
        Ok(self.get_checkpoint()?.filter(|checkpoint| fits(checkpoint) && !scope.needs_all_files))
    }

    async fn fetch_numbered_heads(&self, client: &Client, scope: &Scope<'_>) -> Result<Target> {
        let known = self.get_numbering()?;
        let end =
            if scope.selection.is_all() { self.fetch_log_end(client, &known).await } else { None };
        let mut target = self.fetch_heads(client, scope).await?;
        target.has_number = end.is_some();
        target.numbering = self.compute_numbering(client, known, &target, end).await;
        Ok(target)
    }

    /// Returns the tree at `position`, or its difference from the checkpoint.
    async fn fetch_tree(
        &self,
        client: &Client,
        scope: &Scope<'_>,
        position: DepotPosition,
    ) -> Result<Target> {
        let (checkpoint, number) = (self.find_checkpoint(scope)?, position.number);
        let start = checkpoint.as_ref().and_then(|checkpoint| checkpoint.position.as_ref());
        let is_intact =
            self.check_continuity(client, start, LOG_TIMEOUT).await == Continuity::Intact;
        let start = start.filter(|_| is_intact).map(|start| start.number);
        let checkpoint = checkpoint.filter(|_| is_intact);
        let roots = match scope.selection.is_all() {
            true => scope.list_roots(),
            false => vec![scope.selection.get_common_prefix()],
        };
        let read_root = async |root| self.read_tree(client, root, start, number).await;
        let mut heads: HeadsByKey =
            map_concurrently(roots, read_root).await?.into_iter().flatten().collect();
        if let Some(checkpoint) = &checkpoint {
            // The heads that the state has of these files may be others, or in another order.
            let marked = match checkpoint.cursors.is_empty() {
                true => Vec::new(),
                false => self.state.list_files(scope.selection, |summary| summary.is_marked)?,
            };
            let keys = checkpoint.moved_keys.iter().chain(marked.iter().map(|(key, _)| key));
            let read_file = async |key: &String| {
                Ok((key.clone(), self.read_heads_at(client, key, number).await?))
            };
            heads.extend(
                map_concurrently(keys.filter(|key| scope.readable.contains(key)), read_file)
                    .await?,
            );
        }
        let numbering = Numbering {
            position: Some(position),
            number: WorkspaceNumber {
                number: scope.selection.is_all().then_some(number),
                has_later_changes: false,
            },
            ..self.get_numbering()?
        };
        let pin = Some(Pin::Change(number));
        Ok(Target { heads, checkpoint, numbering, has_number: true, pin, ..Target::default() })
    }

    /// Returns the heads of one file in the tree at `number`. It is the first with its path as prefix.
    pub(super) async fn read_heads_at(
        &self,
        client: &Client,
        key: &str,
        number: u64,
    ) -> Result<Vec<Head>> {
        let prefix = [&self.prefix, key].concat();
        let mut query = TreeQuery { prefix, number, deleted: true, limit: Some(1), cursor: None };
        loop {
            let page: TreeReply = client.query_depot("/v1/tree", &query.prefix, &query).await?;
            query.cursor = page.next_cursor;
            if query.cursor.is_none() || !page.files.is_empty() {
                let file = page.files.into_iter().find(|file| self.get_key(&file.path) == key);
                let heads = file.into_iter().flat_map(|file| file.heads);
                let versions: Option<Vec<_>> =
                    heads.map(|head| page.changes.join_version(head)).collect();
                let error =
                    || Error::InvalidReply(format!("a page lacks a change of path={key:?}"));
                return Ok(self.convert_versions(&versions.ok_or_else(error)?));
            }
        }
    }

    /// Returns the files of the tree at `number` whose keys start with `key_prefix`; with `start`,
    /// only those that differ from the tree at that number.
    pub(super) async fn read_tree(
        &self,
        client: &Client,
        key_prefix: &str,
        start: Option<u64>,
        number: u64,
    ) -> Result<HeadsByKey> {
        let prefix = [&self.prefix, key_prefix].concat();
        let index_file = |path, heads: Vec<_>| (self.get_key(&path), self.convert_versions(&heads));
        let Some(start) = start else {
            let files = client.get_tree(&prefix, number, true).await?;
            return Ok(files.into_iter().map(|file| index_file(file.path, file.heads)).collect());
        };
        let files = client
            .compare_trees(&prefix, &Revision::Number(start), &Revision::Number(number))
            .await?;
        Ok(files.into_iter().map(|file| index_file(file.path, file.to)).collect())
    }

    /// Returns at least the selected files whose heads changed since the checkpoint.
    pub(super) async fn fetch_heads(&self, client: &Client, scope: &Scope<'_>) -> Result<Target> {
        let (roots, mut heads) = (scope.list_roots(), HeadsByKey::new());
        // A feed that omits a moved file comes from a site that lacks the file's version.
        if let Some(checkpoint) = self.find_checkpoint(scope)?
            && let cursors = checkpoint.cursors.clone()
            && let Some(cursors) = self.read_feeds(client, &roots, cursors, &mut heads).await?
            && checkpoint.moved_keys.iter().all(|key| heads.contains_key(key))
        {
            return Ok(Target {
                heads,
                checkpoint: Some(checkpoint),
                cursors,
                ..Target::default()
            });
        }
        if !scope.selection.is_all() {
            let (heads, _) = self.list_heads(client, scope.selection.get_common_prefix()).await?;
            return Ok(Target { heads, ..Target::default() });
        }
        let listings = try_join_all(roots.iter().map(|root| self.list_heads(client, root))).await?;
        let (mut heads, mut cursors) = (HeadsByKey::new(), Vec::new());
        for (mut listed, cursor) in listings {
            heads.append(&mut listed);
            cursors.extend(cursor);
        }
        if roots.len() > 1 {
            cursors =
                self.read_feeds(client, &roots, cursors, &mut heads).await?.unwrap_or_default();
        }
        Ok(Target { heads, cursors, ..Target::default() })
    }

    /// Adds the changes after `cursors` to `heads`. Returns `None` if the server refuses a cursor.
    async fn read_feeds(
        &self,
        client: &Client,
        roots: &[&str],
        mut cursors: Vec<String>,
        heads: &mut HeadsByKey,
    ) -> Result<Option<Vec<String>>> {
        if cursors.len() != roots.len() {
            return Ok(None);
        }
        let read_feed = async |(root, cursor): (&&str, &String)| {
            let changes = client.list_changes(&[&self.prefix, *root].concat(), cursor).await;
            ignore_error(changes, ErrorCode::InvalidRequest).map(Option::flatten)
        };
        for _ in 0..FEED_ROUND_COUNT_MAX {
            let feeds = try_join_all(roots.iter().zip(&cursors).map(read_feed)).await?;
            let Some(feeds) = feeds.into_iter().collect::<Option<Vec<_>>>() else {
                return Ok(None);
            };
            feeds.iter().for_each(|feed| heads.append(&mut self.index_heads(&feed.files)));
            // One change may span directories, whose feeds were read at different moments.
            let is_consistent = roots.len() == 1 || feeds.iter().all(|feed| feed.files.is_empty());
            cursors = feeds.into_iter().map(|feed| feed.feed_cursor).collect();
            if is_consistent {
                return Ok(Some(cursors));
            }
        }
        let message = "the included directories changed during every attempt to read them \
                       together; run the command again, or use --change";
        Err(ErrorCode::Unavailable.with_message(message).into())
    }

    /// Returns the heads of the files whose keys start with `start`, and the feed cursor.
    pub(super) async fn list_heads(
        &self,
        client: &Client,
        start: &str,
    ) -> Result<(HeadsByKey, Option<String>)> {
        let options = ListOptions { includes_deleted: true, ..ListOptions::default() };
        let listing = client.list_files(&[&self.prefix, start].concat(), &options).await?;
        Ok((self.index_heads(&listing.files), listing.feed_cursor))
    }

    fn index_heads(&self, files: &[ListedFile]) -> HeadsByKey {
        let index_file =
            |file: &ListedFile| (self.get_key(&file.path), self.convert_heads(&file.heads));
        files.iter().map(index_file).collect()
    }

    pub(super) fn get_key(&self, path: &FilePath) -> String {
        fold_path(self.get_relative_path(path))
    }

    async fn fetch_tag(&self, client: &Client, scope: &Scope<'_>, name: &str) -> Result<Target> {
        let selected = scope.selection.intersect(scope.included);
        let selected_prefix = [&self.prefix, selected.get_common_prefix()].concat();
        let reply = client.get_tag_under(name, &selected_prefix).await?;
        let (tag, prefix) = (reply.tag, fold_path(&self.prefix));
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
                base: Base { id: entry.id, storage_key: entry.storage_key, value },
                path: self.get_relative_path(&entry.path).into(),
                author: tag.author.clone(),
                site: tag.site.to_string(),
                time_us: tag.time.as_microsecond(),
                message: tag.message.clone(),
                ..Head::default()
            };
            heads.insert(self.get_key(&entry.path), vec![head]);
        }
        // The prefix of a tag need not end at a segment boundary.
        let select_directory = |directory: &str| {
            heads.keys().cloned().chain([directory.trim_end_matches('/').into()]).collect()
        };
        let directory = tag_prefix.strip_prefix(&prefix).filter(|directory| !directory.is_empty());
        let is_whole_tree =
            tag.difference_count == 0 && directory.is_none() && scope.selection.is_all();
        let number = tag.number.filter(|_| is_whole_tree);
        Ok(Target {
            tag_scope: directory.map(select_directory),
            heads,
            pin: Some(Pin::Tag(name.into())),
            is_partial: reply.hidden_count > 0,
            is_tag_ambiguous: !reply.other_manifests.is_empty(),
            numbering: Numbering {
                number: WorkspaceNumber { number, has_later_changes: false },
                ..self.get_numbering()?
            },
            ..Target::default()
        })
    }
}
