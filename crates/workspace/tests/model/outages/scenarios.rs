//! Scripted commands after a save of unknown outcome.

use deltastore_client::{Error, Result};
use deltastore_model::ErrorCode;
use deltastore_workspace::commands::{self, ResolveOptions, SaveOptions, SyncOptions};
use deltastore_workspace::{Depot, SaveReport, Selection, Workspace};

use crate::cluster::SaveFault;
use crate::faults::Fault;
use crate::scenarios::{PATH, create_conflict, read_head_texts, resolve_file};
use crate::user::User;
use crate::{Model, create_model};

const LOCKABLE_PATH: &str = "c.map";

async fn run_command<T>(
    user: &User,
    command: impl AsyncFnOnce(&mut Workspace, &Depot<'_>) -> Result<T>,
) -> Result<T> {
    user.run_command(Fault::None, command).await.unwrap()
}

async fn save_paths(user: &User, paths: &[&str], options: SaveOptions) -> Result<SaveReport> {
    run_command(user, async |workspace, depot| {
        commands::save_files(workspace, depot, &Selection::new(paths), &options).await
    })
    .await
}

async fn save_all(user: &User, message: &str) -> Result<SaveReport> {
    save_paths(user, &[], SaveOptions { message: message.into(), ..Default::default() }).await
}

async fn resolve_path(user: &User, path: &str) -> Result<SaveReport> {
    run_command(user, async |workspace, depot| {
        commands::resolve_file(workspace, depot, path, &ResolveOptions::default()).await
    })
    .await
}

async fn sync_all(user: &User, is_exact: bool) {
    let options = SyncOptions { is_exact, ..Default::default() };
    let sync = run_command(user, async |workspace, depot| {
        commands::sync_files(workspace, depot, &Selection::select_all(), &options).await
    });
    sync.await.unwrap();
}

async fn open_path(user: &User, path: &str) -> deltastore_workspace::LockReport {
    let open = run_command(user, async |workspace, depot| {
        commands::open_paths(workspace, depot, &[path.into()]).await
    });
    open.await.unwrap()
}

async fn move_path(user: &User, destination: &str) -> Result<()> {
    run_command(user, async |workspace, depot| {
        commands::move_path(workspace, Some(depot), PATH, destination).await.map(drop)
    })
    .await
}

fn assert_unknown(result: Result<SaveReport>) {
    assert_eq!(result.unwrap_err().get_code(), Some(ErrorCode::OutcomeUnknown));
}

/// Without `fault`, the next save is visible and has no number.
fn start_outage(model: &Model, fault: Option<SaveFault>) {
    let mut store = model.store.borrow_mut();
    store.outage_start = fault.is_none().then(|| store.get_last_number());
    store.next_save_fault = fault;
}

/// Returns two users, the first of whom has a pending save of `path` with the text `pending`.
async fn create_pending_save(path: &str, fault: Option<SaveFault>) -> (Model, [User; 2]) {
    let mut model = create_model(3);
    model.create_project().await;
    let [ann, bob] = [0, 1].map(|index| model.users[index].clone());
    if path == LOCKABLE_PATH {
        open_path(&ann, path).await;
    }
    ann.files.write_file(path, "pending".into());
    start_outage(&model, fault);
    assert_unknown(save_all(&ann, "pending").await);
    (model, [ann, bob])
}

/// Returns a user whose `resolve` of two binary heads has an unknown outcome.
async fn create_pending_resolution(fault: Option<SaveFault>) -> (Model, User) {
    let (model, _) = create_conflict([Some("\0ann"), Some("\0bob")]).await;
    let bob = model.users[1].clone();
    start_outage(&model, fault);
    assert_unknown(resolve_path(&bob, PATH).await);
    model.store.borrow_mut().end_faults();
    (model, bob)
}

#[tokio::test]
async fn a_mark_after_the_save_outlasts_its_record() {
    let (model, [ann, bob]) = create_pending_save(PATH, None).await;
    open_path(&ann, PATH).await;
    model.store.borrow_mut().end_faults();
    sync_all(&bob, false).await;
    bob.files.write_file(PATH, "pending, and bob's edit".into());
    save_all(&bob, "bob").await.unwrap();
    sync_all(&ann, false).await;
    let status = ann.get_status();
    assert_eq!((status.open, status.pending_save), (vec![PATH.into()], None));
    assert_eq!(ann.files.read_contents()[PATH], "pending");
}

#[tokio::test]
async fn a_save_that_arrives_after_its_reversal_is_synced() {
    for (fault, is_exact) in [(None, false), (Some(SaveFault::Delay), true)] {
        let (model, [ann, _]) = create_pending_save(PATH, fault).await;
        let revert = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::revert_files(workspace, depot, &Selection::new(&[PATH])).await
        };
        match is_exact {
            true => sync_all(&ann, true).await,
            false => drop(run_command(&ann, revert).await.unwrap()),
        }
        model.store.borrow_mut().end_faults();
        sync_all(&ann, false).await;
        assert!(save_all(&ann, "unrelated").await.unwrap().changes.is_empty());
        assert_eq!(ann.files.read_contents()[PATH], "pending");
    }
}

#[tokio::test]
async fn a_move_abandons_no_save_during_an_outage() {
    for (destination, fault) in [("xa.txt", Some(SaveFault::Delay)), ("A.txt", None)] {
        let (model, [ann, _]) = create_pending_save(PATH, fault).await;
        model.store.borrow_mut().outage_start = Some(2);
        let error = move_path(&ann, destination).await.unwrap_err();
        assert!(matches!(&error, Error::NeedsDecision(text) if text.contains("revert a.txt")));
        model.store.borrow_mut().end_faults();
        move_path(&ann, destination).await.unwrap();
        save_all(&ann, "move").await.unwrap();
        let store = model.store.borrow();
        let moved = store.changes.last().unwrap().iter().find(|version| !version.deleted).unwrap();
        assert_eq!(moved.copied_from.as_ref().unwrap().id, store.changes[2][0].id);
    }
    let (_model, [ann, _]) = create_pending_save(PATH, Some(SaveFault::Drop)).await;
    move_path(&ann, "xa.txt").await.unwrap();
    assert_eq!(ann.get_status().pending_save, None);
}

#[tokio::test]
async fn a_save_that_sends_nothing_keeps_the_pending_one_of_another_file() {
    let (model, [ann, _]) = create_pending_save(LOCKABLE_PATH, Some(SaveFault::Delay)).await;
    save_paths(&ann, &[PATH], SaveOptions::default()).await.unwrap();
    resolve_path(&ann, PATH).await.unwrap_err();
    assert_eq!(ann.get_status().pending_save.as_deref(), Some("pending"));
    model.store.borrow_mut().end_faults();
    sync_all(&ann, false).await;
    let status = ann.get_status();
    assert!(status.locked.is_empty() && status.files.is_empty() && status.pending_save.is_none());
}

#[tokio::test]
async fn a_save_that_keeps_files_open_keeps_the_lock_of_the_pending_one() {
    for message in ["pending", "other"] {
        let (model, [ann, _]) = create_pending_save(LOCKABLE_PATH, None).await;
        model.store.borrow_mut().end_faults();
        let options =
            SaveOptions { message: message.into(), keeps_open: true, ..Default::default() };
        assert!(save_paths(&ann, &[], options).await.unwrap().locks.released.is_empty());
        let status = ann.get_status();
        assert_eq!([status.open, status.locked], [[LOCKABLE_PATH]; 2]);
        assert_eq!(model.store.borrow().locks.len(), 1);
    }
}

#[tokio::test]
async fn a_lock_after_the_save_outlasts_its_record_by_another_save() {
    let (model, [ann, _]) = create_pending_save(LOCKABLE_PATH, Some(SaveFault::Delay)).await;
    open_path(&ann, LOCKABLE_PATH).await;
    model.store.borrow_mut().end_faults();
    assert_eq!(save_all(&ann, "other").await.unwrap().changes.len(), 1);
    assert_eq!(ann.get_status().locked, [LOCKABLE_PATH]);
}

#[tokio::test]
async fn a_new_lock_is_not_reported_as_released() {
    let (model, [ann, _]) = create_pending_save(LOCKABLE_PATH, None).await;
    model.store.borrow_mut().end_faults();
    let report = open_path(&ann, LOCKABLE_PATH).await;
    assert_eq!((report.locked, report.sync.locks.released), (vec![LOCKABLE_PATH.into()], vec![]));
}

#[tokio::test]
async fn a_tag_has_the_stored_save() {
    let (model, [ann, _]) = create_pending_save(PATH, None).await;
    model.store.borrow_mut().end_faults();
    let request = run_command(&ann, async |workspace, depot| {
        let request = commands::create_tag_request(workspace)?;
        commands::add_tag_files(workspace, depot, request).await
    });
    let request = request.await.unwrap();
    let mut store = model.store.borrow_mut();
    store.add_tag(request);
    assert!(store.tags[0].entries.iter().any(|entry| entry.id == store.changes[2][0].id));
}

#[tokio::test]
async fn a_repeated_resolve_keeps_a_head_that_no_command_has_listed() {
    let (model, bob) = create_pending_resolution(None).await;
    let ann = &model.users[0];
    ann.files.write_file(PATH, "\0ann again".into());
    save_all(ann, "again").await.unwrap();
    open_path(&bob, "b.txt").await;
    assert_eq!(resolve_file(&bob, None).await.conflicts.len(), 1);
    assert_eq!(read_head_texts(&model), ["\0bob", "\0ann again"]);
    resolve_file(&bob, None).await;
    assert_eq!(read_head_texts(&model), ["\0bob"]);
}

#[tokio::test]
async fn a_resolve_with_another_choice_is_no_repetition() {
    for (fault, expected_text) in [(None, "\0bob"), (Some(SaveFault::Drop), "\0ann")] {
        let (model, bob) = create_pending_resolution(fault).await;
        let id = model.store.borrow().changes[2][0].id.to_string();
        for _ in 0..2 {
            assert_eq!(resolve_file(&bob, Some(id.clone())).await.is_refused(), fault.is_none());
            assert_eq!(read_head_texts(&model), [expected_text]);
        }
    }
}

#[tokio::test]
async fn a_resolve_of_a_directory_goes_on_after_it_has_recorded_a_save() {
    let (model, _) = create_conflict([Some("\0ann"), Some("\0bob")]).await;
    let bob = &model.users[1];
    bob.files.write_file("b.txt", "pending".into());
    start_outage(&model, None);
    assert_unknown(save_all(bob, "pending").await);
    model.store.borrow_mut().end_faults();
    assert_eq!(resolve_path(bob, "").await.unwrap().changes.len(), 2);
    assert_eq!(read_head_texts(&model), ["\0bob"]);
}
