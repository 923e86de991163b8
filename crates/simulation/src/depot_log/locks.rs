//! Lock requests. An owner *holds* a lock from the grant's reply until it sends the release.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltastore_cluster::{LockQuery, Node, SaveOutcome};
use deltastore_model::{
    ChangeId, ChangeNumber, FilePath, Lock, LockAction, LockOutcome, LockRequest, LockRequestId,
    Name, PathPrefix, Result,
};
use deltastore_store::{Catalog, LockCheck};

use super::Claim;
use crate::client::check_error;
use crate::history::{History, Intent};
use crate::verdict::{Checker, count_event, report_violation};
use crate::world::{Machine, World};

struct RequestState {
    request: LockRequest,
    outcome: Option<LockOutcome>,
    /// Whether a break of one of its paths may have followed its grant.
    may_be_broken: bool,
    is_released: bool,
    /// The change that its release named.
    saved_change: Option<ChangeId>,
    /// The sites that have granted or listed it.
    informed_sites: BTreeSet<Name>,
    /// The paths whose locks a save may have ended, and the sites that have acknowledged that save.
    saved_paths: Vec<FilePath>,
    saving_sites: BTreeSet<Name>,
}

impl RequestState {
    fn overlaps(&self, other: &LockRequest) -> bool {
        let paths = other.list_paths();
        self.request.id != other.id
            && self.request.list_paths().iter().any(|path| paths.contains(path))
    }

    /// Returns whether the request was granted, and only its release can end that.
    fn is_exclusive(&self) -> bool {
        matches!(self.outcome, Some(LockOutcome::Granted { .. })) && !self.may_be_broken
    }

    fn is_held(&self) -> bool {
        self.is_exclusive() && !self.is_released && self.saved_paths.is_empty()
    }
}

/// What a site has told clients before a request, as paths with their grants.
pub(crate) struct LockKnowledge {
    held: Vec<(FilePath, LockRequestId)>,
    /// Those that an acknowledged save has released.
    ended: Vec<(FilePath, LockRequestId)>,
}

impl LockKnowledge {
    fn has_ended(&self, lock: &Lock) -> bool {
        self.ended.contains(&(lock.path.clone(), lock.grant))
    }
}

/// Each grant must have an owner of its own, and a release must name all paths of one grant.
#[derive(Default)]
pub(crate) struct LockHistory(BTreeMap<LockRequestId, RequestState>);

impl LockHistory {
    fn record_request(&mut self, request: &LockRequest) {
        if self.0.contains_key(&request.id) {
            return;
        }
        let mut may_be_broken = false;
        for other in self.0.values_mut().filter(|other| other.overlaps(request)) {
            may_be_broken |=
                matches!(other.request.action, LockAction::Break(_)) && other.outcome.is_none();
            match &request.action {
                LockAction::Break(_) => other.may_be_broken = true,
                LockAction::Release { grants, saved_change } if grants[0].1 == other.request.id => {
                    (other.is_released, other.saved_change) = (true, *saved_change);
                }
                _ => {}
            }
        }
        let state = RequestState {
            request: request.clone(),
            outcome: None,
            may_be_broken,
            is_released: false,
            saved_change: None,
            informed_sites: BTreeSet::new(),
            saved_paths: Vec::new(),
            saving_sites: BTreeSet::new(),
        };
        self.0.insert(request.id, state);
    }

    fn record_informed_site(&mut self, grant: LockRequestId, site: &Name) {
        self.0.entry(grant).and_modify(|state| _ = state.informed_sites.insert(site.clone()));
    }

    /// Records that a save with `releases` is about to be sent.
    pub fn record_releases(&mut self, releases: &[(FilePath, LockRequestId)]) {
        for (path, grant) in releases {
            self.0.entry(*grant).and_modify(|state| state.saved_paths.push(path.clone()));
        }
    }

    pub fn record_saved_release(&mut self, grant: LockRequestId, change: ChangeId, site: &Name) {
        count_event("locks released by saves");
        self.0.entry(grant).and_modify(|state| {
            state.saved_change = Some(change);
            state.saving_sites.insert(site.clone());
        });
    }

    fn get_knowledge(&self, site: &Name) -> LockKnowledge {
        let mut knowledge = LockKnowledge { held: Vec::new(), ended: Vec::new() };
        for (&grant, state) in &self.0 {
            let add_grant = |path: &FilePath| (path.clone(), grant);
            if state.informed_sites.contains(site) && state.is_held() {
                knowledge.held.extend(state.request.list_paths().into_iter().map(add_grant));
            } else if state.saving_sites.contains(site) {
                knowledge.ended.extend(state.saved_paths.iter().map(add_grant));
            }
        }
        knowledge
    }

    /// Checks that the log of `depot` on `catalog` has ended the locks that acknowledged saves release.
    pub(super) fn check_saved_releases(&self, depot: &str, catalog: &Catalog) {
        let is_saved = |state: &RequestState| {
            !state.saving_sites.is_empty() && state.saved_paths[0].get_depot() == depot
        };
        for (grant, state) in self.0.iter().filter(|(_, state)| is_saved(state)) {
            let locks = catalog.find_locks(&state.saved_paths).unwrap_or_default();
            if let Some((lock, _)) =
                locks.iter().find(|(lock, id)| lock.grant == *grant && id.is_none())
            {
                report_violation(
                    Checker::Locks,
                    format!("{lock:?} outlives the save that releases it"),
                );
            }
        }
    }

    /// Returns what is wrong with the first `outcome` of `request`.
    fn find_problem(&self, request: &LockRequest, outcome: &LockOutcome) -> Option<&'static str> {
        let mut others = self.0.values().filter(|other| other.overlaps(request));
        match (&request.action, outcome) {
            (LockAction::Acquire(_), LockOutcome::Granted { .. }) => {
                (!self.0[&request.id].may_be_broken && others.any(RequestState::is_held))
                    .then_some("another owner holds one of the paths")
            }
            (LockAction::Acquire(paths), LockOutcome::Refused { conflicts }) => {
                let is_conflict = |lock: &Lock| {
                    self.was_requested(lock)
                        && lock.owner != request.owner
                        && paths.contains(&lock.path)
                };
                (conflicts.is_empty() || !conflicts.iter().all(is_conflict))
                    .then_some("it has no conflict")
            }
            (
                LockAction::Release { grants, .. },
                LockOutcome::Released { released_count, broken },
            ) => {
                let state = &self.0[&grants[0].1];
                let is_explained = broken.is_empty() || state.may_be_broken;
                let unsaved = grants.iter().filter(|(path, _)| !state.saved_paths.contains(path));
                let expected_counts = unsaved.count()..=grants.len();
                (!is_explained || !expected_counts.contains(&(released_count + broken.len())))
                    .then_some("a lock ended without its release or a break")
            }
            (LockAction::Break(_), LockOutcome::Broken { .. }) => None,
            _ => Some("it is the outcome of another action"),
        }
    }

    fn was_requested(&self, lock: &Lock) -> bool {
        self.0.get(&lock.grant).is_some_and(|RequestState { request, outcome, .. }| {
            request.owner == lock.owner
                && request.list_paths().contains(&&lock.path)
                && outcome
                    .as_ref()
                    .is_none_or(|known| *known == LockOutcome::Granted { number: lock.number })
        })
    }

    /// A grant includes the saves of all earlier owners of its paths.
    fn create_claim(&self, request: &LockRequest, number: ChangeNumber) -> Claim {
        let earlier =
            self.0.values().filter(|other| other.overlaps(request) && other.is_exclusive());
        let ids = earlier.filter_map(|other| other.saved_change).collect();
        Claim::Inclusion { number, ids, checker: Checker::Locks }
    }

    fn record_outcome(&mut self, request: &LockRequest, outcome: &LockOutcome) -> Option<Claim> {
        let known = self.0.get_mut(&request.id)?.outcome.replace(outcome.clone());
        let problem = match &known {
            Some(known) => (known != outcome).then_some("an earlier attempt had another outcome"),
            None => self.find_problem(request, outcome),
        };
        if let Some(problem) = problem {
            report_violation(Checker::Locks, format!("{problem}: {request:?} got {outcome:?}"));
        }
        match *outcome {
            LockOutcome::Granted { number }
                if known.is_none() && self.0[&request.id].is_exclusive() =>
            {
                count_event("exclusive locks granted");
                Some(self.create_claim(request, number))
            }
            _ => None,
        }
    }
}

impl History {
    pub fn get_lock_knowledge(&self, site: &Name) -> LockKnowledge {
        self.log.locks.get_knowledge(site)
    }

    /// Checks the `outcome` of an attempt with `check`, at a site that had `knowledge` before.
    pub fn check_locked_save(
        &self,
        intent: &Intent,
        check: &LockCheck,
        knowledge: &LockKnowledge,
        outcome: &SaveOutcome,
    ) {
        let (history, own_grant) = (&self.log.locks, check.files[0].1);
        let is_conflict = |path: &FilePath, grant| {
            Some(grant) != own_grant && check.files.iter().any(|(saved, _)| saved == path)
        };
        // Another attempt may have stored the change, and so ended its locks.
        let is_only_attempt = self.has_one_live_attempt(intent);
        let is_holder = own_grant.map(|grant| &history.0[&grant]).is_some_and(|state| {
            state.is_held() || state.is_exclusive() && !state.is_released && is_only_attempt
        });
        let problem = match outcome {
            Ok(_) => {
                let is_violated = (knowledge.held.iter())
                    .any(|(path, grant)| history.0[grant].is_held() && is_conflict(path, *grant));
                (is_violated && is_only_attempt)
                    .then_some("was saved over a lock that its site knew")
            }
            Err(_) if is_holder => Some("was refused to the holder of the lock"),
            Err(locks) => {
                count_event("saves refused by locks");
                let is_valid = |lock: &Lock| {
                    history.was_requested(lock)
                        && is_conflict(&lock.path, lock.grant)
                        && !knowledge.has_ended(lock)
                };
                (locks.is_empty() || !locks.iter().all(is_valid))
                    .then_some("was refused without a conflict")
            }
        };
        if let Some(problem) = problem {
            report_violation(Checker::Locks, format!("intent={} {problem}", intent.index));
        }
    }
}

impl World {
    /// Makes one attempt of `request`.
    pub async fn send_lock_request(
        &self,
        machine: &Machine,
        request: &LockRequest,
    ) -> Result<LockOutcome> {
        self.history.lock().log.locks.record_request(request);
        let send = async |node: Arc<Node>| node.submit_lock_request(request.clone()).await;
        let byte_count = request.list_paths().iter().map(|path| path.as_str().len()).sum();
        let result = machine.send_request(("lock", byte_count), send).await;
        tracing::info!("{request:?} at {}: {result:?}", machine.name);
        check_error(&result, &[]);
        let (outcome, log) = (result?, &mut self.history.lock().log);
        count_event("lock requests decided");
        let claim = log.locks.record_outcome(request, &outcome);
        log.locks.record_informed_site(request.id, &machine.site);
        log.get_depot(request.validate()?).claims.extend(claim);
        Ok(outcome)
    }

    pub async fn list_locks(
        &self,
        machine: &Machine,
        prefix: &str,
        lists_broken: bool,
    ) -> Result<Vec<Lock>> {
        let query = LockQuery {
            prefix: PathPrefix::parse(prefix)?,
            after: None,
            limit: 1000,
            lists_broken,
        };
        let knowledge = self.history.lock().get_lock_knowledge(&machine.site);
        let request = async |node: Arc<Node>| node.list_locks(query).await;
        let result = machine.send_request(("locks", 0), request).await;
        check_error(&result, &[]);
        let (locks, history) = (result?, &mut self.history.lock());
        locks
            .iter()
            .for_each(|lock| history.log.locks.record_informed_site(lock.grant, &machine.site));
        if let Some(lock) = locks.iter().find(|lock| !history.log.locks.was_requested(lock)) {
            report_violation(Checker::Locks, format!("{lock:?} was never granted"));
        }
        if let Some(lock) = locks.iter().find(|lock| !lists_broken && knowledge.has_ended(lock)) {
            report_violation(Checker::Locks, format!("{lock:?} is listed after its release"));
        }
        Ok(locks)
    }
}
