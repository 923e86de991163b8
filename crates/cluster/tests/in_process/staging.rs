//! Retries of changes whose records are staged.

use std::time::Duration;

use deltastore_cluster::{EntryRequest, EntrySource, Settings};
use deltastore_model::{
    FilePath, LockAction, LockOwner, LockRequest, LockRequestId, LogDirectives,
};
use deltastore_store::LockQuery;
use tokio::time::sleep;

use crate::fixture::{RequestFault, create_header, start_configured_cluster};

const COMMIT_AT_SITE: u8 = 41;

/// One attempt releases a lock and the other does not. Site c gets no delivery, and so pulls the change.
#[tokio::test(start_paused = true)]
async fn retry_has_its_own_directives_at_every_site() {
    for retry_releases in [false, true] {
        let settings = Settings { staged_entry_count_min: 2, ..Settings::default() };
        let fixture = start_configured_cluster(&["a", "b", "c"], settings).await;
        let (node, grant) = (fixture.get_node("a1"), LockRequestId([1; 16]));
        let paths = ["game/a", "game/b"].map(|path| FilePath::parse(path).unwrap());
        let owner = LockOwner { user: "artist".into(), workspace: "workspace".into() };
        let action = LockAction::Acquire(vec![paths[1].clone()]);
        node.submit_lock_request(LockRequest { id: grant, owner, action }).await.unwrap();
        let attempt_save = async |releases: bool, failing_sites| {
            *fixture.request_faults.lock() = vec![RequestFault {
                kind: COMMIT_AT_SITE,
                sites: failing_sites,
                delay: Duration::ZERO,
            }];
            let entries = paths.clone().map(|path| EntryRequest {
                path,
                parents: Vec::new(),
                attributes: Default::default(),
                source: EntrySource::Deletion,
                origin: None,
            });
            let releases = Vec::from_iter(releases.then(|| (paths[1].clone(), grant)));
            let directives = LogDirectives { releases, ..Default::default() };
            node.save_unless_locked(create_header(), directives, entries.into(), None).await.is_ok()
        };
        assert!(!attempt_save(!retry_releases, &['b', 'c']).await);
        assert!(attempt_save(retry_releases, &['c']).await);
        sleep(Duration::from_secs(10)).await;
        for site in ["a", "b", "c"] {
            let query = LockQuery { limit: 1, ..Default::default() };
            let locks = fixture.get_node(&format!("{site}1")).list_locks(query).await.unwrap();
            assert_eq!(locks.is_empty(), retry_releases, "site={site}");
        }
    }
}
