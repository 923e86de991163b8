"""A change is numbered after all that its workspace had saved or synced.

Trigger: of five sites, two are reachable, so saves get no numbers yet, and one of those has a clock that is
a minute ahead. A workspace saves there, switches to another branch, and saves at the other site. `switch`
has dropped the first save from the predecessors, so the second gets the lower number.
With --control, the workspace does not switch.
"""

import json
import signal

import harness
from branches_support import IS_CONTROL, Workspace, report_result, run_reproduction

PAUSED_NODES = ("c1", "d1", "e1")


def check_promise(cluster):
    cluster.stop_node("a1")
    cluster.start_node("a1", harness.create_clock_wrapper(60))
    assert cluster.wait_for_convergence()
    workspace = Workspace.create_empty(cluster, "game/main", "main")
    workspace.create_texts("a.txt", "b.txt")
    workspace.save_change("Add files")
    workspace.require_command("branch", "create", "game/main", "game/feature")
    assert cluster.wait_for_convergence()
    for node in PAUSED_NODES:
        cluster.send_signal(node, signal.SIGSTOP)
    try:
        workspace.replace_line("a.txt", 3, "first")
        workspace.require_command("save", "-m", "first")
        if not IS_CONTROL:
            workspace.require_command("switch", "game/feature")
        workspace.site = "b"
        workspace.replace_line("b.txt", 10, "second")
        workspace.require_command("save", "-m", "second")
    finally:
        for node in PAUSED_NODES:
            cluster.send_signal(node, signal.SIGCONT)
    assert harness.wait_until(
        lambda: cluster.send_request("GET", "/v1/position?prefix=game/")[0] == 200
    )
    changes = json.loads(cluster.run_cli("--json", "changes", "game").stdout)["changes"]
    messages = [change["message"] for change in reversed(changes)][2:]
    assert sorted(messages) == ["first", "second"], messages
    return report_result(["first", "second"], messages, messages == ["first", "second"])


run_reproduction(check_promise, site_count=5)
