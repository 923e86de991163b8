//! What keeps the cost of a sync at that of its change, and a clone in batches.

use deltastore_workspace::commands::{self, SyncOptions, SyncTarget};
use deltastore_workspace::{Selection, SyncReport};

use crate::ancestry::{save_all, start_project};
use crate::faults::Fault;
use crate::user::User;
use crate::{Model, PREFIXES};

async fn sync_all(user: &User, fault: Fault, options: &SyncOptions) -> Option<SyncReport> {
    let sync = user.run_command(fault, async |workspace, depot| {
        commands::sync_files(workspace, depot, &Selection::select_all(), options).await
    });
    sync.await.map(Result::unwrap)
}

/// Saves one change that gives each of `paths` a new text.
async fn save_paths(model: &mut Model, user: &User, paths: &[&str]) {
    let number = model.store.borrow().get_last_number();
    paths.iter().for_each(|path| user.files.write_file(path, format!("{path} after {number}\n")));
    save_all(model, user).await;
}

async fn create_tag(model: &Model, user: &User) -> SyncTarget {
    let request = user.run_command(Fault::None, async |workspace, depot| {
        let request = commands::create_tag_request(workspace)?;
        commands::add_tag_files(workspace, depot, request).await
    });
    let request = request.await.unwrap().unwrap();
    let mut store = model.store.borrow_mut();
    store.add_tag(request);
    SyncTarget::Tag((store.tags.len() - 1).to_string())
}

#[tokio::test]
async fn no_move_between_heads_numbers_and_tags_lists_the_tree() {
    let (mut model, ann, bob) = start_project().await;
    model.store.borrow_mut().unnumbered_change_count = 2;
    let mut trees = Vec::new();
    sync_all(&ann, Fault::None, &SyncOptions::default()).await;
    let listing_count = model.store.borrow().listing_count.get();
    for paths in [&["a.txt", "art/new"][..], &["b.txt"], &["art/new", "code/new"]] {
        save_paths(&mut model, &ann, paths).await;
        let number = model.store.borrow().get_last_number();
        trees.push((SyncTarget::Change(number.into()), ann.files.read_contents()));
        trees.push((create_tag(&model, &ann).await, ann.files.read_contents()));
    }
    trees.push((SyncTarget::Heads, ann.files.read_contents()));
    for first in &trees {
        for (target, expected) in trees.iter().flat_map(|second| [first, second]) {
            let options = SyncOptions { target: target.clone(), ..Default::default() };
            sync_all(&bob, Fault::None, &options).await;
            assert_eq!(&bob.files.read_contents(), expected, "{:?} {target:?}", first.0);
        }
    }
    for (target, _) in &trees {
        let options = SyncOptions { target: target.clone(), ..Default::default() };
        let sync_part = bob.run_command(Fault::None, async |workspace, depot| {
            commands::sync_files(workspace, depot, &Selection::new(&["b.txt"]), &options).await
        });
        sync_part.await.unwrap().unwrap();
        sync_all(&bob, Fault::None, &SyncOptions::default()).await;
        assert_eq!(bob.files.read_contents(), ann.files.read_contents());
    }
    assert_eq!(model.store.borrow().listing_count.get(), listing_count);
}

#[tokio::test]
async fn included_directories_follow_the_feed_of_a_busy_depot() {
    let (mut model, ann, bob) = start_project().await;
    save_paths(&mut model, &ann, &["art/0", "code/0", "sound/0"]).await;
    let included = Some(Selection::new(&["art", "code"]));
    sync_all(&bob, Fault::None, &SyncOptions { included, ..Default::default() }).await;
    let listing_count = model.store.borrow().listing_count.get();
    model.store.borrow_mut().unnumbered_change_count = 70;
    for change_count in [70, 70, 1] {
        for index in 0..change_count {
            let [art, code] = ["art", "code"].map(|directory| format!("{directory}/{index}"));
            save_paths(&mut model, &ann, &[&art, &code, "sound/0"]).await;
        }
        let report = sync_all(&bob, Fault::None, &SyncOptions::default()).await.unwrap();
        assert_eq!(report.files.len(), 2 * change_count);
        assert!(report.number.has_later_changes);
    }
    let mut expected = ann.files.read_contents();
    expected.retain(|path, _| path.starts_with("art/") || path.starts_with("code/"));
    assert_eq!(bob.files.read_contents(), expected);
    assert_eq!(model.store.borrow().listing_count.get(), listing_count);
}

#[tokio::test]
async fn a_clone_that_is_killed_in_any_batch_continues_without_writing_a_file_again() {
    let (mut model, ann, _) = start_project().await;
    save_paths(&mut model, &ann, &["art/0", "art/1", "art/2", "code/0", "code/1"]).await;
    let mut partial_count = 0;
    for action_count in 0.. {
        let (user, options) = (User::new("dee", PREFIXES[0], &model.store), SyncOptions::default());
        if let Some(report) = sync_all(&user, Fault::KillAfter(action_count), &options).await {
            assert_eq!(report.files.len(), ann.files.read_contents().len());
            break;
        }
        let missing_count = ann.files.read_contents().len() - user.files.read_contents().len();
        partial_count += usize::from(missing_count > 0 && !user.files.read_contents().is_empty());
        let report = sync_all(&user, Fault::None, &options).await.unwrap();
        assert_eq!(report.files.len(), missing_count, "action_count={action_count}");
        assert_eq!(user.files.read_contents(), ann.files.read_contents());
        assert!(user.get_status().files.is_empty() && user.files.is_read_only("c.map"));
    }
    assert!(partial_count > 20, "{partial_count}");
}

#[tokio::test]
async fn a_clone_in_batches_prefers_a_directory_to_the_file_with_its_path() {
    let (mut model, ann, bob) = start_project().await;
    save_paths(&mut model, &ann, &["x", "x-1", "x-2", "x-3"]).await;
    save_paths(&mut model, &bob, &["x/1", "x/2", "x/3", "x/4", "x/5", "y", "z"]).await;
    let user = User::new("dee", PREFIXES[0], &model.store);
    let report = sync_all(&user, Fault::None, &SyncOptions::default()).await.unwrap();
    let [conflict] = &report.conflicts[..] else { panic!("{report:?}") };
    assert_eq!((&*conflict.path, conflict.nested_paths.len()), ("x", 5));
    let contents = user.files.read_contents();
    assert!(contents.contains_key("x/5") && !contents.contains_key("x"), "{contents:?}");
}
