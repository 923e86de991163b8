"""Purges of small files fail the saves of unrelated large uploads with 503.

Trigger, without any fault: clients upload 8 MiB files, as resumable uploads or as the body of one PUT, and their
link is slow for 4 s in the middle. Meanwhile an admin purges one small file of another depot every 2 s.
Promise: with every node up, a save returns 201, and a purge harms no other version.
--control: no purges.
Needs: nothing.
"""

import http.client
import os
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster
from history_support import SetupError, create_key_header, require_status, run_reproduction
from upload_support import create_save_headers

CONTENT_BYTES = 8 << 20
SLOW_PART_COUNT = 16
SLOW_PART_INTERVAL_S = 0.25
PURGE_INTERVAL_S = 2
ROUND_COUNT = 3


def generate_parts(content):
    """Yields (offset, bytes): half of `content`, then 100 bytes at a time for 4 s, then the rest."""
    offset = len(content) // 2
    yield 0, content[:offset]
    for _ in range(SLOW_PART_COUNT):
        time.sleep(SLOW_PART_INTERVAL_S)
        yield offset, content[offset : offset + 100]
        offset += 100
    yield offset, content[offset:]


def save_resumable_upload(cluster, node, path, content):
    upload_id = os.urandom(8).hex()
    require_status(
        cluster.send_request(
            "PUT", f"/v1/uploads/{upload_id}?path={path}&size={len(content)}", node=node
        ),
        200,
    )
    for offset, part in generate_parts(content):
        require_status(
            cluster.send_request("PATCH", f"/v1/uploads/{upload_id}?offset={offset}", part, node),
            200,
        )
    return cluster.send_request(
        "PUT",
        f"/v1/files/{path}?upload={upload_id}",
        b"",
        node,
        headers=create_save_headers(content),
    )


def save_streamed_body(cluster, node, path, content):
    connection = http.client.HTTPConnection(
        urllib.parse.urlparse(cluster.nodes[node]["url"]).netloc, timeout=60
    )
    headers = {
        "Authorization": f"Bearer {cluster.token}",
        "Content-Length": str(len(content)),
        **create_key_header(),
    }
    connection.request(
        "PUT", f"/v1/files/{path}", (part for _, part in generate_parts(content)), headers
    )
    response = connection.getresponse()
    return response.status, response.read()


def purge_until_stopped(cluster, stop_event):
    while not stop_event.is_set():
        path = f"documents/secret-{os.urandom(4).hex()}.txt"
        version = require_status(
            cluster.send_request("PUT", f"/v1/files/{path}", os.urandom(100), "b1"), 201
        )
        require_status(
            cluster.send_request(
                "POST", "/v1/purges", {"path": path, "versions": [version["id"]]}, "b1"
            ),
            201,
        )
        stop_event.wait(PURGE_INTERVAL_S)


def has_violation(is_control):
    with Cluster(nodes_per_site=3) as cluster, ThreadPoolExecutor(7) as pool:
        if not cluster.wait_for_convergence():
            raise SetupError("the cluster did not converge")
        stop_event, failure_count, save_count = threading.Event(), 0, 0
        purges = None if is_control else pool.submit(purge_until_stopped, cluster, stop_event)
        try:
            for round_index in range(ROUND_COUNT):
                content, saves = os.urandom(CONTENT_BYTES), {}
                for node in ("a1", "a2", "a3"):
                    for save in (save_resumable_upload, save_streamed_body):
                        path = f"game/{save.__name__}-{node}-{round_index}.bin"
                        saves[path] = pool.submit(save, cluster, node, path, content)
                for path, future in saves.items():
                    status, body = future.result()
                    save_count += 1
                    if status != 201 or cluster.send_request("GET", f"/v1/files/{path}") != (
                        200,
                        content,
                    ):
                        failure_count += 1
                        print(f"path={path}: status={status} {body}")
        finally:
            stop_event.set()
        if purges:
            purges.result()
        print(f"failure_count={failure_count} of save_count={save_count}")
        return failure_count > 0


run_reproduction(has_violation)
