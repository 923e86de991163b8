//! Imports that are repeated while the history changes, compared with git at every number.

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Repository;
use crate::common::DevCluster;
use crate::common::proxy::{Proxy, Verdict};
use crate::user::{Snapshot, User, list_fields};

const REFUSAL: &str = r#"{"error": "invalid_request", "message": "injected failure"}"#;
const PATHS: [&str; 12] = [
    "a.txt",
    "b.txt",
    "c",
    "art/d.txt",
    "art/e",
    "Hero",
    "hero",
    "BUILD",
    "build/run",
    ".gitignore",
    ".deltastoreignore",
    ".gitattributes",
];

fn is_save_request(line: &str) -> bool {
    line.starts_with("POST /v1/changes") || line.starts_with("PUT /v1/files")
}

fn count_changes(user: &User, depot: &str) -> usize {
    let changes = user.run_json(&["changes", depot, "-n", "1000"], 0);
    changes["changes"].as_array().unwrap().len()
}

/// Asserts that `actual` is `checkout` with the derived files and omissions of the manual.
fn assert_equal_trees(actual: &Snapshot, mut checkout: Snapshot, label: &str) {
    if let Some(file) = checkout.get(".gitignore").cloned() {
        checkout.entry(".deltastoreignore".into()).or_insert(file);
    }
    for (kept, omitted) in [("build/run", "BUILD"), ("Hero", "hero"), ("hero", "Hero")] {
        if actual.contains_key(kept) && checkout.contains_key(kept) {
            checkout.remove(omitted);
        }
    }
    assert_eq!(actual, &checkout, "{label}");
}

/// Asserts that each commit is one change, that the tree at its number is its checkout unless it has
/// `merge_time`, and that the heads are the checkout of `tip`.
fn assert_equals_git(cluster: &DevCluster, git: &Repository, depot: &str, tip: &str) {
    let (reader, mut commits) = (User::new(cluster, "a"), HashSet::new());
    reader.run_json(&["clone", depot, "."], 0);
    assert_equal_trees(&reader.take_snapshot(), git.check_out_commit(cluster, tip), depot);
    for number in (1..=count_changes(&git.files, depot)).map(|number| number.to_string()) {
        let label = format!("depot={depot} number={number}");
        let attributes = &reader.run_json(&["show", &number], 0)["versions"][0]["attributes"];
        let commit = attributes["git_commit"].as_str().unwrap();
        assert!(commits.insert(commit.to_owned()), "{label} repeats commit={commit}");
        if attributes["merge_time"].is_null() {
            reader.run_json(&["sync", "--exact", "--change", &number], 0);
            let checkout = git.check_out_commit(cluster, commit);
            assert_equal_trees(&reader.take_snapshot(), checkout, &label);
        }
    }
}

#[derive(Clone)]
struct RandomCommit {
    id: String,
    files: BTreeMap<&'static str, String>,
}

fn create_random_commit(
    git: &Repository,
    random: &mut StdRng,
    parents: &[&RandomCommit],
) -> RandomCommit {
    let mut files = parents.first().map(|parent| parent.files.clone()).unwrap_or_default();
    for parent in parents.iter().skip(1) {
        for (path, content) in &parent.files {
            if !files.contains_key(path) || random.random_bool(0.7) {
                files.insert(path, content.clone());
            }
        }
    }
    for _ in 0..random.random_range(0..[6, 4, 2][parents.len()]) {
        let path = *PATHS.choose(random).unwrap();
        let content = match (path, random.random_range(0..4)) {
            (_, 0) => None,
            (".gitattributes", 1) => Some("*.txt eol=crlf\n".into()),
            (".gitattributes", _) => Some("*.txt ident\n".into()),
            _ => Some(format!("$Id$\nline{}\n", random.random_range(0..6))),
        };
        files.remove(path);
        files.extend(content.map(|content| (path, content)));
    }
    git.run_git("rm -r --force --ignore-unmatch .");
    files.iter().for_each(|(path, content)| git.files.write_file(path, content));
    git.run_git("add --all --force");
    let options: String = parents.iter().map(|parent| format!(" -p {}", parent.id)).collect();
    let (tree, message) = (git.run_git("write-tree"), random.random::<u64>());
    RandomCommit { id: git.run_git(&format!("commit-tree {tree} -m {message}{options}")), files }
}

fn check_random_history(cluster: &DevCluster, seed: u64) {
    let (git, random) = (&Repository::create(cluster), &mut StdRng::seed_from_u64(seed));
    let (depot, url) = (format!("game{seed}"), format!("file://{}", git.files.root.display()));
    let run_import = |user: &User, tip: &RandomCommit| {
        git.run_git(&format!("update-ref refs/heads/main {}", tip.id));
        let output = user.create_command(&["import", "git", &url, &depot]).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let mut commits = vec![create_random_commit(git, random, &[])];
    for _ in 0..8 {
        let tip = commits.last().unwrap().clone();
        let mut side = commits.choose(random).unwrap().clone();
        for _ in 0..random.random_range(1..3) {
            side = create_random_commit(git, random, &[&side]);
        }
        let parent_lists = [vec![&tip], vec![&tip, &side], vec![&side, &tip]];
        let parents = parent_lists.choose(random).unwrap();
        let next = create_random_commit(git, random, parents);
        if random.random_bool(0.7) {
            let (save_count, save_count_max) = (AtomicUsize::new(0), random.random_range(1..7));
            let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
                let is_refused = is_save_request(line)
                    && save_count.fetch_add(1, Ordering::SeqCst) >= save_count_max;
                if is_refused { Verdict::Refuse(REFUSAL) } else { Verdict::Forward }
            });
            let output = run_import(&git.files.use_proxy(&proxy), &next);
            assert!(output.contains("Imported") || output.contains("injected"), "{output}");
        }
        commits.extend([side, next]);
    }
    let tip = commits.last().unwrap();
    let mut extended = tip.clone();
    extended.files.insert("cheats/debug.c", "added by mistake".into());
    let dropped = create_random_commit(git, random, &[&extended]);
    let output = run_import(&git.files, &dropped);
    assert!(output.contains("Imported") && !output.contains("differs from git"), "{output}");
    extended.files = BTreeMap::from([("after-force-push", "1".into())]);
    let output = run_import(&git.files, &create_random_commit(git, random, &[&extended]));
    assert!(output.contains("is no ancestor"), "seed={seed}: {output}");
    assert_equals_git(cluster, git, &depot, &dropped.id);
}

/// `DELTASTORE_IMPORT_SEED_COUNT` raises the number of histories.
#[test]
fn random_histories_with_pulls_interruptions_and_force_pushes_equal_git() {
    let cluster = DevCluster::start(2, 1);
    let seed_count = std::env::var("DELTASTORE_IMPORT_SEED_COUNT");
    for seed in 0..seed_count.map_or(4, |text| text.parse().unwrap()) {
        check_random_history(&cluster, seed);
    }
}

/// Creates `main` and the branch `pulled`, a merge whose second parent is `main`.
fn create_pulled_history(cluster: &DevCluster) -> Repository {
    let git = Repository::create(cluster);
    git.commit_files(&[("a.txt", "1\n")]);
    git.run_git("branch pulled");
    git.commit_files(&[("level", "1"), ("wall", "1")]);
    git.commit_files(&[("wall", "2")]);
    git.run_git("checkout pulled");
    git.commit_files(&[(".gitattributes", "*.txt eol=crlf\n"), (".gitignore", "*.tmp\n")]);
    git.run_git("merge --no-edit main");
    git
}

#[test]
fn an_import_continues_after_its_tip_became_a_second_parent() {
    let cluster = DevCluster::start(2, 1);
    let git = create_pulled_history(&cluster);
    for revision in ["main", "pulled"] {
        git.files.run_json(&["import", "git", ".", "game", "--revision", revision], 0);
    }
    assert_equals_git(&cluster, &git, "game", "pulled");
}

#[test]
fn a_whole_import_before_any_request_of_another_stores_each_commit_once() {
    let cluster = DevCluster::start(2, 1);
    let git = create_pulled_history(&cluster);
    for request_index in 0..8 {
        let depot = format!("game{request_index}");
        git.files.run_json(&["import", "git", ".", &depot, "--revision", "main~"], 0);
        let (user, other_depot, request_count) =
            (git.files.clone(), depot.clone(), AtomicUsize::new(0));
        let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
            if !line.contains("/v1/claims")
                && request_count.fetch_add(1, Ordering::SeqCst) == request_index
            {
                user.run_json(&["import", "git", ".", &other_depot], 0);
            }
            Verdict::Forward
        });
        git.files.use_proxy(&proxy).run_json(&["import", "git", ".", &depot], 0);
        assert_equals_git(&cluster, &git, &depot, "pulled");
    }
}

/// Imports `revisions[1]`, which must exit with `expected_status`, just before the first request of an
/// import of `revisions[0]` that `is_trigger` selects.
fn check_overlapping_imports(
    revisions: [&'static str; 2],
    is_trigger: fn(&str) -> bool,
    expected_status: i32,
) {
    let cluster = DevCluster::start(2, 1);
    let git = create_pulled_history(&cluster);
    let [first, second] = revisions.map(|name| ["import", "git", ".", "game", "--revision", name]);
    let (user, second_run) = (git.files.clone(), std::sync::Once::new());
    let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
        if is_trigger(line) {
            second_run.call_once(|| drop(user.run_json(&second, expected_status)));
        }
        Verdict::Forward
    });
    git.files.use_proxy(&proxy).run_text(&first, 0);
    assert_eq!(git.files.run_json(&second, 0)["version_count"], 0);
    assert_eq!(count_changes(&git.files, "game"), 4, "a commit is stored twice");
    assert_equals_git(&cluster, &git, "game", "pulled");
}

#[test]
fn an_import_keeps_the_order_of_a_running_import_of_its_second_parent() {
    check_overlapping_imports(["main", "pulled"], is_save_request, 0);
}

#[test]
fn an_import_keeps_the_order_of_a_running_import_of_a_later_merge() {
    check_overlapping_imports(["pulled", "main"], is_save_request, 1);
}

#[test]
fn an_import_plans_again_if_one_of_its_second_parent_starts_during_its_checks() {
    check_overlapping_imports(["pulled", "main"], |line| line.contains("/v1/locks"), 0);
}

#[test]
fn overlapping_imports_store_a_new_branch_once() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("a", "1"), ("b", "1")]);
    git.run_git("branch early");
    git.run_git("checkout -b release");
    git.commit_files(&[("a", "fix")]);
    git.run_git("checkout main");
    git.commit_files(&[("b", "2")]);
    git.commit_files(&[("b", "1")]);
    git.run_git("branch reverted");
    git.run_git("merge --no-edit release");
    for depot in ["main", "reverted"] {
        git.files.run_json(&["import", "git", ".", depot, "--revision", "early"], 0);
        let [first, second] = ["early", depot]
            .map(|name| ["import", "git", ".", depot, "--branch", "release", "--revision", name]);
        let (user, second_run) = (git.files.clone(), std::sync::Once::new());
        let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
            if is_save_request(line) {
                second_run.call_once(|| drop(user.run_json(&second, 0)));
            }
            Verdict::Forward
        });
        git.files.use_proxy(&proxy).run_json(&first, 0);
        assert_equals_git(&cluster, &git, &format!("{depot}-release"), "release");
    }
}

#[test]
fn an_empty_branch_point_stays_after_merges_in_both_directions() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    let arguments = ["import", "git", ".", "game", "--revision", "main", "--branch", "release"];
    git.commit_files(&[]);
    git.run_git("branch release");
    git.commit_files(&[("a", "1")]);
    git.run_git("checkout release");
    git.commit_files(&[]);
    git.commit_files(&[("b", "1")]);
    git.run_git("merge --no-edit main");
    git.files.run_json(&arguments, 0);
    git.run_git("checkout main");
    git.run_git("merge --no-edit --no-ff release");
    git.files.run_json(&arguments, 0);
    assert_equals_git(&cluster, &git, "game-release", "release");
}

#[test]
fn an_import_omits_purged_contents_and_continues() {
    let cluster = DevCluster::start(2, 1);
    let (git, secret) = (Repository::create(&cluster), &"a line of a leaked key\n".repeat(20));
    git.commit_files(&[("key", secret), ("main", "1")]);
    git.files.run_json(&git.get_arguments(), 0);
    git.files.run_json(&["purge", "game/key", "--yes"], 0);
    git.run_git("branch release");
    git.commit_files(&[("edited", &format!("{secret}edit\n")), ("key", "2")]);
    git.commit_files(&[("key", secret)]);
    git.run_git("mv key moved");
    let (_, mut expected) = git.commit_files(&[("main", "2")]);
    let arguments = [git.get_arguments(), vec!["--branch", "release"]].concat();
    let report = git.files.run_json(&arguments, 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["key", "moved"]);
    expected.remove("moved");
    let reader = User::create_clone(&cluster, "a");
    assert_eq!(reader.take_snapshot(), expected);
    let branched = reader.run_json(&["ls", "game-release"], 0);
    assert_eq!(list_fields(&branched["files"], "path"), ["game-release/main"]);
    let (_, expected) = git.commit_files(&[("moved", "3")]);
    assert_eq!(git.files.run_json(&arguments, 0)["version_count"], 1);
    reader.run_json(&["sync"], 0);
    assert_eq!(reader.take_snapshot(), expected);
}

/// Imports the branch `release`, and returns the content of its file `key`.
fn import_leaked_branch(git: &Repository) -> &'static str {
    let secret = "a leaked key";
    git.commit_files(&[("main", "1")]);
    git.run_git("checkout -b release");
    git.commit_files(&[("key", secret)]);
    git.run_git("checkout main");
    git.files.run_json(&[git.get_arguments(), vec!["--branch", "release"]].concat(), 0);
    secret
}

#[test]
fn a_squash_of_a_deleted_branch_omits_the_contents_that_were_purged_there() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    let secret = import_leaked_branch(&git);
    git.files.run_json(&["purge", "game-release/key", "--yes"], 0);
    git.run_git("branch -D release");
    git.run_git("reflog expire --expire=all --all");
    git.run_git("gc --prune=now");
    let (_, mut expected) = git.commit_files(&[("key", secret), ("main", "2")]);
    let report = git.files.run_json(&git.get_arguments(), 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["key"]);
    assert_eq!(git.files.run_json(&git.get_arguments(), 0)["version_count"], 0);
    expected.remove("key");
    assert_eq!(User::create_clone(&cluster, "a").take_snapshot(), expected);
    git.commit_files(&[("main", "3")]);
    assert_eq!(git.files.run_json(&git.get_arguments(), 0)["version_count"], 1);
}

#[test]
fn a_branch_that_is_continued_by_itself_omits_the_purged_contents_of_other_lines() {
    check_continued_branch("--read=");
}

#[test]
fn a_branch_that_is_continued_by_itself_omits_the_purged_contents_of_hidden_lines() {
    check_continued_branch("--read=game-patch");
}

fn check_continued_branch(read_right: &str) {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    import_leaked_branch(&git);
    git.run_git("branch patch");
    git.files.run_json(&[git.get_arguments(), vec!["--branch", "patch"]].concat(), 0);
    git.commit_files(&[("password", "a leaked password")]);
    git.files.run_json(&git.get_arguments(), 0);
    for path in ["game/password", "game-release/key"] {
        git.files.run_json(&["purge", path, "--yes"], 0);
    }
    git.run_git("checkout patch");
    git.run_git("merge --no-edit main release");
    let token = git.files.create_token(&["--import", "--write=game-patch", read_right]);
    let mut command =
        git.files.use_token(&token).create_command(&["import", "git", ".", "game-patch"]);
    let output = command.output().unwrap();
    let listing = git.files.run_json(&["ls", "game-patch/"], 0);
    let paths = list_fields(&listing["files"], "path");
    assert_eq!(paths, ["game-patch/main"], "the files of the branch");
    let errors = String::from_utf8_lossy(&output.stderr);
    assert_eq!((output.status.code(), errors.matches("was purged").count()), (Some(1), 2));
}

#[test]
fn an_import_omits_a_purged_content_that_a_user_saved() {
    let cluster = DevCluster::start(2, 1);
    let (git, secret) = (Repository::create(&cluster), "a leaked key");
    git.commit_files(&[("main", "1")]);
    git.files.run_json(&git.get_arguments(), 0);
    User::create_clone(&cluster, "a").save_file("key", secret, 0);
    git.files.run_json(&["purge", "game/key", "--yes"], 0);
    git.commit_files(&[("key", secret), ("moved", secret), ("main", "2")]);
    let report = git.files.run_json(&git.get_arguments(), 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["key", "moved"]);
    assert_eq!(report["version_count"], 1);
    assert_eq!(git.files.run_json(&git.get_arguments(), 0)["version_count"], 0);
}

#[test]
fn a_clone_of_one_branch_omits_a_content_that_was_purged_through_a_copy_of_a_later_branch() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("main", "0")]);
    git.run_git("branch patch");
    let secret = import_leaked_branch(&git);
    git.files.run_json(&[git.get_arguments(), vec!["--branch", "patch"]].concat(), 0);
    git.files.run_json(&["branch", "create", "game-release", "copy"], 0);
    git.files.run_json(&["purge", "copy/key", "--yes"], 0);
    git.run_git("checkout patch");
    git.run_git("branch -D main release");
    git.commit_files(&[("key", secret), ("main", "2")]);
    let report = git.files.run_json(&["import", "git", ".", "game-patch"], 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["key"]);
    let listing = git.files.run_json(&["ls", "game-patch/"], 0);
    assert_eq!(list_fields(&listing["files"], "path"), ["game-patch/main"]);
}

#[test]
fn a_purge_in_another_repository_omits_nothing() {
    let cluster = DevCluster::start(2, 1);
    let (git, other) = (Repository::create(&cluster), Repository::create(&cluster));
    other.commit_files(&[("settings", "{}"), ("tool", "1")]);
    other.files.run_json(&["import", "git", ".", "shared/tools"], 0);
    git.commit_files(&[("main", "1")]);
    let arguments = ["import", "git", ".", "shared/game"];
    git.files.run_json(&arguments, 0);
    git.files.run_json(&["purge", "shared/tools/settings", "--yes"], 0);
    git.commit_files(&[("settings", "{}")]);
    assert_eq!(git.files.run_json(&arguments, 0)["version_count"], 1);
}

#[test]
fn a_purge_during_an_import_stops_it_before_it_stores_the_content() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    let secret = import_leaked_branch(&git);
    git.commit_files(&[("main", "2")]);
    git.commit_files(&[("key", secret)]);
    let purge = git.files.create_command(&["purge", "game-release/key", "--yes"]);
    let purge = std::sync::Mutex::new(Some(purge));
    let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
        let is_save = line.starts_with("PUT /v1/files") || line.starts_with("POST /v1/changes");
        if let Some(mut purge) = purge.lock().unwrap().take_if(|_| is_save) {
            assert!(purge.output().unwrap().status.success());
        }
        Verdict::Forward
    });
    let refusal = git.files.use_proxy(&proxy).run_json(&git.get_arguments(), 1);
    assert_eq!(refusal["error"], "purged");
    let report = git.files.run_json(&git.get_arguments(), 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["key"]);
    assert!(git.files.get_heads("key").is_empty());
}

#[test]
fn a_purge_makes_an_import_read_no_unrelated_depot() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("main", "1")]);
    git.files.run_json(&["put", "main", "other/key"], 0);
    git.files.run_json(&["purge", "other/key", "--yes"], 0);
    let proxy = Proxy::start(&cluster.get_urls("a"), |line| {
        let is_unrelated = line.contains("other") || line.contains("prefix=game-");
        if is_unrelated { Verdict::Refuse(REFUSAL) } else { Verdict::Forward }
    });
    let report = git.files.use_proxy(&proxy).run_json(&git.get_arguments(), 0);
    assert_eq!(report["version_count"], 1);
}

#[test]
fn a_token_that_hides_a_branch_omits_its_purged_contents() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    import_leaked_branch(&git);
    let arguments = git.get_arguments();
    let hook = git.files.use_token(&git.files.create_token(&["--import", "--write=game"]));
    git.commit_files(&[("main", "2")]);
    assert_eq!(hook.run_json(&arguments, 0)["version_count"], 1);
    git.files.run_json(&["purge", "game-release/key", "--yes"], 0);
    assert_eq!(hook.run_json(&arguments, 0)["version_count"], 0);
    git.run_git("merge --no-edit release");
    let report = hook.run_json(&arguments, 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["key"]);
    assert_eq!(
        list_fields(&git.files.run_json(&["ls", "game/"], 0)["files"], "path"),
        ["game/main"]
    );
}

#[test]
fn a_repository_is_imported_to_a_directory_that_the_outer_one_has_deleted() {
    let cluster = DevCluster::start(2, 1);
    let (outer, nested) = (Repository::create(&cluster), Repository::create(&cluster));
    let arguments = ["import", "git", ".", "game/engine"];
    outer.commit_files(&[("engine/a", "vendored"), ("main", "1")]);
    outer.files.run_json(&outer.get_arguments(), 0);
    nested.commit_files(&[("a", "1")]);
    nested.files.run_json(&arguments, 1);
    outer.run_git("rm -r engine");
    for content in ["2", "3"] {
        outer.commit_files(&[("main", content)]);
        outer.files.run_json(&outer.get_arguments(), 0);
        nested.commit_files(&[("a", content)]);
        nested.files.run_json(&arguments, 0);
    }
    outer.commit_files(&[("engine/a", "vendored again")]);
    outer.files.run_json(&outer.get_arguments(), 1);
    let reader = User::create_clone(&cluster, "a");
    assert_eq!(["engine/a", "main"].map(|path| reader.read_text(path)), ["3", "3"]);
}

#[test]
fn purged_bytes_are_omitted_under_another_blob_id() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("key", "leaked\r\n")]);
    git.files.run_json(&git.get_arguments(), 0);
    git.files.run_json(&["purge", "game/key", "--yes"], 0);
    git.commit_files(&[("key", "leaked\n"), (".gitattributes", "key text eol=crlf\n")]);
    let (_, mut expected) = git.commit_files(&[("main", "1")]);
    let report = git.files.run_json(&git.get_arguments(), 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["key"]);
    assert_eq!(git.files.run_json(&git.get_arguments(), 0)["version_count"], 0);
    expected.remove("key");
    assert_eq!(User::create_clone(&cluster, "a").take_snapshot(), expected);
}

#[test]
fn a_tag_of_no_imported_commit_is_reported_with_the_option_that_imports_it() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("a", "1")]);
    git.commit_files(&[("a", "2")]);
    git.run_git("tag shipped");
    git.run_git("reset --hard HEAD~");
    let report = git.files.run_json(&git.get_arguments(), 0);
    assert_eq!(list_fields(&report["warnings"], "path"), ["shipped"]);
    let arguments = [git.get_arguments(), vec!["--branch", "refs/tags/shipped=hotfix"]].concat();
    let report = git.files.run_json(&arguments, 0);
    assert_eq!(report["tags"][0], "hotfix/shipped");
    assert!(list_fields(&report["warnings"], "path").is_empty());
}

#[test]
fn cherry_pick_refuses_a_merge_of_git_or_of_resolve() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    let format_text = |first, last| format!("{first}\n1\n2\n3\n4\n{last}\n");
    git.commit_files(&[("caller", &format_text("old", "old"))]);
    git.run_git("branch release");
    git.run_git("checkout -b feature");
    git.commit_files(&[("caller", &format_text("new", "old")), ("library", "new")]);
    git.run_git("checkout main");
    git.commit_files(&[("caller", &format_text("old", "new"))]);
    git.run_git("merge --no-commit feature");
    git.commit_files(&[("notes", "written during the merge")]);
    git.files.run_json(&[git.get_arguments(), vec!["--branch", "release"]].concat(), 0);
    let [ann, bob] = ["a", "a"].map(|site| User::create_clone(&cluster, site));
    ann.save_file("caller", format_text("ann", "new"), 0);
    bob.save_file("caller", format_text("new", "bob"), 3);
    bob.run_json(&["resolve", "caller"], 0);
    let release = User::new(&cluster, "a");
    release.run_json(&["clone", "game-release", "."], 0);
    for number in ["4", "7"] {
        let refusal = release.run_json(&["cherry-pick", "game", number], 3);
        assert!(refusal["message"].as_str().unwrap().contains("is a merge"), "{refusal}");
    }
    assert!(release.list_unsaved().is_empty());
    release.run_json(&["cherry-pick", "game", "3"], 0);
    assert_eq!(release.read_text("library"), "new");
}

#[test]
fn cherry_pick_refuses_a_merge_of_git_whose_sides_edit_different_files() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("caller", "old")]);
    git.run_git("branch release");
    git.run_git("checkout -b feature");
    git.commit_files(&[("library", "new")]);
    git.run_git("checkout main");
    git.commit_files(&[("other", "unrelated")]);
    git.run_git("merge --no-commit feature");
    git.commit_files(&[("caller", "edited during the merge")]);
    git.files.run_json(&[git.get_arguments(), vec!["--branch", "release"]].concat(), 0);
    let release = User::new(&cluster, "a");
    release.run_json(&["clone", "game-release", "."], 0);
    let refusal = release.run_json(&["cherry-pick", "game", "4"], 3);
    assert!(refusal["message"].as_str().unwrap().contains("is a merge"), "{refusal}");
    assert!(release.list_unsaved().is_empty());
    let main = User::create_clone(&cluster, "a");
    main.run_json(&["undo", "4"], 0);
    assert_eq!(["caller", "library"].map(|path| main.read_text(path)), ["old", "new"]);
}

#[test]
fn a_run_without_the_import_right_blocks_no_later_run() {
    let cluster = DevCluster::start(2, 1);
    let git = create_pulled_history(&cluster);
    let writer = git.files.use_token(&git.files.create_token(&["--write=game/"]));
    let refusal = writer.run_json(&["import", "git", ".", "game", "--revision", "pulled"], 1);
    assert_eq!(refusal["error"], "forbidden");
    git.files.run_json(&["import", "git", ".", "game", "--revision", "main"], 0);
}

#[test]
fn a_truncated_message_or_author_is_reported() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    for excess_bytes in [0, 500] {
        git.commit_files(&[("a", &excess_bytes.to_string())]);
        let [message, author] = [16_000, 200].map(|size| "x".repeat(size + excess_bytes));
        git.run_git(&format!("commit --amend -m {message} --author {author}\0<a@example.com>"));
    }
    let (report, tip) =
        (git.files.run_json(&git.get_arguments(), 0), git.run_git("rev-parse HEAD"));
    assert_eq!(list_fields(&report["warnings"], "path"), [&tip; 2]);
}

#[test]
fn the_next_commit_corrects_a_version_that_an_earlier_run_omitted() {
    let cluster = DevCluster::start(2, 1);
    let git = create_pulled_history(&cluster);
    git.commit_files(&[("later", "1")]);
    git.files.write_file(".git/info/attributes", "*.txt !eol\n");
    git.files.run_json(&git.get_arguments(), 0);
    git.files.write_file(".git/info/attributes", "");
    let report = git.files.run_json(&git.get_arguments(), 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["a.txt"]);
    git.commit_files(&[]);
    for version_count in [1, 0] {
        assert_eq!(git.files.run_json(&git.get_arguments(), 0)["version_count"], version_count);
    }
    assert_eq!(User::create_clone(&cluster, "b").read_text("a.txt"), "1\r\n");
}

#[test]
fn a_visible_commit_is_not_confirmed_while_the_site_cannot_number_it() {
    let cluster = DevCluster::start(2, 1);
    let git = create_pulled_history(&cluster);
    git.files.run_json(&git.get_arguments(), 0);
    let proxy = Proxy::start(&cluster.get_urls("a"), |line| match line.contains("/v1/position") {
        true => Verdict::Refuse(r#"{"error": "insufficient_sites", "message": "no majority"}"#),
        false => Verdict::Forward,
    });
    git.files.use_failing_proxy(&proxy).run_json(&git.get_arguments(), 1);
}

#[test]
fn a_run_that_fails_its_checks_does_not_alter_the_main_chain() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("a", "1")]);
    git.run_git("checkout -b side");
    git.commit_files(&[("side", "1")]);
    git.run_git("checkout main");
    git.commit_files(&[("trunk", "1")]);
    git.files.run_json(&["import", "git", ".", "game", "--revision", "side", "--tag", "main"], 1);
    git.run_git("merge --no-edit side");
    git.files.run_json(&git.get_arguments(), 0);
    for (path, is_merged) in [("side", true), ("trunk", false)] {
        let attributes = &git.files.get_heads(path)[0]["attributes"];
        assert_eq!(attributes.get("merge_time").is_some(), is_merged, "path={path}");
    }
}

#[test]
fn a_conflict_between_a_file_and_a_directory_is_reported() {
    let cluster = DevCluster::start(2, 1);
    let (git, ann) = (Repository::create(&cluster), User::create_clone(&cluster, "a"));
    for path in ["a", "b/nested", "c/deleted"] {
        ann.save_file(path, "saved", 0);
    }
    ann.run_json(&["rm", "c"], 0);
    ann.run_json(&["save", "-m", "deletion"], 0);
    git.commit_files(&[("a/nested", "1"), ("a.txt", "1"), ("b", "1"), ("c", "1")]);
    let report = git.files.run_json(&git.get_arguments(), 3);
    assert_eq!(report["conflicts"], serde_json::json!(["game/a", "game/b"]));
}
