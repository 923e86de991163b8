"""Replay the merges of a git repository with `deltastore merge`, and compare with `git merge-tree`.

Usage: replay.py GIT_DIRECTORY SCRATCH_DIRECTORY COUNT, with `deltastore` logged in to a cluster.
Only merges whose sides changed a common path, or renamed a file, are replayed.
"""

import json
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY, SCRATCH = sys.argv[1], Path(sys.argv[2])
CHANGED_COUNT_MAX = 400


def run_git(*arguments: str) -> bytes:
    command = ["git", "--git-dir", REPOSITORY, "-c", "merge.directoryRenames=false", *arguments]
    return subprocess.run(command, capture_output=True, check=False).stdout


def run_store(directory: Path, *arguments: str) -> dict[str, list[dict[str, str]]]:
    command = ["deltastore", "--json", *arguments]
    result = subprocess.run(command, cwd=directory, capture_output=True, check=False)
    assert result.returncode in ((0, 3) if arguments[0] == "merge" else (0,)), result
    return dict(json.loads(result.stdout))


def list_changes(base: str, side: str) -> list[list[str]]:
    """Return the path of each change, or both paths of a rename."""
    fields = iter(
        run_git("diff", "-z", "-M", "--name-status", base, side).decode().split("\0")[:-1]
    )
    return [[next(fields) for _ in range(1 + kind.startswith("R"))] for kind in fields]


def read_files(tree: str, paths: set[str]) -> dict[str, bytes]:
    lines = run_git("ls-tree", "-rz", tree).decode().split("\0")[:-1]
    blobs = {line.split("\t")[1]: line.split()[2] for line in lines if line.startswith("100")}
    return {path: run_git("cat-file", "blob", blobs[path]) for path in paths & blobs.keys()}


def save_files(root: Path, files: dict[str, bytes], paths: set[str]) -> None:
    for path in paths - files.keys():
        if (root / path).is_file():
            run_store(root, "rm", "--force", path)
    for path, content in files.items():
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_bytes(content)
    run_store(root, "save", "-m", "replay", "--trust-parents", "--force")


def replay_merge(commit: str, *parents: str) -> str:
    bases = run_git("merge-base", "--all", *parents).decode().split()
    if len(bases) != 1 or len(parents) != 2:
        return "skipped: several bases or parents"
    changes = [list_changes(bases[0], parent) for parent in parents]
    ours, theirs = ({path for change in side for path in change} for side in changes)
    has_rename = any(len(change) == 2 for side in changes for change in side)
    if not (ours & theirs or (has_rename and ours and theirs)):
        return "skipped: disjoint"
    if len(paths := ours | theirs) > CHANGED_COUNT_MAX:
        return "skipped: large"
    roots = [SCRATCH / commit / name for name in ("ours", "theirs")]
    prefixes = [f"replay-{commit[:12]}/{root.name}" for root in roots]
    roots[0].mkdir(parents=True)
    run_store(roots[0], "init", prefixes[0])
    save_files(roots[0], read_files(bases[0], paths) | {"replay": b""}, paths)
    run_store(roots[0], "branch", "create", *prefixes)
    run_store(roots[0], "clone", prefixes[1], str(roots[1]))
    for root, parent, side in zip(roots, parents, changes, strict=True):
        for rename in (change for change in side if len(change) == 2):
            run_store(root, "mv", *rename)
        save_files(root, read_files(parent, paths), paths)
    conflicts = {c["path"] for c in run_store(roots[0], "merge", prefixes[1])["conflicts"]}
    output = run_git("merge-tree", "-z", "--name-only", "--no-messages", *parents)
    tree, *expected_conflicts = output.decode().split("\0")[:-1]
    clean = paths - conflicts - set(expected_conflicts)
    actual = {path: (roots[0] / path).read_bytes() for path in clean if (roots[0] / path).is_file()}
    if differing := {path for path, _ in actual.items() ^ read_files(tree, clean).items()}:
        print(commit, "differs in", differing)
        return "another result"
    if conflicts != set(expected_conflicts):
        print(commit, "conflicts:", conflicts, "git:", expected_conflicts)
        return "other conflicts"
    return "the same conflicts" if conflicts else "the same tree"


def replay_line(line: str) -> str:
    try:
        return replay_merge(*line.split())
    except (AssertionError, OSError) as error:
        print(line, str(error)[-400:])
        return "failed"


merges = run_git("rev-list", "--merges", "--parents", "-n", sys.argv[3], "HEAD").decode()
with ThreadPoolExecutor(4) as pool:
    print(Counter(pool.map(replay_line, merges.splitlines())))
