"""I8: an import makes each commit one change, and up to 32 runs may overlap.

Trigger: a commit's author time is some seconds ahead, as from a machine with a fast clock. One run plans before
that time and is delayed, and another plans after it. If the plan depends on the clock, the runs save different
changes. In the control the commit is dated in the past.
"""

import json
import time

from branches_support import IS_CONTROL, HoldingProxy, report_result, run_reproduction
from import_support import Repository


def check_promise(cluster):
    repository, now = Repository(cluster), int(time.time())
    author_time = now + 8
    repository.commit_files(
        "main", {"a.txt": "1\n", "b.txt": "b" + "1\n"}, date=f"{now - 100} +0000"
    )
    date = f"{now - 50 if IS_CONTROL else author_time} +0000"
    repository.commit_files("main", {"a.txt": "2\n", "b.txt": "b" + "2\n"}, date=date)
    repository.commit_files(
        "main", {"a.txt": "3\n", "b.txt": "b" + "3\n"}, date=f"{now - 10} +0000"
    )
    proxy = HoldingProxy(cluster, "a1")
    arguments = ("import", "git", str(repository.root), "game/main")
    first = proxy.start_command(repository, *arguments)
    assert proxy.has_request.wait(8), f"the first run sent no change: {first.poll()}"
    assert time.time() < author_time, f"the first run took {time.time() - now} s"
    time.sleep(author_time + 1 - time.time())
    repository.import_lines("game")
    proxy.release_request(True)
    print(f"first run: {first.communicate()[0]}status={first.returncode}")
    assert cluster.wait_for_convergence(), "the cluster did not converge"
    print(cluster.run_cli("log", "game/main/a.txt").stdout)
    cluster.send_request("GET", "/v1/position?prefix=game/main/")
    changes = json.loads(cluster.run_cli("--json", "changes", "game/main").stdout)["changes"]
    status = cluster.run_cli("clone", "game/main", "clone").returncode
    return report_result(
        "change_count=3 clone_status=0",
        f"change_count={len(changes)} clone_status={status}",
        (len(changes), status) == (3, 0),
    )


run_reproduction(check_promise, site_count=2)
