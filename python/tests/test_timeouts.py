"""timeout_s limits a silence, not a transfer that progresses."""

import io
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from types import SimpleNamespace

import pytest
from blake3 import blake3

from deltastore import ChangeEntry, Client, TransportError

TIMEOUT_S = 2
CONTENT_BYTES = 32 << 20
READ_BYTES = 256 << 10


class SlowNode(BaseHTTPRequestHandler):
    """Takes twice TIMEOUT_S to read CONTENT_BYTES, and as long to commit a change."""

    def do_POST(self):
        length = int(self.headers["Content-Length"])
        for offset in range(0, length, READ_BYTES):
            self.rfile.read(min(READ_BYTES, length - offset))
            time.sleep(2 * TIMEOUT_S * READ_BYTES / CONTENT_BYTES)
        if self.path.startswith("/v1/changes"):
            time.sleep(2 * TIMEOUT_S)
        self.send_response(200)
        self.end_headers()
        reply = {"results": [{"receipt": "receipt"}], "versions": [], "length": length}
        self.wfile.write(json.dumps(reply).encode())


@pytest.fixture
def client():
    with HTTPServer(("127.0.0.1", 0), SlowNode) as server:
        threading.Thread(target=server.serve_forever).start()
        url = f"http://127.0.0.1:{server.server_port}"
        yield Client(url, "token", timeout_s=TIMEOUT_S, retry_timeout_s=0)
        server.shutdown()


def test_upload_of_bytes_may_outlast_the_timeout(client):
    reply = client._transport.request_json("POST", "/v1/stage", lambda: bytes(CONTENT_BYTES))
    assert reply["length"] == CONTENT_BYTES


def test_commit_has_time_to_transfer_its_staged_contents(client):
    assert client.save_change([ChangeEntry("art/a", bytes(4 << 20), [])]) == []


@pytest.mark.parametrize("is_running", [True, False])
def test_read_waits_longer_only_for_a_running_node(client, monkeypatch, is_running):
    version = SimpleNamespace(id="0" * 32, size=7, hash=blake3(b"content").hexdigest())

    def send_to_receiving_node(method, target, body=None, headers=None, work_bytes=0):
        if is_running if target == "/healthz" else work_bytes > 100 << 20:
            return io.BytesIO(b"content")
        raise TimeoutError

    monkeypatch.setattr(client._transport, "send_once", send_to_receiving_node)
    if is_running:
        assert client.read_bytes("art/a", version) == b"content"
    else:
        with pytest.raises(TransportError):
            client.read_bytes("art/a", version)
