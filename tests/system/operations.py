"""Helpers of the test_server_*.py modules: the CLI, JSON and framed requests, and raw sockets."""

import asyncio
import hashlib
import json
import os
import socket
import struct
import tempfile
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import aiohttp

from cluster import Client, Cluster, Json, Reply, find_binary

MIB = 1 << 20


@asynccontextmanager
async def open_dev(*options: str, sites: int = 2, nodes: int = 1) -> AsyncIterator[Cluster]:
    """Start `deltastore dev` with further options in a temporary directory."""
    command = [find_binary(), "dev", "--sites", str(sites), "--nodes-per-site", str(nodes)]
    with tempfile.TemporaryDirectory(prefix="deltastore-") as directory:
        async with aiohttp.ClientSession() as session:
            cluster = Cluster([*command, *options], Path(directory).resolve(), session)
            try:
                await cluster.start_processes()
                yield cluster
            finally:
                # Stopping the nodes logs failures of its own.
                print(cluster.read_log_tail())
                cluster.stop_processes()


async def run_cli(
    client: Client | None,
    *arguments: str | Path,
    expected_status: int | None = 0,
    cwd: Path | None = None,
    **variables: str,
) -> Json:
    """Run a command with --json against the node of client, and return its document."""
    if client is not None:
        variables |= {"DELTASTORE_URL": client.url, "DELTASTORE_TOKEN": client.token or ""}
    # Each workspace stands for a machine of its own, so a clone reads from the cluster.
    machine = (cwd, arguments) if "clone" in arguments else cwd
    cache_name = hashlib.sha256(repr(machine).encode()).hexdigest()
    cache_directory = Path(os.environ["DELTASTORE_CONFIG_DIR"], "caches", cache_name)
    variables.setdefault("DELTASTORE_CACHE_DIR", str(cache_directory))
    process = await asyncio.create_subprocess_exec(
        find_binary(),
        "--json",
        *arguments,
        cwd=cwd,
        env=os.environ | variables,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
    )
    stdout, stderr = await process.communicate()
    assert expected_status in (process.returncode, None), f"{arguments}: {stderr.decode()}"
    document: Json = json.loads(stdout)
    return document


async def send_json(client: Client, method: str, target: str, **document: Any) -> Reply:
    return await client.send_request(method, target, json.dumps(document).encode())


async def create_user(admin: Client, user: str = "ada", **grant: Any) -> Client:
    reply = await send_json(admin, "POST", "/v1/tokens", user=user, **grant)
    return Client(admin.session, admin.url, reply.get_json(201)["token"])


def encode_frames(frames: Iterable[tuple[Json, bytes]]) -> bytes:
    encoded = ((json.dumps(header).encode(), payload) for header, payload in frames)
    return b"".join(struct.pack("<II", len(h), len(p)) + h + p for h, p in encoded)


async def stage_contents(client: Client, frames: Iterable[tuple[Json, bytes]]) -> list[Json]:
    reply = await client.send_request("POST", "/v1/stage", encode_frames(frames))
    return list(reply.get_json()["results"])


async def save_change(client: Client, contents: dict[str, bytes]) -> list[Json]:
    """Save new files as one change."""
    results = await stage_contents(client, (({"path": p}, c) for p, c in contents.items()))
    entries = [{"path": p, "source": r} for p, r in zip(contents, results, strict=True)]
    reply = await send_json(client, "POST", "/v1/changes", entries=entries)
    return list(reply.get_json(201)["versions"])


async def read_batch(client: Client, entries: list[Json]) -> list[tuple[Json, bytes]]:
    """Return the result and the payload of each entry, in order."""
    reply = await send_json(client, "POST", "/v1/read", entries=entries)
    assert reply.status == 200, reply
    frames, offset = {}, 0
    while offset < len(reply.body):
        header_length, payload_length = struct.unpack_from("<II", reply.body, offset)
        payload_offset = offset + 8 + header_length
        header = json.loads(reply.body[offset + 8 : payload_offset])
        offset = payload_offset + payload_length
        frames[header["index"]] = (header["result"], reply.body[payload_offset:offset])
    assert len(frames) == len(entries)
    return [frames[index] for index in range(len(entries))]


def get_reference(version: Json) -> Json:
    return {"path": version["path"], "id": version["id"]}


class PartialRequest:
    """A request whose body is sent in steps."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    async def send_bytes(self, body: bytes) -> None:
        self.writer.write(body)
        await self.writer.drain()

    async def reset_connection(self) -> None:
        connection = self.writer.get_extra_info("socket")
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.writer.transport.abort()
        await self.writer.wait_closed()

    async def read_reply(self) -> Reply:
        status_line, *lines = (await self.reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
        headers = {n.title(): v for n, _, v in (line.partition(": ") for line in lines)}
        body = await self.reader.readexactly(int(headers["Content-Length"]))
        return Reply("partial request", int(status_line.split()[1]), headers, body)


@asynccontextmanager
async def start_request(
    client: Client, method: str, target: str, length: int
) -> AsyncIterator[PartialRequest]:
    """Send the head of a request with Content-Length=length; close the connection on exit."""
    address = urlsplit(client.url)
    request = PartialRequest(*await asyncio.open_connection(address.hostname, address.port))
    head = f"{method} {target} HTTP/1.1\r\nHost: test\r\nContent-Length: {length}\r\n"
    try:
        await request.send_bytes(f"{head}Authorization: Bearer {client.token}\r\n\r\n".encode())
        yield request
    finally:
        request.writer.close()


async def read_metric(client: Client, name: str) -> float:
    """Return the sample whose name, with its labels, is deltastore_{name}; 0 if it is absent."""
    lines = (await client.send_request("GET", "/metrics")).body.decode().splitlines()
    samples = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return float(samples.get(f"deltastore_{name}", 0))


class TopologyWriter:
    """Writes [[node]] tables. It holds their ports, which only SO_REUSEADDR listeners can share."""

    def __init__(self) -> None:
        self.sockets: list[socket.socket] = []

    def reserve_port(self) -> int:
        self.sockets.append(socket.socket())
        self.sockets[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.sockets[-1].bind(("127.0.0.1", 0))
        return int(self.sockets[-1].getsockname()[1])

    def append_node(self, path: Path, name: str, extra_lines: str = "") -> None:
        with path.open("a") as topology:
            topology.write(
                f'\n[[node]]\nname = "{name}"\nsite = "{name[0]}"\nhost = "127.0.0.1"\n'
                f"http_port = {self.reserve_port()}\npeer_port = {self.reserve_port()}\n"
                f"config.worker_thread_count = 2\n{extra_lines}\n"
            )
