use super::*;
use crate::stored_ids::{create_entry, create_header};
use crate::{Change, CopySource, FilePath, IdempotencyKey, ShelfTarget};

/// Parses `PATH ORIGIN PARENTS SOURCE`, where `-` is none and the origin `delete` makes a deletion.
/// Each letter names a version at the path of that letter in lower case. An upper-case one is a
/// deletion of the same file.
fn parse_entry(text: &str) -> Entry {
    let [path, origin, parents, source] = Vec::from_iter(text.split(' '))[..] else { panic!() };
    let entry = create_entry(&format!("d/{path}"));
    let create_source = |letter: u8| CopySource {
        path: FilePath::parse(&format!("d/{}", char::from(letter))).unwrap(),
        id: VersionId([letter; 16]),
    };
    let parse_letters = |text: &str| Vec::from_iter(text.bytes().filter(|&byte| byte != b'-'));
    Entry {
        content: entry.content.filter(|_| origin != "delete"),
        origin: Origin::ALL.into_iter().find(|value| value.get_name() == origin),
        parents: parse_letters(parents).into_iter().map(|letter| VersionId([letter; 16])).collect(),
        copied_from: parse_letters(source).pop().map(create_source),
        ..entry
    }
}

fn describe_version(id: &VersionId) -> ParentFile {
    let letter = id.0[0];
    let file_id = FileId([letter.to_ascii_lowercase(); 16]);
    ParentFile { file_id, is_deletion: letter.is_ascii_uppercase() }
}

/// Returns the letter of each entry's file, or `+` for a new one.
fn derive_files(texts: &[&str]) -> Result<String> {
    let mut entries = Vec::from_iter(texts.iter().map(|text| parse_entry(text)));
    let list_parents = |entry: &Entry| Vec::from_iter(entry.parents.iter().map(describe_version));
    let parents = Vec::from_iter(entries.iter().map(list_parents));
    Change::new(create_header(), entries.clone())?;
    for (entry, parents) in entries.iter_mut().zip(&parents) {
        let source_file_id = entry.copied_from.as_ref().map(|s| describe_version(&s.id).file_id);
        entry.source_file_id = entry.resolve_origin(parents, source_file_id)?;
    }
    Change::new(create_header(), entries.clone())?;
    let ids = InheritedFileIds::derive(&entries, |index| &parents[index]);
    let get_letter = |index| char::from(ids.get_file_id(index, VersionId([b'+'; 16])).0[0]);
    Ok((0..entries.len()).map(get_letter).collect())
}

#[test]
fn file_id_follows_from_the_origin() {
    for (entries, expected) in [
        (&["a new - -"][..], "+"),
        (&["a new a -"], "+"),
        (&["a edit Xab -"], "a"),
        (&["a copy a b"], "+"),
        (&["a delete a -", "b copy - a"], "a+"),
        (&["a delete a -", "b rename - a"], "aa"),
        (&["a delete a -", "b rename b a"], "aa"),
        (&["a new a -", "b rename - a"], "+a"),
        (&["a rename a b", "b rename b a"], "ba"),
        (&["a delete a -", "b - - a", "c rename - a", "d copy - a"], "a+a+"),
        (&["a restore A a"], "a"),
        (&["a restore x a"], "a"),
        (&["b restore A a"], "a"),
        (&["a merge ab -"], "a"),
        (&["a merge a b"], "a"),
        (&["a merge A b"], "b"),
    ] {
        assert_eq!(derive_files(entries).unwrap(), expected, "{entries:?}");
    }
}

#[test]
fn version_without_an_origin_inherits_only_through_parents() {
    for (entries, expected) in [
        (&["a - - -"][..], "+"),
        (&["a - Xab -"], "a"),
        (&["a - A -"], "+"),
        (&["a delete a -"], "a"),
        (&["a delete A -"], "+"),
        (&["b - - a"], "+"),
        (&["b - b a"], "b"),
        (&["a - A a"], "+"),
        (&["a - a a"], "a"),
        (&["a delete a -", "b - - a"], "aa"),
        (&["a - a b", "b - b a"], "ba"),
        (&["a - a -", "b - - a"], "a+"),
        (&["a - a x", "b - - a"], "+a"),
        (&["a delete a -", "b - - a", "c - c a"], "a+c"),
        (&["a delete a -", "b - - a", "c - - a", "d - - a"], "a+++"),
        (&["a delete a -", "b copy - a", "c - - a"], "a++"),
    ] {
        assert_eq!(derive_files(entries).unwrap(), expected, "{entries:?}");
    }
}

#[test]
fn invalid_origin_is_refused_with_its_cause() {
    for (entries, expected) in [
        (&["a new - b"][..], "origin=new of path=\"d/a\" takes no copy source"),
        (&["a edit a b"], "takes no copy source"),
        (&["a edit - -"], "needs a parent"),
        (&["a edit A -"], "only deletions as parents"),
        (&["a merge a -"], "several parents"),
        (&["a merge AB -"], "only deletions as parents"),
        (&["a copy - -"], "needs a copy source"),
        (&["a restore a -"], "needs a copy source"),
        (&["a restore a b"], "of another file"),
        (&["a rename - -"], "needs a copy source"),
        (&["A rename a a"], "same path"),
        (&["b rename - a"], "to leave path=\"d/a\""),
        (&["a delete x -", "b rename - a"], "to leave path"),
        (&["a edit a -", "b rename - a"], "to leave path"),
        (&["a - a -", "b rename - a"], "to leave path"),
        (&["b rename - a", "c delete a -"], "to leave path"),
        (&["a delete a -", "b rename - a", "c rename - a"], "a second time"),
    ] {
        let error = derive_files(entries).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidRequest);
        assert!(error.message.contains(expected), "{entries:?}: {error}");
    }
    let deletion = Entry { origin: Some(Origin::Edit), ..parse_entry("a delete a -") };
    assert!(deletion.check_origin().unwrap_err().message.contains("deletion"));
    let edit = Entry { source_file_id: Some(FileId::default()), ..parse_entry("a edit a -") };
    assert!(edit.check_origin().unwrap_err().message.contains("source_file_id"));
}

#[test]
fn origins_of_a_shelf_refer_to_its_targets() {
    let create_shelf = |texts: &[&str]| {
        let shelve = |(index, text): (usize, &&str)| {
            let entry = parse_entry(text);
            let target = ShelfTarget { path: entry.path, parents: entry.parents };
            let path = FilePath::create_shelf_path("ann", IdempotencyKey::default(), index);
            Entry { path, parents: Vec::new(), shelf_target: Some(target.into()), ..entry }
        };
        Change::new(create_header(), texts.iter().enumerate().map(shelve).collect())
    };
    let shelf = create_shelf(&["a delete a -", "b rename - a", "c edit c -"]).unwrap();
    assert!(FilePath::parse(shelf.get_entries()[0].path.as_str()).is_err());
    for entries in [&["b rename - a"][..], &["b new - -", "a new - -"], &["a new - -", "A new - -"]]
    {
        assert!(create_shelf(entries).is_err(), "{entries:?}");
    }
    let visible = Entry { path: FilePath::parse("d/c").unwrap(), ..shelf.get_entries()[2].clone() };
    assert!(Change::new(create_header(), vec![visible]).is_err());
}

#[test]
fn origins_do_not_count_toward_the_size_of_a_change() {
    const ENTRY_BYTES: usize = 1024;
    let create_change = |entry_count: usize, origin| {
        // The other fields have 47 bytes.
        let create = |index| Entry { origin, ..create_entry(&format!("d/{index:0975}")) };
        Change::new(create_header(), (0..entry_count).map(create).collect())
    };
    let entry_count = crate::limits::CHANGE_BYTES_MAX / ENTRY_BYTES;
    assert_eq!(create_change(entry_count, None).unwrap_err().code, ErrorCode::TooLarge);
    assert!(create_change(entry_count - 1, Some(Origin::New)).is_ok());
}
