"""Makes one owner busy with repeated reads, and follows the read routes that result."""

import random
import time

import queries
from load import Entry, Load
from recorder import Json, Node, build_target

FILE_COUNT = 24
FILE_BYTES = 60_000
BURST_DURATION_S = 12
REFRESH_INTERVAL_S = 1


class RoutedReads:
    def __init__(self, load: Load) -> None:
        self.load = load
        self.recorder = recorder = load.recorder
        self.nodes = {node.name: node for node in recorder.nodes if node.site == recorder.site}
        self.paths = [f"hot/{recorder.site}/file{index:02}" for index in range(FILE_COUNT)]

    def run_burst(self) -> None:
        """Reads the files of one owner, with a token that may read every second file."""
        readable_paths = self.paths[::2]
        grant = {"user": "routed", "read": readable_paths}
        reply = self.recorder.send_request(self.load.choose_node(), "POST", "/v1/tokens", grant)
        self.recorder.record_reply(reply, "create_token")
        owners = self.save_files()
        if reply.status != 201 or not owners:
            return
        token = reply.parse_json()["token"]
        owner, versions = max(owners.items(), key=lambda item: len(item[1]))
        end = time.time() + BURST_DURATION_S
        while time.time() < min(end, self.load.deadline):
            self.fetch_routes(token, readable_paths)
            routes = {route["storage_key"]: route for route in self.fetch_routes(None, None)}
            for version in versions:
                if route := routes.get(version["storage_key"]):
                    self.read_routed_version(route, version, token, readable_paths)
            refresh_time = time.time() + REFRESH_INTERVAL_S
            while time.time() < refresh_time:
                version = random.choice(versions)
                if queries.read_content(self.recorder, owner, version["path"], version["id"]):
                    continue
                time.sleep(REFRESH_INTERVAL_S)

    def save_files(self) -> dict[Node, list[Json]]:
        """Creates each file or sometimes edits it, and returns the heads by their holder."""
        owners: dict[Node, list[Json]] = {}
        for path in self.paths:
            if time.time() > self.load.deadline:
                break
            heads = queries.read_heads(self.recorder, self.load.choose_node(), path) or []
            if not heads or random.random() < 0.2:
                parents = [head["id"] for head in heads]
                self.load.save_entries([Entry(path, parents, random.randbytes(FILE_BYTES))])
                heads = queries.read_heads(self.recorder, self.load.choose_node(), path) or []
            if heads and (owner := self.find_holder(path)):
                owners.setdefault(owner, []).extend(heads)
        return owners

    def find_holder(self, path: str) -> Node | None:
        target = build_target("inspect", path)
        reply = self.recorder.send_request(self.load.choose_node(), "GET", target)
        self.recorder.record_reply(reply, "inspect")
        holders = reply.parse_json()["holders"] if reply.status == 200 else []
        names = [holder["node"] for holder in holders if holder["contents"]]
        return next((self.nodes[name] for name in names if name in self.nodes), None)

    def fetch_routes(self, token: str | None, readable_paths: list[str] | None) -> list[Json]:
        """Fetches the routes by themselves or with the layout. `token` None has every right."""
        endpoint = random.choice(["read-routes", "layout"])
        node = self.load.choose_node()
        reply = self.recorder.send_request(node, "GET", build_target(endpoint), token=token)
        routes: list[Json] = []
        if reply.status == 200:
            document = reply.parse_json()
            routes = (document["read_routes"] if endpoint == "layout" else document)["routes"]
        fields = {"routes": routes, "readable_paths": readable_paths, "site_nodes": [*self.nodes]}
        self.recorder.record_reply(reply, "routes", **fields)
        return routes

    def read_routed_version(
        self, route: Json, version: Json, token: str, readable_paths: list[str]
    ) -> None:
        """Fills the routed node's cache, and then reads there with the restricted token."""
        path, names = version["path"], route["nodes"]
        node = self.nodes.get(names[int(version["hash"][:2], 16) % len(names)]) if names else None
        if node is None:
            return
        queries.read_content(self.recorder, node, path, version["id"])
        is_forbidden = path not in readable_paths
        queries.read_content(
            self.recorder,
            node,
            path,
            version["id"],
            token,
            kind="routed_read",
            is_forbidden=is_forbidden,
        )
        if is_forbidden:
            target = build_target("files", readable_paths[0], version=version["id"])
            reply = self.recorder.send_request(node, "GET", target, token=token)
            self.recorder.record_reply(reply, "foreign_read", expected_status=404)
