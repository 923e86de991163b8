//! The patterns that `init --template` writes.

use std::fs;
use std::process::Command;

use crate::common::DevCluster;
use crate::user::{User, list_fields};

const PATTERN_FILES: [&str; 2] = [".deltastoreignore", ".deltastorelockable"];
/// What editors and file systems leave beside a file.
const TEMPORARY_PATHS: &str = "a.cs~ .a.cs.swp .a.cs.swo #a.cs# .#a.cs ._a.png a.tscn123.tmp a.blend1 \
                               a.blend32 a.blend@ ~$a.xlsx .~lock.a.ods# .nfs000000000123abcd00000001";
/// Real files whose names, or whose directories' names, resemble a pattern.
const PLAIN_PATHS: &str = "Samples~/a.cs old.bak/a.cs a.blend2.json ~a.txt Tools/a.sln com.example.unity/a.cs \
                           Game.Controller/a.cs Game.User/a.cs a.png/a.txt a.res/a.gd a.translation/a.po";

fn list_paths(groups: &[&'static str]) -> Vec<&'static str> {
    let mut paths = Vec::from_iter(groups.iter().flat_map(|group| group.split_whitespace()));
    paths.sort();
    paths
}

#[test]
fn a_template_ignores_only_generated_files_and_locks_only_assets() {
    let cluster = DevCluster::start(2, 1);
    let projects = [
        (
            "unreal",
            "Saved/log a.sln Plugins/Group/A/Intermediate/a.o",
            "Content/a.umap Plugins/A/Content/Intermediate/a.uasset",
        ),
        (
            "unity",
            "Library/cache a.sln Assets/a.blend1.meta",
            "Assets/a.unity Assets/Library/a.png",
        ),
        ("godot", ".godot/cache a.en.translation", "a.scn"),
        ("blender", "blendcache_a/1.bphys", "a.blend"),
    ];
    for (tool, ignored, lockable) in projects {
        let user = User::new(&cluster, "a");
        let paths = list_paths(&[TEMPORARY_PATHS, PLAIN_PATHS, ignored, lockable]);
        paths.iter().for_each(|path| user.write_file(path, path));
        user.run_json(&["init", tool, "--template", tool], 0);
        let report = user.run_json(&["save", "-m", "first"], 0);
        let mut saved = list_fields(&report["files"], "path");
        saved.sort();
        assert_eq!(saved, list_paths(&[PATTERN_FILES[0], PATTERN_FILES[1], PLAIN_PATHS, lockable]));
        let run_git = |arguments: &[&str]| {
            let output = Command::new("git").args(arguments).current_dir(&user.root).output();
            String::from_utf8(output.unwrap().stdout).unwrap()
        };
        run_git(&["init"]);
        let options = ["-c", "core.excludesFile=.deltastoreignore", "check-ignore"];
        let listing = run_git(&[&options[..], &paths].concat());
        assert_eq!(Vec::from_iter(listing.lines()), list_paths(&[TEMPORARY_PATHS, ignored]));
        saved.retain(|path| user.root.join(path).metadata().unwrap().permissions().readonly());
        assert_eq!(saved, list_paths(&[lockable]));
    }
}

#[test]
fn the_lines_of_an_existing_file_override_a_template() {
    let cluster = DevCluster::start(2, 1);
    let user = User::new(&cluster, "a");
    let own = b"# caf\xe9\r\n!/Build\r\n/builds/*\r\n!/builds/keep\r\n!a.tmp\r\nown";
    user.write_file(PATTERN_FILES[0], [b"\xef\xbb\xbf", &own[..]].concat());
    let paths = ["Build/a", "Builds/keep", "a.tmp", "Builds/a", "b.tmp", "own", ".DS_Store"];
    paths.iter().for_each(|path| user.write_file(path, "1"));
    user.run_json(&["init", "game", "--template", "unity", "--template", "blender"], 0);
    let report = user.run_json(&["status"], 0);
    let mut listed = list_fields(&report["files"], "path");
    listed.sort();
    assert_eq!(listed, [&PATTERN_FILES[..], &paths[..3]].concat());
    let content = fs::read(user.root.join(PATTERN_FILES[0])).unwrap();
    assert!(content.starts_with(b"\xef\xbb\xbf.DS_Store\r\n") && content.ends_with(own));
}

#[test]
fn an_invalid_pattern_file_leaves_init_repeatable() {
    let cluster = DevCluster::start(2, 1);
    let user = User::new(&cluster, "a");
    let arguments = ["init", "game", "--template", "godot"];
    user.write_file(PATTERN_FILES[1], b"\xff\xfe*\0");
    assert!(user.run_text(&arguments, 1).contains("UTF-16"));
    assert_eq!(fs::read_dir(&user.root).unwrap().count(), 1);
    user.write_file(PATTERN_FILES[1], "*.tscn");
    user.run_json(&arguments, 0);
    let content = user.read_text(PATTERN_FILES[0]);
    assert!(
        user.run_text(&["init", "game", "--template", "unity"], 1).contains("already in workspace")
    );
    assert_eq!(user.read_text(PATTERN_FILES[0]), content);
}
