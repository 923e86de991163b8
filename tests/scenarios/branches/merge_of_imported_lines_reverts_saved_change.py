"""R4: `merge` of imported lines keeps the saves that only one of them has.

Trigger: main is mirrored from git. A user saves in game/main, git gets another commit on main, the feature
branch merges main in git, and the import runs again. The tree of game/main at the common commit has the user's
save, which game/feature never had, so with that base the merge reverts the save. The control leaves out git's merge.
"""

import harness
from branches_support import IS_CONTROL, Workspace, run_reproduction
from import_support import Repository, check_merges


def check_promise(cluster):
    repository = Repository(cluster)
    repository.commit_files("main", {"level.txt": "old\n"})
    repository.run_git("branch", "feature")
    repository.commit_files("feature", {"feature.txt": "feature\n"})
    repository.import_lines("game", "feature")
    main = Workspace.create_clone(cluster, "game/main", "main")
    harness.write_file(main.root / "hero.blend", b"\0artist's work")
    harness.write_file(main.root / "level.txt", "artist's edit\n")
    main.save_change("Add the hero")
    repository.commit_files("main", {"fix.txt": "fix\n"})
    if not IS_CONTROL:
        repository.merge_branch("main", "feature")
    repository.import_lines("game", "feature")

    expected = {
        "feature.txt": b"feature\n",
        "fix.txt": b"fix\n",
        "hero.blend": b"\0artist's work",
        "level.txt": b"artist's edit\n",
    }
    return check_merges(main, ["game/feature"], expected)


run_reproduction(check_promise, site_count=2)
