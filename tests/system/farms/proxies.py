"""Control of `deltastore proxy` processes, and a link that counts and delays bytes."""

import asyncio
import json
import os
import subprocess
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from urllib.parse import urlsplit

from cluster import Client, build_target, find_binary, wait_until
from operations import read_metric

# What a link holds in each direction of one connection, in reads of at most 64 KiB.
QUEUE_LENGTH = 64


async def wait_until_numbered(client: Client, prefix: str) -> None:
    """Wait until the heads under prefix are a numbered tree, whose pages a proxy caches."""

    async def find_problem() -> str | None:
        reply = await client.send_request("GET", build_target("tree/base", prefix=prefix))
        return "a change has no number" if reply.get_json()["feed"]["files"] else None

    await wait_until(find_problem)


@dataclass
class Proxy:
    client: Client
    process: asyncio.subprocess.Process

    def route_client(self, client: Client) -> Client:
        """Return a client with the token of client and the URL of this proxy."""
        return replace(client, url=self.client.url)

    async def read_counter(self, name: str) -> float:
        return await read_metric(self.client, f"proxy_{name}_total")

    async def kill_process(self) -> None:
        self.process.kill()
        await self.process.wait()


@asynccontextmanager
async def open_proxy(
    upstream: Client, directory: Path, *arguments: str | Path, port: int = 0, **variables: str
) -> AsyncIterator[Proxy]:
    """Start a proxy with the token of upstream. On exit, SIGTERM must end it with status 0."""
    process = await asyncio.create_subprocess_exec(
        *(find_binary(), "--json", "proxy", "--upstream", upstream.url, "--dir", directory),
        *("--listen", f"127.0.0.1:{port}", *arguments),
        env=os.environ | variables | {"DELTASTORE_TOKEN": upstream.token or ""},
        stdout=subprocess.PIPE,
    )
    try:
        assert process.stdout is not None
        document = json.loads(await process.stdout.readline())
        assert "url" in document, document
        yield Proxy(replace(upstream, url=document["url"]), process)
        if process.returncode is None:
            process.terminate()
            assert await process.wait() == 0
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()


class Link:
    """A TCP relay to one node. Its connections share the rate of each direction."""

    def __init__(self, node: Client, round_trip_s: float, bytes_per_s: float) -> None:
        self.node, self.client = node, node
        self.delay_s, self.bytes_per_s = round_trip_s / 2, bytes_per_s
        self.byte_count = 0
        self.idle_times_s = [0.0, 0.0]
        # A connection whose request has this text is closed in place of its reply.
        self.cut_marker: bytes | None = None
        self.marked_request_count = 0

    async def relay_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        is_marked = False

        async def copy_bytes(
            source: asyncio.StreamReader, target: asyncio.StreamWriter, direction: int
        ) -> None:
            queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(QUEUE_LENGTH)

            async def receive_bytes() -> None:
                nonlocal is_marked
                while (chunk := await source.read(1 << 16)) and not (is_marked and direction):
                    if self.cut_marker is not None and self.cut_marker in chunk:
                        is_marked = True
                        self.marked_request_count += 1
                    self.byte_count += len(chunk)
                    start_s = max(self.idle_times_s[direction], time.monotonic())
                    end_s = self.idle_times_s[direction] = start_s + len(chunk) / self.bytes_per_s
                    await queue.put((end_s + self.delay_s, chunk))
                    await asyncio.sleep(start_s - time.monotonic())
                await queue.put((0, b""))

            async def send_bytes() -> None:
                while (item := await queue.get())[1]:
                    await asyncio.sleep(item[0] - time.monotonic())
                    target.write(item[1])
                    await target.drain()
                target.close()

            await asyncio.gather(receive_bytes(), send_bytes())

        address = urlsplit(self.node.url)
        with suppress(OSError):
            node_reader, node_writer = await asyncio.open_connection(address.hostname, address.port)
            try:
                await asyncio.gather(
                    copy_bytes(reader, node_writer, 0), copy_bytes(node_reader, writer, 1)
                )
            finally:
                node_writer.close()
        writer.close()


@asynccontextmanager
async def open_link(
    node: Client, round_trip_s: float = 0, bytes_per_s: float = float("inf")
) -> AsyncIterator[Link]:
    """Only a program with DELTASTORE_DISCOVER_NODES=false sends everything through the link."""
    link = Link(node, round_trip_s, bytes_per_s)
    server = await asyncio.start_server(link.relay_connection, "127.0.0.1", 0)
    link.client = replace(node, url=f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
    try:
        yield link
    finally:
        server.close()
