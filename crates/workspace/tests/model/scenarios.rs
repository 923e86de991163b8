//! Scripted histories that random seeds rarely reach.

use deltastore_model::ContentHash;
use deltastore_workspace::commands::{self, ResolveOptions, SyncOptions};
use deltastore_workspace::{Depot, SaveReport, Selection, Workspace};

use crate::faults::Fault;
use crate::user::User;
use crate::{Model, PREFIXES, create_model};

pub const PATH: &str = "a.txt";

/// Saves each of `texts` concurrently, `None` as a deletion. Returns a user who was shown these heads
/// and still has their parent.
pub async fn create_conflict(texts: [Option<&str>; 2]) -> (Model, User) {
    let mut model = create_model(3);
    model.create_project().await;
    model.has_faults = false;
    let observer = User::new("dee", PREFIXES[0], &model.store);
    model.sync_files(&observer, SyncOptions::default()).await;
    for (user, text) in model.users.clone().iter().zip(texts) {
        if let Some(text) = text {
            user.files.write_file(PATH, text.into());
        } else {
            let removal = user.run_command(Fault::None, async |workspace, depot| {
                commands::remove_paths(workspace, Some(depot), &[PATH.into()], false).await
            });
            removal.await.unwrap().unwrap();
        }
        model.save_files(user, Selection::select_all(), false).await;
    }
    model.sync_files(&observer, SyncOptions::default()).await;
    (model, observer)
}

pub async fn resolve_file(user: &User, take: Option<String>) -> SaveReport {
    let options = ResolveOptions { take, ..Default::default() };
    let result = user.run_command(Fault::None, async |workspace, depot| {
        commands::resolve_file(workspace, depot, PATH, &options).await
    });
    result.await.unwrap().unwrap()
}

pub fn read_head_texts(model: &Model) -> Vec<String> {
    let store = model.store.borrow();
    let tree = store.read_tree(PREFIXES[0], store.get_last_number());
    let heads = tree[&format!("{}{PATH}", PREFIXES[0])].iter();
    heads
        .map(|head| String::from_utf8(store.contents[&head.hash.unwrap()].to_vec()).unwrap())
        .collect()
}

#[tokio::test]
async fn resolve_of_an_outdated_file_keeps_the_edit_beside_a_deletion() {
    let (model, user) = create_conflict([None, Some("edit\n")]).await;
    resolve_file(&user, None).await;
    assert_eq!(read_head_texts(&model), ["edit\n"]);
    assert_eq!(user.files.read_contents()[PATH], "edit\n");
}

#[tokio::test]
async fn resolve_of_an_outdated_file_needs_a_choice_between_binary_heads() {
    let (model, user) = create_conflict([Some("\0first"), Some("\0second")]).await;
    let report = resolve_file(&user, None).await;
    assert!(report.failures[0].message.contains("older than every head"));
    assert_eq!(read_head_texts(&model), ["\0first", "\0second"]);
    let id = user.get_status().conflicts[0].heads[1].id;
    resolve_file(&user, Some(id.to_string())).await;
    assert_eq!(read_head_texts(&model), ["\0second"]);
}

#[tokio::test]
async fn resolve_with_a_purged_ancestor_writes_conflict_markers() {
    let (model, user) = create_conflict([Some("first\n"), Some("second\n")]).await;
    let hash = ContentHash::compute(user.files.read_contents()[PATH].as_bytes());
    model.store.borrow_mut().contents.remove(&hash);
    assert_eq!(resolve_file(&user, None).await.overlapping, [PATH]);
    let text = &user.files.read_contents()[PATH];
    assert!(text.contains("first\n") && text.contains("second\n"), "text={text:?}");
}

#[tokio::test]
async fn resolve_of_three_heads_does_not_drop_the_undoing_of_a_shared_edit() {
    let mut model = create_model(3);
    model.create_project().await;
    model.has_faults = false;
    let [ann, bob] = [0, 1].map(|index| model.users[index].clone());
    let dee = User::new("dee", PREFIXES[0], &model.store);
    let save_edit = async |model: &mut Model, user: &User, old: &str, new: &str| {
        user.files.write_file(PATH, user.files.read_contents()[PATH].replace(old, new));
        model.save_files(user, Selection::select_all(), false).await;
    };
    save_edit(&mut model, &ann, "a.txt", "shared").await;
    model.sync_files(&dee, SyncOptions::default()).await;
    save_edit(&mut model, &ann, "3", "three").await;
    save_edit(&mut model, &dee, "shared", "a.txt").await;
    save_edit(&mut model, &bob, "6", "six").await;
    assert_eq!(resolve_file(&bob, None).await.merged, [PATH]);
    assert_eq!(read_head_texts(&model), ["a.txt\n1\n2\nthree\n4\n5\nsix\n"]);
}

#[tokio::test]
async fn resolve_merges_edits_of_two_concurrent_merges() {
    let texts = ["a.txt\none\n2\n3\n4\n5\n6\n", "a.txt\n1\n2\n3\n4\n5\nsix\n"];
    let (mut model, observer) = create_conflict(texts.map(Some)).await;
    let users = [observer, model.users[1].clone()];
    for (user, (old, new)) in users.iter().zip([("a.txt", "first"), ("3", "three")]) {
        let options = ResolveOptions { message: new.into(), ..Default::default() };
        let result = user.run_command(Fault::None, async |workspace, depot| {
            commands::resolve_file(workspace, depot, PATH, &options).await
        });
        result.await.unwrap().unwrap();
        user.files.write_file(PATH, user.files.read_contents()[PATH].replace(old, new));
        model.save_files(user, Selection::select_all(), false).await;
    }
    assert_eq!(resolve_file(&users[1], None).await.merged, [PATH]);
    assert_eq!(read_head_texts(&model), ["first\none\n2\nthree\n4\n5\nsix\n"]);
}

#[tokio::test]
async fn an_edited_file_that_replaces_another_keeps_its_copy_source() {
    let mut model = create_model(3);
    model.create_project().await;
    model.has_faults = false;
    let user = model.users[0].clone();
    let renames = user.run_command(Fault::None, async |workspace, depot| {
        commands::move_path(workspace, Some(depot), PATH, "xa.txt").await?;
        commands::move_path(workspace, Some(depot), "b.txt", PATH).await
    });
    renames.await.unwrap().unwrap();
    user.files.write_file(PATH, "edit\n".into());
    model.save_files(&user, Selection::select_all(), false).await;
    let store = model.store.borrow();
    let tree = store.read_tree(PREFIXES[0], store.get_last_number());
    let source = tree["game/main/a.txt"][0].copied_from.as_ref();
    assert_eq!(source.map(|source| source.path.as_str()), Some("game/main/b.txt"));
}

#[tokio::test]
async fn resolve_merges_after_a_killed_resolve_and_a_rename_away_and_back() {
    let texts = ["a.txt\none\n2\n3\n4\n5\n6\n", "a.txt\n1\n2\n3\n4\n5\nsix\n"];
    for action_count in 0..12 {
        let (model, _) = create_conflict(texts.map(Some)).await;
        let (user, options) = (&model.users[1], ResolveOptions::default());
        let resolve = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::resolve_file(workspace, depot, PATH, &options).await
        };
        user.run_command(Fault::KillAfter(action_count), resolve).await;
        let renames = user.run_command(Fault::None, async |workspace, depot| {
            commands::move_path(workspace, Some(depot), PATH, "xa.txt").await?;
            commands::move_path(workspace, Some(depot), "xa.txt", PATH).await
        });
        renames.await.unwrap().unwrap();
        user.run_command(Fault::None, resolve).await;
        let expected = ["a.txt\none\n2\n3\n4\n5\nsix\n"];
        assert_eq!(read_head_texts(&model), expected, "action_count={action_count}");
    }
}

#[tokio::test]
async fn resolve_merges_an_edit_that_was_under_another_name_when_the_head_was_shown() {
    let mut model = create_model(3);
    model.create_project().await;
    model.has_faults = false;
    let [ann, bob] = [0, 1].map(|index| model.users[index].clone());
    for (user, (old, new)) in [(&ann, ("1", "one")), (&bob, ("6", "six"))] {
        user.files.write_file(PATH, user.files.read_contents()[PATH].replace(old, new));
    }
    model.save_files(&ann, Selection::select_all(), false).await;
    for [source, destination] in [[PATH, "xa.txt"], ["xa.txt", PATH]] {
        let rename = bob.run_command(Fault::None, async |workspace, depot| {
            commands::move_path(workspace, Some(depot), source, destination).await
        });
        rename.await.unwrap().unwrap();
        model.sync_files(&bob, SyncOptions::default()).await;
    }
    resolve_file(&bob, None).await;
    assert_eq!(read_head_texts(&model), ["a.txt\none\n2\n3\n4\n5\nsix\n"]);
}

pub async fn move_file(user: &User, source: &str, destination: &str) {
    let rename = user.run_command(Fault::None, async |workspace, depot| {
        commands::move_path(workspace, Some(depot), source, destination).await
    });
    rename.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_file_survives_when_two_users_each_rename_it_to_the_path_of_the_other() {
    for syncs_first in [false, true] {
        let mut model = create_model(2);
        model.create_project().await;
        model.has_faults = false;
        let (users, paths) = (model.users[..2].to_vec(), ["xa.txt", "art/a.txt"]);
        for (user, path) in users.iter().zip(paths) {
            move_file(user, PATH, path).await;
            model.save_files(user, Selection::select_all(), false).await;
        }
        for (index, user) in users.iter().enumerate() {
            move_file(user, paths[index], paths[1 - index]).await;
            if syncs_first || index == 1 {
                model.sync_files(user, SyncOptions::default()).await;
            }
        }
        for user in &users {
            model.save_files(user, Selection::select_all(), false).await;
        }
        model.check_convergence().await;
    }
}

#[tokio::test]
async fn a_rename_of_an_open_file_stays_whole_when_a_colleague_saves_the_same_one() {
    let mut model = create_model(2);
    model.create_project().await;
    model.has_faults = false;
    let [ann, bob] = [0, 1].map(|index| model.users[index].clone());
    let edit = bob.run_command(Fault::None, async |workspace, depot| {
        commands::open_paths(workspace, depot, &[PATH.into()]).await
    });
    edit.await.unwrap().unwrap();
    for user in [&ann, &bob] {
        move_file(user, PATH, "xa.txt").await;
    }
    model.save_files(&ann, Selection::select_all(), false).await;
    model.sync_files(&bob, SyncOptions::default()).await;
    move_file(&bob, "xa.txt", "art/a.txt").await;
    model.check_convergence().await;
}

const DISTANT_EDITS: [Option<&str>; 2] =
    [Some("a.txt\none\n2\n3\n4\n5\n6\n"), Some("a.txt\n1\n2\n3\n4\n5\nsix\n")];

#[tokio::test]
async fn resolve_at_a_lagging_site_merges_the_shown_heads_and_shows_no_older_ones() {
    let (model, user) = create_conflict(DISTANT_EDITS).await;
    model.store.borrow_mut().lagging_change_count = 2;
    resolve_file(&user, None).await;
    assert_eq!(read_head_texts(&model), ["a.txt\none\n2\n3\n4\n5\nsix\n"]);
    model.store.borrow_mut().lagging_change_count = 1;
    let result = user.run_command(Fault::None, async |workspace, depot| {
        commands::resolve_file(workspace, depot, PATH, &Default::default()).await
    });
    assert!(result.await.unwrap().unwrap_err().is_transient());
    assert!(user.get_status().conflicts.is_empty());
}

/// Returns a user with an unsaved merge of the line `undone`, which its author has undone since.
pub async fn merge_undone_edit() -> (Model, User) {
    let mut model = create_model(3);
    model.create_project().await;
    model.has_faults = false;
    let [ann, bob] = [0, 1].map(|index| model.users[index].clone());
    let original = ann.files.read_contents()[PATH].clone();
    ann.files.write_file(PATH, original.replace('1', "ann").replace('6', "undone"));
    model.save_files(&ann, Selection::select_all(), false).await;
    bob.files.write_file(PATH, original.replace('1', "bob"));
    model.resolve_conflicts(&bob).await;
    ann.files.write_file(PATH, original);
    model.save_files(&ann, Selection::select_all(), false).await;
    model.decide_overlaps(&bob);
    (model, bob)
}

#[tokio::test]
async fn an_undo_survives_the_rename_of_an_unsaved_merge() {
    let (mut model, bob) = merge_undone_edit().await;
    move_file(&bob, PATH, "xa.txt").await;
    model.check_convergence().await;
    assert!(!bob.files.read_contents()["xa.txt"].contains("undone"), "the undone line is back");
}

#[tokio::test]
async fn an_unsaved_merge_does_not_move_onto_the_undo_of_its_other_head() {
    let (mut model, bob) = merge_undone_edit().await;
    model.sync_files(&bob, SyncOptions::default()).await;
    model.save_files(&bob, Selection::select_all(), false).await;
    assert!(read_head_texts(&model).iter().any(|text| !text.contains("undone")));
}

#[tokio::test]
async fn a_killed_resolve_of_a_moved_file_or_of_a_directory_can_be_repeated() {
    for (situation, action_count) in ["into", "file", "take"]
        .into_iter()
        .flat_map(|name| (0..20).map(move |count| (name, count)))
    {
        let mut model = create_model(3);
        model.create_project().await;
        let [ann, bob] = [0, 1].map(|index| model.users[index].clone());
        let (path, other_path) = if situation == "into" { (PATH, "xa.txt") } else { ("x", "x/y") };
        move_file(&ann, PATH, other_path).await;
        bob.files.write_file(path, "edit\n".into());
        model.has_faults = false;
        for user in [&ann, &bob] {
            model.save_files(user, Selection::select_all(), false).await;
        }
        model.sync_files(&bob, SyncOptions::default()).await;
        let id = model.store.borrow().read_tree(PREFIXES[0], 3)
            [&format!("{}{other_path}", PREFIXES[0])][0]
            .id;
        let options = ResolveOptions {
            destination: (situation == "into").then(|| other_path.into()),
            take: (situation == "take").then(|| id.to_string()),
            ..Default::default()
        };
        let resolve = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::resolve_file(workspace, depot, path, &options).await
        };
        bob.run_command(Fault::KillAfter(action_count), resolve).await;
        let report = bob.run_command(Fault::None, resolve).await.unwrap();
        let status = bob.get_status();
        assert!(
            report.as_ref().is_ok_and(|report| !report.is_refused())
                && status.files.is_empty()
                && status.conflicts.is_empty(),
            "situation={situation} action_count={action_count} report={report:?}"
        );
    }
}

#[tokio::test]
async fn resolve_merges_a_long_sequence_of_concurrent_merges() {
    let create_text = |[first, last]: [usize; 2]| format!("first {first}\n1\n2\n3\nlast {last}\n");
    let mut model = create_model(3);
    model.create_project().await;
    model.has_faults = false;
    let users = [0, 1].map(|index| model.users[index].clone());
    users[0].files.write_file(PATH, create_text([0, 0]));
    model.save_files(&users[0], Selection::select_all(), false).await;
    model.sync_files(&users[1], SyncOptions::default()).await;
    for round in 1..=40 {
        for (user, rounds) in users.iter().zip([[round, round - 1], [round - 1, round]]) {
            if round > 1 {
                assert_eq!(resolve_file(user, None).await.merged, [PATH], "round={round}");
                assert_eq!(user.files.read_contents()[PATH], create_text([round - 1; 2]));
            }
            user.files.write_file(PATH, create_text(rounds));
            model.save_files(user, Selection::select_all(), false).await;
        }
        model.sync_files(&users[0], SyncOptions::default()).await;
    }
}

#[tokio::test]
async fn an_edit_survives_a_new_file_at_the_old_path_of_a_concurrent_rename() {
    let mut model = create_model(3);
    model.create_project().await;
    model.has_faults = false;
    let [ann, bob] = [0, 1].map(|index| model.users[index].clone());
    move_file(&ann, PATH, "xa.txt").await;
    bob.files.write_file(PATH, bob.files.read_contents()[PATH].replace('3', "edit"));
    for user in [&ann, &bob] {
        model.save_files(user, Selection::select_all(), false).await;
    }
    move_file(&bob, PATH, "xa.txt").await;
    bob.files.write_file(PATH, "another file\n".into());
    model.save_files(&bob, Selection::select_all(), false).await;
    model.check_convergence().await;
    assert!(
        bob.files.read_contents().values().any(|text| text.contains("edit")),
        "the edit is lost"
    );
}

#[tokio::test]
async fn cherry_pick_needs_force_for_an_import_that_recorded_no_merges() {
    let mut model = create_model(2);
    model.create_project().await;
    model.has_faults = false;
    let [ann, release] = [0, 2].map(|index| model.users[index].clone());
    ann.files.write_file(PATH, "imported\n".into());
    model.save_files(&ann, Selection::select_all(), false).await;
    let attribute = (deltastore_model::GIT_COMMIT_ATTRIBUTE.into(), "1".repeat(40));
    model.store.borrow_mut().changes[2][0].attributes.extend([attribute]);
    for is_forced in [false, true] {
        let pick = release.run_command(Fault::None, async |workspace, depot| {
            let policy = Default::default();
            commands::pick_change(workspace, depot, PREFIXES[0], 3.into(), policy, is_forced).await
        });
        let error = pick.await.unwrap().err().map(|error| error.to_string());
        assert_eq!(error.is_none_or(|text| !text.contains("may be a merge")), is_forced);
        assert_eq!(release.files.read_contents()[PATH] == "imported\n", is_forced);
    }
}
