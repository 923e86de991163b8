//! Edits of compressed files, which travel as token deltas.

use std::fs;

use crate::common::proxy::{Proxy, Verdict};
use crate::common::{DevCluster, create_content};
use crate::user::User;

/// Returns a zlib stream with `edit_count` more bytes near its start, and in every 50 kB after that.
fn create_version(plain_length: usize, edit_count: usize) -> Vec<u8> {
    let plain = Vec::from_iter(create_content(1, plain_length).iter().map(|byte| byte % 100));
    let plain = Vec::from_iter(plain.chunks(50_000)).join(&vec![200; edit_count][..]);
    miniz_oxide::deflate::compress_to_vec_zlib(&plain, 6)
}

#[test]
fn saves_and_syncs_of_a_compressed_file_move_little_of_it() {
    let cluster = DevCluster::start(2, 1);
    let proxies =
        ["a", "b"].map(|site| Proxy::start(&cluster.get_urls(site), |_| Verdict::Forward));
    let author = User::create_clone(&cluster, "a").use_proxy(&proxies[0]);
    let reader = User::create_clone(&cluster, "b").use_proxy(&proxies[1]);
    let exchange_version = |path: &str, content: Vec<u8>| {
        author.save_file(path, &content, 0);
        reader.run_text(&["sync"], 0);
        assert!(fs::read(reader.root.join(path)).unwrap() == content);
        proxies.each_ref().map(|proxy| proxy.take_byte_count() < content.len() as u64 / 4)
    };
    // A sync reads a small file in a batch, and a large one alone.
    for (path, plain_length) in [("small", 600_000), ("large", 6_000_000)] {
        let exchange_edit =
            |edit_count| exchange_version(path, create_version(plain_length, edit_count));
        let expected = [[false, false], [true, true], [true, true]];
        assert_eq!([0, 1, 2].map(exchange_edit), expected);
        // A base of the right length with other streams gives a delta that the node refuses.
        let base = create_version(plain_length, 2);
        let mut other = create_version(plain_length, 7);
        other.resize(base.len(), 0);
        let cache = deltastore_client::ContentCache::new(&author.cache_directory, 0);
        let hash = deltastore_model::ContentHash::compute(&base);
        let file = cache.find_file(deltastore_model::Content { hash, size: base.len() as u64 });
        fs::write(file.unwrap(), other).unwrap();
        assert_eq!([3, 4].map(exchange_edit), [[false, true], [true, true]]);
    }
}

#[test]
fn the_first_edit_after_a_clone_is_a_token_delta() {
    let cluster = DevCluster::start(2, 1);
    let proxy = Proxy::start(&cluster.get_urls("b"), |_| Verdict::Forward);
    User::create_clone(&cluster, "a").save_file("large", create_version(6_000_000, 0), 0);
    let editor = User::create_clone(&cluster, "b").use_proxy(&proxy);
    editor.save_file("large", create_version(6_000_000, 1), 0);
    let byte_count = proxy.take_byte_count();
    assert!(byte_count < 1_000_000, "byte_count={byte_count}");
    assert!(User::create_clone(&cluster, "a").take_snapshot() == editor.take_snapshot());
}

#[test]
fn the_first_edit_of_new_files_of_one_change_is_a_token_delta() {
    let cluster = DevCluster::start(2, 1);
    let proxy = Proxy::start(&cluster.get_urls("a"), |_| Verdict::Forward);
    let author = User::create_clone(&cluster, "a").use_proxy(&proxy);
    let byte_counts = [0, 1].map(|edit_count| {
        author.write_file("other", [edit_count as u8]);
        author.write_file("large", create_version(6_000_000, edit_count));
        author.run_text(&["save", "-m", "edit"], 0);
        proxy.take_byte_count()
    });
    assert!(byte_counts[1] < byte_counts[0] / 4, "byte_counts={byte_counts:?}");
    assert!(User::create_clone(&cluster, "b").take_snapshot() == author.take_snapshot());
}

#[test]
fn a_save_succeeds_while_its_cache_is_deleted() {
    let cluster = DevCluster::start(2, 1);
    let author = User::create_clone(&cluster, "a");
    let directories = [author.root.join(".deltastore/cache"), author.cache_directory.clone()];
    let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
        if !line.starts_with("GET") {
            directories.iter().for_each(|directory| _ = fs::remove_dir_all(directory));
        }
        Verdict::Forward
    });
    for (edit_count, user) in [&author, &author, &author.use_proxy(&proxy)].into_iter().enumerate()
    {
        user.save_file("large", create_version(6_000_000, edit_count), 0);
    }
    assert!(User::create_clone(&cluster, "b").take_snapshot() == author.take_snapshot());
}
