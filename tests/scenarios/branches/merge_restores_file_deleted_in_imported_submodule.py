"""`merge` of imported lines restores a file that the destination's submodule has deleted, with status 0.

The submodule is imported as git-import.md says, by itself and with `--branch`. Promise R4, and "`merge` of
imported lines starts from git's base". The control has `lib/` as a directory of the outer repository.
"""

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction
from import_support import Repository


def check_promise(cluster):
    outer = Repository(cluster, "outer")
    inner, directory = (outer, "lib/") if IS_CONTROL else (Repository(cluster, "inner"), "")
    outer.commit_files("main", {"game.c": "game\n"})
    inner.commit_files("main", {f"{directory}kept.c": "kept\n", f"{directory}old.c": "old\n"})
    for repository in {outer, inner}:
        repository.run_git("branch", "feature")
    inner.commit_files("feature", {f"{directory}old.c": None})
    outer.commit_files("main", {"level.c": "level\n"})
    outer.import_lines("game", "feature")
    if not IS_CONTROL:
        inner.run_git("checkout", "main")
        arguments = (inner.root, "game/main/lib", "--branch", "feature=game/feature/lib")
        assert cluster.run_cli("import", "git", *arguments).returncode == 0
    feature = Workspace.create_clone(cluster, "game/feature", "feature")
    status = feature.merge_branch("game/main")
    paths = sorted(harness.read_tree(feature.root))
    return report_result(
        "lib/old.c stays deleted, or a refusal", f"{status=} {paths}", "lib/old.c" not in paths
    )


run_reproduction(check_promise)
