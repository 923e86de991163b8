"""Shelves outlast lost sites, backups and killed commands."""

import asyncio
from random import Random

import pytest

from access.helpers import connect_client
from backup.test_backup import start_cli
from cluster import gather_results, wait_until
from operations import MIB, create_user, open_dev, run_cli
from shelves.helpers import TEXT, clone_workspace, join_project, list_shelf_names
from workspace.test_killed_commands import run_until_killed

MODEL = Random(1).randbytes(6 * MIB)


async def test_shelf_survives_the_loss_of_its_site_and_returns_there_as_a_delta(tmp_path):
    async with open_dev("--wan-rtt-ms", "60", sites=3, nodes=2) as cluster:
        first, second, third = cluster.sites
        ann = await join_project(first[0], tmp_path, "ann")
        await ann.save_files({"model": MODEL})
        await cluster.wait_until_converged()
        ann.write_files({"model": MODEL + b"edit", "new": b"new"})
        name = await ann.shelve_files()
        cluster.kill_nodes(first)
        cluster.wipe_nodes(first)

        for site in (second, third):
            client = connect_client(ann.client, site[0])
            build = await clone_workspace(client, tmp_path / site[0].name, "--shelf", name)
            assert build.read_files() == ann.read_files()
        build.write_files({"new": b"during the outage"})
        later = await build.shelve_files()

        cluster.restart_nodes(first)
        await cluster.wait_until_ready()
        await cluster.wait_until_converged()
        report = await run_cli(first[0].client, "verify")
        assert (report["shelf_count"], report["verified_count"], report["failures"]) == (2, 15, [])
        assert await cluster.sum_status_field("content_bytes", first) < 1.1 * len(MODEL)
        cluster.kill_nodes(second + third)
        rebuilt = await clone_workspace(ann.client, tmp_path / "rebuilt", "--shelf", later)
        assert rebuilt.read_files() == build.read_files()
        refusal = await ann.client.send_once("PUT", "/v1/files/game/a?shelve=true", b"one site")
        assert refusal.status in (503, 504), refusal


async def test_concurrent_shelves_of_one_user_at_all_sites_get_distinct_names():
    async with open_dev("--wan-rtt-ms", "60", sites=3) as cluster:
        ann = await create_user(cluster.nodes[0].client, "ann", write=["game"])
        clients = [connect_client(ann, node) for node in cluster.nodes]
        versions = await gather_results(
            clients[index % 3].save_file("game/a", b"%d" % index, shelve="true")
            for index in range(30)
        )
        names = [version["shelf"]["name"] for version in versions]
        assert sorted(names) == sorted(f"ann/{number}" for number in range(1, 31))
        for client in clients:
            for name, version in zip(names, versions, strict=True):
                [page] = await client.get_pages("shelves", name)
                assert [file["hash"] for file in page["files"]] == [version["hash"]]

        # The repetition at another site learns of a deletion that has just been acknowledged.
        first = await clients[0].save_file("game/b", b"b", key="key", shelve="true")
        reply = await clients[1].send_request("DELETE", f"/v1/shelves/{first['shelf']['name']}")
        assert reply.status == 204
        repeated = await clients[2].save_file("game/b", b"b", key="key", shelve="true")
        assert repeated["shelf"] == first["shelf"] | {"deleted": True}


async def test_killed_and_repeated_shelve_makes_one_shelf(tmp_path, monkeypatch):
    async with open_dev("--wan-rtt-ms", "100") as cluster:
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        await ann.save_files({"model": MODEL})
        monkeypatch.chdir(ann.root)
        names = []
        for step in range(12):
            ann.write_files({"model": MODEL + b"%d" % step, "similar": MODEL[step + 1 :]})
            with start_cli(ann.client, "shelve", "-m", "Review"):
                await asyncio.sleep(0.05 * step)
            names.append(await ann.shelve_files())
        assert names == [f"ann/{number}" for number in range(1, 13)]
        assert await list_shelf_names(ann.client) == names[::-1]


@pytest.mark.parametrize("is_reverted", [True, False])
@pytest.mark.parametrize("shelved_text", [TEXT, b"shelved\n" + TEXT], ids=["moved", "edited"])
async def test_killed_unshelve_of_a_swap_with_a_newer_edit_can_be_repeated(
    tmp_path, is_reverted, shelved_text
):
    async with open_dev() as cluster:
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        await ann.save_files({"sub/a": b"other", "b": TEXT})
        bob = await join_project(cluster.nodes[0], tmp_path, "bob")
        for old_path, new_path in (("sub/a", "c"), ("b", "sub/a"), ("c", "b")):
            await ann.run_command("mv", old_path, new_path)
        ann.write_files({"sub/a": shelved_text})
        name = await ann.shelve_files()
        await bob.save_files({"b": TEXT + b"edit"})
        await run_until_killed(bob.client, bob.root, ".", "renameat2", "unshelve", name)
        if is_reverted:
            await bob.run_command("revert", ".")
        await bob.run_command("unshelve", name)
        assert bob.read_files() == {"sub/a": shelved_text + b"edit", "b": b"other"}


async def test_restore_keeps_shelves_their_names_and_their_deletions(tmp_path):
    async with open_dev() as source, open_dev(sites=3) as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        ann = await clone_workspace(admin, tmp_path / "ann")
        await ann.save_files({"model": MODEL})
        ann.write_files({"model": b"deleted" + MODEL})
        await ann.run_command("shelf", "delete", await ann.shelve_files())
        ann.write_files({"model": MODEL + b"edit", "new": b"new"})
        name = await ann.shelve_files()
        shelf = await run_cli(admin, "shelf", "show", name)

        report = await run_cli(admin, "backup", "create", tmp_path / "backup")
        assert report["stored_bytes"] < 1.1 * len(MODEL)
        report = await run_cli(None, "backup", "verify", tmp_path / "backup")
        assert report["damaged_versions"] == []
        await run_cli(restored, "backup", "restore", tmp_path / "backup")

        async def find_problem():
            names = await list_shelf_names(target.nodes[2].client)
            return None if names == [name] else f"names={names}"

        await wait_until(find_problem)
        assert await run_cli(restored, "shelf", "show", name) == shelf
        build = await clone_workspace(restored, tmp_path / "build", "--shelf", name)
        assert build.read_files() == ann.read_files()
        assert (await run_cli(restored, "verify"))["failures"] == []
        assert await build.shelve_files("new") == name[:-1] + "4"


async def test_unshelve_completes_chains_of_renames_that_a_failure_has_left_in_part(tmp_path):
    async with open_dev() as cluster:
        ann = await join_project(cluster.nodes[0], tmp_path, "ann")
        await ann.save_files({"a": b"first", "b": b"second", "c": b"third"})
        bob = await join_project(cluster.nodes[0], tmp_path, "bob")
        for source, destination in (("b", "d"), ("a", "b"), ("c", "e")):
            await ann.run_command("mv", source, destination)
        ann.write_files({"c": b"reused"})
        name = await ann.shelve_files()
        # A file that a program has open for writing is not replaced.
        with (bob.root / "b").open("ab"), (bob.root / "c").open("ab"):
            report = await bob.run_command("unshelve", name, expected_status=1)
        assert report["files"] and report["failures"]
        await bob.run_command("unshelve", name)
        assert bob.read_files() == ann.read_files()
        assert await bob.list_unsaved_changes() == await ann.list_unsaved_changes()


async def test_verify_checks_the_contents_of_a_deleted_shelf(tmp_path):
    async with open_dev() as cluster:
        admin, ann = cluster.nodes[0].client, await join_project(cluster.nodes[0], tmp_path, "ann")
        ann.write_files({"draft": b"shelved"})
        await ann.run_command("shelf", "delete", await ann.shelve_files())
        await admin.save_file("other/file", b"saved")
        await cluster.wait_until_converged()
        for prefix, expected_count in (([], 4), (["other/"], 2)):
            report = await run_cli(admin, "verify", *prefix)
            assert (report["verified_count"], report["failures"]) == (expected_count, [])
