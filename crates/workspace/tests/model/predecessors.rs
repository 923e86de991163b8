//! Saves after more unnumbered changes than one change can name.

use deltastore_model::limits::CHANGE_PREDECESSOR_COUNT_MAX;
use deltastore_model::{ChangeId, ErrorCode, FilePath};
use deltastore_workspace::Selection;
use deltastore_workspace::commands::{self, SaveOptions};

use crate::ancestry::start_project;
use crate::faults::Fault;
use crate::scenarios::PATH;

#[tokio::test(start_paused = true)]
async fn a_save_omits_no_unnumbered_change_even_if_it_is_forced() {
    check_saves_after_backlog(Some(ErrorCode::Unavailable)).await;
}

/// A known issue.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the error of the save")]
async fn a_save_needs_no_number_after_any_backlog() {
    check_saves_after_backlog(None).await;
}

async fn check_saves_after_backlog(expected_code: Option<ErrorCode>) {
    for is_forced in [false, true] {
        let (model, ann, _) = start_project().await;
        for index in 0..=CHANGE_PREDECESSOR_COUNT_MAX {
            let mut store = model.store.borrow_mut();
            let mut version = store.changes[0].last().unwrap().clone();
            version.path = FilePath::parse(&format!("{}{index}", ann.prefix)).unwrap();
            version.change = ChangeId::from(blake3::hash(&index.to_le_bytes()));
            version.id = version.change.get_version_id(0);
            version.time = jiff::Timestamp::from_second(store.changes.len() as i64 + 1).unwrap();
            store.changes.push(vec![version]);
        }
        model.store.borrow_mut().lacks_numbers = true;
        let selection = &Selection::select_all();
        let sync = ann.run_command(Fault::None, async |workspace, depot| {
            commands::sync_files(workspace, depot, selection, &Default::default()).await
        });
        sync.await.unwrap().unwrap();
        ann.files.write_file(PATH, "edit".into());
        let save_edit = async |is_forced| {
            let options = SaveOptions { message: "edit".into(), is_forced, ..Default::default() };
            let save = ann.run_command(Fault::None, async |workspace, depot| {
                commands::save_files(workspace, depot, selection, &options).await
            });
            save.await.unwrap()
        };
        let change_count = model.store.borrow().changes.len();
        let code = save_edit(is_forced).await.err().map(|error| error.get_code().unwrap());
        assert_eq!(code, expected_code, "the error of the save");
        assert_eq!(model.store.borrow().changes.len(), change_count + usize::from(code.is_none()));
        if code.is_none() {
            return;
        }
        model.store.borrow_mut().lacks_numbers = false;
        let report = save_edit(false).await.unwrap();
        assert_eq!((report.changes.len(), report.locks.warnings.len()), (1, 0));
    }
}
