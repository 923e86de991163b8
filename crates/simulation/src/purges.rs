//! Purges, and the checks that they erase their contents everywhere and harm no other.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_cluster::{Node, PurgeTarget};
use deltastore_model::api::{PurgeDocument, PurgePreview, create_purge_path, parse_purge_path};
use deltastore_model::{ContentHash, ErrorCode, Result, StorageKey, Version, VersionId};
use tokio::time::{Instant, sleep};

use crate::client::check_error;
use crate::history::{AttemptGuard, History, Intent, IntentEntry};
use crate::random::{draw_item, draw_ms, try_draw_item};
use crate::verdict::{Checker, count_event, report_violation};
use crate::world::{Machine, World};

pub(crate) type ContentId = (StorageKey, ContentHash);

pub(crate) fn get_content_id(version: &Version) -> Option<ContentId> {
    Some((version.entry.storage_key, version.entry.content?.hash))
}

#[derive(Default)]
pub(crate) struct PurgeHistory {
    /// The contents that any request has named. Every other content must stay intact.
    attempted_ids: BTreeSet<ContentId>,
    acknowledged_ids: BTreeSet<ContentId>,
}

impl PurgeHistory {
    pub fn may_be_purged(&self, version: &Version) -> bool {
        get_content_id(version).is_some_and(|id| self.attempted_ids.contains(&id))
    }

    /// Returns the contents that the records among `versions` name, which include every
    /// acknowledged purge.
    pub fn list_recorded_ids<'a>(
        &self,
        versions: impl Iterator<Item = &'a Version>,
    ) -> BTreeSet<ContentId> {
        let ids = BTreeSet::from_iter(versions.filter_map(|v| parse_purge_path(&v.entry.path)));
        if let Some((_, hash)) = self.acknowledged_ids.difference(&ids).next() {
            report_violation(Checker::Purges, format!("no replica has the purge of hash={hash}"));
        }
        ids
    }
}

impl History {
    /// Returns the errors that purges justify for the entry of `intent` at `index`.
    pub fn list_purge_errors(&self, intent: &Intent, index: usize) -> Vec<ErrorCode> {
        let may_be_purged = |content: &Option<Bytes>| {
            let hash = content.as_ref().map(|content| ContentHash::compute(content));
            self.purges.attempted_ids.iter().any(|id| Some(id.1) == hash)
        };
        let errors = [
            may_be_purged(&intent.entries[index].content).then_some(ErrorCode::Purged),
            may_be_purged(&self.find_base_content(intent, index))
                .then_some(ErrorCode::InvalidRequest),
        ];
        errors.into_iter().flatten().collect()
    }
}

impl World {
    /// Makes one attempt to purge the content of `version`.
    pub async fn purge_version(
        &self,
        machine: &Machine,
        version: &Version,
    ) -> Result<PurgeDocument> {
        let id = get_content_id(version).expect("the version has content");
        let path = create_purge_path(id);
        let intent = self.create_intent(vec![IntentEntry {
            path,
            parents: Vec::new(),
            content: None,
            copied_from: None,
        }]);
        let _attempt = AttemptGuard { intent: &intent, start_time_us: crate::get_true_time_us() };
        {
            let mut history = self.history.lock();
            history.record_attempt(&intent);
            history.purges.attempted_ids.insert(id);
        }
        tracing::info!("intent={} at {} purges {id:?}", intent.index, machine.name);
        let purge = async |node: Arc<Node>| {
            let (versions, reason) = (std::slice::from_ref(version), intent.index.to_string());
            node.purge_contents(&PurgeTarget::from_versions(versions)?, "simulation", &reason).await
        };
        let result = machine.send_request(("purge", 0), purge).await;
        check_error(&result, &[ErrorCode::InsufficientStorage]);
        match &result {
            Ok(_) => {
                count_event("purges acknowledged");
                self.history.lock().purges.acknowledged_ids.insert(id);
            }
            Err(error) if error.code == ErrorCode::OutcomeUnknown => count_event("purges unknown"),
            Err(_) => self.history.lock().record_refusal(&intent),
        }
        result
    }

    pub async fn preview_purge(
        &self,
        machine: &Machine,
        version: &Version,
    ) -> Result<PurgePreview> {
        let preview = async |node: Arc<Node>| {
            node.preview_purge(&PurgeTarget::from_versions(std::slice::from_ref(version))?, None)
                .await
        };
        machine.send_request(("preview", 0), preview).await
    }

    async fn find_content_version(&self, machine: &Machine, id: VersionId) -> Option<Version> {
        let path = self.history.lock().get_entry(id).path.clone();
        let lookup = async |node: Arc<Node>| node.get_version(&path, id).await;
        let version = machine.send_request(("lookup", 0), lookup).await.ok()?;
        let has_bytes = version.entry.content.is_some_and(|content| content.size > 0);
        (has_bytes && path.get_system_name().is_none()).then_some(version)
    }

    /// Purges versions that clients still use as parents and as copy sources.
    pub(crate) async fn run_purges(self: Arc<Self>, end_time: Instant) {
        let pause_max_ms = draw_item(&[1000, 6000]);
        while Instant::now() < end_time {
            sleep(draw_ms(0..pause_max_ms)).await;
            let machine = draw_item(&self.list_machines(|_| true));
            let id = try_draw_item(&self.history.lock().list_observed_ids());
            if let Some(id) = id
                && let Some(version) = self.find_content_version(&machine, id).await
            {
                drop(self.purge_version(&machine, &version).await);
            }
        }
    }
}

impl Machine {
    /// Returns the first chunk of the representation that a download of `version` gets.
    pub async fn read_first_chunk(&self, version: &Version) -> Result<Bytes> {
        let read = async |node: Arc<Node>| node.read_chunk(version, None, None, 0).await;
        Ok(self.send_request(("read", 0), read).await?.bytes)
    }
}

impl Machine {
    /// Returns the number of missing sites, and that of the purges which the site lists afterward.
    pub async fn pull_acknowledged_changes(&self) -> Result<(usize, usize)> {
        let pull = async |node: Arc<Node>| {
            Ok((node.pull_acknowledged_changes().await.len(), node.list_purges().await?.len()))
        };
        self.send_request(("pull", 0), pull).await
    }
}
