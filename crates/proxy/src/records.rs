//! One version for each cached content, by which a sweep asks the site about it.
//!
//! A sweep erases every content without a record. So the file, one JSON document a line, is never
//! synced, and its loss or damage only costs downloads.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use deltastore_model::{Content, ContentHash, FilePath, VersionId};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "records";

#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub path: FilePath,
    pub id: VersionId,
    pub content: Content,
    /// The purges in spite of which the site has allowed this version.
    pub purge_digest: Option<u128>,
}

pub struct Records {
    path: PathBuf,
    pub by_hash: HashMap<ContentHash, Record>,
    /// `None` until `rewrite_file` succeeds.
    file: Option<File>,
}

fn write_records<'a>(file: &File, records: impl Iterator<Item = &'a Record>) -> io::Result<()> {
    let mut writer = BufWriter::new(file);
    for record in records {
        serde_json::to_writer(&mut writer, record)?;
        writer.write_all(b"\n")?;
    }
    writer.flush()
}

impl Records {
    pub fn load(directory: &Path) -> Self {
        let path = directory.join(FILE_NAME);
        let lines =
            File::open(&path).into_iter().flat_map(|file| BufReader::new(file).split(b'\n'));
        let records = lines.map_while(Result::ok).flat_map(|line| serde_json::from_slice(&line));
        let by_hash = records.map(|record: Record| (record.content.hash, record)).collect();
        let mut records = Self { path, by_hash, file: None };
        records.rewrite_file();
        records
    }

    /// Adds those of `records` whose content has none.
    pub fn add_records(&mut self, mut records: Vec<Record>) {
        records.retain(|record| !self.by_hash.contains_key(&record.content.hash));
        self.file.take_if(|file| write_records(file, records.iter()).is_err());
        self.by_hash.extend(records.into_iter().map(|record| (record.content.hash, record)));
    }

    pub fn rewrite_file(&mut self) {
        let write_file = || {
            let directory = self.path.parent().expect("the file is in a directory");
            // With a fixed name, killed processes leave at most one.
            let _ = std::fs::remove_file(directory.join(".tmp"));
            let file =
                tempfile::Builder::new().prefix(".tmp").rand_bytes(0).tempfile_in(directory)?;
            write_records(file.as_file(), self.by_hash.values())?;
            io::Result::Ok(file.persist(&self.path)?)
        };
        let log_error = |error: &io::Error| {
            tracing::warn!(path = ?self.path, %error, "cannot write the records; a restart erases the contents that they lack");
        };
        self.file = write_file().inspect_err(log_error).ok();
    }
}
