//! `import git`.

mod histories;

use std::cell::Cell;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::common::DevCluster;
use crate::common::proxy::{Proxy, Verdict};
use crate::user::{Snapshot, User, list_fields};

/// The SHA-256 hash of "abc".
const OBJECT_ID: &str = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

fn format_pointer() -> String {
    format!("version https://git-lfs.github.com/spec/v1\noid sha256:{OBJECT_ID}\nsize 3\n")
}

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

    /// Spaces separate `arguments`, and NUL stands for a space within one.
    fn run_git(&self, arguments: &str) -> String {
        let output = Command::new("git")
            .args(["-c", "user.name=Zo\u{eb}", "-c", "user.email=zoe@example.com"])
            .args(arguments.split(' ').map(|argument| argument.replace('\0', " ")))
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

    /// Returns a new checkout of `commit` with Git LFS.
    fn check_out_commit(&self, cluster: &DevCluster, commit: &str) -> Snapshot {
        let checkout = User::new(cluster, "a");
        self.run_git("lfs install --local");
        self.run_git(&format!("worktree add --detach {} {commit}", checkout.root.display()));
        fs::remove_file(checkout.root.join(".git")).unwrap();
        checkout.take_snapshot()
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
fn every_commit_has_the_bytes_of_its_git_checkout() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.run_git("config lfs.storage relocated");
    git.files.write_file(&format!(".git/relocated/objects/ba/78/{OBJECT_ID}"), "abc");
    let pointer = format_pointer();
    let old_pointer = pointer.replace("git-lfs.github", "hawser.github");
    let files = [("run.bat", "a\nb\n"), ("tools/id.c", "$Id$\n"), ("game.rc", "ICON\n")];
    let mut commits = vec![git.commit_files(&files).0];
    git.run_git("checkout -b side");
    commits.push(git.commit_files(&[("side.bat", "c\n")]).0);
    git.run_git("checkout main");
    let attributes = "*.bat text eol=crlf\n*.png filter=lfs -text\n";
    let files = [
        (".gitattributes", attributes),
        ("tools/.gitattributes", "*.c ident\n*.rc working-tree-encoding=UTF-16LE\n"),
        ("tools/game.rc", "I\0\n\0"),
        ("new.png", &pointer),
        ("old.png", &old_pointer),
        ("raw.png", "no pointer"),
    ];
    commits.push(git.commit_files(&files).0);
    git.run_git("merge --no-commit side");
    commits.push(git.commit_files(&[]).0);
    commits.push(git.commit_files(&[(".gitattributes", "*.bat text\n*.png filter=lfs\n")]).0);

    let tags = commits.iter().flat_map(|id| ["--tag", id]);
    let mut command = git.files.create_command(&git.get_arguments());
    let output = command.args(tags).env("GIT_LFS_SKIP_SMUDGE", "1").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(!git.files.root.join(".git/hooks/pre-push").exists());
    let bob = User::create_clone(&cluster, "b");
    assert_eq!(["new.png", "old.png"].map(|path| bob.read_text(path)), ["abc", "abc"]);
    for id in &commits {
        bob.run_json(&["sync", "--tag", &format!("game/{id}")], 0);
        assert_eq!(bob.take_snapshot(), git.check_out_commit(&cluster, id), "commit={id}");
    }
}

#[test]
fn an_incomplete_repository_is_refused_before_the_first_save() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("first", "1")]);
    git.commit_files(&[(".gitattributes", "*.png filter=lfs\n"), ("a.png", &format_pointer())]);
    git.run_git(&format!(
        "clone --bare --depth=1 file://{} .git/shallow.git",
        git.files.root.display()
    ));
    let assert_refused = |repository: &str, expected: &str| {
        let message = git.files.run_text(&["import", "git", repository, "game"], 1);
        assert!(message.contains(expected), "{message}");
        assert!(git.files.get_heads("first").is_empty());
    };
    assert_refused(".git/shallow.git", "git fetch --unshallow");
    assert_refused(".", "a.png");
    let object_path = format!(".git/lfs/objects/ba/78/{OBJECT_ID}");
    git.files.write_file(&object_path, "abd");
    assert_refused(".", "does not match");
    for attributes in ["* binary", "* -diff"] {
        git.files.write_file(".git/info/attributes", attributes);
        assert_refused(".", "does not match");
    }
    git.files.write_file(&object_path, "abc");
    git.files.run_json(&git.get_arguments(), 0);
    assert_eq!(User::create_clone(&cluster, "b").read_text("a.png"), "abc");
}

#[test]
fn a_text_that_quotes_a_pointer_is_an_ordinary_file() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    let text = format!("A pointer looks like this:\n\n{}", format_pointer());
    let (_, expected) = git.commit_files(&[("README.md", &text)]);
    git.files.run_json(&git.get_arguments(), 0);
    assert_eq!(User::create_clone(&cluster, "b").take_snapshot(), expected);
}

#[test]
fn submodules_pointers_and_invalid_paths_are_reported() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    let modules = "[submodule \"engine\"]\npath = engine\nurl = ./engine\nignore = all\n";
    let pointer = format_pointer();
    let files =
        [(".gitmodules", modules), ("pointer", &pointer), ("A", "1"), ("a", "2"), ("b\\c", "3")];
    git.commit_files(&[("aux.png", "4")]);
    git.run_git("rm aux.png");
    let (id, _) = git.commit_files(&files);
    git.run_git(&format!("update-index --add --cacheinfo 160000,{id},engine"));
    git.run_git("commit -m submodule");
    let report = git.files.run_json(&git.get_arguments(), 1);
    assert_eq!(
        list_fields(&report["failures"], "path"),
        ["a", "aux.png", "b\\c", "engine", "pointer"]
    );
    let bob = User::create_clone(&cluster, "b");
    assert_eq!(["pointer", "A"].map(|path| bob.read_text(path)), [&pointer, "1"]);
}

#[test]
fn ignore_rules_are_carried_over() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[
        (".gitignore", "/Library/\n"),
        ("art/.gitignore", "*.psd\n"),
        ("art/.deltastoreignore", "*.tmp\n"),
    ]);
    git.commit_files(&[(".gitignore", "/Library/\n*.log\n"), ("art/.gitignore", "*.ps?\n")]);
    git.files.run_json(&git.get_arguments(), 0);
    let bob = User::create_clone(&cluster, "b");
    for path in ["Library/cache", "a.log", "art/a.psd", "art/a.tmp"] {
        bob.write_file(path, "1");
    }
    assert_eq!(bob.list_unsaved(), ["added art/a.psd"]);
}

#[test]
fn a_diverged_branch_gets_its_own_prefix_also_after_a_merge() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("level", "base"), ("sound", "base")]);
    git.run_git("branch release");
    git.commit_files(&[("level", "main")]);
    git.run_git("checkout release");
    let (_, first_fix) = git.commit_files(&[("level", "fix 1")]);
    git.run_git("tag v1");
    git.run_git("checkout main");
    assert_eq!(git.files.run_json(&git.get_arguments(), 0)["other_branches"][0], "release");
    let with_option = |option| [&git.get_arguments()[..], &[option, "release"]].concat();
    assert!(git.files.run_text(&with_option("--revision"), 1).contains("--branch"));
    git.files.run_json(&with_option("--branch"), 0);

    git.run_git("merge --no-commit -X ours release");
    let (_, main) = git.commit_files(&[]);
    git.run_git("checkout release");
    let (_, second_fix) = git.commit_files(&[("level", "fix 2")]);
    git.run_git("checkout main");
    git.files.run_json(&with_option("--branch"), 0);

    assert_eq!(User::create_clone(&cluster, "b").take_snapshot(), main);
    let bob = User::new(&cluster, "b");
    bob.run_json(&["clone", "game-release", "."], 0);
    assert_eq!(bob.take_snapshot(), second_fix);
    bob.run_json(&["sync", "--tag", "game-release/v1"], 0);
    assert_eq!(bob.take_snapshot(), first_fix);
    let heads = git.files.run_json(&["heads", "game-release/sound"], 0);
    assert_eq!(heads["heads"][0]["copied_from"]["path"], "game/sound");
}

#[test]
fn a_branch_point_whose_copies_exceed_one_change_is_split() {
    const FILE_COUNT: usize = 24_000;
    let cluster = DevCluster::start(2, 1);
    let (git, directory) =
        (Repository::create(&cluster), format!("{}/", "d".repeat(240)).repeat(4));
    git.files.write_file("a", "a");
    let blob = git.run_git("hash-object -w a");
    let lines = (0..FILE_COUNT).map(|index| format!("100644 {blob}\t{directory}{index}\n"));
    git.files.write_file(".git/index-info", String::from_iter(lines));
    let input = fs::File::open(git.files.root.join(".git/index-info")).unwrap();
    let mut command = Command::new("git");
    command.args(["update-index", "--index-info"]).current_dir(&git.files.root).stdin(input);
    assert!(command.status().unwrap().success());
    git.run_git("commit --quiet -m base");
    git.run_git("branch release");
    let arguments = [&git.get_arguments()[..], &["--branch", "release"]].concat();
    assert_eq!(git.files.run_json(&arguments, 0)["version_count"], 2 * FILE_COUNT);
}

#[test]
fn only_the_named_repository_is_imported() {
    let cluster = DevCluster::start(2, 1);
    let [git, other] = [(); 2].map(|()| Repository::create(&cluster));
    let (_, expected) = git.commit_files(&[("art/a", "1")]);
    other.commit_files(&[("other", "2")]);
    let message = git.files.run_text(&["import", "git", "art", "game"], 1);
    assert!(message.contains("is inside repository"), "{message}");
    let message = git.files.run_text(&["import", "git", "absent", "game"], 1);
    assert!(message.contains("cannot read the repository"), "{message}");
    let mut command = git.files.create_command(&git.get_arguments());
    let output = command.env("GIT_DIR", other.files.root.join(".git")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(User::create_clone(&cluster, "b").take_snapshot(), expected);
}

#[test]
fn settings_are_relative_to_the_repository_as_in_a_checkout() {
    let cluster = DevCluster::start(2, 1);
    let origin = Repository::create(&cluster);
    origin.files.write_file(&format!(".git/lfs/objects/ba/78/{OBJECT_ID}"), "abc");
    origin.run_git("config uploadpack.allowFilter true");
    let attributes = "*.png filter=lfs\n*.up filter=a=b\n";
    let files = [("a.png", &*format_pointer()), ("a.up", "a\n"), ("b.txt", "b\n"), ("c.c", "c\n")];
    origin.files.write_file(".gitattributes", attributes);
    origin.commit_files(&files);
    let (first, _) = origin.commit_files(&[("old", "only the remote has this blob")]);
    origin.commit_files(&[(".gitattributes", &format!("{attributes}*.c eol=crlf\n")), ("old", "")]);

    let url = format!("file://{}", origin.files.root.display());
    origin.run_git(&format!("clone --no-checkout --filter=blob:none {url} nested/clone"));
    let settings = "[attr]\ntree = HEAD\n\
                    [core]\nattributesFile = attributes\n[filter \"a=b\"]\nsmudge = sh tools/upper\n";
    let config = origin.files.read_text("nested/clone/.git/config").replace(&url, "../..");
    origin.files.write_file("nested/clone/.git/config", config + settings);
    origin.files.write_file("nested/clone/attributes", "*.txt eol=crlf\n");
    origin.files.write_file("nested/clone/tools/upper", "tr a-z A-Z\n");
    origin.files.run_json(&["import", "git", "nested/clone", "game", "--tag", &first], 0);
    let bob = User::create_clone(&cluster, "b");
    let read_files = || ["a.png", "a.up", "b.txt", "c.c"].map(|path| bob.read_text(path));
    assert_eq!(read_files(), ["abc", "A\n", "b\r\n", "c\r\n"]);
    bob.run_json(&["sync", "--tag", &format!("game/{first}")], 0);
    assert_eq!(read_files(), ["abc", "A\n", "b\r\n", "c\n"]);

    origin.files.run_json(&["import", "git", &url, "remote"], 0);
    origin.files.run_json(&["get", "remote/a.png", "-o", "fetched"], 0);
    assert_eq!(origin.files.read_text("fetched"), "abc");
}

#[test]
fn an_ignore_file_in_any_encoding_leaves_clones_usable() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    let contents = [&b"\xff\xfeb\0\r\0\n\0"[..], b"*.tmp\rBuild/\r", b"R\xe9serv\xe9/\n*.tmp"];
    for content in contents {
        git.files.write_file(".gitignore", content);
        git.commit_files(&[]);
    }
    let report = git.files.run_json(&git.get_arguments(), 0);
    assert_eq!(list_fields(&report["warnings"], "path"), [".gitignore"]);
    let bob = User::create_clone(&cluster, "b");
    bob.write_file("a.tmp", "1");
    assert!(bob.list_unsaved().is_empty());
    fs::remove_file(bob.root.join("a.tmp")).unwrap();
    for (number, expected) in ["1", "2", "3"].into_iter().zip(contents) {
        bob.run_json(&["sync", "--exact", "--change", number], 0);
        assert_eq!(fs::read(bob.root.join(".gitignore")).unwrap(), expected);
    }
}

#[test]
fn a_file_is_lockable_exactly_if_it_is_in_git() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    let paths = [
        "b.umap/a.txt",
        "b.umap/a.umap",
        "ui/b.psd/c/a",
        "a.umap",
        "a.txt",
        "Maps/a",
        "Maps/sub/a",
        "ui/a.umap",
        "ui/a.psd",
        "ui/x y",
        "old/a.wav",
    ];
    git.commit_files(&paths.map(|path| (path, path)));
    git.commit_files(&[
        (".gitattributes", "[attr]lock -text lockable\r\n*.umap lock\r\nMaps/* lockable\r\n"),
        ("ui/.gitattributes", "*.umap -lockable\n*.psd lock\n\"x y\" lockable\n"),
        ("old/.gitattributes", "*.wav lockable\n"),
    ]);
    git.commit_files(&[("old/.gitattributes", "*.wav -text\n")]);
    git.files.run_json(&git.get_arguments(), 0);
    let [ann, bob] = ["a", "b"].map(|site| User::create_clone(&cluster, site));
    for path in paths {
        let output = git.run_git(&format!("check-attr lockable {}", path.replace(' ', "\0")));
        ann.run_json(&["edit", path], 0);
        bob.run_json(&["edit", path], if output.ends_with(": set") { 3 } else { 0 });
    }
}

#[test]
fn renames_and_copies_name_their_sources() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    let [moved, edited] = ["moved", "edited"].map(|name| format!("line of {name}\n").repeat(50));
    git.commit_files(&[("moved", &moved), ("edited", &edited), ("same", "same"), ("empty", "")]);
    git.run_git("mv moved renamed");
    let (more, copy) = (format!("{edited}more"), format!("{edited}other"));
    git.commit_files(&[("edited", &more), ("edited2", &copy), ("same2", "same"), ("empty2", "")]);
    git.files.run_json(&git.get_arguments(), 0);
    let bob = User::create_clone(&cluster, "b");
    assert_eq!(bob.take_snapshot(), git.files.take_snapshot());
    for (path, source) in [("renamed", "moved"), ("edited2", "edited"), ("same2", "same")] {
        let [head, source_head] = [path, source].map(|path| bob.get_heads(path).remove(0));
        assert_eq!(head["copied_from"]["path"], format!("game/{source}"));
        assert_eq!(head["storage_key"], source_head["storage_key"]);
    }
    assert!(bob.get_heads("empty2")[0]["copied_from"].is_null());
    let paths = ["empty2", "edited", "renamed", "edited2"];
    assert_eq!(
        paths.map(|path| bob.get_heads(path)[0]["origin"].clone()),
        ["new", "edit", "rename", "copy"]
    );
    assert_eq!(bob.get_heads("renamed")[0]["file_id"], bob.get_heads("moved")[0]["file_id"]);
}

#[test]
fn an_edited_lfs_file_that_keeps_its_name_is_a_rename() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.run_git("lfs install --local");
    let attributes = (".gitattributes", "*.psd filter=lfs\n");
    git.commit_files(&[attributes, ("a/hero.psd", "first"), ("a/tree.psd", "second")]);
    git.run_git("rm -r a");
    git.commit_files(&[("b/hero.psd", "first, edited"), ("b/rock.psd", "third")]);
    git.files.run_json(&git.get_arguments(), 0);
    let get_source = |path| git.files.get_heads(path)[0]["copied_from"]["path"].clone();
    assert_eq!(get_source("b/hero.psd"), "game/a/hero.psd");
    assert!(get_source("b/rock.psd").is_null());
    assert_eq!(User::create_clone(&cluster, "b").read_text("b/hero.psd"), "first, edited");
}

#[test]
fn a_renamed_file_has_the_checkout_of_its_new_path() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.run_git("config filter.name.smudge sed\0s,@,%f,");
    git.commit_files(&[(".gitattributes", "*.txt filter=name\n"), ("1.txt", "name=@\n")]);
    git.run_git("mv 1.txt 2.txt");
    git.commit_files(&[]);
    git.files.run_json(&git.get_arguments(), 0);
    assert_eq!(User::create_clone(&cluster, "b").read_text("2.txt"), "name=2.txt\n");
}

#[test]
fn a_colliding_path_is_left_out_only_while_it_collides() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("Hero", "old"), ("BUILD", "rules")]);
    git.commit_files(&[("hero", "new"), ("build/run", "script")]);
    let report = git.files.run_json(&git.get_arguments(), 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["BUILD", "hero"]);
    let bob = User::create_clone(&cluster, "b");
    assert_eq!(Vec::from_iter(bob.take_snapshot().into_keys()), ["Hero", "build/run"]);
    git.run_git("rm Hero build/run");
    let (_, expected) = git.commit_files(&[]);
    git.files.run_json(&git.get_arguments(), 1);
    bob.run_json(&["sync"], 0);
    assert_eq!(bob.take_snapshot(), expected);
}

#[test]
fn a_deleted_pattern_file_is_derived_again() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[(".gitignore", "*.o\n"), (".deltastoreignore", "*.tmp\n")]);
    git.run_git("rm .deltastoreignore");
    git.commit_files(&[]);
    git.files.run_json(&git.get_arguments(), 0);
    assert_eq!(User::create_clone(&cluster, "b").read_text(".deltastoreignore"), "*.o\n");
}

#[test]
fn a_tag_is_not_taken_for_the_branch_of_its_name() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("main.c", "crash")]);
    git.run_git("tag 1.0");
    git.run_git("checkout -b 1.0");
    git.commit_files(&[("main.c", "fixed")]);
    git.run_git("checkout main");
    let message = git.files.run_text(&["import", "git", ".", "game", "--revision", "1.0"], 1);
    assert!(message.contains("refs/heads/1.0 or refs/tags/1.0"), "{message}");
    git.files.run_json(&["import", "git", ".", "game", "--branch", "1.0"], 0);
    git.files.run_json(&["get", "game-1.0/main.c", "-o", "fetched"], 0);
    assert_eq!(git.files.read_text("fetched"), "fixed");
}

#[test]
fn a_branch_from_an_empty_tree_keeps_its_branch_point() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("old", "1")]);
    git.run_git("tag v1");
    git.run_git("rm old");
    git.commit_files(&[]);
    git.run_git("checkout -b side");
    git.commit_files(&[("new", "1")]);
    git.run_git("checkout main");
    for version_count in [3, 0] {
        let report = git.files.run_json(&["import", "git", ".", "game", "--branch", "side"], 0);
        assert_eq!(report["version_count"], version_count);
        assert_eq!(report["tags"], serde_json::json!(["game/v1"]));
    }
}

#[test]
fn an_object_with_the_bytes_of_another_is_refused() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    git.commit_files(&[("a", "1"), ("b", "2")]);
    let [source, target] = ["a", "b"].map(|path| {
        let id = git.run_git(&format!("rev-parse HEAD:{path}"));
        git.files.root.join(format!(".git/objects/{}/{}", &id[..2], &id[2..]))
    });
    fs::remove_file(&target).unwrap();
    fs::copy(source, target).unwrap();
    let message = git.files.run_text(&git.get_arguments(), 1);
    assert!(message.contains("hash mismatch"), "{message}");
    assert!(git.files.get_heads("a").is_empty());
}

#[test]
fn a_tag_name_that_is_not_utf8_is_reported() {
    let cluster = DevCluster::start(2, 1);
    let git = Repository::create(&cluster);
    let (id, _) = git.commit_files(&[("a", "1")]);
    git.files.write_file(".git/packed-refs", [id.as_bytes(), b" refs/tags/caf\xe9\n"].concat());
    let report = git.files.run_json(&git.get_arguments(), 1);
    assert_eq!(list_fields(&report["failures"], "path"), ["caf\u{fffd}"]);
    assert_eq!(report["version_count"], 1);
}
