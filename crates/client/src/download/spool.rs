//! The chunks of a representation on disk, which a later process resumes.
//!
//! The content itself goes to `OUTPUT`, and encodings to `OUTPUT.encodings`. `OUTPUT.chunks` has a
//! digest of the content's hash and the representation, then one byte for each chunk, 1 once it is
//! written. It is only a hint, since the result is hashed.

use std::io;
use std::time::Duration;

use deltastore_delta::{FileSource, ReadAt};
use deltastore_model::api::{CHUNK_BYTES, Representation};
use parking_lot::{Condvar, Mutex};

use super::partial::PartialFile;
use super::{Download, remove_temporary_file};
use crate::Result;

const DIGEST_BYTES: usize = blake3::OUT_LEN;
const ENCODINGS_SUFFIX: &str = ".encodings";
const STATE_SUFFIX: &str = ".chunks";
/// A waiting read occupies a thread of the pool that all rebuilds share.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(2);

struct Arrivals {
    /// Whether each chunk is written.
    flags: Vec<bool>,
    is_closed: bool,
    has_stalled: bool,
}

/// A read waits until its chunks are written, so a content can be rebuilt while they arrive.
pub(super) struct Spool {
    data: PartialFile,
    reader: FileSource,
    state: PartialFile,
    is_output: bool,
    arrivals: Mutex<Arrivals>,
    arrival: Condvar,
}

impl Spool {
    pub fn open(download: &Download, representation: &Representation) -> Result<Self> {
        let (content, is_output) = (download.version.content, representation.is_content());
        let suffix = if is_output { "" } else { ENCODINGS_SUFFIX };
        let data = PartialFile::open(&download.output, suffix)?;
        let state = PartialFile::open(&download.output, STATE_SUFFIX)?;
        let length = representation.get_length(content.size);
        let digest = blake3::hash(format!("{} {representation:?}", content.hash).as_bytes());
        let empty_state =
            [digest.as_bytes(), &vec![0; length.div_ceil(CHUNK_BYTES) as usize][..]].concat();
        let mut bytes = empty_state.clone();
        let is_valid = state.open_reader()?.read_exact_at(&mut bytes, 0).is_ok()
            && bytes.starts_with(digest.as_bytes())
            && data.get_length()? == length;
        if !is_valid {
            bytes = empty_state;
            state.write_at(&bytes, 0)?;
            data.allocate(length)?;
        }
        let flags = bytes[DIGEST_BYTES..].iter().map(|&flag| flag == 1).collect();
        let arrivals = Mutex::new(Arrivals { flags, is_closed: false, has_stalled: false });
        let reader = data.open_reader()?;
        Ok(Self { data, reader, state, is_output, arrivals, arrival: Condvar::new() })
    }

    /// Removes the files that a spool of `download` may have beside its output.
    pub fn remove_files(download: &Download) {
        for suffix in [STATE_SUFFIX, ENCODINGS_SUFFIX] {
            remove_temporary_file(&PartialFile::get_path(&download.output, suffix));
        }
    }

    /// Returns the chunks that are not written, the last first, because opening the last encoding
    /// reads its end.
    pub fn list_missing_chunks(&self) -> Vec<u32> {
        let flags = &self.arrivals.lock().flags;
        let mut indexes = Vec::from_iter(0..flags.len() as u32);
        indexes.rotate_right(1);
        indexes.retain(|&index| !flags[index as usize]);
        indexes
    }

    pub fn write_chunk(&self, index: u32, bytes: &[u8]) -> Result<()> {
        // Encodings are removed before most of them would reach the disk.
        let write = if self.is_output { PartialFile::write_through } else { PartialFile::write_at };
        write(&self.data, bytes, u64::from(index) * CHUNK_BYTES)?;
        self.state.write_at(&[1], DIGEST_BYTES as u64 + u64::from(index))?;
        self.arrivals.lock().flags[index as usize] = true;
        self.arrival.notify_all();
        Ok(())
    }

    /// Returns whether no chunk arrived for `ARRIVAL_TIMEOUT` of a read. From then on, the reads of
    /// missing chunks fail.
    pub fn has_stalled(&self) -> bool {
        self.arrivals.lock().has_stalled
    }

    /// Makes the reads of missing chunks fail.
    pub fn close(&self) {
        self.arrivals.lock().is_closed = true;
        self.arrival.notify_all();
    }
}

impl ReadAt for Spool {
    fn get_length(&self) -> u64 {
        self.reader.get_length()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let end = (offset + buffer.len() as u64).div_ceil(CHUNK_BYTES) as usize;
        let mut arrivals = self.arrivals.lock();
        let indexes = (offset / CHUNK_BYTES) as usize..end;
        while arrivals.flags.get(indexes.clone()).is_some_and(|flags| flags.contains(&false)) {
            if arrivals.is_closed || arrivals.has_stalled {
                return Err(io::Error::other("the download ended before these bytes"));
            }
            if self.arrival.wait_for(&mut arrivals, ARRIVAL_TIMEOUT).timed_out() {
                arrivals.has_stalled = true;
                self.arrival.notify_all();
            }
        }
        drop(arrivals);
        self.reader.read_exact_at(buffer, offset)
    }
}

#[cfg(test)]
mod tests {
    use deltastore_model::{Content, ContentHash, FilePath};

    use super::*;
    use crate::VersionReference;

    #[test]
    fn stalled_read_releases_its_thread_and_can_be_repeated() {
        let directory = tempfile::tempdir().unwrap();
        let content = Content { hash: ContentHash::compute(b"x"), size: 1 };
        let version = VersionReference::for_entry(
            FilePath::parse("art/a").unwrap(),
            content,
            Default::default(),
        );
        let download = Download { version, output: directory.path().join("output"), base: None };
        let (spool, mut buffer) =
            (Spool::open(&download, &Representation::default()).unwrap(), [0]);
        assert!(spool.read_exact_at(&mut buffer, 0).is_err() && spool.has_stalled());
        spool.write_chunk(0, b"x").unwrap();
        spool.read_exact_at(&mut buffer, 0).unwrap();
        assert_eq!(&buffer, b"x");
    }
}
