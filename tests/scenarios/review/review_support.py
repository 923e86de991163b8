"""The exit statuses of a reproduction, and a caching proxy of a `harness.Cluster`."""

import contextlib
import json
import subprocess
import sys
import traceback

import harness

IS_CONTROL = "--control" in sys.argv


def run_reproduction(check_promise):
    """Exits with 0 if `check_promise` returns True, with 1 if it returns False, and with 2 if it raises."""
    try:
        is_kept = check_promise()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(0 if is_kept else 1)


@contextlib.contextmanager
def start_proxy(cluster, node="a1"):
    """Starts a proxy of the site of `node`, and registers it as the node `proxy` of the site `proxy`."""
    command = [
        harness.BINARY,
        "--json",
        "proxy",
        "--upstream",
        cluster.nodes[node]["url"],
        "--dir",
        cluster.root / "proxy",
        "--listen",
        "127.0.0.1:0",
    ]
    process = subprocess.Popen(
        command, env=cluster.get_environment(), stdout=subprocess.PIPE, stderr=cluster.log
    )
    try:
        url = json.loads(process.stdout.readline())["url"]
        cluster.nodes["proxy"] = {"name": "proxy", "site": "proxy", "url": url, "pid": process.pid}
        yield
    finally:
        cluster.nodes.pop("proxy", None)
        process.terminate()
        process.wait()
