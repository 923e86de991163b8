"""One dead node only costs time, and a request passes over it or fails.

Trigger: one of a site's three nodes is paused (SIGSTOP) between the head and the body of its reply to a
proxy's lookup. The proxy reads that body without probes or failover. Once the proxy has had any
timeout, as after the earlier pause during a save here, it waits for 73 hours. So the read hangs for as long
as that one node is paused, and so does every other client's read of that file through the proxy.
A TCP relay between the proxy and each node chooses the moment. In the control, the last pause begins just
before the node's reply.
"""

import contextlib
import signal
import socket
import subprocess
import threading
import urllib.parse

import harness
from farms_support import IS_CONTROL, Mount, Proxy, create_client, require, run_scenario, save_files

HANG_TIMEOUT_S = 120
NODES = ["a1", "a2", "a3"]


class Relays:
    """Pauses the next node that answers a request with `marker`, and withholds what it had not yet sent."""

    def __init__(self, cluster):
        self.cluster, self.lock, self.resumed = cluster, threading.Lock(), threading.Event()
        self.marker, self.passes_head, self.paused_node = None, False, None
        self.urls = [self.start_relay(node) for node in NODES]

    def start_relay(self, node):
        listener, url = (
            socket.create_server(("127.0.0.1", 0)),
            urllib.parse.urlsplit(self.cluster.nodes[node]["url"]),
        )

        def accept_connections():
            while True:
                client, server, request = (
                    listener.accept()[0],
                    socket.create_connection((url.hostname, url.port)),
                    [b""],
                )
                threading.Thread(
                    target=self.copy_requests, args=(client, server, request), daemon=True
                ).start()
                threading.Thread(
                    target=self.copy_replies, args=(server, client, request, node), daemon=True
                ).start()

        threading.Thread(target=accept_connections, daemon=True).start()
        return f"http://127.0.0.1:{listener.getsockname()[1]}"

    def copy_requests(self, client, server, request):
        with contextlib.suppress(OSError):
            while chunk := client.recv(1 << 16):
                request[0] += chunk
                server.sendall(chunk)
            server.shutdown(socket.SHUT_RDWR)

    def copy_replies(self, server, client, request, node):
        with contextlib.suppress(OSError):
            while chunk := server.recv(1 << 16):
                with self.lock:
                    is_selected = self.marker is not None and self.marker in request[0]
                    self.marker, request[0] = None if is_selected else self.marker, b""
                if is_selected:
                    resumed = self.resumed
                    self.cluster.send_signal(node, signal.SIGSTOP)
                    self.paused_node = node
                    head_length = chunk.index(b"\r\n\r\n") + 4 if self.passes_head else 0
                    client.sendall(chunk[:head_length])
                    chunk = chunk[head_length:]
                    resumed.wait()
                client.sendall(chunk)
            client.shutdown(socket.SHUT_RDWR)

    @contextlib.contextmanager
    def pause_next_node(self, marker, passes_head):
        self.resumed, self.paused_node, self.passes_head, self.marker = (
            threading.Event(),
            None,
            passes_head,
            marker,
        )
        try:
            yield
        finally:
            for node in NODES:
                self.cluster.send_signal(node, signal.SIGCONT)
            self.resumed.set()
        require(self.paused_node, f"no request had {marker=}")
        require(self.cluster.wait_for_convergence(), "the cluster did not converge")


def check_promise():
    with harness.Cluster(site_count=2, nodes_per_site=3) as cluster:
        client = create_client(cluster)
        number = save_files(client, {"game/main/file": b"content"})
        require(cluster.wait_for_convergence(), "the cluster did not converge")
        relays = Relays(cluster)
        with (
            Proxy(
                cluster,
                upstream=",".join(relays.urls),
                variables={"DELTASTORE_DISCOVER_NODES": "false"},
            ) as proxy,
            Mount(
                cluster,
                "game",
                cluster.root / "tree",
                "--change",
                number,
                variables={"DELTASTORE_URL": proxy.url},
            ) as mount,
        ):
            with relays.pause_next_node(b"PUT /v1/files/logs/build.txt", passes_head=False):
                create_client(cluster, url=proxy.url).save_file(
                    "logs/build.txt", b"log", parents=[]
                )
            with relays.pause_next_node(b'"game/main/file"', passes_head=not IS_CONTROL):
                reader = subprocess.Popen(
                    ["cat", mount.directory / "main/file"], stdout=subprocess.DEVNULL
                )
                require(harness.wait_until(lambda: relays.paused_node), "no node was paused")
                clone = subprocess.Popen(
                    [harness.BINARY, "clone", "game/main", cluster.root / "clone"],
                    env={**cluster.get_environment(), "DELTASTORE_URL": proxy.url},
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )
                has_ended = harness.wait_until(
                    lambda: None not in (reader.poll(), clone.poll()), HANG_TIMEOUT_S
                )
                statuses = reader.poll(), clone.poll()
                clone.kill()
                direct_status = cluster.run_cli("clone", "game/main", "direct").returncode
                require(direct_status == 0, "the site itself cannot serve the file")
        print(
            f"expected: with only {relays.paused_node} paused, a mount's read and a new clone end, as without the proxy"
        )
        print(
            f"actual: their exit statuses are {statuses}, where None means still waiting after {HANG_TIMEOUT_S} s"
        )
        return has_ended


run_scenario(check_promise)
