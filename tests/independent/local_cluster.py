"""Three sites with TLS on one machine, installed as the operator's manual says.

Each node runs with a group id of its own, by which nftables rules cut its connections. So this needs
root and a private network namespace.
"""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from recorder import Json, Recorder

SITES = ("a", "b", "c")
FIRST_GROUP_ID = 20000
FIRST_HTTP_PORT = 10000
FIRST_PEER_PORT = 11000
TOPOLOGY_HEADER = """format = 1
[config]
worker_thread_count = 2
transport.emulated_wan_rtt_ms = 30
[config.settings]
content_cache_bytes = 67108864
catalog_cache_bytes = 16777216
content_index_cache_bytes = 16777216
memtable_bytes = 1048576
segment_bytes = 8388608
scrub_interval_s = 15
"""


def wait_until(predicate: Callable[[], bool], timeout_s: float) -> bool:
    deadline = time.time() + timeout_s
    while not (is_true := predicate()) and time.time() < deadline:
        time.sleep(0.3)
    return is_true


class LocalCluster:
    def __init__(self, binary: Path, directory: Path, nodes_per_site: int) -> None:
        self.binary, self.directory = binary, directory
        self.names = [f"{site}{index + 1}" for site in SITES for index in range(nodes_per_site)]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        topology, nodes = TOPOLOGY_HEADER, []
        for index, name in enumerate(self.names):
            topology += f'[[node]]\nname = "{name}"\nsite = "{name[0]}"\nhost = "127.0.0.1"\n'
            topology += f"https = true\nhttp_port = {FIRST_HTTP_PORT + index}\n"
            topology += f"peer_port = {FIRST_PEER_PORT + index}\n"
            url = f"https://127.0.0.1:{FIRST_HTTP_PORT + index}"
            nodes.append({"name": name, "site": name[0], "url": url})
        (directory / "topology.toml").write_text(topology)
        command = [str(binary), "cluster", "init", "topology.toml", "--dir", "cluster"]
        subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)
        token = (directory / "cluster/admin.token").read_text().strip()
        self.cluster_file, self.ca_file = directory / "cluster.json", directory / "cluster/ca.pem"
        self.cluster_file.write_text(json.dumps({"token": token, "nodes": nodes}))
        self.recorder = Recorder(self.cluster_file, self.ca_file, "", directory / "faults.jsonl")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.cut_links([])

    def get_node_directory(self, name: str) -> Path:
        return self.directory / "cluster" / name

    def list_site_nodes(self, site: str) -> list[str]:
        return [name for name in self.names if name[0] == site]

    def start_nodes(self, names: Iterable[str]) -> None:
        for name in names:
            with (self.directory / f"node-{name}.log").open("ab") as log:
                self.processes[name] = subprocess.Popen(
                    [self.binary, "node", "--config", self.get_node_directory(name) / "node.toml"],
                    stderr=log,
                    group=FIRST_GROUP_ID + self.names.index(name),
                    env={"DELTASTORE_LOG": "info"} | os.environ,
                )

    def kill_nodes(self, names: Iterable[str]) -> None:
        processes = [self.processes.pop(name) for name in list(names)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def erase_disks(self, names: Iterable[str]) -> None:
        for name in names:
            shutil.rmtree(self.get_node_directory(name) / "data")

    def cut_links(self, pairs: Iterable[tuple[str, str]]) -> None:
        """Drops all packets of the connections that each pair's first node opens to its second."""
        index = self.names.index
        keys = [f"{FIRST_GROUP_ID + index(s)} . {FIRST_PEER_PORT + index(t)}" for s, t in pairs]
        marks = ", ".join(
            f"{FIRST_GROUP_ID + i} : {FIRST_GROUP_ID + i}" for i in map(index, self.names)
        )
        rules = f"tcp flags == syn ct mark set meta skgid map {{ {marks} }}\n"
        if keys:
            rules += (
                f"meta l4proto tcp ct mark . ct original proto-dst {{ {', '.join(keys)} }} drop"
            )
        script = "table inet links\ndelete table inet links\ntable inet links {\n"
        script += f"chain output {{\ntype filter hook output priority 0;\n{rules}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def get_status(self, name: str) -> Json:
        node = self.recorder.nodes[self.names.index(name)]
        reply = self.recorder.send_request(node, "GET", "/v1/status")
        return reply.parse_json() if reply.status == 200 else {}
