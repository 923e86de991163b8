//! The upload of an edit runs beside its check for stale edits.

use std::fs;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use crate::common::proxy::{Proxy, Verdict};
use crate::user::{create_content, start_pair};

const STAGING_TIMEOUT: Duration = Duration::from_secs(20);

fn edit_content(content: &[u8], offset: usize) -> Vec<u8> {
    [&content[..offset], &create_content(offset as u64, 100), &content[offset + 100..]].concat()
}

#[test]
fn an_edit_is_staged_during_its_check_and_committed_only_after_it() {
    let (cluster, ann, bob) = start_pair(&[]);
    for (seed, is_stale) in [(1, false), (2, true)] {
        let (path, older) = (&seed.to_string(), create_content(seed, 1 << 20));
        let newer = edit_content(&older, 1000);
        bob.save_file(path, &older, 0);
        ann.run_json(&["sync", path], 0);
        ann.save_file(path, &newer, 0);
        bob.run_json(&["sync", path], 0);
        bob.write_file(path, edit_content(if is_stale { &older } else { &newer }, 500_000));

        // The check must download `older`, which the proxy allows only once the edit is staged.
        let state = Arc::new((Mutex::new(Vec::new()), Condvar::new()));
        let shared_state = state.clone();
        let proxy = Proxy::start(&cluster.get_urls("b"), move |line| {
            let (requests, change) = &*shared_state;
            let mut requests = requests.lock().unwrap();
            let kinds = ["POST /v1/stage", "POST /v1/read", "POST /v1/changes", "PUT "];
            let kind = kinds.into_iter().find(|kind| line.starts_with(kind));
            if kind == Some("POST /v1/read") {
                let result = change.wait_timeout_while(requests, STAGING_TIMEOUT, |r| r.is_empty());
                requests = result.unwrap().0;
            }
            requests.extend(kind);
            change.notify_all();
            Verdict::Forward
        });
        bob.use_proxy(&proxy).run_json(&["save", "-m", "edit", path], if is_stale { 3 } else { 0 });
        let mut requests = state.0.lock().unwrap().clone();
        requests.dedup();
        let expected = ["POST /v1/stage", "POST /v1/read", "POST /v1/changes"];
        assert_eq!(requests, expected[..if is_stale { 2 } else { 3 }]);
        assert_eq!(ann.get_log(path).len(), if is_stale { 2 } else { 3 });
    }
    bob.run_json(&["save", "-m", "edit", "--trust-parents"], 0);
    ann.run_json(&["sync"], 0);
    for path in ["1", "2"] {
        assert_eq!(fs::read(ann.root.join(path)).unwrap(), fs::read(bob.root.join(path)).unwrap());
    }
}

#[test]
fn a_file_that_is_rewritten_during_its_check_is_not_saved() {
    let (cluster, ann, bob) = start_pair(&[]);
    let older = create_content(1, 1 << 20);
    let newer = edit_content(&older, 1000);
    bob.save_file("level", &older, 0);
    ann.run_json(&["sync"], 0);
    ann.save_file("level", &newer, 0);
    bob.run_json(&["sync"], 0);
    bob.write_file("level", edit_content(&older, 500_000));

    // The stale edit is staged, and then replaced by a correct one before the comparison reads the file.
    let (path, correct_edit) = (bob.root.join("level"), edit_content(&newer, 600_000));
    let (is_staged, change) = (Mutex::new(false), Condvar::new());
    let proxy = Proxy::start(&cluster.get_urls("b"), move |line| {
        let mut is_staged = is_staged.lock().unwrap();
        *is_staged |= line.starts_with("POST /v1/stage");
        change.notify_all();
        if line.starts_with("POST /v1/read") {
            drop(change.wait_timeout_while(is_staged, STAGING_TIMEOUT, |is_staged| !*is_staged));
            fs::write(&path, &correct_edit).unwrap();
        }
        Verdict::Forward
    });
    let output = bob.use_proxy(&proxy).run_text(&["save", "-m", "edit"], 1);
    assert!(output.contains("changed while"), "{output}");
    assert_eq!(ann.get_log("level").len(), 2);
    bob.run_json(&["save", "-m", "edit"], 0);
}
