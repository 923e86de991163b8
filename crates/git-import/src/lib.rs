//! `import git`: each commit becomes one change, with a version of every file that it changes.
//!
//! The import keeps no local state. A version names its commit in an attribute, so a later run
//! finds what is imported already, and continues an interrupted import or adds newer commits.

mod ancestry;
mod checkout;
mod commits;
mod git;
mod history;
mod imported;
mod lfs;
mod manifest;
mod ownership;
mod patterns;
mod plan;
mod purges;
mod settings;
mod times;
mod tips;
mod unconverted;
mod writer;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;
use std::path::Path;

use deltastore_client::{Client, Error, ListOptions, Result, normalize_prefix};
use deltastore_model::{ErrorCode, NestedPathFinder, fold_path, has_conflict};
use deltastore_workspace::{Failure, Remote};
use serde::Serialize;

use self::ancestry::LineAncestry;
use self::commits::list_line;
use self::git::{Repository, describe_git_error};
use self::history::History;
use self::imported::{Imported, list_changes};
use self::ownership::identify_unmarked_commits;
use self::plan::Plan;
use self::purges::{RepositoryPurges, find_purged_blobs};
use self::times::check_open_times;
use self::tips::{
    TipClaims, claim_branch_point, claim_future_commits, claim_merged_commits, fetch_tip_claims,
};
use self::unconverted::find_unconverted_versions;
use self::writer::{Writer, list_copy_sources};

#[derive(Clone, Debug)]
pub struct ImportOptions {
    /// The commit that is imported with its ancestors.
    pub revision: String,
    /// Commits to tag as `PREFIX/REVISION`, in addition to git's tags.
    pub tagged_revisions: Vec<String>,
    /// The prefix of each branch, by revision. A branch starts with copies of the main line.
    pub branches: BTreeMap<String, String>,
    /// Whether to begin a line although a read has closed the times of its commits.
    pub accepts_later_times: bool,
}

#[derive(Debug, Default, Serialize)]
pub struct ImportReport {
    pub commit_count: usize,
    /// The versions that this run saved.
    pub version_count: usize,
    /// The versions that an earlier run had saved.
    pub existing_version_count: usize,
    pub tags: Vec<String>,
    /// The prefix of each imported branch, by revision.
    pub branches: BTreeMap<String, String>,
    /// The git branches with commits that this run was not asked to import.
    pub other_branches: Vec<String>,
    /// The files that also have a head with other content, or are also a directory, because of a
    /// version from outside the imported history.
    pub conflicts: Vec<String>,
    /// The paths and tags that could not be imported, and the files that are Git LFS pointers.
    pub failures: Vec<Failure>,
    /// The ignore files with lines that have no effect, the commits whose text is truncated, the
    /// tags of no imported commit, and the lines whose changes got later times.
    pub warnings: Vec<Failure>,
}

/// Makes the plans of the main line and then of each branch. It stores only claims.
struct Planner<'a> {
    client: &'a Client,
    repository: Repository,
    plans: Vec<Plan>,
    report: ImportReport,
    /// By prefix, the results of `claim_merged_commits`.
    claimed_tips: HashMap<String, BTreeSet<String>>,
    /// By prefix, the results of `claim_future_commits`.
    future_commits: HashMap<String, HashMap<String, bool>>,
    /// The branches whose branch point another run claimed while they were planned.
    replanned_prefixes: HashSet<String>,
    /// For each plan: its prefix, its tip, and the claims that it assumes.
    assumed_claims: Vec<((String, String), TipClaims)>,
    /// The prefixes and tips that this run has registered.
    registered_tips: HashSet<(String, String)>,
    purges: RepositoryPurges,
    /// The results of `find_purged_blobs`.
    purged_blob_ids: HashSet<String>,
}

fn describe_checkout_error(error: io::Error) -> Error {
    Error::Workspace(format!(
        "nothing was imported, because git cannot check out {error} \
         (for a missing Git LFS object, run `git lfs fetch --all`)"
    ))
}

impl Planner<'_> {
    /// Returns the commits of the main line among the first parents of `tip`, newest first.
    fn list_branch_points(&self, tip: &str) -> io::Result<Vec<String>> {
        let Some(main) = self.plans.first() else { return Ok(Vec::new()) };
        let ids: HashSet<_> = main.steps.iter().map(|step| &step.commit.id).collect();
        let commits = self.repository.list_commits(&["--first-parent", tip])?;
        Ok(commits.into_iter().map(|commit| commit.id).filter(|id| ids.contains(id)).collect())
    }

    /// Returns the branch point that neither a version nor a claim marks, because its tree is empty.
    /// `parent` is that of the first imported commit. Once the main line has merged the branch, it
    /// also has later empty commits, from which not every imported commit descends.
    fn find_unmarked_point(
        &self,
        tip: &str,
        parent: &str,
        imported: &Imported,
    ) -> io::Result<Option<String>> {
        let count_imported = |point: &str| -> io::Result<usize> {
            let commits = list_line(&self.repository, tip, Some(point), imported)?;
            Ok(commits.iter().filter(|line| imported.commits.contains_key(&line.commit.id)).count())
        };
        let points = self.list_branch_points(parent)?;
        let Some(oldest) = points.last() else { return Ok(None) };
        let count_max = count_imported(oldest)?;
        for point in &points {
            if count_imported(point)? == count_max {
                return Ok(Some(point.clone()));
            }
        }
        Ok(None)
    }

    /// Returns the branch point of the earlier runs, if there were any. A merge into the main line
    /// moves the point that git finds, but not the imported one.
    fn select_branch_point(&self, tip: &str, imported: &Imported) -> io::Result<Option<String>> {
        let first = imported.commits.iter().min_by_key(|(_, commit)| commit.number);
        let Some((first_id, _)) = first else {
            return match &imported.branch_point {
                None => Ok(self.list_branch_points(tip)?.into_iter().next()),
                point => Ok(point.clone()),
            };
        };
        match (&imported.branch_point, self.repository.resolve_commit(&format!("{first_id}^"))) {
            (None, Ok(parent)) => self.find_unmarked_point(tip, &parent, imported),
            (point, _) => Ok(point.clone()),
        }
    }

    /// Returns the names of the tags to create, by commit.
    fn find_tags(
        &mut self,
        tip: &str,
        revisions: &[String],
    ) -> io::Result<HashMap<String, Vec<String>>> {
        let git_tags = self.repository.list_tags(tip)?;
        let git_tags = git_tags.iter().map(|name| (format!("refs/tags/{name}"), name));
        let mut tags = HashMap::<_, Vec<_>>::new();
        for (revision, name) in git_tags.chain(revisions.iter().map(|name| (name.clone(), name))) {
            match self.repository.resolve_commit(&revision) {
                Err(_) if name.contains(char::REPLACEMENT_CHARACTER) => {
                    let message = "the name of the tag is not UTF-8".into();
                    self.report.failures.push(Failure { path: name.clone(), message });
                }
                commit => tags.entry(commit?).or_default().push(name.clone()),
            }
        }
        Ok(tags)
    }

    fn create_plan(
        &mut self,
        revision: &str,
        tip: &str,
        prefix: &str,
        tagged_revisions: &[String],
        imported: &Imported,
    ) -> io::Result<Plan> {
        let branch_point = self.select_branch_point(tip, imported)?;
        let commits = list_line(&self.repository, tip, branch_point.as_deref(), imported)?;
        for name in tagged_revisions {
            let id = self.repository.resolve_commit(name)?;
            if commits.iter().all(|line| line.commit.id != id) {
                let message = format!("tag={name:?} is no ancestor of revision={:?}", revision);
                return Err(io::Error::other(message));
            }
        }
        let tags = self.find_tags(tip, tagged_revisions)?;
        let purged_ids = self.plans.iter().flat_map(|plan| plan.history.purged_blob_ids.clone());
        let history =
            History::new(prefix, purged_ids.chain(self.purged_blob_ids.clone()).collect());
        let main_prefix = self.plans.first().map_or(prefix, |main| &main.history.prefix);
        let branch = (branch_point.as_deref(), main_prefix);
        Plan::create(&self.repository, history, commits, branch, &tags, imported)
    }

    /// Like `create_plan`, but the plan also replaces the versions that lack their conversion.
    fn create_converted_plan(
        &mut self,
        revision: &str,
        tip: &str,
        prefix: &str,
        tagged_revisions: &[String],
        imported: &mut Imported,
    ) -> io::Result<Plan> {
        let failure_count = self.report.failures.len();
        let plan = self.create_plan(revision, tip, prefix, tagged_revisions, imported)?;
        let unconverted_ids = find_unconverted_versions(&self.repository, &plan, imported)?;
        if unconverted_ids.is_empty() {
            return Ok(plan);
        }
        self.report.failures.truncate(failure_count);
        imported.mark_unconverted_versions(&unconverted_ids);
        self.create_plan(revision, tip, prefix, tagged_revisions, imported)
    }

    async fn add_line(&mut self, revision: &str, prefix: &str, tagged: &[String]) -> Result<()> {
        let prefix = &normalize_prefix(prefix)?;
        for other in self.plans.iter().map(|plan| &plan.history.prefix) {
            let (left, right) = (fold_path(prefix), fold_path(other));
            if left.starts_with(&*right) || right.starts_with(&*left) {
                return Err(Error::Workspace(format!(
                    "prefix={prefix:?} of branch={revision:?} overlaps prefix={other:?}"
                )));
            }
        }
        let tip = &self
            .repository
            .resolve_tip(revision, !self.plans.is_empty())
            .map_err(describe_git_error)?;
        let claims = fetch_tip_claims(self.client, prefix, tip, false).await?;
        let (claiming_tip, mut tips) = (&claims.claiming_tip, Vec::from_iter(claims.tips.clone()));
        tips.extend(self.claimed_tips.get(prefix).into_iter().flatten().cloned());
        let changes = list_changes(self.client, prefix, 0).await?;
        let future_commits = self.future_commits.get(prefix).cloned().unwrap_or_default();
        let mut imported = Imported {
            tips,
            future_commits,
            ..Imported::fetch(self.client, prefix, &changes).await?
        };
        self.purges.contents.extend(&imported.purged_contents);
        imported.exclude_deleted_history(|id| self.repository.resolve_commit(id).is_ok());
        let mut claimed_point = None;
        if imported.commits.is_empty()
            || (imported.branch_point.is_none() && !self.plans.is_empty())
        {
            claimed_point = claim_branch_point(self.client, prefix, None).await?;
            imported.branch_point = claimed_point.clone();
        }
        let plan = self
            .create_converted_plan(revision, tip, prefix, tagged, &mut imported)
            .map_err(describe_git_error)?;
        self.report.commit_count += plan.steps.len();
        self.report.existing_version_count +=
            plan.history.nodes.iter().filter(|node| node.stored.is_some()).count();
        if plan.has_unsaved_versions() {
            if claiming_tip != tip {
                return Err(Error::Workspace(format!(
                    "an import of commit={claiming_tip}, which merges revision={revision:?}, has \
                     begun at prefix={prefix:?}, so nothing was imported; wait for it, or import \
                     that commit or a later one"
                )));
            }
            if let Some(point) = claimed_point.filter(|point| {
                let main_step = self.plans.first().and_then(|main| main.find_step(point));
                main_step.is_none() || plan.get_branch_point() != Some(point)
            }) {
                return Err(Error::Workspace(format!(
                    "an import has begun prefix={prefix:?} as a branch at commit={point}, which \
                     revision={revision:?} or its main line lacks, so nothing was imported; import \
                     later revisions, or use another prefix"
                )));
            }
            identify_unmarked_commits(self.client, &plan, &mut imported).await?;
        }
        if let Some(commit) = plan.find_diverged_commit(&self.repository, &imported) {
            return Err(Error::Workspace(format!(
                "prefix={prefix:?} has commit={commit}, which is no ancestor of \
                 revision={revision:?}, so nothing was imported; give that revision a prefix of \
                 its own with `--branch REVISION[=PREFIX]`"
            )));
        }
        self.report
            .branches
            .extend((!self.plans.is_empty()).then(|| (revision.into(), prefix.clone())));
        self.plans.push(plan);
        self.assumed_claims.push(((prefix.clone(), tip.clone()), claims));
        Ok(())
    }

    /// Extends `purged_blob_ids`, and returns whether the plans have a blob that it lacked.
    async fn add_purged_blobs(&mut self) -> Result<bool> {
        // A run without the import right saves nothing.
        if self.client.get_grant().await?.import {
            let commits = self.repository.list_commit_ids(&list_tips(&self.plans));
            self.purges.commits = commits.map_err(describe_git_error)?;
            self.purges.update_contents(self.client).await?;
        }
        let known_count = self.purged_blob_ids.len();
        let blob_ids = self.plans.iter().flat_map(|plan| &plan.history.purged_blob_ids).collect();
        for plan in self.plans.iter().filter(|_| !self.purges.contents.is_empty()) {
            let ids = find_purged_blobs(plan, &blob_ids, &self.purges.contents);
            self.purged_blob_ids.extend(ids.map_err(describe_checkout_error)?);
        }
        Ok(self.purged_blob_ids.len() > known_count)
    }

    fn check_contents(&mut self, remote: &Remote) -> Result<()> {
        let progress = (remote.start_progress)(self.report.commit_count as u64);
        let (mut failures, mut warnings) = (BTreeSet::new(), BTreeSet::new());
        for plan in &mut self.plans {
            failures.append(&mut plan.history.failures);
            warnings.append(&mut plan.history.warnings);
            failures.extend(plan.check_contents(&progress).map_err(describe_checkout_error)?);
            plan.verify_blobs(&self.repository).map_err(describe_git_error)?;
        }
        self.report.failures.extend(failures);
        self.report.warnings.extend(warnings);
        Ok(())
    }

    /// Plans and checks every line. Returns false if that must be repeated with another run's claims,
    /// or with the purges of another line.
    async fn create_plans(
        &mut self,
        remote: &Remote<'_>,
        prefix: &str,
        options: &ImportOptions,
    ) -> Result<bool> {
        (self.plans, self.report, self.assumed_claims) = Default::default();
        self.add_line(&options.revision, prefix, &options.tagged_revisions).await?;
        for (revision, prefix) in &options.branches {
            self.add_line(revision, prefix, &[]).await?;
        }
        // The first save would be refused only after the claims, which bind later runs.
        if self.plans.iter().any(Plan::has_unsaved_versions)
            && !self.client.get_grant().await?.import
        {
            let message = "the token may not set author or time (the import right), so nothing was \
                           imported; ask an operator for a token with that right";
            return Err(ErrorCode::Forbidden.with_message(message).into());
        }
        for plan in self.plans.iter().filter(|_| !options.accepts_later_times) {
            check_open_times(self.client, plan).await?;
        }
        if self.add_purged_blobs().await? {
            return Ok(false);
        }
        for Plan { history, steps, .. } in &self.plans {
            let nodes = steps.iter().flat_map(|step| step.changes.iter().flatten());
            self.client
                .check_unlocked(&history.prefix, nodes.map(|&node| &history.nodes[node].path))
                .await?;
        }
        self.check_contents(remote)?;
        let mut has_lost_claim = false;
        for ((prefix, tip), assumed) in std::mem::take(&mut self.assumed_claims) {
            if self.registered_tips.insert((prefix.clone(), tip.clone())) {
                has_lost_claim |=
                    fetch_tip_claims(self.client, &prefix, &tip, true).await? != assumed;
            }
        }
        if has_lost_claim {
            return Ok(false);
        }
        for plan in &self.plans {
            if plan.get_branch_point().is_some() && plan.has_unsaved_versions() {
                let point =
                    claim_branch_point(self.client, &plan.history.prefix, Some(plan)).await?;
                has_lost_claim |= point.as_deref() != plan.get_branch_point()
                    && self.replanned_prefixes.insert(plan.history.prefix.clone());
            }
            let future_commits =
                self.future_commits.entry(plan.history.prefix.clone()).or_default();
            if !claim_future_commits(self.client, plan, future_commits).await? {
                return Ok(false);
            }
            let known_tips = self.claimed_tips.entry(plan.history.prefix.clone()).or_default();
            for tip in claim_merged_commits(self.client, plan).await? {
                has_lost_claim |= known_tips.insert(tip);
            }
        }
        Ok(!has_lost_claim)
    }
}

fn list_tips(plans: &[Plan]) -> Vec<&str> {
    plans.iter().filter_map(|plan| Some(&*plan.steps.last()?.commit.id)).collect()
}

fn list_omitted_tags(repository: &Repository, plans: &[Plan]) -> io::Result<Vec<Failure>> {
    let steps = plans.iter().flat_map(|plan| &plan.steps);
    let planned: HashSet<_> = steps.flat_map(|step| &step.tags).map(|(name, _)| name).collect();
    let mut names = repository.list_all_tags()?;
    names.retain(|name| !planned.contains(name) && !name.contains(char::REPLACEMENT_CHARACTER));
    let message = "the tag names no imported commit; `--branch refs/tags/NAME=PREFIX` imports it";
    Ok(names.into_iter().map(|path| Failure { path, message: message.into() }).collect())
}

async fn list_conflicts(client: &Client, prefix: &str) -> Result<Vec<String>> {
    let files = client.list_files(prefix, &ListOptions::default()).await?.files;
    let mut nested_paths = NestedPathFinder::default();
    files.iter().for_each(|file| nested_paths.add_path(&file.path));
    let conflicts = files.iter().filter(|file| {
        has_conflict(file.heads.iter().map(|head| (head.hash, &head.attributes)))
            || nested_paths.colliding_paths.contains(&file.path)
    });
    Ok(conflicts.map(|file| file.path.to_string()).collect())
}

/// Imports the history of the git repository at `path`, which may be a URL, under `prefix`. The
/// token needs the import right.
/// Progress counts commits, once while they are checked and once while they are saved.
pub async fn import_git(
    remote: Remote<'_>,
    path: &Path,
    prefix: &str,
    options: &ImportOptions,
) -> Result<ImportReport> {
    let (client, repository) = (remote.client, Repository::open(path).map_err(describe_git_error)?);
    let (plans, report, claimed_tips, replanned_prefixes, assumed_claims, registered_tips) =
        Default::default();
    let mut planner = Planner {
        client,
        repository,
        plans,
        report,
        claimed_tips,
        future_commits: HashMap::new(),
        replanned_prefixes,
        assumed_claims,
        registered_tips,
        purges: RepositoryPurges::default(),
        purged_blob_ids: HashSet::new(),
    };
    while !planner.create_plans(&remote, prefix, options).await? {}
    let Planner { repository, plans, mut report, purges, .. } = planner;
    report.other_branches =
        repository.list_unmerged_branches(&list_tips(&plans)).map_err(describe_git_error)?;
    report.warnings.extend(list_omitted_tags(&repository, &plans).map_err(describe_git_error)?);
    let progress = (remote.start_progress)(report.commit_count as u64);
    let mut writer = Writer { client, progress, report, purges, copy_sources: HashMap::new() };
    let find_node_count =
        |plan: &Plan| Some(plans[0].find_step(plan.get_branch_point()?)?.node_count);
    let (node_counts, mut main_history) =
        (Vec::from_iter(plans.iter().map(find_node_count)), None::<History>);
    let has_branches = plans.len() > 1;
    for (plan, node_count) in plans.into_iter().zip(node_counts) {
        if let Some(main) = &main_history {
            writer.copy_sources = list_copy_sources(main, node_count.unwrap_or(main.nodes.len()));
        }
        let ancestry = LineAncestry::from_plan(&plan);
        let history = writer.write_plan(plan).await?;
        let main_prefix = main_history.as_ref().map(|main| &*main.prefix);
        ancestry.record_commits((client, &repository), &history, main_prefix, has_branches).await?;
        writer.report.conflicts.extend(list_conflicts(client, &history.prefix).await?);
        main_history.get_or_insert(history);
    }
    Ok(writer.report)
}
