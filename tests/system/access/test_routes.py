"""Drives every route of the OpenAPI document against a denied directory."""

import json
from dataclasses import dataclass
from random import Random
from typing import Any
from urllib.parse import urlencode

import pytest

from access.helpers import create_rule, edit_access
from cluster import Client, Json, Reply, build_target
from operations import create_user, encode_frames, open_dev, run_cli, send_json

# No reply to a denied user may have this part of a file name, unless the request had it.
MARKER = "unannounced"
# These routes are refused without the admin right, whatever they name.
ADMIN_OPERATIONS = [
    "break_locks",
    "verify_catalogs",
    "create_token",
    "revoke_token",
    "list_tokens",
    "revoke_user_tokens",
    "get_revocation_time",
    "change_membership",
    "list_binaries",
    "restart_nodes",
    "get_access",
    "edit_access",
    "preview_purge",
    "create_purge",
    "list_purges",
    "list_shelved_versions",
    "export_log",
    "export_changes",
    "export_content",
    "run_restore_step",
    "restore_content",
]
# These take no path, and return none.
PATHLESS_OPERATIONS = [
    "get_status",
    "get_layout",
    "get_cluster_status",
    "measure_lag",
    "get_issue_time",
    "check_health",
    "get_metrics",
    "get_openapi_document",
    "append_upload",
    "get_upload",
    "delete_upload",
    "list_repository_purges",
]
# For a user without the denial, these return the file's name, id or hash.
DISCLOSING_OPERATIONS = """
    list_files list_changes poll_depot get_tree get_tree_page compare_trees get_tag list_tags
    list_locks list_policies inspect_file read_contents list_shelves get_shelf
"""


@dataclass
class Case:
    """A request that succeeds for a user without the denial."""

    method: str
    target: str
    body: bytes | None
    # Whether the denied user gets a reply without the file, instead of a refusal.
    is_filtered: bool = False


def get(resource: str, path: str | None = None, **query: Any) -> Case:
    return Case("GET", build_target(resource, path, **query), None)


def send(method: str, resource: str, path: str | None = None, **document: Any) -> Case:
    return Case(method, build_target(resource, path), json.dumps(document).encode())


def filtered(case: Case) -> Case:
    return Case(case.method, case.target, case.body, is_filtered=True)


def list_read_cases(root: str, denied: str, secret: Json, public: Json, state: Json) -> Json:
    """`denied` is the directory of `secret`, and `root` is above it and `public`."""
    path, id_, number = f"{denied}{MARKER}.bin", secret["id"], state["number"]
    reference, tag = {"path": path, "id": id_}, state["tag"]

    def cover_prefixes(resource: str, parameter: str | None = None, **query: Any) -> list[Case]:
        outer = get(resource, parameter, prefix=root, **query)
        return [get(resource, parameter, prefix=denied, **query), filtered(outer)]

    feed = {"prefix": root, "cursor": state["cursor"]}
    with_base = {"path": public["path"], "id": public["id"], "base": id_, "base_path": path}
    return {
        "get_file": [get("files", path), get("files", path, version=id_)],
        "get_heads": [get("heads", path)],
        "get_version": [get("versions", path, version=id_)],
        "get_ticket": [get("tickets", path)],
        "get_log": [get("log", path)],
        "get_chunk": [get("chunks", path, version=id_, index=0)],
        "get_signature": [get("signature", path, version=id_)],
        "get_delta": [
            get("delta", path, version=id_),
            get("delta", public["path"], version=public["id"], base=id_, base_path=path),
        ],
        "read_contents": [
            send("POST", "read", entries=[reference]),
            send("POST", "read", entries=[reference | {"chunk": 0}]),
            send("POST", "read", entries=[reference | {"lookup_only": True}]),
            filtered(send("POST", "read", entries=[with_base])),
        ],
        "inspect_file": [get("inspect", path), filtered(get("inspect", public["path"]))],
        "verify_versions": [
            send("POST", "verify", versions=[reference]),
            send("POST", "verify", versions=[], tags=[state["denied_tag"]]),
        ],
        "list_files": [
            *cover_prefixes("list"),
            *cover_prefixes("list", shallow="true"),
            *cover_prefixes("list", at=state["time"]),
            filtered(get("list", name=MARKER[:4], deleted="true")),
        ],
        "list_changes": [filtered(get("feed", **feed))],
        "poll_depot": [filtered(send("POST", "poll", prefix=root, feeds=[feed], paths=[path]))],
        "get_patterns": cover_prefixes("patterns"),
        "get_position": [get("position", prefix=denied)],
        "get_closed_time": [get("closed-time", prefix=denied)],
        "search_changes": cover_prefixes("changes"),
        "get_change": cover_prefixes("changes", secret["change"]),
        "get_tree": cover_prefixes("tree", number=number),
        "get_tree_base": [*cover_prefixes("tree/base"), *cover_prefixes("tree/base", tag=tag)],
        "get_tree_page": [
            *cover_prefixes("tree/pages", number=number),
            *cover_prefixes("tree/pages", number=number, shallow="true"),
            *cover_prefixes(
                "tree/pages", number=number, shallow="true", subtree="true", proofs="true"
            ),
            *cover_prefixes("tree/pages", tag=tag),
        ],
        "get_tree_files": [send("POST", "tree/files", number=number, paths=[path])],
        "compare_trees": [
            *cover_prefixes("diff", **{"from": 0}, to=number),
            *cover_prefixes("diff", **{"from": 0}, to_tag=tag),
        ],
        "get_tag": [*cover_prefixes("tags", tag), get("tags", state["denied_tag"])],
        "list_tags": [filtered(get("tags"))],
        "list_locks": cover_prefixes("locks"),
        "list_shelves": [filtered(get("shelves")), filtered(get("shelves", prefix=denied))],
        "get_shelf": [filtered(get("shelves", state["shelf"]))],
        "list_branches": cover_prefixes("branches"),
        "list_ancestry": [get("ancestry", directory=root, number=number)],
        "list_policies": [filtered(get("policies", prefix=root))],
        "check_access": [get(f"access/check?user=ann&{urlencode({'path': path})}")],
        "get_identity": [filtered(get("whoami"))],
    }


def list_write_cases(root: str, denied: str, secret: Json, state: Json) -> Json:
    path, copy = f"{denied}{MARKER}.bin", f"{root}copy"
    reference = {"path": path, "id": secret["id"]}
    source = {"copy_path": path, "copy_version": secret["id"]}

    def stage(**header: Any) -> Case:
        return Case("POST", "/v1/stage", encode_frames([(header, b"new")]))

    def save(path: str, source: Any) -> Case:
        return send("POST", "changes", entries=[{"path": path, "source": source}])

    return {
        "save_file": [
            Case("PUT", build_target("files", f"{denied}new"), b"new"),
            Case("PUT", build_target("files", f"{denied}new", shelve="true"), b"new"),
            Case("PUT", build_target("files", copy, **source), None),
            Case("PUT", build_target("files", copy, format="raw", **source), b"new"),
        ],
        "delete_shelf": [Case("DELETE", build_target("shelves", state["shelf"]), None)],
        "delete_file": [Case("DELETE", build_target("files", f"{denied}old"), None)],
        "stage_contents": [
            stage(path=path),
            stage(path=copy, copied_from=reference),
            stage(path=copy, base={"version": reference}),
        ],
        "save_change": [
            save(f"{denied}old", "deletion"),
            save(copy, {"copy": reference}),
            save(copy, {"base": {"version": reference}}),
        ],
        "preload_base": [Case("POST", build_target("preload", path), None)],
        "create_upload": [
            Case("PUT", f"/v1/uploads/a?{urlencode({'path': path})}", None),
            Case("PUT", f"/v1/uploads/b?{urlencode(source)}&path={copy}", None),
        ],
        "claim_value": [send("POST", "claims", prefix=root, name="a")],
        "create_tag": [
            send("PUT", "tags", f"{root}all", prefix=root, takes_newest=True),
            send("PUT", "tags", f"{denied}name", prefix=f"{root}open/"),
        ],
        "acquire_locks": [send("POST", "locks", paths=[f"{denied}other"], workspace="w")],
        "release_locks": [send("POST", "locks/release", locks=[{"path": path, "grant": "0" * 32}])],
        "create_branch": [
            send("POST", "branches", source=root, destination="game/third", takes_newest=True),
            send("POST", "branches", source=denied, destination="game/part", takes_newest=True),
        ],
        "map_branch": [
            send("POST", "access/branches", source=root, destination="elsewhere/a"),
            send("POST", "access/branches", source="elsewhere/b", destination=f"{denied}b"),
        ],
    }


def is_refused(reply: Reply) -> bool:
    """A batch refuses each of its entries by itself."""
    return reply.status == 403 or (reply.status == 200 and b'"error":"forbidden"' in reply.body)


async def prepare_state(admin: Client, root: str, denied: str, secret: Json) -> Json:
    """Add a lock, tags and a policy that name the denied file."""
    path = secret["path"]
    state = {"tag": "game/release", "denied_tag": f"game/{MARKER}-tag"}
    references = [{"path": v["path"], "id": v["id"]} for v in await list_heads(admin, root)]
    for name, document in (
        (state["tag"], {"prefix": root, "entries": references}),
        (state["denied_tag"], {"prefix": denied}),
    ):
        (await send_json(admin, "PUT", build_target("tags", name), **document)).get_json(201)
    (await send_json(admin, "POST", "/v1/locks", paths=[path], workspace="w")).get_json(201)
    await edit_access(admin, {"set_policy": {"prefix": path, "rules": {"size_max": 1 << 30}}})
    target = build_target("changes", prefix=root, limit=1)
    last = (await admin.send_request("GET", target)).get_json()["changes"][0]
    return state | {"number": last["number"], "time": last["time"]}


async def create_shelves(client: Client, secret: Json, public: Json) -> str:
    """Shelve the deletion of secret alone, and with that of public. Return the second name."""
    for message, versions in ((MARKER, [secret]), ("", [secret, public])):
        entries = [
            {"path": v["path"], "parents": [v["id"]], "source": "deletion"} for v in versions
        ]
        target = build_target("changes", shelve="true")
        reply = await send_json(client, "POST", target, entries=entries, message=message)
    return str(reply.get_json(201)["versions"][0]["shelf"]["name"])


async def list_heads(client: Client, prefix: str) -> list[Json]:
    pages = await client.get_pages("list", prefix=prefix)
    return [file["heads"][0] for page in pages for file in page["files"]]


@pytest.mark.parametrize("root", ["game/main/", "game/second/"], ids=["source", "nested_branch"])
@pytest.mark.parametrize("uses_rules", [False, True], ids=["prefix_token", "rules_token"])
async def test_no_route_discloses_or_changes_a_denied_file(root: str, uses_rules: bool) -> None:
    async with open_dev() as cluster:
        admin, content = cluster.nodes[0].client, Random(1).randbytes(300_000)
        grant = {"import": True} | ({"use_rules": True} if uses_rules else {"write": [""]})
        kim = await create_user(admin, "kim", **grant)
        ann = await create_user(admin, "ann", write=[""], **{"import": True})
        await edit_access(admin, create_rule("grant", "kim", "", "write"))
        cursor = (await ann.get_pages("list", prefix=root))[0]["feed_cursor"]
        # The public file is stored as a delta against the denied one.
        original = await admin.save_file(f"game/main/\u00c9cole/{MARKER}.bin", content)
        base = {"path": original["path"], "id": original["id"]}
        frames = [({"path": "game/main/open/a", "base": {"version": base}}, content + b"1")]
        staged = await admin.send_request("POST", "/v1/stage", encode_frames(frames))
        entries = [{"path": "game/main/open/a", "source": staged.get_json()["results"][0]}]
        (await send_json(admin, "POST", "/v1/changes", entries=entries)).get_json(201)
        await run_cli(admin, "branch", "create", "game/main", "game/first")
        await run_cli(admin, "branch", "create", "game/first", "game/second")
        public, secret = await list_heads(admin, root)
        # The file, the rule and the requests differ in case and in Unicode form.
        denied = f"{root}E\u0301COLE/"
        state = await prepare_state(admin, root, denied, secret) | {"cursor": cursor}
        state["shelf"] = await create_shelves(ann, secret, public)
        await edit_access(admin, create_rule("deny", "kim", "GAME/main/e\u0301cole"))
        # A cursor ends with a digest of its rights, and expires without it.
        own_cursor = (await kim.get_pages("list", prefix=root))[0]["feed_cursor"]
        own_cursor = f"{cursor}.{own_cursor.partition('.')[2]}"

        cases = list_read_cases(root, denied, secret, public, state)
        cases |= list_write_cases(root, denied, secret, state)
        document = (await admin.send_request("GET", "/v1/openapi.json")).get_json()
        routes = {
            operation["operationId"]: (method.upper(), path.translate({123: "", 125: ""}))
            for path, operations in document["paths"].items()
            for method, operation in operations.items()
        }
        covered = {*cases, *ADMIN_OPERATIONS, *PATHLESS_OPERATIONS}
        assert set(routes) == covered, "give each new route its cases in this file"

        for operation in ADMIN_OPERATIONS:
            (await kim.send_request(*routes[operation])).check_error(403, "forbidden")
        secrets = [text.encode() for text in (MARKER, secret["id"], secret["hash"])]
        disclosing_operations = set()
        for operation, case in ((name, case) for name in cases for case in cases[name]):
            assert case.method == routes[operation][0], operation
            # A cache that the first request fills must not serve the second.
            allowed = await ann.send_request(case.method, case.target, case.body)
            assert allowed.status < 300 and not is_refused(allowed), allowed
            body = case.body and case.body.replace(cursor.encode(), own_cursor.encode())
            reply = await kim.send_request(
                case.method, case.target.replace(cursor, own_cursor), body
            )
            if not case.is_filtered:
                assert is_refused(reply) and content[:32] not in reply.body, reply
                continue
            is_absent = operation == "get_change" and reply.status == 404
            assert reply.status == 200 or is_absent, reply
            assert not any(text in reply.body for text in secrets), (reply, reply.body)
            if any(text in allowed.body for text in secrets):
                disclosing_operations.add(operation)
        assert disclosing_operations >= set(DISCLOSING_OPERATIONS.split())
        await kim.check_version(public)
        # A readable path gives no access to the id of another file.
        for id_ in (secret["id"], original["id"]):
            assert (await kim.read_file(public["path"], id_)).status == 404
