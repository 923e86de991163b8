//! The format of a manifest: JSON lines.
//!
//! ```text
//! {"format":2,"prefix":FOLDED_PREFIX,"number":N,"includes":[FOLDED_PREFIX]}
//! a `TagEntry` or {"removed":PATH} a line, in order of the folded paths
//! ```
//!
//! Format 1 has no number, includes or removals: it lists every file. A manifest that has only a
//! prefix and a number is not stored, since the attributes of the tag's version hold both.

use std::io::Write;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use deltastore_cluster::Node;
use deltastore_model::api::TagEntry;
use deltastore_model::{
    ChangeNumber, ContentHash, ErrorCode, FilePath, NestedPathFinder, PathPrefix, PathRange,
    PathSet, Result,
};
use deltastore_store::{Blob, BlobWriter};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::StoredTag;
use crate::http::{append_json, convert_io_error, create_request_error, run_inline};

pub(super) const FORMAT: u32 = 2;
const REMOVAL_START: &[u8] = br#"{"removed":"#;
const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// The files that a manifest starts from.
#[derive(Clone, Serialize, Deserialize)]
pub struct BaseTree {
    pub prefix: PathPrefix,
    /// With 0, the empty tree, `prefix` may span depots.
    #[serde(default)]
    pub number: ChangeNumber,
    /// Disjoint, ascending prefixes under `prefix`. None selects all of it.
    #[serde(default)]
    pub includes: Vec<PathPrefix>,
}

impl BaseTree {
    /// Fails if the tag `name` with this base can have no file under `prefix`.
    pub fn check_overlap(&self, name: &str, prefix: &PathPrefix) -> Result<()> {
        self.prefix.intersect(prefix).map(drop).ok_or_else(|| {
            let (tag_prefix, prefix) = (self.prefix.as_str(), prefix.as_str());
            create_request_error(format!(
                "tag={name:?} has prefix={tag_prefix:?}, which is outside prefix={prefix:?}"
            ))
        })
    }

    pub fn to_path_set(&self) -> PathSet {
        let prefixes = self.includes.iter().chain(self.includes.is_empty().then_some(&self.prefix));
        prefixes.map(|prefix| PathRange::for_prefix(prefix.as_str())).collect()
    }
}

#[derive(Serialize, Deserialize)]
struct Header {
    format: u32,
    #[serde(flatten)]
    base: BaseTree,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub enum ManifestLine {
    Removal { removed: FilePath },
    Entry(TagEntry),
}

impl ManifestLine {
    fn parse(line: &[u8]) -> Result<Self> {
        // An untagged enum is buffered before it is parsed, which is slow for the many entries.
        if line.starts_with(REMOVAL_START) {
            parse_json(line)
        } else {
            parse_json(line).map(Self::Entry)
        }
    }

    pub fn get_path(&self) -> &FilePath {
        match self {
            Self::Removal { removed } => removed,
            Self::Entry(entry) => &entry.path,
        }
    }

    pub fn into_entry(self) -> Option<TagEntry> {
        if let Self::Entry(entry) = self { Some(entry) } else { None }
    }
}

fn parse_json<T: DeserializeOwned>(line: &[u8]) -> Result<T> {
    serde_json::from_slice(line).map_err(|error| {
        ErrorCode::Unavailable.with_message(format!("the manifest is invalid: {error}"))
    })
}

fn split_lines(parts: BoxStream<'static, Result<Bytes>>) -> impl Stream<Item = Result<Bytes>> {
    let mut buffer = BytesMut::new();
    let split_part = move |part: Bytes| {
        let mut lines = Vec::new();
        for segment in part.split_inclusive(|&byte| byte == b'\n') {
            buffer.extend_from_slice(segment);
            if segment.ends_with(b"\n") {
                lines.push(Ok(buffer.split().freeze()));
            }
        }
        stream::iter(lines)
    };
    parts.map_ok(split_part).try_flatten()
}

/// Yields the lines of the manifest of `tag` from `offset` on, without the header, each with its offset.
pub async fn read_lines_from(
    node: &Arc<Node>,
    tag: &StoredTag,
    mut offset: u64,
) -> Result<BoxStream<'static, Result<(u64, ManifestLine)>>> {
    let size = tag.0.entry.content.map_or(0, |content| content.size);
    if offset >= size {
        return Ok(stream::empty().boxed());
    }
    let lines = split_lines(node.read_content(&tag.0, offset..size).await?.parts);
    let parse_line = move |line: Bytes| {
        let start = offset;
        offset += line.len() as u64;
        let line = (start > 0).then(|| ManifestLine::parse(&line).map(|line| (start, line)));
        std::future::ready(line.transpose())
    };
    Ok(lines.try_filter_map(parse_line).boxed())
}

pub struct Manifest {
    pub base: BaseTree,
    pub lines: BoxStream<'static, Result<ManifestLine>>,
}

impl Manifest {
    pub async fn open(node: &Arc<Node>, tag: &StoredTag) -> Result<Self> {
        let Some(size) = tag.0.entry.content.map(|content| content.size) else {
            return Ok(Self { base: tag.get_base()?, lines: stream::empty().boxed() });
        };
        let mut lines = split_lines(node.read_content(&tag.0, 0..size).await?.parts);
        let Header { format, base } = parse_json(&lines.try_next().await?.unwrap_or_default())?;
        if format > FORMAT {
            let message = format!("the tag has format={format}; upgrade this node");
            return Err(create_request_error(message));
        }
        Ok(Self { base, lines: lines.map(|line| ManifestLine::parse(&line?)).boxed() })
    }
}

fn append_line(output: &mut Vec<u8>, line: &impl Serialize) {
    append_json(output, line);
    output.push(b'\n');
}

/// Hashes the files of a tag as a manifest of format 1. So tags with the same prefix and versions
/// have the same hash, however they are stored.
pub struct TagHasher {
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
    pub entry_count: u64,
    pub nested_paths: NestedPathFinder,
}

impl TagHasher {
    pub fn new(prefix: &PathPrefix) -> Self {
        let header = format!("{{\"format\":1,\"prefix\":{}}}\n", serde_json::json!(prefix));
        Self {
            hasher: blake3::Hasher::new(),
            buffer: header.into(),
            entry_count: 0,
            nested_paths: Default::default(),
        }
    }

    pub fn add_entry(&mut self, entry: &TagEntry) {
        append_line(&mut self.buffer, entry);
        self.entry_count += 1;
        self.nested_paths.add_path(&entry.path);
        if self.buffer.len() >= WRITE_BUFFER_BYTES {
            self.hasher.update(&self.buffer);
            self.buffer.clear();
        }
    }

    pub fn finish(mut self) -> ContentHash {
        self.hasher.update(&self.buffer).finalize().into()
    }
}

pub struct ManifestWriter {
    writer: BlobWriter,
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
    pub line_count: u64,
}

impl ManifestWriter {
    pub fn new(writer: BlobWriter, base: BaseTree) -> Self {
        let mut buffer = Vec::new();
        append_line(&mut buffer, &Header { format: FORMAT, base });
        Self { writer, hasher: blake3::Hasher::new(), buffer, line_count: 0 }
    }

    pub fn append_line(&mut self, line: &ManifestLine) -> Result<()> {
        append_line(&mut self.buffer, line);
        self.line_count += 1;
        if self.buffer.len() < WRITE_BUFFER_BYTES { Ok(()) } else { self.flush_buffer() }
    }

    fn flush_buffer(&mut self) -> Result<()> {
        let buffer = std::mem::take(&mut self.buffer);
        self.hasher.update(&buffer);
        run_inline(true, || self.writer.write_all(&buffer)).map_err(convert_io_error)
    }

    pub fn finish(mut self) -> Result<(Blob, ContentHash)> {
        self.flush_buffer()?;
        Ok((self.writer.finish().map_err(convert_io_error)?, self.hasher.finalize().into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn lines_do_not_depend_on_the_boundaries_of_parts() {
        let text = b"first\nsecond\n3\n";
        for part_bytes in 1..=text.len() {
            let parts = text.chunks(part_bytes).map(|part| Ok(Bytes::copy_from_slice(part)));
            let parts = stream::iter(Vec::from_iter(parts)).boxed();
            let lines: Vec<Bytes> = split_lines(parts).try_collect().await.unwrap();
            assert_eq!(lines, ["first\n", "second\n", "3\n"], "part_bytes={part_bytes}");
        }
    }
}
