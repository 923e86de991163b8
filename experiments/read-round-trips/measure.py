#!/usr/bin/env python3
"""Times polls and syncs over HTTPS in a site with a long round trip, beside a stream of saves.

Each port of the site's six nodes is behind a loopback relay, which delays the bytes and charges a new
connection one more round trip. A slow node is stopped for most of the time with SIGSTOP.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import random
import signal
import socket
import ssl
import subprocess
import tempfile
import time
import uuid
from collections import Counter, defaultdict
from pathlib import Path

import aiohttp

NAMES = ("a1", "a2", "a3", "a4", "a5", "a6", "b1")
# The catalog is on the first three.
REPLICA_COUNT = 3
SIZES = {"poll": 0, "30 KB": 30_000, "1 MB": 1_000_000, "4 MB": 4_000_000}
WORKSPACE_COUNT = 6


async def copy_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float, start_s: float
) -> None:
    queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def deliver_bytes() -> None:
        while True:
            due_s, data = await queue.get()
            await asyncio.sleep(due_s - time.monotonic())
            if not data:
                return writer.close()
            writer.write(data)

    task = asyncio.create_task(deliver_bytes())
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            queue.put_nowait((max(time.monotonic(), start_s) + delay_s, data))
    queue.put_nowait((0, b""))
    await task


def run_relay(port: int, target_port: int, round_trip_s: float) -> None:
    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        start_s = time.monotonic() + round_trip_s
        try:
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", target_port)
        except OSError:
            return writer.close()
        await asyncio.gather(
            copy_bytes(reader, node_writer, round_trip_s / 2, start_s),
            copy_bytes(node_reader, writer, round_trip_s / 2, 0),
        )

    async def serve_forever() -> None:
        await (await asyncio.start_server(relay_connection, "127.0.0.1", port)).serve_forever()

    asyncio.run(serve_forever())


def find_free_ports(count: int) -> list[int]:
    ports = []
    while len(ports) < count:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port := random.randrange(10_000, 20_000)))
            ports += [port] * (port not in ports)
    return ports


class Run:
    def __init__(self, options: argparse.Namespace, root: Path, stack: contextlib.ExitStack):
        self.options, self.root, self.nodes = options, root, {}
        ports, topology, self.ports = find_free_ports(4 * len(NAMES)), "format = 1\n", {}
        for index, name in enumerate(NAMES):
            http, peer, *listened = ports[4 * index : 4 * index + 4]
            self.ports[name] = (http, listened[0])
            holds_catalog = json.dumps(index < REPLICA_COUNT or name == "b1")
            topology += (
                f'[[node]]\nname = "{name}"\nsite = "{name[0]}"\nhost = "127.0.0.1"\nhttps = true\n'
                f"http_port = {http}\npeer_port = {peer}\nholds_catalog = {holds_catalog}\n"
                f'[node.config]\nworker_thread_count = 2\nhttp_listen = "127.0.0.1:{listened[0]}"\n'
                f'peer_listen = "127.0.0.1:{listened[1]}"\n'
            )
            for pair in zip((http, peer), listened, strict=True):
                relay = multiprocessing.Process(
                    target=run_relay, args=(*pair, options.round_trip_ms / 1000)
                )
                relay.start()
                stack.callback(relay.kill)
        (root / "topology.toml").write_text(topology)
        command = [options.binary, "cluster", "init", "topology.toml", "--dir", "cluster"]
        subprocess.run(command, cwd=root, check=True, stdout=subprocess.DEVNULL)
        for name in NAMES:
            command = [options.binary, "node", "--config", root / "cluster" / name / "node.toml"]
            self.nodes[name] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
            stack.callback(self.nodes[name].wait)
            stack.callback(self.nodes[name].kill)
        self.token = (root / "cluster" / "admin.token").read_text().strip()
        self.authority = root / "cluster" / "ca.pem"
        self.contents: dict[str, tuple[str, bytes]] = {}

    async def save_file(self, session: aiohttp.ClientSession, path: str, size: int) -> None:
        parent, content = self.contents.get(path) or ("", random.randbytes(size))
        content = random.randbytes(size // 30) + content[size // 30 :]
        headers = {"Authorization": f"Bearer {self.token}", "Idempotency-Key": uuid.uuid4().hex}
        while True:
            url = f"https://127.0.0.1:{self.ports[random.choice(NAMES[:-1])][1]}/v1/files/{path}"
            query = {"parent": parent} if parent else {}
            with contextlib.suppress(aiohttp.ClientError):
                async with session.put(url, data=content, headers=headers, params=query) as reply:
                    if reply.status == 201:
                        self.contents[path] = ((await reply.json())["id"], content)
                        return
            await asyncio.sleep(0.2)

    async def run_command(self, index: int, *arguments: str) -> tuple[float, Counter[str]]:
        """Return the duration of the command in ms, and its requests."""
        home = self.root / f"user{index}"
        (home / "files").mkdir(parents=True, exist_ok=True)
        variables = {
            "HOME": str(home),
            "DELTASTORE_URL": f"https://127.0.0.1:{self.ports['a4'][0]}",
            "DELTASTORE_TOKEN": self.token,
            "DELTASTORE_CA_FILE": str(self.authority),
            "DELTASTORE_TRACE": "1",
        }
        process = await asyncio.create_subprocess_exec(
            self.options.binary,
            *arguments,
            cwd=home / "files",
            env=variables,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
        )
        log = (await process.communicate())[1].decode()
        assert process.returncode == 0, log
        phases = [json.loads(line) for line in log.splitlines() if line.startswith("{")]
        (duration_us,) = (phase["duration_us"] for phase in phases if phase["kind"] == "command")
        return duration_us / 1000, Counter(p["subject"] for p in phases if p["kind"] == "request")

    async def save_forever(self, session: aiohttp.ClientSession) -> None:
        async with asyncio.TaskGroup() as group:
            while self.options.saves_per_s:
                group.create_task(self.save_file(session, f"depot/other/{uuid.uuid4().hex}", 100))
                await asyncio.sleep(random.expovariate(self.options.saves_per_s))

    async def throttle_forever(self, name: str) -> None:
        try:
            while True:
                self.nodes[name].send_signal(signal.SIGSTOP)
                await asyncio.sleep(random.uniform(0.5, 1.5) * self.options.stop_ms / 1000)
                self.nodes[name].send_signal(signal.SIGCONT)
                await asyncio.sleep(self.options.stop_ms / 5000)
        finally:
            self.nodes[name].send_signal(signal.SIGCONT)

    async def measure_period(self, session: aiohttp.ClientSession, label: str) -> None:
        durations, requests = defaultdict(list), Counter[str]()

        async def run_user(index: int) -> None:
            for round_index in range(self.options.rounds):
                for kind, size in SIZES.items():
                    name = f"{size}-{round_index % 3}"
                    path = f"depot/game/art/user{index}/{name}"
                    if size:
                        await self.save_file(session, path, size)
                    await asyncio.sleep(random.uniform(0.2, 0.4))
                    duration_ms, counts = await self.run_command(index, "sync")
                    file = self.root / f"user{index}" / "files" / name
                    assert not size or file.read_bytes() == self.contents[path][1]
                    durations[kind].append(duration_ms)
                    requests.update(counts)

        await asyncio.gather(*map(run_user, range(WORKSPACE_COUNT)))
        cells = []
        for kind, values in durations.items():
            quantiles = (sorted(values)[int(share * len(values))] for share in (0.5, 0.9))
            cells.append(f"{kind}: " + ", ".join(f"{value:.0f}" for value in quantiles))
        probe_count = requests["GET /healthz"] + requests["GET /v1/whoami"]
        cells.append(f"probes={probe_count} polls={requests['POST /v1/poll']}")
        print(f"{self.options.binary.name} {label:8}", " | ".join(cells), flush=True)

    async def measure_periods(self) -> None:
        context = ssl.create_default_context(cafile=self.authority)
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context)) as session:
            await asyncio.gather(
                *(
                    self.save_file(session, f"depot/game/art/user{index}/{size}-{copy}", size)
                    for index in range(WORKSPACE_COUNT)
                    for size in list(SIZES.values())[1:]
                    for copy in range(3)
                )
            )
            for index in range(WORKSPACE_COUNT):
                # Each replica is the first choice of two users.
                await self.run_command(index, "locks", "depot/")
                (file,) = (self.root / f"user{index}").rglob("*.layout")
                file.write_text(json.dumps(json.loads(file.read_text()) | {"rotation": index}))
                await self.run_command(index, "clone", f"depot/game/art/user{index}/", ".")
            load = asyncio.create_task(self.save_forever(session))
            for name in self.options.slow_nodes:
                throttle = name in NAMES and asyncio.create_task(self.throttle_forever(name))
                await self.measure_period(session, f"slow={name}")
                if throttle:
                    throttle.cancel()
            load.cancel()
            await asyncio.wait([load])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="an absolute path")
    parser.add_argument("--round-trip-ms", type=float, default=20)
    parser.add_argument("--saves-per-s", type=float, default=150)
    parser.add_argument("--stop-ms", type=float, default=100)
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument("--slow-nodes", nargs="+", default=["none", "a1"])
    options = parser.parse_args()
    os.environ.pop("DELTASTORE_TRACE", None)
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as stack:
        asyncio.run(Run(options, Path(root), stack).measure_periods())


if __name__ == "__main__":
    main()
