//! Recognizes a content disk, and whether its index in the data directory belongs to its log.
//!
//! These facts are in the names of empty files, which change atomically and fit on a full disk:
//!
//! ```text
//! deltastore.<node>.<cluster>.<disk id>.<session>.label    on the content disk
//! index<disk id>.<session>.session                         in the data directory
//! <cluster>.former-keys                                    in the data directory
//! ```

use std::collections::BTreeSet;
use std::io;

use deltastore_model::Name;
use deltastore_runtime::Disk;

/// Created by an operator, it makes a node take the directory whatever else it holds.
const BLANK_LABEL_NAME: &str = "deltastore.label";
const INDEX_PREFIX: &str = "index";

/// Returns whether `file_name` marks its directory as a content disk.
pub fn is_disk_label(file_name: &str) -> bool {
    file_name.starts_with("deltastore.") && file_name.ends_with(".label")
}

/// Returns the name of the file by which a data directory says that its cluster had `cluster_id`
/// before the keys were replaced.
pub(crate) fn format_former_keys_name(cluster_id: u64) -> String {
    format!("{cluster_id:016x}.former-keys")
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Label {
    pub node_name: Name,
    /// Derived from the cluster's secret.
    pub cluster_id: u64,
    pub disk_id: u64,
    /// Replaced each time that the disk is opened.
    pub session: u64,
}

impl Label {
    pub fn get_file_name(&self) -> String {
        let Self { node_name, cluster_id, disk_id, session } = self;
        format!("deltastore.{node_name}.{cluster_id:016x}.{disk_id:016x}.{session:016x}.label")
    }

    fn parse(file_name: &str) -> Option<Self> {
        let fields = file_name.strip_prefix("deltastore.")?.strip_suffix(".label")?;
        let mut fields = fields.rsplitn(4, '.');
        let mut parse_number = || u64::from_str_radix(fields.next()?, 16).ok();
        let (session, disk_id, cluster_id) = (parse_number()?, parse_number()?, parse_number()?);
        Some(Self { node_name: fields.next()?.into(), cluster_id, disk_id, session })
    }

    pub fn get_index_prefix(&self) -> String {
        format!("{INDEX_PREFIX}{:016x}", self.disk_id)
    }

    fn get_session_name(&self) -> String {
        format!("{}.{:016x}.session", self.get_index_prefix(), self.session)
    }

    /// Returns the label of `disk`, or `None` for a new disk. Fails if the disk does not belong to
    /// the node and the cluster of `self`.
    pub fn read_previous(&self, disk: &dyn Disk, data_disk: &dyn Disk) -> io::Result<Option<Self>> {
        let names = disk.list_files()?;
        if names.is_empty() || names.iter().any(|name| name == BLANK_LABEL_NAME) {
            return Ok(None);
        }
        let cause = match names.iter().find_map(|name| Self::parse(name)) {
            None => format!("it has file={} and no label that this release reads", names[0]),
            // The session recognizes a disk after the cluster's secret was replaced.
            Some(label) if label.is_current(data_disk)? => return Ok(Some(label)),
            Some(label)
                if label.cluster_id != self.cluster_id && !label.has_former_keys(data_disk)? =>
            {
                format!("it belongs to node={} of another cluster", label.node_name)
            }
            Some(label) if label.node_name != self.node_name => {
                format!("it belongs to node={}", label.node_name)
            }
            Some(label) => return Ok(Some(label)),
        };
        Err(io::Error::other(format!("{cause}; mount the right disk, or erase this one")))
    }

    fn has_former_keys(&self, data_disk: &dyn Disk) -> io::Result<bool> {
        Ok(data_disk.list_files()?.contains(&format_former_keys_name(self.cluster_id)))
    }

    fn is_current(&self, data_disk: &dyn Disk) -> io::Result<bool> {
        Ok(data_disk.list_files()?.contains(&self.get_session_name()))
    }

    /// Replaces `previous` with `self`. If either disk is from an earlier session, the index may
    /// describe another log, and is removed. A crash at any point keeps a matching index valid.
    pub fn begin_session(
        &self,
        previous: Option<&Self>,
        disk: &dyn Disk,
        data_disk: &dyn Disk,
    ) -> io::Result<()> {
        let (prefix, session_name) = (self.get_index_prefix(), self.get_session_name());
        if let Some(previous) = previous
            && !previous.is_current(data_disk)?
        {
            tracing::warn!(label = previous.get_file_name(), "rebuilding a stale or absent index");
            remove_files(data_disk, |name| name.starts_with(&prefix))?;
        }
        data_disk.open_file(&session_name)?;
        data_disk.sync_directory()?;
        let file_name = self.get_file_name();
        match previous {
            Some(previous) => disk.rename_file(&previous.get_file_name(), &file_name)?,
            None => {
                remove_files(disk, |name| is_disk_label(name) && name != BLANK_LABEL_NAME)?;
                disk.open_file(BLANK_LABEL_NAME)?;
                disk.rename_file(BLANK_LABEL_NAME, &file_name)?;
            }
        }
        disk.sync_directory()?;
        remove_files(data_disk, |name| {
            name.starts_with(&prefix) && name.ends_with(".session") && name != session_name
        })
    }
}

/// Returns the id of the content disk that a file of the data directory belongs to.
fn parse_index_owner(file_name: &str) -> Option<u64> {
    u64::from_str_radix(file_name.strip_prefix(INDEX_PREFIX)?.get(..16)?, 16).ok()
}

/// Removes those of `file_names` that belong to the index of a disk outside `disk_ids`.
pub(super) fn remove_other_indexes(
    data_disk: &dyn Disk,
    mut file_names: Vec<String>,
    disk_ids: &BTreeSet<u64>,
) -> io::Result<()> {
    file_names.retain(|name| parse_index_owner(name).is_some_and(|id| !disk_ids.contains(&id)));
    file_names.iter().try_for_each(|name| data_disk.remove_file(name))
}

fn remove_files(disk: &dyn Disk, is_selected: impl Fn(&str) -> bool) -> io::Result<()> {
    let names = disk.list_files()?;
    names.iter().filter(|name| is_selected(name)).try_for_each(|name| disk.remove_file(name))?;
    disk.sync_directory()
}

#[cfg(test)]
mod tests {
    use deltastore_runtime::MemoryDisk;

    use super::*;

    fn create_label(node_name: &str, cluster_id: u64, session: u64) -> Label {
        Label { node_name: node_name.into(), cluster_id, disk_id: 7, session }
    }

    fn open_disk(label: &Label, disk: &MemoryDisk, data_disk: &MemoryDisk) -> io::Result<()> {
        let (disk, data_disk) = (disk.mount(), data_disk.mount());
        let previous = label.read_previous(&*disk, &*data_disk)?;
        label.begin_session(previous.as_ref(), &*disk, &*data_disk)
    }

    const INDEX_FILE_NAME: &str = "index0000000000000007.manifest";

    fn create_disks(seed: u64) -> [MemoryDisk; 2] {
        let [disk, data_disk] = [seed, !seed].map(MemoryDisk::new);
        open_disk(&create_label("a1", 1, 1), &disk, &data_disk).unwrap();
        data_disk.mount().open_file(INDEX_FILE_NAME).unwrap();
        data_disk.mount().sync_directory().unwrap();
        [disk, data_disk]
    }

    #[test]
    fn foreign_disk_is_refused_unchanged_unless_it_has_a_blank_label() {
        let ([disk, data_disk], other_data_disk) = (create_disks(0), MemoryDisk::new(0));
        let expected = disk.take_snapshot();
        for (label, disk, cause) in [
            (create_label("a2", 1, 2), &disk, "belongs to node=a1;"),
            (create_label("a1", 2, 2), &disk, "of another cluster"),
            (create_label("a1", 1, 2), &data_disk, "no label"),
        ] {
            let error = open_disk(&label, disk, &other_data_disk).unwrap_err();
            assert!(error.to_string().contains(cause), "{error}");
        }
        assert_eq!(disk.take_snapshot(), expected);
        open_disk(&create_label("a1", 2, 2), &disk, &data_disk).expect("only the secret changed");
        disk.mount().open_file(BLANK_LABEL_NAME).unwrap();
        let label = create_label("a2", 3, 3);
        open_disk(&label, &disk, &other_data_disk).unwrap();
        assert_eq!(disk.mount().list_files().unwrap(), [label.get_file_name()]);
    }

    #[test]
    fn index_is_removed_if_either_disk_is_from_an_earlier_session() {
        for stale_index in 0..2 {
            let disks = create_disks(0);
            let snapshot = disks[stale_index].take_snapshot();
            open_disk(&create_label("a1", 1, 2), &disks[0], &disks[1]).unwrap();
            disks[stale_index].restore_snapshot(&snapshot);
            open_disk(&create_label("a1", 1, 3), &disks[0], &disks[1]).unwrap();
            assert!(!disks[1].take_snapshot().contains_key(INDEX_FILE_NAME));
        }
    }

    #[test]
    fn power_cut_during_a_new_session_keeps_the_index() {
        for seed in 0..200 {
            let disks = create_disks(seed);
            disks[seed as usize % 2].schedule_crash(seed / 2 % 5);
            let _ = open_disk(&create_label("a1", 1, 2), &disks[0], &disks[1]);
            disks.iter().for_each(MemoryDisk::crash);
            open_disk(&create_label("a1", 1, 3), &disks[0], &disks[1]).unwrap();
            assert!(disks[1].take_snapshot().contains_key(INDEX_FILE_NAME), "seed={seed}");
        }
    }
}
