//! Origins for the workload, and a second derivation of file ids from what the clients sent.

use deltastore_model::{FileId, Origin, VersionId};

use crate::history::{History, IntentEntry};
use crate::random::{draw_bool, try_draw_item};

impl History {
    /// Returns a valid origin of `entry`, other than a rename, or none.
    pub fn draw_origin(&self, entry: &IntentEntry) -> Option<Origin> {
        entry.content.as_ref().filter(|_| draw_bool(0.6))?;
        let has_live_parent = entry.parents.iter().any(|&id| self.get_entry(id).content.is_some());
        let origins = match &entry.copied_from {
            None if has_live_parent => &[Origin::New, Origin::Edit, Origin::Edit][..],
            None => &[Origin::New],
            Some(source) if source.path == entry.path => &[Origin::Copy, Origin::Restore],
            Some(_) => &[Origin::Copy, Origin::Merge],
        };
        try_draw_item(origins)
    }

    /// Returns the file id of the observed version `id`.
    pub fn compute_file_id(&self, mut id: VersionId) -> FileId {
        while let Some(earlier_id) = self.find_earlier_version(id) {
            id = earlier_id;
        }
        id.into()
    }

    /// Returns the version whose file `id` continues.
    fn find_earlier_version(&self, id: VersionId) -> Option<VersionId> {
        let (intent, entry) = (self.get_intent(id), self.get_entry(id));
        if let Some(branch) = &intent.options.branch {
            return Some(branch.source_ids[self.get_entry_index(id)]);
        }
        let get_origin = |entry: &IntentEntry| intent.get_origin(entry);
        let get_source = |entry: &IntentEntry| entry.copied_from.as_ref().map(|source| source.id);
        let renames_source = |copy: &IntentEntry| {
            let Some(source) = get_source(copy) else { return false };
            let copies = intent.entries.iter().filter(|other| get_source(other) == Some(source));
            let replaces_source = |other: &IntentEntry| {
                other.parents.contains(&source)
                    && (other.content.is_none() || other.copied_from.is_some())
            };
            match get_origin(copy) {
                None => copies.count() == 1 && intent.entries.iter().any(replaces_source),
                origin => origin == Some(Origin::Rename),
            }
        };
        let has_moved = |parent: VersionId| {
            let sources = intent.entries.iter().filter(|copy| renames_source(copy));
            let mut sources =
                sources.filter_map(get_source).filter(|id| entry.parents.contains(id));
            sources.any(|source| {
                source == parent || self.compute_file_id(source) == self.compute_file_id(parent)
            })
        };
        let live_parent = entry.parents.iter().copied().find(|&parent| {
            self.get_entry(parent).content.is_some()
                && (entry.content.is_none() || !has_moved(parent))
        });
        match get_origin(entry) {
            Some(Origin::New | Origin::Copy) => None,
            Some(Origin::Rename | Origin::Restore) => get_source(entry),
            Some(Origin::Merge)
                if entry.parents.iter().all(|&id| self.get_entry(id).content.is_none()) =>
            {
                get_source(entry)
            }
            None if renames_source(entry) => get_source(entry),
            _ => live_parent,
        }
    }
}
