//! Reads that need no lookup in the catalog, because they return the proof that a tree page gave.
//!
//! A proof only replaces the immutable record. Rights and purges are checked for each read.

use deltastore_model::api::{ProvenContent, ReadEntry};
use deltastore_model::{Content, Entry, HistoryId, ReadProof, Result, Stamp, Version};
use deltastore_store::TreeHead;

use super::batches::look_up_versions;
use crate::auth::ProofScope;
use crate::service::Call;

pub struct Prover<'a> {
    call: &'a Call,
    /// A restore invalidates all proofs.
    history_id: HistoryId,
}

impl<'a> Prover<'a> {
    pub fn new(call: &'a Call) -> Self {
        Self { call, history_id: call.service.node.get_layout().get_history_id() }
    }

    /// Returns `None` for a deletion, and for a shelved version, which has the rights of another path.
    pub fn create_proof(&self, TreeHead { id, entry, .. }: &TreeHead) -> Option<ReadProof> {
        let content = entry.content.filter(|_| entry.shelf_target.is_none())?;
        let scope = ProofScope { history_id: self.history_id, path: &entry.path, id: *id, content };
        Some(self.call.service.secret.create_proof(&scope, entry.storage_key))
    }

    /// Returns the version of a valid proof, if it is readable. It has only the fields that a read
    /// without a base uses: the id, the path, the content and the storage key.
    fn find_version(&self, entry: &ReadEntry) -> Option<Version> {
        let ProvenContent { hash, size, proof } = entry.proof.filter(|_| entry.base.is_none())?;
        let (principal, content) = (&self.call.principal, Content { hash, size });
        let (path, id) = (principal.parse_readable(&entry.path).ok()?, entry.id);
        let scope = ProofScope { history_id: self.history_id, path: &path, id, content };
        let storage_key = self.call.service.secret.verify_proof(&scope, proof)?;
        let entry = Entry {
            path,
            parents: Vec::new(),
            content: Some(content),
            storage_key,
            copied_from: None,
            attributes: Default::default(),
            origin: None,
            source_file_id: None,
            shelf_target: None,
        };
        let stamp = Stamp { time_us: 0, site: Default::default(), is_forced: false };
        let (file_id, change_id, author, message, authored_time_us) = Default::default();
        let version =
            Version { id, file_id, change_id, entry, author, message, authored_time_us, stamp };
        principal.authorize_version(version).ok()
    }
}

/// Like `look_up_versions`, but only for those of `entries` that have no valid proof.
pub async fn find_targets(call: &Call, entries: &[ReadEntry]) -> Vec<Result<Version>> {
    let prover = Prover::new(call);
    let proven = Vec::from_iter(entries.iter().map(|entry| prover.find_version(entry)));
    let others = entries.iter().zip(&proven).filter(|(_, version)| version.is_none());
    let references = Vec::from_iter(others.map(|(entry, _)| (&*entry.path, entry.id)));
    let mut others = look_up_versions(call, references.into_iter()).await.into_iter();
    let mut take_other = || others.next().expect("one result for each reference");
    proven.into_iter().map(|version| version.map_or_else(&mut take_other, Ok)).collect()
}
