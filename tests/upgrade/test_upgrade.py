"""The upgrade from a release, whose Python client is imported. See scripts/test-upgrade."""

import glob
import gzip
import inspect
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import cache
from random import Random

import pytest
from conftest import RELEASE_VERSION, select_fields
from deltastore import Client

# The newest format of both log segments and workspace states that the release reads.
RELEASE_FORMAT = {"0.1.0": 1, "0.2.0": 2, "0.3.0": 3, "0.3.1": 4, "0.4.0": 5}[RELEASE_VERSION]
# The formats that this checkout writes.
SEGMENT_FORMAT = 6
WORKSPACE_FORMAT = 5
requires_depot_log = pytest.mark.skipif(
    RELEASE_VERSION == "0.1.0", reason="0.1.0 has no change numbers, locks or pins"
)
HAS_SUPPORTED_CLIENTS = RELEASE_VERSION >= "0.3.1"
requires_supported_clients = pytest.mark.skipif(
    not HAS_SUPPORTED_CLIENTS, reason="new nodes serve only the clients of 0.3.1 and later"
)


@cache
def create_files(edit_count):
    """Return a text, a compressed file and a large texture, each after edit_count edits."""
    rng = Random(1)
    lines = [b"vertex %d\n" % rng.randrange(10**6) for _ in range(100_000)]
    texture = bytearray(6 << 20)
    texture[::4] = rng.randbytes(len(texture) // 4)
    for index in range(edit_count):
        lines.insert(100, b"edit %d\n" % index)
        texture[index << 20 : (index << 20) + 1000] = rng.randbytes(1000)
    return {
        "notes.txt": b"edit %d\n" % edit_count,
        "art/scène.gz": gzip.compress(b"".join(lines), 6, mtime=0),
        "art/wall.raw": bytes(texture),
    }


def check_files(directory, edit_count):
    for name, content in create_files(edit_count).items():
        is_equal = (directory / name).read_bytes() == content
        assert is_equal, f"{directory / name} does not have edit_count={edit_count}"


def save_files(program, edit_count):
    """Save and tag the files in the workspace, and return a time at which they are the heads."""
    for name, content in create_files(edit_count).items():
        (program.directory / "work" / name).write_bytes(content)
    program.run_command("save", "-m", "edit", cwd="work")
    program.run_command("tag", "create", f"build-{edit_count}", cwd="work")
    return datetime.now(UTC).isoformat()


def save_history(program):
    (program.directory / "work/art").mkdir(parents=True)
    program.run_command("init", "game", cwd="work")
    return [save_files(program, edit_count) for edit_count in range(3)]


def check_history(program, name, times, **connection):
    program.run_command("clone", "game", name, **connection)
    check_files(program.directory / name, len(times) - 1)
    tags = [f"build-{edit_count}" for edit_count in range(len(times))]
    for option, values in (("--tag", tags), ("--at", times)):
        for edit_count, value in enumerate(values):
            program.run_command("sync", option, value, cwd=name, **connection)
            check_files(program.directory / name, edit_count)


def create_client(program):
    connection = program.read_connection()
    assert inspect.getfile(Client).startswith(os.environ["PYTHONPATH"]), "not the released client"
    return Client(connection["url"], connection["token"], ca_file=connection["ca_file"])


def list_clients(release, current):
    return [release, current] if HAS_SUPPORTED_CLIENTS else [current]


def upgrade_nodes(release, current):
    release.kill_nodes()
    current.start_nodes()


def interrupt_first_start(program):
    """Kill the nodes at the first new file in a data directory, and then later at each start."""
    pattern, deadline_s = "cluster/*/data/**/*", time.monotonic() + 60
    released_files = set(program.directory.glob(pattern))
    program.spawn_nodes()
    while set(program.directory.glob(pattern)) <= released_files:
        assert time.monotonic() < deadline_s, "no node has written a file"
    program.kill_nodes()
    for exponent in range(14):
        program.spawn_nodes()
        time.sleep(0.005 * 1.5**exponent)
        program.kill_nodes()


def test_released_cluster_opens_whole_after_kills_during_its_first_start(release, current):
    times, client = save_history(release), create_client(release)
    with ThreadPoolExecutor(32) as pool:
        paths = [f"logs/{index}" for index in range(600)]
        ids = set(pool.map(lambda path: client.save_file(path, b"log", parents=[]).id, paths))
    arguments = ("token", "create", "--user", "ada", "--read", "game/art")
    valid, revoked = release.run_command(*arguments), release.run_command(*arguments)
    release.run_command("token", "revoke", revoked["id"])
    queries = [("tag", "list"), ("log", "game/art/wall.raw"), ("ls", "game")]
    expected_replies = [release.run_command(*query) for query in queries]
    release.kill_nodes()

    interrupt_first_start(current)
    current.start_nodes()
    current.run_command("verify")
    changes = current.run_command("changes", "logs", "-n", "1000")["changes"]
    assert [change["number"] for change in changes] == list(range(len(ids), 0, -1))
    for site_index in range(3):
        site = current.read_connection(site_index)
        for program in list_clients(release, current):
            replies = [program.run_command(*query, **site) for query in queries]
            assert select_fields(replies, expected_replies) == expected_replies
        assert current.run_command("changes", "logs", "-n", "1000", **site)["changes"] == changes
        files = current.run_command("ls", "logs", **site)["files"]
        assert {head["id"] for file in files for head in file["heads"]} == ids
        check_history(current, f"clone-{site_index}", times, **site)
        files = current.run_command("ls", "game", **site | {"token": valid["token"]})["files"]
        assert [file["path"] for file in files] == ["game/art/scène.gz", "game/art/wall.raw"]
        refusal = current.run_command("ls", "game", status=1, **site | {"token": revoked["token"]})
        assert refusal["error"] == "unauthenticated"


@requires_supported_clients
def test_released_signed_tokens_stay_valid_until_their_user_is_revoked(release, current, tmp_path):
    for user in ("ada", "bob"):
        release.run_command("token", "create", "--user", user)
    arguments = ("token", "create", "--dir", "cluster", "--read", "game", "--user")
    revoked = release.run_command(*arguments, "bob")["token"]
    release.run_command("token", "revoke", "--user", "bob")
    valid = release.run_command(*arguments, "bob")["token"]
    release.kill_nodes()
    # The program `faketime` fails if a killed process with its id has left a semaphore.
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    command = ["env", f"LD_PRELOAD={library}", "FAKETIME=+1d", release.binary, *arguments, "ada"]
    postdated = subprocess.check_output(command, cwd=tmp_path, text=True).strip()
    current.start_nodes()

    def list_statuses():
        options = [current.read_connection() | {"token": t} for t in (revoked, valid, postdated)]
        return [current.run_process("ls", "game", **option).returncode for option in options]

    assert list_statuses() == [1, 0, 0]
    current.run_command("token", "revoke", "--user", "ada")
    assert list_statuses() == [1, 0, 1]


def test_released_workspace_keeps_its_unsaved_work(release, current, tmp_path):
    save_history(release)
    head = release.run_command("heads", "game/notes.txt")["heads"][0]
    (tmp_path / "work/notes.txt").write_text("unsaved\n")
    release.run_command("mv", "art/wall.raw", "art/floor.raw", cwd="work")
    upgrade_nodes(release, current)

    current.run_command("sync", cwd="work")
    current.run_command("save", "-m", "after the upgrade", cwd="work")
    [saved] = current.run_command("heads", "game/notes.txt")["heads"]
    assert (saved["parents"], saved["size"]) == ([head["id"]], len("unsaved\n"))
    [moved] = current.run_command("heads", "game/art/floor.raw")["heads"]
    assert moved["copied_from"]["path"] == "game/art/wall.raw"
    assert len(current.run_command("log", "game/art/scène.gz")["versions"]) == 3

    if WORKSPACE_FORMAT == RELEASE_FORMAT:
        release.run_command("status", cwd="work")
    else:
        expected = f"has format={WORKSPACE_FORMAT}, and this program reads format={RELEASE_FORMAT}"
        assert expected in release.run_command("status", status=1, cwd="work")["message"]
    current.run_command("status", cwd="work")


def lock_texture(program):
    """Make the texture lockable, lock it, and return the connection of another user."""
    (program.directory / "work/.deltastorelockable").write_text("*.raw\n")
    program.run_command("save", "-m", "lockable", cwd="work")
    program.run_command("edit", "art/wall.raw", cwd="work")
    issued = program.run_command("token", "create", "--user", "ada", "--write", "game")
    return program.read_connection(1) | {"token": issued["token"]}


@requires_depot_log
def test_released_numbers_locks_and_pins_survive_kills(release, current, tmp_path):
    save_history(release)
    other_user = lock_texture(release)
    (tmp_path / "work/art/wall.raw").write_bytes(create_files(3)["art/wall.raw"])
    release.run_command("clone", "game", "pinned", "--change", "2", "--include", "art")
    queries = [("changes", "game"), ("locks", "game")]
    expected_tables = [release.run_command(*query)[query[0]] for query in queries]
    assert [len(table) for table in expected_tables] == [4, 1]
    release.kill_nodes()
    interrupt_first_start(current)
    current.start_nodes()

    for site_index in range(3):
        site = current.read_connection(site_index)
        for program in list_clients(release, current):
            tables = [program.run_command(*query, **site)[query[0]] for query in queries]
            assert select_fields(tables, expected_tables) == expected_tables
    current.run_command("clone", "game", "other", **other_user)
    current.run_command("edit", "art/wall.raw", cwd="other", status=3, **other_user)
    [lock] = current.run_command("status", cwd="work")["locked"]
    assert lock == "art/wall.raw"
    current.run_command("save", "-m", "after the upgrade", cwd="work")
    assert current.run_command("locks", "game")["locks"] == []
    assert (tmp_path / "work/art/wall.raw").stat().st_mode & 0o222 == 0
    arguments = ("edit", "art/wall.raw", "--accept-update")
    current.run_command(*arguments, cwd="other", **other_user)
    assert (tmp_path / "other/art/wall.raw").read_bytes() == create_files(3)["art/wall.raw"]

    assert (tmp_path / "pinned/art/scène.gz").read_bytes() == create_files(1)["art/scène.gz"]
    (tmp_path / "pinned/art/new.txt").write_text("unsaved\n")
    refusal = current.run_command("save", "-m", "pinned", cwd="pinned", status=1)
    assert "--change 2" in refusal["message"]
    current.run_command("sync", cwd="pinned")
    assert (tmp_path / "pinned/art/scène.gz").read_bytes() == create_files(2)["art/scène.gz"]
    assert (tmp_path / "pinned/art/new.txt").read_text() == "unsaved\n"
    assert not (tmp_path / "pinned/notes.txt").exists()


@requires_supported_clients
def test_released_clients_lock_files_at_new_nodes(release, current, tmp_path):
    upgrade_nodes(release, current)
    save_history(release)
    other_user = lock_texture(release)
    release.run_command("clone", "game", "other", **other_user)
    release.run_command("edit", "art/wall.raw", cwd="other", status=3, **other_user)
    save_files(release, 3)
    # `edit` exits with 3 when it has replaced the file with a newer version.
    release.run_command("edit", "art/wall.raw", cwd="other", status=3, **other_user)
    assert (tmp_path / "other/art/wall.raw").read_bytes() == create_files(3)["art/wall.raw"]
    release.run_command("unlock", "art/wall.raw", cwd="other", **other_user)
    release.run_command("branch", "create", "game", "branch")
    release.run_command("clone", "branch", "branch")
    check_files(tmp_path / "branch", 3)
    release.run_command("sync", "--change", "1", cwd="other", **other_user)
    check_files(tmp_path / "other", 0)


@requires_supported_clients
def test_released_clients_work_with_new_nodes(release, current, tmp_path):
    upgrade_nodes(release, current)
    times = save_history(release)
    times.append(save_files(current, 3))
    check_history(release, "clone", times)
    release.run_command("status", cwd="clone")
    # Only a token delta is this small.
    contents = release.run_command("inspect", "game/art/scène.gz")["holders"][0]["contents"]
    assert sum(item["stored_bytes"] < item["size"] / 20 for item in contents) == 3

    client = create_client(release)
    for name, content in create_files(4).items():
        path = f"game/{name}"
        newest, *_, oldest = client.get_log(path)
        release.run_command("get", path, "--version", oldest.id, "-o", "file")
        release.run_command("get", path, "--base", oldest.id, "-o", "file")
        assert (tmp_path / "file").read_bytes() == create_files(3)[name]
        (tmp_path / "file").write_bytes(content)
        saved = release.run_command("put", "file", path, "--parent", newest.id)
        assert client.read_bytes(path, saved["id"]) == content
        client.save_file(path, create_files(5)[name], parents=client.get_heads(path))
    client.create_tag("python", "game/")
    release.run_command("sync", "--tag", "python", cwd="clone")
    check_files(tmp_path / "clone", 5)
    release.run_command("verify")

    for options in ((), ("--dir", "cluster")):
        issued = release.run_command("token", "create", "--user", "ada", "--read", "game", *options)
        connection = release.read_connection() | {"token": issued["token"]}
        assert len(release.run_command("ls", "game", **connection)["files"]) == 3
        # A token of `--dir` has no record, which `revoke` reports with status 1 after it revokes it.
        release.run_command("token", "revoke", issued["id"], status=int(bool(options)))
        assert (
            release.run_command("ls", "game", status=1, **connection)["error"] == "unauthenticated"
        )
    release.run_command("cluster", "status", "--wait", "90")


def test_renewed_certificates_work_with_the_released_authority_file(release, current, tmp_path):
    (tmp_path / "released.pem").write_bytes((tmp_path / "cluster/ca.pem").read_bytes())
    current.run_command("cluster", "renew")
    upgrade_nodes(release, current)
    for ca_file in ("released.pem", "cluster/ca.pem"):
        connection = release.read_connection() | {"ca_file": ca_file}
        for program in list_clients(release, current):
            program.run_command("cluster", "status", **connection)


@pytest.mark.skipif(SEGMENT_FORMAT == RELEASE_FORMAT, reason="the release reads this format")
def test_release_refuses_upgraded_data_and_leaves_it_whole(release, current):
    times = save_history(release)
    upgrade_nodes(release, current)
    times.append(save_files(current, 3))
    current.kill_nodes()

    for name in ("a1", "b1", "c1"):
        refusal = release.run_process("node", "--config", f"cluster/{name}/node.toml")
        assert refusal.returncode == 1
        pattern = (
            f"format_version={SEGMENT_FORMAT}, and this release reads (up to )?{RELEASE_FORMAT}"
        )
        assert re.search(pattern, refusal.stderr), refusal.stderr
    current.start_nodes()
    current.run_command("verify")
    check_history(current, "clone", times)
