//! Branches. A client reads the source's tree first, and so knows the versions that its branch must
//! inherit. Those are the entries of its intent, to which the checks of any save then apply.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_cluster::Node;
use deltastore_model::{
    BranchRequest, ChangeHeader, ChangeNumber, CopySource, ErrorCode, FilePath, IdempotencyKey,
    NumberQuery, PathPrefix, Result, VersionId,
};
use tokio::time::{Instant, sleep};

use crate::client::check_error;
use crate::history::{AttemptGuard, History, Intent, IntentEntry, IntentOptions};
use crate::random::{draw_bool, draw_in, draw_item, draw_ms, try_draw_item};
use crate::verdict::{Checker, count_event, report_violation};
use crate::workload::Client;
use crate::world::{Machine, World};

/// The seeds from this one up to `SLOW_LINK_FIRST_SEED` create branches.
pub const BRANCH_FIRST_SEED: u64 = 500_000_000_000;
/// The branch of a whole depot doubles its files.
const INHERITED_COUNT_MAX: usize = 12;

/// The heads of each file, the newest last.
pub type Tree = BTreeMap<String, Vec<VersionId>>;

/// What a client asks for. Both directories end with `/`.
#[derive(Clone, Debug)]
pub struct BranchPlan {
    pub source: String,
    pub number: Option<ChangeNumber>,
    pub destination: String,
    pub takes_newest: bool,
}

pub struct BranchIntent {
    plan: BranchPlan,
    /// The source of each entry.
    pub(crate) source_ids: Vec<VersionId>,
    has_conflict: bool,
}

impl History {
    /// Returns whether an intent other than `intent` has a path in or a destination above `directory`.
    fn is_contested(&self, intent: &Intent, directory: &str) -> bool {
        self.list_intents().filter(|other| other.index != intent.index).any(|other| {
            other.entries.iter().any(|entry| entry.path.as_str().starts_with(directory))
                || other
                    .options
                    .branch
                    .as_ref()
                    .is_some_and(|b| directory.starts_with(&b.plan.destination))
        })
    }

    /// Returns the destinations in `depot` that any client has asked for.
    fn list_destinations(&self, depot: &str) -> Vec<String> {
        let branches = self.list_intents().filter_map(|intent| intent.options.branch.as_ref());
        let destinations = branches.map(|branch| &branch.plan.destination);
        destinations.filter(|directory| directory.starts_with(depot)).cloned().collect()
    }

    /// Returns `depot`, or a directory in it that is a branch or may be about to become one. It draws
    /// nothing in a run without branches.
    pub fn draw_directory(&self, depot: &str) -> String {
        let destinations = self.list_destinations(depot);
        match destinations.last() {
            Some(newest) if draw_bool(0.4) => newest.clone(),
            Some(_) if draw_bool(0.4) => draw_item(&destinations),
            _ => depot.into(),
        }
    }
}

impl World {
    /// Returns the intent of `plan`, whose source has the observed versions of `tree`; `None` if that has
    /// no file with content.
    pub fn create_branch_intent(&self, plan: BranchPlan, tree: &Tree) -> Option<Arc<Intent>> {
        let (mut history, mut has_conflict) = (self.history.lock(), false);
        let (mut entries, mut source_ids) = (Vec::new(), Vec::new());
        for (path, ids) in tree {
            let get_content = |id: VersionId| history.get_entry(id).content.clone();
            let newest = ids.iter().rposition(|&id| get_content(id).is_some());
            let Some((suffix, newest)) = path.strip_prefix(&plan.source).zip(newest) else {
                continue;
            };
            let inherited_ids = if plan.takes_newest { &ids[newest..=newest] } else { &ids[..] };
            has_conflict |=
                inherited_ids.iter().any(|&id| get_content(id) != get_content(ids[newest]));
            for &id in inherited_ids {
                let IntentEntry { path, content, .. } = history.get_entry(id).clone();
                entries.push(IntentEntry {
                    copied_from: content.as_ref().map(|_| CopySource { path, id }),
                    path: FilePath::parse(&[&plan.destination, suffix].concat()).ok()?,
                    parents: Vec::new(),
                    content,
                });
                source_ids.push(id);
            }
        }
        let branch = Some(BranchIntent { plan, source_ids, has_conflict });
        (!entries.is_empty())
            .then(|| history.add_intent(entries, IntentOptions { branch, ..Default::default() }))
    }

    /// Makes one attempt to create the branch of `intent`, and returns the ids of its versions.
    pub async fn create_branch(
        &self,
        machine: &Machine,
        intent: &Intent,
    ) -> Result<Vec<VersionId>> {
        let BranchIntent { plan, has_conflict, .. } =
            intent.options.branch.as_ref().expect("the intent is a branch");
        let _attempt = AttemptGuard { intent, start_time_us: crate::get_true_time_us() };
        self.history.lock().record_attempt(intent);
        let parse_directory = |text: &str| FilePath::parse(text.trim_end_matches('/'));
        let request = BranchRequest {
            header: ChangeHeader {
                idempotency_key: IdempotencyKey::compute(&intent.index.to_le_bytes()),
                author: "ann".into(),
                message: intent.index.to_string().into(),
                authored_time_us: None,
            },
            source: parse_directory(&plan.source)?,
            number: plan.number,
            destination: parse_directory(&plan.destination)?,
            takes_newest: plan.takes_newest,
        };
        let check = async |node: Arc<Node>| node.check_branch(&request).await;
        let create = async |node: Arc<Node>| {
            let prepared = node.prepare_branch(request.clone()).await?;
            let (branch, is_own) = node.create_branch(prepared).await?;
            let create_error =
                || ErrorCode::InvalidRequest.with_message("another client has created it");
            is_own.then_some(branch).ok_or_else(create_error)
        };
        let result = async {
            // Without the check, the leader meets the refusals that otherwise only a race causes.
            if draw_bool(0.5) {
                machine.send_request(("branch check", 0), check).await?;
            }
            machine.send_request(("branch", 0), create).await
        };
        let result = result.await;
        tracing::info!("intent={} at {} asks for {plan:?}: {result:?}", intent.index, machine.name);
        let mut history = self.history.lock();
        let mut expected_errors = vec![ErrorCode::Locked];
        expected_errors.extend(has_conflict.then_some(ErrorCode::MultipleHeads));
        let is_contested = history.is_contested(intent, &plan.destination);
        expected_errors.extend(is_contested.then_some(ErrorCode::InvalidRequest));
        let may_double = plan.destination.starts_with(&plan.source)
            && history
                .list_destinations(&plan.source)
                .iter()
                .any(|other| *other != plan.destination);
        expected_errors.extend(may_double.then_some(ErrorCode::InvalidRequest));
        check_error(&result, &expected_errors);
        let branch = result.inspect_err(|error| match error.code {
            ErrorCode::OutcomeUnknown => count_event("branches unknown"),
            _ => {
                count_event("branches refused");
                history.record_refusal(intent);
            }
        })?;
        if *has_conflict {
            report_violation(Checker::Trees, format!("{plan:?} has inherited a conflict"));
        }
        count_event("branches acknowledged");
        let sources = intent.entries.iter().flat_map(|entry| &entry.copied_from);
        if sources.into_iter().any(|source| history.get_intent(source.id).options.branch.is_some())
        {
            count_event("branches of branches");
        }
        Ok(history.record_branch(intent, &machine.site, branch.id))
    }
}

impl Client {
    /// Creates branches of depots and of other branches, sometimes at a destination that is taken.
    pub async fn run_branches(mut self, end_time: Instant) {
        let pause_max_ms = draw_item(&[1000, 4000]);
        while Instant::now() < end_time {
            sleep(draw_ms(0..pause_max_ms)).await;
            self.site = draw_item(&self.world.list_sites(|_| true));
            drop(Box::pin(self.create_random_branch()).await);
        }
    }

    async fn create_random_branch(&self) -> Result<()> {
        let (world, depot) = (&self.world, self.draw_depot());
        let last = world
            .find_number(&self.draw_machine(), depot.trim_end_matches('/'), NumberQuery::Last)
            .await?;
        let number = last.number.saturating_sub(draw_item(&[0, 0, 0, 1, 5]));
        let (source, destinations) = {
            let history = world.history.lock();
            (history.draw_directory(&depot), history.list_destinations(&depot))
        };
        let mut tree =
            world.read_tree(&self.draw_machine(), &PathPrefix::parse(&depot)?, number).await?;
        tree.retain(|path, _| path.starts_with(&source));
        if tree.values().flatten().count() > INHERITED_COUNT_MAX {
            return Ok(());
        }
        for (path, id) in tree.iter().flat_map(|(path, ids)| ids.iter().map(move |&id| (path, id)))
        {
            let path = FilePath::parse(path)?;
            let lookup = async |node: Arc<Node>| node.get_version(&path, id).await;
            let version = self.draw_machine().send_request(("lookup", 0), lookup).await;
            check_error(&version, &[]);
            world.history.lock().observe_version(&version?);
        }
        let taken = try_draw_item(&destinations).filter(|_| draw_bool(0.15));
        let destination = match taken {
            Some(taken) => taken + draw_item(&["", "inner/"]),
            None => format!("{depot}branch{}/", destinations.len()),
        };
        let plan =
            BranchPlan { source, number: Some(number), destination, takes_newest: draw_bool(0.8) };
        let Some(intent) = world.create_branch_intent(plan, &tree) else { return Ok(()) };
        for _ in 0..draw_in(1..4) {
            if let Ok(ids) = world.create_branch(&self.draw_machine(), &intent).await {
                // This site shows the branch at once, and every other finds its versions.
                let id = draw_item(&ids);
                let path = world.history.lock().get_entry(id).path.clone();
                let (machine, other) =
                    (self.draw_machine(), draw_item(&world.list_machines(|_| true)));
                let (heads, listing, version) = tokio::join!(biased;
                    world.read_heads(&machine, &path),
                    world.list_files(&machine, &depot),
                    world.read_version(&other, id),
                );
                return heads.and(listing).and(version).map(drop);
            }
            sleep(draw_ms(0..300)).await;
        }
        Ok(())
    }
}
