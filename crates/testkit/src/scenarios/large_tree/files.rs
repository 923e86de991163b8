//! The files of the tree, in the layout of Unreal's one file per actor, and the check of a listing.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use deltastore_client::{
    Client, ListedFile, Progress, SaveEntry, SaveRequest, SaveSource, Upload, UploadInput, Version,
};
use deltastore_model::{ContentHash, CopySource, FilePath, VersionId};

pub const PREFIX: &str = "game/main/";
/// Has the files that change during a measurement. No check counts them.
pub const ARTIST_PREFIX: &str = "game/main/Artists/";
const TOP_DIRECTORY_COUNT: usize = 10;
/// The limit of a change.
const CHANGE_ENTRY_COUNT: usize = 100_000;

fn create_path(top_directory: &str, index: usize) -> Result<FilePath> {
    let hash = blake3::hash(&index.to_le_bytes());
    let to_character = |byte: &u8| b"ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"[usize::from(byte % 32)];
    let name = String::from_utf8(hash.as_bytes().iter().map(to_character).collect())?;
    let (world, first, second) = (index % TOP_DIRECTORY_COUNT, &name[..1], &name[1..2]);
    let directory = format!("{top_directory}{world}/__ExternalActors__/Maps/{first}/{second}");
    Ok(FilePath::parse(&format!("{PREFIX}{directory}/{}.uasset", &name[2..24]))?)
}

/// Returns an upload of about 700 bytes, of which 256 are incompressible and the same in each revision.
pub fn create_upload(path: FilePath, index: usize, parent: Option<VersionId>) -> SaveEntry {
    let mut payload = [0; 256];
    blake3::Hasher::new().update(&index.to_be_bytes()).finalize_xof().fill(&mut payload);
    let header = format!("\0actor {index} revision {}\n", u8::from(parent.is_some()));
    let content = [header.as_bytes(), &payload, &b"/Script/Engine.Actor\0".repeat(20)].concat();
    let (expected_hash, input) =
        (ContentHash::compute(&content), UploadInput::Bytes(content.into()));
    let upload =
        Upload { input, base: None, copied_from: None, expected_hash: Some(expected_hash) };
    create_entry(path, parent, SaveSource::Upload(upload))
}

fn create_entry(path: FilePath, parent: Option<VersionId>, source: SaveSource) -> SaveEntry {
    let (parents, attributes) = (Vec::from_iter(parent), BTreeMap::new());
    SaveEntry { path, parents, attributes, source, origin: None }
}

pub async fn save_entries(client: &Client, entries: Vec<SaveEntry>) -> Result<Vec<Version>> {
    let (idempotency_key, message) = (String::new(), "Edit the actors".into());
    let request = SaveRequest { idempotency_key, message, author: None, time: None, entries };
    let saved = client.save_change(request, &Progress::default()).await?;
    Ok(saved.into_iter().map(|saved| saved.version).collect())
}

/// Summarizes a set of versions, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checksum {
    pub file_count: usize,
    sum: u64,
}

impl Checksum {
    fn compute_term(head: &Version) -> u64 {
        let hash = head.hash.unwrap_or_default().0;
        let words =
            [&head.id.0[..], &hash].map(|id| u64::from_le_bytes(id[..8].try_into().unwrap()));
        (words[0] ^ words[1]).wrapping_mul(head.path.as_str().bytes().map(u64::from).sum())
    }

    pub fn add_files(mut self, files: &[ListedFile]) -> Self {
        for file in files.iter().filter(|file| !file.path.as_str().starts_with(ARTIST_PREFIX)) {
            self.file_count += 1;
            self.sum = file.heads.iter().map(Self::compute_term).fold(self.sum, u64::wrapping_add);
        }
        self
    }

    pub fn check_equal(self, expected: Self) -> Result<()> {
        ensure!(self == expected, "a listing has {self:?}, expected {expected:?}");
        Ok(())
    }
}

/// The id and the term of the checksum of each file's head, by its index.
#[derive(Default)]
pub struct SavedTree(Vec<(VersionId, u64)>);

impl SavedTree {
    pub fn compute_checksum(&self) -> Checksum {
        let sum = self.0.iter().map(|(_, term)| *term).fold(0, u64::wrapping_add);
        Checksum { file_count: self.0.len(), sum }
    }

    pub fn get_file_count(&self) -> usize {
        self.0.len()
    }

    pub fn get_path(&self, index: usize) -> Result<FilePath> {
        create_path("World", index)
    }

    /// Saves the next version of each of `indexes`, which are ascending.
    pub async fn save_files(
        &mut self,
        client: &Client,
        indexes: impl Iterator<Item = usize>,
    ) -> Result<()> {
        for indexes in Vec::from_iter(indexes).chunks(CHANGE_ENTRY_COUNT) {
            let create_entry = |&index: &usize| {
                let parent = self.0.get(index).map(|(id, _)| *id);
                Ok(create_upload(self.get_path(index)?, index, parent))
            };
            let entries = indexes.iter().map(create_entry).collect::<Result<_>>()?;
            self.0.resize(self.0.len().max(indexes[indexes.len() - 1] + 1), Default::default());
            for (&index, head) in indexes.iter().zip(save_entries(client, entries).await?) {
                self.0[index] = (head.id, Checksum::compute_term(&head));
            }
        }
        Ok(())
    }

    /// Renames up to `CHANGE_ENTRY_COUNT` files of one top directory, in changes of the largest size.
    pub async fn rename_directory(&mut self, client: &Client) -> Result<usize> {
        let indexes = (3..self.0.len()).step_by(TOP_DIRECTORY_COUNT).take(CHANGE_ENTRY_COUNT);
        let indexes = Vec::from_iter(indexes);
        for indexes in indexes.chunks(CHANGE_ENTRY_COUNT / 2) {
            let mut entries = Vec::new();
            for &index in indexes {
                let (path, id) = (self.get_path(index)?, self.0[index].0);
                let source = SaveSource::Copy(CopySource { path: path.clone(), id });
                entries.push(create_entry(create_path("Renamed", index)?, None, source));
                entries.push(create_entry(path, Some(id), SaveSource::Deletion));
            }
            for (&index, pair) in indexes.iter().zip(save_entries(client, entries).await?.chunks(2))
            {
                self.0[index] = (pair[0].id, Checksum::compute_term(&pair[0]));
            }
        }
        Ok(indexes.len())
    }
}
