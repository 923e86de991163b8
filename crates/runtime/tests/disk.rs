//! The contract of `Disk`, and the faults of `MemoryDisk`.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;

use deltastore_runtime::{DiskFile, MemoryDisk, SystemDisk};

fn read_file(file: &dyn DiskFile) -> Vec<u8> {
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    bytes
}

fn read_log(disk: &MemoryDisk) -> Vec<u8> {
    read_file(&*disk.mount().open_file("log").unwrap())
}

/// Returns a disk whose file `log` durably holds `synced`.
fn create_log(seed: u64) -> (MemoryDisk, Arc<dyn DiskFile>) {
    let disk = MemoryDisk::new(seed);
    let file = disk.mount().open_file("log").unwrap();
    file.write_all_at(b"synced", 0).unwrap();
    file.sync().unwrap();
    disk.mount().sync_directory().unwrap();
    (disk, file)
}

#[test]
fn both_disks_follow_the_same_contract() {
    let directory = tempfile::tempdir().unwrap();
    let system_disk = SystemDisk::open(directory.path().join("node/data")).unwrap();
    for disk in [Arc::new(system_disk), MemoryDisk::new(0).mount()] {
        let file = disk.open_file("b").unwrap();
        file.write_all_at(b"xyz", 2).unwrap();
        file.set_length(4).unwrap();
        file.sync().unwrap();
        assert_eq!(
            file.read_exact_at(&mut [0; 2], 3).unwrap_err().kind(),
            ErrorKind::UnexpectedEof
        );
        let _temporary = disk.create_temporary_file().unwrap();
        disk.open_file("a").unwrap();
        assert_eq!(disk.list_files().unwrap(), ["a", "b"]);
        disk.rename_file("b", "a").unwrap();
        disk.sync_directory().unwrap();
        assert_eq!(read_file(&*disk.open_file("a").unwrap()), b"\0\0xy");
        disk.remove_file("a").unwrap();
        assert_eq!(disk.remove_file("a").unwrap_err().kind(), ErrorKind::NotFound);
        assert_eq!(read_file(&*file), b"\0\0xy");
        assert!(disk.get_free_bytes().unwrap() > 0);

        assert_eq!(disk.open_existing_file("d/e/c").err().unwrap().kind(), ErrorKind::NotFound);
        assert!(disk.list_directory("d/e/").unwrap().is_empty());
        disk.open_file("c").unwrap().write_all_at(b"moved", 0).unwrap();
        disk.rename_file("c", "d/e/c").unwrap();
        assert_eq!(disk.list_directory("d/e/").unwrap(), ["c"]);
        assert!(disk.list_files().unwrap().is_empty());
        assert_eq!(read_file(&*disk.open_existing_file("d/e/c").unwrap()), b"moved");
        disk.remove_file("d/e/c").unwrap();
    }
}

#[test]
fn directory_lock_excludes_a_second_node() {
    let directory = tempfile::tempdir().unwrap();
    let first = SystemDisk::open(directory.path()).unwrap();
    assert_eq!(SystemDisk::open(directory.path()).err().unwrap().kind(), ErrorKind::ResourceBusy);
    drop(first);
    SystemDisk::open(directory.path()).unwrap();
}

#[test]
fn crash_keeps_synced_bytes_and_drops_or_tears_the_rest() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..100 {
        let (disk, file) = create_log(seed);
        file.write_all_at(&[1; 2000], 6).unwrap();
        disk.mount().open_file("unsynced").unwrap();
        disk.crash();
        assert!(file.get_length().is_err());
        let bytes = read_log(&disk);
        assert!(bytes.starts_with(b"synced"));
        outcomes.insert(match bytes.len() {
            _ if bytes.contains(&0) => "hole",
            6 => "dropped",
            2006 => "kept",
            _ => "torn",
        });
        outcomes.insert(["unlinked", "linked"][disk.mount().list_files().unwrap().len() - 1]);
    }
    assert_eq!(outcomes.len(), 6, "{outcomes:?}");
}

#[test]
fn later_sync_does_not_persist_the_writes_of_a_failed_sync() {
    let (disk, file) = create_log(1);
    file.write_all_at(&[1; 20_000], 6).unwrap();
    disk.fail_syncs(1);
    assert!(file.sync().is_err());
    file.sync().unwrap();
    assert!(!read_log(&disk).contains(&0));
    disk.evict_cache();
    assert!(read_log(&disk).contains(&0));
}

#[test]
fn full_disk_accepts_a_partial_write() {
    let (disk, file) = create_log(0);
    disk.set_capacity(Some(8));
    assert_eq!(file.write_all_at(b"1234", 6).unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!(read_log(&disk), b"synced12");
}

#[test]
fn snapshot_undoes_flips_and_erasure() {
    let (disk, file) = create_log(0);
    let snapshot = disk.take_snapshot();
    disk.flip_random_byte(|_| true).unwrap();
    assert_ne!(read_file(&*file), b"synced");
    disk.erase();
    assert!(disk.mount().list_files().unwrap().is_empty());
    disk.restore_snapshot(&snapshot);
    assert_eq!(read_log(&disk), b"synced");
}

#[test]
fn scheduled_crash_fails_the_chosen_operation() {
    let (disk, file) = create_log(0);
    disk.schedule_crash(1);
    file.write_all_at(b"x", 6).unwrap();
    assert!(file.sync().is_err());
    assert_eq!(disk.get_crash_count(), 1);
}

#[cfg(unix)]
#[test]
fn new_and_existing_data_is_private_to_its_user() {
    use std::os::unix::fs::PermissionsExt;

    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("node/data");
    let get_mode = |name| path.join(name).metadata().unwrap().permissions().mode() & 0o7777;
    let open_log = || deltastore_runtime::Disk::open_file(&SystemDisk::open(&path)?, "log");
    open_log().unwrap();
    assert_eq!([".", "LOCK", "log"].map(get_mode), [0o700, 0o600, 0o600]);
    // A directory with the sticky bit, such as /tmp, is shared on purpose.
    for (mode, expected_mode) in [(0o755, 0o700), (0o1777, 0o1777)] {
        std::fs::set_permissions(&path, PermissionsExt::from_mode(mode)).unwrap();
        open_log().unwrap();
        assert_eq!(get_mode("."), expected_mode);
    }
}

#[cfg(unix)]
#[test]
fn error_names_a_dangling_link_or_a_file_in_the_data_directory_path() {
    let parent = tempfile::tempdir().unwrap();
    let [link, file, target] = ["link", "file", "unmounted"].map(|name| parent.path().join(name));
    std::os::unix::fs::symlink(&target, &link).unwrap();
    std::fs::write(&file, "").unwrap();
    let link_cause = format!("{} is a symbolic link to {}", link.display(), target.display());
    for (path, cause) in [(&link, link_cause), (&file, format!("{} is a file", file.display()))] {
        for path in [path.clone(), path.join("data")] {
            let message = SystemDisk::open(path).err().unwrap().to_string();
            assert!(message.contains(&cause), "{message}");
        }
    }
    assert!(!target.exists());
}

#[cfg(target_os = "linux")]
#[test]
fn files_stay_in_the_opened_directory_after_its_path_was_taken_over() {
    use deltastore_runtime::Disk;

    let parent = tempfile::tempdir().unwrap();
    let [path, moved_path] = ["data", "moved"].map(|name| parent.path().join(name));
    let disk = SystemDisk::open(&path).unwrap();
    disk.check_identity().unwrap();
    std::fs::rename(&path, &moved_path).unwrap();
    let other_disk = SystemDisk::open(&path).unwrap();
    disk.open_file("part").unwrap();
    disk.rename_file("part", "large").unwrap();
    assert!(moved_path.join("large").exists());
    assert!(other_disk.list_files().unwrap().is_empty());
    assert_eq!(disk.check_identity().unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(disk.get_new_file_bytes().unwrap_err().kind(), ErrorKind::NotFound);
}
