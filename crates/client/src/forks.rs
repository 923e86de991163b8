//! The fork ids that replies have named. Every request repeats them, so that a second cluster with
//! the same past refuses it. A directory keeps them for later processes, as names of empty files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use deltastore_model::{FORK_MESSAGE, ForkId};
use parking_lot::RwLock;

use crate::Error;

/// The newest ids of a directory that are read, which bounds the header.
const STORED_ID_COUNT_MAX: usize = 32;

#[derive(Default)]
struct State {
    ids: BTreeSet<ForkId>,
    /// With the ids that each holds.
    directories: BTreeMap<PathBuf, BTreeSet<ForkId>>,
}

#[derive(Default)]
pub(crate) struct Forks(RwLock<State>);

fn read_ids(directory: &Path) -> BTreeSet<ForkId> {
    let parse_entry = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        let id: ForkId = entry.file_name().to_str()?.parse().ok()?;
        Some((entry.metadata().ok()?.modified().ok()?, id))
    };
    let entries = fs::read_dir(directory).into_iter().flatten().filter_map(parse_entry);
    let ids = BTreeSet::from_iter(entries).into_iter().rev().map(|(_, id)| id);
    ids.take(STORED_ID_COUNT_MAX).collect()
}

impl Forks {
    pub fn add_directory(&self, directory: &Path) {
        let (ids, mut state) = (read_ids(directory), self.0.write());
        state.ids.extend(&ids);
        state.directories.insert(directory.into(), ids);
    }

    /// Returns the value of a request's header, if it needs one.
    pub fn format_header(&self) -> Option<String> {
        let ids = Vec::from_iter(self.0.read().ids.iter().map(ForkId::to_string));
        (!ids.is_empty()).then(|| ids.join(","))
    }

    pub fn record_id(&self, id: ForkId) {
        let State { ids, directories } = &mut *self.0.write();
        ids.insert(id);
        for (directory, stored_ids) in directories {
            if stored_ids.insert(id) {
                // The request has had its effect, so a read-only directory must not fail it.
                let _ = fs::create_dir_all(directory)
                    .and_then(|()| fs::File::create(directory.join(id.to_string())));
            }
        }
    }

    /// Adds to a refusal because of a fork id the files that hold it.
    pub fn add_remedy(&self, mut error: Error) -> Error {
        if let Error::Api(deltastore_model::Error { message, .. }) = &mut error
            && message.starts_with(FORK_MESSAGE)
        {
            let mut files = Vec::new();
            for (directory, ids) in &self.0.read().directories {
                let names = ids.iter().map(ForkId::to_string).filter(|name| message.contains(name));
                files.extend(names.map(|name| format!("file={:?}", directory.join(name))));
            }
            *message += &match files.is_empty() {
                true => ": create a new client".into(),
                false => format!(": delete {}", files.join(" and ")),
            };
        }
        error
    }
}
