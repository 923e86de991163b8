//! The purges in a backup. It erases nothing unasked, because it is the remedy for a wrong purge.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use deltastore_model::api::{
    PurgeDocument, create_purge_prefix, describe_purges, parse_purge_path,
};
use deltastore_model::{ChangeId, Version};

use crate::Backup;
use crate::directory::ContentId;

impl Backup {
    /// Includes those that only an interrupted run has copied.
    fn list_purge_records(&self) -> Result<Vec<(ContentId, Version)>> {
        let heads = self.list_heads(create_purge_prefix())?.into_iter().flatten();
        Ok(heads.filter_map(|head| Some((parse_purge_path(&head.entry.path)?, head))).collect())
    }

    /// Returns the contents of the purges that `is_selected` accepts.
    pub(crate) fn list_purged_ids(
        &self,
        is_selected: impl Fn(ChangeId) -> bool,
    ) -> Result<BTreeSet<ContentId>> {
        let records = self.list_purge_records()?.into_iter();
        Ok(records.filter(|(_, record)| is_selected(record.change_id)).map(|(id, _)| id).collect())
    }

    /// Returns the contents of the purges `ids`, each of which must be in the backup.
    pub(crate) fn resolve_purges(&self, ids: &[ChangeId]) -> Result<BTreeSet<ContentId>> {
        let mut content_ids = BTreeSet::new();
        for &id in ids {
            let found = self.list_purged_ids(|other| other == id)?;
            ensure!(
                !found.is_empty(),
                "the backup has no purge={id}; `backup purge DIR` lists them"
            );
            content_ids.extend(found);
        }
        Ok(content_ids)
    }

    /// Returns whether the backup has the record of each of the purges `ids`.
    pub fn has_purges(&self, ids: &[ChangeId]) -> Result<bool> {
        let records = self.list_purge_records()?;
        Ok(ids.iter().all(|&id| records.iter().any(|(_, record)| record.change_id == id)))
    }

    /// Returns whether a file of the backup may have bytes of the content.
    pub(crate) fn may_hold_bytes(&self, (key, hash): ContentId) -> Result<bool> {
        Ok(match self.contents.has_tombstone(key, hash)? {
            true => self.contents.is_erasure_pending()?,
            // The bytes of a lost record may remain in a damaged part of the log.
            false => self.contents.get_loss_count() > 0 || self.contents.has_record(key, hash)?,
        })
    }

    /// Returns the purges whose contents the backup may still hold, with the hashes of only those.
    pub fn list_unerased_purges(&self) -> Result<Vec<PurgeDocument>> {
        let mut records = Vec::new();
        for (id, record) in self.list_purge_records()? {
            records.extend(self.may_hold_bytes(id)?.then_some(record));
        }
        Ok(describe_purges(records))
    }

    /// Erases the contents of the purges `ids` from every file of the backup, and finishes an
    /// earlier erasure that was interrupted.
    pub fn erase_purges(&self, ids: &[ChangeId]) -> Result<()> {
        let mut hashes = BTreeMap::<_, Vec<_>>::new();
        // A content may be absent only while the record of its purge is present.
        self.catalog.sync()?;
        for (key, hash) in self.resolve_purges(ids)? {
            hashes.entry(key).or_default().push(hash);
        }
        for (&key, hashes) in &hashes {
            self.contents.purge_contents(key, hashes)?;
        }
        while self.contents.erase_purged_bytes()? {
            self.maintain_stores()?;
        }
        self.contents.remove_orphaned_attachments()?;
        self.contents.write_checkpoint()?;
        let damaged_count = self.contents.list_damaged(usize::MAX).len();
        let remedy = crate::directory::DAMAGE_REMEDY;
        ensure!(damaged_count == 0, "the contents are erased, but another is damaged; {remedy}");
        Ok(())
    }
}
