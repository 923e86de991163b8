//! The saves that take several changes. After an interruption, the next save of at least the same
//! paths completes one.

use deltastore_client::{Result, create_idempotency_key};
use deltastore_model::OperationMark;

use crate::selection::Selection;
use crate::state::setting::UNFINISHED_SAVES;
use crate::state::{State, Update};

impl State {
    /// Returns the mark of a change that saves a part of `selection`, once its operation is durable.
    pub fn commit_part_mark(&mut self, selection: &Selection) -> Result<OperationMark> {
        let (mut id, mut update) = (create_idempotency_key(), Update::default());
        self.change_setting(&mut update, UNFINISHED_SAVES, |saves| {
            match saves.iter().find(|(_, paths)| paths == selection) {
                Some((known_id, _)) => id = known_id.clone(),
                None => saves.push((id.clone(), selection.clone())),
            }
        })?;
        self.commit_update(update).map(|()| OperationMark::Part(id))
    }

    /// Returns the mark of a change that completes `other_id` and the operations within `selection`.
    pub fn find_end_mark(
        &self,
        selection: &Selection,
        other_id: Option<&String>,
    ) -> Result<Option<OperationMark>> {
        let covered = (self.get_or_default(UNFINISHED_SAVES)?.into_iter())
            .filter(|(_, paths)| paths.list_roots().all(|key| selection.contains(key)));
        let ids = Vec::from_iter(covered.map(|(id, _)| id).chain(other_id.cloned()));
        Ok((!ids.is_empty()).then_some(OperationMark::End(ids)))
    }

    /// Forgets the operations that a stored change with `mark` has completed.
    pub fn record_mark(&self, update: &mut Update, mark: Option<&OperationMark>) -> Result<()> {
        let Some(OperationMark::End(ids)) = mark else { return Ok(()) };
        self.change_setting(update, UNFINISHED_SAVES, |saves| {
            saves.retain(|(id, _)| !ids.contains(id))
        })
    }
}
