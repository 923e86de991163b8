"""A file is purged in an imported branch, which git then merges. In the control it is purged in the main line."""

import subprocess

from workspace_support import *

SECRET = "password=example\n"


def has_bug(cluster):
    repository = cluster.root / "repository"
    prefixes = {"main": "game", "release": "game-release"}
    source, target = ("main", "release") if IS_CONTROL else ("release", "main")

    def run_git(*arguments):
        command = ["git", "-c", "user.name=ann", "-c", "user.email=ann@example.com", *arguments]
        subprocess.run(command, cwd=repository, check=True, capture_output=True)

    def commit_file(path, text):
        write_file(repository / path, text)
        run_git("add", path)
        run_git("commit", "-m", path)

    def import_repository():
        options = ["--revision", "main", "--branch", "release"]
        return cluster.run_cli("import", "git", repository, "game", *options)

    repository.mkdir()
    run_git("init", "-b", target)
    commit_file("first", "first\n")
    run_git("branch", source)
    commit_file("second", "second\n")
    run_git("checkout", source)
    commit_file("secret", SECRET)
    assert import_repository().returncode == 0
    assert cluster.run_cli("purge", f"{prefixes[source]}/secret", "--yes").returncode == 0
    run_git("checkout", target)
    run_git("merge", "-m", "merge", source)
    result = import_repository()
    print(f"exit_status={result.returncode} {result.stderr!r}")
    assert "Imported" in result.stdout, result.stderr
    return cluster.run_cli("get", f"{prefixes[target]}/secret").stdout == SECRET


run_reproduction(has_bug)
