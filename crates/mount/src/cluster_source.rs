//! The cluster as the source of a mount.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use deltastore_client::{
    Client, DirectoryListing, Error, ListedFile, ProvenVersion, Result, Revision, Tag, Tree,
    TreeSelector, VerifiedFile, Version, VersionReference, ignore_error,
};
use deltastore_model::api::RIGHTS_CHANGE_MESSAGE;
use deltastore_model::{ErrorCode, FileMode, fold_path, has_conflict};
use deltastore_system::Flights;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::lockable::LockableFiles;
use crate::source::{Difference, FileValue, Level, Source, Target};

/// Shorter than any restore, after which a number may name another tree.
const POSITION_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The first listings of a tree use its own number, so that a short job does not wait for the difference
/// from the shared one. Only the catalog's replicas can build those pages, and no other mount uses them.
const UNSHARED_LISTING_COUNT: usize = 16;
/// Each level nests a future on the stack, so deeper directories get listings of their own.
const SUBLEVEL_DEPTH_MAX: usize = 32;

pub struct ClusterSource {
    client: Client,
    prefix: String,
    position_check_time: Mutex<Instant>,
}

pub struct MountedTree {
    selector: TreeSelector,
    /// Replaced when the token's rights change.
    view: Mutex<Arc<TreeView>>,
    /// Whether listings were made with an earlier `view`.
    has_earlier_view: AtomicBool,
}

/// Gives its failure to all waiters at once.
type SharedAttempt = Flights<(), Option<Result<()>>>;

/// A tree under one state of the token's rights.
struct TreeView {
    /// Its listings fail under other rights.
    client: Client,
    tree: Tree,
    /// The same files as a shared number and overrides.
    rebased_tree: OnceCell<Tree>,
    /// The attempts to fill `rebased_tree`, and to replace this view.
    rebasing: SharedAttempt,
    replacement: SharedAttempt,
    listing_count: AtomicUsize,
    lockable_files: LockableFiles,
}

/// Returns `None` if all `heads` of a file in `tree` are deletions.
fn convert_heads(tree: &Tree, heads: &[Version]) -> Option<FileValue> {
    // The author of a tag has decided each conflict for the newest content.
    if tree.tag.is_none() && has_conflict(heads.iter().map(|head| (head.hash, &head.attributes))) {
        return Some(FileValue::Conflict);
    }
    let head = heads.iter().rfind(|head| !head.deleted)?;
    let version =
        ProvenVersion { reference: VersionReference::from_version(head)?, proof: head.proof };
    Some(FileValue::Content(version, FileMode::from_attributes(&head.attributes)))
}

fn is_rights_change(error: &Error) -> bool {
    matches!(error, Error::Api(error) if error.message == RIGHTS_CHANGE_MESSAGE)
}

impl ClusterSource {
    /// `prefix` ends with `/`.
    pub fn new(client: Client, prefix: &str) -> Self {
        Self { client, prefix: prefix.into(), position_check_time: Mutex::new(Instant::now()) }
    }

    /// Also returns the client that has pinned the rights of the tree.
    async fn open_selected(&self, selector: &TreeSelector) -> Result<(Client, Tree)> {
        let client = self.client.with_pinned_rights();
        let tree = client.open_tree(&self.prefix, selector).await?;
        Ok((client, Tree { requests_proofs: true, ..tree }))
    }

    async fn create_view(&self, (client, tree): (Client, Tree)) -> Result<Arc<TreeView>> {
        let lockable_files = LockableFiles::fetch_inherited(&client, &tree).await?;
        if tree.is_partial {
            tracing::warn!(
                "the token may read only a part of prefix={:?}, and the rest is absent",
                self.prefix
            );
        }
        let (rebased_tree, rebasing, replacement, listing_count) = Default::default();
        Ok(Arc::new(TreeView {
            client,
            tree,
            rebased_tree,
            rebasing,
            replacement,
            listing_count,
            lockable_files,
        }))
    }

    /// Replaces the `expired` view of `mounted` by one under the present rights.
    async fn replace_view(&self, mounted: &MountedTree, expired: &Arc<TreeView>) -> Result<()> {
        let replace = async {
            if !Arc::ptr_eq(expired, &mounted.view.lock()) {
                return Ok(());
            }
            let view = self.create_view(self.open_selected(&mounted.selector).await?).await?;
            self.check_position(&expired.tree).await?;
            tracing::warn!(
                "the access rules have changed; listed directories follow them at the next update"
            );
            mounted.has_earlier_view.store(true, Ordering::Relaxed);
            *mounted.view.lock() = view;
            Ok(())
        };
        expired.replacement.run_or_join((), replace, |_| true).await
    }

    async fn list_level(&self, view: &TreeView, path: &str, reads_ahead: bool) -> Result<Level> {
        let TreeView { client, tree, rebased_tree, listing_count, .. } = view;
        let listing = if listing_count.fetch_add(1, Ordering::Relaxed) < UNSHARED_LISTING_COUNT {
            client.list_directory(tree, path).await
        } else {
            let rebase = rebased_tree.get_or_try_init(|| client.rebase_tree(tree)).map_ok(drop);
            view.rebasing.run_or_join((), rebase, |_| true).await?;
            let tree = rebased_tree.get().expect("an attempt has succeeded");
            match reads_ahead {
                true => client.list_subtree(tree, path).await,
                false => client.list_directory(tree, path).await,
            }
        };
        // The directory has been denied since its parent was listed.
        let listing = ignore_error(listing, ErrorCode::Forbidden)?.unwrap_or_default();
        let level = self.convert_listing(view, path, listing, 0).await?;
        if self.position_check_time.lock().elapsed() >= POSITION_CHECK_INTERVAL {
            self.check_position(tree).await?;
        }
        Ok(level)
    }

    /// Converts the `listing` of the directory `path`, and its sublistings.
    fn convert_listing<'a>(
        &'a self,
        mounted: &'a TreeView,
        path: &'a str,
        listing: DirectoryListing,
        depth: usize,
    ) -> BoxFuture<'a, Result<Level>> {
        let TreeView { client, tree, lockable_files, .. } = mounted;
        let DirectoryListing { files, subdirectories, mut sublistings } = listing;
        if depth == SUBLEVEL_DEPTH_MAX {
            sublistings.clear();
        }
        let convert_file = |ListedFile { path, heads }| match convert_heads(tree, &heads)? {
            FileValue::Content(version, mode) => {
                Some((version.reference.path.clone(), FileValue::Content(version, mode)))
            }
            value => Some((path, value)),
        };
        async move {
            let lockable_rules = lockable_files.fetch_rules(client, tree, (path, &files)).await?;
            let mut sublevels = Vec::with_capacity(sublistings.len());
            for (name, sublisting) in subdirectories.iter().zip(sublistings) {
                sublevels.push(
                    self.convert_listing(mounted, &format!("{path}{name}/"), sublisting, depth + 1)
                        .await?,
                );
            }
            let files = files.into_iter().filter_map(convert_file).collect();
            Ok(Level { files, subdirectories, sublevels, lockable_rules })
        }
        .boxed()
    }

    /// Returns a numbered tree with every save that this site has acknowledged. It waits for the other
    /// sites only if one of those has no number yet.
    async fn open_latest(&self) -> Result<(Client, Tree)> {
        let (client, heads) = self.open_selected(&TreeSelector::Heads).await?;
        if heads.overrides.is_empty() {
            return Ok((client, heads));
        }
        let position = self.client.get_current_position(&self.prefix).await?;
        self.open_selected(&TreeSelector::Number(position.number)).await
    }

    /// Fails if the number of `tree` no longer names the same change.
    async fn check_position(&self, tree: &Tree) -> Result<()> {
        let (number, start_time) = (tree.position.number, Instant::now());
        if number > 0 && self.client.get_position(&self.prefix, number).await? != tree.position {
            return Err(Error::Workspace(format!(
                "the cluster was restored, and change={number} is now another; mount the tree again"
            )));
        }
        *self.position_check_time.lock() = start_time;
        Ok(())
    }

    /// Fails if the tree at `number` has only a part of a branch or of a save.
    async fn check_complete(&self, number: u64) -> Result<()> {
        match self.client.find_incomplete_change(&self.prefix, number).await? {
            Some(tree) => Err(Error::NeedsDecision(tree.to_string())),
            None => Ok(()),
        }
    }

    /// Fails unless the tag decides every file of the mount, since the others would look deleted.
    fn check_tag(&self, Tag { tag, includes, other_manifests, .. }: &Tag) -> Result<()> {
        let (name, prefix) = (&tag.name, &self.prefix);
        let directories = if tag.is_partial { includes } else { std::slice::from_ref(&tag.prefix) };
        if !directories.iter().any(|directory| fold_path(prefix).starts_with(&fold_path(directory)))
        {
            return Err(Error::NeedsDecision(format!(
                "tag={name:?} has only paths={directories:?}, not all of prefix={prefix:?}; mount one of those, or use --change"
            )));
        }
        if !other_manifests.is_empty() {
            tracing::warn!("an earlier release stored other trees under tag={name:?} too");
        }
        Ok(())
    }
}

impl Source for ClusterSource {
    type Tree = MountedTree;

    async fn open_tree(&self, target: Target) -> Result<(MountedTree, Revision)> {
        let (client, tree) = match target {
            Target::Latest => self.open_latest().await?,
            Target::Change(change) => {
                let position = self.client.get_position(&self.prefix, change).await?;
                self.open_selected(&TreeSelector::Number(position.number)).await?
            }
            Target::Tag(name) => self.open_selected(&TreeSelector::Tag(name)).await?,
        };
        let (number, tag) = (tree.position.number, tree.tag.clone());
        let check_revision = async {
            match &tag {
                Some(tag) => self.check_tag(tag).map(|()| Revision::Tag(tag.tag.name.clone())),
                None => self.check_complete(number).await.map(|()| Revision::Number(number)),
            }
        };
        let (revision, view) = futures::join!(check_revision, self.create_view((client, tree)));
        let (revision, view) = (revision?, view?.into());
        let selector = revision.clone().into();
        Ok((MountedTree { selector, view, has_earlier_view: false.into() }, revision))
    }

    async fn list_directory(
        &self,
        mounted: &MountedTree,
        path: &str,
        reads_ahead: bool,
    ) -> Result<Level> {
        loop {
            let view = mounted.view.lock().clone();
            match self.list_level(&view, path, reads_ahead).await {
                Err(error) if is_rights_change(&error) => self.replace_view(mounted, &view).await?,
                level => return level,
            }
        }
    }

    async fn compare_trees(&self, old: &MountedTree, new: &MountedTree) -> Result<Vec<Difference>> {
        let (old_view, new_view) = (old.view.lock().clone(), new.view.lock().clone());
        let (client, mut old_tree) = (&new_view.client, Cow::Borrowed(&old_view.tree));
        self.check_position(&old_tree).await?;
        if !self.has_equal_rights(old, new) {
            // The overrides of a tag depend on the rights.
            old_tree = Cow::Owned(client.open_tree(&self.prefix, &old.selector).await?);
        }
        let (old, new) = (&*old_tree, &new_view.tree);
        let new_files = client.list_changed_files(old, new, &self.prefix).await?;
        let paths = Vec::from_iter(new_files.iter().map(|file| file.path.clone()));
        let old_files = client.get_tree_files(old, &paths).await?;
        let compare_files = |(old_file, new_file): (ListedFile, ListedFile)| {
            Difference::new(
                new_file.path,
                convert_heads(old, &old_file.heads),
                convert_heads(new, &new_file.heads),
            )
        };
        Ok(old_files.into_iter().zip(new_files).filter_map(compare_files).collect())
    }

    fn has_equal_inherited_rules(&self, old: &MountedTree, new: &MountedTree) -> bool {
        old.view.lock().lockable_files.inherited == new.view.lock().lockable_files.inherited
    }

    fn has_equal_rights(&self, old: &MountedTree, new: &MountedTree) -> bool {
        let find_tag =
            |mounted: &MountedTree| mounted.view.lock().client.find_rights_tag(&self.prefix);
        !old.has_earlier_view.load(Ordering::Relaxed) && find_tag(old) == find_tag(new)
    }

    async fn read_contents(&self, versions: &[ProvenVersion]) -> Vec<Result<Bytes>> {
        self.client.read_contents(versions).await
    }

    async fn open_content(
        &self,
        version: &VersionReference,
        base: Option<&VersionReference>,
    ) -> Result<VerifiedFile> {
        self.client.open_content(version, base).await
    }
}
