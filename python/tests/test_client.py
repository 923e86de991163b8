import os
import random
import re
import socket
import subprocess
import sys
import threading
import urllib.error
import urllib.request
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

import deltastore
from deltastore import Client

REPOSITORY = Path(__file__).parents[2]
CONTENT = random.Random(1).randbytes(3_500_000)


@contextmanager
def run_proxy(node_url, alter_reply):
    """Forward requests to node_url. alter_reply(method, target, body) gives the bytes to send
    after the headers, or None to close the connection without a reply."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
            request = urllib.request.Request(
                node_url + self.path, body, dict(self.headers), method=self.command
            )
            with opener.open(request) as response:
                content = response.read()
            if (reply := alter_reply(self.command, self.path, content)) is not None:
                self.send_response(response.status)
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(reply)

        do_GET = do_PUT = forward_request

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("size", [0, 1, 1 << 20, len(CONTENT)])
def test_file_round_trip(client, depot, tmp_path, size):
    path, source, output = f"{depot}/é #?%+.bin", tmp_path / "source", tmp_path / "output"
    source.write_bytes(CONTENT[:size])
    version = client.save_file(path, source, parents=[], message="a&b\n", attributes={"k": "v=w"})
    assert (version.path, version.size, version.message) == (path, size, "a&b\n")
    assert version.attributes == {"k": "v=w"}
    client.download_file(path, output)
    assert output.read_bytes() == client.read_bytes(path, version.id) == CONTENT[:size]


def test_conflict_merge_and_deletion(client, depot):
    path = f"{depot}/scene"
    root = client.save_file(path, b"root", parents=[])
    left = client.save_file(path, b"left", parents=[root])
    right = client.save_file(path, b"right", parents=[root.id])
    assert right.other_heads == (left.id,)
    with pytest.raises(deltastore.MultipleHeadsError) as conflict:
        client.read_bytes(path)
    assert set(conflict.value.heads) == set(client.get_heads(path)) == {left, right}
    merge = client.save_file(path, b"merge", parents=conflict.value.heads)
    assert client.list_files(f"{depot}/") == [deltastore.ListedFile(path, (merge,))]
    deletion = client.delete_file(path, parents=[merge])
    log = client.get_log(path)
    assert (log[:2], set(log[2:4]), log[4:]) == ([deletion, merge], {left, right}, [root])
    assert client.list_files(f"{depot}/") == []
    assert client.list_files(f"{depot}/", includes_deleted=True)[0].heads == (deletion,)
    assert client.read_bytes(path, root) == b"root"


def test_tag_keeps_its_versions(client, depot):
    first = client.save_file(f"{depot}/a", b"first", parents=[])
    tag = client.create_tag(f"{depot}-heads", f"{depot}/")
    client.save_file(first.path, b"second", parents=[first])
    assert client.create_tag(f"{depot}-explicit", f"{depot}/", [first]).manifest == tag.manifest
    [entry] = client.get_tag_entries(tag.name)
    assert client.read_bytes(entry.path, entry) == b"first"
    assert tag in client.list_tags()


def test_errors_have_their_own_classes(client, url, depot):
    with pytest.raises(deltastore.InvalidPathError):
        client.save_file(f"{depot}/../a", CONTENT, parents=[])
    with pytest.raises(deltastore.UnknownParentError):
        client.save_file(f"{depot}/a", b"", parents=["0" * 32])
    with pytest.raises(deltastore.NotFoundError):
        client.read_bytes(f"{depot}/a")
    with pytest.raises(deltastore.UnauthenticatedError):
        Client(url, "wrong").save_file(f"{depot}/a", CONTENT, parents=[])
    with pytest.raises(ValueError, match="unencrypted"):
        Client("http://node.invalid", "token")
    assert client.get_heads(f"{depot}/a") == []


def test_every_error_code_has_an_exception():
    source = (REPOSITORY / "crates/model/src/error.rs").read_text()
    variants = re.findall(
        r"^    (\w+),$", source.split("enum ErrorCode")[1].split("}")[0], re.MULTILINE
    )
    assert "OutcomeUnknown" in variants
    assert {f"{variant}Error" for variant in variants} <= set(deltastore.__all__)


def test_refused_connection_fails_over_and_is_not_an_unknown_outcome(url, token, depot):
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        closed_url = f"http://127.0.0.1:{closed_port.getsockname()[1]}"
        with pytest.raises(deltastore.TransportError):
            Client(closed_url, token, retry_timeout_s=0).save_file(f"{depot}/a", b"", parents=[])
        assert Client([closed_url, url], token).save_file(f"{depot}/a", b"a", parents=[]).size == 1


def test_lost_replies_give_one_version(client, url, token, depot):
    path = f"{depot}/a"
    with run_proxy(url, lambda *_: None) as lossy_url:
        with pytest.raises(deltastore.OutcomeUnknownError) as unknown:
            Client(lossy_url, token, retry_timeout_s=0.1).save_file(path, b"a", parents=[])
        version = Client([lossy_url, url], token).save_file(
            path, b"a", parents=[], idempotency_key=unknown.value.idempotency_key
        )
    assert client.get_log(path) == [version]


def test_cut_read_resumes(client, url, token, depot):
    version = client.save_file(f"{depot}/a", CONTENT, parents=[])
    with run_proxy(url, lambda method, target, body: body[:1_500_000]) as cutting_url:
        assert Client(cutting_url, token).read_bytes(version.path, version) == CONTENT


def test_corrupt_read_leaves_the_output_unchanged(client, url, token, depot, tmp_path):
    version = client.save_file(f"{depot}/a", CONTENT, parents=[])
    output = tmp_path / "output"
    output.write_bytes(b"old")
    with (
        run_proxy(url, lambda method, target, body: body[::-1]) as corrupting_url,
        pytest.raises(deltastore.HashMismatchError),
    ):
        Client(corrupting_url, token).download_file(version.path, output, version)
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [b"old"]


def test_file_that_changes_during_the_save_is_refused(client, depot, tmp_path, monkeypatch):
    source, connect = tmp_path / "source", socket.socket.connect
    source.write_bytes(CONTENT)

    def truncate_and_connect(*arguments):
        os.truncate(source, 2_000_000)
        connect(*arguments)

    monkeypatch.setattr(socket.socket, "connect", truncate_and_connect)
    with pytest.raises(deltastore.FileChangedError):
        client.save_file(f"{depot}/a", source, parents=[])
    assert client.get_heads(f"{depot}/a") == []


def test_bare_status_414_is_final(url, token, depot):
    client = Client(url, token, retry_timeout_s=3600)
    with pytest.raises(deltastore.TooLargeError, match="status=414"):
        client.save_file(f"{depot}/a", b"content", parents=[], message="m" * 70_000)


@pytest.mark.parametrize(
    ("status", "expected_code"),
    [(413, "too_large"), (429, "overloaded"), (403, "unknown"), (502, "transport")],
)
def test_only_a_bare_server_error_leaves_the_outcome_unknown(status, expected_code):
    assert deltastore.errors.parse_error(status, b"<html>").code == expected_code


def test_documented_example(url, token, tmp_path):
    page = (REPOSITORY / "docs/build/python.md").read_text()
    example = re.search(r"```python\n(.*?)```", page, re.DOTALL)[1]
    settings = {"DELTASTORE_URL": url, "DELTASTORE_TOKEN": token}
    environment = {
        **os.environ,
        **settings,
        "PYTHONPATH": str(Path(deltastore.__file__).parents[1]),
    }
    subprocess.run([sys.executable, "-c", example], cwd=tmp_path, env=environment, check=True)
    assert (tmp_path / "hero.ma").read_bytes() == b"scene, first pass"
    heads = Client(url, token).get_heads("example/scenes/hero.ma")
    subprocess.run([sys.executable, "-c", example], cwd=tmp_path, env=environment, check=False)
    assert heads[0] in Client(url, token).get_heads("example/scenes/hero.ma")
