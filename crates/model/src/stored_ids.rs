//! Test vectors of ids. Retries, stored changes and depot logs depend on them.

use crate::*;

pub(crate) fn create_header() -> ChangeHeader {
    ChangeHeader {
        idempotency_key: IdempotencyKey::compute(b"key"),
        author: "ann".into(),
        message: "Édit".into(),
        authored_time_us: None,
    }
}

pub(crate) fn create_entry(path: &str) -> Entry {
    let content = Some(Content { hash: ContentHash::compute(b"content"), size: 7 });
    Entry { content, ..Entry::new(FilePath::parse(path).unwrap()) }
}

/// Release 0.3.1 computed these.
#[test]
fn changes_without_later_fields_keep_their_ids() {
    let root = Change::new(create_header(), vec![create_entry("game/A")]).unwrap();
    let root_id = root.get_id().get_version_id(0);
    let deletion = Entry { parents: vec![root_id], content: None, ..create_entry("game/A") };
    let copy = Entry {
        copied_from: Some(CopySource { path: deletion.path.clone(), id: root_id }),
        storage_key: deletion.storage_key,
        attributes: [("mode".into(), "755".into())].into_iter().collect(),
        ..create_entry("game/b")
    };
    let header = ChangeHeader { authored_time_us: Some(-5), ..create_header() };
    let rename = Change::new(header, vec![copy, deletion]).unwrap();
    let operations = vec![
        LogOperation::Number { id: rename.get_id(), time_us: 9 },
        LogOperation::Close { depot: "game".into(), time_us: 10 },
    ];
    let ids = [
        root.get_id().to_string(),
        root_id.to_string(),
        rename.get_id().to_string(),
        rename.get_id().get_version_id(1).to_string(),
        LogDigest::default().include_change(rename.get_id(), 9).to_string(),
        LogEntry { previous: LogHead::default(), operations }.compute_head().digest.to_string(),
    ];
    let expected = [
        "abee2e16bd60b20468bc0e37bd15cc91",
        "672568f18df9c200b95f5c2ccdc6ebef",
        "b24348b5cc5ea3cecae74959e05b5b9c",
        "c1fe68550a799970dbf5ec177fc8269c",
        "7d14d94c78483ec5",
        "e71acf6fa356b09f",
    ];
    assert_eq!(ids, expected);
}

#[test]
fn fields_of_catalog_format_3_have_fixed_ids() {
    let parse = |text| FilePath::parse(text).unwrap();
    let source = SourceTree { directory: parse("game/main"), number: 3, digest: LogDigest([1; 8]) };
    let restore = Entry {
        origin: Some(Origin::Restore),
        copied_from: Some(CopySource { path: parse("game/A"), id: VersionId([2; 16]) }),
        source_file_id: Some(FileId([3; 16])),
        ..create_entry("game/A")
    };
    let merge = Box::new(BranchMerge {
        source: source.clone(),
        destination: parse("game/next"),
        destination_number: Some(5),
    });
    let shelved = Entry {
        path: FilePath::create_shelf_path("ann", IdempotencyKey([4; 12]), 0),
        shelf_target: Some(ShelfTarget { path: parse("game/A"), parents: Vec::new() }.into()),
        ..create_entry("game/A")
    };
    let changes = [(restore, None), (create_entry("game/A"), Some(merge)), (shelved, None)];
    let mut ids = Vec::from_iter(changes.map(|(entry, merge)| {
        let change = Change::new_with_merge(create_header(), vec![entry], merge).unwrap();
        let encoding = postcard::to_stdvec(&change).unwrap();
        assert_eq!(postcard::from_bytes::<Change>(&encoding).unwrap(), change);
        change.get_id().to_string()
    }));
    let (header, destination) = (create_header(), parse("game/Next"));
    let branch = Box::new(Branch { header, source, destination, takes_newest: true });
    ids.push(branch.compute_id().to_string());
    ids.push(branch.compute_id().compute_inherited_id(VersionId([2; 16])).to_string());
    let operations = vec![LogOperation::Branch { branch, site: "a".into(), time_us: 9 }];
    ids.push(
        LogEntry { previous: LogHead::default(), operations }.compute_head().digest.to_string(),
    );
    let expected = [
        "e4fd41674acaf46350537cf12dfeca42",
        "65a67cb545b9279c8ddc6197e191d761",
        "3cb12853746287d0c36f1df5e1cb2630",
        "c3a83cd1b9a607184f5e3beb41018cda",
        "64c865699b94c0048ce04ce3b428fa60",
        "8e07c88741a82589",
    ];
    assert_eq!(ids, expected);
}
