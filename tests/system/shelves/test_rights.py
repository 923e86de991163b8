"""A shelved file has the rights of its path, at a node and at a proxy, and a purge erases it."""

import json
from random import Random

from access.helpers import create_rule, edit_access
from cluster import build_target
from farms.proxies import open_proxy
from operations import MIB, create_user, open_dev, read_batch, run_cli, send_json
from purge.test_purge import SECRET, list_files_with, wait_until_erased
from shelves.helpers import clone_workspace, join_project, list_shelf_names


async def check_refused(client, file):
    """Check that no route gives client the content or the path of a shelved file."""
    path, id_ = file["shelf"]["path"], file["id"]
    reference = {"path": path, "id": id_}
    for resource, query in [
        ("files", {}),
        ("chunks", {"index": 0}),
        ("delta", {}),
        ("signature", {}),
        ("tickets", {}),
    ]:
        reply = await client.send_request("GET", build_target(resource, path, version=id_, **query))
        reply.check_error(403, "forbidden")
        assert file["path"].encode() not in reply.body
    entries = [reference, reference | {"chunk": 0}, reference | {"lookup_only": True}]
    for result, payload in await read_batch(client, entries):
        assert (result["failure"]["error"], payload) == ("forbidden", b"")
    [result] = (await send_json(client, "POST", "/v1/verify", versions=[reference])).get_json()[
        "results"
    ]
    assert (result["failure"]["error"], result["sites"]) == ("forbidden", [])
    entries = [{"path": "game/open/copy", "source": {"base": {"version": reference}}}]
    (await send_json(client, "POST", "/v1/changes", entries=entries)).check_error(403, "forbidden")


async def test_denial_hides_shelved_files_also_in_a_branch_and_at_a_proxy(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        large = Random(1).randbytes(5 * MIB)
        await ann.save_files({"main/hidden/plan": b"0", "main/open/a": b"0", "main/open/b": large})
        await run_cli(admin, "branch", "create", "game/main", "game/next")
        await ann.run_command("sync")
        ann.write_files(
            {"next/hidden/plan": b"1", "next/open/a": b"1", "next/open/b": large + b"1"}
        )
        mixed, hidden = await ann.shelve_files(), await ann.shelve_files("next/hidden")
        secret, *public = (await run_cli(admin, "shelf", "show", mixed))["files"]
        kim = await create_user(admin, "kim", write=["game"])
        stranger = await create_user(admin, "eve", write=["other"])

        async with open_proxy(admin, tmp_path / "proxy") as proxy:
            # This fills the proxy's caches under the token that is denied afterwards.
            full = await clone_workspace(proxy.route_client(kim), tmp_path / "a", "--shelf", mixed)
            assert full.read_files() == ann.read_files()
            await edit_access(admin, create_rule("deny", "kim", "game/main/hidden"))
            for index, client in enumerate((kim, proxy.route_client(kim))):
                await check_refused(client, secret)
                assert await list_shelf_names(client, "--all") == [mixed]
                assert await list_shelf_names(client, "--all", "game/next/hidden") == []
                shelf = await run_cli(client, "shelf", "show", mixed)
                assert shelf["is_partial"] and "hidden" not in json.dumps(shelf)
                assert [file["id"] for file in shelf["files"]] == [file["id"] for file in public]
                for command in ("show", "delete"):
                    refusal = await run_cli(client, "shelf", command, hidden, expected_status=1)
                    assert refusal["error"] == "not_found"
                root = tmp_path / f"kim{index}"
                await clone_workspace(client, root, "--shelf", mixed, expected_status=1)
                part = await clone_workspace(
                    client, root, "--shelf", mixed, prefix="game/next/open"
                )
                assert part.read_files() == {"a": b"1", "b": large + b"1"}
            await check_refused(proxy.route_client(stranger), public[0])
        assert await list_shelf_names(stranger, "--all") == []

        reply = await kim.send_save("PUT", "game/next/hidden/new", b"", shelve="true")
        reply.check_error(403, "forbidden")
        reader = await create_user(admin, "ann", read=["game"], write=["game/next/open"])
        (await reader.send_request("DELETE", f"/v1/shelves/{mixed}")).check_error(403, "forbidden")
        path, id_ = public[0]["shelf"]["path"], public[0]["id"]
        ticket = (
            await kim.send_request("GET", build_target("tickets", path, version=id_))
        ).get_json()
        kim.token = None
        assert (await kim.send_request("GET", build_target("files", path, **ticket))).body == b"1"


async def test_purge_lists_and_erases_the_shelves_of_a_path_even_if_they_are_deleted(tmp_path):
    async with open_dev(sites=3) as cluster:
        admin = cluster.nodes[0].client
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        await ann.save_files({"key": SECRET + b"saved"})
        ann.write_files({"key": SECRET + b"deleted shelf"})
        deleted = await ann.shelve_files()
        await ann.run_command("shelf", "delete", deleted)
        ann.write_files({"key": SECRET + b"shelf", "never-saved": SECRET, "other": b"other"})
        name = await ann.shelve_files()
        await cluster.wait_until_converged()

        preview = await run_cli(admin, "purge", "game/KEY")
        shelves = [(v["path"], v.get("shelf", {}).get("name")) for v in preview["versions"]]
        assert shelves == [("game/key", None), ("game/key", deleted), ("game/key", name)]
        assert preview["versions"][1]["shelf"]["deleted"]
        foreign = {
            "path": preview["versions"][2]["shelf"]["path"],
            "id": preview["versions"][2]["id"],
        }
        reply = await send_json(admin, "POST", "/v1/purges", path="game/other", shelved=[foreign])
        reply.check_error(400, "invalid_request")
        one = await run_cli(admin, "purge", "game/key", "--version", foreign["id"][:12])
        assert one["versions"] == preview["versions"][2:]
        assert list_files_with(SECRET, cluster.directory)

        await run_cli(admin, "purge", "game/key", "--digest", preview["digest"], "--yes")
        await run_cli(admin, "purge", "game/never-saved", "--yes")
        await wait_until_erased(cluster, 4)
        files = (await run_cli(admin, "shelf", "show", name))["files"]
        assert [file.get("purged", False) for file in files] == [True, True, False]
        (await admin.read_file(foreign["path"], foreign["id"])).check_error(410, "purged")
        assert (await ann.run_command("shelve", "-m", "Again", expected_status=1))[
            "error"
        ] == "purged"
        assert (await run_cli(admin, "verify"))["failures"] == []
