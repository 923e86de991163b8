//! Tells whether the files of a directory may spell its name differently, without reading them.
//!
//! The index has each spelling that a stored path or a destination has ever given a directory. A key
//! has the whole spelled path, so its presence implies that of the keys of the directories above it.

use std::collections::BTreeSet;

use deltastore_model::FilePath;

use super::files::File;
use super::keys;
use super::tables::Tables;
use crate::Result;
use crate::index::{IndexBatch, IndexBytes};

/// A directory with this many spelled paths is assumed to have several names.
const SPELLING_COUNT_MAX: usize = 64;

fn create_key(folded_directory: &[u8], directory: &str) -> IndexBytes {
    let mut key = keys::create_path_key(keys::SPELLING_TABLE, folded_directory);
    key.push(0);
    key.extend_from_slice(directory.as_bytes());
    key
}

/// Returns the paths of the directories above `path`, the nearest first.
fn list_directories(path: &str) -> impl Iterator<Item = &str> {
    path.rmatch_indices('/').map(|(end, _)| &path[..end])
}

/// The keys that one change or branch adds.
#[derive(Default)]
pub(super) struct NewSpellings {
    keys: BTreeSet<IndexBytes>,
    /// The directory of the last added file.
    last_directory: String,
}

impl NewSpellings {
    /// Takes pairs of a folded and a spelled path, each the parent of the one before.
    fn add_directories<'a>(
        &mut self,
        tables: &Tables,
        directories: impl Iterator<Item = (&'a str, &'a str)>,
    ) -> Result<()> {
        for (folded_directory, directory) in directories {
            let key = create_key(folded_directory.as_bytes(), directory);
            if self.keys.contains(&key) || tables.index.get(&key)?.is_some() {
                break;
            }
            self.keys.insert(key);
        }
        Ok(())
    }

    pub fn add_file(&mut self, tables: &Tables, path: &FilePath) -> Result<()> {
        let directory = list_directories(path.as_str()).next().unwrap_or_default();
        if directory == self.last_directory {
            return Ok(());
        }
        directory.clone_into(&mut self.last_directory);
        let directories = list_directories(path.get_folded()).zip(list_directories(path.as_str()));
        self.add_directories(tables, directories)
    }

    pub fn add_destination(&mut self, tables: &Tables, destination: &FilePath) -> Result<()> {
        self.add_file(tables, destination)?;
        self.add_directories(tables, [(destination.get_folded(), destination.as_str())].into_iter())
    }

    pub fn put_keys(&self, batch: &mut IndexBatch) {
        self.keys.iter().for_each(|key| batch.put(key, &[]));
    }
}

impl Tables {
    /// Returns false if all files of every tree give one name to `folded_directory`, which has no
    /// trailing `/` and is above `file`.
    pub(super) fn has_mixed_spellings(&self, folded_directory: &str, file: &File) -> Result<bool> {
        let (path, mut names) = (folded_directory.as_bytes(), BTreeSet::new());
        // An inherited path has the source's spelling only below the destination.
        let layers = file.get_layers().iter().filter(|layer| layer.prefix_length <= path.len());
        for path in layers.map(|layer| layer.map_path(path)).chain([path.to_vec()]) {
            let prefix = create_key(&path, "");
            let rows = self.index.scan_prefix(&prefix, SPELLING_COUNT_MAX)?;
            let get_name = |key: &[u8]| key.rsplit(|&byte| byte == b'/').next().map(<[u8]>::to_vec);
            names.extend(rows.iter().filter_map(|(key, _)| get_name(&key[prefix.len()..])));
            if names.len() > 1 || rows.len() == SPELLING_COUNT_MAX {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
