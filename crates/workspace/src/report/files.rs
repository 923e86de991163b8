//! A list of changed files whose memory does not grow with a clone.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use serde::ser::{Error, SerializeSeq};
use serde::{Serialize, Serializer};

use crate::report::FileChange;

/// Beyond this many files in memory, `append_batch` uses a temporary file.
const RESIDENT_FILE_COUNT_MAX: usize = 1000;

#[derive(Debug)]
enum Part {
    Resident(Vec<FileChange>),
    Spooled { offset: u64, byte_count: usize },
}

#[derive(Debug, Default)]
pub struct FileChanges {
    parts: Vec<Part>,
    file_count: usize,
    spool: Option<File>,
}

impl FileChanges {
    pub fn len(&self) -> usize {
        self.file_count
    }

    pub fn is_empty(&self) -> bool {
        self.file_count == 0
    }

    /// Returns the files that are in memory: all of them, or at least the first thousand.
    pub fn iterate_resident(&self) -> impl Iterator<Item = &FileChange> {
        self.parts.iter().flat_map(|part| match part {
            Part::Resident(files) => &files[..],
            Part::Spooled { .. } => &[],
        })
    }

    pub fn append(&mut self, files: Vec<FileChange>) {
        self.file_count += files.len();
        self.parts.push(Part::Resident(files));
    }

    /// Like `append`, and keeps `files` in a temporary file in `directory` if there are many already.
    pub(crate) fn append_batch(
        &mut self,
        files: Vec<FileChange>,
        directory: &Path,
    ) -> io::Result<()> {
        if self.file_count < RESIDENT_FILE_COUNT_MAX {
            self.append(files);
            return Ok(());
        }
        let spool = self.spool.take().map_or_else(|| tempfile::tempfile_in(directory), Ok)?;
        let spool = self.spool.insert(spool);
        // `FileChange` omits absent fields, which postcard cannot read.
        let rows = Vec::from_iter(files.iter().map(|f| (&f.path, f.kind, f.id, &f.copied_from)));
        let bytes = postcard::to_stdvec(&rows).map_err(io::Error::other)?;
        let offset = spool.metadata()?.len();
        spool.write_all(&bytes)?;
        self.file_count += files.len();
        self.parts.push(Part::Spooled { offset, byte_count: bytes.len() });
        Ok(())
    }

    fn read_part(&self, offset: u64, byte_count: usize) -> io::Result<Vec<FileChange>> {
        let (spool, mut bytes) = (self.spool.as_ref(), vec![0; byte_count]);
        deltastore_system::read_exact_at(spool.expect("a part was spooled"), &mut bytes, offset)?;
        let rows: Vec<_> = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
        let convert_row =
            |(path, kind, id, copied_from)| FileChange { path, kind, id, copied_from };
        Ok(rows.into_iter().map(convert_row).collect())
    }
}

impl From<Vec<FileChange>> for FileChanges {
    fn from(files: Vec<FileChange>) -> Self {
        Self { file_count: files.len(), parts: vec![Part::Resident(files)], spool: None }
    }
}

impl Serialize for FileChanges {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.file_count))?;
        for part in &self.parts {
            let files = match part {
                Part::Resident(files) => files,
                &Part::Spooled { offset, byte_count } => {
                    &self.read_part(offset, byte_count).map_err(S::Error::custom)?
                }
            };
            files.iter().try_for_each(|file| sequence.serialize_element(file))?;
        }
        sequence.end()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::ChangeKind;

    #[test]
    fn spooled_files_are_serialized_in_their_order() {
        let create_file = |index: usize| FileChange {
            path: index.to_string(),
            kind: ChangeKind::Added,
            id: index.is_multiple_of(2).then(Default::default),
            copied_from: None,
        };
        let (directory, mut list) = (tempfile::tempdir().unwrap(), FileChanges::default());
        let expected = Vec::from_iter((0..4000).map(create_file));
        for batch in expected[..3500].chunks(700) {
            list.append_batch(batch.into(), directory.path()).unwrap();
        }
        list.append(expected[3500..].into());
        assert_eq!((list.len(), list.iterate_resident().count()), (4000, 1900));
        assert_eq!(serde_json::to_value(list).unwrap(), serde_json::to_value(expected).unwrap());
    }
}
