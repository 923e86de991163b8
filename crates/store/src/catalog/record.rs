//! The payloads of the catalog's log. `docs/contributor/storage-format.md` gives the layout.
//!
//! A change is one atomic batch: a record with its header and first entry, then one record for
//! each further entry, so that one version is read and verified without the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::limits::{CHANGE_ENTRY_COUNT_MAX, PARENT_COUNT_MAX};
use deltastore_model::{
    BranchMerge, Change, ChangeHeader, ChangeId, ChangeRecord, Content, ContentHash, CopySource,
    Entry, FileId, FilePath, IdempotencyKey, LockRequestId, LogDirectives, LogEntry, Origin,
    Partition, Stamp, StorageKey, VersionId,
};

use crate::encoding::{Reader, push_sized_bytes, push_varint};
use crate::log::LogBatch;

const SESSION_KIND: u8 = 1;
const METADATA_KIND: u8 = 2;
const RESTAMP_KIND: u8 = 3;
const ENTRY_KIND: u8 = 4;
const LOG_ENTRY_KIND: u8 = 5;
/// Combined with `CHANGE_FLAGS`.
const CHANGE_KIND: u8 = 8;
const AUTHORED_TIME_FLAG: u8 = 1;
const ENTRY_COUNT_FLAG: u8 = 2;
const PREDECESSORS_FLAG: u8 = 4;
const RELEASES_FLAG: u8 = 16;
const FORCED_FLAG: u8 = 32;
const MERGE_FLAG: u8 = 64;
const CHANGE_FLAGS: u8 = FORCED_FLAG
    | MERGE_FLAG
    | AUTHORED_TIME_FLAG
    | ENTRY_COUNT_FLAG
    | PREDECESSORS_FLAG
    | RELEASES_FLAG;

/// The format of these payloads and of the index keys. Each session record carries it.
pub(super) const FORMAT_VERSION: u64 = 3;

const CONTENT_FLAG: u8 = 1;
/// Without this flag the storage key is that of the entry's own path.
const STORAGE_KEY_FLAG: u8 = 2;
const COPY_FLAG: u8 = 4;
const ATTRIBUTES_FLAG: u8 = 8;
/// The high bits of an entry's flags hold its parent count, or this value if a varint does.
const PARENT_COUNT_ESCAPE: usize = 15;
const PARENT_COUNT_SHIFT: u32 = 4;

/// Precedes the extended flags of an entry, in place of the length of its path, which is never 0.
const EXTENSION_ESCAPE: u8 = 0;
/// These extended flags hold the index in `Origin::ALL` plus 1, or 0.
const ORIGIN_MASK: u8 = 7;
const SOURCE_FILE_ID_FLAG: u8 = 8;
const SHELF_TARGET_FLAG: u8 = 16;

pub(super) enum Payload<'a> {
    Session {
        format_version: u64,
        session: u64,
    },
    Metadata {
        name: &'a str,
        value: &'a [u8],
    },
    Restamp {
        id: ChangeId,
        stamp: Stamp,
    },
    /// A chosen entry of the depot log.
    LogEntry {
        partition: Partition,
        entry: LogEntry,
    },
    Change(StoredHeader<'a>, StoredEntry<'a>),
    /// An entry of the change whose first record is `distance` bytes earlier.
    Entry {
        distance: u64,
        entry_index: usize,
        entry: StoredEntry<'a>,
    },
}

pub(super) struct StoredHeader<'a> {
    pub id: ChangeId,
    pub idempotency_key: IdempotencyKey,
    pub time_us: u64,
    pub site: &'a str,
    pub author: &'a str,
    pub message: &'a str,
    pub authored_time_us: Option<i64>,
    pub entry_count: usize,
    is_forced: bool,
    predecessor_bytes: &'a [u8],
    release_bytes: &'a [u8],
    merge_bytes: &'a [u8],
}

/// An entry whose fields after the path are decoded on demand.
pub(super) struct StoredEntry<'a> {
    flags: u8,
    extended_flags: u8,
    pub path: &'a str,
    rest: Reader<'a>,
}

fn encode_time_and_site(stamp: &Stamp, output: &mut Vec<u8>) {
    push_varint(output, stamp.time_us);
    push_sized_bytes(output, stamp.site.as_bytes());
}

/// Nothing may follow the stamp in `output`.
pub(super) fn encode_stamp(stamp: &Stamp, output: &mut Vec<u8>) {
    encode_time_and_site(stamp, output);
    output.extend(stamp.is_forced.then_some(1));
}

pub(super) fn read_stamp(reader: &mut Reader) -> Option<Stamp> {
    let (time_us, site) = (reader.read_varint()?, reader.read_text()?.into());
    Some(Stamp { time_us, site, is_forced: reader.read_byte() == Some(1) })
}

fn push_postcard(output: &mut Vec<u8>, value: &impl serde::Serialize) {
    push_sized_bytes(output, &postcard::to_stdvec(value).expect("a record is serializable"));
}

pub(super) fn encode_session(format_version: u64, session: u64) -> Vec<u8> {
    let mut bytes = vec![SESSION_KIND];
    push_varint(&mut bytes, format_version);
    bytes.extend(session.to_le_bytes());
    bytes
}

pub(super) fn encode_metadata(name: &str, value: &[u8]) -> Vec<u8> {
    let mut bytes = vec![METADATA_KIND];
    push_sized_bytes(&mut bytes, name.as_bytes());
    bytes.extend_from_slice(value);
    bytes
}

pub(super) fn encode_restamp(id: ChangeId, stamp: &Stamp) -> Vec<u8> {
    let mut bytes = vec![RESTAMP_KIND];
    bytes.extend(id.0);
    encode_stamp(stamp, &mut bytes);
    bytes
}

pub(super) fn encode_log_entry(partition: Partition, entry: &LogEntry) -> Vec<u8> {
    postcard::to_extend(&(partition, entry), vec![LOG_ENTRY_KIND])
        .expect("an entry is serializable")
}

fn select_flag(is_set: bool, flag: u8) -> u8 {
    if is_set { flag } else { 0 }
}

fn encode_header(record: &ChangeRecord, output: &mut Vec<u8>) {
    let (header, entry_count) = (record.change.get_header(), record.change.get_entries().len());
    let LogDirectives { predecessors, releases } = record.change.get_directives();
    let flags = select_flag(header.authored_time_us.is_some(), AUTHORED_TIME_FLAG)
        | select_flag(entry_count > 1, ENTRY_COUNT_FLAG)
        | select_flag(!predecessors.is_empty(), PREDECESSORS_FLAG)
        | select_flag(!releases.is_empty(), RELEASES_FLAG)
        | select_flag(record.stamp.is_forced, FORCED_FLAG)
        | select_flag(record.change.get_merge().is_some(), MERGE_FLAG);
    output.push(CHANGE_KIND | flags);
    output.extend(record.change.get_id().0);
    output.extend(header.idempotency_key.0);
    encode_time_and_site(&record.stamp, output);
    push_sized_bytes(output, header.author.as_bytes());
    push_sized_bytes(output, header.message.as_bytes());
    if let Some(time_us) = header.authored_time_us {
        output.extend(time_us.to_le_bytes());
    }
    if entry_count > 1 {
        push_varint(output, entry_count as u64);
    }
    if !predecessors.is_empty() {
        push_varint(output, size_of_val(predecessors.as_slice()) as u64);
        output.extend(predecessors.iter().flat_map(|id| id.0));
    }
    if !releases.is_empty() {
        let mut bytes = Vec::new();
        for (path, grant) in releases {
            let index = record.change.find_entry_index(path).expect("a released file is saved");
            push_varint(&mut bytes, index as u64);
            bytes.extend(grant.0);
        }
        push_sized_bytes(output, &bytes);
    }
    if let Some(merge) = record.change.get_merge() {
        push_postcard(output, merge);
    }
}

fn encode_entry(entry: &Entry, output: &mut Vec<u8>) {
    let has_storage_key = entry.storage_key != entry.path.compute_storage_key();
    output.push(
        select_flag(entry.content.is_some(), CONTENT_FLAG)
            | select_flag(has_storage_key, STORAGE_KEY_FLAG)
            | select_flag(entry.copied_from.is_some(), COPY_FLAG)
            | select_flag(!entry.attributes.is_empty(), ATTRIBUTES_FLAG)
            | (entry.parents.len().min(PARENT_COUNT_ESCAPE) as u8) << PARENT_COUNT_SHIFT,
    );
    let extended_flags = entry.origin.map_or(0, |origin| origin as u8 + 1)
        | select_flag(entry.source_file_id.is_some(), SOURCE_FILE_ID_FLAG)
        | select_flag(entry.shelf_target.is_some(), SHELF_TARGET_FLAG);
    if extended_flags != 0 {
        output.extend([EXTENSION_ESCAPE, extended_flags]);
    }
    push_sized_bytes(output, entry.path.as_str().as_bytes());
    if entry.parents.len() >= PARENT_COUNT_ESCAPE {
        push_varint(output, entry.parents.len() as u64);
    }
    entry.parents.iter().for_each(|parent| output.extend(parent.0));
    if let Some(content) = entry.content {
        output.extend(content.hash.0);
        push_varint(output, content.size);
    }
    if has_storage_key {
        output.extend(entry.storage_key.0);
    }
    if let Some(source) = &entry.copied_from {
        push_sized_bytes(output, source.path.as_str().as_bytes());
        output.extend(source.id.0);
    }
    if let Some(id) = entry.source_file_id {
        output.extend(id.0);
    }
    if let Some(target) = &entry.shelf_target {
        push_postcard(output, target);
    }
    for (name, value) in entry.attributes.iter() {
        push_sized_bytes(output, name.as_bytes());
        push_sized_bytes(output, value.as_bytes());
    }
}

/// The address of each entry of a change in the log, and the end of the last.
pub(super) struct ChangeLocation {
    pub addresses: Vec<u64>,
    pub end: u64,
}

pub(super) fn push_change(record: &ChangeRecord, batch: &mut LogBatch) -> ChangeLocation {
    let entries = record.change.get_entries();
    let mut location = ChangeLocation { addresses: Vec::with_capacity(entries.len()), end: 0 };
    let mut bytes = Vec::with_capacity(256);
    for (entry_index, entry) in entries.iter().enumerate() {
        bytes.clear();
        if let Some(change_address) = location.addresses.first() {
            bytes.push(ENTRY_KIND);
            push_varint(&mut bytes, location.end - change_address);
            push_varint(&mut bytes, entry_index as u64);
        } else {
            encode_header(record, &mut bytes);
        }
        encode_entry(entry, &mut bytes);
        let appended = batch.push(&[&bytes]);
        location.addresses.push(appended.address);
        location.end = appended.end;
    }
    location
}

impl<'a> Payload<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        Some(match reader.read_byte()? {
            SESSION_KIND => Self::Session {
                format_version: reader.read_varint()?,
                session: u64::from_le_bytes(reader.read_array()?),
            },
            METADATA_KIND => Self::Metadata { name: reader.read_text()?, value: reader.get_rest() },
            RESTAMP_KIND => Self::Restamp {
                id: ChangeId(reader.read_array()?),
                stamp: read_stamp(&mut reader)?,
            },
            ENTRY_KIND => Self::Entry {
                distance: reader.read_varint()?,
                entry_index: reader.read_length()?,
                entry: StoredEntry::read(reader)?,
            },
            LOG_ENTRY_KIND => {
                let (partition, entry) = postcard::from_bytes(reader.get_rest()).ok()?;
                Self::LogEntry { partition, entry }
            }
            kind if kind & !CHANGE_FLAGS == CHANGE_KIND => {
                Self::Change(StoredHeader::read(&mut reader, kind)?, StoredEntry::read(reader)?)
            }
            _ => return None,
        })
    }

    /// Returns the `distance` of a `Payload::Entry` without decoding any other payload.
    pub fn parse_distance(bytes: &[u8]) -> Option<u64> {
        Reader::new(bytes.strip_prefix(&[ENTRY_KIND])?).read_varint()
    }

    pub fn into_entry(self) -> Option<StoredEntry<'a>> {
        match self {
            Self::Change(_, entry) | Self::Entry { entry, .. } => Some(entry),
            _ => None,
        }
    }
}

impl<'a> StoredHeader<'a> {
    fn read(reader: &mut Reader<'a>, flags: u8) -> Option<Self> {
        Some(Self {
            id: ChangeId(reader.read_array()?),
            idempotency_key: IdempotencyKey(reader.read_array()?),
            time_us: reader.read_varint().filter(|&time_us| time_us < u64::MAX)?,
            site: reader.read_text()?,
            author: reader.read_text()?,
            message: reader.read_text()?,
            authored_time_us: match flags & AUTHORED_TIME_FLAG {
                0 => None,
                _ => Some(i64::from_le_bytes(reader.read_array()?)),
            },
            entry_count: match flags & ENTRY_COUNT_FLAG {
                0 => 1,
                _ => reader
                    .read_length()
                    .filter(|count| (2..=CHANGE_ENTRY_COUNT_MAX).contains(count))?,
            },
            predecessor_bytes: match flags & PREDECESSORS_FLAG {
                0 => &[],
                _ => reader.read_sized_bytes()?,
            },
            release_bytes: match flags & RELEASES_FLAG {
                0 => &[],
                _ => reader.read_sized_bytes()?,
            },
            merge_bytes: match flags & MERGE_FLAG {
                0 => &[],
                _ => reader.read_sized_bytes()?,
            },
            is_forced: flags & FORCED_FLAG != 0,
        })
    }

    /// Returns the stamp that the change was first stored with.
    pub fn get_original_stamp(&self) -> Stamp {
        Stamp { time_us: self.time_us, site: self.site.into(), is_forced: self.is_forced }
    }

    pub fn list_predecessors(&self) -> Vec<ChangeId> {
        self.predecessor_bytes.as_chunks().0.iter().copied().map(ChangeId).collect()
    }

    /// Returns `None` if the bytes are invalid.
    pub fn parse_merge(&self) -> Option<Option<Box<BranchMerge>>> {
        (!self.merge_bytes.is_empty())
            .then(|| postcard::from_bytes(self.merge_bytes))
            .transpose()
            .ok()
    }

    pub fn has_releases(&self) -> bool {
        !self.release_bytes.is_empty()
    }

    /// Returns the index of the entry, and the grant, of each release.
    pub fn list_releases(&self) -> Option<Vec<(usize, LockRequestId)>> {
        let (mut reader, mut releases) = (Reader::new(self.release_bytes), Vec::new());
        while !reader.is_empty() {
            releases.push((reader.read_length()?, LockRequestId(reader.read_array()?)));
        }
        Some(releases)
    }

    /// `entries` are those of the change.
    pub fn to_directives(&self, entries: &[Entry]) -> Option<LogDirectives> {
        let add_path = |(index, grant): (usize, _)| Some((entries.get(index)?.path.clone(), grant));
        let releases = self.list_releases()?.into_iter().map(add_path).collect::<Option<_>>()?;
        Some(LogDirectives { predecessors: self.list_predecessors(), releases })
    }

    /// Returns `None` unless the change of this header and `entries` has the stored id.
    pub fn to_change(&self, entries: Vec<Entry>) -> Option<Change> {
        let header = ChangeHeader {
            idempotency_key: self.idempotency_key,
            author: self.author.into(),
            message: self.message.into(),
            authored_time_us: self.authored_time_us,
        };
        let merge = self.parse_merge()?;
        let directives = self.to_directives(&entries)?;
        let change = Change::new_with_merge(header, entries, merge).ok()?;
        change.with_directives(directives).ok().filter(|change| change.get_id() == self.id)
    }
}

fn parse_path(text: &str) -> Option<FilePath> {
    FilePath::try_from(text.to_owned()).ok()
}

impl<'a> StoredEntry<'a> {
    fn read(mut reader: Reader<'a>) -> Option<Self> {
        let (flags, mut extended_flags) = (reader.read_byte()?, 0);
        if reader.get_rest().first() == Some(&EXTENSION_ESCAPE) {
            [_, extended_flags] = reader.read_array()?;
        }
        Some(Self { flags, extended_flags, path: reader.read_text()?, rest: reader })
    }

    pub fn is_deletion(&self) -> bool {
        self.flags & CONTENT_FLAG == 0
    }

    pub fn parse_path(&self) -> Option<FilePath> {
        parse_path(self.path)
    }

    /// `likely_path` saves parsing the path if it has the same spelling.
    pub fn to_entry(&self, likely_path: Option<&FilePath>) -> Option<Entry> {
        let mut reader = self.rest.clone();
        let has_flag = |flag: u8| self.flags & flag != 0;
        let path = likely_path.filter(|path| path.as_str() == self.path).cloned();
        let path = path.or_else(|| self.parse_path())?;
        let parent_count = match usize::from(self.flags >> PARENT_COUNT_SHIFT) {
            PARENT_COUNT_ESCAPE => {
                reader.read_length().filter(|&count| count <= PARENT_COUNT_MAX)?
            }
            count => count,
        };
        let parent_bytes = reader.read_bytes(parent_count * size_of::<VersionId>())?;
        let parents = parent_bytes.as_chunks().0.iter().copied().map(VersionId).collect();
        let content = match has_flag(CONTENT_FLAG) {
            true => Some(Content {
                hash: ContentHash(reader.read_array()?),
                size: reader.read_varint()?,
            }),
            false => None,
        };
        let storage_key = match has_flag(STORAGE_KEY_FLAG) {
            true => StorageKey(reader.read_array()?),
            false => path.compute_storage_key(),
        };
        let copied_from = match has_flag(COPY_FLAG) {
            true => Some(CopySource {
                path: parse_path(reader.read_text()?)?,
                id: VersionId(reader.read_array()?),
            }),
            false => None,
        };
        let origin = match self.extended_flags & ORIGIN_MASK {
            0 => None,
            code => Some(*Origin::ALL.get(usize::from(code) - 1)?),
        };
        let source_file_id = match self.extended_flags & SOURCE_FILE_ID_FLAG {
            0 => None,
            _ => Some(FileId(reader.read_array()?)),
        };
        let shelf_target = match self.extended_flags & SHELF_TARGET_FLAG {
            0 => None,
            _ => Some(Arc::new(postcard::from_bytes(reader.read_sized_bytes()?).ok()?)),
        };
        let mut attributes = BTreeMap::new();
        while has_flag(ATTRIBUTES_FLAG) && !reader.is_empty() {
            attributes.insert(reader.read_text()?.to_owned(), reader.read_text()?.to_owned());
        }
        Some(Entry {
            path,
            parents,
            content,
            storage_key,
            copied_from,
            attributes: attributes.into(),
            origin,
            source_file_id,
            shelf_target,
        })
    }
}
