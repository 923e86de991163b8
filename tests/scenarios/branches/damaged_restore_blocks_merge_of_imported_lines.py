"""After a damaged restore loses one imported commit, `merge` asks for an import that never helps.

Promise R4, and git-import.md: repeating the import records the commits. The control's backup is intact.
"""

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction
from import_support import create_repository


def check_promise(cluster):
    repository = create_repository(cluster, "feature")
    for branch, name in (("feature", "feature"), ("main", "damaged"), ("main", "later")):
        repository.commit_files(branch, {name: f"{name}\n"})
    repository.import_lines("game", "feature")
    backup = cluster.root / "backup"
    assert cluster.run_cli("backup", "create", backup).returncode == 0
    [log_path] = backup.glob("catalog-*.log")
    content = bytearray(log_path.read_bytes())
    content[content.index(b"Change ['damaged']")] ^= not IS_CONTROL
    log_path.write_bytes(content)
    with harness.Cluster(site_count=2) as restored:
        result = restored.run_cli("backup", "restore", backup, "--allow-damage")
        assert "Restored" in result.stdout, result.stderr
        repository.cluster = restored
        repository.commit_files("main", {"corrected": "corrected\n"})
        repository.import_lines("game", "feature")
        status = Workspace.create_clone(restored, "game/feature", "feature").merge_branch(
            "game/main"
        )
    return report_result("the merge succeeds after the repeated import", f"{status=}", status == 0)


run_reproduction(check_promise)
