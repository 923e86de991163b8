"""With five sites, a lock request gets 503 "retry when they answer", and its retry then gets 409 for a released lock.

Fault: sites c, d and e are paused while ann's save releases her lock. Then a and b are paused while bob requests the lock at c.
After all sites have converged and list no lock, bob repeats the request with the same Idempotency-Key.
Promise: (503 means retry). --control: bob's first attempt is left out.
"""

import signal
import time

from harness import Cluster, wait_until
from support import IS_CONTROL, require_reply, run_reproduction

REQUEST = {"paths": ["game/hero.psd"], "workspace": "w"}


def find_violations():
    with Cluster(site_count=5) as cluster:

        def signal_sites(sites, signal_number):
            for site in sites:
                cluster.send_signal(f"{site}1", signal_number)

        ann, bob = (
            require_reply(cluster, "POST", "/v1/tokens", {"user": user, "write": ["game"]})["token"]
            for user in ("ann", "bob")
        )
        require_reply(cluster, "POST", "/v1/locks", REQUEST, token=ann)
        list_locks = lambda node: require_reply(
            cluster, "GET", "/v1/locks?prefix=game/", node=node
        )["locks"]
        assert wait_until(lambda: all(map(list_locks, cluster.nodes)))
        grant = list_locks("a1")[0]["grant"]
        request_lock = lambda: cluster.send_request(
            "POST", "/v1/locks", REQUEST, node="c1", token=bob, headers={"Idempotency-Key": "bob"}
        )
        try:
            signal_sites("cde", signal.SIGSTOP)
            for node in ("a1", "b1"):
                require_reply(
                    cluster, "PUT", f"/v1/files/other/{node}", b"starts the probes", node=node
                )
            time.sleep(6)
            require_reply(
                cluster, "PUT", f"/v1/files/game/hero.psd?release={grant}", b"new", token=ann
            )
            signal_sites("ab", signal.SIGSTOP)
            signal_sites("cde", signal.SIGCONT)
            time.sleep(3)
            if not IS_CONTROL:
                reply = request_lock()
                print("first attempt:", reply)
                assert reply[0] in (409, 503, 504)
        finally:
            signal_sites("abcde", signal.SIGCONT)
        assert cluster.wait_for_convergence() and wait_until(
            lambda: not any(map(list_locks, cluster.nodes))
        )
        assert wait_until(lambda: request_lock()[0] < 500)
        status, reply = request_lock()
        if status == 409:
            yield f"no site lists a lock, but the retry got status=409: {reply}"


run_reproduction(find_violations)
