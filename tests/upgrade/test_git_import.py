"""Continuing an import that a release began."""

import subprocess

import pytest
from conftest import RELEASE_VERSION, send_get


def create_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


def run_git(repository, *arguments):
    command = ["git", "-c", "user.name=a", "-c", "user.email=a@example.invalid", *arguments]
    subprocess.run(command, cwd=repository, check=True)


def commit_file(repository, path):
    (repository / path).parent.mkdir(parents=True, exist_ok=True)
    (repository / path).write_text(path)
    run_git(repository, "init", "--quiet")
    run_git(repository, "add", "--force", path)
    run_git(repository, "commit", "-m", path)


@pytest.mark.skipif(RELEASE_VERSION < "0.3", reason="earlier releases accept no URL")
def test_import_from_a_url_tells_a_dropped_commit_from_a_nested_import(release, current, tmp_path):
    outer, nested = tmp_path / "outer", tmp_path / "nested"
    arguments = ("import", "git", outer.as_uri())
    commit_file(nested, "tool")
    commit_file(outer, "first")
    release.run_command(*arguments, "kept")
    release.run_command("import", "git", nested.as_uri(), "kept/directory")
    commit_file(outer, "directory/dropped")
    release.run_command(*arguments, "rewritten")
    release.kill_nodes()
    current.start_nodes()
    run_git(outer, "reset", "--hard", "HEAD~")
    commit_file(outer, "second")
    assert current.run_command(*arguments, "kept")["version_count"] == 1
    assert "is no ancestor" in current.run_command(*arguments, "rewritten", status=1)["message"]


def read_tree(root):
    paths = (path.relative_to(root) for path in root.rglob("*") if path.is_file())
    paths = (path for path in paths if path.parts[0] not in (".git", ".deltastore"))
    return {path.as_posix(): (root / path).read_bytes() for path in paths}


def test_import_continues_after_a_merge_a_rename_and_a_deletion(release, current, tmp_path):
    repository = tmp_path / "repository"
    arguments = ("import", "git", repository, "game")
    for path in ("first", "art/old", "deleted", ".gitignore"):
        commit_file(repository, path)
    run_git(repository, "tag", "v1")
    run_git(repository, "checkout", "-b", "side")
    commit_file(repository, "art/side")
    run_git(repository, "checkout", "-")
    run_git(repository, "mv", "art/old", "art/new")
    run_git(repository, "rm", "deleted")
    commit_file(repository, "second")
    run_git(repository, "merge", "--no-edit", "side")
    version_count = release.run_command(*arguments)["version_count"]
    release.kill_nodes()
    current.start_nodes()
    for path in ("art/new", "art/side"):
        (repository / path).write_text("edited")
        run_git(repository, "add", "--force", path)
    commit_file(repository, "deleted")
    report = current.run_command(*arguments)
    assert (report["existing_version_count"], report["tags"]) == (version_count, ["game/v1"])
    assert current.run_command(*arguments)["version_count"] == 0
    current.run_command("clone", "game", "workspace")
    expected = read_tree(repository) | {".deltastoreignore": b".gitignore"}
    assert read_tree(tmp_path / "workspace") == expected
    run_git(repository, "reset", "--hard", "v1")
    commit_file(repository, "rewritten")
    assert "is no ancestor" in current.run_command(*arguments, status=1)["message"]


@pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="one release shows this")
def test_import_continues_a_branch_that_began_at_an_empty_commit(release, current, tmp_path):
    repository = tmp_path / "repository"
    arguments = ("import", "git", repository, "game", "--revision", "main", "--branch", "release")
    run_git(tmp_path, "init", "--initial-branch=main", repository)
    run_git(repository, "commit", "--allow-empty", "-m", "start")
    run_git(repository, "branch", "release")
    commit_file(repository, "a")
    run_git(repository, "checkout", "release")
    run_git(repository, "commit", "--allow-empty", "-m", "start the release")
    commit_file(repository, "b")
    run_git(repository, "merge", "--no-edit", "main")
    release.run_command(*arguments)
    release.kill_nodes()
    current.start_nodes()
    run_git(repository, "checkout", "main")
    run_git(repository, "merge", "--no-ff", "--no-edit", "release")
    current.run_command(*arguments)
    run_git(repository, "checkout", "release")
    commit_file(repository, "c")
    assert current.run_command(*arguments)["version_count"] == 1
    current.run_command("clone", "game-release", "workspace")
    assert read_tree(tmp_path / "workspace") == read_tree(repository)


def test_repository_is_imported_to_a_directory_that_the_outer_one_deletes(
    release, current, tmp_path
):
    outer, nested = tmp_path / "outer", tmp_path / "nested"
    commit_file(nested, "tool")
    for path in ("main", "early/tool", "late/tool"):
        commit_file(outer, path)
    run_git(outer, "rm", "-r", "early")
    commit_file(outer, "second")
    release.run_command("import", "git", outer, "game")
    release.kill_nodes()
    current.start_nodes()
    current.run_command("import", "git", nested, "game/early")
    current.run_command("import", "git", nested, "game/late", status=1)
    run_git(outer, "rm", "-r", "late")
    for path in ("third", "fourth"):
        commit_file(outer, path)
        current.run_command("import", "git", outer, "game")
        current.run_command("import", "git", nested, "game/late")
    current.run_command("clone", "game", "workspace")
    expected = read_tree(outer) | {"early/tool": b"tool", "late/tool": b"tool"}
    assert read_tree(tmp_path / "workspace") == expected


def test_continued_import_has_the_line_endings_of_a_checkout(release, current, tmp_path):
    repository = tmp_path / "repository"
    commit_file(repository, "first")
    (repository / ".gitattributes").write_text("text eol=crlf\n*.c ident\n")
    for path, text in [("plain.c", "line\n"), ("stamped.c", "$Id$"), ("text", "line\n")]:
        (repository / path).write_text(text)
    run_git(repository, "add", "--all")
    commit_file(repository, "second")
    release.run_command("import", "git", repository, "game")
    release.kill_nodes()
    current.start_nodes()
    run_git(repository, "config", "core.autocrlf", "true")
    for path, version_count in [("third", 3 if RELEASE_VERSION == "0.1.0" else 1), ("fourth", 1)]:
        commit_file(repository, path)
        report = current.run_command("import", "git", repository, "game")
        assert report["version_count"] == version_count
    current.run_command("clone", "game", "workspace")
    tree = read_tree(tmp_path / "workspace")
    assert (tree["text"], tree["plain.c"]) == (b"line\r\n", b"line\n")
    assert tree["stamped.c"].startswith(b"$Id: ")


def merge_library(repository, message):
    """Merge a branch that adds `library`, in a commit that also adds `caller`."""
    run_git(repository, "checkout", "-b", "side")
    commit_file(repository, "library")
    run_git(repository, "checkout", "-")
    run_git(repository, "merge", "--no-ff", "--no-commit", "side")
    commit_file(repository, "caller")
    run_git(repository, "commit", "--amend", "-m", message)


@pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="one release shows this")
@pytest.mark.parametrize(
    ("is_nested", "message"),
    [
        (False, "Use the library"),
        (True, "Merge branch 'side'"),
        (True, "Use the library"),
    ],
)
def test_cherry_pick_refuses_a_merge_that_a_release_imported(
    release, current, tmp_path, is_nested, message
):
    repository = tmp_path / "repository"
    commit_file(repository, "first")
    release.run_command("import", "git", repository, "release")
    run_git(repository, "branch", "outer")
    merge_library(repository, message)
    if is_nested:
        run_git(repository, "checkout", "outer")
        run_git(repository, "merge", "--no-ff", "--no-edit", "-")
    release.run_command("import", "git", repository, "game")
    release.kill_nodes()
    current.start_nodes()
    current.run_command("clone", "release", "workspace")
    result = current.run_process("cherry-pick", "game", "3", cwd="workspace")
    if result.returncode == 0 and not (tmp_path / "workspace/library").exists():
        pytest.fail("cherry-pick applied the merge without the file `library`")
    assert result.returncode == 3 and "may be a merge" in result.stderr, result
    current.run_command("cherry-pick", "game", "2", "--force", cwd="workspace")
    assert read_tree(tmp_path / "workspace").keys() == {"first", "library"}
    current.run_command("cherry-pick", "game", "3", "--force", cwd="workspace")
    assert (tmp_path / "workspace/caller").exists()


@pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="one release shows this")
def test_cherry_pick_needs_force_for_an_ordinary_commit_of_a_release(release, current, tmp_path):
    repository = tmp_path / "repository"
    commit_file(repository, "first")
    merge_library(repository, "Use the library")
    run_git(repository, "rm", "caller")
    run_git(repository, "commit", "--amend", "--no-edit", "--date=2020-01-01T00:00:00Z")
    commit_file(repository, "fix")
    run_git(repository, "commit", "--amend", "-m", "Merge pull request #3 from ann/fix")
    release.run_command("import", "git", repository, "release", "--revision", "HEAD~")
    release.run_command("import", "git", repository, "game")
    release.kill_nodes()
    current.start_nodes()
    current.run_command("clone", "release", "workspace")
    assert current.run_process("cherry-pick", "game", "3", cwd="workspace").returncode == 3
    current.run_command("cherry-pick", "game", "3", "--force", cwd="workspace")
    assert read_tree(tmp_path / "workspace") == read_tree(repository)


@pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="one release shows this")
@pytest.mark.parametrize(
    ("prefix", "purged_path", "readable_prefix"),
    [
        ("game-side", "copy/library", ""),
        ("branches/side", "branches/side/library", "branches"),
        ("used", "used/library", "used"),
        ("game-side", "game-side/library", "game"),
    ],
)
def test_import_omits_a_content_that_was_purged_in_a_branch_of_a_release(
    release, current, tmp_path, prefix, purged_path, readable_prefix
):
    repository, unrelated = tmp_path / "repository", tmp_path / "unrelated"
    commit_file(repository, "first")
    merge_library(repository, "Use the library")
    commit_file(unrelated, "tool")
    merge_library(unrelated, "Use the library")
    options = ("--revision", "HEAD~", "--branch", f"side={prefix}")
    release.run_command("put", repository / "first", "used/README")
    release.run_command("import", "git", repository, "game", *options)
    release.run_command(
        "import", "git", unrelated, "tools", "--revision", "HEAD~", "--branch", "HEAD=game-tools"
    )
    release.kill_nodes()
    current.start_nodes()
    current.run_command("branch", "create", prefix, "copy")
    for path in (purged_path, "game-tools/caller"):
        current.run_command("purge", path, "--yes")
    rights = ("--import", "--write", "game", f"--read={readable_prefix}")
    token = current.run_command("token", "create", "--user", "hook", *rights)["token"]
    connection = current.read_connection() | {"token": token}
    result = current.run_process("import", "git", repository, "game", **connection)
    paths = {file["path"] for file in current.run_command("ls", "game/")["files"]}
    if "game/library" in paths:
        pytest.fail("the import stored the purged content")
    assert (result.returncode, paths) == (1, {"game/first", "game/caller"}), result


@pytest.mark.skipif(RELEASE_VERSION != "0.3.1", reason="one release suffices")
def test_import_keeps_its_times_after_a_release_has_read_other_depots(release, current, tmp_path):
    repository = tmp_path / "repository"
    commit_file(repository, "first")
    run_git(repository, "commit", "--amend", "--no-edit", "--date=2015-01-01T00:00:00Z")
    for index in range(200):
        target = f"/v1/position?prefix=absent{index}/&at=2020-01-01T00:00:00Z"
        assert send_get(release, target)[0] == 200
    release.kill_nodes()
    current.start_nodes()
    for depot in (f"game{index}" for index in range(20)):
        assert current.run_command("import", "git", repository, depot)["warnings"] == []
        assert current.run_command("ls", f"{depot}/", "--at", "2016-01-01T00:00:00Z")["files"]


@pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="one release shows this")
def test_import_omits_a_saved_content_that_was_purged_in_a_main_line_of_a_release(
    release, current, tmp_path
):
    repository = tmp_path / "repository"
    commit_file(repository, "first")
    release.run_command("import", "git", repository, "old")
    commit_file(repository, "secret")
    release.run_command("put", repository / "secret", "old/secret")
    release.kill_nodes()
    current.start_nodes()
    current.run_command("purge", "old/secret", "--yes")
    result = current.run_process("import", "git", repository, "game")
    paths = {file["path"] for file in current.run_command("ls", "game/")["files"]}
    if "game/secret" in paths:
        pytest.fail("the import stored the purged content")
    assert (result.returncode, paths) == (1, {"game/first"}), result


@pytest.mark.skipif(RELEASE_VERSION != "0.3.1", reason="one release shows this")
@create_known_issue("the release did not record which empty depot it had answered")
def test_import_keeps_the_empty_tree_that_a_release_has_answered(release, current, tmp_path):
    repository, listing = tmp_path / "repository", ("ls", "game/", "--at", "2020-01-01T00:00:00Z")
    commit_file(repository, "first")
    run_git(repository, "commit", "--amend", "--no-edit", "--date=2015-01-01T00:00:00Z")
    assert release.run_command(*listing)["files"] == []
    release.kill_nodes()
    current.start_nodes()
    assert current.run_process("import", "git", repository, "game").returncode in (0, 3)
    if current.run_command(*listing)["files"]:
        pytest.fail("the import has altered the tree of an answered time")


@pytest.mark.skipif(RELEASE_VERSION < "0.3.1", reason="earlier releases import no branch")
def test_released_lines_merge_after_another_import(release, current, tmp_path):
    repository = tmp_path / "repository"
    commit_file(repository, "first")
    run_git(repository, "checkout", "-b", "side")
    commit_file(repository, "undone")
    run_git(repository, "checkout", "-")
    run_git(repository, "merge", "--no-ff", "-m", "Merge", "side")
    run_git(repository, "rm", "undone")
    commit_file(repository, "second")
    run_git(repository, "checkout", "side")
    commit_file(repository, "unmerged")
    run_git(repository, "checkout", "-")
    arguments = ("import", "git", repository, "game/main", "--branch", "side=game/side")
    release.run_command(*arguments)
    release.kill_nodes()
    current.start_nodes()
    current.run_command("clone", "game/main", "main")
    refusal = current.run_command("merge", "game/side", cwd="main", status=3)
    assert "no common ancestor" in refusal["message"]
    assert current.run_command(*arguments)["version_count"] == 0
    current.run_command("merge", "game/side", cwd="main")
    assert sorted(read_tree(tmp_path / "main")) == ["first", "second", "unmerged"]
