"""S3: after a `switch` and back, `save` omits an edited unshelved file with status 0, if its path has a deletion.

A pattern ignores the file, so the manual promises a refusal. In the control, the path has no history.
"""

import json

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    main = Workspace.create_empty(cluster, "game/main", "main")
    main.create_texts("level.txt", "other.cfg" if IS_CONTROL else "gate.cfg")
    main.save_change("Add")
    main.require_command("rm", "other.cfg" if IS_CONTROL else "gate.cfg")
    harness.write_file(main.root / ".deltastoreignore", "*.cfg\n")
    main.save_change("Remove")
    main.create_branch("game/dev", "dev")
    author = Workspace.create_clone(cluster, "game/main", "author")
    harness.write_file(author.root / ".deltastoreignore", "")
    harness.write_file(author.root / "gate.cfg", "first\n")
    shelf = json.loads(author.require_command("--json", "shelve", "-m", "Gate", "gate.cfg").stdout)
    main.require_command("unshelve", shelf["shelf"])
    harness.write_file(main.root / "gate.cfg", "second\n")
    for prefix in ("game/dev", "game/main"):
        main.require_command("switch", prefix)
    main.replace_line("level.txt", 1, "uses gate.cfg")
    result = main.run_command("save", "-m", "Add the gate")
    is_named = "gate.cfg" in result.stdout
    return report_result("save names gate.cfg", f"status={result.returncode} {is_named=}", is_named)


run_reproduction(check_promise, site_count=2)
