//! Scripted histories in which a wrong parent or merge base drops an edit.

use deltastore_workspace::commands::{self, ResolveOptions, SyncOptions, SyncTarget};
use deltastore_workspace::{Depot, PickPolicy, Selection, Workspace};

use crate::faults::Fault;
use crate::scenarios::{
    PATH, create_conflict, merge_undone_edit, move_file, read_head_texts, resolve_file,
};
use crate::user::User;
use crate::{Model, create_model};

const NEW_PATH: &str = "xa.txt";

pub async fn start_project() -> (Model, User, User) {
    let mut model = create_model(2);
    model.create_project().await;
    model.has_faults = false;
    let [ann, bob] = [0, 1].map(|index| model.users[index].clone());
    (model, ann, bob)
}

pub fn replace_text(user: &User, path: &str, old: &str, new: &str) {
    user.files.write_file(path, user.files.read_contents()[path].replace(old, new));
}

pub async fn save_all(model: &mut Model, user: &User) {
    model.save_files(user, Selection::select_all(), false).await;
}

async fn resolve_into_new_path(user: &User, fault: Fault) {
    let options = ResolveOptions { destination: Some(NEW_PATH.into()), ..Default::default() };
    let resolve = async |workspace: &mut Workspace, depot: &Depot<'_>| {
        commands::resolve_file(workspace, depot, PATH, &options).await
    };
    user.run_command(fault, resolve).await;
}

#[tokio::test]
async fn an_undo_survives_resolve_into_of_an_unsaved_merge() {
    for (action_count, is_repeated) in (0..24).flat_map(|count| [(count, false), (count, true)]) {
        let (mut model, bob) = merge_undone_edit().await;
        let ann = model.users[0].clone();
        model.is_lossless = true;
        move_file(&ann, PATH, NEW_PATH).await;
        save_all(&mut model, &ann).await;
        model.sync_files(&bob, SyncOptions::default()).await;
        resolve_into_new_path(&bob, Fault::KillAfter(action_count)).await;
        if is_repeated {
            resolve_into_new_path(&bob, Fault::None).await;
        }
        model.check_convergence().await;
        let text = &bob.files.read_contents()[NEW_PATH];
        assert!(
            text.contains("bob") && !text.contains("undone"),
            "action_count={action_count} is_repeated={is_repeated} text={text:?}"
        );
    }
}

/// Saves a line at `PATH` concurrently with an edited rename, and returns the number of that change.
async fn save_edit_of_renamed_file(model: &mut Model, ann: &User, bob: &User) -> u64 {
    move_file(ann, PATH, NEW_PATH).await;
    replace_text(ann, NEW_PATH, "1", "ann");
    save_all(model, ann).await;
    replace_text(bob, PATH, "5", "undone");
    save_all(model, bob).await;
    model.sync_files(bob, SyncOptions::default()).await;
    model.store.borrow().get_last_number()
}

#[tokio::test]
async fn a_failed_resolve_into_changes_no_file_and_is_repeatable() {
    for write_count in 0..2 {
        let (mut model, ann, bob) = start_project().await;
        move_file(&ann, PATH, NEW_PATH).await;
        save_all(&mut model, &ann).await;
        replace_text(&bob, PATH, "3", "edit");
        model.sync_files(&bob, SyncOptions::default()).await;
        let contents = bob.files.read_contents();
        resolve_into_new_path(&bob, Fault::ErrorAfter(write_count)).await;
        assert_eq!(bob.files.read_contents(), contents);
        resolve_into_new_path(&bob, Fault::None).await;
        assert!(!bob.files.read_contents().contains_key(PATH) && bob.get_status().files.is_empty());
        assert_eq!(bob.files.read_contents()[NEW_PATH], contents[PATH]);
        assert!(model.is_stored(&contents[PATH]));
    }
}

#[tokio::test]
async fn an_undo_survives_an_interrupted_resolve_into() {
    for fault in (0..3).map(Fault::ErrorAfter).chain((0..32).map(Fault::KillAfter)) {
        let (mut model, ann, bob) = start_project().await;
        let number = save_edit_of_renamed_file(&mut model, &ann, &bob).await;
        resolve_into_new_path(&bob, fault).await;
        if !bob.files.read_contents().contains_key(PATH) {
            continue;
        }
        let undo = bob.run_command(Fault::None, async |workspace, depot| {
            commands::undo_change(workspace, depot, number.into(), PickPolicy::Report).await
        });
        undo.await.unwrap().unwrap();
        model.sync_files(&bob, SyncOptions::default()).await;
        bob.run_command(Fault::None, async |workspace, depot| {
            commands::resolve_file(workspace, depot, NEW_PATH, &Default::default()).await
        })
        .await;
        model.check_convergence().await;
        let text = &bob.files.read_contents()[NEW_PATH];
        assert_eq!(text, "a.txt\nann\n2\n3\n4\n5\n6\n", "fault={fault:?}");
    }
}

#[tokio::test]
async fn keeping_a_deleted_file_keeps_the_edits_before_its_deletion() {
    for is_saved in [false, true] {
        let (mut model, ann, bob) = start_project().await;
        replace_text(&ann, PATH, "3", "undone");
        save_all(&mut model, &ann).await;
        model.sync_files(&bob, SyncOptions::default()).await;
        for (old, new) in [("undone", "3"), ("1", "ann")] {
            replace_text(&ann, PATH, old, new);
            save_all(&mut model, &ann).await;
        }
        let removal = ann.run_command(Fault::None, async |workspace, depot| {
            commands::remove_paths(workspace, Some(depot), &[PATH.into()], false).await
        });
        removal.await.unwrap().unwrap();
        save_all(&mut model, &ann).await;
        replace_text(&bob, PATH, "6", "bob");
        if is_saved {
            save_all(&mut model, &bob).await;
        }
        model.sync_files(&bob, SyncOptions::default()).await;
        assert_eq!(resolve_file(&bob, None).await.merged, [PATH]);
        assert_eq!(read_head_texts(&model), ["a.txt\nann\n2\n3\n4\n5\nbob\n"]);
    }
}

#[tokio::test]
async fn resolve_keeps_the_own_binary_edit_after_resolve_into() {
    for (action_count, user_index) in (0..48).flat_map(|count| [(count, 0), (count, 1)]) {
        let (mut model, ann, bob) = start_project().await;
        move_file(&ann, PATH, NEW_PATH).await;
        for (user, path) in [(&bob, PATH), (&ann, NEW_PATH)] {
            user.files.write_file(path, format!("\0{}", user.name));
            save_all(&mut model, user).await;
        }
        let user = model.users[user_index].clone();
        model.sync_files(&user, SyncOptions::default()).await;
        for fault in [Fault::KillAfter(action_count), Fault::None] {
            resolve_into_new_path(&user, fault).await;
        }
        model.resolve_conflicts(&user).await;
        let text = &user.files.read_contents()[NEW_PATH];
        assert!(model.is_stored(text) && user.get_status().conflicts.is_empty());
        assert_eq!(text[1..], *user.name, "action_count={action_count}");
    }
}

#[tokio::test]
async fn a_renamed_merge_that_an_editor_overwrote_drops_no_head() {
    let (mut model, ann, bob) = start_project().await;
    replace_text(&ann, PATH, "1", "ann");
    replace_text(&ann, PATH, "6", "six");
    save_all(&mut model, &ann).await;
    replace_text(&bob, PATH, "1", "bob");
    let loaded_text = bob.files.read_contents()[PATH].clone();
    model.resolve_conflicts(&bob).await;
    move_file(&bob, PATH, NEW_PATH).await;
    bob.files.write_file(NEW_PATH, loaded_text);
    model.check_convergence().await;
    assert!(bob.files.read_contents()[NEW_PATH].contains("six"));
}

#[tokio::test]
async fn an_edit_that_a_killed_resolve_has_moved_is_saved_before_a_rename() {
    let mut refusal_count = 0;
    for action_count in 0..24 {
        let (mut model, ann, bob) = start_project().await;
        move_file(&ann, PATH, NEW_PATH).await;
        replace_text(&bob, PATH, "3", "edit");
        for user in [&ann, &bob] {
            save_all(&mut model, user).await;
        }
        model.sync_files(&bob, SyncOptions::default()).await;
        resolve_into_new_path(&bob, Fault::KillAfter(action_count)).await;
        if !bob.files.read_contents().contains_key(NEW_PATH) {
            model.sync_files(&bob, SyncOptions::default()).await;
        }
        let rename = bob.run_command(Fault::None, async |workspace, depot| {
            commands::move_path(workspace, Some(depot), NEW_PATH, "art/a.txt").await
        });
        if rename.await.unwrap().is_err() {
            refusal_count += 1;
            save_all(&mut model, &bob).await;
            move_file(&bob, NEW_PATH, "art/a.txt").await;
        }
    }
    assert!(refusal_count > 0);
}

#[tokio::test]
async fn resolve_does_not_take_a_file_that_another_program_moved_for_a_new_one() {
    let (mut model, ann, bob) = start_project().await;
    move_file(&ann, PATH, NEW_PATH).await;
    replace_text(&ann, NEW_PATH, "3", "edit");
    save_all(&mut model, &ann).await;
    bob.files.rename_externally(PATH, NEW_PATH);
    model.resolve_conflicts(&bob).await;
    model.check_convergence().await;
    assert_eq!(bob.files.read_contents()[NEW_PATH], "a.txt\n1\n2\nedit\n4\n5\n6\n");
}

#[tokio::test]
async fn a_rename_is_saved_whole_after_a_new_file_was_moved_to_its_old_path() {
    let (mut model, ann, _) = start_project().await;
    ann.files.write_file("xb.txt", "another file\n".into());
    move_file(&ann, PATH, NEW_PATH).await;
    move_file(&ann, "xb.txt", PATH).await;
    model.save_files(&ann, Selection::new(&[NEW_PATH]), false).await;
    assert_eq!(read_head_texts(&model), ["another file\n"]);
}

#[tokio::test]
async fn an_edit_follows_an_equal_resolution_that_sync_has_adopted() {
    let (mut model, observer) = create_conflict([Some("ann\n"), Some("bob\n")]).await;
    let bob = model.users[1].clone();
    for user in [&bob, &observer] {
        resolve_file(user, None).await;
        user.files.write_file(PATH, "bob\n".into());
    }
    resolve_file(&observer, None).await;
    model.sync_files(&bob, SyncOptions::default()).await;
    bob.files.write_file(PATH, "bob\nedit\n".into());
    save_all(&mut model, &bob).await;
    assert_eq!(read_head_texts(&model), ["bob\nedit\n"]);
}

#[tokio::test]
async fn later_edits_merge_after_concurrent_resolutions_only_if_those_are_equal() {
    let create_text = |line: &str| format!("{line}\n1\n2\n3\n4\n5\n");
    for decisions in [["z", "z"], ["x", "x"], ["x", "y"], ["x", "x\ny"], ["x\ny", "y"]] {
        let texts = ["x", "y"].map(create_text);
        let (mut model, observer) = create_conflict([Some(&texts[0]), Some(&texts[1])]).await;
        let users = [observer, model.users[1].clone()];
        for user in &users {
            resolve_file(user, None).await;
        }
        for ((user, decision), line) in users.iter().zip(decisions).zip(["2", "5"]) {
            user.files.write_file(PATH, create_text(decision));
            let options = ResolveOptions { message: user.name.into(), ..Default::default() };
            let result = user.run_command(Fault::None, async |workspace, depot| {
                commands::resolve_file(workspace, depot, PATH, &options).await
            });
            result.await.unwrap().unwrap();
            replace_text(user, PATH, line, "edit");
            save_all(&mut model, user).await;
        }
        let report = resolve_file(&users[1], None).await;
        let text = &users[1].files.read_contents()[PATH];
        assert_eq!(report.overlapping.is_empty(), decisions[0] == decisions[1], "text={text:?}");
        assert!(text.ends_with("1\nedit\n3\n4\nedit\n"), "text={text:?}");
    }
}

#[tokio::test]
async fn save_accepts_the_removal_of_a_new_file_with_an_unsaved_merge() {
    let (mut model, ann, bob) = start_project().await;
    for user in [&ann, &bob] {
        user.files.write_file(NEW_PATH, user.name.into());
    }
    save_all(&mut model, &ann).await;
    model.resolve_conflicts(&bob).await;
    model.decide_overlaps(&bob);
    bob.files.rename_externally(NEW_PATH, "art/a.txt");
    save_all(&mut model, &bob).await;
    let store = model.store.borrow();
    let paths = Vec::from_iter(store.changes[3].iter().map(|version| version.path.as_str()));
    assert_eq!(paths, ["game/main/art/a.txt"]);
}

#[tokio::test]
async fn a_merge_keeps_a_reversal_that_was_picked_from_another_branch() {
    let (mut model, ann, bob) = start_project().await;
    let dee = User::new("dee", "game/", &model.store);
    model.sync_files(&dee, SyncOptions::default()).await;
    let copy = dee.run_command(Fault::None, async |workspace, depot| {
        commands::copy_path(workspace, Some(depot), "main/a.txt", "patch/a.txt").await
    });
    copy.await.unwrap().unwrap();
    for path in ["main/a.txt", "patch/a.txt"] {
        replace_text(&dee, path, "1", "reverted");
    }
    save_all(&mut model, &dee).await;
    replace_text(&dee, "patch/a.txt", "reverted", "1");
    save_all(&mut model, &dee).await;
    model.sync_files(&ann, SyncOptions::default()).await;
    let pick = ann.run_command(Fault::None, async |workspace, depot| {
        commands::pick_change(workspace, depot, "game/patch/", 4.into(), PickPolicy::Report, false)
            .await
    });
    pick.await.unwrap().unwrap();
    replace_text(&dee, "main/a.txt", "6", "six");
    for user in [&ann, &dee] {
        save_all(&mut model, user).await;
    }
    let result = dee.run_command(Fault::None, async |workspace, depot| {
        commands::resolve_file(workspace, depot, "main/a.txt", &Default::default()).await
    });
    result.await.unwrap().unwrap();
    model.sync_files(&bob, SyncOptions::default()).await;
    assert_eq!(bob.files.read_contents()[PATH], "a.txt\n1\n2\n3\n4\n5\nsix\n");
}

#[tokio::test]
async fn resolve_shows_a_head_that_a_killed_or_failed_sync_did_not_report() {
    for fault in (0..4).map(Fault::KillAfter).chain([Fault::ErrorAfter(0)]) {
        let (mut model, ann, bob) = start_project().await;
        for path in [PATH, "b.txt"] {
            ann.files.write_file(path, "\0ann".into());
        }
        save_all(&mut model, &ann).await;
        if fault != Fault::ErrorAfter(0) {
            bob.files.write_file(PATH, "\0bob".into());
        }
        let sync = bob.run_command(fault, async |workspace, depot| {
            commands::sync_files(workspace, depot, &Selection::select_all(), &Default::default())
                .await
        });
        sync.await;
        bob.files.write_file(PATH, "\0bob".into());
        let resolve = bob.run_command(Fault::None, async |workspace, depot| {
            commands::resolve_file(workspace, depot, PATH, &Default::default()).await
        });
        let result = resolve.await.unwrap();
        assert_eq!(read_head_texts(&model), ["\0ann"], "fault={fault:?}");
        if let Ok(report) = result {
            assert_eq!(report.conflicts.len(), 1);
            resolve_file(&bob, None).await;
            assert_eq!(read_head_texts(&model), ["\0bob"]);
        }
    }
}

#[tokio::test]
async fn a_move_over_a_related_file_is_no_edit_of_that() {
    let (mut model, ann, bob) = start_project().await;
    let copy = ann.run_command(Fault::None, async |workspace, depot| {
        commands::copy_path(workspace, Some(depot), PATH, "art/a.txt").await
    });
    copy.await.unwrap().unwrap();
    save_all(&mut model, &ann).await;
    replace_text(&ann, PATH, "1", "one");
    save_all(&mut model, &ann).await;
    model.sync_files(&bob, SyncOptions::default()).await;
    move_file(&ann, PATH, NEW_PATH).await;
    move_file(&ann, "art/a.txt", PATH).await;
    replace_text(&bob, PATH, "6", "six");
    for user in [&ann, &bob] {
        save_all(&mut model, user).await;
    }
    resolve_file(&bob, None).await;
    assert!(bob.files.read_contents()[PATH].contains("one"));
}

#[tokio::test]
async fn an_unsaved_deletion_does_not_succeed_an_equal_file_that_was_renamed_to_its_path() {
    let (mut model, ann, bob) = start_project().await;
    replace_text(&bob, PATH, "3", "edit");
    save_all(&mut model, &bob).await;
    bob.files.rename_externally(PATH, "art/a.txt");
    model.save_files(&bob, Selection::new(&["art/a.txt"]), false).await;
    move_file(&ann, PATH, NEW_PATH).await;
    save_all(&mut model, &ann).await;
    model.sync_files(&ann, SyncOptions::default()).await;
    move_file(&ann, "art/a.txt", PATH).await;
    save_all(&mut model, &ann).await;
    model.check_convergence().await;
    assert!(bob.files.read_contents().values().any(|text| text.contains("edit")));
}

#[tokio::test]
async fn an_unsaved_edit_that_is_resolved_over_a_deletion_keeps_its_parent() {
    let (mut model, ann, bob) = start_project().await;
    let read_head = |model: &Model| {
        let store = model.store.borrow();
        store.read_tree("", store.get_last_number())["game/main/a.txt"][0].clone()
    };
    let parent_id = read_head(&model).id;
    move_file(&ann, PATH, NEW_PATH).await;
    save_all(&mut model, &ann).await;
    let deletion_id = read_head(&model).id;
    replace_text(&bob, PATH, "3", "edit");
    model.sync_files(&bob, SyncOptions::default()).await;
    resolve_file(&bob, None).await;
    assert_eq!(read_head(&model).parents, [deletion_id, parent_id]);
}

#[tokio::test]
async fn an_unsaved_reversal_survives_a_sync_to_the_tree_that_equals_it() {
    let (mut model, ann, _) = start_project().await;
    let expected_contents = ann.files.read_contents();
    for path in [PATH, NEW_PATH] {
        ann.files.write_file(path, "debug".into());
    }
    save_all(&mut model, &ann).await;
    ann.files.write_file(PATH, expected_contents[PATH].clone());
    let removal = ann.run_command(Fault::None, async |workspace, depot| {
        commands::remove_paths(workspace, Some(depot), &[NEW_PATH.into()], false).await
    });
    removal.await.unwrap().unwrap();
    for target in [SyncTarget::Change(1.into()), SyncTarget::Heads] {
        model.sync_files(&ann, SyncOptions { target, ..Default::default() }).await;
    }
    assert_eq!(ann.files.read_contents(), expected_contents);
}

#[tokio::test]
async fn a_new_file_that_passes_through_a_vacated_path_gets_no_source() {
    let (mut model, ann, _) = start_project().await;
    ann.files.write_file("xb.txt", "another file\n".into());
    for (source, destination) in [(PATH, NEW_PATH), ("xb.txt", PATH), (PATH, "art/b.txt")] {
        move_file(&ann, source, destination).await;
    }
    save_all(&mut model, &ann).await;
    let store = model.store.borrow();
    let copies = store.changes[2].iter().filter(|version| version.copied_from.is_some());
    assert_eq!(Vec::from_iter(copies.map(|copy| copy.path.as_str())), ["game/main/xa.txt"]);
}
