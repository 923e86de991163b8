//! Scripted histories in which one file is moved over another.

use deltastore_workspace::commands::{self, ResolveOptions, SyncOptions};
use deltastore_workspace::{Depot, PickPolicy, PickReport, Workspace};

use crate::Model;
use crate::ancestry::{replace_text, save_all, start_project};
use crate::faults::Fault;
use crate::scenarios::{PATH, move_file, read_head_texts, resolve_file};
use crate::user::User;

const DRAFT_PATH: &str = "xa.txt";

/// Saves the content of `PATH` at `DRAFT_PATH`, and returns the number of that change.
async fn save_draft(model: &mut Model, user: &User, is_copy: bool) -> u64 {
    if is_copy {
        let copy = user.run_command(Fault::None, async |workspace, depot| {
            commands::copy_path(workspace, Some(depot), PATH, DRAFT_PATH).await
        });
        copy.await.unwrap().unwrap();
    } else {
        user.files.write_file(DRAFT_PATH, user.files.read_contents()[PATH].clone());
    }
    save_all(model, user).await;
    model.store.borrow().get_last_number()
}

async fn replace_with_draft(user: &User) {
    let removal = user.run_command(Fault::None, async |workspace, depot| {
        commands::remove_paths(workspace, Some(depot), &[PATH.into()], false).await
    });
    removal.await.unwrap().unwrap();
    move_file(user, DRAFT_PATH, PATH).await;
}

async fn undo_change(user: &User, number: u64) -> PickReport {
    let undo = user.run_command(Fault::None, async |workspace, depot| {
        commands::undo_change(workspace, depot, number.into(), PickPolicy::Report).await
    });
    undo.await.unwrap().unwrap()
}

#[tokio::test]
async fn undo_of_a_copy_keeps_an_original_that_returned_to_its_path() {
    for (is_copy, undo_count) in [(true, 0), (true, 1), (true, 3), (false, 0), (false, 1)] {
        let (mut model, ann, _) = start_project().await;
        let expected_contents = ann.files.read_contents();
        let original = model.store.borrow().read_tree("", 1)["game/main/a.txt"][0].clone();
        let copy_number = save_draft(&mut model, &ann, is_copy).await;
        replace_with_draft(&ann).await;
        replace_text(&ann, PATH, "3", "edit");
        save_all(&mut model, &ann).await;
        if undo_count == 0 {
            let restore = ann.run_command(Fault::None, async |workspace, depot| {
                commands::restore_file(workspace, depot, PATH, &original.id.to_string(), false)
                    .await
            });
            restore.await.unwrap().unwrap();
            save_all(&mut model, &ann).await;
        }
        for offset in 1..=undo_count {
            undo_change(&ann, copy_number + offset).await;
            save_all(&mut model, &ann).await;
        }
        let report = undo_change(&ann, copy_number).await;
        assert_eq!(
            (ann.files.read_contents(), report.unmergeable),
            (expected_contents, Vec::new()),
            "is_copy={is_copy} undo_count={undo_count}"
        );
    }
}

#[tokio::test]
async fn an_edit_merges_after_its_file_was_moved_over_an_earlier_content() {
    for (is_copy, has_equal_edit) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut model, ann, bob) = start_project().await;
        save_draft(&mut model, &ann, is_copy).await;
        if has_equal_edit {
            for path in [PATH, DRAFT_PATH] {
                replace_text(&ann, path, "1", "equal 1");
            }
            save_all(&mut model, &ann).await;
        }
        replace_text(&ann, DRAFT_PATH, "1", "draft");
        save_all(&mut model, &ann).await;
        model.sync_files(&bob, SyncOptions::default()).await;
        replace_with_draft(&ann).await;
        replace_text(&ann, PATH, "draft", "ann");
        replace_text(&bob, DRAFT_PATH, "6", "bob");
        let expected_text = ann.files.read_contents()[PATH].replace('6', "bob");
        for user in [&ann, &bob] {
            save_all(&mut model, user).await;
        }
        model.sync_files(&bob, SyncOptions::default()).await;
        let options = ResolveOptions { destination: Some(PATH.into()), ..Default::default() };
        let result = bob.run_command(Fault::None, async |workspace, depot| {
            commands::resolve_file(workspace, depot, DRAFT_PATH, &options).await
        });
        result.await.unwrap().unwrap();
        resolve_file(&bob, None).await;
        assert_eq!(
            read_head_texts(&model),
            [expected_text],
            "is_copy={is_copy} has_equal_edit={has_equal_edit}"
        );
    }
}

#[tokio::test]
async fn resolve_keeps_a_binary_edit_that_was_saved_between_two_runs_of_resolve_into() {
    let (mut model, ann, bob) = start_project().await;
    bob.files.write_file(PATH, "\0bob".into());
    move_file(&ann, PATH, DRAFT_PATH).await;
    for user in [&bob, &ann] {
        save_all(&mut model, user).await;
    }
    let options = ResolveOptions { destination: Some(DRAFT_PATH.into()), ..Default::default() };
    let resolve = async |workspace: &mut Workspace, depot: &Depot<'_>| {
        commands::resolve_file(workspace, depot, PATH, &options).await
    };
    ann.run_command(Fault::ErrorAfter(2), resolve).await.unwrap().unwrap_err();
    assert_eq!(ann.files.read_contents()[PATH], "\0bob");
    ann.files.write_file(DRAFT_PATH, "\0ann".into());
    save_all(&mut model, &ann).await;
    ann.run_command(Fault::None, resolve).await.unwrap().unwrap();
    model.resolve_conflicts(&ann).await;
    assert_eq!(ann.files.read_contents()[DRAFT_PATH], "\0ann");
}
