//! `import git`.

use std::cell::Cell;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::common::DevCluster;
use crate::common::proxy::{Proxy, Verdict};
use crate::user::{Snapshot, User, list_fields};

struct Repository {
    files: User,
    time_s: Cell<u64>,
}

impl Repository {
    fn create(cluster: &DevCluster) -> Self {
        let repository = Self { files: User::new(cluster, "a"), time_s: Cell::new(1_600_000_000) };
        repository.run_git("init --initial-branch=main");
        repository
    }

    fn run_git(&self, arguments: &str) -> String {
        let output = Command::new("git")
            .args(["-c", "user.name=Zo\u{eb}", "-c", "user.email=zoe@example.com"])
            .args(arguments.split(' '))
            .current_dir(&self.files.root)
            .env("GIT_CONFIG_GLOBAL", "/dev/null")
            .env("GIT_CONFIG_NOSYSTEM", "1")
            .env("GIT_AUTHOR_DATE", format!("{} +0000", self.time_s.get()))
            .output()
            .unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap().trim_end().into()
    }

    /// Commits `files` and all other changes, and returns the commit with its tree.
    fn commit_files(&self, files: &[(&str, &str)]) -> (String, Snapshot) {
        files.iter().for_each(|(path, content)| self.files.write_file(path, content));
        self.time_s.set(self.time_s.get() + 60);
        self.run_git("add --all");
        self.run_git("commit --allow-empty -m message");
        (self.run_git("rev-parse HEAD"), self.files.take_snapshot())
    }

    fn get_arguments(&self) -> Vec<&str> {
        vec!["import", "git", self.files.root.to_str().unwrap(), "game"]
    }
}

#[test]
fn branches_merges_renames_and_modes_give_the_tree_of_every_commit() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    let text = "a line of a scene\n".repeat(50);
    let files = [
        ("both", "0"),
        ("side", "0"),
        ("same", "0"),
        ("old", &text),
        ("Case", "case"),
        ("gone", "g"),
    ];
    let mut commits = vec![git.commit_files(&files)];
    git.run_git("tag -a v1 -m first");
    git.run_git("checkout -b side");
    commits.push(git.commit_files(&[
        ("both", "side"),
        ("side", "1"),
        ("same", "1"),
        ("dropped", "d"),
    ]));
    git.run_git("checkout main");
    git.run_git("mv old new");
    git.run_git("mv Case case");
    git.run_git("rm gone");
    commits.push(git.commit_files(&[
        ("both", "main"),
        ("same", "1"),
        ("new", &format!("{text}more")),
    ]));
    git.run_git("merge --no-commit -X ours side");
    git.run_git("rm -f dropped");
    commits.push(git.commit_files(&[("both", "merged")]));
    commits.push(git.commit_files(&[]));
    fs::set_permissions(git.files.root.join("side"), fs::Permissions::from_mode(0o755)).unwrap();
    commits.push(git.commit_files(&[("gone", "back")]));

    let tags = commits.iter().flat_map(|(id, _)| ["--tag", id]);
    let arguments: Vec<_> = git.get_arguments().into_iter().chain(tags).collect();
    assert_eq!(git.files.run_json(&arguments, 0)["commit_count"], 6);
    let bob = User::create_clone(&cluster, "b");
    assert_eq!(bob.take_snapshot(), commits[5].1);
    for (id, expected) in commits.iter().chain([&("v1".into(), commits[0].1.clone())]) {
        bob.run_json(&["sync", "--tag", &format!("game/{id}")], 0);
        assert_eq!(&bob.take_snapshot(), expected, "commit={id}");
    }
    for path in ["both", "same"] {
        let [merge] = &bob.get_heads(path)[..] else { panic!("{path} has several heads") };
        assert_eq!(merge["parents"].as_array().unwrap().len(), 2);
        assert_eq!(merge["attributes"]["git_commit"], commits[3].0);
        assert_eq!(merge["author"], "Zo\u{eb} <zoe@example.com>");
        assert_eq!(merge["time"], "2020-09-13T12:30:40Z");
    }
    assert_eq!(bob.get_log("side").len(), 3);
    assert_eq!(bob.get_log("new").last().unwrap()["path"], "game/old");
    assert_eq!(bob.get_heads("dropped")[0]["deleted"], true);
}

#[test]
fn an_interrupted_import_continues_and_a_later_one_adds_new_commits() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    for index in 0..6 {
        git.commit_files(&[("a", &index.to_string()), ("b", &format!("b{index}"))]);
    }
    let commit_count = AtomicUsize::new(0);
    let proxy = Proxy::start(&cluster.get_urls("a"), move |line| {
        let is_cut = line.starts_with("POST /v1/changes")
            && commit_count.fetch_add(1, Ordering::SeqCst) >= 2;
        if is_cut { Verdict::DropReply } else { Verdict::Forward }
    });
    git.files.use_failing_proxy(&proxy).run_json(&git.get_arguments(), 4);
    let count_versions = || {
        let report = git.files.run_json(&git.get_arguments(), 0);
        ["existing_version_count", "version_count"].map(|field| report[field].as_u64().unwrap())
    };
    assert_eq!(count_versions(), [6, 6]);
    let (_, expected) = git.commit_files(&[("a", "last")]);
    assert_eq!(count_versions(), [12, 1]);
    let bob = User::create_clone(&cluster, "b");
    assert_eq!((bob.take_snapshot(), bob.get_log("a").len()), (expected, 7));
}

#[test]
fn lfs_objects_replace_pointers_and_nothing_is_skipped_silently() {
    /// The SHA-256 hash of "abc".
    const OBJECT_ID: &str = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    let format_pointer =
        |id: &str| format!("version https://git-lfs.github.com/spec/v1\noid sha256:{id}\nsize 3\n");
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.files.write_file(&format!(".git/lfs/objects/ba/78/{OBJECT_ID}"), "abc");
    let (present, absent) = (format_pointer(OBJECT_ID), format_pointer(&"0".repeat(64)));
    git.commit_files(&[
        ("present", &present),
        ("absent", &absent),
        ("A", "1"),
        ("a", "2"),
        ("b\\c", "3"),
    ]);
    let report = git.files.run_json(&git.get_arguments(), 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["a", "b\\c"]);
    assert_eq!(report["missing_lfs_paths"][0], "game/absent");
    let bob = User::create_clone(&cluster, "b");
    assert_eq!(["present", "absent", "A"].map(|path| bob.read_text(path)), ["abc", &absent, "1"]);
    assert!(
        bob.run_text(&["import", "git", "absent", "other"], 1)
            .contains("cannot read the repository")
    );
}

#[test]
fn only_the_named_repository_is_imported() {
    let cluster = DevCluster::start(2, 1);
    let [git, other] = [(); 2].map(|()| Repository::create(&cluster));
    let (_, expected) = git.commit_files(&[("art/a", "1")]);
    other.commit_files(&[("other", "2")]);
    let message = git.files.run_text(&["import", "git", "art", "game"], 1);
    assert!(message.contains("is inside repository"), "{message}");
    let mut command = git.files.create_command(&git.get_arguments());
    let output = command.env("GIT_DIR", other.files.root.join(".git")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(User::create_clone(&cluster, "b").take_snapshot(), expected);
}
