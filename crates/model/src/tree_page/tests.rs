use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::api::convert_time;

fn create_head(random: &mut StdRng, path: &FilePath, change_index: u8) -> VersionDocument {
    let id = VersionId(random.random());
    VersionDocument {
        shelf: None,
        proof: None,
        id,
        file_id: id.into(),
        path: path.clone(),
        parents: Vec::new(),
        hash: Some(ContentHash(random.random())),
        size: random.random_range(0..1 << 20),
        deleted: false,
        purged: false,
        author: format!("user{change_index}").into(),
        message: format!("change\n{change_index}").into(),
        site: "london".into(),
        time: convert_time(1_700_000_000_123_456 + i64::from(change_index)),
        change: ChangeId([change_index; 16]),
        forced: change_index == 1,
        origin: None,
        copied_from: None,
        attributes: BTreeMap::new(),
        storage_key: path.compute_storage_key(),
    }
}

/// Returns a head with a random combination of the optional and the derivable fields.
fn create_random_head(random: &mut StdRng, file_path: &FilePath) -> VersionDocument {
    let spellings = [file_path.as_str().into(), file_path.as_str().to_uppercase()];
    let path = FilePath::parse(spellings.choose(random).unwrap()).unwrap();
    let change_index = random.random_range(0..4);
    let mut head = create_head(random, &path, change_index);
    head.parents = (0..random.random_range(0..3)).map(|_| VersionId(random.random())).collect();
    let source = VersionReference { path: format!("Old/{path}"), id: VersionId(random.random()) };
    let inherited_id = head.change.compute_inherited_id(source.id);
    head.id = *[head.id, inherited_id].choose(random).unwrap();
    let ids = [head.id, source.id, head.parents.first().copied().unwrap_or_default()];
    head.file_id = (*ids.choose(random).unwrap()).into();
    let keys = [head.storage_key, compute_source_key(&source), StorageKey(random.random())];
    head.storage_key = *keys.choose(random).unwrap();
    head.copied_from = random.random_bool(0.5).then_some(source);
    head.origin = Origin::ALL.choose(random).copied().filter(|_| random.random());
    head.attributes.extend(random.random_bool(0.3).then(|| ("mode".into(), "755".into())));
    head.purged = random.random();
    head.proof = Some(ReadProof(random.random())).filter(|_| random.random());
    if random.random_bool(0.2) {
        (head.hash, head.size, head.deleted) = (None, 0, true);
    }
    head
}

fn create_random_files(random: &mut StdRng, file_count: usize) -> Vec<FileDocument> {
    let create_file = |_| {
        // The first two segments share one byte of a character.
        let segments = [(); 3].map(|()| *["é", "è", "a", "ab"].choose(random).unwrap());
        let path = FilePath::parse(&segments.join("/")).unwrap();
        let heads = (0..random.random_range(0..3)).map(|_| create_random_head(random, &path));
        FileDocument { heads: heads.collect(), path }
    };
    (0..file_count).map(create_file).collect()
}

#[test]
fn page_keeps_every_field() {
    let random = &mut StdRng::seed_from_u64(1);
    for file_count in [0, 1, 2000] {
        let files = create_random_files(random, file_count);
        let header = TreePageHeader {
            next_cursor: Some("cursor".into()),
            shared_number: Some(7),
            is_subtree: true,
        };
        let page = encode_tree_page(&header, &files);
        assert_eq!(decode_tree_page_header(&page).unwrap(), header);
        assert_eq!(decode_tree_page(&page).unwrap(), files);
    }
}

#[test]
fn truncated_page_is_refused_and_damage_causes_no_panic() {
    let files = create_random_files(&mut StdRng::seed_from_u64(2), 10);
    let page = encode_tree_page(&TreePageHeader::default(), &files);
    for index in 0..page.len() {
        assert!(decode_tree_page(&page[..index]).is_err(), "length={index}");
        let mut damaged = page.clone();
        damaged[index] ^= 0x81;
        let _ = decode_tree_page(&damaged);
    }
}

#[test]
fn files_with_random_names_take_less_than_80_bytes_also_if_inherited() {
    let random = &mut StdRng::seed_from_u64(3);
    let mut names = Vec::from_iter((0..4096).map(|_| {
        let mut draw_character = || char::from_digit(random.random_range(0..32), 32).unwrap();
        String::from_iter([(); 22].map(|()| draw_character()))
    }));
    names.sort();
    for is_inherited in [false, true] {
        let create_file = |name: &String| {
            let path = FilePath::parse(&format!("game/next/Maps/{name}.uasset")).unwrap();
            let mut head = create_head(random, &path, 0);
            if is_inherited {
                let path = format!("game/main/Maps/{name}.uasset");
                let source = VersionReference { path, id: head.id };
                head.id = head.change.compute_inherited_id(source.id);
                head.storage_key = compute_source_key(&source);
                head.copied_from = Some(source);
            }
            FileDocument { path, heads: vec![head] }
        };
        let files = Vec::from_iter(names.iter().map(create_file));
        let file_bytes = encode_tree_page(&TreePageHeader::default(), &files).len() / files.len();
        assert!(file_bytes < 80, "is_inherited={is_inherited} file_bytes={file_bytes}");
    }
}
