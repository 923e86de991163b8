"""Measures a node's rebuild from parity against the rate of its link.

    unshare --map-root-user --net python3 rebuild_rate.py MBIT_S COUNT:MEDIAN_BYTES:SIGMA BINARY...

Site a has 12 nodes, and site b has one. Each node has a network namespace and a link of MBIT_S in each
direction. The first binary saves COUNT files of random bytes and log-normal sizes. Then, for each
binary in turn, node a1 is erased and all nodes restart. See journal/decisions/parity.md.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

NAMES = [*(f"a{number}" for number in range(1, 13)), "b1"]
HOSTS = {name: f"10.0.0.{index + 2}" for index, name in enumerate(NAMES)}
CONFIG = """[config]
worker_thread_count = 4
settings = { spare_bytes_max = 0, content_cache_bytes = 0, recompresses = false }
"""


def run_commands(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


@contextmanager
def start_process(*command: str) -> Iterator[int]:
    with subprocess.Popen(command, env=os.environ | {"DELTASTORE_LOG": "error"}) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def wait_until(is_done: Callable[[], object]) -> None:
    while not is_done():
        time.sleep(0.05)


def create_namespace(stack: ExitStack, name: str) -> str:
    """Returns the command that enters the namespace."""
    pid = stack.enter_context(start_process("unshare", "--net", "sleep", "infinity"))
    wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n")
    enter = f"nsenter --target {pid} --net"
    run_commands(
        f"ip link add to-{name} master switch up type veth peer name eth0 netns {pid}",
        f"{enter} ip address add {HOSTS[name]}/24 dev eth0",
        f"{enter} ip link set eth0 up",
        f"{enter} ip link set lo up",
    )
    return enter


def send_request(token: str, name: str, path: str, body: bytes | None = None) -> Any:
    url, method = f"https://{HOSTS[name]}:7400/v1/{path}", "PUT" if body else "GET"
    request = urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"}, method=method)
    with urllib.request.urlopen(request) as reply:
        return json.load(reply)


def get_status(token: str, name: str) -> dict[str, Any]:
    try:
        return dict(send_request(token, name, "status"))
    except OSError:
        return {}


def wait_until_covered(token: str) -> None:
    for name in NAMES:
        wait_until(lambda: get_status(token, name).get("pending_replication") == 0)  # noqa: B023
    start_s = time.monotonic()
    for name in NAMES:
        while (get_status(token, name)["parity_lag_ms"] or 0) / 1e3 > time.monotonic() - start_s:
            time.sleep(0.2)


def save_files(token: str, workload: str) -> None:
    count, median_bytes, sigma = map(float, workload.split(":"))
    rng = random.Random(1)
    sizes = [int(median_bytes * rng.lognormvariate(0, sigma)) + 1 for _ in range(int(count))]

    def save_file(index: int) -> None:
        send_request(token, NAMES[index % 12], f"files/game/{index}", os.urandom(sizes[index]))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(save_file, range(len(sizes))))


def measure_rebuild(token: str, stored_bytes: int, mbit_s: float) -> str:
    wait_until(lambda: get_status(token, "a1").get("missing_count"))
    start_s = time.monotonic()
    wait_until(lambda: get_status(token, "a1")["content_bytes"] >= stored_bytes)
    rate = 8 * stored_bytes / (time.monotonic() - start_s) / 1e6
    decoded_bytes = get_status(token, "a1")["parity_decoded_bytes"]
    return (
        f"{stored_bytes / 1e6:.0f} MB, {decoded_bytes / 1e6:.0f} from parity, "
        f"at {rate:.0f} Mbit/s = {rate / mbit_s:.0%} of the link"
    )


def main(stack: ExitStack) -> None:
    mbit_s, workload, *binaries = sys.argv[1:]
    root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    run_commands("ip link add switch up type bridge", "ip address add 10.0.0.1/24 dev switch")
    namespaces = {name: create_namespace(stack, name) for name in NAMES}
    nodes = (
        f'[[node]]\nname = "{name}"\nsite = "{name[0]}"\nhost = "{host}"\n'
        for name, host in HOSTS.items()
    )
    (root / "topology.toml").write_text(CONFIG + "".join(nodes))
    run_commands(f"{binaries[0]} cluster init {root}/topology.toml --dir {root}/cluster")
    os.environ |= {"SSL_CERT_FILE": str(root / "cluster/ca.pem"), "no_proxy": "*"}
    token = (root / "cluster/admin.token").read_text().strip()

    @contextmanager
    def start_nodes(binary: str) -> Iterator[None]:
        with ExitStack() as processes:
            for name in reversed(NAMES):
                arguments = ["node", "--config", f"{root}/cluster/{name}/node.toml"]
                processes.enter_context(
                    start_process(*namespaces[name].split(), binary, *arguments)
                )
                wait_until(lambda: get_status(token, name))  # noqa: B023
            yield
            wait_until_covered(token)

    with start_nodes(binaries[0]):
        wait_until_covered(token)
        save_files(token, workload)
        wait_until_covered(token)
        stored_bytes = get_status(token, "a1")["content_bytes"]
    limit = f"root tbf rate {mbit_s}mbit burst 512kb latency 20ms"
    for name, enter in namespaces.items():
        run_commands(
            f"tc qdisc add dev to-{name} {limit}", f"{enter} tc qdisc add dev eth0 {limit}"
        )
    for binary in binaries:
        shutil.rmtree(root / "cluster/a1/data")
        with start_nodes(binary):
            print(f"{binary}: {measure_rebuild(token, stored_bytes, float(mbit_s))}", flush=True)


if __name__ == "__main__":
    with ExitStack() as main_stack:
        main(main_stack)
