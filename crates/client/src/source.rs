//! The input of an upload, and the guard against a file that changes while it is read.

pub(crate) mod stat;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::{FileSource, ReadAt, compute_hash};
use deltastore_model::ContentHash;

use self::stat::{FileStat, TIMESTAMP_RESOLUTION};
use crate::client::SHORT_JOB_BYTES_MAX;
use crate::{Error, Result};

#[derive(Clone, Debug)]
pub enum UploadInput {
    File(PathBuf),
    Bytes(Bytes),
}

impl UploadInput {
    /// Returns a value for `Upload::expected_hash`. It blocks.
    pub fn compute_hash(&self) -> Result<ContentHash> {
        Ok(Source::new(self, None)?.with_hash()?.1)
    }

    /// Returns whether examining and hashing it takes too little time for a blocking thread.
    pub(crate) fn is_short(&self) -> bool {
        matches!(self, Self::Bytes(bytes) if bytes.len() as u64 <= SHORT_JOB_BYTES_MAX)
    }
}

#[derive(Clone)]
enum Origin {
    File(Arc<Path>, FileStat),
    Memory(Bytes),
}

/// An input as it was when the save began. All methods block.
#[derive(Clone)]
pub(crate) struct Source {
    origin: Origin,
    expected_hash: Option<ContentHash>,
}

impl Source {
    pub fn new(input: &UploadInput, expected_hash: Option<ContentHash>) -> Result<Self> {
        let origin = match input {
            UploadInput::Bytes(bytes) => Origin::Memory(bytes.clone()),
            UploadInput::File(path) => {
                let metadata = path.metadata().map_err(|error| Error::from_io(path, error))?;
                if !metadata.is_file() {
                    return Err(Error::from_io(path, io::Error::other("not a regular file")));
                }
                let stat = File::open(path).and_then(|file| FileStat::from_file(&file));
                Origin::File(path.as_path().into(), stat.map_err(|e| Error::from_io(path, e))?)
            }
        };
        Ok(Self { origin, expected_hash })
    }

    pub fn get_size(&self) -> u64 {
        match &self.origin {
            Origin::File(_, stat) => stat.size,
            Origin::Memory(bytes) => bytes.len() as u64,
        }
    }

    /// Returns text that another process derives too if the file has not changed.
    pub fn describe_state(&self) -> Option<String> {
        match &self.origin {
            Origin::File(path, stat) => Some(format!("{:?} {stat:?}", path.file_name())),
            Origin::Memory(_) => None,
        }
    }

    /// Returns the input, unchecked for changes.
    pub fn open_unguarded(&self) -> io::Result<Arc<dyn ReadAt>> {
        Ok(match &self.origin {
            Origin::File(path, stat) => Arc::new(FileSource::new(stat.open_file(path)?)?),
            Origin::Memory(bytes) => Arc::new(bytes.clone()),
        })
    }

    /// Writes the input, unchecked for changes, to `output`, and returns its length.
    pub fn copy_unguarded(&self, output: &mut File) -> io::Result<u64> {
        match &self.origin {
            Origin::File(path, stat) => io::copy(&mut stat.open_file(path)?, output),
            Origin::Memory(bytes) => io::copy(&mut &bytes[..], output),
        }
    }

    pub fn get_expected_hash(&self) -> Option<ContentHash> {
        self.expected_hash
    }

    /// Returns this input with an expected hash. A node checks the bytes that are sent against it,
    /// so one read is enough to compute it.
    pub fn with_hash(self) -> Result<(Self, ContentHash)> {
        let compute = || Ok(compute_hash(&self.open_unguarded()?)?.into());
        let hash = match self.expected_hash.map_or_else(compute, io::Result::Ok) {
            Ok(hash) => hash,
            Err(_) => self.compute_guarded_hash()?,
        };
        Ok((Self { expected_hash: Some(hash), ..self }, hash))
    }

    pub fn compute_guarded_hash(&self) -> Result<ContentHash> {
        self.read_guarded(|input| Ok(compute_hash(input)?.into()))
    }

    /// Runs `consume`, which returns the hash of what it read, and checks that those bytes are one
    /// state of the input.
    pub fn read_guarded(
        &self,
        consume: impl FnOnce(&dyn ReadAt) -> io::Result<ContentHash>,
    ) -> Result<ContentHash> {
        let (path, stat) = match &self.origin {
            Origin::File(path, stat) => (&**path, stat),
            Origin::Memory(bytes) => {
                let hash = consume(bytes).map_err(|error| Error::Connection(error.to_string()))?;
                return match self.expected_hash.filter(|expected| *expected != hash) {
                    None => Ok(hash),
                    Some(expected) => Err(Error::Api(
                        deltastore_model::ErrorCode::HashMismatch
                            .with_message(format!("the bytes have hash={hash}, not {expected}")),
                    )),
                };
            }
        };
        let needs_second_read = stat.is_younger_than(TIMESTAMP_RESOLUTION);
        let file = stat.open_file(path).and_then(FileSource::new);
        let file = file.map_err(|error| Error::from_io(path, error))?;
        let (hash, expected) = stat.guard_read(path, file.get_file(), || {
            let hash = consume(&file)?;
            match self.expected_hash {
                Some(expected) => Ok((hash, expected)),
                None if needs_second_read => Ok((hash, compute_hash(&file)?.into())),
                None => Ok((hash, hash)),
            }
        })?;
        let is_unchanged = hash == expected && file.get_length() == stat.size;
        is_unchanged.then_some(hash).ok_or_else(|| Error::FileChanged { path: path.into() })
    }

    /// Returns the whole input, which the caller knows to be small, and its hash.
    pub fn read_all(&self) -> Result<(Vec<u8>, ContentHash)> {
        let mut bytes = vec![0; self.get_size() as usize];
        let hash = self.read_guarded(|input| {
            input.read_exact_at(&mut bytes, 0)?;
            Ok(ContentHash::compute(&bytes))
        })?;
        Ok((bytes, hash))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_source(directory: &Path, expected_hash: Option<ContentHash>) -> (PathBuf, Source) {
        let path = directory.join("scene");
        std::fs::write(&path, b"first").unwrap();
        let source = Source::new(&UploadInput::File(path.clone()), expected_hash).unwrap();
        (path, source)
    }

    #[test]
    fn write_during_the_read_is_detected() {
        for replacement in [&b"other"[..], b"", b"first and more"] {
            let directory = tempfile::tempdir().unwrap();
            let (path, source) = create_source(directory.path(), None);
            let result = source.read_guarded(|input| {
                let hash = compute_hash(input)?;
                std::fs::write(&path, replacement)?;
                Ok(hash.into())
            });
            assert!(matches!(result, Err(Error::FileChanged { .. })), "{result:?}");
        }
    }

    #[test]
    fn expected_hash_is_enforced() {
        let directory = tempfile::tempdir().unwrap();
        let hash = ContentHash::compute(b"first");
        let (_, source) = create_source(directory.path(), Some(hash));
        assert_eq!(source.read_all().unwrap(), (b"first".to_vec(), hash));
        let (_, source) = create_source(directory.path(), Some(ContentHash::compute(b"other")));
        assert!(matches!(source.read_all(), Err(Error::FileChanged { .. })));
    }
}
