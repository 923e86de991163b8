//! The saves that take several changes. After an interruption, the next save of at least the same
//! paths completes one.

use deltastore_client::{Result, create_idempotency_key};
use deltastore_model::OperationMark;
use serde::{Deserialize, Serialize};

use crate::selection::Selection;
use crate::state::pending::PendingSave;
use crate::state::setting::OPERATIONS;
use crate::state::{State, Update};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Operations {
    /// The id and the paths of each save that lacks its last change.
    unfinished: Vec<(String, Selection)>,
    /// The idempotency key and the mark of the latest change that has one.
    pending_mark: Option<(String, OperationMark)>,
}

impl Operations {
    pub fn get_mark(&self, save: &PendingSave) -> Option<OperationMark> {
        let pending = self.pending_mark.as_ref().filter(|(key, _)| *key == save.idempotency_key);
        pending.map(|(_, mark)| mark.clone())
    }

    /// Makes `save` a part of the operation that saves `selection`.
    pub fn add_part(&mut self, save: &PendingSave, selection: &Selection) {
        let index = self.unfinished.iter().position(|(_, paths)| paths == selection);
        let index = index.unwrap_or_else(|| {
            self.unfinished.push((create_idempotency_key(), selection.clone()));
            self.unfinished.len() - 1
        });
        let mark = OperationMark::Part(self.unfinished[index].0.clone());
        self.pending_mark = Some((save.idempotency_key.clone(), mark));
    }

    /// Lets `save` complete `other_id` and the operations within `selection`.
    pub fn add_end(
        &mut self,
        save: &PendingSave,
        selection: &Selection,
        other_id: Option<&String>,
    ) {
        let covered = (self.unfinished.iter())
            .filter(|(_, paths)| paths.list_roots().all(|key| selection.contains(key)));
        let ids = Vec::from_iter(covered.map(|(id, _)| id).chain(other_id).cloned());
        if !ids.is_empty() {
            self.pending_mark = Some((save.idempotency_key.clone(), OperationMark::End(ids)));
        }
    }

    /// Forgets the operations that the stored `save` has completed.
    pub fn record_save(&mut self, save: &PendingSave) {
        if let Some(OperationMark::End(ids)) = self.get_mark(save) {
            self.unfinished.retain(|(id, _)| !ids.contains(id));
        }
    }
}

impl State {
    pub fn commit_operations(&mut self, change: impl FnOnce(&mut Operations)) -> Result<()> {
        let mut update = Update::default();
        self.change_setting(&mut update, OPERATIONS, change)?;
        self.commit_update(update)
    }
}
