//! The manifest, which says how much of the catalog the last complete run covers. It is stored
//! twice, with a checksum.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use deltastore_model::{ChangeNumber, ClosedTimes, ContentHash, HistoryId, Name, Partition};
use deltastore_runtime::Disk;
use deltastore_store::LogPosition;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// In the order in which they are read. They are written in the opposite order.
pub(crate) const MANIFEST_NAMES: [&str; 2] = ["backup.json", "backup.copy.json"];
pub(crate) const NEW_MANIFEST_NAME: &str = "backup.json.new";
const FORMAT_VERSION: u32 = 3;

/// The records that a complete run has copied, with all their contents.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    /// When the run began.
    pub time: Timestamp,
    pub position: LogPosition,
    /// The length of each partition's depot log at `position`.
    pub log_lengths: Vec<u64>,
    #[serde(default)]
    pub history_id: HistoryId,
    #[serde(default)]
    pub closed_times: BTreeMap<Partition, ClosedTimes>,
    /// The run lacks the saves that only these sites hold. Empty if it has every acknowledged save.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub missing_sites: BTreeSet<Name>,
    /// Whether the run read a site that has missed a restore.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_abandoned: bool,
    /// The highest number that each depot may give to the run's changes.
    /// Releases through 0.3.1 stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_numbers: Option<BTreeMap<String, ChangeNumber>>,
    /// The last number of each depot in the run's logs. Releases through 0.4.0 stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub logged_numbers: Option<BTreeMap<String, ChangeNumber>>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Manifest {
    format_version: u32,
    /// `None` until the first run is complete.
    pub snapshot: Option<Snapshot>,
    /// The hash of the JSON of `snapshot`. Format 1 has none.
    pub checksum: Option<ContentHash>,
}

fn compute_checksum(snapshot: &Option<Snapshot>) -> Result<ContentHash> {
    Ok(blake3::hash(&serde_json::to_vec(snapshot)?).into())
}

fn read_copy(path: &Path, name: &str) -> Result<Manifest> {
    #[derive(Deserialize)]
    struct Header {
        format_version: u32,
    }
    let file = path.join(name);
    let bytes = std::fs::read(&file)
        .with_context(|| format!("directory={path:?} holds no backup: cannot read {name}"))?;
    let describe_damage = || format!("file={file:?} is damaged");
    let Header { format_version } = serde_json::from_slice(&bytes).with_context(describe_damage)?;
    ensure!(
        (1..=FORMAT_VERSION).contains(&format_version),
        "file={file:?} has format_version={format_version}, and this release reads up to \
         {FORMAT_VERSION}"
    );
    let manifest: Manifest = serde_json::from_slice(&bytes).with_context(describe_damage)?;
    let expected = (format_version > 1).then_some(compute_checksum(&manifest.snapshot)?);
    ensure!(manifest.checksum == expected, describe_damage());
    Ok(manifest)
}

/// Returns the first intact copy.
pub(crate) fn read_manifest(path: &Path) -> Result<Manifest> {
    let [first, second] = MANIFEST_NAMES;
    read_copy(path, first).or_else(|error| read_copy(path, second).map_err(|_| error))
}

pub(crate) fn write_manifest(disk: &dyn Disk, snapshot: Option<Snapshot>) -> Result<()> {
    let checksum = Some(compute_checksum(&snapshot)?);
    let bytes =
        serde_json::to_vec(&Manifest { format_version: FORMAT_VERSION, snapshot, checksum })?;
    for name in MANIFEST_NAMES.into_iter().rev() {
        replace_file(disk, name, &bytes)?;
    }
    Ok(())
}

/// Gives the file `name` the content `bytes`, atomically and durably.
pub(crate) fn replace_file(disk: &dyn Disk, name: &str, bytes: &[u8]) -> Result<()> {
    let file = disk.open_file(NEW_MANIFEST_NAME)?;
    file.set_length(0)?;
    file.write_all_at(bytes, 0)?;
    file.sync()?;
    drop(file);
    disk.rename_file(NEW_MANIFEST_NAME, name)?;
    Ok(disk.sync_directory()?)
}

/// Replaces a damaged copy with the other one.
pub(crate) fn repair_manifest(path: &Path, disk: &dyn Disk) -> Result<()> {
    let manifest = read_manifest(path)?;
    let is_damaged = |name| read_copy(path, name).is_err();
    if manifest.checksum.is_some() && MANIFEST_NAMES.into_iter().any(is_damaged) {
        write_manifest(disk, manifest.snapshot)?;
    }
    Ok(())
}
