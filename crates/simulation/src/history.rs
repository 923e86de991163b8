//! What clients asked and were told, and the checks of each answer against that record.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_cluster::ID_SECRET_RECORD_NAME;
use deltastore_model::{
    ChangeId, ContentHash, CopySource, FilePath, LockOwner, LockRequestId, Name, Origin,
    StorageKey, Version, VersionId,
};
use parking_lot::Mutex;

use crate::branches::BranchIntent;
use crate::depot_log::LogHistory;
use crate::purges::PurgeHistory;
use crate::verdict::{Checker, report_violation};

/// One version that a client means to save.
#[derive(Clone)]
pub struct IntentEntry {
    pub path: FilePath,
    pub parents: Vec<VersionId>,
    /// `None` for a deletion.
    pub content: Option<Bytes>,
    /// If set, `content` is that of the source and is not uploaded.
    pub copied_from: Option<CopySource>,
}

/// The content whose storage key an entry takes instead of its parent's, as in a Save As.
#[derive(Clone, Copy)]
pub enum NamedBase {
    Version(VersionId),
    /// The entry before it in the change.
    PreviousEntry,
}

/// The user for whom nodes check the locks of a save.
#[derive(Clone)]
pub struct Saver {
    pub owner: LockOwner,
    /// The grant under which the user holds the files.
    pub grant: Option<LockRequestId>,
    /// Whether the save ends the locks of `grant` on its files.
    pub releases: bool,
}

#[derive(Default)]
pub struct IntentOptions {
    /// Without one, the save is forced.
    pub saver: Option<Saver>,
    /// Empty, or one for each entry. The entries must then be in order, and be uploads.
    pub bases: Vec<NamedBase>,
    /// By folded path.
    pub origins: BTreeMap<String, Origin>,
    /// Changes that an answer has shown.
    pub predecessors: Vec<ChangeId>,
    /// Further predecessors, which no site has.
    pub absent_predecessors: Vec<ChangeId>,
    pub authored_time_us: Option<i64>,
    /// What the client sends for its only entry: a delta against the parent, which may be wrong.
    pub delta: Option<Bytes>,
    /// If present, the entries are the versions that this branch inherits.
    pub branch: Option<BranchIntent>,
}

/// One change that a client means to save, in any number of attempts.
pub struct Intent {
    /// The message of its versions, and its idempotency key.
    pub index: usize,
    /// In order of their paths.
    pub entries: Vec<IntentEntry>,
    pub options: IntentOptions,
    moment: Moment,
    /// The true times of each attempt that has ended.
    attempt_times_us: Mutex<Vec<RangeInclusive<i64>>>,
}

impl Intent {
    fn compute_version_id(&self, change_id: ChangeId, entry_index: usize) -> VersionId {
        match &self.options.branch {
            Some(branch) => change_id.compute_inherited_id(branch.source_ids[entry_index]),
            None => change_id.get_version_id(entry_index),
        }
    }

    pub(crate) fn get_origin(&self, entry: &IntentEntry) -> Option<Origin> {
        self.options.origins.get(entry.path.get_folded()).copied()
    }

    /// Returns the version that the entry at `index` is stored against, if it is not in this change.
    pub(crate) fn find_base_id(&self, index: usize) -> Option<VersionId> {
        match self.options.bases.get(index) {
            Some(NamedBase::Version(id)) => Some(*id),
            Some(NamedBase::PreviousEntry) => None,
            None => self.entries[index].parents.first().copied(),
        }
    }
}

/// Records the times of an attempt when it is dropped, so also those of an abandoned one.
pub(crate) struct AttemptGuard<'a> {
    pub intent: &'a Intent,
    pub start_time_us: i64,
}

impl Drop for AttemptGuard<'_> {
    fn drop(&mut self) {
        self.intent.attempt_times_us.lock().push(self.start_time_us..=crate::get_true_time_us());
    }
}

struct IntentState {
    intent: Arc<Intent>,
    /// The attempts that were not refused, including those in progress.
    live_attempt_count: usize,
    /// Known once any answer has shown a version of the change.
    change_id: Option<ChangeId>,
}

struct Acknowledgement {
    site: Name,
    intent_index: usize,
    /// Whether the site only showed the change to a reader, which promises no durability.
    is_observation: bool,
}

/// The number of acknowledgements that preceded a request.
#[derive(Clone, Copy)]
pub(crate) struct Moment(usize);

#[derive(Default)]
pub(crate) struct History {
    intents: Vec<IntentState>,
    /// The indexes of the intent and the entry of each version of an observed change.
    versions: BTreeMap<VersionId, (usize, usize)>,
    /// The index of the intent of each observed change.
    changes: BTreeMap<ChangeId, usize>,
    acknowledgements: Vec<Acknowledgement>,
    wan_reply_counts: BTreeMap<Name, u64>,
    storage_keys: BTreeMap<VersionId, StorageKey>,
    /// While no written record can have been lost, a site must keep showing a change that it has shown.
    pub are_records_stable: bool,
    id_secret_intent_index: Option<usize>,
    pub log: LogHistory,
    pub purges: PurgeHistory,
}

impl History {
    pub fn add_intent(
        &mut self,
        mut entries: Vec<IntentEntry>,
        options: IntentOptions,
    ) -> Arc<Intent> {
        entries.sort_by(|left, right| left.path.get_folded().cmp(right.path.get_folded()));
        let intent = Arc::new(Intent {
            index: self.intents.len(),
            entries,
            options,
            moment: self.get_moment(),
            attempt_times_us: Mutex::default(),
        });
        let state = IntentState { intent: intent.clone(), live_attempt_count: 0, change_id: None };
        self.intents.push(state);
        intent
    }

    pub fn get_moment(&self) -> Moment {
        Moment(self.acknowledgements.len())
    }

    pub fn record_wan_reply(&mut self, site: &Name) {
        *self.wan_reply_counts.entry(site.clone()).or_default() += 1;
    }

    pub fn get_wan_reply_count(&self, site: &Name) -> u64 {
        self.wan_reply_counts.get(site).copied().unwrap_or(0)
    }

    pub fn record_attempt(&mut self, intent: &Intent) {
        self.intents[intent.index].live_attempt_count += 1;
    }

    /// Returns whether only one attempt of `intent` may have stored it.
    pub fn has_one_live_attempt(&self, intent: &Intent) -> bool {
        self.intents[intent.index].live_attempt_count == 1
    }

    /// Returns the content that the entry of `intent` at `index` is stored against.
    pub fn find_base_content(&self, intent: &Intent, index: usize) -> Option<Bytes> {
        match intent.options.bases.get(index) {
            Some(NamedBase::PreviousEntry) => intent.entries[index - 1].content.clone(),
            _ => self.get_entry(intent.find_base_id(index)?).content.clone(),
        }
    }

    pub fn record_refusal(&mut self, intent: &Intent) {
        self.intents[intent.index].live_attempt_count -= 1;
        self.check_refusal(intent.index);
    }

    pub fn record_acknowledgement(&mut self, intent: &Intent, site: &Name, versions: &[Version]) {
        versions.iter().for_each(|version| self.observe_version(version));
        if !versions.iter().map(|version| version.id).eq(self.list_ids(intent.index)) {
            report_violation(Checker::Heads, format!("intent={} got {versions:?}", intent.index));
        }
        for (index, version) in versions.iter().enumerate().take(intent.options.bases.len()) {
            let base_id = intent.find_base_id(index).unwrap_or_else(|| versions[index - 1].id);
            if self.storage_keys.get(&base_id).is_some_and(|key| *key != version.entry.storage_key)
            {
                let message = format!("version={} lacks the storage key of its base", version.id);
                report_violation(Checker::Durability, message);
            }
        }
        self.add_acknowledgement(intent, site, versions[0].change_id);
    }

    /// Records that `site` has created the branch of `intent`, and returns the ids of its versions.
    pub fn record_branch(&mut self, intent: &Intent, site: &Name, id: ChangeId) -> Vec<VersionId> {
        self.observe_change(intent.index, id);
        self.add_acknowledgement(intent, site, id);
        self.list_ids(intent.index).collect()
    }

    fn add_acknowledgement(&mut self, intent: &Intent, site: &Name, id: ChangeId) {
        self.log.record_save(intent.entries[0].path.get_depot(), id, site);
        self.acknowledgements.push(Acknowledgement {
            site: site.clone(),
            intent_index: intent.index,
            is_observation: false,
        });
    }

    /// Checks that the intent at `index` has no id other than `change_id`.
    fn observe_change(&mut self, index: usize, change_id: ChangeId) {
        let state = &mut self.intents[index];
        match state.change_id.replace(change_id) {
            Some(earlier) if earlier != change_id => {
                report_violation(Checker::Heads, format!("intent={index} became two changes"));
            }
            Some(_) => {}
            None => {
                self.changes.insert(change_id, index);
                for entry_index in 0..state.intent.entries.len() {
                    let id = state.intent.compute_version_id(change_id, entry_index);
                    if self.versions.insert(id, (index, entry_index)).is_some() {
                        report_violation(Checker::Heads, format!("two saves share version={id}"));
                    }
                }
            }
        }
        self.check_refusal(index);
    }

    fn check_refusal(&self, intent_index: usize) {
        let state = &self.intents[intent_index];
        if state.live_attempt_count == 0 && state.change_id.is_some() {
            let message = format!("intent={intent_index} exists, but every attempt was refused");
            report_violation(Checker::Refusal, message);
        }
    }

    /// Returns the intent of the record that holds the secret of change ids. Any node may have
    /// attempted it, at any time.
    fn get_id_secret_intent_index(&mut self, path: &FilePath) -> usize {
        if let Some(index) = self.id_secret_intent_index {
            return index;
        }
        let entry = IntentEntry {
            path: path.clone(),
            parents: Vec::new(),
            content: None,
            copied_from: None,
        };
        let index = self.add_intent(vec![entry], IntentOptions::default()).index;
        let state = &mut self.intents[index];
        state.live_attempt_count = 2;
        state.intent.attempt_times_us.lock().push(0..=i64::MAX);
        *self.id_secret_intent_index.insert(index)
    }

    /// Checks that `version` is what a client sent, and that its intent has no other id.
    pub fn observe_version(&mut self, version: &Version) {
        let index = match version.entry.path.get_system_name() {
            Some(ID_SECRET_RECORD_NAME) => {
                Some(self.get_id_secret_intent_index(&version.entry.path))
            }
            _ => version.message.parse().ok(),
        };
        let Some(index) = index.filter(|&index| index < self.intents.len()) else {
            return report_violation(Checker::Durability, format!("no client sent {version:?}"));
        };
        self.observe_change(index, version.change_id);
        self.storage_keys.insert(version.id, version.entry.storage_key);
        let is_intact = self.versions.contains_key(&version.id) && {
            let (sent, stored) = (self.get_entry(version.id), &version.entry);
            (&sent.path, &sent.parents, &sent.copied_from)
                == (&stored.path, &stored.parents, &stored.copied_from)
                && self.get_intent(version.id).get_origin(sent) == stored.origin
                && (!version.stamp.is_forced || self.get_intent(version.id).options.saver.is_none())
                && sent
                    .content
                    .as_ref()
                    .map(|bytes| (ContentHash::compute(bytes), bytes.len() as u64))
                    == stored.content.map(|content| (content.hash, content.size))
        };
        if !is_intact {
            report_violation(
                Checker::Durability,
                format!("intent={index} differs from {version:?}"),
            );
        } else if version.file_id != self.compute_file_id(version.id) {
            report_violation(Checker::Convergence, format!("file_id is wrong in {version:?}"));
        }
    }

    /// # Panics
    /// If no answer has shown the change of `id`.
    pub fn get_entry(&self, id: VersionId) -> &IntentEntry {
        let (intent_index, entry_index) = self.versions[&id];
        &self.intents[intent_index].intent.entries[entry_index]
    }

    pub fn get_intent(&self, id: VersionId) -> &Intent {
        &self.intents[self.versions[&id].0].intent
    }

    pub fn get_entry_index(&self, id: VersionId) -> usize {
        self.versions[&id].1
    }

    pub fn list_intents(&self) -> impl Iterator<Item = &Intent> {
        self.intents.iter().map(|state| &*state.intent)
    }

    pub fn get_change_id(&self, id: VersionId) -> ChangeId {
        self.intents[self.versions[&id].0].change_id.expect("an answer has shown the change")
    }

    fn list_ids(&self, intent_index: usize) -> impl Iterator<Item = VersionId> {
        let state = &self.intents[intent_index];
        let indexes = 0..state.intent.entries.len();
        indexes.filter_map(|index| Some(state.intent.compute_version_id(state.change_id?, index)))
    }

    pub fn list_acknowledged_ids(&self) -> Vec<VersionId> {
        let indexes: BTreeSet<_> = self
            .acknowledgements
            .iter()
            .filter(|ack| !ack.is_observation)
            .map(|ack| ack.intent_index)
            .collect();
        indexes.into_iter().flat_map(|index| self.list_ids(index)).collect()
    }

    pub fn list_observed_ids(&self) -> Vec<VersionId> {
        self.versions.keys().copied().collect()
    }

    /// Returns the changes of `depot` that an answer has shown, in the order of their intents.
    pub fn list_observed_changes(&self, depot: &str) -> Vec<ChangeId> {
        let is_in_depot = |state: &&IntentState| state.intent.entries[0].path.get_depot() == depot;
        self.intents.iter().filter(is_in_depot).filter_map(|state| state.change_id).collect()
    }

    /// Returns the changes that must have lower numbers than the observed change `id`. A copy
    /// source or a predecessor that was not acknowledged may have been absent for a while.
    pub fn list_dependencies(&self, id: ChangeId) -> Vec<ChangeId> {
        let get_state = |id: VersionId| &self.intents[self.versions[&id].0];
        let Intent { entries, options, moment, .. } = &*self.intents[self.changes[&id]].intent;
        let sources = entries.iter().flat_map(|entry| &entry.copied_from).map(|source| source.id);
        let mut ids: Vec<_> =
            options.predecessors.iter().map(|id| id.get_version_id(0)).chain(sources).collect();
        ids.retain(|&id| {
            self.was_acknowledged(id, *moment)
                && self.get_entry(id).path.get_depot() == entries[0].path.get_depot()
        });
        ids.extend(entries.iter().flat_map(|entry| &entry.parents));
        ids.into_iter().filter_map(|id| get_state(id).change_id).collect()
    }

    /// Returns whether several attempts may have stored the observed change `id`.
    pub fn has_several_stamps(&self, id: ChangeId) -> bool {
        self.intents[self.changes[&id]].live_attempt_count > 1
    }

    /// Returns whether an attempt to save the observed change `id` was in progress at `time_us`.
    pub fn has_attempt_at(&self, id: ChangeId, time_us: i64) -> bool {
        let intent = &self.intents[self.changes[&id]].intent;
        intent.attempt_times_us.lock().iter().any(|times_us| times_us.contains(&time_us))
    }

    pub fn get_first_attempt_time_us(&self, id: ChangeId) -> i64 {
        let times_us = self.intents[self.changes[&id]].intent.attempt_times_us.lock();
        times_us.iter().map(|times_us| *times_us.start()).min().unwrap_or(i64::MAX)
    }

    pub fn list_paths(&self) -> Vec<FilePath> {
        let entries = self.intents.iter().flat_map(|state| &state.intent.entries);
        let paths: BTreeMap<_, _> =
            entries.map(|entry| (entry.path.as_str(), &entry.path)).collect();
        let record_path = FilePath::create_system_path(ID_SECRET_RECORD_NAME);
        paths.into_values().cloned().chain(record_path).collect()
    }

    pub fn was_acknowledged(&self, id: VersionId, moment: Moment) -> bool {
        let intent_index = self.versions.get(&id).map(|indexes| indexes.0);
        self.acknowledgements[..moment.0]
            .iter()
            .any(|ack| !ack.is_observation && Some(ack.intent_index) == intent_index)
    }

    /// Returns the proper ancestors of `ids`.
    pub fn collect_ancestors(&self, ids: &[VersionId]) -> BTreeSet<VersionId> {
        let (mut ancestors, mut stack) = (BTreeSet::new(), ids.to_vec());
        while let Some(id) = stack.pop() {
            let parents = self.get_entry(id).parents.iter();
            stack.extend(parents.filter(|parent| ancestors.insert(**parent)));
        }
        ancestors
    }

    /// Checks `heads` as the heads at `site` of all files that `is_in_scope` accepts.
    pub fn check_heads(
        &mut self,
        heads: &[Version],
        (site, moment): (&Name, Moment),
        is_in_scope: impl Fn(&FilePath) -> bool,
    ) {
        heads.iter().for_each(|head| self.observe_version(head));
        let ids: Vec<_> = heads.iter().map(|head| head.id).collect();
        let mut visible = self.collect_ancestors(&ids);
        for head in heads {
            if !visible.insert(head.id) || !is_in_scope(&head.entry.path) {
                report_violation(Checker::Heads, format!("version={} is a false head", head.id));
            }
        }
        let find_hidden = |intent_index| {
            let is_hidden =
                |id: &_| !visible.contains(id) && is_in_scope(&self.get_entry(*id).path);
            self.list_ids(intent_index).find(is_hidden)
        };
        for ack in self.acknowledgements[..moment.0].iter().filter(|ack| ack.site == *site) {
            if let Some(id) = find_hidden(ack.intent_index)
                && (!ack.is_observation || self.are_records_stable)
            {
                let message =
                    format!("site={site} omits version={id} of intent={}", ack.intent_index);
                report_violation(
                    if ack.is_observation { Checker::Atomicity } else { Checker::OwnSaves },
                    message,
                );
            }
        }
        if let Some(id) = visible.iter().find_map(|id| find_hidden(self.versions[id].0)) {
            let message = format!("site={site} shows a change without its version={id}");
            report_violation(Checker::Atomicity, message);
        }
        ids.into_iter().for_each(|id| self.record_observation(site, id));
    }

    fn record_observation(&mut self, site: &Name, id: VersionId) {
        let intent_index = self.versions[&id].0;
        let is_same = |ack: &Acknowledgement| ack.intent_index == intent_index && ack.site == *site;
        if self.are_records_stable && !self.acknowledgements.iter().any(is_same) {
            self.acknowledgements.push(Acknowledgement {
                site: site.clone(),
                intent_index,
                is_observation: true,
            });
        }
    }

    /// Checks that `log` has whole histories, children first, and returns its heads.
    pub fn check_log(&mut self, log: Vec<Version>) -> Vec<Version> {
        let (mut heads, mut awaited, mut listed) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for version in log {
            self.observe_version(&version);
            if !listed.insert(version.id) {
                report_violation(Checker::Heads, format!("a log repeats version={}", version.id));
            }
            awaited.extend(version.entry.parents.iter().copied());
            if !awaited.remove(&version.id) {
                heads.push(version);
            }
        }
        if let Some(id) = awaited.first() {
            report_violation(Checker::Heads, format!("a log lacks parent={id} after its child"));
        }
        heads
    }
}
