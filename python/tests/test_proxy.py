"""HTTPS_PROXY and NO_PROXY mean the same to this package and to the command line."""

import base64
import json
import os
import select
import socket
import subprocess
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cluster import find_binary
from operations import TopologyWriter

import deltastore

AUTHORIZATION = "Basic " + base64.b64encode(b"ada:p@ss").decode()


class TunnelHandler(BaseHTTPRequestHandler):
    def do_CONNECT(self):
        self.server.targets.append(self.path)
        if self.headers["Proxy-Authorization"] != AUTHORIZATION:
            return self.send_error(407)
        with socket.create_connection(self.path.split(":")) as node, suppress(OSError):
            self.send_response(200)
            self.end_headers()
            outputs = {self.connection: node, node: self.connection}
            while data := (source := select.select(outputs, [], [])[0][0]).recv(1 << 16):
                outputs[source].sendall(data)


@pytest.fixture(scope="module")
def https_variables(tmp_path_factory):
    """Start a cluster with HTTPS, and return the variables that connect to it."""
    directory, writer = tmp_path_factory.mktemp("https"), TopologyWriter()
    for name in ("a1", "b1"):
        writer.append_node(directory / "topology.toml", name, "https = true")
    url = f"https://127.0.0.1:{writer.sockets[0].getsockname()[1]}"
    command = [find_binary(), "cluster", "init", "topology.toml", "--dir", "cluster"]
    subprocess.run(command, cwd=directory, check=True)
    command = [find_binary(), "--json", "dev", "--dir", "cluster"]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as process:
        try:
            yield {
                "DELTASTORE_URL": url,
                "DELTASTORE_TOKEN": json.loads(process.stdout.readline())["token"],
                "DELTASTORE_CA_FILE": str(directory / "cluster/ca.pem"),
                "DELTASTORE_RETRY_TIMEOUT_S": "5",
            }
        finally:
            process.terminate()


@pytest.fixture
def proxy(https_variables, monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    for name, value in https_variables.items():
        monkeypatch.setenv(name, value)
    with ThreadingHTTPServer(("127.0.0.1", 0), TunnelHandler) as server:
        server.targets = []
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        monkeypatch.setenv("HTTPS_PROXY", f"http://ada:p%40ss@127.0.0.1:{server.server_port}")
        yield server
        server.shutdown()


def list_with_package():
    """Return the text of the error, if any."""
    try:
        assert deltastore.Client(retry_timeout_s=1).list_files() == []
    except (deltastore.DeltastoreError, ValueError) as error:
        return str(error)
    return ""


def list_with_command():
    return subprocess.run([find_binary(), "ls"], check=False, capture_output=True, text=True).stderr


pytestmark = pytest.mark.parametrize("list_files", [list_with_package, list_with_command])


@pytest.mark.parametrize(
    ("no_proxy", "uses_proxy"),
    [
        ("", True),
        (".example.com", True),
        ("a.test, 127.0.0.0/8", False),
        ("a.test 127.0.0.1", False),
        ("*", False),
    ],
)
def test_proxy_is_used_unless_the_host_is_excluded(
    proxy, list_files, no_proxy, uses_proxy, monkeypatch
):
    monkeypatch.setenv("NO_PROXY", no_proxy)
    assert list_files() == ""
    assert bool(proxy.targets) == uses_proxy


@pytest.mark.parametrize(
    ("no_proxy", "uses_proxy"),
    [("*.localhost", False), (".localhost", False), ("*.host", True), ("*.a.localhost", True)],
)
def test_wildcard_excludes_a_domain(proxy, list_files, no_proxy, uses_proxy, monkeypatch):
    url = os.environ["DELTASTORE_URL"].replace("127.0.0.1", "localhost")
    monkeypatch.setenv("DELTASTORE_URL", url)
    monkeypatch.setenv("DELTASTORE_RETRY_TIMEOUT_S", "1")
    monkeypatch.setenv("NO_PROXY", no_proxy)
    list_files()
    assert (url.removeprefix("https://") in proxy.targets) == uses_proxy


def test_credentials_may_have_an_unescaped_at_sign(proxy, list_files, monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", f"http://ada:p@ss@127.0.0.1:{proxy.server_port}")
    assert list_files() == "" and proxy.targets


@pytest.mark.parametrize("scheme", ["http", "socks5"])
def test_unusable_proxy_is_named_without_its_password(proxy, list_files, scheme, monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", f"{scheme}://ada:secret@127.0.0.1:{proxy.server_port}")
    message = list_files()
    assert "HTTPS_PROXY" in message and "secret" not in message


def test_empty_lower_case_variable_disables_the_proxy(proxy, list_files, monkeypatch):
    monkeypatch.setenv("https_proxy", "")
    assert list_files() == ""
    assert not proxy.targets
