//! A second copy of the system depot's records: purges, access edits, revocations and tags. Without it, one
//! damaged record of the catalog would undo a purge or a denial.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;

use anyhow::{Context, Result};
use deltastore_model::api::{TAG_DIRECTORY, create_purge_prefix};
use deltastore_model::{ChangeId, ChangeNumber, ChangeRecord, NumberQuery, PathPrefix, Version};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::Backup;
use crate::directory::DAMAGE_REMEDY;
use crate::manifest::{Snapshot, replace_file};

/// The BLAKE3 hash of the rest, and then a `SystemCopy` in postcard.
const FILE_NAME: &str = "system-records.v1";

#[derive(Serialize, Deserialize)]
pub(crate) struct SystemCopy {
    /// That of its run.
    pub time: Timestamp,
    /// The `random_id` of the cluster's layout, unless `repair_system_copy` has written the file.
    pub cluster_id: Option<u32>,
    /// The requests for a tag's name that another request owns.
    pub refused_ids: BTreeSet<ChangeId>,
    /// Parents first.
    records: Vec<ChangeRecord>,
}

impl SystemCopy {
    pub fn list_change_ids(&self) -> Vec<ChangeId> {
        self.records.iter().map(|record| record.change.get_id()).collect()
    }
}

fn get_system_depot() -> String {
    create_purge_prefix().get_depot().unwrap_or_default().into()
}

impl Backup {
    fn find_system_number(&self, id: ChangeId) -> Result<Option<ChangeNumber>> {
        let change =
            self.catalog.find_numbered_change(&get_system_depot(), NumberQuery::Change(id));
        Ok(change?.map(|change| change.number))
    }

    /// Returns the requests for each tag's name.
    pub(crate) fn list_tag_requests(&self) -> Result<Vec<Vec<Version>>> {
        self.list_heads(PathPrefix::create_system_prefix(TAG_DIRECTORY)?)
    }

    /// Returns the one of `requests` with the lowest number, if any has a number.
    pub(crate) fn find_tag_owner(&self, requests: &[Version]) -> Result<Option<ChangeId>> {
        let mut ids = BTreeMap::new();
        for &Version { change_id, .. } in requests {
            ids.extend(self.find_system_number(change_id)?.map(|number| (number, change_id)));
        }
        Ok(ids.into_values().next())
    }

    pub(crate) fn write_system_copy(&self, time: Timestamp, cluster_id: Option<u32>) -> Result<()> {
        let heads = self.list_heads(PathPrefix::create_system_prefix("")?)?.into_iter().flatten();
        let mut records = Vec::new();
        for id in BTreeSet::from_iter(heads.map(|head| head.change_id)) {
            let record = self.catalog.get_change(id.get_version_id(0))?;
            let number = self.find_system_number(id)?.unwrap_or(ChangeNumber::MAX);
            records.push((number, record.context(DAMAGE_REMEDY)?));
        }
        records.sort_by_key(|(number, record)| (*number, record.stamp.time_us));
        let mut refused_ids = BTreeSet::new();
        for requests in self.list_tag_requests()? {
            if let Some(owner_id) = self.find_tag_owner(&requests)? {
                refused_ids
                    .extend(requests.iter().map(|r| r.change_id).filter(|&id| id != owner_id));
            }
        }
        let records = records.into_iter().map(|(_, record)| record).collect();
        let bytes = postcard::to_stdvec(&SystemCopy { time, cluster_id, refused_ids, records })?;
        replace_file(
            &*self.disk,
            FILE_NAME,
            &[blake3::hash(&bytes).as_bytes(), &bytes[..]].concat(),
        )
    }

    /// Returns `None` if the file is damaged, or if no run since 0.4.0 has written it.
    pub(crate) fn read_system_copy(&self) -> Result<Option<SystemCopy>> {
        let bytes = match std::fs::read(self.path.join(FILE_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(_) if self.disk.skips_unreadable_pages() => return Ok(None),
            bytes => bytes?,
        };
        let intact = bytes.split_first_chunk().filter(|(hash, rest)| blake3::hash(rest) == **hash);
        Ok(intact.map(|(_, rest)| postcard::from_bytes(rest)).transpose()?)
    }

    /// Replaces a damaged file with the records of the whole catalog, whose last run began at `time`.
    pub(crate) fn repair_system_copy(&self, time: Timestamp) -> Result<()> {
        if self.path.join(FILE_NAME).try_exists()? && self.read_system_copy()?.is_none() {
            let written = self.write_system_copy(time, None);
            written.with_context(|| format!("cannot replace the damaged file={FILE_NAME:?}"))?;
        }
        Ok(())
    }

    /// Adds the records that a damaged catalog has lost.
    pub fn recover_system_records(&self) -> Result<()> {
        if self.check_snapshot()?.1 {
            return Ok(());
        }
        for record in self.read_system_copy()?.into_iter().flat_map(|copy| copy.records) {
            if self.catalog.get_version(record.change.get_id().get_version_id(0))?.is_none() {
                self.catalog.apply_change(&record)?;
            }
        }
        Ok(self.catalog.sync()?)
    }

    /// Returns whether a catalog that is not whole lacks a system record of the run `stored`, whose copy is
    /// `copy`.
    pub(crate) fn lacks_system_records(
        &self,
        stored: &Snapshot,
        copy: Option<&SystemCopy>,
    ) -> Result<bool> {
        if let Some(copy) = copy {
            return Ok(!self.catalog.list_missing_changes(&copy.list_change_ids())?.is_empty());
        }
        // A release without `last_numbers` also had no access rules.
        let depot = get_system_depot();
        let expected_count = stored.last_numbers.as_ref().and_then(|numbers| numbers.get(&depot));
        let (mut sequences, mut ids) = (0..stored.position.sequence, BTreeSet::new());
        while let Some(versions) = self.take_versions(&mut sequences)? {
            let versions = versions.iter().filter(|v| v.entry.path.get_depot() == depot);
            ids.extend(versions.map(|version| version.change_id));
        }
        Ok(expected_count.is_some_and(|&count| count > ids.len() as u64))
    }
}
