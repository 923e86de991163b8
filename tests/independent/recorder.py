"""An HTTP client that records every exchange as one JSON line."""

import http.client
import json
import select
import ssl
import struct
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode, urlsplit

from blake3 import blake3

Json = dict[str, Any]
REQUEST_TIMEOUT_S = 15
TRANSFER_BYTES_PER_S = 256 * 1024
# A connection that was idle for longer may predate a power loss of its node.
IDLE_DURATION_MAX_S = 5
PART_BYTES = 128 * 1024
VERSION_FIELDS = (
    "id",
    "path",
    "parents",
    "hash",
    "size",
    "deleted",
    "author",
    "message",
    "change",
    "copied_from",
)


@dataclass(frozen=True)
class Node:
    name: str
    site: str
    url: str


@dataclass(frozen=True)
class Transfer:
    """Sends the first `length` bytes of a body. Without `awaits_reply`, then disconnects."""

    length: int
    bytes_per_s: float
    awaits_reply: bool
    is_chunked: bool

    def send_body(self, connection: http.client.HTTPConnection, body: bytes) -> None:
        # A node may reply with an error and close the connection before the body ends.
        with suppress(ConnectionError, ssl.SSLEOFError):
            for offset in range(0, self.length, PART_BYTES):
                part = body[offset : min(offset + PART_BYTES, self.length)]
                connection.send(b"%x\r\n%b\r\n" % (len(part), part) if self.is_chunked else part)
                time.sleep(len(part) / self.bytes_per_s)
            if self.is_chunked and self.length == len(body):
                connection.send(b"0\r\n\r\n")
        if not self.awaits_reply:
            raise ConnectionAbortedError(f"the client disconnects after length={self.length}")

    def build_headers(self, body: bytes) -> dict[str, str]:
        if self.is_chunked:
            return {"Transfer-Encoding": "chunked"}
        return {"Content-Length": str(len(body))}


@dataclass
class Reply:
    """A response. `status` is 0 if none arrived in full; `event` is its line in the record."""

    event: Json
    status: int = 0
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict)

    def parse_json(self) -> Json:
        document: Json = json.loads(self.body)
        return document


def hash_content(content: bytes) -> str:
    return blake3(content).hexdigest()


def build_target(endpoint: str, path: str = "", /, **query: Any) -> str:
    parameters = {name: value for name, value in query.items() if value is not None}
    target = f"/v1/{endpoint}/{quote(path)}" if path else f"/v1/{endpoint}"
    query_text = urlencode(parameters, doseq=True, quote_via=quote)
    return f"{target}?{query_text}" if query_text else target


def encode_frame(header: Json, payload: bytes) -> bytes:
    header_bytes = json.dumps(header).encode()
    return struct.pack("<II", len(header_bytes), len(payload)) + header_bytes + payload


def decode_frames(body: bytes) -> Iterator[tuple[Json, bytes]]:
    offset = 0
    while offset < len(body):
        header_length, payload_length = struct.unpack_from("<II", body, offset)
        payload_offset = offset + 8 + header_length
        header = json.loads(body[offset + 8 : payload_offset])
        offset = payload_offset + payload_length
        yield header, body[payload_offset:offset]


def is_readable(descriptor: int) -> bool:
    poller = select.poll()
    poller.register(descriptor, select.POLLIN)
    return bool(poller.poll(0))


class HandshakeClosedError(OSError):
    """An overloaded node closes new HTTPS connections before any request is sent."""


def open_connection(connection: http.client.HTTPConnection) -> None:
    try:
        connection.connect()
    except (ConnectionResetError, ssl.SSLEOFError) as error:
        raise HandshakeClosedError from error


class ThreadConnections(threading.local):
    """Ends with its thread. A later thread may get the same id after the node's idle timeout."""

    def __init__(self) -> None:
        self.by_node: dict[Node, http.client.HTTPConnection] = {}
        self.last_use_times: dict[Node, float] = {}


class Recorder:
    """Sends requests from any thread on behalf of one site's client."""

    def __init__(self, cluster_file: Path, ca_file: Path | None, site: str, output: Path) -> None:
        cluster = json.loads(cluster_file.read_text())
        self.site, self.timeout_s = site, REQUEST_TIMEOUT_S
        self.token: str = cluster["token"]
        self.nodes = [Node(node["name"], node["site"], node["url"]) for node in cluster["nodes"]]
        # The start of the first request to each node since its last reply.
        self.silence_starts: dict[Node, float] = {}
        # Fields that every event gets.
        self.labels: Json = {}
        self._tls_context = ssl.create_default_context(cafile=ca_file)
        self._output = output.open("x", buffering=1)
        self._lock = threading.Lock()
        self._recorded_versions: set[str] = set()
        self._connections = ThreadConnections()

    def write_event(self, event: Json) -> None:
        line = json.dumps(event | self.labels, separators=(",", ":")) + "\n"
        with self._lock:
            self._output.write(line)

    def record_reply(self, reply: Reply, kind: str, **fields: Any) -> None:
        self.write_event({**reply.event, "kind": kind, **fields})

    def record_versions(self, versions: list[Json]) -> list[str]:
        """Writes each distinct version document once, and returns the ids."""
        for version in versions:
            event = {"kind": "version", **{name: version[name] for name in VERSION_FIELDS}}
            if (text := json.dumps(event)) not in self._recorded_versions:
                self.write_event(event)
                self._recorded_versions.add(text)
        return [version["id"] for version in versions]

    def send_request(
        self,
        node: Node,
        method: str,
        target: str,
        body: bytes | Json = b"",
        headers: dict[str, str] | None = None,
        token: str | None = None,
        transfer: Transfer | None = None,
    ) -> Reply:
        """Sends one request, without retry. The caller records the reply."""
        payload = body if isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {token or self.token}", **(headers or {})}
        event: Json = {"client": self.site, "node": node.name, "site": node.site}
        event |= {"start": time.time(), "sent_bytes": transfer.length if transfer else len(payload)}
        reply = Reply(event)
        connection = self._get_connection(node)
        connection.timeout = self.timeout_s + len(payload) / TRANSFER_BYTES_PER_S
        if connection.sock:
            connection.sock.settimeout(connection.timeout)
        self.silence_starts.setdefault(node, event["start"])
        try:
            if not connection.sock:
                open_connection(connection)
            if transfer:
                connection.request(method, target, None, headers | transfer.build_headers(payload))
                transfer.send_body(connection, payload)
            else:
                connection.request(method, target, payload or None, headers)
            response = connection.getresponse()
            reply.body = response.read()
            reply.status = response.status
            reply.headers = {name.lower(): value for name, value in response.getheaders()}
            self.silence_starts.pop(node, None)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            event["error"] = type(error).__name__
        if transfer:
            connection.close()
        event |= {"end": time.time(), "status": reply.status}
        if reply.status >= 400:
            document = reply.parse_json()
            event |= {"error": document["error"], "text": document["message"][:200]}
            event["has_retry_after"] = "retry-after" in reply.headers
        return reply

    def _get_connection(self, node: Node) -> http.client.HTTPConnection:
        connections = self._connections.by_node
        if node not in connections:
            url = urlsplit(node.url)
            connections[node] = (
                http.client.HTTPSConnection(url.netloc, context=self._tls_context)
                if url.scheme == "https"
                else http.client.HTTPConnection(url.netloc)
            )
        connection, last_use_times = connections[node], self._connections.last_use_times
        # An idle socket is readable only if the node has closed it.
        if connection.sock and (
            time.time() - last_use_times[node] > IDLE_DURATION_MAX_S
            or is_readable(connection.sock.fileno())
        ):
            connection.close()
        last_use_times[node] = time.time()
        return connection
