"""Reads everything back through each node of one site, after the load and all faults have ended."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import cycle

import queries
from history import get_depot
from numbers_load import read_changes
from projects import audit_projects
from recorder import Json, Node, Recorder

BATCH_SIZE = 500
BATCH_BYTES_MAX = 64 << 20
# A node answers a `verify` only when it has rebuilt the whole batch.
BATCH_TIMEOUT_S = 120
VERIFY_CONCURRENCY = 16
NODE_CONCURRENCY = 4
TAG_READ_KINDS = {
    "create_tag": "read_tag",
    "create_raced_tag": "read_raced_tag",
    "workspace_tag": "read_workspace_tag",
}
AUDITED_KINDS = {"revoke", *TAG_READ_KINDS}
BATCH_CONTENT_BYTES_MAX = 1 << 20


def audit_site(recorder: Recorder, load_events: list[Json], timeout_s: float) -> None:
    deadline, recorder.timeout_s = time.time() + timeout_s, BATCH_TIMEOUT_S
    while not all(queries.read_status(recorder, node) for node in recorder.nodes):
        if time.time() > deadline:
            raise TimeoutError(f"the nodes did not converge within timeout_s={timeout_s}")
        time.sleep(1)
    nodes = [node for node in recorder.nodes if node.site == recorder.site]
    with ThreadPoolExecutor(len(nodes)) as executor:
        results = list(executor.map(lambda node: audit_node(recorder, node, load_events), nodes))
    verify_site(recorder, nodes, results[0])


def audit_tags(recorder: Recorder, load_events: list[Json]) -> None:
    """For a second client of a site, whose first one audits the nodes."""
    nodes = cycle(node for node in recorder.nodes if node.site == recorder.site)
    for event in load_events:
        if event["kind"] in TAG_READ_KINDS:
            audit_event(recorder, next(nodes), event)


def split_batches(versions: list[Json]) -> list[list[Json]]:
    batches: list[list[Json]] = []
    byte_count = 0
    for version in versions:
        if not batches or len(batches[-1]) == BATCH_SIZE or byte_count >= BATCH_BYTES_MAX:
            batches.append([])
            byte_count = 0
        batches[-1].append(version)
        byte_count += version["size"]
    return batches


def verify_site(recorder: Recorder, nodes: list[Node], versions: list[Json]) -> None:
    with ThreadPoolExecutor(VERIFY_CONCURRENCY) as executor:
        list(
            executor.map(partial(verify_versions, recorder), cycle(nodes), split_batches(versions))
        )


def audit_node(recorder: Recorder, node: Node, load_events: list[Json]) -> list[Json]:
    """Returns the versions with content that the node lists."""
    recorder.write_event({"kind": "audit", "node": node.name, "start": time.time()})
    reply = recorder.send_request(node, "GET", "/v1/layout")
    sites = reply.parse_json()["layout"]["sites"] if reply.status == 200 else []
    members = [m for site in sites if site["state"] == "active" for m in site["nodes"]]
    recorder.record_reply(reply, "layout", nodes=sorted(member["name"] for member in members))
    files, _ = queries.read_listing(recorder, node, "", 1000) or ({}, "")
    with ThreadPoolExecutor(NODE_CONCURRENCY) as executor:
        logs = executor.map(lambda path: queries.read_log(recorder, node, path, 1000), files)
        versions = [version for log in logs for version in log if not version["deleted"]]
        futures = [
            executor.submit(audit_content, recorder, node, version)
            for version in versions
            if version["size"] > BATCH_CONTENT_BYTES_MAX
        ]
        for batch in split_batches([v for v in versions if v["size"] <= BATCH_CONTENT_BYTES_MAX]):
            futures.append(executor.submit(queries.read_batch, recorder, node, batch))
        futures += [
            executor.submit(audit_event, recorder, node, event)
            for event in load_events
            if event["kind"] in AUDITED_KINDS
        ]
        futures.append(executor.submit(audit_projects, recorder, node, load_events))
        for future in futures:
            future.result()
    for depot in set(map(get_depot, files)):
        before = read_changes(recorder, node, depot)
        while before:
            before = read_changes(recorder, node, depot, before=before)
    return versions


def audit_content(recorder: Recorder, node: Node, version: Json) -> None:
    """Drops the content, which a future would otherwise keep in memory."""
    queries.read_content(recorder, node, version["path"], version["id"])


def audit_event(recorder: Recorder, node: Node, event: Json) -> None:
    if event["kind"] == "revoke":
        queries.probe_token(recorder, node, event["token"])
    else:
        queries.read_tag(recorder, node, event["name"], TAG_READ_KINDS[event["kind"]])


def verify_versions(
    recorder: Recorder, node: Node, versions: list[Json], retry_count: int = 2
) -> None:
    """Records what this site rebuilds from its own disks; a read may be served by another site."""
    entries = [{"path": version["path"], "id": version["id"]} for version in versions]
    reply = recorder.send_request(node, "POST", "/v1/verify", {"versions": entries})
    contents = [
        (result["id"], site["content"])
        for result in (reply.parse_json()["results"] if reply.status == 200 else [])
        for site in result["sites"]
        if site["site"] == node.site and site["content"] and not site["failure"]
    ]
    hashes = [[version_id, content["hash"]] for version_id, content in contents]
    depths = [content["depth"] for _, content in contents]
    recorder.record_reply(reply, "verify", hashes=hashes, depths=depths)
    # A broken connection says nothing about the contents. `check_errors` reports it.
    if reply.status == 0 and retry_count:
        verify_versions(recorder, node, versions, retry_count - 1)
