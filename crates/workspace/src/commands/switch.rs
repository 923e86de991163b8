//! `switch`: making a workspace track another branch, and rewriting only the files that differ.
//!
//! The files are written first, while `setting::PENDING_SWITCH` keeps every other command out. A file has
//! another version id in each branch, so the whole state is then replaced at once. A sync ends the
//! switch, and handles what only it can: conflicts, spellings and the patterns above the prefix.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use deltastore_client::{Error, ListedFile, Result, Tree, TreeSelector, VersionReference};
use deltastore_model::fold_path;
use deltastore_scheduler::Phase;
use deltastore_system::run_blocking;
use futures::{StreamExt, TryStreamExt, stream};

use crate::batches::drop_batch;
use crate::commands::executor::execute_plan;
use crate::commands::gate::{Command, admit_command};
use crate::commands::held_locks::settle_locks;
use crate::commands::lost_versions::check_history;
use crate::commands::lost_versions::retained_files::{retain_hidden_files, settle_retained_files};
use crate::commands::merge::check_replaced_file;
use crate::commands::observe::{find_unsaved_files, observe_files};
use crate::commands::sync::sync_files;
use crate::paths::list_directories;
use crate::plan::{Plan, WorkingFile, WriteSource};
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::remote::map_concurrently;
use crate::remote::trees::list_disjoint_prefixes;
use crate::report::{FileChanges, SaveReport, SyncReport};
use crate::selection::Selection;
use crate::state::checkpoint::Checkpoint;
use crate::state::file::{Base, FileState, FileValue};
use crate::state::sentinels::Sentinel;
use crate::state::switch::BranchFile;
use crate::state::{Update, setting};
use crate::working_copy::scan::scan_files;
use crate::workspace::Workspace;

const CONCURRENT_BATCH_COUNT: usize = 4;

/// The included files of the new branch.
#[derive(Default)]
struct Listing {
    /// In key order.
    files: Vec<BranchFile>,
    newest: Option<Sentinel>,
}

impl Listing {
    fn from_files(prefix: &Prefix, included: &Selection, files: Vec<ListedFile>) -> Self {
        let prefix_length = fold_path(prefix.as_str()).len();
        let mut listing = Self { files: Vec::with_capacity(files.len()), newest: None };
        for ListedFile { path, heads } in files {
            let key = &path.get_folded()[prefix_length..];
            let Some(head) = heads.last().filter(|_| included.contains(key)) else { continue };
            let time_us = head.time.as_microsecond();
            if listing.newest.as_ref().is_none_or(|newest| newest.time_us < time_us) {
                listing.newest = Some(Sentinel { key: key.into(), id: head.id, time_us });
            }
            let base = Base::from_version(head);
            let has_value = |other| FileValue::from_version(other) == base.value;
            listing.files.push(BranchFile {
                key: key.into(),
                path: prefix.get_relative_path(&head.path).into(),
                base: heads.iter().all(has_value).then_some(base).filter(|_| !head.purged),
                needs_sync: heads.len() > 1 || head.purged,
            });
        }
        listing
    }

    fn append_listing(mut self, mut later: Self) -> Self {
        self.files.append(&mut later.files);
        self.newest = later.newest.into_iter().chain(self.newest).max_by_key(|s| s.time_us);
        self
    }

    fn find_index(&self, key: &str) -> Option<usize> {
        self.files.binary_search_by(|file| file.key.as_str().cmp(key)).ok()
    }

    /// Leaves each file that is also a directory to the sync.
    fn omit_colliding_files(&mut self) {
        let (mut previous_directory, mut indexes) = ("", BTreeSet::new());
        for file in self.files.iter().filter(|file| file.get_value().is_some()) {
            let directory = file.key.rsplit_once('/').map_or("", |(directory, _)| directory);
            if std::mem::replace(&mut previous_directory, directory) != directory {
                indexes.extend(list_directories(&file.key).filter_map(|key| self.find_index(key)));
            }
        }
        for index in indexes {
            let file = &mut self.files[index];
            file.needs_sync |= file.base.take_if(|base| base.value.is_some()).is_some();
        }
    }
}

fn create_refusal(cause: String) -> Error {
    Error::NeedsDecision(format!("nothing was changed, because {cause}"))
}

/// Fails if something in the state is only meaningful in the present branch.
async fn check_settled(workspace: &mut Workspace, depot: &Depot<'_>) -> Result<()> {
    check_history(workspace, depot).await?;
    settle_locks(workspace, depot, &mut Default::default()).await;
    settle_retained_files(workspace, depot, &mut Vec::new()).await?;
    let state = &workspace.state;
    let cause = if let Some(key) = state.get_locks()?.held.into_keys().next() {
        format!(
            "path={key:?} is locked or open; run `deltastore edit --close` or `deltastore unlock`"
        )
    } else if let Some(file) = state.get_or_default(setting::RETAINED_FILES)?.first() {
        format!("no site has confirmed the removed file={:?}; move or delete it", file.location)
    } else {
        return Ok(());
    };
    Err(create_refusal(cause))
}

/// Returns the included files with unsaved work, by key.
fn scan_unsaved_files(
    workspace: &mut Workspace,
    included: &Selection,
) -> Result<HashMap<String, WorkingFile>> {
    let mut scan = scan_files(workspace, &Selection::select_all())?;
    scan.candidates
        .retain(|candidate| included.contains(&candidate.key) || candidate.file.is_tracked());
    if let Some(open) = scan.candidates.iter().find(|candidate| candidate.file.is_open) {
        let path = &open.file.path;
        return Err(create_refusal(format!(
            "path={path:?} is open; run `deltastore edit --close`"
        )));
    }
    let (mut update, mut report) = (Update::default(), SaveReport::default());
    let unsaved = find_unsaved_files(workspace, scan.candidates, None, &mut update, &mut report);
    if let Some(failure) = scan.failures.first().or(report.failures.first()) {
        return Err(Error::Workspace(format!("path={:?}: {}", failure.path, failure.message)));
    }
    workspace.state.commit_deferred(update)?;
    Ok(unsaved.into_iter().map(|working| (working.key.clone(), working)).collect())
}

/// Returns the writes that give the working files the values of `listing`, which is of `prefix`.
fn plan_writes(
    workspace: &Workspace,
    prefix: &Prefix,
    listing: &Listing,
    unsaved: HashMap<String, WorkingFile>,
) -> Result<Plan> {
    let is_resumed = workspace.state.has_setting(setting::PENDING_SWITCH);
    let differing_keys = workspace.state.join_files(&listing.files, |key, record, file| {
        let value = record.map(|record| record.get_base()).transpose()?.and_then(|r| r.1?.value);
        Ok((value != file.and_then(BranchFile::get_value)).then(|| key.to_owned()))
    })?;
    let keys = BTreeSet::from_iter(differing_keys.chain(unsaved.keys().cloned()));
    let states =
        keys.into_iter().map(|key| Ok((key.clone(), workspace.state.find_file(&key, &key)?)));
    let mut plan = Plan::default();
    for working in observe_files(workspace, states.collect::<Result<_>>()?)? {
        let file = listing.find_index(&working.key).map(|index| &listing.files[index]);
        let (base, value) = (file.and_then(|file| file.base), file.and_then(BranchFile::get_value));
        let is_unsaved = unsaved.contains_key(&working.key) || working.has_unsaved_work();
        // The interrupted switch may have replaced the ignore file that hid it.
        if is_resumed && !working.file.is_tracked() && value.is_none() {
            continue;
        }
        // Only the scan finds a change of case by another program.
        let scanned = unsaved.get(&working.key).map_or(&working.file, |scanned| &scanned.file);
        let is_renamed = scanned.source.is_some() && file.is_some_and(|f| f.path != scanned.path);
        // An ignored file may have the new value, and so may any that an interrupted switch has written.
        let is_kept = (is_resumed || !unsaved.contains_key(&working.key))
            && working.get_value() == value
            && value.is_some()
            && !is_renamed;
        // No other command can run after an interruption, so an edited file is moved away instead.
        if is_unsaved && !is_kept && !(is_resumed && working.local.is_none()) {
            let remedy = if is_resumed {
                "move it out of the workspace"
            } else {
                "save, shelve, revert or remove it"
            };
            let path = working.local.as_ref().map_or(&working.file.path, |local| &local.location);
            return Err(create_refusal(format!("path={path:?} has unsaved work; {remedy}")));
        }
        let path = match file {
            Some(file) if working.local.is_none() => &file.path,
            _ => &working.file.path,
        };
        let mut target = FileState { base, ..FileState::create_untracked(path) };
        if working.get_value() == value {
            target.stat = working.local.as_ref().and_then(|local| local.get_reliable_stat());
            plan.update.put_file(&working.key, &target);
            continue;
        }
        let version: Option<VersionReference> = prefix.create_reference(path, base)?;
        let source =
            version.map_or(WriteSource::Base, |version| WriteSource::Version(version.into()));
        plan.writes.push(working.create_write_from(target, value, source));
    }
    Ok(plan)
}

/// Starts to list the `included` files of `tree`, in a task of its own.
fn start_listing(
    depot: &Depot<'_>,
    tree: &Tree,
    included: &Selection,
) -> impl Future<Output = Result<Listing>> + use<> {
    let (shared, prefix, included) =
        (Arc::new(tree.clone()), depot.prefix.clone(), included.clone());
    let starts = list_disjoint_prefixes(included.list_roots()).into_iter();
    let streams =
        starts.map(|start| depot.cluster.stream_tree(shared.clone(), prefix.join_key(&start)));
    let batches = stream::iter(Vec::from_iter(streams)).flatten();
    let convert_batch = move |files| {
        let (prefix, included) = (prefix.clone(), included.clone());
        run_blocking(move || Ok(Listing::from_files(&prefix, &included, files)))
    };
    let batches = batches.map_ok(convert_batch);
    let listing = batches
        .try_buffered(CONCURRENT_BATCH_COUNT)
        .try_fold(Listing::default(), |listing, later| {
            futures::future::ok(listing.append_listing(later))
        });
    deltastore_system::join_task(tokio::spawn(listing))
}

/// Makes the workspace track `prefix`, at its heads. It refuses unsaved work.
pub async fn switch_branch(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    prefix: &str,
) -> Result<SyncReport> {
    let (new_depot, all) =
        (Depot::new(depot.cluster, Prefix::parse(prefix)?), Selection::select_all());
    let (prefix, is_resumed) =
        (&new_depot.prefix, workspace.state.has_setting(setting::PENDING_SWITCH));
    if !is_resumed && fold_path(prefix.as_str()) == fold_path(depot.prefix.as_str()) {
        return sync_files(workspace, depot, &all, &Default::default()).await;
    }
    admit_command(workspace, Some(depot), Command::Switch).await?;
    let included = workspace.state.get_included()?;
    let settle = async { if is_resumed { Ok(()) } else { check_settled(workspace, depot).await } };
    let (tree, rights, old_rights, ()) = futures::try_join!(
        depot.cluster.open_tree(prefix.as_str(), &TreeSelector::Heads),
        new_depot.fetch_rights(),
        depot.fetch_rights(),
        settle
    )?;
    let phase = Phase::start("scan", || prefix.as_str());
    let listing = start_listing(&new_depot, &tree, &included);
    let unsaved = scan_unsaved_files(workspace, &included)?;
    let mut listing = listing.await?;
    if listing.files.iter().all(|file| file.get_value().is_none() && !file.needs_sync) {
        return Err(Error::Workspace(format!(
            "prefix={:?} has no files that this workspace includes; `deltastore branch list` shows \
             the branches",
            prefix.as_str()
        )));
    }
    listing.omit_colliding_files();
    for key in tree.overrides.values().filter_map(|file| prefix.find_key(&file.path)) {
        listing.find_index(&key).inspect(|&index| listing.files[index].needs_sync = true);
    }
    let mut plan = plan_writes(workspace, prefix, &listing, unsaved)?;
    drop(phase);
    let mut warning = None;
    if !is_resumed {
        let replaced = plan.writes.iter().filter(|write| write.local.is_some());
        let (readable, hidden): (Vec<_>, Vec<_>) =
            replaced.partition(|write| old_rights.readable.contains(&write.key));
        map_concurrently(readable, async |write| check_replaced_file(depot, write).await).await?;
        warning = retain_hidden_files(workspace, &hidden)?;
    }
    plan.update.put_setting(setting::PENDING_SWITCH, &prefix.as_str().into());
    let applied = execute_plan(workspace, Some(depot), plan).await?;
    let mut files = FileChanges::from(applied.files);
    if !applied.failures.is_empty() {
        let mut report = SyncReport { files, failures: applied.failures, ..SyncReport::default() };
        report.locks.warnings.extend(warning);
        return Ok(report);
    }

    let phase = Phase::start("state", || prefix.as_str());
    let scope = included.intersect(&rights.readable);
    let checkpoint = Checkpoint { cursor: None, position: Some(tree.position), scope };
    let prefixes = [&depot.prefix, prefix];
    workspace.state.replace_branch(prefixes, &listing.files, checkpoint, listing.newest)?;
    drop_batch(listing.files);
    workspace.prefix = prefix.clone();
    drop(phase);
    let mut report = sync_files(workspace, &new_depot, &all, &Default::default()).await?;
    files.append(report.files.iterate_resident().cloned().collect());
    report.files = files;
    report.locks.warnings.extend(warning);
    Ok(report)
}
