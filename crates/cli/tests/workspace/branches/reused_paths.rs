//! `cherry-pick`, `undo` and `restore` where one path has had several files.

use super::{TEXT, create_release, save_all};
use crate::user::{User, start_pair};

fn create_text(name: &str, last_line: &str) -> String {
    format!("{name}\r\n{TEXT}{last_line}")
}

fn save_renames(user: &User, renames: &[[&str; 2]]) -> String {
    renames.iter().for_each(|[old, new]| drop(user.run_json(&["mv", old, new], 0)));
    save_all(user)
}

fn save_text(user: &User, path: &str, name: &str, last_line: &str) -> String {
    user.write_file(path, create_text(name, last_line));
    save_all(user)
}

/// Asserts that the workspace has exactly `expected`: paths with the arguments of `create_text`.
#[track_caller]
fn assert_texts(user: &User, expected: &[[&str; 3]]) {
    let actual = user.take_snapshot().into_keys().map(|path| (user.read_text(&path), path));
    let expected =
        expected.iter().map(|[path, name, line]| (create_text(name, line), path.to_string()));
    assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
}

#[test]
fn cherry_pick_leaves_another_file_with_the_same_path_alone() {
    let (cluster, ann, _) = start_pair(&[("boss", &create_text("dragon", ""))]);
    let release = create_release(&cluster, &[]);
    save_renames(&ann, &[["boss", "dragon"]]);
    save_text(&ann, "boss", "golem", "");
    let number = save_text(&ann, "boss", "golem", "fix");
    assert_eq!(release.run_json(&["cherry-pick", "game", &number], 3)["unmergeable"][0], "boss");
    assert_texts(&release, &[["boss", "dragon", ""]]);
    save_renames(&release, &[["boss", "old"]]);
    release.run_json(&["cherry-pick", "game", &number], 3);
    save_text(&release, "boss", "troll", "");
    release.run_json(&["cherry-pick", "game", &save_text(&ann, "dragon", "dragon", "fix")], 0);
    assert_texts(&release, &[["boss", "troll", ""], ["old", "dragon", "fix"]]);
}

#[test]
fn edits_stay_with_their_files_through_a_picked_or_undone_chain_of_renames() {
    let [dragon, golem] = ["dragon", "golem"].map(|name| create_text(name, ""));
    for dragon_path in ["b", "c"] {
        let (cluster, ann, _) = start_pair(&[("a", &dragon), ("c", &golem)]);
        let release = create_release(&cluster, &[]);
        save_text(&release, "a", "dragon", "own");
        let number = save_renames(&ann, &[["a", "x"], ["c", "a"], ["x", dragon_path]]);
        release.run_json(&["cherry-pick", "game", &number], 0);
        assert_texts(&release, &[["a", "golem", ""], [dragon_path, "dragon", "own"]]);
        let versions = &release.run_json(&["show", &save_all(&release)], 0)["versions"];
        let sources = [0, 1].map(|index| &versions[index]["copied_from"]["path"]);
        assert_eq!(sources, ["release/c", "release/a"]);
        release.run_json(&["cherry-pick", "game", &number], 0);
        assert_eq!(release.list_unsaved(), [""; 0]);

        save_text(&ann, dragon_path, "dragon", "later");
        ann.run_json(&["undo", &number], 0);
        assert_texts(&ann, &[["a", "dragon", "later"], ["c", "golem", ""]]);
        save_all(&ann);
    }
}

#[test]
fn a_chain_of_renames_whose_last_path_is_occupied_moves_no_file() {
    let (cluster, ann, _) = start_pair(&[("a", "1"), ("c", "2"), ("d", "3")]);
    let release = create_release(&cluster, &[]);
    release.save_file("b", "own", 0);
    let number = save_renames(&ann, &[["a", "b"], ["c", "a"], ["d", "c"]]);
    release.run_json(&["cherry-pick", "game", &number], 3);
    release.run_json(&["cherry-pick", "game", &number, "--on-conflict", "keep"], 0);
    assert_eq!(release.list_unsaved(), [""; 0]);
}

#[test]
fn cherry_pick_replaces_a_file_although_the_branch_lacks_the_moved_source() {
    let (cluster, ann, _) = start_pair(&[("hero", "old"), ("boss", "dragon")]);
    let release = create_release(&cluster, &[]);
    ann.save_file("draft", "new", 0);
    ann.run_json(&["rm", "hero"], 0);
    let number = save_renames(&ann, &[["draft", "hero"]]);
    release.run_json(&["cherry-pick", "game", &number], 0);
    assert_eq!(release.read_text("hero"), "new");
    save_all(&release);
    release.run_json(&["cherry-pick", "game", &number], 0);
    assert_eq!(release.list_unsaved(), [""; 0]);
    release.save_file("hero", "own", 0);
    assert_eq!(release.run_json(&["cherry-pick", "game", &number], 3)["unmergeable"][0], "hero");

    ann.save_file("draft", "golem", 0);
    let number = save_renames(&ann, &[["boss", "dragon"], ["draft", "boss"]]);
    release.run_json(&["cherry-pick", "game", &number], 0);
    let texts = ["hero", "boss", "dragon"].map(|path| release.read_text(path));
    assert_eq!(texts, ["own", "golem", "dragon"]);
}

#[test]
fn a_repeated_undo_or_cherry_pick_of_a_replacement_changes_nothing() {
    let (cluster, ann, _) = start_pair(&[("hero", "old"), ("draft", "new")]);
    let release = create_release(&cluster, &[]);
    ann.run_json(&["rm", "hero"], 0);
    let number = save_renames(&ann, &[["draft", "hero"]]);
    let (undo, pick) = (["undo", &number], ["cherry-pick", "game", &number]);
    for (user, command, expected) in [(ann, &undo[..], "old"), (release, &pick[..], "new")] {
        user.run_json(command, 0);
        user.run_json(command, 0);
        save_all(&user);
        user.run_json(command, 0);
        assert_eq!(user.list_unsaved(), [""; 0]);
        assert_eq!(user.read_text("hero"), expected);
    }
}

#[test]
fn restore_follows_a_rename_whose_change_reused_the_old_path() {
    let (_cluster, ann, _) = start_pair(&[("hero", "first"), ("draft", "second")]);
    save_renames(&ann, &[["hero", "sidekick"], ["draft", "hero"]]);
    ann.save_file("sidekick", "edited", 0);
    ann.run_json(&["restore", "sidekick", "--change", "1"], 0);
    assert_eq!(["sidekick", "hero"].map(|path| ann.read_text(path)), ["first", "second"]);
}

#[test]
fn undo_follows_an_edit_that_left_its_path_in_a_copy() {
    let (_cluster, ann, _) = start_pair(&[("boss", &create_text("dragon", "good"))]);
    let number = save_text(&ann, "boss", "dragon", "bug");
    ann.run_json(&["cp", "boss", "backup"], 0);
    save_text(&ann, "boss", "wyvern", "bug");
    ann.run_json(&["mv", "boss", "wyvern"], 0);
    save_text(&ann, "boss", "golem", "good");
    ann.run_json(&["undo", &number], 0);
    let expected =
        [["backup", "dragon", "bug"], ["boss", "golem", "good"], ["wyvern", "wyvern", "good"]];
    assert_texts(&ann, &expected);
}

#[test]
fn revert_keeps_an_edited_copy_whose_source_is_gone() {
    let (_cluster, ann, bob) = start_pair(&[("template", "1"), ("art/guard", "2")]);
    for (user, command) in [(ann, &["mv", "template", "moved"][..]), (bob, &["rm", "template"])] {
        user.run_json(&["cp", "template", "draft"], 0);
        user.run_json(&["mv", "draft", "art/hero"], 0);
        user.write_file("art/hero", "unsaved");
        user.run_json(command, 0);
        let expected = user.take_snapshot();
        user.write_file("art/guard", "accident");
        user.run_json(&["revert", "art"], 0);
        assert_eq!(user.take_snapshot(), expected);
    }
}

#[test]
fn restore_takes_no_content_of_another_file_at_a_former_path() {
    let (_cluster, ann, _) = start_pair(&[("untitled", "castle")]);
    save_renames(&ann, &[["untitled", "castle"]]);
    ann.save_file("untitled", "forest", 0);
    save_renames(&ann, &[["untitled", "forest"]]);
    ann.run_json(&["restore", "forest", "--change", "1"], 0);
    assert_eq!(ann.list_unsaved(), ["deleted forest"]);
}
