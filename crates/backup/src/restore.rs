//! Sends a backup to an empty cluster: the contents, the changes, and then the depot logs. The
//! log up to a branch precedes the changes that may depend on it.

use std::collections::{BTreeMap, BTreeSet};
use std::slice::from_ref;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use deltastore_client::Client;
use deltastore_delta::{EncodeOptions, encode_snapshot};
use deltastore_model::api::{
    BranchMapping, COMPLETE_PROGRESS, RestoreRequest, RestoreStatus, RestoreStep, RestoredContent,
    VersionReference, parse_purge_path,
};
use deltastore_model::{
    ChangeId, ChangeRecord, ContentHash, LogEntry, LogHead, LogOperation, Name, NumberedBranch,
    Partition, RestoreId, StorageKey, Version,
};
use deltastore_store::StoreError;
use deltastore_system::run_blocking;
use futures::stream::{self, StreamExt, TryStreamExt};
use jiff::Timestamp;
use serde::Serialize;

use crate::check::count_user_versions;
use crate::directory::{ContentId, DAMAGE_REMEDY, PARTITIONS, get_content_id};
use crate::manifest::{Snapshot, read_manifest};
use crate::remote::Remote;
use crate::{Backup, ReportProgress};

const CONCURRENT_KEY_COUNT: usize = 32;
const REQUEST_BYTES: usize = 1 << 20;
/// Progress below this is half of the next storage key. From it on, the rest is a sequence.
const CHANGES_PROGRESS: u64 = 1 << 63;
const DAMAGE_OPTION: &str = "or --allow-damage restores everything else";

#[derive(Default)]
pub struct RestoreOptions {
    /// The purges to leave out, so that their contents return.
    pub undone_purges: Vec<ChangeId>,
    /// Whether to go on without damaged records and contents.
    pub allows_damage: bool,
    /// Whether earlier tokens stay valid, although the backup lacks later revocations.
    pub keeps_tokens: bool,
}

#[derive(Debug, Serialize)]
pub struct RestoreReport {
    /// When the backup was made.
    pub time: Timestamp,
    /// The sites that did not answer the last run, if it lacks the saves that only they hold.
    pub missing_sites: BTreeSet<Name>,
    /// The versions that this call sent, which excludes those of an interrupted one.
    pub version_count: u64,
    /// Whether an earlier call had finished the restore, so that this one changed nothing.
    pub was_finished: bool,
    pub has_lost_records: bool,
    /// Whether a purge, an access edit, a revocation or a tag is among those.
    pub has_lost_system_records: bool,
    /// The versions that were restored without their contents.
    pub damaged_versions: Vec<VersionReference>,
    /// The versions of undone purges whose contents the backup never had. They have none either.
    pub uncopied_versions: Vec<VersionReference>,
    /// The intact branches that were left out, because the lost records make their sources uncertain.
    pub dropped_branches: Vec<String>,
}

/// The sent part of a depot log: as it is restored, and as the backup has it.
#[derive(Default)]
struct SentLog {
    head: LogHead,
    stored_head: LogHead,
}

struct Restore<'a> {
    backup: &'a Arc<Backup>,
    remote: Remote<'a>,
    /// The undone purges, and the damaged or refused tags.
    omitted_ids: BTreeSet<ChangeId>,
    snapshot: Snapshot,
    id: RestoreId,
    purged_ids: BTreeSet<ContentId>,
    /// The contents that only the versions of an interrupted run name.
    later_ids: BTreeSet<ContentId>,
    /// False if the backup lacks a record or a content. Another copy of it, which continues the same
    /// restore, must then send everything.
    stores_progress: bool,
    /// If set, nothing is sent, and the backup is read only to report its damage again.
    was_finished: bool,
}

impl Restore<'_> {
    async fn run_step(&self, step: RestoreStep) -> Result<RestoreStatus> {
        if self.was_finished {
            return Ok(RestoreStatus { progress: 0, is_finished: true });
        }
        self.remote.fetch_value("/v1/restore", &RestoreRequest { id: self.id, step }).await
    }

    async fn send_records(
        &self,
        changes: Vec<ChangeRecord>,
        entries: Vec<(Partition, LogEntry)>,
        progress: u64,
    ) -> Result<()> {
        self.run_step(RestoreStep::Apply { changes, entries, progress }).await.map(drop)
    }

    /// Sends the contents of `key` as they are stored, bases first. Returns the damaged ones.
    async fn send_lineage(&self, key: StorageKey) -> Result<Vec<ContentId>> {
        let (mut sent_hashes, mut last_hash, mut damaged_ids) = (BTreeSet::new(), None, Vec::new());
        for info in self.backup.contents.list_contents(key)? {
            let (hash, size) = (info.content.hash, info.content.size);
            if self.purged_ids.contains(&(key, hash)) || self.later_ids.contains(&(key, hash)) {
                continue;
            }
            let base = info.base.and_then(|base| sent_hashes.get(&base).copied().or(last_hash));
            let backup = self.backup.clone();
            match run_blocking(move || backup.contents.export(key, hash, base.as_slice())).await {
                Err(StoreError::Corrupt(_)) => damaged_ids.push((key, hash)),
                result => {
                    let encoded = result?;
                    let content =
                        RestoredContent { storage_key: key, hash, size, base: encoded.base };
                    if !self.was_finished {
                        self.remote.send_content(content, encoded.blob).await?;
                    }
                    sent_hashes.insert(hash);
                    last_hash = Some(hash);
                }
            }
        }
        Ok(damaged_ids)
    }

    /// Progress is stored only up to the first damage, so that a later call meets it too.
    async fn send_contents(
        &self,
        progress: u64,
        report: ReportProgress<'_>,
    ) -> Result<BTreeSet<ContentId>> {
        let mut start = (progress < CHANGES_PROGRESS).then_some(progress << 1);
        let (mut damaged_ids, mut key_count) = (BTreeSet::new(), 0);
        while start.is_some() {
            let sends =
                stream::iter(self.backup.take_keys(&mut start)?).map(|key| self.send_lineage(key));
            let mut sends = sends.buffer_unordered(CONCURRENT_KEY_COUNT);
            while let Some(ids) = sends.try_next().await? {
                damaged_ids.extend(ids);
                key_count += 1;
                report(format!("sent the histories of {key_count} files"));
            }
            if self.stores_progress && damaged_ids.is_empty() {
                let progress = start.map_or(CHANGES_PROGRESS, |number| number >> 1);
                self.send_records(Vec::new(), Vec::new(), progress).await?;
            }
        }
        Ok(damaged_ids)
    }

    /// Sends those of `ids` that are empty, and so need no bytes of the backup. The records of tokens
    /// have such contents, which no user could save again or purge.
    async fn send_empty_contents(&self, ids: &BTreeSet<ContentId>) -> Result<()> {
        let (empty_hash, mut encoding) = (ContentHash::compute(&[]), Vec::new());
        encode_snapshot(&Vec::new(), &EncodeOptions::default(), &mut encoding)?;
        for &(storage_key, hash) in ids.iter().filter(|id| id.1 == empty_hash && !self.was_finished)
        {
            let content = RestoredContent { storage_key, hash, size: 0, base: None };
            self.remote.send_content(content, encoding.clone().into()).await?;
        }
        Ok(())
    }

    /// Returns those of `versions` that are restored without their contents, and are not purged.
    fn find_damaged_versions(
        &self,
        versions: &[Version],
        damaged_ids: &BTreeSet<ContentId>,
    ) -> Result<Vec<VersionReference>> {
        let has_bytes = |version: &&Version| version.entry.content.is_some_and(|c| c.size > 0);
        let versions = Vec::from_iter(versions.iter().filter(has_bytes).cloned());
        self.backup.find_damaged_versions(&versions, damaged_ids, &self.purged_ids)
    }

    /// Sends the changes whose first versions are among `versions`.
    async fn send_changes(&self, versions: &[Version], progress: u64) -> Result<()> {
        let (mut changes, mut byte_count) = (Vec::new(), 0);
        for &Version { id, change_id, .. } in versions {
            if id != change_id.get_version_id(0) || self.omitted_ids.contains(&change_id) {
                continue;
            }
            let record = self.backup.catalog.get_change(id)?.context(DAMAGE_REMEDY)?;
            let record_bytes = postcard::to_stdvec(&record)?.len();
            if byte_count > 0 && byte_count + record_bytes > REQUEST_BYTES {
                self.send_records(std::mem::take(&mut changes), Vec::new(), 0).await?;
                byte_count = 0;
            }
            changes.push(record);
            byte_count += record_bytes;
        }
        self.send_records(changes, Vec::new(), progress).await
    }

    /// Sends `entries` after `head` without the numbers of `omitted_ids`. Those are in the system
    /// depot, so the numbers, times and digests of users' depots stay the same.
    async fn send_entries(
        &self,
        partition: Partition,
        head: &mut LogHead,
        mut entries: Vec<LogEntry>,
    ) -> Result<()> {
        for entry in &mut entries {
            entry.operations.retain(|operation| {
                !matches!(operation, LogOperation::Number { id, .. } if self.omitted_ids.contains(id))
            });
            entry.previous = *head;
            *head = entry.compute_head();
        }
        let entries = entries.into_iter().map(|entry| (partition, entry)).collect();
        self.send_records(Vec::new(), entries, 0).await
    }

    /// Continues `sent` until it has `length`.
    async fn send_log_prefix(
        &self,
        partition: Partition,
        sent: &mut SentLog,
        length: u64,
    ) -> Result<()> {
        let SentLog { head, stored_head } = sent;
        while head.length < length {
            let mut entries =
                self.backup.catalog.list_log_entries(partition, head.length, REQUEST_BYTES)?;
            entries.retain(|entry| entry.previous.length < length);
            let describe = || format!("a depot log of the backup is damaged; {DAMAGE_REMEDY}");
            *stored_head = entries.last().with_context(describe)?.compute_head();
            self.send_entries(partition, head, entries).await?;
        }
        Ok(())
    }

    /// Sends the log after `sent`, and returns the head of the restored one.
    async fn send_log(&self, partition: Partition, mut sent: SentLog) -> Result<LogHead> {
        let length = self.snapshot.log_lengths[usize::from(partition)];
        self.send_log_prefix(partition, &mut sent, length).await?;
        let SentLog { mut head, mut stored_head } = sent;
        for entry in self.backup.read_undecided_entries(partition, self.snapshot.time)? {
            let ids = Vec::from_iter(entry.list_change_ids());
            // Damage has cut the log, or removed a change.
            if entry.previous != stored_head
                || !self.backup.catalog.list_missing_changes(&ids)?.is_empty()
            {
                break;
            }
            stored_head = entry.compute_head();
            self.send_entries(partition, &mut head, vec![entry]).await?;
        }
        Ok(head)
    }

    /// Leaves out each request for a tag whose manifest is damaged, because nothing could repair or purge
    /// it, and each that could come to own a name that it was refused. Unless the backup `is_whole`,
    /// its log may have lost the order of the requests.
    fn omit_damaged_tags(
        &mut self,
        damaged_ids: &BTreeSet<ContentId>,
        is_whole: bool,
    ) -> Result<()> {
        for requests in self.backup.list_tag_requests()? {
            let owner_id = self.backup.find_tag_owner(&requests)?;
            let (mut candidates, mut omitted_ids) = (Vec::new(), Vec::new());
            for request in requests.iter().filter(|r| !self.omitted_ids.contains(&r.change_id)) {
                if owner_id.is_none_or(|id| id == request.change_id) {
                    candidates.push(request.clone());
                } else if !self.find_damaged_versions(from_ref(request), damaged_ids)?.is_empty() {
                    omitted_ids.push(request.change_id);
                }
            }
            if !self.find_damaged_versions(&candidates, damaged_ids)?.is_empty()
                || (owner_id.is_none() && !is_whole && candidates.len() > 1)
            {
                omitted_ids.extend(requests.iter().map(|request| request.change_id));
            }
            self.omitted_ids.extend(omitted_ids);
        }
        Ok(())
    }
}

impl Backup {
    /// Returns the contents that stay purged. Fails if an undone purge cannot be undone.
    fn select_purged_ids(&self, undone: &[ChangeId]) -> Result<BTreeSet<ContentId>> {
        let purged_ids = self.list_purged_ids(|id| !undone.contains(&id))?;
        for &purge_id in undone {
            let mut has_content = false;
            for id @ (key, hash) in self.resolve_purges(&[purge_id])? {
                ensure!(
                    !purged_ids.contains(&id),
                    "another purge also covers hash={hash}; undo that too (see `backup purge DIR`)"
                );
                has_content |= self.contents.has_record(key, hash)?;
            }
            ensure!(
                has_content,
                "purge={purge_id} cannot be undone: the backup never had its contents, or has \
                 erased them"
            );
        }
        Ok(purged_ids)
    }

    /// Returns the purges after the sequence `end`, and the contents that only versions after it name.
    fn scan_interrupted_run(&self, end: u64) -> Result<(Vec<Version>, BTreeSet<ContentId>)> {
        let (mut purges, mut ids) = (Vec::new(), BTreeSet::new());
        let mut sequences = end..self.catalog.get_position().sequence;
        while let Some(versions) = self.take_versions(&mut sequences)? {
            ids.extend(versions.iter().filter_map(|version| get_content_id(&version.entry)));
            purges
                .extend(versions.into_iter().filter(|v| parse_purge_path(&v.entry.path).is_some()));
        }
        let mut sequences = if ids.is_empty() { 0..0 } else { 0..end };
        while let Some(versions) = self.take_versions(&mut sequences)? {
            for id in versions.iter().filter_map(|version| get_content_id(&version.entry)) {
                ids.remove(&id);
            }
        }
        Ok((purges, ids))
    }

    /// Returns the contents of the versions before the sequence `end` that are neither stored nor purged.
    fn list_absent_ids(
        &self,
        end: u64,
        purged_ids: &BTreeSet<ContentId>,
    ) -> Result<BTreeSet<ContentId>> {
        let (mut sequences, mut ids) = (0..end, BTreeSet::new());
        while let Some(versions) = self.take_versions(&mut sequences)? {
            for id in versions.iter().filter_map(|version| get_content_id(&version.entry)) {
                if !purged_ids.contains(&id) && !self.has_content(id)? {
                    ids.insert(id);
                }
            }
        }
        Ok(ids)
    }

    /// Restores the last complete run into the empty cluster of `client`, or continues to.
    pub async fn restore_cluster(
        self: &Arc<Self>,
        client: &Client,
        options: &RestoreOptions,
        report: ReportProgress<'_>,
    ) -> Result<RestoreReport> {
        let (mut snapshot, is_whole) = self.check_snapshot()?;
        // The stored values, because `check_snapshot` can return the position of this session.
        let stored = read_manifest(&self.path)?.snapshot.context("the backup is incomplete")?;
        let undone_purges = BTreeSet::from_iter(&options.undone_purges);
        let identity = (stored.time, stored.position, &stored.log_lengths, undone_purges);
        let (time, has_lost_records) = (snapshot.time, !is_whole);
        ensure!(
            is_whole || options.allows_damage,
            "a record of the backup is damaged; {DAMAGE_REMEDY}, {DAMAGE_OPTION}"
        );
        let copy = if is_whole { None } else { self.read_system_copy()? };
        let copy = copy.filter(|copy| copy.time == stored.time);
        let has_lost_system_records =
            !is_whole && self.lacks_system_records(&stored, copy.as_ref())?;
        ensure!(
            !(has_lost_system_records && options.keeps_tokens),
            "the backup has lost a record that may be a revocation or a denial; omit --keep-tokens"
        );
        let (backup, dropped_branches) =
            if is_whole { (self.clone(), Vec::new()) } else { self.salvage_records()? };
        let backup = &backup;
        if !is_whole {
            snapshot.position = backup.catalog.get_position();
            snapshot.log_lengths = backup.list_log_lengths()?;
        }
        let purged_ids = backup.select_purged_ids(&options.undone_purges)?;
        let undone_ids = backup.resolve_purges(&options.undone_purges)?;
        let (remote, end) = (Remote { client, backup }, snapshot.position.sequence);
        let (later_purges, later_ids) = backup.scan_interrupted_run(end)?;
        // A copy with other purges sends other contents, so it cannot continue this restore.
        let mut hasher = blake3::Hasher::new();
        hasher.update(&postcard::to_stdvec(&identity)?);
        for purge_id in BTreeSet::from_iter(later_purges.iter().map(|version| version.change_id)) {
            hasher.update(&postcard::to_stdvec(&purge_id)?);
        }
        let id = RestoreId::from(hasher.finalize());
        let absent_ids = backup.list_absent_ids(end, &purged_ids)?;
        let mut restore = Restore {
            backup,
            remote,
            omitted_ids: options.undone_purges.iter().copied().collect(),
            snapshot,
            id,
            purged_ids,
            later_ids,
            stores_progress: is_whole && absent_ids.is_empty(),
            was_finished: false,
        };
        restore.omitted_ids.extend(copy.iter().flat_map(|copy| &copy.refused_ids));
        let keeps_tokens = options.keeps_tokens;
        let RestoreStatus { progress, is_finished: was_finished } =
            restore.run_step(RestoreStep::Begin { keeps_tokens }).await?;
        restore.was_finished = was_finished;
        let damaged_ids = restore.send_contents(progress, report).await?;
        restore.send_empty_contents(&(&absent_ids | &damaged_ids)).await?;
        restore.omit_damaged_tags(&damaged_ids, is_whole)?;

        let (mut version_count, mut damaged_versions) = (0, Vec::new());
        let mut uncopied_versions = Vec::new();
        // The progress is a sequence of the intact catalog, and a salvaged one has others.
        let start = if is_whole { progress.saturating_sub(CHANGES_PROGRESS) } else { 0 };
        let mut sequences = start..end;
        let mut sent_logs = BTreeMap::<Partition, SentLog>::new();
        let mut branches = backup.catalog.list_branch_positions()?.into_iter().peekable();
        while !sequences.is_empty() {
            while let Some(branch) = branches.next_if(|branch| branch.sequence <= sequences.start) {
                let sent = sent_logs.entry(branch.partition).or_default();
                restore.send_log_prefix(branch.partition, sent, branch.log_length).await?;
            }
            let mut page =
                sequences.start..branches.peek().map_or(end, |next| next.sequence.min(end));
            let versions = backup.take_versions(&mut page)?.unwrap_or_default();
            sequences.start = page.start;
            let mut expected = Vec::new();
            for version @ Version { id, entry, .. } in &versions {
                match get_content_id(entry).filter(|id| undone_ids.contains(id)) {
                    Some((key, hash)) if !backup.contents.has_record(key, hash)? => {
                        uncopied_versions.push(VersionReference {
                            path: entry.get_target().0.to_string(),
                            id: *id,
                        })
                    }
                    _ => expected.push(version.clone()),
                }
            }
            damaged_versions.extend(restore.find_damaged_versions(&expected, &damaged_ids)?);
            if let Some(VersionReference { path, id }) = damaged_versions.first() {
                ensure!(
                    options.allows_damage,
                    "version={id} of path={path:?} is damaged in the backup; {DAMAGE_REMEDY}, {DAMAGE_OPTION}"
                );
            }
            let is_intact =
                restore.stores_progress && damaged_ids.is_empty() && damaged_versions.is_empty();
            let progress = if is_intact { CHANGES_PROGRESS + sequences.start } else { 0 };
            restore.send_changes(&versions, progress).await?;
            version_count += if was_finished { 0 } else { count_user_versions(&versions) };
            report(format!("sent {version_count} versions"));
        }
        restore.send_changes(&later_purges, 0).await?;
        let mut reservations =
            if is_whole { Default::default() } else { self.plan_reservations(&stored)? };
        let mut last_entries = Vec::new();
        for partition in PARTITIONS {
            let previous = restore
                .send_log(partition, sent_logs.remove(&partition).unwrap_or_default())
                .await?;
            let operations = reservations.remove(&partition);
            last_entries.extend(
                operations.map(|operations| (partition, LogEntry { previous, operations })),
            );
        }
        for (&partition, times) in &restore.snapshot.closed_times {
            restore.run_step(RestoreStep::CloseTimes(vec![(partition, times.clone())])).await?;
        }
        // Until this step, an intact copy of the backup can continue the logs.
        restore.send_records(Vec::new(), last_entries, 0).await?;
        if is_whole && damaged_versions.is_empty() && uncopied_versions.is_empty() {
            restore.send_records(Vec::new(), Vec::new(), COMPLETE_PROGRESS).await?;
        }
        if has_lost_system_records {
            // The mappings make the denials which the operator repeats reach every branch.
            let branches = backup.catalog.list_branches("")?.into_iter();
            let mappings = branches.map(|NumberedBranch { branch, .. }| BranchMapping {
                source: branch.source.directory.to_string(),
                destination: branch.destination.to_string(),
            });
            restore.run_step(RestoreStep::DenyEveryone(mappings.collect())).await?;
        }
        restore.run_step(RestoreStep::Finish { keeps_tokens }).await?;
        Ok(RestoreReport {
            time,
            missing_sites: restore.snapshot.missing_sites,
            version_count,
            was_finished,
            has_lost_records,
            has_lost_system_records,
            damaged_versions,
            uncopied_versions,
            dropped_branches,
        })
    }
}
