//! Rebuilding a content from its representation, into the output of its download.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::{
    Chain, DeltaError, Encoding, FileSource, ReadAt, SignatureBuilder, copy_and_hash,
};
use deltastore_model::api::{BATCH_CONTENT_BYTES_MAX, CHUNK_BYTES, Representation};

use super::memory::decode_content;
use super::partial::PartialFile;
use super::{Download, check_hash};
use crate::{Client, Error, Result, VersionReference};

/// One encoding of a representation.
struct Slice(Arc<dyn ReadAt>, Range<u64>);

impl ReadAt for Slice {
    fn get_length(&self) -> u64 {
        self.1.end - self.1.start
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if offset.saturating_add(buffer.len() as u64) > self.get_length() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.0.read_exact_at(buffer, self.1.start + offset)
    }

    fn as_slice(&self) -> Option<&[u8]> {
        self.0.as_slice()?.get(self.1.start as usize..self.1.end as usize)
    }
}

pub(super) fn open_base(download: &Download) -> io::Result<Arc<dyn ReadAt>> {
    // Opening a pipe would block.
    let base = download.base.as_ref().filter(|base| base.file.is_file());
    let file = File::open(&base.ok_or(io::ErrorKind::NotFound)?.file)?;
    Ok(Arc::new(FileSource::new(file)?))
}

pub(super) fn open_content(
    download: &Download,
    representation: &Representation,
    bytes: Arc<dyn ReadAt>,
) -> deltastore_delta::Result<Arc<dyn ReadAt>> {
    if representation.is_content() {
        return Ok(bytes);
    }
    let (mut links, mut end) = (Vec::new(), 0);
    for length in &representation.lengths {
        end += length;
        links.push(Arc::new(Encoding::open(Arc::new(Slice(bytes.clone(), end - length..end)))?));
    }
    let (size, expected_size) = (links[0].get_target_size(), download.version.content.size);
    if size != expected_size {
        return Err(DeltaError::corrupt(format!(
            "target size is {size}, expected {expected_size}"
        )));
    }
    let base = representation.has_base.then(|| open_base(download)).transpose()?;
    Ok(Arc::new(Chain::new(links, base)?))
}

/// Only a failure of the output is final. One of the base or of an encoding is `InvalidReply`.
pub(super) fn convert_decode_error(error: DeltaError, version: &VersionReference) -> Error {
    let cause = match error {
        DeltaError::Io(error) => match error.downcast::<Error>() {
            Ok(error) => return error,
            Err(error) => error.to_string(),
        },
        error => error.to_string(),
    };
    let VersionReference { id, path, .. } = version;
    Error::InvalidReply(format!("version={id} of path={path:?} cannot be decoded: {cause}"))
}

/// Like `write_content`, and returns the content.
pub(super) fn write_small_content(
    download: &Download,
    representation: &Representation,
    bytes: Bytes,
) -> Result<Bytes> {
    let content = decode_content(download, representation, bytes)?;
    let output = PartialFile::create(&download.output)?;
    output.write_at(&content, 0).inspect_err(|_| drop(output.remove())).map(|()| content)
}

/// Writes the content that `bytes` represent to the output, and checks its hash. After a failure
/// there is no output. With `client`, it also fills that client's caches.
pub(super) fn write_content(
    download: &Download,
    representation: &Representation,
    bytes: Arc<dyn ReadAt>,
    client: Option<&Client>,
) -> Result<()> {
    let Download { version, .. } = download;
    let (size, convert_error) =
        (version.content.size, |error| convert_decode_error(error, version));
    let content = open_content(download, representation, bytes).map_err(convert_error)?;
    // Only a workspace that has saved the file is likely to need its signature. A download that
    // does not replace the signed content, such as one for a comparison, must leave that.
    let base = download.base.as_ref().filter(|_| size > BATCH_CONTENT_BYTES_MAX);
    let cache = client.and_then(|client| client.delta_cache.as_ref()).filter(|cache| {
        base.is_some_and(|base| cache.has_signature(&version.path, base.version.content.hash))
    });
    let signature = cache.map(|_| SignatureBuilder::with_short_blocks(size));
    let (output, is_large) = (PartialFile::create(&download.output)?, size > CHUNK_BYTES);
    let content_cache =
        client.filter(|_| is_large).and_then(|client| client.content_cache.as_ref());
    let copy = content_cache.and_then(|cache| cache.start_file(version.content, &download.output));
    let write_at = |offset, bytes: &[u8]| {
        copy.as_ref().inspect(|copy| copy.write_at(bytes, offset));
        signature.as_ref().inspect(|signature| signature.add_part(offset, bytes));
        let write = if is_large { PartialFile::write_through } else { PartialFile::write_at };
        write(&output, bytes, offset).map_err(io::Error::other)
    };
    let fill_output = || {
        is_large.then(|| output.allocate(size)).transpose()?;
        check_hash(copy_and_hash(&content, &write_at).map_err(convert_error)?.into(), version)
    };
    fill_output().inspect_err(|_| drop(output.remove()))?;
    if let Some(copy) = copy {
        copy.commit_file();
    }
    if let Some((cache, signature)) = cache.zip(signature) {
        cache.write_signature(&version.path, version.content.hash, &signature);
    }
    Ok(())
}
