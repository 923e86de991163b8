"""`lock` and `unlock` say that a healthy site reaches no majority of sites.

Trigger: node a3 is cut from all other nodes, but clients reach it. a1 and a2 are a quorum and reach both other
sites, but answer up to 0.15 s late, as on busy machines. tests/independent met this under load, without pauses.
Cause: `send_lock_request` (client/src/locks.rs) ends at the third `insufficient_sites`, but counts replies and not
nodes. `Failover` hedges after 25 ms and asks a3 again while the attempts at a1 and a2 still run, and drops those.
`--control` keeps the pauses, and cuts nothing.
"""

import collections
import signal
import threading
import time

from known_support import IS_CONTROL, Deployment, run_reproduction

PAUSE_S = 0.15
ROUND_COUNT = 8


def find_faults():
    with Deployment({"a": 3, "b": 1, "c": 1}) as deployment:
        names = deployment.list_site_nodes("a")
        directory = deployment.create_workspace(names, "game/", "workspace", {"hero.bin": b"hero"})
        if not IS_CONTROL:
            deployment.cut_links(["a3"], [name for name in deployment.nodes if name != "a3"])
        time.sleep(8)
        is_done, results = threading.Event(), collections.Counter()

        def pause_nodes():
            while not is_done.is_set():
                for signal_number, delay_s in ((signal.SIGSTOP, PAUSE_S), (signal.SIGCONT, 0.01)):
                    for name in ("a1", "a2"):
                        deployment.processes[name].send_signal(signal_number)
                    time.sleep(delay_s)

        thread = threading.Thread(target=pause_nodes)
        thread.start()
        try:
            for command in ("lock", "unlock") * ROUND_COUNT:
                result = deployment.run_cli(names, command, "hero.bin", cwd=directory)
                results[command, result.returncode, result.stderr.strip()[:200]] += 1
        finally:
            is_done.set()
            thread.join()
        print(dict(results))
        failure_count = sum(
            count for (_, _, text), count in results.items() if "majority of sites" in text
        )
        if failure_count:
            yield f"{failure_count} of {2 * ROUND_COUNT} commands say that the site reaches no majority of sites"


run_reproduction(find_faults)
