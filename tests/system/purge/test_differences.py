"""A delta holds its base in the form of differences, so a purge of the base must end every copy of it."""

from random import Random

from cluster import build_target
from operations import get_reference, open_dev, read_batch, run_cli
from purge.test_purge import list_files_with, wait_until_erased

PATH = "game/poster.rgba"


def create_textures():
    """Return a texture with a secret in its alpha channel, and the same with that channel cleared."""
    cleared = bytearray(Random(1).randbytes(1_200_000))
    cleared[3::4] = bytes(300_000)
    secret = cleared.copy()
    secret[400_003:480_003:4] = Random(2).randbytes(20_000)
    return bytes(secret), bytes(cleared)


async def read_on_every_route(client, version, base):
    """Return the replies of the routes that can send `version` as a delta against `base`."""
    target = build_target("delta", PATH, version=version["id"], base=base["id"])
    delta = await client.send_request("GET", target)
    assert delta.status == 200, delta
    entry = get_reference(version) | {"base": base["id"]}
    entries = [entry, entry | {"chunk": 0}, get_reference(version) | {"chunk": 0}]
    results = await read_batch(client, entries)
    assert all(payload for _, payload in results), results
    return [delta.body, *(payload for _, payload in results)]


async def test_differences_from_a_purged_base_leave_every_route_node_and_backup(tmp_path):
    async with open_dev("--set", "settings.parity_interval_s=1", nodes=3) as cluster:
        admin, (secret, cleared) = cluster.nodes[0].client, create_textures()
        base = await admin.save_file(PATH, secret)
        await run_cli(admin, "backup", "create", tmp_path / "with-base")
        version = await admin.save_file(PATH, cleared, [base])
        await run_cli(admin, "backup", "create", tmp_path / "with-delta")
        await cluster.wait_until_converged()
        replies = await read_on_every_route(admin, version, base)
        # The version has no new byte but zeros, so this part of the delta encodes only the secret.
        differences = replies[0][10_000:10_064]
        assert len(differences) == 64 and differences not in secret + cleared
        assert all(differences in reply for reply in replies)
        directory, processes = cluster.directory / "cluster", [n.process for n in cluster.nodes]
        assert list_files_with(differences, directory)
        assert list_files_with(differences, tmp_path / "with-delta")

        await run_cli(admin, "purge", PATH, "--version", base["id"], "--yes")
        for node in cluster.nodes:
            replies = await read_on_every_route(node.client, version, base)
            assert not any(differences in reply for reply in replies)
        await wait_until_erased(cluster, 1)
        assert list_files_with(differences, directory, processes) == []
        # This run stores the version as a delta on the backup's own copy of the base.
        await run_cli(admin, "backup", "create", tmp_path / "with-base")
        for backup in (tmp_path / "with-base", tmp_path / "with-delta"):
            await run_cli(admin, "backup", "purge", backup, "--yes")
            assert list_files_with(differences, backup) == []
            await run_cli(None, "backup", "verify", backup)
        await admin.check_version(version)
