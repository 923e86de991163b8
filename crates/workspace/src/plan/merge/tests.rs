use std::result::Result;

use deltastore_model::{FilePath, VersionId};

use super::sides::{SavedFile, pair_files};
use super::*;
use crate::state::file::{Base, FileState};
use crate::working_copy::LocalFile;

/// Parses `ID:PATH:CONTENT ...`. A content that ends with `*` is executable.
fn parse_files(text: &str) -> Vec<(&str, Base)> {
    let parse_file = |text| {
        let [id, path, content] = Vec::from_iter(str::split(text, ':'))[..] else { panic!() };
        let mode = if content.ends_with('*') { FileMode::Executable } else { FileMode::Regular };
        let value = Some(FileValue::from_bytes(content.trim_end_matches('*').as_bytes(), mode));
        let id = VersionId([id.as_bytes()[0]; 16]);
        (path, Base { id, value, file_id: Some(id.into()), ..Base::default() })
    };
    text.split_whitespace().map(parse_file).collect()
}

fn create_working_file(path: &str, base: Option<Base>) -> WorkingFile {
    let local = base.and_then(|base| base.value).map(|value| LocalFile {
        location: path.into(),
        value,
        stat: Default::default(),
        is_stat_reliable: true,
    });
    WorkingFile {
        key: path.into(),
        file: FileState { base, ..FileState::create_untracked(path) },
        local,
    }
}

/// Asserts the working tree after a merge of `trees`, or else the paths that are unmergeable.
#[track_caller]
fn assert_merge(trees: [&str; 3], options: MergeOptions, expected: Result<&str, &str>) {
    let [base, ours, theirs] = trees.map(parse_files);
    let convert_tree = |files: &[(&str, Base)]| {
        let convert = |&(path, base): &(&str, Base)| {
            SavedFile::new(path, FilePath::parse(&format!("source/{path}")).unwrap(), base)
        };
        files.iter().filter_map(convert).collect()
    };
    let mut files = pair_files(convert_tree(&base), convert_tree(&theirs));
    for file in &mut files {
        let id = file.base.as_ref().map(|base| base.source.file_id);
        let own = ours.iter().find(|(_, own)| Some(own.file_id) == id);
        file.ours = own.map(|&(path, own)| create_working_file(path, Some(own)));
    }
    let absent = theirs.iter().map(|(path, _)| create_working_file(path, None));
    let present = ours.iter().map(|&(path, own)| create_working_file(path, Some(own)));
    let merge = WorkingMerge::new(files, absent.chain(present).collect(), options);
    let MergePlan { plan, unmergeable, .. } =
        merge.create_plan(&Prefix::parse("game").unwrap()).unwrap();
    let collect_values = |files: Vec<(&str, Base)>| {
        HashMap::<_, _>::from_iter(
            files.into_iter().map(|(path, base)| (path.to_owned(), base.value)),
        )
    };
    let mut values = collect_values(ours);
    values.extend(plan.writes.into_iter().map(|write| (write.key, write.value)));
    values.retain(|_, value| value.is_some());
    let actual = if unmergeable.is_empty() { Ok(values) } else { Err(unmergeable.join(" ")) };
    assert_eq!(actual, expected.map(parse_files).map(collect_values).map_err(String::from));
}

fn create_options(policy: PickPolicy) -> MergeOptions {
    MergeOptions { policy, ..MergeOptions::default() }
}

#[test]
fn the_path_content_and_mode_of_a_file_merge_independently() {
    let options = MergeOptions::default();
    assert_merge(["1:a:x", "1:a:y", "1:b:x*"], options, Ok("1:b:y*"));
    assert_merge(["1:a:x", "1:b:x*", "1:a:y"], options, Ok("1:b:y*"));
    assert_merge(["1:a:x 2:b:y", "1:a:own 2:b:y", "1:b:x 2:a:y"], options, Ok("1:b:own 2:a:y"));
}

#[test]
fn our_rename_conflicts_with_theirs_and_with_a_deletion_unless_it_is_overridden() {
    for theirs in ["1:c:x", ""] {
        let trees = ["1:a:x", "1:b:x", theirs];
        assert_merge(trees, create_options(PickPolicy::Report), Err("b"));
        assert_merge(trees, create_options(PickPolicy::Keep), Ok("1:b:x"));
        assert_merge(trees, create_options(PickPolicy::Take), Ok(theirs));
        assert_merge(
            trees,
            MergeOptions { overrides_renames: true, ..Default::default() },
            Ok(theirs),
        );
    }
}

#[test]
fn a_file_that_is_kept_cancels_the_renames_into_its_path() {
    let trees = ["1:a:x 2:b:y 3:c:z", "1:a:own 2:b:y 3:c:z", "2:a:y 3:b:z"];
    assert_merge(trees, create_options(PickPolicy::Keep), Ok(trees[1]));
    assert_merge(trees, create_options(PickPolicy::Take), Ok(trees[2]));
}

#[test]
fn an_id_with_two_paths_keeps_the_one_that_both_trees_have() {
    let convert = |(path, base): (&str, Base)| {
        SavedFile::new(path, FilePath::parse(&format!("source/{path}")).unwrap(), base).unwrap()
    };
    let [base, theirs] = ["1:a:x 1:b:x", "1:b:y 1:c:x"]
        .map(|text| parse_files(text).into_iter().map(convert).collect());
    let files = pair_files(base, theirs);
    let paths =
        files.iter().map(|file| [&file.base, &file.theirs].map(|s| s.as_ref().unwrap().get_key()));
    assert_eq!(Vec::from_iter(paths), [["a", "c"], ["b", "b"]]);
}
