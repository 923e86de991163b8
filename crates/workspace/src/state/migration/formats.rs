//! The values of the formats 1 (0.1.0) and 2 to 4 (through 0.3.1). These types never change.

use std::sync::Arc;

use deltastore_client::{FileStat, VersionReference};
use deltastore_model::{ChangeId, Content, ContentHash, OperationMark, StorageKey, VersionId};
use serde::Deserialize;

use crate::selection::Selection;
use crate::state::conflict::{MergeSource, WrittenMerge};
use crate::state::file::{
    Base, EarlierBase, FileMode, FileState, FileValue, Head, Relation, Source,
};
use crate::state::pending::{ConcurrentDeletions, PendingEntry, PendingSave};
use crate::state::replacements::Replacement;

fn convert_items<Old: Into<New>, New>(items: Vec<Old>) -> Vec<New> {
    items.into_iter().map(Into::into).collect()
}

/// The content, and whether it is executable.
#[derive(Deserialize)]
pub struct FileValueV1(Content, bool);

impl From<FileValueV1> for FileValue {
    fn from(FileValueV1(content, is_executable): FileValueV1) -> Self {
        Self { content, mode: if is_executable { FileMode::Executable } else { FileMode::Regular } }
    }
}

#[derive(Deserialize)]
struct BaseV1(VersionId, StorageKey, Option<FileValueV1>);

impl From<BaseV1> for BaseV4 {
    fn from(BaseV1(id, storage_key, value): BaseV1) -> Self {
        Self(id, storage_key, value.map(Into::into))
    }
}

#[derive(Deserialize)]
pub struct BaseV4(VersionId, StorageKey, Option<FileValue>);

impl From<BaseV4> for Base {
    fn from(BaseV4(id, storage_key, value): BaseV4) -> Self {
        Self { id, storage_key, value, file_id: None }
    }
}

/// The fields of `Head` from `path` to `message`.
type HeadDescription = (String, Arc<str>, String, i64, Arc<str>);

#[derive(Deserialize)]
struct HeadV1(BaseV1, HeadDescription);

impl From<HeadV1> for HeadV4 {
    fn from(HeadV1(base, description): HeadV1) -> Self {
        Self(base.into(), description, Vec::new(), None)
    }
}

#[derive(Deserialize)]
struct HeadV4(BaseV4, HeadDescription, Vec<VersionId>, Option<ChangeId>);

impl From<HeadV4> for Head {
    fn from(HeadV4(base, description, parents, change): HeadV4) -> Self {
        let (path, author, site, time_us, message) = description;
        Self { base: base.into(), path, author, site, time_us, message, parents, change }
    }
}

#[derive(Deserialize)]
pub struct FileStateV1 {
    /// Dropped: format 1 recorded it even while a writable mapping could hide an edit.
    _stat: Option<(u64, i64, i64, u64)>,
    path: String,
    base: Option<BaseV1>,
    equal_heads: Vec<VersionId>,
    shown_heads: Vec<HeadV1>,
    source: Option<VersionReference>,
    is_open: bool,
}

impl From<FileStateV1> for FileStateV4 {
    fn from(file: FileStateV1) -> Self {
        Self {
            path: file.path,
            base: file.base.map(Into::into),
            equal_heads: file.equal_heads,
            shown_heads: convert_items(file.shown_heads),
            source: file.source,
            is_open: file.is_open,
            ..Self::default()
        }
    }
}

#[derive(Default, Deserialize)]
pub struct FileStateV4 {
    stat: Option<FileStat>,
    path: String,
    base: Option<BaseV4>,
    equal_heads: Vec<VersionId>,
    shown_heads: Vec<HeadV4>,
    source: Option<VersionReference>,
    source_mode: Option<FileMode>,
    is_open: bool,
    is_removed: bool,
    earlier_bases: Vec<(BaseV4, bool)>,
}

impl From<FileStateV4> for FileState {
    fn from(file: FileStateV4) -> Self {
        let convert_source = |VersionReference { path, id, content, storage_key }| Source {
            path,
            id,
            content,
            storage_key,
            file_id: None,
            relation: Relation::Unknown,
        };
        let convert_earlier =
            |(base, may_be_loaded): (BaseV4, _)| EarlierBase { base: base.into(), may_be_loaded };
        let mut converted = Self {
            stat: file.stat,
            path: file.path,
            base: file.base.map(Into::into),
            equal_heads: file.equal_heads,
            shown_heads: convert_items(file.shown_heads),
            source: file.source.map(convert_source),
            source_mode: file.source_mode,
            is_open: file.is_open,
            is_removed: file.is_removed,
            earlier_bases: file.earlier_bases.into_iter().map(convert_earlier).collect(),
            conflict: Default::default(),
            is_saved_here: false,
        };
        // This format has no skipped parents, so an id that no version has stands for them.
        if !converted.earlier_bases.is_empty() {
            converted.record_skipped_parents(&[VersionId::default()]);
        }
        converted
    }
}

#[derive(Deserialize)]
pub struct ReplacementV4 {
    versions: Vec<(String, BaseV4)>,
    written_content: Option<Content>,
    written_version: Option<VersionReference>,
    saved_edit_count: u8,
    named_edit: Option<(Content, VersionId)>,
}

impl From<ReplacementV4> for Replacement {
    fn from(record: ReplacementV4) -> Self {
        Self {
            versions: record.versions.into_iter().map(|(path, base)| (path, base.into())).collect(),
            written_content: record.written_content,
            written_version: record.written_version,
            saved_edit_count: record.saved_edit_count,
            named_edit: record.named_edit,
        }
    }
}

#[derive(Deserialize)]
pub struct MarkedMergeV4 {
    pub is_written: bool,
    heads: Vec<HeadV4>,
    replaceable_hash: Option<ContentHash>,
}

#[derive(Deserialize)]
pub struct MergeSourceV4(Option<HeadV4>, Option<Vec<u8>>, ContentHash);

impl MarkedMergeV4 {
    pub fn convert(self, source: Option<MergeSourceV4>) -> WrittenMerge {
        let convert_source = |MergeSourceV4(origin, text, merged_hash)| MergeSource {
            origin: origin.map(Into::into),
            text: text.map(Into::into),
            merged_hash,
        };
        let source = source.filter(|_| !self.heads.is_empty()).map(convert_source);
        WrittenMerge {
            heads: convert_items(self.heads),
            replaceable_hash: self.replaceable_hash,
            source,
        }
    }
}

/// The unfinished saves, and the idempotency key and the mark of the latest change that has one.
pub type OperationsV4 = (Vec<(String, Selection)>, Option<(String, OperationMark)>);

#[derive(Deserialize)]
pub struct ConcurrentDeletionsV4(Vec<HeadV4>, Vec<String>);

impl From<ConcurrentDeletionsV4> for ConcurrentDeletions {
    fn from(ConcurrentDeletionsV4(heads, new_paths): ConcurrentDeletionsV4) -> Self {
        Self { heads: convert_items(heads), new_paths }
    }
}

#[derive(Deserialize)]
struct PendingEntryV4 {
    path: String,
    parents: Vec<VersionId>,
    value: Option<FileValue>,
    origin: Option<VersionReference>,
    is_copy: bool,
    base_id: Option<VersionId>,
}

impl From<PendingEntryV4> for PendingEntry {
    fn from(entry: PendingEntryV4) -> Self {
        let PendingEntryV4 { path, parents, value, origin, is_copy, base_id } = entry;
        Self { path, parents, value, origin, is_copy, recorded_origin: None, base_id, local: None }
    }
}

/// Also that of format 1.
#[derive(Deserialize)]
pub struct PendingSaveV4(String, String, bool, Vec<PendingEntryV4>);

impl From<PendingSaveV4> for PendingSave {
    fn from(PendingSaveV4(idempotency_key, message, keeps_open, entries): PendingSaveV4) -> Self {
        Self {
            idempotency_key,
            message,
            keeps_open,
            entries: convert_items(entries),
            ..Self::default()
        }
    }
}
