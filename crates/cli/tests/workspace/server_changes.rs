//! Lagging sites, restored clusters, other tokens and a rebuilt state.

use std::fs;

use crate::common::proxy::{Proxy, Verdict};
use crate::common::wait_until;
use crate::faults::{FaultyCluster, SITES};
use crate::user::{User, list_differences, list_fields, start_pair};

#[test]
fn a_lagging_site_moves_no_file_backward() {
    let faults = FaultyCluster::start();
    let at_c = User::create_clone(&faults.cluster, "c");
    for path in ["deleted", "edited"] {
        at_c.save_file(path, "1", 0);
    }
    let at_a = at_c.use_site(&faults.cluster, "a");
    User::create_clone(&faults.cluster, "c").save_file("new/nested", "1", 0);
    wait_until("site a has the directory", || !at_a.get_heads("new/nested").is_empty());
    faults.run_without_site_c(|| {
        at_a.run_json(&["rm", "deleted"], 0);
        ["edited", "new"].iter().for_each(|path| at_a.write_file(path, "2"));
        at_a.run_json(&["save", "-m", "second"], 3);
    });
    let snapshot = at_a.take_snapshot();
    let report = at_c.run_json(&["sync", "--exact"], 3);
    assert_eq!(list_differences(&report), ["ahead deleted", "ahead edited", "ahead new"]);
    assert_eq!((at_c.take_snapshot(), at_c.list_unsaved()), (snapshot, vec![]));
}

#[test]
fn versions_that_a_restored_cluster_lacks_are_unsaved_work() {
    let mut faults = FaultyCluster::start();
    let ann = User::create_clone(&faults.cluster, "a");
    let first_id = ann.save_file("level", "monday", 0);
    ann.run_json(&["tag", "create", "monday"], 0);
    faults.take_backup();
    ann.save_file("level", "tuesday", 0);
    ann.save_file("prop", "tuesday", 0);
    let [farm, bob] = ["a"; 2].map(|site| User::create_clone(&faults.cluster, site));
    faults.restore_backup();
    let snapshot = ann.take_snapshot();
    assert!(farm.run_text(&["restore", "level", "--version", &first_id], 1).contains("no site"));
    for (user, arguments) in [(&ann, &["sync"][..]), (&farm, &["sync", "--tag", "monday"])] {
        assert_eq!(list_differences(&user.run_json(arguments, 3)), ["lost level", "lost prop"]);
        assert_eq!(user.take_snapshot(), snapshot);
    }
    assert_eq!(ann.list_unsaved(), ["modified level", "added prop"]);
    ann.run_json(&["save", "level", "-m", "again"], 0);
    assert_eq!(ann.get_heads("level")[0]["parents"][0], first_id);
    // Bob edits a version that is gone, without a sync.
    bob.save_file("prop", "wednesday", 0);
}

#[test]
fn an_unsaved_merge_does_not_keep_a_lost_version_from_being_saved() {
    let mut faults = FaultyCluster::start();
    let (ann, dash) = (User::create_clone(&faults.cluster, "a"), User::new(&faults.cluster, "a"));
    ann.save_file("main/level", "1\n2\n3\n", 0);
    ann.run_json(&["branch", "create", "game/main", "game/dash"], 0);
    ann.save_file("main/level", "main\n2\n3\n", 0);
    faults.take_backup();
    dash.run_json(&["clone", "game/dash", "."], 0);
    dash.save_file("level", "1\n2\nlost\n", 0);
    dash.run_json(&["merge", "game/main"], 0);
    faults.restore_backup();
    assert!(dash.run_text(&["sync"], 3).contains("has ended"));
    dash.run_json(&["merge", "--abort"], 1);
    dash.run_json(&["save", "-m", "again"], 0);
    ann.run_json(&["sync"], 0);
    assert_eq!(ann.read_text("dash/level"), "main\n2\nlost\n");
}

#[test]
fn a_sync_follows_the_rights_of_the_current_token() {
    let (cluster, ann, _) = start_pair(&[("art/a", "1"), ("code/b", "1"), ("maps/c", "1")]);
    for rights in [&["--read=game/art/"][..], &["--read=game/art/", "--read=game/code"]] {
        let restricted = User::new(&cluster, "a").use_token(&ann.create_token(rights));
        assert_eq!(restricted.run_json(&["clone", "game", "."], 0)["is_partial"], true);
        let unrestricted = restricted.use_token(cluster.get_token());
        unrestricted.run_json(&["sync"], 0);
        assert_eq!(unrestricted.take_snapshot(), ann.take_snapshot());
        let differences = list_differences(&restricted.run_json(&["sync"], 3));
        assert_eq!(differences.last().unwrap(), "unreadable maps/c");
        for difference in differences {
            fs::remove_file(restricted.root.join(difference.split_once(' ').unwrap().1)).unwrap();
        }
        restricted.run_json(&["sync"], 0);
        unrestricted.run_json(&["sync"], 0);
        assert_eq!(unrestricted.take_snapshot(), ann.take_snapshot());
    }
}

#[test]
fn a_rebuilt_state_undoes_no_change_of_others() {
    let (cluster, ann, bob) = start_pair(&[("deleted", "1"), ("edited", "1")]);
    let eve = User::create_clone(&cluster, "b");
    ann.run_json(&["rm", "deleted"], 0);
    ann.write_file("edited", "2");
    ann.run_json(&["save", "-m", "second"], 0);
    for user in [&bob, &eve] {
        fs::remove_dir_all(user.root.join(".deltastore")).unwrap();
        user.run_json(&["init", "game"], 0);
    }
    let report = eve.run_json(&["save", "-m", "without a sync"], 3);
    assert_eq!(report["outdated"], serde_json::json!(["deleted", "edited"]));
    for user in [&bob, &eve] {
        assert_eq!(
            list_fields(&user.run_json(&["sync"], 3)["unsaved"], "path"),
            ["deleted", "edited"]
        );
        let report = user.run_json(&["save", "-m", "after a sync"], 3);
        assert_eq!(report["outdated"], serde_json::json!(["deleted", "edited"]));
        assert!(list_fields(&report["files"], "id").is_empty());
        user.run_json(&["revert", "."], 0);
        user.run_json(&["sync"], 0);
        assert!(list_fields(&user.run_json(&["save", "-m", "none"], 0)["files"], "id").is_empty());
        assert_eq!(user.take_snapshot(), ann.take_snapshot());
    }
}

#[test]
fn a_number_that_was_given_again_after_a_restore_is_noticed() {
    let mut faults = FaultyCluster::start();
    let [ann, bob] = ["a"; 2].map(|site| User::create_clone(&faults.cluster, site));
    faults.take_backup();
    ann.save_file("lost", "1", 0);
    // Unlike `sync`, this waits for the number.
    ann.run_json(&["changes"], 0);
    ann.run_json(&["sync"], 0);
    let farm = User::new(&faults.cluster, "a");
    farm.run_json(&["clone", "game", ".", "--change", "1"], 0);
    ann.save_file("also_lost", "1", 0);
    faults.restore_backup();
    bob.save_file("other", "1", 0);
    let report = farm.run_json(&["sync", "--change", "1", "--exact"], 0);
    assert_eq!(report["is_cluster_restored"], true);
    assert_eq!(farm.take_snapshot(), bob.take_snapshot());
    let report = ann.run_json(&["save", "-m", "again"], 0);
    assert_eq!(list_fields(&report["files"], "path"), ["also_lost", "lost"]);
    // Its predecessor has vanished, and it still gets a number.
    farm.run_json(&["sync", "--change", report["changes"][0].as_str().unwrap()], 0);
    assert_eq!(farm.take_snapshot().len(), 3);
}

#[test]
fn a_lost_version_that_an_earlier_token_hid_is_kept() {
    let mut faults = FaultyCluster::start();
    let ann = User::new(&faults.cluster, "a");
    ann.run_json(&["clone", "game", "."], 0);
    let restricted = ann.use_token(&ann.create_token(&["--read=game/art"]));
    ann.save_file("art/a", "1", 0);
    faults.take_backup();
    ann.save_file("excluded", "1", 0);
    faults.restore_backup();
    assert_eq!(
        list_differences(&restricted.run_json(&["sync", "--include", "art"], 3)),
        ["unreadable excluded"]
    );
    assert_eq!(list_differences(&ann.run_json(&["sync"], 3)), ["lost excluded"]);
    assert_eq!(ann.list_unsaved(), ["added excluded"]);
}

#[test]
fn a_lock_is_released_although_the_last_save_is_lost() {
    let mut faults = FaultyCluster::start();
    let [ann, bob] = ["a", "b"].map(|site| User::create_clone(&faults.cluster, site));
    ann.run_json(&["lock", "level"], 0);
    faults.take_backup();
    ann.save_file("other", "1", 0);
    faults.restore_backup();
    bob.run_json(&["lock", "level"], 3);
    ann.run_json(&["unlock", "level"], 0);
    bob.run_json(&["lock", "level"], 0);
}

#[test]
fn a_lock_that_a_restored_cluster_lacks_is_forgotten() {
    let mut faults = FaultyCluster::start();
    faults.take_backup();
    let commands = [&["sync"][..], &["save", "-m", "none"], &["status", "--remote"], &["locks"]];
    let users = commands.map(|command| {
        let user = User::create_clone(&faults.cluster, "a");
        user.run_json(&["lock", command[0]], 0);
        user
    });
    faults.restore_backup();
    for (user, command) in users.iter().zip(commands) {
        let text = user.run_text(command, 0);
        assert!(text.contains("no longer exists"), "{command:?}: {text}");
        assert!(user.run_json(&["status"], 0)["locked"][0].is_null());
    }
}

#[test]
fn a_lock_that_a_lagging_site_lacks_is_kept() {
    let faults = FaultyCluster::start();
    let ann = User::create_clone(&faults.cluster, "a");
    faults.run_without_site_c(|| {
        let lock_file =
            || ann.create_command(&["lock", "level"]).output().unwrap().status.success();
        wait_until("sites a and b grant the lock", lock_file);
    });
    ann.use_site(&faults.cluster, "c").run_json(&["sync"], 0);
    assert_eq!(ann.run_json(&["status"], 0)["locked"][0], "level");
}

#[test]
fn a_sync_continues_after_the_cluster_secret_was_replaced() {
    let mut faults = FaultyCluster::start();
    let ann = User::create_clone(&faults.cluster, "a");
    ["deleted", "edited"].iter().for_each(|path| _ = ann.save_file(path, "1", 0));
    let bob = User::create_clone(&faults.cluster, "a");
    ann.run_json(&["rm", "deleted"], 0);
    ann.run_json(&["save", "-m", "before"], 0);
    let token = faults.replace_secret();
    assert!(!bob.create_command(&["sync"]).output().unwrap().status.success());
    let [ann, bob] = [ann, bob].map(|user| user.use_token(&token));
    for content in ["2", "3"] {
        ann.save_file("edited", content, 0);
        assert_eq!(bob.run_json(&["sync"], 0)["is_cluster_restored"], false);
        assert_eq!(bob.take_snapshot(), ann.take_snapshot());
    }
}

#[test]
fn versions_that_were_lost_after_the_last_sync_are_found_without_a_sync() {
    let mut faults = FaultyCluster::start();
    User::create_clone(&faults.cluster, "a").save_file("undo", "old", 0);
    let paths = ["save", "other", "rm", "status", "undo"];
    let users = paths.map(|_| User::create_clone(&faults.cluster, "a"));
    faults.take_backup();
    users.iter().zip(paths).for_each(|(user, path)| _ = user.save_file(path, "lost", 0));
    faults.restore_backup();
    let report = users[0].run_json(&["save", "-m", "again"], 0);
    assert_eq!(list_fields(&report["files"], "path"), ["save"]);
    // A save whose probe fails must not hide the loss from the next one.
    let proxy = Proxy::start(&faults.cluster.get_urls("a"), |line| {
        if line.contains("game/other") { Verdict::DropRequest } else { Verdict::Forward }
    });
    users[1].use_failing_proxy(&proxy).save_file("new", "1", 0);
    let report = users[1].run_json(&["save", "-m", "again"], 0);
    assert_eq!(list_fields(&report["files"], "path"), ["other"]);
    assert!(users[2].run_text(&["rm", "rm"], 1).contains("has unsaved changes"));
    assert_eq!(users[2].read_text("rm"), "lost");
    let report = users[3].run_json(&["status", "--remote"], 0);
    assert_eq!(list_fields(&report["files"], "path"), ["status"]);
    assert!(users[4].run_text(&["undo", "1"], 1).contains("unsaved"));
}

#[test]
fn a_new_file_keeps_the_parent_that_a_lagging_site_lacks() {
    let faults = FaultyCluster::start();
    let at_c = User::create_clone(&faults.cluster, "c");
    let save_deletion = |user: &User, path| {
        user.run_json(&["rm", path], 0);
        user.run_json(&["save", "-m", "delete"], 0)["files"][0]["id"].clone()
    };
    ["restored", "reused"].iter().for_each(|path| _ = at_c.save_file(path, "1", 0));
    save_deletion(&at_c, "reused");
    let (at_a, mut parents) = (at_c.use_site(&faults.cluster, "a"), Vec::new());
    at_a.run_json(&["changes"], 0);
    faults.run_without_site_c(|| {
        at_a.save_file("reused", "2", 0);
        parents.extend(["restored", "reused"].map(|path| (path, save_deletion(&at_a, path))));
    });
    ["restored", "reused"].iter().for_each(|path| at_c.write_file(path, "1"));
    // The parents are recorded before the change is sent, which an isolated site cannot store.
    let proxy = Proxy::start(&faults.cluster.get_urls("c"), |line| {
        if line.starts_with("GET") { Verdict::Forward } else { Verdict::DropRequest }
    });
    let mut command = at_c.use_failing_proxy(&proxy).create_command(&["save", "-m", "isolated"]);
    assert!(!command.output().unwrap().status.success());
    SITES.iter().for_each(|site| faults.cut_site(site, false));
    let mut command = at_a.create_command(&["save", "-m", "add"]);
    wait_until("site a stores the change", || command.output().unwrap().status.success());
    for (path, parent) in parents {
        let heads = at_a.get_heads(path);
        assert_eq!((heads.len(), &heads[0]["parents"][0]), (1, &parent), "path={path}");
    }
}

#[test]
fn a_visible_change_without_a_confirmation_is_not_reported_as_saved() {
    let (cluster, ann, _) = start_pair(&[("hero", "1")]);
    let url = cluster.get_urls("a");
    let drop_reply =
        |line: &str| if line.starts_with("PUT") { Verdict::DropReply } else { Verdict::Forward };
    ann.write_file("hero", "2");
    ann.use_failing_proxy(&Proxy::start(&url, drop_reply)).run_json(&["save", "-m", "rig"], 4);
    wait_until("the change is visible", || ann.get_log("hero").len() == 2);
    // The answers of a site that is alone.
    let proxy = Proxy::start(&url, |line| {
        match line.starts_with("PUT") || line.starts_with("GET /v1/position") {
            true => Verdict::Refuse(r#"{"error":"unavailable","message":"one site"}"#),
            false => Verdict::Forward,
        }
    });
    let isolated = ann.use_failing_proxy(&proxy);
    isolated.run_json(&["save", "-m", "other message"], 4);
    isolated.run_json(&["sync"], 0);
    isolated.run_json(&["save", "-m", "rig"], 4);
    ann.run_json(&["save", "-m", "other message"], 0);
    assert_eq!((ann.get_log("hero").len(), ann.list_unsaved()), (2, vec![]));
}
