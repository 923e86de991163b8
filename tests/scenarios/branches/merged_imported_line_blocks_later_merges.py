"""Once main has merged an imported line, `merge` between main and its ordinary branches is refused for good.

Promises R3 and R4. The base is the ordinary branch's start, which is later than that merge.
By default the token may read main and write the branch, but not read the old line. With `--tag`, an admin
merges, and main has also merged a branch of the git tag of a topic commit. In the control, the old line is an
ordinary branch, and with `--tag` it is not merged.
"""

import sys

from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction
from import_support import create_repository

HAS_TAG = "--tag" in sys.argv


def check_promise(cluster):
    repository = create_repository(cluster, "feature", "hotfix")
    repository.commit_files("main", {"main.txt": "main\n"})
    repository.commit_files("hotfix", {"hotfix.txt": "hotfix\n"})
    repository.run_git("tag", "v1")
    repository.merge_branch("hotfix", "main")
    repository.commit_files("feature", {"feature.txt": "feature\n"})
    is_imported = HAS_TAG or not IS_CONTROL
    repository.import_lines("game", *["feature"] * is_imported)
    main = Workspace.create_clone(cluster, "game/main", "main")
    if not is_imported:
        feature = main.create_branch("game/feature", "feature")
        feature.create_texts("feature.txt")
        feature.save_change("Feature")
    if not (HAS_TAG and IS_CONTROL):
        assert main.merge_branch("game/feature") == 0
    if HAS_TAG:
        patch = main.create_branch("game/patch", "patch", "--tag", "game/main/v1")
        patch.create_texts("patch.txt")
        patch.save_change("Patch")
        status = main.merge_branch("game/patch")
        return report_result("the merge of the tag's branch succeeds", f"{status=}", status == 0)
    task = main.create_branch("game/task", "task")
    main.create_texts("later.txt")
    main.save_change("Later")
    token = cluster.create_token("artist", read=["game/main/"], write=["game/task/"])
    assert cluster.wait_for_convergence(), "the cluster did not converge"
    result = cluster.run_cli("merge", "game/main", cwd=task.root, token=token)
    actual = f"status={result.returncode} {result.stderr}"
    return report_result("the merge succeeds", actual, result.returncode == 0)


run_reproduction(check_promise)
