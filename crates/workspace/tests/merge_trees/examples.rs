use deltastore_workspace::{
    FileMode, Merged, MergedFile, MergedTree, PathConflict, PathKey, Side, Tree, TreePath,
    merge_trees,
};

use crate::{create_entry, create_id};

/// Parses entries of the form `ID:PATH:TEXT[:x|:link]`.
fn parse_tree(text: &str) -> Tree {
    let parse_entry = |entry: &str| {
        let fields: Vec<_> = entry.split(':').collect();
        let mode = match fields.get(3) {
            None => FileMode::Regular,
            Some(&"x") => FileMode::Executable,
            Some(_) => FileMode::SymbolicLink,
        };
        (create_id(fields[0].parse().unwrap()), create_entry(fields[1], fields[2], mode))
    };
    text.split_whitespace().map(parse_entry).collect()
}

fn merge_texts(base: &str, ours: &str, theirs: &str) -> MergedTree {
    merge_trees(&parse_tree(base), &parse_tree(ours), &parse_tree(theirs))
}

#[test]
fn independent_changes_merge() {
    for [base, ours, theirs, expected] in [
        ["1:a:old", "1:b:old:x", "1:a:new", "1:b:new:x"],
        ["1:a:p 2:b:q", "1:b:p 2:a:q", "1:a:r 2:b:s", "1:b:r 2:a:s"],
        ["1:a:p 2:c:q", "1:b:p 2:a:q", "1:a:r 2:c:q", "1:b:r 2:a:q"],
        ["1:a:p", "1:b:p 2:a:q", "1:a:r", "1:b:r 2:a:q"],
        ["1:a:p", "2:a/b:q", "", "2:a/b:q"],
        ["1:a:p", "1:A:p", "1:a:q", "1:A:q"],
        ["1:a:p", "1:a:q:link", "1:b:p", "1:b:q:link"],
        ["1:art/a:p", "1:Art/a:p", "1:art/a:p 2:art/b:q", "1:Art/a:p 2:Art/b:q"],
        ["1:art/a:p", "1:Art/a:p", "1:art/b:p", "1:Art/b:p"],
        ["1:art/a:p", "1:Art/a:p", "", ""],
        ["1:x/y/a:p", "1:X/y/a:p", "1:x/Y/a:p", "1:X/Y/a:p"],
        ["1:\u{e9}/a:p", "1:E\u{301}/a:p", "1:\u{e9}/b:p", "1:E\u{301}/b:p"],
        ["1:d/a:p 2:D/b:q", "1:d/a:r 2:D/b:q", "1:d/a:p 2:D/b:s", "1:d/a:r 2:D/b:s"],
    ] {
        for merged in [merge_texts(base, ours, theirs), merge_texts(base, theirs, ours)] {
            assert_eq!(merged.to_tree(), Some(parse_tree(expected)), "{base}, {ours}, {theirs}");
        }
    }
}

#[test]
fn a_content_conflict_follows_a_rename_and_accepts_merged_text() {
    let get_content = |text| create_entry("a", text, FileMode::Regular).value.content;
    let mut merged = merge_texts("1:a:p", "1:a:q", "1:b:r:x");
    assert_eq!(merged.to_tree(), None);
    let Some(MergedFile::Present { content, .. }) = merged.files.get_mut(&create_id(1)) else {
        panic!("merged={merged:?}");
    };
    let [base, ours, theirs] = ["p", "q", "r"].map(get_content);
    assert_eq!(*content, Merged::Conflict { base: Some(base), ours, theirs });
    *content = Merged::Resolved(get_content("qr"));
    assert_eq!(merged.to_tree(), Some(parse_tree("1:b:qr:x")));
}

#[test]
fn an_edit_never_becomes_the_target_of_a_link() {
    let merged = merge_texts("1:a:p", "1:a:p:link", "1:a:q");
    let file = &merged.files[&create_id(1)];
    let MergedFile::Present { content, mode, .. } = file else { panic!("file={file:?}") };
    assert!(matches!(content, Merged::Conflict { base: None, .. }), "content={content:?}");
    let (ours, theirs) = (FileMode::SymbolicLink, FileMode::Regular);
    assert_eq!(*mode, Merged::Conflict { base: None, ours, theirs });
}

#[test]
fn a_deletion_conflicts_with_an_edit_a_rename_and_a_new_mode() {
    for theirs in ["1:a:q", "1:b:p", "1:A:p", "1:a:p:x"] {
        let entry = parse_tree(theirs)[&create_id(1)].clone();
        let expected = MergedFile::DeletionConflict { deleting_side: Side::Ours, entry };
        assert_eq!(merge_texts("1:a:p", "", theirs).files[&create_id(1)], expected);
    }
}

#[test]
fn two_renames_are_one_conflict() {
    for (ours, theirs) in [("b", "c"), ("A", "c"), ("b", "B"), ("b", "b/c")] {
        let merged = merge_texts("1:a:p", &format!("1:{ours}:p"), &format!("1:{theirs}:p"));
        let paths: Vec<_> =
            merged.files[&create_id(1)].list_paths().map(TreePath::as_str).collect();
        assert_eq!((paths, &merged.path_conflicts), (vec![ours, theirs], &Vec::new()));
    }
}

#[test]
fn paths_that_exclude_each_other_conflict() {
    let (key, [first, second]) = (PathKey::from_path("a"), [1, 2].map(create_id));
    let expected = PathConflict::SamePath { key: key.clone(), files: [first, second].into() };
    assert_eq!(merge_texts("", "1:a:p", "2:A:q").path_conflicts, [expected]);
    let descendants = [second].into();
    let expected = PathConflict::FileAndDirectory { key: key.clone(), file: first, descendants };
    assert_eq!(merge_texts("", "1:a:p", "2:A/b/c:q").path_conflicts, [expected]);
    let expected = PathConflict::DirectorySpelling { key, names: ["a".into(), "A".into()].into() };
    assert_eq!(merge_texts("", "1:a/b:p", "2:A/c:q").path_conflicts, [expected]);
}
