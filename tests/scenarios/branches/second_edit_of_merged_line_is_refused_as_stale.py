"""After `resolve`, a new value in the colleague's line of a text of similar records is refused as stale.

With `--sync`, a plain `sync` brings the colleague's line. With `--control`, Ann edits another line.
"""

import sys

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction


def check_promise(cluster):
    bob = Workspace.create_empty(cluster, "game", "bob")
    records = (f"object {index}\n  x: 0\n  y: 0\n  z: 0\nend\n" for index in range(40))
    harness.write_file(bob.root / "a.txt", "".join(records))
    bob.save_change("First")
    ann = Workspace.create_clone(cluster, "game", "ann")
    bob.replace_line("a.txt", 87, "  y: 9931")
    bob.save_change("Edit of Bob")
    if "--sync" in sys.argv:
        ann.require_command("sync")
    else:
        ann.replace_line("a.txt", 56, "  x: 1")
        ann.replace_line("a.txt", 186, "  x: 22300")
        assert ann.run_command("sync").returncode == 3
        ann.require_command("resolve", "a.txt")
    for index in (42, 97 if IS_CONTROL else 87):
        ann.replace_line("a.txt", index, f"  y: 274{index}")
    ann.replace_line("a.txt", 133, "  z: 89401")
    status = ann.run_command("save", "-m", "Edit of Ann").returncode
    return report_result("status=0", f"{status=}", status == 0)


run_reproduction(check_promise, site_count=2)
