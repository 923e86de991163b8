//! The content cache that the workspaces of one user share.

use std::fs;

use crate::common::proxy::{Proxy, Verdict};
use crate::common::{DevCluster, create_content};
use crate::user::User;

/// Two sizes that are packed, one of a single chunk, and one of several chunks.
const SIZES: [usize; 4] = [30_000, 60_000, 300_000, 5 << 20];
/// Less than the smallest file.
const METADATA_BYTES_MAX: u64 = 20_000;

/// Returns the author of files of `SIZES`, and a user who has cloned them.
fn start_with_clone() -> (DevCluster, User, User) {
    let cluster = DevCluster::start(2, 1);
    let author = User::create_clone(&cluster, "a");
    for size in SIZES {
        author.write_file(&size.to_string(), create_content(size as u64, size));
    }
    author.run_json(&["save", "-m", "add"], 0);
    let first = User::create_clone(&cluster, "a");
    (cluster, author, first)
}

fn create_second_workspace(cluster: &DevCluster, first: &User) -> User {
    let mut second = User::new(cluster, "a");
    second.cache_directory = first.cache_directory.clone();
    second
}

#[test]
fn a_second_workspace_downloads_only_what_is_damaged() {
    let (cluster, author, first) = start_with_clone();
    let proxy = Proxy::start(&cluster.get_urls("a"), |_| Verdict::Forward);
    let count_clone_bytes = || {
        let second = create_second_workspace(&cluster, &first).use_proxy(&proxy);
        second.run_json(&["clone", "game", "."], 0);
        assert!(second.take_snapshot() == author.take_snapshot());
        // A write in place must not reach the cache.
        SIZES.iter().for_each(|size| fs::write(second.root.join(size.to_string()), "x").unwrap());
        proxy.take_byte_count()
    };
    assert!((0..2).all(|_| count_clone_bytes() < METADATA_BYTES_MAX));
    first.damage_cache();
    assert!(count_clone_bytes() > SIZES.iter().sum::<usize>() as u64);
    assert!(count_clone_bytes() < METADATA_BYTES_MAX);
}

#[test]
fn a_sync_back_starts_from_a_cached_ancestor() {
    let cluster = DevCluster::start(2, 1);
    let (author, mut content) = (User::create_clone(&cluster, "a"), create_content(1, 5 << 20));
    let mut versions = Vec::new();
    // Only a delta from the last version is long.
    for (seed, length) in [(2, 100), (3, 100), (4, 100), (5, 100), (6, 1 << 20)] {
        content[..length].copy_from_slice(&create_content(seed, length));
        author.save_file("level", &content, 0);
        versions.push(content.clone());
    }
    let proxy = Proxy::start(&cluster.get_urls("a"), |_| Verdict::Forward);
    let bisector = User::new(&cluster, "a").use_proxy(&proxy);
    bisector.run_json(&["clone", "game", ".", "--change", "2"], 0);
    let count_sync_bytes = |number: usize| {
        proxy.take_byte_count();
        bisector.run_json(&["sync", "--change", &number.to_string()], 0);
        assert!(fs::read(bisector.root.join("level")).unwrap() == versions[number - 1]);
        proxy.take_byte_count()
    };
    count_sync_bytes(5);
    assert!(count_sync_bytes(4) < METADATA_BYTES_MAX);
    count_sync_bytes(5);
    assert!(count_sync_bytes(1) > 1 << 20);
    bisector.damage_cache();
    count_sync_bytes(5);
    count_sync_bytes(3);
}

#[test]
fn a_purged_or_unreadable_version_is_not_served() {
    let (cluster, author, first) = start_with_clone();
    let token = author.create_token(&["--read=game/"]);
    let revoked = first.use_token(&token);
    for size in [SIZES[0], SIZES[3]] {
        author.run_json(&["purge", &format!("game/{size}"), "--yes"], 0);
    }
    let second = create_second_workspace(&cluster, &first);
    second.create_command(&["clone", "game", "."]).output().unwrap();
    assert_eq!(Vec::from_iter(second.take_snapshot().into_keys()), ["300000", "60000"]);

    author.run_json(&["token", "revoke", "--user", "ada"], 0);
    fs::remove_file(first.root.join("300000")).unwrap();
    assert!(!revoked.create_command(&["revert", "300000"]).output().unwrap().status.success());
    assert!(!first.root.join("300000").exists());
    first.run_json(&["revert", "300000"], 0);
    assert!(first.root.join("300000").exists());
}

#[cfg(target_os = "linux")]
#[test]
fn a_full_volume_fails_no_clone_that_would_fit_without_the_cache() {
    let (_cluster, author, first) = start_with_clone();
    // A download needs space for its encoding too, so the cache must have more than the tree.
    author.save_file("extra", create_content(2, 6 << 20), 0);
    author.run_json(&["rm", "extra"], 0);
    author.run_json(&["save", "-m", "remove"], 0);
    let directory = tempfile::tempdir().unwrap();
    let script = format!(
        r#"cd {directory:?}; mkdir volume; mount -t tmpfs -o size=300m none volume
        export DELTASTORE_CACHE_DIR=$PWD/volume/cache
        clone() {{ "$0" clone game $1; diff -r -x .deltastore $1 {expected:?}; rm -r $1; }}
        fill() {{ head -c 300m /dev/zero > volume/filler || truncate -s -$1 volume/filler; }}
        count_kilobytes() {{ du -sk volume/cache | cut -f 1; }}
        "$0" clone game volume/first --change 2; rm -r volume/first
        test $(count_kilobytes) -gt 11000
        fill 2m; clone volume/second; test $(count_kilobytes) -lt 100
        fill 0; clone outside"#,
        directory = directory.path(),
        expected = author.root,
    );
    let wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-exc", &script];
    let output = crate::unix::run_wrapped(&first, &wrapper, &[]);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn an_unusable_directory_fails_no_command_and_old_copies_are_removed() {
    let (_cluster, author, mut first) = start_with_clone();
    first.cache_directory = first.root.join("30000/cache");
    let old_copies = ["bases", "replaced"].map(|name| format!(".deltastore/cache/{name}/1"));
    old_copies.iter().for_each(|path| first.write_file(path, "old"));
    author.save_file("new", create_content(1, 300_000), 0);
    first.run_json(&["sync"], 0);
    assert!(first.take_snapshot() == author.take_snapshot());
    assert!(old_copies.iter().all(|path| !first.root.join(path).exists()));
}
