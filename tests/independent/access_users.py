"""An admin who hides files from one user, and that user's attempts to read them by every route.

A round has three *targets*: `open`, `secret` and `leaked`, each with files in a source directory,
in two levels of branches and on a shelf. The target `large` is a save above a policy's size.
"""

import random
import time
import uuid
from pathlib import Path

from commands import Commands
from farm_users import Mount, Proxy, create_directory
from history import PROJECT_DEPOT
from project_users import StepAborted, read_directory, read_number, repeat_command, repeat_request
from recorder import Json, Node, build_target, decode_frames

READ_TARGETS = ("open", "secret", "leaked")
FILES_PER_TARGET = 3
PROBES_PER_EDIT = 25
SIZE_MAX = 1000
# A mount may serve what it has prefetched for 5 s.
PREFETCH_LIFETIME_S = 6
REFUSAL_STATUSES = (401, 403, 410)


class AccessRound:
    def __init__(self, commands: Commands, proxy: Proxy, directory: Path) -> None:
        self.commands, self.proxy, self.directory = commands, proxy, directory
        self.load, self.recorder, self.site = commands.load, commands.recorder, commands.site
        self.user = f"user-{uuid.uuid4().hex[:8]}"
        self.prefix = f"{PROJECT_DEPOT}/{self.user}"
        self.versions: list[Json] = []
        self.token, self.shelf, self.number, self.edit_count = "", "", 0, 0
        self.hidden: set[str] = set()

    def send_request(self, method: str, target: str, body: Json, site: str = "") -> Json:
        return repeat_request(self.load, site or self.site, "project_request", method, target, body)

    def create_files(self) -> None:
        root = self.directory / "admin" / "files"
        root.mkdir(parents=True)
        repeat_command(self.commands, root, "init", f"{self.prefix}/main")
        for command in ("save", "shelve"):
            for target in READ_TARGETS:
                (root / target).mkdir(exist_ok=True)
                for index in range(FILES_PER_TARGET if command == "save" else 1):
                    (root / target / str(index)).write_bytes(random.randbytes(3000))
            report = repeat_command(self.commands, root, command, "-m", self.user)
        self.shelf = report["shelf"]
        self.create_branch("main", "child")
        body = {"prefix": f"{self.prefix}/child/", "number": self.number}
        self.send_request("PUT", build_target("tags", f"{self.prefix}/tag"), body)

    def create_branch(self, source: str, destination: str) -> None:
        body = {"source": f"{self.prefix}/{source}", "destination": f"{self.prefix}/{destination}"}
        # A branch of a directory with a denied file needs every site.
        kind = "denied_branch" if self.hidden else "project_request"
        repeat_request(self.load, self.site, kind, "POST", "/v1/branches", body)
        self.number = read_number(self.load, self.site)
        target = build_target("tree", prefix=f"{self.prefix}/", number=self.number)
        files = self.send_request("GET", target, {})["files"]
        self.versions = [file["heads"][0] for file in files if "/uploads/" not in file["path"]]
        shelved = self.send_request("GET", build_target("shelves", self.shelf), {})["files"]
        self.versions += [file | {"read_path": file["shelf"]["path"]} for file in shelved]

    def change_access(self, hidden: set[str], method: str, target: str, body: Json) -> None:
        """Sends an edit through any site, and probes until every node has confirmed it."""
        self.edit_count, self.hidden = self.edit_count + 1, hidden
        event = {"user": self.user, "index": self.edit_count}
        edit = {"kind": "access_edit", "hidden": sorted(hidden), "start": time.time()}
        self.recorder.write_event(event | edit)
        site = random.choice(self.recorder.nodes).site
        while True:
            sites = self.send_request(method, target, body, site).get("unconfirmed_nodes", {})
            nodes = [name for names in sites.values() for name in names]
            confirmation = {"kind": "access_confirmation", "unconfirmed": nodes, "end": time.time()}
            self.recorder.write_event(event | confirmation)
            for _ in range(PROBES_PER_EDIT):
                is_proxied = random.random() < 0.3
                self.probe_node(self.proxy.node if is_proxied else self.load.choose_node(False))
            if not nodes:
                return
            body = {"edits": []} if "edits" in body else body

    def edit_rules(self, hidden: set[str], *edits: Json) -> None:
        self.change_access(hidden, "POST", "/v1/access", {"edits": edits})

    def record_probe(self, event: Json, route: str, shown: set[str], refused: set[str]) -> None:
        fields = {"route": route, "shown": sorted(shown), "refused": sorted(refused)}
        self.recorder.write_event(event | {"kind": "access_probe", "user": self.user, **fields})

    def probe_node(self, node: Node) -> None:
        random.choice([self.probe_content, self.probe_listing] * 3 + [self.probe_save])(node)

    def probe_content(self, node: Node) -> None:
        version = random.choice(self.versions)
        path = str(version.get("read_path", version["path"]))
        target = version["path"].split("/")[-2]
        # Only the saved versions of the first file are purged.
        if target == "leaked" and ("read_path" in version or not path.endswith("/0")):
            target = "open"
        route = random.choice(["files", "read", "chunks", "signature", "tickets"])
        if route == "read":
            body = {"entries": [{"path": path, "id": version["id"]}]}
            reply = self.recorder.send_request(node, "POST", "/v1/read", body, token=self.token)
            frames = list(decode_frames(reply.body if reply.status == 200 else b""))
            error = frames[0][0]["result"].get("failure", {}).get("error") if frames else None
        else:
            index = 0 if route == "chunks" else None
            url = build_target(route, path, version=version["id"], index=index)
            reply, error = self.recorder.send_request(node, "GET", url, token=self.token), None
        is_shown = reply.status == 200 and not error
        is_refused = reply.status in REFUSAL_STATUSES or error in ("forbidden", "purged")
        shown, refused = ({target} if flag else set() for flag in (is_shown, is_refused))
        self.record_probe(reply.event | {"name": version["path"]}, route, shown, refused)

    def probe_listing(self, node: Node) -> None:
        prefix = f"{self.prefix}/{random.choice(['', 'main/', 'child/'])}"
        url = random.choice(
            [
                build_target("list", prefix=prefix),
                build_target("tree", prefix=prefix, number=self.number),
                build_target("diff", prefix=prefix, to=self.number, **{"from": 0}),
                build_target("tags", f"{self.prefix}/tag"),
                build_target("shelves", self.shelf),
            ]
        )
        reply = self.recorder.send_request(node, "GET", url, token=self.token)
        targets = {"open", "secret"}
        shown = {t for t in targets if reply.status == 200 and f"/{t}/0".encode() in reply.body}
        # Another site may not have the heads yet.
        is_complete = reply.status == 200 and (node.site == self.site or "/list" not in url)
        refused = targets - shown if is_complete or reply.status in REFUSAL_STATUSES else set()
        self.record_probe(reply.event | {"name": url}, "listing", shown, refused)

    def probe_save(self, node: Node) -> None:
        url = build_target("files", f"{self.prefix}/uploads/{uuid.uuid4().hex}")
        body = random.randbytes(SIZE_MAX + 1)
        reply = self.recorder.send_request(node, "PUT", url, body, token=self.token)
        shown = {"large"} if reply.status in (201, 504) and node != self.proxy.node else set()
        refused = {"large"} if reply.status in REFUSAL_STATUSES else set()
        self.record_probe(reply.event, "save", {"large"} if reply.status == 201 else shown, refused)

    def create_user(self) -> Commands:
        """Returns the user's commands, which all share one content cache."""
        commands = random.choice([self.commands, self.proxy.connect_commands(self.commands)])
        return commands.override_environment(
            DELTASTORE_TOKEN=self.token,
            DELTASTORE_CACHE_DIR=str(self.directory / "cache"),
            DELTASTORE_CACHE_BYTES="10000000",
        )

    def probe_clone(self) -> None:
        with create_directory(self.directory) as directory:
            arguments = ["clone", f"{self.prefix}/child", "files", "--change", str(self.number)]
            event, _ = self.create_user().run_command(directory, 200, *arguments)
            paths = read_directory(directory / "files")
            shown = {target for target in READ_TARGETS if f"{target}/0" in paths}
            refused = set(READ_TARGETS) - shown if event["exit_status"] == 0 else set()
            self.record_probe(event, "clone", shown, refused)

    def hide_under_mount(self, target: str, method: str, url: str, body: Json) -> None:
        """Hides `target` while a mount runs that has not read its file, but whose cache has it."""
        self.probe_clone()
        mount = Mount(self.create_user(), self.directory / "mount" / "files")
        is_mounted = mount.start_process(f"{self.prefix}/child", "--change", str(self.number))
        try:
            mount.hash_file(f"{target}/1")
            revoked = {*READ_TARGETS, "large"} if method == "DELETE" else set()
            self.change_access(self.hidden | {target} | revoked, method, url, body)
            time.sleep(PREFETCH_LIFETIME_S)
            event = {"site": self.site, "node": "command", "start": time.time()}
            shown = {target} if is_mounted and mount.hash_file(f"{target}/0") else set()
            self.record_probe(event | {"end": time.time()}, "mount", shown, set())
        finally:
            mount.stop_process(is_killed=False)
        self.probe_clone()

    def run_edits(self) -> None:
        self.create_files()
        grant = {"user": self.user, "use_rules": True}
        token = self.send_request("POST", "/v1/tokens", grant)
        self.token, group = token["token"], {"group": f"group-{self.user}"}
        members = group | {"users": [self.user]}
        rule = {"effect": "grant", "subject": {"user": self.user}, "right": "write"}
        denial = {"effect": "deny", "subject": group, "right": "read"}
        self.edit_rules(
            {"secret"},
            {"add_members": members},
            {"add_rule": {"rule": rule | {"path": self.prefix}}},
            {"add_rule": {"rule": denial | {"path": f"{self.prefix}/main/SECRET"}}},
        )
        self.create_branch("child", "grandchild")
        policy = {"prefix": f"{self.prefix}/uploads"}
        edits: dict[tuple[str, bool], Json] = {
            ("secret", False): {"add_members": members},
            ("secret", True): {"remove_members": members},
            ("large", False): {"set_policy": policy | {"rules": {"size_max": SIZE_MAX}}},
            ("large", True): {"set_policy": policy | {"unset": ["size_max"]}},
        }
        self.edit_rules(self.hidden)
        for target in random.choices(["secret", "secret", "large"], k=random.randint(1, 4)):
            self.edit_rules(self.hidden ^ {target}, edits[target, target in self.hidden])
            self.probe_clone()
        if "secret" not in self.hidden:
            self.hide_under_mount(
                "secret", "POST", "/v1/access", {"edits": [edits["secret", False]]}
            )
        if random.random() < 0.5:
            leaked = next(v for v in self.versions if v["path"].endswith("/main/leaked/0"))
            body = {"path": leaked["path"], "versions": [leaked["id"]], "reason": self.user}
            self.hide_under_mount("leaked", "POST", "/v1/purges", body)
        else:
            self.hide_under_mount("open", "DELETE", build_target("tokens", token["id"]), {})


def run_access_round(commands: Commands, proxy: Proxy, parent: Path) -> None:
    with create_directory(parent) as directory:
        try:
            AccessRound(commands, proxy, directory).run_edits()
        except StepAborted:
            return
