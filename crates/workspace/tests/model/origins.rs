//! The origins and file ids that saves record, and the commands that rely on them.

use deltastore_client::Version;
use deltastore_model::{FileId, Origin};
use deltastore_workspace::commands::{self, SyncOptions, SyncTarget};
use deltastore_workspace::{PickPolicy, PickReport, Selection};

use crate::ancestry::{replace_text, save_all, start_project};
use crate::faults::Fault;
use crate::scenarios::{PATH, move_file};
use crate::user::User;
use crate::{Model, PREFIXES};

fn get_head(model: &Model, user: &User, path: &str) -> Version {
    let store = model.store.borrow();
    store.read_tree("", store.get_last_number())[&[user.prefix, path].concat()][0].clone()
}

/// Runs each of `steps`, which are separated by `;`. `restore` brings back the first version.
async fn run_steps(model: &mut Model, user: &User, steps: &str) {
    for step in steps.split("; ") {
        let words = Vec::from_iter(step.split(' '));
        match words[..] {
            ["save"] => save_all(model, user).await,
            ["write", path] => user.files.write_file(path, model.create_unique_text()),
            ["mv", source, destination] => move_file(user, source, destination).await,
            _ => {
                let run = user.run_command(Fault::None, async |workspace, depot| match words[..] {
                    ["cp", source, destination] => {
                        commands::copy_path(workspace, Some(depot), source, destination).await
                    }
                    ["rm", path] => {
                        commands::remove_paths(workspace, Some(depot), &[path.into()], false).await
                    }
                    ["restore", path] => {
                        let tree = model.store.borrow().read_tree("", 1);
                        let id = tree[&[user.prefix, path].concat()][0].id.to_string();
                        commands::restore_file(workspace, depot, path, &id, false).await
                    }
                    _ => unreachable!("step={step:?}"),
                });
                run.await.unwrap().unwrap();
            }
        }
    }
}

/// Undoes the change `number`, or picks it from the main line.
async fn apply_change(user: &User, number: u64, policy: PickPolicy) -> PickReport {
    let run =
        user.run_command(Fault::None, async |workspace, depot| match user.prefix == PREFIXES[0] {
            true => commands::undo_change(workspace, depot, number.into(), policy).await,
            false => {
                commands::pick_change(workspace, depot, PREFIXES[0], number.into(), policy, false)
                    .await
            }
        });
    run.await.unwrap().unwrap()
}

#[tokio::test]
async fn a_save_records_what_the_user_did() {
    use Origin::{Copy, Edit, New, Rename, Restore};
    /// A path, its origin, and the first file whose id it has.
    type Expected = (&'static str, Origin, &'static str);
    let cases: [(&str, &[Expected]); 10] = [
        ("write a.txt; write x", &[("a.txt", Edit, "a.txt"), ("x", New, "")]),
        ("mv a.txt x; mv x y; write y", &[("y", Rename, "a.txt")]),
        ("mv a.txt x; write a.txt", &[("x", Rename, "a.txt"), ("a.txt", New, "")]),
        ("cp a.txt x; mv a.txt y", &[("x", Copy, ""), ("y", Rename, "a.txt")]),
        ("cp a.txt x; rm a.txt; write a.txt", &[("x", Copy, ""), ("a.txt", Edit, "a.txt")]),
        ("rm a.txt; cp b.txt a.txt", &[("a.txt", Copy, "")]),
        (
            "mv a.txt x; mv b.txt a.txt; mv x b.txt",
            &[("a.txt", Rename, "b.txt"), ("b.txt", Rename, "a.txt")],
        ),
        ("rm a.txt; save; restore a.txt", &[("a.txt", Restore, "a.txt")]),
        ("rm a.txt; save; write a.txt", &[("a.txt", New, "")]),
        (
            "write a.txt; save; cp a.txt x; restore a.txt",
            &[("a.txt", Restore, "a.txt"), ("x", Copy, "")],
        ),
    ];
    for (steps, expected) in cases {
        let (mut model, ann, _) = start_project().await;
        let first_ids = ["a.txt", "b.txt"].map(|path| (path, get_head(&model, &ann, path).file_id));
        run_steps(&mut model, &ann, &format!("{steps}; save")).await;
        for &(path, origin, first_path) in expected {
            let head = get_head(&model, &ann, path);
            let first = first_ids.iter().find(|(path, _)| *path == first_path);
            let expected_id = first.map_or(FileId::from(head.id), |(_, id)| *id);
            assert_eq!((head.origin, head.file_id), (Some(origin), expected_id), "{steps}: {path}");
        }
    }
}

#[tokio::test]
async fn a_picked_file_has_one_id_in_both_branches() {
    let (mut model, ann, _) = start_project().await;
    let cy = model.users[2].clone();
    run_steps(&mut model, &ann, "write x; save").await;
    apply_change(&cy, 3, PickPolicy::Report).await;
    run_steps(&mut model, &cy, "save; mv x y; save").await;
    assert_eq!(get_head(&model, &cy, "y").file_id, get_head(&model, &ann, "x").file_id);
}

#[tokio::test]
async fn undo_follows_a_rename_whose_save_had_a_new_file_at_the_old_path() {
    for omits_origins in [false, true] {
        let (mut model, ann, _) = start_project().await;
        model.store.borrow_mut().omits_origins = omits_origins;
        let original_text = ann.files.read_contents()[PATH].clone();
        replace_text(&ann, PATH, "3", "mistake");
        run_steps(&mut model, &ann, "save; mv a.txt x").await;
        let other_text = original_text.replace("a.txt", "other");
        ann.files.write_file(PATH, other_text.clone());
        save_all(&mut model, &ann).await;
        apply_change(&ann, 3, PickPolicy::Report).await;
        let contents = ann.files.read_contents();
        assert_eq!([&contents["x"], &contents[PATH]], [&original_text, &other_text]);
    }
}

#[tokio::test]
async fn a_file_and_a_directory_with_one_path_are_a_conflict_before_any_write() {
    for [picked_path, own_path] in [["x", "x/y"], ["x/y", "x"]] {
        let (mut model, ann, _) = start_project().await;
        let cy = model.users[2].clone();
        run_steps(&mut model, &ann, &format!("write a.txt; write {picked_path}; save")).await;
        run_steps(&mut model, &cy, &format!("write {own_path}; save")).await;
        let contents = cy.files.read_contents();
        assert_eq!(apply_change(&cy, 3, PickPolicy::Report).await.unmergeable, [own_path]);
        assert_eq!(cy.files.read_contents(), contents);
        assert_eq!(apply_change(&cy, 3, PickPolicy::Keep).await.edit.files.len(), 1);
        assert_eq!(cy.files.read_contents()[own_path], contents[own_path]);
        apply_change(&cy, 3, PickPolicy::Take).await;
        assert_eq!(cy.files.read_contents(), ann.files.read_contents());
    }
}

#[tokio::test]
async fn a_killed_undo_of_a_chain_of_renames_loses_no_file() {
    for action_count in 0..32 {
        let (mut model, ann, bob) = start_project().await;
        let expected_contents = ann.files.read_contents();
        run_steps(&mut model, &ann, "mv a.txt x; mv b.txt a.txt; save").await;
        let run_undo = async |fault| {
            let run = ann.run_command(fault, async |workspace, depot| {
                commands::undo_change(workspace, depot, 3.into(), PickPolicy::Report).await
            });
            run.await
        };
        run_undo(Fault::KillAfter(action_count)).await;
        if run_undo(Fault::None).await.unwrap().is_err() {
            let revert = ann.run_command(Fault::None, async |workspace, depot| {
                let selection = Selection::select_all();
                commands::revert_files(workspace, depot, &selection).await
            });
            revert.await.unwrap().unwrap();
            run_undo(Fault::None).await.unwrap().unwrap();
        }
        save_all(&mut model, &ann).await;
        model.sync_files(&bob, SyncOptions::default()).await;
        assert_eq!(bob.files.read_contents(), expected_contents, "action_count={action_count}");
    }
}

#[tokio::test]
async fn the_hint_for_an_edit_names_the_new_path_of_its_own_file() {
    for (first_step, expected_path) in [("mv a.txt x", Some("x")), ("rm a.txt", None)] {
        for edit_steps in ["write a.txt", "write a.txt; save"] {
            let (mut model, ann, bob) = start_project().await;
            let steps = format!("{first_step}; save; write a.txt; save; mv a.txt y; save");
            run_steps(&mut model, &ann, &steps).await;
            run_steps(&mut model, &bob, edit_steps).await;
            let sync = bob.run_command(Fault::None, async |workspace, depot| {
                let selection = Selection::select_all();
                commands::sync_files(workspace, depot, &selection, &Default::default()).await
            });
            let report = sync.await.unwrap().unwrap();
            let file = report.conflicts.first().or(report.unsaved.first()).unwrap();
            assert_eq!(file.moved_to.as_deref(), expected_path, "{first_step}, {edit_steps}");
        }
    }
}

#[tokio::test]
async fn a_picked_rename_moves_no_file_that_only_has_its_path() {
    for (own_steps, is_moved) in [("write x; save", false), ("mv b.txt x; save", false), ("", true)]
    {
        let (mut model, ann, _) = start_project().await;
        let cy = model.users[2].clone();
        let old_path = if is_moved { PATH } else { "x" };
        run_steps(&mut model, &ann, &format!("write x; save; mv {old_path} y; save")).await;
        // The branches share no history, but both began with the same `a.txt`.
        run_steps(&mut model, &cy, if is_moved { "write a.txt; save" } else { own_steps }).await;
        let text = cy.files.read_contents()[old_path].clone();
        let report = apply_change(&cy, 4, PickPolicy::Report).await;
        assert_eq!(report.unmergeable.is_empty(), is_moved, "{own_steps}");
        assert_eq!(cy.files.read_contents()[if is_moved { "y" } else { old_path }], text);
    }
}

#[tokio::test]
async fn restore_of_a_tree_renames_the_edited_files_back() {
    for steps in ["mv a.txt x; write x", "mv a.txt x; mv b.txt a.txt; write x; write a.txt"] {
        let (mut model, ann, _) = start_project().await;
        let (contents, file_id) = (ann.files.read_contents(), get_head(&model, &ann, PATH).file_id);
        run_steps(&mut model, &ann, &format!("{steps}; save")).await;
        let restore = ann.run_command(Fault::None, async |workspace, depot| {
            let target = (&SyncTarget::Change(1.into()), Default::default());
            commands::restore_tree(workspace, depot, &Selection::select_all(), target, false).await
        });
        restore.await.unwrap().unwrap();
        save_all(&mut model, &ann).await;
        let head = get_head(&model, &ann, PATH);
        assert_eq!((head.origin, head.file_id), (Some(Origin::Rename), file_id), "{steps}");
        assert_eq!(ann.files.read_contents(), contents);
    }
}
