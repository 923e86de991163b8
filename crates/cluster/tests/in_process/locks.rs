//! The round trips of lock requests. The clock is virtual, so only the network takes time.

use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::{EntryRequest, EntrySource};
use deltastore_model::{
    ChangeHeader, FilePath, LockAction, LockOutcome, LockOwner, LockRequest, LockRequestId,
    LogDirectives,
};
use deltastore_store::{LockCheck, LockQuery};
use tokio::time::{Instant, sleep};

use crate::fixture::{Fixture, create_header, save_content, start_cluster};

const ROUND_TRIP: Duration = Duration::from_millis(80);
const NODES: [&str; 3] = ["a1", "b1", "c1"];

async fn measure_lock(fixture: &Fixture, index: usize, path_count: usize) -> Duration {
    let create_path = |file| FilePath::parse(&format!("game/levels/{index}/{file}.umap")).unwrap();
    let request = LockRequest {
        id: LockRequestId((index as u128).to_le_bytes()),
        owner: LockOwner { user: "artist".into(), workspace: "workspace".into() },
        action: LockAction::Acquire((0..path_count).map(create_path).collect()),
    };
    let start_time = Instant::now();
    let outcome = fixture.get_node(NODES[index % 3]).submit_lock_request(request).await;
    assert!(matches!(outcome, Ok(LockOutcome::Granted { .. })), "{outcome:?}");
    start_time.elapsed()
}

/// Returns a cluster whose sites are `ROUND_TRIP` apart, and whose depot has a leader.
async fn start_wan_cluster() -> Arc<Fixture> {
    let fixture = start_cluster(&["a", "b", "c"]).await;
    fixture.wan_delays.lock().extend((0..=u8::MAX).map(|kind| (kind, ROUND_TRIP)));
    // A node that has measured the round trip without that delay would suspect every other site.
    let layout = fixture.get_node("a1").get_layout();
    layout
        .sites
        .iter()
        .flat_map(|site| &site.nodes)
        .for_each(|node| fixture.restart_node(&node.name));
    sleep(Duration::from_secs(5)).await;
    measure_lock(&fixture, 0, 1).await;
    fixture
}

fn create_deletion(path: FilePath) -> EntryRequest {
    let source = EntrySource::Deletion;
    EntryRequest { path, parents: vec![], attributes: Default::default(), source, origin: None }
}

#[tokio::test(start_paused = true)]
async fn lock_takes_two_round_trips_after_a_pause_and_while_changes_are_numbered() {
    let fixture = start_wan_cluster().await;
    sleep(Duration::from_secs(30)).await;
    let mut durations = Vec::new();
    for index in 1..=3 {
        durations.push(measure_lock(&fixture, index, 1).await);
    }
    let (node, path) = (fixture.get_node("b2"), FilePath::parse("game/file").unwrap());
    let saves = tokio::spawn(async move {
        for index in 0..u32::MAX {
            save_content(&node, &path, &[], index.to_le_bytes().into()).await.unwrap();
        }
    });
    for index in 4..22 {
        durations.push(measure_lock(&fixture, index, [1, 1000][index % 2]).await);
    }
    assert!(!saves.is_finished());
    let limit = 2 * ROUND_TRIP + Duration::from_millis(30);
    assert!(durations.iter().all(|duration| *duration <= limit), "{durations:?}");
}

#[tokio::test(start_paused = true)]
async fn lock_check_adds_no_round_trip_to_an_allowed_save_and_refuses_an_unknown_grant() {
    let fixture = start_wan_cluster().await;
    let path = FilePath::parse("game/levels/0/0.umap").unwrap();
    let save = async |node: &str, user: &str, grant: Option<u128>| {
        let grant = grant.map(|index| LockRequestId(index.to_le_bytes()));
        let mut names = user.split('@').map(String::from);
        let check = LockCheck {
            user: names.next().unwrap(),
            workspace: names.next(),
            files: vec![(path.clone(), grant)],
            is_forced: false,
        };
        let entry = create_deletion(path.clone());
        let header = ChangeHeader { message: format!("{node} {user}").into(), ..create_header() };
        let (node, start_time) = (fixture.get_node(node), Instant::now());
        let outcome = node.save_unless_locked(header, Default::default(), vec![entry], Some(check));
        (outcome.await.unwrap().is_ok(), start_time.elapsed().div_duration_f64(ROUND_TRIP) as u32)
    };
    for node in ["a1", "a2", "a3", "a4", "a5"] {
        assert_eq!(save(node, "other", None).await, (false, 1));
        assert_eq!(save(node, "other", Some(0)).await, (false, 1));
        assert_eq!(save(node, "other", Some(1)).await, (false, 3));
        assert_eq!(save(node, "artist@laptop", None).await, (false, 1));
        assert_eq!(save(node, "artist@laptop", Some(0)).await, (true, 1));
        assert_eq!(save(node, "artist@workspace", None).await, (true, 1));
        assert_eq!(save(node, "artist", None).await, (true, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn forced_save_takes_a_second_round_trip_only_if_it_passes_a_lock() {
    let fixture = start_wan_cluster().await;
    let path = FilePath::parse("game/levels/0/0.umap").unwrap();
    for (user, expected) in [("artist", (false, 1)), ("other", (true, 2))] {
        let files = vec![(path.clone(), None)];
        let check = Some(LockCheck { user: user.into(), workspace: None, files, is_forced: true });
        let header = ChangeHeader { author: user.into(), ..create_header() };
        let (node, entries) = (fixture.get_node("a1"), vec![create_deletion(path.clone())]);
        let start_time = Instant::now();
        let outcome = node.save_unless_locked(header, Default::default(), entries, check).await;
        let round_trip_count = start_time.elapsed().div_duration_f64(ROUND_TRIP) as u32;
        assert_eq!(
            (outcome.unwrap().unwrap()[0].version.stamp.is_forced, round_trip_count),
            expected
        );
    }
}

#[tokio::test(start_paused = true)]
async fn replica_that_missed_a_lock_refuses_the_save_too() {
    const LOG_REQUEST_KINDS: std::ops::RangeInclusive<u8> = 22..=23;
    let fixture = start_wan_cluster().await;
    for (index, name) in (1..).zip(["a2", "a3", "a4", "a5"]) {
        let delays = LOG_REQUEST_KINDS.map(|kind| ((kind, name), Duration::from_secs(3)));
        *fixture.receiver_delays.lock() = delays.collect();
        measure_lock(&fixture, 3 * index, 1).await;
        let path = FilePath::parse(&format!("game/levels/{}/0.umap", 3 * index)).unwrap();
        let files = vec![(path.clone(), None)];
        let check = LockCheck { user: "other".into(), workspace: None, files, is_forced: false };
        let entry = create_deletion(path);
        let node = fixture.get_node(name);
        let outcome =
            node.save_unless_locked(create_header(), Default::default(), vec![entry], Some(check));
        assert!(outcome.await.unwrap().is_err(), "node={name}");
        sleep(Duration::from_secs(5)).await;
    }
}

/// Deletes the first `path_count` files of `measure_lock(fixture, index, ..)` as `user`, unforced,
/// and returns whether that passed the locks.
async fn delete_files(
    fixture: &Fixture,
    (node, user): (&str, &str),
    (index, path_count): (usize, usize),
    released_grant: Option<u128>,
) -> bool {
    let create_path = |file| FilePath::parse(&format!("game/levels/{index}/{file}.umap")).unwrap();
    let paths = || (0..path_count).map(create_path);
    let grant = released_grant.map(|id| LockRequestId(id.to_le_bytes()));
    let files = paths().map(|path| (path, grant)).collect();
    let check = LockCheck { user: user.into(), workspace: None, files, is_forced: false };
    let releases = paths().filter_map(|path| Some((path, grant?))).collect();
    let header = ChangeHeader { author: user.into(), message: node.into(), ..create_header() };
    let directives = LogDirectives { releases, ..Default::default() };
    let (node, entries) = (fixture.get_node(node), paths().map(create_deletion).collect());
    node.save_unless_locked(header, directives, entries, Some(check)).await.unwrap().is_ok()
}

#[tokio::test(start_paused = true)]
async fn holder_saves_at_a_site_that_knows_only_the_previous_lock() {
    let fixture = start_wan_cluster().await;
    let path = FilePath::parse("game/levels/0/0.umap").unwrap();
    sleep(Duration::from_secs(5)).await;
    // Site b does not lead the depot, and gets no vote, announcement or anti-entropy.
    let delays = ["b1", "b2", "b3", "b4", "b5"].map(|name| [22, 23].map(|kind| (kind, name)));
    *fixture.receiver_delays.lock() =
        delays.concat().into_iter().map(|key| (key, Duration::from_secs(3))).collect();
    fixture.wan_delays.lock().insert(19, Duration::from_secs(3));
    let actions = [LockAction::Break(vec![path.clone()]), LockAction::Acquire(vec![path])];
    for (id, action) in (1u128..).zip(actions) {
        let owner = LockOwner { user: "other".into(), workspace: "workspace".into() };
        let request = LockRequest { id: LockRequestId(id.to_le_bytes()), owner, action };
        fixture.get_node("a1").submit_lock_request(request).await.unwrap();
    }
    let query = LockQuery { limit: 1, ..Default::default() };
    let known_locks = fixture.get_node("b1").list_locks(query).await.unwrap();
    assert_eq!(&*known_locks[0].owner.user, "artist");
    assert!(delete_files(&fixture, ("b1", "other"), (0, 1), Some(2)).await);
}

/// A replica that lacks the releasing change reports only the first 100 of its locks.
#[tokio::test(start_paused = true)]
async fn many_locks_that_an_unnumbered_change_releases_block_no_save() {
    const COMMIT_AND_FETCH_KINDS: [u8; 2] = [11, 21];
    const LOCAL_NODES: [&str; 5] = ["a1", "a2", "a3", "a4", "a5"];
    for lagging_node in LOCAL_NODES {
        let fixture = start_wan_cluster().await;
        measure_lock(&fixture, 3, 250).await;
        sleep(Duration::from_secs(5)).await;
        let delay = Duration::from_secs(3);
        fixture.wan_delays.lock().insert(22, delay);
        *fixture.receiver_delays.lock() =
            COMMIT_AND_FETCH_KINDS.map(|kind| ((kind, lagging_node), delay)).into();
        assert!(delete_files(&fixture, ("a1", "artist"), (3, 250), Some(3)).await);
        for node in LOCAL_NODES {
            assert_eq!(count_locks(&fixture, node).await, 1);
            assert!(delete_files(&fixture, (node, "other"), (3, 250), None).await, "node={node}");
        }
    }
}

/// Saves the file of `measure_lock(fixture, index, 1)` as `author`, and releases the grant `grant`.
async fn save_with_release(
    fixture: &Fixture,
    node: &str,
    author: &str,
    index: usize,
    grant: usize,
) {
    let path = FilePath::parse(&format!("game/levels/{index}/0.umap")).unwrap();
    let releases = vec![(path.clone(), LockRequestId((grant as u128).to_le_bytes()))];
    let directives = LogDirectives { releases, ..Default::default() };
    let source = EntrySource::Deletion;
    let entry = EntryRequest {
        path,
        parents: vec![],
        attributes: Default::default(),
        source,
        origin: None,
    };
    let header = ChangeHeader {
        author: author.into(),
        message: grant.to_string().into(),
        ..create_header()
    };
    let (node, start_time) = (fixture.get_node(node), Instant::now());
    node.save_unless_locked(header, directives, vec![entry], None).await.unwrap().unwrap();
    assert!(start_time.elapsed() < 2 * ROUND_TRIP, "{:?}", start_time.elapsed());
}

async fn count_locks(fixture: &Fixture, node: &str) -> usize {
    let query = LockQuery { limit: 100, ..Default::default() };
    fixture.get_node(node).list_locks(query).await.unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn lock_that_a_save_releases_is_free_at_every_site_once_the_save_returns() {
    let fixture = start_wan_cluster().await;
    for index in 1..=9 {
        let (saver, next_holder) = (NODES[index % 3], NODES[index / 3 % 3]);
        measure_lock(&fixture, index, 1).await;
        save_with_release(&fixture, saver, "artist", index, index).await;
        assert_eq!(count_locks(&fixture, saver).await, index);
        let path = FilePath::parse(&format!("game/levels/{index}/0.umap")).unwrap();
        let request = LockRequest {
            id: LockRequestId((100 + index as u128).to_le_bytes()),
            owner: LockOwner { user: "other".into(), workspace: "workspace".into() },
            action: LockAction::Acquire(vec![path]),
        };
        let outcome = fixture.get_node(next_holder).submit_lock_request(request).await;
        assert_eq!(outcome.unwrap(), LockOutcome::Granted { number: index as u64 });
    }
}

#[tokio::test(start_paused = true)]
async fn save_releases_only_the_named_grant_of_its_author() {
    let fixture = start_wan_cluster().await;
    for (author, grant, expected_count) in [("other", 0, 1), ("artist", 1, 1), ("artist", 0, 0)] {
        save_with_release(&fixture, "b1", author, 0, grant).await;
        assert_eq!(count_locks(&fixture, "b1").await, expected_count);
        sleep(Duration::from_secs(5)).await;
        for node in NODES {
            assert_eq!(count_locks(&fixture, node).await, expected_count, "node={node}");
        }
    }
}

/// After a failover at the first suspicion, two leaders would preempt each other.
#[tokio::test(start_paused = true)]
async fn short_delay_of_the_network_does_not_replace_the_leader() {
    for delay_ms in [100, 400] {
        for sender in 1..=3 {
            let fixture = start_wan_cluster().await;
            let set_round_trip =
                |delay| fixture.wan_delays.lock().values_mut().for_each(|value| *value = delay);
            sleep(Duration::from_secs(30)).await;
            set_round_trip(ROUND_TRIP + Duration::from_millis(delay_ms));
            let end_delay = async {
                sleep(Duration::from_millis(130)).await;
                set_round_trip(ROUND_TRIP);
            };
            let mut durations =
                vec![tokio::join!(measure_lock(&fixture, sender, 1000), end_delay).0];
            for index in sender + 1..sender + 4 {
                durations.push(measure_lock(&fixture, index, 1000).await);
            }
            let limit = 2 * ROUND_TRIP + Duration::from_millis(30);
            println!("{delay_ms} {durations:?}");
            durations[0] -= Duration::from_millis(delay_ms);
            assert!(
                durations.iter().all(|duration| *duration <= limit),
                "{delay_ms}: {durations:?}"
            );
        }
    }
}
