"""A backup whose files are damaged or unreadable, or lack a purged content."""

import json
import os
import shutil
import subprocess
from random import Random

import pytest

from backup.test_backup import flip_byte, read_history, restore_in_place
from cluster import compute_hash, find_binary
from failures.test_disks import compile_library
from operations import open_dev, run_cli, save_change, send_json
from purge.test_purge import SECRET, list_files_with


def flip_bit(path, offset, bit=0):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1 << bit
    path.write_bytes(data)


def run_with_fault(fault, paths, *arguments, client=None):
    """Run a command whose system calls on paths fail as the strace expression fault says."""
    command = ["strace", "-f", "-o", os.devnull, f"--inject={fault}"]
    command += [f"--trace-path={path}" for path in paths]
    variables = {"DELTASTORE_URL": client.url, "DELTASTORE_TOKEN": client.token} if client else {}
    command += [find_binary(), *arguments]
    return subprocess.run(
        command, env=os.environ | variables, capture_output=True, text=True, check=False
    )


async def save_files(client, file_count):
    contents = {
        f"game/{index}": Random(f"file {index}").randbytes(500) for index in range(file_count)
    }
    return await save_change(client, contents)


async def test_flipped_bit_outside_the_logs_costs_no_version(tmp_path):
    original, backup = tmp_path / "original", tmp_path / "backup"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await save_files(admin, 300)
        await run_cli(admin, "clone", "game", tmp_path / "workspace")
        await run_cli(admin, "lock", "1", cwd=tmp_path / "workspace")
        expected = await read_history(admin, ["game"])
        await run_cli(admin, "backup", "create", original)
        expected_report = await run_cli(None, "backup", "verify", original)
        paths = [p for p in original.iterdir() if p.suffix != ".log" and p.stat().st_size > 0]
        assert {path.suffix for path in paths} >= {".json", ".manifest", ".run"}
        for path in paths:
            for eighth in range(8):
                shutil.rmtree(backup, ignore_errors=True)
                shutil.copytree(original, backup)
                flip_bit(backup / path.name, path.stat().st_size * (7 - eighth) // 8 + 1)
                if eighth < 7:
                    assert await run_cli(None, "backup", "verify", backup) == expected_report
            await restore_in_place(cluster, backup, "--keep-tokens")
            assert await read_history(admin, ["game"]) == expected, path.name


async def test_damaged_digit_of_the_manifest_is_repaired_from_its_copy(tmp_path):
    async with open_dev() as cluster:
        await save_files(cluster.nodes[0].client, 1)
        await run_cli(cluster.nodes[0].client, "backup", "create", tmp_path)
    first, second = tmp_path / "backup.json", tmp_path / "backup.copy.json"
    expected = first.read_bytes()
    offset = expected.index(b'"log_lengths":[') + len(b'"log_lengths":[')
    flip_bit(first, offset)
    await run_cli(None, "backup", "verify", tmp_path)
    assert first.read_bytes() == expected
    for path in (first, second):
        flip_bit(path, offset)
    refusal = await run_cli(None, "backup", "verify", tmp_path, expected_status=1)
    assert 'backup.json" is damaged' in refusal["message"]


async def test_failed_purge_of_a_backup_loses_nothing_and_is_still_listed(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await save_files(admin, 30)
        await admin.save_file("game/leak", SECRET)
        await run_cli(admin, "backup", "create", tmp_path)
        purge = (await run_cli(admin, "purge", "game/leak", "--yes"))["purge"]
        await run_cli(admin, "backup", "create", tmp_path)
    arguments = ("backup", "purge", tmp_path, "--id", purge["id"], "--yes")
    expected = await run_cli(None, "backup", "verify", tmp_path)
    logs = list(tmp_path.glob("content-*.log"))
    # Without the first reads of the log, the command would fail before it changes anything.
    for read_count in range(1, 20):
        fault = f"pread64:error=EIO:when={read_count}+"
        result = run_with_fault(fault, logs, *arguments)
        if result.returncode == 0:
            break
        assert "cannot read file=" in result.stderr
        if list_files_with(SECRET[100:200], tmp_path):
            assert len((await run_cli(None, "backup", "purge", tmp_path))["purges"]) == 1
    assert read_count > 1 and list_files_with(SECRET[100:200], tmp_path) == []
    assert await run_cli(None, "backup", "verify", tmp_path) == expected | {"content_count": 30}


async def test_purge_of_an_older_copy_erases_the_content_of_a_damaged_version(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await admin.save_file("game/leak", SECRET, message="marker")
        await save_files(admin, 30)
        await run_cli(admin, "backup", "create", tmp_path)
        (log,) = tmp_path.glob("catalog-*.log")
        flip_bit(log, log.read_bytes().index(b"marker"))
        await run_cli(None, "backup", "verify", tmp_path, expected_status=1)
        await run_cli(admin, "purge", "game/leak", "--yes")
        await run_cli(admin, "backup", "purge", tmp_path, "--yes")
    assert list_files_with(SECRET[100:200], tmp_path) == []


@pytest.mark.parametrize("is_log_deleted", [False, True])
async def test_purge_erases_a_content_whose_record_is_lost(tmp_path, is_log_deleted):
    content = SECRET + Random(1).randbytes(5 << 20 if is_log_deleted else 0)
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await save_files(admin, 30)
        await admin.save_file("game/leak", content)
        await run_cli(admin, "backup", "create", tmp_path)
        if is_log_deleted:
            # An erasure stores a watermark, below which opening the log removes no large file.
            await run_cli(admin, "purge", "game/0", "--yes")
            await run_cli(admin, "backup", "create", tmp_path)
            await run_cli(admin, "backup", "purge", tmp_path, "--yes")
        await run_cli(admin, "purge", "game/leak", "--yes")
        await admin.save_file("game/later", Random(2).randbytes(500))
        await run_cli(admin, "backup", "create", tmp_path)
        (log,) = tmp_path.glob("content-*.log")
        if is_log_deleted:
            log.unlink()
            await run_cli(None, "backup", "verify", tmp_path, expected_status=1)
        else:
            end = log.read_bytes().index(SECRET)
            for offset in range(end - 100, end):
                flip_bit(log, offset)
            (tmp_path / "content.manifest").unlink()
        await run_cli(admin, "backup", "create", tmp_path, "--repair")
    # Without a cluster, the command erases the purges that it knows, and reports the missing check.
    await run_cli(None, "backup", "purge", tmp_path, "--yes", expected_status=1)
    assert list_files_with(SECRET[100:200], tmp_path) == []
    assert (await run_cli(None, "backup", "purge", tmp_path))["purges"] == []
    report = await run_cli(None, "backup", "verify", tmp_path)
    assert report["content_count"] == (30 if is_log_deleted else 31)


async def test_backup_that_began_on_a_full_disk_is_whole(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        await save_files(admin, 1)
        await run_cli(admin, "changes", "game")
        await run_cli(admin, "backup", "create", tmp_path)
        statuses = []
        # One of these writes is the record of the catalog's session, which may fail.
        for write_number in range(1, 6):
            fault = f"pwrite64:error=ENOSPC:when={write_number}"
            logs = tmp_path.glob("catalog-*.log")
            result = run_with_fault(fault, logs, "backup", "create", tmp_path, client=admin)
            statuses.append(result.returncode)
            assert (await run_cli(None, "backup", "verify", tmp_path))["version_count"] == 1
        assert 0 in statuses


async def test_intact_copy_is_not_reported_as_restored_after_a_damaged_one(tmp_path):
    intact, damaged = tmp_path / "intact", tmp_path / "damaged"
    async with open_dev() as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        await admin.save_file("game/damaged", SECRET)
        await run_cli(admin, "backup", "create", intact)
        flip_byte(shutil.copytree(intact, damaged), SECRET, "content-*.log")
        await run_cli(restored, "backup", "restore", damaged, "--allow-damage", expected_status=1)
        refusal = await run_cli(restored, "backup", "restore", intact, expected_status=1)
        assert "with damage" in refusal["message"]


async def test_undone_purge_returns_what_the_backup_has_and_lists_the_rest(tmp_path):
    async with open_dev() as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        old = await admin.save_file("game/hero", b"old")
        await run_cli(admin, "backup", "create", tmp_path)
        new = await admin.save_file("game/hero", b"new", [old])
        digest = (await run_cli(admin, "purge", "game/hero"))["digest"]
        purge = (await run_cli(admin, "purge", "game/hero", "--digest", digest, "--yes"))["purge"]
        await run_cli(admin, "backup", "create", tmp_path)
        restore = ("backup", "restore", tmp_path, "--undo-purge", purge["id"])
        report = await run_cli(restored, *restore, expected_status=1)
        assert report["uncopied_versions"] == [{"path": "game/hero", "id": new["id"]}]
        await restored.check_version(old)


def replace_last_numbers(backup, last_numbers):
    """With None, the manifest becomes one of release 0.3.1."""
    manifest = json.loads((backup / "backup.json").read_text())
    manifest["snapshot"]["last_numbers"] = last_numbers
    if last_numbers is None:
        del manifest["snapshot"]["last_numbers"]
        manifest["format_version"] = 2
    encoding = json.dumps(manifest["snapshot"], separators=(",", ":")).encode()
    (backup / "backup.json").write_text(json.dumps(manifest | {"checksum": compute_hash(encoding)}))


@pytest.mark.parametrize(
    ("shifts_numbers", "expected"), [(False, (404, "not_found")), (True, (400, "hash_mismatch"))]
)
async def test_tag_of_a_lost_or_shifted_number_is_an_error(tmp_path, shifts_numbers, expected):
    async with open_dev() as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        await admin.save_file("game/notes", b"notes", message="a message to damage")
        tagged = await admin.save_file("game/bin/app", b"tested")
        await run_cli(admin, "tag", "create", "release", "--prefix", "game/bin")
        await admin.save_file("game/bin/app", b"untested", [tagged])
        await run_cli(admin, "backup", "create", tmp_path)
        flip_byte(tmp_path, b"a message", "catalog-*.log")
        if shifts_numbers:
            # A cluster that release 0.3.1 has restored reserves no number.
            replace_last_numbers(tmp_path, {})
        await run_cli(restored, "backup", "restore", tmp_path, "--allow-damage", expected_status=1)
        assert len((await run_cli(restored, "changes", "game"))["changes"]) == 2
        reply = await restored.send_request("GET", "/v1/tags/release")
        reply.check_error(*expected)


async def test_restore_leaves_out_a_damaged_tag(tmp_path):
    backup = tmp_path / "backup"
    async with open_dev() as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        entries = [{"path": v["path"], "id": v["id"]} for v in await save_files(admin, 40)]
        await run_cli(admin, "backup", "create", backup)
        (log,) = backup.glob("content-*.log")
        start = len(log.read_bytes().rstrip(b"\0"))
        reply = await send_json(admin, "PUT", "/v1/tags/old", prefix="game/", entries=entries)
        reply.get_json(201)
        await run_cli(admin, "tag", "create", "new", "--prefix", "game")
        await run_cli(admin, "backup", "create", backup)
        flip_bit(log, start + 1000)
        restore = ("backup", "restore", backup, "--allow-damage")
        (damaged,) = (await run_cli(restored, *restore, expected_status=1))["damaged_versions"]
        assert damaged["path"].endswith("tags/old")
        assert [tag["name"] for tag in (await run_cli(restored, "tag", "list"))["tags"]] == ["new"]
        await target.wait_until_converged()
        await run_cli(restored, "backup", "create", tmp_path / "next")


async def test_backup_fetches_a_damaged_content_of_a_new_version_again(tmp_path):
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        first = await admin.save_file("game/damaged", SECRET)
        await run_cli(admin, "backup", "create", tmp_path)
        flip_byte(tmp_path, SECRET, "content-*.log")
        await admin.save_file("game/damaged", SECRET, [first])
        await run_cli(admin, "backup", "create", tmp_path)
        assert (await run_cli(None, "backup", "verify", tmp_path))["version_count"] == 2


@pytest.mark.parametrize("failed_text", ["restore.1", "a message"])
async def test_restore_continues_after_a_failed_sync(tmp_path, failed_text):
    library, backup = await compile_library("failed_sync", tmp_path), tmp_path / "backup"
    async with open_dev() as cluster:
        admin, node = cluster.nodes[0].client, cluster.nodes[1]
        version = await admin.save_file("game/level", b"level", message="a message")
        await run_cli(admin, "backup", "create", backup)
        node.command[:0] = ["env", f"LD_PRELOAD={library}", f"FAILED_TEXT={failed_text}"]
        await restore_in_place(cluster, backup)
        await node.client.check_version(version)
        assert "recovering a store" in (cluster.directory / "output.log").read_text()


async def test_edit_of_a_version_that_was_restored_without_its_content_is_saved(tmp_path):
    backup, workspace = tmp_path / "backup", tmp_path / "workspace"
    content = Random(1).randbytes(6 << 20)
    async with open_dev() as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        await admin.save_file("game/level", content)
        await run_cli(admin, "clone", "game", workspace)
        # This save caches what the next one needs for a delta.
        (workspace / "level").write_bytes(content + b"first")
        await run_cli(admin, "save", "-m", "edit", cwd=workspace)
        await run_cli(admin, "backup", "create", backup)
        flip_byte(backup, content[1000:1032], "*")
        await run_cli(restored, "backup", "restore", backup, "--allow-damage", expected_status=1)
        (workspace / "level").write_bytes(content + b"second")
        await run_cli(restored, "save", "-m", "edit", cwd=workspace)
        for node in target.nodes:
            assert (await node.client.read_file("game/level")).body == content + b"second"


async def test_intact_copy_sends_the_contents_that_a_refused_copy_lacked(tmp_path):
    async with open_dev() as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        versions = await save_files(admin, 5)
        await run_cli(admin, "backup", "create", tmp_path / "intact")
        damaged = shutil.copytree(tmp_path / "intact", tmp_path / "damaged")
        os.truncate(next(damaged.glob("content-*.log")), 40)
        refusal = await run_cli(restored, "backup", "restore", damaged, expected_status=1)
        assert "is damaged in the backup" in refusal["message"]
        await run_cli(restored, "backup", "restore", tmp_path / "intact")
        for version in versions:
            await restored.check_version(version)


async def test_restore_needs_no_empty_content_of_the_backup(tmp_path):
    backup = tmp_path / "backup"
    async with open_dev() as source, open_dev() as target:
        admin, restored = source.nodes[0].client, target.nodes[0].client
        version = await admin.save_file("game/empty", b"")
        await run_cli(admin, "token", "create", "--user", "ada")
        await run_cli(admin, "backup", "create", backup)
        os.truncate(next(backup.glob("content-*.log")), 40)
        await run_cli(restored, "backup", "restore", backup)
        await restored.check_version(version)
        await target.wait_until_converged()
        await run_cli(restored, "backup", "create", tmp_path / "next")


async def test_backup_works_on_a_volume_that_cannot_sync_a_directory(tmp_path):
    library, backup = await compile_library("no_directory_sync", tmp_path), tmp_path / "new/backup"
    async with open_dev() as cluster:
        admin = cluster.nodes[0].client
        version = await admin.save_file("game/level", Random(1).randbytes(5_000_000))
        for command in ("create", "create", "verify"):
            await run_cli(admin, "backup", command, backup, LD_PRELOAD=str(library))
        await restore_in_place(cluster, backup)
        await admin.check_version(version)
