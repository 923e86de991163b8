"""A cluster that an earlier release has installed, as docs/operator/install.md describes."""

import atexit
import http.client
import json
import os
import socket
import ssl
import subprocess
import sys
import time
from contextlib import closing, suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest

RELEASE_VERSION = os.environ["DELTASTORE_RELEASE_VERSION"]
NODE_NAMES = ("a1", "b1", "c1")
CONFIG = """
[config.transport]
restarts_bbr = true
emulated_wan_rtt_ms = 20
"""
NODE = """
[[node]]
name = "{name}"
site = "{name[0]}"
host = "127.0.0.1"
https = true
http_port = {ports[0]}
peer_port = {ports[1]}
"""


def reserve_port():
    """Keep a port from concurrent tests until exit. Only a listener with SO_REUSEADDR can share it."""
    reservation = socket.socket()
    atexit.register(reservation.close)
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation.getsockname()[1]


def is_listening(url):
    address = urlsplit(url)
    with suppress(ConnectionError), socket.create_connection((address.hostname, address.port)):
        return True
    return False


def wait_for_listener(url):
    """A release retries a node that it has never reached for only a second, even with `--wait`."""
    deadline_s = time.monotonic() + 90
    while not is_listening(url):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"no node listens at url={url}")
        time.sleep(0.05)


def compile_library(name, output_directory):
    """Return the path of a library for LD_PRELOAD, from the C file `name` beside this module."""
    library, source = output_directory / f"{name}.so", Path(__file__).with_name(f"{name}.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return str(library)


def create_topology(directory):
    topology = CONFIG
    for name in NODE_NAMES:
        topology += NODE.format(name=name, ports=[reserve_port(), reserve_port()])
    if RELEASE_VERSION != "0.1.0":
        disks = [directory / "disk-1", directory / "disk-2"]
        for disk in disks:
            disk.mkdir()
            (disk / "deltastore.label").touch()
        topology += f"config.content_directories = {json.dumps(list(map(str, disks)))}\n"
    return topology


class Program:
    """One binary, as a user and as an operator of the cluster in `directory` run it."""

    def __init__(self, binary, directory):
        self.binary, self.directory, self.processes = binary, directory, []

    def run_process(self, *arguments, cwd=".", environment=(), **variables):
        environment = dict(environment, DELTASTORE_CONFIG_DIR=str(self.directory / "config"))
        # Each workspace has a cache of its own, and a clone reads from the cluster.
        environment["DELTASTORE_CACHE_DIR"] = str(self.directory / "caches" / Path(cwd).name)
        if "clone" in arguments:
            environment["DELTASTORE_CACHE_BYTES"] = "0"
        environment |= {f"DELTASTORE_{name.upper()}": str(variables[name]) for name in variables}
        return subprocess.run(
            [self.binary, *arguments],
            env=environment,
            cwd=self.directory / cwd,
            capture_output=True,
            text=True,
            timeout=180,
            check=False,
        )

    def run_command(self, *arguments, status=0, **options):
        result = self.run_process(*arguments, "--json", **options)
        assert result.returncode == status, result
        return json.loads(result.stdout)

    def spawn_nodes(self, **variables):
        for name in NODE_NAMES:
            config = self.directory / "cluster" / name / "node.toml"
            command = [self.binary, "node", "--config", config]
            self.processes.append(subprocess.Popen(command, env=os.environ | variables))

    def start_nodes(self, **variables):
        self.spawn_nodes(**variables)
        wait_for_listener(self.read_connection()["url"])
        self.run_command("cluster", "status", "--wait", "90", **self.read_connection())

    def kill_nodes(self):
        for process in self.processes:
            process.kill()
        while self.processes:
            self.processes.pop().wait()

    def read_connection(self, site_index=0):
        directory = self.directory / "cluster"
        site = json.loads((directory / "a1/layout.json").read_text())["sites"][site_index]
        token = (directory / "admin.token").read_text().strip()
        return {"url": site["nodes"][0]["url"], "token": token, "ca_file": directory / "ca.pem"}


def send_get(program, target, **headers):
    return send_request(program, "GET", target, None, **headers)


def send_request(program, method, target, body, **headers):
    """Return the status and the body of node a1's reply."""
    options = program.read_connection()
    context = ssl.create_default_context(cafile=options["ca_file"])
    address = urlsplit(options["url"]).netloc
    with closing(http.client.HTTPSConnection(address, timeout=60, context=context)) as connection:
        headers["Authorization"] = f"Bearer {options['token']}"
        connection.request(method, target, body, headers)
        response = connection.getresponse()
        return response.status, response.read()


def select_fields(document, expected):
    """Return document without the fields that expected lacks, which a later release may add."""
    if isinstance(document, dict) and isinstance(expected, dict):
        names = document.keys() & expected.keys()
        return {name: select_fields(document[name], expected[name]) for name in names}
    if isinstance(document, list) and isinstance(expected, list) and len(document) == len(expected):
        return list(map(select_fields, document, expected))
    return document


def run_scenario(name, *options):
    """Run a script of tests/scenarios in namespaces of its own."""
    script = Path(__file__).parents[1] / f"scenarios/{name}.py"
    command = ["timeout", "600", "unshare", "--net", "--mount"]
    command += ["--map-root-user"] * (os.geteuid() != 0)
    variables = {"PATH": f"{os.environ['PATH']}:/usr/sbin"}
    result = subprocess.run(
        [*command, sys.executable, script, *options],
        env=os.environ | variables,
        stdin=subprocess.DEVNULL,
        check=False,
    )
    assert result.returncode != 1
    result.check_returncode()


@pytest.fixture
def release(tmp_path):
    """The released binary. Its nodes are running, and it has logged in."""
    program = Program(os.environ["DELTASTORE_RELEASE_BIN"], tmp_path)
    assert program.run_process("--version").stdout.split() == ["deltastore", RELEASE_VERSION]
    (tmp_path / "topology.toml").write_text(create_topology(tmp_path))
    program.run_command("cluster", "init", "topology.toml")
    try:
        program.start_nodes()
        program.run_command("login", **program.read_connection())
        yield program
    finally:
        program.kill_nodes()


@pytest.fixture
def current(tmp_path):
    program = Program(os.environ["DELTASTORE_BIN"], tmp_path)
    yield program
    program.kill_nodes()
