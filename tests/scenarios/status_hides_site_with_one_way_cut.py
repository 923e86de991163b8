"""`cluster status` reports a site that answers the others, but can connect to none of them.

Promise (monitoring.md): the status has "a line for everything that is degraded or in progress".
"""

from harness import wait_until
from known_support import Deployment, run_reproduction


def find_faults():
    with Deployment({"a": 1, "b": 1, "c": 1}) as cluster:

        def has_line(text):
            return text in cluster.run_cli("a1", "cluster", "status").stdout

        cluster.cut_pairs = {("c1", "a1"), ("c1", "b1")}
        cluster.apply_rules()
        if not wait_until(lambda: has_line("node c1 cannot reach site a")):
            yield "the status does not report the one-way cut"
        cluster.restore_links()
        if not wait_until(lambda: has_line("Nothing is degraded")):
            yield "the status reports a problem after the links returned"


run_reproduction(find_faults)
