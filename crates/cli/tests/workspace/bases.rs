//! Save As, and the copies and moves that other programs make.

use std::fs;

use deltastore_model::{
    Change, ChangeHeader, Content, ContentHash, Entry, FilePath, IdempotencyKey,
};
use serde_json::Value;

use crate::common::proxy::{Proxy, Verdict};
use crate::common::{DevCluster, create_content};
use crate::user::{User, list_fields, start_pair};

const SIZE: usize = 3_000_000;

/// Returns `content` with 2,000 other bytes, at an offset that depends on `seed`.
fn edit_content(content: &[u8], seed: u64) -> Vec<u8> {
    let offset = content.len() / 40 * (seed as usize % 40);
    [&content[..offset], &create_content(1000 + seed, 2000), &content[offset..]].concat()
}

fn compress_content(content: &[u8]) -> Vec<u8> {
    let plain = Vec::from_iter(content.iter().map(|byte| byte % 100));
    miniz_oxide::deflate::compress_to_vec_zlib(&plain, 6)
}

fn get_head(user: &User, path: &str) -> Value {
    user.get_heads(path).remove(0)
}

/// Returns the contents that each site lists under the storage key of `path`.
fn inspect_file(user: &User, path: &str) -> Vec<Vec<Value>> {
    let reply = user.run_json(&["inspect", &format!("game/{path}")], 0);
    let holders = reply["holders"].as_array().unwrap().iter();
    holders.map(|holder| holder["contents"].as_array().unwrap().clone()).collect()
}

/// Asserts that both sites store `content_count` contents under the key of `path`, all but one as
/// short deltas.
fn assert_stored_once(user: &User, path: &str, content_count: usize) {
    let sites = inspect_file(user, path);
    assert_eq!(sites.len(), 2);
    for contents in sites {
        let is_long = |content: &&Value| content["stored_bytes"].as_u64() > Some(100_000);
        let counts = (contents.len(), contents.iter().filter(is_long).count());
        assert_eq!(counts, (content_count, 1), "{contents:#?}");
    }
}

fn get_source(user: &User, path: &str) -> Option<String> {
    get_head(user, path)["copied_from"]["path"].as_str().map(Into::into)
}

fn move_file(user: &User, old_path: &str, new_path: &str, content: impl AsRef<[u8]>) {
    fs::remove_file(user.root.join(old_path)).unwrap();
    user.write_file(new_path, content);
}

#[test]
fn save_as_and_copies_transfer_and_store_only_what_is_new() {
    let cluster = DevCluster::start(2, 1);
    let proxies =
        ["a", "b"].map(|site| Proxy::start(&cluster.get_urls(site), |_| Verdict::Forward));
    let author = User::create_clone(&cluster, "a").use_proxy(&proxies[0]);
    let reader = User::create_clone(&cluster, "b").use_proxy(&proxies[1]);
    let exchange_file = |path: &str, content: &[u8]| {
        author.save_file(path, content, 0);
        reader.run_text(&["sync"], 0);
        assert!(fs::read(reader.root.join(path)).unwrap() == content);
        proxies.each_ref().map(|proxy| proxy.take_byte_count() < 100_000)
    };
    for (seed, extension, encode) in
        [(1, "psd", <[u8]>::to_vec as fn(&[u8]) -> Vec<u8>), (2, "png", compress_content)]
    {
        let first = create_content(seed, SIZE);
        let [first, second] = [encode(&first), encode(&edit_content(&first, 1))];
        let paths = ["hero_v001", "hero_v002", "other/copy", "hero_v003"];
        let paths = paths.map(|name| format!("{name}.{extension}"));
        assert_eq!(exchange_file(&paths[0], &first), [false; 2]);
        assert_eq!(exchange_file(&paths[1], &second), [true; 2], "{extension}");
        assert_eq!(exchange_file(&paths[2], &second), [true; 2]);
        exchange_file(&paths[3], &encode(&create_content(seed + 10, SIZE)));
        assert_stored_once(&reader, &paths[0], 2);
        assert_stored_once(&reader, &paths[3], 1);
        for path in &paths {
            assert_eq!((get_source(&reader, path), reader.get_log(path).len()), (None, 1));
        }
    }
}

#[test]
fn new_files_of_one_save_are_bases_of_each_other_at_every_site() {
    let (_cluster, ann, bob) = start_pair(&[("readme.txt", "text")]);
    for (directory, size) in [("small", 200_000), ("large", 5_000_000)] {
        let mut content = create_content(size as u64, size);
        for number in 0..12 {
            ann.write_file(&format!("{directory}/shot_v{number:02}.blend"), &content);
            ann.write_file(&format!("{directory}/backup/{number}.blend1"), &content);
            content = edit_content(&content, number * 3);
        }
    }
    ann.run_json(&["save", "-m", "numbered"], 0);
    assert_stored_once(&bob, "small/shot_v11.blend", 12);
    assert_stored_once(&bob, "large/shot_v11.blend", 12);
    bob.run_json(&["sync"], 0);
    assert!(bob.take_snapshot() == ann.take_snapshot());
}

#[test]
fn a_moved_and_edited_file_is_a_rename_only_by_name_guid_or_consent() {
    let (_cluster, ann, bob) = start_pair(&[("readme.txt", "text")]);
    let paths = ["a/same.psd", "a/unrelated.psd", "a/asset.fbx", "a/guess.tga", "a/accepted.wav"];
    let contents = [1, 2, 3, 4, 5].map(|seed| create_content(seed, 1_000_000));
    paths.iter().zip(&contents).for_each(|(path, content)| ann.write_file(path, content));
    ann.write_file("a/asset.fbx.meta", "guid: 1234\r\nscale: 1\r\n");
    ann.run_json(&["save", "-m", "first"], 0);
    ann.run_json(&["lock", "a/same.psd"], 0);

    move_file(&ann, paths[0], "b/same.psd", edit_content(&contents[0], 1));
    move_file(&ann, paths[1], "b/unrelated.psd", create_content(6, 1_000_000));
    move_file(&ann, paths[2], "b/model.fbx", create_content(7, 1_000_000));
    move_file(&ann, "a/asset.fbx.meta", "b/model.fbx.meta", "guid: 1234\nscale: 2\n");
    move_file(&ann, paths[3], "b/other.tga", edit_content(&contents[3], 1));
    ann.run_json(&["save", "--keep-open", "-m", "moves"], 0);
    move_file(&ann, paths[4], "b/sound.wav", edit_content(&contents[4], 1));
    ann.run_json(&["save", "--keep-open", "--accept-renames", "-m", "move"], 0);

    let expected_sources = [
        ("b/same.psd", Some("game/a/same.psd")),
        ("b/unrelated.psd", None),
        ("b/model.fbx", Some("game/a/asset.fbx")),
        ("b/model.fbx.meta", Some("game/a/asset.fbx.meta")),
        ("b/other.tga", None),
        ("b/sound.wav", Some("game/a/accepted.wav")),
    ];
    for (path, expected) in expected_sources {
        assert_eq!(get_source(&bob, path).as_deref(), expected, "{path}");
    }
    for path in ["b/same.psd", "b/other.tga", "b/sound.wav"] {
        assert_stored_once(&bob, path, 2);
    }
    assert_eq!(list_fields(&ann.run_json(&["locks"], 0)["locks"], "path"), ["game/b/same.psd"]);
}

#[test]
fn a_reader_of_the_new_file_learns_nothing_of_its_base() {
    let (cluster, ann, _bob) = start_pair(&[("readme.txt", "text")]);
    let public = create_content(1, SIZE);
    ann.save_file("secret/boss.psd", edit_content(&public, 20), 0);
    ann.save_file("public/boss_v2.psd", &public, 0);
    assert_stored_once(&ann, "public/boss_v2.psd", 2);

    let proxy = Proxy::start(&cluster.get_urls("b"), |_| Verdict::Forward);
    let token = ann.create_token(&["--read=game/public/"]);
    let reader = User::new(&cluster, "b").use_token(&token).use_proxy(&proxy);
    reader.run_json(&["clone", "game/public", "."], 0);
    assert!(fs::read(reader.root.join("boss_v2.psd")).unwrap() == public);
    let key = FilePath::parse("game/secret/boss.psd").unwrap().compute_storage_key().to_string();
    let secret = get_head(&ann, "secret/boss.psd");
    assert_eq!(get_head(&ann, "public/boss_v2.psd")["storage_key"], key);
    for command in ["heads", "log", "inspect", "verify", "ls"] {
        let reply = reader.run_json(&[command, "game/public/boss_v2.psd"], 0).to_string();
        for text in ["secret", &key[4..], secret["hash"].as_str().unwrap()] {
            assert!(!reply.contains(text), "{command}: {reply}");
        }
    }
    assert!(inspect_file(&reader, "public/boss_v2.psd").iter().all(|contents| contents.len() == 1));

    // The holders and the hash of a manifest are computed from the key.
    let holders = reader.run_json(&["inspect", "game/public/boss_v2.psd"], 0)["holders"].clone();
    assert_eq!(list_fields(&holders, "node"), ["(hidden)"; 2]);
    ann.run_json(&["tag", "create", "game/public/v1", "--prefix", "game/public/"], 0);
    let [real, shown] = [&ann, &reader]
        .map(|user| user.run_json(&["tag", "list"], 0)["tags"][0]["manifest"].clone());
    assert!(real.is_string() && shown.is_string() && real != shown);

    ann.save_file("public/boss_v3.psd", edit_content(&public, 2), 0);
    proxy.take_byte_count();
    reader.run_json(&["sync"], 0);
    assert!(proxy.take_byte_count() < 100_000);
}

#[test]
fn a_restricted_token_gets_only_the_slots_of_paths_that_it_is_shown() {
    let (cluster, ann, _bob) =
        start_pair(&[("secret/a", "a"), ("secret/b", "b"), ("public/a", "c")]);
    ann.write_file("public/equal_a", "a");
    ann.write_file("public/equal_b", "b");
    ann.run_json(&["cp", "public/a", "public/copy"], 0);
    ann.run_json(&["save", "-m", "copies"], 0);
    let reader = User::new(&cluster, "a").use_token(&ann.create_token(&["--read=game/public/"]));
    let has_slot = |path: &str| {
        let [real, shown] = [&ann, &reader].map(|user| get_head(user, path)["storage_key"].clone());
        real.as_str().unwrap()[..4] == shown.as_str().unwrap()[..4]
    };
    assert!(has_slot("public/a") && has_slot("public/copy"));
    // One substitute in 65,536 has the real slot.
    assert!(!(has_slot("public/equal_a") && has_slot("public/equal_b")));
}

#[test]
fn the_id_of_an_own_save_confirms_no_guess_at_an_inherited_storage_key() {
    let (_cluster, ann, _bob) = start_pair(&[("secret/a", "a"), ("public/own", "b")]);
    ann.save_file("public/equal", "a", 0);
    ann.write_file("edit", "edit");
    let is_computable = |path: &str, origin: &str| {
        let parent = get_head(&ann, path)["id"].as_str().unwrap().to_owned();
        let path = format!("game/{path}");
        let options = ["--parent", &parent, "--idempotency-key", "known", "-m", "edit"];
        let saved = ann.run_json(&[&["put", "edit", &path], &options[..]].concat(), 0);
        let header = ChangeHeader {
            idempotency_key: IdempotencyKey::compute(b"known"),
            author: saved["author"].as_str().unwrap().into(),
            message: "edit".into(),
            authored_time_us: None,
        };
        let entry = Entry {
            path: FilePath::parse(&path).unwrap(),
            parents: vec![parent.parse().unwrap()],
            content: Some(Content { hash: ContentHash::compute(b"edit"), size: 4 }),
            storage_key: FilePath::parse(origin).unwrap().compute_storage_key(),
            copied_from: None,
            attributes: Default::default(),
            origin: None,
            shelf_target: None,
            source_file_id: None,
        };
        assert_eq!(saved["storage_key"], entry.storage_key.to_string());
        saved["change"] == Change::new(header, vec![entry]).unwrap().get_id().to_string()
    };
    assert!(is_computable("public/own", "game/public/own"));
    assert!(!is_computable("public/equal", "game/secret/a"));
}

#[test]
fn a_clone_makes_new_files_from_each_other() {
    let (cluster, ann, _bob) = start_pair(&[("readme.txt", "text")]);
    let mut contents = vec![create_content(1, SIZE)];
    for number in 0..6 {
        ann.write_file(&format!("shot_v{number}.psd"), &contents[number]);
        contents.push(edit_content(&contents[number], 5 * number as u64));
    }
    ann.write_file("backup/shot.psd", &contents[3]);
    ann.run_json(&["save", "-m", "numbered"], 0);
    for token in ["--read=", "--read=game/"].map(|right| ann.create_token(&[right])) {
        let proxy = Proxy::start(&cluster.get_urls("a"), |_| Verdict::Forward);
        let reader = User::new(&cluster, "a").use_token(&token).use_proxy(&proxy);
        reader.run_json(&["clone", "game", "."], 0);
        assert!(proxy.take_byte_count() < SIZE as u64 + 200_000);
        for (number, content) in contents[..6].iter().enumerate() {
            assert!(fs::read(reader.root.join(format!("shot_v{number}.psd"))).unwrap() == *content);
        }
        assert!(fs::read(reader.root.join("backup/shot.psd")).unwrap() == contents[3]);
    }
}

#[test]
fn a_purge_covers_equal_files_and_spares_those_built_on_it() {
    let (cluster, ann, _bob) = start_pair(&[("readme.txt", "text")]);
    let first = create_content(1, SIZE);
    ann.save_file("hero_v1.psd", &first, 0);
    ann.save_file("copy.psd", &first, 0);
    ann.save_file("hero_v2.psd", edit_content(&first, 1), 0);
    let preview = ann.run_text(&["purge", "game/hero_v1.psd"], 0);
    assert!(preview.contains("purged together") && preview.contains("game/copy.psd"), "{preview}");
    assert!(!preview.contains("hero_v2"), "{preview}");

    ann.run_json(&["purge", "game/hero_v1.psd", "--yes"], 0);
    crate::common::wait_until("both sites have erased the base", || {
        inspect_file(&ann, "hero_v2.psd").iter().all(|contents| contents.len() == 1)
    });
    // The workspace still takes the purged files for bases.
    ann.save_file("again.psd", &first, 0);
    ann.save_file("hero_v1b.psd", edit_content(&first, 30), 0);
    let reader = User::new(&cluster, "b");
    for path in ["again.psd", "hero_v2.psd", "hero_v1b.psd"] {
        reader.run_text(&["get", &format!("game/{path}"), "-o", path], 0);
        assert!(
            fs::read(reader.root.join(path)).unwrap() == fs::read(ann.root.join(path)).unwrap()
        );
    }
}

#[test]
fn a_repeated_save_keeps_its_base_and_gives_one_version() {
    let (cluster, ann, _bob) = start_pair(&[("readme.txt", "text")]);
    let first = create_content(1, SIZE);
    ann.save_file("hero_v1.psd", &first, 0);
    let proxy = Proxy::start(&cluster.get_urls("a"), |request| {
        match request.starts_with("POST /v1/changes") {
            true => Verdict::DropReply,
            false => Verdict::Forward,
        }
    });
    let second = edit_content(&first, 1);
    ann.write_file("hero_v2.psd", &second);
    ann.write_file("hero_v3.psd", edit_content(&second, 9));
    let arguments = ["save", "hero_v2.psd", "hero_v3.psd", "-m", "numbered"];
    assert!(
        !ann.use_failing_proxy(&proxy)
            .create_command(&arguments)
            .output()
            .unwrap()
            .status
            .success()
    );
    fs::remove_file(ann.root.join("hero_v1.psd")).unwrap();
    ann.use_site(&cluster, "b").run_json(&arguments, 0);
    assert_eq!(["hero_v2.psd", "hero_v3.psd"].map(|path| ann.get_log(path).len()), [1, 1]);
    assert_stored_once(&ann, "hero_v3.psd", 3);
}

#[test]
fn a_full_storage_key_takes_no_further_file() {
    let (_cluster, ann, _bob) = start_pair(&[("template.mat", "color: 1 1 1")]);
    // A small file counts as 2 MiB of the 16 GiB, and the template is the first.
    (1..8200).for_each(|index| ann.write_file(&format!("made/{index:04}.mat"), "color: 1 1 1"));
    ann.run_json(&["save", "-m", "copies"], 0);
    let paths = ["template.mat", "made/8191.mat", "made/8192.mat", "made/8199.mat"];
    let keys = paths.map(|path| get_head(&ann, path)["storage_key"].clone());
    assert!(keys[0] == keys[1] && keys[1] != keys[2] && keys[2] == keys[3], "{keys:?}");
}
