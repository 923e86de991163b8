"""This package and the command line on a link that resets, and behind a busy gateway."""

import os
import select
import socket
import socketserver
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler
from urllib.parse import urlsplit

import pytest
from cluster import find_binary

from deltastore import ChangeEntry, Client, DeltastoreError

# Less than one batch, and less than the concurrent deltas of the edited files.
RESET_INTERVAL_BYTES = 1_500_000
FILE_SIZES = [100_000] * 60 + [400_000] * 12


class ResettingHandler(socketserver.BaseRequestHandler):
    """Closes all connections whenever RESET_INTERVAL_BYTES have passed through them together."""

    def handle(self):
        link, reset_count = self.server, self.server.byte_count // RESET_INTERVAL_BYTES
        with socket.create_connection(link.node_address) as node, suppress(OSError):
            outputs = {self.request: node, node: self.request}
            while data := (source := select.select(outputs, [], [])[0][0]).recv(1 << 15):
                with link.lock:
                    if reset_count != link.byte_count // RESET_INTERVAL_BYTES:
                        return
                    link.byte_count += len(data)
                    # Concurrent requests share the bandwidth.
                    time.sleep(0.001)
                outputs[source].sendall(data)


class BusyHandler(BaseHTTPRequestHandler):
    """Refuses the first request with a Retry-After, and the second one permanently."""

    def do_GET(self):
        gateway = self.server
        if self.path == "/healthz":
            return self.send_error(404)
        gateway.request_times.append(time.time())
        self.send_response(gateway.status if len(gateway.request_times) == 1 else 403)
        self.send_header("Retry-After", gateway.create_retry_after())
        self.end_headers()


@contextmanager
def start_server(handler, **attributes):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler) as server:
        vars(server).update(attributes, daemon_threads=True)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


@pytest.fixture
def unstable_url(url):
    state = {"node_address": ("127.0.0.1", urlsplit(url).port), "lock": threading.Lock()}
    with start_server(ResettingHandler, byte_count=0, **state) as link_url:
        yield link_url


def run_command(url, token, directory, *arguments, retry_timeout_s=5):
    variables = {
        "URL": url,
        "TOKEN": token,
        "DISCOVER_NODES": "false",
        "RETRY_TIMEOUT_S": str(retry_timeout_s),
    }
    environment = os.environ | {f"DELTASTORE_{name}": value for name, value in variables.items()}
    command = [find_binary(), *arguments]
    return subprocess.run(command, cwd=directory, env=environment, check=False).returncode


def test_command_saves_and_clones_across_resets(unstable_url, token, depot, tmp_path):
    source = tmp_path / "source"
    source.mkdir()
    assert run_command(unstable_url, token, source, "init", depot) == 0
    for message in ("Add", "Edit"):
        contents = {str(index): os.urandom(size) for index, size in enumerate(FILE_SIZES)}
        for name, content in contents.items():
            (source / name).write_bytes(content)
        assert run_command(unstable_url, token, source, "save", "-m", message) == 0
    assert run_command(unstable_url, token, tmp_path, "clone", depot, "copy") == 0
    assert all((tmp_path / "copy" / name).read_bytes() == data for name, data in contents.items())


def test_package_saves_across_resets(unstable_url, token, depot, client):
    contents = {f"{depot}/{index}": os.urandom(size) for index, size in enumerate(FILE_SIZES)}
    entries = [ChangeEntry(path, content, parents=[]) for path, content in contents.items()]
    Client(unstable_url, token, retry_timeout_s=5).save_change(entries, message="Add")
    assert all(client.read_bytes(path) == content for path, content in contents.items())


def list_with_package(url):
    with pytest.raises(DeltastoreError):
        Client(url, "token", retry_timeout_s=4).list_files()


def list_with_command(url):
    assert run_command(url, "token", "/", "ls", retry_timeout_s=4) != 0


@pytest.mark.parametrize("list_files", [list_with_package, list_with_command])
@pytest.mark.parametrize(
    ("status", "create_retry_after", "delay_s_min"),
    [
        (429, lambda: "1", 1),
        (503, lambda: formatdate(time.time() + 2, usegmt=True), 0.9),
        (503, lambda: "3600", 2),
        (503, lambda: "invalid", 0),
    ],
)
def test_retry_after_delays_the_next_attempt(list_files, status, create_retry_after, delay_s_min):
    times = []
    replies = {"status": status, "create_retry_after": create_retry_after}
    with start_server(BusyHandler, request_times=times, **replies) as gateway_url:
        list_files(gateway_url)
    assert len(times) == 2 and times[1] - times[0] >= delay_s_min
