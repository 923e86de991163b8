"""A `deltastore dev` cluster for all tests. DELTASTORE_BIN names the binary."""

import asyncio
import json
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import AsyncExitStack
from pathlib import Path

import pytest
from cluster import Cluster, find_binary, open_cluster
from operations import TopologyWriter

from deltastore import Client


@pytest.fixture(autouse=True)
def disable_content_cache(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("DELTASTORE_CACHE_BYTES", "0")


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    stack = AsyncExitStack()
    with asyncio.Runner() as runner:
        try:
            yield runner.run(stack.enter_async_context(open_cluster(nodes_per_site=1)))
        finally:
            runner.run(stack.aclose())


def start_process(command: list[str]) -> subprocess.Popen[bytes]:
    # In pytest's process group, the kernel would resume a paused node if that group were orphaned.
    return subprocess.Popen(command, start_new_session=True)


class HttpsCluster:
    """Two sites of one node each, which serve HTTPS. url is that of node 0."""

    def __init__(self, directory: Path) -> None:
        topology, self.ports = directory / "input.toml", TopologyWriter()
        for name in ("a1", "b1"):
            self.ports.append_node(topology, name, "https = true")
        command = [find_binary(), "--json", "cluster", "init", topology, "--dir", directory]
        created = json.loads(subprocess.check_output(command))
        self.url, self.ca_file = created["nodes"][0]["url"], Path(created["ca_file"])
        self.token = (directory / "admin.token").read_text().strip()
        self.commands = [[find_binary(), "node", "--config", n["config"]] for n in created["nodes"]]
        self.processes = [start_process(command) for command in self.commands]
        self.client = Client(self.url, self.token, ca_file=self.ca_file)

    def kill_node(self, index: int) -> None:
        self.processes[index].kill()
        self.processes[index].wait()

    def start_node(self, index: int) -> None:
        self.processes[index] = start_process(self.commands[index])
        self.wait_until_ready()

    def wait_until_ready(self) -> None:
        command = [find_binary(), "cluster", "status", "--wait", "90"]
        variables = {"URL": self.url, "TOKEN": self.token, "CA_FILE": str(self.ca_file)}
        environment = {f"DELTASTORE_{name}": value for name, value in variables.items()}
        subprocess.run(command, env=environment, check=True)


@pytest.fixture
def https_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[HttpsCluster]:
    cluster = HttpsCluster(tmp_path_factory.mktemp("https"))
    try:
        cluster.wait_until_ready()
        yield cluster
    finally:
        for index in range(len(cluster.processes)):
            cluster.kill_node(index)


@pytest.fixture
def url(cluster: Cluster) -> str:
    return cluster.nodes[0].client.url


@pytest.fixture
def token(cluster: Cluster) -> str:
    return cluster.nodes[0].client.token


@pytest.fixture
def client(url: str, token: str) -> Client:
    return Client(url, token)


@pytest.fixture
def depot() -> str:
    return uuid.uuid4().hex[:8]
