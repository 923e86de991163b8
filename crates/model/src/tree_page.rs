//! The compact encoding of a page of files. `docs/contributor/trees.md` describes the format.
//!
//! Names and fields are compressed separately. Hashes and ids are not compressible, so an id that
//! follows from other fields is left out.

use std::collections::{BTreeMap, HashMap};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::api::{FileDocument, SharedFields, VersionDocument, VersionReference};
use crate::{
    ChangeId, ChangeNumber, ContentHash, Error, ErrorCode, FileId, FilePath, Origin, ReadProof,
    Result, StorageKey, VersionId,
};

pub const TREE_PAGE_CONTENT_TYPE: &str = "application/vnd.deltastore.tree-page.v1";

const COMPRESSION_LEVEL: i32 = 3;
/// Bounds the memory that a damaged page can make a reader allocate for one column.
const COLUMN_BYTES_MAX: u64 = 1 << 30;

const HAS_CONTENT: u16 = 1;
const HAS_SOURCE: u16 = 1 << 1;
const HAS_ATTRIBUTES: u16 = 1 << 2;
const HAS_OWN_SPELLING: u16 = 1 << 3;
const HAS_STORAGE_KEY: u16 = 1 << 4;
const HAS_SOURCE_STORAGE_KEY: u16 = 1 << 5;
const HAS_INHERITED_ID: u16 = 1 << 6;
const IS_PURGED: u16 = 1 << 7;
const HAS_PROOF: u16 = 1 << 8;

/// The id that equals a version's file id.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum FileIdSource {
    Version,
    FirstParent,
    CopySource,
    Stored,
}

#[derive(Serialize, Deserialize)]
struct HeadFields {
    flags: u16,
    file_id_source: FileIdSource,
    /// The changes are numbered in order of appearance, and the first head of each has its fields.
    change_index: usize,
    parent_count: usize,
    origin: Option<Origin>,
}

/// What a reader needs to request the next page, without decoding the files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreePageHeader {
    pub next_cursor: Option<String>,
    /// In place of the files of a large tree: a slightly lower number, whose pages other clients request
    /// too. The tree is that one, which may name another, and the difference from it. A request with `from` never gets it.
    pub shared_number: Option<ChangeNumber>,
    /// For a query with `subtree`: whether the page has every file with content under the prefix.
    pub is_subtree: bool,
}

#[derive(Serialize, Deserialize)]
struct PageColumns<'a> {
    file_count: usize,
    names: &'a [u8],
    fields: &'a [u8],
    ids: &'a [u8],
}

#[derive(Default)]
struct PageWriter<'a> {
    names: Vec<u8>,
    fields: Vec<u8>,
    ids: Vec<u8>,
    previous_path: &'a str,
    previous_source_path: &'a str,
    change_indexes: HashMap<ChangeId, usize>,
}

fn append_value(output: &mut Vec<u8>, value: &impl Serialize) {
    *output = postcard::to_extend(value, std::mem::take(output)).expect("a field is serializable");
}

impl<'a> PageWriter<'a> {
    /// Writes the length of the prefix that `path` shares with `reference`, and the rest of it.
    fn write_path(&mut self, path: &str, reference: &str) {
        let pairs = path.bytes().zip(reference.bytes());
        let shared_length = pairs.take_while(|(left, right)| left == right).count();
        append_value(&mut self.fields, &shared_length);
        self.names.extend_from_slice(&path.as_bytes()[shared_length..]);
        self.names.push(b'\n');
    }

    fn write_file(&mut self, file: &'a FileDocument) {
        let reference = std::mem::replace(&mut self.previous_path, file.path.as_str());
        self.write_path(file.path.as_str(), reference);
        append_value(&mut self.fields, &file.heads.len());
        file.heads.iter().for_each(|head| self.write_head(&file.path, head));
    }

    fn write_head(&mut self, file_path: &FilePath, head: &'a VersionDocument) {
        let source = head.copied_from.as_ref();
        let has_path_key = head.path.compute_storage_key() == head.storage_key;
        let has_source_key = !has_path_key
            && source.is_some_and(|source| compute_source_key(source) == head.storage_key);
        let has_inherited_id =
            source.is_some_and(|source| head.change.compute_inherited_id(source.id) == head.id);
        let flags = [
            (HAS_CONTENT, head.hash.is_some()),
            (HAS_SOURCE, source.is_some()),
            (HAS_ATTRIBUTES, !head.attributes.is_empty()),
            (HAS_OWN_SPELLING, head.path != *file_path),
            (HAS_STORAGE_KEY, !has_path_key && !has_source_key),
            (HAS_SOURCE_STORAGE_KEY, has_source_key),
            (HAS_INHERITED_ID, has_inherited_id),
            (IS_PURGED, head.purged),
            (HAS_PROOF, head.proof.is_some()),
        ];
        let flags = flags.iter().filter(|(_, is_set)| *is_set).map(|(flag, _)| flag).sum();
        let file_id_source = match Some(VersionId(head.file_id.0)) {
            id if id == Some(head.id) => FileIdSource::Version,
            id if id == head.parents.first().copied() => FileIdSource::FirstParent,
            id if id == source.map(|source| source.id) => FileIdSource::CopySource,
            _ => FileIdSource::Stored,
        };
        let change_count = self.change_indexes.len();
        let change_index = *self.change_indexes.entry(head.change).or_insert(change_count);
        let (parent_count, origin) = (head.parents.len(), head.origin);
        let fields = HeadFields { flags, file_id_source, change_index, parent_count, origin };
        append_value(&mut self.fields, &fields);
        if change_index == change_count {
            self.ids.extend(head.change.0);
            append_value(&mut self.fields, &SharedFields::from(head));
        }
        if flags & HAS_OWN_SPELLING != 0 {
            self.write_path(head.path.as_str(), file_path.as_str());
        }
        if let Some(hash) = head.hash {
            self.ids.extend(hash.0);
            append_value(&mut self.fields, &head.size);
        }
        if let Some(source) = source {
            let reference = std::mem::replace(&mut self.previous_source_path, &source.path);
            self.write_path(&source.path, reference);
            self.ids.extend(source.id.0);
        }
        self.ids.extend(head.parents.iter().flat_map(|parent| parent.0));
        if !has_inherited_id {
            self.ids.extend(head.id.0);
        }
        if file_id_source == FileIdSource::Stored {
            self.ids.extend(head.file_id.0);
        }
        if flags & HAS_STORAGE_KEY != 0 {
            self.ids.extend(head.storage_key.0);
        }
        if flags & HAS_ATTRIBUTES != 0 {
            append_value(&mut self.fields, &head.attributes);
        }
        if let Some(proof) = head.proof {
            self.ids.extend(proof.0);
        }
    }
}

fn compute_source_key(source: &VersionReference) -> StorageKey {
    blake3::hash(crate::fold_path(&source.path).as_bytes()).into()
}

/// Returns a page with `files`. It is smallest if they are in order of their paths.
pub fn encode_tree_page(header: &TreePageHeader, files: &[FileDocument]) -> Vec<u8> {
    let mut writer = PageWriter::default();
    files.iter().for_each(|file| writer.write_file(file));
    let [names, fields] = [&writer.names, &writer.fields].map(|column| {
        zstd::bulk::compress(column, COMPRESSION_LEVEL).expect("zstd compresses any bytes")
    });
    let columns =
        PageColumns { file_count: files.len(), names: &names, fields: &fields, ids: &writer.ids };
    postcard::to_stdvec(&(header, columns)).expect("a page is serializable")
}

struct PageReader<'a> {
    names: &'a [u8],
    fields: &'a [u8],
    ids: &'a [u8],
    previous_path: Vec<u8>,
    previous_source_path: Vec<u8>,
    changes: Vec<(ChangeId, SharedFields)>,
}

impl PageReader<'_> {
    fn read_field<T: DeserializeOwned>(&mut self) -> Option<T> {
        let value;
        (value, self.fields) = postcard::take_from_bytes(self.fields).ok()?;
        Some(value)
    }

    fn read_id<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        let id;
        (id, self.ids) = self.ids.split_first_chunk()?;
        Some(*id)
    }

    /// Replaces the reference in `path` with the next path.
    fn read_path<'p>(&mut self, path: &'p mut Vec<u8>) -> Option<&'p str> {
        let shared_length = self.read_field().filter(|&length| length <= path.len())?;
        let suffix_length = self.names.iter().position(|&byte| byte == b'\n')?;
        path.truncate(shared_length);
        path.extend_from_slice(&self.names[..suffix_length]);
        self.names = &self.names[suffix_length + 1..];
        str::from_utf8(path).ok()
    }

    fn read_file(&mut self) -> Option<FileDocument> {
        let mut text = std::mem::take(&mut self.previous_path);
        let path = FilePath::parse(self.read_path(&mut text)?).ok()?;
        self.previous_path = text;
        let head_count: usize = self.read_field()?;
        let mut heads = Vec::with_capacity(head_count.min(1));
        for _ in 0..head_count {
            heads.push(self.read_head(&path)?);
        }
        Some(FileDocument { path, heads })
    }

    fn read_source(&mut self) -> Option<VersionReference> {
        let mut text = std::mem::take(&mut self.previous_source_path);
        let path = self.read_path(&mut text)?.to_owned();
        self.previous_source_path = text;
        Some(VersionReference { path, id: VersionId(self.read_id()?) })
    }

    fn read_head(&mut self, file_path: &FilePath) -> Option<VersionDocument> {
        let HeadFields { flags, file_id_source, change_index, parent_count, origin } =
            self.read_field()?;
        let has_flag = |flag| flags & flag != 0;
        if change_index == self.changes.len() {
            let change = (ChangeId(self.read_id()?), self.read_field()?);
            self.changes.push(change);
        }
        let (change, SharedFields { author, message, site, time, forced }) =
            self.changes.get(change_index)?.clone();
        let path = match has_flag(HAS_OWN_SPELLING) {
            true => FilePath::parse(self.read_path(&mut file_path.as_str().into())?).ok()?,
            false => file_path.clone(),
        };
        let (hash, size) = match has_flag(HAS_CONTENT) {
            true => (Some(ContentHash(self.read_id()?)), self.read_field()?),
            false => (None, 0),
        };
        let copied_from = if has_flag(HAS_SOURCE) { Some(self.read_source()?) } else { None };
        let parents = (0..parent_count).map(|_| self.read_id().map(VersionId));
        let parents: Vec<_> = parents.collect::<Option<_>>()?;
        let id = match has_flag(HAS_INHERITED_ID) {
            true => change.compute_inherited_id(copied_from.as_ref()?.id),
            false => VersionId(self.read_id()?),
        };
        let file_id = FileId(match file_id_source {
            FileIdSource::Version => id.0,
            FileIdSource::FirstParent => parents.first()?.0,
            FileIdSource::CopySource => copied_from.as_ref()?.id.0,
            FileIdSource::Stored => self.read_id()?,
        });
        let storage_key = match (has_flag(HAS_STORAGE_KEY), has_flag(HAS_SOURCE_STORAGE_KEY)) {
            (true, _) => StorageKey(self.read_id()?),
            (false, true) => compute_source_key(copied_from.as_ref()?),
            (false, false) => path.compute_storage_key(),
        };
        let attributes =
            if has_flag(HAS_ATTRIBUTES) { self.read_field()? } else { BTreeMap::new() };
        let proof = if has_flag(HAS_PROOF) { Some(ReadProof(self.read_id()?)) } else { None };
        Some(VersionDocument {
            shelf: None,
            proof,
            id,
            file_id,
            path,
            parents,
            hash,
            size,
            deleted: hash.is_none(),
            purged: has_flag(IS_PURGED),
            author,
            message,
            site,
            time,
            change,
            forced,
            origin,
            copied_from,
            attributes,
            storage_key,
        })
    }
}

fn create_page_error() -> Error {
    ErrorCode::InvalidRequest.with_message("the tree page is damaged or has another format")
}

fn decompress_column(frame: &[u8]) -> Option<Vec<u8>> {
    let size = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
    zstd::bulk::decompress(frame, Some(size).filter(|&size| size <= COLUMN_BYTES_MAX)? as usize)
        .ok()
}

pub fn decode_tree_page_header(page: &[u8]) -> Result<TreePageHeader> {
    postcard::from_bytes(page).map_err(|_| create_page_error())
}

/// Returns the files of a result of `encode_tree_page`.
pub fn decode_tree_page(page: &[u8]) -> Result<Vec<FileDocument>> {
    let decode = || {
        let (_, columns): (TreePageHeader, PageColumns) = postcard::from_bytes(page).ok()?;
        let (names, fields) =
            (decompress_column(columns.names)?, decompress_column(columns.fields)?);
        let mut reader = PageReader {
            names: &names,
            fields: &fields,
            ids: columns.ids,
            previous_path: Vec::new(),
            previous_source_path: Vec::new(),
            changes: Vec::new(),
        };
        let mut files = Vec::with_capacity(columns.file_count.min(page.len()));
        for _ in 0..columns.file_count {
            files.push(reader.read_file()?);
        }
        [reader.names, reader.fields, reader.ids]
            .iter()
            .all(|rest| rest.is_empty())
            .then_some(files)
    };
    decode().ok_or_else(create_page_error)
}

#[cfg(test)]
mod tests;
