//! Histories as first versions and deltas, which a generator replays without encoding anything.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use deltastore_delta::{
    Chain, EncodeOptions, Encoding, ReadAt, encode_delta, encode_snapshot, try_token_delta,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::workload::{FileSpec, Workload};

/// With histories of this length, one save in fifteen is a new file.
const VERSION_COUNT_MAX: usize = 15;
const SALT_BYTES: usize = 4096;
/// A salt would dominate a smaller file.
const SALTED_SIZE_MIN: usize = 64 * SALT_BYTES;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    output_directory: PathBuf,
    /// The histories: <source>/<file name>/<version index>
    #[arg(required = true)]
    directories: Vec<PathBuf>,
}

#[derive(Serialize, Deserialize)]
struct Description {
    name: String,
    /// The length of the suffix that makes the contents of each copy of this history distinct.
    /// Every delta copies it from its base, so the same deltas serve all copies.
    salt_bytes: usize,
    snapshot_bytes: u64,
    version_count: usize,
}

pub struct RecordedVersion {
    /// Has consumed the content without the salt.
    pub hasher: blake3::Hasher,
    /// Against the previous version; empty for the first.
    pub delta: Bytes,
    /// The bytes that a transfer of this version needs: of its delta, or else of its snapshot.
    pub encoded_bytes: u64,
}

pub struct History {
    pub name: String,
    pub versions: Vec<RecordedVersion>,
    salt_bytes: usize,
    first_content: Bytes,
}

/// Returns the target of `encoding`.
pub fn apply_encoding(encoding: &Bytes, base: Arc<Vec<u8>>) -> Result<Vec<u8>> {
    let link = Arc::new(Encoding::open(Arc::new(encoding.to_vec()))?);
    let chain = Chain::new(vec![link], Some(base))?;
    let mut target = vec![0; chain.get_target_size() as usize];
    chain.read_range(0, &mut target)?;
    Ok(target)
}

fn create_salt(salt_bytes: usize, salt_seed: u64) -> Vec<u8> {
    let mut salt = vec![0; salt_bytes];
    fastrand::Rng::with_seed(salt_seed).fill(&mut salt);
    salt
}

impl History {
    fn load(directory: &Path) -> Result<Self> {
        let read_file = |name: &str| {
            let path = directory.join(name);
            fs::read(&path).map(Bytes::from).with_context(|| format!("recording={path:?}"))
        };
        let Description { name, salt_bytes, snapshot_bytes, version_count } =
            serde_json::from_slice(&read_file("history.json")?)?;
        let first_content = read_file("0000")?;
        let mut history = Self { name, versions: Vec::new(), salt_bytes, first_content };
        let mut content = Arc::new(history.create_first_content(0));
        for index in 0..version_count {
            let (mut delta, mut encoded_bytes) = (Bytes::new(), snapshot_bytes);
            if index > 0 {
                delta = read_file(&format!("{index:04}.delta"))?;
                encoded_bytes = delta.len() as u64;
                content = Arc::new(apply_encoding(&delta, content)?);
            }
            let mut hasher = blake3::Hasher::new();
            hasher.update(&content[..content.len() - salt_bytes]);
            history.versions.push(RecordedVersion { hasher, delta, encoded_bytes });
        }
        Ok(history)
    }

    pub fn create_salt(&self, salt_seed: u64) -> Vec<u8> {
        create_salt(self.salt_bytes, salt_seed)
    }

    pub fn create_first_content(&self, salt_seed: u64) -> Vec<u8> {
        [&self.first_content[..], &self.create_salt(salt_seed)].concat()
    }

    pub fn get_size(&self, version_index: usize) -> u64 {
        self.versions[version_index].hasher.count() + self.salt_bytes as u64
    }
}

/// Loads the histories that `write_recording` wrote to `directory`.
pub fn load_recording(directory: &Path) -> Result<Vec<Arc<History>>> {
    let count =
        fs::read_dir(directory).with_context(|| format!("recording={directory:?}"))?.count();
    ensure!(count > 0, "recording={directory:?} is empty");
    let load_history = |index| History::load(&directory.join(format!("{index:04}"))).map(Arc::new);
    (0..count).into_par_iter().map(load_history).collect()
}

/// Returns a token delta if that is better, or else a plain delta.
fn encode_edit(base: Arc<dyn ReadAt>, target: Arc<dyn ReadAt>) -> Result<Bytes> {
    let (options, mut delta) = (EncodeOptions::default(), Vec::new());
    if !try_token_delta(&base, &target, None, &options, &mut delta)? {
        delta.clear();
        encode_delta(&base, &target, &options, &mut delta)?;
    }
    Ok(delta.into())
}

/// Returns the deltas of `file`, or `None` if one of them does not copy the salt from its base.
fn encode_edits(file: &FileSpec, salt_bytes: usize) -> Result<Option<Vec<Bytes>>> {
    let read_salted = |index: usize, salt_seed| {
        let mut content = fs::read(&file.recorded_versions[index])?;
        content.extend(create_salt(salt_bytes, salt_seed));
        anyhow::Ok(Arc::new(content))
    };
    let mut deltas = Vec::new();
    for index in 1..file.version_count.min(VERSION_COUNT_MAX) {
        let delta = encode_edit(read_salted(index - 1, 0)?, read_salted(index, 0)?)?;
        if apply_encoding(&delta, read_salted(index - 1, 1)?)? != *read_salted(index, 1)? {
            return Ok(None);
        }
        deltas.push(delta);
    }
    Ok(Some(deltas))
}

fn write_history(file: &FileSpec, directory: &Path) -> Result<()> {
    let salted_deltas = match file.size >= SALTED_SIZE_MIN {
        true => encode_edits(file, SALT_BYTES)?,
        false => None,
    };
    let (salt_bytes, deltas) = match salted_deltas {
        Some(deltas) => (SALT_BYTES, deltas),
        None => (0, encode_edits(file, 0)?.context("a delta does not rebuild its target")?),
    };
    fs::create_dir(directory)?;
    let content = fs::read(&file.recorded_versions[0])?;
    let snapshot = encode_snapshot(&content, &EncodeOptions::default(), &mut std::io::sink())?;
    fs::write(directory.join("0000"), content)?;
    for (index, delta) in deltas.iter().enumerate() {
        fs::write(directory.join(format!("{:04}.delta", index + 1)), delta)?;
    }
    let description = Description {
        name: file.name.clone(),
        salt_bytes,
        snapshot_bytes: snapshot.encoded_bytes,
        version_count: deltas.len() + 1,
    };
    Ok(fs::write(directory.join("history.json"), serde_json::to_vec(&description)?)?)
}

pub fn write_recording(arguments: &Arguments) -> Result<()> {
    let mut files = Vec::new();
    for directory in &arguments.directories {
        files.extend(Workload::load_corpus(directory)?.files);
    }
    let output_directory = &arguments.output_directory;
    fs::create_dir(output_directory).with_context(|| format!("output={output_directory:?}"))?;
    files.par_iter().enumerate().try_for_each(|(index, file)| {
        write_history(file, &output_directory.join(format!("{index:04}")))
            .with_context(|| format!("history={}", file.name))
    })
}
